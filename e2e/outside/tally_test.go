package outside

import (
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"text/tabwriter"
)

// These are tallied as the rules are, but each is a step of a storm, and most wait for something.
const (
	resumes             = "work resumes"
	readBackAndRepaired = "all is read back and repaired"
	trueFindings        = "the findings are true"
	lossReported        = "a mass loss is reported"
	worksAfterLoss      = "work resumes after a write-off"
	stewardsBack        = "every steward is back"
	stamped             = "a saved revision gets its stamp"
	levelByMotion       = "the level rises at the third vote"
	survivesUpgrade     = "all outlasts the upgrade"
	omissionsReported   = "omissions are reported"
	foundersLeave       = "the founders leave"
	councilChanges      = "a steward is replaced"
	outlastsSigners     = "all outlasts its signers"
	gcKeepsTheNeeded    = "a folder is restored beside gc"
	cancelBringsBack    = "a cancel brings all back"
	spaceComesBack      = "erased bytes leave the disks"
	checkCoversAll      = "check finds every file"
	listingIsCurrent    = "a listing is current"
	exportIsWhole       = "an export is imported whole"
	prefixBinds         = "a grant keeps to its prefix"
	ownerIsReplaced     = "the recovery key replaces the owner"
	rotIsNamed          = "a rotten file is named and the rest restored"
	rotIsMended         = "check mends from a true copy only"
	readsWithoutLedger  = "reads go on without the ledger"
	objectIsWhole       = "an object is whole"
	objectIsCurrent     = "an object is current"
	falseUploadRefused  = "a false upload is refused"
	objectsOutlast      = "objects outlast their gateways"
	noCrash             = "no crash in a log"
)

var steps = []string{
	resumes, readBackAndRepaired, trueFindings, lossReported, worksAfterLoss, stewardsBack, stamped, levelByMotion, survivesUpgrade,
	omissionsReported, foundersLeave, councilChanges, outlastsSigners, noCrash,
	gcKeepsTheNeeded, cancelBringsBack, spaceComesBack, checkCoversAll, listingIsCurrent, exportIsWhole,
	prefixBinds, ownerIsReplaced, rotIsNamed, rotIsMended, readsWithoutLedger, objectIsWhole, objectIsCurrent, falseUploadRefused, objectsOutlast,
}

// bearsOn says which rows of docs/promise-list.md each rule and step is evidence for.
var bearsOn = map[string]string{
	"documented outcome":        "P27 P80",
	"proof verifies":            "P1 P3 P42",
	"a caveat exactly in doubt": "P28 P80",
	"anchored and unforked":     "P46a",
	"nothing invented":          "P3 P10 P37 P52 P83",
	"floor":                     "P2 P10 P83",
	"one proposal":              "P14",
	"fresh":                     "P10 P11 P22 P26 P27 P28 P83",
	"a gap is told":             "P31 P32 P80",
	"a miss has a gap":          "P31",
	"saved is not absent":       "P29",
	"a lost number has a gap":   "P31",
	"ordered":                   "P15",
	"no effect":                 "P16",
	"no going back":             "P15",
	"revoked stays out":         "P24",
	"condition held":            "P17",
	"condition held when read":  "P17",
	"an add has a rival":        "P18",
	"conflict is real":          "P18",

	"strict is confirmed":          "P27",
	"a doubt is told":              "P28 P80",
	"newest first":                 "P30",
	"a log reaches the newest":     "P30",
	"a log is whole":               "P30",
	"only a prune drops":           "P23 P29",
	"a prune is carried out":       "P23",
	"a number keeps its bytes":     "P29",
	"a saved file is not absent":   "P83",
	"a list is whole":              "P41",
	"a list invents nothing":       "P41",
	"where finds the newest":       "P78",
	"where calls no file lost":     "P78",
	"where accounts for each seat": "P78",

	"a documented verdict":            "P77",
	"not ok with a steward out":       "P75",
	"not ok with a seat empty":        "P75",
	"not ok after a write-off":        "P76",
	"not ok amid a gap":               "P75",
	"not ok while writes are refused": "P75",

	resumes:             "P19 P20 P54",
	readBackAndRepaired: "P4 P12 P13 P37 P50 P51 P54",
	trueFindings:        "P61 P66 P76",
	lossReported:        "P76 P79",
	worksAfterLoss:      "P32 P38",
	stewardsBack:        "P67",
	stamped:             "P46 P46a",
	levelByMotion:       "P71 P91",
	survivesUpgrade:     "P89",
	omissionsReported:   "P5 P62",
	foundersLeave:       "P58",
	councilChanges:      "P70",
	outlastsSigners:     "P6 P53 P58",
	gcKeepsTheNeeded:    "P37 P98",
	cancelBringsBack:    "P97",
	spaceComesBack:      "P99",
	checkCoversAll:      "P95",
	listingIsCurrent:    "P94",
	exportIsWhole:       "P73",
	prefixBinds:         "P100",
	ownerIsReplaced:     "P100",
	rotIsNamed:          "P39 P95",
	rotIsMended:         "P96",
	readsWithoutLedger:  "P65",
	objectIsWhole:       "P101",
	objectIsCurrent:     "P101 P102",
	falseUploadRefused:  "P103",
	objectsOutlast:      "P98 P101",
	noCrash:             "P10",
}

