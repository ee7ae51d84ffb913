// Package testbed runs a network of real processes that can be broken at will.
// It serves the lab's runs and the end-to-end tests alike.
//
// Every key and address follows from the Config. So each machine of a fleet
// knows all the nodes, though it runs only its own share of them; doing
// something to a node that is not Local does nothing.
package testbed

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/base/ports"
	"lanternpost.org/lanternpost/internal/lab/fleet"
	"lanternpost.org/lanternpost/internal/lab/netem"
	"lanternpost.org/lanternpost/internal/lab/node"
	"lanternpost.org/lanternpost/internal/protocol/peer/membership"
	"lanternpost.org/lanternpost/internal/protocol/steward/ledger"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/transport"
	"lanternpost.org/lanternpost/internal/transport/datagram"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const (
	// askTimeout bounds one of the lab's own questions to a node.
	askTimeout = 2 * time.Second
	// startGap is the mean time between two founders' starts, over all machines.
	startGap = time.Millisecond / 2
	// fleetStartGap takes its place on many machines. The stewards enrol about 600 peers a second, and one that falls behind may never catch up.
	fleetStartGap = 1750 * time.Microsecond
)

// Config says what to start.
type Config struct {
	localnet.Plan
	Dir     string // holds no earlier network
	Seed    uint64
	Created time.Time   // the same on every machine; zero for now
	Fleet   fleet.Fleet // zero for this machine alone, on free loopback ports
	WAN     *WAN        // nil for no delay line

	NoCaches bool // peers leave hot blocks to their cohorts
	// SocketBytes, if set, caps the buffers of UDP sockets: the nodes', and from then on all of this process's.
	SocketBytes int

	Watch string     // if set, the file in which peers record their steps
	Made  func(*Bed) // if set, is called before any node starts

	// Outside, if set, are the machines on which [Host] runs all the nodes.
	Outside []string
}

// A Bed is a running network. It is safe for concurrent use.
type Bed struct {
	Genesis *proof.Genesis
	Owner   proof.Secret // the inviter, and the owner of a registered collection
	Caller  rpc.Caller   // reaches every node, whatever the conditions, unless there is a WAN

	config    Config
	fleet     fleet.Fleet // the machines that run the nodes
	ports     ports.Pool
	transport *transport.Node
	emulator  netem.Emulator // of the packets if there is a WAN, and otherwise of the clients' calls
	wan       delayLine

	mu         sync.Mutex
	nodes      []*Node // stewards first
	byID       map[proof.Key]*Node
	networks   []*client.Network
	conditions []netem.Condition
	crashes    []error

	division atomic.Pointer[division] // nil unless the peers are confined
}

// Start founds a network, and returns once its owner's collection is registered
// and its first cohorts are seated. The program must call [node.Intercept].
func Start(ctx context.Context, c Config) (*Bed, error) {
	if _, err := os.Stat(home.GenesisPath(c.Dir)); err == nil {
		return nil, fmt.Errorf("%s holds an earlier network; remove it, or name another", c.Dir)
	}
	b := newBed(c)
	err := b.found()
	if err == nil && c.Made != nil {
		c.Made(b)
	}
	if err == nil {
		err = b.start(ctx)
	}
	if err != nil {
		b.Close()
		return nil, fmt.Errorf("start a network in %s: %w", c.Dir, errors.Join(append(b.Crashes(), err)...))
	}
	return b, nil
}

func newBed(c Config) *Bed {
	if c.Fleet.N == 0 {
		c.Fleet.Share = fleet.Whole
	}
	b := &Bed{config: c, fleet: c.Fleet, byID: make(map[proof.Key]*Node)}
	if len(c.Outside) > 0 {
		b.fleet.Share, b.fleet.Hosts = fleet.Share{I: -1, N: len(c.Outside)}, c.Outside
	}
	b.Owner = b.secret("owner")
	return b
}

func (b *Bed) secret(name string) proof.Secret {
	return proof.SecretFromSeed(sha256.Sum256(fmt.Appendf(nil, "lanternlab %d %s", b.config.Seed, name)))
}

