package flow

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/proof"
)

// A Priority is a kind of reply that may have to wait for the uplink. Short replies never do.
type Priority int

const (
	Small      Priority = iota // a read that one round trip will finish
	Fill                       // a piece for a cache, whose own readers are waiting
	Bulk                       // a piece of a large block
	Exchange                   // a piece of a write, which one member passes to another, or one for a cache while the line is swamped
	Background                 // repair
	Priorities                 // how many there are
)

const (
	// routerQueue is how much is left to wait in the router, so that the line is never idle
	// for a late timer. A flight that queued for under half of that shows a line that is faster
	// than we thought. One that queued for congestedQueue shows a slower one.
	routerQueue    = 10 * time.Millisecond
	congestedQueue = 2 * routerQueue
	// The rate is lineShare of the speed of flights, since the line also carries what is not counted.
	lineShare = 0.94
	// flightMemory is how many flights the line's speed is judged by. They take a second or two on a busy peer.
	flightMemory = 15
	// longestDebt is more than a router holds. It drops the rest, which then takes no time.
	longestDebt = 250 * time.Millisecond
	// timingError is added to the time of a flight before it counts as proof of a speed.
	timingError = 10 * time.Millisecond
	// provenMemory is how long a speed that was proven holds good.
	provenMemory = 2 * time.Minute
	// leastRate leaves a quarter of the slowest line to what is not counted. Nothing that is measured can take the rate lower.
	leastRate = slowLine * 3 / 4
	// What is sent without asking can put a declared limit in debt for the longest reply, or for longestOverdraft if that is more.
	longestOverdraft = 2 * time.Second
	longestReply     = 1300 << 10
	blockReply       = 1100 << 10 // on the wire
	nearDebtLimit    = 0.95
	// While the node is in debt, each known node may add to that at overdraftShare of the rate. All of them together
	// may have as much as overdrawers would, which is more than may lie in a cohort.
	overdraftShare, overdrawers = 1.0 / 16, 4

	spareShare = 1.0 / 32

	// Each priority may have at least guaranteedShare of the rate whatever the others want. Pieces for caches and for readers share one.
	guaranteedShare = 1.0 / 8
	// Pieces that one peer passes to another have more, since those for caches are what ends a crowd.
	exchangeShare = 3.0 / 8
	// Repair's ceiling falls by ceilingStep for each flight that queues, so eight halve it. One that does not queue
	// undoes three such steps: the bursts of readers leave gaps, and only a queue that stands shows a full line.
	ceilingStep = 1.09
	// Under a declared limit the short replies to strangers may have half of it, and those to known nodes
	// an eighth. A head or a refusal takes ShortReplyBytes on the wire.
	ShortReplyBytes = 256
)

// A Flight is what a caller says of some packets that were sent to it back to back. It may lie.
type Flight struct {
	Bytes      int
	ReplyBytes int           // of the whole reply, which has arrived too
	Queued     time.Duration // how much later than the path's least round trip the first came
	Spread     time.Duration // from the first to the last
	Held       bool          // the shaper had made the reply wait
}

func (f Flight) speed() float64 { return float64(f.Bytes) / max(f.Spread, time.Microsecond).Seconds() }

// A sample is the speed of a flight.
type sample struct {
	at    time.Time
	speed float64
}

// A Shaper holds what a node sends to the speed of its uplink, so that the queue is here,
// where short replies can pass it, and not in a router that drops what it has no room for.
//
// The rate is the lower of a declared limit and the line's own, which one controller finds: see [Shaper.Observe] and [Shaper.Sound].
//
// It is a hierarchical token bucket: a priority may send if the whole has credit, or its own guarantee has.
// Repair has a ceiling too. That falls while nearly all flights queue, whoever has made the queue, as LEDBAT's window
// does. So repair gives way to the household's own uploads, and readers do not. A Shaper is safe for concurrent use.
type Shaper struct {
	declared atomic.Pointer[declaration]

	mu           sync.Mutex
	gauge        gauge
	swampedAt    time.Time
	proven       DecayingSum // the highest speed at which bytes have been seen to arrive
	latest       []sample    // the last flights
	delivered    DecayingSum // the bytes that have lately arrived
	whole, spare Bucket
	strangers    *FairBucket // of short replies, while the line is full
	guarantees   [Priorities]Bucket
	ceiling      Bucket  // on repair
	ceilingShare float64 // of the rate

	overdraft  Bucket // of all known nodes
	overdrafts *recent.Map[Account, *Bucket]
}

