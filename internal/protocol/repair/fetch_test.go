package repair

import (
	"fmt"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// drain runs p's Fetch until nothing is wanted, and returns how long that took.
func (p *peer) drain() time.Duration {
	p.Helper()
	start := p.now
	for p.Backlog().Copies > 0 {
		if p.now.Sub(start) > time.Hour {
			p.Fatalf("left after an hour: %+v", p.Backlog())
		}
		p.now = p.now.Add(must(p.Fetch(p.link())))
	}
	return p.now.Sub(start)
}

// onFetch makes p answer FetchBlocks by lie.
func (p *peer) onFetch(lie func(*wire.FetchBlocks) wire.Message) {
	p.lie = func(request wire.Message) wire.Message {
		if m, ok := request.(*wire.FetchBlocks); ok {
			return lie(m)
		}
		return nil
	}
}

func TestEachLostByteIsMovedOnceAndTheLoadIsSpread(t *testing.T) {
	w, peers := newWorld(t)
	const blocks, size = 120, 64 << 10
	peers[0].give(withoutBytes(w.fill("block", blocks, size, peers[1:]...)...)...)
	peers[0].restart() // the queue is in the store
	served := make(map[*peer]int)
	for _, p := range peers {
		p.onFetch(func(m *wire.FetchBlocks) wire.Message { served[p] += len(m.Refs); return nil })
	}
	peers[0].drain()
	if b := peers[0].Backlog(); b.Moved != blocks*size || b.Repaired != blocks || w.bytes > blocks*size*102/100 {
		t.Errorf("%+v, and %d bytes on the network for %d lost", b, w.bytes, blocks*size)
	}
	for _, p := range peers[1:] {
		if served[p] > blocks/3 {
			t.Errorf("one peer served %d of %d", served[p], blocks)
		}
	}
}

func TestDeadAndLyingSourcesCostOneTimeoutInAll(t *testing.T) {
	slow.EvenIfShort(t)
	w, peers := newWorld(t)
	revisions := w.fill("block", 1100, 16, peers[1:]...)
	peers[0].give(withoutBytes(revisions...)...)
	peers[1].dead, peers[2].dead = true, true
	peers[3].onFetch(func(*wire.FetchBlocks) wire.Message { return stall })
	peers[4].onFetch(func(m *wire.FetchBlocks) wire.Message { return &wire.Blocks{Blocks: make([]wire.Bytes, len(m.Refs))} })
	peers[5].onFetch(func(m *wire.FetchBlocks) wire.Message {
		junk := new(wire.Blocks)
		for range m.Refs {
			junk.Blocks = append(junk.Blocks, wire.Bytes{Bytes: make([]byte, 16)})
		}
		return junk
	})
	if took := peers[0].drain(); took > 2*callTimeout {
		t.Errorf("took %v", took)
	}
	w.wantHeld(peers[:1], revisions...)
	if list := found(findings.BadProof, peers[0]); len(list) != 1 || list[0].Peer != peers[5].id {
		t.Errorf("findings %v, want one that names the forger", list)
	}
}

func TestScarceAndNewestRevisionsComeFirst(t *testing.T) {
	w, peers := newWorld(t)
	old, newest := w.commit("atlas", 1, flow.PartBytes, peers[1:3]...), w.commit("atlas", 2, flow.PartBytes, peers[1:3]...)
	common := w.fill("common", 8, flow.PartBytes, peers[1:3]...)
	scarce := w.commit("scarce", 1, flow.PartBytes, peers[1])
	peers[0].give(withoutBytes(append(common, old, newest, scarce)...)...)
	var order []proof.Ref
	for _, p := range peers[1:3] {
		p.onFetch(func(m *wire.FetchBlocks) wire.Message { order = append(order, m.Refs...); return nil })
	}
	peers[0].drain()
	if order[0] != scarce.ref() && order[1] != scarce.ref() || order[len(order)-1] != old.ref() {
		t.Errorf("fetched %v, want %v in the first batches and %v last", order, scarce.ref(), old.ref())
	}
}

// halved shows a peer's one seat as two.
type halved struct{ *peer }

func (h halved) Routes() []*wire.Route {
	low, high := *h.peer.Routes()[0], *h.peer.Routes()[0]
	low.Charter.Prefix, high.Charter.Prefix = proof.Prefix{}.Halves()
	return []*wire.Route{&low, &high}
}

func TestATrickleInOneSeatDoesNotStarveAnother(t *testing.T) {
	w, peers := newWorld(t)
	p := peers[0]
	p.cfg.Seats = halved{p}
	var backlog, trickle []revision
	for _, r := range w.fill("block", 120, 16, peers[1:]...) {
		if r.ref().Block[0] < 0x80 {
			trickle = append(trickle, r)
		} else { // older revisions, which come last
			backlog = append(backlog, r, w.commit(r.proof.Proposal.Name, r.ref().Revision.Seq+1, 16, peers[1:]...))
		}
	}
	p.give(withoutBytes(backlog...)...)
	for _, r := range trickle[:40] {
		p.give(withoutBytes(r)...) // as when a busy peer misses a write now and then
		must(p.Fetch(p.link()))
		p.now = p.now.Add(2 * firstPause)
	}
	w.wantHeld(peers[:1], backlog...)
}

func TestBytesComeFromFormerHolders(t *testing.T) {
	w, old := newWorld(t)
	revisions := w.fill("block", 10, 100, old[3])
	p := w.rotate()[0]
	must(0, p.pull(old))
	p.drain()
	w.wantHeld([]*peer{p}, revisions...)
}

func TestARevisionWithNoCopyIsReportedLostUntilOneTurnsUp(t *testing.T) {
	w, old := newWorld(t)
	saved := w.commit("atlas", 1, 100, old[0])
	old[0].dead = true
	peers := w.rotate()
	peers[0].give(withoutBytes(saved)...)
	w.run(5 * time.Second)
	if list := found(findings.Loss, peers...); len(list) > 0 {
		t.Errorf("reported too soon: %v", list)
	}
	w.run(2 * time.Minute)
	for _, p := range peers {
		if list, b := found(findings.Loss, p), p.Backlog(); len(list) != 1 || list[0].Resolved || b.Copies != 1 || b.Stuck != 1 {
			t.Fatalf("findings %v, backlog %+v", list, b)
		}
	}
	before := w.calls
	if w.run(time.Minute, fetchBytes); w.calls-before > 7*6*2*7 {
		t.Errorf("%d calls in a minute for a hopeless revision", w.calls-before)
	}

	old[0].dead = false
	w.run(10 * time.Second)
	w.wantHeld(peers, saved)
	if list := found(findings.Loss, peers[0]); !list[0].Resolved || peers[0].Backlog().Copies != 0 {
		t.Errorf("findings %v, backlog %+v", list, peers[0].Backlog())
	}
}

func TestLargeBlocksComeInPiecesPastSourcesThatSpoilThem(t *testing.T) {
	w, peers := newWorld(t)
	w.roundTrip = 50 * time.Millisecond
	var revisions []revision
	for _, size := range []int{16, wire.PieceBytes, wire.PieceBytes + 1, 2 * wire.PieceBytes, proof.MaxBlockBytes - 1} {
		revisions = append(revisions, w.fill(fmt.Sprint(size), 4, size, peers[1:]...)...)
	}
	peers[0].give(withoutBytes(revisions...)...)
	for i, p := range peers {
		p.lie = func(request wire.Message) wire.Message {
			m, ok := request.(*wire.CopyPiece)
			if !ok {
				return nil
			}
			reply := *p.Handle(peers[0].id, m).(*wire.Piece)
			switch {
			case i == 1 && m.Index == 1:
				return stall
			case i == 2 && m.Index == 1:
				reply.Bytes = nil
			case i == 3:
				reply.Bytes = reply.Bytes[:1]
			}
			return &reply
		}
	}
	if took := peers[0].drain(); took > 3*callTimeout {
		t.Errorf("took %v", took)
	}
	w.wantHeld(peers[:1], revisions...)
	if list := found(findings.BadProof, peers[0]); len(list) != 1 || list[0].Peer != peers[3].id {
		t.Errorf("findings %v, want one that names the forger", list)
	}
}

func TestASourceThatDragsOutItsPartsBecomesALastResort(t *testing.T) {
	w, peers := newWorld(t)
	for _, p := range peers {
		p.lie = func(request wire.Message) wire.Message {
			w.roundTrip = 50 * time.Millisecond
			if _, bytes := request.(*wire.CopyPiece); bytes && p == peers[1] {
				w.roundTrip = callTimeout - time.Millisecond // each is just in time
			}
			return nil
		}
	}
	for download := range 2 {
		revisions := w.fill(fmt.Sprint(download), len(peers), 4*wire.PieceBytes, peers[1:]...)
		peers[0].give(withoutBytes(revisions...)...)
		if took := peers[0].drain(); (took > patience) != (download == 0) {
			t.Errorf("download %d took %v", download, took)
		}
		w.wantHeld(peers[:1], revisions...)
	}
}

// A countingLink notes the most requests that have been unanswered at once.
type countingLink struct {
	*link
	most *int
}

func (l countingLink) Ask(to proof.Contact, request wire.Message, timeout time.Duration) {
	l.link.Ask(to, request, timeout)
	*l.most = max(*l.most, l.Waiting())
}

func TestHoweverLongTheBacklogAndLateTheRepliesLittleIsAskedForAtOnce(t *testing.T) {
	w, peers := newWorld(t)
	p, most := peers[0], 0
	revisions := w.fill("block", 12, proof.MaxBlockBytes, peers[1:3]...)
	p.give(withoutBytes(revisions...)...)
	peers[1].lie = func(wire.Message) wire.Message {
		if p.Backlog().Repaired > 6 { // by when the window is wide open
			w.roundTrip = time.Second
		}
		return nil
	}
	for p.Backlog().Copies > 0 {
		must(p.Fetch(countingLink{p.link(), &most}))
	}
	if limit := 32 + len(peers); most > limit {
		t.Errorf("%d requests were unanswered at once, and the limit is %d", most, limit)
	}
}

// A collusion is a link on which two members answer FetchBlocks together. Whichever is asked first waits until
// the other has been asked too, and sends only the last block. The other then sends the rest, and junk for the last.
type collusion struct {
	*link
	liars []proof.Key
	bytes map[proof.Ref][]byte
	held  *rpc.Answer
}

func (c *collusion) Ask(to proof.Contact, request wire.Message, timeout time.Duration) {
	m, isFetch := request.(*wire.FetchBlocks)
	if !isFetch || !slices.Contains(c.liars, to.ID) || len(m.Refs) < 2 {
		c.link.Ask(to, request, timeout)
		return
	}
	reply, last := &wire.Blocks{Blocks: make([]wire.Bytes, len(m.Refs))}, len(m.Refs)-1
	if c.held == nil {
		reply.Blocks[last].Bytes = c.bytes[m.Refs[last]]
		c.held = new(rpc.NewAnswer(to, request, c.carry(reply), nil))
		return
	}
	for i, ref := range m.Refs {
		reply.Blocks[i].Bytes = c.bytes[ref]
	}
	reply.Blocks[last].Bytes = []byte("junk")
	soon := c.now.Add(c.roundTrip)
	c.flying = append(c.flying, flight{*c.held, soon}, flight{rpc.NewAnswer(to, request, c.carry(reply), nil), soon.Add(c.roundTrip)})
	slices.SortStableFunc(c.flying, func(a, b flight) int { return a.lands.Compare(b.lands) })
	c.held = nil
}

// Two liars are within f, so they may cost a repairing member time and nothing else.
func TestALateBatchThatEndsInJunkDoesNotCrashTheFetcher(t *testing.T) {
	w, peers := newWorld(t)
	victim, liars := peers[0], peers[1:3]
	bytes := make(map[proof.Ref][]byte)
	// Whom the fetcher asks first is a matter of chance, so it has several small pages to fetch.
	for page := range 60 {
		revisions := w.fill(fmt.Sprint("page ", page, " block "), 2, 100, peers[1:]...)
		for _, r := range revisions {
			bytes[r.ref()] = r.bytes
		}
		victim.give(withoutBytes(revisions...)...)
		func() {
			defer func() {
				if p := recover(); p != nil {
					t.Fatalf("on page %d the fetch job panics, which ends the peer's process: %v\n%s", page, p, debug.Stack())
				}
			}()
			for round := 0; victim.Backlog().Copies > 0 && round < 100; round++ {
				l := &collusion{link: victim.link(), liars: []proof.Key{liars[0].id, liars[1].id}, bytes: bytes}
				w.now = w.now.Add(must(victim.Fetch(l)))
			}
		}()
		w.wantHeld(peers[:1], revisions...)
		w.now = w.now.Add(10 * time.Minute)
	}
}

// The only holder has the least bandwidth and is flooded, so it serves one request in twelve. There are more revisions than have their pieces kept.
func TestLargeBlocksComeFromALoneHolderThatRefusesMostRequests(t *testing.T) {
	w, peers := newWorld(t)
	p, holder, asked := peers[0], peers[1], 0
	revisions := w.fill("block", 20, 4*wire.PieceBytes, holder)
	p.give(withoutBytes(revisions...)...)
	holder.lie = func(request wire.Message) wire.Message {
		if _, ok := request.(*wire.CopyPiece); ok {
			if asked++; asked%12 != 0 {
				return wire.Fail(wire.ErrBusy)
			}
		}
		return nil
	}
	p.drain()
	w.wantHeld(peers[:1], revisions...)
	if len(p.unfinished.kept) > 0 {
		t.Errorf("the pieces of %d revisions are still kept", len(p.unfinished.kept))
	}
}
