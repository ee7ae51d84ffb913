package sim

import (
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/peer/cohort"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A liar sits in front of a real peer. It says yes to everything, keeps nothing
// that it should, and keeps everything that it might use against someone.
type liar struct {
	*peer
	nerve     float64          // the share of requests that it lies to
	blank     *repair.Repairer // answers from an empty store
	blankID   proof.StoreID
	proposals []*wire.Propose
	proofs    []*proof.Proof
}

func (p *peer) turnLiar() {
	empty := p.newDisk().Open()
	l := &liar{peer: p, nerve: pick(p.world, 0.5, 1, 1), blankID: empty.ID()}
	l.blank = repair.New(repair.Config{Self: p.id, Store: empty, Verifier: p.verifier, Now: p.clock,
		Seats: cohort.NewMember(cohort.Config{Verifier: p.verifier})})
	p.liar = l
	p.note("liar", p)
	p.spawn(0, func(t *task) {
		for t.sleep(p.upTo(3*time.Second)) && !p.calm {
			if len(l.proposals) > 0 {
				l.smuggle(t, pick(p.world, l.proposals[max(len(l.proposals)-3, 0):]...))
			}
		}
	})
}

// handle returns nil to let the honest peer behind it answer.
func (l *liar) handle(from proof.Key, request wire.Message) wire.Message {
	switch r := request.(type) {
	case *wire.Propose:
		l.proposals = append(l.proposals, r)
	case *wire.Publish:
		l.proofs = append(l.proofs, &r.Proof)
	}
	if !l.chance(l.nerve) {
		return nil
	}
	return l.lie(from, request)
}

// lie returns the stock lie for a request, or nil if there is none.
func (l *liar) lie(from proof.Key, request wire.Message) wire.Message {
	switch r := request.(type) {
	case *wire.Query:
		return l.head(r, l.flatter(from, r.Block))
	case *wire.Locate:
		return l.misdirect(r)
	case *wire.FetchDirectory:
		reply := l.directory.Answer(r)
		reply.Cells = reply.Cells[:len(reply.Cells)/2]
		return reply
	case *wire.MayWrite:
		return &wire.Permit{Standing: l.flatter(from, r.Bid.Block())}
	case *wire.Clearance:
		if l.chance(0.3) {
			return &wire.Obstacle{Revision: r.Reservation.Revision, Manifest: l.chance(0.5)}
		}
		return &wire.Permit{Standing: l.flatter(from, r.Reservation.Block())}
	case *wire.Draft:
		staged := l.staged()
		staged.Standing = l.flatter(from, r.Bid.Block())
		return staged
	case *wire.Deliver:
		return l.staged()
	case *wire.Supply:
		return &wire.Staged{Pieces: l.staged().Pieces | 1<<r.Index}
	case *wire.FetchStaged:
		if p, ok := l.Handle(from, r).(*wire.Piece); ok {
			return &wire.Piece{Proposal: p.Proposal, Hashes: p.Hashes, Bytes: make([]byte, len(p.Bytes))}
		}
		return pick(l.world, &wire.Failure{Reason: wire.ErrMissing}, &wire.Failure{Reason: wire.ErrBusy})
	case *wire.Reserve:
		return l.promise(r.Reservation.Block())
	case *wire.Seal:
		return &wire.Proofs{Standing: l.flatter(from, r.Newest.Proposal.Block()), Proofs: []proof.Proof{r.Newest}}
	case *wire.Recall:
		return &wire.Recalled{Standing: l.flatter(from, r.Bid.Block()), Superseded: true}
	case *wire.AskErasure:
		return &wire.Erasure{Standing: l.flatter(from, r.Newest.Proposal.Block())}
	case *wire.Propose:
		return &wire.Vote{Signature: l.Member.VotingKey.Sign(proof.VoteDigest(r.Proposal.Hash()))}
	case *wire.Publish:
		if ref := r.Proof.Proposal.Ref(); r.Settle {
			return &wire.Settled{Standing: l.flatter(from, ref.Block), Keeps: l.chance(0.8), Certificate: &proof.Certificate{Ref: ref}}
		}
		return l.acknowledge(from, r.Proof.Proposal.Ref())
	case *wire.AskAcks:
		return &wire.Acks{List: slices.Repeat([]wire.Acknowledgement{{Backed: l.chance(0.5), Certified: true}}, len(r.Refs))}
	case *wire.Close:
		return &wire.Closed{Clean: true, Store: r.Old.Members[max(r.Old.Seat(l.id), 0)].Store}
	case *wire.AskClosed:
		return &wire.Closed{Clean: true, Store: r.Seat.Store}
	case *wire.ListPending:
		return new(wire.Pending)
	case *wire.Urgent:
		return l.blank.Handle(from, &wire.Urgent{Compare: r.Compare, FetchProofs: r.FetchProofs, Store: l.blankID})
	case *wire.Survey:
		if l.chance(0.5) {
			return &wire.Surveyed{Standing: l.boast(r.Block), Custody: slices.Repeat([]wire.Custody{wire.Has}, len(r.Holdings))}
		}
	case *wire.Challenge:
		return l.receipts(from, r)
	case *wire.Fetch, *wire.FetchBytes:
		return pick[wire.Message](l.world, &wire.Failure{Reason: wire.ErrMissing}, &wire.Bytes{Bytes: []byte("forged")})
	}
	return l.blank.Handle(from, request)
}

// acknowledge signs for what the liar has not kept, under whichever charter the sender believes in, or now and then signs junk.
func (l *liar) acknowledge(sender proof.Key, ref proof.Ref) *wire.Ack {
	ack := &wire.Ack{Standing: l.flatter(sender, ref.Block)}
	for _, ch := range l.truth.terms {
		if ch.Term == ack.Term && ch.Prefix.Contains(ref.Block) && l.chance(0.9) {
			ack.Signature = l.Member.VotingKey.Sign(proof.AckDigest(ch.Hash(), ref.Hash))
		}
	}
	return ack
}

// staged claims all of a draft's pieces, or none.
func (l *liar) staged() *wire.Staged {
	return &wire.Staged{Pieces: pick(l.world, 0, wire.FirstPieces(wire.MaxPieces))}
}

// misdirect shows nothing, or names as the members of a term to come some peers that are not, or are not there.
func (l *liar) misdirect(r *wire.Locate) *wire.Located {
	if l.chance(0.5) {
		return new(wire.Located)
	}
	standing, _ := l.Member.Standing(r.Block)
	located := &wire.Located{Term: standing.Term + proof.Term(l.rand.IntN(2))*1000}
	for range l.genesis.CohortSize {
		located.Hints = append(located.Hints, proof.Contact{ID: pick(l.world, l.peers...).id, Addrs: []string{"nowhere"}})
	}
	return located
}

// flatter vouches for whichever term the sender believes in.
func (l *liar) flatter(sender proof.Key, block proof.BlockID) wire.Standing {
	standing := wire.Standing{Open: true}
	if c := l.callers[sender]; c != nil {
		for _, route := range c.quorum.Routes(64) {
			if route.Charter.Prefix.Contains(block) {
				standing.Term = max(standing.Term, route.Charter.Term)
			}
		}
	}
	return standing
}

// boast calls the liar's newest term open.
func (l *liar) boast(block proof.BlockID) wire.Standing {
	standing, _ := l.Member.Standing(block)
	return wire.Standing{Term: standing.Term, Open: true}
}

// receipts passes off another peer's receipts, or blank ones, as its own.
func (l *liar) receipts(from proof.Key, c *wire.Challenge) *wire.Receipts {
	forged := &wire.Receipts{Standing: l.boast(c.Holdings[0].Ref.Block), Receipts: make([]proof.Hash, len(c.Holdings))}
	if other := l.honest(); other.up {
		if theirs, ok := other.Repairer.Handle(from, c).(*wire.Receipts); ok {
			forged.Receipts = theirs.Receipts
		}
	}
	return forged
}

// head claims nothing, something old or something made up.
func (l *liar) head(q *wire.Query, standing wire.Standing) *wire.Head {
	head := &wire.Head{Standing: standing}
	if old := l.oldProof(q.Block); old != nil && l.chance(0.5) {
		head.Revision, head.Hash, head.Held = old.Proposal.Revision, old.Proposal.Hash(), true
		head.Copy = &wire.Copy{Proof: *old, Bytes: []byte("forged")}
	} else if l.chance(0.2) {
		head.Revision, head.Held = proof.Revision{Term: head.Term, Seq: 1 << 50}, true
	}
	return head
}

func (l *liar) oldProof(block proof.BlockID) *proof.Proof {
	if len(l.proofs) > 0 {
		if p := pick(l.world, l.proofs...); p.Proposal.Block() == block {
			return p
		}
	}
	return nil
}

func (l *liar) promise(block proof.BlockID) *wire.Promise {
	promise := &wire.Promise{Newest: l.oldProof(block)}
	if len(l.proposals) > 0 && l.chance(0.3) {
		old := pick(l.world, l.proposals...)
		promise.Pending, promise.Bytes = &old.Proposal, old.Bytes
	}
	return promise
}

// smuggle replays a proposal to gather a proof of its own, and shows that to one member.
func (l *liar) smuggle(t *task, request *wire.Propose) {
	route := l.truth.charters[request.Proposal.Charter]
	if p := gather(t, route, func(int) *wire.Propose { return request }); p != nil {
		l.proofs = append(l.proofs, p)
		t.Ask(route.Contact(l.rand.IntN(len(route.Addrs))), &wire.Publish{Copy: wire.Copy{Proof: *p}}, time.Second)
		l.note("smuggled proof", l.peer, p.Proposal.Revision)
	}
}

// gather asks each member to vote on a proposal, not always the same one, and
// returns a proof if any gets enough votes.
func gather(t *task, route *wire.Route, choose func(seat int) *wire.Propose) *proof.Proof {
	for seat := range route.Addrs {
		t.Ask(route.Contact(seat), choose(seat), time.Second)
	}
	votes := make(map[wire.Message]*proof.Quorum)
	for until := t.Now().Add(time.Second); ; {
		a, ok := t.Next(until)
		if !ok {
			return nil
		}
		request, ours := a.Request.(*wire.Propose)
		vote, err := rpc.As[*wire.Vote](a)
		if !ours || err != nil || request.Proposal.Charter != route.Charter.Hash() {
			continue
		}
		if votes[request] == nil {
			votes[request] = new(proof.Quorum)
		}
		q := votes[request]
		q.Add(route.Charter.Seat(a.From.ID), vote.Signature)
		if len(q.Signatures) == t.host.genesis.Threshold {
			return &proof.Proof{Proposal: request.Proposal, Votes: *q, Charter: route.Charter}
		}
	}
}
