package dashboard

import (
	"context"
	"fmt"
	"io/fs"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/protocol/client/survey"
	"lanternpost.org/lanternpost/internal/storage/floors"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func TestSurveysRunOnlyWhileSomebodyLooksAndACrowdCostsNoMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var surveys atomic.Int64
		w := &watcher{ctx: t.Context(), glance: func(context.Context) (*client.Status, error) {
			defer time.Sleep(surveySpacing / 10)
			return &client.Status{Peers: int(surveys.Add(1))}, nil
		}}
		for visit := range int64(2 * maxPoints) {
			time.Sleep(time.Hour)
			if got := surveys.Load(); got != visit {
				t.Fatalf("%d surveys after %d visits", got, visit)
			}
			if seen := w.look(); int64(seen.status.Peers) <= visit || len(seen.history) > maxPoints {
				t.Fatalf("visit %d saw survey %d, and %d points", visit, seen.status.Peers, len(seen.history))
			}
		}

		before := surveys.Load()
		var crowd sync.WaitGroup
		for range 100 {
			crowd.Go(func() { w.look() })
		}
		crowd.Wait()
		if got := surveys.Load() - before; got != 1 {
			t.Errorf("a crowd caused %d surveys", got)
		}
	})
}

func TestPageAndMetricsShowTheSurveysVerdict(t *testing.T) {
	genesis := prooftest.New(5, 7).Genesis
	network, err := client.Dial(client.Config{Genesis: genesis})
	if err != nil {
		t.Fatal(err)
	}
	defer network.Close()
	for _, c := range []struct {
		state  client.State
		text   string
		status *client.Status
	}{
		{client.OK, "&lt;img src=x&gt;", &client.Status{Verdict: survey.Verdict{State: client.OK}, Findings: []client.Finding{{Detail: "<img src=x>"}}}},
		{client.Damaged, "All is lost.", &client.Status{Verdict: survey.Verdict{State: client.Damaged, Reasons: []string{"All is lost."}}}},
		{client.Degraded, "state is unknown", nil},
	} {
		watch := func() *dashboard {
			return &dashboard{Config: Config{Client: network.Client(prooftest.Secret("reader"), nil)}, genesis: genesis,
				watcher: &watcher{ctx: t.Context(), glance: func(context.Context) (*client.Status, error) { return c.status, nil }}}
		}
		page, scrape, registry := httptest.NewRecorder(), httptest.NewRecorder(), prometheus.NewRegistry()
		watch().overview(page, nil)
		if text := page.Body.String(); !strings.Contains(text, "The network is "+string(c.state)) || !strings.Contains(text, c.text) {
			t.Errorf("want %s and %q in:\n%s", c.state, c.text, text)
		}
		registry.MustRegister(collector{watch()})
		promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(scrape, httptest.NewRequest("GET", "/", nil))
		if text := scrape.Body.String(); strings.Count(text, `"} 1`) != 1 || !strings.Contains(text, `{state="`+string(c.state)+`"} 1`) {
			t.Errorf("want only %s in:\n%s", c.state, text)
		}
	}
}

// Every member has the newest revision that is left, and later ones may be lost.
func TestABlockWithAGapIsNotShownAsGood(t *testing.T) {
	seats := make([]proof.Key, 7)
	if v := diagnose(&client.Whereabouts{Cohort: seats, Holders: seats, Gap: true}, 5); v.Severity == good {
		t.Errorf("%+v", v)
	}
}

// The missing members came back whole, but after the write-off.
func TestACohortWithAGapIsNotShownAsGood(t *testing.T) {
	whole := survey.CohortStatus{Answered: 7, Writable: 7, Complete: 7}
	gapped, full := whole, whole
	gapped.Gap, full.Full, full.Writable = true, 1, 6
	got := tiles(prooftest.New(5, 7).Genesis, &client.Status{ByCohort: []survey.CohortStatus{whole, gapped, full}})
	if got[0].Severity != good || got[1].Severity != bad || !strings.Contains(got[1].Hint, "lost earlier terms") || got[2].Severity != mending {
		t.Errorf("%+v", got)
	}
}

// The members who answer may all have missed a later write.
func TestARevisionThatIsNotConfirmedIsNotShownAsTheNewest(t *testing.T) {
	seats := make([]proof.Key, 7)
	for holders := 1; holders <= len(seats); holders++ {
		w := &client.Whereabouts{Cohort: seats, Holders: seats[:holders], Missing: make([]survey.Missing, len(seats)-holders), Unconfirmed: true}
		if v := diagnose(w, 5); !strings.Contains(v.More, "Too few of them can confirm") {
			t.Errorf("%+v", v)
		}
	}
}

