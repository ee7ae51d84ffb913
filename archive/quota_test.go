package archive

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost.org/lanternpost/client"
)

// limit gives the collection a quota, with a count that lacks the last three seconds.
func limit(a *Archive, m *memory, quota int64) {
	counts := map[time.Time]int64{}
	a.usage = func(context.Context) (client.Usage, error) {
		m.mu.Lock()
		defer m.mu.Unlock()
		counts[time.Now()] = int64(m.stored + m.puts*client.RevisionOverheadBytes)
		u := client.Usage{QuotaBytes: quota, AsOf: time.Now().Add(-3 * time.Second)}
		for at, bytes := range counts {
			if !at.After(u.AsOf) {
				u.Bytes = max(u.Bytes, bytes)
			}
		}
		return u, nil
	}
}

func TestAnAddThatWouldNotFitInTheQuotaUploadsNothing(t *testing.T) {
	a, m := newArchive()
	a.timeout = time.Hour
	dir := t.TempDir()
	write(t, dir+"/noise", noise(3<<20))
	write(t, dir+"/zeros", make([]byte, 10<<20)) // which take next to no room
	compress(noise(100))                         // or the encoder's channels would belong to the bubble
	synctest.Test(t, func(t *testing.T) {
		limit(a, m, 5<<20)
		add(t, a, dir, "first")
		puts := m.puts
		for _, dry := range []bool{false, true} { // the count does not yet have the first
			_, err := a.Add(t.Context(), dir, "second", AddOptions{DryRun: dry})
			if over, ok := errors.AsType[*QuotaError](err); !ok || !errors.Is(err, client.ErrForbidden) || over.NeededBytes < 3<<20 || m.puts > puts {
				t.Errorf("a second copy gives %v, after %d writes", err, m.puts-puts)
			}
		}
		write(t, dir+"/letter", []byte("text"))
		add(t, a, dir, "first") // what is there already takes no more room
	})
}

func TestAnAddGoesOnIfTheStewardsAreSilent(t *testing.T) {
	a, _ := newArchive()
	a.usage = func(context.Context) (client.Usage, error) { return client.Usage{}, client.ErrRefused }
	if f, _ := add(t, a, tree(t), "tree"); f.QuotaUnchecked == nil {
		t.Error("nothing says that the quota was not checked")
	}
}
