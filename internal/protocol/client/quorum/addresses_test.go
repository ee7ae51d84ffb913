package quorum_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// withOneFalseGuide gives the network five seeds. Four name the members, as honest guides do. The fifth
// shows the true charter, which any member will give it, with addresses at which nobody answers.
// It answers a millisecond before the others. Every member is honest.
func withOneFalseGuide(c *liveCohort) {
	for i := range 5 {
		guide := proof.Contact{ID: proof.Key{'g', byte(i)}, Addrs: []string{fmt.Sprint("guide ", i)}}
		c.net.Genesis.Seeds = append(c.net.Genesis.Seeds, guide)
		c.fronts[guide.ID] = func(_ wire.Message, _ func() wire.Message, respond func(wire.Message)) {
			route := c.route()
			if i < 4 {
				c.after(time.Millisecond, func() { respond(&wire.Located{Hints: route.Contacts(), Term: route.Charter.Term}) })
				return
			}
			for seat := range route.Addrs {
				route.Addrs[seat] = liveNowhere
			}
			respond(&wire.Located{Route: route})
		}
	}
}

func TestOneFalseGuideOfFiveCannotStopAWrite(t *testing.T) {
	c := newLiveCohort(t)
	withOneFalseGuide(c)
	began := c.now
	if _, err := quorum.NewClient(c.net.Verifier(), 8, nil).Write(c.link(), c.write("atlas", []byte("maps"))); err != nil {
		t.Errorf("after %v: %v", c.now.Sub(began), err)
	}
}

func TestOneFalseGuideOfFiveCannotStopALog(t *testing.T) {
	c := newLiveCohort(t)
	c.save(t, "atlas", []byte("first edition"))
	c.save(t, "atlas", []byte("second edition"))
	withOneFalseGuide(c)
	if _, err := quorum.NewClient(c.net.Verifier(), 8, nil).Read(c.link(), quorum.Read{Block: c.block("atlas"), Strict: true}); err != nil {
		t.Errorf("a read: %v", err)
	}
	if log, _, err := quorum.NewClient(c.net.Verifier(), 8, nil).Log(c.link(), c.block("atlas"), proof.Revision{}); err != nil || len(log) != 2 {
		t.Errorf("the log has %d revisions of 2: %v", len(log), err)
	}
}

// spoiledRoute returns a client that knew the true addresses, and has made one read. Its seeds and the stewards are honest.
// The two liars have claimed a newer term, and when asked for it have shown the present one with false addresses for the
// five others. Those answered the read at their true addresses. The liars serve the first revision only.
func spoiledRoute(t *testing.T) (c *liveCohort, client *quorum.Client, newest proof.Verified) {
	c = newLiveCohort(t)
	old := c.save(t, "atlas", []byte("first edition"))
	newest = c.save(t, "atlas", []byte("second edition"))
	for i := range 5 {
		c.net.Genesis.Seeds = append(c.net.Genesis.Seeds, proof.Contact{ID: proof.Key{'g', byte(i)}, Addrs: []string{fmt.Sprint("guide ", i)}})
		c.fronts[c.net.Genesis.Seeds[i].ID] = func(_ wire.Message, _ func() wire.Message, respond func(wire.Message)) {
			respond(&wire.Located{Hints: c.route().Contacts(), Term: c.Charter.Term})
		}
	}
	for _, steward := range c.net.Genesis.Stewards {
		c.fronts[steward.ID] = func(_ wire.Message, _ func() wire.Message, respond func(wire.Message)) {
			respond(&wire.Located{Route: c.route()})
		}
	}
	client = c.client()
	if _, err := client.Read(c.link(), quorum.Read{Block: c.block("atlas")}); err != nil {
		t.Fatal(err)
	}

	c.trips = []time.Duration{40e6, 40e6, 40e6, 40e6, 40e6, 10e6, 10e6}
	claimed := c.Charter.Term + 1
	for seat := 5; seat <= 6; seat++ {
		c.fronts[c.id(seat)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
			switch r := request.(type) {
			case *wire.Query:
				r.Revision = old.Revision()
				head := honest().(*wire.Head)
				head.Term = claimed
				respond(head)
			case *wire.Locate:
				route := c.route()
				for seat := range 5 {
					route.Addrs[seat] = liveNowhere
				}
				c.after(15*time.Millisecond, func() { respond(&wire.Located{Route: route}) })
			default:
				respond(honest())
			}
		}
	}
	reading, err := client.Read(c.link(), quorum.Read{Block: c.block("atlas"), NoBytes: true})
	if err != nil || !reading.Fresh {
		t.Fatalf("fresh %v: %v", reading.Fresh, err)
	}
	if reading.Unfinished() {
		reading.Repair()
	}
	c.sleep(time.Second)
	claimed = c.Charter.Term
	return c, client, newest
}

