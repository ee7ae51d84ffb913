package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/quorum"
	"lanternpost.org/lanternpost/proof"
)

// GetOptions adjusts a read. The zero value reads the newest revision.
type GetOptions struct {
	Revision    proof.Revision // read this one, even if it is below the floor; only a strict read can call it fresh
	MinRevision proof.Revision // a floor from elsewhere, for this call only
	// Strict makes sure that what is returned is the newest revision. That gain was not measured. It is off because it refuses
	// reads that could be answered and marked as not fresh, such as those of a block with a gap. Set it when an old revision is
	// worse than none. See journal/gaps.md.
	Strict bool // refuse rather than return a revision that is not fresh
	// NoBytes saves the download of the block. That gain was not measured. It is off because the result then has no data. Set it
	// when only the revision or its proof is wanted. No journal entry covers it.
	NoBytes bool // fetch the proof alone
	// PeekBytes, with NoBytes, asks for a block of at most this size along with its proof. The result has its Data if they came
	// in time. That saves a round trip where only small blocks are of interest. It is zero by default, since they may not come.
	// See journal/replacing.md.
	PeekBytes uint32
	// AnyHolder is for a block that never changes. It returns the first proven copy, without
	// hearing whether there is a newer one, so the result is seldom Fresh. Strict overrides it.
	// It saves the wait for a quorum, a gain that was not measured by itself. It is off because it may return an old revision of a
	// block that does change. Set it for content that is checked by its hash, as a folder's chunks are. See journal/archive.md.
	AnyHolder bool

	// Progress, if set, is told about how many more bytes have come while a slow read runs. It must not block.
	Progress func(bytes int)
}

// A Tombstone is ErrDeleted, with the revision that deleted the block.
type Tombstone struct{ Revision proof.Revision }

func (t Tombstone) Error() string { return fmt.Sprintf("%v at revision %v", ErrDeleted, t.Revision) }
func (t Tombstone) Unwrap() error { return ErrDeleted }

// An unkept wraps a Tombstone that is not [Block.Kept].
type unkept struct{ error }

func (u unkept) Unwrap() error { return u.error }

// Get returns the newest revision of a block that any member can prove, having
// raised the floor to it. If the error is a [Caveat], the block is returned too.
func (c *Client) Get(ctx context.Context, name string, o GetOptions) (_ *Block, err error) {
	defer annotate(&err, "get", name)
	id, floor, err := c.resolve(name)
	if err != nil {
		return nil, err
	}
	if !o.Revision.IsZero() && !o.Strict {
		if pruned, err := c.knownPrunes(id); err != nil {
			return nil, err
		} else if err := pruned.absence(o.Revision); err != nil {
			return nil, err
		}
	}
	read := quorum.Read{Block: id, Revision: o.Revision, Floor: floor, Strict: o.Strict, NoBytes: o.NoBytes, PeekBytes: o.PeekBytes, AnyHolder: o.AnyHolder && !o.Strict}
	if o.MinRevision.After(floor) {
		read.Floor = o.MinRevision
	}
	newest := !o.NoBytes && o.Revision.IsZero() && c.floors != Floors(noFloors{})
	if newest {
		read.Have = c.network.memory.recall(id)
	}
	if !o.NoBytes {
		c.network.renewPass()
	}
	call, size := c.network.newCall(ctx), 0
	defer func() { call.end(size, err) }()
	call.block = &id
	if err := call.await(c.network.reads, 1, o.Progress); err != nil {
		return nil, err
	}
	link := call.link
	read.Patient, read.InLine = call.patient(), func(since time.Time) { call.progress(since, 0) }
	read.StewardsDown = c.network.stewardsDown(&id)
	defer c.network.diagnose(ctx, &id)(&err)
	reading, err := c.network.quorum.Read(renewableLink{link, call}, read)
	if err != nil {
		return nil, err
	}
	size = len(reading.Bytes)
	block := newBlock(reading.Verified)
	block.Data, block.Fresh, block.Forked, block.Kept = reading.Bytes, reading.Fresh, reading.Forked, reading.Kept
	block.Gap, block.Settled = reading.Gap, reading.Settled && (o.Revision.IsZero() || reading.Fresh)
	block.Unsure = reading.Unsure
	if newest && (read.Have == nil || block.Proof != &read.Have.Proof) {
		c.network.memory.keep(id, block)
	}
	if reading.Unfinished() {
		c.network.linger(link, reading.Repair)
	}
	if block.Revision.After(floor) {
		if err := c.floors.Raise(id, block.Revision); err != nil {
			return nil, err
		}
	}
	if err := c.noteOrders(id, block); err != nil {
		return nil, err
	}
	switch {
	case block.Deleted && (reading.Settled || !o.Revision.IsZero()):
		var deleted error = Tombstone{block.Revision}
		if !block.Kept {
			deleted = unkept{deleted}
		}
		return nil, reading.Qualify(fmt.Errorf("%w: %w", ErrAbsent, deleted))
	case block.Deleted:
		return nil, reading.Qualify(fmt.Errorf("%w: %w, but that is not confirmed", ErrRefused, Tombstone{block.Revision}))
	}
	return block, c.Heed(block.Caveat(o))
}

