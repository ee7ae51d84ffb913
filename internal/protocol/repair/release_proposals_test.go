package repair

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

func TestStrayProposalsWaitForTheGraceAndAnOpenTerm(t *testing.T) {
	w, old := newLeaversWorld(t)
	must(0, old[0].store.AddPending(w.cohort.Propose("atlas", 1, []byte("draft")), []byte("draft")))
	peers := w.rotate()
	pending := func() bool { return old[0].store.Usage().Pendings > 0 }
	if w.run(20*time.Second, release); !pending() {
		t.Fatal("dropped within the grace")
	}
	for _, p := range peers[:3] {
		p.closed = true
	}
	if w.run(time.Minute, release); !pending() {
		t.Fatal("dropped with four members open")
	}
	peers[0].closed = false
	w.route.Charter.Gap = proof.Gap{From: 1, To: 2}
	if w.run(time.Minute, release); !pending() {
		t.Fatal("dropped though an incomplete term may come back for it")
	}
	w.route.Charter.Gap = proof.Gap{}
	if w.run(10*time.Second, release); pending() {
		t.Fatal("never dropped")
	}
}

// The voter never saw the proof, and slept through the handover. The members have the proof, and report its bytes lost.
func TestAFormerMemberDoesNotDeleteTheLastBytesOfAProvenRevision(t *testing.T) {
	w, old := newLeaversWorld(t)
	voter, saved := old[0], w.commit("atlas", 1, 100)
	must(0, voter.store.AddPending(&saved.proof.Proposal, saved.bytes))
	for _, p := range old[1:] {
		p.dead = true
	}
	members := w.rotate()
	for _, p := range members {
		p.give(withoutBytes(saved)...)
	}
	w.run(3*w.Genesis.Timing.Release.Std(), fetchBytes, release)
	_, err := voter.store.Bytes(saved.ref())
	if err != nil && members[0].holds(saved) == 0 {
		t.Errorf("the last bytes were deleted (%v) while every member was looking for them", err)
	}
}

func TestAStrayProposalGoesOnlyOnTheWordOfAThresholdThatHasNoProof(t *testing.T) {
	for claimants, kept := range map[int]bool{2: false, 3: true} {
		w, old := newLeaversWorld(t)
		must(0, old[0].store.AddPending(w.cohort.Propose("atlas", 1, []byte("draft")), []byte("draft")))
		for _, p := range w.rotate()[:claimants] {
			p.lie = func(request wire.Message) wire.Message { // it claims the proof, and does not send it
				if m, ok := request.(*wire.Survey); ok {
					return &wire.Surveyed{Standing: wire.Standing{Term: 2, Open: true}, Custody: slices.Repeat([]wire.Custody{wire.Has}, len(m.Holdings))}
				}
				return nil
			}
		}
		if w.run(3*w.Genesis.Timing.Release.Std(), release); (old[0].store.Usage().Pendings > 0) != kept {
			t.Errorf("with %d members that claim its proof, that the proposal is kept is %v", claimants, !kept)
		}
	}
}

func TestAFormerMemberHandsOverEveryRevisionOfABlockThatItOnlyVotedFor(t *testing.T) {
	w, old := newLeaversWorld(t)
	voter, saved := old[0], []revision{w.commit("atlas", 1, 100), w.commit("atlas", 2, 100)}
	for _, r := range saved {
		must(0, voter.store.AddPending(&r.proof.Proposal, r.bytes))
	}
	members := w.rotate()
	for _, p := range members {
		p.give(withoutBytes(saved...)...)
	}
	voter.step(release)
	for range 13 { // in which the store drops what is superseded
		w.now = w.now.Add(time.Minute)
		must(0, voter.store.Maintain(w.now))
	}
	w.run(3*w.Genesis.Timing.Release.Std(), fetchBytes, release)
	w.wantHeld(members, saved...)
}

