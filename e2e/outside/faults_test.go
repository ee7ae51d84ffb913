package outside

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
)

func TestOutagesCostOnlyTime(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, 9)
	l := n.startLoad()
	l.works("at first")

	holders := n.whole(busy[0])
	n.kill(holders[0])
	n.signal(syscall.SIGSTOP, holders[1])
	l.works("with one holder dead and one paused")
	n.start(holders[0])
	n.signal(syscall.SIGCONT, holders[1])

	n.kill(n.Nodes...)
	n.start(n.Nodes...)
	l.works("after every node was killed")

	n.signal(syscall.SIGSTOP, n.Nodes...)
	time.Sleep(6 * time.Second) // longer than a lease
	n.signal(syscall.SIGCONT, n.Nodes...)
	l.works("after every node was paused")

	l.finish(0)
	n.awaitStatus("all are back, and nobody is evicted", func(s status) bool { return s.Peers == 9 && s.Evicted == 0 })
}

func TestOneHolderOfSevenIsEnough(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, 9)
	l := n.startLoad()
	l.faults = anyFaults
	draft, _ := l.save("letter", 5000)
	holders := n.whole("letter")
	id := n.blockID("letter")
	wiped, rolledBack, rotten := holders[:2], holders[2:4], holders[4:6]
	restore := n.backUp(rolledBack...)
	final, data := l.save("letter", 200_000)

	n.kill(holders[:6]...)
	n.wipe(wiped...)
	restore()
	for _, peer := range rotten {
		n.flip(peer, within(data))
	}
	n.start(holders[:6]...)
	damaged := now()

	l.survives(final)
	n.whole("letter")
	l.works("after six of seven lost their copies")
	for _, peer := range wiped {
		n.reported("a wiped disk", func(f finding) bool { return f.Kind == "corruption" && f.Peer == peer.ID })
	}
	n.reported("a flipped bit", func(f finding) bool { // found at the start, or by a read
		return f.Kind == "corruption" && (f.Peer == rotten[0].ID || f.Peer == rotten[1].ID || f.Block == id)
	})
	l.finish(damaged)

	// The others must now have it for themselves, the older revision too.
	n.awaitStatus("repair is over", func(s status) bool { return s.Backlog == 0 })
	n.kill(holders[6])
	l.survives(draft)
	l.survives(final)
}

// within picks a place in each stored copy of some bytes.
func within(data []byte) func([]byte) []int {
	piece := data[len(data)/2:][:16]
	return func(content []byte) (places []int) {
		for at := 0; ; at++ {
			i := bytes.Index(content[at:], piece)
			if i < 0 {
				return places
			}
			at += i
			places = append(places, at)
		}
	}
}

func TestStewardsAreNotOnThePath(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, 8)
	l := n.startLoad()
	stewards := n.withRole("steward")
	l.works("at first")

	n.kill(stewards[0])
	n.keepOnlyKeys(stewards[0])
	l.works("with one steward dead")
	letter, _ := l.save("letter", 4096)
	l.save("memo", 100)
	memo := l.erase("memo")

	n.kill(stewards[1])
	l.await("writes end with the leases", func(c *call) bool { return c.isWrite() && c.Code == refused })
	l.await("reads go on without a ledger", func(c *call) bool { return readBack(c) || l.foundTombstone(c) })
	l.isNewest(letter)
	l.isNewest(memo)
	n.whole(busy[0])

	// The ledger now needs the vote of the steward that has lost everything. Of four, that takes its operator's word that the other is off.
	n.start(stewards[0])
	n.awaitVerdict(degraded, "--without "+stewards[1].ID)
	n.kill(stewards[0])
	n.startWith(stewards[:1], "--without", stewards[1].ID)
	peers := n.withRole("peer")
	n.kill(peers...)
	n.start(peers...)
	l.works("with one steward dead and one wiped")
	n.awaitVerdict(degraded, "were started with --without "+stewards[1].ID)
	l.finish(0)
}

func TestTwoBadDisksChangeNoAnswer(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 7) // so both are in every cohort, and cannot be replaced
	l := n.startLoad()
	peers := n.withRole("peer")
	random := rand.New(rand.NewPCG(2, 0))
	for range 4 {
		restore := n.backUp(peers[:2]...)
		n.signal(syscall.SIGSTOP, peers[2:4]...)
		l.works("while two miss the writes")
		n.kill(peers[:2]...)
		restore()
		n.flip(peers[1], anywhere(random, 3))
		n.start(peers[:2]...)
		n.signal(syscall.SIGCONT, peers[2:4]...)
		l.works("after two were rolled back")
		n.awaitStatus("repair is over", func(s status) bool { return s.Peers == 7 && s.Backlog == 0 })
	}
	l.finish(0)
}

func TestFlippedBitsInEveryFileOfEveryPeerLoseNothing(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 9)
	l := n.startLoad()
	l.faults = anyFaults
	peers := n.withRole("peer")
	random := rand.New(rand.NewPCG(3, 0))
	l.works("at first")
	for _, peer := range peers {
		n.flip(peer, anywhere(random, 2))
	}
	l.works("after bits flipped under running peers")
	for _, choose := range []func([]byte) []int{
		anywhere(random, 2),
		func(content []byte) []int { return []int{random.IntN(min(len(content), 64))} }, // headers
	} {
		n.kill(peers...)
		for _, peer := range peers {
			n.flip(peer, choose)
		}
		n.start(peers...)
		l.works("after bits flipped under stopped peers")
	}
	l.finish(0)
}

