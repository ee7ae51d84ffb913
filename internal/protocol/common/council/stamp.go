package council

import (
	"fmt"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/horizon"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// Stamp has the root of a tree of proofs dated by some steward. It also returns the horizons of some
// blocks, which it has checked against the stamp's epoch. The caller verifies the stamp.
func Stamp(link rpc.Link, v *proof.Verifier, root proof.Hash, blocks []proof.BlockID) (stamp *proof.Stamp, horizons []proof.Horizon, err error) {
	stewards := v.Council()
	steward, round := stewards[anySeat(link, stewards)], v.Genesis().Timing.Stamp.Std()
	blocks = slices.Clone(blocks)
	for until := link.Now().Add(2*round + Timeout); link.Now().Before(until); {
		request := &wire.Stamp{Root: root, Blocks: spread(blocks, wire.MaxHorizons)}
		reply, err := rpc.Call[*wire.Stamped](link, steward.Contact, request, Timeout)
		if err != nil {
			return nil, nil, err
		}
		if reply.Stamp == nil {
			if err := rpc.Sleep(link, min(max(reply.Wait, 50*time.Millisecond), round)); err != nil {
				return nil, nil, err
			}
			continue
		}
		if stamp == nil {
			stamp = reply.Stamp
		}
		lacking := func(block proof.BlockID) bool { return horizon.Find(reply.Horizons, block) == nil }
		foreign := func(h proof.Horizon) bool { return !h.In(&stamp.Anchor.Epoch.Epoch) }
		if slices.ContainsFunc(request.Blocks, lacking) || slices.ContainsFunc(reply.Horizons, foreign) {
			return nil, nil, fmt.Errorf("steward %s does not give the horizons of its stamp", steward.ID.Short())
		}
		horizons = append(horizons, reply.Horizons...)
		if blocks = slices.DeleteFunc(blocks, func(block proof.BlockID) bool { return !lacking(block) }); len(blocks) == 0 {
			return stamp, horizons, nil
		}
	}
	return nil, nil, fmt.Errorf("steward %s keeps putting off a stamp", steward.ID.Short())
}

// spread returns at most n of the blocks, from all over the list, since neighbours in it mostly share a horizon.
func spread(blocks []proof.BlockID, n int) []proof.BlockID {
	some := make([]proof.BlockID, min(n, len(blocks)))
	for i := range some {
		some[i] = blocks[i*len(blocks)/len(some)]
	}
	return some
}
