package peer

import (
	"errors"
	"os"
	"slices"
	"testing"

	"lanternpost.org/lanternpost/internal/protocol/common/directory"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func TestARestartFindsTheLastRouteWhetherOrNotTheDirectoryWasSavedWithIt(t *testing.T) {
	net, dir := prooftest.New(3, 4), t.TempDir()
	p, err := Open(Config{Dir: dir, Genesis: net.Genesis})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = errors.Join(p.node.Close(), p.store.Close()) }()
	for step, saved := range []*directory.Saved{nil, {}, nil, nil, {}} {
		route := wire.Route{Charter: net.Seat(proof.Prefix{}).Charter, Addrs: make(wire.MemberAddrs, 4)}
		before, _ := os.ReadFile(home.DirectoryPath(dir))
		if err := p.keepRoutes([]wire.Route{route}, saved); err != nil {
			t.Fatal(err)
		}
		if after, _ := os.ReadFile(home.DirectoryPath(dir)); slices.Equal(before, after) != (saved == nil) {
			t.Errorf("step %d: the directory's file had %d bytes, and has %d", step, len(before), len(after))
		}
		if routes, _ := loadRoutes(dir, net.Verifier()); len(routes) == 0 || routes[len(routes)-1].Charter.Term != route.Charter.Term {
			t.Errorf("step %d: the last of the %d routes that a restart finds is not the newest", step, len(routes))
		}
	}
}
