package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/base/slow"
)

// newOwner registers another collection, and returns its owner and its id.
func (n *network) newOwner(t *testing.T, flags ...string) (user, string) {
	owner := userOf(t, t.TempDir(), "--genesis", n.Genesis)
	owner.run(append([]string{"register", n.owner(t).run("invite", "collection", "--quota", "1GB")}, flags...)...)
	return owner, owner.run("key")
}

func testWatch(t *testing.T, n *network) {
	slow.Test(t)
	owner, id := n.newOwner(t, "--retention", "30d")
	tree, home := t.TempDir(), t.TempDir()
	check(t, os.WriteFile(tree+"/peru", []byte("abc"), 0o644))
	owner.run("add", tree, "maps", "--allow-unconfirmed")
	owner.put("deed", "a deed")

	news := make(chan string)
	hook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		select {
		case news <- r.URL.Path + " " + string(body):
		case <-r.Context().Done():
		}
	}))
	defer hook.Close()
	await := func(want string) {
		t.Helper()
		for last, late := "", time.After(patience); !strings.Contains(last, want); {
			select {
			case last = <-news:
			case <-late:
				t.Fatalf("no news has had %s; the last was %s", want, last)
			}
		}
	}
	stranger := userOf(t, home, "--genesis", n.Genesis, "--collection", strings.ToUpper(id))
	daemon, err := localnet.Start(exec.Command("lanternpost", append(stranger.flags, "watch", "--every", "1s", "--notify", hook.URL+"/alarm", "--alive", hook.URL+"/alive")...), home+".log")
	check(t, err)
	defer daemon.Stop(patience)
	await(`/alive {"alerts":[],"checked":2,`)
	stranger.expect(1, "", "watch", "--once") // the folder is in use
	owner.run("delete", "deed", "--allow-unconfirmed")
	await(`/alarm {"alerts":[{"kind":"order","name":"deed",`)
	await(`"ok":true,"orders":1,`)
	daemon.Stop(patience)
	check(t, daemon.Wait())

	logs, _ := filepath.Glob(filepath.Join(home, "watch", id, "fixity", "*.jsonl"))
	var all []byte
	for _, log := range logs {
		text, _ := os.ReadFile(log)
		all = append(all, text...)
	}
	expectAll(t, string(all), `"result":"sound","name":"maps/peru"`, `"size":3,"sha256":"ba7816bf`, `"name":"deed"`)

	owner.run("delete", "maps", "--allow-unconfirmed")
	for range 2 { // since it could not be delivered
		expectAll(t, stranger.expect(10, "", "watch", "--once", "--json", "--notify", n.Gateway+"/nowhere"), `{"kind":"order","name":"maps",`)
	}
	stranger.expect(2, "", "watch", "--once", "--notify", "ann@example.org")
	owner.expect(2, "", "watch", "--once", "--collection", strings.Repeat("0", 63)+"1")
}
