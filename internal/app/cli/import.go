package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/export"
	"lanternpost.org/lanternpost/proof"
)

// importFlags are what import and move have in common.
type importFlags struct {
	// PublishUnsure, AcceptGap, AcceptUnanchored, Replace and RestoreErased set the fields of [client.MoveOptions], which says what each gains, why it is off and when to
	// give it.
	PublishUnsure bool `help:"Write what was found of the cohorts in which too few members vouch for their lists. That may publish revisions that you had pruned, so look first at the files that a run without this names."`
	AcceptGap     bool `help:"Write what is left of the cohorts that have lost terms. It is then fresh in the new network, though something newer, or an order to prune it, may have been saved and lost. This holds for the cohorts of both networks."`
	// AcceptHandover lets a move succeed though idle cohorts cannot show that their last handover ended. The gain was not measured.
	// It is off because their disks look the same if the handover never ran, and former members may then have revisions that were
	// not moved. Give it after an upgrade if status was ok when the stewards stopped, or once every old peer that can be started
	// has had an hour to offer what it has. See journal/bugs/reads-7.md.
	AcceptHandover   bool `help:"Write the blocks of cohorts that cannot show that their last handover ended, as after an upgrade. If one did not end, its former members may have later revisions, or orders to prune these."`
	AcceptUnanchored bool `help:"Write blocks that have unanchored revisions, or ones that can no longer be dated. Those are then signed by you, and anchored in the new network."`
	// AcceptRestarts sets that field of [client.MoveOptions], which says what it gains, why it is off and when to give it.
	AcceptRestarts bool `help:"Take the word of old peers that have restarted without their stewards. Give it only if none was restored from a backup, and the old genesis has a running seed that served until the stewards stopped. Otherwise other peers may have later revisions."`
	// PublishIncomplete sets that field of [client.MoveOptions], which says what it gains, why it is off and when to give it.
	PublishIncomplete bool `help:"Go on past revisions that cannot be had, which no later run can then put in their place, and write those of folders and objects with the chunks that there are. The exit code stays 4."`
	Replace           bool `help:"Write the old revisions on top of blocks that have been written in the new network too. Those writes stay in their logs, so the old orders to prune such a block are left out."`
	RestoreErased     bool `help:"Write again the blocks whose copies have all been erased in the new network. That also brings back what you had erased on purpose."`
}

type importCommand struct {
	Dir     string      `arg:"" path:"" help:"A folder that \"lanternpost export\" has written."`
	Journal string      `path:"out" placeholder:"FILE" help:"Where to note what has been imported. By default, in that folder."`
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
		}
		// An export is a record of one moment. To publish what is unsure of it is to accept that it may lack something.
		judged := client.Salvage{Blocks: e.Blocks, Gaps: e.Gaps}
		if !cmd.PublishUnsure {
			judged.Unsure = e.Unsure
		}
		if e.Writable != nil {
			warn("the old network could still take writes when this was exported, so it may have later ones: %s", harmless(e.Writable.Error()))
		}
		if err = cmd.judge("keep the export", &judged, out); err == nil && len(e.Blocks) == 0 {
			err = fmt.Errorf("%w: the export is empty", client.ErrAbsent)
		}
		if err := errors.Join(err, reportLost(e)); err != nil {
			return err
		}
		return out.print(g, e.Salvage, "")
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
	written, unanchored int             // revisions
	newGaps, conflicts  int             // blocks that could be written only over a gap in the new network, or over another's write
	erased, incomplete  int             // blocks that lack revisions because of an erasure there, or for want of chunks
	stopped, outOfOrder int             // blocks whose later revisions wait for one that cannot be had, or that lack one beneath a later
	failed              []string        // names
	heldBack            map[string]bool // those of them that a doubt about their old cohorts has kept out
	listOverwritten     bool            // the list of folders may have had names in the new network that it now lacks
	listMarked          bool            // this run has given it a gap
}

func (out *importOutcome) print(g *globals, s *client.Salvage, more string) error {
	_, handovers, restarts := countDoubts(s)
	result := map[string]int{
		"blocks": len(s.Blocks), "revisions_written": out.written,
		"gaps_accepted": len(s.Gaps) + out.newGaps, "unanchored_accepted": out.unanchored, "handovers_accepted": handovers, "restarts_accepted": restarts,
	}
	return g.print(result, "all %d blocks are in the new network, but for any chunks that nothing names; %d revisions were written just now, with their chunks%s", len(s.Blocks), out.written, more)
}

