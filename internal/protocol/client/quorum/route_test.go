package quorum_test

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
)

func TestTheMemberThatShowedTheWaySendsTheBytesWithItsHead(t *testing.T) {
	f := newFarCohort(4096)
	guide, start := routeTo(f.cohort).Contact(3), f.net.Now.Std()
	client := quorum.NewClient(f.net.Verifier(), 8, func(proof.BlockID) []proof.Contact { return []proof.Contact{guide} })
	link := rpctest.NewLink(start, time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		if _, ok := request.(*wire.Locate); ok && to.ID == guide.ID {
			return &wire.Located{Route: routeTo(f.cohort)}, farTrip
		} else if ok {
			return nil, rpctest.Never
		}
		reply, delay := f.answer(to, request)
		if query, ok := request.(*wire.Query); ok && query.WithProof && to.ID == guide.ID {
			reply.(*wire.Head).Copy = f.newest
		}
		return reply, delay
	})
	got, err := client.Read(link, quorum.Read{Block: f.newest.Proof.Proposal.Block()})
	if took := link.Now().Sub(start); err != nil || !got.Fresh || took > 2*farTrip {
		t.Errorf("the read took %v, fresh %v, want two round trips: %v", took, got.Fresh, err)
	}
}
