package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/base/slow"
)

// Each steward has a folder for its machine. Only the addresses, the timing and the size of a cohort differ from the guide's.
func TestTheStewardsGuideWorksAsWritten(t *testing.T) {
	slow.EvenIfShort(t)
	const makeKey, makeGenesis, serve, invite, reseed, watch, vote = 0, 1, 2, 3, 4, 5, 6
	guide, err := os.ReadFile("../../docs/steward.md")
	check(t, err)
	steps := regexp.MustCompile(testedBlock).FindAllStringSubmatch(string(guide), -1)
	if len(steps) != vote+1 {
		t.Fatalf("the guide has %d tested steps", len(steps))
	}

	f := unfounded(t)
	deputy := f.machine("deputy").run("key")
	blanks := []string{"KEY", deputy}
	command := func(machine string, step int, format string) *exec.Cmd {
		cmd := exec.Command("sh", "-ec", fmt.Sprintf(format, strings.NewReplacer(blanks...).Replace(steps[step][1])))
		cmd.Dir = filepath.Join(f.dir, machine)
		cmd.Env = append(os.Environ(), "HOME="+cmd.Dir)
		check(t, os.MkdirAll(cmd.Dir, 0o700))
		return cmd
	}
	run := func(cmd *exec.Cmd) string {
		t.Helper()
		var stderr strings.Builder
		cmd.Stderr = &stderr
		output, err := cmd.Output()
		if err != nil {
			t.Fatalf("%s: %v\n%s", cmd, err, &stderr)
		}
		return strings.TrimSpace(string(output))
	}
	fromFounder := func(name string) []byte {
		file, err := os.ReadFile(filepath.Join(f.dir, name))
		check(t, err)
		return file
	}

	for i, name := range []string{"a", "b", "c", "d"} {
		s := &steward{name: name, id: run(command(name, makeKey, "%s")), listen: address(t, &f.ports), consensus: address(t, &f.ports)}
		f.council = append(f.council, s)
		blanks = append(blanks, fmt.Sprint("ID", i+1), s.id, name+".example:4640", s.listen, name+".example:4641", s.consensus)
	}
	run(command(".", makeGenesis, "%s --cohort-size 1 --threshold 1 --seats-per-peer 2 --timing local"))
	for _, s := range f.council {
		check(t, os.WriteFile(filepath.Join(f.dir, s.name, "genesis.json"), fromFounder("genesis.json"), 0o644))
		s.Process, err = localnet.Start(command(s.name, serve, "exec %s --listen "+s.listen+" --consensus "+s.consensus), filepath.Join(f.dir, s.name+".log"))
		check(t, err)
		t.Cleanup(func() { s.Stop(patience) })
	}

	run(command(".", invite, "%s"))
	f.daemon("alice", "join", filepath.Join(f.dir, "alice.txt"), "--listen", f.seed)
	library := f.machine("library")
	library.run("register", string(fromFounder("library.txt")))
	library.eventually("", "put", "atlas", "../../docs/steward.md")
	run(command(".", reseed, "%s"))
	expectAll(t, run(command("a", watch, "%s")), "alice", f.council[3].id)
	for _, s := range f.council[:3] {
		run(command(s.name, vote, "%s"))
	}
	f.founder.eventually(deputy, "inviters")

	for _, s := range f.council {
		s.Stop(patience)
	}
	reader := userOf(t, t.TempDir(), "--genesis", f.genesis, "--collection", library.run("key"))
	expectAll(t, reader.run("get", "atlas"), "# The steward's guide")
}
