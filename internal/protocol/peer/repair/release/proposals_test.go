package release_test

import (
	"slices"
	"syscall"
	"testing"
	"time"

	. "lanternpost.org/lanternpost/internal/protocol/peer/repair/repairtest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

func TestStrayProposalsWaitForTheGraceAndAnOpenTerm(t *testing.T) {
	w, old := newLeaversWorld(t)
	Must(0, old[0].Store.AddPending(w.Cohort.Propose("atlas", 1, []byte("draft")), []byte("draft")))
	peers := w.Rotate()
	pending := func() bool { return old[0].Store.Usage().Pendings > 0 }
	if w.Run(20*time.Second, Release); !pending() {
		t.Fatal("dropped within the grace")
	}
	for _, p := range peers[:3] {
		p.Closed = true
	}
	if w.Run(time.Minute, Release); !pending() {
		t.Fatal("dropped with four members open")
	}
	peers[0].Closed = false
	w.Route.Charter.Gap = proof.Gap{From: 1, To: 2}
	if w.Run(time.Minute, Release); !pending() {
		t.Fatal("dropped though an incomplete term may come back for it")
	}
	w.Route.Charter.Gap = proof.Gap{}
	if w.Run(10*time.Second, Release); pending() {
		t.Fatal("never dropped")
	}
}

// The voter never saw the proof, and slept through the handover. The members have the proof, and report its bytes lost.
func TestAFormerMemberDoesNotDeleteTheLastBytesOfAProvenRevision(t *testing.T) {
	w, old := newLeaversWorld(t)
	voter, saved := old[0], w.Commit("atlas", 1, 100)
	Must(0, voter.Store.AddPending(&saved.Proof.Proposal, saved.Bytes))
	for _, p := range old[1:] {
		p.Dead = true
	}
	members := w.Rotate()
	for _, p := range members {
		p.Give(WithoutBytes(saved)...)
	}
	w.Run(3*w.Genesis.Timing.Release.Std(), FetchBytes, Release)
	_, err := voter.Store.Bytes(saved.Ref())
	if err != nil && members[0].Holds(saved) == 0 {
		t.Errorf("the last bytes were deleted (%v) while every member was looking for them", err)
	}
}

func TestAStrayProposalGoesOnlyOnTheWordOfAThresholdThatHasNoProof(t *testing.T) {
	for claimants, kept := range map[int]bool{2: false, 3: true} {
		w, old := newLeaversWorld(t)
		Must(0, old[0].Store.AddPending(w.Cohort.Propose("atlas", 1, []byte("draft")), []byte("draft")))
		for _, p := range w.Rotate()[:claimants] {
			p.Lie = func(request wire.Message) wire.Message { // it claims the proof, and does not send it
				if m, ok := request.(*wire.Survey); ok {
					return &wire.Surveyed{Standing: wire.Standing{Term: 2, Open: true}, Custody: slices.Repeat([]wire.Custody{wire.Has}, len(m.Holdings))}
				}
				return nil
			}
		}
		if w.Run(3*w.Genesis.Timing.Release.Std(), Release); (old[0].Store.Usage().Pendings > 0) != kept {
			t.Errorf("with %d members that claim its proof, that the proposal is kept is %v", claimants, !kept)
		}
	}
}

func TestAFormerMemberHandsOverEveryRevisionOfABlockThatItOnlyVotedFor(t *testing.T) {
	w, old := newLeaversWorld(t)
	voter, saved := old[0], []Revision{w.Commit("atlas", 1, 100), w.Commit("atlas", 2, 100)}
	for _, r := range saved {
		Must(0, voter.Store.AddPending(&r.Proof.Proposal, r.Bytes))
	}
	members := w.Rotate()
	for _, p := range members {
		p.Give(WithoutBytes(saved...)...)
	}
	voter.Step(Release)
	for range 13 { // in which the store drops what is superseded
		w.Clock = w.Clock.Add(time.Minute)
		Must(0, voter.Store.Maintain(w.Clock))
	}
	w.Run(3*w.Genesis.Timing.Release.Std(), FetchBytes, Release)
	w.WantHeld(members, saved...)
}

// Five liars deny the proof, and the two honest members that have it are restarting when the grace ends.
func TestAFormerMemberOutwaitsSilentMembersBeforeItDropsAProposal(t *testing.T) {
	w, old := newLeaversWorld(t)
	voter, saved := old[0], w.Commit("atlas", 1, 100)
	Must(0, voter.Store.AddPending(&saved.Proof.Proposal, saved.Bytes))
	honest := w.Rotate()[5:]
	for _, silent := range []bool{true, false} {
		for _, p := range honest {
			p.Dead = silent
			p.Give(WithoutBytes(saved)...)
		}
		w.Run(w.Genesis.Timing.Release.Std()*3/2, Release)
	}
	w.WantHeld(honest, saved)
}

// A former member has voted for a write that came to nothing, and has found its bytes damaged since.
func TestADamagedProposalThatWasNeverProvenIsReleased(t *testing.T) {
	w, old := newLeaversWorld(t)
	voter, unproven := old[0], w.Commit("atlas", 1, 1000)
	Must(0, voter.Store.AddPending(&unproven.Proof.Proposal, unproven.Bytes))
	Must(0, voter.Store.Sync())
	voter.Disk.Corrupt(unproven.Bytes)
	if _, err := voter.Store.Bytes(unproven.Ref()); err == nil {
		t.Fatal("the bytes are not damaged")
	}
	w.Rotate()
	w.Run(10*w.Genesis.Timing.Release.Std(), Release)
	if n := voter.Store.Usage().Pendings; n > 0 {
		t.Errorf("it keeps %d proposals, so it can never leave", n)
	}
}

// One member stays silent, and the holder's disk takes no writes for a while.
func TestAProposalThatWasNeverProvenGoesAfterItsNewWait(t *testing.T) {
	w, old := newLeaversWorld(t)
	voter, saved, grace := old[0], w.Commit("atlas", 1, 100), w.Genesis.Timing.Release.Std()
	Must(0, voter.Store.AddPending(&saved.Proof.Proposal, saved.Bytes))
	Must(0, voter.Store.AddPending(w.Cohort.Propose("letter", 1, []byte("draft")), []byte("draft")))
	members := w.Rotate()
	members[0].Dead = true
	members[1].Give(WithoutBytes(saved)...)
	voter.Disk.FailWrites(syscall.EROFS)
	voter.ReleaseAmidFailures(5*grace, func() {})
	voter.Disk.FailWrites(nil)
	w.Run(5*grace, Release)
	w.WantHeld(members[1:], saved)
	if u := voter.Store.Usage(); u.Pendings+u.Revisions > 0 {
		t.Errorf("it still holds %d proposals and %d revisions", u.Pendings, u.Revisions)
	}
}

// Five liars deny the proof of a proposal. For longer than the wait, the holder's disk has no room for the proof
// that an honest member gives it, or takes no writes at all. The holder then restarts, while the two honest members are away.
func TestARestartDoesNotCostAProposalItsNewWait(t *testing.T) {
	for name, fail := range map[string]func(*Peer){
		"full": func(p *Peer) {
			p.Disk.SetCapacity(16 << 10)
			p.Store.Full() // which measures the room
		},
		"unwritable": func(p *Peer) { p.Disk.FailWrites(syscall.EROFS) },
	} {
		t.Run(name, func(t *testing.T) {
			w, old := newLeaversWorld(t)
			saved := w.Commit("atlas", 1, 100)
			holder, honest, grace := old[0], w.Rotate()[5:], w.Genesis.Timing.Release.Std()
			Vote(saved, holder)
			honest[0].Give(WithoutBytes(saved)...)
			away := func(away bool) { honest[0].Dead, honest[1].Dead = away, away }
			away(true)
			w.Run(grace/2, Release)
			away(false)
			fail(holder)
			if holder.ReleaseAmidFailures(5*grace, func() {}); holder.Store.Usage().Pendings == 0 {
				t.Fatal("the proof was stored")
			}
			holder.Disk.FailWrites(nil)
			holder.Disk.SetCapacity(1 << 40)
			holder.Restart()
			for _, absent := range []bool{true, false} {
				away(absent)
				w.Run(grace*3/4, Release)
			}
			w.WantHeld(honest, saved)
		})
	}
}

// The voter missed the proof of a revision, and has that of the next. The members have both proofs, and lack the bytes of the first.
// The voter's grace is over long before it can release the second.
func TestAFormerMemberDoesNotDeleteTheLastBytesOfASupersededRevision(t *testing.T) {
	for _, cause := range []string{"a member is down", "it is cut off"} {
		t.Run(cause, func(t *testing.T) {
			w, old := newLeaversWorld(t)
			w.Genesis.Timing.Reconcile, w.Genesis.Timing.Release = proof.PublicTiming().Reconcile, proof.PublicTiming().Release
			voter, saved := old[0], w.Commit("atlas", 1, 100)
			Vote(saved, voter)
			later, members := w.Commit("atlas", 2, 100, voter), w.Rotate()
			for i, p := range members {
				p.Give(append(WithoutBytes(saved), later)...)
				p.Dead = i == 0 || cause == "it is cut off"
			}
			voter.ReleaseAmidUpkeep(25 * time.Hour)
			for _, p := range members {
				p.Dead = false
			}
			voter.ReleaseAmidUpkeep(time.Hour)
			w.WantHeld(members[1:], saved)
			if u := voter.Store.Usage(); u.Pendings+u.Revisions > 0 {
				t.Errorf("it still holds %d proposals and %d revisions", u.Pendings, u.Revisions)
			}
		})
	}
}

// The cohort has lost the term in which a revision was saved. Its only holder has the bytes in one file, and the file with the proof is missing.
func TestAHolderThatHasMislaidTheOnlyProofDoesNotDeleteTheBytes(t *testing.T) {
	w, old := newLeaversWorld(t)
	holder, saved, grace := old[0], w.Commit("atlas", 1, 70_000), w.Genesis.Timing.Release.Std()
	holder.Disk.SetCapacity(2 << 20) // so that each of these blocks ends a file
	holder.Boot()
	Vote(saved, holder)
	holder.Give(saved, w.Commit("letter", 1, 70_000), w.Commit("deed", 1, 100))
	Must(0, holder.Store.Close())
	putBack := holder.Disk.TakeAway(holder.Disk.Files()[1])
	holder.Disk.LoseIndex()
	holder.Boot()

	members := w.Rotate()
	w.Route.Charter.Gap = proof.Gap{To: w.Route.Charter.Term}
	w.Run(3*grace, Release)
	Upkeep(w, 5*time.Minute, holder)
	if u := holder.Store.Usage(); u.Pendings+u.Revisions > 0 || u.Aside == 0 {
		t.Errorf("a leave would not end and name the bytes: %+v", u)
	}
	Must(0, holder.Store.Close())
	putBack()
	holder.Boot()
	Upkeep(w, 5*time.Minute, holder)
	w.Run(3*grace, Release)
	w.WantHeld(members, saved)
}

// The voter never saw the proof. Its disk will not read the proposal for some minutes, and then does again.
func TestAFormerMemberOffersBytesThatItSetAsideWithAVote(t *testing.T) {
	w, old := newLeaversWorld(t)
	voter, saved := old[0], w.Commit("atlas", 1, 50_000)
	Vote(saved, voter)
	voter.Disk.FailReads(func(_ string, _ int64, n int) error {
		if n > 1 && n < len(saved.Bytes) {
			return syscall.EIO
		}
		return nil
	})
	_, _ = voter.Store.Proposal(saved.Ref())
	Upkeep(w, 5*time.Minute, voter)
	voter.Disk.FailReads(nil)
	members := w.Rotate()
	for _, p := range members {
		p.Give(WithoutBytes(saved)...)
	}
	voter.ReleaseAmidUpkeep(time.Hour)
	w.WantHeld(members, saved)
}

// The voter's wait is long over when five liars first admit to the proof, and give receipts.
// Another of its votes came to nothing. That stays aside, and holds nothing up.
func TestBytesThatWereSetAsideWithAVoteGetAWholeWait(t *testing.T) {
	w, old := newLeaversWorld(t)
	voter, saved, failed := old[0], w.Commit("atlas", 1, 50_000), w.Commit("letter", 1, 50_000)
	SetVoteAside(voter, saved)
	SetVoteAside(voter, failed)
	members, grace := w.Rotate(), w.Genesis.Timing.Release.Std()
	liars, honest := members[:5], members[5:]
	w.Run(5*grace, Release)
	for _, p := range liars {
		p.Give(saved)
	}
	awayAtFirst(w, honest)
	w.WantHeld(honest, saved)
	w.Run(grace, Release)
	voter.WantProofs(0)
	if !Must(voter.Store.HasBytesAside(failed.Ref())) {
		t.Error("it has dropped bytes that it had set aside")
	}
}
