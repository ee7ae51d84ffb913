package flow

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/proof"
)

const mib = 1 << 20

func stranger(i int) Account { return Account{ID: proof.Key{byte(i), byte(i >> 8), 1}} }

func TestGreedyAccountsLeaveRoomAndKnownOnesHaveTheirOwn(t *testing.T) {
	p, now := NewPool(64), time.Unix(1e9, 0)
	var holds []*Hold
	fill := func(a Account) (got int) {
		holds = append(holds, &Hold{Account: a})
		for p.Take(now, holds[len(holds)-1], 1) {
			got++
		}
		return got
	}
	for i, want := range []int{32, 16, 8, 4, 2, 1, 1, 0} {
		if got := fill(stranger(i)); got != want {
			t.Fatalf("stranger %d got %d, want %d", i, got, want)
		}
	}
	if got := fill(Account{Known: true}); got != 32 {
		t.Errorf("a known account got %d, want 32", got)
	}
	for _, h := range holds {
		p.Release(h)
	}
	if p.known.free != 64 || p.strangers.free != 64 || len(p.held) != 0 {
		t.Errorf("%d and %d free, and %d accounts remembered", p.known.free, p.strangers.free, len(p.held))
	}
}

// A transfer takes some of a pool, moves at a steady rate, and starts again when it ends.
type transfer struct {
	account          Account
	size, rate       int
	hold             *Hold
	moved            int
	done, lost, shut int // times that it finished, was evicted, and was refused
}

func (tr *transfer) step(p *Pool, now time.Time, d time.Duration) {
	if tr.hold == nil {
		h := &Hold{Account: tr.account}
		if !p.Take(now, h, tr.size) {
			tr.shut++
			return
		}
		tr.hold, tr.moved = h, 0
		p.Await(now, h, func() { tr.hold, tr.lost = nil, tr.lost+1 })
	}
	bytes := int(float64(tr.rate) * d.Seconds())
	p.Moved(now, tr.hold, bytes)
	if tr.moved += bytes; tr.moved >= tr.size {
		p.Release(tr.hold)
		tr.hold, tr.done = nil, tr.done+1
	}
}

func TestAThousandSlowHoldersShutOutNeitherAQuickTransferNorASlowLine(t *testing.T) {
	slow.EvenIfShort(t)
	const step = 250 * time.Millisecond
	for _, size := range []int{70_000, mib} {
		for _, rate := range []int{0, 1000, 4000} {
			p, start := NewPool(64*mib), time.Unix(1e9, 0)
			crowd := make([]transfer, 1000)
			for i := range crowd {
				crowd[i] = transfer{account: stranger(i), size: size, rate: rate}
			}
			quick := transfer{account: stranger(-1), size: mib, rate: 100 * mib}
			// A writer on a slow line shares it among seven members.
			slow := transfer{account: stranger(-2), size: mib, rate: slowLine / 7}
			for now := start; now.Sub(start) < 90*time.Second; now = now.Add(step) {
				for i := range crowd {
					crowd[i].step(p, now, step)
				}
				if now.Sub(start) > 10*time.Second {
					quick.step(p, now, step)
					slow.step(p, now, step)
				}
			}
			if quick.shut > quick.done/100 || slow.done == 0 {
				t.Errorf("beside holds of %d bytes at %d a second, %d quick transfers were refused, and the slow one was evicted %d times", size, rate, quick.shut, slow.lost)
			}
		}
	}
}

func TestMoreHonestTransfersThanFitStillKeepThePoolAtWork(t *testing.T) {
	const room, seconds = 16, 120
	p, start, crowd, done := NewPool(room*mib), time.Unix(1e9, 0), make([]transfer, 100), 0
	for now := start; now.Sub(start) < seconds*time.Second; now = now.Add(time.Second / 4) {
		for i := range crowd {
			tr := &crowd[i]
			tr.account, tr.size, tr.rate = stranger(i), mib, mib
			done -= tr.done
			tr.step(p, now, time.Second/4)
			done += tr.done
		}
	}
	if done < room*seconds*8/10 {
		t.Errorf("%d transfers were finished, of the %d for which there was room", done, room*seconds)
	}
}

// The reader has been silent for one long round trip when the crowd comes, and none of the crowd has had time to stall.
func TestAReaderIsNotShutOutByTheFirstMomentOfAFlood(t *testing.T) {
	if knownbug.Open(t, "transport-131", "and refused when it asked again") {
		return
	}
	const step = 200 * time.Millisecond
	p, now := NewPool(64*mib), time.Unix(1e9, 0)
	reader := transfer{account: stranger(-1), size: mib, rate: slowLine}
	for range 5 {
		reader.step(p, now, step)
		now = now.Add(step)
	}
	for i := range 1000 {
		(&transfer{account: stranger(i), size: mib}).step(p, now, step)
	}
	if reader.step(p, now, step); reader.shut > 0 {
		t.Errorf("the reader was evicted %d times, and refused when it asked again", reader.lost)
	}
}

