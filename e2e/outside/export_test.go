package outside

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/proof"
)

// hashesOf returns the hash of each file below a folder.
func hashesOf(t *testing.T, dir string) map[string][sha256.Size]byte {
	hashes := make(map[string][sha256.Size]byte)
	must(t, fs.WalkDir(os.DirFS(dir), ".", func(path string, e fs.DirEntry, err error) error {
		if err != nil || !e.Type().IsRegular() {
			return err
		}
		data, err := os.ReadFile(filepath.Join(dir, path))
		hashes[path] = sha256.Sum256(data)
		return err
	}))
	return hashes
}

// spoil replaces some text in each file that matches a pattern, and returns how to undo that.
func spoil(t *testing.T, pattern, old, with string) (undo func()) {
	paths, _ := filepath.Glob(pattern)
	before := make(map[string][]byte)
	for _, path := range paths {
		if data, _ := os.ReadFile(path); strings.Contains(string(data), old) {
			before[path] = data
			must(t, os.WriteFile(path, []byte(strings.ReplaceAll(string(data), old, with)), 0o600))
		}
	}
	if len(before) == 0 {
		t.Fatalf("no %s has %q", pattern, old)
	}
	return func() {
		for path, data := range before {
			must(t, os.WriteFile(path, data, 0o600))
		}
	}
}

// dropFromIndex takes a block out of an export's index, and gives that a right checksum.
// Without a signer it keeps its signature, and with a zero one it has none.
func dropFromIndex(t *testing.T, dir, name string, signer *proof.Secret) (undo func()) {
	path := filepath.Join(dir, "export.json")
	before, err := os.ReadFile(path)
	var compact bytes.Buffer
	must(t, errors.Join(err, json.Compact(&compact, before)))
	text := compact.String()
	replace := func(pattern, with string) (old string) {
		if old = regexp.MustCompile(pattern).FindString(text); old == "" {
			t.Fatalf("the index has no %s", pattern)
		}
		text = strings.Replace(text, old, with, 1)
		return old
	}
	replace(`"name":"`+name+`","revisions":\[.*?\]`, `"name":"","revisions":[]`)
	signature := replace(`"signature":"\w+",`, "")
	if signer != nil && signer.IsZero() {
		signature = ""
		replace(`"maker":"\w+",`, "")
	} else if signer != nil {
		replace(`"maker":"\w+",`, fmt.Sprintf(`"maker":"%v",`, signer.Key()))
	}
	replace(`"checksum":"\w+",`, fmt.Sprintf(`"checksum":"%v",`, proof.Hash{}))
	sum := proof.Hash(sha256.Sum256([]byte(text)))
	if signer != nil && !signer.IsZero() {
		signature = fmt.Sprintf(`"signature":"%x",`, signer.Sign(proof.Digest("lanternpost/export", &sum)))
	}
	replace(`"checksum":"\w+",`, fmt.Sprintf(`"checksum":"%v",%s`, sum, signature))
	return spoil(t, path, string(before), text)
}

