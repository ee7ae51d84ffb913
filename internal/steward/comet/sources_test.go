package comet

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// A council of six has grown to seven and shrunk again, and has made its third epoch since. The steward's blocks leave six
// in office. One colleague shows block 9 of the six, and another a commit of the seven, who may have come back from backups.
func TestAStewardThatMissedACouncilAndItsEndTakesNothingFromIt(t *testing.T) {
	for name, c := range map[string]struct {
		own, ofSeven int64 // blocks
		narrows      bool
	}{
		"it missed both changes, and the seven went on": {own: 2, ofSeven: 50, narrows: true},
		"it has applied both, and a colleague lags":     {own: 8, ofSeven: 5},
	} {
		t.Run(name, func(t *testing.T) {
			net := networkOf(7)
			all := net.Genesis.Stewards
			for i := range all {
				all[i].Addrs, all[i].Consensus = all[0].Addrs, all[0].Consensus
			}
			net.Genesis.Stewards = all[:6]
			changes := []proof.Succession{{From: 2, Stewards: all}, {From: 3, Stewards: all[:6]}}
			third := proof.SignedEpoch{Epoch: proof.Epoch{Network: net.Genesis.Network, Number: 3 + epochsToTakeOffice, Council: 2}}
			for seat, steward := range net.Stewards[:5] { // a quorum of either
				for i := range changes {
					changes[i].Retiring.Add(seat, steward.Sign(changes[i].Digest(net.Genesis.Network)))
				}
				third.Stewards.Add(seat, steward.Sign(third.Hash()))
			}
			m := new(mortal)
			m.dead.Store(true) // it has yet to replay its blocks
			e := New(Config{Dir: t.TempDir(), Identity: net.Stewards[0], Verifier: net.Verifier()}, m)
			m.engine = e
			d := diskOf(t, all[:6])
			own, err := d.states().Load()
			own.LastBlockHeight, own.LastValidators = c.own, own.Validators
			if err := errors.Join(err, d.states().Save(own), e.Verifier.Follow(changes), e.Verifier.Witness(third)); err != nil {
				t.Fatal(err)
			}
			// A commit has its signatures in the order of CometBFT's validators.
			commitOf := func(council proof.Council, height int64) *wire.Progress {
				seats := []int{0, 1, 2, 3, 4, 5, 6}[:len(council)]
				slices.SortFunc(seats, func(a, b int) int {
					return bytes.Compare(publicKey(all[a].ID).Address(), publicKey(all[b].ID).Address())
				})
				return commitEvidence(net, height, seats...)
			}
			reports := []report{{all[1].Contact, commitOf(all[:6], 9)}, {all[2].Contact, commitOf(all, c.ofSeven)}}
			e.screenCommits(d, reports)
			e.narrowSources(d, reports)
			e.heedSources(reports)
			if shown := e.noteCommits(reports); shown != 9 || !e.isSource(all[1].ID) || e.isSource(all[2].ID) == c.narrows {
				t.Errorf("it is shown block %d, and fetches from the six (%v) and from the seven (%v)", shown, e.isSource(all[1].ID), e.isSource(all[2].ID))
			}
		})
	}
}
