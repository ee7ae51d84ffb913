package membership

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/directory"
	"lanternpost.org/lanternpost/internal/protocol/peer/cohort"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// seatedAt returns an agent that is not running, with one seat among cohorts of some depth, and a directory that is behind.
func seatedAt(t *testing.T, net *prooftest.Network, depth uint8) *Agent {
	seated, v := net.Seat(proof.Prefix{Len: depth}), net.Verifier()
	a := &Agent{verifier: v, genesis: v.Genesis(), Config: Config{
		Identity: seated.Identities[0], Directory: directory.NewReplica(v),
		Member: cohort.NewMember(cohort.Config{ID: seated.Identities[0].Key(), Verifier: v, Uptime: func() time.Duration { return 0 }}),
	}}
	if err := a.Member.Learn(&wire.Route{Charter: seated.Charter, Addrs: make([][]string, len(seated.Identities))}); err != nil {
		t.Fatal(err)
	}
	a.edition.Store(1)
	return a
}

func TestAsFewPeersAskTheStewardsForTheDirectoryAtAnySizeOfNetwork(t *testing.T) {
	net, random := prooftest.New(5, 7), rand.New(rand.NewPCG(1, 1))
	for _, depth := range []uint8{6, 10, 16} {
		a, asked := seatedAt(t, net, depth), 0
		for range 1 << depth { // one round of pulls, by as many peers as there are cohorts
			asked += count(net.Genesis.Stewards.Seat(a.source(random, 0).ID) >= 0)
		}
		if asked == 0 || asked > 2*stewardsPulls {
			t.Errorf("of %d peers, %d asked a steward", 1<<depth, asked)
		}
	}
}

func TestAPeerWhoseNeighboursHaveAllGoneAsksTheSeeds(t *testing.T) {
	net, random := prooftest.New(5, 7), rand.New(rand.NewPCG(1, 1))
	seed := proof.Contact{ID: proof.Key{1}}
	net.Genesis.Seeds = []proof.Contact{seed}
	a := seatedAt(t, net, 16)
	var asked []proof.Key
	for failures := range 2 * pullsBeforeStrangers {
		asked = append(asked, a.source(random, failures).ID)
	}
	if at := slices.Index(asked, seed.ID); at < pullsBeforeStrangers {
		t.Errorf("the seed was asked at attempt %d", at)
	}
}

func TestThousandsOfFoundersDoNotPingTheStewards(t *testing.T) {
	for founders, want := range map[int]bool{7: true, 40_000: false} {
		net := prooftest.New(5, 7)
		a := seatedAt(t, net, 0)
		a.genesis.FoundingPeers = founders
		isSteward := func(c proof.Contact) bool { return net.Genesis.Stewards.Seat(c.ID) >= 0 }
		if landmarks := a.Landmarks(); len(landmarks) < 6 || slices.ContainsFunc(landmarks, isSteward) != want {
			t.Errorf("with %d founders, a peer may ping %v", founders, landmarks)
		}
	}
}
