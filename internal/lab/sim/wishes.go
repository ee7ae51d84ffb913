package sim

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"lanternpost.org/lanternpost/proof"
)

// wishes are what users have asked to have erased, and what they have taken back. They are noted where a user makes the call.
// None of the shipped rules has a part in them, and no mark, stamp or date in a log.
type wishes struct {
	asked   map[wishID]wish
	orders  []*order
	revoked []time.Duration // when each revocation of the second key was over
}

// A wishID is the second half of a write's id, which whoever finishes the write leaves as it is.
type wishID [8]byte

func wishOf(id proof.WriteID) wishID { return wishID(id[len(wishID{}):]) }

// A wish is one call to delete or to prune.
type wish struct {
	by        proof.Key
	at        time.Duration  // by the true clock
	hideBelow proof.Revision // zero for a delete
}

// An order is a wish at a revision that can be proven. One wish may come to be at several.
type order struct {
	wish
	*proof.Proposal
	provable, ran time.Duration // since when it is, by the true clock and in running time
	cancelled     bool
}

// A choice is what a user wants cancelled. The zero value is all.
type choice struct {
	by    proof.Key
	since time.Duration // by the true clock
}

// ask notes that this client's user wants a change, and returns it with an id by which to know it again.
func (s *shelf) ask(change proof.Change) proof.Change {
	j := s.judge
	if j.asked == nil {
		j.asked = make(map[wishID]wish)
	}
	serial := proof.ContentRoot(binary.AppendUvarint(nil, uint64(len(j.asked))))
	copy(change.ID[len(wishID{}):], serial[:])
	writer, _ := s.authority()
	j.asked[wishOf(change.ID)] = wish{writer.Key(), s.now, change.HideBelow}
	return change
}

func (j *sweepJudge) noteOrder(p *proof.Proposal) {
	if w, ok := j.asked[wishOf(p.ID)]; ok {
		j.orders = append(j.orders, &order{wish: w, Proposal: p, provable: j.now, ran: j.ledger.ran()})
	}
}

// noteCancel is for a cancel that has told its user of success, having judged a log up to some revision.
func (j *sweepJudge) noteCancel(name string, judged proof.Revision, c choice) {
	j.look() // what was provable by now has come before it
	for _, o := range j.orders {
		if o.Name == name && !o.Revision.After(judged) && (c.by == proof.Key{} || c.by == o.by) && o.at >= c.since {
			o.cancelled = true
		}
	}
}

// wasVoid reports whether an order's giver has been revoked since. A call that outlasts a revocation may sign anew by the next grant.
func (j *sweepJudge) wasVoid(o *order) bool {
	given := o.at
	if o.Writer() == o.by {
		given = o.provable
	}
	return o.by != j.keys.Owner.Key() && slices.ContainsFunc(j.revoked, func(at time.Duration) bool { return at >= given })
}

// judgeWishes requires that a user wants each saved revision gone that an erasure is the first to take.
func (j *sweepJudge) judgeWishes(erasure *proof.Proposal) {
	earlier := j.truth.provable[:len(j.since)-1]
	for _, r := range j.saved {
		takes := func(p *proof.Proposal) bool { return p.Name == r.Name && p.KeepFrom.After(r.Revision) }
		if r.Deleted || !takes(erasure) || slices.ContainsFunc(earlier, takes) {
			continue
		}
		if o, objections := j.orderFor(r, erasure); o == nil {
			j.violate("revision %v of %q is erased by %v, against the users' wishes: %s", r.Revision, r.Name, erasure.Revision, objections)
			return
		} else if j.note("erased as asked", r.Name, r.Revision); o.by != j.keys.Owner.Key() {
			j.note("erased for the second key", r.Name, r.Revision)
		}
	}
}

// orderFor returns an order that allows an erasure to take a revision, or else says why none does.
func (j *sweepJudge) orderFor(r, erasure *proof.Proposal) (_ *order, objections string) {
	var all []string
	for _, o := range j.orders {
		below := o.hideBelow
		if below.IsZero() {
			below = o.Revision
		}
		if o.Name != r.Name || !below.After(r.Revision) {
			continue
		}
		objection := j.objection(o, erasure)
		if objection == "" {
			return o, ""
		}
		all = append(all, fmt.Sprintf("the order at %v %s", o.Revision, objection))
	}
	if len(all) == 0 {
		return nil, "nobody has asked for that"
	}
	return nil, strings.Join(all, "; ")
}

func (j *sweepJudge) objection(o *order, erasure *proof.Proposal) string {
	switch {
	case j.wasVoid(o):
		return "was void"
	case o.cancelled:
		return "was cancelled"
	case o.hideBelow.IsZero() && slices.ContainsFunc(j.saved, func(p *proof.Proposal) bool {
		return p.Name == o.Name && !p.Deleted && p.Revision.After(o.Revision) && erasure.Revision.After(p.Revision)
	}):
		return "ended when the block was written again"
	case !j.hasWaited(o.ran):
		return fmt.Sprintf("has stood for only %v", j.ledger.ran()-o.ran)
	}
	return ""
}
