package outside

import (
	"bufio"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// These are the promises about what a command or a gateway must not do. Two members are dead throughout.
func TestCommandsAndGatewaysKeepWithinTheirBounds(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 7)
	n.kill(n.withRole("peer")[:2]...)
	n.newRecord().retry(put, "first", 100)
	for name, check := range map[string]func(script){
		"prune":   onlyTheOwnerPrunes,
		"add":     addTellsWhatItDoes,
		"restore": restoreStaysInItsFolder,
		"token":   onlyTheTokenWrites,
		"pages":   storedPagesAreConfined,
		"memory":  slowReadersCostAChunkEach,
	} {
		t.Run(name, func(t *testing.T) { check(script{t, n, n.Home}) })
	}
}

func (s script) revisions(args ...string) (revisions []string) {
	for _, it := range items(s.exits(done, append(args, "--json")...).stdout) {
		revisions = append(revisions, it.Revision)
	}
	return revisions
}

func onlyTheOwnerPrunes(s script) {
	first, second, third := s.put("ledger", "one"), s.put("ledger", "two"), s.put("ledger", "three")
	all := fmt.Sprint([]string{third, second, first})
	s.equal(fmt.Sprint(s.revisions("prune", "ledger", "--keep-from", third, "--dry-run")), fmt.Sprint([]string{second, first}))
	home, _ := s.net.newGuest()
	script{s.T, s.net, home}.exits(badInput, "prune", "ledger", "--keep-from", third, "--collection", s.net.Collection)
	if r := s.net.asStranger("prune", "ledger", "--keep-from", third); r.code != badInput {
		s.Errorf("a stranger's prune: %v", r)
	}
	s.exits(absent, "prune", "ledger", "--keep-from", "999.1")
	s.equal(fmt.Sprint(s.revisions("log", "ledger")), all)

	s.exits(done, "prune", "ledger", "--keep-from", second)
	s.equal(fmt.Sprint(s.revisions("log", "ledger")[1:]), fmt.Sprint([]string{third, second}))
	s.equal(s.exits(done, "get", "ledger").stdout, "three")
}

func addTellsWhatItDoes(s script) {
	source := filepath.Join(s.TempDir(), "source")
	must(s.T, writeTree(source, "survey", 1))
	s.exits(done, "add", source, "survey", "--dry-run")
	s.exits(absent, "log", "survey")
	warns := func(of string, args ...string) {
		if r := s.exits(badInput, args...); !strings.Contains(r.stderr, of) || s.revisions("log", "survey")[0] != of {
			s.Errorf("%s does not name and leave the revision %s that it would replace: %v", args[0], of, r)
		}
		if r := s.exits(done, append(args, "--replace")...); !strings.Contains(r.stderr, of) {
			s.Errorf("%s does not name the revision %s that it has replaced: %v", args[0], of, r)
		}
	}
	warns(s.put("survey", "a block"), "add", source, "survey")
	s.equal(s.answers("uploaded", "add", source, "survey")["uploaded"], 0.0)
	warns(s.revisions("log", "survey")[0], "put", "survey", filepath.Join(source, "page"))

	link := filepath.Join(s.TempDir(), "link")
	must(s.T, os.Symlink(filepath.Dir(s.home), link))
	for _, secret := range []string{s.home, filepath.Dir(s.home), link + "/", link + "/" + filepath.Base(s.home), filepath.Join(s.home, "identity.key")} {
		s.exits(badInput, "add", secret, "secrets")
	}
	s.exits(absent, "log", "secrets")
}

// An earlier revision leaves links to the outside under the very names at which a later one has a file and a folder.
func restoreStaysInItsFolder(s script) {
	source, outside := s.TempDir(), s.TempDir()
	must(s.T, writeTree(outside, "bystander", 0))
	must(s.T, os.Symlink(filepath.Join(outside, "maps"), filepath.Join(source, "maps")))
	must(s.T, os.Symlink(filepath.Join(outside, "page"), filepath.Join(source, "page")))
	must(s.T, os.Symlink(filepath.Join(outside, "new"), filepath.Join(source, "note1")))
	links := s.answers("revision", "add", source, "trap")["revision"].(string)
	must(s.T, writeTree(source, "trap", 1))
	s.exits(done, "add", source, "trap", "--remove", ".")
	for _, path := range []string{"", "maps", "maps/north", "page", "note1", "../page", "/page", "maps/link", "maps/link/x"} {
		target := s.TempDir()
		s.exits(done, "restore", "trap", target, "--revision", links)
		args := []string{"restore", "trap", target}
		if path != "" {
			args = append(args, "--path", path)
		}
		r := lanternpost(s.home, nil, args...)
		if left := editionIn(outside); left != "bystander 0" || r.code == done && path == "" && editionIn(target) != "trap 1" {
			s.Fatalf("restoring %q over links left %s outside, and %s inside: %v", path, left, editionIn(target), r)
		}
	}
	for path, want := range map[string]string{"maps/north": "[maps maps/north]", "maps": "[maps maps/link maps/north]", "page": "[page]"} {
		target := s.TempDir()
		s.exits(done, "restore", "trap", target, "--path", path)
		s.equal(fmt.Sprint(slices.Sorted(maps.Keys(readTree(target)))), want)
	}
}

