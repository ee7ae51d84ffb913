package gather_test

import (
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/common/gather"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
)

// anyPiece is a job for which any piece with bytes will do.
type anyPiece struct{}

func (anyPiece) Request(int) (wire.Message, int) { return new(wire.FetchPiece), wire.PieceBytes }

func (anyPiece) Accept(_ int, a rpc.Answer) error {
	p, err := rpc.As[*wire.Piece](a)
	if err == nil && len(p.Bytes) == 0 {
		return proof.ErrContent
	}
	return err
}

func TestAPieceThatTwoCachesHaveSpoiledIsAskedOfTwoAtATime(t *testing.T) {
	const trip = 50 * time.Millisecond
	for _, c := range []struct {
		caches      string // each is lying, busy or honest
		trips, asks int
	}{
		{"lhh", 2, 2}, {"llbhh", 3, 4}, {"lllbhh", 4, 5},
	} {
		began, asks := time.Unix(1e9, 0), 0
		link := rpctest.NewLink(began, time.Minute, func(to proof.Contact, _ wire.Message) (wire.Message, time.Duration) {
			switch asks++; to.ID[0] {
			case 'l':
				return new(wire.Piece), trip
			case 'b':
				return &wire.Piece{Bytes: []byte("map")}, 4 * trip
			}
			return &wire.Piece{Bytes: []byte("map")}, trip
		})
		f := gather.New(link, flow.NewPeers(8), anyPiece{}, 0)
		for i := range c.caches {
			f.Add(gather.Source{Contact: proof.Contact{ID: proof.Key{c.caches[i], byte(i)}}, Only: 1, Trip: trip})
		}
		done := f.Run(began.Add(time.Minute))
		if took := link.Now().Sub(began); !done || took > time.Duration(c.trips)*trip || asks > c.asks {
			t.Errorf("with caches %s, done is %v after %v and %d requests", c.caches, done, took, asks)
		}
	}
}

func TestASourceThatIsAlwaysBusyHoldsUpAFetchThatInsistsOnlyIfThereIsNoOther(t *testing.T) {
	const trip = 50 * time.Millisecond
	run := func(insists, reserve bool) (done bool, took time.Duration) {
		began, asks := time.Unix(1e9, 0), 0
		link := rpctest.NewLink(began, time.Minute, func(to proof.Contact, _ wire.Message) (wire.Message, time.Duration) {
			if asks++; asks > 1 && to.ID[0] == 'l' {
				return wire.Fail(wire.ErrBusy), trip
			}
			return &wire.Piece{Bytes: []byte("map")}, trip
		})
		f := gather.New(link, flow.NewPeers(8), anyPiece{}, 0, 1)
		f.Add(gather.Source{Contact: proof.Contact{ID: proof.Key{'l'}}, Trip: trip})
		if f.Insists = insists; reserve {
			f.Add(gather.Source{Contact: proof.Contact{ID: proof.Key{'h'}}, Role: gather.Reserve, Trip: trip})
		}
		return f.Run(began.Add(time.Minute)), link.Now().Sub(began)
	}
	_, usual := run(false, true)
	if done, took := run(true, true); !done || took > usual {
		t.Errorf("with another source, done is %v after %v, where a fetch that does not insist takes %v", done, took, usual)
	}
	if done, took := run(true, false); done || took < 2*usual || took > 7*time.Second {
		t.Errorf("with no other source, done is %v after %v", done, took)
	}
}

