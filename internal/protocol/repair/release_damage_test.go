package repair

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// The holder's disk will not read the last bytes for some minutes, so they are set aside. The members have the proof, and give receipts for that.
func TestBytesThatAreSetAsideAreNotReleasedAgainstReceiptsForTheProof(t *testing.T) {
	w, old := newLeaversWorld(t)
	holder := old[0]
	saved := w.commit("atlas", 1, 50_000, holder)
	members := w.rotate()
	for _, p := range members {
		p.give(withoutBytes(saved)...)
	}
	upkeep := func(jobs ...int) {
		for range 8 {
			must(0, holder.store.Maintain(w.now))
			w.run(time.Minute, jobs...)
		}
	}
	holder.disk.FailReads(func(_ string, _ int64, n int) error {
		if n >= len(saved.bytes) {
			return syscall.EIO
		}
		return nil
	})
	if upkeep(release); holder.holds(saved) > 0 {
		t.Fatal("the bytes were not set aside")
	}
	holder.disk.FailReads(nil)
	upkeep(release, fetchBytes)
	w.wantHeld(members, saved)
	holder.wantProofs(0)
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
	saved := w.commit("atlas", 1, 50_000, holder)
	upkeep := func() {
		for range 8 {
			w.now = w.now.Add(time.Minute)
			must(0, holder.store.Maintain(w.now))
		}
	}
	holder.disk.FailReads(func(_ string, _ int64, n int) error {
		if n >= len(saved.bytes) {
			return syscall.EIO
		}
		return nil
	})
	_, _ = holder.store.Bytes(saved.ref())
	upkeep()
	bare := must(holder.store.Entry(saved.ref()))
	holder.disk.FailReads(nil)
	same := must(isAsVouched(interruptedStore{holder.store, upkeep}, saved.ref(), bare))
	if bare.Held || holder.holds(saved) == 0 {
		t.Fatal("the bytes were not set aside and taken back")
	}
	if same {
		t.Error("the last bytes would be dropped")
	}
}

func TestADamagedStrayIsReleasedIfTheCohortHasItsBytes(t *testing.T) {
	w, old := newLeaversWorld(t)
	holder := old[0]
	saved := w.commit("atlas", 1, 1000, append(w.rotate(), holder)...)
	holder.disk.Corrupt(saved.bytes)
	w.run(3*w.Genesis.Timing.Release.Std(), release)
	if usage := holder.store.Usage(); usage.Revisions > 0 || usage.Aside > 0 {
		t.Errorf("it keeps %+v", usage)
	}
}

// A writer has left a withheld proof with a member as it went. The cohort does not know that peer, and turns the proof away.
func TestABareProofThatTheCohortTurnsAwayIsReleased(t *testing.T) {
	w, first := newLeaversWorld(t)
	withheld := withholdProofOfDropped(w, first)
	holder := w.rotate()[0]
	holder.give(withoutBytes(withheld)...)
	w.commit("atlas", 1, 100, w.rotate()...)
	w.run(10*w.Genesis.Timing.Release.Std(), release)
	holder.wantProofs(0)
}

// The members are too full for the only proof, for longer than the holder waits. Then they have room, but only one
// of them hears the survey before the offers, and all hear the one after. That one is a liar, and keeps nothing.
func TestABareProofIsNotTakenForTurnedAwayByMembersWhoWereNotOfferedIt(t *testing.T) {
	w, old := newLeaversWorld(t)
	holder, saved := old[0], w.commit("atlas", 1, 100)
	holder.give(withoutBytes(saved)...)
	members, full, heard := w.rotate(), true, false
	for i, p := range members {
		p.lie = func(request wire.Message) wire.Message {
			switch offer := rpc.Is[*wire.Offer](request); {
			case full && offer:
				return wire.Fail(wire.ErrFull)
			case i == 0 && offer:
				heard = true
				return new(wire.Done)
			case i > 0 && !full && !heard:
				return stall
			}
			return nil
		}
	}
	w.run(5*w.Genesis.Timing.Release.Std(), release)
	full = false
	w.run(w.Genesis.Timing.Release.Std(), release)
	if !members[6].hasProof(saved.ref()) {
		t.Errorf("the cohort has not got the proof, and that the holder has is %v", holder.hasProof(saved.ref()))
	}
}