// A declaration is a limit that a volunteer has set.
type declaration struct {
	bytesPerSecond   float64     // zero for none
	strangers, known *FairBucket // of short replies
}

// NewShaper returns a shaper for a node that may send so many bytes a second, or any amount if that is zero.
func NewShaper(bytesPerSecond int64) *Shaper {
	s := &Shaper{ceilingShare: 1, strangers: NewFairBucket(0, 0), overdrafts: recent.New[Account, *Bucket](maxAccounts)}
	s.Declare(bytesPerSecond)
	return s
}

// Declare changes the limit.
func (s *Shaper) Declare(bytesPerSecond int64) {
	d := &declaration{bytesPerSecond: float64(bytesPerSecond)}
	if replies := d.bytesPerSecond / ShortReplyBytes; replies > 0 {
		d.strangers, d.known = NewFairBucket(replies/2, max(replies/4, 8)), NewFairBucket(replies/8, max(replies/4, 8))
	}
	s.declared.Store(d)
}

// Declared reports whether the node has been given a limit.
func (s *Shaper) Declared() bool { return s.declared.Load().bytesPerSecond > 0 }

// MayReply reports whether a declared limit leaves room to answer an account at all, if only with a refusal.
func (s *Shaper) MayReply(now time.Time, a Account) bool {
	switch d := s.declared.Load(); {
	case d.bytesPerSecond == 0:
		return true
	case a.Known:
		return d.known.Take(now, a)
	case !d.strangers.Take(now, a):
		return false
	case s.owes(now, nearDebtLimit): // the guarantees may be taking three quarters, so strangers keep to the quarter that is left
		d.strangers.Charge(now, a, 1)
	}
	return true
}

// MayQuery reports whether the line has room for a head. A crowd's heads alone can fill a narrow line, and then no cache gets
// a piece. So strangers keep to a share of a full one. The rest are told that it is busy, since silence would make them dial.
// A read needs most of a cohort, so every member turns away the same readers, and other ones every few seconds.
func (s *Shaper) MayQuery(now time.Time, a Account, reader proof.Key) bool {
	place := float64((binary.BigEndian.Uint64(reader[:])+uint64(now.Unix()/8))*scatter>>56) / 256
	s.mu.Lock()
	defer s.mu.Unlock()
	if a.Known || !s.isFull(now) || s.strangers.TakeInOrder(now, a, place) {
		return true
	}
	s.gauge.held, s.swampedAt = true, now
	return false
}

// Swamped reports whether the line has just had no room for a head.
func (s *Shaper) Swamped(now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return now.Sub(s.swampedAt) < queueMemory
}

// Spare reports whether there is room for bytes that only guard against loss, and if so charges for them. They may have
// spareShare of the rate, which is ample beside pieces, and little of a line that a crowd's short replies have filled.
func (s *Shaper) Spare(now time.Time, bytes int) bool {
	s.mu.Lock()
	rate := s.rate(now) * spareShare
	s.spare.Rate, s.spare.Burst = rate, rate
	room := rate == 0 || now.Sub(s.swampedAt) >= queueMemory && s.spare.Take(now, float64(bytes))
	s.mu.Unlock()
	if room {
		s.Spend(now, bytes)
	}
	return room
}

// isFull reports whether more is being sent than a rate allows that is lower than any declared one.
func (s *Shaper) isFull(now time.Time) bool {
	rate := s.rate(now)
	return rate > 0 && rate != s.declared.Load().bytesPerSecond && s.whole.Level(now) < 0
}

// Replied notes that a reply for which MayReply has made room was not so short. It counts as several.
func (s *Shaper) Replied(now time.Time, a Account, bytes int) {
	d, more := s.declared.Load(), float64(min(bytes, proofBytes))/ShortReplyBytes-1
	if more <= 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !a.Known && s.isFull(now) {
		s.strangers.Charge(now, a, more)
	}
	switch {
	case d.bytesPerSecond == 0:
	case a.Known:
		d.known.Charge(now, a, more)
	default:
		d.strangers.Charge(now, a, more)
	}
}

// Speed returns the bytes a second that the uplink is known to carry, or zero if nothing is known.
func (s *Shaper) Speed(now time.Time) float64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	rate, proven := s.rate(now), s.proven.Value(now, provenMemory)
	switch {
	case rate > 0 && (rate != s.gauge.ceiling || s.gauge.foundFull(now) || now.Sub(s.gauge.timedAt) < provenMemory):
		return rate
	case proven < leastRate/2:
		return 0
	}
	return lowest(proven, rate)
}

