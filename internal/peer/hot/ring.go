package hot

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

const (
	// maxCaches can carry over thirty times a cohort's uplinks, and be only a quarter busy.
	maxCaches = 1024
	// fanOut is how many caches get a piece from the cohort, and then from each cache.
	// Three pieces take about as long to leave a peer as one takes to cross a town.
	fanOut = 3
	// A ring is made anew at each multiple of ringLife, so that all peers take up a new directory together.
	ringLife = 10 * time.Second
)

// A ring is the peers that may cache a block, in an order that differs from block to block.
// Each piece's line starts at its own point on the ring, and goes on round it. A ring is never changed.
type ring struct {
	members []proof.Contact // of the block's cohort, which are not on the ring
	caches  []proof.Contact
	seat    int // the peer's own among the members, or -1
	period  time.Time
}

func (n *Node) ring(block proof.BlockID) *ring {
	period := time.Now().Truncate(ringLife)
	if r, ok := n.rings.Get(block); ok && r.period.Equal(period) {
		return r
	}
	r := &ring{period: period}
	r.members, _ = n.Directory.Cohort(block)
	r.seat = indexOf(r.members, n.Self)
	ranks := make(map[proof.Key]proof.Hash)
	for _, peer := range n.Directory.Peers(maxCaches, binary.BigEndian.Uint64(block[len(block)-8:])) {
		if indexOf(r.members, peer.ID) < 0 && !wire.IsHidden(peer) { // a new reader would wait for a connection to each hidden one
			r.caches, ranks[peer.ID] = append(r.caches, peer), proof.Digest("lanternpost/cache", &block, &peer.ID)
		}
	}
	slices.SortFunc(r.caches, func(a, b proof.Contact) int { return bytes.Compare(new(ranks[a.ID])[:], new(ranks[b.ID])[:]) })
	n.rings.Put(block, r)
	n.noteKept()
	return r
}

func indexOf(peers []proof.Contact, id proof.Key) int {
	return slices.IndexFunc(peers, func(c proof.Contact) bool { return c.ID == id })
}

// start returns where a piece's line starts. Reading the index backwards
// spreads the lines around the ring, however many pieces the block has.
func (r *ring) start(index int) int { return int(bits.Reverse8(uint8(index))) * len(r.caches) >> 8 }

// at returns the cache at some place in a piece's line.
func (r *ring) at(index, place int) proof.Contact {
	return r.caches[(r.start(index)+place)%len(r.caches)]
}

// hasTurn reports whether a task with some number falls to this member. It does to just over a third of the members, so one is honest.
func (r *ring) hasTurn(task int) bool {
	members := max(len(r.members), 1)
	return (max(r.seat, 0)+task)%members <= members/3
}

// minds reports whether this member keeps some place in a line up to date. The members
// whose heads name a line's holders mind all of it, or some places would be named by nobody.
func (r *ring) minds(index, place int) bool { return r.hasTurn(index) || r.hasTurn(index+place) }

// toName returns the pieces, of so many, for which this member's heads name holders. Heads go to every reader, so members share that out.
func (r *ring) toName(pieces int) (named wire.PieceSet) {
	for index := range pieces {
		if pieces <= fanOut || r.hasTurn(index) {
			named |= 1 << index
		}
	}
	return named
}

// parent returns the place that feeds another, or -1 if the cohort does.
func parent(place int) int { return place/fanOut - 1 }

// sources returns the caches from which one gets a piece, best first, and then the members. The caches
// are its parent, the parent's siblings and so on up the line, so no two ever wait for each other.
// To spare the cohort, the second and third in a line can take the piece from those before them.
func (r *ring) sources(id proof.Key, index int, sparing bool) (caches, members []proof.Contact) {
	place := 0
	if i := indexOf(r.caches, id); i >= 0 {
		place = (i - r.start(index) + len(r.caches)) % len(r.caches)
	}
	for before := 0; sparing && place < fanOut && before < place; before++ {
		caches = append(caches, r.at(index, before))
	}
	for above := parent(place); above >= 0; above = parent(above) {
		for i := range fanOut {
			caches = append(caches, r.at(index, above-above%fanOut+(above+i)%fanOut))
		}
	}
	first := (index*fanOut + place) % max(len(r.members), 1)
	return caches, slices.Concat(r.members[first:], r.members[:first])
}
