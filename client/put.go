package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/quorum"
	"lanternpost.org/lanternpost/internal/protocol/upload"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// PutOptions makes a write conditional. After a retry, any write may appear twice in the block's log,
// but a conditional one only with nothing between. A condition is refused, and not judged,
// if the cohort has nothing as new as the client's floor and no gap accounts for that.
type PutOptions struct {
	// IfRevision and IfAbsent keep a write from replacing a revision that the writer has not seen. The gain was not measured. They
	// are off because only the caller knows what it expects, and a conditional write can be refused where a plain one is not:
	// during a gap, or after a revocation has cut a write short. Set one when writers may race and no update may be lost. See
	// journal/gaps.md and journal/revocation.md.
	IfRevision  proof.Revision // only if this is the newest revision
	IfAbsent    bool           // only if the block has no revision, or is deleted
	IfUnwritten bool           // as IfAbsent, but not if it is deleted; IfRevision overrides it

	// AcrossGap has the condition judged by what a gap has left, as after a write-off, and not refused. Of the writes that
	// race in the gap at most one then succeeds, but it may cover a revision that the gap hides. It is off for that reason.
	// Set it only where a plain write would otherwise be made. See journal/replacing.md.
	AcrossGap bool

	// Patience is how long the write may wait for a stalled cohort once its proposal has left, if that is over [DefaultTimeout].
	// A write that gives up then counts against the quota, and so does its repeat. It is zero so that a call fails soon.
	// Set it when the quota has no room for both. See journal/bugs/archive-308.md.
	Patience time.Duration

	ifNoGap bool // with either condition, not if lost terms may have held something newer

	// Progress, if set, is told about how many more bytes of the data have reached
	// the cohort while a slow write runs. It must not block.
	Progress func(bytes int)
}

// Put saves data as the newest revision of a block, and returns its proof.
func (c *Client) Put(ctx context.Context, name string, data []byte, o PutOptions) (_ *Block, err error) {
	defer annotate(&err, "put", name)
	if len(data) > proof.MaxBlockBytes {
		return nil, ErrTooLarge
	}
	return c.write(ctx, name, proof.Change{}, data, o)
}

// Delete saves a tombstone as the newest revision. Older ones stay until they are pruned.
func (c *Client) Delete(ctx context.Context, name string, o PutOptions) (_ *Block, err error) {
	defer annotate(&err, "delete", name)
	return c.write(ctx, name, proof.Change{Deleted: true}, nil, o)
}

// Prune orders every holder to drop, for good, the revisions older than keepFrom.
// The order is a new revision with the content of the newest. Only the owner may give it.
func (c *Client) Prune(ctx context.Context, name string, keepFrom proof.Revision) (_ *Block, err error) {
	defer annotate(&err, "prune", name)
	id, floor, err := c.resolve(name)
	if err != nil {
		return nil, err
	}
	if !c.isOwner() {
		return nil, fmt.Errorf("%w: only the collection's owner may prune", ErrForbidden)
	}
	link, cancel := c.network.link(ctx)
	defer cancel()
	explain := c.network.diagnose(ctx, &id)
	newest, err := c.network.quorum.Read(link, quorum.Read{Block: id, Floor: floor, Strict: true})
	explain(&err)
	if err != nil {
		return nil, err
	}
	if keepFrom.IsZero() || keepFrom.After(newest.Revision()) {
		return nil, fmt.Errorf("%w: keep from %v, but the newest revision is %v", ErrBadInput, keepFrom, newest.Revision())
	}
	order := proof.Change{Deleted: newest.Proof().Proposal.Deleted, KeepFrom: keepFrom}
	saved, err := c.write(ctx, name, order, newest.Bytes, PutOptions{IfRevision: newest.Revision()})
	if errors.Is(err, ErrConflict) {
		saved, err = c.rivalOrder(ctx, name, keepFrom, err)
	}
	if err != nil {
		return nil, err
	}
	if err := c.noteOrders(id, saved); err != nil {
		return nil, fmt.Errorf("%w: the order is saved as revision %v, but this client could not note that: %w", ErrUnknown, saved.Revision, err)
	}
	return saved, nil
}

func (c *Client) isOwner() bool { return !c.writer.IsZero() && c.writer.Key() == c.collection }

