package spare

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/fetch"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// hostsAtOnce is how many hosts one step of a roll call asks. After a day without stewards, seven of so many answer.
const hostsAtOnce = 24

// Watch calls the roll of one cohort that may be stuck. While every seat is open and every neighbour answers, it sends nothing.
func (r *Keeper) Watch(link rpc.Link) (time.Duration, error) {
	if err := r.loadHosted(); err != nil {
		return r.period(), err
	}
	if r.Now().Sub(r.looked) >= r.period() {
		r.looked = r.Now()
		for _, route := range r.Seats.Routes() {
			if !r.IsOpen(route) {
				r.Doubt(route.Charter.Prefix.First())
			}
		}
	}
	w, wait := r.nextDue()
	if w == nil {
		return wait, r.saveHosted()
	}
	err := r.check(rpc.Bound(link), w)
	return 0, cmp.Or(err, r.saveHosted())
}

// nextDue returns the watch that is most overdue, and books its next roll call. If none is due, it returns how long to wait.
func (r *Keeper) nextDue() (*watch, time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := r.Now()
	r.watched = slices.DeleteFunc(r.watched, func(w *watch) bool { return !w.doubted && !w.due.After(now) })
	wait := r.looked.Add(r.period()).Sub(now)
	if len(r.watched) == 0 {
		return nil, wait
	}
	w := slices.MinFunc(r.watched, func(a, b *watch) int { return a.due.Compare(b.due) })
	if w.due.After(now) {
		return nil, min(wait, w.due.Sub(now))
	}
	w.due = now.Add(r.period())
	return w, 0
}

func (r *Keeper) check(link rpc.Link, w *watch) error {
	c := r.cohortOf(w.prefix.First())
	seated := r.isAmong(c.members)
	summary, err := r.Store.Summary(w.prefix)
	if err != nil {
		return err
	}
	// The ledger has moved on, or this is a member that has nothing to lose.
	if c.prefix != w.prefix || !seated && !r.isAmong(r.hostsOf(c)) || seated && summary.Count == 0 {
		r.forget(w)
		return nil
	}
	var since time.Time
	r.update(func() { since = cmp.Or(w.stuckSince, r.Now()) })
	stuck := r.Now().Sub(since) >= r.Genesis.Timing.Silence.Std()
	call := &rollCall{Keeper: r, link: link, watch: w}
	if stuck {
		if err := call.draw(summary.Count); err != nil {
			return err
		}
	}
	if call.ask(c.members); call.open >= r.Genesis.Threshold {
		r.forget(w)
		return nil
	}
	r.update(func() {
		if stuck && !w.stuck && seated {
			r.Alarms.Fetch.Ring() // the seat may have been bare
		}
		w.stuckSince, w.stuck = since, stuck
	})
	if !stuck {
		return nil
	}
	call.count(c.members, false)
	for hosts := range slices.Chunk(r.hostsOf(c), hostsAtOnce) {
		if call.isEnough() {
			break
		}
		call.ask(hosts)
		call.count(hosts, true)
	}
	if !seated {
		call.settleDuty()
	}
	return link.Err()
}

// A rollCall goes through a stuck cohort's members and then its hosts, until it has counted enough that hold its blocks or soon will.
type rollCall struct {
	*Keeper
	link  rpc.Link
	watch *watch

	sample []store.Entry // of the revisions whose proofs this peer has
	served []bool        // those of them that this peer holds, or another has shown
	bytes  int64         // about what they all come to
	roll   []fetch.Showing
	open   int

	whole, filling int  // of the peers counted so far
	needed         bool // this peer is a host, and those ahead of it are too few
	isWhole        bool // its own copy is
	ahead          int  // how many of those ahead are whole
}

// draw takes revisions from places that nobody could predict. They are scattered, since a host fetches them in order.
func (c *rollCall) draw(revisions uint64) (err error) {
	prefix := c.watch.prefix
	if revisions <= fetch.RollCallSize {
		c.sample, err = c.Store.Scan(prefix, core.Before(prefix), fetch.RollCallSize)
	}
	for i := 0; err == nil && revisions > fetch.RollCallSize && i < fetch.RollCallSize; i++ {
		var drawn []store.Entry
		if drawn, err = c.RandomEntries(prefix); len(drawn) > 0 && !slices.Contains(c.sample, drawn[0]) {
			c.sample = append(c.sample, drawn[0])
		}
	}
	slices.SortStableFunc(c.sample, func(a, b store.Entry) int { return a.Block.Compare(b.Block) })
	for _, e := range c.sample {
		c.served, c.bytes = append(c.served, c.Serves(e)), c.bytes+store.Weight(e.Size)*int64(revisions)/int64(len(c.sample))
	}
	return err
}

