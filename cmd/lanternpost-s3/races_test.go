package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"lanternpost.org/lanternpost/internal/base/slow"
)

// blocks returns the names with a prefix.
func (n *network) blocks(prefix string) (names []string) {
	var listed []struct{ Name string }
	check(n.T, json.Unmarshal([]byte(n.does("ls", "--blocks", "--prefix", prefix, "--json")), &listed))
	for _, b := range listed {
		names = append(names, b.Name)
	}
	return names
}

// rewrite saves a block again with a plain write, as edit leaves its bytes.
func (n *network) rewrite(name string, edit func([]byte) []byte) {
	file := filepath.Join(n.TempDir(), "block")
	n.does("get", name, "-o", file)
	data, err := os.ReadFile(file)
	check(n.T, err)
	check(n.T, os.WriteFile(file, edit(data), 0o600))
	n.does("put", name, file)
}

func TestACopyOntoItselfUndoesNoPut(t *testing.T) {
	slow.Test(t)
	g := startNetwork(t, "4").gateway().withBucket()
	for _, conditional := range []bool{true, false} {
		key := fmt.Sprint("film-", conditional)
		g.put(key, noise(16<<20))
		old, _ := g.ask("HEAD", key, nil)
		headers := []string{"X-Amz-Copy-Source", "maps/" + key, "X-Amz-Metadata-Directive", "REPLACE", "X-Amz-Checksum-Algorithm", "SHA256"} // so all of it is read
		if conditional {
			headers = append(headers, "X-Amz-Copy-Source-If-Match", old.Header.Get("ETag"))
		}
		copying := g.dial(g.request("PUT", key, nil, nil, headers...))
		g.expect(200, "HEAD", key, "") // by when the copy has read its source
		g.put(key, []byte("new"))
		_, err := copying.Read(make([]byte, 1))
		check(t, err)
		g.has(key, []byte("new"))
	}
}

func TestABucketComesBackAsItWas(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, "4")
	g := n.gateway().withBucket().withVersions()
	first, second := g.put("peru", []byte("first")), g.put("peru", []byte("second"))
	g.remove("peru", first, second)
	g.expect(204, "DELETE", "", "")
	n.does("cancel", "s3/maps/peru")
	third := g.withBucket().put("peru", []byte("third"))
	if ids := g.versions("peru"); !slices.Equal(ids, []string{third, second, first}) {
		t.Errorf("the key has the versions %q", ids)
	}
}

func TestABucketIsNotDeletedOverAPut(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, "4")
	g := n.gateway()
	for i, putter := range []*gateway{g, n.gateway()} {
		g.withBucket()
		const uploads = 200
		for i := range uploads {
			g.begin(fmt.Sprint("abandoned", i))
		}
		deleted := make(chan error)
		go func() { _, err := g.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: bucket}); deleted <- err }()
		for begun := false; !begun; { // it has looked for objects once it ends the first upload
			left, err := g.ListMultipartUploads(t.Context(), &s3.ListMultipartUploadsInput{Bucket: bucket})
			begun = err != nil || len(left.Uploads) < uploads
		}
		resume := func() {}
		if putter != g { // which may go on taking puts for a moment after a delete
			resume = pause(t, g.process)
			putter.ask("HEAD", "", nil)
		}
		_, put := putter.PutObject(t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: new("peru"), Body: strings.NewReader("map")})
		resume()
		if err := <-deleted; err == nil && put == nil {
			t.Fatalf("gateway %d: both the put and the delete have succeeded", i)
		} else if err != nil {
			g.has("peru", []byte("map"))
			g.remove("peru")
		}
	}
}

func TestAPartThatRacesACompletionIsNotLeftBehind(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, "4")
	g := n.gateway().withBucket()
	for range 3 {
		upload, err := g.part(g.begin("film"), 1, []byte("the only part"))
		check(t, err)
		var sending, begun sync.WaitGroup
		const senders = 8
		for first := range int32(senders) {
			begun.Add(1)
			sending.Go(func() {
				once := sync.OnceFunc(begun.Done)
				defer once()
				for number := 2 + first; ; number += senders {
					if _, err := g.UploadPart(t.Context(), &s3.UploadPartInput{Bucket: bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: &number}); err != nil {
						return
					} else if number > 50 {
						once()
					}
				}
			})
		}
		begun.Wait()
		_, err = g.CompleteMultipartUpload(t.Context(), upload)
		check(t, err)
		sending.Wait()
	}
	if left := n.blocks("s3.parts/"); len(left) > 0 {
		t.Errorf("%d parts are left", len(left))
	}
}

func TestAnAbortGivesNoOrder(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, "4")
	g := n.gateway().withBucket()
	g.put("deed", []byte("precious"))
	uploads := []*s3.CompleteMultipartUploadInput{g.begin("deed"), g.begin("unwritten")}
	g.remove("deed")
	before := n.does("orders", "--prefix", "s3/maps/", "--json")
	for _, upload := range uploads {
		g.expect(204, "DELETE", *upload.Key+"?uploadId="+*upload.UploadId, "")
	}
	revisionsIn := func(text string) string {
		var orders []struct{ Name, Revision string }
		check(t, json.Unmarshal([]byte(text), &orders))
		return fmt.Sprint(orders)
	}
	if after := n.does("orders", "--prefix", "s3/maps/", "--json"); revisionsIn(after) != revisionsIn(before) || strings.Contains(after, "unwritten") {
		t.Errorf("the orders were %s, and are %s", before, after)
	}
}

func TestABlockCannotShowAnotherKeyInAListing(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, "4")
	g := n.gateway().withBucket()
	g.put("ann/peru", []byte("Ann's"))
	g.put("bob/peru", []byte("Bob's own"))
	n.rewrite(n.blocks("s3/maps/ann/")[0], func(data []byte) []byte { return bytes.Replace(data, []byte(`"ann/`), []byte(`"bob/`), 1) })
	if keys := g.list("", ""); !slices.Equal(keys, []string{"ann/peru", "bob/peru"}) {
		t.Errorf("the listing has %q", keys)
	}
}

func TestASecondGatewayAdmitsNothingThatCannotFit(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, "4").collection("10MB")
	one, other := n.gateway().withBucket(), n.gateway()
	one.put("first", noise(6_000_000))
	reply, text := other.ask("PUT", "second", noise(8_000_000))
	if reply.StatusCode != http.StatusForbidden || !bytes.Contains(text, []byte("nothing was stored")) {
		t.Errorf("the second gets %s: %s", reply.Status, text)
	}
}
