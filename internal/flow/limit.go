package flow

import (
	"cmp"
	"container/list"
	"errors"
	"math"
	"math/bits"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

const (
	// slowCall is the longest that a call should take while others share the line with it.
	// It is well inside every timeout, and above what a mebibyte takes to cross the world.
	slowCall = 4 * time.Second
	// After stallAfter with no sign of life from any running call, they are taken to be waiting
	// for a sick cohort, and to put no load on anything. It is several of the longest round trips.
	stallAfter = time.Second
	// PollEvery is how often a call that queues should look whether that has happened.
	PollEvery = stallAfter / 2

	// A queue in which calls wait for backlogWait is a backlog. If it then grows for backlogGrace, it
	// is an overload. After a stall the network is slow for a while, so it has stallGrace to recover.
	backlogWait  = 250 * time.Millisecond
	backlogGrace = time.Second
	stallGrace   = 3 * time.Second
	// In an overload a call may queue for shortWait, until none has been refused for backlogGrace.
	shortWait = 20 * time.Millisecond
	// A program that has no more than fewCalls in progress bounds them itself, and is never refused.
	// Nor is a call with no deadline among up to patientCalls, which is as many as a gateway has connections.
	fewCalls, patientCalls = 128, 1024
	// maxQueue bounds memory.
	maxQueue = 8192

	// The size of recent calls is a mean over about sizeMemory of them, which is as many as a new client's first reads.
	sizeMemory = 16
)

// ErrOverloaded is the refusal of a Limit.
var ErrOverloaded = errors.New("too many calls are in progress")

// LimitConfig says what a Limit limits. Each call has a cost, in units of the user's choice.
type LimitConfig struct {
	// The limit starts at First, and stays between Least and Most. Light is a load that no machine is slowed by.
	Least, First, Light, Most int
	// Prompt is how long a call can take without being late, however quick others have been.
	Prompt time.Duration
	// UnitBytes, if set, is for calls whose sizes are not known beforehand. When one begins, its cost is multiplied by the
	// size of recent calls in that unit, or by one if that is less. Until calls have ended, they are taken to be of the largest size.
	UnitBytes int
}

// A client has these two limits.
var (
	// A read costs the pieces that it is expected to bring. Light is then 16 MiB, which is about four times what the transport's socket holds.
	// Beyond that it grows only while reads are no slower, or they would share those until all ran out of time. See journal/many-reads.md.
	ReadLimit = LimitConfig{Least: 4, First: 256, Light: 256, Most: 8192, Prompt: 50 * time.Millisecond, UnitBytes: wire.PieceBytes}
	// A write costs the bytes that it sends. First is four seconds of the slowest line, and Light is 64 small writes.
	// Each waits twice for its members' disks, so it is prompt for longer than a read.
	WriteLimit = LimitConfig{Least: 256 << 10, First: 512 << 10, Light: 4 << 20, Most: 1 << 30, Prompt: 500 * time.Millisecond}
)

// A Limit is an adaptive concurrency limit: it lets calls of so much cost run, and queues the rest.
//
// The limit grows for each call that ends early, and shrinks for each that is late or
// ends Busy. Late means half as slow again as calls of that size are under a light load, so
// distance is not taken for load. It also means slower than slowCall, which on a slow line
// leaves about as much in flight as the line carries in that time, and at least one call.
//
// Calls begin in the order in which they came, but for those that have too little time left to end. Those go
// last, or once the wait had grown as long as the callers' timeout, every call would begin only to be cut short.
//
// Calls to a cohort that has stalled calls go last too. Each would fill the limit for a while, and hold up those to sound cohorts.
//
// A stall and an overload both begin with a queue. Once calls succeed again, a stall's queue shrinks.
// So a Limit refuses only when its queue has had time to shrink and has grown, and then it refuses at once.
//
// It is safe for concurrent use.
type Limit struct {
	config LimitConfig

	mu             sync.Mutex
	limit, load    float64              // the load is the cost of the running calls
	queue, running list.List            // of *Turn, oldest first
	stalled        int                  // calls that run, but no longer count
	sick           map[proof.Prefix]int // how many of those each cohort has, as far as that is known
	aliveAt        time.Time            // when a call last succeeded or moved bytes
	quietSince     time.Time            // that, or when calls last started on an empty line

	unloaded [bits.UintSize/2 + 1]time.Duration // the time that calls take under a light load, by sizeClass
	heavyAt  time.Time                          // when a call last began under a load that was not light
	usual    time.Duration                      // and that they take now
	size     float64                            // of recent calls, in bytes

	backlog      int // the most calls that were in progress when the backlog was judged; zero if there is none
	judgeAt      time.Time
	recoveredAt  time.Time // when the last stall's grace ends
	overloadEnds time.Time
}

// NewLimit returns a limit that has seen no call yet.
func NewLimit(c LimitConfig) *Limit {
	return &Limit{config: c, limit: float64(c.First), size: proof.MaxBlockBytes, sick: make(map[proof.Prefix]int)}
}

// A Turn is one call's passage through a Limit.
type Turn struct {
	cost     float64
	deadline time.Time // zero if it has none
	admit    func()
	locate   func() *proof.Prefix // or nil
	cohort   *proof.Prefix        // what that has returned
	sickens  bool                 // it is counted among its cohort's stalled calls
	in       *list.List           // the queue, the running calls, or nil if it is stalled or over
	element  *list.Element
	since    time.Time     // when it began to queue, and then to run
	sending  time.Duration // how long it used the caller's line, if that is known to be less than its whole time
}

// An Ending is what the end of a call says about the load.
type Ending uint8

const (
	Unanswered Ending = iota // nothing
	Answered                 // as much as its time does
	Busy                     // that there is too much, as a write says while reads are held up
	CutShort                 // that it needed longer than it had: its time ran out while it was waiting for bytes that moved
)

// Enter gives a call its turn, which it must Leave. If the call has to queue, admit is called
// when it may run. That must not block, nor use the limit. The deadline is zero if the call has none.
func (l *Limit) Enter(now time.Time, cost int, deadline time.Time, admit func()) (t *Turn, queued bool, _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.admit(now)
	t = &Turn{cost: float64(cost), deadline: deadline, admit: admit, since: now}
	switch {
	case l.queue.Len() == 0 && l.hasRoom(now, t):
		l.run(now, t)
		return t, false, nil
	case l.queue.Len() >= maxQueue:
		return nil, false, ErrOverloaded
	case deadline.IsZero() && l.calls() < patientCalls:
	case now.Before(l.overloadEnds) && l.calls() > fewCalls &&
		l.usual*time.Duration(l.queue.Len()) > shortWait*time.Duration(l.running.Len()):
		l.overloadEnds = now.Add(backlogGrace)
		return nil, false, ErrOverloaded
	}
	t.move(&l.queue)
	return t, true, nil
}

// Locate gives the limit a way to tell a call's cohort. That returns nil while it does not know, and must not block, nor use the limit.
func (l *Limit) Locate(t *Turn, locate func() *proof.Prefix) {
	l.mu.Lock()
	defer l.mu.Unlock()
	t.locate = locate
}

func (t *Turn) hasCohort() bool {
	if t.cohort == nil && t.locate != nil {
		t.cohort = t.locate()
	}
	return t.cohort != nil
}

// Moved takes note that a running call's bytes are moving.
func (l *Limit) Moved(now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.aliveAt, l.quietSince = now, now
}

// Sent takes note that a running call's bytes have all left. The rest of its time is spent among others,
// and says nothing about the caller's line.
func (l *Limit) Sent(now time.Time, t *Turn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	t.sending = cmp.Or(t.sending, now.Sub(t.since))
	l.admit(now)
}

// Poll is for a call that queues, now and then. It admits calls in the place of those that
// have stalled, and returns when a running call last succeeded or moved bytes.
func (l *Limit) Poll(now time.Time) (aliveAt time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.admit(now)
	return l.aliveAt
}

// Leave ends a turn, whether or not it has run. Size is the bytes that the call carried.
func (l *Limit) Leave(now time.Time, t *Turn, size int, ending Ending) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if ending == CutShort && (t.in != &l.running || now.Sub(t.since) <= slowCall) {
		ending = Unanswered // it had too little time to show anything
	}
	if t.in != &l.queue && ending != Unanswered && now.Sub(later(l.aliveAt, t.since)) >= backlogWait {
		l.recoveredAt = now.Add(stallGrace) // a stall ends here, though a few calls may have ended during it
	}
	if ending == Busy && now.Before(l.recoveredAt) {
		ending = Answered // the members are working off the same backlog
	}
	switch t.in {
	case &l.running:
		l.adapt(t, now.Sub(t.since), size, ending)
		l.load -= t.cost
	case nil:
		if l.stalled--; t.sickens {
			if l.sick[*t.cohort]--; l.sick[*t.cohort] == 0 {
				delete(l.sick, *t.cohort)
			}
		}
	}
	t.move(nil)
	if ending != Unanswered {
		l.aliveAt, l.quietSince = now, now
		l.judgeBacklog(now)
	}
	l.admit(now)
}

