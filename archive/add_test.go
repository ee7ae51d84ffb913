package archive

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/proof"
)

// A troubled collection lets a test answer some calls in the network's place.
type troubled struct {
	collection
	get func(name string) error
	put func(name string, save func() error) error
}

func (c troubled) Get(ctx context.Context, name string, o client.GetOptions) (*client.Block, error) {
	if c.get != nil {
		if err := c.get(name); err != nil {
			return nil, err
		}
	}
	return c.collection.Get(ctx, name, o)
}

// List fares as a read of its prefix does. A cohort with a gap lists nothing, and refuses a read until the write-off.
func (c troubled) List(ctx context.Context, o client.ListOptions) (*client.Listing, error) {
	if c.get != nil {
		if err := c.get(o.Prefix); errors.Is(err, client.ErrGap) || errors.Is(err, client.ErrAbsent) {
			return &client.Listing{Caveat: client.Caveat{Gap: errors.Is(err, client.ErrGap)}, Searching: errors.Is(err, client.ErrRefused)}, nil
		} else if err != nil {
			return nil, err
		}
	}
	return c.collection.List(ctx, o)
}

func (c troubled) Put(ctx context.Context, name string, data []byte, o client.PutOptions) (b *client.Block, err error) {
	save := func() (err error) { b, err = c.collection.Put(ctx, name, data, o); return err }
	if c.put == nil {
		return b, save()
	}
	if err := c.put(name, save); err != nil {
		return nil, err
	}
	return b, nil
}

// ErrRefused, which is exit code 4, says that a write certainly did not take effect.
func TestAnAddThatMayHaveTakenEffectIsNotCalledRefused(t *testing.T) {
	a, m := newArchive()
	var attempts int
	a.blocks = troubled{collection: m, put: func(name string, save func() error) error {
		if name != "tree" {
			return save()
		} else if attempts++; attempts == 1 { // it is saved, and the line goes down before the acknowledgements come
			return errors.Join(save(), client.ErrUnknown)
		}
		return client.ErrRefused
	}}
	_, err := a.Add(t.Context(), tree(t), "tree", AddOptions{})
	if _, absent := a.Open(t.Context(), "tree", client.GetOptions{}); absent == nil && err != nil && !errors.Is(err, client.ErrUnknown) {
		t.Errorf("the folder is saved, but the error is %q", err)
	}
}

func TestAnAddThatIsSavedButNotListedIsNotCalledRefused(t *testing.T) {
	a, m := newArchive()
	a.blocks = troubled{collection: m, put: func(name string, save func() error) error {
		if IsPartOfList(name) {
			return client.ErrRefused
		}
		return save()
	}}
	_, err := a.Add(t.Context(), tree(t), "tree", AddOptions{})
	if _, absent := a.Open(t.Context(), "tree", client.GetOptions{}); absent == nil && errors.Is(err, client.ErrRefused) && !errors.Is(err, client.ErrUnknown) {
		t.Errorf("the folder is saved, but the error is ErrRefused: %v", err)
	}
}

// A database or a disk image is rewritten in place while it is being added.
func TestAFileThatChangesWhileItIsReadIsNotSavedAsAMixture(t *testing.T) {
	a, m := newArchive()
	dir, out := t.TempDir(), t.TempDir()
	before, after := noise(2*windowBytes), make([]byte, 2*windowBytes)
	write(t, dir+"/image", before)
	var once sync.Once
	a.chunks = troubled{collection: m, put: func(_ string, save func() error) error {
		once.Do(func() { // the reader is at most a window ahead of its uploads
			f, _ := os.OpenFile(dir+"/image", os.O_WRONLY, 0)
			f.Write(after)
			f.Close()
		})
		return save()
	}}
	warned := false
	f, err := a.Add(t.Context(), dir, "tree", AddOptions{Skipped: func(string) { warned = true }})
	if err != nil || warned {
		return
	}
	check(t, f.Restore(t.Context(), out, RestoreOptions{}))
	if got, _ := os.ReadFile(out + "/image"); !bytes.Equal(got, before) && !bytes.Equal(got, after) {
		t.Errorf("add succeeded without a warning, and saved a file that is neither the old one nor the new")
	}
}

