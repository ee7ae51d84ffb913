package datagram

import "time"

// Windows, in fragments.
const (
	// A reply of at most minWindow is sent whole and then forgotten.
	minWindow = 8
	// firstWindow takes a 64 KB block in one flight. On a path that has lost
	// packets, calls start with less.
	firstWindow = 96
	maxWindow   = 512

	// A fragment is lost once one asked for this many places after it has come.
	reorderSlack = 3
	// Asks wait until this much of the window is free, to keep them few.
	askBatch = 16
)

// An assembly gathers one edition of a reply, and decides what to ask for next.
// Its window doubles each round trip until a loss, then grows by one and shrinks
// by 30% for each round trip with a loss.
type assembly struct {
	edition uint32
	data    []byte
	slots   []slot
	missing int
	parity  []byte // nil until it has come
	began   time.Time
	retried bool // the request was, before the first fragment came

	unasked int   // the first fragment not yet asked for
	flight  []int // fragments in the order asked; some in the middle may have come
	flying  int   // how many of them have not
	lost    []int // to be asked for again

	asked     int32 // counts fragments asked for
	confirmed int32 // the latest of them known to have come
	recovered int32 // losses up to this one have already shrunk the window
	earlier   int32 // how many were asked for before the latest ask
	arriving  bool  // some of the answer to the latest ask has come
	losses    int   // fragments given up on, which the client has yet to hear of

	window, threshold float64
}

type slot struct {
	order            int32         // the value of asked when it was last asked for
	at               time.Duration // and the time, since the assembly began
	flying, repeated bool
	have             bool
}

// newAssembly starts on a reply of whose fragments the first few have been asked for.
func newAssembly(edition uint32, length, asked int, at time.Time) *assembly {
	n := fragments(length)
	a := &assembly{
		edition: edition, data: make([]byte, length), slots: make([]slot, n), missing: n, began: at,
		window: float64(max(asked, minWindow)), threshold: maxWindow,
	}
	for ; a.unasked < min(asked, n); a.unasked++ {
		a.launch(a.unasked, at)
	}
	return a
}

func (a *assembly) launch(i int, now time.Time) {
	a.asked++
	s := &a.slots[i]
	s.repeated, s.order, s.flying, s.at = s.order != 0, a.asked, true, now.Sub(a.began)
	a.flight = append(a.flight, i)
	a.flying++
}

// askedAt returns when a fragment was last asked for, and whether that was the only time.
func (a *assembly) askedAt(index int) (at time.Time, once bool) {
	s := &a.slots[index]
	return a.began.Add(s.at), s.order > 0 && !s.repeated && !(a.retried && s.at == 0)
}

// short reports whether the server keeps nothing of this reply.
func (a *assembly) short() bool { return len(a.slots) <= minWindow }

// add takes in a fragment, and reports whether it is news.
func (a *assembly) add(index int, data []byte) bool {
	s := &a.slots[index]
	if s.have {
		return false
	}
	copy(a.data[index*fragmentBytes:], data)
	s.have = true
	a.missing--
	if s.flying {
		s.flying = false
		a.flying--
		a.arriving = a.arriving || s.order > a.earlier
	}
	if !s.repeated { // or there is no telling which ask it answers
		a.confirmed = max(a.confirmed, s.order)
	}
	if a.window < a.threshold {
		a.window++
	} else {
		a.window = min(a.window+1/a.window, maxWindow)
	}
	a.giveUp(a.confirmed - reorderSlack)
	return true
}

// giveUp counts as lost whatever is still to come of the fragments asked for up to order.
func (a *assembly) giveUp(order int32) {
	for ; len(a.flight) > 0; a.flight = a.flight[1:] {
		s := &a.slots[a.flight[0]]
		if s.have {
			continue
		}
		if s.order > order {
			return
		}
		s.flying = false
		a.flying--
		a.lost = append(a.lost, a.flight[0])
		a.losses++
		if s.order > a.recovered {
			a.threshold = max(0.7*a.window, minWindow)
			a.window, a.recovered = a.threshold, a.asked
		}
	}
}

// stall gives up on everything in flight. If that was only a tail, it is a loss
// like any other, which no later fragment could reveal. Otherwise a queue has
// overflowed, and the window starts again from what got through.
func (a *assembly) stall() {
	tail, through := a.flying < minWindow, int(a.asked-a.earlier)-a.flying
	a.giveUp(a.asked)
	if !tail {
		a.window = min(max(float64(through), minWindow), a.threshold)
	}
}

// next returns the fragments to ask for now, keeping at most limit in flight.
func (a *assembly) next(limit int, now time.Time) (want []span) {
	a.window = min(a.window, float64(limit))
	room := int(a.window) - a.flying
	if left := len(a.slots) - a.unasked; room < min(askBatch, int(a.window)/4, left) && len(a.lost) == 0 {
		return nil
	}
	for room > 0 && len(want) < maxSpans {
		var i int
		switch {
		case len(a.lost) > 0:
			i, a.lost = a.lost[0], a.lost[1:]
		case a.unasked < len(a.slots):
			i = a.unasked
			a.unasked++
		default:
			return want
		}
		if a.slots[i].have {
			continue
		}
		if want == nil {
			a.earlier, a.arriving = a.asked, false
		}
		a.launch(i, now)
		room--
		if last := len(want) - 1; last >= 0 && want[last].first+want[last].count == i {
			want[last].count++
		} else {
			want = append(want, span{i, 1})
		}
	}
	return want
}
