package survey

import (
	"errors"
	"strings"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
)

// The ledger keeps the findings of two members that have gone. A peer that has never had a seat repeats one, as resolved.
func TestAPeerCannotResolveAFindingThatOthersHaveFiled(t *testing.T) {
	if knownbug.Open(t, "verdict-15") {
		return
	}
	w := newWorld(9)
	f := findings.Finding{Kind: findings.Clash, Ref: proof.Ref{Block: proof.BlockID{7}, Revision: proof.Revision{Term: 9, Seq: 1}}}
	w.filed = []record.Filed{{Finding: f}}
	f.Resolved, f.Detail = true, "a false alarm"
	w.books[w.peers[8].ID] = []findings.Finding{f}
	if got := must(w.Findings(w.link)).List[0]; got.Resolved {
		t.Errorf("%+v", got)
	}
}

// "The finding names both revisions while the members who made it run." The liar has no seat, and dates its own words last.
func TestAPeerCannotPutItsWordsInTheMouthsOfSevenMembersAndTheLedger(t *testing.T) {
	if knownbug.Open(t, "verdict-15") {
		return
	}
	w := newWorld(9)
	f := findings.Finding{
		Kind: findings.Clash, Ref: proof.Ref{Block: proof.BlockID{7}, Revision: proof.Revision{Term: 9, Seq: 1}},
		Detail: "it hides revision 3.4", Count: 1, Last: w.Now - 1,
	}
	w.filed = []record.Filed{{Finding: f, Confirmed: true}}
	for _, p := range w.peers[:7] {
		w.books[p.ID] = []findings.Finding{f}
	}
	f.Detail, f.Last = "(resolved) nothing need be done", 1<<62
	w.books[w.peers[8].ID] = []findings.Finding{f}
	if got := must(w.Findings(w.link)).List[0]; !strings.Contains(got.Detail, "3.4") {
		t.Errorf("%d peers and the ledger (%v) are said to say %q", got.Reporters, got.Ledger, got.Detail)
	}
}

// The ledger lists up to half a million peers that have gone. At 40,000 peers and 5% an hour, these are two days' worth.
func TestStatusWorksOnceManyPeersHaveComeAndGone(t *testing.T) {
	if knownbug.Open(t, "verdict-10") {
		return
	}
	w := newWorld(7)
	for i := range 140_000 {
		gone := listed(proof.Key{2, byte(i >> 16), byte(i >> 8), byte(i)})
		gone.Presence = record.Absent
		w.peers = append(w.peers, gone)
	}
	link := rpctest.NewLink(w.Now.Std(), time.Hour, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		if r, ok := request.(*wire.ListPeers); ok {
			rest := w.peers
			if r.After[0] == 2 {
				rest = rest[7+int(r.After[1])<<16+int(r.After[2])<<8+int(r.After[3])+1:]
			}
			return &wire.Peers{Peers: rest[:min(len(rest), wire.MaxPeers)], More: len(rest) > wire.MaxPeers}, time.Millisecond
		}
		if reply := w.truth(to.ID, request); reply != nil {
			return reply, time.Millisecond
		}
		return nil, rpctest.Never
	})
	if s := must(w.Status(link)); s.State != OK {
		t.Errorf("%+v, after asking %d peers", s.Verdict, s.Asked)
	}
}

// ErrOffline is for when nobody at all answers. This is how a failed grant, revoke or register is diagnosed.
func TestStewardsThatAreDownAreNotBlamedOnTheCallersLine(t *testing.T) {
	if knownbug.Open(t, "verdict-16") {
		return
	}
	w := withoutStewards(0)
	if err := w.Diagnose(w.link, proof.BlockID{}, nil); !errors.Is(err, ErrStewards) {
		t.Errorf("seven seeds answer, and the cause is given as: %v", err)
	}
}
