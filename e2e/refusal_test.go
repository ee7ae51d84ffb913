package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/labtest"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/internal/peer"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/transport"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

func TestUninvitedPeerIsNotAdmitted(t *testing.T) {
	slow.EvenIfShort(t)
	n := start(t, plan(7))
	listen, err := transport.Multiaddrs("127.0.0.1:0")
	n.Must(err)
	offer := record.Offer{For: record.ForPeers, Uses: 1}
	for what, invitation := range map[string]string{
		"none":              "",
		"a stranger's":      record.Invite(n.Genesis.Network, proof.NewSecret(), proof.NewSecret(), offer).String(),
		"another network's": record.Invite(proof.Hash{1}, n.Owner, proof.NewSecret(), offer).String(),
		"a collection's":    n.Invite(record.ForCollections, "archive"),
		"a used one":        n.Invite(record.ForPeers, n.Peers()[0].Name),
	} {
		dir := t.TempDir()
		n.Must(home.SetGenesis(dir, n.Genesis))
		p, err := peer.Open(peer.Config{Dir: dir, Genesis: n.Genesis, Listen: listen, Invitation: invitation})
		n.Must(err)
		if err := p.Run(n.within(labtest.Patience)); !errors.Is(err, wire.ErrForbidden) {
			t.Fatalf("with %s for an invitation: %v", what, err)
		}
	}
	if admitted := len(n.roster()); admitted != 7 {
		t.Errorf("the ledger has %d peers", admitted)
	}
}

func TestOnlyTheWritersOfARegisteredCollectionCanWrite(t *testing.T) {
	n := start(t, plan(7))
	saved, network, stranger := n.save("atlas", "final"), n.observer.Network(), proof.NewSecret()
	guest := network.Client(stranger, nil).In(n.Owner.Key())
	forbidden := func(what string, c *client.Client) {
		t.Helper()
		n.Eventually(what+" is told why", func() bool {
			_, err := c.Put(t.Context(), "atlas", content("graffiti"), client.PutOptions{})
			if err == nil {
				t.Fatalf("%s could write", what)
			}
			return errors.Is(err, client.ErrForbidden)
		})
	}
	forbidden("an unregistered collection", network.Client(stranger, nil))
	forbidden("a stranger", guest)
	forbidden("a writer who granted itself", guest.WithGrant(proof.NewGrant(n.Genesis.Network, stranger, stranger.Key())))
	forbidden("a writer unknown to the ledger", guest.WithGrant(proof.NewGrant(n.Genesis.Network, n.Owner, stranger.Key())))

	// The members refuse by themselves, when it is not our client that asks.
	forged := &wire.Propose{Bytes: content("graffiti")}
	forged.Proposal = n.propose(n.charter("atlas"), "atlas", 1<<40, forged.Bytes)
	forged.Proposal.Sign(stranger)
	for _, m := range n.Members("atlas") {
		n.Eventually(m.Name+" refuses the signature", func() bool {
			_, err := testbed.Ask[*wire.Vote](t.Context(), n.Bed, m.Contact, forged)
			if err == nil {
				t.Fatalf("%s voted for a stranger's proposal", m)
			}
			return errors.As(err, new(*wire.Failure)) && errors.Is(err, wire.ErrInvalid)
		})
	}
	n.read(saved.Proof, client.GetOptions{Strict: true})
}

