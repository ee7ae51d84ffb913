package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/base/ports"
	"lanternpost.org/lanternpost/internal/base/slow"
)

func TestUpResumesAFrozenCollection(t *testing.T) {
	slow.Test(t)
	n := ownNetwork(t, "--peers", "4", "--stewards", "1")
	n.owner(t).put("deed", "before")
	n.owner(t).run("freeze")
	check(t, n.stop())
	n.resume(t)
	n.expectSaid(t, "frozen")
	n.stranger(t).eventually("before", "get", "deed")
	n.owner(t).run("freeze", "--undo")
	n.owner(t).put("deed", "after")
}

func TestUpResumesThoughMostPeersHaveLostTheirFolders(t *testing.T) {
	slow.Test(t)
	n := ownNetwork(t, "--peers", "3", "--stewards", "1") // so every peer has every block
	n.owner(t).put("deed", "before")
	check(t, n.stop())
	for i := range 2 {
		check(t, os.RemoveAll(filepath.Join(n.dir, fmt.Sprint("peer-", i+1))))
	}
	n.resume(t)
	n.expectSaid(t, "whose folders are gone")
	if !n.wentWithoutPeers(t) {
		t.Error("the steward's log does not say that it went on without them")
	}
	for _, node := range n.Nodes {
		if slices.Contains(node.Argv, "--without-peers") {
			t.Errorf("%s would not wait for the peers at its next start either", node.Dir)
		}
	}
	n.stranger(t).eventually("before", "get", "deed", "--allow-unconfirmed")
	n.owner(t).put("another", "after")
}

// Those that cannot start may hold the epochs which show that the stewards have come back from backups.
func TestUpServesReadsAndGoesOnWithoutNoPeerThatCannotStart(t *testing.T) {
	slow.Test(t)
	n := ownNetwork(t, "--peers", "3", "--stewards", "1")
	n.owner(t).put("deed", "before")
	check(t, n.stop())
	for i := range 2 {
		check(t, os.WriteFile(filepath.Join(n.dir, fmt.Sprint("peer-", i+1), "identity.key"), []byte("rot"), 0o600))
	}
	n.resume(t)
	n.expectSaid(t, "the network takes no writes")
	n.expectPeersAwaited(t)
	n.stranger(t).eventually("before", "get", "deed", "--allow-unconfirmed")
}

// Those that are late may hold the epochs which show that the stewards have come back from backups.
func TestUpGoesOnWithoutNoPeerFromOutsideItsFolder(t *testing.T) {
	slow.Test(t)
	n := ownNetwork(t, "--peers", "1", "--stewards", "1")
	n.owner(t).put("deed", "before")
	var pool ports.Pool
	defer pool.Release()
	var outside []*localnet.Process
	for range 2 {
		dir := t.TempDir()
		join := userOf(t, dir).command("join", n.owner(t).run("invite", "peer"), "--genesis", n.Genesis, "--listen", address(t, &pool))
		p, err := localnet.Start(join, filepath.Join(t.TempDir(), "peer.log"))
		check(t, err)
		defer p.Stop(patience)
		outside = append(outside, p)
	}
	for until := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		var status struct{ Peers int }
		said, _ := n.owner(t).command("status", "--json").Output()
		if json.Unmarshal(said, &status) == nil && status.Peers == 3 {
			break
		} else if time.Now().After(until) {
			t.Fatalf("the peers have not joined: %s", said)
		}
	}
	check(t, n.stop())
	for _, p := range outside {
		p.Stop(patience)
	}
	n.resume(t)
	n.expectPeersAwaited(t)
	n.expectSaid(t, "waits for half of the peers")
}

func (n *network) wentWithoutPeers(t *testing.T) bool {
	t.Helper()
	log, err := os.ReadFile(filepath.Join(n.dir, "logs", "steward-1.log"))
	check(t, err)
	return bytes.Contains(log, []byte("as --without-peers says"))
}

func (n *network) expectPeersAwaited(t *testing.T) {
	t.Helper()
	if n.wentWithoutPeers(t) {
		t.Error("the steward goes on without the peers")
	}
}
