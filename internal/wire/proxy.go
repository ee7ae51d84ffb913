package wire

import (
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

func init() {
	define[ProxyRead](235, Read, small)
	define[ProxyReply](236, Read, MaxProxiedBytes+3*oneProof)
	define[ProxyQuery](237, Read, small)
	define[SignedHead](238, Read, MaxProxiedBytes+oneProof)
}

// MaxProxiedBytes is the longest block that is read through proxies. Up to there, a proof and the names of caches cost about as much as the bytes.
const MaxProxiedBytes = 12<<10 - 1

// ProxyRead asks a peer outside the cohort to read a small block's newest revision for the sender. The reply is a ProxyReply.
type ProxyRead struct {
	Block proof.BlockID
	Nonce proof.Hash // which nobody could have known before the read began
}

func (m *ProxyRead) Code(c *codec.Coder) {
	m.Block.Code(c)
	m.Nonce.Code(c)
}

// A ProxyReply is the evidence of a read that a proxy has made for several readers at once.
type ProxyReply struct {
	Path    proof.Path // from the reader's nonce to the root that the members have signed
	Copy    Copy
	Charter *proof.SignedCharter // of the members who have answered; nil if that is the proof's
	Heads   []SeatedHead

	// These show that the revision lasts, where the heads do not.
	Keepers     []Keeper
	Certificate *proof.Certificate
}

func (m *ProxyReply) Code(c *codec.Coder) {
	m.Path.Code(c)
	m.Copy.Code(c)
	codec.Optional(c, &m.Charter)
	codec.List(c, &m.Heads, proof.MaxSigners)
	codec.List(c, &m.Keepers, proof.MaxSigners)
	codec.Optional(c, &m.Certificate)
}

// A SeatedHead is the signed head of the member in some seat.
type SeatedHead struct {
	Seat uint8
	SignedHead
}

func (m *SeatedHead) Code(c *codec.Coder) {
	codec.Uint(c, &m.Seat)
	m.SignedHead.Code(c)
}

// A Keeper is what the member in some seat has signed in a [Settled].
type Keeper struct {
	Seat uint8
	Standing
	Signature proof.Signature
}

func (m *Keeper) Code(c *codec.Coder) {
	codec.Uint(c, &m.Seat)
	m.Standing.Code(c)
	m.Signature.Code(c)
}

// A ProxyQuery is a proxy's Query, for all the readers whose nonces are under a Merkle root. The reply is a SignedHead.
// It cannot name a revision, so no signed head can pass for the newest that is not.
type ProxyQuery struct {
	Block    proof.BlockID
	Root     proof.Hash
	Readers  uint16     // how many there are, by the sender's word
	WithCopy bool       // send the proof and the bytes too,
	Unless   proof.Hash // unless the head has this hash
}

func (m *ProxyQuery) Code(c *codec.Coder) {
	m.Block.Code(c)
	m.Root.Code(c)
	codec.Uint(c, &m.Readers)
	c.Bool(&m.WithCopy)
	m.Unless.Code(c)
}

// A SignedHead is a head that its member has made after it was sent some root, and so after every nonce under that root existed.
type SignedHead struct {
	Head      Head
	Signature proof.Signature // of [HeadDigest], by the member's voting key
}

func (m *SignedHead) Code(c *codec.Coder) {
	m.Head.Code(c)
	m.Signature.Code(c)
}

// HeadDigest covers all of a head, with its term, but for the copy, which proves itself, and advice.
func HeadDigest(block proof.BlockID, root proof.Hash, head Head) proof.Hash {
	head.Copy, head.Advice = nil, Advice{}
	return proof.Digest("lanternpost/head", &block, &root, &head)
}

// KeepsDigest is what a member signs when it says [Settled.Keeps]. That stays true, so it needs no nonce.
func KeepsDigest(ref proof.Ref, standing Standing) proof.Hash {
	return proof.Digest("lanternpost/keeps", &ref, &standing)
}
