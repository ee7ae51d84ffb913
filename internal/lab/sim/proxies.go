package sim

import (
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/protocol/peer/cohort"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// In a thronged run, guides and members send readers to proxies, as if every block had a crowd. Any peer may be named.
// Half of the time it then lies, whether or not it is a liar as a member, since no bound on bad proxies is assumed.

// A proxy is a peer's part in that.
type proxy struct {
	*quorum.Proxy
	life    int
	waiting map[proof.BlockID][]proxied
}

type proxied struct {
	nonce   proof.Hash
	respond func(wire.Message)
}

// nameProxies returns a reply as a peer would give it for a thronged block. Now and then it has yet to notice the crowd.
func (p *peer) nameProxies(request, reply wire.Message) wire.Message {
	if !p.thronged || p.calm {
		return reply
	}
	advice := func() wire.Advice {
		first, second := pick(p.world, p.peers...), pick(p.world, p.peers...)
		return wire.Advice{Proxies: []proof.Contact{{ID: first.id, Addrs: first.addrs}, {ID: second.id, Addrs: second.addrs}}}
	}
	switch r := reply.(type) {
	case *wire.Head:
		if q, ok := request.(*wire.Query); ok && q.TakesProxies && p.chance(0.9) {
			r.Copy, r.Advice = nil, advice()
		}
	case *wire.Located:
		if request.(*wire.Locate).TakesProxies && p.chance(0.9) {
			standing, _ := p.Member.Standing(request.(*wire.Locate).Block)
			return &wire.Located{Term: max(r.Term, standing.Term), Successions: r.Successions, Advice: advice()}
		}
	}
	return reply
}

// proxyRead gathers readers for a moment, and reads once for all of them.
func (p *peer) proxyRead(r *wire.ProxyRead, respond func(wire.Message)) {
	if p.proxy == nil || p.proxy.life != p.life {
		p.proxy = &proxy{quorum.NewProxy(p.verifier, p.directory.Cohort), p.life, make(map[proof.BlockID][]proxied)}
	}
	if p.chance(0.5) {
		p.spawn(2*time.Second, func(t *task) { respond(p.forgeProxyReply(t, r)) })
		return
	}
	self := p.proxy
	if self.waiting[r.Block] = append(self.waiting[r.Block], proxied{r.Nonce, respond}); len(self.waiting[r.Block]) > 1 {
		return
	}
	p.spawn(2*time.Second, func(t *task) {
		t.sleep(quorum.ProxyGap)
		readers, nonces := self.waiting[r.Block], []proof.Hash{{1}} // and a reader whom the run leaves out
		delete(self.waiting, r.Block)
		for _, reader := range readers {
			nonces = append(nonces, reader.nonce)
		}
		self.Read(t, r.Block, nonces, func(i int, reply wire.Message) {
			if served, ok := reply.(*wire.ProxyReply); ok {
				p.proxyReplies = append(p.proxyReplies, served)
			}
			if i > 0 && t.Err() == nil {
				readers[i-1].respond(reply)
			}
		})
	})
}

// forgeProxyReply passes off the oldest revision for which any proxy has had evidence. It shows the heads
// of that time, or else new ones that are signed for the reader's nonce, but that are too few or of another block.
func (p *peer) forgeProxyReply(t *task, r *wire.ProxyRead) wire.Message {
	i := slices.IndexFunc(p.proxyReplies, func(old *wire.ProxyReply) bool { return old.Copy.Proof.Proposal.Block() == r.Block })
	if i < 0 {
		return wire.Fail(wire.ErrBusy)
	}
	forged := *p.proxyReplies[i]
	if p.note("lying proxy", p); p.chance(0.4) {
		return &forged
	}
	route := p.truth.charters[forged.Copy.Proof.Proposal.Charter]
	if known := p.Member.Route(r.Block); known != nil && p.chance(0.8) { // or else that of the old revision, which may have been replaced
		route = known
	}
	forged.Charter = &route.Charter
	query := &wire.ProxyQuery{Block: r.Block, Root: r.Nonce}
	if p.chance(0.5) {
		query.Block[len(query.Block)-1]++ // which nobody has written
	}
	for _, member := range route.Contacts() {
		t.Ask(member, query, time.Second)
	}
	forged.Path, forged.Heads, forged.Keepers = proof.Path{}, nil, nil
	for until := t.Now().Add(4 * p.conditions.delay); t.Waiting() > 0; {
		a, ok := t.Next(until)
		if !ok {
			break
		}
		if signed, err := rpc.As[*wire.SignedHead](a); err == nil && !signed.Head.Revision.After(forged.Copy.Proof.Proposal.Revision) {
			head := wire.SeatedHead{Seat: uint8(route.Charter.Seat(a.From.ID)), SignedHead: *signed}
			forged.Heads = append(forged.Heads, head, head)
		}
	}
	// The members do keep the old revision, and say so to anybody.
	settle := &wire.Publish{Copy: wire.Copy{Proof: forged.Copy.Proof}, Settle: true}
	for _, member := range route.Contacts() {
		t.Ask(member, settle, time.Second)
	}
	for until := t.Now().Add(4 * p.conditions.delay); t.Waiting() > 0; {
		a, ok := t.Next(until)
		if !ok {
			break
		}
		if s, err := rpc.As[*wire.Settled](a); err == nil && s.Keeps && s.Vouches(route.Charter.Term) && p.byID[a.From.ID].liar == nil {
			forged.Keepers = append(forged.Keepers, wire.Keeper{Seat: uint8(route.Charter.Seat(a.From.ID)), Standing: s.Standing, Signature: s.Signature})
			forged.Certificate = s.Certificate
		}
	}
	return &forged
}

// signedHead is a liar's stock lie about a head, under its true signature.
func (l *liar) signedHead(q *wire.ProxyQuery) wire.Message {
	return cohort.SignHead(l.Member.VotingKey, q, func(query wire.Message) wire.Message { return l.head(query.(*wire.Query), l.boast(q.Block)) })
}

// throng has the clients read often, so that proxies have something to replay and somebody to mislead.
func (w *world) throng() {
	for range 24 {
		w.after(w.upTo(turmoil), func() {
			if c, name := pick(w, w.clients...), pick(w, w.names...); !w.calm {
				c = pick(w, c, w.newClient()) // which has no floor to save it
				c.spawn(3*time.Second, func(t *task) { c.read(t, name) })
			}
		})
	}
}
