package outside

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"
)

// marked is long enough for a peer to have noted how far its store has got.
const marked = 3 * time.Second

// damaged lists the peers that are reported for their disks.
func (n *network) damaged() (ids []string) {
	for _, f := range n.findings() {
		if f.Kind == "corruption" {
			ids = append(ids, f.Peer)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func TestARestoredStoreIsReportedAndACrashIsNot(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 7)
	l := n.startLoad()
	l.also(n.newBrowser(), call{Client: "bulk", Op: put, Block: "bulk"}, mib, 150*time.Millisecond)
	peers := n.withRole("peer")
	random := rand.New(rand.NewPCG(6, 0))
	for range 6 {
		l.works("between crashes")
		victims := peers[random.IntN(len(peers)):]
		for range 3 { // the later ones come while the store is being opened
			n.kill(victims...)
			n.start(victims...)
			time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond)
		}
	}
	l.works("after the crashes")
	n.awaitStatus("all are back", func(s status) bool { return s.Peers == 7 && s.Evicted == 0 })
	if ids := n.damaged(); len(ids) > 0 {
		t.Fatalf("crashes were taken for damage at %v", ids)
	}

	restored := peers[:2]
	restore := n.backUp(restored...)
	l.save("letter", 100)
	time.Sleep(marked)
	n.kill(restored...)
	restore()
	for pause := range 8 { // a crash just after the discovery must not hide it
		n.start(restored...)
		time.Sleep(time.Duration(10*pause) * time.Millisecond)
		n.kill(restored...)
	}
	n.start(restored...)
	for _, peer := range restored {
		n.reported("a restored store", func(f finding) bool { return f.Kind == "corruption" && f.Peer == peer.ID })
	}
	l.works("after two were restored")
	l.finish(0)
	if ids := n.damaged(); len(ids) != len(restored) {
		t.Errorf("two were restored, and %v are reported", ids)
	}
}

// Five members save a revision. Four are restored from before it and the fifth
// is down, so all six who answer agree on the draft.
func TestRestoredStoresDoNotVouchForWhatTheyForgot(t *testing.T) {
	testRestoredDoNotVouch(t, (*network).backUp)
}

func TestRestoredFoldersDoNotVouchForWhatTheyForgot(t *testing.T) {
	testRestoredDoNotVouch(t, (*network).backUpWhole)
}

// Stewards that are killed forget the last of how far each store had got. A folder that
// is restored then may pass for a crash, and two of those are still within f.
func TestTwoRestoredFoldersChangeNoAnswerWhetherOrNotTheyAreCaught(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 7)
	l := n.startLoad()
	peers := n.withRole("peer")
	restored, behind := peers[:2], peers[2:4]
	rollBack := func(with ...*node) {
		l.works("before the backup")
		n.awaitStatus("repair is over", func(s status) bool { return s.Peers == 7 && s.Backlog == 0 })
		restore := n.backUpWhole(restored...)
		n.signal(syscall.SIGSTOP, behind...)
		l.works("while two miss the writes")
		time.Sleep(marked)
		down := slices.Concat(restored, behind, with)
		n.kill(down...)
		restore()
		n.start(down...)
		l.works("after two folders were restored")
	}
	rollBack()
	for _, peer := range restored {
		n.reported("a restored folder", func(f finding) bool { return f.Kind == "corruption" && f.Peer == peer.ID })
	}
	rollBack(slices.Concat(peers[4:], n.withRole("steward"))...)
	l.finish(0)
	if ids := n.damaged(); len(ids) != len(restored) {
		t.Errorf("two were restored, and %v are reported", ids)
	}
}

func TestARestoredFolderIsReportedThoughTheStewardsHaveRestarted(t *testing.T) {
	onlyIfLong(t)
	const lease = 5 * time.Second // in which stewards save what they have heard
	n := startNetwork(t, 7)
	l := n.startLoad()
	restored, stewards := n.withRole("peer")[0], n.withRole("steward")
	restore := n.backUpWhole(restored)
	l.save("letter", 100)
	time.Sleep(marked)
	n.kill(restored)
	time.Sleep(lease + marked)
	n.kill(stewards...)
	restore()
	n.start(append(stewards, restored)...)
	n.reported("a restored folder", func(f finding) bool { return f.Kind == "corruption" && f.Peer == restored.ID })
	l.works("in the end")
	l.finish(0)
}

// backUpWhole is backUp for all that is in the nodes' folders.
func (n *network) backUpWhole(nodes ...*node) (restore func()) {
	n.signal(syscall.SIGSTOP, nodes...)
	defer n.signal(syscall.SIGCONT, nodes...)
	for _, node := range nodes {
		eventually(n.t, "a folder is copied", func() error { // the signal may not have landed yet
			os.RemoveAll(node.Dir + ".old")
			return os.CopyFS(node.Dir+".old", os.DirFS(node.Dir))
		})
	}
	return func() {
		for _, node := range nodes {
			must(n.t, errors.Join(os.RemoveAll(node.Dir), os.Rename(node.Dir+".old", node.Dir)))
		}
	}
}

func testRestoredDoNotVouch(t *testing.T, backUp func(*network, ...*node) (restore func())) {
	onlyIfLong(t)
	n := startNetwork(t, 7)
	l := n.startLoad()
	l.faults = anyFaults
	peers := n.withRole("peer")
	restored, witness, away := peers[:4], peers[4], peers[5:]
	l.save("letter", 100)
	restore := backUp(n, restored...)
	n.kill(away...)
	final, _ := l.retry(put, "letter", 100)
	time.Sleep(marked)
	n.kill(peers[:5]...)
	restore()
	n.start(restored...)
	n.start(away...)

	eventually(t, "the gap is written off", func() error {
		read := &call{Client: fmt.Sprint("reader", now()), Op: get, Block: "letter"}
		l.call(n.newShell(), read, 0)
		var findings []finding
		if err := n.asStranger("findings", "--json", "--timeout", "3s").decode(&findings); err != nil {
			return err
		}
		if slices.ContainsFunc(findings, func(f finding) bool { return f.Kind == "write-off" }) {
			return nil
		}
		if read.Fresh || read.Code == absent {
			t.Fatalf("%v is saved, nothing is written off, and yet %+v", final.Revision, read)
		}
		return fmt.Errorf("the findings are %.2000s", fmt.Sprint(findings))
	})
	n.start(witness)
	back := now()
	l.isNewest(final)
	n.whole("letter")
	l.works("in the end")
	l.finish(back)
}

// Three or four members sleep until about when an incomplete term replaces
// theirs, and wake with the old one in memory. None is away for as long as a
// write-off, so nothing is excused.
func TestSleepersWakeIntoAnIncompleteTerm(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 12)
	l := n.startLoad()
	for round, seconds := range []time.Duration{8, 10, 12, 15, 18} {
		l.works("before the sleep")
		sleepers := n.whole(busy[round%len(busy)])[:3+round%2]
		n.signal(syscall.SIGSTOP, sleepers...)
		time.Sleep(seconds * time.Second)
		n.signal(syscall.SIGCONT, sleepers...)
	}
	l.works("in the end")
	l.finish(0)
	n.reported("an incomplete term", func(f finding) bool { return f.Kind == "incomplete-handover" })
	n.awaitStatus("all are back, and nobody is evicted", func(s status) bool { return s.Peers == 12 && s.Evicted == 0 })
}
