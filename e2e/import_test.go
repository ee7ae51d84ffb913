package e2e

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/export"
	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/labtest"
	"lanternpost.org/lanternpost/proof"
)

// An emigrant has one key in two networks. The old one erases nothing during a test, and the new one does so after a second.
type emigrant struct {
	curator // in the new network
	old     curator
	journal map[string][]client.Copy
}

func TestAnImportSucceedsOnlyIfTheOldPeersCanGo(t *testing.T) {
	slow.Test(t)
	plan := localnet.DefaultPlan(4, 1)
	plan.Timing.Stamp = proof.Duration(time.Second)
	old, next := labtest.Start(t, plan), labtest.Start(t, plan)
	for name, tell := range map[string]func(emigrant){
		"gc between two runs":         emigrant.isStoppedAndSwept,
		"a second restore":            emigrant.restoresWhatWasErased,
		"a run after a prune":         emigrant.prunesAndRunsAgain,
		"a replaced folder":           emigrant.replacesItsOwnWork,
		"a revision without a chunk":  func(e emigrant) { e.lacksAChunk(false) },
		"a prune without a chunk":     func(e emigrant) { e.lacksAChunk(true) },
		"a copy of a manifest":        emigrant.hasRenamedAFolder,
		"a listing that passes chunk": emigrant.exportsBesideAWriter,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			key := proof.NewSecret()
			settle := func(n *labtest.Network, retention time.Duration) curator {
				k := curator{T: t, net: n, key: key}
				k.Client = k.register(key, client.RegisterOptions{Retention: &retention})
				k.folders = archive.New(k.Client, 0)
				return k
			}
			tell(emigrant{settle(next, time.Second), settle(old, time.Hour), make(map[string][]client.Copy)})
		})
	}
}

func nameOf(r *client.Remnant) string { return r.Proof().Proposal.Name }

func isChunk(r *client.Remnant) bool {
	_, ok := archive.ChunkOf(nameOf(r))
	return ok
}

func (e emigrant) salvage() (s *client.Salvage) {
	e.old.net.Eventually("the old network lists the collection for sure", func() bool {
		var err error
		s, err = e.old.Network().Salvage(e.Context(), e.Collection())
		return err == nil && len(s.Unsure) == 0
	})
	return s
}

// run imports the collection, as if nobody served the bytes of the revisions that are withheld.
func (e emigrant) run(o archive.ImportOptions, withheld func(*client.Remnant) bool) (total client.Imported, failure error) {
	stock := archive.NewStock(e.salvage().Blocks, func(ctx context.Context, r *client.Remnant) ([]byte, error) {
		if withheld != nil && withheld(r) {
			return nil, fmt.Errorf("%w: withheld", client.ErrRefused)
		}
		return e.old.Network().Content(ctx, r)
	})
	for _, history := range stock.Blocks {
		name := nameOf(history[0])
		o.Journal = e.journal[name]
		imported, err := e.folders.Import(e.Context(), stock, history, o)
		e.journal[name], failure = append(e.journal[name], imported.Copies...), errors.Join(failure, err)
		total.Written, total.Unhidden = total.Written+imported.Written, total.Unhidden || imported.Unhidden
	}
	return total, failure
}

var (
	plainly   = archive.ImportOptions{}
	replacing = archive.ImportOptions{MoveOptions: client.MoveOptions{Replace: true}}
)

// aChunk picks the newest full chunk of the old network that was written by now.
func (e emigrant) aChunk() func(*client.Remnant) bool {
	full := slices.DeleteFunc(slices.Concat(e.salvage().Blocks...), func(r *client.Remnant) bool { return !isChunk(r) || r.Proof().Proposal.Size < 100<<10 })
	newest := slices.MaxFunc(full, func(a, b *client.Remnant) int { return a.Revision().Compare(b.Revision()) }).Ref()
	return func(r *client.Remnant) bool { return r.Ref() == newest }
}

// The first run leaves the label and some chunks, which gc takes for an abandoned add. It fences the name, and erases them.
func (e emigrant) isStoppedAndSwept() {
	dir := e.tree("a", "b", "c", "d", "e", "f")
	e.old.add(dir, "maps")
	late := e.aChunk()
	e.fails(client.ErrIncomplete)(e.run(plainly, func(r *client.Remnant) bool {
		if late(r) {
			time.Sleep(2 * time.Second) // so that the others are sent
		}
		return late(r)
	}))
	if e.sweep() == 0 {
		e.Fatal("gc has erased no chunk")
	}
	e.does(e.run(plainly, nil))
	e.sweep()
	e.has("maps", proof.Revision{}, dir)
}

func (e emigrant) restoresWhatWasErased() {
	dir := e.tree("a", "b")
	e.old.add(dir, "maps")
	e.does(e.run(plainly, nil))
	e.does(e.Delete(e.Context(), "maps", client.PutOptions{}))
	e.sweep()
	e.fails(client.ErrErased)(e.run(plainly, nil))
	e.fails(client.ErrErased)(e.run(replacing, nil))
	e.fails(client.ErrAbsent)(e.Get(e.Context(), "maps", client.GetOptions{}))
	e.does(e.run(archive.ImportOptions{MoveOptions: client.MoveOptions{RestoreErased: true}}, nil))
	e.sweep()
	e.has("maps", proof.Revision{}, dir)
}

