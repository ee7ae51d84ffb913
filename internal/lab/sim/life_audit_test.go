package sim

import (
	"flag"
	"slices"
	"testing"
	"time"

	scripts "lanternpost.org/lanternpost/internal/lab/liar"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/proof"
)

// The flag -audits checks how soon each kind of withholder is reported: a plain one was after 1 to 3 simulated minutes. No
// reason for leaving it off is recorded, but it simulates hours with the public timers. Give it after a change to audits, as
// .ci/run does. See journal/audits.md.
var audits = flag.Bool("audits", false, "time how soon liars are reported, with the public timers")

func TestAuditsReportEveryKindOfWithholderAndNobodyElse(t *testing.T) {
	if !*audits {
		t.Skip("give -audits to run it")
	}
	for _, c := range []struct {
		lie    scripts.Lie
		within time.Duration
	}{
		{scripts.Withhold, 10 * time.Minute}, {scripts.TwoFaced, time.Hour}, {scripts.Hollow, 2 * time.Hour},
	} {
		t.Run(string(c.lie), func(t *testing.T) {
			t.Parallel()
			m := Life{Seed: 1, Peers: 100, Length: c.within}.found()
			defer m.end()
			m.live(time.Minute)
			m.storeArchive()
			m.live(30 * time.Minute) // by when all have met their neighbours, and audit at the usual pace
			began, liars := m.now, slices.Clone(m.present[:10])
			for _, v := range liars {
				v.lies = []scripts.Lie{c.lie}
			}
			reported := make(map[proof.Key]time.Duration)
			caught := func(v *volunteer) bool { return reported[v.id] > 0 }
			for m.now < began+c.within && slices.ContainsFunc(liars, func(v *volunteer) bool { return !caught(v) }) {
				m.live(10 * time.Second)
				for _, v := range m.present {
					for _, f := range v.findings.List() {
						if f.Kind == findings.Omission && reported[f.Peer] == 0 {
							reported[f.Peer] = m.now - began
						}
					}
				}
			}
			for _, v := range liars {
				if t.Logf("%v is reported after %v", v, reported[v.id]); !caught(v) {
					t.Errorf("%v is not reported within %v", v, c.within)
				}
				delete(reported, v.id)
			}
			for id := range reported {
				t.Errorf("%v is honest, and is reported", m.byID[id])
			}
		})
	}
}
