package archive

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/user"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/bmatcuk/doublestar/v4"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/unicode/norm"

	"lanternpost.org/lanternpost/client"
)

// A subject is a file or folder that patterns are matched against.
type subject struct {
	path   string // from the top of the tree
	onDisk string // absolute, with no link in it
	isDir  bool
}

// A scope is the part of a subject that a reading looks at.
type scope int

const (
	lastName scope = iota
	fromTop
	onDisk
)

// A reading is one meaning of a pattern, as a glob of the doublestar package.
type reading struct {
	glob     string
	others   [len(otherSpellings)]string // the same in each of those spellings, where it has one
	scope    scope
	dirsOnly bool
}

// matches takes an accent for the same whether or not it is a character of its own, as it is in names from a Mac.
func (r reading) matches(s subject) bool {
	if r.dirsOnly && !s.isDir {
		return false
	}
	name := [...]string{lastName: path.Base(s.path), fromTop: s.path, onDisk: s.onDisk}[r.scope]
	match := func(glob, text string) bool {
		composed := norm.NFC.String(text)
		return doublestar.MatchUnvalidated(glob, composed) || composed != text && doublestar.MatchUnvalidated(glob, text)
	}
	for i, spell := range otherSpellings {
		if r.others[i] != "" && !isASCII(name) && match(r.others[i], spell(name)) {
			return true
		}
	}
	return match(r.glob, asUTF8(name))
}

// otherSpellings are the ways, besides asUTF8, in which a name or a glob can be read as characters.
var otherSpellings = [...]func(string) string{mendStrays, byteByByte}

func isASCII(text string) bool {
	return !strings.ContainsFunc(text, func(c rune) bool { return c > unicode.MaxASCII })
}

// mendStrays keeps what is UTF-8, as in a name that was cut in the middle of a character, and reads each other byte as Windows does.
func mendStrays(text string) string {
	var mended strings.Builder
	for text != "" {
		c, size := utf8.DecodeRuneInString(text)
		if size == 1 {
			c = charmap.Windows1252.DecodeByte(text[0])
		}
		mended.WriteRune(c)
		text = text[size:]
	}
	return mended.String()
}

// byteByByte takes each byte for a character, as git and rsync do.
func byteByByte(text string) string {
	text, _ = charmap.ISO8859_1.NewDecoder().String(text)
	return text
}

// asUTF8 reads a name that is not UTF-8 as Latin-1. The matcher would take all its odd bytes for one character.
func asUTF8(text string) string {
	if utf8.ValidString(text) {
		return text
	}
	names := strings.Split(text, "/")
	for i, name := range names {
		if !utf8.ValidString(name) {
			names[i] = byteByByte(name)
		}
	}
	return strings.Join(names, "/")
}

