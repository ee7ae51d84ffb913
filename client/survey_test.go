package client_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/labtest"
	"lanternpost.org/lanternpost/internal/storage/floors"
	"lanternpost.org/lanternpost/internal/transport"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func TestAProgramWhoseOwnWritesFailDoesNotCallTheNetworkOK(t *testing.T) {
	slow.EvenIfShort(t)
	t.Parallel()
	plan := localnet.DefaultPlan(4, 1)
	long := proof.Duration(time.Hour)
	plan.Timing.Lease, plan.Timing.Handover, plan.Timing.Release = long, 2*long, 2*long
	n := labtest.Start(t, plan)
	c := n.NewClient()
	put := func(ctx context.Context) error {
		_, err := c.Put(ctx, "atlas", []byte("draft"), client.PutOptions{})
		return err
	}
	complains := func() bool {
		status, err := c.Network().Status(t.Context())
		n.Must(err)
		return status.State != client.OK && slices.ContainsFunc(status.Reasons, func(r string) bool { return strings.Contains(r, "not saved") })
	}
	n.Eventually("a write is saved", func() bool { return put(t.Context()) == nil })

	for _, peer := range n.Peers() {
		n.Must(peer.Pause())
	}
	brief, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if err := put(brief); !errors.Is(err, client.ErrUnknown) && !errors.Is(err, client.ErrRefused) {
		t.Fatalf("a write to paused peers gives %v", err)
	}
	for _, peer := range n.Peers() {
		n.Must(peer.Resume())
	}
	if !complains() {
		t.Error("the verdict does not tell of the write that failed")
	}
	n.Eventually("a write is saved again", func() bool { return put(t.Context()) == nil })
	if complains() {
		t.Error("the verdict still tells of it after a write was saved")
	}
}

// A proxy sends every call to one real node, except those to the dead, which go where nothing answers.
type proxy struct {
	rpc.Caller
	live proof.Contact
	dead map[proof.Key]proof.Contact
}

func (s proxy) Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	to, dead := s.dead[to.ID]
	if !dead {
		to = s.live
	}
	s.Caller.Go(to, request, timeout, done)
}

// nowhere returns an address that takes packets and connections, and never answers.
func nowhere(t *testing.T) string {
	for range 100 {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { l.Close() })
		if c, err := net.ListenPacket("udp", l.Addr().String()); err == nil {
			t.Cleanup(func() { c.Close() })
			return fmt.Sprint("/ip4/127.0.0.1/tcp/", l.Addr().(*net.TCPAddr).Port)
		}
	}
	t.Fatal("no free port")
	return ""
}

// surveyed returns a network of so many peers, 100 ms away, in cohorts of seven. The first ones are dead.
// One real node answers for all the others, and for the stewards.
func surveyed(t *testing.T, cohortBits uint8, dead int) *client.Network {
	genesis, identity := prooftest.New(5, 7).Genesis, proof.NewSecret()
	stand, seats := proxy{dead: make(map[proof.Key]proof.Contact)}, new(wire.Status)
	var peers []wire.ListedPeer
	for i := range 7 << cohortBits {
		p := wire.ListedPeer{Peer: record.Peer{Member: proof.Member{ID: proof.Key{1, byte(i >> 8), byte(i)}}}}
		p.Seats = []proof.Prefix{{Bits: uint64(i/7) << (64 - cohortBits), Len: cohortBits}}
		if peers = append(peers, p); i < dead {
			stand.dead[p.ID] = proof.Contact{ID: proof.NewSecret().Key(), Addrs: []string{nowhere(t)}}
		}
	}
	node, err := transport.New(transport.Config{Network: genesis.Network, Identity: identity, Listen: []string{"/ip4/127.0.0.1/tcp/0"}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { node.Close() })
	node.Serve(rpc.HandlerFunc(func(_ proof.Key, request wire.Message) wire.Message {
		node.Aside(func() { time.Sleep(100 * time.Millisecond) })
		switch r := request.(type) {
		case *wire.AskLedger:
			return &wire.Ledger{Status: record.Status{Epoch: 40, Cohorts: 1 << cohortBits, Peers: [4]int{len(peers)}}}
		case *wire.ListPeers:
			rest := peers
			if r.After != (proof.Key{}) {
				rest = rest[int(r.After[1])<<8+int(r.After[2])+1:]
			}
			return &wire.Peers{Peers: rest[:min(len(rest), wire.MaxPeers)], More: len(rest) > wire.MaxPeers}
		case *wire.AskStatus:
			return seats
		}
		return new(wire.Findings)
	}))
	stand.live = proof.Contact{ID: identity.Key(), Addrs: node.Addrs()}
	network, err := client.Dial(client.Config{Genesis: genesis, WrapCaller: func(c rpc.Caller) rpc.Caller {
		wrapped := stand
		wrapped.Caller = c
		return wrapped
	}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { network.Close() })
	return network
}

// Of 896 peers, 224 have just died, and with them 32 whole cohorts.
func TestStatusSaysDamagedWhenTwoHundredPeersHaveDied(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	s, err := surveyed(t, 7, 224).Status(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if s.State != client.Damaged {
		t.Errorf("%+v; %d of %d peers were not heard", s.Verdict, s.Unanswered, s.Asked)
	}
}

// "`status` and `findings` ask everyone." All 14,336 peers answer, and answers keep coming.
func TestStatusHearsEveryPeerOfALargeNetwork(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	began := time.Now()
	s, err := surveyed(t, 11, 0).Status(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if s.CutShort {
		t.Errorf("it gave up after %v, with %d of %d peers unheard", time.Since(began).Round(time.Second), s.Unanswered, s.Asked)
	}
}

// A delayer holds up one request for a whole copy, with no sign of progress, for longer than a call may go without any.
type delayer struct {
	rpc.Caller
	used *atomic.Bool
}

func (d delayer) Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	if q, ok := request.(*wire.Query); ok && q.MaxBytes == proof.MaxBlockBytes && !d.used.Swap(true) {
		time.AfterFunc(client.DefaultTimeout+2*time.Second, func() { d.Caller.Go(to, request, timeout, done) })
		return
	}
	d.Caller.Go(to, request, timeout, done)
}

func TestAPauseInOneCopyDoesNotEndWhere(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	n := labtest.Start(t, localnet.DefaultPlan(7, 1))
	n.Put("atlas", make([]byte, 100<<10))
	var used atomic.Bool
	network, err := client.Dial(client.Config{Genesis: n.Genesis, WrapCaller: func(c rpc.Caller) rpc.Caller { return delayer{c, &used} }})
	n.Must(err)
	defer network.Close()
	w, err := network.Client(n.Owner, floors.InMemory()).Where(t.Context(), "atlas")
	n.Must(err)
	if !used.Load() {
		t.Error("no copy was held up")
	}
	for _, m := range w.Missing {
		if strings.Contains(m.Reason, "in the time allowed") {
			t.Errorf("%+v", m)
		}
	}
}
