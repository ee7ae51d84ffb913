package survey

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/piece"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// sampleRequest picks a leaf that the peer cannot foresee, nor learn from what the others are asked.
func (s Surveyor) sampleRequest(peer proof.Key, ref proof.Ref) *wire.AskSample {
	pick := proof.Digest("lanternpost/sample", &s.Secret, &peer, &ref)
	return &wire.AskSample{Ref: ref, Leaf: binary.BigEndian.Uint32(pick[:])}
}

// askForSample has a member that has shown a proof hash its copy and send a leaf of it, or say whether it is still fetching one.
func (s *Finder) askForSample(p *poller, member proof.Contact, sh showing, take func(showing)) {
	request := s.sampleRequest(member.ID, sh.proven.Ref())
	p.ask(member, request, rpc.Forever, func(a rpc.Answer) {
		if errors.Is(a.Err, rpc.ErrUnreachable) {
			a.Err = errCopyStalled
		}
		if sample, err := rpc.As[*wire.Sample](a); err == nil {
			sh.sample, sh.sound = sample, piece.SampleMatches(sample, &sh.proven.Proof().Proposal, request.Leaf)
		} else if sh.head.Held {
			sh = showing{err: err}
		}
		take(sh)
	})
}

// askFormer returns those of the former members that the present ones name who do not deny that they have a revision.
// A silent holder soon loses its seat, and that makes its silence prove no more than it did. Each is waited for once in a while.
func (s *Finder) askFormer(link rpc.Link, route *wire.Route, ref proof.Ref, shown []showing, askSilent bool) (former []Missing) {
	var named []proof.Contact
	for _, sh := range shown {
		if sh.sample != nil && sh.proven.Ref() == ref {
			named = append(named, sh.sample.Former...)
		}
	}
	p, said := poller{link: link}, make(map[proof.Key]*wire.Sample)
	if l, ok := link.(RenewableLink); ok {
		p.alive = l.Renew
	}
	named = slices.DeleteFunc(members(nil, named), func(c proof.Contact) bool { return route.Charter.Seat(c.ID) >= 0 })
	for _, peer := range named {
		if at, failed := s.failed.Load(peer.ID); failed && !askSilent && link.Now().Sub(at.(time.Time)) < silentPause {
			continue
		}
		p.ask(peer, s.sampleRequest(peer.ID, ref), shortLimit, func(a rpc.Answer) {
			if said[peer.ID], _ = rpc.As[*wire.Sample](a); errors.Is(a.Err, rpc.ErrUnreachable) {
				s.failed.Store(peer.ID, link.Now())
			} else if _, failed := s.failed.Load(peer.ID); failed {
				s.failed.Store(peer.ID, time.Time{}) // so that it is asked about other blocks at once
			}
		})
	}
	p.run(p.idle)
	for _, peer := range named {
		if sample := said[peer.ID]; sample == nil {
			former = append(former, Missing{peer.ID, "has lost its seat, and does not answer", true})
		} else if len(sample.Bytes) > 0 {
			former = append(former, Missing{peer.ID, "has lost its seat, and says that it still has the bytes", true})
		}
	}
	return former
}