var (
	escapeAll      = strings.NewReplacer(`\`, `\\`, "[", `\[`, "]", `\]`, "{", `\{`, "}", `\}`, "*", `\*`, "?", `\?`)
	escapeBrackets = strings.NewReplacer(`\`, `\\`, "[", `\[`, "]", `\]`, "{", `\{`, "}", `\}`)

	// The matcher lacks the named classes that git and rsync have.
	spellOutClasses = strings.NewReplacer(
		"[:alnum:]", "0-9A-Za-z", "[:alpha:]", "A-Za-z", "[:blank:]", " \t", "[:cntrl:]", "\x01-\x1f\x7f", "[:digit:]", "0-9", "[:graph:]", `\!-~`,
		"[:lower:]", "a-z", "[:print:]", " -~", "[:punct:]", "\\!-/:-@[-`\\{-~", "[:space:]", " \t-\r", "[:upper:]", "A-Z", "[:xdigit:]", "0-9A-Fa-f")

	starsInName = regexp.MustCompile(`\*{2,}`)
	wideClass   = regexp.MustCompile(`\[[^\]]*[^[:ascii:]]`)
	errRule     = errors.New(`patterns only leave things out, so none begins with "!", "+ " or "- "; put "\" before a name that does`)
)

// A patternReader turns patterns into exclusions for one tree.
type patternReader struct {
	top     string      // the tree's folder: absolute, with no link in it
	topInfo os.FileInfo // by which it is known under another name
	name    string      // the last name in the path that it was given by
	working string      // the working folder, likewise with no link in it
}

func (p patternReader) read(patterns []string) (list exclusions, _ error) {
	for _, pattern := range patterns {
		texts := expandBraces(pattern)
		if strings.TrimSpace(pattern) == "" {
			return nil, fmt.Errorf("%w: a pattern to exclude is empty", client.ErrBadInput)
		} else if len(texts) > maxAlternatives {
			return nil, fmt.Errorf("%w: the braces in %q stand for more than %d patterns", client.ErrBadInput, pattern, maxAlternatives)
		}
		var asName []reading // the braces may be a part of a name
		if texts[0] != pattern {
			asName = p.readings(pattern, escapeBrackets.Replace)
		}
		for _, text := range sortedSet(texts) {
			x := p.exclusion(text)
			x.readings = append(x.readings, asName...)
			if len(x.readings) > maxReadings {
				return nil, fmt.Errorf("%w: the pattern %q can be read in over %d ways", client.ErrBadInput, text, maxReadings)
			}
			list = append(list, x)
		}
	}
	return list, nil
}

func (p patternReader) exclusion(text string) *exclusion {
	x := &exclusion{text: text}
	if strings.HasPrefix(text, "!") || strings.HasPrefix(text, "+ ") || strings.HasPrefix(text, "- ") {
		x.invalid = errRule
	} else if !doublestar.ValidatePattern(asGlob(text)) {
		x.invalid = doublestar.ErrBadPattern
	}
	x.readings = p.readings(text, asGlob)
	if asGlob(text) != escapeBrackets.Replace(text) {
		x.readings = append(x.readings, p.readings(text, escapeBrackets.Replace)...)
	}
	x.doubts = append(rsyncReadings(text, asGlob), rsyncReadings(text, escapeBrackets.Replace)...)
	return x
}

// asGlob spells a pattern whose braces have been expanded as the matcher wants it. Any that are left are a part of a name.
func asGlob(text string) string {
	var glob strings.Builder
	escaped, first := false, -1 // where the first member of the class that is open would be
	for i, c := range []byte(spellOutClasses.Replace(text)) {
		switch {
		case escaped:
		case c == '{', c == '}', c == ']' && i == first:
			glob.WriteByte('\\')
		case c == ']':
			first = -1
		case c == '[' && first < 0, (c == '!' || c == '^') && i == first && strings.HasSuffix(glob.String(), "["):
			first = i + 1
		}
		glob.WriteByte(c)
		escaped = !escaped && c == '\\'
	}
	return glob.String()
}

// newReading returns one reading, or none if its glob is not valid.
func newReading(glob string, in scope, dirsOnly bool) []reading {
	if folder, all := strings.CutSuffix(glob, "/***"); all { // rsync's way to name a folder and all that is in it
		glob, dirsOnly = folder, !strings.HasSuffix(folder, "**")
	}
	if glob = starsInName.ReplaceAllLiteralString(glob, "**"); strings.HasSuffix(glob, "/**") { // which the matcher would take for the folder itself too
		glob += "/*"
	}
	glob = classOrEscape.ReplaceAllStringFunc(glob, withoutSlash)
	r := reading{glob: norm.NFC.String(asUTF8(glob)), scope: in, dirsOnly: dirsOnly}
	if !doublestar.ValidatePattern(r.glob) {
		return nil
	}
	r.others = [...]string{norm.NFC.String(mendStrays(glob)), byteByByte(glob)}
	if wideClass.MatchString(glob) { // byte by byte it would match every letter that begins with the same one
		r.others[1] = ""
	}
	return []reading{r}
}

var (
	classOrEscape = regexp.MustCompile(`(?s)\\.|\[(?:\\.|[^\\\]])+\]`)
	classMember   = regexp.MustCompile(`(?s)\\?(.)(?:-\\?(.))?`)
)

// withoutSlash keeps a class within one name, which the matcher does not do by itself. It returns any other text as it is.
func withoutSlash(class string) string {
	if class[0] != '[' || class == "[!]" || class == "[^]" {
		return class
	} else if class[1] == '!' || class[1] == '^' {
		return "[!/-/" + class[2:] // as a range, since a dash may follow
	}
	return "[" + classMember.ReplaceAllStringFunc(class[1:len(class)-1], func(member string) string {
		ends := classMember.FindStringSubmatch(member)
		low, high := ends[1], cmp.Or(ends[2], ends[1])
		if low > "/" || high < "/" {
			return member
		}
		member = "\x00-\x00" // which no name has, so that the class is not empty
		if low < "/" {
			member += `\` + low + "-."
		}
		if high > "/" {
			member += `0-\` + high
		}
		return member
	}) + "]"
}

// isName reports whether a pattern has no slash but at its end, and so is matched at every depth.
func isName(text string) bool {
	return !strings.Contains(strings.TrimRight(strings.TrimSuffix(text, "/***"), "/"), "/")
}

// readings returns what a text means to git, and as a path on this disk. Spell turns a part of it into a glob.
func (p patternReader) readings(text string, spell func(string) string) (readings []reading) {
	clean, dirsOnly := strings.TrimPrefix(path.Clean(text), "/"), strings.HasSuffix(text, "/")
	if isName(text) {
		readings = newReading(spell(clean), lastName, dirsOnly)
	} else {
		readings = append(newReading(spell(clean), fromTop, dirsOnly), p.asPath(p.top, text, spell)...) // the second goes through links
	}
	if below, ok := strings.CutPrefix(clean, p.name+"/"); ok { // rsync and tar begin a path with the folder's own name
		readings = append(readings, newReading(spell(below), fromTop, dirsOnly)...)
	}
	// A path that begins with a wildcard does not lead into the tree from outside, or "*/x" and "/*/x" would always have two meanings.
	if first, _, _ := strings.Cut(clean, "/"); !strings.Contains(first, "*") || !path.IsAbs(text) && p.has(p.working) {
		from, rest := p.origin(text)
		readings = append(readings, p.asPath(from, rest, spell)...)
	}
	return readings
}

// origin returns the folder in which the shell would begin to follow a path, and the rest of that path.
func (p patternReader) origin(text string) (from, rest string) {
	first, rest, _ := strings.Cut(text, "/")
	name, tilde := strings.CutPrefix(first, "~")
	switch {
	case first == "":
		return "/", rest
	case !tilde:
	case name == "":
		if home, err := os.UserHomeDir(); err == nil {
			return "/", home + "/" + rest
		}
	default:
		if other, err := user.Lookup(name); err == nil {
			return "/", other.HomeDir + "/" + rest
		}
	}
	return p.working, text
}

// has reports whether a path with no link in it is the tree's folder, or lies below it.
func (p patternReader) has(at string) bool { return isWithin(at, p.top) }

func isWithin(at, dir string) bool {
	return strings.HasPrefix(at+"/", strings.TrimSuffix(dir, "/")+"/")
}

// follow goes from a folder along names for as long as they exist, and returns where that leads and the names that are left.
func (p patternReader) follow(from string, names []string) (at string, left []string) {
	for at = from; len(names) > 0; names = names[1:] {
		next, err := filepath.EvalSymlinks(filepath.Join(at, names[0]))
		if err != nil || strings.Trim(names[0], "*") == "" {
			break
		}
		if info, err := os.Stat(next); err == nil && os.SameFile(info, p.topInfo) {
			next = p.top
		}
		at = next
	}
	return at, names
}

func namesIn(text string) []string {
	return strings.FieldsFunc(text, func(c rune) bool { return c == '/' })
}

// asPath returns the readings of a path that begins in a folder, and whose end may be a glob.
// A link in the tree stands for itself. With a slash after it, it may also stand for what it leads to.
func (p patternReader) asPath(from, text string, spell func(string) string) (readings []reading) {
	names, slash := namesIn(text), strings.HasSuffix(text, "/")
	globFrom := func(at string, left []string) []reading {
		return newReading(path.Join(escapeAll.Replace(at), spell(path.Join(left...))), onDisk, slash)
	}
	at, left := p.follow(from, names)
	for i, name := range names[:len(names)-len(left)] {
		if spell(name) != escapeAll.Replace(name) { // it is no less a glob for being the name of a file too
			in, _ := p.follow(from, names[:i])
			readings = append(readings, globFrom(in, names[i:])...)
		}
	}
	if len(left) > 0 {
		return append(readings, globFrom(at, left)...)
	} else if len(names) == 0 {
		return nil
	}
	in, _ := p.follow(from, names[:len(names)-1])
	if named := filepath.Join(in, names[len(names)-1]); named != at && p.has(named) {
		if readings = append(readings, newReading(escapeAll.Replace(named), onDisk, false)...); !slash {
			return readings
		}
	}
	return append(readings, newReading(escapeAll.Replace(at), onDisk, slash)...)
}

// rsyncReadings returns where rsync goes further than git: it matches a pattern with a slash
// in the middle at every depth, and lets "**" stand for slashes even within a name.
func rsyncReadings(text string, spell func(string) string) []reading {
	names := namesIn(spell(path.Clean(text)))
	for i, name := range names {
		if strings.Trim(name, "*") != "" {
			names[i] = starsInName.ReplaceAllLiteralString(name, "{*,*/**/*}")
		}
	}
	if !strings.HasPrefix(text, "/") && !strings.HasPrefix(text, "./") {
		names = slices.Insert(names, 0, "**")
	}
	if isName(text) && !strings.Contains(text, "**") {
		return nil
	}
	return newReading(strings.Join(names, "/"), fromTop, strings.HasSuffix(text, "/"))
}
