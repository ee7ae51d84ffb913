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
	// maxBatches bounds the batches under way, and with them a download's memory.
	maxBatches = 6
	// patience is how long a download waits for the rest of a survey once it has a holder.
	patience = 25 * time.Millisecond
)

// A download fetches one page of wanted revisions. It surveys who has what, which
// also shows who is alive, then asks for each revision from one holder at a
// time. Whoever answers soonest is asked for most.
type download struct {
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

func (r *Repairer) newDownload(link *pacedLink, page []store.Entry, contacts []proof.Contact) *download {
	d := &download{r: r, link: link}
	for _, e := range page {
		d.wants = append(d.wants, &want{Entry: e})
	}
	d.queue = slices.Clone(d.wants)
	start := r.randomBelow(max(len(contacts), 1))
	for i := range contacts {
		s := &supplier{Contact: contacts[(start+i)%len(contacts)], bit: 1 << i}
		d.suppliers = append(d.suppliers, s)
		if !r.sources.shunned(s.ID, r.cfg.Now()) {
			d.sound |= s.bit
		}
	}
	return d
}

// run returns once every revision is here, or nobody is left to ask for the rest.
// What it has fetched is durable by then.
func (d *download) run() error {
	defer d.link.forget()
	d.survey()
	slices.SortStableFunc(d.queue, func(a, b *want) int { return cmp.Compare(a.copies, b.copies) })
	for d.assign(); !d.complete() && d.link.Waiting() > 0; d.assign() {
		until := d.link.Now()
		if !d.unsynced { // or a slow supplier would keep the others' bytes off the disk
			until = until.Add(forever)
		}
		a, ok := d.link.Next(until)
		var err error
		switch _, lateSurvey := a.Request.(*wire.Survey); {
		case !ok:
			err = cmp.Or(d.sync(), d.link.Err())
		case lateSurvey:
			d.takeSurvey(a)
		default:
			err = d.takeBlocks(a)
		}
		if err != nil {
			return errors.Join(err, d.sync())
		}
	}
	return d.sync()
}

// sync makes what has been fetched durable.
func (d *download) sync() (err error) {
	if d.unsynced {
		d.unsynced = false
		d.link.offTheClock(func() { err = d.r.cfg.Store.Sync() })
	}
	return err
}

func (d *download) complete() bool {
	return !slices.ContainsFunc(d.wants, func(w *want) bool { return !w.done })
}

// survey waits for answers until one is of use, and then a little longer.
// The dead and the stalling cost no more than that.
func (d *download) survey() {
	m := &wire.Survey{Block: d.wants[0].Block}
	for _, w := range d.wants {
		m.Holdings = append(m.Holdings, wire.Holding{Ref: w.Ref, Bytes: true})
	}
	for _, s := range d.suppliers {
		d.link.Ask(s.Contact, m, callTimeout)
	}
	until, found := d.link.Now().Add(forever), false
	for d.link.Waiting() > 0 {
		a, ok := d.link.Next(until)
		if !ok {
			return
		}
		if d.takeSurvey(a) && !found {
			until, found = d.link.Now().Add(patience), true
		}
	}
}

// takeSurvey reports whether a sound supplier has claimed anything.
func (d *download) takeSurvey(a rpc.Answer) (useful bool) {
	m, err := rpc.As[*wire.Surveyed](a)
	if err != nil || len(m.Custody) != len(d.wants) {
		return false
	}
	s := d.supplier(a)
	for i, w := range d.wants {
		if m.Custody[i] == wire.Has {
			w.holders |= s.bit
			w.copies = max(w.copies, bits.OnesCount32(w.holders))
			useful = d.sound&s.bit != 0
		}
	}
	return useful
}

func (d *download) supplier(a rpc.Answer) *supplier {
	return d.suppliers[slices.IndexFunc(d.suppliers, func(s *supplier) bool { return s.ID == a.From.ID })]
}

// assign gives a batch to each supplier that has none.
func (d *download) assign() {
	for _, s := range d.suppliers {
		if s.batch != nil || d.batches == maxBatches {
			continue
		}
		atOnce := d.r.sources.atOnce(s.ID)
		m, bytes, most := new(wire.FetchBlocks), 0, min(batchBytes, atOnce)
		for _, w := range d.queue {
			holders := cmp.Or(w.holders&d.sound, w.holders)
			if w.asked || w.done || holders&s.bit == 0 || d.arrived(w) {
				continue
			}
			if len(s.batch) == wire.MaxBlocks || len(s.batch) > 0 && bytes+int(w.Size) > most {
				break
			}
			w.asked, bytes = true, bytes+int(w.Size)
			s.batch, m.Refs = append(s.batch, w), append(m.Refs, w.Ref)
		}
		if bytes > atOnce {
			s.due = d.link.Now().Add(timeoutFor(bytes))
			m.Part, s.parts, bytes = 1, make([]byte, 0, bytes), wire.PieceBytes
		}
		if s.batch != nil {
			d.batches++
			d.link.Ask(s.Contact, m, timeoutFor(bytes))
		}
	}
}

// arrived notices a revision that has come some other way, or is wanted no more.
func (d *download) arrived(w *want) bool {
	e, err := d.r.cfg.Store.Entry(w.Ref)
	w.done = e.Held || gone(err)
	return w.done
}

// takePart asks for the next part of a revision, or else returns the answer that all of them amount to.
func (d *download) takePart(s *supplier, a rpc.Answer) (_ rpc.Answer, last bool) {
	asked := a.Request.(*wire.FetchBlocks)
	m, err := rpc.As[*wire.Blocks](a)
	if asked.Part == 0 || err != nil || len(m.Blocks) != 1 || len(m.Blocks[0].Bytes) == 0 {
		return a, true
	}
	s.parts = append(s.parts, m.Blocks[0].Bytes...)
	if len(s.parts) == asked.Part*wire.PieceBytes && len(s.parts) < int(s.batch[0].Size) {
		d.link.Ask(s.Contact, &wire.FetchBlocks{Refs: asked.Refs, Part: asked.Part + 1}, timeoutFor(wire.PieceBytes))
		return a, false
	}
	a.Reply = &wire.Blocks{Blocks: []wire.Bytes{{Bytes: s.parts}}}
	return a, true
}

// takeBlocks returns an error only if our own store fails.
func (d *download) takeBlocks(a rpc.Answer) error {
	s := d.supplier(a)
	a, last := d.takePart(s, a)
	if !last {
		return nil
	}
	batch, dragged := s.batch, s.parts != nil && d.link.Now().After(s.due)
	s.batch, s.parts = nil, nil
	d.batches--
	for _, w := range batch {
		w.asked, w.holders = false, w.holders&^s.bit
	}
	m, err := rpc.As[*wire.Blocks](a)
	if err != nil || len(m.Blocks) != len(batch) {
		d.shun(s)
		return nil
	}
	served := 0
	for i, w := range batch {
		bytes := m.Blocks[i].Bytes
		if len(bytes) == 0 {
			continue
		}
		d.r.progress.moved.Add(uint64(len(bytes)))
		gained, err := d.r.cfg.Store.AddBytes(w.Ref, bytes)
		if gained {
			d.r.noteRestored(w.Ref)
		}
		if errors.Is(err, proof.ErrContent) {
			d.r.Blame(s.ID, w.Ref, err)
			d.shun(s)
			return nil
		} else if err != nil && !gone(err) {
			return fmt.Errorf("fetch %v: %w", w.Ref, err)
		}
		w.done, d.unsynced = true, true
		served++
	}
	if served < len(batch) || dragged {
		d.sound &^= s.bit
		d.r.sources.failed.Put(s.ID, d.r.cfg.Now())
	} else {
		d.r.sources.failed.Delete(s.ID)
	}
	return nil
}

// shun asks no more of s in this download, and in later ones only as a last resort.
func (d *download) shun(s *supplier) {
	d.r.sources.failed.Put(s.ID, d.r.cfg.Now())
	for _, w := range d.wants {
		w.holders &^= s.bit
	}
}

// fewestCopies returns the number of copies of the scarcest revision that has any.
func (d *download) fewestCopies() int {
	fewest := len(d.suppliers) + 1
	for _, w := range d.wants {
		if w.copies > 0 {
			fewest = min(fewest, w.copies)
		}
	}
	return fewest
}
