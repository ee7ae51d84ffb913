package proof_test

import (
	"bytes"
	"os"
	"testing"

	"lanternpost.org/lanternpost/proof"
)

// The files in testdata/753a175 came from a running network of that commit's programs.
// Nothing can make them again, and they must verify for ever.
func TestProofsMadeBy753a175StillVerify(t *testing.T) {
	read := func(name string) []byte {
		b, err := os.ReadFile("testdata/753a175/" + name)
		if err != nil {
			t.Fatal(err)
		}
		return b
	}
	g, err := proof.ParseGenesis(read("genesis.json"))
	if err != nil {
		t.Fatal(err)
	}
	for _, tc := range []struct {
		file, revision, content string
		aCenturyLater           proof.Verdict
	}{
		{"plain.proof", "2.12896931", "first draft\n", proof.Unanchored},
		{"conditional.proof", "2.13053882", "fair copy\n", proof.Unanchored},
		{"created.proof", "2.13090047", "a map\n", proof.Unanchored},
		{"stamped.proof", "2.13090047", "a map\n", proof.Anchored},
		{"empty.proof", "2.13129077", "", proof.Unanchored},
		{"full.proof", "2.13172403", string(make([]byte, 1<<20)), proof.Unanchored},
		{"tombstone.proof", "2.13217569", "", proof.Unanchored},
		{"granted.proof", "2.14811196", "a note\n", proof.Unanchored},
		{"pruned.proof", "2.14972809", "fair copy\n", proof.Unanchored},
	} {
		t.Run(tc.file, func(t *testing.T) {
			var p proof.Proof
			kept := read(tc.file)
			if err := p.UnmarshalBinary(kept); err != nil || !bytes.Equal(file(&p), kept) {
				t.Fatalf("it does not decode and encode to the same bytes: %v", err)
			}
			if err := p.Proposal.CheckContent([]byte(tc.content)); err != nil || p.Proposal.Revision.String() != tc.revision {
				t.Errorf("it is for revision %v, want %s; its content: %v", p.Proposal.Revision, tc.revision, err)
			}
			expect(t, proof.NewVerifier(g, 8), &p, g.Created, proof.Anchored)
			expect(t, proof.NewVerifier(g, 8), &p, g.Created.Add(100*year), tc.aCenturyLater)
		})
	}
}

// The files in testdata/b1b6fac likewise. Its stewards were changed before the last two proofs, and succession.json is the genesis after that.
func TestProofsMadeByB1b6facStillVerify(t *testing.T) {
	read := func(name string) []byte {
		b, err := os.ReadFile("testdata/b1b6fac/" + name)
		if err != nil {
			t.Fatal(err)
		}
		return b
	}
	for _, genesis := range []string{"genesis.json", "succession.json"} {
		g, err := proof.ParseGenesis(read(genesis))
		if err != nil {
			t.Fatal(err)
		}
		for name, content := range map[string]string{
			"plain": "first draft\n", "conditional": "fair copy\n", "created": "a map\n", "stamped": "a map\n", "empty": "", "tombstone": "",
			"full": string(make([]byte, 1<<20)), "granted": "a note\n", "pruned": "fair copy\n", "bridged": "a map\n", "succeeded": "after the change\n",
		} {
			var p proof.Proof
			kept := read(name + ".proof")
			if err := p.UnmarshalBinary(kept); err != nil || !bytes.Equal(file(&p), kept) {
				t.Fatalf("%s does not decode and encode to the same bytes: %v", name, err)
			}
			v, err := proof.NewVerifier(g, 8).Verify(&p, g.Created.Add(100*year))
			if err != nil || p.Proposal.CheckContent([]byte(content)) != nil {
				t.Errorf("%s with %s: %v", name, genesis, err)
			} else if name == "bridged" && v.Verdict() != proof.Anchored {
				t.Errorf("%s with %s is %v a century later", name, genesis, v.Verdict())
			}
		}
	}
}
