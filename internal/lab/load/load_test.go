package load

import (
	"math"
	"strings"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/lab/fleet"
	"lanternpost.org/lanternpost/internal/lab/scenario"
	"lanternpost.org/lanternpost/proof"
)

func TestSharesTogetherMakeTheLoadThatWasAskedFor(t *testing.T) {
	for _, skew := range []float64{0, 0.99} {
		mix := Mix{Seed: 1, Blocks: 100, Reads: 9000, Writes: 1000, Conditional: 0.5, Zipf: skew, Sizes: []int{16}, Clients: 30}
		var verbs [3]float64
		calls, preloads := make(map[string]float64), make(map[string]int)
		for i := range 3 {
			share := fleet.Share{I: i, N: 3}
			for op := range mix.Preload(share) {
				preloads[op.Name]++
			}
			for op := range mix.Ops(share) {
				if op.Due > 20*time.Second {
					break
				}
				if !share.Owns(int(op.Client)) {
					t.Fatalf("share %d uses client %d", i, op.Client)
				}
				verbs[op.Verb]++
				calls[op.Name]++
			}
		}
		near := func(what string, got, want, within float64) {
			if math.Abs(got/want-1) > within {
				t.Errorf("skew %v: %.0f %s, want %.0f", skew, got, what, want)
			}
		}
		near("reads", verbs[Get], 180_000, 0.03)
		near("writes", verbs[Put], 10_000, 0.03)
		near("conditional writes", verbs[PutIf], 10_000, 0.03)
		for rank, weight := range mix.Weights(mix.Blocks, 1) {
			near("calls on "+Name(rank), calls[Name(rank)], 200_000*weight, 0.2)
			near("preloads of "+Name(rank), float64(preloads[Name(rank)]), 1, 0)
		}
	}
}

func TestWritesApartAreAsSkewedAsReadsButTowardsOtherBlocks(t *testing.T) {
	mix := Mix{Seed: 1, Blocks: 100, Reads: 5000, Writes: 5000, Zipf: 0.99, Sizes: []int{16}, WritesApart: true, Clients: 1}
	calls := map[Verb]map[string]float64{Get: {}, Put: {}}
	for op := range mix.Ops(fleet.Share{N: 1}) {
		if op.Due > 10*time.Second {
			break
		}
		calls[op.Verb][op.Name]++
	}
	first, last := Name(0), Name(99)
	for _, c := range [][2]float64{{calls[Get][first], calls[Get][last]}, {calls[Put][last], calls[Put][first]}} {
		if c[0] < 9000 || c[1] > 200 {
			t.Errorf("of 50,000 calls, the busiest block has %.0f and the quietest %.0f", c[0], c[1])
		}
	}
	if got, want := calls[Get][last]+calls[Put][last], 100_000*mix.Weights(100, 1)[99]; math.Abs(got/want-1) > 0.05 {
		t.Errorf("the block that is written most has %.0f calls, and its weight says %.0f", got, want)
	}
}

const trace = "at_us,client,op,key,size\n0,0,load,a,4096\n900,1,put,a,10\n500,2,get,a,\n"

func TestTraceIsSortedAndDividedByClient(t *testing.T) {
	got, err := ReadTrace(strings.NewReader(trace))
	if err != nil {
		t.Fatal(err)
	}
	if len(got.Preload) != 1 || got.Ops[0] != (Op{Due: 500 * time.Microsecond, Client: 2, Name: "a"}) || got.Length() != 900*time.Microsecond {
		t.Errorf("read %+v", got)
	}
	if part := got.Part(fleet.Share{I: 1, N: 2}); len(part.Preload) != 0 || len(part.Ops) != 1 || part.Ops[0].Verb != Put {
		t.Errorf("share 1 of 2 is %+v", part)
	}
}

func TestBadTraceNamesItsLine(t *testing.T) {
	for _, row := range []string{"1,1,post,a,1", "-1,1,get,a,1", "1,1,put,a,2000000", "1,1,get,,1", "1,1,get"} {
		if _, err := ReadTrace(strings.NewReader(trace + row)); err == nil || !strings.Contains(err.Error(), "line 5") {
			t.Errorf("%s: %v", row, err)
		}
	}
}

func FuzzReadTrace(f *testing.F) {
	f.Add(trace)
	f.Fuzz(func(t *testing.T, text string) {
		got, err := ReadTrace(strings.NewReader(text))
		for i := 0; err == nil && i < len(got.Ops); i++ {
			if op := got.Ops[i]; op.Due < 0 || op.Size > proof.MaxBlockBytes {
				t.Fatalf("accepted %+v", op)
			}
		}
	})
}

func TestASurgeMultipliesTheRateUntilTheNext(t *testing.T) {
	mix := Mix{Seed: 1, Blocks: 100, Reads: 10_000, Sizes: []int{16}, Clients: 1, Surges: []scenario.Surge{{At: time.Second, Times: 3}, {At: 2 * time.Second, Times: 0.5}}}
	var calls [3]float64
	for op := range mix.Ops(fleet.Whole) {
		if op.Due >= 3*time.Second {
			break
		}
		calls[op.Due/time.Second]++
	}
	for second, want := range []float64{10_000, 30_000, 5000} {
		if got := calls[second]; got < 0.95*want || got > 1.05*want {
			t.Errorf("%v calls in second %d, want about %v", got, second, want)
		}
	}
	if got := mix.PlainSeconds(3 * time.Second); got != 4.5 {
		t.Errorf("they are worth %v plain seconds, want 4.5", got)
	}
}
