package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/storage/home"
)

// The volunteer has an empty home, and is given nothing but an invitation. Only the ports differ from the guide's.
func TestTheVolunteersGuideWorksAsWritten(t *testing.T) {
	slow.EvenIfShort(t)
	f := found(t, 1)
	f.join("first")
	f.register()
	guide, err := os.ReadFile("../../docs/volunteer.md")
	check(t, err)
	steps := regexp.MustCompile(testedBlock).FindAllStringSubmatch(string(guide), -1)
	if len(steps) != 4 {
		t.Fatalf("the guide has %d tested steps", len(steps))
	}
	dir := t.TempDir()
	start := func(step int, flags string) *localnet.Process {
		cmd := exec.Command("sh", "-c", "exec "+strings.ReplaceAll(steps[step][1], ":8641", ":0")+flags)
		cmd.Dir, cmd.Env = dir, append(os.Environ(), "HOME="+dir)
		p, err := localnet.Start(cmd, filepath.Join(f.dir, "volunteer.log"))
		check(t, err)
		t.Cleanup(func() { p.Stop(patience) })
		return p
	}
	check(t, os.WriteFile(filepath.Join(dir, "invitation.txt"), []byte(f.founder.run("invite", "peer")+"\r\n"), 0o600))

	// The steward is down at first, so the peer is stopped before it has been admitted.
	f.council[0].Stop(patience)
	joining := start(0, " --listen "+address(t, &f.ports))
	awaitText(t, filepath.Join(f.dir, "volunteer.log"), "peer started")
	joining.Stop(patience)
	f.serve(f.council[0])
	peer := start(1, "")
	f.founder.eventually(`"peers":2`, "status", "--json")
	if kept, err := home.PeerLimits(filepath.Join(dir, ".lanternpost", "peer")); kept != (home.Limits{DiskBytes: 80e9, BytesPerSecond: 2e6}) {
		t.Errorf("its limits are %v, %v", kept, err)
	}
	check(t, start(2, "").Wait())
	check(t, start(3, "").Wait())
	check(t, peer.Wait())
	if _, err := os.Stat(home.InvitationPath(filepath.Join(dir, ".lanternpost", "peer"))); err == nil {
		t.Error("the peer has kept its invitation after it was admitted")
	}
}

func awaitText(t *testing.T, path, text string) {
	t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(20 * time.Millisecond) {
		if file, _ := os.ReadFile(path); strings.Contains(string(file), text) {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("%s lacks %q:\n%s", path, text, file)
		}
	}
}
