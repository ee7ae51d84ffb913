package flow

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

func TestAHandoverIsServedBeforeStrangersWhoAskTheWay(t *testing.T) {
	const handovers = 100
	now, q := time.Unix(1, 0), NewRequestQueue[bool]()
	push := func(from Account, request wire.Message) {
		q.Push(now, RequestItem(now, from.Known, from, wire.ClassOf(request), request, 100))
	}
	for range 20 * handovers {
		push(Account{}, new(wire.Locate))
	}
	for i := range handovers {
		push(Account{ID: proof.Key{byte(i)}, Known: true}, new(wire.FetchSeat))
	}
	served := make(map[bool]int)
	for served[true] < handovers {
		it, _ := q.Pop(now, nil)
		q.Done(it, proofBytes)
		served[it.Work]++
	}
	if strangers := served[false]; strangers == 0 || strangers > handovers/10 {
		t.Errorf("%d strangers were served beside %d handovers", strangers, handovers)
	}
}
