package quorum_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// lopsided is a cohort of four. The first member is not open, and the last is
// needed in its place but lives far away.
func lopsided(far time.Duration) (*prooftest.Network, *proof.Proof, *quorum.Client, *rpctest.Link) {
	net := prooftest.New(3, 4)
	cohort := net.Seat(proof.Prefix{})
	p := cohort.Commit("atlas", 1, nil)
	client := quorum.NewClient(net.Verifier(), 8, nil)
	_, _ = client.Learn(routeTo(cohort))
	return net, p, client, rpctest.NewLink(net.Now.Std(), 10*time.Second, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		seat, delay := cohort.Charter.Seat(to.ID), hop
		switch seat {
		case 0:
			return &wire.Head{Standing: wire.Standing{Term: cohort.Charter.Term}}, hop
		case 3:
			delay = far
		}
		switch r := request.(type) {
		case *wire.Propose:
			return &wire.Vote{Signature: cohort.VotingKeys[seat].Sign(proof.VoteDigest(r.Proposal.Hash()))}, delay
		case *wire.Publish:
			return ack(cohort, to, request), delay
		}
		return serving(cohort, p, request), delay
	})
}

func TestAWriteIsSavedThoughANeededMemberIsFarAway(t *testing.T) {
	net, p, client, link := lopsided(400 * time.Millisecond)
	if _, err := client.Write(link, quorum.Write{Collection: p.Proposal.Collection, Name: "atlas", Writer: net.Owner}); err != nil {
		t.Fatal(err)
	}
}

func TestAStrictReadSucceedsThoughANeededMemberIsFarAway(t *testing.T) {
	_, p, client, link := lopsided(600 * time.Millisecond)
	if _, err := client.Read(link, quorum.Read{Block: p.Proposal.Block(), Strict: true}); err != nil {
		t.Fatal(err)
	}
}

func TestAReaderLearnsToWaitForAFarMember(t *testing.T) {
	for far, first := range map[time.Duration]bool{100 * time.Millisecond: true, 800 * time.Millisecond: false} {
		_, p, client, link := lopsided(far)
		for _, fresh := range []bool{first, true, true} {
			reading, err := client.Read(link, quorum.Read{Block: p.Proposal.Block()})
			if err != nil || reading.Fresh != fresh {
				t.Fatalf("fresh is %v, want %v: %v", reading.Fresh, fresh, err)
			}
			reading.Repair()
		}
	}
}

func TestALargeWriteThatIsOutbidDoesNotWaitForASilentMember(t *testing.T) {
	net := prooftest.New(3, 4)
	cohort := net.Seat(proof.Prefix{})
	rival := cohort.Commit("atlas", 1<<40, nil)
	client := quorum.NewClient(net.Verifier(), 8, nil)
	_, _ = client.Learn(routeTo(cohort))
	link := rpctest.NewLink(net.Now.Std(), 10*time.Second, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		seat := cohort.Charter.Seat(to.ID)
		if seat == 3 {
			return nil, rpctest.Never
		}
		switch r := request.(type) {
		case *wire.Draft:
			return &wire.Staged{Pieces: wire.FirstPieces(wire.MaxPieces), Standing: wire.Standing{Term: cohort.Charter.Term, Open: true}}, hop
		case *wire.Propose:
			if seat == 0 && !r.Proposal.Revision.After(rival.Proposal.Revision) {
				return &wire.Outbid{Proposal: &rival.Proposal}, hop
			}
			return &wire.Vote{Signature: cohort.VotingKeys[seat].Sign(proof.VoteDigest(r.Proposal.Hash()))}, hop
		case *wire.Recall:
			return &wire.Recalled{Standing: wire.Standing{Term: cohort.Charter.Term, Open: true}, Superseded: true}, hop
		case *wire.Publish:
			return ack(cohort, to, request), hop
		}
		return serving(cohort, rival, request), hop
	})
	change := proof.Change{Size: proof.MaxBlockBytes}
	_, err := client.Write(link, quorum.Write{Collection: rival.Proposal.Collection, Name: "atlas", Writer: net.Owner, Change: change, Bytes: make([]byte, change.Size)})
	if took := link.Now().Sub(net.Now.Std()); err != nil || took > 5*hop+max(2*hop, 30*time.Millisecond) {
		t.Errorf("after %v of simulated time: %v", took, err)
	}
}

