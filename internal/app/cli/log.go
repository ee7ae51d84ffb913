package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

type logCommand struct {
	Name string `arg:"" help:"The name of a block or a folder."`
	caveatFlag
}

func (cmd *logCommand) Run(whole context.Context, g *globals) error {
	return g.call(whole, func(ctx context.Context, c *client.Client) error {
		history, err := c.Log(ctx, cmd.Name)
		if err != nil {
			return err
		}
		warnOfHistory(history)
		folders, err := archive.New(c, g.timeout()).Versions(whole, cmd.Name, history)
		if err != nil {
			warn("some revisions could not be read, so if they are folders, their files and notes are not shown: %v", err)
		}
		return cmd.delivered(g.printVersions(history, folders, history[0].Settled), client.LogCaveat(history))
	})
}

// warnOfHistory says what is not known about a block's list of revisions.
func warnOfHistory(history []*client.Block) {
	warnOfListGap(history)
	if !history[0].Settled {
		warn("this list is unconfirmed: each revision in it is proven, but others may be missing, newer or older")
	}
	for _, b := range history {
		for _, doubt := range doubtsOf(&client.Block{Revision: b.Revision, Fresh: true, Anchored: b.Anchored, Undated: b.Undated, Forked: b.Forked}, revision{}) {
			warn("%s", doubt)
		}
	}
}

// warnOfListGap says so if lost terms may have held revisions that a block's list lacks.
func warnOfListGap(history []*client.Block) {
	if i := slices.IndexFunc(history, func(b *client.Block) bool { return b.Gap }); i >= 0 {
		warnOfGap(history[i].Revision)
	} else if oldest := history[len(history)-1]; oldest.ListGap {
		warn("%v: revisions before %v may have been saved and lost; see \"lanternpost findings\"", client.ErrGap, oldest.Revision)
	}
}

func (g *globals) printHistory(history []*client.Block, confirmed bool) error {
	return g.printVersions(history, nil, confirmed)
}

// printVersions marks each revision as unconfirmed if the list that it comes from is.
// If that list has a gap, the oldest says so, even if it was written since.
func (g *globals) printVersions(history []*client.Block, folders map[*client.Block]*archive.Manifest, confirmed bool) error {
	type result struct {
		revisionResult
		Unconfirmed bool `json:"unconfirmed,omitempty"`
		Unanchored  bool `json:"unanchored,omitempty"`
		Forked      bool `json:"forked,omitempty"`

		Time   time.Time `json:"time,omitzero"` // by its writer's clock
		Writer proof.Key `json:"writer"`
		*versionResult
	}
	results, lines := make([]result, len(history)), make([]string, len(history))
	for i, b := range history {
		results[i] = result{resultOf(b), !confirmed, b.Unanchored(), b.Forked, dateOf(b.Proof, folders[b]), b.Proof.Proposal.Writer(), nil}
		results[i].Gap = b.Gap || b.ListGap && i == len(history)-1
		what, note := results[i].String(), ""
		if m := folders[b]; m != nil {
			results[i].versionResult = &versionResult{m.Files, m.Bytes, m.Title, m.Note}
			what, note = fmt.Sprintf("%v\t%v in %d files", b.Revision, size(m.Bytes), m.Files), printable(m.Note)
		}
		lines[i] = strings.TrimSuffix(fmt.Sprintf("%s\t%s\tby %s\t%s", what, dateText(results[i].Time), results[i].Writer.Short(), note), "\t")
	}
	return g.print(results, "%s", strings.Join(lines, "\n"))
}

// A versionResult is what a revision has besides, if it is a folder. Its size stays that of the manifest.
type versionResult struct {
	Files      int64  `json:"files"`
	FolderSize int64  `json:"folder_size"`
	Title      string `json:"title,omitempty"`
	Note       string `json:"note,omitempty"`
}

// dateOf returns when a revision was written, by its writer's clock, or zero if it does not show that. The manifest is nil for a plain block.
// A writer numbers a revision by the microseconds since its term began, unless it has to outbid a number that is not such a count.
func dateOf(p *proof.Proof, m *archive.Manifest) time.Time {
	began := p.Charter.Anchor.Epoch.Time.Std()
	if m != nil && m.Date != 0 {
		return jsonTime(m.Date.Std())
	} else if seq := p.Proposal.Revision.Seq; seq < uint64(p.Charter.Expires.Std().Sub(began).Microseconds()) {
		return jsonTime(began.Add(time.Duration(seq) * time.Microsecond))
	}
	return time.Time{}
}

func dateText(t time.Time) string {
	if t.IsZero() {
		return "an unknown time"
	}
	return t.Local().Format("2006-01-02 15:04:05 MST")
}
