package proof

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/base/pasted"
)

// ErrGenesis reports a genesis file that is damaged or makes no sense.
var ErrGenesis = errors.New("bad genesis")

const (
	genesisVersion = 1
	maxInviters    = 64
)

// A Genesis founds a network. Its hash is the network's id.
//
// Addresses, Seeds and Successions are outside that hash: the first two can be
// mended by hand, and the last prove themselves, with the addresses in them.
type Genesis struct {
	Version int    `json:"version"`
	Network Hash   `json:"network"`
	Name    string `json:"name"`
	Created Time   `json:"created_unix_ms"`

	CohortSize    int    `json:"cohort_size"`
	Threshold     int    `json:"threshold"`
	FoundingPeers int    `json:"founding_peers"` // how many must join before the first charters
	SeatsPerPeer  int    `json:"seats_per_peer"` // prefixes split to keep the mean near this
	Timing        Timing `json:"timing"`
	// Rules is the version of the ledger's rules, which concerns only stewards. Zero means the first.
	Rules int `json:"rules,omitempty"`

	Inviters []Key   `json:"inviters"` // the first who may invite peers and collections
	Stewards Council `json:"stewards"`
	// Seeds let a new reader find the network while the stewards are down. On real processes with the steward dead, new readers got
	// every block at the first attempt after half of ten peers had moved, and with a reseeded genesis after all had. There are none
	// by default, because a genesis is written before any peer has joined. Run "lanternpost reseed" once some have, and again now
	// and then. See journal/routes.md and journal/bugs/stewards-19.md.
	Seeds       []Contact    `json:"seeds,omitempty"` // peers that a new reader may ask the way
	Successions []Succession `json:"successions,omitempty"`
}

// Code lists the fields that the network's id covers.
func (g *Genesis) Code(c *codec.Coder) {
	codec.Uint(c, &g.Version)
	c.String(&g.Name, MaxNameBytes)
	codec.Uint(c, &g.Created)
	codec.Uint(c, &g.CohortSize)
	codec.Uint(c, &g.Threshold)
	codec.Uint(c, &g.FoundingPeers)
	codec.Uint(c, &g.SeatsPerPeer)
	for _, d := range g.Timing.all() {
		codec.Uint(c, d)
	}
	codec.List(c, &g.Inviters, maxInviters)
	keys := g.Stewards.keys()
	keys.Code(c)
	if g.Rules != 0 {
		codec.Uint(c, &g.Rules)
	}
}

// Seal completes a new genesis by giving it its version and network id.
func (g *Genesis) Seal() error {
	g.Version = genesisVersion
	g.Network = g.hash()
	return g.check()
}

// ParseGenesis parses and checks a genesis file.
func ParseGenesis(file []byte) (*Genesis, error) {
	g := new(Genesis)
	if err := json.Unmarshal(pasted.File(file), g); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrGenesis, err)
	}
	if err := g.check(); err != nil {
		return nil, err
	}
	return g, nil
}

// File returns g in the form that ParseGenesis reads.
func (g *Genesis) File() []byte {
	var b bytes.Buffer
	enc := json.NewEncoder(&b)
	enc.SetIndent("", "  ")
	if err := enc.Encode(g); err != nil {
		panic(err) // every field has a JSON form
	}
	return b.Bytes()
}

// Faults returns f, the number of bad members that a cohort tolerates.
func (g *Genesis) Faults() int { return min(g.CohortSize-g.Threshold, 2*g.Threshold-g.CohortSize-1) }

func (g *Genesis) hash() Hash { return Digest("lanternpost/genesis", g) }

func (g *Genesis) check() error {
	var err error
	switch n, t := g.CohortSize, g.Threshold; {
	case g.Version != genesisVersion:
		err = fmt.Errorf("format version %d, but this program reads version %d", g.Version, genesisVersion)
	case g.Created < 0 || g.Rules < 0:
		err = errors.New("its date or the version of its rules is negative")
	case g.Network != g.hash():
		err = errors.New("its contents do not match its network id; fetch a fresh copy")
	case n > MaxSigners || t > n || t < 1 || 2*t <= n:
		err = fmt.Errorf("threshold %d of %d: want a majority of at most %d", t, n, MaxSigners)
	case g.FoundingPeers < n || g.SeatsPerPeer < 1:
		err = fmt.Errorf("want at least %d founding peers and one seat a peer", n)
	case len(g.Inviters) == 0 || len(g.Inviters) > maxInviters:
		err = fmt.Errorf("want 1 to %d inviters", maxInviters)
	default:
		err = errors.Join(g.Timing.check(), g.Stewards.check())
	}
	line := lineage{founders: g.Stewards}
	for i := 0; err == nil && i < len(g.Successions); i++ {
		line, err = line.follow(g.Network, &g.Successions[i])
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrGenesis, err)
	}
	return nil
}

