package outside

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/ports"
	"lanternpost.org/lanternpost/internal/base/slow"
)

// unpackReleased returns the network that 7df0df12 founded and filled, as testdata/released/make.sh left it. Nothing runs yet.
func unpackReleased(t *testing.T) *network { return unpackRelease(t, "7df0df12") }

func unpackRelease(t *testing.T, release string) *network {
	n := &network{t: t, dir: begin(t)}
	t.Cleanup(n.stop)
	if out, err := exec.Command("tar", "-xf", "testdata/released/"+release+".tar.xz", "--no-same-owner", "-C", n.dir).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	n.shunOldPorts()
	n.Home, n.Genesis = filepath.Join(n.dir, "network", "home"), filepath.Join(n.dir, "network", "genesis.json")
	n.Collection = strings.TrimSpace(script{t, n, n.Home}.exits(done, "key").stdout)
	return n
}

// shunOldPorts keeps this copy of the network, and any other, off the ports that it was founded on.
// Its nodes remember those, and would take another copy that listens there for themselves.
func (n *network) shunOldPorts() {
	var guard ports.Pool
	n.t.Cleanup(guard.Release)
	path := filepath.Join(n.dir, "network", "layout.json")
	must(n.t, os.WriteFile(path, loopbackAddress.ReplaceAllFunc(script{n.t, n, ""}.read(path), func(address []byte) []byte {
		guard.Retake(string(address))
		return nil // up then chooses another
	}), 0o644))
}

var loopbackAddress = regexp.MustCompile(`127\.0\.0\.1(:|/tcp/|/udp/)\d+`)

// takeCommandLines gives each node the command line that it had, but for the folder and the ports.
func (n *network) takeCommandLines() {
	var pool ports.Pool
	n.t.Cleanup(pool.Release)
	s, moved := script{n.t, n, n.Home}, map[string]string{}
	move := func(address []byte) []byte {
		at := bytes.LastIndexAny(address, ":/") + 1
		old := string(address[at:])
		if moved[old] == "" {
			free, err := pool.Take()
			must(n.t, err)
			_, moved[old], _ = strings.Cut(free, ":")
		}
		return slices.Concat(address[:at], []byte(moved[old]))
	}
	genesis := loopbackAddress.ReplaceAllFunc(s.read(n.Genesis), move)
	for _, pattern := range []string{"*/genesis.json", "network/*/genesis.json"} {
		copies, _ := filepath.Glob(filepath.Join(n.dir, pattern))
		for _, path := range copies {
			must(n.t, os.WriteFile(path, genesis, 0o644))
		}
	}
	var commands [][]string
	text := string(loopbackAddress.ReplaceAllFunc(s.read(filepath.Join(n.dir, "commands.json")), move))
	must(n.t, json.Unmarshal([]byte(strings.ReplaceAll(text, `"network/`, `"`+n.dir+"/network/")), &commands))
	for _, args := range commands {
		dir := args[slices.Index(args, "--home")+1]
		id := strings.TrimSpace(script{n.t, n, dir}.exits(done, "key").stdout)
		n.Nodes = append(n.Nodes, &node{Role: args[0], ID: id, Dir: dir, Argv: append([]string{filepath.Join(bin, "lanternpost")}, args...)})
	}
}

// sameFields fails unless an answer has all that the released program's had. It may have more fields.
func (s script) sameFields(what string, have, want any) {
	s.Helper()
	switch want := want.(type) {
	case map[string]any:
		object, _ := have.(map[string]any)
		for field := range want {
			s.sameFields(what+"."+field, object[field], want[field])
		}
	case []any:
		if list, _ := have.([]any); len(list) != len(want) {
			s.Errorf("%s: have %v, want %v", what, have, want)
		} else {
			for i := range want {
				s.sameFields(fmt.Sprintf("%s[%d]", what, i), list[i], want[i])
			}
		}
	default:
		if have != want {
			s.Errorf("%s: have %v, want %v", what, have, want)
		}
	}
}

// matching returns the files of the fixture that match a pattern, of which there must be some.
func (n *network) matching(pattern string) []string {
	paths, _ := filepath.Glob(filepath.Join(n.dir, pattern))
	if len(paths) == 0 {
		n.t.Fatalf("the fixture has no %s", pattern)
	}
	return paths
}

// keepsAllThatWasReleased reads back every history, revision, folder and verdict that the released program recorded.
func (n *network) keepsAllThatWasReleased() {
	n.t.Helper()
	// A writer's own copy has no stamp, so under every release one of level 4 becomes unanchored once its term has ended.
	n.keepsAll("unanchored")
}

