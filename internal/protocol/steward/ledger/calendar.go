package ledger

import (
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// A calendar turns the ledger's running time, which every timer goes by, into
// the dates that people and offline verifiers compare with their own clocks.
//
// The wall time is what the middle steward's clock shows. It can step either
// way, so it decides only when a new charter will expire. Invitations have a
// clock of their own, which follows it only forward.
//
// The date is what epochs are signed with. Whoever has seen an epoch takes the
// charters that expired before its date for over, and for a charter from level 4
// a stamp's date decides for good whether a proof is anchored. So the date follows
// the wall time with care. It never goes back, and it follows a leap forward only
// after half a charter's life, by when every cohort has a charter that outlasts the leap.
type calendar struct {
	shown     [proof.MaxSigners]record.Offset // by seat: each steward's clock, less the running time
	wall      record.Offset                   // the middle one of those
	low       record.Offset                   // the lowest that wall has been since it last leapt
	date      record.Offset
	heldUntil proof.Time // the running time at which the date follows the last leap
}

func (cal *calendar) Code(c *codec.Coder) {
	for i := range cal.shown {
		cal.shown[i].Code(c)
	}
	cal.wall.Code(c)
	cal.low.Code(c)
	cal.date.Code(c)
	codec.Uint(c, &cal.heldUntil)
}

// leap returns the longest step forward that the date follows at once. Charters
// are renewed with half their life left, so one that is renewed a leap late and
// then loses another still has a quarter, which is at least a round of stamps.
func leap(t *proof.Timing) record.Offset { return record.Offset(span(t.Charter) / 8) }

// wall returns what the stewards' clocks show.
func (s *State) wall() proof.Time { return s.calendar.wall.From(s.clock.now) }

// Date returns the date that an epoch of the latest block would have.
func (s *State) Date() proof.Time { return s.calendar.date.From(s.clock.now) }

// expiry returns when a charter issued now expires, whichever of the two is right.
func (s *State) expiry() proof.Time { return max(s.Date(), s.wall()).Add(s.timing.Charter) }

// when returns the running time at which the wall time or the date will reach t.
func (s *State) when(t proof.Time) proof.Time {
	return s.clock.now + min(t-s.wall(), 2*(t-s.Date()))
}

// followWall moves the date toward the wall time, after some running time has elapsed.
// A date that is ahead runs at half speed until the two meet.
func (s *State) followWall(elapsed proof.Time) {
	defer s.noteLeap(s.calendar.date, elapsed)
	switch cal := &s.calendar; {
	case s.history.epochs == 0: // nothing has been dated yet
		cal.date = cal.wall
	case cal.wall < cal.date:
		cal.date = max(cal.wall, cal.date-record.Offset(elapsed/2))
	case cal.wall-cal.date <= leap(s.timing) || cal.heldUntil <= s.clock.now:
		cal.date = cal.wall
	}
}

// showClock records one steward's clock.
func (s *State) showClock(seat int, b *record.Clock) {
	cal := &s.calendar
	s.noteLag()
	cal.shown[seat] = b.Offset
	shown := slices.Sorted(slices.Values(cal.shown[:len(s.Council())]))
	cal.wall = shown[len(shown)/2]
	cal.low, s.invitations.clock = min(cal.low, cal.wall), max(s.invitations.clock, cal.wall)
	if cal.wall-cal.low > leap(s.timing) {
		cal.low, cal.heldUntil = cal.wall, s.clock.now.Add(s.timing.Charter/2)
		s.renewCharters()
	}
	s.followWall(0)
}

// reseat forgets which steward showed what, when the council changes.
func (cal *calendar) reseat() {
	for i := range cal.shown {
		cal.shown[i] = cal.wall
	}
}

// WouldLeap reports whether a clock that shows t is further ahead of the ledger than the date would follow at once.
func (s *State) WouldLeap(t proof.Time) bool { return leap(s.timing).From(max(s.Date(), s.wall())) < t }

// ClockTolerance is how far a steward's clock may be from what the ledger has on record before it says so.
// A date is only ever compared with a charter's life, which is far longer.
const ClockTolerance = time.Second

// ClockDue returns the transaction that a serving steward owes, if its clock shows
// one time when the running time is another. It returns nil if the ledger knows that.
func (s *State) ClockDue(steward proof.Key, shows, running proof.Time) *record.Clock {
	seat, offset := s.Council().Seat(steward), record.Offset(shows-running)
	if seat < 0 || (offset-s.calendar.shown[seat]).Std().Abs() <= ClockTolerance {
		return nil
	}
	return &record.Clock{Offset: offset}
}