// On a busy day every member is late sooner or later. One of these has missed a write, and is always the quickest.
func TestAReadOfASlowCohortIsNeverStale(t *testing.T) {
	for name, delay := range map[string]func(wire.Message) time.Duration{
		"all is slow": func(wire.Message) time.Duration { return 400 * time.Millisecond },
		"copies are slow": func(request wire.Message) time.Duration {
			if q, ok := request.(*wire.Query); ok && !q.WithProof {
				return 2 * hop
			}
			return 400 * time.Millisecond
		},
	} {
		net := prooftest.New(3, 4)
		cohort := net.Seat(proof.Prefix{})
		old, saved := cohort.Commit("atlas", 1, nil), cohort.Commit("atlas", 2, nil)
		client := quorum.NewClient(net.Verifier(), 8, nil)
		_, _ = client.Learn(routeTo(cohort))
		busy := false
		link := rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			switch {
			case !busy:
				return serving(cohort, old, request), hop
			case cohort.Charter.Seat(to.ID) == 0:
				return serving(cohort, old, request), hop
			}
			return serving(cohort, saved, request), delay(request)
		})
		for i := range 10 {
			reading, err := client.Read(link, quorum.Read{Block: old.Proposal.Block()})
			if err != nil || busy && reading.Revision() != saved.Proposal.Revision {
				t.Errorf("%s: read %d returns %v, %v", name, i, reading.Revision(), err)
			}
			reading.Repair()
			busy = true
		}
	}
}

func TestAfterABusySpellCopiesComeAtOnceAndFromSeveralMembers(t *testing.T) {
	net := prooftest.New(3, 4)
	cohort := net.Seat(proof.Prefix{})
	p := cohort.Commit("atlas", 1, nil)
	client := quorum.NewClient(net.Verifier(), 8, nil)
	_, _ = client.Learn(routeTo(cohort))
	copyTakes, fetches, senders := 200*time.Millisecond, 0, make(map[proof.Key]bool)
	link := rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		q, isQuery := request.(*wire.Query)
		if isQuery && !q.WithProof {
			return serving(cohort, p, request), hop
		} else if !isQuery {
			fetches++
		}
		senders[to.ID] = true
		return serving(cohort, p, request), copyTakes
	})
	for i := range 20 {
		if i == 10 {
			copyTakes, fetches = hop, 0
			clear(senders)
		}
		reading, err := client.Read(link, quorum.Read{Block: p.Proposal.Block()})
		if err != nil {
			t.Fatal(err)
		}
		reading.Repair()
	}
	if fetches > 0 || len(senders) < 2 {
		t.Errorf("10 reads made %d fetches, and took copies from %d members", fetches, len(senders))
	}
}

// scattered returns a reader of a cohort whose members are so many milliseconds away, or dead if that is zero.
// Everyone else is near. Each call of read makes one, and says whether it was fresh and how long it took.
func scattered(t *testing.T, ms ...time.Duration) (read func() (fresh bool, took time.Duration), client *quorum.Client) {
	net := prooftest.New(5, 7)
	cohort := net.Seat(proof.Prefix{})
	p := cohort.Commit("atlas", 1, nil)
	client = quorum.NewClient(net.Verifier(), 8, nil)
	_, _ = client.Learn(routeTo(cohort))
	link := rpctest.NewLink(net.Now.Std(), time.Hour, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		switch seat := cohort.Charter.Seat(to.ID); {
		case seat < 0:
			return serving(cohort, p, request), hop
		case ms[seat] == 0:
			return nil, rpctest.Never
		default:
			return serving(cohort, p, request), ms[seat] * time.Millisecond
		}
	})
	return func() (bool, time.Duration) {
		began := link.Now()
		reading, err := client.Read(link, quorum.Read{Block: p.Proposal.Block()})
		if err != nil {
			t.Fatal(err)
		}
		defer reading.Repair()
		return reading.Fresh, link.Now().Sub(began)
	}, client
}

func TestEveryReadOfAHealthyCohortIsConfirmedWhateverTheDistances(t *testing.T) {
	for _, ms := range [][]time.Duration{{15, 15, 15, 15, 220, 220, 220}, {15, 70, 70, 150, 150, 220, 220}, {1, 220, 220, 220, 220, 0, 0}} {
		read, _ := scattered(t, ms...)
		for i := range 100 {
			if fresh, took := read(); !fresh || took > 2*220*time.Millisecond {
				t.Fatalf("read %d at %v ms took %v, and fresh is %v", i, ms, took, fresh)
			}
		}
	}
}

