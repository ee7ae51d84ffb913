package survey

import (
	"errors"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/protocol/client/quorum/tally"
	"lanternpost.org/lanternpost/internal/protocol/common/piece"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
)

// A scarce block is of the largest size. The member in seat 0 alone has its second revision.
type scarce struct {
	*world
	block         proof.BlockID
	first, second *proof.Proof
	data          []byte
	othersHold    bool // the first revision, and not only its proof
}

func newScarce() *scarce {
	s := &scarce{world: newWorld(7), data: make([]byte, proof.MaxBlockBytes)}
	seated := s.Seat(proof.Prefix{})
	s.first, s.second = seated.Commit("atlas", 1, s.data), seated.Commit("atlas", 2, s.data)
	s.block = s.first.Proposal.Block()
	must(s.Routes.Learn(&wire.Route{Charter: seated.Charter, Addrs: make([][]string, 7)}))
	return s
}

// finder returns one that has looked up the cohort.
func (s *scarce) finder() *Finder {
	f := &Finder{Surveyor: s.Surveyor}
	f.looked.Store(proof.Prefix{}, true)
	return f
}

func (s *scarce) isHolder(member proof.Contact) bool { return s.first.Charter.Seat(member.ID) == 0 }

// answer is head for a query, and otherwise the sample that goes with it.
func (s *scarce) answer(member proof.Contact, request wire.Message) wire.Message {
	head := s.head(member, request)
	if ask, ok := request.(*wire.AskSample); ok && head.Held {
		return piece.Sample(s.data, ask.Leaf)
	} else if ok {
		return new(wire.Sample)
	}
	return head
}

func (s *scarce) head(member proof.Contact, request wire.Message) *wire.Head {
	p, held := s.first, s.othersHold
	if s.isHolder(member) {
		p, held = s.second, true
	}
	head := &wire.Head{Standing: wire.Standing{Term: p.Charter.Term, Open: true}, Revision: p.Proposal.Revision, Held: held, Copy: &wire.Copy{Proof: *p}}
	if q, ok := request.(*wire.Query); ok && held && q.MaxBytes >= p.Proposal.Size {
		head.Copy.Bytes = s.data
	}
	return head
}

// linkWith returns a link on which the holder gives its first answers promptly, and leaves the rest to later.
func (s *scarce) linkWith(limit time.Duration, prompt int, later rpctest.Script) *rpctest.Link {
	link := rpctest.NewLink(s.Now.Std(), limit, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		if prompt -= count(s.isHolder(to)); prompt < 0 && s.isHolder(to) {
			return later(to, request)
		}
		return s.answer(to, request), 10 * time.Millisecond
	})
	link.Moving = true
	return link
}

func (s *scarce) trickle(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
	return s.answer(to, request), time.Hour
}

func TestWhereKeepsAProofWhoseCopyDoesNotFollow(t *testing.T) {
	s := newScarce()
	s.othersHold = true
	for name, later := range map[string]rpctest.Script{
		"stalls":   func(proof.Contact, wire.Message) (wire.Message, time.Duration) { return nil, rpctest.Never },
		"is busy":  func(proof.Contact, wire.Message) (wire.Message, time.Duration) { return wire.Fail(wire.ErrBusy), 0 },
		"trickles": s.trickle,
	} {
		for _, limit := range []time.Duration{10 * time.Second, time.Hour} {
			for _, noBytes := range []bool{false, true} {
				got := must(s.finder().Where(s.linkWith(limit, 1, later), s.block, proof.Revision{}, WhereOptions{Expected: true, NoBytes: noBytes}))
				if got.Revision != s.second.Proposal.Revision || len(got.Holders) > 0 {
					t.Errorf("a member shows revision %v and %s; within %v, %d members are said to hold the newest, %v", s.second.Proposal.Revision, name, limit, len(got.Holders), got.Revision)
				}
			}
		}
	}
}

func TestWhereIsCutShortIfTheTimeRunsOutOnTheOnlyHolder(t *testing.T) {
	s := newScarce()
	s.second = s.first
	where := func(f *Finder, limit time.Duration, prompt int, o WhereOptions) (*Whereabouts, error) {
		return f.Where(s.linkWith(limit, prompt, s.trickle), s.block, proof.Revision{}, o)
	}
	if got, err := where(s.finder(), 5*time.Second, 1, WhereOptions{}); !errors.Is(err, quorum.ErrRefused) {
		t.Errorf("its copy is on the way: %v, %+v", err, got)
	}
	finder, chunk := s.finder(), WhereOptions{Expected: true, NoBytes: true}
	for _, prompt := range []int{3, 2, 1, 0} { // at last even its proof waits behind its copies
		if got := must(where(finder, 5*time.Second, prompt, chunk)); !got.CutShort {
			t.Errorf("after %d prompt answers: %+v", prompt, got.Missing)
		}
	}
	// Neither a member that is not there, nor one that takes more than any line needs, can keep a loss from being listed.
	if got := must(where(s.finder(), time.Second, 0, chunk)); got.CutShort {
		t.Errorf("it has never answered: %+v", got.Missing)
	}
	if got := must(where(finder, 24*time.Hour, 3, chunk)); got.CutShort {
		t.Errorf("there is no timeout: %+v", got.Missing)
	}
}

