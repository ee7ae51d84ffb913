package sim

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/cespare/xxhash/v2"

	"lanternpost.org/lanternpost/internal/lab/history"
	"lanternpost.org/lanternpost/internal/lab/load"
	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/proof"
)

// The model stores little, since every copy is really made. Most of its bytes are an archive that is written
// once, in blocks on either side of the size that travels with a proof. The writes add about 2% to that a day.
const (
	archivedAPeer = 5
	smallArchived = 4 << 10
	largeArchived = 9 << 10
	notesAPeer    = 3 // the blocks that are rewritten
	noteBytes     = 64

	readsAWrite = 3
	callLimit   = 10 * time.Second
)

// A workload is the clients' side of a Life.
type workload struct {
	written []proof.BlockID // by the number of the write
	saved   []savedRevision
}

// A savedRevision is one that a writer was told is saved.
type savedRevision struct {
	proof.Ref
	Size uint32
}

func archived(i int) string { return fmt.Sprint("archive ", i) }
func noted(i int) string    { return fmt.Sprint("note ", i) }

// storeArchive writes every block once, and tries again until each is saved.
func (m *model) storeArchive() {
	for range 8 {
		c := m.newClient()
		c.rate = 1
		m.clients = append(m.clients, c)
	}
	left := 0
	store := func(name string, size int) {
		c := pick(m.world, m.clients...)
		var attempt func(*task)
		attempt = func(t *task) {
			if m.put(t, c, history.Call{Op: history.Put, Aside: true}, name, size, proof.Revision{}) {
				left--
			} else {
				m.after(time.Second, func() { c.spawn(callLimit, attempt) })
			}
		}
		left++
		m.after(m.upTo(time.Minute), func() { c.spawn(callLimit, attempt) })
	}
	for i := range archivedAPeer * m.Peers {
		store(archived(i), []int{smallArchived, largeArchived, largeArchived, largeArchived, largeArchived}[i%5])
	}
	for i := range notesAPeer * m.Peers {
		store(noted(i), noteBytes)
	}
	for until := m.now + time.Hour; left > 0 && m.now < until; {
		m.live(time.Minute)
	}
}

// startLoad has calls arrive at random, whatever becomes of earlier ones. Half of the writes are conditional,
// most on what the writer has just read and some on the block's being absent.
func (m *model) startLoad() {
	dice := rand.New(rand.NewPCG(m.Seed, 3))
	call := func(f func(*task, *client)) {
		c := m.clients[dice.IntN(len(m.clients))]
		if dice.IntN(64) == 0 {
			c.quorum = quorum.NewClient(m.verifier, 64, nil) // it starts afresh, and has no routes
		}
		c.spawn(callLimit, func(t *task) { f(t, c) })
	}
	m.often(dice, readsAWrite*m.WritesAnHour, func() {
		name := []string{archived(dice.IntN(archivedAPeer * m.Peers)), noted(dice.IntN(notesAPeer * m.Peers))}[dice.IntN(2)]
		call(func(t *task, c *client) { m.get(t, c, history.Get, quorum.Read{Block: m.block(name)}) })
	})
	m.often(dice, m.WritesAnHour, func() {
		name, kind := noted(dice.IntN(notesAPeer*m.Peers)), dice.IntN(10)
		call(func(t *task, c *client) {
			switch {
			case kind < 5:
				m.put(t, c, history.Call{Op: history.Put}, name, noteBytes, c.floor(m.block(name)))
			case kind == 5:
				m.put(t, c, history.Call{Op: history.PutIf}, fmt.Sprint("new ", len(m.written)), noteBytes, proof.Revision{})
			default:
				m.get(t, c, history.Get, quorum.Read{Block: m.block(name)})
				m.after(0, func() {
					c.spawn(callLimit, func(t *task) { m.put(t, c, history.Call{Op: history.PutIf}, name, noteBytes, c.floor(m.block(name))) })
				})
			}
		})
	})
}

