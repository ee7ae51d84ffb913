package lanternpost_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	codeBlock   = regexp.MustCompile("(?ms)^```.*?^```")
	linkTarget  = regexp.MustCompile(`\]\(([^):\s]+)\)`) // with no colon, so not a URL
	heading     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	notInAnchor = regexp.MustCompile(`[^\pL\pN _-]`)
)

// prose returns a Markdown file without its blocks of code.
func prose(t *testing.T, name string) string {
	text, err := os.ReadFile(name)
	if err != nil {
		t.Fatal(err)
	}
	return codeBlock.ReplaceAllString(string(text), "")
}

// anchors returns the names by which links can point to the headings of a text.
func anchors(text string) (names []string) {
	for _, h := range heading.FindAllStringSubmatch(text, -1) {
		names = append(names, strings.ReplaceAll(notInAnchor.ReplaceAllString(strings.ToLower(h[1]), ""), " ", "-"))
	}
	return names
}

func TestEveryLinkInTheDocumentsResolves(t *testing.T) {
	err := filepath.WalkDir(".", func(name string, _ fs.DirEntry, err error) error {
		if filepath.Base(name) == "node_modules" {
			return fs.SkipDir
		}
		if err != nil || filepath.Ext(name) != ".md" {
			return err
		}
		for _, link := range linkTarget.FindAllStringSubmatch(prose(t, name), -1) {
			file, anchor, _ := strings.Cut(link[1], "#")
			target := name
			if file != "" {
				target = filepath.Join(filepath.Dir(name), file)
			}
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s links to %s, which does not exist", name, link[1])
			} else if anchor != "" && !slices.Contains(anchors(prose(t, target)), anchor) {
				t.Errorf("%s links to %s, but there is no such heading", name, link[1])
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestTheJournalListsEveryEntry(t *testing.T) {
	const contents = "journal/README.md"
	list := prose(t, contents)
	decisions, _ := filepath.Glob("journal/*.md")
	bugs, _ := filepath.Glob("journal/bugs/*.md")
	for _, entry := range slices.Concat(decisions, bugs) {
		if entry = filepath.ToSlash(entry); entry != contents && !strings.Contains(list, "]("+strings.TrimPrefix(entry, "journal/")+")") {
			t.Errorf("%s does not list %s", contents, entry)
		}
	}
	_, bugLists, _ := strings.Cut(list, "\n## Bugs\n")
	for _, bug := range bugs {
		if n := strings.Count(bugLists, "](bugs/"+filepath.Base(bug)+")"); n != 1 {
			t.Errorf("%s has %s in its lists of bugs %d times, and not once", contents, bug, n)
		}
	}
}