func TestAReadOfACohortThatIsMostlyCutOffWaitsOnceAndBriefly(t *testing.T) {
	read, _ := scattered(t, 1, 1, 0, 0, 0, 0, 0)
	for i, want := range []time.Duration{750 * time.Millisecond, 400 * time.Millisecond} {
		if fresh, took := read(); fresh || took > want {
			t.Errorf("read %d took %v, and fresh is %v", i, took, fresh)
		}
	}
}

func TestAReaderWhoKnowsTheNetworkToBeSmallWaitsLessForStrangers(t *testing.T) {
	read, client := scattered(t, 50, 50, 50, 50, 0, 0, 0)
	for i := range 200 {
		client.Peers().Answered(proof.Key{byte(i)}, time.Unix(0, 0), time.Unix(0, 0).Add(50*time.Millisecond))
	}
	if fresh, took := read(); fresh || took > 150*time.Millisecond {
		t.Errorf("it took %v, and fresh is %v", took, fresh)
	}
}

// The lone holder's head comes last, among others that arrive together.
func TestAReadHearsEveryHeadThatCameInItsGrace(t *testing.T) {
	net := prooftest.New(7, 10)
	cohort := net.Seat(proof.Prefix{})
	old, newest := cohort.Commit("atlas", 1, nil), cohort.Commit("atlas", 2, nil)
	client := quorum.NewClient(net.Verifier(), 8, nil)
	_, _ = client.Learn(routeTo(cohort))
	written := false
	link := rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		switch seat := cohort.Charter.Seat(to.ID); {
		case written && seat == 7:
			return serving(cohort, old, request), 1100 * time.Microsecond
		case written && seat == 8:
			return serving(cohort, newest, request), 1200 * time.Microsecond
		case written && seat == 9:
			return nil, rpctest.Never
		}
		return serving(cohort, old, request), time.Millisecond
	})
	for _, want := range []*proof.Proof{old, newest} {
		if reading, err := client.Read(link, quorum.Read{Block: old.Proposal.Block()}); err != nil || reading.Revision() != want.Proposal.Revision {
			t.Errorf("read %v, want %v: %v", reading.Revision(), want.Proposal.Revision, err)
		}
		written = true
	}
}

func TestAReadThatCannotBeConfirmedDoesNotWaitOutItsTimeout(t *testing.T) {
	c := newCommittee()
	p := c.Commit("atlas", 1, nil)
	block := p.Proposal.Block()
	for name, k := range map[string]struct {
		quorum.Read
		newest *proof.Proof
		silent int
	}{
		"strict, with three silent":      {quorum.Read{Block: block, Strict: true}, p, 3},
		"strict, with five silent":       {quorum.Read{Block: block, Strict: true}, p, 5},
		"of nothing, with three silent":  {quorum.Read{Block: block}, nil, 3},
		"below a floor, with one silent": {quorum.Read{Block: block, Floor: proof.Revision{Term: 99}}, p, 1},
	} {
		client, began := quorum.NewClient(c.net.Verifier(), 8, nil), c.net.Now.Std()
		_, _ = client.Learn(routeTo(c.Cohort))
		link := rpctest.NewLink(began, time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			if seat := c.Charter.Seat(to.ID); seat >= 0 && seat < k.silent {
				return nil, rpctest.Never
			}
			return serving(c.Cohort, k.newest, request), farTrip
		})
		if _, err := client.Read(link, k.Read); !errors.Is(err, quorum.ErrRefused) || link.Now().Sub(began) > 2500*time.Millisecond {
			t.Errorf("%s: after %v: %v", name, link.Now().Sub(began), err)
		}
	}
}

func TestAReadOfNothingInACohortThatLooksForLostTermsIsRefusedAtOnce(t *testing.T) {
	c := newCommittee()
	ch := c.Charter.Charter
	ch.Term = c.net.NextTerm()
	ch.Since, ch.Gap = ch.Term, proof.Gap{From: c.Charter.Term, To: ch.Term}
	c.Charter = proof.SignedCharter{Charter: ch, Anchor: c.net.Epoch(ch.Hash())[0]}
	client, began := quorum.NewClient(c.net.Verifier(), 8, nil), c.net.Now.Std()
	_, _ = client.Learn(routeTo(c.Cohort))
	link := rpctest.NewLink(began, time.Minute, func(_ proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		return serving(c.Cohort, nil, request), farTrip
	})
	if _, err := client.Read(link, quorum.Read{}); !errors.Is(err, quorum.ErrGap) || link.Now().Sub(began) > farTrip {
		t.Errorf("after %v: %v", link.Now().Sub(began), err)
	}
}

