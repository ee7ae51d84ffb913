package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/protocol/client/survey"
	"lanternpost.org/lanternpost/proof"
)

// withdrawn is a collection in which one block's newest revision is a tombstone.
type withdrawn struct {
	collection
	name string
}

func (c withdrawn) Get(ctx context.Context, name string, o client.GetOptions) (*client.Block, error) {
	if name == c.name && o.Revision.IsZero() {
		return nil, client.ErrAbsent
	}
	return c.collection.Get(ctx, name, o)
}

// "If some chunks cannot be had, restore brings back the rest." That holds for a folder that was deleted by mistake too.
func TestAnOldRevisionOfADeletedFolderIsRestoredAroundALostChunk(t *testing.T) {
	slow.EvenIfShort(t)
	a, m := newArchive()
	dir, out := t.TempDir(), t.TempDir()
	const files = 400
	for i := range files {
		write(t, fmt.Sprintf("%s/%03d", dir, i), bytes.Repeat(fmt.Appendf(nil, "%03d ", i), smallFileBytes/3))
	}
	f, _ := add(t, a, dir, "tree")
	m.lose(contentAt(t, f, "000"))
	a.blocks = withdrawn{m, "tree"}
	f, err := a.Open(t.Context(), "tree", client.GetOptions{Revision: f.Block.Revision})
	check(t, err)
	err = f.Restore(t.Context(), out, RestoreOptions{})
	if got := len(unfinished(t, out)); got != files-1 {
		t.Errorf("one file of %d is lost, and %d were restored: %v", files, got, err)
	}
}

// A restore that is killed leaves its unfinished file behind. If that folder is then added, it must still come back exactly.
func TestAFolderWithAKilledRestoresLeftoverComesBackExactly(t *testing.T) {
	a, m := newArchive()
	dir, out := t.TempDir(), t.TempDir()
	film, leftover := noise(3<<20), fmt.Sprintf(".lanternpost-%.24s", proof.ContentRoot([]byte("film")))
	write(t, dir+"/film", film)
	write(t, dir+"/"+leftover, film[:1000])
	f, err := a.Add(t.Context(), dir, "tree", AddOptions{withDrafts: true})
	check(t, err)
	a.chunks = distant{m}
	err = f.Restore(t.Context(), out, RestoreOptions{})
	if got, _ := os.ReadFile(out + "/film"); err == nil && !bytes.Equal(got, film) {
		t.Errorf("restore succeeded, and the film has %d bytes of %d", len(got), len(film))
	}
	if _, missing := os.Stat(out + "/" + leftover); err == nil && missing != nil {
		t.Errorf("restore succeeded: %v", missing)
	}
}

// distant is a collection at the end of a line of 100 ms.
type distant struct{ collection }

func (c distant) Get(ctx context.Context, name string, o client.GetOptions) (*client.Block, error) {
	time.Sleep(100 * time.Millisecond)
	return c.collection.Get(ctx, name, o)
}

// Two runs of one restore overlap, as when a timer starts the next. One that succeeds must have written whole files.
func TestARestoreThatSucceedsBesideAnotherHasWrittenWholeFiles(t *testing.T) {
	a, m := newArchive()
	dir, out, film := t.TempDir(), t.TempDir(), noise(3<<20)
	write(t, dir+"/film", film)
	f, _ := add(t, a, dir, "tree")
	a.chunks = distant{m}
	stalled := *f
	stalled.archive = &Archive{blocks: m, chunks: silent{m}}
	ctx, interrupt := context.WithCancel(t.Context())
	ended := make(chan error)
	time.AfterFunc(50*time.Millisecond, func() { ended <- stalled.Restore(ctx, out, RestoreOptions{}) })
	err := f.Restore(t.Context(), out, RestoreOptions{})
	interrupt()
	<-ended
	if got, _ := os.ReadFile(out + "/film"); err == nil && !bytes.Equal(got, film) {
		t.Errorf("restore succeeded, and the film has %d bytes of %d", len(got), len(film))
	}
}

// silent is a collection that never answers a read.
type silent struct{ collection }

