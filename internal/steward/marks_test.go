package steward_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/protocol/steward/stewardship"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

var lastMark = wire.StoreMark{Mark: 500}

// goneAtLastMark starts the stewards, and returns a peer that has told them of lastMark and has since been silent.
func (n *network) goneAtLastMark() *peer {
	n.start(n.stewards...)
	p := n.join(n.stewards[0], 4)[0]
	p.silence()
	for _, d := range n.stewards {
		n.eventually("tell the mark", func() error {
			if insist[*wire.Lease](n, p, d, &wire.Heartbeat{StoreMark: lastMark, MarkSigned: p.identity.Sign(lastMark.Digest())}).Peer == nil {
				return errors.New("not enrolled")
			}
			return nil
		})
	}
	return p
}

// givesAway returns an error unless the first answer that a steward gives to a backup of p shows lastMark under p's signature.
func (n *network) givesAway(d *daemon, p *peer) error {
	lease := insist[*wire.Lease](n, p, d, &wire.Heartbeat{StoreMark: wire.StoreMark{Mark: 100}})
	if lease.Reached != lastMark.Mark || lease.ReachedBy == nil || !p.id().Signed(lastMark.Digest(), *lease.ReachedBy) {
		return fmt.Errorf("a backup is told of mark %d, and not of %d under its own signature", lease.Reached, lastMark.Mark)
	}
	return nil
}

func (n *network) restore(d *daemon) {
	d.stop()
	n.wipe(d)
	n.must(errors.Join(os.Remove(filepath.Join(d.config.Dir, "marks")), os.Remove(filepath.Join(d.config.Dir, "marks.log"))))
	n.start(d)
}

func TestStewardsThatWereRestoredOneAtATimeGiveABackupAway(t *testing.T) {
	slow.Test(t)
	n := newNetwork(t)
	p := n.goneAtLastMark()
	for _, d := range n.stewards {
		n.restore(d)
	}
	for _, d := range n.stewards {
		n.must(n.givesAway(d, p))
	}
}

// loseMarks removes the marks of stopped stewards.
func (n *network) loseMarks(stewards ...*daemon) {
	for _, d := range stewards {
		n.must(errors.Join(os.RemoveAll(filepath.Join(d.config.Dir, "marks")), os.RemoveAll(filepath.Join(d.config.Dir, "marks.log"))))
	}
}

func TestABackupIsGivenAwayThoughAllStewardsHaveLostTheirMarks(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	n, dir, backup := newNetwork(t), t.TempDir(), t.TempDir()
	var last record.Peer
	// live runs the peer until it has enrolled its new voting key, and reports whether its store has kept its id.
	live := func(dir string) (kept bool) {
		_, stop := n.runPeerUntil(dir, n.genesis)
		defer stop()
		before := last
		n.eventually("enrol", func() error {
			peers := insist[*wire.Peers](n, n.client, n.stewards[0], new(wire.ListPeers)).Peers
			if len(peers) == 0 || peers[0].VotingKey == before.VotingKey {
				return errors.New("it has not")
			}
			last = peers[0].Peer
			for _, d := range n.stewards {
				if savedMarkOf(d, last.ID, last.Store) == 0 {
					return errors.New("a steward has no mark")
				}
			}
			return nil
		})
		return last.Store == before.Store
	}
	n.start(n.stewards...)
	live(dir)
	n.must(os.CopyFS(backup, os.DirFS(dir)))
	n.stopAll()
	n.launch(n.stewards...)
	if !live(dir) {
		t.Fatal("a power cut has cost a store its id")
	}
	n.stopAll()
	n.loseMarks(n.stewards...)
	n.launch(n.stewards...)
	if live(backup) {
		t.Error("the backup has kept its id, and so counts in a handover")
	}
}

// The three are a quorum, and answer each other at once.
func TestStewardsWithoutMarksWaitForASlowOneThatHasThem(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	n := newNetwork(t)
	p := n.goneAtLastMark()
	n.stopAll()
	n.loseMarks(n.stewards[1:]...)
	n.stewards[0].config.WrapHandler = func(h rpc.Handler) rpc.Handler {
		return rpc.HandlerFunc(func(from proof.Key, request wire.Message) wire.Message {
			if rpc.Is[*wire.ListMarks](request) {
				time.Sleep(4 * n.genesis.Timing.Heartbeat.Std())
			}
			return h.Handle(from, request)
		})
	}
	n.launch(n.stewards...)
	for _, d := range n.stewards[1:] {
		n.must(n.givesAway(d, p))
	}
}

func TestANewcomerGivesABackupAway(t *testing.T) {
	slow.Test(t)
	n := newNetwork(t)
	p, founders := n.goneAtLastMark(), slices.Clone(n.stewards)
	newcomer := n.newSteward()
	n.launch(newcomer)
	next := proof.Council{founders[1].Steward, founders[2].Steward, founders[3].Steward, newcomer.Steward}
	n.eventually("nominate", func() error { return n.handOver(next, founders[1:]...) })
	n.must(n.givesAway(newcomer, p))
	if _, err := call[*wire.Marks](p, newcomer, new(wire.ListMarks)); !errors.Is(err, wire.ErrForbidden) {
		t.Errorf("a peer that asks for all the marks gets: %v", err)
	}
}

