package datagram

import (
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const pieceFragments = 58

// burst sends so many pieces at one moment, and returns when the last leaves.
func burst(u *uplink, pieces int) (after time.Duration) {
	start := time.Now()
	var held sync.WaitGroup
	for range pieces {
		held.Add(1)
		if !u.hold(start, netip.Prefix{}, pieceFragments, func(time.Duration) { held.Done() }) {
			u.pass(start, pieceFragments)
			held.Done()
		}
	}
	held.Wait()
	return time.Since(start)
}

// paced is when the last of twenty pieces leaves a narrow link.
const paced = 19*pieceFragments*fragmentTime - routerQueue

func TestRepliesAreHeldLongOnlyOnAnUplinkSeenToBeNarrow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var u uplink
		step := func(what string, want time.Duration) {
			t.Helper()
			if hold := burst(&u, 20); hold != want {
				t.Errorf("%s: held for %v, want %v", what, hold, want)
			}
			time.Sleep(time.Second)
		}
		step("with no evidence", guessHold)
		u.lost(time.Now(), 0)
		step("after a loss on an idle link", guessHold)
		u.lost(time.Now(), overflowQueue)
		step("after an overflow", paced)
		time.Sleep(narrowLife - time.Second)
		u.lost(time.Now(), overflowQueue)
		step("in its next trial", guessHold)

		time.Sleep(trial)
		for range 2 * wideFragments / pieceFragments {
			u.deliver(time.Now(), pieceFragments)
		}
		u.lost(time.Now(), overflowQueue)
		step("after a feigned overflow on a wide link", 0)
	})
}

func TestWhatPassesHeldRepliesPutsThemOffButNotForEver(t *testing.T) {
	for passing, want := range map[int]time.Duration{1: paced + pieceFragments*fragmentTime, 1000: maxHold} {
		synctest.Test(t, func(t *testing.T) {
			u, took := &uplink{narrowAt: time.Now()}, make(chan time.Duration)
			go func() { took <- burst(u, 20) }()
			for range passing {
				time.Sleep(5 * time.Millisecond)
				u.pass(time.Now(), pieceFragments)
			}
			if got := <-took; got != want {
				t.Errorf("behind %d others: held for %v, want %v", passing, got, want)
			}
		})
	}
}

func TestOnlyANarrowUplinkIsEverFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var u uplink
		var sender sync.WaitGroup
		sender.Go(func() { burst(&u, 50) })
		synctest.Wait()
		guessed := u.full(time.Now(), netip.Prefix{})
		u.lost(time.Now(), overflowQueue)
		narrow := u.full(time.Now(), netip.Prefix{})
		sender.Wait()
		if drained := u.full(time.Now(), netip.Prefix{}); guessed || !narrow || drained {
			t.Errorf("full by a guess: %v; when narrow: %v; once drained: %v", guessed, narrow, drained)
		}
	})
}

func TestAFewSitesCannotFillAnUplinkForOthers(t *testing.T) {
	siteOf := func(i int) netip.Prefix { return netip.PrefixFrom(netip.AddrFrom4([4]byte{8, 8, 8, byte(i)}), 32) }
	for sites, want := range map[int]bool{1: false, 9: false, 10: true} {
		synctest.Test(t, func(t *testing.T) {
			u := uplink{narrowAt: time.Now()}
			u.pass(time.Now(), 2*pieceFragments)
			for i := range 50 * sites {
				u.hold(time.Now(), siteOf(i%sites), pieceFragments, func(time.Duration) {})
			}
			if own, other := u.full(time.Now(), siteOf(0)), u.full(time.Now(), siteOf(sites)); !own || other != want {
				t.Errorf("%d sites: full for them: %v; for another: %v", sites, own, other)
			}
			time.Sleep(2 * maxHold)
		})
	}
}

func TestAHeldReplyComesWholeAfterAWordToWait(t *testing.T) {
	const length = 20 * fragmentBytes
	s, server := listen(t, newKeys(), loopback, func(c *Call) {
		c.Bulk = true
		sized(c)
	})
	reader, a := newStranger(t, newKeys(), server), asking(length)
	a.want = append(a.want, paritySpan)
	answers, _ := reader.exchange(a, true)
	a.cookie = answers[0].cookie

	s.uplink.lost(time.Now(), overflowQueue)
	s.uplink.pass(time.Now(), int(patience/fragmentTime))
	answers, _ = reader.exchange(a, false)
	for len(answers) < 22 {
		time.Sleep(time.Millisecond)
		more, _ := reader.exchange(ask{}, false)
		answers = append(answers, more...)
	}
	if answers[0].kind != wait || answers[1].kind != fragment || answers[21].kind != parity {
		t.Fatalf("%d answers, want a wait, 20 fragments and their parity", len(answers))
	}
}
