package client_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/labtest"
	"lanternpost.org/lanternpost/internal/protocol/client/survey"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

var moveSeeds = flag.Int("move-seeds", 100, "how many random histories to move")

var moveFirstSeed = flag.Uint64("move-first-seed", 0, "the seed of the first of them")

// tombstone is the text that stands for a deletion.
const tombstone = ""

// A censor answers some requests with silence.
type censor struct {
	rpc.Caller
	drops *atomic.Pointer[func(wire.Message) bool]
}

func (c censor) Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	if drops := c.drops.Load(); drops != nil && (*drops)(request) {
		go done(nil, rpc.ErrUnreachable)
	} else {
		c.Caller.Go(to, request, timeout, done)
	}
}

func dialCensored(n *labtest.Network, drops *atomic.Pointer[func(wire.Message) bool]) *client.Network {
	network, err := client.Dial(client.Config{Genesis: n.Genesis, WrapCaller: func(c rpc.Caller) rpc.Caller { return censor{c, drops} }})
	n.Must(err)
	return network
}

// twoNetworks are the one that a collection leaves and the one that it moves to, with the owner's client for each.
type twoNetworks struct {
	old, next       *labtest.Network
	atOld, atNext   *client.Client
	from            *client.Network
	blocks          atomic.Int32
	hiddenFromMoves atomic.Pointer[func(wire.Message) bool]
}

func startTwoNetworks(t *testing.T) *twoNetworks {
	return twoNetworksOf(t, labtest.Start(t, localnet.DefaultPlan(4, 1)), labtest.Start(t, localnet.DefaultPlan(4, 1)))
}

func twoNetworksOf(t *testing.T, old, next *labtest.Network) *twoNetworks {
	n := &twoNetworks{old: old, next: next}
	n.old.Put("first", nil)
	n.next.Put("first", nil)
	n.atOld, n.atNext, n.from = n.old.NewClient(), n.next.NewClient(), dialCensored(n.old, &n.hiddenFromMoves)
	t.Cleanup(func() { n.from.Close() })
	return n
}

// A removal is the story of one block's move, and what an onlooker knows of it.
type removal struct {
	*twoNetworks
	t     *testing.T
	name  string
	story []string

	journal  []client.Copy
	replaces bool // the owner lets moves write over theirs

	texts   map[proof.Hash]string // by their roots
	seen    map[string]bool       // in the new network, at some time
	wary    bool                  // the owner never accepts a list that is short
	insists bool                  // but has what was found of it published
	pruned  map[string]bool       // from the new network
	own     *string               // what the owner last wrote there

	saved   map[proof.Revision]string // every text of the old network, pruned or not
	reached proof.Revision            // the newest of those that was listed to a move which succeeded

	endsUnmarked bool // the last release has moved some, and its writes look like the owner's
	passedOwn    bool // the old network has been written since the owner's write
	skipped      bool // a move has been shown later revisions without an earlier one
	calm         bool // nothing has happened that could excuse a failure
}

func (n *twoNetworks) newRemoval(t *testing.T) *removal {
	return &removal{twoNetworks: n, t: t, name: fmt.Sprint(n.blocks.Add(1)), texts: map[proof.Hash]string{}, seen: map[string]bool{}, pruned: map[string]bool{}, saved: map[proof.Revision]string{}, calm: true}
}

func (r *removal) tell(format string, args ...any) {
	r.story = append(r.story, fmt.Sprintf(format, args...))
}

func (r *removal) require(ok bool, format string, args ...any) {
	r.t.Helper()
	if !ok {
		r.t.Fatalf("%s\n%s", fmt.Sprintf(format, args...), strings.Join(r.story, "\n"))
	}
}

func (r *removal) write(c *client.Client, text string) proof.Revision {
	var b *client.Block
	var err error
	if r.texts[proof.ContentRoot([]byte(text))] = text; text == tombstone {
		b, err = c.Delete(r.t.Context(), r.name, client.PutOptions{})
	} else {
		b, err = c.Put(r.t.Context(), r.name, []byte(text), client.PutOptions{})
	}
	r.require(err == nil, "write: %v", err)
	return b.Revision
}

// log returns the block's revisions and their texts, oldest first.
func (r *removal) log(c *client.Client) (log []*client.Block, texts []string) {
	log, err := c.Log(r.t.Context(), r.name)
	r.require(err == nil || errors.Is(err, client.ErrAbsent), "log: %v", err)
	slices.Reverse(log)
	for _, b := range log {
		text := r.texts[b.Proof.Proposal.Content]
		if texts = append(texts, text); c == r.atNext {
			r.seen[text] = true
		} else {
			r.saved[b.Revision] = text
		}
	}
	return log, texts
}

