package outside

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/knownbug"
)

func (n *network) files() string { return "/files/" + n.Collection + "/" }

func (n *network) addTree(t *testing.T, dir, name string) {
	must(t, lanternpost(n.Home, nil, "add", dir, name, "--json").decode(new(any)))
}

// mirrorCommand returns the command that the gateway advises, for a mirror in dir.
func (n *network) mirrorCommand(address, dir, backup string) []string {
	_, advice, _ := strings.Cut(string(n.request("GET", n.files(), nil, "User-Agent: rclone/v1").body), "rclone sync")
	argv := []string{"rclone", "sync", "--config", "", "--retries", "1"}
	for _, word := range strings.Fields(advice) {
		argv = append(argv, strings.NewReplacer("URL", address, "OLD", backup, "DIR", dir).Replace(word))
	}
	return argv
}

// wantMirrored runs that command, and fails the test unless the mirror then has just these files.
func (n *network) wantMirrored(t *testing.T, name, dir string, want texts) {
	t.Helper()
	must(t, runCopier(n.mirrorCommand(n.Gateway+n.files()+name, dir, t.TempDir())...))
	if got := readTexts(t, dir); !maps.Equal(got, want) {
		t.Errorf("the mirror of %s has %v, want %v", name, got, want)
	}
}

// wantAmbiguous fails the test unless a mirror that has some files is refused with 409, and keeps them.
func (n *network) wantAmbiguous(t *testing.T, path string, files texts) {
	t.Helper()
	dir := files.write(t)
	err := runCopier(n.mirrorCommand(n.Gateway+n.files()+path, dir, t.TempDir())...)
	if got := readTexts(t, dir); err == nil || !strings.Contains(err.Error(), "409 Conflict") || !maps.Equal(got, files) {
		t.Errorf("the mirror of %s ends with %v, and has %v", path, err, got)
	}
}

// listingsApart has wget save its listings under a name that readStored leaves out.
const listingsApart = "--default-page=.listing.html"

func readStored(t *testing.T, dir string) texts {
	files := readTexts(t, dir)
	maps.DeleteFunc(files, func(name, _ string) bool { return filepath.Base(name) == ".listing.html" })
	return files
}

func runCopier(argv ...string) error {
	if output, err := exec.Command(argv[0], argv[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", argv[0], err, output)
	}
	return nil
}

func wgetCommand(address, dir, mode string) []string {
	return []string{"wget", mode, "-np", "-nH", "--cut-dirs=3", "-P", dir, address + "/"}
}

// behind returns the address of the collection's files behind a proxy.
func (n *network) behind(t *testing.T, serve func(w http.ResponseWriter, r *http.Request, gateway http.Handler)) string {
	target, _ := url.Parse(n.Gateway)
	gateway := httputil.NewSingleHostReverseProxy(target)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { serve(w, r, gateway) }))
	t.Cleanup(proxy.Close)
	return proxy.URL + n.files()
}

// asItIs and asACache are ways to pass a request on. A cache such as nginx asks for the whole, whatever part its caller wants.
func asItIs(*http.Request)     {}
func asACache(r *http.Request) { r.Header.Del("Range") }

// addMeanwhile is addTree for another goroutine than the test's.
func (n *network) addMeanwhile(t *testing.T, dir, name string) {
	if err := lanternpost(n.Home, nil, "add", dir, name, "--json").decode(new(any)); err != nil {
		t.Error(err)
	}
}

// breakingOnce returns a folder's address behind a proxy. At the first body that is chosen, that saves the next files, and sends only half.
func (n *network) breakingOnce(t *testing.T, name string, next texts, passOn func(*http.Request), chosen func(body string) bool) (string, *atomic.Bool) {
	source, broken := next.write(t), new(atomic.Bool)
	return n.behind(t, func(w http.ResponseWriter, r *http.Request, gateway http.Handler) {
		reply := httptest.NewRecorder()
		passOn(r)
		gateway.ServeHTTP(reply, r)
		maps.Copy(w.Header(), reply.Header())
		w.WriteHeader(reply.Code)
		if chosen(reply.Body.String()) && !broken.Swap(true) {
			n.addMeanwhile(t, source, name)
			reply.Body.Truncate(reply.Body.Len() / 2)
		}
		w.Write(reply.Body.Bytes())
	}) + name, broken
}

