package repair_test

import (
	"testing"
	"time"

	. "lanternpost.org/lanternpost/internal/protocol/peer/repair/repairtest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// An anxiousLink looks at the disk whenever its job is about to wait.
type anxiousLink struct {
	*Link
	revisions []Revision
}

func (l anxiousLink) Next(until time.Time) (rpc.Answer, bool) {
	if until.After(l.Clock) {
		l.WantDurable(l.revisions...)
	}
	return l.Link.Next(until)
}

func TestFetchedBytesDoNotWaitInMemoryForASlowSupplier(t *testing.T) {
	w, peers := NewWorld(t)
	revisions := append(w.Fill("quick", 2, 100, peers[1]), w.Commit("slow", 1, 100, peers[2]))
	peers[0].Give(WithoutBytes(revisions...)...)
	peers[2].OnFetch(func(*wire.FetchBlocks) wire.Message { return Stall })
	Must(peers[0].Fetch(anxiousLink{peers[0].Link(), revisions}))
	w.WantHeld(peers[:1], revisions[:2]...)
}

func TestAPulledProofThatCompletesACopyIsSyncedAtOnce(t *testing.T) {
	w, peers := NewWorld(t)
	saved := w.Commit("atlas", 1, 100, peers[1])
	Must(0, peers[0].Store.AddPending(&saved.Proof.Proposal, saved.Bytes))
	Must(0, peers[0].PullFrom(peers[1:2]))
	w.WantHeld(peers[:1], saved)
	peers[0].WantDurable(saved)
}

func TestACopyThatAnAuditBringsIsSyncedAtOnce(t *testing.T) {
	w, peers := NewWorld(t)
	saved := w.Commit("atlas", 1, 100)
	Must(0, peers[0].CheckServed(&wire.Copy{Proof: *saved.Proof, Bytes: saved.Bytes}))
	w.WantHeld(peers[:1], saved)
	peers[0].WantDurable(saved)
}

func TestTheGoodPartOfAnOfferIsSynced(t *testing.T) {
	w, peers := NewWorld(t)
	good, forged := w.Commit("atlas", 1, 10), w.Commit("folio", 1, 10)
	peers[0].Handle(peers[1].ID, &wire.Offer{Copies: []wire.Copy{
		{Proof: *good.Proof, Bytes: good.Bytes}, {Proof: *forged.Proof, Bytes: good.Bytes}}})
	w.WantHeld(peers[:1], good)
	peers[0].WantDurable(good)
}

// One bit flips in the holder's proof. Its bytes are intact, and they are the last. Every other member has the proof.
func TestAFlippedBitInAProofDoesNotCostTheLastBytes(t *testing.T) {
	w, peers := NewWorld(t)
	holder := peers[0]
	saved := w.Commit("atlas", 1, 1000, holder)
	for _, p := range peers[1:] {
		p.Give(WithoutBytes(saved)...)
	}
	holder.Disk.Corrupt(saved.Proof.Votes.Signatures[0][:])
	holder.Step(Scrub)

	w.Run(5*time.Minute, Reconcile, FetchBytes, Scrub)
	if peers[1].Holds(saved) == 0 {
		_, err := holder.Store.Proof(saved.Ref())
		t.Errorf("the revision is lost, though the holder has its proof again (%v), and its bytes are still whole on that disk (%v)",
			err == nil, holder.Disk.Snapshot().Corrupt(saved.Bytes))
	}
}

// A former member has the last bytes of two revisions, with its votes or set aside. It waits for one successor after another for their proofs.
func TestAnAdoptedProofThatCompletesACopyIsSyncedAtOnce(t *testing.T) {
	for name, keep := range map[string]func(*Peer, Revision){
		"pending":   func(p *Peer, r Revision) { Must(0, p.Store.AddPending(&r.Proof.Proposal, r.Bytes)) },
		"set aside": SetVoteAside,
	} {
		t.Run(name, func(t *testing.T) {
			w, old := NewWorld(t)
			holder, saved := old[0], []Revision{w.Commit("atlas", 1, 50_000), w.Commit("folio", 1, 50_000)}
			members := w.Rotate()
			for i, r := range saved {
				keep(holder, r)
				members[i].Give(WithoutBytes(r)...)
			}
			Must(0, holder.Store.Sync())
			Must(holder.Release(anxiousLink{holder.Link(), saved}))
			w.WantHeld(old[:1], saved...)
			holder.WantDurable(saved...)
		})
	}
}

func TestAFetchedOrderThatCompletesACopyIsSyncedAtOnce(t *testing.T) {
	w, peers := NewWorld(t)
	order := w.Prune("atlas", 2, peers[1])
	Must(0, peers[0].FetchOrders(peers[0].Link(), peers[1].Contact(), []proof.BlockID{order.Ref().Block}, nil))
	w.WantHeld(peers[:1], order)
	peers[0].WantDurable(order)
}

func TestACopyThatIsMendedFromItsTwinIsSyncedAtOnce(t *testing.T) {
	w, peers := NewWorld(t)
	p, bytes := peers[0], []byte("the same edition")
	lost, again := Revision{Proof: w.Cohort.Commit("atlas", 1, bytes), Bytes: bytes}, Revision{Proof: w.Cohort.Commit("atlas", 2, bytes), Bytes: bytes}
	p.Give(WithoutBytes(lost)...)
	p.Step(FetchBytes)
	p.Give(again)
	for i := 0; i < 10 && p.Holds(lost) == 0; i++ {
		w.Clock = w.Clock.Add(time.Minute)
		p.Step(FetchBytes)
	}
	w.WantHeld(peers[:1], lost)
	p.WantDurable(lost)
}
