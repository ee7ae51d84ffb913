package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

// A file of up to wholeFileBytes is kept ready to send. A larger one is put together from cached chunks.
const wholeFileBytes = proof.MaxBlockBytes

func (g *gateway) file(w http.ResponseWriter, r *http.Request) error {
	if r.Method != http.MethodGet && r.Method != http.MethodHead && r.Method != methodPropfind {
		return notAllowed(w, filesMethods)
	}
	ctx, _ := archive.Hurry(r.Context())
	r = r.WithContext(ctx)
	segments, err := splitPath(r.URL)
	if err != nil {
		return err
	}
	a, err := g.archive(segments[0])
	if err == nil && (isRclone(r) || r.Method == methodPropfind) {
		err = g.checkMirrored(r, a, segments)
	}
	switch {
	case err != nil:
		return err
	case r.Method == methodPropfind:
		return g.propfind(w, r, a, segments[1:])
	case isRclone(r) && strings.HasSuffix(r.URL.Path, "/") && !wantsWhole(r):
		return sendToWebDAV(w, r)
	case isWget(r) && (r.Referer() != "" || strings.HasSuffix(r.URL.Path, "/") && !wantsWhole(r)):
		return refuseRecursion(w, r)
	case len(segments) == 1 && wantsWhole(r):
		return fmt.Errorf("%w: ?format is for one folder, and not for a collection", client.ErrBadInput)
	case len(segments) == 1:
		return g.logs.sendWritten(w, func(w http.ResponseWriter) error { return g.serveFolders(w, r, a, segments[0]) })
	}
	t, err := readTerms(r)
	if err != nil {
		return err
	}
	// rclone gives its copy the time from a confirmed listing, so it would never replace older bytes.
	t.strict = t.strict || isRclone(r) && t.revision.IsZero()
	p, err := g.find(w, r, a, segments[1:], t)
	changing := t.revision.IsZero() && r.Method == http.MethodGet
	switch {
	case err != nil:
		return err
	case changing && wantsBarePart(r) && (isRclone(r) || isWget(r) || wantsWhole(r)):
		return errOtherVersion
	case changing && isWget(r) && (p.file.Kind == archive.File || wantsWhole(r)):
		return pin(w, r, p)
	case wantsWhole(r):
		return g.serveWhole(w, r, p)
	case p.file.Kind == archive.Dir:
		return serveDir(w, r, p.folder, p.file.Entry)
	case changing && isRclone(r):
		if p, err = g.keepToListing(w, r, p); err != nil {
			return err
		}
	}
	return g.serveFile(w, r, p.folder, p.key, p.file)
}

// find returns the file or folder that a request names, and sets the headers that say how far to trust its revision.
func (g *gateway) find(w http.ResponseWriter, r *http.Request, a *archive.Archive, segments []string, t terms) (place, error) {
	p, err := g.locate(r.Context(), a, segments, t)
	if p.folder != nil {
		describe(w, p.folder.Block) // a 404 for a path is only as good as the folder's revision
		t.allowCaching(w, p.folder.Block)
		if err := admit(r, p.folder.Doubts(), p.folder.Block.Revision); err != nil {
			return p, err
		}
	}
	switch {
	case err != nil:
		return p, err
	case p.file.Kind == archive.Link:
		return p, p.folder.Lacks(fmt.Sprintf("%q is a link to %q, and links are not followed", p.file.Path, p.file.Target))
	case p.file.Kind == archive.File && strings.HasSuffix(r.URL.Path, "/"):
		return p, p.folder.Lacks(fmt.Sprintf("%q is not a folder", p.file.Path))
	}
	return p, nil
}

// chunk serves the plain bytes of a chunk, to a caller that follows a folder's index and checks it for itself.
func (g *gateway) chunk(w http.ResponseWriter, r *http.Request) error {
	if r.Method != http.MethodGet && r.Method != http.MethodHead {
		return notAllowed(w, "GET, HEAD")
	}
	collection, name, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, chunksPrefix), "/")
	id, err := archive.ParseChunkID(name)
	if err != nil {
		return err
	}
	a, err := g.archive(collection)
	if err != nil {
		return err
	}
	ctx, _ := archive.Hurry(r.Context())
	data, err := a.Chunk(ctx, id)
	if err != nil {
		return err
	}
	w.Header()["Cache-Control"] = cacheForGood
	sendBytes(w, r, `"`+id.Hash.String()+`"`, data)
	return nil
}

// archive returns the archive of the collection with that id.
func (g *gateway) archive(id string) (*archive.Archive, error) {
	id = strings.ToLower(id) // or a stranger could spell one collection in many ways
	if a, ok := g.archives.Get(id); ok {
		return a, nil
	}
	c, err := g.collection(id)
	if err != nil {
		return nil, err
	}
	a := archive.New(c, g.Timeout)
	a.Cache = g.chunks
	g.archives.Put(strings.Clone(id), a)
	return a, nil
}

