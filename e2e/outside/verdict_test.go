package outside

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
)

// Seventeen of 24 peers die, among them all that hold one file. The seven that hold the folder's manifest are spared if they can be.
func TestAMassLossIsCalledDamagedAndWhereNamesTheLostFiles(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 24)
	l := n.startLoad()
	l.faults = anyLosses
	s, files := script{t, n, n.Home}, map[string][]byte{}
	for i := range 120 {
		name := fmt.Sprint("folder/file", i)
		files[name] = noiseOf(300_000)
		s.file(name, files[name])
	}
	n.asOwner("add", filepath.Join(n.dir, "folder"), "folder")
	n.awaitVerdict(ok, "")

	spared := n.whole("folder")
	var dead []*node
	for _, content := range files { // find a file that none of the spared has
		dead = slices.DeleteFunc(n.withRole("peer"), func(peer *node) bool { return !n.stores(peer, content) })
		if !slices.ContainsFunc(dead, func(peer *node) bool { return slices.Contains(spared, peer) }) {
			break
		}
	}
	for _, peer := range n.withRole("peer") {
		if len(dead) < 17 && !slices.Contains(dead, peer) && !slices.Contains(spared, peer) {
			dead = append(dead, peer)
		}
	}
	// A peer that has handed a seat over has its bytes on disk for a while after it has let them go.
	// So if a whole cohort that has a file dies, and such peers are left, their disks do not show whether it is lost.
	var lost, perhapsLost []string
	cohorts := n.loggedCohorts()
	for name, content := range files {
		had := slices.DeleteFunc(n.withRole("peer"), func(peer *node) bool { return !n.stores(peer, content) })
		left := slices.DeleteFunc(slices.Clone(had), func(peer *node) bool { return slices.Contains(dead, peer) })
		if len(left) == 0 {
			lost = append(lost, name)
		} else if slices.ContainsFunc(cohorts, func(members []*node) bool {
			return len(members) == 7 && !slices.ContainsFunc(members, func(m *node) bool { return !slices.Contains(had, m) || slices.Contains(left, m) })
		}) {
			perhapsLost = append(perhapsLost, name)
		}
	}
	t.Logf("%d of %d files are lost", len(lost), len(files))
	n.kill(dead...)

	// While the dead may come back their files are unknown, and only once they are written off are those lost.
	whereNames := func(lost []string, writtenOff bool) {
		t.Helper()
		eventually(t, "where names the lost files", func() error {
			var where struct{ Lost, Unknown []string }
			r := n.asStranger("where", "folder", "--json")
			json.Unmarshal([]byte(r.stdout), &where)
			if slices.ContainsFunc(where.Unknown, func(name string) bool { return slices.Contains(where.Lost, name) }) {
				t.Fatalf("lost and unknown overlap: %v", r)
			}
			where.Lost = append(where.Lost, where.Unknown...)
			if lost != nil {
				where.Lost = slices.DeleteFunc(where.Lost, func(name string) bool { return slices.Contains(perhapsLost, name) })
			}
			hidden := r.code != done || slices.Contains(where.Lost, "folder/") // the manifest or the listing went too
			for _, name := range lost {
				if !hidden && !slices.Contains(where.Lost, name) {
					t.Fatalf("%s is lost, but where lists %v", name, where.Lost)
				}
			}
			if len(where.Lost) != len(lost) && (!hidden || len(lost) == 0) || r.code != done && len(lost) == 0 || writtenOff && len(where.Unknown) > 0 {
				return errors.New(r.String())
			}
			return nil
		})
	}
	for _, through := range windows {
		if k := n.look(through); k.State != damaged {
			t.Errorf("just after the loss: %+v", k)
		}
	}
	whereNames(lost, false)
	n.awaitVerdict(damaged, "write-off")
	n.awaitStatus("what is left is repaired", func(s status) bool { return s.Backlog == 0 && s.State == damaged })
	whereNames(lost, true)
	if r := n.asStranger("restore", "folder", filepath.Join(n.dir, "part")); r.code == done {
		t.Errorf("files are lost, and yet %v", r)
	}

	n.start(dead...)
	back := now()
	whereNames(nil, true)
	eventually(t, "the folder is restored", func() error {
		return n.asStranger("restore", "folder", filepath.Join(n.dir, "whole", "folder"), "--json").decode(new(any))
	})
	for name, want := range files {
		if !bytes.Equal(s.read(filepath.Join(n.dir, "whole", name)), want) {
			t.Errorf("%s came back changed", name)
		}
	}
	l.works("in the end")
	l.finish(back)
}

