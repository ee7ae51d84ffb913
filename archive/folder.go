package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
	"time"
	"unicode/utf8"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire/manifest"
	"lanternpost.org/lanternpost/internal/wire/shelf"
	"lanternpost.org/lanternpost/proof"
)

var (
	manifestFormat = codec.Format{Name: "manifest", Magic: manifest.Magic, Version: 4}
	// bareManifestFormat lacks the top's attributes. It is still written for a lone file, which has no top.
	bareManifestFormat = codec.Format{Name: "manifest", Magic: manifest.Magic, Version: 3}
)

const (
	maxManifestBytes = manifest.MaxBytes
	maxTitleBytes    = 256
	maxNoteBytes     = 4096

	// chunksAhead keeps about 8 MiB of a large file on its way, which fills a line of 300 Mbit/s and 200 ms.
	chunksAhead = 16
)

// Counts says how much is in a folder. No walk of the folder goes beyond them.
type Counts struct {
	Files           int64
	Bytes           int64 // in those files
	FoldersAndLinks int64 // Uncounted in the first format, which does not say
}

func (c *Counts) add(e Entry, times int64) {
	if e.Kind == File {
		c.Files, c.Bytes = c.Files+times, c.Bytes+times*e.Size
	} else {
		c.FoldersAndLinks += times
	}
}

// A Manifest is one version of a folder.
type Manifest struct {
	Counts
	Date  proof.Time // by its writer's clock; zero in the first format
	Title string     // of the folder
	Note  string     // on this version

	space Space // where the next version's chunks go
	root  *page // nil in the first format
	top   blob  // the top listing, in the first format

	own *Entry // the permissions and time of the top itself; nil before version 4

	isObject bool // see parseRoot
	isMarker bool // it is an object's delete marker
}

// Object reports whether m stands for a version of an object, and whether that is a delete marker.
func (m *Manifest) Object() (isObject, isMarker bool) { return m.isObject, m.isMarker }

func (m *Manifest) Code(c *codec.Coder) {
	codec.Uint(c, &m.Date)
	c.String(&m.Title, maxTitleBytes)
	c.String(&m.Note, maxNoteBytes)
	c.Require(utf8.ValidString(m.Title) && utf8.ValidString(m.Note), "a title or note that is not UTF-8")
	codec.Uint(c, &m.Files)
	codec.Uint(c, &m.Bytes)
	codec.Uint(c, &m.FoldersAndLinks)
	c.Fixed(m.space[:])
	c.Require(m.space != Space{}, "a manifest without a space")
	if m.root.Code(c); m.own != nil {
		m.own.codePerm(c)
		m.own.codeTime(c)
	}
}

// Top returns the entry of the folder itself. Its permissions and time are zero if the manifest does not keep them.
func (m *Manifest) Top() Entry {
	if m.own != nil {
		return *m.own
	}
	return Entry{Kind: Dir, content: m.top}
}

func (m *Manifest) format() codec.Format {
	if m.own == nil {
		return bareManifestFormat
	}
	return manifestFormat
}

func (m *Manifest) encode() []byte { return m.format().Encode(m) }

// ParseManifest reads the bytes of a block as a manifest, or returns ErrFormat.
func ParseManifest(data []byte) (m Manifest, err error) {
	switch {
	case isNewer(manifestFormat, data):
		return m, fmt.Errorf("%w (format version %d)", ErrNewerFormat, data[len(manifestFormat.Magic)])
	case len(data) > maxManifestBytes:
		err = errors.New("too long for a manifest")
	case bytes.HasPrefix(data, firstManifestFormat.Header()):
		err = firstManifestFormat.Decode(data, (*firstManifest)(&m))
		m.FoldersAndLinks = Uncounted
	default:
		if m.root = new(page); !bytes.HasPrefix(data, bareManifestFormat.Header()) {
			m.own = &Entry{Kind: Dir}
		}
		if err = m.format().Decode(data, &m); err == nil {
			return m, m.root.check()
		}
	}
	if err != nil {
		return m, fmt.Errorf("%w: %w", ErrFormat, err)
	}
	return m, nil
}

// isNewer takes only the bytes below a tab for versions, so that no text which begins with the same letters is mistaken for one.
func isNewer(format codec.Format, data []byte) bool {
	rest, ok := bytes.CutPrefix(data, []byte(format.Magic))
	return ok && len(rest) > 0 && rest[0] > format.Version && rest[0] < '\t'
}

// A Folder is a manifest as the network holds it.
type Folder struct {
	Manifest
	Name  string
	Block *client.Block // the manifest's revision and proof

	// These are set only by Add. Unlisted says why the name could not be entered in the list of folders, though the
	// folder is saved; the next Add of it tries again.
	Unlisted error
	Replaced Predecessor // zero if Add had nothing to write
	// TitleUnsure means that Add was given no title and could not read the newest revision's, so Title is an older one's, or empty.
	TitleUnsure bool
	// QuotaUnchecked says why Add could not find out whether there is a quota, or how much of it is left.
	QuotaUnchecked error
	Unkept         Unkept

	archive *Archive
	pinned  bool // it was asked for by its revision, or is a dry run's, so no newer one matters
}

