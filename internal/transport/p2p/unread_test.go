package p2p

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"runtime"
	"testing"

	"github.com/libp2p/go-libp2p/core/network"

	"lanternpost.org/lanternpost/internal/flow"
)

const resetsStream = 8

// A rawCaller writes the frames of yamux by hand.
type rawCaller struct {
	net.Conn
	victim network.MuxedConn
	gate   *gate
}

func newRawCaller(t *testing.T) rawCaller {
	near, far := net.Pipe()
	g := newGate(10, nil, new(flow.Counters))
	victim, err := newMuxer(g).NewConn(far, true, nil)
	must(t, err)
	t.Cleanup(func() { victim.Close() })
	go io.Copy(io.Discard, near)
	return rawCaller{near, victim, g}
}

func frame(flags uint16, stream uint32, payload int) []byte {
	header := binary.BigEndian.AppendUint16([]byte{0, dataFrame}, flags)
	header = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(header, stream), uint32(payload))
	return append(header, make([]byte, payload)...)
}

// send reports whether the victim has taken all of some frames in.
func (c rawCaller) send(frames ...[]byte) bool {
	_, err := c.Write(append(bytes.Join(frames, nil), frame(0, 0, 0)...))
	return err == nil
}

func (c rawCaller) charged() int { return maxUnreadBytes - c.gate.unread.Free() }

// Yamux lets a stream's number be used again. The end of the old stream must not take the new one out of the count.
func TestAStreamWithAUsedNumberIsChargedToo(t *testing.T) {
	const size = 200 << 10
	for _, endsBefore := range []bool{false, true} {
		c := newRawCaller(t)
		c.send(frame(opensStream, 1, 0))
		old, err := c.victim.AcceptStream()
		must(t, err)
		if c.send(frame(resetsStream, 1, 0)); endsBefore {
			old.Reset()
		}
		c.send(frame(opensStream, 1, 0))
		old.Close()
		if c.send(frame(0, 1, size)) && c.charged() < size/2 {
			t.Errorf("a stream holds %d bytes, and %d are charged", size, c.charged())
		}
	}
}

// Yamux keeps each frame in a buffer of its own.
func TestFramesOfOneByteAreChargedForWhatTheyTake(t *testing.T) {
	const frames = 100_000
	heap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // which empties the pools of buffers
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	c, before := newRawCaller(t), heap()
	c.send(frame(opensStream, 1, 0), bytes.Repeat(frame(0, 1, 1), frames))
	if held := heap() - before; held > 4*c.charged() {
		t.Errorf("a stream holds %d bytes, and %d are charged", held, c.charged())
	}
	s, err := c.victim.AcceptStream()
	must(t, err)
	_, err = io.ReadFull(s, make([]byte, frames))
	if must(t, err); c.charged() > 0 {
		t.Errorf("all has been read, and %d bytes are still charged", c.charged())
	}
}
