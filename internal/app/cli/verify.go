package cli

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"runtime/debug"
	"strings"
	"time"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/proof"
)

type verifyCommand struct {
	Proof string  `arg:"" help:"A proof, or a folder's receipt."`
	File  *string `arg:"" optional:"" help:"The block's bytes, or the folder, to check against it."`
}

// verifyResult names a block only when its proof holds.
type verifyResult struct {
	Verdict    proof.Verdict `json:"verdict"`
	Revision   string        `json:"revision"`
	Collection proof.Key     `json:"collection,omitzero"`
	Name       string        `json:"name,omitempty"`
	Deleted    bool          `json:"deleted,omitempty"`
	Time       time.Time     `json:"time,omitzero"` // by its writer's clock
	Writer     proof.Key     `json:"writer,omitzero"`
	Files      *int64        `json:"files,omitempty"` // in a receipt
	Compared   bool          `json:"compared"`        // with a file or a folder

	Differences []differenceResult `json:"differences,omitempty"`
}

func (cmd *verifyCommand) Run(g *globals) error {
	var against string
	if cmd.File != nil {
		against = *cmd.File
		if against == "" { // a script's unset variable must not pass for bytes that were checked
			return badInput("the file's name is empty")
		}
	}
	genesis, err := g.genesis()
	if err != nil {
		return err
	}
	verifier := proof.NewVerifier(genesis, 1)
	verified, folder, err := cmd.verify(against, verifier, proof.At(time.Now()))
	if pair := verifier.Equivocation(); pair != nil {
		warn("the stewards have signed two different epochs numbered %d, so the ledger has two histories", pair[0].Number)
	}
	if err == nil && g.Collection != nil && *g.Collection != verified.Proof().Proposal.Collection {
		err = fmt.Errorf("%w: it is for the collection %v", proof.ErrInvalid, verified.Proof().Proposal.Collection)
	}
	if err != nil {
		if exitCode(err) == exitInvalid {
			return errors.Join(err, g.printInvalid(err))
		}
		return err
	}

	p := &verified.Proof().Proposal
	switch verified.Verdict() {
	case proof.Unanchored:
		warn("the proof is valid, but nothing shows that it was made in its term: it lacks a timely stamp, or a bridge from stewards who have retired; a copy exported now may have them")
	case proof.Undated:
		warn("the proof is valid, but not yet dated: it has no stamp to show that it was made in its term; a copy exported %v or more after the write will have one", 2*genesis.Timing.Stamp.Std())
	}
	var tombstone string
	if p.Deleted {
		tombstone = ", which deletes it"
	}
	r := verifyResult{
		Verdict: verified.Verdict(), Revision: p.Revision.String(), Collection: p.Collection, Name: p.Name, Deleted: p.Deleted,
		Time: dateOf(verified.Proof(), folder), Writer: p.Writer(), Compared: against != "",
	}
	content, comparison := size(p.Size).String(), "no files were compared with it"
	if folder != nil {
		r.Files, content = &folder.Files, fmt.Sprintf("%d files, %v", folder.Files, size(folder.Bytes))
	}
	if r.Compared {
		comparison = printable(against) + " matches it"
	}
	return g.print(r, "%v: revision %v of %q in collection %v%s\n%s, written at %s by %s and signed by %d members; %s",
		r.Verdict, r.Revision, r.Name, r.Collection, tombstone, content, dateText(r.Time), r.Writer.Short(), len(verified.Proof().Votes.Signatures), comparison)
}

// printInvalid prints that verdict, with every difference if the files are at fault.
func (g *globals) printInvalid(cause error) error {
	r, lines := verifyResult{Verdict: proof.Invalid}, []string{proof.Invalid.String()}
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
