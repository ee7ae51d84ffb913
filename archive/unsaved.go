package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"syscall"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/storage/home"
)

// This file sees to it that a restore replaces or deletes only what some revision has at that path. See journal/restoring.md.

// A KeptError names what a restore has left as it was, since no revision is known to have those bytes at that path.
type KeptError struct {
	Paths []string // in order
	// Unknown says why some revision could not be read, if that is so. It may have them.
	Unknown error
}

// keptNamed is how many paths the text of a KeptError has.
const keptNamed = 100

func (e *KeptError) Error() string {
	text := fmt.Sprintf("%d files are kept as they were, since no revision has their bytes at their paths", len(e.Paths))
	if e.Unknown != nil {
		text = fmt.Sprintf("%d files are kept as they were, since it is not known whether a revision has their bytes (%v)", len(e.Paths), e.Unknown)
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
	info fs.FileInfo
	like likeness
}

// look returns nil if a path has nothing, or a folder.
func (r *restorer) look(at string) *local {
	info, err := r.root.Lstat(at)
	if err != nil || info.IsDir() {
		return nil
	}
	return &local{info, likenessAt(r.root, at, info)}
}

// isIn reports whether an entry of a folder is the same as what is at its path.
func (r *restorer) isIn(f *Folder, e Entry, l *local) bool {
	if e.Kind != File || e.hasDigest() {
		return e.Kind != Dir && l.like == likenessOf(e)
	}
	file, _, err := openFile(r.root, e.Path)
	if err != nil {
		return false
	}
	defer file.Close()
	same, _ := f.source(r.network).matches(e, file)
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
		r.spare[e.Path] = l.info
	} else if r.waiting = append(r.waiting, e); l != nil {
		r.doubtful[e.Path] = l
	}
	return !same
}

// isSpare reports whether what is at a path now may go. It may have been written since it was judged, or by another restore.
func (r *restorer) isSpare(e Entry) bool {
	now, err := r.root.Lstat(e.Path)
	if r.Overwrite || errors.Is(err, fs.ErrNotExist) || err == nil && (now.IsDir() || isAlias(r.root, e.Path)) { // nothing replaces a folder or an alias
		return true
	} else if err != nil {
		return errors.Is(err, syscall.ENAMETOOLONG) || errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EILSEQ) // nothing can have such a name
	}
	r.mu.Lock()
	then := r.spare[e.Path]
	r.mu.Unlock()
	if then != nil && os.SameFile(then, now) && then.Size() == now.Size() && then.ModTime().Equal(now.ModTime()) {
		return true
	}
	l := r.look(e.Path)
	return l != nil && r.isIn(r.folder, e, l)
}

// keep notes a path that is left as it was.
func (r *restorer) keep(at string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.kept.Paths = append(r.kept.Paths, at)
}

// fewPaths is how many paths are looked up one by one. More take a walk of each index.
const fewPaths = 32

// judge goes through the folder's revisions, newest first, until it has found all of some locals. Those that it finds are spare.
func (r *restorer) judge(locals map[string]*local) {
	if len(locals) == 0 || r.Overwrite {
		return
	}
	f, ctx := r.folder, r.network
	a := &Archive{blocks: f.archive.chunks, chunks: f.archive.chunks, unhidden: f.archive.unhidden, timeout: f.archive.timeout, Cache: r.pages}
	var history []*client.Block
	unknown := a.persist(ctx, func() (err error) {
		history, err = a.log(ctx, a.chunks, f.Name)
		return err
	})
	if unknown == nil && len(history) > 0 && !confirmed(history[0]) {
		unknown = errors.New("the list of revisions is unconfirmed")
	} else if len(history) > 0 && history[0].Deleted { // they wait to be erased, as do those that a prune has taken out of the log
		history = nil
	}
	for _, b := range history {
		if len(locals) == 0 || ctx.Err() != nil {
			break
		} else if !mayBeManifest(b) {
			continue
		}
		var old *Folder
		err := a.persist(ctx, func() (err error) {
			old, err = a.open(ctx, f.Name, client.GetOptions{Revision: b.Revision, AnyHolder: true})
			return err
		})
		if err == nil {
			err = r.findIn(ctx, old, locals)
		}
		if !errors.Is(err, ErrFormat) {
			unknown = cmp.Or(unknown, err)
		}
	}
	if unknown = cmp.Or(unknown, context.Cause(ctx)); unknown != nil && len(locals) > 0 {
		r.kept.Unknown = fmt.Errorf("%w: %v", client.ErrRefused, unknown)
	}
}

