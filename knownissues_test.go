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
	mark       = regexp.MustCompile(`knownbug\.Open(?:Timed)?\(t, "([^"]*)"`)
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

// markedBugs returns the bugs whose tests are expected to fail, each with the file of one such test.
func markedBugs(t *testing.T) map[string]string {
	bugs := map[string]string{}
	eachTestFile(t, func(name, source string) {
		for _, m := range mark.FindAllStringSubmatch(source, -1) {
			bugs[m[1]] = name
		}
	})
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

func TestEveryPromiseIsListedWithTestsThatExist(t *testing.T) {
	declared := map[string]bool{}
	eachTestFile(t, func(_, source string) {
		for _, m := range testFunc.FindAllStringSubmatch(source, -1) {
			declared[m[1]] = true
		}
	})
	checkPromises(t, "P", 95, declared)
	checkPromises(t, "N", 69, declared)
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
