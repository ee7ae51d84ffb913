// Package repairtest is the made-up world in which the packages of repair are tested.
package repairtest

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/horizon"
	"lanternpost.org/lanternpost/internal/protocol/common/piece"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// A World is peers with real stores, proofs and messages, on a made-up network
// and clock. It runs one round of one job at a time.
type World struct {
	testing.TB
	*prooftest.Network
	Clock     time.Time
	RoundTrip time.Duration
	random    *rand.ChaCha8
	Peers     []*Peer

	Cohort *prooftest.Cohort // the newest
	Route  *wire.Route
	past   []*wire.Route // the one before
	hosts  map[proof.Term][]proof.Contact

	horizons     horizon.Table
	StewardsDown bool
	Leaving      bool // every former holder is
	Accused      []proof.Key
	Forks        int
	Calls, Bytes int            // on the network, both ways
	Traffic      map[string]int // bytes by type of message
	Overhear     func([]byte)   // if set, it is given every message
}

type Peer struct {
	*repair.Repairer
	*World
	ID    proof.Key
	Disk  *storetest.Disk
	Store *store.Store
	Book  *findings.Book
	jobs  []repair.Job
	due   [Spare + 1]time.Time // for each job

	Dead, Closed bool
	Idle         bool // it answers, and runs no job
	StandsIn     bool // its seat is bare
	Leaving      bool
	Options      store.Options
	Knows        *wire.Route                             // if it has not heard of the newest
	Lie          func(request wire.Message) wire.Message // nil for the honest reply
}

// Stall is the lie that never arrives.
var Stall = &wire.Failure{Detail: "stall"}

// NewWorld returns one cohort, of 5 of 7, for every block.
func NewWorld(t testing.TB) (*World, []*Peer) {
	w := &World{TB: t, Network: prooftest.New(5, 7), RoundTrip: 2 * time.Millisecond,
		random: rand.NewChaCha8([32]byte{}), Traffic: make(map[string]int)}
	w.Clock = w.Network.Now.Std()
	return w, w.Rotate()
}

// Rotate seats the given peers, and new ones to make up the number. It returns them all.
func (w *World) Rotate(members ...*Peer) []*Peer {
	w.Network.Now = proof.At(w.Clock)
	w.Cohort = w.Seat(proof.Prefix{})
	charter := &w.Cohort.Charter
	for i := range charter.Members {
		if i < len(members) {
			charter.Members[i].ID = members[i].ID
			continue
		}
		members = append(members, w.join(charter.Members[i].ID))
	}
	w.Epochs = w.Epochs[:len(w.Epochs)-1]
	charter.Anchor = w.Epoch(charter.Hash())[0]
	if w.Route != nil {
		w.past = []*wire.Route{w.Route}
	}
	w.Route = &wire.Route{Charter: *charter, Addrs: make([][]string, len(members))}
	return members
}

func (w *World) join(id proof.Key) *Peer {
	p := &Peer{World: w, ID: id, Disk: storetest.NewDisk(proof.StoreID{byte(len(w.Peers) + 1)})}
	p.Boot()
	w.Peers = append(w.Peers, p)
	return p
}

func (p *Peer) Boot() {
	var seed [32]byte
	p.random.Read(seed[:])
	p.Store, p.Book, p.due = Must(p.Disk.OpenWith(p.Options)), cmp.Or(p.Book, new(findings.Book)), [Spare + 1]time.Time{}
	p.Repairer = repair.New(core.Config{
		Self: p.ID, Store: p.Store, Verifier: p.Verifier(), Seats: p, Findings: p.Book,
		Now: func() time.Time { return p.Clock }, Rand: rand.NewChaCha8(seed),
		Locate:       func(rpc.Link, proof.BlockID) (*wire.Route, error) { return cmp.Or(p.Knows, p.Route), nil },
		Bare:         func(_ proof.Prefix, member proof.Key) bool { return p.StandsIn && member == p.ID },
		Directory:    directory{p.World},
		Leaving:      func() bool { return p.Leaving || p.World.Leaving },
		Stamp:        p.StampBatch,
		Acknowledge:  p.acknowledge,
		Predecessors: func(*wire.Route) []*wire.Route { return p.past },
		Accuse:       func(id proof.Key, _ *proof.Proof) { p.Accused = append(p.Accused, id) },
		ReportFork:   func(_, _ *proof.Proof) { p.Forks++ },
	})
	p.jobs = p.Jobs()
}

func (p *Peer) Restart() {
	p.Disk.Crash()
	p.Boot()
}

func (w *World) StampBatch(_ rpc.Link, root proof.Hash, blocks []proof.BlockID) (*proof.Stamp, []proof.Horizon, error) {
	if w.StewardsDown {
		return nil, nil, rpc.ErrUnreachable
	}
	w.Network.Now = proof.At(w.Clock)
	batch := proof.NewTree([]proof.Hash{{1}, root, {2}})
	anchors, horizons := w.Epoch(proof.BatchLeaf(batch.Root()), w.horizons.Root()), w.horizons.Edition()
	horizons.Path = anchors[1].Path
	return &proof.Stamp{Path: batch.Path(1), Anchor: anchors[0]}, horizons.Prove(blocks), nil
}