// Five liars give receipts. The holder cannot read its copy for the whole wait, and the two honest members are away just as it can again.
func TestAHolderWaitsAfreshWhenItsBytesComeBack(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		w, old := newLeaversWorld(t)
		holder, members, grace := old[0], w.rotate(), w.Genesis.Timing.Release.Std()
		saved, honest := w.commit("atlas", 1, 100, append(members[:5:5], holder)...), members[5:]
		holder.disk.FailReads(func(string, int64, int) error { return syscall.EIO })
		w.run(5*grace, release)
		if holder.disk.FailReads(nil); restarts {
			holder.restart()
		}
		for _, away := range []bool{true, false} {
			honest[0].dead, honest[1].dead = away, away
			w.run(grace/2, release)
		}
		holder.wantProofs(0)
		w.wantHeld(honest, saved)
	}
}

// One member takes no copy, and another copy of the holder's stays unreadable.
func TestAnUnreadableCopyHoldsUpTheReleaseOfNoOther(t *testing.T) {
	w, old := newLeaversWorld(t)
	holder, members := old[0], w.rotate()
	w.commit("atlas", 1, 5000, holder)
	w.commit("letter", 1, 100, holder)
	holder.disk.FailReads(func(_ string, _ int64, n int) error {
		if n >= 5000 {
			return syscall.EIO
		}
		return nil
	})
	refuseOffers(members[:1])
	w.run(5*w.Genesis.Timing.Release.Std(), release)
	holder.wantProofs(1)
}

// One member takes no copy. A sector under another copy of the holder's fails for one sweep in every few.
func TestASectorThatComesAndGoesHoldsUpTheReleaseOfNoOtherCopy(t *testing.T) {
	w, old := newLeaversWorld(t)
	holder, members, grace := old[0], w.rotate(), w.Genesis.Timing.Release.Std()
	flaky, other := w.commit("atlas", 1, 5000, holder), w.commit("letter", 1, 100, holder)
	offers := 0
	members[0].lie = func(request wire.Message) wire.Message {
		if m, ok := request.(*wire.Offer); ok && slices.ContainsFunc(m.Copies, func(c wire.Copy) bool { return c.Proof.Proposal.Ref() == flaky.ref() }) {
			offers++
		}
		return onlyRefusesOffers(request)
	}
	for end, rounds := w.now.Add(10*grace), 0; w.now.Before(end); rounds++ {
		holder.disk.FailReads(func(_ string, _ int64, n int) error {
			if n >= 5000 && rounds%8 < 2 {
				return syscall.EIO
			}
			return nil
		})
		w.now = w.now.Add(must(holder.Release(holder.link())))
	}
	if holder.holds(other) > 0 || holder.holds(flaky) == 0 && offers <= maxChances {
		t.Errorf("it holds %d sound copies, and %d of the one that it has offered %d times", holder.holds(other), holder.holds(flaky), offers)
	}
	holder.disk.FailReads(nil)
	w.run(10*grace, release)
	holder.wantProofs(0)
}

// Five liars give receipts. The holder's disk fails every read of its copy for the whole wait, and then gives in after a few more.
func TestACopyThatIsReadOnlyToCheckReceiptsIsNotReleased(t *testing.T) {
	for failures := range 8 {
		w, old := newLeaversWorld(t)
		holder, members, grace := old[0], w.rotate(), w.Genesis.Timing.Release.Std()
		saved, honest := w.commit("atlas", 1, 5000, append(members[:5:5], holder)...), members[5:]
		healing, left := false, failures
		holder.disk.FailReads(func(_ string, _ int64, n int) error {
			if n < 5000 || healing && left == 0 {
				return nil
			} else if healing {
				left--
			}
			return syscall.EIO
		})
		w.run(5*grace, release)
		healing = true
		w.run(5*grace, release)
		holder.wantProofs(0)
		w.wantHeld(honest, saved)
	}
}

// The holder's disk fails its reads for a while. Then it reads again, but takes no more writes, as one does that the system has made read-only.
func TestAHolderWhoseDiskTakesNoWritesStillOffersACopyThatItCanReadAgain(t *testing.T) {
	w, old := newLeaversWorld(t)
	holder, members, grace := old[0], w.rotate(), w.Genesis.Timing.Release.Std()
	saved := w.commit("atlas", 1, 5000, holder)
	holder.disk.FailReads(func(string, int64, int) error { return syscall.EIO })
	w.run(grace, release)
	holder.disk.FailReads(nil)
	holder.disk.FailWrites(syscall.EROFS)
	holder.releaseAmidFailures(2*grace, func() {})
	w.wantHeld(members, saved)
}

// releaseAmidFailures runs rounds of release that may fail, and calls a function before each.
func (p *peer) releaseAmidFailures(d time.Duration, before func()) {
	for end := p.now.Add(d); p.now.Before(end); p.now = p.now.Add(afterFailure) {
		before()
		_, _ = p.Release(p.link())
	}
}

