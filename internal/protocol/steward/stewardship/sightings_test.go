package stewardship

import (
	"net/netip"
	"slices"
	"testing"

	"lanternpost.org/lanternpost/internal/protocol/steward/ledger"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func TestAStewardTellsOnceOfAnAdmittedPeerAtAPublicAddress(t *testing.T) {
	net, peer := prooftest.New(5, 7), prooftest.Secret("peer")
	l, s := ledger.New(net.Genesis), &Server{Config: Config{ID: net.Stewards[0].Key()}}
	apply := func(sender proof.Secret, serial uint64, body record.Body) {
		tx, err := record.Own(net.Genesis, sender, serial, body)
		if l.Begin(net.Now); err != nil || l.Apply(tx) != nil {
			t.Fatalf("%T was refused", body)
		}
		l.End()
	}
	token := record.Invite(net.Genesis.Network, net.Inviter, peer, record.Offer{For: record.ForPeers, Uses: 1})
	apply(peer, 0, &record.Enrol{Admission: token.Admit(peer.Key()), VotingKey: peer.Key()})

	public := netip.MustParseAddr("11.22.33.44")
	s.sight(l, peer.Key(), public)
	s.sight(l, peer.Key(), netip.MustParseAddr("127.0.0.1"))
	s.sight(l, prooftest.Secret("stranger").Key(), public)
	told := s.TakeSightings()
	if !slices.Equal(told.Peers, []record.Sighting{{Peer: peer.Key(), Range: record.RangeOf(public)}}) {
		t.Fatalf("it tells %v", told.Peers)
	}
	apply(net.Stewards[0], 1, told)
	if s.sight(l, peer.Key(), public); len(s.TakeSightings().Peers) > 0 {
		t.Error("it tells again")
	}
}
