package p2p

import (
	"math"
	"syscall"
)

// affordable lowers a limit on connections to what leaves a quarter of the process's descriptors
// free when both strangers and known nodes have so many. Without those, it could not open its own files.
func affordable(connections int) int { return int(min(uint64(connections), descriptors()/8*3)) }

// affordableDials lets dials have half of that quarter at most.
func affordableDials() int { return int(min(maxDials, descriptors()/8)) }

func descriptors() uint64 {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxUint64
	}
	return uint64(limit.Cur)
}
