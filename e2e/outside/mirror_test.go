package outside

import (
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/fstest"
	"time"
)

// texts has the text of each file below a folder.
type texts map[string]string

func (files texts) write(t *testing.T) string {
	dir, content := t.TempDir(), fstest.MapFS{}
	for name, text := range files {
		content[name] = &fstest.MapFile{Data: []byte(text)}
	}
	must(t, os.CopyFS(dir, content))
	for name, text := range files { // the same text has the same time, so rclone sees that it is unchanged
		must(t, os.Chtimes(filepath.Join(dir, name), time.Time{}, time.Unix(1e9+int64(crc32.ChecksumIEEE([]byte(text))>>8), 0)))
	}
	return dir
}

func readTexts(t *testing.T, dir string) texts {
	files := texts{}
	must(t, fs.WalkDir(os.DirFS(dir), ".", func(name string, e fs.DirEntry, err error) error {
		if err != nil || e.IsDir() {
			return err
		}
		text, err := os.ReadFile(filepath.Join(dir, name))
		files[name] = string(text)
		return err
	}))
	return files
}

// publish adds the named folders among the files.
func (n *network) publish(files texts, names ...string) {
	dir := files.write(n.t)
	for _, name := range names {
		must(n.t, lanternpost(n.Home, nil, "add", filepath.Join(dir, name), name, "--json").decode(new(any)))
	}
}

// syncMirror runs the documented command once on a mirror that has some files. It fails the test
// if a file has gone from the mirror, or if rclone reports success and the mirror is not the source.
// Only a file that has changed may be left in the backup folder instead, and only along with an error.
func (n *network) syncMirror(t *testing.T, what, address string, mirror, source texts, flags ...string) error {
	dir, backup := mirror.write(t), t.TempDir()
	args := n.mirrorCommand(address, dir, backup)[1:]
	output, err := exec.Command("rclone", append(args, flags...)...).CombinedOutput()
	if _, ran := err.(*exec.ExitError); err != nil && !ran {
		t.Fatal(err)
	}
	after, kept := readTexts(t, dir), readTexts(t, backup)
	for name := range mirror {
		setAside := mirror[name] != source[name] && kept[name] == mirror[name]
		if after[name] != mirror[name] && after[name] != source[name] && !setAside {
			t.Errorf("%s: the mirror has lost %s\n%s", what, name, output)
		}
	}
	if err != nil {
		return fmt.Errorf("%w: %s", err, output)
	} else if !maps.Equal(after, source) {
		t.Errorf("%s: rclone succeeds, and the mirror is %v", what, after)
	}
	return nil
}

