package pace

import (
	"testing"
	"time"
)

func TestWritesGiveWayOnlyWhileMostReadsWait(t *testing.T) {
	var s Strain
	now := time.Unix(1e9, 0)
	// admitted returns how many of 100 writes are taken on after two seconds of reads, every n'th of which is late.
	admitted := func(gap time.Duration, n int) (writes int) {
		for i := range int(2 * time.Second / gap) {
			now = now.Add(gap)
			if i%n == 0 {
				s.Read(now, time.Second)
			} else {
				s.Read(now, 0)
			}
		}
		for seq := range uint64(100) {
			if s.Admit(now, seq) {
				writes++
			}
		}
		return writes
	}
	if n := admitted(time.Millisecond, 3); n != 100 {
		t.Errorf("%d while a third of the reads wait", n)
	}
	if n := admitted(10*time.Millisecond, 1); n != 100 {
		t.Errorf("%d on a slow machine with few readers", n)
	}
	if n := admitted(time.Millisecond, 1); n == 0 || n > 5 {
		t.Errorf("%d while all reads wait", n)
	}
	if !s.Admit(now.Add(3*time.Second), 0) {
		t.Error("writes did not come back when the reads stopped")
	}
}