// movingLine returns a link to real members, on which no reply that is coming times out.
func movingLine(c *liveCohort, takes func(seat, replyBytes int) time.Duration) *rpctest.Link {
	link := rpctest.NewLink(c.now, time.Hour, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		seat := c.Charter.Seat(to.ID)
		if seat < 0 {
			return nil, rpctest.Never
		}
		reply := overTheWire(c.handle(seat, proof.Key{'c'}, overTheWire(request)))
		return reply, takes(seat, len(wire.Append(nil, reply)))
	})
	link.Moving = true
	return link
}

// Six members have lost the block. It is small enough to come whole with its proof, and the read has a tenth of 1 Mbit/s.
func TestABlockIsNotCalledAbsentWhileItsLoneHolderIsSendingIt(t *testing.T) {
	data := make([]byte, 90_000)
	for _, trip := range []time.Duration{10 * time.Millisecond, 200 * time.Millisecond} {
		c := newLiveCohort(t)
		link := movingLine(c, func(_, replyBytes int) time.Duration { return trip + time.Duration(replyBytes)*80*time.Microsecond })
		for i := range 28 {
			name, client := fmt.Sprint("atlas ", i), c.client()
			if _, err := c.members[i%7].Accept(c.Commit(name, 1, data), data); err != nil {
				t.Fatal(err)
			}
			// A client that has just heard from the members has one of them send its head together with its copy.
			for range i / 7 * 3 {
				_, _ = client.Read(link, quorum.Read{Block: c.block("nothing")})
			}
			if _, err := client.Read(link, quorum.Read{Block: c.block(name)}); err != nil {
				t.Errorf("with a round trip of %v, read %d: %v", trip, i, err)
			}
		}
	}
}

// Three members' lines fill up, until their heads take far longer than a timeout. The other four are too few to vouch for anything.
func TestAReadThatWouldBeRefusedWaitsForTheSlowMembersThatItNeeds(t *testing.T) {
	for name, want := range map[string]error{"atlas": nil, "nothing": quorum.ErrAbsent} {
		c := newLiveCohort(t)
		c.save(t, "atlas", []byte("maps"))
		client, slow := c.client(), 300*time.Millisecond
		link := movingLine(c, func(seat, _ int) time.Duration {
			if seat < 3 {
				return slow
			}
			return 50 * time.Millisecond
		})
		for ; slow < 15*time.Second; slow += slow / 3 {
			if _, err := client.Read(link, quorum.Read{Block: c.block(name), Strict: want == nil}); !errors.Is(err, want) {
				t.Errorf("%s, with heads that take %v: %v", name, slow, err)
			}
		}
	}
}

// Four members are behind NAT. Their heads come through a relay, and their bytes only once there is a connection.
func TestAReadWaitsForTheHeadsOfHiddenMembersButNotForTheirBytes(t *testing.T) {
	f := newFarCohort(proof.MaxBlockBytes)
	route, began := routeTo(f.cohort), f.net.Now.Std()
	for seat := range 4 {
		route.Addrs[seat] = []string{"/ip4/192.0.2.1/tcp/4001/p2p-circuit"}
	}
	client := quorum.NewClient(f.net.Verifier(), 8, nil)
	_, _ = client.Learn(route)
	client.Peers().Anyone.Set(flow.RTT{Smoothed: farTrip, Variation: time.Millisecond})
	for _, q := range []quorum.Read{{NoBytes: true}, {}} {
		began = began.Add(time.Minute)
		link := rpctest.NewLink(began, time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			reply, delay := f.firstFlight(to, request)
			head, isHead := reply.(*wire.Head)
			switch hidden := wire.IsHidden(to); {
			case hidden && isHead:
				head.Uplink.BytesPerSecond, delay = 6e6, 2*farTrip+10*hop
			case hidden:
				delay = 10 * farTrip
			case isHead:
				head.Uplink = wire.Uplink{BytesPerSecond: 6e6, Waiting: 1e6}
			case rpc.Is[*wire.Guess](request):
				return missing, 3 * farTrip
			}
			return reply, delay
		})
		q.Block = f.newest.Proof.Proposal.Block()
		if got, err := client.Read(link, q); err != nil || !got.Fresh || link.Now().Sub(began) > 4*farTrip {
			t.Errorf("with NoBytes %v it took %v, and fresh is %v: %v", q.NoBytes, link.Now().Sub(began), got.Fresh, err)
		}
	}
}
