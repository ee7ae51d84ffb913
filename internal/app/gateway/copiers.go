package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/proof"
)

// This file tells rclone and wget from other callers, and finds what their addresses stand for. See journal/mirrors.md.

// indexPage is the name under which wget saves a listing.
const indexPage = "index.html"

// isRclone also knows a download by rclone under another user agent, since no other program gives a GET a Depth.
func isRclone(r *http.Request) bool {
	return strings.HasPrefix(r.UserAgent(), "rclone/") || r.Method == http.MethodGet && r.Header["Depth"] != nil
}

// mayBeRclone is for a PROPFIND, with which rclone sends a Referer under any user agent.
func mayBeRclone(r *http.Request) bool { return isRclone(r) || r.Referer() != "" }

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
	if name := strings.Join(segments[1:n], "/"); proof.CheckName(name) == nil {
		_, err := g.heads.join(headKey{a, name, terms{strict: true}}).wait()
		if err = refuseIfInDoubt(err); !notFound(err) {
			return slices.Concat(segments[:1], []string{name}, segments[n:]), err
		}
	}
	return segments, g.checkInOneFolder(r.Context(), a, segments[1:n])
}

var errAmbiguous = errors.New("two folders have this path; end the mirror's URL with the name of one, and put the rest after :webdav:")

// checkInOneFolder refuses a path that two folders have, since nothing says which of them a mirror has followed so far.
func (g *gateway) checkInOneFolder(ctx context.Context, a *archive.Archive, segments []string) error {
	splits, err := allSplits(ctx, a, segments)
	if err != nil {
		return err
	}
	var found *split
	for i, read := range g.readAll(a, splits, terms{strict: true}) {
		_, err := g.follow(ctx, a, read, splits[i])
		switch err = refuseIfInDoubt(err); {
		case notFound(err):
		case err != nil:
			return err
		case found == nil:
			found = &splits[i]
		case found.path != splits[i].path: // or else it is an alias, which yields to the name itself
			return fmt.Errorf("%w (they are %q and %q)", errAmbiguous, found.name, splits[i].name)
		}
	}
	return nil
}

// linkForWget returns a link to a file. wget saves a listing over any index.html that a stored page has led it to,
// and fetches no address twice. So that link has a second slash, which makes it a new address for the same copy.
func linkForWget(name string) string {
	if name == indexPage {
		return ".//" + indexPage
	}
	return link(name)
}

// undoLinkForWget returns a request's segments without the slash that linkForWget has added. For such a link it also returns
// the page's own address, to which wget must be sent on, or it would resolve the page's links against the other.
func undoLinkForWget(r *http.Request, segments []string) (_ []string, address string) {
	n := referred(r, segments)
	dir, _, _ := strings.Cut(r.Referer(), "?")
	rest, doubled := strings.CutPrefix(strings.Join(segments[n:], "/"), "/")
	if n == 0 || !strings.HasSuffix(dir, "/") || rest != indexPage || r.URL.RawQuery != "" {
		return segments, ""
	}
	segments = append(segments[:n], indexPage)
	// If a proxy has merged the slashes, only a GET's cookie shows that wget has yet to be sent on.
	if sent := recall(r, sentCookie); doubled || r.Method == http.MethodGet && sent.subject != "" && sent.subject != digest(segments...) {
		return segments, dir + indexPage
	}
	return segments, ""
}

// misledByLink reports whether wget is following a stored page's link from the address that linkForWget made, to nothing or to that
// page's own listing. It does so if it reads its own copy of the page, as with -nc. It needs neither, since listings name every file.
func misledByLink(r *http.Request, segments []string, err error) bool {
	if !isWget(r) || !strings.HasSuffix(r.Referer(), "//"+indexPage) {
		return false
	}
	from, _ := url.PathUnescape(r.Referer())
	return notFound(err) || strings.HasSuffix(from, strings.Join(segments, "/")+"//"+indexPage)
}
