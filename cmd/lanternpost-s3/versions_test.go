package main

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"lanternpost.org/lanternpost/internal/base/slow"
)

func (g *gateway) withVersions() *gateway {
	_, err := g.PutBucketVersioning(g.t.Context(), &s3.PutBucketVersioningInput{Bucket: bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: "Enabled"}})
	check(g.t, err)
	return g
}

// versions returns a key's, newest first, from pages of two.
func (g *gateway) versions(key string) (ids []string) {
	g.t.Helper()
	for pages := s3.NewListObjectVersionsPaginator(g, &s3.ListObjectVersionsInput{Bucket: bucket, Prefix: &key, MaxKeys: new(int32(2))}); pages.HasMorePages(); {
		page, err := pages.NextPage(g.t.Context())
		check(g.t, err)
		for _, v := range page.Versions {
			ids = append(ids, *v.VersionId)
		}
	}
	return ids
}

func (g *gateway) remove(key string, versions ...string) {
	g.t.Helper()
	objects := []types.ObjectIdentifier{{Key: &key}}
	if len(versions) > 0 {
		objects = nil
	}
	for _, id := range versions {
		objects = append(objects, types.ObjectIdentifier{Key: &key, VersionId: &id})
	}
	out, err := g.DeleteObjects(g.t.Context(), &s3.DeleteObjectsInput{Bucket: bucket, Delete: &types.Delete{Objects: objects}})
	if check(g.t, err); len(out.Errors) > 0 {
		g.t.Fatal(*out.Errors[0].Message)
	}
}

func (g *gateway) hasVersion(key, id string, want []byte) {
	g.t.Helper()
	if reply, got := g.ask("GET", key+"?versionId="+id, nil); !bytes.Equal(got, want) {
		g.t.Errorf("version %s of %q gives %s, and %d other bytes", id, key, reply.Status, len(got))
	}
}

func TestCancelBringsBackWhatS3HasOverwrittenOrDeleted(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, "4")
	g, precious, dir := n.gateway().withBucket(), noise(200<<10), t.TempDir()
	g.put("deed", precious)
	g.put("deed", []byte("a mistake"))
	if ids := g.versions("deed"); !slices.Equal(ids, []string{"null"}) {
		t.Errorf("an object that was overwritten has the versions %q", ids)
	}
	n.does("cancel", "s3/maps/deed")
	ids := g.versions("deed")
	if len(ids) != 2 {
		t.Fatalf("after a cancel it has %q", ids)
	}
	g.hasVersion("deed", ids[1], precious)
	g.has("deed", []byte("a mistake"))
	n.does("restore", "s3/maps/deed", dir, "--revision", n.revisions("s3/maps/deed")[2])
	if got, err := os.ReadFile(filepath.Join(dir, "deed")); !bytes.Equal(got, precious) {
		t.Errorf("restore gives %d other bytes: %v", len(got), err)
	}
	g.remove("deed", "null")
	g.has("deed", precious)

	// Versions are deleted in any order, one by one and together. Every cancel must bring back all, in their order.
	g.withVersions()
	var all []string
	contents := make(map[string][]byte)
	for i := range 5 {
		data := noise(100 + i%2*(40<<10))
		id := g.put("atlas", data)
		all, contents[id] = slices.Insert(all, 0, id), data
	}
	left, random := slices.Clone(all), rand.New(rand.NewPCG(1, 2))
	agrees := func() {
		t.Helper()
		if ids := g.versions("atlas"); !slices.Equal(ids, left) {
			t.Fatalf("the versions are %q, not %q", ids, left)
		} else if len(left) > 0 {
			g.has("atlas", contents[left[0]])
		}
		for _, id := range all {
			if slices.Contains(left, id) {
				g.hasVersion("atlas", id, contents[id])
			} else if reply, _ := g.ask("GET", "atlas?versionId="+id, nil); reply.StatusCode != http.StatusNotFound {
				t.Errorf("a deleted version gives %s", reply.Status)
			}
		}
	}
	for round := range 10 {
		for len(left) > round%5 {
			at := random.IntN(len(left))
			end := min(at+1+random.IntN(2), len(left))
			g.remove("atlas", left[at:end]...)
			left = slices.Delete(left, at, end)
			agrees()
		}
		n.does("cancel", "s3/maps/atlas")
		left = slices.Clone(all)
		agrees()
	}

	// A marker that was removed stays so.
	marker, err := g.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: bucket, Key: new("atlas")})
	check(t, err)
	if out, err := n.run("cat", "s3/maps/atlas"); fmt.Sprint(err) != "exit status 3" {
		t.Errorf("under a marker, cat gives %d bytes and %v", len(out), err)
	}
	g.remove("atlas", *marker.VersionId, all[2])
	n.does("cancel", "s3/maps/atlas")
	agrees()
}

