package client_test

import (
	"errors"
	"slices"
	"testing"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/protocol/common/retention"
	"lanternpost.org/lanternpost/proof"
)

func newest(n int) int { return n - 1 }

// importOf imports a history with a journal, and returns that with its new lines.
func (r *removal) importOf(history []*client.Remnant, journal []client.Copy, o client.MoveOptions) ([]client.Copy, error) {
	imported, err := r.atNext.Import(r.t.Context(), client.Source{History: history, Bytes: r.from.Content, Journal: journal}, o)
	return slices.Concat(journal, imported.Copies), err
}

// ordersInForce counts the revisions in the new network by which gc would erase others.
func (r *removal) ordersInForce() (n int) {
	log, err := r.atNext.LogWith(r.t.Context(), r.name, client.LogOptions{Hidden: true})
	r.require(err == nil, "log: %v", err)
	for _, b := range log {
		if p := &b.Proof.Proposal; !retention.IsDisowned(p.ID) && (p.OrdersDelete() || p.HideBelow.Term > 0) {
			n++
		}
	}
	return n
}

func (r *removal) amend(change proof.Change, text string) proof.Revision {
	r.texts[proof.ContentRoot([]byte(text))] = text
	b, err := r.atOld.WriteChange(r.t.Context(), r.name, change, []byte(text))
	r.require(err == nil, "write: %v", err)
	return b.Revision
}

func TestAnOlderBackupGivesNoOrderOverWhatAnotherImportBrought(t *testing.T) {
	slow.Test(t)
	n := startTwoNetworks(t)
	for _, order := range []proof.Change{{Deleted: true}, {}} {
		r := n.newRemoval(t)
		r.writeOld("draft")
		if kept := r.write(r.atOld, "January"); order.Deleted {
			r.writeOld(tombstone)
		} else {
			r.amend(proof.Change{ID: proof.WriteID{1}, HideBelow: kept}, "January")
		}
		r.writeOld("June")
		history := r.history()
		_, err := r.importOf(history[3:], nil, client.MoveOptions{})
		r.require(err == nil, "the first import: %v", err)
		_, err = r.importOf(history[:3], nil, client.MoveOptions{Replace: true})
		_, now := r.log(r.atNext)
		r.require(err == nil && now[0] == "June" && r.ordersInForce() == 0, "the second gives %v, and leaves %q with %d orders", err, now, r.ordersInForce())
	}
}

func TestAPruneKeepsAWriteThatIsInTheOldLogTwice(t *testing.T) {
	slow.Test(t)
	n := startTwoNetworks(t)
	for _, firstIsErasedLater := range []bool{false, true} {
		r := n.newRemoval(t)
		r.writeOld("draft")
		r.amend(proof.Change{ID: proof.WriteID{1}}, "contract")
		again := r.amend(proof.Change{ID: proof.WriteID{1}}, "contract")
		r.writeOld("notes")
		r.amend(proof.Change{ID: proof.WriteID{2}, HideBelow: again}, "notes")
		history := r.history()
		r.require(len(history) == 5, "the old log has %d revisions", len(history))
		var journal []client.Copy
		if firstIsErasedLater {
			journal, _ = r.importOf(history[:4], nil, client.MoveOptions{})
			history = history[2:]
		}
		_, err := r.importOf(history, journal, client.MoveOptions{})
		_, now := r.log(r.atNext)
		r.require(err == nil && slices.Equal(now, []string{"contract", "notes", "notes"}), "the import gives %v, and leaves %q", err, now)
	}
}

// Another writer has finished the cancel, and has left out its order.
func TestAnImportKeepsACancelThatFollowsItsOwnEmptyCopy(t *testing.T) {
	slow.Test(t)
	r := startTwoNetworks(t).newRemoval(t)
	r.writeOld("deed")
	r.amend(proof.Change{ID: proof.WriteID{1}, HideBelow: r.write(r.atOld, "notes")}, "notes")
	r.amend(proof.Change{ID: proof.WriteID{2}}, "notes")
	r.amend(proof.Change{ID: proof.WriteID{2}, Cancels: true}, "notes")
	_, err := r.importOf(r.history(), nil, client.MoveOptions{})
	_, now := r.log(r.atNext)
	r.require(err == nil && now[0] == "deed", "the import gives %v, and leaves %q", err, now)
}

