package repair

import (
	"fmt"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/fingerprint"
	"lanternpost.org/lanternpost/proof"
)

// Nobody lies. One member's disk is full, so it takes no orders to prune, and still has the revisions that they drop.
func TestAFullMemberDoesNotKeepItsNeighboursFromReconcilingWithEachOther(t *testing.T) {
	slow.Test(t)
	w, peers := newWorld(t)
	w.roundTrip *= 100
	full, holder, rest := peers[0], peers[1], peers[2:]
	var old, orders []revision
	for block := range 20 {
		name := fmt.Sprint("block ", block)
		for seq := range uint64(100) {
			old = append(old, w.commit(name, 1+seq, 0))
		}
		order := w.cohort.Propose(name, 101, nil)
		order.KeepFrom = order.Revision
		order.Sign(w.Owner)
		orders = append(orders, revision{proof: w.cohort.Prove(order)})
	}
	full.give(old...)
	full.disk.SetCapacity(0)
	for _, p := range peers[1:] {
		p.give(orders...)
	}
	period := w.Genesis.Timing.Reconcile.Std()
	w.run(20*period, reconcile, fetchBytes) // each neighbour's turn with the full member comes

	last, before := w.commit("last copy", 1, 10, holder), w.bytes
	w.run(30*period, reconcile, fetchBytes)
	for i, p := range rest {
		if p.holds(last) == 0 {
			t.Errorf("after 30 periods and %d MB of reconciling, member %d still lacks what a neighbour holds", (w.bytes-before)/1e6, i)
		}
	}
}

// One member has kept the proofs of a hundred revisions that their owner has pruned. It says once that it is
// ahead, and from then on lists those revisions at every level of the trie. All that it sends is genuine.
func TestOneLiarCannotKeepItsNeighboursFromReconcilingWithEachOther(t *testing.T) {
	slow.Test(t)
	for _, name := range []string{"nobody lies", "one lies"} {
		t.Run(name, func(t *testing.T) {
			w, peers := newWorld(t)
			w.roundTrip *= 10
			liar, holder, rest := peers[0], peers[1], peers[2:]
			kept := make(map[proof.Ref]*proof.Proof)
			for seq := range uint64(100) {
				r := w.commit("atlas", 1+seq, 10)
				kept[r.ref()] = r.proof
			}
			order := w.cohort.Propose("atlas", 101, nil)
			order.KeepFrom = order.Revision
			order.Sign(w.Owner)
			for _, p := range peers {
				p.give(revision{proof: w.cohort.Prove(order)})
			}
			if name == "one lies" {
				liar.lie = func(request wire.Message) wire.Message { return leadOn(kept, request) }
				for _, p := range peers[1:] {
					p.Handle(liar.id, &wire.Compare{Spans: []wire.Span{{Summary: fingerprint.Summary{Count: 1000}}}})
				}
			}
			last := w.commit("last copy", 1, 10, holder)

			w.run(30*w.Genesis.Timing.Reconcile.Std(), reconcile, fetchBytes) // time for five turns with each neighbour
			for i, p := range rest {
				if p.holds(last) == 0 {
					t.Errorf("after 30 periods of reconciling, honest member %d still lacks what an honest neighbour holds", i)
				}
			}
			t.Logf("%d calls, %d kB", w.calls, w.bytes/1000)
		})
	}
}

// leadOn lists the kept proofs in each span, and says that the parts which have them differ as well.
func leadOn(kept map[proof.Ref]*proof.Proof, request wire.Message) wire.Message {
	switch m := request.(type) {
	case *wire.Compare:
		reply := &wire.Compared{Differences: make([]wire.Difference, len(m.Spans))}
		for i, span := range m.Spans {
			d, parts := &reply.Differences[i], fingerprint.Children(span.Prefix)
			d.Parts = make([]fingerprint.Summary, len(parts))
			for ref := range kept {
				if !fingerprint.Contains(span.Prefix, ref) {
					continue
				}
				d.Items = append(d.Items, fingerprint.Item{Ref: ref})
				for j, part := range parts {
					if fingerprint.Contains(part, ref) {
						d.Parts[j] = fingerprint.Summary{Count: 1, Hash: proof.Hash{1}}
					}
				}
			}
		}
		return reply
	case *wire.FetchProofs:
		reply := new(wire.Proofs)
		for _, ref := range m.Refs {
			reply.Proofs = append(reply.Proofs, *kept[ref])
		}
		return reply
	}
	return nil
}

