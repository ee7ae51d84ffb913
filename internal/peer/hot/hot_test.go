package hot

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/piece"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

const (
	blockBytes = 512 << 10
	uplink     = 50e6 / 8
	oneWay     = 25 * time.Millisecond
)

// A village is one cohort and some other peers, in made-up time.
type village struct {
	t          *testing.T
	cohort     *prooftest.Cohort
	route      *wire.Route
	nodes      map[proof.Key]*Node
	others     []proof.Contact
	newest     atomic.Pointer[wire.Copy]
	dead       sync.Map
	liars      sync.Map // they send empty pieces, and boast of their uplinks
	calls      sync.WaitGroup
	undeclared atomic.Bool // nobody knows their uplink
	unsent     atomic.Int64
	fromOwn    atomic.Int64 // pieces that members have sent
}

func inVillage(t *testing.T, others int, f func(*village)) {
	synctest.Test(t, func(t *testing.T) {
		net := prooftest.New(5, 7)
		time.Sleep(time.Until(net.Now.Std()))
		v := &village{t: t, cohort: net.Seat(proof.Prefix{}), nodes: make(map[proof.Key]*Node)}
		v.route = &wire.Route{Charter: v.cohort.Charter, Addrs: make([][]string, 7)}
		v.write(1)
		for i := range 7 + others {
			id, load := proof.Key{byte(i)}, func(proof.Ref) (*proof.Proposal, []byte, error) { return nil, nil, wire.ErrMissing }
			if i < 7 {
				id, load = v.route.Contact(i).ID, v.load
			} else {
				v.others = append(v.others, proof.Contact{ID: id})
			}
			v.nodes[id] = New(Config{
				Self: id, Caller: caller{v, id}, Verifier: net.Verifier(), Load: load,
				Limit: v.limit, Unsent: func() int { return int(v.unsent.Load()) },
				Route: func(proof.BlockID) *wire.Route { return v.route }, Acquaintances: func() []proof.Contact { return v.others },
			})
		}
		f(v)
		time.Sleep(2 * coolAfter)
		v.calls.Wait()
		for _, n := range v.nodes {
			if n.Sweep(); len(*n.crowds.Load())+len(n.borrowed.entries)+len(n.cut.entries) > 0 {
				t.Error("something is still kept after the crowd has gone")
			}
			n.Close()
		}
	})
}

func (v *village) limit() int64 {
	if v.undeclared.Load() {
		return 0
	}
	return uplink
}

func (v *village) write(seq uint64) proof.Ref {
	content := bytes.Repeat([]byte{byte(seq)}, blockBytes)
	c := &wire.Copy{Proof: *v.cohort.Commit("atlas", seq, content), Bytes: content}
	v.newest.Store(c)
	return c.Proof.Proposal.Ref()
}

func (v *village) load(ref proof.Ref) (*proof.Proposal, []byte, error) {
	if c := v.newest.Load(); c.Proof.Proposal.Ref() == ref {
		return &c.Proof.Proposal, c.Bytes, nil
	}
	return nil, nil, wire.ErrMissing
}

type caller struct {
	*village
	self proof.Key
}

func (c caller) Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	c.calls.Go(func() {
		if _, dead := c.dead.Load(to.ID); dead {
			time.Sleep(timeout)
			done(nil, rpc.ErrUnreachable)
			return
		}
		time.Sleep(oneWay)
		var reply wire.Message
		switch r := request.(type) {
		case *wire.Recruit:
			reply = c.nodes[to.ID].Recruit(c.self, r)
		case *wire.FetchPiece:
			reply = c.nodes[to.ID].FetchPiece(r)
		}
		if _, lies := c.liars.Load(to.ID); lies {
			reply = falsify(reply)
		}
		if _, sent := reply.(*wire.Piece); sent && c.route.Charter.Seat(to.ID) >= 0 {
			c.fromOwn.Add(1)
		}
		time.Sleep(oneWay)
		done(reply, nil)
	})
}

