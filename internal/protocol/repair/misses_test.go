package repair

import (
	"fmt"
	"maps"
	"slices"
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// sweepFor has some peers make one sweep each at intervals, for a while. It is quicker than run.
func sweepFor(w *world, d, interval time.Duration, peers ...*peer) {
	for end := w.now.Add(d); w.now.Before(end); w.now = w.now.Add(interval) {
		for _, p := range peers {
			for must(p.Fetch(p.link())) == 0 {
				if !slices.ContainsFunc(slices.Collect(maps.Values(p.fetcher.sweeps)), func(s *sweep) bool { return s.running }) {
					break
				}
			}
		}
	}
}

// loseMany has a member report the loss of more revisions than its book has room for. The ledger takes what it files.
func loseMany(w *world, p *peer, n int) []revision {
	lost := w.fill("lost", n, 1)
	p.give(withoutBytes(lost...)...)
	sweepFor(w, 2*time.Minute, 30*time.Second, p)
	for range n / findings.MaxPerKind {
		for must(p.File(p.link())) == 0 {
		}
		sweepFor(w, time.Minute, time.Minute, p)
	}
	return lost
}

func reportsLoss(p *peer, r revision) bool {
	return p.book.Names(findings.Finding{Kind: findings.Loss, Ref: r.ref()})
}

// Thousands of revisions are stuck. A writer has nevertheless a handover's wait to bring a new one's bytes, however many writes follow it.
func TestANewProofIsNotOverdueBecauseManyOldOnesAre(t *testing.T) {
	slow.EvenIfShort(t)
	w, peers := newWorld(t)
	r, p := w.commit("atlas", 1, 100), peers[0]
	loseMany(w, p, 2100)
	must(p.Accept(r.proof, nil))
	must(0, p.store.SetCertificate(r.cert))
	p.arrivals.Clear()
	if sweepFor(w, w.Genesis.Timing.Handover.Std()/2, time.Second, p); reportsLoss(p, r) {
		t.Error("it is overdue at once")
	}
	if sweepFor(w, 2*time.Minute, time.Minute, p); !reportsLoss(p, r) {
		t.Error("it is not reported after its wait")
	}
}

// refuseBytes has some members answer every request for bytes with refusal, and claim to have all that they are asked about.
func refuseBytes(refusal wire.Message, members ...*peer) {
	for _, p := range members {
		p.lie = func(request wire.Message) wire.Message {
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
		"too late": {refusal: stall},
	} {
		t.Run(name, func(t *testing.T) {
			w, peers := newWorld(t)
			newcomers, holders := peers[:3], peers[3:]
			saved := []revision{w.commit("small", 1, 100, holders...), w.commit("large", 1, 3*wire.PieceBytes, holders...)}
			refuseBytes(c.refusal, holders...)
			for i, p := range peers {
				p.give(withoutBytes(saved...)...)
				lie := p.lie
				p.lie = func(request wire.Message) wire.Message {
					if w.roundTrip = 2 * time.Millisecond; c.far && i > 3 {
						w.roundTrip = 200 * time.Millisecond
					}
					if lie == nil {
						return nil
					}
					return lie(request)
				}
			}
			w.run(time.Hour, fetchBytes)
			if lost, backlog := found(findings.Loss, peers...), newcomers[0].Backlog(); len(lost) > 0 || backlog.Stuck != 2 {
				t.Fatalf("there are %d reports of a loss, and the backlog is %+v", len(lost), backlog)
			}
			for _, p := range holders {
				p.lie = nil
			}
			w.run(time.Minute, fetchBytes)
			w.wantHeld(peers, saved...)
		})
	}
}

// The only holder may be honest and busy, and is waited for longer than a dead one. It may also be a liar, and so is not waited for without end.
func TestMembersThatPleadBusyPutOffTheReportOfALossOnlyForAWhile(t *testing.T) {
	for name, third := range map[string]func(*peer){
		"the others lack the bytes": func(*peer) {},
		"a third cannot read them":  func(p *peer) { refuseBytes(wire.Fail(syscall.EIO), p) },
		"a third has let them rot":  func(p *peer) { refuseBytes(wire.Fail(wire.ErrMissing), p) },
		"a third is busy with everything": func(p *peer) {
			p.lie = func(wire.Message) wire.Message { return wire.Fail(wire.ErrBusy) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, peers := newWorld(t)
			lost, honest := w.commit("atlas", 1, 100), peers[:4]
			for _, p := range honest {
				p.give(withoutBytes(lost)...)
			}
			third(peers[4])
			refuseBytes(wire.Fail(wire.ErrBusy), peers[5:]...)
			w.run(3*w.Genesis.Timing.Handover.Std(), fetchBytes)
			if n := len(found(findings.Loss, honest...)); n > 0 {
				t.Errorf("%d members have reported it too soon", n)
			}
			w.run(4*w.Genesis.Timing.Handover.Std(), fetchBytes)
			if n := len(found(findings.Loss, honest...)); n != len(honest) {
				t.Errorf("%d of %d honest members report the loss", n, len(honest))
			}
		})
	}
}

// A saved revision is lost only when more than f members have failed it, and those may go on saying that they have it.
func TestNoNumberOfMembersThatPleadBusyHidesALossForGood(t *testing.T) {
	for name, refusal := range map[string]wire.Message{"busy": wire.Fail(wire.ErrBusy), "too late": stall} {
		t.Run(name, func(t *testing.T) {
			w, peers := newWorld(t)
			lost, honest := w.commit("atlas", 1, 100), peers[:4]
			for _, p := range honest {
				p.give(withoutBytes(lost)...)
			}
			refuseBytes(refusal, peers[4:]...)
			began := w.now
			sweepFor(w, 23*time.Hour, 10*time.Minute, honest...)
			if n := len(found(findings.Loss, honest...)); n > 0 {
				t.Fatalf("%d members have reported it after %v", n, w.now.Sub(began))
			}
			sweepFor(w, began.Add(24*time.Hour).Sub(w.now), time.Minute, honest...)
			w.run(began.Add(24*time.Hour+10*time.Minute).Sub(w.now), fetchBytes)
			if n := len(found(findings.Loss, honest...)); n != len(honest) {
				t.Errorf("after a day, %d of %d honest members report the loss", n, len(honest))
			}
		})
	}
}

// The only holder is busy with a large revision. Meanwhile it sends all that it has claimed of a batch, which is half.
func TestAHolderThatSendsAllItClaimedOfABatchStillExcusesWhatItIsBusyWith(t *testing.T) {
	for name, lies := range map[string]bool{"honest": false, "it claims the other half too": true} {
		t.Run(name, func(t *testing.T) {
			w, peers := newWorld(t)
			p, holder := peers[0], peers[1]
			large := w.commit("large", 1, 3*wire.PieceBytes, holder)
			p.give(withoutBytes(large)...)
			holder.lie = func(request wire.Message) wire.Message {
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
			w.run(2*handover, fetchBytes)
			// Older revisions come in the pass that reports losses.
			held, lacked := w.commit("note", 1, 100, holder), w.commit("note", 2, 100)
			p.give(withoutBytes(held, lacked)...)
			w.run(handover/2, fetchBytes)
			w.wantHeld(peers[:1], held)
			if lost := found(findings.Loss, p); len(lost) > 0 != lies {
				t.Errorf("the losses reported are %v", lost)
			}
		})
	}
}

// Thousands of revisions have been lost for over a day. Then another is stuck, and its holders are busy.
func TestAnOldLossDoesNotUseUpTheDayForWhichManyOthersAreVouchedFor(t *testing.T) {
	slow.Test(t)
	w, peers := newWorld(t)
	p := peers[0]
	loseMany(w, p, 2100)
	sweepFor(w, 25*time.Hour, time.Hour, p)
	r := w.commit("atlas", 1, 100, peers[1:]...)
	p.give(withoutBytes(r)...)
	refuseBytes(wire.Fail(wire.ErrBusy), peers[1:]...)
	if sweepFor(w, 23*time.Hour, time.Hour, p); reportsLoss(p, r) {
		t.Error("a loss is reported within the day")
	}
	if sweepFor(w, 3*time.Hour, time.Hour, p); !reportsLoss(p, r) {
		t.Error("no loss is reported after a day")
	}
}

// Those that are too many to time get their turn as the others are reported.
func TestEveryLossIsReportedThoughTheyAreTooManyToTimeAtOnce(t *testing.T) {
	slow.Test(t)
	w, peers := newWorld(t)
	for _, r := range loseMany(w, peers[0], maxMissed+100) {
		if !reportsLoss(peers[0], r) {
			t.Fatalf("%v is not reported", r.ref())
		}
	}
}

// A member misses a revision once, and then does not try for two days. When it tries again, the holders are busy or away for a moment.
func TestTimeInWhichAMemberDidNotTryDoesNotCountTowardsALoss(t *testing.T) {
	const days = 48 * time.Hour
	for name, idle := range map[string]func(*world, *peer){
		"it is not seated": func(w *world, p *peer) {
			p.knows = new(wire.Route)
			sweepFor(w, days, time.Hour, p)
			p.knows = nil
		},
		"its seat is bare": func(w *world, p *peer) {
			bare := true
			p.cfg.Bare = func(proof.Prefix, proof.Key) bool { return bare }
			sweepFor(w, days, time.Hour, p)
			bare = false
		},
		"it is paused":  func(w *world, _ *peer) { w.now = w.now.Add(days) },
		"it is stopped": func(w *world, p *peer) { w.now = w.now.Add(days); p.restart() },
	} {
		for _, away := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", away ", away), func(t *testing.T) {
				w, peers := newWorld(t)
				p, r := peers[0], w.commit("atlas", 1, 100, peers[1:]...)
				p.give(withoutBytes(r)...)
				refuseBytes(wire.Fail(wire.ErrBusy), peers[1:]...)
				sweepFor(w, time.Second, time.Second, p)
				idle(w, p)
				for _, holder := range peers[1:] {
					holder.dead = away
				}
				if sweepFor(w, time.Second, time.Second, p); reportsLoss(p, r) {
					t.Fatal("one sweep has reported a loss")
				}
				if sweepFor(w, 23*time.Hour, time.Hour, p); reportsLoss(p, r) != away {
					t.Errorf("after 23 hours, that it reports a loss is %v", !away)
				}
			})
		}
	}
}

