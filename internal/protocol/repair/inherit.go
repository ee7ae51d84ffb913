package repair

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/piece"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A writer may hold the proof of any proposal that t members have voted for, and show it at any time. Without its bytes, that proof
// could not be told from a loss. So members keep what they have voted for until it is pruned, and each term inherits it from the last.
// A handover carries only a block's highest proposal, since writes wait for it. The rest follow here, at the pace of repair.
//
// Of t voters, more than f are honest. So a member copies what more than f members of one term have, and liars alone can make it store nothing.

// everywhere is where no proposal may expire. One outside the seats may have the last bytes of a saved revision, so only a release drops it.
func everywhere() []proof.Prefix { return []proof.Prefix{{}} }

// An inheritance is the search for one seat's earlier proposals. It is repeated in each term.
type inheritance struct {
	term    proof.Term // of the last pass that was begun
	began   time.Time  // when that term was first seen to be open
	due     time.Time
	pause   time.Duration // before the next pass, if this one leaves something open
	settled bool          // the term needs no other pass
	pass    *pass         // nil between passes

	noted   proof.Term    // the last term whose predecessors have been put in earlier
	earlier []earlierTerm // the oldest come first
}

// An earlierTerm is one that a seat has taken over from, that some member has left, and that no pass has finished with.
// It is remembered while that member keeps what it has, since the next term may come at once, and has other predecessors.
type earlierTerm struct {
	route *wire.Route
	until time.Time
}

const maxEarlierTerms = 8

// A pass goes once through what the members of a term and its predecessors list.
// A new term does not interrupt it, or a liar could keep it from its end by restarting.
type pass struct {
	routes  []*wire.Route // the seat's, and then its predecessors
	began   time.Time
	listers []*lister
	queue   []wantedProposal
	genuine map[proof.Ref]bool // of those that it last asked witnesses about
	missed  bool               // some proposal has been listed and not copied; its other holders may be away, or have yet to inherit it
}

// A lister is a member of one of a pass's terms.
type lister struct {
	proof.Contact
	after  proof.Ref     // in its list
	done   bool          // with its list
	failed bool          // to answer, and so it is asked no more
	waited time.Duration // for the proposals that it has been asked for
}

// A wantedProposal is one that is to be copied.
type wantedProposal struct {
	ref     proof.Ref
	holders []*lister
}

// Inherit takes one step in each seat that has proposals of earlier terms to look for.
func (r *Repairer) Inherit(link rpc.Link) (wait time.Duration, err error) {
	wait = r.genesis.Timing.Reconcile.Std()
	seats := make(map[proof.Prefix]*inheritance)
	for _, route := range r.cfg.Seats.Routes() {
		in := cmp.Or(r.inheritances[route.Charter.Prefix], new(inheritance))
		seats[route.Charter.Prefix] = in
		r.noteEarlierTerms(in, route)
		if in.pass == nil {
			wait = min(wait, r.beginPass(in, route))
		}
		if in.pass != nil && r.givesWay(in.pass) {
			wait = min(wait, catchUpEvery)
		} else if in.pass != nil {
			err = errors.Join(err, r.advancePass(rpc.Bound(link), in))
			wait = 0
		}
	}
	r.inheritances = seats
	return wait, err
}

func (r *Repairer) noteEarlierTerms(in *inheritance, route *wire.Route) {
	now, predecessors := r.cfg.Now(), r.cfg.Predecessors(route)
	if in.noted != route.Charter.Term && len(predecessors) > 0 {
		in.noted = route.Charter.Term
		r.noteDeparted(route)
		for _, past := range predecessors {
			if slices.ContainsFunc(past.Charter.Members, func(m proof.Member) bool { return route.Charter.Seat(m.ID) < 0 }) {
				in.earlier = append(in.earlier, earlierTerm{past, now.Add(r.genesis.Timing.Release.Std())})
			}
		}
	}
	in.earlier = in.earlier[max(len(in.earlier)-maxEarlierTerms, 0):]
	in.earlier = slices.DeleteFunc(in.earlier, func(e earlierTerm) bool { return !now.Before(e.until) })
}

