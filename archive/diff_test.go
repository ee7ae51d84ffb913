package archive

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"
)

// alter changes a tree in every way, and returns the differences that are in more than times.
func alter(t *testing.T, dir string) []string {
	large := noise(3 << 20)
	large[0]++
	write(t, dir+"/large", large)
	write(t, dir+"/deep/er/run", []byte("#!/bin/ed\n"))
	write(t, dir+"/deep/new", nil)
	check(t, errors.Join(os.Remove(dir+"/hollow"), os.Remove(dir+"/link"), os.Mkdir(dir+"/link", 0o755), os.Remove(dir+"/film")))
	return []string{"added deep/new", "modified deep/er/run", "modified large", "modified link", "removed film", "removed hollow"}
}

func TestDiffAndVerifyListEveryDifference(t *testing.T) {
	a, m := newArchive()
	dir := tree(t)
	write(t, dir+"/film", noise(2<<20))
	write(t, dir+"/same", noise(2<<20+1))
	before, _ := add(t, a, dir, "tree")
	want := alter(t, dir)
	check(t, os.Chtimes(dir+"/same", time.Time{}, time.Unix(1e9, 0)))
	after, _ := add(t, a, dir, "tree")

	var got []string
	note := func(d Difference) error {
		if d.Change != Touched || d.New.Kind != Dir {
			got = append(got, fmt.Sprint(d.Change, " ", d.Path))
		}
		slices.Sort(got)
		return nil
	}
	if check(t, before.Diff(t.Context(), after, note)); !slices.Equal(got, append(slices.Clone(want), "touched same")) {
		t.Errorf("diff finds %q", got)
	}
	_, err := VerifyReceipt(bytes.NewReader(receipt(t, before)), dir, m.Verifier(), m.Now)
	mismatch, ok := errors.AsType[*Mismatch](err)
	if got = nil; !ok {
		t.Fatal(err)
	}
	for _, d := range mismatch.Differences {
		note(d)
	}
	if !slices.Equal(got, want) {
		t.Errorf("verify finds %q", got)
	}
}
