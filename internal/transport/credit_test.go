package transport

import (
	"bytes"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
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
	v.memory[wire.Write], v.credit[wire.Write] = flow.NewPool(limits[wire.Write].bytes), flow.NewCredit()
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

func TestAFloodIsLeftUnreadOnAnyStreamAndNobodyElseIs(t *testing.T) {
	write := frameOf(t, 1, new(wire.Ack))
	for name, c := range map[string]struct {
		reply     wire.Message
		redundant bool
		most      int // in ten seconds
	}{
		"forgeries": {wire.Fail(wire.ErrInvalid), false, 150},
		"replays":   {new(wire.Ack), true, 6000},
		"late bids": {new(wire.Outbid), false, 6000},
	} {
		synctest.Test(t, func(t *testing.T) {
			var flooded atomic.Int64
			v, honest := newVictim(t, nil), proof.Key{100}
			v.redundant = func(request wire.Message) bool { return c.redundant && rpc.Is[*wire.Ack](request) }
			v.Serve(rpc.HandlerFunc(func(from proof.Key, _ wire.Message) wire.Message {
				if from == honest {
					v.handled <- from
					return new(wire.Vote)
				}
				flooded.Add(1)
				return c.reply
			}))
			for i := range 6 {
				v.offer(t, proof.Key{byte(i % 3)}, bytes.Repeat(write, 5000))
			}
			time.Sleep(10 * time.Second)
			if n := flooded.Load(); n > int64(c.most) || n < int64(c.most)/2 {
				t.Errorf("%s: %d were checked", name, n)
			}
			if n := v.offer(t, honest, bytes.Repeat(frameOf(t, 1, proposal("a", 100)), 500)); n != 500 {
				t.Errorf("%s: a newcomer had only %d writes handled at once", name, n)
			}
		})
	}
}

func TestWhatCannotBeDecodedCostsItsSenderItsCredit(t *testing.T) {
	write := frameOf(t, 1, new(wire.Ack))
	for name, junk := range map[string][]byte{
		"oversized": claiming(maxLength, write),
		"malformed": append(claiming(len(write)-headerBytes+1, write), 0),
	} {
		synctest.Test(t, func(t *testing.T) {
			v, suspected := newVictim(t, nil), false
			v.suspect = func(ma.Multiaddr) { suspected = true }
			if v.offer(t, proof.Key{1}, junk); !suspected || v.credit[wire.Write].Window(proof.Key{1}) >= 0 {
				t.Errorf("%s: the sender kept its credit, or its address is not suspect", name)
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

// firstWrites is how many small writes a newcomer has credit for.
const firstWrites = 8

func TestANewSenderGetsFewForgeriesChecked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newVictim(t, func() wire.Message {
			time.Sleep(time.Millisecond)
			return wire.Fail(wire.ErrInvalid)
		})
		for range 20 { // others have used up what forgers share
			v.credit[wire.Write].Settle(proof.Key{2}, 0, flow.Forged)
			v.credit[wire.Write].BorrowOn(time.Now(), flow.Account{ID: proof.Key{2}}, proof.Key{2}, 100<<10, time.Hour)
		}
		v.offer(t, proof.Key{1}, bytes.Repeat(frameOf(t, 1, new(wire.Ack)), 500))
		if time.Sleep(longestTurn / 2); len(v.handled) != firstWrites {
			t.Errorf("%d were checked", len(v.handled))
		}
	})
}

func TestAnIdentityThatOffersForgeriesGetsNoMoreCheckedThanHaveBegun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newVictim(t, func() wire.Message {
			time.Sleep(time.Millisecond)
			return wire.Fail(wire.ErrInvalid)
		})
		v.memory[wire.Repair], v.credit[wire.Repair] = flow.NewPool(limits[wire.Repair].bytes), flow.NewCredit()
		near, far := net.Pipe()
		defer near.Close()
		v.accept(proof.Key{1}, nil, wire.Repair, far)
		go near.Write(bytes.Repeat(frameOf(t, 1, new(wire.Offer)), 500))
		go io.Copy(io.Discard, near)
		const shared = 32 // that all forgers together may have in a second
		if time.Sleep(time.Second); len(v.handled) > 2+shared {
			t.Errorf("%d were checked", len(v.handled))
		}
	})
}

func TestUsefulWritesRaiseHowManyAreReadAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newVictim(t, func() wire.Message {
			time.Sleep(time.Second)
			return new(wire.Done)
		})
		v.offer(t, proof.Key{1}, bytes.Repeat(frameOf(t, 1, new(wire.Ack)), 500))
		if time.Sleep(time.Second * 3 / 2); len(v.handled) != firstWrites+5*firstWrites {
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