func TestACopyHoldsOnlyWhatWasSaved(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 7)
	for _, program := range []string{"wget", "rclone", "rclone-without-flags"} {
		t.Run("a file changes under "+program, func(t *testing.T) { fileChangesInABrokenDownload(t, n, program) })
	}
	t.Run("a file changes under wget behind a cache", func(t *testing.T) {
		n.addTree(t, texts{"disk": "AAAA"}.write(t), "cached")
		address, broken := n.breakingOnce(t, "cached", texts{"disk": "BBBB"}, asACache, func(body string) bool { return body == "AAAA" })
		dir := t.TempDir()
		err := runCopier(wgetCommand(address, dir, "-r")...)
		if got := readTexts(t, dir)["disk"]; !broken.Load() || err == nil && got != "AAAA" && got != "BBBB" {
			t.Errorf("wget ends with %v, and the copy has %q; the download broke: %v", err, got, broken.Load())
		}
	})
	t.Run("a listing breaks", func(t *testing.T) { listingBreaks(t, n, "rows", true, asItIs) })
	t.Run("a rejected listing breaks", func(t *testing.T) { listingBreaks(t, n, "same-rows", false, asItIs, "--reject", "index.html*") })
	t.Run("a listing breaks behind a cache", func(t *testing.T) { listingBreaks(t, n, "cached-rows", true, asACache) })
	t.Run("a change is undone", func(t *testing.T) { changeIsUndone(t, n) })
	t.Run("two folders have a subfolder", func(t *testing.T) { subfolderIsInTwoFolders(t, n) })
	t.Run("wget continues a path that was taken over", func(t *testing.T) {
		n.addTree(t, texts{"disk": "AAAA"}.write(t), "images/old")
		n.addTree(t, texts{"old/disk": "BBBB"}.write(t), "images")
		dir := texts{"disk": "AA"}.write(t)
		err := runCopier("wget", "-c", "-P", dir, n.Gateway+n.files()+"images/old/disk")
		if got := readTexts(t, dir)["disk"]; err == nil || got != "AA" {
			t.Errorf("wget ends with %v, and the copy has %q", err, got)
		}
	})
	t.Run("wget keeps the stored names", func(t *testing.T) {
		files := texts{"a.txt": "a", "a b/index.html": `<a href="../a.txt">a</a>`}
		n.addTree(t, files.write(t), "names")
		for _, flag := range []string{"--trust-server-names", "--content-disposition"} {
			dir := t.TempDir()
			must(t, runCopier(append(wgetCommand(n.Gateway+n.files()+"names", dir, "-r"), flag)...))
			got := readTexts(t, dir)
			if delete(got, "index.html"); !maps.Equal(got, files) {
				t.Errorf("with %s the copy has %.40q", flag, got)
			}
		}
	})
	t.Run("names have percent signs", func(t *testing.T) { namesHavePercentSigns(t, n) })
	t.Run("a page names a folder as its feed", func(t *testing.T) { pageNamesAFolderAsItsFeed(t, n) })
	t.Run("wget converts links", func(t *testing.T) {
		n.addTree(t, texts{"a.html": `<a href="a%20b/index.html">b</a><a href="c/">c</a>`, "a b/index.html": "b", "c/index.html": "c"}.write(t), "linked")
		dir := t.TempDir()
		must(t, runCopier(append(wgetCommand(n.Gateway+n.files()+"linked", dir, "-r"), "-k")...))
		if got := readTexts(t, dir)["a.html"]; got == "" || strings.Contains(got, n.Gateway) {
			t.Errorf("the page holds %q", got)
		}
	})
	t.Run("parts of files", func(t *testing.T) {
		n.addTree(t, texts{"same": "0123", "changed": "0123"}.write(t), "parts")
		n.addTree(t, texts{"same": "0123", "changed": "4567", "new": "0123"}.write(t), "parts")
		for _, who := range []string{"User-Agent: rclone/v1.73.3", "Depth: 0", "User-Agent: Wget/1.21"} {
			for name, want := range map[string]int{"same": 206, "new": 206, "changed": 412} {
				if r := n.request("GET", n.files()+"parts/"+name, nil, who, "Range: bytes=0-1"); r.status != want {
					t.Errorf("a part of %s with %q: %v, want %d", name, who, r, want)
				}
			}
		}
	})
	t.Run("a shorter name has the path", func(t *testing.T) {
		inner, outer := texts{"a": "inner", "sub/b": "b"}, texts{"2020/a": "outer", "2021/c": "c"}
		n.addTree(t, inner.write(t), "photos/2020")
		n.addTree(t, outer.write(t), "photos")
		n.wantAmbiguous(t, "photos/2020", inner)
		n.wantAmbiguous(t, "photos/2020", texts{"a": "outer"})
		n.wantMirrored(t, "photos／2020", t.TempDir(), inner)
		n.wantMirrored(t, "photos", t.TempDir(), outer)
		n.wantMirrored(t, "photos/2021", t.TempDir(), texts{"c": "c"})
	})
	t.Run("an empty folder", func(t *testing.T) {
		files := texts{"a": "a"}
		source, dir := files.write(t), t.TempDir()
		must(t, os.Mkdir(filepath.Join(source, "incoming"), 0o755))
		n.addTree(t, source, "hollow")
		n.wantMirrored(t, "hollow", dir, files)
		_, err := os.Stat(filepath.Join(dir, "incoming"))
		must(t, err)
	})
	t.Run("stored index pages", func(t *testing.T) {
		n.addTree(t, linkedSite.write(t), "site")
		renaming := strings.Replace(n.behind(t, func(w http.ResponseWriter, r *http.Request, gateway http.Handler) {
			r.URL.Path = strings.NewReplacer("//", "/", "/our/archive/", n.files()).Replace(r.URL.Path)
			gateway.ServeHTTP(w, r)
		}), n.files(), "/our/archive/", 1)
		locked := strings.Replace(n.behind(t, func(w http.ResponseWriter, r *http.Request, gateway http.Handler) {
			if _, _, ok := r.BasicAuth(); ok {
				gateway.ServeHTTP(w, r)
			} else {
				w.Header().Set("WWW-Authenticate", `Basic realm="site"`)
				w.WriteHeader(http.StatusUnauthorized)
			}
		}), "//", "//ann:pw@", 1)
		for _, address := range []string{n.Gateway + n.files(), renaming, locked} {
			for _, flag := range []string{"-r", "-N", "-nc", "--no-cookies"} {
				dir := t.TempDir()
				for run := range 2 {
					must(t, runCopier(append(wgetCommand(address+"site", dir, "-r"), flag, listingsApart)...))
					if got := readStored(t, dir); !maps.Equal(got, linkedSite) {
						t.Errorf("run %d of wget %s from %s gives %.60q", run, flag, address, got)
					}
				}
			}
		}
	})
	t.Run("wget reads its own copy of an index page", func(t *testing.T) {
		site := texts{"posts/one/index.html": `<a href="../../z.txt">z</a>`, "z.txt": "z"}
		n.addTree(t, site.write(t), "kept")
		for _, flag := range []string{"-nc", "-N"} {
			dir := t.TempDir()
			for range 2 {
				must(t, runCopier(append(wgetCommand(n.Gateway+n.files()+"kept", dir, "-r"), flag, "--no-if-modified-since", listingsApart)...))
			}
			got := readTexts(t, dir)
			maps.DeleteFunc(got, func(name, _ string) bool { return strings.HasSuffix(name, ".listing.html") })
			if !maps.Equal(got, site) {
				t.Errorf("with %s the copy has %.60q", flag, got)
			}
		}
	})
	t.Run("wget saves its cookies", func(t *testing.T) { fetchWithSavedCookies(t, n, 2) })
	t.Run("wget continues a whole index page", func(t *testing.T) {
		n.addTree(t, texts{"posts/index.html": "posts"}.write(t), "blog")
		dir := t.TempDir()
		for range 2 {
			must(t, runCopier(append(wgetCommand(n.Gateway+n.files()+"blog", dir, "-r"), "-c", listingsApart)...))
		}
		if got := readTexts(t, dir)["posts/index.html"]; got != "posts" {
			t.Errorf("the page holds %.60q", got)
		}
		if r := n.request("GET", n.files()+"blog/posts/index.html", nil, "User-Agent: Wget/1.21", "Range: bytes=2-"); r.status != 412 {
			t.Errorf("a part of the page: %v, want 412", r)
		}
	})
	t.Run("rclone reads HTML under another name", func(t *testing.T) {
		files := texts{"a": "a", "b": "b"}
		dir := files.write(t)
		n.addTree(t, dir, "plain")
		address := n.behind(t, func(w http.ResponseWriter, r *http.Request, gateway http.Handler) {
			if strings.HasSuffix(r.URL.Path, "/b") {
				w.WriteHeader(http.StatusBadGateway)
			} else {
				gateway.ServeHTTP(w, r)
			}
		})
		err := runCopier("rclone", "sync", "--config", "", "--retries", "1", "--user-agent", "mine", "--http-url", address+"plain/", ":http:", dir)
		if got := readTexts(t, dir); err == nil || !maps.Equal(got, files) {
			t.Errorf("rclone ends with %v, and leaves %v", err, got)
		}
	})
}

