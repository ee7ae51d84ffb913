package sim

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/cohort"
	"lanternpost.org/lanternpost/internal/protocol/quorum"
	"lanternpost.org/lanternpost/internal/protocol/repair"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A peer is a real member and repairer. What package membership does for them
// with goroutines and four stewards, heartbeat does here with one.
type peer struct {
	host
	name     string
	identity proof.Secret
	disk     *storetest.Disk
	store    *store.Store // open even while the peer is down, for the judge to look at
	findings *findings.Book
	liar     *liar // nil if honest

	aloofUntil   time.Duration // it hears from peers, but not from stewards
	apartUntil   time.Duration // it turns peers away, but serves clients
	unheardUntil time.Duration // stewards renew its leases, but have it on record as silent

	seatedAt       map[proof.Prefix]time.Time // when release last saw each seat, on this disk
	askedForOrders bool                       // to prune; see bluff

	up, leaving bool
	member      *cohort.Member
	repairer    *repair.Repairer
	finder      *quorum.Client
	releasing   *release                         // the latest round
	seats       map[proof.Hash]*record.Readiness // being taken up if nil, else ready
}

func (p *peer) String() string { return p.name }

func (w *world) join() *peer {
	p := &peer{name: fmt.Sprint("peer", len(w.peers)), findings: new(findings.Book)}
	p.identity = secret(p.name)
	p.host = w.newHost(p.identity.Key())
	p.mount(w.newDisk(), 0)
	w.peers, w.byID[p.id] = append(w.peers, p), p
	p.start()
	return p
}

func (w *world) newDisk() *storetest.Disk {
	return storetest.NewDisk(proof.StoreID(binary.BigEndian.AppendUint64(nil, w.rand.Uint64())))
}

// mount opens the store on d, which takes a new id if it falls short of a mark.
func (p *peer) mount(d *storetest.Disk, reached store.Mark) {
	s, err := d.OpenWith(store.Options{Reached: reached})
	if err != nil {
		panic(err)
	}
	if d != p.disk {
		p.seatedAt = make(map[proof.Prefix]time.Time)
	}
	p.disk, p.store = d, s
}

func (p *peer) start() {
	if p.up {
		return
	}
	p.up, p.seats = true, make(map[proof.Hash]*record.Readiness)
	p.member = cohort.NewMember(cohort.Config{
		ID: p.id, VotingKey: secret(fmt.Sprintf("%s, life %d", p.name, p.life)), Store: p.store, Verifier: p.verifier, Uptime: p.uptime,
		MayWrite: func(*proof.Bid, *proof.Change) error { return nil },
		Pull:     func(link rpc.Link, prefix proof.Prefix) cohort.Pull { return p.repairer.Pull(link, prefix) },
	})
	p.finder, p.releasing = quorum.NewClient(p.verifier, 64, nil), new(release)
	p.repairer = repair.New(repair.Config{
		Self: p.id, Store: p.store, Verifier: p.verifier, Seats: p.member, Findings: p.findings, Now: p.clock,
		Rand: rand.NewChaCha8(p.member.VotingKey.Seed()), Stamp: p.stamp, Locate: p.locate,
	})
	p.member.Accept, p.member.Bytes = p.repairer.Accept, p.repairer.Bytes

	p.spawn(0, func(t *task) {
		for t.sleep(p.upTo(p.genesis.Timing.Heartbeat.Std() * 2)) {
			p.heartbeat(t)
		}
	})
	r := p.repairer
	for _, job := range []func(rpc.Link) (time.Duration, error){r.Reconcile, r.Fetch, p.release, r.Audit, r.Scrub, r.Stamp} {
		p.spawn(0, func(t *task) {
			for wait := time.Duration(0); t.sleep(min(max(wait, 100*time.Millisecond), 4*time.Second)); {
				wait, _ = job(t)
			}
		})
	}
}

// stop ends the peer's process, in good order or by cutting the power.
func (p *peer) stop(clean bool) {
	if !p.up {
		return
	}
	if clean {
		_ = p.member.Stop()
	}
	p.up = false
	p.life++
	id, mark, had := p.store.ID(), p.store.Mark(), p.entries()
	p.disk.Tear(p.rand.IntN(600))
	p.mount(p.disk, mark)
	if p.store.ID() != id {
		p.violate("%v took a power cut for a loss of records", p)
	}
	for _, e := range had {
		if e.Held && !p.entry(e.Ref).Held {
			p.violate("a power cut took %v's copy of %v", p, e.Revision)
		}
	}
}

func (p *peer) handle(from proof.Key, request wire.Message) (reply wire.Message) {
	if !p.up || p.apartUntil > p.now && p.byID[from] != nil {
		return nil
	}
	if p.liar != nil {
		reply = p.liar.handle(from, request)
		if reply != nil {
			return reply
		}
	}
	if locate, ok := request.(*wire.Locate); ok {
		return &wire.Located{Route: p.member.Route(locate.Block)}
	}
	reply = p.member.Handle(from, request)
	if reply == nil {
		reply = p.repairer.Handle(from, request)
	}
	p.overhear(from, request, reply)
	if p.bluffing && p.byID[from] != nil {
		p.bluff(p.byID[from], request, reply)
	}
	return reply
}

