package transport

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A limited node has a declared limit on bandwidth and no sockets.
type limited struct {
	victim
	sent, read atomic.Int64 // bytes on the wire, and from the disk
}

func newLimited(t *testing.T, bytesPerSecond int64) *limited {
	l := &limited{victim: newVictim(t, nil)}
	l.uplink = newUplink(l.Node, bytesPerSecond)
	l.Serve(rpc.HandlerFunc(func(_ proof.Key, request wire.Message) wire.Message {
		size := wire.PieceBytes
		if q, ok := request.(*wire.Query); ok {
			size = int(q.MaxBytes)
		}
		l.read.Add(int64(size))
		return &wire.Bytes{Bytes: content[:size]}
	}))
	return l
}

// ask makes a call as a datagram would, and calls done unless it is dropped.
func (l *limited) ask(account flow.Account, request wire.Message, done func(served bool)) {
	if !l.uplink.shaper.MayReply(time.Now(), account) {
		return
	}
	l.uplink.submit(&job{account: account, class: wire.ClassOf(request), request: request, arrived: time.Now(), finish: func(reply wire.Message) int {
		length := headerBytes + len(wire.Append(nil, reply))
		l.sent.Add(int64(onTheWire(length)))
		done(rpc.Is[*wire.Bytes](reply))
		return length
	}})
}

func TestAFloodKeepsToTheLimitAndShutsOutNoReaderOrNeighbour(t *testing.T) {
	const limit, seconds = 100_000, 30
	for name, flood := range map[string]wire.Message{"heads": query(50), "small blocks": query(16 << 10), "large blocks": query(len(content)), "pieces": new(wire.FetchPiece)} {
		synctest.Test(t, func(t *testing.T) {
			l, asked := newLimited(t, limit), int64(0)
			var served atomic.Int64
			for tick := range 500 * seconds {
				time.Sleep(2 * time.Millisecond)
				l.ask(flow.Account{ID: proof.Key{2, byte(tick % 2)}}, flood, func(bool) {})
				l.ask(flow.Account{}, flood, func(bool) {}) // from a forged address
				for _, honest := range []flow.Account{{ID: proof.Key{1}}, {ID: proof.Key{3}, Known: true}} {
					if tick > 1000 && tick%500 == 0 {
						asked++
						l.ask(honest, query(1000), func(ok bool) {
							if ok {
								served.Add(1)
							}
						})
					}
				}
			}
			if served.Load() < asked {
				t.Errorf("in a flood of %s, %d honest reads of %d were served", name, served.Load(), asked)
			}
			if sent := l.sent.Load(); sent > limit*(seconds+2) || sent < limit*seconds/4 {
				t.Errorf("in a flood of %s, %d bytes were sent in %d seconds", name, sent, seconds)
			}
			time.Sleep(time.Minute)
		})
	}
}

func TestPiecesWaitForTheUplinkBeforeTheyAreReadAndHeadsPassThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, began := newLimited(t, 10*wire.PieceBytes), time.Now()
		var calls sync.WaitGroup
		ask := func(request wire.Message, within time.Duration) {
			calls.Add(1)
			l.ask(flow.Account{}, request, func(served bool) {
				defer calls.Done()
				if took := time.Since(began); !served || took > within {
					t.Errorf("%T: served is %v after %v", request, served, took)
				}
			})
		}
		for range 8 {
			ask(new(wire.FetchPiece), time.Second)
		}
		ask(query(50), 0)
		ask(query(4000), 0)
		if synctest.Wait(); l.read.Load() > 2*wire.PieceBytes {
			t.Errorf("%d bytes were read before they could be sent", l.read.Load())
		}
		calls.Wait()
	})
}

func TestANodeClosesThoughRequestsAreWaitingForItsUplink(t *testing.T) {
	s, c := start(t, Config{Listen: []string{anyTCP}, MaxBytesPerSecond: 2 << 20}, library), start(t, Config{StreamsOnly: true}, nil)
	for range 400 {
		begin(c, contact(s), query(wire.PieceBytes), patience)
	}
	for s.counters[flow.UplinkWait].Load() == 0 {
		time.Sleep(time.Millisecond)
	}
	must(t, s.Close())
}