// splitPath returns the segments after /files/, of which there is at least one.
// An escaped slash stays within its segment.
func splitPath(u *url.URL) (segments []string, err error) {
	segments = strings.Split(strings.TrimSuffix(strings.TrimPrefix(cmp.Or(u.RawPath, u.Path), filesPrefix), "/"), "/")
	for i := 0; i < len(segments) && u.RawPath != ""; i++ {
		if segments[i], err = url.PathUnescape(segments[i]); err != nil {
			return nil, fmt.Errorf("%w: %w", client.ErrBadInput, err)
		}
	}
	return segments, nil
}

// A fileKey names a file for good, since it has the hash of the manifest.
type fileKey struct {
	archive  *archive.Archive
	manifest proof.Hash
	path     string
}

// A file is an entry with its headers, and with its bytes if they are few and have been read. It never changes once it is cached.
type file struct {
	archive.Entry
	tag, modified, length []string
	kind                  []string // nil if it must be guessed from the bytes
	body                  []byte
}

func newFile(e archive.Entry) *file {
	return &file{
		Entry: e, tag: []string{`"` + e.Tag() + `"`}, length: []string{strconv.FormatInt(e.Size, 10)},
		modified: []string{e.Modified.UTC().Format(http.TimeFormat)}, kind: kindByName(e.Path),
	}
}

func (g *gateway) serveFile(w http.ResponseWriter, r *http.Request, folder *archive.Folder, key fileKey, f *file) (err error) {
	h := w.Header()
	h["Etag"], h["Last-Modified"], h["Accept-Ranges"], h["Content-Length"], h["Content-Type"] = f.tag, f.modified, acceptBytes, f.length, f.kind
	status, from, to := choosePart(w, r, f.Size, f.Modified)
	if status >= http.StatusMultipleChoices || r.Method == http.MethodHead {
		if status < http.StatusMultipleChoices {
			h["Content-Type"] = g.kindForHead(r.Context(), folder, key, f)
		}
		w.WriteHeader(status)
		return nil
	}
	if f.body == nil && status == http.StatusOK && f.Size <= wholeFileBytes {
		if f, err = g.readWhole(r.Context(), folder, key, f); err != nil {
			return err
		}
	}
	if f.body != nil {
		h["Content-Type"] = f.kind
		w.WriteHeader(status)
		writeBody(w, r, f.body[from:to])
		return nil
	}
	return g.stream(w, r, status, folder, f.Entry, from, to)
}

// readWhole returns a small file with its bytes, and caches it.
func (g *gateway) readWhole(ctx context.Context, folder *archive.Folder, key fileKey, f *file) (*file, error) {
	body := make([]byte, 0, f.Size)
	for data, err := range folder.Read(ctx, f.Entry, 0, f.Size) {
		if err != nil {
			return nil, err
		}
		body = append(body, data...)
	}
	f = &file{f.Entry, f.tag, f.modified, f.length, kindOfWhole(f.kind, body), body}
	key.path = strings.Clone(key.path)
	g.files.Put(key, f, len(f.body)+len(key.path)+len(f.Path)+fileOverheadBytes)
	return f, nil
}

// kindForHead returns the Content-Type that a GET would give. If the bytes that tell it cannot be
// had, it returns what the name tells, which may be nil: the rest of a HEAD is known from the index.
func (g *gateway) kindForHead(ctx context.Context, folder *archive.Folder, key fileKey, f *file) []string {
	switch {
	case f.body != nil:
	case f.Size <= wholeFileBytes && (f.kind == nil || isText(f.kind)):
		if whole, err := g.readWhole(ctx, folder, key, f); err == nil {
			return whole.kind
		}
	case f.kind == nil || isText(f.kind):
		for start, err := range folder.Read(ctx, f.Entry, 0, sniffedBytes) {
			if err == nil {
				return kindOfStart(f.kind, start)
			}
		}
	}
	return f.kind
}

// fileOverheadBytes is about what a cached file takes besides its bytes and its path.
const fileOverheadBytes = 512

// stream sends a body as its chunks come. The status waits for the first, so that a failure can still have its own.
// After that, the caller learns of one from a body that is shorter than its Content-Length.
func (g *gateway) stream(w http.ResponseWriter, r *http.Request, status int, folder *archive.Folder, e archive.Entry, from, to int64) error {
	ctx, relax := archive.Hurry(r.Context())
	begun := false
	for data, err := range folder.Read(ctx, e, from, to) {
		if err != nil && !begun {
			return err
		} else if err != nil {
			if r.Context().Err() == nil {
				g.warn("file cut short", r, err)
			}
			break
		}
		if h := w.Header(); !begun {
			relax() // a download that is under way is worth waiting for
			if begun = true; from == 0 {
				h["Content-Type"] = kindOfStart(h["Content-Type"], data)
			}
			w.WriteHeader(status)
		}
		if _, err := w.Write(data); err != nil {
			break
		}
	}
	if !begun {
		return errors.New("the file's chunks gave no bytes") // or net/http would send an empty 200
	}
	return nil
}
