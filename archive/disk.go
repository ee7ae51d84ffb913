package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/storage/home"
)

// A diskTree is the files that an Add reads.
type diskTree struct {
	root    *os.Root // so that nobody can swap in a link, and have us publish what is outside
	top     string   // the absolute path of root, if there are patterns
	exclude exclusions
	// If the tree is a lone file, lone is its name in root, and alias the name that it is stored under.
	lone, alias string
	own         *Entry // the top's permissions and time, unless it is a lone file
	skipsDrafts bool   // it leaves out what a restore has left, which earlier releases stored
	isCopy      bool   // it is read for bytes that are already published, so it may be unfinished

	// These are filled by measure.
	unkept unkeptFinder
	mounts string // see origin
	roll   rollCall
	drafts map[string]string // by their stems

	bereft []string // the paths to remove that have lost files, as checkEmptied finds

	metDraft func(path string) // if set, it is told of each draft, that a walk leaves out
}

func openTree(at string) (*diskTree, error) { return openTreeWithout(at, nil, nil) }

// onDisk returns where a stored path is, in a tree that is no lone file.
func (t *diskTree) onDisk(at string) string { return filepath.Join(t.root.Name(), at) }

func openTreeWithout(at string, exclude, ignore []string) (*diskTree, error) {
	t := new(diskTree)
	info, err := os.Stat(at) // first, for EvalSymlinks would take an empty path for the working folder
	if err != nil {
		return nil, err
	}
	dir, err := filepath.EvalSymlinks(at)
	if err != nil {
		return nil, err
	}
	if info.Mode().IsRegular() {
		dir, t.lone, t.alias = filepath.Dir(dir), filepath.Base(dir), filepath.Base(at)
	} else if !info.IsDir() {
		return nil, fmt.Errorf("%w: %s is neither a file nor a folder", client.ErrBadInput, at)
	} else {
		t.own = &Entry{Kind: Dir, Perm: info.Mode().Perm(), Modified: info.ModTime()}
	}
	if len(exclude)+len(ignore) > 0 {
		if t.top, t.exclude, err = readPatterns(exclude, ignore, at, dir); err != nil {
			return nil, err
		}
	}
	t.root, err = os.OpenRoot(dir)
	return t, err
}

// readPatterns reads the patterns for a tree that was given as at, and is in dir. It also returns dir as an absolute path.
func readPatterns(exclude, ignore []string, at, dir string) (top string, _ exclusions, err error) {
	p := patternReader{top: dir}
	if p.working, err = syscall.Getwd(); err != nil { // os.Getwd may give the way by which the shell came here
		return "", nil, fmt.Errorf("find the working folder, in which a pattern may begin: %w", err)
	}
	if !filepath.IsAbs(dir) {
		p.top = filepath.Join(p.working, dir)
	}
	p.name = filepath.Base(at)
	if p.topInfo, err = os.Stat(dir); err != nil {
		return "", nil, err
	}
	list, err := p.read(exclude)
	optional, bad := p.read(ignore)
	for _, x := range optional {
		x.optional = true
	}
	return p.top, append(list, optional...), cmp.Or(err, bad)
}

// excludes reports whether what is to be stored at a path is left out. It is at another path below the top only if it is a lone file.
func (t *diskTree) excludes(at, below string, info fs.FileInfo) (bool, error) {
	if len(t.exclude) == 0 {
		return false, nil
	}
	return t.exclude.leaveOut(subject{path: at, onDisk: path.Join(t.top, below), isDir: info != nil && info.IsDir()})
}

// A diskVisitor is told of one thing in the open folder in, which is to be stored at a path.
type diskVisitor func(in *os.Root, info fs.FileInfo, at string) error

// walk visits everything that is not excluded, in the order of the index.
func (t *diskTree) walk(visit diskVisitor) error {
	if t.lone == "" {
		return t.walkDir(t.root, "", visit)
	}
	info, err := t.root.Lstat(t.lone)
	if err != nil {
		return within(t.root, err)
	} else if t.skipsDrafts && isDraft(t.lone, info) {
		return fmt.Errorf("%w: %s is what an unfinished restore has left of another file", client.ErrBadInput, t.lone)
	} else if out, err := t.excludes(t.alias, t.lone, info); out || err != nil {
		return err
	}
	return visit(t.root, info, t.alias)
}

