package core

import (
	"errors"
	"fmt"

	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/proof"
)

func (r *Core) reportFork(a proof.Verified, rival proof.Ref) {
	b, err := r.Verified(rival)
	if err != nil {
		r.Report(findings.Finding{Kind: findings.Fork, Ref: a.Ref(), Detail: "the other proof is unreadable: " + err.Error()})
		return
	}
	if b.Ref().Hash.Compare(a.Ref().Hash) < 0 {
		a, b = b, a // so that every peer makes the same report
	}
	for _, f := range ForkFindings(a, b) {
		r.Report(f)
	}
	r.ReportFork(a.Proof(), b.Proof())
}

// ForkFindings names those who voted for both sides of a fork, of which a has the lower hash.
func ForkFindings(a, b proof.Verified) (list []findings.Finding) {
	detail := fmt.Sprintf("voted for both %.12s and %.12s", a.Ref().Hash, b.Ref().Hash)
	for _, signer := range proof.DoubleSigners(a, b) {
		list = append(list, findings.Finding{Kind: findings.Fork, Peer: signer, Ref: a.Ref(), Detail: detail})
	}
	return list
}

func (r *Core) NoteRotten(ref proof.Ref) {
	r.Report(findings.Finding{Kind: findings.Corruption, Ref: ref, Detail: "the bytes on disk do not match their proof"})
	r.Alarms.Fetch.Ring()
}

// Blame reports the sender of a copy, if err says that the copy was forged, and
// reports whether it does. Only neighbours are named: other names cost nothing.
func (r *Core) Blame(sender proof.Key, ref proof.Ref, err error) bool {
	if forged(err) {
		r.Report(findings.Finding{Kind: findings.BadProof, Peer: r.account(sender), Ref: ref, Detail: err.Error()})
	}
	return forged(err)
}

// forged reports whether err rejects a copy as false. An unknown council may mean only that this peer is behind.
func forged(err error) bool {
	return errors.Is(err, proof.ErrContent) || errors.Is(err, proof.ErrInvalid) && !errors.Is(err, proof.ErrUnknownCouncil)
}

// Labelled returns f with its block's name, if its kind takes one and the store can tell.
func (r *Core) Labelled(f findings.Finding) findings.Finding {
	if f.Kind.Labelled() {
		if p, err := r.Store.Proof(f.Ref); err == nil {
			f.Label = findings.Label{Collection: p.Proposal.Collection, Name: p.Proposal.Name}
		}
	}
	return f
}

func (r *Core) Report(f findings.Finding) {
	if r.Findings.Report(r.Date(), r.Labelled(f)) {
		r.Alarms.File.Raise()
		r.Log.Warn("finding", "kind", f.Kind, "peer", f.Subject().Blamed().Short(), "revision", f.Ref, "detail", f.Detail)
	}
}

// Reanchor verifies a stored proof with the bridges that the store has now. If it is no longer unanchored, its mark and its finding end.
func (r *Core) Reanchor(ref proof.Ref) bool {
	if len(r.Verifier.Successions()) == 0 { // no proof can have lacked a bridge
		return false
	}
	v, err := r.Verified(ref)
	if err != nil || v.Verdict() == proof.Unanchored || r.Store.Reanchor(v) != nil {
		return false
	}
	r.Findings.Resolve(findings.Finding{Kind: findings.Unanchored, Ref: ref})
	return true
}

// EndIfPruned resolves the report that a revision is unanchored, if its owner has had it dropped.
func (r *Core) EndIfPruned(ref proof.Ref) {
	if pruned, _ := r.Store.Pruned(ref); pruned {
		r.Findings.Resolve(findings.Finding{Kind: findings.Unanchored, Ref: ref})
	}
}
