// Package directory says who sits in every cohort and where those peers are, in so few
// bytes that every peer holds all of it. A reader can then ask any peer the way.
//
// The ledger writes a [Table] through an [Editor], and puts its hash in an epoch. Peers
// copy the changes from each other into a [Replica], and check them against that hash.
// A peer that moves signs its new address itself, so that needs no steward.
//
// To a reader all of this is only a hint. What it believes is the charter that the members show.
package directory

import (
	"crypto/sha256"
	"iter"
	"math"
	"math/bits"
	"slices"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// pageCells balances the two costs of a change, which are to hash its page and to hash the list of pages.
const pageCells = 64

// A Table is one edition of the directory. It is never changed: a later edition
// shares the pages that it has in common with this one. The zero Table is empty.
//
// It is an array of cells. The even ones hold cohorts, and the odd ones peers.
type Table struct {
	edition record.Edition
	pages   []*page // nil where no cell was ever written
}

// A page is kept in its encoding, which takes a fraction of the memory of its decoded cells.
type page struct {
	encoded []byte
	hash    proof.Hash
	newest  proof.Term
}

// newPage copies the encoding of some cells.
func newPage(encoded []byte) *page {
	p := &page{encoded: slices.Clone(encoded), hash: sha256.Sum256(encoded)}
	for c := range p.cells {
		p.newest = max(p.newest, c.Term)
	}
	return p
}

// cells yields the page's cells in order. It makes no list of them, since garbage
// that is mixed with the pages would keep twice their size resident.
func (p *page) cells(yield func(record.Cell) bool) {
	if p != nil {
		_ = codec.Decode(p.encoded, scan(yield)) // a damaged page has the wrong hash
	}
}

type scan func(record.Cell) bool

func (yield scan) Code(c *codec.Coder) {
	var count int
	codec.Uint(c, &count)
	for range min(count, pageCells) {
		var cell record.Cell
		if cell.Code(c); !yield(cell) {
			return
		}
	}
}

type cellList []record.Cell

func (l *cellList) Code(c *codec.Coder) { codec.List(c, (*[]record.Cell)(l), pageCells) }

func (l cellList) find(index int) (int, bool) {
	return slices.BinarySearchFunc(l, index, func(c record.Cell, index int) int { return c.Index - index })
}

// Edition names the table.
func (t *Table) Edition() record.Edition { return t.edition }

// cell returns a cell, which is empty if it was never written.
func (t *Table) cell(index int) record.Cell {
	if index/pageCells < len(t.pages) {
		for c := range t.pages[index/pageCells].cells {
			if c.Index == index {
				return c
			} else if c.Index > index {
				break
			}
		}
	}
	return record.Cell{Index: index}
}

// changes yields in order the cells, from an index on, that were written after a term.
func (t *Table) changes(after proof.Term, from int) iter.Seq[record.Cell] {
	return func(yield func(record.Cell) bool) {
		for _, p := range t.pages[min(from/pageCells, len(t.pages)):] {
			if p == nil || p.newest <= after {
				continue
			}
			for c := range p.cells {
				if c.Index >= from && c.Term > after && !yield(c) {
					return
				}
			}
		}
	}
}

// with returns the table that results from writing cells, of which the last for each index counts.
func (t *Table) with(written []record.Cell) *Table {
	next := &Table{pages: slices.Clone(t.pages)}
	slices.SortStableFunc(written, func(a, b record.Cell) int { return a.Index - b.Index })
	var cells cellList
	var encoded []byte
	for len(written) > 0 {
		n := written[0].Index / pageCells
		next.pages = append(next.pages, make([]*page, max(n+1-len(next.pages), 0))...)
		cells = slices.AppendSeq(cells[:0], next.pages[n].cells)
		for ; len(written) > 0 && written[0].Index/pageCells == n; written = written[1:] {
			if i, ok := cells.find(written[0].Index); ok {
				cells[i] = written[0]
			} else {
				cells = slices.Insert(cells, i, written[0])
			}
		}
		encoded = codec.Append(encoded[:0], &cells)
		next.pages[n] = newPage(encoded)
	}
	next.name()
	return next
}

// name works out the edition from the pages.
func (t *Table) name() {
	e, root := &t.edition, sha256.New()
	for _, p := range t.pages {
		if p != nil {
			root.Write(p.hash[:])
			e.Term, e.Bytes = max(e.Term, p.newest), e.Bytes+len(p.encoded)
		}
	}
	e.Cells, e.Root = len(t.pages)*pageCells, proof.Hash(root.Sum(nil))
}

// Code lists the pages as they are encoded already.
func (t *Table) Code(c *codec.Coder) {
	codec.ListFunc(c, &t.pages, record.MaxCells/pageCells, func(p **page) {
		var encoded []byte
		if *p != nil {
			encoded = (*p).encoded
		}
		if c.Bytes(&encoded, math.MaxInt32); *p == nil && encoded != nil {
			*p = newPage(encoded)
		}
	})
	if len(t.pages) > 0 && t.edition.Cells == 0 { // it has just been decoded
		t.name()
	}
}

// replyBytes bounds the cells in one reply, and again the addresses. Four such take a second on the slowest line that a peer may have.
const replyBytes = 256 << 10

// Answer returns the cells that a request asks for. Anchor is called only if there are any.
func (t *Table) Answer(m *wire.FetchDirectory, anchor func() (proof.Anchor, error)) (*wire.Directory, error) {
	reply, bytes := new(wire.Directory), 0
	if t.edition.Term <= m.After {
		return reply, nil
	}
	for c := range t.changes(m.After, m.From) {
		if bytes += len(c.Value); bytes > replyBytes || len(reply.Cells) == wire.MaxDirectoryCells {
			reply.Next = c.Index
			break
		}
		reply.Cells = append(reply.Cells, c)
	}
	a, err := anchor()
	reply.Edition = &record.SignedEdition{Edition: t.edition, Anchor: a}
	return reply, err
}

// A row is the value of a cohort's cell.
type row struct {
	prefixBits uint8
	members    []int // their cells, in the order of their seats
}

func (r *row) Code(c *codec.Coder) {
	codec.Uint(c, &r.prefixBits)
	codec.ListFunc(c, &r.members, proof.MaxSigners, func(cell *int) { codec.Uint(c, cell) })
}

// cellOf reads a prefix backwards, so that the cohorts of any depth fill the start of the array.
// A prefix shares its cell with its lower half.
func cellOf(p proof.Prefix) int { return 2 * int(bits.Reverse64(p.Bits)) }

// row returns the newest row that covers a block. One from before a merge stays in the table, and loses by its term.
func (t *Table) row(block proof.BlockID) (newest row, term proof.Term) {
	for n, last := uint8(0), -1; n <= proof.MaxPrefixBits; n++ {
		index := cellOf(block.Prefix(n))
		if index == last {
			continue
		}
		last = index
		var r row
		if c := t.cell(index); c.Term > term && codec.Decode(c.Value, &r) == nil && cellOf(block.Prefix(r.prefixBits)) == index {
			newest, term = r, c.Term
		}
	}
	return newest, term
}

// contactIn returns the peer in a cell, if there is one.
func contactIn(c record.Cell) (peer proof.Contact, ok bool) {
	ok = c.Index%2 == 1 && codec.Decode(c.Value, &peer) == nil
	return peer, ok
}

// peers yields the peers and their cells, from an index on.
func (t *Table) peers(from int) iter.Seq2[record.Cell, proof.Contact] {
	return func(yield func(record.Cell, proof.Contact) bool) {
		for c := range t.changes(0, from) {
			if peer, ok := contactIn(c); ok && !yield(c, peer) {
				return
			}
		}
	}
}

// Prefix returns that of a block's cohort.
func (t *Table) Prefix(block proof.BlockID) proof.Prefix {
	r, _ := t.row(block)
	return block.Prefix(r.prefixBits)
}

// Cohort returns the members of a block's cohort in the order of their seats, and its term. That is zero if there is none.
func (t *Table) Cohort(block proof.BlockID) (members []proof.Contact, term proof.Term) {
	r, term := t.row(block)
	for _, index := range r.members {
		member, _ := contactIn(t.cell(index))
		members = append(members, member)
	}
	return members, term
}
