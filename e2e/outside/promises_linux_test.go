package outside

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"
)

var released = flag.String("released", "", "a folder with the programs of 7df0df12, which are otherwise built from git")

const tallyFolder = "OUTSIDE_TALLY"

// Each of these networks has a process, and namespaces, of its own.
var promiseNetworks = []struct {
	name string
	run  func(t *testing.T)
}{
	{"upgrade", stormAcrossTheUpgrade},
	{"up", stormOnTheReadmesNetwork},
	{"disks", stormOnRealDisks},
	{"turnover", stormOfTurnover},
	{"losses", func(t *testing.T) {
		s := newFullStorm(foundForStorm(t, "local"), "losses", false)
		s.startLoad("local")
		s.loseMost()
	}},
}

// TestEveryPromise is the promise check. It ends with a table of the rows of docs/promise-list.md. See docs/promises.md.
func TestEveryPromise(t *testing.T) {
	onlyIfLong(t)
	if folder := os.Getenv(tallyFolder); folder != "" {
		must(t, exec.Command("ip", "link", "set", "lo", "up").Run())
		for _, network := range promiseNetworks {
			t.Run(network.name, func(t *testing.T) {
				t.Cleanup(func() { // after the judges, which are added later
					text, _ := json.Marshal(&tallied)
					must(t, os.WriteFile(filepath.Join(folder, network.name), text, 0o644))
				})
				network.run(t)
			})
		}
		return
	}
	if out, err := exec.Command("unshare", "--mount", "--net", "sh", "-c", "nft list ruleset && losetup -f").CombinedOutput(); err != nil {
		t.Fatalf("this check needs root, nft and loop devices: %v: %s", err, out)
	}
	folder := t.TempDir()
	if *released == "" {
		const script = `mkdir "$0" && git -C ../.. archive 7df0df12 | tar -x -C "$0" && cd "$0" && go build -o bin/ ./cmd/lanternpost`
		if out, err := exec.Command("sh", "-c", script, filepath.Join(folder, "released")).CombinedOutput(); err != nil {
			t.Fatalf("7df0df12 cannot be built, so give -released: %v: %s", err, out)
		}
		must(t, flag.Set("released", filepath.Join(folder, "released", "bin")))
	}
	var total tally
	t.Cleanup(func() {
		fmt.Printf("\nSeed %d, and %v of faults on each network.\n%s", *stormSeed, *stormTime, total.table(promiseRows(t)))
	})
	for _, network := range promiseNetworks {
		t.Run(network.name, func(t *testing.T) {
			runAgain(t, tallyFolder+"="+folder, "--mount", "--net")
			var part tally
			text, err := os.ReadFile(filepath.Join(folder, network.name))
			if err := errors.Join(err, json.Unmarshal(text, &part)); err != nil {
				t.Error(err)
			}
			total.merge(&part)
			total.count(map[bool]string{false: "networks that passed", true: "networks that FAILED"}[t.Failed()], 1)
		})
	}
}

// newFullStorm adds cuts, and stewards that forget, to the outages. The seed also chooses the order of the faults that end the rounds.
func newFullStorm(n *network, name string, haveDisks bool) *storm {
	s := newStorm(n, name)
	s.allowCuts()
	s.upheavals = append(s.upheavals, s.stopTheLedger)
	s.random.Shuffle(len(s.upheavals), func(i, j int) { s.upheavals[i], s.upheavals[j] = s.upheavals[j], s.upheavals[i] })
	s.restartAll(haveDisks)
	return s
}

// check runs a step that waits for something that is promised, and tallies how that went.
// Once the test has failed, a further error cannot be seen here, so a step that returns is not counted at all.
func (s *storm) check(name string, step func()) {
	failedBefore, judged, broken := s.t.Failed(), 1, 1
	defer func() { tallied.add(name, judged, broken) }()
	if step(); failedBefore {
		judged, broken = 0, 0
	} else if !s.t.Failed() {
		broken = 0
	}
}

// stopTheLedger kills most of the stewards for longer than a quick lease, and starts them one by one.
func (s *storm) stopTheLedger() {
	stewards := s.withRole("steward")
	s.random.Shuffle(len(stewards), func(i, j int) { stewards[i], stewards[j] = stewards[j], stewards[i] })
	stewards = stewards[:2+s.random.IntN(3)]
	s.tell("the ledger stopped", stewards...)
	s.kill(stewards...)
	time.Sleep(4 * time.Second)
	s.check(readsWithoutLedger, func() { s.load.survives(s.load.lately(busy[0], 1)) })
	for _, steward := range stewards {
		time.Sleep(time.Second)
		s.start(steward)
	}
}

