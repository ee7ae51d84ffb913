package scrub

import (
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	pool "github.com/libp2p/go-buffer-pool"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// One page of scrubbing. At a page a minute, 26 GB take about nine days.
const (
	ScrubRevisions = 64
	scrubBytes     = 2 << 20
	// The first page after a rest finds the processor's caches cold, so a round takes several and rests for as many.
	ScrubPages = 8
	// A larger store is scrubbed faster, so that a pass takes at most so many periods of auditing. That is 75 days at the
	// public timing, which leaves some of a quarter for being switched off. It reads 3 MB a second of a store of 20 TB.
	scrubPeriods = 75 * 24 * 60
	scrubNote    = "repair/scrub"
	// A restart repeats at most this much scrubbing.
	noteScrubEvery = 30 * time.Second
	// A small store is scrubbed whole in every round. So that an idle peer's disk can rest, that is noted once in so many
	// periods of auditing, and a restart can make the last scrub seem older by as much.
	notePassEvery = 60
)

// A scrubPlace is how far scrubbing has got. A pass is one scrub of the whole store.
type scrubPlace struct {
	after     proof.Ref
	began     proof.Time // when the present pass did
	completed proof.Time // when the last pass began that has reached the end; zero if none has
}

func (p *scrubPlace) Code(c *codec.Coder) {
	p.after.Code(c)
	codec.Uint(c, &p.began)
	codec.Uint(c, &p.completed)
}

type state struct {
	scrubPlace
	pending proof.Ref // how far the scrub of pending proposals has got
	saved   scrubPlace
	noted   time.Time                  // when saved was last read from the store, or written to it
	last    atomic.Pointer[proof.Time] // completed, for other goroutines; nil until the first round
}

// savedScrub returns the place that the store has kept. With none that can be read, a new pass begins.
func (r *Scrubber) savedScrub() (p scrubPlace) {
	if note, err := r.Store.Note(scrubNote); err != nil || codec.Decode(note, &p) != nil {
		return scrubPlace{}
	}
	return p
}

// ScrubSeconds returns [wire.Status.ScrubSeconds].
func (r *Scrubber) ScrubSeconds() uint32 {
	completed := r.state.last.Load()
	if completed == nil {
		completed = new(r.savedScrub().completed)
	}
	if *completed == 0 {
		return 0
	}
	return uint32(max(r.Now().Sub(completed.Std()), 0)/time.Second) + 1
}

// Scrub reads the next few revisions from disk and checks them in full.
// Its place is kept in the store.
func (r *Scrubber) Scrub(rpc.Link) (time.Duration, error) {
	period := r.Genesis.Timing.Audit.Std()
	wait, start := r.Jitter(period), r.Now()
	s := &r.state
	if s.noted.IsZero() {
		s.saved, s.noted = r.savedScrub(), start
		s.scrubPlace = s.saved
	}
	if s.after.IsZero() {
		s.began = proof.At(start)
	}
	pages, err := r.scrubOn()
	err = errors.Join(err, r.scrubPending())
	s.last.Store(new(s.completed))
	moved := s.after != s.saved.after && start.Sub(s.noted) >= noteScrubEvery
	if moved || s.completed.Std().Sub(s.saved.completed.Std()).Abs() >= notePassEvery*period {
		err = errors.Join(err, r.Store.SetNote(scrubNote, codec.Encode(&s.scrubPlace)))
		s.saved, s.noted = s.scrubPlace, start
	}
	now := r.Now()
	if allowed := scrubPace(r.Store.Usage(), period); allowed < period {
		wait = max(allowed-now.Sub(start)/time.Duration(pages), 0)
	}
	return wait*time.Duration(pages) + r.Pacer.Worked(start, now), err
}

// scrubPace returns the longest that a page may take, with its rest.
func scrubPace(u store.Usage, period time.Duration) time.Duration {
	pages := max(u.Revisions/ScrubRevisions+u.Bytes/scrubBytes, scrubPeriods) // at most, since each is full by one measure
	return time.Duration(float64(period) * (scrubPeriods / float64(pages)))
}

// scrubOn scrubs a round's pages, or those up to the end of the store, and returns how many that was.
func (r *Scrubber) scrubOn() (pages int, err error) {
	for s := &r.state; ; {
		pages++
		suspects, next, err := r.Store.Examine(s.after, ScrubRevisions, scrubBytes)
		if err != nil {
			return pages, err
		}
		for _, e := range suspects {
			err = errors.Join(err, r.Recheck(e))
		}
		if err != nil {
			s.began = s.completed // a pass that could not read everything shows no more than the last one did
		}
		if s.after = next; next.IsZero() {
			s.completed = s.began
		}
		if err != nil || next.IsZero() || pages == ScrubPages {
			return pages, err
		}
	}
}

// scrubPending reads a page of the pending proposals, since those stay until their blocks are written again.
func (r *Scrubber) scrubPending() error {
	s, read := &r.state, 0
	refs, next, err := r.Store.ScanPending(proof.Prefix{}, s.pending, math.MaxUint64, ScrubRevisions)
	for _, ref := range refs {
		bytes, failure := r.Bytes(ref)
		if read += len(bytes); !core.Gone(failure) {
			err = errors.Join(err, failure)
		}
		if pool.Put(bytes); read >= scrubBytes {
			next = ref
			break
		}
	}
	s.pending = next
	return err
}

// Recheck looks again at a suspect. The store takes what fails its checksum out of the
// index, so that reconcile or fetch brings it again.
func (r *Scrubber) Recheck(e store.Entry) error {
	p, err := r.Store.Proof(e.Ref)
	if err == nil && e.Held {
		var bytes []byte
		if bytes, err = r.Bytes(e.Ref); err == nil && p.Proposal.CheckContent(bytes) != nil {
			err = r.Store.DropBytes(e.Ref)
			r.NoteRotten(e.Ref)
		}
	}
	if err != nil && !core.Gone(err) {
		return fmt.Errorf("scrub %v: %w", e.Ref, err)
	}
	return nil
}
