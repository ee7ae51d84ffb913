package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime/debug"
	"strings"
	"time"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// transferHeapBytes makes the collector work harder before it lets the garbage
// of a fast transfer double the process.
const transferHeapBytes = 128 << 20

type folderResult struct {
	Name     string         `json:"name"`
	Revision proof.Revision `json:"revision"`
	*caveats
	Others int64     `json:"folders_and_links,omitempty"` // left out if the manifest does not say
	Files  int64     `json:"files"`
	Size   int64     `json:"size"`
	Time   time.Time `json:"time,omitzero"`
	Title  string    `json:"title,omitempty"`
	Note   string    `json:"note,omitempty"`
}

// caveats say how far an answer about a folder can be trusted, as those of get do.
type caveats struct {
	Fresh    bool `json:"fresh"`
	Anchored bool `json:"anchored"`
	Undated  bool `json:"undated,omitempty"`
	Unsure   bool `json:"unconfirmed,omitempty"`
	Forked   bool `json:"forked"`
	Gap      bool `json:"gap,omitempty"`
}

func describeFolder(f *archive.Folder) folderResult { return describeSummary(f.Summary()) }

func describeSummary(s archive.Summary) folderResult {
	r := folderResult{Name: s.Name, Revision: s.Revision, Files: s.Files, Size: s.Bytes, Title: s.Title, Note: s.Note}
	if s.FoldersAndLinks != archive.Uncounted {
		r.Others = s.FoldersAndLinks
	}
	if s.Revision.IsZero() { // it was a dry run
		return r
	}
	r.caveats = &caveats{s.Fresh, s.Anchored, s.Undated, s.Unsure, s.Forked, s.Gap}
	if s.Date != 0 {
		r.Time = jsonTime(s.Date.Std())
	}
	return r
}

func (g *globals) withArchive(f func(*archive.Archive) error) error {
	debug.SetMemoryLimit(transferHeapBytes)
	return g.connect(func(c *client.Client) error { return f(archive.New(c, g.timeout())) })
}

// warnOfChunks says what deleting or pruning a folder leaves behind. It asks cohorts that
// the command did not need, so it comes last, when the work is done and the result is printed.
func (g *globals) warnOfChunks(ctx context.Context, c *client.Client, name string) {
	const left = "only its manifests can be dropped: the files' bytes stay on the network, readable and counted in the quota"
	if added, err := archive.New(c, g.timeout()).Added(ctx, name); added {
		warn("%q is a folder, and %s", name, left)
	} else if err != nil {
		warn("could not find out whether %q has held a folder; if it has, %s; the list of folders gave: %v", name, left, err)
	}
}

// replacement returns the warning, if any, for a folder or else a block that has
// been saved under a name. It is seldom meant to take the place of the other kind.
func replacement(name string, old archive.Predecessor, folder bool) string {
	switch {
	case old.Unknown != nil && old.Revision.IsZero():
		return fmt.Sprintf(`could not find out what this has replaced under %q; "lanternpost log" lists the revisions; asking gave: %v`, name, old.Unknown)
	case old.Unknown != nil:
		return fmt.Sprintf(`this has replaced revision %v of %q, and could not find out whether that is a folder or a block; asking gave: %v`, old.Revision, name, old.Unknown)
	case old.Revision.IsZero() || old.IsFolder == folder:
		return ""
	case old.IsFolder:
		return fmt.Sprintf(`%q was a folder, and this block has replaced it; "lanternpost restore --revision %v" still brings the folder back`, name, old.Revision)
	}
	return fmt.Sprintf(`%q was a block, and this folder has replaced it; "lanternpost get --revision %v" still reads the block`, name, old.Revision)
}

func warnOfReplacement(name string, old archive.Predecessor, folder bool) {
	if text := replacement(name, old, folder); text != "" {
		warn("%s", text)
	}
}

// adviseReplace names the flag that lets a write go ahead which was refused for what it would replace.
func adviseReplace(err error) error {
	if errors.Is(err, archive.ErrWouldReplace) {
		return fmt.Errorf("%w; if you mean to replace it, give --replace", err)
	}
	return err
}

