package archive

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/protocol/client/reclaim"
	"lanternpost.org/lanternpost/internal/protocol/common/retention"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/shelf"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// A bucket is a collection in memory that two keys write to.
type bucket struct {
	forgetful
	*testing.T
	archive *Archive
	keys    []proof.Secret // the first is the owner's
}

func newBucket(t *testing.T) *bucket {
	a, m := newArchive()
	a.chunks = withTombstones{m}
	return &bucket{forgetful{memory: m}, t, a, []proof.Secret{m.Owner, prooftest.Secret("writer")}}
}

func (b *bucket) named(stem string) string { return shelf.Name(b.Collection(), stem) }

func (b *bucket) save(by int, name string, change proof.Change, data []byte) {
	b.puts++
	p := b.cohort.Propose(name, uint64(b.puts), data)
	change.Size, change.Content = p.Size, p.Content
	if p.Change = change; by > 0 {
		p.Grant = proof.Delegate(b.Genesis.Network, b.Owner.Key(), b.Owner, nil, b.keys[by].Key(), proof.MayPrune)
	}
	p.Sign(b.keys[by])
	saved := client.Block{Revision: p.Revision, Size: len(data), Data: data, Deleted: change.Deleted, Proof: b.cohort.Prove(p), Fresh: true, Anchored: true, Kept: true}
	b.revisions[name] = slices.Insert(b.revisions[name], 0, saved)
}

func (b *bucket) sweep(only string) *reclaim.Sweep {
	entry := &record.Collection{Owner: b.Owner.Key(), Writers: []proof.Key{b.keys[1].Key()}}
	entry.Retention.Chosen = true
	return &reclaim.Sweep{
		Collection: b.forgetful, Layout: b.archive.layout(b.Context()), Only: only, Scope: record.Scope{Prunes: true},
		Rules: retention.Rules{Entry: entry, Timing: &b.Genesis.Timing, Date: 2 * b.Now},
		Rewrite: func(name string, change proof.Change, from proof.Revision, edit func([]byte) ([]byte, error)) error {
			data, err := edit(b.revisions[name][slices.IndexFunc(b.revisions[name], func(r client.Block) bool { return r.Revision == from })].Data)
			b.save(0, name, change, data)
			return err
		},
	}
}

func versionBlock(n int, removes ...int) []byte {
	o := Object{ObjectHead: ObjectHead{Version: VersionID{byte(n)}, Marker: n < 0}}
	for _, removed := range removes {
		o.Removes = append(o.Removes, VersionID{byte(removed)})
		o.Removal = VersionID(new(sha256.Sum256(fmt.Append(nil, rand.Uint64())))[:])
	}
	return o.Encode()
}

// live returns the versions that are not deleted, oldest first.
func (b *bucket) live(name string) (numbers []int) {
	var log []*client.Block
	var heads []*ObjectHead
	for _, r := range b.revisions[name] {
		log, heads = append(log, &r), append(heads, nil)
		if o, err := ParseObject(r.Data); err == nil {
			heads[len(heads)-1] = &o.ObjectHead
		}
	}
	for _, v := range slices.Backward(ObjectVersions(log, heads)) {
		if !v.Deleted {
			numbers = append(numbers, int(int8(v.ID[0])))
		}
	}
	return numbers
}

func TestACancelBringsBackJustTheVersionsThatThePickedKeyHasDeleted(t *testing.T) {
	for seed := range uint64(40) {
		b, random := newBucket(t), rand.New(rand.NewPCG(seed, 0))
		name, story := b.named(shelf.ObjectStem("maps", "atlas")), ""
		var deletedBy [][2]bool // for each version and key
		for range 12 {
			by, live := random.IntN(2), b.live(name)
			switch op := random.IntN(6); {
			case op < 2 || len(deletedBy) == 0:
				story += fmt.Sprintf(" %d puts %d,", by, len(deletedBy))
				b.save(by, name, proof.Change{}, versionBlock(len(deletedBy)))
				deletedBy = append(deletedBy, [2]bool{})
			case op < 4 && len(live) > 1:
				i := random.IntN(len(live))
				removed := live[i]
				story += fmt.Sprintf(" %d removes %d,", by, removed)
				deletedBy[removed][by], live = true, slices.Delete(live, i, i+1)
				b.save(by, name, proof.Change{}, versionBlock(live[len(live)-1], removed))
			case op == 4:
				story += fmt.Sprintf(" %d deletes,", by)
				for i := range deletedBy {
					deletedBy[i][by] = true
				}
				b.save(by, name, proof.Change{Deleted: true}, nil)
			default:
				story += fmt.Sprintf(" cancel %d,", by)
				orders, _, err := b.sweep("").Orders()
				check(t, err)
				shown := len(slices.DeleteFunc(orders, func(o reclaim.Waiting) bool { return o.Writer != b.keys[by].Key() }))
				for _, want := range []int{shown, 0} {
					if n, err := b.sweep(name).Cancel(func(k proof.Key, _ proof.Time) bool { return k == b.keys[by].Key() }); n != want || err != nil {
						t.Fatalf("after%s %d orders are cancelled, and not %d: %v", story, n, want, err)
					}
				}
				for i := range deletedBy {
					deletedBy[i][by] = false
				}
			}
			var want []int
			for i, keys := range deletedBy {
				if keys == [2]bool{} {
					want = append(want, i)
				}
			}
			if got := b.live(name); !slices.Equal(got, want) {
				t.Fatalf("after%s the versions are %v, and not %v", story, got, want)
			}
		}
	}
}