func (r *removal) writeOld(texts ...string) {
	r.tell("the old network gets %q", texts)
	for _, text := range texts {
		r.write(r.atOld, text)
	}
	r.calm, r.passedOwn = r.calm && !r.endsUnmarked, true
}

func (r *removal) writeOwn(text string) {
	r.tell("the owner writes %q", text)
	r.write(r.atNext, text)
	r.own, r.calm, r.passedOwn = &text, false, false
	delete(r.pruned, text)
}

// prune keeps the revisions from the one that pick chooses among so many.
func (r *removal) prune(c *client.Client, pick func(int) int) {
	log, texts := r.log(c)
	if len(log) == 0 {
		return
	}
	keep := pick(len(log))
	r.tell("a prune, in the new network (%v), keeps %q and drops %q", c == r.atNext, texts[keep:], texts[:keep])
	// A write that a stopped move has left pending comes first, and the prune then does nothing.
	if _, err := c.Prune(r.t.Context(), r.name, log[keep].Revision); !errors.Is(err, client.ErrConflict) {
		r.require(err == nil, "prune: %v", err)
		for _, text := range texts[:keep] {
			r.pruned[text] = r.pruned[text] || c == r.atNext && !slices.Contains(texts[keep:], text)
		}
	}
	r.calm = false
}

func (r *removal) history() []*client.Remnant {
	salvage, err := r.from.Salvage(r.t.Context(), r.old.Owner.Key())
	r.require(err == nil, "salvage: %v", err)
	return salvage.Blocks[slices.IndexFunc(salvage.Blocks, func(h []*client.Remnant) bool { return h[0].Proof().Proposal.Name == r.name })]
}

// beginAsEarlierRelease writes the first count of the old revisions.
func (r *removal) beginAsEarlierRelease(count int) {
	_, texts := r.log(r.atOld)
	for _, text := range texts[:min(count, len(texts))] {
		r.tell("the last release moves %q", text)
		r.write(r.atNext, text)
		r.endsUnmarked, r.calm = true, count >= len(texts)
	}
}

// A mishap is what goes wrong in one run. Each field counts from 1, and is zero if that does not happen.
type mishap struct {
	unserved int // the old revision whose bytes nobody serves
	unlisted int // the old revision that nobody lists
	cutTail  int // how many of the newest revisions nobody lists
	killedAt int // the proposal or proof that is the first not to be sent
}

// move runs a move and judges it.
func (r *removal) move(m mishap) (written int, err error) {
	history := r.history()
	hidden := func(request wire.Message) bool {
		fetch, ok := request.(*wire.FetchBytes)
		return ok && m.unserved > 0 && m.unserved <= len(history) && fetch.Ref == history[m.unserved-1].Ref()
	}
	r.hiddenFromMoves.Store(&hidden)
	listed := history
	if m.unlisted > 0 && m.unlisted < len(history) {
		listed = slices.Delete(slices.Clone(history), m.unlisted-1, m.unlisted)
		r.skipped = true
	}
	listed = listed[:max(1, len(listed)-m.cutTail)]
	// A list is short only if its cohort is unsure. An owner who is not wary accepts that.
	if len(listed) < len(history) && r.wary {
		doubt(listed)
	}

	ctx, kill := context.WithCancel(r.t.Context())
	defer kill()
	var sent atomic.Int32
	var drops atomic.Pointer[func(wire.Message) bool]
	drops.Store(new(func(request wire.Message) bool {
		if m.killedAt > 0 && (rpc.Is[*wire.Propose](request) || rpc.Is[*wire.Publish](request)) && int(sent.Add(1)) >= m.killedAt {
			kill()
			return true
		}
		return false
	}))
	before, _ := r.log(r.atNext)
	to := dialCensored(r.next, &drops)
	imported, err := to.Client(r.next.Owner, nil).Import(ctx, client.Source{History: listed, Bytes: r.from.Content, Journal: r.journal}, client.MoveOptions{PublishUnsure: r.insists, Replace: r.replaces})
	if written = imported.Written; ctx.Err() == nil || m.killedAt%2 == 0 { // or else the crash takes the journal's new lines
		r.journal = append(r.journal, imported.Copies...)
	}
	to.Close()
	r.requireNothingGone(before)
	r.require(listed[0].Unsure == nil || r.insists || written == 0 && errors.Is(err, client.ErrHeldBack), "an unsure move wrote %d revisions: %v", written, err)
	if err == nil {
		r.requireCopies()
	}
	r.judge(m, len(listed) == len(history), err)
	if err == nil && r.own == nil {
		r.requireNoRollback(listed[len(listed)-1])
	}
	return written, err
}

