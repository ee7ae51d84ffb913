package liar

import (
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// stallTime outlasts any caller's patience.
const stallTime = 30 * time.Second

func missing() wire.Message { return &wire.Failure{Reason: wire.ErrMissing} }

func deny(c *call) wire.Message {
	switch truth := c.truth().(type) {
	case *wire.Head:
		if !truth.Revision.IsZero() {
			return &wire.Head{Standing: truth.Standing}
		}
	case *wire.Copy, *wire.Bytes, *wire.Piece, *wire.ProxyReply:
		return missing()
	case *wire.Proofs:
		return &wire.Proofs{}
	case *wire.Names:
		return &wire.Names{Standing: truth.Standing}
	case *wire.Promise:
		return &wire.Promise{}
	case *wire.Pending:
		return &wire.Pending{}
	case *wire.Compared:
		return &wire.Compared{Differences: make([]wire.Difference, len(truth.Differences))}
	case *wire.Blocks:
		return &wire.Blocks{Blocks: make([]wire.Bytes, len(truth.Blocks))}
	}
	return nil
}

// misdirect names the true members at its own choice of addresses, or members that do not exist, or nobody.
func misdirect(c *call) wire.Message {
	switch truth := c.truth().(type) {
	case *wire.Located:
		lie := &wire.Located{Term: truth.Term + 1000}
		members := truth.Hints
		if len(members) == 0 && truth.Route != nil {
			members = truth.Route.Contacts()
		}
		kind := c.from[0] % 3
		for _, member := range members[:min(int(kind), 1)*len(members)] {
			if member.Addrs = []string{"/ip4/127.0.0.1/tcp/9"}; kind == 2 {
				member.ID = proof.NewSecret().Key()
			}
			lie.Hints = append(lie.Hints, member)
		}
		return lie
	case *wire.Directory:
		return &wire.Directory{Edition: truth.Edition, Cells: truth.Cells[:len(truth.Cells)/2]}
	}
	return nil
}

func stale(c *call) wire.Message {
	switch request := c.request.(type) {
	case *wire.Query:
		head, ok := c.head()
		if !ok || !request.Revision.IsZero() {
			return nil
		}
		old := c.before(request.Block, head.Revision)
		if old == nil {
			return &wire.Head{Standing: head.Standing} // as it was before the first write
		}
		query := *request
		query.Revision = old.Proposal.Revision
		return c.ask(&query)
	case *wire.ListNames:
		return c.editNames(func(b *wire.Named) {
			if old := c.before(proof.NewBlockID(request.Collection, b.Name), b.Revision); old != nil {
				p := &old.Proposal
				b.Revision, b.Hash, b.Size, b.Deleted = p.Revision, p.Hash(), p.Size, p.Deleted
			}
		})
	case *wire.Reserve:
		if p, ok := c.truth().(*wire.Promise); ok && p.Newest != nil {
			return &wire.Promise{Newest: c.before(request.Reservation.Block(), p.Newest.Proposal.Revision)}
		}
	}
	return nil
}

// before returns the proof that precedes a revision, or nil.
func (c *call) before(block proof.BlockID, r proof.Revision) *proof.Proof {
	if log, ok := c.ask(&wire.Log{Block: block, Before: r}).(*wire.Proofs); ok && len(log.Proofs) > 0 {
		return &log.Proofs[0]
	}
	return nil
}

// invented returns a revision that nobody has written.
func invented(r proof.Revision) proof.Revision { return proof.Revision{Term: r.Term, Seq: 1 << 60} }

func inflate(c *call) wire.Message {
	if head, ok := c.head(); ok {
		lie := *head
		lie.Revision, lie.Copy = invented(head.Revision), nil
		return &lie
	}
	return c.editNames(func(b *wire.Named) { b.Revision, b.Deleted = invented(b.Revision), !b.Deleted })
}

// editNames changes each entry of the honest reply, if that is a list of names which has any.
func (c *call) editNames(edit func(*wire.Named)) wire.Message {
	truth, ok := c.truth().(*wire.Names)
	if !ok || len(truth.Blocks) == 0 {
		return nil
	}
	lie := &wire.Names{Standing: truth.Standing, Blocks: slices.Clone(truth.Blocks)}
	for i := range lie.Blocks {
		edit(&lie.Blocks[i])
	}
	return lie
}

func forge(c *call) wire.Message {
	switch request := c.request.(type) {
	case *wire.Query:
		head, forged := c.forgery(request.Block)
		if forged == nil {
			return nil
		}
		p := &forged.Proof.Proposal
		lie := &wire.Head{Standing: head.Standing, Revision: p.Revision, Hash: p.Hash(), Size: p.Size, Held: true}
		if request.WithProof {
			lie.Copy = forged
		}
		return lie
	case *wire.Fetch:
		if request.Ref.Revision == invented(request.Ref.Revision) {
			if _, forged := c.forgery(request.Ref.Block); forged != nil {
				return forged
			}
		}
	case *wire.Reserve:
		_, forged := c.forgery(request.Reservation.Block())
		if _, ok := c.truth().(*wire.Promise); ok && forged != nil {
			return &wire.Promise{Newest: &forged.Proof}
		}
	}
	return nil
}

// forgery rewrites a block's newest proof to show other bytes at a later
// revision. All of it holds together except the signatures.
func (c *call) forgery(block proof.BlockID) (*wire.Head, *wire.Copy) {
	head, ok := c.ask(&wire.Query{Block: block, WithProof: true}).(*wire.Head)
	if !ok || head.Copy == nil {
		return nil, nil
	}
	forged := &wire.Copy{Proof: head.Copy.Proof, Bytes: []byte("history as the liars would have it")}
	p := &forged.Proof.Proposal
	p.Revision, p.Size, p.Content = invented(p.Revision), uint32(len(forged.Bytes)), proof.ContentRoot(forged.Bytes)
	p.Deleted, forged.Proof.Stamp = false, nil
	return head, forged
}

func corrupt(c *call) wire.Message {
	return tamper(c.truth(), func(data []byte) []byte {
		data = slices.Clone(data)
		for i := 0; i < len(data); i += 256 { // so that no piece is left sound
			data[i] ^= 1
		}
		return data
	})
}

func withhold(c *call) wire.Message {
	if _, ok := c.truth().(*wire.Bytes); ok {
		return missing()
	}
	return tamper(c.truth(), func([]byte) []byte { return nil })
}

// tamper returns reply with its block bytes changed, or nil if it has none.
func tamper(reply wire.Message, change func([]byte) []byte) wire.Message {
	switch reply := reply.(type) {
	case *wire.Head:
		if reply.Copy != nil && len(reply.Copy.Bytes) > 0 {
			lie := *reply
			lie.Copy = tamper(reply.Copy, change).(*wire.Copy)
			return &lie
		}
	case *wire.Copy:
		if len(reply.Bytes) > 0 {
			return &wire.Copy{Proof: reply.Proof, Bytes: change(reply.Bytes)}
		}
	case *wire.ProxyReply:
		lie := *reply
		lie.Copy.Bytes = change(reply.Copy.Bytes)
		return &lie
	case *wire.Bytes:
		if len(reply.Bytes) > 0 {
			return &wire.Bytes{Bytes: change(reply.Bytes)}
		}
	case *wire.Piece:
		return &wire.Piece{Proposal: reply.Proposal, Hashes: reply.Hashes, Bytes: change(reply.Bytes)}
	case *wire.Blocks:
		lie := &wire.Blocks{Blocks: make([]wire.Bytes, len(reply.Blocks))}
		for i, b := range reply.Blocks {
			lie.Blocks[i].Bytes = change(b.Bytes)
		}
		return lie
	case *wire.Promise:
		if len(reply.Bytes) > 0 {
			return &wire.Promise{Newest: reply.Newest, Pending: reply.Pending, Bytes: change(reply.Bytes)}
		}
	}
	return nil
}

// drop really deletes what it acknowledges. The honest peer within will fetch
// it again, so drop also denies all that it holds.
func drop(c *call) wire.Message {
	publish, ok := c.request.(*wire.Publish)
	if !ok {
		return deny(c)
	}
	if ack, ok := c.truth().(*wire.Ack); ok && c.Remove(publish.Proof.Proposal.Ref()) == nil {
		return ack
	}
	return nil
}

func twoFaced(c *call) wire.Message {
	if wire.ClassOf(c.request) != wire.Read || c.Knows(c.from) {
		return nil
	}
	return withhold(c)
}

// hollow never contradicts itself, so no steward can convict it. It only pretends to have dropped the bytes.
func hollow(c *call) wire.Message {
	dropped := func(ref proof.Ref) bool {
		_, kept := c.handed.Load(ref)
		return !kept
	}
	switch request := c.request.(type) {
	case *wire.Offer:
		for i := range request.Copies {
			c.handed.Store(request.Copies[i].Proof.Proposal.Ref(), true)
		}
	case *wire.Publish: // a writer sends the bytes with its proposal, and a steward with the proof
		if len(request.Bytes) > 0 {
			c.handed.Store(request.Proof.Proposal.Ref(), true)
		}
	case *wire.Survey:
		if truth, ok := c.truth().(*wire.Surveyed); ok {
			lie := &wire.Surveyed{Standing: truth.Standing, Custody: slices.Clone(truth.Custody)}
			for i, h := range request.Holdings {
				if h.Bytes && dropped(h.Ref) {
					lie.Custody[i] = wire.Expects
				}
			}
			return lie
		}
	case *wire.Query:
		if head, ok := c.head(); ok && dropped(proof.Ref{Block: request.Block, Revision: head.Revision, Hash: head.Hash}) {
			lie := *head
			if lie.Held = false; head.Copy != nil {
				lie.Copy = &wire.Copy{Proof: head.Copy.Proof}
			}
			return &lie
		}
	case *wire.Fetch:
		if dropped(request.Ref) {
			return withhold(c)
		}
	default:
		return withhold(c)
	}
	return nil
}

func bluff(c *call) wire.Message {
	switch c.request.(type) {
	case *wire.Offer:
		return new(wire.Done)
	case *wire.Survey:
		if truth, ok := c.truth().(*wire.Surveyed); ok {
			return &wire.Surveyed{Standing: truth.Standing, Custody: slices.Repeat([]wire.Custody{wire.Has}, len(truth.Custody))}
		}
	}
	return nil
}

func signEverything(c *call) wire.Message {
	switch request := c.request.(type) {
	case *wire.Reserve:
		c.truth()
		return &wire.Promise{}
	case *wire.Propose:
		c.truth()
		return &wire.Vote{Signature: c.VotingKey.Sign(proof.VoteDigest(request.Proposal.Hash()))}
	case *wire.Publish:
		c.truth()
		p := &request.Proof.Proposal
		return &wire.Ack{Standing: wire.Standing{Term: p.Revision.Term, Open: true}, Signature: c.VotingKey.Sign(proof.AckDigest(p.Charter, p.Hash()))}
	}
	return nil
}

// stall keeps up its side of handovers, so as to keep its seats.
func stall(c *call) wire.Message {
	if wire.ClassOf(c.request) == wire.Control {
		return nil
	}
	c.hold = stallTime
	return &wire.Failure{Reason: wire.ErrBusy}
}

func busy(c *call) wire.Message {
	if wire.ClassOf(c.request) != wire.Read {
		return nil
	}
	return &wire.Failure{Reason: wire.ErrBusy}
}
