package ledger

import (
	"cmp"
	"iter"
	"math/rand/v2"
	"slices"
)

// pointsPerPeer is how many points each peer has on the ring. It is a little
// over a peer's usual number of seats, so that it meets other peers in each.
const pointsPerPeer = 16

// A point is a place on the ring: the first 64 bits of an id.
type point = uint64

// points yields p's places on the ring, which follow from its lot and so never change.
func (p *peer) points() iter.Seq[point] {
	return func(yield func(point) bool) {
		dice := rand.NewChaCha8(p.lot)
		for range pointsPerPeer {
			if !yield(dice.Uint64()) {
				return
			}
		}
	}
}

// A ring holds peers in order of their points, as in consistent hashing.
// It is kept in buckets by a point's first byte, so that adding a peer moves few others.
type ring [256][]virtualNode

type virtualNode struct {
	at   point
	peer *peer
}

// compare orders peers that share a point by id, so that it does not matter who was added first.
func (n virtualNode) compare(o virtualNode) int {
	if n.at != o.at || o.peer == nil {
		return cmp.Compare(n.at, o.at)
	}
	return n.peer.ID.Compare(o.peer.ID)
}

// find returns where n belongs. Without a peer, that is before all others at its point.
func (r *ring) find(n virtualNode) (bucket uint8, i int) {
	bucket = uint8(n.at >> 56)
	i, _ = slices.BinarySearchFunc(r[bucket], n, virtualNode.compare)
	return bucket, i
}

func (r *ring) add(p *peer) {
	for at := range p.points() {
		bucket, i := r.find(virtualNode{at, p})
		r[bucket] = slices.Insert(r[bucket], i, virtualNode{at, p})
	}
}

func (r *ring) remove(p *peer) {
	for at := range p.points() {
		bucket, i := r.find(virtualNode{at, p})
		r[bucket] = slices.Delete(r[bucket], i, i+1)
	}
}

// from goes once round the ring from a point, and yields a peer at each of its points.
func (r *ring) from(at point) iter.Seq[*peer] {
	return func(yield func(*peer) bool) {
		first, i := r.find(virtualNode{at: at})
		for k := range len(r) + 1 {
			nodes := r[first+uint8(k)]
			switch k {
			case 0:
				nodes = nodes[i:]
			case len(r):
				nodes = nodes[:i]
			}
			for _, n := range nodes {
				if !yield(n.peer) {
					return
				}
			}
		}
	}
}

// nearest returns the first n distinct peers from a point on, or all if there are fewer.
func (r *ring) nearest(at point, n int) []*peer {
	peers := make([]*peer, 0, n)
	for p := range r.from(at) {
		if len(peers) == n {
			break
		}
		if !slices.Contains(peers, p) {
			peers = append(peers, p)
		}
	}
	return peers
}
