package quorum

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/piece"
	"lanternpost.org/lanternpost/internal/protocol/quorum/tally"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A Read says what to read.
type Read = tally.Question

// A Reading is a proven revision, with bytes that match it.
type Reading struct {
	tally.Result
	read *read
}

// Read asks every member for its newest revision and one for the bytes, and
// returns the highest that anyone can prove. It tries again until the link ends
// if it finds nothing that it may return.
func (c *Client) Read(link rpc.Link, q Read) (Reading, error) {
	route, err := c.Route(link, q.Block)
	if err != nil {
		return Reading{}, err
	}
	r := newRead(call{Client: c, link: link, block: q.Block, route: route}, q)
	if err := r.awaitTurn(); err != nil {
		return Reading{}, err
	}
	defer func() {
		if r.cold {
			c.coldReads.Add(-1)
		}
		if r.hedging {
			c.hedgers.Add(-1)
		}
	}()
	for attempt := 0; ; attempt++ {
		r.gather()
		// Liars can show one outdated route after another, and an outdated route may hide a gap.
		for attempt == 0 && r.looksAbandoned() {
			if r.relocate(); r.route.Charter.Term <= r.asked.Charter.Term {
				break
			}
			r.gather()
		}
		reading, final, err := r.conclude()
		if !final && r.hot > c.genesis.Faults() {
			// The cohort is there, and is finding caches. Anything more that a crowd asked of it would hold that up.
			if r.pause(attempt, 200*time.Millisecond, byte(r.rotation())) != nil {
				return reading, err
			}
			continue
		}
		if !final && attempt == salvageAttempt && r.salvage() {
			reading, final, err = r.conclude()
		}
		if final || r.pause(attempt, 20*time.Millisecond, byte(r.rotation())) != nil {
			return reading, err
		}
		if r.heard < len(r.sources) {
			r.setbacks++
		}
		r.relocate()
	}
}

// A read schedules the questions of one Read. It gives the answers to its tally, which alone decides the result.
type read struct {
	call
	Read
	tally *tally.Tally

	asked     *Route // the route whose members have all been asked
	askedAt   time.Time
	trip      time.Duration // the slowest round trip so far that was not a straggler's
	firstTrip time.Duration // that of the round's first head
	heard     int
	pushes    int // of read-repair, unanswered
	sources   []source
	cold      bool // we have not heard from the cohort lately
	far       bool // we have, and know it to be far away
	hedging   bool // it counts among the hedgers
	hot       int  // how many heads have named caches
	detoured  bool // a member that was asked for the bytes would not send them whole
	hauls     []*piece.Haul
}

func newRead(c call, q Read) *read { return &read{call: c, Read: q, tally: tally.New(c.genesis, q)} }

// A source is a member and what it has said.
type source struct {
	proof.Contact
	conduct
	query    *wire.Query
	queryAt  time.Time
	head     *wire.Head
	err      error        // of the query
	fetch    wire.Message // an unanswered request for its proof
	fetchAt  time.Time
	fetched  bool           // it has been asked to back its claim, and will not be again
	logged   bool           // it has been asked for the other side of a fork
	enlisted bool           // it is among the sources of a haul
	pushed   proof.Revision // the last that it was sent by read-repair
}

func (s *source) waiting() bool { return s.head == nil && s.err == nil }

// gather runs one round: it ends when nothing worth waiting for is left.
func (r *read) gather() {
	r.sources, r.asked, r.heard = make([]source, 0, len(r.route.Addrs)), nil, 0
	r.hot = 0
	r.tally.ForgetHeads()
	defer r.restHauls()
	for {
		if r.asked != r.route {
			r.askAll()
		}
		until := r.pursue()
		if until.IsZero() {
			break
		}
		a, ok := r.link.Next(r.doze(until))
		if !ok && r.link.Err() != nil {
			return
		}
		for ; ok; a, ok = r.link.Next(r.link.Now()) {
			r.take(a)
		}
	}
	r.blameTheSlow()
	r.heedHeads()
}

