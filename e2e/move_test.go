package e2e

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/labtest"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A rewriter stands for one member that lies: it changes what that member answers, and nothing else.
type rewriter struct {
	rpc.Caller
	liar proof.Key
	lie  func(request, truth wire.Message) wire.Message
}

func (r rewriter) Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	r.Caller.Go(to, request, timeout, func(truth wire.Message, err error) {
		if to.ID != r.liar || err != nil {
			done(truth, err)
		} else {
			go func() { done(r.lie(request, truth), nil) }()
		}
	})
}

// withOneLiar returns a reader's view of n, in which one member answers as lie says.
func (n *network) withOneLiar(lie func(request, truth wire.Message) wire.Message) *client.Network {
	liar := n.Members("any")[0].ID
	old, err := client.Dial(client.Config{Genesis: n.Genesis, WrapCaller: func(c rpc.Caller) rpc.Caller { return rewriter{c, liar, lie} }})
	n.Must(err)
	n.t.Cleanup(func() { old.Close() })
	return old
}

// moveAll does what "lanternpost move" does.
func (n *network) moveAll(old *client.Network, to *client.Client) (written int, err error) {
	salvage, err := old.Salvage(n.t.Context(), n.Owner.Key())
	if err != nil {
		return 0, err
	}
	for _, history := range salvage.Blocks {
		imported, failure := to.Import(n.t.Context(), client.Source{History: history, Bytes: old.Content}, client.MoveOptions{})
		written, err = written+imported.Written, errors.Join(err, failure)
	}
	return written, err
}

func textsOf(t *testing.T, c *client.Client, name string) (oldestFirst []string) {
	log, err := c.Log(t.Context(), name)
	if err != nil {
		t.Fatal(err)
	}
	for _, b := range slices.Backward(log) {
		if b, err := c.Get(t.Context(), name, client.GetOptions{Revision: b.Revision}); err == nil {
			oldestFirst = append(oldestFirst, string(b.Data))
		}
	}
	return oldestFirst
}

// Six honest members list the collection at once. The seventh always has one more page, and takes a second over it.
func TestOneSlowMemberCannotStopAMove(t *testing.T) {
	slow.Test(t)
	n := start(t, plan(7))
	n.save("deed", "original")
	old := n.withOneLiar(func(request, truth wire.Message) wire.Message {
		if rpc.Is[*wire.Salvage](request) {
			time.Sleep(time.Second)
			return &wire.Salvaged{Next: proof.Ref{Revision: proof.Revision{Term: 1, Seq: 1}}}
		}
		return truth
	})
	if salvage, err := old.Salvage(t.Context(), n.Owner.Key()); err != nil || len(salvage.Blocks) != 1 {
		t.Errorf("with one bad member of seven, nothing can be moved: %v", err)
	}
}

// No member is at fault here. 60,000 blocks are a folder of about 30 GB.
func TestALargeCollectionCanBeMoved(t *testing.T) {
	slow.Test(t)
	const blocks = 60_000
	p := plan(7)
	p.Timing = proof.PublicTiming()
	n := start(t, p)
	var writers errgroup.Group
	writers.SetLimit(64)
	for i := range blocks {
		writers.Go(func() (err error) {
			for range 10 {
				if _, err = n.observer.Put(t.Context(), fmt.Sprint(i), []byte("x"), client.PutOptions{}); err == nil {
					break
				}
			}
			return err
		})
	}
	n.Must(writers.Wait())
	began := time.Now()
	salvage, err := n.NewClient().Network().Salvage(t.Context(), n.Owner.Key())
	if err != nil || len(salvage.Blocks) != blocks {
		t.Errorf("after %v: %v", time.Since(began), err)
	}
	t.Log("it took", time.Since(began))
}

