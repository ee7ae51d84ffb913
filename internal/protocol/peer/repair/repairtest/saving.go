package repairtest

import (
	"context"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/proof"
)

func (p *Peer) Ack(m *wire.Publish) *wire.Ack {
	standing, signature := p.acknowledge(m.Proof.Proposal.Ref())
	return &wire.Ack{Standing: standing, Signature: signature}
}

// Unbacked returns how many members report an unbacked proof, with its collection.
func Unbacked(members []*Peer) (n int) {
	for _, p := range members {
		if slices.ContainsFunc(p.Book.Open(findings.Unbacked), func(f findings.Finding) bool { return f.Label.Collection == p.Owner.Key() }) {
			n++
		}
	}
	return n
}

func Certified(r Revision, members []*Peer) (n int) {
	for _, p := range members {
		if p.IsCertified(r.Ref()) {
			n++
		}
	}
	return n
}

func sayOfEach(request wire.Message, a wire.Acknowledgement) wire.Message {
	if m, ok := request.(*wire.AskAcks); ok {
		return &wire.Acks{List: slices.Repeat([]wire.Acknowledgement{a}, len(m.Refs))}
	}
	return nil
}

func DeniesSaving(request wire.Message) wire.Message {
	return sayOfEach(request, wire.Acknowledgement{})
}

func ClaimsSaving(request wire.Message) wire.Message {
	return sayOfEach(request, wire.Acknowledgement{Backed: true, Certified: true})
}

// Forged returns r with a certificate of which one signature is wrong.
func (r Revision) Forged() Revision {
	c := *r.Cert
	c.Acks.Signatures = slices.Clone(c.Acks.Signatures)
	c.Acks.Signatures[2][0]++
	r.Cert = &c
	return r
}

func Kill(peers ...*Peer) {
	for _, p := range peers {
		p.Dead = true
	}
}

// WithholdProof returns a revision that every member has voted for, and that a later one has long superseded.
func WithholdProof(w *World, peers []*Peer) Revision {
	withheld := w.Commit("atlas", 1, 100).Unsaved()
	for _, p := range peers {
		Must(0, p.Store.AddPending(&withheld.Proof.Proposal, withheld.Bytes))
	}
	w.Commit("atlas", 2, 100, peers...)
	for range 13 {
		w.Clock = w.Clock.Add(time.Minute)
		for _, p := range peers {
			Must(0, p.Store.Maintain(w.Clock))
		}
	}
	return withheld
}

// WithholdProofOfDropped is withholdProof for members that have dropped the bytes, as earlier releases did.
func WithholdProofOfDropped(w *World, peers []*Peer) Revision {
	withheld := WithholdProof(w, peers)
	for _, p := range peers {
		Must(0, p.Store.Remove(withheld.Ref()))
		Must(0, p.Store.Sync())
	}
	return withheld
}

// TakeOver has some members finish the handover to the newest term.
func TakeOver(w *World, peers ...*Peer) {
	for _, p := range peers {
		Must(0, p.Store.NoteReady(proof.Prefix{}, w.Route.Charter.Term))
		Must(0, p.Store.Sync())
	}
}

// OpenLosses lets the members look for the bytes that they lack, and returns how many then report a loss.
func OpenLosses(w *World, members []*Peer) (n int) {
	w.Run(20*w.Genesis.Timing.Reconcile.Std(), Reconcile, FetchBytes, Certify)
	for _, p := range members {
		n += len(p.Book.Open(findings.Loss))
	}
	return n
}

// A WriterLink is a link that ends, once its writer has been awake for a minute.
type WriterLink struct {
	*Link
	End time.Time
}

func (l *WriterLink) Err() error {
	if l.Clock.After(l.End) {
		return context.DeadlineExceeded
	}
	return nil
}
