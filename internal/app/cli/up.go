package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/proof"
)

type upCommand struct {
	Dir      string `path:"" placeholder:"DIR" help:"The network's folder; one that has a network resumes it (default: ~/.lanternpost/local)."`
	Peers    int    `default:"12" help:"The peers of a new network."`
	Stewards int    `default:"4" help:"The stewards of a new network."`
	gatewayCommand
}

func (cmd *upCommand) Validate() error {
	if cmd.Peers < 1 || cmd.Stewards < 1 || cmd.Stewards > proof.MaxSigners {
		return fmt.Errorf("want at least one peer, and 1 to %d stewards", proof.MaxSigners)
	}
	return nil
}

func (cmd *upCommand) Run(ctx context.Context, g *globals) (err error) {
	if g.Genesis != "" {
		return badInput(`up makes its own genesis; to serve another network, use "lanternpost gateway"`)
	}
	if cmd.Dir == "" {
		if cmd.Dir, err = defaultNetworkDir(); err != nil {
			return err
		}
	}
	n, err := localnet.Open(cmd.Dir, localnet.DefaultPlan(cmd.Peers, cmd.Stewards))
	if errors.Is(err, localnet.ErrTwin) {
		return badInput("%s: %w", cmd.Dir, err)
	} else if err != nil {
		return err
	}
	defer n.Close()
	l, url, err := listenHTTP(cmd.Listen)
	if err != nil {
		return err
	}
	defer l.Close()
	if err := cmd.serve(ctx, g, n, l, url); ctx.Err() == nil {
		return err
	}
	return nil
}

func (cmd *upCommand) serve(ctx context.Context, g *globals, n *localnet.Network, l net.Listener, url string) error {
	// Scripts read the token as soon as network.json is there.
	if _, err := home.GatewayToken(n.Home()); err != nil {
		return err
	}
	c, err := cmd.openClient(n.Home())
	if err != nil {
		return err
	}
	defer c.Close()

	ctx, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	reading, giveUpReads := context.WithCancelCause(ctx)
	defer giveUpReads(nil)
	starting, giveUp := context.WithCancelCause(reading)
	defer giveUp(nil)
	warn("starting %d stewards and %d peers in %s", len(n.All(localnet.Steward)), len(n.All(localnet.Peer)), n.Dir)
	if err := startNodes(n, n.Nodes); err != nil {
		return err
	}
	var endedPeers atomic.Int64
	peers := int64(len(n.All(localnet.Peer)))
	watch(ctx, n, n.All(localnet.Peer), func(*localnet.Node) {
		if left := peers - endedPeers.Add(1); left == 0 {
			giveUpReads(errors.New("all peers have ended"))
		} else if left < int64(n.Genesis.Threshold) {
			giveUp(errors.New("too many peers have ended"))
		}
	})
	err = awaitStewards(ctx, starting, n, c)
	unwritable := err != nil && !errors.Is(err, errNoRoom) && !errors.Is(err, errRefusal)
	logs := filepath.Dir(n.LogPath(n.Nodes[0]))
	switch {
	case ctx.Err() != nil:
		return nil
	case unwritable:
		if !errors.Is(err, errNoLedger) {
			err = fmt.Errorf("%w: %w; its logs are in %s", errNoLedger, err, logs)
		}
		warn("%v; it can still be read", err)
		if readErr := awaitReads(reading, c); readErr != nil {
			return fmt.Errorf("the network did not start: it takes no writes, and a read has failed too: %v; its logs are in %s", readErr, logs)
		}
	case errors.Is(err, errNoRoom):
		warn("%v; it can still be read and pruned", err)
	case err != nil:
		warn("%v; it can still be read", err)
	}

	if !unwritable {
		if err := raiseToNewest(starting, n); err != nil && starting.Err() == nil {
			warn(`the network stays at its level, and "lanternpost raise-level" can try again: %v`, err)
		}
	}

	manifest, err := n.Publish(url)
	if err != nil {
		return err
	}
	if err := g.print(manifest, "%s", welcome(g, manifest)); err != nil {
		return err
	}
	return cmd.serveGateway(ctx, l, c, c, n.Home(), g.timeout(), g.logger(slog.LevelInfo))
}

