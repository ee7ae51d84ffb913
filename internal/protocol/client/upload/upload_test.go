package upload_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/client/upload"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
)

const hop = 50 * time.Millisecond

// A puppet stands for a member. The zero puppet is honest and idle.
type puppet struct {
	dead      bool          // it answers nothing
	deaf      bool          // it answers the draft, and then nothing
	trickles  bool          // it takes a minute to receive a piece
	hasty     bool          // it acknowledges a piece before that has left
	withholds bool          // it gives its fellows nothing
	busy      bool          // it says that it has no uplink to spare for them
	balks     int           // it says so only to this many orders
	boasts    bool          // it says that it has everything, and gives its fellows nothing
	pleads    bool          // it says that its fellows give it nothing
	dawdles   time.Duration // over each piece that it receives
	drops     bool          // it then refuses the piece
	lag       time.Duration // in reporting on an order
	slow      time.Duration // in answering a piece
	queue     time.Duration
	pace      time.Duration
	backlog   uint32

	has      wire.PieceSet
	supplied int
	idleAt   time.Time
}

// play uploads the largest block to seven puppets, over a line that takes perPiece for each piece.
// It returns how many pieces the writer sent, and how long it took, until five said that they had them.
func play(t *testing.T, perPiece time.Duration, cohort *[7]puppet) (int, time.Duration) {
	t.Helper()
	return playPieces(t, wire.MaxPieces, perPiece, cohort)
}

func playPieces(t *testing.T, pieces int, perPiece time.Duration, cohort *[7]puppet, options ...func(*upload.Upload)) (int, time.Duration) {
	t.Helper()
	sent := 0
	var link *rpctest.Link
	var idleAt time.Time
	link = rpctest.NewLink(time.Unix(1e9, 0), 5*time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		p, delay := &cohort[to.ID[0]], hop
		var refused wire.PieceSet
		switch r := request.(type) {
		case *wire.Supply, *wire.Deliver:
			carried := wire.FirstPieces(pieces)
			if r, ok := r.(*wire.Supply); ok {
				carried = 1 << r.Index
			}
			n := carried.Len()
			if idleAt.Before(link.Now()) {
				idleAt = link.Now()
			}
			idleAt, sent, p.supplied = idleAt.Add(perPiece*time.Duration(n)), sent+n, p.supplied+n
			p.has, delay = p.has|carried, delay+idleAt.Sub(link.Now())+p.slow
			if p.hasty {
				delay = time.Millisecond
			}
			if p.trickles {
				delay = time.Minute
			}
			if p.dawdles > 0 {
				p.idleAt = link.Now().Add(max(p.idleAt.Sub(link.Now()), 0) + p.dawdles*time.Duration(n))
				delay = p.idleAt.Sub(link.Now())
			}
			if p.drops {
				return &wire.Failure{Reason: wire.ErrBusy}, delay
			}
		case *wire.Gather:
			for _, stripe := range r.Stripes {
				if source := &cohort[stripe.Member[0]]; source.busy || source.balks > 0 {
					source.balks--
					refused |= stripe.Pieces
				} else if !source.withholds && !source.boasts && !source.deaf && !p.pleads {
					p.has |= source.has & stripe.Pieces
				}
				delay = 2*hop + p.lag
			}
		}
		reply := &wire.Staged{Pieces: p.has, Refused: refused, Pace: p.pace, Queue: p.queue, Backlog: p.backlog}
		if r, ok := request.(*wire.Supply); ok {
			reply.Pieces &= wire.FirstPieces(r.Index + 1) // the later ones are still on the line
		}
		if _, draft := request.(*wire.Draft); p.dead || p.deaf && !draft {
			return nil, rpctest.Never
		} else if p.boasts {
			reply.Pieces = wire.FirstPieces(wire.MaxPieces)
		}
		return reply, delay
	})
	link.Moving = true
	began, bytes := link.Now(), make([]byte, pieces*wire.PieceBytes)
	change := &proof.Change{Size: uint32(len(bytes)), Content: proof.ContentRoot(bytes)}
	u := upload.New(link, new(upload.Line), flow.NewPeers(8), &proof.Genesis{CohortSize: 7, Threshold: 5}, new(proof.Bid), change, bytes)
	for _, set := range options {
		set(u)
	}
	u.Restart()
	for seat := range cohort {
		u.Ask(proof.Contact{ID: proof.Key{byte(seat)}}, new(wire.Draft), 5*time.Second)
	}
	for range 5 {
		u.Next(link.Now().Add(time.Second))
	}
	u.Start()
	// A boaster's word ends the upload, but not the write, which goes on waiting for five who really have the bytes.
	for whole := 0; whole < 5; {
		if _, err := u.Done(); err != nil || link.Err() != nil {
			t.Fatalf("after %v: %v", link.Now().Sub(began), err)
		}
		u.Next(link.Now().Add(hop))
		whole = 0
		for _, p := range cohort {
			if done, _ := u.Done(); done && p.has.Len() == pieces && !p.pleads && !p.deaf && !p.trickles && p.dawdles == 0 {
				whole++
			}
		}
	}
	defer u.Finish()
	return sent, link.Now().Sub(began)
}

