package outside

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

const foundLost = 8 // the exit code of check

// A curator has a collection of its own, in which it adds, deletes and prunes one folder during a storm, while gc runs beside it.
type curator struct {
	script
	shell  *shell
	trees  []string // each has one of its two files in common with each other
	folder string

	first, last edition
	unread      bool // the last has yet to be restored, so nothing may be ordered against it
}

// An edition is a revision of the folder that was saved, with the tree that it has.
type edition struct{ revision, tree string }

// startCurators needs level 5. It returns their last checks, for when the storm has settled.
func (s *storm) startCurators(timing string) (finish func()) {
	hasty, wary := s.newCurator("0"), s.newCurator("24h")
	s.erasers = append(s.erasers, hasty.key())
	for _, c := range []*curator{hasty, wary} {
		s.load.repeat(500*time.Millisecond, c.work)
		s.load.repeat(time.Second, func(int) { c.shell.run("gc") })
	}
	s.load.repeat(3*time.Second, wary.trespasser())
	bucketFinishes := s.startBucket()
	return func() {
		bucketFinishes()
		s.check(gcKeepsTheNeeded, func() { hasty.restores(hasty.add()) })
		if timing == "local" { // with the public timers, a former member keeps its copies for a day
			s.check(spaceComesBack, hasty.freesAll)
		}
		s.check(exportIsWhole, func() { wary.isCopiedTo(s.newCurator("24h")) })
		s.check(cancelBringsBack, func() {
			wary.cancel()
			wary.restores(wary.first)
		})
		s.check(ownerIsReplaced, func() { wary.outlivesATheft(leases[timing]) })
	}
}

func (s *storm) newCurator(retention string) *curator {
	home, _ := s.newHome()
	c := &curator{script: script{s.t, s.network, home}, shell: &shell{s.network, home, []string{"--genesis", s.Genesis}}, folder: "kept-for-" + retention}
	invitation := s.asOwner("invite", "collection", "--quota", "1GB")
	c.insist("register", invitation, "--retention", retention)
	var files [3][300_000]byte
	for i := range files {
		rand.Read(files[i][:])
	}
	for i := range files {
		tree := fmt.Sprint(filepath.Base(home), "-tree", i)
		c.file(tree+"/a", files[i][:])
		c.trees = append(c.trees, filepath.Dir(c.file(tree+"/b", files[(i+1)%len(files)][:])))
	}
	return c
}

func (c *curator) insist(args ...string) (r result) {
	eventually(c.T, args[0]+" is done", func() error {
		if r = lanternpost(c.home, nil, slices.Concat(args, c.shell.flags, []string{"--json"})...); r.code != done {
			return errors.New(r.String())
		}
		return nil
	})
	return r
}

func (c *curator) judge(rule string, kept bool, evidence any) {
	if kept {
		tallied.add(rule, 1, 0)
		return
	}
	tallied.add(rule, 1, 1)
	c.Errorf("%q is broken at %v, for %s: %+v", rule, now(), c.home, evidence)
}

// work takes one turn. A call that fails proves nothing, so a revision that cannot be restored is tried again, to the storm's end and after.
func (c *curator) work(turn int) {
	if !c.unread {
		tree := c.trees[turn%len(c.trees)]
		if r, _ := c.shell.run("add", tree, c.folder, "--replace"); r.code == done {
			c.noteAdded(r, tree)
			c.isListed(true)
		}
		return
	}
	if r, _ := c.shell.run("check"); r.code == done || r.code == foundLost {
		var report struct{ Checked int }
		c.judge(checkCoversAll, r.code == done && r.decode(&report) == nil && report.Checked == 2, r)
	}
	if c.restore(c.last) != nil {
		return
	}
	if c.unread = false; turn%4 < 2 {
		c.shell.run("prune", c.folder, "--keep-from", c.last.revision)
	} else if r, _ := c.shell.run("delete", c.folder); r.code == done {
		c.isListed(false)
	}
}

func (c *curator) noteAdded(r result, tree string) {
	var saved struct{ Revision string }
	if err := r.decode(&saved); err != nil {
		c.Error(err)
	}
	if c.last, c.unread = (edition{saved.Revision, tree}), true; c.first == (edition{}) {
		c.first = c.last
	}
}

// add returns the edition that has yet to be restored, and saves one if there is none.
func (c *curator) add() edition {
	if !c.unread {
		c.noteAdded(c.insist("add", c.trees[0], c.folder, "--replace"), c.trees[0])
	}
	return c.last
}

func (c *curator) isListed(want bool) {
	if r, _ := c.shell.run("ls", "--blocks"); r.code == done {
		c.judge(listingIsCurrent, strings.Contains(r.stdout, `"`+c.folder+`"`) == want, r)
	}
}

func (c *curator) restore(e edition) error {
	dir := c.home + "-restored"
	defer os.RemoveAll(dir)
	r, _ := c.shell.run("restore", c.folder, dir, "--revision", e.revision)
	if r.code != done {
		return errors.New(r.String())
	}
	differs := func(name string) bool {
		have, _ := os.ReadFile(filepath.Join(dir, name))
		want, err := os.ReadFile(filepath.Join(e.tree, name))
		return err != nil || !bytes.Equal(have, want)
	}
	c.judge(gcKeepsTheNeeded, !differs("a") && !differs("b"), r)
	return nil
}

func (c *curator) restores(e edition) {
	eventually(c.T, "revision "+e.revision+" is restored", func() error { return c.restore(e) })
}

