package quorum_test

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// lopsided is a cohort of four. The first member is not open, and the last is
// needed in its place but lives far away.
func lopsided(far time.Duration) (*prooftest.Network, *proof.Proof, *quorum.Client, *rpctest.Link) {
	net := prooftest.New(3, 4)
	cohort := net.Seat(proof.Prefix{})
	p := cohort.Commit("atlas", 1, nil)
	client := quorum.NewClient(net.Verifier(), 8, nil)
	_, _ = client.Learn(routeTo(cohort))
	return net, p, client, rpctest.NewLink(net.Now.Std(), 10*time.Second, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		seat, delay := cohort.Charter.Seat(to.ID), hop
		switch seat {
		case 0:
			return &wire.Head{Standing: wire.Standing{Term: cohort.Charter.Term}}, hop
		case 3:
			delay = far
		}
		switch r := request.(type) {
		case *wire.Propose:
			return &wire.Vote{Signature: cohort.VotingKeys[seat].Sign(proof.VoteDigest(r.Proposal.Hash()))}, delay
		case *wire.Publish:
			return &wire.Ack{Standing: wire.Standing{Term: cohort.Charter.Term, Open: true}}, delay
		}
		return serving(cohort, p, request), delay
	})
}

func TestAWriteIsSavedThoughANeededMemberIsFarAway(t *testing.T) {
	net, p, client, link := lopsided(400 * time.Millisecond)
	if _, err := client.Write(link, quorum.Write{Collection: p.Proposal.Collection, Name: "atlas", Writer: net.Owner}); err != nil {
		t.Fatal(err)
	}
}

func TestAStrictReadSucceedsThoughANeededMemberIsFarAway(t *testing.T) {
	_, p, client, link := lopsided(600 * time.Millisecond)
	if _, err := client.Read(link, quorum.Read{Block: p.Proposal.Block(), Strict: true}); err != nil {
		t.Fatal(err)
	}
}

func TestAReaderLearnsToWaitForAFarMember(t *testing.T) {
	_, p, client, link := lopsided(100 * time.Millisecond)
	for _, fresh := range []bool{false, true, true} {
		reading, err := client.Read(link, quorum.Read{Block: p.Proposal.Block()})
		if err != nil || reading.Fresh != fresh {
			t.Fatalf("fresh is %v, want %v: %v", reading.Fresh, fresh, err)
		}
		reading.Repair()
	}
}

func TestALargeWriteThatIsOutbidDoesNotWaitForASilentMember(t *testing.T) {
	net := prooftest.New(3, 4)
	cohort := net.Seat(proof.Prefix{})
	rival := cohort.Commit("atlas", 1<<40, nil)
	client := quorum.NewClient(net.Verifier(), 8, nil)
	_, _ = client.Learn(routeTo(cohort))
	link := rpctest.NewLink(net.Now.Std(), 10*time.Second, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		seat := cohort.Charter.Seat(to.ID)
		if seat == 3 {
			return nil, rpctest.Never
		}
		switch r := request.(type) {
		case *wire.Propose:
			if seat == 0 && !r.Proposal.Revision.After(rival.Proposal.Revision) {
				return &wire.Outbid{Proposal: &rival.Proposal}, hop
			}
			return &wire.Vote{Signature: cohort.VotingKeys[seat].Sign(proof.VoteDigest(r.Proposal.Hash()))}, hop
		case *wire.Publish:
			return &wire.Ack{Standing: wire.Standing{Term: cohort.Charter.Term, Open: true}}, hop
		}
		return serving(cohort, rival, request), hop
	})
	change := proof.Change{Size: proof.MaxBlockBytes}
	_, err := client.Write(link, quorum.Write{Collection: rival.Proposal.Collection, Name: "atlas", Writer: net.Owner, Change: change})
	if took := link.Now().Sub(net.Now.Std()); err != nil || took > 4*hop+max(2*hop, 30*time.Millisecond) {
		t.Errorf("after %v of simulated time: %v", took, err)
	}
}

// On a busy day every member is late sooner or later. One of these has missed a write, and is always the quickest.
func TestAReadOfASlowCohortIsNeverStale(t *testing.T) {
	for name, delay := range map[string]func(wire.Message) time.Duration{
		"all is slow": func(wire.Message) time.Duration { return 400 * time.Millisecond },
		"copies are slow": func(request wire.Message) time.Duration {
			if q, ok := request.(*wire.Query); ok && !q.WithProof {
				return 2 * hop
			}
			return 400 * time.Millisecond
		},
	} {
		net := prooftest.New(3, 4)
		cohort := net.Seat(proof.Prefix{})
		old, saved := cohort.Commit("atlas", 1, nil), cohort.Commit("atlas", 2, nil)
		client := quorum.NewClient(net.Verifier(), 8, nil)
		_, _ = client.Learn(routeTo(cohort))
		busy := false
		link := rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			switch {
			case !busy:
				return serving(cohort, old, request), hop
			case cohort.Charter.Seat(to.ID) == 0:
				return serving(cohort, old, request), hop
			}
			return serving(cohort, saved, request), delay(request)
		})
		for i := range 10 {
			reading, err := client.Read(link, quorum.Read{Block: old.Proposal.Block()})
			if err != nil || busy && reading.Revision() != saved.Proposal.Revision {
				t.Errorf("%s: read %d returns %v, %v", name, i, reading.Revision(), err)
			}
			reading.Repair()
			busy = true
		}
	}
}

func TestAfterABusySpellCopiesComeAtOnceAndFromSeveralMembers(t *testing.T) {
	net := prooftest.New(3, 4)
	cohort := net.Seat(proof.Prefix{})
	p := cohort.Commit("atlas", 1, nil)
	client := quorum.NewClient(net.Verifier(), 8, nil)
	_, _ = client.Learn(routeTo(cohort))
	copyTakes, fetches, senders := 200*time.Millisecond, 0, make(map[proof.Key]bool)
	link := rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		q, isQuery := request.(*wire.Query)
		if isQuery && !q.WithProof {
			return serving(cohort, p, request), hop
		} else if !isQuery {
			fetches++
		}
		senders[to.ID] = true
		return serving(cohort, p, request), copyTakes
	})
	for i := range 20 {
		if i == 10 {
			copyTakes, fetches = hop, 0
			clear(senders)
		}
		reading, err := client.Read(link, quorum.Read{Block: p.Proposal.Block()})
		if err != nil {
			t.Fatal(err)
		}
		reading.Repair()
	}
	if fetches > 0 || len(senders) < 2 {
		t.Errorf("10 reads made %d fetches, and took copies from %d members", fetches, len(senders))
	}
}
