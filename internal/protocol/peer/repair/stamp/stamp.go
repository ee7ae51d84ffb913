package stamp

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/horizon"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// stampLevels is the height of a batch's tree: each level adds a hash to every stamp.
const (
	stampLevels = 13
	maxStamps   = 1 << stampLevels
)

// Each try reads a whole batch from disk. So while the stewards stay down, the job rests for one part in backOff of that time.
const backOff = 8

// A state goes through the unstamped proofs in passes, of one batch a round.
// Going on from where it was keeps new writes from always coming first.
type state struct {
	after    proof.Ref          // the place in the pass; zero between passes
	closable []record.DatedSeat // to be reported if the pass misses nothing

	failingSince time.Time
}

// An undated proof is one in a batch.
type undated struct {
	ref     proof.Ref
	leaf    proof.Hash
	charter proof.Charter
}

// Stamp has one batch of unstamped proofs dated, by one root for them all.
// At the end of a pass it tells the ledger which terms this member needs no longer.
//
// It is not paced. Its work grows only with the writes that the peer took in,
// and if it fell behind them, old terms would stay open to those who have left.
func (r *Stamper) Stamp(link rpc.Link) (time.Duration, error) {
	s, wait := &r.state, r.Jitter(r.Genesis.Timing.Stamp.Std())
	if s.after.IsZero() {
		s.closable = r.closable()
		r.reporter.EndPruned()
	}
	batch, err := r.unstamped()
	if err == nil && len(batch) > 0 {
		err = r.stampAll(link, batch)
	}
	failingSince := s.failingSince
	switch s.failingSince = (time.Time{}); {
	case err != nil:
		s.closable, s.failingSince = nil, cmp.Or(failingSince, r.Now())
		return min(wait, max(r.Genesis.Timing.Heartbeat.Std(), r.Now().Sub(s.failingSince)/backOff)), err
	case !s.after.IsZero():
		return 0, nil
	case len(s.closable) > 0:
		return wait, r.ReportDated(link, s.closable)
	}
	return wait, nil
}

// unstamped returns the next batch.
func (r *Stamper) unstamped() (batch []undated, err error) {
	entries, err := r.Store.Unstamped(r.state.after, maxStamps)
	if err != nil {
		return nil, err
	}
	r.state.after = proof.Ref{}
	if len(entries) == maxStamps {
		r.state.after = entries[maxStamps-1].Ref
	}
	for _, e := range entries {
		p, err := r.Store.Proof(e.Ref)
		if core.Gone(err) {
			continue
		} else if err != nil {
			return nil, err
		}
		batch = append(batch, undated{e.Ref, p.StampLeaf(), p.Charter.Charter})
	}
	return batch, nil
}

func (r *Stamper) stampAll(link rpc.Link, batch []undated) error {
	stamps, err := r.date(link, batch)
	if err != nil {
		return errors.Join(fmt.Errorf("stamp a batch: %w", err), r.noteExpired(batch))
	}
	var closed []proof.Ref
	var full error // a store that has no room for one stamp may have some for that of an order, which is what makes room
	keep := func(ref proof.Ref, stamp *proof.Stamp, inTime bool) error {
		err := r.setStamp(ref, stamp, inTime)
		if errors.Is(err, store.ErrFull) {
			full, err = err, nil
		}
		return err
	}
	late := make(map[proof.Ref]*proof.Stamp)
	for i, u := range batch {
		if stamp := &stamps[i]; u.charter.Closes && !stamp.InTime(&u.charter) {
			closed, late[u.ref] = append(closed, u.ref), stamp
		} else if err := keep(u.ref, stamp, stamp.InTime(&u.charter)); err != nil {
			return err
		}
	}
	for _, ref := range r.borrowStamps(link, closed) {
		if err := keep(ref, late[ref], false); err != nil {
			return err
		}
	}
	return errors.Join(full, r.Store.Sync())
}

func (r *Stamper) setStamp(ref proof.Ref, stamp *proof.Stamp, inTime bool) error {
	if inTime {
		r.Findings.Resolve(findings.Finding{Kind: findings.Unanchored, Ref: ref})
	} else {
		r.ReportUnanchored(ref)
	}
	switch err := r.Store.SetStamp(ref, stamp); {
	case errors.Is(err, store.ErrStamp): // the proof has been replaced, and waits for the next pass
		r.state.closable = nil
	case err != nil && !core.Gone(err):
		return fmt.Errorf("stamp %v: %w", ref, err)
	}
	return nil
}

// date gets a batch into an epoch, checks the evidence, and returns a stamp for each proof.
func (r *Stamper) date(link rpc.Link, batch []undated) ([]proof.Stamp, error) {
	var leaves []proof.Hash
	var blocks []proof.BlockID
	for _, u := range batch {
		if leaves = append(leaves, u.leaf); u.charter.Closes {
			blocks = append(blocks, u.ref.Block)
		}
	}
	tree := proof.NewTree(leaves)
	upper, horizons, err := r.Config.Stamp(link, tree.Root(), blocks)
	if err != nil {
		return nil, err
	}
	if len(upper.Path.Siblings) > proof.MaxPathHashes-stampLevels {
		return nil, errors.New("the path is too long for a proof to carry")
	}
	if err := r.Verifier.CheckAnchor(proof.BatchLeaf(upper.Path.Root(tree.Root())), &upper.Anchor); err != nil {
		return nil, err
	}
	stamps := make([]proof.Stamp, len(batch))
	for i, u := range batch {
		if stamps[i] = (proof.Stamp{Path: tree.Path(i).Join(upper.Path), Anchor: upper.Anchor}); u.charter.Closes {
			stamps[i].Horizon = *horizon.Find(horizons, u.ref.Block)
		}
	}
	return stamps, nil
}

// noteExpired deals with the proofs of a batch that got no stamp, if their charters are of the kind that expires.
// This peer's clock may be wrong, so it is enough for a report, but only an epoch ends the attempts.
func (r *Stamper) noteExpired(batch []undated) (err error) {
	for _, u := range batch {
		switch {
		case u.charter.Closes:
		case u.charter.Expires <= r.Verifier.Now(0):
			r.ReportUnanchored(u.ref)
			err = errors.Join(err, r.Store.MarkUnanchored(u.ref))
		case u.charter.Expires <= proof.At(r.Date()):
			r.ReportUnanchored(u.ref)
		}
	}
	return err
}

func (r *Stamper) ReportUnanchored(ref proof.Ref) {
	r.Report(findings.Finding{Kind: findings.Unanchored, Ref: ref, Detail: "its term had ended before it could be stamped"})
	r.EndIfPruned(ref)
}
