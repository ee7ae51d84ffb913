package steward_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"lanternpost.org/lanternpost/internal/base/slow"
	peerd "lanternpost.org/lanternpost/internal/peer"
	"lanternpost.org/lanternpost/internal/protocol/common/council"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// One peer runs, which is too few for a cohort, so nothing else makes an epoch. The stewards stop as soon as the decision may be reported as done.
func TestAPeerGivesAwayBackupsFromBeforeAnOperatorsDecision(t *testing.T) {
	slow.Test(t)
	byInviter := (*network).cancel
	byVote := func(n *network, id proof.Hash) {
		for _, d := range n.stewards[:3] {
			_, err := council.Vote(rpc.NewLink(n.Context(), n.client), n.verifier, d.identity, &record.Vote{Motion: record.Motion{Action: record.CancelInvitation, Subject: id}})
			n.must(err)
		}
	}
	for name, c := range map[string]struct {
		cancel   func(*network, proof.Hash)
		restored int
	}{
		"all are restored":                    {byInviter, 4},
		"the only one that is not is excused": {byInviter, 3},
		"the stewards had voted":              {byVote, 4},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t)
			first, owner := n.stewards[0], proof.NewSecret()
			n.start(n.stewards...)
			n.runOnePeer(t.TempDir())
			restore := n.backUpAll(n.stewards)
			token := record.Invite(n.genesis.Network, n.inviter, proof.NewSecret(), record.Offer{For: record.ForCollections, Uses: 1})
			c.cancel(n, token.Hash(n.genesis.Network))
			n.awaitWitnesses()
			n.stopAll()
			if restore(n.stewards[:c.restored]...); c.restored < len(n.stewards) {
				n.doWithout(n.stewards[c.restored])
			}
			log := first.transcribe()
			n.launchUntilAHeartbeat(first) // so that the outcome does not depend on how soon the peer dials
			n.launch(n.stewards[1:c.restored]...)
			n.eventually("say what is wrong", func() error {
				if n.submit(first, owner, &record.Register{Admission: token.Admit(owner.Key())}) == nil {
					t.Fatal("the cancelled invitation has admitted a collection")
				}
				return log.has("older than an epoch that others hold")
			})
		})
	}
}

// As above, nothing else makes an epoch.
func TestAPeerGivesAwayBackupsFromBeforeTheLevelRose(t *testing.T) {
	slow.Test(t)
	n, dir := newNetwork(t, func(g *proof.Genesis) { g.Rules = int(record.Level5) }), t.TempDir()
	first := n.stewards[0]
	n.start(n.stewards...)
	n.runOnePeer(dir)
	restore := n.backUpAll(n.stewards)
	before := n.status(first).Epoch
	for _, d := range n.stewards[:3] {
		n.eventually("vote", func() error {
			_, err := council.Vote(rpc.NewLink(n.Context(), n.client), n.verifier, d.identity, &record.Vote{Motion: record.Motion{Action: record.RaiseLevel, Level: record.Level6}})
			return err
		})
	}
	n.eventually("lodge an epoch of the new level", func() error {
		v := proof.NewVerifier(n.genesis, 1)
		if _, err := home.OpenWitness(dir, v); err != nil || v.HighestEpoch() <= before {
			return errors.Join(err, errors.New("the peer has none"))
		}
		return nil
	})
	n.stopAll()
	restore(n.stewards...)
	log := first.transcribe()
	n.launchUntilAHeartbeat(first)
	n.launch(n.stewards[1:]...)
	n.eventually("say what is wrong", func() error { return log.has("older than an epoch that others hold") })
}

func (n *network) launchUntilAHeartbeat(d *daemon) {
	heard := make(chan struct{})
	hear := sync.OnceFunc(func() { close(heard) })
	d.config.WrapHandler = func(h rpc.Handler) rpc.Handler {
		return rpc.HandlerFunc(func(from proof.Key, request wire.Message) wire.Message {
			if rpc.Is[*wire.Heartbeat](request) {
				defer hear()
			}
			return h.Handle(from, request)
		})
	}
	n.launch(d)
	<-heard
}

func TestCancellationsDoNotHurryARaiseOfTheLevel(t *testing.T) {
	slow.Test(t)
	n := newNetwork(t, func(g *proof.Genesis) { g.Rules = int(record.Level5) })
	first := n.stewards[0]
	n.start(n.stewards...)
	n.runOnePeer(t.TempDir())
	before := n.status(first).Epoch
	raise := record.Motion{Action: record.RaiseLevel, Level: record.Level6, Through: before + 3}
	for _, d := range n.stewards[:3] {
		n.eventually("vote", func() error {
			_, err := council.Vote(rpc.NewLink(n.Context(), n.client), n.verifier, d.identity, &record.Vote{Motion: raise})
			return err
		})
	}
	for i, d := range n.stewards {
		n.commit(d, n.inviter, &record.Cancel{Invitation: proof.Hash{byte(i)}})
	}
	n.cancel(proof.Hash{9})
	// Meanwhile each steward has many chances to make an epoch.
	if err := council.AwaitWitnesses(rpc.NewLink(n.Context(), n.client), n.verifier); !errors.Is(err, council.ErrUnwitnessed) {
		t.Errorf("with no epoch, the wait for witnesses gives: %v", err)
	}
	for _, d := range n.stewards {
		if epoch := n.status(d).Epoch; epoch != before {
			t.Fatalf("the level is to rise at epoch %d, and a cancellation has taken the ledger from %d to %d", raise.Through, before, epoch)
		}
	}
}

