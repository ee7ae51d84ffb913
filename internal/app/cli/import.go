package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/export"
	"lanternpost.org/lanternpost/proof"
)

// importFlags are what import and move have in common.
type importFlags struct {
	// PublishUnsure, AcceptGap, AcceptUnanchored and Replace set the fields of [client.MoveOptions], which says what each gains, why it is off and when to
	// give it.
	PublishUnsure bool `help:"Write what was found of the cohorts in which too few members vouch for their lists. That may publish revisions that you had pruned, so look first at the files that a run without this names."`
	AcceptGap     bool `help:"Write what is left of the cohorts that have lost terms. It is then fresh in the new network, though something newer, or an order to prune it, may have been saved and lost. This holds for the cohorts of both networks."`
	// AcceptHandover lets a move succeed though idle cohorts cannot show that their last handover ended. The gain was not measured.
	// It is off because their disks look the same if the handover never ran, and former members may then have revisions that were
	// not moved. Give it after an upgrade if status was ok when the stewards stopped, or once every old peer that can be started
	// has had an hour to offer what it has. See journal/bugs/reads-7.md.
	AcceptHandover   bool `help:"Write the blocks of cohorts that cannot show that their last handover ended, as after an upgrade. If one did not end, its former members may have later revisions, or orders to prune these."`
	AcceptUnanchored bool `help:"Write blocks that have unanchored revisions. Those are then signed by you, and anchored in the new network."`
	Replace          bool `help:"Write the old revisions on top of blocks that have been written in the new network too. Those writes stay in their logs."`
}

type importCommand struct {
	Dir     string      `arg:"" help:"A folder that \"lanternpost export\" has written."`
	Journal string      `placeholder:"FILE" help:"Where to note what has been imported. By default, in that folder."`
	MadeBy  []proof.Key `placeholder:"ID" help:"Take the word of an export that this key has signed. By default, only those of the collection's own key and this home's are taken."`
	importFlags
}

func (cmd *importCommand) Run(ctx context.Context, g *globals) (err error) {
	defer sayIfInterrupted(ctx, &err, "keep the export")
	return g.connect(func(c *client.Client) error {
		e, err := export.Open(ctx, cmd.Dir, append(cmd.MadeBy, c.Key())...)
		if err != nil {
			return err
		}
		if c.Collection() != e.Collection && g.Collection == nil {
			return badInput("the export is of the collection %v, so use a home with its owner's identity.key; to copy it into this home's collection instead, give --collection %v", e.Collection, c.Collection())
		}
		if !e.Vouched && !cmd.PublishUnsure {
			return errUnvouched(e.Maker)
		}
		out, err := cmd.importAll(ctx, g, c, e, cmp.Or(cmd.Journal, e.JournalPath(c)), e.Bytes)
		if err != nil {
			return err
		} else if len(out.failed) > 0 || len(e.Blocks) == 0 { // which it is only if it is in doubt
			err = cmp.Or(cmd.judge("keep the export", e.Salvage, out), fmt.Errorf("%w: the export is empty", client.ErrAbsent))
		}
		if err := errors.Join(err, reportLost(e)); err != nil {
			return err
		}
		return out.print(g, e.Salvage)
	})
}

func errUnvouched(maker proof.Key) error {
	const risk = "it may have been edited to leave out revisions or orders to prune. Nothing was written"
	if maker == (proof.Key{}) {
		return fmt.Errorf("%w: nobody has signed the export's index, so %s; if you trust the folder, give --publish-unsure", client.ErrRefused, risk)
	}
	return fmt.Errorf("%w: neither the collection's key nor this home's has signed the export's index, so %s; if %v is the key of somebody you trust, give it with --made-by", client.ErrRefused, risk, maker)
}

// An importOutcome is what became of the blocks.
type importOutcome struct {
	written, unanchored int      // revisions
	newGaps, conflicts  int      // blocks that could be written only over a gap in the new network, or over another's write
	failed              []string // names
	listOverwritten     bool     // the list of folders may have had names in the new network that it now lacks
}

