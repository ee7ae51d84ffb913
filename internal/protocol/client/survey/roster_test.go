package survey

import (
	"errors"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

func TestARosterShowsWhoIsSilentAndOneLyingStewardChangesNothing(t *testing.T) {
	w := newWorld(9)
	for i := range w.peers {
		w.peers[i].Operator, w.peers[i].Share = "library", record.PeerShare{VouchedBytes: 1000, Seats: len(w.peers[i].Seats)}
	}
	w.peers[1].Capacity, w.peers[2].Capacity = 400, 9000
	w.peers[4].Presence, w.peers[4].AwayFor = record.Silent, time.Minute
	w.lies[w.peers[5].ID] = func(wire.Message) wire.Message { return nil }
	liar := w.Stewards[0].Key()
	w.lies[liar] = func(request wire.Message) wire.Message {
		reply := w.truth(liar, request)
		if page, ok := reply.(*wire.Peers); ok {
			for i := range page.Peers {
				page.Peers[i] = listed(page.Peers[i].ID, "false")
			}
			page.Peers = append(page.Peers, listed(proof.Key{9}))
		}
		return reply
	}
	r, err := w.Peers(w.link, PeersOptions{})
	if err != nil || r.Count != 9 || r.CapacityBytes != 7400 {
		t.Fatalf("%+v, %v", r, err)
	}
	for i, want := range []string{"silent for 1m0s", "no answer", "live"} {
		if v := r.List[i]; v.Condition() != want || v.Operator != "library" || v.Silent != (i < 2) || v.Silent != (v.Bytes == nil) {
			t.Errorf("want %q, got %+v", want, v)
		}
	}

	for _, steward := range w.Stewards[1:] {
		w.lies[steward.Key()] = func(wire.Message) wire.Message { return nil }
	}
	if _, err := w.Peers(w.link, PeersOptions{}); !errors.Is(err, quorum.ErrRefused) {
		t.Errorf("with only the liar: %v", err)
	}
}
