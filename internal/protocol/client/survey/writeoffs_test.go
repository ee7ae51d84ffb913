package survey

import (
	"strings"
	"testing"

	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

func (w *world) writeOff(epoch proof.Term) {
	w.ledger.Status.Reports[record.WrittenOff]++
	w.reports = append(w.reports, record.Report{Number: uint64(len(w.reports) + 1), Term: epoch, Event: record.WrittenOff, Gap: proof.Gap{From: 3, To: epoch - 1}})
}

func TestVotersWhoLookAtDifferentTimesAreAdvisedTheSameMotion(t *testing.T) {
	for _, now := range []proof.Term{40, 41, 90} {
		w := newWorld(9)
		w.writeOff(9)
		w.writeOff(12)
		w.ledger.Status.Epoch = now
		if advice := strings.Join(must(w.Status(w.link)).Reasons, " "); !strings.Contains(advice, "acknowledge 12 ") || !strings.Contains(advice, "accept-gaps") {
			t.Errorf("in epoch %d: %s", now, advice)
		}
	}
}

func TestAnAcknowledgedWriteOffIsStillToldWithItsCure(t *testing.T) {
	w := newWorld(9)
	if gaps := must(w.Status(w.link)).LastingGaps(); gaps != "" {
		t.Error(gaps)
	}
	w.writeOff(9)
	w.showGap(proof.Gap{To: 8})
	w.ledger.Status.Acknowledged, w.ledger.Status.Accepted = 9, 1
	if s := must(w.Status(w.link)); s.State == Damaged || !strings.Contains(s.LastingGaps(), "accept-gaps") {
		t.Errorf("%+v, and %q", s.Verdict, s.LastingGaps())
	}
}

func TestDeadStewardsAreToBeStarted(t *testing.T) {
	for dead := 1; dead <= 4; dead++ {
		w := newWorld(9)
		w.killStewards(dead)
		w.Genesis.Seeds = []proof.Contact{w.peers[0].Contact()}
		if advice := strings.Join(must(w.Status(w.link)).Reasons, " "); !strings.Contains(advice, "Start each steward") {
			t.Errorf("with %d dead: %s", dead, advice)
		}
	}
}
