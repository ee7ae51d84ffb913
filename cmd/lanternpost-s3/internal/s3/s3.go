// Package s3 serves a collection by the S3 protocol. It is the back end of versitygw, which parses requests and checks their signatures.
//
// Everything is kept in blocks, so any number of gateways can serve one collection:
//
//	s3.buckets/BUCKET          a bucket's settings
//	s3/BUCKET/KEY              an object; its revisions are its versions
//	s3.uploads/BUCKET/ID       a multipart upload that has not ended
//	s3.parts/ID/NUMBER         one of its parts
//
// Each name ends with a number that puts it on its [shelf]. docs/s3.md has the format, and says what is supported.
package s3

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3api"
	"github.com/versity/versitygw/s3api/middlewares"
	"github.com/versity/versitygw/s3err"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/shelf"
)

const (
	region = "us-east-1"

	maxConnections, maxRequests = 4096, 1024
	maxParts                    = shelf.MaxParts
	// maxObjectBytes is the most that the front end can send back. It matters only in a program of 32 bits.
	maxObjectBytes = math.MaxInt
	maxKeyBytes    = 1024
	// callsAtOnce is how many blocks one request reads or writes at a time.
	callsAtOnce = 64

	// namesKept is how many names are remembered, since it takes up to a few milliseconds to work one out.
	namesKept = 2 * maxParts

	chunkCacheBytes, recordCacheBytes = 128 << 20, 32 << 20
)

// A gateway is the back end. Its calls do not run under a request's own context, since that is reused once it is answered.
type gateway struct {
	backend.BackendUnsupported
	*shared
	ctx       context.Context
	signedAt  time.Time    // by the clock of the request's client
	isAwaited func() error // see [gateway.serving]; it is nil for a request that changes nothing
}

// shared is what all requests have in common.
type shared struct {
	lasting context.Context // outlives any client
	log     *slog.Logger
	owner   string // the access key
	blocks  bounded
	archive *archive.Archive

	buckets       *recent.Map[string, *bucket]
	shelved       *recent.Map[string, string] // names, by their stems
	enrolled      *recent.Map[string, bool]   // the parts that are known to be in their objects' rosters
	grantPrefix   atomic.Pointer[string]      // as the stewards last gave it
	bucketReads   singleflight.Group
	bucketChanges atomic.Uint64                      // counts this gateway's writes to any bucket's settings
	records       *recent.Cache[revisionOf, *record] // without their content
	turns         turns
	room          room
}

// Serve serves a client's collection until ctx ends. It tells listening the addresses once it has them.
// A timeout, unless it is zero, bounds each call to the network.
func Serve(ctx context.Context, c *client.Client, timeout time.Duration, keys home.S3Keys, address string, log *slog.Logger, listening func([]net.Addr)) error {
	calls, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	g := &gateway{ctx: calls, shared: &shared{
		room: room{ask: c.Usage}, lasting: calls, log: log, owner: keys.Access, blocks: bounded{c.AllowCaveats(), timeout}, archive: archive.New(c, timeout),
		shelved: recent.New[string, string](namesKept), enrolled: recent.New[string, bool](maxRequests),
		buckets: recent.New[string, *bucket](maxRequests), records: recent.NewCache[revisionOf, *record](recordCacheBytes),
	}}
	g.archive.Cache = archive.NewCache(chunkCacheBytes)
	c.Network().HoldDirectory()
	root := auth.Account{Access: keys.Access, Secret: keys.Secret, Role: auth.RoleAdmin}
	server, err := s3api.New(g, middlewares.RootUserConfig{Access: keys.Access, Secret: keys.Secret}, region, auth.NewIAMServiceSingle(root), nil, nil, nil, nil,
		s3api.WithQuiet(), s3api.WithKeepAlive(), s3api.WithMpMaxParts(maxParts),
		s3api.WithWrapListener(newConnections(maxConnections).listen),
		s3api.WithConcurrencyLimiter(2*maxConnections, maxRequests), // it counts a connection for a moment after that is closed
		s3api.WithMiddleware("/", handle), s3api.WithOnListenAddrs(listening))
	if err != nil {
		return err
	}
	ended := make(chan error, 1)
	go func() { ended <- server.ServeMultiPort([]string{address}) }()
	select {
	case err := <-ended:
		return err
	case <-ctx.Done():
		return server.ShutDown()
	}
}

// detached returns the gateway for calls that go on whether or not a client waits.
func (g *gateway) detached() *gateway { return &gateway{shared: g.shared, ctx: g.lasting} }

func (*gateway) String() string             { return "Lanternpost" }
func (*gateway) StoresDotSegmentKeys() bool { return true }

// translate turns the network's errors into S3's. S3 cannot pass on a doubt, so whatever is not known is a 503.
func (g *gateway) translate(err *error) {
	if *err == nil {
		return
	} else if own, ok := errors.AsType[s3err.S3Error](*err); ok {
		*err = own
		return
	}
	answer := s3err.APIError{Code: "ServiceUnavailable", Description: (*err).Error(), HTTPStatusCode: http.StatusServiceUnavailable}
	_, doubted := errors.AsType[client.Caveat](*err)
	switch {
	case doubted, errors.Is(*err, client.ErrUnknown):
	case errors.Is(*err, wire.ErrQuota):
		answer.Code, answer.HTTPStatusCode = "QuotaExceeded", http.StatusForbidden
	case errors.Is(*err, client.ErrForbidden):
		answer.Code, answer.HTTPStatusCode = "AccessDenied", http.StatusForbidden
	case errors.Is(*err, archive.ErrFormat) && !errors.Is(*err, client.ErrRefused):
		answer.Code, answer.HTTPStatusCode = "InternalError", http.StatusInternalServerError
	}
	g.log.Warn("request failed", "status", answer.HTTPStatusCode, "error", *err)
	*err = answer
}

// each calls f for all from 0 up to n, several at a time, and returns the first error.
func each(n int, f func(i int) error) error {
	calls, failed := errgroup.WithContext(context.Background())
	calls.SetLimit(callsAtOnce)
	for i := 0; i < n && failed.Err() == nil; i++ {
		calls.Go(func() error { return f(i) })
	}
	return calls.Wait()
}

// value returns what p points to, or zero.
func value[T any](p *T) (v T) {
	if p != nil {
		v = *p
	}
	return v
}

// unlessZero returns a pointer to v, or nil for what is to be left out.
func unlessZero[T comparable](v T) *T {
	if v == *new(T) {
		return nil
	}
	return &v
}