// Whatever a request is, and however short its reply was expected to be, the limit holds and is soon paid off.
func TestNoKindOfRequestGetsRoundTheLimit(t *testing.T) {
	const limit, seconds = 100_000, 30
	for _, request := range []wire.Message{new(wire.Urgent), new(wire.ListPending), new(wire.FetchSeat), new(wire.ListFiled), new(wire.Log), new(wire.FetchProofs), new(wire.Reserve)} {
		for _, known := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				l := newLimited(t, limit)
				l.memory[wire.ClassOf(request)] = flow.NewPool(1 << 20)
				for range 200 * seconds {
					time.Sleep(5 * time.Millisecond)
					l.ask(flow.Account{ID: proof.Key{2}, Known: known}, request, func(bool) {})
				}
				if sent := l.sent.Load(); sent > limit*(seconds+3) {
					t.Errorf("%T: %d bytes were sent in %d seconds", request, sent, seconds)
				}
				if time.Sleep(10 * time.Second); l.uplink.shaper.Wait(time.Now(), flow.Bulk) > 0 || l.uplink.shaper.Overdrawn(time.Now()) {
					t.Errorf("%T: ten seconds later the node is still in debt", request)
				}
				time.Sleep(time.Minute)
			})
		}
	}
}

func TestAFloodOfFirstAsksDoesNotKeepANeighbourFromItsCookie(t *testing.T) {
	neighbour := start(t, Config{}, nil)
	s := start(t, Config{Listen: []string{anyTCP}, MaxBytesPerSecond: 100_000, Knows: func(id proof.Key) bool { return id == neighbour.self }}, library)
	for range 10_000 { // as much as a long flood leaves on the account of unverified asks
		s.uplink.shaper.Replied(time.Now(), flow.Account{}, 4<<10)
	}
	if a := <-begin(neighbour, contact(s), query(10), patience); a.Err != nil || s.counters[flow.OverLimit].Load() > 0 {
		t.Errorf("%d of a neighbour's asks were ignored, and its call ended with: %v", s.counters[flow.OverLimit].Load(), a.Err)
	}
}

// A reader of large blocks keeps a limited node in debt. A handover's long replies must get through all the same, also beside two greedy members.
func TestAGreedyReaderDoesNotKeepLongRepliesFromANeighbour(t *testing.T) {
	const limit, seconds = 100_000, 120
	for _, request := range []wire.Message{new(wire.ListPending), new(wire.Urgent), new(wire.FetchSeat)} {
		synctest.Test(t, func(t *testing.T) {
			l, asked := newLimited(t, limit), int64(0)
			l.memory[wire.ClassOf(request)] = flow.NewPool(1 << 20)
			var served atomic.Int64
			for tick := range 50 * seconds {
				time.Sleep(20 * time.Millisecond)
				l.ask(flow.Account{ID: proof.Key{2}}, query(len(content)), func(bool) {})
				l.ask(flow.Account{ID: proof.Key{3, byte(tick % 2)}, Known: true}, request, func(bool) {})
				if tick%250 == 249 {
					asked++
					l.ask(flow.Account{ID: proof.Key{1}, Known: true}, request, func(ok bool) {
						if ok {
							served.Add(1)
						}
					})
				}
			}
			if time.Sleep(time.Minute); served.Load() < asked/4 {
				t.Errorf("%T: %d of a neighbour's %d requests were served", request, served.Load(), asked)
			}
			if sent := l.sent.Load(); sent > limit*seconds+2*int64(len(content)) {
				t.Errorf("%T: %d bytes were sent in %d seconds", request, sent, seconds)
			}
		})
	}
}

// A caller on a lossy line asks for a piece in many short flights. Its request has waited for all of them.
func TestAReplyThatHasHadItsTurnIsFinishedWithoutAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const flight = 8 << 10
		l := newLimited(t, 100_000)
		l.uplink.shaper.Charge(time.Now(), flow.Small, 200_000)
		turn, sent := l.uplink.turns(&job{priority: flow.Bulk, expected: wire.PieceBytes}), 0
		for sent < 1<<20 && turn(flight, func(bool) {}) {
			sent += flight
		}
		if sent < onTheWire(wire.PieceBytes) || sent > 2*wire.PieceBytes {
			t.Errorf("on a full line, a turn for a piece of %d bytes let %d be sent", wire.PieceBytes, sent)
		}
	})
}

// A stranger asks for one fragment of each of many pieces, which costs the line little, and then for the rest of them all at once.
func TestAStrangerCannotSaveUpTurnsAndSpendThemAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, fragment, flight = 1_000_000, 1400, 8 << 10
		l := newLimited(t, limit)
		saved := make(chan func(int, func(bool)) bool, 200)
		for range cap(saved) {
			j := &job{account: flow.Account{ID: proof.Key{2}}, class: wire.Read, request: new(wire.FetchPiece), arrived: time.Now()}
			j.finish = func(reply wire.Message) int {
				if wire.ContentBytes(reply) > 0 {
					turn := l.uplink.turns(j)
					turn(fragment, func(bool) {})
					saved <- turn
				}
				return wire.ContentBytes(reply)
			}
			l.uplink.submit(j)
			time.Sleep(5 * time.Millisecond)
		}
		sent := 0
		for range len(saved) {
			for turn := <-saved; turn(flight, func(bool) {}); {
				sent += flight
			}
		}
		if sent > 3*limit {
			t.Errorf("a node that is limited to %d bytes a second sent %d at once", limit, sent)
		}
		time.Sleep(time.Minute)
	})
}

