package fetch

import (
	"errors"
	"math"
	"slices"

	"lanternpost.org/lanternpost/internal/protocol/common/piece"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A full uplink turns away or delays all of repair's requests, so a wait can run out while a holder has every byte. It does let a
// sample pass, and nobody can give one without the bytes. So no loss is reported until all who may have it have failed to give one.

// giveLastChance returns those of a page's overdue revisions that are to be reported. The wait begins again for one of which a holder
// gives a sample, until longestVouching: the bytes exist, but whoever has them may never send them.
func (d *download) giveLastChance(page, overdue []store.Entry) []store.Entry {
	r, candidates := d.r, slices.DeleteFunc(slices.Clone(d.holders), func(h *holder) bool { return h.faulty })
	// A report stands until the bytes come. But readers must be told of leavers who are back meanwhile, and one sample shows who is.
	seeksLeavers := slices.ContainsFunc(candidates, func(h *holder) bool { return h.former && h.refused })
	return slices.DeleteFunc(overdue, func(e store.Entry) bool {
		i := slices.IndexFunc(page, func(o store.Entry) bool { return o.Ref == e.Ref })
		if r.hasWaited(e.Ref) {
			if seeksLeavers {
				seeksLeavers = false
				d.sampleFrom(&candidates, i, e.Ref)
			}
			return false
		}
		m := r.state.misses[e.Ref]
		if m.tried >= longestVouching || !d.sampleFrom(&candidates, i, e.Ref) {
			return false
		}
		m.waited = 0
		r.state.misses[e.Ref] = m
		return true
	})
}

// sampleFrom reports whether any of some holders gives a true sample of the i'th revision of the page.
// It takes out those that do not answer, so that the dead cost one timeout.
func (d *download) sampleFrom(holders *[]*holder, i int, ref proof.Ref) (shown bool) {
	proposal, err := d.r.Store.Proposal(ref)
	if err != nil {
		return false
	}
	var asked []proof.Contact
	for _, h := range *holders {
		if h.custody == nil || h.custody[i] == wire.Has {
			asked = append(asked, h.Contact)
		}
	}
	request := &wire.AskSample{Ref: ref, Leaf: uint32(d.r.RandomBelow(math.MaxInt32))}
	for a := range core.Poll(d.link, asked, request, len(asked), core.CallTimeout) {
		if sample, err := rpc.As[*wire.Sample](a); errors.Is(err, rpc.ErrUnreachable) {
			*holders = slices.DeleteFunc(*holders, func(h *holder) bool { return h.ID == a.From.ID })
		} else if err == nil && piece.SampleMatches(sample, proposal, request.Leaf) {
			shown = true
			d.r.sampled.Put(a.From.ID, d.r.Now())
		}
	}
	return shown
}