// While the prune only hides the first revision, the network still has all that was moved. Its chunks keep their orders.
func (e emigrant) prunesAndRunsAgain() {
	ctx, dir := e.Context(), e.tree("b")
	e.old.add(e.tree("b"), "maps")
	e.old.add(dir, "maps")
	e.does(e.run(plainly, nil))
	newest, err := e.Get(ctx, "maps", client.GetOptions{})
	e.does(nil, err)
	e.does(e.Prune(ctx, "maps", newest.Revision))
	e.does(e.folders.Tend(ctx, "maps"))
	chunks := func() (live []client.Entry) {
		list, err := e.List(ctx, client.ListOptions{Prefix: ".lanternpost/chunk/"})
		e.does(nil, err)
		return list.Entries
	}
	before := chunks()
	if again, err := e.run(plainly, nil); err != nil || again.Written > 0 || len(chunks()) != len(before) {
		e.Errorf("after the prune a run gives %+v, %v, and %d chunks have become %d", again, err, len(before), len(chunks()))
	}
	e.sweep()
	if again, err := e.run(plainly, nil); !errors.Is(err, client.ErrErased) || again.Written > 0 {
		e.Errorf("after the erasure a run gives %+v, %v", again, err)
	}
	e.has("maps", proof.Revision{}, dir)
}

// In the old network one name was pruned, and another deleted. Neither order is about what the new network has under those names.
func (e emigrant) replacesItsOwnWork() {
	ctx, dir, work := e.Context(), e.tree("a"), e.tree("thesis")
	for _, name := range []string{"maps", "untouched"} {
		e.old.add(e.tree("a"), name)
		e.does(e.old.Prune(ctx, name, e.old.add(dir, name)))
	}
	e.old.add(dir, "notes")
	e.does(e.old.Delete(ctx, "notes", client.PutOptions{}))
	own := map[string]proof.Revision{"maps": e.add(work, "maps"), "notes": e.add(work, "notes")}
	e.fails(client.ErrConflict)(e.run(plainly, nil))
	if total, err := e.run(replacing, nil); err != nil || !total.Unhidden {
		e.Errorf("the run gives %+v, %v", total, err)
	}
	if e.sweep() == 0 {
		e.Error("the prune of the folder that only the import has written was not given again")
	}
	for name, revision := range own {
		e.has(name, revision, work)
	}
	e.has("maps", proof.Revision{}, dir)
	e.fails(client.ErrAbsent)(e.Get(ctx, "notes", client.GetOptions{}))
}

// The newest revision would hide the last whole one, which is shown unless it has been pruned. Once the newest has been published all the same, a later run completes it.
func (e emigrant) lacksAChunk(pruned bool) {
	whole, torn := e.tree("a"), e.tree("a", "c")
	e.old.add(whole, "maps")
	newest, waiting := e.old.add(torn, "maps"), 1
	if pruned {
		e.does(e.old.Prune(e.Context(), "maps", newest))
		waiting = 3
	}
	lost := e.aChunk()
	e.fails(client.ErrIncomplete)(e.run(plainly, lost))
	if e.sweep(); pruned {
		e.fails(client.ErrAbsent)(e.Get(e.Context(), "maps", client.GetOptions{}))
	} else {
		e.has("maps", proof.Revision{}, whole)
	}

	if total, err := e.run(archive.ImportOptions{MoveOptions: client.MoveOptions{PublishIncomplete: true}}, lost); total.Written != waiting || !errors.Is(err, client.ErrIncomplete) {
		e.Errorf("to publish it gives %+v, %v", total, err)
	}
	e.fails(client.ErrIncomplete)(e.run(plainly, lost))
	if total, err := e.run(plainly, nil); total.Written != 0 || err != nil {
		e.Errorf("with the chunk a run gives %+v, %v", total, err)
	}
	e.has("maps", proof.Revision{}, torn)
}

// Only the copy is left to name the chunks, which lie in the space of the first name.
func (e emigrant) hasRenamedAFolder() {
	ctx, dir := e.Context(), e.tree("a", "b")
	e.old.add(dir, "maps")
	manifest, err := e.old.Get(ctx, "maps", client.GetOptions{})
	e.does(nil, err)
	e.does(e.old.folders.Commit(ctx, archive.Commit{Name: "atlas", Data: manifest.Data}))
	e.does(e.old.Delete(ctx, "maps", client.PutOptions{}))
	e.does(e.run(plainly, nil))
	e.sweep()
	e.has("atlas", proof.Revision{}, dir)
}

// The listing has the manifest, and had passed one of its chunks before that was written.
func (e emigrant) exportsBesideAWriter() {
	ctx := e.Context()
	e.old.add(e.tree("a", "b"), "maps")
	torn, passed := e.salvage(), e.aChunk()
	torn.Blocks = slices.DeleteFunc(torn.Blocks, func(history []*client.Remnant) bool { return passed(history[0]) })
	x, err := export.Write(ctx, e.TempDir(), e.key, e.old.net.Genesis, e.Collection(), torn)
	e.does(nil, err)
	lacksAfter := func(revisions []*client.Remnant) []error {
		for _, r := range revisions {
			e.does(nil, x.Keep(ctx, r, e.old.Network().Content))
		}
		lacks, err := x.Incomplete(ctx)
		e.does(nil, err)
		return lacks
	}
	if lacks := lacksAfter(slices.Concat(x.Blocks...)); len(lacks) != 1 {
		e.Errorf("the torn export lacks %v", lacks)
	}
	e.old.add(e.tree("c"), "later")
	more, err := x.AddChunks(ctx, e.salvage())
	e.does(nil, err)
	if lacks := lacksAfter(more); len(lacks) != 0 {
		e.Errorf("after a second listing the export lacks %v", lacks)
	}
}
