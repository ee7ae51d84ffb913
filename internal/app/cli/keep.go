package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/export"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/proof"
)

// A keeper rests for so many times as long as its listing took, since every member of every cohort has a part in that.
const keeperRest = 20

func keptDir(homeDir string) string { return filepath.Join(homeDir, "kept") }

type keepCommand struct {
	IDs []proof.Key `arg:"" name:"id" help:"The collections to keep."`
	// Once gains no speed. It is off because a loss should be made good when it happens. Give it for a disk that is mostly offline. See journal/keepers.md.
	Once bool `help:"Do one round, and exit: with 4 if something could not be fetched or given back, or 9 if the network's listing has a caveat."`
	caveatFlag
}

// followed is the [export.Network] of a client.
type followed struct {
	*client.Network
	c *client.Client
	g *globals
}

func (f followed) Content(ctx context.Context, r *client.Remnant) ([]byte, error) {
	return f.g.fetchFrom(f.Network)(ctx, r)
}

func (f followed) IsKept(ctx context.Context, p *proof.Proof) bool {
	ctx, cancel := f.g.bound(ctx)
	defer cancel()
	o := client.GetOptions{Revision: p.Proposal.Revision, NoBytes: true, Hidden: true, WithDeleted: true}
	b, err := f.c.In(p.Proposal.Collection).WithoutFloors().Get(ctx, p.Proposal.Name, o)
	return err == nil && b.Kept
}

// Missed only says where to look first, so it may fail.
func (f followed) Missed(ctx context.Context) map[proof.BlockID]bool {
	ctx, cancel := f.g.bound(ctx)
	defer cancel()
	missed := make(map[proof.BlockID]bool)
	if found, err := f.Findings(ctx); err == nil {
		for _, finding := range found.List {
			if block := new(proof.BlockID); !finding.Resolved && block.UnmarshalText([]byte(finding.Block)) == nil {
				missed[*block] = true
			}
		}
	}
	return missed
}

func (cmd *keepCommand) Run(ctx context.Context, g *globals) error {
	if g.Home == "" {
		return badInput("a keeper needs a folder of its own: give --home")
	}
	dir, genesis, err := g.openHome()
	if err != nil {
		return err
	}
	g.Collection = nil
	return g.dial(func(c *client.Client) error {
		var keepers []*export.Keeper
		for _, id := range slices.Compact(slices.SortedFunc(slices.Values(cmd.IDs), proof.Key.Compare)) {
			k := &export.Keeper{Network: followed{c.Network(), c, g}, Collection: id, Dir: filepath.Join(keptDir(dir), id.String()), Signer: g.keyIfAny(genesis)}
			if _, isNew := os.Stat(k.Dir); isNew != nil {
				if _, err := thrice(ctx, g, c.In(id).Registration); errors.Is(err, client.ErrAbsent) {
					return badInput("the collection %v is not registered in this network", id)
				}
			}
			keepers = append(keepers, k)
		}
		for _, k := range keepers {
			lock, err := home.Lock(k.Dir)
			if err != nil {
				return err
			}
			defer lock.Close()
		}
		if cmd.Once {
			return cmd.keepOnce(ctx, g, keepers)
		}
		var running sync.WaitGroup
		log := g.logger(slog.LevelInfo)
		for _, k := range keepers {
			running.Go(func() { keepForGood(ctx, log.With("collection", k.Collection), k, genesis.Timing.Silence.Std()/2) })
		}
		running.Wait()
		return nil
	})
}

func errOfRound(kept *export.Kept) error {
	if kept.Lacking+kept.Untaken == 0 {
		return nil
	}
	return fmt.Errorf("%w: the keeper lacks %d revisions, and the network has yet to take %d back: %v", client.ErrRefused, kept.Lacking, kept.Untaken, cmp.Or(kept.Why, proof.ErrInvalid))
}

func (cmd *keepCommand) keepOnce(ctx context.Context, g *globals, keepers []*export.Keeper) (failure error) {
	defer sayIfInterrupted(ctx, &failure, "the copy may not be whole")
	var caveat client.Caveat
	var lines []string
	results := []*export.Kept{}
	for _, k := range keepers {
		kept, err := k.Round(ctx)
		if failure = errors.Join(failure, err); kept != nil {
			results, failure, caveat = append(results, kept), errors.Join(failure, errOfRound(kept)), caveat.And(client.Caveat{Unconfirmed: kept.Unsure, Gap: kept.Gap})
			lines = append(lines, fmt.Sprintf("%s\t%d revisions\t%d fetched\t%d given back\t%d erased", k.Collection.Short(), kept.Revisions, kept.Fetched, kept.GivenBack, kept.Erased))
		}
	}
	return cmd.delivered(errors.Join(failure, g.print(results, "%s", columns(lines))), caveat)
}

func keepForGood(ctx context.Context, log *slog.Logger, k *export.Keeper, least time.Duration) {
	log.Info("keeping", "folder", k.Dir)
	var last export.Kept
	for wait := time.Duration(0); sleep(ctx, wait); {
		kept, err := k.Round(ctx)
		if wait = least; kept != nil {
			if err = errors.Join(err, errOfRound(kept)); err == nil && !kept.Unsure && kept.Fetched == 0 { // those that are new will soon have their stamps
				wait = keeperRest * kept.Listing
			}
			wait = max(wait, least, kept.Listing)
			if kept.Listing, kept.Why = 0, nil; *kept != last {
				log.Info("round ended", "revisions", kept.Revisions, "fetched", kept.Fetched, "given_back", kept.GivenBack, "erased", kept.Erased, "unconfirmed", kept.Unsure, "gap", kept.Gap)
			}
			last = *kept
		}
		if err != nil && ctx.Err() == nil {
			log.Warn("the round left something undone", "error", err, "next_after", wait)
		}
	}
}

// openKept returns the archive of a collection in a keeper's home. It opens no socket, and changes nothing.
func (g *globals) openKept(homeDir string) (*archive.Archive, error) {
	var ids []proof.Key
	folders, _ := os.ReadDir(keptDir(homeDir))
	for _, folder := range folders {
		if id := new(proof.Key); id.UnmarshalText([]byte(folder.Name())) == nil {
			ids = append(ids, *id)
		}
	}
	if len(ids) == 0 {
		return nil, badInput(`%s is not the home of a keeper; "lanternpost keep" makes one`, homeDir)
	} else if g.Collection == nil && len(ids) > 1 || g.Collection != nil && !slices.Contains(ids, *g.Collection) {
		return nil, badInput("name with --collection one of those that %s keeps: %v", homeDir, ids)
	}
	id := *cmp.Or(g.Collection, &ids[0])
	dir := filepath.Join(keptDir(homeDir), id.String())
	genesis, err := home.Genesis(dir)
	if g.Genesis != "" && err == nil {
		if trusted, err := g.genesis(); err != nil {
			return nil, err
		} else if trusted.Network != genesis.Network {
			return nil, badInput("%s keeps a collection of another network than that of %s", homeDir, g.Genesis)
		}
	} else if err != nil {
		return nil, err
	}
	copied, err := export.NewReader(dir, genesis, id)
	return archive.Offline(copied), err
}
