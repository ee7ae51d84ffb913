package outside

import (
	"errors"
	"strings"
	"testing"

	"lanternpost.org/lanternpost/internal/base/slow"
)

// Every disk is lost, so no revision from before the gap is left to say so.
func TestALogKeepsItsGapWhenTheBlockIsWrittenAgain(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, 7)
	owner, peers := script{t, n, n.Home}, n.withRole("peer")
	var lost, kept struct{ Revision string }
	must(t, lanternpost(n.Home, []byte("lost"), "put", "deed", "-", "--json").decode(&lost))
	n.kill(peers...)
	n.wipe(peers...)
	n.start(peers...)
	n.awaitStatus("the gap is written off", func(s status) bool { return s.Incomplete == 0 && s.InHandover == 0 && s.WriteOffs > 0 })
	eventually(t, "the deed is written again", func() error {
		return lanternpost(n.Home, []byte("kept"), "put", "deed", "-", "--json").decode(&kept)
	})
	n.whole("deed")
	owner.exits(done, "get", "deed", "--strict")

	for _, r := range []result{
		owner.exits(done, "log", "deed", "--json"),
		owner.exits(refused, "prune", "deed", "--keep-from", kept.Revision, "--dry-run", "--json"),
		owner.exits(absent, "prune", "deed", "--keep-from", lost.Revision, "--json"),
	} {
		if !strings.Contains(r.stdout, `"gap":true`) || !strings.Contains(r.stderr, "gap") {
			t.Errorf("no word of the gap: %v", r)
		}
	}
	if r := n.request("GET", n.blocks()+"deed?log", nil); r.status != 200 || r.header.Get("Lanternpost-Fresh") != "false" || r.header.Get("Lanternpost-Gap") != "true" {
		t.Errorf("%v, with %v", r, r.header)
	}
	if r := n.request("GET", n.blocks()+"deed?log&strict", nil); r.status != 503 {
		t.Errorf("a strict log: %v", r)
	}

	owner.exits(done, "prune", "deed", "--keep-from", kept.Revision)
	eventually(t, "the log is whole again", func() error {
		if r := n.request("GET", n.blocks()+"deed?log&strict", nil); r.status != 200 {
			return errors.New(r.String())
		}
		return nil
	})
}
