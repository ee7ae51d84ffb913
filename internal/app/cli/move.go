package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/proof"
)

// movesAtOnce is more blocks than the client's own limit will let run, so that it is that limit which decides.
const movesAtOnce = 64

type moveCommand struct {
	From   string `required:"" type:"existingfile" placeholder:"FILE" help:"The genesis of the old network, whose peers must be running, and whose stewards must be stopped for good."`
	Proofs string `path:"" required:"" placeholder:"DIR" help:"Where to keep the old network's proofs, which go on verifying against its genesis, and the bytes of what is held back."`

	// PublishUnsure, AcceptGap and AcceptUnanchored set the fields of [client.MoveOptions], which says what each gains, why it is off and when to
	// give it.
	PublishUnsure bool `help:"Move what was found of the cohorts in which too few members vouch for their lists. That may publish revisions that you had pruned, so look first at the files that a run without this has saved under --proofs."`
	AcceptGap     bool `help:"Move what is left of the cohorts that have lost terms. It is then fresh in the new network, though something newer, or an order to prune it, may have been saved and lost. This holds for the cohorts of both networks."`
	// AcceptHandover lets a move succeed though idle cohorts cannot show that their last handover ended. The gain was not measured.
	// It is off because their disks look the same if the handover never ran, and former members may then have revisions that were
	// not moved. Give it after an upgrade if status was ok when the stewards stopped, or once every old peer that can be started
	// has had an hour to offer what it has. See journal/bugs/reads-7.md.
	AcceptHandover   bool `help:"Move the blocks of cohorts that cannot show that their last handover ended, as after an upgrade. If one did not end, its former members may have later revisions, or orders to prune these."`
	AcceptUnanchored bool `help:"Move blocks that have unanchored revisions, or ones that can no longer be dated. Those are then signed by you, and anchored in the new network."`
	// AcceptRestarts sets that field of [client.MoveOptions], which says what it gains, why it is off and when to give it.
	AcceptRestarts bool `help:"Take the word of old peers that have restarted without their stewards. Give it only if none was restored from a backup, and --from has a running seed that served until the stewards stopped. Otherwise other peers may have later revisions."`
}

func (cmd *moveCommand) Run(ctx context.Context, g *globals) error {
	err := cmd.run(ctx, g)
	if err != nil && ctx.Err() != nil {
		return errors.New("interrupted: do not delete the old peers yet; run the same command again to resume")
	}
	return err
}

func (cmd *moveCommand) run(ctx context.Context, g *globals) error {
	genesis, err := (&globals{Genesis: cmd.From}).genesis()
	if err != nil {
		return err
	}
	old, err := client.Dial(client.Config{Genesis: genesis})
	if err != nil {
		return err
	}
	defer old.Close()
	return g.connect(func(c *client.Client) error {
		if c.Network().Genesis().Network == genesis.Network {
			return badInput("this home belongs to the old network; copy its identity.key to a new home, and register that in the new network")
		}
		salvage, err := cmd.list(ctx, genesis.Timing, func() (*client.Salvage, error) { return old.Salvage(ctx, c.Collection()) })
		if err != nil {
			return err
		}
		// As in a home, this replaces no other network's genesis, and none that knows of more stewards.
		if err := home.SetGenesis(cmd.Proofs, old.Genesis()); err != nil {
			return fmt.Errorf("--proofs: %w", err)
		}
		o := client.MoveOptions{PublishUnsure: cmd.PublishUnsure, AcceptGap: cmd.AcceptGap, AcceptHandover: cmd.AcceptHandover, AcceptRestarts: cmd.AcceptRestarts, AcceptUnanchored: cmd.AcceptUnanchored, Timeout: g.timeout()}
		moved, err := cmd.moveAll(ctx, c, old, salvage, o)
		if err != nil {
			return err
		}
		folders := archive.New(c, g.timeout())
		failed := append(moved.failed, mergeList(ctx, folders, old, salvage, moved.failed, moved.contested)...)
		unmended, err := cmd.mendStopped(ctx, c, old, salvage, moved.failed, o)
		if err != nil {
			return err
		}
		failed = append(failed, unmended...)
		unanchored := warnOfSalvage(salvage)
		if err := errors.Join(cmd.judge(salvage, int64(len(failed)), unanchored), cmd.judgeNewGaps(moved.newGaps), cmd.keepGap(ctx, folders, salvage, failed)); err != nil {
			return err
		}
		if len(salvage.Blocks) == 0 {
			return fmt.Errorf("%w: the old network has nothing of the collection %v; before you delete the old peers, "+
				"check that this home has the owner's identity.key, and that --from names the right network", client.ErrAbsent, c.Collection())
		}
		if err := cmd.confirm(ctx, old, c.Collection(), salvage); err != nil {
			return err
		}
		_, handovers, restarts := countDoubts(salvage)
		result := map[string]int64{
			"blocks": int64(len(salvage.Blocks)), "revisions_written": moved.written,
			"gaps_accepted": int64(len(salvage.Gaps)) + moved.newGaps, "unanchored_accepted": unanchored, "handovers_accepted": handovers, "restarts_accepted": restarts,
		}
		return g.print(result, "all %d blocks are in the new network; %d revisions were written just now", len(salvage.Blocks), moved.written)
	})
}

