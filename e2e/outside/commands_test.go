package outside

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"lanternpost.org/lanternpost/internal/base/slow"
)

// "add refuses a folder that has your home in it." The shell has come to its working folder through a link.
func TestAddRefusesTheHomeHoweverTheWorkingFolderWasReached(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, 7)
	top := t.TempDir()
	project, shortcut := filepath.Join(top, "disk", "project"), filepath.Join(top, "scans")
	must(t, errors.Join(os.MkdirAll(project+"/scans", 0o755), os.Mkdir(project+"/library", 0o700), os.Symlink(project+"/scans", shortcut)))
	key, err := os.ReadFile(filepath.Join(n.Home, "identity.key"))
	must(t, err)
	must(t, os.WriteFile(project+"/library/identity.key", key, 0o600))

	add := exec.Command(filepath.Join(bin, "lanternpost"), "add", project, "project", "--home", "../library", "--genesis", n.Genesis)
	add.Dir = shortcut // which also sets PWD, as a shell does
	out, _ := add.CombinedOutput()
	if r := n.request("GET", "/files/"+n.Collection+"/project/library/identity.key", nil); string(r.body) == string(key) {
		t.Errorf("add said %q, and anyone can now fetch the owner's secret key", out)
	}
}

// The manifest's own cohort is well. Exit code 4 says that nothing was written.
func TestAddDoesNotSayRefusedOfAFolderThatItHasSaved(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, 12)
	dir := t.TempDir()
	must(t, lanternpost(n.Home, nil, "add", dir, "first", "--json").decode(new(any)))
	listers := n.whole(n.label("first"))
	var name string
	var stalled []*node
	for i := 0; len(stalled) < 3; i++ {
		name = fmt.Sprint("folder", i)
		must(t, lanternpost(n.Home, nil, "delete", name, "--json").decode(new(any))) // only to find its cohort
		members := n.whole(name)
		stalled = slices.DeleteFunc(slices.Clone(listers), func(p *node) bool { return slices.Contains(members, p) })
	}
	n.signal(syscall.SIGSTOP, stalled[:3]...)
	defer n.signal(syscall.SIGCONT, stalled[:3]...)
	r := lanternpost(n.Home, nil, "add", dir, name, "--timeout", "500ms")
	if saved := lanternpost(n.Home, nil, "ls", name); r.code == refused && saved.code == done {
		t.Errorf("the folder is saved, and add gave %v", r)
	}
}

// "A gap can come with 0, 3, 4, 5 and 9. The JSON then has "gap": true, also when the command fails."
func TestEveryAnswerAboutAFolderWithAGapSaysSoInItsJSON(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, 7)
	peers, dir := n.withRole("peer"), t.TempDir()
	must(t, lanternpost(n.Home, nil, "add", dir, "album", "--json").decode(new(any)))
	n.whole("album")
	n.whole(n.label("album"))
	earlyDisks := n.backUp(peers[:3]...)
	must(t, os.WriteFile(dir+"/deed", []byte("x"), 0o644))
	must(t, lanternpost(n.Home, nil, "add", dir, "album", "--json").decode(new(any)))
	n.kill(peers...)
	n.wipe(peers...)
	earlyDisks()
	n.start(peers...)
	eventually(t, "the album has a gap", func() error {
		if r := n.asStranger("restore", "album", t.TempDir(), "--json", "--timeout", "2s"); !strings.Contains(r.stdout, `"gap":true`) || r.code != done {
			return errors.New(r.String())
		}
		return nil
	})
	for _, args := range [][]string{{"restore", "album", t.TempDir(), "--path", "deed"}, {"ls", "album"}} {
		if r := n.asStranger(append(args, "--json")...); !strings.Contains(r.stdout, `"gap":true`) {
			t.Errorf("%s: exit %d, and the JSON is %q", args[0], r.code, r.stdout)
		}
	}
	// An empty preview has no item in which to say so.
	var left []struct{ Revision string }
	must(t, n.asStranger("log", "album", "--json").decode(&left))
	if r := n.asStranger("prune", "album", "--keep-from", left[0].Revision, "--dry-run"); r.code == done && !strings.Contains(r.stderr, "may have been saved and lost") {
		t.Errorf("the preview of a prune does not warn of the gap: %v", r)
	}
	if r := n.asStranger("prune", "album", "--keep-from", left[0].Revision, "--dry-run", "--json"); !strings.Contains(r.stdout, `"gap":true`) {
		t.Errorf("the JSON of a prune's preview does not have the gap: %v", r)
	}
	// The owner's key, without the floors that are above what is left.
	key, err := os.ReadFile(filepath.Join(n.Home, "identity.key"))
	must(t, err)
	home := t.TempDir()
	must(t, os.WriteFile(filepath.Join(home, "identity.key"), key, 0o600))
	// A prune is refused until the block has been written again. Its own write then has no gap, and the history that it cuts has.
	eventually(t, "the album is written again", func() error {
		return lanternpost(home, []byte("x"), "put", "album", "-", "--replace", "--genesis", n.Genesis, "--json").decode(new(any))
	})
	n.whole("album")
	if r := lanternpost(home, nil, "prune", "album", "--keep-from", left[0].Revision, "--json"); r.code != done || !strings.Contains(r.stdout, `"gap":true`) {
		t.Errorf("the JSON of a prune does not have the gap: %v", r)
	}
}

