package main

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/base/slow"
)

// ownGateway runs one until the test ends.
func ownGateway(t *testing.T, u user, flags ...string) browser {
	log := t.TempDir() + "/log"
	gateway, err := localnet.Start(u.command(append([]string{"gateway", "--listen", "127.0.0.1:0"}, flags...)...), log)
	check(t, err)
	t.Cleanup(func() { gateway.Stop(patience) })
	for deadline := time.Now().Add(patience); ; time.Sleep(20 * time.Millisecond) {
		text, _ := os.ReadFile(log)
		if m := regexp.MustCompile(`url=(http://\S+) `).FindSubmatch(text); m != nil {
			return browser{t, string(m[1])}
		} else if time.Now().After(deadline) {
			t.Fatalf("the gateway says: %s", text)
		}
	}
}

// settles repeats a request until it has a status, since a gateway may be reading its deny file or searching for chunks.
func (b browser) settles(status int, path string, headers ...string) string {
	b.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		if reply, body := b.send(http.MethodGet, path, nil, headers); reply.StatusCode == status {
			return string(body)
		} else if status == 451 && reply.StatusCode == 200 && !strings.HasSuffix(path, "?changed") || time.Now().After(deadline) {
			b.Fatalf("%s gets %d, want %d: %.200s", path, reply.StatusCode, status, body)
		}
	}
}

func testPublicGateway(t *testing.T, n *network) {
	slow.Test(t)
	owner, id := n.newOwner(t)
	tree, deny := t.TempDir(), t.TempDir()+"/deny"
	content := make(map[string][]byte)
	for _, name := range []string{"by path", "by hash", "free"} {
		content[name] = make([]byte, 129<<10) // one chunk of its own
		rand.Read(content[name])
		check(t, os.WriteFile(tree+"/"+name, content[name], 0o644))
	}
	first := revisionIn(t, owner.run("add", tree, "old/maps", "--json", "--allow-unconfirmed"))
	owner.put("deed", "a deed")
	owner.put("letter", "a letter")
	check(t, os.WriteFile(deny, fmt.Appendf(nil, "%s/old/maps/by path\n%x  film\n%x\n%s/deed\n", id, sha256.Sum256(content["by hash"]), sha256.Sum256([]byte("a letter")), id), 0o644))
	n.stranger(t).expect(2, "", "gateway", "--listen", "127.0.0.1:0", "--only", id)
	n.stranger(t).expect(2, "", "gateway", "--listen", "127.0.0.1:0", "--deny", tree+"/free")
	b := ownGateway(t, userOf(t, t.TempDir(), "--genesis", n.Genesis), "--only", strings.ToUpper(id), "--deny", deny, "--public")

	chunks := regexp.MustCompile(`\.lanternpost/chunk/([0-9a-f]+/[0-9a-f]{64})`).FindAllStringSubmatch(owner.run("ls", "--blocks", "--prefix", ".lanternpost/chunk/"), -1)
	served := 0
	for _, chunk := range chunks { // before anything has told the gateway of the folder
		reply, body := b.send(http.MethodGet, "/v1/chunks/"+id+"/"+chunk[1], nil, nil)
		for deadline := time.Now().Add(patience); reply.StatusCode == 503 && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
			reply, body = b.send(http.MethodGet, "/v1/chunks/"+id+"/"+chunk[1], nil, nil)
		}
		if reply.StatusCode == 200 && strings.Contains(string(content["free"]), string(body)) {
			served += len(body)
		} else if reply.StatusCode != 451 {
			t.Errorf("a chunk gets %d", reply.StatusCode)
		} else {
			b.settles(451, "/v1/blocks/"+id+"/"+chunk[0])
		}
	}
	if served != len(content["free"]) {
		t.Errorf("%d bytes are served in %d chunks", served, len(chunks))
	}
	files := "/files/" + id + "/old/maps/"
	b.settles(200, files+"free")
	expectAll(t, b.settles(200, files), "by hash")
	for _, path := range []string{
		files + "by%20path", files + "by%20hash", files + "by%20hash?revision=" + first, files + "?format=tar", "/files/" + strings.ToUpper(id) + "/old%2Fmaps//by%20path", "/files/" + id + "/old%252Fmaps/by%20path",
		"/v1/blocks/" + id + "/deed", "/v1/blocks/" + id + "/deed?log", "/v1/blocks/" + id + "/letter", "/block?name=deed&collection=" + id,
	} {
		b.settles(451, path)
	}
	other := n.Collection.String()
	for _, path := range []string{"/files/" + other + "/", "/v1/blocks/" + other + "/a", "/v1/names/" + other, "/v1/folders/" + other, "/v1/chunks/" + other + "/" + chunks[0][1], "/block?name=a&collection=" + other} {
		b.get(403, path)
	}

	expectAll(t, browser{t, n.Gateway}.settles(200, "/peers"), "127.0.0.1", "Operator")
	for _, path := range []string{"/", "/peers", "/block?name=letter&collection=" + id} {
		if page := b.settles(200, path); strings.Contains(page, "127.0.0.1") || strings.Contains(page, "Operator") {
			t.Errorf("%s has a volunteer's name or address", path)
		}
	}
	if strings.Contains(b.settles(200, "/genesis.json"), "seeds") {
		t.Error("the genesis has seeds")
	}

	// rclone is given the revision that it was last listed, which may have what the newest does not.
	var listed []string
	for deadline := time.Now().Add(patience); listed == nil; time.Sleep(100 * time.Millisecond) {
		if reply, _ := b.send("PROPFIND", files, nil, []string{"User-Agent: rclone/", "Depth: 1"}); len(reply.Cookies()) > 0 {
			listed = []string{"User-Agent: rclone/", "Cookie: " + reply.Cookies()[0].String()}
		} else if time.Now().After(deadline) {
			t.Fatalf("a listing gets %d, and no cookie", reply.StatusCode)
		}
	}
	check(t, os.WriteFile(tree+"/by hash", []byte("redacted"), 0o644))
	owner.run("add", tree, "old/maps", "--allow-unconfirmed")
	owner.await("the new file is served", func() bool {
		reply, _ := b.send(http.MethodGet, files+"by%20hash", nil, nil)
		return reply.StatusCode == 200
	})
	b.settles(451, files+"by%20hash", listed...)

	check(t, os.WriteFile(deny, []byte(id), 0o644))
	b.settles(451, files+"free?changed")
	check(t, os.WriteFile(deny, nil, 0o644))
	b.settles(200, files+"by%20path")
}