func (silent) Get(ctx context.Context, _ string, _ client.GetOptions) (*client.Block, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

// "restore --path P brings back one file or folder." A writer leaves one page out, and leads the rest through a link.
func TestRestoringOnePathWritesNothingBesideIt(t *testing.T) {
	a, m := newArchive()
	chunks, key := make(chunkMap), "an attacker's key"
	planted := Entry{Path: "docs/in/authorized_keys", Perm: 0o600, packed: true, Size: int64(len(key)), SHA256: sha256.Sum256([]byte(key))}
	root := chunks.branch(
		leafOf(nil, Entry{Path: "docs", Kind: Dir, Perm: 0o755}, Entry{Path: "docs/in", Kind: Link, Target: "../.ssh"}),
		leafOf(nil, Entry{Path: "docs/never uploaded", Kind: Dir}),
		leafOf([]blob{chunks.put(key)}, planted),
	)
	delete(chunks, root.children[1].page.ChunkID)
	f := m.plantFolder(t, a, manifestOf(Counts{Files: 1, Bytes: planted.Size, FoldersAndLinks: 3}, root), chunks)
	home := t.TempDir()
	write(t, home+"/.ssh/authorized_keys", []byte("my key"))
	err := f.Restore(t.Context(), home, RestoreOptions{Path: "docs"})
	if got, _ := os.ReadFile(home + "/.ssh/authorized_keys"); string(got) != "my key" {
		t.Errorf("restoring docs has replaced .ssh/authorized_keys with %q; it ended with: %v", got, err)
	}
}

// "Files of the same names are replaced", and any older revision can be restored.
func TestARevisionCanBeRestoredWhereItsFileHasBecomeAFolder(t *testing.T) {
	a, _ := newArchive()
	dir := t.TempDir()
	write(t, dir+"/a/notes", []byte("one file"))
	write(t, dir+"/z/last", []byte("old"))
	f, _ := add(t, a, dir, "tree")
	check(t, errors.Join(os.Remove(dir+"/a/notes"), os.Mkdir(dir+"/a/notes", 0o755), os.Remove(dir+"/z/last")))
	err := f.Restore(t.Context(), dir, RestoreOptions{})
	if _, missing := os.Stat(dir + "/z/last"); missing != nil {
		t.Errorf("an empty folder in one file's place has stopped the rest: %v", err)
	}
}

// "Files, folders and symbolic links are kept, with permissions, times and each file's SHA-256."
func TestALinksTimeComesBack(t *testing.T) {
	a, _ := newArchive()
	dir, out := t.TempDir(), t.TempDir()
	check(t, os.Symlink("diary", dir+"/link"))
	time.Sleep(1100 * time.Millisecond)
	f, _ := add(t, a, dir, "tree")
	check(t, f.Restore(t.Context(), out, RestoreOptions{}))
	want, _ := os.Lstat(dir + "/link")
	if got, _ := os.Lstat(out + "/link"); got.ModTime().Unix() != want.ModTime().Unix() {
		t.Errorf("its time is %v, and was %v", got.ModTime(), want.ModTime())
	}
}

// Add and restore take paths of up to 4,096 bytes below the top.
func TestAReceiptHoldsForADeepTree(t *testing.T) {
	a, m := newArchive()
	dir := t.TempDir()
	root, err := os.OpenRoot(dir)
	check(t, err)
	defer root.Close()
	check(t, root.MkdirAll(filepath.Clean(strings.Repeat(strings.Repeat("d", 254)+"/", 16)), 0o755))
	f, _ := add(t, a, dir, "tree")
	if _, err := VerifyReceipt(bytes.NewReader(receipt(t, f)), dir, m.Verifier(), m.Now); err != nil {
		t.Errorf("the very tree that was added: …%s", err.Error()[len(err.Error())-40:])
	}
}

func TestARestoreRemovesAbandonedDraftsAndNoOthers(t *testing.T) {
	a, _ := newArchive()
	dir, out := tree(t), t.TempDir()
	f, _ := add(t, a, dir, "tree")
	write(t, out+"/"+draftName("large"), []byte("half"))
	write(t, out+"/"+draftName("deep/er/run"), nil)
	root, err := os.OpenRoot(out)
	check(t, err)
	defer root.Close()
	living, draft, err := newDraft(root, "large")
	check(t, err)
	defer living.Close()

	check(t, f.Restore(t.Context(), out, RestoreOptions{}))
	check(t, root.Remove(draft))
	if got, want := snapshot(t, out), snapshot(t, dir); !maps.Equal(got, want) {
		t.Errorf("restored\n%q\nwant\n%q", got, want)
	}
}

func TestRestoringOnePathSpoilsNothingThatLeadsToIt(t *testing.T) {
	a, _ := newArchive()
	dir, private, occupied := t.TempDir(), t.TempDir(), t.TempDir()
	write(t, dir+"/mail/notes", []byte("notes"))
	check(t, errors.Join(os.Chmod(dir+"/mail", 0o777), os.Mkdir(private+"/mail", 0o700)))
	write(t, occupied+"/mail", []byte("letters"))
	f, _ := add(t, a, dir, "tree")

	check(t, f.Restore(t.Context(), private, RestoreOptions{Path: "mail/notes"}))
	if info, _ := os.Stat(private + "/mail"); info.Mode().Perm() != 0o700 {
		t.Errorf("a private folder has become %v", info.Mode())
	}
	err := f.Restore(t.Context(), occupied, RestoreOptions{Path: "mail/notes"})
	if got, _ := os.ReadFile(occupied + "/mail"); err == nil || string(got) != "letters" {
		t.Errorf("a file that was not asked for has %q, and the restore gave %v", got, err)
	}
}

// A power cut keeps only what was synced: each file before it has its name, and each folder afterwards.
func TestARestoreSyncsAllThatItWritesAndSpoilsNothingIfItCannot(t *testing.T) {
	a, _ := newArchive()
	dir, top := tree(t), t.TempDir()
	f, _ := add(t, a, dir, "tree")
	var mu sync.Mutex
	var synced []fs.FileInfo
	defer func() { syncFile = (*os.File).Sync }()
	syncFile = func(file *os.File) error {
		info, err := file.Stat()
		if err == nil && !info.IsDir() && !draftPattern.MatchString(info.Name()) {
			t.Errorf("%s had its name before it was synced", info.Name())
		}
		mu.Lock()
		defer mu.Unlock()
		synced = append(synced, info)
		return err
	}
	out := top + "/new/copy"
	check(t, f.Restore(t.Context(), out, RestoreOptions{}))
	check(t, filepath.Walk(top, func(path string, info fs.FileInfo, err error) error {
		asItIs := func(s fs.FileInfo) bool { return os.SameFile(s, info) && s.ModTime().Equal(info.ModTime()) }
		if err == nil && info.Mode().Type() != fs.ModeSymlink && !slices.ContainsFunc(synced, asItIs) {
			t.Errorf("%s was not synced", path)
		}
		return err
	}))

	write(t, out+"/large", []byte("my own"))
	syncFile = func(*os.File) error { return syscall.ENOSPC }
	err := f.Restore(t.Context(), out, RestoreOptions{})
	if got, _ := os.ReadFile(out + "/large"); err == nil || string(got) != "my own" {
		t.Errorf("on a full disk the file has %d bytes, and the restore gave %v", len(got), err)
	}
}

// A writer has put junk over a chunk, and the cohort of one of its spare names is down.
func TestAChunkIsFoundInItsHistoryThoughASpareNameIsRefused(t *testing.T) {
	a, m := newArchive()
	dir := tree(t)
	f, _ := add(t, a, dir, "tree")
	names := contentAt(t, f, "deep/er/run").names()
	_, err := m.Put(t.Context(), names[0], []byte("junk"), client.PutOptions{})
	check(t, err)
	a.chunks = troubled{collection: m, get: func(name string) error { return map[string]error{names[2]: client.ErrRefused}[name] }}
	expectRestores(t, f, snapshot(t, dir))
}

func TestATimeFarAheadComesBack(t *testing.T) {
	a, _ := newArchive()
	dir := t.TempDir()
	write(t, dir+"/capsule", nil)
	when := time.Date(2300, 1, 1, 0, 0, 0, 0, time.UTC)
	if spec, err := unix.TimeToTimespec(when); err == nil { // a system of 32 bits has no such time
		check(t, unix.UtimesNano(dir+"/capsule", []unix.Timespec{spec, spec}))
	}
	f, _ := add(t, a, dir, "tree")
	expectRestores(t, f, snapshot(t, dir))
}

// On a disk that ignores case, the second of two such files would replace the first.
func TestNamesThatDifferOnlyInCaseDoNotReplaceEachOther(t *testing.T) {
	a, _ := newArchive()
	dir := t.TempDir()
	const pairs = 40 // of which some fall at the start of a pack
	for i := range pairs {
		for _, name := range []string{"Maps/SHEET %02d", "maps/sheet %02d", "maps/sheet %02d too"} {
			write(t, dir+"/"+fmt.Sprintf(name, i), bytes.Repeat(fmt.Appendf(nil, name, i), 5000))
		}
	}
	f, _ := add(t, a, dir, "tree")
	want := snapshot(t, dir)
	expectRestores(t, f, want)

	defer func(real func(*os.Root, string) (bool, error)) { ignoresCase = real }(ignoresCase)
	ignoresCase = func(*os.Root, string) (bool, error) { return true, nil }
	out := t.TempDir()
	err := f.Restore(t.Context(), out, RestoreOptions{})
	for i := range pairs {
		second := fmt.Sprintf("maps/sheet %02d", i)
		if delete(want, "/"+second); !errors.Is(err, errTwin) || !strings.Contains(err.Error(), second) {
			t.Fatalf("%q is not named: %.300v", second, err)
		}
	}
	if got := unfinished(t, out); !maps.Equal(got, want) {
		t.Errorf("restored %d files and folders, and not the other %d: %.300v", len(got), len(want), err)
	}

	// A folder would remove the file or link that has its name.
	check(t, os.Symlink("elsewhere", dir+"/MAPS"))
	f, _ = add(t, a, dir, "tree")
	if err := f.Restore(t.Context(), t.TempDir(), RestoreOptions{}); !errors.Is(err, errTwin) || !strings.Contains(err.Error(), `"Maps"`) {
		t.Errorf("with a link of a folder's name: %.300v", err)
	}
}

// Some disks take the two ways of writing an accent for one, or fold case further than to capitals, or drop a final dot.
func TestNamesThatSomeDiskTakesForOneDoNotReplaceEachOther(t *testing.T) {
	realCase, realAccents := ignoresCase, normalizes
	defer func() { ignoresCase, normalizes = realCase, realAccents }()
	yes := func(*os.Root, string) (bool, error) { return true, nil }
	for pair, onFAT := range map[[2]string]error{
		{"E\u0301mile", "\u00c9mile"}: nil, {"E\u0301mile", "\u00e9mile"}: nil, {"Strasse", "Straße"}: nil,
		{"notes", "notes."}: errTwin, {"vol./a", "vol/a"}: errTwin,
	} {
		a, _ := newArchive()
		dir := t.TempDir()
		for _, name := range pair {
			write(t, dir+"/"+name, []byte(name))
		}
		f, _ := add(t, a, dir, "tree")
		ignoresCase, normalizes = realCase, realAccents
		expectRestores(t, f, snapshot(t, dir))

		ignoresCase = yes
		if err := f.Restore(t.Context(), t.TempDir(), RestoreOptions{}); !errors.Is(err, onFAT) {
			t.Errorf("%+q gives %v where only case is ignored", pair, err)
		}
		normalizes = yes
		if err := f.Restore(t.Context(), t.TempDir(), RestoreOptions{}); !errors.Is(err, errTwin) {
			t.Errorf("%+q gives %v where accents are normalized", pair, err)
		}
	}
}

// The target itself may be read-only, with its own files in place already.
func TestNamesThatDifferOnlyInCaseDoNotStopARestoreThatNeedNotWriteThem(t *testing.T) {
	a, _ := newArchive()
	dir, out := t.TempDir(), t.TempDir()
	for _, name := range []string{"README", "readme", "sheets/one"} {
		write(t, dir+"/"+name, []byte(name))
	}
	f, _ := add(t, a, dir, "tree")
	check(t, f.Restore(t.Context(), out, RestoreOptions{}))
	check(t, os.Remove(out+"/sheets/one"))

	defer func(real func(*os.Root, string) (bool, error)) { ignoresCase = real }(ignoresCase)
	ignoresCase = func(*os.Root, string) (bool, error) { return false, syscall.EACCES } // which root would never be told
	check(t, f.Restore(t.Context(), out, RestoreOptions{}))
	if got, want := snapshot(t, out), snapshot(t, dir); !maps.Equal(got, want) {
		t.Errorf("restored %v, want %v", got, want)
	}
}

// exFAT has no links, and each of its drivers has its own way of saying so.
func TestADiskWithoutLinksGetsAllTheFiles(t *testing.T) {
	a, _ := newArchive()
	dir := t.TempDir()
	write(t, dir+"/sheets/one", []byte("one"))
	want := snapshot(t, dir)
	check(t, os.Symlink("sheets", dir+"/maps"))
	f, _ := add(t, a, dir, "tree")

	defer func(real func(*os.Root, string, string) error) { symlink = real }(symlink)
	for _, refusal := range []error{syscall.EPERM, syscall.ENOSYS, syscall.EOPNOTSUPP} {
		symlink = func(*os.Root, string, string) error { return refusal }
		out := t.TempDir()
		err := f.Restore(t.Context(), out, RestoreOptions{})
		if got := unfinished(t, out); !maps.Equal(got, want) || err == nil || !strings.Contains(err.Error(), `"maps"`) {
			t.Errorf("with %q it restores %v, and says: %v", refusal, got, err)
		}
	}
}

// FAT32 finds a long name under a short alias too, which it does not list. A hard link that is kept out of the list stands in for that.
func TestANameThatIsAnothersShortAliasDoesNotReplaceIt(t *testing.T) {
	realCase, realList := ignoresCase, readDir
	defer func() { ignoresCase, readDir = realCase, realList }()
	const long, alias = "Long name.txt", "LONGNA~1.TXT"
	for _, name := range []string{alias, alias + "/inside"} {
		a, _ := newArchive()
		dir, out := t.TempDir(), t.TempDir()
		for _, name := range []string{long, name, "OTHERN~1.TXT"} {
			write(t, dir+"/"+name, []byte(name))
		}
		f, _ := add(t, a, dir, "tree")
		check(t, f.Restore(t.Context(), out, RestoreOptions{Path: long}))
		check(t, os.Link(out+"/"+long, out+"/"+alias))

		ignoresCase = func(*os.Root, string) (bool, error) { return true, nil }
		readDir = func(disk fs.FS, dir string) ([]fs.DirEntry, error) {
			list, err := realList(disk, dir)
			return slices.DeleteFunc(list, func(e fs.DirEntry) bool { return e.Name() == alias }), err
		}
		err := f.Restore(t.Context(), out, RestoreOptions{})
		if got, _ := os.ReadFile(out + "/" + alias); string(got) != long || !errors.Is(err, errTwin) || !strings.Contains(err.Error(), alias) {
			t.Errorf("%q leaves %q in the file with that alias, and gives %v", name, got, err)
		}

		readDir = realList // now it is a name of its own, as on exFAT
		check(t, f.Restore(t.Context(), out, RestoreOptions{Overwrite: true}))
		if got, want := snapshot(t, out), snapshot(t, dir); !maps.Equal(got, want) {
			t.Errorf("restored %v, want %v", got, want)
		}
	}
}

func TestADraftThatSomebodyRemovesIsNotBlamedOnTheDisk(t *testing.T) {
	a, _ := newArchive()
	dir, out := t.TempDir(), t.TempDir()
	write(t, dir+"/one", []byte("one"))
	f, _ := add(t, a, dir, "tree")

	defer func(real func(*os.File) error) { syncFile = real }(syncFile)
	syncFile = func(file *os.File) error {
		if draftPattern.MatchString(filepath.Base(file.Name())) {
			return os.Remove(file.Name())
		}
		return nil
	}
	if err := f.Restore(t.Context(), out, RestoreOptions{}); !errors.Is(err, fs.ErrNotExist) || errors.Is(err, errUnfit) {
		t.Errorf("it says: %v", err)
	}
}

// The usual disks take no name of over 255 bytes, as exFAT takes none with a colon.
func TestAFolderWhoseNameTheDiskRefusesDoesNotStopARestore(t *testing.T) {
	a, m := newArchive()
	root := leafOf(nil, Entry{Path: strings.Repeat("a", 1000), Kind: Dir, Perm: 0o755}, Entry{Path: "maps", Kind: Dir, Perm: 0o755})
	f, out := m.plantFolder(t, a, manifestOf(Counts{FoldersAndLinks: 2}, root), nil), t.TempDir()
	err := f.Restore(t.Context(), out, RestoreOptions{})
	if _, missing := os.Stat(out + "/maps"); missing != nil || err == nil {
		t.Errorf("the next folder: %v; the restore says: %s", missing, strings.ReplaceAll(fmt.Sprint(err), root.entries[0].Path, "aaa"))
	}
	check(t, f.Restore(t.Context(), out, RestoreOptions{Path: "maps"}))
}

func TestWhatIsBelowAFolderThatIsLeftOutIsCountedAndPutNowhere(t *testing.T) {
	defer func(real func(*os.Root, string) (bool, error)) { ignoresCase = real }(ignoresCase)
	ignoresCase = func(*os.Root, string) (bool, error) { return true, nil }
	for name, want := range map[string]error{strings.Repeat("a", 1000): errUnfit, "link": errTwin} {
		a, m := newArchive()
		dir := func(path string) Entry { return Entry{Path: path, Kind: Dir, Perm: 0o755} }
		link := func(path string) Entry { return Entry{Path: path, Kind: Link, Target: "maps"} }
		root := leafOf(nil, link("LINK"), dir(name), dir("maps"), dir(name+"/deep"), link(name+"/one"), link(name+"/deep/two"), link("maps/three"))
		f, out := m.plantFolder(t, a, manifestOf(Counts{FoldersAndLinks: 7}, root), nil), t.TempDir()
		if want == errTwin { // as a disk that ignores case would find it
			check(t, os.Symlink("maps", out+"/link"))
		}
		for range 2 {
			err := f.Restore(t.Context(), out, RestoreOptions{})
			if !errors.Is(err, want) || errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), `"`+name+`"`) || !strings.Contains(err.Error(), "\n4 files or folders") {
				t.Errorf("it says: %v", err)
			}
			got := slices.DeleteFunc(slices.Sorted(maps.Keys(unfinished(t, out))), func(path string) bool { return path == "/link" })
			if !slices.Equal(got, []string{"/LINK", "/maps", "/maps/three"}) {
				t.Errorf("it restores %v", got)
			}
		}
	}
}

