package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"golang.org/x/time/rate"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/storage/floors"
	"lanternpost.org/lanternpost/proof"
)

func TestARefusalSaysWhyAndWhatEndsIt(t *testing.T) {
	g := &gateway{warnings: rate.NewLimiter(0, 0), Config: Config{Log: slog.Default(), StewardsFault: func(context.Context) error { return client.ErrStewards }}}
	withhold := func(c client.Caveat) error {
		return admit(httptest.NewRequest("GET", "/", nil), c, proof.Revision{Term: 1, Seq: 2})
	}
	locked := fmt.Errorf("lock /srv/private/floors: %w", floors.ErrLocked)
	for _, c := range []struct {
		err         error
		code        int
		says, lacks string
	}{
		{withhold(client.Caveat{Unconfirmed: true}), 503, "the stewards are not working", "accept-gaps"},
		{withhold(client.Caveat{Gap: true}), 503, "accept-gaps", "Try again later"},
		{fmt.Errorf("%w: a chunk is missing; %w", client.ErrRefused, client.ErrGap), 503, "saves it again", "Try again later"},
		{locked, 503, "paused", "/srv"},
		{errors.Join(client.ErrUnknown, locked), 504, "may have taken effect", "/srv"},
		{fmt.Errorf("%w: no such path", client.ErrAbsent), 404, "no such path", "Try again later"},
	} {
		for _, accept := range []string{"*/*", "text/html"} {
			w, r := httptest.NewRecorder(), httptest.NewRequest("GET", "/files/c/atlas/", nil)
			r.Header.Set("Accept", accept)
			g.stored(func(http.ResponseWriter, *http.Request) error { return c.err }).ServeHTTP(w, r)
			text := w.Body.String()
			if w.Code != c.code || !strings.Contains(text, c.says) || strings.Contains(text, c.lacks) || strings.Contains(text, "viewport") != (accept == "text/html") {
				t.Errorf("%v, for %s: %d %s", c.err, accept, w.Code, text)
			}
		}
	}
}
