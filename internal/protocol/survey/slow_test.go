package survey

import (
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
)

// dashboardTime is what the dashboard and the metrics allow one survey.
const dashboardTime = 8 * time.Second

// linkFor returns a link that ends after limit. Each reply takes as long as delay says, if that is set and not zero.
func (w *world) linkFor(limit time.Duration, delay func(proof.Key, wire.Message) time.Duration) *rpctest.Link {
	link := rpctest.NewLink(w.Now.Std(), limit, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		reply, took := w.truth(to.ID, request), 10*time.Millisecond
		if lie := w.lies[to.ID]; lie != nil {
			reply = lie(request)
		}
		if reply == nil || len(to.Addrs) > 0 && to.Addrs[0] != "true" {
			return nil, rpctest.Never
		}
		if delay != nil {
			took = max(took, delay(to.ID, request))
		}
		return reply, took
	})
	link.Moving = true
	return link
}

// slow has some peers take that long over every reply, whose bytes keep moving.
func slow(took time.Duration, peers ...wire.ListedPeer) func(proof.Key, wire.Message) time.Duration {
	return func(id proof.Key, _ wire.Message) time.Duration {
		if slices.ContainsFunc(peers, func(p wire.ListedPeer) bool { return p.ID == id }) {
			return took
		}
		return 0
	}
}

// The liar needs no seat. All the others have answered or timed out after three seconds.
func TestOneSlowPeerCannotKeepTheDashboardFromSayingDamaged(t *testing.T) {
	if knownbug.Open(t, "verdict-4") {
		return
	}
	w := newWorld(9)
	w.killPeers(5)
	if s := must(w.Glance(w.linkFor(dashboardTime, slow(time.Hour, w.peers[8])))); s.State != Damaged {
		t.Errorf("five members are dead, and the verdict is %+v", s.Verdict)
	}
}

// "A liar can add its own, and cannot remove another's." This one has no seat, and says that it is behind.
func TestOneSlowPeerCannotHideEveryFindingFromTheDashboard(t *testing.T) {
	if knownbug.Open(t, "verdict-4") {
		return
	}
	w := newWorld(9)
	for _, p := range w.peers[1:7] {
		w.books[p.ID] = []findings.Finding{{Kind: findings.Omission, Peer: w.peers[0].ID, Count: 1}}
	}
	w.lies[w.peers[8].ID] = func(wire.Message) wire.Message { return &wire.Status{Backlog: wire.Backlog{Copies: 1}} }
	if s := must(w.Glance(w.linkFor(dashboardTime, slow(4*time.Second, w.peers[8])))); len(s.Findings) == 0 {
		t.Errorf("six members report an omission, and the survey has no findings; its verdict is %+v, and %d of %d peers did not answer", s.Verdict, s.Unanswered, s.Asked)
	}
}

// Of 1,000 peers, 64 that have no seat are slow. Every member is well.
func TestSlowPeersCannotMakeAHealthyNetworkDamaged(t *testing.T) {
	if knownbug.Open(t, "verdict-4") {
		return
	}
	w := newWorld(1000)
	for i := range maxAsking {
		w.peers = slices.Insert(w.peers, i, listed(proof.Key{0, byte(i + 1)}, "true"))
	}
	members := w.peers[maxAsking : maxAsking+7]
	for _, p := range members {
		w.lies[p.ID] = func(wire.Message) wire.Message { return seated(100) }
	}
	if s := must(w.Status(w.linkFor(time.Hour, slow(time.Hour, w.peers[:maxAsking]...)))); s.State == Damaged {
		t.Errorf("%+v; %d of %d peers are said not to have answered, and cut short is %v", s.Verdict, s.Unanswered, s.Asked, s.CutShort)
	}
}

// The stewards say that they keep a finding, and are then too busy to list it. Its reporters have gone.
func TestAVerdictIsNotOKIfTheLedgersFindingsCouldNotBeRead(t *testing.T) {
	if knownbug.Open(t, "verdict-7") {
		return
	}
	w := newWorld(7)
	w.filed = []record.Filed{{Finding: findings.Finding{Kind: findings.Loss, Ref: proof.Ref{Block: proof.BlockID{7}}}, Confirmed: true}}
	if s := must(w.Status(w.linkFor(time.Minute, nil))); s.State != Damaged {
		t.Fatalf("with quick stewards: %+v", s.Verdict)
	}
	longList := func(_ proof.Key, request wire.Message) time.Duration {
		if _, ok := request.(*wire.ListFiled); ok {
			return 4 * time.Second
		}
		return 0
	}
	if s := must(w.Status(w.linkFor(time.Minute, longList))); s.State == OK {
		t.Errorf("the ledger keeps a loss, its list takes four seconds to arrive, and the verdict is ok, with %d findings", len(s.Findings))
	}
}

// One steward is down, and another always has one more page, which it sends just in time.
func TestOneSlowStewardCannotHoldUpStatus(t *testing.T) {
	if knownbug.Open(t, "verdict-16") {
		return
	}
	w := newWorld(7)
	w.killStewards(1)
	liar := w.Stewards[1].Key()
	w.lies[liar] = func(request wire.Message) wire.Message {
		if _, ok := request.(*wire.ListPeers); ok {
			return &wire.Peers{Peers: make([]wire.ListedPeer, 1), More: true}
		}
		return w.truth(liar, request)
	}
	link := w.linkFor(24*time.Hour, func(id proof.Key, request wire.Message) time.Duration {
		if _, ok := request.(*wire.ListPeers); ok && id == liar {
			return askTimeout - 100*time.Millisecond
		}
		return 0
	})
	must(w.Status(link))
	if took := link.Now().Sub(w.Now.Std()); took > time.Minute {
		t.Errorf("the status of seven peers took %v", took.Round(time.Second))
	}
}

// Six members say at once that there is no such block.
func TestOneSlowMemberCannotHoldUpWhere(t *testing.T) {
	if knownbug.Open(t, "verdict-9") {
		return
	}
	w := withoutStewards(0)
	route := must(w.Routes.Refresh(w.link, proof.BlockID{}, nil))
	for _, p := range w.peers {
		honest := w.lies[p.ID]
		w.lies[p.ID] = func(request wire.Message) wire.Message {
			if _, ok := request.(*wire.Query); ok {
				return &wire.Head{Standing: wire.Standing{Term: route.Charter.Term, Open: true}}
			}
			return honest(request)
		}
	}
	link := w.linkFor(24*time.Hour, slow(time.Hour, w.peers[0]))
	_, err := (&Finder{Surveyor: w.Surveyor}).Where(link, proof.BlockID{7}, proof.Revision{}, WhereOptions{})
	if took := link.Now().Sub(w.Now.Std()); took > time.Minute {
		t.Errorf("after %v: %v", took.Round(time.Second), err)
	}
}