// At each new term a seat passes for bare, until the stewards have spoken of that term. Here terms come faster than the wait runs out.
func TestNewTermsDoNotPutOffTheReportOfALossForGood(t *testing.T) {
	w, peers := newWorld(t)
	p, lost, wait := peers[0], w.commit("atlas", 1, 100), w.Genesis.Timing.Handover.Std()
	p.give(withoutBytes(lost)...)
	bare := false
	p.cfg.Bare = func(proof.Prefix, proof.Key) bool { return bare }
	for term := 1; term <= 12; term++ {
		bare = false
		if sweepFor(w, wait/4, wait/40, p); term < 4 && reportsLoss(p, lost) {
			t.Fatalf("it is reported after %d quarters of the wait", term)
		}
		bare = true
		sweepFor(w, wait/2, wait/40, p)
	}
	if !reportsLoss(p, lost) {
		t.Error("it is not reported after three times the wait")
	}
}

// Three liars plead busy for what is lost, and an honest member runs for only eight hours a day.
func TestRestartsDoNotPutOffTheReportOfALossForGood(t *testing.T) {
	w, peers := newWorld(t)
	p, lost := peers[0], w.commit("atlas", 1, 100)
	p.give(withoutBytes(lost)...)
	refuseBytes(wire.Fail(wire.ErrBusy), peers[4:]...)
	for day := 1; day <= 4; day++ {
		if sweepFor(w, 8*time.Hour-time.Minute, 10*time.Minute, p); reportsLoss(p, lost) != (day == 4) {
			t.Fatalf("on day %d, that it reports the loss is %v", day, day != 4)
		}
		w.now = w.now.Add(16 * time.Hour)
		p.restart()
	}
}

