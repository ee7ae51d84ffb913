package fetch_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	. "lanternpost.org/lanternpost/internal/protocol/peer/repair/repairtest"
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
			w, peers := NewWorld(t)
			rebuilt, first, second := peers[0], w.Commit("atlas", 1, 100), w.Commit("atlas", 2, 100, peers[1:]...)
			if rebuilt.Give(WithoutBytes(first)...); !c.newest {
				rebuilt.Give(second)
			}
			if !c.certified {
				Must(0, rebuilt.Store.SetNote("store/uncertified", binary.BigEndian.AppendUint64(nil, uint64(w.Route.Charter.Term))))
			}
			for _, p := range peers[1 : 1+c.pruned] { // as the conversion of an index notes it
				kept := second.Ref()
				Must(0, p.Store.SetNote("store/half-pruned/"+string(kept.Block[:]), codec.Encode(&kept.Revision)))
			}
			w.Run(time.Minute, FetchBytes)
			reported, wanted := len(Found(findings.Loss, rebuilt)) > 0, rebuilt.Store.Usage().Wanted > 0
			if reported != c.lost || wanted != c.lost {
				t.Errorf("it is reported as lost: %v; it is wanted: %v", reported, wanted)
			}
		})
	}
}

func TestCorruptionEndsWhenTheDamagedCopyIsPrunedOrReleased(t *testing.T) {
	for name, end := range map[string]func(*World, *Peer){
		"pruned":   func(w *World, p *Peer) { w.Prune("atlas", 2, p) },
		"released": func(w *World, _ *Peer) { w.Rotate() },
	} {
		t.Run(name, func(t *testing.T) {
			w, peers := NewWorld(t)
			p, saved := peers[0], w.Commit("atlas", 1, 100, peers...)
			isOpen := func() bool {
				return slices.ContainsFunc(Found(findings.Corruption, p), func(f findings.Finding) bool { return !f.Resolved })
			}
			p.Disk.Corrupt(saved.Bytes)
			_, _ = p.Repairer.Bytes(saved.Ref())
			Kill(peers[1:]...)
			if w.Run(time.Minute, FetchBytes); !isOpen() {
				t.Fatal("the damage is not reported while the copy is wanted")
			}
			peers[1].Dead = name == "pruned"
			end(w, p)
			if w.Run(3*time.Minute, FetchBytes, Release); isOpen() {
				t.Error("the finding is still open")
			}
		})
	}
}
