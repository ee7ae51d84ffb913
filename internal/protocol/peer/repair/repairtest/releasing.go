package repairtest

import (
	"time"

	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/internal/wire"
)

func Vote(r Revision, voters ...*Peer) {
	for _, p := range voters {
		Must(0, p.Store.AddPending(&r.Proof.Proposal, r.Bytes))
		Must(0, p.Store.Sync())
	}
}

func Upkeep(w *World, d time.Duration, peers ...*Peer) {
	for end := w.Clock.Add(d); w.Clock.Before(end); w.Clock = w.Clock.Add(time.Minute) {
		for _, p := range peers {
			Must(0, p.Store.Maintain(w.Clock))
		}
	}
}

// ExpireFor runs that job at one peer, a minute at a time.
func (p *Peer) ExpireFor(d time.Duration) {
	for end := p.Clock.Add(d); p.Clock.Before(end); p.Clock = p.Clock.Add(time.Minute) {
		for Must(p.Expire(p.Link())) == 0 {
		}
	}
}

// ReleaseAmidFailures runs rounds of release that may fail, and calls a function before each.
func (p *Peer) ReleaseAmidFailures(d time.Duration, before func()) {
	for end := p.Clock.Add(d); p.Clock.Before(end); p.Clock = p.Clock.Add(core.AfterFailure) {
		before()
		_, _ = p.Release(p.Link())
	}
}

func (p *Peer) ReleaseAmidUpkeep(d time.Duration) {
	for end := p.Clock.Add(d); p.Clock.Before(end); Upkeep(p.World, time.Minute, p) {
		p.Step(Release)
	}
}

// SetVoteAside has a peer vote, and its disk fail to read the proposal for some minutes.
func SetVoteAside(voter *Peer, r Revision) {
	Vote(r, voter)
	voter.Disk.FailReads(func(_ string, _ int64, n int) error {
		if n > 1 && n < len(r.Bytes) {
			return storetest.ErrBadSector
		}
		return nil
	})
	_, _ = voter.Store.Proposal(r.Ref())
	Upkeep(voter.World, 5*time.Minute, voter)
	voter.Disk.FailReads(nil)
}

func OnlyRefusesOffers(request wire.Message) wire.Message {
	if _, ok := request.(*wire.Offer); ok {
		return wire.Fail(wire.ErrFull)
	}
	return nil
}

// Sweep goes once through the strays, and returns the rest that is then due.
func (p *Peer) Sweep() (rest time.Duration) {
	for rest == 0 {
		rest = Must(p.Release(p.Link()))
	}
	return rest
}

func (p *Peer) SweepAfterTheGrace(times int) {
	p.Sweep()
	p.Clock = p.Clock.Add(p.World.Genesis.Timing.Release.Std())
	for range times {
		rest := p.Sweep()
		p.Clock = p.Clock.Add(rest)
	}
}

// SweepFor runs the release for a while, whatever errors the disk gives.
func (p *Peer) SweepFor(d time.Duration) {
	for end := p.Clock.Add(d); p.Clock.Before(end); {
		wait, _ := p.Release(p.Link())
		p.Clock = p.Clock.Add(wait + time.Second)
	}
}

// WantCleared releases for longer than every wait, and checks whether a leave could end then.
func (p *Peer) WantCleared(want bool, when string) {
	p.Helper()
	p.SweepFor(10 * time.Minute)
	if got := p.HasClearedAll(); got != want {
		p.Fatalf("%s, the leave ends: %v", when, got)
	}
}
