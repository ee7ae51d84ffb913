package release

import (
	"maps"
	"math"
	"slices"
	"sync"

	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A leaver whose disk takes no writes can drop nothing. It goes through a release like any other, and remembers what it would have dropped.
// It forgets all that when it has a seat again, so two generations cannot each release to the other. A restart forgets it too.

// undropped has the strays that a release has cleared and the disk would not remove, each as it was then. That is zero for a proposal with no proof.
type undropped struct {
	mu      sync.Mutex
	entries map[proof.Ref]store.Entry
}

func (u *undropped) add(ref proof.Ref, e store.Entry) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.entries == nil {
		u.entries = make(map[proof.Ref]store.Entry)
	}
	u.entries[ref] = e
}

func (u *undropped) has(ref proof.Ref, e store.Entry) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	cleared, ok := u.entries[ref]
	return ok && cleared == e
}

// forgetSeated forgets what lies in some seats.
func (u *undropped) forgetSeated(routes []*wire.Route) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, route := range routes {
		maps.DeleteFunc(u.entries, func(ref proof.Ref, _ store.Entry) bool { return route.Charter.Prefix.Contains(ref.Block) })
	}
}

// leavesUnwritable reports whether the peer is leaving, and its disk has failed a write and still takes none.
func (r *Releaser) leavesUnwritable() bool {
	return r.Leaving() && r.Store.Full() && r.Store.Health() == store.Unwritable
}

// HasClearedAll reports whether a release would have dropped every revision and vote that the store has, if the disk took writes.
func (r *Releaser) HasClearedAll() bool {
	r.undropped.forgetSeated(slices.Concat(r.Seats.Routes(), r.Seated.Values(2*wire.MaxSeats)))
	for after := (proof.Ref{}); ; {
		refs, err := r.Store.PendingAfter(proof.Prefix{}, after, math.MaxUint64, wire.MaxHoldings)
		if err != nil || slices.ContainsFunc(refs, func(ref proof.Ref) bool { return !r.undropped.has(ref, store.Entry{}) }) {
			return false
		} else if len(refs) == 0 {
			break
		}
		after = refs[len(refs)-1]
	}
	// The revisions come last, since a proposal may become one meanwhile.
	for after := (proof.Ref{}); ; {
		page, err := r.Store.Scan(proof.Prefix{}, after, wire.MaxHoldings)
		if err != nil || slices.ContainsFunc(page, func(e store.Entry) bool { return !r.undropped.has(e.Ref, e) }) {
			return false
		} else if len(page) == 0 {
			return true
		}
		after = page[len(page)-1].Ref
	}
}

// clearUnstored clears the strays for which the disk would not take a proof. Those are the revisions that a true order
// prunes, and the proposals that turn out to be proven, once the members have given receipts for their bytes.
func (h *handoff) clearUnstored() (safe []proof.Ref) {
	if len(h.shown) == 0 || !h.r.leavesUnwritable() {
		return nil
	}
	var votes []store.Entry
	for _, p := range h.shown {
		e := store.Entry{Ref: p.Ref(), Size: p.Size, Held: true}
		if _, err := h.r.Store.Proposal(e.Ref); !core.Gone(err) && !slices.Contains(votes, e) && !h.r.undropped.has(e.Ref, store.Entry{}) {
			votes = append(votes, e)
		}
	}
	if len(votes) > 0 {
		page := votes[:min(fitting(votes, maxChallengeBytes), wire.MaxHoldings)]
		of := &handoff{r: h.r, link: h.link, route: h.route, page: page, grace: h.grace, missed: h.missed,
			ripe: h.ripe, pressed: h.pressed, asked: h.asked, silent: h.silent}
		of.survey()
		safe = of.challenge()
	}
	for i, e := range h.page {
		prunes := func(order *proof.Proposal) bool { return order.Block() == e.Block && order.KeepFrom.After(e.Revision) }
		if h.count(i, wire.Pruned) >= h.r.Genesis.Threshold && slices.ContainsFunc(h.shown, prunes) {
			safe = append(safe, e.Ref)
		}
	}
	return safe
}

// bytesOf returns the bytes against which receipts are checked. A leaver whose disk takes no writes
// cannot replace a copy that it fails to read, so it reads that one from a member.
func (h *handoff) bytesOf(ref proof.Ref) ([]byte, error) {
	bytes, err := h.r.Bytes(ref)
	if err == nil || !h.r.leavesUnwritable() {
		return bytes, err
	}
	for _, m := range h.members {
		c, err := rpc.Call[*wire.Copy](h.link, m.Contact, &wire.Fetch{Ref: ref, MaxBytes: proof.MaxBlockBytes}, core.CallTimeout)
		if err == nil && c.Proof.Proposal.Ref() == ref && c.Proof.Proposal.CheckContent(c.Bytes) == nil {
			return slices.Clone(c.Bytes), nil // the caller gives it to the pool
		}
	}
	return nil, err
}

// isCleared reports whether a stray proposal needs no more tries at storing its proof. Those would hold up the other proposals for ever.
func (h *handoff) isCleared(ref proof.Ref) bool {
	return h.r.undropped.has(ref, store.Entry{}) && h.r.leavesUnwritable()
}