// Each kind of outage strikes each request of a sync in turn, and is over by the next, so that nothing else tells rclone of it.
// The requests pass a proxy that strips a prefix and does not say so.
func TestNoOutageMakesRcloneDeleteAFileFromAMirror(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 7)
	mirror := texts{"letters/a.txt": "a", "letters/1850/b.txt": "b", "maps/c.txt": "c", "maps/Icon\r": "as macOS names it"}
	source := maps.Clone(mirror)
	source["letters/1850/new.txt"], source["maps/c.txt"] = "new", "C"
	n.publish(source, "letters", "maps")
	home, _ := n.newHome()
	target, _ := url.Parse(n.through(home, "--timeout", "700ms").Gateway)
	gateway := http.StripPrefix("/archive", httputil.NewSingleHostReverseProxy(target))

	paused := func(peers int) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			n.signal(syscall.SIGSTOP, n.withRole("peer")[:peers]...)
			defer n.signal(syscall.SIGCONT, n.withRole("peer")[:peers]...)
			gateway.ServeHTTP(w, r)
		}
	}
	for name, outage := range map[string]http.HandlerFunc{
		"all peers are paused":   paused(7),
		"three peers are paused": paused(3),
		"the gateway is down":    func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) },
		"the gateway dies before its last line, and a proxy passes the rest on as whole": func(w http.ResponseWriter, r *http.Request) {
			reply := httptest.NewRecorder()
			gateway.ServeHTTP(reply, r)
			body := strings.TrimSuffix(reply.Body.String(), "\n")
			w.WriteHeader(reply.Code)
			fmt.Fprint(w, body[:strings.LastIndex(body, "\n")+1])
		},
	} {
		const requestsInASync = 6 // the collection, three folders, the new file and the changed one
		for struck := range requestsInASync {
			var turn sync.Mutex
			requests := 0
			proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				turn.Lock()
				defer turn.Unlock()
				if requests++; requests == struck+1 {
					outage(w, r)
				} else {
					gateway.ServeHTTP(w, r)
				}
			}))
			address, what := proxy.URL+"/archive/files/"+n.Collection, fmt.Sprintf("%s at request %d", name, struck)
			err := n.syncMirror(t, what, address, mirror, source)
			t.Logf("%s: %.200v", what, err)
			turn.Lock()
			if requests <= struck && err == nil {
				t.Errorf("%s: the outage never struck", what)
			}
			requests = struck + 1
			turn.Unlock()
			eventually(t, "a sync succeeds again", func() error {
				return n.syncMirror(t, "after "+what, address, mirror, source, "--user-agent", "a mirror")
			})
			proxy.Close()
		}
	}
}

// The two members that are within reach have missed a new file and a new folder, and the gateway has no floors.
func TestMembersWhoAreBehindDoNotMakeRcloneDeleteWhatIsNewer(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 7)
	files := texts{"letters/a.txt": "a"}
	n.publish(files, "letters")
	peers := n.withRole("peer")
	n.kill(peers[:2]...)
	files["letters/b.txt"], files["maps/c.txt"] = "b", "c"
	n.publish(files, "letters", "maps")
	n.signal(syscall.SIGSTOP, peers[2:]...)
	defer n.signal(syscall.SIGCONT, peers[2:]...)
	n.start(peers[:2]...)

	home, _ := n.newHome()
	gateway, collection := n.through(home, "--timeout", "5s"), "/files/"+n.Collection+"/"
	eventually(t, "the gateway has the older revision", func() error {
		if r := gateway.request("GET", collection+"letters/", nil); r.status != http.StatusOK || strings.Contains(string(r.body), "b.txt") {
			return fmt.Errorf("%v", r)
		}
		return nil
	})
	// Another gateway behind the same address may have given rclone a newer listing.
	if r := gateway.request("GET", collection+"letters/a.txt", nil, "User-Agent: rclone/v1.60.1"); r.status != http.StatusServiceUnavailable {
		t.Errorf("rclone gets an unconfirmed file: %v", r)
	}
	for _, path := range []string{"letters/a.txt", "letters/?format=tar"} { // nor does wget put an outdated copy over a newer one
		dir := t.TempDir()
		if err := runCopier("wget", "-P", dir, gateway.Gateway+collection+path); err == nil || !strings.Contains(err.Error(), "503") || len(readTexts(t, dir)) > 0 {
			t.Errorf("wget of %s ends with %v, and has %d files", path, err, len(readTexts(t, dir)))
		}
	}
	letters := texts{"a.txt": "a", "b.txt": "b"}
	for path, mirror := range map[string]texts{collection: files, collection + "letters/": letters} {
		if err := n.syncMirror(t, path, gateway.Gateway+path, mirror, mirror); err == nil || !strings.Contains(err.Error(), "503") {
			t.Errorf("a sync of %s ends with %v", path, err)
		}
	}
	unknown := gateway.Gateway + "/files/" + strings.Repeat("ab", 32)
	n.signal(syscall.SIGCONT, peers[2:]...)
	eventually(t, "a sync succeeds again", func() error { return n.syncMirror(t, "afterwards", gateway.Gateway+collection, files, files) })
	n.syncMirror(t, "a mistyped collection", unknown, files, files)
}
