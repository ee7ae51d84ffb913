package outside

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
)

// One file of a folder is destroyed at every peer, and two peers are down besides.
func TestRestoreBringsBackWhatIsLeftAndNamesTheRest(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 7)
	l := n.startLoad()
	peers := n.withRole("peer")
	folder, restored := filepath.Join(n.dir, "folder"), filepath.Join(n.dir, "restored")
	must(t, os.Mkdir(folder, 0o755))
	const lost = "second"
	files := map[string][]byte{}
	for _, name := range []string{"first", lost, "third"} {
		files[name] = make([]byte, 3*mib+1000)
		rand.Read(files[name])
		must(t, os.WriteFile(filepath.Join(folder, name), files[name], 0o644))
	}
	if r := lanternpost(n.Home, nil, "add", filepath.Dir(n.Home), "secrets"); r.code != badInput {
		t.Errorf("a folder with the home in it must be refused: %v", r)
	}
	eventually(t, "the folder is added", func() error {
		return lanternpost(n.Home, nil, "add", folder, "folder", "--json").decode(new(any))
	})
	n.awaitStatus("repair is over", func(s status) bool { return s.Backlog == 0 })

	n.kill(peers...)
	for _, peer := range peers {
		n.flip(peer, within(files[lost]))
	}
	l.bereft = true
	n.start(peers...)
	l.works("beside the loss")
	n.kill(peers[:2]...)

	r := n.asStranger("restore", "folder", restored)
	if r.code != refused || !strings.Contains(r.stderr, lost) {
		t.Errorf("want exit %d and the name of the lost file, have %v", refused, r)
	}
	for name, want := range files {
		have, err := os.ReadFile(filepath.Join(restored, name))
		if name == lost && err == nil || name != lost && !bytes.Equal(have, want) {
			t.Errorf("%s came back as %d bytes, error %v: %v", name, len(have), err, r)
		}
	}
	n.start(peers[:2]...)
	l.finish(0)
}

// An album is one folder as a client: a put adds it with a new page, and a get restores it.
// Its other files follow from the page, so a mixture of two revisions shows as bytes that nobody sent.
type album struct{ *shell }

func albumFiles(page []byte) map[string][]byte {
	return map[string][]byte{"deep/down/page": page, "index": []byte(digest(page)), "copies": bytes.Repeat(page, 3), "title": []byte("never changes")}
}

func (a album) do(c *call, page []byte) {
	folder := a.home + ".folder"
	os.RemoveAll(folder)
	args := []string{"restore", c.Block, folder}
	if c.Op == put {
		args, c.OnParent = []string{"add", folder, c.Block}, true
		os.MkdirAll(filepath.Join(folder, "deep/down"), 0o755)
		for name, data := range albumFiles(page) {
			os.WriteFile(filepath.Join(folder, name), data, 0o644)
		}
	} else if c.Want != none {
		args = append(args, "--revision", c.Want.String())
	}
	c.Began = now()
	r := lanternpost(a.home, nil, append(append(args, "--json"), a.flags...)...)
	c.Ended, c.Code, c.Said = now(), r.code, r.stderr
	var answer struct {
		Revision   string
		Fresh, Gap bool
	}
	json.Unmarshal([]byte(r.stdout), &answer)
	if c.Gap = answer.Gap; c.Code != done {
		return
	}
	if c.Revision = parseRevision(answer.Revision); c.Op == get {
		page, _ = os.ReadFile(filepath.Join(folder, "deep/down/page"))
		c.Content, c.Fresh = digest(page), answer.Fresh
		for name, want := range albumFiles(page) {
			if have, _ := os.ReadFile(filepath.Join(folder, name)); !bytes.Equal(have, want) {
				c.Content = "a wrong " + name
			}
		}
	}
}

// A visitor reads an album's page through a gateway, and keeps no floor.
type visitor struct{ net *network }

func (v visitor) do(c *call, _ []byte) {
	c.Began = now()
	r := v.net.request("GET", "/files/"+v.net.Collection+"/"+c.Block+"/deep/down/page", nil)
	c.Client, c.Ended, c.Gap = fmt.Sprint("visitor", now()), now(), r.header.Get("Lanternpost-Gap") == "true"
	var documented bool
	if c.Code, documented = exitCodes[r.status]; !documented {
		c.Code = otherError
	}
	if c.Code != done {
		c.Said = r.String()
		return
	}
	c.Revision, c.Content, c.Fresh = parseRevision(r.header.Get("Lanternpost-Revision")), digest(r.body), r.header.Get("Lanternpost-Fresh") == "true"
}

// A folder is added again and again while peers die and pause, and is read meanwhile through the cache of a gateway.
func TestAFolderThatKeepsChangingIsNeverStaleOrMixed(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 9)
	l, folder := n.startLoad(), n.newRecord()
	const name = "family/album"
	folder.also(album{n.newShell()}, call{Client: "archivist", Op: put, Block: name}, 150_000, 300*time.Millisecond)
	folder.also(album{n.newShell()}, call{Client: "restorer", Op: get, Block: name}, 0, 500*time.Millisecond)
	for range 4 {
		folder.also(visitor{n}, call{Op: get, Block: name}, 0, 60*time.Millisecond)
	}
	peers := n.withRole("peer")
	for i := range peers {
		dead, paused := peers[i], peers[(i+4)%len(peers)]
		time.Sleep(2 * time.Second)
		n.kill(dead)
		n.signal(syscall.SIGSTOP, paused)
		time.Sleep(2 * time.Second)
		n.start(dead)
		n.signal(syscall.SIGCONT, paused)
	}
	folder.stopped.Store(true)
	folder.clients.Wait()
	l.works("after the outages")
	l.finish(0)

	n.kill(peers[:2]...)
	reader, saved := album{n.newShell()}, 0
	for _, w := range folder.calls() {
		if !w.saved() {
			continue
		}
		saved++
		eventually(t, "an old revision is restored", func() error {
			c := &call{Client: "historian", Op: get, Block: name, Want: w.Revision}
			if folder.call(reader, c, 0); c.Content != w.Content {
				return fmt.Errorf("%+v", c)
			}
			return nil
		})
	}
	if saved < 2 {
		t.Errorf("only %d revisions of the folder were saved", saved)
	}
}

