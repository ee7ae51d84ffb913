package main

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/base/ports"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/proof"
)

// These tests each run a network of their own, and so take turns.

func TestSavedBlocksSurviveAStopAndAKillOfEveryProcess(t *testing.T) {
	slow.EvenIfShort(t)
	n := ownNetwork(t)
	founded := n.Manifest
	const blocks = 8 // enough to fall in several cohorts
	save := func(content string) {
		for i := range blocks {
			n.owner(t).put(fmt.Sprint(i), content)
		}
	}
	expect := func(content string) {
		reader := n.stranger(t)
		for i := range blocks {
			reader.reads(fmt.Sprint(i), content, "--strict")
		}
	}

	save("before the stop")
	check(t, n.stop())
	for _, node := range founded.Nodes {
		if syscall.Kill(node.PID, 0) == nil {
			t.Errorf("%s outlived up", node.Dir)
		}
	}
	n.resume(t)
	expect("before the stop")

	save("before the kill")
	// All are frozen first, so that none sees another die and stops cleanly.
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		for _, node := range n.Nodes {
			check(t, syscall.Kill(node.PID, signal))
		}
		check(t, n.up.Signal(signal))
	}
	n.up.Wait()
	n.resume(t)
	expect("before the kill")

	if n.Collection != founded.Collection || len(n.Nodes) != 16 || n.Nodes[15].ID != founded.Nodes[15].ID {
		t.Error("resumed another network")
	}
}

func TestFloorsOutliveTheClientAndBeatAWholeNetworkRolledBack(t *testing.T) {
	slow.EvenIfShort(t)
	n := ownNetwork(t, "--peers", "4", "--stewards", "1")
	n.owner(t).put("atlas", "draft")
	check(t, n.stop())
	backup := filepath.Join(t.TempDir(), "backup")
	check(t, exec.Command("cp", "-a", n.dir, backup).Run())

	n.resume(t)
	reader := n.stranger(t)
	n.owner(t).put("atlas", "final")
	reader.reads("atlas", "final")
	check(t, n.stop())

	check(t, os.RemoveAll(n.dir))
	check(t, os.Rename(backup, n.dir))
	n.resume(t)
	n.stranger(t).reads("atlas", "draft")
	if got := reader.expect(4, "", "get", "atlas", "--timeout", "2s"); got != "" {
		t.Errorf("a refusal came with %q", got)
	}
}

func TestANodesArgvStartsItAgain(t *testing.T) {
	slow.EvenIfShort(t)
	n := ownNetwork(t, "--peers", "3", "--stewards", "1") // so every peer must sign
	n.owner(t).put("atlas", "draft")
	peer := n.Nodes[len(n.Nodes)-1]
	check(t, syscall.Kill(peer.PID, syscall.SIGKILL))
	for home.Holder(peer.Dir) != 0 {
		time.Sleep(10 * time.Millisecond)
	}
	n.owner(t).expect(4, "", "get", "atlas", "--strict", "--timeout", "1s")

	again, err := localnet.Start(exec.Command(peer.Argv[0], peer.Argv[1:]...), filepath.Join(n.dir, "logs", "again.log"))
	check(t, err)
	defer again.Stop(patience)
	n.owner(t).put("atlas", "final")
	n.stranger(t).reads("atlas", "final", "--strict")

	check(t, n.stop())
	if home.Holder(peer.Dir) != 0 {
		t.Error("up left the restarted peer running")
	}
}

func TestOldProofsHoldAfterAStewardIsAdded(t *testing.T) {
	slow.EvenIfShort(t)
	n := ownNetwork(t, "--peers", "4", "--stewards", "1")
	owner, old := n.owner(t), filepath.Join(t.TempDir(), "old.proof")
	owner.expect(0, "draft", "put", "atlas", "-", "--proof", old)

	var pool ports.Pool
	defer pool.Release()
	listen, consensus := address(t, &pool), address(t, &pool)
	recruit := userOf(t, t.TempDir(), "--genesis", n.Genesis)
	id := recruit.run("key")
	process, err := localnet.Start(recruit.command("steward", "--listen", listen, "--consensus", consensus),
		filepath.Join(n.dir, "logs", "recruit.log"))
	check(t, err)
	defer process.Stop(patience)

	serving := n.Nodes[0]
	flag := func(name string) string { return serving.Argv[slices.Index(serving.Argv, name)+1] }
	nomination := []string{
		"nominate", "--steward", fmt.Sprintf("%s,%s,%s", id, listen, consensus),
		"--steward", fmt.Sprintf("%v,%s,%s", serving.ID, flag("--listen"), flag("--consensus")),
	}
	recruit.expect(2, "", nomination...)
	userOf(t, serving.Dir).run(nomination...)
	for until := time.Now().Add(patience); !strings.HasPrefix(owner.run("stewards"), id); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(until) {
			t.Fatal("the new steward was never let in")
		}
	}
	newcomer := userOf(t, t.TempDir(), "--genesis", home.GenesisPath(n.Home))
	newcomer.run("register", owner.run("invite", "collection", "--quota", "10GB"))
	newcomer.run("verify", old)
}

func TestUpResumesThoughAStewardHasLostItsFolder(t *testing.T) {
	n := ownNetwork(t, "--peers", "4")
	n.owner(t).put("deed", "before")
	check(t, n.stop())
	check(t, os.RemoveAll(filepath.Join(n.dir, "steward-2")))
	n.resume(t)
	n.stranger(t).reads("deed", "before", "--strict")
	n.owner(t).put("deed", "after")
}