// list returns the salvage that is to be moved. Before a gap is accepted, it gives the holders of the lost terms time to offer
// what they have. Nothing names them, so they cannot be asked, and with no term open they offer only after a handover's time.
func (cmd *moveCommand) list(ctx context.Context, timing proof.Timing, salvage func() (*client.Salvage, error)) (*client.Salvage, error) {
	first, err := salvage()
	if err != nil || !cmd.AcceptGap || len(first.Gaps) == 0 {
		return first, err
	}
	wait := (timing.Handover + 2*timing.Reconcile).Std() // they take one round to notice their copies, and one to offer them
	warn("waiting %v before the gap is accepted, so that old peers which have just started can offer what they have", wait)
	if err := pause(ctx, wait); err != nil {
		return nil, err
	}
	return salvage()
}

// confirm lists the old network again, since it may have had its stewards back for a while during the move.
func (cmd *moveCommand) confirm(ctx context.Context, old *client.Network, collection proof.Key, moved *client.Salvage) error {
	now, err := old.Salvage(ctx, collection)
	if err != nil {
		return fmt.Errorf("%w: do not delete the old peers yet: they could not be listed again: %v", client.ErrRefused, err)
	}
	if more := countNew(moved, now); more > 0 {
		return fmt.Errorf("%w: do not delete the old peers yet: they have %d revisions that they did not list when the move began; "+
			"see that the old stewards are stopped for good, and run this again", client.ErrRefused, more)
	}
	if err = cmd.judge(now, 0, 0); err != nil {
		warnOfCohorts(now)
	}
	return err
}

// countNew returns how many revisions may have been saved by the word of a later salvage, and not by that of an earlier one.
func countNew(earlier, later *client.Salvage) (more int) {
	owed := make(map[proof.Ref]bool)
	for _, r := range slices.Concat(earlier.Blocks...) {
		owed[r.Ref()] = !r.Unsaved
	}
	for _, r := range slices.Concat(later.Blocks...) {
		if !r.Unsaved && !owed[r.Ref()] {
			more++
		}
	}
	return more
}

// mergeList enters the old network's folders in a list that has been written in the new one, or has a gap there, since neither version may replace the other.
// It returns the contested parts unless it has done so. It reads no part that has failed, for that may have a doubt which is not accepted.
func mergeList(ctx context.Context, a *archive.Archive, old *client.Network, salvage *client.Salvage, failed, contested []string) (unmerged []string) {
	if len(contested) == 0 {
		return nil
	}
	parts := slices.DeleteFunc(slices.Clone(salvage.Blocks), func(history []*client.Remnant) bool {
		return !archive.IsPartOfList(nameOf(history)) || slices.Contains(failed, nameOf(history))
	})
	gap, err := a.MergeList(ctx, old, parts)
	if err != nil {
		warn("%v", err)
		return contested
	}
	warn("the list of folders has been written in this network or has a gap here, so the old list's names are entered in it, and not all of that list's revisions are moved")
	if gap {
		warn("the old list of folders had a gap, and so has this one; %s", mendListAdvice)
	}
	return nil
}

