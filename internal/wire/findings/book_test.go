package findings

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

var noon = time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)

func revision(n int) proof.Ref { return proof.Ref{Revision: proof.Revision{Term: 1, Seq: uint64(n)}} }

func TestRepeatsAreCountedNotListed(t *testing.T) {
	var b Book
	for i := range 5 {
		if news := b.Report(noon.Add(time.Duration(i)*time.Second), Finding{Kind: Omission, Peer: proof.Key{1}, Ref: revision(i)}); news != (i == 0) {
			t.Errorf("report %d: news is %v", i, news)
		}
	}
	want := Finding{Kind: Omission, Peer: proof.Key{1}, Ref: revision(4), Count: 5, First: proof.At(noon), Last: proof.At(noon) + 4000}
	if got := b.List(); !slices.Equal(got, []Finding{want}) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestAFloodCannotPushOutALoss(t *testing.T) {
	var b Book
	b.Report(noon, Finding{Kind: Loss, Ref: revision(1)})
	const flood = 1000
	for kind := range Kinds {
		for i := range flood {
			b.Report(noon.Add(time.Second), Finding{Kind: kind, Peer: proof.Key{1, byte(i), byte(i >> 8)}, Ref: revision(i)})
		}
	}
	list, counted := b.List(), uint64(0)
	for _, f := range list {
		counted += f.Count
	}
	if list[0].Kind != Loss || list[0].Ref != revision(1) || len(list) != Max || counted != 1+flood*uint64(Kinds) {
		t.Errorf("%d findings that count %d reports; the first is %+v", len(list), counted, list[0])
	}
}

func TestOnlyAResolvedFindingGivesUpItsPlace(t *testing.T) {
	var b Book
	for i := range MaxPerKind + 5 {
		b.Report(noon, Finding{Kind: Loss, Ref: revision(i + 1)})
	}
	b.Resolve(Finding{Kind: Loss, Ref: revision(7)})
	b.Report(noon, Finding{Kind: Loss, Ref: revision(999)})
	has := func(n int) bool {
		return slices.ContainsFunc(b.List(), func(f Finding) bool { return f.Ref == revision(n) })
	}
	if has(7) || !has(999) || len(b.List()) != MaxPerKind+1 {
		t.Errorf("old one kept: %v, new one kept: %v, %d in all", has(7), has(999), len(b.List()))
	}
}

func TestAFindingCannotCarryAnotherBlocksName(t *testing.T) {
	label := Label{proof.Key{1}, "atlas"}
	f := Finding{Kind: Loss, Ref: proof.Ref{Block: proof.NewBlockID(label.Collection, label.Name)}, Label: label}
	encoded, got := codec.Encode(&f), Finding{}
	if err := codec.Decode(encoded, &got); err != nil || got != f {
		t.Fatalf("got %+v, %v", got, err)
	}
	if codec.Decode(bytes.Replace(encoded, []byte("atlas"), []byte("globe"), 1), &got) == nil {
		t.Error("a false name was taken")
	}
}

func TestAFiledFindingMakesWayAndIsNoNewsAfterwards(t *testing.T) {
	var b Book
	loss := func(n int) Finding { return Finding{Kind: Loss, Ref: revision(n)} }
	for i := range MaxPerKind {
		b.Report(noon, loss(i+1))
		b.Spare(loss(i+1), true)
	}
	if !b.Report(noon, loss(999)) || !b.Names(loss(999)) {
		t.Fatal("a new loss found no room")
	}
	for i := range MaxPerKind {
		if b.Report(noon, loss(i+1)) {
			t.Fatalf("loss %d is news again", i+1)
		}
	}
	if b.Resolve(loss(1)); !b.Report(noon, loss(1)) {
		t.Error("a revision that was lost a second time is no news")
	}
}

func TestANewOmissionIsNamedHoweverManyCameBefore(t *testing.T) {
	var b Book
	for i := range 2 * MaxPerKind {
		f := Finding{Kind: Omission, Peer: proof.Key{1, byte(i), byte(i >> 8)}}
		if b.Report(noon.Add(time.Duration(i)*time.Second), f); !b.Names(f) {
			t.Fatalf("omission %d is not named", i)
		}
	}
}
