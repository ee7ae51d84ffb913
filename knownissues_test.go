package lanternpost_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

var (
	bugMark    = regexp.MustCompile(`knownbug\.Open(?:Timed)?\(t, "([^"]*)"`)
	limitMark  = regexp.MustCompile(`knownbug\.Limit(?:Timed)?\(t, "([^"]*)"`)
	bugLink    = regexp.MustCompile(`journal/bugs/([a-z]+-\d+)\.md`)
	knownIssue = regexp.MustCompile(`(?m)^- \[?([a-z]+-\d+)\]?`)
	testFunc   = regexp.MustCompile(`(?m)^func (Test\w+)\(`)
)

func eachTestFile(t *testing.T, visit func(name, source string)) {
	err := filepath.WalkDir(".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, "_test.go") {
			return err
		}
		source, err := os.ReadFile(name)
		visit(name, string(source))
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

// markedWith returns what the marks of one kind name, each with the file of one such test.
func markedWith(t *testing.T, mark *regexp.Regexp) map[string]string {
	bugs := map[string]string{}
	eachTestFile(t, func(name, source string) {
		for _, m := range mark.FindAllStringSubmatch(source, -1) {
			bugs[m[1]] = name
		}
	})
	return bugs
}

// section returns the text under one of a document's main headings.
func section(t *testing.T, name, title string) string {
	_, text, found := strings.Cut(prose(t, name), "\n## "+title+"\n")
	if !found {
		t.Fatalf("%s has no section %q", name, title)
	}
	text, _, _ = strings.Cut(text, "\n## ")
	return text
}

func TestTheKnownIssuesAndTheMarksNameTheSameBugs(t *testing.T) {
	const page = "README.md"
	marked, listed := markedWith(t, bugMark), map[string]bool{}
	for _, issue := range knownIssue.FindAllStringSubmatch(section(t, page, "Known issues"), -1) {
		listed[issue[1]] = true
		if marked[issue[1]] == "" {
			t.Errorf("%s is a known issue, but no test is marked with it", issue[1])
		}
	}
	for bug, file := range marked {
		if !listed[bug] {
			t.Errorf("%s marks a test with %s, which %s does not list", file, bug, page)
		}
	}
}

func TestTheThreatModelAndTheMarksNameTheSameLimits(t *testing.T) {
	marked, stated := markedWith(t, limitMark), map[string]bool{}
	for _, link := range bugLink.FindAllStringSubmatch(section(t, "docs/design.md", "Threat model"), -1) {
		stated[link[1]] = true
		if marked[link[1]] == "" {
			t.Errorf("the threat model names %s, but no test is marked with it as a limit", link[1])
		}
	}
	bugs := markedWith(t, bugMark)
	for limit, file := range marked {
		if !stated[limit] {
			t.Errorf("%s marks a test with the limit %s, which the threat model does not name", file, limit)
		}
		if bugs[limit] != "" {
			t.Errorf("%s is a limit in %s, and a bug in %s", limit, file, bugs[limit])
		}
	}
}

func TestEveryPromiseIsListedWithTestsThatExist(t *testing.T) {
	declared := map[string]bool{}
	eachTestFile(t, func(_, source string) {
		for _, m := range testFunc.FindAllStringSubmatch(source, -1) {
			declared[m[1]] = true
		}
	})
	checkPromises(t, "P", 108, declared)
	checkPromises(t, "N", 75, declared)
}

// checkPromises checks the rows whose numbers follow one letter.
func checkPromises(t *testing.T, letter string, want int, declared map[string]bool) {
	promiseRow := regexp.MustCompile(`(?m)^\| ` + letter + `(\d+[a-z]?) \|.*\| (.+) \|$`)
	rows := promiseRow.FindAllStringSubmatch(prose(t, "docs/promise-list.md"), -1)
	if len(rows) != want {
		t.Errorf("%d promises are listed under %s, and none of the %d may be dropped", len(rows), letter, want)
	}
	number := 0
	for _, row := range rows {
		if row[1] != strconv.Itoa(number)+"a" { // which follows the row whose number it shares
			if number++; row[1] != strconv.Itoa(number) {
				t.Errorf("row %d is %s%s", number, letter, row[1])
			}
		}
		for name := range strings.SplitSeq(row[2], ", ") {
			if !declared[strings.Trim(name, "`")] {
				t.Errorf("%s%s names %s, which is no test", letter, row[1], name)
			}
		}
	}
}
