// Package flow is the one model of load: it decides which work waits, and which is refused.
// "Load" in docs/design.md lists its mechanisms and where each is used.
//
// Nothing here sleeps, reads a clock or starts a goroutine. Time is passed in, so that the simulator can run it.
package flow

import (
	"cmp"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/proof"
)

// Repair's share of one processor. Its work is timed by the clock, so it also slows down when its machine does.
const (
	idleShare = 0.5
	minShare  = 0.05
	// A live request is late if it has waited lateWait for a processor, which is several times as long as it takes
	// to serve. The share halves in each period in which over lateShare of them are, and otherwise grows by a quarter.
	lateWait    = 2 * time.Millisecond
	lateShare   = 0.1
	sharePeriod = 250 * time.Millisecond
	// longestStep is more than any one step of repair needs. One that took longer was waiting, perhaps
	// in a paused process. To charge for all of that would let a struggling machine take away the minimum.
	longestStep = 40 * time.Millisecond
	// timerError is how far repair may run ahead, since a timer cannot wait for less.
	timerError = 2 * time.Millisecond
)

// Repair's share of the line.
const (
	// PartBytes is the most that repair asks for in one request. Its packets arrive together,
	// and on a line of 20 Mbit/s they delay whatever follows by 28 ms.
	PartBytes = 64 << 10
	// targetQueue is how long a part may usually wait behind others. With the part
	// itself, that keeps the delay which a household sees on such a line under 50 ms.
	targetQueue = 7 * time.Millisecond
	// One reply moves the window by at most a part for each rampTime of the target, and never by over mostStep.
	// News of a queue is a round trip old, so larger steps would overshoot the target.
	rampTime = 150 * time.Millisecond
	mostStep = 0.5
	// firstPartTime is about the longest round trip, and is what a part is taken to need until one has come.
	firstPartTime = 250 * time.Millisecond
	// mostParts fill a line of 100 Mbit/s with a round trip of 160 ms.
	mostParts = 32
	// baseLife is how long the least time to a source holds good, since routes change. It is LEDBAT's.
	baseLife = 10 * time.Minute
	maxBases = 1024
)

// A Pacer gives the repair that a peer does for itself what live traffic leaves, and never less than a minimum.
// What it does for others needs no pacer, since that is the lowest class of the fair queue and of the shaper.
//
// On the line it is a congestion window that goes by delay, as LEDBAT's does (RFC 6817), but kept by the
// receiver. The time from a request to its reply shows every queue on the way, at either end and whoever
// has made it. So repair gives way to this peer's readers and writers, to its sources', and to their households.
// The window is never less than one part. A Pacer is safe for concurrent use.
type Pacer struct {
	// Counters, if set before first use, are told of waits.
	Counters *Counters

	limit                      float64 // bytes a second that the peer may send; zero for no limit
	liveRequests, lateRequests atomic.Int64

	mu        sync.Mutex
	measured  time.Time
	share     float64
	processor Bucket // of seconds

	window   float64       // in parts
	usual    time.Duration // from the request for a part to its reply
	queued   time.Duration // of that, how long the last part waited behind others
	jitter   time.Duration // how much that usually differs from one part to the next
	settled  bool          // a reply has been late, which ends the slow start
	frontier time.Time     // the latest at which anything was asked for that has come
	bases    *recent.Map[replyKind, base]
	line     Bucket // of seconds
}

// A replyKind is a kind of reply whose times can be compared: from one source, and of about one length.
type replyKind struct {
	source   proof.Key
	quarters int // of a part
}

// A base is the least time that a kind of reply has taken, which is that of an empty line.
type base struct {
	took  time.Duration
	since time.Time
}

// NewPacer returns a pacer for a peer that may send so many bytes a second, or any amount if that is zero.
func NewPacer(bytesPerSecond int64) *Pacer {
	seconds := Bucket{Rate: 1, Burst: timerError.Seconds()}
	return &Pacer{Counters: new(Counters), limit: float64(bytesPerSecond), share: idleShare, window: 1,
		processor: seconds, line: seconds, bases: recent.New[replyKind, base](maxBases)}
}

// Waited notes how long a live read or write waited for a processor. It takes no lock.
func (p *Pacer) Waited(d time.Duration) {
	if p.liveRequests.Add(1); d >= lateWait {
		p.lateRequests.Add(1)
	}
}

