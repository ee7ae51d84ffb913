package main

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/base/ports"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/proof"
)

// A browser asks the gateway for what is under one URL.
type browser struct {
	*testing.T
	base string
}

type response struct {
	*testing.T
	http.Header
	body string
}

// expect sends a request with headers in the form "Name: value", and insists on its status.
func (b browser) expect(status int, method, path string, body io.Reader, headers ...string) response {
	b.Helper()
	reply, text := b.send(method, path, body, headers)
	// A read is unconfirmed if three members are a moment late, and the gateway then must not call a path absent.
	for deadline := time.Now().Add(patience); status == 404 && method == http.MethodGet && reply.StatusCode == 503 &&
		!strings.Contains(path, "revision=") &&
		strings.Contains(string(text), "but there may be a newer one") && time.Now().Before(deadline); {
		time.Sleep(100 * time.Millisecond)
		reply, text = b.send(method, path, body, headers)
	}
	if reply.StatusCode != status {
		b.Fatalf("%s %s %q: %s, want %d\n%.200s", method, path, headers, reply.Status, status, text)
	}
	return response{b.T, reply.Header, string(text)}
}

func (b browser) send(method, path string, body io.Reader, headers []string) (*http.Response, []byte) {
	b.Helper()
	request, err := http.NewRequest(method, b.base+path, body)
	check(b.T, err)
	for _, h := range headers {
		name, value, _ := strings.Cut(h, ": ")
		request.Header.Add(name, value)
	}
	reply, err := http.DefaultTransport.RoundTrip(request)
	check(b.T, err)
	defer reply.Body.Close()
	text, err := io.ReadAll(reply.Body)
	check(b.T, err)
	return reply, text
}

func (b browser) get(status int, path string, headers ...string) response {
	b.Helper()
	return b.expect(status, http.MethodGet, path, nil, headers...)
}

// getFresh repeats a read for as long as it says that it is unconfirmed, as it must if three members are a moment late.
func (b browser) getFresh(path string, headers ...string) response {
	b.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		if r := b.get(200, path, headers...); r.Get("Lanternpost-Fresh") != "false" || time.Now().After(deadline) {
			return r.has("Lanternpost-Fresh: true")
		}
	}
}

func (b browser) put(status int, path, body string, headers ...string) response {
	b.Helper()
	return b.expect(status, http.MethodPut, path, strings.NewReader(body), headers...)
}

func (r response) is(body string) response {
	r.Helper()
	if r.body != body {
		r.Errorf("body is %.80q, want %.80q", r.body, body)
	}
	return r
}

func (r response) has(headers ...string) response {
	r.Helper()
	for _, h := range headers {
		if name, want, _ := strings.Cut(h, ": "); r.Get(name) != want {
			r.Errorf("%s is %q, want %q", name, r.Get(name), want)
		}
	}
	return r
}

func (r response) mentions(text string) {
	r.Helper()
	if !strings.Contains(r.body, text) {
		r.Errorf("no %q in\n%s", text, r.body)
	}
}

// blocks returns a browser for the owner's blocks, and the header that lets it write.
func blocks(t *testing.T, n *network) (browser, string) {
	token, err := os.ReadFile(home.TokenPath(n.Home))
	check(t, err)
	return browser{t, n.Gateway + "/v1/blocks/" + n.Collection.String() + "/"},
		"Authorization: Bearer " + strings.TrimSpace(string(token))
}

