package cohort_test

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/peer/cohort"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// One old member has three unfinished writes, of which one has rotted.
func TestRotInAnUnsavedWriteHoldsUpNoHandover(t *testing.T) {
	for _, size := range []int{600, 600_000} {
		for name, c := range map[string]struct {
			dead           int  // the first seats
			back           bool // they return within a lease
			shared         bool // a slow member has the writes too
			carried, whole bool // the rotten one, and its bytes
		}{
			"two members are dead":   {dead: 2, carried: true},
			"another has the bytes":  {dead: 2, shared: true, carried: true, whole: true},
			"five others can answer": {dead: 1},
			"two members return":     {dead: 2, back: true},
		} {
			net := prooftest.New(5, 7)
			old := net.Seat(proof.Prefix{})
			next, disk := succeed(net, old, false), storetest.NewDisk(proof.StoreID{})
			holders := map[int]*cohort.Member{6: memberAt(net, old, 6, disk)}
			if c.shared {
				holders[5] = memberAt(net, old, 5, storetest.NewDisk(proof.StoreID{}))
			}
			var writes []*wire.Propose
			for i := range byte(3) {
				content := bytes.Repeat([]byte{'a' + i}, size)
				writes = append(writes, &wire.Propose{Proposal: *old.Propose(fmt.Sprint("draft ", i), 1, content), Bytes: content})
			}
			for _, m := range holders {
				open(t, net, old, m)
				for _, write := range writes {
					handle(m, write)
				}
			}
			disk.Corrupt(writes[1].Bytes)
			var link *rpctest.Link
			link = rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
				switch seat := old.Charter.Seat(to.ID); {
				case seat < c.dead && !(c.back && link.Now().Sub(net.Now.Std()) > net.Genesis.Timing.Lease.Std()/2):
					return nil, rpctest.Never
				case holders[seat] != nil:
					return handle(holders[seat], request), time.Duration(601-100*seat) * time.Millisecond
				}
				return handOver(request, true), time.Second / 2
			})
			m, rotten := firstMember(net, next, storetest.NewDisk(proof.StoreID{})), writes[1].Proposal.Ref()
			progress, err := m.TakeOver(link, routeTo(next), []wire.Route{*routeTo(old)})
			if took := link.Now().Sub(net.Now.Std()); progress != record.Whole || took >= net.Genesis.Timing.Handover.Std() {
				t.Errorf("%s, %d bytes: progress %v after %v; %v", name, size, progress, took, err)
			}
			top, _ := m.Store.Top(rotten.Block)
			if held, _ := m.Store.Holds(rotten); (top.Pending == rotten) != c.carried || held != c.whole {
				t.Errorf("%s, %d bytes: the pending proposal is %v, with its bytes: %v", name, size, top.Pending, held)
			}
			m.Lease(proof.Prefix{}, next.Charter.Term, time.Hour)
			for i := range writes {
				r := proof.Reservation{Bid: next.Propose(fmt.Sprint("draft ", i), 1, nil).Bid}
				r.Sign(net.Owner)
				if reply := handle(m, &wire.Reserve{Reservation: r}); rpc.Is[*wire.Promise](reply) != (i != 1 || c.carried == c.whole) {
					t.Errorf("%s, %d bytes: a reservation of block %d gets %T", name, size, i, reply)
				}
			}
		}
	}
}

// Once a proposal has been carried over bare, every member lists it, and no absent one could make up for them.
func TestAProposalThatAllHaveBareIsCarriedOnBeforeAGapOpens(t *testing.T) {
	for name, c := range map[string]struct {
		beneath bool // another proposal of the block, which has its bytes
		revoked bool
	}{
		"alone": {}, "beneath another": {beneath: true}, "revoked": {revoked: true}, "revoked, beneath another": {true, true},
	} {
		net := prooftest.New(5, 7)
		old := net.Seat(proof.Prefix{})
		next, draft, higher := succeed(net, old, false), old.Propose("draft", 1, []byte("rotten")), old.Propose("draft", 2, []byte("sound"))
		listed, mended := []proof.Proposal{*draft}, false
		if c.beneath {
			listed = append(listed, *higher)
		}
		link := rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			fetch, _ := request.(*wire.FetchBytes)
			switch {
			case old.Charter.Seat(to.ID) < 2:
				return nil, rpctest.Never
			case rpc.Is[*wire.ListPending](request):
				return &wire.Pending{Proposals: listed}, time.Millisecond
			case fetch != nil && fetch.Ref == higher.Ref():
				return &wire.Bytes{Bytes: []byte("sound")}, time.Millisecond
			case fetch != nil && mended:
				return &wire.Bytes{Bytes: []byte("rotten")}, time.Millisecond
			case fetch != nil, rpc.Is[*wire.FetchPending](request):
				return wire.Fail(wire.ErrMissing), time.Millisecond
			}
			return handOver(request, true), time.Millisecond
		})
		m := firstMember(net, next, storetest.NewDisk(proof.StoreID{}))
		if c.revoked {
			m.MayWrite = func(*proof.Bid, *proof.Change) error { return wire.ErrForbidden }
		}
		progress, err := m.TakeOver(link, routeTo(next), []wire.Route{*routeTo(old)})
		if took := link.Now().Sub(net.Now.Std()); progress != record.Whole || took >= net.Genesis.Timing.Handover.Std() {
			t.Errorf("%s: progress %v after %v; %v", name, progress, took, err)
		}
		if pending, _ := m.Store.PendingOf(draft.Block(), 0); len(pending) != len(listed) {
			t.Errorf("%s: it has carried %v", name, pending)
		}
		if mended = true; !c.revoked {
			_, err = m.TakeOver(link, routeTo(next), []wire.Route{*routeTo(old)})
			if held, _ := m.Store.Holds(draft.Ref()); !held {
				t.Errorf("%s: it has not taken the bytes, which have turned up; %v", name, err)
			}
		}
	}
}

