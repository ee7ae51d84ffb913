package archive

import (
	"context"
	"errors"
	"os"
	"strings"
	"sync"
	"testing"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

func treeOf(t *testing.T, files ...string) string {
	dir := t.TempDir()
	for _, name := range files {
		write(t, dir+"/"+name, []byte(name))
	}
	return dir
}

// version returns one of several trees that have a file in common, so that each may follow any other.
func version(t *testing.T, file string) string { return treeOf(t, "common", file) }

func expectNewestHas(t *testing.T, m *memory, path string) {
	t.Helper()
	f, err := (&Archive{blocks: m, chunks: m}).open(t.Context(), "tree", client.GetOptions{})
	check(t, err)
	if _, err := f.Lookup(t.Context(), path); err != nil {
		t.Error(err)
	}
}

// inGap is a collection in which the name "tree" has an open gap, until it is written.
type inGap struct {
	*memory
	revisions int    // that the name had when the gap opened
	before    func() // if set, runs before each write of it that is not refused
}

func (c inGap) hides(ctx context.Context, name string) bool {
	history, _ := c.Log(ctx, name)
	return name == "tree" && len(history) == c.revisions
}

func (c inGap) Get(ctx context.Context, name string, o client.GetOptions) (*client.Block, error) {
	b, err := c.memory.Get(ctx, name, o)
	if !c.hides(ctx, name) {
		return b, err
	} else if err != nil || o.Strict {
		return nil, errors.Join(client.ErrRefused, client.ErrGap)
	}
	b.Fresh, b.Gap = false, true
	return b, nil
}

func (c inGap) Put(ctx context.Context, name string, data []byte, o client.PutOptions) (*client.Block, error) {
	if c.hides(ctx, name) && (o.IfAbsent || !o.IfRevision.IsZero()) && !o.AcrossGap {
		return nil, errors.Join(client.ErrRefused, client.ErrGap)
	} else if name == "tree" && c.before != nil {
		c.before()
	}
	return c.memory.Put(ctx, name, data, o)
}

func TestARivalDuringAnAddIsAConflictAndStays(t *testing.T) {
	for _, earlier := range []int{0, 1} {
		for _, when := range []string{"during the upload", "during the upload in a gap", "just before the write in a gap"} {
			a, m := newArchive()
			other := &Archive{blocks: m, chunks: m}
			if earlier > 0 {
				add(t, a, version(t, "old"), "tree")
			}
			rival := sync.OnceFunc(func() {
				add(t, other, version(t, "their draft"), "tree")
				add(t, other, version(t, "theirs"), "tree")
			})
			o := AddOptions{Added: func(Entry) { rival() }}
			switch when {
			case "during the upload in a gap":
				a.blocks = inGap{m, earlier, nil}
			case "just before the write in a gap":
				a.blocks, o.Added = inGap{m, earlier, rival}, nil
			}
			if _, err := a.Add(t.Context(), version(t, "ours"), "tree", o); !errors.Is(err, client.ErrConflict) || len(m.revisions["tree"]) != earlier+2 {
				t.Errorf("two rivals %s, after %d revisions, give %v and leave %d", when, earlier, err, len(m.revisions["tree"]))
			}
			expectNewestHas(t, m, "theirs")
			add(t, a, version(t, "ours"), "tree")
			expectNewestHas(t, m, "ours")
		}
	}
}

func TestAGapThatOpensDuringAnAddHidesNoRival(t *testing.T) {
	a, m := newArchive()
	add(t, a, version(t, "old"), "tree")
	a.blocks = inGap{m, 0, nil}
	hiddenRival := func(Entry) {
		add(t, &Archive{blocks: m, chunks: m}, version(t, "theirs"), "tree")
		m.mu.Lock()
		defer m.mu.Unlock()
		m.revisions["tree"] = nil
	}
	if _, err := a.Add(t.Context(), version(t, "ours"), "tree", AddOptions{Added: hiddenRival}); !errors.Is(err, client.ErrRefused) || len(m.revisions["tree"]) > 0 {
		t.Errorf("the second add from one revision gives %v", err)
	}
	add(t, a, version(t, "ours"), "tree")
}

func TestWhatAGapHidesIsNotReplacedUnasked(t *testing.T) {
	full, empty := treeOf(t, "a", "b"), t.TempDir()
	for what, c := range map[string]struct {
		hidden, path   string // a put has no path
		seen, listLost bool
		want           error
	}{
		"an empty tree over a folder":           {hidden: "folder", path: empty, want: ErrWouldReplace},
		"an empty tree, with the list lost too": {hidden: "folder", path: empty, listLost: true, want: ErrWouldReplace},
		"a lone file over a folder":             {hidden: "folder", path: full + "/a", want: ErrWouldReplace},
		"a block over a folder":                 {hidden: "folder", want: ErrWouldReplace},
		"a block, with the list lost too":       {hidden: "folder", seen: true, listLost: true, want: client.ErrRefused},
		"a folder over a block":                 {hidden: "block", path: full, seen: true, want: ErrWouldReplace},
		"the folder again":                      {hidden: "folder", path: full, seen: true},
		"the folder again, with the list lost":  {hidden: "folder", path: full, seen: true, listLost: true},
		"the block again":                       {hidden: "block", seen: true},
		"the block again, with the list lost":   {hidden: "block", seen: true, listLost: true},
		"a lone file under a new name":          {path: full + "/a"},
	} {
		a, m := newArchive()
		a.timeout /= 100
		switch c.hidden {
		case "folder":
			add(t, a, full, "tree")
		case "block":
			m.save("tree", "a block", 1)
		}
		m.floors = make(map[string]proof.Revision)
		for name, history := range m.revisions {
			if c.seen {
				m.floors[name] = history[0].Revision
			}
		}
		delete(m.revisions, "tree")
		a.blocks = troubled{collection: inGap{m, 0, nil}, get: func(name string) error {
			if c.listLost && IsPartOfList(name) {
				return errors.Join(client.ErrRefused, client.ErrGap)
			}
			return nil
		}}
		a.chunks = a.blocks
		var err error
		if c.path == "" {
			err = m.putGuarded(t, a, "tree", "another", 2)
		} else {
			_, err = a.Add(t.Context(), c.path, "tree", AddOptions{})
		}
		if !errors.Is(err, c.want) || (len(m.revisions["tree"]) > 0) != (err == nil) {
			t.Errorf("%s gives %v, want %v", what, err, c.want)
		}
		if c.path != "" {
			_, err = a.Add(t.Context(), c.path, "tree", AddOptions{Replace: true})
			check(t, err)
		}
	}
}

func TestNoRivalIsBlamedForARevisionThatIsLostDuringAnAdd(t *testing.T) {
	a, m := newArchive()
	add(t, a, version(t, "oldest"), "tree")
	add(t, a, version(t, "old"), "tree")
	lose := func(Entry) {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.revisions["tree"] = m.revisions["tree"][len(m.revisions["tree"])-1:]
	}
	_, err := a.Add(t.Context(), version(t, "new"), "tree", AddOptions{Added: lose})
	if !errors.Is(err, client.ErrConflict) || strings.Contains(err.Error(), "another writer") {
		t.Error(err)
	}
}

func TestTheSameTreeOrAPruneIsNoRival(t *testing.T) {
	a, m := newArchive()
	old, _ := add(t, a, version(t, "old"), "tree")
	dir := version(t, "new")
	prune := func(Entry) { m.Put(t.Context(), "tree", old.Block.Data, client.PutOptions{}) }
	_, err := a.Add(t.Context(), dir, "tree", AddOptions{Added: prune})
	check(t, err)
	expectNewestHas(t, m, "new")

	dir = version(t, "newer")
	var theirs *Folder
	ours, err := a.Add(t.Context(), dir, "tree", AddOptions{Added: func(Entry) { theirs, _ = add(t, a, dir, "tree") }})
	if check(t, err); ours.Block.Revision != theirs.Block.Revision || ours.Date != theirs.Date {
		t.Errorf("the same tree is revision %v and %v", ours.Block.Revision, theirs.Block.Revision)
	}
}

func TestAnAddWhoseFirstAttemptWasSavedIsNotItsOwnRival(t *testing.T) {
	a, m := newArchive()
	lost := client.ErrUnknown
	a.blocks = troubled{collection: m, put: func(name string, save func() error) (err error) {
		if err = save(); name == "tree" && lost != nil {
			err, lost = lost, nil
		}
		return err
	}}
	if add(t, a, version(t, "ours"), "tree"); len(m.revisions["tree"]) != 1 {
		t.Errorf("it has %d revisions", len(m.revisions["tree"]))
	}
}

func TestWhatWouldHideAFolderOrABlockIsRefused(t *testing.T) {
	full, mountPoint, marked := treeOf(t, "a", "b"), t.TempDir(), t.TempDir()
	check(t, os.Mkdir(mountPoint+"/lost+found", 0o700))
	write(t, marked+"/.not-mounted", nil)
	for what, c := range map[string]struct {
		block, rotten bool
		path          string
	}{
		"a folder over a block":                {block: true, path: full},
		"a folder over an unreadable block":    {block: true, rotten: true, path: full},
		"an empty folder":                      {path: t.TempDir()},
		"an empty folder over a lost manifest": {rotten: true, path: t.TempDir()},
		"a lone file over a lost manifest":     {rotten: true, path: full + "/a"},
		"only folders":                         {path: mountPoint},
		"only an empty file":                   {path: marked},
		"a lone file":                          {path: full + "/a"},
	} {
		a, m := newArchive()
		a.timeout /= 100
		if c.block {
			m.save("tree", "a block", 1)
		} else {
			add(t, a, full, "tree")
		}
		old, puts := m.revisions["tree"][0].Revision, m.puts
		if c.rotten {
			a.blocks = rotten{m, old}
		}
		for _, dry := range []bool{true, false} {
			if _, err := a.Add(t.Context(), c.path, "tree", AddOptions{DryRun: dry}); !errors.Is(err, ErrWouldReplace) || m.puts > puts {
				t.Errorf("%s gives %v, after %d writes", what, err, m.puts-puts)
			}
		}
		f, err := a.Add(t.Context(), c.path, "tree", AddOptions{Replace: true})
		if check(t, err); f.Replaced.Revision != old || f.Replaced.IsFolder != (!c.block && !c.rotten) || (f.Replaced.Unknown != nil) != c.rotten {
			t.Errorf("%s has replaced %+v", what, f.Replaced)
		}
		a.blocks = m
		if again, _ := add(t, a, c.path, "tree"); again.Replaced != (Predecessor{}) {
			t.Errorf("%s: with no change it has replaced %+v", what, again.Replaced)
		}
	}
}

func TestABlockThatAnAddHasNotSeenIsNotReplaced(t *testing.T) {
	for _, missed := range []int32{0, 1, 2, 3, 4, 100} {
		a, m := newArchive()
		add(t, a, version(t, "old"), "tree")
		o := AddOptions{Added: func(Entry) { m.save("tree", "a block", 1) }}
		if missed > 0 {
			o.Added(Entry{})
			o.Added = nil
			hesitate(a, m, "tree", missed)
		}
		if _, err := a.Add(t.Context(), version(t, "new"), "tree", o); err == nil || string(m.revisions["tree"][0].Data) != "a block" {
			t.Errorf("a block that %d reads have missed gives %v", missed, err)
		}
	}
}

// A plain write is how an owner goes on after a gap, a loss, or a cohort that was short of members for a while.
func TestABlockIsStillPutWhereItsNameCannotBeReadPlainly(t *testing.T) {
	refusals := func(times int, err error) func(*memory) collection {
		return func(m *memory) collection {
			return troubled{collection: m, get: func(name string) error {
				if name != "tree" && !errors.Is(err, client.ErrGap) {
					return nil
				} else if times--; times < 0 {
					return nil
				}
				return err
			}}
		}
	}
	for state, reads := range map[string]func(*memory) collection{
		"an open gap":                                 refusals(100, errors.Join(client.ErrRefused, client.ErrGap)),
		"a gap that is written off":                   refusals(100, errors.Join(client.ErrAbsent, client.ErrGap)),
		"a tombstone that is unconfirmed for a while": refusals(5, errors.Join(client.ErrRefused, client.ErrDeleted)),
		"a short outage":                              refusals(5, client.ErrRefused),
		"lost bytes":                                  func(m *memory) collection { return rotten{m, m.revisions["tree"][0].Revision} },
		"no confirmation":                             func(m *memory) collection { return hasty{m, 0} },
	} {
		a, m := newArchive()
		m.save("tree", "a block", 1)
		a.chunks = reads(m)
		a.blocks = troubled{collection: m, get: func(name string) error { return map[string]error{"tree": client.ErrRefused}[name] }} // as below a floor
		if err := m.putGuarded(t, a, "tree", "another", 2); err != nil {
			t.Errorf("with %s it gives %v", state, err)
		}
	}
}

// The only holders of a revision's bytes are away, and so are too many of those of the list. Nothing is wrong with the input.
func TestAWriteThatCannotFindOutWhatItReplacesIsRefused(t *testing.T) {
	for _, list := range []error{client.ErrRefused, client.ErrAbsent} { // before the write-off, and after it
		a, m := newArchive()
		a.timeout /= 100
		m.save("tree", "a block", 1)
		a.blocks = troubled{collection: rotten{m, m.revisions["tree"][0].Revision}, get: func(name string) error {
			if IsPartOfList(name) {
				return errors.Join(list, client.ErrGap)
			}
			return nil
		}}
		a.chunks = a.blocks
		putErr := m.putGuarded(t, a, "tree", "another", 2)
		_, addErr := a.Add(t.Context(), treeOf(t, "a", "b"), "tree", AddOptions{})
		for write, err := range map[string]error{"put": putErr, "add": addErr} {
			if !errors.Is(err, client.ErrRefused) || errors.Is(err, client.ErrBadInput) || len(m.revisions["tree"]) > 1 {
				t.Errorf("with a list that is %v, %s gives %v", list, write, err)
			}
		}
	}
}

// loneMember is a hasty collection whose other members never answer.
type loneMember struct{ hasty }

func (c loneMember) Get(ctx context.Context, name string, o client.GetOptions) (*client.Block, error) {
	if o.Strict {
		return nil, client.ErrRefused
	}
	return c.hasty.Get(ctx, name, o)
}

// putGuarded is a put whose members cannot rule out a folder.
func (m *memory) putGuarded(t *testing.T, a *Archive, name, data string, id byte) error {
	guard, err := a.Guard(t.Context(), name)
	if err == nil {
		_, err = guard(client.Obstacle{})
	}
	if err == nil {
		_, err = m.save(name, data, id)
	}
	return err
}

func TestABlockIsNotPutOverAFolder(t *testing.T) {
	a, m := newArchive()
	put := func(name string) error {
		err := m.putGuarded(t, a, name, "a block", 1)
		return err
	}
	check(t, errors.Join(put("block"), put("block")))
	if err := put(labelsOf(m.Collection(), "tree")[0]); !errors.Is(err, ErrWouldReplace) {
		t.Errorf("a block over the list of folders gives %v", err)
	}
	check(t, put("tree"))
	f, err := a.Add(t.Context(), treeOf(t, "a"), "tree", AddOptions{Replace: true})
	check(t, err)
	a.timeout /= 10
	for want, reads := range map[error][]collection{
		ErrWouldReplace: {m, rotten{m, f.Block.Revision}},
		client.ErrRefused: {
			troubled{collection: m, get: func(string) error { return client.ErrRefused }},
			troubled{collection: m, get: func(string) error { return errors.Join(client.ErrRefused, client.ErrDeleted) }},
			loneMember{hasty{m, 1}},
		},
	} {
		for _, a.chunks = range reads {
			if err := put("tree"); !errors.Is(err, want) || len(m.revisions["tree"]) > 2 {
				t.Errorf("with %T it gives %v, want %v", a.chunks, err, want)
			}
		}
	}
}

func TestAGuardPassesAnUnsavedRevisionOnlyIfItCanBeNoFolder(t *testing.T) {
	a, _ := newArchive()
	add(t, a, treeOf(t, "page"), "tree")
	unsaved := proof.Revision{Term: 9, Seq: 9}
	for _, c := range []struct {
		name     string
		manifest bool
		want     error
	}{{"new", true, ErrWouldReplace}, {"tree", false, ErrWouldReplace}, {"new", false, nil}} {
		guard, err := a.Guard(t.Context(), c.name)
		check(t, err)
		if checked, err := guard(client.Obstacle{Revision: unsaved, Manifest: c.manifest}); !errors.Is(err, c.want) || err == nil && checked != unsaved {
			t.Errorf("%+v gives %v, %v", c, checked, err)
		}
	}
}
