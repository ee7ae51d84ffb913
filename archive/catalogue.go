package archive

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"lanternpost.org/lanternpost/client"
)

// A collection's names cannot be listed, since they are spread by their hashes.
// So one block keeps the names of the folders: some tens of thousands fit.
const (
	catalogueName     = reservedPrefix + "folders"
	catalogueAttempts = 32
)

// Folders returns the newest version of every folder that was added, in order
// of name, except those that have since been deleted or written over.
//
// Gap reports that lost terms may have held more folders, or newer versions.
func (a *Archive) Folders(ctx context.Context) (_ []*Folder, gap bool, _ error) {
	c, err := a.catalogue(ctx)
	if err != nil {
		return nil, false, err
	}
	folders, gaps := make([]*Folder, len(c.names)), make([]bool, len(c.names))
	reads := newTransfers(ctx)
	for i := 0; i < len(c.names) && err == nil; i++ {
		err = reads.start(0, func(ctx context.Context) (err error) {
			folders[i], err = a.Open(ctx, c.names[i], client.GetOptions{})
			gaps[i] = errors.Is(err, client.ErrGap) || err == nil && folders[i].Block.Gap
			if errors.Is(err, client.ErrAbsent) || errors.Is(err, ErrFormat) {
				return nil
			}
			return err
		})
	}
	if err := reads.finish(err); err != nil {
		return nil, false, err
	}
	return slices.DeleteFunc(folders, func(f *Folder) bool { return f == nil }), c.gap || slices.Contains(gaps, true), nil
}

// Added reports whether a folder was ever added under name. If so, its chunks
// outlast any deletion or pruning of that block.
func (a *Archive) Added(ctx context.Context, name string) (bool, error) {
	c, err := a.catalogue(ctx)
	return slices.Contains(c.names, name), err
}

// A catalogue is what one read of that block showed.
type catalogue struct {
	names     []string          // sorted
	unchanged client.PutOptions // the condition under which to replace them
	gap       bool
}

func (a *Archive) catalogue(ctx context.Context) (catalogue, error) {
	block, err := a.get(ctx, a.blocks, catalogueName, client.GetOptions{})
	if errors.Is(err, client.ErrAbsent) {
		return catalogue{unchanged: client.PutOptions{IfAbsent: true}, gap: errors.Is(err, client.ErrGap)}, nil
	} else if err != nil {
		return catalogue{}, err
	}
	// Any writer of the collection can have put anything there.
	names := slices.DeleteFunc(strings.Split(string(block.Data), "\n"), func(name string) bool { return checkName(name) != nil })
	slices.Sort(names)
	return catalogue{slices.Compact(names), client.PutOptions{IfRevision: block.Revision}, block.Gap}, nil
}

// enlist puts name in the catalogue, without losing what others add meanwhile.
func (a *Archive) enlist(ctx context.Context, name string) error {
	for attempt := 1; ; attempt++ {
		c, err := a.catalogue(ctx)
		at, listed := slices.BinarySearch(c.names, name)
		if err != nil || listed {
			return err
		}
		_, err = a.put(ctx, a.blocks, catalogueName, []byte(strings.Join(slices.Insert(c.names, at, name), "\n")), c.unchanged)
		if !errors.Is(err, client.ErrConflict) || attempt == catalogueAttempts {
			return err
		}
		time.Sleep(rand.N(time.Duration(attempt) * 10 * time.Millisecond))
	}
}