// beginPass begins one if it is due, and otherwise returns when to look again.
func (r *Repairer) beginPass(in *inheritance, route *wire.Route) time.Duration {
	ch, timing, now := &route.Charter, &r.genesis.Timing, r.cfg.Now()
	if in.settled && in.term == ch.Term || r.cfg.Bare(ch.Prefix, r.cfg.Self) {
		return timing.Reconcile.Std()
	}
	if standing, _ := r.cfg.Seats.Standing(ch.Prefix.First()); !standing.Open {
		return catchUpEvery
	}
	if in.term != ch.Term {
		*in = inheritance{term: ch.Term, began: now, pause: timing.Reconcile.Std(), noted: in.noted, earlier: in.earlier}
	}
	if now.Before(in.due) {
		return in.due.Sub(now)
	}
	in.pass = &pass{routes: []*wire.Route{route}, began: now}
	if now.Sub(in.began) < timing.Release.Std() { // after which former members drop what they have
		in.pass.routes = append(in.pass.routes, r.cfg.Predecessors(route)...)
	}
	for _, e := range in.earlier {
		if !slices.Contains(in.pass.routes, e.route) {
			in.pass.routes = append(in.pass.routes, e.route)
		}
	}
	for _, route := range in.pass.routes {
		for _, c := range r.others(route) {
			if in.pass.lister(c.ID) == nil {
				in.pass.listers = append(in.pass.listers, &lister{Contact: c})
			}
		}
	}
	return timing.Reconcile.Std()
}

// givesWay lets the bytes of a seat's revisions go first, for as long as a handover waits.
func (r *Repairer) givesWay(p *pass) bool {
	if r.cfg.Now().Sub(p.began) >= r.genesis.Timing.Handover.Std() {
		return false
	}
	prefix := p.routes[0].Charter.Prefix
	first, _ := r.cfg.Store.Wanted(before(prefix), 1)
	return len(first) > 0 && prefix.Contains(first[0].Block)
}

// advancePass copies one proposal, or hears one more page of each list, or ends the pass.
// Once no more than f of any term are still listing, one of any f+1 holders has finished. So no liar's list can go on for ever.
func (r *Repairer) advancePass(link rpc.Link, in *inheritance) (err error) {
	p, grace := in.pass, r.genesis.Timing.Release.Std()
	switch listing := r.overF(p, func(k *lister) bool { return !k.done && !k.failed }); {
	case r.cfg.Store.Full(), len(p.queue) == 0 && listing && r.cfg.Now().Sub(p.began) > grace:
		in.end(r.cfg.Now(), false, grace)
	case len(p.queue) > 0:
		err = r.copyProposal(link, p)
	case listing:
		err = r.listProposals(link, p)
	default:
		in.end(r.cfg.Now(), !p.missed && !r.overF(p, func(k *lister) bool { return !k.done }), grace)
	}
	if err != nil {
		in.end(r.cfg.Now(), false, grace)
	}
	return err
}

func (in *inheritance) end(now time.Time, settled bool, longestPause time.Duration) {
	in.earlier = slices.DeleteFunc(in.earlier, func(e earlierTerm) bool { return settled && slices.Contains(in.pass.routes, e.route) })
	in.pass, in.settled, in.due, in.pause = nil, settled, now.Add(in.pause), min(2*in.pause, longestPause)
}

func (p *pass) lister(id proof.Key) *lister {
	if i := slices.IndexFunc(p.listers, func(k *lister) bool { return k.ID == id }); i >= 0 {
		return p.listers[i]
	}
	return nil
}

// overF reports whether something is true of more than f members of one of a pass's terms. Each term may have f liars of its own.
func (r *Repairer) overF(p *pass, is func(*lister) bool) bool {
	return slices.ContainsFunc(p.routes, func(route *wire.Route) bool { return r.overFOf(p, route, is) })
}

func (r *Repairer) overFOf(p *pass, route *wire.Route, is func(*lister) bool) bool {
	n := 0
	for _, k := range p.listers {
		if is(k) && route.Charter.Seat(k.ID) >= 0 {
			n++
		}
	}
	return n > r.genesis.Faults()
}

// listProposals hears the next page of each list, and queues what is to be copied of it.
func (r *Repairer) listProposals(link rpc.Link, p *pass) error {
	var lacking []proof.Ref
	listed := p.nextPages(link)
	seen, start := make(map[proof.Ref]bool), r.cfg.Now()
	for _, ref := range listed {
		if seen[ref] {
			continue
		}
		seen[ref] = true
		if lacks, err := r.lacksProposal(&p.routes[0].Charter.Charter, ref); err != nil {
			return err
		} else if lacks {
			lacking = append(lacking, ref)
		}
	}
	if err := r.restAfter(link, len(listed)*itemBytes, start); err != nil {
		return err
	}
	for refs := range slices.Chunk(lacking, wire.MaxHoldings) {
		r.queueProposals(link, p, refs)
	}
	return nil
}

