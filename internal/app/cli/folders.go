package cli

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"strconv"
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
	*marksResult
	Others int64     `json:"folders_and_links,omitempty"` // left out if the manifest does not say
	Files  int64     `json:"files"`
	Size   int64     `json:"size"`
	Time   time.Time `json:"time,omitzero"`
	Title  string    `json:"title,omitempty"`
	Note   string    `json:"note,omitempty"`
}

func describeFolder(f *archive.Folder) folderResult {
	r := describeSummary(f.Summary())
	if f.IsBucket() {
		r.marksResult = describeMarks(f.Doubts(), f.Block.Fresh, f.Block.Anchored, false)
	}
	return r
}

func describeSummary(s archive.Summary) folderResult {
	r := folderResult{Name: s.Name, Revision: s.Revision, Files: s.Files, Size: s.Bytes, Title: s.Title, Note: s.Note}
	if s.FoldersAndLinks != archive.Uncounted {
		r.Others = s.FoldersAndLinks
	}
	if s.Revision.IsZero() { // it was a dry run
		return r
	}
	r.marksResult = describeMarks(s.Doubts().And(client.Caveat{Gap: s.Gap}), s.Fresh, s.Anchored, s.Undated)
	if s.Date != 0 {
		r.Time = jsonTime(s.Date.Std())
	}
	return r
}

func (g *globals) withArchive(f func(*archive.Archive) error) error {
	debug.SetMemoryLimit(transferHeapBytes)
	return g.connect(func(c *client.Client) error { return f(archive.New(c, g.timeout())) })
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

	takesBuckets bool // it is set by the commands that can do without a revision and a proof
}

// deliver is open for a command whose exit code tells of a caveat.
func (v versionFlag) deliver(ctx context.Context, g *globals, name string, flag caveatFlag, f func(*archive.Folder) error) error {
	var caveat client.Caveat
	err := v.open(ctx, g, name, func(folder *archive.Folder) error {
		caveat = folder.Doubts()
		return f(folder)
	})
	return flag.delivered(err, caveat)
}

func (v versionFlag) open(ctx context.Context, g *globals, name string, f func(*archive.Folder) error) error {
	return g.withArchive(func(a *archive.Archive) error {
		folder, err := a.OpenAny(ctx, name, client.GetOptions{Revision: v.Revision.Revision})
		if err != nil && v.takesBuckets {
			folder, err = v.orBucket(ctx, a, name, true, err)
		}
		if err != nil {
			return err
		}
		return v.use(folder, f)
	})
}

