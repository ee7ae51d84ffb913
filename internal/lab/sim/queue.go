package sim

import "time"

// A queue gives out events in order of time, and of arrival among equals.
// A run has some 16,000, and container/heap would allocate twice for each.
type queue struct {
	heap   []turn
	events []event // by slot, so that sifting moves little and no pointers
	free   []uint32
	serial uint32
}

type turn struct {
	at           time.Duration
	serial, slot uint32
}

func (t turn) before(o turn) bool { return t.at < o.at || t.at == o.at && t.serial < o.serial }

func (q *queue) due(by time.Duration) bool { return len(q.heap) > 0 && q.heap[0].at <= by }

func (q *queue) push(at time.Duration, e event) {
	slot := uint32(len(q.events))
	if n := len(q.free) - 1; n >= 0 {
		slot, q.free = q.free[n], q.free[:n]
		q.events[slot] = e
	} else {
		q.events = append(q.events, e)
	}
	q.serial++
	q.heap = append(q.heap, turn{})
	q.rise(len(q.heap)-1, turn{at, q.serial, slot})
}

// rise puts t in the gap at i, or as far above it as t belongs.
func (q *queue) rise(i int, t turn) {
	for ; i > 0 && t.before(q.heap[(i-1)/2]); i = (i - 1) / 2 {
		q.heap[i] = q.heap[(i-1)/2]
	}
	q.heap[i] = t
}

func (q *queue) pop() (time.Duration, event) {
	heap, n := q.heap, len(q.heap)-1
	first, gap := heap[0], 0
	for child := 1; child < n; gap, child = child, 2*child+1 {
		if child+1 < n && heap[child+1].before(heap[child]) {
			child++
		}
		heap[gap] = heap[child]
	}
	q.rise(gap, heap[n])
	q.heap, q.free = heap[:n], append(q.free, first.slot)
	return first.at, q.events[first.slot]
}
