package archive

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/slow"
)

// excluding adds the folder src, which has these files, from the folder above it. It returns the files that were left out.
// In a pattern, TOP stands for that folder above. A file such as "a -> b" is a link. A pattern that begins with "ignore " need not match.
func excluding(t *testing.T, files []string, patterns ...string) (out []string, err error) {
	top := filepath.Join(t.TempDir(), "odd [1] caf\u00e9")
	for _, file := range files {
		if name, target, isLink := strings.Cut(file, " -> "); isLink {
			check(t, os.Symlink(target, top+"/src/"+name))
		} else {
			write(t, top+"/src/"+name, []byte(name))
		}
	}
	check(t, errors.Join(os.Symlink("src", top+"/door"), os.Symlink("src/private", top+"/shortcut")))
	t.Chdir(top)
	t.Setenv("HOME", top)
	out = slices.Clone(files)
	o := AddOptions{
		Added: func(e Entry) {
			out = slices.DeleteFunc(out, func(file string) bool { return file == e.Path || file == e.Path+" -> "+e.Target })
		},
	}
	for _, pattern := range patterns {
		pattern = strings.NewReplacer("TOP", top, "NFD", strings.ReplaceAll(top, "\u00e9", "e\u0301")).Replace(pattern)
		if optional, ok := strings.CutPrefix(pattern, "ignore "); ok {
			o.Ignore = append(o.Ignore, optional)
		} else {
			o.Exclude = append(o.Exclude, pattern)
		}
	}
	a, m := newArchive()
	if _, err = a.Add(t.Context(), "src", "tree", o); err != nil && m.puts > 0 {
		t.Errorf("%q gives %v, after %d writes", patterns, err, m.puts)
	}
	return out, err
}

func TestEveryWayToNameAFolderLeavesItOut(t *testing.T) {
	slow.EvenIfShort(t)
	files := []string{"private/diary", "private/deep/er", "open", "privateer"}
	for _, pattern := range []string{
		"private", "private/", "/private", "/private/", "./private", "./private/", "private//", "private/*", "private/**", "private/***", "**/private", "**/private/**",
		"src/private", "src/private/", "./src/private", "src//private/.", "src/private/*", "/src/private", "src/../src/private", "src/priv?te", "{src/private,*.tmp}",
		"TOP/src/private", "TOP/src/private/", "TOP/src/private/**", "TOP/*/private", "NFD/src/private", "~/src/private", "~/door/private/",
		"door/private", "TOP/door/private", "shortcut", "shortcut/", "shortcut/*", "TOP/shortcut", "shortcut/../private",
	} {
		if strings.Contains(pattern, "{") {
			pattern = "ignore " + pattern
		}
		if out, err := excluding(t, files, pattern); err != nil || !slices.Equal(out, files[:2]) {
			t.Errorf("%q leaves out %q, %v", pattern, out, err)
		}
	}
}

