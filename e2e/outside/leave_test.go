package outside

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"
)

// joinAs starts a new peer of some operator's.
func (n *network) joinAs(operator string) *node {
	home, _ := n.newHome()
	peer := &node{Role: "peer", Dir: home, ID: script{n.t, n, home}.answers("id", "key")["id"].(string)}
	peer.Argv = []string{
		filepath.Join(bin, "lanternpost"), "peer", "--home", home, "--genesis", n.Genesis, "--listen", "127.0.0.1:0",
		"--invitation", n.asOwner("invite", "peer", "--operator", operator),
	}
	n.Nodes = append(n.Nodes, peer)
	n.start(peer)
	return peer
}

// Each founder's folder is deleted as soon as `leave` says that it may be. The
// newcomers crash meanwhile, and a steward is down.
func TestAllTheFoundersLeaveAtOnceUnderLoad(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 7)
	l := n.startLoad()
	founders := n.withRole("peer")
	for i := range 40 {
		l.retry(put, fmt.Sprint("heirloom", i), 100+i*i*600)
	}
	var heirs []*node
	for i := range 8 {
		heirs = append(heirs, n.joinAs(fmt.Sprint("heir", i)))
	}
	n.kill(n.withRole("steward")[0])

	var leaving sync.WaitGroup
	for _, peer := range founders {
		leaving.Go(func() {
			if r := lanternpost(peer.Dir, nil, "leave"); r.code != done {
				t.Errorf("%s: %v", peer.Dir, r)
			} else if err := os.RemoveAll(peer.Dir); err != nil {
				t.Error(err)
			}
		})
	}
	for _, peer := range heirs {
		time.Sleep(2 * time.Second)
		n.kill(peer)
		n.start(peer)
	}
	leaving.Wait()
	for _, peer := range founders {
		n.awaitEnd(peer.process)
		peer.process = nil
	}
	l.works("with none of the founders")
	l.finish(0)
	n.awaitStatus("nobody is evicted", func(s status) bool { return s.Peers == 8 && s.Evicted == 0 && s.Backlog == 0 })
	for _, f := range n.findings() {
		if slices.Contains([]string{"loss", "write-off", "corruption", "unanchored", "fork"}, f.Kind) {
			t.Errorf("leaving in good order led to %+v", f)
		}
	}
}

func TestAPeerThatIsAlwaysFullIsReportedAndNotEvicted(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 9)
	l := n.startLoad()
	for range 20 {
		l.retry(put, "letter", mib)
	}
	full := n.whole("letter")[0]
	n.kill(full)
	roomy := full.Argv
	full.Argv = append(slices.Clone(roomy), "--max-disk", "16MB")
	n.start(full)
	for i := range 40 {
		l.retry(put, fmt.Sprint("parcel", i), 4096)
	}
	l.retry(put, "letter", 4096)
	if slices.Contains(n.whole("letter"), full) {
		t.Error("a peer went over its limit on disk")
	}
	n.reported("the omission", func(f finding) bool { return f.Kind == "omission" && f.Peer == full.ID })
	n.kill(full)
	full.Argv = roomy
	n.start(full)
	l.works("with room again")
	l.finish(0)
	n.awaitStatus("it is back, and not evicted", func(s status) bool { return s.Peers == 9 && s.Evicted == 0 })
}
