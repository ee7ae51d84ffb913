package membership

import (
	"errors"
	"slices"

	"lanternpost.org/lanternpost/internal/protocol/common/council"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// Worth returns what the stewards last said of the peer's share. It is zero until they have.
func (a *Agent) Worth() wire.Worth {
	if w := a.worth.Load(); w != nil {
		return *w
	}
	return wire.Worth{}
}

func (a *Agent) heedWorth(b *beat) {
	if len(b.leases) >= b.council.Quorum() { // so that no liar's figure is the lowest that counts
		a.worth.Store(&wire.Worth{
			SeatsBytes:   attested(b, func(l *wire.Lease) int64 { return l.Worth.SeatsBytes }),
			VouchedBytes: attested(b, func(l *wire.Lease) int64 { return l.Worth.VouchedBytes }),
		})
	}
}

// reportCopying tells the ledger of the seats that the peer has been copying for a lease or longer, so that further moves wait for it.
func (a *Agent) reportCopying(task rpc.Task) {
	var before []proof.Prefix
	var told record.Behind
	for number := uint64(1); a.Copying != nil && task.Err() == nil; number++ {
		task.Sleep(a.genesis.Timing.Lease.Std(), nil)
		enrolment := a.enrolment.Load()
		if enrolment == nil || a.Level() < record.Level7 || task.Err() != nil {
			continue
		}
		if told.Enrolment != *enrolment {
			told = record.Behind{}
		}
		now := a.Copying()
		behind := slices.DeleteFunc(slices.Clone(now), func(p proof.Prefix) bool { return !slices.ContainsFunc(before, p.Overlaps) })
		report := record.Behind{Enrolment: *enrolment, Number: number, Seats: behind[:min(len(behind), record.MaxReady)]}
		if before = now; !worthTelling(told.Seats, report.Seats) {
			continue
		}
		if err := council.Submit(task.Link(), a.verifier, a.sign(&report), true); err == nil || errors.Is(err, wire.ErrMissing) {
			told = report
		} else { // the ledger may have either list, so the next look must replace it
			told = record.Behind{Enrolment: *enrolment, Seats: []proof.Prefix{{Len: 64}}}
		}
	}
}

// worthTelling reports whether a list has a new seat, or has halved. A peer that works through hundreds thus sends a few reports.
func worthTelling(told, now []proof.Prefix) bool {
	return len(told) > 0 && 2*len(now) <= len(told) || slices.ContainsFunc(now, func(p proof.Prefix) bool { return !slices.Contains(told, p) })
}