// use warns of a folder's caveats, and runs f.
func (v versionFlag) use(folder *archive.Folder, f func(*archive.Folder) error) (err error) {
	if folder.IsBucket() {
		warnOf("this list of objects", folder.Doubts())
	} else {
		warnOfDoubts(folder.Block)
	}
	if err := v.limit(folder); err != nil {
		return err
	}
	if err = f(folder); errors.Is(err, archive.ErrInflated) {
		err = fmt.Errorf("%w; if you trust it, say how many to allow with --max-folders", err)
	}
	return client.Caveat{Gap: folder.Block.Gap}.Qualify(err)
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
	// Exclude, Ignore, Remove, DryRun, Resend, Replace and UncheckedBags set the fields of [archive.AddOptions], which says what each gains, why it is off and when to give
	// it.
	Exclude []string `placeholder:"PATTERN" sep:"none" help:"Leave out what matches, as in .gitignore: '*.tmp' or 'cache/' at any depth, '/build' from the top, '**/old/*.{key,pem}'. A path that leads into DIR works too. If a pattern matches nothing or can mean two things, nothing is added. May be repeated."`
	Ignore  []string `placeholder:"PATTERN" sep:"none" help:"Like --exclude, for a pattern that may match nothing. May be repeated."`
	Remove  []string `placeholder:"PATH" sep:"none" help:"Confirm that the files of this folder are gone on purpose. Give its path from the top, or . for the top. May be repeated."`
	DryRun  bool     `short:"n" help:"List what would be stored and say how much would be uploaded, but change nothing."`
	Resend  bool     `help:"Upload everything, even what the network says it has."`
	Replace bool     `help:"Go ahead even if the name holds a block, or if an empty or partly emptied folder, or one file, would take the place of a folder with files, or the last revision's index cannot be read."`

	UncheckedBags bool `help:"Store BagIt bags as they are, and do not check them against their manifests."`
	// MendList ends the gap on the list of folders, and the warnings that come with it. The gain was not measured. It is off
	// because only the owner knows whether the list is whole: when every add erased the gap, ls left out saved folders with no
	// warning. Give it with the last of the folders that you add again after a write-off. See journal/bugs/archive-8.md.
	MendList bool `help:"Afterwards declare the list of folders whole, which ends its gap. Use it once every folder that was lost from the list has been added again."`
	caveatFlag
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
			Title: cmd.Title, Note: cmd.Note, Exclude: cmd.Exclude, Ignore: cmd.Ignore, Remove: cmd.Remove, DryRun: cmd.DryRun, Resend: cmd.Resend, Replace: cmd.Replace,
			UncheckedBags: cmd.UncheckedBags, Progress: progress,
			Skipped: func(path string) { warn("skipped %q: not a file, folder or link", path) },
			Unfinished: func(path string) {
				warn("skipped %q: it is a part of another file, from a restore that has not finished", path)
			},
		}
		o.Stamps = filepath.Join(dir, "stamps", fmt.Sprintf("%.16x", sha256.Sum256(fmt.Append(nil, g.Collection, cmd.Name))))
		if cmd.DryRun && !g.JSON {
			o.Added = func(e archive.Entry) { fmt.Println(entryLine(e)) }
		}
		folder, err := a.Add(ctx, cmd.Path, cmd.Name, o)
		stop()
		if errors.Is(err, wire.ErrQuota) {
			return folderOverQuota(err)
		} else if _, over := errors.AsType[*archive.QuotaError](err); over {
			return fmt.Errorf(`%w; leave something out, or have the quota raised and run "lanternpost register" with the new invitation`, err)
		} else if emptied, ok := errors.AsType[*archive.EmptiedError](err); ok {
			return fmt.Errorf("%w; if they are gone on purpose, give%s", err, removeFlags(emptied.Folders))
		} else if errors.Is(err, archive.ErrCorruptBag) || errors.Is(err, archive.ErrUncheckedBag) {
			return fmt.Errorf("%w\nnothing was saved; to store it as it is, give --unchecked-bags", err)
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
			HardLinks  int64 `json:"hard_links_not_kept,omitempty"`
			Attributes int64 `json:"attributes_not_kept,omitempty"`
		}{describeFolder(folder), moved, progress.Diverted.Load(), folder.Unkept.HardLinks.Count, folder.Unkept.Attributes.Count}
		warnOfAdd(folder, progress)
		if folder.TitleUnsure {
			warn("the last revision of %q could not be read, so its title is taken to be %q; if that is wrong, add it again with --title", cmd.Name, folder.Title)
		}
		if cmd.DryRun {
			return g.print(result, "would save %d files, %v, of which %v would have to be uploaded", folder.Files, size(folder.Bytes), size(moved))
		}
		warnOfReplacement(cmd.Name, folder.Replaced, true)
		warnOf(revisionText(folder.Block.Revision), folder.Doubts())
		if err := cmd.seeToList(ctx, a, folder); err != nil {
			return err
		}
		if cmd.Receipt != "" {
			if err := writeReceipt(ctx, folder, cmd.Receipt); err != nil {
				return fmt.Errorf("revision %v is saved, but its receipt could not be written: %v", folder.Block.Revision, err)
			}
		}
		err = g.print(result, "saved revision %v: %d files, %v, of which %v had to be uploaded", folder.Block.Revision, folder.Files, size(folder.Bytes), size(moved))
		return cmd.delivered(err, folder.Doubts())
	})
}

// removeFlags returns the flags that confirm some folders, as a shell takes them.
func removeFlags(folders []string) (flags string) {
	for _, dir := range folders {
		if strings.HasPrefix(dir, "-") {
			dir = "./" + dir
		}
		flags += " --remove " + shellWord(dir)
	}
	return flags
}

var plainWord = regexp.MustCompile(`^[\pL\pN_./+,-]+$`)

func shellWord(text string) string {
	if plainWord.MatchString(text) {
		return text
	} else if printable(text) == text {
		return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
	}
	quoted := strconv.Quote(text) // whose escapes bash knows too
	return "$'" + strings.ReplaceAll(quoted[1:len(quoted)-1], "'", `\'`) + "'"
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
		warn("entering the folder in the list gave: %v", folder.Unlisted)
	}
	if cmd.MendList {
		if err := a.MendList(ctx); err != nil {
			return fmt.Errorf("revision %v is saved, but could not %v", folder.Block.Revision, err) // not wrapped: something was written
		}
	}
	return nil
}

