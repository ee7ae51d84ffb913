package sim

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/protocol/client/upload"
	"lanternpost.org/lanternpost/internal/storage/floors"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// A client reads and writes with the real protocol, and keeps its own floors.
type client struct {
	host
	name   string
	quorum *quorum.Client
	floors *floors.Floors
}

func (c *client) String() string { return c.name }

func (w *world) newClient() *client {
	c := &client{name: fmt.Sprint("client", len(w.callers)), floors: floors.InMemory()}
	c.host, c.quorum = w.newHost(proof.Key(proof.ContentRoot([]byte(c.name)))), quorum.NewClient(w.verifier, 64, nil)
	if w.callers[c.id] = c; w.thronged {
		c.quorum.TakeProxies(c.id)
	}
	return c
}

func (w *world) block(name string) proof.BlockID { return proof.NewBlockID(w.keys.Owner.Key(), name) }

// act has some client do something. A short limit is a client that crashes half way.
func (w *world) act() {
	c, name := pick(w, w.clients...), pick(w, w.names...)
	limit := pick(w, 3*time.Second, 3*time.Second, 3*time.Second, time.Millisecond+w.upTo(8*w.conditions.delay))
	c.spawn(limit, func(t *task) {
		t.hidden = w.blinkers(w.block(name))
		switch dice := w.rand.IntN(20); {
		case dice < 7:
			c.read(t, name)
		case dice < 11:
			c.write(t, name, false, c.asFolderOrGuarded)
		case dice < 17:
			c.write(t, name, true, c.asFolderOrGuarded)
		case dice < 19:
			c.abandon(t, name)
		default:
			c.equivocate(t, name)
		}
	})
}

// blinkers chooses which honest peers one call will not hear from. Luck alone
// seldom leaves a client with the worst quorum, or alone with a term that has ended.
func (w *world) blinkers(block proof.BlockID) func(*peer) bool {
	terms := w.truth.termsOf(block)
	switch dice := w.rand.IntN(3); {
	case dice == 0 && len(terms) > 1 && w.chance(0.1):
		return func(p *peer) bool {
			standing, _ := p.Member.Standing(block)
			return p.liar == nil && standing.Term == terms[len(terms)-1]
		}
	case dice == 1:
		return w.minority(block)
	}
	return nil
}

// minority picks as many honest members of a block's cohort as a quorum can do without.
func (w *world) minority(block proof.BlockID) func(*peer) bool {
	var chosen []*peer
	members := w.ledger.state.Cohort(block).Members
	for _, i := range w.rand.Perm(len(members)) {
		if p := w.byID[members[i].ID]; p.liar == nil && len(chosen) < len(members)-w.genesis.Threshold {
			chosen = append(chosen, p)
		}
	}
	return func(p *peer) bool { return slices.Contains(chosen, p) }
}

func grantee() proof.Secret { return secret("grantee") }

// isGrantee reports whether the client writes by the owner's grant, and not with the owner's key.
func (c *client) isGrantee() bool { return c.granting && c == c.clients[len(c.clients)-1] }

// Floors in memory cannot fail.
func (c *client) raise(block proof.BlockID, r proof.Revision) { _ = c.floors.Raise(block, r) }

func (c *client) floor(block proof.BlockID) proof.Revision {
	floor, _ := c.floors.Get(block)
	return floor
}

func (c *client) read(t *task, name string) (fresh bool) {
	block := c.block(name)
	q, before := quorum.Read{Block: block, Floor: c.floor(block)}, len(c.truth.saved)
	freshBefore := c.truth.fresh
	heads := &headCount{Link: t, open: make(map[proof.Term][]proof.Key), genesis: c.genesis}
	reading, err := c.quorum.Read(heads, q)
	switch {
	case err == nil && reading.Fresh:
		c.note("fresh read", c, name, reading.Revision())
	case err == nil:
		c.note("unconfirmed read", c, name, reading.Revision())
	case errors.Is(err, quorum.ErrAbsent):
		c.note("absent read", c, name)
		reading.Gap = errors.Is(err, quorum.ErrGap)
	default:
		c.note("refused read", c, name, err)
		return false
	}
	if err == nil && heads.proxied == reading.Proof() {
		c.note("proxied read", c, name)
	}
	if reading.Gap {
		c.note("read with a gap", c, name)
	}
	if reading.Fresh && heads.stayed {
		c.note("fresh amid a handover", c, name)
	}
	if reading.Fresh && heads.caught {
		c.note("fresh beside a caught liar", c, name)
	}
	if (err != nil || reading.Fresh) && heads.most < c.genesis.Threshold {
		c.violate("a read was settled at %v on the word of %d members", reading.Revision(), heads.most)
	}
	c.judgeRead(q, reading, err != nil, c.truth.saved[:before])
	if err != nil && !reading.Gap || reading.Fresh {
		c.judgeSteady(block, reading, freshBefore)
	}
	c.raise(block, reading.Revision())
	if err == nil {
		reading.Repair()
	}
	return (err != nil || reading.Fresh) && !reading.Gap
}

