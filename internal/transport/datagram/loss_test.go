package datagram

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/proof"
)

func TestRedundancyFollowsTheLossThatIsReported(t *testing.T) {
	remote := netip.MustParseAddrPort("192.0.2.1:1")
	var m lossMeter
	if m.towards(remote) == 0 || m.towards(loopback) > 0 {
		t.Error("only a line beyond this machine is to be presumed lossy")
	}
	for _, c := range []struct{ lostInTwoFlights, parities int }{{0, 0}, {1, 3}, {2 * maxParities, 0}, {maxParities, maxParities}} {
		for range 500 {
			m.note(report{fragments: 56 - c.lostInTwoFlights, lost: c.lostInTwoFlights})
			m.note(report{fragments: 56})
		}
		if n := paritiesFor(56, m.towards(remote)); n != c.parities {
			t.Errorf("with %d lost in two flights, a piece needs %d parities, want %d", c.lostInTwoFlights, n, c.parities)
		}
	}
}

// Whatever is sent after a wait is dropped, so only the first flight can end the call.
func TestOnALossyLineNoOneLossMakesAShortCallAskAgain(t *testing.T) {
	for _, length := range []int{50, 4 << 10} {
		for lost := range int32(2 + fragments(length) + 1) {
			var handled, asks, answers atomic.Int32
			var lossy atomic.Bool
			s, server := listen(t, newKeys(), loopback, func(c *Call) {
				if int(be.Uint32(c.Request)) == length {
					handled.Add(1)
				}
				sized(c)
			})
			c, to := newClient(t), meddle(t, server, func(packet []byte) [][]byte {
				switch {
				case !lossy.Load():
				case packet[0] == askByte:
					if n := asks.Add(1); n > 2 || n == lost+1 {
						return nil
					}
				case answers.Add(1)+1 == lost:
					return nil
				}
				return [][]byte{packet}
			})
			mustGet(t, c, to, 1)
			s.loss.note(report{fragments: 50, lost: 1})
			c.loss.note(report{fragments: 50, lost: 1})
			lossy.Store(true)
			done := make(chan error)
			c.Go(Request{To: to, Body: be.AppendUint32(nil, uint32(length)), Long: true, Urgent: true, Timeout: patience / 4, Done: func(_ []byte, err error) { done <- err }})
			if err := <-done; err != nil || handled.Load() != 1 {
				t.Errorf("%d bytes, without packet %d: handled %d times, and ended with %v", length, lost, handled.Load(), err)
			}
		}
	}
}

func TestFlightsShareOneRateAndLeaveOneAfterAnother(t *testing.T) {
	const calls, count, rate = 4, 40, 1e6
	keys, arrived := newKeys(), make(chan *Call, calls)
	s, err := Listen(keys, loopback, Host{
		Handle: func(c *Call) { arrived <- c }, Knows: func(proof.Key) bool { return false }, Counters: new(flow.Counters), Rate: func(time.Time) float64 { return rate },
	})
	must(t, err)
	defer s.Close()
	caller := newStranger(t, newKeys(), Target{keys.self, localAddr(s.socket.conn)})
	probed, _ := caller.exchange(ask{call: 100, want: []span{{0, 1}}}, false)
	for i := range uint64(calls) {
		caller.exchange(ask{call: 101 + i, cookie: probed[0].cookie, want: []span{{0, count}}, request: []byte{1}}, false)
	}
	began, order := time.Now(), make(chan int, calls*count)
	for i := range calls {
		c := <-arrived
		c.Moved = func(bytes int) {
			for range fragments(bytes) {
				order <- i
			}
		}
		c.Reply(make([]byte, count*fragmentBytes), func(bool) {})
	}
	for packet := range calls * count {
		if of := <-order; of != packet/count {
			t.Fatalf("packet %d was of reply %d", packet, of)
		}
	}
	if speed := calls * count * wireBytes / time.Since(began).Seconds(); speed > 1.1*pacingGain*rate {
		t.Errorf("the flights left at %.1f times the line's rate", speed/rate)
	}
}

func TestFewPiecesNeedAnotherRoundTripIfOnePacketInAHundredIsLost(t *testing.T) {
	const count, pieces, loss = 57, 2000, 0.01
	var meter lossMeter
	random, reply, unfinished := rand.New(rand.NewPCG(3, 4)), noise(count*fragmentBytes, 0), 0
	parities := paritiesOf(reply, maxParities)
	for range pieces {
		var watch stopwatch
		a := newAssembly(0, len(reply), firstWindow, epoch)
		for i := range count {
			if random.Float64() >= loss {
				watch.arrived(epoch, i)
				a.add(i, reply[i*fragmentBytes:][:fragmentBytes], epoch, 0)
			}
		}
		for i := range paritiesFor(count, meter.towards(loopback)) {
			if random.Float64() >= loss {
				a.addParity(i, parities[i])
			}
		}
		if a.mend(); !slices.Equal(a.data, reply) {
			unfinished++
		}
		meter.note(watch.report(epoch, 0))
	}
	if t.Logf("%d pieces of %d were not whole after one flight", unfinished, pieces); unfinished > pieces/100 {
		t.Fail()
	}
}

func TestJitterDoesNotMakeALineSeemSlow(t *testing.T) {
	const count, gap, jitter = 57, 500 * time.Microsecond, 10 * time.Millisecond
	random := rand.New(rand.NewPCG(5, 6))
	var spreads []time.Duration
	for range 1000 {
		var watch stopwatch
		var at time.Duration
		for i := range count {
			at = max(at, time.Duration(i)*gap+time.Duration(random.Int64N(int64(jitter))))
			watch.arrived(epoch.Add(at), i)
		}
		spreads = append(spreads, watch.report(epoch, 0).spread)
	}
	slices.Sort(spreads)
	if speed := float64((count-1)*gap) / float64(spreads[len(spreads)/2]); speed < 0.97 || speed > 1.03 {
		t.Errorf("the line seems to have %.2f of its speed", speed)
	}
}
