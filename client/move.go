package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/survey"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

type (
	// A Salvage is the Blocks of one collection, as far as a network's peers can prove them.
	// It is all that was saved only if it lists no cohort in Unsure or in Gaps, and Writable is nil.
	Salvage = survey.Salvage
	// A Remnant is one revision in a Salvage.
	Remnant = survey.Remnant
)

// Salvage finds every revision of a collection, though all of the network's stewards may be gone for good.
// It takes as long as the peers have more to show, and its result takes about 2 KB of memory for each revision.
func (n *Network) Salvage(ctx context.Context, collection proof.Key) (*Salvage, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// Each request has its timeout, and the whole has none.
	link := rpc.NewLink(ctx, n.wrap(n.node.Watched(ctx, func(time.Time, int) {})))
	return n.surveyor().Salvage(link, collection)
}

// Content fetches the bytes of a revision in one of this network's salvages. If nobody serves them, it gives ErrRefused.
func (n *Network) Content(ctx context.Context, r *Remnant) ([]byte, error) {
	link, end := n.link(ctx)
	defer end()
	return r.Bytes(link, n.quorum.Peers())
}

// MoveOptions adjusts a move. Whatever is moved is fresh and anchored in the new network,
// so a block that is not so in the old one is refused unless its owner accepts that.
// To accept a gap or an unsure cohort is also to publish revisions that may have been pruned, by an order that was not found.
type MoveOptions struct {
	// PublishUnsure saves what is left of a cohort whose other members are gone for good. It is off because those may have had
	// an order to prune it. Set it once you have looked at the revisions. See journal/bugs/archive-214.md.
	PublishUnsure bool // move a block though too few members of its cohort vouch for their lists
	// AcceptGap moves what is left of a cohort that has lost terms. The gain was not measured. It is off because a stale revision
	// then becomes fresh in the new network. Set it once every old peer that can be started has had an hour to offer what it has. See
	// journal/bugs/archive-3.md and journal/bugs/archive-326.md.
	AcceptGap bool // move a block though lost terms may have held something newer
	// AcceptHandover moves a block whose cohort cannot show that its last handover ended. The gain was not measured.
	// It is off because former members may have a later write or an order to prune. Set it once every old peer that can be started
	// has had an hour to offer what it has. See journal/bugs/archive-210.md.
	AcceptHandover bool // take the lists of such a cohort to be whole
	// AcceptRestarts moves a block though members of its cohort have restarted without the stewards. The gain was
	// not measured. It is off because those may be restored backups, or may have been replaced while they were off, and other peers may
	// have later writes. Set it if no old peer was restored, and the old genesis has a running seed that served until the stewards stopped.
	// See journal/bugs/archive-321.md and journal/bugs/archive-325.md.
	AcceptRestarts bool // take the lists of such members to be whole
	// AcceptUnanchored moves blocks that would otherwise be left behind. The gain was not measured. It is off because a revision
	// that may be forged then becomes anchored, and signed by the owner. Set it if the revisions that the move names are yours. See
	// journal/bugs/archive-24.md.
	AcceptUnanchored bool // move a block though it has unanchored revisions
	// AcceptNewGap lets a move write a block of which the new network may have lost revisions. The gain was not measured. It is off
	// because an old revision then becomes fresh in place of a later write or deletion. Set it after [ErrNewGap], once every new peer
	// that can be started is running. See journal/bugs/archive-233.md.
	AcceptNewGap bool // write a block though that ends its gap in the new network
	// Timeout is zero by default, so that a call goes on while its bytes move. Set it only if each call must end by a certain time,
	// a gain that was not measured. See journal/slow-lines.md.
	Timeout time.Duration // of each call that the move makes, as for [WithTimeout]
}

// ErrHeldBack reports a block of which nothing was moved, because its old cohort is unsure or has a gap. It is also ErrRefused.
var ErrHeldBack = fmt.Errorf("%w: it may have been pruned, deleted or written since", ErrRefused)

