package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/wire/shelf"
	"lanternpost.org/lanternpost/proof"
)

var bucket = new("maps")

func (g *gateway) withBucket() *gateway {
	_, err := g.CreateBucket(g.t.Context(), &s3.CreateBucketInput{Bucket: bucket})
	check(g.t, err)
	return g
}

// put returns the id of the version, if it has one.
func (g *gateway) put(key string, data []byte) string {
	g.t.Helper()
	out, err := g.PutObject(g.t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: &key, Body: bytes.NewReader(data)})
	check(g.t, err)
	return aws.ToString(out.VersionId)
}

// fill puts so many objects, from key0 on.
func (g *gateway) fill(count int, data []byte) []types.ObjectIdentifier {
	objects := make([]types.ObjectIdentifier, count)
	var puts errgroup.Group
	puts.SetLimit(16)
	for i := range objects {
		objects[i].Key = new(fmt.Sprint("key", i))
		puts.Go(func() error {
			_, err := g.PutObject(g.t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: objects[i].Key, Body: bytes.NewReader(data)})
			return err
		})
	}
	check(g.t, puts.Wait())
	return objects
}

func (g *gateway) get(key string) ([]byte, error) {
	out, err := g.GetObject(g.t.Context(), &s3.GetObjectInput{Bucket: bucket, Key: &key})
	if err != nil {
		return nil, err
	}
	defer out.Body.Close()
	data := bytes.NewBuffer(make([]byte, 0, *out.ContentLength+bytes.MinRead))
	_, err = data.ReadFrom(out.Body)
	return data.Bytes(), err
}

func (g *gateway) has(key string, want []byte) {
	g.t.Helper()
	if got, err := g.get(key); !bytes.Equal(got, want) || err != nil {
		g.t.Errorf("%q has %d other bytes: %v", key, len(got), err)
	}
}

// list returns keys and common prefixes, in pages of two.
func (g *gateway) list(prefix, delimiter string) (all []string) {
	pages := s3.NewListObjectsV2Paginator(g, &s3.ListObjectsV2Input{Bucket: bucket, Prefix: &prefix, Delimiter: &delimiter, MaxKeys: new(int32(2))})
	for pages.HasMorePages() {
		page, err := pages.NextPage(g.t.Context())
		check(g.t, err)
		before := len(all)
		for _, o := range page.Contents {
			all = append(all, *o.Key)
		}
		for _, p := range page.CommonPrefixes {
			all = append(all, *p.Prefix)
		}
		slices.Sort(all[before:])
	}
	return all
}

// send makes a request that is signed for some content, whatever its body is.
func (g *gateway) send(method, path string, signed []byte, body io.Reader) (*http.Response, error) {
	return http.DefaultClient.Do(g.request(method, path, signed, body))
}

func (g *gateway) request(method, path string, signed []byte, body io.Reader, headers ...string) *http.Request {
	r, _ := http.NewRequest(method, g.endpoint+"/maps/"+path, body)
	hash := fmt.Sprintf("%x", sha256.Sum256(signed))
	r.ContentLength = int64(len(signed))
	r.Header.Set("X-Amz-Content-Sha256", hash)
	for pair := range slices.Chunk(headers, 2) {
		r.Header.Set(pair[0], pair[1])
	}
	keys, _ := g.Options().Credentials.Retrieve(r.Context())
	if err := v4.NewSigner().SignHTTP(r.Context(), keys, r, hash, "s3", "us-east-1", time.Now()); err != nil {
		g.t.Error(err)
	}
	return r
}

// used returns the bytes that count against the collection's quota.
func (n *network) used() int {
	var usage struct{ Bytes int }
	out, err := n.run("usage", "--json")
	check(n.T, errors.Join(err, json.Unmarshal(out, &usage)))
	return usage.Bytes
}

// gc runs that, and reports whether it has left nothing waiting. What waits does not count as used.
func (n *network) gc() bool {
	var result struct {
		Waiting int `json:"waiting_bytes"`
	}
	out, err := n.run("gc", "--json")
	return errors.Join(err, json.Unmarshal(out, &result)) == nil && result.Waiting == 0
}

func status(err error) int {
	if failure, ok := errors.AsType[*awshttp.ResponseError](err); ok {
		return failure.HTTPStatusCode()
	}
	return 0
}

