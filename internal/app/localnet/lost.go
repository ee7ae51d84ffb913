package localnet

import (
	"cmp"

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
		for _, change := range changes {
			for _, seated := range change.Stewards {
				if seated.Consensus == node.Consensus {
					node.Successor = seated.ID
				}
			}
		}
		if id := cmp.Or(node.Successor, node.ID); node.hasLostKey(id) {
			n.LostStewards = append(n.LostStewards, LostSteward{node.Name, id})
		}
	}
}

// hasLostKey reports whether the node's folder has been emptied, or has another key. A folder that is merely damaged may yet be mended.
func (node *Node) hasLostKey(id proof.Key) bool {
	if home.IsNew(node.Dir) {
		return true
	}
	secret, err := home.Identity(node.Dir)
	return err == nil && secret.Key() != id
}
