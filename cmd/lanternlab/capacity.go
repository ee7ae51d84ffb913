package main

import (
	"context"

	"lanternpost.org/lanternpost/internal/lab/capacity"
	"lanternpost.org/lanternpost/internal/wire/record"
)

type capacityCommand struct {
	Peers  int             `default:"1200" help:"How many volunteers there are in the end, the 12 founders among them." placeholder:"N"`
	Offers capacity.Offers `default:"50GB:60,2TB:40" help:"Their disks, each with the percentage of volunteers who offer it." placeholder:"SIZE:PERCENT,..."`
	Seed   uint64          `default:"1" help:"The same seed gives the same run." placeholder:"S"`

	Months  int          `help:"Go on for so many months, and report what they copy." placeholder:"N"`
	Leaving float64      `default:"5" help:"The percentage of volunteers who are replaced in each of those months." placeholder:"PERCENT"`
	Level   record.Level `help:"The level of the ledger's rules. By default, the newest." placeholder:"N"`
}

func (c *capacityCommand) Run(ctx context.Context, out *output) error {
	plan := capacity.Plan{Peers: c.Peers, Offers: c.Offers, Seed: c.Seed, Months: c.Months, Leaving: c.Leaving / 100, Level: c.Level}
	if err := plan.Check(); err != nil {
		return usageError{err}
	}
	result, err := plan.Run(ctx)
	if err != nil {
		return err
	}
	return out.print(result, result.Print)
}
