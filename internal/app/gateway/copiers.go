package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

// This file keeps rclone and wget from making wrong copies. Both ask for parts of a file without
// saying of which version, and neither reads the headers that cast doubt on an answer. See journal/mirrors.md.

// indexPage is the name under which wget saves a listing.
const indexPage = "index.html"

// isRclone also knows a download by rclone under another user agent, since no other program gives a GET a Depth.
func isRclone(r *http.Request) bool {
	return strings.HasPrefix(r.UserAgent(), "rclone/") || r.Method == http.MethodGet && r.Header["Depth"] != nil
}

func isWget(r *http.Request) bool { return strings.HasPrefix(r.UserAgent(), "Wget/") }

// referred returns how many of a request's segments its Referer ends with, counted from the collection.
func referred(r *http.Request, segments []string) int {
	from, err := url.Parse(r.Referer())
	if err != nil {
		return 0
	}
	_, rest, found := strings.Cut(strings.TrimSuffix(from.Path, "/")+"/", "/"+segments[0]+"/")
	n := 1
	for ; found && rest != "" && n < len(segments); n++ {
		rest, found = strings.CutPrefix(rest, segments[n]+"/")
	}
	if !found || rest != "" {
		return 0
	}
	return n
}

// keepToMirrored joins the segments of the URL that a mirror was given, if they are a folder's name. Otherwise a folder
// with a shorter name could answer in its place. rclone sends that URL as the Referer of every request.
func (g *gateway) keepToMirrored(r *http.Request, a *archive.Archive, segments []string) ([]string, error) {
	n := referred(r, segments)
	if n <= 2 {
		return segments, nil
	}
	name := strings.Join(segments[1:n], "/")
	if proof.CheckName(name) != nil {
		return segments, nil
	}
	_, err := g.heads.join(headKey{a, name, terms{strict: true}}).wait()
	if err = refuseIfInDoubt(err); notFound(err) {
		return segments, nil
	}
	return slices.Concat(segments[:1], []string{name}, segments[n:]), err
}

var errUnsafeRange = errors.New("this file may have changed, and the request does not say of which version it wants a part; " +
	"fetch it whole, or name a revision. For rclone, give --multi-thread-streams 0 --low-level-retries 1")

// checkRange refuses a part of a file to a program that could join it to a part of another version.
// That is ruled out only if the folder's whole history, which must fit in a page, has no other bytes at the path.
func (g *gateway) checkRange(r *http.Request, collection string, p place) error {
	if r.Header["Range"] == nil || r.Header["If-Range"] != nil || r.Header["If-Match"] != nil {
		return nil
	} else if isWget(r) && p.file.Name() == indexPage && r.Header.Get("Range") != fmt.Sprintf("bytes=%d-", p.file.Size) {
		return errUnsafeRange // what it has so far may be a listing, to which nothing must be appended
	}
	c, err := g.collection(collection)
	if err != nil {
		return err
	}
	ctx, cancel := client.WithTimeout(r.Context(), g.Timeout)
	defer cancel()
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	history, err := c.LogWith(ctx, p.folder.Name, client.LogOptions{Long: func(context.Context) { giveUp(errUnsafeRange) }})
	if context.Cause(ctx) == errUnsafeRange {
		return errUnsafeRange
	} else if err != nil {
		return err
	}
	for _, b := range history {
		if !history[0].Fresh || b.ListGap || b.Forked || !b.Proof.Proposal.KeepFrom.IsZero() {
			return errUnsafeRange
		} else if b.Deleted || b.Revision == p.folder.Block.Revision {
			continue
		}
		read := g.heads.join(headKey{p.key.archive, p.folder.Name, terms{revision: b.Revision}})
		switch old, err := g.follow(r.Context(), p.key.archive, read, split{path: p.key.path}); {
		case err != nil && !notFound(err):
			return err
		case old.folder == nil, err == nil && old.file.Tag() != p.file.Tag():
			return errUnsafeRange
		}
	}
	return nil
}

// sendToRevision redirects wget to a file's address in one revision, which is where it resumes if the download breaks.
// It still names its copy after the address that it asked for.
func sendToRevision(w http.ResponseWriter, address string, p place) {
	w.Header()["Cache-Control"] = cacheNever
	w.Header().Set("Location", address+"?revision="+p.folder.Block.Revision.String())
	w.WriteHeader(http.StatusFound)
}

// linkForWget returns a link to a file. wget saves a listing over any index.html that a stored page has led it to,
// and fetches no address twice. So that link has a second slash, which makes it a new address for the same copy.
func linkForWget(name string) string {
	if name == indexPage {
		return ".//" + indexPage
	}
	return link(name)
}

// undoLinkForWget returns a request's segments without the slash that linkForWget has added, and the file's own address.
// For such a link that is taken from the Referer, since a proxy may have merged the slashes, against which a relative address would be resolved.
func undoLinkForWget(r *http.Request, segments []string) (_ []string, address string) {
	n := referred(r, segments)
	dir, _, _ := strings.Cut(r.Referer(), "?")
	if n == 0 || !strings.HasSuffix(dir, "/") || strings.TrimPrefix(strings.Join(segments[n:], "/"), "/") != indexPage {
		return segments, "./" + path.Base(r.URL.EscapedPath())
	}
	return append(segments[:n], indexPage), dir + indexPage
}