// errNoLedger reports that too few stewards can run for writes to work.
var errNoLedger = errors.New("the network takes no writes")

// awaitStewards is awaitWrites, for as long as starting lasts. Stewards that start together wait for
// one another, so if one ends meanwhile, it starts the others again without it. It does the like for peers that are gone.
// It watches them until ctx ends.
func awaitStewards(ctx, starting context.Context, n *localnet.Network, c *client.Client) error {
	stewards := n.All(localnet.Steward)
	ended := make(chan *localnet.Node, len(stewards)) // none is started again once it has ended
	report := func(node *localnet.Node) { ended <- node }
	watch(ctx, n, stewards, report)

	var writing sync.WaitGroup
	defer writing.Wait()
	starting, cancel := context.WithCancel(starting)
	defer cancel()
	written, stuck := make(chan error, 1), make(chan error, 1)
	writing.Go(func() { written <- awaitWrites(starting, n, c) })
	diagnose := func() { stuck <- awaitStuck(starting, n) }
	writing.Go(diagnose)
	restart := func() error {
		others := n.StopStewards()
		if err := startNodes(n, others); err != nil {
			return err
		}
		watch(ctx, n, others, report)
		return nil
	}

	for told := 0; ; {
		if err := n.CheckCouncil(); err != nil {
			return fmt.Errorf("%w, since %w; mend what is wrong, and start again", errNoLedger, err)
		}
		for _, lost := range n.LostStewards[told:] {
			if !n.HasRetired(lost.ID) {
				warn("%s %v, so the other stewards go on without %v; mend or replace it before another is lost", lost.Name, lost.Why, lost.ID)
			}
		}
		told = len(n.LostStewards)
		select {
		case err := <-written:
			return err
		case node := <-ended:
			if n.Miss(node, errors.New("cannot start")); len(n.LostStewards) > told && n.CheckCouncil() == nil {
				if err := restart(); err != nil {
					return err
				}
			}
		case err := <-stuck:
			if !errors.Is(err, errPeersGone) {
				return err
			}
			warn("%v, so they go on without those; blocks that only those held are lost", err)
			n.PeersGone = true
			if err := restart(); err != nil {
				return err
			}
			writing.Go(diagnose)
		}
	}
}

// watch reports each of some nodes that ends, unless this program has stopped it, and then calls ended.
func watch(ctx context.Context, n *localnet.Network, nodes []*localnet.Node, ended func(*localnet.Node)) {
	for _, node := range nodes {
		process := node.Process
		go func() {
			err := process.Wait()
			// A terminal's signal reaches the nodes a moment before or after it reaches us.
			if process.Stopped() || pause(ctx, 100*time.Millisecond) != nil {
				return
			}
			if err == nil {
				err = errors.New("exit status 0")
			}
			warn("%s has ended (%v) and will not be restarted; see %s", node.Name, err, n.LogPath(node))
			ended(node)
		}()
	}
}

// welcome says what to try, in commands that work as they are printed.
func welcome(g *globals, m *localnet.Manifest) string {
	program := os.Args[0]
	if strings.Contains(program, "go-build") {
		program = "go run ./cmd/lanternpost"
	}
	var setup string
	if dir, err := g.homeDir(nil); err != nil || dir != m.Home {
		setup = fmt.Sprintf("  export LANTERNPOST_HOME='%s'\n", strings.ReplaceAll(m.Home, "'", `'\''`))
	}
	return fmt.Sprintf(`The network is ready. In another terminal, try:

%[1]s  echo 'a light in the window' | %[2]s put hello - --proof hello.proof
  %[2]s get hello
  %[2]s verify hello.proof
  curl -i %[3]s/v1/blocks/%[4]v/hello

The dashboard is at %[3]s/ and the reading room at %[3]s/read/
Ctrl-C stops the network, and the same command resumes it.`, setup, program, m.Gateway, m.Collection)
}
