package reconcile_test

import (
	"cmp"
	"errors"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/reconcile"
	. "lanternpost.org/lanternpost/internal/protocol/peer/repair/repairtest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/fingerprint"
	"lanternpost.org/lanternpost/proof"
)

func TestEqualSetsCostOneSmallRoundTrip(t *testing.T) {
	w, peers := NewWorld(t)
	w.Fill("block", 300, 0, peers[:2]...)
	if err := peers[0].PullFrom(peers[1:2]); err != nil || w.Calls != 1 || w.Bytes > 100 {
		t.Errorf("%d calls and %d bytes: %v", w.Calls, w.Bytes, err)
	}
}

func TestPullFetchesEachProofOnceFromAllSources(t *testing.T) {
	slow.EvenIfShort(t)
	w, peers := NewWorld(t)
	w.Fill("shared", 1200, 0, peers[1:4]...)
	w.Fill("had", 100, 0, peers[:4]...)
	for seq := range uint64(100) {
		w.Commit("busy", seq+1, 0, peers[1+seq%3])
	}
	asked := 0
	for _, p := range peers {
		p.Lie = func(request wire.Message) wire.Message {
			if wire.ClassOf(request) != wire.Control {
				t.Errorf("a handover sent %T", request)
			} else if m := request.(*wire.Urgent).FetchProofs; m != nil {
				asked += len(m.Refs)
			}
			return nil
		}
	}
	if err := peers[0].PullFrom(peers[1:4]); err != nil || asked != 1300 {
		t.Errorf("asked for %d proofs, want 1300: %v", asked, err)
	}
	peers[0].WantProofs(1400)
}

func TestAStallingSourceHoldsUpAnHonestOneOnlyBriefly(t *testing.T) {
	w, peers := NewWorld(t)
	w.Fill("block", 600, 0, peers[1:4]...)
	for _, liar := range peers[1:3] {
		liar.Lie = func(request wire.Message) wire.Message {
			if request.(*wire.Urgent).FetchProofs != nil {
				return Stall
			}
			return nil
		}
	}
	start := w.Clock
	if err := peers[0].PullFrom(peers[3:4], peers[1:3]...); err != nil || w.Clock.Sub(start) > 3*reconcile.ClaimTimeout {
		t.Errorf("took %v: %v", w.Clock.Sub(start), err)
	}
	peers[0].WantProofs(600)
}

// A paced pull has one batch out at a time.
func TestAStallingSourceHoldsUpAPacedHandoverOnceAndNotWhenItIsNeeded(t *testing.T) {
	for _, needed := range []bool{false, true} {
		w, peers := NewWorld(t)
		w.Fill("block", 100, 0, peers[1:3]...)
		var stalledAt time.Time
		peers[1].Lie = func(request wire.Message) wire.Message {
			if request.(*wire.Urgent).FetchProofs == nil {
				return nil
			}
			stalledAt = cmp.Or(stalledAt, w.Clock)
			return Stall
		}
		l := peers[0].Link()
		pull := peers[0].Pull(l, proof.Prefix{})
		until := func(done func() bool) {
			for pull.Resume(); !done(); pull.Resume() {
				if a, ok := l.Next(w.Clock.Add(10 * time.Millisecond)); ok {
					pull.Handle(a)
				}
			}
		}
		pull.Relax(true)
		pull.Merge(peers[1].Contact(), peers[1].Store.ID())
		until(func() bool { return !stalledAt.IsZero() })
		pull.Merge(peers[2].Contact(), peers[2].Store.ID())
		const limit = 2 * reconcile.ClaimTimeout
		if needed {
			pull.Relax(false)
		}
		until(func() bool { return peers[0].Store.Usage().Revisions == 100 || w.Clock.Sub(stalledAt) > limit })
		if got := peers[0].Store.Usage().Revisions; got != 100 {
			t.Errorf("needed: %v; has %d proofs of 100 after %v", needed, got, limit)
		}
	}
}

// A trickle never times out.
func TestASourceThatTricklesItsProofsHoldsUpAHandoverOnlyBriefly(t *testing.T) {
	w, peers := NewWorld(t)
	w.Fill("block", 10, 0, peers[1:3]...)
	l := &trickling{Link: peers[0].Link(), liar: peers[1].ID}
	pull := peers[0].Pull(l, proof.Prefix{})
	run := func(d time.Duration) {
		for end := w.Clock.Add(d); w.Clock.Before(end); pull.Resume() {
			if a, ok := l.Next(w.Clock.Add(100 * time.Millisecond)); ok {
				pull.Handle(a)
			}
		}
	}
	pull.Merge(peers[1].Contact(), peers[1].Store.ID())
	run(time.Second)
	pull.Merge(peers[2].Contact(), peers[2].Store.ID())
	run(15 * time.Second)
	peers[0].WantProofs(10)
}

