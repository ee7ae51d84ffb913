package sim

import (
	"fmt"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// The judge holds members to three things about missing bytes. They sign only for what is on their disks. They call
// nothing a loss that no honest peer has had. And once all is calm, they report what is missing, as a loss if it is certified.

// judgeSignatures is for an honest reply that may acknowledge some revisions.
func (p *peer) judgeSignatures(refs []proof.Ref, reply *wire.Acks) {
	for i, a := range reply.List {
		if a.Signature == nil {
			continue
		}
		if p.judgeSynced("a signature"); !p.entry(refs[i]).Held {
			p.violate("%v signed for %v, which it does not hold", p, refs[i].Revision)
		}
	}
}

// fetch runs a round of that job, and judges the losses that the peer then reports.
func (p *peer) fetch(link rpc.Link) (time.Duration, error) {
	wait, err := p.Repairer.Fetch(link)
	if p.liar != nil || link.Err() != nil {
		return wait, err
	}
	for _, f := range p.findings.Open(findings.Loss) {
		if p.note("loss", p, f.Ref.Revision); !f.Ref.IsZero() && !p.wasHeld(f.Ref) {
			p.violate("%v reports the loss of %v, which no honest peer has ever held", p, f.Ref.Revision)
		}
	}
	for _, f := range p.findings.Open(findings.Unbacked) {
		p.note("unbacked", p, f.Ref.Revision)
	}
	return wait, err
}

// wasHeld reports whether an honest peer has had a revision, or has found its disk damaged where it may have.
func (w *world) wasHeld(ref proof.Ref) bool {
	_, heldAtAFault := w.truth.destroyed[ref]
	return heldAtAFault || w.survives(ref) || w.truth.pruned(ref) || slices.Contains(w.truth.saved, ref) || slices.ContainsFunc(w.peers, func(p *peer) bool {
		aside, _ := p.store.HasBytesAside(ref)
		return p.liar == nil && (aside || p.findings.Names(findings.Finding{Kind: findings.Corruption, Ref: ref}))
	})
}

func (p *peer) isCertified(ref proof.Ref) bool {
	c, certErr := p.store.Certificate(ref)
	proven, err := p.store.Proof(ref)
	return certErr == nil && err == nil && p.verifier.CheckCertificate(c, proven) == nil
}

// unreported lists what honest members have yet to say of missing bytes, or to take back.
func (w *world) unreported() (left []string) {
	for _, p := range w.peers {
		for _, proposal := range w.truth.provable {
			ref := proposal.Ref()
			if ch := w.ledger.state.Cohort(ref.Block); p.liar != nil || ch.Seat(p.id) < 0 {
				continue
			}
			lost := p.findings.IsOpen(findings.Finding{Kind: findings.Loss, Ref: ref})
			unbacked := p.findings.IsOpen(findings.Finding{Kind: findings.Unbacked, Ref: ref})
			switch e := p.entry(ref); {
			case e.IsZero():
			case e.Held && (lost || unbacked):
				left = append(left, fmt.Sprintf("a member reports %v as missing, and holds it", ref))
			case e.Held:
				if has, _ := p.store.HasCertificate(ref); !has && slices.Contains(w.truth.saved, ref) {
					left = append(left, fmt.Sprintf("a member has no certificate of %v", ref))
				}
			case !lost && !unbacked:
				left = append(left, fmt.Sprintf("%v lacks the bytes of %v, and does not report that", p, ref))
			case !lost && p.isCertified(ref):
				left = append(left, fmt.Sprintf("%v has a certificate of %v, and does not report its loss", p, ref))
			}
		}
	}
	return left
}
