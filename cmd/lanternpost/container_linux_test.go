package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/storage/home"
)

func TestAPeerThatHasLeftStaysStoppedUntilItsOwnerSaysOtherwise(t *testing.T) {
	slow.EvenIfShort(t)
	f := found(t, 1)
	first := f.join("first")
	f.register()
	f.join("second")
	f.machine("first").run("leave")
	check(t, first.Wait())

	again := f.join("first") // as Docker does
	select {
	case <-again.Exited():
		check(t, again.Wait())
	case <-time.After(10 * time.Second):
		t.Fatal("the peer has joined again")
	}
	f.machine("first").run("leave")

	check(t, os.Remove(home.LeftPath(filepath.Join(f.dir, "first"))))
	again = f.join("first")
	f.machine("second").run("leave") // which takes somebody to hand over to
	again.Stop(patience)
}

// A container's first process has no id in another container, and all the others in its own are killed when it ends.
func TestLeaveSucceedsForAPeerInAContainer(t *testing.T) {
	slow.EvenIfShort(t)
	if err := exec.Command("unshare", "--pid", "--fork", "nsenter", "--version").Run(); err != nil {
		t.Skip("this takes root and util-linux: ", err)
	}
	contained := func(cmd *exec.Cmd) *exec.Cmd {
		cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID}
		return cmd
	}
	for name, place := range map[string]func(leave *exec.Cmd, peer int) *exec.Cmd{
		"from another": func(leave *exec.Cmd, _ int) *exec.Cmd { return contained(leave) },
		"from its own": func(leave *exec.Cmd, peer int) *exec.Cmd {
			return exec.Command("nsenter", append([]string{"--pid", "-t", fmt.Sprint(peer)}, leave.Args...)...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := found(t, 1)
			first, dir := f.join("first"), filepath.Join(f.dir, "first")
			f.register()
			f.founder.put("atlas", "kept")
			first.Stop(patience)
			peer := f.machine("first").command("peer")
			first, err := localnet.Start(exec.Command("unshare", append([]string{"--pid", "--fork", "--kill-child"}, peer.Args...)...), filepath.Join(t.TempDir(), "log"))
			check(t, err)
			defer first.Stop(0)
			f.join("second")
			for deadline := time.Now().Add(patience); home.Holder(dir) == 0; time.Sleep(20 * time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatal("the peer has not started")
				}
			}
			if said, err := place(f.machine("first").command("leave"), home.Holder(dir)).CombinedOutput(); err != nil || !strings.Contains(string(said), "may be deleted") {
				t.Fatalf("%v: %s", err, said)
			}
			check(t, first.Wait())
			f.reader().reads("atlas", "kept", "--strict")
		})
	}
}
