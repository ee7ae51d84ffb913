package archive

import (
	"bufio"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"time"
	"unicode/utf8"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/storage/bagit"
)

// ErrCorruptBag reports a BagIt bag that is incomplete, or differs from its manifests. Nothing was written.
var ErrCorruptBag = bagit.ErrCorrupt

// ErrUncheckedBag reports one with an algorithm or an encoding that is not known here. It comes with [client.ErrBadInput].
var ErrUncheckedBag = bagit.ErrUnchecked

// noteBag is told of each file in the order of a walk. What lies in a bag is only its payload, even if that has bags.
func (t *diskTree) noteBag(at string) {
	if t.lone == "" && path.Base(at) == bagit.Declaration && (len(t.bags) == 0 || !isBelow(at, t.bags[len(t.bags)-1])) {
		t.bags = append(t.bags, parent(at))
	}
}

// checkBags checks the bags as they would be stored, and notes the hashes that their files must still have when they are read again.
func (t *diskTree) checkBags(ctx context.Context) error {
	if len(t.bags) == 0 {
		return nil
	}
	sizes := make(map[string]map[string]int64)
	for _, top := range t.bags {
		sizes[top] = make(map[string]int64)
	}
	err := t.walk(func(_ *os.Root, info fs.FileInfo, at string) error {
		top := parent(at)
		for top != "" && sizes[top] == nil {
			top = parent(top)
		}
		if below, _ := filepath.Rel(path.Join(".", top), at); info.Mode().IsRegular() && sizes[top] != nil {
			sizes[top][below] = info.Size()
		}
		return context.Cause(ctx)
	})
	if err != nil {
		return err
	}
	t.bagged = make(map[pathKey]Digest)
	for _, top := range t.bags {
		sums, err := bagit.Bag{Sizes: sizes[top], Open: func(name string) (io.ReadCloser, error) {
			file, _, err := openFile(t.root, path.Join(top, name))
			return file, err
		}}.Check(ctx)
		if errors.Is(err, ErrUncheckedBag) {
			return fmt.Errorf("%w: %s: %w", client.ErrBadInput, t.onDisk(top), err)
		} else if err != nil {
			return fmt.Errorf("%s: %w", t.onDisk(top), err)
		}
		for name, sum := range sums {
			t.bagged[keyOf(path.Join(top, name))] = sum
		}
	}
	return nil
}

// BagReceipt is the tag file that has the receipt for the payload of a bag from [Folder.RestoreBag].
const BagReceipt = "lanternpost.receipt"

// RestoreBag writes f as a BagIt bag. The payload is restored as by [Folder.Restore], and the tag files follow once that matches the proof.
// It is [client.ErrBadInput] if dir has anything but a payload, or if f has what a bag cannot: a link, or a name that is not UTF-8.
func (f *Folder) RestoreBag(ctx context.Context, dir string, o RestoreOptions) error {
	if o.Path != "" || f.IsBucket() {
		return fmt.Errorf("%w: a bag has one whole folder or object, which its receipt covers, and no path or bucket", client.ErrBadInput)
	}
	there, err := os.ReadDir(dir)
	if i := slices.IndexFunc(there, func(e fs.DirEntry) bool {
		return e.IsDir() != (e.Name() == bagit.Payload) || !e.IsDir() && !isDraft(e.Name(), nil)
	}); i >= 0 {
		return fmt.Errorf("%w: %s has %q; a bag goes in a new or empty folder, or one that has only its %s/", client.ErrBadInput, dir, there[i].Name(), bagit.Payload)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	err = f.Walk(ctx, func(e Entry) error {
		if e.Kind == Link || !utf8.ValidString(e.Path) {
			return fmt.Errorf("%w: a bag can hold no link, and no name that is not UTF-8, such as %q; restore this as a plain folder", client.ErrBadInput, e.Path)
		}
		return nil
	})
	if err != nil {
		return err
	}
	payload := dir + "/" + bagit.Payload
	if err := f.Restore(ctx, payload, o); err != nil {
		return err
	} else if len(there) > 0 && !o.Sync {
		if err := compare(f.source(ctx), &f.Manifest, payload); err != nil {
			return fmt.Errorf("%s is not just this folder, so it is not made a bag; sync it, or use an empty folder: %v", payload, err) // not wrapped: no proof is at fault
		}
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	for _, e := range there {
		if !e.IsDir() {
			removeIfAbandoned(root, e.Name())
		}
	}
	return f.writeTags(ctx, root)
}

// writeTags names the files only once all are written, and the declaration last, so that what is cut short is no bag.
func (f *Folder) writeTags(ctx context.Context, root *os.Root) error {
	drafts, sums := make(map[string]string), make(map[string]Digest)
	order := []string{BagReceipt, bagit.Manifest, bagit.Info, bagit.Declaration}
	writers := map[string]func(io.Writer) error{
		BagReceipt:        func(w io.Writer) error { return f.WriteReceipt(ctx, w) },
		bagit.Manifest:    func(w io.Writer) error { return f.writeBagManifest(ctx, root, w) },
		bagit.Info:        f.writeBagInfo,
		bagit.Declaration: bagit.WriteDeclaration,
		bagit.TagManifest: func(w io.Writer) (err error) {
			for _, name := range order {
				err = errors.Join(err, bagit.WriteSum(w, sums[name], name))
			}
			return err
		},
	}
	for _, name := range slices.Concat(order, []string{bagit.TagManifest}) {
		file, draft, err := newDraft(root, name)
		if err != nil {
			return err
		}
		defer file.Close()
		defer root.Remove(draft)
		hash := sha256.New()
		w := bufio.NewWriter(io.MultiWriter(file, hash))
		_ = chmod(file, 0o644) // not every disk has permissions
		if err := errors.Join(writers[name](w), w.Flush(), syncFile(file)); err != nil {
			return fmt.Errorf("write %s: %w", name, err)
		}
		drafts[name], sums[name] = draft, Digest(hash.Sum(nil))
	}
	for _, name := range slices.Concat([]string{bagit.TagManifest}, order) {
		if err := root.Rename(drafts[name], name); err != nil {
			return err
		}
	}
	dir, err := root.Open(".")
	if err != nil {
		return err
	}
	return syncDir(dir)
}

// writeBagManifest gives the hashes that were saved. Objects and the first format keep none, so those files are read.
func (f *Folder) writeBagManifest(ctx context.Context, root *os.Root, w io.Writer) error {
	return f.Walk(ctx, func(e Entry) error {
		if e.Kind != File {
			return nil
		}
		at := path.Join(bagit.Payload, e.Path)
		if !e.hasDigest() {
			info, err := root.Lstat(at)
			if err != nil {
				return err
			} else if like := likenessAt(root, at, info); like.size == e.Size {
				e.SHA256 = like.sha256
			} else {
				return fmt.Errorf("%q could not be read back", at)
			}
		}
		return bagit.WriteSum(w, e.SHA256, at)
	})
}

func (f *Folder) writeBagInfo(w io.Writer) (err error) {
	for _, label := range [][2]string{
		{"Bagging-Date", time.Now().UTC().Format(time.DateOnly)},
		{"Payload-Oxum", fmt.Sprintf("%d.%d", f.Bytes, f.Files)},
		{"External-Description", f.Title},
		{"Internal-Sender-Description", f.Note},
		{"Lanternpost-Collection", f.Block.Proof.Proposal.Collection.String()},
		{"Lanternpost-Name", f.Name},
		{"Lanternpost-Revision", f.Block.Revision.String()},
	} {
		err = errors.Join(err, bagit.WriteLabel(w, label[0], label[1]))
	}
	return err
}
