package membership

import (
	"errors"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
)

func TestATermIsOpenOnlyOnTheLeasesOfAQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t)
		seat, lease := wire.SeatLease{Term: s.route.Charter.Term, Leased: true}, s.genesis.Timing.Lease.Std()
		yes, no := &wire.Lease{Seats: []wire.SeatLease{seat}}, &wire.Lease{Seats: []wire.SeatLease{{Term: seat.Term}}}
		thrice := &wire.Lease{Seats: []wire.SeatLease{seat, seat, seat}}
		behind := &wire.Lease{Seats: yes.Seats, Registry: 1}
		for name, leases := range map[string][]*wire.Lease{
			"two of four":                        {yes, yes, no, no},
			"two, with the rest silent":          {yes, yes},
			"one who says it three times":        {thrice, no, no, no},
			"all, but the registry is not known": {behind, behind, behind, yes},
		} {
			if s.say(2*lease, leases...); s.isOpen() {
				t.Fatalf("open on the word of %s", name)
			}
		}
		if s.say(lease, yes, yes, yes); !s.isOpen() {
			t.Fatal("not open on the word of three")
		}
		// The last replies may be on their way, and are older than they look.
		if s.say(lease, no, no, yes, yes); s.isOpen() {
			t.Fatal("open for longer than a lease from the last heartbeat that was granted")
		}
	})
}

// A member that is killed, and starts again with the stewards away, knows only the routes that it had saved.
func TestAMemberHasSavedItsRouteBeforeItVotes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t)
		yes := &wire.Lease{Seats: []wire.SeatLease{{Term: s.route.Charter.Term, Leased: true}}}
		for i := 0; i < 1000 && !s.isOpen(); i++ {
			s.say(replyTime, yes, yes, yes, yes)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		if !s.isOpen() || len(s.saved) == 0 {
			t.Errorf("the term is open: %t, and %d routes are saved", s.isOpen(), len(s.saved))
		}
	})
}

func enrolledWith(store proof.StoreID) *record.Peer {
	return &record.Peer{Member: proof.Member{Store: store}}
}

func TestAStoreIsDisownedOnlyIfAnHonestStewardRemembersMore(t *testing.T) {
	for name, c := range map[string]struct {
		ahead             []uint64 // how far each steward that answers is beyond the store's mark
		checked, disowned bool
	}{
		"a crash":                   {[]uint64{0, 0, 0, 0}, true, false},
		"a crash, and a liar":       {[]uint64{1000, 0, 0}, true, false},
		"a backup":                  {[]uint64{1, 1, 1, 1}, true, true},
		"a backup, and a liar":      {[]uint64{0, 1, 1}, true, true},
		"too few stewards to judge": {[]uint64{0, 1}, false, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newStage(t)
			disk := s.Member.Store
			// What it writes meanwhile makes up for nothing, and must not pass for what it had.
			if err := errors.Join(disk.SetNote("since", make([]byte, 100)), disk.Sync()); err != nil {
				t.Fatal(err)
			}
			s.say(time.Minute)
			if slices.Max(s.marks) != 0 {
				t.Errorf("%s: it told of a mark before it was checked", name)
			}
			var leases []*wire.Lease
			for _, ahead := range c.ahead {
				leases = append(leases, &wire.Lease{Peer: enrolledWith(s.opened.Store), Reached: s.opened.Mark + ahead})
			}
			s.say(time.Minute, leases...)
			if disowned := disk.ID() != s.opened.Store; s.StoreChecked() != c.checked || disowned != c.disowned {
				t.Errorf("%s: checked is %v, and disowned %v", name, s.StoreChecked(), disowned)
			}
			if enrolled := slices.Compact(s.enrolled); c.checked != slices.Equal(enrolled, []proof.StoreID{disk.ID()}) {
				t.Errorf("%s: it enrolled the stores %v", name, enrolled)
			}
			if told := slices.Max(s.marks); c.checked && told != uint64(disk.Mark()) {
				t.Errorf("%s: it told of mark %d, and is at %d", name, told, disk.Mark())
			}
		})
	}
}

