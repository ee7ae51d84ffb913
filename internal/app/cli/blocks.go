package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/wire/shelf"
	"lanternpost.org/lanternpost/proof"
)

// revisionResult is one revision, as put and log print it.
type revisionResult struct {
	Revision proof.Revision `json:"revision"`
	Size     int            `json:"size"`
	Deleted  bool           `json:"deleted,omitempty"`
	caveatResult
}

func resultOf(b *client.Block) revisionResult {
	caveat := b.Doubts()
	caveat.Gap, caveat.Undated = b.Gap, b.Undated // which are shown even where they are no caveat
	return revisionResult{b.Revision, b.Size, b.Deleted, caveatResult(caveat)}
}

func (r revisionResult) String() string {
	if r.Deleted {
		return fmt.Sprintf("%v\tdeleted", r.Revision)
	}
	return fmt.Sprintf("%v\t%v", r.Revision, size(r.Size))
}

type proofFlag struct {
	// Proof keeps the revision's proof, which can then be verified offline. The gain was not measured. It is off because it needs a
	// file to write. Give it when you must be able to show later what was saved. See journal/proof-format.md, which covers the
	// proof and not this flag.
	Proof string `path:"out" placeholder:"OUT" help:"Write the revision's proof to this file."`
}

func (f proofFlag) export(b *client.Block) error {
	if f.Proof == "" {
		return nil
	}
	file, err := b.Proof.MarshalBinary()
	if err == nil {
		err = writeFiles(fileOf(f.Proof, file))
	}
	if err != nil {
		// Not wrapped: the exit code for bad input would say that nothing was done.
		return fmt.Errorf("the network has revision %v, but its proof could not be written: %v", b.Revision, err)
	}
	return nil
}

type putCommand struct {
	Name string `arg:"" help:"The block's name."`
	File string `arg:"" path:"in" help:"The file with its bytes, or - for stdin."`
	// IfRevision and IfAbsent keep a write from replacing a revision that the writer has not seen. [client.PutOptions] says why
	// they are off and when to give them. The gain was not measured. See journal/gaps.md and journal/revocation.md.
	IfRevision revision `xor:"condition" placeholder:"R" help:"Only if this is still the newest revision."`
	IfAbsent   bool     `xor:"condition" help:"Only if there is no such block."`
	// Replace lets a block hide a folder. It gains no speed. It is off because a
	// mistyped name would hide a folder. Give it when you mean that. See journal/replacing.md.
	Replace bool `help:"Write even if the name holds a folder."`
	caveatFlag
	proofFlag
}

// Run catches no signal until it has its input, or Ctrl-C would not end a wait for stdin.
func (cmd *putCommand) Run(g *globals) error {
	data, err := readAtMost(cmd.File, proof.MaxBlockBytes)
	if err != nil {
		return err
	}
	typed := cmd.File
	if typed == "-" {
		typed = os.Stdin.Name() // a link to the file, if it is one
	}
	if len(data) > proof.MaxBlockBytes {
		return fmt.Errorf(`%w; "lanternpost add" stores a file of any size`, client.ErrTooLarge)
	} else if what := home.SecretIn(data, typed, home.RealPath(typed)); what != "" {
		return badInput("%q is %s, and whoever can reach the network can read a block", cmd.File, what)
	}
	ctx := interruptible()
	return g.connect(func(c *client.Client) error {
		if err := g.refuseObject(ctx, c, cmd.Name, "write it through the S3 gateway"); err != nil {
			return err
		}
		a := archive.New(c, g.timeout())
		o := client.PutOptions{IfRevision: cmd.IfRevision.Revision, IfAbsent: cmd.IfAbsent}
		put := func() (*client.Block, error) {
			ctx, cancel := g.bound(ctx)
			defer cancel()
			return c.Put(ctx, cmd.Name, data, o)
		}
		var b *client.Block
		var old archive.Predecessor
		if cmd.Replace || cmd.IfAbsent {
			b, old, err = a.Replace(ctx, cmd.Name, put)
		} else if o.Guard, err = a.Guard(ctx, cmd.Name); err == nil {
			b, err = put()
		}
		if err != nil {
			return adviseReplace(err)
		}
		warnOfReplacement(cmd.Name, old, false)
		warnOfDoubts(b)
		if err := cmd.export(b); err != nil {
			return err
		}
		if b.Gap {
			warn("%v, so the condition was judged without what its lost terms saved; if that returns and clashes with this write, \"lanternpost findings\" will say so", client.ErrGap)
		}
		return cmd.delivered(g.print(resultOf(b), "saved revision %v (%v)", b.Revision, size(b.Size)), b.Doubts())
	})
}

