package directory

import (
	"slices"
	"testing"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

func hostIDs(t *Table, prefix proof.Prefix, term proof.Term) (ids []proof.Key) {
	for _, host := range t.Hosts(prefix, term) {
		ids = append(ids, host.ID)
	}
	return ids
}

func common(a, b []proof.Key) []proof.Key {
	return slices.DeleteFunc(slices.Clone(a), func(id proof.Key) bool { return !slices.Contains(b, id) })
}

func TestHostsAreDrawnAnewForEachTermAndKeepTheirOrderAsPeersJoin(t *testing.T) {
	w := newWorld(2000, 11)
	prefix, before := w.cohorts[5].Prefix, w.editor.Table()
	hosts := hostIDs(before, prefix, 7)
	if distinct := len(slices.Compact(slices.SortedFunc(slices.Values(hosts), proof.Key.Compare))); distinct != wire.MaxHosts {
		t.Fatalf("%d distinct hosts", distinct)
	}
	for _, others := range [][]proof.Key{hostIDs(before, prefix, 8), hostIDs(before, w.cohorts[6].Prefix, 7)} {
		if n := len(common(hosts, others)); n > wire.MaxHosts/4 {
			t.Errorf("another draw shares %d hosts", n)
		}
	}
	for _, ch := range w.cohorts[100:300] {
		ch.Members[0].ID = w.newPeer()
		w.seats[ch.Members[0].ID], w.pending = []*proof.Charter{ch}, append(w.pending, ch)
	}
	w.publish()
	later := hostIDs(w.editor.Table(), prefix, 7)
	if kept := common(hosts, later); w.editor.Table().Edition().Cells == before.Edition().Cells || len(kept) < wire.MaxHosts*3/4 || !slices.Equal(kept, common(later, hosts)) {
		t.Errorf("%d hosts are left, in another order, or the table has not grown", len(kept))
	}
}

func TestEveryPeerOfASmallNetworkIsAHost(t *testing.T) {
	if n := len(newWorld(14, 4).editor.Table().Hosts(proof.Prefix{}, 1)); n != 14 {
		t.Errorf("%d hosts", n)
	}
	if hosts := new(Table).Hosts(proof.Prefix{}, 0); hosts != nil {
		t.Errorf("an empty table has the hosts %v", hosts)
	}
}

func BenchmarkHostsAmong40000Peers(b *testing.B) {
	table := newWorld(40_000, 16).editor.Table()
	for term := proof.Term(0); b.Loop(); term++ {
		table.Hosts(proof.Prefix{}, term)
	}
}
