package ledger

import (
	"cmp"
	"iter"
	"math/bits"
	"math/rand/v2"
	"slices"

	"lanternpost.org/lanternpost/proof"
)

// A point is a place on the ring: the first 64 bits of an id.
type point = uint64

// points yields p's places on the ring, which follow from its lot and so never change.
func (p *peer) points() iter.Seq[point] {
	return func(yield func(point) bool) {
		dice := rand.NewChaCha8(p.lot)
		for range p.onRing {
			if !yield(dice.Uint64()) {
				return
			}
		}
	}
}

// A ring holds peers in order of their points, as in consistent hashing.
// It is kept in buckets by a point's first bits, so that adding a peer moves few others.
type ring struct {
	buckets [][]virtualNode // a power of two of them
	points  int
}

// bucketPoints is the most that a bucket holds on average.
const bucketPoints = 64

// newRing returns an empty ring with the buckets for twice so many points.
func newRing(points int) ring {
	return ring{buckets: make([][]virtualNode, 1<<bits.Len(uint(2*points/bucketPoints)))}
}

func (r *ring) bucketOf(at point) int {
	bucket, _ := bits.Mul64(at, uint64(len(r.buckets)))
	return int(bucket)
}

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
func (r *ring) find(n virtualNode) (bucket, i int) {
	bucket = r.bucketOf(n.at)
	i, _ = slices.BinarySearchFunc(r.buckets[bucket], n, virtualNode.compare)
	return bucket, i
}

// set leaves p with so many points on the ring.
func (r *ring) set(p *peer, points int) {
	had := p.onRing
	if points == had {
		return
	}
	if old := *r; r.points+points-had > bucketPoints*len(r.buckets) {
		*r = newRing(old.points + points)
		for _, nodes := range old.buckets {
			for _, n := range nodes {
				r.insert(n)
			}
		}
	}
	dice := rand.NewChaCha8(p.lot)
	for k := range max(had, points) {
		if n := (virtualNode{dice.Uint64(), p}); k >= had {
			r.insert(n)
		} else if k >= points {
			r.delete(n)
		}
	}
	p.onRing = points
}

func (r *ring) delete(n virtualNode) {
	bucket, i := r.find(n)
	r.buckets[bucket], r.points = slices.Delete(r.buckets[bucket], i, i+1), r.points-1
}

func (r *ring) insert(n virtualNode) {
	bucket, i := r.find(n)
	r.buckets[bucket], r.points = slices.Insert(r.buckets[bucket], i, n), r.points+1
}

// rebuild gives every peer its number of points.
func (r *ring) rebuild(peers []*peer, points func(*peer) int) {
	for _, p := range peers {
		r.set(p, points(p))
	}
}

// from goes once round the ring from a point, and yields a peer at each of its points.
func (r *ring) from(at point) iter.Seq[*peer] {
	return func(yield func(*peer) bool) {
		first, i := r.find(virtualNode{at: at})
		for k := range len(r.buckets) + 1 {
			nodes := r.buckets[(first+k)&(len(r.buckets)-1)]
			switch k {
			case 0:
				nodes = nodes[i:]
			case len(r.buckets):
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

// isNear reports whether p is among the first n distinct peers from a point on.
func (r *ring) isNear(p *peer, at point, n int) bool {
	before := make([]*peer, 0, candidatesPerSeat*proof.MaxSigners)
	for q := range r.from(at) {
		if q == p {
			return true
		}
		if !slices.Contains(before, q) {
			if before = append(before, q); len(before) == n {
				break
			}
		}
	}
	return false
}
