package transport

import (
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/transport/wantest"
	"lanternpost.org/lanternpost/proof"
)

// An order to a peer. Its fields are all optional.
type order struct {
	Relays []proof.Contact
	Fetch  *proof.Contact
	Broke  bool // until the next order, it has no bandwidth left for relaying
}

type report struct {
	Contact     proof.Contact
	Connections int
	Err         string
}

func playPeer(parent *talk) error {
	var relays atomic.Pointer[[]proof.Contact]
	relays.Store(new([]proof.Contact))
	const limit, debt = 1 << 30, 1 << 50
	n, err := New(Config{
		Network: network,
		Listen:  []string{"/ip4/0.0.0.0/tcp/4001"}, Relays: func() []proof.Contact { return *relays.Load() },
		MaxBytesPerSecond: limit,
	})
	if err != nil {
		return err
	}
	n.Serve(library)
	for err == nil {
		var o order
		var r report
		if err := parent.Decode(&o); err != nil {
			return err
		}
		if n.uplink.shaper.Charge(time.Now(), flow.Bulk, -debt); o.Broke {
			n.uplink.shaper.Charge(time.Now(), flow.Bulk, debt)
		}
		if o.Relays != nil {
			relays.Store(&o.Relays)
		}
		if o.Fetch != nil {
			if err := fetch(n, *o.Fetch, proof.MaxBlockBytes); err != nil {
				r.Err = err.Error()
			}
		}
		r.Contact, r.Connections = contact(n), n.Traffic().Connections
		err = parent.Encode(r)
	}
	return err
}

var homeUplink = wantest.Link{Delay: 5 * time.Millisecond, BitsPerSecond: 100e6, Queue: 50 * time.Millisecond}

// A village is three public peers and one behind NAT, which has found two of them to relay for it.
type village struct {
	t        *testing.T
	wan      *wan
	relays   []*talk
	contacts []proof.Contact // theirs
	home     *wantest.Host
	hidden   *talk
	contact  proof.Contact // its own
}

func newVillage(t *testing.T) *village { return newVillageWith(t, nil, func(*wantest.Host) {}) }

// newVillageWith also sets the paths between the hosts, and prepares the hidden peer's NAT.
func newVillageWith(t *testing.T, path func(from, to netip.Addr) (time.Duration, bool), prepare func(home *wantest.Host)) *village {
	t.Parallel()
	v := &village{t: t, wan: newWAN(t)}
	v.wan.Path = path
	for _, addr := range []string{"192.0.2.1", "192.0.2.2", "192.0.2.3"} {
		relay := cast(t, v.wan.AddHost(addr, homeUplink), "peer")
		v.relays, v.contacts = append(v.relays, relay), append(v.contacts, ask[report](t, relay, order{}).Contact)
	}
	ask[report](t, v.relays[2], order{Relays: v.contacts})
	v.home = v.wan.AddHostBehindNAT("10.0.0.2", "198.51.100.1", homeUplink)
	prepare(v.home)
	v.hidden = cast(t, v.home, "peer")
	v.contact = v.until(v.hidden, order{Relays: v.contacts}, relayedBy("192.0.2.1", "192.0.2.2")).Contact
	return v
}

func relayedBy(ips ...string) func(report) bool {
	return func(r report) bool {
		return slices.EqualFunc(r.Contact.Addrs, ips, func(addr, ip string) bool {
			return strings.HasPrefix(addr, "/ip4/"+ip+"/") && strings.HasSuffix(addr, "/p2p-circuit")
		})
	}
}

func succeeded(r report) bool { return r.Err == "" }

// until repeats an order until its report is good.
func (v *village) until(peer *talk, o order, good func(report) bool) report {
	v.t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(100 * time.Millisecond) {
		if r := ask[report](v.t, peer, o); good(r) {
			return r
		} else if time.Now().After(deadline) {
			v.t.Fatalf("stuck at %+v", r)
		}
	}
}

func (v *village) mustFetch(caller *talk) {
	v.t.Helper()
	if r := ask[report](v.t, caller, order{Fetch: &v.contact}); !succeeded(r) {
		v.t.Fatal(r.Err)
	}
}

