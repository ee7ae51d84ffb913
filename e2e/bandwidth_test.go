package e2e

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/internal/peer"
	"lanternpost.org/lanternpost/internal/storage/store/disk"
	"lanternpost.org/lanternpost/internal/transport"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// One stranger asks a peer with --max-bandwidth 100kB for proofs, first as repair does and then as a handover does.
func TestAStrangerCannotTakeAPeerOverItsBandwidth(t *testing.T) {
	slow.Test(t)
	const limit, period = 100_000, 10 * time.Second
	n := start(t, plan(7))
	fetch := new(wire.FetchProofs)
	for range wire.MaxProofs {
		fetch.Refs = append(fetch.Refs, n.Put("letter", []byte("x")).Proof.Proposal.Ref())
	}
	n.save("letter", "last")
	member := n.Members("letter")[0]
	member.Stop()
	p, err := peer.Open(peer.Config{Dir: member.Dir, Genesis: n.Genesis, Listen: member.Addrs, MaxBytesPerSecond: limit})
	n.Must(err)
	var running sync.WaitGroup
	running.Go(func() { p.Run(t.Context()) })
	t.Cleanup(running.Wait)
	n.Eventually("it has its seat back", func() bool { return p.Usage().OpenSeats > 0 })

	stranger, err := transport.New(transport.Config{Network: n.Genesis.Network, Identity: proof.NewSecret()})
	n.Must(err)
	defer stranger.Close()
	for _, request := range []wire.Message{fetch, &wire.Urgent{FetchProofs: fetch, Store: p.Store().ID()}} {
		ctx, cancel := context.WithTimeout(t.Context(), period)
		before := p.Usage().SentBytes
		var asking sync.WaitGroup
		for range 4 {
			asking.Go(func() {
				for link := rpc.NewLink(ctx, stranger); ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
					rpc.Call[wire.Message](link, member.Contact, request, time.Second)
				}
			})
		}
		asking.Wait()
		cancel()
		rate := float64(p.Usage().SentBytes-before) / period.Seconds()
		if t.Logf("%T: it sends %.0f kB a second", request, rate/1000); rate > 2*limit {
			t.Errorf("asked with %T, it sends %.0f times its limit", request, rate/limit)
		}
	}
}

// reportFalsely has one stranger tell each peer, five times, that one fragment of a reply took so long to arrive. It then goes away.
func reportFalsely(n *network, ref proof.Ref, spread time.Duration) {
	route, err := n.Locate(n.t.Context(), ref.Block)
	n.Must(err)
	packets, sent := 0, 0
	for _, member := range route.Contacts() {
		stranger := newRawCaller(n.t, n.Genesis.Network, member)
		for range 5 {
			stranger.begin(&wire.Fetch{Ref: ref, MaxBytes: proof.MaxBlockBytes})
			stranger.report(1, time.Second, spread)
		}
		packets, sent = packets+stranger.packets, sent+stranger.bytes
	}
	n.t.Logf("the stranger has sent %d packets, of %d bytes in all, and has gone", packets, sent)
}

// A report of how a flight arrived is a stranger's word. It must not make peers refuse other readers.
func TestAStrangersReportsDoNotStopReads(t *testing.T) {
	slow.Test(t)
	n := start(t, plan(7))
	small, longer := n.Put("small", []byte("hello")), n.Put("longer", bytes.Repeat([]byte("x"), 12<<10))
	n.awaitCopies(small.Proof, longer.Proof)
	n.read(small.Proof, client.GetOptions{})

	reportFalsely(n, longer.Proof.Proposal.Ref(), time.Hour)
	began, failed, reads := time.Now(), 0, 0
	for ; time.Since(began) < 30*time.Second; reads++ {
		if _, err := n.NewClient().Get(n.within(5*time.Second), "small", client.GetOptions{}); err != nil {
			failed++
			t.Logf("after %v: %v", time.Since(began).Round(time.Second), err)
		}
		time.Sleep(time.Second)
	}
	if failed > 0 {
		t.Errorf("%d of %d reads of a block of five bytes failed in the 30 s after the stranger had gone", failed, reads)
	}
}

// Seats go by capacity, so a stranger must have no say in what a peer claims.
func TestAStrangersReportsDoNotSetAPeersCapacity(t *testing.T) {
	slow.Test(t)
	n := start(t, plan(7))
	longer := n.Put("longer", bytes.Repeat([]byte("x"), 12<<10))
	n.awaitCopies(longer.Proof)

	reportFalsely(n, longer.Proof.Proposal.Ref(), 10*time.Minute)
	time.Sleep(25 * time.Second)
	for _, p := range enrolled(t, n) {
		if p.Capacity > 0 && p.Capacity < 1<<30 {
			t.Errorf("the ledger now has %s at a capacity of %d bytes", n.Node(p.ID), p.Capacity)
		}
	}
}

