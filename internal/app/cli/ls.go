package cli

import (
	"context"
	"fmt"
	"os"
	"text/tabwriter"
	"time"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
)

type lsCommand struct {
	Name   string `arg:"" optional:"" help:"A folder whose files to list, or FOLDER/PATH for a part of it."`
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
		return g.connect(func(c *client.Client) error { return cmd.listBlocks(ctx, g, c) })
	case cmd.Prefix != "":
		return badInput("--prefix needs --blocks")
	}
	if cmd.Name != "" {
		return cmd.deliverEntry(ctx, g, cmd.Name, "", cmd.caveatFlag, func(folder *archive.Folder, from archive.Entry) error {
			return cmd.listFiles(ctx, g, folder, from)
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
func (v versionFlag) doubts(folder *archive.Folder) *caveats {
	c := describeFolder(folder).caveats
	if (c.Fresh || !v.Revision.IsZero()) && (c.Anchored || c.Undated) && !c.Forked && !c.Gap {
		return nil
	}
	return c
}

func warnOfList(list *archive.List) {
	if list.Gap {
		warn("%v: folders may be missing from this list; see \"lanternpost findings\"; %s", client.ErrGap, mendListAdvice)
	} else if list.Unconfirmed {
		warn("this list is unconfirmed: too few members answered, and folders may be missing from it")
	}
	for _, name := range list.Unread {
		warn("%q is left out: its newest revision may have been lost; add it again, or delete it", name)
	}
	for _, name := range list.Unanswered {
		warn("%q is left out: its newest revision could not be read", name)
	}
	for _, name := range list.Newer {
		warn("%q is left out: it has a newer format than this program knows, so upgrade", name)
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
	whole := !list.Gap && !list.Unconfirmed && len(list.Newer) == 0
	if g.JSON && len(list.Folders) == 0 && !whole {
		return errSeemsEmpty("the list of folders", list.Gap)
	}
	results := make([]folderResult, len(list.Folders))
	for i, f := range list.Folders {
		f.Fresh, f.Gap = f.Fresh && whole, f.Gap || list.Gap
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

func (cmd *lsCommand) listFiles(ctx context.Context, g *globals, folder *archive.Folder, from archive.Entry) error {
	out, doubts := g.newList(), cmd.doubts(folder)
	err := folder.WalkFrom(ctx, from, func(e archive.Entry) error { return out.add(describeEntry(e, doubts), entryLine(e)) })
	if err == nil && g.JSON && out.count == 0 && cmd.Revision.IsZero() && !folder.Block.Fresh {
		err = errSeemsEmpty(fmt.Sprintf("%q", folder.Name), folder.Block.Gap)
	}
	return out.end(err)
}
