// Package forecast carries measured costs to a network too large to run.
// All that it returns is extrapolated. docs/scale.md says where each input comes from.
package forecast

import (
	"math"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/repair"
)

const year = 365 * 24 * time.Hour

// A Network is a size, a load, and what is assumed of its volunteers.
type Network struct {
	Peers, Cohorts, CohortSize float64
	Blocks, Bytes              float64
	Reads, Writes              float64 // a second, each from a stranger
	Rotation                   float64 // the share of peers that leave in an hour
	MassLoss                   float64 // peers that die at once
	MassLosses                 float64 // how often in a year
	Silence                    time.Duration
	RepairBytesPerSecond       float64       // that one peer can take in
	Vote                       time.Duration // that the stewards' operators take to evict a peer that has been reported

	Sleepers float64       // the share of peers that the ledger waits for when they are away
	Wait     time.Duration // for how long, at most
	MostBare float64       // how many seats of a cohort may wait at once
}

// Target is the network that Lanternpost is designed for.
var Target = Network{
	Peers: 40_000, Cohorts: 65_536, CohortSize: 7, Blocks: 300e6, Bytes: 150e12, Reads: 60_000, Writes: 8_000,
	Rotation: 0.05, MassLoss: 200, MassLosses: 12, Silence: 10 * time.Minute, RepairBytesPerSecond: 25e6 / 8, Vote: 4 * time.Hour,
	Sleepers: 0.25, Wait: 12 * time.Hour, MostBare: 2,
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

// A Liar is a way to keep no bytes, and how long one lasts that way.
type Liar struct {
	Name  string
	Lasts time.Duration // zero if it is never caught
}

// Liars returns the kinds that journal/audits.md describes. The minutes are the longest that the simulator has seen.
func (n Network) Liars(c Costs) []Liar {
	timeToFill := time.Duration(n.Volunteer(c).DiskGB * 1e9 / repair.SlowestFill * float64(time.Second))
	return []Liar{
		{"claims to have the bytes", 3 * time.Minute},
		{"fetches them for the addresses that it knows", 12*time.Minute + n.Vote},
		{"says that it has yet to fetch them", 31*time.Minute + timeToFill + n.Vote},
		{"fetches them for every reader", 0},
	}
}

// Share returns the share of the peers that are liars of one kind, if a share joining of all newcomers are.
// Until they are caught, they leave as readily as the others.
func (n Network) Share(l Liar, joining float64) float64 {
	stay := 1.0 // over an honest peer's
	if l.Lasts > 0 {
		stay = -math.Expm1(-n.Rotation * l.Lasts.Hours())
	}
	return joining * stay / (joining*stay + 1 - joining)
}

// Loss returns the chance that one block loses its last honest holder within a
// year. A share bad of the peers keep nothing, and a share
// sudden of those who leave take their disks without warning. But for mass
// losses, peers fail independently.
//
// A seat whose sleeper has died has no copy while it is waited for. That leaves out
// the copy that its stand-in may have from another night, and so errs on the side of loss.
func (n Network) Loss(c Costs, bad, sudden float64) float64 {
	deaths := n.Rotation * sudden // of one peer, an hour
	vain := n.Sleepers * -math.Expm1(-deaths*n.Wait.Hours())
	renewed := -math.Expm1(-n.Rotation * n.Wait.Hours()) // each such seat means that one fewer may wait
	losses := 0.0
	for newcomers := 0.0; newcomers <= n.CohortSize; newcomers++ {
		for waiting := 0.0; waiting <= n.CohortSize; waiting++ {
			share, bare := binomial(n.CohortSize, newcomers, renewed)*binomial(n.CohortSize, waiting, vain), min(waiting, max(n.MostBare-newcomers, 0))
			losses += share * n.lossesAYear(c, n.CohortSize-bare, bad, deaths)
		}
	}
	return -math.Expm1(-losses)
}

// binomial returns the chance that exactly k of n trials succeed.
func binomial(n, k, p float64) float64 {
	ways := math.Gamma(n+1) / math.Gamma(k+1) / math.Gamma(n-k+1)
	return ways * math.Pow(p, k) * math.Pow(1-p, n-k)
}

// lossesAYear returns how often a block with so many holders loses the last honest one.
func (n Network) lossesAYear(c Costs, holders, bad, deaths float64) (losses float64) {
	dieTooSoon := deaths * n.Repair(c, 1).Hours()
	for honest := 1.0; honest <= holders; honest++ {
		share := binomial(holders, honest, 1-bad)
		oneByOne := honest * deaths * year.Hours() * math.Pow(dieTooSoon, honest-1)
		atOnce := n.MassLosses * math.Pow(n.MassLoss/n.Peers, honest)
		losses += share * (oneByOne + atOnce)
	}
	return losses
}
