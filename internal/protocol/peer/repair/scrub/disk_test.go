package scrub_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	. "lanternpost.org/lanternpost/internal/protocol/peer/repair/repairtest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/proof"
)

func TestACopyThatCannotBeReadIsNotVouchedForUntilItIsReplaced(t *testing.T) {
	w, peers := NewWorld(t)
	p, film := peers[0], w.Commit("film", 1, 20000, peers...)
	p.FailSector(film)
	_, _ = p.Scrub(p.Link())
	if seconds := Must(p.Status()).ScrubSeconds; seconds != 0 {
		t.Errorf("a scrub that could not read passes for complete")
	}
	vouches := func(want bool) {
		t.Helper()
		got := [...]bool{
			Must(p.CustodyOf(wire.Holding{Ref: film.Ref(), Bytes: true})) == wire.Has,
			Must(p.Acknowledgements([]proof.Ref{film.Ref()}, true)).List[0].Signature != nil,
			p.IsFound(film.Ref()),
			Must(p.Status()).Seats[0].Lost == 0,
		}
		if slices.Contains(got[:], !want) {
			t.Errorf("claims it, signs for it, calls it found, is complete: %v, want all %v", got, want)
		}
	}
	vouches(false)
	p.Handle(peers[1].ID, &wire.Offer{Copies: []wire.Copy{{Proof: *film.Proof, Bytes: film.Bytes}}})
	if got, err := p.Store.Bytes(film.Ref()); !bytes.Equal(got, film.Bytes) {
		t.Errorf("a good copy was turned away: %v", err)
	}
	vouches(true)
}

func TestAMemberWhoseDiskReadsNothingGivesNoStatus(t *testing.T) {
	w, peers := NewWorld(t)
	p := peers[0]
	w.Commit("film", 1, 100, p)
	p.Disk.FailReads(func(string, int64, int) error { return syscall.EIO })
	_, _ = p.Scrub(p.Link())
	_ = p.Store.Maintain(w.Clock)
	if status, err := p.Status(); err == nil || errors.Is(err, wire.ErrBusy) {
		t.Errorf("it answers %+v, %v", status, err)
	}
}

func TestRotThatCompactionFindsIsReportedAndWakesRepair(t *testing.T) {
	w, peers := NewWorld(t)
	p, film := peers[0], w.Commit("film", 1, 20000, peers...)
	for _, junk := range w.Fill("junk", 3, 1<<20, p) {
		Must(0, p.Store.Remove(junk.Ref()))
	}
	w.Run(time.Second, FetchBytes)
	p.Disk.Corrupt(film.Bytes)
	if Must(0, p.Store.Maintain(w.Clock)); p.Holds(film) != 0 {
		t.Fatal("compaction did not meet the rot")
	}
	w.Run(time.Second, FetchBytes)
	w.WantHeld(peers, film)
	if list := Found(findings.Corruption, p); len(list) != 1 || list[0].Ref != film.Ref() || !list[0].Resolved {
		t.Errorf("findings: %+v", list)
	}
}

func TestAScrubFindsRotInAnUnsavedWrite(t *testing.T) {
	w, peers := NewWorld(t)
	p, draft := peers[0], w.Commit("draft", 1, 600)
	Must(0, p.Store.AddPending(&draft.Proof.Proposal, draft.Bytes))
	p.Disk.Corrupt(draft.Bytes)
	if w.Run(time.Minute, Scrub); len(Found(findings.Corruption, p)) != 1 {
		t.Error("the rot is not reported")
	}
}

func TestCertificatesForOldRevisionsDoNotFillAStore(t *testing.T) {
	w, peers := NewWorld(t)
	old := w.Commit("atlas", 1, 100).Unsaved()
	for _, p := range peers {
		p.Give(old)
		Must(0, p.Store.SetNote("ready/"+proof.Prefix{}.String(), binary.BigEndian.AppendUint64(nil, uint64(w.Route.Charter.Term))))
	}
	peers[0].Disk.SetCapacity(2 << 20)
	if peers[0].Store.Full() {
		t.Fatal("the store is full already")
	}
	w.Run(time.Minute, Certify)
	for i, p := range peers {
		if has := Must(p.Store.HasCertificate(old.Ref())); has != (i > 0) {
			t.Errorf("peer %d has a certificate: %v", i, has)
		}
	}
}
