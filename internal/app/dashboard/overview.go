package dashboard

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/peer"
	"lanternpost.org/lanternpost/internal/protocol/survey"
	"lanternpost.org/lanternpost/proof"
)

const (
	maxFindings = 12
	maxPeers    = 8
)

type overview struct {
	frame
	At      time.Time
	Own     *peer.Usage
	Sending float64

	Status       *client.Status // nil without a survey, and then all below is empty
	CohortSize   int
	Threshold    int
	Tiles        []tile
	Chart        chart
	Outlook      string
	Findings     []client.Finding
	Unresolved   int
	MoreFindings int
	Peers        []survey.PeerStatus // the fullest
}

// A tile is one cohort on the map.
type tile struct {
	Mood   mood
	Copies string
	Hint   string
	Seats  []mood
}

func (d *dashboard) overview(w http.ResponseWriter, _ *http.Request) {
	render(w, http.StatusOK, "overview", d.describe(d.watcher.look()))
}

func (d *dashboard) describe(seen sight) *overview {
	page := &overview{frame: d.frame("Network"), At: seen.at, Sending: seen.sending, CohortSize: d.genesis.CohortSize, Threshold: d.genesis.Threshold}
	page.Refreshes = true
	if d.Peer != nil {
		page.Own = new(d.Peer())
	}
	switch {
	case seen.err != nil:
		page.Verdict = verdict{bad, "The network is out of reach", seen.err.Error()}
		return page
	case seen.glance == nil:
		page.Verdict = verdict{unknown, "Asking around", "The first survey is under way."}
		return page
	}
	s, found := seen.glance.Status, seen.glance.Findings.List
	page.Status, page.Tiles, page.Outlook = s, tiles(d.genesis, s), outlook(s)
	page.Chart = plot(seen.history, surveyTimeout+d.watcher.every)
	page.Findings, page.MoreFindings = found[:min(len(found), maxFindings)], max(len(found)-maxFindings, 0)
	for _, f := range found {
		if !f.Resolved {
			page.Unresolved++
		}
	}
	page.Peers = slices.SortedStableFunc(slices.Values(s.ByPeer), func(a, b survey.PeerStatus) int { return cmp.Compare(b.Revisions, a.Revisions) })
	page.Peers = page.Peers[:min(len(page.Peers), maxPeers)]
	page.Verdict = judge(s, page.Tiles, page.Unresolved)
	return page
}

func tiles(g *proof.Genesis, s *client.Status) (tiles []tile) {
	for _, c := range s.ByCohort {
		t := tile{Mood: good, Copies: fmt.Sprint(c.Complete), Seats: slices.Concat(
			slices.Repeat([]mood{good}, c.Complete-c.Fetching),
			slices.Repeat([]mood{mending}, c.Answered-c.Complete+c.Fetching),
			slices.Repeat([]mood{unknown}, g.CohortSize-c.Answered))}
		t.Hint = fmt.Sprintf("Cohort %v has %s. Of %d members, %d answer and %d have every proof; %d of those still fetch bytes.",
			c.Prefix, counted(c.Revisions, "revision", "revisions"), g.CohortSize, c.Answered, c.Complete, c.Fetching)
		if c.Complete < g.Threshold {
			t.Mood = bad
		} else if c.Complete < g.CohortSize {
			t.Mood = mending
		}
		tiles = append(tiles, t)
	}
	// The count is the stewards', and need not be in proportion to the answers.
	unheard := tile{bad, "?", "Too few members of this cohort answer to say what it holds.", slices.Repeat([]mood{unknown}, g.CohortSize)}
	return append(tiles, slices.Repeat([]tile{unheard}, min(s.Unheard, survey.GlancePeers))...)
}

// judge sums a network up. It says that all is well only if there is nothing else to say.
func judge(s *client.Status, tiles []tile, findings int) verdict {
	var grave, passing []string
	note := func(list *[]string, n int, one, many string) {
		if n > 0 {
			*list = append(*list, counted(n, one, many))
		}
	}
	thin := 0
	for _, t := range tiles {
		if t.Mood == bad {
			thin++
		}
	}
	if !s.Ledger {
		grave = append(grave, "The stewards are out of reach, so writes will stop")
	}
	note(&grave, thin, "cohort is short of copies", "cohorts are short of copies")
	note(&grave, int(s.Stuck), "copy is served by nobody", "copies are served by nobody")
	note(&grave, s.Incomplete, "cohort lacks part of its past", "cohorts lack part of their past")
	note(&passing, s.Unanswered, "peer does not answer", "peers do not answer")
	note(&passing, s.InHandover, "cohort is changing hands", "cohorts are changing hands")
	note(&passing, int(s.Backlog-s.Stuck), "copy is still to be made", "copies are still to be made")
	note(&passing, findings, "finding is open", "findings are open")
	all := strings.Join(slices.Concat(grave, passing), ". ") + "."
	switch {
	case len(grave) > 0:
		return verdict{bad, "The network needs attention", all}
	case len(tiles) == 0:
		return verdict{unknown, "No cohort is seated yet", "Writes will work once enough peers have joined."}
	case s.Backlog > 0 || s.InHandover > 0:
		return verdict{mending, "The network is mending", all}
	case len(passing) > 0:
		return verdict{mending, "Every copy is in place", all}
	}
	return verdict{good, "All is well", "Every cohort that was asked has every copy."}
}

func outlook(s *client.Status) string {
	switch {
	case s.Backlog == 0:
		return "nothing to repair"
	case s.Backlog == s.Stuck:
		return "nobody serves them"
	case s.Seconds == nil:
		return "just begun, or waiting for a peer or a spare"
	}
	return fmt.Sprintf("done in about %v", time.Duration(*s.Seconds)*time.Second)
}
