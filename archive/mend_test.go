package archive

import (
	"bytes"
	"context"
	"slices"
	"testing"

	"golang.org/x/sync/semaphore"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/storage/sampled"
	"lanternpost.org/lanternpost/proof"
)

// A rotting locator has copies that their holders vouch for until a sample is taken.
type rotting struct {
	locator
	rotten map[proof.Hash]bool
}

func (l rotting) Where(ctx context.Context, name string, o client.WhereOptions) (*client.Whereabouts, error) {
	w, err := l.locator.Where(ctx, name, o)
	if b, err := l.Get(ctx, name, client.GetOptions{Revision: o.Revision}); err == nil {
		w.Revision, w.Proof = b.Revision, b.Proof
	}
	if l.rotten[w.Content] && !o.NoSamples {
		w.Holders, w.Missing, w.Data = nil, make([]client.Missing, 7), nil
	}
	return w, err
}

func (l rotting) Resupply(_ context.Context, lost *proof.Proof, data []byte) error {
	delete(l.rotten, proof.ContentRoot(data))
	return lost.Proposal.CheckContent(data)
}

func TestAResumedCheckSamplesARevisionThatHasComeSince(t *testing.T) {
	a, m := newArchive()
	done, err := sampled.Open(t.TempDir() + "/unfinished")
	check(t, err)
	defer done.Close()
	l := rotting{locator{memory: m}, map[proof.Hash]bool{proof.ContentRoot([]byte("second")): true}}
	for lost, text := range []string{"first", "second"} {
		_, err := m.Put(t.Context(), "ledger", []byte(text), client.PutOptions{})
		check(t, err)
		r, err := a.Check(t.Context(), l, "ledger", CheckOptions{Sampled: done})
		if check(t, err); len(r.Lost) != lost {
			t.Errorf("the %s check finds %+v", text, r)
		}
	}
}

func TestRepairMendsAnOlderRevisionAndWritesNoNewOne(t *testing.T) {
	a, m := newArchive()
	old, err := m.Put(t.Context(), "deed", []byte("old"), client.PutOptions{})
	check(t, err)
	_, err = m.Put(t.Context(), "deed", []byte("new"), client.PutOptions{})
	check(t, err)
	copied := t.TempDir() + "/deed"
	write(t, copied, old.Data)
	r, err := a.Check(t.Context(), rotting{locator{memory: m}, map[proof.Hash]bool{contentOf(old): true}}, "deed", CheckOptions{Revision: old.Revision, RepairFrom: copied})
	if check(t, err); !slices.Equal(r.Repaired, []string{"deed"}) || len(m.revisions["deed"]) != 2 {
		t.Errorf("it reports %+v", r)
	}
}

func TestRepairMendsAnObjectHoweverItWasCut(t *testing.T) {
	data, copied := noise(6<<20), t.TempDir()+"/film"
	write(t, copied, data)
	for _, partBytes := range []int{len(data), 5 << 19} {
		a, m := newArchive()
		a.contents = semaphore.NewWeighted(windowBytes)
		var parts []Content
		for part := range slices.Chunk(data, partBytes) {
			c, err := a.UploadContent(t.Context(), "film", bytes.NewReader(part), false)
			check(t, err)
			parts = append(parts, c)
		}
		whole, err := a.JoinContents(t.Context(), "film", parts)
		check(t, err)
		_, err = m.Put(t.Context(), "film", (&Object{Content: whole}).Encode(), client.PutOptions{})
		check(t, err)
		leaf, _, err := (&lists{source: (&Folder{archive: a}).source(t.Context())}).leaf(*whole.chunks, 3<<20)
		check(t, err)
		for _, gone := range []blob{leaf, *parts[0].chunks} {
			m.lose(gone)
			r, err := a.Check(t.Context(), locator{memory: m}, "film", CheckOptions{RepairFrom: copied})
			if check(t, err); !slices.Equal(r.Repaired, []string{"film"}) {
				t.Errorf("with parts of %d bytes, and a loss at depth %d: %+v", partBytes, gone.depth, r)
			}
		}
	}
}

func TestRepairMendsFromACopyWhoseBytesHaveShifted(t *testing.T) {
	data := noise(6 << 20)
	for what, copied := range map[string][]byte{"inserted": slices.Concat(make([]byte, 4<<20), data), "removed": data[20:]} {
		a, m := newArchive()
		dir := t.TempDir()
		write(t, dir+"/table", data)
		f, _ := add(t, a, dir, "tree")
		leaf, _, err := (&lists{source: f.source(t.Context())}).leaf(contentAt(t, f, "table"), 3<<20)
		check(t, err)
		m.lose(leaf)
		write(t, dir+"/table", copied)
		r, err := a.Check(t.Context(), locator{memory: m}, "tree", CheckOptions{RepairFrom: dir})
		if check(t, err); !slices.Equal(r.Repaired, []string{"tree/table"}) {
			t.Errorf("with bytes %s: %+v", what, r)
		}
	}
}
