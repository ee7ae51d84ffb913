package cohort_test

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/peer/cohort"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// A watchedPull notes whether it was last told that it may give way.
type watchedPull struct {
	cohort.Pull
	relaxed *bool
}

func (p watchedPull) Relax(relaxed bool) {
	*p.relaxed = relaxed
	p.Pull.Relax(relaxed)
}

func TestANewcomerHurriesIfTheCohortCannotWorkWithoutIt(t *testing.T) {
	for _, c := range []struct {
		dead, behind int
		revisions    uint64 // of the members that are not behind
		relaxed      bool
	}{
		{dead: 1, revisions: 1000, relaxed: true},
		{behind: 1, revisions: 1000, relaxed: true},
		{dead: 2, revisions: 1000},
		{dead: 1, behind: 1, revisions: 1000},
		{},
	} {
		net := prooftest.New(5, 7)
		old := net.Seat(proof.Prefix{})
		next := succeed(net, old, false)
		m := firstMember(net, next, storetest.NewDisk(proof.StoreID{}))
		pull, relaxed := m.Pull, false
		m.Pull = func(link rpc.Link, prefix proof.Prefix) cohort.Pull { return watchedPull{pull(link, prefix), &relaxed} }
		link := rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			seat, reply := old.Charter.Seat(to.ID), handOver(request, true)
			if seat >= 7-c.dead {
				return nil, rpctest.Never
			}
			if closed, ok := reply.(*wire.Closed); ok && seat < 7-c.dead-c.behind {
				closed.Revisions = c.revisions
			}
			return reply, 2 * time.Second
		})
		if _, err := m.TakeOver(link, routeTo(next), []wire.Route{*routeTo(old)}); err != nil || relaxed != c.relaxed {
			t.Errorf("%+v: relaxed is %v: %v", c, relaxed, err)
		}
	}
}

// The newcomer is in the first seat. Each step of its handover takes two seconds.
func TestOthersHurryByTurnsWhileWritersWait(t *testing.T) {
	const all, most = 1000, 800
	type sight int
	const (
		nothing sight = iota
		proposal
		proposalAndProof
	)
	for name, c := range map[string]struct {
		revisions [7]uint64 // that each old member says it has
		sees      sight
		turns     int // before it hurries; negative for never
	}{
		"two are behind, and the newcomer is no further": {[7]uint64{all, all, all, all, all, 0, 0}, nothing, 0},
		"one of those has less to do":                    {[7]uint64{all, all, all, all, all, most, 0}, nothing, 1},
		"both have":                                      {[7]uint64{all, all, all, all, all, most, most}, nothing, 2},
		"both have, and the cohort works":                {[7]uint64{all, all, all, all, all, most, most}, proposalAndProof, -1},
		"nobody is behind, and nobody writes":            {[7]uint64{all, all, all, all, all, all, all}, nothing, -1},
		"nobody is behind, but a write gets nowhere":     {[7]uint64{all, all, all, all, all, all, all}, proposal, 2},
	} {
		net := prooftest.New(5, 7)
		old := net.Seat(proof.Prefix{})
		next := succeed(net, old, false)
		copy(next.VotingKeys[1:], old.VotingKeys[1:]) // so that a proof can be made
		m := firstMember(net, next, storetest.NewDisk(proof.StoreID{}))
		var link *rpctest.Link
		m.Uptime = func() time.Duration { return link.Now().Sub(net.Now.Std()) }
		const known = 2 * time.Second // when the old members have said what they have

		pull, relaxed := m.Pull, false
		m.Pull = func(link rpc.Link, prefix proof.Prefix) cohort.Pull { return watchedPull{pull(link, prefix), &relaxed} }
		link = rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			reply := handOver(request, true)
			if closed, ok := reply.(*wire.Closed); ok {
				closed.Revisions = c.revisions[old.Charter.Seat(to.ID)]
			}
			return reply, 2 * time.Second
		})
		turns := -1
		watched := watchedLink{link, func() {
			if m.Uptime() <= known {
				return
			}
			if !relaxed && turns < 0 {
				turns = int((m.Uptime() - known) / time.Second)
			}
			if p := next.Propose("a", 1, nil); c.sees >= proposal {
				handle(m, &wire.Propose{Proposal: *p})
				if c.sees == proposalAndProof {
					handle(m, &wire.Publish{Copy: wire.Copy{Proof: *next.Prove(p)}})
				}
			}
		}}
		if _, err := m.TakeOver(watched, routeTo(next), []wire.Route{*routeTo(old)}); err != nil || turns != c.turns {
			t.Errorf("%s: hurried after %d turns, want %d; %v", name, turns, c.turns, err)
		}
	}
}
