package outside

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"lanternpost.org/lanternpost/internal/base/slow"
)

// awaitFrozen waits until a put gets an answer from an open term. That must be the refusal of a frozen collection.
func awaitFrozen(t *testing.T, home, name string, flags ...string) {
	t.Helper()
	eventually(t, "the network says that the collection is frozen", func() error {
		r := lanternpost(home, []byte("too late"), append([]string{"put", name, "-", "--timeout", "3s"}, flags...)...)
		if r.code == done {
			t.Fatalf("the frozen collection takes a write: %v", r)
		} else if !strings.Contains(r.stderr, "frozen") {
			return errors.New(r.String())
		}
		return nil
	})
}

func untilDone(t *testing.T, home string, args ...string) {
	t.Helper()
	eventually(t, fmt.Sprint(args, " succeeds"), func() error {
		if r := lanternpost(home, []byte("text"), args...); r.code != done {
			return errors.New(r.String())
		}
		return nil
	})
}

// Two members miss the move. Then the stewards return, every peer restarts, and newcomers take three more seats. So five members know of the freeze only from handovers.
func TestAfterAMoveTheOldNetworkSavesNothingMore(t *testing.T) {
	slow.Test(t)
	old := startNetwork(t, 7)
	moved, move := successorOf(t, old)
	saveText(t, old, "minutes", "draft")
	founders := old.withRole("peer")
	old.kill(old.withRole("steward")...)
	old.kill(founders[:2]...)
	untilMoved(t, moved, move)

	old.start(old.withRole("steward")...)
	old.start(founders[:2]...)
	awaitFrozen(t, old.Home, "minutes")
	old.kill(founders...)
	old.start(founders...)
	awaitFrozen(t, old.Home, "another")

	leavers := founders[2:5]
	var heirs []*node
	for i := range leavers {
		heirs = append(heirs, old.joinAs(fmt.Sprint("heir ", i)))
	}
	for i, founder := range leavers {
		leaving := old.spawn(fmt.Sprint("leave-", i), []string{filepath.Join(bin, "lanternpost"), "leave", "--home", founder.Dir})
		t.Cleanup(func() { _ = leaving.Kill() })
	}
	eventually(t, "no leaver has a seat", func() error {
		var where struct{ Cohort []string }
		r := lanternpost(old.Home, nil, "where", "minutes", "--json")
		if r.decode(&where) != nil || len(where.Cohort) == 0 || slices.ContainsFunc(leavers, func(n *node) bool { return slices.Contains(where.Cohort, n.ID) }) {
			return errors.New(r.String())
		}
		return nil
	})
	awaitFrozen(t, old.Home, "minutes")
	for _, s := range []script{{t, old, old.Home}, moved} {
		if r := s.exits(done, "get", "minutes"); r.stdout != "draft" {
			t.Errorf("in %s the minutes read %q", s.home, r.stdout)
		}
	}

	untilDone(t, old.Home, "freeze", "--undo")
	untilDone(t, old.Home, "put", "minutes", "-")
	untilMoved(t, moved, move)
	awaitFrozen(t, old.Home, "minutes")
	if r := moved.exits(done, "get", "minutes"); r.stdout != "text" {
		t.Errorf("after a thaw and another move the minutes read %q", r.stdout)
	}
	old.kill(slices.Concat(heirs, founders[:2], founders[5:])...)
	for _, founder := range leavers { // which may have ended by themselves
		_ = founder.process.Kill()
		old.awaitEnd(founder.process)
		founder.process = nil
	}
}

// The stewards run, and so do writers, each until it is refused.
func TestAMoveFromARunningNetworkHasEveryWriteThatWasSaved(t *testing.T) {
	slow.Test(t)
	old := startNetwork(t, 8)
	moved, move := successorOf(t, old)
	saveText(t, old, "deed", "original")
	var writers sync.WaitGroup
	saved := make([][]string, 4)
	for i := range saved {
		writers.Go(func() {
			for n := 0; t.Context().Err() == nil; n++ {
				name := fmt.Sprint("letter ", i, " ", n)
				if r := lanternpost(old.Home, []byte(name), "put", name, "-"); r.code == done {
					saved[i] = append(saved[i], name)
				} else if strings.Contains(r.stderr, "frozen") {
					return
				}
			}
		})
	}
	t.Cleanup(writers.Wait)
	untilDone(t, old.Home, "get", "letter 0 3")
	untilMoved(t, moved, move)
	writers.Wait()
	var blocks []struct{ Name string }
	must(t, moved.exits(done, "ls", "--blocks", "--json").decode(&blocks))
	there := make(map[string]bool)
	for _, b := range blocks {
		there[b.Name] = true
	}
	for _, names := range saved {
		for _, name := range names {
			if !there[name] {
				t.Errorf("%q was saved, and is not among the %d blocks that were moved", name, len(blocks))
			}
		}
	}
}

func TestTheRecoveryKeyEndsAThiefsFreeze(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, 7)
	thief, heir := script{t, n, filepath.Join(t.TempDir(), "stolen")}, filepath.Join(t.TempDir(), "heir")
	recovery := filepath.Join(t.TempDir(), "recovery.key")
	thief.exits(done, "register", n.asOwner("invite", "collection", "--quota", "1GB"), "--genesis", n.Genesis, "--recovery-key", recovery)
	untilDone(t, thief.home, "put", "deed", "-")
	untilDone(t, thief.home, "freeze")
	awaitFrozen(t, thief.home, "deed")
	untilDone(t, n.Home, "put", "deed", "-") // another collection

	untilDone(t, heir, "recovery", "replace-owner", "--recovery-key", recovery, "--genesis", n.Genesis)
	untilDone(t, heir, "put", "deed", "-")
	if r := lanternpost(thief.home, nil, "freeze"); r.code == done || !strings.Contains(r.stderr, "no longer the collection's owner") {
		t.Errorf("the thief's next freeze gives %v", r)
	}
	untilDone(t, heir, "put", "deed", "-")

	// The peers then have no registry.
	peers := n.withRole("peer")
	n.kill(slices.Concat(n.withRole("steward"), peers)...)
	n.start(peers...)
	eventually(t, "peers that have restarted refuse the thief's freeze", func() error {
		if r := lanternpost(thief.home, nil, "freeze"); r.code == done || strings.Contains(r.stderr, "are frozen") {
			t.Fatalf("they have stored it: %v", r)
		} else if !strings.Contains(r.stderr, "no longer the collection's owner") {
			return errors.New(r.String())
		}
		return nil
	})
}
