package client_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/labtest"
	"lanternpost.org/lanternpost/proof"
)

// without is a source that cannot have any revision with a certain text.
func (r *removal) without(text string) client.Source {
	return client.Source{History: r.history(), Bytes: func(ctx context.Context, old *client.Remnant) ([]byte, error) {
		if old.Proof().Proposal.Content == proof.ContentRoot([]byte(text)) {
			return nil, client.ErrRefused
		}
		return r.from.Content(ctx, old)
	}}
}

func TestAnImportShowsNothingThatALaterOrderHides(t *testing.T) {
	slow.Test(t)
	n := startTwoNetworks(t)
	prune := func(r *removal, keep proof.Revision) {
		r.amend(proof.Change{ID: proof.WriteID{1}, HideBelow: keep}, "lost")
	}
	for name, c := range map[string]struct {
		then func(r *removal)
		want []string // after the owner has said to go on
	}{
		"pruned":              {func(r *removal) { prune(r, r.write(r.atOld, "lost")) }, nil},
		"deleted":             {func(r *removal) { r.writeOld("lost", tombstone) }, []string{"secret", tombstone}},
		"pruned, and written": {func(r *removal) { prune(r, r.write(r.atOld, "lost")); r.writeOld("third") }, []string{"third"}},
		"pruned twice": {func(r *removal) {
			r.amend(proof.Change{ID: proof.WriteID{2}, HideBelow: r.write(r.atOld, "second")}, "second")
			prune(r, r.write(r.atOld, "lost"))
		}, nil},
		"written, and pruned": {func(r *removal) { keep := r.write(r.atOld, "kept"); r.writeOld("lost"); prune(r, keep) }, []string{"kept"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := n.newRemoval(t)
			r.writeOld("secret")
			c.then(r)
			for _, goesOn := range []bool{false, true} {
				imported, err := r.atNext.Import(t.Context(), r.without("lost"), client.MoveOptions{PublishIncomplete: goesOn})
				_, now := r.log(r.atNext)
				r.require(errors.Is(err, client.ErrRefused) && imported.Stopped != goesOn && !imported.Exposed, "the import gives %+v, %v", imported, err)
				r.require(goesOn && slices.Equal(now, c.want) || !goesOn && len(now) == 0, "going on (%v) leaves %q", goesOn, now)
			}
		})
	}
}

func TestAHiddenRevisionWaitsForTheChunksAndProofsUpToItsOrder(t *testing.T) {
	slow.Test(t)
	r := startTwoNetworks(t).newRemoval(t)
	r.writeOld("secret", "folder", tombstone)
	history := r.history()
	for _, s := range []client.Source{
		{History: []*client.Remnant{history[0], history[2]}, Lost: []proof.Revision{history[1].Revision()}},
		{History: history[:2], Lost: []proof.Revision{history[2].Revision()}},
		{History: history, Whole: func(context.Context, []byte) error { return client.ErrIncomplete }},
	} {
		s.Bytes = r.from.Content
		imported, err := r.atNext.Import(t.Context(), s, client.MoveOptions{})
		r.require(errors.Is(err, client.ErrRefused) && imported.Written == 0, "the import gives %+v, %v", imported, err)
	}
}

func TestAStandbySaysWhenItShowsWhatALostOrderHides(t *testing.T) {
	slow.Test(t)
	r := startTwoNetworks(t).newRemoval(t)
	r.writeOld("secret")
	r.move(mishap{})
	r.amend(proof.Change{ID: proof.WriteID{1}, HideBelow: r.write(r.atOld, "lost")}, "lost")
	imported, _ := r.atNext.Import(t.Context(), r.without("lost"), client.MoveOptions{PublishIncomplete: true})
	r.require(imported.Exposed, "the import gives %+v", imported)
	r.writeOld("third")
	imported, _ = r.atNext.Import(t.Context(), r.without("lost"), client.MoveOptions{PublishIncomplete: true})
	_, now := r.log(r.atNext)
	r.require(!imported.Exposed && slices.Equal(now, []string{"third"}), "the next gives %+v, and leaves %q", imported, now)
}

// interruptedAtASecret stops an import after it has written a secret, and before the delete that follows.
func interruptedAtASecret(t *testing.T) (*removal, client.Imported) {
	r := startTwoNetworks(t).newRemoval(t)
	r.writeOld("secret", "later", tombstone)
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	imported, err := r.atNext.Import(ctx, client.Source{History: r.history(), Bytes: func(ctx context.Context, old *client.Remnant) ([]byte, error) {
		if _, now := r.log(r.atNext); len(now) > 0 {
			interrupt()
		}
		return r.from.Content(ctx, old)
	}}, client.MoveOptions{})
	r.require(errors.Is(err, context.Canceled), "the import gives %v", err)
	return r, imported
}

func TestAnInterruptedImportSaysWhatItLeavesShown(t *testing.T) {
	slow.Test(t)
	r, imported := interruptedAtASecret(t)
	r.require(imported.Exposed, "the import gives %+v", imported)
}

func TestAnInterruptedImportLeavesNothingShownThatWasDeleted(t *testing.T) {
	slow.Test(t)
	if knownbug.Open(t, "archive-6906", "readers get the secret") {
		return
	}
	r, _ := interruptedAtASecret(t)
	_, err := r.atNext.Get(t.Context(), r.name, client.GetOptions{})
	r.require(err != nil, "readers get the secret")
}

