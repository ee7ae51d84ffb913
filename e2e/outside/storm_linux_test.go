package outside

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/rpc"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

var (
	stormTime = flag.Duration("storm", time.Minute, "how long the faults go on under the mixed load")
	stormSeed = flag.Uint64("seed", 1, "chooses those faults")
)

// A storm keeps several faults going at once under the mixed load. Only its two
// bad peers lie or have their disks harmed, so that all cohorts stay within f.
type storm struct {
	*network
	load   *mixedLoad
	random *rand.Rand
	bad    []*node
	disks  map[*node]*disk
	liars  map[*node]*rpc.Client

	moreOutages []fault
	upheavals   []func() // faults of all the nodes, one of which ends each round
	harmed      bool     // a bad peer's disk has been

	ongoing map[*node]ending
	shaken  []*node // their disks have just come back
	fired   map[string]int
	story   strings.Builder

	erasers []string // the collections in which gc erases at once
}

type ending struct {
	at   time.Duration
	undo func()
}

type fault struct {
	name  string
	begin func(victim *node) (undo func())
}

var leases = map[string]time.Duration{"local": 5 * time.Second, "public": 20 * time.Second}

func startStorm(t *testing.T, timing string, haveDisks bool) *storm {
	s := newStorm(foundForStorm(t, timing), timing)
	s.restartAll(haveDisks)
	s.startLoad(timing)
	return s
}

func foundForStorm(t *testing.T, timing string) *network {
	return foundNetwork(t, 9, nil, "--timing", timing, "--seats-per-peer", "4")
}

// newStorm takes a name, so that storms with one seed differ.
func newStorm(n *network, name string) *storm {
	s := &storm{
		network: n, random: rand.New(rand.NewPCG(*stormSeed, uint64(len(name)))), bad: n.withRole("peer")[:2],
		disks: map[*node]*disk{}, liars: map[*node]*rpc.Client{}, ongoing: map[*node]ending{}, fired: map[string]int{},
	}
	s.upheavals = []func(){s.leaveTheStaleAlone, s.blackOut}
	n.t.Cleanup(s.conclude)
	return s
}

func (s *storm) restartAll(haveDisks bool) {
	for _, node := range s.Nodes {
		s.shutDown(node)
		if strings.HasSuffix(node.flag("--listen"), ":0") { // so that it keeps its address
			node.Argv[slices.Index(node.Argv, "--listen")+1] = newAddress() + ":4640"
		}
		if haveDisks {
			s.disks[node] = newDisk(s.t, node.Dir)
		}
		s.start(node)
	}
}

func (s *storm) startLoad(timing string, earlier ...*call) {
	s.load = s.startMixedLoad(leases[timing], earlier...)
	s.load.works("at first")
}

func (s *storm) tell(what string, victims ...*node) {
	s.fired[what]++
	tallied.fault(what)
	fmt.Fprint(&s.story, now(), " ", what)
	for _, victim := range victims {
		fmt.Fprintf(&s.story, " %s %s %.8s", victim.Role, filepath.Base(victim.Dir), victim.ID)
	}
	fmt.Fprintln(&s.story)
}

var crashes = regexp.MustCompile(`(?m)^(panic|fatal error): .*`)

// conclude keeps the story of the faults, and looks for crashes in the logs.
func (s *storm) conclude() {
	s.t.Logf("seed %d; faults %v", *stormSeed, s.fired)
	must(s.t, os.WriteFile(filepath.Join(s.dir, "faults.txt"), []byte(s.story.String()), 0o644))
	logs, _ := filepath.Glob(filepath.Join(s.dir, "*.log"))
	for _, name := range logs {
		log, _ := os.ReadFile(name)
		tallied.add(noCrash, 1, 0)
		for _, crash := range crashes.FindAll(log, -1) {
			// That is how CometBFT ends a steward whose disk does not even let it list its log.
			if !bytes.Contains(crash, []byte("consensus/data/cs.wal")) {
				tallied.add(noCrash, 0, 1)
				s.t.Errorf("%s has a crash: %s", name, crash)
			}
		}
	}
}

