package upload

import (
	"cmp"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/gather"
	"lanternpost.org/lanternpost/internal/wire"
)

// This file sends each member its copy when that member says. Only it knows what all writers are sending it. See [flow.Downlink].

// A member whose line is full is asked again after a quarter of the wait that it names, and no sooner than askAgain.
const askAgain = patience / 10

// A turn is what a member has said about when to send it a copy.
type turn struct {
	wire.Turn
	given  bool
	asking wire.Need // in a request that is unanswered
	asked  wire.Need // in the last that was refused
	at     time.Time // when the next piece is due if it is given, and otherwise the next request
	end    time.Time // of one that is given
}

// request returns a request for a turn, and notes that it is being made.
func (u *Upload) request(m *member, need wire.Need) wire.TurnRequest {
	m.turn.asking = need
	return wire.TurnRequest{Need: need, Trip: u.peers.RoundTrip(m.ID).Least}
}

// needsTurn reports whether the rest of a member's copy must wait for a turn. A single piece adds too little to be worth one.
func (u *Upload) needsTurn(m *member) bool {
	return u.direct && !m.turn.given && u.all.Len() > 1 && u.unsent(m) != 0
}

func (u *Upload) unsent(m *member) wire.PieceSet { return u.all &^ (m.has | m.supplying) }

// takeTurn notes a member's answer to a request for a turn.
func (u *Upload) takeTurn(m *member, asked wire.Need, t wire.Turn) {
	if asked == wire.NoNeed || m.turn.given {
		return
	}
	if m.turn = (turn{Turn: t, given: !t.Full, asked: asked, at: u.Now().Add(t.Wait)}); t.Full {
		m.turn.at = u.Now().Add(max(t.Wait/4, askAgain))
	} else {
		m.turn.end = m.turn.at.Add(t.Pace * time.Duration(u.unsent(m).Len()))
	}
}

// missTurn notes that a request for a turn has had no answer. Other members are then pressed first.
func (u *Upload) missTurn(m *member, asked wire.Need) {
	if asked != wire.NoNeed && !m.turn.given {
		m.turn = turn{Turn: wire.Turn{Wait: wire.LongestWait}, asked: asked, at: u.Now().Add(askAgain)}
	}
}

// useTurns sends the pieces whose time has come, and asks for the turns that are lacking. It returns when to call it again, or zero.
func (u *Upload) useTurns() (wake time.Time) {
	var without []*member
	for _, m := range u.members {
		switch {
		case !u.direct || m.state < willing:
		case u.needsTurn(m):
			m.state, without = willing, append(without, m)
		default:
			m.state, wake = taking, gather.Sooner(wake, u.supplyDue(m))
		}
	}
	// A member with a full line is pressed only if the write needs it.
	needed := u.wanted() - u.count(func(m *member) bool {
		return m.state == taking || m.state == drafted && (u.lookAt.IsZero() || u.Now().Before(u.heardBy))
	})
	slices.SortStableFunc(without, func(a, b *member) int { return cmp.Compare(a.turn.Wait, b.turn.Wait) })
	for i, m := range without {
		need := wire.Spare
		if i < needed && !u.saved {
			need = wire.Needed
		}
		switch {
		case m.turn.asking != wire.NoNeed:
		case need > m.turn.asked || !u.Now().Before(m.turn.at):
			u.send(m, &wire.Gather{Ref: u.ref, Turn: u.request(m, need)}, 2*patience)
		default:
			if wake = gather.Sooner(wake, m.turn.at); u.Now().Before(u.heardBy) {
				wake = gather.Sooner(wake, u.heardBy)
			}
		}
	}
	return wake
}

// supplyDue sends a member what its turn allows by now. It returns when the next piece is due, or zero.
func (u *Upload) supplyDue(m *member) time.Time {
	t := &m.turn
	for index := range u.unsent(m).All() {
		if u.Now().Before(t.at) {
			return t.at
		}
		if t.Pace == 0 && u.unsent(m) == u.all {
			u.deliver(m)
			break
		}
		u.supply(m, index)
		t.at = t.at.Add(t.Pace)
	}
	return time.Time{}
}

// waitsForTurns reports whether the write is in line at members that it needs. One that has given a turn can make it wait
// only until that ends. To be refused one counts only if more members say so than can be lying.
func (u *Upload) waitsForTurns() bool {
	return u.count(func(m *member) bool { return m.state == taking && u.unsent(m) == 0 }) < u.genesis.Threshold &&
		(u.lastTurnEnds().After(u.Now()) || u.count(func(m *member) bool { return m.state == willing && m.turn.Full }) > u.genesis.Faults())
}

// lastTurnEnds returns the latest end of the turns that have been given, or zero.
func (u *Upload) lastTurnEnds() (end time.Time) {
	for _, m := range u.members {
		if m.state == taking && m.turn.end.After(end) {
			end = m.turn.end
		}
	}
	return end
}
