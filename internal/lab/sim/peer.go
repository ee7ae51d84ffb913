package sim

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/directory"
	"lanternpost.org/lanternpost/internal/protocol/common/piece"
	"lanternpost.org/lanternpost/internal/protocol/peer/dispatch"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// A peer is the shipped protocol on a simulated disk, with what the judge needs to know of it.
type peer struct {
	host
	name     string
	identity proof.Secret
	disk     *storetest.Disk
	store    *store.Store // open even while the peer is down, for the judge to look at
	findings *findings.Book
	routes   []wire.Route     // as last saved,
	saved    *directory.Saved // with this
	liar     *liar            // nil if honest

	apartUntil                time.Duration // it turns peers away, but serves clients
	unheardFrom, unheardUntil time.Duration // stewards renew its leases, but have it on record as silent
	refusing                  refusal

	seatedAt       map[proof.Prefix]time.Time // when release last saw each seat, on this disk
	askedForOrders bool                       // to prune; see bluff

	up, leaving bool
	rotten      bool // a bit has flipped on its disk, which a restart may bring to light
	*dispatch.Peer
	machine   *machine             // in runs that have an overload
	releasing *release             // the latest round
	open      [maxNames]proof.Term // for each block, the term that was open when the judge last looked
}

func (p *peer) String() string { return p.name }

func (w *world) join() *peer {
	p := w.newPeer()
	p.start()
	return p
}

func (w *world) newPeer() *peer {
	p := &peer{name: fmt.Sprint("peer", len(w.peers)), findings: new(findings.Book)}
	p.identity = secret(p.name)
	p.host = w.newHost(p.identity.Key())
	if w.distances != nil {
		p.distance, p.addrs = pick(w, w.distances...), []string{p.name}
	}
	p.mount(w.newDisk(), 0)
	w.peers, w.byID[p.id] = append(w.peers, p), p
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
		p.routes, p.saved = nil, new(directory.Saved)
		p.seatedAt = make(map[proof.Prefix]time.Time)
	}
	if p.disk, p.store = d, s; p.rotting {
		p.findDamage()
	}
}

// findDamage reads every record, so that the judge takes none that is damaged for a copy.
func (p *peer) findDamage() {
	for _, e := range p.entries() {
		_, _ = p.store.Proof(e.Ref)
	}
	_, _ = p.store.Pendings(proof.Prefix{}, proof.Ref{}, math.MaxUint64, 0)
}

func (p *peer) start() {
	if p.up {
		return
	}
	p.up = true
	var judge dispatch.Watcher
	if p.model == nil {
		judge, p.releasing, p.stepped = p, new(release), p.judgeOpenings
	}
	votingKey := secret(fmt.Sprintf("%s, life %d", p.name, p.life))
	p.directory = directory.NewReplica(p.verifier)
	p.Peer = dispatch.New(dispatch.Config{
		Identity: p.identity, VotingKey: votingKey, Invitation: invitation(p.genesis.Network, p.keys.Inviter, p.name, record.Offer{For: record.ForPeers}),
		Addrs: func() []string { return p.addrs }, Verifier: p.verifier, Store: p.store, Directory: p.directory, Findings: p.findings, SaveRoutes: p.saveRoutes,
		Caller: &p.host, Log: slog.New(slog.DiscardHandler), Uptime: p.uptime, Now: p.clock, Date: p.clock,
		Rand: rand.NewChaCha8(votingKey.Seed()), Watcher: judge,
	})
	if p.overloading {
		p.machine = p.newMachine()
	}
	p.Agent.Restore(p.routes, p.saved)
	if p.model == nil {
		p.job("release").Round, p.job("fetch").Round = p.release, p.fetch
	} else {
		scrubSlowly(p.job("scrub"))
	}
	if p.leaving {
		p.Agent.Leave()
	}
	core := p.Peer
	p.spawn(0, func(t *task) {
		if err := core.Run(t); err != nil {
			p.violate("%v stopped: %v", p, err)
		}
	})
}

func (p *peer) job(name string) *repair.Job {
	return &p.Jobs[slices.IndexFunc(p.Jobs, func(j repair.Job) bool { return j.Name == name })]
}

func (p *peer) saveRoutes(routes []wire.Route, saved *directory.Saved) error {
	if p.routes = routes; saved != nil {
		p.saved = saved
	}
	return nil
}

// drain calls then once the peer's cohorts can do without it, unless it is stopped first.
func (p *peer) drain(then func()) {
	if !p.up {
		then()
		return
	}
	agent := p.Agent
	p.spawn(0, func(t *task) {
		if agent.Depart(t); t.Err() == nil {
			p.do(0, then)
		}
	})
}

