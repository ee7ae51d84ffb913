package repair

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/horizon"
	"lanternpost.org/lanternpost/internal/protocol/piece"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// A world is peers with real stores, proofs and messages, on a made-up network
// and clock. It runs one round of one job at a time.
type world struct {
	testing.TB
	*prooftest.Network
	now       time.Time
	roundTrip time.Duration
	random    *rand.ChaCha8
	peers     []*peer

	cohort *prooftest.Cohort // the newest
	route  *wire.Route
	past   []*wire.Route // the one before

	horizons     horizon.Table
	stewardsDown bool
	accused      []proof.Key
	forks        int
	calls, bytes int            // on the network, both ways
	traffic      map[string]int // bytes by type of message
	overhear     func([]byte)   // if set, it is given every message
}

type peer struct {
	*Repairer
	*world
	id    proof.Key
	disk  *storetest.Disk
	store *store.Store
	book  *findings.Book
	due   [certify + 1]time.Time // for each job

	dead, closed bool
	leaving      bool
	options      store.Options
	knows        *wire.Route                             // if it has not heard of the newest
	lie          func(request wire.Message) wire.Message // nil for the honest reply
}

// stall is the lie that never arrives.
var stall = &wire.Failure{Detail: "stall"}

// newWorld returns one cohort, of 5 of 7, for every block.
func newWorld(t testing.TB) (*world, []*peer) {
	w := &world{TB: t, Network: prooftest.New(5, 7), roundTrip: 2 * time.Millisecond,
		random: rand.NewChaCha8([32]byte{}), traffic: make(map[string]int)}
	w.now = w.Network.Now.Std()
	return w, w.rotate()
}

// rotate seats the given peers, and new ones to make up the number. It returns them all.
func (w *world) rotate(members ...*peer) []*peer {
	w.Network.Now = proof.At(w.now)
	w.cohort = w.Seat(proof.Prefix{})
	charter := &w.cohort.Charter
	for i := range charter.Members {
		if i < len(members) {
			charter.Members[i].ID = members[i].id
			continue
		}
		p := &peer{world: w, id: charter.Members[i].ID, disk: storetest.NewDisk(proof.StoreID{byte(len(w.peers) + 1)})}
		p.start()
		w.peers, members = append(w.peers, p), append(members, p)
	}
	w.Epochs = w.Epochs[:len(w.Epochs)-1]
	charter.Anchor = w.Epoch(charter.Hash())[0]
	if w.route != nil {
		w.past = []*wire.Route{w.route}
	}
	w.route = &wire.Route{Charter: *charter, Addrs: make([][]string, len(members))}
	return members
}

func (p *peer) start() {
	var seed [32]byte
	p.random.Read(seed[:])
	p.store, p.book, p.due = must(p.disk.OpenWith(p.options)), cmp.Or(p.book, new(findings.Book)), [certify + 1]time.Time{}
	p.Repairer = New(Config{
		Self: p.id, Store: p.store, Verifier: p.Verifier(), Seats: p, Findings: p.book,
		Now: func() time.Time { return p.now }, Rand: rand.NewChaCha8(seed),
		Locate:       func(rpc.Link, proof.BlockID) (*wire.Route, error) { return cmp.Or(p.knows, p.route), nil },
		Listed:       func(proof.BlockID) []proof.Contact { return p.route.Contacts() },
		Leaving:      func() bool { return p.leaving },
		Stamp:        p.stampBatch,
		Acknowledge:  p.acknowledge,
		Predecessors: func(*wire.Route) []*wire.Route { return p.past },
		Accuse:       func(id proof.Key, _ *proof.Proof) { p.accused = append(p.accused, id) },
		ReportFork:   func(_, _ *proof.Proof) { p.forks++ },
	})
}

func (p *peer) restart() {
	p.disk.Crash()
	p.start()
}

func (w *world) stampBatch(_ rpc.Link, root proof.Hash, blocks []proof.BlockID) (*proof.Stamp, []proof.Horizon, error) {
	if w.stewardsDown {
		return nil, nil, rpc.ErrUnreachable
	}
	w.Network.Now = proof.At(w.now)
	batch := proof.NewTree([]proof.Hash{{1}, root, {2}})
	anchors, horizons := w.Epoch(proof.BatchLeaf(batch.Root()), w.horizons.Root()), w.horizons.Edition()
	horizons.Path = anchors[1].Path
	return &proof.Stamp{Path: batch.Path(1), Anchor: anchors[0]}, horizons.Prove(blocks), nil
}

