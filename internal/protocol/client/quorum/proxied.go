package quorum

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/client/quorum/tally"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// Guides and members name proxies for a small block that has more readers than its cohort can answer. This file is the reader's side.
//
// The reader gives a proxy a nonce, and gets back heads that the members have signed together with a root above it. Those were
// made after the read began, which is all that a tally asks of a head. A proxy can leave some out, as a lossy line could.
// Its reply is taken only if a tally finds it fresh and without a caveat. Failing that, the read begins again, with the members.

const (
	// maxProxies is how many one read tries. If a fifth of all peers are bad, under a hundredth of a crowd then turn to the members.
	maxProxies = 3
	// ProxyGap is how long a proxy gathers readers between two reads of a block.
	ProxyGap = 20 * time.Millisecond
)

// nonces makes values that no other node can foresee.
type nonces struct {
	secret proof.Hash // zero if the client has none, and so takes no proxies
	made   atomic.Uint64
}

// next goes by the time too, so that a machine which returns to a snapshot does not repeat itself.
func (n *nonces) next(now time.Time) proof.Hash {
	var unique proof.Hash
	binary.BigEndian.PutUint64(unique[:], n.made.Add(1))
	binary.BigEndian.PutUint64(unique[8:], uint64(now.UnixNano()))
	return proof.Digest("lanternpost/nonce", &n.secret, &unique)
}

// TakeProxies lets the client read through proxies. The secret must be random, and its own. Call it before any read.
func (c *Client) TakeProxies(secret [32]byte) { c.nonces.secret = secret }

// takesProxies reports whether a proxy could answer a question.
func (c *Client) takesProxies(q *Read) bool {
	return !q.Direct && !q.NoBytes && q.Revision.IsZero() && c.nonces.secret != proof.Hash{}
}

// proxies is what a read knows of them.
type proxies struct {
	taken bool // the read would take one

	guides, advisers int          // how many guides have answered, and how many of those have named proxies
	terms            []proof.Term // that the advisers have named
	held             []rpc.Answer // of the other guides, while those are outnumbered

	choices [wire.MaxProxies][]proof.Contact // the advisers' first, and then their others
	request *wire.ProxyRead
	asked   []proof.Key
	askedAt time.Time // when the last was
	waiting int
	failed  bool // one has, and no other has been asked in its place

	served bool // the read's tally and route are those of a proxy's reply
}

// noteProxies takes what a guide or a member has named.
func (r *read) noteProxies(named []proof.Contact) {
	for i, proxy := range named {
		r.proxies.choices[i] = append(r.proxies.choices[i], proxy)
	}
}

// takeProxied reports whether an answer is a proxy's, or is to be kept from the search for now.
func (r *read) takeProxied(a rpc.Answer) bool {
	p := &r.proxies
	if p.request != nil && a.Request == p.request {
		reply, err := rpc.As[*wire.ProxyReply](a)
		if err == nil && p.taken && !p.served {
			err = r.acceptProxied(reply)
		}
		p.waiting, p.failed = p.waiting-1, p.failed || err != nil
		return true
	}
	if p.served {
		return true
	}
	located, ok := a.Reply.(*wire.Located)
	if !p.taken || !ok || r.search == nil || a.Request != r.search.request {
		return false
	}
	named := located.Advice.Proxies
	if r.noteProxies(named); !r.search.place(a.From).guide {
		return false
	}
	if p.guides++; len(named) > 0 {
		p.advisers, p.terms = p.advisers+1, append(p.terms, located.Term)
	} else if r.heard == 0 && r.isDiverted() {
		p.held = append(p.held, a) // or one guide that has yet to hear of the crowd would send the read to the members
		return true
	}
	return false
}

// releaseGuides gives the search the answers that were kept from it, once the read is no longer diverted.
func (r *read) releaseGuides() {
	if p := &r.proxies; len(p.held) > 0 && !r.isDiverted() {
		for _, a := range p.held {
			r.followed(a)
		}
		p.held = nil
	}
}

// isDiverted reports whether the read leaves the members alone, since most of those who have answered name proxies. Until a
// member has, it goes by the guides. So a liar that answers first diverts it only until the next answer comes.
func (r *read) isDiverted() bool {
	p := &r.proxies
	if len(p.choices[0]) == 0 || !p.taken || r.usable() {
		return false
	}
	heads, naming := 0, 0
	for i := range r.sources {
		if s := &r.sources[i]; s.head != nil && !s.lead {
			if heads++; len(s.head.Advice.Proxies) > 0 {
				naming++
			}
		}
	}
	if heads > 0 {
		return 2*naming > heads
	}
	return 2*p.advisers > p.guides
}

// needsProxies reports whether the read has only proxies to go on with. Members that name them do not show the charter.
func (r *read) needsProxies() bool {
	p := &r.proxies
	return r.isDiverted() || p.taken && len(p.choices[0]) > 0 && r.route == noRoute && !r.awaitsRoute()
}