// forgetfulSteward returns what now and then empties or rolls back the folder of one steward. It is always the same one, so that under a third are bad.
func (s *storm) forgetfulSteward() func() {
	restart := func(victim *node, refill bool) {
		s.kill(victim)
		if s.keepOnlyKeys(victim); refill {
			s.run("", "cp", "-a", victim.Dir+".old/.", victim.Dir)
		}
		if d := s.disks[victim]; d != nil {
			d.sync()
		}
		s.start(victim)
	}
	faults := []fault{
		{"steward wiped", func(victim *node) func() {
			restart(victim, false)
			return func() {}
		}},
		{"steward rolled back", func(victim *node) func() {
			s.signal(syscall.SIGSTOP, victim)
			awaitStop([]*node{victim})
			must(s.t, os.RemoveAll(victim.Dir+".old"))
			s.run("", "cp", "-a", victim.Dir, victim.Dir+".old")
			s.signal(syscall.SIGCONT, victim)
			return func() { restart(victim, true) }
		}},
	}
	one := s.withRole("steward")[s.random.IntN(4):][:1]
	return func() {
		if s.random.IntN(12) == 0 {
			s.strike(faults, one, 1)
		}
	}
}

// settleAll also wants every steward back, and with the quick timers, a stamp for revisions from all through the run.
func (s *storm) settleAll(timing string) {
	s.settle()
	s.check(stewardsBack, func() {
		s.awaitStatus("every steward answers", func(st status) bool { return st.Stewards == 4 })
	})
	if timing != "local" { // the public timers stamp every quarter of an hour
		return
	}
	saved := slices.DeleteFunc(s.load.calls(), func(c *call) bool { return !c.saved() || c.Op != put || !slices.Contains(busy, c.Block) })
	reader := s.newShell()
	proof, output := filepath.Join(reader.home, "proof"), filepath.Join(reader.home, "output")
	for some := range slices.Chunk(saved, 1+len(saved)/50) {
		w := some[0]
		s.check(stamped, func() {
			eventually(s.t, fmt.Sprintf("%s %v is anchored", w.Block, w.Revision), func() error {
				if r, _ := reader.run("get", w.Block, "--revision", w.Revision.String(), "--proof", proof, "-o", output); r.code != done {
					return errors.New(r.String())
				}
				var v struct{ Verdict string }
				if r := lanternpost(reader.home, nil, "verify", "--json", "--genesis", s.Genesis, proof, output); r.decode(&v) != nil || v.Verdict != "anchored" {
					return errors.New(r.String())
				}
				return nil
			})
		})
	}
}

func (s *storm) startFullLoad(timing string, earlier ...*call) {
	s.startLoad(timing, earlier...)
	s.load.repeat(2*time.Second, s.load.rivals("maps/disputed"))
	// The floors of the other clients turn most stale answers into refusals. These readers have none.
	for _, block := range busy {
		s.load.repeat(700*time.Millisecond, func(int) {
			home, flags := s.newHome()
			defer os.RemoveAll(home)
			s.load.call(&shell{s.network, home, flags}, &call{Client: home, Op: get, Block: block}, 0)
		})
	}
}

// The network is that of a new user, who runs `up` with no flag and an empty home. Two of its peers lie.
func stormOnTheReadmesNetwork(t *testing.T) {
	n := &network{t: t, dir: begin(t)}
	t.Cleanup(n.stop)
	home, _ := n.newHome()
	n.within = []string{"env", "-i", "HOME=" + home}
	n.launchIn(filepath.Join(home, ".lanternpost", "local"))
	s := newFullStorm(n, "up", false)
	s.startFullLoad("local")
	curatorsFinish := s.startCurators("local")
	lie, forget := s.changingLies(), s.forgetfulSteward()
	s.rage(func() { lie(); forget() })
	s.endLies()
	s.settleAll("local")
	curatorsFinish()
	s.spoil()
}

// The timers are the public ones, and each node has a disk that loses what was not synced.
func stormOnRealDisks(t *testing.T) {
	s := newFullStorm(foundForStorm(t, "public"), "disks", true)
	s.startFullLoad("public")
	curatorsFinish := s.startCurators("public")
	forget := s.forgetfulSteward()
	s.rage(func() { s.strike(s.harms(), s.bad, 2); forget() })
	s.settleAll("public")
	curatorsFinish()
}

