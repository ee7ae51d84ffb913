package proof_test

import (
	"bytes"
	"errors"
	"flag"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

const year = proof.Duration(365 * 24 * time.Hour)

var content = []byte("the coast of Bohemia")

func fixture() (*prooftest.Network, *prooftest.Cohort, *proof.Proof) {
	n := prooftest.New(5, 7)
	c := n.Seat(proof.Prefix{})
	return n, c, c.Commit("atlas", 1, content)
}

func file(p *proof.Proof) []byte {
	b, _ := p.MarshalBinary()
	return b
}

func verdict(v *proof.Verifier, file []byte, now proof.Time) (proof.Verdict, error) {
	var p proof.Proof
	if err := p.UnmarshalBinary(file); err != nil {
		return proof.Invalid, err
	}
	verified, err := v.Verify(&p, now)
	return verified.Verdict(), err
}

func expect(t *testing.T, v *proof.Verifier, p *proof.Proof, now proof.Time, want proof.Verdict) {
	t.Helper()
	if got, err := verdict(v, file(p), now); got != want || (want == proof.Invalid) != errors.Is(err, proof.ErrInvalid) {
		t.Errorf("verdict %v (%v), want %v", got, err, want)
	}
}

// The flag -update saves writing the vectors by hand, a gain that was not measured. It is off because the test could not then
// notice a change of format. Give it only for a change that is meant, and read the difference. No journal entry covers it.
var update = flag.Bool("update", false, "rewrite the test vectors")

// Proofs are kept for ever, so these files must verify for ever.
func TestVectors(t *testing.T) {
	n, c, plain := fixture()
	stamped := c.Commit("atlas", 2, content)
	n.Stamp(plain, stamped, c.Commit("folio", 1, nil))
	plain.Stamp = nil
	writer, granted := prooftest.Secret("writer"), c.Propose("atlas", 3, nil)
	granted.Grant, granted.Deleted = proof.NewGrant(n.Genesis.Network, n.Owner, writer.Key()), true
	granted.Sign(writer)

	vector := func(name string, made []byte) []byte {
		if *update {
			_ = os.WriteFile("testdata/"+name, made, 0o644)
		}
		kept, err := os.ReadFile("testdata/" + name)
		if err != nil || !bytes.Equal(kept, made) {
			t.Fatalf("the format of %s has changed (%v)", name, err)
		}
		return kept
	}
	g, err := proof.ParseGenesis(vector("genesis.json", n.Genesis.File()))
	if err != nil {
		t.Fatal(err)
	}
	for _, tc := range []struct {
		name  string
		proof *proof.Proof
		later proof.Verdict
	}{
		{"plain.proof", plain, proof.Unanchored},
		{"stamped.proof", stamped, proof.Anchored},
		{"granted-tombstone.proof", c.Prove(granted), proof.Unanchored},
	} {
		kept := vector(tc.name, file(tc.proof))
		now, _ := verdict(proof.NewVerifier(g, 8), kept, n.Now)
		later, _ := verdict(proof.NewVerifier(g, 8), kept, n.Now.Add(year))
		if now != proof.Anchored || later != tc.later {
			t.Errorf("%s is %v, and a year later %v; want anchored, then %v", tc.name, now, later, tc.later)
		}
	}
}

func TestNoBitOfAProofCanChange(t *testing.T) {
	n, c, p := fixture()
	n.Stamp(p, c.Commit("folio", 1, nil))
	v, good := n.Verifier(), file(p)
	expect(t, v, p, n.Now, proof.Anchored) // so that its memory is tested too
	for i := range good {
		bad := slices.Clone(good)
		bad[i] ^= 1 << (i % 8)
		if got, _ := verdict(v, bad, n.Now); got != proof.Invalid {
			t.Errorf("with byte %d of %d changed, the proof is %v", i, len(good), got)
		}
		if got, _ := verdict(v, good[:i], n.Now); got != proof.Invalid {
			t.Errorf("cut to %d bytes, the proof is %v", i, got)
		}
	}
}

func TestAnotherNetworksProofIsInvalid(t *testing.T) {
	n, _, p := fixture()
	if _, err := prooftest.New(3, 4).Verifier().Verify(p, n.Now); !errors.Is(err, proof.ErrNetwork) {
		t.Fatalf("got %v, want ErrNetwork", err)
	}
}

func TestFiftyThousandSignersAreRefusedFromTheirLength(t *testing.T) {
	_, _, p := fixture()
	p.Votes.Signatures = make([]proof.Signature, 50_000)
	whole := file(p)
	for _, input := range [][]byte{whole, whole[:proof.MaxProofBytes]} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := new(proof.Proof).UnmarshalBinary(input)
		runtime.ReadMemStats(&after)
		allocated := after.TotalAlloc - before.TotalAlloc
		if !errors.Is(err, proof.ErrInvalid) || allocated > 64<<10 {
			t.Errorf("%d bytes: %v, after allocating %d", len(input), err, allocated)
		}
	}
}