type versionFlag struct {
	Revision revision `placeholder:"R" help:"Use this revision of the folder instead of the newest; \"log\" lists them."`
	// MaxFolders lets through an honest folder of the first format that the cautious limit refuses. That gain was not measured. It
	// is off because the limit stops hostile folders: fifteen listings once made a restore write 49,150 folders and links in 24 s,
	// and are now refused in 0.05 s. Give it for a refused folder that you trust. See journal/verdict.md.
	MaxFolders int64 `placeholder:"N" help:"Allow up to this many folders and links. A folder in the first format, which does not count them, otherwise gets a cautious limit."`
}

// deliver is open for a command whose exit code tells of a caveat.
func (v versionFlag) deliver(ctx context.Context, g *globals, name string, flag caveatFlag, f func(*archive.Folder) error) error {
	var caveat client.Caveat
	err := v.open(ctx, g, name, func(folder *archive.Folder) error {
		caveat = folder.Block.Caveat(client.GetOptions{Revision: v.Revision.Revision})
		return f(folder)
	})
	return flag.delivered(err, caveat)
}

func (v versionFlag) open(ctx context.Context, g *globals, name string, f func(*archive.Folder) error) error {
	return g.withArchive(func(a *archive.Archive) error {
		folder, err := a.Open(ctx, name, client.GetOptions{Revision: v.Revision.Revision})
		if err != nil {
			return err
		}
		warnOfDoubts(folder.Block, v.Revision)
		if err := v.limit(folder); err != nil {
			return err
		}
		if err = f(folder); errors.Is(err, archive.ErrInflated) {
			err = fmt.Errorf("%w; if you trust it, say how many to allow with --max-folders", err)
		}
		if err != nil && folder.Block.Gap && !errors.Is(err, client.ErrGap) {
			err = fmt.Errorf("%w; %w", err, client.ErrGap)
		}
		return err
	})
}

// limit applies --max-folders. A manifest that counts its folders and links is held to that count in any case.
func (v versionFlag) limit(folder *archive.Folder) error {
	switch {
	case v.MaxFolders == 0:
	case folder.FoldersAndLinks == archive.Uncounted:
		folder.FoldersAndLinks = v.MaxFolders
	case folder.FoldersAndLinks > v.MaxFolders:
		return badInput("%q has %d folders and links, and --max-folders allows %d", folder.Name, folder.FoldersAndLinks, v.MaxFolders)
	}
	return nil
}

type addCommand struct {
	Path string `arg:"" name:"dir" path:"in" help:"The folder or file to store."`
	Name string `arg:"" help:"The name to keep it under. Each change becomes a new revision."`
	// Receipt keeps a file by which the folder can be verified offline. The gain was not measured. It is off because it needs a
	// file to write. Give it when you must be able to show later what was saved. See "Receipts" in journal/archive.md.
	Receipt string `path:"out" placeholder:"OUT" help:"Also write the folder's receipt to this file."`
	Title   string `placeholder:"TEXT" help:"A title for the folder, which later revisions keep."`
	Note    string `placeholder:"TEXT" help:"A note on this revision."`
	// Exclude, DryRun, Resend and Replace set the fields of [archive.AddOptions], which says what each gains, why it is off and when to give
	// it.
	Exclude []string `placeholder:"PATTERN" sep:"none" help:"Leave out what matches, as in .gitignore: '*.tmp' or 'cache/' at any depth, '/build' from the top, '**/old/*.{key,pem}'. A path that leads into DIR works too. If a pattern can mean two things, nothing is added. May be repeated."`
	DryRun  bool     `short:"n" help:"List what would be stored and say how much would be uploaded, but change nothing."`
	Resend  bool     `help:"Upload everything, even what the network says it has."`
	Replace bool     `help:"Go ahead even if the name holds a block, or if an empty or partly unmounted folder, or one file, would take the place of a folder with files."`
	// MendList ends the gap on the list of folders, and the warnings that come with it. The gain was not measured. It is off
	// because only the owner knows whether the list is whole: when every add erased the gap, ls left out saved folders with no
	// warning. Give it with the last of the folders that you add again after a write-off. See journal/bugs/archive-8.md.
	MendList bool `help:"Afterwards declare the list of folders whole, which ends its gap. Use it once every folder that was lost from the list has been added again."`
}

