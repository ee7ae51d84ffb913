package gateway

import (
	"bytes"
	"cmp"
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"mime"
	"mime/multipart"
	"net/http"
	"strconv"
	"strings"
	"time"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/proof"
)

func (g *gateway) block(w http.ResponseWriter, r *http.Request) error {
	collection, name, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, blocksPrefix), "/")
	c, err := g.collection(collection)
	if err != nil {
		return err
	}
	switch r.Method {
	case http.MethodGet, http.MethodHead:
		return g.read(w, r, c, name)
	case http.MethodPut, http.MethodDelete:
		return g.write(w, r, c, name)
	}
	return notAllowed(w, "GET, HEAD, PUT, DELETE")
}

func (g *gateway) read(w http.ResponseWriter, r *http.Request, c *client.Client, name string) error {
	t, err := readTerms(r)
	if err != nil {
		return err
	}
	if r.URL.Query().Has("log") {
		return g.serveLog(w, r, c, name, t)
	}
	ctx, cancel := client.WithTimeout(r.Context(), g.Timeout)
	defer cancel()
	// HEAD and ?proof fetch the bytes too, so that they name the revision that GET would.
	get := func(ctx context.Context, o client.GetOptions) (*client.Block, error) { return c.Get(ctx, name, o) }
	b, err := readFirmly(ctx, t, get, func(b *client.Block) *client.Block { return b })
	if err != nil {
		return err
	}
	if err := admit(r, b.Doubts(), b.Revision); err != nil {
		describe(w, b)
		return err
	}
	body := b.Data
	if r.URL.Query().Has("proof") {
		if body, err = b.Proof.MarshalBinary(); err != nil {
			return err
		}
		// A proof gains a stamp while its revision, which is its tag, stays. So no earlier copy is ever called good, or continued.
		w.Header()["Cache-Control"] = cacheNever
		r = r.Clone(ctx)
		r.Header.Del("If-None-Match")
		r.Header.Del("Range")
	} else {
		t.allowCaching(w, b)
	}
	describe(w, b)
	sendBytes(w, r, etag(b.Revision), body)
	return nil
}

func sendBytes(w http.ResponseWriter, r *http.Request, tag string, body []byte) {
	h := w.Header()
	h.Set("ETag", tag)
	h.Set("Content-Type", "application/octet-stream")
	h.Set("Accept-Ranges", "bytes")
	h.Set("Content-Length", strconv.Itoa(len(body)))
	status, from, to := choosePart(w, r, int64(len(body)), time.Time{})
	if w.WriteHeader(status); from < to {
		writeBody(w, r, body[from:to])
	}
}

func (g *gateway) write(w http.ResponseWriter, r *http.Request, c *client.Client, name string) error {
	if !g.hasToken(r) {
		w.Header().Set("WWW-Authenticate", "Bearer")
		return errToken
	}
	if query := r.URL.Query(); query.Has("revision") || query.Has("log") {
		return fmt.Errorf("%w: a write is always of the whole block, and cannot name a revision; If-Match makes it conditional", client.ErrBadInput)
	}
	if _, err := switchedOn(r, "replace"); err != nil {
		return err
	}
	http.NewResponseController(w).SetReadDeadline(time.Now().Add(stallLimit))
	if coding := strings.Join(r.Header["Content-Encoding"], ","); r.Method == http.MethodPut && coding != "" && !strings.EqualFold(coding, "identity") {
		w.Header().Set("Accept-Encoding", "identity")
		return errEncoded
	}
	data, err := readBody(r)
	if err != nil {
		return err
	} else if bytes.Contains(data, []byte(g.Token)) {
		return fmt.Errorf("%w: the body holds this gateway's secret token, and whoever can reach the network can read a block", client.ErrBadInput)
	}
	http.NewResponseController(w).SetReadDeadline(time.Time{}) // or it would cancel a write that is under way
	if block, err := archive.New(c, g.Timeout).BlockName(r.Context(), name); err != nil {
		return err
	} else if block != name {
		return fmt.Errorf("%w: %q is an S3 object, in the block %q; change it through the S3 gateway", client.ErrBadInput, name, block)
	}
	b, err := g.unlessFolder(r, c, name, func(guard client.Guard) (*client.Block, error) {
		ctx, cancel := client.WithTimeout(r.Context(), g.Timeout)
		defer cancel()
		return writeIf(ctx, r.Header, c, name, func(o client.PutOptions) (*client.Block, error) {
			if o.Guard = guard; r.Method == http.MethodDelete {
				return c.Delete(ctx, name, o)
			}
			return c.Put(ctx, name, data, o)
		})
	})
	if err != nil {
		return err
	}

	describe(w, b)
	if err := admitWrite(r, b); err != nil {
		return err
	}
	w.Header().Set("ETag", etag(b.Revision))
	if r.URL.Query().Has("proof") {
		file, err := b.Proof.MarshalBinary()
		if err != nil {
			return err
		}
		w.Header().Set("Content-Type", "application/octet-stream")
		w.Write(file)
		return nil
	}
	sendJSON(w, map[string]any{"revision": b.Revision, "size": b.Size})
	return nil
}

