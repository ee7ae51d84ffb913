package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/base/slow"
)

func TestVerdictAndErrorsTellTheTruthAsNodesDie(t *testing.T) {
	slow.EvenIfShort(t)
	if testing.Short() {
		t.Skip("waits for leases and repair")
	}
	n := ownNetwork(t, "--peers", "9")
	owner, dir := n.owner(t), t.TempDir()
	for i := range 40 {
		check(t, os.WriteFile(filepath.Join(dir, fmt.Sprint(i)), fmt.Append(nil, "file ", i), 0o644))
	}
	owner.run("add", dir, "tree")
	owner.eventually(`"state":"ok","reasons":[]`, "status", "--json")
	owner.eventually(`"lost":[],"at_risk":[]`, "where", "tree", "--json")
	nodes := make(map[localnet.Role][]int)
	for _, node := range n.Nodes {
		nodes[node.Role] = append(nodes[node.Role], node.PID)
	}
	signal := func(s syscall.Signal, pids ...int) {
		for _, pid := range pids {
			check(t, syscall.Kill(pid, s))
		}
	}
	peers, stewards := nodes[localnet.Peer], nodes[localnet.Steward]

	// Paused nodes are silent, as those behind a dead line are. They must be running again to be stopped.
	t.Cleanup(func() { signal(syscall.SIGCONT, stewards...) })
	signal(syscall.SIGSTOP, stewards[:2]...)
	n.shows(t, "degraded", "Only 2 of the 4 stewards answer")
	owner.eventually("cannot save writes", "status")
	n.failsWith(t, "the stewards are not working: only 2 of the 4 answer", "put", "atlas", os.DevNull)
	signal(syscall.SIGCONT, stewards[:2]...)

	// A repair that loses nothing ends in ok.
	signal(syscall.SIGKILL, peers[0])
	owner.eventually(`"state":"ok"`, "status", "--json")
	n.namesSilent(t, peers[:1], false) // though it has no seat by now

	// Nobody waits for the ledger to notice a mass kill.
	signal(syscall.SIGKILL, peers[1:8]...)
	n.shows(t, "damaged", "no holder within reach")
	n.namesSilent(t, peers[:8], true)
	n.failsWith(t, "the block's cohort is not working", "put", "atlas", os.DevNull)

	signal(syscall.SIGKILL, peers[8])
	signal(syscall.SIGSTOP, stewards...)
	n.failsWith(t, "check this machine's connection", "get", "tree")
}

// shows checks that the command, the dashboard and the metrics all give one verdict.
func (n *network) shows(t *testing.T, state, reason string) {
	t.Helper()
	var status struct {
		State   string
		Reasons []string
	}
	check(t, json.Unmarshal([]byte(n.owner(t).run("status", "--json")), &status))
	if status.State != state || !slices.ContainsFunc(status.Reasons, func(r string) bool { return strings.Contains(r, reason) }) {
		t.Errorf("status is %+v, want %s and %q", status, state, reason)
	}
	for path, wanted := range map[string][]string{
		"/":        {"The network is " + state, reason},
		"/metrics": {fmt.Sprintf("lanternpost_network_state{state=%q} 1", state)},
	} {
		reply, err := http.Get(n.Gateway + path)
		check(t, err)
		page, err := io.ReadAll(reply.Body)
		reply.Body.Close()
		check(t, err)
		expectAll(t, string(page), wanted...)
	}
}

// namesSilent checks that the command and the dashboard name the dead peers and no others, and say whether their counts are partial.
func (n *network) namesSilent(t *testing.T, dead []int, partial bool) {
	t.Helper()
	text, page := n.owner(t).run("status"), browser{t, n.Gateway}.get(200, "/").body
	_, section, _ := strings.Cut(page, "Silent peers")
	section, _, _ = strings.Cut(section, "</section>")
	for _, node := range n.Nodes {
		id, want := fmt.Sprint(node.ID), slices.Contains(dead, node.PID)
		if strings.Contains(text, "silent: "+id) != want || strings.Contains(section, id) != want {
			t.Errorf("%s is dead: %v; but status and the dashboard say:\n%s\n%s", id, want, text, section)
		}
	}
	if regexp.MustCompile(`revisions +at least`).MatchString(text) != partial || strings.Contains(page, "Revisions</dt><dd>at least") != partial {
		t.Errorf("the count is partial: %v; but status and the dashboard say:\n%s\n%s", partial, text, page)
	}
}

// failsWith checks that a command is refused, for that cause and no other.
func (n *network) failsWith(t *testing.T, cause string, args ...string) {
	t.Helper()
	cmd := exec.Command("lanternpost", append(args, "--home", n.Home, "--timeout", "3s")...)
	output, _ := cmd.CombinedOutput()
	if text := string(output); cmd.ProcessState.ExitCode() != 4 || !strings.Contains(text, cause) || strings.Contains(text, "cohort") != strings.Contains(cause, "cohort") {
		t.Errorf("%q: exit code %d and %q, want 4 and %q", args, cmd.ProcessState.ExitCode(), text, cause)
	}
}
