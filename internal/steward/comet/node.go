package comet

import (
	"context"
	stded25519 "crypto/ed25519"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/types"

	"lanternpost.org/lanternpost/proof"
)

const (
	maxBlockBytes = 4 << 20

	// votingPower is each steward's. With a power of one, CometBFT's median of
	// three clocks rounds down to the slowest, which may be a liar's.
	votingPower = 10
)

// A running node is CometBFT itself.
type running struct {
	*node.Node
	config Config
	rounds *consensus.State
}

// startNode replays the blocks that app has not seen, and joins consensus.
// It calls fail if consensus halts later.
func startNode(ctx context.Context, c Config, d *disk, app abci.Application, fail func(error)) (*running, error) {
	settings := c.settings()
	n, err := node.NewNodeWithContext(ctx, settings, d.signer, &p2p.NodeKey{PrivKey: privateKey(c.Identity)},
		proxy.NewConnSyncLocalClientCreator(app),
		func() (*types.GenesisDoc, error) { return genesisDoc(c.Verifier.Genesis()), nil },
		d.provide, node.DefaultMetricsProvider(settings.Instrumentation), logger{c.Log, fail})
	if err != nil {
		return nil, fmt.Errorf("open consensus: %w", err)
	}
	env, err := n.ConfigureRPC() // the only way to the votes; it opens no port
	if err == nil {
		err = n.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("start consensus on %s: %w", c.Listen, err)
	}
	return &running{n, c, env.ConsensusState.(*consensus.State)}, nil
}

func (n *running) stop() {
	if n.Stop() == nil {
		n.Wait()
	}
}

func (n *running) offer(bundle []byte) error {
	return n.Mempool().CheckTx(bundle, nil, mempool.TxInfo{})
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
	s.P2P.FlushThrottleTimeout = time.Millisecond
	s.P2P.MaxPacketMsgPayloadSize = 16 << 10
	s.P2P.SendRate, s.P2P.RecvRate = 100<<20, 100<<20

	s.Mempool.Recheck = false // a check does not depend on the state
	s.Mempool.Size, s.Mempool.MaxTxsBytes, s.Mempool.MaxTxBytes = maxMempoolBundles, 64<<20, 2*maxBundleBytes

	propose := c.proposeTimeout()
	s.Consensus.CreateEmptyBlocks = false
	// The first round is brisk, to get past a dead proposer. If it fails for slow
	// disks instead, later rounds must grow patient fast: every block starts over.
	s.Consensus.TimeoutPropose, s.Consensus.TimeoutProposeDelta = propose, 8*propose
	s.Consensus.TimeoutPrevote, s.Consensus.TimeoutPrevoteDelta = propose/4, 2*propose
	s.Consensus.TimeoutPrecommit, s.Consensus.TimeoutPrecommitDelta = propose/4, 2*propose
	s.Consensus.TimeoutCommit, s.Consensus.SkipTimeoutCommit = propose/25, true
	// Gossip polls, so this trades idle CPU for the time that a block takes.
	s.Consensus.PeerGossipSleepDuration = c.pace(50, 20*time.Millisecond, 100*time.Millisecond)
	// One steward's slow clock must not make it reject what the others agreed.
	s.Consensus.BlockTimeTolerance = 0
	return s
}

// genesisDoc derives CometBFT's genesis from ours.
func genesisDoc(g *proof.Genesis) *types.GenesisDoc {
	params := types.DefaultConsensusParams()
	params.Block.MaxBytes = maxBlockBytes
	// CometBFT keeps headers for as long as evidence may cite them. We punish nobody.
	params.Evidence = types.EvidenceParams{MaxAgeNumBlocks: 1, MaxAgeDuration: time.Second, MaxBytes: 64 << 10}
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

func privateKey(s proof.Secret) ed25519.PrivKey {
	seed := s.Seed()
	return ed25519.PrivKey(stded25519.NewKeyFromSeed(seed[:]))
}

func publicKey(k proof.Key) ed25519.PubKey { return k[:] }
func nodeID(k proof.Key) p2p.ID            { return p2p.PubKeyToID(publicKey(k)) }

// colleagues returns the other stewards of the newest council that we know.
func (c *Config) colleagues() proof.Council {
	return slices.DeleteFunc(slices.Clone(c.Verifier.Council()), func(s proof.Steward) bool { return s.ID == c.Identity.Key() })
}

// keepConnected dials the other stewards until ctx is done. CometBFT's own
// dialer waits up to 3 s at first, and later backs off for hours.
func (n *running) keepConnected(ctx context.Context) {
	interval := n.config.proposeTimeout()
	for {
		for _, s := range n.config.colleagues() {
			if !n.Switch().Peers().Has(nodeID(s.ID)) {
				go n.dial(ctx, s)
			}
		}
		if !sleep(ctx, interval+rand.N(interval)) {
			return
		}
	}
}

func (n *running) dial(ctx context.Context, s proof.Steward) {
	// Two that dial each other at once may each keep the connection that the other drops.
	if s.ID.Compare(n.config.Identity.Key()) < 0 && !sleep(ctx, n.config.proposeTimeout()/4) {
		return
	}
	addr, err := p2p.NewNetAddressString(p2p.IDAddressString(nodeID(s.ID), s.Consensus))
	if err == nil {
		err = n.Switch().DialPeerWithAddress(addr)
	}
	if err != nil {
		n.config.Log.Debug("dial a steward", "steward", s.ID.Short(), "err", err)
	}
}

// hangUp drops the connection to a steward, if there is one.
func (n *running) hangUp(steward proof.Key) {
	if peer := n.Switch().Peers().Get(nodeID(steward)); peer != nil {
		n.Switch().StopPeerGracefully(peer)
	}
}

// A logger passes on CometBFT's complaints. Most are routine, such as a lost
// connection; but a halt of consensus is reported in no other way.
type logger struct {
	log  *slog.Logger
	fail func(error)
}

func (logger) Debug(string, ...any)           {}
func (logger) Info(string, ...any)            {}
func (l logger) Warn(msg string, kv ...any)   { l.log.Debug(msg, kv...) }
func (l logger) With(kv ...any) cmtlog.Logger { return logger{l.log.With(kv...), l.fail} }

func (l logger) Error(msg string, kv ...any) {
	if strings.HasPrefix(msg, "CONSENSUS FAILURE") {
		l.fail(fmt.Errorf("consensus halted: %v", kv))
	}
	l.log.Debug(msg, kv...)
}

// dropSilent hangs up on the stewards that have missed two polls and sent nothing between. After a partition,
// TCP can take as long again to retry, and the old connection would keep out a new one meanwhile.
// It returns, for the next call, the bytes received from each that missed this poll.
func (n *running) dropSilent(answered []report, before map[proof.Key]int64) map[proof.Key]int64 {
	silent := make(map[proof.Key]int64)
	for _, s := range n.config.colleagues() {
		peer := n.Switch().Peers().Get(nodeID(s.ID))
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
