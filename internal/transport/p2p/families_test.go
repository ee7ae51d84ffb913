package p2p

import (
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/network"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/proof"
)

const (
	loopback4 = "/ip4/127.0.0.1/tcp/0"
	loopback6 = "/ip6/::1/tcp/0"
)

// startRelays starts a relay on each list of addresses.
func startRelays(t *testing.T, listens ...[]string) (relays []proof.Contact) {
	l, err := net.Listen("tcp6", "[::1]:0")
	if err != nil {
		t.Skip(err)
	}
	l.Close()
	for _, listen := range listens {
		h, id := startHost(t, Config{Relay: true, Listen: listen})
		addrs := h.Addrs()
		slices.Reverse(addrs) // IPv6 first
		relays = append(relays, proof.Contact{ID: id, Addrs: addrs})
	}
	return relays
}

// settle does what a host does once to stay reachable.
func settle(t *testing.T, h *Host) {
	verdict := network.ReachabilityUnknown
	eventually(t, "the survey has a verdict", func() bool {
		var found whereabouts
		if found.public, verdict = h.survey(h.candidates(nil), portOf(h)); verdict == network.ReachabilityPublic {
			h.announce(found)
		}
		return verdict != network.ReachabilityUnknown
	})
	if verdict == network.ReachabilityPrivate {
		h.Reserve(nil)
	}
}

// echoesOver has a new reader call a host by those of its addresses that are of one family.
func echoesOver(t *testing.T, family string, h *Host) {
	t.Helper()
	reader, _ := startHost(t, Config{})
	addrs := slices.DeleteFunc(h.Addrs(), func(addr string) bool { return !strings.HasPrefix(addr, "/"+family+"/") })
	if err := echoes(reader, proof.Contact{ID: h.config.Identity.Key(), Addrs: addrs}); err != nil {
		t.Errorf("over %s, to %v: %v", family, h.Addrs(), err)
	}
}

// The peer has no socket on IPv4, which looks from outside as NAT does. The first two nodes that it knows have only IPv6.
func TestAPeerThatIsOpenOnlyOnIPv6IsReachedOverBothFamilies(t *testing.T) {
	both, six := []string{loopback4, loopback6}, []string{loopback6}
	relays := startRelays(t, six, six, both, both)
	h, _ := startHost(t, Config{Relay: true, Listen: six, Relays: func() []proof.Contact { return relays }})
	settle(t, h)
	echoesOver(t, "ip4", h)
	echoesOver(t, "ip6", h)
}

// The peer's neighbours call it over IPv6 before its first survey, as the members of its cohort do after a restart.
func TestAPeerThatWasCalledOverIPv6FirstIsReachedOverBothFamilies(t *testing.T) {
	startRelays(t) // which skips the test if there is no IPv6
	var relays []proof.Contact
	h, id := startHost(t, Config{Relay: true, Listen: []string{loopback6}, Relays: func() []proof.Contact { return relays }})
	for range relaysWanted {
		relay, key := startHost(t, Config{Relay: true, Listen: []string{loopback4, loopback6}})
		if err := echoes(relay, proof.Contact{ID: id, Addrs: h.Addrs()}); err != nil {
			t.Fatal(err)
		}
		relays = append(relays, proof.Contact{ID: key, Addrs: relay.Addrs()})
	}
	settle(t, h)
	echoesOver(t, "ip4", h)
	echoesOver(t, "ip6", h)
}

// At first the peer knows its neighbours only by IPv6, as it may know seeds.
func TestAPeerThatIsPublicOnIPv6SurveysAgainOnceItCanOverIPv4(t *testing.T) {
	slow.Test(t)
	both, six := []string{loopback4, loopback6}, []string{loopback6}
	relays := startRelays(t, six, six, both, both)
	var known atomic.Int32
	known.Store(2)
	h, _ := startHost(t, Config{Relay: true, Listen: six, Relays: func() []proof.Contact { return relays[:known.Load()] }})
	h.loops.Go(func() { h.stayReachable(portOf(h)) })
	eventually(t, "it is public", func() bool { return h.found.Load().public != nil })
	known.Store(4)
	time.Sleep(renewInterval)
	eventually(t, "it has relays", func() bool { return len(h.found.Load().circuits) > 0 })
	echoesOver(t, "ip4", h)
}

func TestAPeerAmongOthersWithOnlyIPv6TakesNoRelay(t *testing.T) {
	six := []string{loopback6}
	relays := startRelays(t, six, six)
	h, _ := startHost(t, Config{Relay: true, Listen: six, Relays: func() []proof.Contact { return relays }})
	if settle(t, h); !slices.Equal(h.Addrs(), h.Listening()) {
		t.Errorf("it announces %v", h.Addrs())
	}
}

func TestAPeerThatIsOpenOnlyOnIPv4IsReachedOverBothFamilies(t *testing.T) {
	if knownbug.Open(t, "transport-210", "over ip6, .* no addresses") {
		return
	}
	both := []string{loopback4, loopback6}
	relays := startRelays(t, both, both)
	h, _ := startHost(t, Config{Relay: true, Listen: []string{loopback4}, Relays: func() []proof.Contact { return relays }})
	settle(t, h)
	echoesOver(t, "ip4", h)
	echoesOver(t, "ip6", h)
}

func TestAHiddenPeerAnnouncesNoAddressThatIsOnlyLocal(t *testing.T) {
	relay := proof.Contact{ID: proof.NewSecret().Key(), Addrs: []string{"/ip4/8.8.8.8/tcp/1", "/ip6/fd00::1/tcp/1", "/ip6/::1/tcp/1"}}
	own := parseAddrs([]string{"/ip4/8.8.4.4/tcp/1", "/ip6/2a00::1/tcp/1", "/ip4/10.0.0.2/tcp/1", "/ip6/fd00::2/tcp/1"})
	want := []string{circuitVia(relay).String(), "/ip6/2a00::1/tcp/1"}
	if got := texts(whileHidden(circuitsVia(relay), own)); !slices.Equal(got, want) {
		t.Errorf("it announces %v, want %v", got, want)
	}
}
