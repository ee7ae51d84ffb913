package comet

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/evidence"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	protomem "github.com/cometbft/cometbft/proto/tendermint/mempool"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/types"

	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/proof"
)

const (
	maxBlockBytes = 4 << 20
	// maxMempoolBundles is more than CheckTx ever lets in.
	maxMempoolBundles = 4 * proof.MaxSigners

	// votingPower is each steward's. With a power of one, CometBFT's median of
	// three clocks rounds down to the slowest, which may be a liar's.
	votingPower = 10
)

// A running node is CometBFT itself.
type running struct {
	*node.Node
	engine *Engine
	rounds *consensus.State
	signer *signer
}

// replay gives app the blocks that it has not seen, and returns a node that has yet to be started.
// The node calls fail if consensus halts later. Overtaken says that stewards who vote have shown blocks beyond those on the disk.
func (e *Engine) replay(ctx context.Context, d *disk, app *application, fail func(error), overtaken bool) (_ *running, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = app.judgeReplay(cause, overtaken)
		}
	}()
	settings, signer := e.settings(), &signer{FilePV: d.signer, engine: e, fail: d.fail, syncDir: durable.SyncDir}
	var n *node.Node
	log := logger{e.Log, fail, func() { e.screenProposal(signer.rounds) }, func() {
		e.setPatience(settings.Consensus, e.mayHear(n, signer.rounds.Validators.GetProposer()))
	}}
	n, err = node.NewNodeWithContext(ctx, settings, signer, &p2p.NodeKey{PrivKey: privateKey(e.linkSecret())},
		proxy.NewConnSyncLocalClientCreator(app),
		func() (*types.GenesisDoc, error) { return genesisDoc(e.Verifier.Genesis()), nil },
		d.provide, node.DefaultMetricsProvider(settings.Instrumentation), log,
		node.CustomReactors(map[string]p2p.Reactor{"EVIDENCE": newEvidenceSink()}), d.guard, func(n *node.Node) { e.fetchWarily(n, fail) })
	if err != nil {
		return nil, fmt.Errorf("open consensus: %w", err)
	}
	env, err := n.ConfigureRPC() // the only way to the votes; it opens no port
	if err != nil {
		return nil, fmt.Errorf("open consensus: %w", err)
	}
	signer.rounds = env.ConsensusState.(*consensus.State)
	d.rounds, d.logPath = signer.rounds, settings.Consensus.WalFile()
	return &running{n, e, signer.rounds, signer}, nil
}

// An evidenceSink takes the place of CometBFT's gossip of evidence, and drops whatever it is sent.
// No block could carry that, and a liar can make any amount of it for the others to check and keep.
type evidenceSink struct{ p2p.BaseReactor }

func newEvidenceSink() *evidenceSink {
	sink := new(evidenceSink)
	sink.BaseReactor = *p2p.NewBaseReactor("Evidence", sink)
	return sink
}

func (*evidenceSink) GetChannels() []*p2p.ChannelDescriptor {
	return new(evidence.Reactor).GetChannels()
}

func (n *running) stop() {
	ignoreHangUps()
	defer ignoreHangUps() // it may have been opening its log just then
	if n.Stop() == nil {
		n.Wait()
	}
}

// offer puts a bundle in the mempool, unless it is there already or is no longer wanted.
func (n *running) offer(bundle []byte) { _ = n.Mempool().CheckTx(bundle, nil, mempool.TxInfo{}) }

// broadcast sends a bundle to the other stewards, whether or not they have had it.
func (n *running) broadcast(bundle []byte) {
	n.Switch().TryBroadcast(p2p.Envelope{ChannelID: mempool.MempoolChannel, Message: &protomem.Txs{Txs: [][]byte{bundle}}})
}

func (c *Config) settings() *config.Config {
	s := config.DefaultConfig().SetRoot(c.Dir)
	s.Moniker = c.Identity.Key().Short()
	s.FilterPeers = true
	s.RPC.ListenAddress = ""
	s.TxIndex.Indexer = "null"
	s.Storage.DiscardABCIResponses = true

	s.P2P.ListenAddress = "tcp://" + c.Listen
	s.P2P.AddrBook = "data/addresses.json"
	s.P2P.PexReactor, s.P2P.AddrBookStrict, s.P2P.AllowDuplicateIP = false, false, true
	s.P2P.MaxNumInboundPeers = maxIncoming
	s.P2P.FlushThrottleTimeout = time.Millisecond
	s.P2P.MaxPacketMsgPayloadSize = 16 << 10
	s.P2P.SendRate, s.P2P.RecvRate = 0, 0 // CometBFT's limiter goes by the wall clock, and stalls if that is set back

	s.Mempool.Size, s.Mempool.MaxTxBytes = maxMempoolBundles, maxBundleBytes+envelopeBytes

	propose := c.proposeTimeout()
	s.Consensus.CreateEmptyBlocks = false
	s.Consensus.TimeoutPropose, s.Consensus.TimeoutPrevote, s.Consensus.TimeoutPrecommit = propose, propose/4, propose/4
	c.setPatience(s.Consensus, true)
	s.Consensus.TimeoutCommit, s.Consensus.SkipTimeoutCommit = propose/25, true
	// Gossip polls, so this trades idle CPU for the time that a block takes.
	s.Consensus.PeerGossipSleepDuration = c.pace(50, 20*time.Millisecond, 100*time.Millisecond)
	// Block times are running times, which have nothing to do with what the wall clock shows.
	s.Consensus.BlockTimeTolerance = 0
	return s
}