// Doubts returns what is not known about f as the answer to the call that returned it.
func (f *Folder) Doubts() client.Caveat {
	if f.Block == nil { // it is a dry run's
		return client.Caveat{}
	}
	return f.Block.Doubts().And(client.Caveat{Unlisted: f.Unlisted != nil})
}

// confirmed reports whether a block's cohort has confirmed that it has no newer revision.
func confirmed(b *client.Block) bool { return b.Fresh || b.Settled }

// Lacks returns the error for something that f does not have. That is [client.ErrAbsent], unless f
// stands for the newest revision and is not confirmed to be that: then it is [client.ErrRefused].
func (f *Folder) Lacks(what string) error {
	if f.pinned || confirmed(f.Block) {
		return f.withGap(fmt.Errorf("%s: %w", what, client.ErrAbsent))
	}
	return f.withGap(fmt.Errorf("%w: %s: revision %v does not have it, but there may be a newer one", client.ErrRefused, what, f.Block.Revision))
}

// withGap adds the gap and the marks of f's revision to an error that is drawn from it.
func (f *Folder) withGap(err error) error {
	if f.Block == nil {
		return err
	}
	marks := f.Block.Doubts()
	marks.Gap = marks.Gap && !f.pinned
	return marks.Qualify(err)
}

// Open returns the folder that was added under name. The options say which
// revision of its manifest will do. A block that is no manifest gives ErrFormat,
// and also [client.ErrRefused] if a newer revision may be one. If the error is a [client.Caveat], the folder is returned too.
func (a *Archive) Open(ctx context.Context, name string, o client.GetOptions) (*Folder, error) {
	f, err := a.open(ctx, name, o)
	if err != nil {
		return nil, err
	}
	return f, a.heed(f.Doubts())
}

// OpenPath is OpenAny for FOLDER/PATH, and also returns the path. A folder's name may have slashes in it too. So, as a gateway does,
// it takes the shortest name that has the rest as a path. If none has, it takes the longest that is a folder. An object has no paths below it.
func (a *Archive) OpenPath(ctx context.Context, whole string, o client.GetOptions) (nearest *Folder, path string, err error) {
	if strings.HasPrefix(whole, shelf.Objects) {
		if f, err := a.OpenAny(ctx, whole, o); f != nil && f.isObject || f == nil && !showsAbsence(err) {
			return f, "", err
		}
	}
	var unread error // why a plain block was passed over. The list can lack a folder, so nothing is then called absent.
	for end := range len(whole) {
		if whole[end] != '/' {
			continue
		}
		f, doubts := a.Open(ctx, whole[:end], o)
		if f == nil && !showsAbsence(doubts) {
			if unread = doubts; !a.isPlainBlock(ctx, whole[:end], o) {
				return nil, "", doubts
			}
		}
		if f == nil {
			continue
		}
		nearest, path, err = f, strings.TrimLeft(whole[end:], "/"), doubts
		if _, lacks := f.Lookup(ctx, path); !showsAbsence(lacks) {
			return nearest, path, err
		}
	}
	if f, last := a.OpenAny(ctx, whole, o); unread != nil && showsAbsence(last) {
		return nil, "", unread
	} else if nearest == nil || !showsAbsence(last) {
		return f, "", last
	}
	return nearest, path, err
}

// OpenNameOrPath is OpenPath, but a folder that has the whole name comes first.
func (a *Archive) OpenNameOrPath(ctx context.Context, whole string, o client.GetOptions) (_ *Folder, path string, _ error) {
	if f, err := a.OpenAny(ctx, whole, o); !showsAbsence(err) || !strings.Contains(whole, "/") {
		return f, "", err
	}
	return a.OpenPath(ctx, whole, o)
}

// showsAbsence reports whether an error confirms that there is no such folder or path.
func showsAbsence(err error) bool {
	isNoFolder := errors.Is(err, client.ErrBadInput) || errors.Is(err, ErrFormat) && !errors.Is(err, ErrNewerFormat)
	return (isNoFolder || errors.Is(err, client.ErrAbsent)) && !errors.Is(err, client.ErrRefused)
}

// isPlainBlock reports whether a revision whose bytes cannot be had is no folder, by its size or else by the list of folders.
func (a *Archive) isPlainBlock(ctx context.Context, name string, o client.GetOptions) bool {
	o.NoBytes = true
	b, err := a.get(ctx, a.blocks, name, o)
	if err != nil || !confirmed(b) && o.Revision.IsZero() {
		return false
	}
	return !mayBeManifest(b) || a.checkNeverAdded(ctx, name, Predecessor{Revision: b.Revision, Unknown: errUnread}) == nil
}

