package outside

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
)

// The stewards lose everything, their keys included. This follows "Losing the stewards" in docs/operating.md.
func TestACollectionOutlivesItsStewardsAndTheirKeys(t *testing.T) {
	slow.EvenIfShort(t)
	old := startNetwork(t, 8)
	next := &network{t: t, dir: t.TempDir()}
	t.Cleanup(next.stop)
	next.launch("--peers", "4", "--stewards", "1")

	scratch, owner := t.TempDir(), script{t, old, old.Home}
	folder, proofs, exported := filepath.Join(scratch, "album"), filepath.Join(scratch, "proofs"), filepath.Join(scratch, "draft.proof")
	page := filepath.Join(folder, "page")
	must(t, os.Mkdir(folder, 0o755))
	save := func(s script, name, text string, flags ...string) {
		must(t, os.WriteFile(page, []byte(text), 0o644))
		s.exits(done, append([]string{"put", name, page}, flags...)...)
	}
	save(owner, "letter", "draft", "--proof", exported)
	save(owner, "letter", "final")
	save(owner, "withdrawn", "a mistake")
	owner.exits(done, "delete", "withdrawn")
	save(owner, "deed", "original")
	must(t, os.WriteFile(page, make([]byte, 3<<20), 0o644))
	owner.exits(done, "add", folder, "album")

	old.kill(old.withRole("steward")...)
	for _, steward := range old.withRole("steward") {
		must(t, os.RemoveAll(steward.Dir))
	}
	old.kill(old.withRole("peer")...)
	old.start(old.withRole("peer")[2:]...) // and two of the peers are gone as well

	moved := script{t, next, filepath.Join(scratch, "home")}
	key, err := os.ReadFile(filepath.Join(old.Home, "identity.key"))
	must(t, err)
	must(t, os.Mkdir(moved.home, 0o700))
	must(t, os.WriteFile(filepath.Join(moved.home, "identity.key"), key, 0o600))
	moved.exits(done, "register", next.asOwner("invite", "collection", "--quota", "10GB"), "--genesis", next.Genesis)
	move := []string{"move", "--from", old.Genesis, "--proofs", proofs}
	owner.exits(badInput, move...)

	// Nothing shows that the peers were only restarted. Had they been restored, the two that are gone might have had more.
	if r := moved.exits(refused, "move", "--from", old.Genesis, "--proofs", t.TempDir()); !strings.Contains(r.stderr, "--accept-restarts") {
		t.Errorf("the move gives %v", r)
	}
	move = append(move, "--accept-restarts")

	// What has been written in the new network is not buried under what is old.
	save(moved, "deed", "amended")
	moved.exits(refused, move...)
	if r := moved.exits(done, "get", "deed", "--strict"); r.stdout != "amended" {
		t.Errorf("the deed reads %q", r.stdout)
	}
	save(moved, "deed", "original")
	if again := moved.answers("blocks revisions_written", move...); again["revisions_written"] != 0.0 {
		t.Errorf("a second run gives %v", again)
	}

	old.stop()
	var log []struct{ Revision string }
	must(t, moved.exits(done, "log", "letter", "--json").decode(&log))
	if len(log) != 2 || moved.exits(done, "get", "letter", "--revision", log[1].Revision).stdout != "draft" || moved.exits(done, "get", "letter", "--strict").stdout != "final" {
		t.Errorf("the letter's history is %+v", log)
	}
	moved.exits(absent, "get", "withdrawn")
	moved.exits(done, "restore", "album", filepath.Join(scratch, "restored"))
	if info, err := os.Stat(filepath.Join(scratch, "restored", "page")); err != nil || info.Size() != 3<<20 {
		t.Errorf("the restored page: %v, %v", info, err)
	}
	kept, _ := filepath.Glob(filepath.Join(proofs, "*.proof"))
	if len(kept) < 7 {
		t.Errorf("only these proofs were kept: %v", kept)
	}
	if all, _ := os.ReadDir(proofs); len(all) != len(kept)+3 {
		t.Errorf("the folder of proofs has more than those, the genesis, the index and the journal: %v", all)
	}
	if info, err := os.Stat(filepath.Join(proofs, "genesis.json")); err != nil || info.Mode().Perm() != 0o644 {
		t.Errorf("the old genesis is not there for all to read: %v, %v", info, err)
	}
	for _, file := range append(kept, exported) {
		moved.exits(done, "verify", "--genesis", filepath.Join(proofs, "genesis.json"), file)
	}
}

