package store

import (
	"bytes"
	"testing"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/storage/store/seglog"
)

func FuzzRecords(f *testing.F) {
	for _, r := range []record{
		&layoutRecord{segments: make([]seglog.Position, 2)}, &bytesRecord{}, &proofRecord{}, &amendRecord{},
		&removeRecord{}, &sharedRecord{1, []byte("charter")}, &noteRecord{"key", []byte("value")},
	} {
		f.Add(uint8(r.kind()), codec.Encode(r))
	}
	f.Fuzz(func(t *testing.T, kind uint8, meta []byte) {
		if r, err := decodeRecord(seglog.Kind(kind), meta); err == nil && !bytes.Equal(codec.Encode(r), meta) {
			t.Fatal("a record has two encodings")
		}
	})
}

func FuzzIndexValues(f *testing.F) {
	values := func() []codec.Value {
		return []codec.Value{new(row), new(head), new(share), new(note), new(newState())}
	}
	for _, v := range values() {
		f.Add(codec.Encode(v))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		for _, v := range values() {
			_ = codec.Decode(b, v)
		}
	})
}
