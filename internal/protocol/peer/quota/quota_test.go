package quota

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

const mib = 1 << 20

// count takes a census of one collection of so many full blocks, in a network where a
// share of all seats say lie instead of the truth. It returns the total, as a share of the true one.
func count(cohorts, blocks int, liars float64, lie int64) float64 {
	random, collection := rand.New(rand.NewPCG(1, 2)), proof.Key{1}
	truth := make([]int64, cohorts)
	for range blocks {
		truth[random.IntN(cohorts)] += mib
	}
	link := rpctest.NewLink(time.Unix(0, 0), 1000*time.Hour, func(to proof.Contact, _ wire.Message) (wire.Message, time.Duration) {
		w := wire.Weight{Collection: collection, Bytes: truth[binary.BigEndian.Uint32(to.ID[:])]}
		if random.Float64() < liars {
			w.Bytes = lie
			return &wire.Weights{Weights: slices.Repeat([]wire.Weight{w}, 5)}, time.Millisecond
		}
		return &wire.Weights{Weights: []wire.Weight{w}}, time.Millisecond
	})
	c := NewCensus(5, cohorts, map[proof.Key]int64{collection: 1})
	for i := range cohorts {
		var member proof.Contact
		binary.BigEndian.PutUint32(member.ID[:], uint32(i))
		c.Visit(link, []Cohort{{Members: slices.Repeat([]proof.Contact{member}, 7)}})
	}
	return float64(c.tallies[collection].total()) / float64(blocks*mib)
}

func TestCensusIsCloseAtEverySizeWhateverATenthOfThePeersSay(t *testing.T) {
	slow.EvenIfShort(t)
	for _, cohorts := range []int{16, 1 << 10, 1 << 16} {
		for _, blocks := range []int{100, 100_000} {
			honest, inflated, hidden := count(cohorts, blocks, 0, 0), count(cohorts, blocks, 0.1, math.MaxInt64), count(cohorts, blocks, 0.1, 0)
			t.Logf("%d cohorts, %d MiB: %.3f honest, %.3f inflated, %.3f hidden", cohorts, blocks, honest, inflated, hidden)
			if honest > 1 || honest < 0.95 || inflated > 1.2 || hidden < 0.85 {
				t.Error("too far out")
			}
		}
	}
}

