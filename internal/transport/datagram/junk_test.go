package datagram

import (
	"net/netip"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/proof"
)

// A flood repeats one packet. If the copies were dropped as repetitions, each would still be decrypted, and for free.
func TestEachCopyOfJunkThatIsOpenedCostsItsSenderItsKey(t *testing.T) {
	victim, attacker := proof.NewSecret(), proof.NewSecret()
	s, err := Listen(NewKeyring(proof.Hash{}, victim, 8), netip.MustParseAddrPort("127.0.0.1:0"), Host{
		Handle: (*Call).Disown, // and the reply is still queued when the copies come
		Knows:  func(proof.Key) bool { return true }, Counters: new(flow.Counters),
	})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	keys := NewKeyring(proof.Hash{}, attacker, 8)
	pair, err := keys.derive(victim.Key())
	if err != nil {
		t.Fatal(err)
	}
	junk, longAgo := keys.appendAsk(nil, pair, ask{call: 1, request: []byte("junk")}, false), time.Now().Add(-time.Second)
	for i := range 3 {
		s.receive(delivery{from: netip.MustParseAddrPort("127.0.0.1:9"), packets: append([]byte(nil), junk...), size: len(junk), arrived: longAgo})
		if _, kept := s.keys.pairs.Get(attacker.Key()); kept {
			t.Fatalf("after copy %d, the sender's key is still in use", i)
		}
	}
}
