package hot

import (
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// This file is how a new revision reaches the caches before its readers do.

const (
	// A vote is held for at most maxHold.
	maxHold = 1500 * time.Millisecond
	// A proposal that no reader has been told of aheadFor after it came has failed.
	// No other is held meanwhile, so a busy block's writers are seldom kept waiting.
	aheadFor = 2 * maxHold
)

// Voted is told of a proposal that the member has voted for, before the vote is
// sent. If its block is hot, it returns once most caches have the bytes. One
// writer waiting for that is better than the whole crowd, and until the write is
// saved the crowd is rightly given the old revision.
func (n *Node) Voted(r *wire.Propose) {
	c, p := n.crowd(r.Proposal.Block()), r.Proposal
	if c == nil || p.Size == 0 {
		return
	}
	spread := c.runAhead(time.Now(), p.Ref(), p.Size, func() { n.keepPieces(&p, slices.Clone(r.Bytes)) })
	if spread == nil {
		return
	}
	select {
	case <-spread:
	case <-time.After(maxHold):
	case <-n.ctx.Done():
	}
}

// runAhead calls keepPieces and has the caches fetch ref. It returns a channel that
// is closed when most have, or nil if it is not worth waiting for.
func (c *crowd) runAhead(now time.Time, ref proof.Ref, size uint32, keepPieces func()) <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !slices.ContainsFunc(c.tree, func(k *cache) bool { return k.agreed }) || now.Before(c.aheadUntil) || !ref.Revision.After(c.ref.Revision) {
		return nil
	}
	keepPieces()
	c.aheadUntil, c.spread = now.Add(aheadFor), make(chan struct{})
	c.revise(ref, size)
	return c.spread
}

// checkSpread ends the wait for a proposal once three quarters of the caches have
// it. The rest have the time that it takes to publish.
func (c *crowd) checkSpread() {
	if c.spread == nil {
		return
	}
	have := 0
	for _, k := range c.tree {
		if k.has == c.ref {
			have++
		}
	}
	if 4*have >= 3*len(c.tree) {
		close(c.spread)
		c.spread = nil
	}
}
