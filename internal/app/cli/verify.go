package cli

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"runtime/debug"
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
	verified, err := cmd.verify(against, verifier, proof.At(time.Now()))
	if err == nil {
		err = verified.CheckBridges()
	}
	if pair := verifier.Equivocation(); pair != nil {
		warn("the stewards have signed two different epochs numbered %d, so the ledger has two histories", pair[0].Number)
	}
	if err == nil && g.Collection != nil && *g.Collection != verified.Proof().Proposal.Collection {
		err = fmt.Errorf("%w: it is for the collection %v", proof.ErrInvalid, verified.Proof().Proposal.Collection)
	}
	if err != nil {
		if exitCode(err) == exitInvalid {
			return errors.Join(err, g.print(verifyResult{Verdict: proof.Invalid}, "%v", proof.Invalid))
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
	return g.print(verifyResult{verified.Verdict(), p.Revision.String(), p.Collection, p.Name, p.Deleted},
		"%v: revision %v of %q in collection %v%s", verified.Verdict(), p.Revision, p.Name, p.Collection, tombstone)
}

func (cmd *verifyCommand) verify(against string, v *proof.Verifier, now proof.Time) (none proof.Verified, err error) {
	input, err := openInput(cmd.Proof)
	if err != nil {
		return none, err
	}
	defer input.Close()
	r := bufio.NewReader(input)
	if archive.IsReceipt(r) {
		debug.SetMemoryLimit(transferHeapBytes)
		return archive.VerifyReceipt(r, against, v, now)
	}

	file, err := io.ReadAll(io.LimitReader(r, proof.MaxProofBytes+1))
	if err != nil {
		return none, err
	}
	p := new(proof.Proof)
	if err := p.UnmarshalBinary(file); err != nil {
		return none, err
	}
	verified, err := v.Verify(p, now)
	if err != nil || against == "" {
		return verified, err
	}
	data, err := readAtMost(against, proof.MaxBlockBytes)
	if err != nil {
		return none, err
	}
	return verified, p.Proposal.CheckContent(data)
}