func (s *storm) outages() []fault {
	restart := func(stop func(...*node)) func(*node) func() {
		return func(victim *node) func() {
			stop(victim)
			return func() { s.start(victim) }
		}
	}
	return append([]fault{
		{"kill", restart(s.kill)},
		{"stop", restart(s.shutDown)},
		{"power cut", restart(s.cutPower)},
		{"pause", func(victim *node) func() {
			s.signal(syscall.SIGSTOP, victim)
			return func() { s.signal(syscall.SIGCONT, victim) }
		}},
	}, s.moreOutages...)
}

// cutPower freezes nodes, drops what they have not synced, and ends them.
func (s *storm) cutPower(nodes ...*node) {
	s.signal(syscall.SIGSTOP, nodes...)
	awaitStop(nodes)
	for _, node := range nodes {
		if d := s.disks[node]; d != nil {
			d.cutPower()
		}
	}
	s.kill(nodes...)
	for _, node := range nodes {
		if d := s.disks[node]; d != nil {
			d.remount()
		}
	}
}

func (s *storm) harms() []fault {
	s.harmed = true
	offline := func(victim *node, change func()) {
		s.kill(victim)
		change()
		s.start(victim)
	}
	harms := []fault{
		{"wiped", func(victim *node) func() {
			offline(victim, func() { s.wipe(victim) })
			return func() {}
		}},
		{"rolled back", func(victim *node) func() {
			s.backUp(victim)
			return func() { offline(victim, func() { s.putBack(victim) }) }
		}},
		{"unmounted", func(victim *node) func() {
			away := victim.store() + ".away"
			if os.Rename(victim.store(), away) != nil { // it has yet to make a new one
				return func() {}
			}
			os.Mkdir(victim.store(), 0o700)
			return func() {
				offline(victim, func() { s.wipe(victim); must(s.t, os.Rename(away, victim.store())) })
			}
		}},
		{"flipped bits", func(victim *node) func() {
			offline(victim, func() { s.flip(victim, anywhere(s.random, 2)) })
			return func() {}
		}},
	}
	if len(s.disks) > 0 {
		harms = append(harms, s.harmDisk("full", (*disk).fill), s.harmDisk("unwritable", (*disk).protect), s.harmDisk("unreadable", (*disk).fail))
	}
	return harms
}

// putBack copies, because the backup is on another disk.
func (s *storm) putBack(peer *node) {
	s.wipe(peer)
	must(s.t, os.CopyFS(peer.store(), os.DirFS(peer.Dir+".old")))
	if d := s.disks[peer]; d != nil {
		d.sync()
	}
}

func (s *storm) harmDisk(name string, harm func(*disk) func()) fault {
	return fault{name, func(victim *node) func() {
		undo := harm(s.disks[victim])
		return func() {
			undo()
			s.shaken = append(s.shaken, victim)
		}
	}}
}

// tend does what an operator would once disks work again. It restarts a node that has ended
// meanwhile, or whose file system has given up.
func (s *storm) tend() {
	if len(s.shaken) > 0 {
		time.Sleep(1500 * time.Millisecond)
	}
	for _, node := range s.shaken {
		switch {
		case !alive(node.process):
			s.tell("(a "+node.Role+" ended on a bad disk)", node)
			node.process = nil
		case s.disks[node].takesWrites():
			continue
		}
		s.cutPower(node)
		s.start(node)
	}
	s.shaken = nil
}

var lies = strings.Fields("stale deny sign-everything inflate forge corrupt misdirect busy stall hollow two-faced bluff withhold drop")

// start starts a liar as the lab's node, which is the shipped peer behind a script.
func (s *storm) start(nodes ...*node) {
	for _, node := range nodes {
		if _, isLiar := s.liars[node]; !isLiar {
			s.network.start(node)
			continue
		}
		host, port, _ := strings.Cut(node.flag("--listen"), ":")
		spec, _ := json.Marshal(map[string]any{"Role": "peer", "Listen": []string{"/ip4/" + host + "/tcp/" + port}})
		must(s.t, os.WriteFile(filepath.Join(node.Dir, "lab.json"), spec, 0o600))
		ends, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
		must(s.t, err)
		theirs := os.NewFile(uintptr(ends[1]), "control")
		node.comesBack()
		node.process = s.spawn(filepath.Base(node.Dir), slices.Concat(node.within, []string{filepath.Join(bin, "lanternlab"), "node", node.Dir}), theirs, theirs)
		theirs.Close()
		s.liars[node] = rpc.NewClient(os.NewFile(uintptr(ends[0]), "control"))
	}
}

