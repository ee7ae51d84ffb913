package steward_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/protocol/common/council"
	"lanternpost.org/lanternpost/internal/steward"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

func TestStewardsAdmitSeatLeaseRegisterAndStamp(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	registry := prometheus.NewRegistry()
	first := n.stewards[0]
	first.config.Metrics = registry
	n.start(n.stewards...)

	if err := n.submit(first, proof.NewSecret(), &record.Enrol{VotingKey: proof.Key{1}}); !errors.Is(err, wire.ErrForbidden) {
		t.Errorf("an uninvited peer got %v, want forbidden", err)
	}
	if _, err := call[*wire.Stamped](n.client, first, new(wire.Stamp)); !errors.Is(err, wire.ErrForbidden) {
		t.Errorf("a stranger's stamp got %v, want forbidden", err)
	}
	if _, err := call[*wire.Located](n.client, first, new(wire.Locate)); !errors.Is(err, wire.ErrMissing) {
		t.Errorf("locating before the first charters got %v, want missing", err)
	}

	peers := n.join(first, 4)
	for _, d := range n.stewards {
		n.route(d)
		if seats := insist[*wire.Lease](n, peers[0], d, peers[0].heartbeat()).Seats; len(seats) != 1 || !seats[0].Leased {
			t.Errorf("a member has seats %+v, want one leased", seats)
		}
		if seats := insist[*wire.Lease](n, peers[0], d, new(wire.Heartbeat)).Seats; len(seats) != 1 || seats[0].Leased {
			t.Errorf("a member with a new voting key has seats %+v, want one not leased", seats)
		}
	}

	owner, writer := proof.NewSecret(), proof.NewSecret().Key()
	token := record.Invite(n.genesis.Network, n.inviter, proof.NewSecret(), record.Offer{For: record.ForCollections, Uses: 1})
	n.commit(first, owner, &record.Register{Admission: token.Admit(owner.Key()), Writers: []proof.Key{writer}})
	granted := insist[*wire.Collections](n, n.client, first, &wire.FetchCollection{Owner: owner.Key()}).Collections[0]
	n.commit(first, owner, &record.Register{Previous: granted.Version})
	since := insist[*wire.Collections](n, n.client, first, &wire.ListCollections{After: granted.Version}).Collections
	if len(since) != 1 || !granted.Allows(writer) || since[0].Allows(writer) {
		t.Fatalf("after granting %+v and revoking, the registry has %+v", granted.Collection, since)
	}
	n.must(errors.Join(granted.Check(n.verifier), since[0].Check(n.verifier)))

	// The ledger has been idle, so a time from its last block would be too early.
	time.Sleep(500 * time.Millisecond)
	asked := proof.At(time.Now())
	if stamp := n.stamp(peers[1], first, proof.Hash{1}); stamp.Anchor.Epoch.Time < asked {
		t.Errorf("a stamp is dated %d ms before it was asked for", asked-stamp.Anchor.Epoch.Time)
	}

	if listed := insist[*wire.Peers](n, n.client, first, new(wire.ListPeers)); len(listed.Peers) != 4 || listed.More {
		t.Errorf("listed %d peers, want 4", len(listed.Peers))
	}
	if d := insist[*wire.Directory](n, n.client, first, new(wire.FetchDirectory)); d.Edition == nil || len(d.Cells) < 5 {
		t.Errorf("the directory lacks its cohort or its four peers: %+v", d)
	}
	if families, err := registry.Gather(); err != nil || len(families) == 0 {
		t.Errorf("gathered %d metrics: %v", len(families), err)
	}
}

