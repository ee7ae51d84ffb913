// Package record defines what is written to the ledger and read from it:
// signed transactions, invitations, and the records that peers and clients ask
// stewards for. It holds no state; package ledger gives these their meaning.
package record

import (
	"errors"
	"fmt"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

// MaxTxBytes bounds an encoded transaction of any kind.
const MaxTxBytes = 72 << 10

// ErrSignature reports a transaction that its sender did not sign for this network.
var ErrSignature = errors.New("transaction is not signed for this network")

// A Kind tells the bodies of transactions apart.
type Kind uint8

// The kinds from KindObserve to KindShare, and KindVote, are for stewards alone.
const (
	KindEnrol Kind = iota + 1
	KindLeave
	KindReady
	KindRegister
	KindFork
	KindObserve
	KindStamps
	KindConvict
	_ // once a nomination, which is now a vote
	KindRetire
	KindShare

	KindVote   Kind = 30
	KindCancel Kind = 31
)

// These are for peers.
const (
	KindFindings Kind = 20
	KindDepart   Kind = 51
)

// A Body is what a transaction asks for.
type Body interface {
	codec.Value
	Kind() Kind
}

var bodies = map[Kind]func() Body{
	KindEnrol:    func() Body { return new(Enrol) },
	KindLeave:    func() Body { return new(Leave) },
	KindDepart:   func() Body { return new(Depart) },
	KindDated:    func() Body { return new(Dated) },
	KindReady:    func() Body { return new(Ready) },
	KindRegister: func() Body { return new(Register) },
	KindFork:     func() Body { return new(Fork) },
	KindFindings: func() Body { return new(Findings) },
	KindObserve:  func() Body { return new(Observe) },
	KindStamps:   func() Body { return new(Stamps) },
	KindConvict:  func() Body { return new(Convict) },
	KindVote:     func() Body { return new(Vote) },
	KindCancel:   func() Body { return new(Cancel) },
	KindRetire:   func() Body { return new(Retire) },
	KindClock:    func() Body { return new(Clock) },
	KindShare:    func() Body { return new(Share) },

	KindAmend:       func() Body { return new(Amend) },
	KindRecover:     func() Body { return new(Recover) },
	KindBehind:      func() Body { return new(Behind) },
	KindSightings:   func() Body { return new(Sightings) },
	KindLossesEnded: func() Body { return new(LossesEnded) },
}

// A Tx is a signed request to change the ledger. None takes effect twice.
type Tx struct {
	Sender proof.Key
	// Serial is for stewards, whose every transaction must exceed their last
	// of the same kind. Other senders name what they replace, and leave it zero.
	Serial    uint64
	Body      Body
	Signature proof.Signature
}

// Sign returns the transaction of a peer or of a collection's owner.
func Sign(network proof.Hash, sender proof.Secret, body Body) *Tx {
	return SignSerial(network, sender, 0, body)
}

// SignSerial returns the transaction of a steward.
func SignSerial(network proof.Hash, sender proof.Secret, serial uint64, body Body) *Tx {
	tx := &Tx{Sender: sender.Key(), Serial: serial, Body: body}
	tx.Signature = sender.Sign(tx.Hash(network))
	return tx
}

func (tx *Tx) Code(c *codec.Coder) {
	(*unsigned)(tx).Code(c)
	tx.Signature.Code(c)
}

type unsigned Tx

func (u *unsigned) Code(c *codec.Coder) {
	u.Sender.Code(c)
	codec.Uint(c, &u.Serial)
	var kind Kind
	if u.Body != nil {
		kind = u.Body.Kind()
	}
	codec.Uint(c, &kind)
	newBody, known := bodies[kind]
	c.Require(known, "unknown kind of transaction")
	if !known {
		return
	}
	if u.Body == nil {
		u.Body = newBody()
	}
	u.Body.Code(c)
}

// Hash identifies tx, and is what its sender signs.
func (tx *Tx) Hash(network proof.Hash) proof.Hash {
	return proof.Digest("lanternpost/tx", &network, (*unsigned)(tx))
}

// Checked is a transaction that is known to be its sender's. Only [Tx.Check] and [Own] make one.
type Checked struct {
	tx   *Tx
	hash proof.Hash
}

// Tx returns the transaction, which must not be changed.
func (c Checked) Tx() *Tx { return c.tx }

// Hash returns the transaction's hash.
func (c Checked) Hash() proof.Hash { return c.hash }

// Check verifies the sender's signature and any invitation. It needs no state,
// so it can run in parallel and ahead of the ledger.
func (tx *Tx) Check(g *proof.Genesis) (Checked, error) {
	hash := tx.Hash(g.Network)
	if tx.Body == nil || !tx.Sender.Signed(hash, tx.Signature) {
		return Checked{}, ErrSignature
	}
	return tx.checkAdmission(g, hash)
}

// Own returns the transaction of a sender whose secret the caller holds, for a ledger in the same process. It is left
// unsigned, so no steward would take it. That spares a simulation most of its time.
func Own(g *proof.Genesis, sender proof.Secret, serial uint64, body Body) (Checked, error) {
	tx := &Tx{Sender: sender.Key(), Serial: serial, Body: body}
	return tx.checkAdmission(g, tx.Hash(g.Network))
}

func (tx *Tx) checkAdmission(g *proof.Genesis, hash proof.Hash) (Checked, error) {
	admission, purpose := AdmissionIn(tx.Body)
	if err := admission.check(g, tx.Sender, purpose); err != nil {
		return Checked{}, err
	}
	return Checked{tx, hash}, nil
}

// AdmissionIn returns the use of an invitation that a body carries, or nil, and what that invitation must be for.
func AdmissionIn(body Body) (*Admission, Purpose) {
	switch b := body.(type) {
	case *Enrol:
		return b.Admission, ForPeers
	case *Amend:
		return b.Admission, ForCollections
	case *Register:
		return b.Admission, ForCollections
	}
	return nil, 0
}

// Parse decodes a transaction and checks it.
func Parse(g *proof.Genesis, b []byte) (Checked, error) {
	tx := new(Tx)
	if err := codec.Decode(b, tx); err != nil {
		return Checked{}, fmt.Errorf("transaction: %w", err)
	}
	return tx.Check(g)
}