// The part of the index that has the folders themselves is missing. The disk takes the first's name for another folder's short alias.
func TestNothingGoesIntoAnUnlistedFolderThatCouldNotBeMade(t *testing.T) {
	realCase, realList := ignoresCase, readDir
	defer func() { ignoresCase, readDir = realCase, realList }()
	ignoresCase = func(*os.Root, string) (bool, error) { return true, nil }
	readDir = func(fs.FS, string) ([]fs.DirEntry, error) { return nil, nil }

	a, m := newArchive()
	link := func(path string) Entry { return Entry{Path: path, Kind: Link, Target: "x"} }
	long, alias, out := strings.Repeat("a", 1000), "LONGNA~1", t.TempDir()
	dirs := []Entry{{Path: alias, Kind: Dir}, {Path: long, Kind: Dir}, {Path: "maps", Kind: Dir}}
	below := []Entry{link(alias + "/one"), link(alias + "/two"), link(alias + "/deep/three"), link(long + "/four"), link("maps/five")}
	f := m.plantFolder(t, a, manifestOf(Counts{FoldersAndLinks: 9}, leafOf(nil, dirs...)), nil)
	check(t, os.Mkdir(out+"/"+alias, 0o755))
	root, err := os.OpenRoot(out)
	check(t, err)
	defer root.Close()
	r := &restorer{
		folder: f, root: root, files: newTransfers(t.Context()), unlisted: true,
		entered: make(map[pathKey]*enteredDir), leftOut: make(map[pathKey]bool), claimed: make(map[[8]byte]Kind),
	}
	for _, e := range below {
		check(t, r.entry(e))
	}
	check(t, r.files.finish(nil))
	r.finishDirs(nil)
	if got := slices.Sorted(maps.Keys(unfinished(t, out))); !slices.Equal(got, []string{"/" + alias, "/maps", "/maps/five"}) || len(r.missed) != 2 {
		t.Errorf("it restores %v, and names %d things", got, len(r.missed))
	}
}