// Each piece has six dead caches. The first is given up after 575 ms, when hedges to others have used up the budget.
func TestAReaderWhoseCachesAreAllDeadTurnsToTheMembersWhenTheFirstIsGivenUp(t *testing.T) {
	const trip, pieces = 50 * time.Millisecond, 8
	run := func(member func() wire.Message, liveCaches bool) (done bool, took time.Duration) {
		began := time.Unix(1e9, 0)
		link := rpctest.NewLink(began, time.Minute, func(to proof.Contact, _ wire.Message) (wire.Message, time.Duration) {
			switch to.ID[0] {
			case 'd':
				return nil, rpctest.Never
			case 'm':
				return member(), trip
			}
			return &wire.Piece{Bytes: []byte("map")}, trip
		})
		f := gather.New(link, flow.NewPeers(64), anyPiece{}, 0, 1, 2, 3, 4, 5, 6, 7)
		for i := range byte(6 * pieces) {
			kind := byte('d')
			if liveCaches && i >= 3*pieces {
				kind = 'h'
			}
			f.Add(gather.Source{Contact: proof.Contact{ID: proof.Key{kind, i}}, Only: 1 << (i % pieces), Trip: 3 * trip / 2})
		}
		for i := range byte(7) {
			f.Add(gather.Source{Contact: proof.Contact{ID: proof.Key{'m', i}}, Role: gather.Reserve, Trip: trip})
		}
		return f.Run(began.Add(time.Minute)), link.Now().Sub(began)
	}
	if done, took := run(func() wire.Message { return &wire.Piece{Bytes: []byte("map")} }, false); !done || took > 15*trip {
		t.Errorf("with members that serve, done is %v after %v", done, took)
	}
	if done, took := run(func() wire.Message { return wire.Fail(wire.ErrBusy) }, true); !done || took > 30*trip {
		t.Errorf("with members that refuse and three dead caches of six, done is %v after %v", done, took)
	}
}

// Two members send one piece, claim the quickest lines, and then take turns to say that they are busy, each time just before they would be late.
// The block is hot, so the honest member is in reserve as they are.
func TestTwoBusyLiarsHoldUpAFetchThatInsistsNoLongerThanAnother(t *testing.T) {
	const trip = 200 * time.Millisecond
	run := func(insists bool) (done bool, took time.Duration) {
		began, asks := time.Unix(1e9, 0), 0
		link := rpctest.NewLink(began, time.Minute, func(to proof.Contact, _ wire.Message) (wire.Message, time.Duration) {
			if asks++; asks > 1 && to.ID[0] == 'l' {
				return wire.Fail(wire.ErrBusy), 2 * trip
			}
			return &wire.Piece{Bytes: []byte("map")}, trip
		})
		f := gather.New(link, flow.NewPeers(8), anyPiece{}, 0, 1)
		for i := range byte(2) {
			f.Add(gather.Source{Contact: proof.Contact{ID: proof.Key{'l', i}}, Role: gather.Reserve, Trip: trip, Uplink: line(16*time.Microsecond, 0)})
		}
		f.Add(gather.Source{Contact: proof.Contact{ID: proof.Key{'h'}}, Role: gather.Reserve, Trip: trip, Uplink: line(25*time.Millisecond, 0)})
		f.Insists = insists
		return f.Run(began.Add(time.Minute)), link.Now().Sub(began)
	}
	_, usual := run(false)
	if done, took := run(true); !done || took > usual {
		t.Errorf("done is %v after %v, where a fetch that does not insist takes %v", done, took, usual)
	}
}

// The liar is the only source left, and takes almost as long over each refusal as a request may.
func TestALiarThatIsSlowToRefuseCannotStretchTheTimeThatAFetchInsists(t *testing.T) {
	run := func(insists bool) time.Duration {
		began, asks := time.Unix(1e9, 0), 0
		link := rpctest.NewLink(began, time.Hour, func(proof.Contact, wire.Message) (wire.Message, time.Duration) {
			if asks++; asks > 1 {
				return wire.Fail(wire.ErrBusy), 3900 * time.Millisecond
			}
			return &wire.Piece{Bytes: []byte("map")}, 50 * time.Millisecond
		})
		f := gather.New(link, flow.NewPeers(8), anyPiece{}, 0, 1)
		f.Add(gather.Source{Contact: proof.Contact{ID: proof.Key{'l'}}, Trip: 50 * time.Millisecond})
		f.Insists = insists
		f.Run(began.Add(time.Hour))
		return link.Now().Sub(began)
	}
	if usual, took := run(false), run(true); took > usual+15*time.Second {
		t.Errorf("the fetch ended after %v, where one that does not insist takes %v", took, usual)
	}
}

