package sim

import (
	"bytes"
	"flag"
	"fmt"
	"os/exec"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/history"
	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/proof"
)

var (
	daySeeds = flag.Int("days", 1, "how many seeds of a day without stewards to live")
	dayFirst = flag.Uint64("first-day", 1, "the first of those seeds")
	dayPeers = flag.Int("day-peers", 40, "how many peers begin such a day")
)

// Each hour a twentieth of the honest peers vanish, and nobody can join. A tenth of the peers keep nothing, claim everything,
// and never go. Peers restart now and then. No block may stay short of t+1 honest holders for an hour, and at the end of the day
// a new reader must find each. The stewards then return with newcomers, and every block must come home amid more departures,
// with no loss reported on the way.
func TestNothingIsLostInADayWithoutStewards(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for seed := *dayFirst; seed < *dayFirst+uint64(*daySeeds); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			liveADayWithoutStewards(t, seed)
		})
	}
}

func TestPlantedBugsAreCaughtInADayWithoutStewards(t *testing.T) {
	for name, bug := range map[string]edit{
		"a claim counts with no sample": {"peer/repair/fetch/rollcall.go", "clear(s.Has)", "_ = s"},
		"only members ask for spares":   {"peer/repair/spare/watch.go", "	_, err := rpc.Call[*wire.Done](c.link, host,", "if _, seated := c.Seats.Standing(c.watch.prefix.First()); !seated { return true }\n_, err := rpc.Call[*wire.Done](c.link, host,"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			overlay := plant(t, bug)
			if !*planted {
				return // it still fits the source
			}
			out, _ := exec.Command("go", "test", "-overlay", overlay, "-run", "^TestNothingIsLostInADayWithoutStewards$", ".").CombinedOutput()
			_, caught, ok := bytes.Cut(out, []byte(": seed "))
			if !ok {
				t.Fatalf("the day did not catch it:\n%s", out)
			}
			t.Logf("caught: seed %s", bytes.SplitN(caught, []byte("\n"), 2)[0])
		})
	}
}

