package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/manifest"
	"lanternpost.org/lanternpost/proof"
)

// A Predecessor is the revision whose place a write has taken. It is zero if the name was unused or deleted.
type Predecessor struct {
	Revision proof.Revision // zero if not even that is known
	IsFolder bool
	Unknown  error // why it could not be found out, if that is so
}

// Guard returns the [client.PutOptions.Guard] for a put under a name. The put then fails with [ErrWouldReplace] if the name holds a folder,
// or with [client.ErrRefused] if that cannot be found out. So does Guard itself, for a part of the list of folders.
func (a *Archive) Guard(ctx context.Context, name string) (client.Guard, error) {
	if IsPartOfList(name) {
		return nil, fmt.Errorf("%w: %q is a part of the list of folders", ErrWouldReplace, name)
	}
	return func(unsaved client.Obstacle) (proof.Revision, error) {
		switch {
		case unsaved.Revision.IsZero():
			return a.checkNoFolder(ctx, name)
		case unsaved.Manifest:
			return proof.Revision{}, fmt.Errorf("%w: a folder is being added as %q, or that was cut short", ErrWouldReplace, name)
		}
		return unsaved.Revision, a.checkNeverAdded(ctx, name, Predecessor{Revision: unsaved.Revision, Unknown: errUnread})
	}, nil
}

// checkNoFolder returns a name's newest revision, or [ErrWouldReplace] if that is a folder.
// If it cannot be read, or a gap may hide it, the list of folders decides. With no confirmed answer the error is [client.ErrRefused].
func (a *Archive) checkNoFolder(ctx context.Context, name string) (newest proof.Revision, _ error) {
	// It goes without floors, since writing a block again is the way on for a client whose floor is above what is left.
	seen, err := a.peek(ctx, name)
	gap := hasGap(seen, err)
	var old Predecessor
	switch {
	case err == nil:
		old, newest = a.identify(ctx, name, seen), seen.Revision
	case gap, errors.Is(err, client.ErrAbsent):
		tombstone, _ := errors.AsType[client.Tombstone](err)
		newest = tombstone.Revision
	case errors.Is(err, client.ErrRefused):
		return newest, errKindUnknown(name, err)
	default:
		return newest, err
	}
	if old.IsFolder {
		return newest, fmt.Errorf("%w: revision %v of %q is a folder, not a block", ErrWouldReplace, old.Revision, name)
	} else if old.Unknown == nil && !gap {
		return newest, nil
	}
	return newest, a.checkNeverAdded(ctx, name, old)
}

// checkNeverAdded goes by the list of folders, for a revision that could not be read or else for a gap.
func (a *Archive) checkNeverAdded(ctx context.Context, name string, old Predecessor) error {
	switch added, doubt := a.Added(ctx, name); {
	case added && old.Unknown != nil:
		return fmt.Errorf("%w: a folder was added as %q, and revision %v could not be read", ErrWouldReplace, name, old.Revision)
	case added:
		return fmt.Errorf("%w: a folder was added as %q, and may be its newest revision; %w", ErrWouldReplace, name, client.ErrGap)
	case doubt != nil && old.Unknown != nil:
		return old.errUnidentified(name, doubt)
	case doubt != nil && !errors.Is(doubt, errListGap): // where every cohort has a gap, plain writes must still be saved
		return errKindUnknown(name, doubt)
	}
	return nil
}

func errKindUnknown(name string, why error) error {
	if !errors.Is(why, client.ErrRefused) {
		why = fmt.Errorf("%w: %w", client.ErrRefused, why)
	}
	return fmt.Errorf("nothing was written, since it is not known whether %q holds a folder: %w", name, why)
}

// errUnidentified refuses a write over a revision that could not be read, when the list of folders cannot say what it is either.
func (p Predecessor) errUnidentified(name string, doubt error) error {
	return fmt.Errorf("%w; revision %v could not be read: try again, or if it is lost, give --replace (over HTTP, ?replace)", errKindUnknown(name, doubt), p.Revision)
}

