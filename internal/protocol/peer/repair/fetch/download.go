package fetch

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/common/gather"
	"lanternpost.org/lanternpost/internal/protocol/common/piece"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// patience is how long a part is left to one holder before another is asked too.
// Nobody is waiting for repair, and a hedge would take bytes from somebody who is.
const patience = core.CallTimeout / 2

// A download gets the bytes of one page of wanted revisions, scarcest first. It cuts them into parts, each of
// which is a batch of small revisions or one piece of a large one. The pacer says when the next part
// may start, and package fetch gets it from whichever holder will serve it.
type download struct {
	r       *Fetcher
	link    rpc.Link
	holders []*holder
	queue   []*want // those with parts that have yet to start
	running []*part

	fewestCopies int // that any of the page has

	trial   bool        // it goes on when the store is full, to learn what is served
	dropped []proof.Ref // whose true bytes came, and found no room

	restUntil time.Time     // for the processor's sake
	rest      time.Duration // that the last part's work earned
	askAt     time.Time     // for the line's
	unsynced  bool          // it has completed a copy since it last synced
}

// A holder is a peer that may have some of the page.
type holder struct {
	proof.Contact
	custody []wire.Custody // what it said of the page; nil if it has not said
	busy    time.Duration  // how long we have waited for it, and expect to for the parts that it owes
	took    time.Duration  // over its last part
	former  bool           // it has no seat in the cohort
	overdue bool           // with a part, and so it is given no other
	failed  bool           // it is asked no more
	refused bool           // it has said that it is busy
	faulty  bool           // it has failed us otherwise than by being busy or late
}

type want struct {
	store.Entry
	index  int // in the page
	copies int // that members say they have

	// These are for a revision that comes in pieces.
	from    *holder // who was asked for the last one
	pieces  [][]byte
	started int // the pieces before this one have come or been asked for
}

// Download runs a download, and returns it. What it has fetched is durable by then.
func (r *Fetcher) Download(link rpc.Link, route *wire.Route, page []store.Entry) (*download, error) {
	return (&download{r: r, link: link}).get(r.Others(route), route.Charter.Prefix, page)
}

// DownloadFrom is Download from any peers, for revisions under a prefix in which this one need have no seat.
func (r *Fetcher) DownloadFrom(link rpc.Link, sources []proof.Contact, prefix proof.Prefix, page []store.Entry) error {
	_, err := (&download{r: r, link: link}).get(slices.Clone(sources), prefix, page)
	return err
}

// trial is like download, but throws away what does not fit and goes on.
func (r *Fetcher) trial(link rpc.Link, route *wire.Route, page []store.Entry) (*download, error) {
	return (&download{r: r, link: link, trial: true}).get(r.Others(route), route.Charter.Prefix, page)
}

func (d *download) get(members []proof.Contact, prefix proof.Prefix, page []store.Entry) (*download, error) {
	d.fewestCopies = len(members) + 1
	d.survey(members, prefix, page)
	for _, w := range d.queue {
		d.fewestCopies = min(d.fewestCopies, cmp.Or(w.copies, d.fewestCopies))
	}
	defer d.r.keepPieces(slices.Clone(d.queue))
	err := d.run()
	return d, errors.Join(err, d.sync())
}

func surveyOfBytes(page []store.Entry) *wire.Survey {
	m := &wire.Survey{Block: page[0].Block}
	for _, e := range page {
		m.Holdings = append(m.Holdings, wire.Holding{Ref: e.Ref, Bytes: true})
	}
	return m
}

// survey asks the members what they have, and queues the page by their answers.
func (d *download) survey(members []proof.Contact, prefix proof.Prefix, page []store.Entry) {
	core.Shuffle(d.r.Core, members)
	for i, e := range page {
		d.queue = append(d.queue, &want{Entry: e, index: i})
	}
	said := make(map[proof.Key][]wire.Custody)
	for a := range core.Poll(d.link, members, surveyOfBytes(page), d.r.Genesis.Faults()+1, core.CallTimeout) {
		if s, err := rpc.As[*wire.Surveyed](a); err == nil && len(s.Custody) == len(page) {
			said[a.From.ID] = s.Custody
		}
	}
	for i, c := range d.r.Former.After(members, prefix) {
		h := &holder{Contact: c, custody: said[c.ID], former: i >= len(members), took: patience / wire.MaxPieces}
		d.holders = append(d.holders, h)
		for _, w := range d.queue {
			if h.claims(w) {
				w.copies++
			}
		}
	}
	// What nobody claims comes last, since the search for it may be long.
	slices.SortStableFunc(d.queue, func(a, b *want) int { return cmp.Compare(uint(a.copies-1), uint(b.copies-1)) })
}