// requireNothingGone checks that a move has pruned nothing.
func (r *removal) requireNothingGone(before []*client.Block) {
	after, _ := r.log(r.atNext)
	r.require(len(before) == 0 || !after[0].Revision.After(before[0].Revision), "the move has pruned the block")
}

// doubt makes a history that of a cohort in which too few members vouch for their lists.
func doubt(history []*client.Remnant) {
	for _, r := range history {
		r.Unsure = new(survey.Doubt)
	}
}

// requireNoRollback checks that the block ends on the newest revision that any move has succeeded with, or on a later one.
func (r *removal) requireNoRollback(newestListed *client.Remnant) {
	if newestListed.Revision().After(r.reached) {
		r.reached = newestListed.Revision()
	}
	_, now := r.log(r.atNext)
	ok := false
	for revision, text := range r.saved {
		ok = ok || !r.reached.After(revision) && text == now[len(now)-1]
	}
	r.require(ok, "the move succeeded, and ends on something older than %q", r.saved[r.reached])
}

// requireCopies checks that no text is left in the new network with so few members that all of them could be lying.
func (r *removal) requireCopies() {
	log, texts := r.log(r.atNext)
	kept := make(map[string]bool)
	for i, b := range log {
		holders := 0
		for _, peer := range r.next.Peers() {
			if r.next.Holds(peer, r.name, b.Revision) {
				holders++
			}
		}
		kept[texts[i]] = kept[texts[i]] || holders > r.next.Genesis.Faults()
	}
	for _, text := range texts {
		r.require(kept[text], "the move succeeded, and too few members hold %q", text)
	}
}

func (r *removal) judge(m mishap, sawAll bool, err error) {
	_, old := r.log(r.atOld)
	_, now := r.log(r.atNext)
	r.tell("a move with %+v gives %v, and leaves %q", m, err, now)
	for _, text := range now {
		first := slices.Index(old, text)
		once := first >= 0 && !slices.Contains(old[first+1:], text)
		r.require(!r.pruned[text] || !once || text == old[len(old)-1], "%q was pruned, and is back", text)
	}
	if r.own != nil {
		r.require(now[len(now)-1] == *r.own, "the owner's %q is no longer the newest", *r.own)
	}
	r.require(err == nil || !r.calm || m != mishap{} || r.skipped && errors.Is(err, client.ErrOutOfOrder), "nothing was in the way")
	reached := 1
	for _, text := range now {
		var number int
		if _, err := fmt.Sscanf(text, "old %d", &number); err == nil && number > 1 { // any write may repeat the first
			r.require(number >= reached, "%q has been written after a later revision", text)
			reached = number
		}
	}
	if err != nil || !sawAll {
		return
	}
	for _, text := range old {
		r.require(r.seen[text], "the move succeeded, and %q has never been in the new network", text)
	}
	newest := now[len(now)-1]
	r.require(newest == old[len(old)-1] || r.own != nil && newest == *r.own && !r.passedOwn, "the move succeeded, and the newest is %q", newest)
}

// wander does random things. Most texts are unique, and some are deletions or repeat the first.
func (r *removal) wander(random *rand.Rand) {
	count := 0
	anyText := func(prefix string) string {
		switch count++; random.IntN(8) {
		case 0:
			return tombstone
		case 1:
			return "old 1"
		}
		return fmt.Sprint(prefix, " ", count)
	}
	sometimes := func(most int) int { return (1 + random.IntN(most)) * (random.IntN(3) / 2) }
	for range 1 + random.IntN(5) {
		r.writeOld(anyText("old"))
	}
	if random.IntN(4) == 0 {
		r.prune(r.atOld, random.IntN)
		r.calm = true
	}
	r.beginAsEarlierRelease(sometimes(6))
	for range random.IntN(8) {
		switch random.IntN(12) {
		case 0:
			r.writeOld(anyText("old"))
		case 1:
			r.prune(r.atOld, random.IntN)
		case 2:
			r.writeOwn(anyText("own"))
		case 3, 4, 5:
			r.prune(r.atNext, random.IntN)
		default:
			r.move(mishap{unserved: sometimes(4), unlisted: sometimes(3) * random.IntN(2), killedAt: sometimes(30)})
		}
	}
	if _, err := r.move(mishap{}); err == nil {
		written, err := r.move(mishap{})
		r.require(written == 0 && err == nil, "after a move that succeeded, the next wrote %d revisions", written)
	}
}

