package archive

import (
	"context"
	"crypto/rand"
	"encoding/base32"
	"errors"
	"fmt"
	"slices"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/protocol/client/reclaim"
	"lanternpost.org/lanternpost/internal/protocol/common/given"
	"lanternpost.org/lanternpost/proof"
)

// MaxRemovals is how many versions one revision can delete.
const MaxRemovals = 1000

// A VersionID names a version. Unlike the number of a revision, it stays the same when gc repeats that revision, or an import copies it.
type VersionID [16]byte

func (id VersionID) String() string {
	return base32.StdEncoding.WithPadding(base32.NoPadding).EncodeToString(id[:])
}
func (id *VersionID) Code(c *codec.Coder) { c.Fixed(id[:]) }

// An ObjectHead says which version of its object a revision is.
type ObjectHead struct {
	Version VersionID
	Date    proof.Time // when the version was written, by its writer's clock
	Null    bool       // it was written while no versions were kept, and so takes the place of the last such one
	Marker  bool       // it says that the object is deleted, and has no content

	// Removes deletes other versions. An order to prune could do that only for the oldest.
	// Removal is random, so that to delete a version again after a cancel differs from a mere repeat of this revision.
	Removes []VersionID
	Removal VersionID
}

func (h *ObjectHead) Code(c *codec.Coder) {
	h.Version.Code(c)
	codec.Uint(c, &h.Date)
	c.Bool(&h.Null)
	c.Bool(&h.Marker)
	if codec.List(c, &h.Removes, MaxRemovals); len(h.Removes) > 0 {
		h.Removal.Code(c)
	}
}

// An ObjectVersion is a revision of an object, with the later ones that repeat it.
type ObjectVersion struct {
	ID           VersionID
	Null, Marker bool // only the last to be written as null is Null
	First, Last  proof.Revision
	Deleted      bool // it is still in the log, and a cancel brings it back

	final bool               // but not if it is a marker that was removed, which would delete the object again
	named bool               // it was deleted by its id
	by    []reclaim.Deletion // all that have deleted it since it was last written, even if they have been cancelled
}

// ObjectVersions returns the versions in an object's log, newest first. Heads has that of each revision, or nil for one that is no object.
//
// A version is deleted by a later tombstone, by a later revision that removes it, or if it is null, by the next that is. A cancel undoes all three.
func ObjectVersions(log []*client.Block, heads []*ObjectHead) []*ObjectVersion {
	var versions []*ObjectVersion
	var null *ObjectVersion
	byID, seen := make(map[VersionID]*ObjectVersion), make(map[proof.Hash]bool)
	for i, b := range slices.Backward(log) {
		if p := &b.Proof.Proposal; b.Deleted || p.Cancels {
			// The tombstone for an object's last versions cannot name them. Unlike that of "delete", it has a condition or an order to prune.
			removes := b.Deleted && !p.Cancels && (p.Conditional || p.HideBelow.Term > 0)
			for _, v := range versions {
				again := given.Drops(&p.Change) && !(v.named && removes && p.HideBelow.Term > 0) // that for the last versions is only for them
				if v.final = v.final || v.Marker && removes && !v.Deleted; b.Deleted && (!v.Deleted || again) {
					v.by = append(v.by, reclaim.Deletion{Revision: b.Revision})
				}
				v.Deleted, v.named = b.Deleted || v.final, v.named && b.Deleted
			}
		}
		h := heads[i]
		if h == nil {
			continue
		}
		v := byID[h.Version]
		if v == nil {
			v = &ObjectVersion{ID: h.Version, Marker: h.Marker, First: b.Revision}
			byID[v.ID], versions = v, append(versions, v)
		}
		isNew := !seen[contentOf(b)] // a repeat, as by gc or a cancel, deletes nothing anew
		if h.Null {
			if null != nil {
				if null.Null, null.Deleted = false, null.Deleted || isNew; isNew {
					null.by = append(null.by, reclaim.Deletion{Revision: b.Revision, Replaces: true})
				}
			}
			null, v.Null = v, true
		}
		for _, id := range h.Removes {
			if removed := byID[id]; removed != nil && isNew {
				removed.Deleted, removed.named, removed.final = true, true, removed.Marker
				removed.by = append(removed.by, reclaim.Deletion{Revision: b.Revision})
			}
		}
		seen[contentOf(b)], v.Last, v.Deleted, v.named, v.final, v.by = true, b.Revision, false, false, false, nil

		// The newest revision is always the current version. That keeps its place if all that came after it are deleted.
		for at := len(versions) - 1; versions[at] != v; at-- {
			if !versions[at].Deleted {
				versions = append(slices.DeleteFunc(versions, func(other *ObjectVersion) bool { return other == v }), v)
				break
			}
		}
	}
	slices.Reverse(versions)
	return versions
}

var _ client.Objects = (*layout)(nil)

func (*layout) HasVersions(name string) bool { return IsObjectBlock(name) }

func (l *layout) Versions(name string) (r reclaim.Versions, err error) {
	const tries = 3
	for range tries { // a sweep may erase a revision between the listing and the read
		if r, err = l.versions(name); !errors.Is(err, client.ErrAbsent) {
			return r, err
		}
	}
	return r, fmt.Errorf("%w: %v", client.ErrRefused, err)
}

func (l *layout) versions(name string) (r reclaim.Versions, err error) {
	a := l.archive
	var log []*client.Block
	err = a.persist(l.ctx, func() (err error) {
		log, err = a.wholeLog(l.ctx, name)
		return err
	})
	if errors.Is(err, client.ErrAbsent) {
		return r, nil
	} else if err != nil {
		return r, err
	}
	heads, reads := make([]*ObjectHead, len(log)), newTransfers(l.ctx)
	for i := 0; i < len(log) && err == nil; i++ {
		if log[i].Deleted {
			continue
		}
		err = reads.start(0, func(ctx context.Context) error {
			return a.persist(ctx, func() error {
				b, err := a.get(ctx, a.chunks, name, client.GetOptions{Revision: log[i].Revision, AnyHolder: true, Hidden: true})
				if err != nil {
					return err
				} else if o, err := ParseObject(b.Data); err == nil {
					heads[i] = &o.ObjectHead
				}
				return nil
			})
		})
	}
	if err = reads.finish(err); err != nil || heads[0] == nil && !log[0].Deleted {
		return r, err
	}
	r = reclaim.Versions{Newest: log[0].Revision, MostDeleted: MaxRemovals, Deleting: deleting}
	for _, v := range ObjectVersions(log, heads) {
		if r.Deletions = append(r.Deletions, v.by...); !v.Deleted {
			v.by = nil
		}
		if !v.final {
			r.List = append(r.List, reclaim.Version{ID: v.ID, Content: v.Last, DeletedBy: v.by})
		}
	}
	return r, nil
}

// deleting returns an object's block as it is, but that it deletes some other versions.
func deleting(content []byte, versions []reclaim.Version) ([]byte, error) {
	o, err := ParseObject(content)
	o.Removes = nil
	for _, v := range versions {
		o.Removes = append(o.Removes, v.ID)
	}
	rand.Read(o.Removal[:])
	return o.Encode(), err
}
