package repair

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// An anxiousLink looks at the disk whenever its job is about to wait.
type anxiousLink struct {
	*link
	revisions []revision
}

func (l anxiousLink) Next(until time.Time) (rpc.Answer, bool) {
	if until.After(l.now) {
		l.wantDurable(l.revisions...)
	}
	return l.link.Next(until)
}

// wantDurable checks that a power cut would take none of p's copies.
func (p *peer) wantDurable(revisions ...revision) {
	p.Helper()
	disk := p.disk.Snapshot()
	disk.Crash()
	if held, left := p.holds(revisions...), (&peer{store: disk.Open()}).holds(revisions...); left != held {
		p.Fatalf("a power cut would leave %d of %d copies", left, held)
	}
}

func TestFetchedBytesDoNotWaitInMemoryForASlowSupplier(t *testing.T) {
	w, peers := newWorld(t)
	revisions := append(w.fill("quick", 2, 100, peers[1]), w.commit("slow", 1, 100, peers[2]))
	peers[0].give(withoutBytes(revisions...)...)
	peers[2].onFetch(func(*wire.FetchBlocks) wire.Message { return stall })
	must(peers[0].Fetch(anxiousLink{peers[0].link(), revisions}))
	w.wantHeld(peers[:1], revisions[:2]...)
}

func TestAPulledProofThatCompletesACopyIsSyncedAtOnce(t *testing.T) {
	w, peers := newWorld(t)
	saved := w.commit("atlas", 1, 100, peers[1])
	must(0, peers[0].store.AddPending(&saved.proof.Proposal, saved.bytes))
	must(0, peers[0].pull(peers[1:2]))
	w.wantHeld(peers[:1], saved)
	peers[0].wantDurable(saved)
}

func TestACopyThatAnAuditBringsIsSyncedAtOnce(t *testing.T) {
	w, peers := newWorld(t)
	saved := w.commit("atlas", 1, 100)
	must(0, peers[0].checkServed(&wire.Copy{Proof: *saved.proof, Bytes: saved.bytes}))
	w.wantHeld(peers[:1], saved)
	peers[0].wantDurable(saved)
}

func TestTheGoodPartOfAnOfferIsSynced(t *testing.T) {
	w, peers := newWorld(t)
	good, forged := w.commit("atlas", 1, 10), w.commit("folio", 1, 10)
	peers[0].Handle(peers[1].id, &wire.Offer{Copies: []wire.Copy{
		{Proof: *good.proof, Bytes: good.bytes}, {Proof: *forged.proof, Bytes: good.bytes}}})
	w.wantHeld(peers[:1], good)
	peers[0].wantDurable(good)
}

// One bit flips in the holder's proof. Its bytes are intact, and they are the last. Every other member has the proof.
func TestAFlippedBitInAProofDoesNotCostTheLastBytes(t *testing.T) {
	w, peers := newWorld(t)
	holder := peers[0]
	saved := w.commit("atlas", 1, 1000, holder)
	for _, p := range peers[1:] {
		p.give(withoutBytes(saved)...)
	}
	holder.disk.Corrupt(saved.proof.Votes.Signatures[0][:])
	holder.step(scrub)

	w.run(5*time.Minute, reconcile, fetchBytes, scrub)
	if peers[1].holds(saved) == 0 {
		_, err := holder.store.Proof(saved.ref())
		t.Errorf("the revision is lost, though the holder has its proof again (%v), and its bytes are still whole on that disk (%v)",
			err == nil, holder.disk.Snapshot().Corrupt(saved.bytes))
	}
}

// A former member has the last bytes of two revisions, with its votes or set aside. It waits for one successor after another for their proofs.
func TestAnAdoptedProofThatCompletesACopyIsSyncedAtOnce(t *testing.T) {
	for name, keep := range map[string]func(*peer, revision){
		"pending":   func(p *peer, r revision) { must(0, p.store.AddPending(&r.proof.Proposal, r.bytes)) },
		"set aside": setVoteAside,
	} {
		t.Run(name, func(t *testing.T) {
			w, old := newWorld(t)
			holder, saved := old[0], []revision{w.commit("atlas", 1, 50_000), w.commit("folio", 1, 50_000)}
			members := w.rotate()
			for i, r := range saved {
				keep(holder, r)
				members[i].give(withoutBytes(r)...)
			}
			must(0, holder.store.Sync())
			must(holder.Release(anxiousLink{holder.link(), saved}))
			w.wantHeld(old[:1], saved...)
			holder.wantDurable(saved...)
		})
	}
}

func TestAFetchedOrderThatCompletesACopyIsSyncedAtOnce(t *testing.T) {
	w, peers := newWorld(t)
	order := w.prune("atlas", 2, peers[1])
	must(0, peers[0].fetchOrders(peers[0].link(), peers[1].contact(), []proof.BlockID{order.ref().Block}, nil))
	w.wantHeld(peers[:1], order)
	peers[0].wantDurable(order)
}

func TestACopyThatIsMendedFromItsTwinIsSyncedAtOnce(t *testing.T) {
	w, peers := newWorld(t)
	p, bytes := peers[0], []byte("the same edition")
	lost, again := revision{proof: w.cohort.Commit("atlas", 1, bytes), bytes: bytes}, revision{proof: w.cohort.Commit("atlas", 2, bytes), bytes: bytes}
	p.give(withoutBytes(lost)...)
	p.step(fetchBytes)
	p.give(again)
	for i := 0; i < 10 && p.holds(lost) == 0; i++ {
		w.now = w.now.Add(time.Minute)
		p.step(fetchBytes)
	}
	w.wantHeld(peers[:1], lost)
	p.wantDurable(lost)
}