// loggedCohorts returns the members of each cohort's newest term, by what the peers have logged.
func (n *network) loggedCohorts() [][]*node {
	ready := regexp.MustCompile(`msg=ready prefix=(\S+) term=(\d+)`)
	terms, members := map[string]int{}, map[string][]*node{}
	for _, peer := range n.withRole("peer") {
		log, err := os.ReadFile(filepath.Join(n.dir, "network", "logs", filepath.Base(peer.Dir)+".log"))
		must(n.t, err)
		for _, line := range ready.FindAllStringSubmatch(string(log), -1) {
			prefix := line[1]
			if term, _ := strconv.Atoi(line[2]); term > terms[prefix] {
				terms[prefix], members[prefix] = term, []*node{peer}
			} else if term == terms[prefix] {
				members[prefix] = append(members[prefix], peer)
			}
		}
	}
	return slices.Collect(maps.Values(members))
}

// stores reports whether some bytes are in a peer's store.
func (n *network) stores(peer *node, data []byte) (found bool) {
	n.flip(peer, func(content []byte) []int {
		found = found || bytes.Contains(content, data[len(data)/2:][:16])
		return nil
	})
	return found
}

// fillThree restarts three of seven peers with less room than they have used, and waits until that stops the writes.
func fillThree(t *testing.T) (l *load, restart func(flags ...string)) {
	n := startNetwork(t, 7)
	l = n.startLoad()
	for range 20 {
		l.retry(put, "letter", mib)
	}
	n.whole("letter")
	restart = func(flags ...string) {
		n.kill(n.withRole("peer")[:3]...)
		n.startWith(n.withRole("peer")[:3], flags...)
	}
	l.cramped.Store(true)
	restart("--max-disk", "16MB")
	l.awaitFull()
	return l, restart
}

func (l *load) awaitFull() {
	l.net.t.Helper()
	l.await("writes fail for want of room", func(c *call) bool { return c.Op == put && strings.Contains(c.Said, "disk full") })
	l.await("fresh reads work", func(c *call) bool { return c.Fresh || c.Code == absent })
	l.net.awaitVerdict(degraded, "cannot save writes")
}

func TestThreeFullDisksAreNotOk(t *testing.T) {
	onlyIfLong(t)
	l, restart := fillThree(t)
	restart("--max-disk", "0")
	l.works("with room again")
	l.finish(0)
}

// The full peers restart, and remember their limit. All seven still hold all that was saved, so nothing may be called lost.
func TestThreeFullDisksLoseNothing(t *testing.T) {
	onlyIfLong(t)
	l, restart := fillThree(t)
	restart()
	time.Sleep(time.Minute) // longer than a write-off takes
	if slices.ContainsFunc(l.net.findings(), func(f finding) bool { return f.Kind == "write-off" }) {
		t.Fatalf("terms were written off, though all their members answer: %+v", l.net.look("status"))
	}
	if i := slices.IndexFunc(l.calls(), func(c *call) bool { return c.Gap }); i >= 0 {
		t.Errorf("nothing is missing, and yet %+v", l.calls()[i])
	}
	l.awaitFull()
	restart("--max-disk", "0")
	l.works("with room again")
	l.finish(0)
}

// Every disk is lost. Each `status` is then frozen at another point of its work,
// until the cohort has opened a term without its data and looks well again.
func TestASlowStatusIsNotOkAfterALoss(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 7)
	peers := n.withRole("peer")
	n.asOwner("put", "letter", n.Genesis)
	n.whole("letter")
	n.kill(peers...)
	n.wipe(peers...)
	n.start(peers...)

	var frozen []*exec.Cmd
	opened := func(k look) bool { return k.mentions("took over without") || k.mentions("write-off") } // the first may last only a moment
	for i, began := 0, now(); !opened(n.look("status")); i++ {
		if now()-began > patience {
			t.Fatal("no term opens without the lost data")
		}
		took := now()
		n.look("status")
		took = now() - took
		for j := range 4 {
			home, flags := n.newHome()
			cmd := exec.Command(filepath.Join(bin, "lanternpost"), append(flags, "status", "--json", "--timeout", "1m", "--home", home)...)
			cmd.Stdout, cmd.SysProcAttr = new(strings.Builder), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
			must(t, cmd.Start())
			time.Sleep(took * time.Duration(50+(4*i+j)*7%50) / 100)
			cmd.Process.Signal(syscall.SIGSTOP)
			frozen = append(frozen, cmd)
		}
	}
	if len(frozen) == 0 {
		t.Fatal("the term opened before any survey could be frozen")
	}
	n.awaitStatus("the new term is open", func(s status) bool { return len(s.Reasons) == 1 })
	states := map[string]int{}
	for _, cmd := range frozen {
		cmd.Process.Signal(syscall.SIGCONT)
		cmd.Wait()
		var s status
		json.Unmarshal([]byte(fmt.Sprint(cmd.Stdout)), &s)
		states[s.State]++
	}
	if t.Logf("by state %v", states); states[ok] > 0 {
		t.Errorf("%d said ok", states[ok])
	}
}

