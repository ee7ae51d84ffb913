package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

// namesAtOnce is how many blocks or folders of a collection are looked into at once.
const namesAtOnce = 64

// CheckOptions are the choices of [Archive.Check]. The zero value will do.
type CheckOptions struct {
	Revision proof.Revision // of the one name, in place of its newest
	// Quick takes each member's word that it has the bytes of the proof that it shows, so that no disk reads a copy. It is off because
	// it finds no rot that members have yet to notice. Set it for a first look at a large collection. journal/check.md has the gain.
	Quick bool
	// RepairFrom is a copy of the folder on this machine, from which chunks that are not found are uploaded again.
	// For a block it is the file. It may also be a folder that has such copies under their names.
	RepairFrom string
	// Sampled, if set, lets a check that was interrupted resume. What is in it is checked again, but only as with Quick.
	Sampled  NameSet
	Progress *Progress
}

// A NameSet has the blocks and revisions of which every member has shown a sample. It is used concurrently.
type NameSet interface {
	Has(name string) bool
	Add(name string)
}

// A Report is what a check has found. It names a file as FOLDER/PATH, and
// a part of a folder's index as the folder in which that begins, with a final slash. No name is in two lists.
type Report struct {
	Checked int      `json:"checked"` // files, and blocks that are no folders
	Blocks  int      `json:"blocks"`  // in which those and their indexes are kept
	Bytes   int64    `json:"bytes"`
	Lost    []string `json:"lost"`    // with a block that every member has shown that it lacks
	Unknown []string `json:"unknown"` // with a block that was not found, although that proves no loss
	AtRisk  []string `json:"at_risk"` // with a block that only some members show
	// Repaired has those that were lost or unknown, and that Uploaded bytes from the copy have brought back.
	Repaired []string `json:"repaired,omitempty"`
	Uploaded int64    `json:"uploaded,omitempty"`
	// Doubts say why there may be names, or newer revisions, that were not checked.
	Doubts []string    `json:"doubts"`
	Gap    bool        `json:"gap,omitempty"` // one of those is that a cohort has lost terms
	Peers  []Shortfall `json:"peers"`         // the worst first
}

// A Shortfall is a member that has not shown some blocks, with the reason for one of them.
type Shortfall struct {
	Peer   proof.Key `json:"peer"`
	Blocks int       `json:"blocks"`
	Reason string    `json:"reason"`
}

// Check has every holder of a folder or a block show that it has the bytes, by hashing them and sending a sample.
// With an empty name it checks the newest revision of everything in the collection. What it finds is in the report, and is no error.
func (a *Archive) Check(ctx context.Context, l Locator, name string, o CheckOptions) (*Report, error) {
	o.Progress = cmp.Or(o.Progress, new(Progress))
	if name == "" && !o.Revision.IsZero() {
		return nil, fmt.Errorf("%w: a revision belongs to one name, so give that too", client.ErrBadInput)
	} else if err := checkCopy(o.RepairFrom); err != nil {
		return nil, err
	}
	first, err := a.audit(ctx, l, name, o)
	if err == nil && a.isAnyBack(ctx, l, first.unheard) {
		first, err = a.audit(ctx, l, name, o)
	}
	last, uploaded := first, int64(0)
	// A list or a page that is back may lead to more chunks that are missing.
	for tried := make(map[string]bool); err == nil && o.RepairFrom != ""; {
		var bytes int64
		if bytes, err = last.mend(ctx, tried); bytes == 0 || err != nil {
			break
		}
		uploaded += bytes
		last, err = a.audit(ctx, l, name, o)
	}
	if err != nil {
		return nil, err
	}
	r := last.report()
	if name == "" && r.Blocks == 0 { // a mistyped collection must not pass for a sound one
		if _, err := a.caller.Registration(ctx); err != nil {
			return nil, err
		}
	}
	r.Uploaded = uploaded
	r.Repaired = slices.DeleteFunc(slices.Concat(first.named(lost), first.named(unknown)), func(name string) bool { return last.plights[name] >= unknown })
	slices.Sort(r.Repaired)
	return r, nil
}

// An audit is one pass of a check. The search's lock guards its fields too.
type audit struct {
	*search
	names  errgroup.Group
	tops   int // blocks and manifests
	doubts []string
	gap    atomic.Bool

	// These are kept for mending.
	folders      map[string]*Manifest
	unheldBlocks map[string]*client.Whereabouts
}

func (a *Archive) audit(ctx context.Context, l Locator, name string, o CheckOptions) (_ *audit, err error) {
	c := &audit{search: a.newSearch(ctx, l), folders: make(map[string]*Manifest), unheldBlocks: make(map[string]*client.Whereabouts)}
	c.CheckOptions, c.auditing = o, true
	c.names.SetLimit(namesAtOnce)
	o.Progress.Total.Store(0)
	o.Progress.Done.Store(0)
	if name != "" {
		err = c.top(name, false)
	} else if err = c.collection(); err != nil {
		c.fail(err)
	}
	c.names.Wait()
	return c, c.finish(err)
}

