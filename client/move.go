package client

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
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
	// It is all that was saved only if it lists no cohort in Unsure or in Gaps.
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

// MoveOptions adjusts a move. Whatever is moved is fresh and anchored in the new network,
// so a block that is not so in the old one is refused unless its owner accepts that.
type MoveOptions struct {
	// AcceptGap moves what is left of a cohort that has lost terms. The gain was not measured. It is off because a stale revision
	// then becomes fresh in the new network. Set it once every old peer that can be started is running. See
	// journal/bugs/archive-3.md.
	AcceptGap bool // move a block though lost terms may have held something newer
	// AcceptUnanchored moves blocks that would otherwise be left behind. The gain was not measured. It is off because a revision
	// that may be forged then becomes anchored, and signed by the owner. Set it if the revisions that the move names are yours. See
	// journal/bugs/archive-24.md.
	AcceptUnanchored bool // move a block though it has unanchored revisions
	// Timeout is zero by default, so that a call goes on while its bytes move. Set it only if each call must end by a certain time,
	// a gain that was not measured. See journal/slow-lines.md.
	Timeout time.Duration // of each call that the move makes, as for [WithTimeout]
}

// Move is [Client.MoveWith] with no options.
func (c *Client) Move(ctx context.Context, from *Network, history []*Remnant) (written int, err error) {
	return c.MoveWith(ctx, from, history, MoveOptions{})
}

// MoveWith writes one block of another network's [Salvage] to this client's collection, under the same name and with
// its revisions in the same order. It returns how many it wrote, and leaves out those that an earlier move did.
// It succeeds only if every revision that may have been saved is there, and the newest of them came last.
//
// A block that has been given other content meanwhile is left as it is, with ErrConflict. A revision whose bytes nobody
// serves is passed over, with ErrRefused, so that the later ones are not lost with it. If a later move
// can have those bytes, it writes them, and then the newest again. What the owner has pruned in the new network is not written again.
func (c *Client) MoveWith(ctx context.Context, from *Network, history []*Remnant, o MoveOptions) (written int, err error) {
	name := history[0].Proof().Proposal.Name
	defer annotate(&err, "move", name)
	if err := o.check(history); err != nil {
		return 0, err
	}
	for attempt := 1; ; attempt++ {
		m := &move{MoveOptions: o, to: c, from: from, name: name, history: withoutRetries(history), condition: PutOptions{IfAbsent: true}, top: -1}
		if done, err := m.resume(ctx); done || err != nil {
			return written, err
		}
		err = m.run(ctx)
		// A conflict may be with a write that an earlier move left unfinished. Only the log can tell.
		if written += m.written; !errors.Is(err, ErrConflict) || attempt == moveAttempts {
			return written, err
		}
	}
}

// moveAttempts leaves room to spare: one attempt finishes whatever earlier moves have left pending, and the next meets none of it.
const moveAttempts = 4