func (d *download) holder(id proof.Key) *holder {
	return d.holders[slices.IndexFunc(d.holders, func(h *holder) bool { return h.ID == id })]
}

func (h *holder) claims(w *want) bool { return h.custody != nil && h.custody[w.index] == wire.Has }

// claimants returns how many members have said that they have the i'th revision of the page.
func (d *download) claimants(i int) (n int) {
	for _, h := range d.holders {
		if h.claims(&want{index: i}) {
			n++
		}
	}
	return n
}

// run returns once every revision is here, or nobody is left to ask for the rest. It fails only if the store does.
func (d *download) run() error {
	for d.link.Err() == nil {
		wake := d.advance()
		if wake.IsZero() {
			return nil
		}
		// An answer that is already here has been waiting for us, so its time says nothing about the line.
		a, waiting := d.link.Next(d.link.Now())
		if !waiting && d.unsynced {
			if err := d.sync(); err != nil {
				return err
			}
			a, waiting = d.link.Next(d.link.Now())
		}
		ok := waiting
		if !waiting {
			a, ok = d.link.Next(wake)
		}
		if ok {
			if err := d.take(a, !waiting); err != nil {
				return err
			}
		}
	}
	return d.link.Err()
}

// advance pursues the parts that are running, and starts those that the pacer allows.
// It returns when to call it again if no answer comes, or zero if the download has ended.
func (d *download) advance() (wake time.Time) {
	d.running = slices.DeleteFunc(d.running, func(p *part) bool { return !p.pursue(&wake) })
	for len(d.queue) > 0 && d.hasRoom(&wake) {
		if now := d.link.Now(); now.Before(d.restUntil) {
			return gather.Sooner(wake, d.restUntil)
		} else if now.Before(d.askAt) && len(d.running) > 0 {
			return gather.Sooner(wake, d.askAt)
		}
		if p := d.nextPart(); p != nil && p.pursue(&wake) {
			d.running = append(d.running, p)
			d.askAt = p.asked.Add(d.r.Pacer.Asked(d.r.Now(), p.bytes))
			d.restUntil = p.asked.Add(d.rest) // or a window's replies would all be worked on at one stretch
		}
	}
	return wake
}

// hasRoom reports whether the next part may start. One that is overdue holds up
// its own holder and not the window, so a holder with a full uplink does not keep us from the others.
func (d *download) hasRoom(wake *time.Time) bool {
	room, overdue := d.r.Pacer.Window()
	for _, h := range d.holders {
		h.overdue = false
	}
	for _, p := range d.running {
		if due := p.asked.Add(overdue); due.After(d.link.Now()) {
			room, *wake = room-1, gather.Sooner(*wake, due)
		} else if p.from.overdue {
			room-- // only one is excused for each holder, since the cause may be our own line
		} else {
			p.from.overdue = true
		}
	}
	free := func(h *holder) bool { return h.claims(d.queue[0]) && !h.failed && !h.overdue }
	return room > 0 && (slices.ContainsFunc(d.holders, free) || len(d.running) < room)
}

// nextPart takes a part off the front of the queue. It returns nil if that has come some other way.
func (d *download) nextPart() *part {
	first := d.queue[0]
	if !d.r.Wants(first.Ref) {
		d.queue = d.queue[1:]
		return nil
	}
	p := &part{download: d, wants: []*want{first}, bytes: int(first.Size), asked: d.link.Now()}
	if p.bytes > wire.PieceBytes {
		if first.pieces == nil {
			first.pieces = d.r.piecesOf(first)
		}
		p.piece = first.missingFrom(first.started)
		if first.started = first.missingFrom(p.piece + 1); first.started == len(first.pieces) {
			d.queue = d.queue[1:]
		}
		p.bytes = min(p.bytes-p.piece*wire.PieceBytes, wire.PieceBytes)
	} else {
		for d.queue = d.queue[1:]; len(d.queue) > 0 && p.fits(d.queue[0]); d.queue = d.queue[1:] {
			p.wants, p.bytes = append(p.wants, d.queue[0]), p.bytes+int(d.queue[0].Size)
		}
	}
	p.fetch = gather.New(d.link, d.r.health, p, 0)
	p.addSources()
	return p
}

