package quorum

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/acks"
	"lanternpost.org/lanternpost/internal/protocol/seats"
	"lanternpost.org/lanternpost/internal/protocol/upload"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A Write says what to write.
type Write struct {
	Collection proof.Key
	Name       string
	Writer     proof.Secret
	Grant      *proof.Grant // nil if the writer is the owner

	// Change has a new random ID. If it is conditional on a zero Parent,
	// a tombstone counts as no revision, unless IfUnwritten is set.
	Change      proof.Change
	Bytes       []byte
	IfUnwritten bool
	AcrossGap   bool // a condition is judged by what a gap has left, even before the write-off
	IfNoGap     bool // a condition is refused even in a gap that has been written off

	Floor proof.Revision // a condition is not judged by anything older, except across a gap

	Progress upload.Progress // of a large write

	// Linger, if set, may be given work to do on the link once the write has been saved. It helps the slower members.
	Linger func(work func())

	Patient bool // it would rather wait for an overloaded cohort than be refused at once
}

// Write commits a change. It returns a proof only once t members of one term
// have signed acknowledgements of it, which is when the write is saved. It has by then
// sent them that certificate, and leaves their answers on the link.
//
// From the moment a proposal has left, any member can bring it to life, so a
// failure is then ErrUnknown unless the protocol rules that out.
func (c *Client) Write(link rpc.Link, q Write) (proof.Verified, error) {
	block := proof.NewBlockID(q.Collection, q.Name)
	route, err := c.Route(link, block)
	if err != nil {
		return proof.Verified{}, err
	}
	w := &write{call: c.beginCall(link, block, route), Write: q, ifAbsent: q.Change.Parent.IsZero() && !q.IfUnwritten}
	attempt := w.conditional
	if !q.Change.Conditional {
		attempt = w.unconditional
	}
	var saved proof.Verified
	// The draft of a large write serves as its request for a permit, but a condition is tried before any bytes are sent.
	w.patient, w.inLine = q.Patient, q.Progress.Moved
	if err = w.heed(wire.Write); err == nil && (q.Change.Conditional || !upload.InPieces(q.Change.Size)) {
		err = w.askPermit()
	}
	if err == nil {
		saved, err = w.persist(func() (proof.Verified, error) { return w.repeatOr(attempt) })
	}
	if err == nil && w.inTime(saved) {
		saved = saved.Under(saved.Revision().Term)
	}
	if link.Err() == nil {
		w.route.termWait.makeWay()
	}
	if err == nil {
		w.served(wire.Write)
	}
	if err == nil && w.upload != nil && q.Linger != nil {
		q.Linger(w.upload.Finish)
	}
	if err != nil && !errors.Is(err, ErrConflict) && !errors.Is(err, wire.ErrBusy) { // a quota or a disk may be full, and the next write should find out before it signs
		c.allowed.Delete(w.author())
	}
	switch err = w.nameTheFull(err); {
	case err == nil, errors.Is(err, ErrConflict), errors.Is(err, ErrUnknown):
		return saved, err
	case forbidden(err) && w.sent.IsZero():
		return saved, fmt.Errorf("%w: %w", ErrForbidden, err)
	case errors.Is(err, wire.ErrFull) && w.sent.IsZero(): // like a spent quota, though room may come by itself
		return saved, fmt.Errorf("%w: %w: nothing was written: %w", ErrRefused, ErrForbidden, err)
	case w.sent.IsZero():
		return saved, fmt.Errorf("%w: nothing was written: %w", ErrRefused, err)
	}
	return saved, fmt.Errorf("%w: the write may or may not take effect: %w", ErrUnknown, err)
}

// inTime reports whether a revision that has just been saved is sure to get its stamp. Members
// let no term close until a handover's time after they took over from it. A write that was held up for longer stays undated.
func (w *write) inTime(v proof.Verified) bool {
	return v.Revision().Term == w.route.Charter.Term ||
		w.sinceSent() < w.genesis.Timing.Handover.Std()*4/5 // as with a lease, that allows for a quarter of drift
}

// sinceSent returns how long ago the write's first proposal left.
func (w *write) sinceSent() time.Duration {
	now := w.link.Now()
	return max(now.Sub(w.sentAt), now.Round(0).Sub(w.sentAt)) // only the wall clock counts the time for which a machine is suspended
}

