package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"unicode/utf8"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/wire/shelf"
	"lanternpost.org/lanternpost/proof"
)

// Each folder has a label: a block that is written once, before its first manifest, and says only that the name has been a folder's.
// The folders are found by listing the labels. Those have a shelf of four cohorts, so that takes no longer for a million other blocks or
// in a large network, and no two writers share a block. A label can also name a folder that has been lost. See journal/catalogue.md.
//
// Earlier releases kept the names, one to a line, in a chain of volumes and three supplements. Those are still read, and no name is added to them.
const (
	firstVolume      = reservedPrefix + "folders"
	supplementPrefix = firstVolume + "/supplement/" // every revision of those counts
	gapName          = firstVolume + "/gap"
	maxVolumes       = 256

	// shownBytes is the longest name that stands whole in its label's. A longer one is only in the content.
	shownBytes = 400
	// labelsPerPage is what four cohorts send at a time.
	labelsPerPage = 4000
	// maxLabelBytes bounds what a stranger's collection can make a reader keep: some hundred thousand names.
	maxLabelBytes = 8 << 20

	// These lines can be no folder's name.
	gapLine   = reservedPrefix + "gap"   // folders may have been lost, though no charter of this network says so
	wholeLine = reservedPrefix + "whole" // the owner has accepted that
)

// IsReserved reports whether a block is one of the archive's own, such as a chunk or a label.
func IsReserved(name string) bool { return strings.HasPrefix(name, reservedPrefix) }

// AfterReserved comes after every reserved name, and before every other name that does. No name has its last byte.
const AfterReserved = reservedPrefix + "\xff"

// IsPartOfList reports whether a block is one of those from which the folders are listed.
func IsPartOfList(name string) bool {
	return strings.HasPrefix(name, shelf.Labels) || strings.HasPrefix(name, firstVolume)
}

// IsListGap reports whether a block is the one that [Archive.MarkListGap] writes.
func IsListGap(name string) bool { return name == gapName }

// DropsNames reports whether a revision is an order to prune a block whose every revision has the name of a folder.
func DropsNames(p *proof.Proof) bool {
	change := &p.Proposal
	return change.IsOrder() && !change.Cancels && strings.HasPrefix(change.Name, supplementPrefix) && change.Content != proof.ContentRoot([]byte(wholeLine))
}

// labelsOf returns the blocks that may be a folder's label, in the order in which to try them.
func labelsOf(collection proof.Key, folder string) []string {
	if len(folder) > shownBytes {
		folder = fmt.Sprint(strings.ToValidUTF8(folder[:shownBytes], ""), proof.ContentRoot([]byte(folder)))
	}
	return slices.Collect(shelf.Names(collection, shelf.Labels+folder))
}

// label sees to it that a folder has one, in the first of its cohorts that answers in good time.
// The first that this client sees gets a floor, by which this client still knows of the folder while a gap hides both.
func (a *Archive) label(ctx context.Context, folder string) error {
	in, labels := a.blocks, labelsOf(a.blocks.Collection(), folder)
	if a.hasSeenAny(labels) {
		in = a.chunks
	}
	_, _, err := hedge(ctx, &a.writes, labels, func(ctx context.Context, _ int, name string, _ func()) (*client.Block, error) {
		if b := a.kept(ctx, in, name); b != nil && confirmed(b) && contentOf(b) == proof.ContentRoot([]byte(folder)) {
			return b, nil
		}
		return a.put(ctx, in, name, []byte(folder), client.PutOptions{})
	})
	return err
}

// hasSeenAny reports whether this client has, or may have, a floor for one of some labels.
func (a *Archive) hasSeenAny(labels []string) bool {
	return slices.ContainsFunc(labels, func(label string) bool {
		seen, err := a.blocks.Floor(label)
		return err != nil || !seen.IsZero()
	})
}

// A catalogue is the names that folders have had.
type catalogue struct {
	names       []string // sorted
	gap         bool     // lost terms may have held more
	searching   bool     // some of those are still looked for
	unconfirmed bool     // members that were not heard may have more
	unread      string   // a block with names in its content that could not be read, if there is one
	marked      []string // the blocks that have the gapLine
	deleted     []string // those that had names in their content, and are deleted

	marks client.Caveat // of the blocks with names in their content; one that is forked or unanchored may lack some
}

