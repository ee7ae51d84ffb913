package repair

import (
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
)

type filer struct {
	known map[findings.Subject]bool // what the ledger has from this peer, and whether as resolved
	skip  int                       // moves past a batch that the ledger has no room for yet
	bell  rpc.Signal
}

// File hands the ledger one batch of the lasting findings that it is not known to have.
// A steward's word that it took them is not enough, so a batch is sent again until
// the stewards say that it is nothing new. After a restart everything is sent once more.
func (r *Repairer) File(link rpc.Link) (time.Duration, error) {
	state, pause := &r.filer, r.genesis.Timing.Heartbeat.Std()
	known := make(map[findings.Subject]bool)
	var due []findings.Finding
	for _, f := range r.cfg.Findings.List() {
		if !f.Kind.Lasting() || f.Ref.IsZero() {
			continue
		}
		if resolved, ok := state.known[f.Subject()]; ok && resolved == f.Resolved {
			if known[f.Subject()] = resolved; !resolved {
				r.cfg.Findings.Spare(f, true)
			}
		} else if _, seated := r.cfg.Seats.Standing(f.Ref.Block); seated {
			due = append(due, f)
		} else {
			r.cfg.Findings.Spare(f, false)
		}
	}
	state.known = known
	if len(due) == 0 {
		return pause, nil
	}
	from := state.skip % len(due)
	batch := slices.Concat(due[from:], due[:from])[:min(len(due), record.MaxFindings)]
	switch done, err := r.cfg.File(link, batch); {
	case err != nil:
		state.skip += len(batch)
		r.cfg.Log.Debug("findings are not filed yet", "err", err)
	case done:
		for _, f := range batch {
			known[f.Subject()] = f.Resolved
		}
		return 0, nil
	}
	return pause, nil
}