// A Duration is a time.Duration that JSON shows as "1m30s".
type Duration time.Duration

// Std converts d.
func (d Duration) Std() time.Duration { return time.Duration(d) }

func (d Duration) MarshalText() ([]byte, error) { return []byte(d.Std().String()), nil }

func (d *Duration) UnmarshalText(b []byte) error {
	std, err := time.ParseDuration(string(b))
	*d = Duration(std)
	return err
}

// Timing holds every duration on which nodes must agree.
type Timing struct {
	Heartbeat Duration `json:"heartbeat"` // between a peer's heartbeats
	Lease     Duration `json:"lease"`     // how long one keeps a term open
	Silence   Duration `json:"silence"`   // before a silent peer is given up; it may have stand-ins sooner
	Outage    Duration `json:"outage"`    // the same, while over half of all peers are silent
	Rekey     Duration `json:"rekey"`     // least time between terms caused by one peer's restarts
	Handover  Duration `json:"handover"`  // before a term that cannot get ready is opened incomplete
	WriteOff  Duration `json:"write_off"` // before missing terms are given up
	Charter   Duration `json:"charter"`   // a charter's life; it is renewed half way
	Tenure    Duration `json:"tenure"`    // longest hold on one seat
	Stamp     Duration `json:"stamp"`     // between a peer's batches of stamps
	Reconcile Duration `json:"reconcile"` // between comparisons of one seat with a neighbour
	Audit     Duration `json:"audit"`     // between a peer's audits of a neighbour
	Release   Duration `json:"release"`   // least time for which a copy outlives its seat
}

// LocalTiming suits a network on one machine, where nobody wants to wait.
func LocalTiming() Timing {
	const s = Duration(time.Second)
	return Timing{
		Heartbeat: s, Lease: 5 * s, Silence: 8 * s, Outage: 40 * s, Rekey: 2 * s,
		Handover: 12 * s, WriteOff: 25 * s, Charter: 3600 * s, Tenure: 86400 * s,
		Stamp: 5 * s, Reconcile: 10 * s, Audit: 2 * s, Release: 30 * s,
	}
}

// PublicTiming suits volunteers' machines, which sleep, reboot and lose their links.
// A cohort that loses too many members at once must wait out one of their leases, so the lease is the
// longest that lets it write again within 30 s. It spans four heartbeats, so that a few may be lost.
func PublicTiming() Timing {
	const s, m, day = Duration(time.Second), Duration(time.Minute), Duration(24 * time.Hour)
	return Timing{
		Heartbeat: 5 * s, Lease: 20 * s, Silence: 10 * m, Outage: day, Rekey: 20 * s,
		Handover: 15 * m, WriteOff: 7 * day, Charter: 14 * day, Tenure: 90 * day,
		Stamp: 10 * m, Reconcile: 10 * m, Audit: m, Release: day,
	}
}

// LeaseWait returns how long to wait, on one's own clock, to be sure that a
// lease has ended on another's. It allows for a quarter of drift.
func (t *Timing) LeaseWait() time.Duration { return t.Lease.Std() * 5 / 4 }

func (t *Timing) all() []*Duration {
	return []*Duration{
		&t.Heartbeat, &t.Lease, &t.Silence, &t.Outage, &t.Rekey, &t.Handover, &t.WriteOff,
		&t.Charter, &t.Tenure, &t.Stamp, &t.Reconcile, &t.Audit, &t.Release,
	}
}

func (t *Timing) check() error {
	switch {
	case slices.ContainsFunc(t.all(), func(d *Duration) bool { return *d <= 0 }):
		return errors.New("every duration must be positive")
	case t.Lease/2 < t.Heartbeat || t.Silence/2 < t.Heartbeat: // to multiply could overflow
		return errors.New("lease and silence must each span two heartbeats")
	case min(t.Handover, t.Release)-t.Lease <= t.Lease/4:
		return errors.New("handover and release must each outlast a lease by over a quarter")
	case t.Charter/4 < t.Stamp:
		return errors.New("a charter must last four rounds of stamps")
	}
	return nil
}
