package repair

import (
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

// maxWaits leaves room for as many former members as a cohort can have present ones.
// Were those forgotten, two liars could get new waits for ever by leaving their seats in turn.
const maxWaits = 2 * proof.MaxSigners

// waits says how long a holder has waited for each member of one cohort since its grace ended.
// So a newcomer gets a whole wait whenever it is seated, and a liar gets only one.
type waits struct {
	list    []wait    // those who were seated most lately come last
	seated  int       // how many at the end of the list were seated at counted
	counted time.Time // of the last page; zero after a restart, or if the cohort did not answer for it
}

type wait struct {
	member memberTag
	tries  int           // sweeps in which it was seated
	age    time.Duration // for which it was seated
	kept   time.Duration // its age, rounded down so that it seldom needs saving
}

// A memberTag is enough of an id that nobody can take another's, and short enough that all the waits fit in one note.
type memberTag [16]byte

func tagOf(id proof.Key) memberTag { return memberTag(id[:]) }

func (w *waits) Code(c *codec.Coder) {
	codec.ListFunc(c, &w.list, maxWaits, func(e *wait) {
		c.Fixed(e.member[:])
		codec.Uint(c, &e.tries)
		codec.Uint(c, &e.kept)
		e.age = max(e.age, e.kept)
	})
}

func (w *waits) index(id proof.Key) int {
	return slices.IndexFunc(w.list, func(e wait) bool { return e.member == tagOf(id) })
}

// isOver reports whether a member has had its whole wait, given the length of a grace.
func (w *waits) isOver(id proof.Key, length time.Duration) bool {
	i := w.index(id)
	return i >= 0 && (w.list[i].tries >= maxTries || w.list[i].age >= (maxPatience-1)*length)
}

// seat notes who the members are at a page, given the age of the grace and its length.
// The time since the page before counts for those who were seated at both, in so far as the grace was over.
func (w *waits) seat(members []proof.Member, now time.Time, age, length time.Duration) {
	passed := max(min(now.Sub(w.counted), age-length), 0)
	var seated []wait
	for _, m := range members {
		e, i := wait{member: tagOf(m.ID)}, w.index(m.ID)
		if i >= 0 {
			e = w.list[i]
		}
		if !w.counted.IsZero() && i >= len(w.list)-w.seated {
			e.age = min(e.age+passed, maxPatience*length)
			e.kept = e.age.Truncate(length / 8)
		}
		seated = append(seated, e)
	}
	former := slices.DeleteFunc(w.list, func(e wait) bool {
		return slices.ContainsFunc(seated, func(s wait) bool { return s.member == e.member })
	})
	w.list, w.seated, w.counted = append(former[max(len(former)+len(seated)-maxWaits, 0):], seated...), len(seated), now
}

// tried counts a sweep for the present members.
func (w *waits) tried() {
	for i := len(w.list) - w.seated; i < len(w.list); i++ {
		w.list[i].tries = min(w.list[i].tries+1, maxTries)
	}
}

// interrupt keeps the time until the cohort next answers from counting.
func (w *waits) interrupt() { w.counted = time.Time{} }