// setPatience sets how much longer each round waits than the last. CometBFT reads that anew in each round.
//
// The first round is brisk, to get past a dead proposer. If it fails for slow disks instead, later rounds must
// grow patient fast: every block starts over. But patience is lost on a round whose proposer is not connected.
func (c *Config) setPatience(s *config.ConsensusConfig, patient bool) {
	var step time.Duration
	if patient {
		step = 2 * c.proposeTimeout()
	}
	s.TimeoutProposeDelta, s.TimeoutPrevoteDelta, s.TimeoutPrecommitDelta = 4*step, step, step
}

// mayHear reports whether a proposer is this steward, or is connected to it.
func (e *Engine) mayHear(n *node.Node, proposer *types.Validator) bool {
	id := proof.Key(proposer.PubKey.Bytes())
	return id == e.Identity.Key() || n.Switch().Peers().Has(e.nodeID(id))
}

// roundBegins is what CometBFT logs, under its lock, once it knows a round's proposer and before it sets the round's first timer.
const roundBegins = "entering propose step"

// consensusFailed begins what CometBFT logs when it halts.
const consensusFailed = "CONSENSUS FAILURE"

// genesisDoc derives CometBFT's genesis from ours.
func genesisDoc(g *proof.Genesis) *types.GenesisDoc {
	params := types.DefaultConsensusParams()
	params.Block.MaxBytes = maxBlockBytes
	// We punish nobody, so no block may carry evidence. Whether it is valid depends on what a steward has kept,
	// and a liar could make honest ones differ on a block. CometBFT keeps headers for as long as evidence may cite them.
	params.Evidence = types.EvidenceParams{MaxAgeNumBlocks: 1, MaxAgeDuration: time.Second, MaxBytes: 0}
	doc := &types.GenesisDoc{
		// The first block's time. Not g.Created, for which a slow clock would wait.
		GenesisTime:     time.Unix(1, 0).UTC(),
		ChainID:         chainID(g),
		ConsensusParams: params,
	}
	for _, s := range g.Stewards {
		doc.Validators = append(doc.Validators, types.GenesisValidator{PubKey: publicKey(s.ID), Power: votingPower})
	}
	return doc
}

func chainID(g *proof.Genesis) string { return g.Network.String()[:types.MaxChainIDLen] }

// colleagues returns the other stewards of the newest council that we know.
func (c *Config) colleagues() proof.Council {
	return slices.DeleteFunc(slices.Clone(c.Verifier.Council()), func(s proof.Steward) bool { return s.ID == c.Identity.Key() })
}

// hangUp drops the connection to a steward, if there is one.
func (n *running) hangUp(steward proof.Key) {
	if peer := n.Switch().Peers().Get(n.engine.nodeID(steward)); peer != nil {
		n.Switch().StopPeerGracefully(peer)
	}
}

// A logger passes on CometBFT's complaints. Most are routine, such as a lost
// connection; but a halt of consensus is reported in no other way, and nor is the arrival of a proposal or the start of a round.
type logger struct {
	log      *slog.Logger
	fail     func(error)
	proposed func()
	begun    func()
}

func (l logger) Warn(msg string, kv ...any) { l.log.Debug(msg, kv...) }
func (l logger) With(kv ...any) cmtlog.Logger {
	return logger{l.log.With(kv...), l.fail, l.proposed, l.begun}
}

func (l logger) Debug(msg string, _ ...any) {
	if msg == roundBegins {
		l.begun()
	}
}

func (l logger) Info(msg string, _ ...any) {
	if msg == proposalArrived {
		l.proposed()
	}
}

func (l logger) Error(msg string, kv ...any) {
	if strings.HasPrefix(msg, consensusFailed) || slices.ContainsFunc(kv, isLogFailure) {
		l.fail(fmt.Errorf("%w: %v", errHalted, kv))
	}
	l.log.Debug(msg, kv...)
}

// isLogFailure reports whether a value is the system's error for CometBFT's log. CometBFT carries
// on after one, but never writes to that log again, and so never votes again.
func isLogFailure(value any) bool {
	err, _ := value.(error)
	failed, ok := errors.AsType[*fs.PathError](err)
	return ok && strings.Contains(failed.Path, "cs.wal")
}

// dropSilent hangs up on the stewards that have missed two polls and sent nothing between. After a partition,
// TCP can take as long again to retry, and the old connection would keep out a new one meanwhile.
// It returns, for the next call, the bytes received from each that missed this poll.
func (n *running) dropSilent(answered []report, before map[proof.Key]int64) map[proof.Key]int64 {
	silent := make(map[proof.Key]int64)
	for _, s := range n.engine.colleagues() {
		peer := n.Switch().Peers().Get(n.engine.nodeID(s.ID))
		if peer == nil || slices.ContainsFunc(answered, func(r report) bool { return r.from.ID == s.ID }) {
			continue
		}
		received := peer.Status().RecvMonitor.Bytes
		if last, missed := before[s.ID]; missed && last == received {
			n.hangUp(s.ID)
		} else {
			silent[s.ID] = received
		}
	}
	return silent
}
