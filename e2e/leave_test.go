package e2e

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/internal/storage/home"
)

// Nothing has been saved yet. Two members are off, a third leaves in good order, and its successor pauses for four seconds.
func TestAMemberWithAnEmptyStoreDoesNotLeaveBeforeItsSeatIsTakenOver(t *testing.T) {
	slow.Test(t)
	p := plan(7)
	p.Timing.Silence, p.Timing.Outage, p.Timing.WriteOff = never, never, never
	n := start(t, p)
	n.awaitStatus("ok", func(s *client.Status) bool { return s.State == client.OK })
	members, heir := n.Members("letter"), n.join(1)[0]
	time.Sleep(n.Genesis.Timing.Handover.Std())

	n.kill(members[:2]...)
	n.Must(heir.Pause())
	resumed := time.AfterFunc(4*time.Second, func() { heir.Resume() })
	n.Must(members[2].Leave(n.within(time.Minute)))
	if resumed.Stop() {
		t.Error("it has left, and its successor has yet to hear of the seat")
		n.Must(heir.Resume())
	}

	n.Put("letter", content("first"))
	if _, err := n.NewClient().Get(t.Context(), "unused", client.GetOptions{Strict: true}); errors.Is(err, client.ErrGap) {
		status, _ := n.observer.Network().Status(t.Context())
		t.Errorf("a strict read says: %v; the verdict is %+v", err, status.Verdict)
	}
}

// A leaver is waiting out its grace, and has become the last holder. The disk that is mounted as its store drops off, unharmed.
func TestLeaveDoesNotSucceedBecauseTheStoreHasVanished(t *testing.T) {
	slow.Test(t)
	p := plan(8)
	p.Timing.Release = never
	n := start(t, p)
	saved := n.save("letter", "the only copy")
	leaver := n.Members("letter")[0]
	left := make(chan error, 1)
	go func() { left <- leaver.Leave(n.within(40 * time.Second)) }()
	n.awaitUnseated("letter", leaver)

	others := slices.DeleteFunc(slices.Clone(n.Peers()), func(p *testbed.Node) bool { return p == leaver })
	n.Must(leaver.Pause())
	n.wipe(others...)
	n.Must(os.Rename(home.StorePath(leaver.Dir), home.StorePath(leaver.Dir)+".unmounted"), leaver.Resume())

	if err := <-left; err == nil && !slices.ContainsFunc(others, func(p *testbed.Node) bool { return n.entry(p, saved.Proof).Held }) {
		t.Error("the peer says that others have proved that they hold everything, and nobody has the letter; the only copy is on its disk")
	}
}

// Its store was wiped long ago, and all has been repaired. Another member is asleep, as in a large network some always are.
func TestAPeerThatOnceLostItsStoreCanLeaveANetworkThatLacksNothing(t *testing.T) {
	slow.Test(t)
	p := plan(8)
	p.Timing.Silence, p.Timing.Outage, p.Timing.WriteOff = never, never, never
	n := start(t, p)
	n.save("letter", "safe with the others")
	leaver := n.Members("letter")[0]
	n.wipe(leaver)
	n.awaitFinding("corruption", naming(leaver))
	n.awaitStatus("ok", func(s *client.Status) bool { return s.State == client.OK })

	n.kill(slices.DeleteFunc(n.Members("letter"), func(m *testbed.Node) bool { return m == leaver })[0])
	if err := leaver.Leave(n.within(time.Minute)); err != nil {
		t.Error(err)
	}
}
