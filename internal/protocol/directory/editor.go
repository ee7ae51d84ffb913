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
	free  []int             // the peers' cells that have been emptied, in order
}

// NewEditor returns an editor that goes on from t.
func NewEditor(t *Table) *Editor {
	e := &Editor{table: t, cells: make(map[proof.Key]int)}
	for c := range t.changes(0, 0) {
		if peer, ok := contactIn(c); ok {
			e.cells[peer.ID] = c.Index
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
			former, _ := e.table.Cohort(p.First())
			for _, peer := range former {
				if index, listed := e.cells[peer.ID]; listed && !roll.Seated(peer.ID) {
					at, _ := slices.BinarySearch(e.free, index)
					e.free = slices.Insert(e.free, at, index)
					delete(e.cells, peer.ID)
					written = append(written, record.Cell{Index: index, Term: ch.Term})
				}
			}
		}
	}
	for _, ch := range charters {
		r := row{prefixBits: ch.Prefix.Len}
		for _, member := range ch.Members {
			_, listed := e.cells[member.ID]
			index, value := e.cellFor(member.ID), codec.Encode(new(roll.Contact(member.ID)))
			if !listed || !bytes.Equal(e.table.cell(index).Value, value) {
				written = append(written, record.Cell{Index: index, Term: ch.Term, Value: value})
			}
			r.members = append(r.members, index)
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
	e.cells[id] = index
	return index
}
