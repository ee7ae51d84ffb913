package cli

import (
	"io"
	"os"
	"path/filepath"
	"reflect"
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
//	path:"key"      the command makes a recovery key there, unless there is one
func (g *globals) checkPaths(command *kong.Context) error {
	given := make(map[*kong.Value]bool)
	for _, step := range command.Path {
		v := step.Positional
		if step.Flag != nil && !slices.Contains(ignoredFlags(command), step.Flag.Name) {
			v = step.Flag.Value
		}
		if v != nil && v.Tag.Has("path") && slices.Contains(textsOf(v.Target), "") {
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
		for _, path := range textsOf(v.Target) {
			if v.Tag.Has("path") && path != "" && !(path == "-" && v.Default == "-") { // that one is stdout
				paths[v.Tag.Get("path")] = append(paths[v.Tag.Get("path")], path)
			}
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
	for _, key := range paths["key"] {
		if err := g.checkPlace(key, home.RecoveryPath("")); err != nil {
			return err
		}
	}
	return checkDistinct(paths["out"])
}

// textsOf returns the strings that an argument has: one, or a list, or an optional one.
func textsOf(v reflect.Value) (texts []string) {
	switch v = reflect.Indirect(v); v.Kind() {
	case reflect.String:
		return []string{v.String()}
	case reflect.Slice:
		for i := range v.Len() {
			texts = append(texts, textsOf(v.Index(i))...)
		}
	}
	return texts
}

// checkPlace refuses any of a home's own files but the one that is allowed.
func (g *globals) checkPlace(out, allowed string) error {
	if name := g.nameInHome(out); name != "" && name != allowed {
		return badInput("%s belongs to a home, which keeps its %s there; name another file", out, name)
	}
	return nil
}

// checkOutput refuses an output that is an input, a secret key, or any of a home's own files but the one that is allowed.
func (g *globals) checkOutput(out string, inputs []string, allowed string) error {
	if home.HoldsKey(headOf(out)) {
		return badInput("%s is a secret key, and is never replaced", out)
	} else if err := g.checkPlace(out, allowed); err != nil {
		return err
	}
	old, err := os.Stat(out)
	if err != nil || !old.Mode().IsRegular() {
		return nil
	}
	for _, in := range inputs {
		if stdin, _ := os.Stdin.Stat(); sameFile(in, out) || in == "-" && os.SameFile(old, stdin) {
			return badInput("%s is what this command reads, so it cannot be an output too", out)
		}
		// A tree may hold the receipt of its last revision.
		if old.Size() > 0 && encloses(in, out) && !holdsReceipt(out) {
			return badInput("%s is one of the files in %s, so it cannot be an output too", out, in)
		}
	}
	return nil
}

func holdsReceipt(path string) bool {
	f, err := os.Open(path)
	if err != nil {
		return false
	}
	defer f.Close()
	return archive.BeginsAsReceipt(f)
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
// A home is a folder with a key, a local network's folder, or the one in which this command may be about to make one.
func (g *globals) nameInHome(path string) string {
	if target, _, _ := findTarget(path); target != "" {
		path = target // a link may lead to a file that is yet to be made
	}
	return home.OwnName(path, func(dir string) bool {
		return home.HasKey(dir) || home.IsHome(dir) || g.Home != "" && dir == home.RealPath(g.Home)
	})
}

// sameFile reports whether two paths lead to one file or folder. Under FUSE, exFAT gives each
// spelling of a name its own inode, so two spellings are two files only if their folder lists both.
func sameFile(a, b string) bool {
	aInfo, aErr := os.Stat(a)
	bInfo, bErr := os.Stat(b)
	if aErr != nil || bErr != nil {
		return false
	} else if os.SameFile(aInfo, bInfo) {
		return true
	}
	return spellOneName(home.RealPath(a), home.RealPath(b))
}

// spellOneName reports whether two paths, both of which the disk has found, can only stand for one entry of a folder.
func spellOneName(a, b string) bool {
	if !alike(a, b) || !sameFile(filepath.Dir(a), filepath.Dir(b)) {
		return false
	}
	list, _ := os.ReadDir(filepath.Dir(a))
	list = slices.DeleteFunc(list, func(e os.DirEntry) bool { return e.Name() != filepath.Base(a) && e.Name() != filepath.Base(b) })
	return len(list) < 2
}

// alike reports whether the last names of two paths are one on a disk such as exFAT, which ignores case, and dots at the end.
func alike(a, b string) bool {
	return strings.EqualFold(strings.TrimRight(filepath.Base(a), "."), strings.TrimRight(filepath.Base(b), "."))
}

// namesStdin reports whether a path stands for descriptor 0, as /dev/stdin does.
func namesStdin(path string) bool {
	if _, err := os.Stat(path); err != nil { // as for links that go round
		return false
	}
	for filepath.Base(path) != "0" || filepath.Base(home.RealPath(dirOf(path))) != "fd" {
		next, notLink := os.Readlink(path)
		if notLink != nil {
			return false
		} else if !filepath.IsAbs(next) {
			next = dirOf(path) + next
		}
		path = next
	}
	return true
}

// encloses reports whether path is outer or lies below it, wherever links to either lead. It may be about to be made.
func encloses(outer, path string) bool {
	path = home.RealPath(path)
	for below := ""; path != below; path, below = filepath.Dir(path), path {
		if sameFile(path, outer) {
			return true
		}
	}
	return false
}
