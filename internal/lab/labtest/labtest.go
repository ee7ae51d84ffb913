// Package labtest gives an end-to-end test a network of real processes.
//
//	func TestMain(m *testing.M) { labtest.Main(m) }
//
//	func TestWipedMemberIsRestored(t *testing.T) {
//		net := labtest.Start(t, localnet.DefaultPlan(8, 4))
//		saved := net.Put("atlas", []byte("final"))
//		member := net.Members("atlas")[0]
//		net.Must(member.Wipe(), member.Start())
//		net.Eventually("the copy is back", func() bool { return net.Holds(member, "atlas", saved.Revision) })
//	}
package labtest

import (
	"context"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/lab/node"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/internal/storage/floors"
	"lanternpost.org/lanternpost/proof"
)

// Patience bounds every wait. It is there to end a test that hangs, not to time one.
const Patience = 2 * time.Minute

// Main is the TestMain of a package that uses Start: the nodes run the test's own executable.
func Main(m *testing.M) {
	node.Intercept()
	m.Run()
}

// A Network is a testbed whose troubles fail a test.
type Network struct {
	*testbed.Bed
	t      testing.TB
	writer *client.Client
}

// Start returns a running network, which is killed when the test ends.
func Start(t testing.TB, plan localnet.Plan) *Network {
	t.Helper()
	return StartOn(t, plan, nil)
}

// StartOn is Start with the nodes on a delay line.
func StartOn(t testing.TB, plan localnet.Plan, wan *testbed.WAN) *Network {
	t.Helper()
	if testing.Short() {
		t.Skip("starts real processes")
	}
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	defer cancel()
	bed, err := testbed.Start(ctx, testbed.Config{Plan: plan, Dir: t.TempDir(), WAN: wan})
	if err != nil {
		t.Fatal(err)
	}
	n := &Network{Bed: bed, t: t}
	t.Cleanup(n.close)
	n.writer = n.NewClient()
	return n
}

func (n *Network) close() {
	n.Close()
	if err := errors.Join(n.Crashes()...); err != nil {
		n.t.Error(err)
	}
	if !n.t.Failed() {
		return
	}
	for _, node := range n.Nodes() {
		log, _ := os.ReadFile(node.LogPath())
		lines := strings.SplitAfter(string(log), "\n")
		n.t.Logf("the end of %s's log:\n%s", node, strings.Join(lines[max(len(lines)-15, 0):], ""))
	}
}

// Must fails the test if any of errs is set.
func (n *Network) Must(errs ...error) {
	n.t.Helper()
	if err := errors.Join(errs...); err != nil {
		n.t.Fatal(err)
	}
}

// Eventually waits until done reports true.
func (n *Network) Eventually(what string, done func() bool) {
	n.t.Helper()
	for deadline := time.Now().Add(Patience); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			n.t.Fatalf("waited %v in vain until %s", Patience, what)
		}
	}
}

// NewClient returns the owner, with no floors, routes or connections. Its caveats are left to the test, in the fields of each answer.
func (n *Network) NewClient() *client.Client {
	n.t.Helper()
	network, err := n.Dial()
	n.Must(err)
	return network.Client(n.Owner, floors.InMemory()).AllowCaveats()
}

// Put writes until the write is saved.
func (n *Network) Put(name string, data []byte) (saved *client.Block) {
	n.t.Helper()
	n.Eventually(name+" is saved", func() bool {
		ctx, cancel := context.WithTimeout(n.t.Context(), 10*time.Second)
		defer cancel()
		var err error
		if saved, err = n.writer.Put(ctx, name, data, client.PutOptions{}); err != nil {
			n.t.Log(err)
		}
		return err == nil
	})
	return saved
}

// Members returns the peers that are seated for a name now.
func (n *Network) Members(name string) (members []*testbed.Node) {
	n.t.Helper()
	n.Eventually("a steward names the cohort", func() bool {
		members, _ = n.Cohort(n.t.Context(), name)
		return members != nil
	})
	return members
}

// Holds reports whether a peer has a revision on its disk, whatever it tells others.
func (n *Network) Holds(peer *testbed.Node, name string, revision proof.Revision) bool {
	ctx, cancel := context.WithTimeout(n.t.Context(), 5*time.Second)
	defer cancel()
	return peer.Holds(ctx, n.Block(name), revision)
}
