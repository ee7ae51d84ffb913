package quorum

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/client/quorum/tally"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A Read says what to read.
type Read = tally.Question

// A Reading is a proven revision, with bytes that match it.
type Reading struct {
	tally.Result
	// MayBeHidden means that a member says that an order hides the revision that was named. The log shows whether that is so.
	MayBeHidden bool

	read  *read  // which Repair goes on with
	route *Route // that the result was judged by
}

// Read returns the highest revision that anyone can prove, or the one that q names.
// That may be below the floor, which then bears only on whether it is called absent.
func (c *Client) Read(link rpc.Link, q Read) (Reading, error) {
	switch {
	case q.Revision.IsZero():
		return c.ask(link, q)
	case q.Strict:
		return c.readIfNewest(link, q)
	}
	floor := q.Floor
	q.Floor = proof.Revision{}
	reading, err := c.ask(link, q)
	if err == nil {
		return reading.unlessPruned()
	}
	if errors.Is(err, ErrAbsent) && !q.Revision.After(floor) {
		err = c.checkAbsence(link, q.Block, q.Revision, floor, err)
	}
	return reading, err
}

// ask asks every member for its head and some for the bytes. If it finds nothing that
// it may return, it tries again for as long as there is reason to expect a change.
func (c *Client) ask(link rpc.Link, q Read) (Reading, error) {
	successions := len(c.verifier.Successions())
	takesProxies := c.takesProxies(&q)
	r := newRead(c.approach(link, q.Block, takesProxies), q)
	r.proxies.taken = takesProxies
	r.patient, r.inLine, r.largest = q.Patient, q.InLine, c.sizes.begin()
	if err := r.heed(wire.Read); err != nil {
		return Reading{}, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	for attempt, began := 0, link.Now(); ; attempt++ {
		if r.gather(); r.proxies.served {
			reading, _, err := r.conclude()
			return reading, err
		} else if r.needsProxies() && link.Err() == nil {
			q.Direct = true
			return c.ask(link, q)
		}
		if r.proxies.taken = false; r.route == noRoute {
			if err := r.settle(); err != nil && r.turnToSpares() {
				reading, _, err := r.conclude()
				return reading, err
			} else if err != nil {
				return Reading{}, err
			}
			r.gather()
		}
		// Liars can show one outdated route after another, and an outdated route may hide a gap.
		for attempt == 0 && r.looksAbandoned() {
			if r.relocate(); r.route.Charter.Term <= r.asked.Charter.Term {
				break
			}
			r.gather()
		}
		if r.turnToLeavers(); r.needsSpares(attempt) {
			r.turnToSpares()
		}
		r.settleNewest()
		r.backUp()
		if r.misjudged(successions) {
			return c.ask(link, q)
		}
		reading, final, err := r.conclude()
		if err != nil && !r.Revision.IsZero() && !r.tally.Best().IsZero() { // whoever shows the proof may have missed a prune
			if order := r.findOrder(); !order.IsZero() {
				return Reading{}, r.restingOn(order, ErrNoRevision)
			}
		} else if errors.Is(err, ErrNoRevision) {
			err = r.restingOn(r.findOrder(), err)
		}
		if r.overloaded() && !r.confirmed() {
			if r.backOff(wire.Read, attempt, link.Now().Sub(r.askedAt), byte(r.rotation())) {
				continue
			} else if err != nil {
				err = fmt.Errorf("%w: %w", err, wire.ErrBusy)
			}
			return reading, err
		}
		if !final && attempt == fallbackAttempt && r.fallBack() {
			reading, final, err = r.conclude()
		}
		if err == nil && r.isUnconfirmedTombstone(reading) && r.awaitsHandover(link.Now().Sub(began)) {
			final = false
		}
		if final && err == nil {
			r.served(wire.Read)
		}
		if final || r.hopeless() || r.pause(attempt, max(r.trip, minPatience), byte(r.rotation())) != nil {
			return reading, err
		}
		r.peers.Setbacks.Count(flow.Retried)
		if !r.heardAll() {
			r.setbacks++
		}
		r.relocate()
	}
}

// tombstonePatience outlasts the handover that follows a member's orderly restart.
const tombstonePatience = 2 * time.Second

// awaitsHandover reports whether a read that has waited so long for a tombstone to be confirmed goes on. With the
// stewards down no handover can end. It asks about them from halfway, so as to have the answer in time.
func (r *read) awaitsHandover(waited time.Duration) bool {
	down := waited >= tombstonePatience/2 && r.StewardsDown != nil && r.StewardsDown()
	return !down || waited < tombstonePatience
}

// isUnconfirmedTombstone reports whether a reading is of no use to its caller for now: there are no bytes to return, and "absent" has to be confirmed.
func (r *read) isUnconfirmedTombstone(reading Reading) bool {
	overtaken := r.tally.Best().Revision().After(reading.Revision())
	return reading.Proof().Proposal.Deleted && r.Revision.IsZero() && !r.AnyHolder && !r.ForList && (!r.confirmed() || overtaken || !r.lasts(reading.Verified))
}

// A read schedules the questions of one Read. It gives the answers to its tally, which alone decides the result.
type read struct {
	call
	Read
	tally *tally.Tally

	asked      *Route // the route whose members have all been asked
	askedAt    time.Time
	sources    []source
	queries    []wire.Message // for heads alone, of this round
	guesses    []guess
	cold       bool      // its first flight asked for two copies
	largest    uint32    // the size up to which it guesses at pieces
	headsAt    time.Time // if set, a read that any holder will satisfy asks for the other heads only then
	rounds     int       // that have ended
	stoodAt    standstill
	stoodSince time.Time // when the first round began that came to that
	claims     []*claim  // newest first
	heard      int
	trip       time.Duration // that of the last head, up to the t'th
	quickest   time.Duration // that of the first
	putOff     []rpc.Answer  // heads that are left to read-repair
	pushes     int           // of read-repair, unanswered
	handedOn   proof.Ref     // the last proof that it has sent to the members before concluding

	leavers leavers
	spares  spares
	proxies proxies
	beganAt time.Time

	peeked *wire.Copy // whose bytes have come for PeekBytes, and match its proof

	atOnce   uint32        // the most bytes to ask of one member in one request
	slowTrip time.Duration // a member whose round trip is longer is slow for this cohort

	caches  []*cache
	named   map[proof.Key]int // how many of those each node has named
	crowded int               // how many members have said that they are
}

func newRead(c call, q Read) *read {
	return &read{call: c, Read: q, beganAt: c.link.Now(), tally: tally.New(c.genesis, q)}
}

// A source is a member and what it has said.
type source struct {
	proof.Contact
	flow.Peer
	warned    bool       // that it is overloaded
	unmet     bool       // it is behind NAT, and there was most likely no connection with it when it was asked
	alive     bool       // it has answered some request of this round, if not its query
	lead      bool       // no charter has seated it
	addresses [][]string // at which it has been asked,
	failures  int        // and how many of those have failed
	query     *wire.Query
	queryAt   time.Time
	head      *wire.Head
	headAt    time.Time
	err       error          // of the query
	claim     *claim         // that its head makes, if any
	bluffs    bool           // it was asked for the proof of that claim, and sent none that is valid
	sentCopy  bool           // in the first flight
	logAt     time.Time      // when it was asked for the other side of a fork
	logging   bool           // and it has yet to answer
	pushed    proof.Revision // the last that it was sent by read-repair

	proofQuery *wire.Query // for its head and proof, if those may be held up by bytes

	again         *wire.Query // see again.go
	againAt       time.Time
	answeredAgain bool
}

func (s *source) waiting() bool { return s.query != nil && s.head == nil && s.err == nil && !s.lead }

// gather runs one round: it ends when nothing worth waiting for is left.
func (r *read) gather() {
	r.sources, r.asked, r.heard = make([]source, 0, len(r.route.Addrs)), nil, 0
	r.queries, r.guesses, r.caches, r.named, r.headsAt = nil, nil, nil, nil, time.Time{}
	r.crowded, r.putOff = 0, nil
	r.recallAdvice()
	r.tally.ForgetHeads()
	r.forgetClaims()
	for !r.proxies.served {
		if r.releaseGuides(); r.asked != r.route {
			r.enlist()
		}
		r.takeTips()
		r.open()
		for _, named := range r.takeLeads() {
			for _, peer := range named {
				r.addSource(peer)
			}
			r.open()
		}
		for _, a := range r.unparked() {
			r.take(a)
		}
		until := r.pursue()
		if until.IsZero() {
			break
		}
		a, ok := r.link.Next(until)
		if !ok && r.link.Err() != nil {
			return
		}
		for ; ok; a, ok = r.link.Next(r.link.Now()) {
			r.take(a)
		}
	}
	r.blameTheSlow()
	r.keepAdvice()
	r.rounds++
}

// enlist makes the route's members sources, if they are not yet.
func (r *read) enlist() {
	r.asked, r.askedAt = r.route, r.link.Now()
	for i := range r.route.Addrs {
		r.addSource(r.route.Contact(i)).lead = false
	}
}

// addSource returns the source for a peer that may be a member. Until it answers, it is asked at every address that it is given.
func (r *read) addSource(peer proof.Contact) *source {
	s := r.source(peer.ID)
	switch {
	case s == nil:
		r.sources = append(r.sources, source{Contact: peer, Peer: r.peers.Get(peer.ID), lead: true, addresses: [][]string{peer.Addrs}})
		return &r.sources[len(r.sources)-1]
	case s.head == nil && !slices.ContainsFunc(s.addresses, func(addrs []string) bool { return slices.Equal(addrs, peer.Addrs) }):
		if r.link.Now().Before(r.headsAt) { // the one holder that was asked may not be there either
			r.headsAt = r.link.Now()
			r.open()
		}
		s.Contact, s.err, s.Silent, s.query, s.addresses = peer, nil, false, nil, append(s.addresses, peer.Addrs)
	}
	return s
}

// members returns the route's members, each at the address where it has answered this read, if it has.
func (r *read) members() []proof.Contact {
	members := r.route.Contacts()
	for i, member := range members {
		if s := r.source(member.ID); s != nil && s.head != nil {
			members[i] = s.Contact
		}
	}
	return members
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
	if r.takeProxied(a) {
		return
	}
	r.heedWarning(a)
	s := r.source(a.From.ID)
	if s != nil && (a.Err == nil || errors.Is(a.Err, wire.ErrMissing)) {
		s.alive = true
	}
	if r.takeCachesHead(a) || r.followed(a) || r.putsOff(a) || r.takeGuess(a) {
		return
	}
	for f := range r.fetches {
		if f.Take(a) {
			return
		}
	}
	if s == nil {
		return
	}
	switch a.Request.(type) {
	case *wire.Query:
		if s.head == nil && slices.Contains(r.queries, a.Request) || a.Request == s.proofQuery {
			r.takeProofAlone(s, a)
		} else if a.Request == s.again {
			r.takeSecondHead(s, a)
		}
	case *wire.Publish:
		r.pushes = max(r.pushes-1, 0)
	case *wire.Log:
		s.logging = false
		if page, err := rpc.As[*wire.Proofs](a); err == nil {
			for i := range min(len(page.Proofs), 2) {
				_, _ = r.takeProof(s, &page.Proofs[i])
			}
		}
	}
}

func (r *read) takeHead(s *source, a rpc.Answer) {
	now := r.link.Now()
	if errors.Is(a.Err, rpc.ErrUnreachable) {
		if s.failures++; s.failures < len(s.addresses) {
			return // it may be at another
		}
	}
	s.head, s.err = rpc.As[*wire.Head](a)
	if s.err != nil {
		s.Peer = r.peers.Note(s.ID, func(p *flow.Peer) { p.Silent = errors.Is(s.err, rpc.ErrUnreachable) })
		return
	}
	if s.Contact, s.headAt = a.From, now; wire.ContentBytes(s.head) == 0 {
		s.Peer = r.peers.Answered(s.ID, s.queryAt, now)
	} else {
		s.Peer = r.peers.Note(s.ID, func(p *flow.Peer) { p.HeardAt, p.Silent = s.queryAt, false })
	}
	r.tally.AddHead(s.ID, s.head)
	r.addClaim(s)
	if r.heard++; r.heard <= r.genesis.Threshold {
		r.trip = max(now.Sub(s.queryAt), 1)
	}
	if r.heard == 1 {
		r.quickest = r.trip
	}
	if isCrowded(s.head) {
		r.crowded++
	}
	r.takeTip(tip{s.ID, s.head.Advice})
	r.noteProxies(s.head.Advice.Proxies)
	r.follow(s.Contact, s.head.Term)
	if r.Have != nil && s.head.Revision == r.Have.Proof.Proposal.Revision && s.head.Revision.After(r.tally.Served().Revision()) {
		_, _ = r.takeProof(s, &r.Have.Proof)
	}
}

// takeProofAlone takes the answer to a query for no bytes, whose head counts if it is the member's first.
func (r *read) takeProofAlone(s *source, a rpc.Answer) {
	head, err := rpc.As[*wire.Head](a)
	if s.head == nil && (err == nil || a.Request != s.proofQuery) {
		r.takeHead(s, a)
	}
	if err != nil || !a.Request.(*wire.Query).WithProof || s.claim == nil || head.Revision != s.head.Revision {
		return
	}
	if s.bluffs = head.Copy == nil; !s.bluffs && !s.claim.proven() {
		_, err := r.takeProof(s, &head.Copy.Proof)
		s.bluffs = err != nil && !errors.Is(err, proof.ErrUnknownCouncil)
	}
}

var errWithheld = errors.New("a member withholds what it says it has")

// takeCopy gives the tally what s has sent, with such a head, when asked for up to maxBytes. It returns an error if s is at fault.
func (r *read) takeCopy(s *source, head *wire.Head, c *wire.Copy, maxBytes uint32) error {
	v, err := r.takeProof(s, &c.Proof)
	if r.PeekBytes > 0 && !v.IsZero() && len(c.Bytes) > 0 && c.Proof.Proposal.CheckContent(c.Bytes) == nil {
		r.peeked = c
	}
	switch {
	case v.IsZero() || !r.tally.Wants(v.Ref()):
		return err
	case c.HasBytes() && !r.tally.AddBytes(v.Ref(), c.Bytes):
		return proof.ErrContent
	case !c.HasBytes() && head.Held && !namesCaches(head) && maxBytes >= c.Proof.Proposal.Size:
		return errWithheld
	}
	return nil
}

// takeProof gives the tally a proof from s, and returns it if it bears on the read. It returns an error if s is at fault.
func (r *read) takeProof(s *source, p *proof.Proof) (proof.Verified, error) {
	v, err := r.verifier.Verify(p, r.now())
	if errors.Is(err, proof.ErrUnknownCouncil) {
		r.follow(s.Contact, r.route.Charter.Term+1)
	}
	if err == nil && v.Ref().Block != r.block {
		err = errOtherBlock
	}
	if err != nil {
		r.shun(s)
	}
	if err != nil || !r.tally.AddProof(v) {
		return proof.Verified{}, err
	}
	return v, nil
}

func (r *read) heardAll() bool {
	return !slices.ContainsFunc(r.sources, func(s source) bool { return s.head == nil && !s.lead })
}

func (r *read) lacksStamp(v proof.Verified) bool {
	return r.tally.LacksStamp(v, &r.route.Charter.Charter)
}

func (r *read) confirmations() int { return r.tally.Confirmations(&r.route.Charter.Charter) }
func (r *read) confirmed() bool    { return r.confirmations() >= r.genesis.Threshold }

// isOpen reports whether t members have said that the route's term is open, so that it would take a write.
func (r *read) isOpen() bool {
	open := 0
	for i := range r.sources {
		if s := &r.sources[i]; s.head != nil && s.head.Open && s.head.Term == r.route.Charter.Term && r.route.Charter.Seat(s.ID) >= 0 {
			open++
		}
	}
	return open >= r.genesis.Threshold
}

// looksAbandoned reports whether so few members still stand by the route that
// the cohort may have moved on without them. One whose earlier term is still open
// has a lease, and so is about to hear of the route.
func (r *read) looksAbandoned() bool {
	loyal, term := 0, r.route.Charter.Term
	for i := range r.sources {
		if head := r.sources[i].head; head != nil && (head.Term == term || head.Term < term && head.Vouches(head.Term)) {
			loyal++
		}
	}
	return loyal <= r.genesis.Faults() && !r.satisfied() && !r.overloaded() && r.link.Err() == nil
}

// conclude puts the tally's result into words, and says whether another round would be pointless.
func (r *read) conclude() (_ Reading, final bool, err error) {
	if r.confirmed() && r.isOpen() {
		r.route.openAt.Store(int64(r.now()))
	}
	result := r.tally.Result(&r.route.Charter.Charter)
	// A cohort that looks for lost terms has said all that it can, and may go on looking for days.
	complete := result.Settled || result.Gap && r.confirmed() && r.tally.Best().Revision() == result.Revision()
	switch {
	case result.Outcome == tally.Found:
		if !r.NoBytes {
			r.sizes.note(len(result.Bytes))
		} else if r.peeked != nil && r.peeked.Proof.Proposal.Content == result.Proof().Proposal.Content {
			result.Bytes = r.peeked.Bytes
		}
		return Reading{Result: result, read: r, route: r.route}, true, nil
	case result.Outcome == tally.Absent && r.Revision.IsZero():
		final, err = true, ErrAbsent
	case result.Outcome == tally.Absent:
		final, err = true, ErrNoRevision
	case result.Outcome == tally.BelowFloor:
		final = complete && r.heardAll()
		err = fmt.Errorf("%w: nobody serves revision %v, which this client has seen, or a newer one", ErrRefused, r.Floor)
	default:
		final, err = complete, fmt.Errorf("%w: %s", ErrRefused, r.doubt())
	}
	return Reading{}, final, r.withGap(err, result.Gap)
}

// hopeless reports whether further rounds would most likely go as the last ones have. That is
// so once the same members have said the same for a while, with no term about to open and no bytes on their way.
func (r *read) hopeless() bool {
	now := standstill{r.route.Charter.Term, r.heard, r.tally.Best().Ref(), r.tally.Served().Ref()}
	if now != r.stoodAt {
		r.stoodAt, r.stoodSince = now, r.askedAt
		return false
	}
	lacksBytes := now.best != now.served
	if lacksBytes && r.leavers.mayServe(now.best) {
		return false
	}
	for i := range r.sources {
		s := &r.sources[i]
		if s.head != nil && (s.head.Standing != wire.Standing{Term: now.term, Open: true} && r.route.Charter.Seat(s.ID) >= 0 ||
			lacksBytes && s.head.Held && s.claim != nil && s.claim.ref == now.best && !r.shunned(s)) || errors.Is(s.err, wire.ErrBusy) {
			return false
		}
	}
	return r.heard > 0 && r.link.Now().Sub(r.stoodSince) >= longestStall && (!lacksBytes || r.rounds > fallbackAttempt)
}

// longestStall is how long members may all be silent through a mishap that passes, such as a restart or three lost packets in a row.
const longestStall = 2 * hearOut

// A standstill is what a round has come to.
type standstill struct {
	term         proof.Term
	heard        int
	best, served proof.Ref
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
	lacksBytes := r.tally.Best().Revision().After(r.tally.Served().Revision())
	for f := range r.fetches {
		if r.link.Err() != nil && f.Waiting() && (lacksBytes || r.heard >= r.genesis.Threshold) {
			return "the call ended while the block was still being fetched"
		}
	}
	ch := &r.route.Charter
	switch {
	case lacksBytes:
		return fmt.Sprintf("revision %v is proven, but nobody serves its bytes", r.tally.Best().Revision())
	case r.overloaded():
		return "the cohort is overloaded"
	case r.confirmed() && !r.tally.Served().IsZero() && r.Revision.IsZero() && !r.lasts(r.tally.Served()):
		return fmt.Sprintf("revision %v is proven, but too few members have been able to store its proof", r.tally.Served().Revision())
	case r.confirmed():
		return "the members cannot vouch that nothing newer was saved"
	}
	return fmt.Sprintf("could not find out: %d members answered, %d of them in the open term %d, and %d must",
		r.heard, r.confirmations(), ch.Term, r.genesis.Threshold)
}