func (a *Archive) open(ctx context.Context, name string, o client.GetOptions) (*Folder, error) {
	return a.openAs(ctx, name, o, ParseManifest)
}

func (a *Archive) openAs(ctx context.Context, name string, o client.GetOptions, parse func([]byte) (Manifest, error)) (*Folder, error) {
	o.NoBytes = false // those are the manifest's
	started := time.Now()
	block, err := a.get(ctx, a.blocks, name, o)
	if err != nil {
		return nil, err
	}
	a.reads.note(started)
	f := &Folder{Name: name, Block: block, archive: a, pinned: !o.Revision.IsZero()}
	switch f.Manifest, err = parse(block.Data); {
	case err == nil:
		return f, nil
	case f.pinned || confirmed(block):
		return nil, f.withGap(fmt.Errorf("%q: %w", name, err))
	}
	return nil, f.withGap(fmt.Errorf("%w: %q may have a revision after %v, which is %w", client.ErrRefused, name, block.Revision, err))
}

// source returns the network as a source of chunks. What it has fetched ahead goes on until ctx ends.
func (f *Folder) source(ctx context.Context) source {
	return source{
		fetch: func(b blob) ([]byte, error) { return f.archive.namedChunk(ctx, b.ChunkID) },
		ahead: chunksAhead, cached: f.archive.Cache != nil,
	}
}

// remembering returns s with a small cache of its own.
func (s source) remembering(ctx context.Context) source {
	cache, fetch := NewCache(windowBytes), s.fetch
	s.cached, s.fetch = true, func(b blob) ([]byte, error) {
		return cache.load(ctx, cacheKey{ChunkID: b.ChunkID}, func() ([]byte, error) { return fetch(b) })
	}
	return s
}

// List yields the entries of dir in order of name. An error is the last thing it yields.
func (f *Folder) List(ctx context.Context, dir Entry) iter.Seq2[Entry, error] {
	if f.root == nil {
		return f.source(ctx).listing(dir)
	}
	return func(yield func(Entry, error) bool) {
		w := walk{source: f.source(ctx), visit: func(e Entry) error {
			if !yield(e, nil) {
				return errEnough
			}
			return nil
		}}
		if err := w.scan(f.root, "", prefixed(keyPrefix(dir.Path)+"\x00")); err != nil && err != errEnough {
			yield(Entry{}, err)
		}
	}
}

// Walk visits every entry, each folder before its contents.
func (f *Folder) Walk(ctx context.Context, visit func(Entry) error) error {
	return f.WalkFrom(ctx, f.Top(), visit)
}

// WalkFrom is Walk for what is below one folder. If the entry is no folder, it visits only that.
func (f *Folder) WalkFrom(ctx context.Context, from Entry, visit func(Entry) error) error {
	if from.Kind != Dir {
		return visit(from)
	}
	return f.walk(ctx, walk{source: f.source(ctx), visit: visit}, from)
}

func (f *Folder) walk(ctx context.Context, w walk, dir Entry) error {
	if f.root == nil {
		w.source = w.source.remembering(ctx) // its listings are read once to count them, and then again
	}
	m, err := f.bounded(w.source)
	if err != nil {
		return err
	}
	return w.below(m, dir)
}

// Lookup returns the entry at a slash-separated path, or else the error of [Folder.Lacks].
func (f *Folder) Lookup(ctx context.Context, path string) (Entry, error) {
	path = strings.Join(strings.FieldsFunc(path, func(r rune) bool { return r == '/' }), "/")
	found, err := f.find(ctx, path)
	if err == nil && found.Path != path {
		err = f.Lacks(fmt.Sprintf("%q in %q", path, f.Name))
	}
	return found, err
}

// find returns the entry at a clean path, or else the zero Entry.
func (f *Folder) find(ctx context.Context, path string) (found Entry, err error) {
	switch key := sortKey(path); {
	case path == "":
		return f.Top(), nil
	case f.root == nil:
		return f.source(ctx).lookupFirst(f.Top(), path)
	default:
		err = walk{source: f.source(ctx), visit: func(e Entry) error { found = e; return nil }}.scan(f.root, "", span{key, key + "\x00"})
		return found, err
	}
}

// Read yields the bytes of a file from one offset up to another, a chunk at a time, and fetches
// only the chunks that hold them. They must not be changed. An error is the last thing it yields.
func (f *Folder) Read(ctx context.Context, file Entry, from, to int64) iter.Seq2[[]byte, error] {
	within := func(offset int64) int64 { return min(max(offset, 0), file.Size) }
	return f.source(ctx).file(file, within(from), within(to))
}
