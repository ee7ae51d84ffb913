package release_test

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/release"
	. "lanternpost.org/lanternpost/internal/protocol/peer/repair/repairtest"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// The holder's disk will not read the last bytes for some minutes, so they are set aside. The members have the proof, and give receipts for that.
func TestBytesThatAreSetAsideAreNotReleasedAgainstReceiptsForTheProof(t *testing.T) {
	w, old := newLeaversWorld(t)
	holder := old[0]
	saved := w.Commit("atlas", 1, 50_000, holder)
	members := w.Rotate()
	for _, p := range members {
		p.Give(WithoutBytes(saved)...)
	}
	upkeep := func(jobs ...int) {
		for range 8 {
			Must(0, holder.Store.Maintain(w.Clock))
			w.Run(time.Minute, jobs...)
		}
	}
	holder.Disk.FailReads(func(_ string, _ int64, n int) error {
		if n >= len(saved.Bytes) {
			return syscall.EIO
		}
		return nil
	})
	if upkeep(Release); holder.Holds(saved) > 0 {
		t.Fatal("the bytes were not set aside")
	}
	holder.Disk.FailReads(nil)
	upkeep(Release, FetchBytes)
	w.WantHeld(members, saved)
	holder.WantProofs(0)
}

// interruptedStore runs something after each look at a copy.
type interruptedStore struct {
	*store.Store
	then func()
}

func (s interruptedStore) HasBytesAside(ref proof.Ref) (bool, error) {
	defer s.then()
	return s.Store.HasBytesAside(ref)
}

func (s interruptedStore) Entry(ref proof.Ref) (store.Entry, error) {
	defer s.then()
	return s.Store.Entry(ref)
}

// The members have vouched for the proof alone. Upkeep takes the last bytes back just as the holder is deciding whether to drop it.
func TestBytesThatAreTakenBackDuringAReleaseAreNotDropped(t *testing.T) {
	w, old := newLeaversWorld(t)
	holder := old[0]
	saved := w.Commit("atlas", 1, 50_000, holder)
	upkeep := func() {
		for range 8 {
			w.Clock = w.Clock.Add(time.Minute)
			Must(0, holder.Store.Maintain(w.Clock))
		}
	}
	holder.Disk.FailReads(func(_ string, _ int64, n int) error {
		if n >= len(saved.Bytes) {
			return syscall.EIO
		}
		return nil
	})
	_, _ = holder.Store.Bytes(saved.Ref())
	upkeep()
	bare := Must(holder.Store.Entry(saved.Ref()))
	holder.Disk.FailReads(nil)
	same := Must(core.IsAsVouched(interruptedStore{holder.Store, upkeep}, saved.Ref(), bare))
	if bare.Held || holder.Holds(saved) == 0 {
		t.Fatal("the bytes were not set aside and taken back")
	}
	if same {
		t.Error("the last bytes would be dropped")
	}
}

func TestADamagedStrayIsReleasedIfTheCohortHasItsBytes(t *testing.T) {
	w, old := newLeaversWorld(t)
	holder := old[0]
	saved := w.Commit("atlas", 1, 1000, append(w.Rotate(), holder)...)
	holder.Disk.Corrupt(saved.Bytes)
	w.Run(3*w.Genesis.Timing.Release.Std(), Release)
	if usage := holder.Store.Usage(); usage.Revisions > 0 || usage.Aside > 0 {
		t.Errorf("it keeps %+v", usage)
	}
}

// A writer has left a withheld proof with a member as it went. The cohort does not know that peer, and turns the proof away.
func TestABareProofThatTheCohortTurnsAwayIsReleased(t *testing.T) {
	w, first := newLeaversWorld(t)
	withheld := WithholdProofOfDropped(w, first)
	holder := w.Rotate()[0]
	holder.Give(WithoutBytes(withheld)...)
	w.Commit("atlas", 1, 100, w.Rotate()...)
	w.Run(10*w.Genesis.Timing.Release.Std(), Release)
	holder.WantProofs(0)
}

// The members are too full for the only proof, for longer than the holder waits. Then they have room, but only one
// of them hears the survey before the offers, and all hear the one after. That one is a liar, and keeps nothing.
func TestABareProofIsNotTakenForTurnedAwayByMembersWhoWereNotOfferedIt(t *testing.T) {
	w, old := newLeaversWorld(t)
	holder, saved := old[0], w.Commit("atlas", 1, 100)
	holder.Give(WithoutBytes(saved)...)
	members, full, heard := w.Rotate(), true, false
	for i, p := range members {
		p.Lie = func(request wire.Message) wire.Message {
			switch offer := rpc.Is[*wire.Offer](request); {
			case full && offer:
				return wire.Fail(wire.ErrFull)
			case i == 0 && offer:
				heard = true
				return new(wire.Done)
			case i > 0 && !full && !heard:
				return Stall
			}
			return nil
		}
	}
	w.Run(5*w.Genesis.Timing.Release.Std(), Release)
	full = false
	w.Run(w.Genesis.Timing.Release.Std(), Release)
	if !members[6].HasProof(saved.Ref()) {
		t.Errorf("the cohort has not got the proof, and that the holder has is %v", holder.HasProof(saved.Ref()))
	}
}

