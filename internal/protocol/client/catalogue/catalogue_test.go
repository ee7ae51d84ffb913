package catalogue_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/catalogue"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// A member returns its answer to a request, and how long that takes.
type member func(*wire.ListNames) (wire.Message, time.Duration)

var (
	network = prooftest.New(5, 7)
	route   = &wire.Route{Charter: network.Seat(proof.Prefix{}).Charter, Addrs: make(wire.MemberAddrs, 7)}
	isOpen  = wire.Standing{Term: route.Charter.Term, Open: true}
)

func block(name string, seq uint64) wire.Named {
	return wire.Named{Name: name, Revision: proof.Revision{Term: 1, Seq: seq}}
}

func holding(delay time.Duration, blocks ...wire.Named) member {
	return func(r *wire.ListNames) (wire.Message, time.Duration) {
		wanted := slices.DeleteFunc(slices.Clone(blocks), func(b wire.Named) bool { return !r.Wants(b.Name) })
		return &wire.Names{Standing: isOpen, Blocks: wanted[:min(len(wanted), r.Limit)]}, delay
	}
}

func saying(reply wire.Message) member {
	return func(*wire.ListNames) (wire.Message, time.Duration) { return reply, time.Millisecond }
}

func silent(*wire.ListNames) (wire.Message, time.Duration) { return nil, rpctest.Never }

// slowly has a member give another reply so many times first, each of which takes 10 ms.
func slowly(times int, first wire.Message, then member) member {
	return func(r *wire.ListNames) (wire.Message, time.Duration) {
		if times--; times >= 0 {
			return first, 10 * time.Millisecond
		}
		return then(r)
	}
}

// ask lists a page from members, of whose blocks reads can prove only some.
func ask(members []member, proven []wire.Named, after string, limit int) (page catalogue.Page, reads int, took time.Duration) {
	link := rpctest.NewLink(network.Now.Std(), time.Hour, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		return members[route.Charter.Seat(to.ID)](request.(*wire.ListNames))
	})
	page = catalogue.Ask(link, network.Genesis, route, wire.ListNames{After: after, Limit: limit}, func(name string) wire.Named {
		reads++
		if i := slices.IndexFunc(proven, func(b wire.Named) bool { return b.Name == name }); i >= 0 {
			return proven[i]
		}
		return wire.Named{}
	}, func() {})
	return page, reads, link.Now().Sub(network.Now.Std())
}

func TestWhatSomeMembersCanDoToAPage(t *testing.T) {
	a, b, lone, forked := block("a", 2), block("b", 2), block("c", 1), block("b", 2)
	forked.Forked = true
	honest, indexing := holding(10*time.Millisecond, a, b), &wire.Names{Indexing: true}
	closed := &wire.Names{Standing: wire.Standing{Term: isOpen.Term}, Blocks: []wire.Named{a, b}}
	each := func(n int, make func() member) (members []member) {
		for range n {
			members = append(members, make())
		}
		return members
	}
	some := func(n int, m member) []member { return slices.Repeat([]member{m}, n) }
	const quick, patient = 100 * time.Millisecond, 4 * time.Second
	for _, tc := range []struct {
		name      string
		others    []member // the rest are honest
		proven    []wire.Named
		want      []wire.Named // if not a and b
		confirmed bool
		reads     int
		within    time.Duration
	}{
		{name: "nothing", confirmed: true, within: quick},
		{name: "two are silent", others: some(2, silent), confirmed: true, within: quick},
		{name: "three are silent", others: some(3, silent), within: patient},
		{name: "two deny", others: some(2, holding(0)), confirmed: true, within: quick},
		{name: "two are stale", others: some(2, holding(0, block("a", 1))), confirmed: true, within: quick},
		{name: "two invent a page", others: some(2, holding(0, block("1", 1), block("2", 1), block("3", 1), block("4", 1))), confirmed: true, reads: 1, within: quick},
		{name: "two inflate", others: some(2, holding(0, block("a", 3), block("b", 3))), proven: []wire.Named{a, b}, confirmed: true, reads: 1, within: quick},
		{name: "two cry fork", others: some(2, holding(0, a, forked)), proven: []wire.Named{b}, confirmed: true, reads: 1, within: quick},
		{name: "one has a fork", others: some(1, holding(0, a, forked)), proven: []wire.Named{forked}, want: []wire.Named{a, forked}, confirmed: true, reads: 1, within: quick},
		{name: "a slow one alone has a block", others: some(1, holding(40*time.Millisecond, a, b, lone)), proven: []wire.Named{lone}, want: []wire.Named{a, b, lone}, confirmed: true, reads: 1, within: quick},
		{name: "one invents and two are silent", others: append(some(2, silent), holding(0, lone)), reads: 1, within: patient},
		{name: "three are out of order", others: some(3, holding(0, b, a)), within: quick},
		{name: "three are in a later term", others: some(3, saying(&wire.Names{Standing: wire.Standing{Term: 9, Open: true}})), within: quick},
		{name: "none has a lease", others: some(7, saying(closed)), within: patient},
		{name: "all are about to open", others: each(7, func() member { return slowly(5, closed, honest) }), confirmed: true, within: patient},
		{name: "all are busy at first", others: each(7, func() member { return slowly(5, wire.Fail(wire.ErrBusy), honest) }), confirmed: true, within: patient},
		{name: "all index for long", others: each(7, func() member { return slowly(3000, indexing, honest) }), confirmed: true, within: 31 * time.Second},
		{name: "two index for ever", others: some(2, saying(indexing)), confirmed: true, within: quick},
		{name: "two index for ever and one is silent", others: append(some(2, saying(indexing)), silent), within: patient},
		{name: "three index for ever", others: each(3, func() member { return slowly(1<<30, indexing, honest) }), within: 6 * time.Minute},
	} {
		if tc.want == nil {
			tc.want = []wire.Named{a, b}
		}
		page, reads, took := ask(append(tc.others, some(7-len(tc.others), honest)...), tc.proven, "", 4)
		if !slices.Equal(page.Blocks, tc.want) || page.Through != "" || page.Confirmed != tc.confirmed || reads != tc.reads || took > tc.within {
			t.Errorf("%s: got %+v after %d reads and %v", tc.name, page, reads, took)
		}
	}
}