// ErrNewGap reports a block that was not moved because the new network may have lost later writes to it. It is also ErrRefused and ErrGap.
var ErrNewGap = fmt.Errorf("%w: %w: revisions may have been saved in this network and lost", ErrRefused, ErrGap)

// Move is [Client.MoveWith] with no options.
func (c *Client) Move(ctx context.Context, from *Network, history []*Remnant) (written int, err error) {
	return c.MoveWith(ctx, from, history, MoveOptions{})
}

// MoveWith writes one block of another network's [Salvage] to this client's collection, under the same name and with
// its revisions in the same order. It returns how many it wrote, and leaves out those that an earlier move did. It gives back any bytes of those that have been lost.
// It succeeds only if every revision that may have been saved is there, and the newest of them came last.
//
// A block that has been given other content meanwhile is left with that content, and ErrConflict. A revision whose bytes nobody
// serves is passed over, with ErrRefused, so that the later ones are not lost with it. If a later move
// can have those bytes, it writes them, and then the newest again. What the owner has pruned in the new network is not written again.
// If an earlier move wrote a newer revision than any in history, the block still ends on that one.
//
// If the block's cohort is unsure or has a gap, history may lack a later write or an order to prune, so the move gives ErrHeldBack.
// With PublishUnsure it only adds to the end: it writes nothing that is older than what has been moved, and nothing over
// a write of the owner's. It fails if that leaves something out. A move never prunes.
func (c *Client) MoveWith(ctx context.Context, from *Network, history []*Remnant, o MoveOptions) (written int, err error) {
	name := history[0].Proof().Proposal.Name
	defer annotate(&err, "move", name)
	if err := o.check(history); err != nil {
		return 0, err
	}
	for attempt := 1; ; attempt++ {
		m := &move{MoveOptions: o, to: c.AllowCaveats(), from: from, name: name, history: withoutRetries(history), condition: PutOptions{IfAbsent: true, IfUnwritten: true}, top: -1, topMarked: -1}
		again, err := m.attempt(ctx)
		if written += m.written; !again || attempt == moveAttempts {
			return written, err
		}
	}
}

// moveAttempts leaves room to spare: one attempt finishes whatever earlier moves have left pending, one puts
// back the owner's write, and the next meets neither.
const moveAttempts = 4

// attempt reports whether another is needed, and then its error is the one to give if there is none.
// A write's conflict may be with one that an earlier move left unfinished. Only the log can tell.
func (m *move) attempt(ctx context.Context) (again bool, err error) {
	done, err := m.resume(ctx)
	if err != nil && !errors.Is(err, ErrConflict) && !errors.Is(err, errCopyLost) {
		return false, err
	}
	// Only a move that goes on, and ends on a listed revision, brings the owner's content back by itself.
	if m.ownBuried && (done || err != nil || m.isBelowUnlisted(len(m.history)-1)) {
		if failed := m.writeOwnAgain(ctx); failed != nil {
			return errors.Is(failed, ErrConflict), errors.Join(err, failed)
		}
		return true, fmt.Errorf("%w: an earlier move had written over the owner's content, which is now the newest again", ErrConflict)
	}
	if err != nil {
		return false, err
	}
	if !done {
		err = m.run(ctx)
	}
	return errors.Is(err, ErrConflict), err
}

// check refuses a history with a doubt that has not been accepted.
func (o MoveOptions) check(history []*Remnant) (err error) {
	if slices.ContainsFunc(history, func(r *Remnant) bool { return r.Gap }) && !o.AcceptGap {
		err = fmt.Errorf("%w: %w: its cohort has lost terms", ErrHeldBack, ErrGap)
	} else if o.unsureOf(history) && !o.PublishUnsure {
		err = fmt.Errorf("%w: its cohort cannot show that it has listed all that it saved", ErrHeldBack)
	}
	for _, r := range history {
		if r.Verdict() != proof.Anchored && !o.AcceptUnanchored {
			err = errors.Join(err, fmt.Errorf("%w: revision %v is %v", ErrRefused, r.Revision(), r.Verdict()))
		}
	}
	return err
}