func falsify(reply wire.Message) wire.Message {
	switch r := reply.(type) {
	case *wire.Piece:
		return &wire.Piece{Proposal: r.Proposal, Hashes: r.Hashes}
	case *wire.Recruited:
		return &wire.Recruited{Complete: true, Spare: math.MaxUint32}
	}
	return reply
}

// query asks the first member for the block, with its bytes.
func (v *village) query(detour bool) *wire.Head {
	c := v.newest.Load()
	ref := c.Proof.Proposal.Ref()
	q := &wire.Query{Block: ref.Block, WithProof: true, MaxBytes: proof.MaxBlockBytes, Detour: detour}
	return v.nodes[v.route.Contact(0).ID].Query(q, func(q wire.Message) wire.Message {
		head := &wire.Head{Revision: ref.Revision, Hash: ref.Hash, Size: blockBytes, Held: true, Copy: &wire.Copy{Proof: c.Proof}}
		if q.(*wire.Query).MaxBytes > 0 {
			head.Copy = c
		}
		return head
	}).(*wire.Head)
}

func (v *village) crowdFor(d time.Duration) (last *wire.Head) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		last = v.query(true)
	}
	return last
}

// from returns the parents of a cache that is to get everything from one.
func from(parent proof.Contact) []proof.Contact {
	return slices.Repeat([]proof.Contact{parent}, wire.Stripes)
}

func namesCaches(head *wire.Head) bool { return len(head.Caches) > 0 }

// get reports whether the caches that a head names supply its revision.
func (v *village) get(head *wire.Head) bool {
	link := rpc.NewLink(v.t.Context(), caller{village: v})
	peers := flow.NewPeers(16)
	peers.Answered(proof.Key{}, link.Now().Add(-2*oneWay), link.Now())
	set := piece.NewSet(link, peers, head.Copy.Proof.Proposal.Ref(), head.Size, nil)
	set.AddCaches(head.Caches)
	return set.Run(link.Now().Add(time.Hour))
}

func TestACrowdGetsEachRevisionFromCachesForTwoCopiesFromTheCohort(t *testing.T) {
	inVillage(t, 20, func(v *village) {
		if head := v.query(true); head.Hot {
			t.Fatal("one read made the block hot")
		}
		if head := v.crowdFor(2 * time.Second); !head.Hot || len(head.Copy.Bytes) > 0 || !v.get(head) {
			t.Fatal("the crowd is not served by caches")
		}
		v.fromOwn.Store(0)
		ref := v.write(2)
		if head := v.query(true); head.Revision != ref.Revision || !v.get(head) {
			t.Fatal("the first read after a write did not get it")
		}
		if v.crowdFor(time.Second); v.fromOwn.Load() > roots*blockBytes/wire.PieceBytes {
			t.Errorf("members sent %d pieces", v.fromOwn.Load())
		}
		if head := v.query(false); head.Hot || len(head.Copy.Bytes) == 0 {
			t.Error("an auditor was sent to the caches")
		}
	})
}

func TestDeadCachesAreReplaced(t *testing.T) {
	inVillage(t, 2*minCaches, func(v *village) {
		v.crowdFor(2 * time.Second)
		c := (*v.nodes[v.route.Contact(0).ID].crowds.Load())[0]
		c.mu.Lock()
		for _, k := range c.tree[:minCaches] {
			v.dead.Store(k.ID, true)
		}
		c.mu.Unlock()
		v.write(2)
		if !v.get(v.crowdFor(recruitTimeout + 2*time.Second)) {
			t.Error("readers are still sent to the dead")
		}
	})
}

func TestACohortWithNobodyToRecruitServesTheBytesItself(t *testing.T) {
	inVillage(t, 0, func(v *village) {
		if namesCaches(v.crowdFor(time.Second)) {
			t.Error("readers were sent away")
		}
		request := &wire.FetchPiece{Ref: v.newest.Load().Proof.Proposal.Ref()}
		if reply := v.nodes[v.route.Contact(0).ID].FetchPiece(request); !rpc.Is[*wire.Piece](reply) {
			t.Errorf("a reader who is left to take pieces gets %+v", reply)
		}
		time.Sleep(wholePatience)
		if head := v.query(true); head.Hot || len(head.Copy.Bytes) == 0 {
			t.Error("an uplink with room for a copy did not send one")
		}
	})
}