// The first download breaks half way, after the owner has saved other bytes of the same size.
func fileChangesInABrokenDownload(t *testing.T, n *network, program string) {
	const size = 100_000
	before, after := texts{"disk": strings.Repeat("A", size)}, texts{"disk": strings.Repeat("B", size)}
	n.addTree(t, before.write(t), program)
	dir := t.TempDir()
	address, broken := n.breakingOnce(t, program, after, asItIs, func(body string) bool { return len(body) == size })
	err := runCopier(map[string][]string{
		"wget":                 wgetCommand(address, dir, "-r"),
		"rclone":               append(n.mirrorCommand(address, dir, t.TempDir()), "--retries", "2"),
		"rclone-without-flags": {"rclone", "sync", "--config", "", "--webdav-url", address, ":webdav:", dir},
	}[program]...)
	if got := readTexts(t, dir); err != nil || !broken.Load() || got["disk"] != before["disk"] && got["disk"] != after["disk"] {
		t.Errorf("the copy has %d old bytes and %d new; a download broke: %v; the error is %v", strings.Count(got["disk"], "A"), strings.Count(got["disk"], "B"), broken.Load(), err)
	}
}

func TestAMirrorFollowsAChangeWithinOneSecond(t *testing.T) {
	onlyIfLong(t)
	if knownbug.Open(t, "archive-427", "the mirror of counter has .*count=1.*, want .*count=2") {
		return
	}
	n, dir := startNetwork(t, 7), t.TempDir()
	for i, text := range []string{"count=1", "count=2"} {
		files := texts{"state": text}
		source := files.write(t)
		must(t, os.Chtimes(filepath.Join(source, "state"), time.Time{}, time.Unix(1.6e9, int64(i)*8e8)))
		n.addTree(t, source, "counter")
		n.wantMirrored(t, "counter", dir, files)
	}
}

