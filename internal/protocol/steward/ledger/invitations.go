package ledger

import (
	"fmt"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// invitations is who may invite, and what has become of their invitations. An
// invitation is made offline, so the ledger learns of it when it is first used or cancelled.
type invitations struct {
	inviters []proof.Key
	known    []*record.InvitationStatus // in order of id, each until it expires
	sweptAt  proof.Time
	swept    proof.Time // the latest expiry of those that have been forgotten

	// clock is the furthest that the wall time has been ahead of the running time. So the time that it gives
	// never falls, and goes on running while the stewards' clocks are behind. It is in use from level 7.
	clock record.Offset
}

func (v *invitations) search(id proof.Hash) (int, bool) {
	return slices.BinarySearchFunc(v.known, id, func(in *record.InvitationStatus, id proof.Hash) int { return in.ID.Compare(id) })
}

func (v *invitations) get(id proof.Hash) record.InvitationStatus {
	if i, found := v.search(id); found {
		return *v.known[i]
	}
	return record.InvitationStatus{ID: id}
}

func (v *invitations) put(status record.InvitationStatus) {
	if i, found := v.search(status.ID); found {
		v.known[i] = &status
	} else {
		v.known = slices.Insert(v.known, i, &status)
	}
}

// admit returns the change that uses up one admission of an invitation.
func (s *State) admit(a *record.Admission) (change, error) {
	if a == nil {
		return nil, fmt.Errorf("%w: none was given", record.ErrInvitation)
	}
	in := a.Invitation
	if err := s.require(record.Level7); err != nil && in.Region != "" {
		return nil, fmt.Errorf("the invitation names a region, and %w", err)
	}
	status := s.invitations.get(in.Hash(s.genesis.Network))
	status.Invitation = &in
	switch {
	case !s.isInviter(in.Inviter):
		return nil, fmt.Errorf("%w: it was made by %s, which is not one of the network's inviters", record.ErrInvitation, in.Inviter.Short())
	case status.Cancelled():
		return nil, fmt.Errorf("%w: it was cancelled", record.ErrInvitation)
	case s.expired(&in) && in.Expires > max(s.wall(), s.invitations.swept):
		return nil, fmt.Errorf(`%w: it expired at %v, unless the stewards' clocks have been ahead; they have since been set back by %v, and if they are right now, the stewards can vote for "lanternpost accept-clocks"`,
			record.ErrInvitation, in.Expires.Std().UTC(), s.setBack().Round(time.Second))
	case s.expired(&in):
		return nil, fmt.Errorf("%w: it expired at %v", record.ErrInvitation, in.Expires.Std().UTC())
	case status.Used >= in.Uses:
		return nil, fmt.Errorf("%w: all %d of its uses are spent", record.ErrInvitation, in.Uses)
	}
	return func() {
		s.sweepInvitations()
		status.Used++
		s.invitations.put(status)
	}, nil
}

// expired goes by the invitations' clock, and below level 7 by the wall time.
// An invitation whose uses may have been forgotten stays expired, even if that time is set back.
func (s *State) expired(in *record.Invitation) bool {
	now := s.wall()
	if s.Level() >= record.Level7 {
		now = s.invitations.clock.From(s.clock.now)
	}
	return in.Expires != 0 && in.Expires <= max(now, s.invitations.swept)
}

// setBack returns how far the wall time is behind the invitations' clock.
func (s *State) setBack() time.Duration { return (s.invitations.clock - s.calendar.wall).Std() }

// acceptClocks sets the invitations' clock back. Only people can tell clocks that have been put right from ones that have gone wrong.
func (s *State) acceptClocks() (change, error) {
	if s.setBack() <= ClockTolerance {
		return nil, fmt.Errorf("%w: invitations go by what the stewards' clocks show already", ErrStale)
	}
	return func() { s.invitations.clock = s.calendar.wall }, nil
}

// sweepInvitations now and then forgets the invitations that have expired by both the wall time and the date.
func (s *State) sweepInvitations() {
	v := &s.invitations
	if v.sweptAt.Add(s.timing.Outage) > s.clock.now {
		return
	}
	v.sweptAt = s.clock.now
	v.known = slices.DeleteFunc(v.known, func(k *record.InvitationStatus) bool {
		over := k.Invitation != nil && s.expired(k.Invitation) && k.Invitation.Expires <= s.Date()
		if over {
			v.swept = max(v.swept, k.Invitation.Expires)
		}
		return over
	})
}

// cancel stops an invitation at the word of its inviter. If the ledger has yet to see the invitation,
// it cannot tell whose it is. So it notes who asked, and judges that when the invitation is shown.
func (s *State) cancel(inviter proof.Key, b *record.Cancel) (change, error) {
	status := s.invitations.get(b.Invitation)
	switch {
	case !s.isInviter(inviter):
		return nil, fmt.Errorf("%w: %s is not one of the network's inviters", ErrSender, inviter.Short())
	case status.Invitation != nil && status.Invitation.Inviter != inviter:
		return nil, fmt.Errorf("%w: only the inviter who made an invitation, or the stewards, may cancel it", ErrSender)
	case status.Overruled || slices.Contains(status.CancelledBy, inviter):
		return nil, errCancelled
	case len(status.CancelledBy) >= record.MaxInviters:
		return nil, fmt.Errorf("%w: too many inviters claim this invitation; only the stewards can cancel it now", ErrSender)
	case status.Invitation == nil && s.invitations.unseenBy(inviter) >= maxUnseen:
		return nil, fmt.Errorf("%w: this inviter has cancelled %d invitations that were never used; only the stewards can cancel more", ErrSender, maxUnseen)
	}
	status.CancelledBy = append(slices.Clip(status.CancelledBy), inviter)
	return func() {
		s.invitations.put(status)
		s.outcome.Decides = true
	}, nil
}

// maxUnseen bounds an inviter's cancellations of invitations that the ledger has never seen.
// Those may not exist, and are kept for good, since their expiry is unknown.
const maxUnseen = 1024

func (v *invitations) unseenBy(inviter proof.Key) (n int) {
	for _, status := range v.known {
		if status.Invitation == nil && slices.Contains(status.CancelledBy, inviter) {
			n++
		}
	}
	return n
}

// overrule stops an invitation at the word of the stewards.
func (s *State) overrule(id proof.Hash) (change, error) {
	status := s.invitations.get(id)
	if status.Cancelled() {
		return nil, errCancelled
	}
	status.Overruled = true
	return func() { s.invitations.put(status) }, nil
}

var errCancelled = fmt.Errorf("%w: the invitation is cancelled already", ErrStale)

func (s *State) isInviter(key proof.Key) bool { return slices.Contains(s.invitations.inviters, key) }

func (s *State) addInviter(key proof.Key) (change, error) {
	v := &s.invitations
	switch {
	case s.isInviter(key):
		return nil, fmt.Errorf("%w: %s is an inviter already", ErrStale, key.Short())
	case len(v.inviters) >= record.MaxInviters:
		return nil, fmt.Errorf("%w: a network has at most %d inviters", ErrEvidence, record.MaxInviters)
	}
	return func() {
		if s.Level() >= record.Level6 {
			v.keepStopped()
		}
		v.inviters = append(slices.Clip(v.inviters), key)
	}, nil
}

// keepStopped cancels for good the unused invitations that every present inviter has cancelled.
// They have been reported as cancelled, and the next inviter may be the one who made them.
func (v *invitations) keepStopped() {
	for _, known := range v.known {
		if status := *known; !status.Cancelled() && status.Stopped(v.inviters) {
			status.Overruled = true
			v.put(status)
		}
	}
}

// removeInviter leaves alone the peers and collections that the inviter has admitted.
func (s *State) removeInviter(key proof.Key) (change, error) {
	v := &s.invitations
	if !s.isInviter(key) {
		return nil, fmt.Errorf("%w: %s is not an inviter", ErrStale, key.Short())
	}
	return func() {
		v.inviters = slices.DeleteFunc(slices.Clone(v.inviters), func(k proof.Key) bool { return k == key })
	}, nil
}

// Inviters returns the keys that may invite now.
func (s *State) Inviters() []proof.Key { return s.invitations.inviters }

// Invitations returns, in order, up to limit of the known invitations whose ids are from or higher.
func (s *State) Invitations(from proof.Hash, limit int) (list []record.InvitationStatus) {
	i, _ := s.invitations.search(from)
	rest := s.invitations.known[i:]
	for _, status := range rest[:min(limit, len(rest))] {
		list = append(list, *status)
	}
	return list
}