// successorOf starts a new network, and registers the old one's collection in it.
func successorOf(t *testing.T, old *network) (moved script, move []string) {
	next := &network{t: t, dir: t.TempDir()}
	t.Cleanup(next.stop)
	next.launch("--peers", "4", "--stewards", "1")
	moved = script{t, next, filepath.Join(t.TempDir(), "home")}
	key, err := os.ReadFile(filepath.Join(old.Home, "identity.key"))
	must(t, err)
	must(t, os.Mkdir(moved.home, 0o700))
	must(t, os.WriteFile(filepath.Join(moved.home, "identity.key"), key, 0o600))
	moved.exits(done, "register", next.asOwner("invite", "collection", "--quota", "10GB"), "--genesis", next.Genesis)
	return moved, []string{"move", "--from", old.Genesis, "--proofs", filepath.Join(t.TempDir(), "proofs")}
}

func saveText(t *testing.T, n *network, name, text string, flags ...string) {
	t.Helper()
	if r := lanternpost(n.Home, []byte(text), append([]string{"put", name, "-"}, flags...)...); r.code != done {
		t.Fatal(r)
	}
	n.whole(name)
}

// The folder for the proofs may be the one with the new network's genesis, or with the proofs of a network before.
func TestMoveReplacesNoOtherNetworksGenesis(t *testing.T) {
	slow.Test(t)
	old := startNetwork(t, 7)
	moved, _ := successorOf(t, old)
	saveText(t, old, "deed", "the only deed")
	genesis := filepath.Join(moved.home, "genesis.json")
	before, err := os.ReadFile(genesis)
	must(t, err)
	r := lanternpost(moved.home, nil, "move", "--from", old.Genesis, "--proofs", moved.home)
	if after, _ := os.ReadFile(genesis); r.code != badInput || string(after) != string(before) {
		t.Errorf("the new network's genesis is kept: %v; the move gives %v", string(after) == string(before), r)
	}
}

// "When move has exited with 0 for every collection, the old peers can be deleted." So it must not
// exit with 0 while the only members that answer have other stores than their charter names.
func TestMoveDoesNotTakeEmptiedMembersForTheWholeCohort(t *testing.T) {
	slow.Test(t)
	old := startNetwork(t, 7)
	moved, move := successorOf(t, old)
	saveText(t, old, "deed", "the only deed")

	peers := old.withRole("peer")
	old.kill(old.withRole("steward")...)
	old.kill(peers...)
	old.wipe(peers[2:]...)
	old.start(peers[2:]...) // the two that have the deed are switched off

	time.Sleep(3 * time.Second) // until they listen
	first := lanternpost(moved.home, nil, move...)
	if r := lanternpost(moved.home, nil, "get", "deed"); first.code == done && r.stdout != "the only deed" {
		t.Errorf("move gave %v\nbut the deed, which two honest peers still hold, gives %v", first, r)
	}
}

