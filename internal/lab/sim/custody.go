package sim

import (
	"math"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A copy that is dropped too soon is hardly ever the last, so no loss gives it
// away. The judge therefore watches each release, and each promise of a disk.

// A release is one round of that job, as it really went.
type release struct {
	witnesses []witness
	pressed   bool // the holder was leaving, or needed room

	// As of the holder's last search for the cohort, which is the last thing that it waits for.
	charter  *proof.Charter
	entries  []store.Entry
	pendings []proof.Proposal
}

// A witness is a member as it was when the holder's question reached it.
type witness struct {
	*peer
	standing wire.Standing
	entries  []store.Entry // what it had, if it was asked for receipts
	on       *storetest.Disk
}

func (p *peer) entries() []store.Entry {
	all, _ := p.store.Scan(proof.Prefix{}, proof.Ref{}, 0)
	return all
}

func (p *peer) pendings() []proof.Proposal {
	all, _ := p.store.Pendings(proof.Prefix{}, proof.Ref{}, math.MaxUint64, 0)
	return all
}

// Located implements dispatch.Watcher.
func (p *peer) Located(route *wire.Route) {
	r := p.releasing
	r.charter, r.entries, r.pendings = &route.Charter.Charter, p.entries(), p.pendings()
	r.pressed = r.pressed || p.leaving || p.store.NeedsRoom()
}

// testify notes the truth behind an answer to a holder.
func (p *peer) testify(holder *peer, block proof.BlockID, entries []store.Entry) {
	standing, _ := p.Member.Standing(block)
	holder.releasing.witnesses = append(holder.releasing.witnesses, witness{p, standing, entries, p.disk})
}

// release runs a round of that job, and judges whatever it has dropped.
func (p *peer) release(link rpc.Link) (time.Duration, error) {
	p.releasing = new(release)
	began, seats := p.clock(), p.Member.Routes()
	wait, err := p.Repairer.Release(link)
	r := p.releasing
	if link.Err() != nil {
		return wait, err
	}
	if err == nil { // or else it may not have saved its graces
		for _, seat := range seats {
			p.seatedAt[seat.Charter.Prefix] = began
		}
	}
	p.judgeRelease(r)
	return wait, err
}

func (p *peer) judgeRelease(r *release) {
	for _, e := range r.entries {
		if p.entry(e.Ref).IsZero() {
			p.judgeDrop(r, e)
		}
	}
	for _, pending := range r.pendings {
		if top, _ := p.store.Top(pending.Block()); pending.Revision.After(highestItem(top)) {
			p.judgeGrace(pending.Ref())
			p.judgeDroppedProposal(r, pending.Revision)
		}
	}
}

// count returns how many members of the newest term that the holder knows had it open, and pass a test.
func (r *release) count(test func(witness) bool) int {
	members := make(map[*peer]bool)
	for _, w := range r.witnesses {
		if w.standing.Open && w.standing.Term == r.charter.Term && test(w) {
			members[w.peer] = true
		}
	}
	return len(members)
}

func (p *peer) judgeDrop(r *release, dropped store.Entry) {
	if p.truth.pruned(dropped.Ref) {
		p.note("pruned", p, dropped.Revision)
		return
	}
	p.judgeGrace(dropped.Ref)
	if p.calm {
		p.note("release", p, dropped.Revision)
	} else {
		p.note("release amid faults", p, dropped.Revision)
	}
	asGood := func(e store.Entry) bool {
		return e.Ref == dropped.Ref && (e.Held || !dropped.Held) && (e.Stamped || !dropped.Stamped)
	}
	had := func(w witness) bool { return slices.ContainsFunc(w.entries, asGood) }
	if n := r.count(had); n < p.genesis.Threshold {
		p.violate("%v dropped %v, which %d open members of term %d had", p, dropped.Revision, n, r.charter.Term)
		return
	}
	for _, m := range r.charter.Members {
		member := p.byID[m.ID]
		if !r.pressed && member.liar == nil && !slices.ContainsFunc(r.witnesses, func(w witness) bool { return w.peer == member && had(w) }) {
			p.violate("%v had room for %v, and dropped it with no receipt from %v", p, dropped.Revision, member)
		}
	}
	// No holder can know of disks that were destroyed after their receipts had left.
	spared := r.count(func(w witness) bool { return had(w) && w.liar == nil && w.disk == w.on })
	if spared == 0 && p.liar == nil && dropped.Held && !p.survives(dropped.Ref) {
		p.note("wiped behind receipts", dropped.Revision)
		p.truth.destroyed[dropped.Ref] = true
	}
}

// crowdHolders makes those need room who have a copy for a cohort with a liar, since only then do they have to let it go.
func (w *world) crowdHolders() {
	for _, ref := range w.truth.saved {
		ch := w.ledger.state.Cohort(ref.Block)
		for _, p := range w.peers {
			if w.liarsIn(&ch.Charter) > 0 && ch.Seat(p.id) < 0 && p.entry(ref).Held {
				p.disk.Crowd()
			}
		}
	}
}

// judgeGrace goes by the peer's own clock.
func (p *peer) judgeGrace(dropped proof.Ref) {
	var seated time.Time
	for prefix, at := range p.seatedAt {
		if prefix.Contains(dropped.Block) && at.After(seated) {
			seated = at
		}
	}
	if since := p.clock().Sub(seated); since < p.genesis.Timing.Release.Std() {
		p.violate("%v dropped %v only %v after it had a seat", p, dropped.Revision, since)
	}
}

// bluff has a whole cohort tell a former member that its copies are pruned, until it asks for
// the orders, which are forged. That takes more than f liars, but a copy must outlast any number.
func (p *peer) bluff(holder *peer, request, reply wire.Message) {
	switch r := reply.(type) {
	case *wire.Surveyed:
		_, seated := holder.Member.Standing(request.(*wire.Survey).Block)
		if !seated && !holder.askedForOrders {
			r.Custody = slices.Repeat([]wire.Custody{wire.Pruned}, len(r.Custody))
		}
	case *wire.Proofs:
		orders, ok := request.(*wire.FetchOrders)
		if !ok || holder.askedForOrders {
			return
		}
		holder.askedForOrders, r.Proofs = true, nil
		for _, block := range orders.Blocks {
			top, _ := p.store.Top(block)
			if genuine, err := p.store.Proof(top.Newest.Ref); err == nil {
				forged := *genuine
				forged.Proposal.KeepFrom = forged.Proposal.Revision
				r.Proofs = append(r.Proofs, forged)
				p.note("forged order", p, holder)
			}
		}
	}
}

// judgeDroppedProposal lets liars count, since no member can prove that its term is open.
func (p *peer) judgeDroppedProposal(r *release, revision proof.Revision) {
	p.note("dropped proposal", p, revision)
	open := p.liarsIn(r.charter) + r.count(func(w witness) bool { return w.liar == nil })
	if open < p.genesis.Threshold || r.charter.Incomplete() || r.charter.Term <= revision.Term {
		p.violate("%v dropped the proposal at %v, which term %d may not have taken over", p, revision, r.charter.Term)
	}
}

// judgeSynced is for when a peer has answered for what is on its disk.
func (p *peer) judgeSynced(what string) {
	mark := p.store.Mark()
	_ = p.store.Sync()
	if p.store.Mark() != mark {
		p.violate("%v gave %s before it had synced", p, what)
	}
}
