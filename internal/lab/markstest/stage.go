package markstest

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/piece"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/transport"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// A Stage is one cohort of four on loopback, with no stewards. Its members share one memory, and it holds every key,
// so it can put small blocks into any state at once, and keep them there.
type Stage struct {
	Genesis *proof.Genesis
	Owner   proof.Secret

	mu       sync.Mutex
	net      *prooftest.Network
	cohort   *prooftest.Cohort
	addrs    wire.MemberAddrs
	blocks   map[proof.BlockID][]wire.Copy // newest first
	voted    map[proof.Hash][]byte         // the bytes of proposals
	state    State
	subjects func(name string) bool
	closedTo proof.Term // the horizon of a member that says that the subjects' term is closed
	opensAt  time.Time
}

// Start returns a stage that works as a sound cohort does, until the test ends.
func Start(t testing.TB) *Stage {
	net := prooftest.New(3, 4)
	net.Closes, net.Now = true, proof.At(time.Now())
	const tick = proof.Duration(100 * time.Millisecond) // a write is late after under three
	timing := &net.Genesis.Timing
	timing.Heartbeat, timing.Lease, timing.Handover = tick, 2*tick, 3*tick
	must(t, net.Genesis.Seal())
	s := &Stage{
		Genesis: net.Genesis, Owner: net.Owner, net: net, cohort: net.Seat(proof.Prefix{}),
		blocks: make(map[proof.BlockID][]wire.Copy), voted: make(map[proof.Hash][]byte), subjects: func(string) bool { return false },
	}
	listen, err := transport.Multiaddrs("127.0.0.1:0")
	must(t, err)
	s.mu.Lock()
	defer s.mu.Unlock()
	for seat, identity := range s.cohort.Identities {
		node, err := transport.New(transport.Config{Network: net.Genesis.Network, Identity: identity, Listen: listen})
		must(t, err)
		t.Cleanup(func() { node.Close() })
		node.Serve(member{s, seat})
		s.addrs = append(s.addrs, node.Addrs())
		s.Genesis.Seeds = append(s.Genesis.Seeds, proof.Contact{ID: identity.Key(), Addrs: node.Addrs()})
	}
	return s
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Home returns a home of the owner's that has seen nothing.
func (s *Stage) Home(t testing.TB) string {
	dir := t.TempDir()
	must(t, cmp.Or(home.SetGenesis(dir, s.Genesis), home.SetIdentity(dir, s.Owner)))
	return dir
}

// Enter begins a term in which the blocks that subjects picks are in a state. All others are written
// again in that term, so that a doubt about one of them cannot make up for a way out that misses the subject's.
func (s *Stage) Enter(state State, subjects func(name string) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	old := s.cohort
	s.state, s.subjects = state, subjects
	s.beginTerm(state.gap)
	s.closedTo = s.cohort.Charter.Term
	var ofSubjects, others []*proof.Proof
	for id, copies := range s.blocks {
		top := copies[0]
		again := top.Proof.Proposal
		if !subjects(again.Name) {
			again.Revision, again.Charter = proof.Revision{Term: s.cohort.Charter.Term, Seq: 1}, s.cohort.Charter.Hash()
			again.Sign(s.Owner)
			s.blocks[id] = []wire.Copy{{Proof: *s.cohort.Prove(&again), Bytes: top.Bytes}}
			others = append(others, &s.blocks[id][0].Proof)
			continue
		}
		if state.forked {
			again.ID[0]++
			again.Sign(s.Owner)
			s.keep(wire.Copy{Proof: *old.Prove(&again), Bytes: top.Bytes})
		}
		for i := range s.blocks[id] {
			ofSubjects = append(ofSubjects, &s.blocks[id][i].Proof)
		}
	}
	if s.net.Stamp(others...); state.lateStamp {
		s.net.Horizon.From = s.closedTo
	}
	if !state.unstamped {
		s.net.Stamp(ofSubjects...)
	}
}

// beginTerm issues the next charter, to the same members.
func (s *Stage) beginTerm(gap gapKind) {
	next, old := *s.cohort, &s.cohort.Charter
	ch := &next.Charter
	ch.Previous, ch.Term = old.Hash(), s.net.NextTerm()
	switch ch.Since = ch.Term; gap {
	case searching:
		ch.Gap = proof.Gap{From: old.Term, To: ch.Term}
	case writtenOff:
		ch.Gap = proof.Gap{To: ch.Term}
	}
	ch.Anchor = s.net.Epoch(ch.Hash())[0]
	s.cohort = &next
}

func (s *Stage) keep(c wire.Copy) {
	id, ref := c.Proof.Proposal.Block(), c.Proof.Proposal.Ref()
	if slices.ContainsFunc(s.blocks[id], func(held wire.Copy) bool { return held.Proof.Proposal.Ref() == ref }) {
		return
	}
	s.blocks[id] = append(s.blocks[id], c)
	slices.SortFunc(s.blocks[id], func(a, b wire.Copy) int {
		x, y := a.Proof.Proposal.Ref(), b.Proof.Proposal.Ref()
		return cmp.Or(y.Revision.Compare(x.Revision), x.Hash.Compare(y.Hash))
	})
}

// A member is the stage as one seat shows it.
type member struct {
	*Stage
	seat int
}

func (m member) standing(ofSubject bool) wire.Standing {
	return wire.Standing{Term: m.cohort.Charter.Term, Open: !(ofSubject && m.state.noLeases) && time.Now().After(m.opensAt)}
}

func (m member) isSubject(copies []wire.Copy) bool {
	return len(copies) > 0 && m.subjects(copies[0].Proof.Proposal.Name)
}

func (m member) saysClosed() bool { return m.seat < m.state.sayClosed }

// from returns a block's copies of a revision, or of the newest if that is zero, and all older ones.
func (m member) from(block proof.BlockID, r proof.Revision) []wire.Copy {
	i := slices.IndexFunc(m.blocks[block], func(c wire.Copy) bool { return r.IsZero() || c.Proof.Proposal.Revision == r })
	if i < 0 {
		return nil
	}
	return m.blocks[block][i:]
}

func (m member) content(ref proof.Ref) []byte {
	if copies := m.from(ref.Block, ref.Revision); copies != nil {
		return slices.Clone(copies[0].Bytes)
	}
	return nil
}

func isForked(copies []wire.Copy) bool {
	return len(copies) > 1 && copies[0].Proof.Proposal.Revision == copies[1].Proof.Proposal.Revision
}

func upTo(c wire.Copy, maxBytes uint32) *wire.Copy {
	if c.Proof.Proposal.Size > maxBytes {
		c.Bytes = nil
	}
	return &c
}

func (m member) Handle(_ proof.Key, request wire.Message) wire.Message {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch r := request.(type) {
	case *wire.Locate:
		return &wire.Located{Route: &wire.Route{Charter: m.cohort.Charter, Addrs: m.addrs}}
	case *wire.Query:
		return m.head(r)
	case *wire.Fetch:
		for _, c := range m.from(r.Ref.Block, r.Ref.Revision) {
			if c.Proof.Proposal.Ref() == r.Ref {
				return upTo(c, r.MaxBytes)
			}
		}
	case *wire.Log:
		page := &wire.Proofs{Standing: m.standing(m.isSubject(m.blocks[r.Block]))}
		for _, c := range m.blocks[r.Block] {
			if r.Before.IsZero() || r.Before.After(c.Proof.Proposal.Revision) {
				page.Proofs = append(page.Proofs, c.Proof)
			}
		}
		return page
	case *wire.FetchOrders:
		return new(wire.Proofs)
	case *wire.ListNames:
		return m.names(r)
	case *wire.Salvage:
		ch := &m.cohort.Charter
		page := &wire.Salvaged{Store: ch.Members[m.seat].Store, Seats: []wire.SeatKept{{Term: ch.Term, Ready: true}}}
		for _, copies := range m.blocks {
			for _, c := range copies {
				page.Proofs = append(page.Proofs, c.Proof)
			}
		}
		return page
	case *wire.FetchBytes:
		return &wire.Bytes{Bytes: m.content(r.Ref)}
	case *wire.AskSample:
		return piece.Sample(m.content(r.Ref), r.Leaf)
	case *wire.Clearance:
		return m.write(&wire.MayWrite{Bid: r.Reservation.Bid})
	case *wire.MayWrite, *wire.Reserve, *wire.Propose, *wire.Publish:
		return m.write(request)
	}
	return wire.Fail(wire.ErrMissing)
}

func (m member) head(q *wire.Query) *wire.Head {
	head := &wire.Head{Standing: m.standing(m.isSubject(m.blocks[q.Block])), Horizon: 1}
	if m.saysClosed() {
		head.Horizon = m.closedTo
	}
	if copies := m.from(q.Block, q.Revision); copies != nil {
		p := &copies[0].Proof.Proposal
		head.Revision, head.Hash, head.Size, head.Held, head.Forked = p.Revision, p.Hash(), p.Size, true, isForked(copies)
		if q.WithProof {
			head.Copy = upTo(copies[0], q.MaxBytes)
		}
	}
	return head
}

func (m member) names(r *wire.ListNames) *wire.Names {
	page, hasSubject := new(wire.Names), false
	for _, copies := range m.blocks {
		p, isSubject := &copies[0].Proof.Proposal, m.isSubject(copies)
		if strings.HasPrefix(p.Name, r.Prefix) && p.Name > r.After {
			hasSubject = hasSubject || isSubject
			page.Blocks = append(page.Blocks, wire.Named{
				Name: p.Name, Revision: p.Revision, Hash: p.Hash(), Size: p.Size, Deleted: p.Deleted,
				Forked: isForked(copies), Unanchored: isSubject && (m.state.lateStamp || m.state.unstamped && m.saysClosed()),
			})
		}
	}
	slices.SortFunc(page.Blocks, func(a, b wire.Named) int { return strings.Compare(a.Name, b.Name) })
	page.Blocks, page.Standing = page.Blocks[:min(len(page.Blocks), r.Limit)], m.standing(hasSubject)
	return page
}

// write answers the rounds of a write. There is one writer at a time, so nothing is ever outbid.
func (m member) write(request wire.Message) wire.Message {
	standing := m.standing(false)
	if !standing.Open {
		return &wire.NotOpen{Standing: standing}
	}
	switch r := request.(type) {
	case *wire.MayWrite:
		if m.state.refuses && m.subjects(r.Bid.Name) {
			return wire.Fail(wire.ErrFull)
		}
		return &wire.Permit{Standing: standing, Limited: true}
	case *wire.Reserve:
		if r.Reservation.Revision.Term != standing.Term {
			return &wire.NotOpen{Standing: standing}
		} else if copies := m.blocks[r.Reservation.Block()]; copies != nil {
			return &wire.Promise{Newest: new(copies[0].Proof)}
		}
		return new(wire.Promise)
	case *wire.Propose:
		if r.Proposal.Revision.Term != standing.Term {
			return &wire.NotOpen{Standing: standing}
		}
		m.voted[r.Proposal.Content] = slices.Clone(r.Bytes)
		return &wire.Vote{Signature: m.cohort.VotingKeys[m.seat].Sign(proof.VoteDigest(r.Proposal.Hash()))}
	}
	r := request.(*wire.Publish)
	p := &r.Proof.Proposal
	if r.Settle {
		return &wire.Settled{Standing: m.standing(m.subjects(p.Name)), Keeps: true}
	} else if m.state.delaysWrites && m.subjects(p.Name) && p.Revision.Term == standing.Term {
		m.beginTerm(noGap)
		m.opensAt = time.Now().Add(m.Genesis.Timing.Handover.Std())
		return &wire.NotOpen{Standing: m.standing(false)}
	}
	m.keep(wire.Copy{Proof: r.Proof, Bytes: m.voted[p.Content]})
	return &wire.Ack{Standing: standing, Signature: m.cohort.Ack(m.seat, p.Ref())}
}
