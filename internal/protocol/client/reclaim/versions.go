package reclaim

import (
	"slices"

	"lanternpost.org/lanternpost/proof"
)

// Objects is for a [Layout] with blocks whose revisions can delete earlier ones by their content, as an S3 object's can.
type Objects interface {
	// HasVersions reports whether a block has the name of one of those.
	HasVersions(name string) bool
	// Versions reads all of such a block. It returns zero if that holds something else.
	Versions(name string) (Versions, error)
	// IsScaffold reports whether a block serves only to make an object, as the parts of an upload do. Its delete is no user's order.
	IsScaffold(name string) bool
	// Scaffolds returns the starts of the names of those that have served one object.
	Scaffolds(name string) ([]string, error)
}

// Versions are those of one object that a cancel can bring back, and those that are not deleted.
type Versions struct {
	Newest proof.Revision // of the log that they were drawn from
	List   []Version      // newest first
	// Deletions are all that have deleted any version, even one that is not listed.
	Deletions []Deletion

	// MostDeleted is how many of them one revision can delete. Deleting returns some content of the object's so changed that it does.
	MostDeleted int
	Deleting    func(content []byte, versions []Version) ([]byte, error)
}

// A Version is one of [Versions].
type Version struct {
	ID        [16]byte
	Content   proof.Revision
	DeletedBy []Deletion // empty if it is not deleted
}

// A Deletion is a revision that deletes a version.
type Deletion struct {
	Revision proof.Revision
	Replaces bool // it is a newer version, which takes that one's place
}

// overreaches reports whether an order came with a delete of versions, and also covers another version that a cancel is to bring back.
// A gateway orders all pruned that is older than the oldest version left, whoever has deleted it, and no user has asked for that.
// Whoever overwrites an object does mean to drop all that it has replaced.
func (vs Versions) overreaches(a ask, picked, stays func(Deletion) bool) bool {
	removes := slices.Contains(vs.Deletions, Deletion{Revision: a.Revision})
	if !removes && !slices.Contains(vs.Deletions, Deletion{Revision: a.Revision, Replaces: true}) {
		return false
	}
	return slices.ContainsFunc(vs.List, func(v Version) bool {
		return a.Below.After(v.Content) && !slices.ContainsFunc(v.DeletedBy, stays) &&
			slices.ContainsFunc(v.DeletedBy, func(d Deletion) bool { return picked(d) && (removes || !d.Replaces) })
	})
}

// noteDeletedVersions is for the end of an erasure at once. A log is erased from its oldest revision on, so a version above one that is kept stays.
func (s *Sweep) noteDeletedVersions() {
	if !s.isAtOnce() || s.ChunksOnly || !s.hasVersions(s.Only) {
		return
	}
	if vs, err := s.Layout.(Objects).Versions(s.Only); err != nil {
		s.doubt(s.Only, err)
	} else if slices.ContainsFunc(vs.List, func(v Version) bool { return len(v.DeletedBy) > 0 }) {
		s.doubt(s.Only, errVersionStays)
	}
}

func (s *Sweep) hasVersions(name string) bool {
	o, ok := s.Layout.(Objects)
	return ok && o.HasVersions(name)
}

func (s *Sweep) isScaffold(name string) bool {
	o, ok := s.Layout.(Objects)
	return ok && o.IsScaffold(name)
}

func (s *Sweep) versionsOf(b *block) (Versions, error) {
	if b.err != nil || !s.hasVersions(b.name) || !b.hasContentFrom(fence) {
		return Versions{}, nil
	}
	return s.Layout.(Objects).Versions(b.name)
}

// deedAt returns false for a revision that has been undone, or is newer than the block's log.
func (b *block) deedAt(r proof.Revision) (_ deed, stands bool) {
	if i := b.placeOf(r); i < len(b.deeds) && b.deeds[i].Revision == r {
		return b.deeds[i], !b.deeds[i].undone
	}
	return deed{}, false
}

// A removal is a delete of versions that is no order, since an older version stays, or the object has been written again.
type removal struct {
	deed
	versions int
}

// removals returns those that stand, newest first.
func (b *block) removals(vs Versions) (list []removal) {
	counts := make(map[proof.Revision]int)
	for _, v := range vs.List {
		for _, d := range v.DeletedBy {
			if !d.Replaces {
				counts[d.Revision]++
			}
		}
	}
	for _, d := range b.deeds {
		if n := counts[d.Revision]; n > 0 && !d.undone && !slices.ContainsFunc(b.asks, func(a ask) bool { return a.Revision == d.Revision }) {
			list = append(list, removal{d, n})
		}
	}
	return list
}
