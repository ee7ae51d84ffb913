package main

import (
	"os"
	"path/filepath"
	"testing"

	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/base/slow"
)

// With no peer running, the stewards replace the owner, and the old key's writes cannot be finished.
func TestATakeoverThatIsCutShortLeavesTheNewHomeItsRights(t *testing.T) {
	slow.Test(t)
	n := ownNetwork(t, "--peers", "7")
	for _, node := range n.Nodes {
		if node.Role == localnet.Peer {
			p, err := os.FindProcess(node.PID)
			check(t, err)
			check(t, p.Kill())
		}
	}
	heir := user{t, []string{"--home", t.TempDir(), "--genesis", n.Genesis, "--timeout", "4s"}}
	heir.expect(6, "", "recovery", "replace-owner", "--recovery-key", filepath.Join(n.dir, "recovery.key"))
	check(t, n.stop())
	n.resume(t)
	userOf(t, heir.flags[1]).put("deed", "the new owner's")
}
