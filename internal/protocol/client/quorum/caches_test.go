package quorum_test

import (
	"bytes"
	"fmt"
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/protocol/common/piece"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
)

// The nearest member names each of its six honest fellows as a cache of the first piece, and sends no bytes itself.
// The reader must still ask those six for the other pieces.
func TestALiarCannotStopReadsByNamingItsFellowsAsCaches(t *testing.T) {
	for _, strict := range []bool{false, true} {
		f := newFarCohort(100)
		f.write(2, proof.MaxBlockBytes)
		route := routeTo(f.cohort)
		liar, fellows := route.Contact(0), route.Contacts()[1:]
		script := func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			switch r := request.(type) {
			case *wire.Locate:
				return &wire.Located{Route: route}, farTrip
			case *wire.Log:
				return &wire.Proofs{Proofs: []proof.Proof{f.newest.Proof, f.older.Proof}}, farTrip
			case *wire.Query:
				f.lags = func(int) bool { return r.Revision == f.older.Proof.Proposal.Revision } // which it asks for by name
				defer func() { f.lags = nil }()
			}
			reply, delay := f.firstFlight(to, request)
			if to.ID != liar.ID {
				return reply, delay
			}
			head, ok := reply.(*wire.Head)
			if !ok {
				return missing, farTrip / 2
			}
			for _, fellow := range fellows {
				head.Crowded, head.Advice.Holders = true, append(head.Advice.Holders, wire.Holder{Contact: fellow, Pieces: 1})
			}
			return head, farTrip / 2
		}

		client, began := quorum.NewClient(f.net.Verifier(), 8, nil), f.net.Now.Std()
		_, _ = client.Learn(route)
		link := rpctest.NewLink(began, 10*time.Second, script)
		got, err := client.Read(link, quorum.Read{Block: f.newest.Proof.Proposal.Block(), Strict: strict})
		if err != nil || !bytes.Equal(got.Bytes, f.newest.Bytes) {
			t.Errorf("six members serve revision %v; with strict %v, the read gave %v after %v: %v",
				f.newest.Proof.Proposal.Revision, strict, got.Revision(), link.Now().Sub(began), err)
		}
	}
}

// A block is hot and its cache is dead, so readers must turn to the members, six of whom will serve them.
// The seventh names itself as a cache, each time at another address, and refuses every piece.
func TestOneLiarCannotSendAReaderFromCacheToCacheForEver(t *testing.T) {
	for _, lies := range []bool{false, true} {
		t.Run(fmt.Sprint("lies ", lies), func(t *testing.T) {
			c, redirects := newLiveCohort(t), 0
			c.save(t, "atlas", bytes.Repeat([]byte("maps"), 10_000))
			for seat := range c.members {
				c.fronts[c.id(seat)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
					reply, cache := honest(), wire.Holder{Contact: proof.Contact{ID: proof.Key{'d'}, Addrs: liveNowhere}, Pieces: 1}
					if lies && seat == 6 {
						redirects++
						cache.Contact = proof.Contact{ID: c.id(seat), Addrs: []string{fmt.Sprint("port ", redirects)}}
					}
					switch r := reply.(type) {
					case *wire.Head:
						if r.Crowded, r.Advice.Holders = true, []wire.Holder{cache}; r.Copy != nil {
							r.Copy.Bytes = nil
						}
					case *wire.Piece:
						if lies && seat == 6 {
							reply = wire.Fail(wire.ErrBusy)
						}
					}
					respond(reply)
				}
			}
			began := c.now
			if _, err := c.client().Read(c.link(), quorum.Read{Block: c.block("atlas")}); err != nil || c.now.Sub(began) > 5*time.Second {
				t.Errorf("after %v and %d requests to the liar: %v", c.now.Sub(began), redirects, err)
			}
		})
	}
}

