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

func runCopier(argv ...string) error {
	if output, err := exec.Command(argv[0], argv[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", argv[0], err, output)
	}
	return nil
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
		err := runCopier("wget", "-P", dir, address+"/disk")
		if got := readTexts(t, dir)["disk"]; !broken.Load() || err != nil || got != "AAAA" {
			t.Errorf("wget ends with %v, and the copy has %q; the download broke: %v", err, got, broken.Load())
		}
	})
	t.Run("a folder changes under wget", func(t *testing.T) { folderChangesInABrokenDownload(t, n) })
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
	t.Run("parts of files", func(t *testing.T) {
		n.addTree(t, texts{"same": "0123", "changed": "0123"}.write(t), "parts")
		n.addTree(t, texts{"same": "0123", "changed": "4567", "new": "0123"}.write(t), "parts")
		revision := n.request("HEAD", n.files()+"parts/same", nil).header.Get("Lanternpost-Revision")
		for _, who := range []string{"User-Agent: rclone/v1.73.3", "Depth: 0", "User-Agent: Wget/1.21"} {
			for name, want := range map[string]int{"same": 412, "new": 412, "changed": 412, "changed?revision=" + revision: 206} {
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
	t.Run("wget saves its cookies", func(t *testing.T) { fetchWithSavedCookies(t, n, 2) })
	t.Run("wget is refused a tree", func(t *testing.T) { wgetIsSentToTheTarFile(t, n) })
	t.Run("a revision comes as one file", func(t *testing.T) { revisionComesAsOneFile(t, n) })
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
	const size = 3 << 20 // in several chunks
	before, after := texts{"disk": strings.Repeat("A", size)}, texts{"disk": strings.Repeat("B", size)}
	n.addTree(t, before.write(t), program)
	dir := t.TempDir()
	address, broken := n.breakingOnce(t, program, after, asItIs, func(body string) bool { return len(body) == size })
	err := runCopier(map[string][]string{
		"wget":                 {"wget", "-P", dir, address + "/disk"},
		"rclone":               append(n.mirrorCommand(address, dir, t.TempDir()), "--retries", "2"),
		"rclone-without-flags": {"rclone", "sync", "--config", "", "--webdav-url", address, ":webdav:", dir},
	}[program]...)
	if got := readTexts(t, dir); err != nil || !broken.Load() || got["disk"] != before["disk"] && got["disk"] != after["disk"] {
		t.Errorf("the copy has %d old bytes and %d new; a download broke: %v; the error is %v", strings.Count(got["disk"], "A"), strings.Count(got["disk"], "B"), broken.Load(), err)
	}
}

func TestAMirrorFollowsAChangeWithinOneSecond(t *testing.T) {
	onlyIfLong(t)
	if knownbug.Limit(t, "archive-427", "the mirror of counter has .*count=1.*, want .*count=2") {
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
	if knownbug.Limit(t, "archive-427", "not a directory") {
		return
	}
	n, dir := startNetwork(t, 7), t.TempDir()
	for _, name := range []string{"notes", "notes/1", "notes"} {
		files := texts{name: name, "kept": "kept"}
		n.addTree(t, files.write(t), "kinds")
		n.wantMirrored(t, "kinds", dir, files)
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
	if knownbug.Limit(t, "archive-600", `wget succeeds, and the copy has "AABB"`) {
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
	if knownbug.Limit(t, "archive-427", "rclone succeeds, and the mirror has .*outer") {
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
