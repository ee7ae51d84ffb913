package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

// A collection's names cannot be listed, since they are spread by their hashes. So the catalogue
// keeps the names of the folders, one to a line, in two kinds of block.
//
// A volume is rewritten for each new name, on condition that it has not changed. When it is full the next
// one is begun, since every revision counts against the collection's share of the volume's cohort.
//
// A supplement takes a name that the volumes' cohort could not. Each of its revisions adds to all those before,
// so its writes need no condition, and can be made across a gap without hiding what that may bring back.
const (
	catalogueName    = reservedPrefix + "folders" // the first volume
	supplementPrefix = catalogueName + "/supplement/"
	supplements      = 3

	// All the revisions of a volume come to about 2 MB for names of 20 bytes, and 12 MB for the shortest.
	fullVolumeBytes = 8 << 10
	maxVolumes      = 256
	// maxCatalogueBytes leaves room for full volumes after a first one of a whole block, as was once written.
	maxCatalogueBytes = 4 << 20
	// A reader takes in no more revisions of one supplement than this.
	maxSupplementRevisions = 20_000

	// These lines can be no folder's name.
	gapLine    = reservedPrefix + "gap"    // names may have been lost; writing the block has ended the gap that said so
	wholeLine  = reservedPrefix + "whole"  // in a supplement: the owner has accepted what was lost before this revision
	unreadLine = reservedPrefix + "unread" // in a supplement: the owner has been told that revisions before this one cannot be read
	moreLine   = reservedPrefix + "more"   // another volume follows, though this one is not full
)

// IsReserved reports whether a block is one of the archive's own: a chunk, or a part of the list of folders.
func IsReserved(name string) bool { return strings.HasPrefix(name, reservedPrefix) }

// AfterReserved comes after every reserved name, and before every other name that does. No name has its last byte.
const AfterReserved = reservedPrefix + "\xff"

// IsPartOfList reports whether a block is a part of the list of folders.
func IsPartOfList(name string) bool {
	return name == catalogueName || strings.HasPrefix(name, catalogueName+"/")
}

func volumeName(i int) string {
	if i == 0 {
		return catalogueName
	}
	return fmt.Sprint(catalogueName, "/", i+1)
}

func supplementName(i int) string { return fmt.Sprint(supplementPrefix, i+1) }

// A part is what one read of a volume or a supplement showed.
type part struct {
	name     string
	names    []string // sorted
	bytes    int
	revision proof.Revision // zero if there is none
	closed   bool           // another volume follows
	frail    bool           // too few members hold that revision for the next reader to be sure to find it

	entered map[string]proof.Revision // of a supplement: the newest revision that has each name
	unread  bool                      // of a supplement: some revisions could not be read, and have not been excused

	gap         bool  // lost terms may have held more names
	unconfirmed bool  // so may members that were not heard
	refusal     error // why nothing could be read, if that is so

	marks client.Caveat // of the revisions that were read; one that is forked or unanchored may lack names
}

// take adds the lines of a revision. Any writer of the collection can have put anything there.
func (p *part) take(data []byte) {
	p.bytes += len(data)
	for line := range strings.SplitSeq(string(data), "\n") {
		switch {
		case line == gapLine:
			p.gap = true
		case line == moreLine:
			p.closed = true
		case checkName(line) == nil:
			p.names = append(p.names, line)
		}
	}
}

func sortedSet(names []string) []string {
	slices.Sort(names)
	return slices.Compact(names)
}

func (p *part) has(name string) bool {
	_, found := slices.BinarySearch(p.names, name)
	return found
}

// readPart reads a block of the catalogue with read. A floor that is above what a gap has left would refuse it for
// good, so then it reads again without floors, and says that there is a gap.
func (a *Archive) readPart(name string, read func(in collection, p *part) error) part {
	p := part{name: name}
	err := read(a.blocks, &p)
	if errors.Is(err, client.ErrRefused) && errors.Is(err, client.ErrGap) {
		err = read(a.chunks, &p)
		// If this read shows no gap, it may have healed since the first, and a mark of it would stay for good.
		if answered(err) && !p.gap {
			again := part{name: name}
			if err := read(a.blocks, &again); answered(err) {
				return again.after(err)
			}
			p.unconfirmed = true // whatever gap the last read met is new, and may heal too
		}
		p.gap = true
	}
	return p.after(err)
}

// answered reports whether a read has found a revision, or that there is none and no gap either.
func answered(err error) bool {
	return err == nil || errors.Is(err, client.ErrAbsent) && !errors.Is(err, client.ErrGap)
}

