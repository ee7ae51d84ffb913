package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

// ImportOptions are the choices of [Archive.Import].
type ImportOptions struct {
	client.MoveOptions
	// Journal and Lost are those of [client.Source].
	Journal []client.Copy
	Lost    []proof.Revision
}

// Import is [client.Client.Import] for one of a stock's Blocks. It saves each revision through [Archive.Commit], with the chunks that it names.
// For a revision that is there already, it reads those chunks back, and uploads any that are lost.
func (a *Archive) Import(ctx context.Context, from *Stock, history []*client.Remnant, o ImportOptions) (client.Imported, error) {
	d := &dependencies{archive: a, from: from, publishes: o.PublishIncomplete, read: new(sync.Map), secured: new(sync.Map)}
	s := client.Source{History: history, Bytes: from.bytes, Journal: o.Journal, Lost: o.Lost, Dependencies: d, Whole: from.Check, Versions: IsObjectBlock(history[0].Proof().Proposal.Name)}
	imported, err := a.caller.Import(ctx, s, o.MoveOptions)
	return imported, errors.Join(err, d.lacks)
}

// dependencies are the [client.Dependencies] of one block.
type dependencies struct {
	archive   *Archive
	from      *Stock
	publishes bool
	lacks     error // what the revisions lack that were saved all the same

	memo          Memo
	read, secured *sync.Map // what Confirm has been through without a failure
}

func (d *dependencies) Commit(ctx context.Context, name string, data []byte, base proof.Revision, gap bool, write func(context.Context, client.PutOptions) (*client.Block, error)) (*client.Block, error) {
	c := Commit{Name: name, Data: data, Base: base, Gap: gap, Supply: d.from.chunk, Memo: &d.memo, Write: write}
	saved, lack := (*client.Block)(nil), checkKnown(data)
	if lack == nil {
		saved, lack = d.archive.Commit(ctx, c)
	}
	if lack = asIncomplete(lack); !d.publishes || !errors.Is(lack, client.ErrIncomplete) {
		return saved, lack
	}
	c.Memo, c.excuses = nil, isIncomplete
	saved, err := d.archive.Commit(ctx, c)
	if err == nil {
		d.lacks = errors.Join(d.lacks, fmt.Errorf("revision %v of %q is saved, but %w", saved.Revision, name, lack))
	}
	return saved, err
}

func (d *dependencies) Confirm(ctx context.Context, name string, b *client.Block, dropped bool) error {
	root := rootOf(b.Data)
	if root == nil {
		return checkKnown(b.Data)
	}
	// A member finds that its copy has rotted only when it is read. To write a dropped revision's chunks again would undo their orders.
	unread := d.readAll(ctx, root)
	if unread == nil && dropped {
		return nil
	} else if err := d.archive.enrolIfForeign(ctx, name, b.Data); err != nil {
		return err
	}
	c := &Commit{Supply: d.from.chunk}
	err := asIncomplete(d.archive.secure(ctx, c, root, d.secured))
	if err != nil {
		d.secured = new(sync.Map)
	}
	if errors.Is(err, client.ErrIncomplete) { // more may be had than when it was saved
		c.excuses = isIncomplete
		return cmp.Or(d.archive.secure(ctx, c, root, new(sync.Map)), err)
	} else if err != nil || unread == nil {
		return err
	}
	return d.readAll(ctx, root)
}

// readAll reads every chunk below a root from the network. It goes on past one that it cannot read.
func (d *dependencies) readAll(ctx context.Context, root *Manifest) error {
	var unread atomic.Pointer[error]
	note := func(err error) bool {
		unread.CompareAndSwap(nil, &err)
		return true
	}
	reads := newTransfers(ctx)
	reads.window = d.archive.contents
	w := &marker{entered: d.read, excuses: note, fetch: func(b blob) ([]byte, error) { return d.archive.namedChunk(reads.ctx, b.ChunkID) }}
	w.visit = func(id ChunkID) error {
		if _, done := d.read.LoadOrStore(id, nil); done {
			return nil
		}
		return reads.start(proof.MaxBlockBytes/2, func(ctx context.Context) error {
			if _, err := d.archive.namedChunk(ctx, id); err != nil {
				note(err)
			}
			return nil
		})
	}
	if err := reads.finish(w.all(root)); err != nil {
		note(err)
	}
	if err := unread.Load(); err != nil {
		d.read = new(sync.Map)
		return *err
	}
	return nil
}
