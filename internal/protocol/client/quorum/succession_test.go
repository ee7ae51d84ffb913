package quorum_test

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// A learningLink calls learn once its reader has taken two answers.
type learningLink struct {
	rpc.Link
	taken int
	learn func()
}

func (l *learningLink) Next(until time.Time) (rpc.Answer, bool) {
	a, ok := l.Link.Next(until)
	if ok {
		if l.taken++; l.taken == 3 {
			l.learn()
		}
	}
	return a, ok
}

func TestAReadThatLearnsOfNewStewardsJudgesItsProofByThem(t *testing.T) {
	net := prooftest.New(5, 7)
	cohort := net.Seat(proof.Prefix{})
	p := cohort.Commit("atlas", 1, nil)
	net.Stamp(p)
	cached := overTheWire(&wire.Copy{Proof: *p}).(*wire.Copy)

	history := proof.NewTree(net.Epochs)
	next := proof.Succession{From: net.NextTerm(), History: history.Root(), Stewards: net.Genesis.Stewards[3:]}
	for i, steward := range net.Stewards[:3] {
		next.Retiring.Add(i, steward.Sign(next.Digest(net.Genesis.Network)))
	}
	p.Charter.Anchor.Epoch.Bridge, p.Stamp.Anchor.Epoch.Bridge = history.Path(0), history.Path(1)

	verifier := net.Verifier()
	reader := quorum.NewClient(verifier, 8, nil)
	_, _ = reader.Learn(routeTo(cohort))
	link := &learningLink{
		Link: rpctest.NewLink(net.Now.Std(), time.Minute, func(_ proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			return serving(cohort, p, request), hop
		}),
		learn: func() { _ = verifier.Follow([]proof.Succession{next}) },
	}
	reading, err := reader.Read(link, quorum.Read{Block: p.Proposal.Block(), Have: cached})
	if err != nil || len(verifier.Successions()) != 1 {
		t.Fatalf("%d changes of stewards are known: %v", len(verifier.Successions()), err)
	}
	if v, err := verifier.Verify(reading.Proof(), net.Now); reading.Verdict() != proof.Anchored || v.Verdict() != proof.Anchored {
		t.Errorf("the read is %v, and its proof is %v (%v)", reading.Verdict(), v.Verdict(), err)
	}
}