// 7df0df12 founds the network and begins the record. Two disks are then harmed at the old level, the stewards vote amid the faults, and two peers lie.
func stormAcrossTheUpgrade(t *testing.T) {
	this := bin
	bin, beforeCaveats = *released, true
	s := newFullStorm(foundForStorm(t, "local"), "upgrade", false)
	old := &mixedLoad{load: s.network.startLoad()}
	old.repeat(500*time.Millisecond, old.archivist(s.newShell(), "maps/heritage"))
	old.works("under the old release")
	for end := now() + *stormTime/8; now() < end; time.Sleep(time.Second) {
		s.heal(now())
		s.strike(s.outages(), s.Nodes, 2)
	}
	s.heal(forever)
	old.works("before the upgrade")

	// Every node restarts while the old clients are still calling.
	s.tell("upgrade of every node")
	s.kill(s.Nodes...)
	for _, node := range s.Nodes {
		node.Argv[0] = filepath.Join(this, "lanternpost")
	}
	s.start(s.Nodes...)
	time.Sleep(time.Second)
	old.stopped.Store(true)
	old.clients.Wait()
	old.judgeLooks()
	earlier := old.record
	old.record, old.looks = nil, nil
	for _, c := range earlier {
		c.Client = "old " + c.Client // the new clients have other homes
	}
	bin, beforeCaveats = this, false
	home := s.newShell().home
	s.Gateway, s.Home = s.through(home).Gateway, home
	s.startFullLoad("local", earlier...)

	voters, tried := s.withRole("steward")[1:], map[*node]bool{}
	vote := func() error {
		if len(voters) == 0 {
			return nil
		}
		var l levels
		if len(tried) < 3 && s.asStranger("status", "--json", "--timeout", "1s").decode(&l) == nil && l.Level > 0 {
			s.check(levelByMotion, func() {
				if l.Level != 4 {
					t.Errorf("the level is %d after at most %d votes", l.Level, len(tried))
				}
			})
		}
		tried[voters[0]] = true
		r := lanternpost(voters[0].Dir, nil, "raise-level", "5", "--genesis", s.Genesis, "--timeout", "2s")
		if fmt.Fprintln(&s.story, now(), "a vote:", r); r.code == done {
			voters = voters[1:]
			s.tell("vote to raise the level")
		}
		return errors.New(r.String())
	}
	votesFrom, lie, forget := now()+*stormTime/3, s.changingLies(), s.forgetfulSteward()
	s.rage(func() {
		if forget(); now() < votesFrom {
			s.strike(s.harms(), s.bad, 2)
		} else {
			lie()
			vote()
		}
	})
	s.endLies()
	s.check(levelByMotion, func() {
		eventually(t, "three stewards have voted", vote)
		s.awaitLevels("the level has risen", func(l levels) bool { return l.Level == 5 })
	})
	s.check(survivesUpgrade, func() { s.allSurvive(earlier) })
	s.settleAll("local")
}

// allSurvive reads back the saved writes to the busy blocks. Settling reads the rest.
func (s *storm) allSurvive(calls []*call) {
	for _, w := range calls {
		if w.saved() && slices.Contains(busy, w.Block) {
			s.load.survives(w)
		}
	}
}

// The honest founders leave for as many newcomers, and their folders are deleted. The two that
// claim copies which they lack then die for good, so that no signer is left. A steward is replaced too.
func stormOfTurnover(t *testing.T) {
	s := newStorm(foundForStorm(t, "local"), "turnover")
	s.restartAll(false)
	s.startFullLoad("local")
	curatorsFinish := s.startCurators("local")
	s.check(omissionsReported, s.keepCopiesBack)
	s.lie("bluff", "stale")
	founders, earlier := s.withRole("peer"), s.load.calls()
	for i := range founders {
		s.joinAs(fmt.Sprint("heir", i))
	}
	s.lie("bluff", "stale") // again, since an eviction may have come after the first pardon
	outagesUntil := func(over func() bool) {
		for ; !over(); time.Sleep(time.Second) {
			s.heal(now())
			s.strike(s.outages(), without(s.Nodes, founders...), 1)
		}
		s.heal(forever)
	}
	s.check(foundersLeave, func() { s.leave(without(founders, s.bad...), outagesUntil) })
	s.endLies()
	s.tell("death of the last signers", s.bad...)
	s.kill(s.bad...)
	s.Nodes = without(s.Nodes, founders...)

	// An offline verifier needs the genesis file with the change in it, which each steward writes.
	council := s.withRole("steward")
	must(t, os.Symlink(filepath.Join(council[1].Dir, "genesis.json"), s.Genesis+".new"))
	must(t, os.Rename(s.Genesis+".new", s.Genesis))
	s.tell("steward replaced", council[0])
	s.check(councilChanges, func() {
		s.replaceFirstSteward(council)
		s.load.works("under the new council")
	})
	s.Nodes = without(s.Nodes, council[0])
	end := now() + *stormTime/2
	outagesUntil(func() bool { return now() > end })
	s.check(outlastsSigners, func() { s.allSurvive(earlier) })
	s.settleAll("local")
	curatorsFinish()
}