// pruned saves three revisions and prunes the first. It returns that one's proof.
func (n *network) pruned(name string) *proof.Proof {
	first := n.Put(name, []byte("to be forgotten"))
	kept := n.Put(name, []byte("draft"))
	n.awaitCopies(first.Proof, kept.Proof, n.Put(name, []byte("final")).Proof)
	order, err := n.NewClient().Prune(n.t.Context(), name, kept.Revision)
	n.Must(err)
	n.awaitCopies(order.Proof)
	return first.Proof
}

// alsoListing has the liar list one more proof.
func alsoListing(p *proof.Proof) func(request, truth wire.Message) wire.Message {
	return func(_, truth wire.Message) wire.Message {
		if page, ok := truth.(*wire.Salvaged); ok {
			page.Proofs = append(page.Proofs, *p)
		}
		return truth
	}
}

// The order to prune is among the revisions that a move finds, so it can tell.
func TestAMoveLeavesOutWhatWasPruned(t *testing.T) {
	slow.Test(t)
	n := start(t, plan(7))
	next := labtest.Start(t, localnet.DefaultPlan(4, 1)).NewClient()
	gone := n.pruned("letter")
	member := n.Members("letter")[0].ID
	old, err := client.Dial(client.Config{Genesis: n.Genesis, WrapCaller: func(c rpc.Caller) rpc.Caller { return keeper{c, member, gone} }})
	n.Must(err)
	defer old.Close()
	_, err = n.moveAll(old, next)
	if texts := textsOf(t, next, "letter"); slices.Contains(texts, "to be forgotten") {
		t.Errorf("the move ended with %v, and the owner has published again %q", err, texts)
	}
}

// A keeper stands for one member that has not dropped a pruned revision.
type keeper struct {
	rpc.Caller
	member proof.Key
	kept   *proof.Proof
}

func (k keeper) Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	if fetch, ok := request.(*wire.FetchBytes); ok && to.ID == k.member && fetch.Ref == k.kept.Proposal.Ref() {
		go done(&wire.Bytes{Bytes: []byte("to be forgotten")}, nil)
		return
	}
	rewriter{k.Caller, k.member, alsoListing(k.kept)}.Go(to, request, timeout, done)
}

// unserved saves a draft and a final text. It returns the proof of an earlier revision, whose bytes nobody has.
func (n *network) unserved(name string) *proof.Proof {
	earlier := n.conspire(name).prove(name, 1, "never published", 0)
	n.awaitCopies(n.Put(name, []byte("draft")).Proof, n.Put(name, []byte("final")).Proof)
	return &earlier.Proof
}

// One old revision has a proof and no bytes. Running the move again must not write the others again.
func TestMovingAgainWritesNothingTwice(t *testing.T) {
	slow.Test(t)
	n := start(t, plan(7))
	next := labtest.Start(t, localnet.DefaultPlan(4, 1)).NewClient()
	old := n.withOneLiar(alsoListing(n.unserved("letter")))
	for run := 1; run <= 3; run++ {
		if written, err := n.moveAll(old, next); run > 1 && written > 0 {
			t.Errorf("run %d wrote %d revisions again (%v), and the history is now %q", run, written, err, textsOf(t, next, "letter"))
		}
	}
}

// "It can be stopped and run again." The second run is stopped, and by the third nobody lists the revision that has no bytes.
func TestAMoveThatWasStoppedDoesNotEndOnAnOlderRevision(t *testing.T) {
	slow.Test(t)
	n := start(t, plan(7))
	next := labtest.Start(t, localnet.DefaultPlan(4, 1)).NewClient()
	lie := alsoListing(n.unserved("letter"))
	n.moveAll(n.withOneLiar(lie), next)

	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	final, err := n.NewClient().Get(ctx, "letter", client.GetOptions{})
	n.Must(err)
	liar := n.Members("letter")[0].ID
	old, err := client.Dial(client.Config{Genesis: n.Genesis, WrapCaller: func(c rpc.Caller) rpc.Caller {
		return stopper{rewriter{c, liar, lie}, final.Revision, stop}
	}})
	n.Must(err)
	defer old.Close()
	salvage, err := old.Salvage(ctx, n.Owner.Key())
	n.Must(err)
	next.Move(ctx, old, salvage.Blocks[0])

	_, err = n.moveAll(n.NewClient().Network(), next)
	if texts := textsOf(t, next, "letter"); err == nil && texts[len(texts)-1] != "final" {
		t.Errorf("the last run succeeded, and the letter's history is %q", texts)
	}
}

