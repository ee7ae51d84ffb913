package flow

import (
	"container/heap"
	"math"
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
)

// standingTime is CoDel's interval: a queue that has not been empty for so long is no
// burst. It is longer than the longest round trip, in which callers could have reacted.
const standingTime = 500 * time.Millisecond

// warningTime is half of the read latency that we promise. Callers who wait for longer in a standing queue are told to send less.
const warningTime = 100 * time.Millisecond

// sweepAccounts is how many accounts are looked at for an item to refuse, which bounds the time that it takes.
const sweepAccounts = 8

// Work that gives way has a share of its MaxRunning, which halves whenever urgent work is late, down to one item at a
// time. It rises by one item for every shareRun that end, which doubles it in about ten times as long as one takes.
const (
	leastShare = 1.0 / 256
	shareRun   = 16
)

// A Class is one kind of work in a Queue. Its limits hold for strangers, and again for known accounts.
type Class struct {
	Weight    float64       // its share of the service while others want some too
	Target    time.Duration // the longest that an item may wait in a standing queue
	Quantum   int           // of cost, within which accounts are served in order of arrival, and not by turns
	MaxQueued int
	// MaxRunning, unless it is zero, makes the class give way: so many may run at once while urgent work is prompt, and fewer while it is late.
	MaxRunning int
	// AtOnce, unless it is zero, bounds how many run however prompt the rest is. Items that are Loose do not count.
	AtOnce int
	// Prompt, unless it is zero, makes the class urgent. An item that waits for longer is late.
	Prompt time.Duration
}

// An Item is some work in a Queue.
type Item[T any] struct {
	Work    T
	Class   int // an index among the queue's classes
	Account Account
	Cost    int       // as far as it is known beforehand
	Arrived time.Time // by default, when it is pushed
	// Rank shortens the item's target: to a quarter if it is zero, and not at all if it is 255. Servers that are
	// asked for the same thing give it the same rank, so that they do not each refuse another part of the load.
	Rank uint8
	// Loose is for work that may wait long for other nodes, and holds little meanwhile.
	Loose bool
	// Warned is set by Pop on urgent work that has waited long in a standing queue. It is served, but its caller should be told to send less.
	Warned bool
}

// A Queue decides what to serve next, and what to refuse, when there is more work than capacity.
//
// It is a fair queue at two levels. Each class has a band for strangers and one for known
// accounts. Bands share the service by weight, and within a band the account that has had
// least goes first. So a light user waits for hardly anybody, however many others are greedy.
//
// Work that has been started can wait for a disk or a lock, and then competes for the processor out of the queue's
// sight. So the queue bounds how much of it runs, and lowers that bound for as long as urgent work is late.
//
// It sheds by delay, as CoDel does in servers. A burst is served however long it has waited. But once
// a band has a standing queue, an item that has waited past its target is refused. An account whose
// items are that late has its new ones refused at once. A Queue has no lock.
type Queue[T any] struct {
	bands  []band[T]
	clock  float64 // what the band that was served last had had
	queued int

	share  float64   // of each MaxRunning that is allowed now
	asleep int       // items that run, but only wait
	cutAt  time.Time // what had arrived by then says nothing of the new share
}

type band[T any] struct {
	Class
	served          float64 // the cost so far, over the weight
	queued, running int
	loose           int // of those that are running

	clock, most float64 // what the account that was served last had had, and the most that any has
	waiting     accountHeap[T]
	cursor      int // in waiting
	accounts    map[Account]*accountQueue[T]
	idle        *recent.Map[Account, float64] // what each has had, if that is more than the clock

	since    time.Time // from when the band has not been empty, nor draining
	longest  int       // that it has been since then
	standing bool      // until it is next empty
}

type accountQueue[T any] struct {
	account Account
	served  float64
	round   float64 // that, rounded down to a quantum
	items   []Item[T]
	index   int // in the heap
}

// burden is about what the account will have had when its items have been served.
func (a *accountQueue[T]) burden() float64 { return a.served + float64(len(a.items)*a.items[0].Cost) }

// NewQueue returns an empty queue.
func NewQueue[T any](classes ...Class) *Queue[T] {
	q := &Queue[T]{bands: make([]band[T], 2*len(classes)), share: 1}
	for i := range q.bands {
		q.bands[i] = band[T]{Class: classes[i/2], accounts: make(map[Account]*accountQueue[T]), idle: recent.New[Account, float64](maxAccounts)}
	}
	return q
}

