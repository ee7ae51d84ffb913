package run

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/lab/load"
	"lanternpost.org/lanternpost/internal/lab/scenario"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/internal/storage/store/disk"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// A fill is the size of the seats that a run fills before it starts.
type fill struct {
	seats     int
	seatBytes int64
	extra     time.Duration // that repair has for them
}

// sizeFill returns the largest fill that a scenario asks for, and with which its whole run fits in so many bytes of disk.
func sizeFill(s *scenario.Scenario, scale scenario.Scale, diskBytes int64) (fill, error) {
	const nodeBytes = 10e6 // a ledger, an index and logs
	var blockBytes float64
	for _, size := range s.Load.Sizes {
		blockBytes += float64(size) / float64(len(s.Load.Sizes))
	}
	copies, seats := float64(s.Network.Cohort+2), scale.Of(s.Load.Fill.Seats) // with those of the dead and of a leaver
	repairRate := slices.Min(s.Network.WAN.Mbit) * 1e6 / 8 / 4                // at which a true seat is whole within the hour
	loadRate := copies * blockBytes * float64(scale.Of(s.Load.Writes))
	rest := nodeBytes*float64(scale.Peers+s.Network.Stewards) + copies*blockBytes*float64(scale.Of(s.Load.Blocks)) + loadRate*(s.Duration+s.Settle).Seconds()
	perByte := copies*float64(seats) + loadRate/repairRate
	seatBytes := min(1e6*float64(scale.Of(s.Load.Fill.MB)), (float64(diskBytes)-rest)/perByte)
	if seatBytes < proof.MaxBlockBytes {
		return fill{}, fmt.Errorf("this run needs %.1f GB of disk before it fills any seat, and may use %.1f; free some, or give fewer --cores", rest/1e9, float64(diskBytes)/1e9)
	}
	return fill{seats, int64(seatBytes), time.Duration(seatBytes / repairRate * float64(time.Second)).Round(time.Second)}, nil
}

// planFill sizes the scenario's fill, if it has one, and lengthens Settle to match.
func (r *runner) planFill() error {
	if r.Scenario.Load.Fill == (scenario.Fill{}) {
		return nil
	}
	if err := os.MkdirAll(r.Dir, 0o755); err != nil {
		return err
	}
	free, _, err := disk.New(r.Dir).Space()
	if err != nil {
		return err
	}
	budget := free * 3 / 4 // a peer that has less than a fifth of its disk left begins to make room
	if r.fill, err = sizeFill(r.Scenario, r.scale, min(cmp.Or(r.DiskBytes, budget), budget)); err != nil {
		return err
	}
	lengthened := *r.Scenario
	lengthened.Settle += r.fill.extra
	r.Scenario = &lengthened
	return nil
}

// fillSeats stores the fill in the busiest block's cohort, and in others of one of its members. That peer is kept for the fault that asks for it.
func (r *runner) fillSeats(ctx context.Context) error {
	if r.fill.seats == 0 {
		return nil
	}
	route, err := r.bed.Locate(ctx, r.bed.Block(load.Name(0)))
	if err != nil {
		return err
	}
	members := route.Charter.Members
	r.filled = []*testbed.Node{r.bed.Node(members[rand.NewPCG(r.Seed, 0xf111).Uint64()%uint64(len(members))].ID)}
	seats, err := r.seatsOf(ctx, r.filled[0])
	if err != nil {
		return err
	}
	cohorts := []proof.Prefix{route.Charter.Prefix}
	for _, seat := range seats {
		if len(cohorts) < r.fill.seats && seat != cohorts[0] {
			cohorts = append(cohorts, seat)
		}
	}
	r.part.FilledSeats, r.part.SeatBytes = len(cohorts), r.fill.seatBytes
	r.Log.Info("filling seats", "of", r.filled, "seats", len(cohorts), "mb_each", r.fill.seatBytes/1e6, "settle", r.Scenario.Settle)

	// At their own speed the downlinks would take a quarter of an hour. Peers measure only their uplinks,
	// and these writers are not the load's, so nobody learns anything false.
	defer r.bed.WidenDownlinks()()
	writers, err := r.fillers()
	if err != nil {
		return err
	}
	ops := load.Fill(r.Seed, r.Scenario.Load.Sizes, r.fill.seatBytes, len(cohorts), func(name string) int {
		block := r.bed.Block(name)
		return slices.IndexFunc(cohorts, func(p proof.Prefix) bool { return p.Contains(block) })
	})
	if err := writers.Preload(ctx, ops, min(2*r.scale.Cores, 32), patience); err != nil {
		return err
	}
	return r.awaitWhole(ctx)
}

// fillers returns a driver with a network of its own.
func (r *runner) fillers() (*load.Driver, error) {
	network, err := r.bed.Dial()
	return &load.Driver{
		Networks: []*client.Network{network}, Owner: r.driver.Owner, Verifier: r.driver.Verifier, Timeout: r.driver.Timeout,
		Origin: r.driver.Origin, Damaged: r.driver.Damaged, Report: r.driver.Report,
	}, err
}

func (r *runner) seatsOf(ctx context.Context, n *testbed.Node) (seats []proof.Prefix, _ error) {
	status, err := testbed.Ask[*wire.Status](ctx, r.bed, n.Contact, &wire.AskStatus{})
	if err != nil {
		return nil, fmt.Errorf("ask %v for its seats: %w", n, err)
	}
	for _, seat := range status.Seats {
		seats = append(seats, seat.Prefix)
	}
	return seats, nil
}

// fillDoomed draws the peers of the filled fault, as every machine does. It stores blocks in the seats of its own share of them for as long as the scenario says.
func (r *runner) fillDoomed(ctx context.Context) error {
	if r.Scenario.Load.FillDoomed == 0 {
		return nil
	}
	founders, share := r.bed.Peers()[:r.scale.Peers], r.Fleet.Workers()
	drawn := rand.New(rand.NewPCG(r.Seed, 0xf111)).Perm(len(founders))
	var cohorts []proof.Prefix
	for i, number := range drawn[:min(r.scale.Of(r.Scenario.Doomed()), len(drawn))] {
		if r.filled = append(r.filled, founders[number]); share.Owns(i) {
			seats, err := r.seatsOf(ctx, founders[number])
			if err != nil {
				r.Log.Warn("some seats are not filled", "err", err) // which the count of lost copies will show
			}
			cohorts = append(cohorts, seats...)
		}
	}
	if len(cohorts) == 0 {
		return nil
	}
	writers, err := r.fillers()
	if err != nil {
		return err
	}
	r.Log.Info("filling the seats of the doomed", "seats", len(cohorts))
	defer r.gaugeRate("fill_writes_per_s")()
	ops := load.FillUntil(r.work.mix, share, time.Now().Add(r.Scenario.Load.FillDoomed), func(name string) bool {
		block := r.bed.Block(name)
		return slices.ContainsFunc(cohorts, func(p proof.Prefix) bool { return p.Contains(block) })
	})
	return writers.Preload(ctx, ops, 2*r.workers, patience)
}

// awaitWhole returns once the members that writes have left behind have caught up, so that the run begins calm.
func (r *runner) awaitWhole(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patience+r.Scenario.Settle)
	defer cancel()
	for r.census.CountAll(); ctx.Err() == nil; sleep(ctx, r.censusInterval()) {
		r.census.Round(ctx, r.censusWorkers())
		if _, whole := r.census.Repair(); whole {
			return nil
		}
	}
	return errors.Join(errors.New("some members never got the blocks that were stored before the run"), ctx.Err())
}
