// Package scenario reads the files that say what a run does: which network it
// starts, what load it applies, and what goes wrong when. docs/lab.md lists
// every setting.
package scenario

import (
	"bytes"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/BurntSushi/toml"

	"lanternpost.org/lanternpost/internal/lab/liar"
	"lanternpost.org/lanternpost/proof"
)

// The checker tells writes apart by their bytes, so there must be enough to differ.
const minBlockBytes = 16

// CommonSocketBytes is the most that Linux gives a socket for its buffer, unless its owner has raised that.
const CommonSocketBytes = 212_992

// A Scenario describes one run. Its times count from the start of the load.
type Scenario struct {
	Name     string        `toml:"-"`
	Duration time.Duration // of the load and the faults
	Settle   time.Duration // how much longer repair may take
	Network  Network
	Load     Load
	Expect   Expect
	Faults   []Fault `toml:"fault"`
}

// Expect says what makes a run fail though it has broken no promise.
type Expect struct {
	// ReadsServed and SeatsKept make a collapse under load fail the run. Their gain was not measured. They are off because a run
	// passes or fails on promises, and not on speed (journal/lab.md). Set them in a scenario that guards against a collapse, as
	// crowd-narrow does for journal/bugs/faults-1.md.
	ReadsServed float64 `toml:"reads_served"` // the least share of the reads that must not miss
	SeatsKept   bool    `toml:"seats_kept"`   // the ledger never takes an honest peer for silent
	// MostBusy makes a run on many machines void if they were starved. It gains only honest figures. It is off because tests play
	// all the shares on one busy machine. Set it when latency is judged on real machines. See journal/where-the-time-goes.md.
	MostBusy float64 `toml:"most_busy"` // the share of its cores that a machine may use, or lose to other tenants
}

// Network says what to start.
type Network struct {
	Peers        Amount
	Stewards     int
	Cohort       int
	Threshold    int
	SeatsPerPeer int `toml:"seats_per_peer"`
	Timing       Timing
	// WAN sends real packets through a delay line, and so shows what loopback hides: a storm's read p99 was 8 ms on loopback with
	// warm readers and quick timers, and 614 ms in town. It is off because it needs Linux and root. Set it whenever latency is
	// judged. See journal/yardstick.md and journal/lab.md.
	WAN *WAN
	// SocketBytes caps the buffers of every UDP socket, as a kernel would. With a WAN it is [CommonSocketBytes] unless it is set.
	// Otherwise it is off, because one socket then stands in for many readers. Set it to see what a larger or smaller cap does.
	// See journal/yardstick.md.
	SocketBytes int `toml:"socket_bytes"`
	// NoCaches sets Disabled in the Config of package hot, which says what that is for. See journal/hot-blocks.md.
	NoCaches bool `toml:"no_caches"`
	// Cores lets a small load saturate the peers. The gain was not measured. No reason for the default is recorded, but it works
	// only on Linux. Set it in a scenario of overload. No journal entry covers the setting.
	Cores int // if set, the peers share so many once the load starts, and have them to themselves

	// These peers turn bad as the load starts. Liars take turns among Lies.
	Liars       Amount
	Withholders Amount
	Lies        []liar.Lie
	// LiesInTurn lets every kind of lie play where there are fewer liars than kinds: the kinds are dealt among them, and each tells
	// its own in turns of this length. It gains only a fairer test. It is off because AwaitAudits needs liars that keep at one lie.
	// Set it when latency is judged. See journal/yardstick.md.
	LiesInTurn time.Duration `toml:"lies_in_turn"`

	// ReplaceEvicted has a new peer join for each liar or withholder that is evicted, and do as it did.
	// That keeps up the share of bad peers, who are often evicted within seconds. The gain was not measured, and no reason for the
	// default is recorded. Set it when figures must be taken among liars throughout, as in town. No journal entry covers it; see
	// docs/lab.md.
	ReplaceEvicted bool `toml:"replace_evicted"`
	// AwaitAudits makes the run wait until each peer that omits copies for good
	// has been reported, and fail if one is not. That takes several rounds of audits.
	AwaitAudits bool `toml:"await_audits"`
}

