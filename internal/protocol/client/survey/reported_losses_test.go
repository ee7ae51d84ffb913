package survey

import (
	"testing"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// The last two peers of nine have no seat.
func TestALossThatOnlyAFormerMemberReportsEndsWhenItIsMendedOrPruned(t *testing.T) {
	loss := findings.Finding{Kind: findings.Loss, Ref: proof.Ref{Block: proof.BlockID{7}, Revision: proof.Revision{Term: 9, Seq: 1}, Hash: proof.Hash{1}}}
	ended := loss
	ended.Resolved = true
	for name, c := range map[string]struct {
		filed        record.Filed
		held, pruned int
		resolved     bool
	}{
		"alleged, and pruned":           {record.Filed{Finding: loss}, 0, 3, true},
		"alleged, and pruned by liars":  {record.Filed{Finding: loss}, 0, 2, false},
		"ended, and held":               {record.Filed{Finding: ended, Confirmed: true}, 3, 0, true},
		"ended, and pruned":             {record.Filed{Finding: ended, Confirmed: true}, 0, 3, true},
		"ended, and liars count once":   {record.Filed{Finding: ended, Confirmed: true}, 2, 2, false},
		"still confirmed by the ledger": {record.Filed{Finding: loss, Confirmed: true}, 0, 7, false},
	} {
		w := newWorld(9)
		w.filed, w.books[w.peers[8].ID] = []record.Filed{c.filed}, []findings.Finding{loss}
		for i, p := range w.peers {
			w.lies[p.ID] = func(request wire.Message) wire.Message {
				switch request.(type) {
				case *wire.Query:
					return &wire.Head{Revision: loss.Ref.Revision, Hash: loss.Ref.Hash, Held: i < c.held}
				case *wire.Survey:
					if i < c.pruned || i >= 7 {
						return &wire.Surveyed{Custody: []wire.Custody{wire.Pruned}}
					}
					return &wire.Surveyed{Custody: []wire.Custody{wire.Has}} // the proof
				}
				return w.truth(p.ID, request)
			}
		}
		if got := must(w.Findings(w.link)).List[0]; got.Resolved != c.resolved {
			t.Errorf("%s: resolved is %v", name, got.Resolved)
		}
	}
}