// Entries are looked at, and then opened. Whoever can write in the folder can swap a file for a pipe in between.
func TestAFileSwappedForAPipeDoesNotHangAnAdd(t *testing.T) {
	slow.Test(t)
	a, _ := newArchive()
	dir, spare := t.TempDir(), t.TempDir()
	file, pipe, name := filepath.Join(spare, "file"), filepath.Join(spare, "pipe"), filepath.Join(dir, "a")
	write(t, file, nil)
	check(t, syscall.Mkfifo(pipe, 0o600))
	check(t, os.Link(file, name))
	ctx, stop := context.WithTimeout(t.Context(), 20*time.Second)
	swapped := make(chan struct{})
	defer func() { stop(); <-swapped }()
	go func() {
		defer close(swapped)
		for i := 0; ctx.Err() == nil; i++ {
			os.Link([]string{pipe, file}[i%2], spare+"/next")
			os.Rename(spare+"/next", name)
		}
	}()
	for ctx.Err() == nil {
		done := make(chan struct{})
		limited, cancel := context.WithTimeout(ctx, time.Second)
		go func() { a.Add(limited, dir, "tree", AddOptions{DryRun: true}); close(done) }()
		select {
		case <-done:
			cancel()
		case <-time.After(5 * time.Second):
			cancel()
			f, _ := os.OpenFile(pipe, os.O_WRONLY|syscall.O_NONBLOCK, 0)
			f.Close()
			t.Fatal("add is still waiting, four seconds after its context ended")
		}
	}
}

func TestNoHomesSecretIsAddedUnderAnyName(t *testing.T) {
	other := t.TempDir()
	_, err := home.Identity(other)
	check(t, err)
	key, err := os.ReadFile(home.IdentityPath(other))
	check(t, err)
	for name, secret := range map[string][]byte{"peer/identity.key": key, "backup/old key.txt": key, "peer/gateway.token": []byte(rand.Text())} {
		a, m := newArchive()
		dir := t.TempDir()
		write(t, dir+"/"+name, secret)
		write(t, dir+"/a diary", noise(3<<20))
		for _, path := range []string{dir, dir + "/" + name} {
			if _, err := a.Add(t.Context(), path, "tree", AddOptions{}); !errors.Is(err, client.ErrBadInput) {
				t.Errorf("%s: got %v, want ErrBadInput", name, err)
			}
		}
		m.mu.Lock()
		for block := range m.revisions {
			t.Errorf("%s: %s was written", name, block)
		}
		m.mu.Unlock()
		_, err := a.Add(t.Context(), dir, "tree", AddOptions{Exclude: []string{name}})
		check(t, err)
	}
}

func TestAnInterruptedAddIsUnknownOnlyOnceItsManifestIsSent(t *testing.T) {
	for _, manifest := range []bool{false, true} {
		a, m := newArchive()
		ctx, interrupt := context.WithCancel(t.Context())
		cut := troubled{collection: m, put: func(name string, save func() error) error {
			if IsPartOfList(name) || (name == "tree") != manifest {
				return save()
			}
			interrupt()
			return errors.Join(save(), client.ErrUnknown)
		}}
		a.blocks, a.chunks = cut, cut
		if _, err := a.Add(ctx, tree(t), "tree", AddOptions{}); err == nil || errors.Is(err, client.ErrUnknown) != manifest {
			t.Errorf("the manifest was sent: %v; the error is %v", manifest, err)
		}
		interrupt()
	}
}

func listed(t *testing.T, a *Archive) (names []string, l *List) {
	t.Helper()
	l, err := a.List(t.Context(), false)
	check(t, err)
	for _, f := range l.Folders {
		names = append(names, f.Name)
	}
	return names, l
}

func TestAFolderThatNoListWillTakeIsSavedAndSaysSo(t *testing.T) {
	a, m := newArchive()
	a.blocks = troubled{collection: m, put: func(name string, save func() error) error {
		if IsPartOfList(name) {
			return client.ErrRefused
		}
		return save()
	}}
	if f, _ := add(t, a, t.TempDir(), "maps"); f.Unlisted == nil {
		t.Error("nothing says that the folder is not listed")
	}
	a.blocks = m
	add(t, a, t.TempDir(), "maps")
	if names, _ := listed(t, a); len(names) != 1 {
		t.Errorf("after another add the list is %q", names)
	}
}

// rotten is a collection in which every copy of one revision is damaged.
type rotten struct {
	collection
	revision proof.Revision
}

