package client_test

import (
	"bytes"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/labtest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A routeMeter counts the bytes that come in answer to searches, and the requests for the directory.
type routeMeter struct {
	rpc.Caller
	searched, pulls *atomic.Int64
}

func (m routeMeter) Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	if rpc.Is[*wire.FetchDirectory](request) {
		m.pulls.Add(1)
	}
	m.Caller.Go(to, request, timeout, func(reply wire.Message, err error) {
		if rpc.Is[*wire.Located](reply) {
			m.searched.Add(int64(len(wire.Append(nil, reply))))
		}
		done(reply, err)
	})
}

func TestAHomeThatOftenAsksTheWayComesToHoldTheDirectory(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	net := labtest.Start(t, localnet.DefaultPlan(7, 1))
	net.Put("atlas", []byte("maps"))
	routes := filepath.Join(t.TempDir(), "routes")
	var searched, pulls atomic.Int64
	// visit is one short command, in a network so large that no route is of use twice.
	visit := func(read bool) (hadDirectory bool) {
		_ = os.Remove(routes)
		n, err := client.Dial(client.Config{
			Genesis: net.Genesis, RouteCache: routes,
			WrapCaller: func(c rpc.Caller) rpc.Caller { return routeMeter{c, &searched, &pulls} },
		})
		net.Must(err)
		if hadDirectory = n.HasDirectory(); read {
			net.Eventually("the block is read", func() bool {
				b, err := n.Client(net.Owner, nil).AllowCaveats().Get(t.Context(), "atlas", client.GetOptions{})
				if err == nil && !bytes.Equal(b.Data, []byte("maps")) {
					t.Fatalf("read %q", b.Data)
				}
				return err == nil
			})
		}
		net.Must(n.Close())
		return hadDirectory
	}
	earn := func() {
		for deadline := time.Now().Add(labtest.Patience); !visit(true); {
			if time.Now().After(deadline) {
				t.Fatalf("no directory after %d bytes of searches and %d requests for it", searched.Load(), pulls.Load())
			}
			if pulls.Load() > 0 && searched.Load() < 256<<10 {
				t.Fatalf("it asked for the directory after only %d bytes of searches", searched.Load())
			}
		}
	}
	earn()

	before := pulls.Load()
	if !visit(false) || pulls.Load() != before {
		t.Error("a visit that reads nothing should have the directory, and not ask for it")
	}

	file, err := os.ReadFile(routes + ".directory")
	net.Must(err)
	file[len(file)/8] ^= 1
	net.Must(os.WriteFile(routes+".directory", file, 0o600), os.WriteFile(routes+".credit", []byte("junk"), 0o600))
	if visit(true) {
		t.Error("a damaged directory was taken")
	}
	earn()
	t.Logf("%d bytes of searches, and %d requests for the directory", searched.Load(), pulls.Load())
}
