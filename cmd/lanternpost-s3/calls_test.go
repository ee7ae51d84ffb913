package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"

	"lanternpost.org/lanternpost/internal/base/slow"
)

// supportedCalls are those of docs/s3.md.
var supportedCalls = regexp.MustCompile(`^((Create|Head|Delete)Bucket|List(Buckets|Objects|ObjectsV2|ObjectVersions|Parts|MultipartUploads)|(Put|Get|Delete)(Bucket|Object)Tagging|` +
	`(Put|Get)BucketVersioning|GetBucket(Location|Acl|OwnershipControls|Policy|Cors)|GetObject(LockConfiguration|Attributes)|(Put|Head|Get|Copy|Delete)Object|DeleteObjects|` +
	`(Create|Abort|Complete)MultipartUpload|UploadPart(Copy)?)$`)

// call makes one of the SDK's calls with some fields set, whether or not those are all that it needs.
func (g *gateway) call(name string, fields map[string]string) error {
	method := reflect.ValueOf(g.Client).MethodByName(name)
	in := reflect.New(method.Type().In(1).Elem())
	for name, text := range fields {
		f := in.Elem().FieldByName(name)
		if !f.IsValid() {
			continue
		} else if f.Kind() == reflect.Pointer {
			f.Set(reflect.New(f.Type().Elem()))
			f = f.Elem()
		}
		switch f.Kind() {
		case reflect.String:
			f.SetString(text)
		case reflect.Bool:
			f.SetBool(true)
		case reflect.Int32, reflect.Int64:
			f.SetInt(1)
		}
	}
	options := func(o *s3.Options) {
		o.DisableS3ExpressSessionAuth = new(true)
		o.APIOptions = append(o.APIOptions, func(stack *middleware.Stack) error {
			_, _ = stack.Initialize.Remove("OperationInputValidation") // which a call without required fields lacks
			return nil
		})
		// Some calls put a prefix on the host.
		o.HTTPClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(context.Context, string, string) (net.Conn, error) {
			return net.Dial("tcp", strings.TrimPrefix(g.endpoint, "http://"))
		}}}
	}
	err, _ := method.Call([]reflect.Value{reflect.ValueOf(g.t.Context()), in, reflect.ValueOf(options)})[1].Interface().(error)
	return err
}

func TestWhatIsNotOnTheListIsRefusedAndChangesNothing(t *testing.T) {
	n := startNetwork(t, "4")
	g := n.gateway().withBucket()
	check(t, g.call("CreateBucket", map[string]string{"Bucket": "empty"}))
	g.put("log", []byte("first"))
	before := n.does("ls", "--blocks", "--json")

	refused := 0
	for method := range reflect.TypeOf(g.Client).Methods() {
		if method.Type.NumIn() != 4 || supportedCalls.MatchString(method.Name) {
			continue
		}
		for _, name := range []string{*bucket, "empty"} {
			if err := g.call(method.Name, map[string]string{"Bucket": name, "Key": "log", "RenameSource": "log", "RequestRoute": "route"}); status(err) != http.StatusNotImplemented {
				t.Errorf("%s gives %v", method.Name, err)
			}
		}
		refused++
	}
	if refused < 70 {
		t.Errorf("only %d calls were found to try", refused)
	}

	// Whatever else the SDK can say in a call that changes something must be refused.
	honoured := regexp.MustCompile(`^(Bucket|Key|Body|UploadId|PartNumber|VersionId|Content.*|CacheControl|Expires|Metadata.*|Tagging.*|Checksum.*|WebsiteRedirectLocation|If.*|` +
		`CopySource(If.*|Range)?|Expected.*Owner|RequestPayer|BypassGovernanceRetention|CreateBucketConfiguration|Delete|MultipartUpload|MpuObjectSize)$`)
	for _, name := range []string{"PutObject", "CopyObject", "CreateMultipartUpload", "UploadPart", "UploadPartCopy", "CompleteMultipartUpload", "DeleteObject", "DeleteObjects", "CreateBucket"} {
		for field := range reflect.ValueOf(g.Client).MethodByName(name).Type().In(1).Elem().Fields() {
			if !field.IsExported() || honoured.MatchString(field.Name) {
				continue
			}
			fields := map[string]string{"Bucket": *bucket, "Key": "log", "CopySource": "maps/log", "UploadId": "1", "PartNumber": "", field.Name: "public-read"}
			if err := g.call(name, fields); status(err) != http.StatusNotImplemented {
				t.Errorf("%s with %s gives %v", name, field.Name, err)
			}
		}
	}
	for _, r := range [][]string{
		{"PUT", "log", "Content-Range", "bytes 5-10/11"}, {"PUT", "log", "Range", "bytes=5-"}, {"PUT", "log", "If-Unmodified-Since", "Mon, 01 Jan 2001 00:00:00 GMT"},
		{"DELETE", "log", "If-None-Match", "*"}, {"PUT", "log?versionId=null"}, {"PUT", "log?append"}, {"PUT", "log?x-amz-acl=public-read"}, {"PUT", "log?x-amz-copy-source=maps%2Flog"},
		{"DELETE", "log?uploadid=1"}, {"DELETE", "log?acl"}, {"PUT", "log?partNumber=1"}, {"PATCH", "log"}, {"POST", ""},
	} {
		if reply, _ := g.ask(r[0], r[1], []byte("second"), r[2:]...); reply.StatusCode != http.StatusNotImplemented {
			t.Errorf("%q gives %s", r, reply.Status)
		}
	}
	g.has("log", []byte("first"))
	if after := n.does("ls", "--blocks", "--json"); after != before {
		t.Errorf("the blocks were\n%s\nand are\n%s", before, after)
	}

	// A key that is only slashes must not be taken for its bucket.
	for _, key := range []string{"/", "//"} {
		_ = g.call("DeleteObject", map[string]string{"Bucket": "empty", "Key": key})
		check(t, g.call("HeadBucket", map[string]string{"Bucket": "empty"}))
		if g.call("PutObject", map[string]string{"Bucket": *bucket, "Key": key}) == nil && !slices.Contains(g.list("", ""), key) {
			t.Errorf("a put of %q succeeds, and saves nothing", key)
		}
	}
}

