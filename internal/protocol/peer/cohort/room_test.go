package cohort_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/protocol/peer/cohort"
	"lanternpost.org/lanternpost/internal/protocol/peer/quota"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func tombstone(net *prooftest.Network, c *prooftest.Cohort, name string, seq uint64) *proof.Proposal {
	p := c.Propose(name, seq, nil)
	p.Deleted = true
	p.Sign(net.Owner)
	return p
}

func keep(t *testing.T, net *prooftest.Network, s *store.Store, p *proof.Proof, data []byte) {
	v, err := net.Verifier().Verify(p, net.Now)
	if err == nil {
		_, err = s.AddProof(v, data)
	}
	if err != nil {
		t.Fatal(err)
	}
}

// Tombstones that got too few votes have used up the tries that a full store allows for a block.
func TestAnOwnerWhoseTriesAreUsedUpAtAFullMemberCanDeleteAfterAWait(t *testing.T) {
	net, disk, now := prooftest.New(3, 4), storetest.NewDisk(proof.StoreID{}), time.Duration(0)
	c, roomy := net.Seat(proof.Prefix{}), disk.Open()
	keep(t, net, roomy, c.Commit("atlas", 1, []byte("maps")), []byte("maps"))
	full, err := disk.OpenWith(store.Options{MaxBytes: 1})
	if err != nil {
		t.Fatal(err)
	}
	m, tracker := memberOn(net, c, 0, full), quota.Tracker{Uptime: func() time.Duration { return now }}
	m.Reprieve = func(bid *proof.Bid, change *proof.Change, refusal error) error {
		return tracker.Reprieve(full, proof.Prefix{}, bid, change, refusal)
	}
	open(t, net, c, m)
	seq := uint64(1)
	deletes := func() (votes int) {
		for ; votes < 100; votes++ {
			seq++
			p := tombstone(net, c, "atlas", seq)
			permitted := rpc.Is[*wire.Permit](handle(m, &wire.MayWrite{Bid: p.Bid, Change: &p.Change}))
			if voted := rpc.Is[*wire.Vote](handle(m, &wire.Propose{Proposal: *p})); voted != permitted {
				t.Fatalf("the permit says %v, and the vote %v", permitted, voted)
			} else if !voted {
				break
			}
		}
		return votes
	}
	if first, second := deletes(), deletes(); first == 0 || second > 0 {
		t.Fatalf("%d tries passed, and then %d", first, second)
	}
	now += time.Minute
	if rpc.Is[*wire.Vote](handle(m, &wire.Propose{Proposal: *c.Propose("atlas", seq+1, nil)})) {
		t.Error("after the wait, a write passed that makes no room")
	}
	if votes := deletes(); votes != 3 {
		t.Errorf("after the wait, %d tries passed", votes)
	}
}

func TestAStrangerCannotUseUpAnOwnersDeletes(t *testing.T) {
	net, data := prooftest.New(3, 4), make([]byte, 100_000)
	c := net.Seat(proof.Prefix{})
	m, tracker := firstMember(net, c, storetest.NewDisk(proof.StoreID{})), new(quota.Tracker)
	m.MayWrite = func(bid *proof.Bid, change *proof.Change) error {
		if change == nil {
			return nil
		}
		return tracker.Check(m.Store, proof.Prefix{}, bid, change, 1, true)
	}
	open(t, net, c, m)
	for i := range 100 {
		forged := c.Propose(fmt.Sprint(i), 1, nil)
		forged.Deleted = true
		handle(m, &wire.MayWrite{Bid: forged.Bid, Change: &forged.Change})
		handle(m, &wire.Propose{Proposal: *forged})
	}
	keep(t, net, m.Store, c.Commit("repaired", 1, data), data)
	if reply := handle(m, &wire.Propose{Proposal: *tombstone(net, c, "lost", 1)}); !rpc.Is[*wire.Vote](reply) {
		t.Errorf("the owner's delete gets %v", reply)
	}
}

