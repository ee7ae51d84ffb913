package archive

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync/atomic"
	"testing"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/storage/sampled"
	"lanternpost.org/lanternpost/proof"
)

func TestRepairUploadsExactlyWhatIsMissing(t *testing.T) {
	a, m := newArchive()
	dir := tree(t)
	for i := range 400 {
		write(t, fmt.Sprintf("%s/many/%03d", dir, i), noise(100))
	}
	f, _ := add(t, a, dir, "tree")
	want, list := snapshot(t, dir), contentAt(t, f, "large")
	leaf, _, err := (&lists{source: f.source(t.Context())}).leaf(list, 1<<20)
	check(t, err)
	// The list hides the loss of the leaf, and the page that of its pack.
	gone := []blob{list, leaf, contentAt(t, f, "many/399"), f.root.children[len(f.root.children)-1].page}
	for _, b := range gone {
		m.lose(b)
	}
	r, err := a.Check(t.Context(), locator{memory: m}, "tree", CheckOptions{})
	if check(t, err); !slices.Equal(r.Lost, []string{"tree/large", "tree/many/"}) {
		t.Fatalf("lost: %q", r.Lost)
	}
	puts := m.puts
	mended, err := a.Check(t.Context(), locator{memory: m}, "tree", CheckOptions{RepairFrom: dir})
	if check(t, err); len(mended.Lost) > 0 || !slices.Equal(mended.Repaired, r.Lost) || m.puts-puts != len(gone) || mended.Checked != int(f.Files) {
		t.Errorf("after %d puts: %+v", m.puts-puts, mended)
	}
	expectRestores(t, f, want)
}

func TestRepairFromAChangedCopyPublishesNothingNew(t *testing.T) {
	a, m := newArchive()
	dir := tree(t)
	f, _ := add(t, a, dir, "tree")
	m.lose(contentAt(t, f, "large"))
	m.lose(contentAt(t, f, "deep/er/run"))
	write(t, dir+"/large", make([]byte, 3<<20))
	write(t, dir+"/deep/private", []byte("not for the public"))
	puts := m.puts
	r, err := a.Check(t.Context(), locator{memory: m}, "tree", CheckOptions{RepairFrom: dir})
	if check(t, err); !slices.Equal(r.Lost, []string{"tree/large"}) || len(r.Repaired) != 2 || m.puts-puts != 1 {
		t.Errorf("after %d puts: %+v", m.puts-puts, r)
	}
}

// A sampling locator counts the samples that it is asked for.
type sampling struct {
	locator
	samples atomic.Int64
}

func (l *sampling) Where(ctx context.Context, name string, o client.WhereOptions) (*client.Whereabouts, error) {
	if !o.NoSamples {
		l.samples.Add(1)
	}
	return l.locator.Where(ctx, name, o)
}

func TestAResumedCheckTakesNoSampleTwiceAndStillSeesNewLosses(t *testing.T) {
	a, m := newArchive()
	f, _ := add(t, a, tree(t), "tree")
	path, large := t.TempDir()+"/unfinished", contentAt(t, f, "large")
	for run, lost := range [][]string{{}, {"tree/large"}} {
		done, err := sampled.Open(path)
		check(t, err)
		l := &sampling{locator: locator{memory: m}}
		r, err := a.Check(t.Context(), l, "tree", CheckOptions{Sampled: done})
		check(t, err)
		if want := []int{r.Blocks, salts - 1}[run]; int(l.samples.Load()) != want || !slices.Equal(r.Lost, lost) {
			t.Errorf("run %d takes %d samples, not %d, and finds %+v", run, l.samples.Load(), want, r)
		}
		check(t, done.Close())
		kept, err := os.ReadFile(path)
		check(t, err)
		write(t, path, append(kept, "torn"...))
		m.lose(large)
	}
}

func TestTheSharesOfACheckHaveEveryFileOnceAndEachHasTheIndex(t *testing.T) {
	a, m := newArchive()
	dir := tree(t)
	for i := range 400 {
		write(t, fmt.Sprintf("%s/many/%03d", dir, i), noise(5000))
	}
	f, _ := add(t, a, dir, "tree")
	m.lose(contentAt(t, f, "large"))
	met, lost := make(map[string]int), 0
	for share := range byte(3) {
		o := CheckOptions{Share: func(lot proof.Hash) bool { return lot[0]%3 == share }, Met: func(i Item) { met[i.Name]++ }}
		r, err := a.Check(t.Context(), locator{memory: m}, "tree", o)
		check(t, err)
		lost += len(r.Lost)
	}
	if len(met) != int(f.Files) || slices.Max(slices.Collect(maps.Values(met))) != 1 || lost != 1 {
		t.Errorf("%d of %d files are met, and %d are lost", len(met), f.Files, lost)
	}
	m.lose(f.root.children[0].page)
	if r, err := a.Check(t.Context(), locator{memory: m}, "tree", CheckOptions{Share: func(proof.Hash) bool { return false }}); err != nil || len(r.Lost) == 0 || r.Checked > 0 {
		t.Errorf("an empty share gives %+v, %v", r, err)
	}
}
