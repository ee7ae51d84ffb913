package cli

import (
	"fmt"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

// This file is all that the commands do with a [client.Caveat]: a warning, the fields in JSON, and the exit code.

type caveatFlag struct {
	// AllowUnconfirmed lets a script go on with any proven answer. It gains no speed. It is off because the script would then take
	// an old revision for the newest. Give it when an old answer is better than none. See journal/caveats.md.
	AllowUnconfirmed bool `help:"Exit with 0, not 9, if the answer comes with a caveat."`
}

// delivered returns the outcome of a command that has tried to deliver an answer with that caveat.
func (f caveatFlag) delivered(err error, caveat client.Caveat) error {
	if err != nil || f.AllowUnconfirmed || caveat.Err() == nil {
		return err
	} else if caveat.Gap {
		return fmt.Errorf("delivered: %w; accept it with --allow-unconfirmed, or %s", caveat, gapAdvice)
	}
	return fmt.Errorf("delivered: %w; try again later, or accept it with --allow-unconfirmed", caveat)
}

// warnOf says what is not known about a subject.
func warnOf(subject string, caveat client.Caveat) {
	for _, sentence := range caveat.Explain(subject) {
		warn("%s", sentence)
	}
	if caveat.Gap || caveat.Forked {
		warn(`"lanternpost findings" says more`)
	}
}

func warnOfDoubts(b *client.Block) { warnOf(revisionText(b.Revision), b.Doubts()) }

func revisionText(r proof.Revision) string { return "revision " + r.String() }

// caveatResult is a caveat in JSON.
type caveatResult struct {
	Unconfirmed bool `json:"unconfirmed,omitempty"`
	Gap         bool `json:"gap,omitempty"`
	Forked      bool `json:"forked,omitempty"`
	Unanchored  bool `json:"unanchored,omitempty"`
	Undated     bool `json:"undated,omitempty"`
	Unlisted    bool `json:"unlisted,omitempty"`
}

// marksResult is the caveat of one revision in JSON, with the fields that are there even if all is well.
type marksResult struct {
	Fresh    bool `json:"fresh"`
	Anchored bool `json:"anchored"`
	caveatResult
	Forked bool `json:"forked"`
}

func describeMarks(caveat client.Caveat, fresh, anchored, undated bool) *marksResult {
	caveat.Undated = undated // which a read shows though it is no caveat there
	return &marksResult{fresh, anchored, caveatResult(caveat), caveat.Forked}
}

// printMarks gives the marks on a failure as JSON, if it has any, or a script could not tell a loss or a forgery from a plain "absent".
func (g *globals) printMarks(err error) {
	c, absent := client.CaveatOf(err), exitCode(err) == exitAbsent
	if c.Unconfirmed = c.Unconfirmed && absent; g.JSON && c.Err() != nil { // a refusal is unconfirmed as a matter of course
		_ = g.print(struct {
			Absent bool `json:"absent"`
			caveatResult
		}{absent, caveatResult(c)}, "")
	}
}

// errSeemsEmpty takes the place of an empty list in JSON, which has no item to carry its caveat.
func errSeemsEmpty(what string, caveat client.Caveat) error {
	return caveat.Qualify(fmt.Errorf("%w: %s has nothing in it, but that is not confirmed", client.ErrRefused, what))
}
