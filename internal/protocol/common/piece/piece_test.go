package piece_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/common/gather"
	"lanternpost.org/lanternpost/internal/protocol/common/piece"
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

// A kind of source is either a cache or a holder.
type kind func(*piece.Set, proof.Contact)

func cache(s *piece.Set, c proof.Contact)  { s.Add(gather.Source{Contact: c, Trip: 2 * trip}) }
func holder(s *piece.Set, c proof.Contact) { s.Add(gather.Source{Contact: c, Trip: trip}) }

// newPeers returns the table of a reader who has had one head.
func newPeers() *flow.Peers {
	peers := flow.NewPeers(64)
	peers.Answered(proof.Key{}, time.Unix(0, 0), time.Unix(0, 0).Add(trip))
	return peers
}

// collect returns whether it got the bytes, how long that took, and how often each behaviour was asked.
func collect(peers *flow.Peers, add kind, behaviours ...byte) (ok bool, took time.Duration, asks map[byte]int) {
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
	set := piece.NewSet(link, peers, p.Ref(), p.Size)
	for i, behaviour := range behaviours {
		if contact := (proof.Contact{ID: proof.Key{behaviour, byte(i)}}); behaviour == reserve {
			set.Add(gather.Source{Contact: contact, Role: gather.Reserve, Trip: trip})
		} else {
			add(set, contact)
		}
	}
	return set.Run(link.Now().Add(time.Hour)) && bytes.Equal(set.Bytes(), content), link.Now().Sub(time.Unix(1, 0)), asks
}

func TestABadSourceCostsOnlyAHedge(t *testing.T) {
	const pacing = trip / 5
	for _, add := range []kind{cache, holder} {
		for behaviour, want := range map[byte]time.Duration{honest: trip, corrupt: 2 * trip, busy: 2 * trip, dead: 4*trip - pacing} {
			ok, took, asks := collect(newPeers(), add, reserve, behaviour, honest, honest, honest)
			if !ok || took > want+pacing || asks[reserve] > 0 {
				t.Errorf("behaviour %d: got the bytes %v, after %v and asks %v; want them within %v, and none of the reserve", behaviour, ok, took, asks, want+pacing)
			}
		}
	}
}

func TestTheReserveServesWhenNobodyElseDoes(t *testing.T) {
	if ok, _, _ := collect(newPeers(), cache, dead, corrupt, busy, reserve); !ok {
		t.Error("the fetch failed")
	}
}

func TestAFetchWithNoGoodSourceEnds(t *testing.T) {
	if ok, took, asks := collect(newPeers(), cache, dead, corrupt, busy); ok || took > 5*time.Second {
		t.Errorf("done %v after %v and asks %v", ok, took, asks)
	}
}

func TestFetchesOnOneSlowLineAskForLittleTwice(t *testing.T) {
	shareALine(t, holder)
	shareALine(t, func(s *piece.Set, c proof.Contact) { // the sources' own lines are quick and idle, and they say so
		s.Add(gather.Source{Contact: c, Trip: trip, Uplink: wire.Uplink{BytesPerSecond: 6e6}})
	})
}

func shareALine(t *testing.T, holder kind) {
	for _, c := range []struct{ fetches, mbit int }{{12, 20}, {1, 1}, {1, 5}, {4, 1}} {
		p, content := propose(proof.MaxBlockBytes)
		pieces, asks := piece.Cut(p, content), 0
		var link *rpctest.Link
		var idleAt time.Time
		link = rpctest.NewLink(time.Unix(1, 0), time.Hour, func(_ proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			delay := max(idleAt.Sub(link.Now()), trip) + time.Duration(8*wire.PieceBytes/c.mbit)*time.Microsecond
			asks, idleAt = asks+1, link.Now().Add(delay)
			return pieces[request.(*wire.FetchPiece).Index], delay
		})
		link.Moving = true
		peers, all := newPeers(), make([]*piece.Set, c.fetches)
		for i := range all {
			all[i] = piece.NewSet(link, peers, p.Ref(), p.Size)
			for seat := range byte(7) {
				holder(all[i], proof.Contact{ID: proof.Key{seat}})
			}
		}
		for len(all) > 0 && link.Err() == nil {
			for _, set := range all {
				set.Pursue()
			}
			a, ok := link.Next(link.Now().Add(5 * time.Millisecond))
			all = slices.DeleteFunc(all, func(set *piece.Set) bool { return ok && set.Take(a) && set.Done() })
		}
		if needed := c.fetches * len(pieces); len(all) > 0 || asks > needed*5/4 {
			t.Errorf("%+v: %d asks for %d pieces, and %d fetches unfinished", c, asks, needed, len(all))
		}
	}
}

func TestASourceThatDeniesHavingThePiecesCostsOneRoundTrip(t *testing.T) {
	p, content := propose(wire.PieceBytes)
	denier, start := proof.Key{1}, time.Unix(1, 0)
	link := rpctest.NewLink(start, time.Minute, func(to proof.Contact, _ wire.Message) (wire.Message, time.Duration) {
		if to.ID == denier {
			return &wire.Failure{Reason: wire.ErrMissing}, trip
		}
		return piece.Cut(p, content)[0], trip
	})
	set := piece.NewSet(link, newPeers(), p.Ref(), p.Size)
	set.Add(gather.Source{Contact: proof.Contact{ID: denier}, Trip: trip})
	set.Add(gather.Source{Role: gather.Doubtful, Trip: trip})
	if !set.Run(start.Add(time.Minute)) || link.Now().Sub(start) > 2*trip {
		t.Errorf("done %v after %v", set.Done(), link.Now().Sub(start))
	}
}
