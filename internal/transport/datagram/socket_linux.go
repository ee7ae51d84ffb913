package datagram

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The socket never blocks, so its system calls bypass the scheduler.
type platform struct {
	raw       syscall.RawConn
	ipv6      bool
	coalesces bool        // the kernel may join the packets that it receives (GRO)
	slots     int         // for how many deliveries of 64 KB there is room, if so
	unbatched atomic.Bool // the kernel cannot split the batches that we send (GSO)
}

// kernelPacketBytes is about what a full packet takes of a socket's buffer.
const kernelPacketBytes = 2304

func (s *socket) tune(client bool) (err error) {
	if s.raw, err = s.conn.SyscallConn(); err != nil {
		return err
	}
	s.ipv6 = s.conn.LocalAddr().(*net.UDPAddr).IP.To4() == nil
	// A kernel that lacks one of these options is only slower.
	return s.raw.Control(func(fd uintptr) {
		if bytes, err := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF); err == nil {
			s.capacity = bytes / kernelPacketBytes
		}
		s.coalesces = unix.SetsockoptInt(int(fd), unix.SOL_UDP, unix.UDP_GRO, 1) == nil
		if s.slots = 4; !client {
			s.slots = 16 // its callers are many, so few of their packets are joined
			s.unbatched.Store(unix.SetsockoptInt(int(fd), unix.SOL_UDP, unix.UDP_SEGMENT, 0) != nil)
			unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS_NEW, 1)
			return
		}
		unix.SetsockoptInt(int(fd), unix.SOL_IP, unix.IP_RECVERR, 1)
		unix.SetsockoptInt(int(fd), unix.SOL_IPV6, unix.IPV6_RECVERR, 1)
	})
}

func checkBuffer(wanted int) error {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil // whoever needs a socket reports that
	}
	defer unix.Close(fd)
	unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, wanted)
	doubled, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF) // for the kernel's own bookkeeping
	if err == nil && doubled/2 < wanted {
		return fmt.Errorf("the system limits a UDP buffer to %d bytes; raise that with: sysctl -w net.core.rmem_max=%d", doubled/2, wanted)
	}
	return nil
}

// A control is a control message that holds one small integer, or a time.
type control struct {
	unix.Cmsghdr
	value [16]byte
}

// A name is a sockaddr_in or a sockaddr_in6.
type name [unix.SizeofSockaddrInet6]byte

func (s *socket) nameOf(addr netip.AddrPort) (n name, err error) {
	be.PutUint16(n[2:], addr.Port())
	switch ip := addr.Addr().As16(); {
	case s.ipv6:
		binary.NativeEndian.PutUint16(n[:], unix.AF_INET6)
		copy(n[8:], ip[:])
	case addr.Addr().Is4():
		binary.NativeEndian.PutUint16(n[:], unix.AF_INET)
		copy(n[4:], ip[12:])
	default:
		err = unix.EAFNOSUPPORT
	}
	return n, err
}

func (n *name) addr() netip.AddrPort {
	ip := netip.AddrFrom4([4]byte(n[4:]))
	if binary.NativeEndian.Uint16(n[:]) == unix.AF_INET6 {
		ip = netip.AddrFrom16([16]byte(n[8:])).Unmap()
	}
	return netip.AddrPortFrom(ip, be.Uint16(n[2:]))
}

// A message is the arguments of sendmsg or recvmsg. It is pooled because they escape to the heap.
type message struct {
	header  unix.Msghdr
	name    name
	vector  unix.Iovec
	control control

	trap, flags uintptr
	errno       syscall.Errno
	invoke      func(fd uintptr)
}

var messages = sync.Pool{New: func() any {
	m := new(message)
	m.invoke = func(fd uintptr) {
		_, _, m.errno = unix.RawSyscall(m.trap, fd, uintptr(unsafe.Pointer(&m.header)), m.flags)
	}
	return m
}}

// transfer makes one call of sendmsg or recvmsg. The kernel cuts data into packets if there are several.
func (s *socket) transfer(trap, flags uintptr, n *name, data []byte) syscall.Errno {
	m := messages.Get().(*message)
	defer messages.Put(m)
	m.trap, m.flags, m.name, m.errno = trap, flags, *n, unix.EBADF
	m.vector.Base = &data[0]
	m.vector.SetLen(len(data))
	m.header = unix.Msghdr{Name: &m.name[0], Namelen: uint32(len(m.name)), Iov: &m.vector, Iovlen: 1}
	if len(data) > packetBytes {
		m.control.Level, m.control.Type = unix.SOL_UDP, unix.UDP_SEGMENT
		m.control.SetLen(unix.CmsgLen(2))
		binary.NativeEndian.PutUint16(m.control.value[:], packetBytes)
		m.header.Control = (*byte)(unsafe.Pointer(&m.control))
		m.header.SetControllen(unix.CmsgSpace(2))
	}
	s.raw.Control(m.invoke) // unlike Write, Control lets several goroutines send at once
	*n = m.name
	return m.errno
}

