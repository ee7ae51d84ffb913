package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/base/ports"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/proof"
)

func TestNetworkFormsFromAGenesisAndAPeerLeavesItsDataBehind(t *testing.T) {
	slow.EvenIfShort(t)
	f := found(t, 1)
	first := f.join("first", "--max-disk", "1GB")
	f.register()
	f.founder.put("atlas", "kept")

	f.join("second", "--max-disk", "1GB")
	f.machine("first").run("leave")
	check(t, first.Wait())
	check(t, os.RemoveAll(filepath.Join(f.dir, "first")))
	f.reader().reads("atlas", "kept", "--strict")
}

func TestLastHolderDoesNotLeaveUntilThereIsSomeoneToTakeOver(t *testing.T) {
	slow.EvenIfShort(t)
	f := found(t, 1)
	first := f.join("first")
	f.register()
	f.founder.put("atlas", "kept")

	leave := f.machine("first").command("leave")
	check(t, leave.Start())
	select {
	case <-first.Exited():
		t.Fatal("the peer has left with the only copy")
	case <-time.After(2 * f.timing.Release.Std()):
	}
	f.reader().reads("atlas", "kept")

	f.join("second")
	check(t, leave.Wait())
	f.reader().reads("atlas", "kept", "--strict")
}

func TestALeaveGoesOnAfterARestart(t *testing.T) {
	slow.EvenIfShort(t)
	f := found(t, 1)
	first := f.join("first")
	f.register()
	f.founder.put("atlas", "kept")

	leave := f.machine("first").command("leave")
	check(t, leave.Start())
	for deadline := time.Now().Add(patience); ; time.Sleep(50 * time.Millisecond) {
		if _, err := os.Stat(filepath.Join(f.dir, "first", "leaving")); err == nil {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("the peer has not noted that it is leaving: %v", err)
		}
	}
	first.Stop(10 * time.Second)
	if leave.Wait() == nil {
		t.Fatal("the peer has left with the only copy")
	}
	first = f.join("first")
	f.join("second")
	select {
	case <-first.Exited():
	case <-time.After(time.Minute):
		t.Fatal("the peer has forgotten that it was leaving")
	}
	f.machine("first").run("leave")
	f.reader().reads("atlas", "kept", "--strict")
}

// A federation follows the steward's guide for several machines, with a folder
// for each. Its cohorts are of one, so the first peer holds the only copy of everything.
type federation struct {
	t            *testing.T
	dir, genesis string
	timing       proof.Timing
	ports        ports.Pool
	founder      user
	seed         string // the address of the first peer
	council      []*steward
}

type steward struct {
	name, id, listen, consensus string
	*localnet.Process
}

// unfounded returns a federation that has no stewards or genesis yet.
func unfounded(t *testing.T) *federation {
	t.Parallel()
	f := &federation{t: t, dir: t.TempDir()}
	t.Cleanup(f.ports.Release)
	t.Cleanup(func() {
		if t.Failed() {
			showLogs(t, f.dir)
		}
	})
	t.Cleanup(func() { check(t, checkLogs(f.dir)) })
	f.genesis, f.founder, f.seed = filepath.Join(f.dir, "genesis.json"), f.machine("founder"), address(f.t, &f.ports)
	return f
}

func found(t *testing.T, stewards int) *federation {
	f := unfounded(t)
	for i := range stewards {
		f.council = append(f.council, f.newSteward(fmt.Sprint("steward-", i)))
	}
	f.founder.run(append([]string{"genesis", "-o", f.genesis, "--cohort-size", "1", "--threshold", "1", "--seats-per-peer", "2",
		"--timing", "local", "--seed", f.machine("first").run("key") + "," + f.seed}, slate(f.council)...)...)
	f.hastenRelease()
	for _, s := range f.council {
		f.serve(s)
	}
	return f
}

func (f *federation) machine(name string) user { return userOf(f.t, filepath.Join(f.dir, name)) }

// reader has only the first genesis file.
func (f *federation) reader() user {
	return userOf(f.t, f.t.TempDir(), "--genesis", f.genesis, "--collection", f.founder.run("key"))
}

func address(t *testing.T, pool *ports.Pool) string {
	addr, err := pool.Take()
	check(t, err)
	return addr
}

func (f *federation) daemon(name string, args ...string) *localnet.Process {
	p, err := localnet.Start(f.machine(name).command(append(args, "--genesis", f.genesis)...), filepath.Join(f.dir, name+".log"))
	check(f.t, err)
	f.t.Cleanup(func() { p.Stop(patience) })
	return p
}

func (f *federation) newSteward(name string) *steward {
	return &steward{name: name, id: f.machine(name).run("key"), listen: address(f.t, &f.ports), consensus: address(f.t, &f.ports)}
}

func (f *federation) serve(s *steward, flags ...string) {
	s.Process = f.daemon(s.name, append([]string{"steward", "--listen", s.listen, "--consensus", s.consensus}, flags...)...)
}

func slate(council []*steward) (flags []string) {
	for _, s := range council {
		flags = append(flags, "--steward", strings.Join([]string{s.id, s.listen, s.consensus}, ","))
	}
	return flags
}

