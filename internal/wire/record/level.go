package record

import (
	"errors"
	"fmt"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

// A Level numbers a set of the ledger's rules, with the messages and stores that go with them.
// A network begins at the level that its genesis names, and its stewards raise it by a motion.
type Level int

const (
	// Level4 is the oldest level that this program runs. Earlier networks are copied with `move`.
	Level4 Level = 4
	// Level5 is the first level that a network can be raised to.
	Level5 Level = 5
	// Level6 changes only rules of the ledger, and no message or store.
	Level6 Level = 6
	// Level7 brings seats by capacity, retention and recovery keys. It goes with protocol version 7 and store format 4.
	Level7 Level = 7
	// Level8 only adds to protocol version 7 and store format 4, so nodes come to it one at a time.
	Level8 Level = 8

	// NewestLevel is the highest level that this program supports. New networks begin at it.
	NewestLevel = Level8
)

// ErrTooOld reports a network whose level is above this program's.
var ErrTooOld = errors.New("this program is too old for the network")

// Supported returns nil if this program can serve at the level, and otherwise says what to do.
func (l Level) Supported() error {
	if l <= NewestLevel {
		return nil
	}
	return fmt.Errorf("%w, which is at level %d, while the program supports up to level %d; install a newer release and start it with the same command, keeping this node's folder as it is",
		ErrTooOld, l, NewestLevel)
}

// FirstLevel returns the level at which a network began. No steward runs a genesis
// that names none, so such a one is a test's, and gets the newest.
func FirstLevel(g *proof.Genesis) Level {
	if g.Rules == 0 {
		return NewestLevel
	}
	return Level(g.Rules)
}

// Level returns the level from which the ledger accepts a kind of transaction.
func (k Kind) Level() Level {
	switch {
	case k >= 91:
		return Level8
	case k >= KindAmend:
		return Level7
	case k >= 62:
		return Level5
	}
	return Level4
}

// Level returns the level from which the ledger accepts votes on a sort of motion.
func (a Action) Level() Level {
	switch {
	case a >= AcceptClocks:
		return Level7
	case a > RaiseLevel:
		return Level5
	}
	return Level4
}

// Levels says which level a network is at, and to which its stewards have agreed to raise it.
type Levels struct {
	Now  Level
	Next Level      // zero unless a motion has carried whose epoch has yet to come
	From proof.Term // the first epoch of Next, or else of Now; zero for the level of the genesis
}

func (l *Levels) Code(c *codec.Coder) {
	codec.Uint(c, &l.Now)
	codec.Uint(c, &l.Next)
	codec.Uint(c, &l.From)
}