func (s *socket) send(to netip.AddrPort, packets []byte) error {
	n, err := s.nameOf(to)
	if err != nil {
		return err
	}
	if len(packets) > packetBytes && !s.unbatched.Load() {
		switch s.transfer(unix.SYS_SENDMSG, 0, &n, packets) {
		case unix.EIO: // the device cannot
			s.unbatched.Store(true)
		case unix.EINVAL, unix.EMSGSIZE: // this route cannot
		default:
			return nil
		}
	}
	for packet := range slices.Chunk(packets, packetBytes) {
		if err := s.sendOne(&n, packet); err != nil {
			return err
		}
	}
	return nil
}

func (s *socket) sendOne(to *name, packet []byte) (err error) {
	// An error may be the news of an earlier packet, sent to someone else.
	for range 4 {
		errno := s.transfer(unix.SYS_SENDMSG, 0, to, packet)
		if errno == 0 || errno == unix.EAGAIN || errno == unix.ENOBUFS {
			return nil
		}
		err = errno
		s.reportRefusals()
	}
	return err
}

// reportRefusals empties the kernel's queue of ICMP errors.
func (s *socket) reportRefusals() {
	var n name
	for s.refused != nil && s.transfer(unix.SYS_RECVMSG, unix.MSG_ERRQUEUE, &n, make([]byte, 1)) == 0 {
		s.refused(n.addr())
	}
}

// An inbox is the memory for one call of recvmmsg.
type inbox struct {
	headers []mmsghdr
	slots   []inboxSlot
}

type mmsghdr struct {
	unix.Msghdr
	length uint32
}

type inboxSlot struct {
	from     name
	controls [2]control // the time of arrival comes first, and fills its place
	vector   unix.Iovec
	data     []byte
}

func newInbox(slots, bytes int) *inbox {
	in := &inbox{make([]mmsghdr, slots), make([]inboxSlot, slots)}
	for i := range in.slots {
		in.slots[i].data = make([]byte, bytes)
		in.reset(i)
	}
	return in
}

func (in *inbox) reset(i int) {
	slot, h := &in.slots[i], &in.headers[i]
	slot.vector.Base, slot.controls = &slot.data[0], [2]control{}
	slot.vector.SetLen(len(slot.data))
	h.Msghdr = unix.Msghdr{
		Name: &slot.from[0], Namelen: uint32(len(slot.from)), Iov: &slot.vector, Iovlen: 1,
		Control: (*byte)(unsafe.Pointer(&slot.controls)),
	}
	h.SetControllen(int(unsafe.Sizeof(slot.controls)))
}

func (slot *inboxSlot) delivery(length int) delivery {
	d := delivery{from: slot.from.addr(), packets: slot.data[:length], size: length}
	for _, c := range &slot.controls {
		switch {
		case c.Level == unix.SOL_UDP && c.Type == unix.UDP_GRO:
			d.size = int(binary.NativeEndian.Uint32(c.value[:]))
		case c.Level == unix.SOL_SOCKET && c.Type == unix.SO_TIMESTAMPNS_NEW:
			d.arrived = time.Unix(int64(binary.NativeEndian.Uint64(c.value[:])), int64(binary.NativeEndian.Uint64(c.value[8:])))
		}
	}
	return d
}

func (s *socket) receive(handle func(delivery)) {
	in := newInbox(16, packetBytes)
	if s.coalesces {
		in = newInbox(s.slots, 64<<10)
	}
	// drain returns false to wait for more. A batch that is not full has emptied
	// the socket, which saves the call that would say so.
	drain := func(fd uintptr) bool {
		count, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, fd, uintptr(unsafe.Pointer(&in.headers[0])), uintptr(len(in.headers)), 0, 0, 0)
		if errno == unix.EAGAIN {
			return false
		} else if errno != 0 {
			s.reportRefusals()
			return true
		}
		for i := range int(count) {
			handle(in.slots[i].delivery(int(in.headers[i].length)))
			in.reset(i)
		}
		return int(count) == len(in.headers)
	}
	for {
		if err := s.raw.Read(drain); errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil { // Go's poller balks at a socket with an error queued
			s.reportRefusals()
			time.Sleep(time.Millisecond)
		}
	}
}