func TestAPeerThatHasLeftIsNotListedAsLive(t *testing.T) {
	slow.EvenIfShort(t)
	t.Parallel()
	n := newNetwork(t)
	n.start(n.stewards...)
	first := n.stewards[0]
	leaver := n.join(first, 5)[0]
	listed := func() record.Peer {
		peers := insist[*wire.Peers](n, n.client, first, new(wire.ListPeers)).Peers
		return peers[slices.IndexFunc(peers, func(p wire.ListedPeer) bool { return p.ID == leaver.id() })].Peer
	}
	n.commit(first, leaver.identity, &record.Leave{Enrolment: listed().Enrolment})
	n.eventually("unseat the leaver", func() error {
		if seats := insist[*wire.Lease](n, leaver, first, leaver.heartbeat()).Seats; len(seats) > 0 {
			return errors.New("it is still seated")
		}
		return nil
	})
	leaver.silence()
	n.eventually("list it as gone", func() error {
		if listed().Presence == record.Live {
			return errors.New("it is live")
		}
		return nil
	})
	if all, here := insist[*wire.Peers](n, n.client, first, new(wire.ListPeers)), insist[*wire.Peers](n, n.client, first, &wire.ListPeers{SkipGone: true}); len(here.Peers) != len(all.Peers)-1 || here.More {
		t.Errorf("of %d peers one has gone, and %d are listed without it", len(all.Peers), len(here.Peers))
	}
}

// withOneStewardOff runs a test in which three stewards of four start: once with their operators' word that the fourth is off, and once unaided.
func withOneStewardOff(t *testing.T, test func(t *testing.T, excuse func(*network, *daemon))) {
	slow.EvenIfShort(t)
	t.Parallel()
	t.Run("excused", func(t *testing.T) { test(t, (*network).doWithout) })
	t.Run("unaided", func(t *testing.T) {
		if !knownbug.Open(t, "stewards-400", "this steward is catching up with the others") {
			test(t, func(*network, *daemon) {})
		}
	})
}

func TestThreeStewardsReplaceADeadPeerAndEndItsLease(t *testing.T) {
	withOneStewardOff(t, threeReplaceADeadPeer)
}

func threeReplaceADeadPeer(t *testing.T, excuse func(*network, *daemon)) {
	n := newNetwork(t)
	live := n.stewards[:3]
	excuse(n, n.stewards[3])
	n.start(live...)
	peers := n.join(live[0], 5)
	old := n.route(live[0]).Charter
	dead := find(peers, old.Members[0].ID)
	dead.silence()

	var next proof.SignedCharter
	n.eventually("replace the dead peer", func() error {
		if next = n.route(live[1]).Charter; next.Seat(dead.id()) >= 0 {
			return errors.New("it is still seated")
		}
		return nil
	})
	// With one steward dead, all the others have signed the new charter.
	for _, d := range live {
		for _, p := range peers {
			for _, seat := range insist[*wire.Lease](n, p, d, p.heartbeat()).Seats {
				if seat.Prefix.Overlaps(next.Prefix) && seat.Term < next.Term {
					t.Errorf("term %d is offered after term %d was signed", seat.Term, next.Term)
				}
			}
		}
	}
}

func TestStewardSaysWhenLeasesEndOnlyOnceItGrantsNoMore(t *testing.T) {
	slow.EvenIfShort(t)
	t.Parallel()
	n := newNetwork(t)
	n.start(n.stewards...)
	d := n.stewards[0]
	p := n.join(d, 4)[0]
	term, keys := n.route(d).Charter.Term, []proof.Key{p.voting.Key(), {1}}
	for _, ask := range []*wire.AskLeases{{Epoch: term + 1000}, {Epoch: term, Successions: 1}} {
		if _, err := call[*wire.Leases](n.client, d, ask); err == nil {
			t.Errorf("it answered %+v", ask)
		}
	}
	n.eventually("tell a lease from none", func() error {
		if left := insist[*wire.Leases](n, n.client, d, &wire.AskLeases{Epoch: term, VotingKeys: keys}).Left; left[0] == 0 || left[1] > 0 {
			return fmt.Errorf("%v are left", left)
		}
		return nil
	})
}

