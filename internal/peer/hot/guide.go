package hot

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// This file is a guide's side. One that is often asked the way to a block asks a member about it, and
// passes on the charter and the holders. Readers then need not ask the cohort for either.

const (
	// A guide asks again after asksPerTip readers, and no sooner than tipEvery. Each reader
	// asks five guides and seven members, so that adds at most a quarter to the cohort's requests.
	asksPerTip, tipEvery = 3, time.Second
	// Until it has heard of proxies or holders, it also asks after asksInARush, once countFor has passed. A crowd may have come since the last tip.
	asksInARush = 16
	// A guide that is itself asked by leastThrong readers within countFor names proxies for rushLasts, on the chance that the block is small
	// and thronged. By then the members have heard from those, and can tell. To wait for them would bury them under the first readers.
	rushLasts = 300 * time.Millisecond
	// A tip is passed on for tipLife. Among 40,000 guides, each is asked five times in as long about the busiest block.
	tipLife = 15 * time.Second
	// maxTrails is a few times as many blocks as a guide is asked about in a tipLife.
	maxTrails = 512
)

// A trail is what a guide knows of one block.
type trail struct {
	tip atomic.Pointer[tip]

	mu      sync.Mutex
	asks    flow.DecayingSum // since askedAt
	askedAt time.Time

	readers  headcount
	rushedAt time.Time
}

// A tip is what a member has said of a block. Its charter is genuine, and its advice is hearsay.
type tip struct {
	charter *proof.SignedCharter // nil if the member has named proxies instead
	advice  wire.Advice
	at      time.Time
}

// Locate adds to the reply to r what the node knows of a block that is much read.
func (n *Node) Locate(from proof.Key, r *wire.Locate, located *wire.Located) {
	if !r.ToRead || n.Disabled {
		return
	}
	if len(located.Hints) == 0 {
		if located.Advice = n.advise(r.Block); r.TakesProxies && located.Route != nil {
			divert(located, located.Route.Charter.Term, n.adviseProxies(r.Block))
		}
		return
	}
	t, now := n.trails.Memo(r.Block, func() *trail { return new(trail) }), time.Now()
	if t.isDue(now) && n.mayRecruit(now, false) {
		n.askForTip(t, r.Block, located.Hints[rand.IntN(len(located.Hints))])
	}
	known := t.tip.Load()
	if known == nil || now.Sub(known.at) > tipLife {
		known = new(tip)
	}
	if r.TakesProxies && (len(known.advice.Proxies) > 0 || t.isRushed(now, n.hash(from)) && known.advice.Size <= wire.MaxProxiedBytes) {
		// They are drawn from the guide's own directory, so a member cannot have its friends named.
		if divert(located, located.Term, wire.Advice{Proxies: n.nameProxies(r.Block, known.advice.IdleProxies)}) {
			return
		}
	}
	if known.charter == nil || known.charter.Term != located.Term {
		return
	}
	located.Advice = known.advice
	// A reader that has just heard of a change of stewards needs a charter from after it.
	if len(located.Successions) == 0 && slices.EqualFunc(known.charter.Members, located.Hints, func(m proof.Member, c proof.Contact) bool { return m.ID == c.ID }) {
		located.Route = &wire.Route{Charter: *known.charter}
		for _, member := range located.Hints { // the addresses are the directory's, and not a member's word
			located.Route.Addrs = append(located.Route.Addrs, member.Addrs)
		}
		located.Hints, located.Term = nil, 0
	}
}

// divert puts any proxies in place of the cohort, and reports whether there were some.
func divert(located *wire.Located, term proof.Term, advice wire.Advice) bool {
	if len(advice.Proxies) > 0 {
		*located = wire.Located{Term: term, Successions: located.Successions, Advice: advice}
	}
	return len(advice.Proxies) > 0
}

// isRushed counts a reader, and reports whether a rush has just begun. It does so once in a tipLife, so that the members have the last word.
func (t *trail) isRushed(now time.Time, reader uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.readers.renew(now); t.readers.add(reader) >= leastThrong && now.Sub(t.rushedAt) > tipLife {
		t.rushedAt = now
	}
	return now.Sub(t.rushedAt) < rushLasts
}

// isDue counts a reader, and reports whether it is time to ask for a tip.
func (t *trail) isDue(now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.asks = t.asks.Plus(now, tipLife, 1, math.Inf(1))
	asks, rest := t.asks.Value(now, tipLife), tipEvery
	if known := t.tip.Load(); asks >= asksInARush && (known == nil || len(known.advice.Proxies)+len(known.advice.Holders) == 0) {
		rest = countFor
	}
	if asks <= asksPerTip-1 || now.Sub(t.askedAt) < rest {
		return false
	}
	t.asks, t.askedAt = flow.DecayingSum{}, now
	return true
}

func (n *Node) askForTip(t *trail, block proof.BlockID, member proof.Contact) {
	request := &wire.Locate{Block: block, Successions: len(n.Verifier.Successions()), ToRead: true, TakesProxies: true}
	n.Caller.Go(member, request, fillTimeout, func(reply wire.Message, _ error) {
		l, ok := reply.(*wire.Located)
		if ok && len(l.Advice.Proxies) > 0 {
			t.tip.Store(&tip{nil, l.Advice, time.Now()})
			return
		}
		if !ok || l.Route == nil || !l.Route.Charter.Prefix.Contains(block) {
			return
		}
		go func() { // since signatures take too long for the transport to wait
			if n.Verifier.CheckCharter(&l.Route.Charter) == nil {
				t.tip.Store(&tip{&l.Route.Charter, l.Advice, time.Now()})
			}
		}()
	})
}
