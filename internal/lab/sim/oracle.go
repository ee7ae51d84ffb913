package sim

import (
	"cmp"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum/tally"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// Few clients call at the worst moment and hear from the worst quorum. So the judge
// also looks into the members, for any quorum that would mislead a client who did.

// An openTerm is one that some honest member has open for a block, or vouches for to readers.
type openTerm struct {
	*proof.Charter
	honest []*peer // who have it open
	stayed []*peer // who vouch to readers while they take over
	liars  int     // who will say that they have
}

func (w *world) openTerms(block proof.BlockID) (terms []*openTerm) {
	for _, p := range w.peers {
		standing := p.Member.ReadersStanding(block)
		if !p.up || p.liar != nil || !standing.Vouches(standing.Term) {
			continue
		}
		i := slices.IndexFunc(terms, func(o *openTerm) bool { return o.Term == standing.Term })
		if i < 0 {
			ch := &p.Member.Route(block).Charter.Charter
			i, terms = len(terms), append(terms, &openTerm{Charter: ch, liars: w.liarsIn(ch)})
		}
		if standing.Open {
			terms[i].honest = append(terms[i].honest, p)
		} else {
			terms[i].stayed = append(terms[i].stayed, p)
		}
	}
	return terms
}

func (w *world) liarsIn(ch *proof.Charter) (n int) {
	for _, m := range ch.Members {
		if w.byID[m.ID].liar != nil {
			n++
		}
	}
	return n
}

// judgeQuorums is for whenever a term opens at a member, a write is saved, or a read is fresh.
func (w *world) judgeQuorums() {
	for _, name := range w.names {
		block := w.block(name)
		terms := w.openTerms(block)
		for _, o := range terms {
			vouching := slices.Concat(o.honest, o.stayed)
			if len(vouching)+o.liars < w.genesis.Threshold {
				continue
			}
			if i := slices.IndexFunc(terms, func(later *openTerm) bool { return later.Term > o.Term && len(later.honest) > 0 }); i >= 0 {
				w.violate("term %d still has a quorum, though term %d is open at %v", o.Term, terms[i].Term, terms[i].honest)
			}
			if saved := w.truth.newestSaved(block); w.overlooks(o, vouching, block, saved, newestProof) {
				w.violate("a quorum of term %d would tell a reader nothing of %v, which was saved", o.Term, saved)
			}
			if fresh := newestOf(w.truth.fresh, block); w.overlooks(o, vouching, block, fresh, newestProof) {
				w.violate("a quorum of term %d would tell a reader nothing of %v, which a fresh read has returned", o.Term, fresh)
			}
			if provable := w.truth.newestProvable(name); w.overlooks(o, o.honest, block, provable, highestItem) {
				w.violate("a quorum of term %d would tell a writer nothing of %v, which can be proven", o.Term, provable)
			}
		}
	}
}

func newestProof(top store.Top) proof.Revision { return top.Newest.Revision }

func highestItem(top store.Top) proof.Revision {
	if top.Pending.IsZero() {
		return top.Newest.Revision
	}
	return top.Pending.Revision
}

// overlooks reports whether t members of a term would show less than a revision, and no gap says that they may.
func (w *world) overlooks(o *openTerm, honest []*peer, block proof.BlockID, revision proof.Revision, shown func(store.Top) proof.Revision) bool {
	if o.Gap.Hides(revision) {
		return false
	}
	ignorant := o.liars
	for _, p := range honest {
		if top, _ := p.store.Top(block); revision.After(shown(top)) && (top.Lost.IsZero() || p.vouchesFor(block)) {
			ignorant++
		}
	}
	return ignorant >= w.genesis.Threshold
}

func (p *peer) vouchesFor(block proof.BlockID) bool {
	head, ok := p.Member.Handle(proof.Key{}, &wire.Query{Block: block}).(*wire.Head)
	return ok && head.Vouches(head.Term)
}

// convicts reports whether a reader would take the sender of a reply for a liar.
func convicts(g *proof.Genesis, request, reply wire.Message) bool {
	q, isQuery := request.(*wire.Query)
	head, isHead := reply.(*wire.Head)
	return isQuery && isHead && q.WithProof && !q.TakesCaches && tally.Convicts(g, head)
}

// A headCount is the link of one read. It counts the peers that have vouched to the read for a term,
// since a read that makes do with too few of them is nearly always right all the same.
type headCount struct {
	rpc.Link
	open map[proof.Term][]proof.Key
	most int // in any one term

	genesis        *proof.Genesis
	stayed, caught bool         // some member has
	proxied        *proof.Proof // in the last reply of a proxy
}

func (h *headCount) Next(until time.Time) (rpc.Answer, bool) {
	a, ok := h.Link.Next(until)
	switch reply := a.Reply.(type) {
	case *wire.Head:
		h.count(a.From.ID, reply)
	case *wire.ProxyReply:
		h.proxied = &reply.Copy.Proof
		for _, signed := range reply.Heads {
			h.count(cmp.Or(reply.Charter, &h.proxied.Charter).Members[signed.Seat].ID, &signed.Head)
		}
	}
	h.caught = h.caught || convicts(h.genesis, a.Request, a.Reply)
	return a, ok
}

func (h *headCount) count(member proof.Key, head *wire.Head) {
	if head.Vouches(head.Term) && !slices.Contains(h.open[head.Term], member) {
		h.open[head.Term] = append(h.open[head.Term], member)
		h.most = max(h.most, len(h.open[head.Term]))
		h.stayed = h.stayed || head.Stayed
	}
}
