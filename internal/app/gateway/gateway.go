// Package gateway serves a client's view of the network over HTTP.
//
//	/                            the dashboard
//	/read/                       the reading room
//	/v1/blocks/COLLECTION/NAME   one block: GET, HEAD, PUT and DELETE
//	/v1/chunks/COLLECTION/ID     one chunk of a folder, for callers that check it themselves
//	/v1/folders/COLLECTION       the names of its folders
//	/v1/names/COLLECTION         a page of its blocks
//	/files/COLLECTION/NAME/…     stored folders, also by WebDAV, or whole as tar or zip
//	/metrics                     Prometheus metrics
//
// The gateway verifies all that it serves. A caller who does not trust it can
// ask for ?proof and verify again.
package gateway

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/discreet"
	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/storage/floors"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

const (
	blocksPrefix  = "/v1/blocks/"
	chunksPrefix  = "/v1/chunks/"
	foldersPrefix = "/v1/folders/"
	filesPrefix   = "/files/"

	// maxCollections bounds what is remembered of the collections and folder names that strangers ask for.
	maxCollections = 4096
	// leastChunkCache holds what four readers of large files have fetched ahead.
	leastChunkCache = 32 << 20
)

// Config says what a gateway serves.
type Config struct {
	Genesis func(context.Context) (*proof.Genesis, error) // for new readers
	// StewardsFault, if set, is [client.Network.StewardsFault].
	StewardsFault func(context.Context) error
	// Client returns the gateway's client for a collection.
	Client func(collection proof.Key) (*client.Client, error)
	Token  string // what a write must present
	// Timeout is the flag --timeout, whose comment in internal/app/cli says why it is off. See journal/slow-lines.md.
	Timeout    time.Duration // of one whole call to the network; zero bounds only its time without progress
	Pages      http.Handler  // the dashboard and the reading room, which take all other paths
	CacheBytes int           // of memory for folders' chunks and files, and for long lists
	Metrics    *prometheus.Registry
	Log        *slog.Logger
}

type gateway struct {
	Config
	heads        *heads
	lists        lists[listKey, archive.List]
	logs         *logs
	archives     *recent.Map[string, *archive.Archive]
	nameSegments *recent.Map[headKey, int] // how many names were tried for the last folder found under a first segment, if more than one
	chunks       *archive.Cache
	files        *recent.Cache[fileKey, *file]
	listings     *semaphore.Weighted
	zips         *semaphore.Weighted
	warnings     *rate.Limiter
}

// New returns the handler of a gateway.
func New(c Config) http.Handler {
	g := &gateway{
		Config: c, heads: newHeads(headKey.open), logs: newLogs(max(c.CacheBytes/8, leastLogBytes)),
		archives: recent.New[string, *archive.Archive](maxCollections), nameSegments: recent.New[headKey, int](maxCollections),
		chunks: archive.NewCache(max(c.CacheBytes/2, leastChunkCache)), files: recent.NewCache[fileKey, *file](c.CacheBytes / 8 * 3),
		listings: semaphore.NewWeighted(listingsAtOnce), zips: semaphore.NewWeighted(maxZipBytes),
		warnings: rate.NewLimiter(rate.Every(time.Second), 60),
	}
	measure := newMeter(c.Metrics)
	blocks := measure("blocks", g.stored(g.block))
	chunks := measure("chunks", g.stored(g.chunk))
	files := measure("files", g.stored(g.file))
	folders := measure("folders", g.stored(g.folders))
	names := measure("names", g.stored(g.names))
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(c.Metrics, promhttp.HandlerOpts{}))
	mux.Handle("GET /genesis.json", g.stored(func(w http.ResponseWriter, r *http.Request) error {
		genesis, err := c.Genesis(r.Context())
		if err == nil && !endedByCondition(w, r) {
			w.Header().Set("Content-Type", "application/json")
			_, _ = w.Write(discreet.Genesis(genesis).File())
		}
		return err
	}))
	mux.Handle("GET /", c.Pages)

	// These go round the mux, which would tidy the slashes and dots in a name.
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case strings.HasPrefix(r.URL.Path, blocksPrefix):
			blocks.ServeHTTP(w, r)
		case strings.HasPrefix(r.URL.Path, filesPrefix):
			files.ServeHTTP(w, r)
		case strings.HasPrefix(r.URL.Path, chunksPrefix):
			chunks.ServeHTTP(w, r)
		case strings.HasPrefix(r.URL.Path, foldersPrefix):
			folders.ServeHTTP(w, r)
		case strings.HasPrefix(r.URL.Path, namesPrefix):
			names.ServeHTTP(w, r)
		case r.Method != http.MethodGet && r.Method != http.MethodHead:
			refuse(w, r, http.StatusMethodNotAllowed, notAllowed(w, "GET, HEAD").Error())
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

