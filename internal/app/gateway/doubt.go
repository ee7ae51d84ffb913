package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

// This file keeps an answer with a caveat from passing for a plain one. Few callers read headers, so it gets 503
// unless the request allows it. See journal/caveats.md.

const allowUnconfirmed = "allow-unconfirmed"

// switchedOn reports whether a query has a key with no value, or with one that means yes. It fails on any other value.
func switchedOn(r *http.Request, key string) (bool, error) {
	if r.URL.RawQuery == "" {
		return false, nil
	}
	values, given := r.URL.Query()[key]
	if value := strings.Join(values, ","); value != "" && value != "1" && value != "true" {
		return false, fmt.Errorf("%w: ?%s=%q is not understood; give ?%s alone, or leave it out", client.ErrBadInput, key, value, key)
	}
	return given, nil
}

// allowsCaveats is for a request that has passed [checkQuery].
func allowsCaveats(r *http.Request) bool {
	allows, _ := switchedOn(r, allowUnconfirmed)
	return allows
}

// confirmWait is how long a read that would be refused waits for late members. It is ten times what a slow read should take.
const confirmWait = 2 * time.Second

// readFirmly reads once more, and with more patience, if the answer would be refused only because some members were late.
// If that does no better, it returns the first answer, which the refusal then names.
func readFirmly[T any](ctx context.Context, t terms, read func(context.Context, client.GetOptions) (T, error), blockOf func(T) *client.Block) (T, error) {
	o := t.options()
	answer, err := read(ctx, o)
	if err != nil || t.lenient || blockOf(answer).Doubts() != (client.Caveat{Unconfirmed: true}) {
		return answer, err
	}
	ctx, cancel := context.WithTimeout(ctx, confirmWait)
	defer cancel()
	o.Strict = o.Strict || o.Revision.IsZero()
	if again, err := read(ctx, o); err == nil || notFound(err) {
		return again, err
	}
	return answer, nil
}

// A withheld is the refusal of an answer that has a caveat.
type withheld struct {
	error
	revision proof.Revision // the newest that is proven; zero for a list or an absence
}

func (e withheld) Unwrap() error { return e.error }

// admit refuses an answer that has a caveat, unless the request allows that. The revision is zero for a list.
func admit(r *http.Request, caveat client.Caveat, revision proof.Revision) error {
	if caveat.Err() == nil || allowsCaveats(r) {
		return nil
	}
	return withheld{caveat.Qualify(fmt.Errorf("%w: %v", client.ErrRefused, caveat)), revision}
}

// admitWrite is admit for a write that is saved. A 503 would say that nothing was written, so it gets the status of one that may have been.
func admitWrite(r *http.Request, saved *client.Block) error {
	if doubts := saved.Doubts().Explain("revision " + saved.Revision.String()); doubts != nil && !allowsCaveats(r) {
		return fmt.Errorf("%w: %s", client.ErrUnknown, strings.Join(doubts, "; "))
	}
	return nil
}

// admitAbsence is admit for the error of a read.
func admitAbsence(r *http.Request, err error) error {
	if !notFound(err) || client.CaveatOf(err).Err() == nil || allowsCaveats(r) {
		return err
	}
	return withheld{error: fmt.Errorf("%w: it may have been saved all the same: %w", client.ErrRefused, err)}
}

// withCause adds to a refusal for want of confirmation that the stewards are down, if so, since no member can then confirm anything.
func (g *gateway) withCause(r *http.Request, err error) error {
	if _, ok := errors.AsType[withheld](err); !ok || !client.CaveatOf(err).Unconfirmed || g.StewardsFault == nil {
		return err
	} else if fault := g.StewardsFault(r.Context()); fault != nil {
		return fmt.Errorf("%w. The cause is that %w", err, fault)
	}
	return err
}

// publicPath returns a request's path as its caller has it, as far as a proxy says.
func publicPath(r *http.Request) string {
	return strings.TrimSuffix(r.Header.Get("X-Forwarded-Prefix"), "/") + r.URL.EscapedPath()
}
