package repair

import (
	"errors"
	"fmt"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/horizon"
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

// A stamper goes through the unstamped proofs in passes, of one batch a round.
// Going on from where it was keeps new writes from always coming first.
type stamper struct {
	after    proof.Ref          // the place in the pass; zero between passes
	closable []record.DatedSeat // to be reported if the pass misses nothing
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
func (r *Repairer) Stamp(link rpc.Link) (time.Duration, error) {
	s, wait := &r.stamper, r.jitter(r.genesis.Timing.Stamp.Std())
	if s.after.IsZero() {
		s.closable = r.closable()
		r.endPruned()
	}
	batch, err := r.unstamped()
	if err == nil && len(batch) > 0 {
		err = r.stampAll(link, batch)
	}
	switch {
	case err != nil:
		s.closable = nil
		return min(wait, r.genesis.Timing.Heartbeat.Std()), err
	case !s.after.IsZero():
		return 0, nil
	case len(s.closable) > 0:
		return wait, r.cfg.ReportDated(link, s.closable)
	}
	return wait, nil
}

// unstamped returns the next batch.
func (r *Repairer) unstamped() (batch []undated, err error) {
	entries, err := r.cfg.Store.Unstamped(r.stamper.after, maxStamps)
	if err != nil {
		return nil, err
	}
	r.stamper.after = proof.Ref{}
	if len(entries) == maxStamps {
		r.stamper.after = entries[maxStamps-1].Ref
	}
	for _, e := range entries {
		p, err := r.cfg.Store.Proof(e.Ref)
		if gone(err) {
			continue
		} else if err != nil {
			return nil, err
		}
		batch = append(batch, undated{e.Ref, p.StampLeaf(), p.Charter.Charter})
	}
	return batch, nil
}

func (r *Repairer) stampAll(link rpc.Link, batch []undated) error {
	stamps, err := r.date(link, batch)
	if err != nil {
		return errors.Join(fmt.Errorf("stamp a batch: %w", err), r.noteExpired(batch))
	}
	var closed []proof.Ref
	late := make(map[proof.Ref]*proof.Stamp)
	for i, u := range batch {
		if stamp := &stamps[i]; u.charter.Closes && !stamp.InTime(&u.charter) {
			closed, late[u.ref] = append(closed, u.ref), stamp
		} else if err := r.setStamp(u.ref, stamp, stamp.InTime(&u.charter)); err != nil {
			return err
		}
	}
	for _, ref := range r.borrowStamps(link, closed) {
		if err := r.setStamp(ref, late[ref], false); err != nil {
			return err
		}
	}
	return r.cfg.Store.Sync()
}

func (r *Repairer) setStamp(ref proof.Ref, stamp *proof.Stamp, inTime bool) error {
	if inTime {
		r.cfg.Findings.Resolve(findings.Finding{Kind: findings.Unanchored, Ref: ref})
	} else {
		r.reportUnanchored(ref)
	}
	switch err := r.cfg.Store.SetStamp(ref, stamp); {
	case errors.Is(err, store.ErrStamp): // the proof has been replaced, and waits for the next pass
		r.stamper.closable = nil
	case err != nil && !gone(err):
		return fmt.Errorf("stamp %v: %w", ref, err)
	}
	return nil
}

// date gets a batch into an epoch, checks the evidence, and returns a stamp for each proof.
func (r *Repairer) date(link rpc.Link, batch []undated) ([]proof.Stamp, error) {
	var leaves []proof.Hash
	var blocks []proof.BlockID
	for _, u := range batch {
		if leaves = append(leaves, u.leaf); u.charter.Closes {
			blocks = append(blocks, u.ref.Block)
		}
	}
	tree := proof.NewTree(leaves)
	upper, horizons, err := r.cfg.Stamp(link, tree.Root(), blocks)
	if err != nil {
		return nil, err
	}
	if len(upper.Path.Siblings) > proof.MaxPathHashes-stampLevels {
		return nil, errors.New("the path is too long for a proof to carry")
	}
	if err := r.cfg.Verifier.CheckAnchor(proof.BatchLeaf(upper.Path.Root(tree.Root())), &upper.Anchor); err != nil {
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
func (r *Repairer) noteExpired(batch []undated) (err error) {
	for _, u := range batch {
		switch {
		case u.charter.Closes:
		case u.charter.Expires <= r.cfg.Verifier.Now(0):
			r.reportUnanchored(u.ref)
			err = errors.Join(err, r.cfg.Store.MarkUnanchored(u.ref))
		case u.charter.Expires <= proof.At(r.cfg.Date()):
			r.reportUnanchored(u.ref)
		}
	}
	return err
}

func (r *Repairer) reportUnanchored(ref proof.Ref) {
	r.report(findings.Finding{Kind: findings.Unanchored, Ref: ref, Detail: "its term had ended before it could be stamped"})
}