// askAll queries the members not yet asked, and one of them for its copy.
//
// A cold reader's first round trip can bring no bytes, so it asks for heads
// alone, and then turns to a member that has shown itself alive.
func (r *read) askAll() {
	r.asked, r.askedAt = r.route, r.link.Now()
	first := len(r.sources)
	for i := range r.route.Addrs {
		if member := r.route.Contact(i); r.source(member.ID) == nil {
			r.sources = append(r.sources, source{Contact: member, conduct: r.conductOf(member.ID)})
		}
	}
	plain := &wire.Query{Block: r.block, Revision: r.Revision, Detour: !r.NoBytes}
	chosen := -1
	if first == 0 {
		chosen, r.far = r.choose(), r.nearness() < 0
		if !r.cold && !r.NoBytes && chosen < 0 {
			r.cold = true
			r.coldReads.Add(1)
		}
		if r.cold || r.Have != nil || !r.tally.Best().IsZero() {
			chosen = -1
		}
	}
	for n, start := len(r.sources)-first, r.rotation(); n > 0; n-- {
		i := first + (start+n)%(len(r.sources)-first) // or the first seat would always answer first
		s := &r.sources[i]
		s.query, s.queryAt = plain, r.askedAt
		if i == chosen {
			s.query = &wire.Query{Block: r.block, Revision: r.Revision, WithProof: true, MaxBytes: r.maxBytes(), Detour: plain.Detour}
			s.fetch, s.fetchAt = s.query, r.askedAt
		}
		timeout := callTimeout
		if s.silent {
			timeout = lateness // or calls to the dead pile up
		}
		r.link.Ask(s.Contact, s.query, timeout)
	}
}

// choose picks at random a well-behaved member that will send bytes at once, or returns -1.
// In a large network there is often just one, such as the one that showed the way.
func (r *read) choose() int {
	var buffer [proof.MaxSigners]int
	ready, shunned := buffer[:0], 0
	for i := range r.sources {
		if s := &r.sources[i]; !s.silent && (r.NoBytes || r.askedAt.Sub(s.heardAt) <= warmFor) {
			ready = append(ready, i)
			if r.shunned(s) {
				shunned++
			}
		}
	}
	// When more have let us down than can be bad it was the day's fault, and the rest must not carry all the load.
	if shunned <= r.genesis.Faults() {
		ready = slices.DeleteFunc(ready, func(i int) bool { return r.shunned(&r.sources[i]) })
	}
	if len(ready) == 0 {
		return -1
	}
	return ready[r.rotation()%len(ready)]
}

// rotation differs from read to read, even among those that begin together.
// It takes the end of the block's id, since the start is the same throughout a cohort.
func (r *read) rotation() int { return scatter(r.askedAt) + int(r.block[len(r.block)-1]) }

// scatter stands in for randomness, which protocol code does without.
func scatter(t time.Time) int {
	const prime = 1009 // so that neither a coarse clock nor a cohort's size divides it
	return int(t.UnixMicro() % prime)
}

func (r *read) maxBytes() uint32 {
	switch {
	case r.NoBytes:
		return 0
	case r.far:
		return minStripedBytes
	}
	return proof.MaxBlockBytes
}

func (r *read) shunned(s *source) bool { return r.askedAt.Before(s.shunnedUntil) }

func (r *read) shun(s *source) {
	s.shunnedUntil = r.link.Now().Add(shunFor)
	r.note(s.ID, func(k *conduct) { k.shunnedUntil = s.shunnedUntil })
}

func (r *read) source(id proof.Key) *source {
	for i := range r.sources {
		if r.sources[i].ID == id {
			return &r.sources[i]
		}
	}
	return nil
}

func (r *read) take(a rpc.Answer) {
	s := r.source(a.From.ID)
	if r.followed(a) || r.tookPiece(a) || s == nil {
		return
	}
	if a.Request == s.fetch {
		s.fetch = nil
	}
	switch request := a.Request.(type) {
	case *wire.Query:
		if request == s.query {
			r.takeHead(s, a)
		}
	case *wire.Fetch:
		if c, err := rpc.As[*wire.Copy](a); err == nil {
			r.takeCopy(s, c, request.MaxBytes)
		} else if _, ok := a.Reply.(*wire.Detour); ok && request.MaxBytes > 0 {
			r.detoured = true
			if s.head != nil { // it has none yet if it was asked in an earlier round
				s.fetched = !r.inPieces(s) // the proof is still to be had
			}
		} else if !errors.Is(err, wire.ErrBusy) {
			r.shun(s)
		}
	case *wire.Publish:
		r.pushes--
	case *wire.Log:
		if page, err := rpc.As[*wire.Proofs](a); err == nil {
			for i := range min(len(page.Proofs), 2) {
				r.takeProof(s, &page.Proofs[i])
			}
		}
	}
}

