package sim

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// A peer that speaks an older version of the protocol is, to all the others, a peer that is off.
func TestVolunteersWhoRestartADayLateLoseNothingAndAreBlamedForNothing(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	const late = day + 2*time.Hour // longer than an outage or a release
	m := Life{Seed: 1, Peers: 14, Length: 2 * day, WritesAnHour: 10}.found()
	defer m.end()
	m.live(time.Minute)
	m.storeArchive()
	m.startLoad()
	for i, v := range m.present {
		v.switchOff(i%2 == 0)
		m.after([]time.Duration{time.Minute, time.Minute, late}[i%3], v.switchOn)
	}
	m.live(late + time.Hour)
	m.settle()
	m.readEverything()
	if r := m.conclude(); r.Violations > 0 || r.Owed > 0 || r.SavedShare == 0 {
		t.Errorf("%d violations, %d bytes owed, and %.2f of the writes saved: %v", r.Violations, r.Owed, r.SavedShare, r.Details)
	}
	if s := m.ledger.state.Status(); s.Reports[record.WrittenOff] > 0 || s.Incomplete > 0 || s.Filed > 0 || s.Peers[record.Live] != m.Peers {
		t.Errorf("the ledger says %+v", s)
	}
	for _, v := range m.present {
		for _, f := range v.findings.List() {
			// A cohort with three late members does go on with a gap, and the disks of a Life rot. Neither finding blames a peer.
			if f.Kind != findings.IncompleteHandover && f.Kind != findings.Corruption || f.Peer != (proof.Key{}) {
				t.Errorf("%v has found %+v", v, f)
			}
		}
	}
}
