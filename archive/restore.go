package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

// Restore writes f into dir, which it makes if need be. Progress may be nil.
//
// A file that is already right is not fetched, so to resume, call it again.
// One that differs is replaced whole or not at all, and files that f does not
// name are left alone. Whatever f holds and whatever links dir holds, nothing
// is written outside dir, nor more files, bytes, folders and links than f's manifest says.
//
// What the network cannot serve does not stop the rest. The error then names
// each such file or folder, and is [client.ErrRefused].
func (f *Folder) Restore(ctx context.Context, dir string, progress *Progress) error {
	if err := os.MkdirAll(dir, 0o777); err != nil {
		return err
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	r := &restorer{
		folder: f, root: root, progress: cmp.Or(progress, new(Progress)),
		files: newTransfers(ctx, newWindow()), chunks: newWindow(),
	}
	r.progress.Total.Store(f.Bytes)
	unlisted := func(path string, err error) error { return r.doWithout(fmt.Errorf("restore %q: %w", path, err)) }
	if err := r.files.finish(f.walk(r.files.ctx, walk{f.source(r.files.ctx), r.entry, unlisted})); err != nil {
		return err
	}
	// Folders come last: writing in one changes its time, and it may be read-only.
	for _, d := range slices.Backward(r.dirs) {
		if err := r.attributes(d.path, d.Entry); err != nil {
			return err
		}
	}
	if len(r.missed) > 0 {
		return fmt.Errorf("%w\n%d files or folders could not be had, and the rest are restored", errors.Join(r.missed...), len(r.missed))
	}
	return nil
}

type restorer struct {
	folder   *Folder
	root     *os.Root
	dirs     []madeDir
	files    transfers
	chunks   *semaphore.Weighted // the window that all files share
	progress *Progress

	mu     sync.Mutex
	missed []error
}

type madeDir struct {
	path string
	Entry
}

func (r *restorer) entry(path string, e Entry) error {
	switch e.Kind {
	case Dir:
		r.dirs = append(r.dirs, madeDir{path, e})
		return r.dir(path)
	case Link:
		return r.replace(path, func(temp string) error { return r.root.Symlink(e.Target, temp) })
	}
	return r.files.start(min(e.Size(), windowBytes/4), func(ctx context.Context) error { return r.doWithout(r.file(ctx, path, e)) })
}

// doWithout notes a refusal for later, unless the manifest is refused too: then it is the network that has gone.
func (r *restorer) doWithout(err error) error {
	if !errors.Is(err, client.ErrRefused) || r.files.ctx.Err() != nil {
		return err
	}
	_, trouble := r.folder.archive.get(r.files.ctx, r.folder.Name, client.GetOptions{NoBytes: true})
	if trouble != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.missed = append(r.missed, err)
	return nil
}

// dir makes a folder that we can write in. A link in its place is removed, not followed.
func (r *restorer) dir(path string) error {
	info, err := r.root.Lstat(path)
	switch {
	case err == nil && info.IsDir():
		return r.root.Chmod(path, info.Mode().Perm()|0o700)
	case err == nil:
		if err := r.root.Remove(path); err != nil {
			return err
		}
	case !errors.Is(err, fs.ErrNotExist):
		return err
	}
	return r.root.Mkdir(path, 0o700)
}

// replace has create make something under a new name, and moves that to name.
// Writing to name itself would go through a link, hard or soft.
func (r *restorer) replace(name string, create func(temp string) error) error {
	// The same name each time, so that resuming clears up after a kill.
	temp := path.Join(path.Dir(name), fmt.Sprintf(".lanternpost-%.24s", proof.ContentRoot([]byte(name))))
	r.root.Remove(temp)
	err := create(temp)
	if err == nil {
		err = r.root.Rename(temp, name)
	}
	if err != nil {
		r.root.Remove(temp)
		return fmt.Errorf("restore %q: %w", name, err)
	}
	return nil
}

func (r *restorer) file(ctx context.Context, path string, e Entry) error {
	if r.alreadyThere(ctx, path, e) {
		r.progress.Done.Add(e.Size())
		return nil
	}
	return r.replace(path, func(temp string) error {
		out, err := r.root.OpenFile(temp, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return err
		}
		return errors.Join(r.download(ctx, out, e.content), out.Close(), r.attributes(temp, e))
	})
}

// alreadyThere wants the attributes to be right too: the file may be a hard link
// to one elsewhere, so they cannot be set in place.
func (r *restorer) alreadyThere(ctx context.Context, path string, e Entry) bool {
	info, err := r.root.Lstat(path)
	if err != nil || info.Mode() != e.Perm || info.ModTime().Unix() != e.Modified().Unix() {
		return false
	}
	file, err := r.root.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	same, _ := r.folder.source(ctx).matches(e.content, file)
	return same
}

func (r *restorer) download(ctx context.Context, out *os.File, content blob) error {
	chunks := newTransfers(ctx, r.chunks)
	return chunks.finish(r.folder.source(chunks.ctx).eachLeaf(content, func(leaf blob, start int64) error {
		return chunks.start(leaf.size, func(ctx context.Context) error {
			share := share{r.progress, leaf.size}
			data, err := source(func(hash proof.Hash) ([]byte, error) { return r.folder.archive.chunk(ctx, hash, share.advance) }).fetch(leaf)
			if err != nil {
				return err
			}
			_, err = out.WriteAt(data, start)
			r.progress.Moved.Add(leaf.size)
			share.finish()
			return err
		})
	}))
}

func (r *restorer) attributes(path string, e Entry) error {
	return errors.Join(r.root.Chtimes(path, e.Modified(), e.Modified()), r.root.Chmod(path, e.Perm))
}
