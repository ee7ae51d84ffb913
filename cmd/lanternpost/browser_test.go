package main

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
)

// through returns an address that leads to the gateway, and shows each response to see.
func through(t *testing.T, n *network, see func(*http.Response)) string {
	gateway, err := url.Parse(n.Gateway)
	check(t, err)
	proxy := httputil.NewSingleHostReverseProxy(gateway)
	proxy.FlushInterval = -1
	proxy.ModifyResponse = func(r *http.Response) error { see(r); return nil }
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	return server.URL
}

// A lag makes a body come well after its headers, as it may on a busy machine.
type lag struct{}

func (lag) Read([]byte) (int, error) {
	time.Sleep(time.Second / 2)
	return 0, io.EOF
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
	slow.EvenIfShort(t)
	var loads atomic.Int32
	gateway := through(t, n, func(*http.Response) { loads.Add(1) })
	b := browse(t, gateway)
	if every := `document.querySelector("script").dataset.every`; b.evaluate(every+" < 10000") != "true" {
		t.Errorf("the page refreshes itself only every %s ms", b.evaluate(every))
	}
	b.evaluate(`window.first = document.querySelector("main > *")`)
	b.await(`!first.isConnected && (window.seen = document.documentElement.outerHTML).includes("12 of the 12 peers")`)
	expectAll(t, b.evaluate("seen"), "Cohorts, by copies held", "Repair backlog", "Findings", "12 of the 12 peers")
	if console := b.close(); loads.Load() < 2 || console != "" {
		t.Errorf("the page was loaded %d times, and should have refreshed itself without complaint:\n%s", loads.Load(), console)
	}

	const name = `"><script>document.title="owned"</script>`
	first, second := n.owner(t).put(name, "draft"), n.owner(t).put(name, "final")
	b = browse(t, gateway+"/block?"+url.Values{"collection": {n.Collection.String()}, "name": {name}}.Encode())
	expectAll(t, b.dom(), "<title>Block · Lanternpost", "of its 7 members", "sent the proof and matching bytes", first, second, "&lt;script&gt;")
	if console := b.close(); console != "" {
		t.Error(console)
	}
}

// The tests in web/ go much further, but need Node.
func testReadingRoom(t *testing.T, n *network) {
	slow.EvenIfShort(t)
	dir, owner := t.TempDir(), n.owner(t)
	check(t, os.WriteFile(filepath.Join(dir, "letter.txt"), []byte("Dear Ada"), 0o644))
	owner.run("add", dir, "reading room")
	letter := "#/" + n.Collection.String() + "/reading%20room/letter.txt"
	const previewOrProblem = `document.querySelector(".preview > *, .problem")`
	b := browse(t, n.Gateway+"/read/"+letter)
	b.await(previewOrProblem)
	expectAll(t, b.evaluate("document.querySelector('main').outerHTML"), ">Dear Ada</pre>", ">Every byte checked.<")
	expectAll(t, b.evaluate("everShown"), "Dear Ada")
	b.close()

	liar := through(t, n, func(r *http.Response) {
		if strings.HasPrefix(r.Request.URL.Path, "/v1/chunks/") {
			r.Body = io.NopCloser(io.MultiReader(lag{}, strings.NewReader("Dear Eve")))
		}
	})
	page := filepath.Join(t.TempDir(), "room.html")
	owner.expect(2, "", "reading-room", "-o", page, "--gateway", "library.example")
	owner.run("reading-room", "-o", page, "--gateway", liar)
	b = browse(t, "file://"+page+letter)
	b.await(previewOrProblem)
	expectAll(t, b.evaluate("document.querySelector('main').outerHTML"), ">Warning. This is not what was saved<")
	if strings.Contains(b.dom()+b.evaluate("everShown"), "Dear Eve") {
		t.Error("the altered letter was shown")
	}
}

// The page is even given the token. Served without the gateway's policy, it must succeed, or the test shows nothing.
// The attack is over once the page has loaded and its fetch is answered, and browse waits for both.
func testStoredPageIsHarmless(t *testing.T, n *network) {
	slow.EvenIfShort(t)
	token, err := os.ReadFile(filepath.Join(n.Home, "gateway.token"))
	check(t, err)
	attack := fmt.Sprintf(`
		fetch("/v1/blocks/%v/defaced", {method: "PUT", body: "owned", headers: {Authorization: "Bearer %s" + "%s"}});
		addEventListener("load", () => document.documentElement.setAttribute("loot", frames[0].document.title));`,
		n.Collection, token[:8], strings.TrimSpace(string(token[8:]))) // in two parts, since add refuses a file that shows it
	dir, owner := t.TempDir(), n.owner(t)
	check(t, os.WriteFile(filepath.Join(dir, "page.html"), []byte(`<p>bait<iframe src="/"></iframe><script>`+attack+`</script>`), 0o644))
	check(t, os.WriteFile(filepath.Join(dir, "image.svg"), []byte(`<svg xmlns="http://www.w3.org/2000/svg"><text>bait</text><script>`+attack+`</script></svg>`), 0o644))
	owner.run("add", dir, "trap")
	trap := "/files/" + n.Collection.String() + "/trap/"

	for _, file := range []string{"page.html", "image.svg"} {
		b := browse(t, n.Gateway+trap+file)
		if expectAll(t, b.dom(), "bait"); strings.Contains(b.dom(), "loot=") {
			t.Errorf("%s has read the dashboard", file)
		}
		if b.close() == "" {
			t.Errorf("the browser has not complained of the script in %s", file)
		}
		owner.expect(3, "", "get", "defaced")
	}

	unguarded := through(t, n, func(r *http.Response) { r.Header.Del("Content-Security-Policy") })
	expectAll(t, browse(t, unguarded+trap+"page.html").dom(), `loot="Network · Lanternpost"`)
	owner.reads("defaced", "owned")
}
