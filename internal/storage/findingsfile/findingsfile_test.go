package findingsfile

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/proof"
)

var noon = time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)

func revision(n int) proof.Ref { return proof.Ref{Revision: proof.Revision{Term: 1, Seq: uint64(n)}} }

func open(t *testing.T, path string) *File {
	t.Helper()
	b, err := Open(path)
	if err != nil {
		t.Fatal(err)
	}
	return b
}

func TestFindingsSurviveARestart(t *testing.T) {
	path := filepath.Join(t.TempDir(), "findings")
	b := open(t, path)
	b.Report(noon, findings.Finding{Kind: findings.Loss, Ref: revision(1), Detail: "x" + strings.Repeat("é", 200)})
	b.Report(noon, findings.Finding{Kind: findings.Fork, Peer: proof.Key{3}, Ref: revision(2)})
	b.Resolve(findings.Finding{Kind: findings.Loss, Ref: revision(1)})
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
	if got := open(t, path).List(); len(got) != 1 || got[0].Kind != findings.Corruption {
		t.Errorf("a damaged file gave %+v", got)
	}
	if kept, _ := os.ReadFile(path + ".unreadable"); !bytes.Equal(kept, data) {
		t.Error("the damaged file was not kept")
	}
}

func FuzzParse(f *testing.F) {
	encode := func(l list) []byte { return fileFormat.Encode(&record{l, l.digest()}) }
	f.Add(encode(list{{Kind: findings.Fork, Ref: revision(2), Detail: "both", Count: 1}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if l, err := parse(data); err == nil && !bytes.Equal(encode(l), data) {
			t.Error("not canonical")
		}
	})
}

func TestAFileOfANewerVersionIsLeftAlone(t *testing.T) {
	path, newer := filepath.Join(t.TempDir(), "findings"), fileFormat
	newer.Version++
	data := append(newer.Header(), "whatever it holds"...)
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	_, err := Open(path)
	if kept, _ := os.ReadFile(path); err == nil || !strings.Contains(err.Error(), "version") || !bytes.Equal(kept, data) {
		t.Errorf("opening it gave %v, and left %q", err, kept)
	}
}
