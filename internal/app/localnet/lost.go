package localnet

import (
	"cmp"
	"errors"
	"slices"

	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/proof"
)

// A LostSteward is a node whose folder lacks the key of whoever was last seated at its address.
type LostSteward struct {
	Name string
	ID   proof.Key // that key, whereas the node's own ID stays the founder's
}

func (n *Network) findLostStewards() {
	var changes []proof.Succession
	for _, node := range n.All(Steward) {
		if g, err := home.Genesis(node.Dir); err == nil && len(g.Successions) > len(changes) {
			changes = g.Successions
		}
	}
	for _, node := range n.All(Steward) {
		key, known := node.key()
		for _, change := range changes {
			// The key comes first, since an earlier release may have moved the port without noting the successor.
			seat := change.Stewards.Seat(key)
			if seat < 0 || key != node.ID && n.Genesis.Stewards.Seat(key) >= 0 { // another founder's key is only a copy
				seat = slices.IndexFunc(change.Stewards, func(s proof.Steward) bool { return s.Consensus == node.Consensus })
			}
			if seat >= 0 {
				node.Successor = change.Stewards[seat].ID
			}
		}
		if id := cmp.Or(node.Successor, node.ID); known && key != id {
			n.LostStewards = append(n.LostStewards, LostSteward{node.Name, id})
		}
	}
}

// key returns the key in the node's folder, or zero if that is missing or damaged. It reports false if the folder cannot be read.
func (node *Node) key() (_ proof.Key, known bool) {
	if home.IsNew(node.Dir) {
		return proof.Key{}, true
	}
	secret, err := home.Identity(node.Dir)
	if err != nil {
		return proof.Key{}, errors.Is(err, home.ErrDamaged)
	}
	return secret.Key(), true
}