func liveADayWithoutStewards(t *testing.T, seed uint64) {
	m := Life{Seed: seed, Peers: *dayPeers, Length: 3 * day, adjust: func(g *proof.Genesis) {
		// Heartbeats and audits are most of a day's work, and have no bearing on spare copies.
		g.Timing.Heartbeat, g.Timing.Lease, g.Timing.Audit = seconds(60), seconds(240), seconds(600)
		g.SeatsPerPeer = 3
	}}.found()
	defer m.end()
	m.live(10 * time.Minute)
	writer := m.newClient()
	writer.spawn(0, func(task *task) {
		for i := range m.Peers {
			m.put(task, writer, history.Call{Op: history.Put, Aside: true}, archived(i), smallArchived, proof.Revision{})
		}
	})
	if m.live(30 * time.Minute); len(m.saved) != m.Peers {
		t.Fatalf("seed %d: only %d blocks were saved", seed, len(m.saved))
	}
	var gone int64
	m.traffic = Traffic{}

	victim := m.saved[0]
	guide := m.present[slices.IndexFunc(m.present, func(v *volunteer) bool { return !v.entry(victim.Ref).Held })] // no design could help a reader for whom no address works
	m.genesis.Seeds = []proof.Contact{{ID: guide.id, Addrs: guide.addrs}}
	for _, v := range slices.DeleteFunc(slices.Clone(m.present), func(v *volunteer) bool { return v == guide })[:m.Peers/10] {
		v.boasts = true
	}
	before := m.bytesHeld()
	for _, s := range m.stewards {
		s.crash()
	}
	// In so small a network no whole cohort may die by chance, so one loses a further holder every hour and a half.
	fewest, holders, since := m.Peers, make([]int, len(m.saved)), make([]time.Duration, len(m.saved))
	m.often(m.fate, float64(m.Peers)/48, func() {
		if v := m.present[m.fate.IntN(len(m.present))]; v != guide {
			v.restart()
		}
	})
	for step := range 24 * 12 {
		var hunted *volunteer
		if step%18 == 17 && step < 18*m.genesis.CohortSize {
			hunted = m.firstHonestHolder(victim.Ref, guide)
		}
		for _, v := range slices.Clone(m.present) {
			if v != guide && !v.boasts && (m.fate.Float64() < 0.05/12 || v == hunted) {
				for _, saved := range m.saved {
					if v.entry(saved.Ref).Held {
						gone += int64(saved.Size)
					}
				}
				v.depart(false, day-time.Duration(step)*5*time.Minute+v.between(0, time.Hour))
			}
		}
		m.live(5 * time.Minute)
		wanted := min(m.genesis.Threshold+1, len(m.present)-m.Peers/10)
		for i, saved := range m.saved {
			n := len(m.honestHolders(saved.Ref))
			if fewest = min(fewest, n); n != holders[i] || n >= wanted {
				holders[i], since[i] = n, m.now
			}
			if n == 0 || m.now-since[i] > time.Hour {
				t.Fatalf("seed %d: after %v, a block has had %d holders for %v", seed, time.Duration(step+1)*5*time.Minute, n, m.now-since[i])
			}
		}
	}
	orphans := 0
	for _, saved := range m.saved {
		seated := func(v *volunteer) bool { return m.ledger.state.Cohort(saved.Block).Seat(v.id) >= 0 }
		if !slices.ContainsFunc(m.honestHolders(saved.Ref), seated) {
			orphans++
		}
	}
	t.Logf("%d of %d peers are left, with %.2f times the bytes; no block had under %d holders; %d of %d have outlived their members; %.2f bytes moved for each that is new there",
		len(m.present), m.Peers, float64(m.bytesHeld())/float64(before), fewest, orphans, len(m.saved), float64(m.traffic.Moved)/float64(max(m.bytesHeld()-before+gone, 1)))
	if orphans == 0 {
		t.Errorf("seed %d: every block still has a member, so the day has shown nothing", seed)
	}
	if found, slowest := m.findEverything(); found != len(m.saved) {
		t.Errorf("seed %d: without stewards, new readers found %d of %d blocks", seed, found, len(m.saved))
	} else {
		t.Logf("the slowest new reader took %v", slowest)
	}

	for _, s := range m.stewards {
		s.start()
	}
	for began := m.now; m.missingBytes() > 0 || m.now < began+2*time.Hour; m.live(5 * time.Minute) {
		for _, v := range slices.Clone(m.present) {
			if m.now < began+2*time.Hour && v != guide && !v.boasts && m.fate.Float64() < 0.05/12 {
				v.depart(false, 0)
			}
			if lost := v.findings.Open(findings.Loss); !v.boasts && len(lost) > 0 {
				t.Fatalf("seed %d: %v reports the loss of %v", seed, v, lost[0].Ref)
			}
		}
		if m.now > began+2*day {
			t.Fatalf("seed %d: two days after the stewards' return, members lack %d bytes", seed, m.missingBytes())
		}
	}
	if found, _ := m.findEverything(); found != len(m.saved) || len(m.result.Violations) > 0 {
		t.Errorf("seed %d: afterwards, new readers found %d of %d blocks; %v", seed, found, len(m.saved), m.result.Violations)
	}
}

func (m *model) honestHolders(ref proof.Ref) []*volunteer {
	return slices.DeleteFunc(slices.Clone(m.present), func(v *volunteer) bool { return v.boasts || !v.entry(ref).Held })
}

// firstHonestHolder prefers a member.
func (m *model) firstHonestHolder(ref proof.Ref, but *volunteer) *volunteer {
	holders := slices.DeleteFunc(m.honestHolders(ref), func(v *volunteer) bool { return v == but })
	i := slices.IndexFunc(holders, func(v *volunteer) bool { return m.ledger.state.Cohort(ref.Block).Seat(v.id) >= 0 })
	if len(holders) == 0 {
		return nil
	}
	return holders[max(i, 0)]
}

func (m *model) bytesHeld() (n int64) {
	for _, saved := range m.saved {
		n += int64(saved.Size) * int64(len(m.honestHolders(saved.Ref)))
	}
	return n
}

// findEverything has each block read by a reader who has only the genesis.
func (m *model) findEverything() (found int, slowest time.Duration) {
	const limit = 30 * time.Second
	began := m.now
	for _, saved := range m.saved {
		c := m.newClient()
		c.spawn(limit, func(task *task) {
			if reading, err := c.quorum.Read(task, quorum.Read{Block: saved.Block}); err == nil && reading.Ref() == saved.Ref {
				found, slowest = found+1, m.now-began
			}
		})
	}
	m.live(limit)
	return found, slowest
}
