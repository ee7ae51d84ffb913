package testbed

import (
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// deafen takes a share in each socket of a child process, and has it drop every packet. When the child is then killed,
// no connection is reset and no port is found closed, until release is called.
func deafen(pid int) (release func(), err error) {
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(process)
	files, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
	if err != nil {
		return nil, err
	}
	var held []int
	release = func() {
		for _, fd := range held {
			_ = unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}) // it could not hear a goodbye answered
			unix.Close(fd)
		}
	}
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	for _, file := range files {
		theirs, _ := strconv.Atoi(file.Name())
		fd, err := unix.PidfdGetfd(process, theirs, 0)
		switch {
		case err == unix.EBADF: // closed since it was listed
		case err != nil:
			release()
			return nil, err
		case unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll) != nil: // no socket
			unix.Close(fd)
		default:
			held = append(held, fd)
		}
	}
	return release, nil
}
