package archive

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/wire/manifest"
	"lanternpost.org/lanternpost/proof"
)

// A space belongs to the name that it follows from. Its roster is a block that has, one in each revision, the other names that have come to
// use its chunks. A sweep reads the roster and those names one by one, so it keeps their chunks whatever a listing shows. See journal/freeing-space.md.
const rosterPrefix = manifest.RosterPrefix

// IsRoster reports whether a block has the names that use a space. It is not to be imported, since [Archive.Commit] writes it anew.
func IsRoster(name string) bool { return strings.HasPrefix(name, rosterPrefix) }

func (s Space) roster() string { return rosterPrefix + hex.EncodeToString(s[:]) }

// isForeignTo reports whether a manifest's chunks can be freed, and lie in a space that does not follow from a name.
func (m *Manifest) isForeignTo(name string) bool {
	return m.space != Space{} && m.space != newSpace(name)
}

// enrolIfForeign records that a name needs another's chunks, if some bytes are a copy of its manifest or object.
func (a *Archive) enrolIfForeign(ctx context.Context, name string, data []byte) error {
	if root := rootOf(data); root != nil && root.isForeignTo(name) && proof.CheckName(name) == nil {
		return a.enrol(ctx, root.space, name)
	}
	return nil
}

func (a *Archive) enrol(ctx context.Context, s Space, name string) error {
	history, _ := a.log(ctx, a.chunks, s.roster()) // to write it again is always safe
	if slices.ContainsFunc(history, func(b *client.Block) bool {
		return contentOf(b) == proof.ContentRoot([]byte(name)) && a.keeps(ctx, s.roster(), b.Revision)
	}) {
		return nil
	}
	err := a.persist(ctx, func() error {
		_, err := a.put(ctx, a.chunks, s.roster(), []byte(name), client.PutOptions{})
		return err
	})
	if err != nil {
		return fmt.Errorf("record that %q uses the chunks of another name: %w", name, unwritten(err))
	}
	return nil
}

// enrolled returns the names in a roster, and fails unless they are confirmed to be all that the network has.
// A gap that has been written off does not count here. It keeps a sweep from erasing any chunk until the owner has accepted it.
func (a *Archive) enrolled(ctx context.Context, roster string) (names []string, _ error) {
	history, err := a.wholeLog(ctx, roster)
	switch {
	case errors.Is(err, client.ErrAbsent) && !errors.Is(err, client.ErrRefused):
		return nil, nil
	case err != nil:
		return nil, err
	case len(history) > 0 && !confirmed(history[0]):
		return nil, fmt.Errorf("%w: the log of %q is unconfirmed", client.ErrRefused, roster)
	}
	read := make(map[proof.Hash]bool)
	for _, entry := range history {
		if entry.Size == 0 || entry.Size > proof.MaxNameBytes || read[contentOf(entry)] {
			continue
		}
		read[contentOf(entry)] = true
		b, err := a.get(ctx, a.chunks, roster, client.GetOptions{Revision: entry.Revision, AnyHolder: true, Hidden: true})
		if err != nil {
			return nil, err
		} else if proof.CheckName(string(b.Data)) == nil {
			names = append(names, string(b.Data))
		}
	}
	return sortedSet(names), nil
}
