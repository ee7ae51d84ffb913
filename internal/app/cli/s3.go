package cli

import (
	"context"
	"log/slog"
	"net"
	"os"
	"runtime/debug"
	"time"

	"github.com/alecthomas/kong"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/headroom"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/transport"
)

// An S3Server is s3.Serve. It is passed in, so that the other program is not linked with it.
type S3Server func(ctx context.Context, c *client.Client, timeout time.Duration, keys home.S3Keys, address string, log *slog.Logger, listening func([]net.Addr)) error

type s3Grammar struct {
	globals
	Listen  string           `default:"127.0.0.1:8643" placeholder:"HOST:PORT" help:"Where to serve."`
	Version kong.VersionFlag `help:"Show the version."`
}

// S3Main is Main for lanternpost-s3.
func S3Main(serve S3Server) int {
	debug.SetTraceback("crash")
	var g s3Grammar
	parser := newParser(&g, kong.Name("lanternpost-s3"),
		kong.Description("Serve a home's collection by the S3 protocol, with path-style addresses, in the region us-east-1. The keys are in s3.json in the home."))
	if _, err := parser.Parse(os.Args[1:]); err != nil {
		warn("%v; try --help", err)
		return exitUsage
	} else if err := g.run(serve); err != nil {
		warn("%v", err)
		return exitCode(err)
	}
	return 0
}

func (g *s3Grammar) run(serve S3Server) error {
	if _, _, err := net.SplitHostPort(g.Listen); err != nil {
		return badInput("--listen: %w", err)
	}
	dir, _, err := g.openHome()
	if err != nil {
		return err
	}
	keys, err := home.S3(dir)
	if err != nil {
		return err
	}
	headroom.Keep()
	log := g.logger(slog.LevelInfo)
	transport.WarnOfSmallBuffer(log)
	return g.connect(func(c *client.Client) error {
		return serve(interruptible(), c, g.timeout(), keys, g.Listen, log, func(addresses []net.Addr) {
			endpoint := "http://" + addresses[0].String()
			_ = g.print(map[string]any{"endpoint": endpoint, "collection": c.Collection(), "keys": home.S3Path(dir)},
				"serving the collection %v at %s; the keys are in %s", c.Collection(), endpoint, home.S3Path(dir))
		})
	})
}
