package archive

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/proof"
)

// AddOptions are the choices of [Archive.Add]. The zero value will do.
type AddOptions struct {
	Progress *Progress
	// Skipped is told of each socket, pipe or device, none of which can be stored.
	Skipped func(path string)
	// Resend uploads even the chunks that members say they hold.
	// It mends a folder whose bytes they have lost without knowing or admitting it.
	Resend bool
}

// Add stores the tree at path as the newest version of name. A lone file is
// stored as a folder that holds it. Only chunks that the collection lacks are
// uploaded, so to resume an Add that was interrupted, call it again.
//
// The manifest is written last, once every chunk below it is saved, and only if
// it differs from the newest.
func (a *Archive) Add(ctx context.Context, path, name string, o AddOptions) (*Folder, error) {
	if err := checkName(name); err != nil {
		return nil, fmt.Errorf("%w: %w", client.ErrBadInput, err)
	}
	o.Progress = cmp.Or(o.Progress, new(Progress))
	ad := &adder{AddOptions: o, archive: a, uploads: newTransfers(ctx, newWindow()), sent: recent.New[proof.Hash, bool](sentMemory)}
	ad.file.save = ad.saver(o.Progress)
	if err := ad.uploads.finish(ad.top(path)); err != nil {
		return nil, err
	}

	data := ad.manifest.encode()
	block := a.find(ctx, name, proof.ContentRoot(data))
	if block == nil || !block.Fresh || o.Resend {
		var err error
		if block, err = a.put(ctx, name, data, client.PutOptions{}); err != nil {
			return nil, err
		}
	}
	block.Data = data
	if err := a.enlist(ctx, name); err != nil {
		return nil, fmt.Errorf("%q is saved as revision %v, but could not be listed: %w", name, block.Revision, err)
	}
	return &Folder{ad.manifest, name, block, a}, nil
}

func checkName(name string) error {
	if strings.HasPrefix(name, reservedPrefix) {
		return fmt.Errorf("%w: names under %q are the archive's own", proof.ErrName, reservedPrefix)
	}
	return proof.CheckName(name)
}

// sentMemory is how many chunks an adder remembers, so as not to ask about a repeated one.
const sentMemory = 1 << 16

// An adder reads a tree in order. A chunk's hash is all that its parent needs,
// so reading never waits for an upload, only for room to start one.
type adder struct {
	AddOptions
	archive  *Archive
	root     *os.Root // so that nobody can swap in a link, and have us publish what is outside
	uploads  transfers
	sent     *recent.Map[proof.Hash, bool]
	file     blobWriter // used again for each file, for its buffer
	buffer   [64 << 10]byte
	manifest Manifest
}

func (ad *adder) top(path string) error {
	info, err := os.Stat(path) // first, for EvalSymlinks would take an empty path for the working folder
	if err != nil {
		return err
	}
	target, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	dir := target
	if info.Mode().IsRegular() {
		dir = filepath.Dir(target)
	} else if !info.IsDir() {
		return fmt.Errorf("%w: %s is neither a file nor a folder", client.ErrBadInput, path)
	}
	if ad.root, err = os.OpenRoot(dir); err != nil {
		return err
	}
	defer ad.root.Close()
	ad.Progress.Total.Store(measure(target))
	if info.IsDir() {
		ad.manifest.top, err = ad.dir(".", 0)
		return err
	}
	listing := blobWriter{save: ad.saver(new(Progress))}
	if err = ad.entry(&listing, filepath.Base(target), filepath.Base(path), 0); err == nil {
		ad.manifest.top, err = listing.finish()
	}
	return err
}

// measure returns the bytes under path. It leaves errors to the reading proper.
func measure(path string) (total int64) {
	filepath.WalkDir(path, func(_ string, d fs.DirEntry, err error) error {
		if err == nil && d.Type().IsRegular() {
			if info, err := d.Info(); err == nil {
				total += info.Size()
			}
		}
		return nil
	})
	return total
}