func TestAMarkerThatWasRemovedLastStaysSoAfterACancel(t *testing.T) {
	b := newBucket(t)
	name := b.named(shelf.ObjectStem("maps", "peru"))
	b.save(0, name, proof.Change{}, versionBlock(1))
	b.save(0, name, proof.Change{}, versionBlock(-1))
	b.save(0, name, proof.Change{}, versionBlock(-1, 1))
	last := b.revisions[name][0].Revision
	b.save(0, name, proof.Change{Deleted: true, Conditional: true, Parent: last, HideBelow: last.Next()}, nil)
	if _, err := b.sweep(name).Cancel(nil); err != nil || !slices.Equal(b.live(name), []int{1}) {
		t.Errorf("the versions are %v: %v", b.live(name), err)
	}
}

func TestTheEndOfAnUploadIsNoOrderAndIsErasedWithItsObject(t *testing.T) {
	b := newBucket(t)
	object, part := b.named(shelf.ObjectStem("maps", "film")), b.named(shelf.PartStem("id", 1))
	check(t, b.archive.EnrolParts(t.Context(), object, "maps", "id", 100))
	chunk := ChunkID{Space: newSpace(object), Hash: sha256.Sum256([]byte("reel"))}
	b.save(0, chunk.names()[0], proof.Change{}, []byte("reel"))
	for _, name := range []string{part, object} {
		b.save(0, name, proof.Change{}, (&Object{Content: Content{chunks: &blob{ChunkID: chunk, size: 4}}}).Encode())
	}
	b.save(0, part, proof.Change{Deleted: true}, nil)
	if orders, _, err := b.sweep("").Orders(); err != nil || len(orders) > 0 {
		t.Errorf("nothing has been deleted, and the orders are %+v: %v", orders, err)
	}
	b.save(0, object, proof.Change{Deleted: true}, nil)
	if r, err := b.sweep(object).Run(); err != nil || len(r.Kept) > 0 || b.holdsAny(chunk.names()[0]) || b.holdsAny(part) {
		t.Errorf("the part or its chunk is left by %+v: %v", r, err)
	}
}

func (b *bucket) holdsAny(name string) bool {
	return slices.ContainsFunc(b.revisions[name], func(r client.Block) bool { return !r.Deleted })
}

func TestChunksWhoseManifestsAnEarlierReleaseHasPrunedAreFreedOrNamed(t *testing.T) {
	b := newBucket(t)
	old := sha256.Sum256([]byte("lanternpost/space\x000.0\x00maps"))
	ours, stray := ChunkID{Space: Space(old[:])}.names()[0], ChunkID{Space: Space{1}}.names()[0]
	b.save(0, ours, proof.Change{}, []byte("map"))
	b.save(0, stray, proof.Change{}, []byte("map"))
	b.save(0, "maps", proof.Change{Deleted: true}, nil)
	if r, err := b.sweep("").Run(); err != nil || len(r.Kept) != 2 || !b.holdsAny(ours) {
		t.Errorf("with no trust in the listing, a sweep gives %+v, %v", r, err)
	}
	b.archive.TrustListing = true
	if r, err := b.sweep("").Run(); err != nil || len(r.Kept) != 1 || b.holdsAny(ours) || !b.holdsAny(stray) {
		t.Errorf("with trust, it gives %+v, %v", r, err)
	}
}
