package wire

import (
	"fmt"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

const maxReleaseBytes = 64

// A Program is what a node says that it runs.
type Program struct {
	Supports record.Level // the highest level; zero if that is not known
	Release  string       // for people; the sender may lie
}

// ThisProgram describes the running program, whose release has the given name.
func ThisProgram(release string) Program {
	return Program{record.NewestLevel, release[:min(len(release), maxReleaseBytes)]}
}

// TooOldFor reports whether p is known to lack a level.
func (p Program) TooOldFor(level record.Level) bool { return p.Supports != 0 && p.Supports < level }

func (p *Program) Code(c *codec.Coder) {
	codec.Uint(c, &p.Supports)
	c.String(&p.Release, maxReleaseBytes)
}

// A LevelReport is one steward's word on the network's level, and on whether it could be one higher.
type LevelReport struct {
	record.Levels
	Runs Program // the steward itself

	// Short counts the cohorts in which this steward hears fewer members that support the next level than must sign a write.
	Short   int
	Example Shortfall // the first of them
}

func (r *LevelReport) Code(c *codec.Coder) {
	r.Levels.Code(c)
	r.Runs.Code(c)
	codec.Uint(c, &r.Short)
	r.Example.Prefix.Code(c)
	codec.List(c, &r.Example.Behind, proof.MaxSigners)
}

// A Shortfall is a cohort that the next level would leave without a quorum.
type Shortfall struct {
	Prefix proof.Prefix
	Behind []Laggard
}

// A Laggard is a node that is not known to support the next level.
type Laggard struct {
	ID   proof.Key
	Runs Program // zero if it is not heard
}

func (l *Laggard) Code(c *codec.Coder) {
	l.ID.Code(c)
	l.Runs.Code(c)
}

func (l Laggard) String() string {
	if l.Runs.Supports == 0 {
		return l.ID.Short() + " is not heard"
	}
	return fmt.Sprintf("%s runs %q, which supports level %d", l.ID.Short(), l.Runs.Release, l.Runs.Supports)
}