// Five liars vouch for a copy, or deny the proof of a proposal. For longer than the wait, each round can read only a little of the
// holder's index, or its disk takes no writes. The two honest members are away just as that passes.
func TestAHolderDoesNotSpendItsPatienceOnRoundsThatItsDiskCutsShort(t *testing.T) {
	const unwritable = -1
	for _, onlyVoted := range []bool{false, true} {
		for goodReads := unwritable; goodReads < 12; goodReads++ {
			t.Run(fmt.Sprint(onlyVoted, goodReads), func(t *testing.T) {
				w, old := newLeaversWorld(t)
				saved := w.commit("atlas", 1, 100)
				holder, members, grace := old[0], w.rotate(), w.Genesis.Timing.Release.Std()
				liars, honest := members[:5:5], members[5:]
				if onlyVoted {
					must(0, holder.store.AddPending(&saved.proof.Proposal, saved.bytes))
					honest[0].give(withoutBytes(saved)...)
				} else {
					for _, p := range append(liars, holder) {
						p.give(saved)
					}
				}
				must(0, holder.store.Close()) // which saves the index
				holder.start()
				away := func(away bool) { honest[0].dead, honest[1].dead = away, away }
				away(true)
				w.run(grace/2, release)
				away(false)

				var left int
				if goodReads == unwritable {
					holder.disk.FailWrites(syscall.EROFS)
				} else {
					holder.disk.FailIndexReads(func() error {
						if left--; left < 0 {
							return syscall.EIO
						}
						return nil
					})
				}
				holder.releaseAmidFailures(5*grace, func() { left = goodReads })
				holder.disk.FailIndexReads(nil)
				holder.disk.FailWrites(nil)
				must(0, holder.store.Maintain(w.now))
				for _, absent := range []bool{true, false} {
					away(absent)
					w.run(grace*3/4, release)
				}
				w.wantHeld(honest, saved)
			})
		}
	}
}

// Five liars give receipts. A file of the holder's is missing for the whole wait, which another copy keeps running,
// and the two honest members are away just as the file is put back.
func TestACopyThatComesBackWithItsFileGetsAWholeWait(t *testing.T) {
	w, old := newLeaversWorld(t)
	holder, members, grace := old[0], w.rotate(), w.Genesis.Timing.Release.Std()
	liars, honest := members[:5:5], members[5:]
	holder.disk.SetCapacity(2 << 20) // so that each of these blocks ends a file
	holder.start()
	w.commit("stays", 1, 70_000, holder)
	saved := w.commit("atlas", 1, 70_000, append(liars, holder)...)
	w.commit("stays too", 1, 100, holder)
	must(0, holder.store.Close())
	putBack := holder.disk.TakeAway(holder.disk.Files()[1])
	holder.start()
	refuseOffers(members)
	w.run(5*grace, release)

	must(0, holder.store.Close())
	putBack()
	holder.start()
	for _, away := range []bool{true, false} {
		for _, p := range honest {
			p.lie, p.dead = nil, away
		}
		w.run(grace*3/4, release)
	}
	w.wantHeld(honest, saved)
}

// As with a file, but a sector comes back while the holder runs. It may restart before its next round.
func TestACopyThatComesBackWithASectorGetsAWholeWait(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		w, old := newLeaversWorld(t)
		holder, members, grace := old[0], w.rotate(), w.Genesis.Timing.Release.Std()
		liars, honest := members[:5:5], members[5:]
		w.commit("stays", 1, 100, holder)
		must(0, holder.store.Remove(w.commit("shares the sector", 1, 7000, holder).ref()))
		saved := w.commit("atlas", 1, 10_000, append(liars, holder)...)
		w.commit("stays too", 1, 100, holder)
		must(0, holder.store.Close())
		holder.disk.LoseIndex()
		holder.disk.FailReads(func(_ string, offset int64, n int) error {
			if offset < 12<<10 && offset+int64(n) > 8<<10 {
				return syscall.EIO
			}
			return nil
		})
		holder.start()
		refuseOffers(members)
		if w.run(5*grace, release); holder.hasProof(saved.ref()) {
			t.Fatal("the sector did not hide the copy")
		}

		holder.disk.FailReads(nil)
		if upkeep(w, 2*time.Minute, holder); restarts {
			holder.restart()
		}
		awayAtFirst(w, honest)
		w.wantHeld(honest, saved)
	}
}

// awayAtFirst runs releases while some members are away for less than a wait, and then honest.
func awayAtFirst(w *world, members []*peer) {
	for _, away := range []bool{true, false} {
		for _, p := range members {
			p.lie, p.dead = nil, away
		}
		w.run(w.Genesis.Timing.Release.Std()*3/4, release)
	}
}