// newestSaved returns the index of the last revision that may have been saved, or else 0. Those after it may not be moved.
func newestSaved(history []*Remnant) int {
	last := len(history) - 1
	for last > 0 && history[last].Unsaved {
		last--
	}
	return last
}

// withoutRetries keeps one revision of each write: the first that may have been saved, if any was.
func withoutRetries(history []*Remnant) (kept []*Remnant) {
	for _, r := range history {
		if last := len(kept) - 1; last < 0 || !isRetry(kept[last].Proof(), r.Proof()) {
			kept = append(kept, r)
		} else if kept[last].Unsaved {
			kept[last] = r
		}
	}
	return kept
}

// isRetry reports whether two revisions are one write, which can be in a log twice. A writer chooses its ids, so those alone show nothing.
func isRetry(a, b *proof.Proof) bool {
	return a.Proposal.ID == b.Proposal.ID && sameContent(a, b)
}

func sameContent(a, b *proof.Proof) bool {
	return a.Proposal.Content == b.Proposal.Content && a.Proposal.Deleted == b.Proposal.Deleted
}

// A move brings one block over.
type move struct {
	MoveOptions
	to   *Client
	from *Network
	name string

	gap      bool // the new network may have lost revisions of the block, or an order to prune it
	gapOnTop bool // and those may have been newer than any that it lists

	history   []*Remnant
	moved     []proof.Revision // where each of those is in the new network, or zero
	sum       tally            // of those, and of the ones that have been moved and pruned
	top       int              // the last of them that is there, or -1
	topMarked int              // the last of them that is there by more than its content, or -1
	unlisted  *oldCopy         // the newest of an earlier move's writes whose old revision is not among those
	buried    bool             // the newest that is there must be written again, for the block to end on it
	own       *Block           // the last write without a mark, or nil
	ownBuried bool             // a move has written other content over that, and was stopped before it wrote that again
	condition PutOptions       // that the block is as the move last saw it
	written   int

	taken map[proof.WriteID]bool // the ids in the new network's log
}

// An oldCopy is a revision of the new network that is a copy of the old one at some place.
type oldCopy struct {
	*Block
	place place
}

