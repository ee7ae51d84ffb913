package catalogue_test

import (
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/catalogue"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
)

// The replies of all cohorts share the reader's line, so this cohort's wait for four seconds behind the others'.
func TestAPageWaitsForRepliesThatQueueOnASlowLine(t *testing.T) {
	blocks := []wire.Named{block("a", 1), block("b", 1)}
	page, _, _ := ask(slices.Repeat([]member{holding(4*time.Second, blocks...)}, 7), blocks, "", 4)
	if !page.Confirmed || !slices.Equal(page.Blocks, blocks) {
		t.Errorf("every member has answered, and the page has %d of 2 names", len(page.Blocks))
	}
}

func TestAPageWaitsWhileHonestRepliesMoveAndNoLonger(t *testing.T) {
	const s, never = time.Second, rpctest.Never
	for name, c := range map[string]struct {
		delays    [7]time.Duration
		confirmed bool
		within    time.Duration
	}{
		"all are far back in line":          {[7]time.Duration{70 * s, 72 * s, 74 * s, 76 * s, 78 * s, 80 * s, 82 * s}, true, 82 * s},
		"so they are, and two are silent":   {[7]time.Duration{never, never, 74 * s, 76 * s, 78 * s, 80 * s, 82 * s}, true, 82 * s},
		"two trickle while one is silent":   {[7]time.Duration{time.Hour, time.Hour, never}, false, 33 * s},
		"all are silent, and nothing moves": {[7]time.Duration{never, never, never, never, never, never, never}, false, 10 * s},
	} {
		link := rpctest.NewLink(network.Now.Std(), time.Hour, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			return holding(c.delays[route.Charter.Seat(to.ID)])(request.(*wire.ListNames))
		})
		link.Moving = true
		page := catalogue.Ask(link, network.Genesis, route, wire.ListNames{Limit: 4}, nil, func() {})
		if took := link.Now().Sub(network.Now.Std()); page.Confirmed != c.confirmed || took > c.within {
			t.Errorf("%s: confirmed is %v after %v", name, page.Confirmed, took)
		}
	}
}
