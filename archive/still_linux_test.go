package archive

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/proof"
)

// A lookedAt is a context that tells when it is asked whether it has ended.
type lookedAt struct {
	context.Context
	tell func()
}

func (c lookedAt) Err() error        { c.tell(); return nil }
func (c lookedAt) Value(key any) any { c.tell(); return c.Context.Value(key) }

// savesMixture reads a mapped file in dir whose first byte is 1 only while its last is too.
// Both readings see a 1 at the start, and then a 0 at the end.
func savesMixture(t *testing.T, dir string) bool {
	const size = 4 * proof.MaxBlockBytes
	path := filepath.Join(dir, "flags")
	write(t, path, noise(size))
	root, err := os.OpenRoot(dir)
	check(t, err)
	defer root.Close()
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	check(t, err)
	defer file.Close()
	mapped, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	check(t, err)
	defer unix.Munmap(mapped)
	check(t, file.Close()) // the mapping outlives it

	raise, lower := func() { mapped[size-1] = 1; mapped[0] = 1 }, func() { mapped[0] = 0; mapped[size-1] = 0 }
	raise()
	old := time.Now().Add(-time.Hour) // the system's clock may be coarse
	check(t, os.Chtimes(path, old, old))
	w := newTreeWriter(func(chunk []byte, isContent bool) (blob, error) {
		if isContent {
			lower()
		} else { // the list of its chunks comes once all of it has been read
			raise()
		}
		return make(chunkMap).save(chunk, isContent)
	})
	return copyFile(lookedAt{t.Context(), sync.OnceFunc(lower)}, w, root, "flags", &Entry{Path: "flags"}, new(mappings)) == nil
}

