package home

import (
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

// ownNames matches what any role keeps in a home, and the files that it keeps beside those.
var ownNames = regexp.MustCompile(`(?i)^((identity|recovery)\.key|(genesis|layout|s3)\.json|(limits|reach)\.json(\.copy)?|gateway\.token|invitation\.kept|collection|stamps|checks|` +
	`routes(\.pass|\.no-udp)?|floors(\.until-.*)?|has-floors|grants|` +
	`witnessed|unused|inviter|visitor|lock|directory(\.routes)?|store(\.id|\.disks|\.mark(\.checked)?|\.former)?|findings|leaving|left|spare(\.leaving)?|unaccounted|epochs|annals|spent|marks(\.log)?|consensus)$`)

// Keeps reports whether a file or folder of this name in a home is the home's own, and not the user's.
// Disks such as exFAT ignore case, and dots and spaces at the end of a name.
func Keeps(name string) bool { return ownNames.MatchString(strings.TrimRight(name, ". ")) }

// LayoutPath is where a local network lists its nodes.
func LayoutPath(dir string) string { return filepath.Join(dir, "layout.json") }

// IsHome reports whether a folder has a home's key, or one that cannot be read.
// Other programs have files of that name too, so one that holds no key counts only beside a genesis.
// The folder of a local network counts too: it has a genesis and a layout, and no key.
func IsHome(dir string) bool {
	hasGenesis := func() bool { _, err := Genesis(dir); return err == nil }
	if info, err := os.Stat(IdentityPath(dir)); err != nil || !info.Mode().IsRegular() {
		_, err := os.Stat(LayoutPath(dir))
		return err == nil && hasGenesis()
	} else if hasGenesis() {
		return true
	}
	f, err := os.Open(IdentityPath(dir))
	if err != nil {
		return true
	}
	defer f.Close()
	head, err := io.ReadAll(io.LimitReader(f, KeyHeadBytes))
	return err != nil || HoldsKey(head)
}

// OwnName returns which of a home's own files or folders a path leads to or into, if any.
func OwnName(path string, isHome func(dir string) bool) string {
	typed, _ := filepath.Abs(path) // a store may be a link to another disk
	for _, path := range []string{RealPath(path), typed} {
		for ; path != filepath.Dir(path); path = filepath.Dir(path) {
			if name := filepath.Base(path); Keeps(name) && isHome(filepath.Dir(path)) {
				return name
			}
		}
	}
	return ""
}

// RealPath returns a path as an absolute one with no link in it. Its last names need not exist.
func RealPath(path string) string {
	if !filepath.IsAbs(path) { // filepath.Abs would take ".." off the way by which the shell came here
		working, _ := os.Getwd()
		path = working + string(filepath.Separator) + path
	}
	if real, err := filepath.EvalSymlinks(path); err == nil {
		return real
	}
	dir, name := filepath.Split(strings.TrimRight(path, string(filepath.Separator)))
	return filepath.Join(RealPath(dir), name)
}
