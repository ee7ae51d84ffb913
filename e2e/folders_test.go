package e2e

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/internal/storage/floors"
	"lanternpost.org/lanternpost/internal/wire/record"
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
	slow.EvenIfShort(t)
	p := plan(14)
	p.SeatsPerPeer = 8
	p.Timing.Silence, p.Timing.Outage = never, never
	p.Timing.Lease, p.Timing.Handover, p.Timing.Release = never, 2*never, 2*never // or the cohort would go on without the three
	n := start(t, p)
	raised := &raisedFloors{Floors: floors.InMemory()}
	a, dir := archive.New(n.NewClient().Network().Client(n.Owner, raised).AllowCaveats(), 0), t.TempDir()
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
		t.Errorf("%d blocks have floors, and only the manifest and its label should", got)
	}
}

// Only the owner can prune, so every chunk is still there, and "any revision of such a block will do".
func TestAGranteesTombstonesOnChunksSpoilNoFolder(t *testing.T) {
	slow.Test(t)
	const files = 40
	n := start(t, plan(7))
	dir, out := t.TempDir(), t.TempDir()
	var hashes []proof.Hash
	for i := range files {
		data := bytes.Repeat(fmt.Append(nil, "sheet ", i), 20_000) // long enough to be a chunk of its own
		n.Must(os.WriteFile(filepath.Join(dir, fmt.Sprint(i)), data, 0o644))
		hashes = append(hashes, proof.ContentRoot(data))
	}
	owner := n.NewClient()
	folder, err := archive.New(owner, 0).Add(t.Context(), dir, "maps", archive.AddOptions{})
	n.Must(err)

	writer := proof.NewSecret()
	grant, err := owner.Network().Grant(t.Context(), n.Owner, writer.Key())
	n.Must(err)
	grantee := owner.Network().Client(writer, nil).In(n.Owner.Key()).WithGrant(grant)
	// With no title or note, the space follows the header, a date of six bytes, two zeros, and counts of one, four and one.
	space := archive.Space(folder.Block.Data[4+6+2+6:])
	for _, hash := range hashes {
		name := ".lanternpost/chunk/" + archive.ChunkID{Space: space, Hash: hash}.String()
		_, err := owner.Get(t.Context(), name, client.GetOptions{})
		n.Must(err)
		n.Eventually("the grantee deletes a chunk", func() bool {
			_, err := grantee.Delete(t.Context(), name, client.PutOptions{})
			return err == nil
		})
	}

	folder, err = archive.New(n.NewClient(), 0).Open(t.Context(), "maps", client.GetOptions{Revision: folder.Block.Revision})
	n.Must(err)
	if err := folder.Restore(t.Context(), out, archive.RestoreOptions{}); err != nil {
		restored, _ := os.ReadDir(out)
		t.Errorf("%d of %d files came back: %.250v", len(restored), files, err)
	}
}

// Three members of the cohort that lists folders die. It goes on without them and saves writes again, but
// has a gap that is not written off for a week with the public timings. A new folder should still be added.
func TestANewFolderIsAddedWhileTheListsCohortLooksForThreeMembers(t *testing.T) {
	slow.Test(t)
	const list = ".lanternpost/folders"
	p := plan(14)
	p.SeatsPerPeer, p.Timing.WriteOff = 8, never
	n := start(t, p)
	a, dir := archive.New(n.NewClient(), 0), t.TempDir()
	n.Must(os.WriteFile(filepath.Join(dir, "letter"), content("letter"), 0o644))
	_, err := a.Add(t.Context(), dir, "first", archive.AddOptions{})
	n.Must(err)

	dead, name := n.Members(list)[:3], ""
	for i := 0; name == ""; i++ { // a name whose own cohort can spare them
		candidate := fmt.Sprint("second-", i)
		if len(slices.DeleteFunc(n.Members(candidate), func(m *testbed.Node) bool { return slices.Contains(dead, m) })) >= 5 {
			name = candidate
		}
	}
	n.kill(dead...)
	n.awaitUnseated(list, dead...)
	n.awaitStatus("that every cohort has a term again", func(s *client.Status) bool { return s.InHandover == 0 && s.Silent == 3 })

	for range 3 {
		if _, err = a.Add(t.Context(), dir, name, archive.AddOptions{}); err == nil {
			return
		}
		t.Log(err)
	}
	folders, _, _ := a.Folders(t.Context())
	t.Errorf("three tries to add a folder failed, and %d of 2 folders are listed", len(folders))
}

