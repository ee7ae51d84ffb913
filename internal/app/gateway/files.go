package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
)

// maxNameSegments bounds the reads that one request can cause in looking for its folder.
const maxNameSegments = 8

func (g *gateway) file(w http.ResponseWriter, r *http.Request) error {
	if r.Method != http.MethodGet && r.Method != http.MethodHead {
		return notAllowed(w, "GET, HEAD")
	}
	segments, err := splitPath(r.URL)
	if err != nil {
		return err
	}
	c, err := g.collection(segments[0])
	if err != nil {
		return err
	}
	a := archive.New(c, g.Timeout)
	if len(segments) == 1 {
		return serveFolders(w, r, a)
	}
	folder, path, err := openFolder(w, r, a, segments[1:])
	if err != nil {
		return err
	}
	describe(w, folder.Block) // a 404 for a path is only as good as the folder's revision
	entry, err := folder.Lookup(r.Context(), path)
	if err != nil {
		return err
	}
	switch {
	case entry.Kind == archive.Dir:
		return serveDir(w, r, folder, path, entry)
	case entry.Kind == archive.Link:
		return fmt.Errorf("%w: %q is a link to %q, and links are not followed", client.ErrAbsent, path, entry.Target)
	case strings.HasSuffix(r.URL.Path, "/"):
		return fmt.Errorf("%w: %q is not a folder", client.ErrAbsent, path)
	}
	return g.serveFile(w, r, folder, entry)
}

// splitPath returns the segments after /files/, of which there is at least one.
// An escaped slash stays within its segment.
func splitPath(u *url.URL) (segments []string, err error) {
	segments = strings.Split(strings.TrimSuffix(strings.TrimPrefix(u.EscapedPath(), filesPrefix), "/"), "/")
	for i, escaped := range segments {
		if segments[i], err = url.PathUnescape(escaped); err != nil {
			return nil, fmt.Errorf("%w: %w", client.ErrBadInput, err)
		}
	}
	return segments, nil
}

// openFolder finds the folder whose name is the fewest of the segments, since a
// name may have slashes in it, and returns the rest as a path.
func openFolder(w http.ResponseWriter, r *http.Request, a *archive.Archive, segments []string) (*archive.Folder, string, error) {
	o, err := readOptions(r)
	if err != nil {
		return nil, "", err
	}
	var first error
	var gap bool
	for n := 1; n <= min(len(segments), maxNameSegments); n++ {
		folder, err := a.Open(r.Context(), strings.Join(segments[:n], "/"), o)
		if !errors.Is(err, client.ErrAbsent) && !errors.Is(err, archive.ErrFormat) {
			return folder, strings.Join(segments[n:], "/"), err
		}
		first = cmp.Or(first, err)
		gap = gap || errors.Is(err, client.ErrGap)
	}
	markGap(w, gap) // any of those names may have been the folder's
	return nil, "", first
}

func (g *gateway) serveFile(w http.ResponseWriter, r *http.Request, folder *archive.Folder, file archive.Entry) error {
	content := &watchedReader{ReadSeeker: folder.Reader(r.Context(), file)}
	// While nothing has been sent, a failure can still have a status of its own.
	if r.Method == http.MethodGet && r.Header.Get("Range") == "" && r.Header.Get("If-None-Match") == "" {
		if _, err := content.Read(nil); err != nil && err != io.EOF {
			return err
		}
	}
	w.Header().Set("ETag", `"`+file.Digest()+`"`)
	http.ServeContent(w, r, file.Name, file.Modified(), content)
	if err := content.failure.Load(); err != nil && r.Context().Err() == nil {
		g.Log.Warn("file cut short", "path", r.URL.Path, "error", *err)
	}
	return nil
}

// A watchedReader keeps the error that http.ServeContent would drop.
// The caller learns of it from a body shorter than its Content-Length.
type watchedReader struct {
	io.ReadSeeker
	failure atomic.Pointer[error]
}

func (r *watchedReader) Read(p []byte) (int, error) {
	n, err := r.ReadSeeker.Read(p)
	if err != nil && err != io.EOF {
		r.failure.Store(&err)
	}
	return n, err
}
