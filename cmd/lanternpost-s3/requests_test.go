package main

import (
	"bufio"
	"bytes"
	"crypto/hmac"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"lanternpost.org/lanternpost/internal/base/slow"
)

// do sends a request, and returns its status.
func (g *gateway) do(r *http.Request) int {
	g.t.Helper()
	reply, err := http.DefaultClient.Do(r)
	check(g.t, err)
	defer reply.Body.Close()
	return reply.StatusCode
}

// expect makes a signed request in the bucket, which must get a status.
func (g *gateway) expect(status int, method, path, body string, headers ...string) string {
	g.t.Helper()
	if body != "" {
		sum := md5.Sum([]byte(body))
		headers = append(headers, "Content-MD5", base64.StdEncoding.EncodeToString(sum[:]))
	}
	reply, text := g.ask(method, path, []byte(body), headers...)
	if reply.StatusCode != status {
		g.t.Errorf("%s %s %.80q %q gives %s, and not %d: %.300s", method, path, body, headers, reply.Status, status, text)
	}
	return string(text)
}

func TestNoConditionIsPassedOver(t *testing.T) {
	slow.Test(t)
	g := startNetwork(t, "4").gateway().withBucket()
	g.put("ledger", []byte("current"))
	g.put("draft", []byte("stale"))
	own, drafts := fmt.Sprintf(`"%x"`, md5.Sum([]byte("current"))), fmt.Sprintf(`"%x"`, md5.Sum([]byte("stale")))
	upload, err := g.part(g.begin("ledger"), 1, []byte("stale"))
	check(t, err)
	completion := "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + drafts + "</ETag></Part></CompleteMultipartUpload>"
	const from, source = "X-Amz-Copy-Source", "maps/draft"
	for _, empty := range []string{"", `""`} {
		g.expect(412, "PUT", "ledger", "stale", "If-Match", empty)
		g.expect(501, "PUT", "ledger", "stale", "If-None-Match", empty)
		g.expect(412, "PUT", "ledger", "", from, source, "If-Match", empty)
		g.expect(412, "PUT", "ledger", "", from, source, from+"-If-Match", empty)
		g.expect(412, "POST", "ledger?uploadId="+*upload.UploadId, completion, "If-Match", empty)
		g.expect(412, "GET", "ledger", "", "If-Match", empty)
		g.expect(412, "DELETE", "ledger", "", "If-Match", empty)
	}
	g.expect(412, "PUT", "ledger", "", from, source, from+"-If-None-Match", `"other", `+drafts)
	g.expect(400, "PUT", "ledger", "", from, source, from+"-If-None-Match", "")
	g.expect(400, "PUT", "ledger", "", from, source, from+"-If-Unmodified-Since", "")
	g.expect(400, "PUT", "ledger?partNumber=2&uploadId="+*upload.UploadId, "", from, source, from+"-Range", "")
	g.expect(400, "DELETE", "ledger?versionId=null&versionId=other", "")
	g.expect(400, "POST", "?delete", "<Delete><Object><Key>ledger</Key><VersionID>null</VersionID></Object></Delete>")
	if reply := g.expect(200, "POST", "?delete", "<Delete><Object><Key>ledger</Key><VersionId></VersionId></Object></Delete>"); !strings.Contains(reply, "<Error>") {
		t.Errorf("an empty version id gives %s", reply)
	}
	g.expect(501, "PUT", "?versioning", "<VersioningConfiguration><Status>Enabled</Status><MfaDelete>Enabled</MfaDelete></VersioningConfiguration>")
	g.expect(200, "PUT", "?versioning", "<VersioningConfiguration><Status>Enabled</Status><MfaDelete>Disabled</MfaDelete></VersioningConfiguration>")
	g.has("ledger", []byte("current"))

	g.put("ledger", []byte("current"))
	g.expect(200, "GET", "ledger", "", "If-Match", `"other", `+own)
	g.expect(412, "GET", "ledger", "", "If-Match", "W/"+own)
	g.expect(304, "HEAD", "ledger", "", "If-None-Match", `"other",`+own)
	g.expect(304, "GET", "ledger", "", "If-None-Match", "W/"+own)
	g.expect(200, "PUT", "ledger", "next", "If-Match", `"other", `+own)
}

func TestAPartIsCopiedFromAnOpenRange(t *testing.T) {
	slow.Test(t)
	g := startNetwork(t, "4").gateway().withBucket()
	for _, data := range [][]byte{noise(2 << 20), noise(100)} {
		g.put("source", data)
		upload := g.begin("copy")
		part, err := g.UploadPartCopy(t.Context(), &s3.UploadPartCopyInput{
			Bucket: bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: new(int32(1)), CopySource: new("maps/source"), CopySourceRange: new("bytes=5-"),
		})
		check(t, err)
		upload.MultipartUpload.Parts = []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.CopyPartResult.ETag}}
		_, err = g.CompleteMultipartUpload(t.Context(), upload)
		check(t, err)
		g.has("copy", data[5:])
	}
}

