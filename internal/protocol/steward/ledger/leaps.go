package ledger

import (
	"errors"
	"fmt"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// A leapLog remembers, from level 8, where the date has leapt or the ledger has stalled, so that the retention counts only time in which it worked.
type leapLog struct {
	began proof.Time // the date at which the level rose; zero if the network was founded at it
	past  record.Leaps
	since proof.Time // while the date is behind the wall time, the first date that may be early

	// These follow from the rest, and are kept because every heartbeat asks for the edition.
	all     record.Leaps // with the one that is yet to come
	edition uint64
	coming  record.Leap
}

func (l *leapLog) Code(c *codec.Coder) {
	codec.Uint(c, &l.began)
	l.past.Code(c)
	codec.Uint(c, &l.since)
}

// Leaps returns the leaps of the date, with the one that it is held back from.
//
// Below level 8 the ledger has kept neither the length of a past leap nor when a hold began. So it then errs towards late dates.
func (s *State) Leaps() record.Leaps {
	if s.Level() >= record.Level8 {
		return s.leaps.all
	}
	if coming := s.comingLeap(); coming.To != 0 {
		return record.Leaps{coming}
	}
	return s.unmeasuredLeap()
}

// LeapsEdition returns that of [State.Leaps] from level 8, and zero below it.
func (s *State) LeapsEdition() uint64 { return s.leaps.edition }

// unmeasuredLeap stands for whatever leaps came before the end of the last hold.
func (s *State) unmeasuredLeap() record.Leaps {
	if cal := &s.calendar; cal.heldUntil != 0 && cal.heldUntil <= s.clock.now {
		return record.Leaps{{To: min(cal.date.From(cal.heldUntil), s.Date())}}
	}
	return nil
}

// comingLeap returns zero unless the date is held back.
func (s *State) comingLeap() record.Leap {
	if cal := &s.calendar; cal.wall > cal.date {
		return record.Leap{Since: s.leaps.since, From: cal.date.From(cal.heldUntil), To: cal.wall.From(cal.heldUntil)}
	}
	return record.Leap{}
}

// noteLag is called before the wall time moves. The ledger runs again a little before the stewards have shown it their clocks:
// each looks once a second, and waits two heartbeats for the peers to bear it out. A lease is longer than that.
func (s *State) noteLag() {
	if s.Level() >= record.Level8 && s.calendar.wall <= s.calendar.date {
		s.leaps.since = max(s.Date().Add(-s.timing.Lease), 0)
	}
}

// leastDelay is how late a block may always be. It allows for a dead proposer and a slow disk where leases are short.
const leastDelay = proof.Duration(5 * time.Second)

// IsStall reports whether so long a time without a block shows that the stewards could not agree on one.
// They ask for a block in each lease even when the ledger is idle, and it has as long again to come.
func (s *State) IsStall(gap time.Duration) bool {
	return s.Level() >= record.Level8 && gap > (s.timing.Lease+max(s.timing.Lease, leastDelay)).Std()
}

// noteLeap is called whenever the date may have moved from an offset, or the wall time has, after some running time has elapsed.
//
// A stall is left out whole. A block's time is that of the votes on the one before, so the first block after a stall can be dated at its start.
func (s *State) noteLeap(old record.Offset, elapsed proof.Time) {
	if last := s.clock.now - elapsed; s.history.epochs > 0 && s.IsStall(s.clock.now.Std().Sub(last.Std())) {
		from := old.From(last)
		s.leaps.past = s.leaps.past.With(record.Leap{Since: from, From: from, To: min(old, s.calendar.date).From(s.clock.now)})
		s.indexLeaps()
	}
	switch l := &s.leaps; {
	case s.Level() < record.Level8:
	case s.calendar.date > old && s.history.epochs > 0:
		l.past = l.past.With(record.Leap{Since: l.since, From: old.From(s.clock.now), To: s.Date()})
		s.indexLeaps()
	case s.comingLeap() != l.coming:
		s.indexLeaps()
	}
}

func (s *State) indexLeaps() {
	l := &s.leaps
	if l.all, l.coming = l.past, s.comingLeap(); l.coming.To != 0 {
		l.all = l.past.With(l.coming)
	}
	l.edition = l.all.Edition()
}

// ErrDateBehind reports a transaction that is put off, and can be sent again later.
var ErrDateBehind = errors.New("the ledger's date is behind the stewards' clocks, as it is after an outage")

// PutOff says why a steward does not yet hand in a transaction that the ledger would accept. Its clock shows one time when the running time is another.
//
// Below level 8 a recovery key that is added while the date is behind would work early, and the rule that lets it in is released.
func (s *State) PutOff(tx *record.Tx, shows, running proof.Time) error {
	b, amends := tx.Body.(*record.Amend)
	if !amends || b.Recovery == nil || s.Level() >= record.Level8 {
		return nil
	}
	if old := s.entryOf(b.Collection); old.Version == 0 || old.Recovery != nil && old.Recovery.Writer == b.Recovery.Writer {
		return nil
	}
	cal := &s.calendar
	held := cal.wall > cal.date && running <= cal.heldUntil.Add(proof.Duration(ClockTolerance)) // or else the next block begins with the leap
	if unheard := record.Offset(shows-running) - cal.wall; !held && unheard.Std() <= s.timing.Heartbeat.Std()+ClockTolerance {
		return nil
	}
	until := max(cal.wall.From(cal.heldUntil), shows).Std().UTC().Format(time.RFC3339)
	return fmt.Errorf(`%w, so a recovery key can be added only after %s, or once the stewards have run "lanternpost raise-level 8"`, ErrDateBehind, until)
}
