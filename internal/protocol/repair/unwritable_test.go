package repair

import (
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// spoilDisks has the ways in which a disk stops taking writes, each as a copy is being stored.
var spoilDisks = map[string]func(*peer, revision){
	"failed sync": func(p *peer, r revision) {
		must(p.Accept(r.proof, r.bytes))
		p.disk.ForgetWhatSyncsFail()
		p.disk.FailSyncs(syscall.EIO)
		_ = p.store.Sync()
		p.disk.FailSyncs(nil)
	},
	"read-only": func(p *peer, r revision) {
		p.give(r)
		p.disk.FailWrites(syscall.EROFS)
	},
}

// sweepFor runs the release for a while, whatever errors the disk gives.
func (p *peer) sweepFor(d time.Duration) {
	for end := p.now.Add(d); p.now.Before(end); {
		wait, _ := p.Release(p.link())
		p.now = p.now.Add(wait + time.Second)
	}
}

// wantCleared releases for longer than every wait, and checks whether a leave could end then.
func (p *peer) wantCleared(want bool, when string) {
	p.Helper()
	p.sweepFor(10 * time.Minute)
	if got := p.HasClearedAll(); got != want {
		p.Fatalf("%s, the leave ends: %v", when, got)
	}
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
			for _, p := range members {
				p.give(append(withoutBytes(voted), latest, order)...)
			}
			refuseOffers(members[:3])
			for _, p := range members[3:] {
				p.give(voted)
			}
			leaver.wantCleared(false, "while only four members have two revisions")
			members[0].lie = nil
			leaver.wantCleared(false, "while only four members have the bytes that it voted for")
			members[0].give(voted)
			leaver.wantCleared(true, "once five members have everything")
			w.wantHeld(append(members[3:], members[0]), last)
			if leaver.store.SetNote("note", []byte{1}) == nil {
				t.Error("the store takes writes again")
			}

			w.rotate(leaver)
			leaver.Wake()
			refuseOffers(w.rotate())
			leaver.wantCleared(false, "after it has had a seat again")
		})
	}
}

func TestAnUnwritableLeaverBelievesAPruneOnlyWithATrueOrderAndFiveMembers(t *testing.T) {
	w, old := newWorld(t)
	leaver := old[0]
	w.commit("atlas", 1, 100, leaver) // all call these two pruned, so the orders of both blocks are fetched
	w.commit("other", 1, 100, leaver)
	disputed := w.commit("atlas", 2, 100, leaver)
	order, earlier, foreign, forged := w.prune("atlas", 3), w.prune("atlas", 2), w.prune("other", 3), w.prune("atlas", 3)
	forged.proof.Proposal = w.prune("atlas", 4).proof.Proposal
	leaver.disk.FailWrites(syscall.EROFS)
	members := w.rotate()
	leaver.leaving = true
	claim := func(pruned int, shown ...proof.Proof) {
		for i, p := range members {
			p.lie = func(request wire.Message) wire.Message {
				switch request.(type) {
				case *wire.Offer:
					return wire.Fail(wire.ErrBusy)
				case *wire.FetchOrders:
					return &wire.Proofs{Proofs: shown}
				}
				reply := p.Handle(leaver.id, request)
				if s, ok := reply.(*wire.Surveyed); ok {
					for j := range s.Custody {
						if i < pruned || request.(*wire.Survey).Holdings[j].Ref != disputed.ref() {
							s.Custody[j] = wire.Pruned
						}
					}
				}
				return reply
			}
		}
	}
	claim(7)
	leaver.wantCleared(false, "with no order")
	claim(7, *foreign.proof, *forged.proof)
	leaver.wantCleared(false, "with a forged order")
	claim(7, *foreign.proof)
	leaver.wantCleared(false, "with the order of another block")
	claim(7, *foreign.proof, *earlier.proof)
	leaver.wantCleared(false, "with an order that keeps the revision")
	claim(4, *foreign.proof, *order.proof)
	leaver.wantCleared(false, "while only four members have pruned it")
	claim(5, *foreign.proof, *order.proof)
	leaver.wantCleared(true, "once five have")
}

func TestALeaverWhoseCopyWasCutOffTakesNoReceiptsForOtherBytes(t *testing.T) {
	w, old := newWorld(t)
	leaver, latest, other := old[0], w.commit("latest", 1, 100), make([]byte, 100)
	spoilDisks["failed sync"](leaver, latest)
	members := w.rotate()
	leaver.leaving = true
	for _, p := range members {
		p.give(latest)
		p.lie = func(request wire.Message) wire.Message {
			switch m := request.(type) {
			case *wire.Fetch:
				c := p.served(m.Ref, m.MaxBytes)
				c.Bytes = other
				return c
			case *wire.Challenge:
				reply := p.Handle(leaver.id, m).(*wire.Receipts)
				reply.Receipts[0] = receipt(m.Nonce, p.id, latest.ref(), other)
				return reply
			}
			return nil
		}
	}
	leaver.wantCleared(false, "while the members serve other bytes, and give receipts for those")
	for _, p := range members[2:] {
		p.lie = nil
	}
	leaver.wantCleared(true, "once five are honest")
}

// Any other peer waits until it can remove its strays. The holder has a copy, and a vote for a proven revision.
func TestOnlyALeaverThatCannotWriteClearsWhatItCannotRemove(t *testing.T) {
	for name, spoil := range spoilDisks {
		t.Run("staying, "+name, func(t *testing.T) {
			w, old := newWorld(t)
			holder, latest, voted := old[0], w.commit("latest", 1, 100), w.commit("voted", 1, 100)
			must(0, holder.store.AddPending(&voted.proof.Proposal, voted.bytes))
			spoil(holder, latest)
			proofsAsked := 0
			for _, p := range w.rotate() {
				p.give(latest, voted)
				p.lie = func(request wire.Message) wire.Message {
					switch m := request.(type) {
					case *wire.FetchProofs:
						proofsAsked++
					case *wire.Challenge:
						if m.Holdings[0].Ref == voted.ref() && !holder.leaving {
							t.Fatal("a peer that stays asks for receipts for a vote whose proof it has not stored")
						}
					}
					return nil
				}
			}
			holder.wantCleared(false, "before it has begun")
			if len(holder.undropped.entries) > 0 {
				t.Error("a peer that stays has cleared a copy")
			}
			holder.leaving = true
			holder.wantCleared(true, "once it has begun")
			holder.leaving, proofsAsked = false, 0
			holder.sweepFor(10 * time.Minute)
			if proofsAsked == 0 {
				t.Error("a peer that stays no longer tries to store the proof of its vote")
			}
		})
	}
	t.Run("leaving, writable", func(t *testing.T) {
		w, old := newWorld(t)
		leaver, atlas := old[0], w.commit("atlas", 1, 100, old[1])
		leaver.leaving = true
		h := &handoff{r: leaver.Repairer, link: leaver.link(), members: []surveyed{{Contact: old[1].contact()}}}
		if _, err := h.bytesOf(atlas.ref()); err == nil {
			t.Error("a leaver with a sound disk checks receipts against a member's bytes")
		}
	})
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