func (b *Bed) found() (err error) {
	c := &b.config
	if c.Dir, err = filepath.Abs(c.Dir); err != nil {
		return err
	}
	if c.WAN != nil && len(b.fleet.Hosts) > 0 {
		return errors.New("a wan runs on one machine")
	}
	if c.SocketBytes > 0 {
		datagram.CapBuffers(c.SocketBytes)
	}
	if c.WAN != nil {
		if err := b.wan.open(c.WAN, b.path); err != nil {
			return err
		}
	}
	var founders []*localnet.Node
	for number := range c.Stewards + c.Peers {
		n, err := b.add(number)
		if err != nil {
			return err
		}
		founders = append(founders, &n.place)
	}
	b.Genesis = &proof.Genesis{
		Name: "lab", Created: proof.At(cmp.Or(c.Created, time.Now())), Inviters: []proof.Key{b.Owner.Key()},
		CohortSize: c.CohortSize, Threshold: c.Threshold, FoundingPeers: c.Peers,
		SeatsPerPeer: c.SeatsPerPeer, Timing: c.Timing, Rules: cmp.Or(c.Rules, ledger.Rules),
	}
	if err := localnet.Seal(b.Genesis, founders); err != nil {
		return err
	}
	if b.transport, err = transport.New(transport.Config{Network: b.Genesis.Network}); err != nil {
		return err
	}
	b.Caller = b.transport
	return home.SetGenesis(c.Dir, b.Genesis)
}

// add makes a node known, and does not start it.
func (b *Bed) add(number int) (*Node, error) {
	c := &b.config
	place := localnet.Node{Role: localnet.Peer, Name: fmt.Sprintf("peer-%d", number-c.Stewards+1)}
	if number < c.Stewards {
		place = localnet.Node{Role: localnet.Steward, Name: fmt.Sprintf("steward-%d", number+1)}
	}
	place.ID = b.secret(place.Name).Key()
	site, err := b.siteOf(number, place.ID)
	if err != nil {
		return nil, err
	}
	if number < c.Stewards {
		if place.Consensus, err = b.address(site, b.fleet.Consensus, number, consensusPort); err != nil {
			return nil, err
		}
	}
	if place.Listen, err = b.address(site, b.fleet.Node, number, nodePort); err != nil {
		return nil, err
	}
	addrs, err := transport.Multiaddrs(place.Listen)
	if err != nil {
		return nil, err
	}
	n := &Node{
		Contact: proof.Contact{ID: place.ID, Addrs: addrs}, Name: place.Name, Role: place.Role,
		Dir: filepath.Join(c.Dir, place.Name), Local: b.fleet.Runs(number), bed: b, place: place, site: site,
	}
	n.spec.Watch, n.spec.Founder = c.Watch, number < c.Stewards+c.Peers
	if c.WAN == nil {
		n.spec.Script.Conditions = b.conditions
	}
	b.nodes, b.byID[n.ID] = append(b.nodes, n), n
	return n, nil
}

func (b *Bed) siteOf(number int, id proof.Key) (*site, error) {
	s, w := &site{id: id, enter: func(f func() error) error { return f() }}, b.config.WAN
	if w == nil {
		return s, nil
	}
	s.region = number % len(w.RoundTrips)
	mbit := float64(fastMbit)
	if peer := number - b.config.Stewards; peer >= 0 {
		mbit = w.Mbit[peer%len(w.Mbit)]
	}
	return s, b.wan.plugIn(s, nodeAddress(number), mbit, w.Queue)
}

func (b *Bed) address(s *site, inFleet func(int) (string, error), number int, onWAN string) (string, error) {
	if len(b.fleet.Hosts) > 0 {
		return inFleet(number)
	}
	if s.ip != "" {
		return net.JoinHostPort(s.ip, onWAN), nil
	}
	return b.ports.Take()
}

// Invite returns an invitation for one peer or collection.
func (b *Bed) Invite(purpose record.Purpose, guest string) string {
	offer := record.Offer{For: purpose, Uses: 1}
	return record.Invite(b.Genesis.Network, b.Owner, b.secret("bearer for "+guest), offer).String()
}