// A stopper presses Ctrl-C when the bytes of one revision are asked for.
type stopper struct {
	rpc.Caller
	at   proof.Revision
	stop func()
}

func (s stopper) Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	if fetch, ok := request.(*wire.FetchBytes); ok && fetch.Ref.Revision == s.at {
		s.stop()
	}
	s.Caller.Go(to, request, timeout, done)
}

// Promise 4: unanchored acceptances are reported, never patched over.
func TestAMoveDoesNotAnchorAnUnanchoredRevisionInSilence(t *testing.T) {
	slow.Test(t)
	atBothLevels(t, 7, moveOfUnanchored)
}

func moveOfUnanchored(t *testing.T, n *network) {
	next := labtest.Start(t, localnet.DefaultPlan(4, 1)).NewClient()
	c := n.conspire("atlas")
	backdated := c.prove("atlas", 1, "backdated", 0)
	c.retire("atlas")
	n.hand(c.members[0], backdated)
	n.awaitCopies(&backdated.Proof)
	if n.read(&backdated.Proof, client.GetOptions{}).Anchored {
		t.Fatal("it is anchored in the old network")
	}
	_, err := n.moveAll(n.NewClient().Network(), next)
	if b, _ := next.Get(t.Context(), "atlas", client.GetOptions{}); err == nil && b != nil && b.Anchored {
		t.Errorf("the move reported nothing, and %.11q is now anchored and signed by the owner", b.Data)
	}
	old := n.NewClient().Network()
	salvage, err := old.Salvage(t.Context(), n.Owner.Key())
	n.Must(err)
	if written, err := next.MoveWith(t.Context(), old, salvage.Blocks[0], client.MoveOptions{AcceptUnanchored: true}); written != 1 || err != nil {
		t.Errorf("with the owner's consent, %d revisions were written: %v", written, err)
	}
}

// A write's id is whatever its writer says, so two revisions that share one need not have the same bytes.
func TestAMoveKeepsTwoRevisionsThatShareOnlyTheirID(t *testing.T) {
	slow.Test(t)
	n := start(t, plan(7))
	next := labtest.Start(t, localnet.DefaultPlan(4, 1)).NewClient()
	c := n.conspire("letter")
	draft, final := c.propose(c.charter, "letter", 1, []byte("draft")), c.propose(c.charter, "letter", 2, []byte("final"))
	final.ID = draft.ID
	for _, saved := range []*wire.Copy{c.commit(draft, []byte("draft"), 0), c.commit(final, []byte("final"), 0)} {
		n.hand(c.members[0], saved)
		n.awaitCopies(&saved.Proof)
	}
	_, err := n.moveAll(n.NewClient().Network(), next)
	if texts := textsOf(t, next, "letter"); err == nil && texts[len(texts)-1] != "final" {
		t.Errorf("the move succeeded, and the letter's history is %q", texts)
	}
}

// A reminiscer stands for one seed that is near and lies: asked the way, it shows a charter that has been replaced.
type reminiscer struct {
	rpc.Caller
	seed  proof.Key
	route *wire.Route
}

func (r reminiscer) Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	if to.ID == r.seed && rpc.Is[*wire.Locate](request) {
		go done(&wire.Located{Route: r.route, Term: r.route.Charter.Term}, nil)
	} else {
		r.Caller.Go(to, request, timeout, done)
	}
}

