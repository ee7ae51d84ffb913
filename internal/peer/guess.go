package peer

import (
	"math"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/wire"
)

// guessPatience is how soon a piece that is asked for on a guess must have left. It is about what
// the reader loses by asking a member with more room instead: a long round trip, and the piece's time there.
const guessPatience = 120 * time.Millisecond

// aim turns a guess into a request for a piece of one revision, or returns nil to decline it. It is called on
// arrival, so that the piece is of the revision that this peer's head names, however long it then waits for the uplink.
func (p *Peer) aim(g *wire.Guess) *wire.FetchPiece {
	request := p.member.Aim(g)
	if request == nil {
		request = p.hot.Aim(g)
	}
	if request == nil {
		return nil
	}
	if u := p.uplink(); u.Waiting > 0 && u.Time(u.Waiting+wire.PieceBytes) > guessPatience || p.hot.Declines(g) {
		p.node.Counters().Count(flow.GuessDeclined)
		return nil
	}
	return request
}

func (p *Peer) uplink() wire.Uplink {
	speed, waiting := p.node.Uplink()
	return wire.Uplink{BytesPerSecond: uint32(min(speed, math.MaxUint32)), Waiting: uint32(waiting)}
}
