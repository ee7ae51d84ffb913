package repair

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire/findings"
)

func TestAMemberThatRestartsStillAsksTheFormerHolders(t *testing.T) {
	w, old := newWorld(t)
	revisions := w.fill("block", 5, 20000, old...)
	p := w.rotate()[0]
	must(0, p.pull(old))
	if p.holds(revisions...) > 0 {
		t.Fatal("the handover has brought the bytes")
	}
	p.TookOver(&w.route.Charter.Charter, true)
	p.restart()
	for _, other := range w.peers[len(old)+1:] {
		other.dead = true
	}
	w.run(2*time.Minute, fetchBytes)
	if w.wantHeld([]*peer{p}, revisions...); len(found(findings.Loss, p)) > 0 {
		t.Error("it reports as lost what seven running peers hold")
	}
}
