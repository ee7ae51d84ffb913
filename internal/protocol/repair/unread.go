package repair

import (
	"slices"

	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/proof"
)

// A wait is of no use to a copy that the holder cannot read meanwhile. To stop the wait would let one bad sector hold up
// every other copy for ever. So the holder notes such a copy on disk, and the wait begins again if it can be read after all.

func unreadNote(ref proof.Ref) string { return "repair/unread/" + ref.Hash.String() }

// noteUnread notes the page's copies that could not be offered. If the disk takes no note, the wait begins again now.
func (h *handoff) noteUnread(g *grace) {
	r := h.r
	for _, e := range h.page {
		aside, _ := r.cfg.Store.HasBytesAside(e.Ref)
		unread := aside && !e.Held || slices.ContainsFunc(h.takers, func(t *taker) bool { return slices.Contains(t.unread, e.Ref) })
		if unread && r.cfg.Store.SetNote(unreadNote(e.Ref), []byte{1}) != nil {
			g.waitAfresh(r.cfg.Now(), r.genesis.Timing.Release.Std())
		}
	}
}

// waitForRecovered begins the wait again if a page has a copy that was noted as unread, and can now be read.
func (r *Repairer) waitForRecovered(g *grace, page []store.Entry) error {
	for _, e := range page {
		if _, err := r.cfg.Store.Note(unreadNote(e.Ref)); gone(err) {
			continue
		} else if err != nil {
			return err
		}
		aside, _ := r.cfg.Store.HasBytesAside(e.Ref)
		if _, err := r.copyOf(e); err != nil || aside && !e.Held {
			continue
		}
		g.waitAfresh(r.cfg.Now(), r.genesis.Timing.Release.Std())
		if err := r.saveGraces(); err != nil {
			return err
		}
		if err := r.cfg.Store.SetNote(unreadNote(e.Ref), nil); err != nil {
			return err
		}
	}
	return nil
}