// exFAT has no links, and ignores case.
func TestALinkThatTheDiskRefusesIsInNothingsWay(t *testing.T) {
	a, _ := newArchive()
	dir, out := t.TempDir(), t.TempDir()
	write(t, dir+"/readme", []byte("read me"))
	write(t, dir+"/docs/one", []byte("one"))
	want := snapshot(t, dir)
	check(t, errors.Join(os.Symlink("readme", dir+"/README"), os.Symlink("docs", dir+"/Docs")))
	f, _ := add(t, a, dir, "tree")

	realCase, realLink := ignoresCase, symlink
	defer func() { ignoresCase, symlink = realCase, realLink }()
	ignoresCase = func(*os.Root, string) (bool, error) { return true, nil }
	symlink = func(*os.Root, string, string) error { return syscall.EPERM }
	err := f.Restore(t.Context(), out, RestoreOptions{})
	if got := unfinished(t, out); !maps.Equal(got, want) || !errors.Is(err, errUnfit) || errors.Is(err, errTwin) {
		t.Errorf("it restores %v, and says: %v", got, err)
	}
}

func TestALinkThatIsRightIsNotMadeAgain(t *testing.T) {
	a, _ := newArchive()
	dir, out := t.TempDir(), t.TempDir()
	write(t, dir+"/sheets/one", []byte("one"))
	check(t, os.Symlink("sheets", dir+"/maps"))
	f, _ := add(t, a, dir, "tree")
	check(t, f.Restore(t.Context(), out, RestoreOptions{}))
	check(t, os.Remove(out+"/sheets/one"))

	defer func(real func(*os.Root, string, string) error) { symlink = real }(symlink)
	symlink = func(*os.Root, string, string) error { return syscall.EACCES } // as in a read-only target, which root would never be told
	check(t, f.Restore(t.Context(), out, RestoreOptions{}))
	if got, want := snapshot(t, out), snapshot(t, dir); !maps.Equal(got, want) {
		t.Errorf("restored %v, want %v", got, want)
	}
	check(t, errors.Join(os.Remove(out+"/maps"), os.Symlink("elsewhere", out+"/maps")))
	if err := f.Restore(t.Context(), out, RestoreOptions{Overwrite: true}); !errors.Is(err, syscall.EACCES) {
		t.Errorf("with a link that is wrong, it says: %v", err)
	}
}