func TestOnlyAMemberCanMakeACacheFetch(t *testing.T) {
	inVillage(t, 1, func(v *village) {
		ref, cache, member := v.write(2), v.nodes[v.others[0].ID], v.route.Contact(0)
		forged := v.route.Charter
		forged.Members = slices.Clone(forged.Members)
		forged.Members[0].ID = proof.Key{}
		for _, charter := range []*proof.SignedCharter{nil, &v.route.Charter, &forged} {
			cache.Recruit(proof.Key{}, &wire.Recruit{Ref: ref, Size: blockBytes, Charter: charter, Parents: from(member)})
		}
		if reply := cache.FetchPiece(&wire.FetchPiece{Ref: ref}); reply != missing || len(cache.borrowed.entries) > 0 {
			t.Errorf("the cache answers %T, and holds %d entries", reply, len(cache.borrowed.entries))
		}
	})
}

func TestAGreedyMemberCannotPushOutWhatACrowdIsReading(t *testing.T) {
	inVillage(t, 1, func(v *village) {
		head, cache := v.crowdFor(time.Second), v.nodes[v.others[0].ID]
		v.dead.Store(proof.Key{0xff}, true)
		for i := range 1000 {
			junk := proof.Ref{Block: proof.BlockID{byte(i)}, Hash: proof.Hash{byte(i >> 8)}}
			cache.Recruit(v.route.Contact(1).ID, &wire.Recruit{Ref: junk, Size: 1, Charter: &v.route.Charter, Parents: from(proof.Contact{ID: proof.Key{0xff}})})
			if i%100 == 0 && !v.get(head) {
				t.Fatalf("the block was gone after %d requests", i)
			}
		}
		cache.borrowed.mu.Lock()
		defer cache.borrowed.mu.Unlock()
		if held := len(cache.borrowed.entries); held > maxBorrowed {
			t.Errorf("the cache holds %d revisions", held)
		}
	})
}

func TestACacheKeepsToItsVolunteersLimit(t *testing.T) {
	inVillage(t, 1, func(v *village) {
		ref := v.crowdFor(time.Second).Copy.Proof.Proposal.Ref()
		const seconds = 10
		var sent atomic.Int64
		for range seconds * 1000 {
			v.calls.Go(func() {
				switch reply := v.nodes[v.others[0].ID].FetchPiece(&wire.FetchPiece{Ref: ref, Relay: true}).(type) {
				case *wire.Piece:
					sent.Add(int64(len(reply.Bytes)))
				case *wire.Failure:
					if !errors.Is(reply, wire.ErrBusy) {
						t.Error(reply)
					}
				}
			})
			time.Sleep(time.Millisecond)
		}
		if sent := sent.Load(); sent > seconds*uplink || sent < seconds*uplink/2 {
			t.Errorf("sent %d bytes a second, with a limit of %v", sent/seconds, uplink)
		}
	})
}

func TestBlockWithFewReadersForEachRevisionGetsNoCaches(t *testing.T) {
	inVillage(t, 40, func(v *village) {
		for seq := range uint64(50) {
			if v.write(2 + seq); namesCaches(v.crowdFor(100 * time.Millisecond)) {
				t.Fatalf("hot after %d revisions", seq)
			}
		}
		if !namesCaches(v.crowdFor(5 * time.Second)) {
			t.Fatal("not hot once the writes have stopped")
		}
	})
}

func TestReadersWhoHappenToComeTogetherAreNoCrowd(t *testing.T) {
	inVillage(t, 40, func(v *village) {
		for range 10 {
			if namesCaches(v.crowdFor(300 * time.Millisecond)) {
				t.Fatal("six readers made a crowd")
			}
			time.Sleep(10 * time.Second)
		}
	})
}