// take gives an answer to its part, and charges for the work that follows.
func (d *download) take(a rpc.Answer, timely bool) error {
	start := d.r.Now()
	defer func() {
		d.rest = d.r.Pacer.Worked(start, d.r.Now())
		d.restUntil = d.link.Now().Add(d.rest)
	}()
	for _, p := range d.running {
		if p.timely = timely; p.fetch.Take(a) {
			return p.storeErr
		}
	}
	return nil
}

func (d *download) sync() error {
	if !d.unsynced {
		return nil
	}
	d.unsynced = false
	return d.r.Store.Sync()
}

// A part is what one request brings. It is a [gather.Job].
type part struct {
	*download
	fetch *gather.Parts
	wants []*want // that it has yet to get; only one, if that comes in pieces
	piece int
	bytes int

	from     *holder       // who was asked first
	expected time.Duration // of that holder
	answered bool          // by anyone
	asked    time.Time
	timely   bool  // the answer in hand has only just arrived
	storeErr error // which is no fault of any holder's
}

func (p *part) fits(w *want) bool {
	return len(p.wants) < wire.MaxBlocks && w.Size <= wire.PieceBytes && p.bytes+int(w.Size) <= flow.PartBytes
}

// addSources puts first the holder that we have waited for least. So each gets the
// same share of our time, and one with a slow or busy line is asked for less. But a
// revision stays with one holder while that is quick, since each must read all of it to serve a piece.
func (p *part) addSources() {
	w := p.wants[0]
	role := func(h *holder) gather.Role {
		switch {
		case !h.claims(w):
			return gather.Reserve
		case h.overdue, p.r.health.Get(h.ID).ShunnedUntil.After(p.asked):
			return gather.Doubtful
		}
		return gather.Preferred
	}
	waited := func(h *holder) time.Duration {
		if h == w.from {
			return h.busy - patience
		}
		return h.busy
	}
	holders := slices.DeleteFunc(slices.Clone(p.holders), func(h *holder) bool {
		return h.failed || h.custody != nil && !slices.ContainsFunc(p.wants, h.claims)
	})
	slices.SortStableFunc(holders, func(a, b *holder) int {
		return cmp.Or(cmp.Compare(role(a), role(b)), cmp.Compare(waited(a), waited(b)))
	})
	for _, h := range holders {
		p.fetch.Add(gather.Source{Contact: h.Contact, Role: role(h), Trip: patience})
	}
	if len(holders) > 0 {
		p.from, w.from, p.expected = holders[0], holders[0], holders[0].took
		p.from.busy += p.expected
	}
}

// pursue reports whether the part is still under way, and brings wake forward to when it next needs attention.
func (p *part) pursue(wake *time.Time) bool {
	next := p.fetch.Pursue()
	if next.IsZero() && !p.fetch.Done() && len(p.queue) > 0 && p.queue[0] == p.wants[0] {
		p.queue = p.queue[1:] // its other pieces are left to the next sweep
	}
	*wake = gather.Sooner(*wake, next)
	return !next.IsZero()
}

// Request implements [gather.Job].
func (p *part) Request(int) (wire.Message, int) {
	if w := p.wants[0]; w.pieces != nil {
		return &wire.CopyPiece{Ref: w.Ref, Index: p.piece}, p.bytes
	}
	m := new(wire.FetchBlocks)
	for _, w := range p.wants {
		m.Refs = append(m.Refs, w.Ref)
	}
	return m, p.bytes
}

