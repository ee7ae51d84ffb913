package sim

import "time"

// A queue gives out events in order of time, and of arrival among equals.
// A run has some 16,000, and container/heap would allocate twice for each.
type queue struct {
	heap   []turn
	events []event  // by slot, so that sifting moves little and no pointers
	places []uint32 // by slot, where its turn is in the heap
	free   []uint32
	serial uint64
}

// A turn is an event's place in the order.
type turn struct {
	at     time.Duration
	serial uint64
	slot   uint32
}

func (t turn) before(o turn) bool { return t.at < o.at || t.at == o.at && t.serial < o.serial }

func (q *queue) due(by time.Duration) bool { return len(q.heap) > 0 && q.heap[0].at <= by }

func (q *queue) push(at time.Duration, e event) turn {
	slot := uint32(len(q.events))
	if n := len(q.free) - 1; n >= 0 {
		slot, q.free = q.free[n], q.free[:n]
		q.events[slot] = e
	} else {
		q.events, q.places = append(q.events, e), append(q.places, 0)
	}
	q.serial++
	t := turn{at, q.serial, slot}
	q.heap = append(q.heap, turn{})
	q.rise(len(q.heap)-1, t)
	return t
}

func (q *queue) put(i int, t turn) { q.heap[i], q.places[t.slot] = t, uint32(i) }

// rise puts t in the gap at i, or as far above it as t belongs.
func (q *queue) rise(i int, t turn) {
	for ; i > 0 && t.before(q.heap[(i-1)/2]); i = (i - 1) / 2 {
		q.put(i, q.heap[(i-1)/2])
	}
	q.put(i, t)
}

func (q *queue) pop() (time.Duration, event) {
	first := q.heap[0]
	e := q.events[first.slot]
	q.remove(0)
	return first.at, e
}

// cancel takes out the event that was given a turn, unless it has had it. Most timers never fire.
func (q *queue) cancel(t turn) {
	if i := int(q.places[t.slot]); i < len(q.heap) && q.heap[i] == t {
		q.remove(i)
	}
}

func (q *queue) remove(gap int) {
	heap, n := q.heap, len(q.heap)-1
	slot := heap[gap].slot
	q.events[slot], q.free = event{}, append(q.free, slot)
	for child := 2*gap + 1; child < n; gap, child = child, 2*child+1 {
		if child+1 < n && heap[child+1].before(heap[child]) {
			child++
		}
		q.put(gap, heap[child])
	}
	if gap < n {
		q.rise(gap, heap[n])
	}
	q.heap = heap[:n]
}