func TestPatternsAreThoseOfGitAndRsync(t *testing.T) {
	slow.EvenIfShort(t)
	for _, c := range []struct{ pattern, out, kept string }{
		{"**/*.key", "x.key|a/x.key|a/b/x.key|a/.key", "k.txt"},
		{"**.key", "x.key|a/b/x.key", "k.txt"},
		{"[!k]*.key", "x.key|a/b/x.key", "k.key"},
		{"[^k]*.key", "x.key", "k.key"},
		{"*.{key,p{em,12}}", "x.key|a/x.pem|x.p12", "x.p"},
		{"{/a,b/c,*.key}", "a|b/c|d/x.key", "d/a"},
		{"scan[[:digit:]]", "scan1", "scand"},
		{"x[[:punct:]]", "x!|x{|x[", "xa"},
		{"/a/**/z", "a/z|a/b/c/z", "z|b/a/z"},
		{"a/***/z", "a/bb/z|a/c/b/z", "a/y"},
		{"***/z", "z|a/b/z", "y"},
		{"/a/**/***", "a/x|a/b/x", "y"},
		{"k***", "key|a/key", "a/y"},
		{"a/***", "a/x|b/a/x", "c/a"},
		{"[]-a].key", "^.key|].key", "b.key"},
		{"[!]].key", "a.key", "].key"},
		{"scan{1..3}.tif", "scan1.tif|scan3.tif", "scan4.tif"},
		{"{x,y}{08..12..2}", "x08|y12", "x8|x09"},
		{"{c..a}", "a|b", "d"},
		{"{1..3}", "{1..3}", "4"},
		{"./*/*/*", "a/b/c", "a/x"},
		{"/*/**/*.log", "a/b.log", "top.log"},
		{"/**/src/**", "a/src/x", "page"},
		{"**/*[!0-9]*.jpg", "2020/a.jpg", "2020/2.jpg"},
		{"/a[[:punct:]]b", "a.b|a:b", "a/b|a0b"},
		{"/a[+-9]b", "a+b|a.b|a0b", "a/b"},
		{"[!-a]", "b|0", "-|a"},
		{"~/src/*.pem", "*.pem|server.pem", "page"},
		{"/*/x", "a/x", "x|a/b/x"},
		{"build/", "build/junk|houses/build/plans", "tools/build"},
		{"/build/", "build/junk", "houses/build/plans"},
		{"./build/", "build/junk", "houses/build/plans"},
		{"/build", "build/junk", "houses/build/plans"},
		{"a/b/c", "a/b/c/d", "a/b/d"},
		{"*.jpg", "a.jpg", "b.JPG"},
		{"photo [1].jpg", "photo [1].jpg|a/photo [1].jpg", "photo 2.jpg"},
		{`photo \[1\].jpg`, "photo [1].jpg", "photo 1.jpg"},
		{"Box [2020]/*.{key,pem}", "Box [2020]/x.key|Box [2020]/x.pem", "Box [2020]/x.txt"},
		{"src/Box [2020]/[a-c].key", "Box [2020]/a.key", "Box [2020]/d.key"},
		{"notes [draft", "notes [draft", "notes"},
		{"{1F-2E}", "{1F-2E}", "1F-2E"},
		{"{a,b}", "{a,b}", "c"},
		{"!important", "!important", "important"},
		{"~$*", "~$letter.docx", "letter.docx"},
		{"caf\u00e9", "caf\u00e9|a/cafe\u0301|b/caf\xe9", "cafe"},
		{"src/cafe\u0301/x", "caf\u00e9/x", "cafe/x"},
		{"caf\xe9", "caf\xe9", "caf\xe8"},
		{"link/x", "real/x", "real/y|link -> real"},
		{"src/link", "link -> /etc", "x"},
		{"src/link/", "link -> /etc", "x"},
	} {
		want := strings.Split(c.out, "|")
		if strings.Contains(c.pattern, "{") && c.pattern != c.out { // not every alternative has a file
			c.pattern = "ignore " + c.pattern
		}
		if out, err := excluding(t, append(strings.Split(c.kept, "|"), want...), c.pattern); err != nil || !slices.Equal(out, want) {
			t.Errorf("%q leaves out %q, %v; want %q", c.pattern, out, err, want)
		}
	}
}

