package fetch

import (
	"math"
	"slices"

	"lanternpost.org/lanternpost/internal/protocol/common/piece"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// RollCallSize is how many revisions a roll call asks about. A peer that lacks a tenth of a cohort's passes for whole in one call of thirty.
const RollCallSize = 32

// A Showing is one peer's answer to a roll call.
type Showing struct {
	proof.Contact
	Open bool   // it has a seat for the block, with the term open
	Has  []bool // for each revision, whether it says that it has the bytes; all false if it has failed to show some
}

// Any reports whether the peer has shown that it holds something.
func (s *Showing) Any() bool { return slices.Contains(s.Has, true) }

// RollCall asks peers which of some revisions they hold, and has each show a random leaf of a random one that it claims.
// The revisions are in a block's cohort, in order, and proven in the store. It leaves out the peers that do not answer.
func (r *Fetcher) RollCall(link rpc.Link, peers []proof.Contact, block proof.BlockID, revisions []store.Entry) (roll []Showing) {
	survey := &wire.Survey{Block: block}
	for _, e := range revisions {
		survey.Holdings = append(survey.Holdings, wire.Holding{Ref: e.Ref, Bytes: true})
	}
	for a := range core.Poll(link, peers, survey, len(peers), core.CallTimeout) {
		if said, err := rpc.As[*wire.Surveyed](a); err == nil && len(said.Custody) == len(revisions) {
			s := Showing{Contact: a.From, Open: said.Open}
			for _, custody := range said.Custody {
				s.Has = append(s.Has, custody == wire.Has)
			}
			roll = append(roll, s)
		}
	}
	r.testClaims(link, roll, revisions)
	return roll
}

// testClaims clears the claims of every peer that gives no true sample, be it only busy.
func (r *Fetcher) testClaims(link rpc.Link, roll []Showing, revisions []store.Entry) {
	unproven := make(map[wire.Message]*Showing)
	for i := range roll {
		var claimed []proof.Ref
		for j, e := range revisions {
			if roll[i].Has[j] && e.Size > 0 {
				claimed = append(claimed, e.Ref)
			}
		}
		if len(claimed) > 0 {
			request := &wire.AskSample{Ref: claimed[r.RandomBelow(len(claimed))], Leaf: uint32(r.RandomBelow(math.MaxInt32))}
			unproven[request] = &roll[i]
			link.Ask(roll[i].Contact, request, core.CallTimeout)
		}
	}
	for left := len(unproven); left > 0; {
		a, ok := link.Next(link.Now().Add(rpc.Forever))
		if !ok {
			break
		} else if unproven[a.Request] == nil {
			continue
		}
		left--
		request := a.Request.(*wire.AskSample)
		proposal, storeErr := r.Store.Proposal(request.Ref)
		if sample, err := rpc.As[*wire.Sample](a); err == nil && storeErr == nil && piece.SampleMatches(sample, proposal, request.Leaf) {
			delete(unproven, request)
		}
	}
	for _, s := range unproven {
		clear(s.Has)
	}
}

// seekSpares makes former holders of the peers that show spare copies of some missing revisions, and reports whether any is new.
// Those would offer them in the end, but perhaps only after a loss had been reported.
func (r *Fetcher) seekSpares(link rpc.Link, route *wire.Route, missing []store.Entry) (found bool) {
	var hosts []proof.Contact
	listed := map[proof.Key]bool{r.Self: true}
	for _, term := range append([]*wire.Route{route}, r.Predecessors(route)...) {
		for _, host := range r.Directory.Hosts(term.Charter.Prefix, term.Charter.Term) {
			if !listed[host.ID] && route.Charter.Seat(host.ID) < 0 {
				hosts, listed[host.ID] = append(hosts, host), true
			}
		}
	}
	for _, s := range r.RollCall(link, hosts, missing[0].Block, missing[:min(len(missing), RollCallSize)]) {
		found = s.Any() && r.Former.Remember(core.Seat{Prefix: route.Charter.Prefix, Member: s.Contact}) || found
	}
	return found
}
