package proof

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"lanternpost.org/lanternpost/internal/base/recent"
)

var (
	// ErrInvalid is wrapped by every error from a Verifier.
	ErrInvalid = errors.New("invalid proof")
	// ErrNetwork reports something made for another network.
	ErrNetwork = errors.New("made for another network")
	// ErrUnknownCouncil reports an epoch that claims to follow a change of
	// stewards which the verifier has not seen. See [Verifier.Follow].
	ErrUnknownCouncil = errors.New("signed by stewards newer than this genesis file knows")
)

// A Verdict is what a verifier makes of a proof.
type Verdict uint8

const (
	// Invalid proofs are never stored or returned.
	Invalid Verdict = iota
	// Unanchored proofs are valid, but nothing shows that they were made in
	// their term. The writer and t former members could have backdated one.
	Unanchored
	// Undated proofs are valid, and have no stamp yet. Every proof is so for its first minutes.
	// By itself one shows no more than an unanchored one does, but see [Verified.Under].
	Undated
	// Anchored proofs are valid, and were made before their term was closed.
	Anchored
)

func (v Verdict) String() string {
	return [...]string{"invalid", "unanchored", "undated", "anchored"}[v]
}

func (v Verdict) MarshalText() ([]byte, error) { return []byte(v.String()), nil }

// Verified is a proof that passed. Only a Verifier makes one; the zero value
// stands for no proof, and has the zero Ref.
type Verified struct {
	proof   *Proof
	ref     Ref
	verdict Verdict
	stamped bool
	altered bool // it came with a bridge that is known to lead nowhere
	late    bool // its stamp shows that its term was closed

	unchecked bool
}

// Proof returns the proof, which must not be changed. It has only those bridges that the verifier has found true.
func (v Verified) Proof() *Proof { return v.proof }

func (v Verified) Ref() Ref           { return v.ref }
func (v Verified) Revision() Revision { return v.ref.Revision }
func (v Verified) Verdict() Verdict   { return v.verdict }
func (v Verified) IsZero() bool       { return v.proof == nil }

// Stamped reports whether the proof is anchored by a stamp, and so for good.
func (v Verified) Stamped() bool { return v.stamped }

// CheckBridges returns an error if the proof came with a false bridge, so that a file which holds it has been altered.
// Nodes and readers only drop such a bridge: nobody signs it, and a liar must not be able to spoil a proof by adding one.
func (v Verified) CheckBridges() error {
	if v.altered {
		return fmt.Errorf("%w: a bridge does not lead to the history of its stewards", ErrInvalid)
	}
	return nil
}

// Unchecked reports whether the proof and the verifier are of different councils, and no bridge between them could be checked.
// Either the proof is [Unanchored] only for want of a bridge, or it has one from a change of stewards that the verifier has not seen.
// A program that checks files gives that in place of the verdict.
func (v Verified) Unchecked() bool { return v.unchecked }

// Outranks reports whether v is served in preference to o: the newer revision,
// and between two sides of a fork the better verdict, then a timely stamp, then the lower hash.
// Of two copies of one proposal, that with a late stamp says more than that with none.
func (v Verified) Outranks(o Verified) bool {
	if v.ref.Revision != o.ref.Revision {
		return v.ref.Revision.After(o.ref.Revision)
	}
	if v.ref == o.ref && v.late != o.late && max(v.verdict, o.verdict) == Undated {
		return v.late
	}
	if v.verdict != o.verdict {
		return v.verdict > o.verdict
	}
	if v.stamped != o.stamped {
		return v.stamped
	}
	return v.ref.Hash.Compare(o.ref.Hash) < 0
}

// A Verifier checks proofs for one network. It is safe for concurrent use.
//
// It remembers signatures that passed, and only those, so junk cannot push
// honest work out of its memory.
type Verifier struct {
	genesis *Genesis
	lineage atomic.Pointer[lineage]
	newest  atomic.Int64 // the latest Time in any epoch seen
	witness witness
	passed  *recent.Map[Hash, struct{}]
	keys    keyCache
}

// NewVerifier returns a verifier for g, which came from [ParseGenesis] or
// [Genesis.Seal]. It remembers about memory proofs.
func NewVerifier(g *Genesis, memory int) *Verifier {
	v := &Verifier{
		genesis: g,
		passed:  recent.New[Hash, struct{}](2 * memory),
		keys:    newKeyCache(max(memory/8, 64)),
	}
	v.lineage.Store(&lineage{g.Stewards, g.Successions})
	return v
}

// Genesis returns the genesis that v was made with.
func (v *Verifier) Genesis() *Genesis { return v.genesis }

// Council returns the newest council that v knows.
func (v *Verifier) Council() Council { return v.lineage.Load().current() }

// Successions returns every change of stewards that v knows, oldest first.
func (v *Verifier) Successions() []Succession { return v.lineage.Load().successions }

