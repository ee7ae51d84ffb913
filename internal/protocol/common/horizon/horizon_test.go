package horizon

import (
	"math/rand/v2"
	"testing"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

func TestATableAgreesWithAPlainListAndProvesIt(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var table Table
	var model [64]proof.Term
	blockAt := func(i int) proof.BlockID { return proof.BlockID{byte(i << 2), 0xff} }
	for step := range 500 {
		prefix, from := blockAt(random.IntN(64)).Prefix(uint8(random.IntN(7))), proof.Term(step/8+random.IntN(8))
		before, root := table, table.Root()
		table = table.Raise(prefix, from)
		var restored Table
		if err := codec.Decode(codec.Encode(&table), &restored); err != nil || restored.Root() != table.Root() || before.Root() != root {
			t.Fatalf("step %d: the table has changed on the way to disk (%v), or the one before it has", step, err)
		}
		var highest proof.Term
		for i := range model {
			if prefix.Contains(blockAt(i)) {
				model[i] = max(model[i], from)
				highest = max(highest, model[i])
			}
			h := table.Prove(blockAt(i))
			if table.Of(blockAt(i)) != model[i] || h.From != model[i] || !h.Prefix.Contains(blockAt(i)) || !h.In(&proof.Epoch{Root: table.Root()}) {
				t.Fatalf("step %d: block %d has %+v, want the horizon %d", step, i, h, model[i])
			}
		}
		if table.Highest(prefix) != highest {
			t.Fatalf("step %d: the highest under %v is %d, want %d", step, prefix, table.Highest(prefix), highest)
		}
	}
	if table = table.Raise(proof.Prefix{}, 1000); !table.root.isLeaf() {
		t.Error("entries that say the same are kept apart")
	}
}

func TestEntriesThatDoNotCoverEveryIDOnceAreRefused(t *testing.T) {
	for _, saved := range [][]byte{{0}, {1, 1, 5}, {2, 0, 5, 0, 5}, {3, 2, 5, 1, 6, 2, 7}, {1, 100, 5}} {
		if codec.Decode(saved, new(Table)) == nil {
			t.Errorf("took %v", saved)
		}
	}
}

// BenchmarkRaise closes a term in one of 65,536 cohorts, and also reports the size of the table on disk.
func BenchmarkRaise(b *testing.B) {
	var table Table
	prefix := func(i int) proof.Prefix { return proof.BlockID{byte(i >> 8), byte(i)}.Prefix(16) }
	for i := range 1 << 16 {
		table = table.Raise(prefix(i), proof.Term(1<<24+i))
	}
	for i := 0; b.Loop(); i++ {
		table = table.Raise(prefix(i*40503), proof.Term(1<<25+i))
	}
	b.ReportMetric(float64(len(codec.Encode(&table))), "saved-bytes")
}
