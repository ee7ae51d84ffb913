package cli

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/protocol/common/council"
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
	var stewards proof.Council
	given := make(map[string]bool)
	for _, text := range f.Stewards {
		fields := strings.Split(text, ",")
		if len(fields) != 3 {
			return nil, badInput("--steward %q: want ID,HOST:PORT,HOST:PORT", text)
		}
		contact, err := parseContact(fields[0], fields[1])
		consensus := strings.TrimSpace(fields[2])
		if err == nil {
			err = checkAddress(consensus)
		}
		if err != nil {
			return nil, badInput("--steward %q: %w", text, err)
		}
		for _, addr := range []string{strings.TrimSpace(fields[1]), consensus} {
			if given[addr] {
				warn("%s is given twice, but each steward needs two addresses of its own", addr)
			}
			given[addr] = true
		}
		stewards = append(stewards, proof.Steward{Contact: contact, Consensus: consensus})
	}
	if stewards.Faults() == 0 {
		warn("with fewer than 4 stewards, one that fails or lies is too many; 7 are recommended")
	}
	return stewards, nil
}

// hostName matches the names that a resolver looks up. The last label has a letter, so that a mistyped IPv4 address is none.
var hostName = regexp.MustCompile(`^([\w-]{1,63}\.)*[\w-]*[A-Za-z][\w-]*\.?$`)

// checkAddress refuses a host and port that nobody could dial. It looks no name up, since that may not exist yet.
func checkAddress(addr string) error {
	host, port, err := net.SplitHostPort(addr)
	if err != nil {
		return fmt.Errorf("the address %q is not HOST:PORT, such as a.example:4640 or [2001:db8::1]:4640", addr)
	}
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 {
		return fmt.Errorf("the port in %q is not a number from 1 to 65535", addr)
	}
	switch ip, err := netip.ParseAddr(host); {
	case host == "", err == nil && (ip.IsUnspecified() || ip.IsMulticast() || ip.Zone() != ""):
		return fmt.Errorf("other machines cannot dial %q; give this one's name or public address", addr)
	case err != nil && !hostName.MatchString(host):
		return fmt.Errorf("%+q is neither an IP address nor a host name in ASCII", host)
	}
	return nil
}

// waitingTimeout allows for a handshake and a question to a steward on the other side of the world.
const waitingTimeout = 2 * time.Second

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
		stewards := verifier.Council()
		answers := council.AskWaiting(link, stewards, waitingTimeout)
		if troubles := council.ExplainAll(stewards, answers); len(troubles) > 0 {
			return fmt.Errorf("%w: no steward has caught up.\n%s", client.ErrRefused, strings.Join(troubles, "\n"))
		}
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
	return g.withCouncil(ctx, func(link rpc.Link, v *proof.Verifier) error {
		stewards := v.Council()
		var lines []string
		for _, s := range stewards {
			lines = append(lines, fmt.Sprintf("%v\t%s\t%s", s.ID, printable(strings.Join(s.Addrs, " ")), printable(s.Consensus)))
		}
		for _, trouble := range council.ExplainAll(stewards, council.AskWaiting(link, stewards, waitingTimeout)) {
			warn("%s", trouble)
		}
		return g.print(stewards, "%s", strings.Join(lines, "\n"))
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