// nextPages returns what is on the next page of each list that has not ended.
func (p *pass) nextPages(link rpc.Link) (listed []proof.Ref) {
	ch, asked := &p.routes[0].Charter, make(map[wire.Message]*lister)
	for _, k := range p.listers {
		if !k.done && !k.failed {
			m := &wire.ListProposals{Prefix: ch.Prefix, After: k.after, Before: ch.Term}
			asked[m] = k
			link.Ask(k.Contact, m, callTimeout)
		}
	}
	for len(asked) > 0 {
		a, ok := link.Next(link.Now().Add(rpc.Forever))
		if !ok {
			break
		}
		if k := asked[a.Request]; k != nil {
			delete(asked, a.Request)
			page, err := rpc.As[*wire.Proposals](a)
			if k.failed = err != nil; !k.failed {
				listed, k.after, k.done = append(listed, page.Refs...), page.Next, page.Next.IsZero()
			}
		}
	}
	return listed
}

// lacksProposal reports whether a seat should have a proposal, and does not. One that is above all that the block has here cannot have
// been proven, or the handover would have brought it or a higher one. So no proposal that is inherited raises what a block has pending.
func (r *Repairer) lacksProposal(ch *proof.Charter, ref proof.Ref) (bool, error) {
	if !ch.Prefix.Contains(ref.Block) || ref.Revision.Term >= ch.Term {
		return false, nil
	}
	top, err := r.cfg.Store.Top(ref.Block)
	if err != nil || ref.Revision.After(top.Newest.Revision) && ref.Revision.After(top.Pending.Revision) {
		return false, err
	}
	if held, err := r.cfg.Store.Holds(ref); held || err != nil {
		return false, err
	}
	pruned, err := r.cfg.Store.Pruned(ref)
	return !pruned && !r.hasProof(ref), err
}

// queueProposals queues those of some proposals that more than f members of one term have.
func (r *Repairer) queueProposals(link rpc.Link, p *pass, refs []proof.Ref) {
	holders := p.ask(link, &wire.AskProposals{Refs: refs})
	for _, ref := range refs {
		if r.areEnough(p, ref, holders[ref]) {
			p.queue = append(p.queue, wantedProposal{ref, holders[ref]})
		} else {
			p.missed = true
		}
	}
}

// ask asks everybody about some proposals, and returns who has claimed each.
func (p *pass) ask(link rpc.Link, m *wire.AskProposals) map[proof.Ref][]*lister {
	var asked []proof.Contact
	for _, k := range p.listers {
		if !k.failed {
			asked = append(asked, k.Contact)
		}
	}
	holders := make(map[proof.Ref][]*lister)
	for a := range poll(link, asked, m, len(asked), callTimeout) {
		reply, err := rpc.As[*wire.Proposals](a)
		k := p.lister(a.From.ID)
		if k.failed = err != nil; k.failed {
			continue
		}
		for _, ref := range reply.Refs {
			holders[ref] = append(holders[ref], k)
		}
	}
	return holders
}

// areEnough reports whether the holders of a proposal are more than f members of one term. In a merge, only one half has had the block.
func (r *Repairer) areEnough(p *pass, ref proof.Ref, holders []*lister) bool {
	holds := func(k *lister) bool { return slices.Contains(holders, k) }
	return slices.ContainsFunc(p.routes, func(route *wire.Route) bool {
		return route.Charter.Prefix.Contains(ref.Block) && r.overFOf(p, route, holds)
	})
}

func (r *Repairer) serveProposals(m *wire.AskProposals) (*wire.Proposals, error) {
	held := new(wire.Proposals)
	for _, ref := range m.Refs {
		holds, err := r.cfg.Store.Holds(ref)
		if holds && m.AsWitness {
			holds, err = r.wouldVouch(ref)
		}
		if err != nil {
			return nil, err
		} else if holds {
			held.Refs = append(held.Refs, ref)
		}
	}
	return held, nil
}

// wouldVouch reports whether the member is a witness for a pending proposal, if it has it.
func (r *Repairer) wouldVouch(ref proof.Ref) (bool, error) {
	top, err := r.cfg.Store.Top(ref.Block)
	if err != nil {
		return false, err
	}
	unvouched, err := r.cfg.Store.Unvouched(ref.Block)
	return ref.Revision.After(top.Newest.Revision) && ref.Revision.After(unvouched), err
}