// catalogue returns the names that folders have had. It may leave out those that do not have a prefix.
func (a *Archive) catalogue(ctx context.Context, prefix string) (c catalogue, _ error) {
	var labels, volumes findings
	var listing sync.WaitGroup
	listing.Go(func() { a.listVolumes(ctx, &volumes) })
	a.listWithin(ctx, shelf.Labels+prefix[:min(len(prefix), shownBytes-utf8.UTFMax)], shelf.Spans(a.blocks.Collection(), shelf.Labels), &labels)
	listing.Wait()
	if labels.bytes+volumes.bytes > maxLabelBytes {
		return c, fmt.Errorf("%w: the names of the folders take over %d MiB", client.ErrRefused, maxLabelBytes>>20)
	}
	entries, caveat, err := append(labels.entries, volumes.entries...), labels.caveat.And(volumes.caveat), cmp.Or(labels.err, volumes.err)
	if err != nil && len(entries) == 0 {
		return c, err
	}
	c.gap, c.searching, c.unconfirmed = caveat.Gap, labels.searching || volumes.searching, caveat.Unconfirmed || err != nil
	var unread []string
	for _, e := range entries {
		if name, shown := shownIn(e.Name); shown {
			c.names = append(c.names, name)
			continue
		}
		if c.marks = c.marks.And(e.Doubts()); e.Deleted {
			c.gap, c.deleted = true, append(c.deleted, e.Name)
		} else {
			unread = append(unread, e.Name)
		}
	}
	for _, block := range unread {
		lines, sure := a.linesOf(ctx, block)
		if !sure {
			c.unconfirmed, c.unread = true, block
		}
		if c.names = append(c.names, lines...); slices.Contains(lines, gapLine) {
			c.gap, c.marked = true, append(c.marked, block)
		}
	}
	c.names = sortedSet(slices.DeleteFunc(c.names, func(name string) bool { return checkName(name) != nil }))
	return c, context.Cause(ctx)
}

// shownIn returns the folder's name that stands whole in a label's, if it does.
func shownIn(block string) (name string, shown bool) {
	name, isLabel := strings.CutPrefix(shelf.Stem(block), shelf.Labels)
	return name, isLabel && len(name) <= shownBytes
}

// findings are the blocks with folders' names that some listings have shown.
type findings struct {
	entries   []client.Entry
	bytes     int // of the names
	caveat    client.Caveat
	searching bool // as in a [client.Listing]
	err       error
}

func (a *Archive) listWithin(ctx context.Context, prefix string, spans []proof.Prefix, f *findings) {
	for o, more := (client.ListOptions{Prefix: prefix, Deleted: true, Within: spans, Limit: labelsPerPage}), true; more && f.bytes <= maxLabelBytes; {
		bounded, cancel := client.WithTimeout(ctx, a.timeout)
		page, err := a.blocks.List(bounded, o)
		if cancel(); err != nil {
			f.err = err
			return
		}
		for _, e := range page.Entries {
			if _, shown := shownIn(e.Name); !shown {
				f.bytes += e.Size
			}
			f.bytes += len(e.Name)
		}
		f.entries, f.caveat, f.searching = append(f.entries, page.Entries...), f.caveat.And(page.Caveat), f.searching || page.Searching
		o.After, more = page.Next, page.Next != ""
	}
}

// firstParts are the blocks with which a search for the list of an earlier release begins.
var firstParts = []string{firstVolume, firstVolume + "/2", supplementPrefix + "1", supplementPrefix + "2", supplementPrefix + "3", gapName}

func (a *Archive) spansOf(names []string) (spans []proof.Prefix) {
	for _, name := range names {
		spans = append(spans, proof.NewBlockID(a.blocks.Collection(), name).Prefix(64))
	}
	return spans
}

// listVolumes finds the volumes, the supplements and the mark of a gap. It lists their cohorts and does not just read them, since
// only a listing heeds the gaps that the owner has accepted. A volume may have been lost, so it goes on until two in a row are missing.
func (a *Archive) listVolumes(ctx context.Context, f *findings) {
	names := firstParts
	for asked, last := 2, 0; len(names) > 0; {
		a.listWithin(ctx, firstVolume, a.spansOf(names), f)
		for _, e := range f.entries {
			if n, err := strconv.Atoi(strings.TrimPrefix(e.Name, firstVolume+"/")); err == nil || e.Name == firstVolume {
				last = max(last, n, 1)
			}
		}
		if names = nil; asked < last+2 {
			for ; asked < min(2*last+1, maxVolumes); asked++ {
				names = append(names, fmt.Sprint(firstVolume, "/", asked+1))
			}
		}
	}
}

// linesOf returns the lines of a block that has names as its content, and whether those are sure to be all.
func (a *Archive) linesOf(ctx context.Context, block string) (lines []string, sure bool) {
	if !strings.HasPrefix(block, supplementPrefix) {
		b, err := a.get(ctx, a.chunks, block, client.GetOptions{})
		if err != nil {
			return nil, false
		}
		b = a.confirm(ctx, block, b, client.GetOptions{})
		return strings.Split(string(b.Data), "\n"), confirmed(b)
	}
	history, err := a.log(ctx, a.chunks, block)
	sure = err == nil && len(history) > 0 && confirmed(history[0])
	if len(history) > maxLabelBytes/proof.MaxNameBytes {
		return nil, false
	}
	for _, old := range slices.Backward(history) {
		b, err := a.get(ctx, a.chunks, block, client.GetOptions{Revision: old.Revision, AnyHolder: true})
		switch {
		case err != nil || b.Size > 2*proof.MaxNameBytes:
			sure = false
		case string(b.Data) == wholeLine:
			lines, sure = slices.DeleteFunc(lines, func(line string) bool { return line == gapLine }), confirmed(history[0])
		case DropsNames(b.Proof):
			lines = append(lines, gapLine)
			fallthrough
		default:
			lines = append(lines, strings.Split(string(b.Data), "\n")...)
		}
	}
	return lines, sure
}

