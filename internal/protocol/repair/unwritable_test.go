package repair

import (
	"syscall"
	"testing"
	"time"
)

// spoilDisks has the ways in which a disk stops taking writes, each as a copy is being stored.
var spoilDisks = map[string]func(*peer, revision){
	"failed sync": func(p *peer, r revision) {
		must(p.Accept(r.proof, r.bytes))
		p.disk.FailSyncs(syscall.EIO)
		_ = p.store.Sync()
		p.disk.FailSyncs(nil)
	},
	"read-only": func(p *peer, r revision) {
		p.give(r)
		p.disk.FailWrites(syscall.EROFS)
	},
}

// The leaver has the last copy of one revision, a vote for one that was proven, a vote for one that was not, and one that has been pruned.
// A failed sync cuts off the votes and the latest copy.
func TestALeaveEndsOnAStoreThatCannotWriteButOnlyAgainstReceipts(t *testing.T) {
	for name, spoil := range spoilDisks {
		t.Run(name, func(t *testing.T) {
			w, old := newWorld(t)
			leaver := old[0]
			last, voted, unproven, latest := w.commit("last", 1, 100, leaver), w.commit("voted", 1, 100), w.commit("unproven", 1, 100), w.commit("latest", 1, 100)
			w.commit("pruned", 1, 100, leaver)
			order := w.prune("pruned", 2)
			for _, r := range []revision{voted, unproven} {
				must(0, leaver.store.AddPending(&r.proof.Proposal, r.bytes))
			}
			spoil(leaver, latest)
			members := w.rotate()
			leaver.leaving = true
			endsWith := func(want bool, when string) {
				t.Helper()
				for end := w.now.Add(10 * time.Minute); w.now.Before(end); {
					wait, _ := leaver.Release(leaver.link())
					w.now = w.now.Add(wait + time.Second)
				}
				if got := leaver.HasClearedAll(); got != want {
					t.Fatalf("%s, the leave ends: %v", when, got)
				}
			}
			for _, p := range members {
				p.give(append(withoutBytes(voted), latest, order)...)
			}
			refuseOffers(members[:3])
			for _, p := range members[3:] {
				p.give(voted)
			}
			endsWith(false, "while only four members have two revisions")
			members[0].lie = nil
			endsWith(false, "while only four members have the bytes that it voted for")
			members[0].give(voted)
			endsWith(true, "once five members have everything")
			w.wantHeld(append(members[3:], members[0]), last)
			if leaver.store.SetNote("note", []byte{1}) == nil {
				t.Error("the store takes writes again")
			}

			w.rotate(leaver)
			leaver.Wake()
			refuseOffers(w.rotate())
			endsWith(false, "after it has had a seat again")
		})
	}
}

func TestAHolderWithNoFreeByteReleasesItsCopies(t *testing.T) {
	w, old := newWorld(t)
	holder := old[0]
	holder.options.KeepsSpare = true
	holder.restart()
	w.commit("atlas", 1, 100, holder)
	must(0, holder.store.Maintain(w.now))
	holder.disk.TakeFreeBytes()
	w.rotate()
	for end := w.now.Add(10 * time.Minute); w.now.Before(end); {
		wait, _ := holder.Release(holder.link())
		w.now = w.now.Add(wait + time.Second)
	}
	holder.wantProofs(0)
}
