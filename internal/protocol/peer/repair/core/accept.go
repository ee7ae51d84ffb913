package core

import (
	"fmt"

	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/proof"
)

// Accept is the one rule of repair. It stores p if it verifies, along with
// bytes if there are any and they match. Without them, the bytes become wanted.
// What it stored is durable after the store's next Sync.
//
// A copy that fails the rule gets an error that wraps wire.ErrInvalid. Since anyone may
// have sent it, a proof that is [Core.IsLateAndBare] is not kept, and its entry is not Held.
func (r *Core) Accept(p *proof.Proof, bytes []byte) (store.Entry, error) {
	if r.IsLateAndBare(p, bytes) {
		v, err := r.Verify(p, nil)
		if err != nil {
			return store.Entry{}, err
		}
		return store.Entry{Ref: v.Ref(), Size: p.Proposal.Size}, nil
	}
	added, err := r.Take(p, bytes, false)
	return added.Entry, err
}

// Verify is the rule itself.
func (r *Core) Verify(p *proof.Proof, bytes []byte) (proof.Verified, error) {
	// The store keeps the verdict, so it goes by the stewards' epochs and not by this peer's clock.
	v, err := r.Verifier.Verify(p, 0)
	if err == nil && len(bytes) > 0 {
		err = p.Proposal.CheckContent(bytes)
	}
	if err != nil {
		return v, fmt.Errorf("%w: %w", wire.ErrInvalid, err)
	}
	return v, nil
}

// Take applies the rule and stores the copy, however late it is. In a handover it may use a full store's headroom.
func (r *Core) Take(p *proof.Proof, bytes []byte, handover bool) (store.Added, error) {
	v, err := r.Verify(p, bytes)
	if err != nil {
		return store.Added{}, err
	}
	if len(bytes) == 0 {
		bytes = nil
	}
	add := r.Store.AddProof
	if handover {
		add = r.Store.CarryProof
	}
	added, err := add(v, bytes)
	if err != nil {
		return added, fmt.Errorf("accept %v: %w", v.Ref(), err)
	}
	r.noteAdded(v, added)
	return added, nil
}

// AcceptDurably is Take for a caller that has no sync of its own. Even a bare proof can complete a copy, whose bytes were here.
func (r *Core) AcceptDurably(p *proof.Proof, bytes []byte, handover bool) error {
	added, err := r.Take(p, bytes, handover)
	if added.GainedBytes || added.New && added.Held {
		_ = r.Store.Sync() // our own disk is no fault of the sender's
	}
	return err
}

// noteAdded makes the reports that a newly stored proof calls for.
func (r *Core) noteAdded(v proof.Verified, added store.Added) {
	if added.New {
		r.OnAdded(v.Ref())
		r.Findings.Resolve(findings.Finding{Kind: findings.Corruption, Ref: v.Ref()})
	}
	switch {
	case added.New && !added.Held:
		r.Alarms.Fetch.Ring()
	case !added.New && added.GainedBytes:
		r.NoteRestored(v.Ref())
	case added.New:
		r.wakeForTwin(v.Ref().Block)
	}
	switch {
	case added.New && v.Verdict() == proof.Unanchored && !r.Reanchor(v.Ref()): // the store may have the bridge that it came without
		r.Report(findings.Finding{Kind: findings.Unanchored, Ref: v.Ref(),
			Detail: "accepted after its term had ended, with no timely stamp"})
	case added.New && v.Under(r.Horizons().Of(v.Ref().Block)).Verdict() == proof.Unanchored:
		r.Alarms.Stamp.Ring() // to find out soon whether anybody has a stamp for it
	case !added.New && v.Stamped():
		r.Findings.Resolve(findings.Finding{Kind: findings.Unanchored, Ref: v.Ref()})
	}
	if added.New && v.Proof().Proposal.IsOrder() {
		for _, f := range r.Findings.Open(findings.Unanchored) {
			if f.Ref.Block == v.Ref().Block {
				r.EndIfPruned(f.Ref)
			}
		}
	}
	if added.New && added.Rival != nil {
		r.reportFork(v, added.Rival.Ref)
	}
	if added.New {
		r.reportClash(v)
	}
}

func (r *Core) NoteRestored(ref proof.Ref) {
	r.Progress.Repaired(r.Now())
	r.Missed.Delete(ref)
	r.OnRestored(ref)
	r.Findings.Resolve(findings.Finding{Kind: findings.Corruption, Ref: ref})
}

func (r *Core) Verified(ref proof.Ref) (proof.Verified, error) {
	p, err := r.Store.Proof(ref)
	if err != nil {
		return proof.Verified{}, err
	}
	return r.Verifier.Verify(p, proof.At(r.Date()))
}

// wakeForTwin begins a sweep if a block that has just been written lacks the bytes of some revision.
// While nothing is stuck, which is nearly always, it reads nothing.
func (r *Core) wakeForTwin(block proof.BlockID) {
	if r.Progress.Stuck.Load() == 0 {
		return
	}
	if wanted, _ := r.Store.Wanted(proof.Ref{Block: block}, 1); len(wanted) > 0 && wanted[0].Block == block {
		r.Alarms.Fetch.Ring()
	}
}