// This follows docs/export.md.
func TestACollectionIsExportedFromANetworkOrAHeapAndImportedWhole(t *testing.T) {
	slow.Test(t)
	old := startNetwork(t, 7)
	moved, _ := successorOf(t, old)
	owner, album, scratch := script{t, old, old.Home}, t.TempDir(), t.TempDir()
	live, rescued := filepath.Join(scratch, "live"), filepath.Join(scratch, "rescued")
	page := make([]byte, 3<<20)
	rand.Read(page)
	must(t, os.WriteFile(filepath.Join(album, "page"), page, 0o644))
	owner.exits(done, "add", album, "album")
	saveText(t, old, "letter", "the draft")
	saveText(t, old, "diary", "a secret")
	untilMoved(t, owner, []string{"export", live})

	// A second export takes in what has been written and pruned since.
	saveText(t, old, "letter", "the fair copy")
	saveText(t, old, "diary", "censored")
	owner.exits(done, "prune", "diary", "--keep-from", owner.answers("revision", "get", "diary", "-o", filepath.Join(scratch, "diary"))["revision"].(string))
	old.whole("diary")
	untilMoved(t, owner, []string{"export", live})
	peers := old.withRole("peer")
	eventually(t, "the running peers' folders give proofs with their stamps", func() error {
		var got struct{ Anchored bool }
		if r := lanternpost(old.Home, nil, "export", t.TempDir(), "--from-peers", old.dir, "--json", "--allow-unconfirmed"); r.decode(&got) != nil || !got.Anchored {
			return errors.New(r.String())
		}
		return nil
	})
	old.kill(append(old.withRole("steward"), peers...)...)

	for _, c := range []struct {
		files, old, with string
		code             int
	}{
		{"*.bytes", "the draft", "the drift", invalid},
		{"*.proof", "letter", "latter", invalid},
		{"export.json", `"has_bytes": true`, `"has_bytes": false`, invalid},
		{"export.json", `"version": 1`, `"version": 2`, badInput},
	} {
		undo := spoil(t, filepath.Join(live, c.files), c.old, c.with)
		before := hashesOf(t, live)
		moved.exits(c.code, "import", live)
		if moved.exits(absent, "get", "album"); !maps.Equal(before, hashesOf(t, live)) {
			t.Errorf("the refused import has changed the export with a bad %s", c.files)
		}
		undo()
	}

	// Whoever edits the index can put its checksum right, and can drop the signature or give it their own.
	stranger := proof.NewSecret()
	for _, c := range []struct {
		signer *proof.Secret
		code   int
	}{{nil, invalid}, {new(proof.Secret), refused}, {&stranger, refused}} {
		undo := dropFromIndex(t, live, "letter", c.signer)
		moved.exits(c.code, "import", live)
		moved.exits(absent, "get", "album")
		undo()
	}

	// Every copy of the draft is rotten at first, and then one is not. No store has its index.
	var undo func()
	for _, peer := range peers {
		undo = spoil(t, filepath.Join(peer.Dir, "store", "*.log"), "the draft", "THE DRAFT")
		must(t, os.RemoveAll(filepath.Join(peer.Dir, "store", "index")))
	}
	rescue := []string{"export", rescued, "--from-peers", old.dir}
	newer := filepath.Join(peers[3].Dir, "store", "v99-format")
	must(t, os.WriteFile(newer, nil, 0o600))
	owner.exits(badInput, rescue...)
	if _, err := os.Stat(rescued); err == nil {
		t.Error("the refused export has made its folder")
	}
	must(t, os.Remove(newer))
	owner.exits(refused, rescue...)
	undo()
	before := hashesOf(t, peers[0].Dir)
	owner.exits(9, rescue...)
	if !maps.Equal(before, hashesOf(t, peers[0].Dir)) {
		t.Error("the export has changed a peer's folder")
	}

	// An export that has lost its index is mended from itself.
	must(t, os.Remove(filepath.Join(rescued, "export.json")))
	owner.exits(done, "export", rescued, "--from-peers", rescued, "--allow-unconfirmed")

	moved.exits(refused, "import", rescued)
	moved.exits(absent, "get", "letter")
	untilMoved(t, moved, []string{"import", rescued, "--publish-unsure"})
	if again := moved.answers("revisions_written", "import", live); again["revisions_written"] != 0.0 {
		t.Errorf("the live export has more than the rescued one: %v", again)
	}
	for name, want := range map[string]string{"letter": "the fair copy, the draft, ", "diary": "censored, censored, "} {
		var log []struct{ Revision string }
		must(t, moved.exits(done, "log", name, "--json").decode(&log))
		var got string
		for _, entry := range log {
			got += moved.exits(done, "get", name, "--revision", entry.Revision).stdout + ", "
		}
		if got != want {
			t.Errorf("the history of the %s is %s", name, got)
		}
	}

	// The collection of an absent owner goes into another only if that is named.
	other := script{t, moved.net, moved.net.Home}
	other.exits(badInput, "import", live)
	untilMoved(t, other, []string{"import", live, "--collection", moved.net.asOwner("key")})
	for _, s := range []script{moved, other} {
		restored := t.TempDir()
		if s.exits(done, "restore", "album", restored); !maps.Equal(hashesOf(t, album), hashesOf(t, restored)) {
			t.Errorf("the album differs in %s", s.home)
		}
	}

	undo = dropFromIndex(t, live, "letter", &stranger)
	untilMoved(t, moved, []string{"import", live, "--made-by", stranger.Key().String()})
	undo()

	namesTheLetter := func(s script, args ...string) {
		t.Helper()
		if r := s.exits(refused, args...); !strings.Contains(r.stderr, `"letter" is left out`) {
			t.Errorf("a revision is gone in silence: %v", r)
		}
	}
	undo = spoil(t, filepath.Join(live, "*.proof"), "letter", "latter")
	for range 2 {
		namesTheLetter(owner, "export", live, "--from-peers", live)
	}
	namesTheLetter(moved, "import", live, "--publish-unsure")
	undo()
	owner.exits(9, "export", live, "--from-peers", live)

	// Every charter names this member. At first all the stores have lost theirs. Then only one has them, and that has lost the diary.
	member, err := hex.DecodeString(fmt.Sprint(peers[0].ID))
	must(t, err)
	for _, peer := range peers {
		undo = spoil(t, filepath.Join(peer.Dir, "store", "*.log"), string(member), strings.Repeat("x", len(member)))
	}
	rescue[1] = t.TempDir()
	namesTheLetter(owner, rescue...)
	undo()
	spoil(t, filepath.Join(peers[len(peers)-1].Dir, "store", "*.log"), "diary", "DAIRY")
	owner.exits(9, rescue...)
}
