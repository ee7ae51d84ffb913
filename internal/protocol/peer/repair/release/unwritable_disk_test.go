package release_test

import (
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/peer/repair/release"
	. "lanternpost.org/lanternpost/internal/protocol/peer/repair/repairtest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// spoilDisks has the ways in which a disk stops taking writes, each as a copy is being stored.
var spoilDisks = map[string]func(*Peer, Revision){
	"read-only, with a bad sector": func(p *Peer, r Revision) {
		Must(0, p.Store.Sync())
		first := int64(uint32(p.Store.Mark()))
		p.Give(r)
		Must(0, p.Store.Sync())
		p.Disk.FailWrites(syscall.EROFS)
		p.Disk.FailReads(func(_ string, offset int64, n int) error {
			if offset >= first && n == len(r.Bytes) {
				return syscall.EIO
			}
			return nil
		})
	},
	"read-only": func(p *Peer, r Revision) {
		p.Give(r)
		p.Disk.FailWrites(syscall.EROFS)
	},
}

// The leaver has the last copy of one revision, a vote for one that was proven, a vote for one that was not, and one that has been pruned.
func TestALeaveEndsOnAStoreThatCannotWriteButOnlyAgainstReceipts(t *testing.T) {
	for name, spoil := range spoilDisks {
		t.Run(name, func(t *testing.T) {
			w, old := NewWorld(t)
			leaver := old[0]
			last, voted, unproven, latest := w.Commit("last", 1, 100, leaver), w.Commit("voted", 1, 100), w.Commit("unproven", 1, 100), w.Commit("latest", 1, 100)
			w.Commit("pruned", 1, 100, leaver)
			order := w.Prune("pruned", 2)
			for _, r := range []Revision{voted, unproven} {
				Must(0, leaver.Store.AddPending(&r.Proof.Proposal, r.Bytes))
			}
			spoil(leaver, latest)
			members := w.Rotate()
			leaver.Leaving = true
			for _, p := range members {
				p.Give(append(WithoutBytes(voted), latest, order)...)
			}
			refuseOffers(members[:3])
			for _, p := range members[3:] {
				p.Give(voted)
			}
			leaver.WantCleared(false, "while only four members have two revisions")
			members[0].Lie = nil
			leaver.WantCleared(false, "while only four members have the bytes that it voted for")
			members[0].Give(voted)
			leaver.WantCleared(true, "once five members have everything")
			w.WantHeld(append(members[3:], members[0]), last)
			if leaver.Store.SetNote("note", []byte{1}) == nil {
				t.Error("the store takes writes again")
			}

			w.Rotate(leaver)
			leaver.Wake()
			refuseOffers(w.Rotate())
			leaver.WantCleared(false, "after it has had a seat again")
		})
	}
}

func TestAnUnwritableLeaverBelievesAPruneOnlyWithATrueOrderAndFiveMembers(t *testing.T) {
	w, old := NewWorld(t)
	leaver := old[0]
	w.Commit("atlas", 1, 100, leaver) // all call these two pruned, so the orders of both blocks are fetched
	w.Commit("other", 1, 100, leaver)
	disputed := w.Commit("atlas", 2, 100, leaver)
	order, earlier, foreign, forged := w.Prune("atlas", 3), w.Prune("atlas", 2), w.Prune("other", 3), w.Prune("atlas", 3)
	forged.Proof.Proposal = w.Prune("atlas", 4).Proof.Proposal
	leaver.Disk.FailWrites(syscall.EROFS)
	members := w.Rotate()
	leaver.Leaving = true
	claim := func(pruned int, shown ...proof.Proof) {
		for i, p := range members {
			p.Lie = func(request wire.Message) wire.Message {
				switch request.(type) {
				case *wire.Offer:
					return wire.Fail(wire.ErrBusy)
				case *wire.FetchOrders:
					return &wire.Proofs{Proofs: shown}
				}
				reply := p.Handle(leaver.ID, request)
				if s, ok := reply.(*wire.Surveyed); ok {
					for j := range s.Custody {
						if i < pruned || request.(*wire.Survey).Holdings[j].Ref != disputed.Ref() {
							s.Custody[j] = wire.Pruned
						}
					}
				}
				return reply
			}
		}
	}
	claim(7)
	leaver.WantCleared(false, "with no order")
	claim(7, *foreign.Proof, *forged.Proof)
	leaver.WantCleared(false, "with a forged order")
	claim(7, *foreign.Proof)
	leaver.WantCleared(false, "with the order of another block")
	claim(7, *foreign.Proof, *earlier.Proof)
	leaver.WantCleared(false, "with an order that keeps the revision")
	claim(4, *foreign.Proof, *order.Proof)
	leaver.WantCleared(false, "while only four members have pruned it")
	claim(5, *foreign.Proof, *order.Proof)
	leaver.WantCleared(true, "once five have")
}

func TestALeaverWhoseCopyIsUnreadableTakesNoReceiptsForOtherBytes(t *testing.T) {
	w, old := NewWorld(t)
	leaver, latest, other := old[0], w.Commit("latest", 1, 100), make([]byte, 100)
	spoilDisks["read-only, with a bad sector"](leaver, latest)
	members := w.Rotate()
	leaver.Leaving = true
	for _, p := range members {
		p.Give(latest)
		p.Lie = func(request wire.Message) wire.Message {
			switch m := request.(type) {
			case *wire.Fetch:
				c := p.Served(m.Ref, m.MaxBytes)
				c.Bytes = other
				return c
			case *wire.Challenge:
				reply := p.Handle(leaver.ID, m).(*wire.Receipts)
				reply.Receipts[0] = release.Receipt(m.Nonce, p.ID, latest.Ref(), other)
				return reply
			}
			return nil
		}
	}
	leaver.WantCleared(false, "while the members serve other bytes, and give receipts for those")
	for _, p := range members[2:] {
		p.Lie = nil
	}
	leaver.WantCleared(true, "once five are honest")
}

// Any other peer waits until it can remove its strays. The holder has a copy, and a vote for a proven revision.
func TestOnlyALeaverThatCannotWriteClearsWhatItCannotRemove(t *testing.T) {
	for name, spoil := range spoilDisks {
		t.Run("staying, "+name, func(t *testing.T) {
			w, old := NewWorld(t)
			holder, latest, voted := old[0], w.Commit("latest", 1, 100), w.Commit("voted", 1, 100)
			Must(0, holder.Store.AddPending(&voted.Proof.Proposal, voted.Bytes))
			spoil(holder, latest)
			proofsAsked := 0
			for _, p := range w.Rotate() {
				p.Give(latest, voted)
				p.Lie = func(request wire.Message) wire.Message {
					switch m := request.(type) {
					case *wire.FetchProofs:
						proofsAsked++
					case *wire.Challenge:
						if m.Holdings[0].Ref == voted.Ref() && !holder.Leaving {
							t.Fatal("a peer that stays asks for receipts for a vote whose proof it has not stored")
						}
					}
					return nil
				}
			}
			holder.WantCleared(false, "before it has begun")
			if holder.Undropped() > 0 {
				t.Error("a peer that stays has cleared a copy")
			}
			holder.Leaving = true
			holder.WantCleared(true, "once it has begun")
			holder.Leaving, proofsAsked = false, 0
			holder.SweepFor(10 * time.Minute)
			if proofsAsked == 0 {
				t.Error("a peer that stays no longer tries to store the proof of its vote")
			}
		})
	}
	t.Run("leaving, writable", func(t *testing.T) {
		w, old := NewWorld(t)
		leaver, atlas := old[0], w.Commit("atlas", 1, 100, old[1])
		leaver.Leaving = true
		if _, err := leaver.BytesOf(leaver.Link(), old[1].Contact(), atlas.Ref()); err == nil {
			t.Error("a leaver with a sound disk checks receipts against a member's bytes")
		}
	})
}

func TestAHolderWithNoFreeByteReleasesItsCopies(t *testing.T) {
	w, old := NewWorld(t)
	holder := old[0]
	holder.Options.KeepsSpare = true
	holder.Restart()
	w.Commit("atlas", 1, 100, holder)
	Must(0, holder.Store.Maintain(w.Clock))
	holder.Disk.TakeFreeBytes()
	w.Rotate()
	for end := w.Clock.Add(10 * time.Minute); w.Clock.Before(end); {
		wait, _ := holder.Release(holder.Link())
		w.Clock = w.Clock.Add(wait + time.Second)
	}
	holder.WantProofs(0)
}
