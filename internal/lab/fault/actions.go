package fault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/lab/history"
	"lanternpost.org/lanternpost/internal/lab/liar"
	"lanternpost.org/lanternpost/internal/lab/load"
	"lanternpost.org/lanternpost/internal/lab/node"
	"lanternpost.org/lanternpost/internal/lab/scenario"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/internal/peer"
	"lanternpost.org/lanternpost/internal/wire"
)

const (
	controlTimeout = 30 * time.Second
	leaveTimeout   = 3 * time.Minute
)

var errNoEffect = errors.New("it had no effect")

var kinds = map[scenario.Action]history.FaultKind{
	scenario.Kill: history.Kill, scenario.Replace: history.Kill, scenario.Rotate: history.Leave,
	scenario.Pause: history.Pause, scenario.Starve: history.Pause, scenario.Restart: history.Restart, scenario.Sleep: history.Restart, scenario.Wipe: history.Wipe,
	scenario.RollBack: history.OldDisk, scenario.Rot: history.Corrupt, scenario.FillDisk: history.FullDisk, scenario.Skew: history.Clock,
	scenario.Partition: history.Partition, scenario.Delay: history.Delay, scenario.Throttle: history.Delay,
	scenario.Lie: "lie", scenario.Flood: "flood",
}

// hit does the fault to one of this machine's nodes, from start to end, and
// calls begun once it is in force. An error means that it did not fire.
func (s *strike) hit(ctx context.Context, n *testbed.Node, begun func()) error {
	var backup testbed.Backup
	var err error
	if s.Do == scenario.RollBack {
		backup, err = n.BackUp()
	}
	s.sleep(ctx, s.At)
	record := history.Fault{Kind: kinds[s.Do], At: s.now(), Nodes: []string{n.Name}, Detail: s.detail()}
	var finish func() error
	if err == nil {
		finish, err = s.begin(ctx, n, backup)
	}
	begun()
	if err != nil {
		return fmt.Errorf("%s: %w", n, err)
	}
	if s.Do != scenario.Rotate {
		s.sleep(ctx, s.ends())
	}
	err = finish()
	if !s.lasting() {
		record.Until = s.now() + time.Second // the condition may be lifted a moment later
	}
	s.Record(record)
	if err != nil {
		return fmt.Errorf("%s: %w", n, err)
	}
	return nil
}

// checkUnseated fails unless the ledger has a peer as leaving, and has moved all its seats.
func (s *strike) checkUnseated(ctx context.Context, n *testbed.Node) error {
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	for ask := new(wire.ListPeers); ; {
		page, err := testbed.AskStewards[*wire.Peers](ctx, s.Bed, ask)
		if err != nil {
			return fmt.Errorf("ask whether its seats have moved: %w", err)
		}
		for _, p := range page.Peers {
			if ask.After = p.ID; p.ID != n.ID {
				continue
			}
			if !p.Leaving || len(p.Seats) > 0 {
				return fmt.Errorf("its leave had not moved its seats when it was switched off (leaving: %t; seats: %d)", p.Leaving, len(p.Seats))
			}
			return nil
		}
		if !page.More {
			return errors.New("the ledger does not list it")
		}
	}
}

func (s *strike) detail() string {
	switch s.Do {
	case scenario.Lie:
		return fmt.Sprint(s.Lies)
	case scenario.Flood:
		return string(s.Proofs)
	}
	return string(s.Do)
}

// begin puts the fault in force, and returns what ends it.
func (s *strike) begin(ctx context.Context, n *testbed.Node, backup testbed.Backup) (finish func() error, err error) {
	if !n.Running() && !s.Shapes() {
		return nil, testbed.ErrDown
	}
	restart := func(maxDiskBytes int64) error {
		n.Stop()
		n.LimitDisk(maxDiskBytes)
		return n.Start()
	}
	switch s.Do {
	case scenario.Kill, scenario.Replace:
		n.Kill()
		if s.lasting() {
			return func() error { return nil }, nil
		}
		return n.Start, nil
	case scenario.Rotate:
		if s.Lingers {
			return func() error { return nil }, n.BeginToLeave(ctx)
		}
		return func() error {
			allowed, cancel := context.WithTimeout(ctx, cmp.Or(s.For, leaveTimeout))
			defer cancel()
			err := n.Leave(allowed)
			if err != nil && n.Harmed() && strings.Contains(err.Error(), peer.ErrUnaccounted.Error()) {
				return nil // another fault has harmed its store, and it has rightly said so
			}
			if s.For == 0 || allowed.Err() == nil {
				return err
			}
			return s.checkUnseated(ctx, n) // it was to be switched off by now, though it may still have copies
		}, nil
	case scenario.Pause:
		return n.Resume, n.Pause()
	case scenario.Starve:
		return starve(n), nil
	case scenario.Restart:
		n.Stop()
		return n.Start, nil
	case scenario.Sleep:
		n.Stop()
		return n.Start, n.Move()
	case scenario.Rot:
		return func() error { return nil }, rot(n)
	case scenario.Wipe:
		return n.Start, n.Wipe()
	case scenario.RollBack:
		return n.Start, backup.Restore()
	case scenario.FillDisk:
		return func() error { return restart(0) }, restart(1)
	}
	return s.beginScript(ctx, n)
}

