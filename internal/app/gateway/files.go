package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"mime"
	"net/http"
	"net/url"
	"path"
	"strconv"
	"strings"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

// A file of up to wholeFileBytes is kept ready to send. A larger one is put together from cached chunks.
const wholeFileBytes = proof.MaxBlockBytes

func (g *gateway) file(w http.ResponseWriter, r *http.Request) error {
	if r.Method != http.MethodGet && r.Method != http.MethodHead {
		return notAllowed(w, "GET, HEAD")
	}
	segments, err := splitPath(r.URL)
	if err != nil {
		return err
	}
	a, err := g.archive(segments[0])
	if err != nil {
		return err
	}
	if len(segments) == 1 {
		return g.serveFolders(w, r, a)
	}
	t, err := readTerms(r)
	if err != nil {
		return err
	}
	p, err := g.locate(r.Context(), a, segments[1:], t)
	if p.folder != nil {
		describe(w, p.folder.Block) // a 404 for a path is only as good as the folder's revision
		t.allowCaching(w, p.folder.Block)
	}
	switch {
	case err != nil:
		return err
	case p.file.Kind == archive.Dir:
		return serveDir(w, r, p.folder, p.file.Entry)
	case p.file.Kind == archive.Link:
		return p.folder.Lacks(fmt.Sprintf("%q is a link to %q, and links are not followed", p.file.Path, p.file.Target))
	case strings.HasSuffix(r.URL.Path, "/"):
		return p.folder.Lacks(fmt.Sprintf("%q is not a folder", p.file.Path))
	}
	return g.serveFile(w, r, p.folder, p.key, p.file)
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
	data, err := a.Chunk(r.Context(), id)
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
	f := &file{
		Entry: e, tag: []string{`"` + e.Tag() + `"`}, length: []string{strconv.FormatInt(e.Size, 10)},
		modified: []string{e.Modified.UTC().Format(http.TimeFormat)},
	}
	if kind := mime.TypeByExtension(path.Ext(e.Path)); kind != "" {
		f.kind = []string{kind}
	}
	return f
}

func (g *gateway) serveFile(w http.ResponseWriter, r *http.Request, folder *archive.Folder, key fileKey, f *file) error {
	h := w.Header()
	h["Etag"], h["Last-Modified"], h["Accept-Ranges"], h["Content-Length"], h["Content-Type"] = f.tag, f.modified, acceptBytes, f.length, f.kind
	status, from, to := choosePart(w, r, f.Size, f.Modified)
	if status >= http.StatusMultipleChoices || r.Method == http.MethodHead {
		if status < http.StatusMultipleChoices && f.kind == nil && from == 0 {
			h["Content-Type"] = guessKind(r.Context(), folder, f.Entry)
		}
		w.WriteHeader(status)
		return nil
	}
	if f.body == nil && status == http.StatusOK && f.Size <= wholeFileBytes {
		f = &file{f.Entry, f.tag, f.modified, f.length, f.kind, make([]byte, 0, f.Size)}
		for data, err := range folder.Read(r.Context(), f.Entry, 0, f.Size) {
			if err != nil {
				return err
			}
			f.body = append(f.body, data...)
		}
		if f.kind == nil {
			f.kind = []string{http.DetectContentType(f.body)}
		}
		key.path = strings.Clone(key.path)
		g.files.Put(key, f, len(f.body)+len(key.path)+len(f.Path)+fileOverheadBytes)
	}
	if f.body != nil {
		h["Content-Type"] = f.kind
		w.WriteHeader(status)
		writeBody(w, r, f.body[from:to])
		return nil
	}
	return g.stream(w, r, status, from == 0, folder.Read(r.Context(), f.Entry, from, to))
}

// guessKind returns a file's Content-Type, or nil if its first bytes cannot be had. A HEAD must not fail for
// want of those, since rclone then takes the file to be absent, and would delete its copy.
func guessKind(ctx context.Context, folder *archive.Folder, e archive.Entry) []string {
	const sniffedBytes = 512
	var head []byte
	for data, err := range folder.Read(ctx, e, 0, min(e.Size, sniffedBytes)) {
		if err != nil {
			return nil
		}
		head = append(head, data...)
	}
	return []string{http.DetectContentType(head)}
}

// fileOverheadBytes is about what a cached file takes besides its bytes and its path.
const fileOverheadBytes = 512

// stream sends a body as its chunks come. The status waits for the first, so that a failure can still have its own.
// After that, the caller learns of one from a body that is shorter than its Content-Length.
func (g *gateway) stream(w http.ResponseWriter, r *http.Request, status int, atStart bool, body iter.Seq2[[]byte, error]) error {
	begun := false
	for data, err := range body {
		if err != nil && !begun {
			return err
		} else if err != nil {
			if r.Context().Err() == nil {
				g.warn("file cut short", r, err)
			}
			break
		}
		if h := w.Header(); !begun {
			if begun = true; h["Content-Type"] == nil && atStart {
				h.Set("Content-Type", http.DetectContentType(data))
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