// HeldUp reports whether calls are waiting long for their turns, or are being refused.
func (l *Limit) HeldUp(now time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.wait(now) > shortWait || now.Before(l.overloadEnds)
}

func (l *Limit) adapt(t *Turn, took time.Duration, size int, ending Ending) {
	if ending == Unanswered {
		return
	}
	l.usual += (took - l.usual) / 16
	if ending == CutShort {
		l.size += (proof.MaxBlockBytes - l.size) / sizeMemory
		l.shrink(t.cost/2, l.least())
		return
	}
	l.size += (float64(size) - l.size) / sizeMemory
	whole := took
	took = cmp.Or(t.sending, took)
	unloaded := &l.unloaded[sizeClass(size)]
	if *unloaded == 0 {
		*unloaded = took
	} else if t.since.After(l.heavyAt) {
		*unloaded += (took - *unloaded) / 8
	}
	c := l.config
	onTime := max(*unloaded*3/2, c.Prompt)
	early := min(float64(min(onTime, slowCall))/float64(max(took, 1))-1, 1) // negative if it was late
	// A call counts for what it has turned out to cost, or the small ones, which are on time, would outvote the large.
	cost := t.cost
	if c.UnitBytes > 0 {
		cost = l.units(float64(size))
	}
	switch {
	case ending == Busy:
		l.shrink(cost/2, l.least())
	case took > slowCall:
		l.shrink(-early*cost, l.least())
	case l.limit < float64(c.Light):
		l.limit = min(l.limit+cost, float64(c.Light))
	case whole > slowCall: // the cohorts are slow, but perhaps only some of them
		l.shrink(cost/2, c.Light)
	case early < 0:
		l.shrink(-early*cost, c.Light)
	case 2*l.load >= l.limit || l.queue.Len() > 0:
		l.limit = min(l.limit+early*cost, float64(c.Most))
	}
}