// lowest returns the lower of two limits, of which zero is none.
func lowest(a, b float64) float64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// Rate returns the bytes a second to which the uplink is held, or zero if it is not.
func (s *Shaper) Rate(now time.Time) float64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.rate(now)
}

// rate returns zero if there is no limit. It brings the buckets up to date.
func (s *Shaper) rate(now time.Time) float64 {
	if g := &s.gauge; g.watch != Sounded && now.Sub(g.timedAt) > attackMemory { // it rests on strangers' word alone
		g.ceiling = 0
	}
	rate := lowest(s.declared.Load().bytesPerSecond, s.gauge.ceiling)
	if rate != s.whole.Rate {
		s.whole.Level(now)
		s.whole.Rate, s.whole.Burst = rate, rate*routerQueue.Seconds()
		s.strangers.Resize(rate/ShortReplyBytes/3, max(rate/ShortReplyBytes/2, 8))
		for i := range s.guarantees {
			s.guarantees[i].Rate = rate * guaranteedShare
		}
		s.guarantees[Fill].Rate, s.guarantees[Bulk].Rate = rate*guaranteedShare/4, rate*guaranteedShare*3/4
		s.guarantees[Exchange].Rate = rate * exchangeShare
	}
	s.ceiling.Rate, s.ceiling.Burst = rate*s.ceilingShare, s.whole.Burst
	return rate
}

// Wait returns how long a reply of some priority must wait.
func (s *Shaper) Wait(now time.Time, p Priority) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.rate(now) == 0 {
		return 0
	}
	guaranteed := s.guarantees[p].Wait(now, 0)
	// Repair that is giving way is no reason to try a higher rate.
	s.gauge.held = s.gauge.held || min(s.whole.Wait(now, 0), guaranteed) > 0 && (p != Background || s.ceilingShare == 1)
	return min(s.waitToBorrow(now, p), guaranteed)
}

// waitToBorrow returns how long it is until a priority may send beyond its guarantee.
func (s *Shaper) waitToBorrow(now time.Time, p Priority) time.Duration {
	if p == Background {
		return max(s.whole.Wait(now, 0), s.ceiling.Wait(now, 0))
	}
	return s.whole.Wait(now, 0)
}

// Charge notes bytes of some priority that are sent. If they are negative, it takes back a charge.
func (s *Shaper) Charge(now time.Time, p Priority, bytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.gauge.sent(now, bytes)
	borrowed := bytes > 0 && s.rate(now) > 0 && s.waitToBorrow(now, p) == 0
	s.charge(now, &s.whole, bytes)
	if p == Background {
		s.charge(now, &s.ceiling, bytes)
	}
	// What a priority has borrowed is not held against it later, but for the last charge. Every other byte counts,
	// or a reply that is charged in several steps would cost its guarantee less than it costs the line.
	if s.charge(now, &s.guarantees[p], bytes); borrowed {
		s.guarantees[p].Forgive(float64(bytes))
	}
}

// Unsent returns about how many of the bytes that have been charged for are still to cross the line.
func (s *Shaper) Unsent(now time.Time) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.rate(now) == 0 {
		return 0
	}
	return int(max(-s.whole.Level(now), 0))
}

// Overdrawn reports whether more has been sent than the rate will cover soon.
func (s *Shaper) Overdrawn(now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.rate(now) > 0 && s.whole.Wait(now, 0) > time.Second
}

// AtDebtLimit reports whether the node owes so much that even a reply which has had its turn must wait for another.
func (s *Shaper) AtDebtLimit(now time.Time) bool { return s.owes(now, 1) }

// owes reports whether the debt is over some share of the most that is remembered.
func (s *Shaper) owes(now time.Time, share float64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.rate(now) > 0 && -s.whole.Level(now) > share*mostOverdrawn(s.rate(now))
}

