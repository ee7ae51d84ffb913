package archive

import (
	"slices"
	"testing"

	"lanternpost.org/lanternpost/internal/wire/shelf"
	"lanternpost.org/lanternpost/proof"
)

func TestAVersionComesBackFromUnderThePruneOfALaterDelete(t *testing.T) {
	for what, c := range map[string]struct {
		versions []int
		left     []int // by the owner's delete of the last
	}{"a version": {[]int{1, 2, 3}, []int{2}}, "a marker": {[]int{1, 2, -1}, []int{2}}, "the only version left": {[]int{1, 2}, nil}} {
		b := newBucket(t)
		name, last := b.named(shelf.ObjectStem("maps", "peru")), c.versions[len(c.versions)-1]
		for _, v := range c.versions {
			b.save(0, name, proof.Change{}, versionBlock(v))
		}
		b.save(1, name, proof.Change{}, versionBlock(last, 1))
		if newest := b.revisions[name][0].Revision; c.left == nil {
			b.save(0, name, proof.Change{Deleted: true, Conditional: true, Parent: newest, HideBelow: newest.Next()}, nil)
		} else {
			b.save(0, name, proof.Change{HideBelow: b.revisions[name][len(c.versions)].Revision.Next()}, versionBlock(2, last))
		}
		for _, want := range []int{1, 0} {
			if n, err := b.sweep(name).Cancel(func(k proof.Key, _ proof.Time) bool { return k == b.keys[1].Key() }); n != want || err != nil {
				t.Errorf("%s: %d orders are cancelled, and not %d: %v", what, n, want, err)
			}
		}
		if _, err := b.sweep("").Run(); err != nil || !slices.Equal(b.live(name), append([]int{1}, c.left...)) {
			t.Errorf("%s: the versions are %v: %v", what, b.live(name), err)
		}
	}
}
