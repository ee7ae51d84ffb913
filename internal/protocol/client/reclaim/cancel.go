package reclaim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/protocol/common/given"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// ErrUnread is for a [Collection] to say that it has written nothing, since it could not read the content to write.
var ErrUnread = errors.New("its content could not be read")

// ErrTooManyStay reports a cancel that one revision has no room for.
var ErrTooManyStay = errors.New("too many of its versions would have to stay deleted; cancel it by name, which brings back all of them")

// Cancel takes back those of the orders on the block Only that [Sweep.Orders] lists and that are chosen, and returns how many there were.
// If chosen is nil, it brings back all that has not been erased. A block that is deleted gets its last content back, unless an order stays that covers that.
//
// It is one write, so a crash leaves all as it was, or as it is to be. A cancel ends all earlier orders, so it also restates those that stay.
func (s *Sweep) Cancel(chosen func(writer proof.Key, stamped proof.Time) bool) (int, error) {
	b, begun := s.readToCancel(s.Only)
	if s.Judged = b.newest().Revision; b.err != nil {
		return 0, b.err
	}
	versions, unread := s.versionsOf(b)
	if unread != nil && chosen != nil { // what is not picked would come back too
		return 0, fmt.Errorf("%w: some version could not be read, so try again, or cancel it by name: %v", quorum.ErrRefused, unread)
	} else if unread != nil { // which must not keep an erasure from being stopped
		unread = fmt.Errorf("any orders are cancelled, but some version could not be read, so an older one may now be current: %w", unread)
	}
	n, picked := 0, make(map[proof.Revision]bool)
	choose := func(r proof.Revision, writer proof.Key, stamped proof.Time) {
		if chosen == nil || chosen(writer, stamped) {
			n, picked[r] = n+1, true
		}
	}
	for _, a := range b.asks {
		choose(a.Revision, a.Writer, s.stamped(a.Order))
	}
	for _, r := range b.removals(versions) {
		choose(r.Revision, r.Writer, s.stamped(r.Order))
	}
	if n == 0 && chosen == nil && b.hasAnyToBringBack(versions) {
		n = 1
	}
	if n == 0 && b.gap.Hides(s.Judged) {
		return 0, fmt.Errorf("%w: %w, and an order may be among what is lost", quorum.ErrRefused, quorum.ErrGap)
	} else if n == 0 {
		return 0, unread
	}
	saved, err := s.cancel(b, versions, undoing{all: chosen == nil, picked: picked})
	if !saved {
		return 0, err
	}
	return n, errors.Join(cmp.Or(err, unread), b.outlasting(begun))
}

// hasAnyToBringBack is true with no order if an earlier cancel has found no room for the content, or a version has been replaced.
func (b *block) hasAnyToBringBack(vs Versions) bool {
	return b.newest().deleted && b.hasContentFrom(fence) || slices.ContainsFunc(vs.List, func(v Version) bool { return len(v.DeletedBy) > 0 })
}

// Disown writes down that the orders which a key has given or restated are void, so that they stay so whatever rights it gets. It is for those
// that are void already, or for all. It leaves out those on chunks, which erase nothing that any revision names. It fails if it may have missed one.
func (s *Sweep) Disown(key proof.Key, all bool) error {
	listed, confirmed, err := s.Collection.Names("")
	if err != nil {
		return err
	} else if !confirmed {
		return fmt.Errorf("%w: some cohort does not confirm what it has", quorum.ErrRefused)
	} else if s.SawGap != nil && s.SawGap() {
		return fmt.Errorf(`%w: %w; if that has been written off, "accept-gaps" ends this`, quorum.ErrRefused, quorum.ErrGap)
	}
	names := namesOf(slices.DeleteFunc(listed, func(b wire.Named) bool {
		id, _ := s.Layout.Chunk(b.Name)
		return id != "" || !b.Past.Orders
	}))
	failures := make([]error, len(names))
	s.Collection.Each(len(names), func(i int) {
		b := s.read(names[i])
		err := b.err
		if slices.ContainsFunc(b.asks, func(a ask) bool {
			return a.restsOn(func(k proof.Key) bool { return k == key }) && (all || a.void) && !a.Disowned && !a.carrier.Disowned
		}) {
			var versions Versions
			if versions, err = s.versionsOf(b); err == nil {
				_, err = s.cancel(b, versions, undoing{voids: true})
			}
		}
		if err != nil {
			failures[i] = fmt.Errorf("%q: %w", b.name, err)
		}
	})
	return cmp.Or(failures...)
}

// An undoing is what one cancel is to do.
type undoing struct {
	all     bool
	picked  map[proof.Revision]bool
	voids   bool // the orders that stay
	narrows bool // it also ends an order that is not picked, which no pick describes
}