// These values of headers are shared by all replies.
var (
	// In a sandbox a stored page runs no script, sends no form, and has an
	// origin of its own instead of the one it shares with the dashboard. Its links may lead to downloads, as those of a listing must.
	sandbox, noSniff = []string{"sandbox allow-downloads"}, []string{"nosniff"}
	// A cache may keep a copy of the newest revision, but must ask whether it still is that.
	cacheAndAsk  = []string{"no-cache"}
	cacheForGood = []string{"public, max-age=31536000, immutable"}
	cacheNever   = []string{"no-store"}
	everything   = []string{"*"}
	acceptBytes  = []string{"bytes"}
	truth        = map[bool][]string{false: {"false"}, true: {"true"}}
)

// stored wraps a handler that serves what strangers wrote.
func (g *gateway) stored(serve func(http.ResponseWriter, *http.Request) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h["Content-Security-Policy"], h["X-Content-Type-Options"], h["Cache-Control"] = sandbox, noSniff, cacheAndAsk
		// All that is stored is public, so any page may read it. None may write, since the star leaves out Authorization.
		h["Access-Control-Allow-Origin"], h["Access-Control-Expose-Headers"] = everything, everything
		if r.Method == http.MethodOptions {
			h["Access-Control-Allow-Headers"] = everything
			h.Set("Access-Control-Allow-Methods", "GET, HEAD")
			h.Set("Access-Control-Max-Age", "86400")
			if strings.HasPrefix(r.URL.Path, filesPrefix) {
				h.Set("Allow", filesMethods)
				h.Set("DAV", "1")
			}
			w.WriteHeader(http.StatusNoContent)
			return
		}
		if r.Header["If-None-Match"] != nil || r.Header["If-Modified-Since"] != nil {
			h["Lanternpost-Gap"] = truth[false] // a cache keeps whatever header a 304 leaves out
		}
		err := checkQuery(r)
		if err == nil {
			err = serve(w, r)
		}
		if r.Method == http.MethodGet || r.Method == http.MethodHead {
			err = admitAbsence(r, err)
		}
		if err != nil {
			err = g.withCause(r, err)
			code := status(err)
			if code >= http.StatusInternalServerError && r.Context().Err() == nil {
				g.warn("request failed", r, err, "status", code)
			}
			h.Del("ETag")
			h.Del("Last-Modified")
			h.Del("Content-Range")
			h["Cache-Control"] = cacheNever
			caveat := client.CaveatOf(err)
			if markGap(w, caveat.Gap); caveat.Forked || caveat.Unanchored {
				mark(w, caveat, false)
			}
			if caveat.Unconfirmed {
				h["Lanternpost-Unsure"] = truth[true]
			}
			if cause := causeOf(err); cause != "" {
				w.Header().Set("Lanternpost-Cause", cause)
			}
			h.Del("Content-Disposition")
			sendRefusal(w, r, code, err)
		}
	})
}

// forStrangers returns what anyone may be told of a failure. One that is the gateway's own may name its files, and is only logged.
func forStrangers(err error, code int) string {
	_, onDisk := errors.AsType[*fs.PathError](err)
	switch {
	case errors.Is(err, floors.ErrLocked) && errors.Is(err, client.ErrUnknown):
		return "the write may have taken effect, but another process keeps this gateway's floors locked"
	case errors.Is(err, floors.ErrLocked):
		return "another process keeps this gateway's floors locked, and may have been paused"
	case onDisk && errors.Is(err, client.ErrUnknown):
		return "the write may have taken effect, but this gateway has a fault of its own, which its log describes"
	case onDisk, code == http.StatusInternalServerError && !errors.Is(err, archive.ErrNewerFormat):
		return "this gateway has a fault of its own, which its log describes"
	case code >= http.StatusInternalServerError:
		return discreet.Text(err.Error())
	}
	return err.Error()
}

// warn logs a request's failure. Any stranger can cause one, so the lines are few and short. The metrics count every reply.
func (g *gateway) warn(what string, r *http.Request, err error, more ...any) {
	if g.warnings.Allow() {
		g.Log.Warn(what, append([]any{"method", fmt.Sprintf("%.10s", r.Method), "path", fmt.Sprintf("%.300s", r.URL.Path), "error", fmt.Sprintf("%.600v", err.Error())}, more...)...)
	}
}

// checkQuery rejects a query that net/http would read only in part, and so perhaps without its revision or its "strict".
func checkQuery(r *http.Request) error {
	if r.URL.RawQuery == "" {
		return nil
	} else if _, err := url.ParseQuery(r.URL.RawQuery); err != nil {
		return fmt.Errorf("%w: %w", client.ErrBadInput, err)
	}
	_, err := switchedOn(r, allowUnconfirmed)
	return err
}

