package piece_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/piece"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func propose(size int) (*proof.Proposal, []byte) {
	content := make([]byte, size)
	rand.NewChaCha8([32]byte{}).Read(content)
	return prooftest.New(3, 4).Seat(proof.Prefix{}).Propose("atlas", 1, content), content
}

func TestEveryPieceProvesItselfAndNoOther(t *testing.T) {
	const k = 1 << 10
	for _, size := range []int{1, 64 * k, 64*k + 1, 65*k + 1, 81 * k, 128 * k, 192*k - 1, 300_000, 700_001, proof.MaxBlockBytes} {
		p, content := propose(size)
		pieces := piece.Cut(p, content)
		for i, good := range pieces {
			if !piece.Matches(good, p.Ref(), i) {
				t.Fatalf("piece %d of %d bytes is refused", i, size)
			}
			flipped, resized := *good, *good
			flipped.Bytes = slices.Clone(good.Bytes)
			flipped.Bytes[len(good.Bytes)-1]++
			other := slices.Clone(content)
			other[i*wire.PieceBytes]++
			rehashed := *piece.Cut(p, other)[i]
			resized.Proposal.Size++
			for _, bad := range []*wire.Piece{&flipped, &rehashed, &resized, {Proposal: *p}} {
				if piece.Matches(bad, p.Ref(), i) {
					t.Fatalf("a false piece %d of %d bytes passes", i, size)
				}
			}
			if piece.Matches(good, p.Ref(), i+1) {
				t.Fatalf("piece %d of %d bytes passes for the next", i, size)
			}
		}
	}
}

const trip = 50 * time.Millisecond

// A source's id says how it behaves.
const (
	honest = iota
	dead
	corrupt
	busy
	reserve
)

// haul returns whether it got the bytes, how long that took, and how often each kind was asked.
func haul(intake *piece.Intake, role piece.Role, kinds ...byte) (ok bool, took time.Duration, asks map[byte]int) {
	p, content := propose(512 << 10)
	pieces, asks := piece.Cut(p, content), make(map[byte]int)
	link := rpctest.NewLink(time.Unix(1, 0), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		reply := *pieces[request.(*wire.FetchPiece).Index]
		switch asks[to.ID[0]]++; to.ID[0] {
		case dead:
			return nil, rpctest.Never
		case corrupt:
			reply.Bytes = make([]byte, len(reply.Bytes))
		case busy:
			return &wire.Failure{Reason: wire.ErrBusy}, trip
		}
		return &reply, trip
	})
	h := piece.NewHaul(link, intake, p.Ref(), p.Size)
	for i, kind := range kinds {
		role := role
		if kind == reserve {
			role = piece.Reserve
		}
		h.Add(role, trip, proof.Contact{ID: proof.Key{kind, byte(i)}})
	}
	for until := h.Pursue(); !until.IsZero(); until = h.Pursue() {
		if a, ok := link.Next(until); ok {
			h.Take(a)
		}
	}
	return h.Done() && bytes.Equal(h.Bytes(), content), link.Now().Sub(time.Unix(1, 0)), asks
}

func TestABadSourceCostsOnlyAHedge(t *testing.T) {
	for kind, want := range map[byte]time.Duration{honest: trip, corrupt: 2 * trip, busy: 2 * trip, dead: 4 * trip} {
		ok, took, asks := haul(piece.NewIntake(), piece.Cache, reserve, kind, honest, honest, honest)
		if !ok || took > want || asks[reserve] > 0 {
			t.Errorf("kind %d: got the bytes %v, after %v and asks %v; want them within %v, and none of the reserve", kind, ok, took, asks, want)
		}
	}
}

// Asks to holders are paced.
func TestABadHolderCostsOnlyAHedge(t *testing.T) {
	wide := func() *piece.Intake {
		intake := piece.NewIntake()
		for range 4 {
			haul(intake, piece.Holder, honest, honest, honest, honest)
		}
		return intake
	}
	for pacing, intake := range map[time.Duration]func() *piece.Intake{12 * time.Millisecond: wide, 36 * time.Millisecond: piece.NewIntake} {
		_, usual, _ := haul(intake(), piece.Holder, reserve, honest, honest, honest, honest)
		if usual > trip+pacing {
			t.Errorf("honest sources took %v, want a round trip and %v", usual, pacing)
		}
		for kind, hedge := range map[byte]time.Duration{honest: 0, corrupt: trip, busy: trip, dead: 3 * trip} {
			ok, took, asks := haul(intake(), piece.Holder, reserve, kind, honest, honest, honest)
			if want := usual + hedge; !ok || took > want || asks[reserve] > 0 {
				t.Errorf("kind %d: got the bytes %v, after %v and asks %v; want them within %v, and none of the reserve", kind, ok, took, asks, want)
			}
		}
	}
}

func TestTheReserveServesWhenNobodyElseDoes(t *testing.T) {
	if ok, _, _ := haul(piece.NewIntake(), piece.Cache, dead, corrupt, busy, reserve); !ok {
		t.Error("the haul failed")
	}
}

func TestAHaulWithNoGoodSourceEnds(t *testing.T) {
	if ok, took, asks := haul(piece.NewIntake(), piece.Cache, dead, corrupt, busy); ok || took > 5*time.Second {
		t.Errorf("done %v after %v and asks %v", ok, took, asks)
	}
}

func TestHaulsOnOneSlowLinkAskForLittleTwice(t *testing.T) {
	const hauls, pieceTime = 12, 26 * time.Millisecond // at 20 Mbit/s
	p, content := propose(proof.MaxBlockBytes)
	pieces, asks := piece.Cut(p, content), 0
	var link *rpctest.Link
	var idleAt time.Time
	link = rpctest.NewLink(time.Unix(1, 0), time.Hour, func(_ proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		delay := max(idleAt.Sub(link.Now()), trip) + pieceTime
		asks, idleAt = asks+1, link.Now().Add(delay)
		return pieces[request.(*wire.FetchPiece).Index], delay
	})
	intake, all := piece.NewIntake(), make([]*piece.Haul, hauls)
	for i := range all {
		all[i] = piece.NewHaul(link, intake, p.Ref(), p.Size)
		for seat := range byte(7) {
			all[i].Add(piece.Holder, trip, proof.Contact{ID: proof.Key{seat}})
		}
	}
	for len(all) > 0 && link.Err() == nil {
		for _, h := range all {
			h.Pursue()
		}
		a, ok := link.Next(link.Now().Add(time.Millisecond))
		all = slices.DeleteFunc(all, func(h *piece.Haul) bool {
			if !ok || !h.Take(a) || !h.Done() {
				return false
			}
			h.Rest()
			return true
		})
	}
	if needed := hauls * len(pieces); len(all) > 0 || asks > needed*5/4 {
		t.Errorf("%d asks for %d pieces, and %d hauls unfinished", asks, needed, len(all))
	}
}
