package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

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
	for _, node := range n.Nodes {
		if slices.Contains(node.Argv, "--without-peers") {
			t.Errorf("%s goes on without them", node.Dir)
		}
	}
	n.stranger(t).eventually("before", "get", "deed", "--allow-unconfirmed")
}
