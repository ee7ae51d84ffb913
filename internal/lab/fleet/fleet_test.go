package fleet

import (
	"sync"
	"testing"
	"time"
)

func TestNoTwoNodesShareAnAddress(t *testing.T) {
	f := Fleet{Share: Share{0, 3}, Hosts: []string{"a", "b", "a"}, FirstPort: 4000}
	seen := make(map[string]bool)
	take := func(addr string, err error) {
		if err != nil || seen[addr] {
			t.Fatalf("%q, %v; taken before: %v", addr, err, seen[addr])
		}
		seen[addr] = true
	}
	for share := range f.N {
		take(f.addr(share, beaconSlot))
	}
	for number := range 16 {
		take(f.Consensus(number))
	}
	for number := range 3000 {
		take(f.Node(number))
	}
	if addr, err := f.Node(3 * endPort); err == nil {
		t.Errorf("handed out %s", addr)
	}
}

func TestAStewardApartHasItsMachineToItself(t *testing.T) {
	for number := range 100 {
		var machines []int
		for i := range 5 {
			if (Fleet{Share: Share{i, 5}, Apart: 2}).Runs(number) {
				machines = append(machines, i)
			}
		}
		if len(machines) != 1 || (machines[0] < 2) != (number < 2) {
			t.Fatalf("node %d runs on %v", number, machines)
		}
	}
}

func TestAMachineThatMakesTheCallsRunsNoNode(t *testing.T) {
	for i, want := range []int{-4, -3, -2, -1, 0, 1} {
		f := Fleet{Share: Share{i, 6}, Apart: 2, Callers: 2}
		if got := f.Workers(); got != (Share{want, 2}) {
			t.Errorf("machine %d has share %v of the calls", i, got)
		}
		for number := range 100 {
			if want >= 0 && f.Runs(number) {
				t.Fatalf("machine %d makes calls and runs node %d", i, number)
			}
		}
	}
}

func TestBadSharesAreRefused(t *testing.T) {
	for _, text := range []string{"", "1", "2/2", "-1/2", "0/0", "0/2x"} {
		if new(Share).UnmarshalText([]byte(text)) == nil {
			t.Errorf("accepted %q", text)
		}
	}
}

func TestMachinesAgreeOnTheStart(t *testing.T) {
	hosts := []string{"127.0.0.1", "127.0.0.1", "127.0.0.1"}
	var beacons []*Beacon
	for port := 15000; len(beacons) < len(hosts); {
		b, err := Fleet{Share: Share{len(beacons), len(hosts)}, Hosts: hosts, FirstPort: port}.Open()
		if err != nil && port >= endPort {
			t.Fatal(err)
		} else if err != nil {
			beacons, port = nil, port+len(hosts)
			continue
		}
		defer b.Close()
		beacons = append(beacons, b)
	}
	starts := make([]time.Time, len(beacons))
	var wg sync.WaitGroup
	var lastReady time.Time
	for i, b := range beacons {
		time.Sleep(10 * time.Millisecond)
		lastReady = time.Now()
		wg.Go(func() { starts[i], _ = b.Agree(t.Context(), time.Time{}) })
	}
	wg.Wait()
	for _, start := range starts {
		if !start.Equal(starts[0]) || !start.After(lastReady) {
			t.Fatalf("the last was ready at %v, and they start at %v", lastReady, starts)
		}
	}
}
