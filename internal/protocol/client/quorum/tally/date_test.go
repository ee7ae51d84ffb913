package tally_test

import (
	"testing"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum/tally"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func TestAnUnstampedProofIsAnchoredOnlyOnAnHonestMembersWord(t *testing.T) {
	net := prooftest.New(5, 7)
	net.Closes = true
	old, now := net.Seat(proof.Prefix{}), net.Seat(proof.Prefix{})
	v, err := net.Verifier().Verify(old.Commit("atlas", 1, nil), net.Now)
	if err != nil {
		t.Fatal(err)
	}
	leased := wire.Standing{Term: now.Charter.Term, Open: true}
	heads := map[rune]*wire.Head{
		'o': {Standing: leased, Horizon: old.Charter.Term},                                // the old term is open to stamps
		'c': {Standing: leased, Horizon: now.Charter.Term},                                // it is closed
		'?': {Standing: wire.Standing{Term: now.Charter.Term}, Horizon: old.Charter.Term}, // it was open when this member last had a lease
	}
	for said, want := range map[string]proof.Verdict{
		"": proof.Undated, "oo": proof.Undated, "oo?????": proof.Undated,
		"ooo": proof.Anchored, "ccooo": proof.Anchored,
		"ooccc": proof.Unanchored, "ccc": proof.Unanchored,
		"ooc": proof.Undated, "??????c": proof.Undated, "?????cc": proof.Undated, // those may be liars
	} {
		ty := tally.New(net.Genesis, tally.Question{Block: v.Ref().Block, NoBytes: true})
		ty.AddProof(v)
		for _, m := range old.Charter.Members { // those who have retired count for nothing
			ty.AddHead(m.ID, heads['o'])
		}
		for seat, word := range said {
			ty.AddHead(now.Charter.Members[seat].ID, heads[word])
		}
		r := ty.Result(&now.Charter.Charter)
		if r.Verdict() != want {
			t.Errorf("after the heads %q it is %v, want %v", said, r.Verdict(), want)
		} else if want == proof.Undated && r.Unsure != (said != "oo?????") { // or they may be the only ones who know
			t.Errorf("after the heads %q, unsure is %v", said, r.Unsure)
		}
	}
}

func TestACopyWithoutItsLateStampDoesNotHideThatStamp(t *testing.T) {
	net := prooftest.New(5, 7)
	net.Closes = true
	old, now := net.Seat(proof.Prefix{}), net.Seat(proof.Prefix{})
	bare := old.Commit("atlas", 1, nil)
	late := new(*bare)
	net.Horizon.From = now.Charter.Term
	net.Stamp(late)
	for _, copies := range [][]*proof.Proof{{bare, late}, {late, bare}} {
		ty := tally.New(net.Genesis, tally.Question{Block: bare.Proposal.Block(), NoBytes: true})
		for _, p := range copies {
			v, _ := net.Verifier().Verify(p, net.Now)
			ty.AddProof(v)
		}
		if got := ty.Result(&now.Charter.Charter).Verdict(); got != proof.Unanchored {
			t.Errorf("it is %v", got)
		}
	}
}
