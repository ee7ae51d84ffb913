package outside

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// asOwner repeats a command of the collection's owner until it is done, and returns what it printed.
func (n *network) asOwner(args ...string) (printed string) {
	n.t.Helper()
	eventually(n.t, args[0]+" is done", func() error {
		r := lanternpost(n.Home, nil, args...)
		if printed = strings.TrimSpace(r.stdout); r.code != done {
			return errors.New(r.String())
		}
		return nil
	})
	return printed
}

// A guest writes under a grant, and notes in the record when that was being withdrawn.
type guest struct {
	client
	revoked *atomic.Bool
}

func (g guest) do(c *call, data []byte) {
	g.client.do(c, data)
	c.Revoked = g.revoked.Load()
}

// newGuest returns a home that may write to the network's collection, and its key.
func (n *network) newGuest() (home, key string) {
	home, _ = n.newHome()
	s := script{n.t, n, home}
	key = s.answers("id", "key")["id"].(string)
	s.exits(done, "accept", n.asOwner("grant", key), "--genesis", n.Genesis)
	return home, key
}

// The owner's conditional writes meet whatever the guests leave pending, so the
// rule "no effect" sees it if a write that was not allowed is ever finished.
func TestARevokedWriterStaysOut(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 9)
	l := n.startLoad()
	peers := n.withRole("peer")
	var revoked atomic.Bool
	shellHome, shellKey := n.newGuest()
	gatewayHome, gatewayKey := n.newGuest()
	_, flags := n.newHome()
	gateway := n.through(gatewayHome, "--timeout", callTimeout)
	for i, block := range busy {
		l.also(guest{gateway.newBrowser(), &revoked}, call{Client: fmt.Sprint("guest", i), Op: put, Block: block}, 300, 200*time.Millisecond)
	}
	l.also(guest{&shell{n, shellHome, flags}, &revoked}, call{Client: "guest", Op: put, Block: busy[0]}, 300, 300*time.Millisecond)
	byGuest := func(c *call) bool { return strings.HasPrefix(c.Client, "guest") }
	l.await("guests write", func(c *call) bool { return byGuest(c) && c.saved() })

	restore := n.backUp(peers[0])
	n.kill(peers[0])
	n.signal(syscall.SIGSTOP, peers[1])
	revoked.Store(true)
	n.asOwner("revoke", shellKey)
	n.asOwner("revoke", gatewayKey)
	time.Sleep(6 * time.Second) // longer than a lease
	out := now()
	restore()
	n.start(peers[0])
	n.signal(syscall.SIGCONT, peers[1])
	l.works("with two back who missed the revocation")
	n.kill(n.Nodes...)
	n.start(n.Nodes...)
	l.works("after every node was killed")
	l.await("guests are told why", func(c *call) bool { return byGuest(c) && c.Code == badInput })
	l.finish(0)

	calls := l.calls()
	for _, w := range calls {
		read := func(c *call) bool { return readBack(c) && c.Content == w.Content }
		if byGuest(w) && w.Began > out && (w.saved() || slices.ContainsFunc(calls, read)) {
			t.Errorf("a revoked writer wrote: %+v", w)
		}
	}
}

func TestAPruneDropsWhatItNamesForGoodAndNothingElse(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 9)
	l := n.startLoad()
	diary := &load{net: n} // kept apart, since the rules expect all that was saved to stay
	var entries []*call
	write := func(count int) {
		for range count {
			c, _ := diary.retry(put, "diary", 200_000)
			diary.survives(c) // so the gateway has it in its cache
			entries = append(entries, c)
		}
	}
	write(6)
	holders := n.whole("diary")
	restore := n.backUp(holders[1])
	n.kill(holders[0]) // sleeps through the order, and loses its seat
	write(2)
	pruned, kept := entries[:4], entries[4:]
	n.asOwner("prune", "diary", "--keep-from", kept[0].Revision.String())
	write(2) // the order is no longer the newest revision
	kept = entries[4:]
	n.whole("diary")

	check := func() {
		for _, c := range kept {
			diary.survives(c)
		}
		for _, c := range pruned {
			for _, reader := range []client{n.newShell(), n.newBrowser()} {
				eventually(t, fmt.Sprintf("%v is gone for a %T", c.Revision, reader), func() error {
					read := &call{Op: get, Block: "diary", Want: c.Revision}
					if reader.do(read, nil); read.Code != absent {
						return fmt.Errorf("%+v", read)
					}
					return nil
				})
			}
		}
	}
	check()
	eventually(t, "gc has erased them", func() error {
		var gc struct {
			Freed int `json:"freed_bytes"`
		}
		if r := lanternpost(n.Home, nil, "gc", "--json"); json.Unmarshal([]byte(r.stdout), &gc) != nil || gc.Freed < 600_000 {
			return fmt.Errorf("%v", r)
		}
		return nil
	})
	check()
	n.kill(holders[1:]...)
	restore()
	n.start(holders...)
	l.works("with the old copies back")
	n.awaitStatus("repair is over", func(s status) bool { return s.Peers == 9 && s.Backlog == 0 })
	time.Sleep(25 * time.Second) // over two rounds of reconciling
	check()
	l.finish(0)
	for _, f := range n.findings() {
		if f.Kind == "loss" || f.Kind == "unbacked" {
			t.Errorf("a prune was taken for a loss: %+v", f)
		}
	}
	n.awaitStatus("nobody is evicted", func(s status) bool { return s.Peers == 9 && s.Evicted == 0 })
}