func onlyTheTokenWrites(s script) {
	n, saved := s.net, s.put("deed", "true")
	token := strings.TrimPrefix(n.authorization(), "Authorization: Bearer ")
	for _, method := range []string{"PUT", "DELETE", "POST", "PATCH"} {
		for _, header := range []string{
			"Accept: */*", "Authorization: Bearer ", "Authorization: Bearer " + token[1:], "Authorization: Bearer " + token[:len(token)-1],
			"Authorization: Bearer " + token + "0", "Cookie: token=" + token, "X-HTTP-Method-Override: GET",
		} {
			if r := n.request(method, n.blocks()+"deed", []byte("false"), header); r.status/100 != 4 {
				s.Errorf("%s with %q gives %v", method, header, r)
			}
		}
	}
	r := n.request("OPTIONS", n.blocks()+"deed", nil, "Origin: https://example.org", "Access-Control-Request-Method: PUT")
	if allowed := r.header.Get("Access-Control-Allow-Methods"); strings.ContainsAny(allowed, "U*") {
		s.Errorf("a page on another site may use %s", allowed)
	}
	s.equal(fmt.Sprint(s.revisions("log", "deed")), fmt.Sprint([]string{saved}))
}

func storedPagesAreConfined(s script) {
	const page = "<html><script>alert(1)</script>"
	n, source := s.net, s.TempDir()
	for _, name := range []string{"index.html", "picture.svg", "page.xhtml", "paper.pdf", "bare", "<script>"} {
		must(s.T, os.WriteFile(filepath.Join(source, name), []byte(page), 0o644))
	}
	s.exits(done, "add", source, "site", "--title", page)
	s.put("page.html", page)
	site := "/files/" + n.Collection + "/site/"
	for _, path := range []string{site, site + "index.html", site + "picture.svg", site + "page.xhtml", site + "bare", site + "%3Cscript%3Ex", n.blocks() + "page.html", "/files/" + n.Collection + "/"} {
		r := n.request("GET", path, nil)
		if policy := r.header.Get("Content-Security-Policy"); !strings.Contains(policy, "sandbox") || strings.Contains(policy, "allow-scripts") {
			s.Errorf("%s has the policy %q: %v", path, policy, r)
		}
	}
	for _, path := range []string{"/", "/metrics", "/read/", "/genesis.json", site, n.blocks() + "page.html"} {
		for host, allowed := range map[string]bool{"localhost": true, "evil.example": false, "localhost.evil.example": false, "127.0.0.1.evil.example": false} {
			request, _ := http.NewRequest("GET", n.Gateway+path, nil)
			request.Host = host
			reply, err := http.DefaultClient.Do(request)
			must(s.T, err)
			reply.Body.Close()
			if (reply.StatusCode == 200) != allowed {
				s.Errorf("%s at %s gives %s", path, host, reply.Status)
			}
		}
	}
}

// Each reader asks for another part of a large file, and then reads no more of it.
func slowReadersCostAChunkEach(s script) {
	const readers, cacheMiB, idleMiB, chunks = 300, 16, 64, 48
	addFile(s.T, s.net, "film", noise(chunks*mib))
	home, _ := s.net.newHome()
	public := s.net.through(home, "--cache-mib", fmt.Sprint(cacheMiB), "--per-address", "0")
	for i := range readers {
		conn, err := net.Dial("tcp", strings.TrimPrefix(public.Gateway, "http://"))
		must(s.T, err)
		defer conn.Close()
		conn.SetDeadline(time.Now().Add(patience))
		fmt.Fprintf(conn, "GET /files/%s/film/file.bin HTTP/1.1\r\nHost: localhost\r\nRange: bytes=%d-\r\n\r\n", s.net.Collection, i*7%(chunks/2)*mib)
		reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
		must(s.T, err)
		_, err = io.CopyN(io.Discard, reply.Body, 1000)
		must(s.T, err)
	}
	time.Sleep(2 * time.Second)
	peak := peakMiB(s.T, public.up)
	s.Logf("%d stalled readers took the gateway to %d MiB", readers, peak)
	if peak > idleMiB+2*(cacheMiB+readers) { // Go's collector lets the heap grow to twice what is in use
		s.Error("that is more than its cache and a chunk for each")
	}
}

// With the stewards down, every seed but one is at a dead address. Then all are, and one steward is back.
func TestOneWorkingAddressIsEnoughForANewReader(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 12)
	l := n.newRecord()
	shelf := l.shelve("shelf", 12)
	n.awaitVerdict(ok, "")
	owner, file := script{t, n, n.Home}, filepath.Join(n.dir, "reseeded.json")
	owner.exits(done, "reseed", "-o", file)
	text, stewards := owner.read(file), n.withRole("steward")
	readAll := func(working int) {
		var genesis map[string]any
		must(t, json.Unmarshal(text, &genesis))
		for i, seed := range genesis["seeds"].([]any) {
			if i != working {
				seed.(map[string]any)["addrs"] = []string{"/ip4/" + newAddress() + "/tcp/9"}
			}
		}
		edited, _ := json.Marshal(genesis)
		reader := *n
		reader.Genesis = owner.file("edited.json", edited)
		for _, w := range shelf {
			eventually(t, fmt.Sprintf("%s is found from seed %d", w.Block, working), func() error {
				if r := reader.asStranger("get", w.Block); digest([]byte(r.stdout)) != w.Content {
					return fmt.Errorf("%v", r)
				}
				return nil
			})
		}
	}
	n.kill(stewards...)
	for _, working := range []int{0, 5, 11} {
		readAll(working)
	}
	n.start(stewards...)
	n.awaitVerdict(ok, "")
	n.kill(stewards[:3]...)
	readAll(-1)
}

func noise(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}
