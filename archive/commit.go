package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

// A base is what an Add has found under its name, and so what its manifest must follow.
type base struct {
	// Manifest is the newest that could be read. If there is none in the present format, it has only the space in which to begin.
	Manifest
	holds   Predecessor     // what the newest revision is
	counts  Counts          // of that, if it is a folder
	parent  proof.Revision  // the newest revision, which may be a tombstone; zero if there is none
	content proof.Hash      // of that revision
	unread  []*client.Block // the name's revisions, if none was read
}

// follow makes a revision the parent, if it is newer. Why says why its bytes were not read, if they were not.
func (b *base) follow(newest *client.Block, why error) {
	if !newest.Revision.After(b.parent) {
		return
	}
	b.parent, b.content, b.holds, b.counts = newest.Revision, contentOf(newest), Predecessor{}, Counts{}
	if !newest.Deleted {
		b.holds.Revision = newest.Revision
	}
	if mayBeManifest(newest) {
		b.holds.Unknown = why
	}
}

// readBase reads what a name holds.
func (a *Archive) readBase(ctx context.Context, name string) (b base, _ error) {
	var read *client.Block
	err := a.persist(ctx, func() (err error) {
		if read, err = a.get(ctx, a.blocks, name, client.GetOptions{}); errors.Is(err, client.ErrGap) {
			return fmt.Errorf("%w; %w", client.ErrAbsent, client.ErrGap) // what is lost can be written again
		}
		return err
	})
	unsure := err != nil && !answered(err)
	if err == nil {
		read = a.confirm(ctx, name, read, client.GetOptions{}) // an older one may have another title
		if err := b.take(name, read); err != nil {
			return b, err
		}
		unsure = !confirmed(read)
	} else if b.unread, _ = a.log(ctx, a.blocks, name); len(b.unread) > 0 { // the newest may be a tombstone, or have lost its bytes
		b.space = newSpace(name)
		if unsure {
			b.follow(b.unread[0], errUnread)
		} else if b.unread[0].Deleted { // anything else has come since the read, and is a rival
			b.follow(b.unread[0], nil)
		}
	} else if errors.Is(err, client.ErrAbsent) {
		b.space = newSpace(name)
	} else {
		return b, err
	}
	// A condition is judged by proofs alone. The newest may have lost its bytes, or be below our floor since a gap.
	if !unsure {
		return b, nil
	}
	newest, err := a.get(ctx, a.chunks, name, client.GetOptions{NoBytes: true})
	if err != nil || !newest.Revision.After(b.parent) {
		return b, nil
	} else if read, err = a.get(ctx, a.chunks, name, client.GetOptions{Revision: newest.Revision, AnyHolder: true}); err == nil {
		err = b.take(name, read)
		return b, err
	}
	b.follow(newest, errUnread)
	return b, nil
}

// take makes a revision that has come with its bytes the parent.
func (b *base) take(name string, read *client.Block) error {
	m, err := ParseManifest(read.Data)
	if errors.Is(err, ErrNewerFormat) {
		return fmt.Errorf("%q: %w; or delete it first", name, err)
	}
	b.follow(read, nil)
	b.Manifest, b.unread, b.holds.IsFolder = Manifest{space: newSpace(name)}, nil, err == nil
	if err == nil {
		b.counts = m.Counts
	}
	if err == nil && m.root != nil {
		b.Manifest = m
	}
	return nil
}

var errUnread = fmt.Errorf("%w: its bytes could not be read", client.ErrRefused)

// checkReplacement refuses a tree that would take the place of something that it is unlikely to be a new version of.
func (a *Archive) checkReplacement(ctx context.Context, name string, b base, tree Counts, lone bool) error {
	old := b.counts
	var what string
	switch {
	case b.holds.Revision.IsZero():
	case b.holds.Unknown != nil && tree.Bytes == 0:
		what = "could not be read, and what is to be added is empty"
	case b.holds.Unknown != nil:
		if added, err := a.Added(ctx, name); !added && err == nil {
			what = "could not be read, and is no folder that was added"
		}
	case !b.holds.IsFolder:
		what = "is a block, not a folder"
	case tree.Bytes == 0 && old.Bytes > 0, tree.Files == 0 && old.Files > 0, tree == Counts{} && old != Counts{FoldersAndLinks: Uncounted} && old != Counts{}:
		what = fmt.Sprintf("has %d files, and what is to be added is empty; see whether its disk is mounted", old.Files)
	case lone && old.Files > 1:
		what = fmt.Sprintf("has %d files, and this one file would take the place of them all", old.Files)
	}
	if what == "" {
		return nil
	}
	return fmt.Errorf("%w: revision %v of %q %s", ErrWouldReplace, b.holds.Revision, name, what)
}

