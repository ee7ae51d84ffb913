package archive

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/wire/shelf"
	"lanternpost.org/lanternpost/proof"
)

// mixedTree has packs, pages, and a file with a list of chunks.
func mixedTree(t *testing.T) string {
	dir := t.TempDir()
	write(t, dir+"/film", noise(3<<20))
	for i := range 400 {
		write(t, fmt.Sprintf("%s/leaves/%03d", dir, i), fmt.Append(nil, "leaf ", i))
	}
	return dir
}

func (m *memory) chunkNames() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.revisions)), func(name string) bool { return !strings.HasPrefix(name, chunkPrefix) })
}

// supply is a Supply that gives the bytes of a chunk's block.
func (m *memory) supply(ctx context.Context, id ChunkID) ([]byte, error) {
	b, err := m.Get(ctx, id.names()[0], client.GetOptions{})
	if err != nil {
		return nil, err
	}
	return b.Data, nil
}

func TestAWalkVisitsEveryChunkThatAnAddHasWritten(t *testing.T) {
	a, m := newArchive()
	f, _ := add(t, a, mixedTree(t), "tree")
	var mu sync.Mutex
	var visited []string
	check(t, WalkChunks(t.Context(), f.Block.Data, func(id ChunkID) ([]byte, error) { return m.supply(t.Context(), id) }, func(id ChunkID) error {
		mu.Lock()
		defer mu.Unlock()
		visited = append(visited, id.Names()[0])
		return nil
	}))
	if want := m.chunkNames(); !slices.Equal(sortedSet(visited), want) {
		t.Errorf("it visited %d chunks of %d", len(sortedSet(visited)), len(want))
	}
}

func TestNothingIsCommittedWhileAnyChunkIsGoneOrUnknown(t *testing.T) {
	a, m := newArchive()
	a.timeout /= 100
	f, _ := add(t, a, mixedTree(t), "tree")
	c := Commit{Name: "tree", Data: f.Block.Data, Base: f.Block.Revision}
	for _, name := range m.chunkNames() {
		history := m.revisions[name]
		delete(m.revisions, name)
		a.chunks = m
		if _, err := a.Commit(t.Context(), c); !errors.Is(err, ErrChunkGone) {
			t.Errorf("without %s it gives %v", name, err)
		}
		a.chunks = troubled{collection: m, get: func(asked string) error { return map[string]error{name: client.ErrRefused}[asked] }}
		if _, err := a.Commit(t.Context(), c); !errors.Is(err, client.ErrRefused) || errors.Is(err, ErrChunkGone) {
			t.Errorf("with no answer for %s it gives %v", name, err)
		}
		m.mu.Lock()
		m.revisions[name] = history
		m.mu.Unlock()
	}
	if a.chunks = m; len(m.revisions["tree"]) != 1 {
		t.Error("something was written")
	}
	_, err := a.Commit(t.Context(), c)
	check(t, err)
	if _, err := a.Commit(t.Context(), c); !errors.Is(err, client.ErrConflict) {
		t.Errorf("a commit on an old base gives %v", err)
	}
}

func TestACommitPutsBackAChunkThatAnOrderHides(t *testing.T) {
	a, m := newArchive()
	f, _ := add(t, a, treeOf(t, "page"), "tree")
	name := m.chunkNames()[0]
	_, err := m.Put(t.Context(), name, nil, client.PutOptions{})
	check(t, err)
	m.revisions[name][0].Deleted = true
	_, err = a.Commit(t.Context(), Commit{Name: "tree", Data: f.Block.Data, Base: f.Block.Revision})
	if check(t, err); string(m.revisions[name][0].Data) != "page" {
		t.Error("the order is still the chunk's newest revision")
	}
}

func TestACommitUploadsWhatItIsSuppliedWithAndAsksOnceForAHistory(t *testing.T) {
	old, from := newArchive()
	dir := mixedTree(t)
	f, _ := add(t, old, dir, "tree")
	a, m := newArchive()
	c := Commit{Name: "tree", Data: f.Block.Data, Memo: new(Memo), Supply: func(context.Context, ChunkID) ([]byte, error) { return []byte("junk"), nil }}
	if _, err := a.Commit(t.Context(), c); !errors.Is(err, ErrFormat) || len(m.revisions) > 0 {
		t.Errorf("wrong bytes give %v, and %d blocks", err, len(m.revisions))
	}
	c.Supply = from.supply
	first, err := a.Commit(t.Context(), c)
	check(t, err)
	moved, err := a.Open(t.Context(), "tree", client.GetOptions{})
	check(t, err)
	expectRestores(t, moved, snapshot(t, dir))

	var reads atomic.Int32
	a.chunks = troubled{collection: m, get: func(string) error { reads.Add(1); return nil }}
	c.Base = first.Revision
	if _, err := a.Commit(t.Context(), c); err != nil || reads.Load() > 0 {
		t.Errorf("the next revision takes %d reads: %v", reads.Load(), err)
	}
	fence, _ := m.save("tree", string(c.Data), 1)
	c.Base = fence.Revision
	if _, err := a.Commit(t.Context(), c); err != nil || reads.Load() == 0 {
		t.Errorf("after a fence it takes %d reads: %v", reads.Load(), err)
	}
}