func TestWhereCanLeaveItToItsCallerToAskAFewHoldersForTheirBytes(t *testing.T) {
	s := newScarce()
	for _, leave := range []bool{false, true} {
		got := must(s.finder().Where(s.linkWith(time.Hour, 9, nil), s.block, proof.Revision{}, WhereOptions{NoBytes: true, LeaveDoubt: leave}))
		if len(got.Holders) != 1 || got.Doubtful != leave || (got.Data == nil) != leave {
			t.Errorf("if that is %v, %d hold it, %d bytes have come, and doubt is %v", leave, len(got.Holders), len(got.Data), got.Doubtful)
		}
	}
}

// All seven members hold the block. Some are too busy to answer at all, or to send their copies, and the rest are gone.
func TestMembersThatAreBusyDoNotShowThatABlockIsLost(t *testing.T) {
	s := newScarce()
	s.second, s.othersHold = s.first, true
	for _, o := range []WhereOptions{{}, {Expected: true}, {Expected: true, NoBytes: true}} {
		for _, busy := range []int{2, 3, 7} {
			link := rpctest.NewLink(s.Now.Std(), time.Hour, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
				if s.first.Charter.Seat(to.ID) >= busy {
					return nil, rpctest.Never
				} else if q, ok := request.(*wire.Query); ok && q.MaxBytes == shortCopyBytes {
					return s.answer(to, request), time.Millisecond
				}
				return wire.Fail(wire.ErrBusy), time.Millisecond
			})
			got, err := s.finder().Where(link, s.block, proof.Revision{}, o)
			if unknown := errors.Is(err, quorum.ErrRefused) || got.CutShort; unknown != (busy > 2) { // two could be lying
				t.Errorf("%d are busy, with %+v: %+v, %v", busy, o, got, err)
			}
		}
	}
}

// One of a member's copies is held up. From then on it answers at once.
func TestAMemberThatWasOnceTooSlowIsAskedForWhatNobodyElseHolds(t *testing.T) {
	s := newScarce()
	s.second = s.first
	finder := s.finder()
	must(finder.Where(s.linkWith(time.Hour, 1, s.trickle), s.block, proof.Revision{}, WhereOptions{}))
	for _, noBytes := range []bool{false, true} {
		chunk := WhereOptions{Expected: true, NoBytes: noBytes}
		s.othersHold = false
		if got := must(finder.Where(s.linkWith(time.Hour, 9, nil), s.block, proof.Revision{}, chunk)); len(got.Holders) != 1 {
			t.Errorf("it alone holds the block, and %s", got.Missing[0].Reason)
		}
		s.othersHold = true
		link := s.linkWith(time.Hour, 0, s.trickle)
		if must(finder.Where(link, s.block, proof.Revision{}, chunk)); link.Now().Sub(s.Now.Std()) > time.Second {
			t.Errorf("others hold the block, and it is waited for until %v", link.Now())
		}
	}
}

func TestABlockIsNotLostBecauseItsOnlyHolderIsBusyOnce(t *testing.T) {
	s, refusals := newScarce(), 1
	s.second = s.first
	link := s.linkWith(time.Hour, 1, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		if refusals--; refusals == 0 {
			return wire.Fail(wire.ErrBusy), 0
		}
		return s.answer(to, request), 0
	})
	if got := must(s.finder().Where(link, s.block, proof.Revision{}, WhereOptions{Expected: true})); len(got.Holders) == 0 && !got.CutShort {
		t.Errorf("no holder is found, and the only one %s", got.Missing[0].Reason)
	}
}

