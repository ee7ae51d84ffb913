package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/lab/liar"
)

// An Action is a kind of fault.
type Action string

const (
	Kill      Action = "kill"      // SIGKILL; started again after For, if that is set
	Pause     Action = "pause"     // SIGSTOP
	Starve    Action = "starve"    // paused for nine tenths of the time
	Restart   Action = "restart"   // a clean stop, and a start after For
	Sleep     Action = "sleep"     // a clean stop, and a start after For at a new address
	Wipe      Action = "wipe"      // killed, and started after For with an empty disk
	Rot       Action = "rot"       // a bit flips in its records of one block, while it runs
	RollBack  Action = "roll-back" // killed, and started after For with the disk that it had Age ago
	FillDisk  Action = "fill-disk" // restarted with no room left
	Rotate    Action = "rotate"    // leaves in good order, as a newcomer joins
	Replace   Action = "replace"   // killed for good, as a newcomer joins
	Partition Action = "partition" // cut off from all others, clients included
	Delay     Action = "delay"     // RoundTrip is added to every call from or to it
	Throttle  Action = "throttle"  // its uplink is capped at Mbit
	Skew      Action = "skew"      // its clock is wrong By so much
	Lie       Action = "lie"       // tells Lies
	Flood     Action = "flood"     // sends bad Proofs at Rate
)

// A Fault is something that happens to some nodes. They are drawn from those
// that nothing else is happening to.
type Fault struct {
	Do    Action
	At    time.Duration
	For   time.Duration // zero is for the rest of the load; a kill or a lie is then for good
	Every time.Duration // repeats it, on a new draw, until Until or the end
	Until time.Duration

	Peers    Amount
	Stewards int
	Among    Amount // draws the peers from so many of the founders, so that the same ones are hit again
	Holding  *int   // draws the peers from the cohort of the block with this number
	Filled   bool   // hits the peers whose seats the load's Fill or FillDoomed has filled, which no other fault does

	// Lingers keeps a rotation's leavers running, and answerable for any seats that they still have, until the run ends. It gains
	// nothing itself, and is off because it does not test that they finish. Set it with the public timers, at which that takes
	// a day. See journal/scale.md.
	Lingers bool

	Age       time.Duration // roll-back
	Lose      string        // partition: "in" or "out" loses only those messages
	RoundTrip time.Duration `toml:"round_trip"` // delay
	Mbit      float64       // throttle
	// Undeclared, Strangers and From make a fault harder: the peer must find its line's speed by itself, or cannot know an attacker
	// by its identity or by one address. Their gains were not measured, and no reason for the defaults is recorded. Set them to
	// test the shaper, or the limits on strangers. No journal entry covers the settings; journal/hot-blocks.md and
	// journal/strangers.md cover what they test.
	Undeclared bool           // throttle: a peer is not told of it
	By         time.Duration  // skew
	Lies       []liar.Lie     // lie
	InTurn     time.Duration  `toml:"in_turn"` // lie: one at a time, for so long each
	Proofs     liar.ProofKind // flood
	Rate       Amount         // flood: a second, from each attacker
	Strangers  bool           // flood: under ever-new identities
	From       netip.Prefix   // flood: makes it a siege, from these addresses
}

// Begins returns when the nodes must be drawn, which for a roll-back is when their disks are copied.
func (f *Fault) Begins() time.Duration { return f.At - f.Age }

// Shapes reports whether f only slows the network. Such a fault neither keeps
// other faults off its nodes nor ends the calm.
func (f *Fault) Shapes() bool { return f.Do == Delay || f.Do == Throttle }

func (f *Fault) String() string { return fmt.Sprintf("%s at %v", f.Do, f.At) }

func (f *Fault) check(duration time.Duration) error {
	switch {
	case f.Peers.IsZero() && f.Stewards <= 0 || f.Stewards < 0:
		return errors.New("say how many peers or stewards it hits")
	case f.Age < 0 || f.Begins() < 0 || f.At >= duration || f.For < 0:
		return errors.New("it must happen during the load")
	case f.Filled && f.Holding != nil:
		return errors.New("filled goes with no holding")
	case f.InTurn < 0:
		return errors.New("in_turn cannot be negative")
	case f.Every != 0 && f.Every < 10*time.Millisecond:
		return errors.New("every must be at least 10ms")
	}
	need := func(ok bool, what string) error {
		if ok {
			return nil
		}
		return fmt.Errorf("%s needs %s", f.Do, what)
	}
	peersOnly := need(f.Stewards == 0, "peers, not stewards")
	switch f.Do {
	case Kill, Pause, Starve, Restart:
		return nil
	case Sleep:
		return cmp.Or(peersOnly, need(f.For > 0, "a time to sleep for"))
	case Wipe, Rot, FillDisk, Rotate, Replace:
		return peersOnly
	case RollBack:
		return cmp.Or(peersOnly, need(f.Age > 0, "an age"))
	case Partition:
		return need(slices.Contains([]string{"", "in", "out"}, f.Lose), `lose to be "in", "out" or unset`)
	case Delay:
		return need(f.RoundTrip > 0, "a round_trip")
	case Throttle:
		return need(f.Mbit > 0, "mbit")
	case Skew:
		return need(f.By != 0, "by")
	case Lie:
		return cmp.Or(peersOnly, need(len(f.Lies) > 0, "lies"))
	case Flood:
		return cmp.Or(peersOnly, need(f.Proofs != "" && !f.Rate.IsZero(), "proofs and a rate"))
	}
	return fmt.Errorf("unknown action %q", f.Do)
}

// Schedule returns every occurrence of every fault, in the order in which they
// begin. The network's standing liars and withholders come first.
func (s *Scenario) Schedule(scale Scale) []Fault {
	var all []Fault
	lie := func(peers int, lies ...liar.Lie) {
		if peers > 0 {
			all = append(all, Fault{Do: Lie, Peers: Amount{Fixed: float64(peers)}, Lies: lies, InTurn: s.Network.LiesInTurn})
		}
	}
	liars, kinds := scale.Of(s.Network.Liars), len(s.Network.Lies)
	for i, kind := range s.Network.Lies {
		lies := []liar.Lie{kind}
		for spare := i + liars; s.Network.LiesInTurn > 0 && i < liars && spare < kinds; spare += liars {
			lies = append(lies, s.Network.Lies[spare])
		}
		lie((liars+kinds-1-i)/kinds, lies...)
	}
	lie(scale.Of(s.Network.Withholders), liar.Withhold)

	for _, f := range s.Faults {
		all = append(all, f)
		end := min(cmp.Or(f.Until, s.Duration), s.Duration)
		for f.At += f.Every; f.Every > 0 && f.At < end; f.At += f.Every {
			all = append(all, f)
		}
	}
	slices.SortStableFunc(all, func(a, b Fault) int { return cmp.Compare(a.Begins(), b.Begins()) })
	return all
}

// Calm returns how long the load runs with nothing worse than its standing
// liars and a slow network.
func (s *Scenario) Calm() time.Duration {
	calm := s.Duration
	for _, f := range s.Faults {
		if !f.Shapes() {
			calm = min(calm, f.At)
		}
	}
	return calm
}