func TestAPeekBringsASmallBlockWithItsProof(t *testing.T) {
	slow.EvenIfShort(t)
	n := start(t, plan(7))
	saved := n.save("atlas", "final")
	n.awaitCopies(saved.Proof)
	c := n.NewClient().AllowCaveats()
	peek := func(bytes int) *client.Block {
		b, err := c.Get(t.Context(), "atlas", client.GetOptions{NoBytes: true, PeekBytes: uint32(bytes)})
		n.Must(err)
		return b
	}
	n.Eventually("the bytes come", func() bool { return proof.ContentRoot(peek(saved.Size).Data) == saved.Proof.Proposal.Content })
	if b := peek(saved.Size - 1); b.Data != nil || b.Revision != saved.Revision {
		t.Errorf("a larger block comes as revision %v, with %d bytes", b.Revision, len(b.Data))
	}
}

func TestOfWritersWhoAddAtOnceOnlyOneSucceeds(t *testing.T) {
	slow.EvenIfShort(t)
	raceAdds(t, start(t, plan(7)), "maps", "maps", "maps")
}

func TestOfWritersWhoAddAtOnceInAGapOnlyOneWrites(t *testing.T) {
	slow.Test(t)
	p := plan(10)
	p.Timing.WriteOff = never
	n := start(t, p)
	base, err := archive.New(n.NewClient(), 0).Add(t.Context(), t.TempDir(), "maps", archive.AddOptions{})
	n.Must(err)
	n.awaitCopies(base.Block.Proof)
	dead := n.Members("maps")[:3]
	n.kill(dead...)
	n.awaitUnseated("maps", dead...)
	n.awaitStatus("that every cohort has a term again", func(s *client.Status) bool { return s.InHandover == 0 && s.Silent == 3 })

	raceAdds(t, n, "maps")
	history, err := n.NewClient().AllowCaveats().Log(t.Context(), "maps")
	n.Must(err)
	for _, b := range history {
		if b.Revision != base.Block.Revision && b.Proof.Proposal.Content != history[0].Proof.Proposal.Content || !b.ListGap {
			t.Errorf("revision %v is a loser's, or the gap is %v", b.Revision, b.ListGap)
		}
	}
}

// raceAdds has three writers add different trees from one revision of each name in turn, and wants one of them to win.
func raceAdds(t *testing.T, n *network, names ...string) {
	for round, name := range names {
		var reading, adding sync.WaitGroup
		outcomes := make([]error, 3)
		reading.Add(len(outcomes))
		for i := range outcomes {
			dir, a := t.TempDir(), archive.New(n.NewClient(), 0)
			n.Must(os.WriteFile(filepath.Join(dir, fmt.Sprint(round, "-", i)), []byte("text"), 0o644), os.WriteFile(filepath.Join(dir, "common"), nil, 0o644))
			meet := sync.OnceFunc(func() { reading.Done(); reading.Wait() })
			adding.Go(func() {
				_, outcomes[i] = a.Add(t.Context(), dir, name, archive.AddOptions{Added: func(archive.Entry) { meet() }})
			})
		}
		adding.Wait()
		winner := slices.Index(outcomes, nil)
		newest, err := archive.New(n.NewClient(), 0).Open(t.Context(), name, client.GetOptions{Strict: true})
		n.Must(err)
		if _, err := newest.Lookup(t.Context(), fmt.Sprint(round, "-", winner)); err != nil {
			t.Errorf("the adds gave %v, and the winner's file gives %v", outcomes, err)
		}
		for i, err := range outcomes {
			if i != winner && !errors.Is(err, client.ErrConflict) {
				t.Errorf("in round %d, writer %d has won, and writer %d got %v", round, winner, i, err)
			}
		}
	}
}