func crcOf(data []byte) string {
	return base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(data)))
}

// inChunks returns a put whose body is one signed chunk, as edit leaves its frames. Unless lineEnd is empty, a checksum trails it and ends so.
func (g *gateway) inChunks(payload string, data []byte, lineEnd string, edit func(chunk, closing string) string) *http.Request {
	r, _ := http.NewRequest("PUT", g.endpoint+"/maps/film", nil)
	r.Header.Set("X-Amz-Content-Sha256", payload)
	r.Header.Set("X-Amz-Decoded-Content-Length", fmt.Sprint(len(data)))
	if lineEnd != "" {
		r.Header.Set("X-Amz-Trailer", "x-amz-checksum-crc32")
	}
	keys, _ := g.Options().Credentials.Retrieve(r.Context())
	check(g.t, v4.NewSigner().SignHTTP(r.Context(), keys, r, payload, "s3", "us-east-1", time.Now()))

	mac := func(key []byte, text string) []byte {
		h := hmac.New(sha256.New, key)
		io.WriteString(h, text)
		return h.Sum(nil)
	}
	date, key := r.Header.Get("X-Amz-Date"), []byte("AWS4"+g.keys.Secret)
	scope := date[:8] + "/us-east-1/s3/aws4_request"
	for part := range strings.SplitSeq(scope, "/") {
		key = mac(key, part)
	}
	_, last, _ := strings.Cut(r.Header.Get("Authorization"), "Signature=")
	sign := func(kind string, texts ...string) string {
		lines := []string{"AWS4-HMAC-SHA256-" + kind, date, scope, last}
		for _, text := range texts {
			lines = append(lines, fmt.Sprintf("%x", sha256.Sum256([]byte(text))))
		}
		last = fmt.Sprintf("%x", mac(key, strings.Join(lines, "\n")))
		return last
	}
	chunk := fmt.Sprintf("%x;chunk-signature=%s\r\n%s\r\n", len(data), sign("PAYLOAD", "", string(data)), data)
	closing := "0;chunk-signature=" + sign("PAYLOAD", "", "") + "\r\n"
	if line := "x-amz-checksum-crc32:" + crcOf(data); lineEnd != "" {
		closing += line + lineEnd + "x-amz-trailer-signature:" + sign("TRAILER", line+"\n") + "\r\n"
	}
	body := edit(chunk, closing+"\r\n")
	r.Body, r.ContentLength = io.NopCloser(strings.NewReader(body)), int64(len(body))
	return r
}

func TestOnlyWhatWasSignedIsSavedFromChunks(t *testing.T) {
	slow.Test(t)
	g := startNetwork(t, "4").gateway().withBucket()
	const signed = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"
	whole := func(chunk, closing string) string { return chunk + closing }
	for _, size := range []int{10, 100_000} {
		for lineEnd, payload := range map[string]string{"": signed, "\r\n": signed + "-TRAILER", "\n\r\n": signed + "-TRAILER"} {
			data := noise(size)
			if status := g.do(g.inChunks(payload, data, lineEnd, whole)); status != http.StatusOK {
				t.Errorf("%d sound bytes, with a trailer that ends with %q, get %d", size, lineEnd, status)
			}
			for what, edit := range map[string]func(chunk, closing string) string{
				"forged":                   func(chunk, closing string) string { return strings.Replace(chunk, "zz", "yy", 1) + closing },
				"forged and cut after it":  func(chunk, _ string) string { return strings.Replace(chunk, "zz", "yy", 1) },
				"forged and cut at once":   func(chunk, _ string) string { return strings.TrimSpace(strings.Replace(chunk, "zz", "yy", 1)) },
				"cut in the closing chunk": func(chunk, closing string) string { return chunk + closing[:len(closing)-10] },
			} {
				if status := g.do(g.inChunks(payload, bytes.Repeat([]byte("z"), size), lineEnd, edit)); status/100 != 4 {
					t.Errorf("a body of %d bytes that is %s gets %d", size, what, status)
				}
			}
			g.has("film", data)
		}
	}
	if status := g.do(g.inChunks("STREAMING-AWS4-ECDSA-P256-SHA256-PAYLOAD", noise(10), "", whole)); status != http.StatusNotImplemented {
		t.Errorf("chunks whose signatures cannot be checked get %d", status)
	}
	g.expect(400, "PUT", "film", "no trailer follows", "X-Amz-Trailer", "x-amz-checksum-crc32")
}

