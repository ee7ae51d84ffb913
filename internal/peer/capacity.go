package peer

import (
	"cmp"
	"encoding/binary"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
)

// Seats go by capacity, and each brings its share of the reads and writes. How much of a disk a line can
// serve thus depends on how busy the network is: 26 GB can take 6 Mbit/s in one, and a terabyte 1 Mbit/s in another.
// So a peer measures both its line and what its seats ask of it, and claims no more than the one can give the other.

const (
	// busyShare is how much of the line readers and writers may take on average. The rest is for their bursts, and for repair.
	busyShare = 1.0 / 3
	// A peer claims at least what its line carries in refillTime. Where all lines are too busy, seats then go by their speeds.
	refillTime = 3 * time.Hour
	// The line's speed is the mean of the last meterMemory seconds or so in which it was known, once there are meterWarmUp of them.
	meterWarmUp, meterMemory = 15, 3600
	// slowLine stands for the speed until then, in bytes a second.
	slowLine = 1e6

	lineNote = "line"
)

// claim returns what the peer tells the ledger that it can hold. Its disk may have less room than anybody has said.
func (p *Peer) claim() int64 { return tighter(p.capacity(), p.store.DiskCapacity()) }

// tighter returns the lower of two limits, of which zero is none.
func tighter(a, b int64) int64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// capacity returns what the peer's operator and its line allow, or zero for no limit.
func (p *Peer) capacity() int64 {
	return tighter(p.config.MaxDiskBytes, p.line.servesBytes.Load())
}

// meterLine is called once a second, by one goroutine.
func (p *Peer) meterLine() {
	m, out := &p.line, p.node.Traffic().Out
	if m.seconds == 0 { // so that a restart does not bring back the seats that were too many
		note, _ := p.store.Note(lineNote)
		_, _ = binary.Decode(note, binary.BigEndian, &m.lineEstimate) // without one, it is measured afresh
	}
	sent, wasLimited := out[wire.Read]+out[wire.Write], m.servesBytes.Load() > 0
	m.sampleSpeed(p.node.LineSpeed())
	m.sampleDemand(float64(sent-m.sent), p.store.Usage().Bytes, p.agent.Worth(), float64(p.config.MaxBytesPerSecond))
	if m.sent = sent; wasLimited && (m.seconds%meterMemory == 0 || m.servesBytes.Load() == 0) {
		note, _ := binary.Append(nil, binary.BigEndian, m.lineEstimate)
		_ = p.store.SetNote(lineNote, note) // likewise
	}
}

// A lineMeter works out how much capacity the peer's uplink can serve.
type lineMeter struct {
	lineEstimate
	speeds, seconds int // how many samples there have been of each
	meanSpeed       float64
	sent            uint64
	servesBytes     atomic.Int64 // zero if the line is no limit
}

// A lineEstimate is what the meter keeps through a restart.
type lineEstimate struct {
	Speed  float64 // in bytes a second, through the times in which nothing fills the line; zero until it is known
	Demand float64 // the bytes a second that readers and writers take, for each byte of capacity
}

// sampleSpeed takes the line's speed, or zero if nothing fills it now.
func (m *lineMeter) sampleSpeed(bytesPerSecond float64) {
	if bytesPerSecond == 0 {
		return
	}
	m.speeds = min(m.speeds+1, meterMemory)
	if m.meanSpeed += (bytesPerSecond - m.meanSpeed) / float64(m.speeds); m.speeds >= meterWarmUp {
		m.Speed = m.meanSpeed
	}
}

// sampleDemand takes what was sent to readers and writers in the last second, and any limit that the operator has set on that.
// It averages over as long as the line would take to hand over the whole store, so that no shorter rush moves terabytes.
func (m *lineMeter) sampleDemand(sent float64, storedBytes int64, worth wire.Worth, limit float64) {
	speed := min(cmp.Or(m.Speed, limit), cmp.Or(limit, m.Speed))
	if m.seconds++; worth.SeatsBytes > 0 {
		memory := max(float64(min(max(m.seconds, meterWarmUp), meterMemory)), float64(storedBytes)/cmp.Or(speed, slowLine))
		m.Demand += (sent/float64(worth.SeatsBytes) - m.Demand) / memory
	}
	serves := speed * max(busyShare/m.Demand, refillTime.Seconds())
	if !(serves < float64(worth.VouchedBytes)) {
		serves = 0
	}
	m.servesBytes.Store(int64(serves))
}
