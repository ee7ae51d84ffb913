package outside

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
)

// nextRelease is a release that does not exist: this one, with one more level, at which a message of the handover, the
// format of the store and a rule of the ledger are different. The files of testdata/next-release are added to these packages.
var nextRelease = map[string]string{
	"wire.go": "internal/wire", "peer.go": "internal/peer", "ledger.go": "internal/protocol/steward/ledger", "seglog.go": "internal/storage/store/seglog",
}

// nextReleaseHooks make the product call those files.
var nextReleaseHooks = []struct{ file, old, new string }{
	{"internal/wire/record/level.go", "NewestLevel = ", "NewestLevel = 1 + "},
	{"internal/base/release/release.go", "return info.Main.Version", `return "next"`},
	{"internal/peer/peer.go", "c.WrapCaller(p.node)", "nextCaller{c.WrapCaller(p.node), p}"},
	{"internal/peer/peer.go", "rpc.HandlerFunc(p.handle)", "rpc.HandlerFunc(p.handleNext)"},
	{"internal/protocol/steward/ledger/ledger.go", "s.register(", "s.registerNext("},
	{"internal/protocol/steward/ledger/snapshot.go", "im.codeLevel7(c)", "im.codeLevel7(c); im.codeNext(c)"},
	{"internal/storage/store/seglog/seglog.go", "v != version:", "v != version && !isNext(v, s.marker):"},
	{"internal/storage/store/seglog/seglog.go", "version, number, marker)", "versionOf(marker), number, marker)"},
	{"internal/storage/store/seglog/seglog.go", "marker: l.folder.Random()", "marker: newMarker(l.folder.Random())"},
	{"internal/storage/store/seglog/record.go", "crc32.Update(at.Offset,", "crc32.Update(seed(at),"},
	{"internal/storage/store/commit.go", "int64(end.Offset) >= w.segmentLimit()", "s.log.Outdated() || int64(end.Offset) >= w.segmentLimit()"},
}