// Nobody else holds the block. The member may be its holder or a liar, so the answer is given, and marked.
func TestAMemberThatStaysBusyLeavesALossUnknownAndCannotWithholdTheAnswer(t *testing.T) {
	s := newScarce()
	s.second = s.first
	for _, limit := range []time.Duration{busyPause / 2, 2 * busyPause, time.Hour} {
		for _, next := range []time.Duration{0, time.Hour, rpctest.Never} { // how long its second refusal takes
			var took time.Duration
			link := s.linkWith(limit, 0, func(proof.Contact, wire.Message) (wire.Message, time.Duration) {
				defer func() { took = next }()
				return wire.Fail(wire.ErrBusy), took
			})
			got := must(s.finder().Where(link, s.block, proof.Revision{}, WhereOptions{Expected: true}))
			if spent := link.Now().Sub(s.Now.Std()); !got.Unknown || got.CutShort || spent > time.Minute {
				t.Errorf("within %v, with a second refusal after %v, it takes %v to find %+v", limit, next, spent, got)
			}
		}
	}
	// Here the others vouch that they have nothing, and the only holder is stopped.
	dead := rpctest.NewLink(s.Now.Std(), time.Hour, func(to proof.Contact, _ wire.Message) (wire.Message, time.Duration) {
		if s.isHolder(to) {
			return nil, rpctest.Never
		}
		return &wire.Head{Standing: wire.Standing{Term: s.first.Charter.Term, Open: true}}, time.Millisecond
	})
	if got := must(s.finder().Where(dead, s.block, proof.Revision{}, WhereOptions{Expected: true})); !got.Unknown || len(got.Unheard()) != 1 {
		t.Errorf("it has never answered: %+v", got)
	}
}

// Five members have only the proof of the second revision, and one is behind, or lies, and sends the first.
func TestAnOlderCopyDoesNotKeepAMemberThatWasTooSlowFromBeingAsked(t *testing.T) {
	s := newScarce()
	s.othersHold = true
	finder := s.finder()
	must(finder.Where(s.linkWith(time.Hour, 1, s.trickle), s.block, proof.Revision{}, WhereOptions{}))
	link := rpctest.NewLink(s.Now.Std(), time.Hour, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		head := s.head(to, request)
		if s.first.Charter.Seat(to.ID) > 1 {
			head.Revision, head.Held, head.Copy = s.second.Proposal.Revision, false, &wire.Copy{Proof: *s.second}
		}
		return head, time.Millisecond
	})
	if got := must(finder.Where(link, s.block, proof.Revision{}, WhereOptions{Expected: true})); len(got.Holders) != 1 {
		t.Errorf("the only holder of revision %v %s", got.Revision, got.Missing[0].Reason)
	}
}

// Some members deny that there is such a block, and the rest have been silent or refusing from the start. Two could be lying.
func TestAFewDenialsMakeABlockNeitherAbsentNorKnownToBeLost(t *testing.T) {
	s := newScarce()
	for _, took := range []time.Duration{rpctest.Never, time.Millisecond} {
		for deniers := range 8 {
			finder := s.finder()
			link := rpctest.NewLink(s.Now.Std(), time.Hour, func(to proof.Contact, _ wire.Message) (wire.Message, time.Duration) {
				if s.first.Charter.Seat(to.ID) >= deniers {
					return wire.Fail(errors.New("the disk cannot be read")), took
				}
				return &wire.Head{Standing: wire.Standing{Term: s.first.Charter.Term, Open: true}}, time.Millisecond
			})
			_, err := finder.Where(link, s.block, proof.Revision{}, WhereOptions{})
			if errors.Is(err, quorum.ErrAbsent) != (deniers >= 5) || errors.Is(err, quorum.ErrRefused) != (deniers < 5) {
				t.Errorf("%d deny the block: %v", deniers, err)
			}
			got := must(finder.Where(link, s.block, proof.Revision{}, WhereOptions{Expected: true}))
			if got.Unknown != (deniers < 7) || len(got.Unheard()) != 7-deniers || got.CutShort {
				t.Errorf("%d deny the chunk: unknown is %v, and cut short is %v", deniers, got.Unknown, got.CutShort)
			}
		}
	}
}

// The asker knows of the second revision. Six members have gone back to the first, and the seventh is busy once.
func TestAnOlderCopyDoesNotKeepTheHolderOfAKnownRevisionFromBeingAskedAgain(t *testing.T) {
	s, refusals := newScarce(), 1
	s.othersHold = true
	link := s.linkWith(time.Hour, 0, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		if refusals--; refusals == 0 {
			return wire.Fail(wire.ErrBusy), 0
		}
		return s.answer(to, request), 0
	})
	if got := must(s.finder().Where(link, s.block, s.second.Proposal.Revision, WhereOptions{})); len(got.Holders) != 1 {
		t.Errorf("the only holder of revision %v %s", got.Revision, got.Missing[0].Reason)
	}
}

