package stamp

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/council"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// Bridge gets bridges for one batch of the epochs of retired councils that
// stored proofs rest on. With those, they stay anchored when all who signed have gone.
func (r *Stamper) Bridge(link rpc.Link) (time.Duration, error) {
	wait, successions := r.Jitter(r.Genesis.Timing.Stamp.Std()), r.Verifier.Successions()
	if len(successions) == 0 {
		return wait, nil
	}
	bridged := func(e *proof.SignedEpoch) bool { return e.Bridge.Root(e.Hash()) == successions[e.Council].History }
	wanted := make(map[proof.Hash]proof.Epoch)
	err := r.Store.Unbridged(func(e *proof.SignedEpoch) {
		if e.Council < uint32(len(successions)) && !bridged(e) {
			wanted[e.Hash()] = e.Epoch
		}
	})
	if err != nil || len(wanted) == 0 {
		return wait, err
	}
	// A forged epoch has no bridge, and stays wanted. It must not always take a genuine one's place.
	hashes, request := slices.SortedFunc(maps.Keys(wanted), proof.Hash.Compare), new(wire.FetchBridges)
	core.Shuffle(r.Core, hashes)
	for _, hash := range hashes[:min(len(hashes), wire.MaxBridges)] {
		request.Epochs = append(request.Epochs, wanted[hash].Number)
	}
	reply, err := council.Any(link, r.Verifier, request, func(reply *wire.Bridges) error {
		if len(reply.Paths) != len(request.Epochs) {
			return errors.New("not one bridge for each epoch")
		}
		return nil
	})
	if err != nil {
		return wait / 10, fmt.Errorf("fetch bridges: %w", err)
	}
	var genuine []proof.SignedEpoch
	for i, path := range reply.Paths {
		if e := (proof.SignedEpoch{Epoch: wanted[hashes[i]], Bridge: path}); bridged(&e) {
			genuine = append(genuine, e)
		}
	}
	if len(genuine) == 0 {
		return wait, nil
	}
	r.Log.Info("bridged the epochs of retired stewards", "epochs", len(genuine), "left", len(wanted)-len(genuine))
	defer r.Alarms.Review.Ring() // proofs may have been marked unanchored for want of these
	return wait, errors.Join(r.Store.SetBridges(genuine), r.Store.Sync())
}