// A tally has what the judges of one process have found.
type tally struct {
	mu             sync.Mutex
	Judged, Broken map[string]int // by rule
	Counts, Faults map[string]int
}

var tallied tally

func (t *tally) increase(counts *map[string]int, name string, by int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if *counts == nil {
		*counts = map[string]int{}
	}
	(*counts)[name] += by
}

func (t *tally) add(rule string, judged, broken int) {
	t.increase(&t.Judged, rule, judged)
	t.increase(&t.Broken, rule, broken)
}

func (t *tally) count(what string, by int) { t.increase(&t.Counts, what, by) }
func (t *tally) fault(name string)         { t.increase(&t.Faults, name, 1) }

func (t *tally) merge(part *tally) {
	for into, from := range map[*map[string]int]map[string]int{&t.Judged: part.Judged, &t.Broken: part.Broken, &t.Counts: part.Counts, &t.Faults: part.Faults} {
		for name, count := range from {
			t.increase(into, name, count)
		}
	}
}

const held, brokenRow, notChecked = "held", "BROKEN", "not checked"

// verdict judges a row, and names the rules with how many cases each has judged.
func (t *tally) verdict(row string) (verdict, evidence string) {
	verdict = notChecked
	var rules []string
	for _, rule := range slices.Sorted(maps.Keys(bearsOn)) {
		switch {
		case !slices.Contains(strings.Fields(bearsOn[rule]), row):
		case t.Broken[rule] > 0:
			verdict, rules = brokenRow, append(rules, fmt.Sprintf("%s BROKE in %d of %d", rule, t.Broken[rule], t.Judged[rule]))
		case t.Judged[rule] > 0:
			if rules = append(rules, fmt.Sprint(rule, " ", t.Judged[rule])); verdict == notChecked {
				verdict = held
			}
		}
	}
	return verdict, strings.Join(rules, "; ")
}

func (t *tally) table(rows []promiseRow) string {
	var text strings.Builder
	table, verdicts := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0), map[string]int{}
	for _, row := range rows {
		verdict, evidence := t.verdict(row.id)
		verdicts[verdict]++
		fmt.Fprintf(table, "%s\t%.50s\t%s\t%s\n", row.id, row.text, verdict, evidence)
	}
	table.Flush()
	list := func(title string, counts map[string]int) {
		var parts []string
		for _, name := range slices.Sorted(maps.Keys(counts)) {
			parts = append(parts, fmt.Sprint(name, " ", counts[name]))
		}
		fmt.Fprintf(&text, "\n%s: %s.\n", title, strings.Join(parts, ", "))
	}
	list("Faults", t.Faults)
	list("Recorded", t.Counts)
	list("Promises", verdicts)
	return text.String()
}

type promiseRow struct{ id, text string }

func promiseRows(t *testing.T) (rows []promiseRow) {
	list, err := os.ReadFile("../../docs/promise-list.md")
	must(t, err)
	for _, m := range regexp.MustCompile(`(?m)^\| (P\d+\w?) \| (.*?) \|`).FindAllStringSubmatch(string(list), -1) {
		rows = append(rows, promiseRow{m[1], m[2]})
	}
	return rows
}

func TestEveryRuleBearsOnAPromiseThatIsListed(t *testing.T) {
	names := slices.AppendSeq(slices.Clone(steps), maps.Keys(lookRules))
	for _, rule := range rules {
		names = append(names, rule.name)
	}
	for _, rule := range inquiryRules {
		names = append(names, rule.name)
	}
	slices.Sort(names)
	if have := slices.Sorted(maps.Keys(bearsOn)); !slices.Equal(have, slices.Compact(names)) {
		t.Errorf("the table knows %q, and the rules are %q", have, names)
	}
	rows := promiseRows(t)
	for rule, ids := range bearsOn {
		for id := range strings.FieldsSeq(ids) {
			if !slices.ContainsFunc(rows, func(row promiseRow) bool { return row.id == id }) {
				t.Errorf("%q bears on %s, which is not listed", rule, id)
			}
		}
	}
}

func TestAPromiseHoldsOnlyIfItWasJudgedAndNoRuleBroke(t *testing.T) {
	var part, total tally
	part.add("floor", 5, 0)
	part.add("fresh", 5, 1)
	part.add("ordered", 0, 0)
	total.merge(&part)
	for row, want := range map[string]string{"P2": held, "P10": brokenRow, "P15": notChecked, "P8": notChecked} {
		if have, _ := total.verdict(row); have != want {
			t.Errorf("%s is %s, want %s", row, have, want)
		}
	}
}