// searchAmong lets a member take over while only some seats answer, and say so whether they have found everything.
func searchAmong(m *cohort.Member, net *prooftest.Network, terms []*prooftest.Cohort, running, whole []int) record.Progress {
	var past []wire.Route
	for _, c := range terms[1:] {
		past = append(past, *routeTo(c))
	}
	link := rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		seat, reply := terms[1].Charter.Seat(to.ID), handOver(request, true)
		if !slices.Contains(running, seat) {
			return nil, rpctest.Never
		}
		if closed, ok := reply.(*wire.Closed); ok {
			closed.Ready = slices.Contains(whole, seat)
		}
		return reply, time.Millisecond
	})
	progress, _ := m.TakeOver(link, routeTo(terms[0]), past)
	return progress
}

func TestAGapHealsThoughItsMembersNeverRunAtOnce(t *testing.T) {
	for name, c := range map[string]struct {
		later   []int
		dropped bool
		renamed bool // the store has taken a new id
		want    record.Progress
	}{
		"a fifth returns":             {later: []int{0}, want: record.Whole},
		"the same four return":        {later: []int{3, 4, 5, 6}, want: record.Searching},
		"proposals have been dropped": {later: []int{0}, dropped: true, want: record.Searching},
		"records have been lost":      {later: []int{0}, renamed: true, want: record.Searching},
	} {
		net := prooftest.New(5, 7)
		old, disk := net.Seat(proof.Prefix{}), storetest.NewDisk(proof.StoreID{})
		terms := []*prooftest.Cohort{succeed(net, old, true), old}
		if got := searchAmong(firstMember(net, terms[0], disk), net, terms, []int{3, 4, 5, 6}, nil); got != record.Searching {
			t.Fatalf("with four members, the progress is %v", got)
		}
		disk.Crash()
		m := firstMember(net, terms[0], disk)
		if c.dropped {
			_ = m.Store.NoteDropped(proof.Prefix{}, terms[0].Charter.Term)
		}
		if c.renamed {
			_ = m.Store.Disown()
			ch := terms[0].Charter.Charter
			ch.Members[0].Store = m.Store.ID()
			net.Epochs = net.Epochs[:len(net.Epochs)-1]
			terms[0].Charter = proof.SignedCharter{Charter: ch, Anchor: net.Epoch(ch.Hash())[0]}
		}
		if got := searchAmong(m, net, terms, c.later, nil); got != c.want {
			t.Errorf("%s: the progress is %v, want %v", name, got, c.want)
		}
	}
}

// twoTermsWithOneGap returns those, newest first, and then the term that they are missing.
func twoTermsWithOneGap(net *prooftest.Network) []*prooftest.Cohort {
	terms := []*prooftest.Cohort{net.Seat(proof.Prefix{})}
	gap := proof.Gap{From: terms[0].Charter.Term}
	for range 2 { // each has new members
		next := net.Seat(proof.Prefix{})
		ch := next.Charter.Charter
		ch.Term, ch.Previous = net.NextTerm(), terms[0].Charter.Hash()
		gap.To = cmp.Or(gap.To, ch.Term)
		ch.Since, ch.Gap = gap.To, gap
		next.Charter = proof.SignedCharter{Charter: ch, Anchor: net.Epoch(ch.Hash())[0]}
		terms = slices.Insert(terms, 0, next)
	}
	return terms
}

func TestMembersThatHaveFilledAGapPassThatOn(t *testing.T) {
	for whole, want := range map[int]record.Progress{2: record.Searching, 3: record.Whole} {
		net := prooftest.New(5, 7)
		terms := twoTermsWithOneGap(net)
		running := []int{0, 1, 2, 3, 4}
		if got := searchAmong(firstMember(net, terms[0], storetest.NewDisk(proof.StoreID{})), net, terms, running, running[:whole]); got != want {
			t.Errorf("on the word of %d members, the progress is %v, want %v", whole, got, want)
		}
	}
}

// The term since the gap opened has saved writes of its own, which three of its members need not have.
func TestMembersThatHaveFilledAGapDoNotStandInForTheirOwnTerm(t *testing.T) {
	net, three := prooftest.New(5, 7), []int{0, 1, 2}
	terms := twoTermsWithOneGap(net)
	if got := searchAmong(firstMember(net, terms[0], storetest.NewDisk(proof.StoreID{})), net, terms, three, three); got != record.TakingOver {
		t.Errorf("with three members merged, the progress is %v", got)
	}
}
