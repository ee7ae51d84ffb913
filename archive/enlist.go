package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

// catalogueAttempts bounds how often a writer gives way to others who are changing the same volume.
const catalogueAttempts = 32

// An enlisting is how entering a name in the catalogue went.
type enlisting struct {
	gap bool // other names may have been lost
	err error
}

// enlist puts name in a volume, without losing what others add meanwhile.
// It relies on no revision whose own write may have been cut short, but writes that volume again.
func (a *Archive) enlist(ctx context.Context, name string) (e enlisting) {
	for attempt := 1; ; attempt++ {
		volumes := a.volumes(ctx, false)
		e = enlisting{gap: slices.ContainsFunc(volumes, func(v part) bool { return v.gap })}
		for i := range volumes {
			if v := &volumes[i]; v.has(name) && !v.frail {
				if v.frail = !a.keeps(ctx, v.name, v.revision); !v.frail { // a read of the bytes counts copies that await their sync
					return e
				}
			}
		}
		open := slices.IndexFunc(volumes, func(v part) bool { return !v.closed || v.frail })
		if open < 0 {
			e.err = errors.New("the list of folders is full")
			return e
		}
		v := volumes[open]
		if e.err = v.refusal; e.err == nil && v.gap && v.unconfirmed { // the gap may yet heal, and a mark in a volume would stay
			e.err = fmt.Errorf("%w: %w", client.ErrRefused, client.ErrGap)
		} else if e.err == nil {
			v.names = sortedSet(append(v.names, name))
			var saved *client.Block
			if saved, e.err = a.rewrite(ctx, v); e.err == nil && saved.Gap && !v.gap {
				return enlisting{gap: true, err: a.markGap(ctx, gapLine)}
			}
		}
		// Reading again is of little use if the newest revision is one that the read could not get.
		if !errors.Is(e.err, client.ErrConflict) || attempt == catalogueAttempts || v.unconfirmed && attempt >= attempts {
			return e
		}
		time.Sleep(rand.N(time.Duration(attempt) * 10 * time.Millisecond))
	}
}

// rewrite saves a volume, on condition that it is still at the revision that was read.
func (a *Archive) rewrite(ctx context.Context, v part) (*client.Block, error) {
	lines := slices.Clone(v.names)
	if v.gap {
		lines = append(lines, gapLine)
	}
	if v.closed {
		lines = append(lines, moreLine)
	}
	return a.put(ctx, a.blocks, v.name, []byte(strings.Join(lines, "\n")), client.PutOptions{IfRevision: v.revision, IfAbsent: v.revision.IsZero()})
}

// markGap records a gap that a write has ended, though the read before it showed none.
// It does so in a supplement, where no other writer can get in its way.
func (a *Archive) markGap(ctx context.Context, mark string) (err error) {
	for i := range supplements {
		if _, err = a.put(ctx, a.blocks, supplementName(i), []byte(mark), client.PutOptions{}); err == nil {
			break
		}
	}
	return err
}

// MarkListGap makes the list of folders say that names may have been lost, until it is mended.
// It is for a collection that has been moved out of a network with a gap.
func (a *Archive) MarkListGap(ctx context.Context) error {
	// Without its second line, a later run of the move would take the mark for a return to one that it has moved.
	const mark = gapLine + "\n" + reservedPrefix + "moved"
	for i := range supplements {
		if newest := a.kept(ctx, a.blocks, supplementName(i)); newest != nil && contentOf(newest) == proof.ContentRoot([]byte(mark)) {
			return nil
		}
	}
	return a.markGap(ctx, mark)
}

// enlistElsewhere puts name in a supplement. It prefers one without a gap, since it must leave a mark in any other, which lasts unless that gap heals.
func (a *Archive) enlistElsewhere(ctx context.Context, name string) (err error) {
	var withGap []string
	for i := range supplements {
		switch s := a.supplement(ctx, i); {
		case s.has(name) && a.keeps(ctx, s.name, s.entered[name]):
			return nil
		case s.gap:
			withGap = append(withGap, s.name)
		case s.refusal != nil:
			err = s.refusal
		default:
			if _, err = a.put(ctx, a.blocks, s.name, []byte(name), client.PutOptions{}); err == nil {
				return nil
			}
		}
	}
	for _, block := range withGap {
		if _, err = a.put(ctx, a.blocks, block, []byte(name+"\n"+gapLine), client.PutOptions{}); err == nil {
			return nil
		}
	}
	return err
}

