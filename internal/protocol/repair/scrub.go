package repair

import (
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	pool "github.com/libp2p/go-buffer-pool"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// One page of scrubbing. At a page a minute, 26 GB take about nine days.
const (
	scrubRevisions = 64
	scrubBytes     = 2 << 20
	// The first page after a rest finds the processor's caches cold, so a round takes several and rests for as many.
	scrubPages = 8
	scrubNote  = "repair/scrub"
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

type scrubber struct {
	scrubPlace
	pending proof.Ref // how far the scrub of pending proposals has got
	saved   scrubPlace
	noted   time.Time                  // when saved was last read from the store, or written to it
	last    atomic.Pointer[proof.Time] // completed, for other goroutines; nil until the first round
}

// savedScrub returns the place that the store has kept. With none that can be read, a new pass begins.
func (r *Repairer) savedScrub() (p scrubPlace) {
	if note, err := r.cfg.Store.Note(scrubNote); err != nil || codec.Decode(note, &p) != nil {
		return scrubPlace{}
	}
	return p
}

// scrubSeconds returns [wire.Status.ScrubSeconds].
func (r *Repairer) scrubSeconds() uint32 {
	completed := r.scrubber.last.Load()
	if completed == nil {
		completed = new(r.savedScrub().completed)
	}
	if *completed == 0 {
		return 0
	}
	return uint32(max(r.cfg.Now().Sub(completed.Std()), 0)/time.Second) + 1
}

// Scrub reads the next few revisions from disk and checks them in full.
// Its place is kept in the store.
func (r *Repairer) Scrub(rpc.Link) (time.Duration, error) {
	period := r.genesis.Timing.Audit.Std()
	wait, start := r.jitter(period), r.cfg.Now()
	s := &r.scrubber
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
		err = errors.Join(err, r.cfg.Store.SetNote(scrubNote, codec.Encode(&s.scrubPlace)))
		s.saved, s.noted = s.scrubPlace, start
	}
	return wait*time.Duration(pages) + r.cfg.Pacer.Worked(start, r.cfg.Now()), err
}

// scrubOn scrubs a round's pages, or those up to the end of the store, and returns how many that was.
func (r *Repairer) scrubOn() (pages int, err error) {
	for s := &r.scrubber; ; {
		pages++
		suspects, next, err := r.cfg.Store.Examine(s.after, scrubRevisions, scrubBytes)
		if err != nil {
			return pages, err
		}
		for _, e := range suspects {
			err = errors.Join(err, r.scrub(e))
		}
		if err != nil {
			s.began = s.completed // a pass that could not read everything shows no more than the last one did
		}
		if s.after = next; next.IsZero() {
			s.completed = s.began
		}
		if err != nil || next.IsZero() || pages == scrubPages {
			return pages, err
		}
	}
}

// scrubPending reads a page of the pending proposals, since those stay until their blocks are written again.
func (r *Repairer) scrubPending() error {
	s, read := &r.scrubber, 0
	refs, next, err := r.cfg.Store.ScanPending(proof.Prefix{}, s.pending, math.MaxUint64, scrubRevisions)
	for _, ref := range refs {
		bytes, failure := r.Bytes(ref)
		if read += len(bytes); !gone(failure) {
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

// scrub looks again at a suspect. The store takes what fails its checksum out of the
// index, so that reconcile or fetch brings it again.
func (r *Repairer) scrub(e store.Entry) error {
	p, err := r.cfg.Store.Proof(e.Ref)
	if err == nil && e.Held {
		var bytes []byte
		if bytes, err = r.Bytes(e.Ref); err == nil && p.Proposal.CheckContent(bytes) != nil {
			err = r.cfg.Store.DropBytes(e.Ref)
			r.noteRotten(e.Ref)
		}
	}
	if err != nil && !gone(err) {
		return fmt.Errorf("scrub %v: %w", e.Ref, err)
	}
	return nil
}

// noteLost reports a proof or proposal that the store has found damaged, and has its seat reconciled at once.
func (r *Repairer) noteLost(ref proof.Ref) {
	r.report(findings.Finding{Kind: findings.Corruption, Ref: ref, Detail: "its proof or proposal on disk is damaged"})
	r.damaged.Put(ref.Block, ref.Block)
	r.reconcileAlarm.ring()
}
