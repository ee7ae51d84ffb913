package index_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"lanternpost.org/lanternpost/internal/storage/store/disk"
	"lanternpost.org/lanternpost/internal/storage/store/index"
)

// A spy is a real table that notes its writes, and can be made to refuse them.
type spy struct {
	index.Table
	refusal error
	written []index.Change
}

func (s *spy) Write(changes []index.Change) error {
	if s.refusal != nil {
		return s.refusal
	}
	s.written = changes
	return s.Table.Write(changes)
}

func open(t *testing.T) (*index.Index, *spy) {
	table, err := disk.New(t.TempDir()).NewTable()
	if err != nil {
		t.Fatal(err)
	}
	s := &spy{Table: table}
	x := index.New(s)
	t.Cleanup(func() { x.Close() })
	return x, s
}

var errFull = errors.New("no room")

// Keys share their first eight bytes, or are shorter than that and differ by a trailing zero.
func TestAgreesWithAMapWhileSavesOverlapChangesAndFail(t *testing.T) {
	x, table := open(t)
	model, dice := make(map[string]string), rand.New(rand.NewPCG(1, 2))
	anyKey := func() string {
		return []string{"a", "a\x00", "the same start "}[dice.IntN(3)] + []string{"", "\x00", "1", "2", "\xff"}[dice.IntN(5)]
	}
	change := func() {
		for range dice.IntN(20) {
			key, value := anyKey(), fmt.Sprint(dice.IntN(100))[1:] // some are empty
			switch _, present := model[key]; {
			case dice.IntN(2) == 0:
				x.Delete([]byte(key))
				delete(model, key)
				continue
			case present:
				x.Put([]byte(key), []byte(value))
			default:
				x.Insert([]byte(key), []byte(value))
			}
			model[key] = value
		}
	}
	compare := func() {
		for range 20 {
			from, to, reverse := anyKey(), anyKey(), dice.IntN(2) == 0
			var got, want []string
			for key, value := range x.Walk(index.Range{From: []byte(from), To: []byte(to), Reverse: reverse}) {
				got = append(got, string(key)+"="+string(value))
			}
			for _, key := range slices.Sorted(maps.Keys(model)) {
				if from <= key && key < to {
					want = append(want, key+"="+model[key])
				}
			}
			if reverse {
				slices.Reverse(want)
			}
			value := x.Get([]byte(from))
			if _, present := model[from]; !slices.Equal(got, want) || present != (value != nil) || string(value) != model[from] || x.Err() != nil {
				t.Fatalf("from %q (%q) to %q: got %q, want %q: %v", from, value, to, got, want, x.Err())
			}
		}
	}
	for range 40 {
		change()
		batch := x.Batch()
		change()
		table.refusal = []error{nil, nil, errFull}[dice.IntN(3)]
		err := x.Save(batch)
		if err != table.refusal {
			t.Fatal(err)
		}
		compare()
		if err == nil {
			x.Release(batch)
		}
		compare()
	}
}

func TestAShortLivedKeyNeverReachesTheTable(t *testing.T) {
	x, table := open(t)
	x.Insert([]byte("brief"), []byte{1})
	x.Put([]byte("brief"), []byte{2})
	x.Delete([]byte("brief"))
	x.Insert([]byte("lasting"), []byte{1})
	batch := x.Batch()
	if err := x.Save(batch); err != nil || len(table.written) != 1 {
		t.Fatalf("wrote %q: %v", table.written, err)
	}
	if x.Release(batch); x.UnsavedBytes() != 0 {
		t.Errorf("%d bytes are still unsaved", x.UnsavedBytes())
	}
}

func TestADamagedIndexIsNeverSaved(t *testing.T) {
	x, table := open(t)
	x.Put([]byte("key"), []byte{1})
	x.Fail(errors.New("a value does not decode"))
	if err := x.Save(x.Batch()); !errors.Is(err, index.ErrDamaged) || table.written != nil {
		t.Errorf("wrote %q: %v", table.written, err)
	}
}