// importAll warns of each block that fails, and goes on. It gives up only if the journal, the list's gap or the bytes that are held back cannot be kept.
func (f *importFlags) importAll(ctx context.Context, g *globals, c *client.Client, e *export.Export, journalPath string, fetch export.Fetch) (*importOutcome, error) {
	journal, err := export.OpenJournal(journalPath, c)
	if err != nil {
		return nil, fmt.Errorf("the journal: %w", err)
	}
	journal.Claim(e)
	o := client.MoveOptions{
		PublishUnsure: f.PublishUnsure, AcceptGap: f.AcceptGap, AcceptNewGap: f.AcceptGap, AcceptHandover: f.AcceptHandover,
		AcceptRestarts: f.AcceptRestarts, AcceptUnanchored: f.AcceptUnanchored, Replace: f.Replace, RestoreErased: f.RestoreErased,
		PublishIncomplete: f.PublishIncomplete, Timeout: g.timeout(),
	}
	progress, stop := showProgress()
	progress.Total.Store(bytesIn(slices.Concat(e.Blocks...)))
	a, stock := archive.New(c, g.timeout()), archive.NewStock(e.Blocks, fetch)
	stock.Progress = progress
	tight := newSqueeze(ctx, c, a, slices.Concat(e.Blocks...))
	var mu sync.Mutex
	out := &importOutcome{heldBack: make(map[string]bool)}
	importOne := func(ctx context.Context, history []*client.Remnant) error {
		name := nameOf(history)
		imported, failure := tight.fit(ctx, history, func() (client.Imported, error) {
			return a.Import(ctx, stock, history, archive.ImportOptions{
				MoveOptions: o, Journal: journal.Earlier(name), Lost: e.LostOf(history[0].Ref().Block),
			})
		})
		if imported.Exposed {
			warn("%.80q shows a revision that had been pruned or deleted, since that order is not written yet; finish this, or give the order yourself", name)
		}
		if err := cmp.Or(journal.Add(name, imported.Copies), ctx.Err()); err != nil {
			return err
		}
		if errors.Is(failure, client.ErrHeldBack) {
			failure = fmt.Errorf("%w; what was found is in %s", failure, filepath.Join(e.Dir, history[0].Ref().Block.String()+"-*.bytes"))
		}
		progress.Done.Add(bytesIn(history))
		mu.Lock()
		defer mu.Unlock()
		out.add(f, name, imported, failure)
		return nil
	}
	// The gap comes before the names, or a run that brings only some of those would leave a list that passes for whole.
	rest := slices.Clone(stock.Blocks)
	if i := slices.IndexFunc(rest, func(history []*client.Remnant) bool { return archive.IsListGap(nameOf(history)) }); i >= 0 {
		err = importOne(ctx, rest[i])
		rest = slices.Delete(rest, i, i+1)
	}
	if err == nil && f.listHasGap(e.Salvage) {
		err = out.markListGap(ctx, a)
	}
	alone, rest := tight.split(rest, journal)
	for i := 0; i < len(alone) && err == nil; i++ {
		err = importOne(ctx, alone[i])
	}
	if err == nil && len(alone) > 0 && len(rest) > 0 { // writes that an old count refuses half way would go on counting
		tight.awaitRoom(ctx)
	}
	if err == nil {
		err = export.Each(ctx, rest, importOne)
	}
	if err == nil {
		err = keepHeldBack(ctx, e, out.heldBack, fetch)
	}
	stop()
	if err := errors.Join(err, journal.Close()); err != nil {
		return nil, err
	}
	out.unanchored, _ = warnOfSalvage(e.Salvage)
	if slices.ContainsFunc(slices.Concat(stock.Blocks...), func(r *client.Remnant) bool {
		return r.Proof().Proposal.Deleted || r.Proof().Proposal.HideBelow.Term > 0
	}) {
		warn(`this key's deletes and prunes wait anew, and those of other keys are now void; see "lanternpost orders" before you run gc`)
	}
	if out.listOverwritten {
		err = out.markListGap(ctx, a)
	}
	if out.listMarked {
		warn("the list of folders keeps its gap; %s", mendListAdvice)
	}
	return out, err
}

// keepHeldBack saves the bytes of the named blocks, and of the chunks whose cohorts are in doubt too, since those may be the last copies.
func keepHeldBack(ctx context.Context, e *export.Export, names map[string]bool, fetch export.Fetch) error {
	return export.Each(ctx, slices.Concat(e.Blocks...), func(ctx context.Context, r *client.Remnant) error {
		name := r.Proof().Proposal.Name
		if _, isChunk := archive.ChunkOf(name); !names[name] && !(isChunk && len(names) > 0 && (r.Gap || r.Unsure != nil)) {
			return nil
		} else if err := e.Keep(ctx, r, fetch); errors.Is(err, client.ErrRefused) {
			warn("%v", err)
		} else if err != nil {
			return err
		}
		return nil
	})
}

func (out *importOutcome) add(f *importFlags, name string, imported client.Imported, failure error) {
	out.written += imported.Written
	if imported.Gap && imported.Written > 0 {
		out.newGaps++
		warn("this network may have saved and lost revisions of %.80q; the old ones take their place", name)
	} else if errors.Is(failure, client.ErrNewGap) {
		out.newGaps++
	} else if errors.Is(failure, client.ErrOutOfOrder) {
		out.outOfOrder++
	} else if errors.Is(failure, client.ErrErased) {
		out.erased++
	} else if errors.Is(failure, client.ErrConflict) {
		out.conflicts++
	} else if errors.Is(failure, client.ErrHeldBack) {
		out.heldBack[name] = true
	}
	if errors.Is(failure, client.ErrIncomplete) {
		out.incomplete++
	} else if imported.Stopped {
		out.stopped++
	}
	if imported.Stopped {
		failure = fmt.Errorf("%w; the later revisions wait for it", failure)
	}
	if imported.Unhidden {
		warn("%.80q now shows old revisions that had been pruned, since that order would have hidden the writes in this network too; see its log, and prune it yourself", name)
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

// markListGap gives the new list of folders a gap that only the old network's charters or proofs show, or that the import has made.
// It waits until the old network's own mark has been imported, because no import writes over another's write.
func (out *importOutcome) markListGap(ctx context.Context, a *archive.Archive) error {
	if out.listMarked || slices.ContainsFunc(out.failed, archive.IsListGap) {
		return nil
	}
	if err := a.MarkListGap(ctx); err != nil {
		return fmt.Errorf("%w: the list of folders could not be given its gap, so run this again: %v", client.ErrRefused, err)
	}
	out.listMarked = true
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
