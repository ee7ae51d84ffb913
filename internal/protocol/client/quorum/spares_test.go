package quorum_test

import (
	"errors"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// An orphan is a block whose members and stewards are all silent. Of two seeds, one names hosts that it has made up.
// The first 30 hosts are dead. The next shows a forged revision, and one an old one. Two hold the newest, of which one sends wrong bytes.
type orphan struct {
	*prooftest.Network
	cohort       *prooftest.Cohort
	old, newest  *proof.Proof
	staleMember  bool // one member answers, with the old revision
	hidingHosts  int  // how many of those two say that an order hides it
	deadHosts    int
	hostsQueried int
}

func newOrphan() *orphan {
	o := &orphan{Network: prooftest.New(5, 7), deadHosts: 30}
	o.Genesis.Seeds = []proof.Contact{{ID: proof.Key{1, 1}}, {ID: proof.Key{1, 2}}}
	o.cohort = o.Seat(proof.Prefix{})
	o.old, o.newest = o.cohort.Commit("atlas", 1, []byte("draft")), o.cohort.Commit("atlas", 2, []byte("final"))
	return o
}

func (o *orphan) answer(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
	if to.ID == o.Genesis.Seeds[0].ID || to.ID == o.Genesis.Seeds[1].ID {
		if _, ok := request.(*wire.AskHosts); !ok {
			return &wire.Located{Hints: routeTo(o.cohort).Contacts(), Term: o.cohort.Charter.Term}, hop
		}
		hosts := new(wire.Hosts)
		for i := range wire.MaxHosts {
			hosts.Peers = append(hosts.Peers, proof.Contact{ID: proof.Key{2, to.ID[1], byte(i)}})
		}
		return hosts, hop
	}
	place := -1
	if to.ID == (proof.Key{2, 2, to.ID[2]}) {
		place = int(to.ID[2]) - o.deadHosts
		o.hostsQueried++
	}
	p, data := *o.newest, "final"
	switch {
	case place == 0:
		p.Proposal.Revision.Seq++
	case place == 1, o.staleMember && o.cohort.Charter.Seat(to.ID) == 0:
		p, data = *o.old, "draft"
	case place == 2:
		data = "wrong"
	case place != 3:
		return nil, rpctest.Never
	}
	switch r := request.(type) {
	case *wire.Query:
		head := &wire.Head{Revision: p.Proposal.Revision, Hash: p.Proposal.Hash(), Size: p.Proposal.Size, Held: true, Copy: &wire.Copy{Proof: p}}
		if head.Hidden = place >= 2 && place-2 < o.hidingHosts; r.MaxBytes > 0 {
			head.Copy.Bytes = []byte(data)
		}
		return head, hop
	case *wire.Fetch:
		return &wire.Copy{Proof: p, Bytes: []byte(data)}, hop
	}
	return wire.Fail(wire.ErrMissing), hop
}

func (o *orphan) read(q quorum.Read, knowsRoute bool) (quorum.Reading, error) {
	reader := quorum.NewClient(o.Verifier(), 8, nil)
	if knowsRoute {
		_, _ = reader.Learn(routeTo(o.cohort))
	}
	q.Block = o.newest.Proposal.Block()
	return reader.Read(rpctest.NewLink(o.Now.Std(), 30*time.Second, o.answer), q)
}

func TestABlockWhoseMembersHaveAllGoneIsReadFromSpareCopiesAsUnconfirmed(t *testing.T) {
	for _, knowsRoute := range []bool{false, true} {
		o := newOrphan()
		reading, err := o.read(quorum.Read{}, knowsRoute)
		if err != nil || string(reading.Bytes) != "final" || reading.Fresh || reading.Kept || !reading.Caveat().Unconfirmed {
			t.Fatalf("with a route %v: %q, %+v, %v", knowsRoute, reading.Bytes, reading.Marks, err)
		}
		if reading.Repair(); o.hostsQueried >= wire.MaxHosts {
			t.Errorf("with a route %v: it has gone on to ask every host", knowsRoute)
		}
		for _, q := range []quorum.Read{{Strict: true}, {Floor: o.newest.Proposal.Revision.Next()}} {
			if _, err := o.read(q, knowsRoute); !errors.Is(err, quorum.ErrRefused) {
				t.Errorf("with a route %v: %+v gives %v", knowsRoute, q, err)
			}
		}
	}
}

func TestTheLastMemberCannotHideANewerSpareCopy(t *testing.T) {
	o := newOrphan()
	o.staleMember, o.deadHosts = true, 10
	if reading, err := o.read(quorum.Read{}, true); err != nil || string(reading.Bytes) != "final" {
		t.Errorf("%q, %v", reading.Bytes, err)
	}
}

func TestHostsTellOfAnOrderThatHidesARevisionAndOneAloneCannot(t *testing.T) {
	for hiding, want := range []bool{false, false, true} {
		o := newOrphan()
		o.hidingHosts = hiding
		reading, err := o.read(quorum.Read{Revision: o.newest.Proposal.Revision}, false)
		if err != nil || reading.MayBeHidden != want || !reading.Caveat().Unconfirmed {
			t.Errorf("%d say so: hidden is %v, %+v, %v", hiding, reading.MayBeHidden, reading.Marks, err)
		}
	}
}