// exFAT's driver under FUSE decodes overlong forms and surrogate pairs.
func TestANameThatIsNotUTF8DoesNotReplaceTheOneThatItDecodesTo(t *testing.T) {
	defer func(real func(*os.Root, string) (bool, error)) { ignoresCase = real }(ignoresCase)
	ignoresCase = func(*os.Root, string) (bool, error) { return true, nil }
	for pair, want := range map[[2]string]error{
		{"ca", "c\xc1\x81"}: errTwin, {"d\xed\xa0\xbd\xed\xb8\x80", "d\U0001F600"}: errTwin, {"\xc3\x29", "\u00e9"}: errTwin,
		{"a", "h\xed\xa0\xbdx"}: errUnfit, {"a", "h\xed\xa0\xbd"}: errUnfit, {"a", "d\xedas"}: errUnfit, {"a", "h\xed\xb0\x80x"}: nil,
		{"a", "s\xc0\xafx"}: errUnfit, {"a", "s\xe0\x80\xafx"}: errUnfit, {"a", "s\xc0\xadx"}: nil,
		{"a", "\xc0\xae"}: errUnfit, {"a", "\xc0\xae."}: errUnfit, {"a", "\xc0\xaex"}: nil, {"a", "\xed\xa0\xbd\xed\xb8\x80"}: nil,
		{"report", "report\xc0\x80old"}: errTwin, {"e\U00010000", "e\xf4\x90\x80\x80"}: errTwin,
		{"a", "\xc0\x80x"}:  errUnfit,
		{"cb", "c\xc1\x81"}: nil, {"a\xff", "caf\xe9"}: nil,
	} {
		a, m := newArchive()
		root := leafOf(nil, Entry{Path: pair[0], Kind: Link, Target: "one"}, Entry{Path: pair[1], Kind: Link, Target: "two"})
		f := m.plantFolder(t, a, manifestOf(Counts{FoldersAndLinks: 2}, root), nil)
		if err := f.Restore(t.Context(), t.TempDir(), RestoreOptions{}); !errors.Is(err, want) {
			t.Errorf("%+q gives %v", pair, err)
		}
	}
}

