package survey

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
)

// The liar has no copy. It passes each request for a sample on to one of the three true holders.
func TestABorrowedSampleDoesNotCountAsACopy(t *testing.T) {
	if knownbug.Limit(t, "verdict-478", "three members have the chunk, and 4 are counted") {
		return
	}
	const liar = 3
	s := newScarce()
	s.second = s.first
	link := rpctest.NewLink(s.Now.Std(), time.Hour, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		seat := s.first.Charter.Seat(to.ID)
		s.othersHold = seat <= liar
		reply := s.answer(to, request)
		if head, ok := reply.(*wire.Head); ok && seat == liar {
			head.Copy.Bytes = nil
		}
		return reply, time.Millisecond
	})
	if got := must(s.finder().Where(link, s.block, proof.Revision{}, WhereOptions{Expected: true, NoBytes: true})); len(got.Holders) != 3 {
		t.Errorf("three members have the chunk, and %d are counted", len(got.Holders))
	}
}