func (ad *adder) dir(path string, nesting int) (blob, error) {
	if nesting > maxNesting {
		return blob{}, fmt.Errorf("%w: %s is nested over %d deep", client.ErrBadInput, path, maxNesting)
	}
	children, err := ad.names(path)
	if err != nil {
		return blob{}, err
	}
	listing := blobWriter{save: ad.saver(new(Progress))}
	for _, child := range children {
		if err := ad.entry(&listing, filepath.Join(path, child), child, nesting); err != nil {
			return blob{}, err
		}
	}
	return listing.finish()
}

// names returns those in a folder, in order.
func (ad *adder) names(path string) ([]string, error) {
	dir, err := ad.root.Open(path)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	names, err := dir.Readdirnames(0)
	slices.Sort(names)
	return names, err
}

// entry stores what is at path, and writes its entry to listing.
func (ad *adder) entry(listing io.Writer, path, name string, nesting int) error {
	info, err := ad.root.Lstat(path)
	if err != nil {
		return err
	}
	e := Entry{Name: name, Perm: info.Mode().Perm(), modified: uint64(info.ModTime().UnixMilli())}
	switch info.Mode().Type() {
	case 0:
		e.content, err = ad.content(path)
	case fs.ModeDir:
		e.Kind = Dir
		e.content, err = ad.dir(path, nesting+1)
	case fs.ModeSymlink:
		e.Kind = Link
		e.Target, err = ad.root.Readlink(path)
	default:
		if ad.Skipped != nil {
			ad.Skipped(filepath.Join(ad.root.Name(), path))
		}
		return nil
	}
	if err != nil {
		return err
	}
	if e.Kind != File {
		ad.manifest.FoldersAndLinks++
	}
	return writeFrame(listing, codec.Encode(&e))
}

func (ad *adder) content(path string) (blob, error) {
	f, err := ad.root.Open(path)
	if err != nil {
		return blob{}, err
	}
	defer f.Close()
	// Hiding the file's WriteTo makes the copy use our buffer.
	n, err := io.CopyBuffer(&ad.file, struct{ io.Reader }{f}, ad.buffer[:])
	if err != nil {
		return blob{}, err
	}
	ad.manifest.Files++
	ad.manifest.Bytes += n
	return ad.file.finish()
}

// saver returns a function that uploads chunks, counting their content in progress.
func (ad *adder) saver(progress *Progress) func([]byte, bool) (proof.Hash, error) {
	return func(chunk []byte, isList bool) (proof.Hash, error) {
		hash, size := proof.ContentRoot(chunk), int64(len(chunk))
		if isList {
			size = 0
		}
		if sent, _ := ad.sent.Get(hash); sent {
			progress.Done.Add(size)
			return hash, context.Cause(ad.uploads.ctx)
		}
		ad.sent.Put(hash, true)
		chunk = bytes.Clone(chunk)
		return hash, ad.uploads.start(size, func(ctx context.Context) error {
			share := share{progress, size}
			if name := chunkName(hash); ad.Resend || ad.archive.find(ctx, name, hash) == nil {
				if _, err := ad.archive.put(ctx, name, chunk, client.PutOptions{Progress: share.advance}); err != nil {
					return err
				}
				progress.Moved.Add(size)
			}
			share.finish()
			return nil
		})
	}
}

// find returns the newest revision of name if it has the given content and is kept.
// Any trouble counts as no, since writing the content again is always safe.
func (a *Archive) find(ctx context.Context, name string, content proof.Hash) *client.Block {
	block, err := a.get(ctx, name, client.GetOptions{NoBytes: true})
	if err == nil && holds(block, content) && !block.Kept && !block.Fresh {
		// Too few may have been heard, and waiting for them is cheaper than uploading.
		block, err = a.get(ctx, name, client.GetOptions{NoBytes: true, Strict: true})
	}
	if err != nil || !holds(block, content) || !block.Kept {
		return nil
	}
	return block
}
