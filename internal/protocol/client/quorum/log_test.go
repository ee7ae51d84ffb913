package quorum_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

func listsNothing(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
	if _, ok := request.(*wire.Log); ok {
		respond(new(wire.Proofs))
	} else {
		respond(honest())
	}
}

// wantWholeLog saves five revisions, lets spoil do its work, and has the client that it returns ask for the log.
func wantWholeLog(t *testing.T, spoil func(*liveCohort) *quorum.Client) {
	c := newLiveCohort(t)
	for i := range 5 {
		c.save(t, "atlas", fmt.Append(nil, "edition ", i))
	}
	if log, gap, err := spoil(c).Log(c.link(), c.block("atlas"), proof.Revision{}); err == nil && len(log) != 5 {
		t.Errorf("five revisions are saved, and every member has them. The log lists %d, with no error and the gap %v", len(log), gap)
	}
}

// One member lists nothing, as a liar would, or a newcomer in its handover. The others are too busy to list.
func TestALogThatFewerThanTMembersListedIsNotPassedOffAsWhole(t *testing.T) {
	wantWholeLog(t, func(c *liveCohort) *quorum.Client {
		c.fronts[c.id(6)] = listsNothing
		for seat := range 6 {
			c.fronts[c.id(seat)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
				if _, ok := request.(*wire.Log); ok {
					respond(wire.Fail(wire.ErrBusy))
				} else {
					respond(honest())
				}
			}
		}
		return c.client()
	})
}

// The liar is a member and the nearest of the client's five guides. It gives false addresses for the six others, who are all well.
func TestOneLiarCannotHideABlocksHistory(t *testing.T) {
	wantWholeLog(t, func(c *liveCohort) *quorum.Client {
		c.net.Genesis.Seeds, c.trips[6] = []proof.Contact{c.route().Contact(6)}, 8*time.Millisecond
		for i := range 4 {
			guide := proof.Contact{ID: proof.Key{'g', byte(i)}, Addrs: []string{fmt.Sprint("guide ", i)}}
			c.net.Genesis.Seeds = append(c.net.Genesis.Seeds, guide)
			c.fronts[guide.ID] = func(_ wire.Message, _ func() wire.Message, respond func(wire.Message)) {
				respond(&wire.Located{Hints: c.route().Contacts(), Term: c.Charter.Term})
			}
		}
		c.fronts[c.id(6)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
			if _, ok := request.(*wire.Locate); !ok {
				listsNothing(request, honest, respond)
				return
			}
			route := c.route()
			for seat := range 6 {
				route.Addrs[seat] = liveNowhere
			}
			respond(&wire.Located{Route: route})
		}
		return quorum.NewClient(c.net.Verifier(), 8, nil)
	})
}

// The members that list nothing are the nearest. Newcomers say that their term is not open yet, and liars that it is.
func TestOnlyMembersOfTheOpenTermConfirmALog(t *testing.T) {
	for _, tc := range []struct {
		newcomers, liars int
		want             error
	}{{2, 0, nil}, {0, 2, nil}, {3, 2, quorum.ErrUnconfirmed}} {
		c := newLiveCohort(t)
		for i := range wire.MaxProofs + 1 {
			c.save(t, "atlas", fmt.Append(nil, "edition ", i))
		}
		for seat := range tc.newcomers + tc.liars {
			c.trips[seat] = time.Millisecond
			c.fronts[c.id(seat)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
				if _, ok := request.(*wire.Log); ok {
					respond(&wire.Proofs{Standing: wire.Standing{Term: c.Charter.Term, Open: seat < tc.liars}})
				} else {
					respond(honest())
				}
			}
		}
		log, _, err := c.client().Log(c.link(), c.block("atlas"), proof.Revision{})
		if !errors.Is(err, tc.want) || len(log) != wire.MaxProofs+1 {
			t.Errorf("%+v: %d revisions, and %v", tc, len(log), err)
		}
	}
}

// One member has missed the order, and still lists what it had before.
func TestALogLeavesOutWhatAnOrderInItHasPruned(t *testing.T) {
	c := newLiveCohort(t)
	draft, final := c.save(t, "atlas", []byte("draft")), c.save(t, "atlas", []byte("final"))
	order := c.write("atlas", []byte("final"))
	order.Change.Conditional, order.Change.Parent, order.Change.KeepFrom = true, final.Revision(), final.Revision()
	if _, err := c.client().Write(c.link(), order); err != nil {
		t.Fatal(err)
	}
	c.sleep(time.Second)
	c.fronts[c.id(0)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
		if _, ok := request.(*wire.Log); ok {
			respond(&wire.Proofs{Proofs: []proof.Proof{*final.Proof(), *draft.Proof()}})
		} else {
			respond(honest())
		}
	}
	if log, _, err := c.client().Log(c.link(), c.block("atlas"), proof.Revision{}); err != nil || len(log) != 2 {
		t.Errorf("want the order and the revision that it keeps, have %d revisions and the error %v", len(log), err)
	}
}

// The liar has kept what was pruned, and lists one revision to a page, each just in time.
func TestALiarCannotDragOutALogWithRevisionsThatArePruned(t *testing.T) {
	c := newLiveCohort(t)
	var history []proof.Verified
	for i := range 100 {
		history = append(history, c.save(t, "atlas", fmt.Append(nil, "edition ", i)))
	}
	order, last := c.write("atlas", []byte("final")), history[len(history)-1].Revision()
	order.Change.Conditional, order.Change.Parent, order.Change.KeepFrom = true, last, last
	if _, err := c.client().Write(c.link(), order); err != nil {
		t.Fatal(err)
	}
	c.sleep(time.Second)
	pages := 0
	c.fronts[c.id(0)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
		if _, ok := request.(*wire.Log); ok && pages < len(history) {
			pages++
			respond(&wire.Proofs{Proofs: []proof.Proof{*history[len(history)-pages].Proof()}, More: true, Standing: c.standing()})
		} else {
			respond(honest())
		}
	}
	if log, _, err := c.client().Log(c.link(), c.block("atlas"), proof.Revision{}); err != nil || len(log) != 2 || pages > 2 {
		t.Errorf("after %d pages from the liar, the log has %d revisions, and the error is %v", pages, len(log), err)
	}
}
