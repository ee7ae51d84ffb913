package membership

import (
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/directory"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

func (s *stage) locked(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

func (s *stage) seated() *wire.Lease {
	return &wire.Lease{Peer: enrolledWith(s.Member.Store.ID()), Reached: s.started.Mark, Seats: []wire.SeatLease{{Term: s.route.Charter.Term, Leased: true}}}
}

func TestAFullDiskHoldsUpNoTermAndGetsTheRouteOnceItHasRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t)
		yes, beat := s.seated(), s.genesis.Timing.Heartbeat.Std()
		yes.Seats[0].Addrs = s.route.Addrs.Digest()
		s.locked(func() { s.writeFile = func() error { return syscall.ENOSPC } })
		if s.say(2*beatsPerSave*beat, yes, yes, yes, yes); !s.isOpen() {
			t.Fatal("the term did not open")
		}
		s.locked(func() { s.writeFile = nil })
		s.say(10*beatsPerSave*beat, yes, yes, yes, yes)
		s.locked(func() {
			if len(s.saved) != 1 || s.saves != 1 {
				t.Errorf("%d routes are saved, in %d writes", len(s.saved), s.saves)
			}
		})
	})
}

// A charter may come from a new member that closes the old term, and the stewards may be gone before the next heartbeat.
func TestARouteThatANeighbourBringsIsSavedToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t)
		if err := s.Member.Learn(&s.route); err != nil {
			t.Fatal(err)
		}
		s.say(beatsPerSave * s.genesis.Timing.Heartbeat.Std())
		s.locked(func() {
			if len(s.saved) != 1 {
				t.Errorf("%d routes are saved", len(s.saved))
			}
		})
	})
}

// everybodySeated is a [directory.Roll].
type everybodySeated struct{}

func (everybodySeated) Contact(id proof.Key) proof.Contact { return proof.Contact{ID: id} }
func (everybodySeated) Seated(proof.Key) bool              { return true }

// Without a directory, a peer can show readers the way to its own cohorts only.
func TestAPeersFirstDirectoryIsSavedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t)
		editor := directory.NewEditor(new(directory.Table))
		editor.Publish([]*proof.Charter{&s.route.Charter.Charter}, everybodySeated{})
		edition := editor.Table().Edition()
		anchor := s.net.Epoch(edition.Hash())[0]
		s.locked(func() {
			s.directory = func(m *wire.FetchDirectory) *wire.Directory {
				reply, _ := editor.Table().Answer(m, func() (proof.Anchor, error) { return anchor, nil })
				return reply
			}
		})
		yes := s.seated()
		yes.Directory = edition.Term
		for i := 0; i < 1000 && s.Directory.Table().Edition() != edition; i++ {
			s.say(replyTime, yes, yes, yes, yes)
		}
		restarted := directory.NewReplica(s.net.Verifier())
		s.locked(func() {
			if s.savedDirectory != nil {
				restarted.Restore(s.savedDirectory)
			}
		})
		if got := restarted.Table().Edition(); got != edition {
			t.Errorf("a restart finds the edition %+v, want %+v", got, edition)
		}
	})
}

// Among 40,000 peers the directory has 4 MB, and a peer takes over four times an hour.
func TestANewRouteIsSavedWithoutADirectoryThatIsNotDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t)
		synctest.Wait()
		s.saver.mu.Lock()
		s.saver.due, s.saver.onDisk.writes = time.Hour, s.Directory.Writes()+1
		s.saver.mu.Unlock()
		if err := s.Member.Learn(&s.route); err != nil {
			t.Fatal(err)
		}
		for _, stopping := range []bool{false, true} {
			s.save(stopping)
			s.locked(func() {
				if len(s.saved) != 1 || s.savedDirectory != nil != stopping {
					t.Errorf("stopping %v: %d routes are saved, and the directory: %v", stopping, len(s.saved), s.savedDirectory != nil)
				}
			})
		}
	})
}

// This runs on the real clock, since a goroutine that waits for a lock would stop synctest's.
func TestHeartbeatsGoOnAndTheTermWaitsWhileItsRouteIsBeingSaved(t *testing.T) {
	t.Parallel()
	s := newStage(t)
	yes, saving, resume := s.seated(), make(chan struct{}), make(chan struct{})
	begin, finish := sync.OnceFunc(func() { close(saving) }), sync.OnceFunc(func() { close(resume) })
	defer finish()
	s.locked(func() {
		s.leases = [4]*wire.Lease{yes, yes, yes, yes}
		s.writeFile = func() error {
			begin()
			<-resume
			return nil
		}
	})
	await := func(what string, done func() bool) {
		for began := time.Now(); !done(); time.Sleep(10 * time.Millisecond) {
			if s.Nudge(); time.Since(began) > 20*time.Second {
				t.Fatal(what)
			}
		}
	}
	beats := func() (n int) {
		s.locked(func() { n = len(s.marks) / len(s.leases) })
		return n
	}
	await("the route was not learned", func() bool { return len(s.Member.Routes()) > 0 })
	<-saving
	before := beats()
	if await("heartbeats wait for the disk", func() bool { return beats() > before+2 }); s.isOpen() {
		t.Error("the term is open, and its route is not saved")
	}
	finish()
	await("the term did not open", s.isOpen)
}
