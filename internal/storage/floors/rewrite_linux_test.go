package floors

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"lanternpost.org/lanternpost/internal/base/knownbug"
)

// The new file has taken the old one's name when the sync of the folder fails. Here that is because the folder
// cannot be opened for a moment, as when a process is out of descriptors. An I/O error does the same.
func TestAFloorOutlivesARewriteWhoseLastStepFails(t *testing.T) {
	if knownbug.Open(t, "protocol-12") {
		return
	}
	dir, err := os.MkdirTemp("", "floors") // t.TempDir is closed to other users
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	path, full := filepath.Join(dir, "floors"), make([]int, slackRecords)
	for i := range full {
		full[i] = i
	}
	if err := os.WriteFile(path, logOf(full), 0o666); err != nil {
		t.Fatal(err)
	}
	f := open(t, path)
	raise(t, f, 0, 2)

	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := errors.Join(os.Chmod(dir, 0o333), syscall.Setfsuid(65534)); err != nil { // or root could open it all the same
		t.Fatal(err)
	}
	_, hidden := os.Stat(path)
	raised := f.Raise(block(0), rev(3))
	if err := errors.Join(syscall.Setfsuid(os.Getuid()), os.Chmod(dir, 0o700)); err != nil {
		t.Fatal(err)
	}
	if hidden != nil {
		t.Skip("other users cannot reach the temporary folder")
	}
	if raised == nil {
		expect(t, f, 0, rev(3))
		expect(t, open(t, path), 0, rev(3))
	}
}
