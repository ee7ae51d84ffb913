package survey

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

var owner = proof.Key{0xab, 0xcd}

func missing(kind findings.Kind, i int) findings.Finding {
	name := fmt.Sprint("page", i)
	return findings.Finding{
		Kind: kind, Label: findings.Label{Collection: owner, Name: name}, Count: 1,
		Ref: proof.Ref{Block: proof.NewBlockID(owner, name), Revision: proof.Revision{Term: 1, Seq: uint64(1 + i)}},
	}
}

// miss has a member report so many revisions, of which its book has the first.
func (w *world) miss(id proof.Key, kind findings.Kind, n int) {
	w.lies[id] = func(request wire.Message) wire.Message {
		switch m := request.(type) {
		case *wire.ListFindings:
			return &wire.Findings{Findings: []findings.Finding{missing(kind, 0)}, Missing: true}
		case *wire.ListMissing:
			page := new(wire.Missing)
			for i := int(m.After.Revision.Seq); i < n && page.Next.IsZero(); i++ {
				if page.Findings = append(page.Findings, missing(kind, i)); len(page.Findings) == wire.MaxMissing {
					page.Next = missing(kind, i).Ref
				}
			}
			return page
		}
		return w.truth(id, request)
	}
}

func TestEveryLossIsNamedThoughNoBookOrLedgerHasRoomForThem(t *testing.T) {
	const n = maxPerKind + 100
	w := newWorld(7)
	for _, p := range w.peers[:3] {
		w.miss(p.ID, findings.Loss, n)
	}
	s := must(w.Status(w.link))
	unnamed := slices.ContainsFunc(s.Findings, func(f Finding) bool { return f.Name == "" || f.Reporters != 3 })
	if s.State != Damaged || s.Lost != n || len(s.Findings) != n || unnamed {
		t.Errorf("%+v, with %d lost and %d findings; that some lack a name or a reporter is %v", s.Verdict, s.Lost, len(s.Findings), unnamed)
	}
}

func TestALiarWithEndlessLossesCostsOnlyALimitedTime(t *testing.T) {
	w := newWorld(7)
	w.lies[w.peers[0].ID] = func(request wire.Message) wire.Message {
		switch request.(type) {
		case *wire.ListFindings:
			return &wire.Findings{Missing: true}
		case *wire.ListMissing:
			return &wire.Missing{Findings: []findings.Finding{missing(findings.Loss, 0)}, Next: missing(findings.Loss, 0).Ref}
		}
		return w.truth(w.peers[0].ID, request)
	}
	began := w.link.Now()
	if s := must(w.Status(w.link)); s.State != OK || s.Findings[0].Reporters != 1 || w.link.Now().Sub(began) > longLimit {
		t.Errorf("after %v: %+v, %+v", w.link.Now().Sub(began), s.Verdict, s.Findings)
	}
}

func TestAnUnbackedProofMakesTheVerdictDegradedAndNamesItsCollection(t *testing.T) {
	w := newWorld(7)
	for i, p := range w.peers[:3] {
		w.miss(p.ID, findings.Unbacked, 2)
		s := must(w.Status(w.link))
		if named := strings.Contains(strings.Join(s.Reasons, " "), owner.String()); named != (i == 2) || named && (s.State != Degraded || s.Unbacked != 2) {
			t.Errorf("with %d reporters: %+v", i+1, s.Verdict)
		}
	}
	w.filed = []record.Filed{{Finding: record.Bare(missing(findings.Loss, 0)), Confirmed: true}}
	if s := must(w.Status(w.link)); s.State != Damaged || s.Lost != 1 || s.Unbacked != 1 || len(s.Findings) != 2 {
		t.Errorf("when earlier members have filed one as lost: %+v, %+v", s.Verdict, s.Findings)
	}
}

func TestLossesThatTheLedgerOnlyCountsAreDamageOnceMembersNameThemAndUntilTheyAreAcknowledged(t *testing.T) {
	w := newWorld(7)
	w.filed = []record.Filed{{Finding: findings.LossesUnder(proof.Prefix{}), Confirmed: true}}
	if s := must(w.Status(w.link)); s.State != Degraded || s.Spilled != 1 || s.Lost != 0 || s.LacksNothing(w.Genesis) {
		t.Errorf("with no member to name them: %+v", s)
	}
	for _, p := range w.peers[:3] {
		w.miss(p.ID, findings.Loss, 5)
	}
	if s := must(w.Status(w.link)); s.State != Damaged || s.Spilled != 1 || s.Lost != 5 {
		t.Errorf("once members name them: %+v", s)
	}
	w.filed[0].Acknowledged = true
	if s := must(w.Status(w.link)); s.State == Damaged {
		t.Errorf("once they are acknowledged: %+v", s.Verdict)
	}
}