// unlessFolder makes a write, unless it would hide a folder and the request has not asked for that.
func (g *gateway) unlessFolder(r *http.Request, c *client.Client, name string, write func(client.Guard) (*client.Block, error)) (b *client.Block, _ error) {
	if r.Method != http.MethodPut || r.URL.Query().Has("replace") || r.Header.Get("If-None-Match") == "*" {
		return write(nil)
	}
	guard, err := archive.New(c, g.Timeout).Guard(r.Context(), name)
	if err == nil {
		b, err = write(guard)
	}
	if errors.Is(err, archive.ErrWouldReplace) {
		err = fmt.Errorf("%w; if you mean to replace it, add ?replace", err)
	}
	return b, err
}

func (g *gateway) hasToken(r *http.Request) bool {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	return strings.EqualFold(scheme, "Bearer") && subtle.ConstantTimeCompare([]byte(strings.TrimSpace(token)), []byte(g.Token)) == 1
}

func readBody(r *http.Request) ([]byte, error) {
	if r.Header.Get("Content-Range") != "" {
		return nil, fmt.Errorf("%w: a block is written whole, not by Content-Range", client.ErrBadInput)
	}
	// net/http gives such a request an empty body, whatever follows its headers.
	if r.Method == http.MethodPut && r.ProtoMajor == 1 && r.ContentLength == 0 && r.Header.Get("Content-Length") == "" {
		return nil, errNoLength
	}
	if r.ContentLength > proof.MaxBlockBytes {
		return nil, client.ErrTooLarge
	}
	// One byte over the limit is enough to refuse a body of unknown length.
	data, err := io.ReadAll(io.LimitReader(r.Body, proof.MaxBlockBytes+1))
	if err != nil {
		return nil, fmt.Errorf("%w: request body: %w", client.ErrBadInput, err)
	} else if len(data) > proof.MaxBlockBytes {
		return nil, client.ErrTooLarge
	} else if what := cmp.Or(home.SecretIn(data), secretInForm(r.Header, data)); what != "" {
		return nil, fmt.Errorf("%w: the body holds %s, and whoever can reach the network can read a block", client.ErrBadInput, what)
	}
	return data, nil
}

// secretInForm is [home.SecretIn] for the files of a body that is a form, as curl -F sends.
func secretInForm(h http.Header, body []byte) (what string) {
	_, params, _ := mime.ParseMediaType(h.Get("Content-Type"))
	for form := multipart.NewReader(bytes.NewReader(body), params["boundary"]); what == ""; {
		part, err := form.NextPart()
		if err != nil {
			break
		}
		file, _ := io.ReadAll(part)
		what = home.SecretIn(file, part.FileName())
	}
	return what
}