func (p *peer) Routes() []*wire.Route {
	if route := cmp.Or(p.knows, p.route); route.Charter.Seat(p.id) >= 0 {
		return []*wire.Route{route}
	}
	return nil
}

func (p *peer) Standing(proof.BlockID) (wire.Standing, bool) {
	return wire.Standing{Term: cmp.Or(p.knows, p.route).Charter.Term, Open: !p.closed}, len(p.Routes()) > 0
}

func (p *peer) acknowledge(ref proof.Ref) (standing wire.Standing, signature proof.Signature) {
	seat := p.route.Charter.Seat(p.id)
	if standing, _ = p.Standing(ref.Block); seat < 0 || p.knows != nil || p.closed {
		return wire.Standing{Term: standing.Term}, signature
	}
	return standing, p.cohort.Ack(seat, ref)
}

func (p *peer) contact() proof.Contact { return proof.Contact{ID: p.id} }

// serve adds a cohort's answers to reads, on which audits rely.
func (p *peer) serve(from proof.Key, request wire.Message) wire.Message {
	if p.lie != nil {
		if reply := p.lie(request); reply != nil {
			return reply
		}
	}
	switch m := request.(type) {
	case *wire.Query:
		top, _ := p.store.Top(m.Block)
		return &wire.Head{Revision: top.Newest.Revision, Hash: top.Newest.Hash, Copy: p.served(top.Newest.Ref, m.MaxBytes)}
	case *wire.Fetch:
		if c := p.served(m.Ref, m.MaxBytes); c != nil {
			return c
		}
		return wire.Fail(wire.ErrMissing)
	case *wire.Guess:
		return wire.Fail(wire.ErrMissing)
	case *wire.FetchPiece:
		if c := p.served(m.Ref, proof.MaxBlockBytes); c != nil && c.HasBytes() {
			return piece.Cut(&c.Proof.Proposal, c.Bytes)[m.Index]
		}
		return wire.Fail(wire.ErrMissing)
	}
	return p.Handle(from, request)
}

func (p *peer) served(ref proof.Ref, maxBytes uint32) *wire.Copy {
	e, err := p.store.Entry(ref)
	if err != nil {
		return nil
	}
	e.Held = e.Held && e.Size <= maxBytes
	c, _ := p.copyOf(e)
	return &c
}

// A link delivers a request at once, and its reply a round trip later.
type link struct {
	*peer
	flying []flight
	front  func(*peer, wire.Message) wire.Message // if set, it answers in place of every peer
}

type flight struct {
	rpc.Answer
	lands time.Time
}

func (p *peer) link() *link    { return &link{peer: p} }
func (l *link) Waiting() int   { return len(l.flying) }
func (l *link) Now() time.Time { return l.now }
func (l *link) Err() error     { return nil }

func (l *link) Ask(to proof.Contact, request wire.Message, timeout time.Duration) {
	l.calls++
	f := flight{rpc.NewAnswer(to, request, nil, rpc.ErrUnreachable), l.now.Add(timeout)}
	if i := slices.IndexFunc(l.peers, func(p *peer) bool { return p.id == to.ID }); i >= 0 && !l.peers[i].dead { // a steward is silent
		if reply := l.serveAt(l.peers[i], l.carry(request)); reply != stall && l.roundTrip < timeout {
			f = flight{rpc.NewAnswer(to, request, l.carry(reply), nil), l.now.Add(l.roundTrip)}
		}
	}
	l.flying = append(l.flying, f)
	slices.SortStableFunc(l.flying, func(a, b flight) int { return a.lands.Compare(b.lands) })
}

func (l *link) serveAt(other *peer, request wire.Message) wire.Message {
	if l.front != nil {
		return l.front(other, request)
	}
	return other.serve(l.id, request)
}

func (l *link) Next(until time.Time) (rpc.Answer, bool) {
	if len(l.flying) == 0 || l.flying[0].lands.After(until) {
		l.advance(until)
		return rpc.Answer{}, false
	}
	f := l.flying[0]
	l.flying = l.flying[1:]
	l.advance(f.lands)
	return f.Answer, true
}

func (w *world) advance(to time.Time) {
	if to.After(w.now) {
		w.now = to
	}
}

func (w *world) carry(m wire.Message) wire.Message {
	encoded := wire.Append(nil, m)
	if w.bytes += len(encoded); w.overhear != nil {
		w.overhear(encoded)
	}
	w.traffic[fmt.Sprintf("%T", m)] += len(encoded)
	return must(wire.Decode(encoded))
}

