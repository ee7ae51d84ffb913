package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

// A base is what an Add has found under its name, and so what its manifest must follow.
type base struct {
	// Manifest is the newest that could be read. If there is none in the present format, it has only the space in which to begin.
	Manifest
	holds   Predecessor     // what the newest revision is
	folder  Manifest        // of that, in either format, if it is a folder
	parent  proof.Revision  // the newest revision, which may be a tombstone; zero if there is none
	content proof.Hash      // of that revision
	newest  *client.Block   // that revision, perhaps without its bytes; nil if its proof was not seen
	unread  []*client.Block // the name's revisions, if none was read
	gap     bool            // lost terms may have held a newer revision
}

// follow makes a revision the parent, if it is newer. Why says why its bytes were not read, if they were not.
func (b *base) follow(newest *client.Block, why error) {
	if !newest.Revision.After(b.parent) {
		return
	}
	b.parent, b.content, b.newest, b.holds, b.folder = newest.Revision, contentOf(newest), newest, Predecessor{}, Manifest{}
	if !newest.Deleted {
		b.holds.Revision = newest.Revision
	}
	if mayBeManifest(newest) {
		b.holds.Unknown = why
	}
}

// condition returns the revision that must still be the newest. In a gap any tombstone will do for a free name, since a read may not show which is left.
func (b *base) condition() proof.Revision {
	if b.gap && b.holds.Revision.IsZero() {
		return proof.Revision{}
	}
	return b.parent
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
	b.gap = hasGap(read, err)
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
	if tombstone, deleted := errors.AsType[client.Tombstone](err); deleted { // the log may have failed
		b.parent = cmp.Or(b.parent, tombstone.Revision)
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
		b.folder = m
	}
	if err == nil && m.root != nil {
		b.Manifest = m
	}
	return nil
}

var errUnread = fmt.Errorf("%w: its bytes could not be read", client.ErrRefused)

// hasGap reports whether lost terms bear on the outcome of a read.
func hasGap(read *client.Block, err error) bool {
	return errors.Is(err, client.ErrGap) || err == nil && read.Gap
}

// checkReplacement refuses a tree that would take the place of something that it is unlikely to be a new version of.
// A base that is only unconfirmed needs no care, since the commit fails unless it is the newest revision.
func (a *Archive) checkReplacement(ctx context.Context, name string, b base, tree Counts, lone bool) error {
	old := b.folder.Counts
	var what string
	switch {
	case b.holds.Revision.IsZero():
	case b.holds.Unknown != nil && tree.Bytes == 0:
		what = "could not be read, and what is to be added is empty"
	case b.holds.Unknown != nil && lone:
		what = "could not be read, and this one file would take the place of all that it has"
	case b.holds.Unknown != nil:
		if added, err := a.Added(ctx, name); err != nil {
			return b.holds.errUnidentified(name, err)
		} else if !added {
			what = "could not be read, and is not in the list of folders"
		}
	case !b.holds.IsFolder:
		what = "is a block, not a folder"
	case tree.Bytes == 0 && old.Bytes > 0, tree.Files == 0 && old.Files > 0, tree == Counts{} && old != Counts{FoldersAndLinks: Uncounted} && old != Counts{}:
		what = fmt.Sprintf("has %d files, and what is to be added is empty; see whether its disk is mounted", old.Files)
	case lone && old.Files > 1:
		what = fmt.Sprintf("has %d files, and this one file would take the place of them all", old.Files)
	}
	if what != "" {
		return fmt.Errorf("%w: revision %v of %q %s", ErrWouldReplace, b.holds.Revision, name, what)
	} else if b.gap {
		return a.checkHidden(ctx, name, b.parent, tree.Bytes == 0 || lone)
	}
	return nil
}

// checkHidden is checkReplacement for what a gap may hide above the revision that is left. A slight tree is empty or one file, and
// needs the whole list's word that the name has held no folder. Any other tree is how an owner goes on after a loss, so it is refused only over a known block.
func (a *Archive) checkHidden(ctx context.Context, name string, left proof.Revision, slight bool) error {
	seen, err := a.blocks.Floor(name)
	if err != nil || !slight && !seen.After(left) {
		return err
	}
	added, err := a.Added(ctx, name)
	switch neverAdded := !added && err == nil; {
	case neverAdded && seen.After(left):
		return fmt.Errorf("%w: revision %v of %q is missing, and is not in the list of folders; %w", ErrWouldReplace, seen, name, client.ErrGap)
	case errors.Is(err, errListWrittenOff) && a.isWrittenOff(ctx, name): // no trace of a folder is left, and nobody looks for one
	case !neverAdded && slight:
		return fmt.Errorf("%w: what is to be added is empty or only one file, and %q may hold a folder with more; %w", ErrWouldReplace, name, client.ErrGap)
	}
	return nil
}

// isWrittenOff reports whether the cohort confirms what is left of a name that has a gap, which it does only after the write-off.
func (a *Archive) isWrittenOff(ctx context.Context, name string) bool {
	left, err := a.get(ctx, a.chunks, name, client.GetOptions{NoBytes: true})
	return errors.Is(err, client.ErrAbsent) || err == nil && confirmed(left)
}