func TestExpiredCharterIsNotLeased(t *testing.T) {
	slow.EvenIfShort(t)
	t.Parallel()
	n := newNetwork(t, func(g *proof.Genesis) { g.Timing.Charter = 4 * g.Timing.Stamp })
	d := n.stewards[0]
	n.start(n.stewards...)
	p := n.join(d, 4)[0]
	n.route(d)
	for _, other := range n.stewards[1:] { // so that the charter is not renewed
		other.stop()
	}
	time.Sleep(n.genesis.Timing.Charter.Std() + n.genesis.Timing.Heartbeat.Std())
	if seats := insist[*wire.Lease](n, p, d, p.heartbeat()).Seats; len(seats) != 1 || seats[0].Leased {
		t.Errorf("seats are %+v, want one not leased", seats)
	}
}

func TestOneLyingStewardMovesNothing(t *testing.T) {
	slow.EvenIfShort(t)
	t.Parallel()
	n := newNetwork(t)
	liar, honest := n.stewards[0], n.stewards[1]
	liar.config.WrapHandler = func(h rpc.Handler) rpc.Handler {
		return rpc.HandlerFunc(func(from proof.Key, request wire.Message) wire.Message {
			switch m := request.(type) {
			case *wire.Endorsements:
				for i := range m.Epochs {
					m.Epochs[i].Stewards = proof.Quorum{Signers: 0b1111, Signatures: make([]proof.Signature, 4)}
				}
				return m
			case *wire.AskProgress:
				return &wire.Progress{Checkpoints: []wire.Checkpoint{{Height: 1 << 40, Bytes: 1 << 50}}, Commit: []byte{8, 99}, Vote: []byte{8, 1, 16, 99}}
			case *wire.Heartbeat: // so that it reports every peer as silent
				return new(wire.Lease)
			}
			return h.Handle(from, request)
		})
	}
	n.start(n.stewards...)
	peers := n.join(honest, 4)
	before := n.route(honest).Charter

	for i, body := range []record.Body{
		&record.Convict{Peer: peers[0].id()},
		&record.Observe{Silent: []proof.Key{peers[1].id()}},
		&record.Vote{Motion: record.Motion{Action: record.Nominate, Stewards: proof.Council{liar.Steward}}},
		&record.Vote{Motion: record.Motion{Action: record.Evict, Subject: proof.Hash(peers[2].id())}},
	} {
		tx := record.SignSerial(n.genesis.Network, liar.identity, uint64(1000+i), body)
		unconfirmed := false // an earlier try may have been applied, and then the next is a repeat
		n.eventually(fmt.Sprintf("%T", body), func() error {
			_, err := call[*wire.Done](n.client, honest, &wire.Submit{Tx: *tx, Wait: true})
			if !errors.Is(err, wire.ErrMissing) {
				unconfirmed = true
			} else if unconfirmed {
				return nil
			}
			return err
		})
	}
	honest.stop()
	n.wipe(honest)
	n.start(honest)
	n.stamp(peers[0], honest, proof.Hash{1})

	after, status := n.route(honest).Charter, n.status(honest)
	if after.Hash() != before.Hash() || status.Peers[record.Evicted] != 0 || len(n.verifier.Successions()) != 0 {
		t.Errorf("the liar moved term %d to %d, with status %+v", before.Term, after.Term, status)
	}
}

// oftenBytes makes a checkpoint about every six blocks.
const oftenBytes = 90 << 10

func (n *network) checkpointOften() {
	for _, d := range n.stewards {
		d.config.CheckpointBytes = oftenBytes
	}
}

// advance makes an epoch through each of count stamps.
func (n *network) advance(p *peer, via *daemon, count int) proof.Term {
	for range count {
		n.stamp(p, via, proof.Hash(proof.NewSecret().Key()))
	}
	return n.status(via).Epoch
}

