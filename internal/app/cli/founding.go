package cli

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/internal/protocol/steward/ledger"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/transport"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// identity returns the home's secret. Unlike most uses of a home, it needs no network yet.
func (g *globals) identity() (proof.Secret, error) {
	dir := g.Home
	if dir == "" || g.Genesis != "" {
		var err error
		if dir, _, err = g.openHome(); errors.Is(err, home.ErrNoGenesis) {
			return proof.Secret{}, badInput("name a folder for the key with --home")
		} else if err != nil {
			return proof.Secret{}, err
		}
	}
	return home.StewardIdentity(dir) // nobody has said yet what the key is for
}

// inviterKey returns the home's secret, and makes none. A new one could not invite, and would hide that the old one is gone.
func inviterKey(dir string) (proof.Secret, error) {
	if _, err := os.Stat(home.IdentityPath(dir)); errors.Is(err, fs.ErrNotExist) {
		return proof.Secret{}, badInput("%s has no key; name an inviter's home with --home, or restore its identity.key from a backup", dir)
	}
	return home.Identity(dir)
}

type keyCommand struct{}

func (*keyCommand) Run(g *globals) error {
	secret, err := g.identity()
	if err != nil {
		return err
	}
	return g.print(map[string]proof.Key{"id": secret.Key()}, "%v", secret.Key())
}

type genesisCommand struct {
	councilFlag
	seedsFlag
	Output        string      `short:"o" path:"genesis" default:"genesis.json" placeholder:"FILE" help:"The file to write, which must not exist."`
	Name          string      `default:"lanternpost" help:"The network's name."`
	Inviters      []proof.Key `name:"inviter" placeholder:"ID" help:"Who may invite peers and collections, until the stewards vote otherwise. By default, this home."`
	CohortSize    int         `default:"7" help:"The peers that keep each block."`
	Threshold     int         `default:"5" help:"How many of them must sign a write."`
	FoundingPeers int         `placeholder:"N" help:"The peers that must join before the first write. By default, one cohort."`
	SeatsPerPeer  int         `default:"12" help:"The cohorts that a peer sits in, on average."`
	Timing        string      `default:"public" enum:"public,local" help:"public suits volunteers' machines; local replaces a lost peer in seconds."`
}

func (cmd *genesisCommand) Run(g *globals) error {
	genesis, err := cmd.genesis()
	if err != nil {
		return err
	}
	if len(genesis.Inviters) == 0 {
		if g.Home == "" {
			return badInput("say who may invite: give --inviter ID, or --home DIR to use that home's key")
		}
		secret, err := home.Identity(g.Home)
		if err != nil {
			return err
		}
		genesis.Inviters = []proof.Key{secret.Key()}
		home.MarkInviter(g.Home)
	}
	if err := genesis.Seal(); err != nil {
		return err
	}
	if err := durable.CreateFile(cmd.Output, genesis.File(), 0o644); errors.Is(err, fs.ErrExist) {
		return badInput("%s exists, and a genesis is never replaced", cmd.Output)
	} else if err != nil {
		return err
	}
	return g.print(map[string]any{"network": genesis.Network, "genesis": cmd.Output},
		"wrote %s for the network %v", cmd.Output, genesis.Network)
}

func (cmd *genesisCommand) genesis() (*proof.Genesis, error) {
	g := &proof.Genesis{
		Name: cmd.Name, Created: proof.At(time.Now()), Inviters: cmd.Inviters, Timing: proof.PublicTiming(),
		CohortSize: cmd.CohortSize, Threshold: cmd.Threshold, SeatsPerPeer: cmd.SeatsPerPeer,
		FoundingPeers: cmp.Or(cmd.FoundingPeers, cmd.CohortSize), Rules: ledger.Rules,
	}
	var err error
	if g.Stewards, err = cmd.council(); err != nil {
		return nil, err
	}
	if cmd.Timing == "local" {
		g.Timing = proof.LocalTiming()
	}
	g.Seeds, err = cmd.contacts()
	return g, err
}

func parseContact(id, addr string) (c proof.Contact, err error) {
	if err := c.ID.UnmarshalText([]byte(strings.TrimSpace(id))); err != nil {
		return c, err
	}
	addr = strings.TrimSpace(addr)
	if err := checkAddress(addr); err != nil {
		return c, err
	}
	c.Addrs, err = transport.Multiaddrs(addr)
	return c, err
}