// Two members are gone and two deny the chunk, and may be lying. The other three are still taking over, and so vouch for nothing.
func TestMembersThatAreTakingOverDoNotShowThatAChunkIsLost(t *testing.T) {
	s := newScarce()
	link := rpctest.NewLink(s.Now.Std(), time.Hour, func(to proof.Contact, _ wire.Message) (wire.Message, time.Duration) {
		seat := s.first.Charter.Seat(to.ID)
		if seat < 2 {
			return nil, rpctest.Never
		}
		return &wire.Head{Standing: wire.Standing{Term: s.first.Charter.Term, Open: seat < 4}}, time.Millisecond
	})
	if got := must(s.finder().Where(link, s.block, proof.Revision{}, WhereOptions{Expected: true})); !got.Unknown && !got.CutShort {
		t.Errorf("the chunk is taken for lost: %+v", got.Missing)
	}
}

// The only holder of the second revision shows its proof, and is then busy once when it is asked for its copy. The others send the first.
func TestAnOlderCopyDoesNotKeepADoubtedHolderFromBeingAskedAgain(t *testing.T) {
	s, refusals := newScarce(), 1
	s.othersHold = true
	link := s.linkWith(time.Hour, 1, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		if refusals--; refusals == 0 {
			return wire.Fail(wire.ErrBusy), 0
		}
		return s.answer(to, request), 0
	})
	if got := must(s.finder().Where(link, s.block, proof.Revision{}, WhereOptions{NoBytes: true})); len(got.Holders) != 1 {
		t.Errorf("the only holder of revision %v %s", got.Revision, got.Missing[0].Reason)
	}
}

// The asker knows of the second revision. Two members are gone and two deny it. The other three are still taking over, and have only the first so far.
func TestOlderProofsOfMembersThatAreTakingOverDoNotShowALoss(t *testing.T) {
	s := newScarce()
	s.othersHold = true
	link := rpctest.NewLink(s.Now.Std(), time.Hour, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		seat := s.first.Charter.Seat(to.ID)
		if seat < 2 {
			return nil, rpctest.Never
		}
		head := s.head(to, request)
		head.Open = seat < 4
		return head, time.Millisecond
	})
	if got := must(s.finder().Where(link, s.block, s.second.Proposal.Revision, WhereOptions{Expected: true})); !got.Unknown && !got.CutShort {
		t.Errorf("the revision is taken for lost: %+v", got.Missing)
	}
}

// A member is away for the first query of a search, when others hold the block. At a query an hour later it is back, and the only holder.
func TestAMemberThatMissedItsFirstQueryIsAskedForWhatNobodyElseHolds(t *testing.T) {
	s := newScarce()
	s.second, s.othersHold = s.first, true
	finder, chunk := s.finder(), WhereOptions{Expected: true}
	away := s.linkWith(time.Hour, 0, func(proof.Contact, wire.Message) (wire.Message, time.Duration) { return nil, rpctest.Never })
	must(finder.Where(away, s.block, proof.Revision{}, chunk))
	s.othersHold = false
	back := rpctest.NewLink(s.Now.Std().Add(time.Hour), time.Hour, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		return s.answer(to, request), time.Millisecond
	})
	if got := must(finder.Where(back, s.block, proof.Revision{}, chunk)); len(got.Holders) == 0 && !got.Unknown && !got.CutShort {
		t.Errorf("the block is taken for lost, since its holder %s", got.Missing[0].Reason)
	}
}

