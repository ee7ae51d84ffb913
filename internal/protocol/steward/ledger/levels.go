package ledger

import (
	"fmt"
	"iter"
	"slices"

	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// Levels returns the level in force, and any raise that waits for its epoch.
func (s *State) Levels() record.Levels { return s.levels }

// scheduleRaise agrees on the next level, or on another epoch for it.
//
// It must not ask whether this program supports that level, since stewards on adjacent
// releases have to judge the votes alike. One that does not stops when it is [State.Outgrown].
func (s *State) scheduleRaise(level record.Level, from proof.Term) (change, error) {
	switch l := &s.levels; {
	case level <= l.Now:
		return nil, fmt.Errorf("%w: the network is at level %d already", ErrStale, l.Now)
	case level > l.Now+1:
		return nil, fmt.Errorf("%w: the network is at level %d, and rises one level at a time", ErrEvidence, l.Now)
	case level == l.Next && from == l.From:
		return nil, fmt.Errorf("%w: that raise is agreed already", ErrStale)
	default:
		return func() {
			s.dropConfirmations()
			l.Next, l.From = level, from
		}, nil
	}
}

// Rising reports whether the next block is the first at the next level.
func (s *State) Rising() bool { return s.raiseIsDue() && !s.AwaitsConfirmation() }

func (s *State) raiseIsDue() bool { return s.levels.Next != 0 && s.levels.From <= s.nextTerm() }

// AwaitsConfirmation reports whether the epoch that was named for a raise has come. Nodes may have been turned back since the
// votes were cast. So from level 7 the raise then waits until a quorum of running stewards finds it safe, and votes for it at once.
func (s *State) AwaitsConfirmation() bool {
	return s.Level() >= record.Level7 && s.raiseIsDue() && s.levels.From != 0
}

func (s *State) confirmation() record.Motion {
	return record.Motion{Action: record.RaiseLevel, Level: s.levels.Next}
}

func (s *State) isConfirmation(m *record.OpenMotion) bool {
	return m.ID() == new(s.confirmation()).ID()
}

// ConfirmRaise returns the vote by which a steward says whether it finds that raise safe, or nil if the ledger needs none.
func (s *State) ConfirmRaise(steward proof.Secret, safe bool) *record.Tx {
	id := steward.Key()
	seat, vote := s.Council().Seat(id), &record.Vote{Motion: s.confirmation(), Withdraw: !safe}
	voted := s.council.votes(id, s.isConfirmation) > 0
	if seat < 0 || !s.AwaitsConfirmation() || voted == safe {
		return nil
	}
	if _, err := s.vote(seat, vote); err != nil {
		return nil
	}
	return record.SignSerial(s.genesis.Network, steward, s.Serial(id, vote.Kind())+1, vote)
}

// lapseConfirmations has the stewards confirm again once in a lease, so that the word of one that has stopped does not go on counting.
func (s *State) lapseConfirmations(elapsed proof.Time) {
	if lease := proof.Time(0).Add(s.timing.Lease); s.AwaitsConfirmation() && s.clock.now%lease < elapsed {
		s.dropConfirmations()
	}
}

func (s *State) dropConfirmations() {
	if s.AwaitsConfirmation() {
		s.council.motions = slices.DeleteFunc(s.council.motions, s.isConfirmation)
	}
}

// Outgrown says why this program must not begin the next block, if it must not.
func (s *State) Outgrown() error {
	if !s.Rising() {
		return nil
	}
	return s.levels.Next.Supported()
}

// NeededCharters yields each cohort, in order, with the charters whose members it needs a quorum of:
// its own and, until it is ready, those that it is taking over from.
func (s *State) NeededCharters() iter.Seq2[proof.Prefix, []*Charter] {
	return func(yield func(proof.Prefix, []*Charter) bool) {
		for c := range s.within(proof.Prefix{}) {
			if !yield(c.prefix(), append([]*Charter{c.charter}, c.oldTerms()...)) {
				return
			}
		}
	}
}

// rise happens as a block begins, so that no snapshot is of a level that its writer does not know.
func (s *State) rise() {
	if !s.Rising() {
		return
	}
	s.levels = record.Levels{Now: s.levels.Next, From: s.nextTerm()}
	s.absorb(proof.Digest("lanternpost/level", &s.levels))
	s.outcome.Decides = true
	switch s.Level() {
	case record.Level5:
		s.renewCharters()
	case record.Level7:
		s.reweigh()
		s.invitations.clock = s.calendar.wall
	case record.Level8:
		s.leaps.past, s.leaps.began = s.unmeasuredLeap(), s.Date()
		s.indexLeaps()
	}
}