func TestStewardWithOldOrEmptyDiskCatchesUpBeforeItAnswers(t *testing.T) {
	slow.EvenIfShort(t)
	t.Parallel()
	for _, disk := range []string{"empty", "old"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t)
			n.checkpointOften()
			n.start(n.stewards...)
			other, back := n.stewards[0], n.stewards[3]
			p := n.join(other, 4)[0]
			back.stop()
			backup := filepath.Join(t.TempDir(), "backup")
			n.must(os.CopyFS(backup, os.DirFS(back.config.Dir)))
			n.start(back)
			epoch := n.advance(p, other, 10) // past two checkpoints, so the early blocks are pruned

			back.stop()
			if disk == "old" {
				back.config.Dir = backup
				n.must(os.Chmod(filepath.Join(backup, "identity.key"), 0o600))
			} else {
				n.wipe(back)
			}
			n.launch(back)
			if got := n.status(back).Epoch; got < epoch {
				t.Fatalf("its first answer is from epoch %d, want at least %d", got, epoch)
			}
			n.route(back)

			// It votes and signs again, or the ledger would stop now.
			n.stewards[1].stop()
			n.advance(p, back, 1)
			if kept, _ := os.ReadDir(filepath.Join(other.config.Dir, "consensus", "checkpoints")); len(kept) > 3 {
				t.Errorf("%d checkpoints are kept", len(kept))
			}
		})
	}
}

func TestLedgerSurvivesAllStewardsStoppingAndBlamesNoPeer(t *testing.T) {
	withOneStewardOff(t, ledgerSurvivesAllStopping)
}

func ledgerSurvivesAllStopping(t *testing.T, excuse func(*network, *daemon)) {
	n := newNetwork(t)
	n.checkpointOften()
	n.start(n.stewards...)
	p := n.join(n.stewards[0], 4)[0]
	epoch := n.advance(p, n.stewards[0], 3)
	before := n.route(n.stewards[0]).Charter
	for _, d := range n.stewards {
		d.stop()
	}

	excuse(n, n.stewards[3])
	n.launch(n.stewards[:2]...)
	time.Sleep(n.genesis.Timing.Silence.Std())
	if _, err := call[*wire.Lease](p, n.stewards[0], p.heartbeat()); err == nil {
		t.Error("a steward leased without a quorum to catch up with")
	}
	n.start(n.stewards[2])
	if got := n.advance(p, n.stewards[2], 1); got <= epoch {
		t.Errorf("the ledger is at epoch %d, want beyond %d", got, epoch)
	}
	if after := n.route(n.stewards[1]).Charter; after.Hash() != before.Hash() {
		t.Errorf("term %d became term %d", before.Term, after.Term)
	}
}

func TestOnlyAPeerThatKeepsDenyingIsEvicted(t *testing.T) {
	slow.EvenIfShort(t)
	t.Parallel()
	n := newNetwork(t)
	n.start(n.stewards...)
	peers := n.join(n.stewards[0], 4)
	data := []byte("the only map of the caves")
	item := n.prove(n.route(n.stewards[0]), peers, data)
	accuser, innocent, denier := peers[0], peers[1], peers[2]
	for _, p := range peers {
		p.Serve(rpc.HandlerFunc(func(from proof.Key, request wire.Message) wire.Message {
			// The denier behaves when it knows that a steward is asking.
			if _, ok := request.(*wire.Fetch); ok && (p != denier || n.genesis.Stewards.Seat(from) >= 0) {
				return &wire.Copy{Proof: *item, Bytes: data}
			}
			if _, ok := request.(*wire.Query); ok {
				return &wire.Head{Revision: item.Proposal.Revision, Hash: item.Proposal.Hash(), Copy: &wire.Copy{Proof: *item}}
			}
			return wire.Fail(wire.ErrMissing)
		}))
	}
	presence := func(p *peer) record.Presence {
		return insist[*wire.Lease](n, p, n.stewards[0], p.heartbeat()).Peer.Presence
	}
	n.eventually("evict the denier", func() error {
		for _, d := range n.stewards {
			call[*wire.Done](accuser, d, &wire.Accuse{Peer: innocent.id(), Proof: *item})
			call[*wire.Done](peers[3], d, &wire.Accuse{Peer: denier.id(), Proof: *item})
		}
		time.Sleep(500 * time.Millisecond)
		if got := presence(denier); got != record.Evicted {
			return fmt.Errorf("it is %v", got)
		}
		return nil
	})
	if presence(innocent) == record.Evicted {
		t.Error("a false accusation evicted a peer")
	}
}