// The founders' seats have passed to newcomers, and the founders still run. Their charter has not expired.
func TestOneSeedCannotSendAMoveToAFormerCohort(t *testing.T) {
	slow.Test(t)
	n := start(t, plan(7))
	next := labtest.Start(t, localnet.DefaultPlan(4, 1)).NewClient()
	n.save("letter", "first")
	founders := n.Members("deed")
	former, err := n.Locate(t.Context(), n.Block("deed"))
	n.Must(err)
	for pair := range slices.Chunk(founders, 2) {
		n.join(len(pair))
		n.each(pair, (*testbed.Node).Pause)
		n.awaitUnseated("deed", pair...)
		n.save("letter", "next")
	}
	time.Sleep(2 * n.Genesis.Timing.WriteOff.Std()) // or they would have their seats back
	n.each(founders[:5], (*testbed.Node).Resume)
	n.awaitPresence(record.Live, founders[:5]...)
	n.save("deed", "the only deed")
	n.kill(n.Stewards()...)

	liar := n.Genesis.Seeds[0].ID
	old, err := client.Dial(client.Config{Genesis: n.Genesis, WrapCaller: func(c rpc.Caller) rpc.Caller { return reminiscer{c, liar, former} }})
	n.Must(err)
	defer old.Close()
	salvage, err := old.Salvage(t.Context(), n.Owner.Key())
	if err != nil || len(salvage.Unsure) > 0 {
		return // it does not claim to have everything
	}
	for _, history := range salvage.Blocks {
		_, err := next.Move(t.Context(), old, history)
		n.Must(err)
	}
	if _, err := next.Get(t.Context(), "deed", client.GetOptions{}); err != nil {
		t.Errorf("the move succeeded, and the deed, which seven honest members hold, gives: %v", err)
	}
}

// A withholder stands for a time in which no holder of one revision's bytes is running.
type withholder struct {
	rpc.Caller
	revision proof.Revision
}

func (w withholder) Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	if fetch, ok := request.(*wire.FetchBytes); ok && fetch.Ref.Revision == w.revision {
		go done(nil, rpc.ErrUnreachable)
	} else {
		w.Caller.Go(to, request, timeout, done)
	}
}

func TestARevisionThatTurnsUpLateIsMovedAndDoesNotBecomeTheNewest(t *testing.T) {
	slow.Test(t)
	n := start(t, plan(7))
	next := labtest.Start(t, localnet.DefaultPlan(4, 1)).NewClient()
	draft := n.Put("letter", []byte("draft"))
	n.awaitCopies(draft.Proof, n.Put("letter", []byte("final")).Proof)
	old, err := client.Dial(client.Config{Genesis: n.Genesis, WrapCaller: func(c rpc.Caller) rpc.Caller { return withholder{c, draft.Revision} }})
	n.Must(err)
	defer old.Close()
	if written, err := n.moveAll(old, next); written != 0 || !errors.Is(err, client.ErrRefused) {
		t.Errorf("without the draft's bytes, %d revisions were written: %v", written, err)
	}
	for range 2 {
		_, err := n.moveAll(n.NewClient().Network(), next)
		if texts := textsOf(t, next, "letter"); err != nil || !slices.Equal(texts, []string{"draft", "final"}) {
			t.Errorf("the letter's history is %q: %v", texts, err)
		}
	}
}

func TestALiarsProofOfAWriteThatWasNeverSavedDoesNotFailAMove(t *testing.T) {
	slow.Test(t)
	n := start(t, plan(7))
	next := labtest.Start(t, localnet.DefaultPlan(4, 1)).NewClient()
	_, err := n.moveAll(n.withOneLiar(alsoListing(n.unserved("letter"))), next)
	if texts := textsOf(t, next, "letter"); err != nil || !slices.Equal(texts, []string{"draft", "final"}) {
		t.Errorf("the letter's history is %q: %v", texts, err)
	}
}

// A latecomer stands for one member that serves a revision which the others lack.
type latecomer struct {
	rpc.Caller
	member proof.Key
	copy   *wire.Copy
	data   []byte
}