// readEverything has a new reader ask for every revision that was saved.
func (m *model) readEverything() {
	c := m.newClient()
	c.rate, c.quorum = 1, quorum.NewClient(m.verifier, 1<<16, nil)
	const apart = 2 * time.Millisecond
	for i, saved := range m.saved {
		m.after(time.Duration(i)*apart, func() {
			c.spawn(time.Minute, func(t *task) { m.get(t, c, history.Final, quorum.Read{Block: saved.Block, Revision: saved.Revision}) })
		})
	}
	m.live(time.Duration(len(m.saved))*apart + 2*time.Minute)
}

func (m *model) get(t *task, c *client, op history.Op, q quorum.Read) {
	call := history.Call{Op: op, Want: load.RevisionOf(q.Revision), Start: m.now}
	if op == history.Get {
		q.Floor = c.floor(q.Block)
	}
	reading, err := c.quorum.Read(t, q)
	call.Fresh, call.Forked, call.Gap = reading.Fresh, reading.Forked, reading.Gap || errors.Is(err, quorum.ErrGap)
	m.record(c, call, q.Block, reading.Verified, reading.Bytes, err)
	switch {
	case err != nil:
		m.note("missed read", c, q.Block.Prefix(16), err)
		return
	case op == history.Get && !reading.Fresh:
		m.note("unconfirmed read", c, q.Block.Prefix(16))
	}
	reading.Repair()
}

// put makes a call of the given kind, and reports whether the write was saved.
func (m *model) put(t *task, c *client, call history.Call, name string, size int, parent proof.Revision) bool {
	block, data := m.block(name), content(len(m.written), size)
	m.written = append(m.written, block)
	q := quorum.Write{Collection: m.keys.Owner.Key(), Name: name, Writer: m.keys.Owner, Bytes: data, Change: proof.Change{
		Size: uint32(size), Content: proof.ContentRoot(data), Conditional: call.Op == history.PutIf, Parent: parent,
	}}
	binary.BigEndian.PutUint64(q.Change.ID[:], uint64(len(m.written)))
	if call.Start = m.now; q.Change.Conditional {
		call.Want = load.RevisionOf(parent)
	}
	v, err := c.quorum.Write(t, q)
	m.record(c, call, block, v, data, err)
	m.result.Events["write"]++
	if err != nil {
		m.note("missed write", c, block.Prefix(16), call.Op, err)
		return false
	}
	m.saved = append(m.saved, savedRevision{Ref: v.Ref(), Size: uint32(size)})
	return true
}

// record adds a call that has just ended to the history. It checks the proof again, without taking the client's word.
func (m *model) record(c *client, call history.Call, block proof.BlockID, v proof.Verified, data []byte, err error) {
	call.Due, call.End, call.Client, call.Block = call.Start, m.now, binary.BigEndian.Uint32(c.id[:]), history.BlockOf(block[:])
	if call.Outcome = load.OutcomeOf(err); err == nil || call.Op.IsWrite() {
		call.Size, call.Content = uint32(len(data)), history.Digest(xxhash.Sum64(data))
	}
	if call.Revision = load.RevisionOf(load.LostTo(err)); err == nil {
		p, hash := &v.Proof().Proposal, v.Ref().Hash
		again, err := m.verifier.Verify(v.Proof(), proof.At(c.clock()))
		call.Verified = err == nil && p.CheckContent(data) == nil && p.Block() == block
		call.Anchored = again.Verdict() == proof.Anchored || again.Verdict() == proof.Undated && v.Verdict() != proof.Unanchored
		call.Revision, call.Parent = load.RevisionOf(p.Revision), load.RevisionOf(p.Parent)
		call.Proposal, call.WriteID = history.DigestOf(hash[:]), history.DigestOf(p.ID[:])
		c.raise(block, p.Revision)
	}
	m.history.Calls = append(m.history.Calls, call)
}
