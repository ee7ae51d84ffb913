package repair

import (
	"cmp"
	"errors"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/fingerprint"
	"lanternpost.org/lanternpost/proof"
)

func (p *peer) wantProofs(n int) {
	p.Helper()
	if got := p.store.Usage().Revisions; got != int64(n) {
		p.Errorf("has %d proofs, want %d", got, n)
	}
}

func TestEqualSetsCostOneSmallRoundTrip(t *testing.T) {
	w, peers := newWorld(t)
	w.fill("block", 300, 0, peers[:2]...)
	if err := peers[0].pull(peers[1:2]); err != nil || w.calls != 1 || w.bytes > 100 {
		t.Errorf("%d calls and %d bytes: %v", w.calls, w.bytes, err)
	}
}

func TestPullFetchesEachProofOnceFromAllSources(t *testing.T) {
	slow.EvenIfShort(t)
	w, peers := newWorld(t)
	w.fill("shared", 1200, 0, peers[1:4]...)
	w.fill("had", 100, 0, peers[:4]...)
	for seq := range uint64(100) {
		w.commit("busy", seq+1, 0, peers[1+seq%3])
	}
	asked := 0
	for _, p := range peers {
		p.lie = func(request wire.Message) wire.Message {
			if wire.ClassOf(request) != wire.Control {
				t.Errorf("a handover sent %T", request)
			} else if m := request.(*wire.Urgent).FetchProofs; m != nil {
				asked += len(m.Refs)
			}
			return nil
		}
	}
	if err := peers[0].pull(peers[1:4]); err != nil || asked != 1300 {
		t.Errorf("asked for %d proofs, want 1300: %v", asked, err)
	}
	peers[0].wantProofs(1400)
}

func TestAStallingSourceHoldsUpAnHonestOneOnlyBriefly(t *testing.T) {
	w, peers := newWorld(t)
	w.fill("block", 600, 0, peers[1:4]...)
	for _, liar := range peers[1:3] {
		liar.lie = func(request wire.Message) wire.Message {
			if request.(*wire.Urgent).FetchProofs != nil {
				return stall
			}
			return nil
		}
	}
	start := w.now
	if err := peers[0].pull(peers[3:4], peers[1:3]...); err != nil || w.now.Sub(start) > 3*claimTimeout {
		t.Errorf("took %v: %v", w.now.Sub(start), err)
	}
	peers[0].wantProofs(600)
}

// A paced pull has one batch out at a time.
func TestAStallingSourceHoldsUpAPacedHandoverOnceAndNotWhenItIsNeeded(t *testing.T) {
	for _, needed := range []bool{false, true} {
		w, peers := newWorld(t)
		w.fill("block", 100, 0, peers[1:3]...)
		var stalledAt time.Time
		peers[1].lie = func(request wire.Message) wire.Message {
			if request.(*wire.Urgent).FetchProofs == nil {
				return nil
			}
			stalledAt = cmp.Or(stalledAt, w.now)
			return stall
		}
		l := peers[0].link()
		pull := peers[0].Pull(l, proof.Prefix{})
		until := func(done func() bool) {
			for pull.Resume(); !done(); pull.Resume() {
				if a, ok := l.Next(w.now.Add(10 * time.Millisecond)); ok {
					pull.Handle(a)
				}
			}
		}
		pull.Relax(true)
		pull.Merge(peers[1].contact(), peers[1].store.ID())
		until(func() bool { return !stalledAt.IsZero() })
		pull.Merge(peers[2].contact(), peers[2].store.ID())
		const limit = 2 * claimTimeout
		if needed {
			pull.Relax(false)
		}
		until(func() bool { return peers[0].store.Usage().Revisions == 100 || w.now.Sub(stalledAt) > limit })
		if got := peers[0].store.Usage().Revisions; got != 100 {
			t.Errorf("needed: %v; has %d proofs of 100 after %v", needed, got, limit)
		}
	}
}

// A trickle never times out.
func TestASourceThatTricklesItsProofsHoldsUpAHandoverOnlyBriefly(t *testing.T) {
	w, peers := newWorld(t)
	w.fill("block", 10, 0, peers[1:3]...)
	l := &trickling{link: peers[0].link(), liar: peers[1].id}
	pull := peers[0].Pull(l, proof.Prefix{})
	run := func(d time.Duration) {
		for end := w.now.Add(d); w.now.Before(end); pull.Resume() {
			if a, ok := l.Next(w.now.Add(100 * time.Millisecond)); ok {
				pull.Handle(a)
			}
		}
	}
	pull.Merge(peers[1].contact(), peers[1].store.ID())
	run(time.Second)
	pull.Merge(peers[2].contact(), peers[2].store.ID())
	run(15 * time.Second)
	peers[0].wantProofs(10)
}

