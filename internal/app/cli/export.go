package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/export"
	"lanternpost.org/lanternpost/proof"
)

type exportCommand struct {
	Dir       string   `arg:"" path:"out" help:"The folder to write. An earlier export in it is brought up to date."`
	FromPeers []string `path:"" sep:"none" placeholder:"DIR" help:"Use no network: read the peers' folders that are anywhere below this one, and change nothing in them. May be repeated."`
	caveatFlag
}

func (cmd *exportCommand) Run(ctx context.Context, g *globals) (err error) {
	defer sayIfInterrupted(ctx, &err, "the export is not whole")
	if len(cmd.FromPeers) > 0 {
		return cmd.fromHeap(ctx, g)
	}
	return g.connect(func(c *client.Client) error {
		list := func() (*client.Salvage, error) { return c.Network().Salvage(ctx, c.Collection()) }
		salvage, err := list()
		if err != nil {
			return err
		}
		return cmd.write(ctx, g, c.Network().Genesis(), c.Collection(), salvage, origin{fetch: g.fetchFrom(c.Network()), list: list, network: c.Network()})
	})
}

func sayIfInterrupted(ctx context.Context, err *error, consequence string) {
	if *err != nil && ctx.Err() != nil {
		*err = fmt.Errorf("interrupted: %s; run the same command again to resume", consequence)
	}
}

func (g *globals) fetchFrom(n *client.Network) export.Fetch {
	return func(ctx context.Context, r *client.Remnant) ([]byte, error) {
		ctx, cancel := g.bound(ctx)
		defer cancel()
		return n.Content(ctx, r)
	}
}

// bridge has a network's stewards vouch for the kept proofs that name retired ones. Any that they do not are reported as unanchored.
func (g *globals) bridge(ctx context.Context, e *export.Export, n *client.Network) error {
	unheard, err := e.Bridge(ctx, func(ctx context.Context, p *proof.Proof) (proof.Verified, error) {
		ctx, cancel := g.bound(ctx)
		defer cancel()
		return n.Bridge(ctx, p)
	})
	if unheard != nil && err == nil {
		warn("some proofs in %s are from before a change of stewards, and verify only against its genesis-*.json until this is run again: %v", e.Dir, unheard)
	}
	return err
}

func (cmd *exportCommand) fromHeap(ctx context.Context, g *globals) error {
	if slices.Contains(cmd.FromPeers, "") {
		return badInput("--from-peers is empty, and must be a path")
	}
	heap, err := export.FindHeap(cmd.FromPeers, warn)
	if err != nil {
		return err
	} else if len(heap.Stores) == 0 && !cmd.hasEarlier() {
		return badInput("there is no peer's store in or below %s", strings.Join(cmd.FromPeers, " or "))
	}
	genesis, err := g.genesis()
	if found := slices.Collect(maps.Values(heap.Networks)); g.Genesis == "" && g.Home == "" && len(found) == 1 {
		genesis, err = found[0], nil
		warn("going by the folders' own genesis, that of the network %v; to go by one that you trust, give --genesis", genesis.Network)
	} else if err != nil {
		return fmt.Errorf("the folders name %d networks: %w", len(found), err)
	} else if other := heap.Networks[genesis.Network]; other != nil { // it may know of later stewards
		verifier := proof.NewVerifier(genesis, 1)
		_ = verifier.Follow(other.Successions) // it takes none that does not follow from those that it has
		genesis.Successions = verifier.Successions()
	}
	var collection proof.Key
	if g.Collection != nil {
		collection = *g.Collection
	} else if owner := g.keyIfAny(genesis); !owner.IsZero() {
		collection = owner.Key()
	}
	salvage, err := heap.Salvage(ctx, genesis, collection)
	if err != nil {
		return err
	} else if collection == (proof.Key{}) || len(salvage.Blocks)+len(heap.Lost) == 0 && !cmd.hasEarlier() {
		return badInput("name a collection of the network %.8s with --collection; the folders have these: %v", genesis.Network, slices.Collect(maps.Keys(heap.Collections)))
	}
	return cmd.write(ctx, g, genesis, collection, salvage, origin{fetch: heap.Bytes, lost: heap.Lost})
}

// keyIfAny returns the secret of the home for a network, or zero. It makes none.
func (g *globals) keyIfAny(genesis *proof.Genesis) (secret proof.Secret) {
	if dir, err := g.homeDir(genesis); err == nil {
		secret, _ = inviterKey(dir) // a rescue needs no key
	}
	return secret
}

