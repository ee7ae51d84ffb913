package hot

import (
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// This file is how a member notices a crowd, and what it then tells readers.

const (
	// minHotBytes is the size below which a proof and a detour cost about as much as the bytes.
	minHotBytes = 12 << 10
	// A block is hot once it takes crowdShare of the uplink, and more than a copy a second.
	crowdShare = 0.75
	// While it is, readers who come to the member all the same may have hotShare of it.
	hotShare  = 0.25
	maxCrowds = 8
	// It must stay so for minCopies of one revision. Two readers who happen to come
	// together, or a few for each revision, are not worth a copy in every cache.
	minCopies  = 6
	maxBacklog = 1500 * time.Millisecond
	// wholePatience is how soon a whole copy must have left, or it goes in pieces.
	wholePatience = 200 * time.Millisecond
	// retryAfter is the wait after a hot block could be given no caches.
	retryAfter = 5 * time.Second
)

// A blockHeat is what a member has sent of one block.
type blockHeat struct {
	heat
	rewriteRate rewriteRate
	streak      int // bytes of the newest revision, since the heat passed the threshold
}

// Query answers q through member, but leaves out bytes that had better take a detour.
func (n *Node) Query(q *wire.Query, member func(wire.Message) wire.Message) wire.Message {
	if !q.Detour || n.crowd(q.Block) == nil {
		reply := member(q)
		head, ok := reply.(*wire.Head)
		if ok {
			n.foresee(q, head)
		}
		if !ok || n.sends(head.Copy, q.Detour) {
			return reply
		}
	}
	proofOnly := *q
	proofOnly.MaxBytes = 0
	reply := member(&proofOnly)
	if head, ok := reply.(*wire.Head); ok && head.Held && head.Size > 0 {
		head.Hot = true
		if c := n.crowd(q.Block); c != nil {
			head.Caches = c.direct(proof.Ref{Block: q.Block, Revision: head.Revision, Hash: head.Hash}, head.Size)
		}
	}
	return reply
}

// foresee counts a block that is too large for the query that asked for it, and will be fetched in pieces.
// A declared uplink cannot wait for those requests to show a crowd: its recruiting would queue behind them.
func (n *Node) foresee(q *wire.Query, h *wire.Head) {
	if _, declared := n.rate(); declared && q.Detour && h.Held && h.Copy != nil && 0 < q.MaxBytes && q.MaxBytes < h.Size {
		n.warm(h.Copy.Proof.Proposal.Ref(), h.Size, int(h.Size))
	}
}

// Fetch answers f through member, unless the bytes had better take a detour.
func (n *Node) Fetch(f *wire.Fetch, member func(wire.Message) wire.Message) wire.Message {
	if !f.Detour || f.MaxBytes == 0 || n.crowd(f.Ref.Block) == nil {
		reply := member(f)
		if c, _ := reply.(*wire.Copy); n.sends(c, f.Detour) {
			return reply
		}
	}
	return n.crowd(f.Ref.Block).detour()
}

// sends takes note of a copy that has been asked for, and reports whether to send it.
// If it can take a detour it is not sent once the block is hot, nor if it would tie
// up a declared uplink: should a crowd be coming, the caches would be filled behind it.
func (n *Node) sends(c *wire.Copy, detour bool) bool {
	if c == nil || len(c.Bytes) < minHotBytes {
		return true
	}
	ref, size, now := c.Proof.Proposal.Ref(), len(c.Bytes), time.Now()
	n.warm(ref, c.Proof.Proposal.Size, size)
	if detour && n.crowd(ref.Block) != nil {
		return false
	}
	rate, declared := n.rate()
	patience := time.Hour
	if detour && declared && size > wire.PieceBytes {
		patience = wholePatience - time.Duration(float64(size)/rate*float64(time.Second))
	}
	_, ok := n.uplink.admit(now, size, rate, patience)
	return ok
}

// Crowded reports whether the readers of a block are being sent to caches.
func (n *Node) Crowded(block proof.BlockID) bool { return n.crowd(block) != nil }

func (n *Node) crowd(block proof.BlockID) *crowd {
	for _, c := range *n.crowds.Load() {
		if c.block == block {
			return c
		}
	}
	return nil
}

// threshold returns the bytes a second that make a block of some size hot.
func (n *Node) threshold(size uint32) float64 {
	rate, _ := n.rate()
	return max(crowdShare*rate, float64(size))
}

// crowdBytes returns how much of one revision shows a crowd. A slow uplink cannot
// wait for minCopies: its recruiting would queue behind them.
func (n *Node) crowdBytes(size uint32) int {
	if rate, declared := n.rate(); declared {
		return min(minCopies*int(size), int(maxBacklog.Seconds()*rate))
	}
	return minCopies * int(size)
}

// keepsUp reports whether an uplink with no declared limit is evidently carrying the
// bytes a second that are asked of a block. Caches would then only be slower.
func (n *Node) keepsUp(size uint32, asked float64) bool {
	rate, declared := n.rate()
	_, waiting := n.Measured()
	return !declared && float64(waiting) < rate*wholePatience.Seconds() && n.Unsent() < max(n.crowdBytes(size), int(asked/2))
}

// warm counts bytes asked of a block, and finds it caches if they are too many.
// Queries for heads alone do not count, since anyone can forge those by the thousand.
func (n *Node) warm(ref proof.Ref, size uint32, bytes int) {
	if n.Disabled || size < minHotBytes {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	h, ok := n.heats.Get(ref.Block)
	if !ok {
		h = new(blockHeat)
		n.heats.Put(ref.Block, h)
	}
	now := time.Now()
	asked := h.add(now, float64(bytes))
	if asked <= n.threshold(size) || ref.Revision.After(h.rewriteRate.newest) {
		h.streak = 0
	}
	h.rewriteRate.see(now, ref.Revision)
	h.streak += bytes
	if h.streak < n.crowdBytes(size) || h.rewriteRate.restless(now) || n.keepsUp(size, asked) ||
		h.at.After(now.Add(time.Second)) || n.crowd(ref.Block) != nil {
		return
	}
	crowds, c := *n.crowds.Load(), newCrowd(n, ref, size, h.rewriteRate)
	if len(crowds) == maxCrowds || !c.survey() {
		h.at = now.Add(retryAfter)
		return
	}
	n.crowds.Store(new(append(slices.Clip(crowds), c)))
	n.uplink.clear() // its readers are queueing there, and will not be served
	n.tasks.Go(func() {
		c.run()
		n.mu.Lock()
		defer n.mu.Unlock()
		c.mu.Lock()
		defer c.mu.Unlock()
		h.rewriteRate = c.rewriteRate
		n.crowds.Store(new(slices.DeleteFunc(slices.Clone(*n.crowds.Load()), func(o *crowd) bool { return o == c })))
	})
}
