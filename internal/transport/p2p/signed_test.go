package p2p

import (
	"strings"
	"testing"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// The room for hearsay is full for good, which is worse than any flood can make it.
func TestASignedAddressIsDialledWhateverHearsayTakes(t *testing.T) {
	relay, key := startHost(t, Config{Relay: true, Listen: []string{loopback4}})
	public := proof.Contact{ID: key, Addrs: relay.Addrs()}
	hidden, id := startHost(t, Config{Relays: func() []proof.Contact { return []proof.Contact{public} }})
	hidden.Reserve(nil)
	named := strings.Replace(public.Addrs[0], "/ip4/127.0.0.1/", "/dns4/localhost/", 1)
	for _, peer := range []proof.Contact{public, {ID: public.ID, Addrs: []string{named}}, {ID: id, Addrs: hidden.Addrs()}} {
		reader, _ := startHost(t, Config{})
		for range cap(reader.dials.places) {
			reader.dials.places <- struct{}{}
		}
		reader.NoteSigned(peer)
		for _, class := range []wire.Class{wire.Write, wire.Read} {
			if _, err := reader.Open(peer, class); err != nil {
				t.Fatalf("a stream for %v to %v: %v", class, peer.Addrs, err)
			}
		}
	}
}