func TestALiarCannotStopItsFellowMembersServingPiecesByRecruitingThem(t *testing.T) {
	inVillage(t, 0, func(v *village) {
		ref, member, nobody := v.write(2), v.nodes[v.route.Contact(0).ID], proof.Contact{ID: proof.Key{0xff}}
		v.dead.Store(nobody.ID, true)
		member.Recruit(v.route.Contact(1).ID, &wire.Recruit{Ref: ref, Size: 1, Charter: &v.route.Charter, Parents: from(nobody)})
		if failure, failed := member.FetchPiece(&wire.FetchPiece{Ref: ref, Index: 1}).(*wire.Failure); failed {
			t.Errorf("a member that holds the block says %v", failure)
		}
	})
}

// propose has the first member vote for a revision that no reader is told of yet.
func (v *village) propose(seq uint64) (c *wire.Copy, held time.Duration) {
	content, start := bytes.Repeat([]byte{byte(seq)}, blockBytes), time.Now()
	c = &wire.Copy{Proof: *v.cohort.Commit("atlas", seq, content), Bytes: content}
	v.nodes[v.route.Contact(0).ID].Voted(&wire.Propose{Proposal: c.Proof.Proposal, Bytes: content})
	return c, time.Since(start)
}

// caching returns how many peers have all of a revision.
func (v *village) caching(c *wire.Copy) (count int) {
	for _, n := range v.nodes {
		if e := n.borrowed.find(c.Proof.Proposal.Ref(), time.Now(), false); e != nil && e.complete() {
			count++
		}
	}
	return count
}

func TestAVoteWaitsForTheCachesOnlyIfTheBlockIsHot(t *testing.T) {
	inVillage(t, minCaches, func(v *village) {
		if _, held := v.propose(2); held > 0 {
			t.Errorf("a vote on a quiet block was held for %v", held)
		}
		v.crowdFor(3 * time.Second)
		if c, held := v.propose(3); held >= maxHold || v.caching(c) < minCaches*3/4 {
			t.Errorf("after %v, %d caches have the proposal", held, v.caching(c))
		}
		if _, held := v.propose(4); held > 0 {
			t.Errorf("the next vote too was held, for %v", held)
		}
	})
}

func TestDeadCachesHoldUpAVoteOnlyForAWhile(t *testing.T) {
	inVillage(t, minCaches, func(v *village) {
		v.crowdFor(3 * time.Second)
		for _, peer := range v.others {
			v.dead.Store(peer.ID, true)
		}
		if _, held := v.propose(2); held > maxHold {
			t.Errorf("held for %v", held)
		}
	})
}

func TestAProposalThatFailsDoesNotKeepTheCachesFromTheNewestRevision(t *testing.T) {
	inVillage(t, minCaches, func(v *village) {
		v.crowdFor(3 * time.Second)
		v.propose(9)
		v.write(2)
		if !v.get(v.crowdFor(aheadFor + time.Second)) {
			t.Error("the caches do not have it")
		}
	})
}

func TestABlockRewrittenFasterThanCachesFillIsLeftToItsCohort(t *testing.T) {
	inVillage(t, 40, func(v *village) {
		v.crowdFor(2 * time.Second)
		for seq := range uint64(40) {
			v.write(2 + seq)
			for range 100 {
				if namesCaches(v.query(true)) && seq > 20 {
					t.Fatalf("still hot after %d revisions", seq)
				}
				time.Sleep(3 * time.Millisecond)
			}
		}
	})
}

func TestACrowdThatTheCohortCanServeEndsAfterTwoRevisions(t *testing.T) {
	inVillage(t, 20, func(v *village) {
		if !namesCaches(v.crowdFor(2 * time.Second)) {
			t.Fatal("the block is not hot")
		}
		for seq := range uint64(2) {
			v.write(2 + seq)
			v.query(true)
			time.Sleep(2 * spreadTime)
		}
		if v.query(true).Hot {
			t.Error("the caches are kept")
		}
	})
}

