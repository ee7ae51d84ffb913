package fetch_test

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/fetch"
	. "lanternpost.org/lanternpost/internal/protocol/peer/repair/repairtest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// loseMany has a member report the loss of more revisions than its book has room for. The ledger takes what it files.
func loseMany(w *World, p *Peer, n int) []Revision {
	lost := w.Fill("lost", n, 1)
	p.Give(WithoutBytes(lost...)...)
	SweepFor(w, 2*time.Minute, 30*time.Second, p)
	for range n / findings.MaxPerKind {
		for Must(p.File(p.Link())) == 0 {
		}
		SweepFor(w, time.Minute, time.Minute, p)
	}
	return lost
}

// Thousands of revisions are stuck. A writer has nevertheless a handover's wait to bring a new one's bytes, however many writes follow it.
func TestANewProofIsNotOverdueBecauseManyOldOnesAre(t *testing.T) {
	slow.EvenIfShort(t)
	w, peers := NewWorld(t)
	r, p := w.Commit("atlas", 1, 100), peers[0]
	loseMany(w, p, 2100)
	Must(p.Accept(r.Proof, nil))
	Must(0, p.Store.SetCertificate(r.Cert))
	if SweepFor(w, w.Genesis.Timing.Handover.Std()/2, time.Second, p); ReportsLoss(p, r) {
		t.Error("it is overdue at once")
	}
	if SweepFor(w, 2*time.Minute, time.Minute, p); !ReportsLoss(p, r) {
		t.Error("it is not reported after its wait")
	}
}

// refuseBytes has some members answer every request for bytes with refusal, and claim to have all that they are asked about.
func refuseBytes(refusal wire.Message, members ...*Peer) {
	for _, p := range members {
		p.Lie = func(request wire.Message) wire.Message {
			switch m := request.(type) {
			case *wire.FetchBlocks, *wire.CopyPiece:
				return refusal
			case *wire.Survey:
				return &wire.Surveyed{Custody: slices.Repeat([]wire.Custody{wire.Has}, len(m.Holdings))}
			}
			return nil
		}
	}
}

// Three newcomers are enough to make the verdict damaged. The four others have every byte, and their uplinks are full for an hour.
func TestBytesThatMoreThanFMembersAreTooBusyToSendAreNotReportedLost(t *testing.T) {
	slow.EvenIfShort(t)
	for name, c := range map[string]struct {
		refusal wire.Message
		far     bool // three holders answer long after the rest
	}{
		"busy":     {refusal: wire.Fail(wire.ErrBusy)},
		"far":      {refusal: wire.Fail(wire.ErrBusy), far: true},
		"too late": {refusal: Stall},
	} {
		t.Run(name, func(t *testing.T) {
			w, peers := NewWorld(t)
			newcomers, holders := peers[:3], peers[3:]
			saved := []Revision{w.Commit("small", 1, 100, holders...), w.Commit("large", 1, 3*wire.PieceBytes, holders...)}
			refuseBytes(c.refusal, holders...)
			for i, p := range peers {
				p.Give(WithoutBytes(saved...)...)
				lie := p.Lie
				p.Lie = func(request wire.Message) wire.Message {
					if w.RoundTrip = 2 * time.Millisecond; c.far && i > 3 {
						w.RoundTrip = 200 * time.Millisecond
					}
					if lie == nil {
						return nil
					}
					return lie(request)
				}
			}
			w.Run(time.Hour, FetchBytes)
			if lost, backlog := Found(findings.Loss, peers...), newcomers[0].Backlog(); len(lost) > 0 || backlog.Stuck != 2 {
				t.Fatalf("there are %d reports of a loss, and the backlog is %+v", len(lost), backlog)
			}
			for _, p := range holders {
				p.Lie = nil
			}
			w.Run(time.Minute, FetchBytes)
			w.WantHeld(peers, saved...)
		})
	}
}

