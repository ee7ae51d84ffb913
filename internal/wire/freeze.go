package wire

import (
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

func init() {
	define[SetFreeze](205, Write, oneProof)
	define[ListFreezes](206, Control, small)
	define[Freezes](207, Control, 32*small)
}

// A Freeze is the word of a collection's own key on whether the collection takes writes. It needs no stewards.
// The one with the highest serial holds. An odd serial freezes, and an even one thaws, so the last possible one freezes.
type Freeze struct {
	Collection proof.Key
	Serial     uint64
	Signature  proof.Signature
}

// NewFreeze signs one for a network.
func NewFreeze(network proof.Hash, owner proof.Secret, serial uint64) Freeze {
	f := Freeze{Collection: owner.Key(), Serial: serial}
	f.Signature = owner.Sign(f.digest(network))
	return f
}

// Frozen reports whether f forbids writes. The zero value does not.
func (f Freeze) Frozen() bool { return f.Serial%2 == 1 }

// IsGenuine reports whether the collection's key has signed f for a network.
func (f Freeze) IsGenuine(network proof.Hash) bool {
	return f.Collection.Signed(f.digest(network), f.Signature)
}

func (f Freeze) digest(network proof.Hash) proof.Hash {
	f.Signature = proof.Signature{}
	return proof.Digest("lanternpost/freeze", &network, &f)
}

func (f *Freeze) Code(c *codec.Coder) {
	f.Collection.Code(c)
	codec.Uint(c, &f.Serial)
	f.Signature.Code(c)
}

// SetFreeze asks a peer to keep a freeze. The reply is Done once that is on its disk.
type SetFreeze struct {
	Freeze
	// Sample is any proof of the collection. It shows a peer that has not heard from the stewards that the collection is not made up.
	Sample *proof.Proof
}

func (m *SetFreeze) Code(c *codec.Coder) {
	m.Freeze.Code(c)
	codec.Optional(c, &m.Sample)
}

// ListFreezes asks for the freezes that a store has of the collections after one, for a handover. The reply is Freezes.
type ListFreezes struct {
	After proof.Key
	Store proof.StoreID
}

func (m *ListFreezes) Code(c *codec.Coder) {
	m.After.Code(c)
	m.Store.Code(c)
}

// MaxFreezes is the length of a full page of Freezes.
const MaxFreezes = 256

// Freezes is a page, in order of collection. More may follow if it is full.
type Freezes struct{ List []Freeze }

func (m *Freezes) Code(c *codec.Coder) { codec.List(c, &m.List, MaxFreezes) }