// Each write is saved by five members, among them two who then say what they like. The others have an older revision, or none.
func TestPagesHoldExactlyWhatWasSavedWhateverTwoLiarsSay(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		var saved []wire.Named
		held := make([][]wire.Named, 7)
		for i := range random.IntN(40) {
			b := block(fmt.Sprintf("%02d", i), 2)
			b.Deleted = random.IntN(4) == 0
			saved = append(saved, b)
			for rank, seat := range random.Perm(5) {
				if rank < 3 {
					held[seat] = append(held[seat], b)
				} else if seq := random.Uint64N(3); seq == 1 {
					held[seat] = append(held[seat], block(b.Name, seq))
				}
			}
			if lie := []wire.Named{{}, block(b.Name, 1), b, b, block(b.Name, 3), block(b.Name+" too", 1)}[random.Uint64N(4+seed%3)]; lie.Name != "" {
				held[5] = append(held[5], lie)
			}
		}
		held[6] = held[5]
		var members []member
		for seat, blocks := range held {
			members = append(members, holding(time.Duration(random.IntN(900>>(seat/5*8)))*time.Millisecond, blocks...))
		}
		var listed []wire.Named
		for after, more := "", true; more; {
			page, _, _ := ask(members, saved, after, 1+random.IntN(8))
			if more = page.Through != ""; !page.Confirmed || more && page.Through <= after {
				t.Fatalf("seed %d: after %q comes %+v", seed, after, page)
			}
			listed, after = append(listed, page.Blocks...), page.Through
		}
		if !slices.Equal(listed, saved) {
			t.Fatalf("seed %d: listed %v, but saved %v", seed, listed, saved)
		}
	}
}

func TestOnlyAReadCallsAListedRevisionUnanchored(t *testing.T) {
	sound, marked := block("a", 1), block("a", 1)
	marked.Unanchored = true
	for _, tc := range []struct {
		marks  int // members whose copies seem unanchored
		proven []wire.Named
		want   wire.Named
		reads  int
	}{
		{marks: 2, want: sound},
		{marks: 5, proven: []wire.Named{sound}, want: sound, reads: 1},
		{marks: 7, proven: []wire.Named{sound}, want: sound, reads: 1},
		{marks: 3, proven: []wire.Named{marked}, want: marked, reads: 1},
		{marks: 5, want: sound, reads: 1}, // the read fails
	} {
		members := append(slices.Repeat([]member{holding(0, marked)}, tc.marks), slices.Repeat([]member{holding(0, sound)}, 7-tc.marks)...)
		page, reads, _ := ask(members, tc.proven, "", 4)
		if !slices.Equal(page.Blocks, []wire.Named{tc.want}) || reads != tc.reads || page.Heard != 7 || page.Confirmed != (reads == len(tc.proven)) {
			t.Errorf("with %d marks and the proofs %v: %+v after %d reads", tc.marks, tc.proven, page, reads)
		}
	}
}
