package e2e

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/proof"
)

// Three members' disks have free space and refuse every write, as when a user's quota is spent or
// a file system has turned read-only. Here a limit on the size of files does it. Three spare peers have room.
func TestMembersWhoseDisksRefuseWritesAreNotCalledHealthyAndGiveUpTheirSeats(t *testing.T) {
	slow.Test(t)
	n := start(t, plan(10))
	n.save("atlas", "draft")
	time.Sleep(3 * n.Genesis.Timing.Stamp.Std())
	for _, m := range n.Members("atlas")[:3] {
		n.Must(unix.Prlimit(m.PID(), unix.RLIMIT_FSIZE, new(unix.Rlimit), nil))
	}

	writer, wait := n.NewClient(), 6*n.Genesis.Timing.Handover.Std()
	var err error
	for end := time.Now().Add(wait); time.Now().Before(end); time.Sleep(time.Second) {
		if _, err = writer.Put(n.within(3*time.Second), "atlas", content("final"), client.PutOptions{}); err == nil {
			return
		}
	}
	t.Errorf("after %v, with three spare peers, writes still fail: %v", wait, err)
	if status, err := n.observer.Network().Status(t.Context()); err == nil && status.State == client.OK {
		t.Errorf("and the verdict is %s, with %d findings", status.State, len(n.findings("corruption"))+len(n.findings("omission")))
	}
}

// Three members can write nothing at all, and nobody can replace them. They cannot carry a pending write into the next term.
func TestDisksThatTakeNoWritesCostNoGap(t *testing.T) {
	slow.Test(t)
	p := plan(7)
	p.Timing.Handover, p.Timing.WriteOff = 4*second, 4*second
	n := start(t, p)
	saved := n.save("atlas", "draft")
	members := n.Members("atlas")
	limit := func(bytes uint64) {
		for _, m := range members[4:] {
			n.Must(unix.Prlimit(m.PID(), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: bytes, Max: unix.RLIM_INFINITY}, nil))
		}
	}
	limit(0)
	n.leaveUnfinished(n.Owner, "folio", 1, content("unfinished"))
	members[0].Stop()
	n.Must(members[0].Start())
	time.Sleep(4 * (p.Timing.Handover + p.Timing.WriteOff).Std())
	if ch := n.charter("atlas"); ch.Gap != (proof.Gap{}) {
		t.Fatalf("nothing is lost, and term %d has the gap %v", ch.Term, ch.Gap)
	}
	limit(unix.RLIM_INFINITY)
	n.read(saved.Proof, client.GetOptions{Strict: true})
	n.save("atlas", "final")
}
