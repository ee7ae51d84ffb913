package p2p

import "syscall"

// affordable lowers a limit on connections to what leaves a quarter of the process's descriptors
// free when both strangers and known nodes have so many. Without those, it could not open its own files.
func affordable(connections int) int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return connections
	}
	return int(min(uint64(connections), uint64(limit.Cur)/8*3))
}
