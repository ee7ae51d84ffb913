package repair

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/piece"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// maxServing is how many revisions are kept in memory while they leave in pieces.
const maxServing = 16

// Handle answers a request of repair, findings or status. To any other it returns nil.
func (r *Repairer) Handle(from proof.Key, request wire.Message) wire.Message {
	switch m := request.(type) {
	case *wire.Urgent:
		return reply(r.serveUrgent(m))
	case *wire.AskStatus:
		return reply(r.Status())
	case *wire.AskParts:
		return reply(r.parts(m.Prefix))
	case *wire.ListFindings:
		return r.serveFindings()
	case *wire.ListMissing:
		return reply(r.serveMissing(m))
	case *wire.Compare:
		return reply(r.serveCompare(from, m))
	case *wire.FetchProofs:
		return reply(r.serveProofs(m))
	case *wire.FetchStamped:
		return r.serveStamped(m)
	case *wire.Salvage:
		return reply(r.serveSalvage(m))
	case *wire.FetchOrders:
		return reply(r.serveOrders(m))
	case *wire.Survey:
		return reply(r.serveSurvey(m))
	case *wire.Certify:
		return reply(r.serveCertify(from, &m.Certificate))
	case *wire.AskAcks:
		return reply(r.acknowledgements(m.Refs, r.Neighbour(from)))
	case *wire.ListProposals:
		refs, next, err := r.cfg.Store.ScanPending(m.Prefix, m.After, m.Before, wire.MaxHoldings)
		return reply(&wire.Proposals{Refs: refs, Next: next}, err)
	case *wire.AskProposals:
		return reply(r.serveProposals(m))
	case *wire.FetchBlocks:
		return reply(r.serveBlocks(m))
	case *wire.CopyPiece:
		return reply(r.servePiece(m))
	case *wire.AskSample:
		return reply(r.serveSample(m))
	case *wire.Challenge:
		return reply(r.serveChallenge(m))
	case *wire.Errand:
		return reply(r.serveErrand(from, m))
	case *wire.Offer:
		return reply(r.serveOffer(from, m))
	}
	return nil
}

func reply(m wire.Message, err error) wire.Message {
	switch {
	case errors.Is(err, store.ErrFull):
		return wire.Fail(wire.ErrFull)
	case errors.Is(err, proof.ErrUnknownCouncil): // no fault of the sender's, if this peer is behind
		return wire.Fail(fmt.Errorf("%w: %w", wire.ErrBusy, proof.ErrUnknownCouncil))
	case err != nil:
		return wire.Fail(err)
	}
	return m
}

// gone reports whether err says only that the store has not got something.
func gone(err error) bool {
	return errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrPruned) || errors.Is(err, store.ErrCorrupt)
}

func (r *Repairer) serveUrgent(m *wire.Urgent) (answer wire.Message, err error) {
	var spans []proof.Prefix
	serve := func() { answer, err = r.serveProofs(m.FetchProofs) }
	switch {
	case m.Compare != nil:
		serve = func() { answer, err = r.compare(m.Compare) }
		for _, s := range m.Compare.Spans {
			spans = append(spans, s.Prefix)
		}
	case m.FetchProofs == nil:
		return nil, wire.ErrInvalid
	}
	if lost := r.cfg.Store.Vouch(m.Store, spans, serve); lost != nil {
		return nil, fmt.Errorf("%w: %w", wire.ErrMissing, lost)
	}
	return answer, err
}

func (r *Repairer) serveProofs(m *wire.FetchProofs) (*wire.Proofs, error) {
	page := &wire.Proofs{Proofs: make([]proof.Proof, len(m.Refs))}
	for i, ref := range m.Refs {
		p, err := r.cfg.Store.Proof(ref)
		if gone(err) {
			return nil, fmt.Errorf("%w: the proof of %v", wire.ErrMissing, ref)
		} else if err != nil {
			return nil, err
		}
		page.Proofs[i], page.Certificates = *p, r.withCertificate(page.Certificates, ref)
	}
	return page, nil
}

func (r *Repairer) serveOrders(m *wire.FetchOrders) (*wire.Proofs, error) {
	orders := new(wire.Proofs)
	for _, block := range m.Blocks {
		if p, err := r.cfg.Store.Order(block); err == nil {
			orders.Proofs = append(orders.Proofs, *p)
		} else if !gone(err) {
			return nil, err
		}
	}
	return orders, nil
}

func (r *Repairer) serveBlocks(m *wire.FetchBlocks) (*wire.Blocks, error) {
	blocks, total := make([]wire.Bytes, len(m.Refs)), 0
	for i, ref := range m.Refs {
		bytes, err := r.Bytes(ref)
		if err != nil && !gone(err) {
			return nil, err
		}
		total += len(bytes)
		if total > flow.PartBytes {
			return nil, fmt.Errorf("%w: more bytes than one reply can carry", wire.ErrInvalid)
		}
		blocks[i].Bytes = bytes
	}
	return &wire.Blocks{Blocks: blocks}, nil
}