func (l *Limit) shrink(by float64, floor int) {
	l.limit = max(l.limit-by, min(l.limit, float64(floor)))
}

// scale returns the factor by which the cost of a call that begins now is multiplied.
func (l *Limit) scale() float64 {
	if l.config.UnitBytes == 0 {
		return 1
	}
	return l.units(l.size)
}

func (l *Limit) units(bytes float64) float64 { return max(bytes/float64(l.config.UnitBytes), 1) }

// least returns the lowest that the limit may go, which leaves room for as many calls whatever their size.
func (l *Limit) least() int { return int(math.Ceil(float64(l.config.Least) * l.scale())) }

// sizeClass is the same for sizes within a factor of four.
func sizeClass(bytes int) int { return bits.Len(uint(bytes)) / 2 }

// admit starts as many from the queue as there is room for.
func (l *Limit) admit(now time.Time) {
	for t := l.next(now); t != nil && l.hasRoom(now, t); t = l.next(now) {
		if l.running.Len() == 0 { // they may have stalled just now, and made its cohort sick
			t = l.next(now)
		}
		l.run(now, t)
		t.admit()
	}
}

// next returns the oldest call in the queue that has time enough to end, with those to sick cohorts last; or else the newest, or nil.
// Time enough is twice what is usual, since large calls take about so much longer than the mean.
func (l *Limit) next(now time.Time) (t *Turn) {
	endsAt := now.Add(2 * l.usual)
	var sick *Turn
	for e := l.queue.Front(); e != nil; e = e.Next() {
		switch t = e.Value.(*Turn); {
		case !t.deadline.IsZero() && !t.deadline.After(endsAt):
		case len(l.sick) > 0 && t.hasCohort() && l.sick[*t.cohort] > 0:
			sick = cmp.Or(sick, t)
		default:
			return t
		}
	}
	return cmp.Or(sick, t)
}

