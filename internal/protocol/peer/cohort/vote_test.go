package cohort_test

import (
	"testing"

	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func TestAProofWaitsForTheBytesThatItOvertook(t *testing.T) {
	net := prooftest.New(3, 4)
	c := net.Seat(proof.Prefix{})
	m := firstMember(net, c, storetest.NewDisk(proof.StoreID{}))
	open(t, net, c, m)
	bytes := []byte("maps")
	p := c.Commit("atlas", 1, bytes)

	// The proposal starts only once its proof is being accepted, and goes on once that is done.
	started, accepted, voted := make(chan bool), make(chan bool), make(chan wire.Message)
	m.MayWrite = func(*proof.Bid, *proof.Change) error {
		close(started)
		<-accepted
		return nil
	}
	accept := m.Accept
	m.Accept = func(p *proof.Proof, given []byte) (store.Entry, error) {
		if given == nil {
			go func() { voted <- m.Handle(proof.Key{}, &wire.Propose{Proposal: p.Proposal, Bytes: bytes}) }()
			<-started
			defer close(accepted)
		}
		return accept(p, given)
	}
	reply := m.Handle(proof.Key{}, &wire.Publish{Copy: wire.Copy{Proof: *p}})
	<-voted
	if _, ok := reply.(*wire.Ack); !ok {
		t.Fatalf("got %v, want an acknowledgement", reply)
	}
}

func TestBytesThatComeAfterTheirProofSurviveAPowerCut(t *testing.T) {
	net := prooftest.New(3, 4)
	c, disk := net.Seat(proof.Prefix{}), storetest.NewDisk(proof.StoreID{})
	m := firstMember(net, c, disk)
	open(t, net, c, m)
	bytes := []byte("maps")
	p := c.Commit("atlas", 1, bytes)
	m.Handle(proof.Key{}, &wire.Publish{Copy: wire.Copy{Proof: *p}})
	m.Handle(proof.Key{}, &wire.Propose{Proposal: p.Proposal, Bytes: bytes})
	disk.Crash()
	if e, err := disk.Open().Entry(p.Proposal.Ref()); !e.Held {
		t.Errorf("left with %+v; %v", e, err)
	}
}

func TestAMemberSignsAnAcknowledgementOnlyInAnOpenTerm(t *testing.T) {
	net := prooftest.New(3, 4)
	c := net.Seat(proof.Prefix{})
	m := firstMember(net, c, storetest.NewDisk(proof.StoreID{}))
	open(t, net, c, m)
	p := c.Commit("atlas", 1, []byte("maps"))
	publish := &wire.Publish{Copy: wire.Copy{Proof: *p, Bytes: []byte("maps")}}
	if ack := handle(m, publish).(*wire.Ack); ack.Signature != c.Ack(0, p.Proposal.Ref()) {
		t.Errorf("in an open term it says %+v", ack)
	}
	if err := m.Stop(); err != nil {
		t.Fatal(err)
	}
	if ack := handle(m, publish).(*wire.Ack); ack.Open || ack.Signature != (proof.Signature{}) {
		t.Errorf("in a closed term it says %+v", ack)
	}
}
