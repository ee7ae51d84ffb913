package datagram

import (
	"cmp"
	"sync/atomic"
)

var bufferCap atomic.Int64

// CapBuffers has this process's sockets ask for no more than so many bytes from now on, or with zero lifts that.
// It is for the lab, since a kernel's own cap cannot be set for one network namespace.
func CapBuffers(bytes int) { bufferCap.Store(int64(bytes)) }

func bufferBytes() int {
	return min(cmp.Or(int(bufferCap.Load()), socketBufferBytes), socketBufferBytes)
}
