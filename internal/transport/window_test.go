package transport

import (
	"sync/atomic"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

func TestLargeRequestsWaitInTheirStreamAndAreAllAnswered(t *testing.T) {
	var running, most atomic.Int32
	to := contact(server(t, rpc.HandlerFunc(func(proof.Key, wire.Message) wire.Message {
		defer running.Add(-1)
		for n, m := running.Add(1), most.Load(); n > m && !most.CompareAndSwap(m, n); {
			m = most.Load()
		}
		time.Sleep(20 * time.Millisecond)
		return new(wire.Done)
	})))
	const fit = flow.MostCredit / proof.MaxBlockBytes
	c, block := client(t), make([]byte, proof.MaxBlockBytes)
	var answers []<-chan rpc.Answer
	for range 3 * fit {
		answers = append(answers, begin(c, to, &wire.Bytes{Bytes: block}, patience))
	}
	for _, a := range answers {
		must(t, (<-a).Err)
	}
	if most.Load() > fit {
		t.Errorf("%d blocks were held at once", most.Load())
	}
}
