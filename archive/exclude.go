package archive

import (
	"fmt"
	"math/bits"
	"slices"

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
	slips    []reading // what may have been meant, if the readings match nothing
	invalid  error     // why the text is no glob, if it is not; it may still be a name

	agreeing uint64 // a bit for each reading that has matched all that any has
	first    string // the first path that was left out, if there is one
	slip     string // the first that only a slip has matched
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
		if x.first == "" && x.slip == "" && slices.ContainsFunc(x.slips, matches) {
			x.slip = s.path
		}
	}
	return false, nil
}

// unmatched returns the patterns that have left nothing out of a whole tree. It refuses one that looks like a mistake.
func (list exclusions) unmatched() (texts []string, _ error) {
	for _, x := range list {
		switch {
		case x.first != "":
		case x.invalid != nil:
			return nil, fmt.Errorf("%w: exclude %q: %w", client.ErrBadInput, x.text, x.invalid)
		case x.slip != "":
			return nil, fmt.Errorf("%w: the pattern %q matches nothing, but may be meant for %q, so nothing was added; write %s for that, or drop the pattern",
				client.ErrBadInput, x.text, x.slip, exactPattern(x.slip))
		default:
			texts = append(texts, x.text)
		}
	}
	return texts, nil
}

// exactPattern returns, in quotes, the pattern for one path and no other.
func exactPattern(path string) string {
	if quoted := fmt.Sprintf("%q", "/"+path); quoted != `"/`+path+`"` {
		return quoted // it has characters that a terminal should not be sent
	}
	return "'/" + escapeAll.Replace(path) + "'"
}
