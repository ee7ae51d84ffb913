package audit

import (
	"bytes"
	"errors"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/proof"
)

const (
	suspectsNote     = "repair/suspects"
	maxSavedSuspects = 1024
)

// savedSuspects are the neighbours who have been given time to fill their seats. That takes hours, so
// the store keeps how much each has had. As with a grace, only the time for which this peer has run counts.
type savedSuspects []savedSuspect

type savedSuspect struct {
	prefix  proof.Prefix
	member  proof.Key
	ref     proof.Ref
	lacking time.Duration // rounded down, so that it seldom needs saving
}

func (l *savedSuspects) Code(c *codec.Coder) {
	codec.ListFunc(c, (*[]savedSuspect)(l), maxSavedSuspects, func(s *savedSuspect) {
		s.prefix.Code(c)
		s.member.Code(c)
		s.ref.Code(c)
		codec.Uint(c, &s.lacking)
	})
}

func (r *Auditor) loadSuspects() error {
	a, now := &r.state, r.Now()
	if a.saved != nil {
		return nil
	}
	note, err := r.Store.Note(suspectsNote)
	if err != nil && !core.Gone(err) {
		return err
	}
	var list savedSuspects
	if codec.Decode(note, &list) != nil {
		list = nil // which only gives them longer
	}
	for _, s := range list {
		a.suspects = append(a.suspects, &suspect{Seat: core.Seat{Prefix: s.prefix, Member: proof.Contact{ID: s.member}}, ref: s.ref, lackingSince: now.Add(-s.lacking)})
	}
	a.saved, a.lastRound = codec.Encode(&list), now
	return nil
}

func (r *Auditor) saveSuspects() error {
	a, step := &r.state, r.Genesis.Timing.Reconcile.Std()/2
	var list savedSuspects
	for _, s := range a.suspects {
		if lacking := r.Now().Sub(s.lackingSince); !s.lackingSince.IsZero() && lacking >= step && len(list) < maxSavedSuspects {
			list = append(list, savedSuspect{s.Prefix, s.Member.ID, s.ref, lacking.Truncate(step)})
		}
	}
	note := codec.Encode(&list)
	if bytes.Equal(note, a.saved) {
		return nil
	}
	a.saved = note
	return errors.Join(r.Store.SetNote(suspectsNote, note), r.Store.Sync())
}
