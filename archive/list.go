package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

// A List is the folders of a collection, with what is not known about it.
type List struct {
	Folders []Summary // in order of name
	// Gap means that lost terms may have held more folders. Each Summary says whether they bear on its revision.
	Gap bool
	// Unconfirmed means that too few members were heard to show that no folder is missing.
	Unconfirmed bool
	// Unread has the names whose folders are left out because a gap has taken them, or all that this client has seen of them.
	Unread []string
	// Unanswered has the names whose folders are left out because too few members answered for them. The list is then Unconfirmed.
	Unanswered []string
	// Newer has the names whose folders are left out because they have a newer format than this program knows.
	Newer []string
	// Doubted has the names that are left out for a revision which is forked or unanchored, such as a tombstone.
	Doubted []string
	// Forked and Unanchored hold if they do for such a revision, or for one of the list itself. Folders may then be missing.
	Forked, Unanchored bool
}

// A Summary is what a list keeps of a folder, which is little however large its manifest is.
type Summary struct {
	Counts
	Name, Title, Note string
	Date              proof.Time
	Revision          proof.Revision

	Fresh, Anchored, Undated, Unsure, Forked, Gap bool // as in [client.Block]

	caveat client.Caveat
}

// Summary returns what a list would say of f.
func (f *Folder) Summary() Summary {
	s := Summary{Counts: f.Counts, Name: f.Name, Title: f.Title, Note: f.Note, Date: f.Date}
	if b := f.Block; b != nil {
		s.Revision, s.Fresh, s.Anchored, s.Undated, s.Forked, s.Gap = b.Revision, b.Fresh, b.Anchored, b.Undated, b.Forked, b.Gap
		s.Unsure, s.caveat = b.Unsure, f.Doubts()
	}
	return s
}

// Doubts is [Folder.Doubts].
func (s Summary) Doubts() client.Caveat { return s.caveat }

// AnyGap reports whether lost terms may have held more folders, or newer revisions of these.
func (l *List) AnyGap() bool {
	return l.Gap || slices.ContainsFunc(l.Folders, func(s Summary) bool { return s.Gap })
}

// Fresh reports whether the list has every folder that was saved before it was asked for, each at its newest revision.
func (l *List) Fresh() bool {
	return !l.Gap && !l.Unconfirmed && len(l.Newer) == 0 && !slices.ContainsFunc(l.Folders, func(s Summary) bool { return !s.Fresh })
}

// Doubts returns the reasons for which the list may lack folders.
func (l *List) Doubts() client.Caveat {
	return client.Caveat{Unconfirmed: l.Unconfirmed || len(l.Newer) > 0, Gap: l.Gap, Forked: l.Forked, Unanchored: l.Unanchored}
}

// Caveat returns what is not known about the list, or about any folder in it.
func (l *List) Caveat() client.Caveat {
	caveat := l.Doubts()
	for _, s := range l.Folders {
		caveat = caveat.And(s.caveat)
	}
	return caveat
}

// List returns the newest version of every folder that was added, except those that have since been
// deleted or written over. If strict is set, it refuses a list that is not fresh. If the error is a [client.Caveat], the list is returned too.
func (a *Archive) List(ctx context.Context, strict bool) (*List, error) {
	l, err := a.list(ctx, strict, func(*Folder) {})
	if err != nil {
		return nil, err
	}
	return l, a.heed(l.Caveat())
}

// Folders is List for a caller who needs the whole folders, and has the memory for them.
// Doubtful reports that the list is not fresh, or is forked or unanchored: there may be more folders, or newer versions.
func (a *Archive) Folders(ctx context.Context) (folders []*Folder, doubtful bool, _ error) {
	l, err := a.list(ctx, false, func(f *Folder) { folders = append(folders, f) })
	if err != nil {
		return nil, false, err
	}
	slices.SortFunc(folders, func(f, g *Folder) int { return strings.Compare(f.Name, g.Name) })
	return folders, !l.Fresh() || l.Forked || l.Unanchored, nil
}

// list also gives each folder to found, one at a time and in any order.
func (a *Archive) list(ctx context.Context, strict bool, found func(*Folder)) (*List, error) {
	c, err := a.catalogue(ctx, "")
	if err != nil {
		return nil, err
	}
	l, reads := &List{Gap: c.gap, Unconfirmed: c.unconfirmed, Forked: c.marks.Forked, Unanchored: c.marks.Unanchored}, newTransfers(ctx)
	var mu sync.Mutex
	for i := 0; i < len(c.names) && err == nil; i++ {
		err = reads.start(0, func(ctx context.Context) error {
			leave, err := a.Cache.admitManifest(ctx)
			if err != nil {
				return err
			}
			defer leave()
			f, err := a.open(ctx, c.names[i], client.GetOptions{Strict: strict})
			mu.Lock()
			defer mu.Unlock()
			if err != nil && (strict && errors.Is(err, client.ErrRefused) && !errors.Is(err, client.ErrGap) || ctx.Err() != nil) {
				return err
			} else if err != nil {
				return l.leaveOut(c.names[i], err)
			}
			found(f)
			l.Folders = append(l.Folders, f.Summary())
			return nil
		})
	}
	if err := reads.finish(err); err != nil {
		return nil, err
	}
	slices.SortFunc(l.Folders, func(s, t Summary) int { return strings.Compare(s.Name, t.Name) })
	slices.Sort(l.Unread)
	slices.Sort(l.Unanswered)
	slices.Sort(l.Newer)
	slices.Sort(l.Doubted)
	switch {
	case len(l.Folders) == 0 && len(l.Unanswered) > 0:
		return nil, fmt.Errorf("%w: no folder of the list could be read, such as %q", client.ErrRefused, l.Unanswered[0])
	case !strict || l.Fresh():
		return l, nil
	case l.AnyGap():
		return nil, fmt.Errorf("%w: the list of folders may not be whole; %w", client.ErrRefused, client.ErrGap)
	case len(l.Newer) > 0:
		return nil, fmt.Errorf("%w: the list of folders would lack %q, which has a newer format than this program knows", client.ErrRefused, l.Newer[0])
	}
	return nil, fmt.Errorf("%w: the list of folders is unconfirmed", client.ErrRefused)
}

// leaveOut notes the doubt that remains about a name that has no folder to show, or else returns its error.
func (l *List) leaveOut(name string, err error) error {
	if c := client.CaveatOf(err); c.Forked || c.Unanchored {
		l.Doubted, l.Forked, l.Unanchored = append(l.Doubted, name), l.Forked || c.Forked, l.Unanchored || c.Unanchored
	}
	switch {
	case errors.Is(err, client.ErrGap):
		l.Gap, l.Unread = true, append(l.Unread, name)
	case errors.Is(err, ErrNewerFormat):
		l.Newer = append(l.Newer, name)
	case errors.Is(err, ErrFormat):
		l.Unconfirmed = l.Unconfirmed || errors.Is(err, client.ErrRefused)
	case errors.Is(err, client.ErrRefused):
		if l.Unconfirmed = true; !errors.Is(err, client.ErrDeleted) {
			l.Unanswered = append(l.Unanswered, name)
		}
	case !errors.Is(err, client.ErrAbsent):
		return err
	}
	return nil
}