func (cmd *addCommand) Run(ctx context.Context, g *globals) error {
	dir, _, err := g.openHome()
	if err != nil {
		return err
	}
	if key := home.IdentityPath(dir); encloses(cmd.Path, key) {
		return badInput("%s holds the secret key %s, and what is added is public for good", cmd.Path, key)
	}
	return g.withArchive(func(a *archive.Archive) error {
		progress, stop := showProgress()
		o := archive.AddOptions{
			Title: cmd.Title, Note: cmd.Note, Exclude: cmd.Exclude, DryRun: cmd.DryRun, Resend: cmd.Resend, Replace: cmd.Replace, Progress: progress,
			Skipped:   func(path string) { warn("skipped %q: not a file, folder or link", path) },
			Unmatched: func(pattern string) { warn("--exclude %q matches nothing, so it leaves nothing out", pattern) },
		}
		if cmd.DryRun && !g.JSON {
			o.Added = func(e archive.Entry) { fmt.Println(entryLine(e)) }
		}
		folder, err := a.Add(ctx, cmd.Path, cmd.Name, o)
		stop()
		if errors.Is(err, wire.ErrQuota) {
			return folderOverQuota(err)
		} else if _, over := errors.AsType[*archive.QuotaError](err); over {
			return fmt.Errorf(`%w; leave something out, or have the quota raised and run "lanternpost register" with the new invitation`, err)
		} else if errors.Is(err, client.ErrConflict) {
			return fmt.Errorf(`%w; see what it has with "lanternpost ls", since to add again would put this tree in its place`, err)
		} else if err != nil {
			return resumable(ctx, adviseReplace(err), progress)
		}
		moved := progress.Moved.Load()
		result := struct {
			folderResult
			Uploaded   int64 `json:"uploaded"` // bytes of files, before compression
			Diverted   int64 `json:"diverted_chunks,omitempty"`
			Unlisted   bool  `json:"unlisted,omitempty"`
			ListGap    bool  `json:"list_gap,omitempty"`
			HardLinks  int64 `json:"hard_links_not_kept,omitempty"`
			Attributes int64 `json:"attributes_not_kept,omitempty"`
		}{describeFolder(folder), moved, progress.Diverted.Load(), folder.Unlisted != nil, folder.ListGap && !cmd.MendList, folder.Unkept.HardLinks.Count, folder.Unkept.Attributes.Count}
		warnOfAdd(folder, progress)
		if folder.MountsUnrecorded != nil {
			warn("the folder is saved, but a later add may misjudge whether its disks are mounted until you run this command again; recording its mount points gave: %v", folder.MountsUnrecorded)
		}
		if folder.TitleUnsure {
			warn("the last revision of %q could not be read, so its title is taken to be %q; if that is wrong, add it again with --title", cmd.Name, folder.Title)
		}
		if cmd.DryRun {
			return g.print(result, "would save %d files, %v, of which %v would have to be uploaded", folder.Files, size(folder.Bytes), size(moved))
		}
		warnOfReplacement(cmd.Name, folder.Replaced, true)
		warnIfLate(folder.Block)
		if err := cmd.seeToList(ctx, a, folder); err != nil {
			return err
		}
		if cmd.Receipt != "" {
			if err := writeReceipt(ctx, folder, cmd.Receipt); err != nil {
				return fmt.Errorf("revision %v is saved, but its receipt could not be written: %v", folder.Block.Revision, err)
			}
		}
		return g.print(result, "saved revision %v: %d files, %v, of which %v had to be uploaded", folder.Block.Revision, folder.Files, size(folder.Bytes), size(moved))
	})
}

// warnOfAdd says what an add has not kept, checked or mended.
func warnOfAdd(folder *archive.Folder, progress *archive.Progress) {
	if links := folder.Unkept.HardLinks; links.Count > 0 {
		warn("hard links are not kept, so restore makes a separate copy for each; this tree has %d, such as %q", links.Count, links.First)
	}
	if tagged := folder.Unkept.Attributes; tagged.Count > 0 {
		warn("extended attributes and access control lists are not kept; this tree has them on %d of its files and folders, such as %q", tagged.Count, tagged.First)
	}
	if folder.QuotaUnchecked != nil {
		warn("could not find out beforehand whether this fits in the collection's quota, if it has one: %v", folder.QuotaUnchecked)
	}
	if n := progress.Unmended.Load(); n > 0 {
		warn("%d missing chunks are saved again, but not in the same bytes as before, as when another release has compressed them; "+
			`the files are whole, but if "lanternpost findings" reports their loss, that stays until the stewards acknowledge it`, n)
	}
}

const mendListAdvice = `once every folder is listed again, "add --mend-list" ends this`