// The folder's own entry is not restored, either because only a path below it is asked for, or because that part of the index is lost.
func TestAFolderThatOnlyLeadsToAnEntryIsNotMadeIfItsNameReadsAsEmpty(t *testing.T) {
	defer func(real func(*os.Root, string) (bool, error)) { ignoresCase = real }(ignoresCase)
	ignoresCase = func(*os.Root, string) (bool, error) { return true, nil }
	a, m := newArchive()
	link := Entry{Path: "\xc0\x80x/link", Kind: Link, Target: "one"}
	f := m.plantFolder(t, a, manifestOf(Counts{FoldersAndLinks: 2}, leafOf(nil, Entry{Path: parent(link.Path), Kind: Dir}, link)), nil)
	for name, restore := range map[string]func(out string) error{
		"by its path": func(out string) error { return f.Restore(t.Context(), out, RestoreOptions{Path: link.Path}) },
		"unlisted": func(out string) error {
			root, err := os.OpenRoot(out)
			check(t, err)
			defer root.Close()
			r := &restorer{
				folder: f, root: root, files: newTransfers(t.Context()), unlisted: true,
				entered: make(map[pathKey]*enteredDir), leftOut: make(map[pathKey]bool), claimed: make(map[[8]byte]Kind),
			}
			check(t, r.files.finish(r.entry(link)))
			return errors.Join(r.missed...)
		},
	} {
		out := t.TempDir()
		if err := restore(out); !errors.Is(err, errUnfit) || len(snapshot(t, out)) > min(len(markersIn(out)), 1) {
			t.Errorf("%s: it restores %+q, and says: %v", name, snapshot(t, out), err)
		}
	}
}

