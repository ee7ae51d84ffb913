package archive

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost.org/lanternpost/client"
)

// inHandover spends all of a read's time on a tombstone that is never confirmed.
type inHandover struct{ collection }

func (inHandover) Get(ctx context.Context, _ string, _ client.GetOptions) (*client.Block, error) {
	if ctx.Err() != nil {
		return nil, client.ErrRefused
	}
	ctx, cancel := context.WithTimeout(ctx, client.DefaultTimeout)
	defer cancel()
	<-ctx.Done()
	return nil, errors.Join(client.ErrRefused, client.Tombstone{}, client.ErrCohort)
}

func TestAPutOverAnUnconfirmedTombstoneNamesTheCauseAfterOneTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, timeout := range []time.Duration{0, 5 * time.Second} {
			a, began := &Archive{chunks: inHandover{}, timeout: timeout}, time.Now()
			if _, err := a.checkNoFolder(t.Context(), "gone"); !errors.Is(err, client.ErrCohort) || time.Since(began) > client.DefaultTimeout {
				t.Errorf("with a timeout of %v, after %v: %v", timeout, time.Since(began), err)
			}
		}
	})
}