// A cohort is lost and written off, with the block that lists the collection's folders. The operator's
// guide says to "compare it with your own copy, and `put` or `add` it". The owner's home has seen the lost list.
func TestAnOwnerCanAddItsFoldersAgainAfterAWriteOff(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, 7)
	owner := script{t, n, n.Home}
	books := t.TempDir()
	must(t, os.WriteFile(filepath.Join(books, "letter"), []byte("fair copy"), 0o644))
	owner.exits(done, "add", books, "books")
	peers := n.withRole("peer")
	n.kill(peers...)
	n.wipe(peers...)
	n.start(peers...)
	n.awaitStatus("the loss is written off", func(s status) bool { return s.WriteOffs > 0 && s.Incomplete == 0 })
	n.newRecord().save("writes work", 100)

	if r := lanternpost(n.Home, nil, "add", books, "books"); r.code != done {
		t.Logf("the first attempt: %v", r)
		owner.exits(done, "add", books, "books")
	}
	owner.exits(done, "ls")
}

// Two members are off while a file and a folder are added. Then only those two are running. They cannot confirm
// anything, so what they lack is not "absent", and a list that they give is not known to be whole.
func TestWhatTwoMembersHaveMissedIsNotPassedOffAsAbsent(t *testing.T) {
	slow.Test(t)
	n := foundNetwork(t, 7, nil)
	owner := script{t, n, n.Home}
	books := t.TempDir()
	must(t, os.WriteFile(filepath.Join(books, "old"), []byte("first draft"), 0o644))
	n.asOwner("add", books, "books")
	n.whole("books")
	n.whole(n.label("books"))
	peers := n.withRole("peer")
	n.kill(peers[:2]...)
	must(t, os.WriteFile(filepath.Join(books, "new"), []byte("fair copy"), 0o644))
	owner.exits(done, "add", books, "books")
	owner.exits(done, "add", books, "maps")
	n.kill(peers[2:]...)
	n.start(peers[:2]...)
	eventually(t, "the two answer", func() error { return n.asStranger("ls", "books", "--json").decode(new(any)) })
	home, _ := n.newHome()
	gateway := n.through(home)

	t.Run("a file", func(t *testing.T) {
		if r := n.asStranger("restore", "books", t.TempDir(), "--path", "new"); r.code != refused {
			t.Errorf("restore: %v", r)
		}
		if r := gateway.request("GET", "/files/"+n.Collection+"/books/new", nil); r.status != http.StatusServiceUnavailable {
			t.Errorf("the gateway: %v", r)
		}
	})
	t.Run("a folder", func(t *testing.T) {
		if r := n.asStranger("ls"); r.code == done && !strings.Contains(r.stdout, "maps") && r.stderr == "" {
			t.Errorf("ls leaves a folder out, and gives no warning: %v", r)
		}
		r := gateway.request("GET", "/v1/folders/"+n.Collection, nil)
		if r.status == http.StatusOK && !strings.Contains(string(r.body), "maps") && r.header.Get("Lanternpost-Fresh") != "false" {
			t.Errorf("the gateway leaves a folder out, and does not say that it may have: %v", r)
		}
	})
}

// The list of folders is lost and written off. It says so through any number of adds, until its owner declares it whole.
func TestAGapInTheListOfFoldersStaysUntilItsOwnerEndsIt(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, 7)
	owner, peers, dir := script{t, n, n.Home}, n.withRole("peer"), t.TempDir()
	owner.exits(done, "add", dir, "books")
	n.kill(peers...)
	n.wipe(peers...)
	n.start(peers...)
	n.awaitStatus("the loss is written off", func(s status) bool { return s.WriteOffs > 0 && s.Incomplete == 0 })
	n.newRecord().save("writes work", 100)

	// A script takes each item of a list for a folder, and an empty list for none.
	if r := n.asStranger("ls", "--json"); r.code != refused || strings.HasPrefix(r.stdout, "[") || !strings.Contains(r.stdout, `"gap":true`) {
		t.Errorf("an empty list with a gap gives %v", r)
	}
	owner.exits(done, "add", dir, "maps")
	if r := n.asStranger("ls", "--json"); !strings.Contains(r.stdout, `"maps"`) || !strings.Contains(r.stdout, `"gap":true`) {
		t.Errorf("ls does not report the gap: %v", r)
	}
	if r := n.request("GET", "/v1/folders/"+n.Collection+"?strict", nil); r.status != http.StatusServiceUnavailable || r.header.Get("Lanternpost-Gap") != "true" {
		t.Errorf("a strict list gives %v", r)
	}
	owner.exits(done, "add", dir, "books", "--mend-list")
	eventually(t, "the list is whole", func() error {
		if r := n.asStranger("ls"); r.code != done || strings.Count(r.stdout, "\n") != 2 || r.stderr != "" {
			return errors.New(r.String())
		}
		return nil
	})
}
