package repair

import (
	"cmp"
	"errors"
	"slices"
	"time"

	pool "github.com/libp2p/go-buffer-pool"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// slowLine, in bytes a second, is 1 Mbit/s.
const slowLine = 125e3

// A handoff brings one page of strays to the cohort that should have them.
type handoff struct {
	r     *Repairer
	link  rpc.Link
	route *wire.Route
	page  []store.Entry
	ripe  bool // the grace period is over
	late  bool // so is the time that a handover takes
	// Nothing goes unless each of the awaited members has answered for it. The t who give receipts may all be lying.
	awaited []proof.Key
	patient bool // the wait for the cohort as a whole goes on, so all are awaited

	asked   []proof.Contact // the members that are surveyed
	members []surveyed      // those that answered under route's term
	takers  []*taker        // those that have been offered something
	orders  []store.Entry   // that have just been fetched, and have pruned a part of the page
	rest    time.Duration   // that the pacer wants after checking their receipts

	unstored bool              // a member has given the proof of a stray proposal, and the store has not taken it
	shown    []*proof.Proposal // of all the true proofs that the store has not taken, orders included
}

type surveyed struct {
	proof.Contact
	*wire.Surveyed
}

func holding(e store.Entry) wire.Holding {
	return wire.Holding{Ref: e.Ref, Bytes: e.Held, Stamp: e.Stamped}
}

func (h *handoff) survey() {
	m := &wire.Survey{Block: h.route.Charter.Prefix.First()}
	for _, e := range h.page {
		m.Holdings = append(m.Holdings, holding(e))
	}
	h.members = h.ask(m)
}

// ask returns the answers to a survey that are given under the route's term.
// It hears every member that it asks, since the quickest may be the liars.
func (h *handoff) ask(m *wire.Survey) []surveyed { return h.askOf(h.asked, m) }

func (h *handoff) askOf(everyone []proof.Contact, m *wire.Survey) (members []surveyed) {
	for a := range poll(h.link, everyone, m, len(everyone), callTimeout) {
		h.r.releaser.silent[a.From.ID] = errors.Is(a.Err, rpc.ErrUnreachable)
		s, err := rpc.As[*wire.Surveyed](a)
		if err == nil && s.Term == h.route.Charter.Term && len(s.Custody) == len(m.Holdings) {
			members = append(members, surveyed{a.From, s})
		}
	}
	return members
}

// offer sends each member what it says that it lacks. Until the grace is over, one that expects to get the bytes or a stamp
// by itself is left to, and one that is still in its handover is left to finish that, unless it is late
// and too few have the copy: no term opens while the stewards are down.
// It reports whether anything was accepted.
func (h *handoff) offer() (accepted bool) {
	var takers []*taker
	for _, m := range h.members {
		var lacking []store.Entry
		for i, e := range h.page {
			needed := h.late && h.count(i, wire.Has) < h.r.genesis.Threshold
			if m.Custody[i] == wire.Lacks && (m.Open || needed || h.ripe) || m.Custody[i] == wire.Expects && h.ripe {
				lacking = append(lacking, e)
			}
		}
		if len(lacking) > 0 {
			takers = append(takers, &taker{Contact: m.Contact, left: lacking})
		}
	}
	h.takers = slices.Clone(takers)
	return h.offerInTurn(takers)
}

// A taker is a member with what it has yet to be offered.
type taker struct {
	proof.Contact
	left   []store.Entry
	taken  []proof.Ref   // that it has been sent, and has not refused
	unread []proof.Ref   // that it has not been sent, since this peer could not read them
	waited time.Duration // for it so far
}

// offerInTurn gives the next batch to whoever has been waited for least, so that a slow member holds up no other.
// The last f may be lying. Each of them gets as long as the slowest of the others took, and as long as a slow line would on top.
func (h *handoff) offerInTurn(takers []*taker) (accepted bool) {
	bytes := 0
	for _, e := range h.page {
		bytes += proofBytes + int(e.Size)
	}
	share, slowest := callTimeout+time.Duration(float64(bytes)/slowLine*float64(time.Second)), time.Duration(0)
	for len(takers) > 0 {
		t := slices.MinFunc(takers, func(a, b *taker) int { return cmp.Compare(a.waited, b.waited) })
		if len(takers) > h.r.genesis.Faults() {
			slowest = t.waited
		} else if t.waited > slowest+share {
			break
		}
		if taken := h.r.offerBatch(h.link, t); taken {
			accepted = true
		} else {
			t.left = nil
		}
		takers = slices.DeleteFunc(takers, func(t *taker) bool { return len(t.left) == 0 })
	}
	return accepted
}

// offerBatch sends a member its next batch of copies, and reports whether it took them.
func (r *Repairer) offerBatch(link rpc.Link, t *taker) bool {
	start, m, bytes := r.cfg.Now(), new(wire.Offer), 0
	n := min(fitting(t.left, flow.PartBytes), pacedBatch)
	var sent []proof.Ref
	for _, e := range t.left[:n] {
		if c, err := r.copyOf(e); err == nil {
			m.Certificates = r.withCertificate(m.Certificates, e.Ref)
			m.Copies, sent, bytes = append(m.Copies, c), append(sent, e.Ref), bytes+proofBytes+len(c.Bytes)
		} else {
			t.unread = append(t.unread, e.Ref)
		}
	}
	rest, asked := max(r.cfg.Pacer.Worked(start, r.cfg.Now()), r.cfg.Pacer.Sent(bytes)), link.Now()
	if _, err := rpc.Call[*wire.Done](link, t.Contact, m, callTimeout); err != nil {
		return false
	}
	t.left, t.taken, t.waited = t.left[n:], append(t.taken, sent...), t.waited+link.Now().Sub(asked)
	_ = rpc.Sleep(link, rest) // if the link has ended, the next call fails
	return true
}

func (h *handoff) count(i int, answer wire.Custody) int { return count(h.members, i, answer) }

// count returns how many open members gave an answer for the i'th holding of a survey.
func count(members []surveyed, i int, answer wire.Custody) (n int) {
	for _, m := range members {
		if m.Open && m.Custody[i] == answer {
			n++
		}
	}
	return n
}

// allSay reports whether every member of the cohort, open or not, gave one of some answers for the i'th holding of a survey.
func (h *handoff) allSay(members []surveyed, i int, answers ...wire.Custody) bool {
	return len(members) == len(h.route.Charter.Members) &&
		!slices.ContainsFunc(members, func(m surveyed) bool { return !slices.Contains(answers, m.Custody[i]) })
}

// awaitedSay reports whether every awaited member, open or not, gave one of some answers for the i'th holding of a survey.
func (h *handoff) awaitedSay(members []surveyed, i int, answers ...wire.Custody) bool {
	return h.allAwaited(func(id proof.Key) bool { return says(members, id, i, answers...) })
}

func (h *handoff) allAwaited(answered func(proof.Key) bool) bool {
	return !slices.ContainsFunc(h.awaited, func(id proof.Key) bool { return !answered(id) })
}

// says reports whether one member gave one of some answers for the i'th holding of a survey.
func says(members []surveyed, id proof.Key, i int, answers ...wire.Custody) bool {
	return slices.ContainsFunc(members, func(m surveyed) bool { return m.ID == id && slices.Contains(answers, m.Custody[i]) })
}

// covered reports whether t open members claim each entry, and no member lacks one or is silent.
func (h *handoff) covered() bool {
	for i := range h.page {
		if h.count(i, wire.Has) < h.r.genesis.Threshold || !h.allSay(h.members, i, wire.Has, wire.Expects, wire.Pruned) {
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
	var pruned []store.Entry
	var places []int // in the page, of the challenge's holdings
	for i, e := range h.page {
		if h.count(i, wire.Has) >= t && h.awaitedSay(h.members, i, wire.Has, wire.Pruned) {
			m.Holdings, places = append(m.Holdings, holding(e)), append(places, i)
		} else if h.count(i, wire.Pruned) >= t {
			pruned = append(pruned, e)
		}
	}
	for entries := range slices.Chunk(pruned, wire.MaxProofs) {
		h.fetchOrders(entries)
	}
	h.noteOrders(pruned)
	if len(m.Holdings) == 0 {
		return nil
	}
	given, _ := h.receipts(m)
	start := h.r.cfg.Now()
	for i, asked := range m.Holdings {
		proved, open := h.goodReceipts(m, i, given)
		// An honest member's claim may rest on bytes that have rotted, or are not on its disk yet.
		answered := func(id proof.Key) bool { return proved[id] || says(h.members, id, places[i], wire.Pruned) }
		if open >= t && h.allAwaited(answered) {
			safe = append(safe, asked.Ref)
		}
	}
	h.rest = h.r.cfg.Pacer.Worked(start, h.r.cfg.Now())
	return safe
}

// receipts puts a challenge to the members that have answered the survey, and returns the replies under the route's term and their senders.
func (h *handoff) receipts(m *wire.Challenge) (given map[proof.Key]*wire.Receipts, from []proof.Contact) {
	var members []proof.Contact
	for _, member := range h.members {
		members = append(members, member.Contact)
	}
	given = make(map[proof.Key]*wire.Receipts)
	for a := range poll(h.link, members, m, len(members), 3*callTimeout) {
		reply, err := rpc.As[*wire.Receipts](a)
		if err == nil && reply.Term == h.route.Charter.Term && len(reply.Receipts) == len(m.Holdings) {
			given[a.From.ID], from = reply, append(from, a.From)
		}
	}
	return given, from
}

// noteOrders lists the orders that have just pruned some entries. One with bytes here is left to be a stray like any other.
func (h *handoff) noteOrders(entries []store.Entry) {
	for _, e := range entries {
		order, err := h.r.cfg.Store.Order(e.Block)
		if err != nil || !order.Proposal.KeepFrom.After(e.Revision) {
			continue
		}
		stored, err := h.r.cfg.Store.Entry(order.Proposal.Ref())
		if err == nil && (!stored.Held || stored.Size == 0) && !slices.Contains(h.orders, stored) {
			h.orders = append(h.orders, stored)
		}
	}
}

// challengeOrders returns the orders just fetched that the cohort has too. They cannot wait for the next sweep, by when each may have
// given way to another. That can happen even between two questions, so a member that gives no receipt may say that it has pruned the order.
func (h *handoff) challengeOrders() (safe []proof.Ref) {
	if len(h.orders) == 0 {
		return nil
	}
	m := &wire.Challenge{Nonce: h.r.randomHash()}
	for _, e := range h.orders {
		m.Holdings = append(m.Holdings, holding(e))
	}
	given, from := h.receipts(m)
	members := h.askOf(from, &wire.Survey{Block: h.route.Charter.Prefix.First(), Holdings: m.Holdings})
	for i, e := range h.orders {
		proved, open := h.goodReceipts(m, i, given)
		others := slices.DeleteFunc(slices.Clone(members), func(s surveyed) bool { return proved[s.ID] })
		answered := func(id proof.Key) bool { return proved[id] || says(others, id, i, wire.Pruned) }
		if open+count(others, i, wire.Pruned) >= h.r.genesis.Threshold && h.allAwaited(answered) {
			safe = append(safe, e.Ref)
		}
	}
	return safe
}

// turnedAway returns the bare proofs that t open members have just taken, and still lack after all the waiting.
// They take those for [Repairer.belated], and so no receipt will ever come.
func (h *handoff) turnedAway() (refs []proof.Ref) {
	for i, e := range h.page {
		if !h.ripe || h.patient || e.Held {
			continue
		}
		took := h.whoTook(e.Ref)
		answered := func(id proof.Key) bool {
			return says(took, id, i, wire.Lacks) || says(h.members, id, i, wire.Has, wire.Pruned)
		}
		if count(took, i, wire.Lacks) >= h.r.genesis.Threshold && h.allAwaited(answered) {
			refs = append(refs, e.Ref)
		}
	}
	return refs
}

// whoTook returns the members that have taken an offer of a revision.
func (h *handoff) whoTook(ref proof.Ref) []surveyed {
	return slices.DeleteFunc(slices.Clone(h.members), func(m surveyed) bool {
		return !slices.ContainsFunc(h.takers, func(t *taker) bool { return t.ID == m.ID && slices.Contains(t.taken, ref) })
	})
}

// fetchAside gets good bytes from the cohort for those that the store has set aside, which may be the last for all that this peer knows.
// The next sweep can then check receipts for them.
func (h *handoff) fetchAside() {
	damaged := slices.DeleteFunc(slices.Clone(h.page), func(e store.Entry) bool {
		aside, _ := h.r.cfg.Store.HasBytesAside(e.Ref) // perhaps only since the challenge
		return !aside
	})
	if h.ripe && len(damaged) > 0 {
		_, _ = h.r.download(h.link, h.route, damaged) // what does not come is kept
	}
}

// fetchOrders asks each member in turn for the orders to prune some entries.
func (h *handoff) fetchOrders(entries []store.Entry) {
	for _, member := range h.members {
		var blocks []proof.BlockID
		for _, e := range entries {
			if _, err := h.r.cfg.Store.Entry(e.Ref); err == nil && !slices.Contains(blocks, e.Block) {
				blocks = append(blocks, e.Block)
			}
		}
		if len(blocks) == 0 {
			return
		}
		_ = h.r.fetchOrders(h.link, member.Contact, blocks, h.noteShown) // the next may have them
	}
}

func (h *handoff) noteShown(p *proof.Proposal) { h.shown = append(h.shown, p) }

// fetchOrders asks a peer for the orders to prune some blocks. An order is a
// revision, and so is judged by the one rule. The store then drops what it prunes.
// If unstored is set, it is given each true order that the store does not take, and that is no error.
func (r *Repairer) fetchOrders(link rpc.Link, from proof.Contact, blocks []proof.BlockID, unstored func(*proof.Proposal)) error {
	orders, err := rpc.Call[*wire.Proofs](link, from, &wire.FetchOrders{Blocks: blocks}, callTimeout)
	for i := 0; err == nil && i < len(orders.Proofs); i++ {
		if p := &orders.Proofs[i]; slices.Contains(blocks, p.Proposal.Block()) {
			if err = r.acceptDurably(p, nil, false); unstored != nil && isUnstored(err) {
				unstored(&p.Proposal)
				err = nil
			}
			r.Blame(from.ID, p.Proposal.Ref(), err)
		}
	}
	return err
}

// goodReceipts returns the members that proved the i'th holding of a challenge, and how many of them are open.
func (h *handoff) goodReceipts(m *wire.Challenge, i int, given map[proof.Key]*wire.Receipts) (proved map[proof.Key]bool, open int) {
	asked := m.Holdings[i]
	var bytes []byte
	if asked.Bytes {
		var err error
		if bytes, err = h.bytesOf(asked.Ref); err != nil {
			return nil, 0
		}
		defer pool.Put(bytes)
	}
	proved = make(map[proof.Key]bool)
	for member, reply := range given {
		proved[member] = reply.Receipts[i] == receipt(m.Nonce, member, asked.Ref, bytes)
		if proved[member] && reply.Open {
			open++
		}
	}
	return proved, open
}