// lie has both bad peers tell these lies. The stewards first pardon them, so that they have seats to lie from.
func (s *storm) lie(lies ...string) {
	type script struct {
		Version int
		Lies    []string
	}
	for _, liar := range s.bad {
		if s.liars[liar] == nil {
			s.shutDown(liar)
			s.liars[liar] = nil
			s.start(liar)
		}
		must(s.t, s.liars[liar].Call("Node.Follow", script{int(now()), lies}, new(bool)))
		for _, steward := range s.withRole("steward") {
			if !steward.isOut() && lanternpost(steward.Dir, nil, "pardon", liar.ID, "--timeout", "1s").code != done {
				break
			}
		}
	}
	s.tell("change of lies")
	fmt.Fprintln(&s.story, lies)
}

// told returns how many replies the liars have falsified, by lie.
func (s *storm) told() map[string]uint64 {
	told := map[string]uint64{}
	for _, control := range s.liars {
		var tally struct{ Lies map[string]uint64 }
		must(s.t, control.Call("Node.Tally", true, &tally))
		for lie, count := range tally.Lies {
			told[lie] += count
		}
	}
	return told
}

// strike begins the rarest of the faults at one of the nodes, unless so many of them have a fault already.
func (s *storm) strike(faults []fault, among []*node, most int) {
	free := slices.DeleteFunc(slices.Clone(among), func(node *node) bool { return s.ongoing[node].undo != nil })
	if len(among)-len(free) >= most {
		return
	}
	s.random.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
	f := slices.MinFunc(faults, func(a, b fault) int { return s.fired[a.name] - s.fired[b.name] })
	victim := free[s.random.IntN(len(free))]
	s.tell(f.name, victim)
	undo := f.begin(victim)
	s.ongoing[victim] = ending{now() + time.Duration(1+s.random.IntN(7))*time.Second, undo}
}

// heal ends the faults that are due by a moment.
func (s *storm) heal(by time.Duration) {
	for _, node := range s.Nodes {
		if e, ok := s.ongoing[node]; ok && e.at <= by {
			fmt.Fprintln(&s.story, now(), "the end at", filepath.Base(node.Dir))
			delete(s.ongoing, node)
			e.undo()
		}
	}
	s.tend()
}

// leaveTheStaleAlone has two honest peers miss some writes, and then be the only honest ones to answer.
func (s *storm) leaveTheStaleAlone() {
	honest := without(s.withRole("peer"), s.bad...)
	s.random.Shuffle(len(honest), func(i, j int) { honest[i], honest[j] = honest[j], honest[i] })
	others := honest[2:]
	if len(s.liars) == 0 {
		others = append(others, s.bad...)
	}
	s.tell("stale members alone", honest[:2]...)
	s.shutDown(honest[:2]...)
	time.Sleep(4 * time.Second)
	s.signal(syscall.SIGSTOP, others...)
	s.start(honest[:2]...)
	time.Sleep(5 * time.Second)
	s.signal(syscall.SIGCONT, others...)
}

func (s *storm) blackOut() {
	victims := s.Nodes
	if len(s.liars) > 0 {
		victims = without(victims, s.bad...)
	}
	s.tell("power cut everywhere")
	s.cutPower(victims...)
	s.start(victims...)
}

// rage goes in rounds. In each, the bad peers do their part while outages overlap, and then comes a fault of all the nodes.
func (s *storm) rage(misbehave func()) {
	const round = 20 * time.Second
	for i := range int(*stormTime / round) {
		for end := now() + round - 5*time.Second; now() < end; time.Sleep(time.Second) {
			s.heal(now())
			misbehave()
			if s.random.IntN(2) == 0 {
				s.strike(s.outages(), without(s.Nodes, s.bad...), 2)
			}
		}
		s.heal(forever)
		s.upheavals[i%len(s.upheavals)]()
		s.check(resumes, func() { s.load.works("between rounds") })
	}
}