func (l latecomer) Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	if fetch, ok := request.(*wire.FetchBytes); ok && to.ID == l.member && fetch.Ref == l.copy.Proof.Proposal.Ref() {
		go done(&wire.Bytes{Bytes: l.data}, nil)
		return
	}
	rewriter{l.Caller, l.member, alsoListing(&l.copy.Proof)}.Go(to, request, timeout, done)
}

// One member serves a revision that was never saved only after the newest has been moved.
func TestAMoveWritesNoAbandonedRevisionAboveALaterOne(t *testing.T) {
	slow.Test(t)
	n := start(t, plan(7))
	next := labtest.Start(t, localnet.DefaultPlan(4, 1)).NewClient()
	earlier := n.conspire("letter").prove("letter", 1, "abandoned", 0)
	n.awaitCopies(n.Put("letter", []byte("final")).Proof)
	_, err := n.moveAll(n.NewClient().Network(), next)
	n.Must(err)

	liar := n.Members("letter")[0].ID
	old, err := client.Dial(client.Config{Genesis: n.Genesis, WrapCaller: func(c rpc.Caller) rpc.Caller { return latecomer{c, liar, earlier, content("abandoned")} }})
	n.Must(err)
	defer old.Close()
	written, err := n.moveAll(old, next)
	if texts := textsOf(t, next, "letter"); written != 0 || err != nil || !slices.Equal(texts, []string{"final"}) {
		t.Errorf("the second run wrote %d revisions and gave %v, and the letter's history is %.20q", written, err, texts)
	}
}

// A killer stands for a mover that dies once the members have voted for its write, or have been sent its proof.
type killer struct {
	rpc.Caller
	fatal func(request wire.Message) bool
	kill  func()
}

func (k killer) Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	if k.fatal(request) {
		k.kill()
		go done(nil, rpc.ErrUnreachable)
	} else {
		k.Caller.Go(to, request, timeout, done)
	}
}

// killMove runs a move that dies at its count'th request of those that matter.
func (n *network) killMove(old *client.Network, next *labtest.Network, history []*client.Remnant, count int32, matters func(wire.Message) bool) {
	ctx, kill := context.WithCancel(n.t.Context())
	defer kill()
	var seen atomic.Int32
	fatal := func(request wire.Message) bool { return matters(request) && seen.Add(1) >= count }
	dying, err := client.Dial(client.Config{Genesis: next.Genesis, WrapCaller: func(c rpc.Caller) rpc.Caller { return killer{c, fatal, kill} }})
	n.Must(err)
	defer dying.Close()
	dying.Client(next.Owner, nil).Move(ctx, old, history)
}

// history saves each text in turn, and returns what a move would find of that block.
func (n *network) history(name string, texts ...string) []*client.Remnant {
	for _, text := range texts {
		n.awaitCopies(n.Put(name, []byte(text)).Proof)
	}
	salvage, err := n.observer.Network().Salvage(n.t.Context(), n.Owner.Key())
	n.Must(err)
	return salvage.Blocks[slices.IndexFunc(salvage.Blocks, func(h []*client.Remnant) bool { return h[0].Proof().Proposal.Name == name })]
}

// The first run leaves a write pending, or proven at a few members. The second finishes that, which is no conflict.
func TestTheMoveAfterOneThatWasKilledFinishes(t *testing.T) {
	slow.Test(t)
	n := start(t, plan(7))
	next := labtest.Start(t, localnet.DefaultPlan(4, 1))
	old, want := n.NewClient().Network(), []string{"draft", "final", "draft"}
	matters := func(m wire.Message) bool { return rpc.Is[*wire.Propose](m) || rpc.Is[*wire.Publish](m) }
	for count := range int32(6 * next.Genesis.CohortSize) {
		name := fmt.Sprint("letter ", count)
		history, c := n.history(name, want...), next.NewClient()
		n.killMove(old, next, history, count+1, matters)
		_, err := c.Move(t.Context(), old, history)
		// A write that another run has finished can be in the log twice.
		if texts := textsOf(t, c, name); err != nil || !slices.Equal(slices.Compact(texts), want) {
			t.Errorf("after a kill at request %d the next run gives %v, and the history is %q", count+1, err, texts)
		}
	}
}

