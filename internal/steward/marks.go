package steward

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/steward/ledger"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// slowSaveLeases is how many leases a save may take before it counts as failed. A disk that is only busy takes far less.
const slowSaveLeases = 4

// markKeeping says whether the marks are reaching the disk. While they are not, the steward says that it
// is stalled, and answers heartbeats at once and without a lease.
type markKeeping struct {
	files markFiles                 // guarded by mu
	wake  chan struct{}             // says that a mark may have changed
	mu    sync.Mutex                // held during a save
	until atomic.Pointer[time.Time] // when leases must stop; nil if the last save succeeded and none is under way
}

func (k *markKeeping) hasFailed() bool {
	until := k.until.Load()
	return until != nil && !time.Now().Before(*until)
}

// failedFor returns how long the steward has granted no lease.
func (k *markKeeping) failedFor() time.Duration {
	if until := k.until.Load(); until != nil {
		return max(time.Since(*until), 0)
	}
	return 0
}

// attempt calls save, which has failed if it returns an error or takes longer than limit.
func (k *markKeeping) attempt(limit time.Duration, save func() error) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.until.CompareAndSwap(nil, new(time.Now().Add(limit)))
	if err := save(); err != nil {
		if !k.hasFailed() {
			k.until.Store(new(time.Now()))
		}
		return err
	}
	k.until.Store(nil)
	return nil
}

// syncsPerHeartbeat bounds how often the marks are synced: every 10 ms with the public timings. A lease is that much later at most.
const syncsPerHeartbeat = 500

// keepMarks saves the marks as they change, and when the steward stops.
func (s *steward) keepMarks() {
	heartbeat, marks := s.timing.Heartbeat.Std(), s.peerServer.Marks
	for running := true; running; {
		if s.saveMarks() != nil {
			running = s.sleep(heartbeat / 4)
			continue
		}
		for running = s.sleep(heartbeat / syncsPerHeartbeat); running && !marks.Unsaved(); {
			running = s.await(s.markKeeping.wake, heartbeat) // a recall does not wake it
		}
	}
	marks.Close()
	_ = s.saveMarks()
}

func (s *steward) saveMarks() error {
	k := &s.markKeeping
	hadFailed := k.hasFailed()
	err := k.attempt(slowSaveLeases*s.timing.Lease.Std(), func() error { return k.files.save(s.peerServer.Marks) })
	if err != nil && !hadFailed {
		s.Log.Warn("the peers' marks are not saved, so this steward grants no lease", "err", err)
	} else if err == nil && hadFailed {
		s.Log.Info("the peers' marks are saved again")
	}
	return err
}

// afterMark returns a reply to a peer's heartbeat, unless it grants a lease and the peer's mark
// is not durable yet. Then it returns nil, and later gets the reply, without its leases if the save fails.
func (s *steward) afterMark(peer proof.Key, lease *wire.Lease, later func(wire.Message)) wire.Message {
	defer func() {
		select {
		case s.markKeeping.wake <- struct{}{}:
		default:
		}
	}()
	if !slices.ContainsFunc(lease.Seats, func(seat wire.SeatLease) bool { return seat.Leased }) {
		return lease
	}
	final := func(saved bool) *wire.Lease {
		for i := range lease.Seats {
			lease.Seats[i].Leased = lease.Seats[i].Leased && saved
		}
		return lease
	}
	saved, held := s.peerServer.Marks.Hold(peer, func(saved bool) { later(final(saved)) })
	if held {
		return nil
	}
	return final(saved)
}

func (s *steward) listMarks(from proof.Key, m *wire.ListMarks) (*wire.Marks, error) {
	if s.verifier.Council().Seat(from) < 0 {
		return nil, fmt.Errorf("%w: only serving stewards may ask this", wire.ErrForbidden)
	}
	if !s.markListers.Take(time.Now(), from) {
		return nil, errTooOften
	}
	return s.peerServer.Marks.List(m), nil
}

var errNoMarks = errors.New("too few stewards have passed on the peers' marks")

// recallMarks returns once this steward has the marks of a quorum, itself included, and has waited a moment for the rest.
// Until then it must not tell a peer that it has heard of nothing later: it may be new, or restored, or have been away.
// One that has none of its own gives all the rest a whole try, since the quickest may have none either, and a peer whose mark nobody knows gives up its store's id.
// It goes on asking each of the rest until that has answered in full or has retired, or ctx is done.
func (s *steward) recallMarks(ctx context.Context) error {
	successions, serving := len(s.verifier.Successions()), s.verifier.Council()
	if serving.Seat(s.identity.Key()) < 0 {
		return nil // no peer counts its word
	}
	heartbeat, recall := s.timing.Heartbeat.Std(), s.peerServer.NewRecall()
	patient := s.peerServer.Marks.IsEmpty() && len(ledger.Query(s.read, (*ledger.State).Witnesses)) > 0
	var tried, answered atomic.Int64
	var news signal
	hasQuorum := func() bool { return int(answered.Load()) >= serving.Quorum() }
	ask := func(id proof.Key) (done bool) {
		now := s.verifier.Council() // it may have moved
		seat := now.Seat(id)
		if seat < 0 {
			return true
		}
		if done = id == s.identity.Key() || recall.From(rpc.NewLink(ctx, s.caller), now[seat].Contact) == nil; done {
			answered.Add(1)
		}
		return done
	}
	for _, fellow := range serving {
		s.recalls.Go(func() {
			defer news.raise()
			done := ask(fellow.ID)
			tried.Add(1)
			news.raise()
			for wait := heartbeat / 16; !done && s.await(ctx.Done(), wait) && ctx.Err() == nil; done = ask(fellow.ID) {
				if wait = min(2*wait, s.timing.Lease.Std()); !hasQuorum() { // a liar can make each try costly
					wait = min(wait, heartbeat/4)
				}
			}
		})
	}
	var quorumAt time.Time
	for began, warned := time.Now(), false; ctx.Err() == nil && len(s.verifier.Successions()) == successions; {
		next := news.next()
		if hasQuorum() {
			quorumAt = cmp.Or(quorumAt, time.Now())
			if int(tried.Load()) == len(serving) || !patient && time.Since(quorumAt) >= heartbeat/4 {
				_ = s.saveMarks()
				return nil
			}
		} else if !warned && time.Since(began) > 2*s.timing.Lease.Std() {
			warned = true
			s.Log.Warn("this steward cannot catch up until more of the others have passed on the peers' marks; check that it can reach them")
		}
		s.await(next, heartbeat/4)
	}
	return errNoMarks
}
