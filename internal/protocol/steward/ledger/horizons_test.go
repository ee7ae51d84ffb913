package ledger

import (
	"errors"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// reportDated has some members of a charter say that they need no more stamps for the terms before one.
func (n *network) reportDated(ch *Charter, before proof.Term, members ...*node) {
	for _, p := range members {
		n.send(p.identity, &record.Dated{Seats: []record.DatedSeat{{Prefix: ch.Prefix, Before: before}}})
	}
	n.run(0)
}

// renew restarts a cohort's members, and returns the charter that names their new keys.
func (n *network) renew(old *Charter) (ch *Charter) {
	n.t.Helper()
	n.restart(n.members(old)...)
	n.until(time.Minute, "a new term is ready", func() bool {
		ch = n.Cohort(old.Prefix.First())
		return ch.Term > old.Term && n.writable()
	})
	return ch
}

// verdict has a proof stamped now, and judges it as a verifier with the right time and nothing else would.
func (n *network) verdict(p *proof.Proof) proof.Verdict {
	n.t.Helper()
	watch, stamped := n.watch, *p
	defer func() { n.watch = watch }()
	var out Outcome
	n.watch = func(_ []*record.Tx, o Outcome) {
		if len(o.Stamps) > 0 {
			out = o
		}
	}
	n.send(n.stewards[0], &record.Stamps{Root: p.StampLeaf()})
	n.run(0)
	stamped.Stamp = &proof.Stamp{Anchor: n.anchor(out.Epoch.Number, out.Stamps[0].Path)}
	if p.Charter.Closes {
		stamped.Stamp.Horizon = out.Horizons.Prove([]proof.BlockID{p.Proposal.Block()})[0]
	}
	v, err := proof.NewVerifier(n.g, 8).Verify(&stamped, n.now)
	if err != nil {
		n.t.Fatal(err)
	}
	return v.Verdict()
}

func oneCohort(g *proof.Genesis) { g.SeatsPerPeer = 1 }

// The writer and t former members keep their keys, and can make a proof under their old charter at any time.
func TestRetiredMembersCannotBackdateWhateverTheClocksShow(t *testing.T) {
	for name, clocks := range map[string]struct{ inOffice, afterwards time.Duration }{
		"right":                            {},
		"ahead when the charter is issued": {inOffice: 5 * clockYear},
		"after an outage of a year":        {afterwards: clockYear},
		"set back":                         {afterwards: -clockYear},
	} {
		n := newNetwork(t, 7, public, oneCohort)
		n.setClocks(n.stewards, clocks.inOffice)
		retired := n.renew(n.first())
		p := n.commit(retired, "atlas", 0, 1, 2, 3, 4)
		n.setClocks(n.stewards, clocks.afterwards)
		next := n.renew(n.first())

		n.reportDated(next, next.Term, n.members(next)[:4]...)
		if got := n.verdict(p); got != proof.Anchored {
			t.Errorf("clocks %s: a proof is %v while fewer than t successors have had theirs stamped", name, got)
		}
		n.reportDated(next, next.Term, n.members(next)[4])
		if got := n.verdict(p); got != proof.Unanchored {
			t.Errorf("clocks %s: a proof that was stamped after its term was closed is %v", name, got)
		}
		if got := n.verdict(n.commit(next, "atlas", 0, 1, 2, 3, 4)); got != proof.Anchored {
			t.Errorf("clocks %s: a proof of the present term is %v", name, got)
		}
	}
}

func TestNoTimeClosesATerm(t *testing.T) {
	n := newNetwork(t, 7, public, oneCohort)
	old := n.first()
	p := n.commit(old, "atlas", 0, 1, 2, 3, 4)
	n.setClocks(n.stewards, clockYear)
	if n.run(2 * n.g.Timing.Charter.Std()); n.Date() < old.Expires || n.verdict(p) != proof.Anchored {
		t.Error("a proof lost its anchor, though no member had said that it was done with its term")
	}
}

func TestLiarsNeitherHastenNorHoldUpTheClosingOfATerm(t *testing.T) {
	n := newNetwork(t, 8, oneCohort)
	second := n.renew(n.first())
	third := n.renew(second)
	members, block := n.members(third), proof.BlockID{}
	liars, honest := members[:2], members[2:]

	report := func(p *node, before proof.Term) error {
		return n.try(n.sign(p.identity, &record.Dated{Seats: []record.DatedSeat{{Prefix: third.Prefix, Before: before}}}))
	}
	for _, p := range n.nodes {
		if third.Seat(p.id) < 0 && !errors.Is(report(p, third.Term), ErrStale) {
			t.Error("a peer with no seat was heard")
		}
	}
	if !errors.Is(report(liars[0], third.Term+1), ErrStale) {
		t.Error("a member was heard about the present term")
	}
	for range 3 {
		n.reportDated(third, third.Term, liars...)
	}
	if n.reportDated(third, second.Term, honest[:3]...); n.Horizon(block) != second.Term {
		t.Errorf("the horizon is %d, but honest members have reported only %d", n.Horizon(block), second.Term)
	}

	// Each honest report comes in another term, and the liars say no more.
	fourth := n.renew(third)
	for _, p := range honest {
		if n.Horizon(block) == fourth.Term {
			t.Fatal("fewer than t members closed a term")
		}
		n.reportDated(n.renew(n.first()), fourth.Term, p)
		n.reopen()
	}
	if n.Horizon(block) != fourth.Term {
		t.Errorf("the horizon is %d, though t members have reported %d", n.Horizon(block), fourth.Term)
	}
}

func TestSplitsAndMergesNeitherReopenNorCloseATerm(t *testing.T) {
	n := newNetwork(t, 7, oneCohort)
	whole := n.renew(n.first())
	n.reportDated(whole, whole.Term, n.members(whole)...)
	for range 12 {
		n.join("", 0)
	}
	n.until(time.Hour, "the cohort has split", func() bool { return n.Status().Cohorts == 2 && n.writable() })
	lowPrefix, highPrefix := proof.Prefix{}.Halves()
	want := func(when string, low, high proof.Term) {
		t.Helper()
		if gotLow, gotHigh := n.Horizon(lowPrefix.First()), n.Horizon(highPrefix.First()); gotLow != low || gotHigh != high {
			t.Fatalf("%s the horizons are %d and %d, want %d and %d", when, gotLow, gotHigh, low, high)
		}
	}
	want("after the split", whole.Term, whole.Term)

	for _, p := range n.nodes[7:] {
		n.leave(p)
	}
	n.until(time.Hour, "the halves have their old members", func() bool {
		return n.Status().Peers[record.Live] == 7 && n.writable()
	})
	low := n.first()
	if low.Prefix != lowPrefix {
		t.Fatal("the halves have merged too soon for this test")
	}
	n.reportDated(low, low.Term, n.members(low)...)
	n.until(time.Hour, "the halves have merged", func() bool { return n.Status().Cohorts == 1 && n.writable() })
	n.reopen()
	merged := n.first()
	want("after the merge", low.Term, whole.Term)
	if got := n.Leases(merged.Members[0].ID, proof.Key{}, 0, nil)[0].Horizons; got != [2]proof.Term{low.Term, whole.Term} {
		t.Errorf("members are told of the horizons %v", got)
	}
	n.reportDated(merged, merged.Term, n.members(merged)[:4]...)
	want("while what most members have reported was of one half,", low.Term, whole.Term)
	n.reportDated(merged, merged.Term, n.members(merged)[4])
	want("in the end", merged.Term, merged.Term)
}

func TestARaisedNetworkReplacesTheChartersThatOnlyExpire(t *testing.T) {
	n := newNetwork(t, 7, public, oneCohort, atLevel(record.Level4))
	n.run(time.Minute)
	old := n.first()
	n.raise()
	n.run(time.Minute)
	next := n.first()
	if old.Closes || !next.Closes {
		t.Fatalf("the charter closes: %v at level 4, and %v a minute after the raise", old.Closes, next.Closes)
	}
	n.reportDated(next, next.Term, n.members(next)...)
	if got := n.verdict(n.commit(old, "atlas", 0, 1, 2, 3, 4)); got != proof.Anchored {
		t.Errorf("a proof under the old charter, stamped before that has expired, is %v", got)
	}
}
