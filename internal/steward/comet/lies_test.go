package comet

import (
	"context"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/cometbft/cometbft/blocksync"
	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/evidence"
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

// lie calls f again and again with a steward's node, until the test ends.
func (q *quartet) lie(seat int, f func(*running)) {
	e := q.engines[seat].Load()
	ctx, cancel := context.WithCancel(context.Background())
	var lying sync.WaitGroup
	q.Cleanup(func() { cancel(); lying.Wait() })
	lying.Go(func() {
		for sleep(ctx, 2*time.Millisecond) {
			e.mu.RLock()
			node := e.node
			e.mu.RUnlock()
			if node != nil {
				f(node)
			}
		}
	})
}

// twoVotes returns different prevotes by one steward. The round should be one that is never reached.
func (q *quartet) twoVotes(n *running, height int64, round int32) (votes [2]*types.Vote) {
	key := privateKey(n.engine.Identity)
	index, _ := n.rounds.GetRoundState().Validators.GetByAddress(key.PubKey().Address())
	for i, hash := range []proof.Hash{{1}, {2}} {
		votes[i] = &types.Vote{
			Type: cmtproto.PrevoteType, Height: height, Round: round, ValidatorAddress: key.PubKey().Address(), ValidatorIndex: index,
			Timestamp: q.net.Now.Std().UTC(), BlockID: types.BlockID{Hash: hash[:], PartSetHeader: types.PartSetHeader{Total: 1, Hash: hash[:]}},
		}
		votes[i].Signature, _ = key.Sign(types.VoteSignBytes(chainID(q.net.Genesis), votes[i].ToProto()))
	}
	return votes
}

// voteTwice sends the others two such votes at the present height.
func (q *quartet) voteTwice(n *running) {
	for _, vote := range q.twoVotes(n, n.rounds.GetRoundState().Height, 100) {
		n.Switch().TryBroadcast(p2p.Envelope{ChannelID: consensus.VoteChannel, Message: &cmtcons.Vote{Vote: vote.ToProto()}})
	}
}

// One steward shows two of the others, and not the third, evidence against itself that is about to expire.
func TestOneStewardCannotHaltAnotherWithOldEvidence(t *testing.T) {
	slow.Test(t)
	q := newQuartet(t, 0)
	for seat := range q.engines {
		if err := q.sync(seat, time.Minute); err != nil {
			t.Fatal(err)
		}
	}
	q.lie(0, q.voteTwice)
	q.lie(0, func(n *running) {
		rs := n.rounds.GetRoundState()
		if rs.ProposalBlock == nil || rs.Step > cstypes.RoundStepPrevoteWait { // so that it is just too late for this block
			return
		}
		votes := q.twoVotes(n, rs.Height-2, 101)
		old, _ := types.NewDuplicateVoteEvidence(votes[0], votes[1], n.BlockStore().LoadBlockMeta(rs.Height-2).Header.Time, rs.Validators)
		encoded, _ := types.EvidenceToProto(old)
		if n.EvidencePool().AddEvidence(old) != nil {
			return
		}
		for _, to := range q.net.Stewards[1:3] {
			if peer := n.Switch().Peers().Get(n.engine.nodeID(to.Key())); peer != nil {
				peer.TrySend(p2p.Envelope{ChannelID: evidence.EvidenceChannel, Message: &cmtproto.EvidenceList{Evidence: []cmtproto.Evidence{*encoded}}})
			}
		}
	})
	for i := 0; i < 10 && !t.Failed(); i++ {
		time.Sleep(1500 * time.Millisecond) // evidence lasts a second
		if err := q.sync(1, time.Minute); err != nil {
			t.Fatal(err)
		}
	}
}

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

// nextBlock stops the steward whose turn it is to propose, and returns its seat and a block that it could have made.
func (q *quartet) nextBlock() (int, *cmtproto.Block) {
	proposer := q.roundState(0).Validators.Proposer
	seat := q.net.Genesis.Stewards.Seat(proof.Key(proposer.PubKey.Bytes()))
	d := q.engines[seat].Load().disk
	s, err := d.states().Load()
	if err != nil {
		q.Fatal(err)
	}
	block, err := s.MakeBlock(s.LastBlockHeight+1, nil, d.blocks().LoadSeenCommit(s.LastBlockHeight), nil, proposer.Address)
	if err != nil {
		q.Fatal(err)
	}
	q.stop[seat]()
	encoded, _ := block.ToProto()
	return seat, encoded
}

// propose shows a steward a block in the given bytes, with the proposer's votes for those if it is to vote.
func (q *quartet) propose(from, to int, block *cmtproto.Block, encoded []byte, votes bool) {
	key, chain, rounds := privateKey(q.net.Stewards[from]), chainID(q.net.Genesis), q.engines[to].Load().node.rounds
	header, _ := types.HeaderFromProto(&block.Header)
	parts := types.NewPartSetFromData(encoded, types.BlockPartSizeBytes)
	id := types.BlockID{Hash: header.Hash(), PartSetHeader: parts.Header()}
	proposal := types.NewProposal(header.Height, 0, -1, id)
	proposal.Signature, _ = key.Sign(types.ProposalSignBytes(chain, proposal.ToProto()))
	_ = rounds.SetProposalAndBlock(proposal, nil, parts, "liar") // they are only queued
	for _, kind := range []cmtproto.SignedMsgType{cmtproto.PrevoteType, cmtproto.PrecommitType} {
		vote := &types.Vote{Type: kind, Height: header.Height, BlockID: id, Timestamp: header.Time.Add(time.Second), ValidatorAddress: key.PubKey().Address()}
		vote.ValidatorIndex, _ = rounds.GetRoundState().Validators.GetByAddress(vote.ValidatorAddress)
		vote.Signature, _ = key.Sign(types.VoteSignBytes(chain, vote.ToProto()))
		if votes {
			_, _ = rounds.AddVote(vote, "liar")
		}
	}
}

// padded returns a block with a field that nobody reads, and that its hash does not cover.
func padded(block *cmtproto.Block) []byte {
	encoded, _ := block.Marshal()
	return append(encoded, 15<<3, 1)
}

// The proposer has a block decided by two others. It shows the third other bytes with the same hash, and never votes again.
func TestAProposerCannotHaltAStewardWithATwinOfItsBlock(t *testing.T) {
	slow.Test(t)
	for name, twin := range map[string]func(*cmtproto.Block) []byte{
		"padded": padded,
		"with another round in its commit": func(block *cmtproto.Block) []byte {
			block.LastCommit.Round++
			encoded, _ := block.Marshal()
			return encoded
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			q := settle(t)
			liar, block := q.nextBlock()
			victim := (liar + 1) % 4
			encoded, _ := block.Marshal()
			q.propose(liar, victim, block, twin(block), false)
			q.propose(liar, (liar+2)%4, block, encoded, true)
			q.propose(liar, (liar+3)%4, block, encoded, true)
			if q.sync(victim, 30*time.Second) != nil {
				t.Errorf("no block is agreed:%v", q)
			}
		})
	}
}

// Whoever fetches an old block encodes it anew, and checks the votes against those bytes.
func TestAProposerCannotHaveABlockDecidedThatNobodyCanFetch(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	q := settle(t)
	away, block := q.nextBlock()
	for i := 1; i < 4; i++ {
		q.propose(away, (away+i)%4, block, padded(block), true)
	}
	for range 3 {
		if q.sync((away+1)%4, time.Minute) != nil {
			t.Fatalf("no block is agreed:%v", q)
		}
	}
	q.start(away, Config{Dir: q.engines[away].Load().Dir})
	if q.sync(away, 30*time.Second) != nil {
		t.Errorf("one that was away does not catch up:%v", q)
	}
}
