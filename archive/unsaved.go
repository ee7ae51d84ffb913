package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"maps"
	"os"
	"slices"
	"strings"

	"lanternpost.org/lanternpost/client"
)

// This file sees to it that a restore replaces or deletes only what some revision has at that path. See journal/restoring.md.

// A KeptError names what a restore has left as it was, since no revision is known to have those bytes at that path.
type KeptError struct {
	Paths []string // in order
	// Unknown says why some revision could not be read, if that is so. It may have them.
	Unknown error

	unread int // how many of them could not be read themselves
}

// keptNamed is how many paths the text of a KeptError has.
const keptNamed = 100

func (e *KeptError) Error() string {
	text := fmt.Sprintf("%d files are kept as they were, since no revision has their bytes at their paths", len(e.Paths))
	if e.Unknown != nil {
		text = fmt.Sprintf("%d files are kept as they were, since it is not known whether a revision has their bytes (%v)", len(e.Paths), e.Unknown)
	} else if e.unread > 0 {
		text = fmt.Sprintf("%d files are kept as they were, since they are not known to be in any revision; %d of them could not be read", len(e.Paths), e.unread)
	}
	for _, at := range e.Paths[:min(len(e.Paths), keptNamed)] {
		text += fmt.Sprintf("\nkept %q", at)
	}
	if len(e.Paths) > keptNamed {
		text += fmt.Sprintf("\nand %d more", len(e.Paths)-keptNamed)
	}
	return text
}

func (e *KeptError) Unwrap() error { return e.Unknown }

var errUnsaved = errors.New("what has that name now was never saved")

// A local is something in the target, as it was when it was looked at.
type local struct {
	at   string
	info fs.FileInfo
	like likeness // zero for a folder
}

// beforeReading is replaced by tests. It is called between finding a file and reading it.
var beforeReading = func(name string) {}

// look returns nil if a path has nothing, or a folder. A file that goes before it is read is not taken for one that cannot be read.
func (r *restorer) look(at string) (l *local) {
	for range attempts {
		info, err := r.root.Lstat(at)
		if err != nil || info.IsDir() {
			return nil
		} else if l != nil && os.SameFile(l.info, info) && l.info.Mode() == info.Mode() {
			break
		}
		beforeReading(at)
		if l = r.localOf(at, info); l.like != unreadable {
			break
		}
	}
	return l
}

func (r *restorer) localOf(at string, info fs.FileInfo) *local {
	if info.IsDir() {
		return &local{at: at, info: info}
	}
	defer r.letRead(at)()
	l := &local{at, info, likenessAt(r.root, at, info)}
	if l.like == unreadable && (info.Mode().IsRegular() || info.Mode().Type() == fs.ModeSymlink) {
		r.noteUnread(at)
	}
	return l
}

// noteUnread remembers that a file could not be compared. If it is kept, it is not known to have been edited.
func (r *restorer) noteUnread(at string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.unread[at] = true
}

// mayLackSome reports whether a file that is kept in an entry's place may merely be old.
func (r *restorer) mayLackSome() bool {
	return r.kept.Unknown != nil || slices.ContainsFunc(r.kept.Paths, func(at string) bool {
		_, stored := r.stored[keyOf(at)]
		return r.unread[at] && (stored || !r.Sync)
	})
}

// isIn reports whether an entry of a folder is the same as a local.
func (r *restorer) isIn(f *Folder, e Entry, l *local) bool {
	if e.Kind == Dir || l.info.IsDir() {
		return e.Kind == Dir && l.info.IsDir()
	} else if e.Kind != File || e.hasDigest() {
		return l.like == likenessOf(e)
	}
	var same bool
	file, err := r.open(l.at)
	if err == nil {
		defer file.Close()
		same, err = f.source(r.network).matches(e, file)
	}
	if err != nil && l.info.Mode().IsRegular() {
		r.noteUnread(l.at)
	}
	return same
}

