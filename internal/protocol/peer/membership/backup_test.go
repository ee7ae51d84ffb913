package membership

import (
	"errors"
	"fmt"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/steward/stewardship"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// A virtual machine goes back to a snapshot, memory and all, so the peer does not start again.
// Every steward then tells it, in every heartbeat, that its store had got further.
func TestARunningPeerWhoseStoreHasGoneBackStopsVoting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t)
		lease := func(reached uint64) *wire.Lease {
			return &wire.Lease{Peer: enrolledWith(s.opened.Store), Reached: reached, Seats: []wire.SeatLease{{Term: s.route.Charter.Term, Leased: true}}}
		}
		before := lease(s.opened.Mark)
		if s.say(time.Minute, before, before, before, before); !s.isOpen() {
			t.Fatal("the term did not open")
		}
		after := lease(s.mark().Mark + 1<<30)
		if s.say(time.Minute, after, after, after, after); s.isOpen() || s.Member.Store.ID() == s.opened.Store {
			t.Errorf("it has forgotten a gigabyte; that its term is open is %v, and that it has a new id is %v", s.isOpen(), s.Member.Store.ID() != s.opened.Store)
		}
	})
}

// The stewards hear the peer for a minute before any of their replies gets through.
func TestAStoreKeepsItsIDOnlyIfSomeStewardKnowsHowFarItHadGot(t *testing.T) {
	for name, c := range map[string]struct {
		enrolled, remembering int // of four stewards
		keeps                 bool
	}{
		"all have lost their marks":                {4, 0, false},
		"one has its mark, under its signature":    {4, 1, true},
		"it has yet to join":                       {0, 0, true},
		"it has yet to join, whatever a liar says": {1, 0, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newStage(t)
			s.say(time.Minute)
			var leases []*wire.Lease
			for seat := range 4 {
				lease, marks := new(wire.Lease), stewardship.LoadMarks(nil)
				if seat < c.remembering {
					marks.NoteSigned(s.Identity.Key(), s.started, s.Identity.Sign(s.started.Digest()))
				}
				for _, told := range s.marks {
					if seat < c.enrolled {
						lease.Peer = enrolledWith(s.started.Store)
						lease.Reached, lease.ReachedBy = marks.NoteSigned(s.Identity.Key(), wire.StoreMark{Store: s.started.Store, Mark: told}, proof.Signature{})
					}
				}
				leases = append(leases, lease)
			}
			if c.remembering > 0 {
				leases[3] = nil // so that the quorum includes it
			}
			if s.say(time.Minute, leases...); !s.StoreChecked() || (s.Member.Store.ID() == s.started.Store) != c.keeps {
				t.Errorf("%s: checked is %v, and that it keeps its id is %v", name, s.StoreChecked(), s.Member.Store.ID() == s.started.Store)
			}
		})
	}
}

// A backup that is caught on a full disk cannot save its new id, and has the old one back after a crash.
// The stewards must then still know how far that store had got.
func TestABackupOnAFullDiskDoesNotPassForACrashAtItsSecondStart(t *testing.T) {
	disk := storetest.NewDisk(proof.StoreID{1})
	original := disk.Open()
	backup := disk.Snapshot()
	if err := errors.Join(original.SetNote("since", make([]byte, 100)), original.Sync()); err != nil {
		t.Fatal(err)
	}
	marks, enrolled := stewardship.LoadMarks(nil), original.ID()
	marks.Note(proof.Key{}, markOf(original))
	backup.SetCapacity(0)

	// The stewards answer, but the enrolment of a new id does not get into a block before the crash.
	live := func() (passed bool) {
		synctest.Test(t, func(t *testing.T) {
			backup.Crash()
			s := newStageOn(t, backup.Open())
			for range 3 {
				lease := &wire.Lease{Peer: enrolledWith(enrolled), Reached: marks.Note(proof.Key{}, s.mark())}
				s.say(time.Minute, lease, lease, lease, lease)
			}
			passed = s.StoreChecked() && s.Member.Store.ID() == enrolled
		})
		return passed
	}
	if live() {
		t.Fatal("the backup was not caught at its first start")
	}
	if live() {
		t.Error("at its second start the backup has its old id, and may hand over terms that it has forgotten")
	}
}

// One steward lies that it has heard no more, one has missed the last heartbeats, and one is slow.
func TestOneStewardThatShowsThePeersOwnSignatureGivesABackupAway(t *testing.T) {
	for _, genuine := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			s := newStage(t)
			later, marks := wire.StoreMark{Store: s.opened.Store, Mark: s.opened.Mark + 1<<30}, stewardship.LoadMarks(nil)
			signer := s.Identity
			if !genuine {
				signer = proof.NewSecret()
			}
			marks.NoteSigned(s.Identity.Key(), later, new(trail).sign(signer, later))
			stale := &wire.Lease{Peer: enrolledWith(s.opened.Store), Reached: s.opened.Mark}
			ahead := &wire.Lease{Peer: stale.Peer}
			ahead.Reached, ahead.ReachedBy = marks.NoteSigned(s.Identity.Key(), s.opened, proof.Signature{})
			if s.say(time.Minute, stale, stale, ahead); !s.StoreChecked() || (s.Member.Store.ID() != s.opened.Store) != genuine {
				t.Errorf("that the signature is genuine is %v, and that the store has a new id is not", genuine)
			}
		})
	}
}

