package client

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A cohortLine stands for the uplinks of a cohort, which the reads that are running share evenly.
type cohortLine struct {
	bytesPerSecond int
	readers        atomic.Int64
}

// read makes one read of size bytes that has ten seconds, and reports whether it got them.
func (l *cohortLine) read(n *Network, size int) bool {
	const step = 100 * time.Millisecond
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	c := n.newCall(ctx)
	if err := c.await(n.reads, 1, nil); err != nil {
		c.end(0, err)
		return false
	}
	l.readers.Add(1)
	defer l.readers.Add(-1)
	for left := size; left > 0; {
		since := time.Now()
		if time.Sleep(step); ctx.Err() != nil {
			c.end(0, ErrRefused)
			return false
		}
		share := l.bytesPerSecond / int(time.Second/step) / int(l.readers.Load())
		left -= share
		c.progress(since, share)
	}
	c.end(size, nil)
	return true
}

// The reads want more than the lines carry in their ten seconds, so some must be made again. Few bytes may be wasted on those.
func TestManyReadsAtOnceAllGetThroughNarrowLines(t *testing.T) {
	mixed, large := []int{4 << 10, 64 << 10, 512 << 10, 896 << 10, 1 << 20}, []int{1 << 20}
	for name, c := range map[string]struct {
		sizes          []int
		bytesPerSecond int
		smallBefore    int // reads that have taught the client to expect small blocks
		each           int // reads that each of the 256 readers makes in turn
	}{
		"mixed":                   {mixed, 5e6, 0, 1},
		"mixed, for long":         {mixed, 5e6, 0, 4},
		"large":                   {large, 5e6, 0, 1},
		"large, after small ones": {large, 5e6, 200, 1},
		"on very narrow lines":    {mixed, 1e6, 0, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			const readers = 256
			n, line, total := offline(), &cohortLine{bytesPerSecond: c.bytesPerSecond}, 0
			for range c.smallBefore {
				line.read(n, 4<<10)
			}
			for i := range readers * c.each {
				total += c.sizes[i%len(c.sizes)]
			}
			least := time.Duration(total) * time.Second / time.Duration(c.bytesPerSecond)
			began, allowed := time.Now(), 2*least+10*time.Second
			var done atomic.Int64
			var wg sync.WaitGroup
			for reader := range readers {
				wg.Go(func() {
					for i := reader; i < readers*c.each && time.Since(began) < allowed; {
						if line.read(n, c.sizes[i%len(c.sizes)]) {
							done.Add(1)
							i += readers
						} else {
							time.Sleep(250 * time.Millisecond)
						}
					}
				})
			}
			wg.Wait()
			took := time.Since(began)
			t.Logf("%s: %d of %d reads in %v; the lines need %v", name, done.Load(), readers*c.each, took, least.Round(time.Second))
			if int(done.Load()) < readers*c.each || took > allowed {
				t.Errorf("%s: not all had ended within %v", name, allowed.Round(time.Second))
			}
		})
	}
}
