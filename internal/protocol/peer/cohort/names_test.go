package cohort_test

import (
	"errors"
	"testing"

	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func TestAMemberVouchesForItsNamesOnlyIfItCanHaveMissedNone(t *testing.T) {
	for _, trouble := range []string{"none", "a closed term", "a damaged proof", "unread damage", "another cohort"} {
		net := prooftest.New(3, 4)
		c, disk := net.Seat(proof.Prefix{}), storetest.NewDisk(proof.StoreID{})
		m := firstMember(net, c, disk)
		open(t, net, c, m)
		for _, name := range []string{"atlas", "gazetteer"} {
			handle(m, &wire.Publish{Copy: wire.Copy{Proof: *c.Commit(name, 1, []byte("maps")), Bytes: []byte("maps")}})
		}
		request, want := &wire.ListNames{Collection: net.Owner.Key(), Limit: 10}, 2
		switch trouble {
		case "a closed term":
			if err := m.Stop(); err != nil {
				t.Fatal(err)
			}
		case "a damaged proof":
			disk.Corrupt([]byte("gazetteer"))
			m.Handle(proof.Key{}, &wire.Query{Block: proof.NewBlockID(net.Owner.Key(), "gazetteer"), WithProof: true})
			want = 1
		case "unread damage": // the index still has the name, so none is missed
			disk.Corrupt([]byte("gazetteer"))
		case "another cohort":
			request.Cohort, want = proof.Prefix{Len: 1}, 0
		}
		for range 2 { // the second must still remember the damage
			if page := handle(m, request).(*wire.Names); page.Standing.Open != (trouble == "none" || trouble == "unread damage") || len(page.Blocks) != want {
				t.Errorf("with the trouble %q it says %+v", trouble, page)
			}
		}
		for _, request.Limit = range []int{0, wire.MaxNames + 1} {
			if failure, _ := m.Handle(proof.Key{}, request).(*wire.Failure); failure == nil || !errors.Is(failure, wire.ErrInvalid) {
				t.Errorf("a limit of %d gives %v", request.Limit, failure)
			}
		}
	}
}