func TestPeersBehindNATsMeetByRelayAndThenDoWithoutIt(t *testing.T) {
	slow.EvenIfShort(t)
	v := newVillage(t)
	v.contact.Addrs = v.contact.Addrs[:1]
	callers := []*talk{
		cast(t, v.wan.AddHostBehindNAT("10.0.0.2", "198.51.100.2", homeUplink), "peer"),
		cast(t, v.wan.AddHost("198.51.100.3", homeUplink), "peer"),
	}
	for _, caller := range callers {
		v.mustFetch(caller)
		// One to the relay, one through it, and one through the hole.
		v.until(caller, order{}, func(r report) bool { return r.Connections == 3 })
	}
	v.relays[0].kill()
	for _, caller := range callers {
		v.mustFetch(caller)
	}
}

func TestRelayCarriesNothingBeyondItsAllowance(t *testing.T) {
	slow.EvenIfShort(t)
	v := newVillage(t)
	v.contact.Addrs = v.contact.Addrs[:1]
	ask[report](t, v.relays[0], order{Broke: true})
	if succeeded(ask[report](t, v.relays[2], order{Fetch: &v.contact})) {
		t.Fatal("a block got through")
	}
	ask[report](t, v.relays[0], order{})
	v.until(v.relays[2], order{Fetch: &v.contact}, succeeded)
}

func TestHiddenPeerReplacesADeadRelay(t *testing.T) {
	slow.EvenIfShort(t)
	v := newVillage(t)
	v.relays[0].kill()
	v.contact = v.until(v.hidden, order{}, relayedBy("192.0.2.2", "192.0.2.3")).Contact
	v.mustFetch(v.relays[2])
	if addrs := ask[report](t, v.relays[2], order{}).Contact.Addrs; !slices.Equal(addrs, v.contacts[2].Addrs) {
		t.Fatalf("a public peer now announces %v", addrs)
	}
}

func TestHiddenPeerServesAfterItsAddressChanges(t *testing.T) {
	slow.EvenIfShort(t)
	v := newVillage(t)
	v.home.Renumber("198.51.100.9")
	v.until(v.relays[2], order{Fetch: &v.contact}, succeeded)
}

// outlivesItsRelay checks that a caller gets a direct connection, and then needs the relay no more.
func (v *village) outlivesItsRelay(caller *talk) {
	v.t.Helper()
	v.contact.Addrs = v.contact.Addrs[:1]
	v.mustFetch(caller)
	v.until(caller, order{}, func(r report) bool { return r.Connections == 3 })
	v.relays[0].kill()
	v.mustFetch(caller)
}

// The word to dial goes by the relay, and reaches the caller well after the hidden peer's first packet.
func TestHoleIsPunchedWhenTheTwoEndsDialAtDifferentTimes(t *testing.T) {
	slow.EvenIfShort(t)
	slowToRelay := func(from, to netip.Addr) (time.Duration, bool) {
		if from.String() == "198.51.100.1" && to.String() == "192.0.2.1" {
			return 100 * time.Millisecond, false
		}
		return 0, false
	}
	v := newVillageWith(t, slowToRelay, func(*wantest.Host) {})
	v.outlivesItsRelay(cast(t, v.wan.AddHost("198.51.100.3", homeUplink), "peer"))
}

func TestPeerWithAForwardedPortIsDialledDirectlyEvenFromBehindASymmetricNAT(t *testing.T) {
	slow.EvenIfShort(t)
	v := newVillageWith(t, nil, (*wantest.Host).MakeSymmetric)
	home := v.wan.AddHostBehindNAT("10.0.0.2", "198.51.100.2", homeUplink)
	home.Forward(4001)
	caller := cast(t, home, "peer")
	v.until(caller, order{Relays: v.contacts[:1]}, func(r report) bool { return r.Contact.Addrs[0] == "/ip4/198.51.100.2/tcp/4001" })
	v.outlivesItsRelay(caller)
}