func TestAMemberWhoseParentsFailMakesWayForTheOthers(t *testing.T) {
	inVillage(t, 1, func(v *village) {
		ref, cache := v.write(2), v.nodes[v.others[0].ID]
		v.dead.Store(proof.Key{0xff}, true)
		recruit := func(seat int, parent proof.Contact) {
			cache.Recruit(v.route.Contact(seat).ID, &wire.Recruit{Ref: ref, Size: blockBytes, Charter: &v.route.Charter, Parents: from(parent)})
		}
		for range 2 * fillTimeout / renewEvery {
			recruit(0, proof.Contact{ID: proof.Key{0xff}})
			recruit(1, v.route.Contact(1))
			time.Sleep(renewEvery)
		}
		if v.caching(v.newest.Load()) == 0 {
			t.Error("the cache is still empty")
		}
	})
}

func TestAnUplinkOfUnknownSpeedGetsCachesOnlyOnceItFallsBehind(t *testing.T) {
	inVillage(t, 40, func(v *village) {
		member, unsent := v.nodes[v.route.Contact(0).ID], blockBytes
		member.Limit, member.Unsent = func() int64 { return 0 }, func() int { return unsent }
		if v.crowdFor(5 * time.Second).Hot {
			t.Fatal("hot though every reader has had its copy")
		}
		unsent = 20 * blockBytes
		if !v.query(true).Hot {
			t.Fatal("not hot with a second's copies unsent")
		}
	})
}

// named returns how often each cache is named in a second of so many reads.
func (v *village) named(reads int) map[proof.Key]int {
	counts := make(map[proof.Key]int)
	for range reads {
		for _, c := range v.query(true).Caches {
			counts[c.ID]++
		}
		time.Sleep(time.Second / time.Duration(reads))
	}
	return counts
}

// tree returns the first member's caches, in order.
func (v *village) tree() (tree []proof.Key) {
	c := (*v.nodes[v.route.Contact(0).ID].crowds.Load())[0]
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, k := range c.tree {
		tree = append(tree, k.ID)
	}
	return tree
}

func TestTheNumberOfCachesFollowsTheCrowd(t *testing.T) {
	inVillage(t, 150, func(v *village) {
		const reads = 300
		v.named(reads)
		if have, need := len(v.tree()), 4*reads*blockBytes/int(uplink); have < need*3/4 || have > need*3/2 {
			t.Errorf("%d caches where %d would run at a quarter of their uplinks", have, need)
		}
		v.crowdFor(7 * time.Second)
		if len(v.tree()) != minCaches {
			t.Errorf("%d caches for a crowd that has thinned", len(v.tree()))
		}
	})
}

func TestEveryCacheFillsThoughTheFirstRowLiesOrIsDead(t *testing.T) {
	inVillage(t, minCaches, func(v *village) {
		v.crowdFor(2 * time.Second)
		for place, id := range v.tree()[:wire.Stripes] {
			[]*sync.Map{&v.liars, &v.dead}[place%2].Store(id, true)
		}
		v.write(2)
		v.crowdFor(3 * time.Second)
		if v.caching(v.newest.Load()) < minCaches-wire.Stripes {
			t.Errorf("only %d caches have it", v.caching(v.newest.Load()))
		}
	})
}

func TestReadersAreNotDrawnToACacheThatBoastsNorSentToOneThatIsSilent(t *testing.T) {
	inVillage(t, minCaches, func(v *village) {
		v.crowdFor(2 * time.Second)
		liar, dead := v.others[0].ID, v.others[1].ID
		v.liars.Store(liar, true)
		v.dead.Store(dead, true)
		v.crowdFor(time.Second)
		const reads = 2000
		fair := reads * wire.MaxCaches / minCaches
		if named := v.named(reads); named[liar] > 2*fair || named[dead] > fair/10 {
			t.Errorf("the liar was named %d times and the dead %d, and a fair share is %d", named[liar], named[dead], fair)
		}
	})
}

