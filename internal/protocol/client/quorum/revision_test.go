package quorum_test

import (
	"errors"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// prune saves an order to keep a block from one revision on.
func (c *liveCohort) prune(t *testing.T, name string, newest, keep proof.Verified) proof.Proof {
	order := c.write(name, []byte("final"))
	order.Change.Conditional, order.Change.Parent, order.Change.KeepFrom = true, newest.Revision(), keep.Revision()
	if _, err := c.client().Write(c.link(), order); err != nil {
		t.Fatal(err)
	}
	c.sleep(time.Second)
	p, err := c.members[6].Store.Order(c.block(name))
	if err != nil {
		t.Fatal(err)
	}
	return *p
}

// The members that still serve it are the nearest: two that have missed the order, and two liars.
func TestAPrunedRevisionIsNotReadFromMembersThatHaveKeptIt(t *testing.T) {
	for keepers := 1; keepers <= 4; keepers++ {
		c := newLiveCohort(t)
		draft, final := c.save(t, "atlas", []byte("draft")), c.save(t, "atlas", []byte("final"))
		c.sleep(time.Second)
		head := c.handle(0, proof.Key{}, &wire.Query{Block: c.block("atlas"), Revision: draft.Revision(), WithProof: true, MaxBytes: 100}).(*wire.Head)
		c.prune(t, "atlas", final, final)
		for seat := range keepers {
			c.trips[seat] = time.Millisecond
			c.fronts[c.id(seat)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
				switch request.(type) {
				case *wire.Query:
					respond(head)
				case *wire.Fetch:
					respond(head.Copy)
				case *wire.FetchOrders:
					respond(new(wire.Proofs))
				default:
					respond(honest())
				}
			}
		}
		got, err := c.client().Read(c.link(), quorum.Read{Block: c.block("atlas"), Revision: draft.Revision()})
		if !errors.Is(err, quorum.ErrNoRevision) {
			t.Errorf("with %d members that have kept it: %q, and the error %v", keepers, got.Bytes, err)
		}
	}
}

// All but one member say that they lack the revision, and show something else than an order that has pruned it.
func TestOnlyAnOrderThatPrunesARevisionOutweighsItsLoneHolder(t *testing.T) {
	c := newLiveCohort(t)
	kept, final := c.save(t, "atlas", []byte("draft")), c.save(t, "atlas", []byte("final"))
	order, other := c.prune(t, "atlas", final, kept), c.save(t, "other", []byte("draft"))
	for !other.Revision().After(kept.Revision()) {
		other = c.save(t, "other", []byte("final"))
	}
	forged := order
	forged.Proposal.KeepFrom = final.Revision()
	for name, shown := range map[string][]proof.Proof{
		"silence": nil, "no order": {}, "an order that keeps it": {order}, "a forged order": {forged},
		"another block's order": {c.prune(t, "other", other, other)},
	} {
		for seat := 1; seat < 7; seat++ {
			c.fronts[c.id(seat)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
				switch request.(type) {
				case *wire.Query:
					respond(&wire.Head{Standing: c.standing()})
				case *wire.FetchOrders:
					if shown != nil {
						respond(&wire.Proofs{Proofs: shown})
					}
				default:
					respond(honest())
				}
			}
		}
		began := c.now
		got, err := c.client().Read(c.link(), quorum.Read{Block: c.block("atlas"), Revision: kept.Revision()})
		if took := c.now.Sub(began); string(got.Bytes) != "draft" || took > 2*time.Second {
			t.Errorf("%s: %q after %v, and the error %v", name, got.Bytes, took, err)
		}
	}
}