func (c rotten) Get(ctx context.Context, name string, o client.GetOptions) (*client.Block, error) {
	b, err := c.collection.Get(ctx, name, o)
	if err == nil && b.Revision == c.revision && !o.NoBytes {
		return nil, client.ErrRefused
	} else if err == nil && b.Revision == c.revision {
		b.Data = nil
	}
	return b, err
}

func TestWhatAnUnconfirmedRevisionLacksIsNotAbsent(t *testing.T) {
	a, m := newArchive()
	first, _ := add(t, a, t.TempDir(), "tree")
	_, err := m.Put(t.Context(), "block", []byte("no folder"), client.PutOptions{})
	check(t, err)
	m.revisions["tree"][0].Fresh, m.revisions["block"][0].Fresh = false, false
	for revision, want := range map[proof.Revision]error{{}: client.ErrRefused, first.Block.Revision: client.ErrAbsent} {
		f, err := a.Open(t.Context(), "tree", client.GetOptions{Revision: revision})
		check(t, err)
		if _, err := f.Lookup(t.Context(), "new"); !errors.Is(err, want) {
			t.Errorf("at revision %v: got %v, want %v", revision, err, want)
		}
	}
	if _, err := a.Open(t.Context(), "block", client.GetOptions{}); !errors.Is(err, client.ErrRefused) {
		t.Errorf("a block that may have become a folder gives %v", err)
	}
	if _, err := a.List(t.Context(), true); !errors.Is(err, client.ErrRefused) {
		t.Errorf("a strict list gives %v", err)
	}
}

func TestAddingAgainReplacesAManifestThatIsUnanchoredOrForked(t *testing.T) {
	for _, c := range []struct{ anchored, forked, written bool }{{true, false, false}, {false, false, true}, {true, true, true}} {
		a, m := newArchive()
		dir := t.TempDir()
		first, _ := add(t, a, dir, "tree")
		b := &m.revisions["tree"][0]
		b.Settled, b.Anchored, b.Forked = true, c.anchored, c.forked
		if again, _ := add(t, a, dir, "tree"); (again.Block.Revision != first.Block.Revision) != c.written {
			t.Errorf("%+v: revision %v follows %v", c, again.Block.Revision, first.Block.Revision)
		}
	}
}

// A quarterDown is a network in which a quarter of all chunks' names fall in stalled cohorts.
type quarterDown struct{ collection }

func (q quarterDown) Put(ctx context.Context, name string, data []byte, o client.PutOptions) (*client.Block, error) {
	if proof.ContentRoot([]byte(name))[0]%4 == 0 {
		return nil, client.ErrRefused
	}
	return q.collection.Put(ctx, name, data, o)
}

func TestAThousandChunksAreSavedWhileAQuarterOfTheCohortsAreStalled(t *testing.T) {
	a, m := newArchive()
	a.chunks, a.timeout = quarterDown{m}, 50*time.Millisecond
	u := &uploader{AddOptions: AddOptions{Progress: new(Progress)}, archive: a, spare: room{}.slack(0, false)}
	for i := range 1000 {
		data := fmt.Append(nil, "sheet ", i)
		b := blob{size: int64(len(data)), ChunkID: ChunkID{Space{1}, proof.ContentRoot(data)}}
		check(t, u.upload(t.Context(), b, data, &share{progress: u.Progress}))
		_, err := a.Chunk(t.Context(), b.ChunkID)
		check(t, err)
	}
}

// A gateway makes its token when it first starts, which may be after the tree has been looked over.
func TestATokenThatAppearsDuringAnAddIsNotPublished(t *testing.T) {
	a, _ := newArchive()
	dir := t.TempDir()
	write(t, dir+"/home/genesis.json", nil)
	o := AddOptions{Added: func(Entry) { write(t, dir+"/home/gateway.token", []byte("secret")) }}
	if f, err := a.Add(t.Context(), dir, "tree", o); err == nil {
		t.Errorf("%d files were saved", f.Files)
	} else if !errors.Is(err, client.ErrBadInput) {
		t.Error(err)
	}
}

// A hesitant collection answers the first few reads of the newest revision, and of the log, without confirming them.
// Those reads lack the newest revision.
type hesitant struct {
	*memory
	name  string
	times *atomic.Int32
}

