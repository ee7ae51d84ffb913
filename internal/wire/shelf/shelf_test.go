package shelf

import (
	"slices"
	"strings"
	"testing"

	"lanternpost.org/lanternpost/proof"
)

var ours, theirs = proof.Key{1}, proof.Key{2}

// These were worked out from the specification by another program. What users have stored is found only by them.
var pinned = []string{".lanternpost/labels/maps/old #8675", "s3.buckets/maps #39119", "s3/maps/peru/lima #724", "s3.uploads/maps/id #20195", "s3.parts/id/00001 #572"}

func TestNamesAreAsSpecifiedAndLieOnTheirShelves(t *testing.T) {
	for _, name := range pinned {
		stem := Stem(name)
		if got := Name(ours, stem); got != name {
			t.Errorf("got %q, want %q", got, name)
		}
		var spans []proof.Prefix
		for name := range Names(ours, stem) {
			spans = append(spans, proof.NewBlockID(ours, name).Prefix(spanBits))
		}
		if slices.SortFunc(spans, proof.Prefix.Compare); !slices.Equal(spans, Spans(ours, stem)) {
			t.Errorf("the names of %q lie in %v", stem, spans)
		}
	}
}

func TestOnlyANameOnItsShelfChangesWithItsCollection(t *testing.T) {
	for _, name := range pinned {
		if got := Moved(name, ours, theirs); got != Name(theirs, Stem(name)) || Moved(name, ours, ours) != name {
			t.Errorf("%q becomes %q", name, got)
		}
	}
	want := slices.Collect(Names(theirs, Labels+"maps"))
	for i, name := range slices.Collect(Names(ours, Labels+"maps")) {
		if got := Moved(name, ours, theirs); got != want[i] {
			t.Errorf("%q becomes %q, want %q", name, got, want[i])
		}
	}
	for _, name := range []string{"letter #1", "s3/maps #1", "s3/maps/peru", "s3/maps/peru #", "s3/maps/peru #1"} {
		if got := Moved(name, ours, theirs); got != name {
			t.Errorf("%q becomes %q", name, got)
		}
	}
}

func TestObjectsAreInTheOrderOfTheirKeys(t *testing.T) {
	last := ""
	for _, key := range []string{"\x00", "a", "a\x00", "a ", "a #", "a #1", "a #1 #2", "a $", "a!", "a/", "a1", "a~", "a\u0085", strings.Repeat("\U0001F5FA", 256)} {
		stem := ObjectStem(strings.Repeat("b", 63), key)
		name := Name(ours, stem)
		if shown, cut := KeyIn(name); name <= last || len(name) > proof.MaxNameBytes || !strings.HasPrefix(key, shown) || cut != (shown != key) {
			t.Errorf("%q is called %q, which shows %q, and should come after %q", key, name, shown, last)
		} else if last = stem + AfterNumbers; last <= name {
			t.Errorf("%q does not come after %q", last, name)
		}
	}
}

func BenchmarkName(b *testing.B) {
	for i := 0; b.Loop(); i++ {
		Name(proof.Key{byte(i), byte(i >> 8)}, "s3/maps/peru/lima")
	}
}
