package reconcile_test

import (
	"fmt"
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

// Nobody lies. One member's disk is full, so it takes no orders to prune, and still has the revisions that they drop.
func TestAFullMemberDoesNotKeepItsNeighboursFromReconcilingWithEachOther(t *testing.T) {
	slow.Test(t)
	w, peers := NewWorld(t)
	w.RoundTrip *= 100
	full, holder, rest := peers[0], peers[1], peers[2:]
	var old, orders []Revision
	for block := range 20 {
		name := fmt.Sprint("block ", block)
		for seq := range uint64(100) {
			old = append(old, w.Commit(name, 1+seq, 0))
		}
		order := w.Cohort.Propose(name, 101, nil)
		order.KeepFrom = order.Revision
		order.Sign(w.Owner)
		orders = append(orders, Revision{Proof: w.Cohort.Prove(order)})
	}
	full.Give(old...)
	full.Disk.SetCapacity(0)
	for _, p := range peers[1:] {
		p.Give(orders...)
	}
	period := w.Genesis.Timing.Reconcile.Std()
	w.Run(20*period, Reconcile, FetchBytes) // each neighbour's turn with the full member comes

	last, before := w.Commit("last copy", 1, 10, holder), w.Bytes
	w.Run(30*period, Reconcile, FetchBytes)
	for i, p := range rest {
		if p.Holds(last) == 0 {
			t.Errorf("after 30 periods and %d MB of reconciling, member %d still lacks what a neighbour holds", (w.Bytes-before)/1e6, i)
		}
	}
}

// One member has kept the proofs of a hundred revisions that their owner has pruned. It says once that it is
// ahead, and from then on lists those revisions at every level of the trie. All that it sends is genuine.
func TestOneLiarCannotKeepItsNeighboursFromReconcilingWithEachOther(t *testing.T) {
	slow.Test(t)
	for _, name := range []string{"nobody lies", "one lies"} {
		t.Run(name, func(t *testing.T) {
			w, peers := NewWorld(t)
			w.RoundTrip *= 10
			liar, holder, rest := peers[0], peers[1], peers[2:]
			kept := make(map[proof.Ref]*proof.Proof)
			for seq := range uint64(100) {
				r := w.Commit("atlas", 1+seq, 10)
				kept[r.Ref()] = r.Proof
			}
			order := w.Cohort.Propose("atlas", 101, nil)
			order.KeepFrom = order.Revision
			order.Sign(w.Owner)
			for _, p := range peers {
				p.Give(Revision{Proof: w.Cohort.Prove(order)})
			}
			if name == "one lies" {
				liar.Lie = func(request wire.Message) wire.Message { return leadOn(kept, request) }
				for _, p := range peers[1:] {
					p.Handle(liar.ID, &wire.Compare{Spans: []wire.Span{{Summary: fingerprint.Summary{Count: 1000}}}})
				}
			}
			last := w.Commit("last copy", 1, 10, holder)

			w.Run(30*w.Genesis.Timing.Reconcile.Std(), Reconcile, FetchBytes) // time for five turns with each neighbour
			for i, p := range rest {
				if p.Holds(last) == 0 {
					t.Errorf("after 30 periods of reconciling, honest member %d still lacks what an honest neighbour holds", i)
				}
			}
			t.Logf("%d calls, %d kB", w.Calls, w.Bytes/1000)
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
	w, peers := NewWorld(t)
	w.Genesis.Timing.Reconcile = proof.Duration(time.Hour)
	w.Run(time.Minute, Reconcile, FetchBytes)
	peers[0].Dead = true
	missed := w.Fill("note", 20, 100, peers[1:]...)
	w.Run(3*time.Minute, Reconcile, FetchBytes)
	peers[0].Dead = false
	w.Run(2*reconcile.CatchUpEvery, Reconcile, FetchBytes)
	w.WantHeld(peers, missed...)

	w.Run(3*time.Minute, Reconcile, FetchBytes)
	calls := w.Calls
	if w.Run(10*time.Minute, Reconcile, FetchBytes); w.Calls != calls {
		t.Errorf("an idle cohort made %d calls between its turns", w.Calls-calls)
	}
}

// A member can reach the stewards, and so keeps its seat and its lease, but is cut off from its neighbours until they have stopped trying it.
func TestAMemberThatWasLongCutOffFromItsNeighboursCatchesUpBeforeItsTurn(t *testing.T) {
	slow.Test(t)
	for _, cut := range []time.Duration{14 * time.Minute, 17 * time.Minute, 21 * time.Minute} {
		w, peers := NewWorld(t)
		w.Genesis.Timing.Reconcile = proof.PublicTiming().Reconcile
		w.Run(time.Minute, Reconcile, FetchBytes)
		missed := w.Fill("note", 20, 100, peers[1:]...)
		for end := w.Clock.Add(cut); w.Clock.Before(end); w.Clock = w.Clock.Add(time.Second) {
			for _, p := range peers {
				for _, other := range peers {
					other.Dead = (other == peers[0]) != (p == peers[0])
				}
				p.Step(Reconcile)
			}
		}
		peers[0].Dead = false
		w.Run(2*reconcile.CatchUpEvery, Reconcile, FetchBytes)
		w.WantHeld(peers[:1], missed...)

		w.Run(3*time.Minute, Reconcile, FetchBytes)
		calls := w.Calls
		if w.Run(10*time.Minute, Reconcile, FetchBytes); w.Calls-calls > 2*len(peers) {
			t.Errorf("an idle cohort made %d calls in one period", w.Calls-calls)
		}
	}
}

// A refusedLink is one on which every call fails at once.
type refusedLink struct{ *Link }

func (l refusedLink) Ask(to proof.Contact, request wire.Message, _ time.Duration) {
	l.Link.Ask(to, request, time.Millisecond)
}

// A member can reach nobody, and a liar keeps telling it that it is behind.
func TestALiarCannotHurryTheTurnsOfAMemberThatIsCutOff(t *testing.T) {
	w, peers := NewWorld(t)
	w.Genesis.Timing.Reconcile = proof.PublicTiming().Reconcile
	p, liar := peers[0], peers[1]
	const d = 5 * time.Minute
	for end := w.Clock.Add(d); w.Clock.Before(end); w.Clock = w.Clock.Add(core.GatherFor) {
		p.HintAhead(proof.Prefix{}, liar.ID) // which also starts a round
		Must(p.Reconcile(refusedLink{p.Link()}))
	}
	if turns := int(d / reconcile.CatchUpEvery); w.Calls < turns || w.Calls > 3*turns {
		t.Errorf("it made %d calls in %v", w.Calls, d)
	}
}
