package report

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/lab/check"
	"lanternpost.org/lanternpost/internal/lab/history"
)

func draw(t *testing.T, h *history.History) string {
	var page strings.Builder
	if err := Write(&page, h, check.Run(h), nil, ""); err != nil {
		t.Fatal(err)
	}
	for _, bad := range []string{"NaN", "Inf", "ZgotmplZ", "<script", "src=", "href="} {
		if strings.Contains(page.String(), bad) {
			t.Errorf("the page contains %q", bad)
		}
	}
	return page.String()
}

func TestPageShowsViolationsMissesAndFaults(t *testing.T) {
	page := draw(t, &history.History{
		Calls: []history.Call{
			{Op: history.Put, Outcome: history.OK},
			{Due: time.Minute, Op: history.Get, Outcome: history.Refused, Damaged: true},
		},
		Faults: []history.Fault{{Kind: history.Kill, At: time.Second, Detail: "<script>"}},
	})
	for _, want := range []string{"1 violation<", "no valid proof", "damaged blocks<td>1<td>1<td>miss", "kill at 1s"} {
		if !strings.Contains(page, want) {
			t.Errorf("the page lacks %q", want)
		}
	}
}

func TestEmptyRunStillHasAPage(t *testing.T) { draw(t, new(history.History)) }

func TestBacklogAddsUpAcrossMachines(t *testing.T) {
	got := backlog([]history.Backlog{{At: 1, Copies: 10}, {At: 3, Copies: 4}, {At: 2, Copies: 5, Machine: 1}})
	if want := []point{{1, 10}, {2, 15}, {3, 9}}; !slices.Equal(got.points, want) {
		t.Fatalf("got %v, want %v", got.points, want)
	}
}