type inviteCommand struct {
	Peer       invitePeerCommand       `cmd:"" help:"Invite peers."`
	Collection inviteCollectionCommand `cmd:"" help:"Invite the owner of a collection."`
}

type offerFlags struct {
	Uses    int           `default:"1" help:"How many it admits."`
	Expires time.Duration `default:"720h" help:"How long it stays valid. With 0 that is for ever, and so long must the stewards remember it."`
}

type invitePeerCommand struct {
	// Operator keeps one party's peers out of the same cohort where the candidates allow it, and counts at most 16 of them when the
	// cohorts are to double. After 2,000 visitors of one operator had stayed a year in a test of the ledger, there were still 64
	// cohorts. It is off because only the inviter can say who runs a peer. Give it whenever several peers are one party's. See
	// journal/seating.md.
	Operator string `placeholder:"NAME" help:"Who runs the peers. One operator's peers are kept out of the same cohort."`
	// Region holds one region to f seats of a cohort. It is off because only the inviter can say where a peer is. Give it once
	// a network has peers in four regions or more, or six for cohorts of 16. journal/spreading.md has what it gains.
	Region   string `placeholder:"NAME" help:"Where the peers are, or whatever else could cut them all off at once. One region gets no more seats of a cohort than that can lose."`
	Capacity size   `placeholder:"SIZE" help:"The disk that you vouch for in each peer, such as 100GB. A peer gets seats for that, or for its --max-disk if that is less. By default, 32GiB."`
	offerFlags
}

func (cmd *invitePeerCommand) Run(ctx context.Context, g *globals) error {
	if len(cmd.Operator) > record.MaxOperatorBytes {
		return badInput("--operator is over %d bytes", record.MaxOperatorBytes)
	}
	if len(cmd.Region) > record.MaxRegionBytes {
		return badInput("--region is over %d bytes", record.MaxRegionBytes)
	}
	return cmd.invite(ctx, g, record.Offer{For: record.ForPeers, Operator: cmd.Operator, Region: cmd.Region, CapacityBytes: int64(cmd.Capacity)})
}

type inviteCollectionCommand struct {
	Quota quota `required:"" placeholder:"SIZE" help:"How much the collection may hold, such as 50GB. A later invitation can raise that, and nothing lowers it."`
	offerFlags
}

func (cmd *inviteCollectionCommand) Run(ctx context.Context, g *globals) error {
	return cmd.invite(ctx, g, record.Offer{For: record.ForCollections, QuotaBytes: int64(cmd.Quota)})
}

// foundersPatience allows for a handshake and two questions to stewards on the other side of the world.
const foundersPatience = 3 * time.Second

func (f offerFlags) invite(ctx context.Context, g *globals, offer record.Offer) error {
	if f.Uses < 1 || f.Expires < 0 {
		return badInput("--uses and --expires must be positive")
	}
	offer.Uses = f.Uses
	if f.Expires > 0 {
		offer.Expires = proof.At(time.Now().Add(f.Expires))
	}
	dir, genesis, err := g.openHome()
	if err != nil {
		return err
	}
	inviter, err := inviterKey(dir)
	if err != nil {
		return err
	}
	// A founder must be able to invite before any steward runs, but may have been voted out since.
	if slices.Contains(genesis.Inviters, inviter.Key()) {
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, foundersPatience)
		defer cancel()
	}
	if inviters, err := g.inviters(ctx); err != nil {
		warn("the stewards cannot say whether the key in %s may invite: %v", dir, err)
	} else if !slices.Contains(inviters, inviter.Key()) {
		return badInput("the key in %s is not one of the network's inviters", dir)
	}
	home.MarkInviter(dir)
	token := record.Invite(genesis.Network, inviter, proof.NewSecret(), offer)
	if newer, err := home.Genesis(dir); err == nil { // the stewards may just have told of a change
		genesis = newer
	}
	token.Genesis = toEnclose(*genesis)
	return g.print(map[string]any{"invitation": token.String(), "id": token.Hash(genesis.Network)}, "%v", token)
}
