package quorum

import (
	"slices"

	"lanternpost.org/lanternpost/internal/protocol/common/gather"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// While the ledger fills no seats, a cohort's members can all be gone, and its blocks be with peers that keep spare copies.
// Those have no seat, so the tally gets their proofs and bytes and never their heads. What a read finds there is unconfirmed.

// hostsAtOnce is how many of a cohort's hosts are asked together. The copies are with the first that still run,
// and after a day at 5% of departures an hour, some of so many do for all but one cohort in 5,000.
const hostsAtOnce = 24

// spares is what a read keeps of its search among the hosts.
type spares struct {
	sought bool
	// Of the hosts that hold a named revision, how many say that an order hides it, and how many do not.
	hiding, showing int
}

// hide reports whether the revision may be hidden. No log can settle that without the members, so one liar's word must not be enough.
func (s *spares) hide() bool { return s.hiding > s.showing }

// needsSpares reports whether a round has heard from so few members that all may be lying, or has too few and not the newest bytes.
// With any member to be had, the first round is left to go wrong by itself, as it may on a line that loses packets.
func (r *read) needsSpares(attempt int) bool {
	lacks := r.lacksNewest()
	due := attempt > 0 || r.heard == 0 || !lacks
	return due && !r.satisfied() && !r.overloaded() && (r.heard <= r.genesis.Faults() || lacks && r.heard < r.genesis.Threshold)
}

func (r *read) lacksNewest() bool {
	return !r.usable() || r.tally.Best().Revision().After(r.tally.Served().Revision())
}

// turnToSpares asks the cohort's hosts, once in a read, and reports whether the tally then has a revision to return.
func (r *read) turnToSpares() bool {
	if r.spares.sought || r.Strict || r.link.Err() != nil {
		return false
	}
	r.spares.sought = true
	lists := r.hostLists()
	var asked []proof.Contact
	for from := 0; from == 0 || from < wire.MaxHosts && r.lacksNewest(); from += hostsAtOnce {
		before := len(asked)
		for _, list := range lists {
			for _, host := range list[min(from, len(list)):min(from+hostsAtOnce, len(list))] {
				if !slices.ContainsFunc(asked, func(o proof.Contact) bool { return same(o, host) }) {
					asked = append(asked, host)
				}
			}
		}
		r.readFromHosts(asked[before:])
	}
	return r.usable()
}

// hostLists returns the hosts as each of a few guides lists them. One honest guide is enough.
func (r *read) hostLists() (lists [][]proof.Contact) {
	var guides []proof.Contact
	if r.search != nil {
		for _, p := range r.search.places {
			if p.answered {
				guides = append(guides, p.Contact)
			}
		}
	}
	guides = slices.Concat(guides, r.HeardSince(r.beganAt), r.routes.guides.nearest(r.peers), rotate(r.genesis.Seeds, r.block))
	var ask []proof.Contact
	for _, g := range guides {
		known := slices.ContainsFunc(ask, func(o proof.Contact) bool { return o.ID == g.ID })
		unheard := r.source(g.ID) != nil && r.source(g.ID).head == nil
		if !known && !unheard && r.verifier.Council().Seat(g.ID) < 0 && len(ask) < 2*searchWidth {
			ask = append(ask, g)
		}
	}
	r.canvass(ask, &wire.AskHosts{Block: r.block}, searchWidth, func(a rpc.Answer) bool {
		hosts, err := rpc.As[*wire.Hosts](a)
		if err == nil && len(hosts.Peers) > 0 {
			lists = append(lists, hosts.Peers)
		}
		return err == nil && len(hosts.Peers) > 0
	})
	return lists
}

// readFromHosts gives the tally the proofs that some hosts show, and the bytes of the best that any serves.
func (r *read) readFromHosts(hosts []proof.Contact) {
	var shown []proof.Verified
	holders, asked := make(map[proof.Ref][]gather.Source), r.link.Now()
	r.canvass(hosts, &wire.Query{Block: r.block, Revision: r.Revision, WithProof: true, TakesCaches: true}, len(hosts), func(a rpc.Answer) bool {
		head, err := rpc.As[*wire.Head](a)
		if err != nil || head.Copy == nil {
			return false
		}
		v, err := r.verifier.Verify(&head.Copy.Proof, r.now())
		if err != nil || !r.tally.AddProof(v) || !head.Held {
			return false
		}
		if head.Hidden {
			r.spares.hiding++
		} else {
			r.spares.showing++
		}
		if holders[v.Ref()] == nil {
			shown = append(shown, v)
		}
		holders[v.Ref()] = append(holders[v.Ref()], gather.Source{Contact: a.From, Trip: r.link.Now().Sub(asked), Uplink: head.Uplink})
		return true
	})
	for len(shown) > 0 {
		best := 0
		for i, v := range shown {
			if v.Outranks(shown[best]) {
				best = i
			}
		}
		ref, size := shown[best].Ref(), shown[best].Proof().Proposal.Size
		if r.tally.Wants(ref) && (size > 0 || !r.tally.AddBytes(ref, nil)) {
			r.leavers = leavers{ref: ref}
			r.fetchFrom(holders[ref], size)
		}
		if !r.tally.Wants(ref) {
			return
		}
		shown = slices.Delete(shown, best, best+1)
	}
}
