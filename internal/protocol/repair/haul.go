package repair

import (
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const (
	// batchBytes is the most content asked of a supplier at once, unless one block is larger.
	batchBytes = 256 << 10
	// maxBatches bounds the batches under way, and with them a haul's memory.
	maxBatches = 6
	// patience is how long a haul waits for the rest of a survey once it has a holder.
	patience = 25 * time.Millisecond
)

// A haul fetches one page of wanted revisions. It surveys who has what, which
// also shows who is alive, then asks for each revision from one holder at a
// time. Whoever answers soonest is asked for most.
type haul struct {
	r         *Repairer
	link      *pacedLink
	wants     []*want // in the survey's order
	queue     []*want // scarcest first
	suppliers []*supplier
	sound     uint32 // bit i is set unless supplier i is shunned
	batches   int
	unsynced  bool // it has stored bytes since it last synced
}

type want struct {
	store.Entry
	holders     uint32 // bit i is set if supplier i claims it and has not failed us
	copies      int
	asked, done bool
}

type supplier struct {
	proof.Contact
	bit   uint32
	batch []*want   // under way
	parts []byte    // what has come of it, if it is one revision that comes in parts
	due   time.Time // when all the parts should have
}

func (r *Repairer) newHaul(link *pacedLink, page []store.Entry, contacts []proof.Contact) *haul {
	h := &haul{r: r, link: link}
	for _, e := range page {
		h.wants = append(h.wants, &want{Entry: e})
	}
	h.queue = slices.Clone(h.wants)
	start := r.randomBelow(max(len(contacts), 1))
	for i := range contacts {
		s := &supplier{Contact: contacts[(start+i)%len(contacts)], bit: 1 << i}
		h.suppliers = append(h.suppliers, s)
		if !r.sources.shunned(s.ID, r.cfg.Now()) {
			h.sound |= s.bit
		}
	}
	return h
}

// run returns once every revision is here, or nobody is left to ask for the rest.
// What it has fetched is durable by then.
func (h *haul) run() error {
	defer h.link.forget()
	h.survey()
	slices.SortStableFunc(h.queue, func(a, b *want) int { return cmp.Compare(a.copies, b.copies) })
	for h.assign(); !h.complete() && h.link.Waiting() > 0; h.assign() {
		until := h.link.Now()
		if !h.unsynced { // or a slow supplier would keep the others' bytes off the disk
			until = until.Add(forever)
		}
		a, ok := h.link.Next(until)
		var err error
		switch _, lateSurvey := a.Request.(*wire.Survey); {
		case !ok:
			err = cmp.Or(h.sync(), h.link.Err())
		case lateSurvey:
			h.takeSurvey(a)
		default:
			err = h.takeBlocks(a)
		}
		if err != nil {
			return errors.Join(err, h.sync())
		}
	}
	return h.sync()
}

// sync makes what has been fetched durable.
func (h *haul) sync() (err error) {
	if h.unsynced {
		h.unsynced = false
		h.link.offTheClock(func() { err = h.r.cfg.Store.Sync() })
	}
	return err
}

func (h *haul) complete() bool {
	return !slices.ContainsFunc(h.wants, func(w *want) bool { return !w.done })
}

// survey waits for answers until one is of use, and then a little longer.
// The dead and the stalling cost no more than that.
func (h *haul) survey() {
	m := &wire.Survey{Block: h.wants[0].Block}
	for _, w := range h.wants {
		m.Holdings = append(m.Holdings, wire.Holding{Ref: w.Ref, Bytes: true})
	}
	for _, s := range h.suppliers {
		h.link.Ask(s.Contact, m, callTimeout)
	}
	until, found := h.link.Now().Add(forever), false
	for h.link.Waiting() > 0 {
		a, ok := h.link.Next(until)
		if !ok {
			return
		}
		if h.takeSurvey(a) && !found {
			until, found = h.link.Now().Add(patience), true
		}
	}
}

// takeSurvey reports whether a sound supplier has claimed anything.
func (h *haul) takeSurvey(a rpc.Answer) (useful bool) {
	m, err := rpc.As[*wire.Surveyed](a)
	if err != nil || len(m.Custody) != len(h.wants) {
		return false
	}
	s := h.supplier(a)
	for i, w := range h.wants {
		if m.Custody[i] == wire.Has {
			w.holders |= s.bit
			w.copies = max(w.copies, bits.OnesCount32(w.holders))
			useful = h.sound&s.bit != 0
		}
	}
	return useful
}

func (h *haul) supplier(a rpc.Answer) *supplier {
	return h.suppliers[slices.IndexFunc(h.suppliers, func(s *supplier) bool { return s.ID == a.From.ID })]
}

// assign gives a batch to each supplier that has none.
func (h *haul) assign() {
	for _, s := range h.suppliers {
		if s.batch != nil || h.batches == maxBatches {
			continue
		}
		atOnce := h.r.sources.atOnce(s.ID)
		m, bytes, most := new(wire.FetchBlocks), 0, min(batchBytes, atOnce)
		for _, w := range h.queue {
			holders := cmp.Or(w.holders&h.sound, w.holders)
			if w.asked || w.done || holders&s.bit == 0 || h.arrived(w) {
				continue
			}
			if len(s.batch) == wire.MaxBlocks || len(s.batch) > 0 && bytes+int(w.Size) > most {
				break
			}
			w.asked, bytes = true, bytes+int(w.Size)
			s.batch, m.Refs = append(s.batch, w), append(m.Refs, w.Ref)
		}
		if bytes > atOnce {
			s.due = h.link.Now().Add(timeoutFor(bytes))
			m.Part, s.parts, bytes = 1, make([]byte, 0, bytes), wire.PieceBytes
		}
		if s.batch != nil {
			h.batches++
			h.link.Ask(s.Contact, m, timeoutFor(bytes))
		}
	}
}

// arrived notices a revision that has come some other way, or is wanted no more.
func (h *haul) arrived(w *want) bool {
	e, err := h.r.cfg.Store.Entry(w.Ref)
	w.done = e.Held || gone(err)
	return w.done
}

// takePart asks for the next part of a revision, or else returns the answer that all of them amount to.
func (h *haul) takePart(s *supplier, a rpc.Answer) (_ rpc.Answer, last bool) {
	asked := a.Request.(*wire.FetchBlocks)
	m, err := rpc.As[*wire.Blocks](a)
	if asked.Part == 0 || err != nil || len(m.Blocks) != 1 || len(m.Blocks[0].Bytes) == 0 {
		return a, true
	}
	s.parts = append(s.parts, m.Blocks[0].Bytes...)
	if len(s.parts) == asked.Part*wire.PieceBytes && len(s.parts) < int(s.batch[0].Size) {
		h.link.Ask(s.Contact, &wire.FetchBlocks{Refs: asked.Refs, Part: asked.Part + 1}, timeoutFor(wire.PieceBytes))
		return a, false
	}
	a.Reply = &wire.Blocks{Blocks: []wire.Bytes{{Bytes: s.parts}}}
	return a, true
}

// takeBlocks returns an error only if our own store fails.
func (h *haul) takeBlocks(a rpc.Answer) error {
	s := h.supplier(a)
	a, last := h.takePart(s, a)
	if !last {
		return nil
	}
	batch, dragged := s.batch, s.parts != nil && h.link.Now().After(s.due)
	s.batch, s.parts = nil, nil
	h.batches--
	for _, w := range batch {
		w.asked, w.holders = false, w.holders&^s.bit
	}
	m, err := rpc.As[*wire.Blocks](a)
	if err != nil || len(m.Blocks) != len(batch) {
		h.shun(s)
		return nil
	}
	served := 0
	for i, w := range batch {
		bytes := m.Blocks[i].Bytes
		if len(bytes) == 0 {
			continue
		}
		h.r.progress.moved.Add(uint64(len(bytes)))
		gained, err := h.r.cfg.Store.AddBytes(w.Ref, bytes)
		if gained {
			h.r.noteRestored(w.Ref)
		}
		if errors.Is(err, proof.ErrContent) {
			h.r.Blame(s.ID, w.Ref, err)
			h.shun(s)
			return nil
		} else if err != nil && !gone(err) {
			return fmt.Errorf("fetch %v: %w", w.Ref, err)
		}
		w.done, h.unsynced = true, true
		served++
	}
	if served < len(batch) || dragged {
		h.sound &^= s.bit
		h.r.sources.failed.Put(s.ID, h.r.cfg.Now())
	} else {
		h.r.sources.failed.Delete(s.ID)
	}
	return nil
}

// shun asks no more of s in this haul, and in later ones only as a last resort.
func (h *haul) shun(s *supplier) {
	h.r.sources.failed.Put(s.ID, h.r.cfg.Now())
	for _, w := range h.wants {
		w.holders &^= s.bit
	}
}

// fewestCopies returns the number of copies of the scarcest revision that has any.
func (h *haul) fewestCopies() int {
	fewest := len(h.suppliers) + 1
	for _, w := range h.wants {
		if w.copies > 0 {
			fewest = min(fewest, w.copies)
		}
	}
	return fewest
}