// resume finds out what earlier moves have written. It reports whether they wrote it all, and the owner has gone on from there.
func (m *move) resume(ctx context.Context) (done bool, err error) {
	listing, cancel := WithTimeout(ctx, m.Timeout)
	defer cancel()
	m.moved, m.taken = make([]proof.Revision, len(m.history)), make(map[proof.WriteID]bool)
	log, err := m.logHere(listing)
	switch {
	case errors.Is(err, ErrAbsent):
		return false, nil
	case err != nil:
		return false, err
	case !log[0].Settled && !log[0].Gap:
		return false, fmt.Errorf("%w: the new network cannot confirm what it has of this block", ErrRefused)
	}
	for _, b := range log {
		m.taken[b.Proof.Proposal.ID] = true
	}
	m.condition = PutOptions{IfRevision: log[0].Revision}
	fresh, untraced := !log[0].Gap, slices.ContainsFunc(log, isOrder) && !m.skipPruned(log)
	// This is whether the last write without a mark is in the way. Copies after it do not excuse it:
	// the move that wrote them took it for the newest, and may have been shown too little.
	foreign := false
	log = slices.CompactFunc(log, func(a, b *Block) bool { return isRetry(a.Proof, b.Proof) })
	for i, b := range slices.Backward(log) {
		if isOrder(b) && i < len(log)-1 {
			continue // it only repeats the revision before it
		}
		if at, marked := placeIn(b.Proof.Proposal.ID, m.oldNetwork()); marked {
			m.noteCopy(oldCopy{b, at})
		} else {
			m.own, foreign = b, !m.recognise(b)
		}
	}
	m.ownBuried = m.own != nil && !isOrder(m.own) && !sameContent(m.own.Proof, log[0].Proof)
	foreign = foreign || m.own != nil && m.unsure()
	if err := m.readBack(ctx); err != nil {
		return false, err
	}
	// Equal content does not show that the newest was there before the owner went on: it may have been an earlier revision's.
	last := newestSaved(m.history)
	unfinished := m.buried || foreign && m.topMarked < last && !m.history[last].Unsaved
	for i := range m.history {
		unfinished = unfinished || m.owes(i)
	}
	switch {
	case untraced && unfinished:
		return false, fmt.Errorf("%w: it has been pruned in this network, and what is left does not show that all of it was moved", ErrConflict)
	case untraced:
		return true, nil
	case foreign && unfinished && m.unsure():
		return false, fmt.Errorf("%w: it has been written in this network, and its old cohort cannot show which revision is the newest", ErrConflict)
	case foreign && unfinished:
		return false, fmt.Errorf("%w: it has been given other content in this network", ErrConflict)
	case unfinished && m.unlisted != nil && m.unlisted.place.compare(placeOf(m.history[last])) == 0:
		return false, fmt.Errorf("%w: an earlier move wrote a revision that the old network no longer lists, and which may be the newest", ErrConflict)
	case foreign || m.buried:
		return foreign, nil
	}
	// The last move may have been stopped before its write was saved.
	ctx, cancel = WithTimeout(ctx, m.Timeout)
	defer cancel()
	newest, err := m.to.Get(ctx, m.name, GetOptions{NoBytes: true, Strict: fresh})
	if errors.Is(err, ErrAbsent) { // a tombstone, which the cohort has confirmed
		_, m.buried = errors.AsType[unkept](err)
		return false, nil
	}
	m.buried = err == nil && !newest.Kept
	return false, err
}

// logHere lists the block in the new network, and notes whether it has a gap there.
// A floor that is above what a gap has left would refuse it for good, so a move that accepts the gap goes on without floors.
func (m *move) logHere(ctx context.Context) ([]*Block, error) {
	log, err := m.to.Log(ctx, m.name)
	m.gapOnTop = errors.Is(err, ErrGap) || err == nil && log[0].Gap
	m.gap = m.gapOnTop || err == nil && log[0].ListGap
	switch {
	case !m.gap || !errors.Is(err, ErrRefused):
		return log, err
	case !m.AcceptNewGap:
		return nil, ErrNewGap
	}
	m.to = m.to.WithoutFloors()
	return m.to.Log(ctx, m.name)
}

// writeHere writes the block on condition that it is as the move last saw it. If that would hide a gap, the gap must have been accepted.
func (m *move) writeHere(ctx context.Context, change proof.Change, data []byte, hidesGap bool) (*Block, error) {
	if hidesGap && !m.AcceptNewGap {
		return nil, ErrNewGap
	}
	condition := m.condition
	condition.ifNoGap = !m.AcceptNewGap // one may have opened since the block was listed
	saved, err := m.to.write(ctx, m.name, change, data, condition)
	if condition.ifNoGap && errors.Is(err, ErrGap) && errors.Is(err, ErrRefused) {
		return nil, ErrNewGap
	}
	return saved, err
}

func (m *move) oldNetwork() proof.Hash { return m.history[0].Proof().Proposal.Network }

// unsureOf reports whether a history may lack something that was saved.
func (o MoveOptions) unsureOf(history []*Remnant) bool {
	doubt := history[0].Unsure
	if doubt == nil {
		return false
	}
	return !doubt.Handover && !doubt.Restarts || doubt.Handover && !o.AcceptHandover || doubt.Restarts && !o.AcceptRestarts
}

func (m *move) unsure() bool { return m.unsureOf(m.history) }

func isOrder(b *Block) bool { return !b.Proof.Proposal.KeepFrom.IsZero() }