func TestDeletingVersionsWhilePagingListsEachOnce(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, "4").collection("1GB", "--retention", "0")
	g := n.gateway().withBucket().withVersions()
	for _, kept := range []int{0, 1, 3} {
		key := fmt.Sprint("keeps", kept)
		var ids, seen []string
		for i := range 9 {
			ids = slices.Insert(ids, 0, g.put(key, noise(i*5000)))
		}
		for pages := s3.NewListObjectVersionsPaginator(g, &s3.ListObjectVersionsInput{Bucket: bucket, Prefix: &key, MaxKeys: new(int32(4))}); pages.HasMorePages(); {
			page, err := pages.NextPage(t.Context())
			check(t, err)
			for _, v := range page.Versions {
				if seen = append(seen, *v.VersionId); len(seen) > kept {
					g.remove(key, *v.VersionId)
				}
			}
		}
		n.does("gc") // which repeats revisions, and must change no version
		if left := g.versions(key); !slices.Equal(seen, ids) || !slices.Equal(left, ids[:kept]) {
			t.Errorf("of %q, the listing had %q, and %q are left", ids, seen, left)
		}
	}

	var ids []string
	for range 100 {
		ids = append(ids, g.put("busy", nil))
	}
	g.remove("busy", ids[1:]...)
	if revisions, left := n.revisions("s3/maps/busy"), g.versions("busy"); len(revisions) > 2 || !slices.Equal(left, ids[:1]) {
		t.Errorf("one delete of 99 versions has left %q, in %d revisions", left, len(revisions))
	}
}

func TestADeleteUnderWayDestroysNoLaterVersion(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, "4")
	g, other := n.gateway().withBucket(), n.gateway()
	objects := g.fill(1000, nil)
	var deleting sync.WaitGroup
	deleting.Go(func() {
		if _, err := g.DeleteObjects(t.Context(), &s3.DeleteObjectsInput{Bucket: bucket, Delete: &types.Delete{Objects: objects}}); err != nil {
			t.Error(err)
		}
	})
	eventually(t, "the delete has begun", func() bool { _, err := other.get("key0"); return err != nil })
	resume := pause(t, g.process)
	if _, err := other.get("key999"); err != nil {
		t.Errorf("the delete has ended too soon: %v", err)
	}
	other.withVersions()
	first, second := other.put("key999", []byte("first")), other.put("key999", []byte("second"))
	resume()
	deleting.Wait()
	g.hasVersion("key999", first, []byte("first"))
	g.hasVersion("key999", second, []byte("second"))
}

func TestANullVersionThatComesBackIsNullToEveryCall(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, "4")
	g := n.gateway().withBucket().withVersions()
	kept := g.put("deed", []byte("kept"))
	_, err := g.PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{Bucket: bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: "Suspended"}})
	check(t, err)
	g.put("deed", []byte("null"))
	g.remove("deed")
	g.remove("deed", "null")
	n.does("cancel", "s3/maps/deed")
	g.hasVersion("deed", "null", []byte("null"))
	if ids := g.versions("deed"); !slices.Equal(ids, []string{"null", kept}) {
		t.Errorf("the versions are %q", ids)
	}
	g.remove("deed", "null")
	g.has("deed", []byte("kept"))
}

func TestOrdersOnObjectsArePickedByTheirKeysAndCancelledWithTheirChunks(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, "4").collection("1GB", "--retention", "1h")
	g, film := n.gateway().withBucket(), noise(200<<10)
	keys := []string{"my films/a", "~old/a", "plain"}
	for _, key := range keys {
		g.put(key, film)
		g.remove(key)
	}
	n.does("gc")
	if left := n.does("orders", "--ignore", "s3/maps/my films/", "--ignore", "s3/maps/~old"); strings.Contains(left, "/a") || !strings.Contains(left, "plain") {
		t.Errorf("the orders that are not ignored are:\n%s", left)
	}
	n.does("cancel", "--prefix", "s3/maps/my films/")
	n.does("cancel", "--prefix", "s3/maps/~old")
	n.does("cancel", "s3/maps/plain")
	for _, key := range keys {
		g.has(key, film)
	}
	if left := n.does("orders"); strings.Contains(left, "STILL NEEDED") {
		t.Errorf("the cancels have left:\n%s", left)
	}
}

func TestAVersionIsDeletedAndAnUploadAbortedAtTheQuota(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, "4").collection("1MB", "--retention", "1h")
	g := n.gateway().withBucket().withVersions()
	oldest := g.put("deed", noise(200<<10))
	g.put("deed", noise(200<<10))
	begun, err := g.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: bucket, Key: new("late")})
	check(t, err)
	over, err := g.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: bucket, Key: new("deed")})
	check(t, err)
	for _, size := range []int{100 << 10, 10 << 10, 1} {
		eventually(t, "the quota is spent", func() bool { // a put that only some members have room for is a 503
			_, err := g.PutObject(t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: new("filler"), Body: bytes.NewReader(noise(size))})
			return status(err) == http.StatusForbidden
		})
	}
	if _, err := g.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: bucket, Key: new("deed"), VersionId: &oldest}); err != nil {
		t.Errorf("at the quota, the delete of a version gives %v", err)
	}
	if _, err := g.AbortMultipartUpload(t.Context(), &s3.AbortMultipartUploadInput{Bucket: bucket, Key: begun.Key, UploadId: begun.UploadId}); err != nil {
		t.Errorf("at the quota, an abort gives %v", err)
	}
	if _, err := g.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: bucket, Key: new("deed")}); err != nil {
		t.Errorf("at the quota, a delete marker gives %v", err)
	}
	if ids := g.versions("deed"); len(ids) != 1 || ids[0] == oldest {
		t.Errorf("the versions are %q", ids)
	}
	if _, err := g.AbortMultipartUpload(t.Context(), &s3.AbortMultipartUploadInput{Bucket: bucket, Key: over.Key, UploadId: over.UploadId}); err != nil {
		t.Errorf("at the quota, the abort of an upload over an object gives %v", err)
	}
	eventually(t, "gc has made room", func() bool {
		n.gc()
		_, err := g.PutObject(t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: new("note"), Body: bytes.NewReader(noise(10 << 10))})
		return err == nil
	})
}
