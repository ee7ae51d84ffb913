// Package figures turns the calls of a run into the numbers that it reports.
//
// A refusal, a timeout, or a read older than a write saved before it began is a
// miss, and counts as infinitely slow.
package figures

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/lab/census"
	"lanternpost.org/lanternpost/internal/lab/history"
	"lanternpost.org/lanternpost/internal/lab/latency"
)

// Window is the length of the spans that are reported. The worst window is at
// least as long, and has at least windowReads, so that its p99 rests on ten reads.
const (
	Window      = 10 * time.Second
	windowReads = 1000
)

// SmallBytes is the size of the largest block that counts as small.
const SmallBytes = 64 << 10

// Calls sums up the calls that were due once the clock had started.
type Calls struct {
	Calm time.Duration // reads due before this are calm
	Slot time.Duration // divides Window

	CalmReads, TroubledReads, DamagedReads latency.Histogram
	Slots                                  []latency.Histogram // of reads, by when they were due
	Lateness                               latency.Histogram   // from due to begun
	Quorumless, Others                     Group               // each call is in one; see [history.Call.Quorumless]
	Conflicts                              uint64
}

// Add counts one call.
func (cs *Calls) Add(c *history.Call, missed bool) {
	if !c.Timed() {
		return
	}
	took := c.End - c.Due
	cs.Lateness.Add(c.Start-c.Due, false)
	if c.Quorumless {
		cs.Quorumless.add(c, missed)
	} else {
		cs.Others.add(c, missed)
	}
	if c.Op.IsWrite() {
		if c.Outcome == history.Conflict {
			cs.Conflicts++
		}
		return
	}
	cs.slot(int(c.Due/cs.Slot)).Add(took, missed)
	if c.Due < cs.Calm {
		cs.CalmReads.Add(took, missed)
	} else {
		cs.TroubledReads.Add(took, missed)
	}
	if c.Damaged {
		cs.DamagedReads.Add(took, missed)
	}
}

func (cs *Calls) slot(i int) *latency.Histogram {
	for len(cs.Slots) <= i {
		cs.Slots = append(cs.Slots, latency.Histogram{})
	}
	return &cs.Slots[i]
}

func (cs *Calls) merge(o *Calls) {
	cs.CalmReads.Merge(o.CalmReads)
	cs.TroubledReads.Merge(o.TroubledReads)
	cs.DamagedReads.Merge(o.DamagedReads)
	cs.Quorumless.merge(&o.Quorumless)
	cs.Others.merge(&o.Others)
	cs.Lateness.Merge(o.Lateness)
	for i, slot := range o.Slots {
		cs.slot(i).Merge(slot)
	}
	cs.Conflicts += o.Conflicts
}

// A Span is the reads that were due in one window.
type Span struct {
	From float64 `json:"from_s"`
	To   float64 `json:"to_s"`
	latency.Summary
}

// windows returns the reads of each Window in turn.
func (cs *Calls) windows() (spans []Span) {
	for slots := range slices.Chunk(cs.Slots, int(Window/cs.Slot)) {
		var h latency.Histogram
		for _, slot := range slots {
			h.Merge(slot)
		}
		from := time.Duration(len(spans)) * Window
		spans = append(spans, Span{from.Seconds(), (from + Window).Seconds(), h.Summary()})
	}
	return spans
}

// worstWindow returns the window with the highest p99, and of those the most
// misses. A run that is too short to fill a window is taken whole.
func (cs *Calls) worstWindow() (worst Span) {
	for first := range cs.Slots {
		var h latency.Histogram
		end := first
		full := func() bool { return end-first >= int(Window/cs.Slot) && h.Count() >= windowReads }
		for ; end < len(cs.Slots) && !full(); end++ {
			h.Merge(cs.Slots[end])
		}
		if first > 0 && !full() {
			break
		}
		if s := h.Summary(); s.P99 > worst.P99 || s.P99 == worst.P99 && s.Misses > worst.Misses {
			worst = Span{float64(first) * cs.Slot.Seconds(), float64(end) * cs.Slot.Seconds(), s}
		}
	}
	return worst
}

// Setup says what was run. It is the same on every machine.
type Setup struct {
	Scenario string `json:"scenario"`
	Seed     uint64 `json:"seed"`
	Machines int    `json:"machines"`
	Cores    int    `json:"cores"`
	Peers    int    `json:"peers"`
	Readers  string `json:"readers"`
	// Seats is a hash of the seats as the load began, in a run on one machine. Runs that have the same had the same cohorts.
	Seats string `json:"seats,omitempty"`
	// FilledSeats were given SeatBytes each before the clock started.
	FilledSeats int   `json:"filled_seats,omitempty"`
	SeatBytes   int64 `json:"seat_bytes,omitempty"`
	// CrowdSettled is two seconds after a crowd came, or zero if none does.
	CrowdSettled time.Duration `json:"crowd_settled_ns,omitempty"`
	// CrowdRate is its reads a second.
	CrowdRate float64 `json:"crowd_reads_per_s,omitempty"`
	// ReadsServed is the least share of the reads that must not miss.
	ReadsServed float64 `json:"reads_served_least,omitempty"`
	// MostBusy, if set, is the share of its cores beyond which a machine counts as starved.
	MostBusy float64 `json:"most_busy,omitempty"`
}