// A reader holds more than each of a crowd that asks for short replies, which counts against it. After two seconds the crowd is marked, or has stalled.
func TestAReaderThatHasShownItsSpeedOutlastsAFlood(t *testing.T) {
	if knownbug.Open(t, "transport-131", "the reader was evicted") {
		return
	}
	const step = 100 * time.Millisecond
	for _, size := range []int{70_000, mib} {
		for _, rate := range []int{0, 4000, 100 * mib} { // the last only for a first flight
			p, start := NewPool(64*mib), time.Unix(1e9, 0)
			reader, crowd := transfer{account: stranger(-1), size: mib, rate: slowLine}, make([]transfer, 1100)
			for i := range crowd {
				crowd[i] = transfer{account: stranger(i), size: size}
			}
			for n := range int(4 * time.Second / step) {
				now := start.Add(time.Duration(n) * step)
				if n%2 == 0 {
					reader.step(p, now, 2*step)
				}
				for i := 0; i < len(crowd) && now.Sub(start) > 2*time.Second; i++ {
					tr := &crowd[i]
					if tr.rate = rate; rate > slowLine && tr.hold != nil {
						tr.rate = 0
					} else if rate > slowLine {
						tr.rate = int(float64(size/2) / step.Seconds())
					}
					tr.step(p, now, step)
				}
			}
			if reader.lost > 0 {
				t.Errorf("beside holds of %d bytes at %d a second, the reader was evicted", size, rate)
			}
		}
	}
}

func TestHoldsThatHaveShownTheirSpeedStillMakeWayForANewcomer(t *testing.T) {
	p, now, crowd := NewPool(64*mib), time.Unix(1e9, 0), make([]transfer, 63)
	for range 40 {
		now = now.Add(time.Second / 5)
		for i := range crowd {
			crowd[i].account, crowd[i].size, crowd[i].rate = stranger(i), mib, slowLine
			crowd[i].step(p, now, time.Second/5)
		}
	}
	if !p.Take(now, &Hold{Account: stranger(-1)}, 2*mib) {
		t.Error("the newcomer was refused")
	}
}

// The crowd really moves its bytes, at under 40 Mbit/s in all. Whenever it loses a hold, it takes another from a fresh address.
func TestACrowdThatMovesALittleDoesNotOutrankEveryNewcomer(t *testing.T) {
	const step = 50 * time.Millisecond
	for _, each := range []transfer{{size: mib, rate: slowLine * 6 / 10}, {size: 2 * mib, rate: slowLine * 8 / 10}, {size: 2 * mib, rate: slowLine}} {
		p, now, addresses := NewPool(64*mib), time.Unix(1e9, 0), 0
		crowd, readers := make([]transfer, 64*mib/each.size), make([]transfer, 5)
		for n := range int(time.Minute / step) {
			now = now.Add(step)
			if i := n/int(10*time.Second/step) - 1; i >= 0 && readers[i].done == 0 {
				readers[i].account, readers[i].size, readers[i].rate = stranger(-1-i), mib, slowLine
				readers[i].step(p, now, step)
			}
			for i := range crowd {
				if crowd[i].hold == nil {
					addresses++
					crowd[i] = transfer{account: stranger(addresses), size: each.size, rate: each.rate}
				}
				crowd[i].step(p, now, step)
			}
		}
		for i, r := range readers {
			if r.done == 0 || r.lost > 0 {
				t.Errorf("beside holds of %d bytes at %d a second, reader %d was evicted %d times and refused %d times", each.size, each.rate, i, r.lost, r.shut)
			}
		}
	}
}

// The reader comes in the midst of the crowd, and is evicted before it has had a round trip in which to show its speed.
func TestAReaderThatBeginsWithAFloodIsNotShutOut(t *testing.T) {
	if knownbug.Open(t, "transport-171", "and refused when it asked again") {
		return
	}
	const step = time.Millisecond
	p, now := NewPool(64*mib), time.Unix(1e9, 0)
	reader := transfer{account: stranger(-1), size: mib, rate: slowLine}
	for i := range 1000 {
		if now = now.Add(step); i == 500 {
			reader.step(p, now, step)
		}
		(&transfer{account: stranger(i), size: mib}).step(p, now, step)
	}
	if reader.step(p, now, step); reader.shut > 0 {
		t.Errorf("the reader was evicted %d times, and refused when it asked again", reader.lost)
	}
}

func TestStrangersWhoMoveTheirBytesDoNotEvictASlowWriter(t *testing.T) {
	if knownbug.Open(t, "transport-743", "the slow writer never finished") {
		return
	}
	const step = 250 * time.Millisecond
	p, start, crowd := NewPool(64*mib), time.Unix(1e9, 0), make([]transfer, 1000)
	for i := range crowd {
		crowd[i] = transfer{account: stranger(i), size: mib, rate: slowLine} // 64 Mbit/s, from those that fit
	}
	slow := transfer{account: stranger(-1), size: mib, rate: slowLine / 7}
	for now := start; now.Sub(start) < 3*time.Minute; now = now.Add(step) {
		slow.step(p, now, step)
		for i := range crowd {
			crowd[i].step(p, now, step)
		}
	}
	if slow.done == 0 {
		t.Errorf("the slow writer never finished, and was evicted %d times", slow.lost)
	}
}
