package cli

import (
	"context"
	"crypto/rand"
	"log/slog"
	"net"
	"os"
	"runtime/debug"
	"time"

	"github.com/alecthomas/kong"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/public"
	"lanternpost.org/lanternpost/internal/base/headroom"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/transport"
)

// An S3Server is s3.Serve. It is passed in, so that the other program is not linked with it.
type S3Server func(context.Context, *client.Client, S3Options) error

// S3Options say how an [S3Server] serves.
type S3Options struct {
	Address   string
	Keys      home.S3Keys
	Timeout   time.Duration // unless it is zero, it bounds each call to the network
	Public    bool          // it only reads, for anybody, and shows folders too
	Policy    *public.Policy
	Log       *slog.Logger
	Listening func([]net.Addr) // is told the addresses, once it has them
}

type s3Grammar struct {
	globals
	Listen string `default:"127.0.0.1:8643" placeholder:"HOST:PORT" help:"Where to serve."`
	// Public and Deny gain no speed. They are off because the gateway is its owner's. Give them to publish. See journal/doors.md.
	Public  bool             `help:"Only read, for anybody and with no keys, and show each folder as a bucket."`
	Deny    string           `placeholder:"FILE" help:"With --public, answer 451 for what this file lists, as \"lanternpost gateway\" does."`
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
	o := S3Options{Address: g.Listen, Timeout: g.timeout(), Public: g.Public, Log: g.logger(slog.LevelInfo)}
	var err error
	if g.Deny != "" && !g.Public {
		return badInput("--deny needs --public")
	} else if o.Policy, err = public.NewPolicy(nil, g.Deny, o.Log); err != nil {
		return badInput("--deny: %w", err)
	}
	dir, _, err := g.openHome()
	if err != nil {
		return err
	}
	if g.Public {
		o.Keys = home.S3Keys{Access: "anonymous", Secret: rand.Text()} // the front end wants some
	} else if o.Keys, err = home.S3(dir); err != nil {
		return err
	}
	headroom.Keep()
	transport.WarnOfSmallBuffer(o.Log)
	return g.connect(func(c *client.Client) error {
		o.Listening = func(addresses []net.Addr) {
			endpoint := "http://" + addresses[0].String()
			result, access := map[string]any{"endpoint": endpoint, "collection": c.Collection()}, "anybody may read it, and nobody write"
			if !g.Public {
				result["keys"], access = home.S3Path(dir), "the keys are in "+home.S3Path(dir)
			}
			_ = g.print(result, "serving the collection %v at %s; %s", c.Collection(), endpoint, access)
		}
		return serve(interruptible(), c, o)
	})
}
