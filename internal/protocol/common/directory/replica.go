package directory

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// ErrForged reports cells that do not add up to the edition that the stewards signed.
var ErrForged = errors.New("the directory does not match its edition")

// A Replica is a peer's copy of the directory, with the addresses by which peers have
// corrected it. It holds nothing that is not signed. It is safe for concurrent use.
type Replica struct {
	verifier *proof.Verifier
	found    atomic.Int64 // the cell at which find last ended

	mu     sync.RWMutex
	table  *Table
	anchor proof.Anchor
	groups [wire.AddressGroups]group
	writes uint64
}

// A group is the addresses of the peers whose ids start alike.
type group struct {
	addresses []record.Address // in order of id
	sum       uint32
}

func (g *group) find(id proof.Key) (int, bool) {
	return slices.BinarySearchFunc(g.addresses, id, func(a record.Address, id proof.Key) int { return a.ID.Compare(id) })
}

func (g *group) add() {
	g.sum = 0
	for i := range g.addresses {
		g.sum += binary.BigEndian.Uint32(g.addresses[i].Signature[:])
	}
}

func (r *Replica) group(id proof.Key) *group { return &r.groups[id[0]%wire.AddressGroups] }

// NewReplica returns an empty replica.
func NewReplica(v *proof.Verifier) *Replica { return &Replica{verifier: v, table: new(Table)} }

// Table returns the edition that the replica has reached.
func (r *Replica) Table() *Table {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.table
}

// Writes counts the changes to the replica.
func (r *Replica) Writes() uint64 {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.writes
}

// Correct returns a peer at the address that it has announced, or else as it is.
func (r *Replica) Correct(peer proof.Contact) proof.Contact {
	if a, ok := r.address(peer.ID); ok {
		return a.Contact
	}
	return peer
}

func (r *Replica) address(id proof.Key) (record.Address, bool) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if i, ok := r.group(id).find(id); ok {
		return r.group(id).addresses[i], true
	}
	return record.Address{}, false
}

// Cohort is [Table.Cohort], with the addresses corrected.
func (r *Replica) Cohort(block proof.BlockID) ([]proof.Contact, proof.Term) {
	members, term := r.Table().Cohort(block)
	for i := range members {
		members[i] = r.Correct(members[i])
	}
	return members, term
}

// Peers returns up to n peers. Different salts give different ones.
func (r *Replica) Peers(n int, salt uint64) (peers []proof.Contact) {
	t := r.Table()
	start := int(salt % uint64(max(t.edition.Cells, 1)))
	for _, span := range [][2]int{{start, t.edition.Cells}, {0, start}} {
		for c, peer := range t.peers(span[0]) {
			if c.Index >= span[1] || len(peers) == n {
				break
			}
			peers = append(peers, r.Correct(peer))
		}
	}
	return peers
}

// corrects reports whether an address is for the cell as it now stands.
func (t *Table) corrects(a *record.Address) bool {
	c := t.cell(a.Cell)
	listed, ok := contactIn(c)
	return ok && listed.ID == a.ID && c.Term == a.Term
}

// Hear takes in an address, if it is news about a peer that the directory lists. It fails only if the signature is false.
func (r *Replica) Hear(a record.Address) error {
	if known, ok := r.address(a.ID); ok && known.Serial >= a.Serial || !r.Table().corrects(&a) {
		return nil
	}
	if !a.ID.Signed(a.Digest(r.verifier.Genesis().Network), a.Signature) {
		return fmt.Errorf("%w: an address that %s has not signed", wire.ErrInvalid, a.ID.Short())
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	g := r.group(a.ID)
	switch i, known := g.find(a.ID); {
	case !r.table.corrects(&a): // there has been an edition since we looked
	case !known:
		g.addresses = slices.Insert(g.addresses, i, a)
	case g.addresses[i].Serial < a.Serial:
		g.addresses[i] = a
	}
	g.add()
	r.writes++
	return nil
}

// Sign makes the replica show where a peer is, if it lists that peer at all. It returns the peer's own
// address, or nil if the stewards' will do. Now is a clock's reading, which outbids addresses of a forgotten life.
func (r *Replica) Sign(peer proof.Secret, addrs []string, now uint64) *record.Address {
	c, listed, ok := r.find(peer.Key())
	if !ok {
		return nil
	}
	a, signed := r.address(listed.ID)
	if !slices.Equal(r.Correct(listed).Addrs, addrs) {
		a = record.Address{Contact: proof.Contact{ID: listed.ID, Addrs: addrs}, Cell: c.Index, Term: c.Term, Serial: max(now, a.Serial+1)}
		a.Signature = peer.Sign(a.Digest(r.verifier.Genesis().Network))
		signed = r.Hear(a) == nil
	}
	if !signed {
		return nil
	}
	return &a
}

// find returns a peer's cell. That takes a pass over the table, unless it is where the last one was found.
func (r *Replica) find(id proof.Key) (record.Cell, proof.Contact, bool) {
	t := r.Table()
	c := t.cell(int(r.found.Load()))
	if peer, ok := contactIn(c); ok && peer.ID == id {
		return c, peer, true
	}
	for n, p := range t.pages {
		if p == nil || !bytes.Contains(p.encoded, id[:]) {
			continue
		}
		for c, peer := range t.peers(n * pageCells) {
			if peer.ID == id {
				r.found.Store(int64(c.Index))
				return c, peer, true
			}
		}
		break
	}
	return record.Cell{}, proof.Contact{}, false
}

// Caller returns a caller that reaches each peer at the address that it has announced, if it has.
func (r *Replica) Caller(c rpc.Caller) rpc.Caller { return corrected{r, c} }

type corrected struct {
	replica *Replica
	caller  rpc.Caller
}

func (c corrected) Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	c.caller.Go(c.replica.Correct(to), request, timeout, done)
}

