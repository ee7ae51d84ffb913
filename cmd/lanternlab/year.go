package main

import (
	"cmp"
	"context"
	"errors"
	"time"

	"lanternpost.org/lanternpost/internal/base/pasted"
	"lanternpost.org/lanternpost/internal/lab/year"
)

type yearCommand struct {
	Peers int     `default:"1250" help:"About how many peers to simulate. It is rounded to 40,000 over a power of two, so that seats keep their true size and number." placeholder:"N"`
	Hours float64 `help:"How long to count, and then as long again to sample rare states. More narrows the ranges. By default, up to 40." placeholder:"N"`
	Seed  uint64  `default:"1" help:"The same seed gives the same run." placeholder:"S"`

	Liars    float64 `default:"1" help:"The percentage of peers that keep nothing, and are never caught." placeholder:"PERCENT"`
	Ignorers float64 `default:"1" help:"The percentage of peers that ignore handovers." placeholder:"PERCENT"`
	Rotation float64 `default:"5" help:"The percentage of peers that depart in an hour." placeholder:"PERCENT"`
	Abrupt   float64 `default:"100" help:"The percentage of those that vanish. The others say that they leave, and run on for about an hour." placeholder:"PERCENT"`
	Mbit     float64 `default:"25" help:"What repair gets of each peer's line, in Mbit/s." placeholder:"N"`
	Disk     string  `default:"300GB" help:"Each peer's disk, which bounds its spare copies." placeholder:"SIZE"`

	StewardOutage time.Duration `help:"The stewards are down for so long, once in the year." placeholder:"24h"`
	Dark          float64       `default:"30" help:"The percentage of peers with one ISP or in one region, which goes dark." placeholder:"PERCENT"`
	DarkNamed     bool          `help:"Their invitations name that region, so that the ledger can keep them apart."`

	CohortSize   int `default:"16" help:"As in the genesis." placeholder:"N"`
	Threshold    int `help:"As in the genesis. By default 10 of 16, and over two thirds of a smaller cohort." placeholder:"N"`
	SeatsPerPeer int `help:"As in the genesis. By default, enough for 65,536 cohorts." placeholder:"N"`
}

func (c *yearCommand) plan() (p year.Plan, err error) {
	p = year.Target()
	if p.Disk, err = pasted.Size(c.Disk); err != nil {
		return p, err
	}
	if !(c.Hours >= 0 && c.Hours < 1e6) {
		return p, errors.New("want a number of hours")
	}
	p.Sample, p.Length, p.Seed = c.Peers, time.Duration(c.Hours*float64(time.Hour)), c.Seed
	p.Liars, p.Ignorers, p.Rotation, p.Abrupt, p.Line = c.Liars/100, c.Ignorers/100, c.Rotation/100, c.Abrupt/100, c.Mbit*1e6/8
	p.Outage, p.Dark, p.DarkNamed = c.StewardOutage, c.Dark/100, c.DarkNamed
	p.Resize(c.CohortSize)
	p.Threshold, p.SeatsPerPeer = cmp.Or(c.Threshold, p.Threshold), cmp.Or(c.SeatsPerPeer, p.SeatsPerPeer)
	return p, p.Check()
}

func (c *yearCommand) Run(ctx context.Context, out *output) error {
	plan, err := c.plan()
	if err != nil {
		return usageError{err}
	}
	result, err := plan.Run(ctx)
	if err != nil {
		return err
	}
	return out.print(result, result.Print)
}
