package survey

import (
	"testing"

	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

func TestAMemberThatIsKnownToServeNothingIsNotTakenAtItsWord(t *testing.T) {
	unserved := proof.Ref{Block: proof.BlockID{7}, Revision: proof.Revision{Term: 1, Seq: 1}}
	accuse := func(accused, from, to int, resolved bool) func(*world) {
		return func(w *world) {
			for _, reporter := range w.peers[from:to] {
				for _, p := range w.peers[:accused] {
					w.books[reporter.ID] = append(w.books[reporter.ID], findings.Finding{Kind: findings.Omission, Peer: p.ID, Ref: unserved, Count: 1, Resolved: resolved})
				}
			}
		}
	}
	ledger := func(events ...record.Event) func(*world) {
		return func(w *world) {
			for i, event := range events {
				w.reports = append(w.reports, record.Report{Number: uint64(i + 1), Event: event, Peer: w.peers[0].ID})
			}
		}
	}
	for name, c := range map[string]struct {
		cause func(*world)
		want  State
	}{
		"evicted":                           {ledger(record.EvictedByAudit), Degraded},
		"pardoned":                          {ledger(record.EvictedByAudit, record.Pardoned), OK},
		"three are accused by three":        {accuse(3, 4, 7, false), Degraded},
		"two are, and are not evicted":      {accuse(2, 4, 7, false), OK},
		"accused by two, and two outsiders": {accuse(5, 5, 9, false), OK},
		"cleared":                           {accuse(5, 0, 7, true), OK},
		"five are accused":                  {accuse(5, 0, 7, false), Damaged},
	} {
		w := newWorld(9)
		c.cause(w)
		if v := must(w.Status(w.link)).Verdict; v.State != c.want {
			t.Errorf("%s: %+v, want %s", name, v, c.want)
		}
	}
}
