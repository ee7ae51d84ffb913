package household

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/lab/labtest"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/internal/storage/home"
)

// The round trip is short, so that the times are those of waiting for UDP and not of handshakes. Each
// is the best of three, since a busy machine only adds to them. Every answer must be confirmed.
func TestWhereUDPIsDroppedOnlyTheFirstCallWaitsForIt(t *testing.T) {
	needsNamespace(t)
	const first, later = time.Second, 240 * time.Millisecond // the second is less than any wait for a datagram
	// The best of three hides a call that only sometimes tries no stream. That one waits for its datagrams to time out, after 5 s.
	const worst = 4 * time.Second
	program := buildProgram(t)
	n := labtest.StartOn(t, localnet.DefaultPlan(14, 1), &testbed.WAN{RoundTrips: [][]time.Duration{{2 * time.Millisecond}}, Mbit: []float64{50}})
	names := []string{"atlas", "ledger", "letters", "map"}
	for _, name := range names {
		n.Put(name, []byte("text"))
	}

	var dir string
	type caller func(name string) error
	command := func(verb string, more ...string) caller {
		dir = t.TempDir()
		n.Must(home.SetGenesis(dir, n.Genesis), home.SetIdentity(dir, n.Owner))
		return func(name string) error {
			cmd := exec.Command(program, append([]string{"--home", dir, verb, name}, more...)...)
			cmd.Stdin = strings.NewReader("text")
			if out, err := cmd.CombinedOutput(); err != nil || strings.Contains(string(out), "unconfirmed") {
				return fmt.Errorf("%v: %s", err, out)
			}
			return nil
		}
	}
	reader := func() caller {
		c := n.NewClient()
		return func(name string) error {
			b, err := c.Get(t.Context(), name, client.GetOptions{})
			if err == nil && !b.Fresh {
				return fmt.Errorf("%s is unconfirmed", name)
			}
			return err
		}
	}
	timed := func(call caller, name string) time.Duration {
		began := time.Now()
		n.Must(call(name))
		return time.Since(began)
	}
	for kind, begin := range map[string]func() caller{
		"the command's get": func() caller { return command("get") },
		"the command's put": func() caller { return command("put", "-") },
		"a client's Get":    reader,
		"a client's Put": func() caller {
			c := n.NewClient()
			return func(name string) error {
				_, err := c.Put(t.Context(), name, []byte("text"), client.PutOptions{})
				return err
			}
		},
		"the Get of a client that has had UDP": func() caller {
			n.DropClientsUDP(false)
			read := reader()
			n.Must(read(names[0]))
			return read
		},
	} {
		// What a call takes with UDP, such as starting a program and syncing its home, is no wait for a datagram.
		n.DropClientsUDP(false)
		withUDP := begin()
		usual := min(timed(withUDP, names[0]), timed(withUDP, names[1]), timed(withUDP, names[2]))
		var firsts, laters []time.Duration
		for range 3 {
			call := begin()
			n.DropClientsUDP(true)
			firsts = append(firsts, timed(call, names[0]))
			var slowest time.Duration
			for _, name := range names[1:] {
				slowest = max(slowest, timed(call, name))
			}
			laters = append(laters, slowest)
		}
		if t.Logf("%s took %v at first, and at most %v later; with UDP, %v", kind, firsts, laters, usual); slices.Min(firsts) > first || slices.Min(laters) > usual+later {
			t.Errorf("%s may take %v at first, and %v later", kind, first, usual+later)
		}
		if slices.Max(firsts) > worst {
			t.Errorf("%s must never take over %v", kind, worst)
		}
	}

	get := command("get")
	for _, drop := range []bool{true, false} {
		n.DropClientsUDP(drop)
		n.Must(get(names[0]))
		if notes, _ := filepath.Glob(filepath.Join(dir, "*.no-udp")); len(notes) > 0 != drop {
			t.Errorf("with UDP dropped: %v, the home has %q", drop, notes)
		}
	}
}