// ask makes a signed request in the bucket, with pairs of headers, and returns the reply and its body.
func (g *gateway) ask(method, path string, body []byte, headers ...string) (*http.Response, []byte) {
	g.t.Helper()
	reply, err := http.DefaultClient.Do(g.request(method, path, body, bytes.NewReader(body), headers...))
	check(g.t, err)
	defer reply.Body.Close()
	text, err := io.ReadAll(reply.Body)
	check(g.t, err)
	return reply, text
}

// dial sends the whole of a request before it reads anything, as a proxy does.
func (g *gateway) dial(r *http.Request) net.Conn {
	g.t.Helper()
	conn, err := net.Dial("tcp", r.Host)
	check(g.t, err)
	g.t.Cleanup(func() { conn.Close() })
	check(g.t, conn.SetDeadline(time.Now().Add(patience)))
	check(g.t, r.Write(conn))
	return conn
}

func TestRepliesMisleadNoClient(t *testing.T) {
	n := startNetwork(t, "4")
	g := n.gateway().withBucket()

	g.put("film", []byte("the first cut"))
	first, _ := g.ask("GET", "film", nil)
	g.withBucket() // again, which changes nothing
	if reply, rest := g.ask("GET", "film", nil, "Range", "bytes=4-", "If-Range", first.Header.Get("ETag")); reply.StatusCode != http.StatusPartialContent || string(rest) != "first cut" {
		t.Errorf("a download resumes with %s: %q", reply.Status, rest)
	}
	g.put("film", []byte("the other cut"))
	for _, tag := range []string{"ETag", "Last-Modified"} {
		if reply, rest := g.ask("GET", "film", nil, "Range", "bytes=4-", "If-Range", first.Header.Get(tag)); reply.StatusCode != http.StatusOK || string(rest) != "the other cut" {
			t.Errorf("after an overwrite, a download resumes by its %s with %s: %q", tag, reply.Status, rest)
		}
	}

	large := noise(16 << 20)
	for want, headers := range map[string][]string{"412": {"If-None-Match", "*"}, "501": {"X-Amz-Write-Offset-Bytes", "1"}} {
		line := make([]byte, len("HTTP/1.1 200"))
		_, err := io.ReadFull(g.dial(g.request("PUT", "film", large, bytes.NewReader(large), headers...)), line)
		if err != nil || !strings.HasSuffix(string(line), want) {
			t.Errorf("a large body with %q gets %q, %v", headers, line, err)
		}
	}

	const key = "reels\x1b[A/\ufffe"
	g.put(key, nil)
	check(t, g.call("CreateMultipartUpload", map[string]string{"Bucket": *bucket, "Key": key}))
	for _, kind := range []string{"", "list-type=2&", "versions&", "uploads&"} {
		for query, want := range map[string]string{"prefix=r": "<Key>reels&#x1b;[A/&#xfffe;<", "delimiter=%2F": "<Prefix>reels&#x1b;[A/<", "encoding-type=url": "reels%1B%5BA"} {
			if _, text := g.ask("GET", "?"+kind+query, nil); !strings.Contains(string(text), want) || bytes.ContainsRune(text, '\ufffd') {
				t.Errorf("the listing %s%s is %s", kind, query, text)
			}
		}
	}

	for i, path := range []string{filepath.Join(n.Home, "identity.key"), filepath.Join(n.Home, "..", "recovery.key"), filepath.Join(g.home, "s3.json")} {
		secret, err := os.ReadFile(path)
		check(t, err)
		key := fmt.Sprint("notes", i)
		if reply, _ := g.ask("PUT", key, secret); reply.StatusCode != http.StatusForbidden {
			t.Errorf("a put of %s gets %s", path, reply.Status)
		}
		if reply, _ := g.ask("PUT", key, append(noise(300<<10), secret...)); reply.StatusCode != http.StatusForbidden {
			t.Errorf("%s at the end of an object gets %d", path, reply.StatusCode)
		}
		if _, err := g.part(g.begin(key), 1, secret); status(err) != http.StatusForbidden {
			t.Errorf("%s as a part gives %v", path, err)
		}
	}
}

func TestAnUploadThatCannotFitSpendsNothing(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, "4").collection("30MB")
	g := n.gateway().withBucket()
	if reply, text := g.ask("PUT", "film", noise(40<<20)); !bytes.Contains(text, []byte("QuotaExceeded")) {
		t.Errorf("an upload of more than the quota gets %s: %s", reply.Status, text)
	}
	upload := g.begin("film")
	var err error
	for i := int32(1); err == nil; i++ {
		if _, err = g.part(upload, i, noise(8<<20)); (err == nil) != (i <= 3) {
			t.Fatalf("part %d gives %v", i, err)
		}
	}
	eventually(t, "the parts are counted", func() bool { return n.used() > 24<<20 })
	if g.put("lock", noise(100)); n.used() > 25<<20 {
		t.Errorf("three parts of 8 MiB have taken %d bytes", n.used())
	}
}