// seeToList mends the list of folders if that was asked for, and says what is still wrong with it.
func (cmd *addCommand) seeToList(ctx context.Context, a *archive.Archive, folder *archive.Folder) error {
	if folder.Unlisted != nil {
		warn("the folder is saved and can be read by its name, but ls may leave it out until you run this command again; entering it in the list gave: %v", folder.Unlisted)
	}
	if cmd.MendList {
		if err := a.MendList(ctx); err != nil {
			return fmt.Errorf("revision %v is saved, but could not %v", folder.Block.Revision, err) // not wrapped: something was written
		}
	} else if folder.ListGap {
		warn("the list of folders has a gap, and may have lost other names; %s", mendListAdvice)
	}
	return nil
}

// folderOverQuota replaces the members' advice to delete and prune, which frees none of a folder's chunks.
func folderOverQuota(err error) error {
	class := client.ErrForbidden
	if errors.Is(err, client.ErrUnknown) {
		class = client.ErrUnknown
	}
	reason, _, _ := strings.Cut(err.Error()[max(strings.Index(err.Error(), wire.ErrQuota.Error()), 0):], ";")
	return fmt.Errorf(`%w: %s; the chunks that were uploaded stay and count, and deleting a folder frees none; `+
		`have the quota raised, run "lanternpost register" with the new invitation, and run this command again to resume`, class, strings.ReplaceAll(reason, `"`, ""))
}

func resumable(ctx context.Context, err error, progress *archive.Progress) error {
	if ctx.Err() != nil && errors.Is(err, client.ErrUnknown) {
		err = fmt.Errorf("interrupted: %w: the new revision may have been saved", client.ErrUnknown)
	} else if ctx.Err() != nil {
		err = errors.New("interrupted") // and not the fault of whichever call was cut short
	}
	if progress.Moved.Load() == 0 {
		return err
	}
	return fmt.Errorf("%w; run the same command again to resume", err)
}

type restoreCommand struct {
	Name string `arg:"" help:"The name that it was added under."`
	Dir  string `arg:"" path:"" help:"The folder to write into. Files of the same names are replaced."`
	Path string `path:"once" placeholder:"P" help:"Restore only this file or folder, in its usual place below DIR."`
	versionFlag
	caveatFlag
}

func (cmd *restoreCommand) Run(ctx context.Context, g *globals) error {
	return cmd.deliver(ctx, g, cmd.Name, cmd.caveatFlag, func(folder *archive.Folder) error {
		progress, stop := showProgress()
		err := folder.Restore(ctx, cmd.Dir, archive.RestoreOptions{Path: cmd.Path, Progress: progress})
		stop()
		if err != nil {
			return resumable(ctx, err, progress)
		}
		what := fmt.Sprintf("%d files, %v", folder.Files, size(folder.Bytes))
		if cmd.Path != "" {
			what = fmt.Sprintf("%q, %v", cmd.Path, size(progress.Total.Load()))
		}
		return g.print(struct {
			folderResult
			Downloaded int64 `json:"downloaded"`
		}{describeFolder(folder), progress.Moved.Load()},
			"restored revision %v to %s: %s", folder.Block.Revision, cmd.Dir, what)
	})
}

type receiptCommand struct {
	Name   string `arg:"" help:"The name that the folder was added under."`
	Output string `short:"o" path:"out" required:"" placeholder:"FILE" help:"The file to write."`
	versionFlag
}

func (cmd *receiptCommand) Run(ctx context.Context, g *globals) error {
	return cmd.open(ctx, g, cmd.Name, func(folder *archive.Folder) error {
		if err := writeReceipt(ctx, folder, cmd.Output); err != nil {
			return err
		}
		return g.print(describeFolder(folder), "wrote the receipt for revision %v to %s", folder.Block.Revision, cmd.Output)
	})
}

func writeReceipt(ctx context.Context, folder *archive.Folder, path string) error {
	return writeFiles(outputFile{path, func(w io.Writer) error { return folder.WriteReceipt(ctx, w) }})
}

func entryLine(e archive.Entry) string {
	var length string
	path := printable(e.Path)
	switch e.Kind {
	case archive.File:
		length = size(e.Size).String()
	case archive.Dir:
		path += "/"
	case archive.Link:
		path += " -> " + printable(e.Target)
	}
	return fmt.Sprintf("%9s  %s  %s", length, e.Modified.Format("2006-01-02 15:04"), path)
}