func (c *curator) cancel() {
	eventually(c.T, "no order waits", func() error {
		if r, _ := c.shell.run("cancel", c.folder); r.code != absent {
			return errors.New(r.String())
		}
		return nil
	})
}

// freesAll wants the files' bytes, which are random and so stored as they are, gone from every running peer.
func (c *curator) freesAll() {
	c.insist("delete", c.folder)
	eventually(c.T, "no peer has the deleted files", func() error {
		r, _ := c.shell.run("gc")
		for _, tree := range c.trees {
			sample := c.read(filepath.Join(tree, "a"))[:64]
			for _, peer := range c.net.running("peer") {
				if c.net.stores(peer, sample) {
					return fmt.Errorf("%s has %s/a, after %v", peer.Dir, tree, r)
				}
			}
		}
		return nil
	})
}

// isCopiedTo wants the oldest and the newest edition in the other's collection, though orders hide the oldest.
func (c *curator) isCopiedTo(heir *curator) {
	newest, export := c.add(), c.home+"-export"
	c.insist("export", export)
	heir.insist("import", export, "--collection", heir.key())
	heir.cancel()
	var log []struct{ Revision string }
	must(c.T, heir.insist("log", c.folder).decode(&log))
	heir.restores(edition{log[0].Revision, newest.tree})
	heir.insist("restore", c.folder, export+"-oldest", "--revision", log[len(log)-1].Revision)
}

// trespasser returns a writer who may write and prune only under another prefix, and keeps trying that on the folder.
// If it got through without saying so, the curator would find its folder changed.
func (c *curator) trespasser() func(int) {
	home, _ := c.net.newHome()
	writer := &curator{script: script{c.T, c.net, home}, shell: &shell{c.net, home, c.shell.flags}}
	var granted struct{ Grant string }
	must(c.T, c.insist("grant", writer.key(), "--prefix", "annex/", "--prune").decode(&granted))
	writer.insist("accept", granted.Grant)
	writer.shell.flags = append([]string{"--collection", c.key()}, c.shell.flags...)
	return func(turn int) {
		args := [][]string{{"delete", c.folder}, {"put", c.folder, c.net.Genesis, "--replace"}}[turn%2]
		if r, _ := writer.shell.run(args...); r.code == done || strings.Contains(r.stderr, "annex/") {
			c.judge(prefixBinds, r.code != done, r)
		}
	}
}

func (c *curator) key() string { return c.answers("id", "key")["id"].(string) }

// outlivesATheft has the owner's key delete the folder. A new owner then takes over, and gets back even the oldest edition.
func (c *curator) outlivesATheft(lease time.Duration) {
	c.insist("add", c.trees[0], c.folder, "--replace")
	c.insist("delete", c.folder)
	heir := *c
	heir.home, _ = c.net.newHome()
	heir.shell = &shell{c.net, heir.home, c.shell.flags}
	heir.insist("recovery", "replace-owner", "--recovery-key", filepath.Join(c.home, "recovery.key"))
	time.Sleep(lease * 5 / 4) // by when no member can vote that has not heard of it
	if r, _ := c.shell.run("put", "ransom", c.net.Genesis); r.code == done {
		c.Errorf("the old key still writes: %v", r)
	}
	heir.cancel()
	heir.insist("gc")
	heir.restores(c.first)
	heir.insist("restore", c.folder, heir.home+"-newest")
}

// spoil rots one file of a new folder on every disk. That is a true loss, so it must come after all that is judged within f.
func (s *storm) spoil() {
	c := s.newCurator("24h")
	saved, target := c.add(), c.home+"-part"
	eventually(s.t, "every member has the folder", func() error {
		var report struct{ Short []any }
		if r := c.insist("check"); r.decode(&report) != nil || len(report.Short) > 0 {
			return errors.New(r.String())
		}
		return nil
	})
	peers := s.running("peer")
	s.tell("rot on every disk")
	s.signal(syscall.SIGSTOP, peers...)
	awaitStop(peers)
	for _, peer := range peers {
		s.flip(peer, within(c.read(filepath.Join(saved.tree, "a"))))
	}
	s.signal(syscall.SIGCONT, peers...)
	isLost := func(flags ...string) {
		eventually(s.t, "check finds the loss", func() error {
			r := lanternpost(c.home, nil, append([]string{"check", c.folder}, flags...)...)
			if r.code == done {
				s.t.Fatalf("a file is lost, and yet %v", r)
			} else if r.code != foundLost {
				return errors.New(r.String())
			}
			return nil
		})
	}
	s.check(rotIsNamed, func() {
		isLost()
		eventually(s.t, "the other file is restored", func() error {
			r := c.exits(refused, "restore", c.folder, target)
			if _, err := os.Stat(filepath.Join(target, "a")); err == nil {
				s.t.Fatalf("the lost file has been written: %v", r)
			}
			if have, _ := os.ReadFile(filepath.Join(target, "b")); !bytes.Equal(have, c.read(filepath.Join(saved.tree, "b"))) {
				return errors.New(r.String())
			}
			return nil
		})
	})
	s.check(rotIsMended, func() {
		blocks := func() int { return len(items(c.insist("ls", "--blocks", "--prefix", ".lanternpost/chunk/").stdout)) }
		before := blocks()
		isLost("--repair-from", c.trees[1])
		c.equal(blocks(), before)
		c.insist("check", c.folder, "--repair-from", saved.tree)
		c.restores(saved)
	})
}
