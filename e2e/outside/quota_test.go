package outside

import (
	"fmt"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"
)

// withQuota registers another collection, and returns the network as its owner's gateway sees it.
func (n *network) withQuota(quota string) *network {
	home, _ := n.newHome()
	s := script{n.t, n, home}
	key := s.answers("id", "key")["id"].(string)
	s.exits(done, "register", n.asOwner("invite", "collection", "--quota", quota), "--genesis", n.Genesis)
	tenant := n.through(home, "--timeout", callTimeout)
	tenant.Collection = key
	var err error
	tenant.dir, err = os.MkdirTemp(n.dir, "tenant") // for a record of its own
	must(n.t, err)
	return tenant
}

// Most of a quota goes on writes that only four members vote for. What is saved
// afterwards is far below the quota, so only those can be why the next is refused.
func TestUnfinishedWritesSpendAQuotaUntilTheyArePruned(t *testing.T) {
	onlyIfLong(t)
	const crumb, crumbs = 20_000, 300 // 6 MB
	n := startNetwork(t, 7)
	l := n.startLoad()
	tenant := &load{net: n.withQuota("8MB")}
	t.Cleanup(tenant.judge)
	write := func(block string, size int) *call {
		c := &call{Client: "tenant", Op: put, Block: block, Metered: true}
		tenant.call(tenant.net.newBrowser(), c, size)
		return c
	}
	saves := func(block string, size int) {
		eventually(t, block+" is saved", func() error {
			if c := write(block, size); !c.saved() {
				return fmt.Errorf("%+v", c)
			}
			return nil
		})
	}
	// A gateway sends large writes one at a time until it has measured its line, so each draft has its own.
	// A writer who has not written lately asks for a permit first, and leaves nothing behind; so each has just written.
	var gateways []*network
	for range 7 {
		gateways = append(gateways, tenant.net.through(tenant.net.newShell().home, "--timeout", callTimeout))
	}
	for range 10 {
		for _, gateway := range gateways {
			eventually(t, "a first block is saved", func() error {
				c := &call{Client: gateway.Gateway, Op: put, Block: "first", Metered: true}
				if tenant.call(gateway.newBrowser(), c, 16); !c.saved() {
					return fmt.Errorf("%+v", c)
				}
				return nil
			})
		}
	}

	away := n.withRole("peer")[:3]
	n.signal(syscall.SIGSTOP, away...)
	var unfinished []*call
	var writing sync.WaitGroup
	for i, gateway := range gateways {
		c := &call{Client: "tenant", Op: put, Block: fmt.Sprint("draft", i), Metered: true}
		unfinished = append(unfinished, c)
		writing.Go(func() { tenant.call(gateway.newBrowser(), c, mib) })
	}
	writing.Wait()
	for _, w := range unfinished {
		if w.Code != unknown {
			t.Fatalf("this was to be left unfinished: %+v", w)
		}
	}
	n.kill(away...)
	n.start(away...)
	l.works("with the three back")

	var saved int
	eventually(t, "the quota is spent", func() error {
		c := write(fmt.Sprint("crumb", now().Milliseconds()), crumb)
		if c.saved() {
			saved++
		}
		if saved > crumbs {
			t.Fatalf("%d bytes were saved, as if unfinished writes were free", saved*crumb)
		}
		if c.Code != badInput {
			time.Sleep(200 * time.Millisecond)
			return fmt.Errorf("%+v", c)
		}
		return nil
	})
	t.Logf("refused after %d bytes were saved", saved*crumb)
	l.works("beside a collection that is full")

	for _, w := range unfinished {
		tombstone, _ := tenant.retry(remove, w.Block, 0)
		tenant.net.asOwner("prune", w.Block, "--keep-from", tombstone.Revision.String())
	}
	saves("last", mib)
	for _, w := range tenant.calls() {
		switch {
		case w.Op == put && w.saved():
			tenant.survives(w)
		case w.Code == badInput: // the rule "no effect" judges this read
			tenant.call(tenant.net.newBrowser(), &call{Client: "reader", Op: get, Block: w.Block}, 0)
		}
	}
	l.finish(0)
}