// after returns p as a read that ended with err leaves it.
func (p part) after(err error) part {
	p.names, p.marks = sortedSet(p.names), p.marks.And(client.CaveatOf(err))
	p.gap = p.gap || errors.Is(err, client.ErrGap) || errors.Is(err, client.ErrDeleted) // its names went, and their folders stayed
	if err != nil && !errors.Is(err, client.ErrAbsent) {
		p.refusal, p.unconfirmed = err, true
	}
	return p
}

// note takes the caveats of a block's newest revision.
func (p *part) note(newest *client.Block) {
	p.revision, p.gap, p.unconfirmed = newest.Revision, p.gap || newest.Gap, !confirmed(newest)
	p.marks = newest.Caveat(client.GetOptions{})
}

func (a *Archive) volume(ctx context.Context, i int, strict bool) part {
	return a.readPart(volumeName(i), func(in collection, p *part) error {
		b, err := a.get(ctx, in, p.name, client.GetOptions{Strict: strict})
		if err == nil {
			p.note(b)
			p.take(b.Data)
			p.closed, p.frail = p.closed || len(b.Data) >= fullVolumeBytes, !b.Kept
			p.gap = p.gap || endedAGap(b.Proof)
		}
		return err
	})
}

// endedAGap reports whether a revision's condition was judged without lost terms. Its writer may never have learnt that.
// An order to prune repeats a revision that may have been such a one, and that it may drop.
func endedAGap(p *proof.Proof) bool {
	if !p.Proposal.KeepFrom.IsZero() {
		return p.Charter.Gap != proof.Gap{}
	}
	return p.Proposal.Conditional && p.Charter.Gap.Hides(p.Proposal.Parent)
}

// volumes reads the volumes in turn, of which there is at least one. One with a gap may once have been full,
// so it is looked beyond, until two in a row have nothing.
func (a *Archive) volumes(ctx context.Context, strict bool) (volumes []part) {
	for i, bytes := 0, 0; ; i++ {
		v := a.volume(ctx, i, strict)
		more := v.closed || v.gap && (i == 0 || !v.revision.IsZero() || !volumes[i-1].revision.IsZero())
		if bytes += v.bytes; more && (i+1 == maxVolumes || bytes > maxCatalogueBytes) {
			more, v.unconfirmed = false, true
		}
		if volumes = append(volumes, v); !more {
			return volumes
		}
	}
}

func (a *Archive) supplement(ctx context.Context, i int) part {
	return a.readPart(supplementName(i), func(in collection, p *part) error {
		history, err := a.log(ctx, in, p.name)
		if err != nil || len(history) == 0 {
			return err
		}
		found := part{gap: history[0].ListGap} // until a revision says that the list was mended
		p.entered = make(map[string]proof.Revision)
		lines, lost := a.supplementLines(ctx, p.name, history[:min(len(history), maxSupplementRevisions)])
		healed := sync.OnceValue(func() bool { return a.hasLostNoTerms(ctx, p.name) })
		mended := false // by an earlier revision that no gap hides, so every gap since has healed
		for i := range slices.Backward(lines) {
			// After a name, the mark speaks of this block's own gap, which may have been open.
			// A revision with a condition was moved here, and speaks of a gap in another network.
			if name, marked := bytes.CutSuffix(lines[i], []byte("\n"+gapLine)); marked && !history[i].Proof.Proposal.Conditional && (mended || healed()) {
				lines[i] = name
			}
			name, _, _ := bytes.Cut(lines[i], []byte("\n"))
			p.entered[string(name)] = history[i].Revision
			if found.take(lines[i]); string(lines[i]) == wholeLine {
				found.gap, found.unread, mended = false, false, !history[i].Gap
			}
			found.gap, found.unread = found.gap || history[i].Gap || DropsNames(history[i].Proof), found.unread || lost[i]
		}
		p.note(history[0])
		p.names, p.gap = found.names, p.gap || found.gap
		p.unread = found.unread || len(history) > len(lines)
		return nil
	})
}

// DropsNames reports whether a revision is an order to prune a supplement to the list of folders, which may have taken
// names off that list. The exception is an order that repeats a mending, for that has entered them all in the volumes.
func DropsNames(p *proof.Proof) bool {
	change := &p.Proposal
	return !change.KeepFrom.IsZero() && strings.HasPrefix(change.Name, supplementPrefix) && change.Content != proof.ContentRoot([]byte(wholeLine))
}