// The only holder may be honest and busy, and is waited for longer than a dead one. It may also be a liar, and so is not waited for without end.
func TestMembersThatPleadBusyPutOffTheReportOfALossOnlyForAWhile(t *testing.T) {
	for name, third := range map[string]func(*Peer){
		"the others lack the bytes": func(*Peer) {},
		"a third cannot read them":  func(p *Peer) { refuseBytes(wire.Fail(syscall.EIO), p) },
		"a third has let them rot":  func(p *Peer) { refuseBytes(wire.Fail(wire.ErrMissing), p) },
		"a third is busy with everything": func(p *Peer) {
			p.Lie = func(wire.Message) wire.Message { return wire.Fail(wire.ErrBusy) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, peers := NewWorld(t)
			lost, honest := w.Commit("atlas", 1, 100), peers[:4]
			for _, p := range honest {
				p.Give(WithoutBytes(lost)...)
			}
			third(peers[4])
			refuseBytes(wire.Fail(wire.ErrBusy), peers[5:]...)
			w.Run(3*w.Genesis.Timing.Handover.Std(), FetchBytes)
			if n := len(Found(findings.Loss, honest...)); n > 0 {
				t.Errorf("%d members have reported it too soon", n)
			}
			w.Run(4*w.Genesis.Timing.Handover.Std(), FetchBytes)
			if n := len(Found(findings.Loss, honest...)); n != len(honest) {
				t.Errorf("%d of %d honest members report the loss", n, len(honest))
			}
		})
	}
}

// A saved revision is lost only when more than f members have failed it, and those may go on saying that they have it.
func TestNoNumberOfMembersThatPleadBusyHidesALossForGood(t *testing.T) {
	for name, refusal := range map[string]wire.Message{"busy": wire.Fail(wire.ErrBusy), "too late": Stall} {
		t.Run(name, func(t *testing.T) {
			w, peers := NewWorld(t)
			lost, honest := w.Commit("atlas", 1, 100), peers[:4]
			for _, p := range honest {
				p.Give(WithoutBytes(lost)...)
			}
			refuseBytes(refusal, peers[4:]...)
			began := w.Clock
			SweepFor(w, 23*time.Hour, 10*time.Minute, honest...)
			if n := len(Found(findings.Loss, honest...)); n > 0 {
				t.Fatalf("%d members have reported it after %v", n, w.Clock.Sub(began))
			}
			SweepFor(w, began.Add(24*time.Hour).Sub(w.Clock), time.Minute, honest...)
			w.Run(began.Add(24*time.Hour+10*time.Minute).Sub(w.Clock), FetchBytes)
			if n := len(Found(findings.Loss, honest...)); n != len(honest) {
				t.Errorf("after a day, %d of %d honest members report the loss", n, len(honest))
			}
		})
	}
}

// The only holder is busy with a large revision. Meanwhile it sends all that it has claimed of a batch, which is half.
func TestAHolderThatSendsAllItClaimedOfABatchStillExcusesWhatItIsBusyWith(t *testing.T) {
	for name, lies := range map[string]bool{"honest": false, "it claims the other half too": true} {
		t.Run(name, func(t *testing.T) {
			w, peers := NewWorld(t)
			p, holder := peers[0], peers[1]
			large := w.Commit("large", 1, 3*wire.PieceBytes, holder)
			p.Give(WithoutBytes(large)...)
			holder.Lie = func(request wire.Message) wire.Message {
				switch m := request.(type) {
				case *wire.CopyPiece:
					return wire.Fail(wire.ErrBusy)
				case *wire.Survey:
					if lies {
						return &wire.Surveyed{Custody: slices.Repeat([]wire.Custody{wire.Has}, len(m.Holdings))}
					}
				}
				return nil
			}
			handover := w.Genesis.Timing.Handover.Std()
			w.Run(2*handover, FetchBytes)
			// Older revisions come in the pass that reports losses.
			held, lacked := w.Commit("note", 1, 100, holder), w.Commit("note", 2, 100)
			p.Give(WithoutBytes(held, lacked)...)
			w.Run(handover/2, FetchBytes)
			w.WantHeld(peers[:1], held)
			if lost := Found(findings.Loss, p); len(lost) > 0 != lies {
				t.Errorf("the losses reported are %v", lost)
			}
		})
	}
}

// Thousands of revisions have been lost for over a day. Then another is stuck, and its holders are busy.
func TestAnOldLossDoesNotUseUpTheDayForWhichManyOthersAreVouchedFor(t *testing.T) {
	slow.Test(t)
	w, peers := NewWorld(t)
	p := peers[0]
	loseMany(w, p, 2100)
	SweepFor(w, 25*time.Hour, time.Hour, p)
	r := w.Commit("atlas", 1, 100, peers[1:]...)
	p.Give(WithoutBytes(r)...)
	refuseBytes(wire.Fail(wire.ErrBusy), peers[1:]...)
	if SweepFor(w, 23*time.Hour, time.Hour, p); ReportsLoss(p, r) {
		t.Error("a loss is reported within the day")
	}
	if SweepFor(w, 3*time.Hour, time.Hour, p); !ReportsLoss(p, r) {
		t.Error("no loss is reported after a day")
	}
}

