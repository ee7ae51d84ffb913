package wire

import (
	"time"

	pool "github.com/libp2p/go-buffer-pool"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

func init() {
	define[Query](10, Read, small)
	define[Head](11, Read, large)
	define[Fetch](12, Read, small)
	define[Copy](13, Read, large)
	define[FetchBytes](14, Read, small)
	define[Bytes](15, Read, large)
	define[Log](16, Read, small)
	define[Proofs](17, Read, large)
	define[Locate](18, Read, small)
	define[Located](19, Read, 64*small)
}

// A Standing is a peer's word on the cohort of a block, as of its reply.
type Standing struct {
	Term proof.Term // the newest that it knows of
	Open bool       // it is a ready member of that term, and holds a lease
	// Stayed says that it is not open, but holds a lease, and has kept its seat ever since a term in which it was ready.
	// Only the [Head] of a newest revision says so, and a [Settled].
	Stayed bool
}

// Vouches reports whether the peer's word on a block's newest revision counts in a term.
func (s Standing) Vouches(term proof.Term) bool { return s.Term == term && (s.Open || s.Stayed) }

func (s *Standing) Code(c *codec.Coder) {
	codec.Uint(c, &s.Term)
	c.Bool(&s.Open)
	c.Bool(&s.Stayed)
}

// Query asks for a block's newest revision. The reply is a Head.
//
// A peer that cannot send the proof that it is asked for must fail a query without TakesCaches.
// Readers take it for a liar if it names a revision in reply to that, and leaves the proof out.
type Query struct {
	Block       proof.BlockID
	Revision    proof.Revision // if set, ask for this one and not the newest
	WithProof   bool
	MaxBytes    uint32 // with the proof, send the bytes too if they are no longer than this
	TakesCaches bool   // the sender will take a hot block's bytes in pieces, from caches
	// TakesProxies says that the sender will ask a proxy for a small block, so a head that names some may leave out the copy.
	TakesProxies bool
}

// WantsBytes reports whether the sender is after the bytes, in the reply or in pieces. One who is not may rely
// on them without seeing them, so a head says Held to it only of what is synced.
func (m *Query) WantsBytes() bool { return m.MaxBytes > 0 || m.TakesCaches }

func (m *Query) Code(c *codec.Coder) {
	m.Block.Code(c)
	m.Revision.Code(c)
	c.Bool(&m.WithProof)
	codec.Uint(c, &m.MaxBytes)
	c.Bool(&m.TakesCaches)
	c.Bool(&m.TakesProxies)
}

// A Head names the newest revision of which a peer has a proof, if any.
// Without that proof it is only a claim.
type Head struct {
	Standing
	Revision proof.Revision
	Hash     proof.Hash
	Size     uint32
	Held     bool  // the peer has the bytes too; see [Query.WantsBytes]
	Forked   bool  // the peer has another proof at this revision
	Hidden   bool  // an order to prune hides this revision, which was asked for by its number
	Unsynced bool  // the proof might yet be lost in a power cut, or has come too late for the term's handover
	Copy     *Copy // if asked for

	// Horizon is the oldest term whose proofs of the block may still be stamped, as far as the peer has heard.
	// Zero, from a peer whose term is not open, means that it does not know.
	Horizon proof.Term

	Advice Advice
	// Crowded says that the peer has little room for the readers whom the holders let down. It then leaves its bytes out of Copy.
	Crowded bool

	// Uplink helps a reader to choose whom to ask for pieces.
	Uplink Uplink

	// Overloaded says that the query waited long in a standing queue, and that the reader should send fewer.
	Overloaded bool
}

// An Uplink is what a peer knows of its own line.
type Uplink struct {
	BytesPerSecond uint32 // zero if nothing is known
	Waiting        uint32 // the bytes of the replies that are queued for it
}

// Time returns how long the line takes for so many bytes, or zero if that is not known.
func (u Uplink) Time(bytes uint32) time.Duration {
	if u.BytesPerSecond == 0 {
		return 0
	}
	return time.Duration(bytes) * time.Second / time.Duration(u.BytesPerSecond)
}

func (u *Uplink) Code(c *codec.Coder) {
	codec.Uint(c, &u.BytesPerSecond)
	codec.Uint(c, &u.Waiting)
}

func (m *Head) Code(c *codec.Coder) {
	m.Standing.Code(c)
	m.Revision.Code(c)
	m.Hash.Code(c)
	codec.Uint(c, &m.Size)
	c.Bool(&m.Held)
	c.Bool(&m.Forked)
	c.Bool(&m.Hidden)
	c.Bool(&m.Unsynced)
	codec.Optional(c, &m.Copy)
	m.Advice.Code(c)
	c.Bool(&m.Crowded)
	m.Uplink.Code(c)
	c.Bool(&m.Overloaded)
	codec.Uint(c, &m.Horizon)
}

// Fetch asks for one revision. The reply is a Copy, with the bytes if they are held.
type Fetch struct {
	Ref      proof.Ref // a zero Hash stands for the proof that the peer would serve
	MaxBytes uint32
}

func (m *Fetch) Code(c *codec.Coder) {
	m.Ref.Code(c)
	codec.Uint(c, &m.MaxBytes)
}

// A Copy is a proof, with or without the bytes that it proves.
type Copy struct {
	Proof proof.Proof
	Bytes []byte
	// Disposable is not sent. It says that nothing else refers to Bytes. See [Recycle].
	Disposable bool
}

func (m *Copy) Code(c *codec.Coder) {
	m.Proof.Code(c)
	c.Bytes(&m.Bytes, proof.MaxBlockBytes)
}

// Recycle gives up the disposable bytes of a reply that has been encoded. Fresh
// memory for every block served would be most of a peer's garbage.
func Recycle(reply Message) {
	switch m := reply.(type) {
	case *Copy:
		m.recycle()
	case *Head:
		m.Copy.recycle()
	case *SignedHead:
		m.Head.Copy.recycle()
	}
}

func (c *Copy) recycle() {
	if c != nil && c.Disposable {
		pool.Put(c.Bytes)
		c.Bytes = nil
	}
}

// HasBytes reports whether m claims to carry its bytes. An empty block always does.
func (m *Copy) HasBytes() bool { return len(m.Bytes) > 0 || m.Proof.Proposal.Size == 0 }

// FetchBytes asks for the content of a proposal, proven or pending. The reply is Bytes.
type FetchBytes struct {
	Ref proof.Ref
}

func (m *FetchBytes) Code(c *codec.Coder) { m.Ref.Code(c) }

// Bytes is the content of a block.
type Bytes struct {
	Bytes []byte
}

func (m *Bytes) Code(c *codec.Coder) { c.Bytes(&m.Bytes, proof.MaxBlockBytes) }

// Log asks for the proofs of a block, newest first. The reply is Proofs.
type Log struct {
	Block  proof.BlockID
	Before proof.Revision // zero starts at the newest
}

func (m *Log) Code(c *codec.Coder) {
	m.Block.Code(c)
	m.Before.Code(c)
}

// MaxProofs is the most proofs in one message.
const MaxProofs = 64

// Proofs is a page of proofs.
type Proofs struct {
	Proofs []proof.Proof
	More   bool
	// Standing is set only in reply to Log. It is open only if the peer vouches that the page leaves nothing out.
	Standing Standing
	// Certificates come only in reply to FetchProofs, for the proofs that the peer has one for.
	Certificates []proof.Certificate
}

func (m *Proofs) Code(c *codec.Coder) {
	codec.List(c, &m.Proofs, MaxProofs)
	c.Bool(&m.More)
	m.Standing.Code(c)
	codec.List(c, &m.Certificates, MaxProofs)
}

// A Route is a cohort and how to reach it. Only the charter can be verified.
type Route struct {
	Charter proof.SignedCharter
	Addrs   MemberAddrs
}

func (r *Route) Code(c *codec.Coder) {
	r.Charter.Code(c)
	r.Addrs.Code(c)
	c.Require(len(r.Addrs) == len(r.Charter.Members), "addresses do not match members")
}

// MemberAddrs are the addresses of each member of a cohort, in the order of their seats.
type MemberAddrs [][]string

func (m *MemberAddrs) Code(c *codec.Coder) {
	codec.ListFunc(c, (*[][]string)(m), proof.MaxSigners, func(addrs *[]string) {
		codec.ListFunc(c, addrs, proof.MaxAddrs, func(a *string) { c.String(a, proof.MaxAddrBytes) })
	})
}

// An AddrsDigest shows whether two nodes have the same addresses for a cohort.
type AddrsDigest [8]byte

// Digest returns the start of the addresses' hash.
func (m MemberAddrs) Digest() AddrsDigest {
	hash := proof.Digest("addresses", &m)
	return AddrsDigest(hash[:])
}

// Contact returns the i'th member.
func (r *Route) Contact(i int) proof.Contact {
	return proof.Contact{ID: r.Charter.Members[i].ID, Addrs: r.Addrs[i]}
}

// Contacts returns every member, in the order of their seats.
func (r *Route) Contacts() []proof.Contact {
	members := make([]proof.Contact, len(r.Addrs))
	for i := range members {
		members[i] = r.Contact(i)
	}
	return members
}

// Locate asks a peer or steward the way to a block's cohort. The reply is Located.
type Locate struct {
	Block       proof.BlockID
	Successions int  // how many changes of stewards the sender knows
	ToRead      bool // the sender has use for advice, and for a charter from a guide that is no member
	// TakesProxies is as in a Query. A reply that names some has the term, and no members.
	TakesProxies bool
}

func (m *Locate) Code(c *codec.Coder) {
	m.Block.Code(c)
	codec.Uint(c, &m.Successions)
	c.Bool(&m.ToRead)
	c.Bool(&m.TakesProxies)
}

// MaxSuccessions bounds the changes of stewards in one message.
const MaxSuccessions = 256

// Located is the newest route that a node has, and what its directory says of the cohort if that is newer.
type Located struct {
	Route       *Route
	Hints       []proof.Contact    // the members, in the order of their seats,
	Term        proof.Term         // in this term
	Successions []proof.Succession // all of them, if the sender of Locate lacks any
	Advice      Advice
}

func (m *Located) Code(c *codec.Coder) {
	codec.Optional(c, &m.Route)
	codec.List(c, &m.Hints, proof.MaxSigners)
	codec.Uint(c, &m.Term)
	codec.List(c, &m.Successions, MaxSuccessions)
	m.Advice.Code(c)
}

// ContentBytes returns how much of a block a reply to a read carries.
func ContentBytes(reply Message) int {
	switch r := reply.(type) {
	case *Head:
		if r.Copy != nil {
			return len(r.Copy.Bytes)
		}
	case *SignedHead:
		return ContentBytes(&r.Head)
	case *ProxyReply:
		return len(r.Copy.Bytes)
	case *Copy:
		return len(r.Bytes)
	case *Bytes:
		return len(r.Bytes)
	case *Piece:
		return len(r.Bytes)
	}
	return 0
}
