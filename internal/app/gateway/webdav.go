package gateway

import (
	"fmt"
	"html"
	"io"
	"iter"
	"net/http"
	"net/url"
	"path"
	"strings"
	"time"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
)

// This file serves /files as read-only WebDAV (RFC 4918), for programs that keep a copy.
//
// Such a program deletes whatever a listing lacks. So a listing is whole and comes from one confirmed
// manifest, or else the request fails. That rules out golang.org/x/net/webdav, which looks each entry
// up by itself and leaves out those that fail. See journal/mirrors.md.

const (
	methodPropfind = "PROPFIND"
	filesMethods   = "GET, HEAD, OPTIONS, PROPFIND"

	// Only with a vendor such as this does rclone compare times. Without, it misses a change that keeps a file's size.
	// Without the encoding, every second run deletes a file whose name has a control character.
	// If it normalizes, it copies only one of two names that differ in how an accent is encoded, and reports success.
	// Without a backup folder, rclone 1.60 loses its old copy of a changed file if the download breaks.
	// With several streams or low-level retries it fetches a file in parts, which may be of two versions.
	// Without cookies it can give a file that changes during the run the time of the version that was listed.
	// It must not delete first, since rclone 1.73 then empties a folder whose listing has failed.
	mirrorCommand = "rclone sync --webdav-url URL --webdav-vendor owncloud --webdav-encoding Slash,Dot --no-unicode-normalization " +
		"--multi-thread-streams 0 --low-level-retries 1 --use-cookies --create-empty-src-dirs --backup-dir OLD :webdav: DIR"
)

// A resource is one entry of a WebDAV listing.
type resource struct {
	name     string
	isFolder bool
	modified time.Time // zero if it has none
	size     int64     // of a file
	tag      string    // of a file
}

func resourceOf(e archive.Entry) resource {
	if e.Kind == archive.Dir {
		return resource{name: e.Name(), isFolder: true, modified: e.Modified}
	}
	return resource{name: e.Name(), modified: e.Modified, size: e.Size, tag: e.Tag()}
}

// propfind answers with all the properties that there are, whichever were asked for. To say
// that one is missing would give an entry a second status, which rclone can take for its absence.
func (g *gateway) propfind(w http.ResponseWriter, r *http.Request, a *archive.Archive, segments []string) error {
	if len(segments) == 0 {
		return g.logs.sendWritten(w, func(w http.ResponseWriter) error { return g.propfindFolders(w, r, a) })
	}
	t, err := readTerms(r)
	if err != nil {
		return err
	}
	t.strict = t.strict || t.revision.IsZero()
	p, err := g.find(w, r, a, segments, t)
	w.Header()["Cache-Control"] = cacheNever
	switch {
	case err != nil:
		return refuseIfInDoubt(err)
	case p.folder.Block.Forked:
		return fmt.Errorf("%w: %q has two different revisions numbered %v", client.ErrRefused, p.folder.Name, p.folder.Block.Revision)
	}
	if mayBeRclone(r) && r.Header.Get("Depth") == "1" && strings.HasSuffix(r.URL.Path, "/") {
		rememberListing(w, p)
	}
	return sendResources(w, r, resourceOf(p.file.Entry), func(yield func(resource, error) bool) {
		for e, err := range p.folder.List(r.Context(), p.file.Entry) {
			if (err != nil || e.Kind != archive.Link) && !yield(resourceOf(e), err) {
				return
			}
		}
	})
}

// refuseIfInDoubt turns an absence that has a gap or another caveat into a refusal, since a mirror may have the last copy.
func refuseIfInDoubt(err error) error {
	if notFound(err) && client.CaveatOf(err).Err() != nil {
		return fmt.Errorf("%w: it may have been saved, so no copy of it should be dropped: %w", client.ErrRefused, err)
	}
	return err
}

// propfindFolders lists a collection.
func (g *gateway) propfindFolders(w http.ResponseWriter, r *http.Request, a *archive.Archive) error {
	list, err := g.list(w, r, a, true)
	if err != nil {
		return err
	}
	if len(list.Doubted) > 0 {
		return fmt.Errorf("%w: the list would lack %q, which was deleted or replaced by a revision that is unanchored or forked", client.ErrRefused, list.Doubted[0])
	}
	// A mistyped id looks the same as a collection without folders, and an empty listing would empty the mirror.
	if len(list.Folders) == 0 {
		return fmt.Errorf("%w: this collection has no folders", client.ErrAbsent)
	}
	return sendResources(w, r, resource{isFolder: true}, func(yield func(resource, error) bool) {
		for _, f := range list.Folders {
			if !yield(resource{name: linkName(list, f.Name), isFolder: true}, nil) {
				return
			}
		}
	})
}

