package export

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// A shelf is a folder to export into, and the network that it is of.
type shelf struct {
	*testing.T
	net    *prooftest.Network
	cohort *prooftest.Cohort
	dir    string
}

func newShelf(t *testing.T) shelf {
	net := prooftest.New(5, 7)
	net.Closes = true
	return shelf{t, net, net.Seat(proof.Prefix{}), t.TempDir()}
}

func (s shelf) must(err error) {
	if s.Helper(); err != nil {
		s.Fatal(err)
	}
}

func (s shelf) verified(p *proof.Proof) proof.Verified {
	v, err := s.net.Verifier().Verify(p, s.net.Now)
	s.must(err)
	return v
}

func (s shelf) export(listed ...proof.Verified) *Export {
	salvage := new(client.Salvage)
	for _, v := range listed {
		salvage.Add([]*client.Remnant{{Verified: v}})
	}
	e, err := Write(s.Context(), s.dir, s.net.Owner, s.net.Genesis, s.net.Owner.Key(), salvage)
	s.must(err)
	s.must(e.Seal())
	return e
}

func (s shelf) first() *client.Remnant {
	e, err := Open(s.Context(), s.dir)
	s.must(err)
	return e.Blocks[0][0]
}

func TestALaterExportKeepsWhatDatesAProof(t *testing.T) {
	for _, stamped := range []bool{false, true} {
		s := newShelf(t)
		bare := s.cohort.Commit("letter", 1, nil)
		dated := new(*bare)
		if stamped {
			s.net.Stamp(dated)
		}
		s.export(s.verified(dated).Under(0))
		s.export(s.verified(bare))
		if r := s.first(); r.Verdict() != proof.Anchored || r.Stamped() != stamped {
			t.Errorf("with the stamp %v, it has become %v", stamped, r.Verdict())
		}
	}
}

func TestAProofThatOnlyTheExportHasGetsItsBridges(t *testing.T) {
	s := newShelf(t)
	old, erasure := s.cohort.Commit("letter", 1, nil), s.cohort.Propose("letter", 2, nil)
	erasure.KeepFrom = erasure.Revision
	erasure.Sign(s.net.Owner)
	s.net.Stamp(old)
	s.export(s.verified(old))

	history := proof.NewTree(s.net.Epochs)
	next := proof.Succession{From: s.net.NextTerm(), History: history.Root(), Stewards: s.net.Genesis.Stewards[:3]}
	for i, steward := range s.net.Stewards[:3] {
		next.Retiring.Add(i, steward.Sign(next.Digest(s.net.Genesis.Network)))
	}
	s.net.Genesis.Successions = []proof.Succession{next}
	e := s.export(s.verified(s.cohort.Prove(erasure)))
	if !e.has("genesis-0.json") {
		t.Error("the genesis against which it verifies is gone")
	}
	unheard, err := e.Bridge(t.Context(), func(_ context.Context, p *proof.Proof) (proof.Verified, error) {
		for _, epoch := range p.Epochs() {
			epoch.Bridge = history.Path(int(epoch.Number) - 1)
		}
		return s.net.Verifier().Verify(p, s.net.Now)
	})
	s.must(errors.Join(unheard, err))
	kept, err := e.readProof(stemOf(old.Proposal.Ref()))
	if s.must(err); s.verified(kept).Verdict() != proof.Anchored {
		t.Error("the kept proof is no longer anchored")
	}
}

func TestAnExportMendsItsGenesisButNotWithAnotherNetworks(t *testing.T) {
	for _, harm := range []func(string) error{os.Remove, func(path string) error { return os.Truncate(path, 200) }} {
		s := newShelf(t)
		s.export(s.verified(s.cohort.Commit("letter", 1, nil)))
		s.must(harm(filepath.Join(s.dir, "genesis.json")))
		if _, err := Open(t.Context(), s.dir); !errors.Is(err, proof.ErrInvalid) {
			t.Errorf("it opens with %v", err)
		}
		other := prooftest.New(3, 4)
		if _, err := Write(t.Context(), s.dir, other.Owner, other.Genesis, other.Owner.Key(), new(client.Salvage)); !errors.Is(err, client.ErrBadInput) {
			t.Errorf("another network's export gives %v", err)
		}
		s.export()
		s.first()
	}
}

func TestAnOldJournalCountsOnlyIfTheFolderHasAProofOfIts(t *testing.T) {
	s := newShelf(t)
	here := s.verified(s.cohort.Commit("letter", 2, nil))
	gone := s.cohort.Propose("deed", 1, nil).Ref()
	e, named := s.export(here), client.Copy{Of: gone, From: s.net.Genesis.Network}
	own := &Journal{earlier: map[string][]client.Copy{"letter": {{Of: here.Ref()}}, "deed": {{Of: gone}}}}
	if own.Claim(e); len(own.Earlier("letter")) != 1 || len(own.Earlier("deed")) != 1 {
		t.Errorf("of its own network's it keeps %v", own.earlier)
	}
	other := &Journal{earlier: map[string][]client.Copy{"deed": {{Of: gone}, named}}}
	if other.Claim(e); !slices.Equal(other.Earlier("deed"), []client.Copy{named}) {
		t.Errorf("of another network's it keeps %v", other.earlier)
	}
}
