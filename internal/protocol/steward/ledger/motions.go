package ledger

import (
	"fmt"
	"slices"

	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// enact returns the change that a motion asks for, or says why it would have no effect now.
// A new sort of motion needs a case here, and nothing else in this package.
func (s *State) enact(m *record.Motion) (change, error) {
	switch subject := proof.Key(m.Subject); m.Action {
	case record.Nominate:
		return s.nominate(m.Stewards)
	case record.Pardon:
		return s.pardon(subject)
	case record.Evict:
		return s.evictByMotion(subject)
	case record.AddInviter:
		return s.addInviter(subject)
	case record.RemoveInviter:
		return s.removeInviter(subject)
	case record.CancelInvitation:
		return s.overrule(m.Subject)
	case record.WriteOff:
		return s.abandon(m.Prefix, m.Through)
	case record.SetQuota:
		return s.setQuota(subject, m.Bytes)
	case record.AcceptClocks:
		return s.acceptClocks()
	case record.RaiseLevel:
		return s.scheduleRaise(m.Level, m.Through)
	case record.Acknowledge:
		return s.acknowledge(m.Through)
	}
	return nil, fmt.Errorf("%w: unknown motion %d", ErrEvidence, m.Action)
}

// vote counts a steward's vote, and carries the motion if that makes a quorum.
// The votes are spent with that, and their serials keep them from being cast again.
func (s *State) vote(seat int, b *record.Vote) (change, error) {
	voter, id := s.Council()[seat].ID, b.Motion.ID()
	same := func(m *record.OpenMotion) bool { return m.ID() == id }
	// A steward has one nomination at a time, since a second is meant to correct the first.
	replaced := func(m *record.OpenMotion) bool {
		return same(m) || m.Action == record.Nominate && b.Motion.Action == record.Nominate
	}
	c := &s.council
	if err := s.require(b.Motion.Action.Level()); err != nil {
		return nil, err // even to withdraw, since a steward on the older release could not read the vote
	}
	switch {
	case b.Withdraw:
		return func() { c.withdraw(voter, same) }, nil
	case c.retiring() || c.elected != nil:
		return nil, ErrRetiring
	case c.votes(voter, func(m *record.OpenMotion) bool { return !replaced(m) }) >= record.MaxOpenVotes:
		return nil, fmt.Errorf("%w: this steward has %d votes open already; withdraw one", ErrSender, record.MaxOpenVotes)
	}
	carry, err := s.enact(&b.Motion)
	if err != nil {
		return nil, err
	}
	return func() {
		c.withdraw(voter, replaced)
		i := slices.IndexFunc(c.motions, same)
		if i < 0 {
			i, c.motions = len(c.motions), append(c.motions, &record.OpenMotion{Motion: b.Motion})
		}
		if c.motions[i].Voters = append(c.motions[i].Voters, voter); len(c.motions[i].Voters) >= s.Council().Quorum() {
			c.motions = slices.Delete(c.motions, i, i+1)
			carry()
			// An epoch would hurry a raise, and a change of council is decided only once it is signed.
			s.outcome.Decides = s.outcome.Decides || b.Motion.Action != record.RaiseLevel && b.Motion.Action != record.Nominate
		}
	}, nil
}

// dropMootMotions forgets the votes on what has come about in another way, or can no longer.
// Otherwise they would lie in wait, and count toward a motion that their voters never saw.
func (s *State) dropMootMotions() {
	s.council.motions = slices.DeleteFunc(s.council.motions, func(m *record.OpenMotion) bool {
		_, err := s.enact(&m.Motion)
		return err != nil
	})
}

// votes returns how many of the matching motions a steward has voted for.
func (c *council) votes(voter proof.Key, match func(*record.OpenMotion) bool) (n int) {
	for _, m := range c.motions {
		if m.HasVoter(voter) && match(m) {
			n++
		}
	}
	return n
}

// withdraw takes back a steward's votes for the matching motions.
func (c *council) withdraw(voter proof.Key, match func(*record.OpenMotion) bool) {
	c.motions = slices.DeleteFunc(c.motions, func(m *record.OpenMotion) bool {
		if m.HasVoter(voter) && match(m) {
			m.Voters = slices.DeleteFunc(slices.Clone(m.Voters), func(k proof.Key) bool { return k == voter })
		}
		return len(m.Voters) == 0
	})
}

// Motions returns the open motions, oldest first.
func (s *State) Motions() (open []record.OpenMotion) {
	for _, m := range s.council.motions {
		open = append(open, *m)
	}
	return open
}