// settle reads everything back, and wants no finding of anything that has not happened.
func (s *storm) settle() {
	s.check(resumes, func() { s.load.allWorks("in the end") })
	s.tend()
	s.check(readBackAndRepaired, func() { s.load.finish(0) })
	s.check(trueFindings, s.findsOnlyWhatHappened)
}

func (s *storm) findsOnlyWhatHappened() {
	s.load.excuseWriteOffs()
	eventually(s.t, "the findings are true", func() (err error) {
		for _, f := range s.findings() {
			unnamed := f.Peer == "" && (f.Kind == "corruption" && s.harmed || f.Kind == "bad-proof" && len(s.liars) > 0)
			ofTheBad := unnamed || slices.ContainsFunc(s.bad, func(peer *node) bool { return peer.ID == f.Peer })
			harmless := f.Kind == "omission" || f.Kind == "incomplete-handover" || f.Kind == "loss" && f.Resolved
			// A member that was away may bring back a revision that the others have erased, and so have no stamp for.
			if f.Kind == "unanchored" && f.Resolved {
				harmless = s.isErased(f)
			}
			if !harmless && s.load.faults == withinF && (!ofTheBad || slices.Contains([]string{"loss", "unbacked", "fork", "clash"}, f.Kind)) {
				err = errors.Join(err, fmt.Errorf("%+v", f))
			}
		}
		return err
	})
}

// isErased reports whether the cohort confirms that a finding's revision is gone, in a collection where it may be.
func (s *storm) isErased(f finding) bool {
	home, _ := s.newHome()
	return slices.Contains(s.erasers, f.Collection) &&
		lanternpost(home, nil, "get", f.Name, "--revision", f.Revision, "--collection", f.Collection, "--genesis", s.Genesis).code == absent
}

func underBothTimings(t *testing.T, test func(s *storm)) {
	onlyIfLong(t)
	t.Parallel()
	for timing := range leases {
		t.Run(timing, func(t *testing.T) {
			withDisks(t, func(t *testing.T, haveDisks bool) { test(startStorm(t, timing, haveDisks)) })
		})
	}
}

func TestTheMixedLoadAmidBadDisksGetsNoWrongAnswer(t *testing.T) {
	underBothTimings(t, func(s *storm) {
		s.rage(func() { s.strike(s.harms(), s.bad, 2) })
		s.settle()
	})
}

func TestTheMixedLoadAmidLiarsGetsNoWrongAnswer(t *testing.T) {
	underBothTimings(t, func(s *storm) {
		s.rage(s.changingLies())
		s.endLies()
		s.settle()
	})
}

// changingLies returns what gives the bad peers two other lies at every third call.
func (s *storm) changingLies() func() {
	turn := 0
	return func() {
		if turn++; turn%3 == 1 {
			s.lie(lies[(turn/3+int(*stormSeed))%len(lies)], lies[s.random.IntN(len(lies))])
		}
	}
}

func (s *storm) endLies() {
	told := s.told()
	if s.t.Logf("replies that were falsified: %v", told); len(told) == 0 {
		s.t.Error("no lie was told")
	}
	for _, count := range told {
		tallied.count("falsified replies", int(count))
	}
	s.lie()
}

// Nothing else is wrong, and the public timers leave the liars in their seats. So every kind of request must work beside them.
func TestTwoLiarsStopNoKindOfRequest(t *testing.T) {
	onlyIfLong(t)
	t.Parallel()
	for i, some := range slices.Collect(slices.Chunk(lies, 7)) {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			s := startStorm(t, "public", false)
			for _, lie := range some {
				s.lie(lie)
				s.load.allWorks("beside liars who " + lie)
				if slices.Contains([]string{"deny", "corrupt", "withhold", "drop"}, lie) {
					s.noLiarHolds(lie)
				}
			}
			t.Logf("replies that were falsified: %v", s.told())
			s.lie()
			s.settle()
		})
	}
}

