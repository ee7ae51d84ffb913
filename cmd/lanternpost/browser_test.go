package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
)

// browse returns a page as Chromium has it after its scripts have had ten
// seconds, by the browser's own clock, and what it logged meanwhile.
func browse(t *testing.T, address string) (dom, console string) {
	t.Helper()
	if _, err := exec.LookPath("chromium"); err != nil {
		t.Skip(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	// Chromium's own sandbox needs privileges that containers lack. A page's sandbox is another matter.
	cmd := exec.CommandContext(ctx, "chromium", "--headless", "--no-sandbox", "--disable-gpu", "--user-data-dir="+t.TempDir(),
		"--disable-background-networking", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
		"--enable-logging=stderr", "--virtual-time-budget=10000", "--dump-dom", address)
	var log strings.Builder
	cmd.Stderr = &log
	page, err := cmd.Output()
	if err != nil {
		t.Fatalf("chromium: %v\n%s", err, &log)
	}
	for line := range strings.Lines(log.String()) {
		if strings.Contains(line, ":CONSOLE") {
			console += line
		}
	}
	return string(page), console
}

// through returns an address that leads to the gateway, and shows each response to see.
func through(t *testing.T, n *network, see func(*http.Response)) string {
	gateway, err := url.Parse(n.Gateway)
	check(t, err)
	proxy := httputil.NewSingleHostReverseProxy(gateway)
	proxy.ModifyResponse = func(r *http.Response) error { see(r); return nil }
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	return server.URL
}

func expectAll(t *testing.T, text string, wanted ...string) {
	t.Helper()
	for _, want := range wanted {
		if !strings.Contains(text, want) {
			t.Errorf("no %q in:\n%s", want, text)
		}
	}
}

func testDashboard(t *testing.T, n *network) {
	slow(t)
	var loads atomic.Int32
	gateway := through(t, n, func(*http.Response) { loads.Add(1) })
	dom, console := browse(t, gateway)
	expectAll(t, dom, "Cohorts, by copies held", "Repair backlog", "Findings", "12 of the 12 peers")
	if loads.Load() < 2 || console != "" {
		t.Errorf("the page was loaded %d times, and should have refreshed itself without complaint:\n%s", loads.Load(), console)
	}

	const name = `"><script>document.title="owned"</script>`
	first, second := n.owner(t).put(name, "draft"), n.owner(t).put(name, "final")
	dom, console = browse(t, gateway+"/block?"+url.Values{"collection": {n.Collection.String()}, "name": {name}}.Encode())
	expectAll(t, dom, "<title>Block · Lanternpost", "of its 7 members", "sent the proof and matching bytes", first, second, "&lt;script&gt;")
	if console != "" {
		t.Error(console)
	}
}

// The tests in web/ go much further, but need Node.
func testReadingRoom(t *testing.T, n *network) {
	slow(t)
	dir, owner := t.TempDir(), n.owner(t)
	check(t, os.WriteFile(filepath.Join(dir, "letter.txt"), []byte("Dear Ada"), 0o644))
	owner.run("add", dir, "reading room")
	letter := "#/" + n.Collection.String() + "/reading%20room/letter.txt"
	dom, _ := browse(t, n.Gateway+"/read/"+letter)
	expectAll(t, dom, ">Dear Ada</pre>", ">Every byte checked.<")

	liar := through(t, n, func(r *http.Response) {
		if strings.HasPrefix(r.Request.URL.Path, "/v1/chunks/") {
			r.Body = io.NopCloser(strings.NewReader("Dear Eve"))
		}
	})
	page := filepath.Join(t.TempDir(), "room.html")
	owner.expect(2, "", "reading-room", "-o", page, "--gateway", "library.example")
	owner.run("reading-room", "-o", page, "--gateway", liar)
	dom, _ = browse(t, "file://"+page+letter)
	if expectAll(t, dom, ">Warning. This is not what was saved<"); strings.Contains(dom, "Dear Eve") {
		t.Error("the altered letter was shown")
	}
}

// The page is even given the token. Served without the gateway's policy, it must succeed, or the test shows nothing.
func testStoredPageIsHarmless(t *testing.T, n *network) {
	slow(t)
	token, err := os.ReadFile(filepath.Join(n.Home, "gateway.token"))
	check(t, err)
	attack := fmt.Sprintf(`
		fetch("/v1/blocks/%v/defaced", {method: "PUT", body: "owned", headers: {Authorization: "Bearer %s"}});
		addEventListener("load", () => document.documentElement.setAttribute("loot", frames[0].document.title));`,
		n.Collection, strings.TrimSpace(string(token)))
	dir, owner := t.TempDir(), n.owner(t)
	check(t, os.WriteFile(filepath.Join(dir, "page.html"), []byte(`<p>bait<iframe src="/"></iframe><script>`+attack+`</script>`), 0o644))
	check(t, os.WriteFile(filepath.Join(dir, "image.svg"), []byte(`<svg xmlns="http://www.w3.org/2000/svg"><text>bait</text><script>`+attack+`</script></svg>`), 0o644))
	owner.run("add", dir, "trap")
	trap := "/files/" + n.Collection.String() + "/trap/"

	for _, file := range []string{"page.html", "image.svg"} {
		dom, _ := browse(t, n.Gateway+trap+file)
		if expectAll(t, dom, "bait"); strings.Contains(dom, "loot=") {
			t.Errorf("%s has read the dashboard", file)
		}
		owner.expect(3, "", "get", "defaced")
	}

	unguarded := through(t, n, func(r *http.Response) { r.Header.Del("Content-Security-Policy") })
	dom, _ := browse(t, unguarded+trap+"page.html")
	expectAll(t, dom, `loot="Network · Lanternpost"`)
	owner.reads("defaced", "owned")
}
