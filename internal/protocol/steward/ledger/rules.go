package ledger

import (
	"errors"
	"fmt"

	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// Rules is what the genesis of a new network names as its first level.
const Rules = int(record.NewestLevel)

// ErrLevel reports a transaction or motion that belongs to a higher level than the network's.
var ErrLevel = errors.New("the network's level is too low for that")

// CheckRules refuses a network that began at a level which this program cannot run.
func CheckRules(g *proof.Genesis) error {
	first := record.Level(max(g.Rules, 1))
	if first < record.Level4 {
		return fmt.Errorf("%w: this network's ledger goes by version %d of the rules, and this program by versions %d to %d; run the release that the other stewards run",
			proof.ErrGenesis, first, record.Level4, record.NewestLevel)
	}
	if err := first.Supported(); err != nil {
		return fmt.Errorf("%w: %w", proof.ErrGenesis, err)
	}
	return nil
}

// Level returns the level whose rules are in force. It changes only between blocks, and never falls.
//
// The blocks of a released level must replay to the same state for ever. So any change
// that could take the same blocks to another state goes under a test of this.
func (s *State) Level() record.Level { return s.levels.Now }

// require refuses what belongs to a level that the network has not reached.
func (s *State) require(level record.Level) error {
	if s.Level() < level {
		return fmt.Errorf("%w: it needs level %d, and the network is at level %d; its stewards can raise that", ErrLevel, level, s.Level())
	}
	return nil
}
