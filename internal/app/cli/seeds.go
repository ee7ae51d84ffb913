package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/proof"
)

type seedsFlag struct {
	// Seeds give a reader peers to ask the way. See [proof.Genesis] for what they gain, why there are none by default, and when to
	// give them.
	Seeds []string `name:"seed" sep:"none" placeholder:"ID,HOST:PORT" help:"A peer that may be asked the way. May be repeated."`
}

func (f seedsFlag) contacts() (seeds []proof.Contact, err error) {
	for _, text := range f.Seeds {
		id, addr, _ := strings.Cut(text, ",")
		contact, err := parseContact(id, addr)
		if err != nil {
			return nil, badInput("--seed %q: %w", text, err)
		}
		seeds = append(seeds, contact)
	}
	return seeds, nil
}

type reseedCommand struct {
	Output string `short:"o" path:"genesis" placeholder:"FILE" help:"Where to write the genesis. By default, it replaces the home's own."`
	seedsFlag
}

func (cmd *reseedCommand) Run(ctx context.Context, g *globals) (err error) {
	given, err := cmd.contacts()
	if err != nil {
		return err
	}
	dir, genesis, err := g.openHome()
	if err != nil {
		return err
	}
	path := cmp.Or(cmd.Output, home.GenesisPath(dir))
	published, err := learnFrom(path, dir, genesis)
	if err != nil {
		return err
	}
	genesis.Seeds = slices.Concat(given, withNamesFrom(published, genesis.Seeds), genesis.Seeds)
	config := client.Config{Genesis: genesis}
	if _, err := os.Stat(home.RoutesPath(dir)); err == nil { // it makes none, since routes show that a home has had floors
		config.RouteCache = home.RoutesPath(dir)
	}
	network, err := client.Dial(config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, network.Close()) }()
	ctx, cancel := g.bound(ctx)
	defer cancel()
	if genesis, err = network.Reseed(ctx); err != nil {
		return err
	}
	if _, err := learnFrom(path, dir, genesis); err != nil { // a node that runs may have added a change meanwhile
		return err
	}
	if cmd.Output == "" {
		err = home.SetGenesis(dir, genesis)
	} else {
		err = writeFiles(fileOf(path, genesis.File()))
	}
	if err != nil {
		return err
	}
	return g.print(map[string]any{"genesis": path, "seeds": len(genesis.Seeds)}, "wrote %s with %d seeds", path, len(genesis.Seeds))
}

// withNamesFrom adds to each seed the host names that another list has for it, since nothing tells which list is the newer.
func withNamesFrom(seeds, others []proof.Contact) []proof.Contact {
	seeds = slices.Clone(seeds)
	for _, other := range others {
		i := slices.IndexFunc(seeds, func(c proof.Contact) bool { return c.ID == other.ID })
		if i < 0 {
			continue
		}
		names := slices.DeleteFunc(slices.Clone(other.Addrs), func(addr string) bool { return !strings.HasPrefix(addr, "/dns") })
		rest := slices.DeleteFunc(slices.Clone(seeds[i].Addrs), func(addr string) bool { return slices.Contains(names, addr) })
		addrs := slices.Concat(names, rest)
		seeds[i].Addrs = addrs[:min(len(addrs), proof.MaxAddrs)]
	}
	return seeds
}

// learnFrom teaches a home and its genesis the changes of stewards in a file that is about
// to be replaced, and returns that file's seeds. It fails if the two contradict each other.
func learnFrom(path, dir string, genesis *proof.Genesis) ([]proof.Contact, error) {
	old := genesisAt(path)
	if old == nil {
		return nil, nil
	} else if old.Network != genesis.Network {
		return nil, badInput("%s is the genesis of another network, and is never replaced", path)
	}
	for _, from := range []*proof.Genesis{genesis, old} {
		changes := *genesis // so that the home keeps its stewards' addresses, and its seeds
		changes.Successions, changes.Seeds = from.Successions, nil
		if err := home.SetGenesis(dir, &changes); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	if len(old.Successions) > len(genesis.Successions) {
		genesis.Successions = old.Successions
	}
	return old.Seeds, nil
}

// genesisAt returns the genesis in a plain file, or nil if there is none.
func genesisAt(path string) *proof.Genesis {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return nil
	}
	genesis, _ := (&globals{Genesis: path}).genesis()
	return genesis
}