// collection starts a check of every block that members list, and of every folder that the list of folders has besides.
func (c *audit) collection() error {
	added, err := c.archive.catalogue(c.ctx, "")
	if err != nil {
		c.doubt("the list of folders could not be read: %v", err)
	}
	unlisted := make(map[string]bool)
	for _, name := range added.names {
		unlisted[name] = true
	}
	start := func(name string, listed bool) error {
		return c.start(&c.names, func() error {
			if err := c.top(name, listed); !errors.Is(err, client.ErrAbsent) { // it was deleted, or its add never ended
				return err
			}
			return nil
		})
	}
	caveat, err := c.archive.EachBlock(c.ctx, "", func(e client.Entry, _ client.Caveat) error {
		delete(unlisted, e.Name)
		return start(e.Name, true)
	})
	switch {
	case err != nil:
		return err
	case caveat.Gap:
		c.gap.Store(true)
		c.doubt("some cohort has lost terms, so blocks may be missing from the collection's listing")
	case caveat.Unconfirmed:
		c.doubt("too few members of some cohort answered, so blocks may be missing from the collection's listing")
	}
	for name := range unlisted {
		if err := start(name, false); err != nil {
			return err
		}
	}
	return nil
}

// top checks the block that has a name and, if that is a manifest, starts to check all below it.
func (c *audit) top(name string, listed bool) error {
	w, err := c.ask(name, client.WhereOptions{Revision: c.Revision, NoBytes: true, Expected: listed})
	if errors.Is(err, client.ErrGap) || err == nil && c.Revision.IsZero() && w.Gap {
		c.gap.Store(true)
	}
	switch {
	case errors.Is(err, client.ErrRefused), errors.Is(err, client.ErrGap):
		c.note(name, verdict{plight: unknown})
		c.doubt("%v", err)
		return nil
	case err != nil:
		return err
	case c.Revision.IsZero() && w.Gap:
		c.doubt("lost terms may have held a revision of %q after %v", name, w.Revision)
	case w.Unconfirmed:
		c.doubt("too few members confirm that revision %v of %q is the newest", w.Revision, name)
	case w.Deleted:
		return fmt.Errorf("%q: %w: %w", name, client.ErrAbsent, client.ErrDeleted)
	}
	if w.Deleted {
		return nil
	}
	m, err := c.manifest(name, w)
	c.note(name, judge(name, w))
	c.mu.Lock()
	if c.tops++; len(w.Holders) == 0 {
		c.unheldBlocks[name] = w
	} else if m != nil && c.RepairFrom != "" {
		c.folders[name] = m
	}
	c.mu.Unlock()
	if m != nil {
		c.Progress.Total.Add(m.Bytes)
		err = c.folder(name, m)
	} else {
		c.countFile()
		c.Progress.Total.Add(int64(w.Size))
		c.Progress.Done.Add(int64(w.Size))
	}
	if errors.Is(err, errUnheld) && !errors.Is(err, errUnheard) {
		c.note(name, verdict{plight: lost})
	} else if err != nil { // one folder that cannot be read must not hide what is wrong with the others
		c.note(name, verdict{plight: unknown})
		c.doubt("%q could not be read: %v", name, err)
	}
	return context.Cause(c.ctx)
}

// manifest returns the manifest that a block holds, or nil if it holds none or has no holder.
func (c *audit) manifest(name string, w *client.Whereabouts) (*Manifest, error) {
	if len(w.Holders) == 0 || w.Size == 0 || w.Size > maxManifestBytes {
		return nil, nil
	}
	data := w.Data
	if data == nil {
		err := c.archive.persist(c.ctx, func() error {
			b, err := c.archive.get(c.ctx, c.archive.chunks, name, client.GetOptions{Revision: w.Revision, AnyHolder: true})
			if err == nil {
				data = b.Data
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	if m, err := parseRoot(data); err == nil {
		return &m, nil
	} else if errors.Is(err, ErrNewerFormat) {
		return nil, err
	}
	return nil, nil
}

func (c *audit) doubt(format string, args ...any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.doubts = append(c.doubts, fmt.Sprintf(format, args...))
}

func (c *audit) report() *Report {
	peers := slices.SortedFunc(maps.Values(c.shortfalls), func(a, b Shortfall) int { return cmp.Or(b.Blocks-a.Blocks, a.Peer.Compare(b.Peer)) })
	slices.Sort(c.doubts)
	return &Report{
		Checked: c.files, Blocks: c.chunks + c.tops, Bytes: c.Progress.Total.Load(),
		Lost: c.named(lost), Unknown: c.named(unknown), AtRisk: c.named(atRisk),
		Doubts: append([]string{}, c.doubts...), Gap: c.gap.Load(), Peers: append([]Shortfall{}, peers...),
	}
}
