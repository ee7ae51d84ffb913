package repair

import (
	"slices"

	pool "github.com/libp2p/go-buffer-pool"

	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A handoff brings one page of strays to the cohort that should have them.
type handoff struct {
	r     *Repairer
	link  *pacedLink
	route *wire.Route
	page  []store.Entry
	ripe  bool // the grace period is over

	members []surveyed // those that answered under route's term
}

type surveyed struct {
	proof.Contact
	*wire.Surveyed
}

func holding(e store.Entry) wire.Holding {
	return wire.Holding{Ref: e.Ref, Bytes: e.Held, Stamp: e.Stamped}
}

// answers yields answers until t members have given one and the rest have had as
// long again, so that a dead member does not cost a timeout for every page.
func (h *handoff) answers(yield func(rpc.Answer) bool) {
	start, good := h.link.Now(), 0
	for until := start.Add(forever); h.link.Waiting() > 0; {
		a, ok := h.link.Next(until)
		if !ok || !yield(a) {
			break
		}
		if a.Err == nil {
			good++
			if good == h.r.genesis.Threshold {
				until = h.link.Now().Add(max(h.link.Now().Sub(start), callTimeout/10))
			}
		}
	}
	h.link.forget()
}

func (h *handoff) survey() {
	h.members = nil
	m := &wire.Survey{Block: h.route.Charter.Prefix.First()}
	for _, e := range h.page {
		m.Holdings = append(m.Holdings, holding(e))
	}
	for _, member := range h.r.others(h.route) {
		h.link.Ask(member, m, callTimeout)
	}
	for a := range h.answers {
		s, err := rpc.As[*wire.Surveyed](a)
		if err == nil && s.Term == h.route.Charter.Term && len(s.Custody) == len(h.page) {
			h.members = append(h.members, surveyed{a.From, s})
		}
	}
}

// open returns how many members said that the term is open.
func (h *handoff) open() (n int) {
	for _, m := range h.members {
		if m.Open {
			n++
		}
	}
	return n
}

// offer sends each member what it says that it lacks. One that is still in its handover
// is left to finish that, and so is one that expects to get the bytes or a stamp by itself,
// unless a release is waiting for them. It reports whether anything was accepted.
func (h *handoff) offer() (accepted bool) {
	lacking := make(map[proof.Key][]store.Entry)
	for _, m := range h.members {
		for i, e := range h.page {
			overdue := h.ripe && h.count(i, wire.Has) < h.r.genesis.Threshold
			if m.Custody[i] == wire.Lacks && (m.Open || overdue) || m.Custody[i] == wire.Expects && m.Open && overdue {
				lacking[m.ID] = append(lacking[m.ID], e)
			}
		}
		lacking[m.ID] = h.r.offer(h.link, m.Contact, lacking[m.ID])
	}
	for a := range h.link.answers {
		if a.Err == nil {
			lacking[a.From.ID], accepted = h.r.offer(h.link, a.From, lacking[a.From.ID]), true
		}
	}
	return accepted
}

// offer sends a member one batch of copies, and returns the entries that are left.
func (r *Repairer) offer(link rpc.Link, to proof.Contact, entries []store.Entry) []store.Entry {
	// So many proofs of the largest size still fit in a message beside a batch.
	const maxCopies = 48
	n, m := min(fitting(entries, batchBytes), maxCopies), new(wire.Offer)
	for _, e := range entries[:n] {
		if c, err := r.copyOf(e); err == nil {
			m.Copies = append(m.Copies, c)
		}
	}
	if n > 0 {
		link.Ask(to, m, timeoutFor(weight(m)))
	}
	return entries[n:]
}

// count returns how many open members gave an answer for the i'th entry.
func (h *handoff) count(i int, answer wire.Custody) (n int) {
	for _, m := range h.members {
		if m.Open && m.Custody[i] == answer {
			n++
		}
	}
	return n
}

// covered reports whether t open members claim each entry, and none lacks one.
func (h *handoff) covered() bool {
	for i := range h.page {
		if h.count(i, wire.Has) < h.r.genesis.Threshold || h.count(i, wire.Lacks) > 0 {
			return false
		}
	}
	return true
}

// challenge returns the revisions that may be dropped. What a survey says is
// only a claim: it chooses which are worth asking for receipts, or for orders to prune.
func (h *handoff) challenge() (safe []proof.Ref) {
	if !h.ripe {
		return nil
	}
	t := h.r.genesis.Threshold
	m := &wire.Challenge{Nonce: h.r.randomHash()}
	var pruned []proof.Ref
	for i, e := range h.page {
		if h.count(i, wire.Has) >= t {
			m.Holdings = append(m.Holdings, holding(e))
		} else if h.count(i, wire.Pruned) >= t {
			pruned = append(pruned, e.Ref)
		}
	}
	for refs := range slices.Chunk(pruned, wire.MaxProofs) {
		safe = append(safe, h.ordered(refs)...)
	}
	if len(m.Holdings) == 0 {
		return safe
	}
	for _, member := range h.members {
		h.link.Ask(member.Contact, m, 3*callTimeout)
	}
	given := make(map[proof.Key][]proof.Hash)
	for a := range h.answers {
		reply, err := rpc.As[*wire.Receipts](a)
		if err == nil && reply.Standing == (wire.Standing{Term: h.route.Charter.Term, Open: true}) && len(reply.Receipts) == len(m.Holdings) {
			given[a.From.ID] = reply.Receipts
		}
	}
	for i, asked := range m.Holdings {
		if h.goodReceipts(m, i, given) >= t {
			safe = append(safe, asked.Ref)
		}
	}
	return safe
}

// ordered returns those of refs for which some member shows the owner's order to prune.
func (h *handoff) ordered(refs []proof.Ref) (shown []proof.Ref) {
	for i := 0; i < len(h.members) && len(refs) > 0; i++ {
		keepFrom := h.ordersAt(h.members[i].Contact, refs)
		var left []proof.Ref
		for _, ref := range refs {
			if keepFrom[ref.Block].After(ref.Revision) {
				shown = append(shown, ref)
			} else {
				left = append(left, ref)
			}
		}
		refs = left
	}
	return shown
}

// ordersAt returns, by block, the oldest revision to keep as far as a member can prove it.
func (h *handoff) ordersAt(member proof.Contact, refs []proof.Ref) map[proof.BlockID]proof.Revision {
	defer h.link.forget()
	m := new(wire.FetchOrders)
	for _, ref := range refs {
		m.Blocks = append(m.Blocks, ref.Block)
	}
	m.Blocks = slices.Compact(m.Blocks)
	orders, err := rpc.Call[*wire.Proofs](h.link, member, m, 3*callTimeout)
	if err != nil {
		return nil
	}
	keepFrom := make(map[proof.BlockID]proof.Revision)
	for i := range orders.Proofs {
		p := &orders.Proofs[i]
		if _, err := h.r.cfg.Verifier.Verify(p, proof.At(h.r.cfg.Date())); err != nil {
			h.r.Blame(member.ID, p.Proposal.Ref(), err)
			break
		}
		keepFrom[p.Proposal.Block()] = p.Proposal.KeepFrom
	}
	return keepFrom
}

// goodReceipts counts the members that proved the i'th holding of a challenge.
func (h *handoff) goodReceipts(m *wire.Challenge, i int, given map[proof.Key][]proof.Hash) (n int) {
	asked := m.Holdings[i]
	var bytes []byte
	if asked.Bytes {
		var err error
		if bytes, err = h.r.Bytes(asked.Ref); err != nil {
			return 0
		}
		defer pool.Put(bytes)
	}
	for member, receipts := range given {
		if receipts[i] == receipt(m.Nonce, member, asked.Ref, bytes) {
			n++
		}
	}
	return n
}
