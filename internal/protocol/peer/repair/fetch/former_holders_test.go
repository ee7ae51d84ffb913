package fetch_test

import (
	"testing"
	"time"

	. "lanternpost.org/lanternpost/internal/protocol/peer/repair/repairtest"
	"lanternpost.org/lanternpost/internal/wire/findings"
)

func TestAMemberThatRestartsStillAsksTheFormerHolders(t *testing.T) {
	w, old := NewWorld(t)
	revisions := w.Fill("block", 5, 20000, old...)
	p := w.Rotate()[0]
	Must(0, p.PullFrom(old))
	if p.Holds(revisions...) > 0 {
		t.Fatal("the handover has brought the bytes")
	}
	p.TookOver(&w.Route.Charter.Charter, true)
	p.Restart()
	for _, other := range w.Peers[len(old)+1:] {
		other.Dead = true
	}
	w.Run(2*time.Minute, FetchBytes)
	if w.WantHeld([]*Peer{p}, revisions...); len(Found(findings.Loss, p)) > 0 {
		t.Error("it reports as lost what seven running peers hold")
	}
}