// hasLostNoTerms reports whether a block's cohort confirms that it has no gap, open or written off.
// It asks for a revision from before any term, which every gap hides.
func (a *Archive) hasLostNoTerms(ctx context.Context, name string) bool {
	_, err := a.get(ctx, a.chunks, name, client.GetOptions{Revision: proof.Revision{Seq: 1}})
	return errors.Is(err, client.ErrAbsent) && !errors.Is(err, client.ErrGap)
}

// supplementLines fetches the bytes of each revision, and says which could not be had.
func (a *Archive) supplementLines(ctx context.Context, name string, history []*client.Block) (lines [][]byte, lost []bool) {
	lines, lost = make([][]byte, len(history)), make([]bool, len(history))
	reads := newTransfers(ctx)
	for i, b := range history {
		if b.Deleted || b.Size > proof.MaxNameBytes+len("\n"+gapLine) {
			continue
		}
		lost[i] = true
		reads.start(0, func(ctx context.Context) error {
			if b, err := a.get(ctx, a.chunks, name, client.GetOptions{Revision: b.Revision, AnyHolder: true}); err == nil {
				lines[i], lost[i] = b.Data, false
			}
			return nil
		})
	}
	reads.Wait()
	return lines, lost
}

// A catalogue is what one read of all the parts showed.
type catalogue struct {
	names                []string // sorted
	gap, unconfirmed     bool
	marks                client.Caveat // as in a part
	volumes, supplements []part
}

func (a *Archive) catalogue(ctx context.Context) (catalogue, error) {
	return a.readCatalogue(ctx, false)
}

// readCatalogue passes over a part that cannot be read, and says so. The exception is a volume that has no gap,
// since that may be below this client's floor, or a list that would have nothing in it.
func (a *Archive) readCatalogue(ctx context.Context, strict bool) (c catalogue, err error) {
	var reads sync.WaitGroup
	c.supplements = make([]part, supplements)
	for i := range c.supplements {
		reads.Go(func() { c.supplements[i] = a.supplement(ctx, i) })
	}
	c.volumes = a.volumes(ctx, strict)
	reads.Wait()
	for _, p := range slices.Concat(c.volumes, c.supplements) {
		c.names, c.gap, c.unconfirmed = append(c.names, p.names...), c.gap || p.gap, c.unconfirmed || p.unconfirmed || p.unread
		c.marks = c.marks.And(p.marks)
	}
	c.names = sortedSet(c.names)
	for _, v := range c.volumes {
		if !v.gap || len(c.names) == 0 {
			err = cmp.Or(err, v.refusal)
		}
	}
	return c, cmp.Or(err, context.Cause(ctx))
}

// Added reports whether a folder was ever added under name. If so, its chunks
// outlast any deletion or pruning of that block. It says no only if the whole list is confirmed.
func (a *Archive) Added(ctx context.Context, name string) (bool, error) {
	added, err := a.AddedAmong(ctx, []string{name})
	return len(added) > 0, err
}

// AddedAmong returns those of the names under which a folder was ever added. It returns none only if the whole list is confirmed.
func (a *Archive) AddedAmong(ctx context.Context, names []string) ([]string, error) {
	started := time.Now()
	for attempt := 1; ; attempt++ {
		c, err := a.catalogue(ctx)
		added := slices.DeleteFunc(slices.Clone(names), func(name string) bool {
			_, listed := slices.BinarySearch(c.names, name)
			return !listed
		})
		switch {
		case len(added) > 0:
			return added, nil
		case c.gap && !c.unconfirmed && err == nil:
			return nil, errListWrittenOff
		case c.gap && ctx.Err() == nil && a.hasAllThatIsLeft(c):
			return nil, errors.Join(errListGap, err)
		case err != nil:
			return nil, err
		case !c.unconfirmed:
			return nil, nil
		case attempt == attempts || time.Since(started) >= cmp.Or(a.timeout, client.DefaultTimeout) || !a.pause(ctx, attempt):
			return nil, fmt.Errorf("%w: the list of folders is unconfirmed", client.ErrRefused)
		}
	}
}

var (
	errListGap        = fmt.Errorf("%w: the list of folders may have lost names", client.ErrRefused)
	errListWrittenOff = fmt.Errorf("%w for good", errListGap)
)

// hasAllThatIsLeft reports whether nothing but gaps casts doubt on c, and none that may yet heal hides a revision which this client has seen.
func (a *Archive) hasAllThatIsLeft(c catalogue) bool {
	return !slices.ContainsFunc(slices.Concat(c.volumes, c.supplements), func(p part) bool {
		seen, err := a.blocks.Floor(p.name)
		return p.unread || p.unconfirmed && (!p.gap || err != nil || seen.After(p.revision))
	})
}