// keepGap gives the new list of folders a gap that only the old network's charters or proofs show.
// It waits until the list has been moved, because no move writes over another's write.
func (cmd *moveCommand) keepGap(ctx context.Context, a *archive.Archive, salvage *client.Salvage, failed []string) error {
	if !cmd.listHasGap(salvage) || slices.ContainsFunc(failed, archive.IsPartOfList) {
		return nil
	}
	if err := a.MarkListGap(ctx); err != nil {
		return fmt.Errorf("%w: the list of folders could not be given its gap, so run this again: %v", client.ErrRefused, err)
	}
	warn("the list of folders keeps its gap; %s", mendListAdvice)
	return nil
}

// listHasGap reports whether a folder's only entry may have been pruned, or have been in lost terms that the owner has accepted.
func (cmd *moveCommand) listHasGap(salvage *client.Salvage) bool {
	lostTerms := cmd.AcceptGap && len(salvage.Gaps) > 0
	return slices.ContainsFunc(salvage.Blocks, func(history []*client.Remnant) bool {
		pruned := slices.ContainsFunc(history, func(r *client.Remnant) bool { return archive.DropsNames(r.Proof()) })
		return pruned || lostTerms && archive.IsReserved(nameOf(history))
	})
}

func nameOf(history []*client.Remnant) string { return history[0].Proof().Proposal.Name }

// warnOfSalvage names all that is in doubt, whether or not the owner has accepted it. It returns how many revisions are unanchored.
func warnOfSalvage(salvage *client.Salvage) (unanchored int64) {
	warnOfCohorts(salvage)
	for _, history := range salvage.Blocks {
		for _, r := range history {
			if r.Unsaved {
				warn("revision %v of %.80q is proven, but was never saved; it is moved only if somebody serves its bytes", r.Revision(), r.Proof().Proposal.Name)
			}
			if r.Verdict() == proof.Undated {
				unanchored++
				warn("revision %v of %.80q has no stamp, and too few old members remember whether it could still get one", r.Revision(), r.Proof().Proposal.Name)
			} else if r.Verdict() != proof.Anchored {
				unanchored++
				warn("revision %v of %.80q is unanchored in the old network: nothing shows when it was made", r.Revision(), r.Proof().Proposal.Name)
			}
		}
	}
	return unanchored
}

func warnOfCohorts(salvage *client.Salvage) {
	for _, doubt := range slices.Concat(salvage.Unsure, salvage.Gaps) {
		warn("the old cohort %v may have saved more than was found: %v", doubt.Cohort, doubt.Reason)
	}
}

// countDoubts sorts the unsure cohorts: those with too few lists, and those in doubt for their handovers or their restarts, or both.
func countDoubts(salvage *client.Salvage) (short, handovers, restarts int64) {
	for _, doubt := range salvage.Unsure {
		if doubt.Handover {
			handovers++
		}
		if doubt.Restarts {
			restarts++
		}
		if !doubt.Handover && !doubt.Restarts {
			short++
		}
	}
	return short, handovers, restarts
}