// ask adds some peers' answers to the roll. One that was silent a moment ago, for another cohort, costs no second timeout.
func (c *rollCall) ask(peers []proof.Contact) {
	maps.DeleteFunc(c.silent, func(_ proof.Key, at time.Time) bool { return c.Now().Sub(at) >= c.period()/2 })
	others := slices.DeleteFunc(slices.Clone(peers), func(p proof.Contact) bool { return c.isSelf(p) || !c.silent[p.ID].IsZero() })
	block := c.watch.prefix.First()
	answers := c.fetcher.RollCall(c.link, others, block, c.sample)
	for _, p := range others {
		if !slices.ContainsFunc(answers, func(s fetch.Showing) bool { return s.ID == p.ID }) {
			c.silent[p.ID] = c.Now()
		}
	}
	if c.isAmong(peers) {
		standing, _ := c.Seats.Standing(block)
		own := fetch.Showing{Contact: proof.Contact{ID: c.Self}, Open: standing.Open}
		for _, e := range c.sample {
			own.Has = append(own.Has, c.Serves(e))
		}
		answers = append(answers, own)
	}
	for _, s := range answers {
		if c.roll = append(c.roll, s); s.Open {
			c.open++
		}
		for i, has := range s.Has {
			c.served[i] = c.served[i] || has
		}
	}
}

func trues(list []bool) (n int) {
	for _, is := range list {
		if is {
			n++
		}
	}
	return n
}

func (c *rollCall) isEnough() bool { return c.whole+c.filling >= c.wantedHolders() }

// count goes through some peers in order, and asks hosts to copy while there is a shortfall. Members fetch by themselves.
// What nobody serves counts against nobody.
func (c *rollCall) count(peers []proof.Contact, hosts bool) {
	served := trues(c.served)
	for _, p := range peers {
		i := slices.IndexFunc(c.roll, func(s fetch.Showing) bool { return s.ID == p.ID })
		if i < 0 || c.isEnough() {
			continue
		}
		held := trues(c.roll[i].Has)
		if hosts && c.isSelf(p) {
			c.needed, c.ahead, c.isWhole = true, c.whole, served > 0 && held == served
		}
		switch {
		case served == 0:
		case held == served:
			c.whole++
			delete(c.watch.asked, p.ID)
		case (!hosts || c.agrees(p)) && c.keepsPace(p.ID, float64(held)/float64(served)):
			c.filling++
		}
	}
}

// agrees asks a host to make a copy, and reports whether it says that it will.
func (c *rollCall) agrees(host proof.Contact) bool {
	if c.isSelf(host) {
		return c.hasRoomFor(c.wantedUnder(c.watch.prefix), c.whole) && !c.Leaving()
	}
	_, err := rpc.Call[*wire.Done](c.link, host, &wire.KeepSpare{Block: c.watch.prefix.First()}, core.CallTimeout)
	return err == nil
}

// keepsPace reports whether a peer has copied as much as the slowest honest one would have since it was first asked.
// So one that agrees and keeps nothing holds its place for one period.
func (c *rollCall) keepsPace(peer proof.Key, share float64) bool {
	since := cmp.Or(c.watch.asked[peer], c.Now())
	c.watch.asked[peer] = since
	return c.Now().Sub(since) < c.period()/2+time.Duration(share*float64(c.bytes)/core.SlowestFill*float64(time.Second))
}

// settleDuty tells the Spare job what this host is to do until the next roll call.
func (c *rollCall) settleDuty() {
	w, holds := c.watch, slices.ContainsFunc(c.sample, c.Serves)
	if !c.needed && !holds && c.whole >= c.wantedHolders() {
		c.forget(w)
		return
	}
	var d *duty
	if c.needed && !c.Leaving() {
		d = &duty{holders: c.ahead, proofsOnly: len(c.sample) == 0, topUp: c.isWhole}
		for _, s := range c.roll {
			if !c.isSelf(s.Contact) && (s.Any() || trues(c.served) == 0) {
				d.sources = append(d.sources, s.Contact)
			}
		}
	}
	c.update(func() { w.hosts, w.duty, w.noRoom = w.hosts || holds, d, w.noRoom && d != nil })
	c.Alarms.Spare.Raise()
}