// In the old network every answer about the letter says that there is a gap.
func TestMoveDoesNotPassOffAGapAsAWholeCollection(t *testing.T) {
	slow.Test(t)
	old := startNetwork(t, 7)
	moved, move := successorOf(t, old)
	peers := old.withRole("peer")
	saveText(t, old, "letter", "draft")
	earlyDisks := old.backUp(peers[:3]...)
	saveText(t, old, "letter", "final")
	saveText(t, old, "deed", "the only deed")
	old.kill(peers...)
	old.wipe(peers[:6]...)
	earlyDisks()
	old.start(peers[:6]...) // the last has everything, and is switched off
	eventually(t, "the old network reports a gap", func() error {
		if r := old.asStranger("get", "letter", "--timeout", "2s"); r.stdout != "draft" || !strings.Contains(r.stderr, "gap") {
			return errors.New(r.String())
		}
		return nil
	})
	old.kill(old.withRole("steward")...)

	r := lanternpost(moved.home, nil, move...)
	if r.code == done && !strings.Contains(r.stdout+r.stderr, "gap") {
		t.Errorf("move says nothing of the gap: %v\nthe letter, read strictly: %v\nthe deed: %v",
			r, lanternpost(moved.home, nil, "get", "letter", "--strict"), lanternpost(moved.home, nil, "get", "deed", "--strict"))
	}
	moved.exits(absent, "get", "letter")
	// Whether the last handover had ended when the stewards died is a matter of chance, so the move may be unsure too. The gap alone must hold it back.
	moved.exits(refused, append(move, "--publish-unsure")...)
	moved.exits(absent, "get", "letter")
	if r := lanternpost(moved.home, nil, append(move, "--accept-gap", "--publish-unsure")...); !strings.Contains(r.stderr, "gap") || strings.Contains(r.stderr, "--accept-gap") {
		t.Errorf("with the owner's consent: %v", r)
	}
	if r := moved.exits(done, "get", "letter"); r.stdout != "draft" {
		t.Errorf("what was left of the letter reads %q", r.stdout)
	}
}

// Here the five that answer are one honest member that was off during the write, and four with empty disks.
func TestMoveDoesNotTakeEmptiedMembersAndOneThatMissedAWriteForTheWholeCohort(t *testing.T) {
	slow.Test(t)
	old := startNetwork(t, 7)
	moved, move := successorOf(t, old)
	peers := old.withRole("peer")
	old.kill(peers[2])
	if r := lanternpost(old.Home, []byte("the only deed"), "put", "deed", "-"); r.code != done {
		t.Fatal(r)
	}
	old.kill(old.withRole("steward")...)
	old.kill(peers...)
	old.wipe(peers[3:]...)
	old.start(peers[2:]...)     // the two that have the deed are switched off
	time.Sleep(3 * time.Second) // until they listen
	first := lanternpost(moved.home, nil, move...)
	if r := lanternpost(moved.home, nil, "get", "deed"); first.code == done && r.stdout != "the only deed" {
		t.Errorf("move gave %v\nbut the deed, which two honest peers still hold, gives %v", first, r)
	}
}

// Two members are off while a block is deleted and pruned, and they alone are left.
func TestAMoveThatReachesOnlyMembersWhoMissedAPruneSavesAndPublishesNothing(t *testing.T) {
	slow.Test(t)
	old := startNetwork(t, 7)
	moved, move := successorOf(t, old)
	saveText(t, old, "diary", "a secret")
	peers, owner := old.withRole("peer"), script{t, old, old.Home}
	var diary struct{ Block string }
	must(t, owner.exits(done, "where", "diary", "--json").decode(&diary))
	old.kill(peers[:2]...)
	var deleted struct{ Revision string }
	must(t, owner.exits(done, "delete", "diary", "--json").decode(&deleted))
	owner.exits(done, "prune", "diary", "--keep-from", deleted.Revision)
	old.kill(old.withRole("steward")...)
	old.kill(peers[2:]...)
	old.start(peers[:2]...)

	var saved []string
	eventually(t, "the move saves what it finds", func() error {
		r := lanternpost(moved.home, nil, move...)
		if saved, _ = filepath.Glob(filepath.Join(move[len(move)-1], diary.Block+"-*.bytes")); r.code != refused || len(saved) != 1 || !strings.Contains(r.stderr, "--publish-unsure") {
			return errors.New(r.String())
		}
		return nil
	})
	moved.exits(absent, "get", "diary")
	moved.exits(done, "verify", "--genesis", old.Genesis, strings.TrimSuffix(saved[0], ".bytes")+".proof", saved[0])
	moved.exits(refused, append(move, "--accept-gap", "--accept-handover", "--accept-unanchored")...)
	moved.exits(absent, "get", "diary")
	moved.exits(refused, append(move, "--publish-unsure")...)
	if r := moved.exits(done, "get", "diary"); r.stdout != "a secret" {
		t.Errorf("with the owner's consent, the diary reads %q", r.stdout)
	}
}

