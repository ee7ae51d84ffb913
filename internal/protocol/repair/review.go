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
	reviewPass
	alarm alarm
	heard uint64 // the alarm's rings when the last pass began
}

// again has the whole index gone through once more.
func (v *reviewer) again() { v.alarm.ring() }

type reviewPass struct {
	last    store.Entry // the place in the pass
	done    bool
	unnamed [findings.Kinds]bool // some finding has found no room in the book, in this pass
}

// Review goes through one page of the index, and reports the forks and unanchored proofs that the book lacks. The book
// is saved apart from the store, so a power cut or damage can take a report whose proof has survived.
// It also judges each unanchored proof again. It makes one pass after each start and after new bridges, and more while the book has had no room for some.
func (r *Repairer) Review(rpc.Link) (time.Duration, error) {
	v, start, rest := &r.reviewer, r.cfg.Now(), r.genesis.Timing.Reconcile.Std()
	overflows := func(k findings.Kind) bool {
		return slices.ContainsFunc(r.cfg.Findings.Open(k), func(f findings.Finding) bool { return f.Ref.IsZero() })
	}
	if v.done && v.heard == v.alarm.rings.Load() && !slices.ContainsFunc(reviewed, overflows) {
		return rest, nil
	}
	if v.done = false; v.last.IsZero() {
		v.heard = v.alarm.rings.Load()
	}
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
	if v.reviewPass = (reviewPass{done: true}); v.heard != v.alarm.rings.Load() {
		return 0, nil
	}
	return rest, nil
}

func (r *Repairer) reviewEntry(e store.Entry) {
	v := &r.reviewer
	var due []findings.Finding
	if e.Unanchored && !r.reanchor(e.Ref) {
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

// reanchor verifies a stored proof with the bridges that the store has now. If it is no longer unanchored, its mark and its finding end.
func (r *Repairer) reanchor(ref proof.Ref) bool {
	if len(r.cfg.Verifier.Successions()) == 0 { // no proof can have lacked a bridge
		return false
	}
	v, err := r.verified(ref)
	if err != nil || v.Verdict() == proof.Unanchored || r.cfg.Store.Reanchor(v) != nil {
		return false
	}
	r.cfg.Findings.Resolve(findings.Finding{Kind: findings.Unanchored, Ref: ref})
	return true
}
