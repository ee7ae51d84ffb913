package cli

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"strings"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/steward"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/transport"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

type councilFlag struct {
	Stewards []string `name:"steward" required:"" sep:"none" placeholder:"ID,HOST:PORT,HOST:PORT" help:"A steward: its id, its address for peers, and its address for other stewards. Repeat for each."`
}

func (f councilFlag) council() (proof.Council, error) {
	var council proof.Council
	for _, text := range f.Stewards {
		fields := strings.Split(text, ",")
		if len(fields) != 3 {
			return nil, badInput("--steward %q: want ID,HOST:PORT,HOST:PORT", text)
		}
		contact, err := parseContact(fields[0], fields[1])
		if err == nil {
			_, _, err = net.SplitHostPort(fields[2])
		}
		if err != nil {
			return nil, badInput("--steward %q: %w", text, err)
		}
		council = append(council, proof.Steward{Contact: contact, Consensus: fields[2]})
	}
	if council.Faults() == 0 {
		warn("with fewer than 4 stewards, one that fails or lies is too many")
	}
	return council, nil
}

// withCouncil runs f with a verifier that knows the stewards who serve now.
// The home's genesis learns of them too, so that it can be passed on.
func (g *globals) withCouncil(ctx context.Context, f func(rpc.Link, *proof.Verifier) error) error {
	dir, genesis, err := g.openHome()
	if err != nil {
		return err
	}
	node, err := transport.New(transport.Config{Network: genesis.Network, Log: slog.Default()})
	if err != nil {
		return err
	}
	defer node.Close()
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(g.timeout(), client.DefaultTimeout))
	defer cancel()
	link, verifier := rpc.NewLink(ctx, node), proof.NewVerifier(genesis, 1)
	if _, err := steward.Serving(link, verifier); err != nil {
		return fmt.Errorf("%w: %w", client.ErrRefused, err)
	}
	current := *genesis
	current.Successions = verifier.Successions()
	if err := home.SetGenesis(dir, &current); err != nil {
		return err
	}
	return f(link, verifier)
}

type stewardsCommand struct{}

func (*stewardsCommand) Run(ctx context.Context, g *globals) error {
	return g.withCouncil(ctx, func(_ rpc.Link, v *proof.Verifier) error {
		var lines []string
		for _, s := range v.Council() {
			lines = append(lines, fmt.Sprintf("%v\t%s\t%s", s.ID, printable(strings.Join(s.Addrs, " ")), printable(s.Consensus)))
		}
		return g.print(v.Council(), "%s", strings.Join(lines, "\n"))
	})
}

type nominateCommand struct {
	ballot
	councilFlag
}

func (cmd *nominateCommand) Run(ctx context.Context, g *globals) error {
	next, err := cmd.council()
	if err != nil {
		return err
	}
	return cmd.vote(ctx, g, record.Motion{Action: record.Nominate, Stewards: next}, func(link rpc.Link, v *proof.Verifier) error {
		return steward.CheckNomination(link, v, next)
	})
}
