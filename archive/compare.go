package archive

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"
)

// A Mismatch lists every way in which a tree on the disk differs from a receipt. It is [ErrMismatch].
type Mismatch struct {
	Differences []Difference // from the receipt to the disk, in order of path, without their entries
}

func (m *Mismatch) Unwrap() error { return ErrMismatch }

func (m *Mismatch) Error() string {
	first := m.Differences[0]
	text := fmt.Sprintf("%v: %q %s", ErrMismatch, first.Path, map[Change]string{Added: "is not in it", Removed: "is missing", Modified: "differs"}[first.Change])
	if len(m.Differences) > 1 {
		text += fmt.Sprintf(", which is one of %d differences", len(m.Differences))
	}
	return text
}

// compare checks the tree or lone file at path against a manifest. It also goes by the names that the disk lists,
// since one that ignores case would find one file under two names.
func compare(s source, m *Manifest, path string) error {
	tree, err := openTree(path)
	if err != nil {
		return err
	}
	defer tree.root.Close()
	var found []Difference
	present, composed := make(map[string]bool), make(map[string]string)
	err = walk{source: s, visit: func(e Entry) error {
		name := cmp.Or(tree.lone, e.Path)
		info, err := tree.root.Lstat(name)
		if in := parent(name); errors.Is(err, fs.ErrNotExist) || in != "" && !present[in+"/"] || present[name] {
			found = append(found, Difference{Path: e.Path, Change: Removed})
			return s.skipContent(e)
		} else if err != nil {
			return err
		}
		if present[name] = true; info.IsDir() {
			present[name+"/"] = true
		}
		if other := norm.NFD.String(name); other != name { // some disks list every name with its accents decomposed
			composed[other] = name
		}
		same, err := compareEntry(s, e, tree.root, name, info.Mode().Type())
		if !same {
			found = append(found, Difference{Path: e.Path, Change: Modified})
		}
		return err
	}}.below(m, m.Top())
	if err != nil {
		return err
	}
	var others []string // which are not listed as they were signed
	err = tree.walk(func(_ *os.Root, info fs.FileInfo, at string) error {
		if name := cmp.Or(tree.lone, at); present[name] {
			delete(present, name)
		} else if composed[name] != "" || info.Mode().Type()&^(fs.ModeDir|fs.ModeSymlink) == 0 {
			others = append(others, at)
		}
		return nil
	})
	for _, at := range others {
		if name := composed[cmp.Or(tree.lone, at)]; present[name] { // so the disk has not listed that one too
			delete(present, name)
		} else {
			found = append(found, Difference{Path: at, Change: Added})
		}
	}
	for name := range present {
		if !strings.HasSuffix(name, "/") {
			found = append(found, Difference{Path: name, Change: Removed})
		}
	}
	if err != nil || len(found) == 0 {
		return err
	}
	slices.SortFunc(found, func(a, b Difference) int { return strings.Compare(a.Path, b.Path) })
	return &Mismatch{found}
}

// compareEntry takes all of an entry's lists from s, even if the file differs early, since a receipt can only be read in order.
func compareEntry(s source, e Entry, root *os.Root, name string, kind fs.FileMode) (same bool, err error) {
	switch {
	case e.Kind == Link && kind == fs.ModeSymlink:
		target, err := root.Readlink(name)
		return filepath.ToSlash(target) == e.Target, err
	case e.Kind != File || !kind.IsRegular():
		return e.Kind == Dir && kind == fs.ModeDir, s.skipContent(e)
	}
	file, _, err := openFile(root, name)
	if err != nil {
		return false, err
	}
	var taken [][]byte
	noting := s
	noting.used = func(list []byte) error { taken = append(taken, list); return nil }
	if same, err = noting.matches(e, file); same || err != nil {
		return same, errors.Join(err, file.Close())
	}
	replay := source{fetch: func(b blob) (list []byte, _ error) {
		if len(taken) == 0 {
			return s.fetch(b)
		}
		list, taken = taken[0], taken[1:]
		return list, nil
	}}
	return false, errors.Join(replay.skipContent(e), file.Close())
}