func TestSpentCollectionTakesOnlyWhatMakesRoom(t *testing.T) {
	net := prooftest.New(5, 7)
	cohort, s := net.Seat(proof.Prefix{}), storetest.NewDisk(proof.StoreID{1}).Open()
	var last *proof.Proof
	for seq := range uint64(3) {
		last = cohort.Commit("atlas", seq+1, make([]byte, 100))
		v, err := net.Verifier().Verify(last, net.Now)
		if err == nil {
			_, err = s.AddProof(v, nil)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	var tracker Tracker
	if err := tracker.Update(s, []*wire.Route{{Charter: cohort.Charter}}); err != nil {
		t.Fatal(err)
	}
	weights := tracker.Answer(new(wire.Weigh), func(proof.Key) int64 { return mib }).(*wire.Weights).Weights
	if !slices.Equal(weights, []wire.Weight{{Collection: net.Owner.Key(), Bytes: 3 * store.Weight(100)}}) {
		t.Errorf("the seat weighs %v", weights)
	}

	at := func(seq uint64) proof.Revision { return proof.Revision{Term: cohort.Charter.Term, Seq: seq} }
	for name, c := range map[string]struct {
		change         proof.Change
		spent, refused bool
	}{
		"what fits":                {proof.Change{Size: 100}, false, false},
		"what does not fit here":   {proof.Change{Size: 101}, false, true},
		"what the stewards forbid": {proof.Change{Size: 1}, true, true},
		"an empty write":           {proof.Change{}, true, true},
		"a tombstone":              {proof.Change{Deleted: true}, true, false},
		"a prune":                  {proof.Change{Size: 100, KeepFrom: at(2)}, true, false},
		"a write posing as one":    {proof.Change{Size: 101, KeepFrom: at(2)}, true, true},
	} {
		if err := tracker.Check(s, proof.Prefix{}, &last.Proposal.Bid, &c.change, 4*store.Weight(100), c.spent); errors.Is(err, wire.ErrQuota) != c.refused {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestVotesThatAreNeverPublishedCountAndPublishedOnesCountOnce(t *testing.T) {
	const blocks, size, weight = 150, 10, 10 + store.RecordBytes
	net := prooftest.New(5, 7)
	cohort, s := net.Seat(proof.Prefix{}), storetest.NewDisk(proof.StoreID{1}).Open()
	var tracker Tracker
	var proofs []*proof.Proof
	weighs := func(want int64) {
		t.Helper()
		if err := tracker.Update(s, []*wire.Route{{Charter: cohort.Charter}}); err != nil {
			t.Fatal(err)
		}
		if got := tracker.last(proof.Prefix{}).weights[net.Owner.Key()]; got != want || s.CollectionWeight(net.Owner.Key()) != want {
			t.Fatalf("the seat weighs %d and the collection %d, want %d", got, s.CollectionWeight(net.Owner.Key()), want)
		}
	}
	weighs(0)
	for i := range blocks {
		proofs = append(proofs, cohort.Commit(fmt.Sprint(i), 1, make([]byte, size)))
		if err := s.AddPending(&proofs[i].Proposal, make([]byte, size)); err != nil {
			t.Fatal(err)
		}
	}
	weighs(blocks * weight)
	if err := tracker.Check(s, proof.Prefix{}, &proofs[0].Proposal.Bid, &proof.Change{Size: 1}, blocks*weight, false); !errors.Is(err, wire.ErrQuota) {
		t.Fatalf("one more vote: %v", err)
	}

	v, err := net.Verifier().Verify(proofs[0], net.Now)
	if err == nil {
		_, err = s.AddProof(v, nil)
	}
	if err := errors.Join(err, s.Remove(proofs[1].Proposal.Ref())); err != nil {
		t.Fatal(err)
	}
	weighs((blocks - 1) * weight)
}

func TestNamesAimedAtOneCohortCannotPutAWholeQuotaThere(t *testing.T) {
	const quota = 256 * mib
	net, s := prooftest.New(5, 7), storetest.NewDisk(proof.StoreID{1}).Open()
	cohort, target, data := net.Seat(proof.Prefix{}), proof.Prefix{Len: 6}, make([]byte, mib-store.RecordBytes) // which weighs a mebibyte
	var tracker Tracker                                                                                         // never updated, as if the writer were quicker than the weighing
	names, stored := 0, int64(0)
	write := func(aimed bool) error {
		for names++; target.Contains(proof.NewBlockID(net.Owner.Key(), fmt.Sprint(names))) != aimed; {
			names++
		}
		p := &cohort.Commit(fmt.Sprint(names), 1, data).Proposal
		if err := tracker.Check(s, p.Block().Prefix(target.Len), &p.Bid, &p.Change, quota, false); err != nil {
			return err
		}
		stored += mib
		return s.AddPending(p, data)
	}
	var err error
	for err == nil {
		err = write(true)
	}
	if limit := cohortLimit(quota, target); !errors.Is(err, wire.ErrQuota) || stored != limit {
		t.Fatalf("%d MiB were stored where the limit is %d, and then: %v", stored/mib, limit/mib, err)
	}
	if err := write(false); err != nil {
		t.Errorf("a name in another cohort: %v", err)
	}
}

func TestNamesThatFallByChanceStayWithinTheLimitOfEveryCohort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, bits := range []uint8{0, 4, 10, 16} {
		for _, blocks := range []int{1, 100, 10_000, 4_000_000} {
			weights := make([]int64, 1<<bits)
			for range blocks {
				weights[random.IntN(len(weights))] += mib
			}
			if most, limit := slices.Max(weights), cohortLimit(int64(blocks)*mib, proof.Prefix{Len: bits}); most > limit-leeway/2 {
				t.Errorf("%d MiB in %d cohorts put %d in one, near the limit of %d", blocks, len(weights), most/mib, limit/mib)
			}
		}
	}
}

// The owner's quota is spent. It asks for votes on tombstones and orders at random, and publishes some of them, in any order.
func TestWhatMakesRoomCannotBeUsedToTakeIt(t *testing.T) {
	net := prooftest.New(1, 1)
	cohort, verifier := net.Seat(proof.Prefix{}), net.Verifier()
	for seed := range uint64(20) {
		random, s := rand.New(rand.NewPCG(seed, 0)), storetest.NewDisk(proof.StoreID{1}).Open()
		publish := func(p *proof.Proposal) {
			v, err := verifier.Verify(cohort.Prove(p), net.Now)
			if err == nil {
				_, err = s.AddProof(v, nil)
			}
			if err != nil && !errors.Is(err, store.ErrPruned) {
				t.Fatal(err)
			}
		}
		const size = 20_000
		publish(cohort.Propose("atlas", 1, make([]byte, size)))
		publish(cohort.Propose("atlas", 2, make([]byte, size)))
		var tracker Tracker
		var voted []*proof.Proposal
		for seq := uint64(3); seq < 300; seq++ {
			data := make([]byte, []int{0, size, size, 2 * size}[random.IntN(4)])
			p := cohort.Propose([]string{"atlas", "atlas", fmt.Sprint(seq)}[random.IntN(3)], seq, data)
			if p.Deleted = len(data) == 0 && random.Uint64N(20) < seed; random.IntN(4) > 0 {
				p.KeepFrom = proof.Revision{Term: p.Revision.Term, Seq: seq - random.Uint64N(min(seq, 30))}
			}
			p.Sign(net.Owner)
			if tracker.Check(s, proof.Prefix{}, &p.Bid, &p.Change, size, true) == nil && s.AddPending(p, data) == nil {
				voted = append(voted, p)
			}
			if len(voted) > 0 && random.IntN(8) == 0 {
				i := random.IntN(len(voted))
				publish(voted[i])
				voted = slices.Delete(voted, i, i+1)
			}
			if held := s.CollectionWeight(net.Owner.Key()); held > 7*store.Weight(size)+grace(size) {
				t.Fatalf("seed %d: two revisions of %d bytes have grown to %d", seed, size, held)
			}
		}
	}
}

func TestAnOrderThatGotTooFewVotesCanBeTriedAgainAtTheQuota(t *testing.T) {
	net, s, data := prooftest.New(1, 1), storetest.NewDisk(proof.StoreID{1}).Open(), make([]byte, 5000)
	cohort := net.Seat(proof.Prefix{})
	for seq := range uint64(2) {
		v, err := net.Verifier().Verify(cohort.Commit("atlas", seq+1, data), net.Now)
		if err == nil {
			_, err = s.AddProof(v, data)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	var tracker Tracker
	for seq := uint64(3); seq < 9; seq++ {
		p, bytes := cohort.Propose("atlas", seq, data), data
		if p.KeepFrom = (proof.Revision{Term: p.Revision.Term, Seq: 2}); seq >= 6 { // the owner gives up, and deletes it
			p, bytes = cohort.Propose("atlas", seq, nil), nil
			p.Deleted = true
		}
		if err := errors.Join(tracker.Check(s, proof.Prefix{}, &p.Bid, &p.Change, mib, true), s.AddPending(p, bytes)); err != nil {
			t.Fatalf("try %d: %v", seq-2, err)
		}
	}
}

// Only other members have the unfinished write that is being deleted, and they are too few to save the tombstone.
func TestASpentCollectionMayDeleteWhatAMemberLacksButNotWithoutEnd(t *testing.T) {
	net, s := prooftest.New(1, 1), storetest.NewDisk(proof.StoreID{1}).Open()
	cohort := net.Seat(proof.Prefix{})
	var tracker Tracker
	passed := 0
	for ; passed < 1000; passed++ {
		p := cohort.Propose(fmt.Sprint(passed), 1, nil)
		if p.Deleted = true; tracker.Check(s, proof.Prefix{}, &p.Bid, &p.Change, mib, true) != nil {
			break
		}
		if err := s.AddPending(p, nil); err != nil {
			t.Fatal(err)
		}
	}
	if passed != mib/4/store.RecordBytes {
		t.Errorf("%d tombstones passed", passed)
	}
}

// The member's disk was emptied, and the stewards still say that the quota is spent. Then the collection
// comes back by repair, but for some blocks that the cohort has lost. The owner deletes those too.
func TestWhatRepairBringsDoesNotUseUpAnOwnersDeletes(t *testing.T) {
	net, s, data := prooftest.New(1, 1), storetest.NewDisk(proof.StoreID{1}).Open(), make([]byte, 50_000)
	cohort := net.Seat(proof.Prefix{})
	var tracker Tracker
	write := cohort.Propose("refused", 1, data)
	if err := tracker.Check(s, proof.Prefix{}, &write.Bid, &write.Change, mib, true); !errors.Is(err, wire.ErrQuota) {
		t.Fatalf("a write over the quota: %v", err)
	}
	for i := range 200 {
		v, err := net.Verifier().Verify(cohort.Commit(fmt.Sprint("kept ", i), 1, data), net.Now)
		if err == nil {
			_, err = s.AddProof(v, data)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	deletes := func(prefix string) (passed int) {
		for ; passed < 200; passed++ {
			p := cohort.Propose(fmt.Sprint(prefix, passed), 2, nil)
			p.Deleted = true
			permit := proof.Bid{Collection: p.Collection, Name: p.Name}
			for _, bid := range []*proof.Bid{&permit, &p.Bid, &p.Bid} { // the request for a vote is sent twice
				if tracker.Check(s, proof.Prefix{}, bid, &p.Change, mib, true) != nil {
					return passed
				}
			}
			if err := s.AddPending(p, nil); err != nil {
				t.Fatal(err)
			}
		}
		return passed
	}
	if kept, lost := deletes("kept "), deletes("lost "); kept != 200 || lost != mib/4/store.RecordBytes {
		t.Errorf("%d blocks that the member has were deleted, and then %d that it lacks", kept, lost)
	}
}

// The owner gathers votes, and keeps the proofs to itself. A tombstone supersedes them, and so the members drop the proposals.
func TestProposalsThatHaveExpiredCountUntilTheyArePruned(t *testing.T) {
	const size, quota = 100_000, 1_000_000
	net, s := prooftest.New(1, 1), storetest.NewDisk(proof.StoreID{1}).Open()
	cohort, data, now, seq := net.Seat(proof.Prefix{}), make([]byte, size), net.Now.Std(), uint64(0)
	var tracker Tracker
	vote := func() bool {
		seq++
		p := cohort.Propose("atlas", seq, data)
		return tracker.Check(s, proof.Prefix{}, &p.Bid, &p.Change, quota, false) == nil && s.AddPending(p, data) == nil
	}
	bury := func(prune bool) {
		seq++
		p := cohort.Propose("atlas", seq, nil)
		if p.Deleted = true; prune {
			p.KeepFrom = p.Revision
		}
		p.Sign(net.Owner)
		v, err := net.Verifier().Verify(cohort.Prove(p), net.Now)
		if err == nil {
			_, err = s.AddProof(v, nil)
		}
		for range 15 {
			now = now.Add(time.Minute)
			err = errors.Join(err, s.Maintain(now))
		}
		if err := errors.Join(err, tracker.Update(s, []*wire.Route{{Charter: cohort.Charter}})); err != nil {
			t.Fatal(err)
		}
	}
	votes := 0
	for range 5 {
		for vote() {
			votes++
		}
		bury(false)
	}
	if weight := tracker.last(proof.Prefix{}).weights[net.Owner.Key()]; votes*size > quota || weight < int64(votes*size) {
		t.Errorf("it has voted for %d bytes under a quota of %d, and tells the stewards of %d", votes*size, quota, weight)
	}
	order := cohort.Propose("atlas", seq+1, nil)
	order.Deleted, order.KeepFrom = true, proof.Revision{Term: order.Revision.Term, Seq: seq}
	if makes, err := s.MakesRoom(order.Block(), &order.Change); !makes {
		t.Errorf("an order to prune them is not taken to make room: %v", err)
	}
	if bury(true); s.CollectionWeight(net.Owner.Key()) != store.Weight(0) {
		t.Errorf("after a prune the collection weighs %d", s.CollectionWeight(net.Owner.Key()))
	}
}

// A writer with a grant has left so many half-voted changes on a block that no more pass. The owner must still get rid of it.
func TestAnOwnerWhoseTriesAreUsedUpCanDeleteAndPruneAfterAWait(t *testing.T) {
	slow.EvenIfShort(t)
	const size = 5000
	for name, change := range map[string]proof.Change{
		"delete": {Deleted: true},
		"prune":  {Size: size, KeepFrom: proof.Revision{Seq: 2}},
	} {
		t.Run(name, func(t *testing.T) {
			net, s, now, seq := prooftest.New(1, 1), storetest.NewDisk(proof.StoreID{1}).Open(), time.Duration(0), uint64(0)
			cohort, data := net.Seat(proof.Prefix{}), make([]byte, size)
			for seq < 2 {
				seq++
				v, err := net.Verifier().Verify(cohort.Commit("atlas", seq, data), net.Now)
				if err == nil {
					_, err = s.AddProof(v, data)
				}
				if err != nil {
					t.Fatal(err)
				}
			}
			tracker := Tracker{Uptime: func() time.Duration { return now }}
			tries := func(grant *proof.Grant, change proof.Change) (passed int) {
				for ; passed < 1000; passed++ {
					seq++
					p := cohort.Propose("atlas", seq, data[:change.Size])
					if p.Grant, p.Deleted = grant, change.Deleted; !change.KeepFrom.IsZero() {
						p.KeepFrom = proof.Revision{Term: p.Revision.Term, Seq: change.KeepFrom.Seq}
					}
					if tracker.Check(s, proof.Prefix{}, &p.Bid, &p.Change, mib, true) != nil || s.AddPending(p, data[:change.Size]) != nil {
						break
					}
				}
				return passed
			}
			writer, tombstone := new(proof.Grant), proof.Change{Deleted: true}
			if tries(writer, tombstone); tries(nil, change) > 0 {
				t.Fatal("the writer has not used up the tries")
			}

			now += firstWait
			if n := tries(writer, tombstone) + tries(nil, proof.Change{Size: size}); n > 0 {
				t.Errorf("after the wait, %d changes passed that are not the owner's, or make no room", n)
			}
			if tries(nil, change) == 0 {
				t.Error("the owner is still refused after the wait")
			}
			passed := 0
			for ; now < 365*24*time.Hour; now += 12 * time.Hour {
				passed += tries(nil, change)
			}
			if passed < 10 || passed > 20*reprieveTries {
				t.Errorf("%d more tries passed in a year", passed)
			}
		})
	}
}

// An owner begins its further tries at a full member while its collection is large there, and the collection then shrinks.
func TestWhatACollectionHasFreedGivesItNoMoreTries(t *testing.T) {
	net, s, now := prooftest.New(1, 1), storetest.NewDisk(proof.StoreID{1}).Open(), time.Duration(0)
	cohort, data, tracker := net.Seat(proof.Prefix{}), make([]byte, mib), Tracker{Uptime: func() time.Duration { return now }}
	large, seq := cohort.Propose("large", 1, data), uint64(0)
	deletes := func() bool {
		seq++
		p := cohort.Propose("atlas", seq, nil)
		p.Deleted = true
		return tracker.Reprieve(s, proof.Prefix{}, &p.Bid, &p.Change, store.ErrFull) == nil && s.AddPending(p, nil) == nil
	}
	if s.AddPending(large, data) != nil || deletes() {
		t.Fatal("the owner did not have to wait")
	}
	if now += firstWait; !deletes() || s.Remove(large.Ref()) != nil {
		t.Fatal("the owner got no try")
	}
	passed := 0
	for ; deletes(); passed++ {
	}
	if passed > reprieveTries {
		t.Errorf("%d more tries passed", passed)
	}
}

func TestWhatAFormerSeatLeftBehindDoesNotCountAgainstAQuota(t *testing.T) {
	net := prooftest.New(5, 7)
	s, p := storetest.NewDisk(proof.StoreID{1}).Open(), net.Seat(proof.Prefix{}).Commit("atlas", 1, make([]byte, 100))
	v, err := net.Verifier().Verify(p, net.Now)
	if err == nil {
		_, err = s.AddProof(v, nil)
	}
	if err != nil {
		t.Fatal(err)
	}
	former := p.Proposal.Block().Prefix(1)
	other := proof.Prefix{Bits: former.Bits ^ 1<<63, Len: 1}
	var tracker Tracker
	for _, seat := range []proof.Prefix{former, other} {
		if err := tracker.Update(s, []*wire.Route{{Charter: net.Seat(seat).Charter}}); err != nil {
			t.Fatal(err)
		}
		err := tracker.Check(s, seat, &p.Proposal.Bid, &proof.Change{Size: 100}, store.Weight(100), false)
		if errors.Is(err, wire.ErrQuota) != (seat == former) {
			t.Errorf("seated at %v, with a whole quota at %v: %v", seat, former, err)
		}
	}
}

func TestACohortKeepsToItsLimitBetweenWeighings(t *testing.T) {
	const quota, promised = 256 * mib, 2*256*mib>>6 + 64*mib
	net, s := prooftest.New(5, 7), storetest.NewDisk(proof.StoreID{1}).Open()
	seat := proof.NewBlockID(net.Owner.Key(), "atlas").Prefix(6)
	cohort, data := net.Seat(seat), make([]byte, mib-store.RecordBytes)
	var tracker Tracker
	for stored := 0; ; stored += mib {
		if stored == promised-mib {
			if err := tracker.Update(s, []*wire.Route{{Charter: cohort.Charter}}); err != nil {
				t.Fatal(err)
			}
		}
		p := &cohort.Commit("atlas", uint64(stored/mib+1), data).Proposal
		if err := tracker.Check(s, seat, &p.Bid, &p.Change, quota, false); err != nil {
			if !errors.Is(err, wire.ErrQuota) || stored != promised {
				t.Fatalf("%d MiB were stored where the limit is %d, and then: %v", stored/mib, promised/mib, err)
			}
			return
		}
		if err := s.AddPending(p, data); err != nil {
			t.Fatal(err)
		}
	}
}

func TestSmallWritesFillACohortExactlyWhileOthersGrow(t *testing.T) {
	const quota, room = 256 * mib, 25
	net, s := prooftest.New(5, 7), storetest.NewDisk(proof.StoreID{1}).Open()
	seat := proof.NewBlockID(net.Owner.Key(), "atlas").Prefix(6)
	cohort, seq := net.Seat(proof.Prefix{}), uint64(0)
	if seat.Contains(proof.NewBlockID(net.Owner.Key(), "elsewhere")) {
		t.Fatal("both names are in one cohort")
	}
	var tracker Tracker
	write := func(name string, weight int64) error {
		seq++
		data := make([]byte, weight-store.RecordBytes)
		p := cohort.Propose(name, seq, data)
		if err := tracker.Check(s, p.Block().Prefix(seat.Len), &p.Bid, &p.Change, quota, false); err != nil {
			return err
		}
		return s.AddPending(p, data)
	}
	small := store.Weight(10)
	for left := cohortLimit(quota, seat) - room*small; left > 0; left -= mib {
		if err := write("atlas", min(left, mib)); err != nil {
			t.Fatal(err)
		}
	}
	for i := range room + 1 {
		if err := write("elsewhere", 100<<10); err != nil {
			t.Fatal(err)
		}
		if err := write("atlas", small); (err == nil) != (i < room) {
			t.Fatalf("with room for %d more: %v", room-i, err)
		}
	}
}

// A seat has room for one more block, and two come.
func TestACohortKeepsToItsLimitWhateverElseIsUnderWay(t *testing.T) {
	if knownbug.Open(t, "store-940", "both blocks were taken") {
		return
	}
	const quota = 256 * mib
	for _, how := range []string{"at the same moment", "after another seat has shrunk"} {
		net, s := prooftest.New(5, 7), storetest.NewDisk(proof.StoreID{1}).Open()
		seat := proof.NewBlockID(net.Owner.Key(), "atlas").Prefix(6)
		cohort, data, seq := net.Seat(seat), make([]byte, mib-store.RecordBytes), uint64(0)
		var tracker Tracker
		propose := func(name string) *proof.Proposal {
			seq++
			return cohort.Propose(name, seq, data)
		}
		passes := func(p *proof.Proposal) bool { return tracker.Check(s, seat, &p.Bid, &p.Change, quota, false) == nil }
		elsewhere := propose("elsewhere")
		err := s.AddPending(elsewhere, data)
		for range cohortLimit(quota, seat)/mib - 1 {
			err = errors.Join(err, s.AddPending(propose("atlas"), data))
		}
		err = errors.Join(err, tracker.Update(s, []*wire.Route{{Charter: cohort.Charter}}))
		first := propose("atlas")
		if !passes(first) {
			t.Fatal("a block that fits is refused")
		}
		if how == "after another seat has shrunk" {
			err = errors.Join(err, s.Remove(elsewhere.Ref()), s.AddPending(first, data))
		}
		if err != nil {
			t.Fatal(err)
		}
		if passes(propose("atlas")) {
			t.Errorf("both blocks were taken %s", how)
		}
	}
}
