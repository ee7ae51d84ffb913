package findings

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternpost.org/lanternpost/proof"
)

var noon = time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)

func revision(n int) proof.Ref { return proof.Ref{Revision: proof.Revision{Term: 1, Seq: uint64(n)}} }

func open(t *testing.T, path string) *Book {
	t.Helper()
	b, err := Open(path)
	if err != nil {
		t.Fatal(err)
	}
	return b
}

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

func TestFindingsSurviveARestart(t *testing.T) {
	path := filepath.Join(t.TempDir(), "findings")
	b := open(t, path)
	b.Report(noon, Finding{Kind: Loss, Ref: revision(1), Detail: "x" + strings.Repeat("é", maxDetailBytes)})
	b.Report(noon, Finding{Kind: Fork, Peer: proof.Key{3}, Ref: revision(2)})
	b.Resolve(Finding{Kind: Loss, Ref: revision(1)})
	if err := b.Sync(); err != nil {
		t.Fatal(err)
	}
	if got := open(t, path).List(); !slices.Equal(got, b.List()) {
		t.Errorf("got %+v, want %+v", got, b.List())
	}

	data, _ := os.ReadFile(path)
	data[20] ^= 1
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	if got := open(t, path).List(); len(got) != 1 || got[0].Kind != Corruption {
		t.Errorf("a damaged file gave %+v", got)
	}
	if kept, _ := os.ReadFile(path + ".unreadable"); !bytes.Equal(kept, data) {
		t.Error("the damaged file was not kept")
	}
}

func FuzzParse(f *testing.F) {
	encode := func(l list) []byte { return fileFormat.Encode(&file{l, l.digest()}) }
	f.Add(encode(list{{Kind: Fork, Ref: revision(2), Detail: "both", Count: 1}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if l, err := parse(data); err == nil && !bytes.Equal(encode(l), data) {
			t.Error("not canonical")
		}
	})
}