func (w *world) newChange() (proof.Change, []byte) {
	data := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, w.rand.Uint64()), w.rand.Uint64())
	return proof.Change{ID: proof.WriteID(data), Size: uint32(len(data)), Content: proof.ContentRoot(data)}, data
}

// largeShare of the writes are just long enough to be uploaded in one piece, or in two. Each costs as much to simulate as many others.
const largeShare = 0.05

func (c *client) write(t *task, name string, conditional bool, amendments ...func(*task, *quorum.Write)) (saved bool) {
	block := c.block(name)
	if conditional && c.chance(0.7) {
		c.raise(block, c.truth.newestSaved(block)) // as if it had just read
	}
	q := quorum.Write{Collection: c.keys.Owner.Key(), Name: name, Writer: c.keys.Owner}
	if c.isGrantee() {
		q.Writer, q.Grant = grantee(), proof.NewGrant(c.genesis.Network, c.keys.Owner, grantee().Key())
	}
	q.Change, q.Bytes = c.newChange()
	if c.chance(largeShare) {
		q.Bytes = append(q.Bytes, make([]byte, pick(c.world, 8<<10, 8<<10, wire.PieceBytes))...)
		q.Change.Size, q.Change.Content = uint32(len(q.Bytes)), proof.ContentRoot(q.Bytes)
	}
	q.Change.Conditional, q.Change.Parent = conditional, c.floor(block)
	if c.pruning && !c.isGrantee() && c.chance(0.3) {
		q.Change.KeepFrom = c.floor(block)
	}
	for _, amend := range amendments {
		amend(t, &q)
	}
	before := len(c.truth.saved)
	acks := &ackCount{Link: t}
	v, err := c.quorum.Write(acks, q)
	about := []any{c, name, fmt.Sprintf("%x", q.Change.ID[:2]), conditional, q.Change.Parent, v.Revision(), err}
	switch {
	case err == nil:
		c.note("saved write", about...)
		if upload.InPieces(q.Change.Size) {
			c.note("saved in pieces", c, name)
		}
		c.judgeSaved(q, v, c.truth.saved[:before])
		c.raise(block, v.Revision())
	case errors.Is(err, quorum.ErrUnknown):
		c.note("unknown write", about...)
	case errors.Is(err, quorum.ErrConflict):
		c.note("conflict", about...)
		c.judgeConflict(q, err, acks)
		c.truth.failed[q.Change.ID] = true
	default:
		c.note("refused write", about...)
		c.truth.failed[q.Change.ID] = true
	}
	return err == nil
}

// propose signs a proposal outside the protocol, or returns nil if there is no route.
func (c *client) propose(t *task, name string) (*wire.Propose, *wire.Route) {
	route, err := c.quorum.Refresh(t, c.block(name), nil)
	if err != nil {
		return nil, nil
	}
	ch := &route.Charter
	seq := uint64(max(t.Now().Sub(ch.Anchor.Epoch.Time.Std()).Microseconds(), 1))
	request := &wire.Propose{Proposal: proof.Proposal{Bid: proof.Bid{
		Network: ch.Network, Collection: c.keys.Owner.Key(), Name: name,
		Revision: proof.Revision{Term: ch.Term, Seq: seq}, Charter: ch.Hash(),
	}}}
	request.Proposal.Change, request.Bytes = c.newChange()
	request.Proposal.Sign(c.keys.Owner)
	return request, route
}

// abandon is a writer that gets its proof, and then shows it to nobody.
func (c *client) abandon(t *task, name string) {
	if request, route := c.propose(t, name); request != nil && gather(t, route, func(int) *wire.Propose { return request }) != nil {
		c.note("abandoned proof", c, name, request.Proposal.Revision)
	}
}

// equivocate is a malicious writer: two proposals at one revision, to whoever will sign.
func (c *client) equivocate(t *task, name string) {
	first, route := c.propose(t, name)
	if first == nil {
		return
	}
	second := &wire.Propose{Proposal: first.Proposal}
	second.Proposal.Change, second.Bytes = c.newChange()
	second.Proposal.Sign(c.keys.Owner)
	c.note("equivocation", c, name, first.Proposal.Revision)
	gather(t, route, func(int) *wire.Propose { return pick(c.world, first, second) })
	gather(t, route, func(int) *wire.Propose { return first })
	gather(t, route, func(int) *wire.Propose { return second })
}