func (n *network) keepsAll(unstamped string) {
	n.t.Helper()
	s := script{n.t, n, n.Home}
	for _, path := range n.matching("answers/*") {
		command, subject, _ := strings.Cut(filepath.Base(path), "-")
		if command == "verify" {
			subject = filepath.Join(n.dir, "proofs", subject)
		}
		var have, want any
		must(n.t, json.Unmarshal(s.read(path), &want))
		must(n.t, json.Unmarshal([]byte(n.asOwner(command, subject, "--json")), &have))
		s.sameFields(filepath.Base(path), have, want)
	}
	for _, path := range n.matching("files/*") {
		name, revision, _ := strings.Cut(filepath.Base(path), "@")
		output, proof := filepath.Join(n.dir, "output"), filepath.Join(n.dir, "proof")
		n.asOwner("get", name, "--revision", revision, "-o", output, "--proof", proof)
		s.equal(digest(s.read(output)), digest(s.read(path)))
		s.equal(s.answers("verdict", "verify", proof, path)["verdict"], "anchored")
	}
	for _, folder := range []string{"album", "album-first"} {
		receipt, restored := filepath.Join(n.dir, "proofs", folder), n.t.TempDir()
		revision := s.answers("revision", "verify", receipt, filepath.Join(n.dir, folder))["revision"]
		n.asOwner("restore", "album", restored, "--revision", revision.(string))
		s.exits(done, "verify", receipt, restored)
	}
	if listed := n.asOwner("ls"); !strings.Contains(listed, "album") {
		n.t.Errorf("ls says %q", listed)
	}
	s.exits(absent, "get", "withdrawn")
	for _, proof := range n.matching("unstamped/*") {
		if verdict := s.answers("verdict", "verify", proof, "--allow-unconfirmed")["verdict"]; verdict != unstamped {
			n.t.Errorf("%s is %v", proof, verdict)
		}
		if _, err := os.Stat(filepath.Join(n.dir, "files", filepath.Base(proof))); err != nil { // it was pruned
			name, revision, _ := strings.Cut(filepath.Base(proof), "@")
			s.exits(absent, "get", name, "--revision", revision)
		}
	}
	s.equal(n.user("neighbour").exits(done, "get", "notes").stdout, "a neighbour's notes\n")
}

func (n *network) user(name string) script { return script{n.t, n, filepath.Join(n.dir, name)} }

// keepsItsWriters has each home of the fixture write a new block, with no owner acting first.
func (n *network) keepsItsWriters(name string) {
	n.t.Helper()
	owner, in := script{n.t, n, n.Home}, []string{"--collection", n.Collection}
	first := owner.put(name, "by the owner", "--if-absent")
	n.user("colleague").put(name, "under the old grant", append(in, "--if-revision", first)...)
	n.user("dismissed").exits(badInput, append([]string{"put", name, owner.file("input", []byte("revoked"))}, in...)...)
	owner.equal(owner.exits(done, "get", name, "--strict").stdout, "under the old grant")
	n.user("neighbour").put(name, "within the quota")
	n.user("neighbour").exits(badInput, "put", name, owner.file("input", make([]byte, 1<<20)))
}

func (n *network) awaitAllWell() {
	n.t.Helper()
	n.awaitStatus("all is well", func(s status) bool { return s.State == ok && s.InHandover == 0 && s.WriteOffs == 0 })
}

// The fixture holds no invitation that is still needed, and every port is moved, so it opens on any date and any machine.
func TestAReleasedNetworkStartsWithItsCommandLinesAndIsRaisedByAVote(t *testing.T) {
	slow.EvenIfShort(t)
	n := unpackReleased(t)
	n.takeCommandLines()
	n.start(n.Nodes...)
	time.Sleep(300 * time.Millisecond) // the power fails while the new program first opens the folders
	n.kill(n.Nodes...)
	n.start(n.Nodes...)
	n.awaitAllWell()
	n.awaitLevels("it is at its old level, and can rise", func(l levels) bool { return l.Level == 4 && l.CanRise })
	n.keepsAllThatWasReleased()
	n.keepsItsWriters("before the raise")

	voter, limit := script{t, n, n.withRole("steward")[0].Dir}, []string{"set-quota", n.Collection, "1MB"}
	if r := voter.exits(badInput, limit...); !strings.Contains(r.stderr, "needs level 5") {
		t.Errorf("a motion of level 5 at level 4: %v", r)
	}
	n.vote(func() {}, "raise-level", "5")
	n.awaitLevels("the level has risen", func(l levels) bool { return l.Level == 5 })
	n.keepsItsWriters("after the raise")
	n.kill(n.Nodes...)
	n.start(n.Nodes...)
	n.awaitAllWell()
	n.awaitLevels("the level has lasted", func(l levels) bool { return l.Level == 5 })
	n.keepsAllThatWasReleased()

	// The owner's collection was registered without a quota.
	large := []string{"put", "large", voter.file("input", make([]byte, 1<<20))}
	n.asOwner(large...)
	n.vote(func() {}, limit...)
	eventually(t, "the quota binds", func() error {
		if r := lanternpost(n.Home, nil, large...); r.code != badInput || !strings.Contains(r.stderr, "quota") {
			return fmt.Errorf("%v", r)
		}
		return nil
	})
}

