package flow

import (
	"encoding/binary"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
)

// QueueRefusal is the reply to a request that a node's queue has refused.
var QueueRefusal = &wire.Failure{Reason: wire.ErrBusy, Detail: "more calls are waiting than can be served in time"}

// MaxCalls bounds the calls of each class that a node holds at once: so many for strangers, and as many for the nodes that it knows.
var MaxCalls = [wire.Classes]int{wire.Read: 8192, wire.Write: 4096, wire.Control: 16384, wire.Repair: 1024}

// Three kinds of request have classes of their own in the queue.
const (
	commitClass = int(wire.Classes) + iota // the last step of a write, to refuse which would waste the votes
	leaseClass                             // a heartbeat of an admitted peer, without which its cohorts stop
	seatClass                              // what such a peer must ask a steward before it can take over, for which a cohort's writers wait
)

// HeartbeatsPerCall admitted peers' heartbeats take the memory of one other call. The queue then holds over a second's worth from 100,000.
const HeartbeatsPerCall = 8

// heartbeatsAtOnce keep any processor busy. During a block more would only wait for the ledger, each with a goroutine.
const heartbeatsAtOnce = 256

// writesAtOnce can share a sync of the disk. More would only wait for it out of the queue's sight.
const writesAtOnce = 256

// readsAtOnce keep any disk busy. More would wait for it out of the queue's sight, each with a buffer and a thread.
const readsAtOnce = 64

// repairsAtOnce lets one request of repair work while another waits for the disk. More would compete with reads for processors.
const repairsAtOnce = 2

// promptRead is half of the delay after which a reader takes its request for lost, and adds to the load by sending it again.
const promptRead = RetransmitMargin / 2

// NewRequestQueue returns the queue that shares out a node's processors when they are too few. Reads come first.
// To refuse one saves little, since a refusal costs nearly as much as a head, so their readers are warned instead, and refused
// only halfway to the time at which they give up. A proposal may wait for as long as a passing backlog lasts, and the rest for twice that.
func NewRequestQueue[T any]() *Queue[T] {
	return NewQueue[T]([]Class{
		wire.Read:    {Weight: 16, Target: 2500 * time.Millisecond, MaxQueued: MaxCalls[wire.Read] / 2, Prompt: promptRead, AtOnce: readsAtOnce},
		wire.Write:   {Weight: 2, Target: 500 * time.Millisecond, MaxQueued: MaxCalls[wire.Write] / 4, MaxRunning: writesAtOnce},
		wire.Control: {Weight: 8, Target: time.Second, MaxQueued: MaxCalls[wire.Control] / 2},
		wire.Repair:  {Weight: 1, Target: time.Second, MaxQueued: MaxCalls[wire.Repair] / 2, MaxRunning: repairsAtOnce},
		leaseClass:   {Weight: 1024, Target: 2 * time.Second, MaxQueued: HeartbeatsPerCall * MaxCalls[wire.Control] / 4, AtOnce: heartbeatsAtOnce},
		seatClass:    {Weight: 256, Target: 2 * time.Second, MaxQueued: MaxCalls[wire.Control] / 2},
		commitClass:  {Weight: 8, Target: time.Second, MaxQueued: MaxCalls[wire.Write] / 4, MaxRunning: writesAtOnce},
	}...)
}

// A request's cost is in bytes: those that it moves, and as many as could be moved in the time that
// the rest takes. That is about 10 µs for a read, and 25 times as much where signatures are checked.
var baseCosts = [wire.Classes]int{wire.Read: 16 << 10, wire.Write: 400 << 10, wire.Control: 400 << 10, wire.Repair: 400 << 10}

// RequestItem returns the item, for a request queue, of a request that arrived in a class and had an encoding of some length.
func RequestItem[T any](arrived time.Time, work T, from Account, class wire.Class, request wire.Message, length int) Item[T] {
	it := Item[T]{Work: work, Class: int(class), Account: from, Cost: baseCosts[class] + length, Arrived: arrived, Rank: rankOf(arrived, request)}
	if class == wire.Write && rpc.Is[*wire.Publish](request) {
		it.Class = commitClass
	} else if class == wire.Write && rpc.Is[*wire.Certify](request) {
		it.Class = commitClass // to refuse it would make work for repair
	} else if from.Known && rpc.Is[*wire.Heartbeat](request) {
		it.Class, it.Cost = leaseClass, baseCosts[wire.Read]+length
	} else if from.Known && (rpc.Is[*wire.FetchSeat](request) || rpc.Is[*wire.AskLeases](request)) {
		it.Class, it.Cost = seatClass, baseCosts[wire.Read]+length
	} else if !from.Known && isOfHandover(request) {
		it.Class = int(wire.Repair)
	}
	it.Loose = class == wire.Read && !readsStore(request)
	return it
}

// readsStore reports whether a request of the class of reads waits for the disk, and for nothing else.
func readsStore(request wire.Message) bool {
	switch request.(type) {
	case *wire.Query, *wire.Batch, *wire.Fetch, *wire.FetchBytes, *wire.FetchPiece, *wire.FetchPendingPiece, *wire.Guess, *wire.Log:
		return true
	}
	return false
}

// scatter is the multiplier of Fibonacci hashing.
const scatter = 0x9e3779b97f4a7c15

// rankOf returns a rank that every member of a cohort gives to its part of the same read or write.
func rankOf(now time.Time, request wire.Message) uint8 {
	var call uint64
	switch m := request.(type) {
	case *wire.Propose:
		call = m.Proposal.Revision.Seq
	case *wire.Reserve:
		call = m.Reservation.Revision.Seq
	case *wire.Clearance:
		call = m.Reservation.Revision.Seq
	case *wire.Query: // with the second, so that no block is unlucky for long
		call = binary.BigEndian.Uint64(m.Block[len(m.Block)-8:]) + uint64(now.Unix())
	default:
		return 255
	}
	return uint8(call * scatter >> 56)
}

// WithWarning returns the reply to an item, which tells a reader if the item was warned.
func WithWarning(reply wire.Message, warned bool) wire.Message {
	head, ok := reply.(*wire.Head)
	if !ok || !warned {
		return reply
	}
	marked := *head // which a handler may share between replies
	marked.Overloaded = true
	return &marked
}