func TestAMirrorFollowsAFileThatBecomesAFolder(t *testing.T) {
	onlyIfLong(t)
	if knownbug.Open(t, "archive-430", "not a directory") {
		return
	}
	n, dir := startNetwork(t, 7), t.TempDir()
	for _, name := range []string{"notes", "notes/1", "notes"} {
		files := texts{name: name, "kept": "kept"}
		n.addTree(t, files.write(t), "kinds")
		n.wantMirrored(t, "kinds", dir, files)
	}
}

// The first listing breaks half way. If the rows move, the owner has removed enough by then for later ones to come before the break.
func listingBreaks(t *testing.T, n *network, name string, rowsMove bool, passOn func(*http.Request), flags ...string) {
	files := texts{}
	for i := range 40 {
		files[fmt.Sprintf("file-%02d", i)] = "x"
	}
	source, dir := files.write(t), t.TempDir()
	if rowsMove {
		must(t, os.Symlink(strings.Repeat("t", 250), filepath.Join(source, "a-link")))
	}
	n.addTree(t, source, name)
	address, broken := n.breakingOnce(t, name, files, passOn, func(body string) bool { return strings.Contains(body, "<table>") })
	argv := append(wgetCommand(address, dir, "-r"), flags...)
	if runCopier(argv...) != nil {
		must(t, runCopier(argv...))
	}
	got := readTexts(t, dir)
	maps.DeleteFunc(got, func(name, _ string) bool { return strings.HasPrefix(name, "index.html") })
	if !broken.Load() {
		t.Error("no listing broke")
	} else if !maps.Equal(got, files) {
		t.Errorf("wget succeeds with %d files of %d", len(got), len(files))
	}
}

