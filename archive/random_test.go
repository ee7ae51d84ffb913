package archive

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/slow"
)

// stir makes random changes below dir. Its few names collide, so that a path is often of another kind than before.
func stir(t *testing.T, r *rand.Rand, dir, outside string, changes int) {
	names := []string{"a", "a.b", "a b", "b", "\xff", ".lanternpost-000000000000000000000000"}
	for range changes {
		path := dir
		for {
			path = filepath.Join(path, names[r.IntN(len(names))])
			if info, err := os.Lstat(path); err != nil || !info.IsDir() || r.IntN(8) == 0 {
				break
			}
		}
		check(t, os.RemoveAll(path))
		switch r.IntN(8) {
		case 0:
		case 1:
			check(t, os.Symlink([]string{outside, outside + "/precious", "..", "a", "b/a"}[r.IntN(5)], path))
		case 2, 3, 4:
			check(t, os.Mkdir(path, 0o700|os.FileMode(r.IntN(0o100))))
		default:
			data := noise([]int{0, 1, 3000, smallFileBytes, smallFileBytes + 1}[r.IntN(5)] + r.IntN(2))
			check(t, os.WriteFile(path, data, 0o600|os.FileMode(r.IntN(0o200))))
			check(t, os.Chtimes(path, time.Time{}, time.Unix(r.Int64N(1<<31), r.Int64N(1e9))))
		}
	}
}

// fickle is a collection whose calls fail at random, in each of the ways that a network's can.
type fickle struct {
	*memory
	chance sync.Mutex
	r      *rand.Rand
}

func (c *fickle) roll(n int) int {
	c.chance.Lock()
	defer c.chance.Unlock()
	return c.r.IntN(n)
}

func (c *fickle) Get(ctx context.Context, name string, o client.GetOptions) (*client.Block, error) {
	switch c.roll(40) {
	case 0:
		return nil, errors.New("interrupted")
	case 1, 2, 3, 4, 5, 6, 7, 8:
		return nil, client.ErrRefused
	}
	return c.memory.Get(ctx, name, o)
}

func (c *fickle) Put(ctx context.Context, name string, data []byte, o client.PutOptions) (*client.Block, error) {
	outcome := c.roll(8)
	if outcome == 0 {
		return nil, client.ErrRefused
	}
	b, err := c.memory.Put(ctx, name, data, o)
	if err != nil || outcome > 3 {
		return b, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	i := slices.IndexFunc(c.revisions[name], func(o client.Block) bool { return o.Revision == b.Revision })
	c.revisions[name][i].Kept = outcome == 1
	return nil, client.ErrUnknown
}

// loseFrail takes away every revision that too few members hold.
func (m *memory) loseFrail() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for name, history := range m.revisions {
		m.revisions[name] = slices.DeleteFunc(history, func(b client.Block) bool { return !b.Kept })
	}
}

// Whatever fails on the way, an add that succeeds is listed and comes back whole, also over other files. A restore touches nothing outside its target.
func TestRandomTreesComeBackThroughRandomFailures(t *testing.T) {
	slow.EvenIfShort(t)
	defer func(real func(*os.File) error) { syncFile = real }(syncFile)
	syncFile = func(*os.File) error { return nil }
	for seed := range uint64(10) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 1))
			calm, m := newArchive()
			network := &fickle{memory: m, r: rand.New(rand.NewPCG(seed, 2))}
			stormy := &Archive{blocks: network, chunks: network, timeout: time.Microsecond}
			dir, out, outside := t.TempDir(), t.TempDir(), t.TempDir()
			write(t, outside+"/precious", []byte("precious"))
			precious := snapshot(t, outside)
			for round := range 3 {
				stir(t, r, dir, outside, 30)
				stir(t, r, out, outside, 10)
				name, want := fmt.Sprint("tree ", round/2), snapshot(t, dir)
				for {
					if f, err := stormy.Add(t.Context(), dir, name, AddOptions{withDrafts: true, Replace: true}); err == nil && f.Unlisted == nil {
						break
					} else if errors.Is(err, client.ErrBadInput) {
						t.Fatal(err)
					}
				}
				m.loseFrail()
				if names, _ := listed(t, calm); !slices.Contains(names, name) {
					t.Fatalf("%q is not among %q", name, names)
				}
				f, err := calm.Open(t.Context(), name, client.GetOptions{})
				check(t, err)
				expectRestores(t, f, want)

				f.archive = stormy
				for range 3 {
					before := snapshot(t, out)
					err := f.Restore(t.Context(), out, RestoreOptions{})
					expectWholeOrUntouched(t, out, want, before, err)
				}
				if !maps.Equal(snapshot(t, outside), precious) {
					t.Fatal("a restore has gone outside its target")
				}
			}
		})
	}
}

// expectWholeOrUntouched wants all that was stored after a restore that has succeeded. After any, each file is as it was or as it was stored.
func expectWholeOrUntouched(t *testing.T, out string, want, before map[string]string, err error) {
	t.Helper()
	after := snapshot(t, out)
	isMarker := func(path, _ string) bool { return markerPattern.MatchString(path[1:]) }
	maps.DeleteFunc(before, isMarker)
	maps.DeleteFunc(after, isMarker)
	for path := range want {
		if _, there := after[path]; !there && len(markersIn(out)) == 0 {
			t.Errorf("%q is missing, and there is no marker", path)
		}
		if err == nil && after[path] != want[path] {
			t.Errorf("%q is %q, want %q", path, after[path], want[path])
		}
	}
	for path, now := range after {
		if info, _ := os.Lstat(out + path); !info.IsDir() && now != want[path] && now != before[path] {
			t.Errorf("%q is %q, which is neither %q nor %q", path, now, before[path], want[path])
		}
	}
	for path := range before {
		if _, there := after[path]; !there && !draftPattern.MatchString(filepath.Base(path)) {
			t.Errorf("%q is gone", path)
		}
	}
}
