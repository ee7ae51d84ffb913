package repair

import (
	"slices"

	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/proof"
)

// A wait is of no use to a copy that the holder cannot read meanwhile. To stop the wait would let one bad sector hold up
// every other copy for ever. So the holder notes such a copy on disk, and keeps it until it can be read and has had a new wait.
// A sector may come and go, so after one new wait the other copies get a sweep in which to go before there is another.

func unreadNote(ref proof.Ref) string { return "repair/unread/" + ref.Hash.String() }

// noteUnread notes the page's copies that could not be offered, and returns them. If the disk takes no note, the wait begins again now.
func (h *handoff) noteUnread(g *grace) (refs []proof.Ref) {
	r := h.r
	for _, e := range h.page {
		aside, _ := r.cfg.Store.HasBytesAside(e.Ref)
		if aside && !e.Held || slices.ContainsFunc(h.takers, func(t *taker) bool { return slices.Contains(t.unread, e.Ref) }) {
			if refs = append(refs, e.Ref); r.cfg.Store.SetNote(unreadNote(e.Ref), []byte{1}) != nil {
				g.waitAfresh(r.cfg.Now(), r.genesis.Timing.Release.Std())
			}
		}
	}
	return refs
}

// waitForRecovered begins the wait again if a page has a copy that was noted as unread, and can now be read.
// It returns the copies that stay noted, or may be. No failure of the disk keeps the page from being offered.
func (r *Repairer) waitForRecovered(g *grace, page []store.Entry) (noted []proof.Ref) {
	for _, e := range page {
		_, err := r.cfg.Store.Note(unreadNote(e.Ref))
		if gone(err) {
			continue
		}
		if err != nil || !g.mayRenew() || !r.canRead(e) || r.renewWait(g, e.Ref) != nil {
			noted = append(noted, e.Ref)
		}
	}
	return noted
}

// renewWait begins the wait again, and takes away a copy's note once that is on disk.
func (r *Repairer) renewWait(g *grace, ref proof.Ref) error {
	g.waitAfresh(r.cfg.Now(), r.genesis.Timing.Release.Std())
	g.renewed = true
	if err := r.writeGraces(); err != nil {
		return err
	}
	return r.cfg.Store.SetNote(unreadNote(ref), nil)
}

// waitForRegained begins every wait again if a part of the store has come back, since nobody could note the copies in it.
// That may happen at any moment, so it is called once it is known what a page would drop.
func (r *Repairer) waitForRegained() (regained bool, err error) {
	if _, err := r.cfg.Store.Note(store.RegainedNote); gone(err) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	for i := range r.releaser.graces {
		r.releaser.graces[i].waitAfresh(r.cfg.Now(), r.genesis.Timing.Release.Std())
	}
	if err := r.writeGraces(); err != nil {
		return true, err
	}
	return true, r.cfg.Store.SetNote(store.RegainedNote, nil)
}

func (r *Repairer) canRead(e store.Entry) bool {
	aside, _ := r.cfg.Store.HasBytesAside(e.Ref)
	_, err := r.copyOf(e)
	return err == nil && (!aside || e.Held)
}

// withoutUnread leaves out of safe the copies that have not had their wait, unless every member has had to answer for them.
func (h *handoff) withoutUnread(safe, unread []proof.Ref) []proof.Ref {
	if h.awaitsAll() {
		return safe
	}
	return slices.DeleteFunc(safe, func(ref proof.Ref) bool { return slices.Contains(unread, ref) })
}

func (h *handoff) awaitsAll() bool { return len(h.awaited) == len(h.route.Charter.Members) }

// proposalsHaveWaited reports whether stray proposals may go, given whether the disk has just kept any from being settled.
// Like an unread copy, they get a new wait once it no longer does.
func (h *handoff) proposalsHaveWaited(g *grace, failed bool) bool {
	if g.unsettled = g.unsettled || failed; !g.unsettled {
		return true
	}
	if !failed && g.mayRenew() {
		g.waitAfresh(h.r.cfg.Now(), h.r.genesis.Timing.Release.Std())
		g.renewed, g.unsettled, h.patient = true, false, true
	}
	return h.awaitsAll()
}
