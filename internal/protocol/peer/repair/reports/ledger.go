package reports

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

type filer struct {
	known map[findings.Subject]bool // what the ledger has from this peer, and whether as resolved
	shown map[proof.Ref]bool        // the forks whose evidence the ledger has no more use for
	skip  int                       // moves past a batch that the ledger has no room for yet

	listed atomic.Pointer[[]record.Filed] // the losses that Resolve has been shown since File last looked, if it has
}

// forgetDropped has the open losses sent again that the ledger no longer lists. A peer's later allegations push out its earlier ones,
// and those who report the same losses after that would lack its word. It is not done while the ledger counts losses that it has no
// room to name: those have been confirmed, and to file them again would undo their acknowledgement.
func (s *filer) forgetDropped() {
	listed := s.listed.Swap(nil)
	if listed == nil {
		return
	}
	kept := make(map[findings.Subject]bool)
	for _, f := range *listed {
		if kept[f.Subject()] = true; f.Ref.IsZero() {
			return
		}
	}
	maps.DeleteFunc(s.known, func(subject findings.Subject, resolved bool) bool {
		return subject.Kind == findings.Loss && !resolved && !kept[subject]
	})
}

// File hands the ledger one batch of the lasting findings that it is not known to have.
// A steward's word that it took them is not enough, so a batch is sent again until
// the stewards say that it is nothing new. After a restart everything is sent once more.
func (r *Reporter) File(link rpc.Link) (time.Duration, error) {
	state, pause := &r.filer, r.Genesis.Timing.Heartbeat.Std()
	r.showForks(link)
	state.forgetDropped()
	known := make(map[findings.Subject]bool)
	var due []findings.Finding
	for _, f := range r.Findings.List() {
		if !f.Kind.Lasting() || f.Ref.IsZero() || r.isUnsettled(f) {
			continue
		}
		if resolved, ok := state.known[f.Subject()]; ok && resolved == f.Resolved {
			if known[f.Subject()] = resolved; !resolved {
				r.Findings.Spare(f, true)
			}
		} else if _, seated := r.Seats.Standing(f.Ref.Block); seated {
			due = append(due, f)
		} else {
			r.Findings.Spare(f, false)
		}
	}
	state.known = known
	if len(due) == 0 {
		return pause, nil
	}
	from := state.skip % len(due)
	batch := slices.Concat(due[from:], due[:from])[:min(len(due), record.MaxFindings)]
	switch done, err := r.Config.File(link, batch); {
	case err != nil:
		state.skip += len(batch)
		r.Log.Debug("findings are not filed yet", "err", err)
	case done:
		for _, f := range batch {
			known[f.Subject()] = f.Resolved
		}
		return 0, nil
	}
	return pause, nil
}

// showForks sends the proofs of each reported fork, which evict those who voted twice, until that changes nothing.
func (r *Reporter) showForks(link rpc.Link) {
	shown, down := make(map[proof.Ref]bool), false
	for _, f := range r.Findings.Open(findings.Fork) {
		done, seen := shown[f.Ref]
		if done = done || r.filer.shown[f.Ref] || f.Ref.IsZero(); !done && !seen && !down {
			err := r.showFork(link, f.Ref)
			done, down = err == nil, errors.Is(err, rpc.ErrUnreachable)
		}
		shown[f.Ref] = done
	}
	r.filer.shown = shown
}

var errForkIsNews = errors.New("a steward has only just taken the evidence")

// showFork returns nil once there is nothing left to show of the fork at a revision.
func (r *Reporter) showFork(link rpc.Link, ref proof.Ref) error {
	sides, err := r.Store.Scan(proof.Prefix{}, proof.Ref{Block: ref.Block, Revision: ref.Revision}, proof.MaxSigners)
	if err != nil {
		return err
	}
	for _, side := range sides {
		if side.Block != ref.Block || side.Revision != ref.Revision || side.Ref == ref {
			continue
		}
		a, errA := r.Store.Proof(ref)
		b, errB := r.Store.Proof(side.Ref)
		if err := errors.Join(errA, errB); err != nil {
			return err
		}
		if known, err := r.FileFork(link, a, b); !known {
			return cmp.Or(err, errForkIsNews)
		}
	}
	return nil
}

// isUnsettled reports whether f is a clash so new that a later revision may be about to come back too. Members get those
// in different orders, so to file each at once would use up their room in the ledger with findings that no other confirms.
func (r *Reporter) isUnsettled(f findings.Finding) bool {
	return f.Kind == findings.Clash && r.Date().Sub(f.Last.Std()).Abs() < r.Genesis.Timing.Heartbeat.Std()
}
