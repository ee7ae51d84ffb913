package survey

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"lanternpost.org/lanternpost/internal/protocol/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// maxBarrenPages stops a peer that always has one more page. It lets an honest one hold 16 million revisions of other collections.
const maxBarrenPages = 4096

// A Salvage is every revision of one collection that the peers can prove. It needs no stewards.
type Salvage struct {
	// Blocks has the revisions of each block, oldest first, so that the last is the one that a read would return.
	Blocks [][]*Remnant
	// Unsure lists the cohorts of which fewer than t members answered. They may have saved more.
	Unsure []proof.Prefix
}

// A Remnant is a proven revision, and the peers that have shown it.
type Remnant struct {
	proof.Verified
	holders []proof.Contact
}

// Salvage asks the members of every cohort for all that they have of a collection.
func (s Surveyor) Salvage(link rpc.Link, collection proof.Key) (*Salvage, error) {
	var routes []*quorum.Route
	for at, more := (proof.BlockID{}), true; more; {
		route, err := s.Routes.Route(link, at)
		if err != nil {
			return nil, err
		}
		routes = append(routes, route)
		at, more = route.Charter.Prefix.Next()
	}
	found, finished := s.listEverywhere(link, members(routes, s.Verifier.Genesis().Seeds), collection)
	if err := link.Err(); err != nil {
		return nil, err
	}

	salvage := new(Salvage)
	for _, route := range routes {
		heard := slices.DeleteFunc(route.Contacts(), func(c proof.Contact) bool { return !finished[c.ID] })
		if len(heard) < s.Verifier.Genesis().Threshold {
			salvage.Unsure = append(salvage.Unsure, route.Charter.Prefix)
		}
	}
	for _, r := range slices.SortedFunc(maps.Values(found), inOrderOfRank) {
		if n := len(salvage.Blocks); n == 0 || salvage.Blocks[n-1][0].Ref().Block != r.Ref().Block {
			salvage.Blocks = append(salvage.Blocks, nil)
		}
		last := &salvage.Blocks[len(salvage.Blocks)-1]
		*last = append(*last, r)
	}
	return salvage, nil
}

func inOrderOfRank(a, b *Remnant) int {
	rank := -1
	if a.Outranks(b.Verified) {
		rank = 1
	}
	return cmp.Or(a.Ref().Block.Compare(b.Ref().Block), rank)
}

// listEverywhere pages through each peer's proofs of a collection. It returns the valid ones, and who got to the end.
func (s Surveyor) listEverywhere(link rpc.Link, peers []proof.Contact, collection proof.Key) (found map[proof.Ref]*Remnant, finished map[proof.Key]bool) {
	found, finished = make(map[proof.Ref]*Remnant), make(map[proof.Key]bool)
	barren := make(map[proof.Key]int)
	for listing := 0; (listing > 0 || len(peers) > 0) && link.Err() == nil; {
		for ; listing < maxAsking && len(peers) > 0; peers, listing = peers[1:], listing+1 {
			link.Ask(peers[0], &wire.Salvage{Collection: collection}, askTimeout)
		}
		a, _ := link.Next(link.Now().Add(askTimeout))
		if !rpc.Is[*wire.Salvage](a.Request) {
			continue
		}
		page, err := rpc.As[*wire.Salvaged](a)
		if err == nil && !s.takePage(link, found, a.From, collection, page.Proofs) {
			barren[a.From.ID]++
		}
		if err == nil && !page.Next.IsZero() && barren[a.From.ID] < maxBarrenPages {
			link.Ask(a.From, &wire.Salvage{Collection: collection, After: page.Next}, askTimeout)
			continue
		}
		finished[a.From.ID] = err == nil && page.Next.IsZero()
		listing--
	}
	return found, finished
}

// takePage reports whether a peer has shown anything that it had not shown before.
func (s Surveyor) takePage(link rpc.Link, found map[proof.Ref]*Remnant, from proof.Contact, collection proof.Key, proofs []proof.Proof) (news bool) {
	for i := range proofs {
		v, err := s.Verifier.Verify(&proofs[i], proof.At(link.Now()))
		if err != nil || proofs[i].Proposal.Collection != collection {
			return false
		}
		r := cmp.Or(found[v.Ref()], &Remnant{Verified: v})
		if found[v.Ref()] = r; v.Stamped() && !r.Stamped() {
			r.Verified = v
		}
		if !slices.ContainsFunc(r.holders, func(c proof.Contact) bool { return c.ID == from.ID }) {
			r.holders, news = append(r.holders, from), true
		}
	}
	return news
}

// Bytes fetches a remnant's content from the first of its holders that has it.
func (r *Remnant) Bytes(link rpc.Link) ([]byte, error) {
	p := &r.Proof().Proposal
	if p.Size == 0 {
		return nil, nil
	}
	for _, holder := range r.holders {
		if reply, err := rpc.Call[*wire.Bytes](link, holder, &wire.FetchBytes{Ref: r.Ref()}, askTimeout); err == nil && p.CheckContent(reply.Bytes) == nil {
			return reply.Bytes, nil
		}
	}
	return nil, fmt.Errorf("%w: revision %v is proven, but nobody serves its bytes", quorum.ErrRefused, p.Revision)
}

// Same reports whether a proof, of any network, is for the same content as r.
func (r *Remnant) Same(p *proof.Proof) bool {
	own := &r.Proof().Proposal
	return own.Content == p.Proposal.Content && own.Deleted == p.Proposal.Deleted
}
