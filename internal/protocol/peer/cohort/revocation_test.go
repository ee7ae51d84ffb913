package cohort_test

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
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

// A revocation has cut a write short, so two honest members have it pending. Six members are honest and up.
// The seventh never fails and never finishes: it lists the owner's old proposals as pending, one to a page.
func TestOneLiarCannotDragOutAHandoverThatMeetsARevokedWritersProposal(t *testing.T) {
	for _, drags := range []bool{false, true} {
		t.Run(fmt.Sprint("drags ", drags), func(t *testing.T) {
			net := prooftest.New(5, 7)
			net.Genesis.Timing = proof.PublicTiming()
			if err := net.Genesis.Seal(); err != nil {
				t.Fatal(err)
			}
			old := net.Seat(proof.Prefix{})
			next := succeed(net, old, false)

			guest, cutShort := prooftest.Secret("guest"), old.Propose("atlas", 1, nil)
			cutShort.Grant = proof.NewGrant(net.Genesis.Network, net.Owner, guest.Key())
			cutShort.Sign(guest)
			var replayed []proof.Proposal
			for i := range 400 {
				replayed = append(replayed, *old.Propose(fmt.Sprint("folio ", i), 1, nil))
			}
			slices.SortFunc(replayed, func(a, b proof.Proposal) int { return a.Block().Compare(b.Block()) })

			link := rpctest.NewLink(net.Now.Std(), time.Hour, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
				switch seat := old.Charter.Seat(to.ID); request.(type) {
				case *wire.FetchBytes:
					return new(wire.Bytes), time.Millisecond
				case *wire.ListPending:
					if seat == 6 && !drags {
						return nil, rpctest.Never
					} else if seat == 6 && len(replayed) > 1 {
						replayed = replayed[1:]
						return &wire.Pending{Proposals: replayed[:1], More: true}, 2900 * time.Millisecond
					} else if seat < 2 {
						return &wire.Pending{Proposals: []proof.Proposal{*cutShort}}, time.Millisecond
					}
				}
				return handOver(request, true), time.Millisecond
			})
			_, err := firstMember(net, next, storetest.NewDisk(proof.StoreID{})).TakeOver(link, routeTo(next), []wire.Route{*routeTo(old)})
			if took, limit := link.Now().Sub(net.Now.Std()), 2*net.Genesis.Timing.LeaseWait(); err != nil || took > limit {
				t.Errorf("the handover took %v, as long as the liar chose; want at most %v; %v", took, limit, err)
			}
		})
	}
}

// A newcomer has much to copy, and its line drops for a moment. All six honest members then go on
// handing over, so t can be had without the liar, however long that takes.
func TestALongHandoverDoesNotComeToBelieveALoneLiar(t *testing.T) {
	for _, drops := range []bool{false, true} {
		t.Run(fmt.Sprint("drops ", drops), func(t *testing.T) {
			net := prooftest.New(5, 7)
			old, next := net.Seat(proof.Prefix{}), net.Seat(proof.Prefix{})
			ch := next.Charter.Charter
			ch.Term, ch.Previous, ch.Since = net.NextTerm(), old.Charter.Hash(), old.Charter.Term
			next.Charter = proof.SignedCharter{Charter: ch, Anchor: net.Epoch(ch.Hash())[0]}

			guest, forged := prooftest.Secret("guest"), old.Propose("atlas", 1, nil)
			forged.Grant = proof.NewGrant(net.Genesis.Network, net.Owner, guest.Key())
			forged.Sign(guest)
			var genuine []proof.Proposal // one to a page, and a page to a second
			for i := range int(net.Genesis.Timing.LeaseWait() * 3 / time.Second) {
				genuine = append(genuine, *old.Propose(fmt.Sprint("folio ", i), 1, nil))
			}
			slices.SortFunc(genuine, func(a, b proof.Proposal) int { return a.Block().Compare(b.Block()) })

			dropped := make(map[proof.Key]bool)
			link := rpctest.NewLink(net.Now.Std(), time.Hour, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
				if drops && !dropped[to.ID] {
					dropped[to.ID] = true
					return nil, rpctest.Never
				}
				switch r := request.(type) {
				case *wire.FetchBytes:
					return new(wire.Bytes), time.Millisecond
				case *wire.ListPending:
					if old.Charter.Seat(to.ID) == 0 {
						return &wire.Pending{Proposals: []proof.Proposal{*forged}}, time.Millisecond
					}
					i := slices.IndexFunc(genuine, func(p proof.Proposal) bool { return p.Block().Compare(r.After) > 0 })
					return &wire.Pending{Proposals: genuine[i : i+1], More: i+1 < len(genuine)}, time.Second
				}
				return handOver(request, true), time.Millisecond
			})
			m := firstMember(net, next, storetest.NewDisk(proof.StoreID{}))
			_, err := m.TakeOver(link, routeTo(next), []wire.Route{*routeTo(old)})
			if top, _ := m.Store.Top(forged.Block()); !top.Pending.IsZero() {
				t.Errorf("a revoked writer's proposal that one member has shown is pending after %v; %v", link.Now().Sub(net.Now.Std()), err)
			}
		})
	}
}

