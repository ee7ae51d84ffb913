package cohort

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/given"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// This file is a member's side of a [wire.Recall], which keeps a write from taking effect twice. See journal/late-writes.md.

// nearAttempt is how many revisions are searched from each attempt upward. Whoever finishes a write passes over no
// proof, so its copies follow it directly, and the first would do but for forks.
const nearAttempt = 4

func (m *Member) recall(r *wire.Recall) (wire.Message, error) {
	block, storeID := r.Bid.Block(), m.Store.ID()
	standing, _ := m.Standing(block)
	if !standing.Open {
		m.noteWaiting(block)
		return &wire.NotOpen{Standing: standing}, nil
	} else if len(r.Attempts) == 0 || !slices.IsSortedFunc(r.Attempts, proof.Revision.Compare) {
		return nil, fmt.Errorf("%w: the attempts are missing, or out of order", wire.ErrInvalid)
	} else if err := m.checkWriter(r.Bid, r.Digest(), r.Signature); err != nil {
		return nil, err
	}
	top, err := m.Store.Top(block)
	if err != nil {
		return nil, err
	}
	found := &wire.Recalled{Standing: standing}
	if found.Copy, err = m.copyOfWrite(block, r); err != nil {
		return nil, err
	}
	if newest := top.Newest; found.Copy == nil && newest.Revision.After(r.Attempts[len(r.Attempts)-1]) {
		if err := m.syncProof(newest.Ref); err != nil {
			return nil, err
		}
		sealed := m.keepSeal(standing.Term, r.Bid.Collection, sealKey{block, given.MarkOf(&r.Change)}, newest.Revision, nil)
		if found.Copy, err = m.copyOfWrite(block, r); err != nil { // one may have been acknowledged just before the seal
			return nil, err
		}
		found.Superseded = sealed && found.Copy == nil
	}
	// These come last, since a copy may have gone while it was looked for.
	if found.Erased, err = m.Store.Pruned(proof.Ref{Block: block, Revision: r.Attempts[0]}); err != nil {
		return nil, err
	}
	if found.Erased && r.Attempts[0].Term == standing.Term { // so this process has had all that the member has had of it
		found.LackedFor = m.proven.lackedFor(block, &r.Change)
	}
	if m.Store.ID() != storeID || !m.hasLostNothing(block, func(hole proof.Revision) bool { return !r.Attempts[0].After(hole) }) {
		return nil, store.ErrLost
	}
	return found, nil
}

// copyOfWrite returns the highest proof of a write that lies near one of its attempts, or nil.
func (m *Member) copyOfWrite(block proof.BlockID, r *wire.Recall) (*proof.Proof, error) {
	for _, attempt := range slices.Backward(r.Attempts) {
		entries, err := m.Store.Scan(block.Prefix(64), proof.Ref{Block: block, Revision: attempt}, nearAttempt)
		if err != nil {
			return nil, err
		}
		for _, e := range slices.Backward(entries) {
			if e.Block != block || e.Size != r.Change.Size {
				continue
			}
			if p, err := m.Store.Proposal(e.Ref); err != nil {
				return nil, err
			} else if given.IsCopy(&p.Change, &r.Change) {
				return m.Store.Proof(e.Ref)
			}
		}
	}
	return nil, nil
}

// provenGeneration is how many writes a member remembers at least, in about a megabyte. It remembers twice as many at most.
const provenGeneration = 1 << 16

// provenWrites remembers which writes without a condition have been proven here, for when an erasure has taken the proofs.
// It goes by a short hash, so it may take one write for another.
type provenWrites struct {
	uptime func() time.Duration

	mu           sync.Mutex
	newer, older map[uint64]struct{}
	newerSince   time.Duration
	olderSince   time.Duration
	forgets      bool // some generation has been dropped
}

func provenKey(block proof.BlockID, c *proof.Change) uint64 {
	return binary.BigEndian.Uint64(block[len(block)-8:]) ^ given.MarkOf(c).Short()
}

func (p *provenWrites) add(block proof.BlockID, c *proof.Change) {
	if c.Conditional {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.newer == nil || len(p.newer) == provenGeneration {
		p.forgets = p.older != nil
		p.older, p.olderSince = p.newer, p.newerSince
		p.newer, p.newerSince = make(map[uint64]struct{}), p.uptime()
	}
	p.newer[provenKey(block, c)] = struct{}{}
}

// lackedFor returns how long this process is sure to have had no proof of a write.
func (p *provenWrites) lackedFor(block proof.BlockID, c *proof.Change) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	_, inNewer := p.newer[provenKey(block, c)]
	_, inOlder := p.older[provenKey(block, c)]
	switch {
	case inNewer || inOlder:
		return 0
	case p.forgets:
		return p.uptime() - p.olderSince
	}
	return math.MaxInt64
}
