package quorum_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
)

// The nearest member names each of its six honest fellows as a cache of the first piece, and sends no bytes itself.
// The reader must still ask those six for the other pieces.
func TestALiarCannotStopReadsByNamingItsFellowsAsCaches(t *testing.T) {
	for _, strict := range []bool{false, true} {
		f := newFarCohort(100)
		f.write(2, proof.MaxBlockBytes)
		route := routeTo(f.cohort)
		liar, fellows := route.Contact(0), route.Contacts()[1:]
		script := func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			switch r := request.(type) {
			case *wire.Locate:
				return &wire.Located{Route: route}, farTrip
			case *wire.Log:
				return &wire.Proofs{Proofs: []proof.Proof{f.newest.Proof, f.older.Proof}}, farTrip
			case *wire.Query:
				f.lags = func(int) bool { return r.Revision == f.older.Proof.Proposal.Revision } // which it asks for by name
				defer func() { f.lags = nil }()
			}
			reply, delay := f.firstFlight(to, request)
			if to.ID != liar.ID {
				return reply, delay
			}
			head, ok := reply.(*wire.Head)
			if !ok {
				return missing, farTrip / 2
			}
			for _, fellow := range fellows {
				head.Caches = append(head.Caches, wire.Cache{Contact: fellow})
			}
			return head, farTrip / 2
		}

		client, began := quorum.NewClient(f.net.Verifier(), 8, nil), f.net.Now.Std()
		_, _ = client.Learn(route)
		link := rpctest.NewLink(began, 10*time.Second, script)
		got, err := client.Read(link, quorum.Read{Block: f.newest.Proof.Proposal.Block(), Strict: strict})
		if err != nil || !bytes.Equal(got.Bytes, f.newest.Bytes) {
			t.Errorf("six members serve revision %v; with strict %v, the read gave %v after %v: %v",
				f.newest.Proof.Proposal.Revision, strict, got.Revision(), link.Now().Sub(began), err)
		}
	}
}

// A block is hot and its cache is dead, so readers must turn to the members, six of whom will serve them.
// The seventh names itself as a cache, and answers each request for a piece by naming itself at another address.
func TestOneLiarCannotSendAReaderFromCacheToCacheForEver(t *testing.T) {
	for _, lies := range []bool{false, true} {
		t.Run(fmt.Sprint("lies ", lies), func(t *testing.T) {
			c, redirects := newLiveCohort(t), 0
			c.save(t, "atlas", bytes.Repeat([]byte("maps"), 10_000))
			for seat := range c.members {
				c.fronts[c.id(seat)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
					reply, cache := honest(), wire.Cache{Contact: proof.Contact{ID: proof.Key{'d'}, Addrs: liveNowhere}}
					if lies && seat == 6 {
						redirects++
						cache.Contact = proof.Contact{ID: c.id(seat), Addrs: []string{fmt.Sprint("port ", redirects)}}
					}
					switch r := reply.(type) {
					case *wire.Head:
						if r.Caches = []wire.Cache{cache}; r.Copy != nil {
							r.Copy.Bytes = nil
						}
					case *wire.Piece:
						if lies && seat == 6 {
							reply = &cache
						}
					}
					respond(reply)
				}
			}
			began := c.now
			if _, err := c.client().Read(c.link(), quorum.Read{Block: c.block("atlas")}); err != nil || c.now.Sub(began) > 5*time.Second {
				t.Errorf("after %v and %d requests to the liar: %v", c.now.Sub(began), redirects, err)
			}
		})
	}
}
