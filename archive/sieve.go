package archive

import (
	"context"
	"errors"
	"sync"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

// A Sieve finds the chunks that have bytes of some files, in the folders of one collection. It reads a page of an index once,
// however many revisions have it. It is safe for concurrent use.
type Sieve struct {
	// Picks is asked about a file, with the name of its folder.
	Picks func(folder string, e Entry) bool

	picked sync.Map // chunks, and whole spaces
	done   sync.Map // the sifted things that have been gone through to their end
	failed sync.Map // the sifted manifests that have not, with their spaces
}

// sifted is a manifest or a page, under the name by which its files are picked.
type sifted struct {
	folder string
	hash   proof.Hash
}

// Has reports whether a chunk has been picked. That it has not is known only if no manifest of its space is still to be gone through.
func (s *Sieve) Has(id ChunkID) (picked, known bool) {
	_, one := s.picked.Load(id)
	_, all := s.picked.Load(id.Space)
	known = true
	s.failed.Range(func(_, space any) bool { known = space != id.Space; return known })
	return one || all, known
}

// Failed reports whether anything is to be sifted again.
func (s *Sieve) Failed() bool {
	for range s.failed.Range {
		return true
	}
	return false
}

// PickAll picks every chunk that an object with some name may have.
func (s *Sieve) PickAll(name string) { s.picked.Store(newSpace(name), nil) }

// SiftFolders sifts every revision of some of the folders in the list. It goes by what is proven, though that may be unconfirmed.
func (s *Sieve) SiftFolders(ctx context.Context, a *Archive, some func(name string) bool) error {
	c, err := a.catalogue(ctx, "")
	if err != nil {
		return err
	}
	reads := newTransfers(ctx)
	for i := 0; i < len(c.names) && err == nil; i++ {
		if name := c.names[i]; some(name) {
			err = reads.start(windowBytes/8, func(ctx context.Context) error { s.siftHistory(ctx, a, name); return nil })
		}
	}
	return errors.Join(reads.finish(err), ctx.Err())
}

func (s *Sieve) siftHistory(ctx context.Context, a *Archive, name string) {
	history, err := a.wholeLog(ctx, name)
	whole := err == nil || errors.Is(err, client.ErrAbsent)
	for _, b := range history {
		if _, done := s.done.Load(sifted{name, contentOf(b)}); done || b.Size == 0 || b.Size > maxManifestBytes {
			continue
		}
		if b, err := a.get(ctx, a.chunks, name, client.GetOptions{Revision: b.Revision, AnyHolder: true, Hidden: true}); err == nil {
			s.Sift(ctx, a, name, b.Data)
		} else {
			whole = false
		}
	}
	s.note(sifted{folder: name}, newSpace(name), whole)
}

func (s *Sieve) note(what sifted, space Space, whole bool) {
	if whole {
		s.done.Store(what, nil)
		s.failed.Delete(what)
	} else {
		s.failed.Store(what, space)
	}
}

// Sift goes through the files of a block, if that is a manifest.
func (s *Sieve) Sift(ctx context.Context, a *Archive, name string, data []byte) {
	what := sifted{name, proof.ContentRoot(data)}
	m, err := ParseManifest(data)
	if _, done := s.done.Load(what); done || err != nil {
		s.done.Store(what, nil)
		return
	}
	f := &Folder{Manifest: m, archive: a}
	w := &marker{fetch: f.source(ctx).fetch, entered: new(sync.Map), visit: func(id ChunkID) error { s.picked.Store(id, nil); return nil }}
	w.group.SetLimit(chunksAhead)
	pick := func(e Entry) error {
		if e.Kind != File || !s.Picks(name, e) {
			return nil
		}
		return w.blobs(e.content)
	}
	var pages []sifted
	passOver := func(page blob) bool {
		_, done := s.done.Load(sifted{name, page.Hash})
		if !done {
			pages = append(pages, sifted{name, page.Hash})
		}
		return done
	}
	if m.root == nil {
		err = f.Walk(ctx, pick)
	} else {
		err = walk{source: f.source(ctx), visit: pick, passOver: passOver}.scan(m.root, "", span{})
	}
	if err = errors.Join(err, w.group.Wait()); err == nil {
		for _, p := range pages {
			s.done.Store(p, nil)
		}
	}
	s.note(what, m.space, err == nil)
}

// InlineDigest returns the SHA-256 of an object that has its bytes in its own block, and zero for any other block.
func InlineDigest(data []byte) Digest {
	if m, err := parseRoot(data); err == nil && m.isObject {
		return m.root.entries[0].SHA256
	}
	return Digest{}
}
