package survey

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
)

// The liar has no copy. It passes each request for a sample on to one of the three true holders.
func TestABorrowedSampleDoesNotCountAsACopy(t *testing.T) {
	if knownbug.Open(t, "verdict-478", "three members have the chunk, and 4 are counted") {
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

func TestALiarCannotAddToTheCountOfAFinding(t *testing.T) {
	if knownbug.Open(t, "verdict-480", "what was seen 5 times is counted 1000005 times") {
		return
	}
	w := newWorld(9)
	ref := proof.Ref{Block: proof.BlockID{7}, Revision: proof.Revision{Term: 9, Seq: 1}}
	omission := findings.Finding{Kind: findings.Omission, Peer: w.peers[6].ID, Ref: ref, Detail: "it denies 3.4", Count: 5, Last: w.Now - 1}
	w.books[w.peers[0].ID] = []findings.Finding{omission}
	omission.Count = 1_000_000
	w.books[w.peers[1].ID] = []findings.Finding{omission}
	if got := must(w.Findings(w.link)).List[0]; got.Count >= omission.Count {
		t.Errorf("what was seen 5 times is counted %d times", got.Count)
	}
}
