package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/protocol/survey"
)

type whereCommand struct {
	Name string `arg:"" help:"The name of a block or a folder."`
}

// Help is shown by --help.
func (*whereCommand) Help() string {
	return `For a folder, a file is "lost" if no present member has just shown one of its blocks, and "short" if only some have. ` +
		`It is "unknown" in place of "lost" if members were too busy, too slow, out of reach or still taking over, or are still trying to fetch the block; try again later. ` +
		`With --json, "lost" has the unknown files too, and "unknown" names them again. None of these changes the exit code.`
}

// maxNamesShown bounds the list of files that are short of copies, since one dead peer puts most of a folder on it.
const maxNamesShown = 20

func (cmd *whereCommand) Run(ctx context.Context, g *globals) error {
	return g.connect(func(c *client.Client) error {
		locator := c.Locator()
		first, cancel := g.bound(ctx)
		defer cancel()
		w, err := locator.Where(first, cmd.Name, client.WhereOptions{})
		if err != nil {
			return err
		}
		if w.Gap {
			warnOfGap(w.Revision)
		}
		if w.Unconfirmed {
			warn("too few members confirm that revision %v is the newest", w.Revision)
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
			warn("some members were too busy, too slow, out of reach or still fetching, so it is unknown whether %d of the files or listings are lost; try again later", len(h.Unknown))
		}
		// A folder is held no better than its weakest block, so the seats are that block's.
		weakest := *h.Weakest
		weakest.Revision, weakest.Gap, weakest.Unconfirmed = w.Revision, w.Gap, w.Unconfirmed
		return g.print(struct {
			client.Whereabouts
			*archive.Holdings
			ExactLost    [][]byte `json:"lost_base64,omitempty"`
			ExactUnknown [][]byte `json:"unknown_base64,omitempty"`
			ExactAtRisk  [][]byte `json:"at_risk_base64,omitempty"`
			ExactWeakest []byte   `json:"weakest_base64,omitempty"`
		}{weakest, h, allExact(h.Lost), allExact(h.Unknown), allExact(h.AtRisk), exact(h.WeakestName)}, "revision %v is a folder of %d blocks; %d files or listings are lost or out of reach, and %d are short of copies\n%s%sits weakest block, part of %s, is %s",
			w.Revision, h.Checked, len(h.Lost), len(h.AtRisk), lostNames(h), someNames("short", h.AtRisk, maxNamesShown), printable(h.WeakestName), heldBy(&weakest))
	})
}

func heldBy(w *client.Whereabouts) string {
	var seats []string
	for _, id := range w.Holders {
		seats = append(seats, id.Short()+"\tholds it")
	}
	for _, m := range w.Missing {
		seats = append(seats, m.Peer.Short()+"\t"+m.Reason)
	}
	return fmt.Sprintf("held by %d of the %d members of term %d\n%s", len(w.Holders), len(w.Cohort), w.Term, columns(seats))
}

// lostNames has a line for each file or listing with a block that no member shows.
func lostNames(h *archive.Holdings) string {
	lost := slices.DeleteFunc(slices.Clone(h.Lost), func(name string) bool {
		_, unknown := slices.BinarySearch(h.Unknown, name)
		return unknown
	})
	return someNames("lost", lost, len(lost)) + someNames("unknown", h.Unknown, len(h.Unknown))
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

type findingsCommand struct{}

func (*findingsCommand) Run(ctx context.Context, g *globals) error {
	return g.call(ctx, func(ctx context.Context, c *client.Client) error {
		found, err := c.Network().Findings(showSurvey(ctx))
		if err != nil {
			return err
		}
		warnOfGaps(found.Coverage)
		if len(found.List) == 0 {
			return g.print(found.List, "no findings at %d peers", found.Asked-found.Unanswered)
		}
		rows := []string{"KIND\tPEER\tBLOCK\tCOUNT\tSAYS WHO\tDETAIL"}
		for _, f := range found.List {
			who := fmt.Sprintf("%d of %d peers", f.Reporters, found.Asked)
			if f.Ledger {
				who = "the ledger"
			}
			if f.Resolved {
				f.Detail = "(resolved) " + f.Detail
			} else if f.Acknowledged {
				f.Detail = "(acknowledged) " + f.Detail
			}
			rows = append(rows, fmt.Sprintf("%s\t%.8s\t%.12s\t%d\t%s\t%s", f.Kind, cmp.Or(f.Peer, "-"), cmp.Or(f.Block, "-"), f.Count, who, f.Detail))
		}
		return g.print(found.List, "%s", columns(rows))
	})
}

type statusCommand struct{}

func (*statusCommand) Run(ctx context.Context, g *globals) error {
	return g.call(ctx, func(ctx context.Context, c *client.Client) error {
		s, err := c.Network().Status(showSurvey(ctx))
		if err != nil {
			return err
		}
		state := "state\t" + string(s.State)
		for _, reason := range s.Reasons {
			state += "\n\t" + reason
		}
		for _, id := range s.Without {
			state += fmt.Sprintf("\nstewards\tstarted with --without %v", id)
		}
		return g.print(s, "%s", columns([]string{
			state,
			fmt.Sprintf("epoch\t%d", s.Epoch),
			fmt.Sprintf("peers\t%d live%s%s%s", s.Peers, also(s.Silent, "silent"), also(s.Evicted, "evicted"), also(s.Unanswered, "did not answer just now")),
			fmt.Sprintf("cohorts\t%d%s%s", s.Cohorts, also(s.InHandover, "in handover"), also(s.Incomplete, "incomplete")),
			fmt.Sprintf("revisions\t%d", s.Revisions),
			"repair backlog\t" + outlook(s),
		}))
	})
}

func outlook(s *client.Status) string {
	backlog := fmt.Sprintf("%d copies%s%s", s.Backlog, also(int(s.Stuck), `that nobody serves (see "lanternpost findings")`),
		also(int(s.Deferred), "that are with members who are expected back"))
	switch {
	case s.Backlog == 0 && s.State == client.Damaged:
		return "none that is known; repair cannot count what no member knows of"
	case s.Backlog == 0:
		return "none"
	case s.UnderWay() == 0:
		return backlog
	case s.Seconds == nil:
		return backlog + "; too early to say how long: most have only just begun, or wait for a peer or a spare"
	}
	return fmt.Sprintf("%s; done in about %v at this rate", backlog, time.Duration(*s.Seconds)*time.Second)
}

// also returns one more item for a list, unless there is none of it.
func also(n int, what string) string {
	if n == 0 {
		return ""
	}
	return fmt.Sprintf(", %d %s", n, what)
}

func warnOfGaps(c survey.Coverage) {
	if !c.Ledger {
		warn("the stewards are out of reach, so this is only what the peers in sight say")
	}
	if c.Unread {
		warn("the stewards did not list the findings that their ledger keeps, so some may be missing here")
	}
	if c.Unanswered > 0 {
		warn("%d of %d peers did not answer", c.Unanswered, c.Asked)
	}
}

// surveyLineEvery is longer than the survey of a small network takes, even with silent peers and stewards.
const surveyLineEvery = 10 * time.Second

// showSurvey has a long survey say now and then, on stderr, how far it has got.
func showSurvey(ctx context.Context) context.Context {
	last := time.Now()
	return client.WithSurveyProgress(ctx, func(done, total int) {
		if time.Since(last) < surveyLineEvery {
			return
		}
		if last = time.Now(); total == 0 {
			fmt.Fprintln(os.Stderr, "finding out which peers to ask")
		} else {
			fmt.Fprintf(os.Stderr, "%d questions to peers have ended, and %d are waiting\n", done, total-done)
		}
	})
}
