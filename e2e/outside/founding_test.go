package outside

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

// newAddress returns a host on the loopback network that nobody else is likely to use.
func newAddress() string {
	return fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))
}

// foundNetwork makes a network as the README says, for tests that need other rules than those
// of `up`. The flags are for `genesis`, and the timers replace those in the file that it writes.
func foundNetwork(t *testing.T, peers int, timers map[string]string, flags ...string) *network {
	n := &network{t: t, dir: begin(t)}
	t.Cleanup(n.stop)
	n.Genesis = filepath.Join(n.dir, "genesis.json")
	n.Home, _ = n.newHome()
	owner := script{t, n, n.Home}
	n.Collection = owner.answers("id", "key")["id"].(string)
	for range 4 {
		home, _ := n.newHome()
		id, host := script{t, n, home}.answers("id", "key")["id"].(string), newAddress()
		flags = append(flags, "--steward", fmt.Sprintf("%s,%s:4640,%[2]s:4641", id, host))
		n.Nodes = append(n.Nodes, &node{Role: "steward", ID: id, Dir: home, Argv: []string{
			filepath.Join(bin, "lanternpost"), "steward", "--home", home, "--genesis", n.Genesis, "--listen", host + ":4640", "--consensus", host + ":4641",
		}})
	}
	owner.exits(done, slices.Concat([]string{"genesis", "-o", n.Genesis, "--founding-peers", strconv.Itoa(peers)}, flags)...)
	if timers != nil {
		must(t, os.WriteFile(n.Genesis, withTimers(t, owner.read(n.Genesis), timers), 0o644))
		os.Remove(filepath.Join(n.Home, "genesis.json"))
	}
	n.start(n.Nodes...)
	n.asOwner("register", n.asOwner("invite", "collection", "--quota", "10GB", "--genesis", n.Genesis))
	for i := range peers {
		n.joinAs(fmt.Sprint("founder", i))
	}
	n.Gateway = n.through(n.Home).Gateway
	n.awaitStatus("the network is founded", func(s status) bool { return s.Peers == peers && s.Cohorts > 0 && s.State == ok })
	return n
}

// withTimers changes some timers of a genesis, and works out its new id by docs/spec/proofs.md.
func withTimers(t *testing.T, text []byte, timers map[string]string) []byte {
	var genesis map[string]any
	must(t, json.Unmarshal(text, &genesis))
	hashed := []byte("lanternpost/genesis\x00")
	number := func(value int) { hashed = binary.AppendUvarint(hashed, uint64(value)) }
	numbers := func(names string) {
		for name := range strings.FieldsSeq(names) {
			number(int(genesis[name].(float64)))
		}
	}
	numbers("version")
	number(len(genesis["name"].(string)))
	hashed = append(hashed, genesis["name"].(string)...)
	numbers("created_unix_ms cohort_size threshold founding_peers seats_per_peer")
	timing := genesis["timing"].(map[string]any)
	for name := range strings.FieldsSeq("heartbeat lease silence outage rekey handover write_off charter tenure stamp reconcile audit release") {
		timing[name] = cmp.Or(timers[name], timing[name].(string))
		duration, err := time.ParseDuration(timing[name].(string))
		must(t, err)
		number(int(duration))
	}
	for _, list := range []string{"inviters", "stewards"} {
		number(len(genesis[list].([]any)))
		for _, key := range genesis[list].([]any) {
			if steward, isSteward := key.(map[string]any); isSteward {
				key = steward["id"]
			}
			hashed, _ = hex.AppendDecode(hashed, []byte(key.(string)))
		}
	}
	numbers("rules")
	genesis["network"] = fmt.Sprintf("%x", sha256.Sum256(hashed))
	text, err := json.Marshal(genesis)
	must(t, err)
	return text
}

// shutDown stops nodes in good order, and waits until they have ended.
func (n *network) shutDown(nodes ...*node) {
	n.signal(syscall.SIGTERM, nodes...)
	for _, node := range nodes {
		n.awaitEnd(node.process)
		node.process = nil
		node.goesOut()
	}
}

// newRecord returns a load with no clients of its own.
func (n *network) newRecord() *load {
	l := &load{net: n}
	n.t.Cleanup(l.judge)
	return l
}

func without(nodes []*node, others ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node *node) bool { return slices.Contains(others, node) })
}