// A member misses a revision once, and then for two days stands still in the middle of a round, or has no room
// for the bytes that it is served. After that the holders are busy for one sweep.
func TestRoundsThatStandStillOrFailDoNotCountTowardsALoss(t *testing.T) {
	const days = 48 * time.Hour
	pauseAt := func(surveys int) func(*world, *peer, []*peer) {
		return func(w *world, p *peer, holders []*peer) {
			left, answer := surveys, holders[0].lie
			holders[0].lie = func(request wire.Message) wire.Message {
				if rpc.Is[*wire.Survey](request) {
					if left--; left == 0 {
						w.now = w.now.Add(days)
					}
				}
				return answer(request)
			}
			sweepFor(w, time.Second, time.Second, p)
		}
	}
	for name, idle := range map[string]func(*world, *peer, []*peer){
		"it is paused in the first pass":  pauseAt(1),
		"it is paused in the second pass": pauseAt(2),
		"its disk is full": func(w *world, p *peer, holders []*peer) {
			for _, holder := range holders {
				holder.lie = nil
			}
			p.disk.SetCapacity(16 << 10)
			p.store.Full() // which measures the room
			for end := w.now.Add(days); w.now.Before(end); w.now = w.now.Add(10 * time.Minute) {
				_, _ = p.Fetch(p.link())
			}
			refuseBytes(wire.Fail(wire.ErrBusy), holders...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, peers := newWorld(t)
			p, r := peers[0], w.commit("atlas", 1, 100, peers[1:]...)
			p.give(withoutBytes(r)...)
			refuseBytes(wire.Fail(wire.ErrBusy), peers[1:]...)
			sweepFor(w, time.Second, time.Second, p)
			idle(w, p, peers[1:])
			if sweepFor(w, time.Second, time.Second, p); reportsLoss(p, r) {
				t.Fatal("one sweep has reported a loss")
			}
			if sweepFor(w, 23*time.Hour, time.Hour, p); reportsLoss(p, r) {
				t.Error("a loss is reported within the day")
			}
			if sweepFor(w, 3*time.Hour, time.Hour, p); !reportsLoss(p, r) {
				t.Error("no loss is reported after a day")
			}
		})
	}
}

