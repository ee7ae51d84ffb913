package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/wire/shelf"
	"lanternpost.org/lanternpost/proof"
)

// Mending uploads only bytes whose hash the archive has already published. So a wrong or a changed copy can neither spoil nor leak anything.

func checkCopy(path string) error {
	if _, err := os.Stat(path); path != "" && err != nil {
		return fmt.Errorf("%w: the copy to repair from: %w", client.ErrBadInput, err)
	}
	return nil
}

// places returns where the copy of what has a name may be.
func (c *audit) places(name string) []string {
	if IsObjectBlock(name) {
		bucket, _, _ := strings.Cut(strings.TrimPrefix(name, shelf.Objects), "/")
		key, _ := shelf.KeyIn(name)
		name = shelf.Objects + bucket + "/" + key
	}
	if local, err := filepath.Localize(name); err == nil {
		return []string{c.RepairFrom, filepath.Join(c.RepairFrom, local)}
	}
	return []string{c.RepairFrom}
}

// A resupplier is a [Locator] that can also give a cohort the bytes of a revision, as [client.Locator.Resupply] does.
type resupplier interface {
	Resupply(ctx context.Context, lost *proof.Proof, data []byte) error
}

// mend uploads what the audit did not find and the copy has, and returns how many bytes that was.
// It passes over what was tried before, by the names of their blocks, and adds to those.
func (c *audit) mend(ctx context.Context, tried map[string]bool) (uploaded int64, err error) {
	for name, w := range c.unheldBlocks {
		if data := c.copyOf(name, w); data != nil && !tried[name] {
			if err := c.resupply(ctx, w.Proof, data); err != nil {
				return 0, err
			}
			tried[name], uploaded = true, uploaded+int64(len(data))
		}
	}
	m := &mender{missing: c.unheld, wanted: maps.Clone(c.unheld), tried: tried, archive: c.archive, uploads: newTransfers(ctx), doubt: c.doubt}
	maps.DeleteFunc(m.wanted, func(id ChunkID, _ bool) bool { return tried[id.names()[0]] })
	for _, name := range slices.Sorted(maps.Keys(c.folders)) {
		if len(m.wanted) == 0 || err != nil {
			break
		}
		if f := (&Folder{Manifest: *c.folders[name], Name: name, archive: c.archive}); f.root != nil {
			err = m.folder(f, c.places(name), c.plights)
		}
	}
	err = m.uploads.finish(err)
	return uploaded + m.uploaded, err
}

// resupply mends a revision where it stands. A new one would cover any that came later.
func (c *audit) resupply(ctx context.Context, lost *proof.Proof, data []byte) error {
	to, ok := c.locator.(resupplier)
	if !ok {
		return fmt.Errorf("%w: to repair a block takes a locator with the method Resupply", client.ErrBadInput)
	}
	return c.archive.persist(ctx, func() error {
		ctx, cancel := client.WithTimeout(ctx, c.archive.timeout)
		defer cancel()
		return to.Resupply(ctx, lost, data)
	})
}

// copyOf returns the bytes of a block's revision, if the copy has them.
func (c *audit) copyOf(name string, w *client.Whereabouts) []byte {
	for _, path := range c.places(name) {
		if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() && info.Size() == int64(w.Size) {
			if data, err := os.ReadFile(path); err == nil && proof.ContentRoot(data) == w.Content {
				return data
			}
		}
	}
	return nil
}

// A mender cuts files into chunks as Add did, and uploads those that are wanted.
type mender struct {
	archive  *Archive
	uploads  transfers
	missing  map[ChunkID]bool // when it began
	wanted   map[ChunkID]bool // those of them that it has yet to upload
	tried    map[string]bool
	space    Space // of the chunks that it is cutting
	uploaded int64
	doubt    func(format string, args ...any) // is told why a copy was of no use, if that is not its bytes
}

// save is a sink.
func (m *mender) save(chunk []byte, _ bool) (blob, error) {
	b := blob{size: int64(len(chunk)), ChunkID: ChunkID{m.space, proof.ContentRoot(chunk)}}
	if !m.wanted[b.ChunkID] {
		return b, context.Cause(m.uploads.ctx)
	}
	delete(m.wanted, b.ChunkID)
	m.tried[b.names()[0]], m.uploaded = true, m.uploaded+b.size
	u := &uploader{AddOptions: AddOptions{Resend: true, Progress: new(Progress)}, archive: m.archive, space: m.space, spare: room{}.slack(0, false), uploads: m.uploads, sent: recent.New[proof.Hash, bool](2)}
	return u.save(chunk, false)
}

