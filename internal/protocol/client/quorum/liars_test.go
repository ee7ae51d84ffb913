package quorum_test

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/protocol/common/piece"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
)

// A slander is one way to lie to a reader, drawn at random.
type slander struct {
	head, bytes int           // which lie it tells with each
	delay       time.Duration // of all that is not a head
	honestFor   int           // so many pieces
	uplink      wire.Uplink
}

func drawSlander(r *rand.Rand) slander {
	pick := func(from ...uint32) uint32 { return from[r.IntN(len(from))] }
	return slander{
		head: r.IntN(7), bytes: r.IntN(4), delay: time.Duration(pick(1, 50, 120, 200, 3900, 3_600_000)) * time.Millisecond, honestFor: int(pick(0, 0, 1, 3)),
		uplink: wire.Uplink{BytesPerSecond: pick(0, 1, 1e6, 6e6, 4e9, 4e9), Waiting: pick(0, 0, 0, 1e5, 4e9)},
	}
}

func (s *slander) tell(f *farCohort, request, truth wire.Message) (wire.Message, time.Duration) {
	if head, ok := truth.(*wire.Head); ok {
		switch head.Uplink = s.uplink; s.head {
		case 0:
			head.Revision.Seq += uint64(1 + s.bytes)
		case 1:
			head.Revision, head.Hash = f.older.Proof.Proposal.Revision, f.older.Proof.Proposal.Hash()
		case 2:
			head.Overloaded = s.bytes%2 == 0
			for i := range wire.MaxHolders {
				head.Advice.Holders = append(head.Advice.Holders, wire.Holder{Contact: proof.Contact{ID: proof.Key{'c', byte(i)}}, Pieces: wire.FirstPieces(wire.MaxPieces)})
			}
		case 3:
			head.Hash[0]++
		}
		if q, ok := request.(*wire.Query); !ok || q.MaxBytes == 0 {
			return head, hop
		}
	}
	switch s.honestFor--; {
	case s.honestFor >= 0:
		return truth, hop
	case s.bytes == 0:
		return wire.Fail(wire.ErrBusy), s.delay
	case s.bytes == 1:
		return missing, s.delay
	case s.bytes == 2:
		return new(wire.Piece), s.delay
	}
	return truth, s.delay
}

// Liars answer first, say what they like of their lines, name caches that are their own, and refuse or trickle at any pace.
func TestAReadWithLiarsEndsSoonAfterOneInWhichTheyAreSilent(t *testing.T) {
	slow.EvenIfShort(t)
	const allowed = 5 * farTrip
	seeds := []uint64{3323, 4969, 5719} // in these, a liar's own caches once took pieces from honest members
	for seed := range uint64(400) {
		seeds = append(seeds, seed)
	}
	var worst time.Duration
	for _, size := range []int{20 << 10, 200 << 10, proof.MaxBlockBytes} {
		f := newFarCohort(size)
		f.write(2, size)
		verifier, pieces := f.net.Verifier(), piece.Cut(&f.newest.Proof.Proposal, f.newest.Bytes)
		read := func(seed uint64, silent bool) time.Duration {
			r := rand.New(rand.NewPCG(seed, uint64(size)))
			lies := []slander{drawSlander(r), drawSlander(r)}
			client, began := quorum.NewClient(verifier, 8, nil), f.net.Now.Std().Add(time.Duration(seed)*time.Microsecond)
			_, _ = client.Learn(routeTo(f.cohort))
			client.Peers().Anyone.Set(flow.RTT{Smoothed: farTrip, Variation: time.Millisecond})
			link := rpctest.NewLink(began, time.Minute, func(to proof.Contact, request wire.Message) (truth wire.Message, _ time.Duration) {
				if m, ok := request.(*wire.FetchPiece); ok {
					truth = pieces[m.Index]
				} else if m, ok := request.(*wire.Guess); ok && m.Index < len(pieces) && size > int(m.Above) {
					truth = pieces[m.Index]
				} else {
					truth, _ = f.firstFlight(to, request)
				}
				if seat := f.cohort.Charter.Seat(to.ID); seat < len(lies) && silent {
					return nil, rpctest.Never
				} else if seat < len(lies) {
					return lies[max(seat, 0)].tell(f, request, truth)
				}
				if head, ok := truth.(*wire.Head); ok {
					head.Uplink.BytesPerSecond = 6e6
				}
				return truth, farTrip
			})
			link.Moving = true
			if got, err := client.Read(link, quorum.Read{Block: f.newest.Proof.Proposal.Block()}); err != nil || !got.Fresh || !bytes.Equal(got.Bytes, f.newest.Bytes) {
				t.Errorf("seed %d, %d bytes, lies %+v: read %v, fresh %v: %v", seed, size, lies, got.Revision(), got.Fresh, err)
			}
			return link.Now().Sub(began)
		}
		for _, seed := range seeds {
			lying, silent := read(seed, false), read(seed, true)
			if worst = max(worst, lying-silent); lying > silent+allowed {
				r := rand.New(rand.NewPCG(seed, uint64(size)))
				t.Errorf("seed %d, %d bytes: %v with liars %+v %+v, and %v if they are silent", seed, size, lying, drawSlander(r), drawSlander(r), silent)
			}
		}
	}
	t.Log("liars cost at most", worst)
}

// Liars confirm the read that a log begins with. Then they refuse their lists, or send one true revision at a time.
func TestALogWithLiarsEndsSoonAfterOneInWhichTheyAreSilent(t *testing.T) {
	const revisions = 12
	c := newLiveCohort(t)
	for range revisions {
		c.save(t, "atlas", []byte("maps"))
	}
	list := func(lie liveFront) time.Duration {
		for seat := range c.members {
			if c.trips[seat] = farTrip; seat < 2 {
				c.trips[seat], c.fronts[c.id(seat)] = hop, lie
			}
		}
		began := c.now
		if log, _, err := c.client().Log(c.link(), c.block("atlas"), proof.Revision{}); err != nil || len(log) != revisions {
			t.Fatalf("%d revisions: %v", len(log), err)
		}
		return c.now.Sub(began)
	}
	silent := list(func(wire.Message, func() wire.Message, func(wire.Message)) {})
	for _, delay := range []time.Duration{0, farTrip, 3 * farTrip, 4 * time.Second} {
		for _, refuses := range []bool{false, true} {
			took := list(func(_ wire.Message, honest func() wire.Message, respond func(wire.Message)) {
				switch page, ok := honest().(*wire.Proofs); {
				case !ok:
					respond(honest())
				case refuses:
					c.after(delay, func() { respond(wire.Fail(wire.ErrBusy)) })
				default:
					page.Proofs, page.More = page.Proofs[:min(len(page.Proofs), 1)], true
					c.after(delay, func() { respond(page) })
				}
			})
			if took > silent+farTrip {
				t.Errorf("with liars that take %v, and refuses %v, it took %v, and %v if they are silent", delay, refuses, took, silent)
			}
		}
	}
}
