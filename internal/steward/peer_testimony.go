package steward

import (
	"context"

	"lanternpost.org/lanternpost/internal/protocol/common/council"
	"lanternpost.org/lanternpost/internal/protocol/steward/ledger"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// A steward cannot tell a restored backup from a crash, and if a quorum came back
// from backups they would agree on a second history. So peers bear witness: each
// heartbeat carries the highest signed epoch that its sender has seen, and a
// steward whose ledger is short of that does not vote. If the epoch is a later
// council's, the steward must first learn of that council; see successions.go.

// Behind implements comet.Machine.
func (m machine) Behind() bool {
	return ledger.Query(m.read, (*ledger.State).Status).Epoch < m.verifier.HighestEpoch() || m.course() != ledger.OnCourse
}

// AwaitWitnesses implements comet.Machine. It waits for every peer that the ledger
// expects to hear, but no longer than the running ones take to send two heartbeats. Any one of them may hold a later epoch.
func (m machine) AwaitWitnesses(ctx context.Context) {
	heartbeat := m.timing.Heartbeat.Std()
	ctx, cancel := context.WithTimeout(ctx, 2*heartbeat)
	defer cancel()
	m.askForSuccessions()
	for ctx.Err() == nil && !m.allTestified() {
		m.await(ctx.Done(), heartbeat/20)
	}
}

// Attested implements comet.Machine. A decision is reported as done only once two thirds of
// the witnesses hold an epoch for it, so a half includes some who do; see lodge.go.
func (m machine) Attested() bool {
	heard, unheard := m.callWitnesses()
	return heard > 0 && heard >= len(unheard)
}

// callWitnesses counts the ledger's witnesses that have shown this steward their epochs, and names the others.
func (s *steward) callWitnesses() (heard int, unheard []proof.Key) {
	for _, peer := range ledger.Query(s.read, (*ledger.State).Witnesses) {
		if _, ok := s.testified.Get(peer); ok {
			heard++
		} else {
			unheard = append(unheard, peer)
		}
	}
	return heard, unheard
}

// allTestified is false of a ledger that has begun and expects nobody, since that may be a backup from before the peers joined.
func (s *steward) allTestified() bool {
	return ledger.Query(s.read, func(l *ledger.State) bool {
		some := s.engine.Height() == 0
		for peer, silent := range l.Watched(s.identity.Key()) {
			_, heard := s.testified.Get(peer)
			if !heard && !silent {
				return false
			}
			some = some || heard
		}
		return some
	})
}

// mostPeers reports whether something is true of more peers than half of the live ones.
// Until a cohort has been seated there is nobody to ask and no charter at stake, and it is true.
func (s *steward) mostPeers(is func(proof.Key) bool) bool {
	return ledger.Query(s.read, func(l *ledger.State) bool {
		live, count := l.Status().Peers[record.Live], 0
		for peer := range l.Watched(s.identity.Key()) {
			if is(peer) {
				count++
			}
		}
		return live == 0 && l.Status().Cohorts == 0 || 2*count > live
	})
}

// hearWitness takes the epochs in a heartbeat. They prove themselves, so anyone may send them.
func (s *steward) hearWitness(from proof.Key, epochs wire.Witnessed) {
	s.compare(epochs)
	if !s.replica.caughtUp.Load() {
		s.testified.Put(from, struct{}{})
	}
}

// compare shows the verifier those of the epochs that this steward does not have, each beside its own of that number.
func (s *steward) compare(epochs wire.Witnessed) {
	for _, e := range epochs {
		own, signed := s.endorser.get(e.Number)
		if signed && own.Epoch == e.Epoch && e.Number <= s.verifier.HighestEpoch() {
			continue
		}
		if s.verifier.Witness(e) != nil {
			return // so that junk costs one check
		}
		if signed {
			_ = s.verifier.Witness(own) // fails only if its signers have all retired
		}
	}
}

// keepWitness keeps what the verifier has witnessed on disk, and says when that shows trouble.
func (s *steward) keepWitness() {
	var stuckAt proof.Term
	for running, stuck, reported, forked := true, false, false, false; running; {
		running = s.sleep(s.timing.Heartbeat.Std())
		s.saveSuccessions() // those that it has only been told of
		if _, err := s.witness.Save(); err != nil {
			s.Log.Warn("the witnessed epochs are not saved", "err", err)
		}
		if pair := s.verifier.Equivocation(); pair != nil && !reported {
			reported = true
			s.Log.Error("the stewards have signed two different epochs of one number", "epoch", pair[0].Number)
		}
		if !forked && s.course() == ledger.Forked {
			forked = true
			s.Log.Error("this steward " + council.Explain(&wire.Waiting{Wait: wire.WaitForked}))
		}
		epoch, highest := ledger.Query(s.read, (*ledger.State).Status).Epoch, s.verifier.HighestEpoch()
		wasStuck := stuck
		stuck, stuckAt = epoch < highest && epoch == stuckAt && !s.engine.Halted() && s.engine.Overdue() > s.timing.Lease.Std(), epoch
		if stuck && !wasStuck && !forked {
			s.Log.Error("this steward's ledger is older than an epoch that others hold, so it does not vote; start a steward that has the newer ledger",
				"epoch", epoch, "held", highest)
		}
	}
}
