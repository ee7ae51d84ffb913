package e2e

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/slow"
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
