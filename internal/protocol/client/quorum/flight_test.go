package quorum_test

import (
	"bytes"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/protocol/common/piece"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
)

var missing = &wire.Failure{Reason: wire.ErrMissing}

// firstFlight is answer for members who send bytes at the first asking.
func (f *farCohort) firstFlight(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
	served := f.served(to, request)
	switch r := request.(type) {
	case *wire.Guess:
		if size := served.Proof.Proposal.Size; size <= r.Above || r.Index >= piece.Count(size) {
			return missing, farTrip
		}
		return f.answer(to, &wire.FetchPiece{Ref: served.Proof.Proposal.Ref(), Index: r.Index})
	case *wire.Query:
		head, delay := f.answer(to, r)
		if fetch := (&wire.Fetch{Ref: served.Proof.Proposal.Ref()}); r.WithProof {
			if served.Proof.Proposal.Size <= r.MaxBytes {
				fetch.MaxBytes = r.MaxBytes
			}
			sent, _ := f.answer(to, fetch)
			head.(*wire.Head).Copy = sent.(*wire.Copy)
		}
		return head, delay
	}
	return f.answer(to, request)
}

// timeRead returns how long a reader takes who knows only the route and how far away peers are in general.
func (f *farCohort) timeRead(t *testing.T, start time.Duration, q quorum.Read, script rpctest.Script) (quorum.Reading, time.Duration) {
	t.Helper()
	client, began := quorum.NewClient(f.net.Verifier(), 8, nil), f.net.Now.Std().Add(start)
	_, _ = client.Learn(routeTo(f.cohort))
	for i := range 200 {
		client.Peers().Answered(proof.Key{byte(i)}, began, began.Add(farTrip))
	}
	link := rpctest.NewLink(began, time.Minute, script)
	q.Block, f.sent = f.newest.Proof.Proposal.Block(), 0
	got, err := client.Read(link, q)
	if err != nil || !got.Fresh && !q.AnyHolder || !bytes.Equal(got.Bytes, f.newest.Bytes) {
		t.Fatalf("read %v, fresh %v: %v", got.Revision(), got.Fresh, err)
	}
	return got, link.Now().Sub(began)
}

func TestAColdReaderGetsABlockOfAnySizeInOneRoundTrip(t *testing.T) {
	for _, size := range []int{0, 4 << 10, 64 << 10, 100 << 10, 896 << 10, proof.MaxBlockBytes} {
		f := newFarCohort(size)
		if _, took := f.timeRead(t, 0, quorum.Read{}, f.firstFlight); took != farTrip || f.sent > size+wire.PieceBytes {
			t.Errorf("%d bytes took %v, and members sent %d", size, took, f.sent)
		}
	}
}

// A guess past the end of a block holds a piece's room in the window for a round trip, and brings nothing.
func TestAReaderWhoseWindowIsBackloggedAsksOnlyForPiecesThatExist(t *testing.T) {
	for _, size := range []int{4 << 10, 512 << 10} {
		f, vain := newFarCohort(size), 0
		client := quorum.NewClient(f.net.Verifier(), 8, nil)
		_, _ = client.Learn(routeTo(f.cohort))
		client.Peers().Backlogged.Store(true)
		link := rpctest.NewLink(f.net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			reply, delay := f.firstFlight(to, request)
			if reply == missing {
				vain++
			}
			return reply, delay
		})
		got, err := client.Read(link, quorum.Read{Block: f.newest.Proof.Proposal.Block()})
		if err != nil || !got.Fresh || !bytes.Equal(got.Bytes, f.newest.Bytes) || vain > 0 {
			t.Errorf("a read of %d bytes made %d requests in vain, and ended with %v", size, vain, err)
		}
	}
}

func TestOneBadMemberCostsASmallReadNoRoundTripAndALargeOneOnlyItsShare(t *testing.T) {
	faults := map[string]func(f *farCohort, to proof.Contact, request wire.Message) (wire.Message, time.Duration){
		"dead": func(*farCohort, proof.Contact, wire.Message) (wire.Message, time.Duration) { return nil, rpctest.Never },
		"corrupt": func(f *farCohort, to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			f.bad = func(id proof.Key) bool { return id == to.ID }
			return f.firstFlight(to, request)
		},
		"behind": func(f *farCohort, to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			f.lags = func(seat int) bool { return seat == f.cohort.Charter.Seat(to.ID) }
			return f.firstFlight(to, request)
		},
		"declining": func(f *farCohort, to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			if rpc.Is[*wire.Guess](request) {
				return missing, farTrip
			}
			return f.firstFlight(to, request)
		},
	}
	for size, most := range map[int]time.Duration{64 << 10: farTrip * 5 / 4, 512 << 10: farTrip * 9 / 4} {
		f := newFarCohort(size)
		f.write(2, size)
		for name, fault := range faults {
			for start := range time.Duration(7) { // which turns the members' shares
				f.bad, f.lags = func(proof.Key) bool { return false }, nil
				_, took := f.timeRead(t, start*time.Microsecond, quorum.Read{}, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
					if f.cohort.Charter.Seat(to.ID) == 3 {
						return fault(f, to, request)
					}
					return f.firstFlight(to, request)
				})
				if took > most || f.sent > size+2*wire.PieceBytes {
					t.Errorf("with a member that is %s, %d bytes took %v, and members sent %d", name, size, took, f.sent)
				}
			}
		}
	}
}