func TestATombstoneThatOnlyRepeatedADeleteIsNoDeleteInForce(t *testing.T) {
	slow.Test(t)
	r := startTwoNetworks(t).newRemoval(t)
	r.writeOld("deed")
	journal, _ := r.importOf(r.history(), nil, client.MoveOptions{})
	r.writeOld(tombstone)
	r.prune(r.atOld, newest)
	history := r.history()
	erasure := history[len(history)-1:]
	r.require(!erasure[0].Proof().Proposal.KeepFrom.IsZero(), "nothing is erased")
	_, err := r.importOf(erasure, journal, client.MoveOptions{})
	_, now := r.log(r.atNext)
	r.require(err == nil && slices.Equal(now, []string{"deed", tombstone}) && r.ordersInForce() == 0, "the import gives %v, and leaves %q with %d orders", err, now, r.ordersInForce())
}

func TestAnImportGoesOnAboveAMarkedFence(t *testing.T) {
	slow.Test(t)
	r := startTwoNetworks(t).newRemoval(t)
	r.writeOld("draft", "final")
	journal, _ := r.importOf(r.history()[:1], nil, client.MoveOptions{})
	var fence proof.Change
	copy(fence.ID[:], retention.DisownedMark+"fence")
	_, err := r.atNext.WriteChange(t.Context(), r.name, fence, []byte("draft"))
	r.require(err == nil, "fence: %v", err)
	_, err = r.importOf(r.history(), journal, client.MoveOptions{})
	r.require(err == nil, "import: %v", err)
}

func TestTheJournalOfAnotherNetworksExportRollsNothingBack(t *testing.T) {
	slow.Test(t)
	r := startTwoNetworks(t).newRemoval(t)
	r.writeOld("newer", "older") // as if two networks had numbered them
	history := r.history()
	journal, _ := r.importOf(history[:1], nil, client.MoveOptions{})
	r.require(journal[0].From == r.old.Genesis.Network, "the copy is from %v", journal[0].From)
	journal[0].From[0]++
	_, err := r.importOf(history[1:], journal, client.MoveOptions{})
	_, now := r.log(r.atNext)
	r.require(errors.Is(err, client.ErrConflict) && slices.Equal(now, []string{"newer"}), "the import gives %v, and leaves %q", err, now)
}

func TestAnImportStopsAtALostProof(t *testing.T) {
	slow.Test(t)
	n := startTwoNetworks(t)
	for _, goesOn := range []bool{false, true} {
		r := n.newRemoval(t)
		r.writeOld("one", "two", "three")
		history := r.history()
		s := client.Source{History: []*client.Remnant{history[0], history[2]}, Bytes: r.from.Content, Lost: []proof.Revision{history[1].Revision()}}
		imported, err := r.atNext.Import(t.Context(), s, client.MoveOptions{PublishIncomplete: goesOn})
		r.require(imported.Stopped != goesOn && (goesOn || errors.Is(err, client.ErrRefused)), "the import gives %+v, %v", imported, err)
		_, err = r.importOf(history, nil, client.MoveOptions{})
		_, now := r.log(r.atNext)
		r.require(goesOn && len(now) == 2 || err == nil && slices.Equal(now, []string{"one", "two", "three"}), "the next gives %v, and leaves %q", err, now)
	}
}

func TestATombstoneThatTheNewNetworkHasErasedIsNotOwed(t *testing.T) {
	slow.Test(t)
	r := startTwoNetworks(t).newRemoval(t)
	r.writeOld(tombstone, tombstone)
	r.move(mishap{})
	r.prune(r.atNext, newest)
	written, err := r.move(mishap{})
	r.require(written == 0 && err == nil, "the move wrote %d revisions, and gave %v", written, err)
}
