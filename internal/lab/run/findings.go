package run

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/lab/census"
	"lanternpost.org/lanternpost/internal/lab/history"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// gather returns the findings of this machine's running peers, but for its liars'.
func (r *runner) gather(ctx context.Context) (all []findings.Finding) {
	var mu sync.Mutex
	var wg sync.WaitGroup
	for _, n := range r.bed.Peers() {
		if !n.Running() && !r.answersForOutside() || r.injector.Duty(n.ID) != census.Hold {
			continue
		}
		wg.Go(func() {
			reply, err := testbed.Ask[*wire.Findings](ctx, r.bed, n.Contact, &wire.ListFindings{})
			if err != nil {
				r.Log.Warn("a peer gave no findings", "peer", n.Name, "err", err)
				return
			}
			mu.Lock()
			defer mu.Unlock()
			all = append(all, reply.Findings...)
		})
	}
	wg.Wait()
	return all
}

// answersForOutside reports whether this machine records what befell nodes that no share runs.
func (r *runner) answersForOutside() bool { return len(r.Outside) > 0 && r.Fleet.I == 0 }

// reportedAfar reports whether a fellow member on another machine has found that a peer omits copies.
func (r *runner) reportedAfar(ctx context.Context, n *testbed.Node) bool {
	status, err := testbed.Ask[*wire.Status](ctx, r.bed, n.Contact, &wire.AskStatus{})
	if err != nil {
		return false
	}
	for _, seat := range status.Seats {
		route, err := r.bed.Locate(ctx, seat.Prefix.First())
		if err != nil {
			continue
		}
		for _, member := range route.Contacts() {
			if r.injector.Duty(member.ID) != census.Hold {
				continue
			}
			reply, err := testbed.Ask[*wire.Findings](ctx, r.bed, member, &wire.ListFindings{})
			if err == nil && slices.ContainsFunc(reply.Findings, func(f findings.Finding) bool { return f.Kind == findings.Omission && f.Peer == n.ID }) {
				return true
			}
		}
	}
	return false
}

// evictions returns the ledger's reports of peers that it has convicted.
func (r *runner) evictions(ctx context.Context) (all []record.Report, err error) {
	for ask := new(wire.AskLedger); ; {
		reply, err := testbed.AskStewards[*wire.Ledger](ctx, r.bed, ask)
		if err != nil {
			return all, err
		}
		for _, report := range reply.Reports {
			ask = &wire.AskLedger{AfterReport: report.Number}
			if slices.Contains([]record.Event{record.EvictedByAudit, record.EvictedForFork, record.EvictedByMotion}, report.Event) {
				all = append(all, report)
			}
		}
		if !reply.More || len(reply.Reports) == 0 {
			return all, nil
		}
	}
}

// replaceEvicted keeps up the number of liars until stop is called, if the scenario says so.
func (r *runner) replaceEvicted(ctx context.Context) (stop func()) {
	if !r.Scenario.Network.ReplaceEvicted {
		return func() {}
	}
	var errs error
	stopWatching := every(ctx, 2*r.censusInterval(), func() {
		evictions, _ := r.evictions(ctx) // asked again in a moment
		for _, report := range evictions {
			errs = errors.Join(errs, r.injector.ReplaceLiar(ctx, report.Peer))
		}
	})
	return func() {
		if stopWatching(); errs != nil {
			r.fail("an evicted liar was not replaced: %v", errs)
		}
	}
}

// awaitFindings gives audits until the end of Settle to catch this machine's
// omitters. Those whom they have not caught by then, the checker will name.
func (r *runner) awaitFindings(ctx context.Context) {
	deadline := r.Start.Add(time.Duration(r.part.Seconds*float64(time.Second)) + r.Scenario.Settle)
	for uncaught := r.injector.Omitters(); len(uncaught) > 0; sleep(ctx, 2*r.censusInterval()) {
		caught := make(map[proof.Key]bool)
		for _, f := range r.gather(ctx) {
			caught[f.Peer] = caught[f.Peer] || f.Kind == findings.Omission
		}
		evictions, _ := r.evictions(ctx) // asked again in a moment
		for _, report := range evictions {
			caught[report.Peer] = true
		}
		uncaught = slices.DeleteFunc(uncaught, func(n *testbed.Node) bool { return caught[n.ID] || r.Fleet.N > 1 && r.reportedAfar(ctx, n) })
		if len(uncaught) == 0 || time.Now().After(deadline) || ctx.Err() != nil {
			return
		}
	}
}

// recordEvictions records those of this machine's peers. A conviction by audit
// is also the stewards' own finding of an omission.
func (r *runner) recordEvictions(ctx context.Context) {
	evictions, err := r.evictions(ctx)
	if err != nil {
		r.Log.Warn("the stewards gave no reports", "err", err)
	}
	for _, report := range evictions {
		if n := r.bed.Node(report.Peer); n != nil && !n.Local && !r.answersForOutside() {
			continue
		}
		at, peer := report.Time.Std().Sub(r.Start), r.nameOf(report.Peer)
		r.recorder.add(history.Eviction{At: at, Peer: peer})
		if report.Event == record.EvictedByAudit {
			r.recorder.add(history.Finding{
				At: at, Kind: history.Omission, Peer: peer, Block: history.BlockOf(report.Block[:]), Count: 1, Detail: report.Detail,
			})
		}
	}
}

// recordFindings records each finding once, however many peers have made it.
func (r *runner) recordFindings(ctx context.Context) {
	type subject struct {
		kind  findings.Kind
		peer  string
		block history.Block
	}
	merged := make(map[subject]*history.Finding)
	for _, f := range r.gather(ctx) {
		block := history.BlockOf(f.Ref.Block[:])
		s := subject{f.Kind, r.nameOf(f.Subject().Blamed()), block}
		if f.Kind == findings.Omission || f.Kind == findings.BadProof {
			s.block = 0 // only the latest case
		} else if f.Subject().Blamed() == (proof.Key{}) && !r.recorder.header.Keeps(block) {
			continue
		}
		if merged[s] == nil {
			merged[s] = &history.Finding{Kind: history.FindingKind(f.Kind.String()), Peer: s.peer, Block: block, Detail: f.Detail}
		}
		merged[s].At = max(merged[s].At, f.Last.Std().Sub(r.Start))
		merged[s].Count += f.Count
	}
	for _, f := range merged {
		r.recorder.add(*f)
	}
}
