// Package markstest runs every state that an answer can be in through every way out of the product.
//
// The table of states, the cohort that acts them out and the rule for judging are all here. The tests of the two
// programs supply only the ways out, since lanternpost-s3 is a module of its own.
package markstest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternpost.org/lanternpost/client"
)

// A State is a condition of some blocks, with what every way out must then say of them.
type State struct {
	Name     string
	Newest   client.Caveat // of a read of the newest revision, and of a list
	ByNumber client.Caveat

	gap       gapKind
	noLeases  bool
	forked    bool
	lateStamp bool
	unstamped bool
	sayClosed int // how many members say that the term of the blocks is closed to stamps

	delaysWrites bool // between their votes and their acknowledgements, a term ends and a handover's time passes
	refuses      bool // to write them
}

type gapKind int

const (
	noGap gapKind = iota
	searching
	writtenOff
)

var (
	unconfirmed = client.Caveat{Unconfirmed: true}
	gap         = client.Caveat{Gap: true}
	forked      = client.Caveat{Forked: true}
	unanchored  = client.Caveat{Unanchored: true}
)

// Reads are the states in which blocks can be read.
var Reads = []State{
	{Name: "sound"},
	{Name: "too young for a stamp", unstamped: true},
	{Name: "one liar says that the term is closed", unstamped: true, sayClosed: 1},
	{Name: "no leases", noLeases: true, Newest: unconfirmed},
	{Name: "no leases, and one says that the term is closed", noLeases: true, unstamped: true, sayClosed: 1, Newest: unconfirmed, ByNumber: unconfirmed},
	{Name: "an open gap", gap: searching, Newest: gap, ByNumber: gap},
	{Name: "a gap that is written off", gap: writtenOff, Newest: gap, ByNumber: gap},
	{Name: "forked", forked: true, Newest: forked, ByNumber: forked},
	{Name: "a late stamp", lateStamp: true, Newest: unanchored, ByNumber: unanchored},
	{Name: "no stamp in a closed term", unstamped: true, sayClosed: 4, Newest: unanchored, ByNumber: unanchored},
}

// These are the states in which blocks can be written.
var (
	InTime     = State{Name: "in time"}
	Late       = State{Name: "late", delaysWrites: true, Newest: client.Caveat{Undated: true}}
	Unwritable = State{Name: "unwritable", refuses: true}
)

// A Way is one way out.
type Way struct {
	Name     string
	ByNumber bool
	// Mute says that it has no means to name a caveat, and can only refuse.
	Mute bool
	// AnyFork says that its answer holds whichever side of a fork is served.
	AnyFork bool
	// Try makes the call. It may run beside the others, and more than once.
	Try func() Outcome
}

// An Outcome is what a way out has told its caller.
type Outcome struct {
	// Plain means that a careless caller would take it for certain: exit code 0, status 200, no error, or an "absent" with no mark.
	Plain bool
	// Right means that it has the answer that was written, or says "absent" of what was deleted.
	Right bool
	// Refused means that it gives no answer, and says that it could not find out.
	Refused bool
	Marks   client.Caveat
	Said    string
}

// Patience bounds the tries of one way. It is there to end a test that hangs, not to time one.
const Patience = 2 * time.Minute

// Timeout is for each call of a way. Some states are refused only once it has passed.
const Timeout = 3 * time.Second

// Check is CheckOne for many ways, a few at a time.
func (s State) Check(t *testing.T, ways ...Way) {
	var tries errgroup.Group
	tries.SetLimit(8)
	for _, way := range ways {
		tries.Go(func() error { s.CheckOne(t, way); return nil })
	}
	_ = tries.Wait()
}

// CheckOne tries a way. It must give the right answer plainly if the state has no caveat. Otherwise it
// must not be plain, must refuse or be right, and must name that caveat and no other.
//
// On a busy machine any call can be refused or unconfirmed, so such a way is tried again. One that claims too much fails at once.
func (s State) CheckOne(t *testing.T, way Way) {
	for until := time.Now().Add(Patience); ; time.Sleep(100 * time.Millisecond) {
		got := way.Try()
		if fault, mayPass := s.judge(way, got); fault == "" {
			return
		} else if !mayPass || time.Now().After(until) {
			t.Errorf("%s: %s: %.2000s", way.Name, fault, got.Said)
			return
		}
	}
}

// judge lets two things go without saying: a refusal need not be called unconfirmed, and what has another caveat may be.
func (s State) judge(way Way, got Outcome) (fault string, mayPass bool) {
	want := s.Newest
	if way.ByNumber {
		want = s.ByNumber
	}
	want.Forked = want.Forked && !way.AnyFork
	most := want.And(unconfirmed)
	named := got.Marks.And(client.Caveat{Unconfirmed: got.Refused || !want.Unconfirmed})
	switch {
	case got.Plain && want.Err() != nil:
		return "it passes for certain", false
	case !got.Right && (got.Plain || !got.Refused):
		return "the answer is wrong", false
	case got.Marks.And(most) != most:
		return fmt.Sprintf("it has the marks %#v", got.Marks), false
	case !got.Plain && want.Err() == nil:
		return "it is in doubt", true
	case !way.Mute && want.Err() != nil && named != most:
		return fmt.Sprintf("it has only the marks %#v", got.Marks), got.Refused || got.Marks.Unconfirmed
	}
	return "", false
}

// MarksIn returns the marks that a text names in any of the product's own words.
func MarksIn(text string) (marks client.Caveat) {
	for _, c := range []client.Caveat{unconfirmed, gap, forked, unanchored, {Undated: true}, {Unlisted: true}} {
		_, sentence, _ := strings.Cut(c.Explain("\x00")[0], "\x00")
		_, short, _ := strings.Cut(c.Error(), "but it ")
		_, onError, isOnErrors := strings.Cut(c.Qualify(client.ErrAbsent).Error(), client.ErrAbsent.Error()+"; ")
		if strings.Contains(text, sentence) || strings.Contains(text, "it "+short) || strings.Contains(text, "and "+short) || isOnErrors && strings.Contains(text, onError) {
			marks = marks.And(c)
		}
	}
	return marks
}