func (t *diskTree) walkDir(in *os.Root, dir string, visit diskVisitor) error {
	f, err := in.Open(".")
	if err != nil {
		return within(in, err)
	}
	names, err := f.Readdirnames(0)
	if f.Close(); err != nil {
		return within(in, err)
	}
	slices.Sort(names)
	var subfolders []string
	for _, name := range names {
		at := path.Join(dir, name)
		info, unseen := in.Lstat(name)
		if t.skipsDrafts && markerPattern.MatchString(name) { // whatever is excluded
			if t.isCopy {
				continue
			}
			return errUnfinished(t.onDisk(at))
		} else if out, err := t.excludes(at, at, info); err != nil {
			return err
		} else if out {
			continue
		} else if len(at) > maxPathBytes {
			return fmt.Errorf("%w: the path %q is longer than %d bytes", client.ErrBadInput, at, maxPathBytes)
		} else if t.skipsDrafts && isDraft(name, info) {
			if t.noteDraft(at); t.metDraft != nil {
				t.metDraft(t.onDisk(at))
			}
			continue
		} else if errors.Is(unseen, fs.ErrNotExist) && markerPattern.MatchString(name) { // another restore has just finished
			continue
		} else if unseen != nil {
			return within(in, unseen)
		}
		if err := visit(in, info, at); err != nil {
			return err
		}
		if info.IsDir() {
			subfolders = append(subfolders, name)
		}
	}
	for _, name := range subfolders {
		below, err := in.OpenRoot(name)
		if err != nil {
			return within(in, err)
		}
		err = t.walkDir(below, path.Join(dir, name), visit)
		if below.Close(); err != nil {
			return err
		}
	}
	return nil
}

// within says in which folder an error arose, since it names only the file. That something has vanished is no fault of the caller's.
func within(in *os.Root, err error) error {
	if failed, ok := errors.AsType[*fs.PathError](err); ok && (errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)) {
		at := failed.Path
		if !filepath.IsAbs(at) && !strings.HasPrefix(at, in.Name()+"/") {
			at = filepath.Join(in.Name(), at)
		}
		return errVanished(filepath.Clean(at))
	}
	return fmt.Errorf("in %s: %w", in.Name(), err)
}

func errVanished(what string) error {
	return fmt.Errorf("%s vanished while the tree was being read, so no revision was saved; wait until the tree is still, or exclude it", what)
}

// measure counts what is in the tree. It refuses bad input, such as a tree that has a home in it or a pattern that
// has two meanings, so that nothing of it is uploaded. So it fails if it cannot see the whole tree.
// A file that has its stamp has passed those checks, and is not opened.
func (t *diskTree) measure(ctx context.Context, known *stamps) (total Counts, err error) {
	mapped := new(mappings)
	defer mapped.close()
	var unwatched error // it may pass, so bad input further on comes before it
	top := t.lookAbove()
	err = t.walk(func(in *os.Root, info fs.FileInfo, at string) error {
		if t.unkept.look(in.Name()+"/"+info.Name(), info, at); info.IsDir() {
			t.lookForDisk(filepath.Join(top, at))
		}
		if info.IsDir() || info.Mode().Type() == fs.ModeSymlink {
			total.FoldersAndLinks++
		}
		if !info.Mode().IsRegular() {
			return nil
		}
		t.roll.enter(at)
		total.add(Entry{Size: info.Size()}, 1)
		if known.file(in, at, info) != nil {
			return cmp.Or(refuseSecret(info.Name(), at, nil), context.Cause(ctx))
		}
		file, _, err := openToAdd(in, info.Name(), at)
		if err != nil {
			return err
		}
		defer file.Close()
		if unwatched == nil {
			var w *watch
			if w, unwatched = beginWatch(file, mapped); unwatched == nil {
				w.end()
			}
		}
		return context.Cause(ctx)
	})
	return total, cmp.Or(err, unwatched)
}