// fromCaches fetches as many pieces as there are lines. A line has a letter for each cache of its piece, and answer says what such a cache does.
// Three members with a queue are in reserve, and never answer.
func fromCaches(lines []string, answer func(kind byte, now time.Time) (wire.Message, time.Duration)) (done bool, took time.Duration, asks int) {
	began := time.Unix(1e9, 0)
	var link *rpctest.Link
	link = rpctest.NewLink(began, time.Minute, func(to proof.Contact, _ wire.Message) (wire.Message, time.Duration) {
		if asks++; to.ID[0] == 'm' {
			return nil, rpctest.Never
		}
		return answer(to.ID[0], link.Now())
	})
	link.Moving = true
	f := gather.New(link, flow.NewPeers(64), anyPiece{}, slices.Collect(wire.FirstPieces(len(lines)).All())...)
	for part, line := range lines {
		for i := range line {
			f.Add(gather.Source{Contact: proof.Contact{ID: proof.Key{line[i], byte(part), byte(i)}}, Only: 1 << part, Trip: 112 * time.Millisecond})
		}
	}
	for i := range byte(3) {
		f.Add(gather.Source{Contact: proof.Contact{ID: proof.Key{'m', i}}, Role: gather.Reserve, Trip: 50 * time.Millisecond, Uplink: line(28*time.Millisecond, 2)})
	}
	done = f.Run(began.Add(time.Minute))
	return done, link.Now().Sub(began), asks
}

// inTown answers as an honest cache, a liar, one that trickles, or one that first waits a little, longer or very long for its own piece.
func inTown(kind byte, _ time.Time) (wire.Message, time.Duration) {
	if kind == 'l' {
		return new(wire.Piece), 60 * time.Millisecond
	}
	ms := map[byte]time.Duration{'h': 60, '1': 134, '2': 195, '3': 352, 't': 3600_000}[kind]
	return &wire.Piece{Bytes: []byte("map")}, ms * time.Millisecond
}

// The times are those of a read that was traced. A cache is late after 145 ms, and another then takes 60.
func TestCachesThatWaitedForTheirPiecesDoNotPutOffTheHedgeOfAnother(t *testing.T) {
	if done, took, _ := fromCaches([]string{"h", "h", "h", "h", "h", "1h", "2h", "3h"}, inTown); !done || took > 205*time.Millisecond {
		t.Errorf("done is %v after %v", done, took)
	}
}

// Two members can name sixteen caches in their heads, three each for a piece, and honest members name bad caches too.
func TestCachesThatTrickleTheirBytesHoldUpAFetchOnlyForAWhile(t *testing.T) {
	for _, c := range []struct {
		lines []string
		limit time.Duration
	}{
		{[]string{"tttttth", "tttttth", "tttth", "h", "h", "h", "h", "h"}, 2 * time.Second},
		{slices.Repeat([]string{"tth"}, 8), 2 * time.Second},
		{slices.Repeat([]string{"lllth"}, 8), 2 * time.Second},
		{[]string{"tttttth"}, 4 * time.Second}, // nothing shows that the reader's own line is sound
	} {
		if done, took, _ := fromCaches(c.lines, inTown); !done || took > c.limit {
			t.Errorf("with caches %v, done is %v after %v", c.lines, done, took)
		}
	}
}

