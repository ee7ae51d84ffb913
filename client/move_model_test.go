package client_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/labtest"
	"lanternpost.org/lanternpost/internal/protocol/survey"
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
	n := &twoNetworks{old: labtest.Start(t, localnet.DefaultPlan(4, 1)), next: labtest.Start(t, localnet.DefaultPlan(4, 1))}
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

	texts   map[proof.Hash]string // by their roots
	seen    map[string]bool       // in the new network, at some time
	wary    bool                  // the owner never accepts a list that is short
	insists bool                  // but has what was found of it published
	pruned  map[string]bool       // from the new network
	own     *string               // what the owner last wrote there
	ownAt   proof.Revision        // and where

	saved   map[proof.Revision]string // every text of the old network, pruned or not
	reached proof.Revision            // the newest of those that was listed to a move which succeeded

	endedOnOwn   bool // the old history has since ended on that text, so it may be a copy
	ownBuried    bool // a run that took a short list to be whole was killed, and may have left a copy on top of that text
	endsUnmarked bool // the last release has moved some, and its writes look like the owner's
	passedOwn    bool // the old network has been written since the owner's write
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
	r.endedOnOwn = r.endedOnOwn || r.own != nil && texts[len(texts)-1] == *r.own
	r.calm, r.passedOwn = r.calm && !r.endsUnmarked, true
}