// The member's lease does not lapse, so only its neighbours can know that it has missed something.
func TestAMemberThatHasMissedWritesCatchesUpBeforeItsTurn(t *testing.T) {
	w, peers := newWorld(t)
	w.Genesis.Timing.Reconcile = proof.Duration(time.Hour)
	w.run(time.Minute, reconcile, fetchBytes)
	peers[0].dead = true
	missed := w.fill("note", 20, 100, peers[1:]...)
	w.run(3*time.Minute, reconcile, fetchBytes)
	peers[0].dead = false
	w.run(2*catchUpEvery, reconcile, fetchBytes)
	w.wantHeld(peers, missed...)

	w.run(3*time.Minute, reconcile, fetchBytes)
	calls := w.calls
	if w.run(10*time.Minute, reconcile, fetchBytes); w.calls != calls {
		t.Errorf("an idle cohort made %d calls between its turns", w.calls-calls)
	}
}

// A member can reach the stewards, and so keeps its seat and its lease, but is cut off from its neighbours until they have stopped trying it.
func TestAMemberThatWasLongCutOffFromItsNeighboursCatchesUpBeforeItsTurn(t *testing.T) {
	slow.Test(t)
	for _, cut := range []time.Duration{14 * time.Minute, 17 * time.Minute, 21 * time.Minute} {
		w, peers := newWorld(t)
		w.Genesis.Timing.Reconcile = proof.PublicTiming().Reconcile
		w.run(time.Minute, reconcile, fetchBytes)
		missed := w.fill("note", 20, 100, peers[1:]...)
		for end := w.now.Add(cut); w.now.Before(end); w.now = w.now.Add(time.Second) {
			for _, p := range peers {
				for _, other := range peers {
					other.dead = (other == peers[0]) != (p == peers[0])
				}
				p.step(reconcile)
			}
		}
		peers[0].dead = false
		w.run(2*catchUpEvery, reconcile, fetchBytes)
		w.wantHeld(peers[:1], missed...)

		w.run(3*time.Minute, reconcile, fetchBytes)
		calls := w.calls
		if w.run(10*time.Minute, reconcile, fetchBytes); w.calls-calls > 2*len(peers) {
			t.Errorf("an idle cohort made %d calls in one period", w.calls-calls)
		}
	}
}

// A refusedLink is one on which every call fails at once.
type refusedLink struct{ *link }

func (l refusedLink) Ask(to proof.Contact, request wire.Message, _ time.Duration) {
	l.link.Ask(to, request, time.Millisecond)
}

// A member can reach nobody, and a liar keeps telling it that it is behind.
func TestALiarCannotHurryTheTurnsOfAMemberThatIsCutOff(t *testing.T) {
	w, peers := newWorld(t)
	w.Genesis.Timing.Reconcile = proof.PublicTiming().Reconcile
	p, liar := peers[0], peers[1]
	const d = 5 * time.Minute
	for end := w.now.Add(d); w.now.Before(end); w.now = w.now.Add(gatherFor) {
		p.ahead.Put(hint{proof.Prefix{}, liar.id}, struct{}{}) // which also starts a round
		must(p.Reconcile(refusedLink{p.link()}))
	}
	if turns := int(d / catchUpEvery); w.calls < turns || w.calls > 3*turns {
		t.Errorf("it made %d calls in %v", w.calls, d)
	}
}
