package flow

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

func answer(p *Peers, id byte, times int, took time.Duration) (peer Peer) {
	for range times {
		peer = p.Answered(proof.Key{id}, time.Unix(1, 0), time.Unix(1, 0).Add(took))
	}
	return peer
}

func TestEachPeerIsWaitedForByItsOwnRoundTrip(t *testing.T) {
	const ms = time.Millisecond
	p := NewPeers(16)
	near, far := answer(p, 1, 20, ms), answer(p, 2, 20, 220*ms)
	if a, b := p.Patience(near), p.Patience(far); a > 60*ms || b < 2*220*ms+RetransmitMargin || b > 3*220*ms {
		t.Errorf("patience is %v for the near peer and %v for the far one", a, b)
	}
	answer(p, 3, 1, 5*time.Second)
	if recovered := answer(p, 3, 10, ms); recovered.Smoothed != ms || p.Patience(recovered) > 500*ms {
		t.Errorf("a peer that was first met in a stall has %+v", recovered.RTT)
	}
}

func TestHowFarAwayPeersAreIsKeptBetweenRuns(t *testing.T) {
	before, after := NewPeers(16), NewPeers(16)
	unknown := after.Patience(Peer{})
	answer(before, 1, 300, 10*time.Millisecond)
	after.Anyone.Set(before.Anyone.Get())
	if got := after.Patience(Peer{}); got != before.Patience(Peer{}) || got > unknown/2 || unknown < 220*time.Millisecond {
		t.Errorf("patience for a stranger is %v, and was %v", got, unknown)
	}
}

func TestHedgesAndRetriesAddABoundedShareToTheLoad(t *testing.T) {
	p, now, spent := NewPeers(16), time.Unix(1, 0), 0
	for range 1000 {
		p.Delivered(wire.PieceBytes, time.Millisecond, time.Second)
		if p.Spend(now, Hedged, wire.PieceBytes) == 0 {
			spent++
		}
	}
	if counts := p.Setbacks.Counts(); spent < 200 || spent > 200+firstTokens || counts["hedged"] != uint64(spent) || counts["over_budget"] != uint64(1000-spent) {
		t.Errorf("%d hedges for 1,000 answers, counted as %v", spent, counts)
	}
	if p.Spend(now.Add(time.Second), Hedged, wire.PieceBytes) != 0 {
		t.Error("a caller that gets no answers can never hedge again")
	}
}

func TestHowMuchIsAskedAtOnceFollowsTheRoundTripAndTheLine(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		trip, perPiece time.Duration
		want           int
	}{
		{ms, 0, FlightBytes}, {ms, ms, proof.MaxBlockBytes}, {15 * ms, ms, 4 * FlightBytes}, {50 * ms, ms, FlightBytes}, {ms, 5000 * ms, FlightBytes},
	} {
		p := NewPeers(16)
		if c.perPiece > 0 {
			p.Delivered(wire.PieceBytes, c.trip, c.trip+c.perPiece)
		}
		if got := p.AtOnce(c.trip); got != c.want {
			t.Errorf("%+v: %d", c, got)
		}
	}
}
