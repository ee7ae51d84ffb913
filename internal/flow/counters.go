package flow

import "sync/atomic"

// A Cause is why a server made a caller wait, refused it, or took something back from it.
type Cause uint8

const (
	QueueWait Cause = iota
	QueueDelay
	QueueFull
	UplinkWait
	UplinkFull
	OverLimit
	NoMemory
	EvictedTransfer
	NoConnection
	EvictedConnection
	NoStream
	EvictedStream
	NoHandshake
	NoKeyDerivation
	Junk
	PenaltyWait
	NoSignatureBudget
	VoteHeld
	WindowWait
	RepairPaced
	Causes // how many there are
)

// String returns the label of the cause's counter.
func (c Cause) String() string {
	return [Causes]string{
		QueueWait:         "queue_wait",
		QueueDelay:        "queue_delay",
		QueueFull:         "queue_full",
		UplinkWait:        "uplink_wait",
		UplinkFull:        "uplink_full",
		OverLimit:         "over_bandwidth_limit",
		NoMemory:          "no_memory",
		EvictedTransfer:   "evicted_transfer",
		NoConnection:      "no_connection",
		EvictedConnection: "evicted_connection",
		NoStream:          "no_stream",
		EvictedStream:     "evicted_stream",
		NoHandshake:       "no_handshake",
		NoKeyDerivation:   "no_key_derivation",
		PenaltyWait:       "penalty_wait",
		NoSignatureBudget: "no_signature_budget",
		VoteHeld:          "vote_held",
		WindowWait:        "window_wait",
		RepairPaced:       "repair_paced",
		Junk:              "junk",
	}[c]
}

// CountersHelp describes the counters to an operator.
const CountersHelp = "Callers who were made to wait, refused or cut off, by cause."

// Counters say how often each cause has occurred.
type Counters [Causes]atomic.Uint64

// Count notes one occurrence.
func (c *Counters) Count(cause Cause) { c[cause].Add(1) }
