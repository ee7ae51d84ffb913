package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/protocol/client/quorum/tally"
	"lanternpost.org/lanternpost/internal/protocol/client/upload"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/manifest"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// PutOptions makes a write conditional. A write that a rival has finished may appear twice in a row
// in the block's log. A condition is refused, and not judged,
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

	// PruneThrough makes the write an order to prune too, for a revision that this client has seen and all before it, if its key may prune.
	// That saves the read and the write of [Client.Prune]. It is zero by default, so that history is kept. See journal/s3.md.
	PruneThrough proof.Revision

	// MakesRoom says that a small write is a step in freeing room elsewhere. If its key may prune, members then take it even at a spent quota,
	// within a small allowance that deletes need too. That is why it is off. See journal/bugs/archive-2000.md.
	MakesRoom bool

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

	// Guard, if set, keeps the write from taking the place of a folder, even of one that is added meanwhile. Package archive makes one.
	// It is nil by default because a collection need have no folders. It costs a signature, and a round trip where no permit is needed.
	Guard Guard

	// Enrolled says that a sweep will find this block by name if it needs any chunks, as package archive sees to for its own writes.
	// It is off so that a copy of a manifest or an object is safe: Put then first enters the name in a roster. See journal/freeing-space.md.
	Enrolled bool
}

// A Guard is asked only if the members cannot rule out that a block holds a folder. It may block, and be asked again. It returns a revision
// up to which the block holds none. If it returns an error, the write fails with that and ErrRefused, or else ErrUnknown if it has sent a proposal.
type Guard func(Obstacle) (checked proof.Revision, err error)

// An Obstacle is a revision that several members have, above what the [Guard] has last returned. It is zero if the guard is to go by the newest.
type Obstacle struct {
	Revision proof.Revision
	Manifest bool // some say that it begins as a folder's; otherwise they cannot read it
}

// Put saves data as the newest revision of a block, and returns its proof. Data that hold one of a home's secrets are ErrBadInput.
// If the error is a [Caveat], the write is saved and its block is returned too, but it may miss its stamp, and is best made again.
func (c *Client) Put(ctx context.Context, name string, data []byte, o PutOptions) (_ *Block, err error) {
	defer annotate(&err, "put", name)
	if len(data) > proof.MaxBlockBytes {
		return nil, ErrTooLarge
	}
	// Files and objects are searched as they are read in. Those that an earlier release let through must still be mended, and saved again by their deletes.
	if !strings.HasPrefix(name, record.ChunkPrefix) && !manifest.IsObject(data) {
		if what := home.SecretIn(data); what != "" {
			return nil, fmt.Errorf("%w: the data hold %s, and whoever can reach the network can read a block", ErrBadInput, what)
		}
	}
	if !o.Enrolled && manifest.MayNameChunks(data) {
		if err := c.enrol(ctx, name); err != nil {
			return nil, err
		}
	}
	return c.heeded(c.write(ctx, name, proof.Change{}, data, o))
}

// enrol has every sweep read a block, whatever a listing shows.
func (c *Client) enrol(ctx context.Context, name string) error {
	if _, _, err := c.resolve(name); err != nil {
		return err
	}
	_, err := c.WithoutFloors().write(ctx, manifest.CommonRoster, proof.Change{}, []byte(name), PutOptions{})
	if errors.Is(err, ErrUnknown) { // the block itself has not been sent
		err = fmt.Errorf("%w: %v", ErrRefused, err)
	}
	if err != nil {
		return fmt.Errorf("record that it may need the chunks of another name: %w", err)
	}
	return nil
}

// Delete saves a tombstone as the newest revision. Older ones stay until they are pruned,
// or until [Client.Reclaim] finds that the block has been deleted for the collection's retention.
func (c *Client) Delete(ctx context.Context, name string, o PutOptions) (_ *Block, err error) {
	defer annotate(&err, "delete", name)
	return c.heeded(c.write(ctx, name, proof.Change{Deleted: true}, nil, o))
}

func (c *Client) write(ctx context.Context, name string, change proof.Change, data []byte, o PutOptions) (_ *Block, err error) {
	id, floor, err := c.resolve(name)
	if err != nil {
		return nil, err
	}
	w := quorum.Write{Collection: c.collection, Name: name, Writer: c.writer, Floor: floor, IfUnwritten: o.IfUnwritten, AcrossGap: o.AcrossGap, IfNoGap: o.ifNoGap}
	var allowed bool
	switch w.Grant, allowed = c.authority(); {
	case o.IfAbsent && !o.IfRevision.IsZero():
		return nil, fmt.Errorf("%w: a block cannot be both absent and at a revision", ErrBadInput)
	case !allowed:
		return nil, c.errNoWriter()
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
		var sharing atomic.Int64 // the copies among which the bytes that move are shared
		sharing.Store(int64(copies))
		w.Progress.Direct = func() { sharing.Store(int64(c.network.config.Genesis.CohortSize)) }
		sent = func(bytes int) { o.Progress(bytes / int(sharing.Load())) }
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
	if !o.PruneThrough.IsZero() && !o.PruneThrough.After(floor) && c.mayPrune() {
		change.HideBelow = o.PruneThrough.Next()
	} else if o.MakesRoom && c.mayPrune() {
		change.HideBelow = hidesNothing
	}
	change.Conditional = o.IfAbsent || o.IfUnwritten || !o.IfRevision.IsZero()
	if change.Conditional {
		change.Parent = o.IfRevision
	}
	w.Change, w.Patient, w.Bulk = change, call.patient(), o.Bulk
	w.AtLevel8 = func() bool { return c.network.seemsAtLevel8(ctx) }
	w.Unfinished = func(signed proof.Revision) { _ = c.floors.Raise(unfinishedFloor(id), signed) } // the write fails either way
	var disapproval error
	if o.Approve != nil {
		w.Approve = func() bool {
			defer call.renew()
			disapproval = o.Approve()
			return disapproval == nil
		}
	}
	if o.Guard != nil {
		w.Guard = func(unsaved wire.Obstacle) (checked proof.Revision, _ error) {
			defer call.renew()
			checked, disapproval = o.Guard(Obstacle(unsaved))
			return checked, disapproval
		}
	}
	w.Progress.Sent = func() { call.limit.Sent(time.Now(), call.turn) }
	w.Progress.Moved = func(since time.Time) { call.progress(since, 0) }

	link, finish := call.link, func() {}
	w.Linger = func(work func()) { finish = work }
	explain, began := c.network.diagnose(ctx, &id), time.Now()
	saved, err := c.network.quorum.Write(link, w)
	if disapproval != nil {
		explain(new(error)) // the network is not at fault
		if errors.Is(err, ErrUnknown) {
			return nil, fmt.Errorf("%w: the write may have taken effect before another, and was not tried again: %v", ErrUnknown, disapproval)
		}
		return nil, fmt.Errorf("%w: %w", ErrRefused, disapproval)
	}
	defer explain(&err)
	if c.network.noteWrite(ctx, time.Since(began), err); err != nil {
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
	block := newBlock(saved, tally.Write)
	if err := c.noteOrders(id, &Block{Proof: block.Proof, Anchored: true}); err != nil { // its own order is no forgery, however late
		return nil, fmt.Errorf("%w: the order is saved as revision %v, but this client could not note that: %w", ErrUnknown, block.Revision, err)
	}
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
