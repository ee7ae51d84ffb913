package flow

import "sync/atomic"

// A Cause is why some work waited, was tried again, or was refused.
type Cause uint8

// labels has the name of each cause's counter.
var labels []string

func cause(label string) Cause {
	labels = append(labels, label)
	return Cause(len(labels) - 1)
}

// The causes for which a server makes a caller wait, refuses it, or takes something back from it.
var (
	QueueWait         = cause("queue_wait")           // a request waited for a processor
	QueueWarning      = cause("queue_warning")        // it was served, but its sender was asked for fewer
	QueueDelay        = cause("queue_delay")          // it was refused, for having waited too long
	QueueFull         = cause("queue_full")           // it was refused, because too many were waiting
	WindowWait        = cause("window_wait")          // a stream went unread, because its calls hold too much
	UplinkWait        = cause("uplink_wait")          // a reply waited for the uplink
	UplinkFull        = cause("uplink_full")          // it was refused, because it would have waited too long
	OverLimit         = cause("over_bandwidth_limit") // a declared limit left no room even for a refusal
	NoMemory          = cause("no_memory")
	EvictedTransfer   = cause("evicted_transfer")
	NoConnection      = cause("no_connection")
	EvictedConnection = cause("evicted_connection")
	NoStream          = cause("no_stream")
	EvictedStream     = cause("evicted_stream")
	NoHandshake       = cause("no_handshake")
	NoKeyDerivation   = cause("no_key_derivation")
	Junk              = cause("junk")            // somebody sent what no honest node sends
	NoCredit          = cause("no_credit")       // a request went unread, because its sender has only been wasting our time
	OverRate          = cause("over_rate")       // a steward or a cache refused a sender that asks too often
	StageFull         = cause("stage_full")      // a large write was refused, because too many are under way
	GuessDeclined     = cause("guess_declined")  // a piece was not sent on a guess, because it would have waited too long
	SentToCaches      = cause("sent_to_caches")  // a reply named caches, because its block is hot
	SentToProxies     = cause("sent_to_proxies") // a reply named proxies, because its small block has too many readers
	CachesFirst       = cause("caches_first")    // a vote on a hot block waited, to give its caches a start
	CacheFilling      = cause("cache_filling")   // a request waited for a piece that this cache was fetching
	PassRefused       = cause("pass_refused")    // a pass was bad, or too much has gone to its address unacknowledged
	VoteHeld          = cause("vote_held")
	RepairPaced       = cause("repair_paced")  // repair rested, to leave the processors to live requests
	RepairWindow      = cause("repair_window") // it waited, to leave the line to others
)

// The causes for which a caller waits, asks again or gives up.
var (
	Queued      = cause("queued")        // a call waited for its turn under the concurrency limit
	Overloaded  = cause("overloaded")    // a call was refused by that limit
	Stalled     = cause("stalled")       // a call was given up for making no progress
	ToldBusy    = cause("told_busy")     // a node answered "busy"
	Unreachable = cause("unreachable")   // a request got no answer
	Hedged      = cause("hedged")        // a second source was asked, because the first was late
	Retried     = cause("retried")       // a round was made again
	OverBudget  = cause("over_budget")   // a hedge or a retry was not made, because too many have been
	Throttled   = cause("throttled")     // a call was held back, because its cohort has signalled an overload
	Unheard     = cause("unheard")       // a read went on without a member that was late
	NoGuide     = cause("no_guide")      // more peers were asked the way, because the first had not shown it in time
	Reuploaded  = cause("reuploaded")    // a writer sent a piece again, because the members had not passed it on
	TermNotOpen = cause("term_not_open") // a write waited for its cohort's term to open

	WindowFull    = cause("window_full")   // a request for bytes waited for room in the congestion window
	Retransmitted = cause("retransmitted") // a datagram was sent again, because nothing came in time
	Streamed      = cause("streamed")      // a request that would have fitted a datagram went by stream
	Challenged    = cause("challenged")    // a request was sent again, because the server wanted proof of the caller's address
)

// Causes returns them all.
func Causes() []Cause {
	all := make([]Cause, len(labels))
	for i := range all {
		all[i] = Cause(i)
	}
	return all
}

// String returns the label of the cause's counter.
func (c Cause) String() string { return labels[c] }

// CountersHelp describes the counters to an operator.
const CountersHelp = "Work that waited, was tried again or was refused, by cause."

// Counters say how often each cause has occurred.
type Counters [64]atomic.Uint64

// Count notes one occurrence.
func (c *Counters) Count(cause Cause) { c[cause].Add(1) }

// Counts returns the counts by their labels.
func (c *Counters) Counts() map[string]uint64 {
	counts := make(map[string]uint64, len(labels))
	for cause, label := range labels {
		counts[label] = c[cause].Load()
	}
	return counts
}
