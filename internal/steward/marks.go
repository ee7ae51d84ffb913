package steward

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/internal/protocol/stewardship"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

func marksPath(dir string) string { return filepath.Join(dir, "marks") }

func checkMarks(dir string) error {
	file, _ := os.ReadFile(marksPath(dir))
	if err := stewardship.CheckMarks(file); err != nil {
		return fmt.Errorf("%s: %w", marksPath(dir), err)
	}
	return nil
}

func loadMarks(dir string) *stewardship.Marks {
	file, _ := os.ReadFile(marksPath(dir))
	return stewardship.LoadMarks(file)
}

func saveMarks(dir string, m *stewardship.Marks) error {
	return m.Save(func(file []byte) error { return durable.WriteFile(marksPath(dir), file, 0o600) })
}

// keepMarks saves the marks once in a lease, and when the steward stops.
func (s *steward) keepMarks() {
	for running := true; running; {
		running = s.sleep(s.timing.Lease.Std())
		s.saveMarks()
	}
}

func (s *steward) saveMarks() {
	if err := saveMarks(s.Dir, s.peerServer.Marks); err != nil {
		s.Log.Warn("the peers' marks are not saved", "err", err)
	}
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
// It goes on asking each of the rest until that has answered in full or has retired, or ctx is done.
func (s *steward) recallMarks(ctx context.Context) error {
	successions, serving := len(s.verifier.Successions()), s.verifier.Council()
	if serving.Seat(s.identity.Key()) < 0 {
		return nil // no peer counts its word
	}
	heartbeat, recall := s.timing.Heartbeat.Std(), s.peerServer.NewRecall()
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
			if int(tried.Load()) == len(serving) || time.Since(quorumAt) >= heartbeat/4 {
				s.saveMarks()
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
