package cli

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/proof"
)

// revisionResult is one revision, as put and log print it.
type revisionResult struct {
	Revision proof.Revision `json:"revision"`
	Size     int            `json:"size"`
	Deleted  bool           `json:"deleted,omitempty"`
	Gap      bool           `json:"gap,omitempty"`

	Undated    bool `json:"undated,omitempty"`
	Unanchored bool `json:"unanchored,omitempty"`
}

func resultOf(b *client.Block) revisionResult {
	return revisionResult{b.Revision, b.Size, b.Deleted, b.Gap, b.Undated, b.Unanchored()}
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
	// Replace lets a block hide a folder, and saves the read that looks for one. That gain was not measured. It is off because a
	// mistyped name would hide a folder. Give it when you mean that. See journal/replacing.md.
	Replace bool `help:"Write even if the name holds a folder."`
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
		a := archive.New(c, g.timeout())
		put := a.PutBlock
		if cmd.Replace || cmd.IfAbsent {
			put = a.Replace
		}
		b, old, err := put(ctx, cmd.Name, func() (*client.Block, error) {
			ctx, cancel := g.bound(ctx)
			defer cancel()
			return c.Put(ctx, cmd.Name, data, client.PutOptions{IfRevision: cmd.IfRevision.Revision, IfAbsent: cmd.IfAbsent})
		})
		if err != nil {
			return adviseReplace(err)
		}
		warnOfReplacement(cmd.Name, old, false)
		warnIfLate(b)
		if err := cmd.export(b); err != nil {
			return err
		}
		if b.Gap {
			warn("%v, so the condition was judged without what its lost terms saved; if that returns and clashes with this write, \"lanternpost findings\" will say so", client.ErrGap)
		}
		return g.print(resultOf(b), "saved revision %v (%v)", b.Revision, size(b.Size))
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
		o := client.GetOptions{Revision: cmd.Revision.Revision, Strict: cmd.Strict}
		b, err := c.Get(ctx, cmd.Name, o)
		if err != nil {
			return err
		}
		warnOfDoubts(b, cmd.Revision)
		return cmd.delivered(cmd.deliver(g, b), b.Caveat(o))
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
		Unsure   bool `json:"unconfirmed,omitempty"`
		Forked   bool `json:"forked"`
		Gap      bool `json:"gap"`
	}{resultOf(b), b.Fresh, b.Anchored, b.Unsure, b.Forked, b.Gap}, "wrote revision %v (%v) to %s", b.Revision, size(b.Size), cmd.Output)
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

func warnOfDoubts(b *client.Block, asked revision) {
	for _, doubt := range doubtsOf(b, asked) {
		warn("%s", doubt)
	}
}

// doubtsOf says what is not known about a proven revision.
func doubtsOf(b *client.Block, asked revision) (doubts []string) {
	if b.Gap {
		doubts = append(doubts, gapAfter(b.Revision))
	} else if !b.Fresh && asked.IsZero() {
		doubts = append(doubts, fmt.Sprintf("revision %v is unconfirmed: it is proven, but there may be a newer one", b.Revision))
	}
	if b.Unsure && !asked.IsZero() {
		doubts = append(doubts, fmt.Sprintf("revision %v is unconfirmed: it is proven, but too few members could say whether it has been pruned, or has missed its stamp", b.Revision))
	}
	return append(doubts, marksOf(b.Revision, b.Forked, b.Unanchored())...)
}

// marksOf puts a revision's marks into words.
func marksOf(r proof.Revision, forked, unanchored bool) (doubts []string) {
	if unanchored {
		doubts = append(doubts, fmt.Sprintf("revision %v is unanchored: its proof is valid, but nothing shows when it was made", r))
	}
	if forked {
		doubts = append(doubts, fmt.Sprintf("revision %v is forked: its cohort also signed other bytes; see \"lanternpost findings\"", r))
	}
	return doubts
}

// warnIfLate tells a writer whose revision is not sure to get its stamp.
func warnIfLate(saved *client.Block) {
	if !saved.Anchored {
		warn("revision %v is saved, but perhaps too late for its stamp, so that readers find it unanchored; run the command again to save one that is in time", saved.Revision)
	}
}

func warnOfGap(after proof.Revision) { warn("%s", gapAfter(after)) }

func gapAfter(r proof.Revision) string {
	return fmt.Sprintf("%v: revisions after %v may have been saved and lost; see \"lanternpost findings\"", client.ErrGap, r)
}

type logCommand struct {
	Name string `arg:"" help:"The block's name."`
	caveatFlag
}

