package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"text/tabwriter"
	"time"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
)

type lsCommand struct {
	Name   string `arg:"" optional:"" help:"A folder whose files to list."`
	Blocks bool   `help:"List every block by name, with its revision and size. A folder counts as one block, its manifest."`
	Prefix string `placeholder:"P" help:"With --blocks, only names that begin with this. Those under .lanternpost/ are left out unless it begins with that."`
	versionFlag
	caveatFlag
}

// A list in JSON has its caveats in each of its items. So one that has no item, and may lack some, is refused.
func (cmd *lsCommand) Run(ctx context.Context, g *globals) error {
	switch {
	case cmd.Blocks && (cmd.Name != "" || !cmd.Revision.IsZero()):
		return badInput("--blocks takes no name and no --revision; choose blocks with --prefix")
	case cmd.Blocks:
		return g.connect(func(c *client.Client) error { return cmd.listBlocks(ctx, g, c, os.Stdout) })
	case cmd.Prefix != "":
		return badInput("--prefix needs --blocks")
	}
	if cmd.Name != "" {
		return cmd.deliver(ctx, g, cmd.Name, cmd.caveatFlag, func(folder *archive.Folder) error {
			if g.JSON {
				return cmd.listFilesAsJSON(ctx, folder)
			}
			return listFiles(ctx, folder)
		})
	}
	if !cmd.Revision.IsZero() {
		return badInput("--revision needs a folder's name")
	}
	return g.withArchive(func(a *archive.Archive) error {
		list, err := a.List(ctx, false)
		if err != nil {
			return err
		}
		warnOfList(list)
		return cmd.delivered(g.printFolders(list), list.Caveat())
	})
}

// doubts returns a folder's caveats, or nil if there is nothing to beware of.
func (cmd *lsCommand) doubts(folder *archive.Folder) *caveats {
	if folder.Block.Caveat(client.GetOptions{Revision: cmd.Revision.Revision}).Err() == nil {
		return nil
	}
	return describeFolder(folder).caveats
}

func warnOfList(list *archive.List) {
	if list.Gap {
		warn("%v: folders may be missing from this list; see \"lanternpost findings\"; %s", client.ErrGap, mendListAdvice)
	} else if list.Unconfirmed {
		warn("this list is unconfirmed: too few members answered, and folders may be missing from it")
	}
	for _, name := range list.Unread {
		warn("%q is left out: its newest revision may have been lost", name)
	}
	for _, name := range list.Unanswered {
		warn("%q is left out: its newest revision could not be read", name)
	}
	for _, name := range list.Newer {
		warn("%q is left out: it has a newer format than this program knows, so upgrade", name)
	}
	if marks := (client.Caveat{Forked: list.Forked, Unanchored: list.Unanchored}); marks.Err() != nil {
		warn("folders may be missing from this list: %v; see \"lanternpost findings\"", marks)
	}
	for _, name := range list.Doubted {
		warn("%q is left out: it was deleted or replaced by a revision that is in doubt, as its log shows", name)
	}
	for _, f := range list.Folders {
		b := client.Block{Revision: f.Revision, Fresh: f.Fresh, Anchored: f.Anchored, Undated: f.Undated, Forked: f.Forked, Gap: f.Gap}
		for _, doubt := range doubtsOf(&b, revision{}) {
			warn("%q: %s", f.Name, doubt)
		}
	}
}

// errSeemsEmpty takes the place of an empty list in JSON, which a script would take for certain.
func errSeemsEmpty(what string, gap bool) error {
	err := fmt.Errorf("%w: %s has nothing in it, but that is not confirmed", client.ErrRefused, what)
	if gap {
		return fmt.Errorf("%w; %w", err, client.ErrGap)
	}
	return err
}

func (g *globals) printFolders(list *archive.List) error {
	mayLack := list.Forked || list.Unanchored // those marks are not on the folders that are shown
	whole := !list.Gap && !list.Unconfirmed && len(list.Newer) == 0 && !mayLack
	if g.JSON && len(list.Folders) == 0 && list.Caveat().Err() != nil {
		return errSeemsEmpty("the list of folders", list.Gap)
	}
	results := make([]folderResult, len(list.Folders))
	for i, f := range list.Folders {
		f.Fresh, f.Gap, f.Unsure = f.Fresh && whole, f.Gap || list.Gap, f.Unsure || mayLack
		results[i] = describeSummary(f)
	}
	if g.JSON {
		return g.print(results, "")
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	for _, r := range results {
		fmt.Fprintf(table, "%s\t%v\t%d files%s\t%v\n", r.Name, r.Revision, r.Files, also(int(r.Others), "folders and links"), size(r.Size))
	}
	return table.Flush()
}

type entryResult struct {
	Path     string         `json:"path"`
	Kind     archive.Kind   `json:"kind"`
	Size     int64          `json:"size"`
	Modified time.Time      `json:"modified,omitzero"`
	SHA256   archive.Digest `json:"sha256,omitzero"`
	Target   string         `json:"target,omitempty"`

	ExactPath   []byte `json:"path_base64,omitempty"`
	ExactTarget []byte `json:"target_base64,omitempty"`
	*caveats
}

func describeEntry(e archive.Entry, doubts *caveats) entryResult {
	return entryResult{e.Path, e.Kind, e.Size, jsonTime(e.Modified), e.SHA256, e.Target, exact(e.Path), exact(e.Target), doubts}
}

// listFiles prints as it goes, so that a tree of any size takes no memory.
func listFiles(ctx context.Context, folder *archive.Folder) error {
	out := bufio.NewWriter(os.Stdout)
	err := folder.Walk(ctx, func(e archive.Entry) error {
		_, err := fmt.Fprintln(out, entryLine(e))
		return err
	})
	return errors.Join(err, out.Flush())
}

// listFilesAsJSON leaves the list open if it fails part of the way, so that it cannot pass for whole.
func (cmd *lsCommand) listFilesAsJSON(ctx context.Context, folder *archive.Folder) error {
	out := bufio.NewWriter(os.Stdout)
	defer out.Flush()
	separator, doubts := "[", cmd.doubts(folder)
	err := folder.Walk(ctx, func(e archive.Entry) error {
		out.WriteString(separator)
		separator = ","
		return json.NewEncoder(out).Encode(describeEntry(e, doubts))
	})
	switch empty := separator == "["; {
	case err != nil:
		return err
	case empty && cmd.Revision.IsZero() && !folder.Block.Fresh:
		return errSeemsEmpty(fmt.Sprintf("%q", folder.Name), folder.Block.Gap)
	case empty:
		out.WriteString("[")
	}
	out.WriteString("]\n")
	return out.Flush()
}
