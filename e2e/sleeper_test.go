package e2e

import (
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/internal/wire/record"
)

func TestAStandInVotesWithoutTheOldBytesUntilItsSleeperStaysAway(t *testing.T) {
	slow.Test(t)
	p := plan(8)
	p.Timing.Release, p.Timing.WriteOff = never, never // so that only its own past limits the wait for a sleeper
	n := start(t, p)
	sleeper, standIn := n.Members("atlas")[0], n.spares("atlas")[0]
	seated := func(peer *testbed.Node) func() bool {
		return func() bool { return n.charter("atlas").Seat(peer.ID) >= 0 }
	}
	fallAsleep := func() {
		sleeper.Kill()
		n.awaitPresence(record.Absent, sleeper)
		n.Eventually("the stand-in is seated", seated(standIn))
	}
	wake := func() {
		n.Must(sleeper.Start())
		n.Eventually("the sleeper has its seat back", seated(sleeper))
	}

	// After one night and one day, the ledger waits twice as long for it.
	fallAsleep()
	time.Sleep(10 * time.Second)
	wake()
	old := n.save("atlas", "old")
	time.Sleep(10 * time.Second)

	fallAsleep()
	n.awaitStatus("the copy that is with the sleeper", func(s *client.Status) bool {
		return s.State == client.Degraded && s.Deferred == 1 && s.Backlog == 1
	})
	n.awaitWhere("atlas", "that the stand-in lacks the bytes", func(w *client.Whereabouts) bool {
		return len(w.Holders) == 6 && len(w.Missing) == 1 && !slices.Contains(w.Holders, standIn.ID)
	})
	// With two more members stopped, nothing is saved or confirmed without the stand-in.
	others := slices.DeleteFunc(n.Members("atlas"), func(m *testbed.Node) bool { return m == standIn })[:2]
	n.each(others, (*testbed.Node).Pause)
	missed := n.Put("folio", content("missed"))
	n.read(old.Proof, client.GetOptions{Strict: true})
	n.each(others, (*testbed.Node).Resume)
	if e := n.entry(standIn, old.Proof); e.IsZero() || e.Held {
		t.Fatalf("the stand-in has %+v of the old block, and should have only its proof", e)
	}

	wake()
	n.awaitCopies(old.Proof, missed.Proof)
	n.awaitStatus("that nothing is lacking", func(s *client.Status) bool { return s.State == client.OK })
	if n.entry(standIn, old.Proof).Held {
		t.Fatal("the old block was copied, though its holder came back")
	}

	fallAsleep() // for good
	n.awaitCopies(old.Proof)
	n.expectNoFinding("omission", "loss", "unbacked")
	n.awaitEvicted()
}
