package repair

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/piece"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/proof"
)

func (p *peer) sample(r revision) *wire.Sample {
	return p.carry(p.Handle(proof.Key{}, &wire.AskSample{Ref: r.ref(), Leaf: 3})).(*wire.Sample)
}

func TestAMemberVouchesOnlyForBytesThatItHasJustHashed(t *testing.T) {
	w, peers := newWorld(t)
	saved := w.commit("atlas", 1, 100_000, peers[0], peers[1])
	peers[1].disk.Corrupt(saved.bytes[90_000:90_100]) // far from the leaf that is asked for
	wrong := append([]byte{}, saved.bytes...)
	wrong[90_000]++
	peers[2].give(revision{proof: saved.proof, bytes: wrong}) // so that the store's own checksum holds

	if !piece.SampleMatches(peers[0].sample(saved), &saved.proof.Proposal, 3) {
		t.Error("the sample of a sound copy does not match")
	}
	for range 2 {
		if got := peers[1].sample(saved); len(got.Bytes) > 0 || got.Fetching {
			t.Errorf("a rotten copy gives %d bytes, and fetching is %v", len(got.Bytes), got.Fetching)
		}
	}
	if got := peers[2].sample(saved); len(got.Bytes) > 0 {
		t.Error("a wrong copy gives a sample")
	}
	if list := found(findings.Corruption, peers[1]); len(list) != 1 {
		t.Errorf("it reports %v", list)
	}
	w.run(30 * time.Second)
	for _, p := range peers {
		if !piece.SampleMatches(p.sample(saved), &saved.proof.Proposal, 3) {
			t.Error("a copy has not been repaired")
		}
	}
}

func TestAMemberSaysThatItIsFetchingUntilItGivesUp(t *testing.T) {
	w, old := newWorld(t)
	saved := w.commit("atlas", 1, 100, old[0])
	old[0].dead = true
	peers := w.rotate()
	peers[0].give(withoutBytes(saved)...)
	if w.run(5 * time.Second); !peers[0].sample(saved).Fetching {
		t.Error("it has given up at once")
	}
	if w.run(2 * time.Minute); peers[0].sample(saved).Fetching {
		t.Error("it never gives up")
	}
}

func TestTheAgeOfTheLastWholeScrubSurvivesARestart(t *testing.T) {
	w, peers := newWorld(t)
	p := peers[0]
	w.fill("block", scrubRevisions*scrubPages+1, 1, p)
	age := func() time.Duration { return time.Duration(must(p.Status()).ScrubSeconds) * time.Second }
	must(p.Scrub(nil))
	if age() != 0 {
		t.Fatalf("half a scrub counts as one of %v ago", age())
	}
	w.now = w.now.Add(time.Hour)
	must(p.Scrub(nil))
	must(0, p.store.Sync())
	w.now = w.now.Add(time.Hour)
	for range 2 { // it is counted from the beginning, when the first revisions were read
		if got := age(); got < 2*time.Hour || got > 2*time.Hour+time.Minute {
			t.Fatalf("the last scrub began %v ago", got)
		}
		p.restart()
	}
}

func TestAMemberWithNoCopyNamesThoseWhoHaveLeftUntilTheyAreWrittenOff(t *testing.T) {
	w, old := newWorld(t)
	saved := w.commit("atlas", 1, 5000, old...)
	old[6].dead = true
	peers := w.rotate(old[:6:6]...)
	p := peers[0]
	must(p.Inherit(p.link()))
	w.rotate(peers...) // so that it has left before the last term
	p.disk.Corrupt(saved.bytes)
	if got := p.sample(saved).Former; len(got) != 1 || got[0].ID != old[6].id {
		t.Errorf("it names %v", got)
	}
	if w.now = w.now.Add(w.Genesis.Timing.WriteOff.Std() + time.Minute); len(p.sample(saved).Former) > 0 {
		t.Error("it names them for ever")
	}
}

func TestAMemberThatIsStillFetchingNamesThoseWhoHaveLeft(t *testing.T) {
	w, old := newWorld(t)
	saved := w.commit("atlas", 1, 100, old[0])
	old[0].dead = true
	peers := w.rotate()
	peers[0].give(withoutBytes(saved)...)
	w.run(5 * time.Second)
	if got := peers[0].sample(saved); !got.Fetching || len(got.Former) != len(old) {
		t.Errorf("fetching is %v, and it names %d of %d", got.Fetching, len(got.Former), len(old))
	}
}

// Slow lines can take longer than the write-off time to move a seat. A restart leaves only those whom a handover has met.
func TestAMemberNamesThoseWhoHaveLeftForAsLongAsItIsFetching(t *testing.T) {
	w, old := newWorld(t)
	saved := w.commit("atlas", 1, 100, old[0])
	old[0].dead = true
	peers := w.rotate()
	p := peers[0]
	p.give(withoutBytes(saved)...)
	must(0, p.pull([]*peer{old[1], peers[1]}))
	must(p.Inherit(p.link()))
	w.run(5 * time.Second)
	w.rotate(peers...)
	w.now = w.now.Add(w.Genesis.Timing.WriteOff.Std() + time.Minute)
	if got := p.sample(saved); !got.Fetching || len(got.Former) != len(old) {
		t.Errorf("after the write-off time, fetching is %v, and it names %d of %d", got.Fetching, len(got.Former), len(old))
	}
	p.restart()
	if got := p.sample(saved); !got.Fetching || len(got.Former) != 1 || got.Former[0].ID != old[1].id {
		t.Errorf("after a restart, fetching is %v, and it names %v", got.Fetching, got.Former)
	}
	if w.run(2 * time.Minute); len(p.sample(saved).Former) > 0 {
		t.Error("it names them though it has given up")
	}
}