func TestTheLargestProofFitsItsLimit(t *testing.T) {
	const most = 1<<63 - 1
	path := proof.Path{Siblings: make([]proof.Hash, proof.MaxPathHashes), Left: 1<<proof.MaxPathHashes - 1}
	quorum := proof.Quorum{Signers: 0xffff, Signatures: make([]proof.Signature, proof.MaxSigners)}
	anchor := proof.Anchor{Path: path, Epoch: proof.SignedEpoch{
		Epoch: proof.Epoch{Number: most, Time: most, Council: 1 << 31}, Stewards: quorum, Bridge: path,
	}}
	r := proof.Revision{Term: most, Seq: most}
	p := &proof.Proof{Votes: quorum, Stamp: &proof.Stamp{Path: path, Anchor: anchor, Horizon: proof.Horizon{Prefix: proof.Prefix{Bits: 1<<64 - 1, Len: 64}, From: most, Path: path}}}
	p.Proposal.Bid = proof.Bid{Name: string(make([]byte, proof.MaxNameBytes)), Revision: r, Grant: new(proof.Grant)}
	p.Proposal.Change = proof.Change{Size: 1 << 31, Parent: r, KeepFrom: r}
	p.Charter = proof.SignedCharter{Anchor: anchor, Charter: proof.Charter{
		Term: most, Expires: most, Closes: true, Since: most, Gap: proof.Gap{From: most, To: most}, Members: make([]proof.Member, proof.MaxSigners),
	}}
	if n := len(file(p)); n > proof.MaxProofBytes {
		t.Fatalf("%d bytes, limit %d", n, proof.MaxProofBytes)
	}
}

func TestARetiredCohortCannotPassForAnchored(t *testing.T) {
	n, old, honest := fixture()
	born := n.Now
	n.Stamp(honest)
	n.Now = n.Now.Add(year)
	forged, current := old.Commit("atlas", 1<<40, nil), n.Seat(proof.Prefix{}).Commit("atlas", 1, content)

	v := n.Verifier()
	expect(t, v, honest, n.Now, proof.Anchored)
	expect(t, v, forged, n.Now, proof.Unanchored)
	expect(t, v, current, n.Now, proof.Anchored)
	expect(t, v, forged, born, proof.Unanchored) // the newest epoch seen outweighs a slow clock
	forged.Stamp = honest.Stamp
	expect(t, v, forged, n.Now, proof.Invalid)
	n.Stamp(forged)
	expect(t, v, forged, n.Now, proof.Unanchored)

	a, _ := v.Verify(forged, n.Now)
	b, _ := v.Verify(current, n.Now)
	if a.Outranks(b) || !b.Outranks(a) {
		t.Error("a retired cohort outranks a later term")
	}
}

func TestRetiredStewardsCannotForgeAnchoredHistory(t *testing.T) {
	n, _, honest := fixture()
	history := proof.NewTree(slices.Clone(n.Epochs))
	s := proof.Succession{From: n.NextTerm() + 1, History: history.Root()}
	for i := range 4 {
		s.Stewards = append(s.Stewards, proof.Steward{Contact: proof.Contact{ID: prooftest.Secret("heir %d", i).Key()}})
	}
	for i, steward := range n.Stewards[:3] {
		s.Retiring.Add(i, steward.Sign(s.Digest(n.Genesis.Network)))
	}
	v := n.Verifier()
	if err := v.Follow([]proof.Succession{s}); err != nil {
		t.Fatal(err)
	}
	expect(t, v, honest, n.Now, proof.Anchored) // the only epoch, so its bridge is empty
	expect(t, v, n.Seat(proof.Prefix{}).Commit("atlas", 1, nil), n.Now, proof.Unanchored)
	expect(t, v, n.Seat(proof.Prefix{}).Commit("atlas", 1, nil), n.Now, proof.Invalid) // after their time

	s.From++
	if n.Verifier().Follow([]proof.Succession{s}) == nil {
		t.Error("followed a succession that nobody signed")
	}
}