// The lost term may have had the only entry of a folder whose manifest is in another cohort.
func TestAMoveKeepsTheGapOfTheListOfFolders(t *testing.T) {
	slow.Test(t)
	old := startNetwork(t, 7)
	moved, move := successorOf(t, old)
	folder := t.TempDir()
	must(t, os.WriteFile(filepath.Join(folder, "page"), []byte("text"), 0o644))
	script{t, old, old.Home}.exits(done, "add", folder, "album")
	old.whole("album")
	old.whole(old.label("album"))
	peers := old.withRole("peer")
	old.kill(peers...)
	old.wipe(peers[:6]...)
	old.start(peers...)
	eventually(t, "the old list has a gap that is written off", func() error {
		var s status
		if r := old.asStranger("status", "--json", "--timeout", "3s"); r.decode(&s) != nil || s.WriteOffs == 0 {
			return errors.New(r.String())
		}
		return nil
	})
	old.whole("album")
	old.whole(old.label("album"))
	old.kill(old.withRole("steward")...)

	move = append(move, "--accept-gap", "--accept-handover")
	untilMoved(t, moved, move)
	if r := moved.exits(done, "ls"); !strings.Contains(r.stdout, "album") || !strings.Contains(r.stderr, "gap") {
		t.Errorf("the old list gives %v\nand the new one %v", old.asStranger("ls"), r)
	}
	untilMoved(t, moved, move)
	moved.exits(done, "add", folder, "album", "--mend-list")
	if r := moved.exits(done, "ls"); strings.Contains(r.stderr, "gap") {
		t.Errorf("the mended list gives %v", r)
	}
}

// The old genesis comes through a pipe, so that the move has certainly begun when it is interrupted.
func TestAnInterruptedMoveSaysThatItIsNotDone(t *testing.T) {
	slow.Test(t)
	old := startNetwork(t, 7)
	moved, _ := successorOf(t, old)
	old.stop()
	genesis, err := os.ReadFile(old.Genesis)
	must(t, err)
	from := filepath.Join(t.TempDir(), "genesis.json")
	must(t, syscall.Mkfifo(from, 0o600))
	move := old.spawn("move", []string{filepath.Join(bin, "lanternpost"), "move", "--home", moved.home, "--from", from, "--proofs", t.TempDir()})
	pipe, err := os.OpenFile(from, os.O_WRONLY, 0)
	must(t, err)
	must(t, move.Signal(syscall.SIGINT))
	_, err = pipe.Write(genesis)
	must(t, errors.Join(err, pipe.Close()))
	old.awaitEnd(move)
	if said, _ := os.ReadFile(filepath.Join(old.dir, "move.log")); !strings.Contains(string(said), "interrupted: do not delete the old peers yet") {
		t.Errorf("it says %q", said)
	}
}