// openToAdd is openFile for a file that is to be stored at a path. It refuses a secret.
func openToAdd(in *os.Root, name, at string) (*os.File, fs.FileInfo, error) {
	if err := refuseSecret(name, at, nil); err != nil { // another user's token cannot be opened
		return nil, nil, err
	}
	file, info, err := openFile(in, name)
	if err != nil {
		return nil, nil, err
	} else if err := refuseSecret(name, at, headOf(file)); err != nil {
		file.Close()
		return nil, nil, err
	}
	return file, info, nil
}

// headOf returns as much of a file as shows whether it is a key.
func headOf(file *os.File) []byte {
	head := make([]byte, home.KeyHeadBytes)
	n, _ := file.ReadAt(head, 0)
	return head[:n]
}

func refuseSecret(name, at string, head []byte) error {
	if what := home.SecretIn(head, name, at); what != "" {
		return fmt.Errorf("%w: %q is %s, and what is added is public for good; move it away or exclude it", client.ErrBadInput, at, what)
	}
	return nil
}

func (t *diskTree) copyTo(ctx context.Context, w *treeWriter, o AddOptions) error {
	mapped := new(mappings)
	defer mapped.close()
	t.roll.next = 0
	err := t.walk(func(in *os.Root, info fs.FileInfo, at string) (err error) {
		e := Entry{Path: at, Perm: info.Mode().Perm(), Modified: info.ModTime()}
		switch info.Mode().Type() {
		case 0:
			t.roll.call(at)
			if stamp := w.stamps.file(in, at, info); stamp != nil {
				e.Size = info.Size()
				err = w.addStamped(&e, stamp)
			} else {
				err = copyFile(ctx, w, in, info.Name(), &e, mapped)
			}
		case fs.ModeDir:
			e.Kind = Dir
			err = w.add(&e, nil)
		case fs.ModeSymlink:
			e.Kind = Link
			if e.Target, err = in.Readlink(info.Name()); err != nil {
				return within(in, err)
			}
			err = w.add(&e, nil)
		default:
			if o.Skipped != nil {
				o.Skipped(filepath.Join(t.root.Name(), at))
			}
			return nil
		}
		if err != nil {
			return err
		}
		if o.Added != nil {
			o.Added(e)
		}
		return context.Cause(ctx)
	})
	return cmp.Or(err, t.roll.end(t.root.Name()))
}

// openFile opens a plain file. It neither waits for a pipe nor follows a link that has been swapped in since the file was looked at.
func openFile(in *os.Root, name string) (*os.File, fs.FileInfo, error) {
	file, err := in.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, nil, within(in, err)
	}
	info, err := file.Stat()
	named, _ := in.Lstat(name)
	if err == nil && (!info.Mode().IsRegular() || named != nil && !named.Mode().IsRegular()) {
		err = errChanged(file)
	}
	if err != nil {
		file.Close()
		return nil, nil, err
	}
	return file, info, nil
}

// copyFile writes the entry of a file, and fails if what it has read may be a mixture of two versions.
func copyFile(ctx context.Context, w *treeWriter, in *os.Root, name string, e *Entry, mapped *mappings) error {
	file, before, err := openToAdd(in, name, e.Path)
	if err != nil {
		return err
	}
	defer file.Close()
	e.Perm, e.Modified = before.Mode().Perm(), before.ModTime()
	err = w.add(e, home.Guard(file))
	if what, found := errors.AsType[home.SecretError](err); found {
		return fmt.Errorf("%w: %q holds %s, and what is added is public for good; move it away or exclude it", client.ErrBadInput, e.Path, string(what))
	} else if err != nil {
		return err
	}
	stampable, err := confirmContent(ctx, file, e, mapped)
	if stampable {
		w.stamps.note(stamp{Key: sortKey(e.Path), SHA256: e.SHA256, Chunks: w.cut}, w.stamps.stateOf(in, before))
	}
	return err
}
