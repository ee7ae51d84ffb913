package dispatch_test

import (
	"log/slog"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/directory"
	"lanternpost.org/lanternpost/internal/protocol/peer/dispatch"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// The holder got its copies in a handover, so it is no signer, and nobody here knows it. It
// drops them in the end if t liars give receipts, so an honest member must not turn them away.
func TestALoneHoldersCopiesAreTakenThoughTheQuotaIsSpent(t *testing.T) {
	const copies = 24
	net, data, holder := prooftest.New(3, 4), make([]byte, proof.MaxBlockBytes), proof.Key{1}
	old := net.Seat(proof.Prefix{})
	for _, writtenOff := range []bool{false, true} {
		c := net.Seat(proof.Prefix{})
		ch := c.Charter.Charter
		ch.Term = net.NextTerm()
		if writtenOff {
			ch.Gap.To = ch.Term
		}
		p := dispatch.New(dispatch.Config{
			Identity: c.Identities[0], VotingKey: c.VotingKeys[0], Verifier: net.Verifier(), Store: storetest.NewDisk(proof.StoreID{}).Open(),
			Directory: directory.NewReplica(net.Verifier()), Findings: new(findings.Book), Log: slog.New(slog.DiscardHandler),
			Uptime: func() time.Duration { return 0 }, Now: net.Now.Std, Date: net.Now.Std,
		})
		p.Member.MayWrite = func(*proof.Bid, *proof.Change) error { return wire.ErrQuota }
		route := &wire.Route{Charter: proof.SignedCharter{Charter: ch, Anchor: net.Epoch(ch.Hash())[0]}, Addrs: make([][]string, len(ch.Members))}
		if err := p.Member.Learn(route); err != nil {
			t.Fatal(err)
		}
		for seq := range uint64(copies) {
			p.Repairer.Handle(holder, &wire.Offer{Copies: []wire.Copy{{Proof: *old.Commit("atlas", seq+1, data), Bytes: data}}})
		}
		if n := p.Member.Store.Usage().Revisions; n != copies {
			t.Errorf("written off: %v; the member has taken %d of %d copies", writtenOff, n, copies)
		}
	}
}
