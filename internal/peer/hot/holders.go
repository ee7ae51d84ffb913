package hot

import (
	"cmp"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/common/piece"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// This file is how a member recruits holders, watches them, and chooses which to name.

const (
	// Anybody can make up crowds with queries. So all of a member's recruiting may take recruitShare of its uplink, or of the slowest
	// line if that is unknown, after a burst of half a second of the line, or as much as fills the longest lines twice. A request has about recruitBytes on the wire.
	recruitShare, slowestLine = 1.0 / 8, 125_000
	recruitBytes              = 200
	recruitsAtOnce            = 2 * maxCaches
	// An uplink that takes slowPiece for one piece needs longer for two more copies than a step down a line does.
	slowPiece = 150 * time.Millisecond
	// A member looks over its lines at most every tendEvery, which is about how soon answers can have come.
	tendEvery = 50 * time.Millisecond
	// It reads a piece from each holder every checkEvery, as far as checkShare of its downlink allows, and does without one that fails that for distrustFor.
	// Until it has passed, and again once it has not, it is read every recheckEvery.
	checkEvery, recheckEvery, distrustFor = 2 * time.Minute, 20 * time.Second, time.Minute
	checkShare                            = 0.5
)

// A post is one peer in one piece's line.
type post struct {
	id    proof.Key
	index int
}

// A holder is what a member knows of a post. Answers take no lock, since one may come before its call has returned.
type holder struct {
	told              proof.Ref // as the current revision
	toldAt, checkedAt time.Time
	toldToFill        bool
	loaded            bool // as it last said
	queued            bool // its queue was no shorter than the member's own
	busy              bool // it is better passed over

	dueAt    atomic.Pointer[time.Time] // of the answer that it owes, if any
	failed   atomic.Bool               // its last call did
	passed   atomic.Bool               // its last check
	caughtAt atomic.Pointer[time.Time] // when it last failed a check
	said     atomic.Pointer[wire.Recruited]
}

// A health says how gladly a holder is named, best first.
type health int

const (
	sound   health = iota
	filling        // it had no piece when it last answered, but may well have one by now
	busy           // its uplink is narrow or loaded
	queued         // its queue was no shorter than the member's own
	unheard        // it has been asked for the first time
	late           // if all are, the fault may be in the member's own line
	failed
)

func (h *holder) health(now time.Time) health {
	switch dueAt, caughtAt, said := h.dueAt.Load(), h.caughtAt.Load(), h.said.Load(); {
	case h.failed.Load(), caughtAt != nil && now.Sub(*caughtAt) < distrustFor, now.Sub(h.toldAt) > steadily:
		return failed
	case dueAt != nil && now.After(*dueAt):
		return late
	case said == nil:
		return unheard
	case h.queued:
		return queued
	case h.busy:
		return busy
	case !said.Filled:
		return filling
	}
	return sound
}

// weigh notes whether a holder's line would serve a reader no better than the member's own.
//
// A queue keeps a peer from being filled, but does not cost a filled one its place. On busy lines queues come and go
// within a second, and each change of holder costs a fill and the members' checks, which make the queues longer.
func (c *crowd) weigh(h *holder, own wire.Uplink) {
	said := h.said.Load()
	u := said.Uplink
	narrow := u.BytesPerSecond > 0 && float64(u.BytesPerSecond) < min(c.speed, 1.5*flow.UsualUplink)/2
	behind := hasQueue(u) && u.Time(u.Waiting) >= own.Time(own.Waiting)
	h.loaded, h.busy = said.Loaded, narrow || said.Loaded || behind && !said.Filled
	h.queued = behind && c.crowded // only a crowd's lines have others to name
}

// wants reports whether a holder is worth its place in a line. A crowd cannot be choosy, but only one that lasts takes a loaded peer.
func (c *crowd) wants(h *holder) bool { return !h.busy || c.crowded && (!h.loaded || c.overrun) }

// shouldFill reports whether a holder is to fetch its piece ahead of its readers.
// To fill one that is busy would take from the cohort and give nothing back, unless there is no other way.
func (c *crowd) shouldFill(h *holder, now time.Time) bool {
	return now.Sub(c.wantedAt) < steadily && (c.crowded || h.said.Load() != nil) && c.wants(h)
}

// name draws a holder for each of some pieces. While the cohort can serve the readers itself, only a sound one will do.
func (c *crowd) name(now time.Time, pieces wire.PieceSet) (named []wire.Holder) {
	var overdue []wire.Holder
	for index := range pieces.All() {
		switch contact, health := c.pick(now, index); {
		case health == sound, health < late && c.isCrowded(now):
			named = append(named, wire.Holder{Contact: contact, Pieces: 1 << index})
		case health == late && c.isCrowded(now):
			overdue = append(overdue, wire.Holder{Contact: contact, Pieces: 1 << index})
		}
	}
	if len(named) == 0 {
		return overdue
	}
	return named
}

// pick draws one of the soundest holders from a piece's line, each as likely as another.
// To walk on from a random place would give a holder the readers of all the unknown and unsound places before it.
func (c *crowd) pick(now time.Time, index int) (best proof.Contact, soundest health) {
	places, soundest := rand.Perm(c.lengths[index]), failed
	for i := 0; i < len(places) && soundest != sound; i++ {
		candidate := c.ring.at(index, places[i])
		if h := c.holders[post{candidate.ID, index}]; h != nil && h.health(now) < soundest {
			best, soundest = candidate, h.health(now)
		}
	}
	return best, soundest
}

// tend takes note of a revision that the member serves, and keeps as many holders for it as the demand needs.
func (n *Node) tend(c *crowd, now time.Time, served revision) {
	isNew := served.Revision.After(c.current.Revision)
	if isNew {
		c.current = served
		c.rewritten(now)
	}
	if !c.warm || now.Sub(c.readAt) > steadily || !isNew && now.Sub(c.tendedAt) < tendEvery {
		return
	}
	if c.ring, c.tendedAt = n.ring(served.Block), now; !c.hasLinesToSpare(n.CohortSize) {
		c.ring = nil
		return
	}
	if c.holders == nil {
		c.holders = make(map[post]*holder)
	}
	for at, h := range c.holders {
		if now.Sub(h.toldAt) > distrustFor {
			delete(c.holders, at)
		}
	}
	readers := c.readers.Value(now, steadily) / steadily.Seconds()
	if c.crowded {
		readers = max(readers, c.crowd.Value(now, briefly)/briefly.Seconds())
	}
	c.speed = c.typicalSpeed(n.Uplink())
	bytes := min(c.current.size, wire.PieceBytes)
	if now.Sub(c.neededAt[1]) < steadily {
		bytes = wire.PieceBytes
	}
	c.width = int(math.Ceil(readers * float64(bytes) / (busyShare * c.speed)))
	if c.crowded && c.readers.Value(now, steadily) > 2*fanOut*readsPerFill*c.revisions.Value(now, steadily) {
		c.width = max(c.width, fanOut) // a reader whom one fails cannot turn to the cohort
	}
	n.tell(c, now, c.current, isNew)
}

// hasLinesToSpare reports whether there are enough peers outside the cohort for holders to pay. In a small network each of them sits in
// a third of the cohorts or more, so their lines fill when the members' do, and fills would only add to that. A lasting crowd still needs them,
// and soon: so few holders cannot work off the readers who would pile up in the seconds that steady demand takes to measure.
func (c *crowd) hasLinesToSpare(members int) bool {
	others := len(c.ring.caches)
	return others >= 2*members || others >= members && (c.overrun || c.mounting)
}

// tell goes down each line of a revision until it has passed enough good holders. It tells those that the member
// minds of any news, and asks them how they are every briefly. It asks the others at the top of the line more seldom.
func (n *Node) tell(c *crowd, now time.Time, r revision, news bool) {
	width, own := max(c.width, 1), n.Uplink()
	for index := range wire.MaxPieces {
		if index < r.pieces() {
			c.neededAt[index] = now
		} else if r != c.current || now.Sub(c.neededAt[index]) > steadily {
			break // until then the line is kept, since the next revision may be as long again
		}
		place, most := 0, min(2*width+fanOut, len(c.ring.caches), maxCaches/max(r.pieces(), index+1))
		for good := 0; good < width && place < most; place++ {
			to, minds := c.ring.at(index, place), c.ring.minds(index, place)
			if !minds && place >= fanOut && good > 0 {
				good++ // its fellows will know
				continue
			}
			h, every := c.holders[post{to.ID, index}], briefly
			if !minds && !c.crowded {
				every = steadily / 3
			}
			if h != nil && h.said.Load() != nil {
				c.weigh(h, own)
			}
			if h != nil && h.told == r.Ref && index < r.pieces() {
				n.check(h, now, to, index)
			}
			if h == nil || news && minds || now.Sub(h.toldAt) >= every || minds && !h.toldToFill && c.shouldFill(h, now) {
				follows := good > 0 && width <= fanOut // a long line has steps enough already
				if first := c.holders[post{c.ring.at(index, 0).ID, index}]; first != nil && first.busy {
					follows = false // to ask the first would make it fetch the piece after all
				}
				h = n.recruit(c, now, to, r, index, follows)
				if !news && h != nil && h.said.Load() == nil && c.proposed.Revision.After(r.Revision) && index < c.proposed.pieces() {
					n.recruit(c, now, to, c.proposed, index, follows)
				}
			}
			if h == nil || h.health(now) < late && c.wants(h) {
				good++
			}
		}
		c.lengths[index] = place
	}
}

// typicalSpeed returns the median of what the holders know of their uplinks and the member of its own, which a few liars
// cannot move far. One that knows nothing is taken for a usual home. The member's line may be the reason why the block is crowded,
// so until some holders have answered, they are taken to have at least a quarter of that.
func (c *crowd) typicalSpeed(own wire.Uplink) float64 {
	speeds := []uint32{cmp.Or(own.BytesPerSecond, flow.UsualUplink)}
	for _, h := range c.holders {
		if said := h.said.Load(); said != nil {
			speeds = append(speeds, cmp.Or(said.Uplink.BytesPerSecond, flow.UsualUplink))
		}
	}
	if slices.Sort(speeds); len(speeds) < fanOut {
		return max(float64(speeds[0]), flow.UsualUplink/4)
	}
	return float64(speeds[len(speeds)/2])
}

// mayRecruit reports whether there is room for one more request to a holder. Half of the burst is kept for
// holders that have answered for the same crowd, so that new crowds cannot end the service of one that stands.
func (n *Node) mayRecruit(now time.Time, serving bool) bool {
	speed := max(n.Uplink().BytesPerSecond, slowestLine)
	n.budgetsMu.Lock()
	defer n.budgetsMu.Unlock()
	n.recruits.Rate, n.recruits.Burst = recruitShare*float64(speed)/recruitBytes, min(float64(speed/2/recruitBytes), recruitsAtOnce)
	if !serving && n.recruits.Level(now) < n.recruits.Burst/2 || !n.recruits.Take(now, 1) {
		n.Counters.Count(flow.OverRate)
		return false
	}
	return true
}

// recruit asks a peer to hold a piece, if there is room for that. It returns what is known of the peer, which may be nil.
func (n *Node) recruit(c *crowd, now time.Time, to proof.Contact, r revision, index int, follows bool) *holder {
	h := c.holders[post{to.ID, index}]
	if !n.mayRecruit(now, h != nil && h.said.Load() != nil) {
		return h
	}
	if h == nil {
		h = new(holder)
		c.holders[post{to.ID, index}] = h
	}
	request := &wire.Recruit{Ref: r.Ref, Index: index, Follows: follows, Idle: index >= r.pieces(), Current: r == c.current && c.ofNewest, Wanted: c.shouldFill(h, now)}
	uplink := n.Uplink()
	request.Narrow = uplink.Time(wire.PieceBytes) > slowPiece || uplink.Time(uplink.Waiting) > 2*maxWait
	if h.toldAt, h.toldToFill = now, request.Wanted; r == c.current {
		h.told = r.Ref
	}
	h.dueAt.CompareAndSwap(nil, new(now.Add(n.peers.Patience(n.peers.Get(to.ID)))))
	n.Caller.Go(to, request, maxWait, func(reply wire.Message, _ error) {
		recruited, ok := reply.(*wire.Recruited)
		if h.failed.Store(!ok); ok {
			n.peers.Answered(to.ID, now, time.Now())
			h.said.Store(recruited)
			h.dueAt.Store(nil)
		}
	})
	return h
}

// check reads a holder's piece if that is due. One that lies to everybody would otherwise cost each of its readers a round trip.
// A check waits until a crowd's queue has gone, since it would add to that, and such a holder is hardly named meanwhile.
func (n *Node) check(h *holder, now time.Time, to proof.Contact, index int) {
	every := checkEvery
	if !h.passed.Load() {
		every = recheckEvery
	}
	if h.health(now) >= queued || !h.said.Load().Filled || now.Sub(h.checkedAt) < every || !n.mayCheck(now) {
		return
	}
	ref := h.told
	h.checkedAt = now
	n.Caller.Go(to, &wire.FetchPiece{Ref: ref, Index: index}, fillTimeout, func(reply wire.Message, err error) {
		p, err := rpc.As[*wire.Piece](rpc.Answer{Reply: reply, Err: err})
		matches := err == nil && piece.Matches(p, ref, index)
		if h.passed.Store(matches); err == nil && !matches {
			h.caughtAt.Store(&now)
		} else if err != nil && !errors.Is(err, wire.ErrBusy) { // its fill may have failed, so it soon gets another chance
			h.caughtAt.Store(new(now.Add(recheckEvery - distrustFor)))
		}
	})
}

func (n *Node) mayCheck(now time.Time) bool {
	rate := checkShare * float64(max(n.Uplink().BytesPerSecond, slowestLine)) / wire.PieceBytes
	n.budgetsMu.Lock()
	defer n.budgetsMu.Unlock()
	n.checks.Rate, n.checks.Burst = rate, 1+rate/4
	return n.checks.Take(now, 1)
}