func TestABackupCannotOutgrowItsMarkWhileTheStewardsAreAway(t *testing.T) {
	disk := storetest.NewDisk(proof.StoreID{1})
	backup := markOf(disk.Open())
	live := func(lease *wire.Lease) (told uint64, id proof.StoreID) {
		synctest.Test(t, func(t *testing.T) {
			disk.Crash()
			s := newStageOn(t, disk.Open())
			if err := errors.Join(s.Member.Store.SetNote(s.Member.VotingKey.Key().String(), make([]byte, 100)), s.Member.Store.Sync()); err != nil {
				t.Fatal(err)
			}
			s.say(time.Minute, lease, lease, lease)
			told, id = slices.Max(s.marks), s.Member.Store.ID()
		})
		return told, id
	}
	live(nil)
	told, id := live(&wire.Lease{Reached: backup.Mark + 50})
	if id == backup.Store {
		t.Fatal("what it wrote in one life made up for what it lacked in the next")
	}
	if _, after := live(&wire.Lease{Reached: told}); after != id {
		t.Error("a crash after the check was taken for a backup")
	}
}

func TestAStoreThatTheLedgerHasReplacedStaysReplaced(t *testing.T) {
	for replacedSay, disowned := range []bool{false, false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := newStage(t)
			leases := slices.Repeat([]*wire.Lease{{Peer: enrolledWith(s.opened.Store), Reached: s.opened.Mark}}, 3)
			for i := range replacedSay {
				leases[i] = &wire.Lease{Peer: enrolledWith(proof.StoreID{9})}
			}
			s.say(time.Minute, leases...)
			if got := s.Member.Store.ID() != s.opened.Store; got != disowned {
				t.Errorf("on the word of %d stewards, disowned is %v", replacedSay, got)
			}
		})
	}
}

// The machine goes back to a snapshot from before its store was replaced. Stewards that disagree change nothing.
func TestARunningPeerFindsOutThatItHasSinceHadAnotherStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t)
		ours, later := &wire.Lease{Peer: enrolledWith(s.opened.Store), Reached: s.opened.Mark}, &wire.Lease{Peer: enrolledWith(proof.StoreID{9})}
		s.say(time.Minute, ours, ours, ours, ours)
		if s.say(time.Minute, later, later, ours, &wire.Lease{Peer: ours.Peer, Reached: 1 << 60}); s.Member.Store.ID() != s.opened.Store {
			t.Fatal("it took a new id on the word of too few")
		}
		if s.say(time.Minute, later, later, later, later); s.Member.Store.ID() == s.opened.Store {
			t.Error("it goes on under the id that it had given up")
		}
	})
}

func TestAMemberLearnsANeighboursNewAddressAtItsNextHeartbeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t)
		lease := func(addr string) *wire.Lease {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.route.Addrs = slices.Repeat(wire.MemberAddrs{{addr}}, len(s.route.Charter.Members))
			return &wire.Lease{Seats: []wire.SeatLease{{Term: s.route.Charter.Term, Leased: true, Addrs: s.route.Addrs.Digest()}}}
		}
		expect := func(want string, beats time.Duration, leases ...*wire.Lease) {
			t.Helper()
			s.say(beats*s.genesis.Timing.Heartbeat.Std()+3*replyTime, leases...)
			if got := s.Member.Route(proof.BlockID{}).Addrs[1][0]; got != want {
				t.Fatalf("the member has the address %q, want %q", got, want)
			}
		}
		old := lease("old")
		expect("old", 3, old, old, old, old)
		moved := lease("new")
		expect("old", 10, moved, old, old, old) // one steward cannot have every member fetch every route
		expect("new", 1, moved, moved, moved, moved)
	})
}