func (f *federation) join(name string, flags ...string) *localnet.Process {
	listen := f.seed
	if name != "first" {
		listen = address(f.t, &f.ports)
	}
	return f.daemon(name, append([]string{"join", f.founder.run("invite", "peer", "--genesis", f.genesis), "--listen", listen}, flags...)...)
}

// register gives the founder a collection, and waits for the first cohort. Until there is one, every call is refused at once.
func (f *federation) register() {
	f.founder.run("register", f.founder.run("invite", "collection", "--quota", "10GB"))
	for deadline := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		get := f.reader().command("get", "unused")
		if output, _ := get.CombinedOutput(); get.ProcessState.ExitCode() == 3 {
			return
		} else if time.Now().After(deadline) {
			f.t.Fatalf("no cohort has formed: %s", output)
		}
	}
}

// hastenRelease shortens how long a peer keeps its copies after leaving, to the least that a genesis allows.
func (f *federation) hastenRelease() {
	file, err := os.ReadFile(f.genesis)
	check(f.t, err)
	var g proof.Genesis
	check(f.t, json.Unmarshal(file, &g))
	g.Timing.Release = proof.Duration(g.Timing.LeaseWait()) + 1
	f.timing = g.Timing
	check(f.t, g.Seal())
	check(f.t, os.WriteFile(f.genesis, g.File(), 0o644))
}

// eventually runs a command until it succeeds with want in its output.
func (u user) eventually(want string, args ...string) {
	u.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(200 * time.Millisecond) {
		output, err := u.command(args...).CombinedOutput()
		if err == nil && strings.Contains(string(output), want) {
			return
		} else if time.Now().After(deadline) {
			u.Fatalf("%q never gave %q: %v\n%s", args, want, err, output)
		}
	}
}

func TestEveryDaemonHasMetricsAndStructuredLogs(t *testing.T) {
	slow.EvenIfShort(t)
	f := found(t, 1)
	web := map[string]string{"peer": address(t, &f.ports), "steward": address(t, &f.ports), "gateway": address(t, &f.ports)}
	f.council[0].Stop(patience)
	check(t, os.Remove(filepath.Join(f.dir, "steward-0.log")))
	f.serve(f.council[0], "--json", "--metrics", web["steward"])
	f.join("first", "--json", "--metrics", web["peer"], "--max-disk", "1GB")
	f.daemon("gateway", "gateway", "--json", "--listen", web["gateway"])
	f.register()

	get := func(address string) string {
		response, err := http.Get("http://" + address)
		for deadline := time.Now().Add(patience); errors.Is(err, syscall.ECONNREFUSED) && time.Now().Before(deadline); { // it may still be starting
			time.Sleep(20 * time.Millisecond)
			response, err = http.Get("http://" + address)
		}
		check(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		check(t, err)
		return string(body)
	}
	for role, name := range map[string]string{"peer": "first", "steward": "steward-0", "gateway": "gateway"} {
		expectAll(t, get(web[role]+"/metrics"), "\nlanternpost_"+role+"_", "\ngo_goroutines")
		log, err := os.ReadFile(filepath.Join(f.dir, name+".log"))
		check(t, err)
		for line := range strings.SplitSeq(strings.TrimSpace(string(log)), "\n") {
			if !json.Valid([]byte(line)) {
				t.Errorf("the %s logged %q", role, line)
			}
		}
	}
	expectAll(t, get(web["peer"]), "This peer", "of 1.0 GB")
}

// The first genesis in the steward's guide has no seeds, since no peer exists yet.
func TestANetworkFoundedAsInTheGuideServesNewReadersWithoutItsStewards(t *testing.T) {
	slow.EvenIfShort(t)
	f := found(t, 1)
	file, err := os.ReadFile(f.genesis)
	check(t, err)
	g, err := proof.ParseGenesis(file)
	check(t, err)
	g.Seeds = nil
	check(t, os.WriteFile(f.genesis, g.File(), 0o644))
	f.join("first")
	f.register()
	f.founder.put("atlas", "maps")

	guide, err := os.ReadFile("../../docs/steward.md")
	check(t, err)
	if regexp.MustCompile(`(?s)\nlanternpost invite peer .*\nlanternpost reseed --home founder -o genesis.json\n`).Match(guide) {
		f.founder.run("reseed", "-o", f.genesis)
	}
	f.council[0].Stop(patience)
	expectAll(t, f.reader().run("get", "atlas"), "maps")
	expectAll(t, f.reader().run("where", "atlas", "--json"), f.machine("first").run("key"))
}

// There is nobody to take over, so the leave is still waiting.
func TestAnInterruptedLeaveSaysThatTheStoreIsStillNeeded(t *testing.T) {
	slow.EvenIfShort(t)
	f := found(t, 1)
	f.join("first")
	f.register()
	f.founder.put("atlas", "kept")

	leave := f.machine("first").command("leave")
	leave.Stderr = nil
	pipe, err := leave.StderrPipe()
	check(t, err)
	check(t, leave.Start())
	said := bufio.NewReader(pipe)
	_, err = said.ReadString('\n') // it says that it is waiting
	check(t, err)
	check(t, leave.Process.Signal(os.Interrupt))
	rest, _ := io.ReadAll(said)
	if err := leave.Wait(); err == nil || !strings.Contains(string(rest), "keep its store") {
		t.Errorf("it ends with %v, and says %q", err, rest)
	}
}
