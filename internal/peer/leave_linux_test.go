package peer

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// The limit on the size of files is for a whole process, so the test runs in one of its own.
func TestALeaveIsNotedWithNoFreeByteAndInFullOnceThereIsRoom(t *testing.T) {
	slow.Test(t)
	const childEnv = "PEER_TEST_OWN_PROCESS"
	if os.Getenv(childEnv) == "" {
		child := exec.Command(os.Args[0], "-test.timeout=5m", "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childEnv+"=1")
		if out, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return
	}
	must := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	dir := filepath.Join(t.TempDir(), "peer")
	p, err := Open(Config{Dir: dir, Genesis: prooftest.New(3, 4).Genesis})
	must(err)
	defer p.store.Close()
	defer p.node.Close()
	home.ReserveLeft(dir)
	awaitNote := func(listsCohorts bool) {
		t.Helper()
		for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
			file, err := os.ReadFile(home.LeavingPath(dir))
			if err == nil && (codec.Decode(file, new(owed)) == nil) == listsCohorts {
				return
			}
			if time.Since(began) > time.Minute {
				t.Fatalf("the note is %q (%v); it should list the cohorts: %v", file, err, listsCohorts)
			}
		}
	}

	var usual syscall.Rlimit
	must(syscall.Getrlimit(syscall.RLIMIT_FSIZE, &usual))
	must(syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Max: usual.Max}))
	ctx, cancel := context.WithCancel(t.Context())
	left := make(chan error)
	go func() { left <- p.Leave(ctx) }()
	defer func() { cancel(); <-left }()
	awaitNote(false)
	must(syscall.Setrlimit(syscall.RLIMIT_FSIZE, &usual))
	awaitNote(true)
}