// Every member shows the proof. Each letter says what one seat then does.
func TestAChunkIsLostOnlyIfEveryMemberShowsThatItLacksIt(t *testing.T) {
	s := newScarce()
	rotten := slices.Clone(s.data)
	rotten[500_000]++
	for seats, want := range map[string]struct{ holders, unheard int }{
		"HHHHHHH": {7, 0}, // H holds it
		"RRRRRRR": {0, 0}, // R believes that it does, and finds it rotten when it looks
		"WWWWHHH": {3, 0}, // W sends what it has, which is wrong
		"GGGGGRW": {0, 0}, // G has given up fetching it
		"FFFFFFF": {0, 7}, // F is still fetching it, as after a handover
		"GGGGGGF": {0, 1},
		"GGGGGss": {0, 2}, // s is silent after its proof
		"GGGGGbb": {0, 2}, // b is busy, whatever it is asked
		"GGGGGGd": {0, 1}, // d is dead
	} {
		leaves := make(map[uint32]bool)
		link := rpctest.NewLink(s.Now.Std(), time.Hour, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			does := seats[s.first.Charter.Seat(to.ID)]
			data := map[byte][]byte{'H': s.data, 'W': rotten}[does]
			query, _ := request.(*wire.Query)
			switch {
			case does == 'b':
				return wire.Fail(wire.ErrBusy), time.Millisecond
			case does == 'd', does == 's' && query == nil:
				return nil, rpctest.Never
			case query != nil:
				head := &wire.Head{Standing: wire.Standing{Term: s.first.Charter.Term, Open: true}, Revision: s.first.Proposal.Revision, Copy: &wire.Copy{Proof: *s.first}}
				whole := query.MaxBytes >= s.first.Proposal.Size
				if head.Held = data != nil || does == 'R' && !whole; whole {
					head.Copy.Bytes = data
				}
				return head, time.Millisecond
			case data == nil:
				return &wire.Sample{Fetching: does == 'F'}, time.Millisecond
			}
			leaf := request.(*wire.AskSample).Leaf
			leaves[leaf] = true
			return piece.Sample(data, leaf), time.Millisecond
		})
		for _, noBytes := range []bool{false, true} {
			got := must(s.finder().Where(link, s.block, proof.Revision{}, WhereOptions{Expected: true, NoBytes: noBytes}))
			if len(got.Holders) != want.holders || len(got.Unheard()) != want.unheard || got.Unknown != (want.unheard > 0) || got.CutShort {
				t.Errorf("%s, with only samples %v: %d hold it, and unknown is %v: %+v", seats, noBytes, len(got.Holders), got.Unknown, got.Missing)
			}
		}
		if want.holders == 7 && len(leaves) != 7 {
			t.Errorf("seven members were asked for %d different leaves", len(leaves))
		}
	}
}

// Every member has given up. One of them names a peer that has lately lost its seat.
func TestAHolderThatHasLostItsSeatForItsSilenceStillLeavesALossUnknown(t *testing.T) {
	s := newScarce()
	s.second = s.first
	former := proof.Contact{ID: proof.Key{9}, Addrs: []string{"somewhere"}}
	for does, reply := range map[string]wire.Message{"is silent": nil, "has it": piece.Sample(s.data, 0), "lacks it": new(wire.Sample)} {
		asked := 0
		link := rpctest.NewLink(s.Now.Std(), time.Hour, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			switch {
			case to.ID == former.ID && reply == nil:
				asked++
				return nil, rpctest.Never
			case to.ID == former.ID:
				return reply, time.Millisecond
			case rpc.Is[*wire.Query](request):
				head := s.head(to, nil)
				head.Held = false
				return head, time.Millisecond
			case s.isHolder(to):
				return &wire.Sample{Former: []proof.Contact{former}}, time.Millisecond
			}
			return new(wire.Sample), time.Millisecond
		})
		finder, want := s.finder(), does != "lacks it"
		for range 3 {
			got := must(finder.Where(link, s.block, proof.Revision{}, WhereOptions{Expected: true, NoBytes: true}))
			if got.Unknown != want || slices.Contains(got.Unheard(), former.ID) != want || asked > 1 {
				t.Errorf("it %s, and has been waited for %d times: %+v", does, asked, got)
			}
		}
	}
}

func TestALastQuestionFindsAHolderThatHasJustComeBack(t *testing.T) {
	s := newScarce()
	s.second, s.othersHold = s.first, false
	finder := s.finder()
	away := s.linkWith(time.Hour, 0, func(proof.Contact, wire.Message) (wire.Message, time.Duration) { return nil, rpctest.Never })
	must(finder.Where(away, s.block, proof.Revision{}, WhereOptions{Expected: true}))
	back := rpctest.NewLink(away.Now(), time.Hour, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		return s.answer(to, request), time.Millisecond
	})
	for i, askSilent := range []bool{false, true, false} {
		got := must(finder.Where(back, s.block, proof.Revision{}, WhereOptions{Expected: true, AskSilent: askSilent}))
		if (len(got.Holders) > 0) != (i > 0) {
			t.Errorf("question %d finds %d holders", i, len(got.Holders))
		}
	}
}

func TestWhereHasTheMarksOfARead(t *testing.T) {
	s := newScarce()
	for now, want := range map[proof.Time]tally.Caveat{s.Now: {}, s.second.Charter.Expires.Add(proof.Duration(time.Hour)): {Unanchored: true}} {
		link := rpctest.NewLink(now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			return s.answer(to, request), time.Millisecond
		})
		w, err := s.finder().Where(link, s.block, proof.Revision{}, WhereOptions{})
		if err != nil || w.Doubts() != want || w.Anchored == want.Unanchored {
			t.Errorf("it gives %+v and %v", w, err)
		}
	}
}