// copyProposal copies the first proposal of the queue. It asks first the holder that it has waited for least,
// whether or not that has delivered. So a liar can waste only as much time as an honest holder takes.
func (r *Repairer) copyProposal(link rpc.Link, p *pass) error {
	h := p.queue[0]
	p.queue = p.queue[1:]
	if lacks, err := r.lacksProposal(&p.routes[0].Charter.Charter, h.ref); !lacks || err != nil {
		return err
	}
	for len(h.holders) > 0 {
		k := slices.MinFunc(h.holders, func(a, b *lister) int { return cmp.Compare(a.waited, b.waited) })
		h.holders = slices.DeleteFunc(h.holders, func(other *lister) bool { return other == k })
		asked := link.Now()
		proposal, bytes, err := r.fetchProposal(link, k, h.ref)
		if k.waited += link.Now().Sub(asked); err == nil {
			return r.keepProposal(link, p, proposal, bytes)
		}
	}
	p.missed = true
	return nil
}

// fetchProposal gets a proposal and its bytes from one holder. Each piece is checked against the ref, whose hash covers both.
func (r *Repairer) fetchProposal(link rpc.Link, k *lister, ref proof.Ref) (proposal *proof.Proposal, bytes []byte, err error) {
	for index := 0; proposal == nil || index < piece.Count(proposal.Size); index++ {
		m, err := rpc.Call[*wire.Piece](link, k.Contact, &wire.CopyPiece{Ref: ref, Index: index}, callTimeout)
		if err != nil {
			return nil, nil, err
		}
		r.progress.moved.Add(uint64(len(m.Bytes)))
		if err := cmp.Or(checkPiece(m, ref, index), r.restAfter(link, len(m.Bytes), r.cfg.Now())); err != nil {
			return nil, nil, err
		}
		proposal, bytes = &m.Proposal, append(bytes, m.Bytes...)
	}
	return proposal, bytes, r.cfg.Verifier.CheckProposal(proposal)
}

// isGenuine reports whether more than f members of one term vouch for a proposal.
// It asks about the next ones in the queue too, or a slow liar could take its time over each.
func (r *Repairer) isGenuine(link rpc.Link, p *pass, ref proof.Ref) bool {
	if _, asked := p.genuine[ref]; !asked {
		refs := []proof.Ref{ref}
		for _, next := range p.queue[:min(len(p.queue), wire.MaxHoldings-1)] {
			refs = append(refs, next.ref)
		}
		witnesses := p.ask(link, &wire.AskProposals{Refs: refs, AsWitness: true})
		p.genuine = make(map[proof.Ref]bool)
		for _, ref := range refs {
			p.genuine[ref] = r.areEnough(p, ref, witnesses[ref])
		}
	}
	return p.genuine[ref]
}

// keepProposal does not make the member a witness for a writer who may have been revoked, since its holders may not be witnesses either.
// But the member must stay one for a block's highest proposal, so it takes a rival at that revision only from more than f witnesses.
// It syncs, since the proof may have come meanwhile, and have made the bytes a copy.
func (r *Repairer) keepProposal(link rpc.Link, p *pass, proposal *proof.Proposal, bytes []byte) error {
	ref, keep := proposal.Ref(), r.cfg.Store.AddPending
	top, err := r.cfg.Store.Top(ref.Block)
	if err != nil {
		return err
	}
	switch vouches, err := r.wouldVouch(ref); {
	case err != nil:
		return err
	case proposal.Grant == nil || !vouches:
	case top.Pending.Revision.After(ref.Revision):
		keep = r.cfg.Store.CarryUnvouched
	case !r.isGenuine(link, p, ref):
		p.missed = true
		return nil
	}
	start := r.cfg.Now()
	if err := keep(proposal, bytes); err != nil && !gone(err) {
		return fmt.Errorf("inherit %v: %w", ref, err)
	}
	return cmp.Or(r.cfg.Store.Sync(), r.restAfter(link, 0, start))
}

// restAfter waits as long as the pacer wants for so many bytes, and for the work since start.
func (r *Repairer) restAfter(link rpc.Link, bytes int, start time.Time) error {
	now := r.cfg.Now()
	return rpc.Sleep(link, max(r.cfg.Pacer.Worked(start, now), r.cfg.Pacer.Asked(now, bytes)))
}
