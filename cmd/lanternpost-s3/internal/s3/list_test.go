package s3

import (
	"fmt"
	"testing"

	"lanternpost.org/lanternpost/internal/wire/shelf"
)

func TestDeleteMarkersAreReadInFewRounds(t *testing.T) {
	for _, c := range []struct {
		folders, each int
		deleted       bool
		rounds, reads int
	}{{1, 1000, true, 6, 1000}, {100, 10, true, 3, 1000}, {1, 1000, false, 1, 1}, {100, 10, false, 1, 100}} {
		var batch []stated
		for i := range c.folders * c.each {
			batch = append(batch, stated{at: revisionOf{name: shelf.ObjectStem("maps", fmt.Sprintf("%03d/%04d", i/c.each, i)) + " #1"}})
		}
		l, rounds, reads := &listing{delimiter: "/", room: 1000}, 0, 0
		for i := range batch {
			if batch[i].record != nil || !c.deleted && i%c.each > 0 {
				continue
			}
			rounds++
			for _, j := range l.ahead(batch, i) {
				batch[j].record, reads = new(record), reads+1
				batch[j].Marker = c.deleted
			}
		}
		if rounds > c.rounds || reads != c.reads {
			t.Errorf("%+v takes %d reads in %d rounds", c, reads, rounds)
		}
	}
}