// A store from a backup has run unchecked, and has written more than it had forgotten. At its next start a read fails.
func TestAFailedReadDoesNotHideThatAStoreIsFromABackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := storetest.NewDisk(proof.StoreID{1})
		first := disk.Open()
		opened, _ := openedAt(first, markOf(first))
		if err := errors.Join(first.SetNote("since", make([]byte, 1000)), first.Close()); err != nil {
			t.Fatal(err)
		}
		second, failures := disk.Open(), 2 // the store tries twice
		disk.FailIndexReads(func() error {
			if failures--; failures >= 0 {
				return syscall.EIO
			}
			return nil
		})
		s := newStageOn(t, second)
		lease := &wire.Lease{Peer: enrolledWith(opened.Store), Reached: opened.Mark + 500}
		if s.say(time.Minute, lease, lease, lease, lease); !s.StoreChecked() || second.ID() == opened.Store {
			t.Errorf("checked is %v, and disowned %v", s.StoreChecked(), second.ID() != opened.Store)
		}
	})
}

// The note of where a store was opened must not stay behind, or its next start would pass for one from a backup.
func TestAStoreIsNotCheckedWhileItsNoteCannotBeRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := storetest.NewDisk(proof.StoreID{1})
		first := disk.Open()
		opened, _ := openedAt(first, markOf(first))
		if err := first.Close(); err != nil {
			t.Fatal(err)
		}
		s := newStageOn(t, disk.Open())
		disk.FailIndexReads(func() error { return syscall.EIO })
		lease := &wire.Lease{Peer: enrolledWith(opened.Store), Reached: opened.Mark}
		s.say(time.Minute, lease, lease, lease, lease)
		disk.FailIndexReads(nil)
		s.say(time.Minute, lease, lease, lease, lease)
		if _, err := s.Member.Store.Note(uncheckedNote); err == nil || !s.StoreChecked() || s.Member.Store.ID() != opened.Store {
			t.Errorf("checked is %v, and disowned %v; the note: %v", s.StoreChecked(), s.Member.Store.ID() != opened.Store, err)
		}
	})
}

// A store from a backup cannot take its note at first, as on a full disk. Then it can, grows while the stewards are away, and restarts.
func TestAFailedWriteDoesNotHideThatAStoreIsFromABackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := storetest.NewDisk(proof.StoreID{1})
		first := disk.Open()
		opened := markOf(first)
		disk.FailWrites(syscall.ENOSPC)
		s := newStageOn(t, first)
		disk.FailWrites(nil)
		s.say(time.Minute, nil, nil, nil, nil)
		if err := errors.Join(first.SetNote("since", make([]byte, 1000)), first.Close()); err != nil {
			t.Fatal(err)
		}
		second := disk.Open()
		s = newStageOn(t, second)
		lease := &wire.Lease{Peer: enrolledWith(opened.Store), Reached: opened.Mark + 500}
		if s.say(time.Minute, lease, lease, lease, lease); !s.StoreChecked() || second.ID() == opened.Store {
			t.Errorf("checked is %v, and disowned %v", s.StoreChecked(), second.ID() != opened.Store)
		}
	})
}

// The note can be neither read nor written at a start. The fault passes, and the store grows and restarts before any heartbeat.
func TestAStoreFromABackupDoesNotGrowWithoutItsNote(t *testing.T) {
	for name, fail := range map[string]func(*storetest.Disk){
		"write": func(d *storetest.Disk) { d.FailWrites(syscall.ENOSPC) },
		"read":  func(d *storetest.Disk) { d.FailIndexReads(func() error { return syscall.EIO }) },
	} {
		for _, forgotten := range []uint64{0, 500} {
			t.Run(fmt.Sprint(name, forgotten), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					disk := storetest.NewDisk(proof.StoreID{1})
					if err := disk.Open().Close(); err != nil {
						t.Fatal(err)
					}
					first := disk.Open()
					opened := markOf(first)
					fail(disk)
					openedAt(first, opened)
					disk.FailWrites(nil)
					disk.FailIndexReads(nil)
					if err := errors.Join(first.SetNote("since", make([]byte, 1000)), first.Close()); err != nil {
						t.Fatal(err)
					}
					second := disk.Open()
					s, lease := newStageOn(t, second), &wire.Lease{Peer: enrolledWith(opened.Store), Reached: opened.Mark + forgotten}
					if s.say(time.Minute, lease, lease, lease, lease); !s.StoreChecked() || (second.ID() != opened.Store) != (forgotten > 0) {
						t.Errorf("after a failed %s, with %d bytes forgotten, checked is %v, and disowned %v", name, forgotten, s.StoreChecked(), second.ID() != opened.Store)
					}
				})
			})
		}
	}
}

// A note that came after the stewards' judgement would make the next start look like one from a backup.
func TestANoteThatCouldNotBeWrittenIsNotWrittenOnceTheStoreIsChecked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := storetest.NewDisk(proof.StoreID{1})
		st := disk.Open()
		opened := markOf(st)
		disk.FailWrites(syscall.ENOSPC)
		s, lease := newStageOn(t, st), &wire.Lease{Peer: enrolledWith(opened.Store), Reached: opened.Mark}
		s.say(time.Minute, lease, lease, lease, lease)
		disk.FailWrites(nil)
		if err := st.SetNote("since", []byte{1}); err != nil {
			t.Fatal(err)
		}
		if _, err := st.Note(uncheckedNote); err == nil || !s.StoreChecked() {
			t.Errorf("checked is %v; the note: %v", s.StoreChecked(), err)
		}
	})
}
