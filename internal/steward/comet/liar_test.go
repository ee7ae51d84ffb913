package comet

import (
	"context"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/cometbft/cometbft/blocksync"
	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	cmtsync "github.com/cometbft/cometbft/proto/tendermint/blocksync"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtbits "github.com/cometbft/cometbft/proto/tendermint/libs/bits"
	protomem "github.com/cometbft/cometbft/proto/tendermint/mempool"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// A mouth speaks on all of CometBFT's channels, and hears nothing.
type mouth struct {
	p2p.BaseReactor
	channels []*p2p.ChannelDescriptor
	says     func() []p2p.Envelope
}

func (m *mouth) GetChannels() []*p2p.ChannelDescriptor { return m.channels }

func (m *mouth) AddPeer(to p2p.Peer) {
	for _, e := range m.says() {
		to.TrySend(e)
	}
}

// usurp replaces a steward by one that casts no vote, and tells the others again and again what says returns.
func (q *quartet) usurp(seat int, says func() []p2p.Envelope) {
	e, m := q.engines[seat].Load(), &mouth{says: says}
	m.BaseReactor = *p2p.NewBaseReactor("Mouth", m)
	e.mu.RLock()
	info := e.node.NodeInfo()
	for _, name := range []string{"MEMPOOL", "BLOCKSYNC", "CONSENSUS", "EVIDENCE", "STATESYNC"} {
		r, _ := e.node.Switch().Reactor(name)
		m.channels = append(m.channels, r.GetChannels()...)
	}
	e.mu.RUnlock()
	q.stop[seat]()

	key, settings := p2p.NodeKey{PrivKey: privateKey(e.linkSecret())}, e.settings().P2P
	transport := p2p.NewMultiplexTransport(info, key, p2p.MConnConfig(settings))
	sw := p2p.NewSwitch(settings, transport)
	sw.AddReactor("MOUTH", m)
	sw.SetNodeInfo(info)
	sw.SetNodeKey(&key)
	addr, err := info.NetAddress()
	if err == nil {
		err = transport.Listen(*addr)
	}
	if err == nil {
		err = sw.Start()
	}
	if err != nil {
		q.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var lying sync.WaitGroup
	q.Cleanup(func() { cancel(); lying.Wait(); sw.Stop(); transport.Close() })
	lying.Go(func() {
		for sleep(ctx, 20*time.Millisecond) {
			for i := range q.engines {
				q.engines[i].Load().Handle(e.Identity.Key(), &wire.AskProgress{Link: e.linkKey()})
			}
			for _, peer := range sw.Peers().Copy() {
				m.AddPeer(peer)
			}
		}
	})
}

// The liar does not vote, so all the others must, and one of them has to come back first.
func TestOneStewardsLiesDoNotStopTheLedger(t *testing.T) {
	slow.Test(t)
	hash := proof.Hash{1}
	huge := types.BlockID{Hash: hash[:], PartSetHeader: types.PartSetHeader{Total: math.MaxUint32, Hash: hash[:]}}
	for name, lies := range map[string]func(q *quartet, next int64) []p2p.Envelope{
		"it has far more blocks": func(*quartet, int64) []p2p.Envelope {
			return []p2p.Envelope{{ChannelID: blocksync.BlocksyncChannel, Message: &cmtsync.StatusResponse{Base: 1, Height: 1 << 40}}}
		},
		"it has only far later blocks": func(*quartet, int64) []p2p.Envelope {
			return []p2p.Envelope{{ChannelID: blocksync.BlocksyncChannel, Message: &cmtsync.StatusResponse{Base: 1 << 39, Height: 1 << 40}}}
		},
		"it proposes a huge block": func(q *quartet, next int64) (lies []p2p.Envelope) {
			for round := range int32(4) {
				p := types.NewProposal(next, round, -1, huge).ToProto()
				p.Signature, _ = privateKey(q.net.Stewards[0]).Sign(types.ProposalSignBytes(chainID(q.net.Genesis), p))
				lies = append(lies, p2p.Envelope{ChannelID: consensus.DataChannel, Message: &cmtcons.Proposal{Proposal: *p}})
			}
			return lies
		},
		"it is in the last round": func(_ *quartet, next int64) []p2p.Envelope {
			return []p2p.Envelope{
				{ChannelID: consensus.StateChannel, Message: &cmtcons.NewRoundStep{Height: next, Round: math.MaxInt32, Step: 8, LastCommitRound: math.MaxInt32}},
				{ChannelID: consensus.StateChannel, Message: &cmtcons.HasVote{Height: next, Round: math.MaxInt32, Type: cmtproto.PrevoteType, Index: math.MaxInt32}},
				{ChannelID: consensus.StateChannel, Message: &cmtcons.VoteSetMaj23{Height: next, Type: cmtproto.PrecommitType, BlockID: huge.ToProto()}},
			}
		},
		"it lags, with too few bits": func(*quartet, int64) []p2p.Envelope {
			return []p2p.Envelope{
				{ChannelID: consensus.StateChannel, Message: &cmtcons.NewRoundStep{Height: 2, Step: 8}},
				{ChannelID: consensus.StateChannel, Message: &cmtcons.NewValidBlock{
					Height: 2, IsCommit: true, BlockPartSetHeader: cmtproto.PartSetHeader{Total: 100, Hash: hash[:]}, BlockParts: &cmtbits.BitArray{Bits: 100},
				}},
			}
		},
		"it sends junk, and bundles that are old or too big": func(q *quartet, next int64) []p2p.Envelope {
			liar := q.net.Stewards[0]
			txs := [][]byte{{0xff}, junk(q.net, liar, 0, 100), junk(q.net, liar, next, 1000), junk(q.net, liar, next, maxBundleBytes+1)}
			return []p2p.Envelope{{ChannelID: mempool.MempoolChannel, Message: &protomem.Txs{Txs: txs}}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			q := settle(t)
			q.usurp(0, func() []p2p.Envelope { return lies(q, q.engines[1].Load().Height()+1) })
			q.stop[3]()
			q.start(3, Config{Dir: q.engines[3].Load().Dir})
			for range 3 {
				if q.sync(3, 30*time.Second) != nil {
					t.Fatalf("no block is agreed:%v", q)
				}
			}
		})
	}
}
