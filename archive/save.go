package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

// A Commit is a revision that may name chunks, for [Archive.Commit] to save.
type Commit struct {
	Name string
	Data []byte // a manifest, an object, or any other bytes

	// Base is the newest revision that the caller has read, even if it is a tombstone. It is zero if the name has none.
	Base proof.Revision
	// Gap says that the read had one. The condition is then judged by what is left, and a zero Base stands for any tombstone too.
	Gap bool
	// Uploaded says that every chunk has been uploaded since Base was read, so that none need be asked about.
	Uploaded bool
	// Provisional is for a block whose chunks a later Commit will confirm again, as a part's are when its upload is completed.
	// It has no Base, [Archive.EnrolParts] has enrolled it, and its chunks are confirmed after the write. If that fails, the caller should delete it.
	Provisional bool

	// Supply, if set, returns the plain or stored bytes of a chunk, so that one which the network lacks can be uploaded. It is called concurrently.
	// Without it, a chunk is written again only if the network still has its bytes, as it does while an order waits.
	Supply func(context.Context, ChunkID) ([]byte, error)
	// Memo, if set, is shared by the commits of one name, which must come one at a time.
	Memo *Memo

	// Options are passed on to the write, with the condition filled in.
	Options client.PutOptions
	// Write, if set, takes the place of [client.Client.Put], and must heed the options.
	Write func(context.Context, client.PutOptions) (*client.Block, error)

	upload func() error // if set, it sees to every chunk anew, from the files
	// excuses, if set, says which failures to get a chunk leave it out, and do not stop the commit. It is for an owner who rescues what is left.
	excuses func(error) bool
}

// A Memo spares the commits of a history from asking about a chunk twice. What it knows holds for as long as each follows the one before,
// since a sweep writes to the name before it erases any chunk. The zero value is ready for use.
type Memo struct {
	saved proof.Revision
	known *sync.Map
}

// Commit is the one way in which a block that names chunks is saved. It makes sure of every chunk, and then writes on condition that the
// base is still the newest revision. A sweep writes a revision of the name before it erases a chunk, so one of the two fails. See package reclaim.
//
// It makes one attempt at the write. After [client.ErrConflict], read the name again, and call it without Uploaded.
// If a chunk can be neither confirmed nor uploaded, the error is [client.ErrRefused], and also [ErrChunkGone] if the network confirms that it lacks it.
// If that shows only after a write that is not provisional, the error is [client.ErrUnknown].
func (a *Archive) Commit(ctx context.Context, c Commit) (*client.Block, error) {
	root, known := rootOf(c.Data), new(sync.Map)
	if c.Memo != nil {
		if !c.Base.IsZero() && c.Base == c.Memo.saved {
			known = c.Memo.known
		}
		*c.Memo = Memo{}
	}
	if !c.Provisional {
		// A sweep fences only the names that it knows of. What was seen before it could know of this one counts for nothing.
		// Add needs no entry, since it takes a space only from its own name or from the revision that it follows.
		if root != nil && c.upload == nil && root.isForeignTo(c.Name) {
			if err := a.enrol(ctx, root.space, c.Name); err != nil {
				return nil, err
			}
			c.Uploaded = false
		}
		if !c.Uploaded {
			if err := a.secure(ctx, &c, root, known); err != nil {
				return nil, err
			}
		}
		o := &c.Options
		o.IfRevision, o.IfAbsent, o.IfUnwritten, o.AcrossGap = c.Base, c.Base.IsZero(), c.Base.IsZero() && !c.Gap, c.Gap
	}
	c.Options.Enrolled = true
	write := c.Write
	if write == nil {
		write = func(ctx context.Context, o client.PutOptions) (*client.Block, error) {
			return a.put(ctx, a.blocks, c.Name, c.Data, o)
		}
	}
	saved, err := write(ctx, c.Options)
	if err != nil {
		return nil, err
	}
	if c.Provisional || c.Gap || saved.Proof.Charter.Gap.Hides(c.Base) { // no condition has ruled out a fence
		known = new(sync.Map)
		if err := a.secure(ctx, &c, root, known); err != nil && c.Provisional {
			return nil, err
		} else if err != nil {
			return nil, lacking{saved.Revision, err}
		}
	}
	if c.Memo != nil {
		*c.Memo = Memo{saved.Revision, known}
	}
	return saved, nil
}

// Secure makes sure of every chunk that a saved revision names, as Commit does before it writes, and fails in the same ways.
// It is for a caller that finds its own revision after an unknown outcome.
func (a *Archive) Secure(ctx context.Context, data []byte) error {
	return a.secure(ctx, new(Commit), rootOf(data), new(sync.Map))
}

// lacking reports a revision that is saved, and whose chunks could not be confirmed afterwards.
type lacking struct {
	revision proof.Revision
	why      error
}

func (l lacking) Error() string {
	return fmt.Sprintf("%v: revision %v is saved, but may lack chunks, so save it again: %v", client.ErrUnknown, l.revision, l.why)
}

func (lacking) Unwrap() error { return client.ErrUnknown }

// secure confirms or uploads every chunk below a root, but for those that are known.
func (a *Archive) secure(ctx context.Context, c *Commit, root *Manifest, known *sync.Map) error {
	if c.upload != nil {
		return c.upload()
	} else if root == nil {
		return nil
	}
	supply := func(ctx context.Context, id ChunkID) ([]byte, error) {
		if c.Supply == nil {
			return a.namedChunk(ctx, id)
		}
		plain, err := id.plain(c.Supply(ctx, id))
		if err != nil {
			if found, absent := a.namedChunk(ctx, id); absent == nil {
				return found, nil
			}
		}
		return plain, err
	}
	u := a.newUploader(ctx, root.space, AddOptions{Progress: new(Progress)})
	u.uploads.window = cmp.Or(a.contents, u.uploads.window) // many commits may run at once
	w := &marker{entered: known, excuses: c.excuses, fetch: func(b blob) ([]byte, error) { return supply(u.uploads.ctx, b.ChunkID) }}
	w.visit = func(id ChunkID) error {
		if _, done := known.LoadOrStore(id, nil); done {
			return context.Cause(u.uploads.ctx)
		}
		return u.uploads.start(proof.MaxBlockBytes/2, func(ctx context.Context) error {
			// Most chunks of an import are new, and to look under all their names would take longer than to send them.
			if first := id.Names()[0]; c.Supply != nil && a.has(ctx, first, a.newestProof(ctx, a.chunks, first), id.Hash, nil) || c.Supply == nil && a.hasAnywhere(ctx, id, nil) {
				return nil
			}
			plain, err := supply(ctx, id)
			if err != nil {
				return w.unlessExcused(err)
			}
			return u.upload(ctx, blob{size: int64(len(plain)), ChunkID: id}, compress(plain), &share{progress: u.Progress})
		})
	}
	return unwritten(u.uploads.finish(w.all(root)))
}

// unwritten turns the unknown outcome of a write that only prepares a commit into a refusal, since the commit itself has not been sent.
func unwritten(err error) error {
	if errors.Is(err, client.ErrUnknown) {
		return fmt.Errorf("%w: %v", client.ErrRefused, err)
	}
	return err
}