// servePiece keeps a revision in memory until its last piece has left, so as to read and check it once.
func (r *Repairer) servePiece(m *wire.CopyPiece) (*wire.Piece, error) {
	pieces, ok := r.serving.Get(m.Ref)
	if !ok {
		proposal, err := r.cfg.Store.Proposal(m.Ref)
		var bytes []byte
		if err == nil {
			bytes, err = r.Bytes(m.Ref)
		}
		if gone(err) {
			return nil, wire.ErrMissing
		} else if err != nil {
			return nil, err
		}
		pieces = piece.Cut(proposal, bytes)
		r.serving.Put(m.Ref, pieces)
	}
	if m.Index >= len(pieces)-1 {
		r.serving.Delete(m.Ref)
	}
	if m.Index >= len(pieces) {
		return nil, fmt.Errorf("%w: no such piece", wire.ErrInvalid)
	}
	return pieces[m.Index], nil
}

func (r *Repairer) serveSurvey(m *wire.Survey) (*wire.Surveyed, error) {
	s := &wire.Surveyed{Custody: make([]wire.Custody, len(m.Holdings))}
	if standing, seated := r.cfg.Seats.Standing(m.Block); seated {
		s.Standing = standing
	}
	if len(m.Holdings) == 0 {
		return s, nil
	}
	// A survey is mostly of a run of revisions, which one scan finds far sooner than a lookup for each.
	run, err := r.cfg.Store.Scan(proof.Prefix{}, proof.Ref{Block: m.Holdings[0].Ref.Block}, len(m.Holdings)*9/8)
	if err != nil {
		return nil, err
	}
	for i, h := range m.Holdings {
		for len(run) > 0 && run[0].Block.Compare(h.Ref.Block) < 0 {
			run = run[1:]
		}
		if j := slices.IndexFunc(run, func(e store.Entry) bool { return e.Ref == h.Ref }); j >= 0 {
			s.Custody[i] = r.custodyGiven(h, run[j])
		} else if s.Custody[i], err = r.custodyOf(h); err != nil {
			return nil, err
		}
	}
	return s, nil
}

func (r *Repairer) custodyOf(h wire.Holding) (wire.Custody, error) {
	e, err := r.cfg.Store.Entry(h.Ref)
	if errors.Is(err, store.ErrNotFound) {
		if pruned, err := r.cfg.Store.Pruned(h.Ref); pruned || err != nil {
			return wire.Pruned, err
		}
		return wire.Lacks, nil
	} else if err != nil {
		return wire.Lacks, err
	}
	return r.custodyGiven(h, e), nil
}

func (r *Repairer) custodyGiven(h wire.Holding, e store.Entry) wire.Custody {
	if r.cfg.Store.CannotRead(e.Ref) {
		return wire.Lacks
	}
	needsBytes, needsStamp := h.Bytes && !e.Held, h.Stamp && !e.Stamped
	if !needsBytes && !needsStamp {
		return wire.Has
	}
	if _, missed := r.missed.Get(h.Ref); needsBytes && missed || needsStamp && e.Unanchored {
		return wire.Lacks
	}
	return wire.Expects
}

func (r *Repairer) serveOffer(from proof.Key, m *wire.Offer) (*wire.Done, error) {
	r.noteSeats()
	err := r.takeOffer(from, m)
	return &wire.Done{}, cmp.Or(r.cfg.Store.Sync(), err)
}

// takeOffer stops at the first copy that fails, so a forger buys one check.
func (r *Repairer) takeOffer(from proof.Key, m *wire.Offer) error {
	for i := range m.Copies {
		c := &m.Copies[i]
		if _, seated := r.cfg.Seats.Standing(c.Proof.Proposal.Block()); !seated {
			return wire.ErrNotSeated
		}
		if r.hasAllOf(c) || r.belated(&c.Proof, c.Bytes) && !r.mayHaveHeld(from, &c.Proof) {
			continue
		}
		r.progress.moved.Add(uint64(len(c.Bytes)))
		added, err := r.accept(&c.Proof, c.Bytes, false)
		if added.New && added.Held && len(c.Bytes) > 0 {
			r.progress.repaired(r.cfg.Now())
		}
		if err != nil && !errors.Is(err, store.ErrPruned) {
			r.Blame(from, c.Proof.Proposal.Ref(), err)
			return err
		}
		if err == nil {
			r.takeCertificateOf(added.Ref, m.Certificates, false)
		}
	}
	return nil
}

// hasAllOf reports whether a copy would add nothing even if it is true. Anyone can replay those, so they are not checked.
func (r *Repairer) hasAllOf(c *wire.Copy) bool {
	custody, _ := r.custodyOf(wire.Holding{Ref: c.Proof.Proposal.Ref(), Bytes: len(c.Bytes) > 0, Stamp: c.Proof.Stamp != nil})
	return custody == wire.Has || custody == wire.Pruned
}