// CPU is the processor time used while the load ran, in seconds.
// That of the clients includes the lab's own checking and recording.
type CPU struct {
	Clients  float64 `json:"clients_s"`
	Peers    float64 `json:"peers_s"`
	Stewards float64 `json:"stewards_s"`
}

// Total returns the time of all processes.
func (c CPU) Total() float64 { return c.Clients + c.Peers + c.Stewards }

// A Part is all the figures of one machine, for all blocks, sampled or not.
type Part struct {
	Setup
	Machine           int
	Clients, Networks int
	Seconds           float64 // for which the load ran
	Calls             Calls
	WANLateness       latency.Histogram // of probes through the delay line, if there is one
	Untimed           bool              // the run is for correctness alone, so it does not fail for being void
	Repair            census.Repair
	Profiles          Profiles
	Refills           Refills
	Silence           time.Duration // for which the ledger waits for a silent peer
	SettleSeconds     float64
	CPU               CPU
	PSS               []int64 // the most that each of some honest peers was seen to use
	Gauges            Gauges
	FaultsFired       int
	Flooded           uint64
	RouteBytes        int64             // the most that one cold or routeless reader downloaded to find its way
	Passless          uint64            // such readers that the stewards had not vouched for in time
	Errors            map[string]uint64 // of calls, by message
	Unread            []Unread

	// Violations counts those on blocks outside the history's sample that one
	// machine can see by itself: unproven, below a floor, or lost.
	Violations int
	Failures   []string
}

// Save writes p to a file.
func (p *Part) Save(path string) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	z := gzip.NewWriter(f)
	return errors.Join(json.NewEncoder(z).Encode(p), z.Close(), f.Close())
}

// LoadPart reads what Save wrote.
func LoadPart(path string) (*Part, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	p := new(Part)
	z, err := gzip.NewReader(f)
	if err == nil {
		err = json.NewDecoder(z).Decode(p)
	}
	if err == nil && (p.Calls.Slot <= 0 || p.Calls.Slot > Window) {
		err = errors.New("not a machine's figures")
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return p, nil
}

// Merge adds the figures of another machine.
func (p *Part) Merge(o *Part) error {
	if p.Setup != o.Setup {
		return fmt.Errorf("machines %d and %d ran different things: %+v and %+v", p.Machine, o.Machine, p.Setup, o.Setup)
	}
	p.Clients, p.Networks = p.Clients+o.Clients, p.Networks+o.Networks
	p.Seconds, p.SettleSeconds = max(p.Seconds, o.Seconds), max(p.SettleSeconds, o.SettleSeconds)
	p.Calls.merge(&o.Calls)
	p.Profiles.merge(&o.Profiles)
	p.Refills.merge(o.Refills)
	p.Repair = census.Repair{
		Copies: p.Repair.Copies + o.Repair.Copies, Left: p.Repair.Left + o.Repair.Left,
		Seconds: max(p.Repair.Seconds, o.Repair.Seconds),
	}
	p.CPU = CPU{p.CPU.Clients + o.CPU.Clients, p.CPU.Peers + o.CPU.Peers, p.CPU.Stewards + o.CPU.Stewards}
	p.PSS = append(p.PSS, o.PSS...)
	for name, samples := range o.Gauges {
		p.Gauges.Add(name, samples...)
	}
	p.FaultsFired += o.FaultsFired
	p.Flooded += o.Flooded
	p.RouteBytes = max(p.RouteBytes, o.RouteBytes)
	p.Passless += o.Passless
	p.Violations += o.Violations
	p.Failures = append(p.Failures, o.Failures...)
	p.Unread = append(p.Unread, o.Unread...)
	for message, count := range o.Errors {
		p.CountError(message, count)
	}
	return nil
}

// CountError counts calls that failed in one way. Only so many ways are told apart.
func (p *Part) CountError(message string, count uint64) {
	const maxMessages = 32
	if p.Errors == nil {
		p.Errors = make(map[string]uint64)
	}
	if p.Errors[message] == 0 && len(p.Errors) >= maxMessages {
		message = "(others)"
	}
	p.Errors[message] += count
}