// skipPruned leaves out the old revisions that come before the oldest which a prune has kept in the new network.
// It reports false unless that one shows that all of them had been moved: the owner can have meant to drop no other.
func (m *move) skipPruned(log []*Block) bool {
	oldest := log[len(log)-1]
	if !slices.ContainsFunc(log, func(b *Block) bool { return b.Proof.Proposal.KeepFrom == oldest.Revision }) {
		return false // the one that was to be kept is lost
	}
	id, before := oldest.Proof.Proposal.ID, tally(0)
	at, marked := placeIn(id, m.oldNetwork())
	for i, r := range m.history {
		if marked && at == placeOf(r) && traceIn(id) == traceOf(before, r) {
			m.history, m.moved, m.sum = m.history[i:], m.moved[i:], before
			return true
		}
		before = before.with(r)
	}
	return false
}

// owes reports whether the i'th revision may have been saved, and has yet to be moved.
func (m *move) owes(i int) bool { return m.moved[i].IsZero() && !m.history[i].Unsaved }

// noteCopy takes the next revision of the new network's log, which a move has written.
func (m *move) noteCopy(b oldCopy) {
	if i := slices.IndexFunc(m.history, func(r *Remnant) bool { return placeOf(r) == b.place && r.Same(b.Proof) }); i >= 0 {
		m.topMarked = max(m.topMarked, i)
		m.note(i, b.Revision)
		return
	}
	// It may have been pruned in the old network, or never saved, or those who have it may be down. So it can be of any age.
	if m.unlisted == nil || b.place.compare(m.unlisted.place) >= 0 {
		m.unlisted = &b
	}
	m.endOn(b.Proof)
}

// recognise takes the next revision of the new network's log, which bears no mark. It is the owner's, or that of an earlier
// release's move, and stands for an old one with the same content. It reports whether the move may write over it.
func (m *move) recognise(b *Block) bool {
	// It is taken for the owner's, whatever it repeats, unless the move would end on the same.
	owners := !m.history[newestSaved(m.history)].Same(b.Proof)
	if owners && b.Deleted {
		return false // all deletions look alike, so it stands for no old one
	} else if !owners {
		m.unlisted = nil // the owner has chosen which is to be the newest
	}
	old := false
	for i, r := range m.history {
		if !r.Same(b.Proof) {
			continue
		}
		if old = true; m.moved[i].IsZero() {
			m.note(i, b.Revision)
			return !owners
		}
	}
	if old && !owners { // what the owner has written leaves a move nothing to write again
		m.endOn(b.Proof)
	}
	return old && !m.buried && !owners
}

// note takes note that the block now ends on the i'th of the old revisions.
func (m *move) note(i int, revision proof.Revision) {
	if m.moved[i].IsZero() {
		m.sum = m.sum.with(m.history[i])
	}
	m.moved[i], m.top = revision, max(m.top, i)
	m.endOn(m.history[i].Proof())
}

// endOn takes note that the block now ends on the content of p.
func (m *move) endOn(p *proof.Proof) {
	if m.isBelowUnlisted(m.top) {
		m.buried = !sameContent(m.unlisted.Proof, p)
	} else {
		m.buried = !m.history[m.top].Same(p)
	}
}

// isBelowUnlisted reports whether an earlier move wrote something newer than the i'th revision, which is not listed now. i may be -1.
func (m *move) isBelowUnlisted(i int) bool {
	return m.unlisted != nil && (i < 0 || m.unlisted.place.compare(placeOf(m.history[i])) > 0)
}

// comesLate reports whether something newer than the i'th revision has been moved.
func (m *move) comesLate(i int) bool { return i < m.top || m.isBelowUnlisted(i) }

// run writes the revisions that are lacking, and sees to it that the block ends on the newest that could be had.
func (m *move) run(ctx context.Context) (missing error) {
	for i := range m.history {
		if !m.moved[i].IsZero() {
			continue
		}
		if m.unsure() && m.comesLate(i) {
			if m.owes(i) && !errors.Is(missing, errMayBePruned) {
				missing = errors.Join(missing, errMayBePruned)
			}
			continue
		}
		data, err := m.bytes(ctx, i)
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case err == nil:
			if err := m.write(ctx, i, data); err != nil {
				return err
			}
		case m.owes(i):
			missing = errors.Join(missing, err)
		}
	}
	if !m.buried {
		return missing
	}
	return errors.Join(missing, m.writeNewestAgain(ctx))
}

