package fault

import (
	"context"
	"fmt"

	"lanternpost.org/lanternpost/internal/lab/census"
	"lanternpost.org/lanternpost/internal/lab/history"
	"lanternpost.org/lanternpost/internal/lab/node"
	"lanternpost.org/lanternpost/proof"
)

// ReplaceLiar has a new peer join in the place of one that was evicted, and
// tell the same lies for good. It does so once for each peer, and only for one
// that would have lied for good. It is not for a fleet, whose machines would
// not agree on the newcomer.
func (in *Injector) ReplaceLiar(ctx context.Context, evicted proof.Key) error {
	in.drawing.Lock()
	defer in.drawing.Unlock()
	lie, ok := in.standingLies[evicted]
	if !ok {
		return nil
	}
	delete(in.standingLies, evicted)
	n, err := in.Bed.AddPeer()
	if err != nil {
		return err
	}
	in.standingLies[n.ID], in.busyUntil[n] = lie, never
	in.mu.Lock()
	in.duties[n.ID] = census.Excuse
	in.mu.Unlock()
	in.setPlight([]proof.Key{n.ID}, Lying)

	in.Log.Info("an evicted liar is replaced", "evicted", in.Bed.Node(evicted), "by", n, "lies", lie.Lies)
	in.Record(history.Liar{Peer: n.Name, Script: fmt.Sprint(lie.Lies), At: in.now()})
	if err := n.Script(ctx, func(s *node.Script) { s.Lies, s.Turns = lie.Lies, in.turns(lie) }); err != nil {
		return err
	}
	return in.join(n)
}