// Nothing signs a seat's addresses, nor how far back its past goes, and a handover keeps to them until it gives up.
func TestOneStewardCannotMisleadAHandover(t *testing.T) {
	addrs := func(addr string) wire.MemberAddrs { return slices.Repeat(wire.MemberAddrs{{addr}}, 7) }
	for name, falsify := range map[string]func(*wire.Seat){
		"the new members' addresses": func(seat *wire.Seat) { seat.Route.Addrs = addrs("false") },
		"the old members' addresses": func(seat *wire.Seat) { seat.Past[0].Addrs = addrs("false") },
		"a past that stops short":    func(seat *wire.Seat) { seat.Past = nil },
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newStage(t)
			route, stewards := wire.Route{Charter: s.route.Charter, Addrs: addrs("true")}, s.genesis.Stewards
			for i := range 40 { // the time decides which steward is asked first
				link := rpctest.NewLink(time.Unix(int64(i), 0), time.Minute, func(to proof.Contact, _ wire.Message) (wire.Message, time.Duration) {
					seat := &wire.Seat{Route: route, Past: []wire.Route{route}}
					switch stewards.Seat(to.ID) {
					case 0:
						falsify(seat)
					case 1:
						return nil, rpctest.Never
					case 2: // honest stewards may have gathered different signatures
						seat.Past[0].Charter.Anchor.Epoch.Stewards = proof.Quorum{}
					}
					return seat, replyTime
				})
				seat, err := s.fetch(link, new(wire.FetchSeat), route.Charter.Term)
				if err != nil {
					t.Fatalf("%s: %v", name, err)
				}
				if len(seat.Past) != 1 || seat.Past[0].Addrs[1][0] != "true" || s.Member.Route(proof.BlockID{}).Addrs[1][0] != "true" {
					t.Fatalf("the member has taken one steward's word for %s", name)
				}
			}
		})
	}
}

// A peer may enrol a new address in every block, so that no two stewards that are asked in turn give the same.
func TestAPeerThatKeepsMovingCannotHoldUpAHandover(t *testing.T) {
	for _, fault := range []string{"none", "silent", "lying"} {
		for _, mover := range []string{"member", "former member"} {
			synctest.Test(t, func(t *testing.T) {
				s := newStage(t)
				var moves int
				for i := range 40 { // the time decides which steward is asked first
					link := rpctest.NewLink(time.Unix(int64(i), 0), time.Minute, func(to proof.Contact, _ wire.Message) (wire.Message, time.Duration) {
						addr := "true"
						if bad := s.genesis.Stewards.Seat(to.ID) == 0; bad && fault == "silent" {
							return nil, rpctest.Never
						} else if bad && fault == "lying" {
							addr = "false"
						}
						route := func(of string) wire.Route {
							r := wire.Route{Charter: s.route.Charter, Addrs: slices.Repeat(wire.MemberAddrs{{addr}}, 7)}
							if moves++; of == mover {
								r.Addrs[6] = []string{strconv.Itoa(moves)}
							}
							return r
						}
						return &wire.Seat{Route: route("member"), Past: []wire.Route{route("former member")}}, replyTime
					})
					seat, err := s.fetch(link, new(wire.FetchSeat), s.route.Charter.Term)
					if err != nil {
						t.Fatalf("a %s keeps moving, and the fault among the stewards is %q: %v", mover, fault, err)
					}
					for _, r := range []wire.Route{seat.Route, seat.Past[0], *s.Member.Route(proof.BlockID{})} {
						if slices.ContainsFunc(r.Addrs[:6], func(addrs []string) bool { return addrs[0] != "true" }) {
							t.Fatalf("a %s keeps moving, and the member has taken a liar's word for the others: %v", mover, r.Addrs)
						}
					}
				}
			})
		}
	}
}

