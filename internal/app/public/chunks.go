package public

import (
	"context"
	"crypto/sha256"
	"fmt"
	"strings"
	"time"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/wire/shelf"
	"lanternpost.org/lanternpost/proof"
)

// The reading room asks for chunks, which do not say whose they are. So this file finds the chunks of the files that are denied.

const (
	// vetEvery is how often a collection whose chunks are asked for is searched again. A manifest is also searched whenever it is served.
	vetEvery = 10 * time.Minute
	// maxVetted bounds the collections that strangers can have searched.
	maxVetted = 256
)

// A vetting is the search of one collection, for one list. The policy's lock guards its fields.
type vetting struct {
	sieve *archive.Sieve
	ctx   context.Context
	stop  context.CancelFunc

	running chan struct{} // nil unless a search is under way
	ended   time.Time     // when one last got to its end
}

func (p *Policy) vetting(collection proof.Key) *vetting {
	if p.vetted[collection] == nil {
		for other, v := range p.vetted {
			if len(p.vetted) >= maxVetted {
				v.stop()
				delete(p.vetted, other)
			}
		}
		list, v := p.list, new(vetting)
		v.sieve = &archive.Sieve{Picks: func(name string, e archive.Entry) bool { return list.HasFile(collection, name, e) }}
		v.ctx, v.stop = context.WithCancel(context.Background())
		p.vetted[collection] = v
	}
	return p.vetted[collection]
}

// search goes through every folder that the list may reach, and every object that it names.
func (v *vetting) search(a *archive.Archive, collection proof.Key, list *List) error {
	if err := v.sieve.SiftFolders(v.ctx, a, func(name string) bool { return list.mayReach(collection, name) }); err != nil {
		return err
	}
	buckets := make(map[string]bool)
	for path := range list.paths[collection] {
		if rest, ok := strings.CutPrefix(path+"/", shelf.Objects); ok {
			buckets[shelf.Objects+rest[:strings.IndexByte(rest, '/')+1]] = true
		}
	}
	for prefix := range buckets {
		_, err := a.EachBlock(v.ctx, prefix, func(e client.Entry, _ client.Caveat) error {
			if list.HasPath(collection, e.Name) {
				v.sieve.PickAll(e.Name)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// AdmitChunk returns nil if a chunk is known to have no bytes of a file that is denied. Until that is known, the error is [client.ErrRefused].
func (p *Policy) AdmitChunk(ctx context.Context, a *archive.Archive, id archive.ChunkID) error {
	collection := a.Collection()
	if !p.List().BearsOn(collection) {
		return nil
	}
	p.mu.Lock()
	v, list := p.vetting(collection), p.list
	if v.running == nil && (time.Since(v.ended) > vetEvery || v.sieve.Failed() && time.Since(v.ended) > vetEvery/10) {
		v.running = make(chan struct{})
		go func() {
			err := v.search(a, collection, list)
			p.mu.Lock()
			defer p.mu.Unlock()
			if err == nil {
				v.ended = time.Now()
			} else if v.ctx.Err() == nil {
				p.log.Warn("could not search a collection for the files that are denied", "collection", collection, "error", err)
			}
			close(v.running)
			v.running = nil
		}()
	}
	first := v.running
	if v.ended.IsZero() {
		p.mu.Unlock()
		select {
		case <-first:
		case <-ctx.Done():
		case <-time.After(client.DefaultTimeout):
		}
		p.mu.Lock()
	}
	searched := !v.ended.IsZero()
	p.mu.Unlock()
	switch picked, known := v.sieve.Has(id); {
	case picked:
		return ErrDenied
	case !searched || !known:
		return errUnvetted
	}
	return nil
}

var errUnvetted = fmt.Errorf("%w: this gateway has yet to find out whether that is a part of something that it withholds; try again later", client.ErrRefused)

// AdmitName is for a block that has not been read.
func (p *Policy) AdmitName(ctx context.Context, a *archive.Archive, name string) error {
	if p.List().HasPath(a.Collection(), name) {
		return ErrDenied
	} else if id, ok := archive.ChunkOf(name); ok {
		return p.AdmitChunk(ctx, a, id)
	}
	return nil
}

// AdmitBytes is for the content of a block. If that is a manifest, the chunks of its denied files are found before its reader can ask for them.
func (p *Policy) AdmitBytes(ctx context.Context, a *archive.Archive, name string, data []byte) error {
	list, collection := p.List(), a.Collection()
	if !list.BearsOn(collection) {
		return nil
	} else if len(list.whole) > 0 && (list.HasHash(sha256.Sum256(data)) || list.HasHash(archive.InlineDigest(data))) {
		return ErrDenied
	} else if archive.IsObjectBlock(name) || !archive.NamesChunks(data) || !list.mayReach(collection, name) {
		return nil
	}
	p.mu.Lock()
	v := p.vetting(collection)
	p.mu.Unlock()
	v.sieve.Sift(ctx, a, name, data) // if that fails, the folder's chunks are refused
	return nil
}