func TestAThinUplinkSendsALargeBlockInPieces(t *testing.T) {
	inVillage(t, 0, func(v *village) {
		member, c := v.nodes[v.route.Contact(0).ID], v.newest.Load()
		member.Limit = func() int64 { return uplink / 10 }
		if head := v.query(true); !head.Hot || len(head.Copy.Bytes) > 0 {
			t.Error("a query drew a whole copy")
		}
		fetch := &wire.Fetch{Ref: c.Proof.Proposal.Ref(), MaxBytes: blockBytes, Detour: true}
		if _, ok := member.Fetch(fetch, func(wire.Message) wire.Message { return c }).(*wire.Detour); !ok {
			t.Error("a fetch drew a whole copy")
		}
		if _, ok := member.FetchPiece(&wire.FetchPiece{Ref: fetch.Ref}).(*wire.Piece); !ok {
			t.Error("a piece was refused")
		}
		if head := v.query(false); len(head.Copy.Bytes) == 0 {
			t.Error("an auditor was refused")
		}
	})
}

func TestACacheOfUnknownSpeedRefusesReadersOnlyOnceItFallsBehind(t *testing.T) {
	inVillage(t, 1, func(v *village) {
		ref, cache := v.crowdFor(2*time.Second).Copy.Proof.Proposal.Ref(), v.nodes[v.others[0].ID]
		v.undeclared.Store(true)
		for range 100 {
			if cache.FetchPiece(&wire.FetchPiece{Ref: ref}) == busy {
				t.Fatal("refused though every piece has been delivered")
			}
		}
		v.unsent.Store(2 * pileBytes)
		if cache.FetchPiece(&wire.FetchPiece{Ref: ref}) != busy {
			t.Error("not refused with a pile undelivered")
		}
	})
}

func TestAWriteJustAfterACrowdArrivesDoesNotEndIt(t *testing.T) {
	inVillage(t, minCaches, func(v *village) {
		v.crowdFor(600 * time.Millisecond)
		v.write(2)
		if !namesCaches(v.crowdFor(time.Second)) {
			t.Error("the block was taken for one that is often rewritten")
		}
	})
}

func TestReadersWhoWillAskForPiecesShowACrowdByTheirQueries(t *testing.T) {
	inVillage(t, 20, func(v *village) {
		c, member := v.newest.Load(), v.nodes[v.route.Contact(0).ID]
		ref := c.Proof.Proposal.Ref()
		for range 30 {
			member.Query(&wire.Query{Block: ref.Block, WithProof: true, MaxBytes: flow.FlightBytes, Detour: true}, func(wire.Message) wire.Message {
				return &wire.Head{Revision: ref.Revision, Hash: ref.Hash, Size: blockBytes, Held: true, Copy: &wire.Copy{Proof: c.Proof}}
			})
		}
		if member.crowd(ref.Block) == nil {
			t.Error("the member has not noticed the crowd")
		}
	})
}

func TestTheFirstCachesDoNotWaitBehindReadersWhoWillBeSentAway(t *testing.T) {
	inVillage(t, 20, func(v *village) {
		ref, member := v.newest.Load().Proof.Proposal.Ref(), v.nodes[v.route.Contact(0).ID]
		start := time.Now()
		var asks sync.WaitGroup
		ask := func(relay bool) {
			asks.Go(func() {
				if reply := member.FetchPiece(&wire.FetchPiece{Ref: ref, Relay: relay}); relay && !rpc.Is[*wire.Piece](reply) {
					t.Errorf("a cache got %v", reply)
				}
			})
			synctest.Wait()
		}
		for range 30 {
			ask(false)
		}
		ask(true)
		for member.crowd(ref.Block) == nil {
			ask(false)
		}
		if asks.Wait(); time.Since(start) > readerPatience {
			t.Errorf("the queue took %v to empty after the crowd was noticed", time.Since(start))
		}
	})
}