func TestAPresignedPutIsHeldToItsLink(t *testing.T) {
	slow.Test(t)
	g := startNetwork(t, "4").gateway().withBucket()
	put := func(want int, query, body string, headers ...string) {
		t.Helper()
		r, _ := http.NewRequest("PUT", g.endpoint+"/maps/note?X-Amz-Expires=900&"+query, nil)
		for i := 0; i < len(headers); i += 2 {
			r.Header.Set(headers[i], headers[i+1])
		}
		keys, _ := g.Options().Credentials.Retrieve(r.Context())
		link, _, err := v4.NewSigner().PresignHTTP(r.Context(), keys, r, "UNSIGNED-PAYLOAD", "s3", "us-east-1", time.Now(), func(o *v4.SignerOptions) { o.DisableHeaderHoisting = true })
		check(t, err)
		sent, _ := http.NewRequest("PUT", link, strings.NewReader(body))
		if sent.Header = r.Header; g.do(sent) != want {
			t.Errorf("%q by a link with %q and %q does not get %d", body, query, headers, want)
		}
	}
	hash := fmt.Sprintf("%x", sha256.Sum256([]byte("right")))
	put(200, "", "right", "X-Amz-Content-Sha256", hash)
	put(400, "", "wrong", "X-Amz-Content-Sha256", hash)
	put(400, "X-Amz-Content-Sha256="+hash, "wrong")
	put(400, "x-amz-checksum-crc32="+crcOf([]byte("right")), "wrong")
	put(400, "", "5\r\nwrong\r\n0\r\n\r\n", "Content-Encoding", "aws-chunked", "X-Amz-Decoded-Content-Length", "5")
	put(501, "x-amz-acl=public-read", "wrong")
	g.has("note", []byte("right"))

	chunked := []string{"X-Amz-Content-Sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER", "X-Amz-Trailer", "x-amz-checksum-crc32", "X-Amz-Decoded-Content-Length", "3"}
	put(200, "", "3\r\nabc\r\n0\r\nx-amz-checksum-crc32:"+crcOf([]byte("abc"))+"\r\n\r\n", chunked...)
	put(400, "", "3\r\nxyz\r\n0\r\nx-amz-checksum-crc32:"+crcOf([]byte("abc"))+"\r\n\r\n", chunked...)
	g.has("note", []byte("abc"))

	// The JavaScript SDK makes such links.
	put(200, "x-amz-checksum-crc32=AAAAAA%3D%3D&x-amz-sdk-checksum-algorithm=CRC32&x-amz-meta-by=Ann&x-amz-tagging=a%3Db", "described")
	if reply, text := g.ask("GET", "note", nil); string(text) != "described" || reply.Header.Get("X-Amz-Meta-By") != "Ann" || reply.Header.Get("X-Amz-Tagging-Count") != "1" {
		t.Errorf("the object has %q and %v", text, reply.Header)
	}
}

func TestStrangersShutNobodyOut(t *testing.T) {
	slow.Test(t)
	g := startNetwork(t, "4").gateway().withBucket()
	film := noise(16 << 20) // more than the sockets hold
	g.put("film", film)
	download, err := http.ReadResponse(bufio.NewReader(g.dial(g.request("GET", "film", nil, nil))), nil)
	check(t, err)
	crowd := func(count int, sent string) {
		for range count {
			conn, err := net.Dial("tcp", strings.TrimPrefix(g.endpoint, "http://"))
			check(t, err)
			t.Cleanup(func() { conn.Close() })
			io.WriteString(conn, sent)
		}
	}
	crowd(4200, "")
	g.connect().put("note", []byte("beside idle connections"))
	crowd(1100, "PUT /maps/film?unknown HTTP/1.1\r\nHost: x\r\nContent-Length: 100000000\r\n\r\n"+strings.Repeat("x", 16<<10))
	g.connect().put("note", []byte("beside bodies that stall"))
	if got, err := io.ReadAll(download.Body); !bytes.Equal(got, film) {
		t.Errorf("a download that was under way has ended after %d bytes: %v", len(got), err)
	}
}

func TestVersionsAndMarkersAreListedInOneOrder(t *testing.T) {
	slow.Test(t)
	g := startNetwork(t, "4").gateway().withBucket().withVersions()
	for _, key := range []string{"a", "b"} {
		g.put(key, nil)
		g.remove(key)
	}
	g.put("a", nil)
	var got string
	for _, entry := range regexp.MustCompile(`<(Version|DeleteMarker)>.*?<Key>(.)`).FindAllStringSubmatch(g.expect(200, "GET", "?versions", ""), -1) {
		got += entry[1][:1] + entry[2] + " "
	}
	if got != "Va Da Va Db Vb " {
		t.Errorf("the listing has %s", got)
	}
}
