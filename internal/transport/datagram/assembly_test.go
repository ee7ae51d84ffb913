package datagram

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// flights plays a transfer one round trip at a time, and returns the size of each flight.
func flights(count int, drop func(flight, place int) bool) (sizes []int) {
	a := newAssembly(0, count*fragmentBytes, firstWindow, epoch)
	for asked := []span{{0, min(firstWindow, count)}}; a.missing > 0; {
		var next []span
		size := 0
		for _, s := range asked {
			for i := s.first; i < s.first+s.count; i, size = i+1, size+1 {
				if !drop(len(sizes), size) {
					a.add(i, nil, epoch, 0)
					next = append(next, a.next(maxWindow, epoch)...)
				}
			}
		}
		if asked, sizes = next, append(sizes, size); asked == nil {
			asked = a.tail(epoch)
		}
	}
	return sizes
}

func TestWindowFollowsThePath(t *testing.T) {
	for name, c := range map[string]struct {
		count int
		drop  func(flight, place int) bool
		want  []int
	}{
		"64 KB takes one flight":      {58, func(int, int) bool { return false }, []int{58}},
		"a clear path doubles":        {900, func(int, int) bool { return false }, []int{96, 192, 384, 228}},
		"only what is lost is resent": {58, func(f, p int) bool { return f == 0 && p == 9 }, []int{58, 1}},
		"silence draws only a probe":  {58, func(f, _ int) bool { return f == 0 }, []int{58, 4, 48, 6}},
	} {
		if got := flights(c.count, c.drop); !slices.Equal(got, c.want) {
			t.Errorf("%s: flights of %v, want %v", name, got, c.want)
		}
	}
}

func TestRandomLossIsNotTakenForCongestion(t *testing.T) {
	sent := 0
	sizes := flights(1000, func(int, int) bool { sent++; return sent%100 == 0 })
	if steady := sizes[1 : len(sizes)-2]; slices.Min(steady) < 3*firstWindow/4 {
		t.Fatalf("flights of %v on a path that loses one packet in a hundred", sizes)
	}
}

func TestWindowBacksOffToANarrowPath(t *testing.T) {
	const capacity = 30
	sizes := flights(900, func(_, place int) bool { return place >= capacity })
	if settled := sizes[len(sizes)/2:]; slices.Max(settled) > 4*capacity/3 || len(sizes) > 2*900/capacity {
		t.Fatalf("flights of %v on a path that holds %d", sizes, capacity)
	}
}

func TestAnyParitiesMendAsManyLosses(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, count := range []int{2, 7, 21, firstWindow} {
		reply := noise((count-1)*fragmentBytes+7, 0)
		parities := paritiesOf(reply, maxParities)
		if !slices.Equal(parities[0], paritiesOf(reply, 1)[0]) {
			t.Fatalf("of %d fragments, parity 0 is not the XOR", count)
		}
		for first := range count {
			choices := [][]int{{0}} // which is all that a clean line gets
			for losses := 1; losses <= min(maxParities, count-1); losses++ {
				choices = append(choices, random.Perm(maxParities)[:losses])
			}
			for _, chosen := range choices {
				losses := len(chosen)
				a := newAssembly(0, len(reply), firstWindow, epoch)
				others := slices.DeleteFunc(random.Perm(count), func(i int) bool { return i == first })
				for _, i := range others[losses-1:] {
					a.add(i, reply[i*fragmentBytes:min((i+1)*fragmentBytes, len(reply))], epoch, 0)
				}
				for _, i := range chosen {
					if a.mend(); a.missing != losses {
						t.Fatalf("too few parities left %d of %d losses", a.missing, losses)
					}
					a.addParity(i, parities[i])
					a.addParity(i, parities[i])
				}
				if a.mend(); a.missing > 0 || !slices.Equal(a.data, reply) {
					t.Errorf("%d losses among %d fragments were not made good", losses, count)
				}
			}
		}
	}
}

func TestOnlyHeavyLossClosesTheSharedWindow(t *testing.T) {
	for every, want := range map[int]int{200: 2000, 50: 2000, 10: leastSharedWindow} {
		w := newSharedWindow(2000)
		for i := range 200_001 {
			w.arrived(epoch, 0, i%every/(every-1))
		}
		if got := w.fragments(); got < want-1 || got > want {
			t.Errorf("with one in %d lost the window is %d, want %d", every, got, want)
		}
	}
}

// A third of the fragments are lost at the senders, and each round trip of 100 ms brings what our own line can carry of the rest.
func TestLossAtTheSendersLeavesTheSharedWindowAsWideAsOurOwnLine(t *testing.T) {
	const trip = 100 * time.Millisecond
	for carries, want := range map[int][2]int{10: {leastSharedWindow, 70}, 5000: {7400, 7600}} {
		w, now := newSharedWindow(2000), epoch
		for range 100 {
			now = now.Add(trip)
			came := min(w.fragments()*2/3, carries)
			lost := w.fragments() - came
			for i := range came {
				w.arrived(now, trip, (i+1)*lost/came-i*lost/came)
			}
		}
		if got := w.fragments(); got < want[0] || got > want[1] {
			t.Errorf("on a line that carries %d in a round trip the window is %d", carries, got)
		}
	}
}
