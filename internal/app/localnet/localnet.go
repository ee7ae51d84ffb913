// Package localnet founds a network in a folder and runs each of its nodes as
// a process on loopback.
//
//	genesis.json   the network's genesis
//	layout.json    its nodes and their ports, from which it resumes
//	network.json   the same for scripts, with process ids; written once it serves
//	home/          a client's home, whose key is also the network's inviter
//	steward-1/ …   a home for each node
//	logs/          each node's output
package localnet

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/base/ports"
	"lanternpost.org/lanternpost/internal/protocol/steward/ledger"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/transport"
	"lanternpost.org/lanternpost/proof"
)

const (
	maxSeeds  = 32
	stopGrace = 5 * time.Second
)

// A Role is the daemon that a node runs.
type Role string

const (
	Peer    Role = "peer"
	Steward Role = "steward"
)

// A Node is one peer or steward.
type Node struct {
	Role      Role      `json:"role"`
	ID        proof.Key `json:"id"`
	Name      string    `json:"name"`                // of its folder, such as "peer-3"
	Listen    string    `json:"listen"`              // host:port
	Consensus string    `json:"consensus,omitempty"` // host:port, for a steward

	Dir     string   `json:"-"`
	Argv    []string `json:"-"` // what starts it again
	Process *Process `json:"-"` // of its latest start; nil before the first

	Successor proof.Key   `json:"successor,omitzero"` // who has taken a steward's seat; it is kept since the address can change
	Former    []proof.Key `json:"former,omitempty"`   // the ids that a peer had, whose folders were found gone
}

func (node *Node) contact() (proof.Contact, error) {
	addrs, err := transport.Multiaddrs(node.Listen)
	return proof.Contact{ID: node.ID, Addrs: addrs}, err
}

// Seal completes a genesis with the stewards among nodes, and the first few
// peers as seeds. Only the stewards' keys bear on the network's id, so sealing
// again moves a network to new addresses.
func Seal(g *proof.Genesis, nodes []*Node) error {
	g.Stewards, g.Seeds = nil, nil
	for _, node := range nodes {
		contact, err := node.contact()
		if err != nil {
			return err
		}
		if node.Role == Steward {
			g.Stewards = append(g.Stewards, proof.Steward{Contact: contact, Consensus: node.Consensus})
		} else if len(g.Seeds) < maxSeeds {
			g.Seeds = append(g.Seeds, contact)
		}
	}
	return g.Seal()
}

// A Network is a folder of nodes. It is not safe for concurrent use, except
// that different nodes may be started at once.
type Network struct {
	Dir     string // absolute
	Genesis *proof.Genesis
	Owner   proof.Secret // of Home: the inviter, and the first collection's owner
	Nodes   []*Node      // stewards first

	LostStewards    []LostSteward // the others go on without these
	AwaitedStewards []LostSteward // and wait for these, whose folders may have more of the ledger

	changes []proof.Succession // of council, as far as any steward's folder knew when the network was opened
	knowing string             // that folder

	ports     ports.Pool
	PeersGone bool // the stewards have heard every peer that is left, and are not to wait for the rest

	lock  io.Closer // on the folder
	claim io.Closer // on the network's id; nil until that is known
}

// A Plan says what network to found.
type Plan struct {
	Peers, Stewards       int
	CohortSize, Threshold int
	SeatsPerPeer          int
	Timing                proof.Timing
	Rules                 int // the ledger's level at the founding; zero for the newest
}

// DefaultPlan returns the usual cohorts and short timings, with cohorts
// shrunk if there are too few peers to fill them.
func DefaultPlan(peers, stewards int) Plan {
	n := min(peers, 7)
	return Plan{Peers: peers, Stewards: stewards, CohortSize: n, Threshold: n - (n-1)/3, SeatsPerPeer: 12, Timing: proof.LocalTiming()}
}

// Open resumes the network in dir or, if there is none, founds one by plan.
// No node is running when it returns. It gives [ErrTwin] while a copy of the folder runs.
func Open(dir string, plan Plan) (n *Network, err error) {
	n = new(Network)
	if n.Dir, err = filepath.Abs(dir); err != nil {
		return nil, err
	}
	if n.lock, err = home.Lock(n.Dir); err != nil {
		return nil, err
	}
	if err := n.open(plan); err != nil {
		n.Close()
		return nil, err
	}
	return n, nil
}

