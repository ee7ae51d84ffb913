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
	"strings"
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

func TestACopyHoldsOnlyWhatWasSaved(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 7)
	for _, program := range []string{"wget", "rclone", "rclone-without-flags"} {
		t.Run("a file changes under "+program, func(t *testing.T) { fileChangesInABrokenDownload(t, n, program) })
	}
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
		n.wantMirrored(t, "photos/2020", t.TempDir(), inner)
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
		site := texts{"index.html": `<a href="posts/one/index.html">one</a>`, "posts/one/index.html": `<a href="../../z.txt">z</a><a href="./">here</a>`, "posts/index.html": "posts", "z.txt": "z"}
		n.addTree(t, site.write(t), "site")
		merging := n.behind(t, func(w http.ResponseWriter, r *http.Request, gateway http.Handler) {
			r.URL.Path = strings.ReplaceAll(r.URL.Path, "//", "/")
			gateway.ServeHTTP(w, r)
		})
		for _, address := range []string{n.Gateway + n.files(), merging} {
			for _, mode := range []string{"-r", "-m"} {
				dir := t.TempDir()
				for run := range 2 {
					must(t, runCopier(wgetCommand(address+"site", dir, mode)...))
					if got := readTexts(t, dir); !maps.Equal(got, site) {
						t.Errorf("run %d of wget %s from %s gives %.60q", run, mode, address, got)
					}
				}
			}
		}
	})
	t.Run("wget continues a whole index page", func(t *testing.T) {
		n.addTree(t, texts{"posts/index.html": "posts"}.write(t), "blog")
		dir := t.TempDir()
		for range 2 {
			must(t, runCopier(append(wgetCommand(n.Gateway+n.files()+"blog", dir, "-r"), "-c", "--default-page=.listing.html")...))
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
	next, dir := after.write(t), t.TempDir()
	var broken atomic.Bool
	address := n.behind(t, func(w http.ResponseWriter, r *http.Request, gateway http.Handler) {
		reply := httptest.NewRecorder()
		gateway.ServeHTTP(reply, r)
		maps.Copy(w.Header(), reply.Header())
		w.WriteHeader(reply.Code)
		if reply.Body.Len() == size && !broken.Swap(true) {
			if err := lanternpost(n.Home, nil, "add", next, program, "--json").decode(new(any)); err != nil {
				t.Error(err)
			}
			reply.Body.Truncate(size / 2)
		}
		w.Write(reply.Body.Bytes())
	}) + program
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

func TestWgetKeepsTheStoredNamesWhenItTrustsTheServer(t *testing.T) {
	onlyIfLong(t)
	if knownbug.Open(t, "archive-435", `the copy has .*a\.txt\?revision=`) {
		return
	}
	n, dir := startNetwork(t, 7), t.TempDir()
	n.addTree(t, texts{"a.txt": "a"}.write(t), "names")
	must(t, runCopier(append(wgetCommand(n.Gateway+n.files()+"names", dir, "-r"), "--trust-server-names")...))
	if got := readTexts(t, dir); got["a.txt"] != "a" {
		t.Errorf("the copy has %.40q", got)
	}
}

func TestAMirrorOfASubfolderKeepsToItsFolder(t *testing.T) {
	onlyIfLong(t)
	if knownbug.Open(t, "archive-436", "the mirror of photos/2020/june has .*outer.*, want .*inner") {
		return
	}
	n := startNetwork(t, 7)
	n.addTree(t, texts{"june/a": "inner"}.write(t), "photos/2020")
	n.addTree(t, texts{"2020/june/b": "outer"}.write(t), "photos")
	n.wantMirrored(t, "photos/2020/june", t.TempDir(), texts{"a": "inner"})
}
