package quorum_test

import (
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/protocol/peer/cohort"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// A proxiedBlock has guides that send every reader to proxies, which are the shipped ones but for what tamper does to their replies.
type proxiedBlock struct {
	net         *prooftest.Network
	cohort      *prooftest.Cohort
	route       *wire.Route
	old, newest *wire.Copy
	proxy       *quorum.Proxy
	reader      *quorum.Client

	unsynced bool // the members' heads do not show that the revision lasts
	plain    int  // this many guides, which answer last, know of no proxies
	tamper   func(nonce proof.Hash, honest *wire.ProxyReply) wire.Message
	direct   int // requests from the reader to members
}

const proxyTrip = 50 * time.Millisecond

func newProxiedBlock() *proxiedBlock {
	b := &proxiedBlock{net: prooftest.New(5, 7)}
	b.cohort = b.net.Seat(proof.Prefix{})
	b.route = &wire.Route{Charter: b.cohort.Charter, Addrs: make(wire.MemberAddrs, 7)}
	b.old = &wire.Copy{Proof: *b.cohort.Commit("atlas", 1, []byte("draft")), Bytes: []byte("draft")}
	b.newest = &wire.Copy{Proof: *b.cohort.Commit("atlas", 2, []byte("final")), Bytes: []byte("final")}
	b.proxy = quorum.NewProxy(b.net.Verifier(), func(proof.BlockID) ([]proof.Contact, proof.Term) { return b.route.Contacts(), b.route.Charter.Term })
	b.reader = quorum.NewClient(b.net.Verifier(), 1, func(proof.BlockID) []proof.Contact {
		return []proof.Contact{{ID: proof.Key{0}}, {ID: proof.Key{1}}, {ID: proof.Key{2}}, {ID: proof.Key{3}}, {ID: proof.Key{4}}}
	})
	b.reader.TakeProxies([32]byte{1})
	return b
}

func (b *proxiedBlock) block() proof.BlockID { return b.newest.Proof.Proposal.Block() }

func (b *proxiedBlock) member(seat int, held *wire.Copy, request wire.Message) wire.Message {
	standing, p := wire.Standing{Term: b.route.Charter.Term, Open: true}, &held.Proof.Proposal
	switch r := request.(type) {
	case *wire.Locate:
		return &wire.Located{Route: b.route}
	case *wire.ProxyQuery:
		return cohort.SignHead(b.cohort.VotingKeys[seat], r, func(q wire.Message) wire.Message { return b.member(seat, held, q) })
	case *wire.Query:
		head := &wire.Head{Standing: standing, Revision: p.Revision, Hash: p.Hash(), Size: p.Size, Held: true, Unsynced: b.unsynced}
		if r.WithProof {
			head.Copy = held
		}
		return head
	case *wire.Fetch:
		return held
	case *wire.Publish:
		return &wire.Settled{Standing: standing, Keeps: true, Signature: b.cohort.VotingKeys[seat].Sign(wire.KeepsDigest(r.Proof.Proposal.Ref(), standing))}
	}
	return wire.Fail(wire.ErrMissing)
}

// proxyRead returns a proxy's reply for a nonce, from members whose newest copy is held.
func (b *proxiedBlock) proxyRead(proxy *quorum.Proxy, nonce proof.Hash, held *wire.Copy) (reply wire.Message) {
	link := rpctest.NewLink(b.net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		if seat := b.route.Charter.Seat(to.ID); seat >= 0 {
			return b.member(seat, held, request), proxyTrip
		}
		return nil, rpctest.Never
	})
	proxy.Read(link, b.block(), []proof.Hash{{1}, nonce, {2}}, func(reader int, m wire.Message) {
		if reader == 1 {
			reply, _ = wire.Decode(wire.Append(nil, m))
		}
	})
	return reply
}