// A trickling link never has the answer of one liar to a request for proofs.
type trickling struct {
	*link
	liar proof.Key
}

func (l *trickling) Ask(to proof.Contact, request wire.Message, timeout time.Duration) {
	if to.ID != l.liar || request.(*wire.Urgent).FetchProofs == nil {
		l.link.Ask(to, request, timeout)
	}
}

// A narrow link brings all its answers over one line, in turn. Bytes keep moving, so nothing times out.
type narrow struct {
	*link
	bytesPerSecond float64
	freeAt         time.Time
	dawdler        proof.Key // whose proofs each take nearly as long as a claim may
	proofs         int       // that have been asked for
}

func (l *narrow) Ask(to proof.Contact, request wire.Message, _ time.Duration) {
	before := l.bytes
	l.link.Ask(to, request, time.Hour)
	if l.freeAt.Before(l.now) {
		l.freeAt = l.now
	}
	l.freeAt = l.freeAt.Add(time.Duration(float64(l.bytes-before) / l.bytesPerSecond * float64(time.Second)))
	f := &l.flying[slices.IndexFunc(l.flying, func(f flight) bool { return f.Request == request })]
	f.lands = l.freeAt
	if m := request.(*wire.Urgent).FetchProofs; m != nil {
		if l.proofs += len(m.Refs); to.ID == l.dawdler {
			f.lands = l.now.Add(longestClaim * 9 / 10)
		}
	}
	slices.SortStableFunc(l.flying, func(a, b flight) int { return a.lands.Compare(b.lands) })
}

// takeOver returns how long a handover takes to get n proofs.
func (l *narrow) takeOver(sources []*peer, n int64, relaxed bool) time.Duration {
	pull, start := l.Pull(l, proof.Prefix{}), l.now
	pull.Relax(relaxed)
	for _, s := range sources {
		pull.Merge(s.contact(), s.store.ID())
	}
	for l.store.Usage().Revisions < n && l.now.Sub(start) < time.Hour {
		if a, ok := l.Next(l.now.Add(cmp.Or(pull.Resume(), 250*time.Millisecond))); ok {
			pull.Handle(a)
		}
	}
	return l.now.Sub(start)
}

func TestAHandoverOverASlowLineFetchesFewProofsTwice(t *testing.T) {
	slow.Test(t)
	const n = 4000
	w, peers := newWorld(t)
	w.fill("block", n, 0, peers[1:]...)
	for _, speed := range []float64{slowLine, slowLine / 4} {
		l := &narrow{link: w.rotate()[0].link(), bytesPerSecond: speed}
		took := l.takeOver(peers[1:], n, false)
		if l.proofs > n*3/2 {
			t.Errorf("at %v bytes a second it asked for %d proofs to get %d, in %v", speed, l.proofs, n, took)
		}
	}
}

func TestALiarWhoIsNeverQuiteLateDoesNotSetThePaceOfAHandover(t *testing.T) {
	const n = 600
	w, peers := newWorld(t)
	w.fill("block", n, 0, peers[1:]...)
	honest := (&narrow{link: w.rotate()[0].link(), bytesPerSecond: 10 * slowLine}).takeOver(peers[1:], n, true)
	took := (&narrow{link: peers[0].link(), bytesPerSecond: 10 * slowLine, dawdler: peers[1].id}).takeOver(peers[1:], n, true)
	if took > honest+3*longestClaim {
		t.Errorf("it took %v, and %v with no liar", took, honest)
	}
}

