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

// A committee is members who go along with every writer but a revoked one.
type committee struct {
	*prooftest.Cohort
	net      *prooftest.Network
	client   *quorum.Client
	revoked  proof.Key
	pending  map[int]*proof.Proposal // what a seat shows in its promise; those seats answer first
	proposed []proof.Proposal
}

func newCommittee() *committee {
	net := prooftest.New(5, 7)
	c := &committee{Cohort: net.Seat(proof.Prefix{}), net: net, client: quorum.NewClient(net.Verifier(), 8, nil)}
	c.client.Learn(routeTo(c.Cohort))
	return c
}

func (c *committee) answer(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
	seat, standing := c.Charter.Seat(to.ID), wire.Standing{Term: c.Charter.Term, Open: true}
	switch r := request.(type) {
	case *wire.MayWrite:
		if r.Bid.Writer() == c.revoked {
			return wire.Fail(wire.ErrForbidden), hop
		}
		return &wire.Permit{Standing: standing}, hop
	case *wire.Reserve:
		if p := c.pending[seat]; p != nil {
			return &wire.Promise{Pending: p}, hop / 2
		}
		return new(wire.Promise), hop
	case *wire.Propose:
		if c.proposed = append(c.proposed, r.Proposal); r.Proposal.Writer() == c.revoked {
			return wire.Fail(wire.ErrForbidden), hop
		}
		return &wire.Vote{Signature: c.VotingKeys[seat].Sign(proof.VoteDigest(r.Proposal.Hash()))}, hop
	case *wire.Publish:
		return ack(c.Cohort, to, request), hop
	}
	return serving(c.Cohort, nil, request), hop
}

// put writes an empty block: as the owner if guest is zero.
func (c *committee) put(guest proof.Secret, change proof.Change) (proof.Verified, error) {
	change.Content = proof.ContentRoot(nil)
	w := quorum.Write{Collection: c.net.Owner.Key(), Name: "atlas", Writer: c.net.Owner, Change: change}
	if !guest.IsZero() {
		w.Writer, w.Grant = guest, proof.NewGrant(c.net.Genesis.Network, c.net.Owner, guest.Key())
	}
	return c.client.Write(rpctest.NewLink(c.net.Now.Std().Add(time.Second), time.Minute, c.answer), w)
}

func TestAWriteIsCalledNotAllowedOnlyIfNobodyHasItsProposal(t *testing.T) {
	c, guest := newCommittee(), prooftest.Secret("guest")
	if _, err := c.put(guest, proof.Change{}); err != nil {
		t.Fatal(err)
	}
	c.revoked = guest.Key()
	if _, err := c.put(guest, proof.Change{}); !errors.Is(err, quorum.ErrUnknown) || errors.Is(err, quorum.ErrForbidden) {
		t.Errorf("a proposal that has left: %v", err)
	}
	if _, err := c.put(proof.Secret{}, proof.Change{}); err != nil { // so the term is known to be open
		t.Fatal(err)
	}
	c.proposed = nil
	if _, err := c.put(guest, proof.Change{}); !errors.Is(err, quorum.ErrForbidden) || len(c.proposed) > 0 {
		t.Errorf("the next write sent %d proposals: %v", len(c.proposed), err)
	}
}

// Each digit is the seq of what a seat shows. The liar's is 9, and was signed after the revocation. Zero stands for the owner's own change.
func TestAnUnfinishedWriteIsNoCoverForARevokedWritersNext(t *testing.T) {
	for shown, want := range map[string]uint64{
		"9111111": 1, "9111": 1, "99111": 1,
		"911": 0, "912": 0, // five members lack each, so none was proven
	} {
		c, guest := newCommittee(), prooftest.Secret("guest")
		c.revoked, c.pending = guest.Key(), make(map[int]*proof.Proposal)
		for seat, digit := range shown {
			p := c.Propose("atlas", uint64(digit-'0'), nil)
			p.Grant, p.ID[0] = proof.NewGrant(c.net.Genesis.Network, c.net.Owner, guest.Key()), byte(digit-'0')
			p.Sign(guest)
			c.pending[seat] = p
		}
		_, err := c.put(proof.Secret{}, proof.Change{Conditional: true})
		if want == 0 && err != nil || want != 0 && !errors.Is(err, quorum.ErrConflict) || uint64(c.proposed[0].ID[0]) != want {
			t.Errorf("shown %s, it did not finish %d: %v", shown, want, err)
		}
	}
}

func TestARevokedWritersProposalIsFinishedOnlyIfAnHonestMemberHasIt(t *testing.T) {
	for _, test := range []struct {
		shownBy           int
		revoked, finished bool
	}{{1, false, true}, {1, true, false}, {2, true, false}, {3, true, true}} {
		c, guest := newCommittee(), prooftest.Secret("guest")
		p := c.Propose("atlas", 1, nil)
		p.Grant = proof.NewGrant(c.net.Genesis.Network, c.net.Owner, guest.Key())
		p.Sign(guest)
		c.pending = make(map[int]*proof.Proposal)
		for seat := range test.shownBy {
			c.pending[seat] = p
		}
		if test.revoked {
			c.revoked = guest.Key()
		}
		_, err := c.put(proof.Secret{}, proof.Change{Conditional: true})
		if finished := c.proposed[0].ID == p.ID; finished != test.finished || errors.Is(err, quorum.ErrConflict) != finished || !finished && err != nil {
			t.Errorf("%+v: finished %v, error %v", test, finished, err)
		}
	}
}