// A piece by datagram is charged in steps: when it is admitted, for each flight, and when the first charge is taken back.
func TestAFullLineBeginsNoMorePiecesThanItCanFinish(t *testing.T) {
	const limit, seconds, lost = 1_000_000, 20, 6000
	synctest.Test(t, func(t *testing.T) {
		l := newLimited(t, limit)
		var sent, held atomic.Int64
		for range 100 * seconds {
			time.Sleep(10 * time.Millisecond)
			j := &job{account: flow.Account{ID: proof.Key{2}}, class: wire.Read, request: new(wire.FetchPiece), arrived: time.Now()}
			j.finish = func(reply wire.Message) int {
				length := wire.ContentBytes(reply)
				if length == 0 {
					return 0
				}
				turn := l.uplink.turns(j)
				send := func(bytes int) {
					if sent.Add(int64(bytes)); !turn(bytes, func(bool) {}) {
						held.Add(1)
					}
				}
				send(onTheWire(length))
				time.AfterFunc(50*time.Millisecond, func() { send(lost) })
				return length
			}
			l.uplink.submit(j)
		}
		if share := float64(sent.Load()) / limit / seconds; held.Load() > 0 || share < 0.95 || share > 1.02 {
			t.Errorf("%.2f of the line was taken on, and %d flights of pieces that had been begun had to wait", share, held.Load())
		}
		time.Sleep(time.Minute)
	})
}

// flood has a stranger ask a limited node for heads as fast as they can be answered, and for each of the long replies
// faster than that. Every five seconds it calls meanwhile. It returns the share of the limit that was sent.
func flood(t *testing.T, limit int64, heads bool, long []wire.Message, meanwhile func(*limited)) float64 {
	const seconds = 60
	l, perSecond := newLimited(t, limit), int(limit/500)
	for class := range l.memory {
		l.memory[class] = flow.NewPool(64 << 20)
	}
	for tick := range perSecond * seconds {
		time.Sleep(time.Second / time.Duration(perSecond))
		if heads {
			l.ask(flow.Account{ID: proof.Key{2}}, query(100), func(bool) {})
		}
		if i := tick % 40; i < len(long) {
			l.ask(flow.Account{ID: proof.Key{3, byte(i)}}, long[i], func(bool) {})
		}
		if tick%(5*perSecond) == 2*perSecond {
			meanwhile(l)
		}
	}
	defer time.Sleep(time.Minute)
	return float64(l.sent.Load()) / float64(limit) / seconds
}

// Repair is served on its guarantee, far beyond its weight. That must not put those who begin to wait behind those who never stop.
func TestAStrangerWhoAlsoAsksForRepairDoesNotStarveANeighbour(t *testing.T) {
	slow.EvenIfShort(t)
	for _, request := range []wire.Message{new(wire.Urgent), new(wire.FetchPiece)} {
		synctest.Test(t, func(t *testing.T) {
			var asked, served atomic.Int64
			flood(t, 1_000_000, true, []wire.Message{query(60_000), new(wire.FetchPiece), new(wire.CopyPiece)}, func(l *limited) {
				asked.Add(1)
				l.ask(flow.Account{ID: proof.Key{1}, Known: true}, request, func(ok bool) {
					if ok {
						served.Add(1)
					}
				})
			})
			if served.Load() < asked.Load() {
				t.Errorf("%T: %d of a neighbour's %d requests were served", request, served.Load(), asked.Load())
			}
		})
	}
}

func TestNoMixtureOfRequestsGetsRoundTheLimit(t *testing.T) {
	for name, c := range map[string]struct {
		limit int64
		heads bool
		long  []wire.Message
	}{
		"whole blocks":   {800_000, false, []wire.Message{query(len(content))}},
		"every priority": {1_000_000, true, []wire.Message{query(60_000), new(wire.FetchPiece), new(wire.FetchStaged), new(wire.CopyPiece)}},
	} {
		synctest.Test(t, func(t *testing.T) {
			if share := flood(t, c.limit, c.heads, c.long, func(*limited) {}); share > 1.06 { // which allows for the debt at the end
				t.Errorf("%s: %.2f of the limit was sent", name, share)
			}
		})
	}
}
