package archive

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"lanternpost.org/lanternpost/proof"
)

// An emptyFolder has nothing in it on disk, not even what is excluded.
type emptyFolder struct {
	path    string
	changed time.Time // by the kernel, so no program has set it back
}

// noteIfEmpty remembers a subfolder of in, which is to be stored at a path, if it is empty.
func (t *diskTree) noteIfEmpty(in *os.Root, name, at string) error {
	dir, err := in.OpenFile(name, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return within(in, err)
	}
	defer dir.Close()
	if _, err := dir.Readdirnames(1); err != io.EOF {
		return err
	}
	var s unix.Stat_t
	if err := unix.Fstat(int(dir.Fd()), &s); err != nil {
		return &os.PathError{Op: "stat", Path: dir.Name(), Err: err}
	}
	t.empty = append(t.empty, emptyFolder{at, time.Unix(s.Ctim.Unix())})
	return nil
}

// checkMounted refuses a tree with an empty folder that the last revision has entries in, if that folder has not changed since
// before the revision. To delete the entries would have changed it, so they were on a disk that was mounted over it.
//
// It goes on if the revision's index cannot be read, since to add a tree again is how an owner mends a loss.
func (a *Archive) checkMounted(ctx context.Context, name string, b base, empty []emptyFolder) error {
	const coarsestClock = 2 * time.Second // FAT's
	if !b.holds.IsFolder || b.root == nil {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	last := &Folder{Manifest: b.Manifest, archive: a}
	w := walk{source: last.source(ctx).remembering(ctx), visit: func(Entry) error { return errEnough }}
	for _, dir := range empty {
		if proof.At(dir.changed.Add(coarsestClock)) >= b.Date {
			continue
		}
		if err := w.scan(b.root, "", prefixed(keyPrefix(dir.path)+"\x00")); err == errEnough {
			return fmt.Errorf("%w: revision %v of %q has entries in %q, which here is empty and older than that revision; see whether its disk is mounted",
				ErrWouldReplace, b.holds.Revision, name, dir.path)
		} else if err != nil {
			break
		}
	}
	return context.Cause(ctx)
}
