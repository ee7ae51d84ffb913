package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/base/mounts"
	"lanternpost.org/lanternpost/proof"
)

// This file records where a tree had disks mounted, since nothing on a disk shows that once they are gone. See journal/mounts.md.

// mountSalts is how many names a record has, so that a stalled cohort stops no Add. To find that there is none takes a read of each.
const mountSalts = 3

// mountNames returns the blocks that may hold the record of a manifest's tree.
func mountNames(m *Manifest) (names []string) {
	for salt := range mountSalts {
		names = append(names, fmt.Sprintf("%smounts/%v/%d", reservedPrefix, ChunkID{m.space, proof.ContentRoot(codec.Encode(m.root))}, salt))
	}
	return names
}

// isMountPoint is replaced by tests.
var isMountPoint = mounts.IsPoint

// onDisk returns where a stored path is, in a tree that is no lone file.
func (t *diskTree) onDisk(at string) string { return filepath.Join(t.root.Name(), at) }

// checkStillMounted is called as a walk opens a folder. It fails if that was a mount point when the tree was measured, and is none now.
func (t *diskTree) checkStillMounted(dir string) error {
	if slices.Contains(t.mounts, dir) && !isMountPoint(t.onDisk(dir)) {
		return t.errUnmounted(dir)
	}
	t.unopened = slices.DeleteFunc(t.unopened, func(at string) bool { return at == dir })
	return nil
}

// walkEveryDisk is walk for a tree that has been measured. It also fails if a mount point of that time has gone.
func (t *diskTree) walkEveryDisk(visit diskVisitor) error {
	t.unopened = slices.Clone(t.mounts)
	err := t.walk(visit)
	if err == nil && len(t.unopened) > 0 {
		return t.errUnmounted(t.unopened[0])
	}
	return err
}

func (t *diskTree) errUnmounted(dir string) error {
	return fmt.Errorf("the disk at %s was unmounted while the tree was being read, so no revision was saved", t.onDisk(dir))
}

// mountRecord returns the path of each mount point, with a zero byte after it.
func (t *diskTree) mountRecord() (record []byte) {
	for _, at := range t.mounts {
		record = append(append(record, at...), 0)
	}
	return record
}

// recordMounts saves the record of a tree that has been uploaded as m.
func (a *Archive) recordMounts(ctx context.Context, t *diskTree, m *Manifest) error {
	record := t.mountRecord()
	_, _, err := hedge(ctx, &a.writes, mountNames(m), func(ctx context.Context, _ int, name string, _ func()) (*client.Block, error) {
		if b := a.kept(ctx, a.chunks, name); b != nil && contentOf(b) == proof.ContentRoot(record) {
			return b, nil
		}
		return a.put(ctx, a.chunks, name, record, client.PutOptions{})
	})
	return err
}

// clearMounts empties whatever record an earlier tree with the same index has left, under each of its names.
func (a *Archive) clearMounts(ctx context.Context, m *Manifest) error {
	var wg sync.WaitGroup
	errs := make([]error, mountSalts)
	for i, name := range mountNames(m) {
		wg.Go(func() {
			if _, err := a.readMounts(ctx, name); err == nil {
				_, errs[i] = a.put(ctx, a.chunks, name, nil, client.PutOptions{})
			} else if !errors.Is(err, client.ErrAbsent) {
				errs[i] = err
			}
		})
	}
	wg.Wait()
	return cmp.Or(errs...)
}

// readMounts reads one name of a record. One that was cleared is absent, and so is one that a gap hides, so that an owner can go on after a loss.
func (a *Archive) readMounts(ctx context.Context, name string) (*client.Block, error) {
	b, err := a.get(ctx, a.chunks, name, client.GetOptions{})
	if errors.Is(err, client.ErrGap) || err == nil && len(b.Data) == 0 {
		return nil, client.ErrAbsent
	}
	return b, err
}

// mountsOf returns the mount points that a manifest's tree had.
func (a *Archive) mountsOf(ctx context.Context, m *Manifest) ([]string, error) {
	b, _, err := hedge(ctx, &a.reads, mountNames(m), func(ctx context.Context, _ int, name string, _ func()) (*client.Block, error) {
		return a.readMounts(ctx, name)
	})
	if errors.Is(err, client.ErrAbsent) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return strings.Split(string(bytes.TrimSuffix(b.Data, []byte{0})), "\x00"), nil
}
