package stewardship

import (
	"encoding/binary"
	"hash/crc32"
	"math"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// A lease lets a peer write, and its mark is what shows a backup from before those writes. So a lease waits until
// the mark in its heartbeat is durable. The marks that change during one sync go into one record of a log, for the next.

const (
	// maxHeld takes under half of the memory that a node has for calls of their class, so that a disk that hangs leaves room for
	// those of the other stewards. It is the heartbeats of 100,000 peers in a second and a half.
	maxHeld = 32768
	// maxHeldForPeer keeps one peer from using that up. An honest one gives a heartbeat up before it sends the next.
	maxHeldForPeer = 4

	recordHeaderBytes = 8 // length and checksum
)

// A batch is what one save is for.
type batch struct {
	changed map[proof.Key]wire.PeerMark
	held    map[proof.Key][]func(saved bool)
}

func newBatch() batch {
	return batch{make(map[proof.Key]wire.PeerMark), make(map[proof.Key][]func(bool))}
}

// put changes a peer's mark. The caller holds m.mu.
func (m *Marks) put(mark wire.PeerMark) {
	m.byPeer.Put(mark.Peer, mark)
	m.next.changed[mark.Peer] = mark
}

// Unsaved reports whether [Marks.Save] has anything to do.
func (m *Marks) Unsaved() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.next.changed)+len(m.next.held) > 0
}

// Hold reports whether a peer's mark is durable. If it is not, Hold may arrange for the save that
// has it to call release, and says so. It declines if too many are waiting, or after [Marks.Close].
func (m *Marks) Hold(peer proof.Key, release func(saved bool)) (saved, held bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	b := m.next
	if _, changed := b.changed[peer]; !changed {
		if _, saving := m.saving.changed[peer]; !saving {
			return true, false
		}
		b = m.saving
	}
	if m.closed || m.held >= maxHeld || len(b.held[peer]) >= maxHeldForPeer {
		return false, false
	}
	b.held[peer] = append(b.held[peer], release)
	m.held++
	return false, true
}

// Close says that the next save is the last.
func (m *Marks) Close() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.closed = true
}

// Save hands write a record of the marks that have changed, which is empty if none has, and then releases those who waited for them.
// Write must append it to a log for [Marks.Replay], or else replace that log by [Marks.File]. Only one save may run at a time.
func (m *Marks) Save(write func(record []byte) error) error {
	m.mu.Lock()
	b := m.next
	m.next, m.saving = newBatch(), b
	m.mu.Unlock()

	err := write(encodeRecord(b.changed))

	m.mu.Lock()
	m.saving = batch{}
	for peer, mark := range b.changed {
		if _, again := m.next.changed[peer]; err != nil && !again {
			m.next.changed[peer] = mark
		}
	}
	for _, waiting := range b.held {
		m.held -= len(waiting)
	}
	m.mu.Unlock()
	for _, waiting := range b.held {
		for _, release := range waiting {
			release(err == nil)
		}
	}
	return err
}

func encodeRecord(changed map[proof.Key]wire.PeerMark) []byte {
	if len(changed) == 0 {
		return nil
	}
	marks := make(markList, 0, len(changed))
	for _, mark := range changed { // in any order, since each is of another peer
		marks = append(marks, mark)
	}
	record := codec.Append(make([]byte, recordHeaderBytes), &marks)
	binary.BigEndian.PutUint32(record, uint32(len(record)-recordHeaderBytes))
	binary.BigEndian.PutUint32(record[4:], crc32.ChecksumIEEE(record[recordHeaderBytes:]))
	return record
}

// Replay takes in the records of a log, up to the first that is torn or damaged. Call it before any other method.
func (m *Marks) Replay(log []byte) {
	for len(log) >= recordHeaderBytes {
		length, sum, rest := binary.BigEndian.Uint32(log), binary.BigEndian.Uint32(log[4:]), log[recordHeaderBytes:]
		var marks markList
		if uint64(length) > uint64(len(rest)) || crc32.ChecksumIEEE(rest[:length]) != sum || codec.Decode(rest[:length], &marks) != nil {
			return
		}
		for _, mark := range marks {
			if last, _ := m.byPeer.Get(mark.Peer); last.Store != mark.Store || last.Mark <= mark.Mark {
				m.byPeer.Put(mark.Peer, mark)
			}
		}
		log = rest[length:]
	}
}

// File returns all the marks, as [LoadMarks] reads them.
func (m *Marks) File() []byte {
	all := markList(m.byPeer.Values(math.MaxInt))
	return marksFormat.Encode(&all)
}