// Those that are too many to time get their turn as the others are reported.
func TestEveryLossIsReportedThoughTheyAreTooManyToTimeAtOnce(t *testing.T) {
	slow.Test(t)
	w, peers := NewWorld(t)
	for _, r := range loseMany(w, peers[0], fetch.MaxMissed+100) {
		if !ReportsLoss(peers[0], r) {
			t.Fatalf("%v is not reported", r.Ref())
		}
	}
}

// A member misses a revision once, and then does not try for two days. When it tries again, the holders are busy or away for a moment.
func TestTimeInWhichAMemberDidNotTryDoesNotCountTowardsALoss(t *testing.T) {
	const days = 48 * time.Hour
	for name, idle := range map[string]func(*World, *Peer){
		"it is not seated": func(w *World, p *Peer) {
			p.Knows = new(wire.Route)
			SweepFor(w, days, time.Hour, p)
			p.Knows = nil
		},
		"its seat is bare": func(w *World, p *Peer) {
			bare := true
			p.Config.Bare = func(proof.Prefix, proof.Key) bool { return bare }
			SweepFor(w, days, time.Hour, p)
			bare = false
		},
		"it is paused":  func(w *World, _ *Peer) { w.Clock = w.Clock.Add(days) },
		"it is stopped": func(w *World, p *Peer) { w.Clock = w.Clock.Add(days); p.Restart() },
	} {
		for _, away := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", away ", away), func(t *testing.T) {
				w, peers := NewWorld(t)
				p, r := peers[0], w.Commit("atlas", 1, 100, peers[1:]...)
				p.Give(WithoutBytes(r)...)
				refuseBytes(wire.Fail(wire.ErrBusy), peers[1:]...)
				SweepFor(w, time.Second, time.Second, p)
				idle(w, p)
				for _, holder := range peers[1:] {
					holder.Dead = away
				}
				if SweepFor(w, time.Second, time.Second, p); ReportsLoss(p, r) {
					t.Fatal("one sweep has reported a loss")
				}
				if SweepFor(w, 23*time.Hour, time.Hour, p); ReportsLoss(p, r) != away {
					t.Errorf("after 23 hours, that it reports a loss is %v", !away)
				}
			})
		}
	}
}

// At each new term a seat passes for bare, until the stewards have spoken of that term. Here terms come faster than the wait runs out.
func TestNewTermsDoNotPutOffTheReportOfALossForGood(t *testing.T) {
	w, peers := NewWorld(t)
	p, lost, wait := peers[0], w.Commit("atlas", 1, 100), w.Genesis.Timing.Handover.Std()
	p.Give(WithoutBytes(lost)...)
	bare := false
	p.Config.Bare = func(proof.Prefix, proof.Key) bool { return bare }
	for term := 1; term <= 12; term++ {
		bare = false
		if SweepFor(w, wait/4, wait/40, p); term < 4 && ReportsLoss(p, lost) {
			t.Fatalf("it is reported after %d quarters of the wait", term)
		}
		bare = true
		SweepFor(w, wait/2, wait/40, p)
	}
	if !ReportsLoss(p, lost) {
		t.Error("it is not reported after three times the wait")
	}
}

// Three liars plead busy for what is lost, and an honest member runs for only eight hours a day.
func TestRestartsDoNotPutOffTheReportOfALossForGood(t *testing.T) {
	w, peers := NewWorld(t)
	p, lost := peers[0], w.Commit("atlas", 1, 100)
	p.Give(WithoutBytes(lost)...)
	refuseBytes(wire.Fail(wire.ErrBusy), peers[4:]...)
	for day := 1; day <= 4; day++ {
		if SweepFor(w, 8*time.Hour-time.Minute, 10*time.Minute, p); ReportsLoss(p, lost) != (day == 4) {
			t.Fatalf("on day %d, that it reports the loss is %v", day, day != 4)
		}
		w.Clock = w.Clock.Add(16 * time.Hour)
		p.Restart()
	}
}