func TestPullFinishesOverASlowLink(t *testing.T) {
	w, peers := newWorld(t)
	w.fill("block", 300, 0, peers[1])
	w.roundTrip = 3 * claimTimeout
	if err := peers[0].pull(peers[1:2]); err != nil {
		t.Error(err)
	}
	peers[0].wantProofs(300)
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
	for name, lie := range map[string]func(real revision) func(wire.Message) wire.Message{
		"everything differs": func(revision) func(wire.Message) wire.Message {
			return differences(func(span proof.Prefix) (d wire.Difference) {
				for range fingerprint.Children(span) {
					d.Parts = append(d.Parts, fingerprint.Summary{Count: 1 << 50})
				}
				return d
			})
		},
		"items that do not exist": func(revision) func(wire.Message) wire.Message {
			return differences(func(proof.Prefix) wire.Difference {
				return wire.Difference{Items: []fingerprint.Item{{Ref: proof.Ref{Revision: proof.Revision{Term: 9, Seq: 9}}}}}
			})
		},
		"one item over and over": func(real revision) func(wire.Message) wire.Message {
			return differences(func(span proof.Prefix) wire.Difference {
				return wire.Difference{Items: []fingerprint.Item{{Ref: real.ref()}, {Ref: real.ref()}}}
			})
		},
		"forged proofs": func(real revision) func(wire.Message) wire.Message {
			return func(request wire.Message) wire.Message {
				if request.(*wire.Urgent).FetchProofs == nil {
					return nil
				}
				forged := *real.proof
				forged.Votes.Signatures = make([]proof.Signature, 5)
				return &wire.Proofs{Proofs: []proof.Proof{forged}}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, peers := newWorld(t)
			peers[1].lie = lie(w.commit("atlas", 1, 0, peers[1:3]...))
			err := peers[0].pull(peers[1:3])
			if !errors.Is(err, wire.ErrInvalid) && !errors.Is(err, wire.ErrMissing) || w.calls > 50 {
				t.Errorf("after %d calls: %v", w.calls, err)
			}
			peers[0].wantProofs(1)
		})
	}
}

// prune commits a revision that orders all before it pruned.
func (w *world) prune(name string, seq uint64, holders ...*peer) revision {
	p := w.cohort.Propose(name, seq, nil)
	p.KeepFrom = p.Revision
	p.Sign(w.Owner)
	order := revision{proof: w.cohort.Prove(p)}
	for _, holder := range holders {
		holder.give(order)
	}
	return order
}

func TestRepairDoesNotBringBackWhatWasPruned(t *testing.T) {
	w, peers := newWorld(t)
	w.commit("atlas", 1, 10, peers...)
	w.prune("atlas", 2, peers[0])
	if err := peers[0].pull(peers[1:]); err != nil {
		t.Error(err)
	}
	peers[0].wantProofs(1)
	w.run(time.Minute)
	for _, p := range peers {
		p.wantProofs(1)
	}
}

// On a dawdlingLink one peer takes its time over some requests, though never so long that they time out.
type dawdlingLink struct {
	*link
	who   *peer
	delay func(wire.Message) time.Duration
}

func (l dawdlingLink) Ask(to proof.Contact, request wire.Message, timeout time.Duration) {
	if to.ID == l.who.id {
		defer func(usual time.Duration) { l.roundTrip = usual }(l.roundTrip)
		l.roundTrip += l.delay(request)
	}
	l.link.Ask(to, request, timeout)
}

// A newcomer takes over at the pace of repair. The first of the old members has kept
// the proofs of pruned revisions, lists them at every level of the trie, and sends each batch after 0.9 s.
func TestALiarDoesNotKeepARelaxedHandoverFromItsHonestSources(t *testing.T) {
	slow.EvenIfShort(t)
	w, old := newWorld(t)
	liar, honest := old[0], old[1:6]
	kept := make(map[proof.Ref]*proof.Proof)
	for seq := range uint64(1000) {
		r := w.commit("atlas", 1+seq, 0)
		kept[r.ref()] = r.proof
	}
	order := w.cohort.Propose("atlas", 1001, nil)
	order.KeepFrom = order.Revision
	order.Sign(w.Owner)
	seat := append(w.fill("block", 1000, 0), revision{proof: w.cohort.Prove(order)})
	for _, p := range honest {
		p.give(seat...)
	}
	newcomer := w.rotate()[0]
	newcomer.give(seat[len(seat)-1]) // which the liar would send first
	liar.lie = func(request wire.Message) wire.Message {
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

	l := dawdlingLink{newcomer.link(), liar, func(request wire.Message) time.Duration {
		if request.(*wire.Urgent).FetchProofs != nil {
			return 900 * time.Millisecond
		}
		return 0
	}}
	start, pull := w.now, newcomer.Pull(l, proof.Prefix{})
	pull.Relax(true)
	for _, source := range old[:6] {
		pull.Merge(source.contact(), source.store.ID())
	}
	for _, source := range honest {
		for done := false; !done && w.now.Sub(start) < time.Hour; done, _ = pull.Done(source.id) {
			if a, ok := l.Next(w.now.Add(max(pull.Resume(), 10*time.Millisecond))); ok {
				pull.Handle(a)
			}
		}
	}
	if took := w.now.Sub(start); took > time.Minute {
		t.Errorf("to copy %d proofs from five honest members, 2 ms away, took %v", len(seat), took.Round(time.Second))
	}
}