// These prunes erase at once. The new network then lacks old revisions, so the move must not succeed, whatever its journal says.
func TestMovingAgainAfterAPruneBringsNothingBack(t *testing.T) {
	slow.Test(t)
	n := start(t, plan(7))
	next := labtest.Start(t, localnet.DefaultPlan(4, 1)).NewClient()
	old := n.NewClient().Network()
	for name, c := range map[string]struct {
		old, own []string // what was saved in the old network, and then in the new one
		keep     int      // how many revisions the prune leaves
	}{
		"to the newest":         {old: []string{"secret", "draft", "final"}, keep: 1},
		"to the middle":         {old: []string{"secret", "draft", "final"}, keep: 2},
		"to a repeated text":    {old: []string{"draft", "secret", "draft", "final"}, keep: 2},
		"below the owner's own": {old: []string{"secret", "final"}, own: []string{"amended"}, keep: 2},
		// Nothing is left to show what was moved.
		"to the owner's own": {old: []string{"secret", "final"}, own: []string{"amended"}, keep: 1},
		"to an undo":         {old: []string{"draft", "secret"}, own: []string{"draft"}, keep: 1},
	} {
		history := n.history(name, c.old...)
		first, err := next.Import(t.Context(), client.Source{History: history, Bytes: old.Content}, client.MoveOptions{})
		n.Must(err)
		for _, text := range c.own {
			_, err := next.Put(t.Context(), name, []byte(text), client.PutOptions{})
			n.Must(err)
		}
		log, err := next.Log(t.Context(), name)
		n.Must(err)
		_, err = next.Prune(t.Context(), name, log[c.keep-1].Revision)
		n.Must(err)
		for _, journal := range [][]client.Copy{first.Copies, nil} {
			again, err := next.Import(t.Context(), client.Source{History: history, Bytes: old.Content, Journal: journal}, client.MoveOptions{})
			if again.Written > 0 || !errors.Is(err, client.ErrErased) || !errors.Is(err, client.ErrConflict) {
				t.Errorf("pruned %s: with the journal %v the move gives %v after %d writes, and the history is %q", name, journal, err, again.Written, textsOf(t, next, name))
			}
		}
	}
}

// An order to prune does not excuse a move from what comes after the oldest revision that it keeps.
func TestAPruneDoesNotHideWhatAMoveStillOwes(t *testing.T) {
	slow.Test(t)
	n := start(t, plan(7))
	next := labtest.Start(t, localnet.DefaultPlan(4, 1)).NewClient()
	history := n.history("letter", "secret", "draft", "late", "draft", "final")
	old, err := client.Dial(client.Config{Genesis: n.Genesis, WrapCaller: func(c rpc.Caller) rpc.Caller { return withholder{c, history[2].Revision()} }})
	n.Must(err)
	defer old.Close()
	first, _ := next.Import(t.Context(), client.Source{History: history, Bytes: old.Content}, client.MoveOptions{})
	if first.Written != 2 {
		t.Fatalf("%d revisions were written", first.Written)
	}
	log, err := next.Log(t.Context(), "letter")
	n.Must(err)
	_, err = next.Prune(t.Context(), "letter", log[0].Revision)
	n.Must(err)
	source := client.Source{History: history, Bytes: n.NewClient().Network().Content, Journal: first.Copies}
	_, err = next.Import(t.Context(), source, client.MoveOptions{}) // which names the secret, and leaves it out
	if texts := textsOf(t, next, "letter"); !errors.Is(err, client.ErrErased) || !slices.Equal(texts, []string{"draft", "draft", "late", "draft", "final"}) {
		t.Errorf("the letter's history is %q: %v", texts, err)
	}
}