func TestAWriteThatNoConditionGuardsIsConfirmedAfterwards(t *testing.T) {
	for want, c := range map[error]Commit{ErrChunkGone: {Name: "part", Provisional: true}, client.ErrUnknown: {Name: "tree", Gap: true, Uploaded: true}} {
		a, m := newArchive()
		f, _ := add(t, a, treeOf(t, "page"), "tree")
		c.Data, c.Base = f.Block.Data, f.Block.Revision
		c.Write = func(ctx context.Context, o client.PutOptions) (*client.Block, error) {
			delete(m.revisions, m.chunkNames()[0])
			return m.Put(ctx, c.Name, c.Data, o)
		}
		if _, err := a.Commit(t.Context(), c); !errors.Is(err, want) {
			t.Errorf("%s gives %v, want %v", c.Name, err, want)
		}
	}
}

func TestANameThatUsesAnothersChunksIsEnrolledOnceAndFirst(t *testing.T) {
	a, m := newArchive()
	a.timeout /= 100
	f, _ := add(t, a, treeOf(t, "page"), "tree")
	a.chunks = troubled{collection: m, put: func(string, func() error) error { return client.ErrUnknown }}
	if _, err := a.Commit(t.Context(), Commit{Name: "copy", Data: f.Block.Data}); !errors.Is(err, client.ErrRefused) || len(m.revisions["copy"]) > 0 {
		t.Errorf("with no place in the roster it gives %v", err)
	}
	a.chunks = m
	_, err := a.Commit(t.Context(), Commit{Name: "copy", Data: f.Block.Data})
	check(t, err)
	for _, name := range []string{"tree", "copy", "put", "put"} {
		check(t, errors.Join(a.enrolIfForeign(t.Context(), name, f.Block.Data), a.enrolIfForeign(t.Context(), "plain", []byte("text"))))
	}
	l, roster := a.layout(t.Context()), f.space.roster()
	if names, err := l.Enrolled(f.space.prefix()); err != nil || !slices.Equal(names, []string{"copy", "put"}) || len(m.revisions[roster]) != 2 {
		t.Errorf("%d revisions enrol %q: %v", len(m.revisions[roster]), names, err)
	}
	m.revisions[roster][0].Fresh = false
	if _, err := l.Enrolled(f.space.prefix()); err == nil {
		t.Error("an unconfirmed roster passes for whole")
	}
}

func TestAnAddUnderAFreeNameFollowsOnlyASweep(t *testing.T) {
	fence := proof.Change{Deleted: true, Conditional: true, HideBelow: proof.Revision{Seq: 1}}
	for what, c := range map[string]struct {
		parent proof.Revision
		want   error
	}{"a fence": {}, "the erasure of a rival": {proof.Revision{Term: 1, Seq: 1}, client.ErrConflict}} {
		a, m := newArchive()
		swept := withTombstones{m}
		a.blocks, a.chunks = swept, swept
		erase := sync.OnceFunc(func() {
			m.mu.Lock()
			defer m.mu.Unlock()
			delete(m.revisions, m.chunkNames()[0])
		})
		a.blocks = troubled{collection: swept, put: func(name string, save func() error) error {
			if name == "tree" && len(m.revisions[name]) == 0 {
				swept.delete(t)
				fence.Parent = c.parent
				m.revisions[name][0].Proof.Proposal.Change = fence
				erase()
			}
			return save()
		}}
		dir := treeOf(t, "page")
		f, err := a.Add(t.Context(), dir, "tree", AddOptions{})
		if !errors.Is(err, c.want) {
			t.Errorf("after %s it gives %v", what, err)
		} else if err == nil {
			expectRestores(t, f, snapshot(t, dir))
		}
	}
}

func TestANameIsNotTakenForAnotherBlockAfterAFailedRead(t *testing.T) {
	a, m := newArchive()
	a.timeout /= 100
	const name = "s3/bucket/key"
	object := shelf.Name(m.Collection(), shelf.ObjectStem("bucket", "key"))
	m.save(object, "an object", 1)
	for _, unheard := range []string{"", name, object} {
		a.chunks = troubled{collection: m, get: func(asked string) error { return map[string]error{unheard: client.ErrRefused}[asked] }}
		got, err := a.BlockName(t.Context(), name)
		if refused := unheard != ""; (got == object) == refused || errors.Is(err, client.ErrRefused) != refused {
			t.Errorf("with no answer for %q it gives %q, %v", unheard, got, err)
		}
	}
}
