package testbed

import "os"

// A division gives the peers some cores to themselves, so that it is known what they have.
type division struct{ peers, rest cores }

// Confine keeps the running peers to n cores, and the stewards and this process off those.
func (b *Bed) Confine(n int) (err error) {
	d := new(division)
	if d.peers, d.rest, err = splitCores(n); err != nil {
		return err
	}
	b.division.Store(d)
	d.rest.confine(os.Getpid())
	for _, n := range b.Stewards() {
		n.Confine(false)
	}
	for _, n := range b.Peers() {
		n.Confine(true)
	}
	return nil
}

// Confine moves the node to the peers' cores, or to the rest, if they have been divided.
func (n *Node) Confine(withPeers bool) {
	switch d, l := n.bed.division.Load(), n.life(); {
	case d == nil || l == nil:
	case withPeers:
		d.peers.confine(l.Pid)
	default:
		d.rest.confine(l.Pid)
	}
}
