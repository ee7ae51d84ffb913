package main

import (
	"bytes"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/storage/home"
)

// does is run for a command that must succeed.
func (n *network) does(args ...string) string {
	n.Helper()
	out, err := n.run(args...)
	if failure, ok := err.(*exec.ExitError); ok {
		n.Fatalf("%q: %v: %s%s", args, err, out, failure.Stderr)
	}
	check(n.T, err)
	return strings.TrimSpace(string(out))
}

func TestObjectsAndFoldersOutlastEachOthersGarbageAndAreImportedIntoAnotherCollection(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, "7")
	g, film, dir, exported := n.gateway().withBucket(), noise(1<<20), t.TempDir(), t.TempDir()
	check(t, os.WriteFile(dir+"/film", film, 0o644))
	for _, name := range []string{"kept film", "gone"} {
		n.does("add", dir, name)
		g.put(name, film)
	}
	g.put("note", []byte("text"))
	begun, err := g.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: bucket, Key: new("late")})
	check(t, err)
	part, err := g.UploadPart(t.Context(), &s3.UploadPartInput{Bucket: bucket, Key: begun.Key, UploadId: begun.UploadId, PartNumber: new(int32(1)), Body: bytes.NewReader(film)})
	check(t, err)
	n.does("delete", "gone")
	_, err = g.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: bucket, Key: new("gone")})
	check(t, err)
	eventually(t, "gc has left three of the five copies", func() bool { return n.gc() && n.used() < 7<<19 })
	n.does("export", exported)

	other := n.collection("1GB")
	owner, err := home.Identity(other.Home)
	check(t, err)
	for range 2 {
		other.does("import", exported, "--collection", owner.Key().String())
	}
	g = other.gateway()
	_, err = g.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{
		Bucket: bucket, Key: begun.Key, UploadId: begun.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.ETag}}},
	})
	check(t, err)
	other.does("gc")
	other.does("check")
	other.does("receipt", "s3/maps/kept film", "-o", exported+"/receipt")
	other.does("verify", exported+"/receipt", dir+"/film")
	g.has("kept film", film)
	g.has("late", film)
	g.has("note", []byte("text"))
	if keys, folders := g.list("", ""), other.does("ls"); !slices.Equal(keys, []string{"kept film", "late", "note"}) || !strings.HasPrefix(folders, "kept film") {
		t.Errorf("the bucket has %q, and the folders are %q", keys, folders)
	}
}

// Each object's first revisions are erased in the new collection. They cannot go beneath the others, so they come back only once those are erased too.
func TestRestoringWhatWasErasedLeavesTheVersionsAsTheyWere(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, "7")
	g, exported, keys := n.gateway().withBucket(), t.TempDir(), []string{"overwritten", "deleted", "versioned"}
	for _, key := range keys {
		g.put(key, []byte("first"))
		if key != "overwritten" {
			_, err := g.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: bucket, Key: &key})
			check(t, err)
		}
		g.put(key, []byte("second"))
	}
	g.withVersions().put("versioned", []byte("third"))
	for i := range 5 {
		if g.put("culled", []byte{byte(i)}); i == 0 || i == 4 { // first the only version, which leaves a tombstone, and then the oldest of four
			versions := g.versions("culled")
			g.remove("culled", versions[len(versions)-1])
		}
	}
	n.does("export", exported)

	other := n.collection("1GB", "--retention", "0")
	owner, err := home.Identity(other.Home)
	check(t, err)
	former, err := home.Identity(n.Home)
	check(t, err)
	args := []string{"import", exported, "--collection", owner.Key().String(), "--made-by", former.Key().String()}
	other.does(args...)
	moved := other.gateway()
	for _, key := range append(keys, "culled") { // the imported orders are void, since another key gave them
		name := "s3/maps/" + key
		log := other.revisions(name)
		other.does("prune", name, "--keep-from", log[len(log)-1])
	}
	for _, flags := range [][]string{nil, {"--restore-erased", "--replace"}} {
		if _, err := other.run(append(args, flags...)...); err == nil {
			t.Fatalf("with %q the import succeeds", flags)
		}
	}
	for _, key := range append(keys, "culled") {
		if got, want := moved.versions(key), g.versions(key); !slices.Equal(got, want) {
			t.Errorf("after the refusals %q has the versions %q, and had %q", key, got, want)
		}
		other.does("delete", "s3/maps/"+key)
	}
	other.does("gc")
	other.does(append(args, "--restore-erased")...)
	for _, key := range append(keys, "culled") {
		if got, want := moved.versions(key), g.versions(key); !slices.Equal(got, want) {
			t.Errorf("%q has the versions %q, and had %q", key, got, want)
		}
	}
	for _, key := range keys {
		moved.hasVersion(key, "null", []byte("second"))
	}
}

// The old collection erases at once, so the revisions that deleted the versions are gone before the second export.
func TestARepeatedImportShowsNoVersionThatWasErasedMeanwhile(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, "4")
	old, other, exported := n.collection("1GB", "--retention", "0"), n.collection("1GB"), t.TempDir()
	g := old.gateway().withBucket().withVersions()
	owner, err := home.Identity(other.Home)
	check(t, err)
	mirror := func() string {
		old.does("export", exported)
		return other.does("import", exported, "--collection", owner.Key().String(), "--json")
	}
	film := noise(40 << 10)
	first, second := g.put("deed", film), g.put("deed", []byte("second"))
	mirror()

	g.remove("deed", first, second)
	third := g.put("deed", []byte("third"))
	old.does("prune", "s3/maps/deed", "--keep-from", old.revisions("s3/maps/deed")[0])
	mirror()
	g = other.gateway()
	if ids := g.versions("deed"); !slices.Equal(ids, []string{third}) {
		t.Errorf("the versions are %q, and only %s is left in the old collection", ids, third)
	}
	if result := mirror(); !strings.Contains(result, `"revisions_written":0`) {
		t.Errorf("one more import gives %s", result)
	}
	other.does("gc")
	other.does("cancel", "s3/maps/deed")
	if ids := g.versions("deed"); !slices.Equal(ids, []string{third, second, first}) {
		t.Errorf("after a cancel they are %q", ids)
	}
	g.hasVersion("deed", first, film)
}