func (s *storm) noLiarHolds(lie string) {
	for _, block := range []string{daybook, atlas, guide} {
		r := s.asStranger("where", block, "--json")
		for _, liar := range s.bad {
			if slices.Contains(items(r.stdout)[0].Holders, liar.ID) {
				s.t.Errorf("a member that does %q is called a holder of %s: %v", lie, block, r)
			}
		}
	}
}

func TestMembersThatKeepCopiesBackAreReported(t *testing.T) {
	onlyIfLong(t)
	s := startStorm(t, "local", false)
	s.keepCopiesBack()
	s.lie()
	s.settle()
}

// keepCopiesBack has the bad peers do that, and waits until both are reported.
func (s *storm) keepCopiesBack() {
	s.lie([]string{"drop", "withhold", "deny"}[*stormSeed%3])
	for _, liar := range s.bad {
		s.reported("an omission", func(f finding) bool { return f.Kind == "omission" && f.Peer == liar.ID })
	}
}

func TestTheMixedLoadIsToldOfEveryGap(t *testing.T) {
	onlyIfLong(t)
	startStorm(t, "local", false).loseMost()
}

// loseMost empties far more than f disks, twice. Whatever misses something that was saved must say that it has a gap.
func (s *storm) loseMost() {
	s.load.faults, s.load.tenant.faults = anyLosses, anyLosses
	s.load.allWorks("at first")
	peers := s.withRole("peer")
	for _, emptied := range [][]*node{peers[3:], peers} {
		s.tell("mass loss", emptied...)
		s.kill(emptied...)
		s.wipe(emptied...)
		s.start(emptied...)
		for end := now() + *stormTime/2; now() < end; time.Sleep(time.Second) {
			s.heal(now())
			s.strike(s.outages(), s.Nodes, 1)
		}
		s.heal(forever)
	}
	s.check(lossReported, func() {
		s.awaitStatus("the gaps are written off", func(s status) bool { return s.Incomplete == 0 && s.WriteOffs > 0 })
		s.awaitVerdict(damaged, "write-off")
		s.reported("the write-off", func(f finding) bool { return f.Kind == "write-off" })
	})
	s.check(worksAfterLoss, s.worksAfterTheWriteOff)
}

func (s *storm) worksAfterTheWriteOff() {
	since := now()
	s.load.works("after the write-off")
	eventually(s.t, "folders are added again", func() error {
		if min(s.load.lately(atlas, 1).Began, s.load.lately(guide, 1).Began) < since {
			return errors.New("not yet")
		}
		return nil
	})
	for _, w := range s.load.calls() {
		if w.saved() && w.Began < since && slices.Contains(busy, w.Block) {
			s.load.call(s.newBrowser(), &call{Client: "historian", Op: get, Block: w.Block, Want: w.Revision}, 0)
		}
	}
	s.load.finish(since)
}

// Most disks, the stewards' too, are full, unwritable or unreadable at once, and may lose power then.
// Each comes back with all that it had synced, so nothing that was saved may be lost.
func TestDisksThatAllFailForAWhileLoseNothing(t *testing.T) {
	onlyIfLong(t)
	withDisks(t, func(t *testing.T, haveDisks bool) {
		if !haveDisks {
			return
		}
		s := startStorm(t, "local", true)
		s.load.cramped.Store(true)
		s.load.tenant.cramped.Store(true)
		s.load.faults, s.load.tenant.faults = anyLosses, anyLosses
		harms := []fault{s.harmDisk("full", (*disk).fill), s.harmDisk("unwritable", (*disk).protect), s.harmDisk("unreadable", (*disk).fail)}
		for round := range int(*stormTime / (20 * time.Second)) {
			harm, victims := harms[(round+int(*stormSeed))%3], slices.Clone(s.Nodes)
			s.random.Shuffle(len(victims), func(i, j int) { victims[i], victims[j] = victims[j], victims[i] })
			for _, victim := range victims[:7+s.random.IntN(7)] {
				s.tell(harm.name, victim)
				s.ongoing[victim] = ending{undo: harm.begin(victim)}
			}
			time.Sleep(8 * time.Second)
			s.heal(forever)
			if s.random.IntN(2) == 0 {
				s.blackOut()
			}
			s.load.works("after disks were " + harm.name)
		}
		s.load.allWorks("in the end")
		s.load.finish(0)
	})
}