// starve lets a node run for a tenth of each half second, until the function that it returns is called.
func starve(n *testbed.Node) (finish func() error) {
	var over atomic.Bool
	ended := make(chan error, 1)
	go func() {
		var err error
		for err == nil && !over.Load() {
			err = n.Pause()
			time.Sleep(450 * time.Millisecond)
			err = errors.Join(err, n.Resume())
			time.Sleep(50 * time.Millisecond)
		}
		ended <- err
	}()
	return func() error {
		over.Store(true)
		return <-ended
	}
}

// rot damages the first of the load's blocks that a peer has on its disk.
func rot(n *testbed.Node) (err error) {
	for block := range 100 {
		name := load.Name(block)
		if err = n.FlipBit(append([]byte{byte(len(name))}, name...)); err == nil { // as a proposal has it
			break
		}
	}
	return err
}

// beginScript begins a fault that the node carries out itself. It has fired
// only if the node's own count of such things has gone up by the end.
func (s *strike) beginScript(ctx context.Context, n *testbed.Node) (finish func() error, err error) {
	began := s.now()
	before, err := s.apply(ctx, n, true)
	if s.Do == scenario.Lie || s.Do == scenario.Flood {
		liar := history.Liar{Peer: n.Name, Script: s.detail(), At: began, OnlyFloods: s.Do == scenario.Flood}
		if s.ends() != never {
			liar.Until = s.ends()
		}
		s.Record(liar)
	}
	if s.Do == scenario.Flood {
		s.mu.Lock()
		s.flooders = append(s.flooders, n.ID)
		s.mu.Unlock()
	}
	if s.Shapes() {
		// Other faults may have the node down or paused at either end, and its
		// counts start anew with it. The script waits for it all the same.
		return func() error {
			if after, err := s.apply(ctx, n, false); err == nil && after == 0 && n.Starts() == 1 {
				return errNoEffect
			}
			return nil
		}, nil
	}
	return func() error {
		after, err := s.apply(ctx, n, s.lasting())
		if err == nil && after <= before {
			return errNoEffect
		}
		if err == nil {
			s.credit(n, began, after-before)
		}
		return err
	}, err
}

// apply turns the fault on or off in a node's script, and returns the node's count of its effects.
func (s *strike) apply(ctx context.Context, n *testbed.Node, on bool) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	tally, tallyErr := n.Tally(ctx)
	var f scenario.Fault
	if on {
		f = s.Fault
	}
	if s.Do == scenario.Flood {
		n.Confine(!on) // an attacker has a machine of its own
	}
	var count uint64
	err := n.Script(ctx, func(script *node.Script) {
		switch s.Do {
		case scenario.Lie:
			script.Lies, script.Turns = f.Lies, s.turns(&f)
			count = s.told(tally)
		case scenario.Flood:
			script.Flood = liar.Flood{Proofs: f.Proofs, Rate: s.Scale.Of(f.Rate), Strangers: f.Strangers, From: f.From}
			count = tally.Flooded
		case scenario.Skew:
			script.ClockError, count = f.By, tally.WrongTimes
		case scenario.Throttle:
			script.UplinkMbit, script.Undeclared, count = f.Mbit, f.Undeclared, tally.Throttled
		case scenario.Partition, scenario.Delay:
			count = tally.Affected[s.id] + s.Bed.PacketsAffected(s.id)
		}
	})
	return count, errors.Join(tallyErr, err)
}

// told counts a liar's lies. If it tells them in turn, each must have played, so that is the count of the rarest.
func (s *strike) told(tally node.Tally) uint64 {
	sum, least := uint64(0), uint64(math.MaxUint64)
	for _, lie := range s.Lies {
		sum, least = sum+tally.Lies[lie], min(least, tally.Lies[lie])
	}
	if s.InTurn > 0 {
		return least
	}
	return sum
}

// credit records what a liar or flooder has done that the network must report.
func (s *strike) credit(n *testbed.Node, began time.Duration, count uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.Do == scenario.Flood:
		s.outcome.Flooded += count
		if s.Proofs == liar.BadSignature && !s.Strangers {
			s.Record(history.Injection{At: began, Kind: history.BadProof, Peer: n.Name})
		}
	case s.Do == scenario.Lie && s.lasting() && s.AwaitAudits && slices.ContainsFunc(s.Lies, liar.Lie.Omits):
		// Audits are random, so only a liar that keeps at it is sure to be caught.
		s.omitters = append(s.omitters, n)
		s.Record(history.Injection{At: began, Kind: history.Omission, Peer: n.Name})
	}
}