type write struct {
	call
	Write

	ifAbsent bool // of a conditional write; its Parent becomes the tombstone that it finds, if any

	above     proof.Revision   // the highest that a writer is known to have signed; it never falls within a term
	rumours   []proof.Revision // higher ones that only liars may have shown, and that members may not take yet
	losses    int              // how often it has been outbid, if it has no condition
	doubted   int              // how often it has dropped those on the word of too few members
	outbidBy  []proof.Key      // the members that have outbid it in those rounds
	sent      proof.Revision   // of the first proposal that carried our change
	lastSent  proof.Revision   // of the last
	sentAt    time.Time        // when the first left
	stalled   *wire.Propose    // the last, if it has got some votes and has failed only for want of members
	another   proof.Revision   // the newest that promises have proven to carry another change
	rival     proof.Revision   // the highest at which they have shown another change, proven or not
	lacking   []proof.Key      // members who refused the last proposal, and so have not kept its bytes
	full      []proof.Key      // members who have refused a round for want of room on their disks
	proven    bool             // it has a proof, which it is publishing
	unproven  bool             // t members have promised that lack all that it has sent
	trip      time.Duration    // of the last round
	yielded   int              // how often it has stood back for another's pending proposal
	revoked   []proof.Key      // writers of such proposals whom the members no longer allow
	standoff  time.Time        // when their proposals first left too few other promises
	noRoom    bool             // it has found no room to finish a pending change
	informant int              // the seat that was last asked for news

	upload      *upload.Upload // of a large block; it is also the link
	deliveredTo *Route         // whose members last said that they had its bytes
	delivery    time.Duration  // how long that took
}

// Rounds fail in these ways when another attempt may succeed.
var (
	errUnderWay = errors.New("another write is under way")
	errOutbid   = errors.New("other writers kept getting ahead")
	errNotOpen  = errors.New("too few members could take part")
)

// persist makes attempts until one settles the matter, or the link ends.
func (w *write) persist(attempt func() (proof.Verified, error)) (proof.Verified, error) {
	for n := 0; ; n++ {
		route := w.route
		w.weighRumours()
		saved, err := attempt()
		if errors.Is(err, errNotOpen) {
			w.deliveredTo = nil // members may have lost the bytes, or lied about having them
		}
		var stop error
		switch salt := w.Change.ID[n%len(w.Change.ID)]; {
		case errors.Is(err, errOutbid) && n == 0:
		case errors.Is(err, errOutbid):
			stop = w.pause(min(n-1, 4), w.trip/2, salt)
		case errors.Is(err, errNotOpen) && n == 0:
		case errors.Is(err, errNotOpen):
			// Liars can make the term look open, and so hide that an honest member's address is wrong. But a round
			// also ends when a member is found elsewhere, and with each new search they could bring that about again.
			if stop = w.pause(n, w.trip/2, salt); w.route == route {
				w.checkAddresses()
			}
		case errors.Is(err, errUnderWay):
			stop = w.pause(n, max(2*w.trip, minPatience), salt)
		case errors.Is(err, wire.ErrBusy) && w.proven: // to give up now would waste all that the cohort has done
			stop = w.pause(n, max(2*w.trip, minPatience), salt)
		case errors.Is(err, wire.ErrBusy) && w.backOff(wire.Write, n, w.trip, salt):
		default:
			return saved, err
		}
		if stop != nil || w.link.Err() != nil {
			return saved, err
		}
		if !errors.Is(err, wire.ErrBusy) { // which the budget has counted
			w.peers.Setbacks.Count(flow.Retried)
		}
	}
}

// stands reports whether a member has the route's term open, and follows it to a later one.
func (w *write) stands(seat int, s wire.Standing) bool {
	w.follow(w.route.Contact(seat), s.Term)
	return s == wire.Standing{Term: w.route.Charter.Term, Open: true}
}

func (w *write) unconditional() (proof.Verified, error) {
	if err := w.deliver(&w.Change, w.Bytes); err != nil {
		return proof.Verified{}, err
	}
	if err := w.awaitOpen(); err != nil {
		return proof.Verified{}, err
	}
	w.raise(w.Change.Parent) // anew for each attempt, since the last may have gone by a route from before the parent's term
	w.bidAhead()
	v, err := w.vote(w.bid(), w.Change, w.Bytes, nil)
	if errors.Is(err, errOutbid) {
		w.losses++
	}
	if err != nil {
		return v, err
	}
	return w.publish(v, w.Bytes)
}

// repeatOr sends a stalled proposal again while its term lasts, and otherwise makes a new attempt.
// Members keep every proposal that they vote for, and charge it to the collection, but to vote again adds nothing.
func (w *write) repeatOr(attempt func() (proof.Verified, error)) (proof.Verified, error) {
	if w.stalled == nil {
		return attempt()
	}
	if err := w.deliver(&w.Change, w.Bytes); err != nil {
		return proof.Verified{}, err
	}
	if err := w.awaitOpen(); err != nil {
		return proof.Verified{}, err
	}
	request := *w.stalled // a new one, so that a late answer to the old one is ignored
	if w.stalled = nil; request.Proposal.Charter != w.route.hash {
		return attempt()
	}
	v, err := w.collect(&request)
	if err != nil {
		return v, err
	}
	return w.publish(v, w.Bytes)
}

