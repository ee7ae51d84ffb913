package release

import (
	"cmp"
	"errors"
	"slices"
	"time"

	pool "github.com/libp2p/go-buffer-pool"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A handoff brings one page of strays to the cohort that should have them.
type handoff struct {
	r     *Releaser
	link  rpc.Link
	route *wire.Route
	page  []store.Entry
	grace *grace

	ripe    bool // the grace period is over
	late    bool // so is the time that a handover takes
	pressed bool // the holder is leaving, or needs room

	asked   []proof.Contact           // the members that are surveyed
	silent  map[proof.Key]int         // how many surveys in a row each has let time out
	members []core.Surveyed           // those that answered under route's term
	takers  []*taker                  // those that have been offered something
	orders  []store.Entry             // that have just been fetched, and have pruned a part of the page
	missed  map[proof.Ref][]chanceKey // in this round
	rest    time.Duration             // that the pacer wants after checking their receipts

	unstored bool              // a member has given the proof of a stray proposal, and the store has not taken it
	shown    []*proof.Proposal // of all the true proofs that the store has not taken, orders included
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
func (h *handoff) ask(m *wire.Survey) []core.Surveyed { return h.askOf(h.asked, m) }

func (h *handoff) askOf(everyone []proof.Contact, m *wire.Survey) (members []core.Surveyed) {
	for a := range core.Poll(h.link, everyone, m, len(everyone), core.CallTimeout) {
		if h.silent[a.From.ID]++; !errors.Is(a.Err, rpc.ErrUnreachable) {
			delete(h.silent, a.From.ID)
		}
		s, err := rpc.As[*wire.Surveyed](a)
		if err == nil && s.Term == h.route.Charter.Term && len(s.Custody) == len(m.Holdings) {
			members = append(members, core.Surveyed{Contact: a.From, Surveyed: s})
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
			needed := h.late && h.count(i, wire.Has) < h.r.Genesis.Threshold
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
		bytes += core.ProofBytes + int(e.Size)
	}
	share, slowest := core.CallTimeout+time.Duration(float64(bytes)/core.SlowLine*float64(time.Second)), time.Duration(0)
	for len(takers) > 0 {
		t := slices.MinFunc(takers, func(a, b *taker) int { return cmp.Compare(a.waited, b.waited) })
		if len(takers) > h.r.Genesis.Faults() {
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

// OfferOne sends a member one copy, and reports whether it took it.
func (r *Releaser) OfferOne(link rpc.Link, member proof.Contact, e store.Entry) bool {
	return r.offerBatch(link, &taker{Contact: member, left: []store.Entry{e}})
}

// offerBatch sends a member its next batch of copies, and reports whether it took them.
func (r *Releaser) offerBatch(link rpc.Link, t *taker) bool {
	start, m, bytes := r.Now(), new(wire.Offer), 0
	n := min(fitting(t.left, flow.PartBytes), core.PacedBatch)
	var sent []proof.Ref
	for _, e := range t.left[:n] {
		if c, err := r.CopyOf(e); err == nil {
			m.Certificates = r.certifier.WithCertificate(m.Certificates, e.Ref)
			m.Copies, sent, bytes = append(m.Copies, c), append(sent, e.Ref), bytes+core.ProofBytes+len(c.Bytes)
		} else {
			t.unread = append(t.unread, e.Ref)
		}
	}
	rest, asked := max(r.Pacer.Worked(start, r.Now()), r.Pacer.Sent(bytes)), link.Now()
	if _, err := rpc.Call[*wire.Done](link, t.Contact, m, core.CallTimeout); err != nil {
		return false
	}
	t.left, t.taken, t.waited = t.left[n:], append(t.taken, sent...), t.waited+link.Now().Sub(asked)
	_ = rpc.Sleep(link, rest) // if the link has ended, the next call fails
	return true
}

func (h *handoff) count(i int, answer wire.Custody) int { return core.Count(h.members, i, answer) }

// allSay reports whether every member of the cohort, open or not, gave one of some answers for the i'th holding of a survey.
func (h *handoff) allSay(members []core.Surveyed, i int, answers ...wire.Custody) bool {
	return len(members) == len(h.route.Charter.Members) &&
		!slices.ContainsFunc(members, func(m core.Surveyed) bool { return !slices.Contains(answers, m.Custody[i]) })
}

// says reports whether one member gave one of some answers for the i'th holding of a survey.
func says(members []core.Surveyed, id proof.Key, i int, answers ...wire.Custody) bool {
	return slices.ContainsFunc(members, func(m core.Surveyed) bool { return m.ID == id && slices.Contains(answers, m.Custody[i]) })
}

// covered reports whether t open members claim each entry, and no member lacks one or is silent.
func (h *handoff) covered() bool {
	for i := range h.page {
		if h.count(i, wire.Has) < h.r.Genesis.Threshold || !h.allSay(h.members, i, wire.Has, wire.Expects, wire.Pruned) {
			return false
		}
	}
	return true
}

// obeyOrders fetches the orders that members say have pruned some of the page. An order proves itself, so it
// takes only one member's word, and no grace: what an owner has erased must not stay with a former holder.
func (h *handoff) obeyOrders() {
	for _, member := range h.members {
		var pruned []store.Entry
		for i, e := range h.page {
			if member.Custody[i] == wire.Pruned && h.r.HasProof(e.Ref) {
				pruned = append(pruned, e)
			}
		}
		for entries := range slices.Chunk(pruned, wire.MaxProofs) {
			var blocks []proof.BlockID
			for _, e := range entries {
				blocks = append(blocks, e.Block)
			}
			err := h.r.FetchOrders(h.link, member.Contact, slices.Compact(blocks), h.noteShown)
			if h.noteOrders(entries); err != nil || h.r.HasProof(entries[0].Ref) {
				break // the next member may have them
			}
		}
	}
}

// challenge returns the revisions that may be dropped. What a survey says is
// only a claim: it chooses which are worth asking for receipts.
func (h *handoff) challenge() (safe []proof.Ref) {
	m := &wire.Challenge{Nonce: h.r.RandomHash()}
	var places []int // in the page, of the challenge's holdings
	for i, e := range h.page {
		claims := func(id proof.Key) bool { return says(h.members, id, i, wire.Has, wire.Pruned) }
		if h.mayGo(holding(e), h.count(i, wire.Has), claims) {
			m.Holdings, places = append(m.Holdings, holding(e)), append(places, i)
		}
	}
	if len(m.Holdings) == 0 {
		return nil
	}
	given, _ := h.receipts(m)
	start := h.r.Now()
	for i, asked := range m.Holdings {
		proved, open := h.goodReceipts(m, i, given)
		// An honest member's claim may rest on bytes that have rotted, or are not on its disk yet.
		answered := func(id proof.Key) bool { return proved[id] || says(h.members, id, places[i], wire.Pruned) }
		if h.mayGo(asked, open, answered) {
			safe = append(safe, asked.Ref)
		}
	}
	h.rest = h.r.Pacer.Worked(start, h.r.Now())
	return safe
}

// receipts puts a challenge to the members that have answered the survey, and returns the replies under the route's term and their senders.
func (h *handoff) receipts(m *wire.Challenge) (given map[proof.Key]*wire.Receipts, from []proof.Contact) {
	var members []proof.Contact
	for _, member := range h.members {
		members = append(members, member.Contact)
	}
	given = make(map[proof.Key]*wire.Receipts)
	for a := range core.Poll(h.link, members, m, len(members), 3*core.CallTimeout) {
		reply, err := rpc.As[*wire.Receipts](a)
		if err == nil && reply.Term == h.route.Charter.Term && len(reply.Receipts) == len(m.Holdings) {
			given[a.From.ID], from = reply, append(from, a.From)
		}
	}
	return given, from
}

// noteOrders lists the orders that have just pruned some entries. One with bytes here is left to be a stray like any other.
// An order takes over the chances of what it has pruned, or a block that is often pruned would never go.
func (h *handoff) noteOrders(entries []store.Entry) {
	for _, e := range entries {
		order, err := h.r.Store.Order(e.Block)
		if err != nil || !order.Proposal.KeepFrom.After(e.Revision) {
			continue
		}
		stored, err := h.r.Store.Entry(order.Proposal.Ref())
		if err == nil && (!stored.Held || stored.Size == 0) && !slices.Contains(h.orders, stored) {
			h.orders = append(h.orders, stored)
			for _, m := range h.route.Charter.Members {
				if n := h.grace.chances[chanceOf(holding(e), m.ID)]; n > 0 {
					h.grace.chances[chanceOf(holding(stored), m.ID)] = n
				}
			}
		}
	}
}

// challengeOrders returns the orders just fetched that the cohort has too. They cannot wait for the next sweep, by when each may have
// given way to another. That can happen even between two questions, so a member that gives no receipt may say that it has pruned the order.
func (h *handoff) challengeOrders() (safe []proof.Ref) {
	if !h.ripe || len(h.orders) == 0 {
		return nil
	}
	m := &wire.Challenge{Nonce: h.r.RandomHash()}
	for _, e := range h.orders {
		m.Holdings = append(m.Holdings, holding(e))
	}
	given, from := h.receipts(m)
	members := h.askOf(from, &wire.Survey{Block: h.route.Charter.Prefix.First(), Holdings: m.Holdings})
	for i, e := range h.orders {
		proved, open := h.goodReceipts(m, i, given)
		others := slices.DeleteFunc(slices.Clone(members), func(s core.Surveyed) bool { return proved[s.ID] })
		answered := func(id proof.Key) bool { return proved[id] || says(others, id, i, wire.Pruned) }
		if h.mayGo(holding(e), open+core.Count(others, i, wire.Pruned), answered) {
			safe = append(safe, e.Ref)
		}
	}
	return safe
}

// turnedAway returns the bare proofs that t open members have just taken, and still lack, as in maxChances sweeps before.
// They take those for [core.Core.IsLateAndBare], and so no receipt will ever come.
func (h *handoff) turnedAway() (refs []proof.Ref) {
	for i, e := range h.page {
		if !h.ripe || e.Held {
			continue
		}
		took := h.whoTook(e.Ref)
		answered := func(id proof.Key) bool {
			return says(took, id, i, wire.Lacks) || says(h.members, id, i, wire.Has, wire.Pruned)
		}
		open := core.Count(took, i, wire.Lacks)
		hopeless := open >= h.r.Genesis.Threshold && h.miss(holding(e), proof.Key{}) // a miss of the whole cohort's
		if h.mayGo(holding(e), open, answered) && hopeless {
			refs = append(refs, e.Ref)
		}
	}
	return refs
}

// whoTook returns the members that have taken an offer of a revision.
func (h *handoff) whoTook(ref proof.Ref) []core.Surveyed {
	return slices.DeleteFunc(slices.Clone(h.members), func(m core.Surveyed) bool {
		return !slices.ContainsFunc(h.takers, func(t *taker) bool { return t.ID == m.ID && slices.Contains(t.taken, ref) })
	})
}

// fetchAside gets good bytes from the cohort for those that the store has set aside, which may be the last for all that this peer knows.
// The next sweep can then check receipts for them.
func (h *handoff) fetchAside() {
	damaged := slices.DeleteFunc(slices.Clone(h.page), func(e store.Entry) bool {
		aside, _ := h.r.Store.HasBytesAside(e.Ref) // perhaps only since the challenge
		return !aside
	})
	if h.ripe && len(damaged) > 0 {
		_, _ = h.r.fetcher.Download(h.link, h.route, damaged) // what does not come is kept
	}
}

func (h *handoff) noteShown(p *proof.Proposal) { h.shown = append(h.shown, p) }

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
