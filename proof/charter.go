package proof

import (
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
)

// A Time is milliseconds since the Unix epoch.
type Time int64

// At converts t.
func At(t time.Time) Time { return Time(t.UnixMilli()) }

// Std converts t back.
func (t Time) Std() time.Time { return time.UnixMilli(int64(t)) }

// Add returns the time d after t.
func (t Time) Add(d Duration) Time { return t + Time(d.Std().Milliseconds()) }

// A StoreID is drawn when a store is created, which tells a wiped disk from a kept one.
type StoreID [8]byte

func (id *StoreID) Code(c *codec.Coder) { c.Fixed(id[:]) }

// A Member is one seat of a cohort.
type Member struct {
	ID        Key // lasting identity
	VotingKey Key // made anew at each start, and never written to disk
	Store     StoreID
}

func (m *Member) Code(c *codec.Coder) {
	m.ID.Code(c)
	m.VotingKey.Code(c)
	m.Store.Code(c)
}

// A Gap is the terms from From up to, but not including, To, of which too few
// members could be found at handover. The zero Gap is empty.
//
// Once the missing terms are written off, nobody looks for them, and From is zero.
// Every later charter keeps To, since what was saved before it may be lost.
type Gap struct{ From, To Term }

func (g *Gap) Code(c *codec.Coder) {
	codec.Uint(c, &g.From)
	codec.Uint(c, &g.To)
}

// Hides reports whether a write newer than r may have been saved in g.
func (g Gap) Hides(r Revision) bool { return r.Term < g.To }

// A Charter seats one cohort for one term.
type Charter struct {
	Network Hash
	Prefix  Prefix
	Term    Term
	Expires Time
	Members []Member

	// Closes says that a stamp is in time while the term is not behind the [Horizon]. Expires then
	// bears on no verdict. In a charter without it, a stamp is in time if it is dated before Expires.
	Closes bool

	// Previous is the hash of the charter that this one supersedes, if any.
	// Following it leads through the terms that this one takes over from:
	// those from Since on, and as much of Gap as can be found.
	// Where two cohorts became one, it is [Merged] of their hashes, and leads no further than them.
	// A charter that need take over from nothing has Since equal to Term.
	Previous Hash
	Since    Term
	Gap      Gap
}

func (ch *Charter) Code(c *codec.Coder) {
	ch.Network.Code(c)
	ch.Prefix.Code(c)
	codec.Uint(c, &ch.Term)
	ch.codeEnd(c)
	codec.List(c, &ch.Members, MaxSigners)
	ch.Previous.Code(c)
	codec.Uint(c, &ch.Since)
	ch.Gap.Code(c)
}

// codeEnd keeps Closes in the bit above Expires, which is clear in every charter from before there were horizons.
func (ch *Charter) codeEnd(c *codec.Coder) {
	const closes = 1 << 63
	end := uint64(ch.Expires)
	if ch.Closes {
		end |= closes
	}
	if codec.Uint(c, &end); c.Decoding() {
		ch.Expires, ch.Closes = Time(end&^closes), end&closes != 0
	}
}

// Hash identifies ch, and is its leaf in the epoch that issued it.
func (ch *Charter) Hash() Hash { return Digest("lanternpost/charter", ch) }

// Merged returns the Previous of a charter that supersedes those of both halves of its prefix.
func Merged(low, high Hash) Hash { return Digest("lanternpost/merge", &low, &high) }

// Seat returns the index of the member with the given identity, or -1.
func (ch *Charter) Seat(id Key) int {
	return slices.IndexFunc(ch.Members, func(m Member) bool { return m.ID == id })
}

// Incomplete reports whether the term was opened without all that came before it, and is still looking for the rest.
func (ch *Charter) Incomplete() bool { return ch.Gap.From != 0 }

// A SignedCharter is a charter with the evidence that the stewards issued it.
type SignedCharter struct {
	Charter
	Anchor Anchor
}

func (s *SignedCharter) Code(c *codec.Coder) {
	s.Charter.Code(c)
	s.Anchor.Code(c)
}

// An Epoch is one entry of the stewards' ledger.
type Epoch struct {
	Network Hash
	Number  Term
	Council uint32 // how many successions came before it
	Time    Time
	Root    Hash // Merkle root over what the epoch issues and stamps
	History Hash // Merkle root over the hashes of all earlier epochs
}

func (e *Epoch) Code(c *codec.Coder) {
	e.Network.Code(c)
	codec.Uint(c, &e.Number)
	codec.Uint(c, &e.Council)
	codec.Uint(c, &e.Time)
	e.Root.Code(c)
	e.History.Code(c)
}

// Hash is what stewards sign, and e's leaf in the history of later epochs.
func (e *Epoch) Hash() Hash { return Digest("lanternpost/epoch", e) }

// A SignedEpoch is an epoch signed by exactly a quorum of its council.
type SignedEpoch struct {
	Epoch
	Stewards Quorum

	// Bridge leads from the epoch to the history in the succession that retired
	// its council. It is needed only once nearly all the signers have gone.
	Bridge Path
}

func (s *SignedEpoch) Code(c *codec.Coder) {
	s.Epoch.Code(c)
	s.Stewards.Code(c)
	s.Bridge.Code(c)
}

// An Anchor leads from a leaf to the root of a signed epoch.
type Anchor struct {
	Path  Path
	Epoch SignedEpoch
}

func (a *Anchor) Code(c *codec.Coder) {
	a.Path.Code(c)
	a.Epoch.Code(c)
}