// awaitsRoute reports whether those who have been asked the way may yet show it in good time.
func (r *read) awaitsRoute() bool {
	named := len(r.proxies.choices[0]) - r.proxies.advisers
	return named <= r.genesis.Faults() && r.search.waiting > 0 && r.link.Now().Before(r.search.overdue())
}

// pursueProxies asks another proxy if the last has failed or is late. It returns when to look again, or zero if they have had their time.
func (r *read) pursueProxies() (wake time.Time) {
	p, now := &r.proxies, r.link.Now()
	// The proxy's round trip lies within ours, and it needs a second when it is new or meets a write. All its readers would then hedge together.
	patience := 3*r.peers.Reach(flow.Peer{}) + ProxyGap + flow.RetransmitMargin
	if p.request == nil {
		p.request = &wire.ProxyRead{Block: r.block, Nonce: r.nonces.next(now)}
	}
	if next, ok := r.nextProxy(); ok {
		if p.waiting == 0 || p.failed || !now.Before(p.askedAt.Add(patience)) {
			if len(p.asked) > 0 {
				r.peers.Setbacks.Count(flow.Hedged)
			}
			p.asked, p.askedAt, p.waiting, p.failed = append(p.asked, next.ID), now, p.waiting+1, false
			r.link.Ask(next, p.request, callTimeout)
		}
		return p.askedAt.Add(patience)
	}
	if until := p.askedAt.Add(max(patience, hearOut)); p.waiting > 0 && until.After(now) {
		return until
	}
	return time.Time{}
}

func (r *read) nextProxy() (next proof.Contact, ok bool) {
	p := &r.proxies
	for _, named := range p.choices {
		if i := slices.IndexFunc(named, func(c proof.Contact) bool { return !slices.Contains(p.asked, c.ID) }); i >= 0 {
			return named[i], len(p.asked) < maxProxies
		}
	}
	return next, false
}

var errNotFresh = errors.New("the proxy has not shown a fresh revision")

// acceptProxied makes a proxy's reply the read's result, if that leaves nothing to ask the members.
func (r *read) acceptProxied(reply *wire.ProxyReply) error {
	route := &Route{changes: len(r.verifier.Successions()), termWait: new(termWait)}
	route.Charter = *cmp.Or(reply.Charter, &reply.Copy.Proof.Charter)
	ch := &route.Charter.Charter
	if err := r.verifier.CheckCharter(&route.Charter); err != nil {
		return err
	}
	if !ch.Prefix.Contains(r.block) || r.expired(r.link, route) || r.knowsLaterTerm(ch.Term) {
		return errNotFresh
	}
	v, err := r.verifier.Verify(&reply.Copy.Proof, r.now())
	if err != nil {
		return err
	}
	t := tally.New(r.genesis, r.Read)
	for _, known := range r.tally.Proven() {
		t.AddProof(known)
	}
	if !t.AddProof(v) {
		return errOtherBlock
	}
	t.AddBytes(v.Ref(), reply.Copy.Bytes)

	root := reply.Path.Root(r.proxies.request.Nonce)
	for i := range reply.Heads {
		h := &reply.Heads[i]
		if !signedIn(ch, int(h.Seat), wire.HeadDigest(r.block, root, h.Head), h.Signature) {
			return errForged
		}
		if !tally.ClaimsFork(&h.Head, v.Ref()) { // a direct read would ask that member for the other side, which a proxy can withhold
			t.AddHead(ch.Members[h.Seat].ID, &h.Head)
		}
	}
	for _, k := range reply.Keepers {
		if !signedIn(ch, int(k.Seat), wire.KeepsDigest(v.Ref(), k.Standing), k.Signature) {
			return errForged
		}
		t.AddSettled(ch.Members[k.Seat].ID, v.Ref(), &wire.Settled{Standing: k.Standing, Keeps: true})
	}
	if c := reply.Certificate; c != nil && r.verifier.CheckCertificate(c, v.Proof()) == nil {
		t.AddCertified(v.Ref())
	}

	// A proxy could bring a caveat about, by leaving out a stamp or a head, so the members are asked about any.
	if result := t.Result(ch); result.Outcome != tally.Found || result.Caveat().Err() != nil || t.LacksStamp(t.Served(), ch) {
		return errNotFresh
	}
	r.tally, r.route, r.sources, r.claims, r.putOff, r.proxies.served = t, route, nil, nil, nil, true
	return nil
}

// signedIn reports whether the member in a seat has signed a digest.
func signedIn(ch *proof.Charter, seat int, digest proof.Hash, signature proof.Signature) bool {
	return seat >= 0 && seat < len(ch.Members) && ch.Members[seat].VotingKey.Signed(digest, signature)
}

// knowsLaterTerm reports whether the client has a charter after some term, or most of the guides that named proxies have spoken of one.
// A proxy could otherwise show a cohort that has been replaced, where a direct read would have found the present one.
func (r *read) knowsLaterTerm(term proof.Term) bool {
	later := 0
	for _, named := range r.proxies.terms {
		if named > term {
			later++
		}
	}
	return cmp.Or(r.routes.get(r.block), r.route).Charter.Term > term || 2*later > len(r.proxies.terms)
}
