package steward_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"lanternpost.org/lanternpost/internal/base/slow"
	peerd "lanternpost.org/lanternpost/internal/peer"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// register enters a new collection, which takes an epoch, and returns its owner.
func (n *network) register(via *daemon) proof.Key {
	owner := proof.NewSecret()
	token := record.Invite(n.genesis.Network, n.inviter, proof.NewSecret(), record.Offer{For: record.ForCollections, Uses: 1})
	n.commit(via, owner, &record.Register{Admission: token.Admit(owner.Key())})
	return owner.Key()
}

// backUpAll restarts the stewards for a backup, and returns what puts the backups in the place of their folders.
func (n *network) backUpAll(stewards []*daemon) (restore func(...*daemon)) {
	n.stopAll()
	backups := make(map[*daemon]string)
	for _, d := range stewards {
		backups[d] = n.backUp(d)
	}
	n.start(stewards...)
	return func(some ...*daemon) {
		for _, d := range some {
			d.stop()
			d.config.Dir = backups[d]
		}
	}
}

// growToSeven adds three stewards to the four founders, and returns those.
func (n *network) growToSeven() []*daemon {
	next := append(slices.Clone(n.genesis.Stewards), n.newSteward().Steward, n.newSteward().Steward, n.newSteward().Steward)
	n.launch(n.stewards[4:]...)
	for _, d := range n.stewards[4:] {
		insist[*wire.Waiting](n, n.client, d, new(wire.AskWaiting))
	}
	n.must(n.handOver(next, n.stewards[:3]...))
	for _, d := range n.stewards[4:] {
		n.status(d)
	}
	return n.stewards[4:]
}

// runPeer runs a real peer until the test ends.
func (n *network) runPeer(dir string, g *proof.Genesis) *peerd.Peer {
	p, _ := n.runPeerUntil(dir, g)
	return p
}

func (n *network) runPeerUntil(dir string, g *proof.Genesis) (p *peerd.Peer, stop func()) {
	n.needPeers()
	p, err := peerd.Open(peerd.Config{Dir: dir, Genesis: g, Listen: []string{"/ip4/127.0.0.1/tcp/0"}, Invitation: n.token.String()})
	n.must(err)
	ctx, cancel := context.WithCancel(n.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = p.Run(ctx) })
	stop = func() { cancel(); running.Wait() }
	n.Cleanup(stop)
	return p, stop
}

// pass has two blocks made, and no epoch.
func (n *network) pass(d *daemon, serial uint64) {
	tx := record.SignSerial(n.genesis.Network, d.identity, serial, &record.Vote{Motion: record.Motion{Action: record.AddInviter}, Withdraw: true})
	n.eventually("make a block", func() error {
		if _, err := call[*wire.Done](n.client, d, &wire.Submit{Tx: *tx, Wait: true}); !errors.Is(err, wire.ErrMissing) {
			return err
		}
		return nil
	})
}

func (n *network) awaitWait(d *daemon, want wire.Wait) {
	n.Helper()
	n.eventually("say what is wrong", func() error {
		if waiting, err := call[*wire.Waiting](n.client, d, new(wire.AskWaiting)); err != nil || waiting.Wait != want {
			return errors.Join(err, fmt.Errorf("it says %+v", waiting))
		}
		return nil
	})
}

func TestBackupsFromBeforeAChangeOfCouncilLearnOfItFromTheOtherStewards(t *testing.T) {
	slow.Test(t)
	n := newNetwork(t)
	founders := slices.Clone(n.stewards)
	n.start(founders...)
	restore := n.backUpAll(founders)
	owner := n.register(n.growToSeven()[0])

	restore(founders...)
	n.start(founders...)
	n.eventually("show the collection", func() error {
		_, err := call[*wire.Collections](n.client, founders[0], &wire.FetchCollection{Owner: owner})
		if errors.Is(err, wire.ErrUnregistered) {
			t.Fatal("a second history has begun")
		}
		return err
	})
}

// Nobody who knows of the change runs while the backups do, so they go on. Then one peer returns.
func TestASecondHistoryStopsWhenAPeerShowsTheLaterCouncil(t *testing.T) {
	slow.Test(t)
	n := newNetwork(t)
	founders := slices.Clone(n.stewards)
	n.start(founders...)
	restore := n.backUpAll(founders)
	newcomers := n.growToSeven()
	owner := n.register(newcomers[0])
	n.stopAll()
	restore(founders...)
	n.start(founders...)
	for _, d := range founders {
		n.register(d)
	}

	current := *n.genesis
	current.Successions = n.verifier.Successions()
	n.runPeer(t.TempDir(), &current)
	for _, d := range founders {
		n.awaitWait(d, wire.WaitForked)
		if _, err := call[*wire.Ledger](n.client, d, new(wire.AskLedger)); err == nil {
			t.Fatal("a steward answers from a second history")
		}
	}

	for _, d := range founders { // as they advise
		d.stop()
		d.config.Dir, d.config.Genesis = t.TempDir(), &current
		n.must(home.SetIdentity(d.config.Dir, d.identity))
	}
	n.needsPeers.Store(false) // the true history has admitted none
	n.start(n.stewards...)
	insist[*wire.Collections](n, n.client, founders[0], &wire.FetchCollection{Owner: owner})
}