func TestAPeerWithNoLimitClaimsNoMoreThanItsDiskHolds(t *testing.T) {
	slow.EvenIfShort(t)
	n := start(t, plan(7))
	_, size, err := disk.New(t.TempDir()).Space()
	if err != nil {
		t.Fatal(err)
	}
	for _, p := range enrolled(t, n) {
		if counted := p.CountedCapacity(10 * size); counted > size {
			t.Errorf("%s would get seats for %d bytes, on a disk of %d", n.Node(p.ID), counted, size)
		}
	}
}

func enrolled(t *testing.T, n *network) (peers []record.Peer) {
	n.Eventually("a steward lists the peers", func() bool {
		page, err := testbed.AskStewards[*wire.Peers](t.Context(), n.Bed, new(wire.ListPeers))
		for i := 0; err == nil && i < len(page.Peers); i++ {
			peers = append(peers, page.Peers[i].Peer)
		}
		return err == nil
	})
	return peers
}

// overdraw starts a node with a limit on its bandwidth. A stranger begins thirty calls for 1 MiB, and takes one
// fragment of each. Then it asks for each reply three times over, and calls between before it turns to the next.
func overdraw(t *testing.T, limit int64, between func(*rawCaller)) (proof.Hash, proof.Contact, *rawCaller) {
	network, identity, block := proof.Hash{1}, proof.NewSecret(), make([]byte, proof.MaxBlockBytes)
	node, err := transport.New(transport.Config{Network: network, Identity: identity, Listen: []string{"/ip4/127.0.0.1/tcp/0"}, MaxBytesPerSecond: limit})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { node.Close() })
	node.Serve(rpc.HandlerFunc(func(_ proof.Key, request wire.Message) wire.Message {
		return &wire.Bytes{Bytes: block[:request.(*wire.Fetch).MaxBytes]}
	}))
	contact := proof.Contact{ID: identity.Key(), Addrs: node.Addrs()}

	const calls = 30
	stranger := newRawCaller(t, network, contact)
	stranger.conn.SetReadBuffer(4 << 20)
	for range calls {
		stranger.begin(&wire.Fetch{MaxBytes: proof.MaxBlockBytes})
	}
	for stranger.number = 1; stranger.number <= calls; stranger.number++ {
		for range 6 {
			stranger.ask(512, nil, nil)
		}
		between(stranger)
	}
	return network, contact, stranger
}

// received returns how many bytes come in some time.
func (c *rawCaller) received(d time.Duration) (bytes int) {
	c.conn.SetReadDeadline(time.Now().Add(d))
	for packet := make([]byte, 2048); ; {
		n, err := c.conn.Read(packet)
		if bytes += n; err != nil {
			return bytes
		}
	}
}

// A stranger that ends its calls at once is sent next to nothing. That must not use up the bandwidth of the minutes to come.
func TestFragmentsThatWereNeverSentDoNotUseUpALimitedPeersBandwidth(t *testing.T) {
	slow.Test(t)
	network, peer, stranger := overdraw(t, 2e6, func(c *rawCaller) { c.ask(0, nil, nil) })
	got := stranger.received(10 * time.Second)

	reader, err := transport.New(transport.Config{Network: network})
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	if _, err := rpc.Call[*wire.Bytes](rpc.NewLink(t.Context(), reader), peer, &wire.Fetch{MaxBytes: 90 << 10}, 5*time.Second); err != nil {
		t.Errorf("a stranger sent %d KB and was sent %d KB; ten seconds later, an idle peer answers a read of 90 KB with: %v", stranger.bytes>>10, got>>10, err)
	}
}

// By docs/operating.md, a burst beyond --max-bandwidth is a few blocks at most.
func TestOneStrangerCannotTakeAPeerFarOverItsBandwidth(t *testing.T) {
	slow.Test(t)
	const limit, seconds, fewBlocks = 2e6, 2, 8 * proof.MaxBlockBytes
	_, _, stranger := overdraw(t, limit, func(*rawCaller) {})
	if got := stranger.received(seconds * time.Second); got > limit*seconds+fewBlocks {
		t.Errorf("for %d KB of asks, a peer that may send 2 MB a second sent %d MB in %d seconds", stranger.bytes>>10, got/1e6, seconds)
	}
}