// mustWait reports whether an entry would take the place of something else. It is then put off until the revisions have been asked about all such.
func (r *restorer) mustWait(e Entry) bool {
	if info, err := r.root.Lstat(e.Path); err != nil || r.asked || isAlias(r.root, e.Path) || info.IsDir() && !r.Sync || !info.IsDir() && r.Overwrite {
		return false
	}
	l := r.look(e.Path)
	same := l != nil && r.isIn(r.folder, e, l)
	r.mu.Lock()
	defer r.mu.Unlock()
	if same {
		r.spare[e.Path] = l
	} else if r.waiting = append(r.waiting, e); l != nil {
		r.doubtful[e.Path] = l
	}
	return !same
}

// isSpare reports whether a local may go from e's path: it has the bytes that were judged there, or e's own.
// Its size and times show nothing, since a program may keep them, and some disks have no time of last change.
func (r *restorer) isSpare(e Entry, l *local) bool {
	r.mu.Lock()
	then := r.spare[e.Path]
	r.mu.Unlock()
	return l != nil && (then != nil && then.like == l.like || r.isIn(r.folder, e, l))
}

// isWorthFetching reports whether an entry that has had to wait is likely to get its place.
func (r *restorer) isWorthFetching(e Entry) bool {
	r.mu.Lock()
	judged := r.spare[e.Path] != nil
	r.mu.Unlock()
	if judged || r.Overwrite {
		return true
	}
	l := r.look(e.Path)
	return l == nil || r.isSpare(e, l)
}

// keep notes a path that is left as it was.
func (r *restorer) keep(at string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.unread[at] {
		r.kept.unread++
	}
	r.kept.Paths = append(r.kept.Paths, at)
}

// fewPaths is how many paths are looked up one by one. More take a walk of each index.
const fewPaths = 32

// judge goes through the folder's revisions, newest first, until it has found all the files and links among some locals. What it finds is spare.
// It goes only by a confirmed log, since any other may list revisions that have been pruned.
func (r *restorer) judge(locals map[string]*local) {
	var sought string // one that is still to be found
	seeks := func() bool {
		if l := locals[sought]; l != nil && !l.info.IsDir() {
			return true
		}
		for at, l := range locals {
			if sought = at; !l.info.IsDir() {
				return true
			}
		}
		return false
	}
	if r.Overwrite || !seeks() {
		return
	}
	var blurs bool
	if r.has(strings.ToUpper(sought)) && r.has(strings.ToLower(sought)) { // the probe would change the time of a folder that is kept
		blurs, _ = ignoresCase(r.root, sought)
	}
	var unknown error
	for old, err := range r.keptRevisions(r.network) {
		if err == nil {
			err = r.findIn(r.network, old, locals, blurs)
		}
		if !errors.Is(err, ErrFormat) {
			unknown = cmp.Or(unknown, err)
		}
		if !seeks() || r.network.Err() != nil {
			break
		}
	}
	if unknown = cmp.Or(unknown, context.Cause(r.network)); unknown != nil && seeks() {
		r.kept.Unknown = fmt.Errorf("%w: %v", client.ErrRefused, unknown)
	}
}