// commit saves a manifest, on condition that its base is still the newest revision. If a rival has saved the same tree,
// it returns that one's revision, and gives m its date. Once an attempt may have taken effect, no later failure says that nothing was written.
//
// What a gap in the base hides was saved before the Add began, and so is no rival. A gap that has opened since may hide one, and refuses the write.
//
// A revision that only repeats the base is no rival. But it may be a sweep's fence, after which chunks are erased that
// no manifest names. So before it follows one, it calls again, which must see to every chunk anew.
func (a *Archive) commit(ctx context.Context, name string, m *Manifest, on base, again func() error) (saved *client.Block, _ error) {
	var unknown error
	var unknownOn proof.Revision // the parent of the first attempt that may have taken effect
	checked := on.parent
	upload := func() error {
		sent := m.encode()
		if err := again(); err != nil {
			return unwritten(err)
		} else if !bytes.Equal(sent, m.encode()) {
			return errors.New("the tree has changed since it was read, so add it again")
		}
		checked = on.parent
		return nil
	}
	var unsecured error
	err := a.persist(ctx, func() (err error) {
		saved, err = a.Commit(ctx, Commit{Name: name, Data: m.encode(), Base: on.condition(), Gap: on.gap, Uploaded: checked == on.parent, upload: upload})
		if errors.As(err, new(lacking)) {
			unsecured = err
			return nil
		}
		if errors.Is(err, client.ErrUnknown) {
			if unknown == nil {
				unknownOn = on.parent
			}
			unknown = err
			return err
		} else if !errors.Is(err, client.ErrConflict) {
			return err
		}
		newest, unread := a.get(ctx, a.blocks, name, client.GetOptions{})
		if errors.Is(unread, client.ErrDeleted) && on.holds.Revision.IsZero() {
			if log, _ := a.log(ctx, a.blocks, name); onlySweptSince(log, on.parent) {
				on.follow(log[0], nil)
				return fmt.Errorf("%w: revision %v came first", client.ErrRefused, on.parent)
			}
		}
		if unread != nil {
			return errNotNewest(name, on.parent, err)
		}
		newest = a.confirm(ctx, name, newest, client.GetOptions{})
		change := &newest.Proof.Proposal
		if !newest.Revision.After(on.parent) {
			return errNotNewest(name, on.parent, err)
		}
		if confirmed(newest) && a.keeps(ctx, name, newest.Revision) && m.adopt(newest.Data) {
			if stands, err := a.stands(ctx, name, newest.Revision); err != nil || stands {
				saved = newest
				return err
			}
		}
		switch {
		case change.Content == on.content && !on.holds.Revision.IsZero() || m.adopt(newest.Data): // an order to prune repeats the revision before it; our own write may have been cut short
			on.follow(newest, nil)
			return fmt.Errorf("%w: revision %v came first", client.ErrRefused, newest.Revision)
		case change.Conditional && !change.Parent.After(unknownOn): // it had our condition, which can hold only once
			unknown = nil
		}
		return errRival(name, on.parent, err)
	})
	if err != nil {
		return nil, cmp.Or(unknown, err)
	} else if unsecured != nil {
		return nil, unsecured
	}
	return saved, nil
}

// stands reports whether a revision that has been read is saved, and no write that has begun can replace it.
// A read shows neither an unfinished write nor a freeze.
func (a *Archive) stands(ctx context.Context, name string, revision proof.Revision) (bool, error) {
	if a.caller == nil {
		return true, nil
	}
	ctx, cancel := client.WithTimeout(ctx, a.timeout)
	defer cancel()
	err := a.caller.Confirm(ctx, name, revision)
	if errors.Is(err, client.ErrConflict) {
		return false, nil
	}
	return err == nil, err
}

// onlySweptSince reports whether a log has revisions after a free name's parent, and each is an order that only repeats a tombstone,
// as a sweep's are. A rival that was put and deleted leaves a revision of another kind, or a break in the chain once that is erased.
func onlySweptSince(log []*client.Block, parent proof.Revision) bool {
	if len(log) == 0 || !log[0].Revision.After(parent) {
		return false
	}
	next := log[0].Revision
	for _, b := range log {
		if change := &b.Proof.Proposal; b.Revision == next && next.After(parent) {
			if !b.Deleted || !change.IsOrder() || !change.Conditional {
				return false
			}
			next = change.Parent
		}
	}
	return next == parent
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

// keeps reports whether enough members hold a revision for every reader to find it. A write that was cut short can be in a log too.
func (a *Archive) keeps(ctx context.Context, name string, revision proof.Revision) bool {
	if newest := a.kept(ctx, a.chunks, name); newest != nil && newest.Revision == revision {
		return true
	}
	b, err := a.get(ctx, a.chunks, name, client.GetOptions{Revision: revision, NoBytes: true})
	return !revision.IsZero() && err == nil && b.Kept
}