// A trickling link never has the answer of one liar to a request for proofs.
type trickling struct {
	*Link
	liar proof.Key
}

func (l *trickling) Ask(to proof.Contact, request wire.Message, timeout time.Duration) {
	if to.ID != l.liar || request.(*wire.Urgent).FetchProofs == nil {
		l.Link.Ask(to, request, timeout)
	}
}

// A narrow link brings all its answers over one line, in turn. Bytes keep moving, so nothing times out.
type narrow struct {
	*Link
	bytesPerSecond float64
	freeAt         time.Time
	dawdler        proof.Key // whose proofs each take nearly as long as a claim may
	proofs         int       // that have been asked for
}

func (l *narrow) Ask(to proof.Contact, request wire.Message, _ time.Duration) {
	before := l.Bytes
	l.Link.Ask(to, request, time.Hour)
	if l.freeAt.Before(l.Clock) {
		l.freeAt = l.Clock
	}
	l.freeAt = l.freeAt.Add(time.Duration(float64(l.Bytes-before) / l.bytesPerSecond * float64(time.Second)))
	f := &l.Flying[slices.IndexFunc(l.Flying, func(f Flight) bool { return f.Request == request })]
	f.Lands = l.freeAt
	if m := request.(*wire.Urgent).FetchProofs; m != nil {
		if l.proofs += len(m.Refs); to.ID == l.dawdler {
			f.Lands = l.Clock.Add(reconcile.LongestClaim * 9 / 10)
		}
	}
	slices.SortStableFunc(l.Flying, func(a, b Flight) int { return a.Lands.Compare(b.Lands) })
}

// takeOver returns how long a handover takes to get n proofs.
func (l *narrow) takeOver(sources []*Peer, n int64, relaxed bool) time.Duration {
	pull, start := l.Pull(l, proof.Prefix{}), l.Clock
	pull.Relax(relaxed)
	for _, s := range sources {
		pull.Merge(s.Contact(), s.Store.ID())
	}
	for l.Store.Usage().Revisions < n && l.Clock.Sub(start) < time.Hour {
		if a, ok := l.Next(l.Clock.Add(cmp.Or(pull.Resume(), 250*time.Millisecond))); ok {
			pull.Handle(a)
		}
	}
	return l.Clock.Sub(start)
}

func TestAHandoverOverASlowLineFetchesFewProofsTwice(t *testing.T) {
	slow.Test(t)
	const n = 4000
	w, peers := NewWorld(t)
	w.Fill("block", n, 0, peers[1:]...)
	for _, speed := range []float64{core.SlowLine, core.SlowLine / 4} {
		l := &narrow{Link: w.Rotate()[0].Link(), bytesPerSecond: speed}
		took := l.takeOver(peers[1:], n, false)
		if l.proofs > n*3/2 {
			t.Errorf("at %v bytes a second it asked for %d proofs to get %d, in %v", speed, l.proofs, n, took)
		}
	}
}

func TestALiarWhoIsNeverQuiteLateDoesNotSetThePaceOfAHandover(t *testing.T) {
	const n = 600
	w, peers := NewWorld(t)
	w.Fill("block", n, 0, peers[1:]...)
	honest := (&narrow{Link: w.Rotate()[0].Link(), bytesPerSecond: 10 * core.SlowLine}).takeOver(peers[1:], n, true)
	took := (&narrow{Link: peers[0].Link(), bytesPerSecond: 10 * core.SlowLine, dawdler: peers[1].ID}).takeOver(peers[1:], n, true)
	if took > honest+3*reconcile.LongestClaim {
		t.Errorf("it took %v, and %v with no liar", took, honest)
	}
}

func TestPullFinishesOverASlowLink(t *testing.T) {
	w, peers := NewWorld(t)
	w.Fill("block", 300, 0, peers[1])
	w.RoundTrip = 3 * reconcile.ClaimTimeout
	if err := peers[0].PullFrom(peers[1:2]); err != nil {
		t.Error(err)
	}
	peers[0].WantProofs(300)
}

