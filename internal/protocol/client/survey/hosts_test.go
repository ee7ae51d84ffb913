package survey

import (
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
)

// Three members are dead, and so is the leaver. The other four have only the proof.
func TestAReadThatASpareCopyServesHasNotFailed(t *testing.T) {
	hosts := new(wire.Hosts)
	for i := range byte(6) {
		hosts.Peers = append(hosts.Peers, proof.Contact{ID: proof.Key{8, i}})
	}
	keeper := hosts.Peers[5].ID
	for name, c := range map[string]struct {
		cause func(*move)
		want  State
	}{
		"a host serves it": {func(*move) {}, Degraded},
		"a guide gives a false address for it": {func(m *move) {
			override[*wire.AskHosts](m, &wire.Hosts{Peers: []proof.Contact{{ID: keeper, Addrs: []string{"a trap"}}}}, m.first(6)...)
		}, Degraded},
		"it has only the proof, and the rest plead busy": {func(m *move) { override[*wire.AskSample](m, new(wire.Sample), keeper) }, Damaged},
		"it refuses the piece":                           {func(m *move) { override[*wire.FetchPiece](m, wire.Fail(wire.ErrMissing), keeper) }, Damaged},
	} {
		m := newMove(1)
		m.file(m.refs...)
		override[*wire.AskHosts](m, hosts, m.first(7)...)
		for _, host := range hosts.Peers {
			m.lies[host.ID] = func(wire.Message) wire.Message { return wire.Fail(wire.ErrBusy) }
		}
		m.lies[keeper] = m.holder(threePieces)
		override[*wire.Query](m, &wire.Head{Copy: &wire.Copy{Proof: *m.saved[m.refs[0].Block]}}, keeper)
		c.cause(m)
		for _, dead := range append(m.first(3), m.leaver.ID) {
			m.lies[dead] = silence
		}
		if s := must(m.Status(m.linkFor(time.Minute, nil))); s.State != c.want || s.Reads.Served+s.Reads.Failed != 1 {
			t.Errorf("%s: %+v after %+v, want %s", name, s.Verdict, s.Reads, c.want)
		}
	}
}

func TestWhereNamesTheHostsThatProveASpareCopy(t *testing.T) {
	s := newScarce()
	s.second = s.first
	keeper, liar, holder := proof.Contact{ID: proof.Key{8}}, proof.Contact{ID: proof.Key{9}}, proof.Contact{ID: s.first.Charter.Members[0].ID}
	link := rpctest.NewLink(s.Now.Std(), time.Hour, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		switch seat := s.first.Charter.Seat(to.ID); {
		case to.ID == keeper.ID:
			return s.answer(holder, request), time.Millisecond
		case to.ID == liar.ID:
			return &wire.Sample{Bytes: []byte("made up")}, time.Millisecond
		case seat < 3:
			return nil, rpctest.Never
		case rpc.Is[*wire.AskHosts](request):
			return &wire.Hosts{Peers: []proof.Contact{liar, keeper}}, time.Millisecond
		}
		return s.answer(to, request), time.Millisecond
	})
	got := must(s.finder().Where(link, s.block, proof.Revision{}, WhereOptions{}))
	if !got.Unknown || len(got.Former) != 1 || !slices.Contains(got.Unheard(), keeper.ID) {
		t.Errorf("beside the members it names %+v; unknown: %v", got.Former, got.Unknown)
	}
}
