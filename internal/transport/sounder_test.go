package transport

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/transport/datagram"
	"lanternpost.org/lanternpost/proof"
)

// newSounded returns a node that can ping so many others, numbered from one. A ping takes as long as trip says.
func newSounded(t *testing.T, others int, trip func(other int) time.Duration) victim {
	var contacts []proof.Contact
	for i := 1; i <= others; i++ {
		contacts = append(contacts, proof.Contact{ID: proof.Key{byte(i)}, Addrs: []string{fmt.Sprintf("/ip4/192.0.2.%d/tcp/4640", i)}})
	}
	v := newVictim(t, nil)
	v.uplink.sounder = newSounder(v.Node, func() []proof.Contact { return contacts })
	v.uplink.sounder.send = func(to datagram.Target, timeout time.Duration, done func(error)) {
		if trip := trip(int(to.ID[0])); trip < timeout {
			time.AfterFunc(trip, func() { done(nil) })
		} else {
			time.AfterFunc(timeout, func() { done(datagram.ErrTimeout) })
		}
	}
	go v.uplink.sounder.run()
	t.Cleanup(func() { time.Sleep(10 * time.Second) }) // until the node is no longer busy
	return v
}

// rateUnderLoad returns what a node's shaper allows after readers have asked for 20 Mbit/s for ten seconds.
func (v victim) rateUnderLoad() float64 {
	const tick = 10 * time.Millisecond
	for range 10 * time.Second / tick {
		v.uplink.relay(int(flow.UsualUplink * tick.Seconds()))
		time.Sleep(tick)
	}
	return v.uplink.shaper.Rate(time.Now())
}

// A new route, such as a tunnel, makes every ping late for good. The line has room all along.
func TestALongerRouteIsNotTakenForAFullLineForEver(t *testing.T) {
	for _, others := range []int{3, 100} {
		synctest.Test(t, func(t *testing.T) {
			var detour atomic.Int64
			v := newSounded(t, others, func(int) time.Duration { return 30*time.Millisecond + time.Duration(detour.Load()) })
			time.Sleep(time.Minute)
			detour.Store(int64(60 * time.Millisecond))
			if rate := v.rateUnderLoad(); rate > flow.UsualUplink/2 {
				t.Fatalf("%d others: the node sends %.0f bytes a second though its pings have just become late", others, rate)
			}
			time.Sleep(10 * time.Minute)
			if rate := v.rateUnderLoad(); rate < flow.UsualUplink/2 {
				t.Errorf("%d others: ten minutes after its route grew by 60 ms, the node keeps to %.0f bytes a second", others, rate)
			}
		})
	}
}

// Liars stay up while honest peers come and go. If landmarks were kept for as long as they answer, only liars would be left.
func TestLiarsThatAlwaysAnswerDoNotTakeOverTheLandmarks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const others, liars, tries = 200, 20, 20
		began, slowed := time.Now(), 0
		var lying atomic.Bool
		v := newSounded(t, others, func(other int) time.Duration {
			switch away := (int(time.Since(began).Minutes())+other)%60 < 5; {
			case other <= liars && lying.Load():
				return 200 * time.Millisecond
			case other > liars && away:
				return time.Hour
			}
			return 30 * time.Millisecond
		})
		time.Sleep(48 * time.Hour)
		for range tries {
			lying.Store(true)
			if v.rateUnderLoad() < flow.UsualUplink/2 {
				slowed++
			}
			lying.Store(false)
			time.Sleep(time.Hour)
		}
		if slowed > tries/4 {
			t.Errorf("a tenth of the peers lie, and they slowed the node in %d tries of %d", slowed, tries)
		}
	})
}