// A member misses a revision once, and then for two days stands still in the middle of a round, or has no room
// for the bytes that it is served. After that the holders are busy for one sweep.
func TestRoundsThatStandStillOrFailDoNotCountTowardsALoss(t *testing.T) {
	const days = 48 * time.Hour
	pauseAt := func(surveys int) func(*World, *Peer, []*Peer) {
		return func(w *World, p *Peer, holders []*Peer) {
			left, answer := surveys, holders[0].Lie
			holders[0].Lie = func(request wire.Message) wire.Message {
				if rpc.Is[*wire.Survey](request) {
					if left--; left == 0 {
						w.Clock = w.Clock.Add(days)
					}
				}
				return answer(request)
			}
			SweepFor(w, time.Second, time.Second, p)
		}
	}
	for name, idle := range map[string]func(*World, *Peer, []*Peer){
		"it is paused in the first pass":  pauseAt(1),
		"it is paused in the second pass": pauseAt(2),
		"its disk is full": func(w *World, p *Peer, holders []*Peer) {
			for _, holder := range holders {
				holder.Lie = nil
			}
			p.Disk.SetCapacity(16 << 10)
			p.Store.Full() // which measures the room
			for end := w.Clock.Add(days); w.Clock.Before(end); w.Clock = w.Clock.Add(10 * time.Minute) {
				_, _ = p.Fetch(p.Link())
			}
			refuseBytes(wire.Fail(wire.ErrBusy), holders...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, peers := NewWorld(t)
			p, r := peers[0], w.Commit("atlas", 1, 100, peers[1:]...)
			p.Give(WithoutBytes(r)...)
			refuseBytes(wire.Fail(wire.ErrBusy), peers[1:]...)
			SweepFor(w, time.Second, time.Second, p)
			idle(w, p, peers[1:])
			if SweepFor(w, time.Second, time.Second, p); ReportsLoss(p, r) {
				t.Fatal("one sweep has reported a loss")
			}
			if SweepFor(w, 23*time.Hour, time.Hour, p); ReportsLoss(p, r) {
				t.Error("a loss is reported within the day")
			}
			if SweepFor(w, 3*time.Hour, time.Hour, p); !ReportsLoss(p, r) {
				t.Error("no loss is reported after a day")
			}
		})
	}
}

// Every place is taken by a revision that has been vouched for all day. One that finds none has not had its wait.
func TestARevisionThatCannotBeTimedYetIsNotReported(t *testing.T) {
	w, peers := NewWorld(t)
	p, s := peers[0], new(fetch.Sweep)
	p.LoadMisses()
	for range 2 {
		for i := range fetch.MaxMissed {
			p.NoteMissed(s, proof.Ref{Block: proof.BlockID{byte(i), byte(i >> 8)}}, fetch.Vouched)
		}
		for _, e := range []fetch.Excuse{0, fetch.Pleaded, fetch.Vouched} {
			if p.NoteMissed(s, proof.Ref{Block: proof.BlockID{2: 1, 3: byte(e)}}, e) || p.Timed() != fetch.MaxMissed {
				t.Errorf("with excuse %d it is reported at once, or %d are timed", e, p.Timed())
			}
		}
		w.Clock = w.Clock.Add(2 * fetch.LongestVouching)
	}
}

// A slowLink is one on which some members drag out each answer to a request for bytes.
type slowLink struct {
	*Link
	draggers []*Peer
}

func (l slowLink) Ask(to proof.Contact, request wire.Message, timeout time.Duration) {
	if rpc.Is[*wire.FetchBlocks](request) && slices.ContainsFunc(l.draggers, func(p *Peer) bool { return p.ID == to.ID }) {
		defer func(usual time.Duration) { l.RoundTrip = usual }(l.RoundTrip)
		l.RoundTrip, timeout = rpc.Longest(0, wire.PieceBytes), rpc.Forever // the timeout stands still while bytes move
	}
	l.Link.Ask(to, request, timeout)
}

// Two liars claim a page of lost revisions, and trickle a refusal of each, so that every round takes hours.
// Writes go on, and so there is hardly any time between rounds.
func TestLiarsThatMakeRoundsLongDoNotPutOffTheReportOfALoss(t *testing.T) {
	w, peers := NewWorld(t)
	w.Genesis.Timing.Handover, w.Genesis.Timing.Reconcile = proof.PublicTiming().Handover, proof.PublicTiming().Reconcile
	p, liars, lost := peers[0], peers[1:3], w.Fill("lost", wire.MaxHoldings, wire.PieceBytes/2+1)
	p.Give(WithoutBytes(lost...)...)
	refuseBytes(wire.Fail(wire.ErrBusy), liars...)
	var longest time.Duration
	for end := w.Clock.Add(48 * time.Hour); len(Found(findings.Loss, p)) == 0; p.WakeFetch() {
		began := w.Clock
		if began.After(end) {
			t.Fatalf("no loss is reported in two days, with rounds of up to %v", longest)
		}
		wait := Must(p.Fetch(slowLink{p.Link(), liars}))
		longest, w.Clock = max(longest, w.Clock.Sub(began)), w.Clock.Add(wait)
	}
	if longest <= fetch.LongestRound {
		t.Errorf("the longest round took only %v", longest)
	}
}
