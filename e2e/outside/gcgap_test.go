package outside

import (
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing"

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
