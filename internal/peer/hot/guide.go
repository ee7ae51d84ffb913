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
}

// A tip is what a member has said of a block. Its charter is genuine, and its advice is hearsay.
type tip struct {
	charter *proof.SignedCharter
	advice  wire.Advice
	at      time.Time
}

// Locate adds to the reply to r what the node knows of a block that is much read.
func (n *Node) Locate(r *wire.Locate, located *wire.Located) {
	if !r.ToRead || n.Disabled {
		return
	}
	if len(located.Hints) == 0 {
		located.Advice = n.advise(r.Block)
		return
	}
	t, now := n.trails.Memo(r.Block, func() *trail { return new(trail) }), time.Now()
	if t.isDue(now) && n.mayRecruit(now, false) {
		n.askForTip(t, r.Block, located.Hints[rand.IntN(len(located.Hints))])
	}
	known := t.tip.Load()
	if known == nil || now.Sub(known.at) > tipLife || known.charter.Term != located.Term {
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

// isDue counts a reader, and reports whether it is time to ask for a tip.
func (t *trail) isDue(now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.asks = t.asks.Plus(now, tipLife, 1, math.Inf(1)); t.asks.Value(now, tipLife) <= asksPerTip-1 || now.Sub(t.askedAt) < tipEvery {
		return false
	}
	t.asks, t.askedAt = flow.DecayingSum{}, now
	return true
}

func (n *Node) askForTip(t *trail, block proof.BlockID, member proof.Contact) {
	request := &wire.Locate{Block: block, Successions: len(n.Verifier.Successions()), ToRead: true}
	n.Caller.Go(member, request, fillTimeout, func(reply wire.Message, _ error) {
		l, ok := reply.(*wire.Located)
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
