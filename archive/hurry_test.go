package archive

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost.org/lanternpost/client"
)

// unanswering refuses each read once its time has run out.
type unanswering struct{ collection }

func (unanswering) Get(ctx context.Context, _ string, _ client.GetOptions) (*client.Block, error) {
	<-ctx.Done()
	return nil, client.ErrRefused
}

func TestAReaderInAHurryGivesUpAChunkInTheTimeOfTwoCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, _ := newArchive()
		a.chunks, a.timeout, a.Cache = unanswering{a.chunks}, client.DefaultTimeout, NewCache(1<<20)
		refusedAfter := func(ctx context.Context) time.Duration {
			began := time.Now()
			if _, err := a.Chunk(ctx, ChunkID{Space: Space{1}}); !errors.Is(err, client.ErrRefused) {
				t.Errorf("got %v, want a refusal", err)
			}
			return time.Since(began)
		}
		hurrying, _ := Hurry(t.Context())
		first := make(chan time.Duration, 1)
		go func() { first <- refusedAfter(hurrying) }()
		synctest.Wait()
		relaxed, relax := Hurry(t.Context())
		relax()
		if took := refusedAfter(relaxed); took < attempts*a.timeout {
			t.Errorf("a reader that has relaxed, and shares the first attempt, gives up after %v", took)
		}
		if took := <-first; took > 2*a.timeout {
			t.Errorf("a reader in a hurry gives up after %v", took)
		}
	})
}
