package reports

import (
	"cmp"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// askLossesEvery is the number of periods of reconciling between two looks at the ledger's losses.
const askLossesEvery = 3

// IsFound reports whether a revision is not lost: this peer has its bytes, or its owner's order to prune it.
func (r *Reporter) IsFound(ref proof.Ref) bool {
	e, _ := r.Store.Entry(ref)
	pruned, _ := r.Store.Pruned(ref)
	return r.Serves(e) || pruned
}

// EndFoundLosses closes this peer's reports of losses that it no longer has reason to make.
func (r *Reporter) EndFoundLosses() {
	for _, f := range append(r.Findings.Open(findings.Loss), r.Findings.Open(findings.Unbacked)...) {
		switch {
		case f.Ref.IsZero():
		case r.IsFound(f.Ref):
			r.EndMissing(f.Ref)
		case r.isReleased(f.Ref):
			r.Findings.Withdraw(f) // it has released the proof to t members, who report the loss for as long as it lasts
		}
	}
}

// EndCorruption closes this peer's reports of damaged copies that repair will never replace, because they have been pruned or released.
func (r *Reporter) EndCorruption() {
	for _, f := range r.Findings.Open(findings.Corruption) {
		if f.Ref.IsZero() {
			continue
		}
		pruned, _ := r.Store.Pruned(f.Ref)
		if pruned || r.isReleased(f.Ref) && !slices.Contains(r.Store.Lost(proof.Prefix{}), f.Ref) {
			r.Findings.Resolve(f)
		}
	}
}

// EndPruned closes this peer's reports of unanchored revisions that have been pruned since, and that nobody can now be served.
func (r *Reporter) EndPruned() {
	for _, f := range r.Findings.Open(findings.Unanchored) {
		if pruned, _ := r.Store.Pruned(f.Ref); pruned && !f.Ref.IsZero() {
			r.Findings.Resolve(f)
		}
	}
}

// ReportHoles reports a revision as lost once nobody has given back its damaged proof for as long as a handover waits.
// Only the ledger can remember such a loss, for later members will never hear of the revision.
func (r *Reporter) ReportHoles() {
	holes, err := r.Store.Holes(proof.Prefix{})
	if err != nil {
		return
	}
	now, since := r.Now(), make(map[proof.Ref]time.Time)
	for _, ref := range holes {
		if _, seated := r.Seats.Standing(ref.Block); !seated {
			continue
		}
		if since[ref] = cmp.Or(r.holes[ref], now); now.Sub(since[ref]) >= r.Genesis.Timing.Handover.Std() {
			r.reportLoss(findings.Finding{Kind: findings.Loss, Ref: ref, Detail: "its proof on disk is damaged, and no member or former holder has given another"})
		}
	}
	r.holes = since
}

// Resolve tells the ledger which of its losses have ended in this peer's seats. Those who filed
// them may have left since, or have had no room to remember them. The list needs no trust, since the store decides.
// It also has this peer's own allegations, which end on its word alone.
func (r *Reporter) Resolve(link rpc.Link) (time.Duration, error) {
	wait := r.Jitter(askLossesEvery * r.Genesis.Timing.Reconcile.Std())
	if err := r.tidyNotes(); err != nil {
		r.Log.Debug("the notes of missing revisions are not tidied yet", "err", err)
	}
	if len(r.Seats.Routes()) == 0 {
		return wait, nil
	}
	losses, err := r.FiledLosses(link)
	if err == nil {
		r.filer.listed.Store(new(slices.Clone(losses)))
	}
	var ended []findings.Finding
	for _, f := range losses {
		if _, seated := r.Seats.Standing(f.Ref.Block); seated && !f.Ref.IsZero() && r.IsFound(f.Ref) {
			ended = append(ended, findings.Finding{Kind: findings.Loss, Ref: f.Ref, Resolved: true})
		}
	}
	for batch := range slices.Chunk(ended, record.MaxFindings) {
		if _, err = r.Config.File(link, batch); err != nil {
			break
		}
	}
	losses = slices.DeleteFunc(losses, func(f record.Filed) bool { return !f.Confirmed && !f.Ref.IsZero() })
	if err = cmp.Or(err, r.endSpills(link, losses)); err != nil {
		r.Log.Debug("the ledger's losses are not gone through yet", "err", err)
	}
	return wait, nil
}

// endSpills speaks for each open seat in which the ledger counts losses that it has no room to name, if none of those is left.
func (r *Reporter) endSpills(link rpc.Link, losses []record.Filed) (err error) {
	for _, route := range r.Seats.Routes() {
		prefix := route.Charter.Prefix
		spilled := slices.ContainsFunc(losses, func(f record.Filed) bool {
			under, ok := f.Subject().Under()
			return ok && under.Overlaps(prefix)
		})
		if standing, _ := r.Seats.Standing(prefix.First()); spilled && standing.Open && r.lacksOnly(prefix, losses) {
			err = cmp.Or(r.EndLosses(link, prefix, losses), err)
		}
	}
	return err
}

// lacksOnly reports whether the store has the proof and the bytes of every revision that it knows under a prefix, but for some losses.
func (r *Reporter) lacksOnly(prefix proof.Prefix, losses []record.Filed) bool {
	lacking, holesErr := r.Store.Holes(prefix)
	wanted, err := r.Store.Wanted(core.Before(prefix), len(losses)+1)
	for _, e := range wanted {
		if prefix.Contains(e.Block) {
			lacking = append(lacking, e.Ref)
		}
	}
	return err == nil && holesErr == nil && r.Store.CountUnreadable(prefix) == 0 && !slices.ContainsFunc(lacking, func(ref proof.Ref) bool {
		return !slices.ContainsFunc(losses, func(f record.Filed) bool { return f.Ref == ref })
	})
}
