package sim

import (
	"fmt"
	"reflect"
	"slices"
	"sync"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/fingerprint"
	"lanternpost.org/lanternpost/proof"
)

// prolong returns a reply after which there is always more to ask for. It is filled from the
// gang's hoard, or signed by its writer, so that the caller has no plain reason to give up.
func (t tampering) prolong(request, reply wire.Message) wire.Message {
	switch r := request.(type) {
	case *wire.Urgent:
		if r.Compare != nil {
			return t.prolong(r.Compare, reply)
		}
		return t.prolong(r.FetchProofs, reply)
	case *wire.Compare:
		return t.differEverywhere(r)
	case *wire.FetchProofs:
		page := new(wire.Proofs)
		for _, ref := range r.Refs {
			if p := t.hoarded(ref); p != nil {
				page.Proofs = append(page.Proofs, *p)
			}
		}
		return page
	case *wire.Log:
		return t.nextRevision(r)
	case *wire.ListPending:
		return t.nextPending(r)
	}
	v := reflect.ValueOf(reply).Elem()
	if more := v.FieldByName("More"); more.IsValid() {
		more.SetBool(true)
	}
	if next := v.FieldByName("Next"); next.IsValid() {
		t.change(next)
	}
	return reply
}

// A keepsake is a proof in the gang's hoard.
type keepsake struct {
	*proof.Proof
	ref proof.Ref
}

func (g *gang) hoarded(ref proof.Ref) *proof.Proof {
	if i := slices.IndexFunc(g.hoard, func(k keepsake) bool { return k.ref == ref }); i >= 0 {
		return g.hoard[i].Proof
	}
	return nil
}

// differEverywhere lists all that the gang has of each span, and says that the parts in which it has anything differ too.
func (t tampering) differEverywhere(r *wire.Compare) *wire.Compared {
	reply := &wire.Compared{Differences: make([]wire.Difference, len(r.Spans))}
	for i, span := range r.Spans {
		d := &reply.Differences[i]
		for _, k := range t.hoard {
			if fingerprint.Contains(span.Prefix, k.ref) {
				d.Items = append(d.Items, fingerprint.Item{Ref: k.ref})
			}
		}
		for _, part := range fingerprint.Children(span.Prefix) {
			d.Parts = append(d.Parts, fingerprint.Summary{})
			if slices.ContainsFunc(d.Items, func(item fingerprint.Item) bool { return fingerprint.Contains(part, item.Ref) }) {
				d.Parts[len(d.Parts)-1].Count = 1
			}
		}
	}
	return reply
}

// nextRevision lists one revision to a page, and begins again when there are no more.
func (t tampering) nextRevision(r *wire.Log) *wire.Proofs {
	page := &wire.Proofs{More: true, Standing: t.liar.liar.boast(r.Block)}
	for _, p := range slices.Backward(t.hoard) {
		if page.Proofs == nil || r.Before.After(p.Proposal.Revision) {
			page.Proofs = []proof.Proof{*p.Proof}
		}
		if r.Before.IsZero() || r.Before.After(p.Proposal.Revision) {
			break
		}
	}
	return page
}

// nextPending signs a tombstone for one more block of the collection.
func (t tampering) nextPending(r *wire.ListPending) *wire.Pending {
	page, owner := &wire.Pending{More: true}, t.keys.Owner.Key()
	names := spareNames(owner)
	i, _ := slices.BinarySearchFunc(names, r.After, func(n spareName, after proof.BlockID) int { return n.block.Compare(after)*2 - 1 })
	if i < len(names) && len(t.hoard) > 0 {
		p := proof.Proposal{Bid: t.hoard[0].Proposal.Bid, Change: proof.Change{Deleted: true, Content: proof.ContentRoot(nil)}}
		p.Name, p.Grant = names[i].name, t.grant
		p.Sign(grantee())
		page.Proposals = append(page.Proposals, p)
	}
	return page
}

type spareName struct {
	name  string
	block proof.BlockID
}

var namesByOwner sync.Map

// spareNames returns more names than a handover has the time to ask for one by one, in the order of their blocks.
func spareNames(owner proof.Key) []spareName {
	if names, ok := namesByOwner.Load(owner); ok {
		return names.([]spareName)
	}
	names := make([]spareName, 1<<15)
	for i := range names {
		name := fmt.Sprint("spare ", i)
		names[i] = spareName{name, proof.NewBlockID(owner, name)}
	}
	slices.SortFunc(names, func(a, b spareName) int { return a.block.Compare(b.block) })
	namesByOwner.Store(owner, names)
	return names
}

// A streak is the comparisons that a peer has begun with one neighbour in a row, while its store stayed the same.
type streak struct {
	with   *peer
	had    fingerprint.Summary
	rounds int
}

// maxStreak allows for a neighbour's turn, and a few rounds on its word that it has more.
const maxStreak = 6

// judgeTurns notices an honest peer that a liar keeps from its other neighbours.
func (g *gang) judgeTurns(asker, asked *peer, r *wire.Compare) {
	prefix := g.ledger.state.Cohort(g.blocks[0]).Prefix
	if asker == nil || asker.liar != nil || len(r.Spans) != 1 || r.Spans[0].Prefix != prefix {
		return
	}
	s := g.streaks[asker]
	if s.with != asked || s.had != r.Spans[0].Summary {
		s = streak{with: asked, had: r.Spans[0].Summary}
	}
	s.rounds++
	if g.streaks[asker] = s; s.rounds == maxStreak+1 && asked.liar != nil {
		g.violate("%v has compared with a liar %d times in a row and gained nothing, while its other neighbours wait", asker, s.rounds)
	}
}