func (p *Peer) Routes() []*wire.Route {
	if route := cmp.Or(p.Knows, p.Route); route.Charter.Seat(p.ID) >= 0 {
		return []*wire.Route{route}
	}
	return nil
}

func (p *Peer) Standing(proof.BlockID) (wire.Standing, bool) {
	return wire.Standing{Term: cmp.Or(p.Knows, p.Route).Charter.Term, Open: !p.Closed}, len(p.Routes()) > 0
}

func (p *Peer) acknowledge(ref proof.Ref) (standing wire.Standing, signature proof.Signature) {
	seat := p.Route.Charter.Seat(p.ID)
	if standing, _ = p.Standing(ref.Block); seat < 0 || p.Knows != nil || p.Closed {
		return wire.Standing{Term: standing.Term}, signature
	}
	return standing, p.Cohort.Ack(seat, ref)
}

func (p *Peer) Contact() proof.Contact { return proof.Contact{ID: p.ID} }

// Serve adds a cohort's answers to reads, on which audits rely.
func (p *Peer) Serve(from proof.Key, request wire.Message) wire.Message {
	if p.Lie != nil {
		if reply := p.Lie(request); reply != nil {
			return reply
		}
	}
	switch m := request.(type) {
	case *wire.Query:
		top, _ := p.Store.Top(m.Block)
		return &wire.Head{Revision: top.Newest.Revision, Hash: top.Newest.Hash, Copy: p.Served(top.Newest.Ref, m.MaxBytes)}
	case *wire.Fetch:
		if c := p.Served(m.Ref, m.MaxBytes); c != nil {
			return c
		}
		return wire.Fail(wire.ErrMissing)
	case *wire.Guess:
		return wire.Fail(wire.ErrMissing)
	case *wire.FetchPiece:
		if c := p.Served(m.Ref, proof.MaxBlockBytes); c != nil && c.HasBytes() {
			return piece.Cut(&c.Proof.Proposal, c.Bytes)[m.Index]
		}
		return wire.Fail(wire.ErrMissing)
	}
	return p.Handle(from, request)
}

func (p *Peer) Served(ref proof.Ref, maxBytes uint32) *wire.Copy {
	e, err := p.Store.Entry(ref)
	if err != nil {
		return nil
	}
	e.Held = e.Held && e.Size <= maxBytes
	c, _ := p.CopyOf(e)
	return &c
}

// A Link delivers a request at once, and its reply a round trip later.
type Link struct {
	*Peer
	Flying []Flight
	Front  func(*Peer, wire.Message) wire.Message // if set, it answers in place of every peer
}

type Flight struct {
	rpc.Answer
	Lands time.Time
}

func (p *Peer) Link() *Link { return &Link{Peer: p} }

func (l *Link) Waiting() int { return len(l.Flying) }

func (l *Link) Now() time.Time { return l.Clock }

func (l *Link) Err() error { return nil }

func (l *Link) Ask(to proof.Contact, request wire.Message, timeout time.Duration) {
	l.Calls++
	f := Flight{rpc.NewAnswer(to, request, nil, rpc.ErrUnreachable), l.Clock.Add(timeout)}
	if i := slices.IndexFunc(l.Peers, func(p *Peer) bool { return p.ID == to.ID }); i >= 0 && !l.Peers[i].Dead { // a steward is silent
		if reply := l.serveAt(l.Peers[i], l.Carry(request)); reply != Stall && l.RoundTrip < timeout {
			f = Flight{rpc.NewAnswer(to, request, l.Carry(reply), nil), l.Clock.Add(l.RoundTrip)}
		}
	}
	l.Flying = append(l.Flying, f)
	slices.SortStableFunc(l.Flying, func(a, b Flight) int { return a.Lands.Compare(b.Lands) })
}

func (l *Link) serveAt(other *Peer, request wire.Message) wire.Message {
	if l.Front != nil {
		return l.Front(other, request)
	}
	return other.Serve(l.ID, request)
}

func (l *Link) Next(until time.Time) (rpc.Answer, bool) {
	if len(l.Flying) == 0 || l.Flying[0].Lands.After(until) {
		l.Advance(until)
		return rpc.Answer{}, false
	}
	f := l.Flying[0]
	l.Flying = l.Flying[1:]
	l.Advance(f.Lands)
	return f.Answer, true
}

func (w *World) Advance(to time.Time) {
	if to.After(w.Clock) {
		w.Clock = to
	}
}

func (w *World) Carry(m wire.Message) wire.Message {
	encoded := wire.Append(nil, m)
	if w.Bytes += len(encoded); w.Overhear != nil {
		w.Overhear(encoded)
	}
	w.Traffic[fmt.Sprintf("%T", m)] += len(encoded)
	return Must(wire.Decode(encoded))
}

