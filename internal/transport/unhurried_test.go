package transport

import (
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
)

func TestAnUnhurriedFrameSharesAWriteWithTheNextOrSoonGoesAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writes := make(chan int, 10)
		o := &outbox{sent: new(atomic.Uint64), written: func(bytes int) { writes <- bytes }}
		o.overdue = func() { o.flush(&narrowStream{rate: 1 << 30}) }
		send := func(m wire.Message) int {
			p, err := newParcel(m)
			if must(t, err); o.push(p, 1) {
				o.overdue()
			}
			return p.size()
		}
		expect := func(after time.Duration, want ...int) {
			t.Helper()
			time.Sleep(after)
			var got []int
			for len(writes) > 0 {
				got = append(got, <-writes)
			}
			if !slices.Equal(got, want) {
				t.Errorf("there were writes of %v bytes, want %v", got, want)
			}
		}
		for range 2 {
			certificate := send(new(wire.Certify))
			expect(companyWait / 2)
			expect(companyWait/10, certificate+send(new(wire.Propose)))
			expect(2 * companyWait)

			send(new(wire.Certify))
			expect(companyWait * 3 / 4)
			send(new(wire.Certify)) // which must not put the first off
			expect(companyWait/2, 2*certificate)
		}
	})
}

func TestACertificateTakesAStreamOnlyBehindAFewShortCalls(t *testing.T) {
	stream, _ := net.Pipe()
	short, long := map[uint32]*call{1: {end: 5 << 10}}, map[uint32]*call{1: {end: 64 << 10}}
	for name, c := range map[string]struct {
		*pipeline
		want bool
	}{
		"busy":     {&pipeline{stream: stream, calls: short}, true},
		"none":     {nil, false},
		"dialling": {&pipeline{calls: short}, false},
		"idle":     {&pipeline{stream: stream}, false},
		"full":     {&pipeline{stream: stream, calls: long}, false},
		"slow":     {&pipeline{stream: stream, calls: short, slow: true}, false},
	} {
		n := &Node{pipelines: map[pipelineKey]*pipeline{{}: c.pipeline}}
		if got := n.prefersStream(pipelineKey{}, new(wire.Certify)); got != c.want {
			t.Errorf("%s: by stream is %v", name, got)
		}
	}
}
