package directory

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// Hosts returns, in the order of their turns, the peers that keep spare copies for a cohort that is stuck in a term.
// Its own members may be among them.
//
// The order is a draw among the cells, and not among the peers' ids, which an attacker could grind. It is new for each
// term. Other peers' coming and going does not change it, so those with different editions still agree on nearly all of it.
func (t *Table) Hosts(prefix proof.Prefix, term proof.Term) (hosts []proof.Contact) {
	type lot struct {
		number uint64
		cell   int
	}
	seed := proof.Digest("lanternpost/hosts", &prefix)
	binary.BigEndian.PutUint64(seed[:], binary.BigEndian.Uint64(seed[:])^uint64(term))
	cells := uint64(max(t.edition.Cells/2, 1))
	// Only the lowest lots need sorting. Each pass takes a band with about twice as many as are wanted.
	band := math.MaxUint64 / cells * min(2*wire.MaxHosts, cells)
	for low, last := uint64(0), false; !last && len(hosts) < wire.MaxHosts; low += band {
		last = low >= math.MaxUint64-band
		var lots []lot
		for cell, dice := 1, rand.NewChaCha8(seed); cell < t.edition.Cells; cell += 2 {
			if number := dice.Uint64(); number >= low && (last || number-low < band) {
				lots = append(lots, lot{number, cell})
			}
		}
		slices.SortStableFunc(lots, func(a, b lot) int { return cmp.Compare(a.number, b.number) })
		for i := 0; i < len(lots) && len(hosts) < wire.MaxHosts; i++ {
			if peer, ok := contactIn(t.cell(lots[i].cell)); ok {
				hosts = append(hosts, peer)
			}
		}
	}
	return hosts
}

// Hosts is [Table.Hosts], with the addresses corrected.
func (r *Replica) Hosts(prefix proof.Prefix, term proof.Term) []proof.Contact {
	hosts := r.Table().Hosts(prefix, term)
	for i := range hosts {
		hosts[i] = r.Correct(hosts[i])
	}
	return hosts
}

// Prefix returns that of a block's cohort.
func (r *Replica) Prefix(block proof.BlockID) proof.Prefix { return r.Table().Prefix(block) }
