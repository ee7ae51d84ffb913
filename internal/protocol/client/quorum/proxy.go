package quorum

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// maxProxied bounds the blocks of which a proxy keeps a route and a copy.
const maxProxied = 16

// A Proxy reads a small block once for many readers. That is an ordinary read, but for the members signing what they say,
// so that it can be shown to those readers. It is safe for concurrent use.
type Proxy struct {
	client *Client
	copies *recent.Map[proof.BlockID, keptCopy]
}

type keptCopy struct {
	*wire.Copy
	since time.Time
}

// NewProxy returns a proxy that finds cohorts by a directory.
func NewProxy(v *proof.Verifier, d Directory) *Proxy {
	c := NewClient(v, maxProxied, func(block proof.BlockID) []proof.Contact {
		members, _ := d(block)
		return members
	})
	c.Consult(d)
	c.ofProxy, c.sizes.reads = true, sizeMemory // so that it guesses at no pieces
	return &Proxy{client: c, copies: recent.New[proof.BlockID, keptCopy](maxProxied)}
}

// HasRoute reports whether the proxy has found a block's cohort.
func (p *Proxy) HasRoute(block proof.BlockID) bool { return p.client.Known(block) != nil }

// Read reads a block for the readers who have sent some nonces. It calls answer once for each, and then does any read-repair.
func (p *Proxy) Read(link rpc.Link, block proof.BlockID, nonces []proof.Hash, answer func(reader int, reply wire.Message)) {
	tree := proof.NewTree(nonces)
	l := &signingLink{
		Link: link, client: p.client, query: wire.ProxyQuery{Block: block, Root: tree.Root(), Readers: uint16(len(nonces))},
		standsFor: make(map[wire.Message]wire.Message), signatures: make(map[*wire.Head]proof.Signature),
		settled: make(map[proof.Key]*wire.Settled), checked: make(map[signing]bool),
	}
	// A copy is fetched anew as often as proofs are stamped, or its readers would never see the stamp.
	kept, ok := p.copies.Get(block)
	if ok && link.Now().Sub(kept.since) < p.client.genesis.Timing.Stamp.Std() {
		l.query.Unless = kept.Proof.Proposal.Hash()
	} else {
		kept = keptCopy{}
	}
	reading, err := p.client.Read(l, Read{Block: block, Have: kept.Copy})
	if err == nil && len(reading.Bytes) > wire.MaxProxiedBytes {
		err = errTooLong
	}
	if err == nil {
		if newest, ok := p.copies.Get(block); !ok || kept.Copy == nil || reading.Revision().After(newest.Proof.Proposal.Revision) {
			p.copies.Put(block, keptCopy{&wire.Copy{Proof: *reading.Proof(), Bytes: reading.Bytes}, link.Now()})
		}
		err = reading.Caveat().Err()
	}
	if err != nil {
		for reader := range nonces {
			answer(reader, &wire.Failure{Reason: wire.ErrMissing, Detail: "this proxy has no fresh revision to show"})
		}
		return
	}
	evidence := l.evidence(reading)
	for reader := range nonces {
		reply := evidence
		reply.Path = tree.Path(reader)
		answer(reader, &reply)
	}
	if reading.Unfinished() {
		reading.Repair()
	}
}

var errTooLong = errors.New("the block is too long for a proxy")

// A signingLink has the members sign their answers to a read of the newest revision, and keeps the signatures.
// It turns an answer with a false one into an error, so that the read does not count on what its readers would refuse.
type signingLink struct {
	rpc.Link
	client    *Client
	query     wire.ProxyQuery
	standsFor map[wire.Message]wire.Message // the read's Query, for each ProxyQuery

	signatures map[*wire.Head]proof.Signature
	settled    map[proof.Key]*wire.Settled
	checked    map[signing]bool
	tooLong    []proof.Key // the members who say that the block is
}

func (l *signingLink) Ask(to proof.Contact, request wire.Message, timeout time.Duration) {
	// A member that leaves its proof out of the answer to a query that takes no caches is taken for a liar, so such a one goes as it is.
	if q, ok := request.(*wire.Query); ok && q.Revision.IsZero() && q.TakesCaches {
		signed := l.query
		signed.WithCopy = q.WithProof
		l.standsFor[&signed], request = q, &signed
	}
	l.Link.Ask(to, request, timeout)
}