// judge returns nil only if the old peers may be deleted.
func (cmd *moveCommand) judge(salvage *client.Salvage, failed, unanchored int64) error {
	var reasons []string
	if failed > 0 {
		reasons = append(reasons, fmt.Sprintf("%d of %d blocks are not wholly moved; run this again when that is mended", failed, len(salvage.Blocks)))
	}
	if salvage.Writable != nil {
		reasons = append(reasons, fmt.Sprintf("the old network may still take writes, since %v; stop its stewards for good, keep its peers running, and run this again", salvage.Writable))
	}
	unsure, handovers, restarts := countDoubts(salvage)
	if restarts > 0 && !cmd.AcceptRestarts {
		reasons = append(reasons, fmt.Sprintf("in %d old cohorts members have restarted without the stewards, so they may be restored backups, or have been replaced while they were off; "+
			"start every old peer that you can, use reseed to give --from a seed that served until the stewards stopped, and then give --accept-restarts if no peer was restored", restarts))
	}
	if unsure > 0 {
		reasons = append(reasons, fmt.Sprintf("too few members of %d old cohorts vouched for their lists, so there may be more; run this again when they are back", unsure))
		if !cmd.PublishUnsure {
			reasons = append(reasons, "nothing of those cohorts is published, since it may have been pruned; if they are gone for good, look at what is saved under --proofs, and give --publish-unsure")
		}
	}
	if handovers > 0 && !cmd.AcceptHandover {
		reasons = append(reasons, fmt.Sprintf("%d old cohorts cannot show that their last handover ended; start every old peer that you can, read \"Upgrading\" in the operator's guide, and then give --accept-handover", handovers))
	}
	if unanchored > 0 && !cmd.AcceptUnanchored {
		reasons = append(reasons, fmt.Sprintf("%d revisions are not shown to be anchored; if they are yours, give --accept-unanchored", unanchored))
	}
	err := client.ErrRefused
	if len(salvage.Gaps) > 0 && !cmd.AcceptGap {
		err = fmt.Errorf("%w: %w", err, client.ErrGap)
		reasons = append(reasons, fmt.Sprintf("%d old cohorts have lost terms; start every old peer that you can, and then give --accept-gap to move what is left", len(salvage.Gaps)))
	}
	if len(reasons) == 0 {
		return nil
	}
	return fmt.Errorf("%w: do not delete the old peers yet: %s", err, strings.Join(reasons, ". "))
}

// judgeNewGaps returns nil unless blocks have been left out for a gap in the new network.
func (cmd *moveCommand) judgeNewGaps(blocks int64) error {
	if blocks == 0 || cmd.AcceptGap {
		return nil
	}
	return fmt.Errorf("%w; for those %d blocks, start every new peer that you can, and then give --accept-gap to make the old revisions the newest", client.ErrNewGap, blocks)
}

// A moveOutcome is what became of the blocks.
type moveOutcome struct {
	written   int64    // revisions
	newGaps   int64    // blocks that could be written only over a gap in the new network
	failed    []string // names
	contested []string // parts of the list of folders that have been written in the new network or have a gap there, and must be merged
}

// moveAll warns of each block that fails, and goes on. It gives up only if the proofs, or the bytes that are held back, cannot be kept.
func (cmd *moveCommand) moveAll(ctx context.Context, c *client.Client, old *client.Network, salvage *client.Salvage, o client.MoveOptions) (moved moveOutcome, err error) {
	var mu sync.Mutex
	overGap := o
	overGap.AcceptNewGap = true
	movers, ctx := errgroup.WithContext(ctx)
	movers.SetLimit(movesAtOnce)
	for _, history := range salvage.Blocks {
		movers.Go(func() error {
			for _, r := range history {
				if err := cmd.keep(r.Verified); err != nil {
					return err
				}
			}
			name := nameOf(history)
			n, err := c.MoveWith(ctx, old, history, o)
			isList, newGap := archive.IsPartOfList(name), errors.Is(err, client.ErrNewGap)
			if newGap && !isList && cmd.AcceptGap { // copies would end the list's gap, and a merge keeps it
				warn("this network may have saved and lost revisions of %.80q; the old ones take their place", name)
				var more int
				more, err = c.MoveWith(ctx, old, history, overGap)
				n += more
			}
			if errors.Is(err, client.ErrHeldBack) {
				if err := cmd.keepBytes(ctx, old, history, o); err != nil {
					return err
				}
				err = fmt.Errorf("%w; what was found is in %s", err, filepath.Join(cmd.Proofs, history[0].Ref().Block.String()+"-*.bytes"))
			}
			mu.Lock()
			defer mu.Unlock()
			if moved.written += int64(n); newGap && !isList {
				moved.newGaps++
			}
			switch {
			case err == nil || ctx.Err() != nil:
			case isList && (newGap || isOnlyConflict(err)):
				moved.contested = append(moved.contested, name)
				warn("%v; its names are to be merged instead", err)
			default:
				moved.failed = append(moved.failed, name)
				warn("%v", err)
			}
			return ctx.Err()
		})
	}
	err = movers.Wait()
	return moved, err
}

