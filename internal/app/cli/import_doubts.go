package cli

import (
	"fmt"
	"slices"
	"strings"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

// warnOfSalvage names all that is in doubt, whether or not the owner has accepted it. It returns how many revisions are not shown to be anchored,
// and how many of those are only undated. A chunk is left out of that, since it is known by its hash in a revision that names it.
func warnOfSalvage(salvage *client.Salvage) (unanchored, undated int) {
	warnOfCohorts(salvage)
	for _, r := range slices.Concat(archive.NewStock(salvage.Blocks, nil).Blocks...) {
		name := r.Proof().Proposal.Name
		if r.Unsaved {
			warn("revision %v of %.80q is proven, but was never saved; it is moved only if somebody serves its bytes", r.Revision(), name)
		}
		if r.Verdict() == proof.Undated {
			unanchored, undated = unanchored+1, undated+1
			warn("revision %v of %.80q has no stamp, and too few old members remember whether it could still get one", r.Revision(), name)
		} else if r.Verdict() != proof.Anchored {
			unanchored++
			warn("revision %v of %.80q is unanchored in the old network: nothing shows when it was made", r.Revision(), name)
		}
	}
	return unanchored, undated
}

func warnOfCohorts(salvage *client.Salvage) {
	for _, doubt := range slices.Concat(salvage.Unsure, salvage.Gaps) {
		warn("the old cohort %v may have saved more than was found: %v", doubt.Cohort, doubt.Reason)
	}
}

// countDoubts sorts the unsure cohorts: those with too few lists, and those in doubt for their handovers or their restarts, or both.
func countDoubts(salvage *client.Salvage) (short, handovers, restarts int) {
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

// judge returns nil only if nothing can have been left behind. Its error begins with the advice.
func (f *importFlags) judge(advice string, salvage *client.Salvage, out *importOutcome) error {
	var reasons []string
	add := func(applies bool, format string, args ...any) {
		if applies {
			reasons = append(reasons, fmt.Sprintf(format, args...))
		}
	}
	add(len(out.failed) > 0, "%d of %d blocks are not wholly moved; run this again when that is mended", len(out.failed), len(salvage.Blocks))
	add(out.conflicts > 0, "%d blocks have been written in the new network too; to put the old revisions on top of those writes, give --replace", out.conflicts)
	add(out.erased > 0, "%d blocks lack old revisions that may have been erased in the new network, so this is their last source; if you want them back, give --restore-erased", out.erased)
	add(out.outOfOrder > 0, "%d blocks lack old revisions beneath later ones that are in the new network, so this is their last source; "+
		"export keeps them, and so does an import into another collection", out.outOfOrder)
	add(out.stopped > 0, "%d blocks have a revision that cannot be had, so their later ones are not written, nor any that may have been hidden since; "+
		"if it is gone for good, give --publish-incomplete to go on without it", out.stopped)
	add(out.incomplete > 0 && !f.PublishIncomplete, "%d folders or objects have revisions that lack chunks, and neither those nor the later ones are written; "+
		"if the chunks are gone for good, give --publish-incomplete to save the rest", out.incomplete)
	unsure, handovers, restarts := countDoubts(salvage)
	add(restarts > 0 && !f.AcceptRestarts, "in %d old cohorts members have restarted without the stewards, so they may be restored backups, or have been replaced while they were off; "+
		"start every old peer that you can, use reseed to give the old genesis a seed that served until the stewards stopped, and then give --accept-restarts if no peer was restored", restarts)
	add(unsure > 0, "too few members of %d old cohorts vouched for their lists, so there may be more; run this again when they are back", unsure)
	add(unsure > 0 && !f.PublishUnsure, "nothing of those cohorts is published, since it may have been pruned; if they are gone for good, look at the files that are named above, and give --publish-unsure")
	add(handovers > 0 && !f.AcceptHandover, "%d old cohorts cannot show that their last handover ended; start every old peer that you can, "+
		`read "Upgrading" in the operator's guide, and then give --accept-handover`, handovers)
	add(out.unanchored > 0 && !f.AcceptUnanchored, "%d revisions are not shown to be anchored; if they are yours, give --accept-unanchored", out.unanchored)
	oldGap, newGap := len(salvage.Gaps) > 0 && !f.AcceptGap, out.newGaps > 0 && !f.AcceptGap
	add(oldGap, "%d old cohorts have lost terms; start every old peer that you can, and then give --accept-gap to move what is left", len(salvage.Gaps))
	add(newGap, "the new network may have lost revisions of %d blocks; start every new peer that you can, and then give --accept-gap to make the old revisions the newest", out.newGaps)
	switch text := strings.Join(reasons, ". "); {
	case len(reasons) == 0:
		return nil
	case oldGap || newGap:
		return fmt.Errorf("%w: %w: %s: %s", client.ErrRefused, client.ErrGap, advice, text)
	default:
		return fmt.Errorf("%w: %s: %s", client.ErrRefused, advice, text)
	}
}