// Accept implements [gather.Job].
func (p *part) Accept(_ int, a rpc.Answer) (err error) {
	h := p.holder(a.From.ID)
	if m, ok := a.Request.(*wire.FetchBlocks); ok {
		err = p.takeBatch(m, a)
	} else {
		err = p.takePiece(a)
	}
	now := p.link.Now()
	if !p.answered {
		p.from.took = now.Sub(p.asked)
		p.from.busy += p.from.took - p.expected
		if h == p.from && err == nil && p.timely {
			p.r.Pacer.Arrived(p.r.Now(), h.ID, p.bytes, now.Sub(p.asked))
		}
		p.answered = true
	}
	switch {
	case errors.Is(err, wire.ErrMissing):
		if slices.ContainsFunc(p.wants, h.claims) { // of those that it has left out
			h.faulty = true
			p.r.health.Shun(h.ID, now)
		}
		return gather.ErrSpent
	case errors.Is(err, wire.ErrBusy):
		h.refused = true
	case err != nil:
		h.failed, h.faulty = true, h.faulty || !errors.Is(err, rpc.ErrUnreachable)
	}
	return err
}

// takeBatch keeps whichever of the revisions have come, so that the next holder is asked only for the rest.
func (p *part) takeBatch(asked *wire.FetchBlocks, a rpc.Answer) error {
	m, err := rpc.As[*wire.Blocks](a)
	if err != nil {
		return err
	} else if len(m.Blocks) != len(asked.Refs) {
		return fmt.Errorf("%w: %d blocks for %d revisions", wire.ErrInvalid, len(m.Blocks), len(asked.Refs))
	}
	for i, ref := range asked.Refs {
		// A late reply also has what others have brought since. It must not fail a part that is complete.
		wanted := func(w *want) bool { return w.Ref == ref }
		if bytes := m.Blocks[i].Bytes; len(bytes) > 0 && slices.ContainsFunc(p.wants, wanted) {
			p.r.Progress.Moved.Add(uint64(len(bytes)))
			if err := p.keep(ref, bytes); p.r.Blame(a.From.ID, ref, err) {
				return err
			}
			p.wants = slices.DeleteFunc(p.wants, wanted)
		}
	}
	if len(p.wants) > 0 {
		return wire.ErrMissing
	}
	return nil
}

func (p *part) takePiece(a rpc.Answer) error {
	w := p.wants[0]
	m, err := rpc.As[*wire.Piece](a)
	if err != nil {
		return err
	}
	p.r.Progress.Moved.Add(uint64(len(m.Bytes)))
	if err := CheckPiece(m, w.Ref, p.piece); err != nil {
		p.r.Blame(a.From.ID, w.Ref, err)
		return err
	}
	w.pieces[p.piece] = m.Bytes
	if !slices.ContainsFunc(w.pieces, func(bytes []byte) bool { return bytes == nil }) {
		err = p.keep(w.Ref, slices.Concat(w.pieces...))
		clear(w.pieces)
	}
	return err
}

// CheckPiece returns nil if m is the index'th piece of a revision.
func CheckPiece(m *wire.Piece, ref proof.Ref, index int) error {
	switch {
	case len(m.Bytes) == 0:
		return wire.ErrMissing
	case !piece.Matches(m, ref, index):
		return fmt.Errorf("piece %d: %w", index, proof.ErrContent)
	}
	return nil
}

// keep stores a revision's bytes. It returns an error only if they are the wrong ones.
func (p *part) keep(ref proof.Ref, bytes []byte) error {
	gained, err := p.r.Store.AddBytes(ref, bytes)
	if err != nil && !core.Gone(err) && !errors.Is(err, store.ErrFull) && p.r.isContentOf(ref, bytes) {
		err = fmt.Errorf("%w: its disk takes no writes: %w", store.ErrFull, err)
	}
	if errors.Is(err, store.ErrFull) { // which it says only of the right bytes
		if p.dropped = append(p.dropped, ref); p.trial {
			return nil
		}
	}
	switch {
	case gained:
		p.unsynced = true
		p.r.NoteRestored(ref)
	case errors.Is(err, proof.ErrContent):
		return err
	case err != nil && !core.Gone(err):
		p.storeErr = fmt.Errorf("fetch %v: %w", ref, err)
	}
	return nil
}

func (r *Fetcher) isContentOf(ref proof.Ref, bytes []byte) bool {
	p, err := r.Store.Proposal(ref)
	return err == nil && p.CheckContent(bytes) == nil
}