func (r *removal) writeOwn(text string) {
	r.tell("the owner writes %q", text)
	r.ownAt = r.write(r.atNext, text)
	_, old := r.log(r.atOld)
	r.own, r.calm, r.endedOnOwn = &text, false, old[len(old)-1] == text
	r.passedOwn, r.ownBuried = false, false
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
		if c == r.atNext && r.ownBuried && log[keep].Revision.After(r.ownAt) {
			r.endedOnOwn = true // the owner has dropped the write that a move would have put back
		}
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
		r.endsUnmarked, r.calm = true, text == texts[len(texts)-1]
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
	written, err = to.Client(r.next.Owner, nil).MoveWith(ctx, r.from, listed, client.MoveOptions{PublishUnsure: r.insists})
	to.Close()
	r.requireNothingGone(before)
	r.require(listed[0].Unsure == nil || r.insists || written == 0 && errors.Is(err, client.ErrHeldBack), "an unsure move wrote %d revisions: %v", written, err)
	if err == nil {
		r.requireCopies()
	}
	// Such a run goes on over the owner's text if its list ends on that. The next one that is not killed must put the text back.
	endsOnOwn := r.own != nil && r.texts[listed[len(listed)-1].Proof().Proposal.Content] == *r.own
	r.ownBuried = err != nil && ctx.Err() != nil && (r.ownBuried || endsOnOwn && !r.wary)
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
	// A move goes on over the owner's write only if that is what the move would have ended on.
	if r.own != nil && !r.endedOnOwn && !r.ownBuried {
		r.require(now[len(now)-1] == *r.own, "the owner's %q is no longer the newest", *r.own)
	}
	r.require(err == nil || !r.calm || m != mishap{}, "nothing was in the way")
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
				r.require(err == nil && now[len(now)-1] == newest && slices.Contains(now, "deed"), "the block is to end on %q", newest)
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

// The owner cannot have meant to drop a revision that the new network never listed.
func TestAPruneDoesNotExcuseWhatWasNeverMoved(t *testing.T) {
	slow.Test(t)
	n := startTwoNetworks(t)
	oldest := func(int) int { return 0 }
	for name, begin := range map[string]func(*removal){
		"its bytes were not served":        func(r *removal) { r.move(mishap{unserved: 1}) },
		"it was not listed":                func(r *removal) { r.move(mishap{unlisted: 1}) },
		"the owner put the newest by hand": func(r *removal) { r.writeOwn("final") },
	} {
		t.Run(name, func(t *testing.T) {
			r := n.newRemoval(t)
			r.writeOld("deed", "draft", "final")
			begin(r)
			r.prune(r.atNext, oldest)
			r.move(mishap{})
		})
	}
}

// The deed is moved late, after the secret. A prune that keeps the deed drops the secret, though that is the newer of the two in the old network.
func TestAPruneThatKeepsALateRevisionIsNotUndone(t *testing.T) {
	slow.Test(t)
	r := startTwoNetworks(t).newRemoval(t)
	r.writeOld("deed", "secret")
	r.move(mishap{unserved: 1})
	r.writeOld("final")
	r.move(mishap{})
	r.prune(r.atNext, func(int) int { return 1 })
	r.move(mishap{})
}

// The block was deleted once in the old network too, and every deletion looks alike.
func TestAMoveDoesNotUndoTheOwnersDeletion(t *testing.T) {
	slow.Test(t)
	r := startTwoNetworks(t).newRemoval(t)
	r.writeOld("draft", tombstone, "secret")
	r.move(mishap{unserved: 3})
	r.writeOwn(tombstone)
	r.move(mishap{})
}

// The owner has gone back to an older text, which the move had yet to write.
func TestAMoveDoesNotUndoTheOwnersPutOfAnOlderText(t *testing.T) {
	slow.Test(t)
	n := startTwoNetworks(t)
	for name, begin := range map[string]func(*removal){
		"before any move":           func(*removal) {},
		"after one that lacked it":  func(r *removal) { r.move(mishap{unserved: 2}) },
		"after one that missed it":  func(r *removal) { r.move(mishap{unlisted: 2}) },
		"after one that was killed": func(r *removal) { r.move(mishap{killedAt: 15}) },
	} {
		t.Run(name, func(t *testing.T) {
			r := n.newRemoval(t)
			r.writeOld("deed", "public", "secret")
			begin(r)
			r.writeOwn("public")
			r.move(mishap{})

			// This is how the owner lets the move go on.
			r.writeOwn("secret")
			_, err := r.move(mishap{})
			r.require(err == nil, "the move does not go on over the newest text: %v", err)
		})
	}
}

// The first run is not shown the deletion, so it takes the owner's text for the newest, and writes the older ones and then that again.
func TestAMoveThatWasShownLessDoesNotLetTheNextUndoTheOwnersPut(t *testing.T) {
	slow.Test(t)
	r := startTwoNetworks(t).newRemoval(t)
	r.writeOld("on", "off", "on", tombstone)
	r.writeOwn("on")
	r.move(mishap{cutTail: 1})
	r.move(mishap{})
}

func TestTheOwnersReturnToAnOlderTextAfterAWholeMoveIsNoConflict(t *testing.T) {
	slow.Test(t)
	r := startTwoNetworks(t).newRemoval(t)
	r.writeOld("on", "off")
	r.move(mishap{})
	for _, text := range []string{"on", "auto"} {
		r.writeOwn(text)
		written, err := r.move(mishap{})
		r.require(written == 0 && err == nil, "all of it had been moved")
	}
}

func TestMovesThatKnowTheirListsToBeShortUndoNothing(t *testing.T) {
	slow.Test(t)
	n := startTwoNetworks(t)
	for seed := range uint64(*moveSeeds) {
		seed += *moveFirstSeed
		play := func(insists bool) {
			t.Run(fmt.Sprint("seed ", seed, " insists ", insists), func(t *testing.T) {
				r := n.newRemoval(t)
				r.wary, r.insists = true, insists
				[]func(*rand.Rand){r.wander, r.waver}[seed%2](rand.New(rand.NewPCG(seed, 1)))
			})
		}
		if play(true); seed%10 < 2 {
			play(false)
		}
	}
}

func (r *removal) requireNoSecret() {
	_, now := r.log(r.atNext)
	r.require(!slices.Contains(now, "secret 1") && !slices.Contains(now, "secret 2"), "what was pruned is in the new network: %q", now)
}

func TestAMoveThatMissesAPruneDoesNotUndoIt(t *testing.T) {
	slow.Test(t)
	r := startTwoNetworks(t).newRemoval(t)
	r.writeOld("secret 1", "secret 2", tombstone)
	// The first run is shown what a prune leaves, and the second what those have who missed it and the deletion.
	history := r.history()
	_, err := r.atNext.Move(t.Context(), r.from, history[2:])
	r.require(err == nil, "move: %v", err)
	doubt(history)
	_, err = r.atNext.MoveWith(t.Context(), r.from, history[:2], client.MoveOptions{PublishUnsure: true})
	r.requireNoSecret()
	r.require(errors.Is(err, client.ErrRefused), "the move left revisions out, and gave %v", err)
}

func TestAShortMoveAndThenAWholeOnePublishNothingThatWasPruned(t *testing.T) {
	slow.Test(t)
	r := startTwoNetworks(t).newRemoval(t)
	r.writeOld("secret 1", "secret 2", tombstone)
	r.wary = true
	r.move(mishap{cutTail: 1})
	r.prune(r.atOld, func(n int) int { return n - 1 })
	_, err := r.move(mishap{})
	r.require(err == nil, "move: %v", err)
	r.requireNoSecret()
}

// missPrune has a first run reach only members who have missed the last write, and the order to prune two secrets.
func (r *removal) missPrune(last string) {
	r.writeOld("secret 1", "secret 2", "kept", last)
	r.wary = true
	r.move(mishap{cutTail: 1})
	r.prune(r.atOld, func(int) int { return 2 })
}

func TestAFirstMoveThatMissesAPruneDoesNotPublishWhatWasPruned(t *testing.T) {
	slow.Test(t)
	r := startTwoNetworks(t).newRemoval(t)
	r.missPrune(tombstone)
	r.requireNoSecret()
}

func TestTheMoveAfterAnUnsureOneCopiesOnlyWhatWasKeptWhereverItIsKilled(t *testing.T) {
	slow.Test(t)
	n := startTwoNetworks(t)
	for killedAt := range 30 {
		r, last := n.newRemoval(t), []string{"final", tombstone}[killedAt%2]
		r.missPrune(last)
		r.move(mishap{killedAt: killedAt})
		_, err := r.move(mishap{})
		_, now := r.log(r.atNext)
		r.require(err == nil && slices.Equal(slices.Compact(now), []string{"kept", last}), "only what the old network has kept is to be left")
		written, err := r.move(mishap{})
		r.require(written == 0 && err == nil, "after a move that succeeded, the next wrote %d revisions", written)
	}
}

// Lost terms may have held an order to prune what came before them, whatever has been written since.
func TestOnlyTheFlagForItsDoubtLetsAMovePublishABlock(t *testing.T) {
	slow.Test(t)
	n := startTwoNetworks(t)
	flags := []client.MoveOptions{{}, {AcceptHandover: true}, {PublishUnsure: true}, {AcceptGap: true}, {AcceptGap: true, PublishUnsure: true}}
	for _, c := range []struct {
		gap       bool
		unsure    *survey.Doubt
		published string // with each of those flags
	}{
		{false, &survey.Doubt{}, "nnyny"},
		{false, &survey.Doubt{Handover: true}, "nyyny"},
		{true, nil, "nnnyy"},
		{true, &survey.Doubt{}, "nnnny"},
	} {
		for i, o := range flags {
			r := n.newRemoval(t)
			r.writeOld("secret 1", "later")
			history := r.history()
			history[0].Gap, history[0].Unsure, history[1].Unsure = c.gap, c.unsure, c.unsure
			_, err := r.atNext.MoveWith(t.Context(), r.from, history, o)
			_, now := r.log(r.atNext)
			r.require(c.published[i] == 'y' && err == nil && len(now) == 2 || c.published[i] == 'n' && errors.Is(err, client.ErrHeldBack) && len(now) == 0,
				"%+v with %+v gives %v, and leaves %q", c, o, err, now)
		}
	}
}

// An owner may prune the old network to make room. What a run copied that was shown everything stays.
func TestAPruneAfterAWholeMoveDoesNotReachTheNewNetwork(t *testing.T) {
	slow.Test(t)
	r := startTwoNetworks(t).newRemoval(t)
	r.writeOld("draft", "final")
	r.move(mishap{})
	r.prune(r.atOld, func(n int) int { return n - 1 })
	_, err := r.move(mishap{})
	_, now := r.log(r.atNext)
	r.require(err == nil && now[0] == "draft", "the draft is to stay")
}

func TestAShortMoveThatIsStoppedDoesNotBuryTheOwnersPut(t *testing.T) {
	slow.Test(t)
	n := startTwoNetworks(t)
	for _, first := range []string{"draft", "good"} {
		r := n.newRemoval(t)
		r.writeOld(first, "draft 2", "draft 3", "draft 4", "good", "bad edit")
		r.writeOwn("good")
		r.wary, r.insists = true, true
		r.move(mishap{cutTail: 1, killedAt: 20})
		r.move(mishap{})
	}
}

// The first run was right to go on over the put. The second is not, since the old network has had another write.
func TestAMoveThatCannotGoOnPutsBackTheOwnersPutThatAStoppedOneBuried(t *testing.T) {
	slow.Test(t)
	r := startTwoNetworks(t).newRemoval(t)
	r.writeOld("draft 1", "draft 2", "draft 3", "draft 4", "good")
	r.writeOwn("good")
	r.move(mishap{killedAt: 20})
	r.writeOld("bad edit")
	r.endedOnOwn = false
	_, err := r.move(mishap{})
	r.require(errors.Is(err, client.ErrConflict), "the block is to be named")
}

func TestAMoveDoesNotBuryTheOwnersPutForWantOfTheSameBytes(t *testing.T) {
	slow.Test(t)
	r := startTwoNetworks(t).newRemoval(t)
	r.writeOld("on", "off", "on")
	r.writeOwn("on")
	r.endedOnOwn = false
	r.move(mishap{unserved: 3})
}

// An order to prune repeats what was then the newest. If it is the oldest revision that is left, it is no put of the owner's.
func TestAMoveDoesNotPutAnOldPrunesContentBackOnTop(t *testing.T) {
	slow.Test(t)
	r := startTwoNetworks(t).newRemoval(t)
	r.writeOld("first", "second")
	r.move(mishap{})
	r.prune(r.atNext, func(n int) int { return n - 1 })
	r.writeOld("third")
	r.move(mishap{})
	r.prune(r.atNext, func(n int) int { return n - 2 })
	_, _ = r.atNext.Move(t.Context(), r.from, r.history())
	_, now := r.log(r.atNext)
	r.require(now[len(now)-1] == "third", "the new network has %q", now)
}

// Few of the other random histories have a run that is killed while it goes on over the owner's put. All of these begin with one.
func TestTheRunAfterAKilledOneThatAcceptedAShortListPutsBackTheOwnersPut(t *testing.T) {
	slow.Test(t)
	n := startTwoNetworks(t)
	ran, buried := 0, 0
	for seed := range uint64(*moveSeeds) {
		seed += *moveFirstSeed
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			r, random := n.newRemoval(t), rand.New(rand.NewPCG(seed, 2))
			own := []string{"good", "draft 1", tombstone}[random.IntN(3)]
			r.writeOld("draft 1", "draft 2", "draft 3", own, "bad edit")
			r.writeOwn(own)
			r.move(mishap{cutTail: 1, killedAt: 1 + random.IntN(30)})
			ran++
			if _, now := r.log(r.atNext); now[len(now)-1] != own {
				buried++
			}
			for range random.IntN(3) {
				r.move(mishap{unserved: random.IntN(5), cutTail: random.IntN(3), killedAt: random.IntN(2) * random.IntN(20)})
			}
			r.move(mishap{})
		})
	}
	if buried == 0 && ran >= 20 {
		t.Error("no run buried the owner's put")
	}
}