func buildNextRelease(s script) (program string) {
	root, err := filepath.Abs("../..")
	must(s.T, err)
	files := map[string]string{}
	for name, dir := range nextRelease {
		files[filepath.Join(root, dir, "next_release.go")] = filepath.Join(root, "e2e/outside/testdata/next-release", name)
	}
	for _, hook := range nextReleaseHooks {
		path := filepath.Join(root, hook.file)
		source := s.read(cmp.Or(files[path], path))
		if !bytes.Contains(source, []byte(hook.old)) {
			s.Fatalf("%s no longer has %q; move the hook", hook.file, hook.old)
		}
		files[path] = s.file(filepath.Join("next", hook.file), bytes.ReplaceAll(source, []byte(hook.old), []byte(hook.new)))
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": files})
	program = filepath.Join(s.net.dir, "next", "lanternpost")
	if out, err := exec.Command("go", "build", "-overlay", s.file("overlay.json", overlay), "-o", program, "../../cmd/lanternpost").CombinedOutput(); err != nil {
		s.Fatalf("%v: %s", err, out)
	}
	return program
}

// levels is what status says of the level, and of who runs what.
type levels struct {
	Level    int
	Next     int  `json:"next_level"`
	From     int  `json:"level_from_epoch"`
	CanRise  bool `json:"level_can_rise"`
	Epoch    int
	Releases []struct {
		Supports        int `json:"supports_level"`
		Stewards, Peers []string
	}
}

// supporting returns the nodes whose program goes up to a level.
func (l levels) supporting(level int) (ids []string) {
	for _, r := range l.Releases {
		if r.Supports == level {
			ids = slices.Concat(ids, r.Stewards, r.Peers)
		}
	}
	return ids
}

func (n *network) awaitLevels(what string, good func(levels) bool) (l levels) {
	n.t.Helper()
	eventually(n.t, what, func() error {
		l = levels{}
		if r := n.asStranger("status", "--json", "--timeout", "3s"); r.decode(&l) != nil || !good(l) {
			return fmt.Errorf("%+v, from %v", l, r)
		}
		return nil
	})
	return l
}

// swap restarts nodes on another program, each once the one before has settled, as an operator is told to.
func (n *network) swap(program string, nodes ...*node) {
	n.t.Helper()
	for _, node := range nodes {
		if node.process != nil {
			n.shutDown(node)
		}
		node.Argv[0] = program
		n.start(node)
		n.awaitLevels(filepath.Base(node.Dir)+" is back", func(l levels) bool {
			return slices.Contains(slices.Concat(l.supporting(l.Level), l.supporting(l.Level+1)), node.ID)
		})
		n.awaitStatus("no cohort is in handover", func(s status) bool { return s.InHandover == 0 && s.Peers == len(n.running("peer")) })
		time.Sleep(2 * time.Second) // for the term that its new key begins
		n.awaitStatus("no cohort is in handover", func(s status) bool { return s.InHandover == 0 })
	}
}

func (n *network) running(role string) []*node {
	return slices.DeleteFunc(n.withRole(role), func(node *node) bool { return node.process == nil })
}

// logged reports whether a node that the test has started has logged some words.
func (n *network) logged(node *node, words string) bool {
	log, _ := os.ReadFile(filepath.Join(n.dir, filepath.Base(node.Dir)+".log"))
	return bytes.Contains(log, []byte(words))
}

func hasNextFormat(peer *node) bool {
	segments, _ := filepath.Glob(filepath.Join(peer.store(), "v2-*.log"))
	return len(segments) > 0
}

// hasNextRule tries to register a collection that only the next release's rule refuses.
func (n *network) hasNextRule() bool {
	home, _ := n.newHome()
	r := lanternpost(home, nil, "register", n.asOwner("invite", "collection", "--quota", "2MB"), "--genesis", n.Genesis)
	if r.code != done && !strings.Contains(r.stderr, "the next release wants") {
		n.t.Fatal(r)
	}
	return r.code != done
}

func TestAdjacentReleasesWorkTogetherAndNoCallIsLost(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, 8)
	stewards, peers := n.withRole("steward"), n.withRole("peer")
	this, next := peers[0].Argv[0], buildNextRelease(script{t, n, n.Home})
	level := n.awaitLevels("the level shows", func(l levels) bool { return l.Level > 0 && !l.CanRise }).Level
	raise := []string{"raise-level", fmt.Sprint(level + 1)}
	refusedFor := func(reason string, laggards []*node, atLeast int) {
		t.Helper()
		voter := script{t, n, stewards[0].Dir}
		r := voter.exits(refused, raise...)
		named := slices.DeleteFunc(n.withRole(laggards[0].Role), func(node *node) bool { return !strings.Contains(r.stderr, node.ID[:8]) })
		wronged := slices.ContainsFunc(named, func(node *node) bool { return !slices.Contains(laggards, node) })
		if !strings.Contains(r.stderr, reason) || len(named) < atLeast || wronged {
			t.Errorf("the reason must name the %s, %d of those that are behind, and none that is not: %v", reason, atLeast, r)
		}
		voter.equal(strings.TrimSpace(voter.exits(done, "motions", "--json").stdout), "[]")
	}
	l := n.startLoad()
	l.also(n.newBrowser(), call{Client: "diarist", Op: put, Block: "diary"}, 4096, 100*time.Millisecond)
	l.works("at first")
	letter, _ := l.save("letter", 200_000)

	n.swap(next, stewards[:2]...)
	refusedFor("stewards that the ledger needs", stewards[2:], 2)
	if n.hasNextRule() {
		t.Error("the new rule is in force before the level has risen")
	}
	n.swap(next, stewards[2])
	n.swap(next, peers[:4]...)
	l.works("with half of the peers upgraded")
	refusedFor("members that a write needs", peers[4:], 3) // it gives one cohort, which seats seven of the eight
	n.swap(next, peers[4:]...)

	turned := peers[0]
	l.works("with every peer upgraded")
	n.swap(this, turned)
	l.works("with one peer turned back")
	n.whole("letter")
	if slices.ContainsFunc(peers, hasNextFormat) {
		t.Error("a store has changed its format before the level has risen")
	}
	before := n.awaitLevels("status shows who is behind, and that the level can rise", func(l levels) bool {
		return l.CanRise && slices.Equal(l.supporting(level), []string{stewards[3].ID, turned.ID})
	}).Epoch

	// The steward on the older release counts these votes too, and even casts one.
	distant := before + 100_000
	n.vote(func() {}, append(raise, "--from-epoch", fmt.Sprint(distant))...)
	after := n.awaitLevels("a distant raise is agreed", func(l levels) bool { return l.Level == level && l.From == distant && l.CanRise }).Epoch
	// A second motion brings it nearer. The first has shown how many epochs pass during a vote on this machine.
	from := after + 12 + 2*(after-before)
	n.vote(func() {}, append(raise, "--from-epoch", fmt.Sprint(from))...)
	// One more steward is turned back before that epoch, so that the raise would leave no quorum. It waits.
	n.shutDown(stewards[2])
	stewards[2].Argv[0] = this
	n.start(stewards[2])
	n.awaitLevels("the epoch has passed, and the raise waits", func(l levels) bool { return l.Epoch > from && l.Level == level && l.Next == level+1 })
	l.works("while the raise waits")
	n.shutDown(stewards[2])
	stewards[2].Argv[0] = next
	n.start(stewards[2])
	risen := n.awaitLevels("the level has risen", func(l levels) bool { return l.Level == level+1 })
	if risen.From < from {
		t.Errorf("the level rose at epoch %d, and %d was named", risen.From, from)
	}
	tooOld := []*node{stewards[3], turned}
	for _, node := range tooOld {
		n.awaitEnd(node.process)
		node.process = nil
		node.goesOut()
		r := execute(patience, nil, nil, "lanternpost", node.Argv[1:]...)
		if r.code != otherError || !strings.Contains(lastLine(r.stderr), "too old for the network") || !strings.Contains(lastLine(r.stderr), "install a newer release") {
			t.Errorf("%s, started again, ends with exit %d and %q", node.Dir, r.code, lastLine(r.stderr))
		}
	}
	l.works("without the nodes that are too old")
	n.swap(next, tooOld...)
	n.swap(next, stewards[0], peers[1]) // which replay blocks and segments of both levels
	l.works("at the new level")

	if !n.hasNextRule() {
		t.Error("the new rule is not in force")
	}
	eventually(t, "the new format and the new message are in use", func() error {
		if slices.ContainsFunc(peers, func(p *node) bool { return !hasNextFormat(p) }) ||
			!slices.ContainsFunc(peers, func(p *node) bool { return n.logged(p, "the next release's message") }) {
			return errors.New("they are not")
		}
		return nil
	})
	l.finish(0)
	l.survives(letter)
	for _, c := range l.calls() {
		// Those who race for a block can lose, or be left unsure by a rival, in any network. The diarist has no rival.
		raced := c.Block != "diary" && (c.Code == conflict || c.Code == unknown && blamesARival.MatchString(c.Said))
		if !c.answered() && !raced {
			t.Errorf("a call was lost: %+v", c)
		}
	}
	n.awaitVerdict(ok, "")
	n.awaitLevels("all run the next release", func(l levels) bool { return len(l.supporting(level+1)) == len(n.Nodes) })

	n.shutDown(turned)
	if r := execute(patience, nil, nil, "lanternpost", turned.Argv[1:]...); r.code <= done || !strings.Contains(r.stderr, "format version 2") {
		t.Errorf("the older release does not refuse the newer store: %v", r)
	}
}

var blamesARival = regexp.MustCompile("has overtaken the write|another writer has copied the write")

func lastLine(text string) string {
	text = strings.TrimSpace(text)
	return text[strings.LastIndex(text, "\n")+1:]
}