func (cmd *logCommand) Run(ctx context.Context, g *globals) error {
	return g.call(ctx, func(ctx context.Context, c *client.Client) error {
		history, err := c.Log(ctx, cmd.Name)
		if err != nil {
			return err
		}
		warnOfHistory(history)
		return cmd.delivered(g.printHistory(history, history[0].Settled), client.LogCaveat(history))
	})
}

// warnOfHistory says what is not known about a block's list of revisions.
func warnOfHistory(history []*client.Block) {
	warnOfListGap(history)
	if !history[0].Settled {
		warn("this list is unconfirmed: each revision in it is proven, but others may be missing, newer or older")
	}
	for _, b := range history {
		for _, doubt := range marksOf(b.Revision, b.Forked, b.Unanchored()) {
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

// printHistory marks each revision as unconfirmed if the list that it comes from is.
// If that list has a gap, the oldest says so, even if it was written since.
func (g *globals) printHistory(history []*client.Block, confirmed bool) error {
	type result struct {
		revisionResult
		Unconfirmed bool `json:"unconfirmed,omitempty"`
		Forked      bool `json:"forked,omitempty"`
	}
	results, lines := make([]result, len(history)), make([]string, len(history))
	for i, b := range history {
		results[i] = result{resultOf(b), !confirmed, b.Forked}
		results[i].Gap = b.Gap || b.ListGap && i == len(history)-1
		lines[i] = results[i].String()
	}
	return g.print(results, "%s", strings.Join(lines, "\n"))
}

type deleteCommand struct {
	Name string `arg:"" help:"The block's name."`
	// IfRevision makes the delete conditional, as it does a put. See [client.PutOptions].
	IfRevision revision `placeholder:"R" help:"Only if this is still the newest revision."`
	proofFlag
}

func (cmd *deleteCommand) Run(ctx context.Context, g *globals) error {
	return g.call(ctx, func(ctx context.Context, c *client.Client) error {
		b, err := c.Delete(ctx, cmd.Name, client.PutOptions{IfRevision: cmd.IfRevision.Revision})
		if err != nil {
			return err
		}
		warnIfLate(b)
		if err := cmd.export(b); err != nil {
			return err
		}
		defer g.warnOfChunks(ctx, c, cmd.Name)
		return g.print(resultOf(b), "deleted at revision %v", b.Revision)
	})
}

type pruneCommand struct {
	Name     string   `arg:"" help:"The block's name."`
	KeepFrom revision `required:"" placeholder:"R" help:"The oldest revision to keep."`
	// DryRun shows what a prune would drop, before it is gone for good. The gain was not measured. It is off because the command
	// then prunes nothing. Give it first if you are unsure of --keep-from. No journal entry covers the choice;
	// journal/bugs/archive-46.md and journal/bugs/archive-60.md are about its warnings.
	DryRun bool `short:"n" help:"List the revisions that would go, and change nothing."`
}

func (cmd *pruneCommand) Run(ctx context.Context, g *globals) error {
	return g.call(ctx, func(ctx context.Context, c *client.Client) error {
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
		if !history[0].Settled {
			warn("the list of revisions is unconfirmed, so there may be more below %v than are shown or counted", cmd.KeepFrom)
		}
		warnOfListGap(history)
		gap := history[0].ListGap
		if cmd.DryRun && g.JSON && kept == len(history) && (gap || !history[0].Settled) {
			return errSeemsEmpty("the list of revisions that would go", gap)
		} else if cmd.DryRun {
			defer g.warnOfChunks(ctx, c, cmd.Name)
			return g.printHistory(history[kept:], history[0].Settled)
		}
		b, err := c.Prune(ctx, cmd.Name, cmd.KeepFrom.Revision)
		if err != nil {
			return err
		}
		defer g.warnOfChunks(ctx, c, cmd.Name)
		warnIfLate(b)
		pruned := len(history) - kept
		b.Gap = b.Gap || gap
		return g.print(struct {
			revisionResult
			Pruned int `json:"pruned"`
		}{resultOf(b), pruned}, "pruned %d revisions, by the order in revision %v", pruned, b.Revision)
	})
}

// errNotIn returns the error for a revision that a block's list does not have.
func errNotIn(history []*client.Block) error {
	err := client.ErrNoRevision
	if !history[0].Settled {
		err = fmt.Errorf("%w: it is not listed, but the list is unconfirmed", client.ErrRefused)
	}
	if history[0].ListGap {
		return fmt.Errorf("%w; %w", err, client.ErrGap)
	}
	return err
}