// Load says what clients do.
type Load struct {
	Blocks Amount // stored before the clock starts
	Reads  Amount // a second
	Writes Amount // a second
	// Conditional has the checker judge conditional writes too. The gain was not measured, and no reason for the default is
	// recorded. Set it to test them under faults, as chaos does. No journal entry covers the setting.
	Conditional float64 // the share of writes that are conditional
	Zipf        float64 // the skew of keys; 0 is uniform
	Sizes       []int   // in bytes, drawn evenly; repeat one to give it more weight
	// Resize keeps one draw from deciding a run, in which the busiest block can take a sixth of the calls (calculated). The gain
	// was not measured, and no reason for the default is recorded; with one size it changes nothing. Set it when latency is judged
	// over several sizes. See journal/yardstick.md.
	Resize bool // each write draws its size anew; otherwise a block keeps its size
	// WritesApart skews the writes towards the blocks that are read least, as in an archive, where what is popular seldom changes.
	// It measures, and gains nothing itself. It is off because reads that cross writes are the harder case. Set it for a load
	// like that of real use, as everyday does. See journal/yardstick.md.
	WritesApart bool   `toml:"writes_apart"`
	Clients     Amount // each has its own floors
	Networks    Amount // sets of connections and caches, which the clients share
	Readers     Readers
	// ByGateway lets a few machines carry a large load, since a new client for each read is dear. It measures, and gains nothing
	// itself. It is off because routeless readers are the harder case. Set it on many machines. See journal/where-the-time-goes.md.
	ByGateway float64 `toml:"by_gateway"` // the share of the clients that read through their machine's one long-lived network, which holds the directory
	// Crowd tests the caches for a hot block. It measures, and gains nothing itself. It is off because it takes the place of the
	// ordinary load. Set it after a change to the caches or the shaper. See journal/hot-blocks.md.
	Crowd Crowd
	Fill  Fill
	// FillDoomed gives a mass loss many copies to repair, in a network that is too large to fill. It measures, and gains nothing itself.
	// It is off because it takes that time. Set it on many machines. See journal/where-the-time-goes.md.
	FillDoomed time.Duration `toml:"fill_doomed"` // for so long before the clock starts, blocks are stored in the seats of the peers that the filled fault will hit
	Timeout    time.Duration
	Surges     []Surge `toml:"surge"` // in order

	// Mischief adds an owner who deletes, prunes and revokes, and a peer who accuses honest members over it.
	// Without it no run had found an attack on honest members, because the load never pruned; the gain was not otherwise measured.
	// No reason for the default is recorded, but a run with it fails unless each kind of mischief has happened. Set it when safety
	// is judged, as smoke and chaos do. See journal/eviction.md.
	Mischief bool

	// UntilRepaired keeps the load on past Duration while repair is unfinished.
	// The figures then cover the repair too. That gain was not measured, and no reason for the default is recorded. Set it to
	// measure reads during repair, as town does. No journal entry covers the setting; journal/yardstick.md covers those runs.
	UntilRepaired bool `toml:"until_repaired"`
}

// A Surge multiplies the rates of reads and writes, until the next.
type Surge struct {
	At    time.Duration
	Times float64
}

// A Fill gives some seats of one peer their true size, before the clock starts. It measures, and gains nothing itself. It is off
// because it takes tens of GB and of minutes. Set it to see reads during a repair of true length, as brief does. See journal/yardstick.md.
type Fill struct {
	Seats Amount
	MB    Amount // in each, if the disk has room
}

// A Crowd takes the place of the load's reads and writes, and wants only block 0.
type Crowd struct {
	Size         int
	From         time.Duration // until when it is not there
	Ramp         time.Duration // over which it then grows to the load's rate of reads
	RewriteEvery time.Duration `toml:"rewrite_every"`
	// CohortMbit, if set, is the uplink of the block's members on a WAN, so that a few cores can be a crowd for them.
	CohortMbit float64 `toml:"cohort_mbit"`
	// FullOnCores, if set, is how many cores the load's rate needs. With fewer it is cut by the square of their share,
	// since the smallest machines spend most of theirs on the network itself.
	FullOnCores int `toml:"full_on_cores"`
}

// Readers says what a reader has when its read begins. It always has its client's floors.
type Readers string

const (
	Warm      Readers = "warm"      // all of its client's network
	Cold      Readers = "cold"      // the routes alone: a new identity, and no memory of peers or signatures
	Routeless Readers = "routeless" // only the genesis
	Returning Readers = "returning" // the directory, as a gateway has it, and otherwise as little
)