// The owner saves other bytes between the listing and the download, and later restores the file with its time.
func changeIsUndone(t *testing.T, n *network) {
	files, dir := texts{"top": "top", "a b/state": "right"}, t.TempDir()
	n.addTree(t, files.write(t), "undone")
	mistake := texts{"top": "TOP", "a b/state": "wrong"}.write(t)
	var once sync.Once
	address := n.behind(t, func(w http.ResponseWriter, r *http.Request, gateway http.Handler) {
		if strings.HasSuffix(r.URL.Path, "/state") {
			once.Do(func() { n.addMeanwhile(t, mistake, "undone") })
		}
		gateway.ServeHTTP(w, r)
	})
	must(t, runCopier(n.mirrorCommand(address+"undone", dir, t.TempDir())...))
	n.addTree(t, files.write(t), "undone")
	n.wantMirrored(t, "undone", dir, files)
}

func subfolderIsInTwoFolders(t *testing.T, n *network) {
	inner, outer, dir := texts{"a": "inner"}, texts{"b": "outer"}, t.TempDir()
	n.addTree(t, texts{"june/a": "inner"}.write(t), "films/2020")
	n.wantMirrored(t, "films/2020/june", dir, inner)
	n.addTree(t, texts{"2020/june/b": "outer"}.write(t), "films")
	n.wantAmbiguous(t, "films/2020/june", inner)
	for name, want := range map[string]texts{"films/2020": inner, "films": outer} {
		dir := t.TempDir()
		argv := n.mirrorCommand(n.Gateway+n.files()+strings.ReplaceAll(name, "/", "／"), dir, t.TempDir())
		argv[slices.Index(argv, ":webdav:")] += strings.TrimPrefix("films/2020/june", name+"/")
		must(t, runCopier(argv...))
		if got := readTexts(t, dir); !maps.Equal(got, want) {
			t.Errorf("the mirror of the path in %s has %v, want %v", name, got, want)
		}
	}
}

func TestWgetContinuesNoOtherVersionBehindACache(t *testing.T) {
	onlyIfLong(t)
	if knownbug.Open(t, "archive-600", `wget succeeds, and the copy has "AABB"`) {
		return
	}
	n, dir := startNetwork(t, 7), texts{"disk": "AA"}.write(t)
	n.addTree(t, texts{"disk": "AAAA"}.write(t), "images")
	n.addTree(t, texts{"disk": "BBBB"}.write(t), "images")
	address := n.behind(t, func(w http.ResponseWriter, r *http.Request, gateway http.Handler) {
		asACache(r)
		gateway.ServeHTTP(w, r)
	})
	err := runCopier("wget", "-c", "-P", dir, address+"images/disk")
	if got := readTexts(t, dir)["disk"]; err == nil && got != "BBBB" {
		t.Errorf("wget succeeds, and the copy has %q", got)
	}
}

func TestWgetSkipsNoFileOfARejectedListingBehindACache(t *testing.T) {
	onlyIfLong(t)
	if knownbug.Open(t, "archive-601", `wget succeeds with \d+ files of 40`) {
		return
	}
	listingBreaks(t, startNetwork(t, 7), "rows", false, asACache, "--reject", "index.html*")
}

// linkedSite has a page that leads wget to an index.html before it has come to that folder's listing.
var linkedSite = texts{"index.html": `<a href="posts/one/index.html">one</a>`, "posts/one/index.html": `<a href="../../z.txt">z</a><a href="./">here</a>`, "posts/index.html": "posts", "z.txt": "z"}

