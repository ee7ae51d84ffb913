package steward_test

import (
	"fmt"
	"slices"
	"testing"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/proof"
)

// newNetworkOf is newNetwork with a council of any size.
func newNetworkOf(t *testing.T, size int) *network {
	n := newNetwork(t)
	for len(n.stewards) < size {
		n.newSteward()
	}
	n.stewards = n.stewards[:size]
	n.genesis.Stewards, n.genesis.Network = councilOf(n.stewards), proof.Hash{}
	n.must(n.genesis.Seal())
	n.open()
	n.checkpointOften()
	return n
}

func councilOf(stewards []*daemon) (c proof.Council) {
	for _, d := range stewards {
		c = append(c, d.Steward)
	}
	return c
}

func TestCouncilsOfEverySizeSurviveRestartsAndRestores(t *testing.T) {
	slow.Test(t)
	for _, size := range []int{1, 2, 3, 5, 7} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			n := newNetworkOf(t, size)
			n.start(n.stewards...)
			first, last := n.stewards[0], n.stewards[size-1]
			p := n.join(first, 4)[0]
			epoch := n.advance(p, first, 8) // the early blocks are pruned
			for _, d := range n.stewards {
				d.stop()
			}
			n.start(n.stewards...)
			if size > 1 {
				last.stop()
				n.wipe(last)
				n.start(last)
			}
			for _, d := range n.stewards[:n.genesis.Stewards.Faults()] {
				d.stop()
			}
			if later := n.advance(p, last, 2); later <= epoch {
				t.Errorf("the ledger was at epoch %d, and is now at %d", epoch, later)
			}
		})
	}
}

func TestACouncilGrowsFromOneStewardAndShrinksToThree(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	n := newNetworkOf(t, 1)
	for range 4 {
		n.newSteward().config.CheckpointBytes = oftenBytes
	}
	n.start(n.stewards[0])
	p, serving := n.join(n.stewards[0], 4)[0], n.stewards[:1]
	n.advance(p, serving[0], 8)
	change := func(next []*daemon) {
		t.Logf("from %d to %d", len(serving), len(next))
		quorum := serving[len(serving)-councilOf(serving).Quorum():]
		n.eventually("nominate", func() error { return n.handOver(councilOf(next), quorum...) }) // a newcomer takes a moment to start
		n.eventually("learn of the change", func() error {
			if n.route(next[len(next)-1]); len(n.verifier.Council()) != len(next) {
				return fmt.Errorf("%d serve", len(n.verifier.Council()))
			}
			return nil
		})
		n.advance(p, next[len(next)-1], 1)
		for _, d := range serving {
			if !slices.Contains(next, d) {
				d.stop()
			}
		}
		serving = next
	}
	for size := 2; size <= 5; size++ {
		n.launch(n.stewards[size-1])
		change(n.stewards[:size])
	}
	for first := 1; first < 3; first++ {
		change(n.stewards[first:])
	}
	if n.handOver(councilOf(serving[1:]), serving...) == nil {
		t.Error("a council that bears no fault could drop a steward")
	}
	serving[0].stop()
	n.wipe(serving[0])
	n.start(serving[0])
	n.advance(p, serving[0], 1)
}