func (out *importOutcome) print(g *globals, s *client.Salvage) error {
	result := map[string]int{
		"blocks": len(s.Blocks), "revisions_written": out.written,
		"gaps_accepted": len(s.Gaps) + out.newGaps, "unanchored_accepted": out.unanchored, "handovers_accepted": len(s.Unsure),
	}
	return g.print(result, "all %d blocks are in the new network; %d revisions were written just now", len(s.Blocks), out.written)
}

// importAll warns of each block that fails, and goes on. It gives up only if the journal, or the bytes that are held back, cannot be kept.
func (f *importFlags) importAll(ctx context.Context, g *globals, c *client.Client, e *export.Export, journalPath string, fetch export.Fetch) (*importOutcome, error) {
	journal, err := export.OpenJournal(journalPath, c)
	if err != nil {
		return nil, fmt.Errorf("the journal: %w", err)
	}
	o := client.MoveOptions{
		PublishUnsure: f.PublishUnsure, AcceptGap: f.AcceptGap, AcceptNewGap: f.AcceptGap, AcceptHandover: f.AcceptHandover,
		AcceptUnanchored: f.AcceptUnanchored, Replace: f.Replace, Timeout: g.timeout(),
	}
	progress, stop := showProgress()
	progress.Total.Store(bytesIn(slices.Concat(e.Blocks...)))
	var mu sync.Mutex
	out := new(importOutcome)
	err = export.Each(ctx, e.Blocks, func(ctx context.Context, history []*client.Remnant) error {
		name := nameOf(history)
		imported, failure := c.Import(ctx, client.Source{History: history, Bytes: fetch, Journal: journal.Earlier(name)}, o)
		if err := cmp.Or(journal.Add(name, imported.Copies), ctx.Err()); err != nil {
			return err
		}
		if errors.Is(failure, client.ErrHeldBack) { // these may be the last copies
			for _, r := range history {
				if err := e.Keep(ctx, r, fetch); errors.Is(err, client.ErrRefused) {
					warn("%v", err)
				} else if err != nil {
					return err
				}
			}
			failure = fmt.Errorf("%w; what was found is in %s", failure, filepath.Join(e.Dir, history[0].Ref().Block.String()+"-*.bytes"))
		}
		progress.Done.Add(bytesIn(history))
		mu.Lock()
		defer mu.Unlock()
		out.add(f, name, imported, failure)
		return nil
	})
	stop()
	if err := errors.Join(err, journal.Close()); err != nil {
		return nil, err
	}
	out.unanchored = warnOfSalvage(e.Salvage)
	if slices.ContainsFunc(slices.Concat(e.Blocks...), func(r *client.Remnant) bool {
		return r.Proof().Proposal.Deleted || r.Proof().Proposal.HideBelow.Term > 0
	}) {
		warn(`this key's deletes and prunes wait anew, and those of other keys are now void; see "lanternpost orders" before you run gc`)
	}
	return out, f.keepGap(ctx, archive.New(c, g.timeout()), e.Salvage, out)
}

func (out *importOutcome) add(f *importFlags, name string, imported client.Imported, failure error) {
	out.written += imported.Written
	if imported.Gap && imported.Written > 0 {
		out.newGaps++
		warn("this network may have saved and lost revisions of %.80q; the old ones take their place", name)
	} else if errors.Is(failure, client.ErrNewGap) {
		out.newGaps++
	} else if errors.Is(failure, client.ErrConflict) {
		out.conflicts++
	}
	// This does not ask whether it was this run that wrote, since an earlier one may have been stopped before it marked the gap.
	if archive.IsPartOfList(name) && (imported.Gap && f.AcceptGap || imported.Mixed && f.Replace) {
		out.listOverwritten = true
	}
	if failure != nil {
		out.failed = append(out.failed, name)
		warn("%v", failure)
	}
}

// keepGap gives the new list of folders a gap that only the old network's charters or proofs show, or that the import has made.
// It waits until the list has been imported, because no import writes over another's write.
func (f *importFlags) keepGap(ctx context.Context, a *archive.Archive, salvage *client.Salvage, out *importOutcome) error {
	if !out.listOverwritten && !f.listHasGap(salvage) || slices.ContainsFunc(out.failed, archive.IsPartOfList) {
		return nil
	}
	if err := a.MarkListGap(ctx); err != nil {
		return fmt.Errorf("%w: the list of folders could not be given its gap, so run this again: %v", client.ErrRefused, err)
	}
	warn("the list of folders keeps its gap; %s", mendListAdvice)
	return nil
}

