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
	eventually(t, "gc has left three of the five copies", func() bool {
		n.run("gc")
		return n.used() < 7<<19
	})
	n.does("export", exported)

	other := &network{t, new(*n.Manifest)}
	other.Home = t.TempDir()
	other.does("register", n.does("invite", "collection", "--quota", "1GB"), "--genesis", n.Genesis)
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