// rivalOrder looks at what a prune has conflicted with. That is often an earlier order which was cut short, and which
// the prune itself has just finished. It returns that order if it has done the same, and otherwise the conflict.
func (c *Client) rivalOrder(ctx context.Context, name string, keepFrom proof.Revision, conflict error) (*Block, error) {
	log, err := c.AllowCaveats().Log(ctx, name)
	if err != nil {
		return nil, fmt.Errorf("%w; if the rival is an earlier order to prune, it has dropped revisions, which the log will show", conflict)
	}
	var order *Block
	var kept proof.Revision
	for _, b := range log {
		if from := b.Proof.Proposal.KeepFrom; from.After(kept) {
			order, kept = b, from
		}
	}
	switch {
	case order == nil:
		return nil, conflict
	case kept != keepFrom:
		return nil, fmt.Errorf("%w; the order in revision %v has dropped the revisions before %v", conflict, order.Revision, kept)
	}
	return order, nil
}

func (c *Client) write(ctx context.Context, name string, change proof.Change, data []byte, o PutOptions) (_ *Block, err error) {
	id, floor, err := c.resolve(name)
	if err != nil {
		return nil, err
	}
	w := quorum.Write{Collection: c.collection, Name: name, Writer: c.writer, Floor: floor, IfUnwritten: o.IfUnwritten, AcrossGap: o.AcrossGap, IfNoGap: o.ifNoGap}
	switch {
	case o.IfAbsent && !o.IfRevision.IsZero():
		return nil, fmt.Errorf("%w: a block cannot be both absent and at a revision", ErrBadInput)
	case c.isOwner():
	case !c.writer.IsZero() && c.grant != nil && c.grant.Writer == c.writer.Key():
		w.Grant = c.grant
	default:
		return nil, fmt.Errorf("%w: this key neither owns collection %s nor has its owner's grant", ErrForbidden, c.collection.Short())
	}
	call, copies := c.network.newCall(ctx), c.network.config.Genesis.CohortSize
	defer func() { call.end(len(data), err) }()
	call.afterProposal = o.Patience
	cost := copies * writeOverheadBytes
	if upload.InPieces(uint32(len(data))) {
		copies = 1
	}
	var sent func(int)
	if o.Progress != nil {
		sent = func(bytes int) { o.Progress(bytes / copies) }
	}
	call.block = &id
	if err := call.await(c.network.writes, cost+copies*len(data), sent); err != nil {
		return nil, err
	}

	// The slowest members are still being sent the bytes after we return.
	w.Bytes = append([]byte(nil), data...)
	if change.ID == (proof.WriteID{}) {
		rand.Read(change.ID[:])
	}
	change.Size, change.Content, change.Parent = uint32(len(data)), proof.ContentRoot(w.Bytes), floor
	change.Conditional = o.IfAbsent || o.IfUnwritten || !o.IfRevision.IsZero()
	if change.Conditional {
		change.Parent = o.IfRevision
	}
	w.Change, w.Patient = change, call.patient()
	w.Progress.Sent = func() { call.limit.Sent(time.Now(), call.turn) }
	w.Progress.Moved = func(since time.Time) { call.progress(since, 0) }

	link, finish := call.link, func() {}
	w.Linger = func(work func()) { finish = work }
	defer c.network.diagnose(ctx, &id)(&err)
	began := time.Now()
	saved, err := c.network.quorum.Write(link, w)
	if c.network.noteWrite(ctx, time.Since(began), err); err != nil {
		return nil, err
	}
	if call.lacksAnswers() {
		c.network.linger(link, func() {
			finish()
			if drain(link); call.lacksAnswers() {
				c.network.quorum.SeekMissing(link, id)
			}
		})
	}
	if err := c.floors.Raise(id, saved.Revision()); err != nil {
		return nil, fmt.Errorf("%w: revision %v is saved, but its floor is not: %w", ErrUnknown, saved.Revision(), err)
	}
	block := newBlock(saved)
	block.Fresh, block.Settled, block.Kept = true, true, true
	block.Gap = change.Conditional && block.Proof.Charter.Gap.Hides(block.Proof.Proposal.Parent)
	return block, nil
}

const maxDrain = time.Second

// drain keeps Close from hanging up on members who are still taking in a write.
func drain(link rpc.Link) {
	until := link.Now().Add(maxDrain)
	for link.Waiting() > 0 {
		if _, ok := link.Next(until); !ok {
			return
		}
	}
}
