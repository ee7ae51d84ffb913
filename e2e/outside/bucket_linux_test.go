package outside

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

var (
	bucketName = "scans"
	keptKeys   = []string{"deed", "maps/peru"} // these are never deleted, so that no delete of unknown outcome can excuse a 404
	objectKeys = append([]string{"draft"}, keptKeys...)
)

// A bucket is in a collection with no retention. During a storm, clients use it through two S3 gateways, one of which
// keeps being killed, while gc runs beside them. S3 shows no revisions, so an object is known by its size, which no other has.
type bucket struct {
	owner    *curator
	gateways [2]atomic.Pointer[s3Gateway]
	editions atomic.Int64

	mu     sync.Mutex
	record []*call
}

type s3Gateway struct {
	*s3.Client
	stranger *s3.Client
	process  *os.Process
}

// startBucket needs level 5. It returns the last check, for when the storm has settled.
func (s *storm) startBucket() (finish func()) {
	b := &bucket{owner: s.newCurator("0")}
	s.erasers = append(s.erasers, b.owner.key())
	s.t.Cleanup(func() {
		s.load.stopped.Store(true)
		s.load.clients.Wait()
		b.judge()
	})
	must(s.t, errors.Join(b.replaceGateway(0), b.replaceGateway(1)))
	eventually(s.t, "the bucket is made", func() error {
		b.anyGateway().CreateBucket(s.t.Context(), &s3.CreateBucketInput{Bucket: &bucketName})
		_, err := b.anyGateway().HeadBucket(s.t.Context(), &s3.HeadBucketInput{Bucket: &bucketName})
		return err
	})
	anyKey := func() string { return objectKeys[rand.IntN(len(objectKeys))] }
	for range 2 {
		s.load.repeat(700*time.Millisecond, func(turn int) { b.write(anyKey(), turn) })
		s.load.repeat(300*time.Millisecond, func(int) { b.read(anyKey()) })
	}
	s.load.repeat(time.Second, func(int) { b.list() })
	s.load.repeat(2*time.Second, func(int) { b.owner.shell.run("gc") })
	s.load.repeat(5*time.Second, func(int) {
		tallied.fault("S3 gateway killed")
		if err := b.replaceGateway(1); err != nil {
			s.t.Error(err)
		}
	})
	return func() { s.check(objectsOutlast, b.outlastsItsGateways) }
}

// replaceGateway starts one that has only the owner's key, and then kills the one before it.
func (b *bucket) replaceGateway(i int) error {
	n := b.owner.net
	home := fmt.Sprint(b.owner.home, "-s3-", int64(now()))
	key, err := os.ReadFile(filepath.Join(b.owner.home, "identity.key"))
	if err := errors.Join(err, os.Mkdir(home, 0o700), os.WriteFile(filepath.Join(home, "identity.key"), key, 0o600)); err != nil {
		return err
	}
	process := n.spawn(filepath.Base(home), []string{filepath.Join(bin, "lanternpost-s3"), "--home", home, "--genesis", n.Genesis, "--listen", "127.0.0.1:0", "--timeout", callTimeout})
	var endpoint string
	for began := now(); endpoint == ""; time.Sleep(landing) {
		log, _ := os.ReadFile(home + ".log")
		if endpoint = string(address.Find(log)); now()-began > patience {
			process.Kill()
			return fmt.Errorf("an S3 gateway does not listen: %s", log)
		}
	}
	var keys struct {
		Access string `json:"access_key"`
		Secret string `json:"secret_key"`
	}
	text, err := os.ReadFile(filepath.Join(home, "s3.json"))
	err = errors.Join(err, json.Unmarshal(text, &keys))
	// Each secret needs a client of its own, since a client remembers the first one that it has signed with.
	connect := func(secret string) *s3.Client {
		return s3.New(s3.Options{
			BaseEndpoint: &endpoint, UsePathStyle: true, Region: "us-east-1", Retryer: aws.NopRetryer{}, HTTPClient: &http.Client{Timeout: patience},
			Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
				return aws.Credentials{AccessKeyID: keys.Access, SecretAccessKey: secret}, nil
			}),
		})
	}
	if old := b.gateways[i].Swap(&s3Gateway{connect(keys.Secret), connect("a wrong secret"), process}); old != nil {
		old.process.Kill()
	}
	return err
}

