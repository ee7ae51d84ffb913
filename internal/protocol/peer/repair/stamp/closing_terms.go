package stamp

import (
	"errors"
	"slices"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// takeovers are the handovers that this process has finished, for as long as the ledger may need to hear of them.
type takeovers struct {
	mu   sync.Mutex
	list []takeover
}

type takeover struct {
	prefix proof.Prefix
	term   proof.Term
	at     time.Time
}

// TookOver says that a handover has made the peer ready in a term. If it was whole, the terms
// before may be closed to stamps, as far as this member goes, once it has had what it took stamped.
func (r *Stamper) TookOver(ch *proof.Charter, whole bool) {
	r.Former.Save(r.Store)
	if t := &r.takeovers; whole && ch.Closes && ch.Previous != (proof.Hash{}) {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.list = append(t.list, takeover{ch.Prefix, ch.Term, r.Now()})
	}
}

// closable returns what the peer may report once it has had every proof that it now holds stamped.
//
// A write that was under way may be saved in a later term than its own. So a takeover counts only
// when it is a Handover old. A writer that takes longer is not told that its proof is anchored.
func (r *Stamper) closable() (seats []record.DatedSeat) {
	routes, horizons := r.Seats.Routes(), r.Horizons()
	ripe := r.Now().Add(-r.Genesis.Timing.Handover.Std())
	t := &r.takeovers
	t.mu.Lock()
	defer t.mu.Unlock()
	needed := make(map[takeover]bool)
	for _, route := range routes {
		var latest takeover
		for _, o := range t.list {
			if o.prefix.Covers(route.Charter.Prefix) && !o.at.After(ripe) && o.term > latest.term {
				latest = o
			}
		}
		if latest.term > horizons.Highest(route.Charter.Prefix) {
			seats, needed[latest] = append(seats, record.DatedSeat{Prefix: route.Charter.Prefix, Before: latest.term}), true
		}
	}
	t.list = slices.DeleteFunc(t.list, func(o takeover) bool { return !o.at.After(ripe) && !needed[o] })
	return seats
}

// borrowStamps asks the cohorts for the stamps of proofs whose terms have closed. A member that was away
// then, or that has been given a proof with its stamp cut off, finds that the others have one.
//
// It returns the proofs that t members have neither a stamp for nor an order to prune. Those outside the peer's seats are left for their cohorts to judge.
func (r *Stamper) borrowStamps(link rpc.Link, late []proof.Ref) (hopeless []proof.Ref) {
	if len(late) == 0 {
		return nil
	}
	silent := make(map[proof.Key]bool)
	for _, route := range r.Seats.Routes() {
		elsewhere := func(ref proof.Ref) bool { return !route.Charter.Prefix.Contains(ref.Block) }
		for refs := range slices.Chunk(slices.DeleteFunc(slices.Clone(late), elsewhere), wire.MaxProofs) {
			members, answered := r.Others(route), 1
			core.Shuffle(r.Core, members)
			for _, member := range members {
				if len(refs) == 0 || silent[member.ID] {
					continue
				}
				err := r.borrowFrom(link, member, refs)
				if refs = r.stillUnstamped(refs); err == nil && len(refs) > 0 { // it has no stamp for what it has pruned, either
					err = r.FetchOrders(link, member, blocksOf(refs), nil)
					refs = r.stillUnstamped(refs)
				}
				if silent[member.ID] = err != nil; err == nil {
					answered++
				}
			}
			if answered >= r.Genesis.Threshold {
				hopeless = append(hopeless, refs...)
			}
		}
	}
	return hopeless
}

// stillUnstamped returns those of refs that the store has, without a timely stamp.
func (r *Stamper) stillUnstamped(refs []proof.Ref) []proof.Ref {
	return slices.DeleteFunc(slices.Clone(refs), func(ref proof.Ref) bool {
		e, err := r.Store.Entry(ref)
		return err != nil || e.Stamped
	})
}

// blocksOf returns the blocks of refs that are in order, each once.
func blocksOf(refs []proof.Ref) (blocks []proof.BlockID) {
	for _, ref := range refs {
		blocks = append(blocks, ref.Block)
	}
	return slices.Compact(blocks)
}

func (r *Stamper) borrowFrom(link rpc.Link, member proof.Contact, refs []proof.Ref) error {
	reply, err := rpc.Call[*wire.Proofs](link, member, &wire.FetchStamped{Refs: refs}, core.CallTimeout)
	if err != nil {
		return err
	}
	for i := range reply.Proofs {
		p := &reply.Proofs[i]
		ref := p.Proposal.Ref()
		if !slices.Contains(refs, ref) {
			return errors.New("a proof that was not asked for")
		}
		if err := r.AcceptDurably(p, nil, false); err != nil && !core.Gone(err) {
			r.Blame(member.ID, ref, err)
			return err
		}
	}
	return nil
}

func (r *Stamper) ServeStamped(m *wire.FetchStamped) *wire.Proofs {
	reply := new(wire.Proofs)
	for _, ref := range m.Refs {
		if e, err := r.Store.Entry(ref); err != nil || !e.Stamped {
			continue
		}
		if p, err := r.Store.Proof(ref); err == nil {
			reply.Proofs = append(reply.Proofs, *p)
		}
	}
	return reply
}
