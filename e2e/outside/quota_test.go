package outside

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
)

// withQuota registers another collection, and returns the network as its owner's gateway sees it.
func (n *network) withQuota(quota string) *network {
	home, _ := n.newHome()
	s := script{n.t, n, home}
	key := s.answers("id", "key")["id"].(string)
	register := []string{"register", n.asOwner("invite", "collection", "--quota", quota), "--genesis", n.Genesis}
	if n.choosesRetention() {
		register = append(register, "--retention", "0") // so that a prune makes room at once
	}
	s.exits(done, register...)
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
	const crumb, crumbs = 20_000, 75 // 1.5 MB
	// Each weighs 8,000 with its proof. A larger write is not proposed until five members have its bytes.
	const draft, drafts = 8000 - 2048, 196
	n := startNetwork(t, 7)
	l := n.startLoad()
	tenant := &load{net: n.withQuota("2MB")}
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
	// A new gateway sends only so much at once, so the drafts are shared among several.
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
	awaitStop(away)
	var unfinished []*call
	var writing sync.WaitGroup
	for i := range drafts {
		c := &call{Client: "tenant", Op: put, Block: fmt.Sprint("draft", i), Metered: true, Replace: true}
		unfinished = append(unfinished, c)
		writing.Go(func() { tenant.call(gateways[i%len(gateways)].newBrowser(), c, draft) })
	}
	writing.Wait()
	// A few are refused before they are sent. That leaves more of the quota, and so makes the test no easier.
	unfinished = slices.DeleteFunc(unfinished, func(w *call) bool { return w.Code == refused })
	if count(unfinished, unknown) != len(unfinished) || len(unfinished) < drafts*3/4 {
		t.Fatalf("only %d of %d writes were left unfinished", count(unfinished, unknown), drafts)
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
	// A large write is turned down before any of it is sent, and so never leaves its outcome in doubt.
	if c := write("large", mib); c.Code != badInput {
		t.Errorf("a large write over the quota, through the gateway: %+v", c)
	}
	if r := lanternpost(tenant.net.Home, make([]byte, mib), "put", "large", "-"); r.code != badInput {
		t.Errorf("a large write over the quota, by command: %v", r)
	}

	for _, w := range unfinished {
		tombstone, _ := tenant.retry(remove, w.Block, 0)
		tenant.net.asOwner("prune", w.Block, "--keep-from", tombstone.Revision.String())
	}
	saves("last", mib/4)
	for _, w := range tenant.calls() {
		switch {
		case w.Op == put && w.saved():
			tenant.survives(w)
		case w.Code == badInput || w.Code == refused: // the rule "no effect" judges this read
			tenant.call(tenant.net.newBrowser(), &call{Client: "reader", Op: get, Block: w.Block}, 0)
		}
	}
	l.finish(0)
}

// A collection with a quota of 1 MB writes empty blocks. It must be stopped long before it has
// filled disks of 16 MB, and another collection must still be able to write.
func TestEmptyBlocksCannotFillDisksBeyondTheirQuota(t *testing.T) {
	slow.Test(t)
	const most = 20_000
	n := startNetwork(t, 7)
	peers := n.withRole("peer")
	n.kill(peers...)
	n.startWith(peers, "--max-disk", "16MB")
	n.awaitVerdict(ok, "")
	owner, tenant := script{t, n, n.Home}, n.withQuota("1MB")
	owner.put("before", "there is room")
	n.awaitVerdict(ok, "")

	var tried, saved, refusals atomic.Int64
	var writers sync.WaitGroup
	for range 8 {
		writers.Go(func() {
			for i := tried.Add(1); i <= most && refusals.Load() < 100; i = tried.Add(1) {
				switch r := tenant.request(http.MethodPut, fmt.Sprintf("%s%0500d", tenant.blocks(), i), nil, tenant.authorization()); r.status {
				case http.StatusOK:
					saved.Add(1)
				case http.StatusInsufficientStorage:
					refusals.Add(1)
				}
			}
		})
	}
	writers.Wait()
	if r := lanternpost(n.Home, nil, "put", "after", owner.file("input", []byte("a few bytes"))); r.code != done {
		t.Errorf("after %d empty blocks under a quota of 1 MB, another collection's write gives %v\nand status %+v", saved.Load(), r, n.look("status").Reasons)
	}
}

func (n *network) choosesRetention() bool {
	return n.awaitLevels("the level shows", func(l levels) bool { return l.Level > 0 }).Level >= 5
}