// One steward says at once that it has no marks, and the two that have them are slow to say so.
func TestARestoredStewardDoesNotGoByOneLiarsMarks(t *testing.T) {
	slow.Test(t)
	n := newNetwork(t)
	var refusals atomic.Int64
	for i, d := range n.stewards {
		d.config.WrapHandler = func(h rpc.Handler) rpc.Handler {
			return rpc.HandlerFunc(func(from proof.Key, request wire.Message) wire.Message {
				switch {
				case !rpc.Is[*wire.ListMarks](request):
				case i == 1:
					return new(wire.Marks)
				case from == n.stewards[0].ID && refusals.Add(-1) >= 0:
					return wire.Fail(wire.ErrBusy)
				}
				return h.Handle(from, request)
			})
		}
	}
	p := n.goneAtLastMark()
	refusals.Store(20)
	n.restore(n.stewards[0])
	n.must(n.givesAway(n.stewards[0], p))
}

func TestAStewardThatCannotSaveMarksGrantsNoLease(t *testing.T) {
	slow.Test(t)
	n := newNetwork(t)
	n.start(n.stewards...)
	d := n.stewards[0]
	p, path := n.join(d, 4)[0], filepath.Join(d.config.Dir, "marks")
	heartbeat := p.heartbeat()
	leases := func(want bool) {
		n.eventually(fmt.Sprint("leased: ", want), func() error {
			heartbeat.Mark++
			seats := insist[*wire.Lease](n, p, d, heartbeat).Seats
			if len(seats) == 0 || slices.ContainsFunc(seats, func(s wire.SeatLease) bool { return s.Leased }) != want {
				return fmt.Errorf("its seats are %+v", seats)
			}
			return nil
		})
	}
	leases(true)
	n.eventually("put a folder in the file's way", func() error {
		_ = os.Remove(path) // if it is there yet
		return os.Mkdir(path, 0o700)
	})
	leases(false)
	n.eventually("say that it is stalled", func() error {
		if waited := insist[*wire.Ledger](n, n.client, d, new(wire.AskLedger)).Stalled; waited <= n.genesis.Timing.Lease.Std() {
			return fmt.Errorf("it says %v", waited)
		}
		return nil
	})
	n.must(os.Remove(path))
	leases(true)
}

// The steward's disk fails, and it hears two more heartbeats before it is stopped in good order.
func TestAStewardThatCouldNotSaveMarksGivesABackupAwayAfterItsRestart(t *testing.T) {
	slow.Test(t)
	n := newNetwork(t)
	n.start(n.stewards...)
	d := n.stewards[0]
	p, path := n.join(d, 4)[0], filepath.Join(d.config.Dir, "marks")
	p.silence()
	n.eventually("put a folder in the file's way", func() error {
		_ = os.Remove(path) // if it is there yet
		return os.Mkdir(path, 0o700)
	})
	for range 2 {
		insist[*wire.Lease](n, p, d, &wire.Heartbeat{StoreMark: lastMark, MarkSigned: p.identity.Sign(lastMark.Digest())})
	}
	d.stop()
	n.must(os.Remove(path))
	n.start(d)
	n.must(n.givesAway(d, p))
}

// leased sends a signed mark, and reports whether the reply grants a lease.
func (n *network) leased(d *daemon, p *peer, mark uint64) bool {
	m := p.heartbeat()
	m.Mark = mark
	m.MarkSigned = p.identity.Sign(m.StoreMark.Digest())
	return slices.ContainsFunc(insist[*wire.Lease](n, p, d, m).Seats, func(s wire.SeatLease) bool { return s.Leased })
}

// savedMark returns the mark that a steward would have of a peer if it were killed now.
func savedMark(d *daemon, p *peer) uint64 { return savedMarkOf(d, p.id(), proof.StoreID{}) }

func savedMarkOf(d *daemon, peer proof.Key, store proof.StoreID) uint64 {
	log, _ := os.ReadFile(filepath.Join(d.config.Dir, "marks.log")) // first, since it is emptied last
	file, _ := os.ReadFile(filepath.Join(d.config.Dir, "marks"))
	marks := stewardship.LoadMarks(file)
	marks.Replay(log)
	return marks.Note(peer, wire.StoreMark{Store: store})
}

// No other steward has heard the mark.
func TestAStewardThatIsKilledJustAfterALeaseHasItsMark(t *testing.T) {
	slow.EvenIfShort(t)
	t.Parallel()
	n := newNetwork(t)
	n.checkpointOften()
	d := n.stewards[0]
	n.spawn(d)
	n.start(n.stewards[1:]...)
	p := n.join(d, 4)[0]
	n.route(d)
	p.silence()
	for mark := lastMark.Mark - 20; mark <= lastMark.Mark; mark++ {
		if !n.leased(d, p, mark) {
			t.Fatalf("the heartbeat with mark %d gets no lease", mark)
		}
	}
	d.stop()
	n.start(d)
	n.must(n.givesAway(d, p))
}