// The council that is voted in is the founders again, but their addresses are then signed.
func TestUpResumesThoughAPortIsTakenAfterAChangeOfCouncil(t *testing.T) {
	slow.Test(t)
	for _, port := range []string{"--listen", "--consensus"} {
		t.Run(port, func(t *testing.T) {
			n := ownNetwork(t, "--peers", "4")
			flag := func(seat int, name string) string {
				return n.Nodes[seat].Argv[slices.Index(n.Nodes[seat].Argv, name)+1]
			}
			nomination := []string{"nominate"}
			for _, seat := range []int{3, 2, 1, 0} {
				nomination = append(nomination, "--steward", fmt.Sprintf("%v,%s,%s", n.Nodes[seat].ID, flag(seat, "--listen"), flag(seat, "--consensus")))
			}
			for _, voter := range n.Nodes[:3] {
				userOf(t, voter.Dir).run(nomination...)
			}
			check(t, n.stop())
			squatter, err := net.Listen("tcp", flag(1, port))
			check(t, err)
			defer squatter.Close()
			n.resume(t)
			n.owner(t).put("deed", "after")
		})
	}
}

// spoil keeps a steward from starting, though its key and ledger are whole. It returns what mends that.
func (n *network) spoil(t *testing.T, name string) (mend func()) {
	path := home.GenesisPath(filepath.Join(n.dir, name))
	check(t, os.WriteFile(path, []byte("rot"), 0o644))
	return func() { check(t, os.Remove(path)) }
}

func (n *network) expectSaid(t *testing.T, text string) {
	t.Helper()
	log, err := os.ReadFile(n.logPath())
	check(t, err)
	expectAll(t, string(log), text)
}

func TestUpResumesThoughAStewardCannotStart(t *testing.T) {
	n := ownNetwork(t, "--peers", "4")
	n.owner(t).put("deed", "before")
	check(t, n.stop())
	n.spoil(t, "steward-2")
	n.resume(t)
	n.expectSaid(t, "steward-2 cannot start, so the other stewards go on without")
	n.stranger(t).reads("deed", "before", "--strict")
	n.owner(t).put("deed", "after")
}

func TestUpServesReadsThoughTwoStewardsHaveLostTheirFolders(t *testing.T) {
	n := ownNetwork(t, "--peers", "4")
	n.owner(t).put("deed", "before")
	check(t, n.stop())
	check(t, os.RemoveAll(filepath.Join(n.dir, "steward-2")))
	check(t, os.RemoveAll(filepath.Join(n.dir, "steward-3")))
	n.resume(t)
	n.expectSaid(t, "takes no writes, since too few stewards can serve")
	n.stranger(t).eventually("before", "get", "deed", "--allow-unconfirmed")
}

func TestUpAdvisesOnlyToMendItsOnlySteward(t *testing.T) {
	n := ownNetwork(t, "--peers", "4", "--stewards", "1")
	check(t, n.stop())
	n.spoil(t, "steward-1")
	n.resume(t)
	log, err := os.ReadFile(n.logPath())
	check(t, err)
	if said := string(log); strings.Contains(said, "move it away") || !strings.Contains(said, "too few stewards can serve: steward-1 cannot start") {
		t.Errorf("up says: %s", said)
	}
}

func TestUpServesReadsAndBeginsNoSecondHistoryIfOnlyBackupsCanStart(t *testing.T) {
	n := ownNetwork(t, "--peers", "4")
	check(t, n.stop())
	backups, restored := t.TempDir(), []string{"steward-1", "steward-3", "steward-4"}
	for _, name := range restored {
		check(t, exec.Command("cp", "-a", filepath.Join(n.dir, name), backups).Run())
	}
	n.resume(t)
	n.owner(t).put("deed", "before")
	for range 3 { // each takes a block of the ledger
		n.owner(t).run("grant", proof.NewSecret().Key().String())
	}
	check(t, n.stop())
	for _, name := range restored {
		check(t, os.RemoveAll(filepath.Join(n.dir, name)))
		check(t, os.Rename(filepath.Join(backups, name), filepath.Join(n.dir, name)))
	}
	mend := n.spoil(t, "steward-2")
	n.resume(t)
	n.expectSaid(t, "takes no writes, since steward-2 cannot start, and has voted on block")
	for _, node := range n.Nodes {
		if slices.Contains(node.Argv, "--without") {
			t.Errorf("%s goes on without the only whole ledger", node.Dir)
		}
	}
	n.stranger(t).eventually("before", "get", "deed", "--allow-unconfirmed")

	check(t, n.stop())
	mend()
	n.resume(t)
	n.owner(t).put("deed", "after")
}

func TestAnEarlyBackupOfAHomeReadsWhileTheStewardsAreDown(t *testing.T) {
	n := ownNetwork(t, "--peers", "4", "--stewards", "1")
	dir, backup := t.TempDir(), t.TempDir()
	owner := userOf(t, dir, "--genesis", n.Genesis)
	owner.expect(3, "", "get", "deed", "--collection", n.owner(t).run("key")) // which makes a key only to read
	check(t, exec.Command("cp", "-a", dir+"/.", backup).Run())
	owner.run("register", n.owner(t).run("invite", "collection", "--quota", "10GB"))
	owner.put("deed", "signed")
	check(t, syscall.Kill(home.Holder(n.Nodes[0].Dir), syscall.SIGKILL))
	if out, err := userOf(t, backup).command("get", "deed").Output(); string(out) != "signed" { // it is unconfirmed once the leases end
		t.Errorf("the backup reads %q: %v", out, err)
	}
}
