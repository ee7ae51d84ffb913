package outside

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// spoilProof flips a bit among the votes of a write's proof, wherever these peers have stored them.
func (n *network) spoilProof(w *call, peers ...*node) {
	n.t.Helper()
	proof, err := os.ReadFile(filepath.Join(w.Client, "proof"))
	must(n.t, err)
	votes := proof[300:500]
	for _, peer := range peers {
		flipped := 0
		n.flip(peer, func(content []byte) []int {
			places := within(votes)(content)
			flipped += len(places)
			return places
		})
		if flipped == 0 {
			n.t.Fatalf("%s has no proof of %s %v to spoil", peer.Dir, w.Block, w.Revision)
		}
	}
}

// tempt keeps asking, for a while, for what only members that had forgotten the later revisions would grant.
func (l *load) tempt(drafts []*call, period time.Duration) (conditions []*call) {
	for end := now() + period; now() < end; time.Sleep(time.Second) {
		conditions = nil
		for _, w := range drafts {
			conditions = append(conditions, &call{Client: "tempter", Op: put, Block: w.Block, If: w.Revision})
		}
		l.volley(slices.Concat(reads(drafts, true), reads(drafts, false), conditions), small, func() {})
	}
	return conditions
}

// Five members save a revision. Three of them find its proof damaged and the other two fall silent,
// just as the two that missed it come back. So five answer, and none of them can show that revision.
func TestADamagedProofIsNeverForgotten(t *testing.T) {
	onlyIfLong(t)
	t.Parallel()
	for _, variant := range []string{"running", "stopped", "without-index"} {
		t.Run(variant, func(t *testing.T) {
			n := startNetwork(t, 7)
			l := n.newRecord() // with no other writes, the damage is at the end of the log, where it could pass for a torn write
			peers := n.withRole("peer")
			behind, rotten, sound := peers[:2], peers[2:5], peers[5:]
			var drafts, finals []*call
			for _, block := range busy {
				draft, _ := l.save(block, 3000)
				drafts = append(drafts, draft)
			}
			n.kill(behind...)
			for i, block := range busy {
				final, _ := l.retry(put, block, mixed(i+1))
				finals = append(finals, final)
			}
			time.Sleep(marked)

			n.signal(syscall.SIGSTOP, sound...)
			if variant != "running" {
				n.kill(rotten...)
			}
			for _, w := range finals {
				n.spoilProof(w, rotten...)
			}
			for _, peer := range rotten {
				if variant == "without-index" {
					must(t, os.RemoveAll(filepath.Join(peer.store(), "index")))
				}
				if variant != "running" {
					n.start(peer)
				}
			}
			n.start(behind...)
			l.tempt(drafts, 15*time.Second)
			if slices.ContainsFunc(l.calls(), func(c *call) bool { return strings.Contains(c.Said, "written off") }) {
				l.faults = anyLosses // conditions were then judged by what was left
			}

			n.signal(syscall.SIGCONT, sound...)
			l.tempt(drafts, 5*time.Second)
			for _, w := range finals {
				l.survives(w)
				n.whole(w.Block)
				l.retry(put, w.Block, 100)
			}
		})
	}
}

// One proof is damaged at three members of a cohort that is otherwise well.
func TestADamagedProofCostsOnlyThatProof(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 7)
	l := n.startLoad()
	shelf := l.stock("shelf", 20)
	draft, _ := l.save("letter", 3000)
	final, _ := l.save("letter", 3000)
	rotten := n.withRole("peer")[:3]
	n.spoilProof(final, rotten...)
	l.tempt([]*call{draft}, 5*time.Second)
	n.whole("letter")
	l.volley(reads(shelf, true), small, func() {})
	l.works("after the damage")
	l.finish(0)
	if i := slices.IndexFunc(l.calls(), func(c *call) bool { return c.Gap }); i >= 0 {
		t.Errorf("three bits opened a gap: %+v", l.calls()[i])
	}
	n.kill(without(n.withRole("peer"), rotten[0])...)
	l.survives(final)
}

// Five members save a revision, and some of them die as the two that missed it come back.
// However long the gap lasts short of its write-off, no condition is judged by what is left.
func TestALongGapPassesNoCondition(t *testing.T) {
	onlyIfLong(t)
	t.Parallel()
	for name, tc := range map[string]struct {
		deaths int
		rot    bool
	}{"three-dead": {deaths: 3}, "three-dead-and-two-damaged": {3, true}} {
		t.Run(name, func(t *testing.T) {
			n := foundNetwork(t, 7, map[string]string{"write_off": "1h"}, "--timing", "local", "--seats-per-peer", "2")
			l := n.startLoad()
			peers := n.withRole("peer")
			behind, dead, left := peers[:2], peers[2:2+tc.deaths], peers[2+tc.deaths:]
			drafts := l.stock("shelf", 6)
			n.kill(behind...)
			var finals []*call
			for i, w := range drafts {
				final, _ := l.retry(put, w.Block, mixed(i))
				finals = append(finals, final)
			}
			time.Sleep(marked)
			n.kill(peers[2:]...)
			for _, w := range finals {
				if tc.rot {
					n.spoilProof(w, left...)
				}
			}
			n.start(slices.Concat(behind, left)...)
			for range dead {
				n.joinAs(newAddress())
			}
			n.awaitStatus("a term is incomplete", func(s status) bool { return s.Incomplete > 0 })
			if conditions := l.tempt(drafts, 30*time.Second); count(conditions, refused) != len(conditions) {
				t.Errorf("%d of %d conditions were refused across the gap", count(conditions, refused), len(conditions))
			}

			n.start(dead...)
			l.works("with the dead back")
			for _, w := range finals {
				l.isNewest(w)
			}
			l.finish(0)
		})
	}
}