func (l *signingLink) Err() error {
	if len(l.tooLong) > l.client.genesis.Faults() {
		return errTooLong
	}
	return l.Link.Err()
}

func (l *signingLink) Next(until time.Time) (rpc.Answer, bool) {
	if l.Err() != nil {
		return rpc.Answer{}, false
	}
	a, ok := l.Link.Next(until)
	if query := l.standsFor[a.Request]; query != nil {
		signed, err := rpc.As[*wire.SignedHead](a)
		if a.Request, a.Reply, a.Err = query, nil, err; err == nil {
			a.Reply, a.Err = l.takeHead(a.From.ID, signed)
		}
	} else if s, isSettled := a.Reply.(*wire.Settled); isSettled && rpc.Is[*wire.Publish](a.Request) {
		ref := a.Request.(*wire.Publish).Proof.Proposal.Ref()
		if s.Keeps && l.isForged(a.From.ID, s.Standing, wire.KeepsDigest(ref, s.Standing), s.Signature) {
			a.Reply, a.Err = nil, errForged
		} else {
			l.settled[a.From.ID] = s
		}
	}
	return a, ok
}

var errForged = fmt.Errorf("%w: a member's signature is false", wire.ErrInvalid)

func (l *signingLink) takeHead(from proof.Key, signed *wire.SignedHead) (wire.Message, error) {
	head := &signed.Head
	switch {
	case l.isForged(from, head.Standing, wire.HeadDigest(l.query.Block, l.query.Root, *head), signed.Signature):
		return nil, errForged
	case head.Size > wire.MaxProxiedBytes:
		if !slices.Contains(l.tooLong, from) {
			l.tooLong = append(l.tooLong, from)
		}
		return nil, errTooLong
	}
	l.signatures[head] = signed.Signature
	return head, nil
}

// isForged reports whether a member that vouches for the known term has not signed with that term's key.
func (l *signingLink) isForged(from proof.Key, standing wire.Standing, digest proof.Hash, signature proof.Signature) bool {
	route := l.client.Known(l.query.Block)
	return route != nil && standing.Vouches(route.Charter.Term) && route.Charter.Seat(from) >= 0 && !l.isSigned(&route.Charter.Charter, from, digest, signature)
}

// isSigned checks no signature twice. Some come before the charter, and so are checked only for the evidence.
func (l *signingLink) isSigned(ch *proof.Charter, from proof.Key, digest proof.Hash, signature proof.Signature) bool {
	s := signing{ch.Term, from, digest, signature}
	l.checked[s] = l.checked[s] || signedIn(ch, ch.Seat(from), digest, signature)
	return l.checked[s]
}

type signing struct {
	term      proof.Term
	by        proof.Key
	digest    proof.Hash
	signature proof.Signature
}

// evidence returns as much of what a reading rests on as others can check.
func (l *signingLink) evidence(reading Reading) wire.ProxyReply {
	ch, ref := &reading.route.Charter.Charter, reading.Ref()
	reply := wire.ProxyReply{Copy: wire.Copy{Proof: *reading.Proof(), Bytes: reading.Bytes}}
	if ch.Term != ref.Revision.Term {
		reply.Charter = &reading.route.Charter
	}
	for i := range reading.read.sources {
		s := &reading.read.sources[i]
		if signature, ok := l.signatures[s.head]; ok && l.isSigned(ch, s.ID, wire.HeadDigest(ref.Block, l.query.Root, *s.head), signature) {
			head := wire.SeatedHead{Seat: uint8(ch.Seat(s.ID)), SignedHead: wire.SignedHead{Head: *s.head, Signature: signature}}
			head.Head.Copy, head.Head.Advice = nil, wire.Advice{}
			reply.Heads = append(reply.Heads, head)
		}
	}
	for _, member := range ch.Members {
		s := l.settled[member.ID]
		if s == nil {
			continue
		}
		if l.isSigned(ch, member.ID, wire.KeepsDigest(ref, s.Standing), s.Signature) {
			reply.Keepers = append(reply.Keepers, wire.Keeper{Seat: uint8(ch.Seat(member.ID)), Standing: s.Standing, Signature: s.Signature})
		}
		if reply.Certificate == nil && s.Certificate != nil && l.client.verifier.CheckCertificate(s.Certificate, reading.Proof()) == nil {
			reply.Certificate = s.Certificate
		}
	}
	return reply
}