func (r *Readers) UnmarshalText(text []byte) error {
	*r = Readers(text)
	if *r != Warm && *r != Cold && *r != Routeless && *r != Returning {
		return errors.New(`readers must be "warm", "cold", "returning" or "routeless"`)
	}
	return nil
}

// Timing is a genesis timing, of which a file may set any part. The rest is that
// of a local network, or with public = true that of a public one.
type Timing struct{ proof.Timing }

// UnmarshalTOML goes by way of JSON, so that the names are those of a genesis file.
// With public = true a run has the timers that ship, which decide what a reader meets. That gain was not measured by itself. It
// is off because the local timers are twenty to a hundred times as quick, and keep a run short. Set it when latency or recovery
// is judged. See journal/yardstick.md.
func (t *Timing) UnmarshalTOML(table any) error {
	if settings, ok := table.(map[string]any); ok && settings["public"] == true {
		t.Timing = proof.PublicTiming()
		settings = maps.Clone(settings)
		delete(settings, "public")
		table = settings
	}
	text, err := json.Marshal(table)
	if err != nil {
		return err
	}
	dec := json.NewDecoder(bytes.NewReader(text))
	dec.DisallowUnknownFields()
	return dec.Decode(&t.Timing)
}

func defaults() *Scenario {
	return &Scenario{
		Duration: 30 * time.Second,
		Settle:   2 * time.Minute,
		Network: Network{
			Peers: Amount{Fixed: 16}, Stewards: 4, Cohort: 7, Threshold: 5, SeatsPerPeer: 12,
			Timing: Timing{proof.LocalTiming()},
			Liars:  Amount{PerPeer: 0.05}, Withholders: Amount{PerPeer: 0.05},
			Lies:        []liar.Lie{liar.Stale, liar.Forge, liar.Deny, liar.Inflate, liar.Corrupt, liar.Drop},
			AwaitAudits: true,
		},
		Load: Load{
			Blocks: Amount{Fixed: 500}, Reads: Amount{Fixed: 150}, Writes: Amount{Fixed: 20},
			Zipf: 0.99, Readers: Warm, Sizes: []int{4096},
			Clients: Amount{Fixed: 64}, Networks: Amount{Fixed: 2}, Timeout: 10 * time.Second,
		},
	}
}

//go:embed builtin/*.toml
var builtins embed.FS

// Builtins returns the names of the built-in scenarios.
func Builtins() []string {
	files, _ := builtins.ReadDir("builtin") // embedded, so it is there
	var names []string
	for _, f := range files {
		names = append(names, strings.TrimSuffix(f.Name(), ".toml"))
	}
	return names
}

// Text returns the file of a built-in scenario, or else the file at that path.
func Text(nameOrPath string) ([]byte, error) {
	if slices.Contains(Builtins(), nameOrPath) {
		return builtins.ReadFile("builtin/" + nameOrPath + ".toml")
	}
	text, err := os.ReadFile(nameOrPath)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("no scenario %q: give a file, or one of %s", nameOrPath, strings.Join(Builtins(), ", "))
	}
	return text, err
}

// Open parses the scenario that Text finds.
func Open(nameOrPath string) (*Scenario, error) {
	text, err := Text(nameOrPath)
	if err != nil {
		return nil, err
	}
	s, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", nameOrPath, err)
	}
	s.Name = strings.TrimSuffix(filepath.Base(nameOrPath), ".toml")
	return s, nil
}

// Parse reads a scenario. A setting that it does not know is an error, since a
// misspelt fault would otherwise pass for a survived one.
func Parse(text []byte) (*Scenario, error) {
	s := defaults()
	meta, err := toml.Decode(string(text), s)
	if err != nil {
		return nil, err
	}
	if unknown := meta.Undecoded(); len(unknown) > 0 {
		return nil, fmt.Errorf("unknown setting %s", unknown[0])
	}
	if s.Network.WAN != nil && s.Network.SocketBytes == 0 {
		s.Network.SocketBytes = CommonSocketBytes
	}
	return s, s.check()
}

// Scale returns the scale of s on so many cores.
func (s *Scenario) Scale(cores int) Scale {
	return Scale{Cores: cores, Peers: Scale{Cores: cores}.Of(s.Network.Peers)}
}