func (q *Queue[T]) bandOf(it *Item[T]) *band[T] {
	if it.Account.Known {
		return &q.bands[2*it.Class]
	}
	return &q.bands[2*it.Class+1]
}

// Len returns how many items are waiting.
func (q *Queue[T]) Len() int { return q.queued }

// Push queues an item. It may return one that must be refused instead: the same, or a greedier account's.
func (q *Queue[T]) Push(now time.Time, it Item[T]) (refuse Item[T], refused bool) {
	b := q.bandOf(&it)
	a := b.accounts[it.Account]
	if it.Arrived.IsZero() {
		it.Arrived = now
	}
	if a != nil && b.standing && now.Sub(a.items[0].Arrived) > b.Target {
		b.raise(a, it.Cost)
		return it, true
	}
	if b.queued == 0 {
		b.served, b.since, b.longest, b.standing = max(b.served, q.clock), now, 0, false
	}
	if a == nil {
		served, _ := b.idle.Get(it.Account)
		a = &accountQueue[T]{account: it.Account, served: max(served, b.clock)}
		a.round = b.roundDown(a.served)
		b.accounts[it.Account] = a
	}
	if a.items = append(a.items, it); len(a.items) == 1 {
		heap.Push(&b.waiting, a)
	}
	b.queued++
	b.longest = max(b.longest, b.queued)
	if b.queued <= b.MaxQueued {
		q.queued++
		return refuse, false
	}
	for range min(len(b.waiting), sweepAccounts) {
		b.cursor = (b.cursor + 1) % len(b.waiting)
		if other := b.waiting[b.cursor]; other.burden() > a.burden() {
			a = other
		}
	}
	b.raise(a, a.items[len(a.items)-1].Cost)
	return b.remove(a, len(a.items)-1), true
}

// Ready reports whether Pop has something to return.
func (q *Queue[T]) Ready(open func(class int) bool) bool { return q.next(open) != nil }

// next returns the band whose turn it is, among the classes that are open, or all if that is nil.
func (q *Queue[T]) next(open func(class int) bool) (best *band[T]) {
	for i := 0; i < len(q.bands) && q.queued > 0; i++ {
		b := &q.bands[i]
		if b.queued > 0 && q.hasRoom(b) && (best == nil || b.served < best.served) && (open == nil || open(i/2)) {
			best = b
		}
	}
	return best
}

// hasRoom reports whether another of a band's items may run.
func (q *Queue[T]) hasRoom(b *band[T]) bool {
	if b.AtOnce > 0 && b.running-b.loose >= b.AtOnce {
		return false
	}
	return b.MaxRunning == 0 || float64(b.running) < min(q.share*float64(b.MaxRunning)+float64(q.asleep), float64(b.MaxRunning))
}

// A Decision says what to do with an item that leaves a queue.
type Decision uint8

const (
	Nothing Decision = iota // there is no item
	Serve                   // and then call Done
	Shed
)

// Pop returns the next item of the classes that are open, or of any if open is nil.
func (q *Queue[T]) Pop(now time.Time, open func(class int) bool) (it Item[T], v Decision) {
	b := q.next(open)
	if b == nil {
		return it, Nothing
	}
	if open != nil {
		q.forgiveLead(b)
	}
	q.queued--
	// Items at the back are looked at too, so that their refusals are not kept waiting.
	for i := range min(len(b.waiting), sweepAccounts) {
		a := b.waiting[0]
		if i > 0 {
			b.cursor = (b.cursor + 1) % len(b.waiting)
			a = b.waiting[b.cursor]
		}
		if b.sheds(now, &a.items[0]) {
			b.raise(a, a.items[0].Cost)
			return b.remove(a, 0), Shed
		}
	}
	a := b.waiting[0]
	q.clock, b.clock = max(q.clock, b.served), a.round
	if next := &a.items[0]; b.Prompt > 0 {
		if next.Warned = b.warns(now, a); now.Sub(next.Arrived) > b.Prompt && next.Arrived.After(q.cutAt) {
			q.share, q.cutAt = max(q.share/2, leastShare), now
		}
	}
	if b.running++; a.items[0].Loose {
		b.loose++
	}
	b.charge(a, a.items[0].Cost)
	return b.remove(a, 0), Serve
}

