//go:build linux

package bench

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/bench/work"
	"lanternpost.org/lanternpost/internal/lab/node"
)

func TestMain(m *testing.M) {
	node.Intercept()
	m.Run()
}

// Building etcd takes minutes on a small machine, so that half runs only with
// LANTERNLAB_AGAINST=etcd.
// That checks _etcd/main.go, which go vet does not see; the gain was not measured. Set it after a change to that file or to the
// workload. See journal/bench.md.
func TestEveryOpIsMeasuredAndNothingIsLeft(t *testing.T) {
	slow.EvenIfShort(t)
	o := Options{
		Against: os.Getenv("LANTERNLAB_AGAINST"),
		Ops:     []work.Op{work.Put, work.Get, work.GetFirst}, Sizes: []int{4096}, Duration: 300 * time.Millisecond,
		PutMiB: 1, Clients: 3, Share: 2, Dir: t.TempDir(), Profiles: t.TempDir(),
	}
	results, err := Run(t.Context(), o, t.Output())
	if err != nil || len(results) < len(o.Ops) {
		t.Fatal(results, err)
	}
	for i, r := range results {
		if r.Op != o.Ops[i%len(o.Ops)] || r.OpsPerSecond <= 0 || r.CPU <= r.ClientCPU || r.Misses > 0 {
			t.Errorf("%+v", r)
		}
	}
	if profiles, _ := filepath.Glob(filepath.Join(o.Profiles, "*", "[pc]*.pprof")); len(profiles) != len(o.Ops)*(servers+1) {
		t.Errorf("wrote the profiles %v", profiles)
	}
	if left, _ := os.ReadDir(o.Dir); len(left) > 0 {
		t.Errorf("left %v behind", left)
	}
}

func TestCheaperThanEtcdIsAboveOne(t *testing.T) {
	var out strings.Builder
	Results{
		{System: "lanternpost", Op: work.Get, Size: 1, CPU: 1, OpsPerSecond: 30},
		{System: "etcd", Op: work.Get, Size: 1, CPU: 2, OpsPerSecond: 10},
	}.Print(&out)
	if words := strings.Join(strings.Fields(out.String()), " "); !strings.HasSuffix(words, "get 1 2.00 3.00") {
		t.Fatal(out.String())
	}
}
