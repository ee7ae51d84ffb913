package archive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/wire/shelf"
	"lanternpost.org/lanternpost/proof"
)

// This file shows many S3 objects as one folder, whose index is made in memory. See journal/doors.md.

// maxGatheredBytes bounds the content of the small objects of such a folder, which comes with their blocks.
const maxGatheredBytes = 512 << 20

// MayBeBucket reports whether a name can stand for several objects: s3, s3/BUCKET or s3/BUCKET/PATH.
func MayBeBucket(name string) bool { return strings.HasPrefix(name+"/", shelf.Objects) }

// IsBucket reports whether f is from [Archive.OpenBucket]. It then has no revision, proof or receipt.
func (f *Folder) IsBucket() bool { return f.Block != nil && f.Block.Proof == nil }

// eachShelved visits the blocks whose stems have a prefix.
func (a *Archive) eachShelved(ctx context.Context, prefix string, visit func(client.Entry) error) (caveat client.Caveat, _ error) {
	for o, more := (client.ListOptions{Prefix: prefix, Within: shelf.Spans(a.Collection(), prefix)}), true; more; {
		bounded, cancel := client.WithTimeout(ctx, a.timeout)
		page, err := a.blocks.List(bounded, o)
		if cancel(); err != nil {
			return caveat, err
		}
		for _, e := range page.Entries {
			if shelf.Stem(e.Name) != e.Name {
				if err := visit(e); err != nil {
					return caveat, err
				}
			}
		}
		caveat, o.After, more = caveat.And(page.Caveat), page.Next, page.Next != ""
	}
	return caveat, nil
}

// OpenBucket returns the current objects below s3, s3/BUCKET or s3/BUCKET/PATH, as a folder in which their keys are paths. It reads the block of each.
// Without withBytes, the folder can only be listed. The keys that cannot be paths, or that are also the folders of others, are in its Unfit.
// If the error is a [client.Caveat], the folder is returned too.
func (a *Archive) OpenBucket(ctx context.Context, name string, withBytes bool) (*Folder, error) {
	name = strings.TrimSuffix(name, "/")
	named, below, _ := strings.Cut(strings.TrimPrefix(name+"/", shelf.Objects), "/")
	var buckets []string
	caveat, err := a.eachShelved(ctx, shelf.Buckets+named, func(e client.Entry) error {
		if bucket := path.Base(shelf.Stem(e.Name)); named == "" || bucket == named {
			buckets = append(buckets, bucket)
		}
		return nil
	})
	g, reads := &gathering{top: name + "/", withBytes: withBytes}, newTransfers(ctx)
	prefix, _ := shelf.Escape(below)
	for i := 0; i < len(buckets) && err == nil; i++ {
		var more client.Caveat
		bucket := buckets[i]
		more, err = a.eachShelved(ctx, shelf.Objects+bucket+"/"+prefix, func(e client.Entry) error {
			return reads.start(0, func(ctx context.Context) error {
				return a.persist(ctx, func() error {
					b, err := a.get(ctx, a.chunks, e.Name, client.GetOptions{Revision: e.Revision, AnyHolder: true, Hidden: true})
					if err != nil {
						return err
					}
					return g.add(bucket, b)
				})
			})
		})
		caveat = caveat.And(more)
	}
	if err = reads.finish(err); errors.Is(err, client.ErrAbsent) { // it was erased since it was listed, which says nothing of the bucket
		return nil, fmt.Errorf("%w: %v", client.ErrRefused, err)
	} else if err != nil {
		return nil, err
	}
	caveat = caveat.And(g.caveat)
	f := &Folder{Name: name, archive: a, Block: &client.Block{
		Fresh: !caveat.Unconfirmed && !caveat.Gap, Settled: !caveat.Unconfirmed, Gap: caveat.Gap, Forked: caveat.Forked, Anchored: !caveat.Unanchored,
	}}
	if len(buckets) == 0 || below != "" && len(g.entries)+len(g.unfit) == 0 {
		return nil, f.Lacks(fmt.Sprintf("any block, bucket or object at or below %q", name))
	}
	g.index(f)
	return f, a.heed(f.Doubts())
}

// A gathering is the objects that have been read so far.
type gathering struct {
	top       string
	withBytes bool

	mu      sync.Mutex
	entries []Entry
	unfit   []Entry
	bytes   int
	caveat  client.Caveat
}

