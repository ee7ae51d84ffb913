package archive

import (
	"context"
	"errors"
	"fmt"
	"path"
	"strconv"
	"strings"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/wire/shelf"
)

// The parts of an S3 upload use the chunks of its object. A roster never shrinks, so it has the upload and not each part,
// and a sweep reads the parts by name for as long as the upload is open. See journal/bugs/archive-3300.md.

// partsPrefix begins a roster's entry for the parts of an upload. Their highest number follows, and then BUCKET/ID.
const partsPrefix = reservedPrefix + "parts/"

// PartsThrough returns the highest number of the parts that are enrolled together with one.
// It goes up in tenfold steps, so an upload has at most three entries, and a sweep asks for few names in vain.
func PartsThrough(number int) int {
	through := 100
	for through < min(number, shelf.MaxParts) {
		through *= 10
	}
	return through
}

// EnrolParts records that an upload's parts, through some number, use the chunks of the object with a name.
// Call it before any of them is saved by a provisional [Commit].
func (a *Archive) EnrolParts(ctx context.Context, object, bucket, id string, through int) error {
	return a.enrol(ctx, newSpace(object), fmt.Sprintf("%s%d/%s/%s", partsPrefix, through, bucket, id))
}

// withParts replaces each upload among a roster's names with the parts that it has, if it is open. It fails if it may miss one.
// A part that is saved later needs no fence, since its chunks are confirmed after that.
func (a *Archive) withParts(ctx context.Context, entries []string) (names []string, _ error) {
	uploads := make(map[string]int)
	for _, entry := range entries {
		if rest, ok := strings.CutPrefix(entry, partsPrefix); !ok {
			names = append(names, entry)
		} else {
			number, upload, _ := strings.Cut(rest, "/")
			through, _ := strconv.Atoi(number)
			uploads[upload] = max(uploads[upload], min(through, shelf.MaxParts))
		}
	}
	for upload, through := range uploads {
		if open, err := a.nameIfSaved(ctx, shelf.Uploads+upload); err != nil {
			return nil, err
		} else if open == "" {
			continue
		}
		parts, reads := make([]string, max(through, 0)), newTransfers(ctx)
		var err error
		for i := 0; i < len(parts) && err == nil; i++ {
			err = reads.start(0, func(ctx context.Context) (err error) {
				parts[i], err = a.nameIfSaved(ctx, shelf.PartStem(path.Base(upload), i+1))
				return err
			})
		}
		if err := reads.finish(err); err != nil {
			return nil, err
		}
		for _, part := range parts {
			if part != "" {
				names = append(names, part)
			}
		}
	}
	return sortedSet(names), nil
}

func (*layout) IsScaffold(name string) bool {
	return (strings.HasPrefix(name, shelf.Uploads) || strings.HasPrefix(name, shelf.Parts)) && shelf.Stem(name) != name
}

func (l *layout) Scaffolds(name string) (starts []string, err error) {
	var entries []string
	err = l.archive.persist(l.ctx, func() (err error) {
		entries, err = l.archive.enrolled(l.ctx, rosterOf(l.Space(name)))
		return err
	})
	for _, entry := range entries {
		if rest, ok := strings.CutPrefix(entry, partsPrefix); ok {
			_, upload, _ := strings.Cut(rest, "/")
			starts = append(starts, shelf.Name(l.archive.blocks.Collection(), shelf.Uploads+upload), shelf.Parts+path.Base(upload)+"/")
		}
	}
	return starts, err
}

// nameIfSaved returns the name of the block that has a stem, or nothing if that is confirmed to be absent or deleted.
// As for a roster, a gap that has been written off does not count here.
func (a *Archive) nameIfSaved(ctx context.Context, stem string) (string, error) {
	name := shelf.Name(a.blocks.Collection(), stem)
	_, err := a.get(ctx, a.chunks, name, client.GetOptions{NoBytes: true})
	if !errors.Is(err, client.ErrAbsent) || errors.Is(err, client.ErrRefused) {
		return name, err
	} else if c := client.CaveatOf(err); c.Unconfirmed || c.Forked || c.Unanchored {
		return name, nil
	}
	return "", nil
}