var (
	errToken    = errors.New(`a write needs "Authorization: Bearer TOKEN", with the token in the gateway's gateway.token`)
	errMethod   = errors.New("method not allowed")
	errNoLength = errors.New("a PUT needs a Content-Length, which is 0 for an empty block, or a chunked body in HTTP/1.1")
	errEncoded  = errors.New("a block is stored as it is sent, and served without a Content-Encoding; leave that header out, and send the bytes that readers should get")
)

func status(err error) int {
	is := func(target error) bool { return errors.Is(err, target) }
	switch {
	case is(errToken):
		return http.StatusUnauthorized
	case is(errMethod):
		return http.StatusMethodNotAllowed
	case is(errNoLength):
		return http.StatusLengthRequired
	case is(errEncoded):
		return http.StatusUnsupportedMediaType
	case is(client.ErrUnknown): // before any cause that it wraps: the write may have happened
		return http.StatusGatewayTimeout
	case is(client.ErrTooLarge):
		return http.StatusRequestEntityTooLarge
	case is(archive.ErrWouldReplace), is(errAmbiguous), is(errSameNumber):
		return http.StatusConflict
	case is(client.ErrBadInput):
		return http.StatusBadRequest
	case is(wire.ErrQuota), is(wire.ErrFull):
		return http.StatusInsufficientStorage
	case is(client.ErrForbidden), is(errRecursion):
		return http.StatusForbidden
	case is(client.ErrConflict), is(errOtherVersion):
		return http.StatusPreconditionFailed
	case is(client.ErrRefused), is(floors.ErrLocked):
		return http.StatusServiceUnavailable
	case is(archive.ErrNewerFormat): // it is there, so this must not pass for an absence
		return http.StatusInternalServerError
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
	c, err := g.Client(key)
	if err != nil {
		return nil, err
	}
	return c.AllowCaveats(), nil // see admit
}

// terms are what a request says about which revision will do.
type terms struct {
	revision, floor proof.Revision
	// strict is set by ?strict, and is [client.GetOptions.Strict] for one request. That says what it gains, why it is off and when
	// to ask for it. See journal/gaps.md.
	strict bool
	// lenient says that the request allows caveats, so that no time is spent on being rid of one.
	lenient bool
}

func readTerms(r *http.Request) (t terms, err error) {
	if r.URL.RawQuery != "" {
		query := r.URL.Query()
		t.lenient = allowsCaveats(r)
		if t.strict = query.Has("strict"); query.Has("revision") {
			if t.revision, err = proof.ParseRevision(query.Get("revision")); err == nil && t.revision.IsZero() {
				err = errors.New("revisions start at 1.1")
			}
		}
	}
	if floor := r.Header.Get("Lanternpost-Min-Revision"); floor != "" && err == nil {
		t.floor, err = proof.ParseRevision(strings.Trim(floor, `"`))
	}
	if err != nil {
		return t, fmt.Errorf("%w: %w", client.ErrBadInput, err)
	}
	return t, nil
}

func (t terms) options() client.GetOptions {
	return client.GetOptions{Revision: t.revision, MinRevision: t.floor, Strict: t.strict}
}

// allowCaching lets caches keep an answer for good if the request named its revision, and nothing casts doubt on that.
// A strict answer also says that the revision is the newest, which does not last.
func (t terms) allowCaching(w http.ResponseWriter, b *client.Block) {
	if !t.revision.IsZero() && !t.strict && b.Anchored && b.Caveat(t.options()).Err() == nil {
		w.Header()["Cache-Control"] = cacheForGood
	}
}

// describe sets the headers that say how far a revision can be trusted.
func describe(w http.ResponseWriter, b *client.Block) {
	h := w.Header()
	h["Lanternpost-Revision"] = []string{b.Revision.String()}
	h["Lanternpost-Fresh"], h["Lanternpost-Unsure"] = truth[b.Fresh], truth[b.Unsure]
	mark(w, b.Doubts(), b.Undated)
	markGap(w, b.Gap) // which is no caveat on a write
}

// mark sets the headers for the marks on an answer. One that is not anchored is undated only if nothing in it is unanchored.
func mark(w http.ResponseWriter, c client.Caveat, undated bool) {
	h := w.Header()
	h["Lanternpost-Anchored"], h["Lanternpost-Undated"] = truth[!c.Unanchored && !undated], truth[!c.Unanchored && undated]
	h["Lanternpost-Forked"] = truth[c.Forked]
	markGap(w, c.Gap)
}

// markGap says, if it is so, that lost terms may have held something newer than the answer.
func markGap(w http.ResponseWriter, gap bool) {
	if gap {
		w.Header().Set("Lanternpost-Gap", "true")
	}
}
