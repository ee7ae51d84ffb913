package gateway

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"lanternpost.org/lanternpost/archive"
)

// This file tells rclone and wget from other callers, and finds what their addresses stand for. See journal/mirrors.md.

// isRclone also knows a download by rclone under another user agent, since no other program gives a GET a Depth.
func isRclone(r *http.Request) bool {
	return strings.HasPrefix(r.UserAgent(), "rclone/") || r.Method == http.MethodGet && r.Header["Depth"] != nil
}

// mayBeRclone is for a PROPFIND, with which rclone sends a Referer under any user agent.
func mayBeRclone(r *http.Request) bool { return isRclone(r) || r.Referer() != "" }

func isWget(r *http.Request) bool { return strings.HasPrefix(r.UserAgent(), "Wget/") }

var errRecursion = errors.New("wget cannot make an exact copy of a folder, so it gets no listing and follows no link")

// refuseRecursion refuses wget a listing, or what it has found a link to, and names what to fetch instead.
// All that wget shows of a refusal is its status line.
func refuseRecursion(w http.ResponseWriter, r *http.Request) error {
	advice := fmt.Sprintf("%v. Fetch the folder as one file, with ?format=tar after its address", errRecursion)
	if strings.HasSuffix(r.URL.Path, "/") && strings.Count(strings.TrimPrefix(r.URL.Path, filesPrefix), "/") > 1 {
		advice += fmt.Sprintf(", as in %s?format=tar", publicPath(r))
	}
	if forbidInStatusLine(w, r, advice) != nil {
		return errRecursion
	}
	return nil
}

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

var errAmbiguous = errors.New("two folders have this path; end the URL with the name of one, with " + wideSlash +
	" for each slash in it, and give the rest as :webdav:PATH")

// checkMirrored refuses a mirror whose URL is a path in two folders, since nothing says which of them it has followed so far.
// rclone sends that URL as the Referer of every request.
func (g *gateway) checkMirrored(r *http.Request, a *archive.Archive, segments []string) error {
	n := referred(r, segments)
	if n <= 2 {
		return nil
	}
	splits, err := everySplit(r.Context(), a, segments[1:n])
	if err != nil || len(splits) < 2 {
		return err
	}
	var found *split
	for i, read := range g.readAll(a, splits, terms{strict: true}) {
		_, err := g.follow(r.Context(), a, read, splits[i])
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