// The pieces cross the reader's line one after another. It has twelve hedges to begin with, and earns more as time passes.
func TestAReadersOwnNarrowLineMakesItGiveUpNoCache(t *testing.T) {
	for _, perPiece := range []time.Duration{10 * time.Millisecond, 50 * time.Millisecond, 200 * time.Millisecond, 500 * time.Millisecond, 2 * time.Second} {
		var free time.Time
		done, took, asks := fromCaches(slices.Repeat([]string{"hhhhh"}, 8), func(_ byte, now time.Time) (wire.Message, time.Duration) {
			if arrives := now.Add(50 * time.Millisecond); arrives.After(free) {
				free = arrives
			}
			free = free.Add(perPiece)
			return &wire.Piece{Bytes: []byte("map")}, free.Sub(now)
		})
		if !done || took > 50*time.Millisecond+8*perPiece || asks > 8+12+int(took.Seconds()) {
			t.Errorf("at %v a piece, done is %v after %v and %d requests", perPiece, done, took, asks)
		}
	}
}

// Each refusal keeps moving for longer than its timeout, so one liar's is always under way when the other could be asked again.
func TestLiarsThatDragOutTheirRefusalsCannotKeepAFetchGoing(t *testing.T) {
	for _, every := range []int{1, 2, 3} {
		began, asks := time.Unix(1e9, 0), 0
		link := rpctest.NewLink(began, time.Hour, func(proof.Contact, wire.Message) (wire.Message, time.Duration) {
			if asks++; asks%every != 0 {
				return wire.Fail(wire.ErrBusy), 50 * time.Millisecond
			}
			return wire.Fail(wire.ErrBusy), 20 * time.Second
		})
		link.Moving = true
		f := gather.New(link, flow.NewPeers(8), anyPiece{}, 0, 1)
		for i := range byte(2) {
			f.Add(gather.Source{Contact: proof.Contact{ID: proof.Key{'l', i}}, Trip: 50 * time.Millisecond})
		}
		if f.Run(began.Add(time.Hour)); link.Now().Sub(began) > 3*time.Minute {
			t.Errorf("with one slow refusal in %d, the fetch ended after %v", every, link.Now().Sub(began))
		}
	}
}

func TestSourcesThatAreSlowToFailCannotKeepAFetchGoing(t *testing.T) {
	for _, reason := range []error{wire.ErrBusy, wire.ErrMissing, wire.ErrInvalid} {
		for _, slow := range []time.Duration{29 * time.Second, 31 * time.Second, 70 * time.Second} {
			for every := 1; every <= 5; every++ {
				began, asks := time.Unix(1e9, 0), 0
				link := rpctest.NewLink(began, 3*time.Hour, func(proof.Contact, wire.Message) (wire.Message, time.Duration) {
					if asks++; asks%every != 0 {
						return wire.Fail(reason), 50 * time.Millisecond
					}
					return wire.Fail(reason), slow
				})
				link.Moving = true
				f := gather.New(link, flow.NewPeers(8), anyPiece{}, 0, 1)
				for i := range byte(3) {
					f.Add(gather.Source{Contact: proof.Contact{ID: proof.Key{'l', i}}, Trip: 50 * time.Millisecond})
				}
				if f.Run(began.Add(3 * time.Hour)); link.Now().Sub(began) > 15*time.Minute {
					t.Errorf("with one %v in %d taking %v, the fetch ended after %v", reason, every, slow, link.Now().Sub(began))
				}
			}
		}
	}
}

// line returns an uplink that takes so long for a piece, and has so many waiting.
func line(perPiece time.Duration, waiting uint32) wire.Uplink {
	return wire.Uplink{BytesPerSecond: uint32(wire.PieceBytes / perPiece.Seconds()), Waiting: waiting * wire.PieceBytes}
}