// After a write-off, "compare it with your own copy, and put or add it". The owner's floor is above what is left of the list of folders.
func TestAnOwnerCanAddAgainAfterAWriteOff(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, 7)
	owner, peers, dir := script{t, n, n.Home}, n.withRole("peer"), t.TempDir()
	owner.exits(done, "add", dir, "deeds")
	n.kill(peers...)
	n.wipe(peers...)
	n.start(peers...)
	eventually(t, "the gap is written off", func() error {
		if r := n.asStranger("get", "deeds", "--timeout", "2s"); r.code != absent {
			return errors.New(r.String())
		}
		return nil
	})
	var r result
	for range 3 {
		if r = lanternpost(n.Home, nil, "add", dir, "deeds"); r.code == done {
			break
		}
	}
	if listed := n.asStranger("ls").stdout; r.code != done || !strings.Contains(listed, "deeds") {
		t.Errorf("the list is %q, and the third add gives %v", listed, r)
	}
}

func TestATombstoneIsNotVerifiedAsAnEmptyFile(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, 7)
	owner, proof, empty := script{t, n, n.Home}, filepath.Join(t.TempDir(), "proof"), filepath.Join(t.TempDir(), "empty")
	must(t, os.WriteFile(empty, nil, 0o644))
	owner.exits(done, "delete", "revocations", "--proof", proof)
	if r := lanternpost(n.Home, nil, "verify", proof, empty); r.code == done && !strings.Contains(r.stdout+r.stderr, "delete") {
		t.Errorf("a tombstone has no content, but verify gives %v", r)
	}
}

// Only two members answer, and both were off during the last writes. "get" warns that its answer is unconfirmed.
func TestAListThatTheCohortCannotConfirmSaysSo(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, 7)
	owner, peers, dir := script{t, n, n.Home}, n.withRole("peer"), t.TempDir()
	owner.exits(done, "add", dir, "letters")
	n.whole("letters")
	n.whole(n.label("letters"))
	n.kill(peers[:2]...)
	eventually(t, "the other five save more", func() error { return lanternpost(n.Home, nil, "add", dir, "maps", "--json").decode(new(any)) })
	owner.exits(done, "add", dir, "letters", "--title", "Letters")
	n.kill(peers[2:]...)
	n.start(peers[:2]...)
	eventually(t, "get gives the older revision, and warns", func() error {
		if r := n.asStranger("get", "letters", "-o", os.DevNull); r.code != done || !strings.Contains(r.stderr, "unconfirmed") {
			return errors.New(r.String())
		}
		return nil
	})

	for _, args := range [][]string{{"ls"}, {"log", "letters"}} {
		if r := n.asStranger(args...); r.code == done && strings.Count(r.stdout, "\n") < 2 && r.stderr == "" {
			t.Errorf("%s leaves out what was saved, and gives no warning: %v", args[0], r)
		}
	}
	home, _ := n.newHome()
	public := n.through(home)
	for _, path := range []string{n.blocks() + "letters?log&strict", "/v1/folders/" + n.Collection + "?strict"} {
		if r := public.request("GET", path, nil); r.status == 200 {
			t.Errorf("%s gives %.120v", strings.Replace(path, n.Collection, "ID", 1), r)
		}
	}
}

// "Allow up to this many folders and links."
func TestAGenerousLimitOnFoldersRefusesNothing(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, 7)
	script{t, n, n.Home}.exits(done, "add", t.TempDir(), "letters")
	if r := lanternpost(n.Home, nil, "restore", "letters", t.TempDir(), "--max-folders", "1000"); r.code != done {
		t.Error(r)
	}
}

// JSON has no way to spell these two names, which an old disk in Latin-1 may well have.
func TestTheJSONTellsApartNamesThatAreNotUTF8(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, 7)
	owner, dir := script{t, n, n.Home}, t.TempDir()
	for _, name := range []string{"caf\xe8", "caf\xe9", "plain"} {
		must(t, os.WriteFile(filepath.Join(dir, name), []byte(strings.Repeat(name, 5000)), 0o644))
	}
	must(t, os.Symlink("caf\xe9", dir+"/link"))
	owner.exits(done, "add", dir, "menus")
	var entries []struct {
		Path   []byte `json:"path_base64"`
		Target []byte `json:"target_base64"`
	}
	must(t, owner.exits(done, "ls", "menus", "--json").decode(&entries))
	if got, want := fmt.Sprintf("%q", entries), `[{"caf\xe8" ""} {"caf\xe9" ""} {"" "caf\xe9"} {"" ""}]`; got != want {
		t.Errorf("ls gives %s, want %s", got, want)
	}

	n.kill(n.withRole("peer")[0])
	var where struct {
		AtRisk [][]byte `json:"at_risk_base64"`
	}
	must(t, owner.exits(done, "where", "menus", "--json").decode(&where))
	if got := fmt.Sprintf("%q", where.AtRisk); !strings.Contains(got, `"menus/caf\xe8" "menus/caf\xe9" "menus/plain"`) {
		t.Errorf("where gives %s", got)
	}
}