func TestWgetKeepsAStoredIndexPageWithItsDefaults(t *testing.T) {
	onlyIfLong(t)
	if knownbug.Open(t, "archive-425", `the page holds "<!doctype html>`) {
		return
	}
	n, dir := startNetwork(t, 7), t.TempDir()
	n.addTree(t, linkedSite.write(t), "site")
	must(t, runCopier(wgetCommand(n.Gateway+n.files()+"site", dir, "-r")...))
	if got := readTexts(t, dir)["posts/one/index.html"]; got != linkedSite["posts/one/index.html"] {
		t.Errorf("the page holds %.60q", got)
	}
}

// fetchWithSavedCookies has wget fetch each of two versions of a file, in at most so many runs.
func fetchWithSavedCookies(t *testing.T, n *network, runs int) {
	dir := texts{"jar": ""}.write(t)
	jar := filepath.Join(dir, "jar")
	for _, text := range []string{"first", "second"} {
		n.addTree(t, texts{"news": text}.write(t), "daily")
		var err error
		for run := 0; run == 0 || err != nil && run < runs; run++ {
			err = runCopier("wget", "--load-cookies", jar, "--save-cookies", jar, "--keep-session-cookies", "-O", filepath.Join(dir, "news"), n.Gateway+n.files()+"daily/news")
		}
		if got := readTexts(t, dir)["news"]; err != nil || got != text {
			t.Errorf("the copy has %q, want %q: %v", got, text, err)
		}
	}
}

func TestWgetWithSavedCookiesGetsAChangedFileAtOnce(t *testing.T) {
	onlyIfLong(t)
	if knownbug.Open(t, "archive-606", "412 Precondition Failed") {
		return
	}
	fetchWithSavedCookies(t, startNetwork(t, 7), 1)
}

func TestWgetWithSavedCookiesContinuesNoOtherVersion(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 7)
	for name, passOn := range map[string]func(*http.Request){"direct": asItIs, "cached": asACache} {
		dir := texts{"jar": ""}.write(t)
		jar := filepath.Join(dir, "jar")
		address := n.behind(t, func(w http.ResponseWriter, r *http.Request, gateway http.Handler) {
			passOn(r)
			gateway.ServeHTTP(w, r)
		})
		argv := []string{"wget", "-c", "--load-cookies", jar, "--save-cookies", jar, "--keep-session-cookies", "-P", dir, address + name + "/disk"}
		n.addTree(t, texts{"disk": "AAAA"}.write(t), name)
		must(t, runCopier(argv...))
		must(t, os.Truncate(filepath.Join(dir, "disk"), 2))
		n.addTree(t, texts{"disk": "BBBB"}.write(t), name)
		if err := runCopier(argv...); err == nil && readTexts(t, dir)["disk"] == "AABB" {
			t.Errorf("%s: wget succeeds, and has joined two versions", name)
		}
	}
}

func TestAMirrorWhoseURLIsTheCollectionKeepsToItsFolder(t *testing.T) {
	onlyIfLong(t)
	if knownbug.Open(t, "archive-763", "rclone succeeds, and the mirror has .*outer") {
		return
	}
	n, want := startNetwork(t, 7), texts{"a": "inner"}
	dir := t.TempDir()
	argv := n.mirrorCommand(n.Gateway+n.files(), dir, t.TempDir())
	argv[slices.Index(argv, ":webdav:")] += "films/2020/june"
	n.addTree(t, texts{"june/a": "inner"}.write(t), "films/2020")
	must(t, runCopier(argv...))
	n.addTree(t, texts{"2020/june/b": "outer"}.write(t), "films")
	err := runCopier(argv...)
	if got := readTexts(t, dir); err == nil && !maps.Equal(got, want) {
		t.Errorf("rclone succeeds, and the mirror has %v", got)
	}
}

