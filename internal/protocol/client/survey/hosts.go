package survey

import (
	"slices"

	"lanternpost.org/lanternpost/internal/protocol/common/piece"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A reader that hears from fewer than t members turns to the hosts of spare copies, so a survey must too.
// Only a true sample counts for a host. There are nearly always more than f liars among so many, who could otherwise hide any loss.

// hostGuides is how many peers are asked for a cohort's hosts. One honest one is enough.
const hostGuides = 5

// askForHosts passes on each host that the first few guides name, once for each address that it is given. It calls done after each of the guides that it counts.
func askForHosts(p *poller, guides []proof.Contact, block proof.BlockID, take func(host proof.Contact), done func()) (asked int) {
	named := make(map[proof.Key][]proof.Contact)
	guides = guides[:min(len(guides), hostGuides)]
	for _, guide := range guides {
		p.ask(guide, &wire.AskHosts{Block: block}, shortLimit, func(a rpc.Answer) {
			if a.Err != nil && p.link.Err() != nil {
				return // the survey's own time has run out
			}
			if hosts, err := rpc.As[*wire.Hosts](a); err == nil {
				for _, host := range members(nil, hosts.Peers) {
					if !slices.ContainsFunc(named[host.ID], func(c proof.Contact) bool { return slices.Equal(c.Addrs, host.Addrs) }) {
						named[host.ID] = append(named[host.ID], host)
						take(host)
					}
				}
			}
			done()
		})
	}
	return len(guides)
}

// owesHosts reports whether a reader would look for spare copies, and the trial has yet to.
func (t *trial) owesHosts() bool {
	return !t.served && !t.soughtHosts && len(t.sources) > 0 && t.heard < t.Verifier.Genesis().Threshold
}

// turnToHosts comes after the census, which has shown who can be a guide. Those are drawn at random, so that the same liars are not always asked.
func (t *trial) turnToHosts() {
	t.soughtHosts = true
	var guides []proof.Contact
	for _, r := range t.census.inOrder() {
		if r.said != nil {
			guides = append(guides, r.Contact)
		}
	}
	start := int(t.sampleRequest(proof.Key{}, t.ref).Leaf>>1) % max(len(guides), 1)
	t.guides = askForHosts(&t.census.poller, slices.Concat(guides[start:], guides[:start]), t.ref.Block, t.askHost, func() { t.guides-- })
}

// askHost goes by the census for the address of a host that has answered that.
func (t *trial) askHost(host proof.Contact) {
	r, s := t.census.byID[host.ID], t.sources[host.ID]
	if r != nil && r.silent || s != nil && (!s.host || r != nil && r.said != nil) {
		return
	} else if r != nil && r.said != nil {
		host = r.Contact
	}
	if s == nil {
		t.sources[host.ID] = &source{host: true}
	}
	t.ask(host, &wire.Query{Block: t.ref.Block, Revision: t.ref.Revision, WithProof: true}, func(a rpc.Answer) {
		if head, err := rpc.As[*wire.Head](a); err == nil && head.Copy != nil && head.Copy.Proof.Proposal.Ref() == t.ref {
			t.takeProof(host, &head.Copy.Proof)
		}
	})
}

// askHosts returns the hosts that give a true sample of a revision. The guides are the members that have answered, and the seeds.
func (s *Finder) askHosts(link rpc.Link, route *wire.Route, shown []showing, proposal *proof.Proposal) (spares []Missing) {
	var guides []proof.Contact
	for i, sh := range shown {
		if sh.head != nil {
			guides = append(guides, route.Contact(i))
		}
	}
	if len(guides) >= s.Verifier.Genesis().Threshold {
		return nil
	}
	for _, seed := range s.Verifier.Genesis().Seeds {
		if route.Charter.Seat(seed.ID) < 0 {
			guides = append(guides, seed)
		}
	}
	p := poller{link: link}
	if l, ok := link.(RenewableLink); ok {
		p.alive = l.Renew
	}
	askForHosts(&p, guides, proposal.Block(), func(host proof.Contact) {
		request := s.sampleRequest(host.ID, proposal.Ref())
		p.ask(host, request, shortLimit, func(a rpc.Answer) {
			sample, err := rpc.As[*wire.Sample](a)
			listed := route.Charter.Seat(host.ID) >= 0 || slices.ContainsFunc(spares, func(m Missing) bool { return m.Peer == host.ID })
			if err == nil && !listed && piece.SampleMatches(sample, proposal, request.Leaf) {
				spares = append(spares, Missing{host.ID, "has no seat, and keeps a spare copy", true})
			}
		})
	}, func() {})
	p.run(p.idle)
	return spares
}
