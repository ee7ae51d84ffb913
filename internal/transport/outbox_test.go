package transport

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	ma "github.com/multiformats/go-multiaddr"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/transport/p2p"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// A narrowStream takes so many bytes a second, and keeps to its deadline.
type narrowStream struct {
	p2p.Stream
	rate     int
	deadline time.Time
}

func (s *narrowStream) Close() error                       { return nil }
func (s *narrowStream) SetWriteDeadline(t time.Time) error { s.deadline = t; return nil }

func (s *narrowStream) Write(b []byte) (int, error) {
	if time.Sleep(time.Duration(len(b)) * time.Second / time.Duration(s.rate)); time.Now().After(s.deadline) {
		return 0, os.ErrDeadlineExceeded
	}
	return len(b), nil
}

// A cohort's seven replies share a line of 1 Mbit/s.
func TestALongFrameIsGivenUpOnlyIfItStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for rate, crosses := range map[int]bool{125_000 / 7: true, 1000: false} {
			o := outbox{sent: new(atomic.Uint64)}
			if o.write(&narrowStream{rate: rate}, make([]byte, 1<<20)); (o.err == nil) != crosses {
				t.Errorf("at %d bytes a second: %v", rate, o.err)
			}
		}
	})
}

// askForCopies opens a stream to a node, and asks at once for so many copies of the largest block.
func askForCopies(t *testing.T, copies int) (victim, net.Conn) {
	v := newVictim(t, func() wire.Message { return &wire.Bytes{Bytes: content} })
	v.credit[wire.Read] = flow.NewCredit()
	near, far := net.Pipe()
	t.Cleanup(func() { near.Close() })
	v.accept(proof.Key{1}, nil, wire.Read, far)
	for call := range copies {
		near.Write(frameOf(t, uint32(call+1), &wire.Query{WithProof: true, MaxBytes: proof.MaxBlockBytes}))
	}
	return v, near
}

// readSlowly reads so many bytes at a seventh of 1 Mbit/s.
func readSlowly(r io.Reader, bytes int) error {
	const rate = 125_000 / 7
	for ; bytes > 0; bytes -= rate {
		time.Sleep(time.Second)
		if _, err := io.CopyN(io.Discard, r, int64(min(bytes, rate))); err != nil {
			return err
		}
	}
	return nil
}

func TestASlowReaderHoldsNothingOnceItStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, near := askForCopies(t, 3)
		must(t, readSlowly(near, len(content)*3/2))
		time.Sleep(stallTimeout + 2*time.Second)
		if synctest.Wait(); v.memory[wire.Read].Free() != limits[wire.Read].bytes || v.streams.Free() != 100 {
			t.Errorf("%d bytes and %d streams are free", v.memory[wire.Read].Free(), v.streams.Free())
		}
	})
}

// Readers that have stalled keep their memory for stallTimeout while nobody wants it. Ten seconds after the last of them
// came, a newcomer must get all that it would from an idle node, even at an address that the attack has given a bad name.
func TestStalledReadersDenyNobodyAnythingAfterTenSeconds(t *testing.T) {
	const copies = 24
	for name, at := range map[string]int{"elsewhere": 255, "at a stalled reader's address": 1, "at an address that has abandoned many replies": 0} {
		synctest.Test(t, func(t *testing.T) {
			v := newVictim(t, func() wire.Message { return &wire.Bytes{Bytes: content} })
			v.credit[wire.Read] = flow.NewCredit()
			ask := func(host int) net.Conn {
				near, far := net.Pipe()
				t.Cleanup(func() { near.Close() })
				v.accept(proof.NewSecret().Key(), ma.StringCast(fmt.Sprintf("/ip4/203.0.113.%d/tcp/1", host)), wire.Read, far)
				near.Write(frameOf(t, 1, new(wire.FetchBytes)))
				synctest.Wait()
				return near
			}
			for range 50 {
				ask(0).Close()
				synctest.Wait()
			}
			for host := 1; v.memory[wire.Read].Free() > 3*len(content); host++ {
				ask(host)
			}
			time.Sleep(10 * time.Second)

			for range copies { // each stream keeps its reply, as a slow one would
				stream := ask(at)
				if h, err := readHeader(bufio.NewReader(stream)); err != nil || h.length < len(content) {
					t.Fatalf("%s: a reply has %d bytes: %v", name, h.length, err)
				}
			}
		})
	}
}

func TestAStreamIsNotAbandonedWhileItsRepliesAreMoving(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, near := askForCopies(t, 3)
		began := time.Now()
		if err := readSlowly(near, 3*len(content)); err != nil {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
		go io.Copy(io.Discard, near)
		time.Sleep(abandonTimeout + 2*time.Second)
		if synctest.Wait(); v.streams.Free() != 100 {
			t.Error("the stream is kept though nothing moves any more")
		}
	})
}