// A part of the list cannot be brought, since it has been written in the new network. What has come must not pass for the whole list.
func TestAMoveThatBringsOnlyAPartOfTheListKeepsItsGap(t *testing.T) {
	slow.Test(t)
	const supplement = ".lanternpost/folders/supplement/1"
	old := startNetwork(t, 7)
	moved, move := successorOf(t, old)
	owner := script{t, old, old.Home}
	owner.exits(done, "add", t.TempDir(), "album")
	saveText(t, old, supplement, "letters", "--replace")
	saveText(t, old, supplement, "maps", "--replace")
	var log []struct{ Revision string }
	must(t, owner.exits(done, "log", supplement, "--json").decode(&log))
	owner.exits(done, "prune", supplement, "--keep-from", log[0].Revision)
	moved.exits(done, "put", supplement, moved.file("part", []byte("prints")), "--replace")
	var r result
	eventually(t, "a move has brought the album", func() error {
		if r := lanternpost(moved.home, nil, append(move, "--accept-handover")...); r.code == done {
			t.Fatalf("the move gives %v", r)
		}
		if r = lanternpost(moved.home, nil, "ls"); !strings.Contains(r.stdout, "album") {
			return errors.New(r.String())
		}
		return nil
	})
	if !strings.Contains(r.stderr, "gap") {
		t.Errorf("the list gives %v", r)
	}
}

// Only the proof of the order shows that names have gone, and a move does not carry that.
func TestAMoveKeepsTheGapOfAPrunedSupplement(t *testing.T) {
	slow.Test(t)
	const supplement = ".lanternpost/folders/supplement/1"
	old := startNetwork(t, 7)
	moved, move := successorOf(t, old)
	owner := script{t, old, old.Home}
	owner.exits(done, "add", t.TempDir(), "album")
	saveText(t, old, supplement, "letters", "--replace")
	saveText(t, old, supplement, "maps", "--replace")
	var log []struct{ Revision string }
	must(t, owner.exits(done, "log", supplement, "--json").decode(&log))
	owner.exits(done, "prune", supplement, "--keep-from", log[0].Revision)
	old.kill(old.withRole("steward")...)
	untilMoved(t, moved, append(move, "--accept-handover"))
	old.start(old.withRole("steward")...)
	eventually(t, "the old network takes writes again", func() error {
		if r := lanternpost(old.Home, nil, "freeze", "--undo"); r.code != done {
			return errors.New(r.String())
		}
		if r := lanternpost(old.Home, nil, "put", "trial", "-"); r.code != done {
			return errors.New(r.String())
		}
		return nil
	})
	for _, s := range []script{owner, moved} {
		if r := s.exits(done, "ls"); !strings.Contains(r.stderr, "gap") {
			t.Errorf("in %s the list gives %v", s.home, r)
		}
		s.exits(done, "add", t.TempDir(), "album", "--mend-list")
		if r := s.exits(done, "ls"); strings.Contains(r.stderr, "gap") {
			t.Errorf("in %s the mended list gives %v", s.home, r)
		}
	}
}

// Both networks have added to the first volume and to a supplement, so neither's version of the list may replace the other's in silence.
func TestAFolderThatIsAddedBeforeAMoveDoesNotHideTheOldOnes(t *testing.T) {
	slow.Test(t)
	const volume, supplement = ".lanternpost/folders", ".lanternpost/folders/supplement/1"
	old := startNetwork(t, 7)
	moved, move := successorOf(t, old)
	for _, name := range []string{"album", "letters", "maps"} {
		script{t, old, old.Home}.exits(done, "add", t.TempDir(), name)
	}
	saveText(t, old, volume, "album", "--replace")
	saveText(t, old, supplement, "letters", "--replace")
	saveText(t, old, supplement, "maps", "--replace")
	old.kill(old.withRole("steward")...)
	moved.exits(done, "add", t.TempDir(), "new")
	if r := lanternpost(moved.home, []byte("new"), "put", supplement, "-", "--replace"); r.code != done {
		t.Fatal(r)
	}
	listed := func(want string, gap bool) {
		t.Helper()
		var folders []struct{ Name string }
		r := moved.exits(done, "ls", "--json")
		if must(t, r.decode(&folders)); fmt.Sprint(folders) != want || strings.Contains(r.stderr, "gap") != gap {
			t.Errorf("the list gives %v; want %s, and gap %v", r, want, gap)
		}
	}
	move = append(move, "--accept-handover")
	eventually(t, "the move names the conflict", func() error {
		if r := moved.exits(refused, move...); !strings.Contains(r.stderr, "--replace") {
			return errors.New(r.String())
		}
		return nil
	})
	listed("[{album} {letters} {maps} {new}]", false) // by their labels
	for range 2 {
		untilMoved(t, moved, append(move, "--replace"))
		listed("[{album} {letters} {maps} {new}]", true)
	}
	moved.exits(done, "add", t.TempDir(), "new", "--mend-list")
	untilMoved(t, moved, move)
	listed("[{album} {letters} {maps} {new}]", false)
}

