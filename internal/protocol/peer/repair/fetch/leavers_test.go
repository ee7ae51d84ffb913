package fetch_test

import (
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/fetch"
	. "lanternpost.org/lanternpost/internal/protocol/peer/repair/repairtest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// The newcomer's handover has ended with the quick members, before the one on a slow line had its turn.
func TestANewcomerAsksALeaverThatItsHandoverDidNotMeet(t *testing.T) {
	w, old := NewWorld(t)
	saved := w.Commit("atlas", 1, 100, old[6])
	peers := w.Rotate(old[:6:6]...)
	newcomer := peers[6]
	for _, p := range peers {
		p.Give(WithoutBytes(saved)...)
	}
	Must(0, newcomer.PullFrom(peers[:5]))
	Must(newcomer.Expire(newcomer.Link()))
	w.Run(2*w.Genesis.Timing.Handover.Std(), FetchBytes)
	if newcomer.HasWaited(saved.Ref()) {
		t.Error("it has given the revision up, though a leaver serves the bytes")
	}
}

// unmetLeaver returns a newcomer that lacks the bytes of a revision, as all members do, and a leaver that it has not met.
func unmetLeaver(t *testing.T) (w *World, newcomer, leaver *Peer, saved Revision) {
	w, old := NewWorld(t)
	saved = w.Commit("atlas", 1, 100)
	peers := w.Rotate(old[:6:6]...)
	for _, p := range peers {
		p.Give(WithoutBytes(saved)...)
	}
	return w, peers[6], old[6], saved
}

// The whole wait passes between two sweeps, so the leaver is found just when the report is due.
func TestALeaverThatIsFoundLateIsTriedBeforeALossIsReported(t *testing.T) {
	w, newcomer, leaver, saved := unmetLeaver(t)
	leaver.Give(saved)
	for range 6 {
		Must(newcomer.Fetch(newcomer.Link()))
		if w.Clock = w.Clock.Add(w.Genesis.Timing.Handover.Std()); newcomer.HasWaited(saved.Ref()) {
			t.Fatal("it has given the revision up, though a leaver serves the bytes")
		}
	}
	w.WantHeld([]*Peer{newcomer}, saved)
}

func TestAnUnmetLeaverThatIsDeadOrLiesDoesNotHideALoss(t *testing.T) {
	for name, c := range map[string]struct {
		survey, other wire.Message // what it answers, if not the truth
		waits         time.Duration
	}{
		"has nothing": {nil, nil, 1},
		"dead":        {Stall, Stall, 1},
		"stalls":      {nil, Stall, 1},
		"busy":        {wire.Fail(wire.ErrBusy), wire.Fail(wire.ErrBusy), fetch.BusyWaits},
	} {
		t.Run(name, func(t *testing.T) {
			w, newcomer, leaver, saved := unmetLeaver(t)
			leaver.Lie = func(request wire.Message) wire.Message {
				if _, ok := request.(*wire.Survey); ok {
					return c.survey
				}
				return c.other
			}
			// The report comes with the first sweep after the wait.
			began, limit := w.Clock, c.waits*w.Genesis.Timing.Handover.Std()+w.Genesis.Timing.Reconcile.Std()+2*core.CallTimeout
			for ; !ReportsLoss(newcomer, saved) && w.Clock.Sub(began) <= limit; w.Clock = w.Clock.Add(20 * time.Millisecond) {
				newcomer.Step(FetchBytes)
			}
			if took := w.Clock.Sub(began); took > limit {
				t.Errorf("no loss was reported within %v", limit)
			}
		})
	}
}

// The members leave one by one, so the last newcomer has shared no term with any of them, and took over from only the last.
func TestBusyLeaversPutOffAReportForLongOnlyIfMoreThanFVouchOrOneShowsTheBytes(t *testing.T) {
	for name, c := range map[string]struct {
		leavers, members  int // who claim the bytes, and are too busy to send them
		samples, reported bool
	}{
		"three leavers":                 {3, 0, false, false},
		"two leavers":                   {2, 0, false, true},
		"two leavers and two members":   {2, 2, false, true},
		"one leaver that gives samples": {1, 0, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			w, old := NewWorld(t)
			saved, peers := w.Commit("atlas", 1, 100, old[7-c.leavers:]...), old
			for range old {
				peers = w.Rotate(peers[1:7:7]...)
				for _, p := range peers {
					p.NoteDeparted(w.Route)
				}
			}
			for _, p := range peers {
				p.Give(WithoutBytes(saved)...)
			}
			refuseBytes(wire.Fail(wire.ErrBusy), old[7-c.leavers:]...)
			refuseBytes(wire.Fail(wire.ErrBusy), peers[:c.members]...)
			if !c.samples {
				for _, p := range old {
					refuseSamples(p)
				}
			}
			w.Run(2*fetch.BusyWaits*w.Genesis.Timing.Handover.Std(), FetchBytes)
			for i, p := range peers[c.members:] {
				if got := p.HasWaited(saved.Ref()); got != c.reported {
					t.Errorf("member %d: reported is %v", c.members+i, got)
				}
			}
		})
	}
}

