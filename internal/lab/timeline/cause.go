package timeline

import (
	"errors"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// A Cause is why a call's most delayed phase was delayed. The times are measured, and the cause is inferred from them.
type Cause int

const (
	// Unexplained is a request that was answered slowly with none of the signs below, as after a lost packet or from a far peer or a slow disk.
	// It is also a request that was sent late for no reason that the lab can see.
	Unexplained Cause = iota
	Dead              // it waited for a member that was dead, stopped or cut off
	Liar              // it waited for a liar, or had to ask another
	Handover          // members were between terms
	Behind            // a member that was asked for bytes had only their proof so far
	FullLine          // a request met a queue at a peer's line, or was declined for one
	Processor         // the client or the lab's machine was short of one, or a member said that it was
	Race              // it crossed a write
	Queued            // it waited for a turn behind its own client's other calls
	causes
)

var causeNames = [causes]string{"unexplained", "dead_member", "liar", "handover", "member_behind", "full_line", "processor", "race", "client_queue"}

func (c Cause) String() string { return causeNames[c] }

// longQueue is the wait from which a line counts as full. It is about what one piece takes at 50 Mbit/s.
const longQueue = 10 * time.Millisecond

// cause explains the phase that is furthest over its limit.
func (a *accountant) cause() Cause {
	over := a.Phases
	over[Start], over[Computing] = over[Start]-a.began, over[Computing]+a.began // the lab's own lateness is the processor's
	worst := Computing
	for p := range phases {
		if over[p] -= a.least[p]; over[p] > over[worst] {
			worst = p
		}
	}
	switch {
	case worst == Computing, a.Stall != nil && 2*a.Stall(a.due) > max(over[worst], 2*longQueue): // the burst after a stall would pass for a full line
		return Processor
	case worst == Start:
		return Queued
	}
	s, least := &a.spans[worst], a.trip
	if worst == Bytes {
		least += a.least[Bytes]
	}
	if r := s.last; r != nil {
		// The request that ended the phase was slow itself, or else it was sent late, or the call went on waiting after it.
		if slow := r.answered.wall - r.asked.wall - least; slow > r.asked.wall-s.from.wall && slow > s.to.wall-r.answered.wall {
			return a.whySlow(r)
		}
	}
	if worst == Bytes && !a.Write && s.last != nil {
		return a.whyAskedAgain(s.last)
	}
	return a.whyNoQuorum(s)
}

// whySlow explains a request that took long, or brought nothing.
func (a *accountant) whySlow(r *request) Cause {
	switch {
	case a.Silent(r.to):
		return Dead
	case a.congested(r):
		return FullLine
	case r.overloaded:
		return Processor
	case a.Lying(r.to):
		return Liar
	}
	return Unexplained
}

func (a *accountant) congested(r *request) bool {
	return errors.Is(r.err, wire.ErrBusy) && !a.Lying(r.to) || a.Congested != nil && a.Congested(r.to, a.due.Add(r.asked.wall)) ||
		slices.ContainsFunc(a.arrivals, func(o *request) bool { return o.to == r.to && o.queued >= longQueue })
}

// whyAskedAgain explains why the request before the one that brought a part did not bring it.
func (a *accountant) whyAskedAgain(last *request) Cause {
	var failed *request
	for _, r := range a.requests[:slices.Index(a.requests, last)] {
		if r.part == last.part {
			failed = r
		}
	}
	from := func(is func(*request) bool) bool {
		return slices.ContainsFunc(a.arrivals, func(r *request) bool { return r.to == failed.to && is(r) })
	}
	switch {
	case failed == nil:
		return Unexplained
	case a.Silent(failed.to):
		return Dead
	case a.Lying(failed.to):
		return Liar
	case from(func(r *request) bool { return r.closed() }):
		return Handover
	case from(func(r *request) bool { return !r.revision.IsZero() && r.revision != last.revision }):
		return Race
	case from(func(r *request) bool { return r.lacks }) && !a.congested(failed):
		return Behind
	case errors.Is(failed.err, wire.ErrMissing) && from(func(r *request) bool { return r.open() }): // a member declines a guess only for its queue
		return FullLine
	}
	return a.whySlow(failed)
}

// whyNoQuorum explains a phase whose first requests did not bring enough good answers.
func (a *accountant) whyNoQuorum(s *span) Cause {
	var silent []proof.Key
	var seen [causes]bool
	var term proof.Term
	var revision proof.Revision
	for _, r := range a.requests {
		switch {
		case r.purpose == aside || r.asked.wall > s.to.wall:
		case a.Silent(r.to):
			if slices.Contains(s.purposes, r.purpose) && !slices.Contains(silent, r.to) {
				silent, seen[Dead] = append(silent, r.to), true
			}
		case a.Lying(r.to):
			seen[Liar] = seen[Liar] || slices.Contains(s.purposes, r.purpose)
		case r.standing != nil && (!r.open() || term != 0 && r.standing.Term != term):
			seen[Handover] = true
		case r.outbid || r.purpose == settling || r.open() && !revision.IsZero() && !r.revision.IsZero() && r.revision != revision:
			seen[Race] = true
		case r.open():
			if term = r.standing.Term; !r.revision.IsZero() {
				revision = r.revision
			}
		case slices.Contains(s.purposes, r.purpose) && (!r.came || r.err != nil):
			seen[a.whySlow(r)] = true
		}
	}
	if len(silent) > a.CohortSize-a.Threshold {
		return Dead
	}
	// A cohort can spare two members. So the dead and the liars are blamed only if nothing that all members suffer is seen.
	for _, c := range []Cause{Handover, Race, FullLine, Liar, Dead} {
		if seen[c] {
			return c
		}
	}
	return Unexplained
}
