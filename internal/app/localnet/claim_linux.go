package localnet

import (
	"errors"
	"io"
	"net"
	"syscall"

	"lanternpost.org/lanternpost/proof"
)

// claim keeps every other folder from running a network, until the result is closed or this process ends.
// An abstract socket is seen by exactly those who share our loopback, whichever user they are.
func claim(network proof.Hash) (io.Closer, error) {
	l, err := net.Listen("unix", "@lanternpost/"+network.String())
	if errors.Is(err, syscall.EADDRINUSE) {
		return nil, ErrTwin
	}
	return l, err
}
