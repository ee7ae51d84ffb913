package e2e

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/internal/storage/floors"
	"lanternpost.org/lanternpost/proof"
)

// raisedFloors notes which blocks are given a floor.
type raisedFloors struct {
	client.Floors
	blocks sync.Map
}

func (f *raisedFloors) Raise(block proof.BlockID, revision proof.Revision) error {
	f.blocks.Store(block, true)
	return f.Floors.Raise(block, revision)
}

func TestAFolderIsSavedAroundAStalledCohortAndLeavesOneFloor(t *testing.T) {
	p := plan(14)
	p.SeatsPerPeer = 8
	p.Timing.Silence, p.Timing.Outage = never, never
	p.Timing.Lease, p.Timing.Handover, p.Timing.Release = never, 2*never, 2*never // or the cohort would go on without the three
	n := start(t, p)
	raised := &raisedFloors{Floors: floors.InMemory()}
	a, dir := archive.New(n.NewClient().Network().Client(n.Owner, raised), 0), t.TempDir()
	folder, err := a.Add(t.Context(), dir, "maps", archive.AddOptions{})
	n.Must(err)

	// With no title or note, the folder's space follows the header, a date of six bytes, and five zeros.
	space := archive.Space(folder.Block.Data[4+6+5:])
	files := make(map[string][]byte)
	var stalled []*testbed.Node
	for i := 0; stalled == nil; i++ {
		if i == 200 {
			t.Fatal("every cohort shares five members with the manifest's")
		}
		data := bytes.Repeat(fmt.Append(nil, "sheet ", i), 20_000) // long enough to be a chunk of its own
		files[fmt.Sprint(i)] = data
		n.Must(os.WriteFile(filepath.Join(dir, fmt.Sprint(i)), data, 0o644))
		name := ".lanternpost/chunk/" + archive.ChunkID{Space: space, Hash: proof.ContentRoot(data)}.String()
		members := n.Members(name)
		apart := slices.DeleteFunc(slices.Clone(members), func(m *testbed.Node) bool { return slices.Contains(n.Members("maps"), m) })
		if i >= 8 && len(apart) >= 3 {
			stalled = apart[:3]
		}
	}
	n.each(stalled, (*testbed.Node).Pause)
	defer n.each(stalled, (*testbed.Node).Resume)

	var progress archive.Progress
	folder, err = a.Add(t.Context(), dir, "maps", archive.AddOptions{Progress: &progress})
	if n.Must(err); progress.Diverted.Load() == 0 {
		t.Error("no chunk met the stalled cohort")
	}
	out := t.TempDir()
	n.Must(folder.Restore(t.Context(), out, archive.RestoreOptions{}))
	for name, want := range files {
		if got, err := os.ReadFile(filepath.Join(out, name)); !bytes.Equal(got, want) {
			t.Errorf("file %s came back wrong: %v", name, err)
		}
	}
	if got := len(maps.Collect(raised.blocks.Range)); got != 2 {
		t.Errorf("%d blocks have floors, and only the manifest and the list of folders should", got)
	}
}