// The second run is shown so little that all of it has been moved. Its list ends on the owner's text in one case.
func TestAMoveWithNothingLeftToWritePutsBackTheOwnersPut(t *testing.T) {
	slow.Test(t)
	n := startTwoNetworks(t)
	for _, own := range []string{"good", "draft 1"} {
		r := n.newRemoval(t)
		r.writeOld("draft 1", "draft 2", "draft 3", own)
		r.writeOwn(own)
		for killedAt := 1; ; killedAt++ {
			r.move(mishap{killedAt: killedAt})
			if _, now := r.log(r.atNext); now[len(now)-1] != own {
				break
			}
			r.require(killedAt < 40, "no run buried the owner's put")
		}
		r.endedOnOwn = false
		r.move(mishap{cutTail: 3})
	}
}

func TestTheOwnersPutIsPutBackThoughTheOldNetworkNoLongerShowsTheBlock(t *testing.T) {
	slow.Test(t)
	r := startTwoNetworks(t).newRemoval(t)
	mend := func() (mended bool, newest string) {
		mended, err := r.atNext.MendStoppedMove(t.Context(), r.from, r.name, client.MoveOptions{})
		r.require(err == nil, "mend: %v", err)
		_, now := r.log(r.atNext)
		return mended, now[len(now)-1]
	}
	r.writeOld("draft 1", "draft 2", "draft 3", "good")
	r.writeOwn("good")
	mended, _ := mend()
	r.require(!mended, "a put that nothing has buried is written again")
	for killedAt := 1; ; killedAt++ {
		r.move(mishap{killedAt: killedAt})
		if _, now := r.log(r.atNext); now[len(now)-1] != "good" {
			break
		}
		r.require(killedAt < 40, "no run buried the owner's put")
	}
	mended, newest := mend()
	r.require(mended && newest == "good", "the block ends on %q", newest)
}