// MayOverdraw reports whether an account may have a long reply although the node is overdrawn. Any reader of large
// blocks can keep it so, and that must not stop a handover. The reply is still to be charged for as usual.
func (s *Shaper) MayOverdraw(now time.Time, a Account, bytes int) bool {
	if !a.Known {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	rate, own := s.rate(now), s.overdrafts.Memo(a, func() *Bucket { return new(Bucket) })
	own.Rate, s.overdraft.Rate = rate*overdraftShare, rate*overdraftShare*overdrawers
	if own.Level(now) < 0 || s.overdraft.Level(now) < 0 || float64(bytes)-s.whole.Level(now) > mostOverdrawn(rate) {
		return false
	}
	own.Charge(now, float64(bytes))
	s.overdraft.Charge(now, float64(bytes))
	return true
}

// mostOverdrawn leaves room for a whole block that is sent just before the node counts as overdrawn. Any more would be forgiven.
func mostOverdrawn(rate float64) float64 {
	return max(rate*longestOverdraft.Seconds(), longestReply, rate+blockReply)
}

// Spend notes bytes that were sent without asking.
func (s *Shaper) Spend(now time.Time, bytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.gauge.sent(now, bytes)
	most := s.rate(now) * longestDebt.Seconds()
	if s.Declared() {
		most = mostOverdrawn(s.rate(now))
	}
	// What has been charged in advance is never forgiven, or to take some of it back would leave the rest unpaid.
	most = max(most, -s.whole.Level(now))
	s.charge(now, &s.whole, bytes)
	s.whole.Forgive(most)
}

func (s *Shaper) charge(now time.Time, b *Bucket, bytes int) {
	if s.rate(now) == 0 {
		return
	}
	b.Charge(now, float64(bytes))
	b.Add(0) // which forgets what was taken back beyond full
}

// Observe takes note of a flight that has arrived.
//
// Flights leave faster than the rate, so they arrive at the line's speed or else show that it has room. Either way the rate
// follows them, and so it never runs far ahead of what the line has delivered. Loss plays no part. A caller's own slow line
// looks the same as ours, and a caller can lie. So the rate falls only while the node's own pings meet a queue, and does not rise just after they have found the line full.
func (s *Shaper) Observe(now time.Time, f Flight) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.gauge.bearsOut(now, f, s.rate(now)) {
		return
	}
	line, enough := s.lineAfter(now, f)
	if !enough {
		return
	}
	speed := max(min(float64(f.Bytes)/(max(f.Queued, 0)+f.Spread+timingError).Seconds(), line), s.delivered.Value(now, time.Second))
	s.delivered = s.delivered.Plus(now, time.Second, float64(f.ReplyBytes), math.Inf(1))
	proven := max(s.proven.Value(now, provenMemory), speed)
	s.proven = DecayingSum{proven, now}

	if f.Queued >= congestedQueue {
		s.ceilingShare = max(s.ceilingShare/ceilingStep, guaranteedShare)
	} else if now.Sub(s.gauge.congestedAt) > 2*sendingMemory {
		s.ceilingShare = min(s.ceilingShare*math.Pow(ceilingStep, 3), 1)
	}

	g := &s.gauge
	target := max(lineShare*line, leastRate, queuedCut*g.carried.Value(now, provenMemory))
	switch g.watch {
	case Sounded:
		// Slow processors, at either end, make flights slow and pings late together. Only soundings may go below what has been delivered.
		target = max(target, min(lineShare*proven, g.ceiling))
		if target < g.ceiling || now.Sub(g.cutAt) > 2*queueMemory {
			g.ceiling, g.timedAt = min(target, max(g.ceiling, g.reach)), now
		}
	case Unwatched:
		// With no witness, it is never below what a caller has lately been served at, and lasts only while it is of use.
		target = max(target, proven)
		switch {
		case f.Queued >= congestedQueue && (g.ceiling == 0 || g.ceiling > target):
			g.ceiling, g.timedAt = max(target, g.ceiling/2), now
		case g.ceiling > 0 && f.Held && f.Queued < routerQueue/2:
			g.ceiling, g.timedAt = max(target, min(g.ceiling*(1+firstRise), lineShare*f.speed())), now
		case g.ceiling > 0 && (f.Held || f.Queued >= congestedQueue):
			g.ceiling, g.timedAt = max(target, g.ceiling), now
		}
	}
}

// lineAfter adds a flight to the latest, and returns the line's speed by those, and whether they are enough to set a rate by.
//
// Jitter and other traffic spread a flight out, and a caller that is short of a processor reads one all at once. So the speed
// is not taken from any one flight, but from a little above the middle of the latest.
func (s *Shaper) lineAfter(now time.Time, f Flight) (line float64, enough bool) {
	s.latest = slices.DeleteFunc(s.latest, func(old sample) bool { return now.Sub(old.at) > attackMemory })
	s.latest = append(s.latest[max(len(s.latest)-flightMemory+1, 0):], sample{now, f.speed()})
	sorted := slices.SortedFunc(slices.Values(s.latest), func(a, b sample) int { return cmp.Compare(a.speed, b.speed) })
	return sorted[len(sorted)*3/5].speed, len(sorted) >= flightMemory/3
}