// readFromSlowCaches reads a hot block whose members refuse every piece. Each piece has four honest caches, whose bytes
// keep moving for as long as delay says. It returns how long the read took, and how often it asked the members.
func readFromSlowCaches(t *testing.T, size int, delay func(p *wire.Piece, index int, now time.Time) time.Duration) (took time.Duration, refusals int) {
	t.Helper()
	f := newFarCohort(size)
	for i := range 4 * piece.Count(uint32(size)) {
		f.caches = append(f.caches, wire.Holder{Contact: proof.Contact{ID: proof.Key{'c', byte(i)}}, Pieces: 1 << (i / 4)})
	}
	client, start := quorum.NewClient(f.net.Verifier(), 8, nil), f.net.Now.Std()
	if _, err := client.Learn(routeTo(f.cohort)); err != nil {
		t.Fatal(err)
	}
	var link *rpctest.Link
	link = rpctest.NewLink(start, 2*time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		reply, trip := f.answer(to, request)
		switch r, isPiece := request.(*wire.FetchPiece); {
		case !isPiece:
			return reply, trip
		case f.cohort.Charter.Seat(to.ID) >= 0:
			refusals++
			return &wire.Failure{Reason: wire.ErrBusy}, trip
		default:
			return reply, trip + delay(reply.(*wire.Piece), r.Index, link.Now())
		}
	})
	link.Moving = true
	if _, err := client.Read(link, quorum.Read{Block: f.newest.Proof.Proposal.Block()}); err != nil {
		t.Error(err)
	}
	return link.Now().Sub(start), refusals
}

// Only the caches of the first piece are quick. The reader has twelve hedges to begin with, and earns about one a second.
func TestHonestCachesThatAreSlowStillServeAReadAndSpareTheMembers(t *testing.T) {
	for _, slow := range []time.Duration{2 * time.Second, 6 * time.Second, 12 * time.Second} {
		took, refusals := readFromSlowCaches(t, 512<<10, func(_ *wire.Piece, index int, _ time.Time) time.Duration {
			return slow * time.Duration(min(index, 1))
		})
		if took > slow+2*farTrip || refusals > 12+int(slow.Seconds()) {
			t.Errorf("with caches that take %v, the read took %v and asked the members %d times", slow, took, refusals)
		}
	}
}

// The last piece has a hundred bytes, and slips past the others, which cross the reader's line one after another.
func TestAShortLastPieceDoesNotVouchForAReadersNarrowLine(t *testing.T) {
	const whole, perPiece = 7, 6 * time.Second
	var free time.Time
	took, _ := readFromSlowCaches(t, whole*wire.PieceBytes+100, func(p *wire.Piece, _ int, now time.Time) time.Duration {
		if len(p.Bytes) < wire.PieceBytes {
			return 0
		}
		free = now.Add(max(free.Sub(now), 0) + perPiece)
		return free.Sub(now)
	})
	if took > whole*perPiece+2*farTrip {
		t.Errorf("the read took %v", took)
	}
}

// The liar trickles for ever what it is asked for. The honest members are busy at first, and would then serve it at once.
func TestALiarThatTricklesDoesNotKeepAReaderFromMembersThatWereBusy(t *testing.T) {
	for name, c := range map[string]struct{ size, caches int }{
		"a cache":                      {512 << 10, 8},
		"a member, with a large block": {512 << 10, 0},
		"a member, with a small block": {20 << 10, 0},
	} {
		for _, busy := range []time.Duration{time.Second, 5 * time.Second, 30 * time.Second, 5 * time.Minute} {
			f := newFarCohort(c.size)
			for i := range c.caches {
				f.caches = append(f.caches, wire.Holder{Contact: proof.Contact{ID: proof.Key{'c', byte(i)}}, Pieces: 1 << i})
			}
			liar := f.cohort.Charter.Members[2].ID
			if c.caches > 0 {
				liar = f.caches[3].ID
			}
			client, start := quorum.NewClient(f.net.Verifier(), 8, nil), f.net.Now.Std()
			if _, err := client.Learn(routeTo(f.cohort)); err != nil {
				t.Fatal(err)
			}
			var link *rpctest.Link
			link = rpctest.NewLink(start, time.Hour, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
				reply, trip := f.answer(to, request)
				fetch, isFetch := request.(*wire.Fetch)
				_, isPiece := request.(*wire.FetchPiece)
				switch forBytes := isPiece || isFetch && fetch.MaxBytes > 0; {
				case forBytes && to.ID == liar:
					return reply, 2 * time.Hour
				case forBytes && f.cohort.Charter.Seat(to.ID) >= 0 && link.Now().Sub(start) < busy:
					return &wire.Failure{Reason: wire.ErrBusy}, trip
				}
				return reply, trip
			})
			link.Moving = true
			_, err := client.Read(link, quorum.Read{Block: f.newest.Proof.Proposal.Block()})
			if took := link.Now().Sub(start); err != nil || took > busy+10*time.Second {
				t.Errorf("%s: with members that are busy for %v, the read took %v: %v", name, busy, took, err)
			}
		}
	}
}

