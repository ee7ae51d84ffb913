package client_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/protocol/client/survey"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
)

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

// The first run has been told to go on without the deed.
func TestARevisionThatWasPassedOverIsNeverWrittenAboveLaterOnes(t *testing.T) {
	slow.Test(t)
	r := startTwoNetworks(t).newRemoval(t)
	r.writeOld("deed", "draft")
	history := r.history()
	source := client.Source{History: history, Bytes: func(ctx context.Context, old *client.Remnant) ([]byte, error) {
		if old == history[0] {
			return nil, client.ErrRefused
		}
		return r.from.Content(ctx, old)
	}}
	for written, o := range []client.MoveOptions{{}, {PublishIncomplete: true}} {
		imported, err := r.atNext.Import(t.Context(), source, o)
		r.require(errors.Is(err, client.ErrRefused) && imported.Written == written && imported.Stopped == (written == 0), "%+v gives %+v, %v", o, imported, err)
	}
	r.writeOld("final")
	_, err := r.atNext.MoveWith(t.Context(), r.from, r.history(), client.MoveOptions{Replace: true, RestoreErased: true})
	_, now := r.log(r.atNext)
	r.require(errors.Is(err, client.ErrOutOfOrder) && slices.Equal(now, []string{"draft", "final"}), "the next run gives %v, and leaves %q", err, now)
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
			r.own, r.replaces = nil, true
			_, err := r.move(mishap{})
			r.require(err == nil || r.skipped && errors.Is(err, client.ErrOutOfOrder), "the move does not go on with consent: %v", err)
		})
	}
}

// The first run is not shown the deletion, so its list ends on the owner's text.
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
	first, err := r.atNext.Import(t.Context(), client.Source{History: history[2:], Bytes: r.from.Content}, client.MoveOptions{})
	r.require(err == nil, "move: %v", err)
	doubt(history)
	_, err = r.atNext.MoveWith(t.Context(), r.from, history[:2], client.MoveOptions{PublishUnsure: true})
	r.require(errors.Is(err, client.ErrConflict), "without its journal, the move gave %v", err)
	_, err = r.atNext.Import(t.Context(), client.Source{History: history[:2], Bytes: r.from.Content, Journal: first.Copies}, client.MoveOptions{PublishUnsure: true})
	r.requireNoSecret()
	r.require(errors.Is(err, client.ErrOutOfOrder), "the move left revisions out, and gave %v", err)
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

func TestAMoveDoesNotBuryTheOwnersPutForWantOfTheSameBytes(t *testing.T) {
	slow.Test(t)
	r := startTwoNetworks(t).newRemoval(t)
	r.writeOld("on", "off", "on")
	r.writeOwn("on")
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

// With the owner's consent, the old history goes on top of theirs. The run after one that is killed needs no consent again, once that has written.
func TestAReplacingMoveEndsOnTheOldNewestWhereverItIsKilled(t *testing.T) {
	slow.Test(t)
	n := startTwoNetworks(t)
	for killedAt := range 30 {
		r, own := n.newRemoval(t), []string{"good", "draft 1", tombstone}[killedAt%3]
		r.writeOld("draft 1", "draft 2", own, "final")
		r.writeOwn(own)
		written, err := r.move(mishap{})
		r.require(written == 0 && errors.Is(err, client.ErrConflict), "the block is to be named, and left alone")
		r.own, r.replaces = nil, true
		r.move(mishap{killedAt: killedAt})
		_, now := r.log(r.atNext)
		r.replaces = len(now) == 1
		_, err = r.move(mishap{})
		_, now = r.log(r.atNext)
		r.require(err == nil && slices.Equal(slices.Compact(now[1:]), []string{"draft 1", "draft 2", own, "final"}), "the old history is to follow the owner's write")
	}
}

// The second run has neither the first one's journal nor its newest revision.
func TestAMoveWithoutItsJournalDoesNotSucceedOnAnUnknownCopy(t *testing.T) {
	slow.Test(t)
	r := startTwoNetworks(t).newRemoval(t)
	r.writeOld("draft", "final")
	r.move(mishap{})
	for _, o := range []client.MoveOptions{{}, {Replace: true}} {
		_, err := r.atNext.MoveWith(t.Context(), r.from, r.history()[:1], o)
		_, now := r.log(r.atNext)
		r.require(errors.Is(err, client.ErrConflict) && slices.Equal(now, []string{"draft", "final"}), "%+v gives %v, and leaves %q", o, err, now)
	}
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
