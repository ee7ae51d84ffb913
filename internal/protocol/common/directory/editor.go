package directory

import (
	"bytes"
	"slices"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// An Editor writes the editions of the directory. What it writes depends only on the table
// that it starts from and on what it is told, so all stewards write the same.
type Editor struct {
	table *Table
	cells map[proof.Key]int // of the peers that are listed
	ids   map[int]proof.Key // of those, by cell
	free  []int             // the peers' cells that have been emptied, in order
}

// NewEditor returns an editor that goes on from t.
func NewEditor(t *Table) *Editor {
	e := &Editor{table: t, cells: make(map[proof.Key]int), ids: make(map[int]proof.Key)}
	for c := range t.changes(0, 0) {
		if peer, ok := contactIn(c); ok {
			e.cells[peer.ID], e.ids[c.Index] = c.Index, peer.ID
		} else if c.Index%2 == 1 {
			e.free = append(e.free, c.Index)
		}
	}
	return e
}

// Table returns the latest edition.
func (e *Editor) Table() *Table { return e.table }

// A Roll is what the ledger knows of peers once it has issued some charters.
type Roll interface {
	Contact(id proof.Key) proof.Contact
	Seated(id proof.Key) bool
}

// Publish makes the next edition from the charters of one epoch. It lists their members
// at their present addresses, and drops the peers that they leave without a seat.
func (e *Editor) Publish(charters []*proof.Charter, roll Roll) {
	var written []record.Cell
	for _, ch := range charters {
		_, high := ch.Prefix.Halves() // which had members of its own, if the charter is a merger's
		for _, p := range []proof.Prefix{ch.Prefix, high} {
			former, _ := e.table.row(p.First())
			for _, index := range former.members {
				if id, listed := e.ids[index]; listed && !roll.Seated(id) {
					at, _ := slices.BinarySearch(e.free, index)
					e.free = slices.Insert(e.free, at, index)
					delete(e.cells, id)
					delete(e.ids, index)
					written = append(written, record.Cell{Index: index, Term: ch.Term})
				}
			}
		}
	}
	current := make(map[int]bool) // the peers' cells that have been looked at
	for _, ch := range charters {
		r := row{prefixBits: ch.Prefix.Len}
		for _, member := range ch.Members {
			_, listed := e.cells[member.ID]
			index := e.cellFor(member.ID)
			if r.members = append(r.members, index); current[index] {
				continue
			}
			current[index] = true
			if value := codec.Encode(new(roll.Contact(member.ID))); !listed || !bytes.Equal(e.table.cell(index).Value, value) {
				written = append(written, record.Cell{Index: index, Term: ch.Term, Value: value})
			}
		}
		written = append(written, record.Cell{Index: cellOf(ch.Prefix), Term: ch.Term, Value: codec.Encode(&r)})
	}
	e.table = e.table.with(written)
}

// cellFor returns a peer's cell, and gives a newcomer the lowest that is free.
func (e *Editor) cellFor(id proof.Key) int {
	index, listed := e.cells[id]
	switch {
	case listed:
		return index
	case len(e.free) > 0:
		index, e.free = e.free[0], e.free[1:]
	default:
		index = 2*len(e.cells) + 1
	}
	e.cells[id], e.ids[index] = index, id
	return index
}
