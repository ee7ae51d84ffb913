// Package upload gets the bytes of a large write to a cohort.
//
// The writer announces the write with a draft. If its [Line] has room, it sends every member a whole copy, in
// the turn that the member gives it. Otherwise
// it sends each byte once: it deals the pieces among the members that answer, and tells each member to gather the others
// from its fellows. The proposal carries no bytes. So a writer that loses a race, or whose term ends, uploads nothing again.
//
// Nothing here is trusted, or bears on what is saved. Every piece proves itself against the draft, and a member votes
// only once it has the proposal and all of its bytes on disk. A member that withholds its pieces, or lies about what
// it has, costs the time that it takes to notice, and at most one more upload of the pieces that it was dealt.
//
// An [Upload] is the writer's side, and a [Stage] is a member's.
package upload

import (
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/common/gather"
	"lanternpost.org/lanternpost/internal/protocol/common/piece"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const (
	// patience is how long pieces may fail to come before they are sought elsewhere. It is TCP's least
	// retransmission timeout (RFC 6298), for the same reason: to ask twice on a line that is only full makes it fuller.
	patience = time.Second
	// deliverTimeout is for a whole copy that does not move. A client keeps about four seconds of writes on its line.
	deliverTimeout = 5 * time.Second
	// gatherTimeout is for an order, during which nothing moves on the writer's own line. A member
	// on the slowest line, 1 Mbit/s, gathers two of the largest blocks in that time.
	gatherTimeout = 20 * time.Second
	// A writer whose line is full has a busy source asked again up to busyTries times, before it sends the piece again
	// itself. All its fellows ask a source at once, so even an idle one may turn some of them away for a moment.
	busyTries = 4
	// wholeBytes is the most that a writer sends to every member itself, which saves three round trips.
	// Seven such proposals fit in the queue of a slow line, so they can leave together with no congestion control.
	wholeBytes = 8 << 10
)

// InPieces reports whether a block of some size is uploaded in pieces.
func InPieces(size uint32) bool { return size > wholeBytes }

// ErrTooFew says that fewer than t members are left who could get the bytes.
var ErrTooFew = errors.New("too few members are taking the bytes")

// Progress tells a write's caller what its transport cannot see. Any function may be nil.
type Progress struct {
	Sent   func()                // most of the first copy has left
	Direct func()                // from now on, every member is sent a copy
	Moved  func(since time.Time) // members have been gathering pieces since then
}

// An Upload is the writer's side. It is a link that wraps the write's own, and sees every answer
// pass. So the slower members go on getting their pieces, whatever the write is waiting for.
type Upload struct {
	rpc.Link
	Progress
	// Bulk says that the writer has as many more blocks as its line will take, so that further copies would hold those up.
	Bulk bool

	peers         *flow.Peers
	genesis       *proof.Genesis
	line          *Line
	blank         *proof.Proposal
	ref           proof.Ref
	bytes         []byte
	pieces        []*wire.Piece // nil until one is needed
	all           wire.PieceSet
	members       []*member
	requests      map[wire.Message]*member // ours that are unanswered
	first         firstCopy
	direct        bool          // see isDirect
	load          int           // what it has added to the line's
	credited      int           // the bytes that it has told the line of
	rounds        int           // of drafts
	refusal       error         // the latest
	gatheringTook time.Duration // from then until t had every piece
	saved         bool

	// These are set anew for each round of drafts.
	beganAt        time.Time
	planAt, lookAt time.Time     // zero if there is nothing to plan, and until Start
	usual          time.Duration // what it took to serve all but the members that a quorum can do without
	heardBy        time.Time     // when the members who are only far away should have answered
	looks          int
	supplyTimeout  time.Duration // without progress
	movedAt        time.Time     // when Moved was last told
}

// A firstCopy is how an upload's pieces have fared on their way from the writer.
type firstCopy struct {
	once          wire.PieceSet // the pieces that have been sent
	received      int           // how many have been acknowledged, counting repeats
	since, doneAt time.Time     // when the first was sent, and when as many had been acknowledged as the block has
}

// A member is what the writer has been told by one member, and has asked of it.
type member struct {
	proof.Contact
	state       state
	draft       *wire.Draft   // of this round; nil if it has no seat any more
	recalled    int           // the look at which it was last sent that again, or zero
	heard       bool          // it has answered something, if only with a refusal
	pace, queue time.Duration // of its uplink
	backlog     int           // the pieces of other writes that it was waiting for

	has         wire.PieceSet
	sent        wire.PieceSet // by us, whatever came of it
	supplying   wire.PieceSet // on their way from us
	gathering   wire.PieceSet // on their way from its fellows
	received    int           // the bytes from us that it has acknowledged
	turn        turn
	awaitedFrom time.Time // since when some of ours have been on their way to it
	late        bool      // it is taking far longer than the others to receive ours
	polled      bool      // a question about its progress is unanswered

	failed   map[*member]wire.PieceSet // what it could not get from each fellow
	putOff   [wire.MaxPieces]int       // how often a fellow was too busy to give it each piece
	accusers []*member                 // those whom it failed without saying that it was busy
	letDown  int                       // how many orders have failed that named it as a source
}

type state uint8

const (
	out     state = iota // it has refused or failed, or has no seat any more
	drafted              // it has yet to answer the draft
	willing              // it has answered, but has not been counted in, because it is behind with other writes
	taking
)

// New returns an upload of the bytes that a change names.
func New(link rpc.Link, line *Line, peers *flow.Peers, genesis *proof.Genesis, bid *proof.Bid, change *proof.Change, bytes []byte) *Upload {
	blank := wire.Blank(bid, change)
	load := genesis.CohortSize * len(bytes)
	line.addLoad(link.Now(), load)
	line.enqueue(link.Now(), relayedCopies*len(bytes))
	return &Upload{
		Link: link, peers: peers, genesis: genesis, line: line, load: load,
		blank: blank, ref: blank.Ref(), bytes: bytes, all: wire.FirstPieces(piece.Count(change.Size)),
		requests: make(map[wire.Message]*member),
	}
}

// Of reports whether the upload is of the bytes that a change names.
func (u *Upload) Of(change *proof.Change) bool { return u.blank.Content == change.Content }

// Restart is called before drafts are sent through the upload. Only the members that answer those take part from then on.
func (u *Upload) Restart() {
	for _, m := range u.members {
		m.state, m.draft, m.recalled, m.turn = out, nil, 0, turn{}
	}
	u.looks, u.usual, u.rounds, u.supplyTimeout = 0, 0, u.rounds+1, deliverTimeout
	u.beganAt, u.movedAt, u.planAt, u.lookAt = u.Now(), u.Now(), time.Time{}, time.Time{}
}

// Start is called once t members have taken the draft. The pieces move while Next is waiting.
func (u *Upload) Start() {
	u.heardBy = u.Now().Add(u.Now().Sub(u.beganAt))
	u.lookAt, u.supplyTimeout = u.Now().Add(patience), 2*patience+4*u.Now().Sub(u.beganAt)
	u.planSoon()
}

// Finish goes on until every member has the bytes, for as long again as the write has taken and a little more, or until its turns end.
// Whatever a member lacks then, it fetches whole by repair. It closes the upload.
func (u *Upload) Finish() {
	defer u.Close()
	if u.saved = true; !u.direct {
		u.line.relay(u.gatheringTook)
	}
	u.unload()
	until := u.Now().Add(u.Now().Sub(u.beganAt) + 2*patience)
	for u.count(func(m *member) bool { return (m.state != willing || u.direct) && u.Expects(m.ID) }) > 0 {
		if end := u.lastTurnEnds().Add(patience); end.After(until) { // or a turn would be wasted
			until = end
		}
		if _, ok := u.Next(until); !ok {
			return
		}
	}
}

// Done reports whether t members say that they have all the bytes. It fails if that can no longer happen.
func (u *Upload) Done() (bool, error) {
	if u.count(func(m *member) bool { return m.state != out }) < u.genesis.Threshold {
		return false, errors.Join(ErrTooFew, u.refusal)
	}
	return u.count(func(m *member) bool { return m.state >= willing && m.has == u.all }) >= u.genesis.Threshold, nil
}

// Unheard reports whether some member has never answered.
func (u *Upload) Unheard() bool { return u.count(func(m *member) bool { return !m.heard }) > 0 }

// Expects reports whether a member is still getting the bytes.
func (u *Upload) Expects(id proof.Key) bool {
	m := u.member(id)
	return m != nil && m.state != out && m.has != u.all
}

// Ask implements [rpc.Link].
func (u *Upload) Ask(to proof.Contact, request wire.Message, timeout time.Duration) {
	if draft, ok := request.(*wire.Draft); ok {
		m := u.member(to.ID)
		if m == nil {
			m = new(member)
			u.members = append(u.members, m)
		}
		if !slices.Equal(m.Addrs, to.Addrs) { // what is on its way may have gone to a false address
			maps.DeleteFunc(u.requests, func(_ wire.Message, asked *member) bool { return asked == m })
			m.supplying, m.gathering, m.polled = 0, 0, false
		}
		m.Contact, m.state, m.draft, u.requests[request] = to, drafted, draft, m
		if u.needsTurn(m) {
			draft.Turn = u.request(m, wire.Spare)
		}
	}
	u.Link.Ask(to, request, timeout)
	if rpc.Is[*wire.Draft](request) && u.count(func(m *member) bool { return m.draft != nil }) == u.genesis.CohortSize {
		u.lead()
	}
}

// Next implements [rpc.Link]. It returns the answers to the upload's own requests too.
func (u *Upload) Next(until time.Time) (rpc.Answer, bool) {
	for {
		wake := u.pursue()
		if wake.IsZero() || until.Before(wake) {
			wake = until
		}
		a, ok := u.Link.Next(wake)
		if ok {
			u.take(a)
			u.pursue()
		}
		if ok || u.Err() != nil || !u.Now().Before(until) {
			return a, ok
		}
	}
}

// pursue returns when to call it again if no answer comes, or zero.
func (u *Upload) pursue() time.Time {
	now := u.Now()
	if !u.lookAt.IsZero() && !now.Before(u.lookAt) {
		u.looks++
		u.look()
		u.recall()
		u.lookAt, u.planAt = now.Add(patience), now
	}
	if !u.planAt.IsZero() && !now.Before(u.planAt) {
		u.planAt = time.Time{}
		if u.plan(); u.usual == 0 && u.awaitsFew() {
			u.usual = now.Sub(u.beganAt)
		}
	}
	return gather.Sooner(u.useTurns(), gather.Sooner(u.planAt, u.lookAt))
}

// planSoon lets the news that is about to come join this news, so that one order to each member covers it all.
// That adds at most a quarter to the time taken so far, and never much.
func (u *Upload) planSoon() {
	switch now := u.Now(); {
	case u.lookAt.IsZero():
	case u.direct, u.count(func(m *member) bool { return m.state == drafted && u.first.received == 0 || m.awaited() }) == 0:
		u.planAt = now
	default:
		u.planAt = gather.Sooner(u.planAt, now.Add(min(now.Sub(u.beganAt)/4, patience/10)))
	}
}

// awaited reports whether pieces that we have sent to m can be expected to arrive soon.
func (m *member) awaited() bool { return m.state == taking && m.supplying != 0 && !m.late }

// look finds the members that are late in receiving our pieces, and asks those that are gathering or behind how far they have got.
func (u *Upload) look() {
	if u.waitsForTurns() {
		u.moved()
	}
	for _, m := range u.members {
		if u.isLate(m) {
			m.late = true
			u.peers.Shun(m.ID, u.Now())
		}
		if (m.state == willing && !u.saved && !u.direct || m.state == taking && m.gathering != 0) && !m.polled {
			m.polled = true
			u.send(m, &wire.Gather{Ref: u.ref}, 2*patience)
		}
	}
}

// isLate is the one rule for giving up on the pieces that are on their way to a member. They may take twice as long as the drafts
// and the others' pieces did together, and two seconds more. If more members are awaited than a quorum can do without, the cause is our own line.
func (u *Upload) isLate(m *member) bool {
	return !u.direct && m.awaited() && u.awaitsFew() && u.Now().Sub(m.awaitedFrom) > 2*(u.usual+patience)
}

// recall sends the draft again to the members that are out, since they may be well by now, and those who are in may be liars.
// It does so from the second look on, and then whenever the upload has taken twice as long. A member stays out until it takes the draft.
func (u *Upload) recall() {
	if done, _ := u.Done(); done || u.saved {
		return
	}
	for _, m := range u.members {
		if m.state == out && m.draft != nil && u.looks >= 2*max(m.recalled, 1) {
			again := *m.draft // answers are told apart by their requests
			m.recalled = u.looks
			u.send(m, &again, gatherTimeout)
		}
	}
}

// awaitsFew reports whether a quorum could do without all the members that our pieces have yet to reach.
func (u *Upload) awaitsFew() bool { return u.count((*member).awaited) <= u.spare() }

func (u *Upload) send(m *member, request wire.Message, timeout time.Duration) {
	u.requests[request] = m
	u.Link.Ask(m.Contact, request, timeout)
}

// take notes what an answer says, if it is to one of the upload's requests.
func (u *Upload) take(a rpc.Answer) {
	m := u.requests[a.Request]
	if m == nil {
		return
	}
	delete(u.requests, a.Request)
	m.heard = m.heard || !errors.Is(a.Err, rpc.ErrUnreachable)
	if r, ok := a.Request.(*wire.Supply); ok && errors.Is(a.Err, rpc.ErrUnreachable) {
		// Of the connections that share a slow line, one can starve for a while. Its member may still gather.
		m.supplying, m.late = m.supplying&^(1<<r.Index), true
		m.letDown++
		u.planSoon()
		return
	}
	if r, ok := a.Request.(*wire.Gather); ok && len(r.Stripes) == 0 && errors.Is(a.Err, rpc.ErrUnreachable) {
		m.polled = false // a full line loses many packets
		u.missTurn(m, r.Turn.Need)
		return
	}
	staged, err := rpc.As[*wire.Staged](a)
	if r, ok := a.Request.(*wire.Draft); ok && r != m.draft && (err != nil || m.draft == nil || m.state >= willing) {
		return // a recall, or the draft of an earlier round, can only bring in a member that has a seat
	}
	if err != nil {
		m.state, m.turn, u.refusal, staged = out, turn{}, a.Err, new(wire.Staged)
	}
	if done, _ := u.Done(); !done && !u.first.doneAt.IsZero() {
		u.gatheringTook = u.Now().Sub(u.first.doneAt)
	}
	gained := staged.Pieces & u.all &^ m.has
	m.has |= gained
	switch r := a.Request.(type) {
	case *wire.Draft:
		if err == nil && (u.rounds > 1 || r != m.draft) { // the answer to a first draft may be older than that to the bytes
			m.has = staged.Pieces & u.all
		}
		if err == nil {
			m.state, m.failed = willing, nil
			m.pace, m.queue, m.backlog = staged.Pace, staged.Queue, int(min(staged.Backlog, math.MaxUint16))
			u.takeTurn(m, r.Turn.Need, staged.Turn)
		}
	case *wire.Deliver:
		if m.supplying = 0; m.has == u.all {
			u.received(m, u.all)
		} else {
			m.state = out
		}
	case *wire.Supply:
		if m.supplying &^= 1 << r.Index; !m.has.Has(r.Index) {
			m.state = out
		} else if u.received(m, 1<<r.Index); m.supplying != 0 {
			return // the rest of its stripe is close behind
		}
		m.late = false
	case *wire.Gather:
		if len(r.Stripes) == 0 {
			m.polled = false
			if m.state == willing {
				u.takeTurn(m, r.Turn.Need, staged.Turn)
				m.backlog = int(min(staged.Backlog, math.MaxUint16))
			}
		}
		u.gathered(m, r.Stripes, staged.Refused)
		// A member gives up on an order that does not move, so those who are still at it are in line behind other writes.
		if gained != 0 || u.count(func(m *member) bool { return m.state == taking && m.gathering != 0 && !m.polled }) > u.genesis.Faults() {
			u.moved()
		}
	}
	u.planSoon()
}

func (u *Upload) moved() {
	if u.Moved != nil {
		u.Moved(u.movedAt)
	}
	u.movedAt = u.Now()
}

// received notes that some of our pieces have reached a member.
func (u *Upload) received(m *member, pieces wire.PieceSet) {
	u.measure(m, pieces)
	if u.first.received += pieces.Len(); u.first.received >= u.all.Len() && u.first.doneAt.IsZero() {
		u.first.doneAt = u.Now()
	}
	// The last pieces may be on a connection that is starved, and the line would be idle if the next write waited for those.
	if u.Sent != nil && (!u.first.doneAt.IsZero() || 2*u.first.received >= u.all.Len() && u.awaitsFew()) {
		u.Sent()
		u.Sent = nil
	}
}

// gathered notes the end of an order, and who is to blame for what it did not bring.
func (u *Upload) gathered(m *member, order []wire.Stripe, refused wire.PieceSet) {
	for _, stripe := range order {
		m.gathering &^= stripe.Pieces
		lacking, source := stripe.Pieces&^m.has, u.member(stripe.Member)
		if lacking == 0 || m.state == out {
			continue
		}
		source.letDown++
		if u.Bulk {
			lacking &^= m.excuse(lacking & refused)
		}
		if m.failed == nil {
			m.failed = make(map[*member]wire.PieceSet)
		}
		m.failed[source] |= lacking
		if lacking&^refused != 0 && !slices.Contains(source.accusers, m) {
			if source.accusers = append(source.accusers, m); u.discredited(source) {
				u.peers.Shun(source.ID, u.Now())
			}
		}
	}
}

// excuse notes that a member's sources were too busy for some pieces, and returns those that it may ask them for again.
func (m *member) excuse(refused wire.PieceSet) (again wire.PieceSet) {
	for index := range refused.All() {
		if m.putOff[index]++; m.putOff[index] <= busyTries {
			again |= 1 << index
		}
	}
	return again
}

// discredited reports whether a member has had no excuse for failing more of its fellows than can be lying.
func (u *Upload) discredited(m *member) bool { return len(m.accusers) > u.genesis.Faults() }

// spare returns how many members a quorum can do without.
func (u *Upload) spare() int { return u.genesis.CohortSize - u.genesis.Threshold }

func (u *Upload) member(id proof.Key) *member {
	if i := slices.IndexFunc(u.members, func(m *member) bool { return m.ID == id }); i >= 0 {
		return u.members[i]
	}
	return nil
}

func (u *Upload) count(which func(*member) bool) (n int) {
	for _, m := range u.members {
		if which(m) {
			n++
		}
	}
	return n
}