type getCommand struct {
	Name     string   `arg:"" help:"The block's name."`
	Output   string   `short:"o" path:"out" default:"-" placeholder:"FILE" help:"Write the bytes here instead of to stdout."`
	Revision revision `placeholder:"R" help:"Read this revision instead of the newest."`
	// Strict makes sure that exit code 0 means the newest revision. That gain was not measured. It is off because it refuses reads
	// that could be answered with a warning, such as those of a block with a gap. Give it when an old revision is worse than none.
	// See journal/gaps.md.
	Strict bool `help:"Refuse unless the cohort confirms that the revision is the newest."`
	caveatFlag
	proofFlag
}

func (cmd *getCommand) Run(ctx context.Context, g *globals) error {
	if g.JSON && cmd.Output == "-" {
		return badInput("--json needs -o FILE, or the bytes and the JSON would share stdout")
	} else if cmd.Output == "-" && isStdout(cmd.Proof) {
		return badInput("that --proof needs -o FILE, or the bytes and the proof would share stdout")
	}
	return g.call(ctx, func(ctx context.Context, c *client.Client) error {
		if err := g.refuseObject(ctx, c, cmd.Name, `"lanternpost cat" reads it`); err != nil {
			return err
		}
		b, err := c.Get(ctx, cmd.Name, client.GetOptions{Revision: cmd.Revision.Revision, Strict: cmd.Strict})
		if err != nil {
			return err
		}
		warnOfDoubts(b)
		return cmd.delivered(cmd.deliver(g, b), b.Doubts())
	})
}

func (cmd *getCommand) deliver(g *globals, b *client.Block) error {
	if cmd.Output == "-" {
		err := cmd.export(b)
		if err == nil {
			_, err = os.Stdout.Write(b.Data)
		}
		return err
	}
	if err := cmd.save(b); err != nil {
		return err
	}
	return g.print(struct {
		revisionResult
		Fresh    bool `json:"fresh"`
		Anchored bool `json:"anchored"`
		Forked   bool `json:"forked"`
		Gap      bool `json:"gap"`
	}{resultOf(b), b.Fresh, b.Anchored, b.Forked, b.Gap}, "wrote revision %v (%v) to %s", b.Revision, size(b.Size), cmd.Output)
}

// save writes the bytes and the proof together, so that a failure leaves an older pair as it was.
func (cmd *getCommand) save(b *client.Block) error {
	files := []outputFile{fileOf(cmd.Output, b.Data)}
	if cmd.Proof != "" {
		file, err := b.Proof.MarshalBinary()
		if err != nil {
			return err
		}
		files = append(files, fileOf(cmd.Proof, file))
	}
	return writeFiles(files...)
}

type deleteCommand struct {
	Name string `arg:"" help:"The block's name."`
	// IfRevision makes the delete conditional, as it does a put. See [client.PutOptions].
	IfRevision revision `placeholder:"R" help:"Only if this is still the newest revision."`
	caveatFlag
	proofFlag
}

func (cmd *deleteCommand) Run(whole context.Context, g *globals) error {
	return g.call(whole, func(ctx context.Context, c *client.Client) error {
		if err := g.resolve(ctx, c, &cmd.Name); err != nil {
			return err
		}
		if err := g.refusePart(ctx, c, cmd.Name); err != nil {
			return err
		}
		b, err := c.Delete(ctx, cmd.Name, client.PutOptions{IfRevision: cmd.IfRevision.Revision})
		if err != nil {
			return err
		}
		warnOfDoubts(b)
		if err := cmd.export(b); err != nil {
			return err
		}
		if history, err := c.Log(ctx, cmd.Name); err == nil && len(history) == 1 {
			warn(`there was nothing named %q; "lanternpost ls --blocks" lists the names`, cmd.Name)
		}
		defer g.tendOrWarn(whole, c, cmd.Name)
		return cmd.delivered(g.print(resultOf(b), "deleted at revision %v", b.Revision), b.Doubts())
	})
}