// folder looks for a folder's missing chunks in each of some places. What it cannot read there stays missing.
func (m *mender) folder(f *Folder, places []string, plights map[string]plight) error {
	var damaged [][]Entry // each is a large file, or all the files of a pack
	var lacksPages bool
	w := walk{source: f.source(m.uploads.ctx)}
	w.source.fetch = func(b blob) ([]byte, error) {
		if m.missing[b.ChunkID] {
			return nil, errUnheld
		}
		return m.archive.namedChunk(m.uploads.ctx, b.ChunkID)
	}
	w.unlisted = func(iter.Seq[string], error) error { lacksPages = true; return nil }
	w.visit = func(e Entry) error {
		if n := len(damaged); e.Size == 0 || max(plights[f.Name], plights[f.Name+"/"+e.Path]) < unknown {
			return nil
		} else if n > 0 && e.offset > 0 {
			damaged[n-1] = append(damaged[n-1], e)
		} else {
			damaged = append(damaged, []Entry{e})
		}
		return nil
	}
	if err := f.walk(m.uploads.ctx, w, f.Top()); err != nil && !errors.Is(err, ErrFormat) {
		return err
	}
	for _, place := range places {
		tree, err := openTree(place)
		if err != nil {
			continue
		}
		for _, files := range damaged {
			m.space = files[0].content.Space
			if err := m.content(tree, files, w.source); errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EIO) || passing(err) {
				m.doubt("%q could not be repaired from %s: %v", f.Name+"/"+files[0].Path, place, err)
			} else if f.isObject && tree.lone != "" && files[0].content.depth > partsDepth && m.wanted[files[0].content.ChunkID] {
				m.doubt("the list of the parts of %q is lost, and no copy shows where they ended; put the object again", f.Name)
			}
		}
		if m.space = f.space; lacksPages {
			m.index(tree)
		}
		tree.root.Close()
	}
	return context.Cause(m.uploads.ctx)
}

// index makes a folder's pages. A page has times and permissions too, so only the whole tree can give it.
func (m *mender) index(tree *diskTree) {
	again := false // with the drafts, as earlier releases stored them
	tree.isCopy, tree.metDraft = true, func(string) { again = true }
	for _, tree.skipsDrafts = range []bool{true, false} {
		if all := newTreeWriter(m.save); tree.copyTo(m.uploads.ctx, all, AddOptions{}) == nil {
			_, _ = all.finish()
		}
		if !again || len(m.wanted) == 0 {
			return
		}
	}
}

// content makes the chunks of one large file, or the pack of some small ones.
func (m *mender) content(tree *diskTree, files []Entry, lists source) error {
	if e := files[0]; !e.packed {
		file, info, err := openFile(tree.root, cmp.Or(tree.lone, e.Path))
		if err != nil {
			return err
		}
		defer file.Close()
		if err := m.blob(e.content, io.NewSectionReader(file, 0, min(e.Size, info.Size())), lists, e.undigested); err != nil || len(m.wanted) == 0 {
			return err
		}
		return m.cutAnew(io.NewSectionReader(file, 0, info.Size()), e.undigested) // bytes may have been inserted or removed
	}
	var pack bytes.Buffer
	for _, e := range files {
		if err := tree.read(e, &pack); err != nil {
			return err
		}
	}
	_, err := m.save(pack.Bytes(), true)
	return err
}

// partsDepth is the depth above which a blob of any ordinary size is one that joins the parts of an upload.
const partsDepth = 2

// blob makes the wanted chunks of b from a copy of its bytes. It cuts where the stored lists say, since writers cut in several ways.
func (m *mender) blob(b blob, copied *io.SectionReader, lists source, isObject bool) error {
	switch {
	case len(m.wanted) == 0, b.depth == 0 && !m.wanted[b.ChunkID]:
		return nil
	case b.depth == 0:
		chunk, err := io.ReadAll(copied)
		if err == nil {
			_, err = m.save(chunk, true)
		}
		return err
	case m.missing[b.ChunkID]: // a list that is lost can only be made as its writer made it
		return m.cutAnew(copied, isObject)
	}
	data, err := lists.get(b)
	if err != nil {
		return err
	}
	parts, err := parseList(data, b)
	for i, at := 0, int64(0); i < len(parts) && err == nil && at < copied.Size(); i++ {
		err = m.blob(parts[i], io.NewSectionReader(copied, at, parts[i].size), lists, isObject)
		at += parts[i].size
	}
	return err
}

// cutAnew cuts a copy by its content, as a writer does.
func (m *mender) cutAnew(copied io.Reader, isObject bool) error {
	anew := blobWriter{save: m.save}
	if isObject {
		anew.lead = objectLeadBytes
	}
	err := anew.readFrom(copied)
	if err == nil {
		_, err = anew.finish()
	}
	return err
}

// read copies the file that has an entry's path, as far as the entry's size.
func (t *diskTree) read(e Entry, to io.Writer) error {
	file, _, err := openFile(t.root, cmp.Or(t.lone, e.Path))
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.Copy(to, io.LimitReader(file, e.Size))
	return err
}