func (cmd *exportCommand) hasEarlier() bool { return export.Exists(cmd.Dir) }

func (cmd *exportCommand) write(ctx context.Context, g *globals, genesis *proof.Genesis, collection proof.Key, salvage *client.Salvage, from origin) error {
	if len(salvage.Blocks)+len(salvage.Unsure)+len(salvage.Gaps) == 0 {
		return fmt.Errorf("%w: the network has nothing of the collection %v", client.ErrAbsent, collection)
	}
	e, err := export.Write(ctx, cmd.Dir, g.keyIfAny(genesis), genesis, collection, salvage, from.lost...)
	if err == nil && from.network != nil {
		err = g.bridge(ctx, e, from.network)
	}
	if err != nil {
		return err
	}
	progress, stop := showProgress()
	missing, incomplete, err := from.fill(ctx, e, progress)
	if stop(); err != nil {
		return err
	} else if err := e.Seal(); err != nil {
		return err
	}
	revisions := len(slices.Concat(e.Blocks...))
	unanchored, undated := warnOfSalvage(e.Salvage)
	if err := reportLost(e); err != nil {
		return err
	} else if missing+incomplete > 0 {
		return fmt.Errorf("%w: %s lacks the bytes of %d of %d revisions, and chunks that %d revisions name, and has all else; run this again when more peers can be had",
			client.ErrRefused, cmd.Dir, missing, revisions, incomplete)
	}
	result := map[string]any{"blocks": len(e.Blocks), "revisions": revisions, "bytes": progress.Done.Load(), "fresh": len(e.Unsure)+len(e.Gaps) == 0, "gap": len(e.Gaps) > 0, "anchored": unanchored == 0}
	err = g.print(result, "exported %d blocks with %d revisions, %v in all, to %s", len(e.Blocks), revisions, size(progress.Done.Load()), cmd.Dir)
	return cmd.delivered(err, client.Caveat{Unconfirmed: len(e.Unsure)+undated > 0, Gap: len(e.Gaps) > 0, Unanchored: unanchored > undated})
}

// An origin is where an export gets a collection from.
type origin struct {
	fetch export.Fetch
	list  func() (*client.Salvage, error) // nil if a second listing could show nothing more
	lost  []export.Loss

	network *client.Network // nil for peers' folders
}

// fill gives an export the bytes of its revisions, and all the chunks that those name. It names and counts the revisions for which it cannot.
func (from origin) fill(ctx context.Context, e *export.Export, progress *archive.Progress) (missing, incomplete int, _ error) {
	var unserved atomic.Int64
	keep := func(revisions []*client.Remnant) ([]error, error) {
		progress.Total.Add(bytesIn(revisions))
		err := export.Each(ctx, revisions, func(ctx context.Context, r *client.Remnant) error {
			switch err := e.Keep(ctx, r, from.fetch); {
			case err == nil:
				progress.Done.Add(int64(r.Proof().Proposal.Size))
			case !errors.Is(err, client.ErrRefused) || ctx.Err() != nil:
				return err
			case !r.Unsaved:
				unserved.Add(1)
				warn("%v", err)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
		return e.Incomplete(ctx)
	}
	lacks, err := keep(slices.Concat(e.Blocks...))
	if err == nil && len(lacks) > 0 && from.list != nil {
		if later, unlisted := from.list(); unlisted != nil {
			warn("the collection could not be listed again, for the chunks that were written meanwhile: %v", unlisted)
		} else if more, unkept := e.AddChunks(ctx, later); unkept != nil {
			err = unkept
		} else {
			lacks, err = keep(more)
		}
	}
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return 0, 0, err
	}
	for _, lack := range lacks {
		warn("%v", lack)
	}
	return int(unserved.Load()), len(lacks), nil
}

// reportLost names the revisions whose proofs an export has lost, and returns an error if there are any.
func reportLost(e *export.Export) error {
	for _, loss := range e.Lost {
		warn("%v", loss)
	}
	if len(e.Lost) == 0 {
		return nil
	}
	return fmt.Errorf("%w: %s lacks the proofs of %d revisions, so their blocks may be absent or end on older ones; to mend that, export into it from more peers", client.ErrRefused, e.Dir, len(e.Lost))
}

func bytesIn(revisions []*client.Remnant) (n int64) {
	for _, r := range revisions {
		n += int64(r.Proof().Proposal.Size)
	}
	return n
}