// Log returns every revision of a block that any member can prove, newest first. If the error is a [Caveat], the list is returned too.
//
// The first is Fresh only if the cohort has confirmed the whole list, and no gap bears on it. Otherwise
// the list may lack saved revisions, new or old, and does not show that any revision is absent.
// The first is Settled if the cohort has confirmed the list, and looks for no lost terms that could add to it.
// Every revision has ListGap set if a gap bears on the list, and Gap too if lost terms may have held others after it.
func (c *Client) Log(ctx context.Context, name string) ([]*Block, error) {
	return c.LogWith(ctx, name, LogOptions{})
}

// LogOptions adjusts a log.
type LogOptions struct {
	// Long, if set, is called once a history has turned out to be longer than a page, and before more of it
	// is fetched. It may wait for memory, but must return when ctx ends, which it does after a while without progress.
	Long func(ctx context.Context)
}

// A pagingLink is renewed for each page that more will follow.
type pagingLink struct {
	renewableLink
	long func()
}

func (l pagingLink) Renew() {
	l.long()
	l.renewableLink.Renew()
}

// LogWith is [Client.Log] with options.
func (c *Client) LogWith(ctx context.Context, name string, o LogOptions) (_ []*Block, err error) {
	defer annotate(&err, "log", name)
	id, floor, err := c.resolve(name)
	if err != nil {
		return nil, err
	}
	call := c.network.newCall(ctx)
	defer call.end(0, nil)
	defer c.network.diagnose(ctx, &id)(&err)
	long := sync.OnceFunc(func() {
		if o.Long != nil {
			o.Long(call.ctx)
		}
	})
	proofs, gap, err := c.network.quorum.Log(pagingLink{renewableLink{call.link, call}, long}, id, floor)
	if err != nil && !errors.Is(err, quorum.ErrUnconfirmed) {
		return nil, err
	}
	confirmed := err == nil
	pruned, err := c.knownPrunes(id)
	if err != nil {
		return nil, err
	}
	if proofs = slices.DeleteFunc(proofs, func(v proof.Verified) bool { return pruned.absence(v.Revision()) != nil }); len(proofs) == 0 {
		return nil, fmt.Errorf("%w: the members list only revisions that have been pruned", ErrRefused)
	}
	log := newLog(proofs, gap, confirmed)
	if err := errors.Join(c.floors.Raise(id, log[0].Revision), c.noteOrders(id, log...)); err != nil {
		return nil, err
	}
	return log, c.Heed(LogCaveat(log))
}

// newLog gives a list its caveats. A gap may have taken every revision from before it, so what is listed
// cannot show that the list has none. Only an order that has pruned all those revisions does.
func newLog(proofs []proof.Verified, gap proof.Gap, confirmed bool) []*Block {
	listGap := gap.Hides(proof.Revision{}) &&
		!slices.ContainsFunc(proofs, func(v proof.Verified) bool { return !gap.Hides(v.Proof().Proposal.KeepFrom) })
	log := make([]*Block, len(proofs))
	for i, v := range proofs {
		log[i] = newBlock(v)
		log[i].Gap, log[i].ListGap = gap.Hides(v.Revision()), listGap
		if i > 0 && log[i-1].Revision == log[i].Revision {
			log[i-1].Forked, log[i].Forked = true, true
		}
	}
	log[0].Fresh = confirmed && !listGap
	log[0].Settled = confirmed && !(listGap && gap.From != 0) // lost terms are still looked for
	return log
}