func testGatewayReads(t *testing.T, n *network) {
	b, token := blocks(t, n)
	const name = "http//read/../x%20y"
	b.get(404, name)
	first := b.put(200, name, "first", token).Get("ETag")
	second := b.put(200, name, "second", token).Get("ETag")
	n.owner(t).reads("http//read/../x y", "second")

	b.get(200, name).is("second").has("ETag: "+second, "Lanternpost-Anchored: true")
	b.getFresh(name).is("second").has("ETag: "+second, "Lanternpost-Anchored: true")
	b.expect(200, http.MethodHead, name, nil).is("").has("ETag: "+second, "Content-Length: 6")
	b.get(200, name+"?revision="+strings.Trim(first, `"`)).is("first").has("ETag: " + first)
	b.get(206, name, "Range: bytes=1-3").is("eco")
	b.get(416, name, "Range: bytes=100-")
	b.get(304, name, "If-None-Match: "+second).has("Lanternpost-Gap: false") // or a cache would keep an earlier gap
	b.get(200, name, "If-None-Match: "+first)
	b.get(412, name, "If-Match: "+first)
	b.get(200, name, "Lanternpost-Min-Revision: "+strings.Trim(second, `"`))
	b.get(503, name, "Lanternpost-Min-Revision: 999999.1")
	n.owner(t).expect(0, b.get(200, name+"?proof").body, "verify", "-")

	browser{t, n.Gateway}.get(200, "/metrics").mentions(`lanternpost_gateway_request_seconds_count{code="206",method="get",route="blocks"}`)
}

func testGatewayConditions(t *testing.T, n *network) {
	b, token := blocks(t, n)
	const name = "http/conditional"
	b.put(412, name, "no", token, "If-Match: *")
	first := b.put(200, name, "first", token, "If-None-Match: *").Get("ETag")
	b.put(412, name, "no", token, "If-None-Match: *")
	b.put(412, name, "no", token, "If-None-Match: "+first)
	second := b.put(200, name, "second", token, "If-Match: "+first).Get("ETag")
	for _, tag := range []string{first, "W/" + second, `"0.0"`, "nonsense"} {
		b.put(412, name, "no", token, "If-Match: "+tag)
	}
	b.put(200, name, "third", token, "If-Match: "+first+", "+second)
	b.get(200, name).is("third")
	tombstone := b.expect(200, http.MethodDelete, name, nil, token, "If-Match: *").Get("ETag")
	b.get(404, name)
	b.put(412, name, "no", token, "If-Match: *")
	b.put(412, name, "no", token, "If-Match: "+first+", "+second)
	b.put(200, name, "again", token, "If-Match: "+first+", "+tombstone)
}

// Whichever write wins a race, these conditions hold for the other as well.
func testGatewayConditionsInARace(t *testing.T, n *network) {
	b, token := blocks(t, n)
	const name = "http/raced"
	b.put(200, name, "first", token)
	var writers sync.WaitGroup
	for _, condition := range []string{"If-Match: *", `If-None-Match: "999999.1"`, "If-Match: *"} {
		writers.Go(func() {
			for range 10 {
				request, _ := http.NewRequest(http.MethodPut, b.base+name, strings.NewReader("next"))
				for _, h := range []string{token, condition} {
					name, value, _ := strings.Cut(h, ": ")
					request.Header.Set(name, value)
				}
				reply, err := http.DefaultTransport.RoundTrip(request)
				if err != nil {
					t.Error(err)
					return
				}
				if reply.Body.Close(); reply.StatusCode == http.StatusPreconditionFailed {
					t.Errorf("%s was said not to hold", condition)
				}
			}
		})
	}
	writers.Wait()
}

func testGatewayRefusals(t *testing.T, n *network) {
	b, token := blocks(t, n)
	const name = "http/bad"
	full := strings.Repeat("x", proof.MaxBlockBytes)
	b.put(200, name, full, token)

	b.put(401, name, "no")
	b.put(401, name, "no", "Authorization: Bearer wrong")
	b.expect(401, http.MethodDelete, name, nil)
	b.expect(413, http.MethodPut, name, io.MultiReader(strings.NewReader(full+"x")), token) // of unknown length
	b.put(413, name, full+"x", token, "Expect: 100-continue")
	b.put(400, name, "no", token, "Content-Range: bytes 0-1/6")
	b.put(400, "", "no", token)
	b.put(400, "a%00b", "no", token)
	b.get(400, name+"?revision=newest")
	b.get(400, name, "Lanternpost-Min-Revision: high")
	b.expect(405, http.MethodPost, name, nil, token)
	all := browser{t, n.Gateway + "/v1/blocks/"}
	all.get(400, "not-a-collection/"+name)
	all.put(403, n.Nodes[0].ID.String()+"/"+name, "no", token)

	b.get(200, name).is(full)
}