func TestRandomOutagesChangeNoAnswer(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 10)
	l := n.startLoad()
	random := rand.New(rand.NewPCG(4, 0))
	for range 20 {
		victims := slices.Clone(n.Nodes)
		random.Shuffle(len(victims), func(i, j int) { victims[i], victims[j] = victims[j], victims[i] })
		victims = victims[:1+random.IntN(len(victims))]
		cut := random.IntN(len(victims) + 1)
		n.kill(victims[:cut]...)
		n.signal(syscall.SIGSTOP, victims[cut:]...)
		time.Sleep(time.Duration(random.IntN(2000)) * time.Millisecond)
		n.start(victims[:cut]...)
		n.signal(syscall.SIGCONT, victims[cut:]...)
		time.Sleep(time.Duration(random.IntN(4000)) * time.Millisecond)
	}
	l.works("after the outages")
	l.finish(0)
	n.awaitStatus("all are back, and nobody is evicted", func(s status) bool { return s.Peers == 10 && s.Evicted == 0 })
}

// With -v this also shows the two times that `up` states: a lost peer is
// replaced within 20 s, and an incomplete term written off within 60 s.
func TestTheLastCopyComesBackAfterItWasWrittenOff(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 12)
	l := n.startLoad()
	l.faults = anyLosses
	draft, _ := l.save("letter", 5000)
	lost := n.whole("letter")[0]
	n.kill(lost)
	holders := n.whole("letter")

	owner := n.newShell()
	final := &call{Client: "owner", Op: put, Block: "letter"}
	if l.call(owner, final, 5000); !final.saved() {
		t.Fatalf("%+v", final)
	}
	n.whole("letter")
	n.kill(holders...)
	n.wipe(holders[1:]...)
	n.start(holders[1:]...)
	damaged := now()
	n.reported("a write-off", func(f finding) bool { return f.Kind == "write-off" })
	read := &call{Client: "owner", Op: get, Block: "letter"}
	if l.call(owner, read, 0); read.Code != refused {
		t.Errorf("with no copy in reach, the writer must be refused: %+v", read)
	}

	n.start(lost) // it has only the draft, and is first
	l.survives(draft)
	n.start(holders[0])
	eventually(t, "the newest revision is back", func() error {
		if r := n.asStranger("get", "letter"); digest([]byte(r.stdout)) != final.Content || !strings.Contains(r.stderr, "gap") {
			return errors.New(r.stderr)
		}
		return nil
	})
	n.whole("letter")
	l.works("in the end")
	l.finish(damaged)
}

func TestALostRevisionIsReportedAndNeverPassedOver(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 7)
	l := n.startLoad()
	l.faults = anyFaults
	draft, _ := l.save("letter", 5000)
	_, data := l.save("letter", 5000)
	id := n.blockID("letter")
	// A running peer could notice its damage, and mend it from one whose turn has yet to come.
	peers := n.withRole("peer")
	n.signal(syscall.SIGSTOP, peers...)
	for _, peer := range peers {
		n.flip(peer, within(data))
	}
	n.signal(syscall.SIGCONT, peers...)
	if r := n.asStranger("get", "letter", "--strict"); r.code != refused && r.stdout != string(data) {
		t.Errorf("a strict read passed over the loss: %v", r)
	}
	n.reported("the loss", func(f finding) bool { return f.Kind == "loss" && f.Block == id })
	n.awaitStatus("the loss is not counted healthy", func(s status) bool { return s.Backlog > 0 })
	l.survives(draft)
	l.works("beside the loss")
}

func TestTheFloorHoldsWhenEveryPeerIsRolledBack(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 7)
	l := n.startLoad()
	l.faults = anyFaults
	peers := n.withRole("peer")
	l.save("letter", 100)
	restore := n.backUp(peers...)
	final, _ := l.save("letter", 100)
	l.works("after the backup")
	n.kill(peers...)
	restore()
	n.start(peers...)
	damaged := now()
	l.works("after the rollback")
	for _, command := range []string{"get", "log"} {
		if r := lanternpost(final.Client, nil, command, "letter", "--collection", n.Collection, "--timeout", "2s"); r.code != refused {
			t.Errorf("%s must refuse the writer, who has seen %v: %v", command, final.Revision, r)
		}
	}
	l.finish(damaged)
}

func TestTheOnlyHolderMayBeDamagedElsewhere(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 7)
	l := n.startLoad()
	l.faults = anyLosses
	final, data := l.save("letter", 5000)
	peers := n.withRole("peer")
	n.kill(peers...)
	n.wipe(peers[1:]...)
	random := rand.New(rand.NewPCG(5, 0))
	n.flip(peers[0], func(content []byte) []int {
		if len(within(data)(content)) > 0 {
			return []int{1, 9, 17} // the header of the file that has the copy
		}
		return anywhere(random, 4)(content)
	})
	n.start(peers...)
	damaged := now()
	l.survives(final)
	n.whole("letter")
	l.works("in the end")
	l.finish(damaged)
}

func TestStoresDeletedUnderRunningPeersLoseNothing(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 7)
	l := n.startLoad()
	peers := n.withRole("peer")
	l.works("at first")
	for _, peer := range peers { // one at a time, so that it stays within f
		eventually(t, "the store is deleted", func() error { return os.RemoveAll(peer.store()) })
		n.reported("the lost store", func(f finding) bool { return f.Peer == peer.ID })
		l.works("with a store gone")
		n.awaitStatus("repair is over", func(s status) bool { return s.Backlog == 0 })
	}
	n.kill(peers...)
	n.start(peers...)
	l.works("from the new stores")
	l.finish(0)
}