func TestFullDisksRefuseCleanlyAndLoseNothing(t *testing.T) {
	slow.EvenIfShort(t)
	n := start(t, patient(plan(7)))
	members := n.Peers()
	restart := func(peers []*testbed.Node, maxBytes int64) {
		for _, m := range peers {
			m.Stop()
			m.LimitDisk(maxBytes)
			n.Must(m.Start())
		}
		n.awaitNewKeys("atlas", peers...)
	}
	const room, size = 2 << 20, 256 << 10
	block := func(i int) (string, []byte) { return fmt.Sprint("map-", i), bytes.Repeat([]byte{byte(i)}, size) }

	// Two full disks stop nothing.
	restart(members[:2], room)
	var saved []*proof.Proof
	for i := range 2 * room / size {
		saved = append(saved, n.Put(block(i)).Proof)
	}
	n.awaitStatus("what they cannot take", func(s *client.Status) bool { return s.Backlog > 0 && s.Unanswered == 0 })

	// A third stops writes, and says why.
	restart(members[2:3], room)
	n.read(saved[0], client.GetOptions{Strict: true})
	writer := n.NewClient()
	n.Eventually("a write is told of full disks", func() bool {
		name, data := block(len(saved))
		_, err := writer.Put(n.within(3*time.Second), name, data, client.PutOptions{})
		if !errors.Is(err, client.ErrRefused) && !errors.Is(err, client.ErrUnknown) {
			t.Fatalf("a write to three full disks: %v", err)
		}
		t.Log(err)
		return strings.Contains(err.Error(), wire.ErrFull.Error())
	})
	for _, p := range saved {
		n.read(p, client.GetOptions{Strict: true})
	}

	restart(members[:3], 0)
	n.awaitCopies(saved...)
	n.save("atlas", "there is room again")
	n.awaitEvicted()
	n.expectNoFinding("loss", "unbacked")
}

// An honest writer whose conditional writes have conflicted a few times has no credit left. One stranger,
// with a few small requests at a time to three members, must not be able to keep it from ever earning more.
func TestAStrangerCannotShutOutAWriterThatHasMetConflicts(t *testing.T) {
	slow.Test(t)
	n := start(t, plan(7))
	n.save("taken", "first")
	route, err := n.Locate(t.Context(), n.Block("taken"))
	n.Must(err)
	conflicted := func() *client.Client {
		writer := n.NewClient()
		for range 8 {
			if _, err := writer.Put(n.within(5*time.Second), "taken", []byte("mine"), client.PutOptions{IfAbsent: true}); !errors.Is(err, client.ErrConflict) {
				t.Fatal("no conflict: ", err)
			}
		}
		return writer
	}
	if _, err := conflicted().Put(t.Context(), "note", []byte("hello"), client.PutOptions{}); err != nil {
		t.Fatal("with no stranger: ", err)
	}
	writer := conflicted()

	ctx, stop := context.WithCancel(t.Context())
	var strangers sync.WaitGroup
	var requests atomic.Int64
	defer strangers.Wait()
	defer stop()
	for range 64 {
		node, err := transport.New(transport.Config{Network: n.Genesis.Network})
		n.Must(err)
		t.Cleanup(func() { node.Close() })
		for _, member := range route.Contacts()[:3] {
			strangers.Go(func() {
				link := rpc.NewLink(ctx, node)
				for ; ctx.Err() == nil; requests.Add(1) {
					if link.Ask(member, &wire.FetchStaged{Ref: proof.Ref{}}, 10*time.Second); link.Waiting() > 1 {
						link.Next(time.Now().Add(time.Minute))
					}
				}
			})
		}
	}
	time.Sleep(3 * time.Second)

	if _, err := n.NewClient().Put(t.Context(), "note", []byte("hello"), client.PutOptions{}); err != nil {
		t.Fatal("a new writer: ", err)
	}
	requests.Store(0)
	began, failed := time.Now(), 0
	for range 4 {
		if _, err := writer.Put(t.Context(), "note", []byte("hello"), client.PutOptions{}); err != nil {
			failed++
			t.Log(err)
		}
	}
	if took := time.Since(began); failed > 0 {
		t.Errorf("%d of 4 writes failed in %v, while each of three members got %.0f requests a second of %d bytes", failed, took.Round(time.Second),
			float64(requests.Load())/3/took.Seconds(), len(wire.Append(nil, new(wire.FetchStaged))))
	}
}