// The owner has gathered votes and kept the proofs to itself, and a tombstone has superseded them.
// The old member still has the proposals. The new one has opened its term.
func TestANewMemberKnowsWhatExpiredProposalsWeigh(t *testing.T) {
	if knownbug.Open(t, "store-15", "at the old members, and weighs") {
		return
	}
	net, data := prooftest.New(3, 4), make([]byte, 100_000)
	old := net.Seat(proof.Prefix{})
	next, source := succeed(net, old, false), memberAt(net, old, 1, storetest.NewDisk(proof.StoreID{}))
	open(t, net, old, source)
	for seq := range uint64(10) {
		handle(source, &wire.Propose{Proposal: *old.Propose("atlas", seq+1, data), Bytes: data})
	}
	keep(t, net, source.Store, old.Prove(tombstone(net, old, "atlas", 11)), nil)
	for minute := range time.Duration(15) {
		if err := source.Store.Maintain(net.Now.Std().Add(minute * time.Minute)); err != nil {
			t.Fatal(err)
		}
	}
	if kept := source.Store.Usage().Pendings; kept != 10 {
		t.Fatalf("the old member has %d proposals, where a peer would keep all ten", kept)
	}
	link := rpctest.NewLink(net.Now.Std(), time.Minute, func(_ proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		if rpc.Is[*wire.Close](request) || rpc.Is[*wire.AskClosed](request) {
			return handOver(request, true), time.Millisecond
		}
		return handle(source, request), time.Millisecond
	})
	heir := firstMember(net, next, storetest.NewDisk(proof.StoreID{}))
	if progress, err := heir.TakeOver(link, routeTo(next), []wire.Route{*routeTo(old)}); progress != record.Whole {
		t.Fatalf("progress %v: %v", progress, err)
	}
	if had, has := source.Store.CollectionWeight(net.Owner.Key()), heir.Store.CollectionWeight(net.Owner.Key()); has < had {
		t.Errorf("the collection weighed %d at the old members, and weighs %d at the new one", had, has)
	}
}

// The only member that has the pile is needed, and its line carries 10 Mbit/s.
func TestOneWritersLargeProposalsCannotHoldUpAHandover(t *testing.T) {
	if knownbug.Open(t, "store-16", "the handover took .*; <nil>") {
		return
	}
	const bytesPerSecond = 1_250_000
	net, data := prooftest.New(3, 4), make([]byte, proof.MaxBlockBytes)
	net.Genesis.Timing = proof.PublicTiming()
	if err := net.Genesis.Seal(); err != nil {
		t.Fatal(err)
	}
	old := net.Seat(proof.Prefix{})
	next, source := succeed(net, old, false), memberAt(net, old, 1, storetest.NewDisk(proof.StoreID{}))
	open(t, net, old, source)
	for i := range 60 {
		handle(source, &wire.Propose{Proposal: *old.Propose(fmt.Sprint("junk ", i), 1, data), Bytes: data})
	}
	var link *rpctest.Link
	var lineFree time.Time
	link = rpctest.NewLink(net.Now.Std(), time.Hour, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		switch old.Charter.Seat(to.ID) {
		case 0, 2:
			return handOver(request, true), time.Millisecond
		case 1:
			reply := handle(source, request)
			if lineFree.Before(link.Now()) {
				lineFree = link.Now()
			}
			lineFree = lineFree.Add(time.Duration(len(codec.Encode(reply))) * time.Second / bytesPerSecond)
			return reply, lineFree.Sub(link.Now())
		}
		return nil, rpctest.Never
	})
	_, err := firstMember(net, next, storetest.NewDisk(proof.StoreID{})).TakeOver(link, routeTo(next), []wire.Route{*routeTo(old)})
	if took := link.Now().Sub(net.Now.Std()); err != nil || took > 30*time.Second {
		t.Errorf("the handover took %v; %v", took, err)
	}
}