// The commands and the gateway must not take a folder of a later release for a plain block.
func testNewerFolder(t *testing.T, n *network) {
	raw, token := blocks(t, n)
	n.owner(t).run("add", t.TempDir(), "later")
	raw.put(409, "later", "a block", token).mentions("?replace")
	raw.put(400, "later?replace=false", "a block", token)
	raw.put(200, "later?replace", "LPA\x05"+raw.get(200, "later").body[4:], token)
	raw.put(409, "later", strings.Repeat("a block that is read beside the name ", 2000), token)
	defer raw.expect(200, http.MethodDelete, "later", nil, token)

	files := browser{t, n.Gateway + "/files/" + n.Collection.String() + "/"}
	files.get(503, "")
	files.get(200, "?allow-unconfirmed").mentions(`href="./later/?allow-unconfirmed"`)
	files.get(500, "later/")
	n.owner(t).expect(2, "", "where", "later")
}

// A program that mirrors by HEAD may take a failure for an absence, so a HEAD does not fail for want of the bytes.
func testGatewayHeads(t *testing.T, n *network) {
	b := browser{t, n.Gateway + "/files/" + n.Collection.String() + "/"}
	for _, name := range []string{"kept", "lost"} {
		dir := t.TempDir()
		check(t, os.WriteFile(filepath.Join(dir, "LETTER"), []byte(name), 0o644))
		n.owner(t).run("add", dir, name)
	}
	space := sha256.Sum256([]byte("lanternpost/space\x00enrolled\x00lost"))
	chunk := fmt.Sprintf(".lanternpost/chunk/%x/%v", space[:8], proof.ContentRoot([]byte("lost")))
	raw, token := blocks(t, n)
	deleted := raw.expect(200, http.MethodDelete, chunk, nil, token).Get("Lanternpost-Revision")
	n.owner(t).run("prune", chunk, "--keep-from", deleted, "--recovery-key", filepath.Join(filepath.Dir(n.Genesis), "recovery.key"))

	b.expect(200, http.MethodHead, "kept/LETTER", nil).has("Content-Length: 4", "Content-Type: text/plain; charset=utf-8")
	b.get(503, "lost/LETTER")
	b.expect(200, http.MethodHead, "lost/LETTER", nil).has("Content-Length: 4")
}