// Reads returns how many reads a second s makes at a scale.
func (s *Scenario) Reads(scale Scale) float64 {
	reads := float64(scale.Of(s.Load.Reads))
	if full := s.Load.Crowd.FullOnCores; scale.Cores < full {
		return math.Ceil(reads * float64(scale.Cores*scale.Cores) / float64(full*full))
	}
	return reads
}

// Doomed returns how many peers the first fault with filled = true hits.
func (s *Scenario) Doomed() Amount {
	for _, f := range s.Faults {
		if f.Filled {
			return f.Peers
		}
	}
	return Amount{}
}

func (s *Scenario) check() error {
	badSize := func(size int) bool { return size < minBlockBytes || size > proof.MaxBlockBytes }
	switch load := &s.Load; {
	case s.Duration <= 0 || s.Settle <= 0 || load.Timeout <= 0:
		return errors.New("duration, settle and timeout must be positive")
	case s.Network.Peers.PerPeer != 0:
		return errors.New("the number of peers cannot depend on itself")
	case s.Network.Threshold > s.Network.Cohort || 2*s.Network.Threshold <= s.Network.Cohort:
		return errors.New("the threshold must be a majority of the cohort")
	case !s.Network.Liars.IsZero() && len(s.Network.Lies) == 0:
		return errors.New("liars need lies")
	case s.Network.LiesInTurn < 0 || s.Network.SocketBytes < 0:
		return errors.New("lies_in_turn and socket_bytes cannot be negative")
	case load.Fill != Fill{} && (s.Network.WAN == nil || load.Fill.Seats.IsZero() || load.Fill.MB.IsZero()):
		return errors.New("a fill needs a wan, seats and mb")
	case load.FillDoomed < 0 || load.FillDoomed > 0 && (load.Fill != Fill{} || s.Doomed().IsZero()):
		return errors.New("fill_doomed needs a time, a fault with filled = true, and no fill")
	case load.FillDoomed == 0 && slices.ContainsFunc(s.Faults, func(f Fault) bool { return f.Filled && (load.Fill == Fill{} || f.Peers != Amount{Fixed: 1}) }):
		return errors.New("a fault with filled = true needs a fill and peers = 1, or fill_doomed")
	case !(load.ByGateway >= 0 && load.ByGateway <= 1) || !(s.Expect.MostBusy >= 0 && s.Expect.MostBusy <= 1):
		return errors.New("by_gateway and most_busy must be from 0 to 1")
	case load.Blocks.IsZero() || load.Clients.IsZero() || load.Networks.IsZero():
		return errors.New("the load needs blocks, clients and networks")
	case load.Crowd.CohortMbit != 0 && (s.Network.WAN == nil || !(load.Crowd.CohortMbit > 0)):
		return errors.New("a crowd's cohort_mbit needs a wan, and must be positive")
	case load.Crowd != Crowd{} && (badSize(load.Crowd.Size) || load.Reads.IsZero()):
		return errors.New("a crowd needs reads, and a size that a block can have")
	case len(load.Sizes) == 0 || slices.ContainsFunc(load.Sizes, badSize):
		return fmt.Errorf("want sizes from %d to %d bytes", minBlockBytes, proof.MaxBlockBytes)
	case !(s.Expect.ReadsServed >= 0 && s.Expect.ReadsServed <= 1):
		return errors.New("reads_served must be from 0 to 1")
	case !(load.Zipf >= 0 && load.Zipf < 1) || !(load.Conditional >= 0 && load.Conditional <= 1):
		return errors.New("zipf must be from 0 to below 1, and conditional from 0 to 1")
	}
	for i, surge := range s.Load.Surges {
		if !(surge.Times > 0) || surge.At <= 0 || surge.At >= s.Duration || i > 0 && surge.At <= s.Load.Surges[i-1].At || s.Load.Crowd.Size > 0 {
			return fmt.Errorf("surge %d: want positive times, a time within the load and after the last surge, and no crowd", i+1)
		}
	}
	for i := range s.Faults {
		if err := s.Faults[i].check(s.Duration); err != nil {
			return fmt.Errorf("fault %d: %w", i+1, err)
		}
	}
	return s.Network.WAN.check()
}
