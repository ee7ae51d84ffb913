package sim

import (
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/proof"
)

// quietWorld returns a cohort of slow machines, with no faults, that holds one block of some size.
func quietWorld(t *testing.T, seed uint64, bytes int) *world {
	w := newWorld(seed, nil)
	t.Cleanup(w.end)
	w.overloading, w.conditions = true, conditions{delay: 10 * time.Millisecond}
	w.genesis.Timing = proof.PublicTiming()
	if err := w.genesis.Seal(); err != nil {
		t.Fatal(err)
	}
	w.verifier = w.keys.Verifier()
	w.found()
	w.calm = true
	writer, data := w.clients[0], make([]byte, bytes)
	writer.spawn(0, func(task *task) {
		q := quorum.Write{Collection: w.keys.Owner.Key(), Name: w.names[0], Writer: w.keys.Owner, Bytes: data}
		q.Change = proof.Change{Size: uint32(bytes), Content: proof.ContentRoot(data)}
		saved, err := writer.quorum.Write(task, q)
		if err != nil {
			t.Error(err)
			return
		}
		writer.judgeSaved(q, saved, nil)
	})
	w.runFor(5 * time.Second)
	w.quiet = true
	return w
}

// A stretch is what became of the reads that ended in some time.
type stretch struct {
	served, failed []time.Duration // how long each took, in order
}

// offer runs a load for each of some rates in turn, for ten seconds each.
func (w *world) offer(readers []reader, perSecond ...int) []stretch {
	const lasts = 10 * time.Second
	stretches, began := make([]stretch, len(perSecond)+1), w.now
	for _, rate := range perSecond {
		w.crowd(readers, rate, lasts, func(took time.Duration, fresh bool) {
			if s := &stretches[(w.now-began)/lasts]; fresh {
				s.served = append(s.served, took)
			} else {
				s.failed = append(s.failed, took)
			}
		})
		w.runFor(lasts)
	}
	for _, s := range stretches {
		slices.Sort(s.served)
		slices.Sort(s.failed)
	}
	return stretches
}

func quantile(times []time.Duration, percent int) time.Duration {
	if len(times) == 0 {
		return 0
	}
	return times[len(times)*percent/100]
}

func TestAtTwiceSaturationMostOfThePeakIsKeptAndAllIsWellTenSecondsLater(t *testing.T) {
	slow.EvenIfShort(t)
	for _, c := range []struct {
		bottleneck           string
		readers, bytes, peak int // the peak is the reads a second that they could serve if they did nothing else
	}{
		{"processors", 1, 16, readsPerSecond},
		{"processors", 100, 16, readsPerSecond},
		{"uplinks", 20, 8 << 10, 4 * uplinkBytesPerSecond / (10 << 10)},
	} {
		w := quietWorld(t, 1, c.bytes)
		s := w.offer(w.newReaders(c.readers), c.peak/2, 2*c.peak, 2*c.peak, c.peak/2, c.peak/2)
		before, during, after := s[0], s[2], s[4]
		t.Logf("%s, %d readers: %d%% of the peak was kept", c.bottleneck, c.readers, 10*len(during.served)/c.peak)
		if len(during.served) < 8*c.peak || quantile(during.failed, 75) > 0 {
			t.Errorf("%+v: %d reads were served in ten seconds, and a quarter of the rest took over %v to fail", c, len(during.served), quantile(during.failed, 75))
		}
		if len(after.failed) > len(after.served)/100 || quantile(after.served, 90) > 2*quantile(before.served, 90) {
			t.Errorf("%+v: afterwards %d reads failed, and a tenth took over %v", c, len(after.failed), quantile(after.served, 90))
		}
		if len(w.result.Violations) > 0 {
			t.Error(w.result.Violations)
		}
	}
}