// adopt moves on to a table, if the stewards have signed it.
func (r *Replica) adopt(t *Table, anchor *proof.Anchor) error {
	if err := r.verifier.CheckAnchor(t.edition.Hash(), anchor); err != nil {
		return fmt.Errorf("%w: %w", ErrForged, err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if t.edition.Term <= r.table.edition.Term {
		return nil
	}
	before := r.table.edition.Term
	r.table, r.anchor = t, *anchor
	r.writes++
	for i := range r.groups {
		g := &r.groups[i]
		g.addresses = slices.DeleteFunc(g.addresses, func(a record.Address) bool {
			return t.pages[a.Cell/pageCells].newest > before && !t.corrects(&a)
		})
		g.add()
	}
	return nil
}

// Answer returns what the sender of a request lacks.
func (r *Replica) Answer(m *wire.FetchDirectory) *wire.Directory {
	r.mu.RLock()
	defer r.mu.RUnlock()
	reply, _ := r.table.Answer(m, func() (proof.Anchor, error) { return r.anchor, nil })
	// A sender whose table is not this one has use for addresses only with the last of its cells.
	for i, size := 0, 0; i < len(r.groups) && reply.Next == 0; i++ {
		// If they do not all fit, the next request, which has other sums, starts at another group.
		n := (i + int(total(m.Sums)%uint32(len(r.groups)))) % len(r.groups)
		if g := &r.groups[n]; n >= len(m.Sums) || m.Sums[n] != g.sum {
			for _, a := range g.addresses {
				if size += len(codec.Encode(&a)); size > replyBytes || len(reply.Addresses) == wire.MaxAddresses {
					return reply
				}
				reply.Addresses = append(reply.Addresses, a)
			}
		}
	}
	return reply
}

func total(sums []uint32) (sum uint32) {
	for _, s := range sums {
		sum += s
	}
	return sum
}

func (r *Replica) sums() (sums []uint32) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	for i := range r.groups {
		if sum := r.groups[i].sum; sum != 0 {
			sums = append(append(sums, make([]uint32, i-len(sums))...), sum)
		}
	}
	return sums
}

// Pull copies from another node, on a new link, what the replica lacks. Whatever that node sends, the replica
// either stays as it is or moves to a later edition that the stewards have signed. Each reply has timeout
// to begin in, and all of them together have limit, however steadily their bytes come.
func (r *Replica) Pull(link rpc.Link, from proof.Contact, timeout, limit time.Duration) error {
	until := link.Now().Add(limit)
	draft, sums := r.Table(), r.sums()
	request := &wire.FetchDirectory{After: draft.edition.Term, Sums: sums}
	var began record.Edition // that of the first reply in this pass over the cells
	for replies := 0; ; replies++ {
		link.Ask(from, request, timeout)
		answer, ok := link.Next(until)
		if !ok {
			return fmt.Errorf("%w: the directory did not come within %v", rpc.ErrUnreachable, limit)
		}
		reply, err := rpc.As[*wire.Directory](answer)
		if err != nil {
			return err
		}
		e := reply.Edition
		if e == nil {
			return r.hearAll(reply.Addresses)
		}
		if err := r.verifier.CheckAnchor(e.Hash(), &e.Anchor); err != nil {
			return err
		}
		// An honest node needs one pass, and then a few short ones for what has changed meanwhile.
		tooMany := replies > 2*(e.Bytes/replyBytes+e.Cells/wire.MaxDirectoryCells)+4
		if tooMany || slices.ContainsFunc(reply.Cells, func(c record.Cell) bool { return c.Index >= e.Cells }) {
			return ErrForged
		}
		if draft = draft.with(slices.Clone(reply.Cells)); request.From == 0 {
			began = e.Edition
		}
		switch {
		case draft.edition.Bytes > 2*e.Bytes+replyBytes:
			return ErrForged
		case reply.Next != 0:
			request = &wire.FetchDirectory{After: request.After, From: reply.Next, Sums: sums}
		case began != e.Edition:
			request = &wire.FetchDirectory{After: began.Term, Sums: sums}
		default:
			if err := r.adopt(draft, &e.Anchor); err != nil {
				return err
			}
			return r.hearAll(reply.Addresses)
		}
	}
}

func (r *Replica) hearAll(addresses []record.Address) error {
	for _, a := range addresses {
		if err := r.Hear(a); err != nil {
			return err
		}
	}
	return nil
}

// A Saved is a replica as it is kept on disk.
type Saved struct {
	table     Table
	anchor    proof.Anchor
	addresses []record.Address
}

func (s *Saved) Code(c *codec.Coder) {
	s.table.Code(c)
	s.anchor.Code(c)
	codec.List(c, &s.addresses, math.MaxInt32)
}

// Save returns all that the replica holds.
func (r *Replica) Save() *Saved {
	r.mu.RLock()
	defer r.mu.RUnlock()
	s := &Saved{table: *r.table, anchor: r.anchor}
	for i := range r.groups {
		s.addresses = append(s.addresses, r.groups[i].addresses...)
	}
	return s
}

// Restore takes in what was saved, as far as it is signed.
func (r *Replica) Restore(s *Saved) {
	if r.adopt(&s.table, &s.anchor) == nil {
		_ = r.hearAll(s.addresses)
	}
}
