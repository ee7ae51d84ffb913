package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/lab/load"
	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// The truth is what only the simulator can know: every vote and every outcome.
type truth struct {
	charters  map[proof.Hash]*wire.Route
	terms     []*proof.Charter
	writeOffs []record.Report

	voters    map[proof.Hash][]proof.Key // the honest ones, by proposal
	provable  []*proof.Proposal          // whether or not anyone has put the proof together
	saved     []proof.Ref
	fresh     []proof.Ref            // what fresh reads have returned, saved or not
	destroyed map[proof.Ref]bool     // a fault took the last honest copy
	closed    map[proof.Ref]bool     // its term has been closed to stamps
	undated   map[proof.Ref]bool     // it was saved so late that its writer was promised no anchor
	failed    map[proof.WriteID]bool // the writer was told that it did not take effect
	folders   map[proof.WriteID]bool // its bytes begin as a manifest
	guarded   map[proof.WriteID]bool // it must not replace one of those

	stampsRotted map[proof.Ref]bool // see excuseRottenStamps
}

func newTruth() truth {
	return truth{
		charters: make(map[proof.Hash]*wire.Route), voters: make(map[proof.Hash][]proof.Key),
		destroyed: make(map[proof.Ref]bool), closed: make(map[proof.Ref]bool), undated: make(map[proof.Ref]bool), failed: make(map[proof.WriteID]bool),
		folders: make(map[proof.WriteID]bool), guarded: make(map[proof.WriteID]bool), stampsRotted: make(map[proof.Ref]bool),
	}
}

func (r *truth) termsOf(block proof.BlockID) (terms []proof.Term) {
	for _, ch := range r.terms {
		if ch.Prefix.Contains(block) {
			terms = append(terms, ch.Term)
		}
	}
	return terms
}

func (r *truth) newestSaved(block proof.BlockID) proof.Revision { return newestOf(r.saved, block) }

func newestOf(refs []proof.Ref, block proof.BlockID) (newest proof.Revision) {
	for _, ref := range refs {
		if ref.Block == block && ref.Revision.After(newest) {
			newest = ref.Revision
		}
	}
	return newest
}

func (r *truth) newestProvable(name string) (newest proof.Revision) {
	for _, p := range r.provable {
		if p.Name == name && p.Revision.After(newest) {
			newest = p.Revision
		}
	}
	return newest
}

// pruned reports whether an order to drop a revision can be proven.
func (r *truth) pruned(ref proof.Ref) bool {
	return slices.ContainsFunc(r.provable, func(p *proof.Proposal) bool { return p.KeepFrom.After(ref.Revision) && p.Block() == ref.Block })
}

// hidden reports whether some charter of a block has had a gap that comes after a revision.
func (r *truth) hidden(block proof.BlockID, revision proof.Revision) bool {
	return slices.ContainsFunc(r.terms, func(ch *proof.Charter) bool { return ch.Prefix.Contains(block) && ch.Gap.Hides(revision) })
}

// writtenOff reports whether the ledger has said that a revision may be missed.
func (r *truth) writtenOff(block proof.BlockID, revision proof.Revision) bool {
	return slices.ContainsFunc(r.writeOffs, func(o record.Report) bool { return o.Prefix.Contains(block) && o.Gap.Hides(revision) })
}

func (w *world) reported(r record.Report) {
	w.note(r.Event.String(), r.Prefix, r.Gap)
	if r.Event == record.WrittenOff {
		w.truth.writeOffs = append(w.truth.writeOffs, r)
	}
}

// voted records an honest vote. Liars are taken to sign everything.
func (w *world) voted(voter proof.Key, p *proof.Proposal) {
	hash := p.Hash()
	if slices.Contains(w.truth.voters[hash], voter) {
		return
	}
	w.truth.voters[hash] = append(w.truth.voters[hash], voter)
	if len(w.truth.voters[hash])+w.liarsIn(&w.truth.charters[p.Charter].Charter.Charter) == w.genesis.Threshold {
		w.note("provable", p.Name, fmt.Sprintf("%x", p.ID[:2]), p.Revision)
		w.truth.provable = append(w.truth.provable, p)
	}
}

func (w *world) judgeRead(q quorum.Read, reading quorum.Reading, absent bool, savedBefore []proof.Ref) {
	revision := reading.Revision()
	if q.Floor.After(revision) {
		w.violate("a read returned %v, below its floor %v", revision, q.Floor)
	}
	if !absent && (reading.Ref().Block != q.Block || reading.Proof().Proposal.CheckContent(reading.Bytes) != nil) {
		w.violate("a read returned bytes that %v does not prove", revision)
	}
	if reading.Gap && (reading.Fresh || !w.truth.hidden(q.Block, revision)) {
		w.violate("a read of %v has a gap, though it is fresh or no charter has one there", revision)
	}
	w.judgeVerdict(reading)
	if absent && !reading.Gap || reading.Fresh {
		w.judgeOrder("a fresh read", q.Block, revision, savedBefore)
	}
}

