package archive

import (
	"context"
	"crypto/sha256"
	"iter"
	"slices"
	"strings"
)

// A Change is how the thing at one path differs between two trees.
type Change string

const (
	Added    Change = "added"
	Removed  Change = "removed"
	Modified Change = "modified" // it has other bytes, another target, or is of another kind
	Touched  Change = "touched"  // only its time or its permissions differ
)

// A Difference is one path that two trees disagree about. Old is zero if it was added, and New if it was removed.
type Difference struct {
	Path     string
	Change   Change
	Old, New Entry
}

// Diff visits what is different in another folder, or another revision, in the order of the index.
// It reads no file, except to compare one in the first format.
func (f *Folder) Diff(ctx context.Context, to *Folder, visit func(Difference) error) error {
	nextOld, stopOld := iter.Pull2(f.inOrder(ctx))
	defer stopOld()
	nextNew, stopNew := iter.Pull2(to.inOrder(ctx))
	defer stopNew()
	was, oldErr, hasOld := nextOld()
	is, newErr, hasNew := nextNew()
	for (hasOld || hasNew) && oldErr == nil && newErr == nil {
		var d Difference
		var err error
		switch {
		case !hasNew || hasOld && sortKey(was.Path) < sortKey(is.Path):
			d = Difference{Path: was.Path, Change: Removed, Old: was}
		case !hasOld || was.Path != is.Path:
			d = Difference{Path: is.Path, Change: Added, New: is}
		default:
			d = Difference{Path: is.Path, Old: was, New: is}
			d.Change, err = f.change(ctx, was, to, is)
		}
		if err == nil && d.Change != "" {
			err = visit(d)
		}
		if err != nil {
			return err
		}
		if d.Change != Added {
			was, oldErr, hasOld = nextOld()
		}
		if d.Change != Removed {
			is, newErr, hasNew = nextNew()
		}
	}
	if oldErr != nil {
		return oldErr
	}
	return newErr
}

// inOrder yields every entry in the order of its key. An error is the last thing that it yields.
func (f *Folder) inOrder(ctx context.Context) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		var unsorted []Entry // the first format has another order
		err := f.Walk(ctx, func(e Entry) error {
			if f.root == nil {
				unsorted = append(unsorted, e)
			} else if !yield(e, nil) {
				return errEnough
			}
			return nil
		})
		if err != nil && err != errEnough {
			yield(Entry{}, err)
			return
		}
		slices.SortFunc(unsorted, func(a, b Entry) int { return strings.Compare(sortKey(a.Path), sortKey(b.Path)) })
		for i := 0; i < len(unsorted) && yield(unsorted[i], nil); i++ {
		}
	}
}

// change compares two entries for one path. It returns nothing if they are the same.
func (f *Folder) change(ctx context.Context, was Entry, to *Folder, is Entry) (Change, error) {
	if was.Kind != is.Kind || was.Size != is.Size || was.Target != is.Target {
		return Modified, nil
	}
	if was.Kind == File && (was.content != is.content || was.offset != is.offset || was.SHA256 != is.SHA256) {
		before, err := f.digest(ctx, was)
		if err != nil {
			return "", err
		} else if after, err := to.digest(ctx, is); before != after || err != nil {
			return Modified, err
		}
	}
	if was.Perm != is.Perm || !was.Modified.Equal(is.Modified) {
		return Touched, nil
	}
	return "", nil
}

func (f *Folder) digest(ctx context.Context, file Entry) (Digest, error) {
	if file.hasDigest() {
		return file.SHA256, nil
	}
	hash := sha256.New()
	for data, err := range f.Read(ctx, file, 0, file.Size) {
		if err != nil {
			return Digest{}, err
		}
		hash.Write(data)
	}
	return Digest(hash.Sum(nil)), nil
}