// onFileSystem returns a new folder in parent, if that is on a certain kind of file system.
func onFileSystem(t *testing.T, parent string, kind int64) string {
	var fs unix.Statfs_t
	if err := unix.Statfs(parent, &fs); err != nil || int64(fs.Type) != kind {
		t.Skipf("%s is not on the kind of file system that this test is about", parent)
	}
	dir, err := os.MkdirTemp(parent, "mapped")
	check(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	return dir
}

func TestAMappedFileThatGoesBackAndForthIsNotSavedAsAMixture(t *testing.T) {
	if savesMixture(t, onFileSystem(t, os.TempDir(), unix.EXT4_SUPER_MAGIC)) {
		t.Error("it was saved as it never was")
	}
}

func TestAMappedFileInMemoryThatGoesBackAndForthIsNotSavedAsAMixture(t *testing.T) {
	if savesMixture(t, onFileSystem(t, "/dev/shm", unix.TMPFS_MAGIC)) {
		t.Error("it was saved as it never was")
	}
}

func TestAMappedFileOnAnOverlayThatGoesBackAndForthIsNotSavedAsAMixture(t *testing.T) {
	testOverlay(t, onFileSystem(t, os.TempDir(), unix.EXT4_SUPER_MAGIC))
	testOverlay(t, onFileSystem(t, "/dev/shm", unix.TMPFS_MAGIC))
}

// overlayIn mounts an overlay whose layers are in dir, until the test ends.
func overlayIn(t *testing.T, dir string) string {
	for _, name := range []string{"lower", "upper", "work", "merged"} {
		check(t, os.Mkdir(filepath.Join(dir, name), 0o755))
	}
	merged := filepath.Join(dir, "merged")
	if err := unix.Mount("overlay", merged, "overlay", 0, fmt.Sprintf("lowerdir=%s/lower,upperdir=%[1]s/upper,workdir=%[1]s/work", dir)); err != nil {
		t.Skip("it needs the right to mount an overlay: ", err)
	}
	t.Cleanup(func() { unix.Unmount(merged, unix.MNT_DETACH) })
	return merged
}

func testOverlay(t *testing.T, dir string) {
	merged := overlayIn(t, dir)
	if savesMixture(t, merged) {
		t.Errorf("in %s it was saved as it never was", dir)
	}
	check(t, readStill(t, merged+"/flags", func() {}))

	// In memory nothing would show another user that the owner has it mapped.
	file, err := os.Open(merged + "/flags")
	check(t, err)
	defer file.Close()
	refusal := make(chan error)
	go func() {
		runtime.LockOSThread()                                   // for good, so that the thread ends with its new user
		unix.RawSyscall(unix.SYS_SETRESUID, 65534, 65534, 65534) // the library's would change every thread
		w, err := beginWatch(file, new(mappings))
		if err == nil {
			w.end()
		}
		refusal <- err
	}()
	if err := <-refusal; (err == nil) != isOnDisk(int(file.Fd())) {
		t.Errorf("in %s another user is told %v", dir, err)
	}
}

func TestOneSearchForMappingsServesAFolderUntilAFileInItIsMapped(t *testing.T) {
	dir, seen := t.TempDir(), new(mappings)
	defer seen.close()
	isMapped := func(name string) bool {
		file, err := os.Open(filepath.Join(dir, name))
		check(t, err)
		defer file.Close()
		return seen.has(int(file.Fd()), true)
	}
	mapAndClose := func(name string) {
		// On an overlay the file counts as closed though it is mapped. Elsewhere it takes a second descriptor to show that.
		for _, maps := range []bool{true, false} {
			file, err := os.OpenFile(filepath.Join(dir, name), os.O_RDWR, 0)
			check(t, err)
			if maps {
				mapped, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
				check(t, err)
				t.Cleanup(func() { unix.Munmap(mapped) })
			}
			check(t, file.Close())
		}
	}
	for _, name := range []string{"a", "b", "c", "below/d"} {
		write(t, filepath.Join(dir, name), noise(1))
	}
	const mark = "a line that no search finds"
	isMapped("a")
	if seen.lines = append(seen.lines, mark); isMapped("b") || !slices.Contains(seen.lines, mark) {
		t.Error("it has searched again, though nothing has happened")
	}
	for _, name := range []string{"c", "below/d"} {
		if mapAndClose(name); !isMapped(name) {
			t.Errorf("%s was mapped after the search, and that is missed", name)
		}
	}
}

// readStill reads a file as an add does, and calls during in its second reading.
func readStill(t *testing.T, path string, during func()) error {
	root, err := os.OpenRoot(filepath.Dir(path))
	check(t, err)
	defer root.Close()
	name := filepath.Base(path)
	return copyFile(lookedAt{t.Context(), sync.OnceFunc(during)}, newTreeWriter(make(chunkMap).save), root, name, &Entry{Path: name}, new(mappings))
}

func TestAWriterThatComesDuringTheReadingIsNoticedAndNotKeptWaiting(t *testing.T) {
	path := onFileSystem(t, "/dev/shm", unix.TMPFS_MAGIC) + "/file"
	write(t, path, noise(4*proof.MaxBlockBytes))
	check(t, readStill(t, path, func() {}))
	open := func() error {
		file, err := os.OpenFile(path, os.O_RDWR|unix.O_NONBLOCK, 0)
		if err == nil {
			file.Close()
		}
		return err
	}
	if err := readStill(t, path, func() { open() }); err == nil {
		t.Error("it was saved, though a program wanted to write")
	}
	check(t, open())
}

// A program can put back a file's bytes and the time of its last write, but not that of its last change.
func TestAFileThatIsOpenForWritingIsSavedOnlyWhileItIsIdle(t *testing.T) {
	path, data := onFileSystem(t, os.TempDir(), unix.EXT4_SUPER_MAGIC)+"/log", noise(2*proof.MaxBlockBytes)
	write(t, path, data)
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	check(t, err)
	defer file.Close()
	check(t, readStill(t, path, func() {}))
	info, err := file.Stat()
	check(t, err)
	if readStill(t, path, func() { file.Write(data); os.Chtimes(path, info.ModTime(), info.ModTime()) }) == nil {
		t.Error("it was saved, though it was written during the reading")
	}
}

func TestAHomeInMemoryIsRefusedForItsKeyThoughItIsInUse(t *testing.T) {
	dir := onFileSystem(t, "/dev/shm", unix.TMPFS_MAGIC)
	check(t, home.SetIdentity(dir, proof.NewSecret()))
	floors, err := os.Create(home.FloorsPath(dir))
	check(t, err)
	defer floors.Close()
	a, m := newArchive()
	if _, err := a.Add(t.Context(), dir, "tree", AddOptions{}); !errors.Is(err, client.ErrBadInput) {
		t.Errorf("it gives %v", err)
	}
	if _, err := a.Add(t.Context(), dir, "tree", AddOptions{Exclude: []string{"*.key"}}); err == nil || m.puts > 0 {
		t.Errorf("without the key it gives %v, after %d writes", err, m.puts)
	}
}

func TestAnOwnerNoticesAnotherUsersMappingOnAnOverlayInMemory(t *testing.T) {
	const owner, asOwner = 65534, "LANTERNPOST_TEST_WATCH_STDIN"
	if os.Getenv(asOwner) != "" { // in a process of its own, since each can see its own mappings
		check(t, unix.Setresuid(owner, owner, owner))
		if _, err := beginWatch(os.Stdin, new(mappings)); err == nil {
			t.Error("the mapped file passes for still")
		}
		return
	}
	path := overlayIn(t, onFileSystem(t, "/dev/shm", unix.TMPFS_MAGIC)) + "/flags"
	write(t, path, noise(4096))
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	check(t, err)
	mapped, err := unix.Mmap(int(file.Fd()), 0, 4096, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	check(t, errors.Join(err, file.Chown(owner, owner), file.Close()))
	defer unix.Munmap(mapped)
	file, err = os.Open(path)
	check(t, err)
	defer file.Close()
	cmd := exec.Command("/proc/self/exe", "-test.run=^"+t.Name()+"$")
	cmd.Env, cmd.Stdin = append(os.Environ(), asOwner+"=1"), file
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}
