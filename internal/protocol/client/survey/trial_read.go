package survey

import (
	"errors"
	"slices"

	"lanternpost.org/lanternpost/internal/protocol/common/piece"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// pieceLimit is the most that a holder may take over one piece, which the slowest line carries in half a second.
const pieceLimit = 2 * askTimeout

// An outcome is what a trial has shown.
type outcome uint8

const (
	undecided outcome = iota // it could not find out
	served                   // somebody has sent a true piece, or the revision has been pruned
	failed                   // a reader would not get the revision now
)

// A trial reads one piece of a revision from wherever a reader would: the members of its cohort, the former members whom more
// than f of those name, and the hosts of spare copies. Each is first asked for a sample, which passes a full uplink and which nobody can give without the bytes.
type trial struct {
	Surveyor
	census *census
	ref    proof.Ref

	sources map[proof.Key]*source
	named   map[proof.Key][]proof.Contact // each former member, once for each member that names it
	holders []proof.Contact               // have given a true sample, and have not refused a piece; the first has been asked for one
	open    int                           // questions
	pruned  int                           // members that say so
	heard   int                           // members that have given a head
	served  bool

	soughtHosts bool
	guides      int // that have yet to name the hosts
}

// A source is a peer that may have the revision.
type source struct {
	former bool
	host   bool
	first  *question // nil if the census has found it silent
	open   int       // questions
	unsure bool      // it was busy or too slow, or has yet to take over
}

func (t *trial) ended() bool { return t.served || t.open+t.guides == 0 }

// outcome can be asked at any time. A silent source fails a read. So do f that are busy or slow, or liars could hide any loss.
func (t *trial) outcome() outcome {
	faults := t.census.findings.faults
	if t.served || t.pruned > faults {
		return served
	} else if len(t.sources) == 0 || len(t.holders) > 0 || t.owesHosts() || t.guides > 0 {
		return undecided
	}
	var unsure [2]int // of members, and of former ones; either may have f liars
	for _, s := range t.sources {
		if s.open > 0 && (s.first.asked.IsZero() || t.census.link.Now().Sub(s.first.asked) < askTimeout) {
			return undecided
		}
		unsure[count(s.former)] += count(!s.host && (s.unsure || s.open > 0))
	}
	if max(unsure[0], unsure[1]) > faults {
		return undecided
	}
	return failed
}

// begin asks the members. If the census covers only a sample of cohorts, it may first have to ask the stewards who those are.
func (t *trial) begin(l *ledger) {
	t.sources, t.named = make(map[proof.Key]*source), make(map[proof.Key][]proof.Contact)
	for length := range uint8(proof.MaxPrefixBits + 1) {
		for _, id := range t.census.seats[t.ref.Block.Prefix(length)] {
			t.askForProof(t.census.byID[id].Contact)
		}
	}
	if len(t.sources) > 0 || l == nil {
		return
	}
	shown := 0
	t.open += t.locate(&t.census.poller, l, t.ref.Block, 0, func(ok bool) {
		t.open, shown = t.open-1, shown+count(ok)
		if route := t.Routes.Known(t.ref.Block); shown > l.council.Faults() && route != nil {
			for _, member := range route.Contacts() {
				t.askForProof(member)
			}
		}
	})
}

func (t *trial) ask(peer proof.Contact, request wire.Message, take func(rpc.Answer)) *question {
	s := t.sources[peer.ID]
	s.open, t.open = s.open+1, t.open+1
	q := t.census.ask(peer, request, shortLimit, func(a rpc.Answer) {
		if a.Err != nil && t.census.link.Err() != nil {
			return // the survey's own time has run out, so the question stays open
		}
		s.open, t.open, s.unsure = s.open-1, t.open-1, s.unsure || isBusyOrSlow(a)
		if !t.served {
			take(a)
		}
	})
	if s.first == nil {
		s.first = q
	}
	return q
}

func isBusyOrSlow(a rpc.Answer) bool { return errors.Is(a.Err, wire.ErrBusy) || a.Err == errTooSlow }

func (t *trial) askForProof(member proof.Contact) {
	if t.sources[member.ID] != nil {
		return
	}
	t.sources[member.ID] = new(source)
	if r := t.census.byID[member.ID]; r != nil && r.silent {
		return
	}
	t.ask(member, &wire.Query{Block: t.ref.Block, Revision: t.ref.Revision, WithProof: true}, func(a rpc.Answer) {
		head, err := rpc.As[*wire.Head](a)
		if err != nil {
			return
		} else if t.heard++; head.Copy == nil || head.Copy.Proof.Proposal.Ref() != t.ref {
			t.askIfPruned(member)
		} else {
			t.takeProof(member, &head.Copy.Proof)
		}
	})
}

func (t *trial) takeProof(from proof.Contact, p *proof.Proof) {
	if _, err := t.Verifier.Verify(p, proof.At(t.census.link.Now())); err != nil {
		t.sources[from.ID].unsure = errors.Is(err, proof.ErrUnknownCouncil)
	} else if t.served = p.Proposal.Size == 0; !t.served {
		t.askForSample(from, &p.Proposal)
	}
}

// askIfPruned is for a member that shows no proof. A report can outlast an order to prune its revision.
func (t *trial) askIfPruned(member proof.Contact) {
	t.ask(member, &wire.Survey{Block: t.ref.Block, Holdings: []wire.Holding{{Ref: t.ref}}}, func(a rpc.Answer) {
		if said, err := rpc.As[*wire.Surveyed](a); err == nil && len(said.Custody) == 1 {
			t.pruned += count(said.Custody[0] == wire.Pruned)
			if said.Custody[0] != wire.Pruned && t.isTakingOver(member.ID, said.Standing) {
				t.sources[member.ID].unsure = true
			}
		}
	})
}

// isTakingOver reports whether a member may lack a proof only because its handover has yet to bring it.
func (t *trial) isTakingOver(member proof.Key, standing wire.Standing) bool {
	r := t.census.byID[member]
	return !standing.Open && (r == nil || r.said == nil || !slices.Contains(r.said.Holes, t.ref))
}

func (t *trial) askForSample(peer proof.Contact, p *proof.Proposal) {
	request := t.sampleRequest(peer.ID, t.ref)
	t.ask(peer, request, func(a rpc.Answer) {
		sample, err := rpc.As[*wire.Sample](a)
		switch {
		case err != nil:
		case piece.SampleMatches(sample, p, request.Leaf):
			if t.holders = append(t.holders, peer); len(t.holders) == 1 {
				t.askForPiece(p)
			}
		case !t.sources[peer.ID].former && !t.sources[peer.ID].host:
			for _, former := range members(nil, sample.Former) {
				t.noteFormer(former, p)
			}
		}
	})
}

// noteFormer takes one member's word on who has left. Each address that is given is tried, or a liar could give a false one first.
func (t *trial) noteFormer(former proof.Contact, p *proof.Proposal) {
	if s := t.sources[former.ID]; s != nil && !s.former {
		return
	}
	named := append(t.named[former.ID], former)
	if t.named[former.ID] = named; len(named) <= t.census.findings.faults {
		return
	}
	untried := len(named) - 1
	if t.sources[former.ID] == nil {
		t.sources[former.ID], untried = &source{former: true}, 0
	}
	for i := untried; i < len(named); i++ {
		if !slices.ContainsFunc(named[:i], func(c proof.Contact) bool { return slices.Equal(c.Addrs, named[i].Addrs) }) {
			t.askForSample(named[i], p)
		}
	}
}

// askForPiece goes from holder to holder while they refuse. It stops at one that is only busy or slow, since the bytes exist.
func (t *trial) askForPiece(p *proof.Proposal) {
	holder := t.holders[0]
	index := int(t.sampleRequest(proof.Key{}, t.ref).Leaf % uint32(piece.Count(p.Size)))
	t.ask(holder, &wire.FetchPiece{Ref: t.ref, Index: index}, func(a rpc.Answer) {
		reply, err := rpc.As[*wire.Piece](a)
		if t.served = err == nil && piece.Matches(reply, t.ref, index); t.served || isBusyOrSlow(a) || errors.Is(err, rpc.ErrUnreachable) {
			return
		}
		if t.holders = t.holders[1:]; len(t.holders) > 0 {
			t.askForPiece(p)
		}
	}).limit = pieceLimit
}