var errMayBePruned = fmt.Errorf("%w: an earlier move left out older revisions, and too few old members vouch that they were not pruned", ErrRefused)

// writeOwnAgain puts the owner's write back on top. It bears no mark, so that it is still taken for the owner's.
func (m *move) writeOwnAgain(ctx context.Context) (err error) {
	var data []byte
	if !m.own.Deleted {
		if data, err = m.bytesHere(ctx, m.own.Revision); err != nil {
			return err
		}
	}
	ctx, cancel := WithTimeout(ctx, m.Timeout)
	defer cancel()
	if _, err = m.writeHere(ctx, proof.Change{Deleted: m.own.Deleted}, data, m.gapOnTop); err == nil {
		m.written++
	}
	return err
}

func (m *move) writeNewestAgain(ctx context.Context) error {
	if !m.isBelowUnlisted(m.top) {
		data, err := m.bytes(ctx, m.top)
		if err != nil {
			return err
		}
		return m.write(ctx, m.top, data)
	}
	var data []byte
	var err error
	if !m.unlisted.Deleted {
		data, err = m.bytesHere(ctx, m.unlisted.Revision)
	}
	if err == nil {
		_, err = m.save(ctx, m.unlisted.Proof, m.unlisted.place, trace{}, data)
	}
	return err
}

// bytes fetches the content of the i'th revision from the old network, or else from the new one if that has it.
func (m *move) bytes(ctx context.Context, i int) ([]byte, error) {
	bounded, cancel := WithTimeout(ctx, m.Timeout)
	defer cancel()
	link, end := m.from.link(bounded)
	defer end()
	data, err := m.history[i].Bytes(link, m.from.quorum.Peers())
	switch {
	case err != nil && !m.moved[i].IsZero():
		return m.bytesHere(ctx, m.moved[i])
	case err != nil && m.own != nil && m.history[i].Same(m.own.Proof):
		return m.bytesHere(ctx, m.own.Revision)
	}
	return data, err
}

// bytesHere fetches the content of a revision of the new network.
func (m *move) bytesHere(ctx context.Context, revision proof.Revision) ([]byte, error) {
	ctx, cancel := WithTimeout(ctx, m.Timeout)
	defer cancel()
	b, err := m.to.Get(ctx, m.name, GetOptions{Revision: revision})
	if err != nil {
		return nil, err
	}
	return b.Data, nil
}

// write saves a copy of the i'th revision.
func (m *move) write(ctx context.Context, i int, data []byte) error {
	r, t := m.history[i], trace{}
	switch {
	case m.comesLate(i): // a prune that keeps it drops newer ones too
	case i == m.top:
		t = traceOf(m.sum.without(r), r)
	default:
		t = traceOf(m.sum, r)
	}
	saved, err := m.save(ctx, r.Proof(), placeOf(r), t, data)
	if err == nil {
		m.note(i, saved)
	}
	return err
}

// save writes the content of like, marked as a copy of the old revision at a place.
func (m *move) save(ctx context.Context, like *proof.Proof, at place, t trace, data []byte) (proof.Revision, error) {
	ctx, cancel := WithTimeout(ctx, m.Timeout)
	defer cancel()
	change := proof.Change{ID: newMark(m.oldNetwork(), plainSeal, at, t, m.taken), Deleted: like.Proposal.Deleted}
	m.taken[change.ID] = true
	saved, err := m.writeHere(ctx, change, data, m.gap)
	if err != nil {
		return proof.Revision{}, err
	}
	m.written, m.condition = m.written+1, PutOptions{IfRevision: saved.Revision}
	return saved.Revision, nil
}