// listHasGap reports whether a folder's only entry may have been pruned, or have been in lost terms that the owner has accepted.
func (f *importFlags) listHasGap(salvage *client.Salvage) bool {
	lostTerms := f.AcceptGap && len(salvage.Gaps) > 0
	return slices.ContainsFunc(salvage.Blocks, func(history []*client.Remnant) bool {
		pruned := slices.ContainsFunc(history, func(r *client.Remnant) bool { return archive.DropsNames(r.Proof()) })
		return pruned || lostTerms && archive.IsReserved(nameOf(history))
	})
}

func nameOf(history []*client.Remnant) string { return history[0].Proof().Proposal.Name }

// warnOfSalvage names all that is in doubt, whether or not the owner has accepted it. It returns how many revisions are unanchored.
func warnOfSalvage(salvage *client.Salvage) (unanchored int) {
	for _, doubt := range slices.Concat(salvage.Unsure, salvage.Gaps) {
		warn("the old cohort %v may have saved more than was found: %v", doubt.Cohort, doubt.Reason)
	}
	for _, history := range salvage.Blocks {
		for _, r := range history {
			if r.Unsaved {
				warn("revision %v of %.80q is proven, but was never saved; it is moved only if somebody serves its bytes", r.Revision(), r.Proof().Proposal.Name)
			}
			if r.Verdict() != proof.Anchored {
				unanchored++
				warn("revision %v of %.80q is unanchored in the old network: nothing shows when it was made", r.Revision(), r.Proof().Proposal.Name)
			}
		}
	}
	return unanchored
}

// judge returns nil only if nothing can have been left behind. Its error begins with the advice.
func (f *importFlags) judge(advice string, salvage *client.Salvage, out *importOutcome) error {
	var reasons []string
	if failed := len(out.failed); failed > 0 {
		reasons = append(reasons, fmt.Sprintf("%d of %d blocks are not wholly moved; run this again when that is mended", failed, len(salvage.Blocks)))
	}
	if out.conflicts > 0 {
		reasons = append(reasons, fmt.Sprintf("%d blocks have been written in the new network too; to put the old revisions on top of those writes, give --replace", out.conflicts))
	}
	handovers := 0
	for _, doubt := range salvage.Unsure {
		if doubt.Handover {
			handovers++
		}
	}
	if unsure := len(salvage.Unsure) - handovers; unsure > 0 {
		reasons = append(reasons, fmt.Sprintf("too few members of %d old cohorts vouched for their lists, so there may be more; run this again when they are back", unsure))
		if !f.PublishUnsure {
			reasons = append(reasons, "nothing of those cohorts is published, since it may have been pruned; if they are gone for good, look at the files that are named above, and give --publish-unsure")
		}
	}
	if handovers > 0 && !f.AcceptHandover {
		reasons = append(reasons, fmt.Sprintf("%d old cohorts cannot show that their last handover ended; start every old peer that you can, read \"Upgrading\" in the operator's guide, and then give --accept-handover", handovers))
	}
	if out.unanchored > 0 && !f.AcceptUnanchored {
		reasons = append(reasons, fmt.Sprintf("%d revisions are unanchored; if they are yours, give --accept-unanchored", out.unanchored))
	}
	err := client.ErrRefused
	if len(salvage.Gaps) > 0 && !f.AcceptGap {
		err = fmt.Errorf("%w: %w", err, client.ErrGap)
		reasons = append(reasons, fmt.Sprintf("%d old cohorts have lost terms; start every old peer that you can, and then give --accept-gap to move what is left", len(salvage.Gaps)))
	}
	if out.newGaps > 0 && !f.AcceptGap {
		err = fmt.Errorf("%w: %w", client.ErrRefused, client.ErrGap)
		reasons = append(reasons, fmt.Sprintf("the new network may have lost revisions of %d blocks; start every new peer that you can, and then give --accept-gap to make the old revisions the newest", out.newGaps))
	}
	if len(reasons) == 0 {
		return nil
	}
	return fmt.Errorf("%w: %s: %s", err, advice, strings.Join(reasons, ". "))
}
