package dashboard

import (
	"context"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/protocol/survey"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func TestSurveysRunOnlyWhileSomebodyLooksAndACrowdCostsNoMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var surveys atomic.Int32
		w := &watcher{ctx: t.Context(), every: time.Second, glance: func(context.Context) (*client.Glance, error) {
			surveys.Add(1)
			return &client.Glance{Status: new(client.Status)}, nil
		}}
		for visit := range int32(10) {
			time.Sleep(time.Hour)
			if got := surveys.Load(); got != visit*lingering {
				t.Fatalf("%d surveys after %d visits", got, visit)
			}
			for range 100 {
				if seen := w.look(); seen.glance == nil || len(seen.history) > maxPoints {
					t.Fatalf("saw %v, and %d points", seen.glance, len(seen.history))
				}
			}
		}
	})
}

func TestHeadlineIsCalmOnlyWhenNothingIsWrong(t *testing.T) {
	network, err := client.Dial(client.Config{Genesis: prooftest.New(5, 7).Genesis})
	if err != nil {
		t.Fatal(err)
	}
	defer network.Close()
	d := &dashboard{Config: Config{Client: network.Client(prooftest.Secret("reader"), nil)}, genesis: network.Genesis(), watcher: new(watcher)}

	for want, spoil := range map[string]func(*client.Status, *client.Findings){
		"All is well":                   func(*client.Status, *client.Findings) {},
		"The stewards are out of reach": func(s *client.Status, _ *client.Findings) { s.Ledger = false },
		"1 cohort is short of copies":   func(s *client.Status, _ *client.Findings) { s.ByCohort[0].Complete = 4 },
		"2 cohorts are short of copies": func(s *client.Status, _ *client.Findings) { s.Unheard = 2 },
		"3 copies are served by nobody": func(s *client.Status, _ *client.Findings) { s.Backlog, s.Stuck = 3, 3 },
		"The network is mending":        func(s *client.Status, _ *client.Findings) { s.Backlog = 3 },
		"&lt;img src=x&gt;":             func(_ *client.Status, f *client.Findings) { f.List = []client.Finding{{Detail: "<img src=x>"}} },
	} {
		g := &client.Glance{Findings: new(client.Findings), Status: &client.Status{
			Coverage: survey.Coverage{Ledger: true}, ByCohort: []survey.CohortStatus{{Answered: 7, Complete: 7}},
		}}
		spoil(g.Status, g.Findings)
		response := httptest.NewRecorder()
		render(response, 200, "overview", d.describe(sight{glance: g, history: []point{{at: time.Now()}}}))
		if page := response.Body.String(); !strings.Contains(page, want) || strings.Contains(page, "All is well") != (want == "All is well") {
			t.Errorf("want %q in:\n%s", want, page)
		}
	}
}
