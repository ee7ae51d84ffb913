// Judge gives the Go verifier's verdict on each case that it reads, so that the tests in web/ can compare
// it with the verdict of the TypeScript one. Cases and verdicts are JSON values, on standard input and output.
package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"os"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/proof"
)

// A trial is a genesis file, alone or with a proof or a receipt.
type trial struct {
	Genesis        string
	Proof, Receipt []byte
	Now            proof.Time
}

func main() {
	in, out := json.NewDecoder(os.Stdin), bufio.NewWriter(os.Stdout)
	defer out.Flush()
	for {
		var t trial
		if err := in.Decode(&t); err == io.EOF {
			return
		} else if err != nil {
			log.Fatal(err)
		}
		verdict, err := t.judge()
		json.NewEncoder(out).Encode(map[string]string{"verdict": verdict, "why": fmt.Sprint(err)})
	}
}

func (t *trial) judge() (string, error) {
	genesis, err := proof.ParseGenesis([]byte(t.Genesis))
	if err != nil {
		return "refused", err
	}
	verifier := proof.NewVerifier(genesis, 1)
	var verified proof.Verified
	switch {
	case t.Receipt != nil:
		verified, err = archive.VerifyReceipt(bytes.NewReader(t.Receipt), "", verifier, t.Now)
	case t.Proof != nil:
		p := new(proof.Proof)
		if err = p.UnmarshalBinary(t.Proof); err == nil {
			verified, err = verifier.Verify(p, t.Now)
		}
	default:
		return fmt.Sprintf("network %v with %d councils", genesis.Network, len(genesis.Successions)+1), nil
	}
	if err != nil {
		return "invalid", err
	}
	p := &verified.Proof().Proposal
	return fmt.Sprintf("%v %v %v %v %v", verified.Verdict(), p.Block(), p.Revision, p.Hash(), verified.Unchecked()), nil
}
