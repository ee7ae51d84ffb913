package main

import (
	"encoding/xml"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// addFiles stores a folder, and returns a browser for what is in it.
func addFiles(t *testing.T, n *network, folder string, files map[string]string) browser {
	dir := t.TempDir()
	for name, content := range files {
		check(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o755))
		check(t, os.WriteFile(filepath.Join(dir, name), []byte(content), 0o644))
	}
	n.owner(t).run("add", dir, folder)
	return browser{t, n.Gateway + "/files/" + n.Collection.String() + "/" + folder + "/"}
}

func testGatewayCharsets(t *testing.T, n *network) {
	cases := map[string]struct{ content, kind string }{
		"latin.html":    {"<meta charset=iso-8859-1>Gr\xfc\xdfe", "text/html"},
		"declared.html": {"<META http-equiv=Content-Type\ncontent='text/html; CHARSET=iso-8859-1'>Ã©", "text/html"},
		"latin.xml":     {`<?xml version="1.0" encoding="ISO-8859-1"?><a>K` + "\xf6ln</a>", "xml"},
		"russian.txt":   {"\xcf\xf0\xe8\xe2\xe5\xf2", "text/plain"},
		"RUSSIAN":       {"\xcf\xf0\xe8\xe2\xe5\xf2", "text/plain"},
		"japanese.txt":  {"\x1b$B$3$s\x1b(B", "text/plain"},
		"LONG":          {strings.Repeat("a", 2<<20) + "\xfc", "text/plain"},
		"book.txt":      {strings.Repeat("語", 1<<20), "text/plain; charset=utf-8"},
		"BOOK":          {strings.Repeat("a", 10_000) + strings.Repeat("ü", 1<<20), "text/plain; charset=utf-8"},
		"old.txt":       {strings.Repeat("Gr\xfc\xdfe", 1<<19), "text/plain"},
		"utf8.txt":      {"Grüße", "text/plain; charset=utf-8"},
		"utf8.html":     {"<p>Grüße", "text/html; charset=utf-8"},
	}
	files := make(map[string]string)
	for name, c := range cases {
		files[name] = c.content
	}
	b := addFiles(t, n, "charsets", files)
	for name, c := range cases {
		for _, method := range []string{http.MethodHead, http.MethodGet} {
			if kind := b.expect(200, method, name, nil).Get("Content-Type"); !strings.HasSuffix(kind, c.kind) {
				t.Errorf("%s %s: %s, want %s", method, name, kind, c.kind)
			}
		}
	}
}

func testGatewayEncodedWrite(t *testing.T, n *network) {
	b, token := blocks(t, n)
	b.put(415, "encoded", "x", token, "Content-Encoding: gzip").has("Accept-Encoding: identity")
	b.put(415, "encoded", "x", token, "Content-Encoding: identity", "Content-Encoding: br")
	b.get(404, "encoded")
	b.put(200, "encoded", "x", token, "Content-Encoding: identity")
}

func testGatewayRangesAndListConditions(t *testing.T, n *network) {
	files := addFiles(t, n, "ranges", map[string]string{"digits": "0123456789"})
	raw, token := blocks(t, n)
	raw.put(200, "digits", "0123456789", token)
	for _, b := range []browser{files, raw} {
		tag := b.get(200, "digits", "Range: pages=1-2").is("0123456789").Get("ETag")
		b.get(206, "digits", "Range: Bytes=1-2").is("12")
		b.expect(200, http.MethodHead, "digits", nil, "Range: bytes=1-2").has("Content-Length: 10")
		b.get(304, "digits", `If-None-Match: "other"`, "If-None-Match: "+tag)
		b.get(200, "digits", `If-Match: "other"`, "If-Match: "+tag)
	}
	b, id := browser{t, n.Gateway}, n.Collection.String()
	for _, list := range []string{"/files/" + id + "/", "/files/" + id + "/ranges/", "/v1/folders/" + id, "/v1/blocks/" + id + "/digits?log", "/genesis.json"} {
		b.get(412, list, `If-Match: "other"`)
		b.get(304, list, "If-None-Match: *")
		b.get(200, list, "If-Match: *", `If-None-Match: "other"`, "Range: bytes=0-1")
	}
}

func testGatewayWebDAV(t *testing.T, n *network) {
	b := addFiles(t, n, "dav", map[string]string{"a & b.txt": "four", "sub/caf\xe9": ""})
	top := "/files/" + n.Collection.String() + "/dav/"
	lists := func(path string, headers []string, want ...string) response {
		t.Helper()
		var listing struct {
			Hrefs []string `xml:"DAV: response>href"`
		}
		reply := b.expect(207, "PROPFIND", path, strings.NewReader(`<propfind xmlns="DAV:"><allprop/></propfind>`), headers...)
		if check(t, xml.Unmarshal([]byte(reply.body), &listing)); !slices.Equal(listing.Hrefs, want) {
			t.Errorf("%s with %q lists %q, want %q", path, headers, listing.Hrefs, want)
		}
		return reply
	}
	lists("", []string{"Depth: 1"}, top, top+"a%20&%20b.txt", top+"sub/").has("Lanternpost-Fresh: true").mentions("getcontentlength>4<")
	lists("", []string{"Depth: 0"}, top)
	lists("sub", []string{"Depth: 1", "X-Forwarded-Prefix: /archive"}, "/archive"+top+"sub/", "/archive"+top+"sub/caf%E9")
	lists("sub/caf%E9", nil, top+"sub/caf%E9")
	b.expect(403, "PROPFIND", "", nil, "Depth: infinity").mentions("propfind-finite-depth")
	b.expect(404, "PROPFIND", "nothing", nil, "Depth: 0")
	b.expect(412, "PROPFIND", "", nil, "Depth: 0", `If-Match: "other"`)
	b.expect(204, "OPTIONS", "", nil).has("Dav: 1")
	for _, method := range []string{"MKCOL", "MOVE", "PROPPATCH", "DELETE"} {
		b.expect(405, method, "sub/", nil)
	}
	b.get(403, "", "User-Agent: rclone/v1.60.1").mentions("--webdav-url")
	b.get(200, "a%20&%20b.txt", "User-Agent: rclone/v1.60.1").is("four")
}

// A proxy may serve the gateway below a prefix, which any address that begins with a slash would leave.
func testGatewayBelowAPrefix(t *testing.T, n *network) {
	addFiles(t, n, "prefixed", map[string]string{"a": "a"})
	b, id := browser{t, n.Gateway}, n.Collection.String()
	b.get(302, "/read").has("Location: ./read/")
	b.get(302, "/files/"+id).has("Location: ./" + id + "/")
	b.get(302, "/files/"+id+"/prefixed?strict").has("Location: ./prefixed/?strict")
	for _, page := range []string{"/", "/block?name=prefixed&collection=" + id, "/read/", "/files/" + id + "/", "/files/" + id + "/prefixed/"} {
		if link := regexp.MustCompile(`(href|action|src)="/[^"]*`).FindString(b.get(200, page).body); link != "" {
			t.Errorf("%s has %s", page, link)
		}
	}
	b.get(200, "/read/reading-room.html", "X-Forwarded-Prefix: /archive/").mentions(`"gateway":"` + n.Gateway + `/archive"`)
}