// forgiveLead is for a band that is about to be served, perhaps only because the classes before it are closed. It moves its class back
// level with them. Otherwise the clock would run ahead of those bands, and one that then began to wait would stay behind them for ever.
func (q *Queue[T]) forgiveLead(b *band[T]) {
	class := b.waiting[0].items[0].Class
	if lead := b.served - q.next(nil).served; lead > 0 {
		q.bands[2*class].served -= lead
		q.bands[2*class+1].served -= lead
	}
}

// Sleeping says that n more of the running items have begun a wait of their own choosing, or ended it if n is negative. Others may run meanwhile.
func (q *Queue[T]) Sleeping(n int) { q.asleep += n }

// Done ends the service of an item, which has turned out to cost so much more.
func (q *Queue[T]) Done(it Item[T], extra int) {
	b := q.bandOf(&it)
	if it.Loose {
		b.loose--
	}
	if b.running--; b.MaxRunning > 0 {
		q.share = min(q.share+1/float64(shareRun*b.MaxRunning), 1)
	}
	if a := b.accounts[it.Account]; a != nil {
		b.charge(a, extra)
	} else if b.queued > 0 {
		served, _ := b.idle.Get(it.Account)
		b.served += float64(extra) / b.Weight
		b.idle.Put(it.Account, max(served, b.clock)+float64(extra))
	}
}

// sheds reports whether to refuse an item whose turn has come.
func (b *band[T]) sheds(now time.Time, it *Item[T]) bool {
	return now.Sub(it.Arrived) > b.Target*time.Duration(85+int(it.Rank))/(85+255) && b.stands(now)
}

// Warns reports whether an account should be told to send less, going by its items of some class.
func (q *Queue[T]) Warns(now time.Time, class int, account Account) bool {
	b := q.bandOf(&Item[T]{Class: class, Account: account})
	a := b.accounts[account]
	return a != nil && b.warns(now, a)
}

// warns goes by the account's own wait, so a flood cannot have light users told to hold back.
func (b *band[T]) warns(now time.Time, a *accountQueue[T]) bool {
	return now.Sub(a.items[0].Arrived) > warningTime && b.stands(now)
}

// stands reports whether an item that is late shows an overload, and not a burst or a stall.
func (b *band[T]) stands(now time.Time) bool {
	if !b.standing && now.Sub(b.since) >= standingTime {
		b.standing = b.queued >= b.longest*9/10 // or else it is draining
		b.since, b.longest = now, b.queued
	}
	return b.standing
}

func (b *band[T]) charge(a *accountQueue[T], cost int) {
	b.served += float64(cost) / b.Weight
	b.raise(a, cost)
}

func (b *band[T]) roundDown(served float64) float64 {
	quantum := float64(max(b.Quantum, 1))
	return math.Floor(served/quantum) * quantum
}

// raise moves an account back. What it is refused counts as well, which tells a flood from a light user.
func (b *band[T]) raise(a *accountQueue[T], cost int) {
	a.served += float64(cost)
	a.round, b.most = b.roundDown(a.served), max(b.most, a.served)
	heap.Fix(&b.waiting, a.index)
}

// remove takes out the first or the last of an account's items.
func (b *band[T]) remove(a *accountQueue[T], i int) Item[T] {
	it := a.items[i]
	a.items[i] = Item[T]{}
	if i == 0 {
		a.items = a.items[1:]
	} else {
		a.items = a.items[:i]
	}
	if b.queued--; b.queued == 0 {
		b.clock = b.roundDown(b.most) + float64(b.Quantum) // with nobody waiting, nobody has had too much
	}
	if len(a.items) == 0 {
		heap.Remove(&b.waiting, a.index)
		delete(b.accounts, a.account)
		if a.served > b.clock {
			b.idle.Put(a.account, a.served)
		}
	}
	return it
}

// An accountHeap has the account that has had least at its top, and of equals the one that has waited longest.
type accountHeap[T any] []*accountQueue[T]

func (h accountHeap[T]) Len() int { return len(h) }

func (h accountHeap[T]) Less(i, j int) bool {
	a, b := h[i], h[j]
	if a.round == b.round && len(a.items) > 0 && len(b.items) > 0 {
		return a.items[0].Arrived.Before(b.items[0].Arrived)
	}
	return a.round < b.round
}

func (h accountHeap[T]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *accountHeap[T]) Push(a any) {
	a.(*accountQueue[T]).index = len(*h)
	*h = append(*h, a.(*accountQueue[T]))
}

func (h *accountHeap[T]) Pop() any {
	last := len(*h) - 1
	a := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return a
}
