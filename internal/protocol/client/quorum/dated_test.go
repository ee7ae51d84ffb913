package quorum_test

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// The term changes between a write's votes and its acknowledgements, and the next takes a while to open.
func TestAWriteIsCalledAnchoredOnlyIfItsTermCannotHaveBeenClosed(t *testing.T) {
	handover := proof.LocalTiming().Handover.Std()
	for opensAfter, want := range map[time.Duration]proof.Verdict{handover / 4: proof.Anchored, handover: proof.Undated} {
		net := prooftest.New(5, 7)
		net.Closes = true
		old, next := net.Seat(proof.Prefix{}), net.Seat(proof.Prefix{})
		client := quorum.NewClient(net.Verifier(), 8, nil)
		_, _ = client.Learn(routeTo(old))
		var link *rpctest.Link
		link = rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			retired := next.Charter.Seat(to.ID) < 0
			standing := wire.Standing{Term: next.Charter.Term, Open: !retired && link.Now().Sub(net.Now.Std()) > opensAfter}
			switch r := request.(type) {
			case *wire.MayWrite:
				if retired {
					return &wire.Permit{Standing: wire.Standing{Term: old.Charter.Term, Open: true}}, hop
				}
				return &wire.NotOpen{Standing: standing}, hop
			case *wire.Propose:
				return &wire.Vote{Signature: old.VotingKeys[old.Charter.Seat(to.ID)].Sign(proof.VoteDigest(r.Proposal.Hash()))}, hop
			case *wire.Publish:
				if _, _ = client.Learn(routeTo(next)); !standing.Open {
					return &wire.NotOpen{Standing: standing}, hop
				}
				return ack(next, to, request), hop
			case *wire.Locate:
				return &wire.Located{Route: routeTo(next)}, hop
			}
			return &wire.Head{Standing: standing}, hop
		})
		saved, err := client.Write(link, quorum.Write{Collection: net.Owner.Key(), Name: "atlas", Writer: net.Owner})
		if err != nil || saved.Verdict() != want {
			t.Errorf("a write that was saved after %v is %v (%v), want %v", opensAfter, saved.Verdict(), err, want)
		}
	}
}
