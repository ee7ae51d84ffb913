package archive

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"unicode"

	"lanternpost.org/lanternpost/client"
)

// An exclusion is one pattern of [AddOptions.Exclude], or one alternative in its braces, with what it has met in a tree.
//
// The same text can be a glob, a name with brackets in it, or a path as the shell has completed it, and what is
// published cannot be taken back. So it leaves out whatever any of those readings matches, and it is refused
// unless a single one of them accounts for all of that. If git's reading matches anything, it must be that one.
type exclusion struct {
	text     string
	readings []reading // at most maxReadings, with git's first
	doubts   []reading // what rsync would leave out and git would not; to meet any of that is a refusal
	optional bool      // it may match nothing
	invalid  error     // why the text is no glob, if it is not; it may still be a name

	agreeing uint64 // a bit for each reading that has matched all that any has
	first    string // the first path that was left out, if there is one
}

const (
	maxReadings = 64
	gitsReading = 1 << 0
)

// exclusions are all the patterns of one Add.
type exclusions []*exclusion

// leaveOut reports whether a file or folder is excluded, or else why that cannot be told.
func (list exclusions) leaveOut(s subject) (out bool, _ error) {
	for _, x := range list {
		var matching uint64
		for i, r := range x.readings {
			if r.matches(s) {
				matching |= 1 << i
			}
		}
		if matching&gitsReading != 0 {
			matching = gitsReading
		}
		switch {
		case matching == 0:
			continue
		case x.first == "":
			x.first, x.agreeing = s.path, matching
		case x.agreeing&matching == 0:
			return false, fmt.Errorf("%w: the pattern %q can mean %q or %q, so nothing was added; write %s, %s or both",
				client.ErrBadInput, x.text, x.first, s.path, exactPattern(x.first), exactPattern(s.path))
		case bits.OnesCount64(x.agreeing&matching) < bits.OnesCount64(x.agreeing):
			x.first, x.agreeing = s.path, x.agreeing&matching
		}
		out = true
	}
	if out {
		return true, nil
	}
	matches := func(r reading) bool { return r.matches(s) }
	for _, x := range list {
		if slices.ContainsFunc(x.doubts, matches) {
			return false, fmt.Errorf("%w: the pattern %q leaves out %q for rsync but not for git, so nothing was added; "+
				`begin it with "/" to match only from the top, or with "**/" to match at any depth, and put "**" only between slashes`, client.ErrBadInput, x.text, s.path)
		}
	}
	return false, nil
}

// matches reports whether any reading of any pattern matches a subject, and notes nothing.
func (list exclusions) matches(s subject) bool {
	return slices.ContainsFunc(list, func(x *exclusion) bool {
		return slices.ContainsFunc(x.readings, func(r reading) bool { return r.matches(s) })
	})
}

// checkMatched refuses a pattern that has left nothing out of a whole tree, unless it is well formed and optional.
func (list exclusions) checkMatched() error {
	for _, x := range list {
		switch {
		case x.first != "":
		case x.invalid != nil:
			return fmt.Errorf("%w: exclude %q: %w", client.ErrBadInput, x.text, x.invalid)
		case hasUnseen(x.text):
			return fmt.Errorf("%w: the pattern %+q matches nothing, and begins or ends with a space or has a line break or an invisible character, so nothing was added; "+
				"give each pattern by itself and without that, or put the character in brackets if it is meant", client.ErrBadInput, x.text)
		case !x.optional:
			return fmt.Errorf("%w: the pattern %q matches nothing outside the folders that are left out anyway, so nothing was added; "+
				"correct it, or give it with --ignore if it need not match", client.ErrBadInput, x.text)
		}
	}
	return nil
}

// hasUnseen reports whether a pattern has a character that its writer may not have seen, as a list from an editor or a web page can.
// One in brackets is meant. A byte that is no UTF-8 is read as Windows would.
func hasUnseen(pattern string) bool {
	text := classOrEscape.ReplaceAllStringFunc(pattern, func(s string) string {
		if s[0] == '[' {
			return "x"
		}
		return s
	})
	return strings.TrimSpace(pattern) != pattern || strings.HasPrefix(text, "\xff\xfe") || strings.HasPrefix(text, "\xfe\xff") ||
		strings.ContainsFunc(mendStrays(text), func(c rune) bool {
			const blankBraille = '\u2800'
			return c == blankBraille || c != ' ' && unicode.In(c, unicode.Cc, unicode.Cf, unicode.Z, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point)
		})
}

// exactPattern returns, in quotes, the pattern for one path and no other.
func exactPattern(path string) string {
	if quoted := fmt.Sprintf("%q", "/"+path); quoted != `"/`+path+`"` {
		return quoted // it has characters that a terminal should not be sent
	}
	return "'/" + escapeAll.Replace(path) + "'"
}