func TestStewardIsReplacedWhileTheNetworkRuns(t *testing.T) {
	slow.EvenIfShort(t)
	t.Parallel()
	n := newNetwork(t)
	founders, newcomer := slices.Clone(n.stewards), n.newSteward()
	n.checkpointOften()
	n.start(founders...)
	n.launch(newcomer)
	p := n.join(founders[0], 4)[0]
	old := n.route(founders[0]).Charter

	link := rpc.NewLink(context.Background(), n.client)
	next := proof.Council{founders[1].Steward, founders[2].Steward, founders[3].Steward, newcomer.Steward}
	if steward.CheckNomination(link, n.verifier, next[1:]) == nil {
		t.Error("two of four stewards could be dropped at once")
	}
	for _, voter := range founders[1:] {
		n.must(steward.CheckNomination(link, n.verifier, next))
		_, err := council.Vote(link, n.verifier, voter.identity, &record.Vote{Motion: record.Motion{Action: record.Nominate, Stewards: next}})
		n.must(err)
	}
	n.eventually("change the council", func() error {
		if serving, err := steward.Serving(link, n.verifier); err != nil || serving.Seat(newcomer.ID) < 0 {
			return errors.Join(err, errors.New("the newcomer is not serving"))
		}
		return nil
	})
	n.route(newcomer)

	// Of the founders only two are left, so the newcomer's vote is needed.
	founders[0].stop()
	founders[1].stop()
	stamp := n.stamp(p, newcomer, proof.Hash{1})
	if err := proof.NewVerifier(n.genesis, 8).CheckAnchor(proof.BatchLeaf(stamp.Path.Root(proof.Hash{1})), &stamp.Anchor); !errors.Is(err, proof.ErrUnknownCouncil) {
		t.Errorf("a verifier that missed the change says %v of a new epoch", err)
	}
	n.must(n.verifier.CheckCharter(&old))
	if served := n.route(newcomer).Charter; served.Term == old.Term && served.Anchor.Epoch.Bridge.Root(old.Anchor.Epoch.Hash()) != n.verifier.Successions()[0].History {
		t.Error("the old council's charter is served without a bridge to its history")
	}
}

// The peers reach three of the stewards, which is enough to keep them live.
func TestAStewardSaysHowManyLivePeersItDoesNotHear(t *testing.T) {
	slow.EvenIfShort(t)
	t.Parallel()
	n := newNetwork(t)
	n.start(n.stewards...)
	all := n.stewards
	n.stewards = all[:3]
	n.join(all[0], 4)
	n.stewards = all
	n.eventually("count the unheard", func() error {
		unheard := func(d *daemon) int { return insist[*wire.Ledger](n, n.client, d, new(wire.AskLedger)).Unheard }
		if unheard(all[3]) != 4 || unheard(all[0]) != 0 {
			return errors.New("the steward that no peer reaches does not say so, or another does")
		}
		return nil
	})
}

// The guide to operating says that this metric is 0 at a steward that cannot reach a quorum of the others.
func TestAStewardThatIsLeftAloneDoesNotSayThatItHasCaughtUp(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	n := newNetwork(t)
	registry := prometheus.NewRegistry()
	n.stewards[0].config.Metrics = registry
	shows := func(want float64) {
		n.eventually("the metric", func() error {
			families, err := registry.Gather()
			for _, f := range families {
				if f.GetName() == "lanternpost_steward_caught_up" && f.Metric[0].Gauge.GetValue() == want {
					return err
				}
			}
			return fmt.Errorf("it is not %v", want)
		})
	}
	n.start(n.stewards...)
	shows(1)
	for _, d := range n.stewards[1:] {
		d.stop()
	}
	shows(0)
	n.start(n.stewards[1:]...)
	shows(1)
}
