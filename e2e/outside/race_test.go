package outside

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
)

// Writers race from one revision through one gateway, round after round. That
// wastes signature checks faster than the members allow, so they say "busy".
func TestRacingWritersEachGetAnAnswer(t *testing.T) {
	slow.EvenIfShort(t)
	const rounds, racers, gatewayTimeout = 150, 6, 10 * time.Second
	n := startNetwork(t, 7)
	l := &load{net: n}
	t.Cleanup(l.judge)
	var last revision
	var gaveUp, savedTwice int
	for round := range rounds {
		calls := make([]*call, racers)
		var race sync.WaitGroup
		for i := range calls {
			calls[i] = &call{Client: fmt.Sprint("racer", i), Op: put, Block: "baton", If: last, IfAbsent: last == none}
			race.Go(func() {
				time.Sleep(time.Duration(i*(round%20)) * 200 * time.Microsecond)
				l.call(n.newBrowser(), calls[i], 16)
			})
		}
		race.Wait()
		read := &call{Client: "referee", Op: get, Block: "baton"}
		l.call(n.newBrowser(), read, 0)
		last = read.Revision
		for _, c := range calls {
			if c.Code == refused && c.Ended-c.Began < gatewayTimeout/2 {
				gaveUp++
			}
			if c.saved() && c.Revision != last {
				savedTwice++
			}
		}
	}
	t.Logf("in %d of %d rounds a loser saved the winner's write again", savedTwice, rounds)
	if gaveUp > 0 {
		t.Errorf("a healthy network refused %d writes that had time left", gaveUp)
	}
}