func TestAddingTheSameBytesAgainEndsALoss(t *testing.T) {
	slow.Test(t)
	n := start(t, plan(7))
	dir, text := t.TempDir(), make([]byte, 200_000)
	rand.Read(text)
	n.Must(os.WriteFile(filepath.Join(dir, "scan"), text, 0o644))
	a := archive.New(n.NewClient(), 0)
	folder, err := a.Add(t.Context(), dir, "papers", archive.AddOptions{})
	n.Must(err)
	name := ".lanternpost/chunk/" + archive.ChunkID{Space: archive.Space(folder.Block.Data[4+6+2+5:]), Hash: proof.ContentRoot(text)}.String()
	chunk, err := n.NewClient().Get(t.Context(), name, client.GetOptions{})
	n.Must(err)
	n.awaitCopies(chunk.Proof)
	n.each(n.Peers(), (*testbed.Node).Pause)
	n.each(n.Peers(), func(m *testbed.Node) error { return m.FlipBit(chunk.Data) })
	n.each(n.Peers(), (*testbed.Node).Resume)
	n.Eventually("the loss is reported", func() bool {
		n.NewClient().Get(n.within(time.Second), name, client.GetOptions{})
		return len(n.findings("loss")) > 0
	})

	_, err = a.Add(t.Context(), dir, "papers", archive.AddOptions{})
	n.Must(err)
	n.awaitCopies(chunk.Proof)
	n.awaitStatus("the verdict is ok", func(s *client.Status) bool { return s.State == client.OK })
}

func TestAnAddOverTheQuotaLeavesTheCollectionWritable(t *testing.T) {
	slow.Test(t)
	n := start(t, plan(12))
	owner, offer := proof.NewSecret(), record.Offer{For: record.ForCollections, Uses: 1, QuotaBytes: 5 << 20}
	network := n.observer.Network()
	n.Must(network.Register(n.within(time.Minute), owner, record.Invite(n.Genesis.Network, n.Owner, proof.NewSecret(), offer).String()))
	c := network.Client(owner, nil)
	dir, text := t.TempDir(), make([]byte, 3<<20)
	rand.Read(text)
	n.Must(os.WriteFile(filepath.Join(dir, "scan"), text, 0o644))
	a := archive.New(c, 0)
	_, err := a.Add(t.Context(), dir, "first", archive.AddOptions{})
	n.Must(err)
	_, err = a.Add(t.Context(), dir, "second", archive.AddOptions{})
	if over, ok := errors.AsType[*archive.QuotaError](err); !ok || over.Bytes < 3<<20 {
		t.Fatalf("a second copy gives %v", err)
	}
	_, err = c.Put(t.Context(), "letter", text[:1<<20], client.PutOptions{})
	n.Must(err)
}

// Every copy of a chunk rots, and the owner adds the folder again from the original files, as the operator's guide says.
func TestWhereFindsAChunkThatWasMendedByAddingItAgain(t *testing.T) {
	slow.Test(t)
	n := start(t, plan(7))
	dir, text := t.TempDir(), bytes.Repeat([]byte("The trustees met, and resolved to meet again. "), 4000)
	n.Must(os.WriteFile(filepath.Join(dir, "minutes"), text, 0o644))
	owner := n.NewClient()
	a := archive.New(owner, 0)
	folder, err := a.Add(t.Context(), dir, "papers", archive.AddOptions{})
	n.Must(err)
	// With no title or note, the space follows the header, a date of six bytes, two zeros, and counts of one, three and one.
	name := ".lanternpost/chunk/" + archive.ChunkID{Space: archive.Space(folder.Block.Data[4+6+2+5:]), Hash: proof.ContentRoot(text)}.String()
	chunk, err := owner.Get(t.Context(), name, client.GetOptions{})
	n.Must(err)
	n.awaitCopies(chunk.Proof)
	members := n.Members(name)
	n.each(members, (*testbed.Node).Pause)
	n.each(members, func(m *testbed.Node) error { return m.FlipBit(chunk.Data) })
	n.each(members, (*testbed.Node).Resume)
	if _, err := n.NewClient().Get(t.Context(), name, client.GetOptions{}); err == nil {
		t.Fatal("the chunk is still served")
	}

	n.Eventually("the folder is added again", func() bool {
		folder, err = a.Add(t.Context(), dir, "papers", archive.AddOptions{Resend: true})
		return err == nil
	})
	n.Must(folder.Restore(t.Context(), t.TempDir(), archive.RestoreOptions{}))
	n.awaitWhere(name, "seven holders of the new copy", func(w *client.Whereabouts) bool { return len(w.Holders) == 7 })

	locator := owner.Locator()
	manifest, err := locator.Where(t.Context(), "papers", client.WhereOptions{})
	n.Must(err)
	held, err := a.Where(t.Context(), locator, "papers", manifest)
	n.Must(err)
	if len(held.Lost) > 0 {
		t.Errorf("it restores, and seven members hold it, but where calls %q lost: each member %s", held.Lost, held.Weakest.Missing[0].Reason)
	}
}