// read fails the test unless the reader gets the newest revision as fresh.
func (b *proxiedBlock) read(t *testing.T) (took time.Duration) {
	t.Helper()
	b.direct = 0
	link := rpctest.NewLink(b.net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		if seat := b.route.Charter.Seat(to.ID); seat >= 0 {
			b.direct++
			return b.member(seat, b.newest, request), proxyTrip
		}
		switch r := request.(type) {
		case *wire.Locate:
			located, guide := &wire.Located{Term: b.route.Charter.Term}, int(to.ID[0])
			if r.TakesProxies && guide < 5-b.plain {
				located.Advice.Proxies = []proof.Contact{{ID: proof.Key{to.ID[0], 1}}, {ID: proof.Key{to.ID[0], 2}}}
			} else {
				located.Hints = b.route.Contacts()
			}
			return located, proxyTrip + time.Duration(guide)*time.Millisecond
		case *wire.ProxyRead:
			reply := b.proxyRead(b.proxy, r.Nonce, b.newest)
			if b.tamper != nil {
				if reply = b.tamper(r.Nonce, reply.(*wire.ProxyReply)); reply == nil {
					return nil, rpctest.Never
				}
			}
			return reply, 2 * proxyTrip
		}
		return wire.Fail(wire.ErrUnsupported), proxyTrip
	})
	reading, err := b.reader.Read(link, quorum.Read{Block: b.block()})
	if err != nil || reading.Caveat().Err() != nil || string(reading.Bytes) != "final" {
		t.Fatalf("read %q with %+v: %v", reading.Bytes, reading.Marks, err)
	}
	return link.Now().Sub(b.net.Now.Std())
}

func TestAProxiedReadIsFreshAndAsksNoMember(t *testing.T) {
	for _, unsynced := range []bool{false, true} {
		for plain := range 3 {
			b := newProxiedBlock()
			b.unsynced, b.plain = unsynced, plain
			if took := b.read(t); b.direct > 0 || took > 3*proxyTrip {
				t.Errorf("unsynced %v, with %d guides that know of no proxies: %d requests to members, and %v", unsynced, plain, b.direct, took)
			}
		}
	}
}

func TestALiarThatNamesProxiesFirstCostsAReadNoTime(t *testing.T) {
	b := newProxiedBlock()
	b.plain, b.tamper = 4, func(proof.Hash, *wire.ProxyReply) wire.Message { return nil }
	if took := b.read(t); took > 2*proxyTrip+5*time.Millisecond {
		t.Errorf("it took %v", took)
	}
}

func TestAReaderGoesToTheMembersIfItsProxiesLie(t *testing.T) {
	type reply = *wire.ProxyReply
	for name, lie := range map[string]func(b *proxiedBlock, nonce proof.Hash, r reply) wire.Message{
		"silence":   func(*proxiedBlock, proof.Hash, reply) wire.Message { return nil },
		"a refusal": func(*proxiedBlock, proof.Hash, reply) wire.Message { return wire.Fail(wire.ErrBusy) },
		"an earlier reader's reply": func(b *proxiedBlock, _ proof.Hash, _ reply) wire.Message {
			return b.proxyRead(newProxiedBlock().proxy, proof.Hash{9}, b.old)
		},
		"an old copy under new heads": func(b *proxiedBlock, _ proof.Hash, r reply) wire.Message { r.Copy = *b.old; return r },
		"an old copy under altered heads": func(b *proxiedBlock, _ proof.Hash, r reply) wire.Message {
			r.Copy = *b.old
			for i := range r.Heads {
				r.Heads[i].Head.Revision, r.Heads[i].Head.Hash = b.old.Proof.Proposal.Revision, b.old.Proof.Proposal.Hash()
			}
			return r
		},
		"other bytes":   func(_ *proxiedBlock, _ proof.Hash, r reply) wire.Message { r.Copy.Bytes = []byte("fable"); return r },
		"too few heads": func(_ *proxiedBlock, _ proof.Hash, r reply) wire.Message { r.Heads = r.Heads[:4]; return r },
		"one head again and again": func(_ *proxiedBlock, _ proof.Hash, r reply) wire.Message {
			r.Heads = slices.Repeat(r.Heads[:1], 7)
			return r
		},
		"a seat that there is not": func(_ *proxiedBlock, _ proof.Hash, r reply) wire.Message { r.Heads[0].Seat = 7; return r },
		"too few keepers":          func(_ *proxiedBlock, _ proof.Hash, r reply) wire.Message { r.Keepers = r.Keepers[:4]; return r },
		"keepers of another revision": func(b *proxiedBlock, nonce proof.Hash, r reply) wire.Message {
			r.Keepers = b.proxyRead(newProxiedBlock().proxy, nonce, b.old).(reply).Keepers
			return r
		},
		"a charter that nobody issued": func(_ *proxiedBlock, _ proof.Hash, r reply) wire.Message {
			r.Charter = new(r.Copy.Proof.Charter)
			r.Charter.Expires++
			return r
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newProxiedBlock()
			b.unsynced, b.tamper = true, func(nonce proof.Hash, r reply) wire.Message { return lie(b, nonce, r) }
			if took := b.read(t); b.direct == 0 || took > 2*time.Second {
				t.Errorf("%d requests to members, and %v", b.direct, took)
			}
		})
	}
}

