package certify_test

import (
	"encoding/binary"
	"slices"
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/certify"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	. "lanternpost.org/lanternpost/internal/protocol/peer/repair/repairtest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// replaceAll seats seven newcomers, who copy the proofs from the first five of the old members, and no bytes.
func replaceAll(w *World, old []*Peer) []*Peer {
	peers := w.Rotate()
	for _, p := range peers {
		Must(0, p.PullFrom(old[:5]))
	}
	TakeOver(w, peers...)
	return peers
}

// lossesAmidTheDead is openLosses for members whose every sweep waits for dead holders, and so outlasts that.
func lossesAmidTheDead(w *World, members []*Peer) (n int) {
	for range 8 {
		n = OpenLosses(w, members)
	}
	return n
}

// Nobody who has had the bytes is left, so only the certificate can tell the newcomers that this is a loss.
func TestACertificateComesWithAHandover(t *testing.T) {
	w, old := NewWorld(t)
	TakeOver(w, old...)
	w.Commit("atlas", 1, 100, old...)
	peers := replaceAll(w, old)
	Kill(old...)
	if n := lossesAmidTheDead(w, peers); n != len(peers) || Unbacked(peers) > 0 {
		t.Errorf("%d newcomers report the loss, and %d an unbacked proof", n, Unbacked(peers))
	}
}

func TestACertificateComesWithReconcilingAndWithAnOffer(t *testing.T) {
	w, old := NewWorld(t)
	r := w.Commit("atlas", 1, 100, old[0])
	if w.Run(10*w.Genesis.Timing.Reconcile.Std(), Reconcile); Certified(r, old) != len(old) {
		t.Errorf("%d members have it after reconciling", Certified(r, old))
	}
	peers := w.Rotate()
	if w.Run(4*w.Genesis.Timing.Release.Std(), Release); Certified(r, peers) != len(peers) {
		t.Errorf("%d newcomers have it after the offers", Certified(r, peers))
	}
}

// The liars are the first sources of the handover. The honest ones answer one more round of questions, and die.
func TestLiarsInAHandoverCannotKeepACertificateFromNewcomers(t *testing.T) {
	for name, spoil := range map[string]func(Revision) Revision{"left out": Revision.Unsaved, "forged": Revision.Forged} {
		t.Run(name, func(t *testing.T) {
			w, old := NewWorld(t)
			TakeOver(w, old...)
			r := w.Commit("atlas", 1, 100, old[2:]...)
			for _, liar := range old[:2] {
				liar.Give(spoil(r))
				liar.Lie = DeniesSaving
			}
			peers := replaceAll(w, old)
			if Certified(r, peers) > 0 {
				t.Fatal("the liars did not deliver the proof")
			}
			w.Run(3*certify.WritersTime, Certify)
			Kill(old...)
			if n := lossesAmidTheDead(w, peers); n != len(peers) || Certified(r, peers) != len(peers) {
				t.Errorf("%d newcomers report the loss, and %d have the certificate", n, Certified(r, peers))
			}
		})
	}
}

func TestAForgedCertificateAndTwoLiarsCannotMakeALossOfWhatWasNeverSaved(t *testing.T) {
	w, old := NewWorld(t)
	TakeOver(w, old...)
	withheld := w.Commit("atlas", 1, 100).Forged()
	for _, liar := range old[:2] {
		liar.Give(WithoutBytes(withheld)...)
		liar.Lie = ClaimsSaving
	}
	peers := w.Rotate(slices.Clone(old[2:])...) // so the liars of two terms are four
	for _, p := range peers {
		Must(0, p.PullFrom(old[:2]))
		if p.Handle(old[0].ID, &wire.Certify{Certificate: *withheld.Cert}); p == peers[5] || p == peers[6] {
			p.Lie = ClaimsSaving
		}
	}
	TakeOver(w, peers...)
	if n := OpenLosses(w, peers[:5]); n > 0 || Unbacked(peers[:5]) != 5 {
		t.Errorf("%d members report a loss, and %d an unbacked proof", n, Unbacked(peers[:5]))
	}
}

// The writer dies as soon as it has been told, and one member only gets the bytes later. Two more are away.
func TestMembersMakeTheCertificateThatAWriterHasNotSent(t *testing.T) {
	w, peers := NewWorld(t)
	TakeOver(w, peers...)
	w.Run(time.Second, Certify)
	r := w.Commit("atlas", 1, 100)
	for _, p := range peers[:4] {
		Must(p.Accept(r.Proof, r.Bytes))
	}
	Kill(peers[5:]...)
	if w.Run(time.Minute, Certify); Certified(r, peers) > 0 {
		t.Fatal("four members have certified it")
	}
	Must(peers[4].Accept(r.Proof, r.Bytes))
	if w.Run(2*time.Minute, Certify); Certified(r, peers) != 5 {
		t.Errorf("%d of 5 members have a certificate", Certified(r, peers))
	}
}

func TestAMemberReplacesACertificateThatIsDamagedOrThatItLackedWithoutASeat(t *testing.T) {
	w, peers := NewWorld(t)
	r, p := w.Commit("atlas", 1, 100, peers...), peers[0]
	w.Run(time.Minute, Certify)
	if p.Disk.Corrupt(r.Cert.Acks.Signatures[0][:]); p.IsCertified(r.Ref()) {
		t.Fatal("it is not damaged")
	}
	if w.Run(time.Minute, Certify); !p.IsCertified(r.Ref()) {
		t.Error("the damaged one is not replaced")
	}
	stray := w.Commit("almanac", 1, 100, peers[1:]...)
	p.Knows = new(wire.Route)
	Must(p.Accept(stray.Proof, stray.Bytes))
	w.Run(time.Minute, Certify)
	p.Knows = nil
	if w.Run(time.Minute, Certify); !p.IsCertified(stray.Ref()) {
		t.Error("it has none for what it had as a stray")
	}
}

func TestOnlyWhoeverBroughtTheProofCanHaveACertificateStoredUnchecked(t *testing.T) {
	w, peers := NewWorld(t)
	writer, stranger, p := proof.Key{1}, proof.Key{2}, peers[0]
	for name, overtakes := range map[string]bool{"in order": false, "ahead of its proof": true} {
		r := w.Commit(name, 1, 100)
		send := func() {
			p.Handle(stranger, &wire.Certify{Certificate: *r.Forged().Cert})
			p.Handle(writer, &wire.Certify{Certificate: *r.Cert})
			p.Handle(stranger, &wire.Certify{Certificate: *r.Forged().Cert})
		}
		if overtakes {
			send()
		}
		Must(p.Accept(r.Proof, r.Bytes))
		if p.Published(writer, r.Ref()); !overtakes {
			send()
		}
		if !p.IsCertified(r.Ref()) {
			t.Errorf("%s: the writer's certificate is not the one that is kept", name)
		}
	}
	// A liar has been quicker than the writer with the proof.
	r := w.Commit("stolen", 1, 100)
	Must(p.Accept(r.Proof, r.Bytes))
	p.Published(stranger, r.Ref())
	p.Handle(stranger, &wire.Certify{Certificate: *r.Forged().Cert})
	if p.Handle(writer, &wire.Certify{Certificate: *r.Cert}); !p.IsCertified(r.Ref()) {
		t.Error("a true certificate has not replaced a false one")
	}
}

// upgrade makes the members' stores as a release without certificates left them, and begins the next term.
func upgrade(w *World, peers []*Peer) []*Peer {
	for _, p := range peers {
		Must(0, p.Store.SetNote("ready/"+proof.Prefix{}.String(), binary.BigEndian.AppendUint64(nil, uint64(w.Route.Charter.Term))))
		Must(0, p.Store.Sync())
		p.Restart()
	}
	peers = w.Rotate(peers...)
	TakeOver(w, peers...)
	return peers
}

func TestTheLossOfWhatAnEarlierReleaseSavedIsNotHidden(t *testing.T) {
	slow.EvenIfShort(t)
	t.Run("it was lost already, and all members are replaced twice", func(t *testing.T) {
		w, peers := NewWorld(t)
		r := w.Commit("atlas", 1, 100).Unsaved()
		for _, p := range peers {
			p.Give(WithoutBytes(r)...)
		}
		peers = upgrade(w, peers)
		for rotations := range 3 {
			if n := lossesAmidTheDead(w, peers); n != len(peers) {
				t.Fatalf("after %d rotations, %d members report the loss", rotations, n)
			}
			old := peers
			old[0].Lie, old[1].Lie = DeniesSaving, DeniesSaving
			peers = replaceAll(w, old)
			w.Run(3*certify.WritersTime, Certify)
			Kill(old...)
		}
	})
	t.Run("its holders all die after a later handover", func(t *testing.T) {
		w, old := NewWorld(t)
		for _, r := range w.Fill("page", core.IndexPage+10, 1) {
			for _, p := range old {
				p.Give(r.Unsaved())
			}
		}
		old = upgrade(w, old)
		w.Run(time.Minute, Certify)
		peers := replaceAll(w, old)
		Kill(old...)
		for range 8 {
			SweepFor(w, time.Second, w.Genesis.Timing.Handover.Std(), peers[0])
		}
		if named := listMissing(peers[0]); named[findings.Loss] != core.IndexPage+10 || len(named) != 1 {
			t.Errorf("a newcomer names %v", named)
		}
	})
	t.Run("a later proof that is held back is no loss", func(t *testing.T) {
		w, peers := NewWorld(t)
		peers = upgrade(w, peers)
		peers[0].Give(WithoutBytes(w.Commit("atlas", 1, 100).Unsaved())...)
		if n := OpenLosses(w, peers); n > 0 || Unbacked(peers) != len(peers) {
			t.Errorf("%d members report a loss, and %d an unbacked proof", n, Unbacked(peers))
		}
	})
}

// The reads of the member's index begin to fail, at each place in turn.
func TestAFailedReadDoesNotMakeASavedRevisionUnbacked(t *testing.T) {
	w, peers := NewWorld(t)
	r, p := w.Commit("atlas", 1, 100), peers[0]
	p.Give(WithoutBytes(r)...)
	for failAt, reads := 1, 1; failAt <= reads+1; failAt++ {
		Must(0, p.Store.Close())
		p.Boot()
		reads = 0
		p.Disk.FailIndexReads(func() error {
			if reads++; reads >= failAt {
				return syscall.EIO
			}
			return nil
		})
		backed := p.IsBacked(r.Ref())
		if p.Disk.FailIndexReads(nil); !backed || reads == 0 {
			t.Fatalf("when reads fail from number %d of %d on, that it is backed is %v", failAt, reads, backed)
		}
	}
}

// listMissing counts by kind the revisions that a member's pages name.
func listMissing(p *Peer) map[findings.Kind]int {
	named, m := make(map[findings.Kind]int), new(wire.ListMissing)
	for more := p.Carry(p.Handle(proof.Key{}, new(wire.ListFindings))).(*wire.Findings).Missing; more; more = !m.After.IsZero() {
		page := p.Carry(p.Handle(proof.Key{}, m)).(*wire.Missing)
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
	slow.EvenIfShort(t)
	w, peers := NewWorld(t)
	p, lost, withheld := peers[0], w.Fill("lost", wire.MaxMissing+50, 1), w.Fill("withheld", 2*findings.MaxUnbacked, 1)
	for i := range withheld {
		withheld[i] = withheld[i].Unsaved()
	}
	p.Give(WithoutBytes(slices.Concat(lost, withheld)...)...)
	SweepFor(w, 3*w.Genesis.Timing.Handover.Std(), w.Genesis.Timing.Handover.Std()/2, p)
	Must(0, p.Store.Sync())
	if p.Restart(); listMissing(p)[findings.Loss] != len(lost) || listMissing(p)[findings.Unbacked] != len(withheld) {
		t.Errorf("it names %v", listMissing(p))
	}
	p.Give(slices.Concat(lost, withheld)...)
	if len(listMissing(p)) > 0 {
		t.Errorf("all are back, and it names %v", listMissing(p))
	}
	if Must(p.Resolve(p.Link())); p.ServeFindings().Missing {
		t.Error("it keeps its notes")
	}
}

func TestAMemberEndsACohortsUnnamedLossesOnlyOnceItLacksNoneButTheNamed(t *testing.T) {
	w, peers := NewWorld(t)
	p, named, unnamed, ended := peers[0], w.Commit("named", 1, 10), w.Commit("unnamed", 1, 10), 0
	p.Give(WithoutBytes(named, unnamed)...)
	p.Config.FiledLosses = func(rpc.Link) ([]record.Filed, error) {
		return []record.Filed{{Finding: findings.Finding{Kind: findings.Loss, Ref: named.Ref()}, Confirmed: true}, {Finding: findings.Finding{Kind: findings.Loss, Ref: unnamed.Ref()}}, {Finding: findings.LossesUnder(proof.Prefix{})}}, nil
	}
	p.Config.EndLosses = func(rpc.Link, proof.Prefix, []record.Filed) error {
		ended++
		return nil
	}
	Must(p.Resolve(p.Link()))
	p.Give(unnamed)
	p.Closed = true
	if Must(p.Resolve(p.Link())); ended > 0 {
		t.Error("it has spoken while it lacked a revision, or had yet to take over")
	}
	p.Closed = false
	if Must(p.Resolve(p.Link())); ended != 1 {
		t.Error("it has not spoken")
	}
}
