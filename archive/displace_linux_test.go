package archive

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/base/slow"
)

// inodeOf names a file as the kernel's list of locks does.
func inodeOf(path string) string {
	var s unix.Stat_t
	_ = unix.Stat(path, &s)
	return fmt.Sprintf("%02x:%02x:%d", unix.Major(s.Dev), unix.Minor(s.Dev), s.Ino)
}

// The edits come after the last look at each file.
func TestAnEditInTheLastMomentIsKept(t *testing.T) {
	edits := map[string]func(path string, later *sync.WaitGroup) error{
		"by a rename": func(path string, _ *sync.WaitGroup) error {
			return errors.Join(os.WriteFile(path+"~", []byte("MINE"), 0o644), os.Rename(path+"~", path))
		},
		"in place": func(path string, later *sync.WaitGroup) error {
			var done atomic.Bool
			later.Go(func() { check(t, editInPlace(path)); done.Store(true) })
			for !done.Load() && !strings.Contains(textOf("/proc/locks"), fmt.Sprint("BREAKING  UNLCK ", os.Getpid(), " ", inodeOf(path), " ")) { // it waits for the lease
				time.Sleep(time.Millisecond)
			}
			return nil
		},
	}
	real := renameBeside
	defer func() { beforeMove, renameBeside = func(string) {}, real }()
	for how, edit := range edits {
		for _, hasFlags := range []bool{true, false} {
			t.Run(fmt.Sprint(how, " ", hasFlags), func(t *testing.T) {
				beforeMove, renameBeside = func(string) {}, real
				_, _, f, out := staleCopy(t)
				if !hasFlags {
					renameBeside = func(*os.Root, string, string, uint) error { return errors.ErrUnsupported }
				}
				var edited sync.Map
				var later sync.WaitGroup
				beforeMove = func(name string) {
					if _, before := edited.LoadOrStore(name, nil); !before {
						check(t, edit(out+"/"+name, &later))
					}
				}
				err := f.Restore(t.Context(), out, RestoreOptions{Sync: true})
				later.Wait()
				expectEditsKept(t, out, err, "added", "changed", "dropped")
			})
		}
	}
}

func TestAFileThatIsOpenForWritingIsNotReplaced(t *testing.T) {
	_, _, f, out := staleCopy(t)
	file, err := os.OpenFile(out+"/changed", os.O_WRONLY, 0)
	check(t, err)
	defer file.Close()
	if err := f.Restore(t.Context(), out, RestoreOptions{}); !errors.Is(err, errOpen) {
		t.Errorf("it gives %v", err)
	}
	if _, err := file.WriteString("MINE"); err != nil || textOf(out+"/changed") != "MINEged" {
		t.Errorf("the edit is lost: %v", err)
	}
}

func TestAMirrorOnExFATFollowsAChangeOfCase(t *testing.T) {
	slow.Test(t)
	disk := t.TempDir()
	mount := exec.Command("sh", "-ec", `truncate -s 32M "$1"; mkfs.exfat "$1"; mount -t exfat-fuse -o loop "$1" "$2"`, "sh", filepath.Join(t.TempDir(), "image"), disk)
	if out, err := mount.CombinedOutput(); err != nil {
		t.Skipf("this takes root, exfatprogs and exfat-fuse: %v: %s", err, out)
	}
	defer change(t, "/", "umount "+disk)
	a, _ := newArchive()
	dir := treeOf(t, "Photos/Harbour", "Photos/blurred", "Photos/Deep/edited", "README")
	for range 2 {
		f, err := a.Add(t.Context(), dir, "tree", AddOptions{Replace: true})
		check(t, err)
		check(t, f.Restore(t.Context(), disk+"/mirror", RestoreOptions{Sync: true}))
		if got, want := slices.Sorted(maps.Keys(snapshot(t, disk+"/mirror"))), slices.Sorted(maps.Keys(snapshot(t, dir))); !slices.Equal(got, want) {
			t.Errorf("it has %q, want %q", got, want)
		}
		change(t, dir, "test -e Photos || exit 0; mv README readme; mv Photos photos; cd photos; rm blurred; mv Harbour harbour; mv Deep deep; echo new > deep/edited")
	}
}

// A folder that is bound from the same disk has the same device as the one above it.
func TestASyncDeletesNothingInAFolderThatIsBoundIntoItsTarget(t *testing.T) {
	_, _, f, out := staleCopy(t)
	elsewhere := treeOf(t, "photo")
	check(t, os.Mkdir(out+"/bound", 0o755))
	if err := unix.Mount(elsewhere, out+"/bound", "", unix.MS_BIND, ""); err != nil {
		t.Skipf("this takes root: %v", err)
	}
	defer func() { check(t, unix.Unmount(out+"/bound", unix.MNT_DETACH)) }()
	if err := f.Restore(t.Context(), out, RestoreOptions{Sync: true, Overwrite: true}); !errors.Is(err, errMounted) || textOf(elsewhere+"/photo") != "photo" {
		t.Errorf("it gives %v", err)
	}
}

func TestAnOpenFileIsNotReplacedForItsAttributes(t *testing.T) {
	_, _, f, out := staleCopy(t)
	change(t, out, "touch -d 2001-01-01 same")
	file, err := os.OpenFile(out+"/same", os.O_WRONLY, 0)
	check(t, err)
	defer file.Close()
	if err := f.Restore(t.Context(), out, RestoreOptions{}); !errors.Is(err, errOpen) {
		t.Errorf("it gives %v", err)
	}
	if _, err := file.WriteString("MINE"); err != nil || textOf(out+"/same") != "MINE" {
		t.Errorf("the edit is lost: %v", err)
	}
}

func TestAnotherUsersOpenFileIsNotReplaced(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can make another user's file")
	} else if knownbug.Open(t, "archive-7506", "the edit is lost") {
		return
	}
	a, _ := newArchive()
	add(t, a, treeOf(t, "log"), "tree")
	dir := t.TempDir()
	write(t, dir+"/log", []byte("newer"))
	f, _ := add(t, a, dir, "tree")
	out := asUser(t)
	check(t, errors.Join(syscall.Seteuid(0), os.WriteFile(out+"/log", []byte("log"), 0o644)))
	file, err := os.OpenFile(out+"/log", os.O_WRONLY, 0)
	check(t, errors.Join(err, syscall.Seteuid(4711)))
	defer file.Close()
	restored := f.Restore(t.Context(), out, RestoreOptions{})
	if _, err := file.WriteString("MINE"); err != nil || textOf(out+"/log") != "MINE" {
		t.Errorf("it gives %v, and the edit is lost: %v", restored, err)
	}
}