// The deletion comes after the move has found nothing in the new network, and before its first write.
func TestAMoveDoesNotWriteOverADeletionThatComesMeanwhile(t *testing.T) {
	slow.Test(t)
	r := startTwoNetworks(t).newRemoval(t)
	r.writeOld("draft", "final")
	history := r.history()
	var deleted sync.Once
	var failed error
	r.hiddenFromMoves.Store(new(func(request wire.Message) bool {
		if rpc.Is[*wire.FetchBytes](request) {
			deleted.Do(func() { _, failed = r.atNext.Delete(t.Context(), r.name, client.PutOptions{}) })
		}
		return false
	}))
	_, err := r.atNext.Move(t.Context(), r.from, history)
	log, _ := r.log(r.atNext)
	r.require(failed == nil, "delete: %v", failed)
	r.require(errors.Is(err, client.ErrConflict) && log[len(log)-1].Deleted, "the deletion is to stay, and the move gives %v", err)
}

// The new cohort has lost terms, but before the owner wrote the block. To write that content again hides no loss.
func TestTheOwnersPutIsPutBackThoughTheNewCohortOnceHadAGap(t *testing.T) {
	slow.Test(t)
	r := startTwoNetworks(t).newRemoval(t)
	for _, peer := range r.next.Peers() {
		peer.Kill()
	}
	for _, peer := range r.next.Peers() {
		r.next.Must(peer.Wipe(), peer.Start())
	}
	r.next.Eventually("the gap is written off", func() bool {
		route, err := r.next.Locate(t.Context(), r.next.Block(r.name))
		return err == nil && route.Charter.Gap != proof.Gap{} && !route.Charter.Incomplete()
	})
	r.next.Put(r.name, []byte("good"))
	r.writeOld("draft 1", "draft 2", "good")
	history := r.history()
	ctx, kill := context.WithCancel(t.Context())
	defer kill()
	r.hiddenFromMoves.Store(new(func(request wire.Message) bool {
		if fetch, ok := request.(*wire.FetchBytes); ok && fetch.Ref == history[1].Ref() {
			kill()
		}
		return ctx.Err() != nil
	}))
	r.next.Eventually("a move buries the owner's put", func() bool {
		_, _ = r.atNext.MoveWith(ctx, r.from, history, client.MoveOptions{AcceptNewGap: true})
		return ctx.Err() != nil
	})
	mended, err := r.atNext.MendStoppedMove(t.Context(), r.from, r.name, client.MoveOptions{})
	_, now := r.log(r.atNext)
	r.require(mended && now[len(now)-1] == "good", "the block has %q, and the error is %v", now, err)
}

