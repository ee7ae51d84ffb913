package core

import (
	"slices"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/proof"
)

// reportClash reports the next revision after v, which has just been added,
// if that was written with other bytes while v was lost. The later one stays the newest.
func (r *Core) reportClash(v proof.Verified) {
	ref, returned := v.Ref(), &v.Proof().Proposal
	// A proof that this store has had before, and lost to damage, has not come back from anywhere.
	if !r.inGap(ref) || r.Findings.Names(findings.Finding{Kind: findings.Corruption, Ref: ref}) {
		return
	}
	next, err := r.Store.Scan(proof.Prefix{}, ref, 1)
	if err != nil || len(next) == 0 || next[0].Block != ref.Block {
		return
	}
	later, err := r.Store.Proof(next[0].Ref)
	if err != nil || !r.wasWrittenWithout(later, ref.Revision) {
		return
	}
	// A whole history may come back, and its newest revision stands for the rest, whether or not that clashes.
	for _, f := range r.Findings.Open(findings.Clash) {
		if f.Ref == next[0].Ref && ref.Revision.After(f.Subject().Returned()) {
			r.Findings.Withdraw(f)
		}
	}
	if later.Proposal.Content != returned.Content {
		r.Report(findings.NewClash(next[0].Ref, ref.Revision))
		// Nothing in the store will show in which order the two came, so this cannot wait for the next saving.
		if err := r.SaveFindings(); err != nil {
			r.Log.Error("a clash is not saved yet", "err", err)
		}
	}
}

// wasWrittenWithout reports whether the cohort had lost a revision when it made p.
// That a revision arrives late does not show it, since a new member copies them in any order.
func (r *Core) wasWrittenWithout(p *proof.Proof, lost proof.Revision) bool {
	ch := &p.Charter
	if !ch.Gap.Hides(lost) {
		return false
	}
	if p.Proposal.Conditional && lost.After(p.Proposal.Parent) {
		return true // it would have made the condition false
	}
	if r.hasTakenOver(p.Proposal.Block(), ch.Term+1) {
		return true // had the cohort held the revision when it made p, that handover would have brought it
	}
	// A member votes only once it has copied all that the cohort has, unless the term is incomplete.
	// That tells nothing if it has released those copies since, and is getting them for a second time.
	seat := ch.Seat(r.Self)
	return seat >= 0 && p.Votes.Has(seat) && ch.Members[seat].Store == r.Store.ID() && !ch.Incomplete() &&
		!r.releasedSince(p.Proposal.Block(), ch.Term)
}

// hasTakenOver reports whether the peer has finished a complete handover to a block's present term,
// which is no older than the given one, and has lost or released nothing since. That takes no lease.
func (r *Core) hasTakenOver(block proof.BlockID, since proof.Term) bool {
	standing, _ := r.Seats.Standing(block)
	return standing.Term >= since && slices.ContainsFunc(r.Seats.Routes(), func(route *wire.Route) bool {
		ch := &route.Charter
		return ch.Prefix.Contains(block) && ch.Term == standing.Term && !ch.Incomplete() && r.Store.ReadySince(ch.Prefix, ch.Term) &&
			ch.Members[ch.Seat(r.Self)].Store == r.Store.ID() && !r.releasedSince(block, ch.Term)
	})
}

const (
	releasesNote = "repair/releases"
	maxReleases  = 1024
)

// releases says, for each cohort in which the peer has dropped copies, the latest term to which it has left them. The oldest come first.
type releases []released

type released struct {
	prefix proof.Prefix
	term   proof.Term
}

func (l *releases) Code(c *codec.Coder) {
	codec.ListFunc(c, (*[]released)(l), maxReleases, func(e *released) {
		e.prefix.Code(c)
		codec.Uint(c, &e.term)
	})
}

func (r *Core) releases() (list releases, err error) {
	note, err := r.Store.Note(releasesNote)
	if err != nil && !Gone(err) {
		return nil, err
	} else if len(note) == 0 {
		return nil, nil
	}
	err = codec.Decode(note, &list)
	return list, err
}

// NoteRelease must come before the copies are dropped.
func (r *Core) NoteRelease(prefix proof.Prefix, term proof.Term) error {
	list, err := r.releases()
	if err != nil || slices.Contains(list, released{prefix, term}) {
		return err
	}
	list = slices.DeleteFunc(list, func(e released) bool { return prefix.Covers(e.prefix) && e.term <= term })
	if len(list) == maxReleases { // the two oldest become one that covers every block
		list[1] = released{term: max(list[0].term, list[1].term)}
		list = list[1:]
	}
	list = append(list, released{prefix, term})
	return r.Store.SetNote(releasesNote, codec.Encode(&list))
}

// releasedSince reports whether the peer may have dropped copies of a block after a term.
func (r *Core) releasedSince(block proof.BlockID, term proof.Term) bool {
	list, err := r.releases()
	return err != nil || slices.ContainsFunc(list, func(e released) bool { return e.prefix.Contains(block) && e.term > term })
}
