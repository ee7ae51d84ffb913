package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime/debug"
	"strings"
	"time"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

type verifyCommand struct {
	Proof string  `arg:"" path:"in" help:"A proof, or a folder's receipt."`
	File  *string `arg:"" path:"in" optional:"" help:"The block's bytes, or the folder, to check against it."`
	// Refresh settles an unchecked proof. It is off because verify otherwise opens no socket, and needs no network to be left.
	// Give it when the verdict is "unchecked". See journal/bridges.md.
	Refresh bool `help:"Ask the stewards for the changes of stewards and the bridges that an unchecked proof needs."`
	caveatFlag
}

// unchecked takes the place of a verdict where the file and the genesis are of different councils.
const unchecked = "unchecked"

// verifyResult names a block only when its proof holds.
type verifyResult struct {
	Verdict    string    `json:"verdict"`
	Revision   string    `json:"revision"`
	Collection proof.Key `json:"collection,omitzero"`
	Name       string    `json:"name,omitempty"`
	Deleted    bool      `json:"deleted,omitempty"`
	Time       time.Time `json:"time,omitzero"` // by its writer's clock
	Writer     proof.Key `json:"writer,omitzero"`
	Files      *int64    `json:"files,omitempty"` // in a receipt
	Compared   bool      `json:"compared"`        // with a file or a folder

	Differences []differenceResult `json:"differences,omitempty"`
}

func (cmd *verifyCommand) Run(g *globals) error {
	if cmd.File != nil && *cmd.File == "" { // a script's unset variable must not pass for bytes that were checked
		return badInput("the file's name is empty")
	}
	if !cmd.Refresh {
		genesis, err := g.genesis()
		if err != nil {
			return err
		}
		return cmd.judge(g, genesis, nil)
	}
	return g.dial(func(c *client.Client) error {
		ctx, cancel := g.bound(context.Background())
		defer cancel()
		genesis, err := c.Network().FollowStewards(ctx)
		if err != nil {
			return err
		}
		return cmd.judge(g, genesis, func(p *proof.Proof) (proof.Verified, error) {
			ctx, cancel := g.bound(context.Background()) // the files may have taken long
			defer cancel()
			return c.Network().Bridge(ctx, p)
		})
	})
}

// judge prints the verdict. If bridge is set, it fetches what a proof lacks.
func (cmd *verifyCommand) judge(g *globals, genesis *proof.Genesis, bridge func(*proof.Proof) (proof.Verified, error)) error {
	var against string
	if cmd.File != nil {
		against = *cmd.File
	}
	verifier := proof.NewVerifier(genesis, 1)
	verified, folder, err := cmd.verify(against, verifier, proof.At(time.Now()))
	if err == nil {
		err = verified.CheckBridges()
	}
	if pair := verifier.Equivocation(); pair != nil {
		warn("the stewards have signed two different epochs numbered %d, so the ledger has two histories", pair[0].Number)
	}
	if err == nil && g.Collection != nil && *g.Collection != verified.Proof().Proposal.Collection {
		err = fmt.Errorf("%w: it is for the collection %v", proof.ErrInvalid, verified.Proof().Proposal.Collection)
	}
	isUnchecked := verified.Unchecked()
	if err == nil && isUnchecked && bridge != nil && verified.Verdict() == proof.Unanchored {
		verified, err = bridge(verified.Proof())
		isUnchecked = false
	}
	if unknown, ok := errors.AsType[*proof.UnknownCouncilError](err); ok && !unknown.Altered() {
		err = fmt.Errorf("%w: nothing was checked, since the proof is %v; %s", client.ErrRefused, proof.ErrUnknownCouncil, cmd.cure())
		return errors.Join(err, g.print(verifyResult{Verdict: unchecked}, unchecked))
	} else if exitCode(err) == exitInvalid {
		return errors.Join(err, g.printInvalid(err))
	} else if err != nil {
		return err
	}

	p, verdict := &verified.Proof().Proposal, verified.Verdict().String()
	caveat := client.Caveat{Unanchored: verified.Verdict() == proof.Unanchored}
	switch {
	case isUnchecked:
		verdict, caveat = unchecked, client.Caveat{Unconfirmed: true}
		warn("the proof's signatures are right, but the stewards have changed, and no bridge between its stewards and those of the genesis file could be checked; %s", cmd.cure())
	case verified.Verdict() == proof.Undated:
		warn("the proof is valid, but not yet dated: it has no stamp to show that it was made in its term; a copy exported %v or more after the write will have one", 2*genesis.Timing.Stamp.Std())
	default:
		warnOf(revisionText(p.Revision), caveat)
	}
	var tombstone string
	if p.Deleted {
		tombstone = ", which deletes it"
	}
	r := verifyResult{
		Verdict: verdict, Revision: p.Revision.String(), Collection: p.Collection, Name: p.Name, Deleted: p.Deleted,
		Time: dateOf(verified.Proof(), folder), Writer: p.Writer(), Compared: against != "",
	}
	content, comparison := size(p.Size).String(), "no files were compared with it"
	if folder != nil {
		r.Files, content = &folder.Files, fmt.Sprintf("%d files, %v", folder.Files, size(folder.Bytes))
	}
	if r.Compared {
		comparison = printable(against) + " matches it"
	}
	err = g.print(r, "%v: revision %v of %q in collection %v%s\n%s, written at %s by %s and signed by %d members; %s",
		r.Verdict, r.Revision, r.Name, r.Collection, tombstone, content, dateText(r.Time), r.Writer.Short(), len(verified.Proof().Votes.Signatures), comparison)
	return cmd.delivered(err, caveat)
}

// cure says what to do about an unchecked proof.
func (cmd *verifyCommand) cure() string {
	if cmd.Refresh {
		return "the stewards who answered know of no such change"
	}
	return "give --refresh, or use the newest genesis file and a proof that was exported since"
}

// printInvalid prints that verdict, with every difference if the files are at fault.
func (g *globals) printInvalid(cause error) error {
	r, lines := verifyResult{Verdict: proof.Invalid.String()}, []string{proof.Invalid.String()}
	if mismatch, ok := errors.AsType[*archive.Mismatch](cause); ok {
		r.Compared = true
		for _, d := range mismatch.Differences {
			r.Differences, lines = append(r.Differences, describeDifference(d)), append(lines, differenceLine(d))
		}
	}
	return g.print(r, "%s", strings.Join(lines, "\n"))
}

func (cmd *verifyCommand) verify(against string, v *proof.Verifier, now proof.Time) (none proof.Verified, _ *archive.Manifest, err error) {
	input, err := openInput(cmd.Proof)
	if err != nil {
		return none, nil, err
	}
	defer input.Close()
	r := bufio.NewReader(input)
	if archive.IsReceipt(r) {
		debug.SetMemoryLimit(transferHeapBytes)
		return archive.VerifyFolder(r, against, v, now)
	}

	file, err := io.ReadAll(io.LimitReader(r, proof.MaxProofBytes+1))
	if err != nil {
		return none, nil, err
	}
	p := new(proof.Proof)
	if err := p.UnmarshalBinary(file); err != nil {
		return none, nil, err
	}
	verified, err := v.Verify(p, now)
	if err != nil || against == "" {
		return verified, nil, err
	}
	data, err := readAtMost(against, proof.MaxBlockBytes)
	if err != nil {
		return none, nil, err
	}
	return verified, nil, p.Proposal.CheckContent(data)
}