// Five liars deny the proof, and the two honest members that have it are restarting when the grace ends.
func TestAFormerMemberOutwaitsSilentMembersBeforeItDropsAProposal(t *testing.T) {
	w, old := newLeaversWorld(t)
	voter, saved := old[0], w.commit("atlas", 1, 100)
	must(0, voter.store.AddPending(&saved.proof.Proposal, saved.bytes))
	honest := w.rotate()[5:]
	for _, silent := range []bool{true, false} {
		for _, p := range honest {
			p.dead = silent
			p.give(withoutBytes(saved)...)
		}
		w.run(w.Genesis.Timing.Release.Std()*3/2, release)
	}
	w.wantHeld(honest, saved)
}

// A former member has voted for a write that came to nothing, and has found its bytes damaged since.
func TestADamagedProposalThatWasNeverProvenIsReleased(t *testing.T) {
	w, old := newLeaversWorld(t)
	voter, unproven := old[0], w.commit("atlas", 1, 1000)
	must(0, voter.store.AddPending(&unproven.proof.Proposal, unproven.bytes))
	must(0, voter.store.Sync())
	voter.disk.Corrupt(unproven.bytes)
	if _, err := voter.store.Bytes(unproven.ref()); err == nil {
		t.Fatal("the bytes are not damaged")
	}
	w.rotate()
	w.run(10*w.Genesis.Timing.Release.Std(), release)
	if n := voter.store.Usage().Pendings; n > 0 {
		t.Errorf("it keeps %d proposals, so it can never leave", n)
	}
}

// One member stays silent, and the holder's disk takes no writes for a while.
func TestAProposalThatWasNeverProvenGoesAfterItsNewWait(t *testing.T) {
	w, old := newLeaversWorld(t)
	voter, saved, grace := old[0], w.commit("atlas", 1, 100), w.Genesis.Timing.Release.Std()
	must(0, voter.store.AddPending(&saved.proof.Proposal, saved.bytes))
	must(0, voter.store.AddPending(w.cohort.Propose("letter", 1, []byte("draft")), []byte("draft")))
	members := w.rotate()
	members[0].dead = true
	members[1].give(withoutBytes(saved)...)
	voter.disk.FailWrites(syscall.EROFS)
	voter.releaseAmidFailures(5*grace, func() {})
	voter.disk.FailWrites(nil)
	w.run(5*grace, release)
	w.wantHeld(members[1:], saved)
	if u := voter.store.Usage(); u.Pendings+u.Revisions > 0 {
		t.Errorf("it still holds %d proposals and %d revisions", u.Pendings, u.Revisions)
	}
}

// Five liars deny the proof of a proposal. For longer than the wait, the holder's disk has no room for the proof
// that an honest member gives it, or takes no writes at all. The holder then restarts, while the two honest members are away.
func TestARestartDoesNotCostAProposalItsNewWait(t *testing.T) {
	for name, fail := range map[string]func(*peer){
		"full": func(p *peer) {
			p.disk.SetCapacity(16 << 10)
			p.store.Full() // which measures the room
		},
		"unwritable": func(p *peer) { p.disk.FailWrites(syscall.EROFS) },
	} {
		t.Run(name, func(t *testing.T) {
			w, old := newLeaversWorld(t)
			saved := w.commit("atlas", 1, 100)
			holder, honest, grace := old[0], w.rotate()[5:], w.Genesis.Timing.Release.Std()
			vote(saved, holder)
			honest[0].give(withoutBytes(saved)...)
			away := func(away bool) { honest[0].dead, honest[1].dead = away, away }
			away(true)
			w.run(grace/2, release)
			away(false)
			fail(holder)
			if holder.releaseAmidFailures(5*grace, func() {}); holder.store.Usage().Pendings == 0 {
				t.Fatal("the proof was stored")
			}
			holder.disk.FailWrites(nil)
			holder.disk.SetCapacity(1 << 40)
			holder.restart()
			for _, absent := range []bool{true, false} {
				away(absent)
				w.run(grace*3/4, release)
			}
			w.wantHeld(honest, saved)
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
			voter, saved := old[0], w.commit("atlas", 1, 100)
			vote(saved, voter)
			later, members := w.commit("atlas", 2, 100, voter), w.rotate()
			for i, p := range members {
				p.give(append(withoutBytes(saved), later)...)
				p.dead = i == 0 || cause == "it is cut off"
			}
			voter.releaseAmidUpkeep(25 * time.Hour)
			for _, p := range members {
				p.dead = false
			}
			voter.releaseAmidUpkeep(time.Hour)
			w.wantHeld(members[1:], saved)
			if u := voter.store.Usage(); u.Pendings+u.Revisions > 0 {
				t.Errorf("it still holds %d proposals and %d revisions", u.Pendings, u.Revisions)
			}
		})
	}
}

