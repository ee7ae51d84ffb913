package archive

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/knownbug"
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

// pausing is a collection whose chunks, after the first, are saved only after a pause, even if their writers have given up.
type pausing struct {
	*memory
	first *sync.Once
}

func (c pausing) Put(ctx context.Context, name string, data []byte, o client.PutOptions) (*client.Block, error) {
	if pause := 8 * time.Second; strings.Contains(name, "chunk") {
		c.first.Do(func() { pause = 0 })
		time.Sleep(pause)
	}
	return c.memory.Put(ctx, name, data, o)
}

func TestAPauseDoesNotSpendTheQuota(t *testing.T) {
	a, m := newArchive()
	a.timeout = time.Hour
	dir := t.TempDir()
	write(t, dir+"/noise", noise(4<<20))
	compress(noise(100)) // or the encoder's channels would belong to the bubble
	synctest.Test(t, func(t *testing.T) {
		limit(a, m, 5<<20)
		a.chunks = pausing{m, new(sync.Once)}
		add(t, a, dir, "tree")
		time.Sleep(time.Minute)
	})
	if m.stored > 5<<20 {
		t.Errorf("it has stored %d bytes", m.stored)
	}
}

func TestDivertedChunksAreNotCountedAsMissing(t *testing.T) {
	a, m := newArchive()
	dir := t.TempDir()
	write(t, dir+"/noise", noise(3<<20))
	compress(noise(100)) // or the encoder's channels would belong to the bubble
	synctest.Test(t, func(t *testing.T) {
		limit(a, m, 5<<20)
		a.chunks = troubled{collection: m, put: func(name string, save func() error) error {
			if !strings.HasSuffix(name, "/3") {
				return client.ErrRefused
			}
			return save()
		}}
		add(t, a, dir, "tree")
		a.chunks = m
		puts := m.puts
		if add(t, a, dir, "tree"); m.puts > puts {
			t.Errorf("the unchanged tree takes %d writes", m.puts-puts)
		}
	})
}

func TestAnAddThatNoCohortCanTakeFailsSoon(t *testing.T) {
	dir := treeOf(t, "page")
	compress(noise(100)) // or the encoder's channels would belong to the bubble
	for cause, within := range map[error]time.Duration{client.ErrStewards: 15 * time.Second, client.ErrCohort: 35 * time.Second} {
		a, m := newArchive()
		synctest.Test(t, func(t *testing.T) {
			a.chunks = troubled{collection: m, put: func(string, func() error) error {
				time.Sleep(client.DefaultTimeout)
				return errors.Join(client.ErrRefused, cause)
			}}
			began := time.Now()
			if _, err := a.Add(t.Context(), dir, "tree", AddOptions{}); !errors.Is(err, cause) || time.Since(began) > within {
				t.Errorf("after %v it gives %v", time.Since(began), err)
			}
			time.Sleep(time.Minute)
		})
	}
}

func TestNearItsQuotaAnAddWaitsNoLongerThanAnyCall(t *testing.T) {
	if knownbug.Open(t, "archive-770", "a stalled write waits for 1m0s") {
		return
	}
	if wait := new(slack).patience(); wait > client.DefaultTimeout {
		t.Errorf("a stalled write waits for %v", wait)
	}
}