func testGatewayFolders(t *testing.T, n *network) {
	dir := t.TempDir()
	const page = `<script>fetch("/")</script>`
	large := strings.Repeat("0123456789", 300_000)
	check(t, os.Mkdir(filepath.Join(dir, "sub"), 0o755))
	check(t, os.Symlink("/etc/passwd", filepath.Join(dir, "link")))
	for name, content := range map[string]string{"index.html": page, "sub/large": large, "<img src=x>": ""} {
		check(t, os.WriteFile(filepath.Join(dir, name), []byte(content), 0o644))
	}
	n.owner(t).run("add", dir, "site")

	path := "/files/" + n.Collection.String() + "/"
	b := browser{t, n.Gateway + path}
	tag := b.get(200, "site/index.html").is(page).
		has("Content-Type: text/html; charset=utf-8", "Content-Security-Policy: sandbox allow-downloads", "X-Content-Type-Options: nosniff").Get("ETag")
	b.get(304, "site/index.html", "If-None-Match: "+tag)
	b.get(200, "site/sub/large").is(large)
	b.get(206, "site/sub/large", "Range: bytes=1048570-1048580").is(large[1048570:1048581])
	b.get(200, "site/%3Cimg%20src=x%3E").is("")

	b.get(206, "site/index.html", "Range: bytes=-9").is("</script>")
	b.get(200, "site/index.html", "Range: bytes=0-1,0-1").is(page)
	b.get(200, "site/index.html", "Range: bytes=0-1", `If-Range: "other"`).is(page)
	b.get(416, "site/index.html", "Range: bytes=999-")
	b.get(416, "site/sub/large", "Range: bytes=-0").has("Cache-Control: no-store")
	b.get(200, "site/%3Cimg%20src=x%3E", "Range: bytes=-5").is("")
	b.get(200, "site/index.html", "Range: bytes=3-", "If-Unmodified-Since: Fri, 01 Jan 2100 00:00:00 GMT").is(page)

	// A cached file is never stale, and only one whose revision is named may be kept without asking.
	old := b.get(200, "site/index.html").has("Cache-Control: no-cache", "Access-Control-Allow-Origin: *").Get("Lanternpost-Revision")
	check(t, os.WriteFile(filepath.Join(dir, "index.html"), []byte("new"), 0o644))
	n.owner(t).run("add", dir, "site")
	b.get(200, "site/index.html", "If-None-Match: "+tag).is("new")
	b.getFresh("site/index.html", "If-None-Match: "+tag).is("new")
	b.get(200, "site/index.html?revision="+old).is(page).has("Cache-Control: public, max-age=31536000, immutable")
	newest := b.get(200, "site/index.html").Get("Lanternpost-Revision")
	b.get(200, "site/index.html?strict&revision="+newest).has("Cache-Control: no-cache")
	b.get(404, "site/nothing?revision="+old).has("Cache-Control: no-store")

	// A browser that checks for itself finds the pack of "index.html" from the manifest.
	chunks := browser{t, n.Gateway + "/v1/chunks/" + n.Collection.String() + "/"}
	space := sha256.Sum256([]byte("lanternpost/space\x00enrolled\x00site"))
	chunks.get(200, fmt.Sprintf("%x/%v", space[:8], proof.ContentRoot([]byte("new")))).is("new")
	chunks.get(400, "junk")

	n.owner(t).run("add", dir, "sites/of/old")
	for range 2 {
		b.get(200, "sites/of/old/index.html").is("new")
	}

	n.owner(t).run("add", dir, "site/2020")
	b.get(200, "site/2020/index.html").is("new")
	b.get(404, "site/2020/nothing", "Lanternpost-Min-Revision: 1.1")
	for _, path := range []string{"site/index.html", "site/2020/index.html", "site/nothing", "no-site/nothing"} {
		b.get(503, path, "Lanternpost-Min-Revision: 99999.1")
	}

	b.get(302, "site/sub").has("Location: ./sub/")
	b.get(200, "site/").mentions("&lt;img src=x&gt;")
	b.get(200, "").mentions(`href="./site/"`)
	for _, missing := range []string{"site/link", "site/nothing", "site/../site/index.html", "site/index.html/x", "no-site/"} {
		b.get(404, missing)
	}
	_, token := blocks(t, n)
	b.put(405, "site/index.html", "no", token)
	manifests, _ := blocks(t, n)
	manifests.expect(400, "DELETE", "site?revision="+old, nil, token)
	b.get(200, "site/index.html").is("new")
}

func testGatewayTLS(t *testing.T, n *network) {
	n.owner(t).put("secure", "over TLS")
	issuer := httptest.NewTLSServer(nil) // for its certificate, and a client that trusts it
	issuer.Close()
	key, err := x509.MarshalPKCS8PrivateKey(issuer.TLS.Certificates[0].PrivateKey)
	check(t, err)
	file := filepath.Join(t.TempDir(), "both.pem")
	check(t, os.WriteFile(file, append(
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: issuer.Certificate().Raw}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), 0o600))
	listen := address(t, new(ports.Pool))
	gateway, err := localnet.Start(n.stranger(t).command("gateway", "--listen", listen, "--tls-cert", file, "--tls-key", file), file+".log")
	check(t, err)
	defer gateway.Stop(patience)

	request, err := http.NewRequest("GET", "https://"+listen+"/v1/blocks/"+n.Collection.String()+"/secure", nil)
	check(t, err)
	request.Host = issuer.Certificate().DNSNames[0]
	reply, err := issuer.Client().Do(request)
	for deadline := time.Now().Add(patience); err != nil && time.Now().Before(deadline); reply, err = issuer.Client().Do(request) {
		time.Sleep(20 * time.Millisecond)
	}
	check(t, err)
	defer reply.Body.Close()
	if body, _ := io.ReadAll(reply.Body); string(body) != "over TLS" {
		t.Errorf("%s: %q", reply.Status, body)
	}
	b, _ := blocks(t, n)
	b.expect(204, "OPTIONS", "secure", nil, "Origin: https://example.org").has("Access-Control-Allow-Methods: GET, HEAD")
}
