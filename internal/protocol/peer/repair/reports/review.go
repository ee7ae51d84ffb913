package reports

import (
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// reviewed are the kinds of finding that the index alone shows.
var reviewed = []findings.Kind{findings.Fork, findings.Unanchored}

type reviewer struct {
	reviewPass
	heard uint64 // the alarm's rings when the last pass began
}

type reviewPass struct {
	last    store.Entry // the place in the pass
	done    bool
	unnamed [findings.Kinds]bool // some finding has found no room in the book, in this pass
}

// Review goes through one page of the index, and reports the forks and unanchored proofs that the book lacks. The book
// is saved apart from the store, so a power cut or damage can take a report whose proof has survived.
// It also judges each unanchored proof again. It makes one pass after each start and after new bridges, and more while the book has had no room for some.
func (r *Reporter) Review(rpc.Link) (time.Duration, error) {
	v, start, rest := &r.reviewer, r.Now(), r.Genesis.Timing.Reconcile.Std()
	overflows := func(k findings.Kind) bool {
		return slices.ContainsFunc(r.Findings.Open(k), func(f findings.Finding) bool { return f.Ref.IsZero() })
	}
	if v.done && v.heard == r.Alarms.Review.Rings.Load() && !slices.ContainsFunc(reviewed, overflows) {
		return rest, nil
	}
	if v.done = false; v.last.IsZero() {
		v.heard = r.Alarms.Review.Rings.Load()
	}
	page, err := r.Store.Scan(proof.Prefix{}, v.last.Ref, core.IndexPage)
	if err != nil {
		return rest, err
	}
	for _, e := range page {
		r.reviewEntry(e)
		v.last = e
	}
	if len(page) == core.IndexPage {
		return r.Pacer.Worked(start, r.Now()), nil
	}
	for _, k := range reviewed {
		if !v.unnamed[k] {
			r.Findings.Resolve(findings.Finding{Kind: k})
		}
	}
	if v.reviewPass = (reviewPass{done: true}); v.heard != r.Alarms.Review.Rings.Load() {
		return 0, nil
	}
	return rest, nil
}

func (r *Reporter) reviewEntry(e store.Entry) {
	v := &r.reviewer
	var due []findings.Finding
	if e.Unanchored && !r.Reanchor(e.Ref) {
		due = append(due, findings.Finding{Kind: findings.Unanchored, Ref: e.Ref, Detail: "held with no timely stamp"})
	}
	if v.last.Block == e.Block && v.last.Revision == e.Revision {
		a, errA := r.Verified(v.last.Ref)
		if b, errB := r.Verified(e.Ref); errA == nil && errB == nil {
			due = append(due, core.ForkFindings(a, b)...)
		}
	}
	for _, f := range due {
		if !r.Findings.Names(f) {
			r.Report(f)
			v.unnamed[f.Kind] = v.unnamed[f.Kind] || !r.Findings.Names(f)
		}
	}
}
