package gateway

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"strings"

	"lanternpost.org/lanternpost/archive"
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

var (
	percentEscape = regexp.MustCompile(`%[[:xdigit:]]{2}`)
	// keptEscape matches those that wget writes back as they were: a control character or a slash, in capitals.
	keptEscape = regexp.MustCompile(`%([01][0-9A-F]|2F|7F)`)

	errMisnamed = errors.New("wget would decode the percent signs in this file's name, and could save it over another; fetch it with wget -O, or use rclone")
)

// wouldMisname reports whether wget has followed a link to a file whose name it decodes twice, as 1.20 to 1.25 all do.
func wouldMisname(r *http.Request, name string) bool {
	return strings.HasPrefix(r.UserAgent(), "Wget/1.") && r.Referer() != "" &&
		len(percentEscape.FindAllString(name, -1)) > len(keptEscape.FindAllString(name, -1))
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

var errAmbiguous = errors.New("two folders have this path; end the mirror's URL with the name of one, with " + wideSlash +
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
