package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/survey"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A call that fails with ErrRefused or ErrUnknown is also one of these, if that is the cause.
var (
	// ErrOffline reports that nobody answers at all, which points to the caller's own connection.
	ErrOffline = survey.ErrOffline
	// ErrStewards reports that the stewards lack a quorum, or that their ledger is stuck.
	// Leases then end, and without those no cohort saves a write or confirms a read.
	ErrStewards = survey.ErrStewards
	// ErrCohort reports that the stewards work, and too few members of the block's cohort do.
	ErrCohort = survey.ErrCohort
)

const (
	// probeTime is how long nodes have to answer a probe. It covers three round trips across the world.
	probeTime = time.Second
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
	done  chan struct{}
	cause error
}

// diagnose prepares to explain the failure of a call for a block, or for the stewards alone if that is nil.
// The caller defers the function that it returns, which adds the cause to the call's error.
//
// Finding the cause takes a probe, which is sent only once the call has failed or is about
// to run out of time. The call never waits for it beyond the end of ctx.
func (n *Network) diagnose(ctx context.Context, block *proof.BlockID) (explain func(*error)) {
	var early *time.Timer
	if deadline, ok := ctx.Deadline(); ok {
		// With less time than that left, silence would prove nothing.
		if wait := time.Until(deadline) - probeTime*5/4; wait > 0 {
			early = time.AfterFunc(wait, func() { n.probe(block, true) })
		}
	}
	return func(err *error) {
		if early != nil {
			early.Stop()
		}
		if !errors.Is(*err, ErrRefused) && !errors.Is(*err, ErrUnknown) {
			return
		}
		if cause := n.probe(block, ctx.Err() == nil).wait(ctx); cause != nil {
			*err = &diagnosed{*err, cause}
		}
	}
}

// probe returns the recent probe of a block's cohort. If there is none, it starts one or returns nil.
func (n *Network) probe(block *proof.BlockID, start bool) *probe {
	var id proof.BlockID
	var charter proof.Hash
	var members []proof.Contact
	if block != nil {
		if route := n.quorum.Known(*block); route != nil {
			id, charter, members = *block, route.Charter.Hash(), route.Contacts()
		}
	}
	ps := &n.probes
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if p := ps.recent[charter]; p != nil || !start || len(ps.recent) >= maxProbes {
		return p
	}
	p := &probe{done: make(chan struct{})}
	ps.recent[charter] = p
	go func() {
		ctx, cancel := context.WithTimeout(n.background, probeTime)
		defer cancel()
		p.cause = n.surveyor().Diagnose(rpc.NewLink(ctx, n.caller), id, members)
		close(p.done)
		time.AfterFunc(2*probeTime, func() {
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
	select {
	case <-p.done:
		return p.cause
	default:
		return nil
	}
}

// A diagnosed error is a failure together with its cause.
type diagnosed struct{ failure, cause error }

func (d *diagnosed) Unwrap() []error { return []error{d.failure, d.cause} }

// Error leaves out the failure's own words unless the cohort has a part in it. They tell
// only what the call saw of the cohort, and would send the reader to the wrong place.
func (d *diagnosed) Error() string {
	switch {
	case errors.Is(d.cause, ErrCohort), errors.Is(d.failure, ErrGap):
		return fmt.Sprintf("%v; %v", d.failure, d.cause)
	case errors.Is(d.failure, ErrUnknown):
		return fmt.Sprintf("%v: it may or may not take effect: %v", ErrUnknown, d.cause)
	}
	return fmt.Sprintf("%v: %v", ErrRefused, d.cause)
}
