package datagram

import (
	"testing"
	"time"
)

const pieceFragments = 58

// burst queues twenty pieces at one moment, and returns how long the last is held.
func burst(u *uplink, now time.Time) (hold time.Duration) {
	for range 20 {
		_, hold = u.queue(now, pieceFragments)
	}
	return hold
}

func TestRepliesAreHeldLongOnlyOnAnUplinkSeenToBeNarrow(t *testing.T) {
	const inFull = 19*pieceFragments*fragmentTime - routerQueue
	var u uplink
	now := time.Unix(1e9, 0)
	step := func(what string, want time.Duration) {
		t.Helper()
		now = now.Add(2 * time.Second)
		if hold := burst(&u, now); hold != want {
			t.Errorf("%s: held for %v, want %v", what, hold, want)
		}
	}
	step("with no evidence", guessHold)
	u.lost(now, 0)
	step("after a loss on an idle link", guessHold)
	u.lost(now, overflowQueue)
	step("after an overflow", inFull)
	now = now.Add(evidenceLife)
	step("long after it", guessHold)

	for range 2 * wideFragments / pieceFragments {
		u.deliver(now, pieceFragments)
	}
	u.lost(now, overflowQueue)
	step("after a feigned overflow on a wide link", 0)
}

func TestHeldRepliesLeaveAtTheLinksPaceAndNotTooLate(t *testing.T) {
	now := time.Unix(1e9, 0)
	u := uplink{narrowAt: now}
	if hold, want := burst(&u, now), 19*pieceFragments*fragmentTime-routerQueue; hold != want {
		t.Errorf("held for %v, want %v", hold, want)
	}
	for range 100 {
		if hold := burst(&u, now); hold > maxHold {
			t.Fatalf("held for %v", hold)
		}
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
	s.uplink.queue(time.Now(), int(patience/fragmentTime))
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