// findIn takes those that one revision has out of some locals.
func (r *restorer) findIn(ctx context.Context, old *Folder, locals map[string]*local) error {
	visit := func(e Entry) error {
		if l := locals[e.Path]; l != nil && r.isIn(old, e, l) {
			r.mu.Lock()
			defer r.mu.Unlock()
			r.spare[e.Path] = l.info
			delete(locals, e.Path)
		}
		return nil
	}
	if len(locals) > fewPaths {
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

// clear removes what stands where a folder is to be, or a file that the revision does not have.
func (r *restorer) clear(at string) error {
	err := r.alter(at, func() error {
		if !r.isSpare(Entry{Path: at, Kind: Dir}) {
			return errUnsaved
		}
		return r.root.Remove(at)
	})
	if errors.Is(err, errUnsaved) {
		r.keep(at)
	}
	return err
}

// finishWaiting restores the entries that were put off, and with Sync deletes what the revision does not have.
func (r *restorer) finishWaiting() error {
	var extras []string
	whole := r.Sync && r.misses == 0
	if whole { // or else a file here may be the last copy of one that could not be fetched
		extras = r.extrasIn("", false)
	}
	r.judge(r.doubtful)
	r.asked = true
	blocked := make(map[string]bool)
	for _, e := range r.waiting {
		blocked[e.Path] = true
	}
	inTheWay := func(at string) bool {
		for ; at != "" && !blocked[at]; at = parent(at) {
		}
		return at != ""
	}
	r.remove(extras, inTheWay)
	slices.SortFunc(r.waiting, func(a, b Entry) int { return cmp.Compare(sortKey(a.Path), sortKey(b.Path)) })
	var err error
	for _, e := range r.waiting {
		if info, absent := r.root.Lstat(e.Path); absent == nil && info.IsDir() && whole {
			continue // something in it is kept, or else the comparison at the end finds it
		} else if !r.isSpare(e) {
			r.keep(e.Path)
		} else if err = r.place(e); err != nil {
			break
		}
	}
	if err == nil {
		err = r.startPack()
	}
	if err = r.idle(err); err == nil && r.misses == 0 {
		r.remove(extras, func(at string) bool { return !inTheWay(at) })
	}
	return cmp.Or(err, context.Cause(r.files.ctx))
}

// extrasIn returns what a folder of the target has and the revision does not, each folder after its contents.
func (r *restorer) extrasIn(dir string, isExtra bool) (extras []string) {
	list, err := readDir(r.root.FS(), path.Join(".", dir))
	if err != nil {
		r.miss(fmt.Errorf("sync %q: %w", path.Join(".", dir), err))
	}
	isHome := home.IsHome(filepath.Join(r.target, dir))
	for _, item := range list {
		at := path.Join(dir, item.Name())
		kind, stored := r.stored[keyOf(at)]
		switch {
		case stored && !isExtra && (kind == Dir || !item.IsDir()):
			if kind == Dir && item.IsDir() {
				extras = append(extras, r.extrasIn(at, false)...)
			}
		case !stored && r.isOtherSpelling(at):
		case (draftPattern.MatchString(item.Name()) || markerPattern.MatchString(item.Name())) && !item.IsDir():
			if isExtra { // the other folders have been swept
				removeIfAbandoned(r.root, at)
			}
		case isHome && home.Keeps(item.Name()):
			r.miss(fmt.Errorf("sync %q: %w", at, errHome))
		case item.IsDir():
			extras = append(append(extras, r.extrasIn(at, true)...), at)
		case item.Type()&^fs.ModeSymlink == 0:
			if extras = append(extras, at); !r.Overwrite {
				if l := r.look(at); l != nil {
					r.doubtful[at] = l
				}
			}
		}
	}
	return extras
}

// isOtherSpelling reports whether the disk lists one of the revision's entries under this path.
func (r *restorer) isOtherSpelling(at string) bool {
	hash := keyOf(r.blur(at))
	if _, claimed := r.claimed[[8]byte(hash[:])]; !claimed {
		return false
	}
	same, _ := ignoresCase(r.root, at)
	return same || r.normalizing
}

// remove deletes some of the extras. A folder stays if anything in it has.
func (r *restorer) remove(extras []string, some func(at string) bool) {
	for _, at := range extras {
		if !some(at) || r.network.Err() != nil {
			continue
		}
		if info, err := r.root.Lstat(parent(at) + "/."); parent(at) != "" && err == nil && info.Mode()&0o700 != 0o700 {
			_ = r.root.Chmod(parent(at), info.Mode()|0o700) // an earlier revision had it read-only
		}
		if err := r.clear(at); err != nil && !errors.Is(err, errUnsaved) && !errors.Is(err, syscall.ENOTEMPTY) && !errors.Is(err, fs.ErrNotExist) {
			r.miss(fmt.Errorf("sync %q: %w", at, err))
		}
	}
}
