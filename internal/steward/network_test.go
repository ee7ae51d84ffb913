package steward_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/ports"
	"lanternpost.org/lanternpost/internal/protocol/steward/ledger"
	"lanternpost.org/lanternpost/internal/steward"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/transport"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

const (
	callTimeout = 10 * time.Second
	patience    = time.Minute // for what must happen in the end; no test measures speed
)

// A network is real stewards on loopback, with peers that only keep their seats.
type network struct {
	testing.TB
	genesis  *proof.Genesis
	verifier *proof.Verifier
	inviter  proof.Secret
	token    *record.Token
	stewards []*daemon
	client   *transport.Node
	ports    ports.Pool

	needsPeers atomic.Bool // see needPeers
}

// A daemon is one steward, running or not.
type daemon struct {
	proof.Steward
	identity proof.Secret
	config   steward.Config
	stop     func()
}

func briskTiming() proof.Timing {
	const ms = proof.Duration(time.Millisecond)
	t := proof.LocalTiming()
	t.Heartbeat, t.Lease, t.Silence, t.Rekey, t.Stamp = 250*ms, 1500*ms, 2000*ms, 500*ms, 1000*ms
	return t
}

// newNetwork founds a network of four stewards and 3-of-4 cohorts, and starts nothing.
func newNetwork(t testing.TB, adjust ...func(*proof.Genesis)) *network {
	inviter := proof.NewSecret()
	n := &network{TB: t, inviter: inviter, genesis: &proof.Genesis{
		Name: t.Name(), Created: proof.At(time.Now()), CohortSize: 4, Threshold: 3, FoundingPeers: 4, SeatsPerPeer: 1,
		Timing: briskTiming(), Inviters: []proof.Key{inviter.Key()}, Rules: ledger.Rules,
	}}
	t.Cleanup(n.ports.Release)
	for range 4 {
		n.genesis.Stewards = append(n.genesis.Stewards, n.newSteward().Steward)
	}
	for _, f := range adjust {
		f(n.genesis)
	}
	n.must(n.genesis.Seal())
	n.verifier = proof.NewVerifier(n.genesis, 64)
	n.token = record.Invite(n.genesis.Network, inviter, proof.NewSecret(), record.Offer{For: record.ForPeers, Uses: 1 << 20})
	n.client = n.newNode(proof.Secret{})
	return n
}

func (n *network) must(err error) {
	n.Helper()
	if err != nil {
		n.Fatal(err)
	}
}

// eventually fails the test unless try succeeds in the end.
func (n *network) eventually(what string, try func() error) {
	n.Helper()
	for start := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		err := try()
		if err == nil {
			return
		}
		if time.Since(start) > patience {
			n.Fatalf("%s: %v", what, err)
		}
	}
}

// freeAddress returns one that stays free while its steward is down.
func (n *network) freeAddress() string {
	addr, err := n.ports.Take()
	n.must(err)
	return addr
}

func (n *network) newSteward() *daemon {
	d := &daemon{stop: func() {}}
	d.config = steward.Config{Dir: n.TempDir(), Genesis: n.genesis, ConsensusListen: n.freeAddress()}
	// LANTERNPOST_TEST_LOG prints every steward's debug log. The gain was not measured. It is off because a test that passes needs
	// no log. Set it to look into a failure. No journal entry covers it.
	if os.Getenv("LANTERNPOST_TEST_LOG") != "" {
		d.config.Log = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelDebug})).With("n", len(n.stewards))
	}
	var err error
	d.identity, err = home.StewardIdentity(d.config.Dir)
	n.must(err)
	d.config.Listen, err = transport.Multiaddrs(n.freeAddress())
	n.must(err)
	d.Steward = proof.Steward{Contact: proof.Contact{ID: d.identity.Key(), Addrs: d.config.Listen}, Consensus: d.config.ConsensusListen}
	n.stewards = append(n.stewards, d)
	return d
}

