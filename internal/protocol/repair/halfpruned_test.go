package repair

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire/findings"
)

func TestAHalfDonePruneIsNoLossIfAThresholdOfMembersKnowsOfIt(t *testing.T) {
	for name, c := range map[string]struct {
		pruned                  int
		certified, newest, lost bool
	}{
		"five have pruned it":        {pruned: 5},
		"four say so":                {pruned: 4, lost: true},
		"it is from a later release": {pruned: 6, certified: true, lost: true},
		"it is the newest":           {pruned: 6, newest: true, lost: true},
	} {
		t.Run(name, func(t *testing.T) {
			w, peers := newWorld(t)
			rebuilt, first, second := peers[0], w.commit("atlas", 1, 100), w.commit("atlas", 2, 100, peers[1:]...)
			if rebuilt.give(withoutBytes(first)...); !c.newest {
				rebuilt.give(second)
			}
			if !c.certified {
				must(0, rebuilt.store.SetNote("store/uncertified", binary.BigEndian.AppendUint64(nil, uint64(w.route.Charter.Term))))
			}
			for _, p := range peers[1 : 1+c.pruned] { // as the conversion of an index notes it
				kept := second.ref()
				must(0, p.store.SetNote("store/half-pruned/"+string(kept.Block[:]), codec.Encode(&kept.Revision)))
			}
			w.run(time.Minute, fetchBytes)
			reported, wanted := len(found(findings.Loss, rebuilt)) > 0, rebuilt.store.Usage().Wanted > 0
			if reported != c.lost || wanted != c.lost {
				t.Errorf("it is reported as lost: %v; it is wanted: %v", reported, wanted)
			}
		})
	}
}

func TestCorruptionEndsWhenTheDamagedCopyIsPrunedOrReleased(t *testing.T) {
	for name, end := range map[string]func(*world, *peer){
		"pruned":   func(w *world, p *peer) { w.prune("atlas", 2, p) },
		"released": func(w *world, _ *peer) { w.rotate() },
	} {
		t.Run(name, func(t *testing.T) {
			w, peers := newWorld(t)
			p, saved := peers[0], w.commit("atlas", 1, 100, peers...)
			isOpen := func() bool {
				return slices.ContainsFunc(found(findings.Corruption, p), func(f findings.Finding) bool { return !f.Resolved })
			}
			p.disk.Corrupt(saved.bytes)
			_, _ = p.Bytes(saved.ref())
			kill(peers[1:]...)
			if w.run(time.Minute, fetchBytes); !isOpen() {
				t.Fatal("the damage is not reported while the copy is wanted")
			}
			peers[1].dead = name == "pruned"
			end(w, p)
			if w.run(3*time.Minute, fetchBytes, release); isOpen() {
				t.Error("the finding is still open")
			}
		})
	}
}