func TestAStoppedImportLeavesNoOrderInForceThatItsHistoryEnds(t *testing.T) {
	slow.Test(t)
	n := startTwoNetworks(t)
	for _, deletes := range []bool{false, true} {
		for _, proofIsLost := range []bool{false, true} {
			r := n.newRemoval(t)
			r.writeOld("deed")
			if kept := r.write(r.atOld, "notes"); deletes {
				r.writeOld(tombstone, "last")
			} else {
				r.amend(proof.Change{ID: proof.WriteID{1}, HideBelow: kept}, "notes")
				r.amend(proof.Change{ID: proof.WriteID{2}, Cancels: true}, "last")
			}
			s := r.without("last")
			if proofIsLost {
				s.History, s.Lost = s.History[:3], []proof.Revision{s.History[3].Revision()}
			}
			imported, _ := r.atNext.Import(t.Context(), s, client.MoveOptions{PublishIncomplete: proofIsLost})
			r.require(imported.Written == 3 && r.ordersInForce() == 0, "the import gives %+v, and leaves %d orders", imported, r.ordersInForce())
			_, err := r.importOf(r.history(), nil, client.MoveOptions{})
			_, now := r.log(r.atNext)
			r.require(err == nil && len(now) == 4 && now[0] == "deed", "the next gives %v, and leaves %q", err, now)
		}
	}
}

// Whoever gave the delete, all that is left of it bears the key that has carried it out.
func TestAStandbyKeepsWhatTheOldNetworkHasErasedSince(t *testing.T) {
	slow.Test(t)
	r := startTwoNetworks(t).newRemoval(t)
	r.writeOld("deeds")
	r.move(mishap{})
	r.amend(proof.Change{Deleted: true, KeepFrom: r.write(r.atOld, tombstone).Next()}, tombstone)
	history := r.history()
	r.require(len(history) == 1, "the old log has %d revisions", len(history))
	_, err := r.importOf(history, r.journal, client.MoveOptions{})
	_, now := r.log(r.atNext)
	r.require(err == nil && slices.Equal(now, []string{"deeds", tombstone}) && r.ordersInForce() == 0, "the import gives %v, and leaves %q with %d orders", err, now, r.ordersInForce())
}

func TestACancelBringsNothingBackInAStandbyThatTheOldNetworkHasErased(t *testing.T) {
	slow.Test(t)
	r := startTwoNetworks(t).newRemoval(t)
	r.writeOld("secret")
	kept := r.write(r.atOld, "notes")
	r.amend(proof.Change{ID: proof.WriteID{1}, HideBelow: kept}, "notes")
	journal, err := r.importOf(r.history(), nil, client.MoveOptions{})
	r.require(err == nil, "the first import gives %v", err)
	r.amend(proof.Change{ID: proof.WriteID{2}, KeepFrom: kept}, "notes")
	r.amend(proof.Change{ID: proof.WriteID{3}, Cancels: true}, "notes")
	_, err = r.importOf(r.history(), journal, client.MoveOptions{})
	_, now := r.log(r.atNext)
	r.require(err == nil && !slices.Contains(now, "secret"), "the import gives %v, and leaves %q", err, now)
}

func TestAnImportAcceptsNoGap(t *testing.T) {
	slow.Test(t)
	r := startTwoNetworks(t).newRemoval(t)
	r.name = ".lanternpost/accepted-gaps"
	r.writeOld(r.next.Genesis.Network.String() + "\n99") // as another collection of that network has it
	_, err := r.importOf(r.history(), nil, client.MoveOptions{})
	_, now := r.log(r.atNext)
	r.require(err == nil && len(now) == 0, "the import gives %v, and leaves %q", err, now)
}

// No log is final there, so another's write may yet land beneath one that had no condition.
func TestBelowLevel8AnImportGivesNoOrderInForceAboveAnUnconditionalWrite(t *testing.T) {
	slow.Test(t)
	for _, level := range []int{7, 8} {
		plan := localnet.DefaultPlan(4, 1)
		plan.Rules = level
		n := twoNetworksOf(t, labtest.Start(t, localnet.DefaultPlan(4, 1)), labtest.Start(t, plan))
		for _, unconditional := range []bool{false, true} {
			for _, deletes := range []bool{false, true} {
				r := n.newRemoval(t)
				if unconditional {
					r.writeOwn(tombstone)
				}
				r.writeOld("draft")
				if kept := r.write(r.atOld, "final"); deletes {
					r.writeOld(tombstone)
				} else {
					r.amend(proof.Change{ID: proof.WriteID{1}, HideBelow: kept}, "final")
				}
				before := 0
				if unconditional {
					before = r.ordersInForce()
				}
				imported, err := r.atNext.Import(t.Context(), client.Source{History: r.history(), Bytes: r.from.Content}, client.MoveOptions{Replace: true})
				given, shared := r.ordersInForce()-before, level == 7 && unconditional
				r.require(err == nil && imported.Written == 3 && (given == 0) == shared && imported.Unhidden == (shared && !deletes),
					"at level %d, above such a write (%v), the import gives %+v, %v and %d orders", level, unconditional, imported, err, given)
			}
		}
	}
}
