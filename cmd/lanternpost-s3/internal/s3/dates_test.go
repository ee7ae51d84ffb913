package s3

import (
	"testing"
	"time"
)

func TestASlowClockDatesNoVersionBeforeTheLast(t *testing.T) {
	at := func(second int64) time.Time { return time.Unix(second, 0) }
	for _, c := range []struct{ own, clients, want int64 }{{105, 900, 105}, {100, 900, 100}, {40, 103, 101}, {40, 100, 100}, {40, 40, 100}} {
		if got := dateAfter(at(100), at(c.own), at(c.clients)); !got.Equal(at(c.want)) {
			t.Errorf("%+v gives %d", c, got.Unix())
		}
	}
}