// A term that was cut short is taken over from together with the one before it. Each has two liars, and
// five honest members who answer. The three liars of the two terms are not "more than f members" of either.
func TestLiarsOfTwoTermsDoNotAddUpToWitnessesForARevokedWriter(t *testing.T) {
	net := prooftest.New(5, 7)
	first := net.Seat(proof.Prefix{})
	second := succeed(net, first, false)
	third := net.Seat(proof.Prefix{})
	ch := third.Charter.Charter
	ch.Term, ch.Previous, ch.Since = net.NextTerm(), second.Charter.Hash(), first.Charter.Term
	third.Charter = proof.SignedCharter{Charter: ch, Anchor: net.Epoch(ch.Hash())[0]}
	liars := []proof.Key{first.Charter.Members[0].ID, second.Charter.Members[0].ID, first.Charter.Members[1].ID}

	guest, forged := prooftest.Secret("guest"), first.Propose("atlas", 1, nil)
	forged.Grant = proof.NewGrant(net.Genesis.Network, net.Owner, guest.Key())
	forged.Sign(guest)
	link := rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		if !slices.Contains(liars, to.ID) {
			return handOver(request, true), 10 * time.Millisecond
		}
		switch request.(type) {
		case *wire.ListPending:
			return &wire.Pending{Proposals: []proof.Proposal{*forged}}, time.Millisecond
		case *wire.FetchBytes:
			return new(wire.Bytes), time.Millisecond
		}
		return handOver(request, true), time.Millisecond
	})
	m := firstMember(net, third, storetest.NewDisk(proof.StoreID{}))
	if _, err := m.TakeOver(link, routeTo(third), []wire.Route{*routeTo(second), *routeTo(first)}); err != nil {
		t.Fatal(err)
	}
	if top, _ := m.Store.Top(forged.Block()); !top.Pending.IsZero() {
		t.Errorf("after %v, a proposal that no honest member has shown is pending in the new term", link.Now().Sub(net.Now.Std()))
	}
}

// A revokedCase is a handover from seven members, of whom some list a revoked writer's proposals and the last few are dead.
type revokedCase struct {
	lists     []string // by seat, the name of the block that it lists a proposal for
	dead      int
	distinct  bool // no two list the same proposal
	unvouched int  // so many of the members, from the first on, are no witnesses for what they list
	backdated bool // the proposals name a term before the one that is handed over
	unready   int  // so many of the members, from the second on, never took over in it
	longAgo   bool // the writer was revoked before the term that is handed over
	inGap     bool // the new term is incomplete, and the handover heals its gap
}

// carried returns the names that are pending after the handover.
func (c revokedCase) carried(t *testing.T) (names []string) {
	for _, p := range c.handOver(t).Proposals {
		names = append(names, p.Name)
	}
	return names
}

// vouched returns those of them for which the new member is a witness.
func (c revokedCase) vouched(t *testing.T) (names []string) {
	page := c.handOver(t)
	for i, p := range page.Proposals {
		if p.Revision.After(page.Unvouched[i]) {
			names = append(names, p.Name)
		}
	}
	return names
}

