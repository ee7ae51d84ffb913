package upload

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
)

const trip = 50 * time.Millisecond

// A host stands for a member that gives turns. The zero host takes a copy at once.
type host struct {
	turn     wire.Turn
	least    wire.Need // below which its line is full
	dead     bool
	swallows bool // it acknowledges no piece

	has    wire.PieceSet
	sentAt []time.Duration // of each piece
}

// serve has a writer with a fast line send the largest block to seven hosts, and finish. It returns
// how long it took until five had it, or a minute, and for how long the write was said to be making progress.
func serve(t *testing.T, hosts *[7]host) (took, excused time.Duration) {
	began := time.Unix(1e9, 0)
	var link *rpctest.Link
	link = rpctest.NewLink(began, 5*time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		h, reply := &hosts[to.ID[0]], new(wire.Staged)
		var asked wire.TurnRequest
		var brought wire.PieceSet
		switch r := request.(type) {
		case *wire.Draft:
			asked = r.Turn
		case *wire.Gather:
			asked = r.Turn
		case *wire.Supply:
			brought = 1 << r.Index
		case *wire.Deliver:
			brought = wire.FirstPieces(wire.MaxPieces)
		}
		if h.dead || h.swallows && brought != 0 {
			return nil, rpctest.Never
		}
		for range brought.All() {
			h.sentAt = append(h.sentAt, link.Now().Sub(began))
		}
		if h.has |= brought; asked.Need >= h.least {
			reply.Turn = h.turn
		} else {
			reply.Turn = wire.Turn{Full: true, Wait: 2 * time.Second}
		}
		reply.Pieces = h.has
		return reply, trip
	})
	line, bytes := new(Line), make([]byte, proof.MaxBlockBytes)
	line.begin(began.Add(-time.Second))
	line.deliver(began, 100e6, began.Add(-time.Second))
	u := New(link, line, flow.NewPeers(8), &proof.Genesis{CohortSize: 7, Threshold: 5}, new(proof.Bid), &proof.Change{Size: uint32(len(bytes))}, bytes)
	u.Moved = func(since time.Time) { excused += link.Now().Sub(since) }
	u.Restart()
	u.Choose(trip)
	for seat := range hosts {
		u.Ask(proof.Contact{ID: proof.Key{byte(seat)}}, new(wire.Draft), 5*time.Second)
	}
	for range 5 {
		u.Next(link.Now().Add(time.Second))
	}
	u.Start()
	for done := false; !done && took < time.Minute; took = link.Now().Sub(began) {
		u.Next(link.Now().Add(trip))
		done, _ = u.Done()
	}
	if u.Finish(); link.Now().Sub(began) > 2*took+20*time.Second {
		t.Errorf("the upload went on for %v, though it took %v", link.Now().Sub(began), took)
	}
	return took, excused
}

func TestEachMemberIsSentItsPiecesWhenItSays(t *testing.T) {
	var hosts [7]host
	for i := range hosts {
		hosts[i].turn = wire.Turn{Wait: time.Duration(i/5) * wire.LongestWait, Pace: time.Duration(i) * 10 * time.Millisecond}
	}
	if took, _ := serve(t, &hosts); took > 2*trip+wire.MaxPieces*hosts[4].turn.Pace {
		t.Errorf("it took %v", took)
	}
	for seat, h := range hosts {
		if len(h.sentAt) != wire.MaxPieces {
			t.Errorf("seat %d was sent %d pieces", seat, len(h.sentAt))
		}
		for i, at := range h.sentAt {
			if want := trip + h.turn.Wait + time.Duration(i)*h.turn.Pace; at != want {
				t.Errorf("seat %d was sent piece %d after %v, and asked for it after %v", seat, i, at, want)
			}
		}
	}
}

func TestAMemberWithAFullLineIsSentACopyOnlyIfTheWriteNeedsIt(t *testing.T) {
	full := host{least: wire.Needed}
	for dead, want := range []int{0, 1, 2} {
		hosts := [7]host{full, full, 5: {dead: dead > 0}, 6: {dead: dead > 1}}
		took, _ := serve(t, &hosts)
		if sent := len(hosts[0].sentAt) + len(hosts[1].sentAt); sent != want*wire.MaxPieces || took > 5*trip {
			t.Errorf("with %d dead, the two were sent %d pieces, and it took %v", dead, sent, took)
		}
	}
}

func TestLiarsWhoGiveSlowTurnsCannotHoldUpAWriteForAsLongAsAClientWaits(t *testing.T) {
	slow := wire.Turn{Wait: wire.LongestWait, Pace: wire.LongestPace}
	for _, liar := range []host{{turn: slow}, {turn: slow, swallows: true}, {least: wire.Needed + 1}} {
		for honest, most := range map[wire.Need]time.Duration{wire.Spare: 2 * trip, wire.Needed: 8500 * time.Millisecond} {
			if took, _ := serve(t, &[7]host{liar, liar, {least: honest}, {least: honest}}); took > most {
				t.Errorf("it took %v with two of %+v", took, liar)
			}
		}
	}
}

func TestToWaitForATurnIsProgressButNoLiarCanKeepThatUp(t *testing.T) {
	slow := host{turn: wire.Turn{Wait: wire.LongestWait, Pace: wire.LongestPace}}
	if took, excused := serve(t, &[7]host{slow, slow, slow}); took-excused > 2*patience {
		t.Errorf("only %v of %v were excused", excused, took)
	}
	slow.swallows = true
	full, deaf := host{least: wire.Needed + 1}, host{swallows: true}
	for _, liar := range []host{slow, full} {
		if _, excused := serve(t, &[7]host{liar, liar, deaf}); excused > 15*time.Second {
			t.Errorf("two of %+v had %v excused", liar, excused)
		}
	}
}