func TestOneOperatorWithThreeSeatsIsNotOk(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 7)
	l := n.startLoad()
	founders := n.withRole("peer")
	for range 3 { // each by an invitation of its own
		n.joinAs("mallory")
	}
	for _, peer := range founders[:2] {
		n.kill(peer)
		n.awaitVerdict(ok, "")
	}
	n.kill(founders[2])
	n.awaitVerdict(degraded, "operator")
	n.awaitStatus("that is the only reason", func(s status) bool { return s.State == degraded && len(s.Reasons) == 1 })
	n.start(founders[:3]...) // the operator need not give the seats back, and is named while it has them
	l.works("in the end")
	n.kill(n.Nodes[len(n.Nodes)-1])
	l.finish(0)
}

// Every peer that saw a loss then loses its whole folder, and so do the stewards, one at a time.
func TestAFindingOfLossOutlivesThoseWhoMadeIt(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 7)
	l := n.startLoad()
	l.faults = anyFaults
	_, data := l.save("letter", 5000)
	id, founders := n.blockID("letter"), n.withRole("peer")
	n.whole("letter")
	n.signal(syscall.SIGSTOP, founders...) // or one could mend its copy from another whose turn has yet to come
	for _, peer := range founders {
		n.flip(peer, within(data))
	}
	n.signal(syscall.SIGCONT, founders...)
	n.asStranger("get", "letter", "--timeout", "3s")
	loss := func(f finding) bool { return f.Kind == "loss" && f.Block == id && !f.Resolved }
	n.reported("the loss", loss)
	n.awaitVerdict(damaged, "")
	n.reported("the loss, by the ledger", func(f finding) bool { return loss(f) && f.Ledger })

	n.kill(founders...)
	n.reported("the loss, with no peer running", loss)
	n.keepOnlyKeys(founders...)
	n.start(founders...)
	for _, steward := range n.withRole("steward") {
		n.kill(steward)
		n.keepOnlyKeys(steward)
		n.start(steward)
		n.awaitStatus("the steward has caught up", func(s status) bool { return s.Stewards == 4 })
	}
	n.reported("the loss, after all have forgotten", func(f finding) bool { return loss(f) && f.Name == "letter" })
	n.awaitVerdict(damaged, "")
}

// All disks are lost, the blocks are written again in three ways, and then one disk returns.
func TestACopyThatReturnsFromALostTermIsReportedIfItClashes(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 7)
	l := n.startLoad()
	l.faults = anyLosses
	peers, originals := n.withRole("peer"), map[string]*call{}
	for _, name := range []string{"created", "overwritten", "deleted", "untouched"} {
		originals[name], _ = l.save(name, 100)
	}
	for _, name := range busy {
		l.retry(put, name, 100)
	}
	// A proof that is away without a stamp while its term closes is rightly unanchored, so the backup must have none.
	n.kill(peers[:6]...)
	for _, name := range slices.AppendSeq(slices.Clone(busy), maps.Keys(originals)) {
		n.awaitStamp(name)
	}
	oldDisk := n.backUp(peers[6])
	n.kill(peers[6])
	n.wipe(peers...)
	n.start(peers...)
	for name := range originals {
		eventually(t, name+" is written off", func() error {
			c := &call{Client: fmt.Sprint("reader", now()), Op: get, Block: name}
			if l.call(n.newBrowser(), c, 0); c.Code != absent {
				return fmt.Errorf("%+v", c)
			}
			return nil
		})
	}
	n.awaitVerdict(damaged, "write-off")
	creation := &call{Client: "creator", Op: put, Block: "created", IfAbsent: true}
	if l.call(n.newShell(), creation, 100); !creation.saved() || !creation.Gap {
		t.Fatalf("want it saved, with a gap: %+v", creation)
	}
	l.save("overwritten", 100)
	l.erase("deleted")

	n.kill(peers...) // what the members know of those writes has to be on their disks
	oldDisk()
	n.start(peers...)
	back := now()
	clashes := func(name string) func(finding) bool {
		return func(f finding) bool {
			return f.Kind == "clash" && f.Name == name && strings.Contains(f.Detail, originals[name].Revision.String())
		}
	}
	for _, w := range originals {
		l.survives(w)
		eventually(t, "the log has what came back", func() error {
			if r := n.asStranger("log", w.Block); !strings.Contains(r.stdout, w.Revision.String()) {
				return errors.New(r.String())
			}
			return nil
		})
	}
	for _, name := range []string{"created", "overwritten", "deleted"} {
		n.reported("the clash at "+name, func(f finding) bool { return clashes(name)(f) && f.Ledger })
	}
	l.isNewest(originals["untouched"])
	if slices.ContainsFunc(n.findings(), clashes("untouched")) {
		t.Error("a block that was not written again is said to clash")
	}
	for _, block := range busy { // their writers have seen what was lost, and are rightly refused until these
		l.save(block, 100)
	}
	l.works("in the end")
	l.finish(back)
	n.kill(peers...)
	n.reported("a clash, with no peer running", clashes("created"))
}

