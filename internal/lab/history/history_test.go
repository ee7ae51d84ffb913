package history

import (
	"bytes"
	"errors"
	"io"
	"reflect"
	"testing"
	"time"
)

var (
	header = Header{Scenario: "smoke", Start: time.Unix(1e9, 0).UTC(), N: 7, T: 5, F: 2}
	call   = Call{
		Due: -time.Second, Start: 5, End: time.Minute, Block: 1 << 63, Content: 2, Proposal: 3, WriteID: 4,
		Want: Revision{1, 2}, Revision: Revision{3, 1 << 40}, Parent: Revision{1, 2},
		Client: 9, Size: 4096, Op: PutIf, Outcome: Conflict, Fresh: true, Verified: true,
	}
	records = []Record{
		call,
		Fault{Kind: Kill, At: 1, Until: 2, Nodes: []string{"a"}},
		Liar{Peer: "b", Script: "deny"},
		Cohort{Prefix: 1 << 63, Bits: 1, Term: 3, Members: []string{"a", "b"}},
		Injection{Kind: Omission, Peer: "b"},
		Finding{Kind: Omission, Peer: "b", Block: 1<<63 + 1, Count: 2},
		Accusation{Peer: "b"},
		Eviction{Peer: "b"},
		Backlog{At: 3, Copies: 4},
	}
)

func part(t testing.TB, h Header, records ...Record) []byte {
	var buf bytes.Buffer
	w := NewWriter(&buf, h)
	for _, r := range records {
		w.Add(r)
	}
	if err := w.Close(time.Hour); err != nil {
		t.Fatal(err)
	}
	return buf.Bytes()
}

func TestEveryRecordComesBackAsWritten(t *testing.T) {
	r := NewReader(bytes.NewReader(part(t, header, records...)))
	for _, want := range append(append([]Record{header}, records...), End{time.Hour}) {
		if got, err := r.Next(); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("read %+v, %v; want %+v", got, err, want)
		}
	}
	if _, err := r.Next(); err != io.EOF {
		t.Fatalf("after the end: %v", err)
	}
}

func TestPartsMergeByConcatenation(t *testing.T) {
	other := header
	other.Machine, other.Skew = 3, time.Millisecond
	var h History
	if err := h.Merge(bytes.NewReader(append(part(t, header, call), part(t, other, call)...))); err != nil {
		t.Fatal(err)
	}
	if len(h.Calls) != 2 || h.Calls[1].Machine != 3 || h.Skew != other.Skew || !h.Whole() {
		t.Fatalf("merged into %+v", h)
	}
	other.Start = other.Start.Add(time.Second)
	if h.Merge(bytes.NewReader(part(t, other))) == nil {
		t.Fatal("merged a part of another run")
	}
}

func TestCutHistoryIsNeverTakenForWhole(t *testing.T) {
	data := part(t, header, records...)
	for n := range data {
		var h History
		if err := h.Merge(bytes.NewReader(data[:n])); err == nil && h.Whole() {
			t.Fatalf("%d of %d bytes passed for whole", n, len(data))
		}
	}
}

func TestUnknownVersionIsRefused(t *testing.T) {
	data := bytes.Replace(part(t, header), []byte("history 1"), []byte("history 2"), 1)
	if err := new(History).Merge(bytes.NewReader(data)); !errors.Is(err, ErrMalformed) {
		t.Fatalf("got %v", err)
	}
}

func TestSampleKeepsWholeBlocks(t *testing.T) {
	sampled := header
	sampled.SampleOneIn = 4
	var h History
	if err := h.Merge(bytes.NewReader(part(t, sampled, Call{Block: 8}, Call{Block: 9}, Call{Block: 8}))); err != nil {
		t.Fatal(err)
	}
	if want := []Call{{Block: 8}, {Block: 8}}; !reflect.DeepEqual(h.Calls, want) {
		t.Fatalf("kept %+v", h.Calls)
	}
}

func FuzzReader(f *testing.F) {
	f.Add(part(f, header, records...))
	f.Fuzz(func(t *testing.T, data []byte) {
		var h History
		if h.Merge(bytes.NewReader(data)) != nil {
			return
		}
		for _, c := range h.Calls {
			c.Machine = 0
			if again, err := decodeCall(appendCall(nil, c)); err != nil || again != c {
				t.Fatalf("%+v came back as %+v, %v", c, again, err)
			}
		}
	})
}

func BenchmarkWriteCall(b *testing.B) {
	w := NewWriter(io.Discard, header)
	for b.Loop() {
		w.Add(call)
	}
	b.ReportMetric(float64(len(appendCall(nil, call))+2), "bytes/call")
}
