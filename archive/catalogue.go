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
func (a *Archive) Folders(ctx context.Context) ([]*Folder, error) {
	names, _, err := a.catalogue(ctx)
	if err != nil {
		return nil, err
	}
	folders := make([]*Folder, len(names))
	reads := newTransfers(ctx, newWindow())
	for i := 0; i < len(names) && err == nil; i++ {
		err = reads.start(0, func(ctx context.Context) (err error) {
			folders[i], err = a.Open(ctx, names[i], client.GetOptions{})
			if errors.Is(err, client.ErrAbsent) || errors.Is(err, ErrFormat) {
				return nil
			}
			return err
		})
	}
	if err := reads.finish(err); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(folders, func(f *Folder) bool { return f == nil }), nil
}

// Added reports whether a folder was ever added under name. If so, its chunks
// outlast any deletion or pruning of that block, since other folders may share them.
func (a *Archive) Added(ctx context.Context, name string) (bool, error) {
	names, _, err := a.catalogue(ctx)
	return slices.Contains(names, name), err
}

// catalogue returns the sorted names, and the condition under which to replace them.
func (a *Archive) catalogue(ctx context.Context) ([]string, client.PutOptions, error) {
	block, err := a.get(ctx, catalogueName, client.GetOptions{})
	if errors.Is(err, client.ErrAbsent) {
		return nil, client.PutOptions{IfAbsent: true}, nil
	} else if err != nil {
		return nil, client.PutOptions{}, err
	}
	// Any writer of the collection can have put anything there.
	names := slices.DeleteFunc(strings.Split(string(block.Data), "\n"), func(name string) bool { return checkName(name) != nil })
	slices.Sort(names)
	return slices.Compact(names), client.PutOptions{IfRevision: block.Revision}, nil
}

// enlist puts name in the catalogue, without losing what others add meanwhile.
func (a *Archive) enlist(ctx context.Context, name string) error {
	for attempt := 1; ; attempt++ {
		names, unchanged, err := a.catalogue(ctx)
		at, listed := slices.BinarySearch(names, name)
		if err != nil || listed {
			return err
		}
		_, err = a.put(ctx, catalogueName, []byte(strings.Join(slices.Insert(names, at, name), "\n")), unchanged)
		if !errors.Is(err, client.ErrConflict) || attempt == catalogueAttempts {
			return err
		}
		time.Sleep(rand.N(time.Duration(attempt) * 10 * time.Millisecond))
	}
}
