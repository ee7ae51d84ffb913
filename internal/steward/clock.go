package steward

import (
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/protocol/steward/ledger"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// keepClock tells the ledger whenever this steward's wall clock has stepped or drifted.
func (s *steward) keepClock() {
	for s.sleep(ledger.ClockTolerance) {
		if !s.replica.caughtUp.Load() {
			continue
		}
		if err := s.showClock(); err != nil {
			s.Log.Debug("show the ledger this clock", "err", err)
		}
	}
}

func (s *steward) showClock() error {
	running, ok := s.engine.RunningTime()
	shows := s.Now()
	due := ledger.Query(s.read, func(l *ledger.State) *record.Clock { return l.ClockDue(s.identity.Key(), proof.At(shows), running) })
	if !ok || due == nil {
		s.peerClocks.forget()
		return nil
	}
	if ledger.Query(s.read, func(l *ledger.State) bool { return l.WouldLeap(due.Offset.From(l.Now())) }) && !s.peersBearOut(proof.At(shows)) {
		return nil
	}
	s.Log.Info("telling the ledger what this steward's clock shows", "time", shows.UTC())
	return s.attest(due)
}

// peerClocks is what the peers' clocks have shown since this steward's own leapt ahead.
//
// Charters last by the later of the ledger's times, and an expiry cannot be taken back. A steward
// cannot tell a clock that is wrong from time that passed while it was off, but the peers can.
type peerClocks struct {
	wanted atomic.Bool
	shown  *recent.Map[proof.Key, proof.Time]
}

func (c *peerClocks) note(peer proof.Key, shows proof.Time) {
	if c.wanted.Load() {
		c.shown.Put(peer, shows)
	}
}

func (c *peerClocks) forget() {
	if c.wanted.Swap(false) {
		c.shown.Clear()
	}
}

// peersBearOut reports whether over half of the live peers have clocks that are not a leap behind a time.
// The first call for a leap gives them two heartbeats to say so.
func (s *steward) peersBearOut(shows proof.Time) bool {
	least := shows.Add(-s.timing.Charter/8 - s.timing.Lease)
	agrees := func(peer proof.Key) bool {
		t, heard := s.peerClocks.shown.Get(peer)
		return heard && (t == 0 || t >= least)
	}
	if s.peerClocks.wanted.Swap(true) {
		return s.mostPeers(agrees)
	}
	heartbeat := s.timing.Heartbeat.Std()
	for until := time.Now().Add(2 * heartbeat); !s.mostPeers(agrees); {
		if time.Now().After(until) || !s.sleep(heartbeat/20) {
			s.Log.Warn("this steward's clock has leapt ahead, and the ledger is not told until most peers' clocks agree", "time", shows.Std().UTC())
			return false
		}
	}
	return true
}