// nearAndFar gathers so many pieces, of which the first three were guessed at a far source that takes so long for each.
// A near one is idle. It returns how long that took, and how many pieces the near one was asked for.
func nearAndFar(peers *flow.Peers, pieces int, said, takes time.Duration) (took time.Duration, asks int) {
	const near, far = 15 * time.Millisecond, 150 * time.Millisecond
	began, sent := time.Unix(1e9, 0), time.Duration(0)
	link := rpctest.NewLink(began, time.Minute, func(to proof.Contact, _ wire.Message) (wire.Message, time.Duration) {
		if to.ID[0] == 'f' {
			sent += takes
			return &wire.Piece{Bytes: []byte("map")}, far + sent
		}
		asks++
		return &wire.Piece{Bytes: []byte("map")}, 2 * near
	})
	g := gather.New(link, peers, anyPiece{}, slices.Collect(wire.FirstPieces(pieces).All())...)
	distant := gather.Source{Contact: proof.Contact{ID: proof.Key{'f'}}, Trip: far, Uplink: line(said, 0)}
	for index := range 3 {
		request := new(wire.Guess)
		link.Ask(distant.Contact, request, time.Minute)
		g.Adopt(distant, index, request, began)
	}
	g.Add(distant)
	g.Add(gather.Source{Trip: near, Uplink: line(5*time.Millisecond, 0)})
	g.Run(began.Add(time.Minute))
	return link.Now().Sub(began), asks
}

func TestAnIdleLaneTakesThePiecesOfASlowOne(t *testing.T) {
	const ms = time.Millisecond
	if took, asks := nearAndFar(flow.NewPeers(8), 8, 65*ms, 65*ms); took > 100*ms || asks != 8 {
		t.Errorf("beside a narrow line it took %v, and %d pieces of the idle source", took, asks)
	}
	if took, _ := nearAndFar(flow.NewPeers(8), 8, ms, time.Second); took > 200*ms {
		t.Errorf("beside a line that loses its pieces it took %v", took)
	}
}

type withdrawals struct {
	rpc.Link
	requests []wire.Message
}

func (w *withdrawals) Withdraw(request wire.Message) { w.requests = append(w.requests, request) }

// A liar that serves an old revision could otherwise cancel the guesses that honest members answer with the new one.
func TestARequestIsTakenBackOnceItsPartHasComeButAGuessIsNot(t *testing.T) {
	began, slow := time.Unix(1e9, 0), []wire.Message{}
	link := &withdrawals{Link: rpctest.NewLink(began, time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		if to.ID[0] == 's' {
			slow = append(slow, request)
			return nil, rpctest.Never
		}
		return &wire.Piece{Bytes: []byte("map")}, time.Millisecond
	})}
	g := gather.New(link, flow.NewPeers(8), anyPiece{}, 0)
	g.Adopt(gather.Source{}, 0, new(wire.Guess), began)
	for _, kind := range []byte("sh") {
		g.Add(gather.Source{Contact: proof.Contact{ID: proof.Key{kind}}, Trip: time.Millisecond})
	}
	if !g.Run(began.Add(time.Minute)) || len(slow) != 1 || !slices.Equal(link.requests, slow) {
		t.Errorf("it took back %v, and the slow source was asked %v", link.requests, slow)
	}
}

func TestNoPieceIsTakenFromASlowLaneWhileTheCallersOwnLineIsFull(t *testing.T) {
	peers := flow.NewPeers(8)
	peers.Backlogged.Store(true)
	if _, asks := nearAndFar(peers, 8, 65*time.Millisecond, 65*time.Millisecond); asks != 5 {
		t.Errorf("the idle source was asked for %d pieces", asks)
	}
}

func TestACacheThatHasSaidHowLongItsQueueIsIsNotTimedOutInIt(t *testing.T) {
	began := time.Unix(1e9, 0)
	link := rpctest.NewLink(began, time.Minute, func(proof.Contact, wire.Message) (wire.Message, time.Duration) {
		return &wire.Piece{Bytes: []byte("map")}, time.Second
	})
	g := gather.New(link, flow.NewPeers(8), anyPiece{}, 0)
	if g.Add(gather.Source{Only: 1, Trip: 50 * time.Millisecond, Uplink: line(30*time.Millisecond, 30)}); !g.Run(began.Add(time.Minute)) {
		t.Errorf("it was given up after %v", link.Now().Sub(began))
	}
}