// The jobs, as run takes them.
const (
	reconcile = iota
	fetchBytes
	release
	audit
	scrub
	stamp
	certify = 13
)

// run runs the given jobs, or all of them, at every live peer for a while.
func (w *world) run(d time.Duration, jobs ...int) {
	w.Helper()
	if jobs == nil {
		jobs = []int{reconcile, fetchBytes, release, audit, scrub, stamp}
	}
	for end := w.now.Add(d); w.now.Before(end); w.now = w.now.Add(20 * time.Millisecond) {
		for _, p := range w.peers {
			for _, job := range jobs {
				p.step(job)
			}
		}
	}
}

func (p *peer) step(job int) {
	p.Helper()
	j := p.Jobs()[job]
	if j.bell.Lower(nil) {
		p.due[job] = p.now
	}
	if p.dead || p.due[job].After(p.now) {
		return
	}
	wait, err := j.Round(p.link())
	if err != nil && !errors.Is(err, rpc.ErrUnreachable) {
		p.Fatalf("job %d: %v", job, err)
	}
	p.due[job] = p.now.Add(wait)
}

// pull runs a handover's pull until the sources to wait for are done, and returns their errors.
func (p *peer) pull(waitFor []*peer, others ...*peer) (err error) {
	l := p.link()
	pull := p.Pull(l, proof.Prefix{})
	for _, source := range slices.Concat(others, waitFor) {
		pull.Merge(source.contact(), source.store.ID())
	}
	for _, source := range waitFor {
		done, sourceErr := pull.Done(source.id)
		for ; !done; done, sourceErr = pull.Done(source.id) {
			a, ok := l.Next(p.now.Add(time.Minute))
			if !ok || !pull.Handle(a) {
				p.Fatal("the pull is waiting for nothing")
			}
		}
		err = errors.Join(err, sourceErr)
	}
	return err
}

// A revision is a proof and its bytes, and a certificate if it is to pass for saved.
type revision struct {
	proof *proof.Proof
	bytes []byte
	cert  *proof.Certificate
}

// unsaved returns r as a writer has it who has got the votes and has told nobody.
func (r revision) unsaved() revision { return revision{proof: r.proof, bytes: r.bytes} }

func (r revision) ref() proof.Ref { return r.proof.Proposal.Ref() }

// commit has the newest cohort prove random bytes, and gives them to holders.
func (w *world) commit(name string, seq uint64, size int, holders ...*peer) revision {
	w.Helper()
	r := revision{bytes: make([]byte, size)}
	w.random.Read(r.bytes)
	r.proof = w.cohort.Commit(name, seq, r.bytes)
	r.cert = w.cohort.Certify(r.proof)
	for _, p := range holders {
		p.give(r)
	}
	return r
}

// fill commits n blocks.
func (w *world) fill(label string, n, size int, holders ...*peer) (all []revision) {
	w.Helper()
	for i := range n {
		all = append(all, w.commit(fmt.Sprint(label, i), 1, size))
	}
	for _, p := range holders {
		p.give(all...)
	}
	return all
}

// give stores revisions durably. Every peer shares one verifier for it, to save time.
func (p *peer) give(revisions ...revision) {
	for _, r := range revisions {
		v := must(p.peers[0].cfg.Verifier.Verify(r.proof, proof.At(p.now)))
		if must(p.store.AddProof(v, r.bytes)); r.cert != nil {
			must(0, p.store.SetCertificate(r.cert))
		}
	}
	must(0, p.store.Sync())
}

func withoutBytes(revisions ...revision) (proofs []revision) {
	for _, r := range revisions {
		proofs = append(proofs, revision{proof: r.proof, cert: r.cert})
	}
	return proofs
}

// holds returns how many of revisions p has the bytes of.
func (p *peer) holds(revisions ...revision) (n int) {
	for _, r := range revisions {
		if e, _ := p.store.Entry(r.ref()); e.Held {
			n++
		}
	}
	return n
}

func (w *world) wantHeld(peers []*peer, revisions ...revision) {
	w.Helper()
	for i, p := range peers {
		if n := p.holds(revisions...); n != len(revisions) {
			w.Errorf("peer %d holds %d of %d revisions", i, n, len(revisions))
		}
	}
}

// found returns what peers have reported of one kind.
func found(kind findings.Kind, peers ...*peer) (list []findings.Finding) {
	for _, p := range peers {
		for _, f := range p.book.List() {
			if f.Kind == kind {
				list = append(list, f)
			}
		}
	}
	return list
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