// The new network loses its disks after a move, and with them a deletion and a folder. The owner's home has seen both.
func TestAMoveEndsAGapInTheNewNetworkOnlyIfThatIsAccepted(t *testing.T) {
	slow.Test(t)
	old := startNetwork(t, 7)
	moved, move := successorOf(t, old)
	move = append(move, "--accept-handover")
	saveText(t, old, "deed", "original")
	script{t, old, old.Home}.exits(done, "add", t.TempDir(), "album")
	old.kill(old.withRole("steward")...)
	untilMoved(t, moved, move)
	moved.exits(done, "delete", "deed")
	moved.exits(done, "add", t.TempDir(), "lost")

	next := moved.net
	loseAllDisks(t, next)
	floorless := script{t, next, t.TempDir()}
	for _, name := range []string{"identity.key", "genesis.json"} {
		data, err := os.ReadFile(filepath.Join(moved.home, name))
		must(t, err)
		must(t, os.WriteFile(filepath.Join(floorless.home, name), data, 0o600))
	}
	for _, s := range []script{floorless, moved} {
		eventually(t, "the move names the gap", func() error {
			r := lanternpost(s.home, nil, append(move, "--json")...)
			if r.code == done {
				t.Fatalf("the deleted deed is back: %v", r)
			} else if r.code != refused || !strings.Contains(r.stderr, "--accept-gap") || !strings.Contains(r.stdout, `"gap"`) {
				return errors.New(r.String())
			}
			return nil
		})
	}
	untilMoved(t, moved, append(move, "--accept-gap"))
	untilMoved(t, moved, move)
	if r := moved.exits(done, "get", "deed"); r.stdout != "original" {
		t.Errorf("the deed gives %v", r)
	}
	if r := moved.exits(done, "ls"); !strings.Contains(r.stdout, "album") || !strings.Contains(r.stderr, "gap") {
		t.Errorf("the list has lost a folder, and gives %v", r)
	}
}

// loseAllDisks wipes every peer, and waits for the write-off.
func loseAllDisks(t *testing.T, next *network) {
	peers := next.withRole("peer")
	next.kill(peers...)
	next.wipe(peers...)
	next.start(peers...)
	eventually(t, "the new network has a gap that is written off", func() error {
		var s status
		if r := next.asStranger("status", "--json", "--timeout", "3s"); r.decode(&s) != nil || s.WriteOffs == 0 {
			return errors.New(r.String())
		}
		return nil
	})
}