// Follow learns those of the successions, a list from genesis on, that are new to v.
func (v *Verifier) Follow(successions []Succession) error {
	for {
		old := v.lineage.Load()
		if len(old.successions) >= len(successions) {
			return nil
		}
		next, err := old.follow(v.genesis.Network, &successions[len(old.successions)])
		if err != nil {
			return fmt.Errorf("%w: %w", ErrInvalid, err)
		}
		if v.lineage.CompareAndSwap(old, &next) {
			v.reconsider()
		}
	}
}

// Now returns the later of the local time and the newest epoch seen, so that
// a slow clock cannot revive an expired charter.
func (v *Verifier) Now(local Time) Time { return max(local, Time(v.newest.Load())) }

// Verify checks p against the cohort of its own term. It does not see the
// block's bytes: check those with [Change.CheckContent].
// The time matters only to a proof whose charter is from before there were horizons.
func (v *Verifier) Verify(p *Proof, now Time) (Verified, error) {
	c := v.begin()
	ref := p.Proposal.Ref()
	c.proposal(&p.Proposal, ref.Hash)
	c.votes(p, ref)
	charter := p.Charter.Hash()
	c.require(charter == p.Proposal.Charter, "the proposal names another charter")
	vouched := c.charter(&p.Charter, charter)
	dated := p.Stamp != nil && c.stamp(p, ref.Block)
	stamped := dated && p.Stamp.InTime(&p.Charter.Charter)
	if err := c.finish(); errors.Is(err, ErrUnknownCouncil) {
		return Verified{}, &UnknownCouncilError{v, p, err}
	} else if err != nil {
		return Verified{}, err
	}
	judge := func(vouched, stamped bool) Verdict {
		switch {
		case !vouched:
		case stamped, !p.Charter.Closes && v.Now(now) < p.Charter.Expires:
			return Anchored
		case p.Charter.Closes && p.Stamp == nil:
			return Undated
		}
		return Unanchored
	}
	verdict, ifBridged := judge(vouched, stamped), judge(true, p.Stamp != nil && p.Stamp.InTime(&p.Charter.Charter))
	unchecked := verdict != ifBridged || ifBridged != Unanchored && slices.ContainsFunc(p.Epochs(), c.lineage.isOutrunBy)
	p, altered := c.lineage.withTrueBridges(p)
	return Verified{proof: p, ref: ref, verdict: verdict, stamped: vouched && stamped, altered: altered, late: dated && !stamped, unchecked: unchecked}, nil
}

// An UnknownCouncilError is what [Verifier.Verify] gives for [ErrUnknownCouncil].
type UnknownCouncilError struct {
	verifier *Verifier
	proof    *Proof
	error
}

func (u *UnknownCouncilError) Unwrap() error { return u.error }

// Altered reports whether a known council has signed the epoch under its own number, so that the proof is not merely newer
// than the verifier. It may check signatures for every council, so it is for files, and not for what strangers send.
func (u *UnknownCouncilError) Altered() bool {
	v, p := u.verifier, u.proof
	known := uint32(len(v.Successions()))
	return slices.ContainsFunc(p.Epochs(), func(e *SignedEpoch) bool {
		for mended := *e; e.Council > known && mended.Council > 0; {
			mended.Council = min(mended.Council-1, known)
			c := v.begin()
			if c.epoch(&mended); c.finish() == nil {
				return true
			}
		}
		return false
	})
}

// CheckProposal checks that p is well formed and signed by a writer whom the
// collection's owner has at some time allowed.
func (v *Verifier) CheckProposal(p *Proposal) error {
	c := v.begin()
	c.proposal(p, p.Hash())
	return c.finish()
}

// CheckReservation is CheckProposal for a reservation.
func (v *Verifier) CheckReservation(r *Reservation) error {
	c := v.begin()
	c.bid(&r.Bid, r.Hash(), &r.Signature)
	return c.finish()
}

// CheckCharter checks that the stewards issued s. It may have expired since.
func (v *Verifier) CheckCharter(s *SignedCharter) error {
	c := v.begin()
	c.require(c.charter(s, s.Hash()), "only retired stewards vouch for the charter")
	return c.finish()
}

// CheckAnchor checks that the stewards put leaf in an epoch.
func (v *Verifier) CheckAnchor(leaf Hash, a *Anchor) error {
	c := v.begin()
	c.require(c.anchor(leaf, a), "only retired stewards vouch for the epoch")
	return c.finish()
}

// A check gathers signatures while it tests everything that is cheap, and
// verifies them in one batch only if all of that held.
type check struct {
	*Verifier
	lineage *lineage
	err     error
	time    Time           // of the newest epoch in the batch
	epochs  []*SignedEpoch // those in the batch that someone still trusted vouches for
	claims  []Hash         // what to remember if the batch passes
	batch   []signing      // at most 1 + MaxGrants + 3*MaxSigners
}

