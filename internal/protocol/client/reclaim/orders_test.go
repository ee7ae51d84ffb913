package reclaim_test

import (
	"fmt"
	"strings"
	"testing"

	"lanternpost.org/lanternpost/internal/protocol/common/retention"
	"lanternpost.org/lanternpost/proof"
)

// A story has a letter for each revision: w writes, p prunes all before the newest revision, d deletes, and x deletes and prunes as S3 does.
// A capital is void. The orders of those after the bar are cancelled.
func TestACancelOfSomeOrdersIsOneWrite(t *testing.T) {
	for story, want := range map[string]string{
		"ww|d":     "live",
		"wwp|d":    "live, hides below 2",
		"wwp|wp":   "live, hides below 2",
		"wwP|d":    "live, void hides below 2",
		"wwpwP|d":  "live, void hides below 4",
		"wwPwp|d":  "live, hides below 4",
		"wwd|p":    "deleted, deletes",
		"wwD|p":    "deleted, void deletes",
		"wwpd|p":   "deleted, deletes, hides below 2",
		"wwPd|p":   "deleted, void deletes, void hides below 2",
		"wwpD|p":   "deleted, void deletes, void hides below 2",
		"wwx|d":    "deleted, deletes, hides below 3",
		"wwpwd|wd": "live, hides below 2",
	} {
		const name = "letter"
		s, newSweep := buriedAndNeededAgain(t)
		numbers, kept := make(map[proof.Revision]int), 0
		for i, letter := range strings.Replace(story, "|", "", 1) {
			var change, newest proof.Change
			var last proof.Revision
			if log := s.logs[name]; len(log) > 0 {
				newest, last = log[0].Proof().Proposal.Change, log[0].Revision()
			}
			switch strings.ToLower(string(letter)) {
			case "p":
				change = proof.Change{HideBelow: last, Deleted: newest.Deleted}
			case "d":
				change.Deleted = true
			case "x":
				change = proof.Change{HideBelow: last.Next(), Deleted: true}
			}
			if letter < 'a' {
				copy(change.ID[:], retention.DisownedMark)
			}
			s.Write(name, change, last)
			if numbers[s.logs[name][0].Revision()] = i + 1; i+1 == strings.Index(story, "|") {
				kept = i + 1
			}
		}
		// The choice is asked about the orders from the newest down.
		left, before := 0, len(s.logs[name])
		for _, o := range retention.Standing(s.logs[name]) {
			if numbers[o.Revision] > kept {
				left++
			}
		}
		sweep, picked := newSweep(), left
		sweep.Only = name
		n, err := sweep.Cancel(func(proof.Key, proof.Time) bool { left--; return left >= 0 })
		if n != picked || err != nil || len(s.logs[name]) != before+1 {
			t.Errorf("%s: %d of %d orders are cancelled, by %d writes: %v", story, n, picked, len(s.logs[name])-before, err)
		}
		got := map[bool]string{false: "live", true: "deleted"}[s.logs[name][0].Proof().Proposal.Deleted]
		for _, o := range retention.Standing(s.logs[name]) {
			void := map[bool]string{true: "void "}[o.Disowned]
			if !o.Hides {
				got += ", " + void + "deletes"
			} else if o.Below.Term > 0 {
				got += fmt.Sprint(", ", void, "hides below ", numbers[o.Below])
			}
		}
		if got != want {
			t.Errorf("%s leaves %q, want %q", story, got, want)
		}
	}
}
