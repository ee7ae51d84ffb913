package p2p

import (
	"errors"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// silenceTimeout is how long sent bytes may go unacknowledged. On a slow line
	// a round trip alone can take five seconds, and of several connections one can starve.
	silenceTimeout = 20 * time.Second
	// longestRetransmit is the longest between two tries, and so how soon a connection resumes after a partition.
	longestRetransmit = 5 * time.Second
	// tcpRTOMaxMS is the option TCP_RTO_MAX_MS, which Linux has had since 6.15.
	tcpRTOMaxMS = 44
)

// limitSilence makes a connection break soon after the other machine vanishes.
// Left alone, TCP would retry ever more slowly for a quarter of an hour.
func limitSilence(c syscall.RawConn) error {
	var err error
	control := c.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, tcpRTOMaxMS, int(longestRetransmit.Milliseconds())) // older systems resume later
		err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(silenceTimeout.Milliseconds()))
	})
	return errors.Join(control, err)
}