func TestAHistoryThatIsNotConfirmedSaysSo(t *testing.T) {
	p := prooftest.New(5, 7).Seat(proof.Prefix{}).Commit("letter", 1, nil)
	for _, settled := range []bool{false, true} {
		page := httptest.NewRecorder()
		render(page, 200, "block", &blockPage{Where: new(client.Whereabouts), History: []revision{{Block: &client.Block{Proof: p, Settled: settled}}}})
		if text := page.Body.String(); page.Code != 200 || strings.Contains(text, "This list is unconfirmed") == settled {
			t.Errorf("settled is %v, and the page is:\n%.100s", settled, text)
		}
	}
}

func TestAHistoryWithAGapSaysSo(t *testing.T) {
	p := prooftest.New(5, 7).Seat(proof.Prefix{}).Commit("letter", 1, nil)
	for _, gap := range []bool{false, true} {
		page := httptest.NewRecorder()
		render(page, 200, "block", &blockPage{Where: new(client.Whereabouts), History: []revision{{Block: &client.Block{Proof: p, Settled: true, ListGap: gap}}}})
		if text := page.Body.String(); page.Code != 200 || strings.Contains(text, "This list has a gap") != gap {
			t.Errorf("the gap is %v, and the page is:\n%.100s", gap, text)
		}
	}
}

// One liar reports more losses than the page has room for. A loss is the gravest kind, so they are listed first.
func TestALiarsFindingsDoNotPushThoseOfOtherKindsOffThePage(t *testing.T) {
	genesis := prooftest.New(5, 7).Genesis
	network, err := client.Dial(client.Config{Genesis: genesis})
	if err != nil {
		t.Fatal(err)
	}
	defer network.Close()
	invented := slices.Repeat([]client.Finding{{Kind: "loss", Reporters: 1}}, 2*maxFindings)
	genuine := []client.Finding{{Kind: "fork", Ledger: true}, {Kind: "write-off", Ledger: true}, {Kind: "corruption", Reporters: 1}}
	found := slices.Concat(invented, genuine, []client.Finding{{Kind: "clash", Resolved: true}})

	d := &dashboard{Config: Config{Client: network.Client(prooftest.Secret("reader"), nil)}, genesis: genesis}
	w := &watcher{ctx: t.Context(), glance: func(context.Context) (*client.Status, error) { return &client.Status{Findings: found}, nil }}
	page := d.describe(w.look())
	want := slices.Concat(invented[:maxFindings-len(genuine)], genuine)
	if !slices.EqualFunc(page.Findings, want, func(a, b client.Finding) bool { return a.Kind == b.Kind }) || page.MoreFindings != len(found)-maxFindings {
		t.Errorf("the page shows %+v, and counts %d more", page.Findings, page.MoreFindings)
	}
}

type brokenFloors struct{ err error }

func (f brokenFloors) Get(proof.BlockID) (proof.Revision, error) { return proof.Revision{}, f.err }
func (f brokenFloors) Raise(proof.BlockID, proof.Revision) error { return f.err }

func TestAFaultInTheHomeIsNotShown(t *testing.T) {
	const path = "/srv/private/floors"
	network, err := client.Dial(client.Config{Genesis: prooftest.New(5, 7).Genesis})
	if err != nil {
		t.Fatal(err)
	}
	defer network.Close()
	for _, fault := range []error{&fs.PathError{Op: "stat", Path: path, Err: fs.ErrNotExist}, fmt.Errorf("%w: %s", floors.ErrDamaged, path)} {
		c, page := network.Client(prooftest.Secret("reader"), brokenFloors{fault}), httptest.NewRecorder()
		New(t.Context(), Config{Client: c}).ServeHTTP(page, httptest.NewRequest("GET", "/block?name=atlas&collection="+c.Collection().String(), nil))
		if shown := strings.Contains(page.Body.String(), path); page.Code != 500 || shown {
			t.Errorf("%v gives %d, and whether the path is shown is %v", fault, page.Code, shown)
		}
	}
}

func TestAFoldersPageKeepsTheColourOfAWarning(t *testing.T) {
	seven := make([]proof.Key, 7)
	for want, w := range map[severity]*client.Whereabouts{bad: {Holders: seven, Cohort: seven, Gap: true}, unknown: {Holders: seven, Cohort: seven}} {
		if got := ofManifest(diagnose(w, 5)); got.Severity != want {
			t.Errorf("%q is %v, want %v", got.Headline, got.Severity, want)
		}
	}
}
