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
	"lanternpost.org/lanternpost/internal/protocol/client/survey"
	"lanternpost.org/lanternpost/proof"
)

const (
	maxFindings = 12
	maxPeers    = 8
	maxSilent   = 64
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
	SilentIDs    []proof.Key
	MoreSilent   int
}

// A tile is one cohort on the map.
type tile struct {
	Severity severity
	Copies   string
	Hint     string
	Seats    []severity
}

func (d *dashboard) overview(w http.ResponseWriter, _ *http.Request) {
	render(w, http.StatusOK, "overview", d.describe(d.watcher.look()))
}

func (d *dashboard) describe(seen snapshot) *overview {
	page := &overview{frame: d.frame("Network"), At: seen.at, Sending: seen.sending, CohortSize: d.genesis.CohortSize, Threshold: d.genesis.Threshold}
	page.Refresh, page.Shelf = 3*d.genesis.Timing.Heartbeat.Std(), d.Shelf
	if d.Peer != nil {
		page.Own = new(d.Peer())
	}
	judged := d.judge(seen)
	page.Verdict, page.Reasons = headlines[judged.State], judged.Reasons
	if seen.status != nil && seen.status.LastingGaps() != "" {
		if page.Reasons = append(slices.Clone(page.Reasons), seen.status.LastingGaps()); judged.State == client.OK {
			page.Verdict = verdict{mending, "The network works, but may refuse readers", page.Verdict.More}
		}
	}
	if own, troubled := ownTrouble(page.Own, seen.status); troubled {
		page.putFirst(own)
	}
	if seen.status == nil {
		return page
	}
	s, found := seen.status, seen.status.Findings
	page.Status, page.Tiles, page.Outlook = s, tiles(d.genesis, s), outlook(s)
	page.Chart = plot(seen.history, 2*surveyTimeout+page.Refresh)
	page.Findings, page.MoreFindings = selectFindings(found), max(len(found)-maxFindings, 0)
	for _, f := range found {
		if !f.Resolved {
			page.Unresolved++
		}
	}
	page.Peers = slices.SortedStableFunc(slices.Values(s.ByPeer), func(a, b survey.PeerStatus) int { return cmp.Compare(b.Revisions, a.Revisions) })
	page.Peers = page.Peers[:min(len(page.Peers), maxPeers)]
	page.SilentIDs, page.MoreSilent = s.SilentIDs[:min(len(s.SilentIDs), maxSilent)], max(len(s.SilentIDs)-maxSilent, 0)
	return page
}

// ownTrouble says what keeps a peer from doing its part, of which the network's verdict need show nothing. Either argument may be nil.
func ownTrouble(own *peer.Usage, s *client.Status) (_ verdict, troubled bool) {
	evicts := func(f client.Finding) bool {
		return f.Kind == survey.Eviction && f.Peer == own.ID.String() && !f.Resolved
	}
	switch {
	case own == nil:
	case s != nil && slices.ContainsFunc(s.Findings, evicts):
		return verdict{bad, "This peer is evicted", `It is given no seats until the stewards pardon it. "lanternpost findings" says why.`}, true
	case own.Full:
		return verdict{bad, "This peer takes no writes", "Its disk is full, or cannot be written to. Free some room or raise --max-disk, and see its log."}, true
	case own.Seats == 0:
		return verdict{unknown, "This peer has no seat", "It may be new, a spare or leaving, or the stewards may not hear it."}, true
	case own.OpenSeats == 0:
		return verdict{mending, "This peer cannot vote", "None of its seats has an open term, as after a restart or while it does not hear the stewards."}, true
	}
	return verdict{}, false
}

