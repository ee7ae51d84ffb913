package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

const (
	// maxNameSegments bounds, to about twice itself, the names that one request tries in looking for its folder.
	// Longer ones are tried only if the list of folders has them.
	maxNameSegments = 8
	// wideSlash stands for a slash in a link to a folder, since rclone passes over a link that has one, even escaped.
	wideSlash = "\uff0f"
	// wideDot stands for each dot of a folder called "." or "..", since a link to those leads elsewhere.
	wideDot = "\uff0e"
)

// spell returns the segment that stands for a folder's name where a wide one would be ambiguous.
func spell(name string) string {
	if name == "." || name == ".." {
		return strings.Repeat("%2E", len(name))
	}
	return strings.NewReplacer("%", "%25", "/", "%2F").Replace(name)
}

// unspell undoes spell, for a name that has a slash or is only dots.
func unspell(segment string) string {
	switch {
	case segment == "%2E" || segment == "%2E%2E":
		return strings.ReplaceAll(segment, "%2E", ".")
	case strings.Contains(segment, "%2F"):
		return strings.NewReplacer("%25", "%", "%2F", "/").Replace(segment)
	}
	return segment
}

// widen returns the segment that stands for a folder's name in a link.
func widen(name string) string {
	if name == "." || name == ".." {
		return strings.Repeat(wideDot, len(name))
	}
	return strings.ReplaceAll(name, "/", wideSlash)
}

// narrow undoes widen.
func narrow(segment string) string {
	if segment == wideDot || segment == wideDot+wideDot {
		return strings.ReplaceAll(segment, wideDot, ".")
	}
	return strings.ReplaceAll(segment, wideSlash, "/")
}

// A split is one way to read a request's segments as a folder's name and a path in it.
type split struct {
	name, path string
	alias      bool // the first segment only stands for the name
}

// splitsOf returns the ways to read the segments, the shortest name first.
//
// Go's URLs, and so rclone's, have "./" before a relative path whose first segment has a colon.
// The readings without that dot come first, so that a link needs no block which its listing did not. But a name may really have one.
func splitsOf(segments []string) []split { return splitsUpTo(maxNameSegments, segments) }

func splitsUpTo(most int, segments []string) []split {
	splits := literalSplits(most, segments)
	for i := len(segments) - 2; i >= 0; i-- {
		if segments[i] == "." && strings.Contains(segments[i+1], ":") {
			return append(literalSplits(most, slices.Concat(segments[:i], segments[i+1:])), splits...)
		}
	}
	return splits
}

// literalSplits leaves out the names that no block can have, unless there are no others.
func literalSplits(most int, segments []string) (splits []split) {
	whole, end := strings.Join(segments, "/"), -1
	var first split
	add := func(s split) {
		if proof.CheckName(s.name) == nil && !slices.ContainsFunc(splits, func(o split) bool { return o.name == s.name && len(o.path) == len(s.path) }) {
			splits = append(splits, s)
		}
	}
	for n, segment := range segments[:min(len(segments), most)] {
		end += 1 + len(segment)
		s := split{name: whole[:end], path: whole[min(end+1, len(whole)):]}
		if add(s); n == 0 {
			first = s
			add(split{name: narrow(s.name), path: s.path, alias: true})
			add(split{name: unspell(s.name), path: s.path, alias: true})
		}
	}
	if len(splits) == 0 {
		return []split{first}
	}
	return splits
}

// listedSplits returns the further ways to read the segments whose names are in the list of folders.
func listedSplits(ctx context.Context, a *archive.Archive, segments []string, tried []split) ([]split, error) {
	var names []string
	splits := slices.DeleteFunc(splitsUpTo(proof.MaxNameBytes+1, segments), func(s split) bool { return slices.Contains(tried, s) })
	for _, s := range splits {
		names = append(names, s.name)
	}
	if len(names) == 0 {
		return nil, nil
	}
	added, err := a.AddedAmong(ctx, names)
	return slices.DeleteFunc(splits, func(s split) bool { return !slices.Contains(added, s.name) }), err
}

// everySplit adds to some splits all the others whose names are in the list of folders. It fails unless that list is confirmed to have no more.
func everySplit(ctx context.Context, a *archive.Archive, segments []string, splits ...split) ([]split, error) {
	for {
		more, err := listedSplits(ctx, a, segments, splits)
		if len(more) == 0 || err != nil {
			return splits, err
		}
		splits = append(splits, more...)
	}
}

// A place is what a split has led to. Its folder may be set without its file.
type place struct {
	folder *archive.Folder
	key    fileKey
	file   *file // which may also be a folder or a link
}

func notFound(err error) bool { return err != nil && status(err) == http.StatusNotFound }