// The same, but at first the honest members fail otherwise than by being quick to say that they are busy.
func TestALiarThatTricklesDoesNotKeepAReaderFromMembersThatHadFailed(t *testing.T) {
	for name, failure := range map[string]struct {
		reason error
		after  time.Duration
	}{
		"lacked the bytes":    {wire.ErrMissing, 50 * time.Millisecond},
		"could not read them": {syscall.EIO, 50 * time.Millisecond},
		"were slow to refuse": {wire.ErrBusy, 5 * time.Second},
		"were silent":         {wire.ErrBusy, rpctest.Never},
	} {
		for _, c := range []struct{ size, caches int }{{512 << 10, 8}, {512 << 10, 0}, {20 << 10, 0}} {
			for _, failing := range []time.Duration{time.Second, 30 * time.Second, 5 * time.Minute} {
				took, err := readPastATrickle(t, c.size, c.caches, failing, wire.Fail(failure.reason), failure.after)
				if err != nil || took > failing+time.Minute {
					t.Errorf("%+v: with members that %s for %v, the read took %v: %v", c, name, failing, took, err)
				}
			}
		}
	}
}

// The liar is asked for as many pieces as any one source may be, and trickles them. The others bring those too, but for a while fail with the last piece.
func TestALiarThatTricklesPiecesWhichHaveComeDoesNotHoldUpTheRest(t *testing.T) {
	for _, failure := range []error{wire.ErrBusy, wire.ErrMissing, syscall.EIO} {
		f := newFarCohort(proof.MaxBlockBytes)
		client, start := quorum.NewClient(f.net.Verifier(), 8, nil), f.net.Now.Std()
		if _, err := client.Learn(routeTo(f.cohort)); err != nil {
			t.Fatal(err)
		}
		var link *rpctest.Link
		link = rpctest.NewLink(start, time.Hour, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			reply, trip := f.answer(to, request)
			r, isPiece := request.(*wire.FetchPiece)
			switch elapsed := link.Now().Sub(start); {
			case isPiece && f.cohort.Charter.Seat(to.ID) == 2:
				return reply, 2 * time.Hour
			case isPiece && elapsed < 20*time.Second:
				return wire.Fail(wire.ErrBusy), trip
			case isPiece && elapsed < 5*time.Minute && r.Index == wire.MaxPieces-1:
				return wire.Fail(failure), trip
			}
			return reply, trip
		})
		link.Moving = true
		_, err := client.Read(link, quorum.Read{Block: f.newest.Proof.Proposal.Block()})
		if took := link.Now().Sub(start); took > 6*time.Minute {
			t.Errorf("with members that say %q, the read took %v: %v", failure, took, err)
		}
	}
}

// readPastATrickle reads a block of which one source trickles its bytes. For a while the other members fail each request for them.
func readPastATrickle(t *testing.T, size, caches int, failing time.Duration, failure wire.Message, after time.Duration) (time.Duration, error) {
	f := newFarCohort(size)
	for i := range caches {
		f.caches = append(f.caches, wire.Holder{Contact: proof.Contact{ID: proof.Key{'c', byte(i)}}, Pieces: 1 << i})
	}
	liar := f.cohort.Charter.Members[2].ID
	if caches > 0 {
		liar = f.caches[3].ID
	}
	client, start := quorum.NewClient(f.net.Verifier(), 8, nil), f.net.Now.Std()
	if _, err := client.Learn(routeTo(f.cohort)); err != nil {
		t.Fatal(err)
	}
	var link *rpctest.Link
	link = rpctest.NewLink(start, time.Hour, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		reply, trip := f.answer(to, request)
		fetch, isFetch := request.(*wire.Fetch)
		_, isPiece := request.(*wire.FetchPiece)
		switch forBytes := isPiece || isFetch && fetch.MaxBytes > 0; {
		case forBytes && to.ID == liar:
			return reply, 2 * time.Hour
		case forBytes && f.cohort.Charter.Seat(to.ID) >= 0 && link.Now().Sub(start) < failing:
			return failure, after
		}
		return reply, trip
	})
	link.Moving = true
	_, err := client.Read(link, quorum.Read{Block: f.newest.Proof.Proposal.Block()})
	return link.Now().Sub(start), err
}
