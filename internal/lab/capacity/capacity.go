// Package capacity seats a fleet of unequal disks with the ledger that ships, in virtual time with the
// public timers, and works out how much of those disks blocks could fill.
//
// Blocks are taken to be spread evenly over the ids, and every line to be fast enough for its disk.
package capacity

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"lanternpost.org/lanternpost/internal/wire/record"
)

const (
	founders, cohortSize, threshold = 12, 7, 5
	maxPeers, maxMonths             = 400_000, 120

	// Growth is over once the peers are seated and the number of cohorts has stood for longer than the ledger waits to change it.
	quietHours = 7*24 + 2
	maxHours   = 120 * 24
	monthHours = 30 * 24
)

// A Plan is a fleet to seat. The founders come first, and the rest within a day.
type Plan struct {
	Peers  int
	Offers Offers
	Seed   uint64
	Level  record.Level // zero for the newest

	Months  int     // to go on for after the growth
	Leaving float64 // the share of the peers that are replaced in each
}

// Check says what is wrong with a plan, if anything.
func (p Plan) Check() error {
	switch {
	case p.Peers < founders || p.Peers > maxPeers:
		return fmt.Errorf("want from %d to %d peers", founders, maxPeers)
	case len(p.Offers) == 0:
		return errors.New("want some offers")
	case p.Months < 0 || p.Months > maxMonths || !(p.Leaving >= 0 && p.Leaving <= 1):
		return fmt.Errorf("want from 0 to %d months, with from 0 to 100%% leaving in each", maxMonths)
	case p.Level != 0 && (p.Level < record.Level4 || p.Level > record.NewestLevel):
		return fmt.Errorf("want a level from %d to %d", record.Level4, record.NewestLevel)
	}
	return nil
}

// Run carries out a plan that has passed its Check.
func (p Plan) Run(ctx context.Context) (*Result, error) {
	f, err := newFleet(cmp.Or(p.Level, record.NewestLevel))
	if err != nil {
		return nil, err
	}
	r, dice := new(Result), rand.New(rand.NewPCG(p.Seed, 0))
	if err := p.grow(ctx, f, dice, r); err != nil {
		return nil, err
	}
	r.CopiedToSeat, f.copied = f.copied/cohortSize, 0
	if p.Months > 0 {
		if err := p.rotate(ctx, f, dice); err != nil {
			return nil, err
		}
		r.CopiedAMonth = new(f.copied / cohortSize / float64(p.Months))
	}
	r.measure(f)
	return r, nil
}

func (p Plan) grow(ctx context.Context, f *fleet, dice *rand.Rand, r *Result) error {
	disks := p.Offers.deal(p.Peers, dice)
	for hour, cohorts, changed := 0, 0, 24; hour < maxHours && (r.DaysToSeat == nil || hour < changed+quietHours); hour++ {
		for len(f.present) < founders+(p.Peers-founders)*min(hour, 23)/23 {
			f.present = append(f.present, f.join(p.Seed, disks[len(f.present)]))
		}
		if err := f.run(ctx, time.Hour); err != nil {
			return err
		}
		if now := f.Status().Cohorts; now != cohorts {
			cohorts, changed = now, max(changed, hour)
		}
		if r.DaysToSeat == nil && len(f.present) == p.Peers && f.seatedShare() >= 0.95 {
			r.DaysToSeat = new(float64(hour+1) / 24)
		}
	}
	return nil
}

func (p Plan) rotate(ctx context.Context, f *fleet, dice *rand.Rand) error {
	replaced := 0
	for hour := range p.Months * monthHours {
		for ; replaced < int(p.Leaving*float64(p.Peers)*float64(hour)/monthHours); replaced++ {
			v := &f.present[dice.IntN(p.Peers)]
			f.Leave((*v).identity)
			*v = f.join(p.Seed, (*v).disk)
		}
		if err := f.run(ctx, time.Hour); err != nil {
			return err
		}
	}
	return nil
}