func TestAProxyCannotUseTheHeadsOfAReadersLastRead(t *testing.T) {
	b := newProxiedBlock()
	var first *wire.ProxyReply
	b.tamper = func(_ proof.Hash, r *wire.ProxyReply) wire.Message {
		if first == nil {
			first = r
		}
		return first
	}
	if b.read(t); b.direct > 0 {
		t.Fatal("the first read went to the members")
	}
	if b.read(t); b.direct == 0 {
		t.Error("the second read took the first one's heads")
	}
}

// All the members of a former cohort may have turned bad since.
func TestAProxyCannotShowACohortThatTheGuidesKnowToBeReplaced(t *testing.T) {
	b, former := newProxiedBlock(), newProxiedBlock()
	b.cohort = b.net.Seat(proof.Prefix{})
	b.route.Charter = b.cohort.Charter
	b.tamper = func(nonce proof.Hash, _ *wire.ProxyReply) wire.Message {
		return former.proxyRead(former.proxy, nonce, former.old).(*wire.ProxyReply)
	}
	b.read(t)
}

// Three members have voted twice and hide that. The four others all know of the fork, and the proxy shows just two of them.
func TestAProxyCannotHideAForkThatEveryHonestMemberReports(t *testing.T) {
	b := newProxiedBlock()
	other := b.cohort.Commit("atlas", 2, []byte("rival"))
	member := func(seat int, request wire.Message) wire.Message {
		reply := b.member(seat, b.newest, request)
		if head, ok := reply.(*wire.Head); ok {
			head.Forked = seat >= 3
		} else if _, ok := request.(*wire.Log); ok {
			return &wire.Proofs{Proofs: []proof.Proof{b.newest.Proof, *other}}
		}
		return reply
	}
	link := rpctest.NewLink(b.net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		if seat := b.route.Charter.Seat(to.ID); seat >= 0 {
			return member(seat, request), proxyTrip
		}
		switch r := request.(type) {
		case *wire.Locate:
			if r.TakesProxies {
				return &wire.Located{Term: b.route.Charter.Term, Advice: wire.Advice{Proxies: []proof.Contact{{ID: proof.Key{9}}}}}, proxyTrip
			}
			return &wire.Located{Term: b.route.Charter.Term, Hints: b.route.Contacts()}, proxyTrip
		case *wire.ProxyRead:
			reply := &wire.ProxyReply{Copy: *b.newest}
			for seat := range 5 {
				signed := cohort.SignHead(b.cohort.VotingKeys[seat], &wire.ProxyQuery{Block: r.Block, Root: r.Nonce}, func(q wire.Message) wire.Message { return member(seat, q) })
				reply.Heads = append(reply.Heads, wire.SeatedHead{Seat: uint8(seat), SignedHead: *signed.(*wire.SignedHead)})
			}
			return reply, proxyTrip
		}
		return wire.Fail(wire.ErrUnsupported), proxyTrip
	})
	if reading, err := b.reader.Read(link, quorum.Read{Block: b.block()}); err != nil || !reading.Forked {
		t.Errorf("read %q with %+v: %v", reading.Bytes, reading.Marks, err)
	}
}