// FAT32 holds no file of 4 GiB. A disk says so at a write, or as here at the sync.
func TestAFileThatIsTooLargeForTheDiskDoesNotStopARestore(t *testing.T) {
	a, _ := newArchive()
	dir, out := tree(t), t.TempDir()
	f, _ := add(t, a, dir, "tree")
	defer func() { syncFile = (*os.File).Sync }()
	syncFile = func(file *os.File) error {
		if info, err := file.Stat(); err != nil || info.Size() < 1<<20 {
			return err
		}
		return syscall.EFBIG
	}
	want := snapshot(t, dir)
	delete(want, "/large")
	err := f.Restore(t.Context(), out, RestoreOptions{})
	if got := unfinished(t, out); !maps.Equal(got, want) || err == nil || !strings.Contains(err.Error(), `"large"`) {
		t.Errorf("it restores %q, and says: %v", got, err)
	}
}

func TestARestoreRestoresOrNamesEveryFileWhateverIsAway(t *testing.T) {
	const files = 200
	dir := t.TempDir()
	for i := range files {
		write(t, fmt.Sprintf("%s/%03d", dir, i), bytes.Repeat(fmt.Appendf(nil, "%03d ", i), smallFileBytes/3))
	}
	for _, offline := range []bool{false, true} {
		a, m := newArchive()
		a.timeout = time.Microsecond
		f, _ := add(t, a, dir, "tree")
		away := map[string]bool{"tree": true}
		for i := 0; i < files && (i == 0 || offline); i++ {
			away[contentAt(t, f, fmt.Sprintf("%03d", i)).names()[0]] = true
		}
		a.blocks = troubled{collection: m, get: func(name string) error {
			if offline && (away[name] || !strings.Contains(name, "chunk")) {
				return errors.Join(client.ErrRefused, client.ErrOffline)
			} else if away[name] {
				return client.ErrRefused
			}
			return nil
		}}
		a.chunks = a.blocks
		out := t.TempDir()
		err := f.Restore(t.Context(), out, RestoreOptions{})
		got, named := len(unfinished(t, out)), strings.Count(fmt.Sprint(err), `restore "`)
		if !errors.Is(err, client.ErrRefused) || named != len(away)-1 || got+named != files {
			t.Errorf("%d files are restored and %d are named: %.300v", got, named, err)
		}
	}
}

func TestARestoreStopsFetchingOnceOnlyStewardsAnswer(t *testing.T) {
	a, m := newArchive()
	dir := treeOf(t, "page")
	write(t, dir+"/film", noise(2<<20))
	f, _ := add(t, a, dir, "tree")
	a.timeout = time.Microsecond
	away := slices.Concat(contentAt(t, f, "page").names(), contentAt(t, f, "film").names())
	a.chunks = troubled{collection: m, get: func(name string) error {
		if slices.Contains(away, name) || !strings.Contains(name, "chunk") {
			return errors.Join(client.ErrRefused, survey.NoPeer{Cause: client.ErrCohort})
		}
		return nil
	}}
	synctest.Test(t, func(t *testing.T) {
		a.reads = pace{} // it has times of the real clock
		var progress Progress
		err := f.Restore(t.Context(), t.TempDir(), RestoreOptions{Progress: &progress})
		if !errors.Is(err, errNetworkGone) || strings.Count(err.Error(), `restore "`) != 2 {
			t.Errorf("it ends with %v", err)
		}
		if done := progress.Done.Load(); done != 0 {
			t.Errorf("%d bytes count as done", done)
		}
	})
}

