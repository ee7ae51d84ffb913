package capacity

import (
	"context"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/lab/clerk"
	"lanternpost.org/lanternpost/internal/protocol/steward/ledger"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

const (
	// blockGap is the least time between two blocks.
	blockGap = time.Second
	// reportEvery is how often members report their new terms as ready. Real ones take a second or so, but
	// reports that are gathered need far fewer signatures.
	reportEvery = proof.Duration(2 * time.Minute)
)

// A fleet is the volunteers of one ledger.
type fleet struct {
	*clerk.Clerk
	now     proof.Time
	present []*volunteer
	byID    map[proof.Key]*volunteer

	reporters []*volunteer // who have terms to report
	reportAt  proof.Time
	copied    float64 // by new members, counting one copy of every block as 1
}

type volunteer struct {
	identity proof.Secret
	id       proof.Key
	disk     int64
	ready    []record.Readiness
}

func newFleet(level record.Level) (*fleet, error) {
	c, err := clerk.New(threshold, cohortSize, func(g *proof.Genesis) { g.FoundingPeers, g.Rules = founders, int(level) })
	if err != nil {
		return nil, err
	}
	return &fleet{Clerk: c, now: c.Founded(), byID: make(map[proof.Key]*volunteer)}, nil
}

func (f *fleet) join(seed uint64, disk int64) *volunteer {
	v := &volunteer{identity: prooftest.Secret("volunteer %d of seed %d", len(f.byID), seed), disk: disk}
	v.id = v.identity.Key()
	f.byID[v.id] = v
	f.Enrol(v.identity, disk, "")
	return v
}

// run makes the blocks that the next d calls for.
func (f *fleet) run(ctx context.Context, d time.Duration) error {
	end := f.now.Add(proof.Duration(d))
	for ctx.Err() == nil {
		next := end + 1
		if wanted, ok := f.NextBlock(blockGap); ok {
			next = min(next, wanted)
		}
		if len(f.reporters) > 0 {
			next = min(next, f.reportAt)
		}
		if f.now = max(f.now, next, f.Now().Add(proof.Duration(blockGap))); f.now > end {
			f.now = end
			break
		}
		if err := f.block(); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (f *fleet) block() error {
	if f.reportAt <= f.now {
		f.report()
	}
	outcome, err := f.Block(f.now)
	for _, ch := range outcome.Charters {
		f.takeOver(ch)
	}
	return err
}

func (f *fleet) takeOver(ch *ledger.Charter) {
	past := f.Past(ch.Prefix)
	if len(past) == 0 {
		return // a first term has nothing to take over
	}
	for _, m := range ch.Members {
		v := f.byID[m.ID]
		if len(v.ready) == 0 {
			f.reporters = append(f.reporters, v)
		}
		v.ready = append(v.ready, record.Readiness{Prefix: ch.Prefix, Term: ch.Term, Progress: record.Whole})
		if past[0].Seat(m.ID) < 0 {
			f.copied += 1 / float64(uint64(1)<<ch.Prefix.Len)
		}
	}
}

func (f *fleet) report() {
	for _, v := range f.reporters {
		for some := range slices.Chunk(v.ready, record.MaxReady) {
			f.Send(v.identity, &record.Ready{Seats: some})
		}
		v.ready = nil
	}
	f.reporters, f.reportAt = nil, f.now.Add(reportEvery)
}