// stop ends the peer's process, in good order or by cutting the power.
func (p *peer) stop(clean bool) {
	if !p.up {
		return
	}
	if clean {
		_ = p.Member.Stop()
	}
	p.up = false
	p.life++
	id, mark, had := p.store.ID(), p.store.Mark(), p.entries()
	p.disk.Tear(p.rand.IntN(600))
	p.mount(p.disk, mark)
	if p.rotten {
		return
	}
	if p.store.ID() != id {
		p.violate("%v took a power cut for a loss of records", p)
	}
	for _, e := range had {
		if e.Held && !p.entry(e.Ref).Held {
			p.violate("a power cut took %v's copy of %v", p, e.Revision)
		}
	}
}

func (p *peer) serve(from proof.Key, request wire.Message, respond func(wire.Message)) {
	if r, ok := request.(*wire.Compare); ok && p.gang != nil {
		p.gang.judgeTurns(p.byID[from], p, r)
	}
	switch {
	case p.gang != nil && p.liar != nil:
		p.gang.serve(p, from, request, respond)
	case p.refusing.until > p.now && p.refusing.kind == reflect.TypeOf(request):
		if !p.refusing.silently {
			p.do(p.refusing.after, func() { respond(&wire.Failure{Reason: wire.ErrBusy}) })
		}
	default:
		p.serveTruly(from, request, respond)
	}
}

// serveTruly answers as the peer would with no gang in front of it.
func (p *peer) serveTruly(from proof.Key, request wire.Message, respond func(wire.Message)) {
	if gather, ok := request.(*wire.Gather); ok && p.up {
		p.gather(from, gather, respond)
	} else if p.up && p.finite() {
		p.machine.submit(&call{from: from, request: request, respond: respond})
	} else {
		respond(p.handle(from, request))
	}
}

// piece answers a reader's request for a piece, as a real peer does for a block that is not hot. It returns nil for any other request.
func (p *peer) piece(request wire.Message) wire.Message {
	r, _ := request.(*wire.FetchPiece)
	if guess, ok := request.(*wire.Guess); ok {
		r = p.Member.Aim(guess)
	}
	if r == nil {
		return nil
	}
	proposal, err := p.Member.Store.Proposal(r.Ref)
	if err != nil {
		return wire.Fail(wire.ErrMissing)
	}
	bytes, err := p.Member.Bytes(r.Ref)
	if err != nil || r.Index >= piece.Count(proposal.Size) {
		return wire.Fail(wire.ErrMissing)
	}
	return piece.Cut(proposal, bytes)[r.Index]
}

// gather runs as a task, since it waits for other peers.
func (p *peer) gather(from proof.Key, r *wire.Gather, respond func(wire.Message)) {
	if p.liar != nil && p.gang == nil && p.chance(p.liar.nerve) {
		respond(p.liar.staged())
		return
	}
	core := p.Peer
	p.spawn(0, func(t *task) {
		reply := core.Gather(t, from, r)
		if t.Err() == nil {
			respond(reply)
		}
	})
}

func (p *peer) handle(from proof.Key, request wire.Message) (reply wire.Message) {
	if !p.up || p.apartUntil > p.now && p.byID[from] != nil {
		return nil
	}
	if p.model != nil {
		return p.model.volunteers[p.id].answer(from, request)
	}
	if p.liar != nil && p.gang == nil {
		reply = p.liar.handle(from, request)
		if reply != nil {
			return reply
		}
	}
	if reply = p.piece(request); reply == nil {
		reply = p.Handle(from, request)
	}
	p.overhear(from, request, reply)
	if p.bluffing && p.byID[from] != nil {
		p.bluff(p.byID[from], request, reply)
	}
	return reply
}

// overhear tells the judge of a reply that no liar has tampered with.
func (p *peer) overhear(from proof.Key, request, reply wire.Message) {
	switch reply := reply.(type) {
	case *wire.Acks:
		p.judgeSignatures(request.(*wire.AskAcks).Refs, reply)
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

// TookOver implements dispatch.Watcher.
func (p *peer) TookOver(ch *proof.Charter, whole bool) {
	if p.over {
		return
	}
	p.note("ready", p, ch.Prefix, ch.Term, whole)
	p.judgeSynced("word that it is ready")
	p.judgeQuorums()
}

// judgeOpenings calls the judge if a term has opened at the peer, be it by a handover or by a lease.
func (p *peer) judgeOpenings() {
	for i, block := range p.blocks {
		var open proof.Term
		if standing, _ := p.Member.Standing(block); standing.Open {
			open = standing.Term
		}
		opened := open != 0 && open != p.open[i]
		if p.open[i] = open; opened {
			p.judgeQuorums()
		}
	}
}