// handOver returns what the new member lists as pending afterwards.
func (c revokedCase) handOver(t *testing.T) *wire.Pending {
	net, guest := prooftest.New(5, 7), prooftest.Secret("guest")
	earlier := net.Seat(proof.Prefix{})
	old := net.Seat(proof.Prefix{})
	next, named := succeed(net, old, c.inGap), old
	if c.backdated {
		named = earlier
	}
	link := rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		seat := old.Charter.Seat(to.ID)
		if seat < 0 || seat >= len(old.Charter.Members)-c.dead {
			return nil, rpctest.Never
		}
		switch reply := handOver(request, true).(type) {
		case *wire.Closed:
			reply.Ready = seat == 0 || seat > c.unready
			return reply, time.Millisecond
		case *wire.Pending:
			if seat < len(c.lists) && c.lists[seat] != "" {
				p := named.Propose(c.lists[seat], 1, nil)
				if c.distinct {
					p.Revision.Seq += uint64(seat)
				}
				p.Grant = proof.NewGrant(net.Genesis.Network, net.Owner, guest.Key())
				p.Sign(guest)
				reply.Proposals = append(reply.Proposals, *p)
				if seat < c.unvouched {
					reply.Unvouched = []proof.Revision{p.Revision}
				}
			}
			return reply, time.Millisecond
		default:
			return reply, time.Millisecond
		}
	})
	m := firstMember(net, next, storetest.NewDisk(proof.StoreID{}))
	m.WritersSince = func(proof.Key) proof.Term {
		if c.longAgo {
			return old.Charter.Term
		}
		return old.Charter.Term + 1
	}
	if progress, err := m.TakeOver(link, routeTo(next), []wire.Route{*routeTo(old)}); progress != record.Whole {
		t.Fatalf("%+v: the handover is not whole: %v", c, err)
	}
	return handle(m, &wire.ListPending{Before: next.Charter.Term, Store: m.Store.ID()}).(*wire.Pending)
}

// The handover needs the liar, because two others are dead.
func TestAWriterRevokedBeforeATermGetsNothingCarriedOutOfIt(t *testing.T) {
	for _, backdated := range []bool{false, true} {
		if carried := (revokedCase{lists: []string{"forged"}, dead: 2, longAgo: true, backdated: backdated}).carried(t); carried != nil {
			t.Errorf("backdated %v: %v was carried over", backdated, carried)
		}
	}
}

// With two members dead, the liar can bring about a gap by its silence, and then come back to heal it.
func TestAWriterRevokedBeforeATermGetsNothingCarriedOutOfItWhenAGapHeals(t *testing.T) {
	for _, backdated := range []bool{false, true} {
		if carried := (revokedCase{lists: []string{"forged"}, dead: 2, longAgo: true, backdated: backdated, inGap: true}).carried(t); carried != nil {
			t.Errorf("backdated %v: %v was carried over", backdated, carried)
		}
	}
}

func TestAMemberOfAnIncompleteTermSpeaksForEarlierOnesOnlyOnceItIsWhole(t *testing.T) {
	net := prooftest.New(5, 7)
	old := net.Seat(proof.Prefix{})
	next := succeed(net, old, true)
	last := succeed(net, next, false)
	for _, found := range []bool{false, true} {
		link := rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			if !found && old.Charter.Seat(to.ID) < 3 {
				return nil, rpctest.Never
			}
			return handOver(request, true), time.Millisecond
		})
		m := firstMember(net, next, storetest.NewDisk(proof.StoreID{}))
		if _, err := m.TakeOver(link, routeTo(next), []wire.Route{*routeTo(old)}); err != nil {
			t.Fatal(err)
		}
		if closed := handle(m, &wire.Close{Old: next.Charter, New: *routeTo(last)}).(*wire.Closed); closed.Ready != found {
			t.Errorf("the missing members were found: %v, and it speaks for their term: %v", found, closed.Ready)
		}
	}
}