// launch starts stewards without waiting for them.
func (n *network) launch(stewards ...*daemon) {
	for _, d := range stewards {
		ctx, cancel := context.WithCancel(context.Background())
		done := make(chan error, 1)
		config := d.config
		config.WithoutPeers = config.WithoutPeers || !n.needsPeers.Load()
		go func() { done <- steward.Run(ctx, config) }()
		d.stop = sync.OnceFunc(func() {
			cancel()
			if err := <-done; err != nil {
				n.Errorf("steward: %v", err)
			}
		})
		n.Cleanup(d.stop)
	}
}

// start starts stewards and waits until they have caught up.
func (n *network) start(stewards ...*daemon) {
	n.Helper()
	n.launch(stewards...)
	for _, d := range stewards {
		n.status(d)
	}
}

// doWithout tells all the other stewards not to wait for one when they next start.
func (n *network) doWithout(off *daemon) {
	for _, d := range n.stewards {
		if d != off {
			d.config.Without = []proof.Key{off.ID}
		}
	}
}

// needPeers has the stewards wait for the peers at their next cold start, as they do by default.
// Until a peer is run they are started without that wait, as their operators would have to.
func (n *network) needPeers() { n.needsPeers.Store(true) }

// wipe leaves a stopped steward only its identity.
func (n *network) wipe(d *daemon) {
	n.must(errors.Join(os.RemoveAll(filepath.Join(d.config.Dir, "consensus")), os.Remove(filepath.Join(d.config.Dir, "epochs"))))
}

func (n *network) newNode(identity proof.Secret) *transport.Node {
	node, err := transport.New(transport.Config{Network: n.genesis.Network, Identity: identity})
	n.must(err)
	n.Cleanup(func() { node.Close() })
	return node
}

func call[R wire.Message](from rpc.Caller, to *daemon, request wire.Message) (R, error) {
	return rpc.Call[R](rpc.NewLink(context.Background(), from), to.Contact, request, callTimeout)
}

// insist repeats a call until it succeeds.
func insist[R wire.Message](n *network, from rpc.Caller, to *daemon, request wire.Message) (reply R) {
	n.Helper()
	n.eventually(fmt.Sprintf("%T", request), func() (err error) {
		reply, err = call[R](from, to, request)
		return err
	})
	return reply
}

// status returns the first answer that a steward gives.
func (n *network) status(d *daemon) record.Status {
	n.Helper()
	return insist[*wire.Ledger](n, n.client, d, new(wire.AskLedger)).Status
}

func (n *network) submit(to *daemon, sender proof.Secret, body record.Body) error {
	_, err := call[*wire.Done](n.client, to, &wire.Submit{Tx: *record.Sign(n.genesis.Network, sender, body), Wait: true})
	return err
}

// commit insists on a transaction until it has been applied.
func (n *network) commit(to *daemon, sender proof.Secret, body record.Body) {
	n.Helper()
	n.eventually(fmt.Sprintf("%T", body), func() error {
		if err := n.submit(to, sender, body); !errors.Is(err, wire.ErrMissing) {
			return err
		}
		return nil
	})
}

// route returns a steward's verified route to the lowest block.
func (n *network) route(d *daemon) *wire.Route {
	n.Helper()
	located := insist[*wire.Located](n, n.client, d, new(wire.Locate))
	n.must(n.verifier.Follow(located.Successions))
	n.must(n.verifier.CheckCharter(&located.Route.Charter))
	return located.Route
}

// A peer heartbeats and reports itself ready, and otherwise does as its handler says.
type peer struct {
	*transport.Node
	identity, voting proof.Secret
	silence          func()
	witness          atomic.Pointer[proof.Verifier] // if set, heartbeats show what it has seen
	clock            atomic.Pointer[time.Duration]  // if set, heartbeats show a clock that is so far ahead
}

func (p *peer) id() proof.Key { return p.identity.Key() }

func (p *peer) heartbeat() *wire.Heartbeat {
	m := &wire.Heartbeat{VotingKey: p.voting.Key()}
	if v := p.witness.Load(); v != nil {
		m.Witnessed = v.Witnessed()
	}
	if ahead := p.clock.Load(); ahead != nil {
		m.Clock = proof.At(time.Now().Add(*ahead))
	}
	return m
}

