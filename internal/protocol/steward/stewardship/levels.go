package stewardship

import (
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/steward/ledger"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// lastCount is the latest count of the cohorts that are not ready for the next level.
// Anyone may ask for that, and it takes a walk over all of them.
type lastCount struct {
	mu     sync.Mutex
	report *wire.LevelReport
	until  time.Time
}

// levelReport says how the network stands for a raise of its level, by the heartbeats that this steward hears.
func (s *Server) levelReport(l *ledger.State) *wire.LevelReport {
	last := &s.lastCount
	last.mu.Lock()
	defer last.mu.Unlock()
	if last.report != nil && last.report.Levels == l.Levels() && s.Now().Before(last.until) {
		return last.report
	}
	report := &wire.LevelReport{Levels: l.Levels(), Runs: wire.ThisProgram(s.Release)}
	running := s.liveness.programs(s.Now().Add(-ledger.SilentAfter(s.timing)))
	for prefix, charters := range l.NeededCharters() {
		for _, ch := range charters {
			behind := laggards(ch.Members, running, report)
			if len(ch.Members)-len(behind) >= s.genesis.Threshold {
				continue
			}
			if report.Short++; report.Short == 1 {
				report.Example = wire.Shortfall{Prefix: prefix, Behind: behind}
			}
			break
		}
	}
	last.report, last.until = report, s.Now().Add(ledger.LookEvery(s.timing))
	return report
}

// Duties returns the ledger's [ledger.State.Duties] for this steward, and its word on a raise whose epoch has come.
// Since it confirms only a level that it supports, those who carry the raise are a quorum that will go on.
func (s *Server) Duties(l *ledger.State, steward proof.Secret) []*record.Tx {
	duties := l.Duties(steward)
	if !l.AwaitsConfirmation() {
		return duties
	}
	if tx := l.ConfirmRaise(steward, l.Levels().Next.Supported() == nil && s.levelReport(l).Short == 0); tx != nil {
		duties = append(duties, tx)
	}
	return duties
}

func laggards(members []proof.Member, running map[proof.Key]wire.Program, report *wire.LevelReport) (behind []wire.Laggard) {
	for _, m := range members {
		if runs := running[m.ID]; runs.Supports <= report.Now {
			behind = append(behind, wire.Laggard{ID: m.ID, Runs: runs})
		}
	}
	return behind
}
