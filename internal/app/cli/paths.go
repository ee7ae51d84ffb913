package cli

import (
	"bufio"
	"bytes"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/internal/storage/home"
)

// checkPaths refuses, before a command has done anything, the slips by which it would destroy a file.
// It looks at the arguments that have a "path" tag. None of those may be given empty, as it is by an unset variable.
//
//	path:"once"     it selects what to do, so a second one must not take its place
//	path:"in"       the command reads it
//	path:"out"      the command replaces it
//	path:"genesis"  the same, with a genesis, which may take the place of the one that was read
func (g *globals) checkPaths(command *kong.Context) error {
	given := make(map[*kong.Value]bool)
	for _, step := range command.Path {
		v := step.Positional
		if step.Flag != nil && !slices.Contains(ignoredFlags(command), step.Flag.Name) {
			v = step.Flag.Value
		}
		if v != nil && v.Tag.Has("path") && v.Target.String() == "" {
			return badInput("%s is empty, and must be a path", v.ShortSummary())
		} else if v != nil && v.Tag.Get("path") == "once" && given[v] {
			return badInput("%s can be given only once; run the command for each path", v.ShortSummary())
		}
		given[v] = true
	}
	values := slices.Clone(command.Selected().Positional)
	for _, flag := range command.Flags() {
		values = append(values, flag.Value)
	}
	paths := make(map[string][]string)
	for _, v := range values {
		if path := v.Target.String(); v.Tag.Has("path") && path != "" && !(path == "-" && v.Default == "-") { // that one is stdout
			paths[v.Tag.Get("path")] = append(paths[v.Tag.Get("path")], path)
		}
	}
	for _, out := range paths["out"] {
		if err := g.checkOutput(out, paths["in"], ""); err != nil {
			return err
		}
	}
	for _, out := range paths["genesis"] {
		if err := g.checkOutput(out, nil, home.GenesisPath("")); err != nil {
			return err
		}
	}
	return checkDistinct(paths["out"])
}

// checkOutput refuses an output that is an input, a secret key, or any of a home's own files but the one that is allowed.
func (g *globals) checkOutput(out string, inputs []string, allowed string) error {
	head := headOf(out)
	if home.HoldsKey(head) {
		return badInput("%s is a secret key, and is never replaced", out)
	} else if name := g.nameInHome(out); name != "" && name != allowed {
		return badInput("%s belongs to a home, which keeps its %s there; name another file", out, name)
	}
	old, err := os.Stat(out)
	if err != nil || !old.Mode().IsRegular() {
		return nil
	}
	for _, in := range inputs {
		info, err := os.Stat(in)
		if stdin, _ := os.Stdin.Stat(); os.SameFile(old, info) || in == "-" && os.SameFile(old, stdin) {
			return badInput("%s is what this command reads, so it cannot be an output too", out)
		}
		// A tree may hold the receipt of its last revision.
		if err == nil && old.Size() > 0 && encloses(in, out) && !archive.IsReceipt(bufio.NewReader(bytes.NewReader(head))) {
			return badInput("%s is one of the files in %s, so it cannot be an output too", out, in)
		}
	}
	return nil
}

// headOf returns the first bytes of a plain file, or none if there is no such file that can be read.
func headOf(path string) []byte {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return nil
	}
	f, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer f.Close()
	head, _ := io.ReadAll(io.LimitReader(f, home.KeyHeadBytes))
	return head
}

// nameInHome returns which of a home's own files or folders a path leads to or into, if any.
// A home is a folder with a key, or the one in which this command may be about to make one.
func (g *globals) nameInHome(path string) string {
	if target, _, _ := findTarget(path); target != "" {
		path = target // a link may lead to a file that is yet to be made
	}
	for path = realPath(path); path != filepath.Dir(path); path = filepath.Dir(path) {
		dir, name := filepath.Dir(path), filepath.Base(path)
		if home.Keeps(name) && (home.HasKey(dir) || g.Home != "" && dir == realPath(g.Home)) {
			return name
		}
	}
	return ""
}

// realPath returns a path as an absolute one with no link in it. Its last names need not exist.
func realPath(path string) string {
	if !filepath.IsAbs(path) { // filepath.Abs would take ".." off the way by which the shell came here
		working, _ := os.Getwd()
		path = working + string(filepath.Separator) + path
	}
	if real, err := filepath.EvalSymlinks(path); err == nil {
		return real
	}
	dir, name := filepath.Split(strings.TrimRight(path, string(filepath.Separator)))
	return filepath.Join(realPath(dir), name)
}

// encloses reports whether path is outer or lies below it, wherever links to either lead. It may be about to be made.
func encloses(outer, path string) bool {
	top, err := os.Stat(outer)
	if err != nil {
		return false
	}
	path = realPath(path)
	for below := ""; path != below; path, below = filepath.Dir(path), path {
		if info, err := os.Stat(path); err == nil && os.SameFile(info, top) {
			return true
		}
	}
	return false
}