// check refuses a history with a doubt that has not been accepted.
func (o MoveOptions) check(history []*Remnant) (err error) {
	if newest := history[newestSaved(history)]; newest.Gap && !o.AcceptGap {
		err = fmt.Errorf("%w: %w: revisions after %v may have been saved and lost", ErrRefused, ErrGap, newest.Revision())
	}
	for _, r := range history {
		if r.Verdict() != proof.Anchored && !o.AcceptUnanchored {
			err = errors.Join(err, fmt.Errorf("%w: revision %v is unanchored", ErrRefused, r.Revision()))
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
	return a.Proposal.ID == b.Proposal.ID && a.Proposal.Content == b.Proposal.Content && a.Proposal.Deleted == b.Proposal.Deleted
}

// A move brings one block over.
type move struct {
	MoveOptions
	to   *Client
	from *Network
	name string

	history   []*Remnant
	moved     []proof.Revision // where each of those is in the new network, or zero
	sum       tally            // of those, and of the ones that have been moved and pruned
	top       int              // the last of them that is there, or -1
	buried    bool             // that one must be written again, for the block to end on it
	condition PutOptions       // that the block is as the move last saw it
	written   int
}

// resume finds out what earlier moves have written. It reports whether they wrote it all, and the owner has gone on from there.
func (m *move) resume(ctx context.Context) (done bool, err error) {
	ctx, cancel := WithTimeout(ctx, m.Timeout)
	defer cancel()
	m.moved = make([]proof.Revision, len(m.history))
	log, err := m.to.Log(ctx, m.name)
	switch {
	case errors.Is(err, ErrAbsent):
		return false, nil
	case err != nil:
		return false, err
	case !log[0].Settled && !log[0].Gap:
		return false, fmt.Errorf("%w: the new network cannot confirm what it has of this block", ErrRefused)
	}
	m.condition = PutOptions{IfRevision: log[0].Revision}
	fresh, untraced := !log[0].Gap, slices.ContainsFunc(log, isOrder) && !m.skipPruned(log)
	foreign := false
	log = slices.CompactFunc(log, func(a, b *Block) bool { return isRetry(a.Proof, b.Proof) })
	for i, b := range slices.Backward(log) {
		if isOrder(b) && i < len(log)-1 {
			continue // it only repeats the revision before it
		}
		if foreign = !m.recognise(b); foreign && isInterim(b.Proof.Proposal.ID) {
			foreign, m.buried = false, m.top >= 0 // an old revision that is no longer listed
		}
	}
	unfinished := m.buried
	for i := range m.history {
		unfinished = unfinished || m.owes(i)
	}
	switch {
	case untraced && unfinished:
		return false, fmt.Errorf("%w: it has been pruned in this network, and what is left does not show that all of it was moved", ErrConflict)
	case untraced:
		return true, nil
	case foreign && unfinished:
		return false, fmt.Errorf("%w: it has been given other content in this network", ErrConflict)
	case foreign || m.buried:
		return foreign, nil
	}
	// The last move may have been stopped before its write was saved.
	newest, err := m.to.Get(ctx, m.name, GetOptions{NoBytes: true, Strict: fresh})
	if errors.Is(err, ErrAbsent) { // a tombstone, which the cohort has confirmed
		return false, nil
	}
	m.buried = err == nil && !newest.Kept
	return false, err
}

func isOrder(b *Block) bool { return !b.Proof.Proposal.KeepFrom.IsZero() }

// skipPruned leaves out the old revisions that come before the oldest which a prune has kept in the new network.
// It reports false unless that one shows that all of them had been moved: the owner can have meant to drop no other.
func (m *move) skipPruned(log []*Block) bool {
	oldest := log[len(log)-1]
	if !slices.ContainsFunc(log, func(b *Block) bool { return b.Proof.Proposal.KeepFrom == oldest.Revision }) {
		return false // the one that was to be kept is lost
	}
	var before tally
	for i, r := range m.history {
		if id := oldest.Proof.Proposal.ID; id == reached(id, before, r) {
			m.history, m.moved, m.sum = m.history[i:], m.moved[i:], before
			return true
		}
		before = before.with(r)
	}
	return false
}

// owes reports whether the i'th revision may have been saved, and has yet to be moved.
func (m *move) owes(i int) bool { return m.moved[i].IsZero() && !m.history[i].Unsaved }

// recognise takes the next revision of the new network's log, and reports whether a move could have written it.
func (m *move) recognise(b *Block) bool {
	// A write that bears no mark is the owner's, whatever it repeats, unless the move would end on the same.
	id := b.Proof.Proposal.ID
	owners := !isInterim(id) && id != final(id) && !m.history[newestSaved(m.history)].Same(b.Proof)
	if owners && b.Deleted {
		return false // all deletions look alike, so it stands for no old one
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
	if old {
		m.buried = !m.history[m.top].Same(b.Proof)
	}
	return old && !m.buried && !owners
}

// note takes note that the block now ends on the i'th of the old revisions.
func (m *move) note(i int, revision proof.Revision) {
	if m.moved[i].IsZero() {
		m.sum = m.sum.with(m.history[i])
	}
	m.moved[i], m.top = revision, max(m.top, i)
	m.buried = !m.history[m.top].Same(m.history[i].Proof())
}

// run writes the revisions that are lacking, and sees to it that the block ends on the newest that could be had.
func (m *move) run(ctx context.Context) (missing error) {
	for i := range m.history {
		if !m.moved[i].IsZero() {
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
	data, err := m.bytes(ctx, m.top)
	if err == nil {
		err = m.write(ctx, m.top, data)
	}
	return errors.Join(missing, err)
}

// bytes fetches the content of the i'th revision from the old network, or else from the new one if that has it.
func (m *move) bytes(ctx context.Context, i int) ([]byte, error) {
	bounded, cancel := WithTimeout(ctx, m.Timeout)
	defer cancel()
	link, end := m.from.link(bounded)
	defer end()
	data, err := m.history[i].Bytes(link, m.from.quorum.Peers())
	if err == nil || m.moved[i].IsZero() {
		return data, err
	}
	bounded, cancel = WithTimeout(ctx, m.Timeout)
	defer cancel()
	b, err := m.to.Get(bounded, m.name, GetOptions{Revision: m.moved[i]})
	if err != nil {
		return nil, err
	}
	return b.Data, nil
}

func (m *move) write(ctx context.Context, i int, data []byte) error {
	ctx, cancel := WithTimeout(ctx, m.Timeout)
	defer cancel()
	change := proof.Change{Deleted: m.history[i].Proof().Proposal.Deleted}
	rand.Read(change.ID[:])
	if r := m.history[i]; i > m.top {
		change.ID = reached(change.ID, m.sum, r)
	} else if i == m.top {
		change.ID = reached(change.ID, m.sum.without(r), r)
	}
	if i < m.top || slices.ContainsFunc(m.history[i+1:], func(r *Remnant) bool { return !r.Unsaved }) {
		change.ID = interim(change.ID)
	} else {
		change.ID = final(change.ID)
	}
	saved, err := m.to.write(ctx, m.name, change, data, m.condition)
	if err != nil {
		return err
	}
	m.written, m.condition = m.written+1, PutOptions{IfRevision: saved.Revision}
	m.note(i, saved.Revision)
	return nil
}

// A tally stands for a set of old revisions. It leaves out those that were never saved.
type tally uint64

func tallyOf(r *Remnant) tally {
	if hash := r.Ref().Hash; !r.Unsaved {
		return tally(binary.BigEndian.Uint64(hash[:]))
	}
	return 0
}

func (t tally) with(r *Remnant) tally    { return t + tallyOf(r) }
func (t tally) without(r *Remnant) tally { return t - tallyOf(r) }

// reached marks the id of the write of r, in its second quarter, with r and with the old revisions that have been moved before it.
// So whichever revision a prune leaves as the oldest says which old ones have gone with it.
func reached(id proof.WriteID, before tally, r *Remnant) proof.WriteID {
	own := r.Ref().Hash
	hash := sha256.Sum256(binary.BigEndian.AppendUint64(own[:], uint64(before)))
	copy(id[len(id)/4:len(id)/2], hash[:])
	return id
}

// interim marks the id of a write that a move means to follow with a newer revision, by making its second half a hash
// of the first. So a later move cannot take that write for the owner's own, whatever the old network lists by then.
func interim(id proof.WriteID) proof.WriteID { return marked(id, "lanternpost/move") }

// final marks the id of any other write of a move.
func final(id proof.WriteID) proof.WriteID { return marked(id, "lanternpost/moved") }

func marked(id proof.WriteID, label string) proof.WriteID {
	const half = len(id) / 2
	hash := sha256.Sum256(append([]byte(label), id[:half]...))
	copy(id[half:], hash[:])
	return id
}

func isInterim(id proof.WriteID) bool { return id == interim(id) }
