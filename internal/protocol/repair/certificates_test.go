package repair

import (
	"encoding/binary"
	"slices"
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

func (p *peer) ack(m *wire.Publish) *wire.Ack {
	standing, signature := p.acknowledge(m.Proof.Proposal.Ref())
	return &wire.Ack{Standing: standing, Signature: signature}
}

// unbacked returns how many members report an unbacked proof, with its collection.
func unbacked(members []*peer) (n int) {
	for _, p := range members {
		if slices.ContainsFunc(p.book.Open(findings.Unbacked), func(f findings.Finding) bool { return f.Label.Collection == p.Owner.Key() }) {
			n++
		}
	}
	return n
}

func certified(r revision, members []*peer) (n int) {
	for _, p := range members {
		if p.isCertified(r.ref()) {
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

func deniesSaving(request wire.Message) wire.Message {
	return sayOfEach(request, wire.Acknowledgement{})
}

func claimsSaving(request wire.Message) wire.Message {
	return sayOfEach(request, wire.Acknowledgement{Backed: true, Certified: true})
}

// forged returns r with a certificate of which one signature is wrong.
func (r revision) forged() revision {
	c := *r.cert
	c.Acks.Signatures = slices.Clone(c.Acks.Signatures)
	c.Acks.Signatures[2][0]++
	r.cert = &c
	return r
}

// replaceAll seats seven newcomers, who copy the proofs from the first five of the old members, and no bytes.
func replaceAll(w *world, old []*peer) []*peer {
	peers := w.rotate()
	for _, p := range peers {
		must(0, p.pull(old[:5]))
	}
	takeOver(w, peers...)
	return peers
}

func kill(peers ...*peer) {
	for _, p := range peers {
		p.dead = true
	}
}

// lossesAmidTheDead is openLosses for members whose every sweep waits for dead holders, and so outlasts that.
func lossesAmidTheDead(w *world, members []*peer) (n int) {
	for range 8 {
		n = openLosses(w, members)
	}
	return n
}

// Nobody who has had the bytes is left, so only the certificate can tell the newcomers that this is a loss.
func TestACertificateComesWithAHandover(t *testing.T) {
	w, old := newWorld(t)
	takeOver(w, old...)
	w.commit("atlas", 1, 100, old...)
	peers := replaceAll(w, old)
	kill(old...)
	if n := lossesAmidTheDead(w, peers); n != len(peers) || unbacked(peers) > 0 {
		t.Errorf("%d newcomers report the loss, and %d an unbacked proof", n, unbacked(peers))
	}
}

func TestACertificateComesWithReconcilingAndWithAnOffer(t *testing.T) {
	w, old := newWorld(t)
	r := w.commit("atlas", 1, 100, old[0])
	if w.run(10*w.Genesis.Timing.Reconcile.Std(), reconcile); certified(r, old) != len(old) {
		t.Errorf("%d members have it after reconciling", certified(r, old))
	}
	peers := w.rotate()
	if w.run(4*w.Genesis.Timing.Release.Std(), release); certified(r, peers) != len(peers) {
		t.Errorf("%d newcomers have it after the offers", certified(r, peers))
	}
}

// The liars are the first sources of the handover. The honest ones answer one more round of questions, and die.
func TestLiarsInAHandoverCannotKeepACertificateFromNewcomers(t *testing.T) {
	for name, spoil := range map[string]func(revision) revision{"left out": revision.unsaved, "forged": revision.forged} {
		t.Run(name, func(t *testing.T) {
			w, old := newWorld(t)
			takeOver(w, old...)
			r := w.commit("atlas", 1, 100, old[2:]...)
			for _, liar := range old[:2] {
				liar.give(spoil(r))
				liar.lie = deniesSaving
			}
			peers := replaceAll(w, old)
			if certified(r, peers) > 0 {
				t.Fatal("the liars did not deliver the proof")
			}
			w.run(3*writersTime, certify)
			kill(old...)
			if n := lossesAmidTheDead(w, peers); n != len(peers) || certified(r, peers) != len(peers) {
				t.Errorf("%d newcomers report the loss, and %d have the certificate", n, certified(r, peers))
			}
		})
	}
}

func TestAForgedCertificateAndTwoLiarsCannotMakeALossOfWhatWasNeverSaved(t *testing.T) {
	w, old := newWorld(t)
	takeOver(w, old...)
	withheld := w.commit("atlas", 1, 100).forged()
	for _, liar := range old[:2] {
		liar.give(withoutBytes(withheld)...)
		liar.lie = claimsSaving
	}
	peers := w.rotate(slices.Clone(old[2:])...) // so the liars of two terms are four
	for _, p := range peers {
		must(0, p.pull(old[:2]))
		if p.Handle(old[0].id, &wire.Certify{Certificate: *withheld.cert}); p == peers[5] || p == peers[6] {
			p.lie = claimsSaving
		}
	}
	takeOver(w, peers...)
	if n := openLosses(w, peers[:5]); n > 0 || unbacked(peers[:5]) != 5 {
		t.Errorf("%d members report a loss, and %d an unbacked proof", n, unbacked(peers[:5]))
	}
}

// The writer dies as soon as it has been told, and one member only gets the bytes later. Two more are away.
func TestMembersMakeTheCertificateThatAWriterHasNotSent(t *testing.T) {
	w, peers := newWorld(t)
	takeOver(w, peers...)
	w.run(time.Second, certify)
	r := w.commit("atlas", 1, 100)
	for _, p := range peers[:4] {
		must(p.Accept(r.proof, r.bytes))
	}
	kill(peers[5:]...)
	if w.run(time.Minute, certify); certified(r, peers) > 0 {
		t.Fatal("four members have certified it")
	}
	must(peers[4].Accept(r.proof, r.bytes))
	if w.run(2*time.Minute, certify); certified(r, peers) != 5 {
		t.Errorf("%d of 5 members have a certificate", certified(r, peers))
	}
}

func TestAMemberReplacesACertificateThatIsDamagedOrThatItLackedWithoutASeat(t *testing.T) {
	w, peers := newWorld(t)
	r, p := w.commit("atlas", 1, 100, peers...), peers[0]
	w.run(time.Minute, certify)
	if p.disk.Corrupt(r.cert.Acks.Signatures[0][:]); p.isCertified(r.ref()) {
		t.Fatal("it is not damaged")
	}
	if w.run(time.Minute, certify); !p.isCertified(r.ref()) {
		t.Error("the damaged one is not replaced")
	}
	stray := w.commit("almanac", 1, 100, peers[1:]...)
	p.knows = new(wire.Route)
	must(p.Accept(stray.proof, stray.bytes))
	w.run(time.Minute, certify)
	p.knows = nil
	if w.run(time.Minute, certify); !p.isCertified(stray.ref()) {
		t.Error("it has none for what it had as a stray")
	}
}

func TestOnlyWhoeverBroughtTheProofCanHaveACertificateStoredUnchecked(t *testing.T) {
	w, peers := newWorld(t)
	writer, stranger, p := proof.Key{1}, proof.Key{2}, peers[0]
	for name, overtakes := range map[string]bool{"in order": false, "ahead of its proof": true} {
		r := w.commit(name, 1, 100)
		send := func() {
			p.Handle(stranger, &wire.Certify{Certificate: *r.forged().cert})
			p.Handle(writer, &wire.Certify{Certificate: *r.cert})
			p.Handle(stranger, &wire.Certify{Certificate: *r.forged().cert})
		}
		if overtakes {
			send()
		}
		must(p.Accept(r.proof, r.bytes))
		if p.Published(writer, r.ref()); !overtakes {
			send()
		}
		if !p.isCertified(r.ref()) {
			t.Errorf("%s: the writer's certificate is not the one that is kept", name)
		}
	}
	// A liar has been quicker than the writer with the proof.
	r := w.commit("stolen", 1, 100)
	must(p.Accept(r.proof, r.bytes))
	p.Published(stranger, r.ref())
	p.Handle(stranger, &wire.Certify{Certificate: *r.forged().cert})
	if p.Handle(writer, &wire.Certify{Certificate: *r.cert}); !p.isCertified(r.ref()) {
		t.Error("a true certificate has not replaced a false one")
	}
}

// upgrade makes the members' stores as a release without certificates left them, and begins the next term.
func upgrade(w *world, peers []*peer) []*peer {
	for _, p := range peers {
		must(0, p.store.SetNote("ready/"+proof.Prefix{}.String(), binary.BigEndian.AppendUint64(nil, uint64(w.route.Charter.Term))))
		must(0, p.store.Sync())
		p.restart()
	}
	peers = w.rotate(peers...)
	takeOver(w, peers...)
	return peers
}

func TestTheLossOfWhatAnEarlierReleaseSavedIsNotHidden(t *testing.T) {
	t.Run("it was lost already, and all members are replaced twice", func(t *testing.T) {
		w, peers := newWorld(t)
		r := w.commit("atlas", 1, 100).unsaved()
		for _, p := range peers {
			p.give(withoutBytes(r)...)
		}
		peers = upgrade(w, peers)
		for rotations := range 3 {
			if n := lossesAmidTheDead(w, peers); n != len(peers) {
				t.Fatalf("after %d rotations, %d members report the loss", rotations, n)
			}
			old := peers
			old[0].lie, old[1].lie = deniesSaving, deniesSaving
			peers = replaceAll(w, old)
			w.run(3*writersTime, certify)
			kill(old...)
		}
	})
	t.Run("its holders all die after a later handover", func(t *testing.T) {
		w, old := newWorld(t)
		for _, r := range w.fill("page", reviewPage+10, 1) {
			for _, p := range old {
				p.give(r.unsaved())
			}
		}
		old = upgrade(w, old)
		w.run(time.Minute, certify)
		peers := replaceAll(w, old)
		kill(old...)
		for range 8 {
			sweepFor(w, time.Second, w.Genesis.Timing.Handover.Std(), peers[0])
		}
		if named := listMissing(peers[0]); named[findings.Loss] != reviewPage+10 || len(named) != 1 {
			t.Errorf("a newcomer names %v", named)
		}
	})
	t.Run("a later proof that is held back is no loss", func(t *testing.T) {
		w, peers := newWorld(t)
		peers = upgrade(w, peers)
		peers[0].give(withoutBytes(w.commit("atlas", 1, 100).unsaved())...)
		if n := openLosses(w, peers); n > 0 || unbacked(peers) != len(peers) {
			t.Errorf("%d members report a loss, and %d an unbacked proof", n, unbacked(peers))
		}
	})
}

// The reads of the member's index begin to fail, at each place in turn.
func TestAFailedReadDoesNotMakeASavedRevisionUnbacked(t *testing.T) {
	w, peers := newWorld(t)
	r, p := w.commit("atlas", 1, 100), peers[0]
	p.give(withoutBytes(r)...)
	for failAt, reads := 1, 1; failAt <= reads+1; failAt++ {
		must(0, p.store.Close())
		p.start()
		reads = 0
		p.disk.FailIndexReads(func() error {
			if reads++; reads >= failAt {
				return syscall.EIO
			}
			return nil
		})
		backed := p.isBacked(r.ref())
		if p.disk.FailIndexReads(nil); !backed || reads == 0 {
			t.Fatalf("when reads fail from number %d of %d on, that it is backed is %v", failAt, reads, backed)
		}
	}
}

// listMissing counts by kind the revisions that a member's pages name.
func listMissing(p *peer) map[findings.Kind]int {
	named, m := make(map[findings.Kind]int), new(wire.ListMissing)
	for more := p.carry(p.Handle(proof.Key{}, new(wire.ListFindings))).(*wire.Findings).Missing; more; more = !m.After.IsZero() {
		page := p.carry(p.Handle(proof.Key{}, m)).(*wire.Missing)
		for _, f := range page.Findings {
			if f.Label.Name != "" {
				named[f.Kind]++
			}
		}
		m.After = page.Next
	}
	return named
}

// The stewards are down, so nothing makes way in the book.
func TestAMemberNamesEveryMissingRevisionAcrossARestartUntilItIsBack(t *testing.T) {
	w, peers := newWorld(t)
	p, lost, withheld := peers[0], w.fill("lost", wire.MaxMissing+50, 1), w.fill("withheld", 2*findings.MaxUnbacked, 1)
	for i := range withheld {
		withheld[i] = withheld[i].unsaved()
	}
	p.give(withoutBytes(slices.Concat(lost, withheld)...)...)
	sweepFor(w, 3*w.Genesis.Timing.Handover.Std(), w.Genesis.Timing.Handover.Std()/2, p)
	must(0, p.store.Sync())
	if p.restart(); listMissing(p)[findings.Loss] != len(lost) || listMissing(p)[findings.Unbacked] != len(withheld) {
		t.Errorf("it names %v", listMissing(p))
	}
	p.give(slices.Concat(lost, withheld)...)
	if len(listMissing(p)) > 0 {
		t.Errorf("all are back, and it names %v", listMissing(p))
	}
	if must(p.Resolve(p.link())); p.serveFindings().Missing {
		t.Error("it keeps its notes")
	}
}

func TestAMemberEndsACohortsUnnamedLossesOnlyOnceItLacksNoneButTheNamed(t *testing.T) {
	w, peers := newWorld(t)
	p, named, unnamed, ended := peers[0], w.commit("named", 1, 10), w.commit("unnamed", 1, 10), 0
	p.give(withoutBytes(named, unnamed)...)
	p.cfg.FiledLosses = func(rpc.Link) ([]record.Filed, error) {
		return []record.Filed{{Finding: findings.Finding{Kind: findings.Loss, Ref: named.ref()}, Confirmed: true}, {Finding: findings.Finding{Kind: findings.Loss, Ref: unnamed.ref()}}, {Finding: findings.LossesUnder(proof.Prefix{})}}, nil
	}
	p.cfg.EndLosses = func(rpc.Link, proof.Prefix, []record.Filed) error {
		ended++
		return nil
	}
	must(p.Resolve(p.link()))
	p.give(unnamed)
	p.closed = true
	if must(p.Resolve(p.link())); ended > 0 {
		t.Error("it has spoken while it lacked a revision, or had yet to take over")
	}
	p.closed = false
	if must(p.Resolve(p.link())); ended != 1 {
		t.Error("it has not spoken")
	}
}
