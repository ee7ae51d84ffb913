package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

type whereCommand struct {
	Name string `arg:"" help:"The name of a block or a folder."`
}

// Help is shown by --help.
func (*whereCommand) Help() string {
	return `For a folder, members hash their copies and send a sample of each. A file is "short" if only some members show one of its blocks, ` +
		`and "lost" if every member has answered and none has it. It is "unknown" if the block was not found, but some members did not answer, ` +
		`are still taking over or are still fetching it; try again later. No file is in two lists, and none of these changes the exit code.`
}

// maxNamesShown bounds the list of files that are short of copies, since one dead peer puts most of a folder on it.
const maxNamesShown = 20

func (cmd *whereCommand) Run(ctx context.Context, g *globals) error {
	return g.connect(func(c *client.Client) error {
		if err := g.resolve(ctx, c, &cmd.Name); err != nil {
			return err
		}
		locator := c.Locator()
		first, cancel := g.bound(ctx)
		defer cancel()
		w, err := locator.Where(first, cmd.Name, client.WhereOptions{})
		if err != nil {
			return err
		}
		warnOf(revisionText(w.Revision), w.Doubts())
		if w.Unknown {
			warn("no member shows revision %v, which proves no loss: %s", w.Revision, unheard(w.Unheard()))
		}
		h, err := archive.New(c, g.timeout()).Where(ctx, locator, cmd.Name, w)
		if err != nil {
			return err
		} else if w.Deleted {
			return g.print(w, "block %.12s is deleted; revision %v, which says so, is %s", w.Block, w.Revision, heldBy(w))
		} else if h == nil {
			return g.print(w, "revision %v of block %.12s is %s", w.Revision, w.Block, heldBy(w))
		}
		if len(h.Unknown) > 0 {
			warn("%d files or listings were not found, which proves no loss: %s", len(h.Unknown), unheard(h.Unheard))
		}
		// A folder is held no better than its weakest block, so the seats are that block's.
		weakest, seats := *w, h.Weakest
		weakest.Block, weakest.Term, weakest.Cohort = seats.Block, seats.Term, seats.Cohort
		weakest.Holders, weakest.Missing, weakest.Former = seats.Holders, seats.Missing, seats.Former
		return g.print(struct {
			client.Whereabouts
			*archive.Holdings
			ExactLost    [][]byte `json:"lost_base64,omitempty"`
			ExactUnknown [][]byte `json:"unknown_base64,omitempty"`
			ExactAtRisk  [][]byte `json:"at_risk_base64,omitempty"`
			ExactWeakest []byte   `json:"weakest_base64,omitempty"`
		}{weakest, h, allExact(h.Lost), allExact(h.Unknown), allExact(h.AtRisk), exact(h.WeakestName)}, "revision %v is a folder of %d blocks; %d files or listings are lost, %d are unknown, and %d are short of copies\n%s%sits weakest block, part of %s, is %s",
			w.Revision, h.Checked, len(h.Lost), len(h.Unknown), len(h.AtRisk), lostNames(h), someNames("short", h.AtRisk, maxNamesShown), printable(h.WeakestName), heldBy(&weakest))
	})
}

func heldBy(w *client.Whereabouts) string {
	var seats []string
	for _, id := range w.Holders {
		seats = append(seats, id.Short()+"\tholds it")
	}
	for _, m := range slices.Concat(w.Missing, w.Former) {
		seats = append(seats, m.Peer.Short()+"\t"+m.Reason)
	}
	return fmt.Sprintf("held by %d of the %d members of term %d\n%s", len(w.Holders), len(w.Cohort), w.Term, columns(seats))
}

// lostNames has a line for each file or listing with a block that no member shows.
func lostNames(h *archive.Holdings) string {
	return someNames("lost", h.Lost, len(h.Lost)) + someNames("unknown", h.Unknown, len(h.Unknown))
}

// unheard says who may hold what was not found.
func unheard(peers []proof.Key) string {
	if len(peers) == 0 {
		return "its cohort is still waiting for the members of an earlier term; try again later"
	}
	var ids []string
	for _, id := range peers {
		ids = append(ids, id.Short())
	}
	return "these peers did not answer, are still handing it over, or keep a spare copy: " + strings.Join(ids, ", ") + "; try again later"
}

func someNames(label string, names []string, most int) (lines string) {
	for i, name := range names {
		if i == most {
			return lines + fmt.Sprintf("%-6s and %d more, which --json lists\n", label, len(names)-i)
		}
		lines += fmt.Sprintf("%-6s %s\n", label, printable(name))
	}
	return lines
}