// Five liars give receipts. The holder cannot read its copy for the whole wait, and the two honest members are away just as it can again.
func TestAHolderWaitsAfreshWhenItsBytesComeBack(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		w, old := newLeaversWorld(t)
		holder, members, grace := old[0], w.Rotate(), w.Genesis.Timing.Release.Std()
		saved, honest := w.Commit("atlas", 1, 100, append(members[:5:5], holder)...), members[5:]
		holder.Disk.FailReads(func(string, int64, int) error { return syscall.EIO })
		w.Run(5*grace, Release)
		if holder.Disk.FailReads(nil); restarts {
			holder.Restart()
		}
		for _, away := range []bool{true, false} {
			honest[0].Dead, honest[1].Dead = away, away
			w.Run(grace/2, Release)
		}
		holder.WantProofs(0)
		w.WantHeld(honest, saved)
	}
}

// One member takes no copy, and another copy of the holder's stays unreadable.
func TestAnUnreadableCopyHoldsUpTheReleaseOfNoOther(t *testing.T) {
	w, old := newLeaversWorld(t)
	holder, members := old[0], w.Rotate()
	w.Commit("atlas", 1, 5000, holder)
	w.Commit("letter", 1, 100, holder)
	holder.Disk.FailReads(func(_ string, _ int64, n int) error {
		if n >= 5000 {
			return syscall.EIO
		}
		return nil
	})
	refuseOffers(members[:1])
	w.Run(5*w.Genesis.Timing.Release.Std(), Release)
	holder.WantProofs(1)
}

// One member takes no copy. A sector under another copy of the holder's fails for one sweep in every few.
func TestASectorThatComesAndGoesHoldsUpTheReleaseOfNoOtherCopy(t *testing.T) {
	w, old := newLeaversWorld(t)
	holder, members, grace := old[0], w.Rotate(), w.Genesis.Timing.Release.Std()
	flaky, other := w.Commit("atlas", 1, 5000, holder), w.Commit("letter", 1, 100, holder)
	offers := 0
	members[0].Lie = func(request wire.Message) wire.Message {
		if m, ok := request.(*wire.Offer); ok && slices.ContainsFunc(m.Copies, func(c wire.Copy) bool { return c.Proof.Proposal.Ref() == flaky.Ref() }) {
			offers++
		}
		return OnlyRefusesOffers(request)
	}
	for end, rounds := w.Clock.Add(10*grace), 0; w.Clock.Before(end); rounds++ {
		holder.Disk.FailReads(func(_ string, _ int64, n int) error {
			if n >= 5000 && rounds%8 < 2 {
				return syscall.EIO
			}
			return nil
		})
		w.Clock = w.Clock.Add(Must(holder.Release(holder.Link())))
	}
	if holder.Holds(other) > 0 || holder.Holds(flaky) == 0 && offers <= release.MaxChances {
		t.Errorf("it holds %d sound copies, and %d of the one that it has offered %d times", holder.Holds(other), holder.Holds(flaky), offers)
	}
	holder.Disk.FailReads(nil)
	w.Run(10*grace, Release)
	holder.WantProofs(0)
}

// Five liars give receipts. The holder's disk fails every read of its copy for the whole wait, and then gives in after a few more.
func TestACopyThatIsReadOnlyToCheckReceiptsIsNotReleased(t *testing.T) {
	for failures := range 8 {
		w, old := newLeaversWorld(t)
		holder, members, grace := old[0], w.Rotate(), w.Genesis.Timing.Release.Std()
		saved, honest := w.Commit("atlas", 1, 5000, append(members[:5:5], holder)...), members[5:]
		healing, left := false, failures
		holder.Disk.FailReads(func(_ string, _ int64, n int) error {
			if n < 5000 || healing && left == 0 {
				return nil
			} else if healing {
				left--
			}
			return syscall.EIO
		})
		w.Run(5*grace, Release)
		healing = true
		w.Run(5*grace, Release)
		holder.WantProofs(0)
		w.WantHeld(honest, saved)
	}
}

// The holder's disk fails its reads for a while. Then it reads again, but takes no more writes, as one does that the system has made read-only.
func TestAHolderWhoseDiskTakesNoWritesStillOffersACopyThatItCanReadAgain(t *testing.T) {
	w, old := newLeaversWorld(t)
	holder, members, grace := old[0], w.Rotate(), w.Genesis.Timing.Release.Std()
	saved := w.Commit("atlas", 1, 5000, holder)
	holder.Disk.FailReads(func(string, int64, int) error { return syscall.EIO })
	w.Run(grace, Release)
	holder.Disk.FailReads(nil)
	holder.Disk.FailWrites(syscall.EROFS)
	holder.ReleaseAmidFailures(2*grace, func() {})
	w.WantHeld(members, saved)
}

