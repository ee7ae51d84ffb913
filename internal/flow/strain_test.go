package flow

import (
	"net/netip"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
)

func TestWritesGiveWayOnlyWhileMostReadsWait(t *testing.T) {
	var s Strain
	now := time.Unix(1e9, 0)
	// admitted returns how many in 100 writes are taken on after two seconds of reads, every n'th of which is late.
	admitted := func(gap time.Duration, n int) (writes int) {
		for i := range int(2 * time.Second / gap) {
			now = now.Add(gap)
			if i%n == 0 {
				s.Read(now, time.Second, netip.Prefix{})
			} else {
				s.Read(now, 0, netip.Prefix{})
			}
		}
		for seq := range uint64(1000) {
			if !s.At(now).Writes.Picks(seq) {
				writes++
			}
		}
		return (writes + 5) / 10
	}
	if n := admitted(time.Millisecond, 3); n != 100 {
		t.Errorf("%d while a third of the reads wait", n)
	}
	if n := admitted(10*time.Millisecond, 1); n != 100 {
		t.Errorf("%d on a slow machine with few readers", n)
	}
	if n := admitted(time.Millisecond, 1); n == 0 || n > 5 {
		t.Errorf("%d while all reads wait", n)
	}
	if !s.Admit(now.Add(3*time.Second), 0) {
		t.Error("writes did not come back when the reads stopped")
	}
}

func TestAFewAddressesCannotMakeWritesGiveWay(t *testing.T) {
	for sites, want := range map[int]bool{1: true, leastReads - 1: true, 100: false} {
		var s Strain
		now := time.Unix(1e9, 0)
		for i := range 15_000 {
			now = now.Add(time.Millisecond)
			s.Read(now, time.Second, netip.PrefixFrom(netip.AddrFrom4([4]byte{8, 8, 8, byte(i % sites)}), 32))
		}
		if admitted := s.Admit(now, 0); admitted != want {
			t.Errorf("with late reads from %d addresses, a write was taken on: %v", sites, admitted)
		}
	}
}

// A mill is a peer that answers a read each millisecond, for callers who hear of its strain 100 ms late.
type mill struct {
	Strain
	now     time.Time
	queue   []time.Time
	told    [100]wire.Hold
	offered float64
}

// run offers so many reads a millisecond, and returns the share of its time in which the mill worked.
func (m *mill) run(length time.Duration, load float64, stalled bool) (busy float64) {
	for i := range length.Milliseconds() {
		m.now = m.now.Add(time.Millisecond)
		told := &m.told[i%100]
		for m.offered += load * (1 - float64(told.Share)/256); m.offered >= 1; m.offered-- {
			m.queue = append(m.queue, m.now)
		}
		if len(m.queue) > 0 && !stalled {
			m.Read(m.now, m.now.Sub(m.queue[0]), netip.Prefix{})
			m.queue, *told = m.queue[1:], m.At(m.now).Reads
			busy += 1 / float64(length.Milliseconds())
		}
	}
	return busy
}

func TestAnOverloadIsHeldToWhatThePeerCanDo(t *testing.T) {
	for _, load := range []float64{3, 8} {
		m := &mill{now: time.Unix(1e9, 0)}
		m.run(20*time.Second, load, false)
		if busy := m.run(20*time.Second, load, false); busy < 0.8 || len(m.queue) > 1000 || !m.At(m.now).Reads.Lasting {
			t.Errorf("at %v times its capacity it was %.2f busy, with %d queued, and asked for %+v", load, busy, len(m.queue), m.At(m.now))
		}
	}
}

func TestAStallIsNotTakenForAnOverload(t *testing.T) {
	m := &mill{now: time.Unix(1e9, 0)}
	m.run(2*time.Second, 0.5, true)
	for range 100 {
		m.run(100*time.Millisecond, 0.5, false)
		if s := m.At(m.now); s.Reads.Lasting || s.Writes.Lasting {
			t.Fatalf("%+v", s)
		}
	}
	if s := m.At(m.now); s != (wire.Strain{}) {
		t.Errorf("it still asks for %+v", s)
	}
}

func TestSlowVotesHoldBackWritesAndNoReads(t *testing.T) {
	var s Strain
	now := time.Unix(1e9, 0)
	for range 1000 {
		now = now.Add(5 * time.Millisecond)
		s.Vote(now, time.Second)
	}
	if asked := s.At(now); asked.Writes.Share < 128 || asked.Reads.Share > 0 {
		t.Errorf("%+v", asked)
	}
}