// A rot makes every member answer as one that has lost the bytes of a revision, until it is sent them again.
type rot struct {
	rpc.Caller
	lost    proof.Revision
	forever bool
	mended  *sync.Map // by member
}

func (r rot) Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	if m, ok := request.(*wire.Publish); ok && !r.forever && m.Proof.Proposal.Revision == r.lost && m.Proof.Proposal.CheckContent(m.Bytes) == nil {
		r.mended.Store(to.ID, true)
	}
	r.Caller.Go(to, request, timeout, func(reply wire.Message, err error) {
		_, mended := r.mended.Load(to.ID)
		if head, ok := reply.(*wire.Head); ok && head.Revision == r.lost && !mended {
			if head.Held = false; head.Copy != nil {
				head.Copy.Bytes = nil
			}
		}
		done(reply, err)
	})
}

func TestAMoveDoesNotCountACopyWhoseBytesTheNewNetworkHasLost(t *testing.T) {
	slow.Test(t)
	n := startTwoNetworks(t)
	for _, c := range []struct{ ownerWrites, forever bool }{{false, false}, {true, false}, {false, true}} {
		r := n.newRemoval(t)
		r.writeOld("draft", "final")
		_, err := r.move(mishap{})
		r.require(err == nil, "move: %v", err)
		if c.ownerWrites {
			r.writeOwn("the owner's")
		}
		log, before := r.log(r.atNext)
		var mended sync.Map
		to, err := client.Dial(client.Config{Genesis: r.next.Genesis, WrapCaller: func(real rpc.Caller) rpc.Caller { return rot{real, log[0].Revision, c.forever, &mended} }})
		r.next.Must(err)
		owner := to.Client(r.next.Owner, nil)
		_, err = owner.Move(t.Context(), r.from, r.history())
		_, now := r.log(r.atNext)
		r.require(slices.Equal(now, before), "the move has made new revisions, of which an old one could have stayed on top: %q", now)
		if c.forever {
			r.require(errors.Is(err, client.ErrRefused), "the draft stays lost, and the move gives %v", err)
		} else {
			draft, unread := owner.Get(t.Context(), log[0].Proof.Proposal.Name, client.GetOptions{Revision: log[0].Revision})
			r.require(err == nil && draft != nil && string(draft.Data) == "draft", "the move gives %v, and a read of the draft %v", err, unread)
		}
		to.Close()
	}
}

