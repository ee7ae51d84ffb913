package ledger

import (
	"errors"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func (n *network) expect(want error, what string, from proof.Secret, body record.Body) {
	n.t.Helper()
	if err := n.try(n.sign(from, body)); !errors.Is(err, want) {
		n.t.Fatalf("%s: got %v, want %v", what, err, want)
	}
}

func TestOnlyTheInvitedAreAdmitted(t *testing.T) {
	n := newNetwork(t, 7)
	guest, other := prooftest.Secret("guest"), prooftest.Secret("other")
	enrol := func(a *record.Admission) *record.Enrol { return &record.Enrol{Admission: a, VotingKey: proof.Key{1}} }
	offer := record.Offer{For: record.ForPeers, Uses: 1}
	token := n.invite(offer)

	for what, admission := range map[string]*record.Admission{
		"none":             nil,
		"by a steward":     record.Invite(n.g.Network, n.stewards[0], other, offer).Admit(guest.Key()),
		"for elsewhere":    record.Invite(proof.Hash{1}, n.inviter, other, offer).Admit(guest.Key()),
		"for a collection": n.invite(record.Offer{For: record.ForCollections, Uses: 1}).Admit(guest.Key()),
		"expired":          n.invite(record.Offer{For: record.ForPeers, Uses: 1, Expires: n.now}).Admit(guest.Key()),
		"seen in passing":  token.Admit(other.Key()),
	} {
		n.expect(record.ErrInvitation, what, guest, enrol(admission))
	}
	n.expect(nil, "invited", guest, enrol(token.Admit(guest.Key())))
	n.expect(record.ErrInvitation, "used up", other, enrol(token.Admit(other.Key())))
	n.expect(ErrSender, "a stranger's report", other, &record.Ready{})
	n.expect(ErrSender, "a peer posing as a steward", guest, &record.Observe{})
}

func TestPeersAreListedOnceEachInOrder(t *testing.T) {
	n := newNetwork(t, 300)
	var got, want []proof.Key
	for page := n.Peers(proof.Key{}, 7); len(page) > 0; page = n.Peers(got[len(got)-1], 7) {
		for _, p := range page {
			got = append(got, p.ID)
		}
	}
	for _, p := range n.nodes {
		want = append(want, p.id)
	}
	if slices.SortFunc(want, proof.Key.Compare); !slices.Equal(got, want) {
		t.Errorf("listed %d of %d peers, or out of order", len(got), len(want))
	}
}

func TestOneLyingStewardMovesNoSeat(t *testing.T) {
	n := newNetwork(t, 12)
	liar, terms, council := n.stewards[0], n.terms, n.Council()
	for range 5 {
		n.observe([]proof.Secret{liar}, true, n.nodes[:3]...)
		n.send(liar, &record.Convict{Peer: n.nodes[4].id})
		n.send(liar, nomination(council[:1]))
		n.run(time.Minute)
	}
	n.observe(n.stewards[1:2], true, n.nodes[:3]...) // even with another's honest mistake
	n.send(n.stewards[1], &record.Convict{Peer: n.nodes[4].id})
	if n.run(time.Minute); n.terms != terms || len(n.Successions()) > 0 || n.Status().Peers[record.Live] != 12 {
		t.Fatalf("%d new terms; %+v", n.terms-terms, n.Status())
	}
}

func TestOneStewardCannotChooseTheSeed(t *testing.T) {
	seeds := make(map[proof.Hash]bool)
	for attempt := range 24 {
		n := newNetwork(t, 0)
		for range 7 {
			n.join("", 0)
		}
		n.now += proof.Time(attempt)
		n.block()
		// The proposer picks the time, the other transactions, and the order of the shares.
		shares := slices.Concat(n.outbox[attempt%4:], n.outbox[:attempt%4])
		if attempt%3 == 0 {
			slices.Reverse(shares)
		}
		n.outbox = nil
		forged := *shares[0].Body.(*record.Share)
		forged.Proof[attempt]++
		n.expect(ErrEvidence, "a share of the liar's choosing", n.stewards[0], &forged)
		n.expect(nil, "padding", n.stewards[0], &record.Stamps{Root: proof.Hash{byte(attempt)}})
		// It may also leave one share to the next proposer, and keep its own back for good.
		n.shirking = true
		if attempt%2 == 0 {
			shares = slices.DeleteFunc(shares, func(tx *record.Tx) bool { return tx.Sender == n.stewards[0].Key() })
		}
		n.outbox = slices.Clone(shares[1:])
		n.block()
		n.outbox = shares[:1]
		n.until(2*n.g.Timing.Heartbeat.Std(), "the round is over", func() bool { return n.beacon.round > 0 })
		seeds[n.beacon.seed] = true
	}
	if len(seeds) != 2 || seeds[prooftest.New(5, 7).Genesis.Network] {
		t.Fatalf("a proposer could choose among %d seeds, want one with its share and one without", len(seeds))
	}
}

func TestConvictionByAQuorumEvicts(t *testing.T) {
	n := newNetwork(t, 12)
	cheat := n.nodes[0]
	convict := &record.Convict{Peer: cheat.id, Block: atlas, Detail: "no bytes"}
	n.send(n.stewards[3], convict)
	n.run(n.g.Timing.Outage.Std())
	n.send(n.stewards[0], convict)
	n.send(n.stewards[1], convict)
	if n.run(0); len(n.reports) > 0 {
		t.Fatal("a lapsed conviction counted")
	}
	n.send(n.stewards[2], convict)
	if n.run(0); len(n.Seats(cheat.id)) > 0 || len(n.reports) != 1 || n.reports[0].Peer != cheat.id {
		t.Fatalf("%d seats left, reports %v", len(n.Seats(cheat.id)), n.reports)
	}
	n.expect(ErrEvicted, "its return", cheat.identity, n.start(cheat))
}

func TestForkEvictsExactlyItsDoubleSigners(t *testing.T) {
	n := newNetwork(t, 12)
	ch := n.Cohort(atlas)
	reporter := n.members(ch)[0].identity
	a, b := n.commit(ch, "north", 0, 1, 2, 3, 4), n.commit(ch, "south", 2, 3, 4, 5, 6)
	forged := n.commit(ch, "south", 0, 1, 2, 3, 4)
	forged.Votes.Signatures[0][0]++

	n.expect(ErrEvidence, "one commit twice", reporter, &record.Fork{A: *a, B: *n.commit(ch, "north", 2, 3, 4, 5, 6)})
	n.expect(ErrEvidence, "a forged vote", reporter, &record.Fork{A: *a, B: *forged})
	n.expect(nil, "a fork", reporter, &record.Fork{A: *a, B: *b})
	n.expect(ErrStale, "the same fork", n.stewards[0], &record.Fork{A: *b, B: *a})
	for i, m := range ch.Members {
		p, _ := n.Peer(m.ID)
		if guilty := i >= 2 && i <= 4; guilty != (p.Presence == record.Evicted) || guilty != (len(n.Seats(m.ID)) == 0) {
			t.Errorf("member %d is %v with %d seats", i, p.Presence, len(n.Seats(m.ID)))
		}
	}
}

func TestFloodOfReportsPushesOutNoOtherKind(t *testing.T) {
	n := newNetwork(t, 7)
	n.report(record.Report{Event: record.WrittenOff})
	for range 3 * maxReports {
		n.report(record.Report{Event: record.OpenedIncomplete})
	}
	if kept := n.Reports(0, 10*maxReports); len(kept) != maxReports+1 || kept[0].Event != record.WrittenOff {
		t.Fatalf("kept %d reports, the first %+v", len(kept), kept[0])
	}
}

func (n *network) registerCollection(owner proof.Secret, quotaBytes int64) {
	token := n.invite(record.Offer{For: record.ForCollections, Uses: 1, QuotaBytes: quotaBytes})
	n.expect(nil, "registration", owner, &record.Register{Admission: token.Admit(owner.Key())})
}

func TestOwnerGrantsAndRevokesWriters(t *testing.T) {
	n := newNetwork(t, 7)
	owner, neighbour, writer := prooftest.Secret("owner"), prooftest.Secret("neighbour"), proof.Key{7}
	n.expect(record.ErrInvitation, "uninvited", owner, &record.Register{})
	n.registerCollection(owner, 1000)
	n.registerCollection(neighbour, 0)

	grant := &record.Register{Previous: 1, Writers: []proof.Key{writer}}
	n.expect(nil, "grant", owner, grant)
	if !n.Collection(owner.Key()).Allows(writer) {
		t.Fatal("the grant was not recorded")
	}
	n.expect(nil, "revocation", owner, &record.Register{Previous: 3})
	n.expect(ErrStale, "the grant replayed", owner, grant)

	changed := n.Collections(2, 10)
	if len(changed) != 1 || changed[0].Allows(writer) || changed[0].QuotaBytes != 1000 || len(n.Collections(0, 10)) != 2 {
		t.Fatalf("changes since version 2: %+v", changed)
	}
	signed := record.SignedCollection{Collection: changed[0].Collection, Anchor: n.anchor(changed[0].Epoch, changed[0].Path)}
	if err := signed.Check(proof.NewVerifier(n.g, 8)); err != nil {
		t.Fatal(err)
	}
}

// elect has the first voters of the serving stewards nominate next.
func (n *network) elect(voters int, next ...proof.Secret) {
	var council proof.Council
	for _, s := range next {
		council = append(council, proof.Steward{Contact: proof.Contact{ID: s.Key()}})
	}
	for _, s := range n.stewards[:voters] {
		n.send(s, nomination(council))
	}
	old := n.stewards
	n.stewards = slices.Concat(old, next)
	if n.run(0); n.Council()[0].ID != next[0].Key() {
		next = old
	}
	n.stewards = next
}

func TestNoLeaseSpansAChangeOfStewards(t *testing.T) {
	n := newNetwork(t, 7)
	leaving, staying := n.stewards[0].Key(), n.stewards[1].Key()
	next := append(slices.Clone(n.Council()[1:]), proof.Steward{Contact: proof.Contact{ID: prooftest.Secret("newcomer").Key()}})
	if !n.MayLease(staying, 0) {
		t.Fatal("no leases before the change")
	}
	for _, s := range n.stewards[1:] {
		n.send(s, nomination(next))
	}
	n.block()
	if len(n.Successions()) > 0 || n.MayLease(staying, 0) || n.MayLease(leaving, 0) {
		t.Fatal("a steward leases while the succession is being signed")
	}
	n.run(0)
	if n.MayLease(staying, 0) || n.MayLease(leaving, 1) || !n.MayLease(staying, 1) {
		t.Fatal("leases do not go from the new council, to those who know of it, alone")
	}
}

func TestWhatWasIssuedOutlivesEverySteward(t *testing.T) {
	n := newNetwork(t, 12)
	n.kill(n.nodes[0])
	for generation := range 3 {
		for i := range 5 + 6*generation {
			n.registerCollection(prooftest.Secret("owner %d %d", generation, i), 0)
		}
		var next []proof.Secret
		for i := range 4 + generation {
			next = append(next, prooftest.Secret("steward %d %d", generation, i))
		}
		quorum, retired := n.Council().Quorum(), n.stewards[0]
		if n.elect(quorum-1, next...); len(n.Successions()) != generation {
			t.Fatal("the council changed without a quorum")
		}
		n.elect(quorum, next...)
		n.expect(ErrSender, "a retired steward", retired, &record.Stamps{})
	}

	v := proof.NewVerifier(n.g, 8)
	if err := v.Follow(n.Successions()); err != nil || len(v.Council()) != 6 {
		t.Fatal(len(v.Council()), err)
	}
	for _, cl := range n.Collections(0, 100) {
		if anchor := n.anchor(cl.Epoch, cl.Path); v.CheckAnchor(cl.Hash(), &anchor) != nil {
			t.Errorf("nobody vouches for epoch %d", cl.Epoch)
		}
	}
	if got, err := v.Verify(n.commit(n.Cohort(atlas), "map", 0, 1, 2, 3, 4), n.now); got.Verdict() != proof.Undated { // and not unanchored
		t.Errorf("a proof under the founders' charter is %v: %v", got.Verdict(), err)
	}
	if p, _ := n.Peer(n.nodes[0].id); p.Presence == record.Live {
		t.Error("a dead peer came to life with the new council")
	}
}

func checkDirectory(t *testing.T, s *State) {
	t.Helper()
	table, _ := s.Directory()
	for c := range s.within(proof.Prefix{}) {
		members, term := table.Cohort(c.prefix().First())
		if term != c.charter.Term || !slices.EqualFunc(members, c.charter.Members, func(a proof.Contact, b proof.Member) bool { return a.ID == b.ID }) {
			t.Fatalf("cohort %v in term %d: the directory has %v in term %d", c.prefix(), c.charter.Term, members, term)
		}
	}
}

func TestTheDirectoryNamesEveryMemberOfEveryCohort(t *testing.T) {
	checkDirectory(t, newNetwork(t, 600).State)
}
