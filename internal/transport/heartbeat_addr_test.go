package transport

import (
	"net/netip"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

func TestAHeartbeatHasTheAddressThatItCameFromWhateverItsSenderSays(t *testing.T) {
	for name, c := range map[string]Config{"by datagram": {}, "by stream": {StreamsOnly: true}} {
		s := server(t, rpc.HandlerFunc(func(_ proof.Key, request wire.Message) wire.Message {
			if addr := request.(*wire.Heartbeat).Addr; !addr.IsLoopback() {
				t.Errorf("%s, it came from %v", name, addr)
			}
			return new(wire.Done)
		}))
		must(t, (<-begin(start(t, c, nil), contact(s), &wire.Heartbeat{Addr: netip.MustParseAddr("192.0.2.1")}, time.Minute)).Err)
	}
}
