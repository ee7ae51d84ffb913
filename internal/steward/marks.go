package steward

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/internal/protocol/stewardship"
	"lanternpost.org/lanternpost/internal/steward/comet"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

func marksPath(dir string) string { return filepath.Join(dir, "marks") }

// The spare file holds room for the marks, and is never read. The former file exists only while the two change places.
func spareMarksPath(dir string) string  { return marksPath(dir) + ".spare" }
func formerMarksPath(dir string) string { return marksPath(dir) + ".former" }

func checkMarks(dir string) error {
	file, _ := os.ReadFile(marksPath(dir))
	if err := stewardship.CheckMarks(file); err != nil {
		return fmt.Errorf("%s: %w", marksPath(dir), err)
	}
	return nil
}

func loadMarks(dir string) *stewardship.Marks {
	file, err := os.ReadFile(marksPath(dir))
	if errors.Is(err, fs.ErrNotExist) {
		file, _ = os.ReadFile(formerMarksPath(dir))
	}
	return stewardship.LoadMarks(file)
}

func saveMarks(dir string, m *stewardship.Marks) error {
	defer holdRoomForMarks(dir)
	return m.Save(func(file []byte) error {
		err := durable.WriteFile(marksPath(dir), file, 0o600)
		if comet.DiskFull(err) && swapMarks(dir, file) == nil {
			return nil
		}
		return err
	})
}

// leastSpareBytes is the room that is held before there are any marks.
const leastSpareBytes = 4096

// holdRoomForMarks sees that the spare file is as large as the file of marks, whether or not those have changed.
func holdRoomForMarks(dir string) {
	size := int64(leastSpareBytes)
	if marks, err := os.Stat(marksPath(dir)); err == nil {
		size = max(size, marks.Size())
	}
	if spare, err := os.Stat(spareMarksPath(dir)); err != nil || spare.Size() < size {
		_ = writeSpareMarks(dir, make([]byte, size)) // the next save tries again
	}
}

// writeSpareMarks writes over the spare file, in the room that it has.
func writeSpareMarks(dir string, file []byte) error {
	f, err := os.OpenFile(spareMarksPath(dir), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	if _, err = f.Write(file); err == nil {
		err = f.Truncate(int64(len(file)))
	}
	return errors.Join(err, f.Sync(), f.Close())
}

// swapMarks saves the marks without a new block or inode: the spare file becomes the file of marks, and that becomes the spare.
// A crash at any point leaves the old marks or the new ones for loadMarks.
func swapMarks(dir string, file []byte) error {
	if err := writeSpareMarks(dir, file); err != nil {
		return err
	}
	current, spare, former := marksPath(dir), spareMarksPath(dir), formerMarksPath(dir)
	for _, move := range [][2]string{{current, former}, {spare, current}, {former, spare}} {
		if err := os.Rename(move[0], move[1]); err != nil && (move[0] == spare || !errors.Is(err, fs.ErrNotExist)) {
			return err
		}
	}
	return durable.SyncDir(dir)
}

// slowSaveLeases is how many leases a save may take before it counts as failed. A disk that is only busy takes far less.
const slowSaveLeases = 4

// markKeeping says whether the marks are reaching the disk. While they are not, the steward grants no lease,
// or peers would go on writing, and after its restart it could not tell them from their backups.
type markKeeping struct {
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

// keepMarks saves the marks once in a lease, and when the steward stops.
func (s *steward) keepMarks() {
	s.saveMarks() // to hold room for them
	for running := true; running; {
		running = s.sleep(s.timing.Lease.Std())
		s.saveMarks()
	}
}

func (s *steward) saveMarks() {
	save := func() error { return saveMarks(s.Dir, s.peerServer.Marks) }
	if err := s.markKeeping.attempt(slowSaveLeases*s.timing.Lease.Std(), save); err != nil {
		s.Log.Warn("the peers' marks are not saved, so this steward grants no lease", "err", err)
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
