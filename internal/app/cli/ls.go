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
	Name   string   `arg:"" optional:"" help:"A folder whose files to list, or FOLDER/PATH for a part of it."`
	Blocks bool     `help:"List every block by name, with its revision and size. A folder counts as one block, its manifest."`
	Prefix notEmpty `placeholder:"P" help:"With --blocks, only names that begin with this. Those under .lanternpost/ are left out unless it begins with that."`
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
		return cmd.deliverEntry(ctx, g, (*archive.Archive).OpenNameOrPath, cmd.Name, "", cmd.caveatFlag, func(folder *archive.Folder, from archive.Entry) error {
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

// doubtsOf returns a folder's marks, or nil if there is nothing to beware of.
func doubtsOf(folder *archive.Folder) *marksResult {
	if folder.Doubts().Err() == nil {
		return nil
	}
	return describeFolder(folder).marksResult
}

func warnOfList(list *archive.List) {
	if warnOf("this list", list.Doubts()); list.Gap {
		warn("%s", mendListAdvice)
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
	for _, name := range list.Doubted {
		warn("%q is left out: it was deleted or replaced by a revision that is in doubt, as its log shows", name)
	}
	for _, f := range list.Folders {
		warnOf(fmt.Sprintf("revision %v of %q", f.Revision, f.Name), f.Doubts())
	}
}

// onItems returns the marks by which the items of a list say that it may lack others. An item's own revision is not forked or unanchored for that.
func onItems(ofList client.Caveat) client.Caveat {
	return client.Caveat{Unconfirmed: ofList.Unconfirmed || ofList.Forked || ofList.Unanchored, Gap: ofList.Gap}
}

func (g *globals) printFolders(list *archive.List) error {
	if g.JSON && len(list.Folders) == 0 && list.Caveat().Err() != nil {
		return errSeemsEmpty("the list of folders", list.Caveat())
	}
	results, ofList := make([]folderResult, len(list.Folders)), onItems(list.Doubts())
	for i, f := range list.Folders {
		results[i] = describeSummary(f)
		results[i].marksResult = describeMarks(f.Doubts().And(ofList), f.Fresh && ofList.Err() == nil, f.Anchored, f.Undated)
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
	*marksResult
}

func describeEntry(e archive.Entry, doubts *marksResult) entryResult {
	return entryResult{e.Path, e.Kind, e.Size, jsonTime(e.Modified), e.SHA256, e.Target, exact(e.Path), exact(e.Target), doubts}
}

func (cmd *lsCommand) listFiles(ctx context.Context, g *globals, folder *archive.Folder, from archive.Entry) error {
	out, doubts := g.newList(), doubtsOf(folder)
	err := folder.WalkFrom(ctx, from, func(e archive.Entry) error { return out.add(describeEntry(e, doubts), entryLine(e)) })
	if err == nil && g.JSON && out.count == 0 && doubts != nil {
		err = errSeemsEmpty(fmt.Sprintf("%q", folder.Name), folder.Doubts())
	}
	return out.end(err)
}
