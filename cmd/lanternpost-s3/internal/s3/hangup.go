//go:build unix

package s3

import (
	"net"
	"syscall"
)

// hasHungUp reports whether the other end has closed a connection. It takes nothing from it.
func hasHungUp(conn net.Conn) (gone bool) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) { // Go's sockets never block
			n, _, err := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK)
			gone = err == nil && n == 0 || err != nil && err != syscall.EAGAIN && err != syscall.EINTR
		})
	}
	return gone || err != nil
}