func TestAPatternWithTwoMeaningsUploadsNothing(t *testing.T) {
	for _, c := range []struct{ pattern, files string }{
		{"src/private", "private/diary|src/private/notes"},
		{"a/b", "a/b|deep/a/b"},
		{"a/b", "deep/a/b"},
		{"src/**/*.log", "a.log|src/b.log"},
		{"~/src/scan[12].tif", "scan[12].tif|scan1.tif"},
		{"/a**z", "a/b/z"},
		{"photo [1].jpg", "photo [1].jpg|photo 1.jpg"},
		{"{a,b}", "{a,b}|a"},
		{"src/link/", "real/x|link -> real"},
		// These match nothing, and look like mistakes.
		{"Private", "private/diary"},
		{"*.KEY", "x.key"},
		{"/diary/", "diary"},
		{"{1..99999999999999999999}", "x"},
		{"{1..2000}", "x"},
		{"diary/", "a/diary"},
		{"private\r", "private/diary"},
		{"'*.key'", "x.key"},
		{"*.key,*.pem", "x.pem"},
		{"*.key *.pem", "x.pem"},
		{`private\diary`, "private/diary"},
		{"$HOME/src/private", "private/diary"},
		{"*/private", "private/diary"},
		{"src", "x"},
		{"TOP", "x"},
		{".", "x"},
		{"", "x"},
		{"[", "x"},
		{"!x", "x"},
		{"- x", "x"},
		{strings.Repeat("{a,b}", 40), "x"},
	} {
		if out, err := excluding(t, strings.Split(c.files, "|"), c.pattern); !errors.Is(err, client.ErrBadInput) {
			t.Errorf("%q among %q leaves out %q, %v", c.pattern, c.files, out, err)
		}
	}
	if out, err := excluding(t, []string{"a/b", "deep/a/b", "x"}, "a/b", "/deep/a/b"); err != nil || len(out) != 2 {
		t.Errorf("with nothing in doubt, it leaves out %q, %v", out, err)
	}
}

func TestAPathFromAboveIsNotPassedOverInsideTheFolder(t *testing.T) {
	src := t.TempDir() + "/src"
	write(t, src+"/private/diary", nil)
	t.Chdir(src)
	a, m := newArchive()
	if _, err := a.Add(t.Context(), ".", "tree", AddOptions{Exclude: []string{"src/private"}}); !errors.Is(err, client.ErrBadInput) || m.puts > 0 {
		t.Errorf("it gives %v, after %d writes", err, m.puts)
	}
}

func TestAPatternThatMatchesNothingIsNamed(t *testing.T) {
	for pattern, named := range map[string]string{"secret": "secret", "*.{key,pem}": "*.pem", "/elsewhere/private": "/elsewhere/private"} {
		_, err := excluding(t, []string{"private/diary", "x.key"}, "x.*", pattern)
		if !errors.Is(err, client.ErrBadInput) || !strings.Contains(err.Error(), `"`+named+`"`) {
			t.Errorf("%q gives %v", pattern, err)
		}
	}
}

func TestAPatternHoldsForEverySpellingOfAName(t *testing.T) {
	for pattern, name := range map[string]string{
		"privé*":     "privé résum\xc3.txt",
		"/privé */x": "prive\u0301 résum\xc3/x",
		"résum\xc3*": "résumé",
		"cœur*":      "c\x9cur.txt",
		"caf??":      "café",
		"vie\u0302*": "vie\u0302\u0301t",
		"[éè]*":      "été\xff",
	} {
		if out, err := excluding(t, []string{name, "à voir"}, pattern); err != nil || !slices.Equal(out, []string{name}) {
			t.Errorf("%q leaves out %q, %v", pattern, out, err)
		}
	}
}

func TestAMistypedPatternPublishesNothing(t *testing.T) {
	files := []string{"private/diary", "donors.csv", "id.key", "main.c", "scan1.tiff"}
	for _, pattern := range []string{"privte", "privaet/", "Privat", "src/privtae", "/prvate", "**/privatte", "*.kye", "**/*.kye", "donors", "donor.csv"} {
		if _, err := excluding(t, files, pattern); !errors.Is(err, client.ErrBadInput) {
			t.Errorf("%q gives %v", pattern, err)
		}
	}
	for _, pattern := range []string{"*.tmp", "*.o", ".git", "node_modules", "scan2.tiff", "main/"} {
		if _, err := excluding(t, files, pattern); !errors.Is(err, client.ErrBadInput) {
			t.Errorf("%q gives %v", pattern, err)
		}
		if out, err := excluding(t, files, "ignore "+pattern, "ignore *.key"); err != nil || !slices.Equal(out, []string{"id.key"}) {
			t.Errorf("to ignore %q and the keys leaves out %q, %v", pattern, out, err)
		}
	}
}
