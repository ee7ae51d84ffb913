//go:build linux

package store_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"lanternpost.org/lanternpost/internal/storage/store"
)

const tmpfsEnv = "STORE_TEST_TMPFS_DIR"

// onTmpfs runs the calling test again, in a process with a small file system of its own.
func onTmpfs(t *testing.T, size int, test func(dir string)) {
	if dir := os.Getenv(tmpfsEnv); dir != "" {
		if err := syscall.Mount("none", dir, "tmpfs", 0, fmt.Sprint("size=", size)); err != nil {
			t.Skip("cannot mount: ", err)
		}
		test(dir)
		return
	}
	t.Parallel()
	child := exec.Command(os.Args[0], "-test.v", "-test.timeout=2m", "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), tmpfsEnv+"="+t.TempDir())
	child.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	out, err := child.CombinedOutput()
	if errors.Is(err, os.ErrPermission) {
		t.Skip("needs leave to make a mount namespace")
	} else if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}

// Pebble, which the disk in memory leaves out, is at its worst on a full disk.
func TestReallyFullDiskServesRestartsAndRecovers(t *testing.T) {
	const size = 16 << 20
	onTmpfs(t, size, func(dir string) {
		w, r := newWorld(), &rig{t: t, dir: filepath.Join(dir, "store")}
		r.open()
		id, filler := r.ID(), filepath.Join(dir, "filler")
		var saved []commit
		for spare := int64(0); spare < 200<<10; spare += 12 << 10 {
			c := w.commit(fmt.Sprint(spare), 1, 5000)
			check(r.write(c))
			saved = append(saved, c)
			for _, restart := range []func(){r.reopen, r.reopen, r.rebuild} {
				wantError(t, os.WriteFile(filler, make([]byte, size), 0o600), syscall.ENOSPC)
				check(os.Truncate(filler, must(os.Stat(filler)).Size()-spare))
				restart()
				wantError(t, r.write(w.commit("refused", 1, 300_000)), store.ErrFull)
				r.mustHave(saved...)
			}
			check(os.Remove(filler))
			check(r.write(w.commit("after", uint64(1+spare), 10)))
			check(r.Maintain(w.Now.Std()))
		}
		equal(t, "the id", r.ID(), id)
		fullStoreRecovers(t, w, r, size)
	})
}