// Two of those who lack the proposal may be lying, and the other two never took over. So it may have been proven.
func TestOnlyMembersThatWereReadySpeakForEarlierTerms(t *testing.T) {
	if carried := (revokedCase{lists: []string{"atlas"}, dead: 2, longAgo: true, backdated: true, unready: 2}).carried(t); carried == nil {
		t.Error("the proposal was left behind")
	}
}

// In each old cohort the first two members lie: they hide their votes, and list a forgery. The next three have voted
// for a proposal before its writer was revoked, so it may have been proven. Two of those three are far away.
func TestSplitsAndMergesCarryARevokedWritersProvenProposalAndNoForgery(t *testing.T) {
	low, high := proof.Prefix{}.Halves()
	for name, c := range map[string]struct {
		from []proof.Prefix
		to   proof.Prefix
	}{
		"a split": {[]proof.Prefix{{}}, low},
		"a merge": {[]proof.Prefix{low, high}, proof.Prefix{}},
	} {
		net, guest := prooftest.New(5, 7), prooftest.Secret("guest")
		var past []wire.Route
		for _, prefix := range c.from {
			past = append(past, *routeTo(net.Seat(prefix)))
		}
		next := net.Seat(c.to)
		ch := next.Charter.Charter
		ch.Term, ch.Previous, ch.Since = net.NextTerm(), past[0].Charter.Hash(), past[0].Charter.Term
		if len(past) > 1 {
			ch.Previous = proof.Merged(ch.Previous, past[1].Charter.Hash())
		}
		next.Charter = proof.SignedCharter{Charter: ch, Anchor: net.Epoch(ch.Hash())[0]}
		byGuest := func(name string) proof.Proposal {
			for !low.Contains(proof.NewBlockID(net.Owner.Key(), name)) {
				name += "s"
			}
			p := next.Propose(name, 1, nil)
			p.Revision.Term, p.Charter, p.Grant = past[0].Charter.Term, past[0].Charter.Hash(), proof.NewGrant(net.Genesis.Network, net.Owner, guest.Key())
			p.Sign(guest)
			return *p
		}
		proven, forged := byGuest("atlas"), byGuest("forged")

		link := rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			reply, seat, trip := handOver(request, true), past[0].Charter.Seat(to.ID), time.Millisecond
			if seat == 3 || seat == 4 {
				trip = 2 * time.Second
			}
			switch reply := reply.(type) {
			case *wire.Closed:
				reply.Ready = true
			case *wire.Pending:
				if max(seat, past[len(past)-1].Charter.Seat(to.ID)) < 2 {
					reply.Proposals = []proof.Proposal{forged}
				} else if 2 <= seat && seat <= 4 {
					reply.Proposals = []proof.Proposal{proven}
				}
			}
			return reply, trip
		})
		m := firstMember(net, next, storetest.NewDisk(proof.StoreID{}))
		_, err := m.TakeOver(link, routeTo(next), past)
		if top, _ := m.Store.Top(proven.Block()); err != nil || top.Pending != proven.Ref() {
			t.Errorf("%s left the proven proposal behind; %v", name, err)
		}
		if top, _ := m.Store.Top(forged.Block()); !top.Pending.IsZero() {
			t.Errorf("%s carried the forgery over", name)
		}
	}
}

func TestUnfinishedWritesToOtherBlocksAreNoCoverForAForgery(t *testing.T) {
	if carried := (revokedCase{lists: []string{"forged", "forged", "atlas", "folio"}}).carried(t); carried != nil {
		t.Errorf("%v was carried over, though five members lack each", carried)
	}
}

// One liar and two dead members cannot be told from one honest voter, two dead ones and two liars who hide their votes.
// So the new member must keep the proposal, and be no witness for it.
func TestARevokedWriterCannotWriteInTheTermOfItsRevocation(t *testing.T) {
	for name, c := range map[string]revokedCase{
		"one liar":                  {lists: []string{"forged"}, dead: 2},
		"two liars":                 {lists: []string{"forged", "forged"}, dead: 1},
		"a term that never opened":  {lists: []string{"forged"}, dead: 2, longAgo: true, backdated: true, unready: 4},
		"a gap that heals":          {lists: []string{"forged"}, dead: 2, inGap: true},
		"the next handover as well": {lists: slices.Repeat([]string{"forged"}, 7), unvouched: 5, backdated: true},
	} {
		if vouched, carried := c.vouched(t), c.carried(t); vouched != nil || carried == nil {
			t.Errorf("%s: the new member has %v, and vouches for %v", name, carried, vouched)
		}
	}
}

