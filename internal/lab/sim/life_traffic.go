package sim

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// Traffic counts the bytes of blocks. It leaves out their proofs, which are as long here as for blocks a thousand times larger.
type Traffic struct {
	// Moved is all that crossed between two peers for repair or a handover, for whatever reason, and wanted or not.
	Moved int64 `json:"moved_bytes"`
	// Owed is what honest members still lacked at the end. Repair that was put off must not pass for repair that was saved.
	Owed int64 `json:"owed_bytes"`
	// Lost is what peers held for their seats when they went for good or their disks died, and what rotted.
	// The spare copies that they had kept from earlier seats do not count.
	Lost int64 `json:"lost_bytes"`

	// Missed is what sleepers lacked for their own seats when they woke, and Resent what they were sent for those in the next hour.
	Missed int64 `json:"sleepers_missed_bytes"`
	Resent int64 `json:"sleepers_sent_bytes"`
}

func (t Traffic) perLostByte() float64 { return float64(t.Moved+t.Owed) / float64(max(t.Lost, 1)) }

// Every block of a Life is made of cells: a marker, and then the number of the write.
// So its bytes can be counted on the wire, in any message and without taking the product's word.
const cellBytes = 16

var marker = []byte("\xfelntrn\xa5\x5a")

func content(write, size int) []byte {
	return bytes.Repeat(binary.BigEndian.AppendUint64(slices.Clone(marker), uint64(write)), size/cellBytes)
}

// overheard counts what has just been carried to h: a request, or the reply to it.
// Audits do not count, since they read a block a minute however much is stored or lost.
func (h *host) overheard(request wire.Message) {
	m := h.model
	if m == nil || len(h.scratch) == 0 || wire.ClassOf(request) == wire.Read || wire.ClassOf(request) == wire.Write {
		return
	}
	receiver := m.volunteers[h.id]
	for rest := h.scratch; ; {
		_, after, found := bytes.Cut(rest, marker)
		if !found || len(after) < cellBytes-len(marker) {
			return
		}
		m.traffic.Moved, rest = m.traffic.Moved+cellBytes, after
		if write := binary.BigEndian.Uint64(after); write < uint64(len(m.written)) && receiver.catchesUpOn(m.written[write]) {
			m.traffic.Resent += cellBytes
		}
	}
}

// catchesUpOn reports whether v has just woken, and had a seat for the block when it fell asleep.
func (v *volunteer) catchesUpOn(block proof.BlockID) bool {
	return v != nil && v.wokeAt > 0 && v.now < v.wokeAt+time.Hour && covers(v.kept, block)
}

func covers(prefixes []proof.Prefix, block proof.BlockID) bool {
	return slices.ContainsFunc(prefixes, func(p proof.Prefix) bool { return p.Contains(block) })
}

// seats returns the prefixes that v answers for: those that the ledger gives it, or that it had when it fell asleep.
func (v *volunteer) seats() (prefixes []proof.Prefix) {
	if v.asleep {
		return v.kept
	}
	for _, ch := range v.ledger.state.Seats(v.id) {
		prefixes = append(prefixes, ch.Prefix)
	}
	return prefixes
}

func (v *volunteer) heldBytes() (n int64) {
	seats := v.seats()
	for _, e := range v.entries() {
		if e.Held && covers(seats, e.Block) {
			n += int64(e.Size)
		}
	}
	return n
}

// lacking returns the bytes of the saved revisions under some prefixes that v does not hold.
func (m *model) lacking(v *volunteer, prefixes []proof.Prefix) (n int64) {
	for _, saved := range m.saved {
		if covers(prefixes, saved.Block) && !v.entry(saved.Ref).Held {
			n += int64(saved.Size)
		}
	}
	return n
}

func (m *model) missingBytes() (n int64) {
	for _, v := range m.present {
		if v.store != nil && v.role == honest {
			n += m.lacking(v, v.seats())
		}
	}
	return n
}
