package year_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/year"
)

// seven is the target network with cohorts of the default size, in which losses and gaps are common enough to compare.
func seven() year.Plan {
	p := year.Target()
	p.Resize(7)
	p.Disk = 50e9
	return p
}

func run(t *testing.T, adjust func(*year.Plan)) *year.Result {
	t.Helper()
	p := seven()
	adjust(&p)
	if err := p.Check(); err != nil {
		t.Fatal(err)
	}
	r, err := p.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func brief(p *year.Plan) { p.Sample, p.Length = 78, 4*time.Hour }

// The limits are not the targets, which seven copies miss. They are today's figures, with room for the chance in so small a run.
func TestTheLedgerDoesNoWorseThanItIsKnownTo(t *testing.T) {
	slow.Test(t)
	r := run(t, func(p *year.Plan) { p.Sample, p.Length, p.Liars, p.Ignorers = 156, 20*time.Hour, 0.1, 0 })
	t.Logf("%.3g blocks, %.3g gaps, %.3f whole, %.2f Mbit/s", r.BlocksLost, r.Gaps, r.WholeInAnHour, r.RepairMbit)
	if r.BlocksLost > 2e6 || r.Gaps > 3e3 || r.WholeInAnHour < 0.99 || r.RepairMbit > 3.6 {
		t.Errorf("worse: %.3g blocks lost, %.3g gaps, %.3f whole in an hour, %.2f Mbit/s", r.BlocksLost, r.Gaps, r.WholeInAnHour, r.RepairMbit)
	}
}

// It is a formula with a power of six, so this is as near as it can be asked to come.
func TestTheLossThatStatusExpectsIsWithinAFactorOfThreeOfTheModels(t *testing.T) {
	slow.Test(t)
	r := run(t, func(p *year.Plan) { p.Sample, p.Length = 312, 20*time.Hour })
	if ratio := r.Expected / r.BlocksLost; !(ratio > 1.0/3 && ratio < 3) {
		t.Errorf("it expects %.3g blocks, and the model %.3g", r.Expected, r.BlocksLost)
	}
}

func TestTheCohortsThatTheManualGivesMeetTheTargets(t *testing.T) {
	slow.Test(t)
	r := run(t, func(p *year.Plan) {
		*p = year.Target()
		p.Sample, p.Length, p.Liars = 156, 8*time.Hour, 0.1
	})
	if r.BlocksLost >= 1 || r.Gaps >= 10 || r.WholeInAnHour < 0.99 || r.RepairMbit > 8 {
		t.Errorf("%.3g blocks lost, %.3g gaps, %.3f whole in an hour, %.2f Mbit/s", r.BlocksLost, r.Gaps, r.WholeInAnHour, r.RepairMbit)
	}
}

func shipped(t *testing.T, file, text string) (path, source string) {
	t.Helper()
	path, _ = filepath.Abs(filepath.Join("..", "..", "protocol", file))
	content, err := os.ReadFile(path)
	if err != nil || strings.Count(string(content), text) != 1 {
		t.Fatalf("want %q exactly once in %s: %v", text, file, err)
	}
	return path, string(content)
}

// Each bug is planted in the shipped ledger, by an overlay that only the compiler sees.
func TestPlantedBugsAreCaught(t *testing.T) {
	for _, bug := range []struct{ name, file, old, new string }{
		{"a cohort with no member to spare waits out the silence", "review.go", "if !lost && !(endangered", "if st.Presence == record.Silent || !lost && !(endangered"},
		{"the dead are expected back", "standin.go", "wait = min(wait, 2*p.away.lately(s.timing))", ""},
		{"vacancies are heaped on the least loaded", "seating.go", "cmp.Compare(backlog, bestBacklog)", "0*bestBacklog"},
		{"every replacement opens a gap", "review.go", "case stalled || r.chainFull():", "case stalled || replaced:"},
	} {
		t.Run(bug.name, func(t *testing.T) {
			path, source := shipped(t, "steward/ledger/"+bug.file, bug.old)
			slow.Test(t)
			t.Parallel()
			planted, overlay := filepath.Join(t.TempDir(), bug.file), filepath.Join(t.TempDir(), "overlay.json")
			spec, _ := json.Marshal(map[string]any{"Replace": map[string]string{path: planted}})
			if err := errors.Join(os.WriteFile(planted, []byte(strings.Replace(source, bug.old, bug.new, 1)), 0o600), os.WriteFile(overlay, spec, 0o600)); err != nil {
				t.Fatal(err)
			}
			// To name this file spares compiling the whole lab anew.
			out, _ := exec.Command("go", "test", "-vet=off", "-overlay", overlay, "-run", "DoesNoWorse", "year_test.go").CombinedOutput()
			_, caught, ok := bytes.Cut(out, []byte("worse: "))
			if !ok {
				t.Fatalf("it was not caught:\n%s", out)
			}
			t.Logf("caught: %s", bytes.SplitN(caught, []byte("\n"), 2)[0])
		})
	}
}

// The model repeats these rules of the peers, which their packages keep to themselves. Whoever changes one must change the model too.
func TestThePeersStillHaveTheRulesThatTheModelRepeats(t *testing.T) {
	for _, rule := range [][2]string{
		{"repair/fetch/fetch.go", "fairTurn = 3"},
		{"repair/fetch/fetch.go", "return s.copies < other.copies ||"},
		{"membership/share.go", "len(told) > 0 && 2*len(now) <= len(told) ||"},
		{"repair/spare/keeper.go", "return min(r.Genesis.Threshold+1, r.Genesis.CohortSize)"},
		{"repair/spare/keeper.go", "return r.Genesis.Timing.Reconcile.Std() / 2"},
		{"repair/spare/watch.go", "stuck := r.Now().Sub(since) >= r.Genesis.Timing.Silence.Std()"},
		{"repair/spare/watch.go", "< c.period()/2+time.Duration(share*float64(c.bytes)/core.SlowestFill*float64(time.Second))"},
		{"repair/spare/copy.go", "0.75 - 0.25*float64(max(holders-1, 0))/float64(r.wantedHolders())"},
	} {
		shipped(t, "peer/"+rule[0], rule[1])
	}
}

func TestASeedGivesTheSameYear(t *testing.T) {
	slow.Test(t)
	mixed := func(p *year.Plan) {
		brief(p)
		p.Abrupt, p.Outage, p.DarkNamed = 0.5, 2*time.Hour, true
	}
	a, b := run(t, mixed), run(t, mixed)
	if !reflect.DeepEqual(a, b) {
		t.Errorf("two runs differ:\n%+v\n%+v", a, b)
	}
	if _, err := json.Marshal(a); err != nil || a.BlocksLost < a.Steady.BlocksLost.Value || a.Outage.Gaps.Value == 0 {
		t.Errorf("%+v, %v", a, err)
	}
}

func TestWhatIsTooRareToSeeIsNotCalledZero(t *testing.T) {
	slow.Test(t)
	r := run(t, func(p *year.Plan) {
		brief(p)
		p.CohortSize, p.Threshold, p.Disk, p.Liars, p.Ignorers, p.Line = 13, 9, 100e9, 0, 0, 100e6/8
	})
	if r.Copies != 13 || r.Steady.CountedLost != 0 || r.Steady.CountedGaps != 0 {
		t.Fatalf("%+v", r)
	}
	if !(r.BlocksLost > 0 && r.Gaps > 0 && r.Ranges.BlocksLost[1] >= r.BlocksLost && r.Ranges.Gaps[1] >= r.Gaps && r.Ranges.WholeInAnHour[0] < 1) {
		t.Errorf("%+v", r)
	}
}

func TestPlansThatMakeNoSenseAreRefused(t *testing.T) {
	if err := year.Target().Check(); err != nil {
		t.Fatal(err)
	}
	for name, spoil := range map[string]func(*year.Plan){
		"no peers":        func(p *year.Plan) { p.Sample = 0 },
		"too many":        func(p *year.Plan) { p.Sample = 40_001 },
		"no majority":     func(p *year.Plan) { p.Threshold = 3 },
		"a large cohort":  func(p *year.Plan) { p.CohortSize, p.Threshold = 17, 12 },
		"no rotation":     func(p *year.Plan) { p.Rotation = 0 },
		"NaN":             func(p *year.Plan) { p.Liars = math.NaN() },
		"no line":         func(p *year.Plan) { p.Line = 0 },
		"a small disk":    func(p *year.Plan) { p.Disk = 20e9 },
		"negative outage": func(p *year.Plan) { p.Outage = -time.Hour },
	} {
		p := seven()
		if spoil(&p); p.Check() == nil {
			t.Errorf("%s: it was taken", name)
		}
	}
}

func TestARunCanBeInterrupted(t *testing.T) {
	p := year.Target()
	brief(&p)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := p.Run(ctx); !errors.Is(err, context.Canceled) {
		t.Error(err)
	}
}