func (c hesitant) Get(ctx context.Context, name string, o client.GetOptions) (*client.Block, error) {
	if name != c.name || !o.Revision.IsZero() || c.times.Add(-1) < 0 {
		return c.memory.Get(ctx, name, o)
	}
	history, _ := c.memory.Log(ctx, name)
	if o.Strict {
		return nil, client.ErrRefused
	}
	b, err := c.memory.Get(ctx, name, client.GetOptions{Revision: history[1].Revision})
	b.Fresh = false
	return b, err
}

func (c hesitant) Log(ctx context.Context, name string) ([]*client.Block, error) {
	history, err := c.memory.Log(ctx, name)
	if name == c.name && c.times.Add(-1) >= 0 {
		history = history[1:]
		history[0].Fresh = false
	}
	return history, err
}

func hesitate(a *Archive, m *memory, name string, times int32) {
	c := hesitant{m, name, new(atomic.Int32)}
	c.times.Store(times)
	a.blocks, a.chunks = c, c
}

// save writes a block. A write that is repeated has the same id.
func (m *memory) save(name, data string, id byte) (*client.Block, error) {
	b, err := m.Put(context.Background(), name, []byte(data), client.PutOptions{})
	m.mu.Lock()
	defer m.mu.Unlock()
	b.Proof.Proposal.ID = proof.WriteID{id}
	return b, err
}

func TestAWriteLearnsWhatItReplacedHoweverTheReadBesideItFares(t *testing.T) {
	for how, c := range map[string]struct {
		readAfter int // attempts of the write, of which there are two
		refusal   error
	}{"first": {0, nil}, "between two attempts": {1, nil}, "late": {2, nil}, "refused": {0, client.ErrRefused}} {
		a, m := newArchive()
		old, _ := add(t, a, tree(t), "name")
		want := Predecessor{Revision: old.Block.Revision, IsFolder: true}
		begin, read := make(chan struct{}), make(chan struct{})
		a.blocks = lateReader{m, begin, read, c.refusal}
		_, got, err := a.Replace(t.Context(), "name", func() (b *client.Block, err error) {
			for attempt := range 3 {
				if attempt == c.readAfter {
					close(begin)
					<-read
				}
				if attempt < 2 {
					b, err = m.save("name", "a block", 1)
				}
			}
			return b, err
		})
		if err != nil || got != want {
			t.Errorf("a read that is %s gives %+v, %v; want %+v", how, got, err, want)
		}
	}
}

// A lateReader makes one read, when it is told to begin.
type lateReader struct {
	*memory
	begin, read chan struct{}
	refusal     error
}

func (c lateReader) Get(ctx context.Context, name string, o client.GetOptions) (*client.Block, error) {
	<-c.begin
	defer close(c.read)
	if c.refusal != nil {
		return nil, c.refusal
	}
	return c.memory.Get(ctx, name, o)
}

func TestAWriteThatCannotLearnWhatItReplacedSaysSo(t *testing.T) {
	a, m := newArchive()
	old, _ := add(t, a, tree(t), "name")
	a.chunks = troubled{collection: m, get: func(string) error { return client.ErrRefused }}
	_, got, err := a.Replace(t.Context(), "name", func() (*client.Block, error) { return m.save("name", "a block", 1) })
	if err != nil || got.Revision != old.Block.Revision || got.Unknown == nil {
		t.Errorf("without the bytes: %+v, %v", got, err)
	}
	hesitate(a, m, "name", 100)
	m.save("name", "another", 2)
	if _, got, err = a.Replace(t.Context(), "name", func() (*client.Block, error) { return m.save("name", "a third", 3) }); err != nil || got.Unknown == nil {
		t.Errorf("without confirmation: %+v, %v", got, err)
	}
}

// A hasty collection confirms only strict reads, as when some members are a moment late. Other reads are behind by so many revisions.
type hasty struct {
	*memory
	behind int
}

func (c hasty) Get(ctx context.Context, name string, o client.GetOptions) (*client.Block, error) {
	history, _ := c.Log(ctx, name)
	if name != "tree" || o.Strict {
		return c.memory.Get(ctx, name, o)
	}
	b, err := c.memory.Get(ctx, name, client.GetOptions{Revision: history[c.behind].Revision})
	b.Fresh = false
	return b, err
}