func TestAFullDiskGetsEveryFileThatFits(t *testing.T) {
	a, _ := newArchive()
	dir, out := treeOf(t, "b/text", "c/text"), t.TempDir()
	write(t, dir+"/a film", noise(2<<20))
	f, _ := add(t, a, dir, "tree")
	var crowdedOut sync.Once
	syncFile = func(file *os.File) (err error) {
		if info, _ := file.Stat(); info.Size() > 1<<20 {
			err = unix.ENOSPC
		} else if !info.IsDir() {
			crowdedOut.Do(func() { err = unix.ENOSPC })
		}
		return err
	}
	defer func() { syncFile = (*os.File).Sync }()
	err := f.Restore(t.Context(), out, RestoreOptions{})
	if got := unfinished(t, out); len(got) != 4 || !strings.Contains(fmt.Sprint(err), `"a film"`) {
		t.Errorf("it has restored %v: %v", got, err)
	}
}

func TestADiskThatKeepsNoPermissionsGetsEveryFileOnce(t *testing.T) {
	defer func() { chmod = (*os.File).Chmod }()
	for _, refusal := range []error{nil, unix.EPERM} {
		a, _ := newArchive()
		f, _ := add(t, a, treeOf(t, "a", "b/c"), "tree")
		chmod = func(file *os.File, _ fs.FileMode) error { return errors.Join(file.Chmod(0o777), refusal) }
		out := t.TempDir()
		for _, want := range []int64{f.Bytes, 0} {
			var progress Progress
			err := f.Restore(t.Context(), out, RestoreOptions{Progress: &progress})
			if got := snapshot(t, out); !errors.Is(err, refusal) || len(got) != 3 || progress.Moved.Load() != want {
				t.Errorf("it has fetched %d bytes, and restored %v: %v", progress.Moved.Load(), got, err)
			}
		}
	}
}

func TestAnotherUsersFolderStopsNoRestore(t *testing.T) {
	a, _ := newArchive()
	dir, out := treeOf(t, "early/page", "shared/mine"), treeOf(t, "shared/theirs")
	check(t, errors.Join(os.Chmod(out+"/shared", 0o777), os.Chmod(dir+"/shared", 0o750)))
	f, _ := add(t, a, dir, "tree")
	chmod = func(file *os.File, perm fs.FileMode) error {
		if strings.HasSuffix(file.Name(), "shared") {
			return unix.EPERM
		}
		return file.Chmod(perm)
	}
	defer func() { chmod = (*os.File).Chmod }()
	check(t, f.Restore(t.Context(), out, RestoreOptions{Path: "shared/mine"}))
	if err := f.Restore(t.Context(), out, RestoreOptions{}); !errors.Is(err, unix.EPERM) || snapshot(t, out)["/early"] != snapshot(t, dir)["/early"] {
		t.Errorf("a whole restore gives %v, and leaves %v", err, snapshot(t, out))
	}
}

func TestARestoreMendsAFractionOfASecond(t *testing.T) {
	a, _ := newArchive()
	dir, exact := treeOf(t, "page"), time.Unix(1e9, 9e8)
	check(t, os.Chtimes(dir+"/page", exact, exact))
	f, _ := add(t, a, dir, "tree")
	check(t, os.Chtimes(dir+"/page", exact, time.Unix(1e9, 0)))
	check(t, f.Restore(t.Context(), dir, RestoreOptions{}))
	if info, err := os.Stat(dir + "/page"); err != nil || !info.ModTime().Equal(exact) {
		t.Errorf("the file has the time %v: %v", info.ModTime(), err)
	}
}

func TestARestoreLeavesTheBitsThatAreNotStored(t *testing.T) {
	a, _ := newArchive()
	dir := treeOf(t, "shared/page")
	check(t, errors.Join(os.Chmod(dir+"/shared", 0o777|fs.ModeSticky), os.Chmod(dir+"/shared/page", 0o755|fs.ModeSetgid)))
	f, _ := add(t, a, dir, "tree")
	want := snapshot(t, dir)
	check(t, f.Restore(t.Context(), dir, RestoreOptions{}))
	if got := snapshot(t, dir); !maps.Equal(got, want) {
		t.Errorf("restored %v, want %v", got, want)
	}
}

func TestTheTopFoldersPermissionsComeBack(t *testing.T) {
	a, _ := newArchive()
	dir, out := treeOf(t, "page"), t.TempDir()+"/copy"
	check(t, os.Chmod(dir, 0o701))
	f, _ := add(t, a, dir, "tree")
	check(t, f.Restore(t.Context(), out, RestoreOptions{}))
	info, err := os.Stat(out)
	if check(t, err); info.Mode().Perm() != 0o701 {
		t.Errorf("the top comes back as %v", info.Mode())
	}
	original, err := os.Stat(dir)
	if check(t, err); !info.ModTime().Equal(original.ModTime()) {
		t.Errorf("its time comes back as %v", info.ModTime())
	}
	for sync, want := range map[bool]fs.FileMode{false: 0o750, true: 0o701} {
		check(t, errors.Join(os.Chmod(out, 0o750), f.Restore(t.Context(), out, RestoreOptions{Sync: sync})))
		if info, _ := os.Stat(out); info.Mode().Perm() != want {
			t.Errorf("a target that was there becomes %v, with sync %v", info.Mode(), sync)
		}
	}
}
