package transport

import (
	"bytes"
	"io"
	"log/slog"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	ma "github.com/multiformats/go-multiaddr"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A victim is a node without sockets, so that it can run on a test's clock.
type victim struct {
	*Node
	handled chan proof.Key
}

func newVictim(t *testing.T, reply func() wire.Message) victim {
	v := victim{&Node{workers: new(workerPool), suspect: func(ma.Multiaddr) {}, closed: make(chan struct{}), log: slog.New(slog.DiscardHandler)}, make(chan proof.Key, 1000)}
	v.memory[wire.Write], v.penalties[wire.Write] = flow.NewPool(limits[wire.Write].bytes), newPenaltyBox()
	v.scheduler, v.uplink = newScheduler(v.Node), newUplink(v.Node, 0)
	v.memory[wire.Read] = flow.NewPool(limits[wire.Read].bytes)
	v.streams, v.knows = flow.NewPool(100), func(proof.Key) bool { return false }
	v.Serve(rpc.HandlerFunc(func(from proof.Key, _ wire.Message) wire.Message {
		v.handled <- from
		return reply()
	}))
	t.Cleanup(func() {
		close(v.closed)
		v.workers.stop()
	})
	return v
}

// offer opens a stream and sends frames down it, and returns how many requests are then handled.
func (v victim) offer(t *testing.T, from proof.Key, frames []byte) int {
	near, far := net.Pipe()
	t.Cleanup(func() { near.Close() })
	before := len(v.handled)
	v.accept(from, nil, wire.Write, far)
	go near.Write(frames)
	go io.Copy(io.Discard, near)
	synctest.Wait()
	return len(v.handled) - before
}

func TestJunkLeavesItsSenderUnreadOnAnyStreamAndNobodyElse(t *testing.T) {
	write := frameOf(t, 1, new(wire.Ack))
	for name, junk := range map[string][]byte{
		"oversized": claiming(maxLength, write),
		"malformed": append(claiming(len(write)-headerBytes+1, write), 0),
	} {
		synctest.Test(t, func(t *testing.T) {
			v, flooder, other := newVictim(t, func() wire.Message { return new(wire.Done) }), proof.Key{1}, proof.Key{2}
			if v.offer(t, flooder, junk)+v.offer(t, flooder, write) > 0 {
				t.Errorf("%s: a new stream escaped the penalty", name)
			}
			if v.offer(t, other, write) != 1 {
				t.Errorf("%s: another sender was kept waiting", name)
			}
			time.Sleep(junkPenalty)
			if synctest.Wait(); len(v.handled) != 2 {
				t.Errorf("%s: the penalty did not end", name)
			}
		})
	}
}

func TestWritesRefusedAsFullOrOverQuotaAreNotJunk(t *testing.T) {
	for _, reason := range []wire.Reason{wire.ErrFull, wire.ErrQuota} {
		synctest.Test(t, func(t *testing.T) {
			v := newVictim(t, func() wire.Message { return wire.Fail(reason) })
			v.suspect = func(ma.Multiaddr) { t.Errorf("%v: the writer's address became suspect", reason) }
			if handled := v.offer(t, proof.Key{1}, bytes.Repeat(frameOf(t, 1, proposal("a", len(content))), 20)); handled != 20 {
				t.Errorf("%v: only %d writes were read without delay", reason, handled)
			}
		})
	}
}

func TestARequestMayTakeAnyTimeWhileItsBytesMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, frame := newVictim(t, func() wire.Message { return new(wire.Done) }), frameOf(t, 1, proposal("a", len(content)))
		near, far := net.Pipe()
		defer near.Close()
		v.accept(proof.Key{1}, nil, wire.Write, far)
		go io.Copy(io.Discard, near)
		near.Write(frame[:100])
		if synctest.Wait(); limits[wire.Write].bytes-v.memory[wire.Write].Free() > 100_000 {
			t.Error("to announce a request holds memory for all of it")
		}
		for part := range slices.Chunk(frame[100:], 30_000) {
			time.Sleep(stallTimeout * 3 / 4)
			near.Write(part)
		}
		if synctest.Wait(); len(v.handled) != 1 || v.memory[wire.Write].Free() != limits[wire.Write].bytes {
			t.Error("the request was not handled, or its memory was not given back")
		}
	})
}

func TestANewSenderGetsFewForgeriesChecked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newVictim(t, func() wire.Message {
			time.Sleep(time.Millisecond)
			return wire.Fail(wire.ErrInvalid)
		})
		v.offer(t, proof.Key{1}, bytes.Repeat(frameOf(t, 1, new(wire.Ack)), 500))
		if time.Sleep(junkPenalty / 2); len(v.handled) != firstWrites {
			t.Errorf("%d were checked", len(v.handled))
		}
	})
}

func TestAcceptedWritesDoubleHowManyAreReadAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newVictim(t, func() wire.Message {
			time.Sleep(time.Second)
			return new(wire.Done)
		})
		v.offer(t, proof.Key{1}, bytes.Repeat(frameOf(t, 1, new(wire.Ack)), 500))
		if time.Sleep(time.Second * 3 / 2); len(v.handled) != firstWrites+2*firstWrites {
			t.Errorf("%d are under way", len(v.handled))
		}
		if time.Sleep(5 * time.Second); len(v.handled) != 500 {
			t.Errorf("%d were handled in the end", len(v.handled))
		}
	})
}

func TestARequestThatWaitedForBandwidthIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newVictim(t, func() wire.Message { return new(wire.Done) })
		v.uplink = newUplink(v.Node, 10_000)
		for v.uplink.shaper.MayReply(time.Now(), flow.Account{ID: proof.Key{1}}) {
		}
		v.offer(t, proof.Key{1}, bytes.Repeat(frameOf(t, 1, new(wire.Ack)), 2))
		if sent := v.out[wire.Write].Load(); sent > 0 {
			t.Errorf("%d bytes were sent before the limit allowed it", sent)
		}
		if time.Sleep(2 * time.Second); len(v.handled) != 1 || v.out[wire.Write].Load() == 0 {
			t.Errorf("%d were handled, want the second alone", len(v.handled))
		}
	})
}
