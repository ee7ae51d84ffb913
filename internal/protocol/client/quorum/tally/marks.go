package tally

import (
	"errors"
	"fmt"
	"strings"
)

// A Call is the kind of call that an answer is for, which decides what has to be known about it.
type Call uint8

const (
	ReadNewest   Call = iota
	ReadByNumber      // it need not be the newest
	ReadAnyCopy       // see [Question.AnyHolder]
	Write
)

// Marks are all that has been found out about an answer, or about an absence.
type Marks struct {
	Call Call

	// Fresh means at least as new as every write saved, and every fresh read returned, before the read began.
	Fresh bool
	// Settled means that t members know of nothing newer, that the revision [Tally.Lasts], and that
	// no missing term is still being looked for. A result is fresh if it is settled and has no gap,
	// unless the question named a revision: members then speak of that one alone, and it need not last.
	Settled bool
	// Unsure means that the members who have answered do not settle whether an undated revision's
	// term is closed or, if the question named the revision, whether it has been pruned.
	Unsure bool
	// Gap means that the cohort has lost terms which may have held something newer.
	// It goes by the charter, which the stewards sign, and not by any member's word.
	Gap    bool
	Forked bool // another proposal is proven at the same revision

	Undated, Unanchored bool // the revision has that verdict
}

// Caveat is the one place that decides which marks keep an answer from passing for a plain one.
func (m Marks) Caveat() Caveat {
	c := Caveat{Gap: m.Gap, Forked: m.Forked, Unanchored: m.Unanchored}
	switch m.Call {
	case ReadNewest:
		c.Unconfirmed = m.Unsure || !m.Fresh && !(m.Gap && m.Settled)
	case ReadByNumber:
		c.Unconfirmed = m.Unsure
	case Write: // it is saved, whatever a gap may hide beneath it
		return Caveat{Undated: m.Undated || m.Unanchored}
	}
	return c
}

// A Caveat is what is not known about an answer. The zero one says that there is nothing to beware of.
type Caveat struct {
	Unconfirmed bool // too few members have confirmed that there is nothing newer, or that a list lacks nothing; or see [Marks.Unsure]
	Gap         bool // lost terms may have held something that the answer lacks
	Forked      bool // another proposal is proven at the same revision
	Unanchored  bool // nothing shows when the revision was made; a proof that is only too young for a stamp is no caveat
	Undated     bool // a write was saved so late that it may miss its stamp
	Unlisted    bool // a folder was saved, and could not be entered in the list of folders
}

// These are wrapped by a failure that was drawn from an answer with such a mark, as "absent" is from a tombstone.
var (
	ErrUnsure     = errors.New("too few members have answered to be sure")
	ErrGap        = errors.New("there is a gap in the cohort's history")
	ErrForked     = errors.New("that rests on a forked revision, for which its cohort also signed something else")
	ErrUnanchored = errors.New("that rests on an unanchored revision, of which nothing shows when it was made")
)

// A doubt is one field of a caveat, with all the words for it.
type doubt struct {
	holds    *bool
	short    string
	sentence string // about a subject
	onError  error  // nil if no failure can be drawn from it
}

func (c *Caveat) doubts() [6]doubt {
	return [...]doubt{
		{&c.Unconfirmed, "is unconfirmed", "%s is unconfirmed: too few members have answered to show that it is up to date, whole and made in time", ErrUnsure},
		{&c.Gap, "has a gap", "there is a gap in the cohort's history: something that %s lacks may have been saved and lost", ErrGap},
		{&c.Forked, "is forked", "%s is forked: it rests on a number under which the cohort has signed two different writes", ErrForked},
		{&c.Unanchored, "is unanchored", "%s is unanchored: it rests on a valid proof, but nothing shows when that was made", ErrUnanchored},
		{&c.Undated, "is undated", "%s is saved, but perhaps too late for its stamp, so that readers find it unanchored; save it again", nil},
		{&c.Unlisted, "is unlisted", "%s is saved and can be read by its name, but the list of folders may leave it out until it is added again", nil},
	}
}

// Explain returns a sentence for each doubt about a subject, such as "revision 4.2" or "this list". None has a capital or a full stop.
func (c Caveat) Explain(subject string) (sentences []string) {
	for _, d := range c.doubts() {
		if *d.holds {
			sentences = append(sentences, fmt.Sprintf(d.sentence, subject))
		}
	}
	return sentences
}

func (c Caveat) Error() string {
	var doubts []string
	for _, d := range c.doubts() {
		if *d.holds {
			doubts = append(doubts, d.short)
		}
	}
	return "the answer is proven, but it " + strings.Join(doubts, " and ")
}

// And returns the caveat of an answer that is made of two.
func (c Caveat) And(other Caveat) Caveat {
	ours, theirs := c.doubts(), other.doubts()
	for i, d := range ours {
		*d.holds = *d.holds || *theirs[i].holds
	}
	return c
}

// Err returns c as an error, or nil if there is nothing to beware of.
func (c Caveat) Err() error {
	if c == (Caveat{}) {
		return nil
	}
	return c
}

// Qualify adds to err, if it is set, the marks of what it was drawn from, so that [CaveatOf] finds them.
// It does not wrap c itself, which would tell the caller that there is an answer beside the error.
func (c Caveat) Qualify(err error) error {
	for _, d := range c.doubts() {
		if err != nil && *d.holds && d.onError != nil && !errors.Is(err, d.onError) {
			err = fmt.Errorf("%w; %w", err, d.onError)
		}
	}
	return err
}

// CaveatOf returns the marks that [Caveat.Qualify] has put on a failure.
func CaveatOf(err error) (c Caveat) {
	for _, d := range c.doubts() {
		*d.holds = d.onError != nil && errors.Is(err, d.onError)
	}
	return c
}