func TestASlowWriterSendsEachPieceOnceAndLiarsCostAtMostTheirShare(t *testing.T) {
	const perPiece = 100 * time.Millisecond // about 5 Mbit/s
	for name, c := range map[string]struct {
		liar puppet
		most int
	}{
		"honest":    {puppet{}, 16},
		"dead":      {puppet{dead: true}, 16},
		"deaf":      {puppet{deaf: true}, 22},
		"withholds": {puppet{withholds: true}, 22},
		"busy":      {puppet{busy: true}, 22},
		"trickles":  {puppet{trickles: true}, 22},
		"boasts":    {puppet{boasts: true}, 16},
		"pleads":    {puppet{pleads: true}, 16},
	} {
		cohort := [7]puppet{1: c.liar, 4: c.liar}
		if sent, took := play(t, perPiece, &cohort); sent > c.most || took > 8*time.Second {
			t.Errorf("two are %s: %d pieces were sent, in %v", name, sent, took)
		}
	}
}

// The members report in any order, so it is a while before more have accused a liar than can be lying.
// A liar's share is three pieces at most. They may be sent once more to the other liar, and once to an honest member.
func TestLiarsWhoWithholdCostOnlyOneMoreCopyForTheHonest(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		var cohort [7]puppet
		for i, seat := range random.Perm(7) {
			cohort[seat] = puppet{withholds: i < 2, lag: time.Duration(random.IntN(8)) * hop, slow: time.Duration(random.IntN(4)) * hop}
		}
		sent, _ := play(t, 25*time.Millisecond, &cohort) // about 20 Mbit/s
		honest := 0
		for _, p := range cohort {
			if !p.withholds {
				honest += p.supplied
			}
		}
		if sent > 28 || honest > wire.MaxPieces {
			t.Errorf("%d pieces were sent, and %d of them to honest members: %+v", sent, honest, cohort)
		}
	}
}

func TestAFastWriterSuppliesEveryMemberAndWaitsForNoLiar(t *testing.T) {
	for _, liar := range []puppet{{}, {dead: true}, {deaf: true}, {trickles: true}, {withholds: true}, {boasts: true}, {drops: true}} {
		cohort := [7]puppet{1: liar, 4: liar}
		if sent, took := play(t, 100*time.Microsecond, &cohort); sent > 7*wire.MaxPieces || cohort[0].supplied != wire.MaxPieces || took > 6*hop {
			t.Errorf("with two of %+v, %d pieces were sent in %v, and %d to the first member", liar, sent, took, cohort[0].supplied)
		}
	}
}

func TestLiarsWhoAcknowledgeEarlyCannotMakeASlowLineLookFast(t *testing.T) {
	const perPiece = 25 * time.Millisecond
	for seat := 1; seat < 7; seat++ {
		cohort := [7]puppet{{hasty: true}}
		cohort[seat].hasty = true
		if sent, _ := play(t, perPiece, &cohort); sent > wire.MaxPieces {
			t.Errorf("with liars in seats 0 and %d, %d pieces were sent", seat, sent)
		}
	}
}

