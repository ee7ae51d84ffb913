package council

import (
	"errors"
	"fmt"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// ErrNoBridge reports an epoch that is not in the history of its council, so that retired stewards have made it up.
var ErrNoBridge = errors.New("the epoch is not in the history that its stewards left")

// Bridge returns the bridge of an epoch whose council v knows to have retired. A true one proves itself.
// That there is none takes the word of more stewards than can be lying.
func Bridge(link rpc.Link, v *proof.Verifier, e *proof.Epoch) (proof.Path, error) {
	history, misses := v.Successions()[e.Council].History, 0
	reply, err := Any(link, v, &wire.FetchBridges{Epochs: []proof.Term{e.Number}}, func(reply *wire.Bridges) error {
		if len(reply.Paths) == 1 && reply.Paths[0].Root(e.Hash()) == history {
			return nil
		}
		misses++
		return errors.New("its bridge does not lead from that epoch")
	})
	switch {
	case err == nil:
		return reply.Paths[0], nil
	case misses > v.Council().Faults():
		return proof.Path{}, ErrNoBridge
	}
	return proof.Path{}, fmt.Errorf("fetch the bridge of epoch %d: %w", e.Number, err)
}