func TestMembersWhoseFirstCopiesWereFalseAreNotAskedAgain(t *testing.T) {
	f, liars := newFarCohort(64<<10), make(map[proof.Key]bool)
	f.bad = func(id proof.Key) bool { return liars[id] }
	_, took := f.timeRead(t, 0, quorum.Read{}, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		if q, ok := request.(*wire.Query); ok && q.WithProof {
			liars[to.ID] = true
			reply, _ := f.firstFlight(to, request)
			return reply, farTrip + hop
		}
		return f.firstFlight(to, request)
	})
	if took > 2*farTrip+hop {
		t.Errorf("the read took %v", took)
	}
}

func TestAReadThatAnyHolderSatisfiesGoesOnIfTheFirstHasNothing(t *testing.T) {
	f := newFarCohort(4 << 10)
	for _, first := range []string{"holds it", "denies it", "is dead"} {
		var asked proof.Key
		_, took := f.timeRead(t, 0, quorum.Read{AnyHolder: true}, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			if q, ok := request.(*wire.Query); ok && q.WithProof {
				asked = to.ID
			}
			switch {
			case to.ID == asked && first == "denies it":
				return new(wire.Head), farTrip
			case to.ID == asked && first == "is dead":
				return nil, rpctest.Never
			}
			return f.firstFlight(to, request)
		})
		if first == "holds it" && took != farTrip || took > 4*farTrip {
			t.Errorf("if the first member %s, the read takes %v", first, took)
		}
	}
}

// Heads wait behind other readers' pieces, and pieces take time. Neither shows that a member is dead.
func TestPiecesThatAreOnTheirWayAreNotAskedForAgainBecauseAFewHeadsAreQuick(t *testing.T) {
	const size, late, sending = proof.MaxBlockBytes, farTrip * 3 / 10, farTrip / 2
	f := newFarCohort(size)
	for quick := 1; quick < f.net.Genesis.Threshold; quick++ {
		_, took := f.timeRead(t, 0, quorum.Read{}, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			reply, delay := f.firstFlight(to, request)
			if f.cohort.Charter.Seat(to.ID) >= quick {
				delay += late
			}
			if rpc.Is[*wire.Piece](reply) {
				delay += sending
			}
			return reply, delay
		})
		if took > farTrip+late+sending || f.sent > size {
			t.Errorf("with %d quick members the read took %v, and %d pieces were sent twice", quick, took, (f.sent-size)/wire.PieceBytes)
		}
	}
}

// The members' uplinks are full, and one piece of each revision gets through only after many refusals. By then there is a newer revision.
func TestAReaderFinishesTheRevisionThatItHasMostOfThoughItsCohortIsBusy(t *testing.T) {
	const size, refusals = proof.MaxBlockBytes, 50
	f, refused := newFarCohort(size), 0
	f.timeRead(t, 0, quorum.Read{}, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		if rpc.Is[*wire.Query](request) && refused > 0 {
			f.write(f.newest.Proof.Proposal.Revision.Seq+1, size)
			refused = 0
		}
		if r, ok := request.(*wire.FetchPiece); ok && r.Index == 0 && refused < refusals {
			refused++
			return wire.Fail(wire.ErrBusy), farTrip
		} else if rpc.Is[*wire.Guess](request) {
			return missing, farTrip
		}
		return f.firstFlight(to, request)
	})
	if f.sent > size {
		t.Errorf("members sent %d bytes for a block of %d", f.sent, size)
	}
}

