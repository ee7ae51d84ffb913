package comet

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cometbft/cometbft/types"

	"lanternpost.org/lanternpost/internal/base/slow"
)

// CometBFT logs every part of a block that it is sent, before it looks at it.
func TestOneStewardCannotFillTheLogsOfTheOthers(t *testing.T) {
	slow.Test(t)
	const plenty = 10 * maxBlockBytes
	q := settle(t)
	part, _ := types.NewPartSetFromData(make([]byte, types.BlockPartSizeBytes), types.BlockPartSizeBytes).GetPart(0).ToProto()
	junk := p2p.Envelope{ChannelID: consensus.DataChannel, Message: &cmtcons.BlockPart{Height: 1, Part: *part}}
	q.usurp(0, func() []p2p.Envelope { return slices.Repeat([]p2p.Envelope{junk}, 30) })
	for end := time.Now().Add(8 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		var size int64
		files, _ := filepath.Glob(q.engines[1].Load().settings().Consensus.WalFile() + "*")
		for _, file := range files {
			if info, err := os.Stat(file); err == nil {
				size += info.Size()
			}
		}
		if size > plenty {
			t.Fatalf("the log has %d MiB", size>>20)
		}
	}
	for range 3 {
		if q.sync(3, 30*time.Second) != nil {
			t.Fatalf("no block is agreed:%v", q)
		}
	}
}

func TestARationIsRefusedOnlyAfterAWholeOneInOneRound(t *testing.T) {
	var r rations
	now, in := time.Now(), round{1, 0}
	take := func(from p2p.ID, bytes int, want bool) {
		t.Helper()
		if r.take(from, bytes, now, func() round { return in }) != want {
			t.Fatalf("%s sends %d bytes in round %v: want %v", from, bytes, in, want)
		}
	}
	take("a", rationBytes-1, true)
	in.number++
	take("a", rationBytes, true)
	take("a", 1, false)
	take("b", rationBytes, true)
	in = round{2, 0}
	take("a", rationBytes, true)
	take("a", 1, false)
	now = now.Add(rationLife)
	take("a", 1, true)
}

// Two stewards are away, so a round with a large block stands still. One of the others sends it again and again, as it does whenever its line breaks.
func TestAStewardOnALineThatKeepsBreakingStaysWithinItsRation(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	q := settle(t)
	proposer, block := q.nextBlock()
	from, to := (proposer+1)%4, (proposer+2)%4
	q.stop[(proposer+3)%4]()
	q.propose(proposer, to, block, append(padded(block), bytes.Repeat([]byte{15 << 3, 1}, maxBlockBytes/8)...), false)
	sender, receiver := q.engines[from].Load(), q.engines[to].Load()
	q.await(to, func(*Engine) bool {
		parts := q.roundState(to).ProposalBlockParts
		return parts != nil && parts.BitArray().IsFull()
	})
	reactor, _ := receiver.node.Switch().Reactor("CONSENSUS")
	guard, id := reactor.(*guardedReactor), receiver.nodeID(sender.Identity.Key())
	left := func() int {
		guard.rations.mu.Lock()
		defer guard.rations.mu.Unlock()
		return guard.rations.of[id].left
	}
	before, parts := left(), q.roundState(to).ProposalBlockParts
	// Each stands for a new connection, on which the sender has not yet heard which parts the receiver has.
	for range 8 {
		var peer p2p.Peer
		q.await(to, func(*Engine) bool { peer = receiver.node.Switch().Peers().Get(id); return peer != nil })
		for i := range int(parts.Total()) {
			part, _ := parts.GetPart(i).ToProto()
			guard.Receive(p2p.Envelope{Src: peer, ChannelID: consensus.DataChannel, Message: &cmtcons.BlockPart{Height: block.Header.Height, Part: *part}})
		}
	}
	if spent := before - left(); spent >= maxBlockBytes/4 {
		t.Errorf("sending the block again has cost %d KiB of the ration", spent>>10)
	}
}
