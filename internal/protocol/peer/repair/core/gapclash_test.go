package core_test

import (
	"testing"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	. "lanternpost.org/lanternpost/internal/protocol/peer/repair/repairtest"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/proof"
)

// Wholly new members save a plain write. The old ones then return, before the write-off or after it.
func TestARevisionThatIsOverwrittenInAnOpenGapIsAClash(t *testing.T) {
	if knownbug.Open(t, "repair-7401", "written off: false; no clash is reported") {
		return
	}
	for _, writtenOff := range []bool{true, false} {
		w, _ := NewWorld(t)
		original := w.Cohort.Commit("deed", 1, []byte("original"))
		p, ch := w.Rotate()[0], &w.Cohort.Charter
		if ch.Gap = (proof.Gap{To: ch.Term}); !writtenOff {
			ch.Gap.From = original.Charter.Term
		}
		ch.Members[0].Store, w.Epochs = p.Store.ID(), w.Epochs[:len(w.Epochs)-1]
		ch.Anchor = w.Epoch(ch.Hash())[0]
		w.Route.Charter = *ch
		Must(p.Accept(w.Cohort.Commit("deed", 1, []byte("usurper")), nil))
		Must(p.Accept(original, nil))
		if len(Found(findings.Clash, p)) == 0 {
			t.Fatalf("written off: %v; no clash is reported", writtenOff)
		}
	}
}
