package repair

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
)

// The newcomer's handover has ended with the quick members, before the one on a slow line had its turn.
func TestANewcomerAsksALeaverThatItsHandoverDidNotMeet(t *testing.T) {
	w, old := newWorld(t)
	saved := w.commit("atlas", 1, 100, old[6])
	peers := w.rotate(old[:6:6]...)
	newcomer := peers[6]
	for _, p := range peers {
		p.give(withoutBytes(saved)...)
	}
	must(0, newcomer.pull(peers[:5]))
	must(newcomer.Inherit(newcomer.link()))
	w.run(2*w.Genesis.Timing.Handover.Std(), fetchBytes)
	if newcomer.hasWaited(saved.ref()) {
		t.Error("it has given the revision up, though a leaver serves the bytes")
	}
}

// unmetLeaver returns a newcomer that lacks the bytes of a revision, as all members do, and a leaver that it has not met.
func unmetLeaver(t *testing.T) (w *world, newcomer, leaver *peer, saved revision) {
	w, old := newWorld(t)
	saved = w.commit("atlas", 1, 100)
	peers := w.rotate(old[:6:6]...)
	for _, p := range peers {
		p.give(withoutBytes(saved)...)
	}
	return w, peers[6], old[6], saved
}

// The whole wait passes between two sweeps, so the leaver is found just when the report is due.
func TestALeaverThatIsFoundLateIsTriedBeforeALossIsReported(t *testing.T) {
	w, newcomer, leaver, saved := unmetLeaver(t)
	leaver.give(saved)
	for range 6 {
		must(newcomer.Fetch(newcomer.link()))
		if w.now = w.now.Add(w.Genesis.Timing.Handover.Std()); newcomer.hasWaited(saved.ref()) {
			t.Fatal("it has given the revision up, though a leaver serves the bytes")
		}
	}
	w.wantHeld([]*peer{newcomer}, saved)
}

func TestAnUnmetLeaverThatIsDeadOrLiesDoesNotHideALoss(t *testing.T) {
	for name, c := range map[string]struct {
		survey, other wire.Message // what it answers, if not the truth
		waits         time.Duration
	}{
		"has nothing": {nil, nil, 1},
		"dead":        {stall, stall, 1},
		"stalls":      {nil, stall, 1},
		"busy":        {wire.Fail(wire.ErrBusy), wire.Fail(wire.ErrBusy), busyWaits},
	} {
		t.Run(name, func(t *testing.T) {
			w, newcomer, leaver, saved := unmetLeaver(t)
			leaver.lie = func(request wire.Message) wire.Message {
				if _, ok := request.(*wire.Survey); ok {
					return c.survey
				}
				return c.other
			}
			// The report comes with the first sweep after the wait.
			began, limit := w.now, c.waits*w.Genesis.Timing.Handover.Std()+w.Genesis.Timing.Reconcile.Std()+2*callTimeout
			for ; !reportsLoss(newcomer, saved) && w.now.Sub(began) <= limit; w.now = w.now.Add(20 * time.Millisecond) {
				newcomer.step(fetchBytes)
			}
			if took := w.now.Sub(began); took > limit {
				t.Errorf("no loss was reported within %v", limit)
			}
		})
	}
}

// The members leave one by one, so the last newcomer has shared no term with any of them, and took over from only the last.
func TestBusyLeaversPutOffAReportForLongOnlyIfMoreThanFVouch(t *testing.T) {
	for name, c := range map[string]struct {
		leavers, members int // who claim the bytes, and are too busy to send them
		reported         bool
	}{
		"three leavers":               {3, 0, false},
		"two leavers":                 {2, 0, true},
		"two leavers and two members": {2, 2, true},
	} {
		t.Run(name, func(t *testing.T) {
			w, old := newWorld(t)
			saved, peers := w.commit("atlas", 1, 100, old[7-c.leavers:]...), old
			for range old {
				peers = w.rotate(peers[1:7:7]...)
				for _, p := range peers {
					p.noteDeparted(w.route)
				}
			}
			for _, p := range peers {
				p.give(withoutBytes(saved)...)
			}
			refuseBytes(wire.Fail(wire.ErrBusy), old[7-c.leavers:]...)
			refuseBytes(wire.Fail(wire.ErrBusy), peers[:c.members]...)
			w.run(2*busyWaits*w.Genesis.Timing.Handover.Std(), fetchBytes)
			for i, p := range peers[c.members:] {
				if got := p.hasWaited(saved.ref()); got != c.reported {
					t.Errorf("member %d: reported is %v", c.members+i, got)
				}
			}
		})
	}
}