// judgeSteady holds a read that is fresh, or says "absent", to the fresh reads that had ended when it began.
func (w *world) judgeSteady(block proof.BlockID, reading quorum.Reading, freshBefore []proof.Ref) {
	if earlier := newestOf(freshBefore, block); earlier.After(reading.Revision()) {
		w.violate("a fresh read at %v came after one at %v", reading.Revision(), earlier)
	}
	if ref := reading.Ref(); reading.Fresh && !slices.Contains(w.truth.fresh, ref) {
		w.truth.fresh = append(w.truth.fresh, ref)
		w.judgeQuorums()
	}
}

func (w *world) judgeSaved(q quorum.Write, v proof.Verified, savedBefore []proof.Ref) {
	if v.Proof().Proposal.Change != q.Change {
		w.violate("a write was saved as %v, which is another's", v.Revision())
	}
	w.judgeOrder("a saved write", v.Ref().Block, v.Revision(), savedBefore)
	w.truth.saved = append(w.truth.saved, v.Ref())
	w.truth.undated[v.Ref()] = v.Verdict() == proof.Undated
	w.judgeQuorums()
}

// judgeConflict requires that the revision that a conflict names has replaced what the write expected, and is saved.
// Only a gap explains why a cohort has less than that.
func (w *world) judgeConflict(q quorum.Write, conflict error, acks *ackCount) {
	expected, named := q.Change.Parent, load.LostTo(conflict)
	lost := named != expected && w.truth.hidden(w.block(q.Name), expected)
	i := slices.IndexFunc(w.truth.provable, func(p *proof.Proposal) bool { return p.Name == q.Name && p.Revision == named })
	switch {
	case named.IsZero() && lost:
	case i < 0 || !named.After(expected) && !lost:
		w.violate("nothing that can be proven has replaced %v, but a write was told: %v", expected, conflict)
	case w.truth.provable[i].ID == q.Change.ID, w.truth.provable[i].Deleted && expected.IsZero():
		w.violate("a write met a conflict with %v, which is itself or a tombstone that it may replace", named)
	case acks.members(w.truth.provable[i].Ref()) < w.genesis.Threshold:
		w.violate("a write met a conflict with %v, which it had not seen saved", named)
	}
}

func (w *world) judgeOrder(what string, block proof.BlockID, revision proof.Revision, savedBefore []proof.Ref) {
	for _, ref := range savedBefore {
		if ref.Block == block && ref.Revision.After(revision) {
			w.violate("%s at %v came after %v was saved", what, revision, ref.Revision)
		}
	}
}

// judgeProposals checks everything that could ever be proven, seen or not.
func (w *world) judgeProposals() {
	for i, p := range w.truth.provable {
		w.judgeOnce(p)
		if w.judgeGuarded(p); w.truth.failed[p.ID] {
			w.violate("%v can be proven, though its writer was told that it had failed", p.Revision)
		}
		if ch := &w.truth.charters[p.Charter].Charter; p.Conditional && ch.Incomplete() && ch.Gap.Hides(p.Parent) {
			w.violate("%v is conditional on %v, though terms that may hold something newer were still being looked for", p.Revision, p.Parent)
		}
		for _, o := range w.truth.provable[:i] {
			if o.Name == p.Name && o.Revision == p.Revision {
				w.violate("two proposals can be proven at %v", p.Revision)
			}
		}
		for _, o := range w.truth.provable {
			between := o.Name == p.Name && o.Revision.After(p.Parent) && p.Revision.After(o.Revision)
			if p.Conditional && between && o.ID != p.ID && !w.truth.writtenOff(o.Block(), o.Revision) {
				w.violate("%v is conditional on %v, but %v can be proven between them", p.Revision, p.Parent, o.Revision)
			}
		}
	}
}

func (p *peer) entry(ref proof.Ref) store.Entry {
	e, _ := p.store.Entry(ref)
	return e
}

func (w *world) survives(ref proof.Ref) bool {
	return slices.ContainsFunc(w.peers, func(p *peer) bool { return p.liar == nil && p.entry(ref).Held })
}

