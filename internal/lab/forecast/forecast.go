// Package forecast carries measured costs to a network too large to run.
// All that it returns is extrapolated. docs/scale.md says where each input comes from.
package forecast

import (
	"math"
	"time"
)

// A Network is a size, a load, and what is assumed of its volunteers.
type Network struct {
	Peers, Cohorts, CohortSize float64
	Blocks, Bytes              float64
	Reads, Writes              float64 // a second, each from a stranger
	Rotation                   float64 // the share of peers that leave in an hour
	MassLoss                   float64 // peers that die at once
	Silence                    time.Duration
	RepairBytesPerSecond       float64 // that one peer can take in
}

// Target is the network that Lanternpost is designed for.
var Target = Network{
	Peers: 40_000, Cohorts: 65_536, CohortSize: 7, Blocks: 300e6, Bytes: 150e12, Reads: 60_000, Writes: 8_000,
	Rotation: 0.05, MassLoss: 200, Silence: 10 * time.Minute, RepairBytesPerSecond: 25e6 / 8,
}

// Costs are what runs have shown, or what follows from the formats.
type Costs struct {
	CopyBytes             float64       // on disk beside a block's own
	QueryBytes            float64       // that a member sends for a read, beside the block
	UpkeepBytesPerSecond  float64       // each way
	ColdRead, ColdWrite   time.Duration // CPU of a whole cohort, handshakes included
	RepairCopiesPerSecond float64       // of small blocks, for one seat under load
}

// Measured are the costs in docs/scale.md.
var Measured = Costs{
	CopyBytes: 2150, QueryBytes: 600, UpkeepBytesPerSecond: 400,
	ColdRead: 9 * time.Millisecond, ColdWrite: 60 * time.Millisecond, RepairCopiesPerSecond: 75,
}

// A Volunteer is what the average peer gives at peak load.
type Volunteer struct {
	Copies         float64 `json:"copies"`
	DiskGB         float64 `json:"disk_gb"`
	GrowthGBPerDay float64 `json:"growth_gb_per_day"` // if the peak lasted, and nothing was pruned
	UpMbit         float64 `json:"up_mbit"`
	DownMbit       float64 `json:"down_mbit"`
	Handshakes     float64 `json:"handshakes_per_s"`
	Cores          float64 `json:"cores"`
}

// Volunteer shares the network evenly among its peers.
func (n Network) Volunteer(c Costs) Volunteer {
	block, copies := n.Bytes/n.Blocks, n.Blocks*n.CohortSize/n.Peers
	reads, writes := n.Reads/n.Peers, n.Writes/n.Peers
	disk := copies * (block + c.CopyBytes)
	written := writes * n.CohortSize * (block + c.CopyBytes)
	background := disk*n.Rotation/time.Hour.Seconds() + c.UpkeepBytesPerSecond
	return Volunteer{
		Copies: copies, DiskGB: disk / 1e9, GrowthGBPerDay: written * 24 * time.Hour.Seconds() / 1e9,
		UpMbit:     8 * (reads*(block+n.CohortSize*c.QueryBytes) + background) / 1e6,
		DownMbit:   8 * (written + background) / 1e6,
		Handshakes: (reads + writes) * n.CohortSize,
		Cores:      reads*c.ColdRead.Seconds() + writes*c.ColdWrite.Seconds(),
	}
}

// Repair returns the time from a peer's death until a peer that takes over so many of its seats has filled them.
func (n Network) Repair(c Costs, seats int) time.Duration {
	seconds := max(n.Bytes/n.RepairBytesPerSecond, n.Blocks/c.RepairCopiesPerSecond) / n.Cohorts
	return n.Silence + time.Duration(float64(seats)*seconds*float64(time.Second))
}

// MostSeats returns how many seats the unluckiest peer can expect to be given after a mass loss.
func (n Network) MostSeats() int {
	mean := n.MassLoss * n.Cohorts * n.CohortSize / n.Peers / n.Peers
	seats, exactly := 0, math.Exp(-mean)
	for more := 1 - exactly; n.Peers*more > 0.5; more -= exactly {
		seats++
		exactly *= mean / float64(seats)
	}
	return seats
}