func (b *bucket) anyGateway() *s3Gateway { return b.gateways[rand.IntN(len(b.gateways))].Load() }

// object returns the bytes that go with a size. All of one key begin alike, so that a write needs chunks that gc is about to erase.
func object(key string, size int) []byte {
	data := make([]byte, max(size-8, 0))
	rand.NewChaCha8(sha256.Sum256([]byte(key))).Read(data)
	return binary.BigEndian.AppendUint64(data, uint64(size))
}

func httpStatus(err error) int {
	if failure, ok := errors.AsType[*awshttp.ResponseError](err); ok {
		return failure.HTTPStatusCode()
	}
	return 0
}

// note records a call that has just ended. Only a status from 400 to 499 says that a write has had no effect.
func (b *bucket) note(c *call, err error) {
	switch status := httpStatus(err); {
	case err == nil:
	case c.Op == get && status == http.StatusNotFound:
		c.Content, c.Said = tombstone, err.Error()
	case status/100 == 4:
		c.Code, c.Said = refused, err.Error()
	default:
		c.Code, c.Said = unknown, err.Error()
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	c.Ended, b.record = now(), append(b.record, c)
}

func (b *bucket) write(key string, turn int) {
	g, ctx := b.anyGateway(), b.owner.Context()
	data := object(key, []int{100, 40_000, 1_200_000}[rand.IntN(3)]+int(b.editions.Add(1)))
	c := &call{Op: put, Block: key, Content: fmt.Sprint(len(data)), Began: now()}
	input := &s3.PutObjectInput{Bucket: &bucketName, Key: &key, Body: bytes.NewReader(data)}
	var err error
	switch {
	case turn%2 == 0 && !slices.Contains(keptKeys, key):
		c.Op, c.Content = remove, tombstone
		_, err = g.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &bucketName, Key: &key})
	case turn%10 == 3:
		other := md5.Sum(data[1:])
		c.Outlawed, input.ContentMD5 = true, new(base64.StdEncoding.EncodeToString(other[:]))
		_, err = g.PutObject(ctx, input)
	case turn%10 == 7:
		c.Outlawed = true
		_, err = g.stranger.PutObject(ctx, input)
	case turn%5 == 0:
		err = g.putAsAPart(ctx, key, data)
	default:
		_, err = g.PutObject(ctx, input)
	}
	b.note(c, err)
}

func (g *s3Gateway) putAsAPart(ctx context.Context, key string, data []byte) error {
	upload, err := g.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &bucketName, Key: &key})
	if err != nil {
		return err
	}
	first := new(int32(1))
	part, err := g.UploadPart(ctx, &s3.UploadPartInput{Bucket: &bucketName, Key: &key, UploadId: upload.UploadId, PartNumber: first, Body: bytes.NewReader(data)})
	if err != nil {
		return err
	}
	parts := &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: first, ETag: part.ETag}}}
	_, err = g.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{Bucket: &bucketName, Key: &key, UploadId: upload.UploadId, MultipartUpload: parts})
	return err
}

func (b *bucket) read(key string) (c *call, data []byte) {
	c = &call{Op: get, Block: key, Began: now()}
	answer, err := b.anyGateway().GetObject(b.owner.Context(), &s3.GetObjectInput{Bucket: &bucketName, Key: &key})
	if err == nil {
		defer answer.Body.Close()
		data, err = io.ReadAll(answer.Body)
		if c.Content = fmt.Sprint(len(data)); !bytes.Equal(data, object(key, len(data))) {
			c.Content += " wrong bytes"
		}
	}
	b.note(c, err)
	return c, data
}

// list counts as a read of every key.
func (b *bucket) list() {
	began := now()
	page, err := b.anyGateway().ListObjectsV2(b.owner.Context(), &s3.ListObjectsV2Input{Bucket: &bucketName})
	if err != nil {
		page = new(s3.ListObjectsV2Output)
	}
	listed := map[string]string{}
	for _, key := range objectKeys {
		listed[key] = tombstone
	}
	for _, entry := range page.Contents {
		listed[*entry.Key] = fmt.Sprint(*entry.Size)
	}
	for key, content := range listed {
		b.note(&call{Client: "listing", Op: get, Block: key, Content: content, Began: began}, err)
	}
}

