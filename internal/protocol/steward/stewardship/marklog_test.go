package stewardship

import (
	"errors"
	"slices"
	"testing"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

func TestALeaseIsReleasedOnlyByASaveThatHasItsMark(t *testing.T) {
	m, peer := LoadMarks(nil), proof.Key{1}
	var released []bool
	hold := func(mark uint64, wantSaved bool) {
		t.Helper()
		m.Note(peer, wire.StoreMark{Mark: mark})
		if saved, held := m.Hold(peer, func(saved bool) { released = append(released, saved) }); saved != wantSaved || held == wantSaved {
			t.Fatalf("the mark %d is saved: %v, and its lease is held: %v", mark, saved, held)
		}
	}
	save := func(meanwhile func(), err error, want ...bool) (record []byte) {
		t.Helper()
		released = nil
		_ = m.Save(func(r []byte) error {
			if meanwhile(); len(released) > 0 {
				t.Fatal("a lease is released before the sync")
			}
			record = r
			return err
		})
		if !slices.Equal(released, want) {
			t.Fatalf("the save has released %v, and not %v", released, want)
		}
		return record
	}
	hold(1, false)
	save(func() { hold(1, false); hold(2, false) }, nil, true, true)
	save(func() {}, errors.New("the disk fails"), false)
	hold(2, false)
	again := LoadMarks(nil)
	if again.Replay(save(func() {}, nil, true)); again.Note(peer, wire.StoreMark{}) != 2 {
		t.Error("the save after a failure lacks the mark")
	}
	hold(2, true)
}

func TestOnlySoManyLeasesWaitForADiskThatHangs(t *testing.T) {
	m := LoadMarks(nil)
	holds := func(peer proof.Key, times int) (held int) {
		m.Note(peer, wire.StoreMark{Mark: 1})
		for range times {
			if saved, ok := m.Hold(peer, func(bool) {}); saved {
				t.Fatal("a mark counts as saved")
			} else if ok {
				held++
			}
		}
		return held
	}
	held := holds(proof.Key{1}, 100)
	if held != maxHeldForPeer {
		t.Errorf("%d of one peer's wait", held)
	}
	for i := range maxHeld {
		held += holds(proof.Key{2, byte(i), byte(i >> 8)}, 1)
	}
	if held != maxHeld {
		t.Errorf("%d wait in all", held)
	}
	_ = m.Save(func([]byte) error { return nil })
	if holds(proof.Key{0xff}, 1) != 1 {
		t.Error("the save has made no room")
	}
	if m.Close(); holds(proof.Key{0xfe}, 1) != 0 {
		t.Error("one waits for a save that may never come")
	}
}