func TestNothingIsReplacedOrIgnoredWithoutAWord(t *testing.T) {
	onlyIfLong(t)
	n, other := startNetwork(t, 7), &network{t: t, dir: t.TempDir()}
	s := script{t, n, n.Home}
	page := s.file("folder/page", []byte("text"))
	warns := func(words string, args ...string) {
		t.Helper()
		if r := s.exits(done, args...); !strings.Contains(r.stderr, words) {
			t.Errorf("%v: want %q, have %v", args, words, r)
		}
	}
	replaces := func(words string, args ...string) {
		t.Helper()
		s.exits(badInput, args...)
		warns(words, append(args, "--replace")...)
	}
	replaces("was a folder", "put", "name", page, "--if-revision", s.answers("revision", "add", filepath.Dir(page), "name")["revision"].(string))
	replaces("was a block", "add", filepath.Dir(page), "name")
	replaces("was a folder", "put", "name", page)

	s.home, _ = n.newHome()
	small, large := n.asOwner("invite", "collection", "--quota", "1MB"), n.asOwner("invite", "collection", "--quota", "1GB")
	s.exits(done, "register", small, "--genesis", n.Genesis)
	warns("nothing has changed", "register", small)
	big := s.file("big", noiseOf(mib))
	writes := func(code int) func() error {
		return func() error {
			if r := lanternpost(s.home, nil, "put", "big", big); r.code != code {
				return errors.New(r.String())
			}
			return nil
		}
	}
	eventually(t, "the quota is spent", writes(badInput))
	s.exits(done, "register", large)
	eventually(t, "the larger quota holds", writes(done))
	s.exits(conflict, "register", n.asOwner("invite", "collection", "--quota", "2MB"))

	t.Cleanup(other.stop)
	other.launch("--peers", "7")
	other.asOwner("put", "name", page)
	other.whole("name")
	stray, peer := other.withRole("peer")[0], n.withRole("peer")[0]
	other.kill(stray)
	n.kill(peer)
	n.wipe(peer)
	must(t, os.CopyFS(peer.store(), os.DirFS(stray.store())))
	if r := lanternpost(peer.Dir, nil, peer.Argv[1:]...); r.code != badInput || !strings.Contains(r.stderr, "another network") {
		t.Errorf("a peer must not start on another network's store: %v", r)
	}
}

// With the timers that ship, one member misses a prune and a new block. It then has more revisions than the others,
// and lacks the two newest. The verdict is `degraded` while a member "lacks copies".
func TestAMissedPruneDoesNotHideMissedWritesFromTheVerdict(t *testing.T) {
	slow.Test(t)
	n := foundNetwork(t, 7, nil)
	owner := script{t, n, n.Home}
	napper, address := n.withRole("peer")[0], newAddress()+":4640"
	n.shutDown(napper)
	napper.Argv[slices.Index(napper.Argv, "--listen")+1] = address
	n.start(napper)
	n.newRecord().save("diary", 100)
	var newest string
	for range 5 {
		newest = owner.put("diary", "a page")
	}
	time.Sleep(45 * time.Second) // it gets a new term, and every new seat is compared once, in its first 19 s
	n.whole("diary")

	n.signal(syscall.SIGSTOP, napper)
	conn, err := net.Dial("udp", address)
	must(t, err)
	defer conn.Close()
	for _, size := range []int{1200, 1} { // fills its socket, so that it misses what comes next
		for range 20_000 {
			conn.Write(make([]byte, size))
		}
	}
	owner.exits(done, "prune", "diary", "--keep-from", newest, "--recovery-key", filepath.Join(n.Home, "recovery.key"))
	owner.put("letter", "the only draft")
	n.signal(syscall.SIGCONT, napper)

	n.awaitStatus("the verdict is ok", func(s status) bool { return s.State == ok })
	var where struct{ Holders []string }
	must(t, n.asStranger("where", "letter", "--json").decode(&where))
	if len(where.Holders) != 7 {
		t.Errorf("the verdict is ok, and a saved block has %d copies", len(where.Holders))
	}
}