func TestAnAddDoesNotGoByAReadThatMembersWereAMomentTooLateToConfirm(t *testing.T) {
	a, m := newArchive()
	dir := tree(t)
	add := func(title string) *Folder {
		f, err := a.Add(t.Context(), dir, "tree", AddOptions{Title: title})
		check(t, err)
		return f
	}
	add("Draft")
	saved := add("Letters").Block.Revision
	a.blocks = hasty{m, 0}
	if got := add("").Block.Revision; got != saved {
		t.Errorf("nothing has changed since %v, and it has saved %v", saved, got)
	}
	a.blocks = hasty{m, len(m.revisions["tree"]) - 1}
	if got := add("").Title; got != "Letters" {
		t.Errorf("the title has gone back to %q", got)
	}
}

// withSupplement returns a collection whose names are only in its first supplement.
func withSupplement(t *testing.T, names ...string) (*Archive, *memory) {
	a, m := newArchive()
	for _, name := range names {
		add(t, a, t.TempDir(), name)
		delete(m.revisions, labelsOf(m.Collection(), name)[0])
		_, err := m.Put(t.Context(), supplementPrefix+"1", []byte(name), client.PutOptions{})
		check(t, err)
	}
	return a, m
}

// pruneSupplement leaves of the first supplement only its newest revision, and the order that repeats it.
func pruneSupplement(t *testing.T, m *memory) {
	name := supplementPrefix + "1"
	newest := m.revisions[name][0]
	order, err := m.Put(t.Context(), name, newest.Data, client.PutOptions{})
	check(t, err)
	order.Proof.Proposal.KeepFrom, m.revisions[name] = newest.Revision, m.revisions[name][:2]
}

func TestPruningASupplementGivesTheListAGap(t *testing.T) {
	a, m := withSupplement(t, "letters", "maps")
	pruneSupplement(t, m)
	if names, l := listed(t, a); !l.Gap {
		t.Errorf("the list is %q, with no gap", names)
	}
	add(t, a, t.TempDir(), "letters")
	check(t, a.MendList(t.Context()))
	pruneSupplement(t, m) // which now drops nothing that the volumes lack
	if names, l := listed(t, a); len(names) != 2 || !l.Fresh() {
		t.Errorf("after mending, the list is %q, fresh %v", names, l.Fresh())
	}
}

// Programs that edit tags can put a file's time back afterwards. A change of permissions, though, spoils nothing.
func TestAFileThatChangesUnderItsOldTimeIsNotSavedAsAMixture(t *testing.T) {
	for _, rewritten := range []bool{true, false} {
		path := filepath.Join(t.TempDir(), "recording")
		write(t, path, noise(3*proof.MaxBlockBytes))
		old := time.Date(2001, 2, 3, 4, 5, 6, 0, time.UTC)
		check(t, os.Chtimes(path, old, old))
		root, err := os.OpenRoot(filepath.Dir(path))
		check(t, err)
		defer root.Close()
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		check(t, err)
		defer file.Close()

		change := sync.OnceFunc(func() {
			for before := changeTime(file); changeTime(file) == before; { // the system's clock may be coarse
				check(t, file.Chmod(0o600))
			}
			if rewritten {
				_, err := file.Write(make([]byte, 3*proof.MaxBlockBytes))
				check(t, errors.Join(err, os.Chtimes(path, old, old)))
			}
		})
		w := newTreeWriter(func(chunk []byte, isContent bool) (blob, error) {
			change()
			return make(chunkMap).save(chunk, isContent)
		})
		var disk unix.Statfs_t
		check(t, unix.Statfs(path, &disk))
		refused := rewritten || disk.Type == unix.TMPFS_MAGIC // where it is enough that the file is open for writing
		if err := copyFile(t.Context(), w, root, "recording", &Entry{Path: "recording"}, new(mappings)); (err != nil) != refused {
			t.Errorf("rewritten %v: reading it gives %v", rewritten, err)
		}
	}
}

func changeTime(file *os.File) unix.Timespec {
	var info unix.Stat_t
	_ = unix.Fstat(int(file.Fd()), &info)
	return info.Ctim
}