// cancel reports whether it has saved its revision. If that comes with an error, the content has not been brought back.
func (s *Sweep) cancel(b *block, vs Versions, u undoing) (saved bool, _ error) {
	newest := b.newest()
	if !vs.Newest.IsZero() && vs.Newest != newest.Revision {
		return false, fmt.Errorf("%w: it has just been written, so try again", quorum.ErrConflict)
	}
	stays := func(d Deletion) bool {
		_, stands := b.deedAt(d.Revision)
		return stands && !u.all && !u.picked[d.Revision]
	}
	staying := slices.DeleteFunc(slices.Clone(b.asks), func(a ask) bool { return u.picked[a.Revision] })
	unpicked := len(staying)
	staying = slices.DeleteFunc(staying, func(a ask) bool {
		return vs.overreaches(a, func(d Deletion) bool { return u.picked[d.Revision] }, stays)
	})
	u.narrows = len(staying) < unpicked
	reach := reachOf(staying, every)
	var deleted []Version
	from := -1
	for _, v := range vs.List {
		if slices.ContainsFunc(v.DeletedBy, stays) {
			deleted = append(deleted, v)
		} else if from < 0 && !reach.After(v.Content) {
			from = b.placeOf(v.Content)
		}
	}
	if from < 0 && len(deleted) == 0 {
		from = slices.IndexFunc(b.revisions, func(r revision) bool { return !r.deleted })
	}
	if from < 0 || reach.After(b.revisions[from].Revision) || u.voids {
		from = 0
	}
	write := func(source revision) error {
		change := s.cancelKeeping(b, staying, source.deleted, u)
		if len(deleted) == 0 || source.deleted {
			return s.copy(b, change, source, nil)
		} else if slices.ContainsFunc(deleted[min(len(deleted), vs.MostDeleted):], func(v Version) bool { return !reach.After(v.Content) }) {
			return ErrTooManyStay
		}
		return s.copy(b, change, source, func(content []byte) ([]byte, error) {
			return vs.Deleting(content, deleted[:min(len(deleted), vs.MostDeleted)]) // the rest are hidden
		})
	}
	first := write(b.revisions[from])
	mayDoWithout := errors.Is(first, wire.ErrQuota) || errors.Is(first, wire.ErrFull) || errors.Is(first, ErrUnread) || errors.Is(first, errInDoubt)
	if from == 0 || !mayDoWithout {
		return first == nil, first
	}
	if len(b.asks) > 0 || !newest.deleted {
		if err := write(newest); err != nil && errors.Is(first, quorum.ErrUnknown) {
			return false, first
		} else if err != nil {
			return false, err
		}
	}
	return true, fmt.Errorf("the orders are cancelled and revision %v is kept, but it could not be made the newest again, so cancel that name once more later: %w", b.revisions[from].Revision, first)
}

// cancelKeeping returns the cancel, with content or as a tombstone, that restates some of a block's orders. It has force only if it
// reaches no further than the owner's own among those, so that nothing is ever erased by the word of a key that has since been revoked.
//
// Members look only at who signs it. So it has none either if that is the recovery key, which is never revoked, or if a third key has restated those orders.
func (s *Sweep) cancelKeeping(b *block, staying []ask, tombstone bool, u undoing) proof.Change {
	cancel := proof.Change{Cancels: true, Parent: b.newest().Revision}
	if pick, exact := b.pickOf(u.picked); exact && !u.all && !u.narrows {
		pick.NoteIn(&cancel)
	}
	if len(staying) == 0 {
		return cancel
	}
	cancel.HideBelow = later(hiddenBy(staying), fence)
	owner, recovers := s.Rules.Entry.Holder(), s.Rules.Entry.Recovers(s.Writer, s.Rules.Date)
	own := slices.DeleteFunc(slices.Clone(staying), func(a ask) bool {
		return recovers || a.void || a.Writer != owner || a.restsOn(func(k proof.Key) bool { return k != owner && k != s.Writer })
	})
	deletesMore := tombstone && (len(own) == 0 || b.hasContentFrom(reachOf(own, every)))
	if u.voids || deletesMore || cancel.HideBelow.After(later(hiddenBy(own), fence)) {
		cancel.ID = given.Disown(cancel.ID, s.Writer)
	}
	return cancel
}

// pickOf describes some of the block's revisions for a cancel on top of it. That fails only if their stamps are out of order.
func (b *block) pickOf(picked map[proof.Revision]bool) (pick given.Pick, exact bool) {
	for i, d := range b.deeds {
		if !picked[d.Revision] {
			continue
		} else if pick.Depth == 0 {
			pick.By = d.by
		} else if pick.By != d.by {
			pick.By = given.KeyStart{}
		}
		pick.Depth = i + 1
	}
	return pick, !slices.ContainsFunc(b.asks, func(a ask) bool { return pick.Has(b.placeOf(a.Revision)+1, a.by) != picked[a.Revision] })
}