func TestALiarCannotMakeAPullEndless(t *testing.T) {
	differences := func(each func(proof.Prefix) wire.Difference) func(wire.Message) wire.Message {
		return func(request wire.Message) wire.Message {
			m := request.(*wire.Urgent).Compare
			if m == nil {
				return nil
			}
			reply := new(wire.Compared)
			for _, span := range m.Spans {
				reply.Differences = append(reply.Differences, each(span.Prefix))
			}
			return reply
		}
	}
	for name, lie := range map[string]func(real Revision) func(wire.Message) wire.Message{
		"everything differs": func(Revision) func(wire.Message) wire.Message {
			return differences(func(span proof.Prefix) (d wire.Difference) {
				for range fingerprint.Children(span) {
					d.Parts = append(d.Parts, fingerprint.Summary{Count: 1 << 50})
				}
				return d
			})
		},
		"items that do not exist": func(Revision) func(wire.Message) wire.Message {
			return differences(func(proof.Prefix) wire.Difference {
				return wire.Difference{Items: []fingerprint.Item{{Ref: proof.Ref{Revision: proof.Revision{Term: 9, Seq: 9}}}}}
			})
		},
		"one item over and over": func(real Revision) func(wire.Message) wire.Message {
			return differences(func(span proof.Prefix) wire.Difference {
				return wire.Difference{Items: []fingerprint.Item{{Ref: real.Ref()}, {Ref: real.Ref()}}}
			})
		},
		"forged proofs": func(real Revision) func(wire.Message) wire.Message {
			return func(request wire.Message) wire.Message {
				if request.(*wire.Urgent).FetchProofs == nil {
					return nil
				}
				forged := *real.Proof
				forged.Votes.Signatures = make([]proof.Signature, 5)
				return &wire.Proofs{Proofs: []proof.Proof{forged}}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, peers := NewWorld(t)
			peers[1].Lie = lie(w.Commit("atlas", 1, 0, peers[1:3]...))
			err := peers[0].PullFrom(peers[1:3])
			if !errors.Is(err, wire.ErrInvalid) && !errors.Is(err, wire.ErrMissing) || w.Calls > 50 {
				t.Errorf("after %d calls: %v", w.Calls, err)
			}
			peers[0].WantProofs(1)
		})
	}
}

func TestRepairDoesNotBringBackWhatWasPruned(t *testing.T) {
	w, peers := NewWorld(t)
	w.Commit("atlas", 1, 10, peers...)
	w.Prune("atlas", 2, peers[0])
	if err := peers[0].PullFrom(peers[1:]); err != nil {
		t.Error(err)
	}
	peers[0].WantProofs(1)
	w.Run(time.Minute)
	for _, p := range peers {
		p.WantProofs(1)
	}
}

// A newcomer takes over at the pace of repair. The first of the old members has kept
// the proofs of pruned revisions, lists them at every level of the trie, and sends each batch after 0.9 s.
func TestALiarDoesNotKeepARelaxedHandoverFromItsHonestSources(t *testing.T) {
	slow.EvenIfShort(t)
	w, old := NewWorld(t)
	liar, honest := old[0], old[1:6]
	kept := make(map[proof.Ref]*proof.Proof)
	for seq := range uint64(1000) {
		r := w.Commit("atlas", 1+seq, 0)
		kept[r.Ref()] = r.Proof
	}
	order := w.Cohort.Propose("atlas", 1001, nil)
	order.KeepFrom = order.Revision
	order.Sign(w.Owner)
	seat := append(w.Fill("block", 1000, 0), Revision{Proof: w.Cohort.Prove(order)})
	for _, p := range honest {
		p.Give(seat...)
	}
	newcomer := w.Rotate()[0]
	newcomer.Give(seat[len(seat)-1]) // which the liar would send first
	liar.Lie = func(request wire.Message) wire.Message {
		m, ok := request.(*wire.Urgent)
		switch {
		case !ok:
			return nil
		case m.FetchProofs != nil:
			reply := new(wire.Proofs)
			for _, ref := range m.FetchProofs.Refs {
				reply.Proofs = append(reply.Proofs, *kept[ref])
			}
			return reply
		}
		reply := &wire.Compared{Differences: make([]wire.Difference, len(m.Compare.Spans))}
		for i, span := range m.Compare.Spans {
			d, parts := &reply.Differences[i], fingerprint.Children(span.Prefix)
			d.Parts = make([]fingerprint.Summary, len(parts))
			for ref := range kept {
				if fingerprint.Contains(span.Prefix, ref) {
					d.Items = append(d.Items, fingerprint.Item{Ref: ref})
					for j, part := range parts {
						if fingerprint.Contains(part, ref) {
							d.Parts[j] = fingerprint.Summary{Count: 1, Hash: proof.Hash{1}}
						}
					}
				}
			}
		}
		return reply
	}

	l := DawdlingLink{Link: newcomer.Link(), Who: liar, Delay: func(request wire.Message) time.Duration {
		if request.(*wire.Urgent).FetchProofs != nil {
			return 900 * time.Millisecond
		}
		return 0
	}}
	start, pull := w.Clock, newcomer.Pull(l, proof.Prefix{})
	pull.Relax(true)
	for _, source := range old[:6] {
		pull.Merge(source.Contact(), source.Store.ID())
	}
	for _, source := range honest {
		for done := false; !done && w.Clock.Sub(start) < time.Hour; done, _ = pull.Done(source.ID) {
			if a, ok := l.Next(w.Clock.Add(max(pull.Resume(), 10*time.Millisecond))); ok {
				pull.Handle(a)
			}
		}
	}
	if took := w.Clock.Sub(start); took > time.Minute {
		t.Errorf("to copy %d proofs from five honest members, 2 ms away, took %v", len(seat), took.Round(time.Second))
	}
}
