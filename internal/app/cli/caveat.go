package cli

import (
	"fmt"

	"lanternpost.org/lanternpost/client"
)

type caveatFlag struct {
	// AllowUnconfirmed lets a script go on with any proven answer. It gains no speed. It is off because the script would then take
	// an old revision for the newest. Give it when an old answer is better than none. See journal/caveats.md.
	AllowUnconfirmed bool `help:"Exit with 0, not 9, if the answer is unconfirmed, has a gap, is forked or is unanchored."`
}

// delivered returns the outcome of a command that has tried to deliver an answer with that caveat.
func (f caveatFlag) delivered(err error, caveat client.Caveat) error {
	if err != nil || f.AllowUnconfirmed || caveat.Err() == nil {
		return err
	}
	return fmt.Errorf("delivered: %w; try again later, or accept it with --allow-unconfirmed", caveat)
}

// printMarks gives the marks on a failure as JSON, if it has any, or a script could not tell a loss or a forgery from a plain "absent".
func (g *globals) printMarks(err error) {
	if c := client.CaveatOf(err); g.JSON && c.Err() != nil {
		_ = g.print(struct {
			Absent     bool `json:"absent"`
			Gap        bool `json:"gap,omitempty"`
			Forked     bool `json:"forked,omitempty"`
			Unanchored bool `json:"unanchored,omitempty"`
		}{exitCode(err) == exitAbsent, c.Gap, c.Forked, c.Unanchored}, "")
	}
}