func TestAStewardKeepsItsLedgerWhenACheckpointContradictsIt(t *testing.T) {
	slow.Test(t)
	n := newNetwork(t)
	n.checkpointOften()
	n.start(n.stewards...)
	restore, intact, others := n.backUpAll(n.stewards), n.stewards[0], n.stewards[1:]
	insist[*wire.Collections](n, n.client, intact, &wire.FetchCollection{Owner: n.register(intact)})
	n.stopAll()
	restore(others...)
	n.doWithout(intact)
	n.start(others...)
	for range 20 {
		n.register(others[0])
	}

	n.launch(intact)
	n.awaitWait(intact, wire.WaitContradicted)
	if _, err := os.Stat(filepath.Join(intact.config.Dir, "consensus", "replaced")); err == nil {
		t.Error("its ledger has been replaced")
	}
}

func TestAPeersHomeAndDashboardFollowTheCouncil(t *testing.T) {
	slow.Test(t)
	n := newNetwork(t)
	n.start(n.stewards...)
	dir := t.TempDir()
	dashboard := n.dial(n.runPeer(dir, n.genesis).Genesis())
	owner := n.register(n.replaceFounders(4)[0])
	n.eventually("the dashboard's reader finds the stewards", func() error {
		_, err := dashboard.Writers(context.Background(), owner)
		return err
	})
	n.eventually("the home's genesis has the changes", func() error {
		if g, err := home.Genesis(dir); err != nil || len(g.Successions) < 4 {
			return errors.Join(err, errors.New("it lacks some"))
		}
		return nil
	})
}

// secondHistories has the log between checkpoints for secondHistoryWithMoreBlocks, in which a block counts as 16 KiB.
var secondHistories = map[string]int{"with a checkpoint": 100 * 16 << 10, "without": 0}

// secondHistoryWithMoreBlocks returns seven running stewards, and the owner of a collection that only the true history has.
// The four founders have a history with more blocks, which has not come to the epoch at which the council changed.
func secondHistoryWithMoreBlocks(t *testing.T, checkpointBytes int) (n *network, founders []*daemon, owner proof.Key) {
	n = newNetwork(t)
	founders = slices.Clone(n.stewards)
	n.start(founders...)
	restore := n.backUpAll(founders)
	owner = n.register(founders[0])
	newcomers := n.growToSeven()
	n.stopAll()
	restore(founders...)
	n.outrun(founders, newcomers, checkpointBytes)
	return n, founders, owner
}

// outrun has restored founders agree on many blocks, and then starts the newcomers.
func (n *network) outrun(founders, newcomers []*daemon, checkpointBytes int) {
	for _, d := range founders {
		d.config.CheckpointBytes = checkpointBytes
	}
	n.start(founders...)
	for i := range uint64(60) {
		n.pass(founders[0], i+1)
	}
	n.launch(newcomers...)
	for _, d := range newcomers {
		n.awaitWait(d, wire.WaitContradicted)
	}
}

// The newcomers never stop, and the founders are cut off from them until they have a second history.
func TestStewardsThatKeepRunningReportASecondHistory(t *testing.T) {
	slow.Test(t)
	n := newNetwork(t)
	founders := slices.Clone(n.stewards)
	n.start(founders...)
	restore := n.backUpAll(founders)
	n.register(founders[0])
	newcomers := n.growToSeven()
	n.register(newcomers[0])
	restore(founders...)
	var mended atomic.Bool
	for _, d := range founders {
		d.config.WrapHandler = func(h rpc.Handler) rpc.Handler {
			return rpc.HandlerFunc(func(from proof.Key, request wire.Message) wire.Message {
				if !mended.Load() && slices.ContainsFunc(newcomers, func(d *daemon) bool { return d.ID == from }) {
					return wire.Fail(wire.ErrBusy)
				}
				return h.Handle(from, request)
			})
		}
	}
	n.start(founders...)
	for i := range uint64(10) {
		n.pass(founders[0], i+1)
	}
	mended.Store(true)
	for _, d := range newcomers {
		n.awaitWait(d, wire.WaitContradicted)
	}
}

// giveUpHistory stops a steward, and leaves it only its key.
func (n *network) giveUpHistory(d *daemon) {
	d.stop()
	d.config.Dir, d.config.CheckpointBytes = n.TempDir(), 0
	n.must(home.SetIdentity(d.config.Dir, d.identity))
}

func TestIntactStewardsOutlastASecondHistoryWithMoreBlocksAndFewerEpochs(t *testing.T) {
	slow.Test(t)
	for name, checkpointBytes := range secondHistories {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, founders, owner := secondHistoryWithMoreBlocks(t, checkpointBytes)
			for _, d := range founders {
				n.giveUpHistory(d)
			}
			n.start(founders...)
			insist[*wire.Collections](n, n.client, founders[0], &wire.FetchCollection{Owner: owner})
		})
	}
}

// Each founder starts from its key alone while those after it still run with the second history.
func TestFoundersThatAreWipedOneAtATimeTakeTheTrueHistory(t *testing.T) {
	slow.Test(t)
	for name, checkpointBytes := range secondHistories {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, founders, owner := secondHistoryWithMoreBlocks(t, checkpointBytes)
			for _, d := range founders {
				n.giveUpHistory(d)
				n.launchUntilItHasBlocks(d)
			}
			for _, d := range founders {
				insist[*wire.Collections](n, n.client, d, &wire.FetchCollection{Owner: owner})
			}
		})
	}
}

func (n *network) launchUntilItHasBlocks(d *daemon) {
	metrics := prometheus.NewRegistry()
	d.config.Metrics = metrics
	n.launch(d)
	n.eventually("fetch blocks", func() error {
		families, err := metrics.Gather()
		for _, f := range families {
			if f.GetName() == "lanternpost_steward_block" && f.GetMetric()[0].GetGauge().GetValue() > 0 {
				return nil
			}
		}
		return errors.Join(err, errors.New("it has none"))
	})
}
