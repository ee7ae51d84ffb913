package gateway

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"path"
	"strings"

	"lanternpost.org/lanternpost/internal/app/public"
	"lanternpost.org/lanternpost/proof"
)

// This file keeps rclone and wget from mixing two versions. Neither says which version a request follows on from.
// So both are refused a part of a file at an address that changes, wget is sent on to one that does not,
// and rclone is given the version that it was last listed. See journal/mirrors.md.

const (
	// listedCookie is about the listing from which rclone takes a file's time. It has no path, so each listing has its own.
	listedCookie = "lanternpost-listed"
	// sentCookie is about the last download that wget was sent on to. It fetches one at a time, so that is the one which it may continue.
	sentCookie = "lanternpost-sent"
)

var errOtherVersion = errors.New("this may have changed, and the request follows on from a version that cannot be told or had; " +
	"fetch it whole, or name a revision. For rclone, give --multi-thread-streams 0 --low-level-retries 1")

func wantsBarePart(r *http.Request) bool {
	return r.Header["Range"] != nil && r.Header["If-Range"] == nil && r.Header["If-Match"] == nil
}

// pin sends wget on to the address of one revision, from which a download that breaks can be resumed.
//
// A later run of wget -c begins at the changing address again, and a cache takes its range out. If it has kept
// its cookies, they still show that it has had other bytes from there, to which it would append these.
func pin(w http.ResponseWriter, r *http.Request, p place) error {
	revision := p.folder.Block.Revision
	subject, tag := digest(r.URL.Path, r.URL.Query().Get("format"))+"/", revision.String()
	if !wantsWhole(r) {
		tag = p.file.Tag()
	}
	if sent, err := r.Cookie(sentCookie); err == nil && strings.HasPrefix(sent.Value, subject) && sent.Value != subject+tag {
		http.SetCookie(w, &http.Cookie{Name: sentCookie, Path: "/", MaxAge: -1}) // or a wget that continues nothing would fail for good
		return errOtherVersion
	}
	http.SetCookie(w, &http.Cookie{Name: sentCookie, Path: "/", Value: subject + tag})
	query := r.URL.Query()
	query.Set("revision", revision.String())
	w.Header()["Cache-Control"] = cacheNever
	w.Header().Set("Location", "?"+query.Encode())
	w.WriteHeader(http.StatusFound)
	return nil
}

func digest(subject ...string) string {
	return fmt.Sprintf("%.16x", sha256.Sum256(fmt.Appendf(nil, "%q", subject)))
}

func rememberListing(w http.ResponseWriter, p place) {
	w.Header()["Cache-Control"] = cacheNever
	http.SetCookie(w, &http.Cookie{Name: listedCookie, Value: digest(p.folder.Name, path.Clean(p.file.Path)) + "/" + p.folder.Block.Revision.String()})
}

// keepToListing returns the file at p as it was in the listing that rclone has been sent, if there is one.
func (g *gateway) keepToListing(w http.ResponseWriter, r *http.Request, p place) (place, error) {
	cookie, err := r.Cookie(listedCookie) // the first, which is the one with the longest path
	if err != nil {
		return p, nil
	}
	listing, listed, _ := strings.Cut(cookie.Value, "/")
	revision, err := proof.ParseRevision(listed)
	if listing != digest(p.folder.Name, path.Dir(p.file.Path)) || err != nil || revision.IsZero() {
		return p, errOtherVersion
	} else if revision == p.folder.Block.Revision {
		return p, nil
	}
	a, t := p.key.archive, terms{revision: revision}
	old, err := g.follow(r.Context(), a, g.heads.join(headKey{a, p.folder.Name, t}), split{name: p.folder.Name, path: p.key.path})
	if notFound(err) || err == nil && old.file.Kind != p.file.Kind {
		return p, errOtherVersion
	} else if err != nil {
		return p, err
	} else if g.Policy.List().HasFile(a.Collection(), old.folder.Name, old.file.Entry) {
		return p, public.ErrDenied
	}
	describe(w, old.folder.Block)
	w.Header()["Cache-Control"] = cacheNever
	return old, admit(r, old.folder.Doubts(), revision)
}
