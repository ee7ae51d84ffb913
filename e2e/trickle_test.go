package e2e

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/liar"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/wire"
)

// impersonate stops a peer, and takes its datagrams under its own key. That makes it the cohort's one liar.
func impersonate(n *network, name string) *rawServer {
	member := n.Members(name)[0]
	route, err := n.Locate(n.t.Context(), n.Block(name))
	n.Must(err)
	secret, err := home.Identity(member.Dir)
	n.Must(err)
	member.Kill()
	return newRawServer(n.t, n.Genesis.Network, secret, rawAddr(n.t, route.Contact(route.Charter.Seat(member.ID))))
}

// patientPlan keeps a member in its seat although it sends no heartbeats. A real liar would go on sending them.
func patientPlan() (p localnet.Plan) {
	p = plan(7)
	p.Timing.Silence, p.Timing.Outage, p.Timing.WriteOff = never, never, never
	return p
}

// One member answers one proposal with a long reply. At first it sends only the last fragment of each flight,
// and then ten fragments a second. It sends nothing else. The writer's reads from the other six must go on.
func TestOneMembersTrickleDoesNotStopAClientsReads(t *testing.T) {
	slow.Test(t)
	n := start(t, patientPlan())
	data := bytes.Repeat([]byte("x"), 64<<10)
	n.awaitCopies(n.Put("atlas", data).Proof)
	gateway := n.NewClient()
	slow, sent, trickling := impersonate(n, "atlas"), new(atomic.Int64), make(chan struct{})
	if _, err := gateway.Get(t.Context(), "atlas", client.GetOptions{}); err != nil {
		t.Fatal(err)
	}

	go func() {
		const length = 1024 * rawFragmentBytes
		fragment, propose := make([]byte, rawFragmentBytes), wire.Append(nil, new(wire.Propose))[0]
		send := func(a rawAsk, edition uint32, index int) {
			sent.Add(int64(slow.answer(a, rawFragment, edition, length, index, fragment)))
		}
		a, ok := slow.next()
		for ok && (len(a.request) == 0 || a.request[0] != propose) {
			a, ok = slow.next()
		}
		call := a
		for rounds := 0; ok && rounds < 700; a, ok = slow.next() {
			if a.number == call.number && len(a.spans) > 0 {
				last := a.spans[len(a.spans)-1]
				send(call, 1, last[0]+last[1]-1)
				rounds++
			}
		}
		for index := 1023; index > 990; index-- {
			send(call, 2, index)
		}
		close(trickling)
		for index := 990; index > 0 && t.Context().Err() == nil; index-- {
			time.Sleep(100 * time.Millisecond)
			send(call, 2, index)
		}
	}()
	if _, err := gateway.Put(t.Context(), "note", []byte("hello"), client.PutOptions{}); err != nil {
		t.Fatal(err)
	}
	select {
	case <-trickling:
	case <-time.After(20 * time.Second): // the client has given that call up, which is fine
	}

	if _, err := n.NewClient().Get(t.Context(), "atlas", client.GetOptions{}); err != nil {
		t.Fatalf("another client, which the liar has left alone: %v", err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer time.AfterFunc(4*client.DefaultTimeout, cancel).Stop()
	began := time.Now()
	_, err := gateway.Get(ctx, "atlas", client.GetOptions{})
	if took := time.Since(began); err != nil || took > 5*time.Second {
		t.Errorf("a read from six honest members ended after %v with: %v; the liar has sent %d KB", took.Round(time.Millisecond), err, sent.Load()>>10)
	}
}

// One member answers every request for a copy with five fragments a second. Its neighbours must go on auditing each other.
func TestOneMembersTrickleDoesNotStopAuditsOfTheOthers(t *testing.T) {
	slow.Test(t)
	for _, trickles := range []bool{false, true} {
		t.Run(map[bool]string{false: "silent", true: "trickling"}[trickles], func(t *testing.T) {
			n := start(t, patientPlan())
			n.save("atlas", "first")
			withholder, slow := n.Members("atlas")[1], impersonate(n, "atlas")
			go func() {
				begun := make(map[uint64]bool)
				for a, ok := slow.next(); ok && trickles; a, ok = slow.next() {
					request, _ := wire.Decode(a.request)
					if q, _ := request.(*wire.Query); q == nil || !q.WithProof || begun[a.number] {
						continue
					}
					begun[a.number] = true
					go func() {
						for index := 0; index < 1024 && t.Context().Err() == nil; index++ {
							slow.answer(a, rawFragment, 1, 1024*rawFragmentBytes, index, make([]byte, rawFragmentBytes))
							time.Sleep(200 * time.Millisecond)
						}
					}()
				}
			}()
			time.Sleep(15 * time.Second) // for each of the others to come to it

			n.Must(withholder.Lie(t.Context(), liar.Withhold))
			began := time.Now()
			n.awaitFinding("omission", naming(withholder))
			t.Logf("the withholder was reported after %v", time.Since(began).Round(time.Second))
		})
	}
}
