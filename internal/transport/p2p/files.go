package p2p

import "lanternpost.org/lanternpost/internal/base/system"

// affordable lowers a limit on connections to what leaves a quarter of the process's descriptors
// free when both strangers and known nodes have so many. Without those, it could not open its own files.
func affordable(connections int) int {
	return int(min(uint64(connections), system.MaxDescriptors()/8*3))
}

// affordableDials lets dials have half of that quarter at most.
func affordableDials() int { return int(min(maxDials, system.MaxDescriptors()/8)) }

// affordableSignedDials lets those to signed addresses have half of the rest.
func affordableSignedDials() int { return int(min(maxDials, system.MaxDescriptors()/16)) }