// refusePart is for a name that has nothing of its own to delete, and that reads as a part of a folder or as a bucket. That would stay public.
func (g *globals) refusePart(ctx context.Context, c *client.Client, name string) error {
	if !strings.Contains(name, "/") || shelf.Stem(name) != name {
		return nil
	}
	isAbsent := func(name string) bool {
		_, err := c.AllowCaveats().Get(ctx, name, client.GetOptions{NoBytes: true})
		return errors.Is(err, client.ErrAbsent)
	}
	if !isAbsent(name) {
		return nil
	}
	log, err := c.AllowCaveats().LogWith(ctx, name, client.LogOptions{Hidden: true})
	if err != nil && !errors.Is(err, client.ErrAbsent) || slices.ContainsFunc(log, func(b *client.Block) bool { return !b.Deleted }) {
		return nil
	}
	if bucket, ok := strings.CutPrefix(strings.TrimRight(name, "/"), shelf.Objects); ok && !strings.Contains(bucket, "/") && !isAbsent(shelf.Name(c.Collection(), shelf.Buckets+bucket)) {
		return badInput("%q is a bucket, and nothing was deleted; delete its objects as %sBUCKET/KEY, or through the S3 gateway", name, shelf.Objects)
	}
	var parents []string
	for i, r := range name {
		if r == '/' && i > 0 && !isAbsent(name[:i]) {
			parents = append(parents, name[:i])
		}
	}
	if len(parents) == 0 {
		return nil
	}
	folders, err := archive.New(c, g.timeout()).AddedAmong(ctx, parents)
	if err != nil {
		return fmt.Errorf("could not find out whether %q is a part of a folder: %w", name, err)
	} else if len(folders) > 0 {
		return badInput(`no block is named %q, and nothing was deleted; to take a file out of the folder %q, add that again without it and prune the older revisions, or else delete the whole folder by that name`, name, folders[len(folders)-1])
	}
	return nil
}

type pruneCommand struct {
	Name     string   `arg:"" help:"The block's name."`
	KeepFrom revision `required:"" placeholder:"R" help:"The oldest revision to keep."`
	// DryRun shows what a prune would drop, before it is gone for good. The gain was not measured. It is off because the command
	// then prunes nothing. Give it first if you are unsure of --keep-from. No journal entry covers the choice;
	// journal/bugs/archive-46.md and journal/bugs/archive-60.md are about its warnings.
	DryRun bool `short:"n" help:"List the revisions that would go, and change nothing."`
	recoveryFlag
	caveatFlag
}

func (cmd *pruneCommand) Run(whole context.Context, g *globals) error {
	return cmd.connect(whole, g, func(c *client.Client) error {
		ctx, cancel := g.bound(whole)
		defer cancel()
		if err := g.resolve(ctx, c, &cmd.Name); err != nil {
			return err
		}
		history, err := c.Log(ctx, cmd.Name)
		if err != nil {
			return err
		}
		// Insisting on a revision that exists keeps a slip of the finger from taking more.
		kept := 0 // through the last entry of that revision, since a fork has two
		for i, b := range history {
			if b.Revision == cmd.KeepFrom.Revision {
				kept = i + 1
			}
		}
		if kept == 0 {
			return fmt.Errorf("revision %v of %q: %w", cmd.KeepFrom, cmd.Name, errNotIn(history))
		}
		warnOfHistory(history)
		if caveat := listCaveat(history); cmd.DryRun && g.JSON && kept == len(history) && caveat.Err() != nil {
			return errSeemsEmpty("the list of revisions that would go", caveat)
		} else if cmd.DryRun {
			return cmd.delivered(g.printVersions(history[kept:], nil, caveat), client.LogCaveat(history))
		}
		b, err := c.Prune(ctx, cmd.Name, cmd.KeepFrom.Revision)
		if err != nil {
			return err
		}
		var left error
		if b.Erases() {
			left = g.eraseChunks(whole, c, cmd.Name)
		} else {
			defer g.tendOrWarn(whole, c, cmd.Name)
		}
		warnOfDoubts(b)
		pruned := len(history) - kept
		b.Gap = b.Gap || history[0].ListGap
		fate := `; they are hidden, and "lanternpost gc" erases them after the retention, unless you cancel`
		if b.Erases() {
			fate = ""
		}
		err = g.print(struct {
			revisionResult
			Pruned int  `json:"pruned"`
			Erased bool `json:"erased"`
		}{resultOf(b), pruned, b.Erases() && left == nil}, "pruned %d revisions, by the order in revision %v%s", pruned, b.Revision, fate)
		return cmd.delivered(cmp.Or(err, left), b.Doubts())
	})
}

// errNotIn returns the error for a revision that a block's list does not have.
func errNotIn(history []*client.Block) error {
	caveat, err := listCaveat(history), client.ErrNoRevision
	if caveat.Unconfirmed {
		err = fmt.Errorf("%w: it is not listed, but the list is unconfirmed", client.ErrRefused)
	}
	return caveat.Qualify(err)
}
