package transport

import (
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/wire"
)

// A load is what some calls hold: handlers, and the bytes of requests and unsent replies.
type load struct{ calls, bytes int }

// limits bounds what a node serves at once in each class: so much for strangers, and as much for the
// nodes that it knows. One sender gets half at most, so half is also as much as a caller queues for one destination.
var limits = [wire.Classes]load{
	wire.Read:    {calls: flow.MaxCalls[wire.Read], bytes: 64 << 20},
	wire.Write:   {calls: flow.MaxCalls[wire.Write], bytes: 192 << 20},
	wire.Control: {calls: flow.MaxCalls[wire.Control], bytes: 64 << 20},
	wire.Repair:  {calls: flow.MaxCalls[wire.Repair], bytes: 32 << 20},
}

// callBytes is what a call is charged besides its request, so that one limit on memory bounds their number too.
func callBytes(class wire.Class) int { return limits[class].bytes / limits[class].calls }