// Worked charges for work that ran from start until now. It returns how long the job must rest before it asks for more.
// Each job waits only for the debt that there was when it was charged, so jobs take turns.
func (p *Pacer) Worked(start, now time.Time) (rest time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.measure(now)
	p.processor.Charge(start, min(now.Sub(start), longestStep).Seconds()/p.share)
	return p.count(RepairPaced, p.processor.Wait(now, 0))
}

// Asked charges for a request that will bring so many bytes, and returns how long to wait before the next.
// Requests are spread evenly over the time that one takes, so the window need not be a whole number.
func (p *Pacer) Asked(now time.Time, bytes int) (rest time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.line.Level(now)
	p.line.Forgive(p.usual.Seconds()) // since by then all that was asked for should have come
	p.line.Charge(now, p.usual.Seconds()*float64(bytes)/PartBytes/p.window)
	return p.count(RepairWindow, p.line.Wait(now, 0))
}

// Sent returns how long to wait after pushing so many bytes to another peer.
// The shaper holds only replies, so this keeps requests to the share that it guarantees to repair.
func (p *Pacer) Sent(bytes int) (rest time.Duration) {
	if p.limit == 0 {
		return 0
	}
	return p.count(RepairWindow, time.Duration(float64(bytes)/(p.limit*guaranteedShare)*float64(time.Second)))
}

func (p *Pacer) count(cause Cause, rest time.Duration) time.Duration {
	if rest > 0 {
		p.Counters.Count(cause)
	}
	return rest
}

// Arrived takes note of how long a reply took.
//
// No one reply moves the window by more than the next can move it back, so the median delay settles
// at the target. A lost packet, or a minority of sources that are slow or lying, therefore changes little.
// Only a queue that stands shows a full line. Bursts of live traffic make queues that come and go,
// and leave gaps to be used, so the target is never less than the jitter.
func (p *Pacer) Arrived(now time.Time, source proof.Key, bytes int, took time.Duration) {
	kind := replyKind{source, (4*bytes + PartBytes/2) / PartBytes}
	if kind.quarters < 2 {
		return // it is too short to show how long a part takes
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	least, known := p.bases.Get(kind)
	if known = known && now.Sub(least.since) < baseLife; !known || took < least.took {
		p.bases.Put(kind, base{took, now})
	}
	asked := now.Add(-took)
	if p.frontier.Sub(asked) > p.usual {
		return // it has been overtaken, so it waited at its source, and that is no reason to ask the others for less
	}
	p.frontier, p.usual = later(p.frontier, asked), cmp.Or(p.usual, took)
	p.usual += (min(took, 2*p.usual) - p.usual) / 2
	if known {
		p.steer(max(took-least.took, 0))
	}
}

// steer moves the window toward the size at which a part waits for as long as the target.
func (p *Pacer) steer(queued time.Duration) {
	p.jitter += ((queued - p.queued).Abs() - p.jitter) / 8
	p.queued = queued
	target := max(targetQueue, p.jitter)
	switch offTarget := max(1-float64(queued)/float64(target), -1); {
	case p.settled:
		p.window += offTarget * min(float64(target)/float64(rampTime), mostStep)
	case offTarget > 0:
		p.window += mostStep
	default:
		p.window, p.settled = p.window/(1+mostStep), true
	}
	p.window = min(max(p.window, 1), mostParts)
}

// Window returns how many parts may be on their way, and after how long one is overdue and no longer counts.
// As in BBR both are twice what is usual, so that jitter does not hold up the next request.
func (p *Pacer) Window() (parts int, overdue time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return min(int(2*p.window), mostParts), max(2*cmp.Or(p.usual, firstPartTime), RetransmitMargin)
}

// Stagger returns the time over which to spread the start of work that many peers are given at once.
// It is stretched like work: to 2 s at a busy peer, and a tenth of that at an idle one.
func (p *Pacer) Stagger(now time.Time) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.measure(now)
	return time.Duration(float64(100*time.Millisecond) / p.share)
}

// measure sets repair's share of a processor from the live requests since it was last called.
func (p *Pacer) measure(now time.Time) {
	elapsed := now.Sub(p.measured)
	if elapsed < sharePeriod {
		return
	}
	p.measured = now
	if late, requests := p.lateRequests.Swap(0), p.liveRequests.Swap(0); float64(late) > lateShare*float64(requests) {
		p.share = max(p.share/2, minShare)
	} else {
		p.share = min(p.share*math.Pow(1.25, float64(elapsed)/float64(sharePeriod)), idleShare)
	}
}