// mendStopped puts the owner's writes back on top in the blocks that an earlier run began, and that this one
// has not been shown or could not move. It returns those of the former for which that has failed.
func (cmd *moveCommand) mendStopped(ctx context.Context, c *client.Client, old *client.Network, salvage *client.Salvage, failed []string, o client.MoveOptions) (unmended []string, _ error) {
	unshown, err := cmd.begunBefore(c.Collection(), salvage)
	if err != nil {
		return nil, fmt.Errorf("--proofs: %w", err)
	}
	o.AcceptNewGap = cmd.AcceptGap
	var mu sync.Mutex
	var menders errgroup.Group
	menders.SetLimit(movesAtOnce)
	for i, name := range slices.Concat(unshown, failed) {
		menders.Go(func() error {
			mended, err := c.MendStoppedMove(ctx, old, name, o)
			mu.Lock()
			defer mu.Unlock()
			if mended {
				warn("an earlier move had written over your content of %.80q, which is now the newest again", name)
			} else if err != nil && ctx.Err() == nil && i < len(unshown) {
				unmended = append(unmended, name)
				warn("%v", err)
			}
			return ctx.Err()
		})
	}
	err = menders.Wait()
	return unmended, err
}

// begunBefore returns the names of the collection's blocks of which an earlier run has kept a proof, and that are not in the salvage.
func (cmd *moveCommand) begunBefore(collection proof.Key, salvage *client.Salvage) (names []string, _ error) {
	files, err := os.ReadDir(cmd.Proofs)
	if err != nil {
		return nil, err
	}
	seen := make(map[string]bool)
	for _, history := range salvage.Blocks {
		seen[history[0].Ref().Block.String()] = true
	}
	for _, file := range files {
		block, _, _ := strings.Cut(file.Name(), "-")
		if seen[block] || filepath.Ext(file.Name()) != ".proof" {
			continue
		}
		// Only the name is taken, so the proof need not be checked. Whatever else is in the folder is passed over.
		var p proof.Proof
		if data, err := os.ReadFile(filepath.Join(cmd.Proofs, file.Name())); err != nil || p.UnmarshalBinary(data) != nil {
			continue
		}
		if seen[block] = true; p.Proposal.Collection == collection {
			names = append(names, p.Proposal.Name)
		}
	}
	return names, nil
}

// isOnlyConflict reports whether a block's move has met another's write, and has had no other trouble.
func isOnlyConflict(err error) bool {
	return errors.Is(err, client.ErrConflict) && !errors.Is(err, client.ErrRefused) && !errors.Is(err, client.ErrUnknown)
}

// path names a file for an old revision. The hash tells the two sides of a fork apart.
func (cmd *moveCommand) path(ref proof.Ref, extension string) string {
	return filepath.Join(cmd.Proofs, fmt.Sprintf("%v-%v-%.8s%s", ref.Block, ref.Revision, ref.Hash, extension))
}

// keep saves an old proof.
func (cmd *moveCommand) keep(v proof.Verified) error {
	file, err := v.Proof().MarshalBinary()
	if err != nil {
		return err
	}
	return durable.WriteFile(cmd.path(v.Ref(), ".proof"), file, 0o644)
}

// keepBytes saves the revisions of a block that is held back, for its owner alone: these may be the last copies, and may have been pruned.
func (cmd *moveCommand) keepBytes(ctx context.Context, old *client.Network, history []*client.Remnant, o client.MoveOptions) error {
	for _, r := range history {
		path, proposal := cmd.path(r.Ref(), ".bytes"), &r.Proof().Proposal
		if saved, err := os.ReadFile(path); proposal.Deleted || err == nil && proposal.CheckContent(saved) == nil {
			continue
		}
		bounded, cancel := client.WithTimeout(ctx, o.Timeout)
		data, err := old.Content(bounded, r)
		if cancel(); ctx.Err() != nil {
			return ctx.Err()
		} else if err != nil {
			warn("%.80q is not wholly saved under --proofs: %v", proposal.Name, err)
		} else if err := durable.WriteFile(path, data, 0o600); err != nil {
			return fmt.Errorf("--proofs: %w", err)
		}
	}
	return nil
}
