package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/proof"
)

const maxGenesisBytes = 16 << 20

// globals are the flags that every command takes.
type globals struct {
	Home       string     `env:"LANTERNPOST_HOME" path:"" placeholder:"DIR" help:"The folder with keys, floors and genesis. By default, that of the network that \"up\" started."`
	Genesis    string     `path:"in" placeholder:"FILE" help:"The network's genesis file. A home needs it only once."`
	Collection *proof.Key `placeholder:"ID" help:"Use another owner's collection."`
	// Timeout bounds a whole call, even one whose bytes are moving. That gain was not measured. It is off because a fixed bound
	// fails sound calls on slow lines: at 1 Mbit/s a get of 1 MiB failed under the old bound of 10 s, and a restore of 4 MiB failed
	// too, where both succeeded without it. Give it when a script needs an answer by a certain time. See journal/slow-lines.md.
	Timeout *time.Duration `placeholder:"10s" help:"The longest that one call to the network may take. By default a call takes as long as its bytes keep moving, and fails after 10s without progress."`
	JSON    bool           `help:"Print the result, or a daemon's log, as JSON."`

	genesisFile []byte // what --genesis has given; it may be a pipe, which can be read only once
}

func (g *globals) Validate() error {
	if g.Timeout != nil && *g.Timeout <= 0 {
		return errors.New("--timeout must be positive")
	}
	return nil
}

// timeout returns the bound that --timeout sets on a whole call, or zero if there is none.
func (g *globals) timeout() time.Duration {
	if g.Timeout == nil {
		return 0
	}
	return *g.Timeout
}

// bound returns the context for one call.
func (g *globals) bound(ctx context.Context) (context.Context, context.CancelFunc) {
	return client.WithTimeout(ctx, g.timeout())
}

// userDir returns a folder under ~/.lanternpost.
func userDir(name string) (string, error) {
	dir, err := os.UserHomeDir()
	if err != nil {
		return "", badInput("%w; name a folder with --home, or with --dir for up", err)
	}
	return filepath.Join(dir, ".lanternpost", name), nil
}

func defaultNetworkDir() (string, error) { return userDir("local") }

// homeDir returns the home to use: the one named, else the local network's.
// Any other network gets a home of its own, since floors and keys belong to one.
func (g *globals) homeDir(genesis *proof.Genesis) (string, error) {
	if g.Home != "" {
		return g.Home, nil
	}
	dir, err := defaultNetworkDir()
	if err != nil {
		return "", err
	}
	dir = localnet.HomeOf(dir)
	if genesis == nil {
		return dir, nil
	}
	if local, err := home.Genesis(dir); err == nil && local.Network == genesis.Network {
		return dir, nil
	}
	return userDir(genesis.Network.String()[:16])
}

// genesis returns the genesis named by --genesis or else the home's, and changes nothing.
func (g *globals) genesis() (*proof.Genesis, error) {
	if g.Genesis != "" {
		if g.genesisFile == nil {
			file, err := readAtMost(g.Genesis, maxGenesisBytes)
			if err != nil {
				return nil, err
			}
			g.genesisFile = file
		}
		genesis, err := proof.ParseGenesis(g.genesisFile)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", g.Genesis, err)
		}
		return genesis, nil
	}
	dir, err := g.homeDir(nil)
	if err != nil {
		return nil, err
	}
	genesis, err := home.Genesis(dir)
	if errors.Is(err, home.ErrNoGenesis) {
		return nil, fmt.Errorf(`%w; start a local network with "lanternpost up", or name one with --genesis`, err)
	}
	return genesis, err
}

// openHome returns the home to use, tied to its network.
func (g *globals) openHome() (dir string, genesis *proof.Genesis, err error) {
	if genesis, err = g.genesis(); err != nil {
		return "", nil, err
	}
	if dir, err = g.homeDir(genesis); err != nil {
		return "", nil, err
	}
	if err := home.SetGenesis(dir, genesis); err != nil {
		return "", nil, err
	}
	genesis, err = home.Genesis(dir) // which may know more than the file that was named
	return dir, genesis, err
}

// connect runs f with a client for the chosen collection. A home whose disk is not mounted looks like a new one,
// whose own collection is empty, so that collection is refused unless it may have something in it.
func (g *globals) connect(f func(*client.Client) error) error {
	if g.Collection != nil {
		return g.dial(f)
	}
	genesis, err := g.genesis()
	if err != nil {
		return err
	}
	dir, err := g.homeDir(genesis)
	if err != nil {
		return err
	}
	const advice = `see whether that is the right folder and its disk is mounted; or else give --collection, or run "lanternpost register"`
	if home.IsNew(dir) {
		return badInput("%s has no key, and so is not registered; %s", dir, advice)
	}
	return g.dial(func(c *client.Client) error {
		if !home.IsVisitor(dir, c.Collection()) {
			return f(c)
		}
		ctx, cancel := g.bound(interruptible())
		defer cancel()
		if _, err := c.Network().Writers(ctx, c.Collection()); errors.Is(err, client.ErrAbsent) {
			return badInput("the key in %s is not registered; %s", dir, advice)
		} else if err != nil && !g.hasBlocks(c) {
			return fmt.Errorf("find out whether the key in %s has a collection, since no --collection is given: %w", dir, err)
		}
		home.NoteRegistered(dir)
		return f(c)
	})
}

// hasBlocks reports whether the peers show a block of the collection, deleted or not, which proves without the stewards that it is registered.
func (g *globals) hasBlocks(c *client.Client) bool {
	ctx, cancel := g.bound(interruptible())
	defer cancel()
	page, err := c.List(ctx, client.ListOptions{Limit: 1})
	return err == nil && page.Written
}

// dial is connect for work that needs nothing to be in the home's own collection.
func (g *globals) dial(f func(*client.Client) error) error {
	dir, _, err := g.openHome()
	if err != nil {
		return err
	}
	own, err := client.OpenWithin(dir, g.timeout())
	if err != nil {
		return err
	}
	defer own.Close()
	own = own.AllowCaveats() // each command says what they are
	if g.Collection == nil {
		return f(own)
	}
	c, err := visit(own, dir, *g.Collection)
	if err != nil {
		return err
	}
	return f(c)
}

// visit returns a client for a collection, with the grant that its home has for it, if any.
func visit(own *client.Client, dir string, collection proof.Key) (*client.Client, error) {
	if collection == own.Collection() {
		return own, nil
	}
	grant, err := home.Grant(dir, collection)
	return own.In(collection).WithGrant(grant), err
}

// call is connect for work that --timeout bounds as a whole.
func (g *globals) call(ctx context.Context, f func(context.Context, *client.Client) error) error {
	return g.connect(g.bounded(ctx, f))
}

// callNetwork is the same for dial.
func (g *globals) callNetwork(ctx context.Context, f func(context.Context, *client.Client) error) error {
	return g.dial(g.bounded(ctx, f))
}

func (g *globals) bounded(ctx context.Context, f func(context.Context, *client.Client) error) func(*client.Client) error {
	return func(c *client.Client) error {
		ctx, cancel := g.bound(ctx)
		defer cancel()
		return f(ctx, c)
	}
}