// Every place is taken by a revision that has been vouched for all day. One that finds none has not had its wait.
func TestARevisionThatCannotBeTimedYetIsNotReported(t *testing.T) {
	w, peers := newWorld(t)
	p, s := peers[0], new(sweep)
	p.loadMisses()
	for range 2 {
		for i := range maxMissed {
			p.noteMissed(s, proof.Ref{Block: proof.BlockID{byte(i), byte(i >> 8)}}, vouched)
		}
		for _, e := range []excuse{0, pleaded, vouched} {
			if p.noteMissed(s, proof.Ref{Block: proof.BlockID{2: 1, 3: byte(e)}}, e) || len(p.fetcher.misses) != maxMissed {
				t.Errorf("with excuse %d it is reported at once, or %d are timed", e, len(p.fetcher.misses))
			}
		}
		w.now = w.now.Add(2 * longestVouching)
	}
}

// A slowLink is one on which some members drag out each answer to a request for bytes.
type slowLink struct {
	*link
	draggers []*peer
}

func (l slowLink) Ask(to proof.Contact, request wire.Message, timeout time.Duration) {
	if rpc.Is[*wire.FetchBlocks](request) && slices.ContainsFunc(l.draggers, func(p *peer) bool { return p.id == to.ID }) {
		defer func(usual time.Duration) { l.roundTrip = usual }(l.roundTrip)
		l.roundTrip, timeout = rpc.Longest(0, wire.PieceBytes), rpc.Forever // the timeout stands still while bytes move
	}
	l.link.Ask(to, request, timeout)
}

// Two liars claim a page of lost revisions, and trickle a refusal of each, so that every round takes hours.
// Writes go on, and so there is hardly any time between rounds.
func TestLiarsThatMakeRoundsLongDoNotPutOffTheReportOfALoss(t *testing.T) {
	w, peers := newWorld(t)
	w.Genesis.Timing.Handover, w.Genesis.Timing.Reconcile = proof.PublicTiming().Handover, proof.PublicTiming().Reconcile
	p, liars, lost := peers[0], peers[1:3], w.fill("lost", wire.MaxHoldings, wire.PieceBytes/2+1)
	p.give(withoutBytes(lost...)...)
	refuseBytes(wire.Fail(wire.ErrBusy), liars...)
	var longest time.Duration
	for end := w.now.Add(48 * time.Hour); len(found(findings.Loss, p)) == 0; p.WakeFetch() {
		began := w.now
		if began.After(end) {
			t.Fatalf("no loss is reported in two days, with rounds of up to %v", longest)
		}
		wait := must(p.Fetch(slowLink{p.link(), liars}))
		longest, w.now = max(longest, w.now.Sub(began)), w.now.Add(wait)
	}
	if longest <= longestRound {
		t.Errorf("the longest round took only %v", longest)
	}
}
