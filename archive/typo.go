package archive

import (
	"path"
	"slices"
	"strings"
)

// shortName is the length below which two names that differ in one letter are taken to be two names, as ".o" and ".c" are.
const shortName = 5

// misspells reports whether a reading that has matched nothing looks like a mistyping of a subject's name or path, or lacks only its extension.
// Of globs it understands those that have one star, at the start.
func (r reading) misspells(s subject) bool {
	meant, anyStart := strings.CutPrefix(strings.ToLower(r.glob), "*")
	text := [...]string{lastName: path.Base(s.path), fromTop: s.path, onDisk: s.onDisk}[r.scope]
	if name, ok := strings.CutPrefix(r.glob, "**/"); ok && !strings.Contains(name, "/") {
		return reading{glob: name, scope: lastName}.misspells(s)
	}
	if text = strings.ToLower(text); anyStart {
		text = path.Ext(text)
	} else if strings.TrimSuffix(text, path.Ext(text)) == meant && !r.dirsOnly {
		return true
	}
	return oneSlipApart([]rune(meant), []rune(text))
}

// oneSlipApart reports whether two letters have changed places or, in a longer name, one is added, missing or wrong.
// Names that differ in a digit are numbered, and not mistyped.
func oneSlipApart(a, b []rune) bool {
	long := min(len(a), len(b)) >= shortName
	for len(a) > 0 && len(b) > 0 && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	for len(a) > 0 && len(b) > 0 && a[len(a)-1] == b[len(b)-1] {
		a, b = a[:len(a)-1], b[:len(b)-1]
	}
	if strings.ContainsAny(string(slices.Concat(a, b)), "0123456789") {
		return false
	}
	return len(a) == 2 && len(b) == 2 && a[0] == b[1] && a[1] == b[0] || long && max(len(a), len(b)) == 1
}
