package steward_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/protocol/common/council"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

func (n *network) newInvitation() *record.Token {
	return record.Invite(n.genesis.Network, n.inviter, proof.NewSecret(), record.Offer{For: record.ForCollections, Uses: 1})
}

// waitForPeers checks that stewards come to wait for the peers, and still admit nobody twenty heartbeats later.
func (n *network) waitForPeers(token *record.Token, stewards ...*daemon) {
	n.Helper()
	owner := proof.NewSecret()
	waiting := func() error {
		if n.submit(stewards[0], owner, &record.Register{Admission: token.Admit(owner.Key())}) == nil {
			n.Fatal("a collection has been admitted")
		}
		for _, d := range stewards {
			if said, err := call[*wire.Waiting](n.client, d, new(wire.AskWaiting)); err != nil || said.Wait != wire.WaitForPeers {
				return fmt.Errorf("a steward says %+v: %v", said, err)
			}
		}
		return nil
	}
	n.eventually("wait for the peers", waiting)
	time.Sleep(20 * n.genesis.Timing.Heartbeat.Std())
	n.must(waiting())
}

func (n *network) testify(from rpc.Caller, to ...*daemon) {
	for _, d := range to {
		insist[*wire.Waiting](n, n.client, d, new(wire.AskWaiting)) // until it serves, it is busy and hears nothing
		n.eventually("send a heartbeat", func() error {
			if _, err := call[*wire.Lease](from, d, new(wire.Heartbeat)); err != nil && !errors.Is(err, wire.ErrBusy) {
				return err
			}
			return nil
		})
	}
}

// There is no peer to give the backups away.
func TestACancelledInvitationStaysCancelledWhenStewardsAreRestored(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for name, restored := range map[string]int{"all are restored": 4, "the only one that is not is excused": 3} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			first, token := n.stewards[0], n.newInvitation()
			n.start(n.stewards...)
			n.register(first)
			restore := n.backUpAll(n.stewards)
			n.commit(first, n.inviter, &record.Cancel{Invitation: token.Hash(n.genesis.Network)})
			n.stopAll()
			if restore(n.stewards[:restored]...); restored < len(n.stewards) {
				n.doWithout(n.stewards[restored])
			}
			n.needPeers()
			n.launch(n.stewards[:restored]...)
			n.waitForPeers(token, n.stewards[:restored]...)
		})
	}
}

func TestRestoredFoundersThatHearFromNobodyBeginNoSecondHistory(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	n := newNetwork(t)
	founders := slices.Clone(n.stewards)
	n.start(founders...)
	restore := n.backUpAll(founders)
	n.register(n.growToSeven()[0])
	n.stopAll()
	restore(founders...)
	n.needPeers()
	n.launch(founders...)
	n.waitForPeers(n.newInvitation(), founders...)
}

func TestAfterAColdStartTheStewardsWaitForHalfOfThePeersAndForNoStranger(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	n := newNetwork(t)
	n.needPeers() // which a founding does not
	n.start(n.stewards...)
	peers := n.join(n.stewards[0], 4)
	n.route(n.stewards[0])
	for _, p := range peers[1:] {
		p.silence()
	}
	n.eventually("notice the silence", func() error {
		if live := n.status(n.stewards[0]).Peers[record.Live]; live != 1 {
			return fmt.Errorf("%d peers are live", live)
		}
		return nil
	})
	n.stopAll()
	n.launch(n.stewards...)
	for range 4 {
		n.testify(n.newNode(proof.NewSecret()), n.stewards...)
	}
	n.waitForPeers(n.newInvitation(), n.stewards...)

	n.testify(peers[1], n.stewards[:2]...) // the other two go by those
	n.register(n.stewards[3])

	// One steward that restarts among voting ones needs no peer.
	peers[0].silence()
	n.stewards[0].stop()
	n.start(n.stewards[0])
}

// A power cut leaves that if it comes just after the one has applied the block. The three may then remember all their votes.
func TestStewardsFetchTheBlocksThatNameThePeersAndVoteOnlyOnceTheyHearThose(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for name, remembers := range map[string]bool{"three remember their votes": true, "three are backups": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t)
			first, others := n.stewards[0], n.stewards[1:]
			n.start(n.stewards...)
			restore := n.backUpAll(n.stewards)
			p := n.join(first, 1)[0]
			p.silence()
			n.stopAll()
			for _, d := range others {
				const signed = "consensus/signed.json"
				lastVote := filepath.Join(d.config.Dir, signed)
				if restore(d); remembers {
					n.must(os.Rename(lastVote, filepath.Join(d.config.Dir, signed)))
				}
			}
			log := others[0].transcribe()
			n.launch(n.stewards...)
			n.testify(p, first)
			n.eventually("fetch the blocks", func() error { return log.has("fetching the blocks") })
			n.waitForPeers(n.newInvitation(), others...)
			if _, err := call[*wire.Ledger](n.client, first, new(wire.AskLedger)); err == nil {
				t.Fatal("a block has been agreed, and only one steward has heard the peer")
			}
			n.testify(p, others...)
			n.register(others[2])
		})
	}
}

func TestADecisionIsWitnessedOnlyOnceTwoThirdsOfThePeersHoldIt(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	n := newNetwork(t)
	first := n.stewards[0]
	n.start(n.stewards...)
	cancel := func() error {
		n.cancel(n.newInvitation().Hash(n.genesis.Network))
		return council.AwaitWitnesses(rpc.NewLink(n.Context(), n.client), n.verifier)
	}
	n.must(cancel()) // there is no peer
	n.runOnePeer(t.TempDir())
	n.must(cancel())
	n.runPeer(t.TempDir(), n.genesis)
	n.join(first, 2) // these take no epoch
	n.route(first)   // all four are seated, and so stay witnesses though a heartbeat is late
	if err := cancel(); !errors.Is(err, council.ErrUnwitnessed) {
		t.Errorf("with half of the peers: %v", err)
	}
	n.runPeer(t.TempDir(), n.genesis)
	n.runPeer(t.TempDir(), n.genesis)
	n.awaitWitnesses()
}
