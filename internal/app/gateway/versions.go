package gateway

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"path"
	"strings"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

// This file keeps rclone and wget from mixing two versions. Neither says which version a request follows on from, but both
// return cookies. So a reply names its version in one, and a request for a part that has none is refused
// unless there can be no other version. See journal/mirrors.md.

const (
	// sentCookie is about the last body that wget was sent. It fetches one at a time, so that is the one which it may resume.
	sentCookie = "lanternpost-sent"
	// listedCookie is about the listing from which rclone takes a file's time. It has no path, so each listing has its own.
	listedCookie = "lanternpost-listed"
)

var errOtherVersion = errors.New("this may have changed, and the request follows on from a version that cannot be told or had; " +
	"fetch it whole, or name a revision. For rclone, give --multi-thread-streams 0 --low-level-retries 1")

// A version is what a cookie says of a reply.
type version struct {
	subject  string // a digest of what was asked for
	revision string // of its folder; empty for an HTML listing
	tag      string // of its bytes; empty for a WebDAV listing
}

func digest(subject ...string) string {
	return fmt.Sprintf("%.16x", sha256.Sum256(fmt.Appendf(nil, "%q", subject)))
}

func (v version) remember(w http.ResponseWriter, cookie, scope string) {
	w.Header()["Cache-Control"] = cacheNever
	http.SetCookie(w, &http.Cookie{Name: cookie, Path: scope, Value: v.subject + "/" + v.revision + "/" + v.tag})
}

// forgetSent goes with a refusal that ends a download, so that a cookie which wget saves does not fail its next run too.
func forgetSent(w http.ResponseWriter) {
	http.SetCookie(w, &http.Cookie{Name: sentCookie, Path: "/", MaxAge: -1})
}

// recall returns the version in the first cookie of a name, which is the one with the longest path, or else the zero version.
func recall(r *http.Request, cookie string) version {
	if c, err := r.Cookie(cookie); err == nil {
		if parts := strings.Split(c.Value, "/"); len(parts) == 3 {
			return version{parts[0], parts[1], parts[2]}
		}
	}
	return version{}
}

func rememberListing(w http.ResponseWriter, p place) {
	version{subject: digest(p.folder.Name, path.Clean(p.file.Path)), revision: p.folder.Block.Revision.String()}.remember(w, listedCookie, "")
}

// keepToVersion returns the version of the file at p that a copier's GET must have: the one that it has been told of, if any.
func (g *gateway) keepToVersion(w http.ResponseWriter, r *http.Request, segments []string, p place) (_ place, err error) {
	if listed := recall(r, listedCookie); listed.subject == digest(p.folder.Name, path.Dir(p.file.Path)) {
		p, err = g.goBack(w, r, p, listed)
	} else if listed.subject != "" {
		err = errOtherVersion
	}
	if err != nil {
		return p, err
	}
	if sent := recall(r, sentCookie); sent.subject == digest(segments...) {
		// Without a range it may want the newest. But a cache may have taken the range out, so it must not get other bytes either.
		if r.Header["Range"] != nil {
			p, err = g.goBack(w, r, p, sent)
		}
		if err == nil && p.file.Tag() != sent.tag {
			err = errOtherVersion
		}
		if err == errOtherVersion {
			forgetSent(w)
		}
	} else if wantsBarePart(r) {
		err = g.checkPart(r, segments, p)
	}
	if err == nil && isWget(r) {
		version{digest(segments...), p.folder.Block.Revision.String(), p.file.Tag()}.remember(w, sentCookie, "/")
	}
	return p, err
}

// goBack returns the file at p as it was in a version's revision of the same folder.
func (g *gateway) goBack(w http.ResponseWriter, r *http.Request, p place, v version) (place, error) {
	revision, err := proof.ParseRevision(v.revision)
	if err != nil || revision.IsZero() {
		return p, errOtherVersion
	} else if revision == p.folder.Block.Revision || v.tag == p.file.Tag() {
		return p, nil
	}
	old, err := g.inRevision(r.Context(), p, split{name: p.folder.Name, path: p.key.path}, revision)
	if notFound(err) || err == nil && old.file.Kind != p.file.Kind {
		return p, errOtherVersion
	} else if err == nil {
		describe(w, old.folder.Block)
		w.Header()["Cache-Control"] = cacheNever
	}
	return old, err
}

// inRevision follows a split in one revision, in the archive that p is in.
func (g *gateway) inRevision(ctx context.Context, p place, s split, revision proof.Revision) (place, error) {
	return g.follow(ctx, p.key.archive, g.heads.join(headKey{p.key.archive, s.name, terms{revision: revision}}), s)
}

// refuseToResume refuses wget the rest of a listing, since it would miss links and report success. The rows may have moved,
// and even if they have not, with --reject it reads only the second part. It may check that what it has is whole.
func refuseToResume(w http.ResponseWriter, r *http.Request, size int64, tag string) error {
	page, sent := version{subject: digest(r.URL.RequestURI()), tag: tag}, recall(r, sentCookie)
	// The same page is sent twice if no range shows, since a cache turns a HEAD into a GET.
	if sent.subject == page.subject && sent != page || wantsBarePart(r) && !startsAt(r, size) {
		forgetSent(w)
		return errOtherVersion
	}
	page.remember(w, sentCookie, "/")
	return nil
}

func wantsBarePart(r *http.Request) bool {
	return r.Header["Range"] != nil && r.Header["If-Range"] == nil && r.Header["If-Match"] == nil
}

func startsAt(r *http.Request, offset int64) bool {
	return r.Header.Get("Range") == fmt.Sprintf("bytes=%d-", offset)
}

// checkPart refuses a part of a file unless no folder has ever had other bytes at its address.
func (g *gateway) checkPart(r *http.Request, segments []string, p place) error {
	if isWget(r) && p.file.Name() == indexPage && !startsAt(r, p.file.Size) {
		return errOtherVersion // what it has so far may be a listing, to which nothing must be appended
	}
	c, err := g.collection(segments[0])
	if err != nil {
		return err
	}
	splits, err := everySplit(r.Context(), p.key.archive, segments[1:], split{name: p.folder.Name, path: p.key.path})
	for i := 0; i < len(splits) && err == nil; i++ {
		err = g.checkHistory(r.Context(), c, splits[i], p)
	}
	return err
}

// checkHistory refuses unless a split's whole history, which must fit in a page, has no other bytes than those at p.
func (g *gateway) checkHistory(ctx context.Context, c *client.Client, s split, p place) error {
	logging, cancel := client.WithTimeout(ctx, g.Timeout)
	defer cancel()
	logging, giveUp := context.WithCancelCause(logging)
	defer giveUp(nil)
	history, err := c.LogWith(logging, s.name, client.LogOptions{Long: func(context.Context) { giveUp(errOtherVersion) }})
	if context.Cause(logging) == errOtherVersion {
		return errOtherVersion
	} else if err = refuseIfInDoubt(err); notFound(err) && s.name != p.folder.Name {
		return nil
	} else if err != nil {
		return err
	}
	for _, b := range history {
		if !history[0].Fresh || b.ListGap || b.Forked || !b.Proof.Proposal.KeepFrom.IsZero() {
			return errOtherVersion
		} else if b.Deleted || s.name == p.folder.Name && b.Revision == p.folder.Block.Revision {
			continue
		}
		switch old, err := g.inRevision(ctx, p, s, b.Revision); {
		case err != nil && !notFound(err):
			return err
		case old.folder == nil && !errors.Is(err, archive.ErrFormat), err == nil && old.file.Tag() != p.file.Tag():
			return errOtherVersion
		}
	}
	return nil
}