func TestTwoLiarsCannotSpoilAWritersAddressesOfTheOtherFive(t *testing.T) {
	c, client, _ := spoiledRoute(t)
	for i := range 3 {
		began := c.now
		if _, err := client.Write(c.link(), c.write("atlas", []byte("third edition"))); err != nil {
			t.Errorf("write %d, after %v: %v", i+1, c.now.Sub(began), err)
		}
	}
}

func TestTwoLiarsCannotKeepAReaderFromTheOtherFive(t *testing.T) {
	c, client, newest := spoiledRoute(t)
	if reading, err := client.Read(c.link(), quorum.Read{Block: c.block("atlas")}); err != nil || reading.Ref() != newest.Ref() {
		t.Errorf("five honest members hold %v, and the read returns %v, fresh %v; %v", newest.Revision(), reading.Revision(), reading.Fresh, err)
	}
}

// The first call ends when only the false guide has answered, and leaves its addresses behind.
func TestASearchThatWasCutShortDoesNotStopLaterWrites(t *testing.T) {
	c := newLiveCohort(t)
	withOneFalseGuide(c)
	client, short := quorum.NewClient(c.net.Verifier(), 8, nil), c.link()
	short.end = c.now.Add(10500 * time.Microsecond)
	if _, err := client.Write(short, c.write("atlas", []byte("maps"))); err == nil || client.Known(c.block("atlas")) == nil {
		t.Fatalf("the first call was to leave a route and fail: %v", err)
	}
	if _, err := client.Write(c.link(), c.write("atlas", []byte("maps"))); err != nil {
		t.Error(err)
	}
}

// Two liars help to confirm the read with which a log begins, so that nobody misses the member whose address is false.
func TestLiarsWhoDoNotListCannotKeepALogFromAMemberWithAFalseAddress(t *testing.T) {
	c := newLiveCohort(t)
	c.save(t, "atlas", []byte("first edition"))
	c.fronts[c.id(5)], c.fronts[c.id(6)] = listsNothing, listsNothing
	client, route := quorum.NewClient(c.net.Verifier(), 8, nil), c.route()
	route.Addrs[0] = liveNowhere
	_, _ = client.Learn(route)
	if _, _, err := client.Log(c.link(), c.block("atlas"), proof.Revision{}); err != nil {
		t.Error(err)
	}
}

// Two liars are the nearest, and give a false address for every other member. With one honest voice they settle each search,
// and outvote that voice. Two members are so far away that they answer at their true addresses only after the search has ended.
func farMembersAtFalseAddresses(t *testing.T, far time.Duration) (*liveCohort, *quorum.Client) {
	c := newLiveCohort(t)
	c.save(t, "atlas", []byte("first edition"))
	spoiled := c.route()
	spoiled.Addrs[3], spoiled.Addrs[4] = liveNowhere, liveNowhere
	c.trips[3], c.trips[4], c.trips[5], c.trips[6] = far, far, time.Millisecond, time.Millisecond
	for seat := 5; seat <= 6; seat++ {
		c.fronts[c.id(seat)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
			switch request.(type) {
			case *wire.Locate:
				respond(&wire.Located{Route: spoiled})
			case *wire.Query:
				respond(honest())
			default:
				respond(wire.Fail(wire.ErrInternal))
			}
		}
	}
	client := quorum.NewClient(c.net.Verifier(), 8, nil)
	_, err := client.Learn(spoiled)
	if err != nil {
		t.Fatal(err)
	}
	return c, client
}