// neverSeq is more than members will take in any term, and far from overflowing.
const neverSeq = 2 * wire.PlainSeq

// rumourSetbacks makes a write wait about a second for the members that would let it do without those who show a rumour.
// Liars can make up the permits for a seq that some honest member does not take yet, and the write could not go back.
const rumourSetbacks = 5

// rumourLosses is how many rounds a write tries without the rumours, if the bids that have cost it those may all be liars'.
const rumourLosses = 3

// doubtRumours drops the rumours of a lost round if the next may do without the members who showed them. The round
// was short by so many even with those who have yet to answer, and so many showed bids that the next will be above.
// An honest member that outbids it for the first time may only have been unheard before, so such a round does not count as a loss.
func (w *write) doubtRumours(short, overtaken int, by []proof.Key) {
	if len(w.rumours) == 0 || w.setbacks >= rumourSetbacks || short > overtaken {
		return
	}
	if short > 0 && overtaken <= w.genesis.Faults() {
		if by = slices.DeleteFunc(by, func(id proof.Key) bool { return slices.Contains(w.outbidBy, id) }); len(by) > 0 {
			w.outbidBy = append(w.outbidBy, by...)
		} else if w.doubted++; w.doubted > rumourLosses {
			return
		}
	}
	w.rumours = nil
}

// weighRumours asks the members whether they would take seqs as high as the rumours, before anything is signed there.
// A bid that they would take only later cannot be saved now, and the write could not go back below it:
// a liar would keep the bid, and bring it to life above the writes that had been saved meanwhile.
func (w *write) weighRumours() {
	for _, rumour := range w.rumours {
		request := &wire.MayWrite{Bid: proof.Bid{Collection: w.Collection, Name: w.Name, Grant: w.Grant, Revision: rumour}}
		if rumour.After(w.above) && w.poll(func(int) wire.Message { return request }, false) == nil {
			w.raise(rumour)
		}
	}
	w.rumours = nil
}

// bid picks the revision to try for. Seq is a clock reading, which is nearly
// always above the block's last without a round trip to find that out. Safety
// owes nothing to the clock: members refuse what is too low, and show why.
// Each bid is above the last, so the revision that is saved is the highest that the write has signed.
func (w *write) bid() proof.Bid {
	ch := &w.route.Charter
	seq := w.clockSeq()
	if w.above.Term == ch.Term {
		seq = max(seq, w.above.Seq+1+uint64(w.Change.ID[0]%16))
	}
	revision := proof.Revision{Term: ch.Term, Seq: seq}
	w.raise(revision)
	return proof.Bid{
		Network: ch.Network, Collection: w.Collection, Name: w.Name,
		Revision: revision, Charter: w.route.hash, Grant: w.Grant,
	}
}

func (w *write) clockSeq() uint64 {
	return uint64(max(w.link.Now().Sub(w.route.Charter.Anchor.Epoch.Time.Std()).Microseconds(), 1))
}

// bidAhead raises the next bid by a round trip for each race after the first that the write has lost. A clock reading
// is stale when it arrives, so a nearer writer that keeps writing would otherwise be ahead every time.
// It stays among the plain seqs, which every member takes at once.
func (w *write) bidAhead() {
	if term := w.route.Charter.Term; w.losses > 1 && w.above.Term == term {
		lead := min(time.Duration(w.losses-1)*w.trip, callTimeout) // no proposal is waited for longer
		w.raise(proof.Revision{Term: term, Seq: min(max(w.clockSeq(), w.above.Seq)+uint64(lead.Microseconds()), wire.PlainSeq)})
	}
}

func (w *write) raise(r proof.Revision) {
	if r.After(w.above) || w.above.Term > w.route.Charter.Term {
		w.above = r
	}
}

// vote turns a change into a proof, under a reservation if there is one.
func (w *write) vote(bid proof.Bid, change proof.Change, bytes []byte, under *proof.Reservation) (proof.Verified, error) {
	if err := w.link.Err(); err != nil { // the link would still send the proposal, which could then take effect
		return proof.Verified{}, err
	}
	if change.Parent.Term > bid.Revision.Term {
		// The writer has seen a later term than this route's, so the route is stale.
		w.route.openAt.Store(0)
		w.relocate()
		return proof.Verified{}, errNotOpen
	}
	request := w.propose(bid, change, under)
	if !w.uploads(&change) {
		request.Bytes = bytes
	}
	if change == w.Change {
		if w.sent.IsZero() {
			w.sentAt = w.link.Now()
		}
		w.sent, w.lastSent = cmp.Or(w.sent, bid.Revision), bid.Revision
	}
	return w.collect(request)
}

