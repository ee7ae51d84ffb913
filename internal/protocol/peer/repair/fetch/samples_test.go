package fetch_test

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/piece"
	. "lanternpost.org/lanternpost/internal/protocol/peer/repair/repairtest"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/scrub"
	"lanternpost.org/lanternpost/internal/wire/findings"
)

func TestAMemberVouchesOnlyForBytesThatItHasJustHashed(t *testing.T) {
	w, peers := NewWorld(t)
	saved := w.Commit("atlas", 1, 100_000, peers[0], peers[1])
	peers[1].Disk.Corrupt(saved.Bytes[90_000:90_100]) // far from the leaf that is asked for
	wrong := append([]byte{}, saved.Bytes...)
	wrong[90_000]++
	peers[2].Give(Revision{Proof: saved.Proof, Bytes: wrong}) // so that the store's own checksum holds

	if !piece.SampleMatches(peers[0].Sample(saved), &saved.Proof.Proposal, 3) {
		t.Error("the sample of a sound copy does not match")
	}
	for range 2 {
		if got := peers[1].Sample(saved); len(got.Bytes) > 0 || got.Fetching {
			t.Errorf("a rotten copy gives %d bytes, and fetching is %v", len(got.Bytes), got.Fetching)
		}
	}
	if got := peers[2].Sample(saved); len(got.Bytes) > 0 {
		t.Error("a wrong copy gives a sample")
	}
	if list := Found(findings.Corruption, peers[1]); len(list) != 1 {
		t.Errorf("it reports %v", list)
	}
	w.Run(30 * time.Second)
	for _, p := range peers {
		if !piece.SampleMatches(p.Sample(saved), &saved.Proof.Proposal, 3) {
			t.Error("a copy has not been repaired")
		}
	}
}

func TestAMemberSaysThatItIsFetchingUntilItGivesUp(t *testing.T) {
	w, old := NewWorld(t)
	saved := w.Commit("atlas", 1, 100, old[0])
	old[0].Dead = true
	peers := w.Rotate()
	peers[0].Give(WithoutBytes(saved)...)
	if w.Run(5 * time.Second); !peers[0].Sample(saved).Fetching {
		t.Error("it has given up at once")
	}
	if w.Run(2 * time.Minute); peers[0].Sample(saved).Fetching {
		t.Error("it never gives up")
	}
}

func TestTheAgeOfTheLastWholeScrubSurvivesARestart(t *testing.T) {
	w, peers := NewWorld(t)
	p := peers[0]
	w.Fill("block", scrub.ScrubRevisions*scrub.ScrubPages+1, 1, p)
	age := func() time.Duration { return time.Duration(Must(p.Status()).ScrubSeconds) * time.Second }
	Must(p.Scrub(nil))
	if age() != 0 {
		t.Fatalf("half a scrub counts as one of %v ago", age())
	}
	w.Clock = w.Clock.Add(time.Hour)
	Must(p.Scrub(nil))
	Must(0, p.Store.Sync())
	w.Clock = w.Clock.Add(time.Hour)
	for range 2 { // it is counted from the beginning, when the first revisions were read
		if got := age(); got < 2*time.Hour || got > 2*time.Hour+time.Minute {
			t.Fatalf("the last scrub began %v ago", got)
		}
		p.Restart()
	}
}

func TestAMemberWithNoCopyNamesThoseWhoHaveLeftUntilTheyAreWrittenOff(t *testing.T) {
	w, old := NewWorld(t)
	saved := w.Commit("atlas", 1, 5000, old...)
	old[6].Dead = true
	peers := w.Rotate(old[:6:6]...)
	p := peers[0]
	Must(p.Expire(p.Link()))
	w.Rotate(peers...) // so that it has left before the last term
	p.Disk.Corrupt(saved.Bytes)
	if got := p.Sample(saved).Former; len(got) != 1 || got[0].ID != old[6].ID {
		t.Errorf("it names %v", got)
	}
	if w.Clock = w.Clock.Add(w.Genesis.Timing.WriteOff.Std() + time.Minute); len(p.Sample(saved).Former) > 0 {
		t.Error("it names them for ever")
	}
}

func TestAMemberThatIsStillFetchingNamesThoseWhoHaveLeft(t *testing.T) {
	w, old := NewWorld(t)
	saved := w.Commit("atlas", 1, 100, old[0])
	old[0].Dead = true
	peers := w.Rotate()
	peers[0].Give(WithoutBytes(saved)...)
	w.Run(5 * time.Second)
	if got := peers[0].Sample(saved); !got.Fetching || len(got.Former) != len(old) {
		t.Errorf("fetching is %v, and it names %d of %d", got.Fetching, len(got.Former), len(old))
	}
}

// Slow lines can take longer than the write-off time to move a seat. A restart leaves only those whom a handover has met.
func TestAMemberNamesThoseWhoHaveLeftForAsLongAsItIsFetching(t *testing.T) {
	w, old := NewWorld(t)
	saved := w.Commit("atlas", 1, 100, old[0])
	old[0].Dead = true
	peers := w.Rotate()
	p := peers[0]
	p.Give(WithoutBytes(saved)...)
	Must(0, p.PullFrom([]*Peer{old[1], peers[1]}))
	Must(p.Expire(p.Link()))
	w.Run(5 * time.Second)
	w.Rotate(peers...)
	w.Clock = w.Clock.Add(w.Genesis.Timing.WriteOff.Std() + time.Minute)
	if got := p.Sample(saved); !got.Fetching || len(got.Former) != len(old) {
		t.Errorf("after the write-off time, fetching is %v, and it names %d of %d", got.Fetching, len(got.Former), len(old))
	}
	p.Restart()
	if got := p.Sample(saved); !got.Fetching || len(got.Former) != 1 || got.Former[0].ID != old[1].ID {
		t.Errorf("after a restart, fetching is %v, and it names %v", got.Fetching, got.Former)
	}
	if w.Run(2 * time.Minute); len(p.Sample(saved).Former) > 0 {
		t.Error("it names them though it has given up")
	}
}