// sendResources describes what a request names and, if that is a folder and the request's Depth is 1, what is in it.
func sendResources(w http.ResponseWriter, r *http.Request, self resource, members iter.Seq2[resource, error]) error {
	w.Header().Set("Content-Type", "application/xml; charset=utf-8")
	switch depth := r.Header.Get("Depth"); {
	case depth == "0" || !self.isFolder:
		members = func(func(resource, error) bool) {}
	case depth != "1":
		w.WriteHeader(http.StatusForbidden)
		io.WriteString(w, `<error xmlns="DAV:"><propfind-finite-depth/></error>`+"\n")
		return nil
	}
	if endedByCondition(w, r) {
		return nil
	}
	// The entries are read twice, so that a failure has its own status while a folder of any size takes no memory but the cache's.
	for _, err := range members {
		if err != nil {
			return err
		}
	}
	here, query := ownHref(r), ""
	if revision := r.URL.Query().Get("revision"); revision != "" {
		query = "?revision=" + url.QueryEscape(revision)
	}
	w.WriteHeader(http.StatusMultiStatus)
	io.WriteString(w, `<?xml version="1.0" encoding="utf-8"?>`+"\n"+`<D:multistatus xmlns:D="DAV:">`+"\n")
	self.write(w, here, query)
	for member, err := range members {
		if err != nil {
			panic(http.ErrAbortHandler) // without its last tag, the listing is not XML
		}
		member.write(w, here+"/"+url.PathEscape(member.name), query)
	}
	io.WriteString(w, "</D:multistatus>\n")
	return nil
}

// ownHref returns the href of what a request names, without a final slash.
//
// RFC 4918 wants a whole path, which is wrong behind a proxy that strips a prefix and does not say so. Then rclone would pass
// over every entry and empty its mirror. So it gets a relative one, which it resolves.
func ownHref(r *http.Request) string {
	whole, slash := strings.CutSuffix(r.URL.EscapedPath(), "/")
	switch {
	case !mayBeRclone(r):
		return strings.TrimSuffix(publicPath(r), "/")
	case slash:
		return "."
	}
	return "./" + path.Base(whole)
}

func (e resource) write(w io.Writer, href, query string) {
	properties := fmt.Sprintf(`<D:resourcetype/><D:getcontentlength>%d</D:getcontentlength><D:getetag>"%s"</D:getetag>`, e.size, e.tag)
	if e.isFolder {
		href, properties = href+"/", "<D:resourcetype><D:collection/></D:resourcetype>"
	}
	if !e.modified.IsZero() {
		properties += "<D:getlastmodified>" + e.modified.UTC().Format(http.TimeFormat) + "</D:getlastmodified>"
	}
	fmt.Fprintf(w, "<D:response><D:href>%s</D:href><D:propstat><D:prop>%s</D:prop><D:status>HTTP/1.1 200 OK</D:status></D:propstat></D:response>\n",
		html.EscapeString(href+query), properties)
}

// sendToWebDAV refuses an HTML listing to rclone, which would follow it with a HEAD for each file, and take any that failed for absent.
func sendToWebDAV(w http.ResponseWriter, r *http.Request) error {
	return forbidInStatusLine(w, r, "With --http-url an outage can make rclone delete files, so use WebDAV with the same URL: "+mirrorCommand)
}

// forbidInStatusLine is for programs that show only the status line of a refusal. net/http lets no handler word that, so this writes the reply itself.
func forbidInStatusLine(w http.ResponseWriter, r *http.Request, advice string) error {
	conn, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return err
	}
	defer conn.Close()
	advice += "\n"
	h := w.Header()
	h["Cache-Control"] = cacheNever
	h.Set("Content-Type", "text/plain; charset=utf-8")
	reply := http.Response{
		StatusCode: http.StatusForbidden, Status: "Forbidden. " + strings.TrimSpace(advice), ProtoMajor: 1, ProtoMinor: 1,
		Request: r, Header: h, Close: true, ContentLength: int64(len(advice)), Body: io.NopCloser(strings.NewReader(advice)),
	}
	reply.Write(conn)
	return nil
}
