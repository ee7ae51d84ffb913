package disk

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// readCached reads as much as the system has in memory, which may be nothing.
//
// An ordinary system call might block, so it wakes the runtime's monitor thread,
// which then polls until the process is idle again. On a quiet peer that costs
// more than the read. This call cannot wait, and need not tell the runtime.
func readCached(f *os.File, b []byte, offset int64) (n int) {
	raw, err := f.SyscallConn()
	if err != nil || len(b) == 0 {
		return 0
	}
	raw.Control(func(fd uintptr) {
		vector := unix.Iovec{Base: &b[0]}
		vector.SetLen(len(b))
		got, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, fd, uintptr(unsafe.Pointer(&vector)), 1,
			uintptr(offset), uintptr(offset>>32), unix.RWF_NOWAIT)
		if errno == 0 {
			n = int(got)
		}
	})
	return n
}
