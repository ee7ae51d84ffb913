package repair

import (
	"errors"
	"fmt"
	"time"

	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// stampLevels is the height of a batch's tree: each level adds a hash to every stamp.
const (
	stampLevels = 13
	maxStamps   = 1 << stampLevels
)

// An undated proof is one in a batch.
type undated struct {
	ref     proof.Ref
	expires proof.Time
}

// Stamp has one batch of unstamped proofs dated, by one root for them all.
//
// It is not paced. Its work grows only with the writes that the peer took in,
// and if it fell behind them, proofs would lose their anchor.
func (r *Repairer) Stamp(link rpc.Link) (time.Duration, error) {
	wait := r.jitter(r.genesis.Timing.Stamp.Std())
	batch, leaves, err := r.unstamped()
	if err != nil || len(batch) == 0 {
		return wait, err
	}
	tree := proof.NewTree(leaves)
	upper, anchor, err := r.date(link, tree.Root())
	if err != nil {
		// This peer's clock may be wrong, so it is enough for a report, but only an epoch ends the attempts.
		for _, u := range batch {
			if u.expires <= r.cfg.Verifier.Now(0) {
				err = errors.Join(err, r.markUnanchored(u.ref))
			} else if u.expires <= proof.At(r.cfg.Date()) {
				r.reportUnanchored(u.ref)
			}
		}
		return min(wait, r.genesis.Timing.Heartbeat.Std()), err
	}
	for i, u := range batch {
		// The stewards' clock decides, so a fast one here costs no proof its anchor.
		if anchor.Epoch.Time < u.expires {
			err = r.cfg.Store.SetStamp(u.ref, &proof.Stamp{Path: tree.Path(i).Join(upper), Anchor: anchor})
			r.cfg.Findings.Resolve(findings.Finding{Kind: findings.Unanchored, Ref: u.ref})
		} else {
			err = r.markUnanchored(u.ref)
		}
		if err != nil && !gone(err) && !errors.Is(err, store.ErrStamp) {
			return wait, fmt.Errorf("stamp %v: %w", u.ref, err)
		}
	}
	if len(batch) == maxStamps {
		wait = 0
	}
	return wait, r.cfg.Store.Sync()
}

// unstamped returns the next batch, and its leaves.
func (r *Repairer) unstamped() (batch []undated, leaves []proof.Hash, err error) {
	entries, err := r.cfg.Store.Unstamped(r.stampedTo, maxStamps)
	if err != nil {
		return nil, nil, err
	}
	// Going on from here next time keeps new writes from always coming first.
	r.stampedTo = proof.Ref{}
	if len(entries) == maxStamps {
		r.stampedTo = entries[maxStamps-1].Ref
	}
	for _, e := range entries {
		p, err := r.cfg.Store.Proof(e.Ref)
		if gone(err) {
			continue
		} else if err != nil {
			return nil, nil, err
		}
		batch, leaves = append(batch, undated{e.Ref, p.Charter.Expires}), append(leaves, p.StampLeaf())
	}
	return batch, leaves, nil
}

// date gets root into an epoch, and checks the evidence.
func (r *Repairer) date(link rpc.Link, root proof.Hash) (proof.Path, proof.Anchor, error) {
	upper, anchor, err := r.cfg.Stamp(link, root)
	if err == nil && len(upper.Siblings) > proof.MaxPathHashes-stampLevels {
		err = errors.New("the path is too long for a proof to carry")
	}
	if err == nil {
		err = r.cfg.Verifier.CheckAnchor(proof.BatchLeaf(upper.Root(root)), &anchor)
	}
	if err != nil {
		err = fmt.Errorf("stamp a batch: %w", err)
	}
	return upper, anchor, err
}

func (r *Repairer) markUnanchored(ref proof.Ref) error {
	r.reportUnanchored(ref)
	return r.cfg.Store.MarkUnanchored(ref)
}

func (r *Repairer) reportUnanchored(ref proof.Ref) {
	r.report(findings.Finding{Kind: findings.Unanchored, Ref: ref, Detail: "its charter expired before it could be stamped"})
}