func TestANewMemberVouchesForWhatAnHonestMemberHasVouchedFor(t *testing.T) {
	if (revokedCase{lists: []string{"atlas", "atlas", "atlas"}, dead: 2}).vouched(t) == nil {
		t.Error("it is no witness for a proposal that three members have voted for")
	}
}

// Two liars show a forgery each, and one honest member has a write that the revocation cut short. Six members lack each.
func TestAnUnfinishedWriteToTheSameBlockIsNoCoverForAForgery(t *testing.T) {
	if carried := (revokedCase{lists: []string{"atlas", "atlas", "atlas"}, distinct: true}).carried(t); carried != nil {
		t.Errorf("%v was carried over", carried)
	}
}

// The writer is allowed as far as the new member knows. If that has had no lease for long, it may have missed a revocation.
func TestAMemberThatIsCutOffFromTheStewardsVouchesForNothingThatItTakesOver(t *testing.T) {
	for _, leased := range []bool{false, true} {
		net, guest := prooftest.New(5, 7), prooftest.Secret("guest")
		old := net.Seat(proof.Prefix{})
		next, p := succeed(net, old, false), old.Propose("atlas", 1, nil)
		p.Grant = proof.NewGrant(net.Genesis.Network, net.Owner, guest.Key())
		p.Sign(guest)
		link := rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			if _, ok := request.(*wire.ListPending); ok && old.Charter.Seat(to.ID) == 1 {
				return &wire.Pending{Proposals: []proof.Proposal{*p}}, 0
			}
			return handOver(request, true), time.Millisecond
		})
		m := firstMember(net, next, storetest.NewDisk(proof.StoreID{}))
		m.MayWrite = func(*proof.Bid, *proof.Change) error { return nil }
		if err := m.Learn(routeTo(next)); err != nil {
			t.Fatal(err)
		}
		if m.Uptime = func() time.Duration { return time.Hour }; leased {
			m.Lease(next.Charter.Prefix, next.Charter.Term, 2*time.Hour)
		}
		if _, err := m.TakeOver(link, routeTo(next), []wire.Route{*routeTo(old)}); err != nil {
			t.Fatal(err)
		}
		page := handle(m, &wire.ListPending{Before: next.Charter.Term, Store: m.Store.ID()}).(*wire.Pending)
		if len(page.Proposals) != 1 || page.Unvouched[0].IsZero() != leased {
			t.Errorf("with a lease: %v; it lists %d proposals, with %+v", leased, len(page.Proposals), page.Unvouched)
		}
	}
}

// guestsProposal returns a proposal for the atlas by a writer whom firstMember does not allow.
func guestsProposal(net *prooftest.Network, c *prooftest.Cohort, seq uint64) proof.Proposal {
	guest, p := prooftest.Secret("guest"), c.Propose("atlas", seq, nil)
	p.Grant = proof.NewGrant(net.Genesis.Network, net.Owner, guest.Key())
	p.Sign(guest)
	return *p
}