// A write to a mapped page that is dirty already moves none of the file's times.
func TestAFileThatChangesThroughAMemoryMappingIsNotSavedAsAMixture(t *testing.T) {
	path := filepath.Join(t.TempDir(), "database")
	write(t, path, noise(8*proof.MaxBlockBytes))
	root, err := os.OpenRoot(filepath.Dir(path))
	check(t, err)
	defer root.Close()
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	check(t, err)
	defer file.Close()
	mapped, err := unix.Mmap(int(file.Fd()), 0, 8*proof.MaxBlockBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	check(t, err)
	defer unix.Munmap(mapped)

	stamp := func() { mapped[0]++; mapped[len(mapped)-1]++ }
	stamp()
	w := newTreeWriter(func(chunk []byte, isContent bool) (blob, error) {
		stamp()
		return make(chunkMap).save(chunk, isContent)
	})
	if err := copyFile(t.Context(), w, root, "database", &Entry{Path: "database"}, new(mappings)); err == nil {
		t.Error("it was saved with an old beginning and a new end")
	}
}

func TestAFolderOfANewerFormatIsNamedAndLeftAlone(t *testing.T) {
	a, m := newArchive()
	dir := t.TempDir()
	write(t, filepath.Join(dir, "letter"), []byte("text"))
	for name, header := range map[string]string{"newer": "LPA\x05", "text": "LPA\n"} {
		f, err := a.Add(t.Context(), dir, name, AddOptions{})
		check(t, err)
		_, err = m.Put(t.Context(), name, append([]byte(header), f.Block.Data[len(header):]...), client.PutOptions{})
		check(t, err)
	}
	if list, err := a.List(t.Context(), false); err != nil || list.Fresh() || !slices.Equal(list.Newer, []string{"newer"}) {
		t.Errorf("the list is %+v, with the error %v", list, err)
	}
	if _, err := a.List(t.Context(), true); !errors.Is(err, client.ErrRefused) {
		t.Errorf("a strict list gives %v", err)
	}
	if b, err := m.Get(t.Context(), "newer", client.GetOptions{}); err != nil || !a.identify(t.Context(), "newer", b).IsFolder {
		t.Errorf("a write over it would not know that it replaces a folder; reading it gives %v", err)
	}
	if _, err := a.Add(t.Context(), dir, "newer", AddOptions{}); !errors.Is(err, ErrNewerFormat) {
		t.Errorf("adding over it gives %v", err)
	}
	_, err := a.Add(t.Context(), dir, "text", AddOptions{Replace: true})
	check(t, err)
}

func TestTheFolderOfADryRunAnswersWithoutABlock(t *testing.T) {
	a, _ := newArchive()
	f, err := a.Add(t.Context(), tree(t), "tree", AddOptions{DryRun: true})
	check(t, err)
	if _, err := f.Lookup(t.Context(), "nothing"); !errors.Is(err, client.ErrAbsent) {
		t.Errorf("looking up a path that it lacks gives %v", err)
	}
	if err := f.Restore(t.Context(), t.TempDir(), RestoreOptions{}); !errors.Is(err, client.ErrRefused) {
		t.Errorf("restoring what was never uploaded gives %v", err)
	}
	if err := f.WriteReceipt(t.Context(), new(strings.Builder)); !errors.Is(err, client.ErrBadInput) {
		t.Errorf("its receipt gives %v", err)
	}
}

func TestAFolderKeepsItsTitleThoughItsNewestManifestCannotBeRead(t *testing.T) {
	a, m := newArchive()
	dir := t.TempDir()
	write(t, dir+"/letter", []byte("text"))
	add := func(o AddOptions, unreadable *Folder) *Folder {
		if a.blocks, a.chunks = m, m; unreadable != nil {
			a.blocks, a.chunks = rotten{m, unreadable.Block.Revision}, rotten{m, unreadable.Block.Revision}
		}
		a.timeout, o.Replace = 100*time.Millisecond, true
		f, err := a.Add(t.Context(), dir, "tree", o)
		check(t, err)
		return f
	}
	if f := add(AddOptions{}, add(AddOptions{Title: "Drafts"}, nil)); !f.TitleUnsure {
		t.Errorf("the only title was unreadable, and it has become %q in silence", f.Title)
	}
	if f := add(AddOptions{Title: "Letters"}, add(AddOptions{Note: "third"}, nil)); f.Title != "Letters" || f.TitleUnsure {
		t.Errorf("a title was given, and it is %q; unsure: %v", f.Title, f.TitleUnsure)
	}
	if f := add(AddOptions{}, add(AddOptions{Note: "fifth"}, nil)); f.Title != "Letters" || !f.TitleUnsure {
		t.Errorf("an older revision has the title, and it is %q; unsure: %v", f.Title, f.TitleUnsure)
	}
}
