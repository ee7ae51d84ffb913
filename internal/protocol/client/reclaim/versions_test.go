package reclaim_test

import (
	"testing"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/protocol/client/reclaim"
	"lanternpost.org/lanternpost/proof"
)

const part = "part"

// A bucket is a desk whose blocks are objects, but for one part of an upload that is on no record.
type bucket struct {
	*desk
	versions reclaim.Versions
}

func (b *bucket) sweep(only string) *reclaim.Sweep {
	s := b.desk.sweep(only)
	s.Layout = b
	return s
}

func (b *bucket) Chunk(name string) (id, of string) {
	if name == part {
		return "", ""
	}
	return b.desk.Chunk(name)
}

func (*bucket) HasVersions(name string) bool                { return name != part }
func (b *bucket) Versions(string) (reclaim.Versions, error) { return b.versions, nil }
func (*bucket) IsScaffold(name string) bool                 { return name == part }
func (*bucket) Scaffolds(string) ([]string, error)          { return nil, nil }

// uploadedAndDeleted returns a bucket with an object that the writer has made from the part, and that the owner has deleted.
func uploadedAndDeleted(t *testing.T) *bucket {
	b := &bucket{desk: newDesk(t)}
	b.does(writer, firstName, proof.Change{})
	b.does(writer, part, proof.Change{})
	b.does(writer, letter, proof.Change{})
	b.does(writer, part, proof.Change{Deleted: true})
	b.does(b.network.Owner, letter, proof.Change{Deleted: true})
	return b
}

func TestAnErasureReachesThePartsThatShareItsChunks(t *testing.T) {
	b := uploadedAndDeleted(t)
	if r, err := b.sweep(letter).Run(); err != nil || len(r.Kept) > 0 || b.contents(part)+b.contents(firstName) > 0 {
		t.Errorf("an erasure gives %+v, %v", r, err)
	}
}

func TestASweepFreesOrNamesTheChunksOfARevokedKeysUploads(t *testing.T) {
	if knownbug.Open(t, "archive-7308", "the chunk stays in silence") {
		return
	}
	b := uploadedAndDeleted(t)
	b.entry.Writers, b.entry.Scopes = nil, nil
	if r, err := b.sweep("").Run(); err == nil && len(r.Kept) == 0 && b.contents(firstName) > 0 {
		t.Errorf("the chunk stays in silence: %+v", r)
	}
}

func TestAnErasureNamesADeletedVersionThatStays(t *testing.T) {
	b := &bucket{desk: newDesk(t)}
	first, middle := b.does(writer, letter, proof.Change{}), b.does(writer, letter, proof.Change{})
	last := b.does(writer, letter, proof.Change{})
	b.versions.List = []reclaim.Version{{Content: last}, {Content: middle, DeletedBy: []reclaim.Deletion{{Revision: last}}}, {Content: first}}
	if r, err := b.sweep(letter).Run(); err != nil || len(r.Kept) != 1 {
		t.Errorf("an erasure gives %+v, %v", r, err)
	}
}
