package repair

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// askLossesEvery is the number of periods of reconciling between two looks at the ledger's losses.
const askLossesEvery = 3

// isFound reports whether a revision is not lost: this peer has its bytes, or its owner's order to prune it, or knows that it was never saved.
func (r *Repairer) isFound(ref proof.Ref) bool {
	e, _ := r.cfg.Store.Entry(ref)
	pruned, _ := r.cfg.Store.Pruned(ref)
	return e.Held || pruned || r.lateness(ref) == wire.NeverSaved
}

// endLosses closes this peer's reports of losses that it no longer has reason to make.
func (r *Repairer) endLosses() {
	for _, f := range r.cfg.Findings.Open(findings.Loss) {
		_, err := r.cfg.Store.Entry(f.Ref)
		switch _, seated := r.cfg.Seats.Standing(f.Ref.Block); {
		case f.Ref.IsZero():
		case r.isFound(f.Ref):
			r.cfg.Findings.Resolve(f)
		case !seated && errors.Is(err, store.ErrNotFound):
			r.cfg.Findings.Withdraw(f) // it has released the proof to t members, who report the loss for as long as it lasts
		}
	}
}

// reportHoles reports a revision as lost once nobody has given back its damaged proof for as long as a handover waits.
// Only the ledger can remember such a loss, for later members will never hear of the revision.
func (r *Repairer) reportHoles() {
	holes, err := r.cfg.Store.Holes(proof.Prefix{})
	if err != nil {
		return
	}
	now, since := r.cfg.Now(), make(map[proof.Ref]time.Time)
	for _, ref := range holes {
		if _, seated := r.cfg.Seats.Standing(ref.Block); !seated {
			continue
		}
		if since[ref] = cmp.Or(r.fetcher.holes[ref], now); now.Sub(since[ref]) >= r.genesis.Timing.Handover.Std() {
			r.report(findings.Finding{Kind: findings.Loss, Ref: ref, Detail: "its proof on disk is damaged, and no member or former holder has given another"})
		}
	}
	r.fetcher.holes = since
}

// Resolve tells the ledger which of its losses have ended in this peer's seats. Those who filed
// them may have left since, or have had no room to remember them. The list needs no trust, since the store decides.
func (r *Repairer) Resolve(link rpc.Link) (time.Duration, error) {
	wait := r.jitter(askLossesEvery * r.genesis.Timing.Reconcile.Std())
	if len(r.cfg.Seats.Routes()) == 0 {
		return wait, nil
	}
	losses, err := r.cfg.FiledLosses(link)
	var ended []findings.Finding
	for _, f := range losses {
		if _, seated := r.cfg.Seats.Standing(f.Ref.Block); seated && r.isFound(f.Ref) {
			ended = append(ended, findings.Finding{Kind: findings.Loss, Ref: f.Ref, Resolved: true})
		}
	}
	for batch := range slices.Chunk(ended, record.MaxFindings) {
		if _, err = r.cfg.File(link, batch); err != nil {
			break
		}
	}
	if err != nil {
		r.cfg.Log.Debug("the ledger's losses are not gone through yet", "err", err)
	}
	return wait, nil
}
