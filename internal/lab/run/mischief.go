package run

import (
	"context"

	"lanternpost.org/lanternpost/internal/lab/history"
	"lanternpost.org/lanternpost/internal/lab/mischief"
	"lanternpost.org/lanternpost/proof"
)

// startMischief gets the scenario's mischief ready, if it has any. It is the first machine's
// alone, because a collection has one list of writers for all of them.
func (r *runner) startMischief(ctx context.Context) (err error) {
	if r.Scenario.Load.Mischief && r.Fleet.I == 0 {
		r.mischief, err = mischief.Start(ctx, mischief.Config{
			Bed: r.bed, Driver: r.driver, Kept: r.census.Saved,
			Accused: func(peer proof.Key) { r.recorder.add(history.Accusation{At: r.recorder.now(), Peer: r.nameOf(peer)}) },
		})
	}
	return err
}

// makeMischief runs it for as long as the faults, and returns the function that waits for its end.
func (r *runner) makeMischief(ctx context.Context) (wait func()) {
	if r.mischief == nil {
		return func() {}
	}
	done := make(chan error, 1)
	go func() {
		sleep(ctx, -r.recorder.now())
		done <- r.mischief.Run(ctx, r.Start.Add(r.Scenario.Duration))
	}()
	return func() {
		if err := <-done; err != nil {
			r.fail("%v", err)
		}
		r.Log.Info("the mischief has ended", "made", r.mischief)
	}
}