// refuseSamples has a peer plead busy for those too, whatever else it does.
func refuseSamples(p *Peer) {
	rest := p.Lie
	p.Lie = func(request wire.Message) wire.Message {
		if rpc.Is[*wire.AskSample](request) {
			return wire.Fail(wire.ErrBusy)
		} else if rest == nil {
			return nil
		}
		return rest(request)
	}
}

// slowLeaver returns a newcomer that lacks the bytes of some revisions, as all members do, and the only leaver that has them.
// Its full uplink gives one reply to all of repair's requests.
func slowLeaver(t *testing.T, reply wire.Message) (w *World, newcomer, leaver *Peer, saved []Revision) {
	w, old := NewWorld(t)
	saved = w.Fill("page", 3, 100, old[6])
	peers := w.Rotate(old[:6:6]...)
	for _, p := range peers {
		p.Give(WithoutBytes(saved...)...)
	}
	newcomer, leaver = peers[6], old[6]
	newcomer.Former.Remember(core.Seat{Prefix: w.Route.Charter.Prefix, Member: proof.Contact{ID: leaver.ID}})
	leaver.Lie = func(request wire.Message) wire.Message {
		if wire.ClassOf(request) == wire.Repair {
			return reply
		}
		return nil
	}
	return w, newcomer, leaver, saved
}

func TestALeaverThatShowsTheBytesPutsOffAReportForADayAndNoLonger(t *testing.T) {
	for name, reply := range map[string]wire.Message{"busy": wire.Fail(wire.ErrBusy), "too late": Stall} {
		t.Run(name, func(t *testing.T) {
			w, newcomer, _, saved := slowLeaver(t, reply)
			if SweepFor(w, 23*time.Hour, 10*time.Minute, newcomer); len(Found(findings.Loss, newcomer)) > 0 {
				t.Fatal("it reports a loss, though a leaver has the bytes")
			}
			if SweepFor(w, 3*time.Hour, 10*time.Minute, newcomer); len(Found(findings.Loss, newcomer)) != len(saved) {
				t.Error("nobody has sent the bytes in a day, and it does not report that")
			}
		})
	}
}

// The leaver's pause uses up more than the wait of a holder that pleads busy, all between two sweeps.
func TestALeaverThatHasResumedGetsNoLossReportedForItsPause(t *testing.T) {
	w, newcomer, leaver, _ := slowLeaver(t, wire.Fail(wire.ErrBusy))
	leaver.Dead = true
	SweepFor(w, time.Second, (fetch.BusyWaits+1)*w.Genesis.Timing.Handover.Std(), newcomer)
	leaver.Dead = false
	if SweepFor(w, time.Second, time.Second, newcomer); len(Found(findings.Loss, newcomer)) > 0 {
		t.Error("it reports a loss, though every peer runs")
	}
}

func TestAMemberThatHasReportedALossNamesALeaverOnlyWhileItShowsTheBytes(t *testing.T) {
	w, newcomer, leaver, saved := slowLeaver(t, wire.Fail(wire.ErrBusy))
	for _, dead := range []bool{true, false, true} {
		leaver.Dead = dead
		SweepFor(w, 3*w.Genesis.Timing.WriteOff.Std(), w.Genesis.Timing.WriteOff.Std()/5, newcomer)
		named := slices.ContainsFunc(newcomer.Sample(saved[0]).Former, func(c proof.Contact) bool { return c.ID == leaver.ID })
		if !ReportsLoss(newcomer, saved[0]) || named == dead {
			t.Errorf("that the leaver is dead is %v, that it is named is %v, and the losses are %v", dead, named, Found(findings.Loss, newcomer))
		}
	}
}
