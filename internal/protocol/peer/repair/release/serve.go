package release

import (
	"cmp"
	"errors"
	"slices"

	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// mayHaveHeld reports whether the sender of a proof is a peer, and so may have been given it to keep.
func (r *Releaser) mayHaveHeld(sender proof.Key, p *proof.Proof) bool {
	return p.Charter.Seat(sender) >= 0 || r.Neighbour(sender) ||
		slices.ContainsFunc(r.Acquaintances(), func(c proof.Contact) bool { return c.ID == sender })
}

func (r *Releaser) ServeSurvey(m *wire.Survey) (*wire.Surveyed, error) {
	s := &wire.Surveyed{Custody: make([]wire.Custody, len(m.Holdings))}
	if standing, seated := r.Seats.Standing(m.Block); seated {
		s.Standing = standing
	}
	if len(m.Holdings) == 0 {
		return s, nil
	}
	// A survey is mostly of a run of revisions, which one scan finds far sooner than a lookup for each.
	run, err := r.Store.Scan(proof.Prefix{}, proof.Ref{Block: m.Holdings[0].Ref.Block}, len(m.Holdings)*9/8)
	if err != nil {
		return nil, err
	}
	for i, h := range m.Holdings {
		for len(run) > 0 && run[0].Block.Compare(h.Ref.Block) < 0 {
			run = run[1:]
		}
		if j := slices.IndexFunc(run, func(e store.Entry) bool { return e.Ref == h.Ref }); j >= 0 {
			s.Custody[i] = r.custodyGiven(h, run[j])
		} else if s.Custody[i], err = r.CustodyOf(h); err != nil {
			return nil, err
		}
	}
	return s, nil
}

func (r *Releaser) CustodyOf(h wire.Holding) (wire.Custody, error) {
	e, err := r.Store.Entry(h.Ref)
	if errors.Is(err, store.ErrNotFound) {
		if pruned, err := r.Store.Pruned(h.Ref); pruned || err != nil {
			return wire.Pruned, err
		}
		return wire.Lacks, nil
	} else if err != nil {
		return wire.Lacks, err
	}
	return r.custodyGiven(h, e), nil
}

func (r *Releaser) custodyGiven(h wire.Holding, e store.Entry) wire.Custody {
	if r.Store.CannotRead(e.Ref) {
		return wire.Lacks
	}
	needsBytes, needsStamp := h.Bytes && !e.Held, h.Stamp && !e.Stamped
	if !needsBytes && !needsStamp {
		return wire.Has
	}
	if _, missed := r.Missed.Get(h.Ref); needsBytes && missed || needsStamp && e.Unanchored {
		return wire.Lacks
	}
	return wire.Expects
}

func (r *Releaser) ServeOffer(from proof.Key, m *wire.Offer) (*wire.Done, error) {
	r.NoteSeats()
	err := r.takeOffer(from, m)
	return &wire.Done{}, cmp.Or(r.Store.Sync(), err)
}

// takeOffer stops at the first copy that fails, so a forger buys one check.
func (r *Releaser) takeOffer(from proof.Key, m *wire.Offer) error {
	for i := range m.Copies {
		c := &m.Copies[i]
		if _, seated := r.Seats.Standing(c.Proof.Proposal.Block()); !seated {
			return wire.ErrNotSeated
		}
		if r.hasAllOf(c) || r.IsLateAndBare(&c.Proof, c.Bytes) && !r.mayHaveHeld(from, &c.Proof) {
			continue
		}
		r.Progress.Moved.Add(uint64(len(c.Bytes)))
		added, err := r.Take(&c.Proof, c.Bytes, false)
		if added.New && added.Held && len(c.Bytes) > 0 {
			r.Progress.Repaired(r.Now())
		}
		if err != nil && !errors.Is(err, store.ErrPruned) {
			r.Blame(from, c.Proof.Proposal.Ref(), err)
			return err
		}
		if err == nil {
			r.certifier.TakeCertificateOf(added.Ref, m.Certificates, false)
		}
	}
	return nil
}

// hasAllOf reports whether a copy would add nothing even if it is true. Anyone can replay those, so they are not checked.
func (r *Releaser) hasAllOf(c *wire.Copy) bool {
	custody, _ := r.CustodyOf(wire.Holding{Ref: c.Proof.Proposal.Ref(), Bytes: len(c.Bytes) > 0, Stamp: c.Proof.Stamp != nil})
	return custody == wire.Has || custody == wire.Pruned
}
