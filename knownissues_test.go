package lanternpost_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var (
	mark       = regexp.MustCompile(`knownbug\.Open(?:Timed)?\(t, ([^)]*)\)`)
	bugName    = regexp.MustCompile(`[a-z]+-\d+`)
	knownIssue = regexp.MustCompile(`(?m)^- \[?([a-z]+-\d+)\]?`)
)

// markedBugs returns the bugs whose tests are expected to fail, each with the file of one such test.
func markedBugs(t *testing.T) map[string]string {
	bugs := map[string]string{}
	err := filepath.WalkDir(".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, "_test.go") {
			return err
		}
		source, err := os.ReadFile(name)
		for _, m := range mark.FindAllStringSubmatch(string(source), -1) {
			for _, bug := range bugName.FindAllString(m[1], -1) {
				bugs[bug] = name
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return bugs
}

func TestTheKnownIssuesAndTheMarksNameTheSameBugs(t *testing.T) {
	_, section, found := strings.Cut(prose(t, "README.md"), "\n## Known issues\n")
	if !found {
		t.Fatal("the README has no known issues")
	}
	section, _, _ = strings.Cut(section, "\n## ")

	marked, listed := markedBugs(t), map[string]bool{}
	for _, issue := range knownIssue.FindAllStringSubmatch(section, -1) {
		listed[issue[1]] = true
		if marked[issue[1]] == "" {
			t.Errorf("%s is a known issue, but no test is marked with it", issue[1])
		}
	}
	for bug, file := range marked {
		if !listed[bug] {
			t.Errorf("%s marks a test with %s, which is not among the README's known issues", file, bug)
		}
	}
}
