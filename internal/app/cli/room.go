package cli

import (
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"

	"lanternpost.org/lanternpost/internal/app/room"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/proof"
)

type shelfFlag struct {
	// Shelve puts further collections on the first page, in which there is no gain to measure. It is off because it needs their
	// ids; a gateway offers its own collection anyway. Give it to offer others, or to give them titles. No journal entry covers it.
	Shelve []shelved `sep:"none" placeholder:"ID[,TITLE]" help:"A collection for the reading room to offer on its first page. May be repeated."`
}

// shelved is a collection as --shelve names it.
type shelved room.Collection

func (s *shelved) UnmarshalText(text []byte) error {
	id, title, _ := strings.Cut(string(text), ",")
	s.Title = title
	return s.ID.UnmarshalText([]byte(id))
}

// shelf returns the collections that were named or, if none was, the usual one.
func (f shelfFlag) shelf(usual *proof.Key) (shelf []room.Collection) {
	for _, c := range f.Shelve {
		shelf = append(shelf, room.Collection(c))
	}
	if shelf == nil && usual != nil {
		return []room.Collection{{ID: *usual}}
	}
	return shelf
}

type readingRoomCommand struct {
	Output  string `short:"o" path:"out" default:"reading-room.html" placeholder:"FILE" help:"Where to write the page (default: reading-room.html)."`
	Gateway string `placeholder:"URL" help:"The gateway that it reads through, until its reader chooses another."`
	shelfFlag
}

// roomPart is what the address of a gateway's reading room, or of a page in it, has after that of the gateway.
var roomPart = regexp.MustCompile(`(/read(/|/reading-room\.html)?)?([?#].*)?$`)

func (cmd *readingRoomCommand) Run(g *globals) error {
	if u, err := url.Parse(cmd.Gateway); cmd.Gateway != "" && (err != nil || u.Host == "" || !slices.Contains([]string{"http", "https"}, u.Scheme)) {
		return badInput("--gateway %q: want an address that begins with http:// or https://", cmd.Gateway)
	}
	genesis, err := g.genesis()
	if err != nil {
		return err
	}
	usual, err := usualCollection(g, genesis)
	if err != nil {
		return err
	}
	if err := writeFiles(fileOf(cmd.Output, room.Standalone(genesis, cmd.shelf(usual), roomPart.ReplaceAllString(cmd.Gateway, "")))); err != nil {
		return err
	}
	return g.print(map[string]any{"page": cmd.Output, "network": genesis.Network}, "wrote %s, which trusts only the network %v; open it in a browser", cmd.Output, genesis.Network)
}

// usualCollection returns the collection that other commands would read. It makes no key, so it is nil for a home that has none.
func usualCollection(g *globals, genesis *proof.Genesis) (*proof.Key, error) {
	if g.Collection != nil {
		return g.Collection, nil
	}
	dir, err := g.homeDir(genesis)
	if err != nil {
		return nil, nil // with --genesis, the page needs no home
	} else if _, err := os.Stat(home.IdentityPath(dir)); err != nil {
		return nil, nil
	}
	if taken, grant, err := home.Collection(dir); grant != nil || err != nil {
		return &taken, err
	}
	secret, err := home.Identity(dir)
	if err != nil {
		return nil, err
	}
	return new(secret.Key()), nil
}
