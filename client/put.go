package client

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync/atomic"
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
	IfUnwritten bool           // only if it has no revision, not even a tombstone

	// PruneThrough makes the write an order to prune too, for a revision that this client has seen and all before it, if its key may prune.
	// That saves the read and the write of [Client.Prune]. It is zero by default, so that history is kept. See journal/s3.md.
	PruneThrough proof.Revision

	// Progress, if set, is told about how many more bytes of the data have reached
	// the cohort while a slow write runs. It must not block.
	Progress func(bytes int)

	// Bulk says that the write is one of very many, whose total time matters more than that of each. The writer is then
	// slower to conclude that its line has room for a copy to every member. It is off because a burst of single writes
	// would be relayed needlessly. Set it when storing a large file, as package archive does. See journal/whole-copies.md.
	Bulk bool

	// Approve, if set, is called at most once: when the cohort has been found and the data are on their way, but before
	// the write can take effect. It may block. If it returns an error, the write fails with that and ErrRefused.
	// So a caller can make a check of its own beside the first round trips of a write.
	Approve func() error
}

// Put saves data as the newest revision of a block, and returns its proof.
func (c *Client) Put(ctx context.Context, name string, data []byte, o PutOptions) (_ *Block, err error) {
	defer annotate(&err, "put", name)
	if len(data) > proof.MaxBlockBytes {
		return nil, ErrTooLarge
	}
	return c.write(ctx, name, proof.Change{}, data, o)
}

// Delete saves a tombstone as the newest revision. Older ones stay until they are pruned,
// or until [Client.Reclaim] finds that the block has been deleted for the collection's retention.
func (c *Client) Delete(ctx context.Context, name string, o PutOptions) (_ *Block, err error) {
	defer annotate(&err, "delete", name)
	return c.write(ctx, name, proof.Change{Deleted: true}, nil, o)
}

func (c *Client) write(ctx context.Context, name string, change proof.Change, data []byte, o PutOptions) (_ *Block, err error) {
	id, floor, err := c.resolve(name)
	if err != nil {
		return nil, err
	}
	w := quorum.Write{Collection: c.collection, Name: name, Writer: c.writer, Floor: floor, IfUnwritten: o.IfUnwritten}
	o.IfAbsent = o.IfAbsent || o.IfUnwritten
	var allowed bool
	switch w.Grant, allowed = c.authority(); {
	case o.IfAbsent && !o.IfRevision.IsZero():
		return nil, fmt.Errorf("%w: a block cannot be both absent and at a revision", ErrBadInput)
	case !allowed:
		return nil, fmt.Errorf("%w: this key neither owns collection %s nor has its owner's grant", ErrForbidden, c.collection.Short())
	}
	call, copies := c.network.newCall(ctx), c.network.config.Genesis.CohortSize
	defer func() { call.end(len(data), err) }()
	cost := copies * writeOverheadBytes
	if upload.InPieces(uint32(len(data))) {
		copies = 1
	}
	var sent func(int)
	if o.Progress != nil {
		var sharing atomic.Int64 // the copies among which the bytes that move are shared
		sharing.Store(int64(copies))
		w.Progress.Direct = func() { sharing.Store(int64(c.network.config.Genesis.CohortSize)) }
		sent = func(bytes int) { o.Progress(bytes / int(sharing.Load())) }
	}
	if err := call.await(c.network.writes, cost+copies*len(data), sent); err != nil {
		return nil, err
	}

	// The slowest members are still being sent the bytes after we return.
	w.Bytes = append([]byte(nil), data...)
	if change.ID == (proof.WriteID{}) {
		rand.Read(change.ID[:])
	}
	change.Size, change.Content, change.Parent = uint32(len(data)), proof.ContentRoot(w.Bytes), floor
	if !o.PruneThrough.IsZero() && !o.PruneThrough.After(floor) && c.mayPrune() {
		change.HideBelow = o.PruneThrough.Next()
	}
	change.Conditional = o.IfAbsent || !o.IfRevision.IsZero()
	if change.Conditional {
		change.Parent = o.IfRevision
	}
	w.Change, w.Patient, w.Bulk = change, call.patient(), o.Bulk
	var disapproval error
	if o.Approve != nil {
		w.Approve = func() bool {
			defer call.renew()
			disapproval = o.Approve()
			return disapproval == nil
		}
	}
	w.Progress.Sent = func() { call.limit.Sent(time.Now(), call.turn) }
	w.Progress.Moved = func(since time.Time) { call.progress(since, 0) }

	link, finish := call.link, func() {}
	w.Linger = func(work func()) { finish = work }
	explain := c.network.diagnose(ctx, &id)
	saved, err := c.network.quorum.Write(link, w)
	if disapproval != nil {
		explain(new(error)) // the network is not at fault
		return nil, fmt.Errorf("%w: %w", ErrRefused, disapproval)
	}
	defer explain(&err)
	if c.network.noteWrite(ctx, err); err != nil {
		return nil, err
	}
	lingers := call.lacksAnswers() && c.network.linger(link, func() {
		finish()
		if drain(link); call.lacksAnswers() {
			c.network.quorum.SeekMissing(link, id)
		}
	})
	if !lingers {
		call.cancel(nil)
		finish()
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
