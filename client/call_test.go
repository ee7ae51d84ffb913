package client

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/proof"
)

// offline returns a Network whose calls can take turns and time out, and nothing else.
func offline() *Network {
	return &Network{
		config: Config{Genesis: &proof.Genesis{CohortSize: 7, Threshold: 5}},
		reads:  flow.NewLimit(flow.ReadLimit), writes: flow.NewLimit(flow.WriteLimit), setbacks: new(flow.Counters),
		quorum: new(quorum.Client),
	}
}

// keepMoving reports progress on c for a while.
func keepMoving(c *call, d time.Duration) {
	for range d / (time.Second / 4) {
		since := time.Now()
		time.Sleep(time.Second / 4)
		c.progress(since, 1)
	}
}

func TestACallEndsTenSecondsAfterItsBytesStopOrAtItsDeadline(t *testing.T) {
	for timeout, want := range map[time.Duration]time.Duration{0: 70 * time.Second, 3 * time.Second: 3 * time.Second, time.Hour: time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := WithTimeout(t.Context(), timeout)
			defer cancel()
			began, c, moved := time.Now(), offline().newCall(ctx), make(chan bool)
			go func() { keepMoving(c, time.Minute); close(moved) }()
			<-c.ctx.Done()
			if took := time.Since(began); took != want || !errors.Is(c.link.Err(), context.DeadlineExceeded) {
				t.Errorf("with a timeout of %v it ended after %v: %v", timeout, took, c.link.Err())
			}
			<-moved
		})
	}
}

func TestACallWaitsItsTurnForAsLongAsThoseAheadAreMoving(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, began := offline(), time.Now()
		first, second := n.newCall(t.Context()), n.newCall(t.Context())
		if err := first.await(n.writes, 7<<20, nil); err != nil {
			t.Fatal(err)
		}
		go func() { keepMoving(first, time.Minute); first.end(1<<20, nil) }()
		if err := second.await(n.writes, 7<<20, nil); err != nil || time.Since(began) != time.Minute {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
		if <-second.ctx.Done(); time.Since(began) != time.Minute+DefaultTimeout {
			t.Errorf("it then had until %v", time.Since(began))
		}
	})
}

func TestCallsThatQueueForADeadNetworkFailOnTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, began, ended := offline(), time.Now(), make(chan error)
		for range 100 {
			go func() {
				c := n.newCall(t.Context())
				err := c.await(n.writes, 7<<20, nil)
				<-c.ctx.Done()
				c.end(0, ErrRefused)
				ended <- err
			}()
		}
		for range 100 {
			if err := <-ended; err != nil && !errors.Is(err, ErrRefused) || time.Since(began) != DefaultTimeout {
				t.Fatalf("after %v: %v", time.Since(began), err)
			}
		}
	})
}

func TestWritesGiveWayWhileReadsQueueButNeverStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const small = 64 << 10
		n := offline()
		// settle makes many writes in turn, and then returns how many may run at once.
		settle := func() (running int) {
			for range 200 {
				c := n.newCall(t.Context())
				if err := c.await(n.writes, small, nil); err != nil {
					t.Fatal(err)
				}
				c.end(4096, nil)
			}
			for ; ; running++ {
				turn, queued, _ := n.writes.Enter(time.Now(), small, time.Now().Add(time.Hour), func() {})
				defer n.writes.Leave(time.Now(), turn, 0, flow.Unanswered)
				if queued {
					return running
				}
			}
		}
		var last *flow.Turn
		for queued := false; !queued; {
			last, queued, _ = n.reads.Enter(time.Now(), 1, time.Now().Add(time.Hour), func() {})
		}
		time.Sleep(50 * time.Millisecond)
		if running := settle(); running != flow.WriteLimit.Least/small {
			t.Errorf("%d writes may run while a read queues", running)
		}
		n.reads.Leave(time.Now(), last, 0, flow.Unanswered)
		if running := settle(); running != flow.WriteLimit.Light/small {
			t.Errorf("%d writes may run once no read queues", running)
		}
	})
}