// keeps reports whether enough members hold a revision for every reader to find it. A write that was cut short can be in a log too.
func (a *Archive) keeps(ctx context.Context, name string, revision proof.Revision) bool {
	if newest := a.kept(ctx, a.chunks, name); newest != nil && newest.Revision == revision {
		return true
	}
	b, err := a.get(ctx, a.chunks, name, client.GetOptions{Revision: revision, NoBytes: true})
	return !revision.IsZero() && err == nil && b.Kept
}

// ErrListReplaced reports that MendList found a part of the list unreadable, and has put what was left in its place.
var ErrListReplaced = errors.New("a part of it could not be read, and is replaced by what was left; add the folders that are missing, and mend it again")

// MendList declares the list of folders whole as it stands, which ends its gap.
// It is for an owner who has added every folder again after a loss.
func (a *Archive) MendList(ctx context.Context) error {
	err := a.replaceUnreadable(ctx)
	if err == nil {
		err = a.endGaps(ctx)
	}
	if err != nil {
		return fmt.Errorf("mend the list of folders: %w", err)
	}
	return nil
}

func (a *Archive) endGaps(ctx context.Context) error {
	c, err := a.catalogue(ctx)
	followed := false // by a volume that has something
	for _, v := range slices.Backward(c.volumes) {
		if err == nil && v.gap {
			v.gap, v.closed = false, v.closed || followed
			if err = v.refusal; err == nil {
				err = a.rewriteWhole(ctx, v)
			}
		}
		followed = followed || len(v.names) > 0
	}
	for _, s := range c.supplements {
		if err == nil && (s.gap || s.unconfirmed || s.unread) {
			err = a.declareWhole(ctx, s)
		}
	}
	return err
}

// rewriteWhole writes a volume twice if the first write ends a gap, since readers see that in its proof.
func (a *Archive) rewriteWhole(ctx context.Context, v part) error {
	saved, err := a.rewrite(ctx, v)
	if err == nil && saved.Gap {
		v.revision = saved.Revision
		_, err = a.rewrite(ctx, v)
	}
	return err
}

// declareWhole first enters a supplement's names in the volumes, since afterwards no reader will miss a revision that it cannot get.
// If it could not get one itself, it gives ErrListReplaced the first time, since the owner may have seen that name in the list.
func (a *Archive) declareWhole(ctx context.Context, s part) error {
	if s.unconfirmed {
		return cmp.Or(s.refusal, fmt.Errorf("%w: too few members confirm what %s has", client.ErrRefused, s.name))
	}
	for _, name := range s.names {
		if e := a.enlist(ctx, name); e.err != nil {
			return e.err
		}
	}
	asRead := client.PutOptions{IfRevision: s.revision, IfAbsent: s.revision.IsZero()}
	if s.unread && s.entered[unreadLine] != s.revision {
		_, err := a.put(ctx, a.blocks, s.name, []byte(unreadLine), asRead)
		return afterReplacing(err)
	}
	_, err := a.put(ctx, a.blocks, s.name, []byte(wholeLine), asRead)
	return err
}

// afterReplacing returns the error for a write over a part that could not be read. If that may have been saved, the owner must be told now, for the next mending will not.
func afterReplacing(err error) error {
	if err == nil || errors.Is(err, client.ErrUnknown) {
		return errors.Join(ErrListReplaced, err)
	}
	return err
}

// replaceUnreadable finds the first volume whose newest bytes are lost, and writes what is left of it with the mark of a gap.
// It then gives ErrListReplaced, since the owner has not seen the list that results.
func (a *Archive) replaceUnreadable(ctx context.Context) error {
	for i := range maxVolumes {
		name := volumeName(i)
		newest, err := a.get(ctx, a.chunks, name, client.GetOptions{NoBytes: true})
		if errors.Is(err, client.ErrAbsent) {
			break
		} else if err != nil {
			return err
		}
		err = a.persist(ctx, func() error {
			_, err := a.get(ctx, a.chunks, name, client.GetOptions{Revision: newest.Revision})
			return err
		})
		if err == nil {
			continue
		} else if !errors.Is(err, client.ErrRefused) {
			return err
		}
		v := part{name: name, revision: newest.Revision, gap: true, closed: newest.Size >= fullVolumeBytes}
		if older, err := a.get(ctx, a.chunks, name, client.GetOptions{}); err == nil {
			v.take(older.Data)
		}
		_, err = a.rewrite(ctx, v)
		return afterReplacing(err)
	}
	return nil
}