func TestAMoveWritesADeletionAgainOnlyIfNoMemberVouchesForIt(t *testing.T) {
	slow.Test(t)
	r := startTwoNetworks(t).newRemoval(t)
	r.writeOld("draft", tombstone)
	for range 2 {
		_, err := r.move(mishap{})
		r.require(err == nil, "move: %v", err)
	}
	log, texts := r.log(r.atNext)
	r.require(len(log) == 2, "two moves have left %q", texts)
	to, err := client.Dial(client.Config{Genesis: r.next.Genesis, WrapCaller: func(real rpc.Caller) rpc.Caller { return rot{real, log[1].Revision, true, new(sync.Map)} }})
	r.next.Must(err)
	defer to.Close()
	_, err = to.Client(r.next.Owner, nil).Move(t.Context(), r.from, r.history())
	log, texts = r.log(r.atNext)
	r.require(err == nil && len(log) == 3 && log[2].Deleted, "the move gives %v, and leaves %q", err, texts)
}

func TestAMoveDoesNotTakeSilenceForALostCopy(t *testing.T) {
	slow.Test(t)
	r := startTwoNetworks(t).newRemoval(t)
	r.writeOld("draft", "final")
	_, err := r.move(mishap{})
	r.require(err == nil, "move: %v", err)
	_, before := r.log(r.atNext)
	var drops atomic.Pointer[func(wire.Message) bool]
	drops.Store(new(func(request wire.Message) bool {
		query, ok := request.(*wire.Query)
		return ok && !query.Revision.IsZero()
	}))
	to := dialCensored(r.next, &drops)
	defer to.Close()
	_, err = to.Client(r.next.Owner, nil).Move(t.Context(), r.from, r.history())
	_, now := r.log(r.atNext)
	r.require(errors.Is(err, client.ErrRefused) && slices.Equal(now, before), "the move gives %v, and leaves %q", err, now)
}