// folderOverQuota replaces the members' advice with what suits an add that has stopped half way.
func folderOverQuota(err error) error {
	class := client.ErrForbidden
	if errors.Is(err, client.ErrUnknown) {
		class = client.ErrUnknown
	}
	reason, _, _ := strings.Cut(err.Error()[max(strings.Index(err.Error(), wire.ErrQuota.Error()), 0):], ";")
	return fmt.Errorf(`%w: %s; the chunks that were uploaded stay and count until gc frees them; `+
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
	Name string `arg:"" help:"The name that it was added under, or s3/BUCKET, or an object or a path in that."`
	Dir  string `arg:"" path:"" help:"The folder to write into. A file there is replaced only if some revision has its bytes at that path."`
	Path string `path:"once" placeholder:"P" help:"Restore only this file or folder, in its usual place below DIR."`
	// Sync and Overwrite set the fields of [archive.RestoreOptions], which says why they are off and when to give them.
	Sync      bool `help:"Also delete what the revision does not have, by the same rule, and succeed only if DIR then matches it."`
	Overwrite bool `help:"Replace, and with --sync delete, even files whose bytes no revision has. They are then lost."`
	// Bag gains no speed. It is off because it puts the files one folder down. Give it to hand a folder to another archive. See journal/bags.md.
	Bag bool `help:"Make DIR a BagIt bag, with the files in DIR/data and the receipt as a tag file."`
	// From gains no speed. It is off because a keeper cannot show that it is up to date. Give it when the network is out of reach. See journal/keepers.md.
	From string `path:"once" placeholder:"DIR" help:"Use no network: read from the keeper that has this home. The answer is always unconfirmed."`
	versionFlag
	caveatFlag
}

// deliverKept is [versionFlag.deliver] from a keeper's home.
func (cmd *restoreCommand) deliverKept(ctx context.Context, g *globals, name string, flag caveatFlag, f func(*archive.Folder) error) error {
	a, err := g.openKept(cmd.From)
	if err != nil {
		return err
	} else if encloses(keptDir(cmd.From), cmd.Dir) || encloses(cmd.Dir, cmd.From) && cmd.Sync {
		return badInput("that would change the keeper's own files; name another folder than %s", cmd.Dir)
	}
	folder, err := a.OpenAny(ctx, name, client.GetOptions{Revision: cmd.Revision.Revision})
	if err != nil {
		return err
	}
	return flag.delivered(cmd.use(folder, f), folder.Doubts())
}

func (cmd *restoreCommand) Run(ctx context.Context, g *globals) error {
	cmd.takesBuckets = true
	deliver := cmd.deliver
	if cmd.From != "" {
		deliver = cmd.deliverKept
	}
	return deliver(ctx, g, cmd.Name, cmd.caveatFlag, func(folder *archive.Folder) error {
		progress, stop := showProgress()
		restore := folder.Restore
		if cmd.Bag {
			restore = folder.RestoreBag
		}
		err := restore(ctx, cmd.Dir, archive.RestoreOptions{Path: cmd.Path, Sync: cmd.Sync, Overwrite: cmd.Overwrite, Progress: progress})
		stop()
		result := struct {
			folderResult
			Downloaded int64    `json:"downloaded"`
			Kept       []string `json:"kept"`
		}{describeFolder(folder), progress.Moved.Load(), []string{}}
		if kept, ok := errors.AsType[*archive.KeptError](err); ok && ctx.Err() == nil {
			if result.Kept = kept.Paths; g.JSON {
				err = errors.Join(err, g.print(result, ""))
			}
			return fmt.Errorf("%w\nmove those away or add them first, or give --overwrite to lose them", err)
		} else if err != nil {
			return resumable(ctx, err, progress)
		}
		what := fmt.Sprintf("%d files, %v", folder.Files, size(folder.Bytes))
		if cmd.Path != "" {
			what = fmt.Sprintf("%q, %v", cmd.Path, size(progress.Total.Load()))
		}
		if folder.IsBucket() {
			return errors.Join(g.print(result, "restored %s to %s: %s", printable(folder.Name), cmd.Dir, what), errOfUnfit(folder))
		}
		return g.print(result, "restored revision %v to %s: %s", folder.Block.Revision, cmd.Dir, what)
	})
}

type receiptCommand struct {
	Name   string `arg:"" help:"The name that the folder was added under, or s3/BUCKET/KEY."`
	Output string `short:"o" path:"out" required:"" placeholder:"FILE" help:"The file to write."`
	versionFlag
	caveatFlag
}

func (cmd *receiptCommand) Run(ctx context.Context, g *globals) error {
	return cmd.deliver(ctx, g, cmd.Name, cmd.caveatFlag, func(folder *archive.Folder) error {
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
