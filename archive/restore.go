package archive

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"math/bits"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/protocol/client/survey"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/wire"
)

// RestoreOptions are the choices of [Folder.Restore]. The zero value will do.
type RestoreOptions struct {
	// Path restores only this file, link or folder, in its usual place below the target.
	// The folders that lead to it keep their permissions, and nothing in their place is replaced.
	// One that leads to the top of the folder, or above it, is [client.ErrBadInput].
	Path string
	// Sync also deletes what the folder does not have, and succeeds only if the target then matches it. It cannot go with Path.
	// It is off because a target may have other files on purpose. Set it for a mirror.
	Sync bool
	// Overwrite replaces and deletes even what no revision has. It is off because that may be the only copy. See journal/restoring.md.
	Overwrite bool

	Progress *Progress
}

// Restore writes f into dir, which it makes if need be. Only then, or with Sync, does dir get the permissions and time of the folder's top.
//
// What it has written survives a power cut once it returns.
// A file that is already right is not fetched, so to resume, call it again. A large file that was cut short
// stays as a hidden draft, and the next call goes on from there.
// One that differs is replaced whole or not at all, and only if some revision has its bytes at that path.
// The others are kept, and so is one that is edited meanwhile. They are named in a [KeptError]. Files that f does not name are left alone. Whatever f holds and whatever links dir holds, nothing
// is written outside dir, nor more files, bytes, folders and links than f's manifest says.
//
// From its first change until nothing is missing, dir has a hidden marker, and [Archive.Add] refuses it. A file that is kept is not missing.
//
// What the network cannot serve does not stop the rest. The error then names
// each such file or folder, up to a few MiB of text, and is [client.ErrRefused]. Nor does a folder that stands where a file should: it is named, and left alone.
// If dir's disk ignores case or how accents are written, so is a file or link that has an earlier one's path in another spelling.
// Whatever the disk will not take is named and left out too, but a file of which it refuses only the permissions or time is kept, and counted in the error.
// A folder that is left out is named
// for all that is in it, which is counted, and is put nowhere else.
//
// Where dir is a home or has one below it, whatever has the name of one of that home's own files or folders is named and left out.
// A dir inside such a folder is [client.ErrBadInput].
func (f *Folder) Restore(ctx context.Context, dir string, o RestoreOptions) error {
	if below := path.Clean("./" + o.Path); o.Path != "" && (below == "." || !filepath.IsLocal(below)) {
		return fmt.Errorf("%w: the path %q leads to nothing inside the folder; to restore all of it, give no path", client.ErrBadInput, o.Path)
	}
	if o.Sync && o.Path != "" {
		return fmt.Errorf("%w: only a whole folder can be synced, so give no path", client.ErrBadInput)
	}
	if name := home.OwnName(dir, home.IsHome); name != "" {
		return fmt.Errorf("%w: %s belongs to a home, which keeps its %s there; name another folder", client.ErrBadInput, dir, name)
	}
	start, err := f.Lookup(ctx, path.Clean("/"+o.Path))
	if err != nil {
		return err
	}
	perm := fs.ModePerm
	if f.own != nil {
		perm = f.own.Perm | 0o700
	}
	_, absent := os.Stat(dir)
	if err := makeTarget(dir, perm); err != nil {
		return err
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	r := &restorer{RestoreOptions: o, folder: f, root: root, progress: cmp.Or(o.Progress, new(Progress)), files: newTransfers(ctx), entered: make(map[pathKey]*enteredDir), leftOut: make(map[pathKey]bool), claimed: make(map[[8]byte]Kind), leftovers: make(map[string][]string), unread: make(map[string]bool)}
	r.target = home.RealPath(dir)
	r.targetIsHome = home.IsHome(r.target)
	r.stored, r.spare, r.doubtful, r.pages = make(map[pathKey]Kind), make(map[string]*local), make(map[string]*local), NewCache(windowBytes)
	r.network, r.hangUp = context.WithCancelCause(r.files.ctx)
	defer r.hangUp(nil)
	r.sweep(".")
	if err = r.takeTop(errors.Is(absent, fs.ErrNotExist)); err == nil {
		err = r.idle(r.all(r.network, start))
	}
	if err == nil {
		err = r.finishWaiting()
	}
	err = r.files.finish(err)
	if len(r.kept.Paths) > 0 {
		r.kept.Paths, r.missed = sortedSet(r.kept.Paths), append(r.missed, &r.kept)
	}
	if err == nil && !r.unlisted && !errors.Is(context.Cause(r.network), errNetworkGone) { // or else their files may not have had their turn
		r.dropLeftovers()
	}
	if err == nil && r.misses == 0 && !r.mayLackSome() {
		r.unmark(o.Sync && len(r.missed) == 0 && r.confirmMirror(ctx))
	} else if !errors.Is(err, ErrFormat) {
		r.leaveMarker()
	}
	defer r.marker.Close()
	if err != nil {
		r.dirs = slices.DeleteFunc(r.dirs, func(d *enteredDir) bool { return !d.found })
		if r.top != nil && !r.top.found { // that is left to the run which finishes
			r.top = nil
		}
		r.finishDirs(r.top)
		return errors.Join(append(r.missed, err)...)
	}
	r.finishDirs(r.top)
	if r.unset > 0 {
		r.missed = append(r.missed, fmt.Errorf("%d files or folders are in place, but could not be given their permissions or times: %w", r.unset, r.firstUnset))
	}
	if errors.Is(context.Cause(r.network), errNetworkGone) {
		return fmt.Errorf("%w\n%w, and %d files or folders are missing", errors.Join(r.missed...), errNetworkGone, r.misses)
	} else if r.misses > 0 {
		return fmt.Errorf("%w\n%d files or folders could not be had or put in place, and the rest are restored", errors.Join(r.missed...), r.misses)
	}
	return errors.Join(r.missed...)
}

var (
	errInTheWay = errors.New("something of another kind has that name; move it away")
	errKey      = fmt.Errorf("it is a secret key, and is never replaced: %w", errInTheWay)
	errHome     = errors.New("a home keeps its secret key or another of its own files under that name; restore this path into another folder")
	errUnfit    = errors.New("this disk cannot hold a link, such a name, or so large a file; use another disk")
	errTwin     = errors.New("the folder has that name in another case or spelling too, and this disk may not tell the two apart; use another disk, or restore this path alone into another folder")
)

type restorer struct {
	RestoreOptions
	folder   *Folder
	root     *os.Root
	progress *Progress
	files    transfers
	running  sync.WaitGroup
	failed   atomic.Pointer[error]
	top      *enteredDir // what the target is to get; nil if it stays as it is
	dirs     []*enteredDir
	entered  map[pathKey]*enteredDir // dirs, each of which was a folder and no link
	leftOut  map[pathKey]bool        // folders that could not be made, and those below them
	claimed  map[[8]byte]Kind        // what came first at each path, by a short hash of its blurred form
	pack     []Entry                 // files of one pack, which will be fetched once for them all
	unlisted bool                    // a part of the index is missing, and with it perhaps the folders of later entries

	stored map[pathKey]Kind // every entry, but only for Sync
	pages  *Cache           // of the indexes of other revisions
	left   []string         // what a sync could not delete or look into
	asked  bool             // those have been asked about all that was waiting

	target       string // the path of root
	targetIsHome bool

	probed, normalizing bool // whether the disk has been asked if it ignores how accents are written, and what it said

	naming     sync.Mutex // held by unlessProtected
	marker     *os.File   // guarded by naming; nil until something has changed
	markerPath string
	room       sync.RWMutex // held by withRoom

	retired map[string][]string // the markers that are to go, by their folders
	shut    []string            // the files that their owner may not read, but only for Sync
	opened  []*local            // the extra folders that letEnter has changed, as they were

	network  context.Context // for every fetch; it ends once nothing answers, so that the rest is named without waiting
	hangUp   context.CancelCauseFunc
	probing  sync.Mutex // held by checkNetwork
	answered time.Time  // when that last had an answer

	mu          sync.Mutex
	waiting     []Entry           // those that would take the place of something else
	doubtful    map[string]*local // what is in their way, and with Sync the extras
	spare       map[string]*local // what may go, as it was when that was found out
	kept        KeptError
	unread      map[string]bool     // the files that some reading has failed on
	leftovers   map[string][]string // abandoned drafts, by their stem
	markers     []string            // that it has come across
	missed      []error
	misses      int // also those that are not in missed
	missedBytes int
	unset       int // entries that lack their permissions or times
	firstUnset  error
}

// maxMissedBytes bounds the text of the errors that are kept. It names some 20,000 files with ordinary paths.
const maxMissedBytes = 4 << 20

// An enteredDir has no path of its own, since a few stored bytes can stand for a very long one.
type enteredDir struct {
	in       *enteredDir // nil for the target
	name     string
	perm     fs.FileMode
	modified time.Time
	found    bool // it was there already, and only leads to what is restored
	isHome   bool // it was one before anything was restored into it
}

func (d *enteredDir) path() string {
	var names []string
	for ; d != nil; d = d.in {
		names = append(names, d.name)
	}
	slices.Reverse(names)
	return strings.Join(names, "/")
}

// finishDirs comes last: writing in a folder changes its time, and it may be read-only. With no top, the target stays as it is.
func (r *restorer) finishDirs(top *enteredDir) {
	finish := func(path string, d *enteredDir) {
		r.dropMarkers(r.retired[path])
		dir, err := r.root.Open(path)
		if err == nil {
			if d != nil && d.found {
				_ = setTime(r.root, path, d.modified) // it was not asked for, and may be another user's
				err = r.setAttributes(dir, path, d.perm, time.Time{})
			} else if d != nil {
				err = r.setAttributes(dir, path, d.perm, d.modified)
			}
			err = errors.Join(err, syncDir(dir))
		}
		if err != nil {
			r.miss(fmt.Errorf("restore %q: %w", path, err))
		}
	}
	for _, d := range slices.Backward(r.dirs) {
		finish(d.path(), d)
	}
	finish(".", top)
}

// chmod is replaced by tests.
var chmod = (*os.File).Chmod

// setAttributes gives an open file or folder its permissions and time, as far as the disk allows.
func (r *restorer) setAttributes(file *os.File, name string, perm fs.FileMode, modified time.Time) error {
	info, failure := file.Stat()
	if failure == nil && info.Mode().Perm() != perm.Perm() {
		failure = chmod(file, info.Mode()&^fs.ModePerm|perm.Perm()) // the sticky and set-id bits are not stored, so they stay
	}
	return r.unlessRefused(cmp.Or(failure, setTime(r.root, name, modified)))
}

// unlessRefused notes for later that a disk has refused to set attributes, as it does for all but their owner. It returns any other error.
func (r *restorer) unlessRefused(err error) error {
	if !errors.Is(err, fs.ErrPermission) && !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.unset, r.firstUnset = r.unset+1, cmp.Or(r.firstUnset, err)
	return nil
}

// all restores start, the folders that lead to it, and everything below it.
func (r *restorer) all(ctx context.Context, start Entry) error {
	visit := r.entry
	if start.Path == "" {
		r.progress.Total.Store(r.folder.Bytes)
	} else {
		visit = func(e Entry) error { r.progress.Total.Add(e.Size); return r.entry(e) }
		if start.Size > r.folder.Bytes {
			return errCounts
		} else if err := r.leadTo(ctx, parent(start.Path)); err != nil {
			return err
		} else if err := visit(start); err != nil {
			return err
		}
	}
	unlisted := func(dirs iter.Seq[string], cause error) error {
		r.unlisted = true
		goOn := r.concernsOnlySome(cause)
		for dir := range dirs {
			err := fmt.Errorf("restore %q: its list of files: %w", path.Join(".", dir), cause)
			if !goOn {
				return err
			}
			r.miss(err)
		}
		if !goOn {
			return cause
		}
		return nil
	}
	if start.Kind == Dir {
		if err := r.folder.walk(ctx, walk{source: r.folder.source(ctx), visit: visit, unlisted: unlisted}, start); err != nil {
			return err
		}
	}
	return r.startPack()
}

// leadTo restores a folder and those above it, but nothing in them.
func (r *restorer) leadTo(ctx context.Context, dir string) error {
	if dir == "" {
		return nil
	}
	e, err := r.folder.find(ctx, dir)
	if err == nil && e.Kind != Dir {
		err = fmt.Errorf("%w: %q has entries but is not a folder", ErrFormat, dir)
	}
	if err == nil {
		err = r.leadTo(ctx, parent(dir))
	}
	if err != nil {
		return err
	}
	return r.passThrough(e)
}

// leadBlindly makes a folder and those above it, whose own entries may have been in a part of the index that is missing.
// It makes them private, since they may have been.
func (r *restorer) leadBlindly(dir string) error {
	if dir == "" || r.entered[keyOf(dir)] != nil || r.leftOut[keyOf(dir)] {
		return nil
	} else if err := r.leadBlindly(parent(dir)); err != nil || r.leftOut[keyOf(parent(dir))] {
		return err
	}
	return r.doWithoutDir(dir, r.passThrough(Entry{Path: dir, Perm: 0o700}))
}

// doWithoutDir is doWithout for the outcome of making a folder.
func (r *restorer) doWithoutDir(dir string, err error) error {
	if err == nil {
		return nil
	} else if r.doWithout(fmt.Errorf("%w; all that is in that folder is left out too", err)) != nil {
		return err
	}
	r.leftOut[keyOf(dir)] = true
	return nil
}

func (r *restorer) entry(e Entry) error {
	in := parent(e.Path)
	if r.Sync {
		if r.stored[keyOf(e.Path)] = e.Kind; e.Kind == File && e.Perm&0o400 == 0 {
			r.shut = append(r.shut, e.Path)
		}
	}
	if r.unlisted {
		if err := r.leadBlindly(in); err != nil {
			return err
		}
	}
	// The disk may take the path of a folder that was left out for that of something else, so it is never used.
	if len(r.leftOut) > 0 && in != "" && r.entered[keyOf(in)] == nil {
		if e.Kind == Dir {
			r.leftOut[keyOf(e.Path)] = true
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		r.misses++
		return nil
	}
	claims, err := r.claim(e)
	switch {
	case err != nil && e.Kind == Dir:
		return r.doWithoutDir(e.Path, err)
	case err != nil:
		return r.doWithout(err)
	case e.Kind == Dir:
		return r.doWithoutDir(e.Path, r.dir(e))
	case e.Kind == Link && r.mustWait(e):
		return nil
	case e.Kind == Link:
		if err = r.withRoom(func() error { return r.link(e) }); err != nil {
			for _, key := range claims { // it is in nothing's way
				delete(r.claimed, key)
			}
		}
		return r.doWithout(err)
	}
	return r.place(e)
}

// place starts to restore a file, or restores a link that has had to wait.
func (r *restorer) place(e Entry) error {
	switch {
	case e.Kind == Link:
		return r.doWithout(r.withRoom(func() error { return r.link(e) }))
	case !e.packed || e.Size == 0:
		return r.start(min(e.Size, windowBytes/3), func(context.Context) error {
			if r.alreadyThere(e) {
				r.progress.Done.Add(e.Size)
				return nil
			} else if r.mustWait(e) {
				return nil
			}
			return r.doWithout(r.write(e, r.counting()))
		})
	case e.offset == 0, len(r.pack) > 0 && r.pack[0].content != e.content: // the first of its pack may have been left out
		if err := r.startPack(); err != nil {
			return err
		}
	}
	r.pack = append(r.pack, e)
	return nil
}

// claim refuses an entry that would take an earlier one's place, since the disk blurs names, as exFAT does. Two folders can share one.
// It returns the keys that it has added to r.claimed.
func (r *restorer) claim(e Entry) (added [][8]byte, _ error) {
	if err := r.checkName(e.Path); err != nil {
		return nil, err
	}
	clash := false
	for _, spelling := range slices.Compact([]string{e.Path, decodeLoosely(e.Path)}) {
		hash := keyOf(r.blur(spelling))
		key := [8]byte(hash[:])
		if first, taken := r.claimed[key]; !taken {
			r.claimed[key], added = e.Kind, append(added, key)
		} else if !slices.Contains(added, key) && (first != Dir || e.Kind != Dir) {
			clash = true
		}
	}
	if !clash {
		return added, nil
	}
	same, err := ignoresCase(r.root, e.Path)
	if same || r.normalizing {
		err = errTwin
	} else if errors.Is(err, fs.ErrPermission) { // nothing can be replaced there, and all may be right already
		err = nil
	}
	if err != nil {
		return added, fmt.Errorf("restore %q: %w", e.Path, err)
	}
	return added, nil
}

// checkName refuses a path whose last name the disk may read as empty. Such an entry would spoil its whole folder.
// It also refuses one of a home's own names, whether or not the home has that file yet.
func (r *restorer) checkName(path string) error {
	if r.isHome(parent(path)) && home.Keeps(decodeLoosely(filepath.Base(path))) {
		return fmt.Errorf("restore %q: %w", path, errHome)
	}
	if decoded := decodeLoosely(path); decoded != path && (decoded == "" || strings.HasSuffix(decoded, "/")) {
		if same, _ := ignoresCase(r.root, path); same {
			return fmt.Errorf("restore %q: %w", path, errUnfit)
		}
	}
	return nil
}

func (r *restorer) isHome(dir string) bool {
	if dir == "" {
		return r.targetIsHome
	}
	d := r.entered[keyOf(dir)]
	return d != nil && d.isHome
}

// blur drops from a path what the disk may ignore: case, dots and spaces at the end of a name, and how accents are written.
func (r *restorer) blur(path string) string {
	if !r.probed && strings.ContainsFunc(path, func(c rune) bool { return c > unicode.MaxASCII }) {
		normalizing, err := normalizes(r.root, path)
		r.probed, r.normalizing = err == nil, normalizing && err == nil // where no draft can be made, nothing can be replaced
	}
	if r.normalizing {
		path = cases.Fold().String(norm.NFD.String(path))
	}
	names := strings.Split(strings.ToUpper(path), "/")
	for i, name := range names {
		names[i] = strings.TrimRight(name, ". ")
	}
	return strings.Join(names, "/")
}

// decodeLoosely reads a path that is not UTF-8 as exFAT's driver under FUSE does. That takes overlong forms
// and surrogate pairs, and looks only at the low six bits of the bytes that follow a character's first.
// It ends a name at a zero, and keeps only twenty bits of a value that is too large.
// A name that the driver would store, but could not list, comes out empty.
func decodeLoosely(path string) string {
	if utf8.ValidString(path) {
		return path
	}
	names := strings.Split(path, "/")
	for i, name := range names {
		var units []uint16
		for name != "" {
			c, size := rune(name[0]), bits.LeadingZeros8(^name[0])
			if size < 2 || size > len(name) {
				size = 1
			} else {
				c &= 0x7f >> size
			}
			for _, b := range []byte(name[1:size]) {
				c = c<<6 | rune(b&0x3f)
			}
			switch name = name[size:]; {
			case c == 0:
				name = ""
			case c > 0xffff:
				units = utf16.AppendRune(units, 0x10000+(c-0x10000)&0xfffff)
			default:
				units = append(units, uint16(c))
			}
		}
		if names[i] = string(utf16.Decode(units)); names[i] == "." || names[i] == ".." || strings.Contains(names[i], "/") || hasLoneHighSurrogate(units) {
			names[i] = ""
		}
	}
	return strings.Join(names, "/")
}

// hasLoneHighSurrogate reports whether some pair lacks its second half.
func hasLoneHighSurrogate(units []uint16) bool {
	const half, high, low = 0xfc00, 0xd800, 0xdc00
	for i, unit := range units {
		if unit&half == high && (i+1 == len(units) || units[i+1]&half != low) {
			return true
		}
	}
	return false
}

// startPack restores the files that have gathered in r.pack. It fetches their pack only if one of them is not there already.
func (r *restorer) startPack() error {
	files := r.pack
	if r.pack = nil; len(files) == 0 {
		return nil
	}
	return r.start(files[0].content.size, func(context.Context) error {
		arriving := &share{progress: r.progress}
		var wanted []Entry
		for _, e := range files {
			if r.alreadyThere(e) {
				r.progress.Done.Add(e.Size)
			} else if !r.mustWait(e) {
				wanted, arriving.size = append(wanted, e), arriving.size+e.Size
			}
		}
		pack := sync.OnceValues(func() ([]byte, error) { return r.chunk(files[0].content.ChunkID, arriving.advance) })
		whole := true
		for _, e := range wanted {
			err := r.write(e, source{fetch: func(blob) ([]byte, error) { return pack() }})
			if whole = whole && err == nil; r.doWithout(err) != nil {
				return err
			}
		}
		if whole {
			arriving.finish()
		}
		return nil
	})
}

// start is that of r.files, for idle to wait on.
func (r *restorer) start(size int64, f func(context.Context) error) error {
	r.running.Add(1)
	err := r.files.start(size, func(ctx context.Context) error {
		defer r.running.Done()
		err := f(ctx)
		if err != nil {
			r.failed.CompareAndSwap(nil, &err)
		}
		return err
	})
	if err != nil {
		r.running.Done()
	}
	return err
}

// idle waits until no file is under way, unless err is set, and returns any failure. More files can then be started.
func (r *restorer) idle(err error) error {
	if err != nil {
		return err
	} else if r.running.Wait(); r.failed.Load() != nil {
		return *r.failed.Load()
	}
	return context.Cause(r.files.ctx)
}

// counting returns a source for a file that has chunks of its own, which shows their progress.
func (r *restorer) counting() source {
	return source{ahead: chunksAhead, fetch: func(b blob) ([]byte, error) {
		share := &share{progress: r.progress}
		if b.depth == 0 {
			share.size = b.size
		}
		plain, err := r.chunk(b.ChunkID, share.advance)
		if err == nil {
			share.finish()
		}
		return plain, err
	}}
}

func (r *restorer) chunk(id ChunkID, progress func(bytes int)) ([]byte, error) {
	if err := context.Cause(r.network); err != nil {
		return nil, err
	}
	plain, err := r.folder.archive.chunk(r.network, id, progress)
	if err != nil {
		return nil, cmp.Or(context.Cause(r.network), err)
	}
	return plain, nil
}

// doWithout notes for later an error that concerns only one file or folder, and returns any other.
func (r *restorer) doWithout(err error) error {
	if !r.concernsOnlySome(err) {
		return err
	}
	r.miss(err)
	return nil
}

// concernsOnlySome reports whether the restore can go on after an error. Only its caller or a malformed folder ends it.
func (r *restorer) concernsOnlySome(err error) bool {
	if errors.Is(err, client.ErrRefused) {
		r.checkNetwork()
	}
	return err != nil && r.files.ctx.Err() == nil && !errors.Is(err, ErrFormat)
}

func (r *restorer) miss(err error) {
	r.mention(err)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.misses++
}

// mention adds to what the restore will fail with.
func (r *restorer) mention(err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.missedBytes < maxMissedBytes {
		r.missed, r.missedBytes = append(r.missed, err), r.missedBytes+len(err.Error())
	}
}

// checkNetwork hangs up if there is no sign of any peer, since each chunk would otherwise take minutes to fail.
// That one cohort is away says nothing of the others, so it does not hang up while any chunk has come lately.
func (r *restorer) checkNetwork() {
	r.probing.Lock()
	defer r.probing.Unlock()
	a := r.folder.archive
	lately := time.Now().Add(-cmp.Or(a.timeout, client.DefaultTimeout))
	if r.network.Err() != nil || r.answered.After(lately) {
		return
	}
	ctx, heard := context.WithCancel(r.network)
	defer heard()
	var probes sync.WaitGroup
	for range networkProbes {
		probes.Go(func() {
			if _, err := a.get(ctx, a.chunks, reservedPrefix+rand.Text(), client.GetOptions{NoBytes: true}); showsLife(err) {
				heard()
			}
		})
	}
	if probes.Wait(); ctx.Err() != nil || a.reads.aliveSince(lately) {
		r.answered = time.Now()
	} else {
		r.hangUp(errNetworkGone)
	}
}

var errNetworkGone = fmt.Errorf("%w: the network no longer answers", client.ErrRefused)

// showsLife reports whether the outcome of a read shows that some peer is there. Stewards alone serve no chunk.
func showsLife(err error) bool {
	if errors.As(err, new(survey.NoPeer)) {
		return false
	}
	return !passing(err) || slices.ContainsFunc([]error{client.ErrGap, client.ErrCohort, client.ErrStewards, wire.ErrBusy}, func(cause error) bool { return errors.Is(err, cause) })
}

// networkProbes is how many names checkNetwork asks for. Each falls in some cohort by chance.
const networkProbes = 16

// withRoom runs f, and again if the disk was full. The second time it runs alone, since the drafts of larger files may have filled the disk.
func (r *restorer) withRoom(f func() error) error {
	r.room.RLock()
	err := f()
	r.room.RUnlock()
	if !isFull(err) {
		return err
	}
	r.room.Lock()
	defer r.room.Unlock()
	r.dropLeftovers()
	return f()
}

// dir restores a folder, but nothing in it. A file or link in its place is removed, not followed.
func (r *restorer) dir(e Entry) error {
	if l := r.look(e.Path); l != nil {
		r.judge(map[string]*local{e.Path: l})
		if err := r.clear(e.Path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("restore %q: %w", e.Path, err)
		}
	}
	return r.enter(e)
}

// passThrough enters a folder that only leads to what was asked for. If it is there already it keeps its
// permissions, and nothing else in its place is removed or followed.
func (r *restorer) passThrough(e Entry) error {
	if err := r.checkName(e.Path); err != nil {
		return err
	}
	info, err := r.root.Lstat(e.Path)
	if err != nil {
		return r.enter(e)
	} else if !info.IsDir() {
		return fmt.Errorf("restore %q: %w", e.Path, errInTheWay)
	}
	e.Perm = info.Mode()
	if err = r.enter(e); err == nil {
		r.entered[keyOf(e.Path)].found = true
	}
	return err
}

// enter makes sure of a folder that we can write in, and notes the attributes that it is to get in the end.
func (r *restorer) enter(e Entry) error {
	d := &enteredDir{r.entered[keyOf(parent(e.Path))], strings.Clone(e.Name()), e.Perm, e.Modified, false, home.IsHome(filepath.Join(r.target, e.Path))}
	if d.in == nil && parent(e.Path) != "" {
		return fmt.Errorf("%w: %q is not in a folder", ErrFormat, e.Path)
	} else if r.entered[keyOf(e.Path)] == nil && int64(len(r.entered)) >= r.folder.FoldersAndLinks {
		return errCounts
	} else if err := r.withRoom(func() error { return r.makeDir(e) }); err != nil {
		return fmt.Errorf("restore %q: %w", e.Path, err)
	}
	r.entered[keyOf(e.Path)], r.dirs = d, append(r.dirs, d)
	return nil
}

func (r *restorer) makeDir(e Entry) error {
	attempt := r.alter
	if r.has(e.Path) {
		attempt = r.unlessProtected
	}
	err := attempt(e.Path, func() error { return r.root.Mkdir(e.Path, e.Perm.Perm()|0o700) })
	if !errors.Is(err, fs.ErrExist) {
		if unfit := unfitIf(err, nameRefusals...); errors.Is(unfit, errUnfit) && r.takesDraft(e.Path) {
			return unfit
		}
		return err
	}
	info, err := r.root.Lstat(e.Path)
	switch {
	case err != nil:
		return err
	case !info.IsDir():
		return errInTheWay
	case info.Mode()&0o700 != 0o700:
		_ = r.root.Chmod(e.Path, info.Mode()|0o700) // another user's folder may let us in as it is
	}
	r.sweep(e.Path)
	return nil
}

// takesDraft reports whether a draft can be made beside name. If not, it is not the name that is at fault: somebody may have removed its folder.
func (r *restorer) takesDraft(name string) bool {
	file, draft, err := newDraft(r.root, name)
	return err == nil && errors.Join(r.root.Remove(draft), file.Close()) == nil
}

// sweep clears up after restores that were killed in a folder, but leaves what the stored folder itself has, and what may be resumed.
func (r *restorer) sweep(dir string) {
	eachName(r.root.Open, dir, func(name string) {
		isMarker := markerPattern.MatchString(name)
		if !isMarker && !draftPattern.MatchString(name) {
			return
		}
		at := path.Join(dir, name)
		switch e, err := r.folder.find(r.files.ctx, at); {
		case err != nil || e.Path == at:
		case isMarker:
			r.noteMarker(at)
		case !r.setAside(at):
			removeIfAbandoned(r.root, at)
		}
	})
}

// install moves a draft to its real name, unless making it has failed.
func (r *restorer) install(draft string, e Entry, err error) error {
	name := e.Path
	if err == nil {
		if err = r.replace(draft, e); errors.Is(err, errUnsaved) {
			r.keep(name)
			return r.removeDraft(draft)
		} else if errors.Is(err, errStranded) {
			return fmt.Errorf("restore %q: %w", name, err)
		} else if errors.Is(err, fs.ErrExist) || errors.Is(err, syscall.EISDIR) {
			err = errInTheWay // a folder, which may hold things that we do not have
		} else if err != nil && r.has(draft) { // or else somebody has removed it, which is not the disk's doing
			err = unfitIf(err, nameRefusals...)
		}
	}
	if err != nil {
		r.root.Remove(draft)
		return fmt.Errorf("restore %q: %w", name, err)
	}
	return nil
}

func (r *restorer) has(name string) bool {
	_, err := r.root.Lstat(name)
	return err == nil
}

// unlessProtected makes a change to a name, unless that is the short alias of another, or holds a secret key. No other entry can get that alias meanwhile.
func (r *restorer) unlessProtected(name string, change func() error) error {
	if r.holdsKey(name) {
		return errKey
	}
	r.naming.Lock()
	defer r.naming.Unlock()
	if isAlias(r.root, name) {
		return fmt.Errorf("%q is this disk's short name for something else: %w", name, errTwin)
	}
	return change()
}

// alter is unlessProtected for a change that will alter the target, which is marked first.
func (r *restorer) alter(name string, change func() error) error {
	return r.unlessProtected(name, func() error {
		if err := r.mark(name); err != nil {
			return err
		}
		return change()
	})
}

// discard is alter for a deletion. That needs no room, and may be what makes some, so it does not wait for room for the marker.
func (r *restorer) discard(name string, change func() error) error {
	return r.unlessProtected(name, func() error {
		if err := r.mark(name); err != nil && !isFull(err) {
			return err
		}
		return change()
	})
}

func isFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

func (r *restorer) holdsKey(name string) bool {
	if info, err := r.root.Lstat(name); err != nil || !info.Mode().IsRegular() {
		return false
	}
	file, err := r.open(name)
	if err != nil {
		return false
	}
	defer file.Close()
	return home.HoldsKey(headOf(file))
}

// nameRefusals are the ways in which disks refuse a name. The last is that of exFAT under FUSE.
var nameRefusals = []error{syscall.EINVAL, syscall.EILSEQ, syscall.ENAMETOOLONG, syscall.ENOENT}

// unfitIf marks an error as concerning only one entry, if it is among the ways in which a disk refuses such an entry.
func unfitIf(err error, refusals ...error) error {
	if slices.ContainsFunc(refusals, func(refusal error) bool { return errors.Is(err, refusal) }) {
		return fmt.Errorf("%w (%v)", errUnfit, err)
	}
	return err
}

// symlink is replaced by tests.
var symlink = (*os.Root).Symlink

func (r *restorer) link(e Entry) error {
	if target, err := r.root.Readlink(e.Path); err == nil && target == e.Target {
		if info, err := r.root.Lstat(e.Path); err == nil && (e.Modified.IsZero() || info.ModTime().Equal(e.Modified)) {
			return nil // it is right already, and its folder may be read-only
		}
	}
	draft := draftName(e.Path)
	made := unfitIf(symlink(r.root, e.Target, draft), syscall.EPERM, syscall.ENAMETOOLONG, errors.ErrUnsupported)
	if err := r.install(draft, e, made); err != nil {
		return err
	} else if target, _ := r.root.Readlink(e.Path); target != e.Target { // something else was kept
		return nil
	}
	return r.unlessRefused(setTime(r.root, e.Path, e.Modified))
}

func (r *restorer) write(e Entry, from source) error {
	return r.withRoom(func() error {
		out, draft, err := r.draftFor(e)
		if err != nil {
			return fmt.Errorf("restore %q: %w", e.Path, err)
		}
		if err = unfitIf(r.fill(out, draft, e, from), syscall.EFBIG); r.isWorthKeeping(out, err) {
			err = fmt.Errorf("restore %q: %w", e.Path, err)
		} else {
			err = r.install(draft, e, err)
		}
		return errors.Join(err, out.Close())
	})
}

// fill gives a draft the bytes and attributes of e.
func (r *restorer) fill(out *os.File, draft string, e Entry, from source) error {
	had, sum, err := r.resume(out, e)
	if err != nil {
		return err
	}
	w := sparseWriter{file: out, size: had, written: had}
	for data, err := range from.file(e, had, e.Size) {
		if err == nil {
			err = w.write(data)
		}
		if err != nil {
			return err
		}
		if r.progress.Moved.Add(int64(len(data))); had > 0 {
			sum.Write(data)
		}
	}
	if had > 0 && e.hasDigest() && Digest(sum.Sum(nil)) != e.SHA256 { // a source checks only a file that it reads whole
		return e.errDigest()
	} else if err := w.finish(); err != nil {
		return err
	}
	return errors.Join(r.setAttributes(out, draft, e.Perm, e.Modified), syncFile(out))
}

// alreadyThere wants the attributes to be right too: the file may be a hard link
// to one elsewhere, so they cannot be set in place.
func (r *restorer) alreadyThere(e Entry) bool {
	info, err := r.root.Lstat(e.Path)
	if err != nil || !info.Mode().IsRegular() || info.Size() != e.Size {
		return false
	}
	near, refusal := r.isAsNearAsItGets(info, e)
	if !near {
		return false
	}
	file, err := r.open(e.Path)
	if err != nil {
		return false
	}
	defer file.Close()
	same, _ := r.folder.source(r.network).matches(e, file)
	return same && syncFile(file) == nil && r.unlessRefused(refusal) == nil // whoever put it there may not have synced it
}

// isAsNearAsItGets reports whether a file has the attributes that it would have if e were written again. A disk
// may round them, ignore them or refuse them, so an empty draft shows what they would be.
func (r *restorer) isAsNearAsItGets(have fs.FileInfo, e Entry) (near bool, refusal error) {
	if have.Mode().Perm() == e.Perm && have.ModTime().Equal(e.Modified) {
		return true, nil
	}
	file, draft, err := newDraft(r.root, e.Path)
	if err != nil {
		return false, nil
	}
	defer file.Close()
	defer r.root.Remove(draft)
	noMode, noTime := chmod(file, e.Perm), setTime(r.root, draft, e.Modified)
	best, err := file.Stat()
	return err == nil && have.Mode() == best.Mode() && (noTime != nil || have.ModTime().Equal(best.ModTime())), cmp.Or(noMode, noTime)
}