func TestAFastWriterMakesUpForMembersWithNoUplinkToSpare(t *testing.T) {
	for _, p := range []puppet{{busy: true}, {withholds: true}} {
		if _, took := play(t, time.Millisecond, &[7]puppet{p, p, p, p, p, p, p}); took > 3*time.Second {
			t.Errorf("with seven of %+v it took %v", p, took)
		}
	}
}

func TestAWriterWithAFullLineHasABusySourceAskedAgainButNotForLong(t *testing.T) {
	const perPiece = 25 * time.Millisecond
	bulk := func(u *upload.Upload) { u.Bulk = true }
	if sent, _ := playPieces(t, wire.MaxPieces, perPiece, &[7]puppet{{balks: 12}, {balks: 12}, {balks: 12}}, bulk); sent > wire.MaxPieces {
		t.Errorf("%d pieces were sent", sent)
	}
	if _, took := playPieces(t, wire.MaxPieces, perPiece, &[7]puppet{{busy: true}, {busy: true}}, bulk); took > 3*time.Second {
		t.Errorf("two liars who plead busy made it take %v", took)
	}
}

func TestASlowMemberIsNoSourceAndOneThatIsBehindTakesPartOnlyIfItIsNeeded(t *testing.T) {
	cohort := [7]puppet{0: {pace: time.Second}, 1: {backlog: 100}}
	if play(t, 100*time.Millisecond, &cohort); cohort[0].supplied > 0 || cohort[0].has.Len() < wire.MaxPieces || cohort[1].has != 0 {
		t.Errorf("the slow member and the one that is behind: %+v", cohort[:2])
	}
	cohort = [7]puppet{1: {backlog: 100}, 2: {dead: true}, 3: {boasts: true}}
	play(t, time.Millisecond, &cohort) // which ends only if it has taken part
}

func TestLiarsWhoTrickleInTurnDelayASinglePieceOnlyOnce(t *testing.T) {
	for first := range 7 {
		for second := range first {
			var cohort [7]puppet
			cohort[first].trickles, cohort[second].trickles = true, true
			if sent, took := playPieces(t, 1, time.Millisecond, &cohort); sent > 3 || took > 7*time.Second {
				t.Errorf("with liars in seats %d and %d, the piece was sent %d times, in %v", first, second, sent, took)
			}
		}
	}
}

// A liar that pleads is sent every piece. The honest members then wait for those that the other withholds, which are last in its line.
func TestALiarThatPleadsCannotTakeItsTimeOverEveryPiece(t *testing.T) {
	for _, dawdles := range []time.Duration{900 * time.Millisecond, 1900 * time.Millisecond} {
		for _, other := range []puppet{{withholds: true}, {withholds: true, pleads: true}} {
			for seat := 1; seat < 7; seat++ {
				cohort := [7]puppet{{pleads: true, dawdles: dawdles}}
				cohort[seat] = other
				if _, took := play(t, time.Millisecond, &cohort); took > 8500*time.Millisecond {
					t.Errorf("it took %v with a liar that dawdles for %v, and %+v in seat %d", took, dawdles, other, seat)
				}
			}
		}
	}
}

// Each liar stays just within some limit, or lets it pass. The honest members may look busier, so that the liars are chosen first.
func TestNoTwoLiarsHoldUpAnUploadForAsLongAsAClientWaits(t *testing.T) {
	slow.EvenIfShort(t)
	liars := []puppet{{deaf: true}, {trickles: true}, {withholds: true}, {boasts: true}}
	for _, d := range []time.Duration{1900, 2900, 4900, 5900, 8000} {
		d *= time.Millisecond
		liars = append(liars, puppet{dawdles: d}, puppet{dawdles: d, withholds: true}, puppet{dawdles: d, drops: true})
	}
	for _, pieces := range []int{1, 2, 3, 4, wire.MaxPieces} {
		for _, honest := range []puppet{{}, {queue: 100 * time.Millisecond}} {
			for _, a := range liars {
				for _, b := range liars {
					cohort := [7]puppet{a, b, honest, honest, honest, honest, honest}
					if _, took := playPieces(t, pieces, time.Millisecond, &cohort); took > 8500*time.Millisecond {
						t.Errorf("%d pieces took %v with liars %+v and %+v", pieces, took, a, b)
					}
				}
			}
		}
	}
}
