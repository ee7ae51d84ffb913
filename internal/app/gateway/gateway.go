// Package gateway serves a client's view of the network over HTTP.
//
//	/                            the dashboard
//	/v1/blocks/COLLECTION/NAME   one block: GET, HEAD, PUT and DELETE
//	/files/COLLECTION/NAME/…     stored folders
//	/metrics                     Prometheus metrics
//
// The gateway verifies all that it serves. A caller who does not trust it can
// ask for ?proof and verify again.
package gateway

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

const (
	blocksPrefix = "/v1/blocks/"
	filesPrefix  = "/files/"
)

// Config says what a gateway serves.
type Config struct {
	// Client returns the gateway's client for a collection.
	Client    func(collection proof.Key) (*client.Client, error)
	Genesis   func() *proof.Genesis // with seeds that answer, for new readers
	Token     string                // what a write must present
	Timeout   time.Duration         // of one whole call to the network; zero bounds only its time without progress
	Dashboard http.Handler          // takes the paths that the gateway does not
	Metrics   *prometheus.Registry
	Log       *slog.Logger
}

type gateway struct{ Config }

// New returns the handler of a gateway.
func New(c Config) http.Handler {
	g := &gateway{c}
	measure := newMeter(c.Metrics)
	blocks := measure("blocks", g.stored(g.block))
	files := measure("files", g.stored(g.file))
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(c.Metrics, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /genesis.json", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_, _ = w.Write(c.Genesis().File())
	})
	mux.Handle("GET /", c.Dashboard)

	// These two go round the mux, which would tidy the slashes and dots in a name.
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case strings.HasPrefix(r.URL.Path, blocksPrefix):
			blocks.ServeHTTP(w, r)
		case strings.HasPrefix(r.URL.Path, filesPrefix):
			files.ServeHTTP(w, r)
		default:
			mux.ServeHTTP(w, r)
		}
	})
}

// CountSetbacks adds a counter for each cause for which a network's calls wait, ask again or give up.
func CountSetbacks(registry prometheus.Registerer, n *client.Network) {
	for cause := range n.Setbacks() {
		promauto.With(registry).NewCounterFunc(prometheus.CounterOpts{
			Name: "lanternpost_client_setbacks_total", Help: "Times that a call to the network waited, asked again or gave up.",
			ConstLabels: prometheus.Labels{"cause": cause},
		}, func() float64 { return float64(n.Setbacks()[cause]) })
	}
}

func newMeter(registry prometheus.Registerer) func(route string, h http.Handler) http.Handler {
	seconds := promauto.With(registry).NewHistogramVec(prometheus.HistogramOpts{
		Name: "lanternpost_gateway_request_seconds", Help: "Time to answer an HTTP request.",
		Buckets: []float64{.001, .005, .02, .05, .1, .2, .5, 2, 10},
	}, []string{"route", "method", "code"})
	inFlight := promauto.With(registry).NewGauge(prometheus.GaugeOpts{
		Name: "lanternpost_gateway_requests_in_flight", Help: "HTTP requests being answered.",
	})
	return func(route string, h http.Handler) http.Handler {
		timed := promhttp.InstrumentHandlerDuration(seconds.MustCurryWith(prometheus.Labels{"route": route}), h)
		return promhttp.InstrumentHandlerInFlight(inFlight, timed)
	}
}

// stored wraps a handler that serves what strangers wrote.
func (g *gateway) stored(serve func(http.ResponseWriter, *http.Request) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// In a sandbox a stored page runs no script, sends no form, and has an
		// origin of its own instead of the one it shares with the dashboard.
		w.Header().Set("Content-Security-Policy", "sandbox")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		// A cache may keep a copy, but must ask whether it is still the newest.
		w.Header().Set("Cache-Control", "no-cache")
		if err := serve(w, r); err != nil {
			code := status(err)
			if code >= http.StatusInternalServerError && r.Context().Err() == nil {
				g.Log.Warn("request failed", "method", r.Method, "path", r.URL.Path, "status", code, "error", err)
			}
			w.Header().Del("ETag")
			markGap(w, errors.Is(err, client.ErrGap))
			if cause := causeOf(err); cause != "" {
				w.Header().Set("Lanternpost-Cause", cause)
			}
			http.Error(w, err.Error(), code)
		}
	})
}

var (
	errToken  = errors.New(`a write needs "Authorization: Bearer TOKEN", with the token in the gateway's gateway.token`)
	errMethod = errors.New("method not allowed")
)

func status(err error) int {
	is := func(target error) bool { return errors.Is(err, target) }
	switch {
	case is(errToken):
		return http.StatusUnauthorized
	case is(errMethod):
		return http.StatusMethodNotAllowed
	case is(client.ErrUnknown): // before any cause that it wraps: the write may have happened
		return http.StatusGatewayTimeout
	case is(client.ErrTooLarge):
		return http.StatusRequestEntityTooLarge
	case is(client.ErrBadInput):
		return http.StatusBadRequest
	case is(wire.ErrQuota), is(wire.ErrFull):
		return http.StatusInsufficientStorage
	case is(client.ErrForbidden):
		return http.StatusForbidden
	case is(client.ErrConflict):
		return http.StatusPreconditionFailed
	case is(client.ErrRefused):
		return http.StatusServiceUnavailable
	case is(client.ErrAbsent), is(archive.ErrFormat):
		return http.StatusNotFound
	}
	return http.StatusInternalServerError
}

// causeOf says in a word why the network could not serve a request, if that is known.
func causeOf(err error) string {
	switch {
	case errors.Is(err, client.ErrOffline):
		return "offline"
	case errors.Is(err, client.ErrStewards):
		return "stewards"
	case errors.Is(err, client.ErrCohort):
		return "cohort"
	}
	return ""
}

func notAllowed(w http.ResponseWriter, allowed string) error {
	w.Header().Set("Allow", allowed)
	return errMethod
}

func (g *gateway) collection(id string) (*client.Client, error) {
	var key proof.Key
	if err := key.UnmarshalText([]byte(id)); err != nil {
		return nil, fmt.Errorf("%w: collection: %w", client.ErrBadInput, err)
	}
	return g.Client(key)
}

// readOptions returns what a request says about which revision will do.
func readOptions(r *http.Request) (o client.GetOptions, err error) {
	query := r.URL.Query()
	o.Strict = query.Has("strict")
	if query.Has("revision") {
		if o.Revision, err = proof.ParseRevision(query.Get("revision")); err == nil && o.Revision.IsZero() {
			err = errors.New("revisions start at 1.1")
		}
	}
	if floor := r.Header.Get("Lanternpost-Min-Revision"); floor != "" && err == nil {
		o.MinRevision, err = proof.ParseRevision(strings.Trim(floor, `"`))
	}
	if err != nil {
		return o, fmt.Errorf("%w: %w", client.ErrBadInput, err)
	}
	return o, nil
}

// describe sets the headers that say how far a revision can be trusted.
func describe(w http.ResponseWriter, b *client.Block) {
	h := w.Header()
	h.Set("Lanternpost-Revision", b.Revision.String())
	h.Set("Lanternpost-Fresh", strconv.FormatBool(b.Fresh))
	h.Set("Lanternpost-Anchored", strconv.FormatBool(b.Anchored))
	h.Set("Lanternpost-Forked", strconv.FormatBool(b.Forked))
	markGap(w, b.Gap)
}

// markGap says, if it is so, that lost terms may have held something newer than the answer.
func markGap(w http.ResponseWriter, gap bool) {
	if gap {
		w.Header().Set("Lanternpost-Gap", "true")
	}
}
