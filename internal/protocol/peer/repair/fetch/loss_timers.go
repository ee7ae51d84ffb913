package fetch

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const (
	missesNote = "repair/misses"
	// maxMissed is how many revisions are timed at once, which is about as many as fit in one note.
	// The rest begin their wait as those come or are reported, so that none is reported early.
	maxMissed = 8192
)

// A miss times a revision that nobody serves. Only the time between two tries by one sweep counts, so none
// does in which the peer was stopped or had no such seat to fill.
type miss struct {
	tried  time.Duration // in all; the store keeps it, or a peer that restarts every day could be put off for ever
	waited time.Duration // since the present wait began
	last   time.Time
	by     *sweep
}

// noteMissed notes that nobody has served a revision, and reports whether it is now to be called lost.
// That takes as long as a handover waits for absent peers, or longer if there is an excuse.
func (r *Fetcher) noteMissed(s *sweep, ref proof.Ref, e excuse) (lost bool) {
	s.missed++
	r.Missed.Put(ref, struct{}{})
	if r.hasWaited(ref) {
		return true
	}
	m, timed := r.state.misses[ref]
	if !timed && len(r.state.misses) >= maxMissed {
		return false
	}
	now, wait := r.Now(), r.Genesis.Timing.Handover.Std()
	if m.by == s {
		m.tried, m.waited = m.tried+now.Sub(m.last), m.waited+now.Sub(m.last)
	} else {
		m.waited = 0
	}
	if e == vouched && m.tried < longestVouching {
		m.waited = 0
	}
	m.last, m.by = now, s
	r.state.misses[ref] = m
	if e == pleaded || e == vouched {
		wait *= busyWaits
	}
	return m.waited >= wait
}

// noteWorked is called in the course of a round. If that has stood still, as in a paused process, the time counts for no miss.
// The waits go on from where they were.
func (r *Fetcher) noteWorked() {
	f, now := &r.state, r.Now()
	if took := now.Sub(f.worked); took > longestRound {
		f.discount(proof.Prefix{}, took)
	}
	f.worked = now
}

// discount keeps some time that has just passed from counting for the misses under a prefix.
func (f *state) discount(under proof.Prefix, idle time.Duration) {
	for ref, m := range f.misses {
		if under.Contains(ref.Block) {
			m.last = m.last.Add(idle)
			f.misses[ref] = m
		}
	}
}

// A roundLink notes that a round is running whenever a wait ends. Liars can make a round last for hours, but no one wait.
type roundLink struct {
	rpc.Link
	r *Fetcher
}

func (l roundLink) Next(until time.Time) (rpc.Answer, bool) {
	defer l.r.noteWorked()
	return l.Link.Next(until)
}

// noteUntried keeps the time since the last sweep from counting for a page whose download has failed here, as on a full disk.
func (r *Fetcher) noteUntried(page []store.Entry) {
	r.noteWorked()
	for _, e := range page {
		if m, timed := r.state.misses[e.Ref]; timed {
			m.last = r.state.worked
			r.state.misses[e.Ref] = m
		}
	}
}

// noteServed ends the wait for revisions whose bytes have come and found no room, and any report that they are lost.
func (r *Fetcher) noteServed(refs []proof.Ref) {
	for _, ref := range refs {
		delete(r.state.misses, ref)
		r.reporter.EndMissing(ref)
	}
}

// isMissed reports whether a revision is being timed, or is reported as missing.
func (r *Fetcher) isMissed(ref proof.Ref) bool {
	_, timed := r.state.misses[ref]
	return timed || r.hasWaited(ref)
}

// hasWaited reports whether a revision is reported as lost or unbacked, and so needs no more timing.
func (r *Fetcher) hasWaited(ref proof.Ref) bool {
	_, noted := r.reporter.MissingNote(ref)
	return noted || r.Findings.IsOpen(findings.Finding{Kind: findings.Loss, Ref: ref}) ||
		r.Findings.IsOpen(findings.Finding{Kind: findings.Unbacked, Ref: ref})
}

// forgetMisses frees the places of the revisions under a prefix that need no more timing, or that no sweep looks for.
func (r *Fetcher) forgetMisses(under proof.Prefix) {
	swept := slices.Collect(maps.Keys(r.state.sweeps))
	for _, ref := range r.state.missedRefs() {
		holds := func(prefix proof.Prefix) bool { return prefix.Contains(ref.Block) }
		if holds(under) && (!slices.ContainsFunc(swept, holds) || !r.Wants(ref) || r.hasWaited(ref)) {
			delete(r.state.misses, ref)
		}
	}
}

func (f *state) missedRefs() []proof.Ref {
	return slices.SortedFunc(maps.Keys(f.misses), func(a, b proof.Ref) int { return a.Hash.Compare(b.Hash) })
}

// savedMisses is what the store keeps of the misses.
type savedMisses []savedMiss

type savedMiss struct {
	ref   proof.Ref
	tried time.Duration
}

func (l *savedMisses) Code(c *codec.Coder) {
	codec.ListFunc(c, (*[]savedMiss)(l), maxMissed, func(e *savedMiss) {
		e.ref.Code(c)
		codec.Uint(c, &e.tried)
	})
}

func (r *Fetcher) loadMisses() {
	if r.state.misses != nil {
		return
	}
	r.state.misses, r.state.saved = make(map[proof.Ref]miss), r.Now()
	var list savedMisses
	if note, _ := r.Store.Note(missesNote); codec.Decode(note, &list) == nil { // to do without only makes the waits longer
		for _, e := range list {
			r.state.misses[e.ref] = miss{tried: e.tried}
		}
	}
}

// saveMisses writes down, once in a handover's wait, the misses that have outlasted one.
func (r *Fetcher) saveMisses() {
	every := r.Genesis.Timing.Handover.Std()
	if r.Now().Sub(r.state.saved) < every {
		return
	}
	r.state.saved = r.Now()
	r.forgetMisses(proof.Prefix{})
	var list savedMisses
	for _, ref := range r.state.missedRefs() {
		if tried := r.state.misses[ref].tried; tried >= every {
			list = append(list, savedMiss{ref, tried})
		}
	}
	var note []byte
	if len(list) > 0 {
		note = codec.Encode(&list)
	}
	if old, _ := r.Store.Note(missesNote); bytes.Equal(old, note) {
		return
	}
	if err := cmp.Or(r.Store.SetNote(missesNote, note), r.Store.Sync()); err != nil {
		r.Log.Debug("the waits for missing bytes are not saved", "err", err)
	}
}

// longestRound is far more than a page takes on a slow line. A round that takes longer has stood still.
const longestRound = time.Hour