func TestAForkNamesItsDoubleSigners(t *testing.T) {
	n, c, p := fixture()
	rival := &proof.Proof{Proposal: *c.Propose("atlas", 1, nil), Charter: c.Charter}
	for i := 2; i < 7; i++ {
		rival.Votes.Add(i, c.VotingKeys[i].Sign(proof.VoteDigest(rival.Proposal.Hash())))
	}
	a, _ := n.Verifier().Verify(p, n.Now)
	b, _ := n.Verifier().Verify(rival, n.Now)
	want := []proof.Key{c.Identities[2].Key(), c.Identities[3].Key(), c.Identities[4].Key()}
	if got := proof.DoubleSigners(a, b); !slices.Equal(got, want) || a.Outranks(b) == b.Outranks(a) {
		t.Errorf("named %v, want %v, and one side served", got, want)
	}
	if got := proof.DoubleSigners(a, a); got != nil {
		t.Errorf("one proposal forks with itself: %v", got)
	}
}

func TestEveryLeafHasAPath(t *testing.T) {
	var leaves []proof.Hash
	for n := range 20 {
		leaves = append(leaves, proof.Hash{byte(n)})
		tree := proof.NewTree(leaves)
		for i, leaf := range leaves {
			if tree.Path(i).Root(leaf) != tree.Root() {
				t.Errorf("leaf %d of %d does not lead to the root", i, len(leaves))
			}
		}
	}
}

func TestADamagedGenesisIsRefused(t *testing.T) {
	good := prooftest.New(5, 7).Genesis.File()
	for _, bad := range [][]byte{
		nil, good[:len(good)/2],
		bytes.Replace(good, []byte(`"threshold": 5`), []byte(`"threshold": 4`), 1),
		bytes.Replace(good, []byte(`"version": 1`), []byte(`"version": 2`), 1),
	} {
		if _, err := proof.ParseGenesis(bad); !errors.Is(err, proof.ErrGenesis) {
			t.Errorf("got %v for %.60q", err, bad)
		}
	}
}

func FuzzVerify(f *testing.F) {
	n, _, p := fixture()
	f.Add(file(p))
	n.Stamp(p)
	f.Add(file(p))
	v := n.Verifier()
	f.Fuzz(func(t *testing.T, input []byte) {
		var got proof.Proof
		if got.UnmarshalBinary(input) != nil {
			return
		}
		if !bytes.Equal(file(&got), input) {
			t.Fatal("not canonical")
		}
		if _, err := v.Verify(&got, n.Now); err == nil && !bytes.Equal(codec.Encode(&got.Proposal), codec.Encode(&p.Proposal)) {
			t.Fatalf("a proposal that nobody signed verifies: %+v", got.Proposal)
		}
	})
}

func FuzzParseGenesis(f *testing.F) {
	f.Add(prooftest.New(5, 7).Genesis.File())
	f.Fuzz(func(t *testing.T, input []byte) {
		if g, err := proof.ParseGenesis(input); err == nil {
			if _, err := proof.ParseGenesis(g.File()); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func BenchmarkVerify(b *testing.B) {
	n, c, p := fixture()
	n.Stamp(p)
	b.Run("nothing known", func(b *testing.B) {
		for b.Loop() {
			_, _ = n.Verifier().Verify(p, n.Now)
		}
	})
	b.Run("cohort known", func(b *testing.B) {
		proofs, v := make([]*proof.Proof, 4096), n.Verifier() // more than it remembers
		for i := range proofs {
			proofs[i] = c.Commit("atlas", uint64(i+1), nil)
		}
		for i := 0; b.Loop(); i++ {
			_, _ = v.Verify(proofs[i%len(proofs)], n.Now)
		}
	})
	b.Run("seen before", func(b *testing.B) {
		for v := n.Verifier(); b.Loop(); {
			_, _ = v.Verify(p, n.Now)
		}
	})
	b.Run("50,000 signers", func(b *testing.B) {
		huge := *p
		huge.Votes.Signatures = make([]proof.Signature, 50_000)
		for input := file(&huge)[:proof.MaxProofBytes]; b.Loop(); {
			_ = new(proof.Proof).UnmarshalBinary(input)
		}
	})
}