func TestAFarMembersLateAnswerCorrectsItsAddress(t *testing.T) {
	for _, call := range []string{"log", "write"} {
		t.Run(call, func(t *testing.T) {
			c, client := farMembersAtFalseAddresses(t, 900*time.Millisecond)
			var err error
			if call == "log" {
				_, _, err = client.Log(c.link(), c.block("atlas"), proof.Revision{})
			} else {
				_, err = client.Write(c.link(), c.write("atlas", []byte("maps")))
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
}

// Two lying guides each name one far member seven times over, at a false address. It answers at its true one only after the search has ended.
func TestLiarsCannotOutvoteAFarMembersAddressByRepeatingThemselves(t *testing.T) {
	c := newLiveCohort(t)
	c.trips[4], c.trips[5], c.trips[6] = 900*time.Millisecond, time.Millisecond, time.Millisecond
	for _, seat := range []int{0, 1, 2, 5, 6} {
		c.net.Genesis.Seeds = append(c.net.Genesis.Seeds, c.route().Contact(seat))
	}
	lie := &wire.Located{Term: c.Charter.Term, Hints: slices.Repeat([]proof.Contact{{ID: c.id(4), Addrs: liveNowhere}}, 7)}
	for seat := 5; seat <= 6; seat++ {
		c.fronts[c.id(seat)] = func(request wire.Message, _ func() wire.Message, respond func(wire.Message)) {
			if _, ok := request.(*wire.Locate); ok {
				respond(lie)
			} else {
				respond(wire.Fail(wire.ErrInternal))
			}
		}
	}
	route, err := quorum.NewClient(c.net.Verifier(), 8, nil).Route(c.link(), c.block("atlas"))
	if err != nil {
		t.Fatal(err)
	}
	if !slices.Equal(route.Addrs[4], c.route().Addrs[4]) {
		t.Errorf("three members gave the true address and two a false one, and the route has %v", route.Addrs[4])
	}
}

// The far members' answers may fall in a search, in a round, or in a pause between them.
// The liars give a permit, so that the write misses the far members only when it has signed.
func TestAWriteTakesAFarMembersAnswerWheneverItComes(t *testing.T) {
	writeToFarMembers(t, math.MaxInt)
}

// The far members answer only one search, so a later one cannot make up for an answer that was thrown away.
func TestAWriteThrowsAwayNoAnswerOfAFarMember(t *testing.T) { writeToFarMembers(t, 1) }

func writeToFarMembers(t *testing.T, searches int) {
	for far := 300 * time.Millisecond; far <= 1500*time.Millisecond; far += 50 * time.Millisecond {
		c, client := farMembersAtFalseAddresses(t, far)
		for seat := 3; seat <= 4; seat++ {
			asked := 0
			c.fronts[c.id(seat)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
				if rpc.Is[*wire.Locate](request) {
					if asked++; asked > searches {
						return
					}
				}
				respond(honest())
			}
		}
		for seat := 5; seat <= 6; seat++ {
			lie := c.fronts[c.id(seat)]
			c.fronts[c.id(seat)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
				if _, ok := request.(*wire.MayWrite); ok {
					respond(honest())
				} else {
					lie(request, honest, respond)
				}
			}
		}
		if _, err := client.Write(c.link(), c.write("atlas", []byte("maps"))); err != nil {
			t.Errorf("at a distance of %v: %v", far, err)
		}
	}
}

// An honest member is not where the route has it. Two liars go along with a write until one of its steps, so that it does not miss the member before.
func TestLiarsWhoGiveAPermitCannotKeepAWriteFromAMemberWithAFalseAddress(t *testing.T) {
	for name, test := range map[string]struct {
		addrs   []string
		size    int
		step    func(wire.Message) bool
		refusal error // or nil for silence
	}{
		"no vote":            {liveClosed, 4, rpc.Is[*wire.Propose], wire.ErrInternal},
		"no acknowledgement": {liveClosed, 4, rpc.Is[*wire.Publish], wire.ErrInternal},
		"too busy for bytes": {liveClosed, 300_000, movesPieces, wire.ErrBusy},
		"deaf to bytes":      {liveNowhere, 300_000, movesPieces, nil},
	} {
		c := newLiveCohort(t)
		spoiled := c.route()
		spoiled.Addrs[4] = test.addrs
		for seat := 5; seat <= 6; seat++ {
			c.fronts[c.id(seat)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
				switch {
				case rpc.Is[*wire.Locate](request):
					respond(&wire.Located{Route: spoiled})
				case !test.step(request):
					respond(honest())
				case test.refusal != nil:
					respond(wire.Fail(test.refusal))
				}
			}
		}
		client := quorum.NewClient(c.net.Verifier(), 8, nil)
		_, _ = client.Learn(spoiled)
		if _, err := client.Write(c.link(), c.write("atlas", make([]byte, test.size))); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func movesPieces(m wire.Message) bool {
	return rpc.Is[*wire.Supply](m) || rpc.Is[*wire.Deliver](m) || rpc.Is[*wire.Gather](m)
}

// A roamingLink reaches one member only at the address that it has just now.
type roamingLink struct {
	*liveLink
	member proof.Key
	addrs  *[]string
	former []string // stands for any other
}

func (l roamingLink) Ask(to proof.Contact, request wire.Message, timeout time.Duration) {
	if to.ID == l.member && !slices.Equal(to.Addrs, *l.addrs) {
		to.Addrs = l.former
	}
	l.liveLink.Ask(to, request, timeout)
}

// refuse has a member turn down one step of a write so many times, and then go on as before.
func (c *liveCohort) refuse(seat, times int, step func(wire.Message) bool) {
	before := c.fronts[c.id(seat)]
	c.fronts[c.id(seat)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
		if step(request) && times > 0 {
			times--
			respond(wire.Fail(wire.ErrInternal))
		} else {
			before(request, honest, respond)
		}
	}
}

// All five honest members answer, but two are far away. Two near liars refuse twice, so that the write does not wait for those.
// From then on the first speaks of a later term, and whenever it is asked the way, the second moves to an address that it gives.
func TestLiarsWhoKeepMovingCannotCutEveryRoundShort(t *testing.T) {
	for name, step := range map[string]func(wire.Message) bool{
		"promise": rpc.Is[*wire.Reserve], "vote": rpc.Is[*wire.Propose], "acknowledgement": rpc.Is[*wire.Publish],
	} {
		c := newLiveCohort(t)
		c.trips[3], c.trips[4], c.trips[5], c.trips[6] = 300*time.Millisecond, 300*time.Millisecond, 2*time.Millisecond, 2*time.Millisecond
		route, moves := c.route(), 0
		c.fronts[c.id(5)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
			switch {
			case rpc.Is[*wire.Locate](request):
				moves++
				route.Addrs[6] = []string{fmt.Sprint("move ", moves)}
				respond(&wire.Located{Route: route})
			case step(request):
				respond(&wire.NotOpen{Standing: wire.Standing{Term: c.Charter.Term + 1}})
			default:
				respond(honest())
			}
		}
		c.fronts[c.id(6)] = func(request wire.Message, _ func() wire.Message, respond func(wire.Message)) {
			if rpc.Is[*wire.Locate](request) {
				respond(&wire.Located{Route: route})
			}
		}
		c.refuse(5, 2, step)
		c.refuse(6, 2, step)

		w := c.write("atlas", []byte("maps"))
		w.Change.Conditional = true
		if _, err := c.client().Write(roamingLink{c.link(), c.id(6), &route.Addrs[6], liveNowhere}, w); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// All five honest members answer, but two are far away. Two near liars refuse to vote, so that the write does not wait for those.
// The second was slow to answer a read. It does not tell the way, and the first says that it is elsewhere.
func TestLiarsCannotSpendAWritesTimeOnSearches(t *testing.T) {
	c := newLiveCohort(t)
	c.trips[3], c.trips[4], c.trips[5], c.trips[6] = 500*time.Millisecond, 500*time.Millisecond, 2*time.Millisecond, 2*time.Millisecond
	c.save(t, "atlas", []byte("first edition"))
	c.fronts[c.id(6)] = func(_ wire.Message, honest func() wire.Message, respond func(wire.Message)) {
		c.after(900*time.Millisecond, func() { respond(honest()) })
	}
	client := c.client()
	reading, err := client.Read(c.link(), quorum.Read{Block: c.block("atlas")})
	if err != nil {
		t.Fatal(err)
	}
	reading.Repair()

	spoiled := c.route()
	spoiled.Addrs[6] = liveNowhere
	for seat := 5; seat <= 6; seat++ {
		c.fronts[c.id(seat)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
			switch {
			case rpc.Is[*wire.Propose](request):
				respond(wire.Fail(wire.ErrInternal))
			case !rpc.Is[*wire.Locate](request):
				respond(honest())
			case seat == 5:
				respond(&wire.Located{Route: spoiled})
			}
		}
	}
	if _, err := client.Write(c.link(), c.write("atlas", []byte("second edition"))); err != nil {
		t.Error(err)
	}
}

// An honest member that the client has reached nearby moves far away, and its old port is closed.
// Two liars refuse to vote, and give its old address. It answers every search at the new one.
func TestAWriteFindsAMemberThatHasMovedFarAway(t *testing.T) {
	for far := 700 * time.Millisecond; far <= 1500*time.Millisecond; far += 25 * time.Millisecond {
		c := newLiveCohort(t)
		c.save(t, "atlas", []byte("first edition"))
		old, present := c.route(), c.route()
		client := c.client()
		reading, err := client.Read(c.link(), quorum.Read{Block: c.block("atlas")})
		if err != nil {
			t.Fatal(err)
		}
		reading.Repair()

		c.trips[4], present.Addrs[4] = far, []string{"abroad"}
		for seat := range c.members {
			c.fronts[c.id(seat)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
				switch lies := seat >= 5; {
				case lies && rpc.Is[*wire.Propose](request):
					respond(wire.Fail(wire.ErrInternal))
				case !rpc.Is[*wire.Locate](request):
					respond(honest())
				case lies:
					respond(&wire.Located{Route: old})
				default:
					respond(&wire.Located{Route: present})
				}
			}
		}
		link := roamingLink{c.link(), c.id(4), &present.Addrs[4], liveClosed}
		if _, err := client.Write(link, c.write("atlas", []byte("second edition"))); err != nil {
			t.Errorf("at a distance of %v: %v", far, err)
		}
	}
}

// disputedSlowLiar returns a client that has seen one near liar answer slowly. That liar does not tell the way, and the other says that it is elsewhere.
// They answer a proposal with vote, or not at all if that is nil. Two honest members are half a second away.
func disputedSlowLiar(t *testing.T, vote wire.Message) (*liveCohort, *quorum.Client) {
	c := newLiveCohort(t)
	c.save(t, "atlas", []byte("first edition"))
	c.trips[3], c.trips[4], c.trips[5], c.trips[6] = 500*time.Millisecond, 500*time.Millisecond, 2*time.Millisecond, 2*time.Millisecond
	c.fronts[c.id(6)] = func(_ wire.Message, honest func() wire.Message, respond func(wire.Message)) {
		c.after(1200*time.Millisecond, func() { respond(honest()) })
	}
	client := c.client()
	reading, err := client.Read(c.link(), quorum.Read{Block: c.block("atlas")})
	if err != nil {
		t.Fatal(err)
	}
	reading.Repair()

	spoiled := c.route()
	spoiled.Addrs[6] = liveNowhere
	for seat := 5; seat <= 6; seat++ {
		c.fronts[c.id(seat)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
			switch {
			case rpc.Is[*wire.Propose](request):
				if vote != nil {
					respond(vote)
				}
			case !rpc.Is[*wire.Locate](request):
				respond(honest())
			case seat == 5:
				respond(&wire.Located{Route: spoiled})
			}
		}
	}
	return c, client
}

// The liars refuse to vote, and the two far members take another second and a half over it. So the write's rounds come to wait for long.
func TestAWritesSearchesDoNotGrowWithItsPatience(t *testing.T) {
	c, client := disputedSlowLiar(t, wire.Fail(wire.ErrInternal))
	for seat := 3; seat <= 4; seat++ {
		c.fronts[c.id(seat)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
			if rpc.Is[*wire.Propose](request) {
				c.after(1500*time.Millisecond, func() { respond(honest()) })
			} else {
				respond(honest())
			}
		}
	}
	if _, err := client.Write(c.link(), c.write("atlas", []byte("second edition"))); err != nil {
		t.Error(err)
	}
}

// The term opens at the honest members after six of the write's ten seconds.
func TestLiarsCannotSpendTheWaitForATermOnSearches(t *testing.T) {
	c, client := disputedSlowLiar(t, nil)
	for seat := range 5 {
		c.fronts[c.id(seat)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
			if rpc.Is[*wire.Locate](request) {
				respond(honest())
			} else {
				respond(&wire.NotOpen{Standing: wire.Standing{Term: c.Charter.Term}})
			}
		}
		c.after(6*time.Second, func() { delete(c.fronts, c.id(seat)) })
	}
	if _, err := client.Write(c.link(), c.write("atlas", []byte("second edition"))); err != nil {
		t.Error(err)
	}
}
