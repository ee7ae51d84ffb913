package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/survey"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A call that fails with ErrRefused or ErrUnknown is also one of these, if that is the cause.
var (
	// ErrOffline reports that nobody answers at all, which points to the caller's own connection.
	ErrOffline = survey.ErrOffline
	// ErrStewards reports that the stewards lack a quorum, are cut off from the peers, or have a ledger that is stuck.
	// Leases then end, and without those no cohort saves a write or confirms a read.
	ErrStewards = survey.ErrStewards
	// ErrCohort reports that the stewards work, as far as can be told, and too few members of the block's cohort do.
	ErrCohort = survey.ErrCohort
)

const (
	// Nodes have three round trips to answer a probe. The least covers three across the world, and the most three by two satellites.
	leastProbeTime, mostProbeTime = time.Second, 6 * time.Second
	// maxProbes bounds the cohorts that are being probed, or whose result is still kept.
	maxProbes = 64
)

// probes shares one probe among all the calls that fail on one cohort at about
// the same time, so that a crowd of failures does not fall on the stewards.
type probes struct {
	mu     sync.Mutex
	recent map[proof.Hash]*probe // by the hash of the cohort's charter
}

type probe struct {
	prefix proof.Prefix // of the cohort, if it asks one
	done   chan struct{}
	cause  error
}

// diagnose prepares to explain the failure of a call for a block, or for the stewards alone if that is nil.
// The caller defers the function that it returns, which adds the cause to the call's error.
//
// Finding the cause takes a probe, which is sent only once the call has failed or is about
// to run out of time. The call never waits for it beyond the end of ctx.
func (n *Network) diagnose(ctx context.Context, block *proof.BlockID) (explain func(*error)) {
	stop := func() {}
	var early atomic.Pointer[probe]
	if deadline, ok := ctx.Deadline(); ok {
		left := time.Until(deadline)
		delay := func(probeTime time.Duration) time.Duration { return max(left-probeTime*5/4, left/2) }
		stop = afterRevised(delay(mostProbeTime), func() time.Duration { return delay(n.probeTime()) }, func() { early.Store(n.probe(block)) })
	}
	return func(err *error) {
		stop()
		// A cohort that says it is busy has named the cause, and a probe would add to its load.
		if !errors.Is(*err, ErrRefused) && !errors.Is(*err, ErrUnknown) || errors.Is(*err, wire.ErrBusy) {
			return
		}
		p := early.Load()
		if p == nil && ctx.Err() == nil {
			p = n.probe(block)
		}
		if cause := p.wait(ctx); cause != nil && (!errors.Is(cause, ErrCohort) || block != nil && p.prefix.Contains(*block)) {
			*err = fmt.Errorf("%w. The cause is that %w", *err, cause)
		}
	}
}

// StewardsFault returns an [ErrStewards] if it finds that they are not working, and otherwise nil. An answer that is
// merely unconfirmed comes with no cause, and this tells whether the stewards are it. Calls at about the same time share one probe.
func (n *Network) StewardsFault(ctx context.Context) error {
	if cause := n.probe(nil).wait(ctx); errors.Is(cause, ErrStewards) {
		return cause
	}
	return nil
}

// stewardsDown returns a function that starts a probe when it is first called, and reports whether that has blamed the stewards yet.
func (n *Network) stewardsDown(block *proof.BlockID) func() bool {
	var p *probe
	return func() bool {
		if p == nil {
			p = n.probe(block)
		}
		return errors.Is(p.found(), ErrStewards)
	}
}

func (n *Network) probeTime() time.Duration {
	return min(max(3*n.line.Trip(), leastProbeTime), mostProbeTime)
}

// afterRevised calls f after a delay that is worked out only once the least has passed, since the round trip may be known by then.
func afterRevised(least time.Duration, delay func() time.Duration, f func()) (stop func()) {
	stopped := make(chan struct{})
	timer := time.AfterFunc(least, func() {
		select {
		case <-time.After(delay() - least):
			f()
		case <-stopped:
		}
	})
	return sync.OnceFunc(func() {
		timer.Stop()
		close(stopped)
	})
}

// probe returns the recent probe of a block's cohort, and starts one if there is none. When there are
// too many it returns another cohort's, which can still show a cause that the whole network shares.
func (n *Network) probe(block *proof.BlockID) *probe {
	p := &probe{done: make(chan struct{})}
	var charter proof.Hash
	var members []proof.Contact
	if block != nil {
		if route := n.quorum.Known(*block); route != nil {
			p.prefix, charter, members = route.Charter.Prefix, route.Charter.Hash(), route.Contacts()
		}
	}
	ps := &n.probes
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if known := ps.recent[charter]; known != nil {
		return known
	}
	for _, other := range ps.recent {
		if len(ps.recent) >= maxProbes {
			return other
		}
	}
	ps.recent[charter] = p
	go func() {
		ctx, cancel := context.WithCancel(n.background)
		defer cancel()
		defer afterRevised(leastProbeTime, n.probeTime, cancel)()
		p.cause = n.surveyor().Diagnose(rpc.NewLink(ctx, n.wrap(n.node)), p.prefix.First(), members)
		if mismatch := n.node.Mismatch(); mismatch != nil && errors.Is(p.cause, ErrOffline) {
			p.cause = fmt.Errorf("nobody answers in a way that this program understands, so install the release that the network runs: %w", mismatch)
		}
		close(p.done)
		time.AfterFunc(leastProbeTime, func() {
			ps.mu.Lock()
			defer ps.mu.Unlock()
			delete(ps.recent, charter)
		})
	}()
	return p
}

// wait returns the cause that p has found by the end of ctx, if any. P may be nil.
func (p *probe) wait(ctx context.Context) error {
	if p == nil {
		return nil
	}
	select {
	case <-p.done:
	case <-ctx.Done():
	}
	return p.found()
}

// found returns the cause, if p is over and has found one.
func (p *probe) found() error {
	select {
	case <-p.done:
		return p.cause
	default:
		return nil
	}
}