func TestTwoGatewaysServeOneCollection(t *testing.T) {
	n := startNetwork(t, "7")
	one, other := n.gateway().withBucket(), n.gateway()

	long := strings.Repeat("é", 300)
	keys := []string{"a", "a\tb", "a b", "a!", "a/1", "a/2", "a/3", "a~", "a\u0085", "aé", long, long + "/x", long + "/y", long + "1", long + "2", long + "3", "ü"}
	for _, key := range slices.Backward(keys) {
		one.put(key, []byte(key))
		other.has(key, []byte(key))
	}
	owner, err := home.Identity(n.Home)
	check(t, err)
	n.does("put", shelf.Name(owner.Key(), "s3/maps/junk"), n.Genesis)
	_, err = one.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: bucket, Key: new("junk")})
	check(t, err)
	for i := 0; ; i++ {
		if stray := fmt.Sprint("s3/maps/", i); slices.Contains(shelf.Spans(owner.Key(), stray), proof.NewBlockID(owner.Key(), stray).Prefix(16)) {
			n.does("put", stray, n.Genesis)
			break
		}
	}
	for query, want := range map[[2]string][]string{
		{"", ""}: keys, {"a/", "/"}: keys[4:7], {long + "/", ""}: keys[11:13],
		{"", "/"}: slices.Concat(keys[:4], []string{"a/"}, keys[7:11], []string{long + "/"}, keys[13:]),
	} {
		if got := other.list(query[0], query[1]); !slices.Equal(got, want) {
			t.Errorf("the listing for %.20q is %.20q", query, got)
		}
	}

	var winners atomic.Int32
	var racing sync.WaitGroup
	for _, g := range []*gateway{one, other, one, other} {
		racing.Go(func() {
			if _, err := g.PutObject(t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: new("lock"), IfNoneMatch: new("*")}); err == nil {
				winners.Add(1)
			}
		})
	}
	if racing.Wait(); winners.Load() != 1 {
		t.Errorf("%d writers have made one object", winners.Load())
	}

	for _, size := range []int{100, 3 << 20} {
		data, dir := noise(size), t.TempDir()
		one.put("deed", data)
		reply, err := one.send("PUT", "deed", noise(size), bytes.NewReader(noise(size)))
		if check(t, err); reply.StatusCode != http.StatusBadRequest {
			t.Errorf("a body that was not signed gets %s", reply.Status)
		}
		other.has("deed", data)
		reply, err = other.send("GET", "deed?receipt", nil, nil)
		check(t, err)
		receipt, err := io.ReadAll(reply.Body)
		check(t, errors.Join(err, os.WriteFile(dir+"/receipt", receipt, 0o644), os.WriteFile(dir+"/true", data, 0o644), os.WriteFile(dir+"/false", noise(size), 0o644)))
		_, ofTrue := n.run("verify", dir+"/receipt", dir+"/true")
		if _, ofFalse := n.run("verify", dir+"/receipt", dir+"/false"); ofTrue != nil || fmt.Sprint(ofFalse) != "exit status 7" {
			t.Errorf("the receipt for %d bytes gives %v for those, and %v for others", size, ofTrue, ofFalse)
		}
	}

	for _, want := range types.BucketVersioningStatus("").Values() {
		_, err := one.PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{Bucket: bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: want}})
		check(t, err)
		got, err := other.GetBucketVersioning(t.Context(), &s3.GetBucketVersioningInput{Bucket: bucket})
		if check(t, err); got.Status != want {
			t.Errorf("versioning is %q, and the other gateway says %q", want, got.Status)
		}
	}
}

func TestWhatIsNotConfirmedIsA503(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, "7")
	g := n.gateway().withBucket()
	g.put("atlas", noise(100))
	n.signalPeers(syscall.SIGSTOP, 3)
	defer n.signalPeers(syscall.SIGCONT, 3)
	eventually(t, "the signals have taken effect", func() bool { _, err := n.run("ls", "--blocks", "--timeout", "1s"); return err != nil })
	var asking sync.WaitGroup
	for what, ask := range map[string]func() error{
		"an object": func() error { _, err := g.get("atlas"); return err },
		"no object": func() error { _, err := g.get("nothing"); return err },
		"a listing": func() error {
			_, err := g.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: bucket})
			return err
		},
	} {
		asking.Go(func() {
			if err := ask(); status(err) != http.StatusServiceUnavailable {
				t.Errorf("%s gives %v", what, err)
			}
		})
	}
	asking.Wait()
}

func TestAKilledGatewayLeavesNoPartialObjectAndGCFreesOnlyWhatIsGone(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, "7")
	doomed, g := n.gateway().withBucket(), n.gateway()
	kept, film := noise(2<<20), noise(6<<20)
	doomed.put("deleted", noise(4<<20))
	doomed.put("replaced", noise(4<<20))
	doomed.put("replaced", kept)
	_, err := doomed.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: bucket, Key: new("deleted")})
	check(t, err)
	upload := func(key string) *s3.CompleteMultipartUploadInput {
		begun, err := doomed.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: bucket, Key: &key})
		check(t, err)
		parts := new(types.CompletedMultipartUpload)
		for data := range slices.Chunk(film, 5<<20) {
			number := int32(len(parts.Parts) + 1)
			part, err := doomed.UploadPart(t.Context(), &s3.UploadPartInput{Bucket: bucket, Key: &key, UploadId: begun.UploadId, PartNumber: &number, Body: bytes.NewReader(data)})
			check(t, err)
			parts.Parts = append(parts.Parts, types.CompletedPart{PartNumber: &number, ETag: part.ETag})
		}
		return &s3.CompleteMultipartUploadInput{Bucket: bucket, Key: &key, UploadId: begun.UploadId, MultipartUpload: parts}
	}
	_, err = doomed.CompleteMultipartUpload(t.Context(), upload("early"))
	check(t, err)
	late := upload("late")

	const saved = 22 << 20
	for _, key := range []string{"replaced", "new"} {
		data := noise(16 << 20)
		stall, end := io.Pipe()
		defer end.Close()
		go doomed.send("PUT", key, data, io.MultiReader(bytes.NewReader(data[:8<<20]), stall))
	}
	eventually(t, "both writes are half stored", func() bool { return n.used() > saved+12<<20 })
	doomed.process.Signal(syscall.SIGKILL)

	const needed = 14 << 20
	eventually(t, "gc has freed the rest", func() bool { return n.gc() && n.used() < needed+1<<20 })
	_, err = g.CompleteMultipartUpload(t.Context(), late)
	check(t, err)
	g.has("replaced", kept)
	g.has("early", film)
	g.has("late", film)
	if keys := g.list("", ""); !slices.Equal(keys, []string{"early", "late", "replaced"}) {
		t.Errorf("the bucket has %q", keys)
	}
	if report, err := n.run("check"); err != nil {
		t.Errorf("%v: %s", err, report)
	}
}
