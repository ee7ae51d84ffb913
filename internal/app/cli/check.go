package cli

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/headroom"
	"lanternpost.org/lanternpost/internal/storage/sampled"
	"lanternpost.org/lanternpost/proof"
)

var errLost = errors.New("something is lost")

const gapAdvice = `try again later, but if the gap has been written off, waiting does not end it: save each folder or block again, and run "lanternpost accept-gaps"`

type checkCommand struct {
	Name     string   `arg:"" optional:"" help:"A folder or a block. By default, the whole collection."`
	Revision revision `placeholder:"R" help:"Check this revision instead of the newest."`
	// Quick sets the field of [archive.CheckOptions], which says what it gains, why it is off and when to give it.
	Quick      bool   `help:"Have holders show proofs, but take their word for the bytes. This finds no rot that they have yet to notice."`
	RepairFrom string `path:"in" placeholder:"DIR" help:"Upload what is missing, and nothing else, from this copy of the folder or block, or from a folder that has such copies under their names."`
	Report     string `path:"out" placeholder:"OUT" help:"Write the report to this file. By default it is kept under checks/ in the home."`
}

// Help is shown by --help.
func (*checkCommand) Help() string {
	return `Each holder hashes its copy of each block, and sends a sample that the proof confirms. A file is "short" if only some members show one of its blocks, ` +
		`"lost" if every member has answered and none has it, and "unknown" if it was not found but some were not heard. ` +
		`The exit code is 8 if anything is lost, and otherwise 4 if the check could not find out. Run the same command again to resume one that was interrupted.`
}

// A checkResult is a report with what it is of, and when it was made.
type checkResult struct {
	Network    proof.Hash     `json:"network"`
	Collection proof.Key      `json:"collection"`
	Name       string         `json:"name,omitempty"`
	Revision   proof.Revision `json:"revision,omitzero"`
	Quick      bool           `json:"quick"`
	Began      time.Time      `json:"began"` // the first of the runs, if it was resumed
	Ended      time.Time      `json:"ended"`
	*archive.Report
	ExactLost    [][]byte `json:"lost_base64,omitempty"`
	ExactUnknown [][]byte `json:"unknown_base64,omitempty"`
	ExactAtRisk  [][]byte `json:"at_risk_base64,omitempty"`
	Path         string   `json:"report,omitempty"`
}

func (cmd *checkCommand) Run(ctx context.Context, g *globals) error {
	dir, genesis, err := g.openHome()
	if err != nil {
		return err
	}
	if cmd.Report != "" { // a check may take hours
		if _, err := os.Stat(dirOf(cmd.Report)); err != nil {
			return err
		} else if _, err := writableFile(cmd.Report); err != nil {
			return err
		}
	}
	dir = filepath.Join(dir, "checks")
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	headroom.Keep()
	return g.connect(func(c *client.Client) error {
		r := checkResult{Network: genesis.Network, Collection: c.Collection(), Name: cmd.Name, Revision: cmd.Revision.Revision, Quick: cmd.Quick}
		subject := sha256.Sum256(fmt.Append(nil, r.Collection, r.Revision, r.Quick, r.Name))
		done, err := sampled.Open(filepath.Join(dir, fmt.Sprintf("%.8x.unfinished", subject)))
		if err != nil {
			return err
		}
		defer done.Close()
		if done.Resumed > 0 {
			warn("resuming the check that began on %s", done.Began.Format(time.DateTime))
		}
		progress, stop := showProgress()
		o := archive.CheckOptions{Revision: r.Revision, Quick: cmd.Quick, RepairFrom: cmd.RepairFrom, Sampled: done, Progress: progress}
		a := archive.New(c, g.timeout())
		name, err := a.BlockName(ctx, cmd.Name)
		if err == nil {
			r.Report, err = a.Check(ctx, c.Locator(), name, o)
		}
		if stop(); ctx.Err() != nil {
			return errors.New("interrupted; run the same command again to resume")
		} else if errors.Is(err, client.ErrRefused) {
			return err // and it can be resumed
		} else if err = errors.Join(err, done.Remove()); err != nil {
			return err
		}
		r.Began, r.Ended = done.Began.UTC(), time.Now().UTC()
		r.ExactLost, r.ExactUnknown, r.ExactAtRisk = allExact(r.Lost), allExact(r.Unknown), allExact(r.AtRisk)
		return cmd.finish(g, r, dir)
	})
}

// finish keeps and prints a result, and returns the error that it amounts to.
func (cmd *checkCommand) finish(g *globals, r checkResult, dir string) error {
	path := cmd.Report
	if path == "" {
		path = filepath.Join(dir, r.Ended.Format("2006-01-02T150405.000Z")+".json")
	}
	text, unkept := json.MarshalIndent(r, "", "  ")
	if unkept == nil {
		unkept = writeFiles(fileOf(path, append(text, '\n')))
	}
	if unkept == nil {
		r.Path = path
	}
	for i, doubt := range r.Doubts {
		if i == maxNamesShown {
			warn("the report has %d more such doubts", len(r.Doubts)-i)
			break
		}
		warn("%s", doubt)
	}
	return errors.Join(g.print(r, "%s", r.text()), cmd.outcome(r.Report), unkept)
}

func (cmd *checkCommand) outcome(r *archive.Report) error {
	switch {
	case len(r.Lost) > 0 && cmd.RepairFrom == "":
		return fmt.Errorf("%w; if you have a copy, run this again with --repair-from", errLost)
	case len(r.Lost) > 0:
		return fmt.Errorf(`%w, and what is missing could not be made from %s; if a manifest or an object's own block is lost, or the copy has changed, store it again, a folder with "lanternpost add"`, errLost, cmd.RepairFrom)
	case r.Gap:
		return fmt.Errorf("%w: could not find out whether everything is there; %s", client.ErrRefused, gapAdvice)
	case len(r.Unknown) > 0 || len(r.Doubts) > 0:
		return fmt.Errorf("%w: could not find out whether everything is there; try again later", client.ErrRefused)
	}
	return nil
}

func (r checkResult) text() string {
	var text strings.Builder
	fmt.Fprintf(&text, "checked %d files or blocks, %v: %d lost, %d unknown, %d short of copies\n", r.Checked, size(r.Bytes), len(r.Lost), len(r.Unknown), len(r.AtRisk))
	if r.Uploaded > 0 {
		fmt.Fprintf(&text, "uploaded %v, which mended %d\n", size(r.Uploaded), len(r.Repaired))
	}
	text.WriteString(someNames("mended", r.Repaired, maxNamesShown) + someNames("lost", r.Lost, len(r.Lost)) +
		someNames("unknown", r.Unknown, len(r.Unknown)) + someNames("short", r.AtRisk, maxNamesShown))
	for _, p := range r.Peers[:min(len(r.Peers), maxNamesShown)] {
		fmt.Fprintf(&text, "peer %s did not show %d blocks: it %s\n", p.Peer.Short(), p.Blocks, harmless(p.Reason))
	}
	if r.Path != "" {
		fmt.Fprintf(&text, "the report is in %s\n", printable(r.Path))
	}
	return strings.TrimSuffix(text.String(), "\n")
}