func TestANetworkOfLevel5IsRaisedToLevel6(t *testing.T) { isRaised(t, "fb212bf2", 5) }
func TestANetworkOfLevel6IsRaisedToLevel7(t *testing.T) { isRaised(t, "7748687b", 6) }
func TestANetworkOfLevel7IsRaisedToLevel8(t *testing.T) { isRaised(t, "73da3cd6", 7) }

func isRaised(t *testing.T, release string, level int) {
	slow.EvenIfShort(t)
	n := unpackRelease(t, release)
	n.takeCommandLines()
	n.start(n.Nodes...)
	n.awaitAllWell()
	n.awaitLevels("it is at its old level, and can rise", func(l levels) bool { return l.Level == level && l.CanRise })
	n.keepsAll("undated") // which a proof without a stamp stays, from level 5
	n.keepsItsWriters("before the raise")
	n.raiseTo(level + 1)
	n.kill(n.Nodes...)
	n.start(n.Nodes...)
	n.awaitAllWell()
	n.awaitLevels("the level has lasted", func(l levels) bool { return l.Level == level+1 })
	n.keepsAll("undated")
	n.keepsItsWriters("after the raise")
	n.blamesNobody()
}

func (n *network) raiseTo(level int) {
	n.t.Helper()
	n.vote(func() {}, "raise-level", fmt.Sprint(level))
	n.awaitLevels("the level has risen", func(l levels) bool { return l.Level == level })
}

func (n *network) blamesNobody() {
	n.t.Helper()
	for _, f := range n.findings() {
		n.t.Errorf("the upgrade led to %+v", f)
	}
	n.awaitStatus("nobody is evicted", func(s status) bool { return s.Evicted == 0 })
}

// awaitTurn waits until no other test process runs its copy of the released network by up, which runs only one copy at a time.
func (n *network) awaitTurn() {
	turn, err := os.Open("testdata/released/7df0df12.tar.xz")
	must(n.t, err)
	n.t.Cleanup(func() {
		n.stop()
		turn.Close()
	})
	must(n.t, syscall.Flock(int(turn.Fd()), syscall.LOCK_EX))
}

func TestUpResumesAReleasedNetworkAndRaisesIt(t *testing.T) {
	slow.EvenIfShort(t)
	n := unpackReleased(t)
	n.awaitTurn()
	s, collection := script{t, n, n.Home}, n.Collection
	var before, after struct{ Network string }
	must(t, json.Unmarshal(s.read(n.Genesis), &before))
	n.launch()
	must(t, json.Unmarshal(s.read(n.Genesis), &after))
	if before.Network == "" || after != before || n.Collection != collection {
		t.Errorf("the network %v with the collection %s has become %v with %s", before, collection, after, n.Collection)
	}
	for _, user := range []string{"colleague", "dismissed", "neighbour"} { // every port has moved
		n.user(user).exits(done, "key", "--genesis", n.Genesis)
	}
	var l levels
	must(t, s.exits(done, "status", "--json").decode(&l))
	if l.Level <= 4 || len(l.supporting(l.Level)) != len(n.Nodes) {
		t.Errorf("once up is ready, the levels are %+v", l)
	}
	n.keepsAllThatWasReleased()
	n.keepsItsWriters("after the raise")
	n.awaitAllWell()
	n.blamesNobody()
}

// The collection of a released network has no quota until the stewards set one.
func TestUpResumesWithASpentQuotaAndDoesNotLiftIt(t *testing.T) {
	n := unpackReleased(t)
	n.awaitTurn()
	n.launch()
	n.vote(func() {}, "set-quota", n.Collection, "1MB")
	binds := func() error {
		if r := lanternpost(n.Home, make([]byte, 1<<20), "put", "large", "-"); r.code != badInput || !strings.Contains(r.stderr, "quota") {
			return fmt.Errorf("%v", r)
		}
		return nil
	}
	eventually(t, "the quota binds", binds)
	n.stop()
	n.launch()
	eventually(t, "the quota still binds", binds)
}