func TestWgetTakesNoOlderListingOfTheSameLengthForTheNewest(t *testing.T) {
	onlyIfLong(t)
	if knownbug.Open(t, "archive-764", "wget succeeds without the new file") {
		return
	}
	n, dir := startNetwork(t, 7), t.TempDir()
	argv := append(wgetCommand(n.Gateway+n.files()+"rows", dir, "-r"), "-c", "--reject", "*.tmp")
	n.addTree(t, texts{"a.tmp": "x"}.write(t), "rows")
	must(t, runCopier(argv...))
	n.addTree(t, texts{"a.txt": "x"}.write(t), "rows")
	if err := runCopier(argv...); err == nil && readTexts(t, dir)["a.txt"] != "x" {
		t.Error("wget succeeds without the new file")
	}
}

// documentedWget returns the command that the manual gives for a copy of a folder.
func (n *network) documentedWget(t *testing.T, name, dir string) (argv []string) {
	manual, err := os.ReadFile("../../docs/operating.md")
	must(t, err)
	for _, word := range strings.Fields(regexp.MustCompile(`(?m)^wget -r .*`).FindString(string(manual))) {
		argv = append(argv, strings.NewReplacer("DIR", dir, "https://GATEWAY/files/COLLECTION/NAME", n.Gateway+n.files()+name).Replace(word))
	}
	return append([]string{"env", "LC_ALL=C.UTF-8"}, argv...)
}

// wantCopied fails the test unless that command succeeds, and copies just these files.
func (n *network) wantCopied(t *testing.T, name string, files texts) {
	t.Helper()
	dir := t.TempDir()
	n.addTree(t, files.write(t), name)
	if err := runCopier(n.documentedWget(t, name, dir)...); err != nil {
		t.Errorf("wget fails on %s: %v", name, err)
	} else if got := readStored(t, dir); !maps.Equal(got, files) {
		t.Errorf("wget succeeds on %s, and the copy has %.40q", name, got)
	}
}

func pageNamesAFolderAsItsFeed(t *testing.T, n *network) {
	n.wantCopied(t, "blog", texts{
		"about.html": `<link rel="alternate" type="application/rss+xml" href="./comments/feed/">`, "comments/feed/index.xml": "<rss/>",
	})
}

func TestWgetCopiesASiteHoweverItsPagesLinkToFolders(t *testing.T) {
	onlyIfLong(t)
	if knownbug.Open(t, "archive-1011", "(?s)wget succeeds on styled.*wget fails on slashless.*exit status 3") {
		return
	}
	n := startNetwork(t, 7)
	n.wantCopied(t, "styled", texts{"a.html": `<p style="background: url(b/c/)">`, "b/c/d": "d"})
	n.wantCopied(t, "slashless", texts{"a.html": `<a href="docs">docs</a>`, "docs/b": "b"})
}

// wget must fail, and not save a file under another's name.
func namesHavePercentSigns(t *testing.T, n *network) {
	dir := t.TempDir()
	want := texts{"a b": "final", "100%": "c", "d%2Fe": "d", "f%0Ag": "f", "h%20i/j": "j"}
	files := texts{"a%20b": "draft", "10%cash": "k", "d%2fe": "l"}
	maps.Copy(files, want)
	n.addTree(t, files.write(t), "reports")
	err := runCopier(n.documentedWget(t, "reports", dir)...)
	if got := readStored(t, dir); err == nil || !strings.Contains(err.Error(), "409") || !maps.Equal(got, want) {
		t.Errorf("the copy has %q, and wget ends with %v", got, err)
	}
	must(t, runCopier("wget", "-O", filepath.Join(dir, "a%20b"), n.Gateway+n.files()+"reports/a%2520b"))
	if got := readTexts(t, dir)["a%20b"]; got != "draft" {
		t.Errorf("the file holds %q when it is fetched alone", got)
	}
}

func TestWgetCopiesFilesOfAnyName(t *testing.T) {
	onlyIfLong(t)
	if knownbug.Open(t, "archive-1013", "(?s)wget succeeds on control.*wget succeeds on long.*wget fails on percent") {
		return
	}
	n := startNetwork(t, 7)
	n.wantCopied(t, "control", texts{"a\tb": "a"})
	n.wantCopied(t, "long", texts{strings.Repeat("a", 250): "a"})
	n.wantCopied(t, "percent", texts{"a%20b": "a"})
}
