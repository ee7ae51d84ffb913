// Go's runtime faults if the signal finds a thread inside the race detector. See journal/bugs/outside-404.md.

//go:build !race

package main

import (
	"bufio"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"testing"
)

// Go ends a panic, a lack of memory and SIGABRT in the same way. The systemd units restart a node unless it exits with 2.
func TestACrashIsNotTakenForBadInput(t *testing.T) {
	dir := t.TempDir()
	founder, genesis := userOf(t, filepath.Join(dir, "founder")), filepath.Join(dir, "genesis.json")
	founder.run("genesis", "-o", genesis, "--steward", founder.run("key")+",127.0.0.1:1,127.0.0.1:2")
	peer := exec.Command("lanternpost", "peer", "--home", "peer", "--genesis", genesis, "--listen", "127.0.0.1:0", "--no-port-mapping")
	peer.Dir = dir // where a core dump would go
	log, err := peer.StderrPipe()
	check(t, err)
	check(t, peer.Start())
	reported := false
	for lines := bufio.NewScanner(log); lines.Scan(); {
		if strings.Contains(lines.Text(), "peer started") {
			check(t, peer.Process.Signal(syscall.SIGABRT))
		}
		reported = reported || strings.Contains(lines.Text(), "SIGABRT: abort")
	}
	err = peer.Wait()
	// Under the race detector, Go can itself fault while it reports the crash.
	build, _ := debug.ReadBuildInfo()
	mayFault := slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
	signal := peer.ProcessState.Sys().(syscall.WaitStatus).Signal()
	if !reported || signal != syscall.SIGABRT && !(mayFault && signal == syscall.SIGSEGV) {
		t.Errorf("the peer ended with %v; its log has the crash: %v", err, reported)
	}
}