func sortedSet(names []string) []string {
	slices.Sort(names)
	return slices.Compact(names)
}

// answered reports whether a read has found a revision, or that there is none and no gap either.
func answered(err error) bool {
	return err == nil || errors.Is(err, client.ErrAbsent) && !errors.Is(err, client.ErrGap)
}

// MarkListGap has every list of the folders say that some may have been lost, until [Archive.MendList].
func (a *Archive) MarkListGap(ctx context.Context) error {
	return a.persist(ctx, func() error {
		_, err := a.put(ctx, a.chunks, gapName, []byte(gapLine), client.PutOptions{})
		return err
	})
}

// MendList is the owner's word that every folder which is still wanted has been added again. It ends the gap that lists of the
// folders report, and that of [client.Client.List] too. It is refused while lost terms are still looked for.
func (a *Archive) MendList(ctx context.Context) (err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("mend the list of folders: %w", err)
		}
	}()
	if a.caller != nil {
		if _, err := a.caller.AcceptGaps(ctx); err != nil {
			return err
		}
	}
	c, err := a.catalogue(ctx, "")
	if err == nil && c.unread != "" {
		err = fmt.Errorf("%w: the block %q could not be read; if it is lost for good, delete it, and add again the folders that are then missing", client.ErrRefused, c.unread)
	} else if err == nil && c.unconfirmed {
		err = fmt.Errorf("%w: it is unconfirmed", client.ErrRefused)
	}
	for i := 0; i < len(c.names) && len(c.marked) > 0 && err == nil; i++ { // so that none depends on a block that is called whole
		err = a.label(ctx, c.names[i])
	}
	for i := 0; i < len(c.deleted) && err == nil; i++ {
		_, err = a.put(ctx, a.chunks, c.deleted[i], []byte(wholeLine), client.PutOptions{})
	}
	for i := 0; i < len(c.marked) && err == nil; i++ {
		block, content := c.marked[i], wholeLine
		if !strings.HasPrefix(block, supplementPrefix) { // only its newest revision counts, so that must keep its names
			lines, sure := a.linesOf(ctx, block)
			if !sure {
				return fmt.Errorf("%w: %q could not be read", client.ErrRefused, block)
			}
			content = strings.Join(slices.DeleteFunc(lines, func(line string) bool { return line == gapLine }), "\n")
		}
		_, err = a.put(ctx, a.chunks, block, []byte(content), client.PutOptions{})
	}
	return err
}

// Added reports whether a folder was ever added under a name.
func (a *Archive) Added(ctx context.Context, name string) (bool, error) {
	added, err := a.AddedAmong(ctx, []string{name})
	return len(added) > 0, err
}

// AddedAmong returns those of the names under which a folder was ever added. It returns none only if that is confirmed.
func (a *Archive) AddedAmong(ctx context.Context, names []string) ([]string, error) {
	var common string
	if len(names) > 0 {
		for common = slices.Min(names); !strings.HasPrefix(slices.Max(names), common); {
			common = common[:len(common)-1]
		}
	}
	c, err := a.catalogue(ctx, common)
	added := slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		_, listed := slices.BinarySearch(c.names, name)
		return !listed
	})
	switch {
	case len(added) > 0:
		return added, nil
	case err != nil:
		return nil, err
	case c.gap && !c.searching && !c.unconfirmed:
		return nil, errListWrittenOff
	case c.gap && c.unread == "" && a.hasAllThatIsLeft(ctx, names):
		return nil, errListGap
	case c.gap || c.unconfirmed:
		return nil, fmt.Errorf("%w: the list of folders is unconfirmed", client.ErrRefused)
	}
	return nil, nil
}

var (
	errListGap        = fmt.Errorf("%w: the list of folders may have lost names", client.ErrRefused)
	errListWrittenOff = fmt.Errorf("%w for good", errListGap)
)

// hasAllThatIsLeft reports whether nothing but gaps casts doubt on the list, and none hides a label of the names that this client has seen.
// A listing does not say which cohort has which caveat, so it asks each by itself.
func (a *Archive) hasAllThatIsLeft(ctx context.Context, names []string) bool {
	if slices.ContainsFunc(names, func(name string) bool { return a.hasSeenAny(labelsOf(a.blocks.Collection(), name)) }) {
		return false
	}
	var doubtful atomic.Bool
	var listings sync.WaitGroup
	for _, span := range append(shelf.Spans(a.blocks.Collection(), shelf.Labels), a.spansOf(firstParts)...) {
		listings.Go(func() {
			var f findings
			if a.listWithin(ctx, gapName, []proof.Prefix{span}, &f); f.err != nil || f.caveat.Unconfirmed && !f.caveat.Gap {
				doubtful.Store(true)
			}
		})
	}
	listings.Wait()
	return !doubtful.Load()
}
