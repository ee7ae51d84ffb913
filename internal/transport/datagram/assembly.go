package datagram

import (
	"slices"
	"time"
)

// Windows, in fragments.
const (
	// A reply of at most minWindow is sent whole and then forgotten.
	minWindow = 8
	// firstWindow takes a piece of 64 KB, or a block of that size with its proof, in one flight.
	firstWindow = 96
	maxWindow   = 512

	// A fragment is lost once one that was asked for this many places after it has come.
	reorderSlack = 3
	// tailFragments is how many a probe asks for: the last of a flight, and those whose loss that one cannot reveal.
	tailFragments = reorderSlack + 1
	// Asks wait until this much of the window is free, to keep them few.
	askBatch = 16
	// A reply's window shrinks only while more than one fragment in heavyLoss is lost. A noisy line loses
	// fewer, and a target's uplink that is too narrow for the flight loses far more.
	heavyLoss = 8
)

// An assembly gathers one edition of a reply, and decides what to ask for next.
//
// It finds losses as TCP does with RACK and a tail loss probe (RFC 8985). A server sends what it is
// asked for in order, so a fragment is lost once a later one has come. When nothing comes, only the last few
// are asked for again, and their arrival shows what else is lost. A wait that was too short therefore costs little.
type assembly struct {
	edition  uint32
	data     []byte
	slots    []slot
	missing  int
	parities [maxParities][]byte // each is nil until it has come
	spare    int                 // how many have
	began    time.Time

	unasked int   // the first fragment not yet asked for
	flight  []int // fragments in the order asked; some in the middle may have come
	flying  int   // how many of them have not
	lost    []int // to be asked for again

	asked    int32 // counts fragments asked for
	first    int32 // how many of them the request named
	earlier  int32 // how many were asked for before the latest ask
	arriving bool  // some of the answer to the latest ask has come

	// The window doubles in each round trip until the first loss, and then follows heavyLoss.
	window float64
	lossy  bool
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
	a := &assembly{edition: edition, data: make([]byte, length), slots: make([]slot, n), missing: n, began: at, window: float64(max(asked, minWindow))}
	for ; a.unasked < min(asked, n); a.unasked++ {
		a.launch(a.unasked, at)
	}
	a.first = a.asked
	return a
}

func (a *assembly) launch(i int, now time.Time) {
	a.asked++
	s := &a.slots[i]
	s.repeated, s.order, s.flying, s.at = s.order != 0, a.asked, true, now.Sub(a.began)
	a.flight = append(a.flight, i)
	a.flying++
}

// age returns how long ago a fragment was last asked for.
func (a *assembly) age(index int, now time.Time) time.Duration {
	return now.Sub(a.began) - a.slots[index].at
}

// short reports whether the server keeps nothing of this reply.
func (a *assembly) short() bool { return len(a.slots) <= minWindow }

// add takes in a fragment that is news, from a server whose least round trip is trip. It returns how many others that shows to be lost.
func (a *assembly) add(index int, data []byte, now time.Time, trip time.Duration) (lost int) {
	a.fill(index, data)
	if a.lossy {
		a.window += 1.0 / heavyLoss
	} else {
		a.window++
	}
	s := &a.slots[index]
	if s.repeated && a.age(index, now) < trip { // it answers an earlier ask
		return 0
	}
	a.arriving = a.arriving || s.order > a.earlier
	return a.giveUp(s.order - reorderSlack)
}

func (a *assembly) fill(index int, data []byte) {
	s := &a.slots[index]
	copy(a.data[index*fragmentBytes:], data)
	if s.flying {
		a.flying--
	}
	s.have, s.flying = true, false
	a.missing--
}

// giveUp counts as lost whatever is still to come of the fragments asked for up to order, and returns how many those are.
func (a *assembly) giveUp(order int32) (lost int) {
	// The first flight may be lost to a passing overflow, and a reader is waiting. Only a later loss shows a narrow path.
	least := min(a.window, firstWindow/2)
	for ; len(a.flight) > 0 && (a.slots[a.flight[0]].have || a.slots[a.flight[0]].order <= order); a.flight = a.flight[1:] {
		if s := &a.slots[a.flight[0]]; !s.have {
			s.flying = false
			a.flying--
			a.lost = append(a.lost, a.flight[0])
			if lost++; s.order > a.first {
				least = minWindow
			}
		}
	}
	if lost > 0 {
		if !a.lossy {
			a.window /= 2 // what it had grown by since this flight was asked for
		}
		a.window, a.lossy = max(a.window-float64(lost), least), true
	}
	return lost
}

// tail returns the last fragments that are on their way, or the next few if none is.
func (a *assembly) tail(now time.Time) (want []span) {
	if a.flying == 0 {
		return a.next(minWindow, now)
	}
	for _, i := range slices.Backward(a.flight) {
		if !a.slots[i].have && len(want) < tailFragments {
			want = append(want, span{i, 1})
		}
	}
	slices.Reverse(want)
	return want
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