// propose signs a proposal, and returns the request for votes on it, without bytes.
func (w *write) propose(bid proof.Bid, change proof.Change, under *proof.Reservation) *wire.Propose {
	request := &wire.Propose{Proposal: proof.Proposal{Bid: bid, Change: change}}
	request.Proposal.Sign(w.Writer)
	if under != nil {
		signature := w.Writer.Sign(wire.ReservedDigest(under.Hash(), request.Proposal.Hash()))
		request.Reserved = &signature
	}
	return request
}

// collect gets t votes.
func (w *write) collect(request *wire.Propose) (proof.Verified, error) {
	ballot := ballot{call: &w.call, proof: &proof.Proof{Proposal: request.Proposal, Charter: w.route.Charter}}
	w.lacking = nil
	err := w.round(func(int) wire.Message { return request }, func(seat int, reply wire.Message) seats.Set {
		if vote, ok := reply.(*wire.Vote); ok {
			ballot.add(seat, vote.Signature)
		} else {
			w.lacking = append(w.lacking, w.route.Charter.Members[seat].ID)
		}
		return ballot.voters
	})
	if errors.Is(err, errNotOpen) && ballot.voters != 0 && request.Proposal.Change == w.Change {
		w.stalled = request
	}
	return ballot.verified, err
}

// A ballot collects votes. It checks them all at once, and one by one only if that fails.
type ballot struct {
	*call
	proof    *proof.Proof
	voters   seats.Set // whose votes are not known to be bad
	verified proof.Verified
}

// add takes a vote. There are t voters only once the proof has been verified.
func (b *ballot) add(seat int, signature proof.Signature) {
	votes := &b.proof.Votes
	votes.Add(seat, signature)
	if b.voters.Add(seat); b.voters.Len() < b.genesis.Threshold {
		return
	}
	var err error
	if b.verified, err = b.verifier.Verify(b.proof, b.now()); err == nil {
		return
	}
	*votes = acks.Genuine(*votes, &b.proof.Charter.Charter, proof.VoteDigest(b.proof.Proposal.Hash()), b.genesis.Threshold-1)
	b.voters = seats.Set(votes.Signers)
}

// publish saves a proven revision. If the term closes meanwhile it goes on to
// the next: the proof is good for ever, and only the acknowledgements are not.
func (w *write) publish(v proof.Verified, bytes []byte) (proof.Verified, error) {
	w.proven = true
	var signed *acks.Collection
	attempts := 0
	saved, err := w.persist(func() (proof.Verified, error) {
		if err := w.awaitOpen(); err != nil {
			return v, err
		}
		// The requests are new, so that a late answer to an earlier attempt is not taken for one to this.
		bare := &wire.Publish{Copy: wire.Copy{Proof: *v.Proof()}}
		full := &wire.Publish{Copy: wire.Copy{Proof: *v.Proof(), Bytes: bytes}}
		// A member that has missed an upload gets a whole copy only once the write has failed without it.
		attempts++
		signed = acks.New(w.verifier, v.Proof(), &w.route.Charter)
		whole := attempts > 1 || !w.uploads(&v.Proof().Proposal.Change)
		return v, w.round(func(seat int) wire.Message {
			if whole && w.lacks(seat) && !w.isGathering(seat) {
				return full
			}
			return bare
		}, func(seat int, reply wire.Message) seats.Set {
			ack, ok := reply.(*wire.Ack)
			if ok { // it has the bytes now, so another attempt need not send them again
				w.lacking = slices.DeleteFunc(w.lacking, func(id proof.Key) bool { return id == w.route.Charter.Members[seat].ID })
			}
			if ok && w.stands(seat, ack.Standing) {
				signed.Add(seat, ack.Signature)
			}
			return signed.Signers()
		})
	})
	if err != nil {
		// Not errNotOpen: the caller must not start again with a new revision.
		return proof.Verified{}, fmt.Errorf("revision %v is proven but not acknowledged: %v", v.Revision(), err)
	}
	// Nobody waits for this. Members who do not get it make one among themselves.
	certify := &wire.Certify{Certificate: *signed.Certificate()}
	for seat := range w.route.Addrs {
		w.link.Ask(w.route.Contact(seat), certify, callTimeout)
	}
	return saved, nil
}