// All five honest members hand over at once, and one of them has restarted. Two liars
// list a forgery, and the second never finishes, so the restarted member does not count at first.
func TestARestartDoesNotLetLiarsPutABlockInDoubt(t *testing.T) {
	net := prooftest.New(5, 7)
	net.Genesis.Timing = proof.PublicTiming()
	if err := net.Genesis.Seal(); err != nil {
		t.Fatal(err)
	}
	old := net.Seat(proof.Prefix{})
	next, forged := seatAfter(net, proof.Prefix{}, old.Charter.Hash(), old.Charter.Term), guestsProposal(net, old, 1)
	var replayed []proof.Proposal
	for i := range 100 {
		replayed = append(replayed, *old.Propose(fmt.Sprint("folio ", i), 1, nil))
	}
	replayed = slices.DeleteFunc(replayed, func(p proof.Proposal) bool { return p.Block().Compare(forged.Block()) < 0 })
	slices.SortFunc(replayed, func(a, b proof.Proposal) int { return a.Block().Compare(b.Block()) })
	link := rpctest.NewLink(net.Now.Std(), time.Hour, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		seat := old.Charter.Seat(to.ID)
		switch r, listing := request.(*wire.ListPending); {
		case !listing || seat > 1:
			return handOver(request, seat != 6), time.Millisecond
		case r.After == proof.BlockID{}:
			return &wire.Pending{Proposals: []proof.Proposal{forged}, More: seat == 1}, time.Millisecond
		}
		replayed = replayed[1:]
		return &wire.Pending{Proposals: replayed[:1], More: len(replayed) > 1}, 2900 * time.Millisecond
	})
	m := firstMember(net, next, storetest.NewDisk(proof.StoreID{}))
	_, err := m.TakeOver(link, routeTo(next), []wire.Route{*routeTo(old)})
	if top, _ := m.Store.Top(forged.Block()); err != nil || !top.Pending.IsZero() {
		t.Errorf("after %v, the forgery has been carried over, though five members lack it; %v", link.Now().Sub(net.Now.Std()), err)
	}
}

// seatAfter returns a cohort of newcomers that takes over from earlier ones.
func seatAfter(net *prooftest.Network, prefix proof.Prefix, previous proof.Hash, since proof.Term) *prooftest.Cohort {
	next := net.Seat(prefix)
	ch := next.Charter.Charter
	ch.Term, ch.Previous, ch.Since = net.NextTerm(), previous, since
	next.Charter = proof.SignedCharter{Charter: ch, Anchor: net.Epoch(ch.Hash())[0]}
	return next
}

// A proposal was proven before a split, so the halves have one term and the same members when they merge again.
// Two liars hide it, and seat 2 took over only in the other half. Seats 3 and 4 have it, and the rest are not heard.
func TestAMemberThatWasReadyInOneHalfOfAMergeDoesNotSpeakForTheOther(t *testing.T) {
	for order := range 2 {
		net := prooftest.New(5, 7)
		whole := net.Seat(proof.Prefix{})
		proven, low, high := guestsProposal(net, whole, 1), whole.Charter.Charter, whole.Charter.Charter
		low.Prefix, high.Prefix = proof.Prefix{}.Halves()
		low.Term = net.NextTerm()
		high.Term = low.Term
		anchors := net.Epoch(low.Hash(), high.Hash())
		past := []wire.Route{*routeTo(whole), *routeTo(whole)}
		past[order].Charter = proof.SignedCharter{Charter: low, Anchor: anchors[0]}
		past[1-order].Charter = proof.SignedCharter{Charter: high, Anchor: anchors[1]}
		next := seatAfter(net, proof.Prefix{}, proof.Merged(low.Hash(), high.Hash()), low.Term)

		link := rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			seat := low.Seat(to.ID)
			if seat < 0 || seat > 4 {
				return nil, rpctest.Never
			}
			if r, ok := request.(*wire.AskClosed); ok {
				return &wire.Closed{Clean: true, Ready: seat != 2 || !r.OldPrefix.Contains(proven.Block())}, time.Millisecond
			} else if _, ok := request.(*wire.ListPending); ok && seat > 2 {
				return &wire.Pending{Proposals: []proof.Proposal{proven}}, time.Millisecond
			}
			return handOver(request, true), time.Millisecond
		})
		m := firstMember(net, next, storetest.NewDisk(proof.StoreID{}))
		_, err := m.TakeOver(link, routeTo(next), past)
		if top, _ := m.Store.Top(proven.Block()); err != nil || top.Pending != proven.Ref() {
			t.Errorf("the merge left the proven proposal behind; %v", err)
		}
	}
}