// overhear tells the judge of a reply that no liar has tampered with.
func (p *peer) overhear(from proof.Key, request, reply wire.Message) {
	switch reply.(type) {
	case *wire.Vote:
		p.judgeSynced("a vote")
		if p.liar == nil {
			p.voted(p.id, &request.(*wire.Propose).Proposal)
		}
	case *wire.Ack:
		p.judgeSynced("an acknowledgement")
		if p.liar == nil {
			// An earlier fault is no excuse for losing what has been confirmed since.
			delete(p.truth.destroyed, request.(*wire.Publish).Proof.Proposal.Ref())
		}
	case *wire.Surveyed:
		p.testify(p.byID[from], request.(*wire.Survey).Block, nil)
	case *wire.Receipts:
		p.judgeSynced("receipts")
		p.testify(p.byID[from], request.(*wire.Challenge).Holdings[0].Ref.Block, p.entries())
	}
}

func (p *peer) heartbeat(t *task) {
	if p.aloofUntil > p.now {
		return
	}
	leaseEnd := p.uptime() + p.genesis.Timing.Lease.Std()
	var seats []wire.Seat
	var successors []*wire.Route
	var issued proof.Time
	if !t.visit(func(s *stewards) {
		issued = proof.At(s.clock())
		if p.unheardUntil <= s.now {
			s.heard[p.id] = s.now
		}
		p.enrol(s)
		seats = p.report(s)
		if len(seats) > 0 {
			s.leases.Grant(p.member.VotingKey.Key(), s.clock())
		}
		for _, old := range p.member.Routes() {
			successors = append(successors, s.covering(old.Charter.Prefix)...)
		}
	}) {
		return
	}
	for _, route := range successors {
		_ = p.member.Learn(route)
	}
	for _, seat := range seats {
		ch := &seat.Route.Charter
		_ = p.member.Learn(&seat.Route)
		if !p.member.Named(&ch.Charter) {
			continue
		}
		if issued < ch.Expires {
			p.member.Lease(ch.Prefix, ch.Term, leaseEnd)
		}
		if _, known := p.seats[ch.Hash()]; !known {
			p.seats[ch.Hash()] = nil
			p.spawn(0, func(t *task) { p.takeOver(t, &seat) })
		}
	}
}

func (p *peer) enrol(s *stewards) {
	known, admitted := s.state.Peer(p.id)
	enrol := &record.Enrol{Previous: known.Enrolment, VotingKey: p.member.VotingKey.Key(), Store: p.store.ID()}
	switch {
	case !admitted && !p.leaving:
		enrol.Admission = admission(p.genesis.Network, p.keys.Inviter, p.member.VotingKey, p.id)
		s.submit(p.identity, enrol)
	case !admitted:
	case known.VotingKey != enrol.VotingKey || known.Store != enrol.Store || known.Leaving && !p.leaving:
		s.submit(p.identity, enrol)
	case p.leaving && !known.Leaving:
		s.submit(p.identity, &record.Leave{Enrolment: known.Enrolment})
	}
}

// report tells the ledger of finished handovers, and returns the peer's seats.
func (p *peer) report(s *stewards) (seats []wire.Seat) {
	var news []record.Readiness
	for _, ch := range s.state.Seats(p.id) {
		seat := wire.Seat{Route: *s.route(ch)}
		for _, old := range s.state.Past(ch.Prefix) {
			seat.Past = append(seat.Past, *s.route(old))
		}
		seats = append(seats, seat)
		ready, whole := s.state.Reported(ch.Prefix, p.id)
		if r := p.seats[ch.Hash()]; r != nil && (!ready || r.Whole && !whole && ch.Incomplete()) {
			news = append(news, *r)
		}
	}
	if len(news) > 0 && s.deafUntil <= s.now {
		s.submit(p.identity, &record.Ready{Seats: news})
	}
	return seats
}

func (p *peer) takeOver(t *task, seat *wire.Seat) {
	ch := &seat.Route.Charter
	for pause := time.Duration(0); t.sleep(pause); pause = time.Second {
		whole, err := p.member.TakeOver(&opening{task: t, peer: p, term: ch.Term, block: ch.Prefix.First()}, &seat.Route, seat.Past)
		if err == nil && t.Err() == nil {
			p.seats[ch.Hash()] = &record.Readiness{Prefix: ch.Prefix, Term: ch.Term, Whole: whole}
			p.note("ready", p, ch.Prefix, ch.Term, whole)
			p.judgeSynced("word that it is ready")
			p.judgeQuorums()
		}
		if whole || errors.Is(err, cohort.ErrSuperseded) {
			return
		}
	}
}

// An opening is the link of a handover. It calls the judge if the term opens before that has ended.
type opening struct {
	*task
	peer   *peer
	term   proof.Term
	block  proof.BlockID
	judged bool
}

func (o *opening) Next(until time.Time) (rpc.Answer, bool) {
	if s, _ := o.peer.member.Standing(o.block); !o.judged && o.Err() == nil && s == (wire.Standing{Term: o.term, Open: true}) {
		o.judged = true
		o.peer.judgeQuorums()
	}
	return o.task.Next(until)
}

func (p *peer) stamp(link rpc.Link, root proof.Hash) (_ proof.Path, anchor proof.Anchor, err error) {
	t, found := link.(*task), false
	t.visit(func(s *stewards) { s.submitOwn(s.keys.Stewards[0], &record.Stamps{Root: root}) })
	if !t.sleep(2*blockEvery) || !t.visit(func(s *stewards) { anchor, found = s.stamps[root] }) || !found {
		return proof.Path{}, anchor, rpc.ErrUnreachable
	}
	p.note("stamp", p)
	return proof.Path{}, anchor, nil
}
