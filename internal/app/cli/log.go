package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

type logCommand struct {
	Name string `arg:"" help:"The name of a block or a folder, or an object as s3/BUCKET/KEY."`
	caveatFlag
}

func (cmd *logCommand) Run(whole context.Context, g *globals) error {
	return g.call(whole, func(ctx context.Context, c *client.Client) error {
		if err := g.resolve(ctx, c, &cmd.Name); err != nil {
			return err
		}
		history, err := c.Log(ctx, cmd.Name)
		if err != nil {
			return err
		}
		warnOfHistory(history)
		folders, err := archive.New(c, g.timeout()).Versions(whole, cmd.Name, history)
		if err != nil {
			warn("some revisions could not be read, so if they are folders, their files and notes are not shown: %v", err)
		}
		return cmd.delivered(g.printVersions(history, folders, listCaveat(history)), client.LogCaveat(history))
	})
}

// listCaveat returns the reasons for which a block's list may lack revisions.
func listCaveat(history []*client.Block) client.Caveat {
	all := client.LogCaveat(history)
	return client.Caveat{Unconfirmed: all.Unconfirmed, Gap: all.Gap}
}

// warnOfHistory says what is not known about a block's list of revisions.
func warnOfHistory(history []*client.Block) {
	warnOf("this list", listCaveat(history))
	for _, b := range history {
		own := b.Doubts()
		own.Gap = false // which has been said once
		warnOf(revisionText(b.Revision), own)
	}
}

// printVersions marks each revision as unconfirmed if the list that it comes from is.
// If that list has a gap, the oldest says so, even if it was written since.
func (g *globals) printVersions(history []*client.Block, folders map[*client.Block]*archive.Manifest, ofList client.Caveat) error {
	type result struct {
		revisionResult
		Time   time.Time `json:"time,omitzero"` // by its writer's clock
		Writer proof.Key `json:"writer"`
		*versionResult
		*objectResult
	}
	results, lines := make([]result, len(history)), make([]string, len(history))
	for i, b := range history {
		results[i] = result{resultOf(b), dateOf(b.Proof, folders[b]), b.Proof.Proposal.Writer(), nil, nil}
		results[i].Unconfirmed, results[i].Gap = ofList.Unconfirmed, b.Gap || ofList.Gap && i == len(history)-1
		what, note := results[i].String(), ""
		if m := folders[b]; m != nil {
			results[i].versionResult = &versionResult{m.Files, m.Bytes, m.Title, m.Note}
			what, note = fmt.Sprintf("%v\t%v in %d files", b.Revision, size(m.Bytes), m.Files), printable(m.Note)
			if isObject, isMarker := m.Object(); isObject {
				results[i].versionResult, results[i].objectResult = nil, &objectResult{m.Bytes, isMarker}
				if what = fmt.Sprintf("%v\t%v", b.Revision, size(m.Bytes)); isMarker {
					what = fmt.Sprintf("%v\tdeleted, by a marker", b.Revision)
				}
			}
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

// An objectResult is what a revision has besides, if it is a version of an object. Its size stays that of the object's own block.
type objectResult struct {
	ObjectSize   int64 `json:"object_size"`
	DeleteMarker bool  `json:"delete_marker,omitempty"`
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