// putFirst makes a verdict the headline, and tells the one that it replaces below it. The colour is that of the graver.
func (f *frame) putFirst(v verdict) {
	f.Reasons = slices.Insert(slices.Clone(f.Reasons), 0, strings.TrimSpace(f.Verdict.Headline+". "+f.Verdict.More))
	if order := []severity{good, unknown, mending, bad}; slices.Index(order, f.Verdict.Severity) > slices.Index(order, v.Severity) {
		v.Severity = f.Verdict.Severity
	}
	f.Verdict = v
}

// selectFindings returns those that the page has room for, in their order. The open ones come first, and
// their kinds take turns, so that a liar who invents many of a grave kind cannot hide those of another.
func selectFindings(found []client.Finding) (selected []client.Finding) {
	places, turns, seen := make([]int, len(found)), make([]int, len(found)), make(map[string]int)
	for i, f := range found {
		places[i], turns[i] = i, seen[f.Kind]
		seen[f.Kind]++
		if f.Resolved {
			turns[i] = len(found)
		}
	}
	slices.SortStableFunc(places, func(a, b int) int { return cmp.Compare(turns[a], turns[b]) })
	places = places[:min(len(places), maxFindings)]
	slices.Sort(places)
	for _, i := range places {
		selected = append(selected, found[i])
	}
	return selected
}

func tiles(g *proof.Genesis, s *client.Status) (tiles []tile) {
	for _, c := range s.ByCohort {
		t := tile{Severity: good, Copies: fmt.Sprint(c.Complete), Seats: slices.Concat(
			slices.Repeat([]severity{good}, c.Complete-c.Fetching),
			slices.Repeat([]severity{mending}, c.Answered-c.Complete+c.Fetching),
			slices.Repeat([]severity{unknown}, g.CohortSize-c.Answered))}
		t.Hint = fmt.Sprintf("Cohort %v has %s. Of %d members, %d answer, %d can save writes and %d have every proof; %d of those still fetch bytes.",
			c.Prefix, counted(c.Revisions, "revision", "revisions"), g.CohortSize, c.Answered, c.Writable, c.Complete, c.Fetching)
		switch {
		case c.Answered <= g.Faults():
			t.Severity, t.Copies, t.Hint = bad, "?", fmt.Sprintf("Only %d members of cohort %v answer, which is too few to say what it holds.", c.Answered, c.Prefix)
		case c.Gap:
			t.Severity, t.Hint = bad, t.Hint+" It has lost earlier terms, so what was saved only in those may be missing."
		case c.Unserved || c.Complete < g.Threshold || c.Writable < g.Threshold:
			t.Severity = bad
		case c.LastingGap:
			t.Severity, t.Hint = mending, t.Hint+" Earlier terms were written off, so what has not been saved again since is read with a gap."
		case c.Complete < g.CohortSize || c.Termless+c.Full > 0:
			t.Severity = mending
		}
		tiles = append(tiles, t)
	}
	return tiles
}

// judge returns the verdict of a survey, which may have failed.
func (d *dashboard) judge(seen snapshot) survey.Verdict {
	if seen.status == nil {
		return survey.Judge(d.genesis, new(client.Status))
	}
	return seen.status.Verdict
}

var headlines = map[client.State]verdict{
	client.OK:       {good, "The network is ok", "Every cohort that was asked says that it has every copy, and can save writes."},
	client.Degraded: {Severity: mending, Headline: "The network is degraded"},
	client.Damaged:  {Severity: bad, Headline: "The network is damaged"},
}

func outlook(s *client.Status) string {
	switch {
	case s.Backlog == 0 && s.State == client.Damaged:
		return "not counting what is lost"
	case s.Backlog == 0 && s.Partial:
		return "too few members answer to say"
	case s.Backlog == 0:
		return "nothing to repair"
	case s.Backlog == s.Stuck:
		return "nobody serves them"
	case s.UnderWay() == 0:
		return "waiting for members who are expected back"
	case s.Seconds == nil:
		return "just begun, or waiting for a peer or a spare"
	}
	return fmt.Sprintf("done in about %v", time.Duration(*s.Seconds)*time.Second)
}
