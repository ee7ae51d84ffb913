package localnet

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"

	"lanternpost.org/lanternpost/internal/steward"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/proof"
)

// A LostSteward is a node that cannot serve as whoever was last seated at its address.
type LostSteward struct {
	Name string
	ID   proof.Key // that key, whereas the node's own ID stays the founder's
	Why  error
}

var errNoKey = errors.New("has lost its key")

func (n *Network) findLostStewards() {
	// A steward's genesis stays as it is from its first change of council on, so it has the addresses of that time.
	kept := n.Genesis
	for _, node := range n.All(Steward) {
		if g, err := home.Genesis(node.Dir); err == nil && len(g.Successions) > len(n.changes) {
			kept, n.changes, n.knowing = g, g.Successions, node.Dir
		}
	}
	faults := make(map[*Node]error)
	for _, node := range n.All(Steward) {
		key, err := node.key()
		n.findSuccessor(node, key, kept.Stewards)
		if err != nil {
			faults[node] = fmt.Errorf("cannot read its key (%w)", err)
		} else if key != node.seated() {
			faults[node] = errNoKey
		}
	}
	for _, node := range n.All(Steward) {
		if why := faults[node]; why != nil {
			n.Miss(node, why)
		}
	}
}

// findSuccessor follows a node's seat from the founders through the changes of council. Its folder has the given key, or none.
func (n *Network) findSuccessor(node *Node, key proof.Key, founders proof.Council) {
	at := func(c proof.Council, addr string) int {
		return slices.IndexFunc(c, func(s proof.Steward) bool { return s.Consensus == addr })
	}
	noted, before := node.Successor, founders
	var last proof.Steward // who has had the node's seat most recently
	if seat := founders.Seat(node.ID); seat >= 0 {
		last = founders[seat]
	}
	for _, change := range n.changes {
		// The key comes first, since an earlier release may have moved the port without noting the successor.
		seat := change.Stewards.Seat(key)
		if seat < 0 || key != node.ID && n.Genesis.Stewards.Seat(key) >= 0 { // another founder's key is only a copy
			seat = at(change.Stewards, node.Consensus)
		}
		if seat < 0 {
			seat = change.Stewards.Seat(noted)
		}
		if seat < 0 {
			seat = change.Stewards.Seat(last.ID)
		}
		// With the key lost and the port moved, the successor is the newcomer who took the address that the seat had.
		if heir := at(change.Stewards, last.Consensus); seat < 0 && heir >= 0 && before.Seat(change.Stewards[heir].ID) < 0 {
			seat = heir
		}
		if before = change.Stewards; seat >= 0 {
			last = change.Stewards[seat]
			node.Successor = last.ID
		}
	}
}

// seated returns the key of whoever was last seated as a node.
func (node *Node) seated() proof.Key { return cmp.Or(node.Successor, node.ID) }

// key returns the key in the node's folder, or zero if that is missing or damaged.
func (node *Node) key() (proof.Key, error) {
	if home.IsNew(node.Dir) {
		return proof.Key{}, nil
	}
	secret, err := home.Identity(node.Dir)
	if errors.Is(err, home.ErrDamaged) {
		return proof.Key{}, nil
	} else if err != nil {
		return proof.Key{}, err
	}
	return secret.Key(), nil
}

// Miss adds a steward that cannot serve to LostStewards or to AwaitedStewards, unless it is in one already. Its folder is left as it is.
func (n *Network) Miss(node *Node, why error) {
	if n.isMissed(node) {
		return
	}
	lost := LostSteward{node.Name, node.seated(), why}
	if err := n.checkExcusable(node); err != nil {
		lost.Why = fmt.Errorf("%w, and %w", why, err)
		n.AwaitedStewards = append(n.AwaitedStewards, lost)
	} else {
		n.LostStewards = append(n.LostStewards, lost)
	}
}

func (n *Network) isMissed(node *Node) bool {
	return slices.ContainsFunc(slices.Concat(n.LostStewards, n.AwaitedStewards), func(s LostSteward) bool { return s.Name == node.Name })
}