// judgeSurvival holds the protocol to account for any loss that no fault has explained.
func (w *world) judgeSurvival() {
	for _, ref := range w.truth.saved {
		if !w.truth.destroyed[ref] && !w.truth.pruned(ref) && !w.survives(ref) {
			w.violate("no honest peer holds %v, which was saved", ref.Revision)
		}
	}
}

// excuseDestroyed runs a fault, and excuses the revisions whose last honest copy it took.
// They need not be saved yet: the acknowledgements may be on their way to the writer.
func (w *world) excuseDestroyed(fault func()) {
	var held []proof.Ref
	for _, p := range w.truth.provable {
		if w.survives(p.Ref()) {
			held = append(held, p.Ref())
		}
	}
	fault()
	for _, ref := range held {
		w.truth.destroyed[ref] = !w.survives(ref)
	}
}

// shortfalls lists what repair has yet to do.
func (w *world) shortfalls() (left []string) {
	for _, ref := range w.truth.saved {
		if w.truth.destroyed[ref] {
			continue
		}
		ch := w.ledger.state.Cohort(ref.Block)
		stamped := slices.ContainsFunc(ch.Members, func(m proof.Member) bool {
			return w.byID[m.ID].liar == nil && w.byID[m.ID].entry(ref).Stamped
		})
		for _, p := range w.peers {
			switch e, seated := p.entry(ref), ch.Seat(p.id) >= 0; {
			case p.liar != nil, seated && w.truth.pruned(ref):
			// These two name no peer, or passing the seat on would count as repair.
			case seated && !e.Held:
				left = append(left, fmt.Sprintf("a member has no copy of %v", ref))
			case seated && !e.Stamped && (stamped || !e.Unanchored):
				left = append(left, fmt.Sprintf("a member has not got %v stamped", ref))
			case !seated && e.Held:
				left = append(left, fmt.Sprintf("%v has not released %v", p, ref))
			}
		}
	}
	table, _ := w.ledger.state.Directory()
	for _, p := range w.peers {
		if p.liar == nil && w.ledger.state.Seated(p.id) && p.directory.Table().Edition().Term < table.Edition().Term {
			left = append(left, fmt.Sprintf("%v has not got beyond edition %d of the directory", p, p.directory.Table().Edition().Term))
		}
	}
	if s := w.ledger.state.Status(); s.Unready+s.Incomplete > 0 {
		left = append(left, "a cohort has not finished its handover")
	}
	return append(left, w.unreported()...)
}

// awaitRepair runs until nothing is left to repair. Tenures that keep ending can
// put that off for ever, so it is each shortfall that has a time limit. Every
// one that arises during recovery is followed to its end.
func (w *world) awaitRepair() {
	var since map[string]time.Duration
	for end := w.now + recovery; ; w.runFor(2 * time.Second) {
		w.crowdHolders()
		still := make(map[string]time.Duration)
		for _, shortfall := range w.shortfalls() {
			switch began := cmp.Or(since[shortfall], w.now); {
			case w.now-began > maxShortfall:
				w.violate("for over %v without a fault, %s", maxShortfall, shortfall)
				return
			case began <= end:
				still[shortfall] = began
			}
		}
		since = still
		if len(since) == 0 {
			return
		}
	}
}

// judge ends a run: repair must be over, and the network must work again.
func (w *world) judge() {
	w.awaitRepair()
	c, done := w.clients[0], false
	c.spawn(time.Minute, func(t *task) {
		// Rot from before the calm may only now open a gap, and what was written before that is never confirmed. Nothing else may.
		for written := false; !done && t.Err() == nil; {
			if !written || w.rotting && w.truth.hidden(w.blocks[0], w.truth.newestSaved(w.blocks[0])) {
				written = c.write(t, w.names[0], false)
			}
			done = t.sleep(time.Second) && written && c.read(t, w.names[0])
		}
	})
	for waited := 0; !done && waited < 60; waited++ {
		w.runFor(time.Second)
	}
	if !done {
		w.violate("a minute after repair, the network still does not save a write and confirm a read")
	}
	if w.granting {
		w.judgeRevocation()
	}
	w.judgeSurvival()
	w.judgeProposals()
}

// judgeRevocation has the revoked writer try once more, when every honest peer has had time to hear.
func (w *world) judgeRevocation() {
	w.runFor(w.genesis.Timing.Lease.Std())
	c, before := w.clients[len(w.clients)-1], len(w.truth.provable)
	c.spawn(3*time.Second, func(t *task) { c.write(t, w.names[0], false) })
	w.runFor(3 * time.Second)
	if slices.ContainsFunc(w.truth.provable[before:], func(p *proof.Proposal) bool { return p.Grant != nil }) {
		w.violate("a writer got its votes long after it was revoked")
	}
}