// The new network loses its disks, and with them the owner's prune. The owner then writes the block again.
func TestAMoveDoesNotBringBackWhatALostOrderHadPruned(t *testing.T) {
	slow.Test(t)
	old := startNetwork(t, 7)
	moved, move := successorOf(t, old)
	move = append(move, "--accept-handover")
	saveText(t, old, "deed", "secret")
	saveText(t, old, "deed", "clean")
	old.kill(old.withRole("steward")...)
	untilMoved(t, moved, move)
	moved.exits(done, "prune", "deed", "--keep-from", moved.answers("revision", "get", "deed", "-o", filepath.Join(t.TempDir(), "deed"))["revision"].(string))
	loseAllDisks(t, moved.net)
	eventually(t, "the deed is written again", func() error {
		if r := lanternpost(moved.home, []byte("clean"), "put", "deed", "-"); r.code != done {
			return errors.New(r.String())
		}
		return nil
	})
	eventually(t, "the move names the gap", func() error {
		r := lanternpost(moved.home, nil, move...)
		if log := lanternpost(moved.home, nil, "log", "deed"); strings.Contains(log.stdout, "\t6 B") {
			t.Fatalf("the pruned revision is back: %v", log)
		} else if !strings.Contains(r.stderr, `"deed"`) || !strings.Contains(r.stderr, "--accept-gap") {
			return errors.New(r.String())
		}
		return nil
	})
}

// untilMoved runs a move until it succeeds, which it does not while a term is changing.
func untilMoved(t *testing.T, moved script, move []string) {
	t.Helper()
	eventually(t, "the collection is moved", func() error {
		if r := lanternpost(moved.home, nil, move...); r.code != done {
			return errors.New(r.String())
		}
		return nil
	})
}

// The owner has not copied identity.key, so register has made the new home another, whose collection is empty.
func TestAMoveWithAnotherKeyDoesNotSucceed(t *testing.T) {
	slow.Test(t)
	old := startNetwork(t, 7)
	moved, move := successorOf(t, old)
	saveText(t, old, "deed", "the only deed")
	old.kill(old.withRole("steward")...)
	must(t, os.RemoveAll(moved.home))
	moved.exits(done, "register", moved.net.asOwner("invite", "collection", "--quota", "10GB"), "--genesis", moved.net.Genesis)
	var r result
	eventually(t, "the old cohort vouches for its lists", func() error {
		if r = lanternpost(moved.home, nil, append(move, "--accept-handover")...); r.code == refused {
			return errors.New(r.String())
		}
		return nil
	})
	if r.code != absent || !strings.Contains(r.stderr, "identity.key") {
		t.Errorf("the deed has not been moved, and the move gives %v", r)
	}
}

// The move reads the genesis under --proofs from a pipe, which holds it after its listing while the old stewards come and go.
func TestAMoveBringsWhatTheOldNetworkSavesMeanwhile(t *testing.T) {
	slow.Test(t)
	old := startNetwork(t, 7)
	moved, move := successorOf(t, old)
	kept := filepath.Join(move[len(move)-1], "genesis.json")
	move = append(move, "--accept-handover", "--accept-unanchored")
	saveText(t, old, "minutes", "draft")
	old.kill(old.withRole("steward")...)

	genesis, err := os.ReadFile(old.Genesis)
	must(t, errors.Join(err, os.Mkdir(filepath.Dir(kept), 0o755), syscall.Mkfifo(kept, 0o600)))
	ended := make(chan result, 1)
	go func() { ended <- lanternpost(moved.home, nil, move...) }()
	var pipe *os.File
	eventually(t, "the move has listed the collection", func() (err error) {
		pipe, err = os.OpenFile(kept, os.O_WRONLY|syscall.O_NONBLOCK, 0)
		return err
	})
	old.start(old.withRole("steward")...)
	eventually(t, "the old network saves a write", func() error {
		if r := lanternpost(old.Home, []byte("final"), "put", "minutes", "-"); r.code != done {
			return errors.New(r.String())
		}
		return nil
	})
	old.kill(old.withRole("steward")...)
	_, err = pipe.Write(genesis)
	must(t, errors.Join(err, os.Remove(kept), os.WriteFile(kept, genesis, 0o644), pipe.Close()))
	if r := <-ended; r.code != done { // a term may have been changing when the stewards died
		untilMoved(t, moved, move)
	}
	if r := moved.exits(done, "get", "minutes"); r.stdout != "final" {
		t.Errorf("the minutes read %q", r.stdout)
	}
}