func (g *gathering) add(bucket string, b *client.Block) error {
	var meta struct{ Key string }
	o, err := ParseObject(b.Data)
	if err = errors.Join(err, json.Unmarshal(o.Meta, &meta)); err != nil {
		return fmt.Errorf("%w: the block %q is no object: %v", ErrFormat, b.Proof.Proposal.Name, err)
	} else if name := b.Proof.Proposal.Name; shelf.Stem(name) != shelf.ObjectStem(bucket, meta.Key) { // its writer may have no grant for that key
		return fmt.Errorf("%w: the block %q claims the key of another, %.80q", ErrFormat, name, meta.Key)
	}
	m, _ := parseRoot(b.Data)
	e, whole := m.root.entries[0], shelf.Objects+bucket+"/"+meta.Key
	g.mu.Lock()
	defer g.mu.Unlock()
	g.caveat = g.caveat.And(client.Caveat{Forked: b.Forked, Unanchored: b.Unanchored()})
	at, ok := strings.CutPrefix(whole, g.top)
	if !ok || o.Marker {
		return nil
	} else if e.Path = at; e.Size == 0 && strings.HasSuffix(whole, "/") { // that is how tools mark a folder
		e = Entry{Path: strings.TrimSuffix(at, "/"), Kind: Dir, Perm: 0o755, Modified: e.Modified}
	}
	if !g.withBytes {
		e.inline = ""
	}
	switch g.bytes += len(e.inline); {
	case g.bytes > maxGatheredBytes:
		return fmt.Errorf("%w: that has over %d MiB in objects of up to 16 KiB; take one path of it at a time", client.ErrBadInput, maxGatheredBytes>>20)
	case at == "" && e.Kind == Dir:
	case !isPath(e.Path):
		g.unfit = append(g.unfit, e)
	default:
		g.entries = append(g.entries, e)
	}
	return nil
}

func isPath(at string) bool {
	return !slices.ContainsFunc(strings.Split(at, "/"), func(name string) bool {
		return name == "" || name == "." || name == ".." || strings.Contains(name, "\x00")
	})
}

// index gives a folder one page with all the entries, and the folders that lead to them.
func (g *gathering) index(f *Folder) {
	dirs := make(map[string]Entry)
	for _, e := range g.entries {
		dir := parent(e.Path)
		if e.Kind == Dir {
			dir = e.Path
		}
		for ; dir != "" && !dirs[dir].Modified.After(e.Modified); dir = parent(dir) {
			dirs[dir] = Entry{Path: dir, Kind: Dir, Perm: 0o755, Modified: e.Modified}
		}
	}
	byKey := make(map[string]Entry)
	for _, e := range g.entries {
		if _, taken := dirs[e.Path]; !taken {
			byKey[sortKey(e.Path)] = e
		} else if e.Kind == File {
			g.unfit = append(g.unfit, e)
		}
	}
	for _, e := range dirs {
		byKey[sortKey(e.Path)] = e
	}
	f.root, f.Unfit = new(page), g.unfit
	slices.SortFunc(f.Unfit, func(a, b Entry) int { return strings.Compare(a.Path, b.Path) })
	for key := range byKey {
		f.root.keys = append(f.root.keys, key)
	}
	slices.Sort(f.root.keys)
	for _, key := range f.root.keys {
		f.root.entries = append(f.root.entries, byKey[key])
		f.Counts.add(byKey[key], 1)
	}
}

// judgeObjects is judge for a bucket, in which each path has a history of its own.
func (r *restorer) judgeObjects(ctx context.Context, a *Archive, locals map[string]*local) (unknown error) {
	for at, l := range locals {
		bucket, key, _ := strings.Cut(strings.TrimPrefix(r.folder.Name+"/"+at, shelf.Objects), "/")
		name := shelf.Name(a.Collection(), shelf.ObjectStem(bucket, key))
		if proof.CheckName(name) != nil {
			continue
		}
		history, err := a.log(ctx, a.chunks, name)
		var heads []*ObjectHead
		opened := make(map[proof.Revision]*Folder)
		for i := 0; i < len(history) && err == nil; i++ {
			if heads = append(heads, nil); history[i].Deleted {
				continue
			}
			var old *Folder
			if old, err = a.openAs(ctx, name, client.GetOptions{Revision: history[i].Revision, AnyHolder: true}, parseRoot); err == nil && old.isObject {
				o, _ := ParseObject(old.Block.Data)
				heads[i], opened[history[i].Revision] = &o.ObjectHead, old
			}
		}
		if err != nil && !errors.Is(err, client.ErrAbsent) {
			unknown = err
		}
		if err != nil {
			continue
		}
		for _, v := range ObjectVersions(history, heads) { // one that is deleted waits to be erased
			old := opened[v.Last]
			e := old.root.entries[0]
			if e.Path = at; !v.Deleted && !v.Marker && r.isIn(old, e, l) {
				r.mu.Lock()
				r.spare[at] = l.info
				r.mu.Unlock()
				delete(locals, at)
			}
		}
	}
	return unknown
}
