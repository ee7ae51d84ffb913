package repair

import (
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// reviewPage entries of the index are read in a millisecond or two.
const reviewPage = 1024

// reviewed are the kinds of finding that the index alone shows.
var reviewed = []findings.Kind{findings.Fork, findings.Unanchored}

type reviewer struct {
	last    store.Entry // the place in the pass
	done    bool
	unnamed [findings.Kinds]bool // some finding has found no room in the book, in this pass
}

// Review goes through one page of the index, and reports the forks and unanchored proofs that the book lacks. The book
// is saved apart from the store, so a power cut or damage can take a report whose proof has survived.
// It makes one pass after each start, and more while the book has had no room for some.
func (r *Repairer) Review(rpc.Link) (time.Duration, error) {
	v, start, rest := &r.reviewer, r.cfg.Now(), r.genesis.Timing.Reconcile.Std()
	overflows := func(k findings.Kind) bool {
		return slices.ContainsFunc(r.cfg.Findings.Open(k), func(f findings.Finding) bool { return f.Ref.IsZero() })
	}
	if v.done && !slices.ContainsFunc(reviewed, overflows) {
		return rest, nil
	}
	v.done = false
	page, err := r.cfg.Store.Scan(proof.Prefix{}, v.last.Ref, reviewPage)
	if err != nil {
		return rest, err
	}
	for _, e := range page {
		r.reviewEntry(e)
		v.last = e
	}
	if len(page) == reviewPage {
		return r.cfg.Pacer.Worked(start, r.cfg.Now()), nil
	}
	for _, k := range reviewed {
		if !v.unnamed[k] {
			r.cfg.Findings.Resolve(findings.Finding{Kind: k})
		}
	}
	*v = reviewer{done: true}
	return rest, nil
}

func (r *Repairer) reviewEntry(e store.Entry) {
	v := &r.reviewer
	var due []findings.Finding
	if e.Unanchored {
		due = append(due, findings.Finding{Kind: findings.Unanchored, Ref: e.Ref, Detail: "held with no timely stamp"})
	}
	if v.last.Block == e.Block && v.last.Revision == e.Revision {
		a, errA := r.verified(v.last.Ref)
		if b, errB := r.verified(e.Ref); errA == nil && errB == nil {
			due = append(due, forkFindings(a, b)...)
		}
	}
	for _, f := range due {
		if !r.cfg.Findings.Names(f) {
			r.report(f)
			v.unnamed[f.Kind] = v.unnamed[f.Kind] || !r.cfg.Findings.Names(f)
		}
	}
}