// Council returns the present council.
func (n *Network) Council() proof.Council {
	if len(n.changes) == 0 {
		return n.Genesis.Stewards
	}
	return n.changes[len(n.changes)-1].Stewards
}

// HasRetired reports whether a steward is known to have had a seat, and has none now. One of whom no council knows may be in a later one.
func (n *Network) HasRetired(id proof.Key) bool {
	served := n.Genesis.Stewards.Seat(id) >= 0 || slices.ContainsFunc(n.changes, func(c proof.Succession) bool { return c.Stewards.Seat(id) >= 0 })
	return served && n.Council().Seat(id) < 0
}

// CheckCouncil says why the ledger cannot go on, if a steward is awaited or the present council has no quorum
// without those that are missed. A member that runs elsewhere is taken to serve.
func (n *Network) CheckCouncil() error {
	var missed []string
	for _, s := range slices.Concat(n.AwaitedStewards, n.LostStewards) {
		if !n.HasRetired(s.ID) {
			missed = append(missed, fmt.Sprintf("%s %v", s.Name, s.Why))
		}
	}
	if council := n.Council(); len(council)-len(missed) < council.Quorum() {
		return fmt.Errorf("too few stewards can serve: %s", strings.Join(missed, "; "))
	} else if len(n.AwaitedStewards) > 0 {
		return errors.New(strings.Join(missed[:len(n.AwaitedStewards)], "; "))
	}
	return nil
}

// GenesisFor returns the genesis file to start a node with. A steward refuses to go on without one that it has never
// heard of, so if any is lost, a backup from before a change of council gets the file of a steward that knows of it.
func (n *Network) GenesisFor(node *Node) string {
	if node.Role == Steward && len(n.LostStewards) > 0 && len(n.changes) > 0 {
		own, err := home.Genesis(node.Dir)
		if err == nil && len(own.Successions) < len(n.changes) || errors.Is(err, home.ErrNoGenesis) && !n.isMissed(node) {
			return home.GenesisPath(n.knowing)
		}
	}
	return n.GenesisPath()
}

// checkExcusable returns an error if the others might begin a second history without a steward. A vote on a block follows
// a quorum's votes on the one before. So if none of the others has got that far, they have come back from backups.
func (n *Network) checkExcusable(node *Node) error {
	if n.HasRetired(node.seated()) {
		return nil // nobody waits for it
	}
	own, err := steward.LastVoted(node.Dir, node.seated())
	if err != nil && !errors.Is(err, syscall.ENOTDIR) {
		return fmt.Errorf("may have more of the ledger than the others (%w)", err)
	} else if key, _ := node.key(); own == 0 && key == node.seated() && !home.Unused(node.Dir) { // the record may be on a disk that is away
		return errors.New("may have more of the ledger than the others (the record of its last vote is missing or damaged)")
	}
	var reached int64
	for _, other := range n.All(Steward) {
		if other != node && !n.isMissed(other) {
			block, _ := steward.LastVoted(other.Dir, other.seated()) // one that cannot be read shows nothing
			reached = max(reached, block)
		}
	}
	if own > reached+1 {
		return fmt.Errorf("has voted on block %d, where no other that can serve is past block %d", own, reached)
	}
	return nil
}

// HasWitness reports whether any peer may hold an epoch, by which it could show that the stewards have come back from backups.
func (n *Network) HasWitness() bool {
	return slices.ContainsFunc(n.All(Peer), func(peer *Node) bool { return home.MayWitness(peer.Dir) })
}

// GonePeers returns the ids of the peers whose folders have been found gone, at this start or an earlier one, and have not been put back.
func (n *Network) GonePeers() (gone []proof.Key) {
	peers := n.All(Peer)
	for _, peer := range peers {
		gone = append(gone, peer.Former...)
	}
	return slices.DeleteFunc(gone, func(id proof.Key) bool {
		return slices.ContainsFunc(peers, func(peer *Node) bool { return peer.ID == id })
	})
}
