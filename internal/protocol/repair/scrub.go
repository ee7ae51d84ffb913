package repair

import (
	"errors"
	"fmt"
	"time"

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
)

// A scrubber is how far scrubbing has got.
type scrubber struct {
	after proof.Ref
	noted time.Time // when after was last read from the store, or written to it
}

// Scrub reads the next few revisions from disk and checks them in full.
// Its place is kept in the store.
func (r *Repairer) Scrub(rpc.Link) (time.Duration, error) {
	wait, start := r.jitter(r.genesis.Timing.Audit.Std()), r.cfg.Now()
	s := &r.scrubber
	if s.noted.IsZero() {
		note, err := r.cfg.Store.Note(scrubNote)
		if err != nil || codec.Decode(note, &s.after) != nil {
			s.after = proof.Ref{}
		}
		s.noted = start
	}
	from := s.after
	pages, err := r.scrubOn()
	if s.after != from && start.Sub(s.noted) >= noteScrubEvery {
		err = errors.Join(err, r.cfg.Store.SetNote(scrubNote, codec.Encode(&s.after)))
		s.noted = start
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
		s.after = next
		if err != nil || next.IsZero() || pages == scrubPages {
			return pages, err
		}
	}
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