// peek reads a block's newest proof, and its bytes if it may be a manifest. Its answer is confirmed, or has a gap. A read gives up
// on a cohort that is short of members sooner than a write does, so it tries for as long as a write would.
func (a *Archive) peek(ctx context.Context, name string) (*client.Block, error) {
	started := time.Now()
	ctx, cancel := client.WithTimeout(ctx, a.timeout)
	defer cancel()
	late := func() bool {
		return ctx.Err() != nil || time.Since(started) >= cmp.Or(a.timeout, client.DefaultTimeout)
	}
	for {
		b, err := a.chunks.Get(ctx, name, client.GetOptions{NoBytes: true, PeekBytes: maxManifestBytes})
		if err != nil && late() { // a read that has no time hears nobody, and its error would hide the cause
			return b, err
		}
		unconfirmed := err == nil && !confirmed(b) || errors.Is(err, client.ErrDeleted) && errors.Is(err, client.ErrRefused)
		if unconfirmed && !hasGap(b, err) {
			b, err = a.chunks.Get(ctx, name, client.GetOptions{NoBytes: true, Strict: true})
		}
		hopeless := errors.Is(err, client.ErrGap) || errors.Is(err, wire.ErrBusy)
		if !errors.Is(err, client.ErrRefused) || hopeless || !a.pause(ctx, 1) || late() {
			return b, err
		}
	}
}

// earlierThan tells the revisions that came before a write. After a retry, one write may be in the log twice.
func earlierThan(saved *client.Block) func(*client.Block) bool {
	return func(b *client.Block) bool {
		return saved.Revision.After(b.Revision) && b.Proof.Proposal.ID != saved.Proof.Proposal.ID
	}
}

// Replace runs write, which saves one revision under name, and finds out what that has replaced.
//
// The name is read beside the write, which so waits for nothing and keeps all of its time.
// That read may fail, or come so late that it sees the write itself. Then the block's log is asked.
func (a *Archive) Replace(ctx context.Context, name string, write func() (*client.Block, error)) (*client.Block, Predecessor, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var seen *client.Block
	looked := make(chan error, 1)
	go func() {
		var err error
		seen, err = a.get(ctx, a.blocks, name, client.GetOptions{NoBytes: true})
		looked <- err
	}()
	saved, err := write()
	if err != nil {
		cancel()
		<-looked
		return nil, Predecessor{}, err
	}
	earlier := earlierThan(saved)
	switch err := <-looked; {
	case errors.Is(err, client.ErrAbsent):
		return saved, Predecessor{}, nil
	case err == nil && confirmed(seen) && earlier(seen):
		return saved, a.identify(ctx, name, seen), nil
	}
	return saved, a.newestOf(ctx, name, earlier), nil
}

// newestOf returns the newest revision in a block's log of those that are earlier than some write.
func (a *Archive) newestOf(ctx context.Context, name string, earlier func(*client.Block) bool) Predecessor {
	var history []*client.Block
	err := a.persist(ctx, func() (err error) {
		if history, err = a.log(ctx, a.chunks, name); err == nil && len(history) > 0 && !confirmed(history[0]) {
			return fmt.Errorf("%w: the list of revisions is unconfirmed", client.ErrRefused)
		}
		return err
	})
	i := slices.IndexFunc(history, earlier)
	if err != nil || i < 0 || history[i].Deleted {
		return Predecessor{Unknown: err}
	}
	return a.identify(ctx, name, history[i])
}

// identify finds out whether a revision, which may have come without its bytes, is a folder.
func (a *Archive) identify(ctx context.Context, name string, b *client.Block) Predecessor {
	if !mayBeManifest(b) {
		return Predecessor{Revision: b.Revision}
	}
	if len(b.Data) == 0 {
		whole, err := a.get(ctx, a.chunks, name, client.GetOptions{Revision: b.Revision, AnyHolder: true})
		if err != nil {
			return Predecessor{Revision: b.Revision, Unknown: err}
		}
		b = whole
	}
	_, err := ParseManifest(b.Data)
	return Predecessor{Revision: b.Revision, IsFolder: err == nil || errors.Is(err, ErrNewerFormat)}
}

func mayBeManifest(b *client.Block) bool { return manifest.Fits(b.Size) }
