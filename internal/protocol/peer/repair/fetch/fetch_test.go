package fetch_test

import (
	"fmt"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/fetch"
	. "lanternpost.org/lanternpost/internal/protocol/peer/repair/repairtest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

func TestEachLostByteIsMovedOnceAndTheLoadIsSpread(t *testing.T) {
	w, peers := NewWorld(t)
	const blocks, size = 120, 64 << 10
	peers[0].Give(WithoutBytes(w.Fill("block", blocks, size, peers[1:]...)...)...)
	peers[0].Restart() // the queue is in the store
	served := make(map[*Peer]int)
	for _, p := range peers {
		p.OnFetch(func(m *wire.FetchBlocks) wire.Message { served[p] += len(m.Refs); return nil })
	}
	peers[0].Drain()
	if b := peers[0].Backlog(); b.Moved != blocks*size || b.Repaired != blocks || w.Bytes > blocks*size*102/100 {
		t.Errorf("%+v, and %d bytes on the network for %d lost", b, w.Bytes, blocks*size)
	}
	for _, p := range peers[1:] {
		if served[p] > blocks/3 {
			t.Errorf("one peer served %d of %d", served[p], blocks)
		}
	}
}

func TestDeadAndLyingSourcesCostOneTimeoutInAll(t *testing.T) {
	slow.EvenIfShort(t)
	w, peers := NewWorld(t)
	revisions := w.Fill("block", 1100, 16, peers[1:]...)
	peers[0].Give(WithoutBytes(revisions...)...)
	peers[1].Dead, peers[2].Dead = true, true
	peers[3].OnFetch(func(*wire.FetchBlocks) wire.Message { return Stall })
	peers[4].OnFetch(func(m *wire.FetchBlocks) wire.Message { return &wire.Blocks{Blocks: make([]wire.Bytes, len(m.Refs))} })
	peers[5].OnFetch(func(m *wire.FetchBlocks) wire.Message {
		junk := new(wire.Blocks)
		for range m.Refs {
			junk.Blocks = append(junk.Blocks, wire.Bytes{Bytes: make([]byte, 16)})
		}
		return junk
	})
	if took := peers[0].Drain(); took > 2*core.CallTimeout {
		t.Errorf("took %v", took)
	}
	w.WantHeld(peers[:1], revisions...)
	if list := Found(findings.BadProof, peers[0]); len(list) != 1 || list[0].Peer != peers[5].ID {
		t.Errorf("findings %v, want one that names the forger", list)
	}
}

func TestScarceAndNewestRevisionsComeFirst(t *testing.T) {
	w, peers := NewWorld(t)
	old, newest := w.Commit("atlas", 1, flow.PartBytes, peers[1:3]...), w.Commit("atlas", 2, flow.PartBytes, peers[1:3]...)
	common := w.Fill("common", 8, flow.PartBytes, peers[1:3]...)
	scarce := w.Commit("scarce", 1, flow.PartBytes, peers[1])
	peers[0].Give(WithoutBytes(append(common, old, newest, scarce)...)...)
	var order []proof.Ref
	for _, p := range peers[1:3] {
		p.OnFetch(func(m *wire.FetchBlocks) wire.Message { order = append(order, m.Refs...); return nil })
	}
	peers[0].Drain()
	if order[0] != scarce.Ref() && order[1] != scarce.Ref() || order[len(order)-1] != old.Ref() {
		t.Errorf("fetched %v, want %v in the first batches and %v last", order, scarce.Ref(), old.Ref())
	}
}

// halved shows a peer's one seat as two.
type halved struct{ *Peer }

func (h halved) Routes() []*wire.Route {
	low, high := *h.Peer.Routes()[0], *h.Peer.Routes()[0]
	low.Charter.Prefix, high.Charter.Prefix = proof.Prefix{}.Halves()
	return []*wire.Route{&low, &high}
}

func TestATrickleInOneSeatDoesNotStarveAnother(t *testing.T) {
	w, peers := NewWorld(t)
	p := peers[0]
	p.Config.Seats = halved{p}
	var backlog, trickle []Revision
	for _, r := range w.Fill("block", 120, 16, peers[1:]...) {
		if r.Ref().Block[0] < 0x80 {
			trickle = append(trickle, r)
		} else { // older revisions, which come last
			backlog = append(backlog, r, w.Commit(r.Proof.Proposal.Name, r.Ref().Revision.Seq+1, 16, peers[1:]...))
		}
	}
	p.Give(WithoutBytes(backlog...)...)
	for _, r := range trickle[:40] {
		p.Give(WithoutBytes(r)...) // as when a busy peer misses a write now and then
		Must(p.Fetch(p.Link()))
		p.Clock = p.Clock.Add(2 * fetch.FirstPause)
	}
	w.WantHeld(peers[:1], backlog...)
}

func TestBytesComeFromFormerHolders(t *testing.T) {
	w, old := NewWorld(t)
	revisions := w.Fill("block", 10, 100, old[3])
	p := w.Rotate()[0]
	Must(0, p.PullFrom(old))
	p.Drain()
	w.WantHeld([]*Peer{p}, revisions...)
}

func TestARevisionWithNoCopyIsReportedLostUntilOneTurnsUp(t *testing.T) {
	w, old := NewWorld(t)
	saved := w.Commit("atlas", 1, 100, old[0])
	old[0].Dead = true
	peers := w.Rotate()
	peers[0].Give(WithoutBytes(saved)...)
	w.Run(5 * time.Second)
	if list := Found(findings.Loss, peers...); len(list) > 0 {
		t.Errorf("reported too soon: %v", list)
	}
	w.Run(2 * time.Minute)
	for _, p := range peers {
		if list, b := Found(findings.Loss, p), p.Backlog(); len(list) != 1 || list[0].Resolved || b.Copies != 1 || b.Stuck != 1 {
			t.Fatalf("findings %v, backlog %+v", list, b)
		}
	}
	before := w.Calls
	if w.Run(time.Minute, FetchBytes); w.Calls-before > 7*6*2*7 {
		t.Errorf("%d calls in a minute for a hopeless revision", w.Calls-before)
	}

	old[0].Dead = false
	w.Run(10 * time.Second)
	w.WantHeld(peers, saved)
	if list := Found(findings.Loss, peers[0]); !list[0].Resolved || peers[0].Backlog().Copies != 0 {
		t.Errorf("findings %v, backlog %+v", list, peers[0].Backlog())
	}
}

func TestLargeBlocksComeInPiecesPastSourcesThatSpoilThem(t *testing.T) {
	w, peers := NewWorld(t)
	w.RoundTrip = 50 * time.Millisecond
	var revisions []Revision
	for _, size := range []int{16, wire.PieceBytes, wire.PieceBytes + 1, 2 * wire.PieceBytes, proof.MaxBlockBytes - 1} {
		revisions = append(revisions, w.Fill(fmt.Sprint(size), 4, size, peers[1:]...)...)
	}
	peers[0].Give(WithoutBytes(revisions...)...)
	for i, p := range peers {
		p.Lie = func(request wire.Message) wire.Message {
			m, ok := request.(*wire.CopyPiece)
			if !ok {
				return nil
			}
			reply := *p.Handle(peers[0].ID, m).(*wire.Piece)
			switch {
			case i == 1 && m.Index == 1:
				return Stall
			case i == 2 && m.Index == 1:
				reply.Bytes = nil
			case i == 3:
				reply.Bytes = reply.Bytes[:1]
			}
			return &reply
		}
	}
	if took := peers[0].Drain(); took > 3*core.CallTimeout {
		t.Errorf("took %v", took)
	}
	w.WantHeld(peers[:1], revisions...)
	if list := Found(findings.BadProof, peers[0]); len(list) != 1 || list[0].Peer != peers[3].ID {
		t.Errorf("findings %v, want one that names the forger", list)
	}
}

func TestASourceThatDragsOutItsPartsBecomesALastResort(t *testing.T) {
	w, peers := NewWorld(t)
	for _, p := range peers {
		p.Lie = func(request wire.Message) wire.Message {
			w.RoundTrip = 50 * time.Millisecond
			if _, bytes := request.(*wire.CopyPiece); bytes && p == peers[1] {
				w.RoundTrip = core.CallTimeout - time.Millisecond // each is just in time
			}
			return nil
		}
	}
	for download := range 2 {
		revisions := w.Fill(fmt.Sprint(download), len(peers), 4*wire.PieceBytes, peers[1:]...)
		peers[0].Give(WithoutBytes(revisions...)...)
		if took := peers[0].Drain(); (took > fetch.Patience) != (download == 0) {
			t.Errorf("download %d took %v", download, took)
		}
		w.WantHeld(peers[:1], revisions...)
	}
}

// A countingLink notes the most requests that have been unanswered at once.
type countingLink struct {
	*Link
	most *int
}

func (l countingLink) Ask(to proof.Contact, request wire.Message, timeout time.Duration) {
	l.Link.Ask(to, request, timeout)
	*l.most = max(*l.most, l.Waiting())
}

func TestHoweverLongTheBacklogAndLateTheRepliesLittleIsAskedForAtOnce(t *testing.T) {
	w, peers := NewWorld(t)
	p, most := peers[0], 0
	revisions := w.Fill("block", 12, proof.MaxBlockBytes, peers[1:3]...)
	p.Give(WithoutBytes(revisions...)...)
	peers[1].Lie = func(wire.Message) wire.Message {
		if p.Backlog().Repaired > 6 { // by when the window is wide open
			w.RoundTrip = time.Second
		}
		return nil
	}
	for p.Backlog().Copies > 0 {
		Must(p.Fetch(countingLink{p.Link(), &most}))
	}
	if limit := 32 + len(peers); most > limit {
		t.Errorf("%d requests were unanswered at once, and the limit is %d", most, limit)
	}
}

// A collusion is a link on which two members answer FetchBlocks together. Whichever is asked first waits until
// the other has been asked too, and sends only the last block. The other then sends the rest, and junk for the last.
type collusion struct {
	*Link
	liars []proof.Key
	bytes map[proof.Ref][]byte
	held  *rpc.Answer
}

func (c *collusion) Ask(to proof.Contact, request wire.Message, timeout time.Duration) {
	m, isFetch := request.(*wire.FetchBlocks)
	if !isFetch || !slices.Contains(c.liars, to.ID) || len(m.Refs) < 2 {
		c.Link.Ask(to, request, timeout)
		return
	}
	reply, last := &wire.Blocks{Blocks: make([]wire.Bytes, len(m.Refs))}, len(m.Refs)-1
	if c.held == nil {
		reply.Blocks[last].Bytes = c.bytes[m.Refs[last]]
		c.held = new(rpc.NewAnswer(to, request, c.Carry(reply), nil))
		return
	}
	for i, ref := range m.Refs {
		reply.Blocks[i].Bytes = c.bytes[ref]
	}
	reply.Blocks[last].Bytes = []byte("junk")
	soon := c.Clock.Add(c.RoundTrip)
	c.Flying = append(c.Flying, Flight{Answer: *c.held, Lands: soon}, Flight{Answer: rpc.NewAnswer(to, request, c.Carry(reply), nil), Lands: soon.Add(c.RoundTrip)})
	slices.SortStableFunc(c.Flying, func(a, b Flight) int { return a.Lands.Compare(b.Lands) })
	c.held = nil
}

// Two liars are within f, so they may cost a repairing member time and nothing else.
func TestALateBatchThatEndsInJunkDoesNotCrashTheFetcher(t *testing.T) {
	w, peers := NewWorld(t)
	victim, liars := peers[0], peers[1:3]
	bytes := make(map[proof.Ref][]byte)
	// Whom the fetcher asks first is a matter of chance, so it has several small pages to fetch.
	for page := range 60 {
		revisions := w.Fill(fmt.Sprint("page ", page, " block "), 2, 100, peers[1:]...)
		for _, r := range revisions {
			bytes[r.Ref()] = r.Bytes
		}
		victim.Give(WithoutBytes(revisions...)...)
		func() {
			defer func() {
				if p := recover(); p != nil {
					t.Fatalf("on page %d the fetch job panics, which ends the peer's process: %v\n%s", page, p, debug.Stack())
				}
			}()
			for round := 0; victim.Backlog().Copies > 0 && round < 100; round++ {
				l := &collusion{Link: victim.Link(), liars: []proof.Key{liars[0].ID, liars[1].ID}, bytes: bytes}
				w.Clock = w.Clock.Add(Must(victim.Fetch(l)))
			}
		}()
		w.WantHeld(peers[:1], revisions...)
		w.Clock = w.Clock.Add(10 * time.Minute)
	}
}

// The only holder has the least bandwidth and is flooded, so it serves one request in twelve. There are more revisions than have their pieces kept.
func TestLargeBlocksComeFromALoneHolderThatRefusesMostRequests(t *testing.T) {
	w, peers := NewWorld(t)
	p, holder, asked := peers[0], peers[1], 0
	revisions := w.Fill("block", 20, 4*wire.PieceBytes, holder)
	p.Give(WithoutBytes(revisions...)...)
	holder.Lie = func(request wire.Message) wire.Message {
		if _, ok := request.(*wire.CopyPiece); ok {
			if asked++; asked%12 != 0 {
				return wire.Fail(wire.ErrBusy)
			}
		}
		return nil
	}
	p.Drain()
	w.WantHeld(peers[:1], revisions...)
	if p.Unfinished() > 0 {
		t.Errorf("the pieces of %d revisions are still kept", p.Unfinished())
	}
}
