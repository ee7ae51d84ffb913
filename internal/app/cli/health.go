package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/protocol/client/survey"
)

type findingsCommand struct{}

func (*findingsCommand) Run(ctx context.Context, g *globals) error {
	return g.callNetwork(ctx, func(ctx context.Context, c *client.Client) error {
		found, err := c.Network().Findings(showSurvey(ctx))
		if err != nil {
			return err
		}
		warnOfGaps(found)
		if len(found.List) == 0 {
			return g.print(found.List, "no findings at %d peers", found.Asked-found.Unanswered)
		}
		rows := []string{"KIND\tPEER\tBLOCK\tCOUNT\tSAYS WHO\tDETAIL"}
		for _, f := range found.List {
			who := fmt.Sprintf("%d of %d peers", f.Reporters, found.Asked)
			if f.Ledger {
				who = "the ledger"
			} else if f.Reporters == 0 {
				who = "stewards"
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
	return g.callNetwork(ctx, func(ctx context.Context, c *client.Client) error {
		s, err := c.Network().Status(showSurvey(ctx))
		if err != nil {
			return err
		}
		state := "state\t" + string(s.State)
		for _, reason := range s.Reasons {
			state += "\n\t" + reason
		}
		if gaps := s.LastingGaps(); gaps != "" {
			state += "\ngaps\t" + gaps
		}
		for _, id := range s.Without {
			state += fmt.Sprintf("\nstewards\tstarted with --without %v", id)
		}
		return g.print(s, "%s", columns(append([]string{
			state,
			fmt.Sprintf("epoch\t%d", s.Epoch),
			fmt.Sprintf("peers\t%d live%s%s%s", s.Peers, also(s.Silent, "silent"), also(s.Evicted, "evicted"), also(s.Unanswered, "did not answer just now")) + silentLines(s),
			fmt.Sprintf("cohorts\t%d%s%s", s.Cohorts, also(s.InHandover, "in handover"), also(s.Incomplete, "incomplete")),
			fmt.Sprintf("revisions\t%s%d", s.AtLeast(), s.Revisions),
			"repair backlog\t" + outlook(s),
			"oldest scrub\t" + oldestScrub(s),
		}, levelRows(s)...)))
	})
}

// oldestScrub says how long rot may have gone unnoticed.
func oldestScrub(s *client.Status) string {
	if s.ScrubSeconds == nil {
		return "no peer has finished one yet"
	}
	return fmt.Sprintf("began %v ago%s", time.Duration(*s.ScrubSeconds)*time.Second, also(s.Unscrubbed, "peers have not finished their first"))
}

// silentLines names the silent peers, below the line that counts them.
func silentLines(s *client.Status) (lines string) {
	for i, id := range s.SilentIDs {
		if i == maxNamesShown {
			return lines + fmt.Sprintf("\n\tand %d more, which --json lists", len(s.SilentIDs)-i)
		}
		lines += fmt.Sprintf("\n\tsilent: %v", id)
	}
	return lines
}

func outlook(s *client.Status) string {
	backlog := fmt.Sprintf("%s%d copies%s%s", s.AtLeast(), s.Backlog, also(int(s.Stuck), `that nobody serves (see "lanternpost findings")`),
		also(int(s.Deferred), "that are with members who are expected back"))
	switch {
	case s.Backlog == 0 && (s.State == client.Damaged || s.Partial):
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

func warnOfGaps(c *survey.Findings) {
	if c.Partial {
		warn("the time ran out, so this is only what %d known peers say, and findings may be missing; give a longer --timeout", c.Asked-c.Unanswered)
	}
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
