package comet

import (
	"errors"
	"sync"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cometbft/cometbft/types"
)

// CometBFT logs each proposal, part of a block and vote before it looks at it, and the log is trimmed only
// when a block is decided. So each steward has a ration of those for a round, and what this one has already is neither logged nor counted.
const (
	// One round may bring a proposed block and then another that was decided, and each of them twice.
	rationBytes = 4*maxBlockBytes + 1<<20
	// A round can last for days, so a ration is also renewed after rationLife.
	rationLife = time.Minute
	// logEntryBytes is about what the log adds to a message.
	logEntryBytes = 128
)

var errOverRation = errors.New("it has sent far more than one round needs")

type round struct {
	height int64
	number int32
}

type ration struct {
	left   int
	round  round
	issued time.Time
}

// rations are those of the stewards that have connected.
type rations struct {
	mu sync.Mutex
	of map[p2p.ID]ration
}

// take reports whether a steward may send so many more bytes. A ration that is used up is renewed
// if it dates from another round, so a steward is refused only after a whole one within a round.
func (r *rations) take(from p2p.ID, bytes int, now time.Time, current func() round) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	has := r.of[from]
	if has.left < bytes {
		in := current()
		if in == has.round && now.Sub(has.issued) < rationLife {
			return false
		}
		has = ration{rationBytes, in, now}
	}
	if r.of == nil {
		r.of = make(map[p2p.ID]ration)
	}
	has.left -= bytes
	r.of[from] = has
	return true
}

// Receive hangs up on a steward that is over its ration. That makes it send again whatever is still needed.
func (r *guardedReactor) Receive(e p2p.Envelope) {
	if m, ok := e.Message.(*cmtcons.BlockPart); ok && !r.WaitSync() && r.hasPart(m) {
		if sender, ok := e.Src.Get(types.PeerStateKey).(*consensus.PeerState); ok {
			sender.SetHasProposalBlockPart(m.Height, m.Round, int(m.Part.Index))
		}
		return
	}
	logged := (e.ChannelID == consensus.DataChannel || e.ChannelID == consensus.VoteChannel) && !r.WaitSync()
	if m, sized := e.Message.(interface{ Size() int }); logged && sized && !r.rations.take(e.Src.ID(), m.Size()+logEntryBytes, time.Now(), r.round) {
		r.Switch.StopPeerForError(e.Src, errOverRation)
		return
	}
	r.Reactor.Receive(e)
}

// hasPart reports whether CometBFT would pass over a part of a block, since it has one in that place.
// An honest steward sends the round's whole block again on each new connection.
func (r *guardedReactor) hasPart(m *cmtcons.BlockPart) bool {
	rs := r.rounds.GetRoundState()
	return m.Height == rs.Height && m.Round == rs.Round && m.Part.Index < rs.ProposalBlockParts.Total() && rs.ProposalBlockParts.GetPart(int(m.Part.Index)) != nil
}

func (r *guardedReactor) round() round {
	rs := r.rounds.GetRoundState()
	return round{rs.Height, rs.Round}
}
