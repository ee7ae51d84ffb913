package ledger

import (
	"container/heap"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

// An uptime is milliseconds for which the ledger has been seen to run. Every
// wait for a peer is measured in it, since a peer cannot be blamed for not
// reaching a ledger that was down.
type uptime int64

func span(d proof.Duration) uptime { return uptime(d.Std().Milliseconds()) }

// A clock tells the two times that timers go by. Neither follows a wall clock; see [calendar].
type clock struct {
	now proof.Time // the running time, which stands still only while the stewards are switched off
	up  uptime
}

// pulse is how often the ledger asks for a block while it waits in uptime.
// Without that, it could not tell having been down from having been idle.
func pulse(t *proof.Timing) uptime { return max(span(t.Lease)/4, 1) }

func (c *clock) advance(now proof.Time, t *proof.Timing) (elapsed proof.Time) {
	elapsed = max(now-c.now, 0)
	c.up += min(uptime(elapsed), 2*pulse(t))
	c.now += elapsed
	return elapsed
}

// Now returns the running time of the latest block.
func (s *State) Now() proof.Time { return s.clock.now }

// NextDeadline returns the running time from which the ledger wants a block even if
// there are no transactions, which may be past, or false if it wants none.
func (s *State) NextDeadline() (deadline proof.Time, ok bool) {
	if s.Rising() {
		return s.clock.now, true
	}
	if s.council.retiring() {
		return 0, false
	}
	byDate := func(at proof.Time, set bool) {
		if set && (!ok || at < deadline) {
			deadline, ok = at, true
		}
	}
	byUptime := func(at uptime, set bool) {
		byDate(s.clock.now+proof.Time(min(at-s.clock.up, pulse(s.timing))), set)
	}
	byDate(s.dates.next())
	byDate(s.turns.next())
	byDate(s.nextRecovery())
	byDate(s.calendar.heldUntil, s.leaps.coming.To != 0)
	byDate(s.beacon.renewed.Add(s.timing.Heartbeat), s.beacon.spent && !s.beacon.collecting)
	byDate(s.beacon.closesAt, s.beacon.closesAt != 0)
	byUptime(s.waits.next())
	byUptime(s.resizeDue(), s.resizeAt != 0)
	at, set := s.silences.next()
	byUptime(max(at, s.outage.until), set && s.outage.phase != dark)
	return deadline, ok
}

// instant lets a time be hashed.
type instant proof.Time

func (t *instant) Code(c *codec.Coder) { codec.Uint(c, t) }

// An agenda holds at most one time for each key, and yields the earliest first.
// Ties fall by the layout of its heap, which snapshots therefore keep.
type agenda[K comparable, T ~int64] struct {
	entries []entry[K, T]
	index   map[K]int
}

type entry[K comparable, T ~int64] struct {
	key K
	at  T
}

// set schedules key for at, unless it is already due sooner.
func (a *agenda[K, T]) set(key K, at T) {
	if i, ok := a.index[key]; !ok {
		heap.Push(a, entry[K, T]{key, at})
	} else if at < a.entries[i].at {
		a.entries[i].at = at
		heap.Fix(a, i)
	}
}

func (a *agenda[K, T]) cancel(key K) {
	if i, ok := a.index[key]; ok {
		heap.Remove(a, i)
	}
}

func (a *agenda[K, T]) next() (at T, ok bool) {
	if len(a.entries) == 0 {
		return 0, false
	}
	return a.entries[0].at, true
}

// take removes and returns a key that is due by now.
func (a *agenda[K, T]) take(now T) (key K, ok bool) {
	if at, ok := a.next(); !ok || at > now {
		return key, false
	}
	return heap.Pop(a).(entry[K, T]).key, true
}

// The rest is for package heap.

func (a *agenda[K, T]) Len() int           { return len(a.entries) }
func (a *agenda[K, T]) Less(i, j int) bool { return a.entries[i].at < a.entries[j].at }

func (a *agenda[K, T]) Swap(i, j int) {
	a.entries[i], a.entries[j] = a.entries[j], a.entries[i]
	a.index[a.entries[i].key], a.index[a.entries[j].key] = i, j
}

func (a *agenda[K, T]) Push(x any) {
	if a.index == nil {
		a.index = make(map[K]int)
	}
	e := x.(entry[K, T])
	a.index[e.key] = len(a.entries)
	a.entries = append(a.entries, e)
}

func (a *agenda[K, T]) Pop() any {
	e := a.entries[len(a.entries)-1]
	a.entries = a.entries[:len(a.entries)-1]
	delete(a.index, e.key)
	return e
}