func etag(r proof.Revision) string { return `"` + r.String() + `"` }

// maxRaces is how often a write whose condition holds may lose to another. With one rival as quick, that is once in 65,000 writes.
const maxRaces = 16

// writeIf makes a write depend on If-Match and If-None-Match. It gives ErrConflict only if those do not hold.
func writeIf(ctx context.Context, h http.Header, c *client.Client, name string, write func(client.PutOptions) (*client.Block, error)) (*client.Block, error) {
	match := strings.Join(h.Values("If-Match"), ",")
	noneMatch := strings.Join(h.Values("If-None-Match"), ",")
	hasMatch := len(h.Values("If-Match")) > 0
	if !hasMatch && (noneMatch == "" || noneMatch == "*") {
		return write(client.PutOptions{IfAbsent: noneMatch == "*"})
	}
	if r, err := proof.ParseRevision(strings.Trim(match, `"`)); err == nil && !r.IsZero() && noneMatch == "" {
		return write(client.PutOptions{IfRevision: r})
	}
	// Anything else is judged against the newest revision, on which the write then depends.
	// If another write comes between, the headers may still hold, so they are judged again.
	for range maxRaces {
		o, err := judge(ctx, c, name, hasMatch, match, noneMatch)
		if err != nil {
			return nil, err
		}
		if b, err := write(o); !errors.Is(err, client.ErrConflict) || errors.Is(err, client.ErrUnknown) {
			return b, err
		}
	}
	return nil, fmt.Errorf("%w: other writes to the block kept coming first, and nothing was written; try again", client.ErrRefused)
}

// A getter reads blocks, as a [*client.Client] does.
type getter interface {
	Get(ctx context.Context, name string, o client.GetOptions) (*client.Block, error)
}

// judge holds the headers' lists of tags against the newest revision, and returns the condition that it still is the newest.
func judge(ctx context.Context, c getter, name string, hasMatch bool, match, noneMatch string) (client.PutOptions, error) {
	newest, err := c.Get(ctx, name, client.GetOptions{Strict: true, NoBytes: true})
	if errors.Is(err, client.ErrGap) { // once that is written off, the cohort confirms what is left, and conditions go by it
		if left, why := c.Get(ctx, name, client.GetOptions{NoBytes: true}); why == nil && left.Settled || errors.Is(why, client.ErrAbsent) {
			newest, err = left, why
		}
	}
	absent, marks := errors.Is(err, client.ErrAbsent), client.CaveatOf(err)
	tombstone, deleted := errors.AsType[client.Tombstone](err)
	meets := func(r proof.Revision) bool {
		return (!hasMatch || listed(match, etag(r))) && !listed(noneMatch, etag(r)) && !listed(noneMatch, "W/"+etag(r))
	}
	if absent { // a star stands for no tombstone, but its own tag does, as when it comes alone
		match, noneMatch = strings.ReplaceAll(match, "*", "-"), strings.ReplaceAll(noneMatch, "*", "-")
	}
	switch {
	case absent && hasMatch && deleted && meets(tombstone.Revision):
		return client.PutOptions{IfRevision: tombstone.Revision}, nil
	case absent && hasMatch:
		return client.PutOptions{}, marks.Qualify(fmt.Errorf("%w: there is no such block", client.ErrConflict))
	case absent:
		return client.PutOptions{IfAbsent: true}, nil
	case err != nil:
		return client.PutOptions{}, err
	}
	if !meets(newest.Revision) {
		return client.PutOptions{}, newest.Doubts().Qualify(fmt.Errorf("%w: the newest revision is %v", client.ErrConflict, newest.Revision))
	}
	return client.PutOptions{IfRevision: newest.Revision}, nil
}

// listed reports whether a header's list of tags has tag, or a star.
func listed(list, tag string) bool {
	for item := range strings.SplitSeq(list, ",") {
		item = strings.TrimSpace(item)
		if item == tag || item == "*" {
			return true
		}
	}
	return false
}