// keptRevisions yields, newest first, the revisions of the folder or object that do not wait to be erased, or why one cannot be had.
func (r *restorer) keptRevisions(ctx context.Context) iter.Seq2[*Folder, error] {
	f, name := r.folder, r.folder.Name
	if f.isObject {
		name = f.Block.Proof.Proposal.Name
	}
	a := &Archive{blocks: f.archive.chunks, chunks: f.archive.chunks, unhidden: f.archive.unhidden, timeout: f.archive.timeout, Cache: r.pages}
	return func(yield func(*Folder, error) bool) {
		var history []*client.Block
		err := a.persist(ctx, func() (err error) {
			if history, err = a.log(ctx, a.chunks, name); err == nil && len(history) > 0 && !confirmed(history[0]) {
				return fmt.Errorf("%w: the list of revisions is unconfirmed", client.ErrRefused)
			}
			return err
		})
		if err != nil {
			yield(nil, err)
			return
		} else if len(history) > 0 && history[0].Deleted {
			return
		}
		heads := make([]*ObjectHead, len(history))
		for i, b := range history {
			if b.Deleted || !f.isObject && !mayBeManifest(b) {
				continue
			}
			var old *Folder
			err := a.persist(ctx, func() (err error) {
				old, err = a.openAs(ctx, name, client.GetOptions{Revision: b.Revision, AnyHolder: true}, parseRoot)
				return err
			})
			if err == nil && old.isObject {
				o, _ := ParseObject(old.Block.Data)
				heads[i] = &o.ObjectHead
				isDeleted := func(v *ObjectVersion) bool { return v.ID == o.Version && v.Deleted }
				if !f.isObject || o.Marker || slices.ContainsFunc(ObjectVersions(history[:i+1], heads[:i+1]), isDeleted) {
					continue
				}
				old.rename(f.ObjectPath())
			}
			if !yield(old, err) || f.isObject && err != nil && !errors.Is(err, ErrFormat) { // it may have deleted older versions
				return
			}
		}
	}
}

// findIn takes those that one revision has out of some locals. If the disk blurs names, the revision may have them in another case.
func (r *restorer) findIn(ctx context.Context, old *Folder, locals map[string]*local, blurs bool) error {
	spellings := make(map[string]string)
	if blurs {
		for at := range locals {
			spellings[strings.ToUpper(at)] = at
		}
	}
	visit := func(e Entry) error {
		l := locals[e.Path]
		if l == nil && blurs {
			l = locals[spellings[strings.ToUpper(e.Path)]]
		}
		if l != nil && r.isIn(old, e, l) {
			r.mu.Lock()
			defer r.mu.Unlock()
			r.spare[l.at] = l
			delete(locals, l.at)
		}
		return nil
	}
	if len(locals) > fewPaths || blurs {
		return old.Walk(ctx, visit)
	}
	for _, at := range slices.Collect(maps.Keys(locals)) {
		e, err := old.find(ctx, at)
		if err != nil {
			return err
		}
		_ = visit(e)
	}
	return nil
}

// finishWaiting restores the entries that were put off, and with Sync deletes what the revision does not have.
func (r *restorer) finishWaiting() error {
	defer r.shutAgain()
	var extras []extra
	whole := r.Sync && r.misses == 0
	if whole { // or else a file here may be the last copy of one that could not be fetched
		extras = r.extrasIn("", "")
	}
	r.judge(r.doubtful)
	r.asked = true
	blocked := make(map[string]bool)
	for _, e := range r.waiting {
		blocked[e.Path] = true
	}
	var inTheWay, others []extra
	for _, x := range extras {
		if blocked[x.top] {
			inTheWay = append(inTheWay, x)
		} else {
			others = append(others, x)
		}
	}
	r.remove(inTheWay, true)
	slices.SortFunc(r.waiting, func(a, b Entry) int { return cmp.Compare(sortKey(a.Path), sortKey(b.Path)) })
	var err error
	for _, e := range r.waiting {
		if info, absent := r.root.Lstat(e.Path); absent == nil && info.IsDir() && whole {
			if slices.ContainsFunc(r.left, func(at string) bool { return strings.HasPrefix(at+"/", e.Path+"/") }) {
				r.miss(fmt.Errorf("restore %q: %w", e.Path, errInTheWay))
			} // or else something in it is kept, or the comparison at the end finds it
		} else if !r.isWorthFetching(e) {
			r.keep(e.Path)
		} else if err = r.place(e); err != nil {
			break
		}
	}
	if err == nil {
		err = r.startPack()
	}
	if err = r.idle(err); err == nil && r.misses == 0 {
		r.remove(others, false)
	}
	return cmp.Or(err, context.Cause(r.files.ctx))
}
