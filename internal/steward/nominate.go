package steward

import (
	"fmt"
	"math"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/council"
	"lanternpost.org/lanternpost/internal/protocol/steward/stewardship"
	"lanternpost.org/lanternpost/internal/steward/comet"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// Serving returns the council that serves now, and teaches v the successions that lead to it.
func Serving(l rpc.Link, v *proof.Verifier) (proof.Council, error) {
	if err := council.Follow(l, v); err != nil {
		return nil, err
	}
	return v.Council(), nil
}

// askAgain is how often a steward that is not ready is asked. One takes about as long to start on a busy machine.
const askAgain = 250 * time.Millisecond

// CheckNomination objects to a next council that the serving one could not safely hand over to now.
// A newcomer waits until it is let in. It must be started before the vote if the next council needs it for a quorum.
func CheckNomination(l rpc.Link, v *proof.Verifier, next proof.Council) error {
	if len(v.Successions()) >= wire.MaxSuccessions {
		return fmt.Errorf("nominate: the council has changed %d times, and no message could tell of more; move to a new network instead", wire.MaxSuccessions)
	}
	serving := v.Council()
	staying := slices.DeleteFunc(slices.Clone(serving), func(s proof.Steward) bool { return next.Seat(s.ID) < 0 })
	// Those who stay decide the blocks in between, and are where newcomers get the ledger.
	need := max(serving.Quorum(), next.Faults()+1)
	if len(staying) < need {
		return fmt.Errorf("nominate: %d of the serving stewards would stay, but %d must; make the change in smaller steps", len(staying), need)
	}
	request, ofNewcomers := &wire.AskLedger{AfterReport: math.MaxUint64, WithLevels: true}, new(wire.AskWaiting)
	ask := func(s proof.Steward) {
		if seat := serving.Seat(s.ID); seat >= 0 {
			l.Ask(serving[seat].Contact, request, council.Timeout)
		} else {
			l.Ask(s.Contact, ofNewcomers, council.Timeout)
		}
	}
	var caughtUp int
	running := candidates{faults: serving.Faults(), next: next}
	unheard, round := slices.Clone(next), l.Now()
	for until := round.Add(council.Timeout); (caughtUp < need || running.able() < running.needed()) && l.Waiting()+len(unheard) > 0; {
		a, ok := l.Next(round)
		if !ok {
			if l.Err() != nil || !round.Before(until) {
				break
			}
			for _, s := range unheard {
				ask(s)
			}
			unheard, round = nil, l.Now().Add(askAgain)
			continue
		}
		switch stays := serving.Seat(a.From.ID) >= 0; {
		case a.Request != request && a.Request != ofNewcomers:
		case a.Err != nil: // it may have been started a moment ago
			unheard = append(unheard, next[next.Seat(a.From.ID)])
		case stays && isStalled(a.Reply, v.Genesis()): // it answers, but takes no part
		case stays:
			caughtUp++
			report := new(wire.LevelReport)
			if ledger, ok := a.Reply.(*wire.Ledger); ok && ledger.Levels != nil {
				report = ledger.Levels
			}
			running.levels = append(running.levels, max(report.Now, report.Next))
			// A new address cannot be tried beforehand. A council that bears no fault has no way to do without that steward.
			if !moves(serving, next, a.From.ID) || serving.Faults() == 0 && next.Faults() == 0 {
				running.programs = append(running.programs, report.Runs)
			}
		default: // it has the key, has opened its folder, and has lately found room
			if waiting, ok := a.Reply.(*wire.Waiting); ok {
				running.programs = append(running.programs, waiting.Runs)
				if waiting.Wait == wire.WaitToBeLetInForgetful {
					running.forgetful = append(running.forgetful, a.From.ID)
				}
			}
		}
	}
	switch {
	case caughtUp < need:
		return fmt.Errorf("nominate: %d of the stewards who would stay are running and have caught up, but %d must be; try again when they are", caughtUp, need)
	case len(running.programs) < next.Quorum():
		return fmt.Errorf("nominate: the new council needs %d stewards, but only %d are running at the addresses given; "+
			"check the ids, addresses and disks, start the newcomers first, and move one steward at a time", next.Quorum(), len(running.programs))
	case running.able() < next.Quorum():
		return fmt.Errorf("nominate: the new council needs %d stewards, but only %d run a release that supports level %d; upgrade the others first",
			next.Quorum(), running.able(), running.level())
	case running.able() < running.needed():
		return fmt.Errorf("nominate: the key of the newcomer %s was not made in its folder, so it will not vote until %d of the others answer, but only %d are running; "+
			"start the missing ones, or give it a new key with \"lanternpost key\" in an empty folder", running.forgetful[0].Short(), running.needed()-1, running.able()-1)
	}
	return nil
}

// candidates are the stewards of a next council that are running.
type candidates struct {
	programs  []wire.Program
	levels    []record.Level // that the serving stewards say is in force, or agreed on
	faults    int            // how many of those may be lying
	forgetful []proof.Key    // the newcomers who cannot tell that they have never voted
	next      proof.Council
}

// needed returns how many must be running. A forgetful one votes only once it has heard a quorum of the others, or all of them.
func (c *candidates) needed() int {
	if len(c.forgetful) == 0 {
		return c.next.Quorum()
	}
	return min(c.next.Quorum()+1, len(c.next))
}

// level returns the highest that an honest steward has named.
func (c *candidates) level() record.Level {
	if len(c.levels) <= c.faults {
		return 0
	}
	return slices.Sorted(slices.Values(c.levels))[len(c.levels)-1-c.faults]
}

// able counts those that would not stop for being too old.
func (c *candidates) able() int {
	level := c.level()
	return len(slices.DeleteFunc(slices.Clone(c.programs), func(p wire.Program) bool { return p.TooOldFor(level) }))
}

// watchRoom tries the disk of a newcomer, which writes nothing while it waits to be let in, so that no nomination counts on a full one.
func (s *steward) watchRoom() {
	for s.sleep(s.timing.Heartbeat.Std()) {
		s.tryRoom()
	}
}

func (s *steward) tryRoom() {
	if !s.isNewcomer() || comet.HasRoom(s.Dir) {
		s.roomFound.Store(new(time.Now()))
	} else {
		s.roomFound.Store(nil)
	}
}

func (s *steward) isNewcomer() bool { return s.seat() < 0 && !s.replica.caughtUp.Load() }

// lacksRoom reports whether this steward is a newcomer that has not lately found room, because its disk is full or hangs.
func (s *steward) lacksRoom() bool {
	found := s.roomFound.Load()
	return s.isNewcomer() && (found == nil || time.Since(*found) > s.timing.Heartbeat.Std()+minStall)
}

// refuseForWantOfRoom is the answer of a steward that waits for room on its disk.
func refuseForWantOfRoom(_ proof.Key, request wire.Message) wire.Message {
	if rpc.Is[*wire.AskLedger](request) || rpc.Is[*wire.AskWaiting](request) {
		return wire.Fail(fmt.Errorf("%w: this steward can take no part until its disk takes writes", wire.ErrFull))
	}
	return wire.Fail(stewardship.ErrCatchingUp)
}

// minStall is longer than a block takes on a machine that is only busy, however short the network's lease.
const minStall = 5 * time.Second

// isStalled reports whether a steward says that it has waited longer than a lease for a block.
func isStalled(reply wire.Message, g *proof.Genesis) bool {
	ledger, ok := reply.(*wire.Ledger)
	return ok && ledger.Stalled > max(g.Timing.Lease.Std(), minStall)
}

// moves reports whether a steward of both councils has other addresses in the next.
func moves(serving, next proof.Council, id proof.Key) bool {
	from, to := serving[serving.Seat(id)], next[next.Seat(id)]
	return from.Consensus != to.Consensus || !slices.Equal(from.Addrs, to.Addrs)
}
