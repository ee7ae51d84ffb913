package cli

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/dashboard"
	"lanternpost.org/lanternpost/internal/app/gateway"
	"lanternpost.org/lanternpost/internal/app/room"
	"lanternpost.org/lanternpost/internal/base/headroom"
	"lanternpost.org/lanternpost/internal/steward"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/transport"
	"lanternpost.org/lanternpost/proof"
)

func newRegistry() *prometheus.Registry {
	r := prometheus.NewRegistry()
	r.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return r
}

// hostFlag belongs to every command that serves HTTP.
type hostFlag struct {
	// AllowHost lets the pages answer to a further name. The gain was not measured. Other names are refused by default, so that a
	// web page cannot reach these by DNS rebinding. Give it behind a public name or a proxy. No journal entry covers the choice,
	// which is in docs/operating.md; journal/bugs/archive-28.md covers wildcards.
	AllowHost []string `placeholder:"NAME" help:"Also answer HTTP requests for this host name. IP addresses, localhost and the name that is listened on always work."`
}

// server returns one that listens at addr.
func (f hostFlag) server(addr string) gateway.Server {
	return gateway.Server{Hosts: append([]string{addr}, f.AllowHost...)}
}

// nodeFlags are what peers and stewards have in common.
type nodeFlags struct {
	Listen []string `placeholder:"HOST:PORT" help:"Where to listen; a multiaddr will do too (default: 0.0.0.0:4640, and for a steward also [::]:4640)."`
	// Announce spares a peer from finding out where it can be reached, and from relays and port mapping. That gain was not
	// measured. It is off because most volunteers are behind a home router, and a peer finds its address by itself. Give it if your
	// public address is fixed. See journal/nat.md.
	Announce []string `placeholder:"HOST:PORT" help:"Where others reach this node, if not where it listens."`
	// Metrics gives the figures for alerts, and a peer's dashboard. The gain was not measured. It is off because the listener has
	// no password, and each look at the dashboard costs the network a little. Give it a loopback address when somebody watches the
	// node, as the units in contrib/systemd do. See journal/dashboard.md, which covers the dashboard's cost and not this flag.
	Metrics  *string     `placeholder:"HOST:PORT" help:"Serve Prometheus metrics here at /metrics, and a peer's dashboard at /."`
	LogLevel *slog.Level `placeholder:"LEVEL" help:"debug, info, warn or error (default: info)."`
	hostFlag
}

// A node is what a peer or a steward is started with.
type node struct {
	dir              string
	genesis          *proof.Genesis
	reach            home.Reach
	listen, announce []string // those of reach, as multiaddrs
	log              *slog.Logger
	metrics          *prometheus.Registry
	web              *http.ServeMux // what --metrics serves; nil without it
}