// start registers the owner before it starts the peers, so that they need not
// wait a heartbeat to learn of the collection.
func (b *Bed) start(ctx context.Context) error {
	if err := each(b.Stewards(), (*Node).Start); err != nil {
		return err
	}
	if err := b.register(ctx); err != nil {
		return fmt.Errorf("the owner was not registered: %w", err)
	}
	gap := startGap
	if b.fleet.N > 1 {
		gap = fleetStartGap
	}
	if err := each(b.Peers(), func(n *Node) error {
		time.Sleep(rand.N(time.Duration(b.config.Peers) * gap))
		return n.Start()
	}); err != nil {
		return err
	}
	if err := b.await(ctx, func() error { _, err := b.Locate(ctx, proof.BlockID{}); return err }); err != nil {
		return fmt.Errorf("no cohorts were seated: %w", err)
	}
	if first, last := membership.FoundingTurns(b.Genesis); last > 0 { // calls that came sooner would only burden the stewards
		select {
		case <-time.After(last + first/2):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// register returns once the owner's collection exists. The first machine registers it for all.
func (b *Bed) register(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil) // which cuts short Register's wait for the peers to hear
	if b.config.Fleet.I == 0 {
		network, err := b.Dial()
		if err != nil {
			return err
		}
		go func() {
			atOnce := client.RegisterOptions{Retention: new(time.Duration)} // so that holders really drop what a run prunes
			if record.FirstLevel(b.Genesis) < record.Level5 {
				atOnce.Retention = nil
			}
			if _, err := network.Client(b.Owner, nil).Register(ctx, b.Invite(record.ForCollections, "owner"), atOnce); err != nil {
				cancel(err)
			}
		}()
	}
	return b.await(ctx, func() error {
		_, err := AskStewards[*wire.Collections](ctx, b, &wire.FetchCollection{Owner: b.Owner.Key()})
		return cmp.Or(context.Cause(ctx), err)
	})
}

// await calls try until it succeeds, ctx is done or a node has crashed.
func (b *Bed) await(ctx context.Context, try func() error) error {
	for {
		if err := try(); err == nil || ctx.Err() != nil || len(b.Crashes()) > 0 {
			return err
		}
		time.Sleep(200*time.Millisecond + time.Duration(b.fleet.N)*10*time.Millisecond)
	}
}

// Nodes returns every node that there has been, stewards first.
func (b *Bed) Nodes() []*Node {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clip(b.nodes)
}

func (b *Bed) Stewards() []*Node { return b.Nodes()[:b.config.Stewards:b.config.Stewards] }
func (b *Bed) Peers() []*Node    { return b.Nodes()[b.config.Stewards:] }

// Node returns the node with an identity, or nil.
func (b *Bed) Node(id proof.Key) *Node {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.byID[id]
}

// AddPeer invites one more peer, which joins when it is started.
func (b *Bed) AddPeer() (*Node, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.add(len(b.nodes))
}

// Listen returns a transport that the nodes can call, for something of the lab's own that poses as a peer.
func (b *Bed) Listen(identity proof.Secret) (*transport.Node, error) {
	host := "127.0.0.1"
	if len(b.fleet.Hosts) > 0 || b.config.WAN != nil {
		host = "0.0.0.0"
	}
	addrs, err := transport.Multiaddrs(net.JoinHostPort(host, "0"))
	if err != nil {
		return nil, err
	}
	return transport.New(transport.Config{Network: b.Genesis.Network, Identity: identity, Listen: addrs})
}

// Dial returns a client's connections, which are subject to the conditions and close with b.
func (b *Bed) Dial() (*client.Network, error) {
	network, err := client.Dial(client.Config{Genesis: b.Genesis, WrapCaller: b.Impaired})
	if err != nil {
		return nil, err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.networks = append(b.networks, network)
	return network, nil
}

// Impaired returns a caller that is subject to the conditions of this machine's clients.
func (b *Bed) Impaired(c rpc.Caller) rpc.Caller {
	if b.config.WAN != nil {
		return c // its packets suffer it
	}
	return b.emulator.Wrap(c)
}

// PacketsAffected returns how many of a WAN's packets a condition has dropped or delayed.
func (b *Bed) PacketsAffected(condition int) uint64 {
	if b.config.WAN == nil {
		return 0
	}
	return b.emulator.Affected()[condition]
}

// ProbeWAN measures the delay that the WAN adds by being slow itself, until ctx
// is done. It reports by how much each probe's round trip was longer than it should have been.
func (b *Bed) ProbeWAN(ctx context.Context, late func(time.Duration)) error {
	return b.wan.probe(ctx, late)
}

// Block returns the id of a name in the owner's collection.
func (b *Bed) Block(name string) proof.BlockID { return proof.NewBlockID(b.Owner.Key(), name) }

// Ask puts one question to a node, past any bad link.
func Ask[R wire.Message](ctx context.Context, b *Bed, to proof.Contact, request wire.Message) (R, error) {
	return rpc.Call[R](rpc.NewLink(ctx, b.Caller), to, request, askTimeout)
}

// AskStewards returns the reply of the first steward that gives one.
func AskStewards[R wire.Message](ctx context.Context, b *Bed, request wire.Message) (reply R, err error) {
	for _, i := range rand.Perm(len(b.Genesis.Stewards)) {
		if reply, err = Ask[R](ctx, b, b.Genesis.Stewards[i].Contact, request); err == nil {
			break
		}
	}
	return reply, err
}

// Locate returns the cohort of a block, as a steward has it now.
func (b *Bed) Locate(ctx context.Context, block proof.BlockID) (*wire.Route, error) {
	located, err := AskStewards[*wire.Located](ctx, b, &wire.Locate{Block: block})
	if err == nil && located.Route == nil {
		err = errors.New("the stewards know of no cohort")
	}
	if err != nil {
		return nil, err
	}
	return located.Route, nil
}

// Cohort returns the peers that are seated for a name now.
func (b *Bed) Cohort(ctx context.Context, name string) ([]*Node, error) {
	route, err := b.Locate(ctx, b.Block(name))
	if err != nil {
		return nil, err
	}
	var members []*Node
	for _, m := range route.Charter.Members {
		members = append(members, b.Node(m.ID))
	}
	return members, nil
}

// Impair puts a condition in force, for this machine's nodes and clients, until lift is called.
func (b *Bed) Impair(ctx context.Context, c netem.Condition) (lift func()) {
	b.changeConditions(ctx, func(all []netem.Condition) []netem.Condition { return append(all, c) })
	return func() {
		b.changeConditions(ctx, func(all []netem.Condition) []netem.Condition {
			return slices.DeleteFunc(all, func(o netem.Condition) bool { return o.ID == c.ID })
		})
	}
}

func (b *Bed) changeConditions(ctx context.Context, change func([]netem.Condition) []netem.Condition) {
	b.mu.Lock()
	b.conditions = change(slices.Clone(b.conditions))
	b.emulator.Set(b.conditions)
	b.mu.Unlock()
	if b.config.WAN != nil {
		return
	}

	// A node that is paused or starting learns of the change when it can.
	ctx, cancel := context.WithTimeout(ctx, askTimeout/4)
	defer cancel()
	each(b.Nodes(), func(n *Node) error {
		return n.Script(ctx, func(s *node.Script) {
			b.mu.Lock()
			defer b.mu.Unlock()
			s.Conditions = b.conditions
		})
	})
}

// Crashes returns an error for each time that a node ended unasked.
func (b *Bed) Crashes() []error {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clone(b.crashes)
}

// Close kills every node. It leaves their folders and logs.
func (b *Bed) Close() {
	for _, network := range b.networks {
		network.Close()
	}
	each(b.Nodes(), func(n *Node) error { n.close(); return nil })
	if b.transport != nil {
		b.transport.Close()
	}
	b.ports.Release()
	b.wan.close()
}

// each calls f on this machine's nodes, all at once.
func each(nodes []*Node, f func(*Node) error) error {
	errs := make([]error, len(nodes))
	var wg sync.WaitGroup
	for i, n := range nodes {
		if n.Local {
			wg.Go(func() { errs[i] = f(n) })
		}
	}
	wg.Wait()
	return errors.Join(errs...)
}
