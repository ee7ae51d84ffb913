package repair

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
// have sent it, a proof that is [Repairer.belated] is not kept, and its entry is not Held.
func (r *Repairer) Accept(p *proof.Proof, bytes []byte) (store.Entry, error) {
	if r.belated(p, bytes) {
		v, err := r.verify(p, nil)
		if err != nil {
			return store.Entry{}, err
		}
		return store.Entry{Ref: v.Ref(), Size: p.Proposal.Size}, nil
	}
	added, err := r.accept(p, bytes, false)
	return added.Entry, err
}

// verify is the rule itself.
func (r *Repairer) verify(p *proof.Proof, bytes []byte) (proof.Verified, error) {
	// The store keeps the verdict, so it goes by the stewards' epochs and not by this peer's clock.
	v, err := r.cfg.Verifier.Verify(p, 0)
	if err == nil && len(bytes) > 0 {
		err = p.Proposal.CheckContent(bytes)
	}
	if err != nil {
		return v, fmt.Errorf("%w: %w", wire.ErrInvalid, err)
	}
	return v, nil
}

func (r *Repairer) accept(p *proof.Proof, bytes []byte, handover bool) (store.Added, error) {
	v, err := r.verify(p, bytes)
	if err != nil {
		return store.Added{}, err
	}
	if len(bytes) == 0 {
		bytes = nil
	}
	add := r.cfg.Store.AddProof
	if handover {
		add = r.cfg.Store.CarryProof
	}
	added, err := add(v, bytes)
	if err != nil {
		return added, fmt.Errorf("accept %v: %w", v.Ref(), err)
	}
	r.noteAdded(v, added)
	return added, nil
}

// noteAdded makes the reports that a newly stored proof calls for.
func (r *Repairer) noteAdded(v proof.Verified, added store.Added) {
	if added.New {
		r.arrivals.Put(v.Ref(), r.cfg.Now())
		r.wantCertificate(wish{Ref: v.Ref()})
		r.cfg.Findings.Resolve(findings.Finding{Kind: findings.Corruption, Ref: v.Ref()})
	}
	switch {
	case added.New && !added.Held:
		r.fetchAlarm.ring()
	case !added.New && added.GainedBytes:
		r.noteRestored(v.Ref())
	case added.New:
		r.wakeForTwin(v.Ref().Block)
	}
	switch {
	case added.New && v.Verdict() == proof.Unanchored:
		r.report(findings.Finding{Kind: findings.Unanchored, Ref: v.Ref(),
			Detail: "accepted after its term had ended, with no timely stamp"})
	case added.New && v.Under(r.cfg.Horizons().Of(v.Ref().Block)).Verdict() == proof.Unanchored:
		r.stampAlarm.ring() // to find out soon whether anybody has a stamp for it
	case !added.New && v.Stamped():
		r.cfg.Findings.Resolve(findings.Finding{Kind: findings.Unanchored, Ref: v.Ref()})
	}
	if added.New && v.Proof().Proposal.IsOrder() {
		for _, f := range r.cfg.Findings.Open(findings.Unanchored) {
			if f.Ref.Block == v.Ref().Block {
				r.endIfPruned(f.Ref)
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

func (r *Repairer) noteRestored(ref proof.Ref) {
	r.progress.repaired(r.cfg.Now())
	r.missed.Delete(ref)
	r.endMissing(ref)
	r.wantCertificate(wish{Ref: ref})
	r.cfg.Findings.Resolve(findings.Finding{Kind: findings.Corruption, Ref: ref})
}

func (r *Repairer) reportFork(a proof.Verified, rival proof.Ref) {
	b, err := r.verified(rival)
	if err != nil {
		r.report(findings.Finding{Kind: findings.Fork, Ref: a.Ref(), Detail: "the other proof is unreadable: " + err.Error()})
		return
	}
	if b.Ref().Hash.Compare(a.Ref().Hash) < 0 {
		a, b = b, a // so that every peer makes the same report
	}
	for _, f := range forkFindings(a, b) {
		r.report(f)
	}
	r.cfg.ReportFork(a.Proof(), b.Proof())
}

// forkFindings names those who voted for both sides of a fork, of which a has the lower hash.
func forkFindings(a, b proof.Verified) (list []findings.Finding) {
	detail := fmt.Sprintf("voted for both %.12s and %.12s", a.Ref().Hash, b.Ref().Hash)
	for _, signer := range proof.DoubleSigners(a, b) {
		list = append(list, findings.Finding{Kind: findings.Fork, Peer: signer, Ref: a.Ref(), Detail: detail})
	}
	return list
}

func (r *Repairer) verified(ref proof.Ref) (proof.Verified, error) {
	p, err := r.cfg.Store.Proof(ref)
	if err != nil {
		return proof.Verified{}, err
	}
	return r.cfg.Verifier.Verify(p, proof.At(r.cfg.Date()))
}
