package spare

import (
	"cmp"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/fetch"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A duty is what a roll call has left a host to do. It never changes.
type duty struct {
	sources    []proof.Contact
	holders    int  // how many whole copies are ahead of this host's
	proofsOnly bool // the host had no proofs by which to tell who holds anything
	topUp      bool // its copy seems whole, so it only looks for the few revisions that it may lack
}

func (d *duty) comesBefore(other *duty) bool {
	return other.topUp && !d.topUp || other.topUp == d.topUp && d.holders < other.holders
}

// A pass copies by the ordinary means of repair: first a cohort's proofs, with any orders to prune, and then the bytes.
type pass struct {
	pulled bool
	after  proof.Ref // among the wanted revisions
}

// Spare does one round of copying, for the cohort with the fewest holders among those that need this peer as a host.
func (r *Keeper) Spare(link rpc.Link) (time.Duration, error) {
	var w *watch
	var d *duty
	r.update(func() {
		for _, other := range r.watched {
			if other.duty != nil && (d == nil || other.duty.comesBefore(d)) {
				w, d = other, other.duty
			}
		}
	})
	if d == nil {
		return rpc.Forever, nil
	}
	fits := r.hasRoomFor(r.wantedUnder(w.prefix), d.holders)
	done, err := !fits, error(nil)
	if fits {
		done, err = r.copySome(rpc.Bound(link), w, d)
	}
	if done = done || err != nil; done {
		w.pass = pass{}
	}
	r.update(func() {
		if !fits && !w.noRoom {
			r.Log.Warn("a stuck cohort needs a spare copy, and this peer has no room for it", "cohort", w.prefix)
		}
		if w.noRoom = !fits; w.duty == d && done {
			w.duty = nil
		}
	})
	return 0, err
}

func (r *Keeper) copySome(link rpc.Link, w *watch, d *duty) (done bool, err error) {
	if !w.pass.pulled {
		gained, finished, err := r.reconciler.PullRound(link, w.prefix, d.sources)
		if w.pass.pulled = finished || !gained; d.proofsOnly && gained { // which is enough to call the roll by
			r.update(func() { w.due = r.Now() })
			r.Alarms.Watch.Raise()
		}
		return d.proofsOnly, err
	}
	wanted, err := r.Store.Wanted(cmp.Or(w.pass.after, core.Before(w.prefix)), wire.MaxHoldings)
	var page []store.Entry
	for i, bytes := 0, 0; i < len(wanted) && w.prefix.Contains(wanted[i].Block) && bytes < fetch.MaxPageBytes; i++ {
		page, bytes, w.pass.after = append(page, wanted[i]), bytes+int(wanted[i].Size), wanted[i].Ref
	}
	if len(page) == 0 {
		return true, err
	}
	r.update(func() {
		if !w.hosts {
			r.Log.Info("a cohort is stuck with too few holders, so this peer keeps a spare copy", "cohort", w.prefix, "holders", d.holders)
		}
		w.hosts = true
	})
	r.Alarms.Watch.Raise() // to write that down
	return false, r.fetcher.DownloadFrom(link, d.sources, w.prefix, page)
}

// hasRoomFor is the quota of spare copies. With so many bytes more, and all that the peer's own seats still lack, the store must
// leave a quarter of its room free. The more holders there are, the nearer to a half, so that the last room goes to the last copies.
func (r *Keeper) hasRoomFor(bytes int64, holders int) bool {
	for _, route := range r.Seats.Routes() {
		bytes += r.wantedUnder(route.Charter.Prefix)
	}
	return r.fits(bytes, holders)
}

func (r *Keeper) fits(bytes int64, holders int) bool {
	share := 0.75 - 0.25*float64(max(holders-1, 0))/float64(r.wantedHolders())
	return !r.Store.Full() && float64(r.Store.Usage().Bytes+bytes) <= share*float64(r.Store.Capacity())
}

// wantedUnder returns the bytes that the store lacks for its proofs under a prefix. If it cannot say, it cannot store any either.
func (r *Keeper) wantedUnder(prefix proof.Prefix) (bytes int64) {
	for after := core.Before(prefix); ; {
		page, _ := r.Store.Wanted(after, wire.MaxHoldings)
		for _, e := range page {
			if !prefix.Contains(e.Block) {
				return bytes
			}
			bytes, after = bytes+int64(e.Size), e.Ref
		}
		if len(page) < wire.MaxHoldings {
			return bytes
		}
	}
}
