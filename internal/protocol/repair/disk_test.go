package repair

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/proof"
)

// failSector makes the place of a revision's bytes unreadable for good. No other read may be of their length.
func (p *peer) failSector(r revision) {
	bad := int64(0)
	p.disk.FailReads(func(_ string, offset int64, n int) error {
		if n == len(r.bytes) && cmp.Or(bad, offset) == offset {
			bad = offset
			return syscall.EIO
		}
		return nil
	})
}

func TestACopyThatCannotBeReadIsNotVouchedForUntilItIsReplaced(t *testing.T) {
	w, peers := newWorld(t)
	p, film := peers[0], w.commit("film", 1, 20000, peers...)
	p.failSector(film)
	_, _ = p.Scrub(p.link())
	if seconds := must(p.Status()).ScrubSeconds; seconds != 0 {
		t.Errorf("a scrub that could not read passes for complete")
	}
	vouches := func(want bool) {
		t.Helper()
		got := [...]bool{
			must(p.custodyOf(wire.Holding{Ref: film.ref(), Bytes: true})) == wire.Has,
			must(p.acknowledgements([]proof.Ref{film.ref()}, true)).List[0].Signature != nil,
			p.isFound(film.ref()),
			must(p.Status()).Seats[0].Lost == 0,
		}
		if slices.Contains(got[:], !want) {
			t.Errorf("claims it, signs for it, calls it found, is complete: %v, want all %v", got, want)
		}
	}
	vouches(false)
	p.Handle(peers[1].id, &wire.Offer{Copies: []wire.Copy{{Proof: *film.proof, Bytes: film.bytes}}})
	if got, err := p.store.Bytes(film.ref()); !bytes.Equal(got, film.bytes) {
		t.Errorf("a good copy was turned away: %v", err)
	}
	vouches(true)
}

func TestAMemberWhoseDiskReadsNothingGivesNoStatus(t *testing.T) {
	w, peers := newWorld(t)
	p := peers[0]
	w.commit("film", 1, 100, p)
	p.disk.FailReads(func(string, int64, int) error { return syscall.EIO })
	_, _ = p.Scrub(p.link())
	_ = p.store.Maintain(w.now)
	if status, err := p.Status(); err == nil || errors.Is(err, wire.ErrBusy) {
		t.Errorf("it answers %+v, %v", status, err)
	}
}

func TestRotThatCompactionFindsIsReportedAndWakesRepair(t *testing.T) {
	w, peers := newWorld(t)
	p, film := peers[0], w.commit("film", 1, 20000, peers...)
	for _, junk := range w.fill("junk", 3, 1<<20, p) {
		must(0, p.store.Remove(junk.ref()))
	}
	w.run(time.Second, fetchBytes)
	p.disk.Corrupt(film.bytes)
	if must(0, p.store.Maintain(w.now)); p.holds(film) != 0 {
		t.Fatal("compaction did not meet the rot")
	}
	w.run(time.Second, fetchBytes)
	w.wantHeld(peers, film)
	if list := found(findings.Corruption, p); len(list) != 1 || list[0].Ref != film.ref() || !list[0].Resolved {
		t.Errorf("findings: %+v", list)
	}
}

func TestAScrubFindsRotInAnUnsavedWrite(t *testing.T) {
	w, peers := newWorld(t)
	p, draft := peers[0], w.commit("draft", 1, 600)
	must(0, p.store.AddPending(&draft.proof.Proposal, draft.bytes))
	p.disk.Corrupt(draft.bytes)
	if w.run(time.Minute, scrub); len(found(findings.Corruption, p)) != 1 {
		t.Error("the rot is not reported")
	}
}

func TestCertificatesForOldRevisionsDoNotFillAStore(t *testing.T) {
	w, peers := newWorld(t)
	old := w.commit("atlas", 1, 100).unsaved()
	for _, p := range peers {
		p.give(old)
		must(0, p.store.SetNote("ready/"+proof.Prefix{}.String(), binary.BigEndian.AppendUint64(nil, uint64(w.route.Charter.Term))))
	}
	peers[0].disk.SetCapacity(2 << 20)
	if peers[0].store.Full() {
		t.Fatal("the store is full already")
	}
	w.run(time.Minute, certify)
	for i, p := range peers {
		if has := must(p.store.HasCertificate(old.ref())); has != (i > 0) {
			t.Errorf("peer %d has a certificate: %v", i, has)
		}
	}
}