func (r *read) takeHead(s *source, a rpc.Answer) {
	s.head, s.err = rpc.As[*wire.Head](a)
	if silent := errors.Is(s.err, rpc.ErrUnreachable); silent != s.silent {
		s.silent = silent
		r.note(s.ID, func(k *conduct) { k.silent = silent })
	}
	if s.err != nil {
		return
	}
	r.tally.AddHead(s.ID, s.head)
	took := max(r.link.Now().Sub(s.queryAt), 1)
	if s.distance.Trip == 0 || took < s.distance.Trip*7/8 || r.askedAt.Sub(s.heardAt) > time.Second {
		r.note(s.ID, func(k *conduct) { // another read may have done better meanwhile
			k.answered(r.askedAt, took)
			s.distance = k.distance
		})
	}
	if took > r.patience() && r.heard > 0 && !s.query.WithProof {
		r.note(s.ID, func(k *conduct) { k.lag = took })
	}
	r.heard++
	if r.heard == 1 {
		r.firstTrip = took
	}
	if r.heard <= r.genesis.Threshold || r.trip == 0 {
		r.trip = took
	}
	if r.heard == r.genesis.Threshold && !r.distant() {
		usual := time.Duration(r.usualTrip.Load())
		r.usualTrip.Store(int64(usual + (min(took, 2*usual+minPatience)-usual)/16))
	}
	if len(s.head.Caches) > 0 {
		r.hot++
	}
	r.detoured = r.detoured || s.head.Hot && s.query.MaxBytes > 0
	r.follow(s.Contact, s.head.Term)
	if r.Have != nil && s.head.Revision == r.Have.Proof.Proposal.Revision && s.head.Revision.After(r.tally.Served().Revision()) {
		r.takeProof(s, &r.Have.Proof)
	}
	if s.head.Copy != nil && s.query.WithProof {
		s.fetched = true
		r.takeCopy(s, s.head.Copy, s.query.MaxBytes)
	}
}

func (r *read) takeCopy(s *source, c *wire.Copy, maxBytes uint32) {
	v, ok := r.takeProof(s, &c.Proof)
	switch {
	case !ok || !r.tally.Wants(v.Ref()):
	case c.HasBytes() && r.tally.AddBytes(v.Ref(), c.Bytes):
		if r.distant() {
			r.intake.Time(s.fetchAt, r.link.Now())
		}
	case c.HasBytes() || s.head != nil && s.head.Held && !s.head.Hot && maxBytes > 0 && maxBytes >= c.Proof.Proposal.Size:
		r.shun(s)
	}
}

func (r *read) takeProof(s *source, p *proof.Proof) (proof.Verified, bool) {
	v, err := r.verifier.Verify(p, r.now())
	if errors.Is(err, proof.ErrUnknownCouncil) {
		r.follow(s.Contact, r.route.Charter.Term+1)
	}
	if err != nil || v.Ref().Block != r.block {
		r.shun(s)
		return v, false
	}
	return v, r.tally.AddProof(v)
}

func (r *read) confirmations() int { return r.tally.Confirmations(&r.route.Charter.Charter) }
func (r *read) confirmed() bool    { return r.confirmations() >= r.genesis.Threshold }

// looksAbandoned reports whether so few members still stand by the route that
// the cohort may have moved on without them. One whose earlier term is still open
// has a lease, and so is about to hear of the route.
func (r *read) looksAbandoned() bool {
	loyal, term := 0, r.route.Charter.Term
	for i := range r.sources {
		if head := r.sources[i].head; head != nil && (head.Term == term || head.Term < term && head.Open) {
			loyal++
		}
	}
	return loyal <= r.genesis.Faults() && r.link.Err() == nil
}

// conclude puts the tally's result into words, and says whether another round would be pointless.
func (r *read) conclude() (_ Reading, final bool, err error) {
	if r.confirmed() {
		r.route.openAt.Store(int64(r.now()))
	}
	result := r.tally.Result(&r.route.Charter.Charter)
	switch {
	case result.Outcome == tally.Found:
		return Reading{result, r}, true, nil
	case result.Outcome == tally.Absent && r.Revision.IsZero():
		final, err = true, ErrAbsent
	case result.Outcome == tally.Absent:
		final, err = true, ErrNoRevision
	case result.Outcome == tally.BelowFloor:
		final = result.Settled && r.heard == len(r.sources)
		err = fmt.Errorf("%w: nobody serves revision %v, which this client has seen, or a newer one", ErrRefused, r.Floor)
	default:
		final, err = result.Settled || r.overloaded(), fmt.Errorf("%w: %s", ErrRefused, r.doubt())
	}
	return Reading{}, final, r.withGap(err, result.Gap)
}

// overloaded reports whether the cohort has asked to be left alone.
func (r *read) overloaded() bool {
	busy := 0
	for i := range r.sources {
		if errors.Is(r.sources[i].err, wire.ErrBusy) {
			busy++
		}
	}
	return busy > r.genesis.CohortSize-r.genesis.Threshold
}

func (r *read) doubt() string {
	ch := &r.route.Charter
	switch {
	case r.tally.Best().Revision().After(r.tally.Served().Revision()):
		return fmt.Sprintf("revision %v is proven, but nobody serves its bytes", r.tally.Best().Revision())
	case r.overloaded():
		return "the cohort is overloaded"
	case r.confirmed():
		return "the members cannot vouch that nothing newer was saved"
	}
	return fmt.Sprintf("could not find out: %d members answered, %d of them in the open term %d, and %d must",
		r.heard, r.confirmations(), ch.Term, r.genesis.Threshold)
}