// commit saves a manifest, on condition that its base is still the newest revision. If a rival has saved the same tree,
// it returns that one's revision, and gives m its date. Once an attempt may have taken effect, no later failure says that nothing was written.
//
// A revision that only repeats the base is no rival. But it may be a sweep's fence, after which chunks are erased that
// no manifest names. So before it follows one, it calls again, which must see to every chunk anew.
func (a *Archive) commit(ctx context.Context, name string, m *Manifest, on base, again func() error) (saved *client.Block, _ error) {
	var unknown error
	checked := on.parent
	err := a.persist(ctx, func() (err error) {
		if checked != on.parent {
			if err := again(); err != nil {
				return err
			}
			checked = on.parent
		}
		saved, err = a.put(ctx, a.blocks, name, m.encode(), client.PutOptions{IfRevision: on.parent, IfAbsent: on.parent.IsZero(), IfUnwritten: on.parent.IsZero()})
		if errors.Is(err, client.ErrRefused) && errors.Is(err, client.ErrGap) {
			saved, err = a.commitAcrossGap(ctx, name, m.encode(), on.parent)
		}
		if errors.Is(err, client.ErrUnknown) {
			unknown = err
			return err
		} else if !errors.Is(err, client.ErrConflict) {
			return err
		}
		newest, unread := a.get(ctx, a.blocks, name, client.GetOptions{})
		if errors.Is(unread, client.ErrDeleted) && on.holds.Revision.IsZero() {
			if log, _ := a.log(ctx, a.blocks, name); len(log) > 0 && log[0].Deleted && log[0].Revision.After(on.parent) {
				on.follow(log[0], nil)
				return fmt.Errorf("%w: revision %v came first", client.ErrRefused, on.parent)
			}
		}
		if unread != nil {
			return errNotNewest(name, on.parent, err)
		}
		newest = a.confirm(ctx, name, newest, client.GetOptions{})
		change := &newest.Proof.Proposal
		switch {
		case !newest.Revision.After(on.parent):
			return errNotNewest(name, on.parent, err)
		case confirmed(newest) && newest.Kept && m.adopt(newest.Data):
			saved = newest
			return nil
		case change.Content == on.content || m.adopt(newest.Data): // an order to prune repeats the revision before it; our own write may have been cut short
			on.follow(newest, nil)
			return fmt.Errorf("%w: revision %v came first", client.ErrRefused, newest.Revision)
		case change.Conditional && !change.Parent.After(on.parent): // it had our condition, which can hold only once
			unknown = nil
		}
		return errRival(name, on.parent, err)
	})
	if err != nil {
		return nil, cmp.Or(unknown, err)
	}
	return saved, nil
}

// afterCommit sees to it that no sweep has taken, and no order will take, what the folder now needs.
func (a *Archive) afterCommit(ctx context.Context, name string, m *Manifest, saved *client.Block, on base, again func() error) error {
	if saved.Proof.Charter.Gap.Hides(on.parent) { // a fence may have been lost there
		if err := again(); err != nil {
			return err
		} else if contentOf(saved) != proof.ContentRoot(m.encode()) {
			return errors.New("its files have changed meanwhile")
		}
	}
	if a.caller != nil && on.holds.Revision.IsZero() && !on.parent.IsZero() { // a delete has ended, and its chunks have orders of their own
		_, _ = a.Tend(ctx, name) // or else the next sweep does
	}
	return nil
}

func errRival(name string, parent proof.Revision, conflict error) error {
	if parent.IsZero() {
		return fmt.Errorf("another writer, or an earlier add that was cut short, has taken the name %q meanwhile, and its revision stays: %w", name, conflict)
	}
	return fmt.Errorf("another writer, or an earlier add that was cut short, has changed %q since revision %v, and its revision stays: %w", name, parent, conflict)
}

// errNotNewest is for a conflict in which no later revision has been seen. The parent may then have been lost.
func errNotNewest(name string, parent proof.Revision, conflict error) error {
	if parent.IsZero() {
		return errRival(name, parent, conflict)
	}
	return fmt.Errorf("revision %v is no longer the newest of %q: the name has been written or deleted since, or that revision was lost: %w", parent, name, conflict)
}

// adopt reports whether a manifest differs from m in nothing but its date, which m then takes.
func (m *Manifest) adopt(data []byte) bool {
	other, err := ParseManifest(data)
	dated := *m
	if dated.Date = other.Date; err != nil || !bytes.Equal(dated.encode(), data) {
		return false
	}
	m.Date = other.Date
	return true
}

// commitAcrossGap saves a manifest in a cohort that judges no condition, since it is looking for lost terms.
// It looks for rivals itself, before and after it writes, so of two writers at least one sees the other. The first of them wins.
func (a *Archive) commitAcrossGap(ctx context.Context, name string, data []byte, parent proof.Revision) (*client.Block, error) {
	ours := proof.ContentRoot(data)
	firstRival := func() (*client.Block, error) {
		history, err := a.log(ctx, a.chunks, name)
		if errors.Is(err, client.ErrGap) || errors.Is(err, client.ErrAbsent) {
			err = nil // nothing is left
		}
		for _, b := range slices.Backward(history) {
			if b.Revision.After(parent) {
				if contentOf(b) == ours {
					break
				}
				return b, nil
			}
		}
		return nil, err
	}
	rival, err := firstRival()
	if err != nil {
		return nil, err
	} else if rival != nil {
		return nil, fmt.Errorf("%w: the block has revision %v; %w", client.ErrConflict, rival.Revision, client.ErrGap)
	}
	saved, err := a.put(ctx, a.blocks, name, data, client.PutOptions{})
	if err != nil {
		return nil, err
	}
	if rival, err = firstRival(); rival == nil && err == nil {
		return saved, nil
	}
	// Our write has ended the gap of this block, so conditions are judged again.
	if err == nil {
		rival, err = a.get(ctx, a.chunks, name, client.GetOptions{Revision: rival.Revision})
	}
	if err == nil {
		_, err = a.put(ctx, a.blocks, name, rival.Data, client.PutOptions{IfRevision: saved.Revision})
	}
	if err != nil && !errors.Is(err, client.ErrConflict) { // whoever wrote after us does the same
		return nil, fmt.Errorf("%w: revision %v is saved, but may have covered another writer's: %v", client.ErrUnknown, saved.Revision, err)
	}
	return nil, fmt.Errorf("%w: it came before ours, which is kept only in the log, as revision %v; %w", client.ErrConflict, saved.Revision, client.ErrGap)
}
