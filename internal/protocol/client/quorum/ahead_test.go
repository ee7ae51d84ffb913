package quorum_test

import (
	"errors"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// routeless returns a client that knows one guide, who names the given peers as the members.
func (c *liveCohort) routeless(named ...proof.Contact) *quorum.Client {
	guide := proof.Contact{ID: proof.Key{'g'}}
	c.fronts[guide.ID] = func(_ wire.Message, _ func() wire.Message, respond func(wire.Message)) {
		respond(&wire.Located{Hints: named, Term: c.Charter.Term})
	}
	return quorum.NewClient(c.net.Verifier(), 8, func(proof.BlockID) []proof.Contact { return []proof.Contact{guide} })
}

// strangers returns peers that permit any write, and show the true route.
func (c *liveCohort) strangers() (peers []proof.Contact) {
	for i := range byte(7) {
		peers = append(peers, proof.Contact{ID: proof.Key{'x', i}})
		c.fronts[peers[i].ID] = func(request wire.Message, _ func() wire.Message, respond func(wire.Message)) {
			if rpc.Is[*wire.MayWrite](request) {
				respond(&wire.Permit{Standing: c.standing()})
			} else {
				respond(&wire.Located{Route: c.route()})
			}
		}
	}
	return peers
}

func TestAWriteWithNoRouteGetsItsPermitWithTheCharter(t *testing.T) {
	const trip = 10 * time.Millisecond
	for name, test := range map[string]struct {
		directory func(*liveCohort) []proof.Contact
		dead      []int
		trips     time.Duration
	}{
		"by a guide":             {trips: 4},
		"with two dead":          {dead: []int{0, 1}, trips: 4},
		"with the directory":     {directory: func(c *liveCohort) []proof.Contact { return c.route().Contacts() }, trips: 3},
		"with a stale directory": {directory: (*liveCohort).strangers, trips: 4},
	} {
		t.Run(name, func(t *testing.T) {
			c := newLiveCohort(t)
			client, began := c.routeless(c.route().Contacts()...), c.now
			if c.silence(test.dead...); test.directory != nil {
				listed := test.directory(c)
				client.Consult(func(proof.BlockID) ([]proof.Contact, proof.Term) { return listed, c.Charter.Term })
			}
			if _, err := client.Write(c.link(), c.write("atlas", []byte("maps"))); err != nil || c.now.Sub(began) != test.trips*trip {
				t.Errorf("the write took %v, want %d round trips of %v: %v", c.now.Sub(began), test.trips, trip, err)
			}
		})
	}
}

func TestPermitsFromStrangersAndLiarsDoNotMakeAForbiddenWriteSign(t *testing.T) {
	c := newLiveCohort(t)
	for _, m := range c.members[2:] {
		m.MayWrite = func(*proof.Bid, *proof.Change) error { return wire.ErrForbidden }
	}
	client, listed := c.routeless(c.route().Contacts()...), c.strangers()
	client.Consult(func(proof.BlockID) ([]proof.Contact, proof.Term) { return listed, c.Charter.Term })
	if _, err := client.Write(c.link(), c.write("atlas", []byte("maps"))); !errors.Is(err, quorum.ErrForbidden) {
		t.Errorf("got %v, want a refusal with nothing signed", err)
	}
}