// Five liars vouch for a copy, or deny the proof of a proposal. For longer than the wait, each round can read only a little of the
// holder's index, or its disk takes no writes. The two honest members are away just as that passes.
func TestAHolderDoesNotSpendItsPatienceOnRoundsThatItsDiskCutsShort(t *testing.T) {
	const unwritable = -1
	for _, onlyVoted := range []bool{false, true} {
		for goodReads := unwritable; goodReads < 12; goodReads++ {
			t.Run(fmt.Sprint(onlyVoted, goodReads), func(t *testing.T) {
				w, old := newLeaversWorld(t)
				saved := w.Commit("atlas", 1, 100)
				holder, members, grace := old[0], w.Rotate(), w.Genesis.Timing.Release.Std()
				liars, honest := members[:5:5], members[5:]
				if onlyVoted {
					Must(0, holder.Store.AddPending(&saved.Proof.Proposal, saved.Bytes))
					honest[0].Give(WithoutBytes(saved)...)
				} else {
					for _, p := range append(liars, holder) {
						p.Give(saved)
					}
				}
				Must(0, holder.Store.Close()) // which saves the index
				holder.Boot()
				away := func(away bool) { honest[0].Dead, honest[1].Dead = away, away }
				away(true)
				w.Run(grace/2, Release)
				away(false)

				var left int
				if goodReads == unwritable {
					holder.Disk.FailWrites(syscall.EROFS)
				} else {
					holder.Disk.FailIndexReads(func() error {
						if left--; left < 0 {
							return syscall.EIO
						}
						return nil
					})
				}
				holder.ReleaseAmidFailures(5*grace, func() { left = goodReads })
				holder.Disk.FailIndexReads(nil)
				holder.Disk.FailWrites(nil)
				Must(0, holder.Store.Maintain(w.Clock))
				for _, absent := range []bool{true, false} {
					away(absent)
					w.Run(grace*3/4, Release)
				}
				w.WantHeld(honest, saved)
			})
		}
	}
}

// Five liars give receipts. A file of the holder's is missing for the whole wait, which another copy keeps running,
// and the two honest members are away just as the file is put back.
func TestACopyThatComesBackWithItsFileGetsAWholeWait(t *testing.T) {
	w, old := newLeaversWorld(t)
	holder, members, grace := old[0], w.Rotate(), w.Genesis.Timing.Release.Std()
	liars, honest := members[:5:5], members[5:]
	holder.Disk.SetCapacity(2 << 20) // so that each of these blocks ends a file
	holder.Boot()
	w.Commit("stays", 1, 70_000, holder)
	saved := w.Commit("atlas", 1, 70_000, append(liars, holder)...)
	w.Commit("stays too", 1, 100, holder)
	Must(0, holder.Store.Close())
	putBack := holder.Disk.TakeAway(holder.Disk.Files()[1])
	holder.Boot()
	refuseOffers(members)
	w.Run(5*grace, Release)

	Must(0, holder.Store.Close())
	putBack()
	holder.Boot()
	for _, away := range []bool{true, false} {
		for _, p := range honest {
			p.Lie, p.Dead = nil, away
		}
		w.Run(grace*3/4, Release)
	}
	w.WantHeld(honest, saved)
}

// As with a file, but a sector comes back while the holder runs. It may restart before its next round.
func TestACopyThatComesBackWithASectorGetsAWholeWait(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		w, old := newLeaversWorld(t)
		holder, members, grace := old[0], w.Rotate(), w.Genesis.Timing.Release.Std()
		liars, honest := members[:5:5], members[5:]
		w.Commit("stays", 1, 100, holder)
		Must(0, holder.Store.Remove(w.Commit("shares the sector", 1, 7000, holder).Ref()))
		saved := w.Commit("atlas", 1, 10_000, append(liars, holder)...)
		w.Commit("stays too", 1, 100, holder)
		Must(0, holder.Store.Close())
		holder.Disk.LoseIndex()
		holder.Disk.FailReads(func(_ string, offset int64, n int) error {
			if offset < 12<<10 && offset+int64(n) > 8<<10 {
				return syscall.EIO
			}
			return nil
		})
		holder.Boot()
		refuseOffers(members)
		if w.Run(5*grace, Release); holder.HasProof(saved.Ref()) {
			t.Fatal("the sector did not hide the copy")
		}

		holder.Disk.FailReads(nil)
		if Upkeep(w, 2*time.Minute, holder); restarts {
			holder.Restart()
		}
		awayAtFirst(w, honest)
		w.WantHeld(honest, saved)
	}
}

// awayAtFirst runs releases while some members are away for less than a wait, and then honest.
func awayAtFirst(w *World, members []*Peer) {
	for _, away := range []bool{true, false} {
		for _, p := range members {
			p.Lie, p.Dead = nil, away
		}
		w.Run(w.Genesis.Timing.Release.Std()*3/4, Release)
	}
}
