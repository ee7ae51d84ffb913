package catalogue_test

import (
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/wire"
)

// The replies of all cohorts share the reader's line, so this cohort's wait for four seconds behind the others'.
func TestAPageWaitsForRepliesThatQueueOnASlowLine(t *testing.T) {
	if knownbug.Open(t, "reads-461", "every member has answered, and the page has 0 of 2 names") {
		return
	}
	blocks := []wire.Named{block("a", 1), block("b", 1)}
	page, _, _ := ask(slices.Repeat([]member{holding(4*time.Second, blocks...)}, 7), blocks, "", 4)
	if !page.Confirmed || !slices.Equal(page.Blocks, blocks) {
		t.Errorf("every member has answered, and the page has %d of 2 names", len(page.Blocks))
	}
}
