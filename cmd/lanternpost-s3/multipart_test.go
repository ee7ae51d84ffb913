package main

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/wire/manifest"
)

// begin returns the request that completes a new upload, once it has parts.
func (g *gateway) begin(key string) *s3.CompleteMultipartUploadInput {
	g.t.Helper()
	begun, err := g.CreateMultipartUpload(g.t.Context(), &s3.CreateMultipartUploadInput{Bucket: bucket, Key: &key})
	check(g.t, err)
	return &s3.CompleteMultipartUploadInput{Bucket: bucket, Key: &key, UploadId: begun.UploadId, MultipartUpload: new(types.CompletedMultipartUpload)}
}

func (g *gateway) part(upload *s3.CompleteMultipartUploadInput, number int32, data []byte) (*s3.CompleteMultipartUploadInput, error) {
	part, err := g.UploadPart(g.t.Context(), &s3.UploadPartInput{Bucket: bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: &number, Body: bytes.NewReader(data)})
	if err == nil {
		upload.MultipartUpload.Parts = append(upload.MultipartUpload.Parts, types.CompletedPart{PartNumber: &number, ETag: part.ETag})
	}
	return upload, err
}

func TestAnUploadEndsOnlyOnce(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, "4")
	g, other := n.gateway().withBucket().withVersions(), n.gateway()
	for i := range 16 {
		key, data := fmt.Sprintf("film%02d", i), noise(50<<10)
		upload, err := g.part(g.begin(key), 1, data)
		check(t, err)
		var racing sync.WaitGroup
		var completed, rival error
		racing.Go(func() { _, completed = g.CompleteMultipartUpload(t.Context(), upload) })
		if i%2 == 0 {
			_, rival = other.CompleteMultipartUpload(t.Context(), upload)
		} else {
			_, rival = other.AbortMultipartUpload(t.Context(), &s3.AbortMultipartUploadInput{Bucket: bucket, Key: &key, UploadId: upload.UploadId})
		}
		racing.Wait()
		versions, aborted := g.versions(key), i%2 == 1 && rival == nil
		if len(versions) > 1 || aborted && len(versions) > 0 || aborted && completed == nil {
			t.Errorf("in round %d a completion gave %v, and its rival %v, and there are %d versions", i, completed, rival, len(versions))
		} else if completed == nil {
			g.has(key, data)
		}
	}
}

func TestAnUploadWhoseBytesWereFreedIsNotCompleted(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, "4").collection("1GB", "--retention", "0")
	g, data := n.gateway().withBucket(), noise(8<<20)
	g.put("film", []byte("earlier"))
	upload := g.begin("film")
	rest, sender := io.Pipe()
	var sending sync.WaitGroup
	sending.Go(func() {
		reply, err := g.send("PUT", "film?partNumber=1&uploadId="+*upload.UploadId, data, io.MultiReader(bytes.NewReader(data[:6<<20]), rest))
		if err != nil || reply.StatusCode != http.StatusServiceUnavailable {
			t.Errorf("a part that has lost chunks gets %v, %v", reply, err)
		}
	})
	eventually(t, "the start of the part is stored", func() bool { return n.used() > 3<<20 })
	eventually(t, "gc has freed it", func() bool { return n.gc() && n.used() < 1<<20 })
	sender.Write(data[6<<20:])
	sender.Close()
	sending.Wait()

	listed, err := g.ListParts(t.Context(), &s3.ListPartsInput{Bucket: bucket, Key: upload.Key, UploadId: upload.UploadId})
	if check(t, err); len(listed.Parts) != 1 {
		t.Fatalf("%d parts are listed", len(listed.Parts))
	}
	upload.MultipartUpload.Parts = []types.CompletedPart{{PartNumber: listed.Parts[0].PartNumber, ETag: listed.Parts[0].ETag}}
	if _, err := g.CompleteMultipartUpload(t.Context(), upload); !strings.Contains(fmt.Sprint(err), "InvalidPart") {
		t.Errorf("its completion gives %v", err)
	}
	g.has("film", []byte("earlier"))

	upload.MultipartUpload.Parts = nil
	_, err = g.part(upload, 1, data)
	check(t, err)
	_, err = g.CompleteMultipartUpload(t.Context(), upload)
	check(t, err)
	g.has("film", data)
}

func TestAnUploadIsEnrolledOnceForItsParts(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, "4").collection("1GB", "--retention", "0")
	g, data := n.gateway().withBucket(), noise(1<<20)
	g.put("film", noise(2<<20))
	upload := g.begin("film")
	for _, number := range []int32{2, 1} {
		upload.MultipartUpload.Parts = nil
		_, err := g.part(upload, number, data[number:])
		check(t, err)
	}
	c, err := client.Open(n.Home)
	check(t, err)
	defer c.Close()
	rosters, err := c.List(t.Context(), client.ListOptions{Prefix: manifest.RosterPrefix})
	if check(t, err); len(rosters.Entries) != 1 || len(n.revisions(rosters.Entries[0].Name)) != 1 {
		t.Fatalf("the rosters are %+v", rosters.Entries)
	}
	_, err = g.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: bucket, Key: upload.Key})
	check(t, err)
	eventually(t, "gc has freed the earlier object", func() bool { return n.gc() && n.used() < 3<<20 && n.used() > 1<<20 })
	_, err = g.CompleteMultipartUpload(t.Context(), upload)
	check(t, err)
	g.has("film", data[1:])
}

// That is what a completion can leave if a gap hides the fence of a sweep. Here the object's block is put back after its chunks have gone.
func TestARepeatedCompletionVouchesForNoObjectWithoutItsChunks(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, "4").collection("1GB", "--retention", "0")
	g := n.gateway().withBucket()
	upload, err := g.part(g.begin("film"), 1, noise(2<<20))
	check(t, err)
	for range 2 {
		_, err = g.CompleteMultipartUpload(t.Context(), upload)
		check(t, err)
	}
	c, err := client.Open(n.Home)
	check(t, err)
	defer c.Close()
	page, err := c.List(t.Context(), client.ListOptions{Prefix: "s3/maps/film"})
	check(t, err)
	object, err := c.Get(t.Context(), page.Entries[0].Name, client.GetOptions{})
	check(t, err)
	_, err = g.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: bucket, Key: upload.Key})
	check(t, err)
	eventually(t, "gc has freed it", func() bool { return n.gc() && n.used() < 1<<18 })
	_, err = c.Put(t.Context(), page.Entries[0].Name, object.Data, client.PutOptions{})
	check(t, err)
	if _, err := g.CompleteMultipartUpload(t.Context(), upload); err == nil {
		t.Error("the completion succeeds")
	}
}