// The jobs, as run takes them.
const (
	Reconcile = iota
	FetchBytes
	Release
	Audit
	Scrub
	Stamp
	Expire  = 12
	Certify = 13
	Watch   = 14
	Spare   = 15
)

// Run runs the given jobs, or all of them, at every live peer for a while.
func (w *World) Run(d time.Duration, jobs ...int) {
	w.Helper()
	if jobs == nil {
		jobs = []int{Reconcile, FetchBytes, Release, Audit, Scrub, Stamp}
	}
	for end := w.Clock.Add(d); w.Clock.Before(end); w.Clock = w.Clock.Add(20 * time.Millisecond) {
		for _, p := range w.Peers {
			for _, job := range jobs {
				p.Step(job)
			}
		}
	}
}

func (p *Peer) Step(job int) {
	j := p.jobs[job]
	if j.Bell.Lower(nil) {
		p.due[job] = p.Clock
	}
	if p.Dead || p.Idle || p.due[job].After(p.Clock) {
		return
	}
	wait, err := j.Round(p.Link())
	if err != nil && !errors.Is(err, rpc.ErrUnreachable) {
		p.Helper()
		p.Fatalf("job %d: %v", job, err)
	}
	p.due[job] = p.Clock.Add(wait)
}

// PullFrom runs a handover's pull until the sources to wait for are done, and returns their errors.
func (p *Peer) PullFrom(waitFor []*Peer, others ...*Peer) (err error) {
	l := p.Link()
	pull := p.Pull(l, proof.Prefix{})
	for _, source := range slices.Concat(others, waitFor) {
		pull.Merge(source.Contact(), source.Store.ID())
	}
	for _, source := range waitFor {
		done, sourceErr := pull.Done(source.ID)
		for ; !done; done, sourceErr = pull.Done(source.ID) {
			a, ok := l.Next(p.Clock.Add(time.Minute))
			if !ok || !pull.Handle(a) {
				p.Fatal("the pull is waiting for nothing")
			}
		}
		err = errors.Join(err, sourceErr)
	}
	return err
}

// A Revision is a proof and its bytes, and a certificate if it is to pass for saved.
type Revision struct {
	Proof *proof.Proof
	Bytes []byte
	Cert  *proof.Certificate
}

// Unsaved returns r as a writer has it who has got the votes and has told nobody.
func (r Revision) Unsaved() Revision { return Revision{Proof: r.Proof, Bytes: r.Bytes} }

func (r Revision) Ref() proof.Ref { return r.Proof.Proposal.Ref() }

// Commit has the newest cohort prove random bytes, and gives them to holders.
func (w *World) Commit(name string, seq uint64, size int, holders ...*Peer) Revision {
	w.Helper()
	r := Revision{Bytes: make([]byte, size)}
	w.random.Read(r.Bytes)
	r.Proof = w.Cohort.Commit(name, seq, r.Bytes)
	r.Cert = w.Cohort.Certify(r.Proof)
	for _, p := range holders {
		p.Give(r)
	}
	return r
}

// Fill commits n blocks.
func (w *World) Fill(label string, n, size int, holders ...*Peer) (all []Revision) {
	w.Helper()
	for i := range n {
		all = append(all, w.Commit(fmt.Sprint(label, i), 1, size))
	}
	for _, p := range holders {
		p.Give(all...)
	}
	return all
}

// Give stores revisions durably. Every peer shares one verifier for it, to save time.
func (p *Peer) Give(revisions ...Revision) {
	for _, r := range revisions {
		v := Must(p.Peers[0].Config.Verifier.Verify(r.Proof, proof.At(p.Clock)))
		if Must(p.Store.AddProof(v, r.Bytes)); r.Cert != nil {
			Must(0, p.Store.SetCertificate(r.Cert))
		}
	}
	Must(0, p.Store.Sync())
}

func WithoutBytes(revisions ...Revision) (proofs []Revision) {
	for _, r := range revisions {
		proofs = append(proofs, Revision{Proof: r.Proof, Cert: r.Cert})
	}
	return proofs
}

// Holds returns how many of revisions p has the bytes of.
func (p *Peer) Holds(revisions ...Revision) (n int) {
	for _, r := range revisions {
		if e, _ := p.Store.Entry(r.Ref()); e.Held {
			n++
		}
	}
	return n
}

func (w *World) WantHeld(peers []*Peer, revisions ...Revision) {
	w.Helper()
	for i, p := range peers {
		if n := p.Holds(revisions...); n != len(revisions) {
			w.Errorf("peer %d holds %d of %d revisions", i, n, len(revisions))
		}
	}
}

// Found returns what peers have reported of one kind.
func Found(kind findings.Kind, peers ...*Peer) (list []findings.Finding) {
	for _, p := range peers {
		for _, f := range p.Book.List() {
			if f.Kind == kind {
				list = append(list, f)
			}
		}
	}
	return list
}

func Must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