// run calls daemon with the home locked and the metrics served, as reach says for that home.
func (f *nodeFlags) run(ctx context.Context, g *globals, reach func(dir string) (home.Reach, error), daemon func(node) error) (err error) {
	if g.Home == "" {
		return badInput("a node needs a folder of its own: give --home")
	}
	n := node{metrics: newRegistry()}
	if n.reach, err = reach(g.Home); err != nil {
		return err
	}
	n.log = g.logger(n.reach.LogLevel)
	listen := n.reach.Listen
	if len(listen) == 0 {
		listen = []string{defaultListen}
	}
	if n.listen, err = multiaddrs(listen); err != nil {
		return err
	}
	for _, addr := range n.reach.Announce {
		if err := checkAddress(addr); err != nil && !strings.HasPrefix(addr, "/") {
			return badInput("--announce: %w", err)
		}
	}
	if n.announce, err = multiaddrs(n.reach.Announce); err != nil {
		return err
	}
	if n.dir, n.genesis, err = g.openHome(); err != nil {
		return err
	}
	lock, err := home.Lock(n.dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	headroom.Keep()
	if n.reach.Metrics != "" {
		l, err := net.Listen("tcp", n.reach.Metrics)
		if err != nil {
			return err
		}
		n.web = http.NewServeMux()
		n.web.Handle("GET /metrics", promhttp.HandlerFor(n.metrics, promhttp.HandlerOpts{}))
		n.log.Info("serving metrics", "url", "http://"+l.Addr().String()+"/metrics")
		go hostFlag{n.reach.AllowHost}.server(n.reach.Metrics).Serve(ctx, l, n.web)
	}
	if err = daemon(n); ctx.Err() != nil && errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

type stewardCommand struct {
	nodeFlags
	Consensus string `default:"0.0.0.0:4641" placeholder:"HOST:PORT" help:"Where to listen for other stewards (default: 0.0.0.0:4641)."`
	// Found lets a key that was made elsewhere found a ledger. The gain was not measured. It is off because stewards that had lost
	// their folders would begin a second history with it, and sign old epoch numbers again. Give it at such a key's very first
	// start, and never leave it in a service file. See journal/one-history.md.
	Found bool `help:"Declare that this network has never run, if the key was not made in this home. Never use it to restart."`
	// Without lets the ledger go on after a start at which a steward is missing. It is off because those who have started may all
	// be backups, and the missing one alone may have the newest blocks. Give it when that one is off for good, and never leave it in
	// a service file. See journal/one-history.md.
	Without []proof.Key `placeholder:"ID" help:"Do not wait for this steward, which is off for good. Whatever only it has of the ledger is lost. Repeat for each."`
	// WithoutPeers lets the ledger go on after a start of most stewards at which under half of the peers are heard. It is off because
	// only peers can show that the stewards have all come back from backups. Give it when there are no peers yet, or most are off
	// for good, and never leave it in a service file. See journal/one-history.md.
	WithoutPeers bool `help:"Do not wait for half of the peers after most stewards have restarted. Never use it after a restore from a backup."`
}

// stewardListen returns where a steward listens by default. The address that others have for it may be of either family, or a name.
func stewardListen() []string {
	trial, err := net.Listen("tcp6", "[::]:0")
	if err != nil { // this machine has no IPv6
		return []string{defaultListen}
	}
	trial.Close()
	return []string{defaultListen, strings.Replace(defaultListen, "0.0.0.0", "[::]", 1)}
}

func (cmd *stewardCommand) Run(ctx context.Context, g *globals) error {
	asGiven := func(string) (home.Reach, error) { return cmd.over(home.Reach{Listen: stewardListen()}), nil }
	return cmd.run(ctx, g, asGiven, func(n node) error {
		if cmd.Found {
			if err := home.MarkUnused(n.dir); err != nil {
				return err
			}
		}
		err := steward.Run(ctx, steward.Config{
			Dir: n.dir, Genesis: n.genesis, Listen: n.listen, Announce: n.announce,
			ConsensusListen: cmd.Consensus, Without: cmd.Without, WithoutPeers: cmd.WithoutPeers, Log: n.log, Metrics: n.metrics,
		})
		if errors.Is(err, steward.ErrWithout) {
			return badInput("%w", err)
		}
		return err
	})
}

type gatewayCommand struct {
	Listen     string `default:"127.0.0.1:8640" placeholder:"HOST:PORT" help:"Where to serve HTTP (default: 127.0.0.1:8640)."`
	CacheMiB   int    `name:"cache-mib" default:"256" placeholder:"N" help:"Memory for blocks and files read lately, for which only freshness is asked again (default: 256)."`
	PerAddress int    `default:"64" placeholder:"N" help:"The most connections from one public address; 0 lifts the limit, for a CDN (default: 64)."`
	hostFlag
	shelfFlag

	tls *tls.Config
}

// publicGatewayCommand has the flags that make no sense for a network on one machine.
type publicGatewayCommand struct {
	gatewayCommand
	// TLSCert and TLSKey turn on HTTPS, without which anyone on the way can alter the reading room. Neither the gain nor the cost
	// was measured. It is off because it needs a certificate, and the gateway listens on loopback by default. Give both on a public
	// address. See journal/gateway.md.
	TLSCert string `path:"in" name:"tls-cert" and:"tls" placeholder:"FILE" help:"Serve HTTPS with the certificate chain in this PEM file. It is read again every minute."`
	TLSKey  string `path:"in" name:"tls-key" and:"tls" placeholder:"FILE" help:"The certificate's key."`
}

func (cmd *publicGatewayCommand) Run(ctx context.Context, g *globals) (err error) {
	if cmd.TLSCert != "" {
		if cmd.tls, err = gateway.LoadTLS(cmd.TLSCert, cmd.TLSKey); err != nil {
			return badInput("--tls-cert and --tls-key: %w", err)
		}
	}
	dir, _, err := g.openHome()
	if err != nil {
		return err
	}
	c, err := cmd.openClient(dir)
	if err != nil {
		return err
	}
	defer c.Close()
	shown := c
	if g.Collection != nil {
		shown = c.In(*g.Collection)
	}
	l, url, err := listenHTTP(cmd.Listen)
	if err != nil {
		return err
	}
	if cmd.tls != nil {
		url = strings.Replace(url, "http", "https", 1)
	}
	log := g.logger(slog.LevelInfo)
	log.Info("serving", "url", url, "collection", shown.Collection(), "token_file", home.TokenPath(dir))
	return cmd.serveGateway(ctx, l, c, shown, dir, g.timeout(), log)
}

// cacheBytes is shared out: a quarter for blocks and manifests, and the rest for the files in folders.
func (cmd *gatewayCommand) cacheBytes() int { return max(cmd.CacheMiB, 0) << 20 }

func (cmd *gatewayCommand) openClient(dir string) (*client.Client, error) {
	c, err := client.OpenCached(dir, cmd.cacheBytes()/4)
	if err == nil {
		c.Network().HoldDirectory()
	}
	return c, err
}

// listenHTTP also returns the URL at which this machine reaches the listener.
func listenHTTP(addr string) (net.Listener, string, error) {
	l, err := net.Listen("tcp", addr)
	if err != nil {
		if _, malformed := errors.AsType[*net.AddrError](err); malformed {
			return nil, "", badInput("--listen: %w", err)
		}
		return nil, "", fmt.Errorf("%w; choose another address with --listen", err)
	}
	at := *l.Addr().(*net.TCPAddr)
	if at.IP.IsUnspecified() {
		at.IP = net.IPv4(127, 0, 0, 1)
	}
	return l, "http://" + at.String(), nil
}

// serveGateway writes as c. Its dashboard looks in the collection of shown, unless it is asked for another.
func (cmd *gatewayCommand) serveGateway(ctx context.Context, l net.Listener, c, shown *client.Client, dir string, timeout time.Duration, log *slog.Logger) error {
	token, err := home.GatewayToken(dir)
	if err != nil {
		return err
	}
	headroom.Keep()
	transport.WarnOfSmallBuffer(log)
	metrics := newRegistry()
	gateway.CountSetbacks(metrics, c.Network())
	server := cmd.server(cmd.Listen)
	server.TLS, server.PerAddress, server.Metrics = cmd.tls, cmd.PerAddress, metrics
	shelf, pages := cmd.shelf(new(shown.Collection())), http.NewServeMux()
	room.Register(pages, c.Network().Genesis, shelf)
	pages.Handle("/", dashboard.New(ctx, dashboard.Config{Client: shown, Shelf: shelf, Timeout: timeout, Metrics: metrics}))
	var exploring sync.WaitGroup
	defer exploring.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	exploring.Go(func() { keepInTouch(ctx, c.Network()) })
	return server.Serve(ctx, l, gateway.New(gateway.Config{
		Client:  func(collection proof.Key) (*client.Client, error) { return visit(c, dir, collection) },
		Pages:   pages,
		Genesis: c.Network().Reseed, StewardsFault: c.Network().StewardsFault,
		Token: token, Timeout: timeout, CacheBytes: cmd.cacheBytes() / 4 * 3, Metrics: metrics, Log: log,
	}))
}

// keepInTouch meets some peers now, and again every hour. A client otherwise learns of peers and of
// new stewards only in its calls, so a gateway with no readers would be left knowing nobody who still serves.
func keepInTouch(ctx context.Context, n *client.Network) {
	for ctx.Err() == nil {
		wait := time.Hour
		if _, err := n.Reseed(ctx); err != nil {
			wait = client.DefaultTimeout
		}
		select {
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
}