// The owner's tries are used up, and its collection grows by repair. A stranger asks for permits, and sends an old tombstone again.
func TestAStrangerCannotLengthenAnOwnersWait(t *testing.T) {
	for _, replays := range []bool{false, true} {
		net, now, data := prooftest.New(3, 4), time.Duration(0), make([]byte, 10_000)
		c := net.Seat(proof.Prefix{})
		m, tracker := firstMember(net, c, storetest.NewDisk(proof.StoreID{})), quota.Tracker{Uptime: func() time.Duration { return now }}
		m.MayWrite = func(bid *proof.Bid, change *proof.Change) error {
			if change == nil {
				return nil
			}
			return tracker.Check(m.Store, proof.Prefix{}, bid, change, 1, true)
		}
		open(t, net, c, m)
		seq := uint64(0)
		deletes := func() bool {
			seq++
			return rpc.Is[*wire.Vote](handle(m, &wire.Propose{Proposal: *tombstone(net, c, "lost", seq)}))
		}
		for deletes() {
		}
		old := tombstone(net, c, "lost", seq)
		asks := func() {
			if replays {
				handle(m, &wire.Propose{Proposal: *old})
			} else {
				handle(m, &wire.MayWrite{Bid: old.Bid, Change: &old.Change})
			}
		}
		keep(t, net, m.Store, c.Prove(old), nil)
		for i := range 12 {
			now += time.Minute << i
			asks()
			keep(t, net, m.Store, c.Commit(fmt.Sprint("repaired ", i), 1, data), data)
			asks()
		}
		if now += 10 * time.Second; !deletes() {
			t.Errorf("the owner must wait, after a stranger who replays (%v): %v", replays, handle(m, &wire.MayWrite{Bid: old.Bid, Change: &old.Change}))
		}
	}
}

// An owner has kept the proofs of writes that it never published, and the members who voted have all gone.
func TestProofsThatWereKeptBackCannotTakeACollectionFarPastItsQuota(t *testing.T) {
	const quotaBytes, hoard = 4 << 20, 40
	net, data := prooftest.New(3, 4), make([]byte, proof.MaxBlockBytes)
	old := net.Seat(proof.Prefix{})
	voter := old.Identities[1].Key()
	for name, c := range map[string]struct {
		from         proof.Key
		offers, gap  bool
		pending, all bool
	}{
		"published":                  {},
		"offered by a stranger":      {offers: true},
		"offered by a former holder": {from: voter, offers: true, all: true},
		"published into a gap":       {gap: true, all: true},
		"published, and was carried": {pending: true, all: true},
	} {
		t.Run(name, func(t *testing.T) {
			if !c.all && knownbug.Open(t, "store-19", "MiB, with a quota of") {
				return
			}
			next := succeed(net, old, c.gap)
			m, tracker := firstMember(net, next, storetest.NewDisk(proof.StoreID{})), new(quota.Tracker)
			m.MayWrite = func(bid *proof.Bid, change *proof.Change) error {
				return tracker.Check(m.Store, proof.Prefix{}, bid, change, quotaBytes, false)
			}
			r := repair.New(repair.Config{
				Self: m.ID, Store: m.Store, Verifier: m.Verifier, Seats: m, Now: time.Now,
				Acquaintances: func() []proof.Contact { return nil },
			})
			if err := m.Learn(routeTo(next)); err != nil {
				t.Fatal(err)
			}
			for seq := range uint64(hoard) {
				kept := wire.Copy{Proof: *old.Commit("atlas", seq+1, data), Bytes: data}
				forged := kept
				forged.Proof.Proposal.Name = "forged" // which must use up nothing
				handle(m, &wire.Publish{Copy: forged})
				if c.pending && m.Store.CarryPending(&kept.Proof.Proposal, data) != nil {
					t.Fatal("it was not carried")
				}
				if c.offers {
					r.Handle(c.from, &wire.Offer{Copies: []wire.Copy{kept}})
				} else {
					handle(m, &wire.Publish{Copy: kept})
				}
			}
			if n := m.Store.Usage().Revisions; c.all && n != hoard || !c.all && (n < 16 || n > 4+16) {
				t.Errorf("the member has taken %d MiB, with a quota of 4", n)
			}
		})
	}
}