func (v *Verifier) begin() check { return check{Verifier: v, lineage: v.lineage.Load()} }

func (c *check) fail(err error) {
	if c.err == nil {
		c.err = err
	}
}

func (c *check) require(ok bool, otherwise string) {
	if !ok {
		c.fail(errors.New(otherwise))
	}
}

func (c *check) network(n Hash) {
	if n != c.genesis.Network {
		c.fail(ErrNetwork)
	}
}

func (c *check) signed(key Key, digest Hash, sig *Signature) {
	c.batch = append(c.batch, signing{key, digest, sig})
}

// isNew reports whether the signatures that claim stands for need checking.
func (c *check) isNew(claim Hash) bool {
	if _, ok := c.passed.Get(claim); ok || c.err != nil {
		return false
	}
	c.claims = append(c.claims, claim)
	return true
}

func (c *check) bid(b *Bid, digest Hash, sig *Signature) {
	c.network(b.Network)
	c.fail(CheckName(b.Name))
	c.require(b.Revision.Term > 0 && b.Revision.Seq > 0, "revisions start at 1.1")
	if c.isNew(Digest("writer", &digest, sig)) {
		c.signed(b.Writer(), digest, sig)
		c.fail(b.Grant.trace(b.Network, b.Collection, c.signed))
	}
}

func (c *check) proposal(p *Proposal, hash Hash) {
	c.bid(&p.Bid, hash, &p.Signature)
	c.fail(p.checkShape())
}

// quorum requires exactly need of a roster of size to have signed digest,
// which itself must determine the roster.
func (c *check) quorum(q *Quorum, digest Hash, need, size int, key func(int) Key) {
	c.fail(q.checkShape(need, size))
	if c.err != nil || !c.isNew(Digest("quorum", &digest, q)) {
		return
	}
	next := 0
	for i := range size {
		if q.Has(i) {
			c.signed(key(i), digest, &q.Signatures[next])
			next++
		}
	}
}

func (c *check) votes(p *Proof, ref Ref) {
	members := p.Charter.Members
	c.require(p.Charter.Term == ref.Revision.Term, "the charter is for another term")
	c.require(p.Charter.Prefix.Contains(ref.Block), "the charter is for other blocks")
	c.quorum(&p.Votes, VoteDigest(ref.Hash), c.genesis.Threshold, len(members),
		func(i int) Key { return members[i].VotingKey })
}

// charter checks that s, whose hash is given, was issued. Like stamp and
// anchor, it reports whether someone still trusted vouches for the epoch.
func (c *check) charter(s *SignedCharter, hash Hash) bool {
	c.network(s.Network)
	c.require(len(s.Members) == c.genesis.CohortSize, "the cohort has the wrong size")
	c.require(s.Prefix.Len <= MaxPrefixBits, "the prefix is too long")
	c.require(s.Term == s.Anchor.Epoch.Number, "the charter is not from its term's epoch")
	return c.anchor(hash, &s.Anchor)
}

func (c *check) stamp(p *Proof, block BlockID) bool {
	s := p.Stamp
	vouched := c.anchor(BatchLeaf(s.Path.Root(p.StampLeaf())), &s.Anchor)
	if p.Charter.Closes {
		c.require(s.Horizon.Prefix.Contains(block), "the stamp's horizon is for other blocks")
		c.require(s.Horizon.In(&s.Anchor.Epoch.Epoch), "the stamp's horizon is not from its epoch")
	}
	return vouched
}

func (c *check) anchor(leaf Hash, a *Anchor) bool {
	c.network(a.Epoch.Network)
	c.require(a.Path.Root(leaf) == a.Epoch.Root, "a Merkle path does not lead to its epoch")
	return c.epoch(&a.Epoch)
}

func (c *check) epoch(e *SignedEpoch) bool {
	c.network(e.Network)
	council, err := c.lineage.signersOf(&e.Epoch)
	c.fail(err)
	if c.err != nil {
		return false
	}
	known := len(c.claims)
	c.quorum(&e.Stewards, e.Hash(), council.Quorum(), len(council), func(i int) Key { return council[i].ID })
	if !c.lineage.vouchesFor(e) {
		return false
	}
	if len(c.claims) > known {
		c.epochs = append(c.epochs, e)
	}
	c.time = max(c.time, e.Time)
	return true
}

func (c *check) finish() error {
	if c.err == nil {
		c.require(c.keys.allSigned(c.batch), "a signature is wrong")
	}
	if c.err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, c.err)
	}
	for _, e := range c.epochs {
		c.note(e)
	}
	for _, claim := range c.claims {
		c.passed.Put(claim, struct{}{})
	}
	for seen := c.newest.Load(); int64(c.time) > seen && !c.newest.CompareAndSwap(seen, int64(c.time)); {
		seen = c.newest.Load()
	}
	return nil
}
