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

// ack returns a member's honest answer to a Publish.
func ack(c *prooftest.Cohort, member proof.Contact, request wire.Message) *wire.Ack {
	return &wire.Ack{
		Standing:  wire.Standing{Term: c.Charter.Term, Open: true},
		Signature: c.Ack(c.Charter.Seat(member.ID), request.(*wire.Publish).Proof.Proposal.Ref()),
	}
}

// The first members to answer sign junk. Two of those cost nothing, and three leave the write without a certificate.
func TestAWriteIsSavedOnlyWithACertificateWhichItSendsWithoutWaiting(t *testing.T) {
	for _, forgers := range []int{0, 2, 3} {
		c := newCommittee()
		var published time.Time
		var link *rpctest.Link
		sent := make(map[proof.Key]*proof.Certificate)
		link = rpctest.NewLink(c.net.Now.Std().Add(time.Second), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			if m, ok := request.(*wire.Certify); ok {
				sent[to.ID] = &m.Certificate
				return new(wire.Done), hop
			}
			reply, delay := c.answer(to, request)
			if a, ok := reply.(*wire.Ack); ok {
				if published = link.Now(); c.Charter.Seat(to.ID) < forgers {
					a.Signature[0]++
					delay /= 2
				}
			}
			return reply, delay
		})
		w := quorum.Write{Collection: c.net.Owner.Key(), Name: "atlas", Writer: c.net.Owner, Change: c.Propose("atlas", 1, nil).Change}
		saved, err := c.client.Write(link, w)
		if forgers == 3 {
			if !errors.Is(err, quorum.ErrUnknown) || len(sent) > 0 {
				t.Errorf("with four true signatures, %d certificates are sent and the write ends in %v", len(sent), err)
			}
			continue
		}
		if took := link.Now().Sub(published); err != nil || took != hop || len(sent) != len(c.Charter.Members) {
			t.Fatalf("with %d forgers, the write ends %v after its proof left, with %d certificates sent: %v", forgers, took, len(sent), err)
		}
		for _, cert := range sent {
			if err := c.net.Verifier().CheckCertificate(cert, saved.Proof()); err != nil {
				t.Error(err)
			}
		}
	}
}