// locate finds the folder with the shortest name that has the rest of the segments as a path, since
// a name may have slashes in it. It asks at once for as many names as it needed the last time.
//
// A request's floor is for one of those names. So it looks without the floor, and then holds the folder that it has found to it.
func (g *gateway) locate(ctx context.Context, a *archive.Archive, segments []string, t terms) (place, error) {
	splits, first, anyRevision := splitsOf(segments), headKey{archive: a, name: segments[0]}, terms{revision: t.revision, strict: t.strict, lenient: t.lenient}
	needed, _ := g.nameSegments.Get(first)
	var reads []*headRead
	var nearest place // the last folder that lacks its path
	var lacks error
	var marks client.Caveat // of all the names that were not found, since any may have been the folder's
	var suspects []split    // one of which the floor is for, if a folder has been found
	for i, short := 0, len(splits); i < len(splits); i++ {
		s := splits[i]
		if s.alias && nearest.folder != nil && nearest.key.path == s.path { // one segment stands for one folder
			continue
		}
		for len(reads) < min(max(i+1, needed), len(splits)) {
			reads = append(reads, g.heads.join(headKey{a, splits[len(reads)].name, anyRevision}))
		}
		p, err := g.follow(ctx, a, reads[i], s)
		if err == nil && i+1 != max(needed, 1) {
			first.name = strings.Clone(first.name)
			g.nameSegments.Put(first, i+1)
		}
		switch {
		case err == nil && t.revision.IsZero() && t.floor.After(p.folder.Block.Revision):
			return g.follow(ctx, a, g.heads.join(headKey{a, s.name, t}), s)
		case err == nil && mayBeShared(t.revision):
			return g.checkOnlyOne(ctx, a, segments, splits, i, p, t)
		case !notFound(err):
			return p, err
		case p.folder != nil:
			nearest, lacks, suspects, needed = p, err, splits[i:i+1], len(splits)
		case lacks == nil:
			lacks = err
		}
		marks = marks.And(client.CaveatOf(err))
		if i+1 == short && len(segments) > maxNameSegments {
			long, err := listedSplits(ctx, a, segments, splits)
			if err != nil {
				return place{}, marks.Qualify(err)
			}
			splits = append(splits, long...)
		}
	}
	if suspects == nil {
		suspects = splits
	}
	if !t.floor.IsZero() {
		nearest, lacks = g.meetFloor(ctx, a, suspects, t)
	}
	return nearest, marks.Qualify(lacks)
}

var errSameNumber = errors.New(`two folders with nested names have this path in a revision of this number; write the one that you mean with ` + wideSlash + ` for each slash in its name, or ask the reading room`)

// mayBeShared reports whether folders are likely to have a revision's number in common. As a rule it is a clock's reading
// in microseconds. A low one may be a count from 1, which earlier releases gave to all the blocks of a writer whose clock was behind.
func mayBeShared(r proof.Revision) bool { return !r.IsZero() && r.Seq < 1<<16 }

// checkOnlyOne returns p, to which the i'th split has led, unless a longer name has something else at that address.
// That one may have been there first, and an address with a revision must never give other bytes.
func (g *gateway) checkOnlyOne(ctx context.Context, a *archive.Archive, segments []string, splits []split, i int, p place, t terms) (place, error) {
	rivals := splits[i+1:]
	if len(segments) > maxNameSegments {
		long, err := listedSplits(ctx, a, segments, splits)
		if err != nil && !t.lenient {
			return place{}, err
		}
		rivals = slices.Concat(rivals, long)
	}
	rivals = slices.DeleteFunc(slices.Clone(rivals), func(s split) bool { return s.path == splits[i].path }) // an alias yields to the name itself
	for k, read := range g.readAll(a, rivals, terms{revision: t.revision, lenient: t.lenient}) {
		switch other, err := g.follow(ctx, a, read, rivals[k]); {
		case err == nil && (p.file.Kind != archive.File || other.file.Kind != archive.File || !slices.Equal(other.file.tag, p.file.tag)):
			return place{}, fmt.Errorf("%w (they are %q and %q)", errSameNumber, splits[i].name, rivals[k].name)
		case err != nil && !notFound(err) && !t.lenient:
			return place{}, err
		}
	}
	return p, nil
}

// meetFloor returns the answer of the first split whose block reaches a request's floor, or else a refusal.
func (g *gateway) meetFloor(ctx context.Context, a *archive.Archive, splits []split, t terms) (p place, err error) {
	reads := g.readAll(a, splits, t)
	for i, s := range splits {
		if p, err = g.follow(ctx, a, reads[i], s); !errors.Is(err, client.ErrRefused) {
			break
		}
	}
	return p, err
}

// readAll begins to read the folder of each split.
func (g *gateway) readAll(a *archive.Archive, splits []split, t terms) []*headRead {
	reads := make([]*headRead, len(splits))
	for i, s := range splits {
		reads[i] = g.heads.join(headKey{a, s.name, t})
	}
	return reads
}

// follow waits for a split's folder, and looks its path up.
func (g *gateway) follow(ctx context.Context, a *archive.Archive, read *headRead, s split) (p place, err error) {
	if p.folder, err = read.wait(); err != nil {
		return place{}, err
	}
	p.key = fileKey{a, p.folder.Block.Proof.Proposal.Content, s.path}
	if p.file, _ = g.files.Get(p.key); p.file != nil {
		return p, nil
	}
	entry, err := p.folder.Lookup(ctx, s.path)
	if err == nil {
		p.file = newFile(entry)
	}
	return p, err
}
