package outside

import (
	"errors"
	"fmt"
	"net"
	"strings"
	"testing"

	"lanternpost.org/lanternpost/internal/base/slow"
)

// Every disk is lost, so no revision from before the gap is left to say so.
func TestALogKeepsItsGapWhenTheBlockIsWrittenAgain(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, 7)
	owner, peers := script{t, n, n.Home}, n.withRole("peer")
	var lost, kept struct{ Revision string }
	must(t, lanternpost(n.Home, []byte("lost"), "put", "deed", "-", "--json").decode(&lost))
	n.kill(peers...)
	n.wipe(peers...)
	n.start(peers...)
	n.awaitStatus("the gap is written off", func(s status) bool { return s.Incomplete == 0 && s.InHandover == 0 && s.WriteOffs > 0 })
	eventually(t, "the deed is written again", func() error {
		return lanternpost(n.Home, []byte("kept"), "put", "deed", "-", "--json").decode(&kept)
	})
	n.whole("deed")
	owner.exits(done, "get", "deed", "--strict")

	for _, r := range []result{
		owner.exits(done, "log", "deed", "--json"),
		owner.exits(refused, "prune", "deed", "--keep-from", kept.Revision, "--dry-run", "--json"),
		owner.exits(absent, "prune", "deed", "--keep-from", lost.Revision, "--json"),
	} {
		if !strings.Contains(r.stdout, `"gap":true`) || !strings.Contains(r.stderr, "gap") {
			t.Errorf("no word of the gap: %v", r)
		}
	}
	if r := n.request("GET", n.blocks()+"deed?log", nil); r.status != 200 || r.header.Get("Lanternpost-Fresh") != "false" || r.header.Get("Lanternpost-Gap") != "true" {
		t.Errorf("%v, with %v", r, r.header)
	}
	if r := n.request("GET", n.blocks()+"deed?log&strict", nil); r.status != 503 {
		t.Errorf("a strict log: %v", r)
	}

	owner.exits(done, "prune", "deed", "--keep-from", kept.Revision)
	eventually(t, "the log is whole again", func() error {
		if r := n.request("GET", n.blocks()+"deed?log&strict", nil); r.status != 200 {
			return errors.New(r.String())
		}
		return nil
	})

	for _, want := range []int{503, 200} {
		if r := n.request("GET", "/v1/names/"+n.Collection+"?strict", nil); r.status != want {
			t.Errorf("a strict listing gives %v, want %d", r, want)
		}
		owner.exits(done, "accept-gaps")
	}
}

// Any stranger can ask for the log of a long history, and be slow to take it.
func TestSlowReadersOfALogCannotFillAGatewaysMemory(t *testing.T) {
	slow.Test(t)
	const revisions, readers = 3000, 40
	n := startNetwork(t, 7)
	for range revisions {
		n.request("PUT", n.blocks()+"diary", nil, n.authorization())
	}
	home, _ := n.newHome()
	public := n.through(home, "--cache-mib", "64")
	for range readers {
		conn, err := net.Dial("tcp", strings.TrimPrefix(public.Gateway, "http://"))
		must(t, err)
		defer conn.Close()
		must(t, conn.(*net.TCPConn).SetReadBuffer(4096))
		fmt.Fprintf(conn, "GET %sdiary?log HTTP/1.1\r\nHost: localhost\r\n\r\n", n.blocks())
		_, err = conn.Read(make([]byte, 1)) // of a refusal, if the proofs are still gaining their stamps
		must(t, err)
	}
	if peak := peakMiB(t, public.up); peak > 300 {
		t.Errorf("%d readers took a gateway with a cache of 64 MiB to %d MiB", readers, peak)
	}
}