// Stewards second each other's charters without the signatures, and a handover fails on a charter that has none.
func TestOneStewardCannotSpoilTheSignaturesOfASeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t)
		route := wire.Route{Charter: s.route.Charter, Addrs: slices.Repeat(wire.MemberAddrs{{"true"}}, 7)}
		for i := range 40 { // the time decides which steward is asked first
			link := rpctest.NewLink(time.Unix(int64(i), 0), time.Minute, func(to proof.Contact, _ wire.Message) (wire.Message, time.Duration) {
				seat := &wire.Seat{Route: route, Past: []wire.Route{route}}
				if s.genesis.Stewards.Seat(to.ID) == 0 {
					seat.Past[0].Charter.Anchor.Epoch.Stewards = proof.Quorum{}
				}
				return seat, replyTime
			})
			seat, err := s.fetch(link, new(wire.FetchSeat), route.Charter.Term)
			if err == nil {
				err = s.net.Verifier().CheckCharter(&seat.Past[0].Charter)
			}
			if err != nil {
				t.Fatal(err)
			}
		}
	})
}

// This runs on the real clock, since a goroutine that waits for a lock would stop synctest's.
func TestLeasesAreRenewedWhileTheDiskIsStalled(t *testing.T) {
	t.Parallel()
	disk := storetest.NewDisk(proof.StoreID{1})
	s := newStageOn(t, disk.Open())
	lease := &wire.Lease{Peer: enrolledWith(s.Member.Store.ID()), Reached: s.started.Mark, Seats: []wire.SeatLease{{Term: s.route.Charter.Term, Leased: true}}}
	s.mu.Lock()
	s.leases = [4]*wire.Lease{lease, lease, lease, lease}
	s.mu.Unlock()
	await := func(what string, done func() bool) {
		for began := time.Now(); !done(); time.Sleep(10 * time.Millisecond) {
			if s.Nudge(); time.Since(began) > 20*time.Second {
				t.Fatal(what)
			}
		}
	}
	await("the term did not open", s.isOpen)
	beats := func() int {
		s.mu.Lock()
		defer s.mu.Unlock()
		return len(s.marks) / len(s.leases)
	}
	stalled, resume := disk.Stall()
	defer resume()
	go s.Member.Store.SetNote("any", []byte{1})
	<-stalled
	before := beats()
	await("heartbeats wait for the disk", func() bool { return beats() > before+3 })
}

// One steward lists seats without end, and sooner than the others.
func TestAHeartbeatGathersMoreSeatsThanFitInAMessage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t)
		seats := make([]wire.SeatLease, 2*wire.MaxLeases+1)
		for i := range seats {
			seats[i].Prefix = proof.Prefix{Bits: uint64(i) << 48, Len: 16}
		}
		b := s.beat(rpctest.NewLink(time.Now(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			if s.genesis.Stewards.Seat(to.ID) == 0 {
				return &wire.Lease{Seats: seats[:wire.MaxLeases]}, 0
			}
			rest := seats
			if after := request.(*wire.Heartbeat).After; after != nil {
				rest = seats[after.Bits>>48+1:]
			}
			return &wire.Lease{Seats: rest[:min(len(rest), wire.MaxLeases)]}, time.Millisecond
		}))
		if listed := b.tallies()[seatID{prefix: seats[len(seats)-1].Prefix}].listed; listed != 3 {
			t.Errorf("%d stewards are heard to list the last seat", listed)
		}
	})
}

func TestAHorizonIsZeroOnlyUntilTheStewardsHaveBeenHeard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t)
		allOpen, lease := &wire.Lease{Seats: []wire.SeatLease{{Term: s.route.Charter.Term}}}, s.genesis.Timing.Lease.Std()
		if s.say(lease, allOpen); s.Horizons().Of(proof.BlockID{}) != 0 {
			t.Error("one steward's word counts as news")
		}
		if s.say(lease, allOpen, allOpen); s.Horizons().Of(proof.BlockID{}) != 1 {
			t.Error("a member that has heard that no term is closed says that it does not know")
		}
	})
}