func (p *peer) releaseAmidUpkeep(d time.Duration) {
	for end := p.now.Add(d); p.now.Before(end); upkeep(p.world, time.Minute, p) {
		p.step(release)
	}
}

// The cohort has lost the term in which a revision was saved. Its only holder has the bytes in one file, and the file with the proof is missing.
func TestAHolderThatHasMislaidTheOnlyProofDoesNotDeleteTheBytes(t *testing.T) {
	w, old := newLeaversWorld(t)
	holder, saved, grace := old[0], w.commit("atlas", 1, 70_000), w.Genesis.Timing.Release.Std()
	holder.disk.SetCapacity(2 << 20) // so that each of these blocks ends a file
	holder.start()
	vote(saved, holder)
	holder.give(saved, w.commit("letter", 1, 70_000), w.commit("deed", 1, 100))
	must(0, holder.store.Close())
	putBack := holder.disk.TakeAway(holder.disk.Files()[1])
	holder.disk.LoseIndex()
	holder.start()

	members := w.rotate()
	w.route.Charter.Gap = proof.Gap{To: w.route.Charter.Term}
	w.run(3*grace, release)
	upkeep(w, 5*time.Minute, holder)
	if u := holder.store.Usage(); u.Pendings+u.Revisions > 0 || u.Aside == 0 {
		t.Errorf("a leave would not end and name the bytes: %+v", u)
	}
	must(0, holder.store.Close())
	putBack()
	holder.start()
	upkeep(w, 5*time.Minute, holder)
	w.run(3*grace, release)
	w.wantHeld(members, saved)
}

// The voter never saw the proof. Its disk will not read the proposal for some minutes, and then does again.
func TestAFormerMemberOffersBytesThatItSetAsideWithAVote(t *testing.T) {
	w, old := newLeaversWorld(t)
	voter, saved := old[0], w.commit("atlas", 1, 50_000)
	vote(saved, voter)
	voter.disk.FailReads(func(_ string, _ int64, n int) error {
		if n > 1 && n < len(saved.bytes) {
			return syscall.EIO
		}
		return nil
	})
	_, _ = voter.store.Proposal(saved.ref())
	upkeep(w, 5*time.Minute, voter)
	voter.disk.FailReads(nil)
	members := w.rotate()
	for _, p := range members {
		p.give(withoutBytes(saved)...)
	}
	voter.releaseAmidUpkeep(time.Hour)
	w.wantHeld(members, saved)
}

// The voter's wait is long over when five liars first admit to the proof, and give receipts.
// Another of its votes came to nothing. That stays aside, and holds nothing up.
func TestBytesThatWereSetAsideWithAVoteGetAWholeWait(t *testing.T) {
	w, old := newLeaversWorld(t)
	voter, saved, failed := old[0], w.commit("atlas", 1, 50_000), w.commit("letter", 1, 50_000)
	setVoteAside(voter, saved)
	setVoteAside(voter, failed)
	members, grace := w.rotate(), w.Genesis.Timing.Release.Std()
	liars, honest := members[:5], members[5:]
	w.run(5*grace, release)
	for _, p := range liars {
		p.give(saved)
	}
	awayAtFirst(w, honest)
	w.wantHeld(honest, saved)
	w.run(grace, release)
	voter.wantProofs(0)
	if !must(voter.store.HasBytesAside(failed.ref())) {
		t.Error("it has dropped bytes that it had set aside")
	}
}

// setVoteAside has a peer vote, and its disk fail to read the proposal for some minutes.
func setVoteAside(voter *peer, r revision) {
	vote(r, voter)
	voter.disk.FailReads(func(_ string, _ int64, n int) error {
		if n > 1 && n < len(r.bytes) {
			return syscall.EIO
		}
		return nil
	})
	_, _ = voter.store.Proposal(r.ref())
	upkeep(voter.world, 5*time.Minute, voter)
	voter.disk.FailReads(nil)
}