// join enrols count peers through one steward.
func (n *network) join(via *daemon, count int) []*peer {
	n.Helper()
	n.needPeers()
	var peers []*peer
	for range count {
		p := &peer{identity: proof.NewSecret(), voting: proof.NewSecret()}
		var err error
		p.Node, err = transport.New(transport.Config{Network: n.genesis.Network, Identity: p.identity, Listen: []string{"/ip4/127.0.0.1/tcp/0"}})
		n.must(err)
		ctx, cancel := context.WithCancel(context.Background())
		var tasks sync.WaitGroup
		for _, d := range n.stewards {
			tasks.Go(func() { n.keepSeats(rpc.NewLink(ctx, p), p, d.Contact) })
		}
		p.silence = func() { cancel(); tasks.Wait() }
		n.Cleanup(func() { p.silence(); p.Close() })
		n.commit(via, p.identity, &record.Enrol{Admission: n.token.Admit(p.id()), VotingKey: p.voting.Key(), Addrs: p.Addrs()})
		peers = append(peers, p)
	}
	return peers
}

func (n *network) keepSeats(l rpc.Link, p *peer, steward proof.Contact) {
	for ; l.Err() == nil; rpc.Sleep(l, n.genesis.Timing.Heartbeat.Std()) {
		lease, err := rpc.Call[*wire.Lease](l, steward, p.heartbeat(), time.Second)
		if err != nil {
			continue
		}
		if ready := readiness(lease); len(ready.Seats) > 0 {
			l.Ask(steward, &wire.Submit{Tx: *record.Sign(n.genesis.Network, p.identity, ready)}, time.Second)
		}
	}
}

// readiness reports every seat that is being taken over as ready.
func readiness(lease *wire.Lease) *record.Ready {
	ready := new(record.Ready)
	for _, seat := range lease.Seats {
		if seat.Progress == record.TakingOver {
			ready.Seats = append(ready.Seats, record.Readiness{Prefix: seat.Prefix, Term: seat.Term, Progress: record.Searching})
		}
	}
	return ready
}

func find(peers []*peer, id proof.Key) *peer {
	return peers[slices.IndexFunc(peers, func(p *peer) bool { return p.id() == id })]
}

// prove has a route's members commit data in the cohort of the lowest block.
func (n *network) prove(route *wire.Route, peers []*peer, data []byte) *proof.Proof {
	owner := prooftest.Secret("owner")
	p := &proof.Proof{Charter: route.Charter}
	p.Proposal.Bid = proof.Bid{
		Network: n.genesis.Network, Collection: owner.Key(), Name: "a",
		Revision: proof.Revision{Term: route.Charter.Term, Seq: 1}, Charter: route.Charter.Hash(),
	}
	for !route.Charter.Prefix.Contains(p.Proposal.Block()) {
		p.Proposal.Name += "a"
	}
	p.Proposal.Change = proof.Change{Size: uint32(len(data)), Content: proof.ContentRoot(data)}
	p.Proposal.Sign(owner)
	for i, m := range route.Charter.Members[:n.genesis.Threshold] {
		p.Votes.Add(i, find(peers, m.ID).voting.Sign(proof.VoteDigest(p.Proposal.Hash())))
	}
	return p
}

// stamp has a steward date a root for a peer, and checks the stamp.
func (n *network) stamp(p *peer, d *daemon, root proof.Hash) *proof.Stamp {
	n.Helper()
	var stamp *proof.Stamp
	n.eventually("stamp", func() error {
		if stamp = insist[*wire.Stamped](n, p, d, &wire.Stamp{Root: root}).Stamp; stamp == nil {
			return errors.New("still waiting")
		}
		return nil
	})
	n.must(n.verifier.CheckAnchor(proof.BatchLeaf(stamp.Path.Root(root)), &stamp.Anchor))
	return stamp
}