// One upload of a folder has 24 MiB under way. A limit on unfinished writes would make the test of store-16 pass, but must not fail these.
func TestHonestUploadsAreNotShutOutByUnfinishedWrites(t *testing.T) {
	const window = 24
	net, data := prooftest.New(3, 4), make([]byte, proof.MaxBlockBytes)
	c := net.Seat(proof.Prefix{})
	seat := func(i int) *cohort.Member {
		m := memberAt(net, c, i, storetest.NewDisk(proof.StoreID{}))
		open(t, net, c, m)
		return m
	}
	votes := func(m *cohort.Member, upload, block int) bool {
		return rpc.Is[*wire.Vote](handle(m, &wire.Propose{Proposal: *c.Propose(fmt.Sprint(upload, "/", block), 1, data), Bytes: data}))
	}
	t.Run("two were cut off", func(t *testing.T) {
		m := seat(0)
		for i := range 2 * window {
			votes(m, i/window, i%window)
		}
		if !votes(m, 2, 0) {
			t.Error("the next upload gets no vote")
		}
	})
	t.Run("four at once, and each member hears a different one first", func(t *testing.T) {
		var tally [4]int // for the first block of each upload
		for first := range tally {
			m := seat(first)
			for i := range window * 3 / 2 {
				if upload := (first + i/window) % len(tally); votes(m, upload, i%window) && i%window == 0 {
					tally[upload]++
				}
			}
			if votes(m, (first+2)%len(tally), 0) {
				tally[(first+2)%len(tally)]++
			}
		}
		if slices.Min(tally[:]) < net.Genesis.Threshold {
			t.Errorf("the uploads have %v votes", tally)
		}
	})
}

// This bounds store-15. A member that stays admits nothing more, and a newcomer admits one quota. So t votes take t newcomers or liars.
func TestExpiryGivesAnOwnerNoMoreThanOneQuotaAtEachMember(t *testing.T) {
	net, data, disk := prooftest.New(3, 4), make([]byte, 100_000), storetest.NewDisk(proof.StoreID{})
	old := net.Seat(proof.Prefix{})
	gather := func(m *cohort.Member, c *prooftest.Cohort) (voted []proof.Ref) {
		tracker := new(quota.Tracker)
		m.MayWrite = func(bid *proof.Bid, change *proof.Change) error {
			if change == nil {
				return nil
			}
			return tracker.Check(m.Store, proof.Prefix{}, bid, change, 1_000_000, false)
		}
		for seq := range uint64(50) {
			if p := c.Propose("atlas", seq+1, data); rpc.Is[*wire.Vote](handle(m, &wire.Propose{Proposal: *p, Bytes: data})) {
				voted = append(voted, p.Ref())
			}
		}
		return voted
	}
	m := memberAt(net, old, 1, disk)
	open(t, net, old, m)
	first := gather(m, old)
	keep(t, net, m.Store, old.Prove(tombstone(net, old, "atlas", 51)), nil)
	var err error
	for _, ref := range first {
		err = errors.Join(err, m.Store.Expire(ref))
	}
	if left := m.Store.Usage().Pendings; errors.Join(err, m.Store.Close()) != nil || left > 0 || len(first) == 0 || len(first) > 10 {
		t.Fatalf("%d proposals of %d are left: %v", left, len(first), err)
	}
	next := net.Seat(proof.Prefix{})
	for disk, want := range map[*storetest.Disk]int{disk: 0, storetest.NewDisk(proof.StoreID{}): len(first)} {
		m := firstMember(net, next, disk)
		open(t, net, next, m)
		if got := len(gather(m, next)); got != want {
			t.Errorf("%d votes in the next term, want %d", got, want)
		}
	}
}
