package quorum_test

import (
	"errors"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// Of seven members, two may stand otherwise, but not three.
func TestOnlyTheWordOfTMembersOfTheOpenTermCounts(t *testing.T) {
	for name, spoil := range map[string]func(*wire.Standing){
		"not open":        func(s *wire.Standing) { s.Open = false },
		"an earlier term": func(s *wire.Standing) { s.Term-- },
	} {
		for spoiled, enough := range map[int]bool{2: true, 3: false} {
			c := newCommittee()
			p := c.Commit("atlas", 1, nil)
			link := rpctest.NewLink(c.net.Now.Std().Add(time.Second), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
				reply := serving(c.Cohort, p, request)
				switch request.(type) {
				case *wire.MayWrite, *wire.Propose, *wire.Publish:
					reply, _ = c.answer(to, request)
				}
				standing := new(wire.Standing)
				switch r := reply.(type) {
				case *wire.Ack:
					standing = &r.Standing
				case *wire.Head:
					standing = &r.Standing
				}
				if c.Charter.Seat(to.ID) < spoiled {
					spoil(standing)
				}
				return reply, hop
			})
			if reading, err := c.client.Read(link, quorum.Read{Block: p.Proposal.Block()}); err != nil || reading.Fresh != enough {
				t.Errorf("%d in %s: a read is fresh: %v; %v", spoiled, name, reading.Fresh, err)
			}
			w := quorum.Write{Collection: c.net.Owner.Key(), Name: "atlas", Writer: c.net.Owner, Change: p.Proposal.Change}
			if _, err := c.client.Write(link, w); enough && err != nil || !enough && !errors.Is(err, quorum.ErrUnknown) {
				t.Errorf("%d in %s: a write ends in %v", spoiled, name, err)
			}
		}
	}
}

func TestAnIncompleteTermVouchesForNothingFromBeforeItsGap(t *testing.T) {
	c := newCommittee()
	ch := c.Charter.Charter
	ch.Term = c.net.NextTerm()
	ch.Since, ch.Gap = ch.Term, proof.Gap{From: c.Charter.Term, To: ch.Term}
	old := c.Commit("atlas", 1, nil)
	c.Charter = proof.SignedCharter{Charter: ch, Anchor: c.net.Epoch(ch.Hash())[0]}
	c.client.Learn(routeTo(c.Cohort))

	for p, fresh := range map[*proof.Proof]bool{old: false, c.Commit("atlas", 1, nil): true} {
		if reading, err := readFrom(c.net, c.Cohort, p, quorum.Read{Block: p.Proposal.Block()}); err != nil || reading.Fresh != fresh {
			t.Errorf("%v is fresh: %v; %v", p.Proposal.Revision, reading.Fresh, err)
		}
	}
	if _, err := readFrom(c.net, c.Cohort, nil, quorum.Read{}); !errors.Is(err, quorum.ErrRefused) {
		t.Errorf("a read of a block that nobody has: %v", err)
	}
	if _, err := c.put(proof.Secret{}, proof.Change{Conditional: true}); !errors.Is(err, quorum.ErrRefused) {
		t.Errorf("a write on condition that there is no such block: %v", err)
	}
}

func TestABlockThatAClientHasSeenIsNeverAbsent(t *testing.T) {
	net := prooftest.New(3, 4)
	if _, err := readFrom(net, net.Seat(proof.Prefix{}), nil, quorum.Read{Floor: proof.Revision{Term: 1, Seq: 1}}); !errors.Is(err, quorum.ErrRefused) {
		t.Error(err)
	}
}

// readFrom reads from a cohort in which every member's newest revision is p.
func readFrom(net *prooftest.Network, c *prooftest.Cohort, p *proof.Proof, q quorum.Read) (quorum.Reading, error) {
	link := rpctest.NewLink(net.Now.Std(), time.Minute, func(_ proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		return serving(c, p, request), hop
	})
	return quorum.NewClient(net.Verifier(), 8, nil).Read(link, q)
}