// waver does random things with only two texts and deletions, so that content shows nothing.
func (r *removal) waver(random *rand.Rand) {
	anyText := func() string { return []string{"on", "off", tombstone}[random.IntN(3)] }
	sometimes := func(most int) int { return (1 + random.IntN(most)) * (random.IntN(3) / 2) }
	for range 1 + random.IntN(5) {
		r.writeOld(anyText())
	}
	if random.IntN(4) == 0 {
		r.beginAsEarlierRelease(1 + random.IntN(6))
	}
	for range 2 + random.IntN(8) {
		switch random.IntN(12) {
		case 0:
			r.writeOld(anyText())
		case 1, 2:
			r.writeOld(anyText())
			r.prune(r.atOld, func(n int) int { return n - 1 })
		case 3:
			r.prune(r.atOld, random.IntN)
		case 4:
			r.writeOwn(anyText())
		case 5:
			r.prune(r.atNext, random.IntN)
		default:
			r.move(mishap{unserved: sometimes(4), unlisted: sometimes(3), cutTail: sometimes(3), killedAt: sometimes(30)})
		}
	}
	if _, err := r.move(mishap{}); err == nil {
		written, err := r.move(mishap{})
		r.require(written == 0 && err == nil, "after a move that succeeded, the next wrote %d revisions", written)
	}
}

func TestAMoveIsNotMisledByContentThatRepeats(t *testing.T) {
	slow.Test(t)
	n := startTwoNetworks(t)
	for seed := range uint64(*moveSeeds) {
		seed += *moveFirstSeed
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { n.newRemoval(t).waver(rand.New(rand.NewPCG(seed, 0))) })
	}
}

// The prune leaves only revisions whose content the first move has written already.
func TestASecondMoveBringsOverAWriteThatWasFollowedByAPrune(t *testing.T) {
	slow.Test(t)
	n := startTwoNetworks(t)
	for _, texts := range [][]string{{"on", "off", "on", "off", "on"}, {"alice", tombstone, "bob", tombstone, "secret", tombstone}, {"v1", "v2"}} {
		for _, byLastRelease := range []bool{false, true} {
			t.Run(fmt.Sprint(texts[0], " ", byLastRelease), func(t *testing.T) {
				r, last := n.newRemoval(t), len(texts)-1
				if r.writeOld(texts[:last]...); byLastRelease {
					r.beginAsEarlierRelease(last)
				} else {
					r.move(mishap{})
				}
				r.writeOld(texts[last])
				r.prune(r.atOld, func(n int) int { return n - 1 })
				_, err := r.move(mishap{})
				r.require(err == nil != byLastRelease, "the move is to go on over its own writes, and only over those")
			})
		}
	}
}

// Those who have the newest revisions are down in the second run.
func TestAMoveThatIsShownLessDoesNotRollBack(t *testing.T) {
	slow.Test(t)
	n := startTwoNetworks(t)
	for _, newest := range []string{"amended", tombstone} {
		for _, first := range []mishap{{unserved: 4}, {unserved: 4, unlisted: 1}} {
			t.Run(fmt.Sprintf("%q %+v", newest, first), func(t *testing.T) {
				r := n.newRemoval(t)
				r.writeOld("deed", "draft", newest, "final")
				r.move(first)
				_, err := r.move(mishap{cutTail: 2})
				_, now := r.log(r.atNext)
				r.require(now[len(now)-1] == newest, "the block is to end on %q", newest)
				r.require(err == nil && slices.Contains(now, "deed") || first.unlisted > 0 && errors.Is(err, client.ErrOutOfOrder), "the deed is to be there, or be named")
			})
		}
	}
}

// People wipe the old disks after a move that succeeds. Both networks are written and pruned between its runs, which fail in several ways.
func TestAMoveThatSucceedsLeavesNothingBehindAndUndoesNothing(t *testing.T) {
	slow.Test(t)
	n := startTwoNetworks(t)
	for seed := range uint64(*moveSeeds) {
		seed += *moveFirstSeed
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { n.newRemoval(t).wander(rand.New(rand.NewPCG(seed, 0))) })
	}
}