// Idle members answer first, and those that have no bytes are idle.
func TestAMemberThatLacksTheBytesIsNotAskedForThemBecauseItsHeadCameFirst(t *testing.T) {
	f := newFarCohort(proof.MaxBlockBytes)
	_, took := f.timeRead(t, 0, quorum.Read{}, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		reply, delay := f.firstFlight(to, request)
		seat := f.cohort.Charter.Seat(to.ID)
		if seat > 1 {
			return reply, delay
		} else if head, ok := reply.(*wire.Head); ok {
			head.Held = seat == 0 // which withholds them
			return head, delay - hop
		}
		return []wire.Message{&wire.Piece{Proposal: f.newest.Proof.Proposal}, missing}[seat], delay - hop
	})
	if took > 2*farTrip {
		t.Errorf("the read took %v", took)
	}
}

// A liar shows the large revision before a small one, and the members who were asked for that are dead.
func TestAStaleClaimDoesNotMakeMembersWithSomethingNewerSendIt(t *testing.T) {
	f := newFarCohort(proof.MaxBlockBytes)
	f.write(2, 4<<10)
	roles, vain := make(map[proof.Key]int), 0 // in the order asked
	client := quorum.NewClient(f.net.Verifier(), 8, nil)
	_, _ = client.Learn(routeTo(f.cohort))
	client.Peers().Anyone.Set(flow.RTT{Smoothed: 2 * farTrip, Variation: farTrip})
	link := rpctest.NewLink(f.net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		if roles[to.ID] == 0 {
			roles[to.ID] = len(roles) + 1
		}
		role := roles[to.ID]
		if f.lags = func(int) bool { return role == 3 }; role > 3 && rpc.Is[*wire.FetchPiece](request) {
			vain++
		}
		reply, _ := f.firstFlight(to, request)
		return reply, []time.Duration{1: rpctest.Never, rpctest.Never, 2 * farTrip, farTrip, 4 * farTrip, 4 * farTrip, 4 * farTrip}[role]
	})
	if got, err := client.Read(link, quorum.Read{Block: f.newest.Proof.Proposal.Block()}); err != nil || !bytes.Equal(got.Bytes, f.newest.Bytes) || vain > 0 {
		t.Errorf("read %v, and asked honest members for %d old pieces: %v", got.Revision(), vain, err)
	}
}

// Three members have a new revision, and a second's queue for it. The others have voted for it, so they have its pieces too.
func TestMembersThatLagShareTheLoadOfThoseThatAreSwamped(t *testing.T) {
	f := newFarCohort(proof.MaxBlockBytes)
	f.write(2, proof.MaxBlockBytes)
	f.lags = func(seat int) bool { return seat > 2 }
	_, took := f.timeRead(t, 0, quorum.Read{}, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		reply, delay := f.firstFlight(to, request)
		swamped := !f.lags(f.cohort.Charter.Seat(to.ID))
		switch head, isHead := reply.(*wire.Head); {
		case isHead && swamped:
			head.Uplink = wire.Uplink{BytesPerSecond: 6e6, Waiting: 6e6}
		case isHead:
			head.Uplink.BytesPerSecond = 6e6
		case rpc.Is[*wire.Guess](request):
			reply = missing
		case swamped && rpc.Is[*wire.Piece](reply):
			delay += time.Second
		}
		return reply, delay
	})
	if took > 4*farTrip {
		t.Errorf("the read took %v", took)
	}
}

// Its question was lost, and by the time that it is repeated the block has been written again.
func TestAHeadThatComesLongAfterTOthersDoesNotRestartARead(t *testing.T) {
	const sending = 20 * farTrip
	f, pushes := newFarCohort(proof.MaxBlockBytes), 0
	f.write(2, proof.MaxBlockBytes)
	f.lags = func(seat int) bool { return seat > 0 }
	client, began := quorum.NewClient(f.net.Verifier(), 8, nil), f.net.Now.Std()
	_, _ = client.Learn(routeTo(f.cohort))
	link := rpctest.NewLink(began, time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		reply, delay := f.firstFlight(to, request)
		if rpc.Is[*wire.Publish](request) {
			pushes++
		} else if rpc.Is[*wire.Piece](reply) {
			delay = sending
		} else if f.cohort.Charter.Seat(to.ID) == 0 && !rpc.Is[*wire.Fetch](request) {
			delay = sending * 3 / 4
		}
		return reply, delay
	})
	got, err := client.Read(link, quorum.Read{Block: f.newest.Proof.Proposal.Block()})
	if took := link.Now().Sub(began); err != nil || !got.Fresh || took > sending*5/4 {
		t.Fatalf("read %v after %v, fresh %v: %v", got.Revision(), took, got.Fresh, err)
	}
	if got.Unfinished() {
		got.Repair()
	}
	if pushes < f.net.Genesis.Threshold {
		t.Errorf("the newer proof was handed to %d members", pushes)
	}
}