func (l *Limit) run(now time.Time, t *Turn) {
	if l.running.Len() == 0 {
		l.quietSince, l.load = now, 0 // which also drops what rounding has left
	}
	t.move(&l.running)
	if t.since = now; l.load > 1.25*float64(l.config.Light) {
		l.heavyAt = now
	}
	t.cost *= l.scale()
	l.load += t.cost
}

// hasRoom reports whether t may run, if need be in the place of calls that have stalled.
// When all calls are slow, more would only be slower, so those have not stalled.
func (l *Limit) hasRoom(now time.Time, t *Turn) bool {
	if l.running.Len() == 0 || l.load+t.cost*l.scale() <= l.limit || l.fillsIdleLine() {
		return true
	}
	if now.Sub(l.quietSince) < max(stallAfter, min(2*l.usual, slowCall)) || l.stalled >= maxQueue {
		return false
	}
	for l.running.Len() > 0 {
		stalled := oldest(&l.running)
		stalled.move(nil)
		if l.stalled++; stalled.hasCohort() {
			stalled.sickens = true
			l.sick[*stalled.cohort]++
		}
	}
	l.load, l.recoveredAt = 0, now.Add(stallGrace)
	return true
}

// fillsIdleLine reports whether one more call may run because every running one has sent its bytes. Those
// are being passed on among others, so the load may grow to what is light, or to twice the limit while calls end in good time.
func (l *Limit) fillsIdleLine() bool {
	most := float64(l.config.Light)
	if l.usual > 0 && l.usual <= slowCall {
		most = 2 * max(most, l.limit)
	}
	if l.load >= most {
		return false
	}
	for e := l.running.Back(); e != nil; e = e.Prev() {
		if e.Value.(*Turn).sending == 0 {
			return false
		}
	}
	return true
}

// judgeBacklog tells a backlog that is draining, or standing, from an overload.
func (l *Limit) judgeBacklog(now time.Time) {
	switch {
	case l.wait(now) < backlogWait:
		l.backlog = 0
	case l.backlog > 0 && now.Before(l.judgeAt):
	case l.backlog > 0 && l.calls() > max(l.backlog+l.backlog/16, fewCalls) && !now.Before(l.recoveredAt):
		l.overloadEnds = now.Add(backlogGrace)
	default:
		l.backlog, l.judgeAt = max(l.backlog, l.calls()), now.Add(backlogGrace)
	}
}

func (l *Limit) calls() int { return l.queue.Len() + l.running.Len() + l.stalled }

// wait returns how long the first in the queue has been there.
func (l *Limit) wait(now time.Time) time.Duration {
	if t := oldest(&l.queue); t != nil {
		return now.Sub(t.since)
	}
	return 0
}

func oldest(turns *list.List) *Turn {
	if turns.Len() == 0 {
		return nil
	}
	return turns.Front().Value.(*Turn)
}

func (t *Turn) move(to *list.List) {
	if t.in != nil {
		t.in.Remove(t.element)
	}
	if t.in = to; to != nil {
		t.element = to.PushBack(t)
	}
}
