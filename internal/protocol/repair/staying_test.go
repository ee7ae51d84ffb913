package repair

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
)

// The two honest members of the new cohort are away until the five have dropped their copies.
func TestFiveBadMembersCannotTalkAHolderThatStaysOutOfTheLastCopy(t *testing.T) {
	w, old := newWorld(t)
	old[0].staying = true
	saved, members := w.commit("atlas", 1, 100, old[0]), w.rotate()
	kill(members[5:]...)
	w.run(10*time.Minute, release)
	for _, p := range members[:5] {
		must(0, p.store.Remove(saved.ref()))
	}
	w.wantHeld(old[:1], saved)
	members[5].dead, members[6].dead = false, false
	w.run(time.Minute, release)
	w.wantHeld(members, saved)
	old[0].wantProofs(0)
}

// The liar claims the copy, and gives no receipt.
func TestALiarKeepsAHolderOnlyUntilItLeavesOrNeedsTheRoom(t *testing.T) {
	for name, hurry := range map[string]func(*peer){
		"leaves": func(p *peer) { p.staying = false },
		"needs the room": func(p *peer) {
			p.disk.SetCapacity(2 << 20)
			p.store.Full() // which measures the room, as each heartbeat does
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, old := newWorld(t)
			holder, challenges := old[0], 0
			holder.staying = true
			saved := w.commit("atlas", 1, 100, holder)
			w.rotate()[0].lie = func(request wire.Message) wire.Message {
				if !rpc.Is[*wire.Challenge](request) {
					return nil
				}
				challenges++
				return wire.Fail(wire.ErrBusy)
			}
			grace := w.Genesis.Timing.Release.Std()
			w.run(5*grace, release)
			challenges = 0
			if w.run(5*grace, release); challenges == 0 || challenges > 5 {
				t.Errorf("in five graces after the wait, the members were challenged %d times", challenges)
			}
			w.wantHeld(old[:1], saved)
			hurry(holder)
			w.run(grace/2, release)
			holder.wantProofs(0)
		})
	}
}