// A proposal was proven in the first term, and two liars hide it. In the second, seats 3 and 4 took it over. Seats 2 and 5
// were too late, but seat 2 is ready in the third. It has passed over the proposal for a higher one that only a liar had.
func TestAMemberThatHasOnlyALaterProposalDoesNotSpeakForEarlierTerms(t *testing.T) {
	net := prooftest.New(5, 7)
	first := net.Seat(proof.Prefix{})
	second := seatAfter(net, proof.Prefix{}, first.Charter.Hash(), first.Charter.Term)
	third := succeed(net, second, false)
	proven, later := guestsProposal(net, first, 1), guestsProposal(net, second, 1)
	var early *cohort.Member // seat 2, which took over before the writer was revoked
	answer := func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		seat, reply := second.Charter.Seat(to.ID), handOver(request, true)
		if seat < 0 || seat == 6 {
			return nil, rpctest.Never
		} else if seat == 2 && !rpc.Is[*wire.Urgent](request) {
			return handle(early, request), time.Millisecond
		}
		switch reply := reply.(type) {
		case *wire.Closed:
			reply.Ready = seat != 5
		case *wire.Pending:
			if seat == 3 || seat == 4 {
				reply.Proposals = []proof.Proposal{proven}
				return reply, 10 * time.Millisecond
			} else if seat == 0 && !early.Store.ReadySince(proof.Prefix{}, third.Charter.Term) {
				reply.Proposals = []proof.Proposal{later}
			}
		}
		return reply, time.Millisecond
	}
	early = memberAt(net, second, 2, storetest.NewDisk(proof.StoreID{}))
	early.MayWrite = func(*proof.Bid, *proof.Change) error { return nil }
	newcomer := firstMember(net, third, storetest.NewDisk(proof.StoreID{}))
	for _, m := range []*cohort.Member{early, newcomer} {
		if _, err := m.TakeOver(rpctest.NewLink(net.Now.Std(), time.Minute, answer), routeTo(third), []wire.Route{*routeTo(second)}); err != nil {
			t.Fatal(err)
		}
	}
	if top, _ := newcomer.Store.Top(proven.Block()); top.Pending.IsZero() {
		t.Error("the newcomer has neither the proven proposal nor a higher one")
	}
}

// The member has a write that the revocation cut short. A liar lists a forgery beneath it, and some reads of the index fail.
func TestAFailedReadDoesNotMakeAMemberAWitnessForAForgery(t *testing.T) {
	net := prooftest.New(5, 7)
	old := net.Seat(proof.Prefix{})
	next, forged, cutShort := succeed(net, old, false), guestsProposal(net, old, 1), guestsProposal(net, old, 2)
	listed := []proof.Proposal{forged}
	for i := 0; len(listed) < 2; i++ {
		p := forged
		if p.Name = fmt.Sprint("folio ", i); p.Block().Compare(forged.Block()) > 0 {
			p.Sign(prooftest.Secret("guest"))
			listed = append(listed, p)
		}
	}
	for pattern := range 64 {
		disk, failing := storetest.NewDisk(proof.StoreID{}), 0
		before := disk.Open()
		if err := errors.Join(before.AddPending(&cutShort, nil), before.AddPending(&listed[1], nil), before.Close()); err != nil {
			t.Fatal(err)
		}
		m := firstMember(net, next, disk)
		disk.FailIndexReads(func() error {
			if failing >>= 1; failing&1 == 1 {
				return syscall.EIO
			}
			return nil
		})
		link := rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			if !rpc.Is[*wire.ListPending](request) || old.Charter.Seat(to.ID) != 0 {
				return handOver(request, true), time.Second
			}
			failing, pattern = pattern<<1, 0
			return &wire.Pending{Proposals: listed}, 0
		})
		_, _ = m.TakeOver(link, routeTo(next), []wire.Route{*routeTo(old)})
		disk.FailIndexReads(nil)
		if refs, err := m.Store.PendingOf(forged.Block(), 2); err != nil || slices.Contains(refs, forged.Ref()) {
			t.Fatalf("the forgery has been carried over; %v", err)
		}
	}
}
