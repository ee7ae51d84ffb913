package outside

import (
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
)

// What the lost terms may have held is all below the delete, and waits with it.
func TestGCHasNoDoubtAboutAFolderThatWasDeletedAfterItsGap(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, 7)
	owner, peers, dir := script{t, n, n.Home}, n.withRole("peer"), t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "page"), []byte("text"), 0o644))
	owner.exits(done, "add", dir, "album")
	n.whole("album")
	n.kill(peers...)
	n.wipe(peers[:6]...)
	n.start(peers...)
	n.awaitStatus("the loss is written off", func(s status) bool { return s.WriteOffs > 0 && s.Incomplete == 0 })
	n.whole("album")
	chunk, _, _ := strings.Cut(n.asStranger("ls", "--blocks", "--prefix", ".lanternpost/chunk/").stdout, "\t")
	owner.put(path.Join(path.Dir(chunk), strings.Repeat("a", 64)), "a chunk of a revision that was lost")
	owner.exits(done, "delete", "album")
	if r := owner.exits(done, "gc"); !strings.Contains(r.stdout, "is waiting") {
		t.Error(r)
	}
}

// The lost terms may have held a copy of the manifest under another name, which no listing shows.
func TestGCErasesNoChunkUntilAGapInTheListingIsAccepted(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, 7)
	owner, peers, dir := script{t, n, n.Home}, n.withRole("peer"), t.TempDir()
	n.kill(peers...)
	n.wipe(peers[:6]...)
	n.start(peers...)
	n.awaitStatus("the loss is written off", func(s status) bool { return s.WriteOffs > 0 && s.Incomplete == 0 })
	must(t, os.WriteFile(filepath.Join(dir, "page"), []byte("text"), 0o644))
	owner.exits(done, "add", dir, "album", "--replace")
	owner.exits(done, "delete", "album")
	var r result
	for until := time.Now().Add(2 * time.Minute); !strings.Contains(r.stderr, "accept-gaps"); time.Sleep(time.Second) {
		if r = lanternpost(n.Home, nil, "gc"); time.Now().After(until) || r.code == done && !strings.Contains(r.stdout, "is waiting") {
			t.Fatalf("gc does not stop at the gap: %v", r)
		}
	}
	if r.code != refused {
		t.Error(r)
	}
	owner.exits(done, "accept-gaps")
	if r := owner.exits(done, "gc"); strings.Contains(r.stdout, "is waiting") || strings.HasPrefix(r.stdout, "freed 0") {
		t.Error(r)
	}
}
