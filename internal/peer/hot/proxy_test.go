package hot_test

import (
	"errors"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// busiest is the network of the lab's scenario of that name.
var busiest = plan{cohortMbit: 20, otherMbit: 20, peers: 53, size: 4096, routeless: true, seed: 1}

// throng is a crowd of so many readers a second.
func (w *town) throng(perSecond float64, lasts time.Duration) []*visit {
	return w.crowd(perSecond*float64(w.size)/(7*w.cohortMbit*1e6/8), lasts)
}

func wantAllFresh(t *testing.T, visits []*visit) {
	t.Helper()
	if all := latencies(visits, 0, time.Hour); all[len(all)-1] == time.Hour {
		t.Error("a read failed, or was unconfirmed or stale")
	}
}

func TestAThrongIsServedThroughProxiesThoughItsBlockIsWrittenAllTheTime(t *testing.T) {
	slow.Test(t)
	inTown(t, busiest, func(w *town) {
		const formed, measured = 500 * time.Millisecond, 500 * time.Millisecond
		w.keepWriting(100 * time.Millisecond)
		var sent [7]int64
		tally := func(sign int64) {
			for seat, member := range w.members {
				sent[seat] += sign * w.houses[member.ID].sent.Load()
			}
		}
		w.calls.Go(func() {
			for w.caches() == 0 && !w.over.Load() {
				time.Sleep(time.Millisecond)
			}
			time.Sleep(formed / 2)
			tally(-1)
			time.Sleep(measured)
			tally(1)
		})
		visits := w.throng(2700, formed+measured+formed/2)
		wantAllFresh(t, visits)
		t.Logf("p99 is %v, and %v once the throng has formed", p99(latencies(visits, 0, time.Hour)), p99(latencies(visits, formed, time.Hour)))
		// Which proxy a reader draws is left to chance. A fourth round trip at each write would delay about half of the readers.
		if took := latencies(visits, formed, time.Hour); took[len(took)*95/100] > 200*time.Millisecond {
			t.Errorf("a twentieth of the reads take %v or more once the throng has formed", took[len(took)*95/100])
		}
		w.over.Store(true)
		w.calls.Wait()
		// To answer the readers itself, each would have to send over three times what its line carries.
		for seat, bytes := range sent {
			share := float64(bytes) * 8 / measured.Seconds() / (w.cohortMbit * 1e6)
			if t.Logf("member %d spent %.2f of its line", seat, share); share > 0.5 {
				t.Error("that is too much")
			}
		}
	})
}

func TestProxiesThatReplayOrDieCostAThrongOnlyTime(t *testing.T) {
	slow.Test(t)
	inTown(t, busiest, func(w *town) {
		w.spoil(1500 * time.Millisecond)
		w.keepWriting(200 * time.Millisecond)
		if wantAllFresh(t, w.throng(1200, 1500*time.Millisecond)); w.caches() == 0 {
			t.Error("nobody was a proxy")
		}
	})
}

func TestReadersWhomTheMembersCanAnswerAreSentToNoProxy(t *testing.T) {
	slow.Test(t)
	inTown(t, busiest, func(w *town) {
		if wantAllFresh(t, w.throng(150, 2*time.Second)); w.caches() > 0 {
			t.Errorf("%d peers were proxies", w.caches())
		}
	})
}

func TestOnlyManyReadersOfASmallBlockMakeAThrongAndOnlyForAWhile(t *testing.T) {
	inTown(t, busiest, func(w *town) {
		member := w.houses[w.members[0].ID]
		ask := func(reader int, takesProxies bool) *wire.Head {
			q := &wire.Query{Block: w.ref().Block, WithProof: true, MaxBytes: wire.PieceBytes, TakesCaches: true, TakesProxies: takesProxies}
			return member.Query(proof.Key{byte(reader)}, q, w.member).(*wire.Head)
		}
		for range 1000 {
			if len(ask(0, true).Advice.Proxies) > 0 {
				t.Fatal("one busy client was sent to proxies")
			}
		}
		for reader := range 200 {
			ask(reader, true)
		}
		if head := ask(0, true); len(head.Advice.Proxies) == 0 || head.Copy != nil {
			t.Error("one of a throng was sent the block, or named no proxy")
		}
		if head := ask(0, false); len(head.Advice.Proxies) > 0 || !head.Copy.HasBytes() {
			t.Error("a reader that takes no proxies was not served")
		}
		if head := member.Query(proof.Key{}, &wire.Query{Block: w.ref().Block, WithProof: true}, w.member).(*wire.Head); head.Copy == nil {
			t.Error("a reader that takes no caches got no proof, and would count the member as a liar")
		}
		if time.Sleep(2 * time.Second); len(ask(0, true).Advice.Proxies) > 0 {
			t.Error("proxies are named after the throng has gone")
		}
	})
}

func TestARushedGuideNamesProxiesOnlyUntilTheMembersCanTell(t *testing.T) {
	inTown(t, busiest, func(w *town) {
		diverted := func(reader int) bool {
			located := w.handle(w.houses[w.others[0].ID], proof.Key{byte(reader)}, &wire.Locate{Block: w.ref().Block, ToRead: true, TakesProxies: true})
			return len(located.(*wire.Located).Advice.Proxies) > 0
		}
		rush := func() (last bool) {
			for reader := range 50 {
				last = diverted(reader)
			}
			return last
		}
		for range 100 {
			if diverted(0) {
				t.Fatal("one busy client was sent to proxies")
			}
		}
		if !rush() {
			t.Error("a rush was sent to the members")
		}
		if time.Sleep(time.Second); rush() {
			t.Error("the guide names proxies, though the members see no throng")
		}
	})
}

// So no stranger can turn the whole network on one cohort.
func TestOnlyAFewPeersAreProxiesForABlock(t *testing.T) {
	inTown(t, busiest, func(w *town) {
		proxies := 0
		for _, peer := range w.Peers(100, 0) {
			if err := w.ask(proof.Contact{}, peer, &wire.ProxyRead{Block: w.ref().Block}); err == nil {
				proxies++
			} else if !errors.Is(err, wire.ErrForbidden) {
				t.Error(err)
			}
		}
		if proxies != 24 {
			t.Errorf("%d peers were", proxies)
		}
	})
}