func (n *Network) open(plan Plan) error {
	if err := os.Remove(n.ManifestPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var err error
	if n.Owner, err = home.Identity(n.Home()); err != nil {
		return err
	}
	home.NoteRegistered(n.Home()) // the network registers its own owner
	n.Genesis, err = home.Genesis(n.Dir)
	switch {
	case errors.Is(err, home.ErrNoGenesis):
		err = n.found(plan)
	case err == nil:
		err = n.resume()
	}
	if err == nil {
		err = Seal(n.Genesis, n.Nodes)
	}
	if err == nil && n.claim == nil { // a new network has its id only now
		n.claim, err = claim(n.Genesis.Network)
	}
	if err == nil {
		err = n.saveLayout()
	}
	if err == nil {
		err = home.SetGenesis(n.Home(), n.Genesis)
	}
	if err != nil {
		return err
	}
	return home.SetGenesis(n.Dir, n.Genesis)
}

func (n *Network) found(plan Plan) error {
	if _, err := os.Stat(home.GenesisPath(n.Home())); err == nil {
		return fmt.Errorf("%w: %s is missing; copy it from %s", home.ErrDamaged, n.GenesisPath(), n.Home())
	}
	n.Genesis = &proof.Genesis{
		Name: "local", Created: proof.At(time.Now()), Inviters: []proof.Key{n.Owner.Key()},
		CohortSize: plan.CohortSize, Threshold: plan.Threshold, FoundingPeers: plan.Peers,
		SeatsPerPeer: plan.SeatsPerPeer, Timing: plan.Timing, Rules: cmp.Or(plan.Rules, ledger.Rules),
	}
	for i := range plan.Stewards + plan.Peers {
		role := Peer
		if i < plan.Stewards {
			role = Steward
		}
		if _, err := n.add(role); err != nil {
			return err
		}
	}
	return nil
}

func (n *Network) resume() (err error) {
	if n.claim, err = claim(n.Genesis.Network); err != nil {
		return err
	}
	file, err := os.ReadFile(n.layoutPath())
	if err == nil {
		err = json.Unmarshal(file, &n.Nodes)
	}
	if err != nil {
		return fmt.Errorf("%w: %s: %w", home.ErrDamaged, n.layoutPath(), err)
	}
	for _, node := range n.Nodes {
		node.Dir = filepath.Join(n.Dir, node.Name)
		if node.Role != Peer {
			continue
		}
		// A peer whose folder is gone comes back as a new one. A damaged one will say so itself.
		if secret, err := home.Identity(node.Dir); err == nil && secret.Key() != node.ID {
			node.ID, node.Former = secret.Key(), append(node.Former, node.ID)
		}
	}
	n.findLostStewards()
	n.Stop() // whatever an earlier run left behind
	var moved []*string
	var displaced []*Node
	for _, node := range n.Nodes {
		for _, addr := range node.addrs() {
			if n.ports.Retake(*addr) {
				continue
			}
			// A change of council is signed, with its addresses. Such a steward cannot start until its port is free, and is missed like any other.
			if displaced = append(displaced, node); len(n.changes) == 0 || n.Council().Seat(node.seated()) < 0 {
				moved = append(moved, addr)
			}
		}
	}
	if err := n.checkNotRunning(slices.Compact(displaced), twinPatience); err != nil {
		return err
	}
	return n.take(moved)
}

func (n *Network) add(role Role) (*Node, error) {
	node := &Node{Role: role, Name: fmt.Sprintf("%s-%d", role, len(n.All(role))+1)}
	node.Dir = filepath.Join(n.Dir, node.Name)
	secret, err := home.Identity(node.Dir)
	if err == nil && role == Steward {
		err = home.MarkUnused(node.Dir)
	}
	if err != nil {
		return nil, err
	}
	node.ID = secret.Key()
	n.Nodes = append(n.Nodes, node)
	return node, n.take(node.addrs())
}

func (node *Node) addrs() []*string {
	if node.Role == Steward {
		return []*string{&node.Listen, &node.Consensus}
	}
	return []*string{&node.Listen}
}

func (n *Network) take(addrs []*string) (err error) {
	for _, addr := range addrs {
		if *addr, err = n.ports.Take(); err != nil {
			return err
		}
	}
	return nil
}

// All returns the nodes that have a role.
func (n *Network) All(role Role) []*Node {
	var nodes []*Node
	for _, node := range n.Nodes {
		if node.Role == role {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (n *Network) Home() string              { return HomeOf(n.Dir) }
func (n *Network) GenesisPath() string       { return home.GenesisPath(n.Dir) }
func (n *Network) ManifestPath() string      { return filepath.Join(n.Dir, manifestName) }
func (n *Network) LogPath(node *Node) string { return filepath.Join(n.Dir, "logs", node.Name+".log") }
func (n *Network) layoutPath() string        { return home.LayoutPath(n.Dir) }
func (n *Network) saveLayout() error         { return writeJSON(n.layoutPath(), n.Nodes) }

// HomeOf returns the client's home of the network in dir.
func HomeOf(dir string) string { return filepath.Join(dir, "home") }

// Start runs cmd as node. Nothing restarts it if it dies.
func (n *Network) Start(node *Node, cmd *exec.Cmd) error {
	process, err := Start(cmd, n.LogPath(node))
	if err != nil {
		return fmt.Errorf("start %s: %w", node.Name, err)
	}
	node.Argv, node.Process = cmd.Args, process
	return nil
}

// StopStewards stops the stewards that this has started and that still run, and returns them.
func (n *Network) StopStewards() (stopped []*Node) {
	var wg sync.WaitGroup
	for _, node := range n.All(Steward) {
		select {
		case <-node.Process.Exited():
		default:
			stopped = append(stopped, node)
			wg.Go(func() { node.Process.Stop(stopGrace) })
		}
	}
	wg.Wait()
	return stopped
}

// Stop stops every node, also one that somebody else has started again.
func (n *Network) Stop() {
	var wg sync.WaitGroup
	for _, node := range n.Nodes {
		wg.Go(func() {
			if node.Process != nil {
				node.Process.Stop(stopGrace)
			}
			if node.Dir != "" {
				stopHolder(node.Dir, stopGrace)
			}
		})
	}
	wg.Wait()
}

// Close stops every node and gives up the folder and the ports.
func (n *Network) Close() {
	n.Stop()
	n.ports.Release()
	if n.claim != nil {
		n.claim.Close()
	}
	n.lock.Close()
}