// cancel returns once a quorum shows the cancellation.
func (n *network) cancel(invitation proof.Hash) {
	n.Helper()
	n.eventually("cancel", func() error {
		_, _, err := council.Cancel(rpc.NewLink(n.Context(), n.client), n.verifier, n.inviter, invitation)
		return err
	})
}

func (n *network) awaitWitnesses() {
	n.Helper()
	n.eventually("lodge the decision", func() error { return council.AwaitWitnesses(rpc.NewLink(n.Context(), n.client), n.verifier) })
}

// The one peer gets no answers while the council grows to five, so only the lodging can tell it. The newcomer stays off afterwards.
func TestFoundersThatAreRestoredAfterAChangeOfCouncilBeginNoSecondHistory(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	n, dir := newNetwork(t), t.TempDir()
	founders := slices.Clone(n.stewards)
	var ignored atomic.Pointer[proof.Key]
	for _, d := range founders {
		d.config.WrapHandler = func(h rpc.Handler) rpc.Handler {
			return rpc.HandlerFunc(func(from proof.Key, request wire.Message) wire.Message {
				if id := ignored.Load(); id != nil && from == *id {
					return wire.Fail(wire.ErrBusy)
				}
				return h.Handle(from, request)
			})
		}
	}
	n.start(founders...)
	_, stop := n.runPeerUntil(dir, n.genesis)
	n.awaitAPeer()
	restore := n.backUpAll(founders)
	ignored.Store(&insist[*wire.Peers](n, n.client, founders[0], new(wire.ListPeers)).Peers[0].ID)
	newcomer := n.newSteward()
	n.launch(newcomer)
	insist[*wire.Waiting](n, n.client, newcomer, new(wire.AskWaiting))
	for _, d := range founders[:3] {
		motion := record.Motion{Action: record.Nominate, Stewards: append(slices.Clone(n.genesis.Stewards), newcomer.Steward)}
		_, err := council.Vote(rpc.NewLink(n.Context(), n.client), n.verifier, d.identity, &record.Vote{Motion: motion})
		n.must(err)
	}
	n.awaitWitnesses()
	stop()
	n.stopAll()

	restore(founders...)
	ignored.Store(nil)
	n.launch(founders...)
	token, owner := n.newInvitation(), proof.NewSecret()
	n.waitForPeers(token, founders...)
	n.runPeer(dir, n.genesis)
	for _, d := range founders {
		n.eventually("learn of the change", func() error {
			if n.submit(d, owner, &record.Register{Admission: token.Admit(owner.Key())}) == nil {
				t.Fatal("the founders have begun a second history")
			}
			if progress, err := call[*wire.Waiting](n.client, d, new(wire.AskWaiting)); err != nil || !slices.Contains(progress.Missing, newcomer.ID) {
				return fmt.Errorf("it says %+v: %v", progress, err)
			}
			return nil
		})
	}
}

func TestAPeerConfirmsALodgedEpochOnlyOnceItHasSavedIt(t *testing.T) {
	slow.Test(t)
	n, dir := newNetwork(t), t.TempDir()
	first, obstacle := n.stewards[0], filepath.Join(dir, "witnessed")
	n.start(n.stewards...)
	p := n.runOnePeer(dir)
	n.must(os.Mkdir(obstacle, 0o700))
	request := &wire.ShowCouncil{Witnessed: wire.Witnessed{n.stamp(n.join(first, 1)[0], first, proof.Hash{1}).Anchor.Epoch}}
	link := rpc.NewLink(n.Context(), n.newNode(first.identity))
	lodge := func() error {
		_, err := rpc.Call[*wire.Done](link, p.Genesis().Seeds[0], request, patience)
		return err
	}
	if lodge() == nil {
		t.Error("the peer has confirmed an epoch that it cannot save")
	}
	n.must(os.Remove(obstacle))
	n.eventually("lodge the epoch", lodge)
	restarted := proof.NewVerifier(n.genesis, 64)
	if _, err := home.OpenWitness(dir, restarted); err != nil || restarted.HighestEpoch() < request.Witnessed[0].Number {
		t.Errorf("the peer has saved epoch %d, and confirmed %d: %v", restarted.HighestEpoch(), request.Witnessed[0].Number, err)
	}
}

func (n *network) runOnePeer(dir string) *peerd.Peer {
	defer n.awaitAPeer()
	return n.runPeer(dir, n.genesis)
}

func (n *network) awaitAPeer() {
	n.eventually("admit the peer", func() error {
		if n.status(n.stewards[0]).Peers[record.Live] == 0 {
			return errors.New("none is live")
		}
		return nil
	})
}