// outlastsItsGateways wants each object back through new ones, after a last gc, and with a receipt that verifies.
func (b *bucket) outlastsItsGateways() {
	owner := b.owner
	must(owner.T, errors.Join(b.replaceGateway(0), b.replaceGateway(1)))
	owner.insist("gc")
	for _, key := range objectKeys {
		var c *call
		var data []byte
		eventually(owner.T, key+" is read", func() error {
			if c, data = b.read(key); c.Code != done {
				return errors.New(c.Said)
			}
			return nil
		})
		if receipt := owner.home + "-receipt"; c.Content != tombstone {
			owner.insist("receipt", "s3/"+bucketName+"/"+key, "-o", receipt)
			owner.exits(done, "verify", receipt, owner.file(filepath.Join("objects", key), data), "--genesis", owner.net.Genesis)
		}
	}
	b.list()
}

// Each of these says whether it bears on an S3 call, and whether that broke it, given the calls to the same key.
var objectRules = map[string]func(c *call, key []*call) (judged, broken bool){
	objectIsWhole: func(c *call, key []*call) (bool, bool) {
		return c.Op == get && c.Code == done && c.Content != tombstone, !sentBefore(c, c.Ended, key)
	},
	objectIsCurrent: func(c *call, key []*call) (bool, bool) {
		neverWritten := &call{Op: remove, Content: tombstone, Began: -1, Ended: -1}
		return c.Op == get && c.Code == done, !slices.ContainsFunc(append(key, neverWritten), func(w *call) bool {
			buries := func(later *call) bool {
				return w.saved() && later.saved() && w.Ended < later.Began && later.Ended < c.Began
			}
			return w.mayHaveHit() && w.Content == c.Content && w.Began < c.Ended && !slices.ContainsFunc(key, buries)
		})
	},
	falseUploadRefused: func(c *call, key []*call) (bool, bool) {
		return c.Outlawed, slices.ContainsFunc(key, func(other *call) bool { return other.Code == done && other.Content == c.Content })
	},
}

func (b *bucket) judge() {
	for i := range b.gateways {
		if g := b.gateways[i].Load(); g != nil {
			g.process.Kill()
		}
	}
	var lines bytes.Buffer
	keys, outcomes := map[string][]*call{}, map[string]int{}
	for _, c := range b.record {
		json.NewEncoder(&lines).Encode(c)
		keys[c.Block] = append(keys[c.Block], c)
		outcomes[fmt.Sprint(c.Op, "/", c.Code)]++
	}
	b.owner.file("objects.jsonl", lines.Bytes())
	b.owner.Logf("%d S3 calls; by outcome %v", len(b.record), outcomes)
	tallied.count("S3 calls", len(b.record))
	for name, rule := range objectRules {
		for _, c := range b.record {
			if judged, broken := rule(c, keys[c.Block]); judged {
				b.owner.judge(name, !broken, c)
			}
		}
	}
}

func TestEachRuleOfObjectsCatchesItsViolation(t *testing.T) {
	sound := []call{
		{Op: get, Content: tombstone}, {Op: put, Content: "1"}, {Op: put, Content: "2", Code: unknown}, {Op: put, Content: "3"},
		{Op: put, Content: "4", Code: unknown, Outlawed: true}, {Op: put, Content: "5", Code: refused}, {Op: get, Content: "3"}, {Op: get, Content: "2"},
	}
	violations := map[string][]string{
		objectIsWhole: {"3 wrong bytes", "5"}, objectIsCurrent: {"1", tombstone}, falseUploadRefused: {"4"},
	}
	for name, rule := range objectRules {
		breaks := func(calls ...call) bool {
			record := inTurn(calls...)
			return slices.ContainsFunc(record, func(c *call) bool { judged, broken := rule(c, record); return judged && broken })
		}
		if breaks(sound...) || violations[name] == nil {
			t.Errorf("%q breaks on a sound record, or has no violation to catch", name)
		}
		for _, content := range violations[name] {
			if !breaks(append(sound, call{Op: get, Content: content})...) {
				t.Errorf("%q lets a read of %q pass", name, content)
			}
		}
	}
}
