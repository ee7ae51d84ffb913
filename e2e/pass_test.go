package e2e

import (
	"bytes"
	"path/filepath"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/slow"
)

func TestAReaderKeepsItsPassAndIsSentBytesAtTheFirstAsking(t *testing.T) {
	slow.EvenIfShort(t)
	n := start(t, plan(7))
	data := bytes.Repeat([]byte("atlas"), 100_000)
	n.awaitCopies(n.Put("atlas", data).Proof)

	// visit reads as a new process would, and reports whether any member asked it for a cookie.
	visit := func(routes string, introduce bool) (challenged bool) {
		network, err := client.Dial(client.Config{Genesis: n.Genesis, RouteCache: routes})
		n.Must(err)
		defer network.Close()
		if introduce {
			n.Must(network.Introduce(n.within(time.Minute)))
		}
		got, err := network.Client(n.Owner, nil).AllowCaveats().Get(n.within(time.Minute), "atlas", client.GetOptions{})
		if n.Must(err); !bytes.Equal(got.Data, data) {
			t.Fatal("the read returned other bytes")
		}
		return network.Setbacks()["challenged"] > 0
	}
	routes := filepath.Join(t.TempDir(), "routes")
	visit(routes, true)
	if visit(routes, false) {
		t.Error("a reader with a pass from its last visit was asked for a cookie")
	}
	n.kill(n.Stewards()...)
	visit(filepath.Join(t.TempDir(), "routes"), false) // with no pass to be had, cookies do
}
